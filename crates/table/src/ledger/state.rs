//! The state of a table: what its versions add up to.

use std::sync::Arc;
use std::time::Duration;

use apiary_bucket::Slot;
use apiary_swarm::NodeId;
use imbl::OrdMap;
use uuid::Uuid;

use super::files::MANIFEST_FILES;
use super::tombstones::Tombstones;
use super::{Change, Entry, Files, Position, Stamp};
use crate::commit::joint::Parts;
use crate::definition::{DEFAULT_HISTORY, DEFAULT_KEY_RETENTION, InheritedRetention, Kept};
use crate::idempotency::UsedKey;
use crate::idempotency::runs::Run;
use crate::name::leading_version;
use crate::recovery::repair::given_up::RecordId;
use crate::{DataFile, Definition, Error, Result, TableName, Version};

const HOUR: Duration = Duration::from_secs(60 * 60);
const BUSY_PACE: Duration = Duration::from_millis(200);
const NANOS_PER_MILLI: u32 = 1_000_000;

/// The sum of every version before `next`. Its maps share structure, so a clone is cheap and
/// applying a version costs only as much as that version is long.
#[derive(Debug, Clone)]
pub(crate) struct State {
    pub(crate) table: TableName,
    pub(crate) next: Version,
    /// The stamp of the version before `next`. A checkpoint does not record it.
    pub(crate) stamp: Option<Stamp>,
    /// About how far apart the last versions were, for guessing how many have followed.
    pub(crate) pace: Duration,
    /// The [format](crate::FORMAT) of the newest version. No node of an older one can read the ledger.
    pub(crate) format: u64,
    /// `None` while the table does not exist.
    pub(crate) definition: Option<Arc<Definition>>,
    /// The live files, by path.
    pub(crate) files: Files,
    pub(crate) tombstones: Tombstones,
    pub(crate) write_queues: OrdMap<NodeId, WriteQueue>,
    /// The idempotency keys that are not yet in a run, by the version that used them.
    pub(crate) recent_keys: OrdMap<Version, Arc<[UsedKey]>>,
    pub(crate) key_runs: Arc<[Run]>,
    /// An upload whose [base version](crate::collect) is below this is either in the ledger already
    /// or will never be admitted.
    pub(crate) watermark: Version,
    /// What the table has of [joint commits](crate::commit::joint) that are not over.
    pub(crate) parts: Parts,
    /// What repairs have lost of this table, in case it comes back.
    pub(crate) given_up: Option<RecordId>,
    /// `None` until a table of this name has been dropped.
    history_when_dropped: Option<Duration>,
    /// As far as it was recorded by [`Change::KeepKeys`].
    key_retention_when_dropped: Duration,
}

/// How far the ledger has got with one node's commit requests.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq)]
pub(crate) struct WriteQueue {
    /// The only slot from which the ledger will take a commit request. If fenced, the fence is there.
    pub(crate) next: Slot,
    pub(crate) fenced_in: Option<Version>,
    pub(crate) last_used_ms: i64,
}

impl State {
    /// A table that has no ledger.
    pub(crate) fn empty(table: TableName) -> State {
        State {
            table,
            next: Version::default(),
            stamp: None,
            pace: BUSY_PACE,
            format: 1,
            definition: None,
            files: Files::default(),
            tombstones: Tombstones::default(),
            write_queues: OrdMap::new(),
            recent_keys: OrdMap::new(),
            key_runs: Arc::default(),
            watermark: Version::default(),
            parts: Parts::new(),
            given_up: None,
            history_when_dropped: None,
            key_retention_when_dropped: DEFAULT_KEY_RETENTION,
        }
    }

    pub(crate) fn with_files(&self, files: Files) -> State {
        State { files, ..self.clone() }
    }

    pub(crate) fn position(&self) -> Position {
        Position { next: self.next, stamp: self.stamp }
    }

    /// The id of the table, which is nil while there is none.
    pub(crate) fn table_id(&self) -> Uuid {
        self.definition.as_ref().map_or(Uuid::nil(), |table| table.id)
    }

    /// The [first id](Definition::first_id) of the table, which is nil while there is none.
    pub(crate) fn first_id(&self) -> Uuid {
        self.definition.as_ref().map_or(Uuid::nil(), |table| table.first_id())
    }

    /// The error for a write that was made for another id than the table has now, by the `first_id` of
    /// its table. It may be sent again if only the columns have changed.
    pub(crate) fn why_not(&self, first_id: Uuid) -> Error {
        match self.definition.as_ref().is_some_and(|table| table.first_id() == first_id) {
            true => Error::ColumnsChanged(self.table.clone()),
            false => Error::Dropped(self.table.clone()),
        }
    }

