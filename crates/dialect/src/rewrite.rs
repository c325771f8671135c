//! Rewrites the expressions of one operator without changing the names of its columns.

use apiary_exec::tree::{PlanWalk, Walk};
use datafusion::common::tree_node::{Transformed, TreeNodeRecursion};
use datafusion::common::{DFSchema, Result};
use datafusion::logical_expr::expr_rewriter::NamePreserver;
use datafusion::logical_expr::utils::merge_schema;
use datafusion::logical_expr::{Expr, LogicalPlan};

/// Gives `rewrite` each expression of `node` that has a part which `is_candidate`, and the columns
/// that it may name. That test should be cheap: it spares most expressions the cost of their names.
pub(super) fn expressions(
    node: LogicalPlan,
    is_candidate: impl Fn(&Expr) -> bool,
    rewrite: impl Fn(Expr, &DFSchema) -> Result<Transformed<Expr>>,
) -> Result<Transformed<LogicalPlan>> {
    if !has_candidate(&node, &is_candidate)? {
        return Ok(Transformed::no(node));
    }
    let schema = match &node {
        LogicalPlan::TableScan(scan) => {
            DFSchema::try_from_qualified_schema(scan.table_name.clone(), &scan.source.schema())?
        }
        node => merge_schema(&node.inputs()),
    };
    let names = NamePreserver::new(&node);
    let has_names = !matches!(node, LogicalPlan::Values(_) | LogicalPlan::Sort(_));
    let rewrite = |expr: Expr| {
        if !expr.exists(|it| Ok(is_candidate(it)))? {
            return Ok(Transformed::no(expr));
        }
        if !has_names {
            return rewrite(expr, &schema);
        }
        let name = names.save(&expr);
        Ok(rewrite(expr, &schema)?.update_data(|expr| name.restore(expr)))
    };
    node.map_exprs(|expr| match expr {
        // Each of its keys is a column.
        Expr::GroupingSet(_) => expr.map_children(rewrite),
        expr => rewrite(expr),
    })
}

/// Whether any part of any expression of `node` passes the test.
pub(super) fn has_candidate(
    node: &LogicalPlan,
    is_candidate: impl Fn(&Expr) -> bool,
) -> Result<bool> {
    let search = node.apply_exprs(|expr| match expr.exists(|it| Ok(is_candidate(it)))? {
        true => Ok(TreeNodeRecursion::Stop),
        false => Ok(TreeNodeRecursion::Continue),
    });
    Ok(search? == TreeNodeRecursion::Stop)
}

pub(super) fn is_constant(expr: &Expr) -> bool {
    let varies = |it: &Expr| {
        let is_unknown = matches!(
            it,
            Expr::Column(_)
                | Expr::OuterReferenceColumn(..)
                | Expr::AggregateFunction(_)
                | Expr::WindowFunction(_)
                | Expr::ScalarSubquery(_)
                | Expr::Exists(_)
                | Expr::InSubquery(_)
                | Expr::SetComparison(_)
        );
        Ok(is_unknown || it.is_volatile_node())
    };
    expr.exists(varies).is_ok_and(|varies| !varies)
}

pub(super) fn is_subquery(expr: &Expr) -> Result<bool> {
    use Expr::{Exists, InSubquery, ScalarSubquery, SetComparison};
    Ok(matches!(expr, ScalarSubquery(_) | Exists(_) | InSubquery(_) | SetComparison(_)))
}
