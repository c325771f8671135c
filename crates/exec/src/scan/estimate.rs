//! Rough sizes, for choosing which side of a join is held in memory.
//!
//! Without counts of distinct values DataFusion expects a join to be as small as its *smaller* side.
//! So it takes `readings JOIN fields` for a hundred rows, and to join that with `sensors` it builds a
//! hash table of every reading. Most joins follow a key, and keep the rows of their larger side; and
//! guessing too large costs a little time, where guessing too small costs the query.

use std::sync::Arc;

use apiary_table::series_copy::SeriesCopy;
use apiary_table::{Bound, ColumnStats, DataFile, Definition, Snapshot};
use arrow::datatypes::{DataType, FieldRef, Schema};
use datafusion::common::stats::Precision;
use datafusion::common::{JoinType, Result, Statistics};
use datafusion::physical_plan::ExecutionPlan;
use datafusion::physical_plan::aggregates::{AggregateExec, AggregateMode};
use datafusion::physical_plan::filter::FilterExec;
use datafusion::physical_plan::joins::{
    CrossJoinExec, HashJoinExec, NestedLoopJoinExec, SortMergeJoinExec,
};
use datafusion::physical_plan::operator_statistics::{
    ExtendedStatistics, StatisticsProvider, StatisticsRegistry, StatisticsResult,
};
use datafusion::physical_plan::statistics::{StatisticsArgs, StatisticsContext};

use super::{ScanExec, Stretches, copy, effort_rows, skipping};

/// One row in this many is taken to pass a filter, or to start a group.
const FILTERED: usize = 4;
const GROUPED: usize = 10;

/// For a source that does not say, such as `generate_series`.
const UNKNOWN_ROWS: usize = 100_000;

/// A file with fewer rows than one for so many of the largest is small.
const LARGE_ONE_IN: u64 = 8;

/// A series column such as the name of a metric is taken to have this many values.
const UNCOUNTED_SERIES_VALUES: u64 = 16;

/// Shuffling so many rows takes as long as it takes 64 tasks to download the index of one copy.
const ROWS_WORTH_AN_INDEX: u64 = 50_000;

const BYTES_PER_STRING: usize = 24;

pub fn registry() -> StatisticsRegistry {
    StatisticsRegistry::with_providers(vec![Arc::new(RulesOfThumb)])
}

/// About how much memory a row of `schema` takes.
pub fn row_bytes(schema: &Schema) -> usize {
    let widths = schema.fields().iter().map(|field| field.data_type().primitive_width());
    widths.map(|width| width.unwrap_or(BYTES_PER_STRING)).sum::<usize>().max(1)
}

/// About the most that the texts among `columns` take in an average row of `file`. The names of series are taken
/// to be short, unless the ledger says otherwise.
pub(super) fn text_bytes(table: &Definition, file: &DataFile, columns: &Schema) -> u64 {
    let texts = columns.fields().iter().filter(|it| {
        it.data_type().primitive_width().is_none() && *it.data_type() != DataType::Boolean
    });
    let bytes = |name: &String| match file.long_values().find(|it| it.0 == name) {
        Some((_, sizes)) => sizes.mean as u64,
        None if table.options.series.contains(name) => 0,
        None => file.unrecorded_value_bytes(),
    };
    texts.map(|it| bytes(it.name())).sum()
}

/// The largest of `files` that has a copy, and that copy. A larger one may still be waiting for its own.
fn largest_copy<'a>(
    files: impl Iterator<Item = &'a DataFile>,
) -> Option<(&'a DataFile, SeriesCopy)> {
    files.fold(None, |largest, file| match &largest {
        Some((other, _)) if other.rows >= file.rows => largest,
        _ => SeriesCopy::of(file).map(|copy| (file, copy)).or(largest),
    })
}

/// About how many values the series column `name` has, going by the largest copy among `files`.
pub fn series_values(snapshot: &Snapshot, files: &[&DataFile], name: &str) -> Option<u64> {
    let table = snapshot.definition();
    table.options.series.iter().find(|it| *it == name)?;
    let (file, copy) = largest_copy(files.iter().copied())?;
    // A copy is in order of the series column that has the most values.
    let most = u64::from(copy.values);
    Some(match file.column_stats(&table.schema, table.schema.index_of(name).ok()?) {
        ColumnStats { min: Some(Bound::Int(least)), max: Some(Bound::Int(greatest)), .. } => {
            most.min(greatest.abs_diff(*least).saturating_add(1))
        }
        _ => most,
    })
}

/// The series column by which the largest copy among the table's recent files is in order.
pub fn stored_by(snapshot: &Snapshot) -> Option<String> {
    Some(largest_copy(snapshot.recent_files().map(|file| &**file))?.1.column)
}

/// About how many buckets of `micros` the rows of `files` fill, if `name` is the time column.
pub fn buckets(
    snapshot: &Snapshot,
    mut files: Vec<&DataFile>,
    name: &str,
    micros: u64,
) -> Option<u64> {
    let table = snapshot.definition();
    table.options.time_column.as_ref().filter(|it| *it == name)?;
    // A few rows of 1970 would make a small file span decades.
    let most_rows = files.iter().map(|file| file.rows).max()?;
    files.retain(|file| file.rows * LARGE_ONE_IN >= most_rows);
    let times: Stretches =
        files.iter().map(|file| skipping::span(table, file)).collect::<Option<_>>()?;
    Some(times.widened(micros as i64).micros() / micros)
}

