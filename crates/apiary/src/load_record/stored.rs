//! Looks for a file's rows in their table, by all their values.

use std::collections::{BTreeSet, HashMap};

use anyhow::{Context, Result};
use apiary_query::sql_type;
use arrow::array::{Array, ArrayRef, AsArray, RecordBatch};
use arrow::compute::{cast, concat_batches, sort};
use arrow::datatypes::{DataType, Field, FieldRef, Int64Type, SchemaRef};
use arrow::row::{RowConverter, Rows, SortField};
use arrow::util::display::{ArrayFormatter, FormatOptions};

use super::Facts;
use crate::formats::decode;

/// A query names so many values of a column. For more it has their range.
const MOST_LISTED: usize = 32;
const MOST_CONDITIONS: usize = 16;
const LONGEST_VALUE_BYTES: usize = 256;

/// Runs a query, shows each batch of its answer to a reader, and gives the version that was read.
pub(crate) type Ask =
    Box<dyn Fn(&str, &mut dyn FnMut(RecordBatch) -> Result<()>) -> Result<u64> + Send>;

/// A table, for a thread that may block.
pub(crate) struct Stored {
    pub(crate) ask: Ask,
    pub(crate) table: String,
    pub(crate) schema: SchemaRef,
    pub(crate) facts: Facts,
    /// The newest version that has been read.
    pub(crate) version: u64,
    /// What is read in its place, once it has [gone back](Stored::go_back_to).
    pub(crate) as_of: Option<String>,
}

/// How often each of some rows has come in their file so far.
pub(crate) type Seen = HashMap<Box<[u8]>, u64>;

#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Found {
    No,
    /// But that says little: the file repeats the row, or the table has it more often than the file.
    Common,
    Yes,
}

impl Stored {
    /// Whether the table has each of `rows`. Each of its own stands for only one, also of those `seen` just before.
    pub(crate) fn find(&mut self, rows: &RecordBatch, seen: &mut Seen) -> Result<Vec<Found>> {
        let (_, ours, theirs) = self.count(&self.rounded(rows)?)?;
        // How often the file has each, and how often the table.
        let mut counts = HashMap::<&[u8], (u64, u64)>::new();
        for (row, theirs) in ours.iter().zip(theirs) {
            counts.entry(row.data()).or_insert((0, theirs)).0 += 1;
        }
        seen.retain(|row, _| counts.contains_key(&**row));
        let found = ours.iter().map(|row| {
            let (nth, (ours, theirs)) =
                (seen.entry(row.data().into()).or_default(), counts[row.data()]);
            *nth += 1;
            match *nth {
                nth if nth > theirs => Found::No,
                1 if theirs <= ours => Found::Yes,
                _ => Found::Common,
            }
        });
        Ok(found.collect())
    }

    /// Whether the table has a row like each of `rows` in the columns that `count`.
    pub(crate) fn has_like(
        &mut self,
        rows: &RecordBatch,
        count: impl Fn(&Field) -> bool,
    ) -> Result<Vec<bool>> {
        let columns =
            Vec::from_iter((0..rows.num_columns()).filter(|at| count(self.schema.field(*at))));
        let (.., theirs) = self.count(&self.rounded(rows)?.project(&columns)?)?;
        Ok(theirs.into_iter().map(|it| it > 0).collect())
    }

    /// Whether the table has any of `rows` more often than its `own` ones account for, in some `columns`.
    pub(crate) fn has_more_of(
        &mut self,
        rows: &RecordBatch,
        own: impl Iterator<Item = Result<RecordBatch>>,
        columns: &[usize],
    ) -> Result<bool> {
        let (converter, ours, theirs) = self.count(&self.rounded(rows)?.project(columns)?)?;
        let mut left: HashMap<&[u8], u64> = ours.iter().map(|row| row.data()).zip(theirs).collect();
        left.retain(|_, count| *count > 0);
        for own in own.take(if left.is_empty() { 0 } else { usize::MAX }) {
            for row in
                &converter.convert_columns(self.rounded(&own?)?.project(columns)?.columns())?
            {
                left.get_mut(row.data()).into_iter().for_each(|it| *it = it.saturating_sub(1));
            }
        }
        Ok(left.values().any(|it| *it > 0))
    }

