//! A guard against a bug in DataFusion 55's rule that places sorts.
//!
//! ```sql
//! SELECT k, count(*) OVER (PARTITION BY k), count(*) OVER ()
//! FROM (SELECT value % 3 AS k FROM range(30) WHERE value % 10 > 0) t ORDER BY k LIMIT 1
//! ----
//! 0 9 27
//! ```
//!
//! Where an operator needs all rows in one stream, it finds out late that these could come in the order that a
//! sort further up wants. It drops that sort, and either loses its `LIMIT` or applies it before the operator.
//! So such a sort is told nothing about the order of its input.

use std::sync::Arc;

use datafusion::common::Result;
use datafusion::common::config::ConfigOptions;
use datafusion::common::tree_node::{Transformed, TransformedResult, TreeNode};
use datafusion::physical_optimizer::PhysicalOptimizerRule;
use datafusion::physical_plan::sorts::sort::SortExec;
use datafusion::physical_plan::{
    Distribution, ExecutionPlan, replace_children_if_necessary as with_children,
};

use super::ForgetExec;

type Plan = Arc<dyn ExecutionPlan>;

/// Must run before the rule that places sorts.
#[derive(Debug)]
pub(crate) struct KeepLimitedSorts;

impl PhysicalOptimizerRule for KeepLimitedSorts {
    fn optimize(&self, plan: Plan, _: &ConfigOptions) -> Result<Plan> {
        let guard = |operator: Plan| match operator.downcast_ref::<SortExec>() {
            Some(sort) if sort.fetch().is_some() && sort.input().exists(needs_one_stream)? => {
                let input = ForgetExec::above(Arc::clone(sort.input()));
                with_children(operator, vec![input]).map(Transformed::yes)
            }
            _ => Ok(Transformed::no(operator)),
        };
        plan.transform_up(guard).data()
    }

    fn name(&self) -> &str {
        "keep_limited_sorts"
    }

    fn schema_check(&self) -> bool {
        true
    }
}

/// A join needs one stream only of the side whose order it does not keep.
fn needs_one_stream(operator: &Plan) -> Result<bool> {
    let needs = operator.input_distribution_requirements().into_per_child();
    Ok(matches!(needs[..], [Distribution::SinglePartition]))
}

#[cfg(test)]
mod tests {
    use datafusion::prelude::SessionContext;

    use crate::dialect::session;

    #[tokio::test]
    #[should_panic(expected = "a plan was refused for an order that it has")]
    async fn a_window_is_ordered_by_a_column_that_equals_another() {
        let state = session::state(session::config(2), Default::default());
        let sql = "SELECT rank() OVER (ORDER BY k), v FROM (SELECT * FROM (VALUES (1, 1), (2, 3)) a(k, v) \
                   UNION ALL SELECT * FROM (VALUES (4, 4), (5, 6)) b(k, v)) t WHERE v = k";
        let rows = SessionContext::new_with_state(state).sql(sql).await.unwrap().collect().await;
        rows.expect("a plan was refused for an order that it has");
    }
}
