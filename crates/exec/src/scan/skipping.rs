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
use super::ranges::InRanges;
use super::{Portions, Stretches};

/// A sorted file is taken to have this many row groups, each a slice of its span of time, and each
/// of those this many pages in order of series.
const SLICES: usize = 16;
const PAGES: usize = 8;
/// However large a row group is, one series is taken to be in pages of no more rows than this.
const ROWS_AROUND_A_SERIES: u64 = 16 << 10;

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
    let slice = slice_micros(table, file, &span);
    rows_in(file, &span, times.within(&span).widened(slice).within(&span).micros())
}

/// About how many rows are in the pages of `file` that have some series, each at its own `times`.
pub fn rows_by_series<'a>(
    table: &Definition,
    file: &DataFile,
    times: impl Iterator<Item = &'a Stretches>,
) -> u64 {
    let span = span(table, file).filter(|_| file.sorted_layout(table).is_some());
    let Some(span) = span else { return file.rows };
    let slice = slice_micros(table, file, &span);
    let slices: u64 = times.map(|it| it.within(&span).widened(slice).micros() / slice as u64).sum();
    slices * rows_in(file, &span, slice as u64).div_ceil(PAGES as u64).min(ROWS_AROUND_A_SERIES)
}

fn slice_micros(table: &Definition, file: &DataFile, span: &Range<i64>) -> i64 {
    let minutes = file.sorted_layout(table).and_then(|sorted_layout| sorted_layout.slice_minutes);
    minutes.map_or((span.end - span.start) / SLICES as i64, |it| it * 60_000_000).max(1)
}

/// The rows in so many `micros` of the `span` of `file`, if they are spread evenly.
fn rows_in(file: &DataFile, span: &Range<i64>, micros: u64) -> u64 {
    (file.rows as f64 * micros as f64 / (span.end - span.start) as f64).ceil() as u64
}

/// The condition of `filter` that gives each value of a series column times of its own, if it has one.
pub(super) fn times_by_series<'a>(
    table: &Definition,
    filter: Option<&'a Arc<dyn PhysicalExpr>>,
) -> Option<&'a InRanges> {
    let is_by_series = |columns: &[&str]| {
        matches!(columns, [time, key] if table.options.time_column.as_deref() == Some(time)
            && table.options.series.iter().any(|it| it == key))
    };
    InRanges::among(filter?).find(|(_, columns)| is_by_series(columns)).map(|(test, _)| test)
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
    let by_series = times_by_series(table, filter);
    let skipped = in_time.map(|(file, read)| {
        let most = by_series.map_or(read, |it| rows_by_series(table, file, it.times_of_keys()));
        file.rows - most.min(read * pages_read as u64 / PAGES as u64)
    });
    skipped.sum()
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
    let spans = Vec::from_iter(files.iter().map(|file| span(table, file)));
    let edge = |span: &Option<Range<i64>>, slice: usize| {
        let &Range { start, end } = span.as_ref()?;
        Some(if slice == SLICES {
            end - 1
        } else {
            start + (end - start) / SLICES as i64 * slice as i64
        })
    };
    let edges = |shift: usize| {
        spans
            .iter()
            .flat_map(|span| (0..SLICES).map(move |slice| edge(span, slice + shift)))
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
