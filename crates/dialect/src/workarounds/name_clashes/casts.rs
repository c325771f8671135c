//! ```sql
//! SELECT max(k) AS a, max(CAST(k AS VARCHAR)) AS b FROM (VALUES (9), (10)) t(k)
//! ----
//! 10 9
//! ```
//!
//! DataFusion 55 names a cast after what is cast, so these two aggregates clash, as do the keys of
//! `GROUP BY ts::date, ts::time`. While such a statement is planned, each cast is inside a call that
//! shows its type. The call is then taken away, and only the name that it gave remains. Names
//! leave out brackets too, and do not tell `->` from `#>`, so the same is done for those.
//!
//! ```sql
//! SELECT sum((k + 1) * 2) AS a, sum(k + 1 * 2) AS b FROM (VALUES (1)) t(k)
//! ----
//! 4 3
//! ```
//!
//! Of two calls of `unnest` with one name, it silently works out only the first.
//!
//! ```sql
//! SELECT unnest([(k + 1) * 2]) AS a, unnest([k + 1 * 2]) AS b FROM (VALUES (1)) t(k)
//! ----
//! 4 3
//! ```

use std::collections::HashMap;
use std::convert::Infallible;
use std::ops::ControlFlow;

use apiary_exec::tree::{PlanWalk, Walk};
use datafusion::common::tree_node::{Transformed, TransformedResult};
use datafusion::common::{DFSchema, Result};
use datafusion::logical_expr::planner::{ExprPlanner, PlannerResult, RawDictionaryExpr};
use datafusion::logical_expr::{Expr, ExprSchemable, LogicalPlan, lit};
use datafusion::sql::sqlparser::ast::{
    self, DictionaryField, Function, FunctionArg, FunctionArgExpr, FunctionArguments, Ident,
    Statement,
};

use crate::functions::own::Own;
use crate::rewrite;
use crate::walk::visit_expressions_mut;
use crate::workarounds::query_syntax::keys::without_brackets;
use crate::workarounds::query_syntax::names::loose_name_of;

const NAME: &str = "typed";
/// Each reaches [`PlanNamedCasts`] as the value of a dictionary with this key.
const MARK: &str = "(cast)";

const NAMED: Own = Own::new(
    NAME,
    "a value and a label",
    |types| Some((types.to_vec(), types[0].clone())),
    |call| call.array(0),
);

pub(super) fn has_lookalike_unnests(statement: &mut Statement) -> bool {
    let mut seen = HashMap::new();
    let found = visit_expressions_mut(statement, |expr| match unnested(expr) {
        Some(list) if seen.entry(loose_name_of(list)).or_insert_with(|| list.clone()) != list => {
            ControlFlow::Break(())
        }
        _ => ControlFlow::Continue(()),
    });
    found.is_break()
}

fn unnested(expr: &mut ast::Expr) -> Option<&mut ast::Expr> {
    let ast::Expr::Function(Function { name, args: FunctionArguments::List(list), .. }) = expr
    else {
        return None;
    };
    let [FunctionArg::Unnamed(FunctionArgExpr::Expr(list))] = &mut list.args[..] else {
        return None;
    };
    name.to_string().eq_ignore_ascii_case("unnest").then_some(list)
}

pub(super) fn name(statement: &mut Statement) {
    use ast::BinaryOperator::{Arrow, LongArrow};
    use ast::Expr::{BinaryOp, Cast, Nested, UnaryOp};
    let mark_brackets = |operand: &mut Box<ast::Expr>| {
        if matches!(&**operand, Nested(it) if matches!(without_brackets(it), BinaryOp { .. })) {
            mark(operand, None);
        }
    };
    let mut lists = HashMap::new();
    let ControlFlow::<Infallible>::Continue(()) = visit_expressions_mut(statement, |expr| {
        if let Some(list) = unnested(expr) {
            let next = lists.len();
            let number = *lists.entry(list.clone()).or_insert(next);
            mark(list, Some(number));
        }
        match expr {
            Cast { .. } | BinaryOp { op: Arrow | LongArrow, .. } => mark(expr, None),
            BinaryOp { left, right, .. } => [left, right].into_iter().for_each(mark_brackets),
            UnaryOp { expr, .. } => mark_brackets(expr),
            _ => {}
        }
        ControlFlow::Continue(())
    });
}

/// `expr` is to be named with `number`, or else with its type.
fn mark(expr: &mut ast::Expr, number: Option<usize>) {
    let marked = std::mem::replace(expr, ast::Expr::value(ast::Value::Null));
    let number = number.map(|it| ast::Expr::value(ast::Value::Number(it.to_string(), false)));
    let field =
        |value| DictionaryField { key: Ident::with_quote('"', MARK), value: Box::new(value) };
    *expr = ast::Expr::Dictionary([marked].into_iter().chain(number).map(field).collect());
}

/// Must come before DataFusion's own planners.
#[derive(Debug)]
pub struct PlanNamedCasts;

impl ExprPlanner for PlanNamedCasts {
    fn plan_dictionary_literal(
        &self,
        mut raw: RawDictionaryExpr,
        schema: &DFSchema,
    ) -> Result<PlannerResult<RawDictionaryExpr>> {
        if raw.keys == [lit(MARK), lit(MARK)] {
            return Ok(PlannerResult::Planned(NAMED.call(raw.values)));
        }
        if raw.keys != [lit(MARK)] {
            return Ok(PlannerResult::Original(raw));
        }
        let cast = raw.values.remove(0);
        let to = cast.get_type(schema)?.to_string();
        let to = if matches!(cast, Expr::TryCast(_)) { format!("{to} or NULL") } else { to };
        Ok(PlannerResult::Planned(match cast.any_column_refs() {
            true => NAMED.call(vec![cast, lit(to)]),
            // Much else needs to see a constant for what it is.
            false => cast,
        }))
    }
}

pub(super) fn forget_names(plan: LogicalPlan) -> Result<LogicalPlan> {
    let is_named = |it: &Expr| matches!(it, Expr::ScalarFunction(call) if call.name() == NAME);
    let unwrap = |expr: Expr| match expr {
        Expr::ScalarFunction(mut call) if call.name() == NAME => {
            Ok(Transformed::yes(call.args.swap_remove(0)))
        }
        other => Ok(Transformed::no(other)),
    };
    let forgotten = plan.transform_up_deep(|node| {
        rewrite::expressions(node, is_named, |expr, _| expr.transform_up(unwrap))
    });
    forgotten.data()
}
