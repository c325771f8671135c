//! Not reading a column that a filter only compares with constants.
//!
//! Nearly every query has a range of time, nearly every row group lies wholly inside it, and time is
//! the largest column. If a row group's least and greatest values compare alike with each constant,
//! so do all between, and the filter cannot tell the column from copies of its least value. If the
//! filter also drops the column, nothing else can either. So it is neither fetched nor decoded.

use std::sync::Arc;

use arrow::datatypes::{DataType, Field};
use datafusion::common::tree_node::{Transformed, TransformedResult, TreeNode};
use datafusion::common::{Result, ScalarValue};
use datafusion::config::ConfigOptions;
use datafusion::logical_expr::Operator::{Eq, Gt, GtEq, Lt, LtEq, NotEq};
use datafusion::physical_expr::expressions::{BinaryExpr, Column, Literal};
use datafusion::physical_expr::utils::collect_columns;
use datafusion::physical_expr::{PhysicalExpr, split_conjunction};
use datafusion::physical_optimizer::PhysicalOptimizerRule;
use datafusion::physical_plan::filter::FilterExec;
use datafusion::physical_plan::{ExecutionPlan, replace_children_if_necessary as with_children};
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
        let row_group = [file.metadata().row_group(index)];
        let statistics =
            StatisticsConverter::try_new(self.field.name(), file.schema(), file.parquet_schema());
        let statistics = statistics.ok()?.with_missing_null_counts_as_zero(false);
        let nulls = statistics.row_group_null_counts(row_group).ok()?.iter().next()??;
        let bound = |bounds| {
            let bound = ScalarValue::try_from_array(&bounds, 0).ok()?;
            (!bound.is_null() && bound.data_type() == *self.field.data_type()).then_some(bound)
        };
        let least = bound(statistics.row_group_mins(row_group).ok()?)?;
        let greatest = bound(statistics.row_group_maxes(row_group).ok()?)?;
        let compare_alike = |constant| {
            least.partial_cmp(constant).is_some_and(|it| Some(it) == greatest.partial_cmp(constant))
        };
        (nulls == 0 && self.constants.iter().all(compare_alike)).then_some(least)
    }
}

/// Tells each scan which columns the filter above it only compares. It must come after every rule
/// that moves filters or projections.
#[derive(Debug)]
pub(crate) struct AllowStandIns;

impl PhysicalOptimizerRule for AllowStandIns {
    fn optimize(
        &self,
        plan: Arc<dyn ExecutionPlan>,
        _: &ConfigOptions,
    ) -> Result<Arc<dyn ExecutionPlan>> {
        let rewrite = |operator: Arc<dyn ExecutionPlan>| {
            let Some(scan) = operator.downcast_ref::<FilterExec>().and_then(scan_for) else {
                return Ok(Transformed::no(operator));
            };
            with_children(operator, vec![Arc::new(scan)]).map(Transformed::yes)
        };
        plan.transform_up(rewrite).data()
    }

    fn name(&self) -> &str {
        "AllowStandIns"
    }

    fn schema_check(&self) -> bool {
        true
    }
}

fn scan_for(filter: &FilterExec) -> Option<ScanExec> {
    let scan = filter.input().downcast_ref::<ScanExec>()?;
    let fields = scan.selection.output_schema.fields().iter().enumerate();
    let compared: Vec<_> =
        fields.filter_map(|(index, field)| Compared::by(filter, index, field)).collect();
    (!compared.is_empty()).then(|| {
        let selection = Selection { compared, ..Selection::clone(&scan.selection) };
        let sparing = ScanExec::of(Arc::new(selection), scan.files.clone(), scan.partitions.len());
        ScanExec { rows_skipped: scan.rows_skipped, ..sparing }
    })
}
