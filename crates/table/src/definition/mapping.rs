//! Column mapping: renaming and dropping columns without touching a file.
//!
//! **A [`Definition`] is of the table as it is stored.** Each column keeps there the name that it first had, and one that
//! has been dropped stays in its place, and is NULL in new rows. So files, statistics, summaries, copies, packs and keys
//! see a table that only ever gains columns, and know nothing of this. No stored name is used twice, so a dropped
//! column's values cannot come back.
//!
//! What people send and ask goes by [`Definition::shown`], which is the table that a rewrite would have made. That is
//! what the Delta `metaData` describes, and the stored columns are one more of its properties.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use arrow::array::{RecordBatch, new_null_array};
use arrow::datatypes::{Field, FieldRef, Schema};
use serde::{Deserialize, Serialize};
use uuid::Uuid;

use super::{Alteration, COLUMN_MAPPING, ColumnChange, Definition, MOST_COLUMNS, with_nanos};
use crate::delta::actions::Metadata;
use crate::delta::schema;
use crate::{DEFAULT_TIME_COLUMN, Error, Result};

/// Holds a [`Record`] as JSON, from the first rename or drop until the table is next rewritten.
const STORED_COLUMNS: &str = "apiary-stored-columns";

/// The stored columns as of the last rename or drop, by [number](super::lineage).
type Record = BTreeMap<u32, Stored>;

#[derive(Serialize, Deserialize)]
struct Stored {
    name: String,
    /// Its Delta type, if it has been dropped.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    dropped: Option<String>,
}

/// What a mapped table shows of its stored columns.
#[derive(Debug, Clone, PartialEq)]
pub(super) struct Mapping {
    shown: Arc<Definition>,
    /// The number of each stored column.
    pub(super) numbers: Vec<u32>,
    /// Where each shown column is among them, in ascending order.
    places: Vec<usize>,
}

impl Definition {
    /// Whether a column has been renamed or dropped since its files were last rewritten.
    pub fn is_mapped(&self) -> bool {
        self.metadata.configuration.contains_key(STORED_COLUMNS)
    }

    /// The table with the columns and names that people see. It must not be used to read or write a file.
    pub fn shown(&self) -> &Definition {
        self.mapping.as_ref().map_or(self, |it| &it.shown)
    }

    /// The same, for whoever is to keep it.
    pub fn shared_as_shown(self: &Arc<Self>) -> &Arc<Definition> {
        self.mapping.as_ref().map_or(self, |it| &it.shown)
    }

    /// Where the column that is `shown` at this place is among the stored ones.
    pub fn stored_place(&self, shown: usize) -> usize {
        self.mapping.as_ref().map_or(shown, |it| it.places[shown])
    }

    /// The stored column that is `shown` at this place.
    pub fn stored_column(&self, shown: usize) -> &Field {
        self.schema.field(self.stored_place(shown))
    }

    /// What people call the stored column at this `place`. `None` if it has been dropped.
    pub(crate) fn shown_name(&self, place: usize) -> Option<&String> {
        let shown = self.mapping.as_ref().map_or(Ok(place), |it| it.places.binary_search(&place));
        Some(self.shown().schema.fields().get(shown.ok()?)?.name())
    }

    /// The stored name of the column to which the times of lines go, if there may be one.
    pub(crate) fn time_of_points(&self) -> Option<&str> {
        self.options.time_column.as_deref().or_else(|| {
            Some(self.stored_column(self.shown().schema.index_of(DEFAULT_TIME_COLUMN).ok()?).name())
        })
    }

    /// `rows`, which have the [shown](Definition::shown) columns and perhaps the nanoseconds of lines, with the stored ones.
    pub fn as_stored(&self, rows: RecordBatch) -> Result<RecordBatch> {
        let Some(Mapping { shown, places, .. }) = &self.mapping else { return Ok(rows) };
        let [theirs, ours] = [shown, self].map(|it| match rows.num_columns() > places.len() {
            true => it.stored_schema.clone(),
            false => it.schema.clone(),
        });
        let unfit = |error: arrow::error::ArrowError| Error::InvalidRows(error.to_string());
        let rows = RecordBatch::try_new(theirs, rows.columns().to_vec()).map_err(unfit)?;
        let mut given = rows.columns().iter().cloned();
        let columns = ours.fields().iter().enumerate().filter_map(|(place, field)| {
            match place < self.schema.fields().len() && places.binary_search(&place).is_err() {
                true => Some(new_null_array(field.data_type(), rows.num_rows())),
                false => given.next(),
            }
        });
        RecordBatch::try_new(ours.clone(), columns.collect()).map_err(unfit)
    }

