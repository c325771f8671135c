//! Running the same operators on one group of tiles after another.

use std::fmt;
use std::sync::Arc;

use apiary_exec::scan::VectorStream;
use datafusion::common::Result;
use datafusion::common::tree_node::TreeNodeRecursion;
use datafusion::execution::{SendableRecordBatchStream, TaskContext};
use datafusion::physical_expr::PhysicalExpr;
use datafusion::physical_plan::stream::RecordBatchStreamAdapter;
use datafusion::physical_plan::{DisplayAs, DisplayFormatType, ExecutionPlan, PlanProperties};
use futures::{StreamExt, TryStreamExt, stream};

use super::Plan;
use super::compute::{vectors_of, yields_vectors};

/// Each partition has the rows of that partition of every input. An input is started only when the one
/// before has ended, and has let go of its memory.
#[derive(Debug)]
pub(super) struct InTurnExec(Vec<Plan>);

/// The rows of each of `plans` in turn. There must be one, and all must be alike and promise no order.
pub fn in_turn(mut plans: Vec<Plan>) -> Plan {
    if plans.len() == 1 { plans.remove(0) } else { Arc::new(InTurnExec(plans)) }
}

impl InTurnExec {
    pub(super) fn yields_vectors(&self) -> bool {
        self.0.iter().all(yields_vectors)
    }

    pub(super) fn execute_as_vectors(
        &self,
        partition: usize,
        context: Arc<TaskContext>,
    ) -> VectorStream {
        let each = move |plan| vectors_of(&plan, partition, Arc::clone(&context));
        stream::iter(self.0.clone()).map(each).try_flatten().boxed()
    }
}

impl DisplayAs for InTurnExec {
    fn fmt_as(&self, _: DisplayFormatType, f: &mut fmt::Formatter) -> fmt::Result {
        f.write_str(self.name())
    }
}

impl ExecutionPlan for InTurnExec {
    fn name(&self) -> &str {
        "InTurnExec"
    }

    fn properties(&self) -> &Arc<PlanProperties> {
        self.0[0].properties()
    }

    fn children(&self) -> Vec<&Plan> {
        self.0.iter().collect()
    }

    fn with_new_children(self: Arc<Self>, children: Vec<Plan>) -> Result<Plan> {
        Ok(in_turn(children))
    }

    fn apply_expressions(
        &self,
        _: &mut dyn FnMut(&Arc<dyn PhysicalExpr>) -> Result<TreeNodeRecursion>,
    ) -> Result<TreeNodeRecursion> {
        Ok(TreeNodeRecursion::Continue)
    }

    fn execute(
        &self,
        partition: usize,
        context: Arc<TaskContext>,
    ) -> Result<SendableRecordBatchStream> {
        let each =
            stream::iter(self.0.clone()).map(move |it| it.execute(partition, context.clone()));
        Ok(Box::pin(RecordBatchStreamAdapter::new(self.schema(), each.try_flatten())))
    }
}
