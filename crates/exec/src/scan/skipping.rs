//! A guess at how much of its files a scan will skip, made before any footer is read.
//!
//! Ten minutes of one sensor lie in a file of ten million rows, and cost a few thousand to read.
//! Judged by its files alone, such a look-up would queue behind the scans, or wake the swarm.

use std::collections::HashSet;
use std::ops::Range;
use std::sync::Arc;

use apiary_table::{DataFile, Definition};
use arrow::array::{ArrayRef, BooleanArray, Int64Array};
use arrow::compute::cast;
use arrow::datatypes::{Field, SchemaRef};
use datafusion::common::pruning::PruningStatistics;
use datafusion::common::{Column, ScalarValue};
use datafusion::logical_expr::Operator;
use datafusion::physical_expr::expressions::BinaryExpr;
use datafusion::physical_expr::utils::{Guarantee, LiteralGuarantee, collect_columns};
use datafusion::physical_expr::{PhysicalExpr, conjunction, split_conjunction};
use datafusion::physical_optimizer::pruning::PruningPredicateBuilder;

use super::entry::{self, Entry, PAGES, SLICES};
use super::prune::trustworthy;
use super::ranges::InRanges;
use super::{Portions, ScanFile, Stretches};

/// So many neighbouring files are tested together, for lying wholly within the times that are wanted.
const FILES_AT_ONCE: usize = 16;

/// All the times in `file`, by the ledger.
pub fn span(table: &Definition, file: &DataFile) -> Option<Range<i64>> {
    entry::time_stats(table, file)?.span()
}

/// How many rows of `file` have no value in `column`, if the ledger says.
pub fn nulls(table: &Definition, file: &DataFile, column: &str) -> Option<u64> {
    file.column_stats(&table.schema, table.schema.index_of(column).ok()?).null_count
}

/// About how many rows are in the row groups of `file` that `times` touches.
pub fn rows_around(table: &Definition, file: &DataFile, times: &Stretches) -> u64 {
    Entry::of(table, file).rows_around(file.rows, times)
}

/// About how many rows are in the pages of `file` or its copy that have some values of a series `column`, each at its own `times`.
pub fn rows_by_series<'a>(
    table: &Definition,
    file: &DataFile,
    column: &str,
    times: impl Iterator<Item = &'a Stretches> + Clone,
) -> u64 {
    Entry::of(table, file).fewest_rows_by_series(file.rows, column, times)
}

/// The condition of `filter` that gives each value of a series column times of its own, if it has one, and that column.
pub(super) fn times_by_series<'a>(
    table: &Definition,
    filter: Option<&'a Arc<dyn PhysicalExpr>>,
) -> Option<(&'a InRanges, &'a str)> {
    let is_by_series = |columns: &[&str]| {
        matches!(columns, [time, key] if table.options.time_column.as_deref() == Some(time)
            && table.options.series.iter().any(|it| it == key))
    };
    InRanges::among(filter?)
        .find(|(_, columns)| is_by_series(columns))
        .map(|(test, columns)| (test, columns[1]))
}

/// About how many rows of `files` the statistics in their footers will show not to match `filter`,
/// or not to be in their `portions`.
pub fn rows_skipped(
    table: &Definition,
    schema: &SchemaRef,
    files: &[ScanFile],
    filter: Option<&Arc<dyn PhysicalExpr>>,
    portions: Option<&Portions>,
) -> u64 {
    let sorted = Vec::from_iter(files.iter().filter(|file| file.entry.is_sorted));
    let pages_read = series_named(table, filter).unwrap_or(PAGES);
    let in_time = sorted.iter().zip(rows_in_time(table, schema, &sorted, filter, portions));
    let by_series = times_by_series(table, filter);
    let skipped = in_time.map(|(file, read)| {
        let most = by_series.map_or(read, |(test, column)| {
            file.entry.fewest_rows_by_series(
                file.rows,
                column,
                test.times_of_keys_in(file.entry.span()),
            )
        });
        file.rows - most.min(read * pages_read as u64 / PAGES as u64)
    });
    skipped.sum()
}

