//! Taking back the rows that an earlier repair [gave up](super::given_up), once their objects have returned.
//!
//! The returned versions are applied in order, as far as they changed rows. What they added, and the files that
//! have returned, become new files of the table. Clients were told to send lost rows again, so each row is first
//! looked for among those written since, and is left out if it is there, or was until the table's history
//! shows it to have been updated or deleted.

use std::collections::{BTreeMap, BTreeSet, HashMap};
use std::sync::Arc;

use apiary_swarm::NodeId;
use arrow::array::{Array, AsArray, BooleanArray};
use arrow::compute::filter_record_batch;
use arrow::datatypes::Int16Type;
use twox_hash::XxHash64;

use super::files::Inspector;
use super::given_up::{self, Loss, Returned, path_hash};
use super::old_rows::OldRows;
use super::{LostFile, Overlap, Report, SetAside, strays};
use crate::data_file::{FileBuilder, row_hashes};
use crate::delta::actions::Add;
use crate::idempotency::UsedKey;
use crate::ledger::{Change, Entry, Ledger, OperationName, State};
use crate::name::{Origin, leading_version};
use crate::recovery::bulk::unless_damaged;
use crate::recovery::check::log::Log;
use crate::recovery::check::replay::{Replay, RowChange};
use crate::recovery::needed::Needed;
use crate::upsert::key::RowKey;
use crate::{Contents, DataFile, Definition, Error, NANOS_COLUMN, Result, Version};

/// The hashes of this many rows are in memory at a time, unless one file has more.
const MOST_SOUGHT_ROWS: u64 = 4 << 20;
/// Updates are applied [row by row](super::old_rows) only if the files that they replaced have no more rows than this.
const MOST_OLD_ROWS: u64 = 32 << 20;

/// What a repair takes back.
#[derive(Debug, Default)]
pub(super) struct TakeBack {
    /// The earlier losses, as they will be afterwards.
    pub(super) losses: Vec<Loss>,
    /// The idempotency keys of the versions that are back whole.
    pub(super) keys: Vec<UsedKey>,
    /// The rows of the table that move to new files, because other rows of their files are replaced.
    pub(super) remaining_rows: u64,
    pieces: Vec<Piece>,
    /// By path, which rows count of the files, returned or live, that have [old rows](OldRows).
    is_kept: BTreeMap<String, Vec<bool>>,
}

/// Some rows of a file that is back, or of a live one whose other rows are replaced.
#[derive(Debug)]
struct Piece {
    /// The index of the loss whose repair may have set the file aside.
    loss: usize,
    add: Add,
    is_wanted: BooleanArray,
}

impl TakeBack {
    /// Works out what to take back, and describes it in `report`. What the returned versions removed is
    /// taken out of the state of `replay`.
    pub(super) async fn plan(
        inspector: &Inspector,
        log: &Log,
        replay: &mut Replay,
        report: &mut Report,
    ) -> Result<TakeBack> {
        let losses = unless_damaged(given_up::read(&inspector.bucket, &replay.state).await)?;
        let mut plan = TakeBack::default();
        for (index, mut loss) in losses.into_iter().flatten().enumerate() {
            let returned = loss.returned(log).await?;
            if returned.keys(&log.ledger.table).next().is_some()
                && replay.state.definition.is_some()
            {
                report.begins_anew = true;
                let (files, inputs) =
                    plan.apply(log, &mut loss, &returned, &mut replay.state, report).await?;
                let files = fitting(&log.ledger, &loss, files, &replay.state, report).await?;
                plan.strike_out_old_rows(&log.ledger, &loss, &inputs, &files, &replay.state)
                    .await?;
                let files =
                    [files, adopt(inspector, &mut loss, &returned, replay, report).await?].concat();
                plan.choose_rows(inspector, log, (index, &loss), files, replay, report).await?;
            }
            plan.losses.push(loss);
        }
        for (path, is_kept) in std::mem::take(&mut plan.is_kept) {
            let Some(file) = replay.state.files.remove(&path) else { continue };
            let is_wanted = BooleanArray::from(is_kept);
            plan.remaining_rows += is_wanted.true_count() as u64;
            if is_wanted.true_count() > 0 {
                plan.pieces.push(Piece { loss: 0, add: file.add(), is_wanted });
            }
        }
        Ok(plan)
    }

