//! Saying plainly that only the first few rows of a window are wanted.
//!
//! ```text
//! n IN (1, 2)                                                  gains    n <= 2
//! rank() OVER (ORDER BY x) ... ORDER BY x LIMIT 10             gains    rank <= 10
//! lead(ts) OVER (ORDER BY ts) IS NULL                          gains    row_number() OVER (ORDER BY ts DESC) <= 1
//! lag(x) OVER (ORDER BY ts) beside such a row_number           becomes  lead(x) OVER (ORDER BY ts DESC)
//! ```
//!
//! Rows that tie may come in any order, so the two windows may as well have them in opposite ones.

use std::sync::Arc;

use datafusion::common::Result;
use datafusion::execution::SessionState;
use datafusion::logical_expr::expr::{InList, WindowFunction, WindowFunctionParams};
use datafusion::logical_expr::{
    BinaryExpr, Expr, ExprFunctionExt, LogicalPlan, LogicalPlanBuilder, Operator, Sort, SortExpr,
    WindowFrame, WindowFunctionDefinition, ident, lit,
};

use super::stack::{Stack, replaced, shaped_as};
use crate::optimizer::ranked_limit::highest_allowed;
use crate::optimizer::summaries::lineage::{table_column, with_input};
use crate::optimizer::summaries::readings::without_added_zero;

pub(super) fn of_filter(session: &SessionState, plan: &LogicalPlan) -> Result<Option<LogicalPlan>> {
    let LogicalPlan::Filter(_) = plan else { return Ok(None) };
    let Some(stack) = Stack::of(plan)? else { return Ok(None) };
    let is_plain = |test: &Expr| {
        matches!(test, Expr::BinaryExpr(it) if it.op != Operator::Or) && limit(test).is_some()
    };
    let has_one_order = stack.calls.iter().all(|it| order(it) == order(&stack.calls[0]));
    if has_one_order && stack.conditions.iter().any(is_plain) {
        return Ok(None);
    }
    let limited = stack.conditions.iter().find_map(|test| {
        let of_rank = limit(test).map(|(rank, rows)| (rank.clone(), rows));
        of_rank.or_else(|| Some((number_of_unmatched(session, &stack, test)?, 1)))
    });
    limited.map_or(Ok(None), |(rank, rows)| in_one_window(session, (plan, &stack), &rank, rows))
}

pub(super) fn of_sort(session: &SessionState, plan: &LogicalPlan) -> Result<Option<LogicalPlan>> {
    let LogicalPlan::Sort(Sort { expr: keys, input, fetch: Some(rows @ 1..) }) = plan else {
        return Ok(None);
    };
    let (Some(stack), Ok(rows)) = (Stack::of(input)?, u32::try_from(*rows)) else {
        return Ok(None);
    };
    let ([rank], [], []) = (&stack.calls[..], stack.partition(), &stack.conditions[..]) else {
        return Ok(None);
    };
    let plain = |key: &SortExpr| key.with_expr(without_added_zero(&key.expr).clone());
    let keys = keys.iter().map(|it| Ok(plain(&it.with_expr(stack.inline(&it.expr)?))));
    let (keys, order) = (keys.collect::<Result<Vec<_>>>()?, order(rank).iter().map(plain));
    let (order, is_by_it) =
        (Vec::from_iter(order), keys[0].asc && keys[0].expr == Expr::from(rank.clone()));
    let leads = match rank.fun.name() {
        _ if order.is_empty() => false,
        "rank" => is_by_it || keys.starts_with(&order),
        "row_number" => is_by_it || keys == order,
        _ => false,
    };
    let input = leads.then(|| in_one_window(session, (input, &stack), rank, rows));
    input.transpose()?.flatten().map(|input| with_input(plan, 0, input)).transpose()
}

fn order(call: &WindowFunction) -> &[SortExpr] {
    &call.params.order_by
}

