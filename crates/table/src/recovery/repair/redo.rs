//! Applying the versions that have [come back](super::take_back), and what was left out for want of them.

use std::collections::BTreeSet;
use std::sync::Arc;

use super::given_up::{Loss, Returned, path_hash};
use super::{LostFile, Overlap, Report, SetAside, strays};
use crate::delta::actions::Add;
use crate::idempotency::UsedKey;
use crate::ledger::{Change, Entry, State};
use crate::name::leading_version;
use crate::recovery::check::effect::{Kind, RowChange, compactions_in, definition_in};
use crate::recovery::check::log::Log;
use crate::{DataFile, Definition, Result, Version};

/// Updates are applied [row by row](super::old_rows) only if the files that they replaced have no more rows than this.
const MOST_OLD_ROWS: u64 = 32 << 20;

/// Which changes are applied row by row if their inputs have moved, besides expiries.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum ByRow {
    None,
    Updates,
    AlsoDeletes,
}

/// What is left to do once whole files have been dealt with.
#[derive(Default)]
pub(super) struct Redone {
    /// The files that the table is to gain. Each fits it.
    pub(super) files: Vec<Add>,
    /// The files that updates replaced, and whose rows have since moved to other files.
    pub(super) moved_inputs: Vec<Arc<DataFile>>,
    /// The paths of those of them that a `DELETE` replaced.
    pub(super) deleted_from: BTreeSet<String>,
    /// The files whose rows the table has by adoption. Old rows are looked for in them before they are in the table.
    pub(super) absorbing: Vec<Add>,
    /// The idempotency keys of the versions that are back whole.
    pub(super) keys: Vec<UsedKey>,
    pub(super) doubts_figures: bool,
}

struct Redo<'a> {
    log: &'a Log,
    loss: &'a mut Loss,
    returned: &'a Returned,
    state: &'a mut State,
    report: &'a mut Report,
    by_row: ByRow,
    done: Redone,
    /// The versions of which some effect is still missing.
    incomplete: BTreeSet<Version>,
    /// The missing files that returned versions added. A later change may yet remove them.
    newly_awaited: Vec<(Version, Add)>,
    /// The files that are back, and cannot be converted. The same goes for them.
    unfit: Vec<Add>,
}

/// Takes out of `state` what the `returned` versions removed, and out of `loss` what is no longer lost.
pub(super) async fn apply(
    log: &Log,
    loss: &mut Loss,
    returned: &Returned,
    state: &mut State,
    report: &mut Report,
    by_row: ByRow,
) -> Result<Redone> {
    let (done, incomplete, newly_awaited, unfit) = Default::default();
    let mut redo =
        Redo { log, loss, returned, state, report, by_row, done, incomplete, newly_awaited, unfit };
    let mut moved = redo.loss.in_between.clone();
    moved.retain(|path| !redo.is_in_place(path));
    let entries = redo.leave_earlier_tables();
    redo.loss.follow_merges(entries);
    let mut changes = entries.iter().map(|it| redo.read(it)).collect::<Result<Vec<_>>>()?.concat();
    changes.extend(redo.loss.left_out.clone());
    changes.sort_by_key(|change| change.version);

    let mut files = [returned.files.clone(), std::mem::take(&mut redo.loss.unfit)].concat();
    let missing = redo.look_for(&files).await?;
    files.retain(|add| !missing.contains(add) && !redo.loss.has_adopted_file(&add.path));
    redo.done.files = files;
    let Loss { files: awaited, adopted, .. } = &mut *redo.loss;
    awaited.retain(|add| !returned.files.contains(add) && !adopted.contains(&path_hash(&add.path)));
    redo.loss.outputs.clear();
    redo.loss.inputs.clear();
    redo.begin_at_conversion(&mut changes).await?;
    // Its own files may have been begun before it.
    let whole_in = redo.loss.anew_in.max(redo.loss.converted_in);
    for change in changes.iter().filter(|it| whole_in > Version(0) && it.version >= whole_in) {
        change.outputs.iter().for_each(|add| _ = redo.loss.in_between.remove(&add.path));
    }
    for change in changes {
        redo.apply(change).await?;
    }
    redo.take_out_earlier_files(whole_in, &moved).await?;
    redo.finish(entries)
}