    /// Finds each row of `inputs` among the returned `files`, or else in the table, and has it left out.
    async fn strike_out_old_rows(
        &mut self,
        ledger: &Ledger,
        loss: &Loss,
        inputs: &[Arc<DataFile>],
        files: &[Add],
        state: &State,
    ) -> Result<()> {
        let table = state.definition.as_deref().expect("a table that has losses exists");
        let mut old_rows = OldRows::default();
        for input in inputs {
            old_rows.add(contents_again(loss, ledger, &input.add()).await?, table)?;
        }
        for add in &Vec::from_iter(files.iter().cloned().chain(state.files.adds())) {
            if old_rows.may_be_in(&DataFile::new(&ledger.table, add.clone())?, table) {
                let contents = contents_again(loss, ledger, add).await?;
                let all = || vec![true; contents.file.rows as usize];
                let mut is_kept = self.is_kept.remove(&add.path).unwrap_or_else(all);
                old_rows.strike_out(contents, table, &mut is_kept)?;
                self.is_kept.extend(is_kept.contains(&false).then(|| (add.path.clone(), is_kept)));
            }
        }
        Ok(())
    }

    /// Applies what the `returned` versions did to rows. Returns the files that the table is to gain, and
    /// those that updates replaced and whose rows have since moved to other files.
    async fn apply(
        &mut self,
        log: &Log,
        loss: &mut Loss,
        returned: &Returned,
        state: &mut State,
        report: &mut Report,
    ) -> Result<(Vec<Add>, Vec<Arc<DataFile>>)> {
        let (ledger, table) =
            (&log.ledger, state.definition.clone().expect("a table that has losses exists"));
        // Whatever came before a table was created or dropped is of another table.
        let is_new_table = |entry: &Entry| entry.operation_name >= OperationName::Create;
        let entries =
            &returned.versions[returned.versions.iter().rposition(is_new_table).unwrap_or(0)..];
        let mut changes = Vec::from_iter(entries.iter().flat_map(RowChange::all_in));
        changes.extend(loss.left_out.clone());
        changes.sort_by_key(|change| change.version);

        // A file that is still missing is awaited, and a later change can remove it from either list.
        let (mut files, mut incomplete, mut newly_awaited) =
            (returned.files.clone(), BTreeSet::new(), Vec::new());
        loss.files.retain(|add| !files.contains(add));
        loss.outputs.clear();
        let mut moved_inputs: Vec<Arc<DataFile>> = Vec::new();
        for change in changes {
            let is_here = |path: &String| {
                state.files.contains_key(path)
                    || files.iter().chain(&loss.files).any(|it| it.path == *path)
            };
            let mut missing = Vec::new();
            for add in &change.outputs {
                if loss.contents(ledger, add).await?.is_none() {
                    missing.push(add.clone());
                }
            }
            // A rewrite whose outputs are missing would lose the rows that it meant to keep.
            let moved = Vec::from_iter(change.inputs.iter().filter(|path| !is_here(path)));
            let mut is_whole = missing.is_empty() || change.inputs.is_empty();
            if is_whole && !moved.is_empty() {
                // An input that is not here has been rewritten, unless its rows have yet to come back.
                let has_its_rows =
                    incomplete.is_empty() && !loss.lacks_any_before(change.version, returned);
                let mut found = Vec::new();
                for path in moved.iter().filter(|_| change.has_new_rows && has_its_rows) {
                    found.extend(strays::describe(log, &table, path).await?);
                }
                let rows: u64 = moved_inputs.iter().chain(&found).map(|file| file.rows).sum();
                is_whole = found.len() == moved.len() && rows <= MOST_OLD_ROWS;
                moved_inputs.extend(found.into_iter().filter(|_| is_whole));
            }
            if is_whole || change.outputs.is_empty() {
                change.inputs.iter().for_each(|path| drop(state.files.remove(path)));
                files.retain(|add| !change.inputs.contains(&add.path));
                loss.files.retain(|add| !change.inputs.contains(&add.path));
                files.extend(change.outputs.iter().filter(|add| !missing.contains(add)).cloned());
                loss.files.extend(missing.iter().cloned());
                newly_awaited.extend(missing.drain(..).map(|add| (change.version, add)));
            }
            if is_whole {
                loss.left_out.retain(|it| *it != change);
            } else {
                incomplete.insert(change.version);
                match change.has_new_rows {
                    true => report.undone_writes.push(change.version),
                    false => {
                        report.undone_deletes.extend(change.is_delete.then_some(change.version))
                    }
                }
                // The next repair that takes anything back tries it again.
                loss.outputs.extend(missing);
                if !loss.left_out.contains(&change) {
                    loss.left_out.push(change);
                }
            }
        }
        // The keys of a version must stay forgotten while any of its effects is.
        for (version, add) in newly_awaited.into_iter().filter(|(_, add)| loss.files.contains(add))
        {
            let file = DataFile::new(&ledger.table, add)?;
            report.lost_files.push(LostFile::of(&file, state.definition.as_deref()));
            incomplete.insert(version);
        }

        for entry in entries {
            for change in &entry.changes {
                match change {
                    Change::UseKeys(_, keys) if !incomplete.contains(&entry.version) => {
                        self.keys.extend(keys.iter())
                    }
                    Change::Define(Some(table)) if has_more_columns(table, state) => {
                        state.definition = Some(table.clone())
                    }
                    _ => {}
                }
            }
        }
        for entry in &returned.versions {
            loss.taken_back.insert(entry.version);
            report.returned_versions.push(entry.version);
            loss.seen.extend(entry.changes.iter().filter_map(|change| match change {
                Change::AddFile(add) => Some(path_hash(&add.path)),
                _ => None,
            }));
        }
        loss.seen.extend(files.iter().map(|add| path_hash(&add.path)));
        Ok((files, moved_inputs))
    }

