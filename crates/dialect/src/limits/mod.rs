//! Rules for the operators that DataFusion lets run or grow unchecked.

mod calls;
mod cancellation_check;
mod cost;
pub mod expansion;
mod keyed_sort;
mod loop_join;
pub mod parsing;
mod partition_window;
mod searches;
mod sieve;
mod views;
mod wide_rows;

use std::fmt;
use std::sync::Arc;

use apiary_exec::tree::Walk;
use datafusion::common::Result;
use datafusion::common::config::ConfigOptions;
use datafusion::common::tree_node::{Transformed, TransformedResult, TreeNodeRecursion};
use datafusion::execution::{SendableRecordBatchStream, TaskContext};
use datafusion::physical_expr::window::StandardWindowExpr;
use datafusion::physical_expr::{LexOrdering, PhysicalExpr};
use datafusion::physical_optimizer::PhysicalOptimizerRule;
use datafusion::physical_plan::joins::{CrossJoinExec, HashJoinExec, NestedLoopJoinExec};
use datafusion::physical_plan::recursive_query::RecursiveQueryExec;
use datafusion::physical_plan::stream::RecordBatchStreamAdapter;
use datafusion::physical_plan::windows::{BoundedWindowAggExec, WindowExpr};
use datafusion::physical_plan::{DisplayAs, DisplayFormatType, ExecutionPlan, PlanProperties};
use futures::StreamExt;

pub use self::calls::{LimitCalls, as_limited, limit_constant};
pub use self::cancellation_check::{real_condition, without_cancellation_check};
pub use self::keyed_sort::{MOST_HEAPED_ROWS, counting_keys};
use self::loop_join::LoopJoinExec;
pub use self::partition_window::PartitionWindowAggExec;
pub use self::views::NoViewsInWindows;
pub use self::wide_rows::{fitted_to_wide_rows, take_batches_that_fit, weighing_wide_rows};
use apiary_exec::runtime::meter::Meter;

type Plan = Arc<dyn ExecutionPlan>;

/// The last rule of physical planning.
#[derive(Debug)]
pub struct ApplyLimits;

impl PhysicalOptimizerRule for ApplyLimits {
    fn optimize(&self, plan: Plan, _: &ConfigOptions) -> Result<Plan> {
        let limited = plan.transform_up(|node| {
            // A task can be cancelled, and its thread shared, only when it yields. It does so every
            // so many batches *read*, but these can make millions of batches out of one.
            if node.is::<HashJoinExec>()
                || node.is::<NestedLoopJoinExec>()
                || node.is::<CrossJoinExec>()
                || node.is::<RecursiveQueryExec>()
            {
                let join = LoopJoinExec::in_place_of(cancellation_check::lay_in(node)?);
                return Ok(Transformed::yes(Guard::Yield.on(join)));
            }
            limited_window(&node).map_or_else(|| counting_keys(node), Ok).map(Transformed::yes)
        });
        limited.data()
    }

    fn name(&self) -> &str {
        "restrain"
    }

    fn schema_check(&self) -> bool {
        true
    }
}

/// What to run in place of `operator`, if it is a window of DataFusion's that would grow unchecked.
pub fn limited_window(operator: &Plan) -> Option<Plan> {
    let Some(streaming) = operator.downcast_ref::<BoundedWindowAggExec>() else {
        return PartitionWindowAggExec::in_place_of(operator);
    };
    let can_be_large = |call: &Arc<dyn WindowExpr>| {
        let is_aggregate = !call.as_any().is::<StandardWindowExpr>();
        is_aggregate && call.field().is_ok_and(|it| !it.data_type().is_primitive())
    };
    streaming.window_expr().iter().any(can_be_large).then(|| Guard::Meter.on(Arc::clone(operator)))
}

#[derive(Debug, Clone)]
enum Guard {
    /// Counts each batch towards the task's next yield.
    Yield,
    /// Has a [`Meter`] count the answers that the window below gathers for each batch.
    Meter,
    /// Cuts its batches up for an operator that may make [wide rows](wide_rows) of them.
    Slice,
    /// Notes how wide those are, once they have come to so many bytes.
    Weigh { after_bytes: usize },
    /// Drops [some rows](sieve) that are not among the first so many in an order.
    Sieve { order: LexOrdering, rows: usize },
}

impl Guard {
    fn on(self, input: Plan) -> Plan {
        Arc::new(GuardExec { guard: self, input })
    }
}

/// Passes its input on, as its [`Guard`] allows.
#[derive(Debug)]
pub struct GuardExec {
    guard: Guard,
    input: Plan,
}

impl GuardExec {
    /// Whether all that it does is make its input yield.
    pub fn only_yields(&self) -> bool {
        matches!(self.guard, Guard::Yield)
    }
}

impl DisplayAs for GuardExec {
    fn fmt_as(&self, format: DisplayFormatType, f: &mut fmt::Formatter) -> fmt::Result {
        if format == DisplayFormatType::TreeRender { Ok(()) } else { f.write_str(self.name()) }
    }
}

impl ExecutionPlan for GuardExec {
    fn execute(
        &self,
        partition: usize,
        context: Arc<TaskContext>,
    ) -> Result<SendableRecordBatchStream> {
        let mut input = self.input.execute(partition, Arc::clone(&context))?;
        let batches = match self.guard {
            Guard::Slice => return Ok(wide_rows::slice(input)),
            Guard::Sieve { ref order, rows } => return sieve::sift(input, (order, rows), &context),
            Guard::Weigh { after_bytes } => {
                let batch_rows = context.session_config().batch_size();
                return Ok(wide_rows::note_weights(input, batch_rows, after_bytes));
            }
            // Afterwards, or else 128 joins would take all of the budget before any could read.
            Guard::Yield => (input.then(async |batch| {
                tokio::task::consume_budget().await;
                batch
            }))
            .left_stream(),
            Guard::Meter => {
                let meter = Meter::new(partition, &context);
                (futures::stream::poll_fn(move |task| {
                    meter.reset();
                    meter.during(|| input.poll_next_unpin(task))
                }))
                .right_stream()
            }
        };
        Ok(Box::pin(RecordBatchStreamAdapter::new(self.schema(), batches)))
    }

    fn name(&self) -> &str {
        match self.guard {
            Guard::Yield => "YieldExec",
            Guard::Meter => "MeterExec",
            Guard::Slice => "SliceExec",
            Guard::Weigh { .. } => "WeighExec",
            Guard::Sieve { .. } => "SieveExec",
        }
    }

    fn properties(&self) -> &Arc<PlanProperties> {
        self.input.properties()
    }

    fn children(&self) -> Vec<&Plan> {
        vec![&self.input]
    }

    fn with_new_children(self: Arc<Self>, mut children: Vec<Plan>) -> Result<Plan> {
        Ok(self.guard.clone().on(children.swap_remove(0)))
    }

    fn maintains_input_order(&self) -> Vec<bool> {
        vec![true]
    }

    fn apply_expressions(
        &self,
        _: &mut dyn FnMut(&Arc<dyn PhysicalExpr>) -> Result<TreeNodeRecursion>,
    ) -> Result<TreeNodeRecursion> {
        Ok(TreeNodeRecursion::Continue)
    }
}
