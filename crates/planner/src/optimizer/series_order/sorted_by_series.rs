//! Series order by way of a sort, for rows that no scan yields in that order.

use std::fmt;
use std::sync::Arc;

use datafusion::common::Result;
use datafusion::common::tree_node::{TreeNodeIterator, TreeNodeRecursion};
use datafusion::execution::{SendableRecordBatchStream, TaskContext};
use datafusion::physical_expr::expressions::Column;
use datafusion::physical_expr::{
    Distribution, LexOrdering, OrderingRequirements, PhysicalExpr, PhysicalSortExpr,
};
use datafusion::physical_plan::{
    DisplayAs, DisplayFormatType, ExecutionPlan, InputDistributionRequirements, PlanProperties,
};

use super::{Plan, requirement};

type Expr = Arc<dyn PhysicalExpr>;

/// Has DataFusion deal its input by some keys and sort it by those and a time. It passes the rows on and promises
/// nothing, so that no operator above relies on a series being whole.
#[derive(Debug)]
pub struct SortedBySeriesExec {
    input: Plan,
    keys: Vec<Expr>,
    time: usize,
    properties: Arc<PlanProperties>,
}

impl SortedBySeriesExec {
    pub(super) fn above(input: Plan, keys: Vec<Expr>, time: usize) -> Plan {
        let properties = requirement::properties(&input.schema(), &input);
        Arc::new(Self { input, keys, time, properties })
    }

    /// The number of the time column.
    pub fn time(&self) -> usize {
        self.time
    }
}

impl DisplayAs for SortedBySeriesExec {
    fn fmt_as(&self, _: DisplayFormatType, f: &mut fmt::Formatter) -> fmt::Result {
        f.write_str(self.name())
    }
}

impl ExecutionPlan for SortedBySeriesExec {
    fn name(&self) -> &str {
        "SortedBySeriesExec"
    }

    fn properties(&self) -> &Arc<PlanProperties> {
        &self.properties
    }

    fn children(&self) -> Vec<&Plan> {
        vec![&self.input]
    }

    fn input_distribution_requirements(&self) -> InputDistributionRequirements {
        InputDistributionRequirements::new(vec![Distribution::KeyPartitioned(self.keys.clone())])
    }

    fn required_input_ordering(&self) -> Vec<Option<OrderingRequirements>> {
        let time = Arc::new(Column::new(self.schema().field(self.time).name(), self.time));
        let order = self.keys.iter().cloned().chain([time as Expr]);
        vec![LexOrdering::new(order.map(PhysicalSortExpr::new_default)).map(Into::into)]
    }

    fn with_new_children(self: Arc<Self>, mut children: Vec<Plan>) -> Result<Plan> {
        Ok(Self::above(children.swap_remove(0), self.keys.clone(), self.time))
    }

    fn apply_expressions(
        &self,
        visit: &mut dyn FnMut(&Expr) -> Result<TreeNodeRecursion>,
    ) -> Result<TreeNodeRecursion> {
        self.keys.iter().apply_until_stop(visit)
    }

    fn execute(
        &self,
        partition: usize,
        context: Arc<TaskContext>,
    ) -> Result<SendableRecordBatchStream> {
        self.input.execute(partition, context)
    }
}
