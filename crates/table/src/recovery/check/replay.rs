//! Adding up the versions of a ledger, including those that come after a lost one.
//!
//! Up to the first loss every version is applied under the ledger's own rules, and each checkpoint
//! is compared with the result. A sound checkpoint after a loss makes the replay exact again.
//!
//! Without one, later versions are applied as if their requests were being decided anew. Appends
//! always succeed. A rewrite succeeds only if all of its inputs are live, which is the ledger's own
//! conflict rule. So if a lost version had compacted A and B into C, and a later one rewrites C into
//! D, the table keeps A and B and never gets D. No row can be in it twice.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::RangeInclusive;
use std::sync::Arc;

use apiary_bucket::Findings;
use bytes::Bytes;
use serde::{Deserialize, Serialize};

use super::floor_now;
use super::log::{Log, Step};
use crate::delta::actions::Add;
use crate::delta::checkpoint::MISPLACED;
use crate::idempotency::UsedKey;
use crate::ledger::{Change, Entry, OperationName, State};
use crate::name::leading_version;
use crate::{DataFile, Definition, Error, Result, Version};

const READ_AHEAD: u64 = 64;
/// How often in a row the collector may overtake a replay.
const MOST_TRIMS: usize = 100;

/// What a repair has to offer to a replay. A check offers nothing.
#[derive(Debug, Default)]
pub(crate) struct Aids {
    /// The table as a backup has it, which is as good as a checkpoint.
    pub(crate) backup: Option<Arc<State>>,
    /// The paths of damaged files. The rewrites that made them are to be left out.
    pub(crate) unwanted: BTreeSet<Arc<str>>,
    /// Whether to fill [`Replay::keys`].
    pub(crate) gathers_keys: bool,
}

/// What the versions say of one file.
#[derive(Debug, Clone)]
pub(crate) struct Named {
    pub(crate) file: Arc<DataFile>,
    pub(crate) removed_in: Option<Version>,
    /// The paths of the files that it was rewritten from.
    pub(crate) inputs: Arc<[String]>,
}

/// The outcome of a replay.
#[derive(Debug)]
pub(crate) struct Replay {
    pub(crate) state: State,
    pub(crate) findings: Findings,
    /// Every file that the replay met, by path.
    pub(crate) named: BTreeMap<Arc<str>, Named>,
    /// The versions whose effects are not in `state`.
    pub(crate) lost: Vec<RangeInclusive<Version>>,
    /// The versions that could be read, and are not what was first written in their slots.
    pub(crate) replaced: BTreeSet<Version>,
    /// The watermark just before the first loss of either kind.
    pub(crate) watermark_before_loss: Version,
    /// Whether nodes could not follow this ledger, even if a checkpoint makes up for it.
    pub(crate) is_broken: bool,
    /// The versions whose DELETE had to be left out, wholly or in part.
    pub(crate) undone_deletes: BTreeSet<Version>,
    /// The versions whose UPDATE, upsert or transaction had to be left out, with its new rows.
    pub(crate) undone_writes: BTreeSet<Version>,
    /// The paths of files that lost versions added and later ones removed with all their rows.
    pub(crate) deleted_unseen: BTreeSet<String>,
    /// What versions did to rows that `state` lacked, and was therefore left out.
    pub(crate) left_out: Vec<RowChange>,
    /// The changes that took rows out of the table while an earlier repair's loss was on record.
    pub(crate) removals: Vec<RowChange>,
    /// The last version that created or dropped a table after a loss. Earlier losses were another table's.
    pub(crate) table_since: Version,
    /// What should be under the keys of the checkpoints that are damaged or missing.
    pub(crate) recomputed: BTreeMap<String, Bytes>,
    /// The idempotency keys that were met in versions and checkpoints, some more than once.
    pub(crate) keys: Vec<UsedKey>,
    /// Whether `state` is what nodes had at this version.
    is_exact: bool,
}

