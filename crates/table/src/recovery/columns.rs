//! Which definition of its table each file was written for, and reading it for another.
//!
//! A [change of columns](crate::Tables::change_columns) converts every live file. A repair meets the files that it
//! missed: one that was given up and is back, one that stands in for its lost copy, or all of them if the version
//! of the change is lost. It converts those in the same way.

use std::collections::BTreeMap;
use std::sync::Arc;

use arrow::array::RecordBatch;
use arrow::datatypes::{FieldRef, Schema, SchemaRef};
use bytes::Bytes;
use parquet::arrow::arrow_reader::ParquetRecordBatchReaderBuilder;
use serde::{Deserialize, Serialize};

use super::repair::given_up::path_hash;
use crate::data_file::{FileBuilder, conform};
use crate::definition::Conversion;
use crate::ledger::Ledger;
use crate::{Contents, DataFile, Definition, Error, NANOS_COLUMN, Result};

/// The definitions that a table has had, as far as they differ in more than added columns.
#[derive(Debug, Clone, Default, Serialize, Deserialize)]
pub(crate) struct Columns {
    definitions: Vec<Arc<Definition>>,
    /// The index of the one that is in force.
    current: usize,
    /// By the hash of a file's path, the one that was in force when it was added. Beside lost versions this is
    /// only likely, so the file's own columns are compared with it.
    of_files: BTreeMap<u64, usize>,
}

impl Columns {
    pub(crate) fn current(&self) -> Option<&Arc<Definition>> {
        self.definitions.get(self.current)
    }

    /// Puts `definition` in force.
    pub(crate) fn learn(&mut self, definition: &Option<Arc<Definition>>) {
        let Some(definition) = definition else { return };
        self.definitions.pop_if(|last| last.id == definition.id || definition.keeps_files_of(last));
        self.current = self.definitions.len();
        self.definitions.push(definition.clone());
    }

    /// Records that the file at `path` has just been added.
    pub(crate) fn note(&mut self, path: &str) {
        self.of_files.insert(path_hash(path), self.current);
    }

    pub(crate) fn have_changed(&self) -> bool {
        self.definitions.len() > 1
    }

    pub(crate) fn is_outdated(&self, path: &str) -> bool {
        self.of_files.get(&path_hash(path)).is_some_and(|&it| it != self.current)
    }

    /// The same, in as few bytes as will do.
    pub(crate) fn for_the_record(&self) -> Columns {
        let mut columns = self.clone();
        columns.of_files.retain(|_, definition| *definition != self.current);
        columns
    }

    /// Lets a file that fits none of these have been written for one of `others`.
    pub(crate) fn allow_for(&mut self, others: impl IntoIterator<Item = Arc<Definition>>) {
        let new = others.into_iter().filter(|it| !self.definitions.contains(it));
        self.definitions.append(&mut new.collect());
    }

    pub(crate) fn all(&self) -> impl Iterator<Item = Arc<Definition>> {
        self.definitions.iter().cloned()
    }

    /// Those that the file at `path` may have been written for, the likeliest first.
    pub(crate) fn candidates(&self, path: &str) -> impl Iterator<Item = &Arc<Definition>> {
        let noted = self.of_files.get(&path_hash(path)).unwrap_or(&self.current);
        let (earlier, later) = self.definitions.split_at(self.definitions.len().min(noted + 1));
        earlier.iter().rev().chain(later)
    }

    /// The definition of `table` that a file was written for, and the columns that only lost versions added to it.
    fn written_for(
        &self,
        file: &Contents,
        table: &Definition,
    ) -> Option<(&Arc<Definition>, Vec<FieldRef>)> {
        self.current().filter(|it| it.origin() == table.origin())?;
        let stored = visible_schema(file.bytes().clone())?;
        let is_alike = |it: &&Arc<Definition>| {
            it.origin() == table.origin() && begin_alike(&stored, &it.schema)
        };
        let with_more = |it| (it, columns_beyond(&stored, it).to_vec());
        let alike = self.candidates(file.file.path()).filter(is_alike).map(with_more);
        alike.min_by_key(|(_, more)| !more.is_empty())
    }

    /// Gives `table` the columns of `file` that only lost versions added.
    pub(crate) fn widen(&self, table: &mut Arc<Definition>, file: &Contents) {
        let more = self.written_for(file, table).map(|(_, more)| more).unwrap_or_default();
        add_columns(table, &more);
    }

    /// `file` with the columns of `table`, under the same name. `None` if it is of another table, or has a value
    /// that this one cannot hold.
    pub(crate) fn fit(
        &self,
        file: Contents,
        table: &Arc<Definition>,
        ledger: &Ledger,
    ) -> Option<Contents> {
        let (before, more) = self.written_for(&file, table)?;
        if (before.id == table.id || table.keeps_files_of(before)) && more.is_empty() {
            return Some(file);
        }
        convert(file, Conversion::new(before.clone(), table.clone()), &more, ledger).ok()
    }
}

fn convert(
    contents: Contents,
    conversion: Conversion,
    by_name: &[FieldRef],
    Ledger { bucket, table, .. }: &Ledger,
) -> Result<Contents> {
    let (original, mut copy) = (contents.file.clone(), FileBuilder::for_table(&conversion.after)?);
    let known = conversion.before.stored_schema();
    for rows in contents.batches(Schema::new([known.fields(), by_name].concat()).into())? {
        let rows = rows?;
        let converted = conversion.apply(&conform(&rows, known).map_err(Error::internal)?)?;
        let (schema, mut columns, _) = converted.into_parts();
        for (column, values) in by_name.iter().zip(&rows.columns()[known.fields().len()..]) {
            columns[schema.index_of(column.name()).map_err(Error::internal)?] = values.clone();
        }
        copy.write(&RecordBatch::try_new(schema, columns).map_err(Error::internal)?)?;
    }
    let mut copy = copy.finish()?;
    copy.tags.extend(original.age_tags());
    let file = DataFile::new(table, copy.action(bucket, original.path().to_owned()))?;
    Contents::check(Arc::new(file), copy.bytes)
}

/// The columns of a file that its table shows.
pub(crate) fn visible_schema(bytes: Bytes) -> Option<SchemaRef> {
    let stored = ParquetRecordBatchReaderBuilder::try_new(bytes).ok()?.schema().clone();
    let visible = stored.fields().iter().filter(|field| field.name() != NANOS_COLUMN);
    Some(Arc::new(Schema::new(Vec::from_iter(visible.cloned()))))
}

/// Whether the two differ only in columns that were added to one of them.
pub(crate) fn begin_alike(one: &Schema, other: &Schema) -> bool {
    let mut pairs = one.fields().iter().zip(other.fields());
    pairs.all(|(one, other)| (one.name(), one.data_type()) == (other.name(), other.data_type()))
}

pub(crate) fn columns_beyond<'a>(stored: &'a Schema, table: &Arc<Definition>) -> &'a [FieldRef] {
    stored.fields().get(table.schema.fields().len()..).unwrap_or_default()
}

/// Gives `table` those of `columns` whose names it does not have.
pub(crate) fn add_columns(table: &mut Arc<Definition>, columns: &[FieldRef]) {
    for column in columns {
        if let Ok(wider) = table.with_stored_column(column) {
            *table = Arc::new(wider);
        }
    }
}
