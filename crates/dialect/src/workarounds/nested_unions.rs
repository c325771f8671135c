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
//! So is the one branch that is left when the others prove empty, in which it looks for the union's names too.

use std::sync::Arc;

use apiary_exec::tree::Walk;
use datafusion::common::tree_node::Transformed;
use datafusion::common::{Column, Result};
use datafusion::logical_expr::{Distinct, Expr, LogicalPlan, Projection};
use datafusion::optimizer::{ApplyOrder, OptimizerConfig, OptimizerRule};

type Rule = Arc<dyn OptimizerRule + Send + Sync>;

/// Takes the place of the rules that do so.
#[derive(Debug)]
pub struct NameBranches(Rule);

impl NameBranches {
    pub fn around(rule: Rule) -> Rule {
        match rule.name() {
            "optimize_unions" | "propagate_empty_relation" => Arc::new(NameBranches(rule)),
            _ => rule,
        }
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
            LogicalPlan::Union(union)
                if self.name() == "propagate_empty_relation"
                    && union.inputs.iter().filter(|it| !is_empty(it)).count() == 1 =>
            {
                let names = union.schema.columns();
                plan.map_children(|it| match is_empty(&it) {
                    true => Ok(Transformed::no(it)),
                    false => renamed(it, &names),
                })?
            }
            _ if self.name() == "propagate_empty_relation" => Transformed::no(plan),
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
            branch.map_children(|union| union.map_children(|it| renamed(it, &names)))
        }
        _ => Ok(Transformed::no(branch)),
    }
}

fn renamed(branch: LogicalPlan, names: &[Column]) -> Result<Transformed<LogicalPlan>> {
    let own = branch.schema().columns();
    if own == names {
        return Ok(Transformed::no(branch));
    }
    let columns = own.into_iter().zip(names.iter().cloned());
    let columns = columns.map(|(it, to)| Expr::from(it).alias_qualified(to.relation, to.name));
    let renamed = Projection::try_new(columns.collect(), Arc::new(branch))?;
    Ok(Transformed::yes(LogicalPlan::Projection(renamed)))
}

fn is_empty(branch: &LogicalPlan) -> bool {
    matches!(branch, LogicalPlan::EmptyRelation(it) if !it.produce_one_row)
}
