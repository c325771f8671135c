//! Summaries: objects that are derived from one data file, and live and die with it. What is in
//! them is the query engine's business.

use std::collections::BTreeMap;
use std::fmt::Debug;

use bytes::Bytes;

use super::checksums::{file_tag, note_tail};
use crate::{DataFile, Definition};

/// The tag that describes a file's summaries. The number is that of their format: summaries under
/// another tag are ignored, and the file is read raw.
pub(super) const TAG: &str = "apiary.summaries.1";
/// Tells summaries with all that this build keeps from those of earlier builds, which are as exact
/// but answer fewer questions. Raising the number has every summarised file written again.
const EDITION: (&str, u32) = ("apiary.summaries.edition", 2);
/// The checksum of each, with commas between.
const CHECKSUMS_TAG: &str = "apiary.summaries.xxh64";

pub(super) fn forget(tags: &mut BTreeMap<String, String>) {
    tags.retain(|tag, _| ![TAG, EDITION.0, CHECKSUMS_TAG].contains(&tag.as_str()));
}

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
        self.parts.iter().for_each(|part| note_tail(tags, part));
        tags.insert(TAG.to_owned(), self.description);
        tags.insert(EDITION.0.to_owned(), EDITION.1.to_string());
        self.parts
    }
}

pub(super) fn are_outdated(file: &DataFile) -> bool {
    let edition = file.tags().get(EDITION.0).and_then(|number| number.parse().ok());
    file.summaries().is_some() && edition < Some(EDITION.1)
}

/// The checksum of each summary of `file`.
pub(crate) fn checksums(file: &DataFile) -> impl Iterator<Item = &str> {
    file.tags().get(CHECKSUMS_TAG).into_iter().flat_map(|all| all.split_terminator(','))
}

/// Whether `bytes` are the summary of `file` that has this `index`.
pub(crate) fn matches(file: &DataFile, index: usize, bytes: &[u8]) -> bool {
    checksums(file).nth(index) == Some(&file_tag(bytes).1)
}
