//! A table's name, and every key in the bucket that follows from it.

use std::fmt;
use std::str::FromStr;
use std::sync::Arc;

use apiary_bucket::{Slot, is_decimal, is_hex};
use apiary_swarm::NodeId;
use serde::{Deserialize, Serialize};

use crate::ledger::ManifestId;
use crate::recovery::repair::given_up::RecordId;
use crate::{Error, Result, Version};

/// The folder of the records of `apiary load`.
pub const LOADS: &str = "loads";

/// The chain of table names.
pub(crate) const CATALOG: &str = "catalog";

/// The folder of the Delta tables.
pub(crate) const TABLES: &str = "tables";

/// The folder of the hints, which has a folder for each table.
pub(crate) const HINTS: &str = "hints";

/// Who uploads a file, and how far the ledger had got by then.
#[derive(Debug, Clone, Copy)]
pub(crate) struct Origin {
    pub(crate) node: NodeId,
    pub(crate) base_version: Version,
}

/// The version with which the last part of `key` begins: that of an entry or a checkpoint, or the
/// base version of a file, a summary or a run. Anything else is not Apiary's, and has none.
pub(crate) fn leading_version(key: &str) -> Option<Version> {
    let parts: Vec<_> = key.split('/').collect();
    let (name, folder) = parts.split_last()?;
    let (version, rest) = name.split_at_checked(20)?;
    let (stem, ending) = rest.split_once('.').unwrap_or((rest, ""));
    let has_ids = |digits: &[usize]| {
        let mut ids = stem.split('-');
        ids.next() == Some("")
            && digits.iter().all(|&digits| ids.next().is_some_and(|id| is_hex(id, digits)))
            && ids.next().is_none()
    };
    let is_ours = match folder {
        ["tables", _, "_delta_log"] => matches!(rest, ".json" | ".checkpoint.parquet"),
        ["tables", _, "data"] | ["data"] => has_ids(&[16, 16]) && ending == "parquet",
        ["summaries", _] => {
            let is_summary = ending.strip_suffix(".parquet").is_some_and(is_decimal);
            has_ids(&[16, 16]) && (is_summary || ending == "series")
        }
        ["keys", _] | [] => stem == rest && (has_ids(&[16, 8]) || has_ids(&[16])),
        _ => false,
    };
    Slot::parse(version).filter(|_| is_ours).map(|slot| Version(slot.0))
}

/// Sorts after the keys in `folder` that begin with an earlier version, and before the rest.
pub(crate) fn boundary(folder: &str, version: Version) -> String {
    format!("{folder}/{version:020}")
}

/// A name that is safe to put in a key, a URL and a file system.
#[derive(Debug, Clone, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
#[serde(try_from = "String")]
pub struct TableName(Arc<str>);

impl TableName {
    /// Checks that `text` is a name.
    pub fn parse(text: &str) -> Result<TableName> {
        let is_name = text.len() <= 64
            && text.starts_with(|first: char| first.is_ascii_alphabetic())
            && text.chars().all(|c| c.is_ascii_alphanumeric() || c == '_' || c == '-');
        if !is_name {
            return Err(Error::InvalidName(text.chars().take(80).collect()));
        }
        Ok(TableName(text.into()))
    }

    /// The name as text.
    pub fn as_str(&self) -> &str {
        &self.0
    }

    // The Delta table. Other readers need nothing outside it.

    /// The key of a file, from its path in an `add` action.
    pub(crate) fn file_key(&self, path: &str) -> String {
        format!("tables/{self}/{path}")
    }

    /// The reverse of [`TableName::file_key`].
    pub(crate) fn file_path(key: &str) -> &str {
        key[TABLES.len() + 1..].split_once('/').expect("a file is in its table's folder").1
    }