    /// Decides which rows of `files` the table does not have yet. A row of the table stands for one equal row, or for all
    /// that have its key.
    async fn choose_rows(
        &mut self,
        inspector: &Inspector,
        log: &Log,
        (index, loss): (usize, &Loss),
        files: Vec<Add>,
        replay: &Replay,
        report: &mut Report,
    ) -> Result<()> {
        let state = &replay.state;
        let table = state.definition.as_deref().expect("a table that has losses exists");
        let mut files = files.into_iter().peekable();
        while files.peek().is_some() {
            let (mut group, mut rows) = (Vec::new(), 0);
            while let Some(add) = files.next_if(|_| rows < MOST_SOUGHT_ROWS) {
                let contents = contents_again(loss, &log.ledger, &add).await?;
                rows += contents.file.rows;
                group.push((
                    LostFile::of(&contents.file, Some(table)),
                    row_ids(contents, table)?,
                    add,
                ));
            }

            let sought = group.iter().flat_map(|(_, hashes, _)| hashes);
            let mut copies: HashMap<RowId, u64> = sought.map(|&hash| (hash, 0)).collect();
            let may_have_copies = |file: &&Arc<DataFile>| {
                let own = LostFile::of(file, Some(table));
                (loss.has_adopted
                    || table.row_key().is_some()
                    || leading_version(&file.key) >= Some(loss.repaired_in))
                    && group.iter().any(|(other, ..)| own.may_overlap(other))
            };
            for file in state.files.values().filter(may_have_copies) {
                let Some(contents) = contents_of(inspector, file).await? else { continue };
                let hashes = row_ids(contents, table)?;
                let hashes = hashes.into_iter().zip(self.kept_rows(&file.add()));
                for (hash, _) in hashes.filter(|&(_, is_kept)| is_kept) {
                    copies.entry(hash).and_modify(|count| *count += 1);
                }
            }
            for change in replay.removals.iter().filter(|it| it.version >= loss.repaired_in) {
                let named = |path: &String| Some(&replay.named.get(path.as_str())?.file);
                let inputs = change.inputs.iter().filter_map(named).filter(may_have_copies);
                let outputs = change.outputs.iter().filter_map(|add| named(&add.path));
                let (inputs, outputs) = (Vec::from_iter(inputs), Vec::from_iter(outputs));
                count_removed(inspector, table, (&inputs, &outputs), &mut copies).await?;
            }

            for (whole, hashes, add) in group {
                let mut copied_rows = 0;
                let is_wanted = hashes.iter().zip(self.kept_rows(&add)).map(|(hash, is_kept)| {
                    if !is_kept {
                        copied_rows += 1;
                        return false;
                    }
                    let count = copies.get_mut(hash).expect("every row was sought");
                    let left =
                        if matches!(hash, RowId::Key(_)) { 1 } else { count.saturating_sub(1) };
                    std::mem::replace(count, left) == 0
                });
                let is_wanted = BooleanArray::from(Vec::from_iter(is_wanted));
                let rows = is_wanted.true_count() as u64;
                report.rows_sent_again += whole.rows - copied_rows - rows;
                if rows > 0 {
                    report.taken_back.push(LostFile { rows, ..whole });
                    self.pieces.push(Piece { loss: index, add, is_wanted });
                }
            }
        }
        Ok(())
    }

