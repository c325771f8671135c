//! Joining on inequalities by searching, instead of trying every pair.
//!
//! ```text
//! SELECT ... FROM irrigations i JOIN readings r
//! ON r.field = i.field AND r.ts >= i.ended AND r.ts < i.ended + INTERVAL '3 days'
//!
//! HashJoinExec: on=[field], filter=ts >= ended AND ts < ended + 3 days
//!   becomes
//! IntervalJoinExec: on=[field], bounds=[ts >= ended, ts < ended + 3 days]
//! ```
//!
//! A hash join pairs each reading with every irrigation of its field, and works out both bounds for
//! each pair. With no equality, a nested loop pairs it with all of them. This join works the
//! [bounds](condition) out once for each row, and looks the matches up in an [index](index) of the
//! build side. Rows are stored by series and time, so one search as a rule serves a long run of them.
//!
//! It takes the other join's place just before the plan runs, with the same inputs, partitions and
//! order of output. So no rule that plans or cuts a query has to know of it.

mod build;
mod condition;
mod index;
mod probe;
#[cfg(test)]
mod tests;

use std::fmt;
use std::sync::{Arc, OnceLock};

use apiary_exec::tree::Walk;
use datafusion::common::tree_node::{Transformed, TreeNodeRecursion};
use datafusion::common::{DataFusionError, Result};
use datafusion::execution::{SendableRecordBatchStream, TaskContext};
use datafusion::physical_expr::PhysicalExpr;
use datafusion::physical_plan::metrics::{
    BaselineMetrics, ExecutionPlanMetricsSet, MetricsSet, RecordOutput,
};
use datafusion::physical_plan::stream::RecordBatchStreamAdapter;
use datafusion::physical_plan::{
    DisplayAs, DisplayFormatType, ExecutionPlan, ExecutionPlanProperties, PlanProperties,
    replace_children_if_necessary as with_children,
};
use futures::future::{BoxFuture, Shared};
use futures::{FutureExt, TryFutureExt, TryStreamExt};

use self::build::BuildSide;
use self::condition::Condition;

type Plan = Arc<dyn ExecutionPlan>;
type Building = Shared<BoxFuture<'static, Result<Arc<BuildSide>, Arc<DataFusionError>>>>;

/// `plan`, which is about to run, with interval joins in place of some others, if it has any.
pub fn wherever_it_suits(plan: Plan) -> Result<Option<Plan>> {
    let plan = plan.transform_up(IntervalJoinExec::in_place_of)?;
    Ok(plan.transformed.then_some(plan.data))
}

/// Yields the rows of `join`.
struct IntervalJoinExec {
    join: Plan,
    condition: Arc<Condition>,
    /// The build side, if all partitions have the same one.
    shared: OnceLock<Building>,
    metrics: ExecutionPlanMetricsSet,
}

impl IntervalJoinExec {
    fn in_place_of(join: Plan) -> Result<Transformed<Plan>> {
        let Some(condition) = Condition::of(&join)? else { return Ok(Transformed::no(join)) };
        let (condition, metrics) = (Arc::new(condition), ExecutionPlanMetricsSet::new());
        Ok(Transformed::yes(Arc::new(Self { join, condition, shared: OnceLock::new(), metrics })))
    }

    /// Reads one `partition` of the left input, for so many partitions of the right one to probe.
    fn build(&self, partition: usize, probers: usize, context: &Arc<TaskContext>) -> Building {
        let (left, condition) = (Arc::clone(self.children()[0]), Arc::clone(&self.condition));
        let context = Arc::clone(context);
        let building = async move {
            let rows = left.execute(partition, Arc::clone(&context))?;
            BuildSide::read(rows, &condition, probers, &context).await
        };
        building.map_ok(Arc::new).map_err(Arc::new).boxed().shared()
    }
}

impl fmt::Debug for IntervalJoinExec {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        self.fmt_as(DisplayFormatType::Default, f)
    }
}

impl DisplayAs for IntervalJoinExec {
    fn fmt_as(&self, _: DisplayFormatType, f: &mut fmt::Formatter) -> fmt::Result {
        write!(f, "{}: {}", self.name(), self.condition)
    }
}

impl ExecutionPlan for IntervalJoinExec {
    fn execute(
        &self,
        partition: usize,
        context: Arc<TaskContext>,
    ) -> Result<SendableRecordBatchStream> {
        let right = self.children()[1];
        let building = if self.condition.is_partitioned {
            self.build(partition, 1, &context)
        } else {
            let probers = right.output_partitioning().partition_count();
            self.shared.get_or_init(|| self.build(0, probers, &context)).clone()
        };
        let batch_rows = context.session_config().batch_size();
        let (right, condition) = (right.execute(partition, context)?, Arc::clone(&self.condition));
        let metrics = BaselineMetrics::new(&self.metrics, partition);
        let joined = building
            .map_err(DataFusionError::Shared)
            .map_ok(move |build| probe::join(build, right, condition, batch_rows))
            .try_flatten_stream()
            .map_ok(move |batch| batch.record_output(&metrics));
        Ok(Box::pin(RecordBatchStreamAdapter::new(self.schema(), joined)))
    }

    fn name(&self) -> &str {
        "IntervalJoinExec"
    }

    fn properties(&self) -> &Arc<PlanProperties> {
        self.join.properties()
    }

    fn children(&self) -> Vec<&Plan> {
        self.join.children()
    }

    fn with_new_children(self: Arc<Self>, children: Vec<Plan>) -> Result<Plan> {
        Ok(Self::in_place_of(with_children(Arc::clone(&self.join), children)?)?.data)
    }

    fn metrics(&self) -> Option<MetricsSet> {
        Some(self.metrics.clone_inner())
    }

    fn apply_expressions(
        &self,
        visit: &mut dyn FnMut(&Arc<dyn PhysicalExpr>) -> Result<TreeNodeRecursion>,
    ) -> Result<TreeNodeRecursion> {
        self.join.apply_expressions(visit)
    }
}
