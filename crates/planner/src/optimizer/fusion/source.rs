//! A leaf of a plan that yields vectors which were made elsewhere, such as by a window in another plan.

use std::fmt;
use std::sync::Arc;

use apiary_exec::scan::{VectorStream, as_batches};
use datafusion::common::Result;
use datafusion::common::tree_node::TreeNodeRecursion;
use datafusion::execution::{SendableRecordBatchStream, TaskContext};
use datafusion::physical_plan::{DisplayAs, DisplayFormatType, ExecutionPlan, PlanProperties};

use super::{Expr, Plan};

pub struct VectorSourceExec {
    properties: Arc<PlanProperties>,
    pub(super) partition: Box<dyn Fn(usize) -> Result<VectorStream> + Send + Sync>,
}

impl VectorSourceExec {
    /// One with the columns and partitions of `plan`, whose rows `partition` gives.
    pub fn like(
        plan: &Plan,
        partition: impl Fn(usize) -> Result<VectorStream> + Send + Sync + 'static,
    ) -> Plan {
        Arc::new(Self { properties: Arc::clone(plan.properties()), partition: Box::new(partition) })
    }
}

impl fmt::Debug for VectorSourceExec {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        f.write_str(self.name())
    }
}

impl DisplayAs for VectorSourceExec {
    fn fmt_as(&self, _: DisplayFormatType, f: &mut fmt::Formatter) -> fmt::Result {
        f.write_str(self.name())
    }
}

impl ExecutionPlan for VectorSourceExec {
    fn execute(&self, partition: usize, _: Arc<TaskContext>) -> Result<SendableRecordBatchStream> {
        Ok(as_batches((self.partition)(partition)?, self.schema()))
    }

    fn name(&self) -> &str {
        "VectorSourceExec"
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
        _: &mut dyn FnMut(&Expr) -> Result<TreeNodeRecursion>,
    ) -> Result<TreeNodeRecursion> {
        Ok(TreeNodeRecursion::Continue)
    }
}
