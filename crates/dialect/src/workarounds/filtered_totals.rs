//! A total with a `FILTER` is never answered from the statistics of a total below it.
//!
//! ```sql
//! SELECT count(*) FILTER (WHERE n > 1) FROM (SELECT count(*) AS n FROM (VALUES (1), (2)) AS t(k)) AS c
//! ----
//! 1
//! ```
//!
//! To answer the final step of a total from statistics, DataFusion 55 looks down the plan for the
//! partial step. It passes over a partial step that has a `FILTER`, and takes the next total's. So
//! its rule is applied only to the parts of a plan that have no such total.

use std::sync::Arc;

use apiary_exec::tree::Walk;
use datafusion::common::Result;
use datafusion::common::config::ConfigOptions;
use datafusion::common::tree_node::{Transformed, TransformedResult};
use datafusion::physical_optimizer::PhysicalOptimizerRule;
use datafusion::physical_plan::ExecutionPlan;
use datafusion::physical_plan::aggregates::AggregateExec;

type Plan = Arc<dyn ExecutionPlan>;
type Rule = Arc<dyn PhysicalOptimizerRule + Send + Sync>;

#[derive(Debug)]
pub struct SkipFilteredTotals(Rule);

impl SkipFilteredTotals {
    /// `rule`, which is made safe if it is the one that answers from statistics.
    pub fn around(rule: Rule) -> Rule {
        if rule.name() == "aggregate_statistics" { Arc::new(Self(rule)) } else { rule }
    }
}

impl PhysicalOptimizerRule for SkipFilteredTotals {
    fn optimize(&self, plan: Plan, options: &ConfigOptions) -> Result<Plan> {
        if !plan.exists(|operator| Ok(is_filtered_total(operator)))? {
            return self.0.optimize(plan, options);
        }
        plan.map_children(|input| self.optimize(input, options).map(Transformed::yes)).data()
    }

    fn name(&self) -> &str {
        self.0.name()
    }

    fn schema_check(&self) -> bool {
        self.0.schema_check()
    }
}

fn is_filtered_total(operator: &Plan) -> bool {
    operator.downcast_ref::<AggregateExec>().is_some_and(|total| {
        total.group_expr().is_empty() && total.filter_expr().iter().any(Option::is_some)
    })
}
