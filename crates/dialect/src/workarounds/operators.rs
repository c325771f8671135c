//! Gives arithmetic the types that it has in Postgres and DuckDB.
//!
//! ```sql
//! SELECT DATE '2026-03-21' + INTERVAL '6 hours'
//! ----
//! 2026-03-21T06:00:00
//! ```
//!
//! ```sql
//! SELECT 1 / CAST(3 AS DECIMAL(9, 2)) > 0.333333
//! ----
//! true
//! ```
//!
//! ```sql
//! SELECT ARRAY[1] @> CAST(NULL AS BIGINT[])
//! ----
//! NULL
//! ```
//!
//! DataFusion drops the hours from a date, cuts a quotient of decimals off after four more places,
//! and cannot multiply an interval.

use std::cmp::Ordering;

use arrow::datatypes::DataType::{
    self, Date32, Decimal128, Duration, Float64, Interval, List, Time32, Time64, Timestamp,
};
use arrow::datatypes::IntervalUnit::MonthDayNano;
use arrow::datatypes::{DECIMAL128_MAX_PRECISION, DECIMAL128_MAX_SCALE, Field};
use datafusion::common::utils::list_ndims;
use datafusion::common::{DFSchema, Result, ScalarValue};
use datafusion::logical_expr::planner::{ExprPlanner, PlannerResult, RawBinaryExpr};
use datafusion::logical_expr::{BinaryExpr, Expr, ExprSchemable, Operator, cast};
use datafusion::sql::sqlparser::ast::BinaryOperator::{
    Arrow, ArrowAt, AtArrow, Divide, Eq, Gt, GtEq, LongArrow, Lt, LtEq, Minus, Modulo, Multiply,
    NotEq, PGOverlap, PGStartsWith, Plus, StringConcat,
};

use super::coercion::{as_type, unify};
use super::{literals, named_draws, substrings, untyped};
use crate::functions::arrays::CONTAINS;
use crate::functions::time::wall_clock;
use crate::functions::{json, named, span};

/// Must come before DataFusion's own planners.
#[derive(Debug)]
pub struct Operators;

impl ExprPlanner for Operators {
    fn plan_substring(&self, arguments: Vec<Expr>) -> Result<PlannerResult<Vec<Expr>>> {
        let planned = match &arguments[..] {
            [text, pattern] => substrings::by_pattern(text, pattern)?,
            _ => None,
        };
        Ok(planned.map_or(PlannerResult::Original(arguments), PlannerResult::Planned))
    }

    /// The planner would refuse a date beside a quoted one before any rule could give that its type.
    fn plan_array_literal(
        &self,
        items: Vec<Expr>,
        schema: &DFSchema,
    ) -> Result<PlannerResult<Vec<Expr>>> {
        let is_time = |it: &Expr| it.get_type(schema).is_ok_and(|it| it.is_temporal());
        Ok(match items.iter().any(is_text) && items.iter().any(is_time) {
            true => PlannerResult::Planned(named("make_array").call(items)),
            false => PlannerResult::Original(items),
        })
    }