impl Replay {
    /// Replays `log` beside the collector. If a trim overtakes the replay, which then ends early or meets a
    /// stale write, `log` is trimmed too and it begins again at once: a survey may take longer than the history.
    /// Damage is believed only at the floor that was surveyed, so `None` asks for a new survey.
    pub(crate) async fn beside_trims(log: &mut Log, aids: &Aids) -> Result<Option<Replay>> {
        let surveyed = log.floor;
        for _ in 0..MOST_TRIMS {
            let replay = Replay::of(log, aids).await?;
            let floor = floor_now(log).await?;
            let is_clean = replay.findings.is_empty() && !replay.is_broken;
            if floor <= surveyed || is_clean && floor < replay.state.next {
                return Ok(Some(replay));
            }
            if floor <= log.floor || log.unfinished_repair.is_some() {
                return Ok(None);
            }
            *log = log.trimmed_to(floor);
        }
        Err(Error::Recovery(format!(
            "the versions of table {} are collected faster than they can be read; give it a \
             longer history",
            log.ledger.table
        )))
    }

    /// Replays from the newest sound checkpoint that is not above the floor.
    async fn of(log: &Log, aids: &Aids) -> Result<Replay> {
        let mut replay = Replay {
            state: State::empty(log.ledger.table.clone()),
            findings: Findings::default(),
            named: BTreeMap::new(),
            lost: Vec::new(),
            replaced: BTreeSet::new(),
            watermark_before_loss: Version(0),
            is_broken: false,
            undone_deletes: BTreeSet::new(),
            undone_writes: BTreeSet::new(),
            deleted_unseen: BTreeSet::new(),
            left_out: Vec::new(),
            removals: Vec::new(),
            table_since: Version(0),
            recomputed: BTreeMap::new(),
            keys: Vec::new(),
            is_exact: true,
        };
        let mut after_floor = None;
        if log.floor > Version(0) {
            // These are the next to be collected, so they are asked for together.
            let read = log.read(log.floor.next(), READ_AHEAD);
            let ((), steps) = futures::try_join!(replay.start_at_floor(log), read)?;
            after_floor = (replay.state.next == log.floor.next()).then_some(steps);
            replay.gather_recent_keys(aids);
        }
        loop {
            let steps = match after_floor.take() {
                Some(steps) => steps,
                None => log.read(replay.state.next, READ_AHEAD).await?,
            };
            // Writers may add a version in every round trip, so the end need be seen only once.
            let is_last =
                steps.len() < READ_AHEAD as usize && !matches!(steps.last(), Some(Step::Lost(..)));
            for step in steps {
                let first = replay.state.next;
                match step {
                    Step::Read(entry) => {
                        replay.compare_with_report(log, &entry);
                        replay.apply(&entry, aids);
                    }
                    Step::Lost(versions, error) => replay.lose(log, versions, &error),
                }
                replay.meet_checkpoints(log, aids, first).await?;
                if replay.state.next == log.floor.next() {
                    // What was replaced up to here is the collector's, and cannot be gone back to.
                    replay.named.retain(|_, named| named.removed_in.is_none());
                }
            }
            if is_last {
                return Ok(replay);
            }
        }
    }

    /// Whether the floor's checkpoint is lost for good, and with it the list of the older files.
    pub(crate) fn has_lost_its_base(&self, log: &Log) -> bool {
        log.floor > Version(0) && self.lost.first().is_some_and(|it| *it.start() <= log.floor)
    }

    /// The last version whose original content is not known.
    pub(crate) fn last_loss(&self) -> Option<Version> {
        self.lost.last().map(|lost| *lost.end()).max(self.replaced.last().copied())
    }

    async fn start_at_floor(&mut self, log: &Log) -> Result<()> {
        match futures::try_join!(log.checkpoint(log.floor), log.read(log.floor, 1))? {
            (Ok(state), entry) => {
                self.adopt(&state);
                // The floor's own entry is what stops a sleeper from building on a stale write.
                if let Some(Step::Lost(_, error)) = entry.first() {
                    self.note(error);
                    self.is_broken = true;
                }
                return Ok(());
            }
            (Err(error), _) => self.note(&error),
        }
        for &version in log.checkpoints.range(log.rebased_at.min(log.floor)..log.floor).rev() {
            if let Ok(state) = log.checkpoint(version).await? {
                self.adopt(&state);
                break;
            }
        }
        Ok(())
    }

    fn note(&mut self, error: &Error) {
        if let Error::Bucket(error) = error {
            self.findings.note_damage(error);
        }
    }

