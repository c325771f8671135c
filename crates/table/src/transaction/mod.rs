//! Transactions: writes that are held, and then committed in one version of each table.
//!
//! A [`Transaction`] takes no lock and submits nothing until it commits. Each write does all of its
//! work at once, and leaves the result in files that no version names:
//!
//! - an insert adds files, or rows in memory while they are few;
//! - a delete replaces each file that has a matching row with a copy that lacks those rows;
//! - an update is a delete of the old rows and an insert of the new ones.
//!
//! Its own reads are given a [view](Transaction::view): the newest version with those changes applied.
//! Compaction may meanwhile replace a file from which it has deleted rows. It then [finds those rows
//! again](relocate) in the files that hold them now. If one is gone, another writer has changed the
//! same row, and the transaction fails with [`Error::RowsChanged`], unless only upserts are affected
//! and they can be [applied again](redo).
//!
//! Several tables are committed [jointly](crate::commit::joint): all of them, or none.
//!
//! The files are [pinned](crate::Pin) while the transaction lives, and deleted when it is dropped
//! unless they were committed. If the node dies they are collected like any other orphans.

mod commit;
mod completion;
mod copies;
mod descent;
mod finish;
mod held;
mod id;
mod joint;
mod keys;
mod pages;
mod pieces;
mod redo;
mod relocate;
mod replace;
mod transcript;

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use arrow::array::RecordBatch;
use arrow::compute::concat_batches;
use arrow::datatypes::Schema;
use futures::channel::mpsc::Sender;
use parking_lot::Mutex;

pub(crate) use self::commit::Intent;
use self::held::Held;
use self::id::Attempts;
use self::redo::Insert;
pub use self::transcript::Reply;
pub(crate) use self::transcript::Transcript;
use crate::append::MOST_INLINE_BYTES;
use crate::commit::commit_request::batch_bytes;
use crate::data_file::{FileBuilder, Replacing};
use crate::delta::actions::Add;
use crate::ledger::State;
use crate::rewrite::{Deletion, Upload};
use crate::upsert::plan::Plan;
use crate::upsert::write::{Copies, Proposed, Write};
use crate::{
    Alteration, Append, AttemptError, Condition, Definition, Error, ErrorKind, OnMatch, Pin,
    Result, Snapshot, TableKind, TableName, Tables, Version,
};

/// The most that a transaction keeps in memory. It is nearly all descriptions of files, and those of
/// one table must fit in a commit request.
const MOST_HELD_BYTES: usize = 32 << 20;

/// Writes that have not been committed. Clones are the same transaction, which runs one statement
/// at a time. Dropping the last clone discards whatever it still holds.
#[derive(Debug, Clone)]
pub struct Transaction(Arc<Shared>);

#[derive(Debug)]
struct Shared {
    tables: Tables,
    attempts: Mutex<Attempts>,
    held: Mutex<Savepoint>,
    uploads: Mutex<BTreeMap<TableName, Uploads>>,
}

/// What a transaction held at one moment.
#[derive(Debug, Clone, Default)]
pub struct Savepoint {
    /// In the order of their first writes.
    tables: Vec<Arc<Held>>,
    /// How many statements have written.
    statements: u64,
    /// Stands for the texts of those statements.
    text: Option<Arc<str>>,
    /// The first version of each table from which they have taken rows for another.
    copied: imbl::OrdMap<TableName, Version>,
}

/// The files that a transaction has uploaded for one table. Those that it has replaced again stay
/// until it ends, since a savepoint or an open cursor may need them.
#[derive(Debug)]
struct Uploads {
    paths: BTreeSet<String>,
    /// The files that it holds of [pieces](crate::Pieces). It never deletes those.
    of_pieces: BTreeSet<String>,
    /// Keeps those files, and the committed ones that they replace.
    _pin: Pin,
}

impl Savepoint {
    /// About how much memory it takes.
    pub fn size_bytes(&self) -> usize {
        let text_bytes = self.text.as_ref().map_or(0, |text| text.len());
        text_bytes + self.tables.iter().map(|held| held.size_bytes()).sum::<usize>()
    }

