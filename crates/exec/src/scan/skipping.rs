//! A guess at how much of its files a scan will skip, made before any footer is read.
//!
//! Ten minutes of one sensor lie in a file of ten million rows, and cost a few thousand to read.
//! Judged by its files alone, such a look-up would queue behind the scans, or wake the swarm.

use std::collections::HashSet;
use std::ops::Range;
use std::sync::Arc;

use apiary_table::{Bound, ColumnStats, DataFile, Definition};
use arrow::array::{ArrayRef, BooleanArray, Int64Array};
use arrow::compute::cast;
use arrow::datatypes::{Field, SchemaRef};
use datafusion::common::pruning::PruningStatistics;
use datafusion::common::{Column, ScalarValue};
use datafusion::physical_expr::PhysicalExpr;
use datafusion::physical_expr::utils::{Guarantee, LiteralGuarantee};
use datafusion::physical_optimizer::pruning::PruningPredicateBuilder;

use super::prune::trustworthy;
use super::{Portions, Stretches};

/// A sorted file is taken to have this many row groups, each a slice of its span of time, and each
/// of those this many pages in order of series.
const SLICES: usize = 16;
const PAGES: usize = 8;

/// All the times in `file`, by the ledger.
pub fn span(table: &Definition, file: &DataFile) -> Option<Range<i64>> {
    let time = table.schema.index_of(table.options.time_column.as_ref()?).ok()?;
    match file.column_stats(&table.schema, time) {
        ColumnStats { min: Some(Bound::Int(first)), max: Some(Bound::Int(last)), .. } => {
            Some(*first..last.checked_add(1)?)
        }
        _ => None,
    }
}

/// How many rows of `file` have no value in `column`, if the ledger says.
pub fn nulls(table: &Definition, file: &DataFile, column: &str) -> Option<u64> {
    file.column_stats(&table.schema, table.schema.index_of(column).ok()?).null_count
}

/// About how many rows are in the row groups of `file` that `times` touches.
pub fn rows_around(table: &Definition, file: &DataFile, times: &Stretches) -> u64 {
    let Some(span) = span(table, file) else { return file.rows };
    let slice_minutes =
        file.sorted_layout(table).and_then(|sorted_layout| sorted_layout.slice_minutes);
    let slice = slice_minutes.map_or((span.end - span.start) / SLICES as i64, |it| it * 60_000_000);
    let touched = times.within(&span).widened(slice.max(1)).within(&span).micros();
    (file.rows as f64 * touched as f64 / (span.end - span.start) as f64).ceil() as u64
}

/// About how many rows of `files` the statistics in their footers will show not to match `filter`,
/// or not to be in their `portions`.
pub fn rows_skipped(
    table: &Definition,
    schema: &SchemaRef,
    files: &[&DataFile],
    filter: Option<&Arc<dyn PhysicalExpr>>,
    portions: Option<&Portions>,
) -> u64 {
    let sorted: Vec<_> =
        files.iter().copied().filter(|file| file.sorted_layout(table).is_some()).collect();
    let pages_read = series_named(table, filter).unwrap_or(PAGES);
    let in_time = sorted.iter().zip(rows_in_time(table, schema, &sorted, filter, portions));
    in_time.map(|(file, read)| file.rows - read * pages_read as u64 / PAGES as u64).sum()
}

/// For each of some `sorted` files, about how many rows are in the row groups whose times may be wanted.
pub(super) fn rows_in_time(
    table: &Definition,
    schema: &SchemaRef,
    sorted: &[&DataFile],
    filter: Option<&Arc<dyn PhysicalExpr>>,
    portions: Option<&Portions>,
) -> Vec<u64> {
    let slices = filter.and_then(|filter| slices_read(table, schema, sorted, filter));
    let slices = slices.unwrap_or(vec![true; sorted.len() * SLICES]);
    let read = sorted.iter().zip(slices.chunks(SLICES)).map(|(file, slices)| {
        let in_range =
            file.rows * slices.iter().filter(|&&is_read| is_read).count() as u64 / SLICES as u64;
        let portion = portions.and_then(|portions| portions.by_key.get(file.key.as_str()));
        portion.map_or(in_range, |times| in_range.min(rows_around(table, file, times)))
    });
    read.collect()
}

/// How many values of some series column `filter` allows, if so few that most pages are skipped.
pub(super) fn series_named(
    table: &Definition,
    filter: Option<&Arc<dyn PhysicalExpr>>,
) -> Option<usize> {
    let counts = filter.into_iter().flat_map(LiteralGuarantee::analyze).filter_map(|known| {
        let is_series =
            known.guarantee == Guarantee::In && table.options.series.contains(&known.column.name);
        is_series.then_some(known.literals.len())
    });
    counts.min().filter(|&count| count < PAGES)
}

fn slices_read(
    table: &Definition,
    schema: &SchemaRef,
    files: &[&DataFile],
    filter: &Arc<dyn PhysicalExpr>,
) -> Option<Vec<bool>> {
    let time = schema.field_with_name(table.options.time_column.as_ref()?).ok()?;
    let edge = |file: &DataFile, slice: usize| {
        let Range { start, end } = span(table, file)?;
        Some(if slice == SLICES {
            end - 1
        } else {
            start + (end - start) / SLICES as i64 * slice as i64
        })
    };
    let edges = |shift: usize| {
        files
            .iter()
            .flat_map(|file| (0..SLICES).map(move |slice| edge(file, slice + shift)))
            .collect()
    };
    let pruner = PruningPredicateBuilder::new().with_file_schema(Arc::clone(schema));
    let pruner = pruner.try_build(trustworthy(filter, schema)?).ok()?;
    pruner.prune(&Slices { time, firsts: edges(0), lasts: edges(1) }).ok()
}

/// Stretches of time, of which nothing else is known.
struct Slices<'a> {
    time: &'a Field,
    firsts: Int64Array,
    lasts: Int64Array,
}

impl Slices<'_> {
    fn if_time(&self, column: &Column, values: &Int64Array) -> Option<ArrayRef> {
        (column.name == *self.time.name()).then(|| cast(values, self.time.data_type()).ok())?
    }
}

impl PruningStatistics for Slices<'_> {
    fn num_containers(&self) -> usize {
        self.firsts.len()
    }

    fn min_values(&self, column: &Column) -> Option<ArrayRef> {
        self.if_time(column, &self.firsts)
    }

    fn max_values(&self, column: &Column) -> Option<ArrayRef> {
        self.if_time(column, &self.lasts)
    }

    fn null_counts(&self, _: &Column) -> Option<ArrayRef> {
        None
    }

    fn row_counts(&self) -> Option<ArrayRef> {
        None
    }

    fn contained(&self, _: &Column, _: &HashSet<ScalarValue>) -> Option<BooleanArray> {
        None
    }
}
