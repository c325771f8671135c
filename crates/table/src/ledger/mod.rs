//! A table's ledger: the Delta log as a chain of versions, and this node's view of it.
//!
//! How the newest state is found, without a listing, is in [`catch_up`].
//!
//! Old versions may be deleted under a [`Floor`], which always stands on a checkpoint. Entries are
//! handed out as they were read; whoever acts on one calls [`Ledger::is_intact_from`] afterwards.
//! How the end is told from a version that the store has lost is in [`losses`].

pub(crate) mod acknowledged;
mod as_of;
mod catch_up;
mod change;
mod checkpoints;
pub(crate) mod dates;
mod entry;
mod files;
mod header_page;
mod history;
mod kept_manifests;
mod losses;
mod manifest;
pub(crate) mod manifest_list;
mod new_files;
pub(crate) mod old_manifests;
pub(crate) mod rebase;
mod rivals;
mod state;
mod tombstones;

use std::collections::BTreeMap;
use std::fmt;
use std::sync::Arc;
use std::time::Duration;

use apiary_bucket::{Bucket, Claim, Floor, Moment, Watched};
use apiary_swarm::NodeId;
use futures::StreamExt;
use futures::stream::FuturesOrdered;
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};

pub use self::catch_up::SnapshotCheck;
use self::catch_up::{Known, SharedReadings};
pub(crate) use self::change::Change;
pub(crate) use self::entry::{CommitResult, Damage, Entry, OperationName, Outcome, Stamp};
pub(crate) use self::files::{FileList, Files, Totals};
pub use self::history::{AsOf, Commit, history};
use self::losses::Witnesses;
pub(crate) use self::losses::{Care, Position};
pub use self::manifest::Manifest;
pub(crate) use self::manifest::ManifestId;
pub(crate) use self::state::State;
use crate::{Error, Result, TableName};

const CACHED_ENTRIES: usize = 16;
pub(crate) const MOST_READ_AHEAD: u64 = 64;

/// A position in a table's history.
#[derive(
    Debug, Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize,
)]
pub struct Version(pub u64);

impl Version {
    pub(crate) fn next(self) -> Version {
        Version(self.0 + 1)
    }

    /// The one before, unless this is the first.
    pub fn previous(self) -> Option<Version> {
        self.0.checked_sub(1).map(Version)
    }
}

impl fmt::Display for Version {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.0.fmt(formatter)
    }
}

#[derive(Debug)]
pub(crate) struct Ledger {
    pub(crate) bucket: Bucket,
    pub(crate) table: TableName,
    pub(crate) floor: Floor,
    recent_entries: Mutex<BTreeMap<Version, Arc<Entry>>>,
    known: Mutex<Option<Known>>,
    /// Signalled whenever a reader updates `known`.
    learnt: Watched<()>,
    /// The furthest that the ledger has been seen to reach, by any means, and when it last was.
    reach: Mutex<Option<(Version, Moment)>>,
    witnesses: Mutex<Witnesses>,
    /// Held by whoever brings an old state up to date.
    cold_start: tokio::sync::Mutex<()>,
    /// Held while a reader loads its starting state from the manifest list or a checkpoint, so that
    /// others can use that state instead of loading it too.
    skipping: tokio::sync::Mutex<()>,
    shared_readings: Mutex<SharedReadings>,
    /// The manifests that were last loaded or written.
    last_manifests: Mutex<Vec<Arc<Manifest>>>,
    last_header_page: Mutex<Option<(ManifestId, Arc<header_page::HeaderPage>)>>,
    /// The head as [`Ledger::checkpoint_if_passed`] last saw it.
    last_tended: Mutex<Option<Arc<State>>>,
    /// A table with more files than this has [`old_manifests`], and upkeep writes its checkpoints.
    pub(crate) recent_files: usize,
    /// False for checks, repairs and backups, which report no losses and take no state from a hint.
    is_of_node: bool,
}

impl Ledger {
    pub(crate) fn new(bucket: Bucket, table: TableName) -> Ledger {
        Ledger {
            floor: Floor::new(bucket.clone(), table.floor_prefix()),
            bucket,
            table,
            recent_entries: Mutex::default(),
            known: Mutex::default(),
            learnt: Watched::default(),
            reach: Mutex::default(),
            witnesses: Mutex::default(),
            cold_start: Default::default(),
            skipping: Default::default(),
            shared_readings: Mutex::default(),
            last_manifests: Mutex::default(),
            last_header_page: Mutex::default(),
            last_tended: Mutex::default(),
            recent_files: old_manifests::RECENT_FILES,
            is_of_node: false,
        }
    }

