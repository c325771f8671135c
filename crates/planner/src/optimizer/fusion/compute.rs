//! Runs and dictionaries from one operator to the next.
//!
//! ```sql
//! SELECT sensor, count(*) FROM (SELECT *, lag(tips) OVER (PARTITION BY sensor ORDER BY ts) AS before FROM readings)
//! WHERE tips < before GROUP BY 1
//! ```
//!
//! ```text
//! AggregateExec: mode=Partial           RunAggregateExec: mode=Partial
//!   ProjectionExec                        ComputeExec: keep=[tips < lag(tips)], yield=[sensor]
//!     FilterExec                    =>      SeriesWindowExec
//!       SeriesWindowExec                      ScanExec
//!         ScanExec
//! ```
//!
//! DataFusion's operators pass on arrays, in which a sensor's name is spelt out for each row. Ours can
//! also pass on [`Vectors`], and [`ComputeExec`] is the filters, projections and look-ups between two of them.

use std::fmt;
use std::sync::Arc;

use apiary_dialect::time_series::AsOfJoinExec;
use apiary_exec::scan::{Calculator, Computation, ScanExec, VectorStream, Vectors, coalesced};
use datafusion::common::Result;
use datafusion::common::tree_node::{TreeNodeIterator, TreeNodeRecursion};
use datafusion::execution::{SendableRecordBatchStream, TaskContext};
use datafusion::physical_plan::metrics::{BaselineMetrics, ExecutionPlanMetricsSet, MetricsSet};
use datafusion::physical_plan::stream::RecordBatchStreamAdapter;
use datafusion::physical_plan::{DisplayAs, DisplayFormatType, ExecutionPlan, PlanProperties};
use futures::future::ready;
use futures::{StreamExt, TryStreamExt};

use super::aggregate::islands::IslandAggregateExec;
use super::distinct::DistinctExec;
use super::in_turn::InTurnExec;
use super::{Expr, Plan, VectorSourceExec};
use crate::optimizer::series_order::{SeriesAggregateExec, SeriesWindowExec};

/// Whether [`vectors_of`] gets more from `plan` than its arrays.
pub(super) fn yields_vectors(plan: &Plan) -> bool {
    plan.is::<ScanExec>()
        || plan.is::<VectorSourceExec>()
        || plan.is::<ComputeExec>()
        || plan.downcast_ref().is_some_and(InTurnExec::yields_vectors)
        || plan.is::<SeriesWindowExec>()
        || plan.is::<SeriesAggregateExec>()
        || plan.is::<IslandAggregateExec>()
        || plan.is::<DistinctExec>()
        || plan.is::<AsOfJoinExec>()
}

/// Runs one partition of any `plan`.
pub fn vectors_of(
    plan: &Plan,
    partition: usize,
    context: Arc<TaskContext>,
) -> Result<VectorStream> {
    if let Some(scan) = plan.downcast_ref::<ScanExec>() {
        return scan.execute_as_vectors(partition, &context);
    }
    let batches = if let Some(compute) = plan.downcast_ref::<ComputeExec>() {
        compute.execute_as_vectors(partition, context)?
    } else if let Some(source) = plan.downcast_ref::<VectorSourceExec>() {
        (source.partition)(partition)?
    } else if let Some(turns) = plan.downcast_ref::<InTurnExec>() {
        turns.execute_as_vectors(partition, context)
    } else if let Some(window) = plan.downcast_ref::<SeriesWindowExec>() {
        window.execute_as_vectors(partition, context)?
    } else if let Some(aggregate) = plan.downcast_ref::<SeriesAggregateExec>() {
        aggregate.execute_as_vectors(partition, context)?
    } else if let Some(aggregate) = plan.downcast_ref::<IslandAggregateExec>() {
        aggregate.execute_as_vectors(partition, context)?
    } else if let Some(distinct) = plan.downcast_ref::<DistinctExec>() {
        distinct.execute_as_vectors(partition, context)?
    } else if let Some(join) = plan.downcast_ref::<AsOfJoinExec>() {
        join.execute_as_vectors(partition, context, vectors_of)?
    } else {
        plan.execute(partition, context)?.map_ok(Vectors::from).boxed()
    };
    Ok(batches.try_filter(|batch| ready(batch.rows > 0)).boxed())
}

/// Has the partitions, rows and order of the operators that it replaces.
#[derive(Debug)]
pub(super) struct ComputeExec {
    pub(super) input: Plan,
    pub(super) computation: Computation,
    properties: Arc<PlanProperties>,
    metrics: ExecutionPlanMetricsSet,
}

impl ComputeExec {
    pub(super) fn above(input: Plan, computation: Computation, like: &Arc<PlanProperties>) -> Plan {
        let (properties, metrics) = (Arc::clone(like), ExecutionPlanMetricsSet::new());
        Arc::new(ComputeExec { input, computation, properties, metrics })
    }

    fn execute_as_vectors(
        &self,
        partition: usize,
        context: Arc<TaskContext>,
    ) -> Result<VectorStream> {
        let mut calculator = Calculator::new(&self.computation, &self.input.schema())?;
        let metrics = BaselineMetrics::new(&self.metrics, partition);
        let batches = vectors_of(&self.input, partition, context)?.try_filter_map(move |batch| {
            let _timer = metrics.elapsed_compute().timer();
            let output = calculator.apply(&batch).inspect(|it| metrics.record_output(it.rows));
            ready(output.map(|it| (it.rows > 0).then_some(it)))
        });
        Ok(batches.boxed())
    }
}

impl DisplayAs for ComputeExec {
    fn fmt_as(&self, _: DisplayFormatType, f: &mut fmt::Formatter) -> fmt::Result {
        let list = |all: &[Expr]| Vec::from_iter(all.iter().map(Expr::to_string)).join(", ");
        let Computation { conditions, outputs, .. } = &self.computation;
        write!(f, "{}: keep=[{}], yield=[{}]", self.name(), list(conditions), list(outputs))
    }
}

impl ExecutionPlan for ComputeExec {
    fn execute(
        &self,
        partition: usize,
        context: Arc<TaskContext>,
    ) -> Result<SendableRecordBatchStream> {
        let (schema, batch_rows) = (self.schema(), context.session_config().batch_size());
        let vectors = self.execute_as_vectors(partition, context)?;
        let batches = vectors.map(move |vectors| vectors?.to_batch(&schema));
        let batches = match self.computation.conditions.is_empty() {
            true => batches.boxed(),
            false => coalesced(batches, self.schema(), batch_rows).boxed(),
        };
        Ok(Box::pin(RecordBatchStreamAdapter::new(self.schema(), batches)))
    }

    fn name(&self) -> &str {
        "ComputeExec"
    }

    fn properties(&self) -> &Arc<PlanProperties> {
        &self.properties
    }

    fn children(&self) -> Vec<&Plan> {
        vec![&self.input]
    }

    fn with_new_children(self: Arc<Self>, mut children: Vec<Plan>) -> Result<Plan> {
        Ok(Self::above(children.swap_remove(0), self.computation.clone(), &self.properties))
    }

    fn metrics(&self) -> Option<MetricsSet> {
        Some(self.metrics.clone_inner())
    }

    fn apply_expressions(
        &self,
        visit: &mut dyn FnMut(&Expr) -> Result<TreeNodeRecursion>,
    ) -> Result<TreeNodeRecursion> {
        let Computation { conditions, outputs, .. } = &self.computation;
        conditions.iter().chain(outputs).apply_until_stop(visit)
    }
}
