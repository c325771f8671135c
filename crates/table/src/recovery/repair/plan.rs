//! Working out a repair. Nothing here writes to the bucket.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use apiary_bucket::{Fault, Findings, checksum};
use bytes::Bytes;

use super::files::{Inspector, Verdict};
use super::given_up::{Loss, path_hash};
use super::keys::Keys;
use super::row_groups::{Remains, salvage};
use super::take_back::TakeBack;
use super::{LostFile, Overlap, Report, SetAside, Source, Versions, strays, unflip};
use crate::commit::joint::Part;
use crate::delta::checkpoint;
use crate::idempotency::UsedKey;
use crate::ledger::{Entry, Ledger, State};
use crate::name::leading_version;
use crate::recovery::bulk::{map_within_memory, unless_damaged};
use crate::recovery::check::log::Log;
use crate::recovery::check::replay::{Aids, Named, Replay};
use crate::recovery::check::{Check, floor_now, state_now};
use crate::recovery::needed::{Needed, Role};
use crate::{DataFile, Definition, Result, TableName, Version};

/// Everything that a repair of one table is going to do.
#[derive(Debug)]
pub(super) struct Plan {
    pub(super) log: Log,
    /// The table as it is to be.
    pub(super) state: State,
    pub(super) report: Report,
    /// What the check found.
    pub(super) findings: Findings,
    /// The original bytes of small objects. Large ones are fetched again when they are put back.
    pub(super) in_hand: BTreeMap<String, Bytes>,
    pub(super) replaceable: Vec<Needed>,
    pub(super) rebuilt_keys: Option<Vec<UsedKey>>,
    pub(super) forgotten_keys: Vec<UsedKey>,
    /// The damaged files that have sound row groups. They are not in `state`.
    pub(super) partly_lost: Vec<Arc<DataFile>>,
    /// By key, the files that are yet to be converted, each with the key of its original.
    pub(super) converted: BTreeMap<String, (Arc<DataFile>, String)>,
    /// The paths of the files that may have rows which a readable version removed.
    pub(super) half_changed: BTreeSet<String>,
    /// What this repair gives up.
    pub(super) loss: Loss,
    pub(super) take_back: TakeBack,
}

impl Plan {
    pub(super) async fn make(inspector: &Inspector, check: Check) -> Result<Plan> {
        let Check { log, replay, findings, .. } = check;
        let mut plan = Plan::new(log, replay.state, findings);
        let backup =
            inspector.options.backup.iter().filter(|_| !inspector.options.is_backup_foreign);
        let is_behind_backup = (backup.flat_map(|(_, manifest)| manifest.tables()))
            .any(|(name, copy)| *name == plan.state.table && copy.version >= plan.state.next);
        if is_behind_backup || !plan.findings.is_empty() {
            plan = plan.remake(inspector).await?;
        }
        let old_log = plan.old_log().await?;
        if !old_log.is_empty() && !plan.report.begins_anew {
            plan.report.finishes = Some(plan.log.rebased_at);
            plan.report.deleted.extend(old_log);
        }
        Ok(plan)
    }

    fn new(log: Log, state: State, findings: Findings) -> Plan {
        let mut report = Report::new(state.table.clone());
        report.damage =
            findings.harmless.clone().into_iter().chain(findings.damage.clone()).collect();
        report.rows = state.files.values().map(|file| file.rows).sum();
        let (in_hand, replaceable, rebuilt_keys, partly_lost, loss, take_back) = Default::default();
        Plan {
            log,
            state,
            report,
            findings,
            in_hand,
            replaceable,
            rebuilt_keys,
            forgotten_keys: Vec::new(),
            partly_lost,
            converted: BTreeMap::new(),
            half_changed: BTreeSet::new(),
            loss,
            take_back,
        }
    }

