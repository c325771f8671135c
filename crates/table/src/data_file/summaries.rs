//! Summaries: objects that are derived from one data file, and live and die with it. What is in
//! them is the query engine's business.

use std::fmt::Debug;

use bytes::Bytes;

use crate::Definition;

/// The tag that describes a file's summaries. The number is that of their format: summaries under
/// another tag are ignored, and the file is read raw.
pub(crate) const TAG: &str = "apiary.summaries.1";

/// The summaries of a file that is about to be uploaded.
#[derive(Debug)]
pub struct Summaries {
    /// Goes into the ledger with the file, to be had from [`DataFile::summaries`](super::DataFile::summaries).
    pub description: String,
    /// Each is stored at the [`DataFile::summary_key`](super::DataFile::summary_key) of its index.
    pub parts: Vec<Bytes>,
}

/// Is shown each file that compaction or DELETE writes, before the version that adds it.
pub trait Summariser: Debug + Send + Sync + 'static {
    /// Summarises the Parquet file `file`, on this thread. `None` leaves it to be read raw.
    fn summarise(&self, definition: &Definition, file: Bytes) -> Option<Summaries>;
}
