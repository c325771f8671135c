//! ```sql
//! SELECT * FROM (SELECT k FROM (VALUES (1), (2), (3)) t(k) ORDER BY k LIMIT 2 OFFSET 1) page ORDER BY k
//! ----
//! 2
//! 3
//! ```
//!
//! DataFusion 55 loses the last row. When it finds that the inner sort can serve for the outer one, it
//! has it keep as many rows as the `LIMIT`, and forgets those that the `OFFSET` skips. So whatever
//! needs an order is not told of one that comes through an `OFFSET`.
//!
//! ```sql
//! SELECT sum(v) FROM (SELECT v FROM (VALUES (1, 10), (2, 20)) t(k, v) ORDER BY k DESC OFFSET 1) rest
//! ----
//! 10
//! ```
//!
//! It also drops a sort whose keys are no longer among the columns when the rows are skipped. So they
//! are skipped before the columns are chosen.

use std::sync::Arc;

use datafusion::common::Result;
use datafusion::common::config::ConfigOptions;
use datafusion::physical_optimizer::PhysicalOptimizerRule;
use datafusion::physical_plan::limit::GlobalLimitExec;
use datafusion::physical_plan::projection::ProjectionExec;
use datafusion::physical_plan::sorts::sort::SortExec;
use datafusion::physical_plan::{ExecutionPlan, replace_children_if_necessary};

use super::ForgetExec;

type Plan = Arc<dyn ExecutionPlan>;

/// Must run before the rules that place sorts.
#[derive(Debug)]
pub(crate) struct ForgetAfterOffset;

impl PhysicalOptimizerRule for ForgetAfterOffset {
    fn optimize(&self, plan: Plan, _: &ConfigOptions) -> Result<Plan> {
        guard(plan, false)
    }

    fn name(&self) -> &str {
        "forget_after_offset"
    }

    fn schema_check(&self) -> bool {
        true
    }
}

fn guard(operator: Plan, is_order_needed: bool) -> Result<Plan> {
    if let Some(offset) = operator.downcast_ref::<GlobalLimitExec>().filter(|it| it.skip() > 0)
        && let Some(columns) = offset.input().downcast_ref::<ProjectionExec>()
    {
        let rows = GlobalLimitExec::new(Arc::clone(columns.input()), offset.skip(), offset.fetch());
        let rows = guard(Arc::new(rows), is_order_needed)?;
        return replace_children_if_necessary(Arc::clone(offset.input()), vec![rows]);
    }
    let needs_order =
        operator.is::<SortExec>() || operator.required_input_ordering().iter().any(Option::is_some);
    let inputs = operator.children().into_iter();
    let inputs = inputs.map(|it| guard(Arc::clone(it), is_order_needed || needs_order));
    let inputs = inputs.collect::<Result<_>>()?;
    let operator = replace_children_if_necessary(operator, inputs)?;
    let skips = operator.downcast_ref::<GlobalLimitExec>().is_some_and(|it| it.skip() > 0);
    Ok(if skips && is_order_needed { ForgetExec::above(operator) } else { operator })
}