    /// The same for a `key` that may not be of this table.
    pub(crate) fn own_file_path<'a>(&self, key: &'a str) -> Option<&'a str> {
        key.strip_prefix("tables/")?.strip_prefix(self.as_str())?.strip_prefix('/')
    }

    pub(crate) fn data_prefix(&self) -> String {
        format!("tables/{self}/data")
    }

    /// A path for a new data file. Its name begins with its [base version](crate::collect).
    pub(crate) fn new_file_path(origin: Origin, unique: u64) -> String {
        format!("data/{:020}-{}-{unique:016x}.parquet", origin.base_version, origin.node)
    }

    /// The path that differs from `path` only in its base version.
    pub(crate) fn file_path_at(path: &str, base_version: Version) -> Option<String> {
        Some(format!("data/{base_version:020}-{}", path.split_once('-')?.1))
    }

    /// The path of the data file that `key` is, or is a summary of.
    pub(crate) fn file_path_of(key: &str) -> Option<String> {
        let (stem, _) = key.rsplit_once('/')?.1.split_once('.')?;
        Some(format!("data/{stem}.parquet"))
    }

    pub(crate) fn log_prefix(&self) -> String {
        format!("tables/{self}/_delta_log")
    }

    pub(crate) fn version_key(&self, version: Version) -> String {
        format!("tables/{self}/_delta_log/{version:020}.json")
    }

    pub(crate) fn checkpoint_key(&self, version: Version) -> String {
        format!("tables/{self}/_delta_log/{version:020}.checkpoint.parquet")
    }

    pub(crate) fn last_checkpoint_key(&self) -> String {
        format!("tables/{self}/_delta_log/_last_checkpoint")
    }

    // Apiary's own.

    pub(crate) fn floor_prefix(&self) -> String {
        format!("floors/{self}")
    }

    /// A summary is named after its data file, and lives and dies with it.
    pub(crate) fn summaries_prefix(&self) -> String {
        format!("summaries/{self}")
    }

    pub(crate) fn write_queues_prefix(&self) -> String {
        format!("lanes/{self}")
    }

    /// All write queues share a folder, so that listing it costs nothing for the idle ones.
    pub(crate) fn commit_request_key(&self, node: NodeId, slot: Slot) -> String {
        format!("lanes/{self}/{node}-{slot:020}")
    }

    pub(crate) fn parse_commit_request_key(key: &str) -> Option<(NodeId, Slot)> {
        let (_table, name) = key.strip_prefix("lanes/")?.split_once('/')?;
        let (node, slot) = name.split_once('-').filter(|(node, _)| is_hex(node, 16))?;
        Some((node.parse().ok()?, Slot::parse(slot)?))
    }

    pub(crate) fn key_runs_prefix(&self) -> String {
        format!("keys/{self}")
    }

    /// An id for a new run of keys. It begins with its [base version](crate::collect), and ends with the
    /// checksum of its prefixes.
    pub(crate) fn new_key_run_id(base_version: Version, unique: u64, checksum: u32) -> String {
        format!("{base_version:020}-{unique:016x}-{checksum:08x}")
    }

    pub(crate) fn key_run_unique(id: &str) -> Option<u64> {
        u64::from_str_radix(id.split('-').nth(1)?, 16).ok()
    }

    pub(crate) fn key_run_checksum(id: &str) -> Option<u32> {
        u32::from_str_radix(id.split('-').nth(2)?, 16).ok()
    }

    /// From `tables/<t>/data/<stem>.parquet` to `summaries/<t>/<stem>.<index>.parquet`.
    pub(crate) fn summary_key(file_key: &str, index: usize) -> String {
        format!("{}.{index}.parquet", TableName::summary_stem(file_key))
    }

    /// The copy of a file by series lies among its summaries, since it lives and dies as they do.
    pub(crate) fn series_copy_key(file_key: &str) -> String {
        format!("{}.series", TableName::summary_stem(file_key))
    }

    fn summary_stem(file_key: &str) -> String {
        let name =
            file_key.strip_prefix("tables/").unwrap_or(file_key).trim_end_matches(".parquet");
        format!("summaries/{}", name.replacen("/data/", "/", 1))
    }

    pub(crate) fn is_summary_key(key: &str) -> bool {
        key.starts_with("summaries/")
    }

    /// The table that has a summary at `key`.
    pub(crate) fn of_summary_key(key: &str) -> Option<TableName> {
        TableName::parse(key.strip_prefix("summaries/")?.split_once('/')?.0).ok()
    }

    pub(crate) fn key_run_key(&self, id: &str) -> String {
        format!("keys/{self}/{id}")
    }

    pub(crate) fn key_index_key(&self) -> String {
        format!("hints/{self}/key-index")
    }

    pub(crate) fn key_segments_prefix(&self) -> String {
        format!("key-index/{self}")
    }

    pub(crate) fn key_segment_key(&self, segment: u64, part: usize) -> String {
        format!("key-index/{self}/{segment:016x}.{part}")
    }

    /// The segment that has a part at `key`.
    pub(crate) fn key_segment_of(key: &str) -> Option<u64> {
        let (_table, name) = key.strip_prefix("key-index/")?.split_once('/')?;
        let (id, _) =
            name.split_once('.').filter(|(id, part)| is_hex(id, 16) && is_decimal(part))?;
        u64::from_str_radix(id, 16).ok()
    }

    /// Nodes neither read nor delete what repairs leave here.
    pub(crate) fn repairs_prefix(&self) -> String {
        format!("repairs/{self}")
    }

    /// Where the repair that began the ledger anew at `version` keeps its copy of `key`.
    pub(crate) fn evidence_key(&self, version: Version, key: &str) -> String {
        format!("{}/{version:020}/{}", self.repairs_prefix(), key.rsplit('/').next().unwrap_or(key))
    }

    pub(crate) fn given_up_key(&self, RecordId { version, nonce }: RecordId) -> String {
        format!("given-up/{self}/{version:020}-{nonce:016x}")
    }

    pub(crate) fn removed_rows_key(&self, record: RecordId) -> String {
        format!("{}.removed", self.given_up_key(record))
    }

    pub(crate) fn receipts_prefix(&self) -> String {
        format!("hints/{self}/receipts")
    }

    pub(crate) fn head_hint_key(&self) -> String {
        format!("hints/{self}/outline")
    }

    pub(crate) fn manifest_list_key(&self) -> String {
        format!("hints/{self}/manifest-list")
    }

    pub(crate) fn manifests_prefix(&self) -> String {
        format!("manifests/{self}")
    }

    pub(crate) fn manifest_key(&self, id: ManifestId) -> String {
        format!("manifests/{self}/{id}")
    }

    pub(crate) fn right_of_way_key(&self, party: &str) -> String {
        format!("hints/{self}/right-of-way-{party}")
    }

    pub(crate) fn lost_key(&self) -> String {
        format!("hints/{self}/lost")
    }

    pub(crate) fn collected_key(&self) -> String {
        format!("hints/{self}/collected")
    }

    pub(crate) fn wake_hint_key(&self, wake_hint: u64) -> String {
        format!("hints/{self}/bell-{wake_hint:02}")
    }
}

impl fmt::Display for TableName {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.0.fmt(formatter)
    }
}

impl FromStr for TableName {
    type Err = Error;

    fn from_str(text: &str) -> Result<TableName> {
        TableName::parse(text)
    }
}

impl TryFrom<String> for TableName {
    type Error = Error;

    fn try_from(text: String) -> Result<TableName> {
        TableName::parse(&text)
    }
}