/// For each of some `sorted` files, about how many rows are in the row groups whose times may be wanted.
pub(super) fn rows_in_time(
    table: &Definition,
    schema: &SchemaRef,
    sorted: &[&ScanFile],
    filter: Option<&Arc<dyn PhysicalExpr>>,
    portions: Option<&Portions>,
) -> Vec<u64> {
    let slices = filter.and_then(|filter| slices_read(table, schema, sorted, filter));
    let slices = slices.into_iter().flatten().chain(std::iter::repeat(SLICES));
    let read = sorted.iter().zip(slices).map(|(file, slices)| {
        let in_range = file.rows * slices as u64 / SLICES as u64;
        let portion = portions.and_then(|portions| portions.by_key.get(&file.key));
        portion.map_or(in_range, |times| in_range.min(file.entry.rows_around(file.rows, times)))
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

/// How many of the slices of each of `files` may have a time that `filter` wants. `None` if all may.
fn slices_read(
    table: &Definition,
    schema: &SchemaRef,
    files: &[&ScanFile],
    filter: &Arc<dyn PhysicalExpr>,
) -> Option<Vec<usize>> {
    let time = schema.field_with_name(table.options.time_column.as_ref()?).ok()?;
    let filter = trustworthy(filter, schema)?;
    let mut tests = split_conjunction(&filter);
    tests.retain(|test| collect_columns(test).iter().any(|it| it.name() == time.name()));
    tests.first()?;
    let pruner = PruningPredicateBuilder::new().with_file_schema(Arc::clone(schema));
    let pruner = pruner.try_build(conjunction(tests.iter().copied().cloned())).ok()?;
    let are_wanted = |slices: &[Option<Range<i64>>]| {
        let firsts = slices.iter().map(|it| Some(it.as_ref()?.start)).collect();
        let lasts = slices.iter().map(|it| Some(it.as_ref()?.end)).collect();
        pruner.prune(&Slices { time, firsts, lasts }).ok()
    };
    let slice = |file: &ScanFile, number: usize| {
        let Range { start, end } = file.entry.span()?;
        let edge = |number| start + (end - start) / SLICES as i64 * number as i64;
        Some(edge(number)..if number + 1 == SLICES { end - 1 } else { edge(number + 1) })
    };
    // Comparisons leave one range of time. If it has both ends of some files, it has all that lies between.
    let is_comparison = |test: &&Arc<dyn PhysicalExpr>| {
        use Operator::{Eq, Gt, GtEq, Lt, LtEq};
        test.downcast_ref::<BinaryExpr>()
            .is_some_and(|it| matches!(it.op(), Eq | Gt | GtEq | Lt | LtEq))
    };
    let is_one_range = tests.iter().all(is_comparison);
    let ends = files.chunks(FILES_AT_ONCE).flat_map(|files| {
        let spans = files.iter().map(|file| file.entry.bounds());
        let (first, last) =
            (spans.clone().map(|it| *it.start()).min(), spans.map(|it| *it.end()).max());
        [first, last].map(|time| time.map(|time| time..time))
    });
    let ends = are_wanted(&Vec::from_iter(ends))?;
    let are_whole = Vec::from_iter(ends.chunks(2).map(|it| is_one_range && it == [true; 2]));
    let is_whole = |number: usize| are_whole[number / FILES_AT_ONCE];

    let others = files.iter().enumerate().filter(|(number, _)| !is_whole(*number));
    let slices = others.flat_map(|(_, file)| (0..SLICES).map(|number| slice(file, number)));
    let slices = are_wanted(&Vec::from_iter(slices))?;
    let mut counts = slices.chunks(SLICES).map(|it| it.iter().filter(|&&is_read| is_read).count());
    (0..files.len()).map(|it| if is_whole(it) { Some(SLICES) } else { counts.next() }).collect()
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
