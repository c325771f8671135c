//! Whether a rewrite may read part of a plan a second time, or run it ahead of the query.

use std::sync::Arc;

use apiary_exec::tree::PlanWalk;
use datafusion::common::Result;
use datafusion::common::tree_node::TreeNodeRecursion;
use datafusion::datasource::cte_worktable::CteWorkTable;
use datafusion::datasource::source_as_provider;
use datafusion::logical_expr::{Expr, LogicalPlan};
use datafusion::physical_expr_common::physical_expr::is_volatile;
use datafusion::physical_plan::ExecutionPlan;

/// Whether `plan` has the same rows each time that it is read, wherever it stands. Only operators
/// that treat each row by itself are trusted to, which also keeps a rewrite from copying its own copies.
pub(super) fn is_repeatable(plan: &LogicalPlan) -> Result<bool> {
    use LogicalPlan::{
        EmptyRelation, Filter, Join, Projection, Subquery, SubqueryAlias, TableScan, Union, Unnest,
        Values,
    };
    let may_vary = any_node(plan, |node| match node {
        _ if node.contains_outer_reference() => true,
        // The rows of a recursive query's last round are not those of the next.
        TableScan(scan) => {
            scan.fetch.is_some()
                || source_as_provider(&scan.source).is_ok_and(|it| it.is::<CteWorkTable>())
        }
        EmptyRelation(_) | Filter(_) | Join(_) | Projection(_) | Subquery(_) | SubqueryAlias(_)
        | Union(_) | Unnest(_) | Values(_) => node.expressions().iter().any(Expr::is_volatile),
        _ => true,
    });
    Ok(!may_vary?)
}

/// Whether `operator` may make something else of the same rows when it is run again.
pub fn has_volatile_expressions(operator: &Arc<dyn ExecutionPlan>) -> bool {
    let mut volatile = false;
    let visited = operator.apply_expressions(&mut |expression| {
        volatile |= is_volatile(expression);
        Ok(TreeNodeRecursion::Continue)
    });
    volatile || visited.is_err()
}

/// Whether any expression in `plan` has a subquery, which each copy of the plan would run again.
pub(super) fn has_subquery(plan: &LogicalPlan) -> Result<bool> {
    any_node(plan, |node| matches!(node, LogicalPlan::Subquery(_)))
}

/// Whether any operator of `plan` or of its subqueries passes `test`.
pub(super) fn any_node(plan: &LogicalPlan, test: impl Fn(&LogicalPlan) -> bool) -> Result<bool> {
    let search = plan.apply_deep(|node| {
        Ok(if test(node) { TreeNodeRecursion::Stop } else { TreeNodeRecursion::Continue })
    });
    Ok(search? == TreeNodeRecursion::Stop)
}
