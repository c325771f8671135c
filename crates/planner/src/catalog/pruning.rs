//! Dropping files, and whole manifests of them, by the statistics in the ledger.

use std::collections::HashSet;
use std::sync::Arc;

use apiary_table::{Bound, ColumnStats, Manifest};
use arrow::array::{
    ArrayRef, BooleanArray, Float64Array, Int64Array, StringViewArray, UInt64Array,
};
use arrow::compute::cast;
use arrow::datatypes::{DataType, Schema};
use datafusion::common::pruning::PruningStatistics;
use datafusion::common::{Column, ScalarValue};
use datafusion::physical_optimizer::pruning::PruningPredicate;

use super::{Candidates, PinnedTable};

/// Some of a table's rows, of which the ledger has statistics.
pub(super) trait Container {
    fn rows(&self) -> u64;
    fn column_stats(&self, schema: &Schema, index: usize) -> &ColumnStats;
}

impl Container for Manifest {
    fn rows(&self) -> u64 {
        Manifest::rows(self)
    }

    fn column_stats(&self, schema: &Schema, index: usize) -> &ColumnStats {
        Manifest::column_stats(self, schema, index)
    }
}

/// Several containers, in some order.
pub(super) trait Containers {
    fn count(&self) -> usize;
    fn rows(&self) -> impl Iterator<Item = u64>;
    fn column_stats(&self, schema: &Schema, index: usize) -> impl Iterator<Item = &ColumnStats>;
}

impl<T: Container> Containers for Vec<&T> {
    fn count(&self) -> usize {
        self.len()
    }

    fn rows(&self) -> impl Iterator<Item = u64> {
        self.iter().map(|it| it.rows())
    }

    fn column_stats(&self, schema: &Schema, index: usize) -> impl Iterator<Item = &ColumnStats> {
        self.iter().map(move |it| it.column_stats(schema, index))
    }
}

impl Containers for Candidates<'_> {
    fn count(&self) -> usize {
        Candidates::count(self)
    }

    fn rows(&self) -> impl Iterator<Item = u64> {
        self.outlines().map(|it| it.rows)
    }

    fn column_stats(&self, _: &Schema, index: usize) -> impl Iterator<Item = &ColumnStats> {
        Candidates::column_stats(self, index)
    }
}

/// Some rows, of which only the times are known.
struct Times {
    column: usize,
    each: Vec<ColumnStats>,
}

impl Containers for Times {
    fn count(&self) -> usize {
        self.each.len()
    }

    fn rows(&self) -> impl Iterator<Item = u64> {
        self.each.iter().map(|_| 1)
    }

    fn column_stats(&self, _: &Schema, index: usize) -> impl Iterator<Item = &ColumnStats> {
        self.each.iter().map(move |it| if index == self.column { it } else { ColumnStats::UNKNOWN })
    }
}

/// Whether `pruner` may let a row through whose time is as `each` says, unless it may for all.
pub(super) fn judge_times(
    table: &PinnedTable,
    pruner: &PruningPredicate,
    each: Vec<ColumnStats>,
) -> Option<Vec<bool>> {
    let time = table.snapshot.definition().options.time_column.as_ref()?;
    judge(table, pruner, &Times { column: table.schema.index_of(time).ok()?, each })
}

/// Those of `all` that may hold a row which `pruner` lets through.
pub(super) fn keep<'a, T: Container>(
    table: &PinnedTable,
    pruner: Option<&PruningPredicate>,
    mut all: Vec<&'a T>,
) -> Vec<&'a T> {
    let mut verdicts = pruner.and_then(|pruner| judge(table, pruner, &all)).into_iter().flatten();
    all.retain(|_| verdicts.next().unwrap_or(true));
    all
}

/// Whether each of `containers` may hold a row which `pruner` lets through, unless all may.
pub(super) fn judge(
    table: &PinnedTable,
    pruner: &PruningPredicate,
    containers: &impl Containers,
) -> Option<Vec<bool>> {
    (containers.count() > 0).then(|| pruner.prune(&LedgerStatistics { table, containers }).ok())?
}

/// What the ledger says of each container, in the shape that DataFusion prunes by. NULL is "unknown".
struct LedgerStatistics<'a, T> {
    table: &'a PinnedTable,
    containers: &'a T,
}

impl<T: Containers> LedgerStatistics<'_, T> {
    fn of(&self, column: &Column) -> Option<(&DataType, impl Iterator<Item = &ColumnStats>)> {
        let (index, field) = self.table.schema.column_with_name(column.name())?;
        let stored = &self.table.snapshot.definition().schema;
        Some((field.data_type(), self.containers.column_stats(stored, index)))
    }

    fn bounds(
        &self,
        column: &Column,
        pick: fn(&ColumnStats) -> &Option<Bound>,
    ) -> Option<ArrayRef> {
        let (data_type, stats) = self.of(column)?;
        let bounds = stats.map(pick);
        if data_type.is_string() {
            let texts = bounds.map(|bound| match bound {
                Some(Bound::Text(text)) => Some(&**text),
                _ => None,
            });
            return Some(Arc::new(StringViewArray::from_iter(texts)));
        }
        if *data_type == DataType::Float64 {
            let floats = bounds.map(|bound| match bound {
                Some(Bound::Float(float)) => Some(*float),
                _ => None,
            });
            return Some(Arc::new(Float64Array::from_iter(floats)));
        }
        let integers = bounds.map(|bound| match bound {
            Some(Bound::Int(integer)) => Some(*integer),
            _ => None,
        });
        let counts_in_integers = data_type.is_integer() || data_type.is_temporal();
        let integers = counts_in_integers.then(|| Int64Array::from_iter(integers))?;
        cast(&integers, data_type).ok()
    }
}

impl<T: Containers> PruningStatistics for LedgerStatistics<'_, T> {
    fn num_containers(&self) -> usize {
        self.containers.count()
    }

    fn min_values(&self, column: &Column) -> Option<ArrayRef> {
        self.bounds(column, |stats| &stats.min)
    }

    fn max_values(&self, column: &Column) -> Option<ArrayRef> {
        self.bounds(column, |stats| &stats.max)
    }

    fn null_counts(&self, column: &Column) -> Option<ArrayRef> {
        Some(Arc::new(UInt64Array::from_iter(self.of(column)?.1.map(|stats| stats.null_count))))
    }

    fn row_counts(&self) -> Option<ArrayRef> {
        Some(Arc::new(UInt64Array::from_iter_values(self.containers.rows())))
    }

    fn contained(&self, _: &Column, _: &HashSet<ScalarValue>) -> Option<BooleanArray> {
        None
    }
}
