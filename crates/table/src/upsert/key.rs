//! The columns by which the rows of a table match.

use std::cmp::Ordering;
use std::hash::{Hash, Hasher};
use std::ops::RangeInclusive;
use std::sync::Arc;

use arrow::array::{Array, ArrayRef, AsArray, RecordBatch};
use arrow::datatypes::{
    DataType, Date32Type, Float32Type, Float64Type, Schema, SchemaRef, TimestampMicrosecondType,
};
use arrow::row::{RowConverter, Rows, SortField};
use arrow::util::display::array_value_to_string;
use serde::{Deserialize, Serialize};
use twox_hash::XxHash64;

use super::OnMatch;
use super::ranges::Times;
use crate::data_file::value_hashes;
use crate::ledger::{Files, Manifest, State};
use crate::line_names::OlderRows;
use crate::{Bound, ColumnStats, DataFile, Definition, Error, NANOS_COLUMN, Result};

/// Where the times of lines go in a table that names no time column.
pub const DEFAULT_TIME_COLUMN: &str = "time";
const LONGEST_SHOWN_CHARS: usize = 200;

/// A table's primary key. In a table that has none and takes lines, the tags and the time.
#[derive(Debug, Clone, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub(crate) struct RowKey {
    /// Its columns other than the time. NULL equals NULL.
    pub(crate) series: Vec<String>,
    /// Only the primary key of a table without a time column can lack one.
    pub(crate) time: Option<String>,
    pub(crate) is_primary: bool,
    /// The rows that can match although they lack some of `series`.
    pub(crate) older: Option<OlderRows>,
    #[serde(skip)]
    pub(crate) labels: Labels,
}

/// The stored and the shown name of each column of a key that has been renamed. They are only for messages, and tell
/// no two keys apart.
#[derive(Debug, Clone, Default)]
pub(crate) struct Labels(Vec<(String, String)>);

impl Labels {
    fn of<'a>(&'a self, stored: &'a str) -> &'a str {
        self.0.iter().find(|it| it.0 == stored).map_or(stored, |it| &it.1)
    }
}

impl PartialEq for Labels {
    fn eq(&self, _: &Labels) -> bool {
        true
    }
}

impl Eq for Labels {}

impl PartialOrd for Labels {
    fn partial_cmp(&self, other: &Labels) -> Option<Ordering> {
        Some(self.cmp(other))
    }
}

impl Ord for Labels {
    fn cmp(&self, _: &Labels) -> Ordering {
        Ordering::Equal
    }
}

impl Hash for Labels {
    fn hash<H: Hasher>(&self, _: &mut H) {}
}

/// A hash of a row's series, and its time in the unit of its column. Rows that match have equal ones.
pub(crate) type KeyHash = (u64, i64);

impl Definition {
    /// Whether a write can replace its rows: it has a primary key, or takes lines.
    pub fn has_key(&self) -> bool {
        self.row_key().is_some()
    }

    pub(crate) fn row_key(&self) -> Option<RowKey> {
        let type_of = |name: &str| Some(self.schema.field_with_name(name).ok()?.data_type());
        let (options, is_primary) = (&self.options, !self.options.primary_key.is_empty());
        let (columns, time) = if is_primary {
            let is_time = |name: &&String| type_of(name).is_some_and(DataType::is_temporal);
            let first_time = options.primary_key.iter().find(is_time);
            (&options.primary_key[..], options.time_column.as_ref().or(first_time).cloned())
        } else {
            let time = self.time_of_points()?;
            // A date cannot tell the points of one day apart.
            type_of(time).filter(|it| matches!(it, DataType::Timestamp(..)))?;
            (self.tags()?, Some(time.to_owned()))
        };
        let series = columns.iter().filter(|&name| Some(name) != time.as_ref()).cloned().collect();
        let older = self.older_rows.clone().filter(|_| !is_primary);
        let renamed = columns.iter().filter(|_| self.is_mapped()).filter_map(|name| {
            let shown = self.shown_name(self.schema.index_of(name).ok()?)?;
            (shown != name).then(|| (name.clone(), shown.clone()))
        });
        Some(RowKey { series, time, is_primary, older, labels: Labels(renamed.collect()) })
    }

    /// The key by which a write with this rule matches rows, if it does.
    pub(crate) fn row_key_for(&self, rule: &OnMatch) -> Option<RowKey> {
        self.row_key().filter(|key| key.is_primary || rule.is_for_lines())
    }
}

impl RowKey {
    pub(crate) fn columns(&self) -> impl Iterator<Item = &String> {
        self.series.iter().chain(&self.time)
    }

    /// The columns of its series that its older rows lack.
    pub(crate) fn origins(&self) -> &[String] {
        self.older.as_ref().map_or(&[], |older| &older.origins)
    }

    pub(crate) fn without_origins(&self) -> RowKey {
        let series = self.series.iter().filter(|name| !self.origins().contains(name));
        RowKey { series: series.cloned().collect(), older: None, ..self.clone() }
    }

    /// All that tells its rows apart. A point is also known by its nanoseconds.
    pub(crate) fn with_nanos(&self) -> RowKey {
        let nanos = (!self.is_primary).then(|| NANOS_COLUMN.to_owned());
        RowKey { series: self.series.iter().cloned().chain(nanos).collect(), ..self.clone() }
    }

    /// Its columns of `table`, in the table's order.
    pub(crate) fn schema(&self, table: &Definition) -> SchemaRef {
        let fields = table.schema.fields().iter();
        let fields = fields.filter(|field| self.columns().any(|name| name == field.name()));
        Arc::new(Schema::new(Vec::from_iter(fields.cloned())))
    }