    fn plan_binary_op(
        &self,
        mut raw: RawBinaryExpr,
        schema: &DFSchema,
    ) -> Result<PlannerResult<RawBinaryExpr>> {
        let marks = [literals::plan, named_draws::plan, crate::views::missing::plan];
        if let Some(marked) = marks.iter().find_map(|plan| plan(&raw)) {
            return Ok(PlannerResult::Planned(marked));
        }
        // The planner would refuse `span > '1 day'` before any rule could give the text a type.
        // Beside a number it can wait, and must: the planner may be mistaken about the kind of number.
        let is_number = |it: &Expr| it.get_type(schema).is_ok_and(|it| it.is_numeric());
        if matches!(raw.op, Eq | NotEq | Lt | LtEq | Gt | GtEq)
            && (is_text(&raw.left) && !is_number(&raw.right)
                || is_text(&raw.right) && !is_number(&raw.left))
        {
            unify(vec![&mut raw.left, &mut raw.right], schema);
        }
        // DataFusion's planner would call its own forms of these functions, which take no decimal.
        if raw.op == StringConcat {
            let depth = |it: &Expr| it.get_type(schema).map(|it| list_ndims(&it));
            let (left, right) = (depth(&raw.left)?, depth(&raw.right)?);
            let function = match left.cmp(&right) {
                Ordering::Equal => return Ok(PlannerResult::Original(raw)),
                _ if left.min(right) > 0 => "array_concat",
                Ordering::Less => "array_prepend",
                Ordering::Greater => "array_append",
            };
            return Ok(PlannerResult::Planned(named(function).call(vec![raw.left, raw.right])));
        }
        if matches!(raw.op, Arrow | LongArrow) {
            let function = if raw.op == Arrow { json::CHILD } else { json::CHILD_TEXT };
            return Ok(PlannerResult::Planned(function.call(vec![raw.left, raw.right])));
        }
        if raw.op == PGStartsWith {
            return Ok(PlannerResult::Planned(
                named("starts_with").call(vec![raw.left, raw.right]),
            ));
        }
        if raw.op == PGOverlap {
            // To that function a NULL item equals another.
            let known = named("array_compact").call(vec![raw.left]);
            return Ok(PlannerResult::Planned(named("array_has_any").call(vec![known, raw.right])));
        }
        if !matches!(raw.op, Plus | Minus | Multiply | Divide | Modulo | AtArrow | ArrowAt) {
            return Ok(PlannerResult::Original(raw));
        }
        let quoted = [is_text(&raw.left), is_text(&raw.right)];
        if quoted.contains(&true) {
            untyped::as_numbers(&mut [&mut raw.left, &mut raw.right], schema);
        }
        untyped::beside_a_time(&mut raw.left, &raw.op, &raw.right, schema);
        untyped::beside_a_time(&mut raw.right, &raw.op, &raw.left, schema);
        let (Ok(left_type), Ok(right_type)) =
            (raw.left.get_type(schema), raw.right.get_type(schema))
        else {
            return Ok(PlannerResult::Original(raw));
        };
        let RawBinaryExpr { op, mut left, mut right } = raw;
        let both = |test: fn(&DataType) -> bool| test(&left_type) && test(&right_type);
        if both(DataType::is_numeric)
            || op == Minus && both(|it| matches!(it, Date32 | Timestamp(..)))
        {
            mark_guesses([&mut left, &mut right], quoted);
        }
        let interval = |span: Expr| cast(span, Interval(MonthDayNano));
        let planned = |expr| Ok(PlannerResult::Planned(expr));
        match (&left_type, &op, &right_type) {
            (List(_), AtArrow, List(_)) => return planned(CONTAINS.call(vec![left, right])),
            (List(_), ArrowAt, List(_)) => return planned(CONTAINS.call(vec![right, left])),
            (_, AtArrow | ArrowAt, _) => {}

            (Interval(_) | Duration(_), Multiply, _) => {
                return planned(span::MULTIPLY.call(vec![left, right]));
            }
            (_, Multiply, Interval(_) | Duration(_)) => {
                return planned(span::MULTIPLY.call(vec![right, left]));
            }
            (Interval(_) | Duration(_), Divide, by) if by.is_numeric() => {
                return planned(span::DIVIDE.call(vec![left, right]));
            }
            (Date32, Plus | Minus, Interval(_) | Duration(_)) => left = cast(left, wall_clock()),
            (Interval(_) | Duration(_), Plus, Date32) => right = cast(right, wall_clock()),
            (Date32, Plus, Time32(_) | Time64(_)) => {
                (left, right) = (cast(left, wall_clock()), interval(right))
            }
            (Time32(_) | Time64(_), Plus, Date32) => {
                (left, right) = (cast(right, wall_clock()), interval(left))
            }
            (Time32(_) | Time64(_), Plus | Minus, Duration(_)) => right = interval(right),
            (Duration(_), Plus | Minus, Duration(_)) => {
                (left, right) = (interval(left), interval(right))
            }
            (Timestamp(..), Minus, Timestamp(..) | Date32) | (Date32, Minus, Timestamp(..)) => {
                unify(vec![&mut left, &mut right], schema);
            }

            (a, _, b) if is_in_doubles([(&left, a), (&right, b)], op == Multiply, op == Divide) => {
                (left, right) = (as_type(left, a, &Float64), as_type(right, b, &Float64));
                // The float may be a quotient, and so to Postgres a `numeric` like the decimal beside it.
                mark_guesses([&mut left, &mut right], [a, b].map(|it| *it != Float64));
            }
            _ => {}
        }
        Ok(PlannerResult::Original(RawBinaryExpr { op, left, right }))
    }
}