    /// The state that was last read, if it is in memory, however long ago that was.
    pub(crate) fn last_state(&self) -> Option<Arc<State>> {
        Some(self.known.lock().as_ref()?.state.clone())
    }

    /// The table as it was last read, if it is in memory.
    pub(crate) fn known_definition(&self) -> Option<Arc<crate::Definition>> {
        self.last_state()?.definition.clone()
    }

    /// The state that was last read, if that was so lately that its files cannot have been collected.
    pub(crate) fn known_state(&self) -> Option<Arc<State>> {
        let known = self.known.lock().clone()?;
        let history = known.state.definition.as_ref()?.options.history;
        (self.bucket.env().since(known.at) < history / 2).then_some(known.state)
    }

    /// The files as they were last read, if they are in memory.
    pub(crate) fn known_files(&self) -> Files {
        self.known.lock().as_ref().map(|known| known.state.files.clone()).unwrap_or_default()
    }

    /// The parts of joint commits as they were last read, if they are in memory.
    pub(crate) fn known_parts(&self) -> crate::commit::joint::Parts {
        self.known.lock().as_ref().map(|known| known.state.parts.clone()).unwrap_or_default()
    }

    /// The handle with which to read. A thorough reader's requests are urgent, because a client is
    /// waiting for it.
    fn bucket_for(&self, care: Care) -> Bucket {
        if care == Care::Thorough { self.bucket.urgent() } else { self.bucket.clone() }
    }

    /// The error for a `file` that is not in the bucket: a conflict if it has been replaced, or else damage.
    pub(crate) async fn why_missing(&self, file: &crate::DataFile) -> Error {
        match self.latest().await {
            Ok(state) if state.definition.is_none() => Error::NotFound(self.table.clone()),
            Ok(state) if state.files.contains_key(file.path()) => {
                Error::damaged(&file.key, "it is missing")
            }
            Ok(_) => Error::Conflicted(self.table.clone()),
            Err(error) => error,
        }
    }

    /// Frees the ledger's caches, for a table that is closed while its post-commit work goes on.
    pub(crate) fn forget_all(&self) {
        self.forget_entries();
        self.forget_state();
        self.last_manifests.lock().clear();
        self.last_tended.lock().take();
    }

    fn forget_entries(&self) {
        self.recent_entries.lock().clear();
    }

    /// Has the next reader start from what is in the bucket. How far the ledger reached is kept.
    fn forget_state(&self) {
        *self.known.lock() = None;
    }

    /// Takes note that every version before `next` exists, and that few if any more do.
    pub(crate) fn note_reach(&self, next: Version) {
        let mut reach = self.reach.lock();
        let furthest = reach.map_or(next, |(known, _)| known.max(next));
        *reach = Some((furthest, self.bucket.env().now()));
    }

    /// The furthest that the ledger is known to reach.
    pub(crate) fn reach(&self) -> Option<Version> {
        self.reach.lock().map(|(next, _)| next)
    }

    /// The furthest that the ledger is known to reach, if there was news of it within `age`.
    pub(crate) fn reach_within(&self, age: Duration) -> Option<Version> {
        let (next, at) = (*self.reach.lock())?;
        (self.bucket.env().since(at) <= age).then_some(next)
    }

    /// The oldest version that is kept.
    pub(crate) async fn read_floor(&self) -> Result<Version> {
        Ok(Version(self.floor.read().await?.0))
    }

    /// A version that the floor had reached when it was last read.
    pub(crate) fn known_floor(&self) -> Version {
        Version(self.floor.mark().lowest_kept().0)
    }

    /// Whether the floor is still at or below `version`. If so, no slot from there on had been
    /// deleted before this call, so nothing that was read or won there was a stale write.
    pub(crate) async fn is_intact_from(&self, version: Version) -> Result<bool> {
        Ok(self.read_floor().await? <= version)
    }

