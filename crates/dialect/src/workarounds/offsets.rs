//! ```sql
//! SELECT sum(v) FROM (SELECT v FROM (VALUES (1, 10), (2, 20)) t(k, v) ORDER BY k DESC OFFSET 1) rest
//! ----
//! 10
//! ```
//!
//! DataFusion 55 drops a sort whose keys are no longer among the columns when the rows are skipped.
//! So they are skipped before the columns are chosen.

use std::sync::Arc;

use apiary_exec::tree::Walk;
use datafusion::common::Result;
use datafusion::common::config::ConfigOptions;
use datafusion::common::tree_node::{Transformed, TransformedResult};
use datafusion::physical_optimizer::PhysicalOptimizerRule;
use datafusion::physical_plan::limit::GlobalLimitExec;
use datafusion::physical_plan::projection::ProjectionExec;
use datafusion::physical_plan::{ExecutionPlan, replace_children_if_necessary};

type Plan = Arc<dyn ExecutionPlan>;

/// Must run before the rules that place sorts.
#[derive(Debug)]
pub struct SkipBeforeChoosing;

impl PhysicalOptimizerRule for SkipBeforeChoosing {
    fn optimize(&self, plan: Plan, _: &ConfigOptions) -> Result<Plan> {
        plan.transform_down(skip_first).data()
    }

    fn name(&self) -> &str {
        "skip_before_choosing"
    }

    fn schema_check(&self) -> bool {
        true
    }
}

fn skip_first(operator: Plan) -> Result<Transformed<Plan>> {
    if let Some(offset) = operator.downcast_ref::<GlobalLimitExec>().filter(|it| it.skip() > 0)
        && let Some(columns) = offset.input().downcast_ref::<ProjectionExec>()
    {
        let rows = GlobalLimitExec::new(Arc::clone(columns.input()), offset.skip(), offset.fetch());
        let columns = Arc::clone(offset.input());
        return replace_children_if_necessary(columns, vec![Arc::new(rows)]).map(Transformed::yes);
    }
    Ok(Transformed::no(operator))
}