    /// A plan for the same findings, from the ledger as it is now.
    pub(super) async fn remake(self, inspector: &Inspector) -> Result<Plan> {
        let (table, findings) = (self.state.table, self.findings);
        let mut aids = Aids { gathers_keys: true, ..Aids::default() };
        let mut backup = None;
        if let Some((archive, manifest)) = &inspector.options.backup {
            backup = unless_damaged(archive.state(manifest, &table).await)?.flatten();
            aids.backup = backup.clone().filter(|_| !inspector.options.is_backup_foreign);
        }
        let (log, mut replay) = loop {
            let mut log = Log::survey(Ledger::new(inspector.bucket.clone(), table.clone())).await?;
            aids.backup.iter().for_each(|backup| log.hear_backup(backup));
            log.corrections = correct_flipped_bits(&log, &findings).await?;
            let Some(replay) = Replay::beside_trims(&mut log, &aids).await? else { continue };
            excuse_what_is_collected(inspector, &log, &replay.state).await?;
            if !avoid_lost_files(inspector, &replay, &mut aids).await? {
                break (log, replay);
            }
        };

        let mut plan = Plan::new(log, replay.state.clone(), findings);
        plan.report.put_back = self.report.put_back;
        plan.report.begins_anew = replay.is_broken
            || !aids.unwanted.is_empty()
            || plan.log.unfinished_repair.is_some()
            || plan.log.floors.has_lost_its_head()
            || plan.log.floors.missing().next().is_some()
            || plan.findings.damage.keys().any(|key| key.starts_with(&table.write_queues_prefix()));
        plan.plan_small_objects(&replay);
        replay.give_up_parts_before_a_loss();
        plan.plan_files(inspector, &mut replay).await?;
        plan.plan_vouched_files(&mut replay).await?;
        replay.doubts_figures |= replay.may_have_expired(replay.state.files.keys());
        plan.loss.undefined_since = replay.gap.as_ref().map(|gap| gap.since);
        plan.infer_columns(inspector, &mut replay).await?;
        plan.plan_conversions(inspector, &mut replay).await?;
        // No client sends expired keys again.
        let keeps_lost_rows = inspector.options.adopts_files
            || table.is_of_expired_keys()
            || replay.has_lost_its_base(&plan.log)
            || plan.report.has_inferred_columns;
        if replay.last_costly_loss().is_some() || !plan.report.lost_files.is_empty() {
            // A table that was restored from another bucket's backup has its files and its definition.
            let has_its_files = |backup: &Arc<State>| {
                let keys = BTreeSet::from_iter(backup.files.values().map(|file| &file.key));
                plan.log.files.iter().any(|line| keys.contains(&line.key))
            };
            let backup = aids.backup.take().or(backup.filter(has_its_files));
            plan.plan_strays(inspector, &mut replay, backup.as_deref(), keeps_lost_rows).await?;
        }

        // If no converted copy has the rows that were let go, they may have expired.
        replay.doubts_figures |= plan.report.has_inferred_columns
            && plan.report.adopted.is_empty()
            && !replay.let_go.is_empty();

        plan.half_changed = replay.reach_of_left_out();
        plan.plan_loss(&replay, &aids.unwanted);
        plan.plan_take_back(inspector, &mut replay).await?;

        plan.report.lost_files.extend(replay.give_up_parts(Part::is_at_odds_with)?);

        let returned = &plan.take_back.keys;
        let keys = Keys::recover(inspector, &plan.log, &replay, keeps_lost_rows, returned).await?;
        if keys.rebuilt.is_none() {
            plan.will_put_back(keys.put_back, Source::Recomputed);
        }
        plan.report.begins_anew |= keys.rebuilt.is_some();
        (plan.rebuilt_keys, plan.report.lost_keys) = (keys.rebuilt, keys.lost);
        plan.forgotten_keys = keys.forgotten;
        let replaced = replay.replaced.iter().map(|&it| Versions { first: it, last: it });
        plan.report.lost_versions = replay.lost.iter().map(Into::into).chain(replaced).collect();
        replay.undone_deletes.extend(&plan.report.undone_deletes);
        plan.report.undone_deletes = replay.undone_deletes.into_iter().collect();
        replay.undone_writes.extend(&plan.report.undone_writes);
        plan.report.undone_writes = replay.undone_writes.into_iter().collect();
        let files = replay.state.files.values().chain(&plan.partly_lost);
        let is_partly = |lost: &&LostFile| plan.partly_lost.iter().any(|it| it.key == lost.key);
        let lost_in_part = plan.report.lost_files.iter().filter(is_partly).map(|it| it.rows);
        plan.report.rows = files.map(|it| it.rows).sum::<u64>() - lost_in_part.sum::<u64>();
        plan.report.rows += plan.report.taken_back.iter().map(|it| it.rows).sum::<u64>();
        plan.report.rows += plan.take_back.remaining_rows;
        plan.state = replay.state;
        plan.plan_views().await?;
        plan.plan_figures(replay.doubts_figures)?;
        plan.plan_expired_keys()?;
        Ok(plan)
    }