    /// Up to `most` consecutive entries from `from`, asked for all at once. If there are fewer, the
    /// next version did not exist at some time during the call.
    pub(crate) async fn read(&self, from: Version, most: u64) -> Result<Vec<Arc<Entry>>> {
        let versions = (from.0..from.0 + most).map(Version);
        let mut reads: FuturesOrdered<_> =
            versions.map(|version| self.fetch(version, Care::Usual)).collect();
        let mut entries = Vec::new();
        while let Some(entry) = reads.next().await.transpose()?.flatten() {
            entries.push(self.remember(entry));
        }
        Ok(entries)
    }

    /// Like `read`, but reads only the [compact headers](crate::compact_header) of the versions,
    /// and keeps only what concerns the writer on `node`. A version that has none, or has many more than
    /// the `expected` commit results, is read again whole. Each entry comes with how many it has.
    /// Unless it `reads_on`, it stops at the first that concerns that writer.
    pub(crate) async fn read_compact_headers(
        &self,
        bucket: &Bucket,
        (from, most): (Version, u64),
        node: NodeId,
        expected: usize,
        reads_on: bool,
    ) -> Result<Vec<(Arc<Entry>, usize)>> {
        let read = |version| async move {
            let is_recent = self.recent_entries.lock().contains_key(&version);
            if !is_recent {
                let key = self.table.version_key(version);
                let bytes = 0..Entry::compact_header_within_bytes(expected);
                let Some(opening) = bucket.get_range(&key, bytes).await? else {
                    return Result::Ok(None);
                };
                if let Some((entry, count)) =
                    Entry::from_compact_header(&key, version, &opening.bytes, node)
                {
                    return Ok(Some((Arc::new(entry), count)));
                }
            }
            let whole = self.fetch(version, Care::Usual).await?;
            Ok(whole.map(|entry| (entry.clone(), entry.commit_results.len())))
        };
        let mut reads: FuturesOrdered<_> = (from.0..from.0 + most).map(Version).map(read).collect();
        let mut entries = Vec::new();
        while let Some(entry) = reads.next().await.transpose()?.flatten() {
            let is_awaited = entry.0.concerns(node);
            entries.push(entry);
            if is_awaited && !reads_on {
                break;
            }
        }
        Ok(entries)
    }

    /// The entry of `version`, from memory if it is recent.
    fn fetch(
        &self,
        version: Version,
        care: Care,
    ) -> impl Future<Output = Result<Option<Arc<Entry>>>> + use<> {
        self.fetch_from(self.bucket_for(care), version)
    }

    /// The same, through a given handle on the `bucket`.
    fn fetch_from(
        &self,
        bucket: Bucket,
        version: Version,
    ) -> impl Future<Output = Result<Option<Arc<Entry>>>> + use<> {
        let recent = self.recent_entries.lock().get(&version).cloned();
        let table = self.table.clone();
        async move {
            if recent.is_some() {
                return Ok(recent);
            }
            let Some(object) = bucket.get(&table.version_key(version)).await? else {
                return Ok(None);
            };
            Ok(Some(Arc::new(Entry::decode(&table, version, &object.bytes)?)))
        }
    }

    fn remember(&self, entry: Arc<Entry>) -> Arc<Entry> {
        let mut recent = self.recent_entries.lock();
        recent.insert(entry.version, entry.clone());
        if recent.len() > CACHED_ENTRIES {
            recent.pop_first();
        }
        entry
    }

    /// Writes `entry` to its version's slot with put-if-absent, and says whether it won. This is
    /// the commit point, provided that the slot is not below the floor.
    pub(crate) async fn claim_through(&self, bucket: &Bucket, entry: &Arc<Entry>) -> Result<bool> {
        let key = self.table.version_key(entry.version);
        match bucket.claim(&key, entry.encode(&self.table)).await? {
            Claim::Won => drop(self.remember(entry.clone())),
            // A committer that loses deletes the file that it uploaded, so a loss is reported only
            // if the slot clearly holds another committer's version. Anything else may be our own
            // version, damaged in the store or on its way here.
            Claim::Lost(theirs) => {
                return match Entry::decode(&self.table, entry.version, &theirs.bytes)? {
                    theirs if theirs.stamp != entry.stamp => Ok(false),
                    _ => Err(Error::damaged(key, "it is not as it was written")),
                };
            }
        }
        Ok(true)
    }
}