impl<'a> Redo<'a> {
    /// Whatever came before a table was created or dropped is of another table. Returns the versions from there on.
    fn leave_earlier_tables(&mut self) -> &'a [Entry] {
        let versions = &self.returned.versions;
        // Earlier releases recorded only the files.
        self.loss.is_anew |= !self.loss.let_go.is_empty();
        // If the table is still the old one, that version has yet to take effect.
        let new_tables =
            versions.iter().filter(|it| self.loss.is_anew && Kind::of(it) == Kind::Replacement);
        let anew_in = new_tables.map(|it| it.version).fold(self.loss.anew_in, Version::max);
        let (earlier, later) =
            versions.split_at(versions.partition_point(|it| it.version < anew_in));
        self.loss.anew_in = anew_in;
        self.loss.left_out.retain(|change| change.version >= anew_in);
        for change in earlier.iter().flat_map(|entry| &entry.changes) {
            if let Change::AddFile(Add { path, .. }) | Change::RemoveFile { path, .. } = change {
                self.state.files.remove(path);
            }
        }
        later
    }

    /// A table that has let go of its earlier files gets their rows from the change of columns that converted them.
    /// It lacks the rows that the `changes` before that replaced, so those cannot be applied by row.
    async fn begin_at_conversion(&mut self, changes: &mut Vec<RowChange>) -> Result<()> {
        let is_wanted = self.loss.is_anew && self.loss.converted_in == Version(0);
        // A `RESTORE` serves as well, unless the table has some of the rows that it undid.
        let has_none = self.loss.anew_in == Version(0) && !self.loss.has_adopted;
        let converts =
            |it: &RowChange| it.restores_all && has_none || it.kind == Some(Kind::ColumnChange);
        let first = changes.iter_mut().find(|it| converts(it));
        if let Some(change) = first.filter(|_| is_wanted)
            && !self.loss.may_be_of_another_table(change.version, self.returned)
            && !self.loss.has_taken_back_rows_before(change.version)
            && self.look_for(&change.outputs).await?.is_empty()
            && !change.outputs.iter().any(|it| self.unfit.contains(it))
        {
            change.inputs.retain(|path| self.is_in_place(path));
            self.loss.left_out.retain(|it| it.version > change.version);
            self.loss.unexpired.retain(|it| it.version > change.version);
            self.loss.converted_in = change.version;
        }
        changes.retain(|change| change.version >= self.loss.converted_in);
        Ok(())
    }

    /// Takes out the rows that the table has kept from before the version `end`, which accounts for every file. Some of their
    /// files have `moved`.
    async fn take_out_earlier_files(
        &mut self,
        end: Version,
        moved: &BTreeSet<String>,
    ) -> Result<()> {
        let earlier = self.loss.in_between.extract_if(.., |path| leading_version(path) < Some(end));
        for path in Vec::from_iter(earlier) {
            self.state.files.remove(path.as_str());
            if moved.contains(&path)
                && let Some(file) = strays::describe(self.log, &self.loss.columns, &path).await?
                && self.look_for(&[file.add()]).await?.is_empty()
                && !self.unfit.contains(&file.add())
            {
                self.done.moved_inputs.push(file);
            }
        }
        Ok(())
    }

    /// Learns how `entry` defined the table, and returns what is to be applied of it.
    fn read(&mut self, entry: &Entry) -> Result<Vec<RowChange>> {
        let mut changes = RowChange::all_in(entry);
        if Kind::of(entry) == Kind::Replacement && self.loss.is_anew {
            changes.iter_mut().for_each(|it| it.inputs.retain(|path| self.is_in_place(path)));
        } else if Kind::of(entry) == Kind::Replacement {
            // The new rows must not join the old ones.
            changes = Vec::from_iter(changes.into_iter().reduce(RowChange::together_with));
        }
        let (Some(Some(defined)), Some(known)) =
            (definition_in(entry), self.loss.columns.current().cloned())
        else {
            return Ok(changes);
        };
        if let Some(now) = &mut self.state.definition
            && **now == *known
            && has_more_columns(defined, now)
            && defined.last_expiry() == now.last_expiry()
        {
            *now = defined.keeping_as_long_as(now)?.into();
        }
        // The number of a column that was added with it may since have been given to another.
        if defined.schema.fields().len() <= known.schema.fields().len() {
            self.loss.columns.allow_for([defined.clone()]);
        }
        let is_news = defined.last_expiry() > known.last_expiry();
        match Kind::of(entry) {
            // No view counts its figures, so its rows have to stay until they expire again.
            Kind::Expiry if is_news => {
                // Unless the table has let go of them.
                self.done.doubts_figures |= self.loss.is_anew;
                self.loss.unexpired.extend(changes);
                return Ok(Vec::new());
            }
            Kind::Restore => {
                let is_known =
                    self.loss.undoubted.is_some() && defined.last_expiry() == known.last_expiry();
                self.done.doubts_figures |= known.last_expiry() > 0 && !is_known || is_news;
            }
            Kind::Update => self.done.doubts_figures |= is_news && defined.materialized().is_some(),
            Kind::Append
            | Kind::Expiry
            | Kind::Deletion
            | Kind::ColumnChange
            | Kind::Replacement => {}
        }
        Ok(changes)
    }

    /// Notes which of `files` do not fit the table, and returns those that are missing.
    async fn look_for(&mut self, files: &[Add]) -> Result<Vec<Add>> {
        let table = self.state.definition.as_mut().expect("a table that has losses exists");
        let (ledger, mut missing) = (&self.log.ledger, Vec::new());
        for add in files {
            let Some(contents) = self.loss.contents(ledger, add).await? else {
                missing.push(add.clone());
                continue;
            };
            // The columns that a file has beyond a later one were dropped, and an adopted copy would lack them.
            if leading_version(&add.path) >= Some(self.loss.adopted_up_to) {
                self.loss.columns.widen(table, &contents);
            }
            if self.loss.columns.fit(contents, table, ledger).is_none() {
                self.unfit.push(add.clone());
            }
        }
        Ok(missing)
    }

    /// Whether the rows of the file at `path` can be in no other.
    fn is_in_place(&self, path: &str) -> bool {
        self.state.files.contains_key(path)
            || self.loss.let_go.contains(&path_hash(path))
            || self.loss.outdated.contains(&path_hash(path))
            || self.done.files.iter().chain(&self.loss.files).any(|it| it.path == path)
    }

    /// Whether the rows of each input of `change` can be taken out of the table. If so, notes those that have moved.
    async fn find_inputs(&mut self, change: &RowChange) -> Result<bool> {
        let moved = Vec::from_iter(change.inputs.iter().filter(|path| !self.is_in_place(path)));
        // An input that is not in place has been rewritten, unless its rows have yet to come back.
        let has_its_past = self.incomplete.is_empty()
            && !self.loss.lacks_any_before(change.version, self.returned);
        if moved.is_empty() {
            // The rows that a `RESTORE` adds are those that earlier versions removed. And only an adopted file keeps
            // the files that it may have been merged from out of the table.
            let needs_its_past = change.kind == Some(Kind::Restore)
                || change.inputs.iter().any(|path| self.loss.has_adopted_file(path));
            return Ok(has_its_past || !needs_its_past);
        }
        let mut found = Vec::new();
        let is_by_row = match change.kind {
            _ if change.has_new_rows => self.by_row >= ByRow::Updates,
            // If its rows are in a file that is still away, only later ones could be found.
            Some(Kind::Deletion) => self.by_row == ByRow::AlsoDeletes && self.loss.files.is_empty(),
            kind => kind == Some(Kind::Expiry),
        };
        for &path in moved.iter().filter(|_| is_by_row && has_its_past) {
            found.extend(strays::describe(self.log, &self.loss.columns, path).await?);
            let key = self.state.table.file_key(path);
            if !self.log.files.iter().any(|line| line.key == key) {
                self.loss.inputs.insert(path.clone());
            }
        }
        let adds = Vec::from_iter(found.iter().map(|file| file.add()));
        self.look_for(&adds).await?;
        let rows: u64 = self.done.moved_inputs.iter().chain(&found).map(|file| file.rows).sum();
        let are_found = found.len() == moved.len()
            && rows <= MOST_OLD_ROWS
            && !adds.iter().any(|add| self.unfit.contains(add));
        if are_found && change.kind == Some(Kind::Deletion) {
            self.done.deleted_from.extend(moved.into_iter().cloned());
        }
        self.done.moved_inputs.extend(found.into_iter().filter(|_| are_found));
        Ok(are_found)
    }

    /// Leaves `change` to the next repair that takes anything back.
    fn postpone(&mut self, change: RowChange) {
        self.incomplete.insert(change.version);
        if !self.loss.left_out.contains(&change) {
            self.loss.left_out.push(change);
        }
    }

    /// Has a `RESTORE` take out the rows that earlier expiries have left in the table, since it may have copies of them.
    fn with_unexpired(&mut self, mut change: RowChange) -> RowChange {
        if change.kind == Some(Kind::Restore) {
            let place = self.loss.left_out.iter().position(|it| *it == change);
            let earlier = self.loss.unexpired.extract_if(.., |it| it.version < change.version);
            change.inputs.extend(earlier.flat_map(|it| it.inputs));
            place.into_iter().for_each(|it| self.loss.left_out[it] = change.clone());
        }
        change
    }

    async fn apply(&mut self, change: RowChange) -> Result<()> {
        let change = self.with_unexpired(change);
        if self.loss.may_be_of_another_table(change.version, self.returned) {
            for add in change.outputs.iter().filter(|it| !self.loss.has_adopted_file(&it.path)) {
                let file = DataFile::new(&self.state.table, add.clone())?;
                let file = LostFile::of(&file, self.state.definition.as_deref());
                self.report.set_aside.push(SetAside { file, overlap: Overlap::Updated });
            }
            let undone = change.is_delete.then_some(change.version);
            self.report.undone_deletes.extend(undone);
            self.postpone(change);
            return Ok(());
        }
        let is_replacement = change.kind == Some(Kind::Replacement);
        let (mut adopted, outputs): (Vec<_>, Vec<_>) =
            change.outputs.iter().cloned().partition(|it| self.loss.has_adopted_file(&it.path));
        let missing = self.look_for(&outputs).await?;
        // If it or an earlier change is applied by row, the copies that it made must not be taken for old rows.
        adopted.retain(|add| {
            !self.done.moved_inputs.is_empty()
                || !change.sources_of(add).iter().all(|path| self.is_in_place(path))
        });
        let has_adopted_outputs = self.look_for(&adopted).await?.is_empty();
        // A rewrite without all its outputs would lose the rows that it meant to keep.
        let has_outputs = missing.is_empty()
            && has_adopted_outputs
            && !change.outputs.iter().any(|it| self.unfit.contains(it));
        let is_whole =
            (has_outputs || change.inputs.is_empty()) && self.find_inputs(&change).await?;
        if is_whole || change.outputs.is_empty() && !is_replacement {
            change.inputs.iter().for_each(|path| drop(self.state.files.remove(path)));
            self.done.files.retain(|add| !change.inputs.contains(&add.path));
            self.loss.files.retain(|add| !change.inputs.contains(&add.path));
        }
        if is_whole {
            self.loss.left_out.retain(|it| *it != change);
            if is_replacement {
                self.loss.anew_in = change.version;
            }
            self.done.files.extend(outputs.into_iter().filter(|add| !missing.contains(add)));
            self.done.absorbing.extend(adopted);
            self.loss.files.extend(missing.iter().cloned());
            self.newly_awaited.extend(missing.into_iter().map(|add| (change.version, add)));
        } else if change.kind == Some(Kind::ColumnChange) && self.loss.let_go.is_empty() {
            // It has only copies of rows that the table has kept, or has adopted.
            let copies = change.outputs.iter().filter(|it| self.loss.has_adopted_file(&it.path));
            let originals = Vec::from_iter(copies.flat_map(|add| change.sources_of(add)));
            self.loss.adopted.extend(originals.into_iter().map(|path| path_hash(path)));
        } else {
            if change.has_new_rows {
                self.report.undone_writes.push(change.version);
            } else if change.is_delete {
                self.report.undone_deletes.push(change.version);
            }
            self.loss.outputs.extend(missing);
            self.postpone(change);
        }
        Ok(())
    }

    fn finish(mut self, entries: &[Entry]) -> Result<Redone> {
        let describe = |add| {
            let file = DataFile::new(&self.state.table, add)?;
            Result::Ok(LostFile::of(&file, self.state.definition.as_deref()))
        };
        for (version, add) in self.newly_awaited {
            if self.loss.files.contains(&add) {
                self.report.lost_files.push(describe(add)?);
                self.incomplete.insert(version);
            }
        }
        self.loss.seen.extend(self.done.files.iter().map(|add| path_hash(&add.path)));
        for add in self.done.files.extract_if(.., |add| self.unfit.contains(add)) {
            self.loss.unfit.push(add.clone());
            let file = describe(add)?;
            self.report.set_aside.push(SetAside { file, overlap: Overlap::Unknown });
        }
        let merged =
            BTreeSet::from_iter(entries.iter().flat_map(compactions_in).flat_map(|it| it.0));
        let is_outdated = |add: &mut Add| self.loss.outdated.contains(&path_hash(&add.path));
        for add in self.done.files.extract_if(.., is_outdated) {
            if !merged.contains(&*add.path) {
                let file = describe(add)?;
                self.report.set_aside.push(SetAside { file, overlap: Overlap::Updated });
            }
        }
        // The keys of a version must stay forgotten while any of its effects is.
        let whole = entries.iter().filter(|entry| !self.incomplete.contains(&entry.version));
        for change in whole.flat_map(|entry| &entry.changes) {
            if let Change::UseKeys(_, keys) = change {
                self.done.keys.extend(keys.iter());
            }
        }
        for entry in &self.returned.versions {
            self.loss.taken_back.insert(entry.version);
            self.report.returned_versions.push(entry.version);
            self.loss.seen.extend(entry.changes.iter().filter_map(|change| match change {
                Change::AddFile(add) => Some(path_hash(&add.path)),
                _ => None,
            }));
        }
        Ok(self.done)
    }
}

/// Whether `table` is what `now` would be with columns that only lost versions had added.
fn has_more_columns(table: &Definition, now: &Definition) -> bool {
    let (old, new) = (now.schema.fields(), table.schema.fields());
    now.id == table.id && new.len() > old.len() && new.starts_with(old)
}
