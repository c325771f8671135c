//! Operators above a union of scans, done once for each scan so that they can be folded into it.
//!
//! ```sql
//! SELECT s.model, avg(r.rssi) FROM readings r JOIN sensors s USING (sensor)
//! WHERE r.ts >= '2026-07-01 09:37' GROUP BY 1
//! ```
//!
//! ```text
//! AggregateExec: mode=Partial             UnionExec
//!   HashJoinExec                            RunAggregateExec: mode=Partial
//!     ScanExec: table=sensors        =>       ScanExec: table=readings (rollups), yield=[model(sensor), ...]
//!     UnionExec                             RunAggregateExec: mode=Partial
//!       ScanExec: readings (rollups)          ScanExec: table=readings, yield=[model(sensor), ...]
//!       ScanExec: readings
//! ```
//!
//! Every answer from summaries has this form, and its raw rows are most of the work: at a reading a
//! second, the 23 minutes up to ten o'clock are more rows than a month has cells.
//!
//! A union's partitions are those of its inputs, one after another. So an operator that treats each
//! partition by itself has the same partitions, with the same rows, on either side of it.

use std::fmt;
use std::sync::Arc;

use apiary_dialect::limits::GuardExec;
use apiary_dialect::workarounds::ForgetExec;
use apiary_exec::scan::ScanExec;
use datafusion::common::Result;
use datafusion::common::tree_node::TreeNodeRecursion;
use datafusion::execution::{SendableRecordBatchStream, TaskContext};
use datafusion::physical_plan::aggregates::{AggregateExec, AggregateMode};
use datafusion::physical_plan::filter::FilterExec;
use datafusion::physical_plan::joins::{HashJoinExec, PartitionMode};
use datafusion::physical_plan::projection::ProjectionExec;
use datafusion::physical_plan::union::UnionExec;
use datafusion::physical_plan::{
    DisplayAs, DisplayFormatType, ExecutionPlan, InputOrderMode, PlanProperties,
};

use super::{Expr, Plan, with_children};

/// A copy of `operator` for each scan of the union that is its last input; or else only itself.
/// The copies stand for it only once every one of them has been folded into its scan.
pub(super) fn for_each_branch(operator: &Plan) -> Result<Vec<Plan>> {
    let inputs = operator.children();
    if let Some((last, others)) = inputs.split_last()
        && let union = last.downcast_ref::<AsPlannedExec>().map_or(*last, |it| &it.input)
        && let Some(union) = union.downcast_ref::<UnionExec>()
        && union.inputs().iter().all(|branch| branch.is::<ScanExec>())
        && may_treat_partitions_apart(operator)
    {
        let copy = |branch| {
            let inputs = others.iter().copied().chain([branch]).cloned();
            with_children(Arc::clone(operator), inputs.collect())
        };
        return union.inputs().iter().map(copy).collect();
    }
    Ok(vec![Arc::clone(operator)])
}

/// The union of what the copies of `operator` have become.
pub(super) fn in_place_of(operator: &Plan, mut fused: Vec<Plan>) -> Result<Plan> {
    if fused.len() == 1 {
        return Ok(fused.remove(0));
    }
    let (input, properties) = (UnionExec::try_new(fused)?, Arc::clone(operator.properties()));
    Ok(Arc::new(AsPlannedExec { input, properties }))
}

fn may_treat_partitions_apart(operator: &Plan) -> bool {
    let (aggregate, join) =
        (operator.downcast_ref::<AggregateExec>(), operator.downcast_ref::<HashJoinExec>());
    operator.is::<FilterExec>()
        || operator.is::<ProjectionExec>()
        || operator.is::<ForgetExec>()
        || operator.is::<GuardExec>()
        || aggregate.is_some_and(|it| {
            (it.mode(), it.input_order_mode()) == (&AggregateMode::Partial, &InputOrderMode::Linear)
        })
        || join.is_some_and(|it| *it.partition_mode() == PartitionMode::CollectLeft)
}

/// Passes on a union's rows, with what was known of the operator that it replaces. A union forgets
/// that two columns are equal, and a window above may have been planned on the strength of that.
#[derive(Debug)]
struct AsPlannedExec {
    input: Plan,
    properties: Arc<PlanProperties>,
}

impl DisplayAs for AsPlannedExec {
    fn fmt_as(&self, _: DisplayFormatType, f: &mut fmt::Formatter) -> fmt::Result {
        f.write_str(self.name())
    }
}

impl ExecutionPlan for AsPlannedExec {
    fn name(&self) -> &str {
        "AsPlannedExec"
    }

    fn properties(&self) -> &Arc<PlanProperties> {
        &self.properties
    }

    fn children(&self) -> Vec<&Plan> {
        vec![&self.input]
    }

    fn with_new_children(self: Arc<Self>, mut children: Vec<Plan>) -> Result<Plan> {
        let (input, properties) = (children.swap_remove(0), Arc::clone(&self.properties));
        Ok(Arc::new(AsPlannedExec { input, properties }))
    }

    fn apply_expressions(
        &self,
        _: &mut dyn FnMut(&Expr) -> Result<TreeNodeRecursion>,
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
