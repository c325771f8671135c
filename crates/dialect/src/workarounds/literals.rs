//! A number that is written with a point is a decimal, with the places that were written.
//!
//! ```sql
//! SELECT a + b = 0.3, floor(c * 100), round(1.005, 2), 'v' || 1.50
//! FROM (SELECT 0.1 AS a, coalesce(NULL, 0.2) AS b, max(0.29) AS c) AS t
//! ----
//! true 29 1.01 v1.50
//! ```
//!
//! ```sql
//! SELECT round(4.5e131071, -131072)
//! ----
//! error
//! ```
//!
//! DataFusion has a setting for that, but it would make decimals of `1e300` too, and of numbers with
//! more digits than ours hold. Its planner has no hook for a number, so each of those is dressed as an
//! operator, for which it has one. Where a decimal then meets a float, [coercion](super::coercion)
//! makes a float of it.

use std::convert::Infallible;
use std::ops::ControlFlow;

use arrow::datatypes::{DECIMAL128_MAX_PRECISION, DataType};
use datafusion::common::{ScalarValue, exec_err};
use datafusion::execution::SessionState;
use datafusion::logical_expr::planner::RawBinaryExpr;
use datafusion::logical_expr::{Expr, lit};
use datafusion::sql::parser::Statement as Tree;
use datafusion::sql::sqlparser::ast::{
    self, BinaryOperator, Query, Select, UnaryOperator, Value, VisitorMut, WindowType,
};

use super::column_types::double_written_casts;
use super::{named_draws, offsets_of};
use crate::functions::own::Own;
use crate::walk::VisitMut;

/// No statement can have this operator, since it is not made of signs.
const MARK: &str = "is a number";

/// Stands for a number that would be infinite. It fails only when it is evaluated, so that an
/// `INSERT` can read the digits itself, and name the column.
const TOO_LARGE: Own = Own::new(
    "too_large",
    "digits",
    |given| Some((given.to_vec(), DataType::Float64)),
    |call| {
        let digits = call.constant_text(0).unwrap_or_default();
        exec_err!("the number {digits:.60} is too large for a DOUBLE")
    },
);

/// `state` with that setting, which is right only for a statement that has been [marked](mark).
pub(crate) fn reading_decimals(state: &SessionState) -> SessionState {
    let mut state = state.clone();
    state.config_mut().options_mut().sql_parser.parse_float_as_decimal = true;
    state
}

/// To be applied to a statement just before it is planned.
pub(crate) fn mark(tree: &mut Tree) {
    match tree {
        Tree::Explain(explain) => mark(&mut explain.statement),
        Tree::Statement(statement) => _ = statement.visit(&mut Marker),
        _ => {}
    }
}

struct Marker;

impl VisitorMut for Marker {
    type Break = Infallible;

    fn pre_visit_query(&mut self, query: &mut Query) -> ControlFlow<Infallible> {
        double_written_casts(query);
        ControlFlow::Continue(())
    }

    fn pre_visit_select(&mut self, select: &mut Select) -> ControlFlow<Infallible> {
        named_draws::mark(select);
        ControlFlow::Continue(())
    }

    fn post_visit_expr(&mut self, expr: &mut ast::Expr) -> ControlFlow<Infallible> {
        match expr {
            ast::Expr::Value(ast::ValueWithSpan { value: Value::Number(digits, _), .. })
                if !is_left_to_the_planner(&digits.replace('_', "")) =>
            {
                *expr = ast::Expr::BinaryOp {
                    left: ast::Expr::value(Value::SingleQuotedString(digits.clone())).into(),
                    op: BinaryOperator::Custom(MARK.to_owned()),
                    right: ast::Expr::value(Value::Null).into(),
                }
            }
            ast::Expr::UnaryOp { op: UnaryOperator::Minus, expr: unsigned } => {
                if let Some(digits) = marked(unsigned).filter(|it| !it.starts_with('-')) {
                    digits.insert(0, '-');
                    *expr = ast::Expr::clone(unsigned);
                }
            }
            // In these places the planner reads the digits itself.
            ast::Expr::Interval(interval) => unmark(&mut interval.value),
            ast::Expr::Function(ast::Function {
                over: Some(WindowType::WindowSpec(over)), ..
            }) => {
                over.window_frame.iter_mut().flat_map(offsets_of).for_each(unmark);
            }
            _ => {}
        }
        ControlFlow::Continue(())
    }
}

fn is_left_to_the_planner(digits: &str) -> bool {
    digits.parse::<i64>().is_ok() || digits.contains('.') && decimal_for(digits).is_some()
}

fn marked(expr: &mut ast::Expr) -> Option<&mut String> {
    let ast::Expr::BinaryOp { left, op: BinaryOperator::Custom(op), .. } = expr else {
        return None;
    };
    match &mut **left {
        ast::Expr::Value(ast::ValueWithSpan {
            value: Value::SingleQuotedString(digits), ..
        }) if op == MARK => Some(digits),
        _ => None,
    }
}

fn unmark(expr: &mut ast::Expr) {
    if let Some(digits) = marked(expr) {
        *expr = ast::Expr::value(Value::Number(std::mem::take(digits), false));
    }
}

/// The number for which `raw` stands, if it is one that was [marked](mark).
pub(super) fn plan(raw: &RawBinaryExpr) -> Option<Expr> {
    matches!(&raw.op, BinaryOperator::Custom(op) if op == MARK).then_some(())?;
    let written = raw.left.as_literal()?.try_as_str()??.replace('_', "");
    // The least `BIGINT` is none without its sign.
    if let Ok(whole) = written.parse::<i64>() {
        return Some(lit(whole));
    }
    if let Some(DataType::Decimal128(precision, scale)) = decimal_for(&written) {
        let digits = written.replace('.', "").parse().ok()?;
        return Some(lit(ScalarValue::Decimal128(Some(digits), precision, scale)));
    }
    let double: f64 = written.parse().ok()?;
    Some(if double.is_finite() { lit(double) } else { TOO_LARGE.call(vec![lit(written)]) })
}

/// Whether `written` is a whole number that no decimal has room for.
pub(super) fn is_beyond_a_decimal(written: &str) -> bool {
    let digits = written.trim_start_matches('0').replace('_', "");
    digits.len() > DECIMAL128_MAX_PRECISION.into() && digits.bytes().all(|it| it.is_ascii_digit())
}

/// Whether both peers would print this number just as it is written.
pub(super) fn is_plain_decimal(written: &str) -> bool {
    written.split_once('.').is_some_and(|(whole, fraction)| {
        let is_digits = |it: &str| !it.is_empty() && it.bytes().all(|it| it.is_ascii_digit());
        is_digits(whole) && is_digits(fraction) && (whole == "0" || !whole.starts_with('0'))
    })
}

/// The least decimal that holds a number which is written without an exponent, with a digit before
/// its point if there is room.
pub(super) fn decimal_for(written: &str) -> Option<DataType> {
    const MOST: usize = DECIMAL128_MAX_PRECISION as usize;
    let unsigned = written.trim_start_matches(['-', '+']);
    let (whole, fraction) = unsigned.split_once('.').unwrap_or((unsigned, ""));
    let is_plain = whole.bytes().chain(fraction.bytes()).all(|it| it.is_ascii_digit());
    let (whole, places) = (whole.trim_start_matches('0').len(), fraction.len());
    (is_plain && whole + places <= MOST)
        .then(|| DataType::Decimal128((whole.max(1) + places).min(MOST) as u8, places as i8))
}
