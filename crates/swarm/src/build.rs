//! Which program a node runs, so that nodes which might disagree never share a job.

use std::fmt;
use std::num::ParseIntError;
use std::str::FromStr;

use serde::{Deserialize, Serialize};

/// A hash of the source from which a program was built. Nodes of one build plan alike, compute alike
/// and exchange the same formats. Of nodes of different builds none of that is assumed.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(into = "String", try_from = "String")]
pub struct Build(pub u64);

impl fmt::Display for Build {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "{:016x}", self.0)
    }
}

impl FromStr for Build {
    type Err = ParseIntError;

    fn from_str(text: &str) -> Result<Build, ParseIntError> {
        u64::from_str_radix(text, 16).map(Build)
    }
}

impl From<Build> for String {
    fn from(build: Build) -> String {
        build.to_string()
    }
}

impl TryFrom<String> for Build {
    type Error = ParseIntError;

    fn try_from(text: String) -> Result<Build, ParseIntError> {
        text.parse()
    }
}