    /// How many statements had written by then.
    pub fn statements(&self) -> u64 {
        self.statements
    }
}

impl Tables {
    /// Begins a transaction, which costs nothing until it is written to.
    pub fn transaction(&self) -> Transaction {
        let (attempts, held, uploads) = Default::default();
        Transaction(Arc::new(Shared { tables: self.clone(), attempts, held, uploads }))
    }
}

impl Transaction {
    /// What it holds now.
    pub fn savepoint(&self) -> Savepoint {
        self.0.held.lock().clone()
    }

    /// Forgets the writes since `savepoint`.
    pub fn roll_back_to(&self, savepoint: Savepoint) {
        *self.0.held.lock() = savepoint;
    }

    /// The tables that it has written, in the order of their first writes.
    pub fn written(&self) -> Vec<TableName> {
        self.0.held.lock().tables.iter().map(|held| held.name.clone()).collect()
    }

    /// The tables that it has created, altered or dropped, as it sees them but without rows.
    pub fn redefined(&self) -> BTreeMap<TableName, Option<Snapshot>> {
        let held = self.savepoint().tables.into_iter().filter(|held| held.is_redefined());
        held.map(|held| (held.name.clone(), held.without_rows().ok())).collect()
    }

    /// The newest version of a table, with this transaction's writes applied. It never has two rows
    /// with one primary key.
    pub async fn view(&self, name: &TableName) -> Result<Snapshot> {
        if !self.is_known_committed(name) {
            match self.with_held_writes(name).await {
                Err(error) if error.kind() != ErrorKind::NotFound && error.denies_applying() => {
                    self.unless_committed(name, error).await?;
                }
                view => return view,
            }
        }
        self.0.tables.snapshot(name).await
    }

    async fn with_held_writes(&self, name: &TableName) -> Result<Snapshot> {
        loop {
            let Some(held) = self.held(name) else { return self.0.tables.snapshot(name).await };
            let (held, latest) = self.brought_up_to_date(&held).await?;
            let checked = match self.checked_for_reading(held.clone(), &latest).await {
                Err(Error::RowsChanged(_)) => self.redo(&held, &latest).await,
                checked => checked,
            };
            let mut held = match checked {
                Err(Error::Conflicted(_)) => continue,
                checked => self.with_rows_in_files(checked?).await?,
            };
            held.note_read();
            self.keep(held.clone())?;
            return held.applied_to(&latest);
        }
    }

    /// The columns and options that [`Transaction::view`] would have, for a statement that reads no
    /// rows of the table. It makes no request once the transaction has written the table.
    pub async fn view_of_columns(&self, name: &TableName) -> Result<Snapshot> {
        match self.held(name) {
            Some(held) => held.without_rows(),
            None => self.0.tables.snapshot(name).await,
        }
    }

    /// Has [`Transaction::view_of_columns`] show what others have since done to the definitions of the
    /// tables that this transaction has written. Returns whether any has other columns now.
    pub async fn follow_columns(&self) -> Result<bool> {
        let mut has_any_changed = false;
        for held in self.savepoint().tables {
            let Some(seen) = &held.definition else { continue };
            if !self.is_known_committed(&held.name) {
                let mut followed = Held::clone(&held);
                followed.follow_definition(&*self.latest(&held.name).await?)?;
                if followed.definition.is_some_and(|now| now.schema != seen.schema) {
                    self.brought_up_to_date(&held).await?;
                    has_any_changed = true;
                }
            }
        }
        Ok(has_any_changed)
    }

    /// Holds the creation of a table. With `if_absent`, a table that somebody else creates before
    /// the commit takes its place, provided that it has the same columns and options.
    pub async fn create(
        &self,
        name: &TableName,
        schema: &Schema,
        options: &BTreeMap<String, String>,
        if_absent: bool,
    ) -> Result<()> {
        let definition = Definition::new(schema, options, self.0.tables.member().bucket().env())?;
        self.define(name, definition, if_absent).await
    }

