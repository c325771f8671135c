//! Summaries: objects that are derived from one data file, and live and die with it. What is in
//! them is the query engine's business.

use std::collections::BTreeMap;
use std::fmt::Debug;

use apiary_bucket::Bucket;
use bytes::Bytes;

use super::checksums::file_tag;
use crate::{DataFile, Definition, Error, Result};

/// The tag that describes a file's summaries. The number is that of their format: summaries under
/// another tag are ignored, and the file is read raw.
pub(super) const TAG: &str = "apiary.summaries.1";
/// The checksum of each, with commas between.
const CHECKSUMS_TAG: &str = "apiary.summaries.xxh64";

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

impl Summaries {
    /// Describes them in the `tags` of their file, and returns what must be uploaded.
    pub(crate) fn record_in(self, tags: &mut BTreeMap<String, String>) -> Vec<Bytes> {
        let checksums: Vec<_> = self.parts.iter().map(|part| file_tag(part).1).collect();
        tags.insert(CHECKSUMS_TAG.to_owned(), checksums.join(","));
        tags.insert(TAG.to_owned(), self.description);
        self.parts
    }
}

/// Reads the summaries of `file`, and fails with the first that is missing or not as it was written.
pub(crate) async fn verify(bucket: &Bucket, file: &DataFile) -> Result<()> {
    let checksums = file.tags().get(CHECKSUMS_TAG).into_iter().flat_map(|all| all.split(','));
    for (key, checksum) in (0..).map(|index| file.summary_key(index)).zip(checksums) {
        match bucket.get(&key).await? {
            Some(summary) if file_tag(&summary.bytes).1 == checksum => {}
            Some(_) => return Err(Error::damaged(key, "its checksum is wrong")),
            None => return Err(Error::damaged(key, "it is missing")),
        }
    }
    Ok(())
}