/// A rank, and the highest value of it that passes `test`.
fn limit(test: &Expr) -> Option<(&WindowFunction, u32)> {
    let (tested, rows) = match test {
        Expr::BinaryExpr(BinaryExpr { left, op: Operator::Or, right }) => {
            let ((rank, some), (same, more)) = (limit(left)?, limit(right)?);
            return (rank == same).then_some((rank, some.max(more)));
        }
        Expr::BinaryExpr(BinaryExpr { left, op, right }) => (left, highest_allowed(*op, right)?),
        Expr::InList(InList { expr, list, negated: false }) => {
            let each = list.iter().map(|it| highest_allowed(Operator::Eq, it));
            (expr, each.collect::<Option<Vec<_>>>()?.into_iter().max()?)
        }
        _ => return None,
    };
    let Expr::WindowFunction(call) = &**tested else { return None };
    matches!(call.fun.name(), "row_number" | "rank").then_some((call, rows))
}

/// If `test` passes only the row that has no neighbour on one side, a `row_number` in which that is the first.
fn number_of_unmatched(
    session: &SessionState,
    stack: &Stack,
    test: &Expr,
) -> Option<WindowFunction> {
    let Expr::IsNull(tested) = test else { return None };
    let Expr::WindowFunction(call) = &**tested else { return None };
    let [value] = &call.params.args[..] else { return None };
    let value = stack.trace.resolve(value, stack.rows.schema()).ok()?;
    let is_known =
        !stack.trace.is_padded && stack.trace.rows_near_nulls(table_column(&value)?) == 0;
    let order = match call.fun.name() {
        _ if !is_known || order(call).is_empty() || call.params.filter.is_some() => return None,
        "lag" => order(call).to_vec(),
        "lead" => order(call).iter().map(SortExpr::reverse).collect(),
        _ => return None,
    };
    let number = session.window_functions()["row_number"].call(Vec::new());
    let number = number.partition_by(stack.partition().to_vec()).order_by(order);
    match number.window_frame(WindowFrame::new(Some(true))).build().ok()? {
        Expr::WindowFunction(number) => Some(*number),
        _ => None,
    }
}

/// `top` with all the calls of its `stack` in the order of `rank`, if they can be, and for only so many `rows` by that.
fn in_one_window(
    session: &SessionState,
    (top, stack): (&LogicalPlan, &Stack),
    rank: &WindowFunction,
    rows: u32,
) -> Result<Option<LogicalPlan>> {
    let opposite = Vec::from_iter(order(rank).iter().map(SortExpr::reverse));
    let (mut calls, mut pairs) = (Vec::new(), Vec::new());
    for call in stack.calls.iter().chain(Some(rank).filter(|it| !stack.calls.contains(it))) {
        let turned = |name: &str| WindowFunction {
            fun: WindowFunctionDefinition::WindowUDF(Arc::clone(&session.window_functions()[name])),
            params: WindowFunctionParams { order_by: order(rank).to_vec(), ..call.params.clone() },
        };
        let restated = match call.fun.name() {
            _ if order(call) == order(rank) => call.clone(),
            "lag" if order(call) == opposite => turned("lead"),
            "lead" if order(call) == opposite => turned("lag"),
            _ => return Ok(None),
        };
        let name = format!("in_one_window{{{}}}", calls.len());
        pairs.push((Expr::from(call.clone()), ident(&name)));
        calls.push(Expr::from(restated).alias(name));
    }
    let is_wanted = Expr::from(rank.clone()).lt_eq(lit(i64::from(rows)));
    let is_wanted = stack.conditions.iter().cloned().fold(is_wanted, Expr::and);
    let plan = LogicalPlanBuilder::from(Arc::clone(stack.rows)).window(calls)?;
    let plan = plan.filter(replaced(is_wanted, &pairs)?)?.build()?;
    let outputs = top.schema().columns().into_iter();
    let outputs = outputs.map(|it| replaced(stack.inline(&it.into())?, &pairs));
    shaped_as(top.schema(), outputs.collect::<Result<_>>()?, plan).map(Some)
}
