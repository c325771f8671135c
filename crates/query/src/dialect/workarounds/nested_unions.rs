//! ```sql
//! SELECT * FROM (
//!   SELECT 1::int AS a, 2::int AS b UNION ALL SELECT DISTINCT b, a FROM (SELECT 4::int AS a, 3::int AS b)
//!   UNION ALL SELECT 5::bigint, 6::bigint) t ORDER BY a
//! ----
//! 1 2
//! 3 4
//! 5 6
//! ```
//!
//! DataFusion 55 answers `4 3`. To make one union of two, it copies the casts above the inner one to each of its
//! branches. They name the union's columns, which a branch may call otherwise. So it is first given those names.

use std::sync::Arc;

use datafusion::common::Result;
use datafusion::common::tree_node::{Transformed, TreeNode};
use datafusion::logical_expr::{Distinct, Expr, LogicalPlan, Projection};
use datafusion::optimizer::{ApplyOrder, OptimizerConfig, OptimizerRule};

type Rule = Arc<dyn OptimizerRule + Send + Sync>;

/// Takes the place of the rule that does so.
#[derive(Debug)]
pub(crate) struct NameBranches(Rule);

impl NameBranches {
    pub(crate) fn around(rule: Rule) -> Rule {
        if rule.name() == "optimize_unions" { Arc::new(NameBranches(rule)) } else { rule }
    }
}

impl OptimizerRule for NameBranches {
    fn name(&self) -> &str {
        self.0.name()
    }

    fn apply_order(&self) -> Option<ApplyOrder> {
        self.0.apply_order()
    }

    fn rewrite(
        &self,
        plan: LogicalPlan,
        config: &dyn OptimizerConfig,
    ) -> Result<Transformed<LogicalPlan>> {
        let plan = match &plan {
            LogicalPlan::Union(_) => plan.map_children(named_within)?,
            LogicalPlan::Distinct(Distinct::All(it)) if matches!(**it, LogicalPlan::Union(_)) => {
                plan.map_children(|union| union.map_children(named_within))?
            }
            _ => Transformed::no(plan),
        };
        plan.transform_data(|it| self.0.rewrite(it, config))
    }
}

/// `branch`, which if it is a projection of a union has the same names in all branches of that.
fn named_within(branch: LogicalPlan) -> Result<Transformed<LogicalPlan>> {
    match &branch {
        LogicalPlan::Distinct(Distinct::All(_)) => branch.map_children(named_within),
        LogicalPlan::Projection(it) if matches!(*it.input, LogicalPlan::Union(_)) => {
            let names = it.input.schema().columns();
            let rename = |inner: LogicalPlan| {
                let own = inner.schema().columns();
                if own == names {
                    return Ok(Transformed::no(inner));
                }
                let columns = own.into_iter().zip(names.clone());
                let columns =
                    columns.map(|(it, to)| Expr::from(it).alias_qualified(to.relation, to.name));
                let renamed = Projection::try_new(columns.collect(), Arc::new(inner))?;
                Ok(Transformed::yes(LogicalPlan::Projection(renamed)))
            };
            branch.map_children(|union| union.map_children(rename))
        }
        _ => Ok(Transformed::no(branch)),
    }
}
