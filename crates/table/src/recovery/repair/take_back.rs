//! Taking back the rows that an earlier repair [gave up](super::given_up), once their objects have returned.
//!
//! The returned versions are [applied](super::redo) in order, as far as they changed rows. What they added, and the files that
//! have returned, become new files of the table. Clients were told to send lost rows again, so each row is first
//! looked for among those written since, and is left out if it is there, or was until it
//! was [removed](super::removed).

use std::collections::{BTreeMap, HashMap};
use std::sync::Arc;

use apiary_swarm::NodeId;
use arrow::array::BooleanArray;
use arrow::compute::filter_record_batch;

use super::files::Inspector;
use super::given_up::{self, Loss, Returned, path_hash};
use super::old_rows::{OldRows, Place};
use super::plan::Plan;
use super::redo::{ByRow, Redone};
use super::removed::{Note, Removal};
use super::row_id::{RowId, row_ids};
use super::{LostFile, Overlap, Report, SetAside, redefine, redo, strays};
use crate::data_file::FileBuilder;
use crate::delta::actions::Add;
use crate::idempotency::UsedKey;
use crate::ledger::{Change, Ledger, State};
use crate::name::{Origin, leading_version};
use crate::recovery::bulk::unless_damaged;
use crate::recovery::check::effect::Kind;
use crate::recovery::check::log::Log;
use crate::recovery::check::replay::Replay;
use crate::{Contents, DataFile, Definition, Error, Result, Version};

/// The hashes of this many rows are in memory at a time, unless one file has more.
const MOST_SOUGHT_ROWS: u64 = 4 << 20;

/// What a repair takes back.
#[derive(Debug, Default)]
pub(super) struct TakeBack {
    /// The earlier losses, as they will be afterwards.
    pub(super) losses: Vec<Loss>,
    /// The idempotency keys of the versions that are back whole.
    pub(super) keys: Vec<UsedKey>,
    /// The rows of the table that move to new files, because other rows of their files are replaced.
    pub(super) remaining_rows: u64,
    /// Whether anything has come back.
    pub(super) has_returns: bool,
    /// The table before a loss that has now been made good put figures in doubt.
    pub(super) undoubted: Option<Arc<Definition>>,
    /// The rows that have left the table since the first of the `losses`: the earlier ones, and the later.
    pub(super) noted: Note,
    pub(super) removals: Vec<Removal>,
    pieces: Vec<Piece>,
    /// By path, which rows count of the files, returned or live, that have [old rows](OldRows).
    is_kept: BTreeMap<String, Vec<bool>>,
}

/// Some rows of a file that is back, or of a live one whose other rows are replaced.
#[derive(Debug)]
struct Piece {
    /// The index of the loss that the file is of, unless it is live.
    loss: Option<usize>,
    add: Add,
    is_wanted: BooleanArray,
}

impl Plan {
    /// Works out what to take back, and reports it. What the returned versions removed is taken out of the state of
    /// `replay`.
    pub(super) async fn plan_take_back(
        &mut self,
        inspector: &Inspector,
        replay: &mut Replay,
    ) -> Result<()> {
        let losses = unless_damaged(given_up::read(&inspector.bucket, &replay.state).await)?;
        let mut plan = TakeBack::default();
        if let Some(record) = replay.state.given_up {
            plan.noted = Note::read(&self.log.ledger, record, self.log.floor).await?;
            plan.removals = std::mem::take(&mut replay.removals);
            plan.removals.retain(|it| it.version >= plan.noted.next);
        }
        for (index, mut loss) in losses.into_iter().flatten().enumerate() {
            let returned = loss.returned(&self.log).await?;
            // Files that are being converted or chosen for the present columns cannot be given others.
            let may_convert =
                !plan.has_returns && replay.last_loss().is_none() && !self.has_new_files();
            let alteration = redefine::alteration(&loss, &returned);
            let converts = redefine::redefine(&mut loss, &returned, replay, may_convert)?;
            if returned.keys(&self.log.ledger.table).next().is_some()
                && replay.state.definition.is_some()
            {
                (self.report.begins_anew, plan.has_returns) = (true, true);
                loss.columns.allow_for(replay.columns.all());
                let Redone { files, keys, doubts_figures, .. } = self
                    .redo(inspector, &mut plan, (&mut loss, &returned), replay, converts)
                    .await?;
                let (log, report) = (&self.log, &mut self.report);
                plan.keys.extend(keys);
                let lacks_an_expiry = loss.left_out.iter().any(|it| it.kind == Some(Kind::Expiry));
                replay.doubts_figures |=
                    doubts_figures || lacks_an_expiry && loss.undoubted.is_none();
                let unnamed =
                    adopt(inspector, log, &mut loss, &returned, &replay.state, report).await?;
                let files = [files, unnamed].concat();
                plan.choose_rows(inspector, log, (index, &loss), files, replay, report).await?;
                if loss.is_made_good() && loss.left_out.is_empty() {
                    plan.undoubted = plan.undoubted.or(loss.undoubted.take());
                }
                let undone = alteration.filter(|it| !it.is_in(&replay.state));
                report.undone_alterations.extend(undone.map(|it| it.version));
            }
            plan.losses.push(loss);
        }
        for (path, is_kept) in std::mem::take(&mut plan.is_kept) {
            let Some(file) = replay.state.files.remove(&path) else { continue };
            let is_wanted = BooleanArray::from(is_kept);
            plan.remaining_rows += is_wanted.true_count() as u64;
            if is_wanted.true_count() > 0 {
                plan.pieces.push(Piece { loss: None, add: file.add(), is_wanted });
            }
        }
        self.take_back = plan;
        Ok(())
    }

