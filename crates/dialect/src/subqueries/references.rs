//! Which columns of outer queries a plan names, and naming others in their place.
//!
//! DataFusion does not note which outer query a reference is to. It is the nearest that has such a
//! column.

use std::sync::Arc;

use apiary_exec::tree::{PlanWalk, Walk};
use datafusion::common::tree_node::{Transformed, TransformedResult, TreeNodeRecursion};
use datafusion::common::{Column, DFSchema, Result};
use datafusion::logical_expr::expr_rewriter::NamePreserver;
use datafusion::logical_expr::{Expr, LogicalPlan, Subquery};

pub(super) fn subquery_in(expr: &Expr) -> Option<&Subquery> {
    match expr {
        Expr::ScalarSubquery(subquery) => Some(subquery),
        Expr::Exists(test) => Some(&test.subquery),
        Expr::InSubquery(test) => Some(&test.subquery),
        Expr::SetComparison(test) => Some(&test.subquery),
        _ => None,
    }
}

/// Makes `plan` the subquery of `expr`, which has one.
pub(super) fn set_subquery(expr: &mut Expr, plan: LogicalPlan) {
    let subquery = match expr {
        Expr::ScalarSubquery(subquery) => subquery,
        Expr::Exists(test) => &mut test.subquery,
        Expr::InSubquery(test) => &mut test.subquery,
        Expr::SetComparison(test) => &mut test.subquery,
        _ => return,
    };
    subquery.outer_ref_columns = plan.all_out_ref_exprs();
    subquery.subquery = Arc::new(plan);
}

/// The parts of the expressions of `node` that are `wanted`.
fn parts_of(node: &LogicalPlan, wanted: impl Fn(&Expr) -> bool) -> Vec<Expr> {
    let mut parts = Vec::new();
    let visited = node.apply_exprs(|expr| {
        expr.apply(|part| {
            parts.extend(wanted(part).then(|| part.clone()));
            Ok(TreeNodeRecursion::Continue)
        })
    });
    visited.expect("the visitor cannot fail");
    parts
}

/// The subqueries in the expressions of `node`, each with the test that is made of it.
pub(super) fn subqueries_of(node: &LogicalPlan) -> Vec<Expr> {
    parts_of(node, |part| subquery_in(part).is_some())
}

/// Whether `plan`, as the right input of a join, can see the columns of the left.
pub(super) fn has_lateral(plan: &LogicalPlan) -> bool {
    match plan {
        LogicalPlan::Subquery(_) => true,
        LogicalPlan::SubqueryAlias(alias) => matches!(*alias.input, LogicalPlan::Subquery(_)),
        LogicalPlan::Join(join) => has_lateral(&join.left) || has_lateral(&join.right),
        _ => false,
    }
}

/// The inputs of `node`: those that it simply reads, and the one that is lateral.
fn inputs_of(node: &LogicalPlan) -> (Vec<&LogicalPlan>, Option<&LogicalPlan>) {
    match node {
        LogicalPlan::Join(join) if has_lateral(&join.right) => {
            (vec![&join.left], Some(&join.right))
        }
        _ => (node.inputs(), None),
    }
}

fn is_among(plans: &[&LogicalPlan], column: &Column) -> bool {
    plans.iter().any(|plan| plan.schema().has_column(column))
}

/// The columns of outer queries that `node` names in its own expressions.
pub(super) fn named_by(node: &LogicalPlan) -> Vec<Column> {
    let references = parts_of(node, |part| matches!(part, Expr::OuterReferenceColumn(..)));
    let column = |reference| match reference {
        Expr::OuterReferenceColumn(_, column) => Some(column),
        _ => None,
    };
    references.into_iter().filter_map(column).collect()
}

/// Those that its subqueries name, the lateral one included, and that its inputs do not have.
pub(super) fn named_within(node: &LogicalPlan) -> Vec<Column> {
    let mut columns = Vec::new();
    for subquery in subqueries_of(node).iter().filter_map(subquery_in) {
        let free = free_in(&subquery.subquery).into_iter();
        columns.extend(free.filter(|it| !is_among(&node.inputs(), it)));
    }
    if let (inputs, Some(lateral)) = inputs_of(node) {
        columns.extend(free_in(lateral).into_iter().filter(|it| !is_among(&inputs, it)));
    }
    columns
}

