//! What a file's footer says of its row groups, in the shape that DataFusion prunes by.
//!
//! DataFusion's own version takes a column's position in the table for its position in the file.
//! That is untrue of a rollup, and a file from before a column was added has no such position.

use std::collections::HashSet;
use std::sync::Arc;

use arrow::array::{ArrayRef, BooleanArray, UInt64Array};
use arrow::datatypes::Field;
use datafusion::common::pruning::PruningStatistics;
use datafusion::common::{Column, ScalarValue};
use parquet::arrow::arrow_reader::ArrowReaderMetadata;
use parquet::arrow::arrow_reader::statistics::StatisticsConverter;
use parquet::file::metadata::RowGroupMetaData;

/// The least and greatest of a column's values in one row group, and how many are NULL.
#[derive(Clone)]
pub(super) struct Bounds {
    pub(super) least: ScalarValue,
    pub(super) greatest: ScalarValue,
    pub(super) nulls: u64,
}

impl Bounds {
    /// `None` if the footer does not say, as when every value is NULL or some is NaN.
    pub(super) fn of(field: &Field, file: &ArrowReaderMetadata, index: usize) -> Option<Bounds> {
        let row_group = [file.metadata().row_group(index)];
        let statistics =
            StatisticsConverter::try_new(field.name(), file.schema(), file.parquet_schema());
        let statistics = statistics.ok()?.with_missing_null_counts_as_zero(false);
        let bound = |bounds| {
            let bound = ScalarValue::try_from_array(&bounds, 0).ok()?;
            (!bound.is_null() && bound.data_type() == *field.data_type()).then_some(bound)
        };
        Some(Bounds {
            least: bound(statistics.row_group_mins(row_group).ok()?)?,
            greatest: bound(statistics.row_group_maxes(row_group).ok()?)?,
            nulls: statistics.row_group_null_counts(row_group).ok()?.iter().next()??,
        })
    }
}

/// Some row groups of `file`, by number.
pub(super) struct RowGroups<'a> {
    pub(super) file: &'a ArrowReaderMetadata,
    pub(super) indexes: &'a [usize],
}

impl RowGroups<'_> {
    fn each(&self) -> impl Iterator<Item = &RowGroupMetaData> {
        self.indexes.iter().map(|&index| self.file.metadata().row_group(index))
    }

    fn of(&self, column: &Column) -> Option<StatisticsConverter<'_>> {
        let (fields, leaves) = (self.file.schema(), self.file.parquet_schema());
        let statistics = StatisticsConverter::try_new(column.name(), fields, leaves).ok()?;
        Some(statistics.with_missing_null_counts_as_zero(false))
    }
}

impl PruningStatistics for RowGroups<'_> {
    fn num_containers(&self) -> usize {
        self.indexes.len()
    }

    fn min_values(&self, column: &Column) -> Option<ArrayRef> {
        self.of(column)?.row_group_mins(self.each()).ok()
    }

    fn max_values(&self, column: &Column) -> Option<ArrayRef> {
        self.of(column)?.row_group_maxes(self.each()).ok()
    }

    fn null_counts(&self, column: &Column) -> Option<ArrayRef> {
        Some(Arc::new(self.of(column)?.row_group_null_counts(self.each()).ok()?))
    }

    fn row_counts(&self) -> Option<ArrayRef> {
        Some(Arc::new(UInt64Array::from_iter_values(self.each().map(|it| it.num_rows() as u64))))
    }

    fn contained(&self, _: &Column, _: &HashSet<ScalarValue>) -> Option<BooleanArray> {
        None
    }
}
