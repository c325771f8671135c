//! The actions of which a Delta version is made.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};
use uuid::Uuid;

/// A writer feature that only Apiary has. Other Delta writers know nothing of write queues and fences;
/// the protocol obliges them to refuse a table with this feature, and lets readers ignore it.
const APIARY_FEATURE: &str = "apiaryGroupCommit";

/// One line of a version, or one row of a checkpoint.
#[derive(Debug, Clone, PartialEq, Serialize, Deserialize)]
#[serde(rename_all = "camelCase")]
pub(crate) enum Action {
    Protocol(Protocol),
    MetaData(Metadata),
    Add(Add),
    Remove(Remove),
    Txn(Txn),
    DomainMetadata(Domain),
}

#[derive(Debug, Clone, PartialEq, Serialize, Deserialize)]
#[serde(rename_all = "camelCase")]
pub(crate) struct Protocol {
    min_reader_version: i32,
    min_writer_version: i32,
    #[serde(default)]
    writer_features: Vec<String>,
}

impl Protocol {
    /// The oldest reader protocol, so that every Delta reader can open the table.
    pub(crate) fn ours() -> Protocol {
        // Spark will not even read a table that has a NOT NULL column and lacks `invariants`.
        let writer_features =
            vec!["domainMetadata".into(), "invariants".into(), APIARY_FEATURE.into()];
        Protocol { min_reader_version: 1, min_writer_version: 7, writer_features }
    }

    /// The oldest that has column mapping.
    pub(crate) fn with_column_mapping() -> Protocol {
        let mut protocol = Protocol { min_reader_version: 2, ..Protocol::ours() };
        protocol.writer_features.push("columnMapping".into());
        protocol
    }
}

#[derive(Debug, Clone, PartialEq, Serialize, Deserialize)]
#[serde(rename_all = "camelCase")]
pub(crate) struct Metadata {
    pub(crate) id: Uuid,
    pub(crate) format: Format,
    pub(crate) schema_string: String,
    pub(crate) partition_columns: Vec<String>,
    pub(crate) configuration: BTreeMap<String, String>,
}

#[derive(Debug, Clone, PartialEq, Serialize, Deserialize)]
pub(crate) struct Format {
    provider: String,
    options: BTreeMap<String, String>,
}

impl Format {
    pub(crate) fn parquet() -> Format {
        Format { provider: "parquet".into(), options: BTreeMap::new() }
    }
}

#[derive(Debug, Clone, PartialEq, Serialize, Deserialize)]
#[serde(rename_all = "camelCase")]
pub(crate) struct Add {
    pub(crate) path: String,
    pub(crate) partition_values: BTreeMap<String, String>,
    pub(crate) size: u64,
    pub(crate) modification_time: i64,
    pub(crate) data_change: bool,
    pub(crate) stats: String,
    #[serde(default, skip_serializing_if = "BTreeMap::is_empty")]
    pub(crate) tags: BTreeMap<String, String>,
}

impl Add {
    /// About how much memory it takes.
    pub(crate) fn memory_bytes(&self) -> usize {
        const OVERHEAD_BYTES: usize = 256;
        OVERHEAD_BYTES + self.stats.len() + self.tags.values().map(String::len).sum::<usize>()
    }
}

#[derive(Debug, Clone, PartialEq, Serialize, Deserialize)]
#[serde(rename_all = "camelCase")]
pub(crate) struct Remove {
    pub(crate) path: String,
    pub(crate) deletion_timestamp: i64,
    pub(crate) data_change: bool,
}

/// A counter for each application, of which checkpoints keep the latest value.
#[derive(Debug, Clone, PartialEq, Serialize, Deserialize)]
#[serde(rename_all = "camelCase")]
pub(crate) struct Txn {
    pub(crate) app_id: String,
    pub(crate) version: u64,
    pub(crate) last_updated: i64,
}

/// A named piece of text, which checkpoints keep until it is removed.
#[derive(Debug, Clone, PartialEq, Serialize, Deserialize)]
pub(crate) struct Domain {
    pub(crate) domain: String,
    pub(crate) configuration: String,
    pub(crate) removed: bool,
}