    /// For each row of `add`, and without end, whether it is no old row.
    fn kept_rows(&self, add: &Add) -> impl Iterator<Item = bool> + use<'_> {
        self.is_kept.get(&add.path).into_iter().flatten().copied().chain(std::iter::repeat(true))
    }

    /// Gives `state`, which is to begin the ledger anew at `version`, a file for each piece.
    pub(super) async fn write(
        &self,
        ledger: &Ledger,
        state: &mut State,
        version: Version,
    ) -> Result<()> {
        let origin = Origin { node: NodeId::random(ledger.bucket.env()), base_version: version };
        let Some(table) = state.definition.clone() else { return Ok(()) };
        for Piece { loss, add, is_wanted } in &self.pieces {
            let contents = contents_again(&self.losses[*loss], ledger, add).await?;
            let (age, mut copy) = (contents.file.age_tags(), FileBuilder::for_table(&table)?);
            let mut done = 0;
            for batch in contents.batches(table.stored_schema().clone())? {
                let batch = batch?;
                let wanted = filter_record_batch(&batch, &is_wanted.slice(done, batch.num_rows()));
                copy.write(&wanted.map_err(Error::internal)?)?;
                done += batch.num_rows();
            }
            let mut copy = copy.finish()?;
            copy.tags.extend(age);
            let add = copy.name(&ledger.bucket, origin);
            ledger.bucket.put(&ledger.table.file_key(&add.path), copy.bytes).await?;
            state.apply(Change::AddFile(add))?;
        }
        Ok(())
    }
}

/// Adds to `copies` the rows that a change took out of the table: those of its `inputs` that its `outputs` lack.
async fn count_removed(
    inspector: &Inspector,
    table: &Definition,
    (inputs, outputs): (&[&Arc<DataFile>], &[&Arc<DataFile>]),
    copies: &mut HashMap<RowId, u64>,
) -> Result<()> {
    // A file from before a change of columns may no longer be readable as rows of the table.
    let ids_of = async |file| {
        Result::Ok(contents_of(inspector, file).await?.and_then(|it| row_ids(it, table).ok()))
    };
    let mut removed = HashMap::<RowId, u64>::new();
    for &input in inputs {
        for id in ids_of(input).await?.into_iter().flatten().filter(|it| copies.contains_key(it)) {
            *removed.entry(id).or_default() += 1;
        }
    }
    if removed.is_empty() {
        return Ok(());
    }
    for &output in outputs {
        let Some(ids) = ids_of(output).await? else { return Ok(()) };
        for id in ids {
            removed.entry(id).and_modify(|count| *count = count.saturating_sub(1));
        }
    }
    for (id, count) in removed {
        *copies.entry(id).or_default() += count;
    }
    Ok(())
}

async fn contents_of(inspector: &Inspector, file: &Arc<DataFile>) -> Result<Option<Contents>> {
    let bytes = inspector.bytes(&Needed::rows(file)).await?;
    bytes.map(|bytes| Contents::check(file.clone(), bytes)).transpose()
}