    /// From now on it reads the table as it was in `version`. Columns that have been added since are NULL.
    pub(crate) fn go_back_to(&mut self, version: u64) -> Result<()> {
        let (table, mut then) = (format!("\"{}\" VERSION AS OF {version}", self.table), None);
        (self.ask)(&format!("SELECT * FROM {table} LIMIT 1"), &mut |rows| {
            then = Some(rows.schema());
            Ok(())
        })?;
        let column = |it: &FieldRef| match &then {
            Some(then) if then.index_of(it.name()).is_ok() => quoted(it),
            _ => format!("CAST(NULL AS {}) AS {}", sql_type(it.data_type()), quoted(it)),
        };
        let columns = Vec::from_iter(self.schema.fields().iter().map(column)).join(", ");
        self.as_of = Some(format!("(SELECT {columns} FROM {table}) AS earlier"));
        Ok(())
    }

    /// `rows`, as the table would store them.
    pub(crate) fn rounded(&self, rows: &RecordBatch) -> Result<RecordBatch> {
        Ok(self.facts.coarse_times.round(rows.clone()).map_err(decode::Error::from)?)
    }

    /// `rows`, which may have only some of the columns, and how often the table has each.
    fn count(&mut self, rows: &RecordBatch) -> Result<(RowConverter, Rows, Vec<u64>)> {
        let fields = rows.schema_ref().fields();
        let types = Vec::from_iter(fields.iter().map(|it| it.data_type().clone()));
        let converter = RowConverter::new(types.iter().cloned().map(SortField::new).collect())?;
        let ours = converter.convert_columns(rows.columns())?;
        let mut counts: HashMap<&[u8], u64> = ours.iter().map(|row| (row.data(), 0)).collect();
        let names = Vec::from_iter(fields.iter().map(|it| quoted(it))).join(", ");
        self.select(&names, rows, &mut |batch| {
            let columns = batch.columns().iter().zip(&types).map(|(column, to)| cast(column, to));
            for row in &converter.convert_columns(&columns.collect::<Result<Vec<_>, _>>()?)? {
                counts.get_mut(row.data()).into_iter().for_each(|it| *it += 1);
            }
            Ok(())
        })?;
        let theirs = ours.iter().map(|row| counts[row.data()]).collect();
        Ok((converter, ours, theirs))
    }

    /// The row that had the one `key` in `version`.
    pub(crate) fn row_as_of(&self, version: u64, key: &RecordBatch) -> Result<Option<RecordBatch>> {
        let names = Vec::from_iter(self.schema.fields().iter().map(|it| quoted(it))).join(", ");
        let tests = conditions(key).into_iter().collect::<Option<Vec<_>>>();
        let tests = tests.context("its key cannot be written in SQL")?.join(" AND ");
        let sql =
            format!("SELECT {names} FROM \"{}\" VERSION AS OF {version} WHERE {tests}", self.table);
        let mut found = None;
        (self.ask)(&sql, &mut |rows| {
            found = found.take().or((rows.num_rows() > 0).then_some(rows));
            Ok(())
        })?;
        let as_stored = |rows: RecordBatch| {
            let columns = rows.columns().iter().zip(self.schema.fields());
            let columns = columns.map(|(values, field)| cast(values, field.data_type()));
            RecordBatch::try_new(self.schema.clone(), columns.collect::<Result<_, _>>()?)
        };
        Ok(found.map(as_stored).transpose()?)
    }

    /// How many rows the table has within the ranges of `rows`.
    pub(crate) fn count_within(&mut self, rows: &RecordBatch) -> Result<u64> {
        let mut count = 0;
        self.select("count(*)", &self.rounded(rows)?, &mut |answer| {
            count += answer.column(0).as_primitive::<Int64Type>().iter().flatten().sum::<i64>();
            Ok(())
        })?;
        Ok(count as u64)
    }

