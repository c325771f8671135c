//! What a transaction holds for one table. No I/O.

use std::sync::Arc;

use arrow::array::RecordBatch;
use arrow::datatypes::FieldRef;
use imbl::{OrdMap, Vector};
use uuid::Uuid;

use super::keys::Searched;
use super::redo::RedoLog;
use crate::commit::commit_request::batch_bytes;
use crate::data_file::{COPY_OF, Replacing, conform};
use crate::delta::actions::Add;
use crate::ledger::{Change, Files, State};
use crate::recovery::repair::given_up::path_hash;
use crate::{
    Alteration, DataFile, Definition, Error, NewKey, Result, Snapshot, TableName, Version,
};

/// For each file that is replaced, and each alteration.
pub(super) const OVERHEAD_BYTES: usize = 256;

/// Its lists share structure, so that a savepoint costs little.
#[derive(Debug, Clone)]
pub(super) struct Held {
    pub(super) name: TableName,
    /// The id of the committed table that the first write found. Nil if there was none.
    pub(super) found: Uuid,
    /// The [first id](Definition::first_id) of that table.
    pub(super) first_id: Uuid,
    /// The version that the first write read.
    pub(super) first_read: Version,
    /// The first version that may have removed a file of `replaced`.
    pub(super) first_unseen: Version,
    /// The table as the transaction last saw it. `None` if it has been dropped. If it has another id
    /// than `found`, the transaction has created it.
    pub(super) definition: Option<Arc<Definition>>,
    /// Whether it was created with `IF NOT EXISTS`.
    pub(super) may_adopt: bool,
    /// Whether it is to be dropped at the commit.
    pub(super) is_temporary: bool,
    /// Whether it was created with `OR REPLACE`.
    pub(super) replaces_any: bool,
    /// If it was made from the rows of the table that it replaces, a version that had just those rows.
    pub(super) rows_read_at: Option<Version>,
    pub(super) alterations: Vec<Alteration>,
    /// Whether the columns that it adds may no longer be put after those that others add.
    pub(super) has_fixed_order: bool,
    /// A primary key that is to be added to the committed table, and files in which it is unique.
    pub(super) new_key: Option<(NewKey, Files)>,
    /// Whether some rows were inserted with `ON CONFLICT`.
    pub(super) has_upserts: bool,
    /// Whether some are the new rows of an `UPDATE`.
    pub(super) has_updates: bool,
    pub(super) redo_log: Option<RedoLog>,
    /// Committed files with which the inserted rows are known to share no primary key. `None` if somebody
    /// has added the key since, so that even those rows may share one.
    pub(super) checked_files: Option<Files>,
    /// Those of `added` that have been found to have no expired key, and the table as it was then.
    pub(super) unexpired: Option<(Vector<Add>, Arc<Definition>)>,
    /// What the last try at the commit found, so that the next is quick.
    pub(super) searched: Option<Arc<Searched>>,
    /// The committed files from which rows have been deleted, by path.
    pub(super) replaced: OrdMap<String, Replaced>,
    /// Files that have only rows that the transaction has inserted.
    pub(super) added: Vector<Add>,
    /// Inserted rows that are in no file yet.
    pub(super) inline: Option<RecordBatch>,
    pub(super) rows_inserted: u64,
    pub(super) rows_deleted: u64,
}

#[derive(Debug, Clone)]
pub(super) struct Replaced {
    pub(super) original: Arc<DataFile>,
    /// The rows that remain, in the same order, unless none does.
    pub(super) copy: Option<Add>,
}

impl Held {
    /// No change to the table in `state`.
    pub(super) fn of(state: &State) -> Held {
        Held {
            name: state.table.clone(),
            found: state.table_id(),
            first_id: state.first_id(),
            first_read: state.next.previous().unwrap_or_default(),
            first_unseen: state.next,
            definition: state.definition.clone(),
            may_adopt: false,
            is_temporary: false,
            replaces_any: false,
            rows_read_at: None,
            alterations: Vec::new(),
            has_fixed_order: false,
            new_key: None,
            has_upserts: false,
            has_updates: false,
            redo_log: None,
            checked_files: Some(state.files.clone()),
            unexpired: None,
            searched: None,
            replaced: OrdMap::new(),
            added: Vector::new(),
            inline: None,
            rows_inserted: 0,
            rows_deleted: 0,
        }
    }

    /// Whether the table that was found has been dropped, or one has been created.
    pub(super) fn is_anew(&self) -> bool {
        self.definition.as_ref().is_none_or(|it| it.id != self.found)
    }

    pub(super) fn is_redefined(&self) -> bool {
        self.is_anew() || !self.alterations.is_empty()
    }

    pub(super) fn only_inserts(&self) -> bool {
        !self.is_redefined() && self.replaced.is_empty()
    }

    /// The mark for the files of its new rows, once it has taken out stored ones.
    pub(super) fn replacing(&self) -> Option<Replacing> {
        let replaces_table = self.replaces_any || self.is_anew() && !self.found.is_nil();
        let paths = Vec::from_iter(self.replaced.keys().map(|path| path_hash(path)));
        (replaces_table || !paths.is_empty()).then_some(
            match replaces_table || self.has_updates || self.has_upserts {
                true => Replacing::Updated(paths),
                false => Replacing::Inserted { after_deleting: paths },
            },
        )
    }