/// The columns of outer queries that `plan` names anywhere, each once and in a fixed order.
pub(super) fn free_in(plan: &LogicalPlan) -> Vec<Column> {
    let below = inputs_of(plan).0.into_iter().flat_map(free_in);
    let mut columns: Vec<_> = below.chain(named_by(plan)).chain(named_within(plan)).collect();
    columns.sort();
    columns.dedup();
    columns
}

/// `expr`, with those of its columns that are of `outer` made into references to them.
pub(super) fn as_outer(expr: Expr, outer: &DFSchema) -> Result<Expr> {
    let marked = expr.transform_up(|expr| {
        let Some(index) = expr.try_as_col().and_then(|it| outer.maybe_index_of_column(it)) else {
            return Ok(Transformed::no(expr));
        };
        let (table, field) = outer.qualified_field(index);
        Ok(Transformed::yes(Expr::OuterReferenceColumn(Arc::clone(field), (table, field).into())))
    });
    marked.data()
}

/// Columns of an outer query, each with the column that is to take its place.
pub(super) type Bindings = [(Column, Column)];

/// `node`, reading columns of its own input in place of those of an outer query. Its subqueries
/// refer to those.
pub(super) fn bind(node: LogicalPlan, bindings: &Bindings) -> Result<LogicalPlan> {
    rename(node, bindings, false)
}

/// `plan`, referring to other columns of outer queries throughout.
fn redirect(plan: LogicalPlan, bindings: &Bindings) -> Result<LogicalPlan> {
    let redirected = |plan| redirect(plan, bindings);
    Ok(match rename(plan, bindings, true)? {
        LogicalPlan::Join(mut join) if has_lateral(&join.right) => {
            join.left = Arc::new(redirected(Arc::unwrap_or_clone(join.left))?);
            LogicalPlan::Join(join)
        }
        LogicalPlan::Subquery(lateral) => {
            let plan = redirected(Arc::unwrap_or_clone(lateral.subquery))?;
            let outer_ref_columns = plan.all_out_ref_exprs();
            LogicalPlan::Subquery(Subquery { subquery: plan.into(), outer_ref_columns, ..lateral })
        }
        plan => plan.map_children(|input| redirected(input).map(Transformed::yes))?.data,
    })
}

fn rename(node: LogicalPlan, bindings: &Bindings, stays_outer: bool) -> Result<LogicalPlan> {
    let unless_among = |inputs: &[&LogicalPlan]| -> Vec<_> {
        bindings.iter().filter(|(old, _)| !is_among(inputs, old)).cloned().collect()
    };
    let (in_subqueries, names) = (unless_among(&node.inputs()), NamePreserver::new(&node));
    let node = match node {
        LogicalPlan::Join(mut join) if has_lateral(&join.right) => {
            let right = redirect(Arc::unwrap_or_clone(join.right), &unless_among(&[&join.left]))?;
            join.right = Arc::new(right);
            LogicalPlan::Join(join)
        }
        node => node,
    };
    let renamed = |mut expr: Expr| {
        if let Some(subquery) = subquery_in(&expr) {
            let plan = redirect(LogicalPlan::clone(&subquery.subquery), &in_subqueries)?;
            set_subquery(&mut expr, plan);
            return Ok(Transformed::yes(expr));
        }
        let Expr::OuterReferenceColumn(field, old) = &expr else {
            return Ok(Transformed::no(expr));
        };
        Ok(match bindings.iter().find(|(it, _)| it == old) {
            Some((_, new)) if stays_outer => {
                Transformed::yes(Expr::OuterReferenceColumn(Arc::clone(field), new.clone()))
            }
            Some((_, new)) => Transformed::yes(new.clone().into()),
            None => Transformed::no(expr),
        })
    };
    let node = node.map_exprs(|expr| {
        let name = names.save(&expr);
        Ok(expr.transform_up(renamed)?.update_data(|expr| name.restore(expr)))
    });
    node.data()
}