    /// Selects `what` of the table's rows within the ranges of `rows`.
    fn select(
        &mut self,
        what: &str,
        rows: &RecordBatch,
        read: &mut dyn FnMut(RecordBatch) -> Result<()>,
    ) -> Result<()> {
        let table = self.as_of.clone().unwrap_or_else(|| format!("\"{}\"", self.table));
        let start = format!("SELECT {what} FROM {table} WHERE true");
        let conditions = conditions(rows).into_iter().flatten().take(MOST_CONDITIONS);
        let sql = conditions.fold(start, |sql, it| format!("{sql} AND ({it})"));
        self.version = self.version.max((self.ask)(&sql, read)?);
        Ok(())
    }
}

/// The rows of `batches`, in groups of about so many `bytes` that can be looked for together.
pub(crate) fn in_groups(
    batches: impl Iterator<Item = RecordBatch>,
    bytes: usize,
) -> impl Iterator<Item = Result<RecordBatch>> {
    let mut batches = batches.filter(|it| it.num_rows() > 0).fuse();
    std::iter::from_fn(move || {
        let (mut group, mut group_bytes) = (Vec::new(), 0);
        while group_bytes < bytes
            && let Some(batch) = batches.next()
        {
            group_bytes += batch.get_array_memory_size();
            group.push(batch);
        }
        Some(concat_batches(group.first()?.schema_ref(), &group).map_err(Into::into))
    })
}

fn quoted(column: &Field) -> String {
    format!("\"{}\"", column.name().replace('"', "\"\""))
}

/// For each column, times first, a condition that all of `rows` meet, if one can be written.
fn conditions(rows: &RecordBatch) -> Vec<Option<String>> {
    let mut columns = Vec::from_iter(rows.schema_ref().fields().iter().zip(rows.columns()));
    columns.sort_by_key(|(field, values)| {
        (values.null_count() == values.len(), !field.data_type().is_temporal())
    });
    columns.into_iter().map(|(field, values)| condition(field, values)).collect()
}

fn condition(field: &Field, values: &ArrayRef) -> Option<String> {
    let (name, nulls) = (quoted(field), values.null_count());
    let sorted = sort(values, None).ok()?.slice(nulls, values.len() - nulls);
    let mut listed = BTreeSet::new();
    let mut runs =
        arrow::compute::partition(std::slice::from_ref(&sorted)).ok()?.ranges().into_iter();
    for run in runs.by_ref().take(MOST_LISTED) {
        listed.insert(literal(&sorted, run.start)?);
    }
    let test = match runs.next() {
        Some(_) => format!(
            "{name} BETWEEN {} AND {}",
            literal(&sorted, 0)?,
            literal(&sorted, sorted.len() - 1)?
        ),
        None if listed.is_empty() => "false".to_owned(),
        None => format!("{name} IN ({})", Vec::from_iter(listed).join(", ")),
    };
    Some(if nulls > 0 { format!("{test} OR {name} IS NULL") } else { test })
}

fn literal(values: &dyn Array, row: usize) -> Option<String> {
    let text = ArrayFormatter::try_new(values, &FormatOptions::new())
        .ok()?
        .value(row)
        .try_to_string()
        .ok()?;
    let quoted = text.replace('\'', "''");
    Some(match values.data_type() {
        _ if text.len() > LONGEST_VALUE_BYTES || text.contains('\0') => return None,
        // With its sign it sorts first here, and last in SQL.
        float if float.is_floating() && text == "NaN" => return None,
        // SQL has no year before 1 or after 9999.
        time if time.is_temporal()
            && (text.starts_with(['+', '-']) || text.starts_with("0000")) =>
        {
            return None;
        }
        DataType::Binary => format!("X'{text}'"),
        DataType::Utf8 | DataType::Timestamp(..) => format!("'{quoted}'"),
        other => format!("CAST('{quoted}' AS {})", sql_type(other)),
    })
}