    /// Whether it changes no row and no column. It may still add a primary key.
    pub(super) fn is_blank(&self) -> bool {
        match self.definition {
            None => self.found.is_nil(),
            Some(_) => self.only_inserts() && self.added.is_empty() && self.inline.is_none(),
        }
    }

    /// Drops the table with all that was written to it, and puts `definition` in its place.
    pub(super) fn redefine(&mut self, definition: Option<Arc<Definition>>) {
        let blank = Held::of(&State::empty(self.name.clone()));
        let Held { found, first_id, first_read, .. } = *self;
        *self = Held { found, first_id, first_read, definition, ..blank };
    }

    /// Takes in what others have done to the definition, as of `latest`.
    pub(super) fn follow_definition(&mut self, latest: &State) -> Result<()> {
        let name = &self.name;
        match (&latest.definition, &self.definition) {
            _ if latest.table_id() == self.found => {}
            (Some(theirs), Some(ours)) if self.found.is_nil() => {
                let is_alike = (&theirs.schema, &theirs.options) == (&ours.schema, &ours.options);
                if !(self.may_adopt && is_alike) || theirs.is_mapped() {
                    return Err(Error::AlreadyExists(name.clone()));
                }
                (self.found, self.first_id) = (theirs.id, theirs.first_id());
                self.definition = Some(theirs.clone());
                self.alterations.clear();
            }
            // It has created a table and dropped it again, which leaves nothing to commit.
            (_, None) if self.found.is_nil() => {}
            _ => return Err(latest.why_not(self.first_id)),
        }
        if let (false, Some(live), Some(seen)) =
            (self.is_anew(), &latest.definition, &self.definition)
        {
            let mut definition = live.clone();
            for alteration in &self.alterations {
                definition = Arc::new(definition.altered(alteration)?);
            }
            // Somebody may have added a column of the same name and another type.
            let fits = |field: &FieldRef| {
                let now = definition.schema.field_with_name(field.name());
                now.is_ok_and(|now| now.data_type() == field.data_type())
            };
            let has_moved = self.has_fixed_order && !seen.has_order_of(&definition);
            if has_moved || !seen.schema.fields().iter().all(fits) {
                return Err(Error::RowsChanged(name.clone()));
            }
            if definition.options.primary_key != seen.options.primary_key {
                self.checked_files = None;
            }
            self.definition = Some(definition);
        }
        Ok(())
    }

    /// Puts `copy` in the place of `file`, which is in the transaction's view. Returns how many rows
    /// that deletes.
    pub(super) fn replace(&mut self, file: &Arc<DataFile>, mut copy: Option<Add>) -> Result<u64> {
        let remaining = copy.clone().map(|copy| DataFile::new(&self.name, copy)).transpose()?;
        let is_file = |add: &Add| add.path == file.path();
        let of_copy = self.replaced.iter().find(|(_, it)| it.copy.as_ref().is_some_and(is_file));
        if let Some((path, Replaced { original, .. })) = of_copy {
            // No version will name the copy in between.
            if let Some(copy) = &mut copy {
                copy.tags.insert(COPY_OF.to_owned(), path.clone());
            }
            self.replaced.insert(path.clone(), Replaced { original: original.clone(), copy });
        } else if let Some(index) = self.added.iter().position(is_file) {
            self.added.remove(index);
            self.added.extend(copy);
        } else {
            self.replaced.insert(file.path().to_owned(), Replaced { original: file.clone(), copy });
        }
        Ok(file.rows - remaining.map_or(0, |it| it.rows))
    }

    /// Every file that a commit would add.
    pub(super) fn files(&self) -> impl Iterator<Item = &Add> {
        self.replaced.values().filter_map(|it| it.copy.as_ref()).chain(&self.added)
    }

    /// The rows that are in no file, with the columns that have been added since.
    pub(super) fn inline_rows(&self) -> Result<Option<RecordBatch>> {
        let rows = self.inline.as_ref().zip(self.definition.as_ref());
        rows.map(|(rows, table)| conform(rows, table.stored_schema()).map_err(Error::internal))
            .transpose()
    }

    /// `latest` with these changes. It is numbered as the version after, which no query can name yet.
    pub(super) fn applied_to(&self, latest: &State) -> Result<Snapshot> {
        let mut state = State::empty(self.name.clone());
        (state.next, state.definition) = (latest.next.next(), self.definition.clone());
        if !self.is_anew() {
            state.files = latest.files.clone();
        }
        for path in self.replaced.keys().cloned() {
            state.apply(Change::RemoveFile { path, at_ms: 0, data_change: true })?;
        }
        self.files().try_for_each(|file| state.apply(Change::AddFile(file.clone())))?;
        Snapshot::new(Arc::new(state))
    }

    pub(super) fn without_rows(&self) -> Result<Snapshot> {
        let mut state = State::empty(self.name.clone());
        (state.next, state.definition) = (self.first_read.next(), self.definition.clone());
        Snapshot::new(Arc::new(state))
    }

    pub(super) fn size_bytes(&self) -> usize {
        let columns_bytes = self.definition.as_ref().map_or(0, |it| it.open_bytes());
        OVERHEAD_BYTES * (1 + self.replaced.len() + self.alterations.len())
            + columns_bytes
            + self.redo_log.as_ref().map_or(0, |log| log.size_bytes)
            + self.files().map(Add::memory_bytes).sum::<usize>()
            + self.inline.as_ref().map_or(0, batch_bytes)
    }
}