    /// Holds the creation of a table with the columns of `like`, which nobody else ever sees.
    pub async fn create_temporary(&self, name: &TableName, like: &TableName) -> Result<()> {
        self.follow_columns().await?;
        let view = self.view_of_columns(like).await?;
        view.definition().require(TableKind::Table, like)?;
        self.create(name, &view.definition().shown().schema, &BTreeMap::new(), false).await?;
        self.keep(Held { is_temporary: true, ..Arc::unwrap_or_clone(self.written_to(name)?) })
    }

    fn drop_temporary_tables(&self) {
        for held in self.0.held.lock().tables.iter_mut().filter(|held| held.is_temporary) {
            Arc::make_mut(held).redefine(None);
        }
    }

    async fn define(
        &self,
        name: &TableName,
        definition: Definition,
        if_absent: bool,
    ) -> Result<()> {
        let mut held = self.held_or_latest(name).await?;
        if held.definition.is_some() {
            return Err(Error::AlreadyExists(name.clone()));
        }
        self.0.tables.enter(name, Duration::ZERO).await?;
        held.redefine(Some(Arc::new(definition)));
        held.may_adopt = if_absent && held.found.is_nil();
        self.keep_write(held)
    }

    /// Holds the drop of a table.
    pub async fn drop_table(&self, name: &TableName) -> Result<()> {
        self.drop_of_kind(name, TableKind::Table).await
    }

    /// Holds the drop of a table, a view or an alert, which must be of that `kind`.
    pub async fn drop_of_kind(&self, name: &TableName, kind: TableKind) -> Result<()> {
        let found = self.view_of_columns(name).await?;
        found.definition().require(kind, name)?;
        self.check_may_drop(name, found.definition()).await?;
        let mut held = self.held_for(&found);
        held.redefine(None);
        self.keep_write(held)
    }

    /// Holds a change to the table of which `view` is a view.
    pub fn alter(&self, view: &Snapshot, alteration: Alteration) -> Result<()> {
        let mut held = self.held_for(view);
        held.definition = Some(Arc::new(view.definition().altered(&alteration)?));
        held.alterations.push(alteration);
        self.keep_write(held)
    }

    /// Begins an insert into the table of `view`. Fill it, and give it back to be held.
    pub async fn append(&self, view: &Snapshot) -> Result<Append> {
        view.definition().require(TableKind::Table, view.name())?;
        let table = self.0.tables.table(view.name());
        // If this node dies, its files are collected only under a name that has a ledger.
        if !table.has_ledger().await? {
            self.0.tables.begin_ledger(view.name()).await?;
        }
        let mut append =
            Append::new(table.clone(), table.writer().await?, view.definition().clone());
        append.on_match(OnMatch::Fail);
        append.replacing = self.held(view.name()).and_then(|held| held.replacing());
        Ok(append)
    }

    /// Holds the rows of `append`, after applying its rule to those that have the key of a row that the
    /// transaction sees. Returns the count that its client is given.
    pub async fn insert(&self, view: &Snapshot, append: Append) -> Result<u64> {
        let mut held = self.held_for(view);
        held.has_updates |= matches!(append.replacing, Some(Replacing::Updated(_)));
        let write = append.finish().await?;
        let Some(key) = view.definition().row_key_for(&write.rule) else {
            return self.hold_unmatched(held, write).await;
        };
        let (before, (mut held, plan)) = self.matched_by_key(&held, &write, &key).await?;
        let count = plan.rows;
        held.has_upserts |= !matches!(write.rule, OnMatch::Fail);
        held.redo_log = Insert::of(&write, count)?.and_then(|it| self.log_after(&before, it));
        self.keep(self.with_rows_of(held, write, plan).await?).map(|()| count)
    }

    /// `held` without the rows of `view` that `write` replaces, and the plan for the rows that it adds.
    async fn matched(
        &self,
        mut held: Held,
        view: &Snapshot,
        write: &Write,
    ) -> Result<(Held, Plan)> {
        let (mut plan, mut copies) = (write.plan(view).await?, Copies::new());
        write.copy(view, &mut plan, &mut copies).await?;
        for (path, (_, copy)) in copies {
            let copy = copy.and_then(|copy| self.own(&held, copy));
            held.replace(&plan.dropped[&path].0, copy)?;
        }
        Ok((held, plan))
    }