    /// Applies what has `returned` of `loss`, by row as far as that is safe.
    ///
    /// If clients have removed rows since, a `DELETE` may have been run again and the same rows loaded anew. If they
    /// have not, each old row must be found. Otherwise the table may have it in another form, and would keep it.
    async fn redo(
        &mut self,
        inspector: &Inspector,
        plan: &mut TakeBack,
        (loss, returned): (&mut Loss, &Returned),
        replay: &mut Replay,
        converts: bool,
    ) -> Result<Redone> {
        let mut removed_in = (plan.noted.rows.iter().map(|it| it.0))
            .chain(plan.removals.iter().map(|it| it.version));
        let has_key = replay.state.definition.as_ref().is_some_and(|it| it.row_key().is_some());
        let choices = match !plan.noted.has_gaps && removed_in.all(|it| it < loss.repaired_in) {
            _ if loss.superseded.has_gaps => &[ByRow::None][..],
            false => &[ByRow::Updates],
            // No row is taken back beside one that has its key.
            true if has_key => &[ByRow::AlsoDeletes, ByRow::Updates],
            true => &[ByRow::AlsoDeletes, ByRow::Updates, ByRow::None],
        };
        let mut choices = choices.iter().peekable();
        loop {
            let by_row = *choices.next().expect("the last choice is kept");
            let own = (self.report.clone(), self.converted.clone());
            let before = (own, plan.is_kept.clone(), loss.clone(), replay.state.clone());
            let (state, report) = (&mut replay.state, &mut self.report);
            let redone = redo::apply(&self.log, loss, returned, state, report, by_row).await?;
            if converts {
                self.plan_conversions(inspector, replay).await?;
            }
            if plan.strike_out_old_rows(inspector, &self.log, loss, &redone, &replay.state).await?
                || choices.peek().is_none()
            {
                return Ok(redone);
            }
            ((self.report, self.converted), plan.is_kept, *loss, replay.state) = before;
        }
    }

    fn has_new_files(&self) -> bool {
        !(self.converted.is_empty() && self.partly_lost.is_empty())
    }
}