    /// What is wrong with `rows`, which should have the stored columns, in the names that people see.
    pub(crate) fn flaw_as_shown(&self, rows: &RecordBatch) -> Option<Error> {
        self.as_stored(rows.project(&self.mapping.as_ref()?.places).ok()?).err()
    }

    /// Whether the files can stay as they are if it is given `changes`, and then `alteration`.
    pub fn can_map(&self, changes: &[ColumnChange], alteration: &Alteration) -> bool {
        let is_allowed = match alteration.options.get(COLUMN_MAPPING) {
            Some(value) => value.as_deref().and_then(super::truth) == Some(true),
            None => self.options.column_mapping,
        };
        is_allowed
            && changes
                .iter()
                .all(|it| matches!(it, ColumnChange::Rename(..) | ColumnChange::Drop(_)))
    }

    /// The same table after such `changes` and `alteration`, under a new `id`.
    pub(crate) fn remapped(
        &self,
        changes: &[ColumnChange],
        alteration: &Alteration,
        id: Uuid,
    ) -> Result<Definition> {
        self.stored_for(&self.with_columns_changed(changes, id)?.altered(alteration)?, None)
    }

    /// The table that shows the columns of `shown`, and stores these, and then `more`.
    fn stored_for(&self, shown: &Definition, more: Option<&FieldRef>) -> Result<Definition> {
        let kept = BTreeSet::from_iter(shown.numbered_columns().map(|it| it.0));
        let more = more.map(|it| (self.next_column_number(), it));
        let columns = self.numbered_columns().chain(more).map(|(number, column)| {
            let dropped = schema::type_name(column.data_type()).filter(|_| !kept.contains(&number));
            (number, Stored { name: column.name().clone(), dropped })
        });
        shown.with_property(STORED_COLUMNS, &Record::from_iter(columns))
    }

    /// The same table with one more `column`, which files have under that name.
    pub(crate) fn with_stored_column(&self, column: &FieldRef) -> Result<Definition> {
        let add = |name: String| {
            self.altered(&Alteration::default().add_column(&Field::clone(column).with_name(name))?)
        };
        if !self.is_mapped() {
            return add(column.name().clone());
        } else if self.schema.index_of(column.name()).is_ok() {
            return Err(Error::InvalidDefinition(format!("{} is stored already", column.name())));
        }
        let other_name = format!("{}_{}", column.name(), self.next_column_number());
        self.stored_for(
            add(column.name().clone()).or_else(|_| add(other_name))?.shown(),
            Some(column),
        )
    }

    /// The same table, in which the stored column at this `place` may be NULL, as it is once it has been dropped.
    pub(crate) fn with_nulls_in(&self, place: usize) -> Result<Definition> {
        let mut fields = schema::from_delta(&self.metadata.schema_string)?.fields().to_vec();
        for field in fields.iter_mut().filter(|it| Some(it.name()) == self.shown_name(place)) {
            Arc::make_mut(field).set_nullable(true);
        }
        let schema_string = schema::to_delta(&Schema::new(fields))?;
        Definition::try_from(Metadata { schema_string, ..self.metadata() })
    }

    /// Whether it is mapped or `earlier` is, and a file that was written for that has its first columns.
    pub(crate) fn keeps_files_of(&self, earlier: &Definition) -> bool {
        let mut ours = self.numbered_columns();
        let is_kept = |(number, then): (u32, &FieldRef)| {
            ours.next().is_some_and(|(at, now)| {
                (at, now.name(), now.data_type()) == (number, then.name(), then.data_type())
                    && now.is_nullable() >= then.is_nullable()
            })
        };
        (self.is_mapped() || earlier.is_mapped())
            && self.first_id() == earlier.first_id()
            && earlier.numbered_columns().all(is_kept)
    }