    /// As [`Transaction::insert`], for rows that have the keys of rows that have just been deleted, so
    /// that nothing need be matched before the commit.
    pub async fn insert_again(&self, view: &Snapshot, mut append: Append) -> Result<u64> {
        let held = Held { has_updates: true, ..self.held_for(view) };
        append.replacing = held.replacing();
        self.hold_unmatched(held, append.finish().await?).await
    }

    async fn hold_unmatched(&self, held: Held, write: Write) -> Result<u64> {
        let plan = write.plan_unexamined(None);
        let count = plan.rows;
        self.keep_write(self.with_rows_of(held, write, plan).await?).map(|()| count)
    }

    /// Adds the rows of `plan` to `held`. Those that are in no file join the earlier ones in memory, so
    /// that many small inserts share a file.
    async fn with_rows_of(&self, mut held: Held, write: Write, plan: Plan) -> Result<Held> {
        let is_logged = held.redo_log.is_some() && matches!(write.proposed, Proposed::Files);
        let own = write.files.into_iter().filter(|_| plan.adds_own_files || is_logged);
        let own = own.filter_map(|it| self.own(&held, it)).filter(|_| plan.adds_own_files);
        let planned = plan.files.into_iter().filter_map(|it| self.own(&held, it));
        let files = Vec::from_iter(own.chain(planned));
        held.added.extend(files);
        held.rows_inserted += plan.rows;
        let earlier = held.inline_rows()?;
        held.inline = plan.inline;
        held.inline = match (earlier, held.inline_rows()?) {
            (Some(earlier), Some(later)) => Some(
                concat_batches(earlier.schema_ref(), [&earlier, &later])
                    .map_err(Error::internal)?,
            ),
            (earlier, later) => earlier.or(later),
        };
        if held.inline.as_ref().is_some_and(|rows| batch_bytes(rows) > MOST_INLINE_BYTES) {
            held = self.with_rows_in_files(held).await?;
        }
        Ok(held)
    }

    /// Holds the deletion of the rows of `view` that match `condition`, and returns how many they
    /// are. `view` must be the last that was taken of its table. The rows are also sent to `deleted`.
    pub async fn delete(
        &self,
        view: &Snapshot,
        condition: Arc<dyn Condition>,
        memory_bytes: usize,
        deleted: Option<Sender<RecordBatch>>,
    ) -> Result<u64> {
        let mut held = self.held_for(view);
        let deletion = Deletion::new(&self.0.tables, view.name(), memory_bytes).await?;
        let mut rows = 0;
        for (file, copy) in deletion.copies_of_matching(view, condition, deleted).await? {
            let copy = copy.and_then(|copy| self.own(&held, copy));
            rows += held.replace(&file, copy)?;
        }
        held.rows_deleted += rows;
        self.keep_write(held).map(|()| rows)
    }

    /// `held` with all of its rows in files, where queries can read them.
    async fn with_rows_in_files(&self, mut held: Held) -> Result<Held> {
        if let (Some(rows), Some(definition)) = (held.inline_rows()?, &held.definition) {
            let table = self.0.tables.table(&held.name);
            let file = FileBuilder::for_table(definition)?.marked(held.replacing().as_ref());
            let file = file.push(vec![rows], &table.ledger.bucket);
            let (writer, file) = (table.writer().await?, file.await?);
            let upload = Upload::of_new_rows(&table, &writer, definition, file).await?;
            let file = self.own(&held, upload);
            held.added.extend(file);
            held.inline = None;
        }
        Ok(held)
    }

    /// As [`Transaction::with_rows_in_files`], and keeps the result.
    async fn upload_rows(&self, held: Held) -> Result<Held> {
        let held = self.with_rows_in_files(held).await?;
        self.keep(held.clone()).map(|()| held)
    }

