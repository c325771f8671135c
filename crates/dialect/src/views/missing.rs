//! Columns that a table has lost since a view of it was made.
//!
//! A stand-in keeps such a column's name and place, so that the name cannot come to mean another column, nor a
//! `*` shift. The view fails if its rows depend on the stand-in.

use std::collections::{BTreeMap, BTreeSet};

use apiary_exec::tree::{PlanWalk, Walk};
use datafusion::common::tree_node::{Transformed, TreeNodeRecursion};
use datafusion::common::{Result, ScalarValue, plan_err};
use datafusion::logical_expr::planner::RawBinaryExpr;
use datafusion::logical_expr::{Expr, LogicalPlan, Projection, lit};
use datafusion::optimizer::optimize_projections::OptimizeProjections;
use datafusion::optimizer::{OptimizerContext, OptimizerRule};
use datafusion::sql::sqlparser::ast::{self, BinaryOperator, Value};

use super::{MARK, name_of};

/// No statement can have this operator, since it is not made of signs.
const IS_MISSING: &str = "is missing";

/// Stands for the `column` that `table` has lost.
pub fn stand_in(table: &str, column: &str) -> ast::Expr {
    let what = format!("the column {column:?} of {table}");
    ast::Expr::BinaryOp {
        left: ast::Expr::value(Value::SingleQuotedString(what)).into(),
        op: BinaryOperator::Custom(IS_MISSING.to_owned()),
        right: ast::Expr::value(Value::Null).into(),
    }
}

/// A NULL that says what it stands for, if `raw` is a [`stand_in`].
pub(crate) fn plan(raw: &RawBinaryExpr) -> Option<Expr> {
    matches!(&raw.op, BinaryOperator::Custom(op) if op == IS_MISSING).then_some(())?;
    let what = raw.left.as_literal()?.try_as_str()??.to_owned();
    let note = BTreeMap::from([(IS_MISSING.to_owned(), what)]);
    Some(Expr::Literal(ScalarValue::Null, Some(note.into())))
}

/// Fails if a view in `plan` depends on a stand-in.
pub(crate) fn check(plan: &LogicalPlan) -> Result<()> {
    let search = plan.apply_deep(|node| {
        let Some((view, _)) = name_of(node).and_then(|it| it.rsplit_once(MARK)) else {
            return Ok(TreeNodeRecursion::Continue);
        };
        let Some(first) = first_in(node)? else { return Ok(TreeNodeRecursion::Jump) };
        let needed = pruned(node.clone()).map_or(Ok(Some(first)), |it| first_in(&it))?;
        match needed {
            Some(what) => plan_err!("the view {view} reads {what}, which no longer exists"),
            None => Ok(TreeNodeRecursion::Continue),
        }
    });
    search.map(drop)
}

/// The columns of its tables without which a view that has this `plan` would fail.
pub fn columns_needed_by(plan: LogicalPlan) -> Result<BTreeSet<String>> {
    let mut needed = BTreeSet::new();
    pruned(plan)?.apply_deep(|node| {
        if let LogicalPlan::TableScan(scan) = node {
            needed.extend(scan.projected_schema.fields().iter().map(|it| it.name().clone()));
        }
        Ok(TreeNodeRecursion::Continue)
    })?;
    Ok(needed)
}

/// `plan` without the columns that make no difference to it.
fn pruned(plan: LogicalPlan) -> Result<LogicalPlan> {
    let without_columns = |part: Expr| {
        let Expr::Exists(mut test) = part else { return Ok(Transformed::no(part)) };
        let rows = Projection::try_new(vec![lit(true)], test.subquery.subquery)?;
        test.subquery.subquery = LogicalPlan::Projection(rows).into();
        Ok(Transformed::yes(Expr::Exists(test)))
    };
    let prune = |plan| OptimizeProjections::new().rewrite(plan, &OptimizerContext::new());
    // By itself that rule passes over correlated subqueries.
    let plan = plan.transform_up_deep(|node| {
        let node = node.map_exprs(|it| it.transform_up(without_columns))?;
        node.transform_data(|it| it.map_subplans(|it| it.map_children(prune)))
    })?;
    Ok(prune(plan.data)?.data)
}

/// What the first stand-in in `plan` stands for.
fn first_in(plan: &LogicalPlan) -> Result<Option<String>> {
    let mut found = None;
    let mut look = |part: &Expr| {
        if let Expr::Literal(_, Some(note)) = part {
            found = note.inner().get(IS_MISSING).cloned();
        }
        Ok(if found.is_some() { TreeNodeRecursion::Stop } else { TreeNodeRecursion::Continue })
    };
    plan.apply_deep(|node| node.apply_exprs(|it| it.apply(&mut look)))?;
    Ok(found)
}