    /// Puts into the table the files that lost versions added, and that a `RESTORE` has kept.
    async fn plan_vouched_files(&mut self, replay: &mut Replay) -> Result<()> {
        for path in &replay.vouched_for {
            match strays::describe(&self.log, &replay.columns, path).await? {
                Some(file) => drop(replay.state.files.insert(file)),
                None => {
                    self.loss.vouched_for.insert(path.clone());
                    let key = replay.state.table.file_key(path);
                    self.report.lost_files.push(LostFile { key, rows: 0, times: None });
                }
            }
        }
        Ok(())
    }

    /// Completes the description of what is given up, which has the lost files so far.
    fn plan_loss(&mut self, replay: &Replay, unwanted: &BTreeSet<Arc<str>>) {
        // What versions up to the floor added may have been compacted long ago.
        let floor = if self.log.floor > Version(0) { self.log.floor.next() } else { Version(0) };
        let first = floor.max(replay.whole_since);
        let versions = replay.lost.iter().map(|lost| first.max(*lost.start())..=*lost.end());
        let listed = self.log.files.iter().filter_map(|line| TableName::file_path_of(&line.key));
        let replaced = replay.named.values().flat_map(|it| it.inputs.iter().map(String::as_str));
        let named = replay.named.keys().map(|path| &**path).chain(replaced).map(path_hash);
        let adopted = self.report.adopted.iter();
        let adopted_up_to = adopted.clone().filter_map(|it| leading_version(&it.key)).max();
        let outputs = replay.left_out.iter().flat_map(|change| &change.outputs);
        let originals = self.converted.values().map(|(_, key)| TableName::file_path(key));
        let live = replay.state.files.keys().chain(originals);
        let in_between =
            live.filter(|it| replay.is_anew && leading_version(it) < replay.last_loss());
        self.loss = Loss {
            in_between: in_between.map(str::to_owned).collect(),
            outputs: outputs.filter(|add| unwanted.contains(add.path.as_str())).cloned().collect(),
            versions: versions.filter(|lost| !lost.is_empty()).collect(),
            end: replay.state.next,
            left_out: replay.left_out.clone(),
            seen: listed.map(|path| path_hash(&path)).chain(named).collect(),
            adopted: adopted.map(|it| path_hash(TableName::file_path(&it.key))).collect(),
            adopted_up_to: adopted_up_to.unwrap_or_default(),
            has_adopted: !self.report.adopted.is_empty(),
            columns: replay.columns.for_the_record(),
            let_go: replay.let_go.iter().map(|path| path_hash(path)).collect(),
            is_anew: replay.is_anew,
            unnamed_up_to: replay
                .last_costly_loss()
                .filter(|_| replay.has_lost_its_base(&self.log)),
            ..std::mem::take(&mut self.loss)
        };
    }

    fn will_put_back(&mut self, objects: BTreeMap<String, Bytes>, source: Source) {
        self.report.put_back.extend(objects.keys().map(|key| (key.clone(), source)));
        self.in_hand.extend(objects);
    }

    fn plan_small_objects(&mut self, replay: &Replay) {
        self.will_put_back(self.log.corrections.clone(), Source::Checksum);
        self.will_put_back(replay.recomputed.clone(), Source::Recomputed);
        let floors = &self.log.floors;
        let flipped = floors.faults.iter().filter_map(|(&slot, fault)| match fault {
            Fault::Flipped(bytes) => Some((floors.key(slot), bytes.clone())),
            _ => None,
        });
        let flipped = flipped.collect();
        // An earlier floor may be overstated, up to the last, without harm.
        let last = floors.last_sound.filter(|_| !floors.has_lost_its_head());
        let superseded = floors.faults.iter().filter_map(|(&slot, fault)| {
            let (key, (_, floor)) = (floors.key(slot), last?);
            let bytes = checksum::encode(&key, &floor);
            matches!(fault, Fault::Unreadable(_)).then_some((key, bytes))
        });
        self.will_put_back(superseded.collect(), Source::Recomputed);
        self.will_put_back(flipped, Source::Checksum);
        let table = &self.state.table;
        let hints = [table.head_hint_key(), table.last_checkpoint_key()].into_iter();
        // A ledger that begins anew gets new hints.
        let is_stale = |key: &String| self.findings.harmless.contains_key(key);
        self.report.deleted = hints.filter(is_stale).filter(|_| !replay.is_broken).collect();
    }

