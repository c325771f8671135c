//! Dropping files, and whole manifests of them, by the statistics in the ledger.

use std::collections::HashSet;
use std::sync::Arc;

use apiary_table::{Bound, ColumnStats, DataFile, Manifest};
use arrow::array::{
    ArrayRef, BooleanArray, Float64Array, Int64Array, StringViewArray, UInt64Array,
};
use arrow::compute::cast;
use arrow::datatypes::{DataType, Schema};
use datafusion::common::pruning::PruningStatistics;
use datafusion::common::{Column, ScalarValue};
use datafusion::physical_expr::PhysicalExpr;
use datafusion::physical_optimizer::pruning::PruningPredicate;
use parking_lot::Mutex;

use super::PinnedTable;

/// Some of a table's rows, of which the ledger has statistics.
pub(super) trait Container {
    fn rows(&self) -> u64;
    fn column_stats(&self, schema: &Schema, index: usize) -> &ColumnStats;
}

impl Container for DataFile {
    fn rows(&self) -> u64 {
        self.rows
    }

    fn column_stats(&self, schema: &Schema, index: usize) -> &ColumnStats {
        DataFile::column_stats(self, schema, index)
    }
}

impl Container for Manifest {
    fn rows(&self) -> u64 {
        Manifest::rows(self)
    }

    fn column_stats(&self, schema: &Schema, index: usize) -> &ColumnStats {
        Manifest::column_stats(self, schema, index)
    }
}

/// Those of `all` that may hold a row which `pruner` lets through.
pub(super) fn keep<'a, T: Container>(
    table: &PinnedTable,
    pruner: Option<&PruningPredicate>,
    all: Vec<&'a T>,
) -> Vec<&'a T> {
    let verdicts = pruner.and_then(|pruner| judge(table, pruner, &all));
    passing(all, verdicts)
}

pub(super) fn judge<T: Container>(
    table: &PinnedTable,
    pruner: &PruningPredicate,
    containers: &[&T],
) -> Option<Vec<bool>> {
    containers.first()?;
    pruner.prune(&LedgerStatistics { table, containers }).ok()
}

fn passing<T>(all: Vec<T>, verdicts: Option<Vec<bool>>) -> Vec<T> {
    match verdicts {
        Some(verdicts) => all.into_iter().zip(verdicts).filter(|it| it.1).map(|it| it.0).collect(),
        None => all,
    }
}

/// What some filters have made of the files of one snapshot. The rewrites of a query ask about the same filter
/// many times, and a table may have tens of thousands of files.
#[derive(Debug, Default)]
pub(super) struct Verdicts(Mutex<Vec<(Judged, Vec<bool>)>>);

/// A filter, and the addresses of the files that it was tried on. Those can differ for one filter, since an old
/// manifest has more statistics once it has been fetched.
type Judged = (Arc<dyn PhysicalExpr>, Vec<usize>);

impl Verdicts {
    const MOST_FILTERS: usize = 16;

    /// Like [`keep`], for files of the snapshot of `table`.
    pub(super) fn keep<'a>(
        &self,
        table: &PinnedTable,
        pruner: Option<&PruningPredicate>,
        all: Vec<&'a DataFile>,
    ) -> Vec<&'a DataFile> {
        let Some(pruner) = pruner else { return all };
        let files = Vec::from_iter(all.iter().map(|&file| std::ptr::from_ref(file).addr()));
        let key = (Arc::clone(pruner.orig_expr()), files);
        let known = self.0.lock().iter().find(|it| it.0 == key).map(|it| it.1.clone());
        let verdicts = known.or_else(|| {
            let (verdicts, mut known) = (judge(table, pruner, &all)?, self.0.lock());
            if known.len() < Self::MOST_FILTERS {
                known.push((key, verdicts.clone()));
            }
            Some(verdicts)
        });
        passing(all, verdicts)
    }
}

/// What the ledger says of each container, in the shape that DataFusion prunes by. NULL is "unknown".
struct LedgerStatistics<'a, T> {
    table: &'a PinnedTable,
    containers: &'a [&'a T],
}

impl<T: Container> LedgerStatistics<'_, T> {
    fn of(&self, column: &Column) -> Option<(&DataType, impl Iterator<Item = &ColumnStats>)> {
        let (index, field) = self.table.schema.column_with_name(column.name())?;
        let stored = &self.table.snapshot.definition().schema;
        Some((
            field.data_type(),
            self.containers.iter().map(move |it| it.column_stats(stored, index)),
        ))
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

impl<T: Container> PruningStatistics for LedgerStatistics<'_, T> {
    fn num_containers(&self) -> usize {
        self.containers.len()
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
        Some(Arc::new(UInt64Array::from_iter_values(self.containers.iter().map(|it| it.rows()))))
    }

    fn contained(&self, _: &Column, _: &HashSet<ScalarValue>) -> Option<BooleanArray> {
        None
    }
}