fn is_text(expr: &Expr) -> bool {
    matches!(expr.as_literal(), Some(ScalarValue::Utf8(_)))
}

/// Names the casts that arithmetic is given only so that the planner will take it.
const GUESS: &str = "guess";

fn mark_guesses(operands: [&mut Expr; 2], are_guesses: [bool; 2]) {
    for (operand, is_guess) in operands.into_iter().zip(are_guesses) {
        if is_guess && let Expr::Cast(cast) = operand {
            cast.field = Field::new(GUESS, cast.field.data_type().clone(), true).into();
        }
    }
}

pub(crate) fn without_guesses(operand: &Expr) -> &Expr {
    match operand {
        Expr::Cast(cast) if cast.field.name() == GUESS => without_guesses(&cast.expr),
        _ => operand,
    }
}

/// Undoes the planner's guesses, and gives quoted text the type that the other operand has in the end.
pub(super) fn retype_text(
    BinaryExpr { left, op, right }: &mut BinaryExpr,
    schema: &DFSchema,
) -> bool {
    let mut had_guesses = false;
    for operand in [&mut **left, &mut **right] {
        while let Expr::Cast(cast) = operand
            && cast.field.name() == GUESS
        {
            *operand = std::mem::take(&mut *cast.expr);
            had_guesses = true;
        }
    }
    if had_guesses && !untyped::as_numbers(&mut [left, right], schema) && *op == Operator::Minus {
        untyped::beside_a_time(left, &Minus, right, schema);
        untyped::beside_a_time(right, &Minus, left, schema);
    }
    had_guesses
}

/// The planner can be mistaken about the type of a `CASE`, a `coalesce` or a `UNION`. This mends the
/// cases in which that would give a wrong answer, once the types of the operands are known.
pub(super) fn retype(BinaryExpr { left, op, right }: &mut BinaryExpr, schema: &DFSchema) -> bool {
    if !op.is_numerical_operators() {
        return false;
    }
    let (Ok(a), Ok(b)) = (left.get_type(schema), right.get_type(schema)) else { return false };
    let (is_product, is_quotient) = (*op == Operator::Multiply, *op == Operator::Divide);
    let (to_left, to_right) = match (&a, &b) {
        (Date32, Interval(_)) => (wall_clock(), b.clone()),
        (Interval(_), Date32) => (a.clone(), wall_clock()),
        _ if is_in_doubles([(left, &a), (right, &b)], is_product, is_quotient) => {
            (Float64, Float64)
        }
        _ => return false,
    };
    **left = as_type(std::mem::take(left), &a, &to_left);
    **right = as_type(std::mem::take(right), &b, &to_right);
    true
}

/// Whether arithmetic on a decimal must be done in doubles: it meets a float, is a quotient,
/// or is a product whose places would leave a decimal little room or none.
fn is_in_doubles(operands: [(&Expr, &DataType); 2], is_product: bool, is_quotient: bool) -> bool {
    const MOST_PLACES: i8 = 30;
    let any = |test: fn(&DataType) -> bool| operands.iter().any(|(_, it)| test(it));
    if !any(DataType::is_decimal) || any(|it| !it.is_numeric() && !it.is_null()) {
        return false;
    }
    match operands {
        [(left, &Decimal128(left_digits, a)), (right, &Decimal128(right_digits, b))]
            if is_product && left_digits + right_digits > DECIMAL128_MAX_PRECISION =>
        {
            // Whoever declared both so wants every digit, or an error.
            let are_declared =
                [left, right].iter().all(|it| matches!(it, Expr::Column(_) | Expr::Cast(_)));
            a + b > if are_declared { DECIMAL128_MAX_SCALE } else { MOST_PLACES }
        }
        _ => is_quotient || any(DataType::is_floating),
    }
}
