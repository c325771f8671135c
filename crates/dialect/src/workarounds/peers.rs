//! ```sql
//! SELECT min(n) FROM (
//!     SELECT count(*) OVER (ORDER BY nullif(v, v) RANGE BETWEEN 2 PRECEDING AND 1 PRECEDING) AS n
//!     FROM range(20000) t(v))
//! ----
//! 20000
//! ```
//!
//! DataFusion 55 counts only the first batch. Its streaming window operator assumes that a `RANGE`
//! frame which ends at `n PRECEDING` ends before the current row, and so answers at once. But an offset
//! does not move a key that is NULL, NaN, infinite or a very large float. The frame of such a row
//! holds all of its peers, including those in batches that have yet to come.
//!
//! Where the key can have such a value, the operator that reads its whole input first is used instead.

use std::sync::Arc;

use apiary_exec::tree::Walk;
use arrow::datatypes::Schema;
use datafusion::common::Result;
use datafusion::common::config::ConfigOptions;
use datafusion::common::tree_node::{Transformed, TransformedResult};
use datafusion::logical_expr::{WindowFrameBound, WindowFrameUnits};
use datafusion::physical_optimizer::PhysicalOptimizerRule;
use datafusion::physical_plan::ExecutionPlan;
use datafusion::physical_plan::windows::{BoundedWindowAggExec, WindowAggExec, WindowExpr};

type Plan = Arc<dyn ExecutionPlan>;

/// Must run after DataFusion's rules, which choose the operator anew and may reverse a frame.
#[derive(Debug)]
pub struct WaitForPeers;

impl PhysicalOptimizerRule for WaitForPeers {
    fn optimize(&self, plan: Plan, _: &ConfigOptions) -> Result<Plan> {
        let replace = |operator: Plan| {
            let Some(window) = operator.downcast_ref::<BoundedWindowAggExec>() else {
                return Ok(Transformed::no(operator));
            };
            let (calls, input) = (window.window_expr(), window.input());
            if !calls.iter().any(|call| may_answer_early(call.as_ref(), &input.schema())) {
                return Ok(Transformed::no(operator));
            }
            // Both operators need the same order of an input that is finite, as all of ours are.
            let is_partitioned = !window.partition_keys().is_empty();
            let whole = WindowAggExec::try_new(calls.to_vec(), Arc::clone(input), is_partitioned)?;
            Ok(Transformed::yes(Arc::new(whole) as Plan))
        };
        plan.transform_up(replace).data()
    }

    fn name(&self) -> &str {
        "wait_for_peers"
    }

    fn schema_check(&self) -> bool {
        true
    }
}

fn may_answer_early(call: &dyn WindowExpr, input: &Schema) -> bool {
    let frame = call.get_window_frame();
    frame.units == WindowFrameUnits::Range
        && matches!(frame.end_bound, WindowFrameBound::Preceding(_))
        && call.order_by().iter().any(|key| {
            let field = key.expr.return_field(input).ok();
            field.is_none_or(|it| it.is_nullable() || it.data_type().is_floating())
        })
}