    /// `held` as it applies to the newest version of its table, and that version.
    async fn brought_up_to_date(&self, held: &Held) -> Result<(Held, Arc<State>)> {
        loop {
            let latest = self.latest(&held.name).await?;
            let followed = match self.following(held, &latest).await {
                Err(Error::RowsChanged(_)) => self.redo(held, &latest).await,
                followed => followed,
            };
            let held = match followed {
                // A file that we were reading has itself been replaced and collected.
                Err(Error::Conflicted(_)) => continue,
                followed => followed?,
            };
            self.keep(held.clone())?;
            return Ok((held, latest));
        }
    }

    /// `held` with the definition of `latest`, and replacing only files that are live in it.
    async fn following(&self, held: &Held, latest: &State) -> Result<Held> {
        let mut held = held.clone();
        self.follow_replaced(&mut held, latest).await?;
        held.follow_definition(latest)?;
        if held.files().any(|file| latest.is_below_watermark(&file.path)) {
            return Err(Error::Condemned(held.name));
        }
        self.relocate(&mut held, latest).await?;
        held.first_unseen = latest.next;
        Ok(held)
    }

    async fn latest(&self, name: &TableName) -> Result<Arc<State>> {
        self.0.tables.table(name).latest().await
    }

    fn held(&self, name: &TableName) -> Option<Arc<Held>> {
        self.0.held.lock().tables.iter().find(|held| held.name == *name).cloned()
    }

    async fn held_or_latest(&self, name: &TableName) -> Result<Held> {
        match self.held(name) {
            Some(held) => Ok(Held::clone(&held)),
            None => Ok(Held::of(&*self.latest(name).await?)),
        }
    }

    fn held_for(&self, view: &Snapshot) -> Held {
        self.held(view.name()).map_or_else(|| Held::of(view.state()), Arc::unwrap_or_clone)
    }

    /// Keeps a write that cannot be [applied again](redo), and so neither can those before it.
    fn keep_write(&self, held: Held) -> Result<()> {
        self.keep(Held { redo_log: None, ..held })
    }

    fn keep(&self, held: Held) -> Result<()> {
        if held.new_key.is_some() && !held.is_blank() {
            return Err(Error::InvalidDefinition(format!(
                "a transaction that adds a primary key to table {} can make no other change to it; commit in between",
                held.name
            )));
        } else if !held.replaced.is_empty() {
            self.with_uploads(&held, |_| ());
        }
        let mut all = self.savepoint();
        match all.tables.iter_mut().find(|it| it.name == held.name) {
            Some(earlier) => *earlier = Arc::new(held),
            None => all.tables.push(Arc::new(held)),
        }
        if all.size_bytes() > MOST_HELD_BYTES {
            return Err(Error::TransactionTooLarge { most_mib: MOST_HELD_BYTES >> 20 });
        }
        self.roll_back_to(all);
        Ok(())
    }

    /// Makes it this transaction's duty to commit `file` or delete it.
    fn own(&self, held: &Held, mut file: Upload) -> Option<Add> {
        let file = file.add.take()?;
        self.with_uploads(held, |it| _ = it.paths.insert(file.path.clone()));
        Some(file)
    }

    fn with_uploads(&self, held: &Held, change: impl FnOnce(&mut Uploads)) {
        let pin = || Pin::soon(self.0.tables.member(), &held.name, held.first_read);
        let mut uploads = self.0.uploads.lock();
        let uploads = uploads.entry(held.name.clone());
        let (paths, of_pieces) = Default::default();
        change(uploads.or_insert_with(|| Uploads { paths, of_pieces, _pin: pin() }));
    }
}

impl Drop for Shared {
    fn drop(&mut self) {
        let uploads = self.uploads.get_mut().iter();
        let keys = uploads.flat_map(|(name, it)| {
            it.paths.difference(&it.of_pieces).map(|path| name.file_key(path))
        });
        let (keys, bucket) = (Vec::from_iter(keys), self.tables.member().bucket());
        if !keys.is_empty() {
            let deleter = bucket.clone();
            // What cannot be deleted now is collected later.
            bucket.spawn(async move { drop(deleter.delete(&keys).await) }).detach();
        }
    }
}
