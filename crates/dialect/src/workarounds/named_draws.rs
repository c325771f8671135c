//! An output with `random()` or `uuid()` has one value, also where `HAVING` or `QUALIFY` names it.
//!
//! ```sql
//! SELECT max(r) < 0.5 FROM (SELECT random() AS r FROM range(900) GROUP BY value HAVING r < 0.5) t
//! ----
//! true
//! ```
//!
//! DataFusion 55 puts the formula in the place of its name, and so draws again. A plan cannot tell that
//! copy from a second call that was written. So such an output is marked before planning, and afterwards
//! becomes a column below the first operator that uses it.

use std::collections::BTreeMap;
use std::ops::ControlFlow;
use std::sync::Arc;

use apiary_exec::tree::{PlanWalk, Walk};
use datafusion::common::tree_node::{Transformed, TransformedResult, TreeNodeRecursion};
use datafusion::common::{DFSchema, Result};
use datafusion::logical_expr::planner::RawBinaryExpr;
use datafusion::logical_expr::{Expr, LogicalPlan, Projection, ident};
use datafusion::sql::sqlparser::ast::{self, BinaryOperator, Ident, Select, SelectItem, Value};

use super::query_syntax::volatile::calls_volatile_function;
use crate::functions::own::Own;
use crate::rewrite;
use crate::walk::visit_expressions;

/// No statement can have this operator, since it is not made of signs.
const MARK: &str = "drawn for output";

/// Takes a formula and the position of its output.
const MARKED: Own = Own::new(
    MARK,
    "a value and a position",
    |given| Some((given.to_vec(), given.first()?.clone())),
    |call| call.array(0),
);

/// To be applied just before planning.
pub(super) fn mark(select: &mut Select) {
    for (position, item) in select.projection.iter_mut().enumerate() {
        if let SelectItem::ExprWithAlias { expr, alias } = item
            && (select.having.is_some() || select.qualify.is_some())
            && calls_volatile_function(expr)
            && select.having.iter().chain(&select.qualify).any(|it| names(it, alias))
        {
            let formula = std::mem::replace(expr, ast::Expr::value(Value::Null));
            *expr = ast::Expr::BinaryOp {
                left: ast::Expr::Nested(formula.into()).into(),
                op: BinaryOperator::Custom(MARK.to_owned()),
                right: ast::Expr::value(Value::Number(position.to_string(), false)).into(),
            };
        }
    }
}

fn names(condition: &ast::Expr, alias: &Ident) -> bool {
    let search = visit_expressions(condition, |part| match part {
        ast::Expr::Identifier(name) if name.value.eq_ignore_ascii_case(&alias.value) => {
            ControlFlow::Break(())
        }
        _ => ControlFlow::Continue(()),
    });
    search.is_break()
}

/// The call for which `raw` stands, if it is an output that was [marked](mark).
pub(super) fn plan(raw: &RawBinaryExpr) -> Option<Expr> {
    matches!(&raw.op, BinaryOperator::Custom(op) if op == MARK)
        .then(|| MARKED.call(vec![raw.left.clone(), raw.right.clone()]))
}

/// `plan` without its marks, and with each marked formula worked out once.
pub(crate) fn with_columns(plan: LogicalPlan) -> Result<LogicalPlan> {
    let mut has_drawn = false;
    let rewritten = plan.transform_up_deep(|mut node| {
        match &mut node {
            LogicalPlan::Filter(it) => {
                has_drawn |= draw(std::slice::from_ref(&it.predicate), &mut it.input)?
            }
            LogicalPlan::Window(it) => has_drawn |= draw(&it.window_expr, &mut it.input)?,
            _ => {}
        }
        let node = rewrite::expressions(node, |it| as_marked(it).is_some(), unmark)?;
        match node.data {
            // A window passes on the columns of its input, of which there may now be more.
            LogicalPlan::Window(_) if has_drawn => {
                node.data.recompute_schema().map(Transformed::yes)
            }
            _ => Ok(node),
        }
    });
    rewritten.data()
}

/// The name of the column for a marked formula, and that formula.
fn as_marked(expr: &Expr) -> Option<(String, &Expr)> {
    match expr {
        Expr::ScalarFunction(call) if call.name() == MARK => {
            Some((format!("{MARK} {}", call.args[1].as_literal()?), &call.args[0]))
        }
        _ => None,
    }
}

/// Gives `input` a column for each marked formula of `users` that has none yet. Returns whether there were any.
fn draw(users: &[Expr], input: &mut Arc<LogicalPlan>) -> Result<bool> {
    let mut formulas = BTreeMap::new();
    for user in users {
        user.apply(|part| {
            formulas.extend(as_marked(part));
            Ok(TreeNodeRecursion::Continue)
        })?;
    }
    formulas.retain(|name, _| !input.schema().has_column_with_unqualified_name(name));
    if formulas.is_empty() {
        return Ok(false);
    }
    let drawn = formulas.into_iter().map(|(name, formula)| formula.clone().alias(name));
    let columns = input.schema().iter().map(Expr::from).chain(drawn).collect();
    *input = Arc::new(LogicalPlan::Projection(Projection::try_new(columns, Arc::clone(input))?));
    Ok(true)
}

fn unmark(expr: Expr, input: &DFSchema) -> Result<Transformed<Expr>> {
    expr.transform_up(|part| {
        Ok(match as_marked(&part) {
            Some((name, _)) if input.has_column_with_unqualified_name(&name) => {
                Transformed::yes(ident(name))
            }
            Some((_, formula)) => Transformed::yes(formula.clone()),
            None => Transformed::no(part),
        })
    })
}
