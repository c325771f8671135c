//! What a token allows one statement. [`oversight`](crate::oversight) keeps it to that.

use std::time::Duration;

use apiary_exec::error::{Error, ErrorKind, Result};
use apiary_table::format_length_of_time;
use datafusion::common::human_readable_size;

/// By default there are none.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq)]
pub struct Limits {
    /// From its arrival at a node until its last row has been taken, or its commit has begun.
    pub longest: Option<Duration>,
    /// Of data files and summaries that it reads, from the caches or the store, on all nodes.
    pub most_bytes: Option<u64>,
}

impl Limits {
    pub(crate) fn too_long(self) -> Error {
        let limit = format_length_of_time(self.longest.unwrap_or_default());
        passed(format!("has run for longer than the {limit}"))
    }

    pub(crate) fn check_bytes(self, read_bytes: u64) -> Result<()> {
        let Some(limit) = self.most_bytes.filter(|&it| read_bytes > it) else { return Ok(()) };
        Err(passed(format!("has read more than the {}", size(limit))))
    }

    /// For a query that is about to be spread. It could not be stopped before its tasks had read everything.
    pub(crate) fn check_forecast(self, bytes: u64) -> Result<()> {
        /// A forecast is of a sample of the files, and knows nothing of what a join will rule out.
        const MARGIN: u64 = 2;
        let Some(limit) = self.most_bytes.filter(|&it| bytes / MARGIN > it) else { return Ok(()) };
        Err(passed(format!("would read about {}, far more than the {}", size(bytes), size(limit))))
    }
}

fn size(bytes: u64) -> String {
    human_readable_size(bytes as usize)
}

fn passed(what: String) -> Error {
    let message = format!("the statement {what} that its token allows; nothing was applied");
    Error::new(ErrorKind::OverLimit, message)
}
