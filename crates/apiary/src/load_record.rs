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
    /// Whether they had numbers like 1.234, which for want of a decimal mark were read with a point.
    #[serde(default)]
    pub(crate) has_used_point: bool,
    /// Whether nothing was sent, because the table seemed to have some of the file from elsewhere.
    #[serde(default)]
    pub(crate) was_refused: bool,
}

/// A record as a node answers with it.
#[derive(Serialize, Deserialize)]
pub(crate) struct Standing {
    #[serde(flatten)]
    pub(crate) record: LoadRecord,
    /// Pairs of versions of its table, between which `RESTORE` has undone all.
    #[serde(default)]
    pub(crate) undone: Vec<(u64, u64)>,
}

/// The versions of a table whose rows it no longer has.
#[derive(Clone)]
pub(crate) struct Gone {
    emptied_at: u64,
    undone: Vec<(u64, u64)>,
}

impl Gone {
    /// The table was found empty at the version `emptied_at`, which may itself be `undone`.
    pub(crate) fn new(emptied_at: u64, undone: Vec<(u64, u64)>) -> Gone {
        let gone = Gone { emptied_at: 0, undone };
        Gone { emptied_at: if gone.has(emptied_at) { 0 } else { emptied_at }, ..gone }
    }

    pub(crate) fn has(&self, version: u64) -> bool {
        version <= self.emptied_at
            || self.undone.iter().any(|&(after, before)| after < version && version < before)
    }

    /// Whether the table has lost some of the rows that `record` counts, or all.
    pub(crate) fn has_rows_of(&self, record: &LoadRecord) -> bool {
        record.rows > 0 && self.has(record.version)
    }
}

/// The hash under which a table keeps the record of the last file that had this `name`.
pub(crate) fn hash_of_name(name: &str) -> String {
    blake3::Hasher::new_derive_key("the name of a file")
        .update(name.as_bytes())
        .finalize()
        .to_string()
}

/// The hash of the record whose version is the last at which a load found the table empty.
pub(crate) const EMPTIED: &str = "0000000000000000000000000000000000000000000000000000000000000000";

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
