//! Adding up the versions of a ledger, including those that come after a lost one.
//!
//! Up to the first loss every version is applied under the ledger's own rules, and each checkpoint
//! is compared with the result. A sound checkpoint after a loss makes the replay exact again.
//! Without one, later versions are [decided anew](super::past_a_loss).

use std::collections::{BTreeMap, BTreeSet};
use std::ops::RangeInclusive;
use std::sync::Arc;

use apiary_bucket::Findings;
use bytes::Bytes;

use super::effect::{Kind, Rewrite, RowChange};
use super::floor_now;
use super::log::{Log, Step};
use super::past_a_loss::Gap;
use crate::data_file::checksums::FILE_TAG;
use crate::delta::actions::Add;
use crate::delta::checkpoint::MISPLACED;
use crate::idempotency::UsedKey;
use crate::ledger::{Change, Entry, State};
use crate::name::leading_version;
use crate::recovery::columns::Columns;
use crate::recovery::repair::removed::Removal;
use crate::{DataFile, Error, Result, Version};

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

impl Aids {
    pub(super) fn rules_out(&self, rewrite: &Rewrite) -> bool {
        rewrite.outputs.iter().any(|add| self.unwanted.contains(add.path.as_str()))
    }
}

/// What the versions say of one file.
#[derive(Debug, Clone)]
pub(crate) struct Named {
    pub(crate) file: Arc<DataFile>,
    pub(crate) removed_in: Option<Version>,
    /// The paths of the files that it was rewritten from.
    pub(crate) inputs: Arc<[String]>,
    /// The path of the file with the same rows that a `RESTORE` or a change of columns copied.
    pub(crate) original: Option<String>,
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
    pub(crate) removals: Vec<Removal>,
    /// By path, the outputs of the rewrites that were left out.
    pub(super) never_added: BTreeMap<String, Add>,
    /// By path, the inputs of each of those outputs.
    pub(super) made_from: BTreeMap<String, Arc<[String]>>,
    /// The paths of live files that `state` lacks, because lost versions added them. A `RESTORE` named them.
    pub(crate) vouched_for: BTreeSet<String>,
    /// Whether all that is lost is the list of the oldest files. Whatever a later version replaces was then live.
    pub(super) lacks_only_its_base: bool,
    /// The paths of the files that were taken out because lost versions made the table anew.
    pub(crate) let_go: BTreeSet<String>,
    /// Whether they are known to have done so, with or without such files.
    pub(crate) is_anew: bool,
    /// The last version after a loss that accounts for every file. Earlier losses cost no row.
    pub(crate) whole_since: Version,
    /// The last version after which a row that it removed may count in another form: with other values or
    /// columns, or in the figures of a materialized view.
    pub(crate) last_transformation: Version,
    pub(crate) columns: Columns,
    /// The least base version of a file that has left `state` for a converted copy.
    pub(crate) oldest_converted: Option<Version>,
    /// Present while the table's definition is not known for sure.
    pub(crate) gap: Option<Gap>,
    /// The paths of the files that were added between two losses of one gap, and so for any definition.
    pub(crate) between_losses: BTreeSet<String>,
    /// Whether lost versions have moved rows between a table and the figures of its materialized views.
    pub(crate) doubts_figures: bool,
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
            never_added: BTreeMap::new(),
            made_from: BTreeMap::new(),
            vouched_for: BTreeSet::new(),
            lacks_only_its_base: false,
            let_go: BTreeSet::new(),
            is_anew: false,
            whole_since: Version(0),
            last_transformation: Version(0),
            columns: Columns::default(),
            oldest_converted: None,
            gap: None,
            between_losses: BTreeSet::new(),
            doubts_figures: false,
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
                        replay.meet_head_hint(log, first);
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

    /// The same, unless a later version makes up for it.
    pub(crate) fn last_costly_loss(&self) -> Option<Version> {
        self.last_loss().filter(|&it| it >= self.whole_since)
    }

    /// The last version that may have added a file which no readable one names. If the ledger ends in a loss, that
    /// is the next: a file shows only the versions before its own.
    pub(crate) fn last_unknown_adder(&self) -> Option<Version> {
        self.last_costly_loss().map(|it| if it.next() == self.state.next { it.next() } else { it })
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
        self.forget_what_was_left_out();
        self.replaced.clear();
        self.named.retain(|_, named| named.removed_in.is_some());
        self.columns.learn(&state.definition);
        state.files.values().for_each(|file| self.name(file.clone(), Arc::default(), None));
    }

    pub(super) fn forget_what_was_left_out(&mut self) {
        self.undone_deletes.clear();
        self.undone_writes.clear();
        self.left_out.clear();
        self.vouched_for.clear();
        self.let_go.clear();
        self.is_anew = false;
        (self.gap, self.doubts_figures, self.lacks_only_its_base) = (None, false, false);
    }