    /// Decides what to do about each object that the salvaged state, or the history, lacks.
    async fn plan_files(&mut self, inspector: &Inspector, replay: &mut Replay) -> Result<()> {
        let definition = replay.state.definition.clone();
        let is_found = |key: &String| self.findings.damage.contains_key(key);
        let replaced = replay.named.values().filter(|it| it.removed_in.is_some());
        let replaced =
            replaced.filter(|it| is_found(&it.file.key)).map(|it| Needed::rows(&it.file));
        // Replaced files come first, since one may then go back into the table for its copy.
        let mut objects: Vec<_> = replaced.chain(Needed::by(&replay.state)).collect();
        objects.retain(|it| match &it.role {
            Role::Summary(file, _) | Role::Copy(file, _) => {
                !replay.columns.is_outdated(file.path())
            }
            Role::Keys(_) | Role::Rows(_) | Role::Prepared(_) => true,
        });
        let verdicts = inspector.verdicts(&objects, definition.as_deref()).await?;
        for (object, verdict) in objects.into_iter().zip(verdicts) {
            match (verdict, &object.role) {
                (Verdict::Replaceable(source), _) => {
                    self.report.put_back.insert(object.key.clone(), source);
                    self.replaceable.push(object);
                }
                (Verdict::Lost, Role::Prepared(file)) => {
                    self.report.begins_anew = true;
                    self.report.lost_files.extend(replay.give_up_parts(|part, _| part.adds(file))?);
                }
                (Verdict::Lost, Role::Rows(file)) => {
                    self.report.begins_anew = true;
                    if replay.state.files.remove(file.path()).is_none() {
                        continue;
                    }
                    if let Some(original) = sound_original(inspector, replay, file.path()).await? {
                        replay.state.files.insert(original);
                    } else {
                        let its_own =
                            definition.clone().filter(|_| !replay.columns.is_outdated(file.path()));
                        let remains = self.remains(file, &its_own).await?;
                        self.partly_lost.extend(remains.is_some().then(|| file.clone()));
                        self.loss.files.extend(remains.is_none().then(|| file.add()));
                        let whole = || LostFile::of(file, definition.as_deref());
                        self.report.lost_files.push(remains.map_or_else(whole, |it| it.lost));
                    }
                }
                _ => {}
            }
        }
        Ok(())
    }

    pub(super) async fn remains(
        &self,
        file: &Arc<DataFile>,
        definition: &Option<Arc<Definition>>,
    ) -> Result<Option<Remains>> {
        let (bucket, file) = (&self.log.ledger.bucket, file.clone());
        let Some((object, definition)) = bucket.get(&file.key).await?.zip(definition.clone())
        else {
            return Ok(None);
        };
        Ok(bucket.env().compute(move || salvage(&file, object.bytes, &definition)).await)
    }

    async fn plan_strays(
        &mut self,
        inspector: &Inspector,
        replay: &mut Replay,
        backup: Option<&State>,
        adopts: bool,
    ) -> Result<()> {
        let lines = strays::candidates(&self.log, replay);
        self.report.is_rebuilt_from_files = replay.has_lost_its_base(&self.log);
        let was_dropped = self.log.head_hint.as_ref().is_some_and(|it| it.definition.is_none());
        let has_rows = !replay.state.files.is_empty() || adopts && !was_dropped;
        if replay.state.definition.is_none() && has_rows {
            replay.state.definition = backup.and_then(|it| it.definition.clone());
            if replay.state.definition.is_none() {
                let is_live = |key: &String| replay.state.files.values().any(|it| it.key == *key);
                let live = self.log.files.iter().rev().filter(|line| is_live(&line.key)).take(8);
                let newest: Vec<_> = live.chain(lines.iter().copied()).collect();
                replay.state.definition = strays::infer_definition(inspector, &newest).await?;
                self.report.has_lost_options = replay.state.definition.is_some();
            }
            replay.define(replay.state.definition.clone(), false);
            replay.doubts_figures = true;
        }
        // The sound rows of a damaged file have not been compared with any.
        let adopts = adopts && self.partly_lost.is_empty();
        for stray in
            strays::judge(inspector, &self.log, &replay.state, Some(replay), &lines).await?
        {
            let is_wanted = adopts && stray.overlap == Overlap::None;
            if adopts && stray.is_outdated {
                self.loss.outdated.insert(path_hash(stray.path()));
            }
            match stray.file.filter(|it| is_wanted && strays::may_have_been_appended(it, replay)) {
                Some(file) => {
                    replay.doubts_figures |= replay.may_have_expired([file.path()].into_iter());
                    replay.state.files.insert(file);
                    self.report.adopted.push(stray.description);
                }
                None => {
                    let (file, overlap) = (stray.description, stray.overlap);
                    self.report.set_aside.push(SetAside { file, overlap });
                }
            }
        }
        Ok(())
    }
}

