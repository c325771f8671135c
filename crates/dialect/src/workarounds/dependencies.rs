//! Guards against bugs in what DataFusion 55 believes some columns to say about others.
//!
//! ```sql
//! SELECT d.g, u.k FROM (SELECT DISTINCT g FROM (VALUES (7)) t(g) GROUP BY g) d
//! JOIN (VALUES (7, 1), (7, 3), (7, 2)) u(g, k) ON d.g = u.g GROUP BY 1, 2 ORDER BY 1, 2 DESC
//! ----
//! 7 3
//! 7 2
//! 7 1
//! ```
//!
//! ```sql
//! SELECT g, unnest([1, 2]) AS n FROM (VALUES (7)) t(g) GROUP BY g ORDER BY g, n DESC
//! ----
//! 7 2
//! 7 1
//! ```
//!
//! It knows that the keys of a grouping are unique. It goes on believing so after `unnest` has repeated
//! the rows, and after a join has and they have been grouped by more. It then drops keys of a sort or a
//! grouping, drops a `DISTINCT`, or adds keys to a grouping. Our tables have no keys, so little is lost
//! if these *functional dependencies* are forgotten wherever they would be used.
//!
//! ```sql
//! SELECT count(*) FROM (SELECT DISTINCT random() FROM (VALUES (1)) a(k) JOIN (VALUES (1), (1)) b(k) ON a.k = b.k) t
//! ----
//! 2
//! ```
//!
//! It also believes that copies of a row give equal values, and so has a join make none under a `DISTINCT`.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

use apiary_exec::tree::{PlanWalk, Walk};
use datafusion::common::tree_node::{Transformed, TreeNodeRecursion};
use datafusion::common::{DFSchema, DFSchemaRef, FunctionalDependencies, Result};
use datafusion::logical_expr::planner::{
    PlannedRelation, RelationPlanner, RelationPlannerContext, RelationPlanning,
};
use datafusion::logical_expr::{Distinct, LogicalPlan, Projection};
use datafusion::optimizer::{ApplyOrder, OptimizerConfig, OptimizerRule};
use datafusion::sql::sqlparser::ast::TableFactor;

use super::outer_names;
use crate::limits::expansion::check_types;

type Rule = Arc<dyn OptimizerRule + Send + Sync>;

/// Takes the place of a rule that uses them.
#[derive(Debug)]
pub struct ForgetDependencies(Rule);

impl ForgetDependencies {
    pub fn around(rule: Rule) -> Rule {
        match rule.name() {
            "replace_distinct_aggregate"
            | "eliminate_join"
            | "eliminate_duplicated_expr"
            | "optimize_projections" => Arc::new(ForgetDependencies(rule)),
            _ => rule,
        }
    }
}

impl OptimizerRule for ForgetDependencies {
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
        if self.name() == "eliminate_join" && draws_values(&plan)? {
            return Ok(Transformed::no(plan));
        }
        // A rule is given either one operator at a time, or the whole plan.
        let plan = match self.apply_order() {
            Some(_) => plan.map_children(forget)?,
            None => plan.transform_down_deep(forget)?,
        };
        self.0.rewrite(plan.data, config)
    }
}

/// Whether `plan` calls a function such as `random()`.
pub fn draws_values(plan: &LogicalPlan) -> Result<bool> {
    let search = plan.apply_deep(|node| {
        node.apply_exprs(|expr| match expr.is_volatile() {
            true => Ok(TreeNodeRecursion::Stop),
            false => Ok(TreeNodeRecursion::Continue),
        })
    });
    Ok(search? == TreeNodeRecursion::Stop)
}

/// `node`, with none among its columns.
fn forget(mut node: LogicalPlan) -> Result<Transformed<LogicalPlan>> {
    if node.schema().functional_dependencies().is_empty() {
        return Ok(Transformed::no(node));
    }
    let schema = match &mut node {
        LogicalPlan::Aggregate(it) => &mut it.schema,
        LogicalPlan::Distinct(Distinct::On(it)) => &mut it.schema,
        LogicalPlan::Join(it) => &mut it.schema,
        LogicalPlan::Projection(it) => &mut it.schema,
        LogicalPlan::SubqueryAlias(it) => &mut it.schema,
        LogicalPlan::Union(it) => &mut it.schema,
        LogicalPlan::Unnest(it) => &mut it.schema,
        LogicalPlan::Window(it) => &mut it.schema,
        // The others have the schema of their input.
        _ => return node.map_children(forget),
    };
    *schema = without_dependencies(schema)?;
    Ok(Transformed::yes(node))
}

fn without_dependencies(schema: &DFSchema) -> Result<DFSchemaRef> {
    schema.clone().with_functional_dependencies(FunctionalDependencies::empty()).map(Arc::new)
}

/// Hides them from the planner of SQL, which meets them in what a `FROM` names.
#[derive(Debug, Default)]
pub struct HideDependencies {
    /// Whether the next relation is the one that this has just handed back, to be planned as usual.
    is_handed_back: AtomicBool,
}

impl RelationPlanner for HideDependencies {
    fn plan_relation(
        &self,
        factor: TableFactor,
        context: &mut dyn RelationPlannerContext,
    ) -> Result<RelationPlanning> {
        let is_query =
            matches!(factor, TableFactor::Derived { .. } | TableFactor::Table { args: None, .. });
        if self.is_handed_back.swap(false, Relaxed) || !is_query {
            return Ok(RelationPlanning::Original(Box::new(factor)));
        }
        self.is_handed_back.store(true, Relaxed);
        let is_lateral = matches!(factor, TableFactor::Derived { lateral: true, .. });
        let mut plan = forget(outer_names::of_relation(context.plan(factor)?, is_lateral)?)?.data;
        // Each `WITH` query can double a type, so this cannot wait until all have been planned.
        check_types(plan.schema())?;
        if !plan.schema().functional_dependencies().is_empty() {
            let schema = without_dependencies(plan.schema())?;
            plan = LogicalPlan::Projection(Projection::new_from_schema(Arc::new(plan), schema));
        }
        Ok(RelationPlanning::Planned(Box::new(PlannedRelation::new(plan, None))))
    }
}
