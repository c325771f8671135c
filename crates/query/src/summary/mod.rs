//! Summaries: small files that answer most questions about a large one, exactly.
//!
//! When compaction writes a data file it also [builds](build) that file's summaries, and the same
//! commit names them. A summary describes one immutable file, so it is never stale and there is
//! nothing to refresh: rows that are new, late or rewritten are simply in other files.
//!
//! There are two kinds:
//!
//! - A **rollup** has a row, called a *cell*, for each bucket of time and each combination of some
//!   *dimensions* (the series, and other columns that seldom change). A cell holds the mergeable
//!   [states](state) of every numeric column. A file has several, from fine to coarse.
//! - The **latest rows** are those of the file that are the last of their dimensions.
//!
//! The [planner](plan) swaps files for their summaries wherever that cannot change the answer, and
//! reads the rest raw.

mod build;
mod plan;
mod state;
mod variance;

use apiary_table::DataFile;
use serde::{Deserialize, Serialize};

pub(crate) use self::build::Builder;
pub(crate) use self::plan::{Report, rewrite};
use crate::scan::ScanFile;

/// What summaries one data file has.
#[derive(Debug, Clone, PartialEq, Serialize, Deserialize)]
struct Manifest {
    time_column: String,
    /// From the fewest values to the most. A rollup has some prefix of these.
    dimensions: Vec<String>,
    /// Numeric columns that have no states, because they name the series.
    unmeasured: Vec<String>,
    rollups: Vec<Rollup>,
    latest: Option<Part>,
}

#[derive(Debug, Clone, Copy, PartialEq, Serialize, Deserialize)]
struct Rollup {
    grain: Grain,
    /// How many of the manifest's dimensions it has.
    dimensions: usize,
    #[serde(flatten)]
    part: Part,
}

/// One of the Parquet files that go with a data file.
#[derive(Debug, Clone, Copy, PartialEq, Serialize, Deserialize)]
struct Part {
    index: usize,
    rows: u64,
    bytes: u64,
}

impl Manifest {
    fn of(file: &DataFile) -> Option<Manifest> {
        serde_json::from_str(file.summaries()?).ok()
    }
}

impl Part {
    fn of(self, file: &DataFile) -> ScanFile {
        ScanFile {
            key: file.summary_key(self.index).into(),
            size_bytes: self.bytes,
            rows: self.rows,
        }
    }
}

/// The length of a rollup's buckets, in seconds. They are counted from 1970 in UTC.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
struct Grain(u32);

impl Grain {
    const HOUR: Grain = Grain(3_600);
    /// Each divides the next. Every time zone in use is a whole number of quarters from UTC.
    const ALL: [Grain; 5] = [Grain(60), Grain(300), Grain(900), Grain::HOUR, Grain(86_400)];

    fn micros(self) -> i64 {
        i64::from(self.0) * 1_000_000
    }
}

impl std::fmt::Display for Grain {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        humantime::format_duration(std::time::Duration::from_secs(self.0.into())).fmt(formatter)
    }
}