/// The versions and checkpoints among `findings` that have one bit flipped, as they should be.
async fn correct_flipped_bits(log: &Log, findings: &Findings) -> Result<BTreeMap<String, Bytes>> {
    let Ledger { bucket, table, .. } = &log.ledger;
    let mut corrections = BTreeMap::new();
    for key in findings.damage.keys().filter(|key| key.starts_with(&table.log_prefix())) {
        let Some((version, object)) = leading_version(key).zip(bucket.get(key).await?) else {
            continue;
        };
        let corrected = if *key == table.version_key(version) {
            let corrected = checksum::correct(key, &object.bytes);
            corrected.filter(|bytes| Entry::decode(table, version, bytes).is_ok())
        } else {
            let correct = move || unflip(&object.bytes, checkpoint::matches_checksum);
            let decodes =
                |it: &Bytes| State::from_checkpoint(table.clone(), version, it.clone()).is_ok();
            bucket.env().compute(correct).await.map(Bytes::from).filter(decodes)
        };
        corrections.extend(corrected.map(|bytes| (key.clone(), bytes)));
    }
    Ok(corrections)
}

/// What `state` names and the table has since let go of may have been collected, and is no loss. This
/// excuses nothing once the repair has raised the floor, so the last plan has every object that it names.
async fn excuse_what_is_collected(inspector: &Inspector, log: &Log, state: &State) -> Result<()> {
    inspector.excuse(BTreeSet::new());
    let objects = Needed::by(state);
    let verdicts = inspector.verdicts(&objects, state.definition.as_deref()).await?;
    if verdicts.iter().any(|it| *it != Verdict::Sound)
        && log.unfinished_repair.is_none()
        && floor_now(log).await? > log.floor
        && let Some(now) = state_now(log).await?
    {
        inspector
            .excuse(objects.into_iter().filter(|it| !it.is_in(&now)).map(|it| it.key).collect());
    }
    Ok(())
}

/// A file that can stand in for the one at `path`, which is a copy of it, or of a copy of it.
async fn sound_original(
    inspector: &Inspector,
    replay: &Replay,
    path: &str,
) -> Result<Option<Arc<DataFile>>> {
    let original = |copy: &&Named| {
        replay.named.get(copy.original.as_deref()?).filter(|it| it.file.rows == copy.file.rows)
    };
    for Named { file, .. } in std::iter::successors(replay.named.get(path), original).skip(1) {
        if !replay.state.files.contains_key(file.path())
            && inspector.verdict(&Needed::rows(file)).await? == Verdict::Sound
        {
            return Ok(Some(file.clone()));
        }
    }
    Ok(None)
}

/// A lost file that a rewrite made is not needed, if what it was made from is still there. Adds
/// such files to `aids`, and says whether there were any.
async fn avoid_lost_files(inspector: &Inspector, replay: &Replay, aids: &mut Aids) -> Result<bool> {
    let is_lost = async |file| inspector.is_lost(file).await;
    let live = replay.state.files.values();
    let verdicts = map_within_memory(live, |file| file.size_bytes, &is_lost).await?;
    let before = aids.unwanted.len();
    'files: for (path, _) in replay.state.files.keys().zip(verdicts).filter(|(_, lost)| *lost) {
        let inputs = &replay.named[path].inputs;
        for input in inputs.iter() {
            match replay.named.get(input.as_str()) {
                Some(input) if !is_lost(&input.file).await? => {}
                _ => continue 'files,
            }
        }
        aids.unwanted.extend((!inputs.is_empty()).then(|| path.into()));
    }
    Ok(aids.unwanted.len() > before)
}
