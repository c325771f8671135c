//! Not reading a column that a filter only compares with constants.
//!
//! Nearly every query has a range of time, nearly every row group lies wholly inside it, and time is
//! the largest column. If a row group's least and greatest values compare alike with each constant,
//! so do all between, and the filter cannot tell the column from copies of its least value. If the
//! filter also drops the column, nothing else can either. So it is neither fetched nor decoded.

use std::sync::Arc;

use arrow::datatypes::{DataType, Field};
use datafusion::common::ScalarValue;
use datafusion::logical_expr::Operator::{Eq, Gt, GtEq, Lt, LtEq, NotEq};
use datafusion::physical_expr::expressions::{BinaryExpr, Column, Literal};
use datafusion::physical_expr::utils::collect_columns;
use datafusion::physical_expr::{PhysicalExpr, split_conjunction};
use datafusion::physical_plan::ExecutionPlan;
use datafusion::physical_plan::filter::FilterExec;
use parquet::arrow::arrow_reader::ArrowReaderMetadata;
use parquet::arrow::arrow_reader::statistics::StatisticsConverter;

use super::{ScanExec, Selection};

/// A column of which nothing matters but how it compares with `constants`.
#[derive(Clone, Debug)]
pub(super) struct Compared {
    pub(super) field: Field,
    constants: Vec<ScalarValue>,
}

impl Compared {
    /// The column `index` of the input of `filter`, if it is such a one.
    fn by(filter: &FilterExec, index: usize, field: &Field) -> Option<Compared> {
        let is_time = matches!(field.data_type(), DataType::Timestamp(..) | DataType::Date32);
        let has_true_bounds = is_time || field.data_type().is_signed_integer();
        if !has_true_bounds || filter.projection().as_ref()?.contains(&index) {
            return None;
        }
        let uses_it = |test: &&Arc<dyn PhysicalExpr>| {
            collect_columns(test).iter().any(|column| column.index() == index)
        };
        let constant = |test: &Arc<dyn PhysicalExpr>| {
            let test = test.downcast_ref::<BinaryExpr>()?;
            let compares = matches!(test.op(), Eq | NotEq | Lt | LtEq | Gt | GtEq);
            let constant = test.right().downcast_ref::<Literal>()?.value();
            (compares && test.left().is::<Column>()).then(|| constant.clone())
        };
        let tests = split_conjunction(filter.predicate()).into_iter().filter(uses_it);
        Some(Compared {
            field: field.clone(),
            constants: tests.map(constant).collect::<Option<_>>()?,
        })
    }

    /// A value that may stand in for all of the column's in a row group of `file`.
    pub(super) fn stand_in(&self, file: &ArrowReaderMetadata, index: usize) -> Option<ScalarValue> {
        let (least, greatest) = bounds(&self.field, file, index)?;
        let compare_alike = |constant| {
            least.partial_cmp(constant).is_some_and(|it| Some(it) == greatest.partial_cmp(constant))
        };
        self.constants.iter().all(compare_alike).then_some(least)
    }
}

/// The least and greatest value of `field` in a row group of `file`, unless some are NULL.
pub(super) fn bounds(
    field: &Field,
    file: &ArrowReaderMetadata,
    index: usize,
) -> Option<(ScalarValue, ScalarValue)> {
    let (least, greatest, nulls) = bounds_and_nulls(field, file, index)?;
    (nulls == 0).then_some((least, greatest))
}

/// The least and greatest of those values that are not NULL, and how many are.
pub(super) fn bounds_and_nulls(
    field: &Field,
    file: &ArrowReaderMetadata,
    index: usize,
) -> Option<(ScalarValue, ScalarValue, u64)> {
    let row_group = [file.metadata().row_group(index)];
    let statistics =
        StatisticsConverter::try_new(field.name(), file.schema(), file.parquet_schema());
    let statistics = statistics.ok()?.with_missing_null_counts_as_zero(false);
    let nulls = statistics.row_group_null_counts(row_group).ok()?.iter().next()??;
    let bound = |bounds| {
        let bound = ScalarValue::try_from_array(&bounds, 0).ok()?;
        (!bound.is_null() && bound.data_type() == *field.data_type()).then_some(bound)
    };
    let least = bound(statistics.row_group_mins(row_group).ok()?)?;
    let greatest = bound(statistics.row_group_maxes(row_group).ok()?)?;
    Some((least, greatest, nulls))
}

/// The scan below `filter`, told which columns are only compared, if there are any.
pub(super) fn input_for(filter: &FilterExec) -> Option<Arc<dyn ExecutionPlan>> {
    let scan = filter.input().downcast_ref::<ScanExec>()?;
    let fields = scan.selection.output_schema.fields().iter().enumerate();
    let compared: Vec<_> =
        fields.filter_map(|(index, field)| Compared::by(filter, index, field)).collect();
    (!compared.is_empty())
        .then(|| scan.with_selection(Selection { compared, ..Selection::clone(&scan.selection) }))
}
