//! Renaming a column, dropping it or giving it another type: what becomes of the definition, and of the rows.
//!
//! [`Tables::change_columns`](crate::Tables::change_columns) rewrites the files, unless the columns can be
//! [mapped](super::mapping).

use std::collections::BTreeMap;
use std::sync::Arc;

use arrow::array::{Array, ArrayRef, RecordBatch, new_null_array};
use arrow::compute::{CastOptions, cast_with_options};
use arrow::datatypes::{DataType, Field, Schema};
use serde::{Deserialize, Serialize};
use uuid::Uuid;

use super::{Definition, LINE_NAMES, PRIMARY_KEY, PROPERTY_PREFIX, TAGS, check_columns};
use crate::delta::actions::Metadata;
use crate::delta::schema;
use crate::{Error, Result, digits};

/// A change that the table's files do not fit as they are.
#[derive(Debug, Clone, PartialEq, Serialize, Deserialize)]
pub enum ColumnChange {
    /// Gives the first column the second name.
    Rename(String, String),
    /// Drops a column, with its values.
    Drop(String),
    /// Gives a column the type that it has in this Delta schema. It fails if that would change a value.
    SetType(String, String),
    /// Has the files hold just the columns that are [shown](Definition::shown), under those names.
    Unmap,
}

impl ColumnChange {
    /// Gives the table's column of the same name the type of `column`.
    pub fn set_type(column: &Field) -> Result<ColumnChange> {
        let alone = schema::to_delta(&Schema::new(vec![column.clone()]))?;
        Ok(ColumnChange::SetType(column.name().clone(), alone))
    }
}

impl Definition {
    /// The same table after `changes`, under a new `id`, for files that have just the columns which it shows.
    pub(crate) fn with_columns_changed(
        &self,
        changes: &[ColumnChange],
        id: Uuid,
    ) -> Result<Definition> {
        let (mut table, mut lineage) = (self.unmapped()?, self.next_lineage());
        for change in changes {
            if let ColumnChange::Rename(name, _) = change {
                table = table.remembering(name)?;
            }
            let mut metadata = Metadata { id, ..table.metadata_after(change)? };
            if let ColumnChange::Drop(name) = change {
                table.record_first_columns(&mut metadata, Some(name));
                let dropped = table.numbered_columns().filter(|(_, it)| it.name() == name);
                lineage.dropped_columns.extend(dropped.map(|(number, _)| number));
            }
            lineage.record_in(&mut metadata);
            table = Definition::try_from(metadata)?;
        }
        Ok(table)
    }

    fn metadata_after(&self, change: &ColumnChange) -> Result<Metadata> {
        use ColumnChange::{Drop, Rename, SetType};
        let (Rename(name, _) | Drop(name) | SetType(name, _)) = change else {
            return Ok(self.metadata());
        };
        let invalid = Error::InvalidDefinition;
        let place = self.schema.index_of(name);
        let place = place.map_err(|_| invalid(format!("there is no column {name:?}")))?;
        let mut fields = schema::from_delta(&self.metadata.schema_string)?.fields().to_vec();
        let (old, key) = (Field::clone(&fields[place]), self.row_key());
        let new_name = match change {
            ColumnChange::Rename(_, new_name) => {
                fields[place] = old.with_name(new_name).into();
                Some(new_name)
            }
            ColumnChange::SetType(_, alone)
                if let [new] = &schema::from_delta(alone)?.fields()[..]
                    && can_convert(old.data_type(), new.data_type()) =>
            {
                fields[place] = Field::clone(new).with_nullable(old.is_nullable()).into();
                Some(name)
            }
            ColumnChange::SetType(..) => {
                return Err(invalid(format!(
                    "column {name}: a number can become another kind of number, an integer text, and a DATE a \
                     TIMESTAMP; for any other change add a column, fill it with UPDATE, and drop this one"
                )));
            }
            ColumnChange::Unmap => Some(name),
            ColumnChange::Drop(_) => {
                // Format 1 recorded its tags only as the series.
                let is_tag = self.has_inferred_series()
                    && self.options.primary_key.is_empty()
                    && self.options.series.contains(name);
                if is_tag || key.iter().flat_map(|key| key.columns()).any(|it| it == name) {
                    return Err(invalid(match self.options.primary_key.contains(name) {
                        true => {
                            format!("column {name} is part of the primary key; drop that first")
                        }
                        false => format!(
                            "column {name} tells the points of line protocol apart, and cannot be dropped"
                        ),
                    }));
                }
                fields.remove(place);
                None
            }
        };
        let schema = Schema::new(fields);
        check_columns(&schema)?;
        let mut metadata =
            Metadata { schema_string: schema::to_delta(&schema)?, ..self.metadata() };

        let changed = |names: &[String]| {
            let names = names.iter().filter_map(|it| if it == name { new_name } else { Some(it) });
            Vec::from_iter(names.cloned())
        };
        // Lines find a column that is called `time` without being told.
        let time_of_lines = key.filter(|key| !key.is_primary).and_then(|key| key.time);
        let time = self.options.time_column.clone().or(time_of_lines);
        for (option, names) in [
            ("time_column", time.as_slice()),
            ("series", &self.options.series),
            (PRIMARY_KEY, &self.options.primary_key),
        ] {
            let (property, value) = (format!("{PROPERTY_PREFIX}{option}"), changed(names));
            if value.is_empty() {
                metadata.configuration.remove(&property);
            } else if value != names {
                metadata.configuration.insert(property, value.join(","));
            }
        }
        if let Some(tags) = &self.tags {
            let mut tags = changed(tags);
            tags.sort();
            let tags = serde_json::to_string(&tags).expect("it is plain data");
            metadata.configuration.insert(TAGS.to_owned(), tags);
        }
        if let Some(mut names) = self.line_names() {
            match new_name {
                Some(new_name) => names.rename_column(name, new_name),
                None => names.drop_column(name, place),
            }
            metadata.configuration.insert(LINE_NAMES.to_owned(), names.encode());
        }
        Ok(metadata)
    }
}

