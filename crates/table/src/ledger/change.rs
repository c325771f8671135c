//! What a version can change, and how each change is spelled in Delta.
//!
//! Everything that Apiary must remember is put where the Delta protocol says that checkpoints keep
//! it: write queues and fences in `txn`, idempotency keys, the watermark and the parts of joint commits in
//! `domainMetadata`.

use std::sync::Arc;
use std::time::Duration;

use apiary_bucket::Slot;
use apiary_swarm::NodeId;

use crate::commit::joint::{JointId, Part};
use crate::delta::actions::{Action, Add, Domain, Protocol, Remove, Txn};
use crate::idempotency::UsedKey;
use crate::idempotency::runs::Run;
use crate::recovery::repair::given_up::RecordId;
use crate::{Definition, Error, FORMAT, Result, Version};

const WRITE_QUEUE: &str = "apiary.lane.";
const FENCE: &str = "apiary.fence.";
const KEYS: &str = "apiary.keys.";
const JOINT: &str = "apiary.joint.";
const KEY_RUNS: &str = "apiary.key-runs";
const WATERMARK: &str = "apiary.horizon";
const LEDGER_FORMAT: &str = "apiary.format";
const GIVEN_UP: &str = "apiary.given-up";
const HISTORY: &str = "apiary.history-when-dropped";
const KEY_RETENTION: &str = "apiary.key-retention-when-dropped";

/// One change to a table's [`State`](super::State). Times are the store's, in milliseconds, and
/// are only hints.
#[derive(Debug, Clone, PartialEq)]
pub(crate) enum Change {
    /// The ledger begins, or other readers have to know of column mapping from now on, or no longer.
    SetProtocol {
        is_mapped: bool,
    },
    /// This version and all later ones have this [format](FORMAT). An older node stops at it, since
    /// it refuses a change that it does not know, and so can never write a later version.
    RaiseFormat(u64),
    /// The table is created or altered, or with `None` dropped.
    Define(Option<Arc<Definition>>),
    AddFile(Add),
    RemoveFile {
        path: String,
        at_ms: i64,
        /// False if the same version adds its rows again.
        data_change: bool,
    },
    /// Every commit request of `node` below `next` has been dealt with.
    AdvanceWriteQueue {
        node: NodeId,
        next: Slot,
        at_ms: i64,
    },
    /// After `version`, the ledger takes no commit request and no version from `node`.
    Fence {
        node: NodeId,
        version: Version,
        at_ms: i64,
    },
    /// The keys that this version used.
    UseKeys(Version, Arc<[UsedKey]>),
    /// The keys of this version are now in a run.
    SealKeys(Version),
    SetKeyRuns(Arc<[Run]>),
    /// No later version admits anything whose base version is below this.
    RaiseWatermark(Version),
    /// Repairs have lost what this record says. Only checkpoints have it.
    GiveUp(RecordId),
    /// The table that is being dropped had this much history, which outlives its other options.
    KeepHistory(Duration),
    /// The same for its `key_retention`.
    KeepKeys(Duration),
    /// The table's part of a joint commit is now this, or with `None` is gone.
    SetPart(JointId, Option<Arc<Part>>),
}

impl Change {
    /// The protocol that a reader of this `table` needs.
    pub(crate) fn protocol_for(table: &Option<Arc<Definition>>) -> Change {
        Change::SetProtocol { is_mapped: table.as_ref().is_some_and(|it| it.is_mapped()) }
    }
}

