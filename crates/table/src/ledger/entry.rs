//! One version of the ledger.

use apiary_bucket::Slot;
use apiary_swarm::NodeId;
use bytes::Bytes;
use serde::{Deserialize, Serialize};

use super::Change;
use crate::delta::actions::Action;
use crate::{Error, Result, Version};

/// One version: what it changed, and what became of the tickets that it carried.
#[derive(Debug, Clone, PartialEq)]
pub(crate) struct Entry {
    pub(crate) version: Version,
    pub(crate) stamp: Stamp,
    pub(crate) headline: Headline,
    pub(crate) receipts: Vec<Receipt>,
    pub(crate) changes: Vec<Change>,
}

/// What a table's history calls a version: the last in this list of all the things that it did.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "UPPERCASE")]
pub(crate) enum Headline {
    Housekeeping,
    Optimize,
    Write,
    Expire,
    Delete,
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
    pub(crate) carrier: NodeId,
    /// The carrier's estimate of the store's time. A hint.
    pub(crate) at_ms: i64,
}

/// The answer to one ticket.
#[derive(Debug, Clone, PartialEq, Serialize, Deserialize)]
pub(crate) struct Receipt {
    pub(crate) node: NodeId,
    pub(crate) slot: Slot,
    /// One for each request in the ticket; none if the ticket could not be read.
    pub(crate) outcomes: Vec<Outcome>,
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
    /// One of its files is from before the horizon.
    Condemned,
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
    operation: Headline,
    engine_info: String,
    apiary: Note,
}

#[derive(Serialize, Deserialize)]
struct Note {
    carrier: NodeId,
    receipts: Vec<Receipt>,
}

impl Entry {
    pub(crate) fn encode(&self) -> Bytes {
        let commit_info = CommitInfo {
            timestamp: self.stamp.at_ms,
            operation: self.headline,
            engine_info: concat!("Apiary/", env!("CARGO_PKG_VERSION")).to_owned(),
            apiary: Note { carrier: self.stamp.carrier, receipts: self.receipts.clone() },
        };
        let mut lines = serde_json::to_vec(&FirstLine { commit_info }).expect("it is plain data");
        lines.push(b'\n');
        for change in &self.changes {
            serde_json::to_writer(&mut lines, &Action::from(change)).expect("it is plain data");
            lines.push(b'\n');
        }
        lines.into()
    }

    pub(crate) fn decode(version: Version, lines: &[u8]) -> Result<Entry> {
        let mut json = serde_json::Deserializer::from_slice(lines);
        let CommitInfo { timestamp, operation, apiary, .. } =
            FirstLine::deserialize(&mut json).map_err(Error::internal)?.commit_info;
        let changes =
            json.into_iter::<Action>().map(|action| action.map_err(Error::internal)?.try_into());
        Ok(Entry {
            version,
            stamp: Stamp { carrier: apiary.carrier, at_ms: timestamp },
            headline: operation,
            receipts: apiary.receipts,
            changes: changes.collect::<Result<_>>()?,
        })
    }

    /// Whether this version fences `node`.
    pub(crate) fn fences(&self, node: NodeId) -> bool {
        self.changes
            .iter()
            .any(|change| matches!(change, Change::Fence { node: n, .. } if *n == node))
    }
}
