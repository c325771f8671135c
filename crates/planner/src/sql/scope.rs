//! What the sender of a statement may do.

use std::fmt;

use apiary_exec::error::{Error, ErrorKind, Result};

/// Each scope includes those before it.
#[derive(
    Debug,
    Clone,
    Copy,
    Default,
    PartialEq,
    Eq,
    PartialOrd,
    Ord,
    serde::Serialize,
    serde::Deserialize,
)]
#[serde(rename_all = "lowercase")]
pub enum Scope {
    /// Ask questions.
    Read,
    /// Add rows and fill NULLs, but take no value away: this is what a gateway in an unlocked shed carries.
    Write,
    /// Also replace the values of a row by sending its key, or of a point by sending a line.
    Replace,
    /// Update and delete rows, and create, alter and drop tables.
    #[default]
    Admin,
}

impl Scope {
    /// Keeps `append` from doing more than this allows.
    pub fn limit(self, append: &mut apiary_table::Append) {
        if self < Scope::Replace {
            append.keep_stored_values();
        }
    }

    /// Fails unless this scope includes `needed`.
    pub fn require(self, needed: Scope) -> Result<()> {
        if self >= needed {
            return Ok(());
        }
        let message = format!("that takes a token of {needed} scope, and this one has {self}");
        Err(Error::new(ErrorKind::Forbidden, message))
    }
}

impl fmt::Display for Scope {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str(match self {
            Scope::Read => "read",
            Scope::Write => "write",
            Scope::Replace => "write",
            Scope::Admin => "admin",
        })
    }
}