    pub(crate) fn write_queue(&self, node: NodeId) -> WriteQueue {
        self.write_queues.get(&node).copied().unwrap_or_default()
    }

    pub(crate) fn is_fenced(&self, node: NodeId) -> bool {
        self.write_queue(node).fenced_in.is_some()
    }

    /// Whether the file or run of keys with this name has a base version below the watermark, and
    /// so may no longer be added to the table.
    pub(crate) fn is_below_watermark(&self, name: &str) -> bool {
        leading_version(name).is_some_and(|base_version| base_version < self.watermark)
    }

    /// How long the versions from `floor` on are kept. The ledger is trimmed from its start, so while
    /// it has versions of an earlier table, that table's history holds for the later ones too.
    pub(crate) fn history(&self, floor: Version) -> Duration {
        let Some(table) = &self.definition else {
            return self.history_when_dropped.unwrap_or(DEFAULT_HISTORY);
        };
        let earlier =
            table.inherited_retention(Kept::History).filter(|earlier| floor < earlier.last);
        table.options.history.max(earlier.map(|earlier| earlier.kept_for).unwrap_or_default())
    }

    /// What a `DROP` must record of the table's options, because they go on applying.
    pub(crate) fn outlasting_a_drop(&self, floor: Version) -> impl Iterator<Item = Change> {
        let own = self.definition.as_ref().map(|table| table.options.key_retention);
        let keys = self.keys_kept_for().max(own.unwrap_or_default());
        let keys = (keys > DEFAULT_KEY_RETENTION).then_some(Change::KeepKeys(keys));
        [Change::KeepHistory(self.history(floor))].into_iter().chain(keys)
    }

    /// The longest `key_retention` of the tables of this name that have been dropped.
    fn keys_kept_for(&self) -> Duration {
        // Format 1 recorded it in the history: each nanosecond past the last millisecond is an hour.
        let hours = self.history_when_dropped.unwrap_or_default().subsec_nanos() % NANOS_PER_MILLI;
        self.key_retention_when_dropped.max(HOUR * hours)
    }

    /// The next table of this name, bound by what was promised of the versions and keys so far.
    pub(crate) fn bequeath_to(&self, table: &Definition) -> Definition {
        let (mut table, last) = (table.clone(), self.next.previous().unwrap_or_default());
        if let Some(kept_for) = self.history_when_dropped {
            table.inherit(Kept::History, InheritedRetention { last, kept_for });
        }
        if !self.recent_keys.is_empty() || !self.key_runs.is_empty() {
            table.inherit(Kept::Keys, InheritedRetention { last, kept_for: self.keys_kept_for() });
        }
        table
    }

    /// The state after `entry`. The committer calls this before it claims a version, so one that
    /// breaks a rule is never written, and a reader that finds one refuses to answer from it.
    pub(crate) fn after(&self, entry: &Entry) -> Result<State> {
        assert_eq!(entry.version, self.next, "versions are applied in order");
        let damaged = |why| Error::damaged(self.table.version_key(entry.version), why);
        if self.is_fenced(entry.stamp.committer) {
            return Err(damaged(format!("it was written by {}, fenced", entry.stamp.committer)));
        }
        if let (Some(theirs), Some(ours)) = (entry.follows, self.stamp)
            && theirs != ours
        {
            return Err(self.position().replaced(&self.table));
        }
        let mut state = State { next: self.next.next(), stamp: Some(entry.stamp), ..self.clone() };
        if let Some(last) = self.stamp {
            // One long pause says little of the versions that follow it.
            let gap = Duration::from_millis(entry.stamp.at_ms.abs_diff(last.at_ms).max(1));
            state.pace = (self.pace * 7 + gap.min(self.pace * 8).min(HOUR)) / 8;
        }
        let is_condemned =
            |name: &&str| self.is_below_watermark(name) && !self.has_prepared_file(name);
        for change in &entry.changes {
            if let Some(name) = self.newcomers(change).find(is_condemned) {
                return Err(damaged(format!("it adds {name}, which is from before the watermark")));
            }
            state.apply(change.clone()).map_err(|error| damaged(error.to_string()))?;
        }
        state.tombstones.expire(entry.stamp.at_ms, state.history(Version(0)), state.files.len());
        Ok(state)
    }

    /// The files and runs that `change` would bring into the table.
    fn newcomers<'a>(&'a self, change: &'a Change) -> impl Iterator<Item = &'a str> {
        let (file, runs) = match change {
            Change::AddFile(add) => (Some(&add.path), &[][..]),
            Change::SetKeyRuns(runs) => (None, &runs[..]),
            _ => (None, &[][..]),
        };
        let runs = runs.iter().filter(|run| !self.key_runs.contains(run)).map(|run| &run.id);
        file.into_iter().chain(runs).map(String::as_str)
    }

