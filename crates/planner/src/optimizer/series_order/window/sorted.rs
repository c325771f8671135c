//! The same functions for rows that had to be sorted after all.
//!
//! ```sql
//! SELECT hour, lag(mean) OVER (PARTITION BY field ORDER BY hour) FROM hourly
//! ```
//!
//! ```text
//! BoundedWindowAggExec: lag(mean)       =>      SortedWindowExec: lag(mean)
//!   SortExec: [field, hour]                       SortExec: [field, hour]
//! ```
//!
//! DataFusion's operator makes a `ScalarValue` of each answer, which costs more than the sort does.
//! To ours, sorted rows are a single series in which every key of `PARTITION BY` is a period.

use std::fmt;
use std::sync::Arc;

use apiary_exec::runtime::rewrites::{Rewrite, Rewrites};
use apiary_exec::scan::as_batches;
use apiary_exec::tree::Walk;
use datafusion::common::config::ConfigOptions;
use datafusion::common::tree_node::{Transformed, TreeNodeRecursion};
use datafusion::common::{Result, internal_datafusion_err};
use datafusion::execution::{SendableRecordBatchStream, TaskContext};
use datafusion::physical_expr::OrderingRequirements;
use datafusion::physical_expr::expressions::Column;
use datafusion::physical_optimizer::PhysicalOptimizerRule;
use datafusion::physical_plan::metrics::{ExecutionPlanMetricsSet, MetricsSet};
use datafusion::physical_plan::windows::BoundedWindowAggExec;
use datafusion::physical_plan::{
    DisplayAs, DisplayFormatType, ExecutionPlan, InputDistributionRequirements, InputOrderMode,
    PlanProperties, replace_children_if_necessary as with_children,
};

use super::{Expr, Input, Plan, Window, calls_of};

/// Must run after DataFusion's rules, which know only their own windows.
#[derive(Debug)]
pub struct EvaluateSortedWindows;

impl PhysicalOptimizerRule for EvaluateSortedWindows {
    fn optimize(&self, plan: Plan, options: &ConfigOptions) -> Result<Plan> {
        let replace = |operator: Plan| {
            Ok(SortedWindowExec::in_place_of(&operator)
                .map_or(Transformed::no(operator), Transformed::yes))
        };
        let replaced = Rewrites::of(options).apply(Rewrite::SortedWindows, || {
            let replaced = Arc::clone(&plan).transform_up(replace)?;
            Ok(replaced.transformed.then_some(replaced.data))
        })?;
        Ok(replaced.unwrap_or(plan))
    }

    fn name(&self) -> &str {
        "evaluate_sorted_windows"
    }

    fn schema_check(&self) -> bool {
        true
    }
}

/// Has the same input, needs and output as its `original`.
#[derive(Debug)]
pub struct SortedWindowExec {
    pub original: Plan,
    window: Arc<Window>,
    metrics: ExecutionPlanMetricsSet,
}

impl SortedWindowExec {
    /// `None` unless `operator` is a window in order of a time, and all that it asks for is supported.
    pub(super) fn in_place_of(operator: &Plan) -> Option<Plan> {
        let is_sorted = |it: &BoundedWindowAggExec| it.input_order_mode == InputOrderMode::Sorted;
        let calls = calls_of(operator).filter(|_| operator.downcast_ref().is_none_or(is_sorted))?;
        let first = calls.first()?.order_by().first()?;
        let time = first.expr.downcast_ref().map(Column::index)?;
        let input = Input::Sorted { nulls_first: first.options.nulls_first };
        let window = Arc::new(Window::of(operator, time, input)?);
        let metrics = ExecutionPlanMetricsSet::new();
        Some(Arc::new(Self { original: Arc::clone(operator), window, metrics }))
    }
}

impl DisplayAs for SortedWindowExec {
    fn fmt_as(&self, _: DisplayFormatType, f: &mut fmt::Formatter) -> fmt::Result {
        write!(f, "{}: {}", self.name(), self.window)
    }
}

impl ExecutionPlan for SortedWindowExec {
    fn execute(
        &self,
        partition: usize,
        context: Arc<TaskContext>,
    ) -> Result<SendableRecordBatchStream> {
        let rows = self.window.execute(self.children()[0], partition, context, &self.metrics)?;
        Ok(as_batches(rows, self.schema()))
    }

    fn name(&self) -> &str {
        "SortedWindowExec"
    }

    fn properties(&self) -> &Arc<PlanProperties> {
        self.original.properties()
    }

    fn children(&self) -> Vec<&Plan> {
        self.original.children()
    }

    fn required_input_ordering(&self) -> Vec<Option<OrderingRequirements>> {
        self.original.required_input_ordering()
    }

    fn input_distribution_requirements(&self) -> InputDistributionRequirements {
        self.original.input_distribution_requirements()
    }

    fn maintains_input_order(&self) -> Vec<bool> {
        vec![true]
    }

    fn with_new_children(self: Arc<Self>, children: Vec<Plan>) -> Result<Plan> {
        let original = with_children(Arc::clone(&self.original), children)?;
        Self::in_place_of(&original).ok_or_else(|| internal_datafusion_err!("a window has changed"))
    }

    fn apply_expressions(
        &self,
        visit: &mut dyn FnMut(&Expr) -> Result<TreeNodeRecursion>,
    ) -> Result<TreeNodeRecursion> {
        self.original.apply_expressions(visit)
    }

    fn metrics(&self) -> Option<MetricsSet> {
        Some(self.metrics.clone_inner())
    }
}
