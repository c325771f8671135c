//! ```sql
//! SELECT DISTINCT k FROM (SELECT k, rank() OVER (ORDER BY k) AS n FROM (VALUES (1), (1), (2)) t(k)) WHERE n = 1 LIMIT 5
//! ----
//! 1
//! ```
//!
//! DataFusion 55 fails with an internal error. It tells a `DISTINCT` that is in no order that it may
//! stop at the `LIMIT`, and only then places sorts. If that leaves the rows in some order after all,
//! the operator takes the hint for that of a top-k, which it is not. So it is taken back.

use std::sync::Arc;

use datafusion::common::Result;
use datafusion::common::config::ConfigOptions;
use datafusion::common::tree_node::{Transformed, TransformedResult, TreeNode};
use datafusion::physical_optimizer::PhysicalOptimizerRule;
use datafusion::physical_plan::ExecutionPlan;
use datafusion::physical_plan::aggregates::AggregateExec;

type Plan = Arc<dyn ExecutionPlan>;

/// Must run after the rules that place sorts.
#[derive(Debug)]
pub(crate) struct UnlimitOrderedDistinct;

impl PhysicalOptimizerRule for UnlimitOrderedDistinct {
    fn optimize(&self, plan: Plan, _: &ConfigOptions) -> Result<Plan> {
        let is_misled = |it: &&AggregateExec| {
            it.limit_options().is_some() && !it.is_unordered_unfiltered_group_by_distinct()
        };
        let mend = |operator: Plan| {
            Ok(match operator.downcast_ref::<AggregateExec>().filter(is_misled) {
                Some(it) => Transformed::yes(Arc::new(it.with_new_limit_options(None)) as Plan),
                None => Transformed::no(operator),
            })
        };
        plan.transform_up(mend).data()
    }

    fn name(&self) -> &str {
        "unlimit_ordered_distinct"
    }

    fn schema_check(&self) -> bool {
        true
    }
}
