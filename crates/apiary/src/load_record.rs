//! What the bucket remembers of a file that `apiary load` has sent to a table.

use serde::{Deserialize, Serialize};

/// The record of one file, which is found by the table's id and the hash of the file's contents.
///
/// The first record is a put-if-absent, so two loads of one file send the same batches under the same
/// idempotency keys. Later writes only note progress. If one is lost, a batch is sent again under its key.
#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct LoadRecord {
    /// The name that the file had.
    pub(crate) file: String,
    /// Each batch's idempotency key is this, a hyphen and the batch's number.
    pub(crate) key_prefix: String,
    /// The size by which the file is cut into batches.
    pub(crate) batch_bytes: usize,
    /// Whether it is cut between its row groups, to be sent in bulk.
    #[serde(default)]
    pub(crate) is_bulk: bool,
    /// How many batches are known to be committed under those keys.
    pub(crate) batches: u64,
    /// The rows in those, and in the shorter file from which this one went on.
    pub(crate) rows: u64,
    /// How much of the file those rows took, which is where the next one begins.
    #[serde(default)]
    pub(crate) sent_bytes: u64,
    /// A hash of that much, by which a file that has grown or been mended is seen to begin with it.
    #[serde(default)]
    pub(crate) sent_hash: String,
    /// A version of the table that has those rows.
    #[serde(default)]
    pub(crate) version: u64,
    /// Whether those are all.
    pub(crate) is_complete: bool,
}

impl LoadRecord {
    /// Whether any of the file is known to be committed.
    pub(crate) fn has_begun(&self) -> bool {
        self.batches > 0 || self.rows > 0
    }

    /// Counts the next batch, whose `rows` were committed in `version`.
    pub(crate) fn add(&mut self, rows: u64, version: u64) {
        self.batches += 1;
        self.rows += rows;
        self.version = self.version.max(version);
    }
}