    pub(crate) fn apply(&mut self, change: Change) -> Result<()> {
        let require =
            |holds: bool, rule: &str| holds.then_some(()).ok_or_else(|| Error::internal(rule));
        match change {
            Change::SetProtocol { .. } => {}
            Change::RaiseFormat(format) => self.format = format,
            Change::Define(definition) => {
                self.given_up.take_if(|_| definition.is_none());
                self.definition = definition;
            }
            Change::GiveUp(record) => self.given_up = Some(record),
            Change::AddFile(add) => {
                let twin = self.files.insert(Arc::new(DataFile::new(&self.table, add)?));
                require(twin.is_none(), "a live file is never added")?;
                if self.files.changed() >= MANIFEST_FILES {
                    self.files.update_manifests(&self.table, 0);
                }
            }
            Change::RemoveFile { path, at_ms, .. } => {
                require(self.files.remove(&path).is_some(), "only a live file is removed")?;
                self.tombstones.add(&path, at_ms);
            }
            Change::AdvanceWriteQueue { node, next, at_ms } => {
                let write_queue = self.write_queues.entry(node).or_default();
                require(write_queue.fenced_in.is_none(), "a fenced write queue never advances")?;
                require(write_queue.next < next, "a write queue only moves forwards")?;
                (write_queue.next, write_queue.last_used_ms) = (next, at_ms);
            }
            Change::Fence { node, version, at_ms } => {
                let write_queue = self.write_queues.entry(node).or_default();
                (write_queue.fenced_in, write_queue.last_used_ms) = (Some(version), at_ms);
            }
            Change::UseKeys(version, keys) => drop(self.recent_keys.insert(version, keys)),
            Change::SealKeys(version) => {
                require(self.recent_keys.remove(&version).is_some(), "keys are sealed once")?;
            }
            Change::SetKeyRuns(runs) => self.key_runs = runs,
            Change::RaiseWatermark(watermark) => {
                require(self.watermark <= watermark, "the watermark only rises")?;
                let is_kept = |write_queue: &WriteQueue| {
                    write_queue.fenced_in.is_none_or(|version| version >= watermark)
                };
                self.write_queues =
                    self.write_queues.clone().into_iter().filter(|(_, it)| is_kept(it)).collect();
                self.watermark = watermark;
            }
            Change::KeepHistory(history) => self.history_when_dropped = Some(history),
            Change::SetPart(id, Some(part)) => drop(self.parts.insert(id, part)),
            Change::SetPart(id, None) => drop(self.parts.remove(&id)),
            Change::KeepKeys(age) => self.key_retention_when_dropped = age,
        }
        Ok(())
    }

    /// Whether the two have the same checkpoint, tombstones apart. Earlier releases wrote the default history into
    /// every one, whether or not a table had been dropped.
    pub(crate) fn is_same_as(&self, other: &State) -> bool {
        let is_telling = |change: &Change| *change != Change::KeepHistory(DEFAULT_HISTORY);
        self.changes().filter(is_telling).eq(other.changes().filter(is_telling))
    }

    /// Changes that build this state from an empty one. With its tombstones, they are a checkpoint.
    pub(crate) fn changes(&self) -> impl Iterator<Item = Change> {
        let write_queues = self.write_queues.iter().flat_map(|(&node, write_queue)| {
            let WriteQueue { next, fenced_in, last_used_ms: at_ms } = *write_queue;
            let advance =
                (next > Slot::FIRST).then_some(Change::AdvanceWriteQueue { node, next, at_ms });
            advance.into_iter().chain(fenced_in.map(|version| Change::Fence {
                node,
                version,
                at_ms,
            }))
        });
        let keys =
            self.recent_keys.iter().map(|(&version, keys)| Change::UseKeys(version, keys.clone()));
        let key_retention =
            Some(self.key_retention_when_dropped).filter(|&age| age != DEFAULT_KEY_RETENTION);
        [
            Change::protocol_for(&self.definition),
            Change::Define(self.definition.clone()),
            Change::SetKeyRuns(self.key_runs.clone()),
            Change::RaiseWatermark(self.watermark),
        ]
        .into_iter()
        .chain((self.format > 1).then_some(Change::RaiseFormat(self.format)))
        .chain(self.history_when_dropped.map(Change::KeepHistory))
        .chain(key_retention.map(Change::KeepKeys))
        .chain(self.given_up.map(Change::GiveUp))
        .chain(self.parts.iter().map(|(&id, part)| Change::SetPart(id, Some(part.clone()))))
        .chain(write_queues)
        .chain(keys)
        .chain(self.files.adds().map(Change::AddFile))
    }
}