/// Those of `files` that can be read with the table's columns. The others are set aside: since they were given
/// up, the table has gained a column with the name of one of theirs and another type, or has had its columns changed.
async fn fitting(
    ledger: &Ledger,
    loss: &Loss,
    files: Vec<Add>,
    state: &State,
    report: &mut Report,
) -> Result<Vec<Add>> {
    let table = state.definition.as_deref().expect("a table that has losses exists");
    let mut fitting = Vec::new();
    for add in files {
        let contents = contents_again(loss, ledger, &add).await?;
        let file = LostFile::of(&contents.file, None);
        let names = contents.footer().map(|it| it.file_metadata().schema_descr_ptr());
        let names = names.iter().flat_map(|it| it.columns()).map(|column| column.name());
        let mut names = names.filter(|&name| name != crate::NANOS_COLUMN).enumerate();
        let has_its_names = table.first_id() == table.id
            || names.all(|(place, name)| table.schema.index_of(name).ok() == Some(place));
        match contents.batches(table.stored_schema().clone())?.next() {
            None | Some(Ok(_)) if has_its_names => fitting.push(add),
            _ => report.set_aside.push(SetAside { file, overlap: Overlap::Unknown }),
        }
    }
    Ok(fitting)
}

/// Those of the `returned` files that nothing names whose rows are nowhere else. The others are set aside.
async fn adopt(
    inspector: &Inspector,
    loss: &mut Loss,
    returned: &Returned,
    replay: &Replay,
    report: &mut Report,
) -> Result<Vec<Add>> {
    let mut lines = Vec::from_iter(returned.unnamed.iter().rev());
    let hash = |key: &str| path_hash(&crate::TableName::file_path_of(key).unwrap_or_default());
    lines.retain(|line| loss.seen.insert(hash(&line.key)));
    let mut files = Vec::new();
    for stray in strays::judge(inspector, replay, &lines).await? {
        match stray.file.filter(|_| stray.overlap == Overlap::None) {
            Some(file) => files.push(file.add()),
            None => {
                report.set_aside.push(SetAside { file: stray.description, overlap: stray.overlap })
            }
        }
    }
    Ok(files)
}

/// Whether `table` is the table of `state`, with columns that only lost versions had added.
fn has_more_columns(table: &Definition, state: &State) -> bool {
    state.definition.as_ref().is_some_and(|now| {
        let (old, new) = (now.schema.fields(), table.schema.fields());
        now.id == table.id && new.len() > old.len() && new.starts_with(old)
    })
}

async fn contents_again(loss: &Loss, ledger: &Ledger, add: &Add) -> Result<Contents> {
    let gone =
        || Error::damaged(ledger.table.file_key(&add.path), "it has gone again during the repair");
    loss.contents(ledger, add).await?.ok_or_else(gone)
}

/// What a row is known by.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Hash)]
enum RowId {
    /// A hash of its key, which no other row may have.
    Key(u64),
    /// A hash of all its values.
    Values(u64),
}

fn row_ids(contents: Contents, table: &Definition) -> Result<Vec<RowId>> {
    // These hashes must tell the points of different buckets apart at every time.
    let (key, mut ids) = (table.row_key().map(|key| RowKey { older: None, ..key }), Vec::new());
    for batch in contents.batches(table.stored_schema().clone())? {
        let batch = batch?;
        let keys = key.as_ref().map(|key| (key.is_primary, key.hashes(&batch)));
        // Without a primary key only lines that had a timestamp have a key, and only those have nanoseconds.
        let nanos = batch.column_by_name(NANOS_COLUMN).map(|it| it.as_primitive::<Int16Type>());
        let key_of = |row: usize| {
            let (is_primary, keys) = keys.as_ref()?;
            let nanos =
                if *is_primary { 0 } else { nanos.filter(|it| it.is_valid(row))?.value(row) };
            let time = [&keys[row].1.to_le_bytes()[..], &nanos.to_le_bytes()].concat();
            Some(RowId::Key(XxHash64::oneshot(keys[row].0, &time)))
        };
        let values = row_hashes(&batch).into_iter().enumerate();
        ids.extend(values.map(|(row, hash)| key_of(row).unwrap_or(RowId::Values(hash))));
    }
    Ok(ids)
}