fn can_convert(from: &DataType, to: &DataType) -> bool {
    match to {
        DataType::Timestamp(..) => *from == DataType::Date32,
        DataType::Utf8 => from.is_integer(),
        _ => from.is_numeric() && to.is_numeric(),
    }
}

/// Turns the rows of a table into those of the same table with other columns.
pub(crate) struct Conversion {
    pub(crate) before: Arc<Definition>,
    pub(crate) after: Arc<Definition>,
    /// For each stored column, its place among those before, unless it is new.
    sources: Vec<Option<usize>>,
}

impl Conversion {
    pub(crate) fn new(before: Arc<Definition>, after: Arc<Definition>) -> Conversion {
        let places = BTreeMap::from_iter(before.numbered_columns().map(|it| it.0).zip(0..));
        let sources = after.numbered_columns().map(|(number, _)| places.get(&number).copied());
        let nanos = after.tags.as_ref().map(|_| before.tags.as_ref().map(|_| places.len()));
        Conversion { sources: sources.chain(nanos).collect(), before, after }
    }

    /// Whether a file that was sorted still is.
    pub(crate) fn keeps_order(&self) -> bool {
        let is_text = |table: &Definition, place| table.schema.field(place).data_type().is_string();
        let source = |place: usize| {
            self.sources[place]
                .filter(|&it| is_text(&self.before, it) == is_text(&self.after, place))
        };
        let [had_time, has_time] =
            [&self.before, &self.after].map(|it| it.options.time_column.is_some());
        let sorted_by = self.before.sort_columns().into_iter().map(Some);
        had_time == has_time && self.after.sort_columns().into_iter().map(source).eq(sorted_by)
    }

    /// `rows` have the [stored columns](Definition::stored_schema), and so has the result.
    pub(crate) fn apply(&self, rows: &RecordBatch) -> Result<RecordBatch> {
        let schema = self.after.stored_schema();
        let columns =
            schema.fields().iter().zip(&self.sources).map(|(field, source)| match source {
                Some(place) => converted(rows.column(*place), field),
                None => Ok(new_null_array(field.data_type(), rows.num_rows())),
            });
        RecordBatch::try_new(schema.clone(), columns.collect::<Result<_>>()?)
            .map_err(Error::internal)
    }
}

/// No value is rounded, so keys stay distinct.
fn converted(values: &ArrayRef, column: &Field) -> Result<ArrayRef> {
    let (from, to) = (values.data_type(), column.data_type());
    let strictly = CastOptions { safe: false, ..CastOptions::default() };
    let is_exact = |new: &ArrayRef| {
        from == to
            || (from, to) == (&DataType::Float32, &DataType::Float64)
            || cast_with_options(new, from, &strictly).is_ok_and(|back| *back == **values)
    };
    let new = match from != to && to.is_numeric() && (from.is_decimal() || to.is_decimal()) {
        true => digits::convert_exactly(values, to).ok(),
        false => cast_with_options(values, to, &strictly).ok().filter(is_exact),
    };
    new.ok_or_else(|| {
        Error::InvalidRows(format!(
            "column {} has a value that the new type cannot hold exactly; nothing was changed",
            column.name()
        ))
    })
}