impl ScanExec {
    /// Whether its filter names series that have so little of each file that tasks which wanted them whole would
    /// spend longer on the indexes of all the copies than on shuffling the rows.
    pub fn is_of_few_rows_a_file(&self) -> bool {
        let most_rows = ROWS_WORTH_AN_INDEX * self.files.len() as u64;
        self.is_of_few_series()
            && (self.shared_by().is_none() || self.rows_of_named_series() < most_rows)
    }

    /// About how many rows of its files are of the series that its filter names.
    pub fn rows_of_named_series(&self) -> u64 {
        let (named, rows) = (copy::NamedSeries::of(&self.selection), effort_rows(&self.files));
        let rows_by = |field: &FieldRef| {
            let name = field.name();
            let hashes = named.hashes(name).filter(|_| self.snapshot().is_some())?;
            // Of any other text, all that is known is that it has fewer values.
            let is_counted = field.data_type().is_integer() || self.shared_by() == Some(name);
            let values = self.series_values(name).filter(|_| is_counted);
            let values = values.unwrap_or(UNCOUNTED_SERIES_VALUES).max(1);
            Some(rows / values * (hashes.len() as u64).min(values))
        };
        self.selection.table_schema.fields().iter().filter_map(rows_by).min().unwrap_or(rows)
    }

    /// About how many values `column` has if it is a series column, or how many buckets of so many microseconds if it is the time.
    pub fn values_of(&self, column: usize, bucket_micros: Option<u64>) -> Option<u64> {
        let (snapshot, name) = (self.snapshot()?, self.columns().field(column).name());
        let Some(micros) = bucket_micros else {
            let named =
                copy::NamedSeries::of(&self.selection).hashes(name).map(|it| it.len() as u64);
            return named.or_else(|| self.series_values(name));
        };
        buckets(snapshot, self.own_entries(snapshot), name, micros)
    }

    fn series_values(&self, name: &str) -> Option<u64> {
        let snapshot = self.snapshot()?;
        // The entries of other old files would have to be fetched.
        let files = match snapshot.has_old_files() {
            true => self.own_entries(snapshot),
            false => snapshot.files().map(|file| &**file).collect(),
        };
        series_values(snapshot, &files, name)
    }

    fn own_entries<'a>(&self, snapshot: &'a Snapshot) -> Vec<&'a DataFile> {
        self.files.iter().filter_map(|file| Some(&**snapshot.file(&file.key)?)).collect()
    }
}

#[derive(Debug)]
struct RulesOfThumb;

impl StatisticsProvider for RulesOfThumb {
    fn compute_statistics(
        &self,
        plan: &dyn ExecutionPlan,
        inputs: &[ExtendedStatistics],
    ) -> Result<StatisticsResult> {
        let count = |it: &Statistics| it.num_rows.get_value().copied().unwrap_or(UNKNOWN_ROWS);
        let inputs: Vec<_> = inputs.iter().map(|input| count(input.base())).collect();
        let rows = match inputs[..] {
            [] => count(&*StatisticsContext::new().compute(plan, &StatisticsArgs::new())?),
            _ => rows(plan, &inputs),
        };
        let (rows, schema) = (rows.min(plan.fetch().unwrap_or(usize::MAX)), plan.schema());
        let statistics = Statistics::new_unknown(&schema)
            .with_num_rows(Precision::Inexact(rows))
            .with_total_byte_size(Precision::Inexact(rows.saturating_mul(row_bytes(&schema))));
        Ok(StatisticsResult::Computed(statistics.into()))
    }
}

fn rows(plan: &dyn ExecutionPlan, inputs: &[usize]) -> usize {
    let all = inputs.iter().copied().fold(0, usize::saturating_add);
    if let Some(aggregate) = plan.downcast_ref::<AggregateExec>() {
        return match aggregate.mode() {
            _ if aggregate.group_expr().is_empty() => 1,
            AggregateMode::Partial => all,
            _ => all.div_ceil(GROUPED),
        };
    }
    let keyed = (plan.downcast_ref::<HashJoinExec>().map(|join| *join.join_type()))
        .or_else(|| plan.downcast_ref::<SortMergeJoinExec>().map(SortMergeJoinExec::join_type));
    let unkeyed = plan.downcast_ref::<NestedLoopJoinExec>().map(|join| *join.join_type());
    match (keyed.or(unkeyed), inputs) {
        (Some(JoinType::LeftSemi | JoinType::LeftAnti | JoinType::LeftMark), &[left, _]) => left,
        (Some(JoinType::RightSemi | JoinType::RightAnti | JoinType::RightMark), &[_, right]) => {
            right
        }
        (_, &[left, right]) if keyed.is_some() => left.max(right),
        (_, &[left, right]) if unkeyed.is_some() || plan.is::<CrossJoinExec>() => {
            left.saturating_mul(right)
        }
        _ if plan.is::<FilterExec>() => all.div_ceil(FILTERED),
        _ => all,
    }
}
