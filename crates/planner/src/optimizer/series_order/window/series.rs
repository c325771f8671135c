//! The operator for input in series order.

use std::fmt;
use std::sync::Arc;

use apiary_exec::scan::{Direction, VectorStream, as_batches};
use arrow::datatypes::DataType;
use datafusion::common::tree_node::{TreeNodeIterator, TreeNodeRecursion};
use datafusion::common::{Result, Statistics};
use datafusion::execution::{SendableRecordBatchStream, TaskContext};
use datafusion::physical_expr::expressions::Column;
use datafusion::physical_plan::execution_plan::InvariantLevel;
use datafusion::physical_plan::metrics::{ExecutionPlanMetricsSet, MetricsSet};
use datafusion::physical_plan::statistics::{ChildStats, StatisticsArgs};
use datafusion::physical_plan::{DisplayAs, DisplayFormatType, ExecutionPlan, PlanProperties};

use super::{Boundaries, Expr, Input, Plan, Window, calls_of};
use crate::optimizer::series_order::SortedBySeriesExec;
use crate::optimizer::series_order::requirement::{self, Requirement, Scans, copied_column};

/// Yields the rows of its input with a column for each function, still in series order.
#[derive(Debug)]
pub struct SeriesWindowExec {
    pub(super) window: Arc<Window>,
    pub(super) input: Plan,
    properties: Arc<PlanProperties>,
    metrics: ExecutionPlanMetricsSet,
}

impl SeriesWindowExec {
    /// The same rows as `operator`, if it is a window whose input can be had in series order.
    pub(in crate::optimizer::series_order) fn in_place_of(
        operator: &Plan,
        scans: Scans,
    ) -> Result<Option<Plan>> {
        let Some(input) = calls_of(operator).and(operator.children().pop()) else {
            return Ok(None);
        };
        let columns = 0..input.schema().fields().len();
        for window in columns.filter_map(|time| Window::of(operator, time, Input::InSeriesOrder)) {
            let keys = window.series.iter().filter_map(|key| copied_column(key, input)).collect();
            let requirement = Requirement { keys, time: window.time, direction: window.direction };
            let input = requirement.meet(input, scans)?;
            let ordered = input.map(|input| Self::above(input, Arc::new(window)));
            if let Some(ordered) = ordered.filter(|it| scans.gain_by(it)) {
                return Ok(Some(ordered));
            }
        }
        Ok(None)
    }

    /// The same rows as `operator` by way of a [sort](SortedBySeriesExec), if it is a window that looks only a few
    /// rows or a short time from each row. It `suits` with these key columns and a time column that is never NULL.
    pub fn after_a_sort(operator: &Plan, suits: impl Fn(&[usize], usize) -> bool) -> Option<Plan> {
        let time = calls_of(operator)?.first()?.order_by().first()?;
        let (time, input) =
            (time.expr.downcast_ref::<Column>()?.index(), operator.children().pop()?);
        let window = Arc::new(Window::of(operator, time, Input::InSeriesOrder)?);
        let keys = Vec::from_iter(window.series.iter().filter_map(|key| copied_column(key, input)));
        let looks_near = match super::Reach::of(&window, input) {
            Some(reach) => reach.margin_micros() > 0,
            None => Boundaries::of(&window).is_some_and(|it| it.are_few()),
        };
        let goes_forwards = window.direction == Direction::Forwards;
        (looks_near && goes_forwards && !keys.is_empty() && suits(&keys, time)).then(|| {
            let sorted = SortedBySeriesExec::above(Arc::clone(input), window.series.clone(), time);
            Self::above(sorted, window)
        })
    }

    pub(super) fn above(input: Plan, window: Arc<Window>) -> Plan {
        let (properties, metrics) =
            (requirement::properties(&window.schema, &input), ExecutionPlanMetricsSet::new());
        Arc::new(Self { window, input, properties, metrics })
    }

    pub(in crate::optimizer) fn execute_as_vectors(
        &self,
        partition: usize,
        context: Arc<TaskContext>,
    ) -> Result<VectorStream> {
        self.window.execute(&self.input, partition, context, &self.metrics)
    }

    /// The same rows by way of a sort, which can spill and needs no order of its input.
    pub(in crate::optimizer::series_order) fn with_sort(&self) -> Result<Plan> {
        self.window.after_a_sort(Arc::clone(&self.input), None)
    }

