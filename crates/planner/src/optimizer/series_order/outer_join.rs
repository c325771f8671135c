//! Making an outer join keep the order of the rows that stream through it.
//!
//! DataFusion's hash join yields those without a match after the others of their batch, unless it
//! is told that they are sorted. It does not ask by what. So [`KeepOrderExec`] says that they are
//! sorted by time, which is true only within each series. Nothing else can be misled: all operators
//! from there up to the one that asked for series order go row by row, and that one promises no order.

use std::fmt;
use std::sync::Arc;

use datafusion::common::Result;
use datafusion::common::tree_node::TreeNodeRecursion;
use datafusion::execution::{SendableRecordBatchStream, TaskContext};
use datafusion::physical_expr::expressions::Column;
use datafusion::physical_expr::{EquivalenceProperties, PhysicalExpr, PhysicalSortExpr};
use datafusion::physical_plan::{DisplayAs, DisplayFormatType, ExecutionPlan, PlanProperties};

use super::Plan;

/// Passes its input on.
#[derive(Debug)]
pub(super) struct KeepOrderExec {
    input: Plan,
    time: usize,
    properties: Arc<PlanProperties>,
}

impl KeepOrderExec {
    pub(super) fn above(input: Plan, time: usize) -> Plan {
        let schema = input.schema();
        let key =
            PhysicalSortExpr::new_default(Arc::new(Column::new(schema.field(time).name(), time)));
        let sorted = EquivalenceProperties::new_with_orderings(schema, [[key]]);
        let properties = Arc::new(input.properties().as_ref().clone().with_eq_properties(sorted));
        Arc::new(Self { input, time, properties })
    }
}

impl DisplayAs for KeepOrderExec {
    fn fmt_as(&self, _: DisplayFormatType, f: &mut fmt::Formatter) -> fmt::Result {
        f.write_str(self.name())
    }
}

impl ExecutionPlan for KeepOrderExec {
    fn name(&self) -> &str {
        "KeepOrderExec"
    }

    fn properties(&self) -> &Arc<PlanProperties> {
        &self.properties
    }

    fn children(&self) -> Vec<&Plan> {
        vec![&self.input]
    }

    fn benefits_from_input_partitioning(&self) -> Vec<bool> {
        vec![false]
    }

    fn with_new_children(self: Arc<Self>, mut children: Vec<Plan>) -> Result<Plan> {
        Ok(Self::above(children.swap_remove(0), self.time))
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
        self.input.execute(partition, context)
    }
}