impl TakeBack {
    /// Finds each row of the moved inputs among the returned files, or else in the table, and has it left out.
    /// Returns whether it has found them all.
    async fn strike_out_old_rows(
        &mut self,
        inspector: &Inspector,
        Log { ledger, .. }: &Log,
        loss: &Loss,
        Redone { moved_inputs, deleted_from, files, absorbing, .. }: &Redone,
        state: &State,
    ) -> Result<bool> {
        let table = state.definition.as_ref().expect("a table that has losses exists");
        let mut old_rows = OldRows::default();
        for input in moved_inputs {
            let contents = contents_again(loss, ledger, &input.add(), table).await?;
            old_rows.add(contents, table, deleted_from.contains(input.path()))?;
        }
        if !moved_inputs.is_empty() && table.row_key().is_some() {
            loss.superseded.keys.iter().for_each(|&(id, later)| old_rows.note_gone(id, later));
            for (version, ids) in self.noted.rows.iter().filter(|it| it.0 >= loss.repaired_in) {
                ids.iter().for_each(|id| old_rows.note_gone(*id, *version));
            }
            for removal in self.removals.iter().filter(|it| it.version >= loss.repaired_in) {
                if old_rows.may_be_in(&removal.file, table) {
                    let note = |id| old_rows.note_gone(id, removal.version);
                    unless_damaged(removal.for_each(&inspector.bucket, note).await)?;
                }
            }
        }
        let live = Vec::from_iter(state.files.adds());
        let absorbing = absorbing.iter().map(|it| (it, Place::Adopted));
        let mut all = Vec::from_iter(files.iter().map(|it| (it, Place::Returned)).chain(absorbing));
        // A file that was made from an adopted one has no old rows of the change that wrote that.
        all.sort_by_key(|(add, _)| leading_version(&add.path));
        all.extend(live.iter().map(|it| (it, Place::Live)));
        for (add, place) in all {
            let counts = place != Place::Adopted;
            if old_rows.may_be_in(&DataFile::new(&ledger.table, add.clone())?, table) {
                let contents = match state.files.get(&add.path) {
                    Some(live) => {
                        inspector.contents(live).await?.ok_or_else(|| gone(ledger, add))?
                    }
                    None => contents_again(loss, ledger, add, table).await?,
                };
                let earlier = self.is_kept.get(&add.path).filter(|_| counts).cloned();
                let mut is_kept =
                    earlier.unwrap_or_else(|| vec![true; contents.file.rows as usize]);
                old_rows.strike_out(contents, place, table, &mut is_kept)?;
                if counts && is_kept.contains(&false) {
                    self.is_kept.insert(add.path.clone(), is_kept);
                }
            }
        }
        Ok(old_rows.are_all_found())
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
        let table = state.definition.as_ref().expect("a table that has losses exists");
        let mut files = files.into_iter().peekable();
        while files.peek().is_some() {
            let (mut group, mut rows) = (Vec::new(), 0);
            while let Some(add) = files.next_if(|_| rows < MOST_SOUGHT_ROWS) {
                let contents = contents_again(loss, &log.ledger, &add, table).await?;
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
                let Some(contents) = inspector.contents(file).await? else { continue };
                let hashes = row_ids(contents, table)?;
                let hashes = hashes.into_iter().zip(self.kept_rows(&file.add()));
                for (hash, _) in hashes.filter(|&(_, is_kept)| is_kept) {
                    copies.entry(hash).and_modify(|count| *count += 1);
                }
            }
            let mut count = |id| _ = copies.entry(id).and_modify(|count| *count += 1);
            let noted = self.noted.rows.iter().filter(|it| it.0 >= loss.repaired_in);
            noted.flat_map(|(_, ids)| ids).copied().for_each(&mut count);
            let mut knows_removals = !self.noted.has_gaps && self.noted.fits(table);
            for removal in self.removals.iter().filter(|it| it.version >= loss.repaired_in) {
                if may_have_copies(&&removal.file) {
                    let read =
                        unless_damaged(removal.for_each(&inspector.bucket, &mut count).await)?;
                    knows_removals &= read.is_some() && RowId::last(&removal.table, table);
                }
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
                    report.may_undo_changes |= !knows_removals;
                    report.taken_back.push(LostFile { rows, ..whole });
                    self.pieces.push(Piece { loss: Some(index), add, is_wanted });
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
            let contents = match loss {
                Some(loss) => contents_again(&self.losses[*loss], ledger, add, &table).await?,
                None => {
                    let live = Arc::new(DataFile::new(&ledger.table, add.clone())?);
                    Contents::fetch(&ledger.bucket, live).await?.ok_or_else(|| gone(ledger, add))?
                }
            };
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

/// Those of the `returned` files that nothing names whose rows are nowhere else. The others are set aside.
async fn adopt(
    inspector: &Inspector,
    log: &Log,
    loss: &mut Loss,
    returned: &Returned,
    state: &State,
    report: &mut Report,
) -> Result<Vec<Add>> {
    let mut lines = Vec::from_iter(returned.unnamed.iter().rev());
    let hash = |key: &str| path_hash(&crate::TableName::file_path_of(key).unwrap_or_default());
    lines.retain(|line| loss.seen.insert(hash(&line.key)));
    let mut files = Vec::new();
    // A file that has returned with them may have been made from them.
    let mut state = state.clone();
    if !lines.is_empty() && loss.columns.current().is_some_and(|it| it.id == state.table_id()) {
        returned.files.iter().try_for_each(|add| state.apply(Change::AddFile(add.clone())))?;
    }
    for stray in strays::judge(inspector, log, &state, None, &lines).await? {
        match stray.file.filter(|_| stray.overlap == Overlap::None) {
            Some(file) => files.push(file.add()),
            None => {
                report.set_aside.push(SetAside { file: stray.description, overlap: stray.overlap })
            }
        }
    }
    Ok(files)
}

/// A file of `loss` that has been found to be back, with the columns of `table`.
async fn contents_again(
    loss: &Loss,
    ledger: &Ledger,
    add: &Add,
    table: &Arc<Definition>,
) -> Result<Contents> {
    let contents = loss.contents(ledger, add).await?;
    contents.and_then(|it| loss.columns.fit(it, table, ledger)).ok_or_else(|| gone(ledger, add))
}

fn gone(ledger: &Ledger, add: &Add) -> Error {
    Error::damaged(ledger.table.file_key(&add.path), "it has gone again during the repair")
}
