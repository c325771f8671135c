//! Running the same operators on one group of tiles after another.

use std::fmt;
use std::sync::Arc;

use apiary_dialect::time_series::AsOfJoinExec;
use apiary_exec::scan::VectorStream;
use datafusion::common::Result;
use datafusion::common::tree_node::TreeNodeRecursion;
use datafusion::execution::{SendableRecordBatchStream, TaskContext};
use datafusion::physical_expr::PhysicalExpr;
use datafusion::physical_plan::joins::{HashJoinExec, PartitionMode};
use datafusion::physical_plan::stream::RecordBatchStreamAdapter;
use datafusion::physical_plan::{
    DisplayAs, DisplayFormatType, ExecutionPlan, ExecutionPlanProperties, PlanProperties,
};
use futures::{Stream, StreamExt, TryStreamExt, stream};
use parking_lot::Mutex;

use super::Plan;
use super::compute::{vectors_of, yields_vectors};

/// Each partition has the rows of that partition of every input. An input is started only when the one
/// before has ended, and has let go of its memory.
#[derive(Debug)]
pub(super) struct InTurnExec(Vec<Plan>, Vec<Arc<Mutex<Turn>>>);

/// A join keeps its small side for as long as it lives. So the partitions run a copy, which the last of them takes.
#[derive(Debug, Default)]
struct Turn {
    copy: Option<Plan>,
    begun: usize,
}

fn keeps_rows(plan: &Plan) -> bool {
    plan.downcast_ref().is_some_and(AsOfJoinExec::broadcasts)
        || plan.downcast_ref().map(HashJoinExec::partition_mode)
            == Some(&PartitionMode::CollectLeft)
}

impl Turn {
    /// What one more partition is to run of `plan`.
    fn begin(&mut self, plan: Plan) -> Result<Plan> {
        if !keeps_rows(&plan) {
            return Ok(plan);
        }
        let copy = self.copy.take().map_or_else(|| plan.reset_state(), Ok)?;
        self.begun = (self.begun + 1) % copy.output_partitioning().partition_count();
        self.copy = (self.begun > 0).then(|| Arc::clone(&copy));
        Ok(copy)
    }
}

/// The rows of each of `plans` in turn. There must be one, and all must be alike and promise no order.
pub fn in_turn(mut plans: Vec<Plan>) -> Plan {
    if matches!(&plans[..], [only] if !keeps_rows(only)) {
        return plans.remove(0);
    }
    let turns = plans.iter().map(|_| Arc::default()).collect();
    Arc::new(InTurnExec(plans, turns))
}

impl InTurnExec {
    /// The inputs for one partition.
    fn turns(&self) -> impl Stream<Item = Result<Plan>> + use<> {
        let turns = self.0.clone().into_iter().zip(self.1.clone());
        stream::iter(turns).map(|(plan, turn)| turn.lock().begin(plan))
    }

    pub(super) fn yields_vectors(&self) -> bool {
        self.0.iter().all(yields_vectors)
    }

    pub(super) fn execute_as_vectors(
        &self,
        partition: usize,
        context: Arc<TaskContext>,
    ) -> VectorStream {
        let each = move |plan: Result<Plan>| vectors_of(&plan?, partition, Arc::clone(&context));
        self.turns().map(each).try_flatten().boxed()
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
        let each = self.turns().map(move |it| it?.execute(partition, context.clone()));
        Ok(Box::pin(RecordBatchStreamAdapter::new(self.schema(), each.try_flatten())))
    }
}
