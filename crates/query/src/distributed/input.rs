//! The leaf through which a task's plan gets rows that come from outside it.

use std::fmt;
use std::sync::Arc;

use datafusion::common::Result;
use datafusion::common::tree_node::TreeNodeRecursion;
use datafusion::execution::{SendableRecordBatchStream, TaskContext};
use datafusion::physical_expr::PhysicalExpr;
use datafusion::physical_plan::{
    DisplayAs, DisplayFormatType, ExecutionPlan, Partitioning, PlanProperties,
};

use super::Plan;

type Execute = dyn Fn(usize, &TaskContext) -> Result<SendableRecordBatchStream> + Send + Sync;

/// A leaf that stands where a mark stood, and keeps the promises that the mark made.
pub(super) struct InputExec {
    properties: Arc<PlanProperties>,
    execute: Box<Execute>,
}

impl InputExec {
    pub(super) fn like(
        mark: &Plan,
        partitions: usize,
        execute: impl Fn(usize, &TaskContext) -> Result<SendableRecordBatchStream>
        + Send
        + Sync
        + 'static,
    ) -> Plan {
        let mut properties = mark.properties().as_ref().clone();
        if properties.partitioning.partition_count() != partitions {
            properties =
                properties.with_partitioning(Partitioning::UnknownPartitioning(partitions));
        }
        Arc::new(Self { properties: Arc::new(properties), execute: Box::new(execute) })
    }
}

impl fmt::Debug for InputExec {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        f.write_str(self.name())
    }
}

impl DisplayAs for InputExec {
    fn fmt_as(&self, _: DisplayFormatType, f: &mut fmt::Formatter) -> fmt::Result {
        f.write_str(self.name())
    }
}

impl ExecutionPlan for InputExec {
    fn name(&self) -> &str {
        "InputExec"
    }

    fn properties(&self) -> &Arc<PlanProperties> {
        &self.properties
    }

    fn children(&self) -> Vec<&Plan> {
        Vec::new()
    }

    fn with_new_children(self: Arc<Self>, _: Vec<Plan>) -> Result<Plan> {
        Ok(self)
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
        (self.execute)(partition, &context)
    }
}
