//! Looks for a file's rows in their table, by all their values.

use std::collections::{BTreeSet, HashMap};

use anyhow::Result;
use arrow::array::{Array, ArrayRef, RecordBatch};
use arrow::compute::{cast, sort};
use arrow::datatypes::{DataType, Field, SchemaRef};
use arrow::row::{RowConverter, Rows, SortField};
use arrow::util::display::{ArrayFormatter, FormatOptions};
use tokio::runtime::Handle;

use super::client::Client;
use crate::formats::decode;
use crate::load_record::Facts;

/// A query names so many values of a column. For more it has their range.
const MOST_LISTED: usize = 32;
const MOST_CONDITIONS: usize = 16;
const LONGEST_VALUE_BYTES: usize = 256;

/// A table, for a thread that may block.
pub(super) struct Stored {
    pub(super) client: Client,
    pub(super) table: String,
    pub(super) schema: SchemaRef,
    pub(super) facts: Facts,
    /// The newest version that has been read.
    pub(super) version: u64,
}

/// How often each of some rows has come in their file so far.
pub(super) type Seen = HashMap<Box<[u8]>, u64>;

#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Found {
    No,
    /// But that says little: the file repeats the row, or the table has it more often than the file.
    Common,
    Yes,
}

impl Stored {
    /// Whether the table has each of `rows`. Each of its own stands for only one, also of those `seen` just before.
    pub(super) fn find(&mut self, rows: &RecordBatch, seen: &mut Seen) -> Result<Vec<Found>> {
        let (ours, theirs) = self.count(&self.rounded(rows)?)?;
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
    pub(super) fn has_like(
        &mut self,
        rows: &RecordBatch,
        count: impl Fn(&Field) -> bool,
    ) -> Result<Vec<bool>> {
        let columns =
            Vec::from_iter((0..rows.num_columns()).filter(|at| count(self.schema.field(*at))));
        let (_, theirs) = self.count(&self.rounded(rows)?.project(&columns)?)?;
        Ok(theirs.into_iter().map(|it| it > 0).collect())
    }

    /// `rows`, as the table would store them.
    pub(super) fn rounded(&self, rows: &RecordBatch) -> Result<RecordBatch> {
        Ok(self.facts.coarse_times.round(rows.clone()).map_err(decode::Error::from)?)
    }

    /// `rows`, which may have only some of the columns, and how often the table has each.
    fn count(&mut self, rows: &RecordBatch) -> Result<(Rows, Vec<u64>)> {
        let fields = rows.schema_ref().fields();
        let types = Vec::from_iter(fields.iter().map(|it| it.data_type().clone()));
        let converter = RowConverter::new(types.iter().cloned().map(SortField::new).collect())?;
        let ours = converter.convert_columns(rows.columns())?;
        let mut counts: HashMap<&[u8], u64> = ours.iter().map(|row| (row.data(), 0)).collect();
        let names = Vec::from_iter(fields.iter().map(|it| quoted(it))).join(", ");
        let start = format!("SELECT {names} FROM \"{}\" WHERE true", self.table);
        let conditions = conditions(rows).into_iter().flatten().take(MOST_CONDITIONS);
        let sql = conditions.fold(start, |sql, it| format!("{sql} AND ({it})"));
        let mut answer =
            Handle::current().block_on(self.client.sql(&sql, &self.client.fresh_id()))?;
        self.version = self.version.max(answer.version().unwrap_or(0));
        for batch in answer.batches()? {
            let batch = batch?;
            let columns = batch.columns().iter().zip(&types).map(|(column, to)| cast(column, to));
            for row in &converter.convert_columns(&columns.collect::<Result<Vec<_>, _>>()?)? {
                counts.get_mut(row.data()).into_iter().for_each(|it| *it += 1);
            }
        }
        let theirs = ours.iter().map(|row| counts[row.data()]).collect();
        Ok((ours, theirs))
    }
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
        // SQL has no year before 1 or after 9999.
        time if time.is_temporal()
            && (text.starts_with(['+', '-']) || text.starts_with("0000")) =>
        {
            return None;
        }
        DataType::Binary => format!("X'{text}'"),
        DataType::Utf8 | DataType::Timestamp(..) => format!("'{quoted}'"),
        other => format!("CAST('{quoted}' AS {})", apiary_query::sql_type(other)),
    })
}
