//! Keeping the first few rows by their number, which is a `LIMIT` in other words.
//!
//! ```text
//! SELECT * FROM (SELECT *, row_number() OVER (ORDER BY value DESC) AS n FROM metrics) WHERE n <= 20
//!
//! Filter: n <= 20                   Filter: n <= 20
//!   Window: row_number    becomes     Window: row_number
//!     metrics                           Sort: value DESC, fetch=20
//!                                         metrics
//! ```
//!
//! The sort then keeps twenty rows and not all, and the scan can skip what cannot be among them.

use std::sync::Arc;

use datafusion::common::{Result, ScalarValue};
use datafusion::logical_expr::utils::split_conjunction;
use datafusion::logical_expr::{BinaryExpr, Expr, Filter, LogicalPlan, Operator, Sort, Window};

pub(super) fn rewrite(plan: &LogicalPlan) -> Result<Option<LogicalPlan>> {
    let LogicalPlan::Filter(filter) = plan else { return Ok(None) };
    let LogicalPlan::Window(window) = &*filter.input else { return Ok(None) };
    let [call] = &window.window_expr[..] else { return Ok(None) };
    let Expr::WindowFunction(call) = call.clone().unalias() else { return Ok(None) };
    let number = window.schema.columns().pop().map(Expr::from);
    let limits = split_conjunction(&filter.predicate).into_iter().filter_map(|test| match test {
        Expr::BinaryExpr(BinaryExpr { left, op, right }) if Some(&**left) == number.as_ref() => {
            highest_allowed(*op, right)
        }
        _ => None,
    });
    let numbers_all = call.fun.name() == "row_number"
        && call.params.partition_by.is_empty()
        && !call.params.order_by.is_empty()
        && !call.params.order_by.iter().any(|key| key.expr.is_volatile());
    let is_done = matches!(*window.input, LogicalPlan::Sort(_));
    let Some(rows @ 1..) = limits.min().filter(|_| numbers_all && !is_done) else {
        return Ok(None);
    };

    let (expr, input) = (call.params.order_by, Arc::clone(&window.input));
    let input = Arc::new(LogicalPlan::Sort(Sort { expr, input, fetch: Some(rows as usize) }));
    let window = Arc::new(LogicalPlan::Window(Window { input, ..window.clone() }));
    Filter::try_new(filter.predicate.clone(), window).map(|it| Some(LogicalPlan::Filter(it)))
}

/// The highest rank for which `rank <operator> value` is true.
pub(super) fn highest_allowed(operator: Operator, value: &Expr) -> Option<u32> {
    let &ScalarValue::Int64(Some(value)) = value.as_literal()? else { return None };
    match operator {
        Operator::Eq | Operator::LtEq => value.try_into().ok(),
        Operator::Lt => value.checked_sub(1)?.try_into().ok(),
        _ => None,
    }
}