impl From<&Change> for Action {
    fn from(change: &Change) -> Action {
        let txn =
            |app_id, version, last_updated| Action::Txn(Txn { app_id, version, last_updated });
        let domain = |domain, configuration, removed| {
            Action::DomainMetadata(Domain { domain, configuration, removed })
        };
        match change {
            Change::SetProtocol { is_mapped: false } => Action::Protocol(Protocol::ours()),
            Change::SetProtocol { is_mapped: true } => {
                Action::Protocol(Protocol::with_column_mapping())
            }
            Change::RaiseFormat(format) => {
                domain(LEDGER_FORMAT.to_owned(), format.to_string(), false)
            }
            Change::Define(Some(definition)) => {
                Action::MetaData(definition.for_delta().with_delta_properties())
            }
            Change::Define(None) => Action::MetaData(Definition::absent().with_delta_properties()),
            Change::AddFile(add) => Action::Add(add.clone()),
            Change::RemoveFile { path, at_ms, data_change } => Action::Remove(Remove {
                path: path.clone(),
                deletion_timestamp: *at_ms,
                data_change: *data_change,
            }),
            Change::AdvanceWriteQueue { node, next, at_ms } => {
                txn(format!("{WRITE_QUEUE}{node}"), next.0, *at_ms)
            }
            Change::Fence { node, version, at_ms } => {
                txn(format!("{FENCE}{node}"), version.0, *at_ms)
            }
            Change::UseKeys(version, keys) => {
                domain(format!("{KEYS}{version}"), hex::encode(UsedKey::encode_all(keys)), false)
            }
            Change::SealKeys(version) => domain(format!("{KEYS}{version}"), String::new(), true),
            Change::SetKeyRuns(runs) => {
                let runs = serde_json::to_string(runs).expect("runs are plain data");
                domain(KEY_RUNS.to_owned(), runs, false)
            }
            Change::RaiseWatermark(watermark) => {
                domain(WATERMARK.to_owned(), watermark.to_string(), false)
            }
            Change::GiveUp(record) => domain(
                GIVEN_UP.to_owned(),
                serde_json::to_string(record).expect("it is plain data"),
                false,
            ),
            Change::KeepHistory(history) => {
                domain(HISTORY.to_owned(), humantime::format_duration(*history).to_string(), false)
            }
            Change::SetPart(JointId(id), part) => {
                let json =
                    part.as_ref().map(|it| serde_json::to_string(it).expect("it is plain data"));
                domain(format!("{JOINT}{id}"), json.unwrap_or_default(), part.is_none())
            }
            Change::KeepKeys(age) => domain(
                KEY_RETENTION.to_owned(),
                humantime::format_duration(*age).to_string(),
                false,
            ),
        }
    }
}

impl TryFrom<Action> for Change {
    type Error = Error;

    /// Anything unknown is an error. To skip what a newer Apiary wrote could lose rows.
    fn try_from(action: Action) -> Result<Change> {
        let unknown =
            |what: &str| Error::Internal(format!("this Apiary does not understand {what}"));
        match action {
            Action::Protocol(protocol) if protocol == Protocol::ours() => {
                Ok(Change::SetProtocol { is_mapped: false })
            }
            Action::Protocol(protocol) if protocol == Protocol::with_column_mapping() => {
                Ok(Change::SetProtocol { is_mapped: true })
            }
            Action::Protocol(protocol) => Err(unknown(&format!("{protocol:?}"))),
            Action::MetaData(metadata) => {
                Definition::from_metadata(&metadata.without_delta_properties()).map(Change::Define)
            }
            Action::Add(add) => Ok(Change::AddFile(add)),
            Action::Remove(Remove { path, deletion_timestamp, data_change }) => {
                Ok(Change::RemoveFile { path, at_ms: deletion_timestamp, data_change })
            }
            Action::Txn(txn) => from_txn(&txn).ok_or_else(|| unknown(&txn.app_id)),
            Action::DomainMetadata(domain) => {
                from_domain(&domain).ok_or_else(|| unknown(&domain.domain))
            }
        }
    }
}

fn from_txn(&Txn { ref app_id, version, last_updated: at_ms }: &Txn) -> Option<Change> {
    if let Some(node) = app_id.strip_prefix(WRITE_QUEUE) {
        return Some(Change::AdvanceWriteQueue {
            node: node.parse().ok()?,
            next: Slot(version),
            at_ms,
        });
    }
    let node = app_id.strip_prefix(FENCE)?.parse().ok()?;
    Some(Change::Fence { node, version: Version(version), at_ms })
}

fn from_domain(Domain { domain, configuration, removed }: &Domain) -> Option<Change> {
    match domain.as_str() {
        KEY_RUNS => return serde_json::from_str(configuration).ok().map(Change::SetKeyRuns),
        LEDGER_FORMAT => {
            return configuration.parse().ok().filter(|&it| it <= FORMAT).map(Change::RaiseFormat);
        }
        WATERMARK => return serde_json::from_str(configuration).ok().map(Change::RaiseWatermark),
        GIVEN_UP => return serde_json::from_str(configuration).ok().map(Change::GiveUp),
        HISTORY => return humantime::parse_duration(configuration).ok().map(Change::KeepHistory),
        KEY_RETENTION => {
            return humantime::parse_duration(configuration).ok().map(Change::KeepKeys);
        }
        _ => {}
    }
    if let Some(id) = domain.strip_prefix(JOINT) {
        let part = if *removed { None } else { Some(serde_json::from_str(configuration).ok()?) };
        return Some(Change::SetPart(JointId(id.parse().ok()?), part));
    }
    let version = Version(domain.strip_prefix(KEYS)?.parse().ok()?);
    if *removed {
        return Some(Change::SealKeys(version));
    }
    let keys = UsedKey::decode_all(&hex::decode(configuration).ok()?)?;
    Some(Change::UseKeys(version, keys.into()))
}
