//! One version of the ledger.

use std::collections::BTreeSet;

use apiary_bucket::{Slot, checksum};
use apiary_swarm::NodeId;
use bytes::Bytes;
use serde::{Deserialize, Serialize};

use super::Change;
use crate::commit::joint::JointId;
use crate::delta::actions::Action;
use crate::{Error, Result, TableName, Version, compact_header};

/// One version: what it changed, and what became of the commit requests that it carried.
#[derive(Debug, Clone, PartialEq)]
pub(crate) struct Entry {
    pub(crate) version: Version,
    pub(crate) stamp: Stamp,
    /// The stamp of the version on which this one was built, if its committer knew and recorded that.
    pub(crate) follows: Option<Stamp>,
    pub(crate) operation_name: OperationName,
    pub(crate) commit_results: Vec<CommitResult>,
    /// The paths of the files that a `RESTORE` left in the table, so that a repair needs no version before it.
    pub(crate) kept: Option<BTreeSet<String>>,
    pub(crate) changes: Vec<Change>,
}

/// What a table's history calls a version: the last in this list of all the things that it did.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "UPPERCASE")]
pub(crate) enum OperationName {
    Housekeeping,
    Optimize,
    Write,
    Expire,
    Delete,
    Update,
    Restore,
    #[serde(rename = "ALTER TABLE")]
    Alter,
    #[serde(rename = "CREATE TABLE")]
    Create,
    #[serde(rename = "DROP TABLE")]
    Drop,
}

/// Who wrote a version, and about when.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Stamp {
    #[serde(rename = "carrier")]
    pub(crate) committer: NodeId,
    /// The committer's estimate of the store's time. As a time, it is only a hint.
    pub(crate) at_ms: i64,
}

impl Stamp {
    /// How much of a version must be read for [`Stamp::is_on`].
    pub(crate) const OPENING_BYTES: u64 = checksum::BYTES as u64 + 64;

    /// Whether this is the stamp of the version that begins with `opening`.
    pub(crate) fn is_on(self, opening: &[u8]) -> bool {
        let expected = format!(r#"{{"commitInfo":{{"timestamp":{},"#, self.at_ms);
        opening.trim_ascii_start().starts_with(expected.as_bytes())
    }
}

/// The answer to one commit request.
#[derive(Debug, Clone, PartialEq, Serialize, Deserialize)]
pub(crate) struct CommitResult {
    pub(crate) node: NodeId,
    pub(crate) slot: Slot,
    /// One for each request in the commit request. None if damage kept it from being decided, and then none
    /// of it was applied.
    pub(crate) outcomes: Vec<Outcome>,
    /// That damage. Older committers do not say, and refuse only commit requests that they cannot read.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub(crate) damage: Option<Damage>,
}

/// A damaged object, as a commit result names it.
#[derive(Debug, Clone, PartialEq, Serialize, Deserialize)]
pub(crate) struct Damage {
    pub(crate) key: String,
    pub(crate) reason: String,
}

/// The answer to one request. Only `Applied` changes the table.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub(crate) enum Outcome {
    Applied,
    /// The same request was applied before, or earlier in this version.
    Repeated {
        version: Version,
        rows: u64,
    },
    KeyReused,
    TableExists,
    TableGone,
    /// The table is no longer as the request needs it: a file is gone, or a column is there.
    Conflicted,
    /// One of its files is from before the watermark.
    Condemned,
    /// A row that its writer has not seen may have one of its keys, or the table has another key.
    Overlaps,
    /// It must wait for the prepared part of this joint commit to be finished.
    Reserved(JointId),
}

/// The first line. Checkpoints drop it, so nothing in it may be needed for longer than a writer
/// waits.
#[derive(Serialize, Deserialize)]
#[serde(rename_all = "camelCase")]
struct FirstLine {
    commit_info: CommitInfo,
}

#[derive(Serialize, Deserialize)]
#[serde(rename_all = "camelCase")]
struct CommitInfo {
    timestamp: i64,
    #[serde(skip_deserializing, skip_serializing_if = "Option::is_none")]
    #[serde(rename = "brief")]
    compact_header: Option<String>,
    operation: OperationName,
    engine_info: String,
    apiary: Note,
}

#[derive(Serialize, Deserialize)]
struct Note {
    #[serde(rename = "carrier")]
    committer: NodeId,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    follows: Option<Stamp>,
    #[serde(rename = "receipts")]
    commit_results: Vec<CommitResult>,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    kept: Option<BTreeSet<String>>,
}