    /// Goes on from `state`, which is known to be right.
    fn adopt(&mut self, state: &State) {
        self.state = state.clone();
        (self.is_exact, self.lost) = (true, Vec::new());
        self.undone_deletes.clear();
        self.undone_writes.clear();
        self.left_out.clear();
        self.replaced.clear();
        self.named.retain(|_, named| named.removed_in.is_some());
        state.files.values().for_each(|file| self.name(file.clone(), Arc::default()));
    }

    fn gather_recent_keys(&mut self, aids: &Aids) {
        let recent = self.state.recent_keys.values().filter(|_| aids.gathers_keys);
        self.keys.extend(recent.flat_map(|keys| keys.iter()));
    }

    fn name(&mut self, file: Arc<DataFile>, inputs: Arc<[String]>) {
        self.named.insert(file.path().into(), Named { file, removed_in: None, inputs });
    }

    fn lose(&mut self, log: &Log, versions: RangeInclusive<Version>, error: &Error) {
        let (first, last) = versions.into_inner();
        let follows = self.lost.pop_if(|earlier| earlier.end().next() == first);
        if first > log.floor || log.floor == Version(0) {
            self.note(error);
        } else {
            // Below the floor these versions may have been collected, and so may any file so far.
            self.state.files.clear();
            self.named.clear();
        }
        if self.last_loss().is_none() && follows.is_none() {
            self.watermark_before_loss = self.state.watermark;
        }
        self.lost.push(follows.map_or(first, |earlier| *earlier.start())..=last);
        (self.state.next, self.is_exact, self.is_broken) = (last.next(), false, true);
        // They may have created or altered the table, and the head hint repeats the definition.
        if let Some(head_hint) = &log.head_hint
            && head_hint.definition.is_some()
            && (head_hint.next > first || self.state.definition.is_none())
        {
            self.define(head_hint.definition.clone());
        }
    }

    /// Uses or verifies the checkpoints of the versions from `first` on that were just passed.
    async fn meet_checkpoints(&mut self, log: &Log, aids: &Aids, first: Version) -> Result<()> {
        let passed = first..self.state.next;
        let mut versions: BTreeSet<_> = log.checkpoints.range(passed.clone()).copied().collect();
        versions
            .extend((log.floor > Version(0)).then_some(log.floor).filter(|it| passed.contains(it)));
        let mut best = aids.backup.clone().filter(|state| {
            state.next.previous().is_some_and(|it| passed.contains(&it) && it >= log.floor)
        });
        for version in versions {
            let key = log.ledger.table.checkpoint_key(version);
            match log.checkpoint(version).await? {
                Ok(state) if !self.is_exact => {
                    best = best.filter(|best| best.next > state.next).or(Some(state));
                    continue;
                }
                Ok(state) if state.is_same_as(&self.state) => continue,
                Ok(_) => {
                    self.note(&Error::damaged(&key, "it is not what the versions add up to"));
                    self.is_broken = true;
                }
                // Earlier releases and other readers would believe it.
                Err(error) if error.to_string().ends_with(MISPLACED) => self.note(&error),
                Err(Error::Bucket(error)) if version > log.floor => {
                    self.findings.note_harmless(&error)
                }
                Err(_) => {}
            }
            if self.is_exact && version >= log.floor {
                self.recomputed.insert(key, self.state.to_checkpoint()?.0);
            }
        }
        if let Some(state) = best.filter(|_| !self.lost.is_empty()) {
            let next = self.state.next;
            self.adopt(&state);
            self.gather_recent_keys(aids);
            if let Some(last) = next.previous().filter(|_| state.next < next) {
                self.lose(log, state.next..=last, &missing(log, state.next));
            }
        }
        Ok(())
    }

    /// Notes a loss if a node has reported another version in the slot of `entry`.
    fn compare_with_report(&mut self, log: &Log, entry: &Entry) {
        let reported = log.reported.filter(|it| it.next == entry.version.next());
        if let Some(position) = reported.filter(|it| it.stamp.is_some_and(|it| it != entry.stamp)) {
            self.note(&position.replaced(&log.ledger.table));
            if self.last_loss().is_none() {
                self.watermark_before_loss = self.state.watermark;
            }
            self.replaced.insert(entry.version);
            self.is_broken = true;
        }
    }