    /// A NULL adds nothing to a hash, so hashes stay the same when the table gains a column as a tag.
    /// Nor does an origin at a time that an older row may have, so that a line finds that row.
    pub(crate) fn hashes(&self, rows: &RecordBatch) -> Vec<KeyHash> {
        let mut hashes = vec![(0_u64, 0); rows.num_rows()];
        if let Some(times) = self.time.as_ref().and_then(|name| rows.column_by_name(name)) {
            let times = match times.as_primitive_opt::<Date32Type>() {
                Some(days) => days.unary::<_, TimestampMicrosecondType>(i64::from),
                None => times.as_primitive().clone(),
            };
            hashes
                .iter_mut()
                .zip(&times)
                .for_each(|(hash, time)| hash.1 = time.unwrap_or(i64::MIN));
        }
        for (name, column) in
            self.series.iter().filter_map(|it| Some((it, rows.column_by_name(it)?)))
        {
            let older = self.older.as_ref().filter(|older| older.origins.contains(name));
            let values = value_hashes(&normalised(column), XxHash64::oneshot(0, name.as_bytes()));
            for (row, (hash, value)) in hashes.iter_mut().zip(values).enumerate() {
                let counts = column.is_valid(row) && older.is_none_or(|it| hash.1 > it.last_micros);
                hash.0 = hash.0.wrapping_add(if counts { value } else { 0 });
            }
        }
        hashes
    }

    /// The key of each row, as bytes that are equal exactly if the keys are.
    pub(crate) fn values(&self, rows: &RecordBatch) -> Result<Rows> {
        let column = |name: &String| {
            let column = rows.column_by_name(name).map(normalised);
            column.ok_or_else(|| Error::internal(format!("the rows lack the key column {name}")))
        };
        let columns = self.columns().map(column).collect::<Result<Vec<_>>>()?;
        let fields = columns.iter().map(|column| SortField::new(column.data_type().clone()));
        let converter = RowConverter::new(fields.collect()).map_err(Error::internal)?;
        converter.convert_columns(&columns).map_err(Error::internal)
    }

    /// A column that was made part of a primary key later is still nullable in the schema.
    pub(crate) fn refuse_nulls(&self, rows: &RecordBatch) -> Result<()> {
        let has_nulls =
            |name: &&String| rows.column_by_name(name).is_none_or(|it| it.null_count() > 0);
        match self.columns().filter(|_| self.is_primary).find(has_nulls) {
            Some(name) => Err(Error::InvalidRows(format!(
                "column {} is part of the primary key, and cannot be NULL",
                self.labels.of(name)
            ))),
            None => Ok(()),
        }
    }

    /// The key of one row, as `(sensor, ts)=(a, 2026-06-01T00:00:00Z)`.
    pub(crate) fn describe(&self, rows: &RecordBatch, row: usize) -> String {
        let value = |name: &String| {
            let text = rows.column_by_name(name).and_then(|it| array_value_to_string(it, row).ok());
            String::from_iter(text.unwrap_or_default().chars().take(LONGEST_SHOWN_CHARS))
        };
        let names = Vec::from_iter(self.columns().map(|it| self.labels.of(it))).join(", ");
        format!("({names})=({})", Vec::from_iter(self.columns().map(value)).join(", "))
    }

    /// The times between which the rows of `file` lie, as far as the ledger says.
    pub(crate) fn times_of(&self, file: &DataFile, table: &Definition) -> RangeInclusive<i64> {
        let column = self.time.as_ref().and_then(|name| table.schema.index_of(name).ok());
        let stats = column.map(|column| file.column_stats(&table.schema, column));
        bounds_of(stats)
    }

    /// The manifests of `files` that may have a file with rows at these `times`. A row without a time may be in any.
    pub(crate) fn manifests_near(
        &self,
        times: &Times,
        files: &Files,
        table: &Definition,
    ) -> Vec<Arc<Manifest>> {
        let column = self.time.as_ref().and_then(|name| table.schema.index_of(name).ok());
        let column = column.filter(|_| !times.overlaps(&(i64::MIN..=i64::MIN)));
        let is_near = |manifest: &&Arc<Manifest>| {
            times.overlaps(&bounds_of(column.map(|it| manifest.column_stats(&table.schema, it))))
        };
        files.manifests().iter().filter(is_near).cloned().collect()
    }

    /// The files of `state` that may have rows at these `times`, and others. Their manifests are fetched.
    pub(crate) async fn fetch_files_near(
        &self,
        times: &Times,
        state: &State,
        table: &Definition,
    ) -> Result<Vec<Arc<DataFile>>> {
        let near = self.manifests_near(times, &state.files, table);
        state.fetch(&near).await?;
        Ok(state.files.values_among(near.iter().map(|it| &**it).collect()).cloned().collect())
    }
}

fn bounds_of(times: Option<&ColumnStats>) -> RangeInclusive<i64> {
    match times.map(|it| (&it.min, &it.max)) {
        Some((Some(Bound::Int(first)), Some(Bound::Int(last)))) => *first..=*last,
        _ => i64::MIN..=i64::MAX,
    }
}

/// SQL has one zero and one NaN.
fn normalised(column: &ArrayRef) -> ArrayRef {
    if let Some(floats) = column.as_primitive_opt::<Float64Type>() {
        Arc::new(floats.unary::<_, Float64Type>(|it| if it.is_nan() { f64::NAN } else { it + 0.0 }))
    } else if let Some(floats) = column.as_primitive_opt::<Float32Type>() {
        Arc::new(floats.unary::<_, Float32Type>(|it| if it.is_nan() { f32::NAN } else { it + 0.0 }))
    } else {
        column.clone()
    }
}