/// All that a writer needs of a version, unless that defines the table, fences a write queue or reports damage.
#[derive(Serialize, Deserialize)]
struct CompactHeader {
    stamp: Stamp,
    /// The node, the slot and the outcomes of each commit result.
    commit_results: Vec<([u8; 8], Slot, Vec<Outcome>)>,
}

impl Entry {
    /// How much of a version has its compact header, if it has so many commit results of a few requests each.
    pub(super) fn compact_header_within_bytes(commit_results: usize) -> u64 {
        128 + 20 * commit_results as u64
    }

    /// The version that begins with `opening`, as far as it concerns the writer on `node`: its stamp and
    /// that node's commit results. No state may be built from this. It comes with the number of all commit results.
    pub(super) fn from_compact_header(
        key: &str,
        version: Version,
        opening: &[u8],
        node: NodeId,
    ) -> Option<(Entry, usize)> {
        let CompactHeader { stamp, commit_results } = compact_header::decode(key, opening)?;
        let count = commit_results.len();
        let own = commit_results.into_iter().filter(|(id, ..)| *id == node.as_u64().to_le_bytes());
        let commit_results =
            own.map(|(_, slot, outcomes)| CommitResult { node, slot, outcomes, damage: None });
        let (operation_name, changes) = (OperationName::Write, Vec::new());
        let entry = Entry {
            version,
            stamp,
            follows: None,
            operation_name,
            commit_results: commit_results.collect(),
            kept: None,
            changes,
        };
        Some((entry, count))
    }

    fn compact_header(&self) -> Option<CompactHeader> {
        let is_needed =
            |change: &Change| matches!(change, Change::Define(_) | Change::Fence { .. });
        if self.changes.iter().any(is_needed) {
            return None;
        }
        let commit_results =
            self.commit_results.iter().map(|CommitResult { node, slot, outcomes, damage }| {
                damage.is_none().then(|| (node.as_u64().to_le_bytes(), *slot, outcomes.clone()))
            });
        Some(CompactHeader {
            stamp: self.stamp,
            commit_results: commit_results.collect::<Option<_>>()?,
        })
    }

    pub(crate) fn encode(&self, table: &TableName) -> Bytes {
        let key = table.version_key(self.version);
        let compact_header = self.compact_header().map(|it| compact_header::encode(&key, &it));
        let commit_info = CommitInfo {
            timestamp: self.stamp.at_ms,
            compact_header,
            operation: self.operation_name,
            engine_info: concat!("Apiary/", env!("CARGO_PKG_VERSION")).to_owned(),
            apiary: Note {
                committer: self.stamp.committer,
                follows: self.follows,
                commit_results: self.commit_results.clone(),
                kept: self.kept.clone(),
            },
        };
        let mut lines = serde_json::to_vec(&FirstLine { commit_info }).expect("it is plain data");
        lines.push(b'\n');
        for change in &self.changes {
            serde_json::to_writer(&mut lines, &Action::from(change)).expect("it is plain data");
            lines.push(b'\n');
        }
        checksum::prepend(&key, &lines)
    }

    pub(crate) fn decode(table: &TableName, version: Version, object: &[u8]) -> Result<Entry> {
        let key = table.version_key(version);
        checksum::verify(&key, object)?;
        Entry::parse(version, object).map_err(|error| Error::damaged(key, error))
    }

    fn parse(version: Version, lines: &[u8]) -> Result<Entry> {
        let mut json = serde_json::Deserializer::from_slice(lines);
        let CommitInfo { timestamp, operation, apiary, .. } =
            FirstLine::deserialize(&mut json).map_err(Error::internal)?.commit_info;
        let changes =
            json.into_iter::<Action>().map(|action| action.map_err(Error::internal)?.try_into());
        Ok(Entry {
            version,
            stamp: Stamp { committer: apiary.committer, at_ms: timestamp },
            follows: apiary.follows,
            operation_name: operation,
            commit_results: apiary.commit_results,
            kept: apiary.kept,
            changes: changes.collect::<Result<_>>()?,
        })
    }

    /// Whether this version answers a commit request of `node`, or fences it.
    pub(crate) fn concerns(&self, node: NodeId) -> bool {
        self.fences(node)
            || self.commit_results.iter().any(|commit_result| commit_result.node == node)
    }

    /// Whether this version fences `node`.
    pub(crate) fn fences(&self, node: NodeId) -> bool {
        self.changes
            .iter()
            .any(|change| matches!(change, Change::Fence { node: n, .. } if *n == node))
    }
}