    fn apply(&mut self, entry: &Entry, aids: &Aids) {
        for change in entry.changes.iter().filter(|_| aids.gathers_keys) {
            if let Change::UseKeys(_, keys) = change {
                self.keys.extend(keys.iter());
            }
        }
        let rewrites = Rewrite::all_in(entry);
        let is_unwanted = |add: &Add| aids.unwanted.contains(add.path.as_str());
        let has_unwanted = rewrites.iter().any(|it| it.outputs.iter().copied().any(is_unwanted));
        if self.is_exact && !has_unwanted {
            match self.state.after(entry) {
                Ok(state) => {
                    self.state = state;
                    rewrites.iter().for_each(|rewrite| self.track(rewrite, entry));
                    return;
                }
                Err(error) => {
                    self.note(&error);
                    // The error names this version, or the one that it was not built on.
                    if let Error::Bucket(apiary_bucket::Error::Damaged { key, .. }) = &error {
                        self.replaced.extend(leading_version(key));
                    }
                    (self.is_broken, self.watermark_before_loss) = (true, self.state.watermark);
                }
            }
        }
        (self.state.next, self.is_exact) = (entry.version.next(), false);
        // A change of columns also leaves none of the earlier files. Only it defines the table after its removals.
        let ends_removals =
            |pair: &[Change]| matches!(pair, [Change::RemoveFile { .. }, Change::Define(_)]);
        let changes_columns = entry.operation_name >= OperationName::Restore
            && entry.changes.windows(2).any(ends_removals);
        if entry.operation_name >= OperationName::Create || changes_columns {
            self.table_since = entry.version;
        }
        for change in &entry.changes {
            match change {
                Change::AddFile(_) | Change::RemoveFile { .. } => {}
                Change::Define(definition) => self.define(definition.clone()),
                // Write queues and keys may have moved in the lost versions, so a refusal means nothing.
                change => drop(self.state.apply(change.clone())),
            }
        }
        for rewrite in &rewrites {
            let is_live = |path: &&str| self.state.files.contains_key(path);
            let is_admitted = rewrite.inputs.is_empty()
                || rewrite.outputs.is_empty()
                || rewrite.inputs.iter().all(is_live)
                    && !rewrite.outputs.iter().copied().any(is_unwanted);
            self.decide_anew(rewrite, is_admitted, entry);
        }
    }

    fn decide_anew(&mut self, rewrite: &Rewrite, is_admitted: bool, entry: &Entry) {
        let is_delete = matches!(
            entry.operation_name,
            OperationName::Delete | OperationName::Update | OperationName::Alter
        ) && rewrite.changes_rows
            && self.table_since != entry.version;
        let mut left_out = RowChange::of(rewrite, entry);
        let has_new_rows = rewrite.changes_rows && left_out.has_new_rows;
        left_out.inputs.retain(|path| !is_admitted || !self.state.files.contains_key(path));
        if rewrite.changes_rows && !left_out.inputs.is_empty() {
            self.left_out.push(left_out);
        }
        if is_admitted {
            for &path in &rewrite.inputs {
                if self.state.files.remove(path).is_none()
                    && entry.operation_name != OperationName::Drop
                {
                    // Its rows may still be in the table, in files that it was to replace.
                    self.undone_deletes.extend(is_delete.then_some(entry.version));
                    self.deleted_unseen.insert(path.to_owned());
                }
            }
            for &add in &rewrite.outputs {
                self.state.apply(Change::AddFile(add.clone())).ok();
            }
            return self.track(rewrite, entry);
        }
        match has_new_rows {
            true => self.undone_writes.extend([entry.version]),
            false => self.undone_deletes.extend(is_delete.then_some(entry.version)),
        }
    }

    /// A table that is made anew has none of its predecessor's files.
    fn define(&mut self, definition: Option<Arc<Definition>>) {
        let id = |definition: &Option<Arc<Definition>>| definition.as_ref().map(|it| it.id);
        if self.state.definition.is_some() && id(&self.state.definition) != id(&definition) {
            self.state.files.clear();
            self.state.given_up = None;
        }
        self.state.definition = definition;
    }