    pub(in crate::optimizer::series_order) fn boundaries(&self) -> Option<Boundaries> {
        // One that begins again in each bucket of time leaves no row unfinished.
        Boundaries::of(&self.window)
            .filter(|it| it.are_few() && self.reach().is_none() || self.halo().is_some())
    }

    pub(in crate::optimizer::series_order) fn running_count(&self) -> Option<Boundaries> {
        Boundaries::of_running_count(&self.window)
    }

    pub(in crate::optimizer::series_order) fn reach(&self) -> Option<super::Reach> {
        super::Reach::of(&self.window, &self.input)
    }

    /// The number of the time column, in its input and in its output.
    pub(in crate::optimizer::series_order) fn time(&self) -> usize {
        self.window.time
    }

    /// The columns that tell its partitions apart, if they are all that does.
    pub(in crate::optimizer) fn series_columns(&self) -> Option<Vec<usize>> {
        self.window.periods.is_empty().then_some(())?;
        self.window.series.iter().map(|key| copied_column(key, &self.input)).collect()
    }

    /// Whether its `column` is a `BIGINT` that never falls within a partition, and is NULL only at the start.
    pub(in crate::optimizer) fn never_falls(&self, column: usize) -> bool {
        let call = column.checked_sub(self.input.schema().fields().len());
        *self.window.schema.field(column).data_type() == DataType::Int64
            && call.is_some_and(|call| self.window.calls[call].never_falls(&self.input))
    }

    /// Its rows stay in order only within each of its own series.
    pub(in crate::optimizer::series_order) fn meets(&self, requirement: &Requirement) -> bool {
        let Window { series, time, direction, .. } = &*self.window;
        let is_among_keys =
            |key| copied_column(key, &self.input).is_some_and(|it| requirement.keys.contains(&it));
        (requirement.time, requirement.direction) == (*time, *direction)
            && series.iter().all(is_among_keys)
    }
}

impl DisplayAs for SeriesWindowExec {
    fn fmt_as(&self, _: DisplayFormatType, f: &mut fmt::Formatter) -> fmt::Result {
        write!(f, "{}: {}", self.name(), self.window)
    }
}

impl ExecutionPlan for SeriesWindowExec {
    fn execute(
        &self,
        partition: usize,
        context: Arc<TaskContext>,
    ) -> Result<SendableRecordBatchStream> {
        Ok(as_batches(self.execute_as_vectors(partition, context)?, self.schema()))
    }

    fn name(&self) -> &str {
        "SeriesWindowExec"
    }

    fn properties(&self) -> &Arc<PlanProperties> {
        &self.properties
    }

    fn check_invariants(&self, _: InvariantLevel) -> Result<()> {
        requirement::check_is_still_met(&self.input)
    }

    fn children(&self) -> Vec<&Plan> {
        vec![&self.input]
    }

    fn benefits_from_input_partitioning(&self) -> Vec<bool> {
        vec![false]
    }

    fn with_new_children(self: Arc<Self>, mut children: Vec<Plan>) -> Result<Plan> {
        Ok(Self::above(children.swap_remove(0), Arc::clone(&self.window)))
    }

    fn apply_expressions(
        &self,
        visit: &mut dyn FnMut(&Expr) -> Result<TreeNodeRecursion>,
    ) -> Result<TreeNodeRecursion> {
        let calls = self.window.originals.iter().map(|call| call.all_expressions());
        let all = calls.flat_map(|it| [it.args, it.partition_by_exprs, it.order_by_exprs]);
        all.flatten().apply_until_stop(|expr| visit(&expr))
    }

    fn metrics(&self) -> Option<MetricsSet> {
        Some(self.metrics.clone_inner())
    }

    fn child_stats_requests(&self, partition: Option<usize>) -> Vec<ChildStats> {
        vec![ChildStats::At(partition)]
    }

    fn statistics_from_inputs(
        &self,
        inputs: &[Arc<Statistics>],
        _: &StatisticsArgs,
    ) -> Result<Arc<Statistics>> {
        Ok(Arc::new(Statistics::new_unknown(&self.schema()).with_num_rows(inputs[0].num_rows)))
    }
}