    /// The table that is shown, for files that have just those columns.
    pub(super) fn unmapped(&self) -> Result<Definition> {
        let mut metadata = self.metadata();
        metadata.configuration.remove(STORED_COLUMNS);
        Definition::try_from(metadata)
    }

    /// Sets a property that says nothing of the columns or the options.
    pub(super) fn set_property(&mut self, name: &str, value: String) {
        if let Some(mapping) = &mut self.mapping {
            Arc::make_mut(&mut mapping.shown).set_property(name, value.clone());
        }
        self.metadata.configuration.insert(name.to_owned(), value);
    }

    /// Its `metaData` as other Delta readers must have it.
    pub(crate) fn for_delta(&self) -> Metadata {
        let Some(Mapping { numbers, places, .. }) = &self.mapping else { return self.metadata() };
        let columns = places.iter().map(|&it| (numbers[it] + 1, self.schema.field(it).name()));
        self.metadata().with_column_mapping(columns, self.next_column_number())
    }

    /// The stored table of which this, just as its metadata describes it, is what is shown.
    pub(super) fn into_stored(self) -> Result<Definition> {
        let Some(record) = self.metadata.configuration.get(STORED_COLUMNS) else { return Ok(self) };
        let invalid = Error::InvalidDefinition;
        if !self.options.column_mapping {
            let problem =
                format!("{COLUMN_MAPPING}: a column has been renamed or dropped meanwhile");
            return Err(invalid(problem));
        }
        let record: Record = serde_json::from_str(record).map_err(Error::internal)?;
        let mut taken = BTreeSet::from_iter(record.values().map(|it| it.name.to_lowercase()));
        let (mut columns, mut names) = (BTreeMap::new(), BTreeMap::new());
        for (number, column) in self.numbered_columns() {
            // A newer column's name must not depend on its number, which moves if a transaction is overtaken.
            let name = record.get(&number).map(|it| it.name.clone()).unwrap_or_else(|| {
                let mut name = column.name().clone();
                while !taken.insert(name.to_lowercase()) {
                    name = format!("{name}~{}", record.len());
                }
                name
            });
            columns.insert(number, (Field::clone(column).with_name(&name), true));
            names.insert(column.name(), name);
        }
        for (&number, Stored { name, dropped }) in &record {
            if let Some(dropped) = dropped {
                let unknown = || invalid(format!("column {name}: unknown type {dropped}"));
                let data_type = schema::data_type(dropped).ok_or_else(unknown)?;
                columns.insert(number, (Field::new(name, data_type, true), false));
            }
        }
        if columns.len() > MOST_COLUMNS {
            return Err(invalid(format!(
                "a table has at most {MOST_COLUMNS} columns, and dropped ones count until {COLUMN_MAPPING} is turned off"
            )));
        }

        let mut table = self.clone();
        let rename = |name: &mut String| {
            names.get(name).into_iter().for_each(|stored| name.clone_from(stored));
        };
        let options = &mut table.options;
        options.time_column.iter_mut().for_each(rename);
        options.series.iter_mut().chain(&mut options.primary_key).for_each(rename);
        // No rename may change a key, so these are in the order of their stored names.
        for names in
            table.tags.iter_mut().chain(table.older_rows.iter_mut().map(|it| &mut it.origins))
        {
            names.iter_mut().for_each(rename);
            names.sort();
        }
        table.marked =
            self.marked.iter().map(|(name, it)| (names[name].clone(), it.clone())).collect();
        table.schema =
            Arc::new(Schema::new(Vec::from_iter(columns.values().map(|it| it.0.clone()))));
        table.stored_schema = with_nanos(&table.schema, table.tags.is_some());
        let places = columns.values().enumerate().filter(|(_, it)| it.1).map(|it| it.0).collect();
        let numbers = columns.into_keys().collect();
        table.mapping = Some(Mapping { shown: Arc::new(self), numbers, places });
        Ok(table)
    }
}