    fn track(&mut self, rewrite: &Rewrite, entry: &Entry) {
        if self.state.given_up.is_some()
            && rewrite.changes_rows
            && !rewrite.inputs.is_empty()
            && (OperationName::Expire..=OperationName::Update).contains(&entry.operation_name)
        {
            self.removals.push(RowChange::of(rewrite, entry));
        }
        for &path in &rewrite.inputs {
            if let Some(named) = self.named.get_mut(path) {
                named.removed_in = Some(entry.version);
            }
        }
        let inputs: Arc<[String]> = rewrite.inputs.iter().map(|&path| path.to_owned()).collect();
        for add in &rewrite.outputs {
            if let Some(file) = self.state.files.get(add.path.as_str()) {
                self.name(file.clone(), inputs.clone());
            }
        }
    }
}

fn missing(log: &Log, version: Version) -> Error {
    Error::damaged(log.ledger.table.version_key(version), "it is missing")
}

/// A [`Rewrite`] that is no compaction, apart from its version.
#[derive(Debug, Clone, PartialEq, Serialize, Deserialize)]
pub(crate) struct RowChange {
    pub(crate) version: Version,
    pub(crate) is_delete: bool,
    /// Whether its outputs may have rows that its inputs lack, as those of an update or an upsert do.
    #[serde(default)]
    pub(crate) has_new_rows: bool,
    pub(crate) inputs: Vec<String>,
    pub(crate) outputs: Vec<Add>,
}

impl RowChange {
    pub(crate) fn all_in(entry: &Entry) -> Vec<RowChange> {
        let rewrites = Rewrite::all_in(entry).into_iter().filter(|it| it.changes_rows);
        rewrites.map(|it| RowChange::of(&it, entry)).collect()
    }

    fn of(rewrite: &Rewrite, entry: &Entry) -> RowChange {
        RowChange {
            version: entry.version,
            is_delete: !matches!(entry.operation_name, OperationName::Expire | OperationName::Drop),
            has_new_rows: entry.operation_name >= OperationName::Update
                && !rewrite.outputs.is_empty(),
            inputs: rewrite.inputs.iter().map(|&path| path.to_owned()).collect(),
            outputs: rewrite.outputs.iter().map(|&add| add.clone()).collect(),
        }
    }
}

/// The changes to files that one request made. An append has no inputs.
#[derive(Default)]
struct Rewrite<'a> {
    inputs: Vec<&'a str>,
    outputs: Vec<&'a Add>,
    /// False for a compaction.
    changes_rows: bool,
}

impl<'a> Rewrite<'a> {
    /// A version lists each request's removals and then its additions, with nothing between two
    /// requests. They are told apart by that order, by `dataChange`, and by who wrote the files.
    fn all_in(entry: &'a Entry) -> Vec<Rewrite<'a>> {
        let writer = |add: &'a Add| add.path.split('-').nth(1);
        let mut all = Vec::new();
        let mut open: Option<Rewrite> = None;
        for change in &entry.changes {
            let (changes_rows, continues) = match (change, &open) {
                (Change::RemoveFile { data_change, .. }, open) => {
                    (*data_change, open.as_ref().is_some_and(|it| it.outputs.is_empty()))
                }
                (Change::AddFile(add), Some(open)) => {
                    let is_same_writer = open.outputs.iter().all(|&it| writer(it) == writer(add));
                    let can_add = !add.data_change || entry.operation_name >= OperationName::Delete;
                    // Above a DELETE, the version is one transaction's.
                    let has_room = entry.operation_name > OperationName::Delete
                        || open.outputs.len() < open.most_outputs();
                    (add.data_change, is_same_writer && can_add && has_room)
                }
                (Change::AddFile(add), None) => (add.data_change, false),
                _ => {
                    all.extend(open.take());
                    continue;
                }
            };
            all.extend(open.take_if(|open| !continues || open.changes_rows != changes_rows));
            let open = open.get_or_insert_with(|| Rewrite { changes_rows, ..Rewrite::default() });
            match change {
                Change::RemoveFile { path, .. } => open.inputs.push(path),
                Change::AddFile(add) => open.outputs.push(add),
                _ => unreachable!("other changes were passed over"),
            }
        }
        all.extend(open);
        all
    }

    /// A DELETE writes at most one file for each that it removes.
    fn most_outputs(&self) -> usize {
        if self.changes_rows { self.inputs.len() } else { usize::MAX }
    }
}