    fn gather_recent_keys(&mut self, aids: &Aids) {
        let recent = self.state.recent_keys.values().filter(|_| aids.gathers_keys);
        self.keys.extend(recent.flat_map(|keys| keys.iter()));
    }

    pub(super) fn name(
        &mut self,
        file: Arc<DataFile>,
        inputs: Arc<[String]>,
        original: Option<String>,
    ) {
        self.note_columns_of(file.path());
        self.named.insert(file.path().into(), Named { file, removed_in: None, inputs, original });
    }

    pub(super) fn note_columns_of(&mut self, path: &str) {
        self.columns.note(path);
        if let Some(gap) = &mut self.gap {
            gap.added.insert(path.to_owned());
        }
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
        self.lacks_only_its_base = log.floor > Version(0) && last <= log.floor;
        self.open_gap(first);
        self.meet_head_hint(log, first);
    }

    fn open_gap(&mut self, since: Version) {
        let gap = self.gap.get_or_insert_with(|| Gap { since, added: BTreeSet::new() });
        self.between_losses.extend(gap.added.iter().cloned());
    }

    /// The head hint repeats the definition, so it ends a gap once the versions from `first` on have reached it.
    fn meet_head_hint(&mut self, log: &Log, first: Version) {
        if let Some(hint) = log.head_hint.as_ref().filter(|it| it.definition.is_some())
            && self.gap.is_some()
            && (first.next()..=self.state.next).contains(&hint.next)
        {
            self.define(hint.definition.clone(), false);
            if hint.next < self.state.next {
                self.open_gap(hint.next);
            }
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
        if self.is_exact && !rewrites.iter().any(|it| aids.rules_out(it)) {
            match self.state.after(entry) {
                Ok(state) => {
                    self.state = state;
                    self.columns.learn(&self.state.definition);
                    rewrites.iter().for_each(|rewrite| self.track(rewrite));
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
        self.apply_anew(entry, &rewrites, aids);
    }

    /// Records what became of the files of `rewrite`, which has been applied.
    pub(super) fn track(&mut self, rewrite: &Rewrite) {
        let inputs: Arc<[String]> = rewrite.inputs.iter().map(|&path| path.to_owned()).collect();
        let removes_rows = rewrite.changes_rows && !inputs.is_empty();
        let has_views = self.state.definition.as_ref().is_some_and(|it| it.expiries().is_some());
        let (inputs, originals, transforms) = match rewrite.kind {
            Kind::Append | Kind::Deletion => (inputs, Vec::new(), false),
            Kind::Expiry => (inputs, Vec::new(), has_views),
            Kind::Update => (inputs, Vec::new(), true),
            Kind::Replacement => (Arc::default(), Vec::new(), self.state.definition.is_some()),
            Kind::Restore => (Arc::default(), self.with_the_bytes_of(&rewrite.outputs), true),
            // The copies are listed in the order of their originals.
            Kind::ColumnChange => {
                (Arc::default(), inputs.iter().cloned().map(Some).collect(), true)
            }
        };
        if removes_rows && transforms {
            self.last_transformation = rewrite.version;
        }
        if removes_rows && self.state.given_up.is_some() {
            let file_at = |path: &str| Some(self.named.get(path)?.file.clone());
            self.removals.extend(Removal::all_in(&RowChange::of(rewrite), &self.state, file_at));
        }
        for &path in &rewrite.inputs {
            if let Some(named) = self.named.get_mut(path) {
                named.removed_in = Some(rewrite.version);
            }
        }
        let originals = originals.into_iter().chain(std::iter::repeat(None));
        for (add, original) in rewrite.outputs.iter().zip(originals) {
            if let Some(file) = self.state.files.get(add.path.as_str()) {
                self.name(file.clone(), inputs.clone(), original);
            }
        }
    }

    /// For each of `copies`, the path of a file that has its checksum, size and statistics. None is given twice.
    fn with_the_bytes_of(&self, copies: &[&Add]) -> Vec<Option<String>> {
        let identity = |add: &Add| (add.tags.get(FILE_TAG).cloned(), add.size, add.stats.clone());
        let mut paths = BTreeMap::from_iter(copies.iter().map(|add| (identity(add), Vec::new())));
        for add in self.named.values().rev().map(|named| named.file.add()) {
            paths.entry(identity(&add)).and_modify(|paths| paths.push(add.path));
        }
        copies.iter().map(|add| paths.get_mut(&identity(add))?.pop()).collect()
    }
}

fn missing(log: &Log, version: Version) -> Error {
    Error::damaged(log.ledger.table.version_key(version), "it is missing")
}
