//! A guess at how much of its files a scan will skip, made before any footer is read.
//!
//! Ten minutes of one sensor lie in a file of ten million rows, and cost a few thousand to read.
//! Judged by its files alone, such a look-up would queue behind the scans, or wake the swarm.

use std::collections::HashSet;
use std::sync::Arc;

use apiary_table::{Bound, DataFile, Definition};
use arrow::array::{ArrayRef, BooleanArray, Int64Array};
use arrow::compute::cast;
use arrow::datatypes::{Field, SchemaRef};
use datafusion::common::pruning::PruningStatistics;
use datafusion::common::{Column, ScalarValue};
use datafusion::physical_expr::PhysicalExpr;
use datafusion::physical_expr::utils::{Guarantee, LiteralGuarantee};
use datafusion::physical_optimizer::pruning::PruningPredicateBuilder;

use super::prune::trustworthy;

/// A sorted file is taken to have this many row groups, each a slice of its span of time, and each
/// of those this many pages in order of series.
const SLICES: usize = 16;
const PAGES: usize = 8;

/// About how many rows of `files` the statistics in their footers will show not to match `filter`.
pub(crate) fn rows_skipped(
    table: &Definition,
    schema: &SchemaRef,
    files: &[&DataFile],
    filter: &Arc<dyn PhysicalExpr>,
) -> u64 {
    let sorted: Vec<_> =
        files.iter().copied().filter(|file| file.shelved(table).is_some()).collect();
    let series_named = LiteralGuarantee::analyze(filter).into_iter().filter_map(|known| {
        let is_series =
            known.guarantee == Guarantee::In && table.options.series.contains(&known.column.name);
        is_series.then_some(known.literals.len())
    });
    let pages_read = series_named.min().unwrap_or(PAGES).min(PAGES);
    let slices =
        slices_read(table, schema, &sorted, filter).unwrap_or(vec![true; sorted.len() * SLICES]);
    let skipped = sorted.iter().zip(slices.chunks(SLICES)).map(|(file, slices)| {
        let read = slices.iter().filter(|&&is_read| is_read).count() * pages_read;
        file.rows - file.rows * read as u64 / (SLICES * PAGES) as u64
    });
    skipped.sum()
}

fn slices_read(
    table: &Definition,
    schema: &SchemaRef,
    files: &[&DataFile],
    filter: &Arc<dyn PhysicalExpr>,
) -> Option<Vec<bool>> {
    let (index, time) = schema.column_with_name(table.options.time_column.as_ref()?)?;
    let edge = |file: &DataFile, slice: usize| {
        let stats = file.column_stats(&table.schema, index);
        let (Some(Bound::Int(first)), Some(Bound::Int(last))) = (&stats.min, &stats.max) else {
            return None;
        };
        Some(if slice == SLICES {
            *last
        } else {
            first + (last - first) / SLICES as i64 * slice as i64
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
