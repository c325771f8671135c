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

use arrow::datatypes::DataType::{
    self, Date32, Duration, Float64, Interval, List, Time32, Time64, Timestamp,
};
use arrow::datatypes::IntervalUnit::MonthDayNano;
use datafusion::common::{DFSchema, Result, ScalarValue};
use datafusion::logical_expr::planner::{ExprPlanner, PlannerResult, RawBinaryExpr};
use datafusion::logical_expr::{BinaryExpr, Expr, ExprSchemable, Operator, cast};
use datafusion::sql::sqlparser::ast::BinaryOperator::{
    ArrowAt, AtArrow, Divide, Eq, Gt, GtEq, Lt, LtEq, Minus, Modulo, Multiply, NotEq, Plus,
};

use super::coercion::{as_type, unify};
use super::{literals, untyped};
use crate::dialect::functions::arrays::CONTAINS;
use crate::dialect::functions::span;
use crate::dialect::functions::time::wall_clock;

/// Must come before DataFusion's own planners.
#[derive(Debug)]
pub(crate) struct Operators;

impl ExprPlanner for Operators {
    fn plan_binary_op(
        &self,
        mut raw: RawBinaryExpr,
        schema: &DFSchema,
    ) -> Result<PlannerResult<RawBinaryExpr>> {
        // The planner would refuse `span > '1 day'` before any rule could give the text a type.
        let is_text = |it: &Expr| matches!(it.as_literal(), Some(ScalarValue::Utf8(_)));
        if matches!(raw.op, Eq | NotEq | Lt | LtEq | Gt | GtEq)
            && (is_text(&raw.left) || is_text(&raw.right))
        {
            unify(vec![&mut raw.left, &mut raw.right], schema);
        }
        if !matches!(raw.op, Plus | Minus | Multiply | Divide | Modulo | AtArrow | ArrowAt) {
            return Ok(PlannerResult::Original(raw));
        }
        if is_text(&raw.left) || is_text(&raw.right) {
            untyped::as_numbers(&mut [&mut raw.left, &mut raw.right], schema);
            untyped::beside_a_time(&mut raw.left, &raw.op, &raw.right, schema);
            untyped::beside_a_time(&mut raw.right, &raw.op, &raw.left, schema);
        }
        let (Ok(left_type), Ok(right_type)) =
            (raw.left.get_type(schema), raw.right.get_type(schema))
        else {
            return Ok(PlannerResult::Original(raw));
        };
        let RawBinaryExpr { op, mut left, mut right } = raw;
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

            (a, _, b) if !a.is_numeric() || !b.is_numeric() => {}
            (a, _, b) if a.is_decimal() || b.is_decimal() => {
                let exactly = exactly([(&left, a), (&right, b)]).filter(|_| op != Divide);
                [left, right] = exactly
                    .unwrap_or_else(|| [as_type(left, a, &Float64), as_type(right, b, &Float64)]);
            }
            (_, Divide, _) => {}
            (a, _, b) if a.is_floating() || b.is_floating() => {
                [left, right] = exactly([(&left, a), (&right, b)]).unwrap_or([left, right]);
            }
            _ => {}
        }
        Ok(PlannerResult::Original(RawBinaryExpr { op, left, right }))
    }
}

/// The planner can be mistaken about the type of a `CASE` or a `UNION`. This mends the two cases in
/// which that would give a wrong answer, once the types of the operands are known.
pub(super) fn retype(BinaryExpr { left, op, right }: &mut BinaryExpr, schema: &DFSchema) -> bool {
    if !matches!(op, Operator::Plus | Operator::Minus | Operator::Divide) {
        return false;
    }
    let (Ok(a), Ok(b)) = (left.get_type(schema), right.get_type(schema)) else { return false };
    let (to_left, to_right) = match (&a, &b) {
        (Date32, Interval(_)) => (wall_clock(), b.clone()),
        (Interval(_), Date32) => (a.clone(), wall_clock()),
        _ if *op == Operator::Divide && (a.is_decimal() || b.is_decimal()) => (Float64, Float64),
        _ => return false,
    };
    **left = as_type(std::mem::take(left), &a, &to_left);
    **right = as_type(std::mem::take(right), &b, &to_right);
    true
}

/// Both operands as exact numbers, unless one is a float that is no [literal](literals), or their
/// product would have too many places.
fn exactly(operands: [(&Expr, &DataType); 2]) -> Option<[Expr; 2]> {
    const MOST_PLACES: i8 = 30;
    let mut places = 0;
    let exact = operands.map(|(operand, data_type)| {
        data_type.is_floating().then(|| literals::exact(operand).ok_or(())).transpose()
    });
    let [Ok(left), Ok(right)] = exact else { return None };
    for (literal, (_, data_type)) in [&left, &right].into_iter().zip(operands) {
        let literal_type = literal.as_ref().and_then(Expr::as_literal).map(|it| it.data_type());
        if let DataType::Decimal128(_, scale) = literal_type.as_ref().unwrap_or(data_type) {
            places += scale;
        }
    }
    let has_room = places <= MOST_PLACES || left.is_none() && right.is_none();
    has_room.then(|| {
        [
            left.unwrap_or_else(|| operands[0].0.clone()),
            right.unwrap_or_else(|| operands[1].0.clone()),
        ]
    })
}
