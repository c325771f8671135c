//! Constant intervals as whole numbers.
//!
//! ```text
//! in_days(ts - before) > INTERVAL '10 minutes'       =>      ts - before > 600000000 µs
//! ts + INTERVAL '1 second'                           =>      ts + 1000000 µs
//! ```
//!
//! To compare, the dialect restates each row as days and a remainder, which takes a division. To add, Arrow takes each
//! row through the calendar, although in UTC all days are equally long.

use std::sync::Arc;

use arrow::datatypes::{DataType, IntervalMonthDayNano, Schema, TimeUnit};
use datafusion::common::tree_node::{Transformed, TransformedResult};
use datafusion::common::{Result, ScalarValue};
use datafusion::logical_expr::Operator::{Eq, Gt, GtEq, Lt, LtEq, Minus, NotEq, Plus};
use datafusion::physical_expr::expressions::{BinaryExpr, Literal, lit};

use super::Expr;
use super::doubles::argument_of;
use crate::tree::Walk;

const DAY_MICROS: i64 = 86_400_000_000;

/// A longer interval is left to Arrow, which notices a sum that is beyond the calendar.
const MOST_DAYS: i32 = 36_525;

/// An expression with the same values as `expr`, which is over `schema`.
pub(super) fn in_microseconds(expr: Expr, schema: &Schema) -> Result<Expr> {
    let rewrite =
        |expr: Expr| Ok(restated(&expr, schema).map_or(Transformed::no(expr), Transformed::yes));
    expr.transform_up(rewrite).data()
}

fn restated(expr: &Expr, schema: &Schema) -> Option<Expr> {
    let binary = expr.downcast_ref::<BinaryExpr>()?;
    let &ScalarValue::IntervalMonthDayNano(Some(IntervalMonthDayNano {
        months: 0,
        days: days @ 0..=MOST_DAYS,
        nanoseconds,
    })) = binary.right().downcast_ref::<Literal>()?.value()
    else {
        return None;
    };
    let micros = (nanoseconds >= 0 && nanoseconds % 1_000 == 0).then_some(nanoseconds / 1_000)?;
    let left = match (binary.op(), binary.left().data_type(schema).ok()?) {
        (Eq | NotEq | Lt | LtEq | Gt | GtEq, _) if micros < DAY_MICROS => {
            argument_of(binary.left(), "in_days").filter(|it| {
                matches!(it.data_type(schema), Ok(DataType::Duration(TimeUnit::Microsecond)))
            })?
        }
        (Plus | Minus, DataType::Timestamp(TimeUnit::Microsecond, zone))
            if zone.as_deref().is_none_or(|it| it == "UTC") =>
        {
            binary.left()
        }
        _ => return None,
    };
    let right = lit(ScalarValue::DurationMicrosecond(Some(i64::from(days) * DAY_MICROS + micros)));
    let restated: Expr = Arc::new(BinaryExpr::new(Arc::clone(left), *binary.op(), right));
    (restated.data_type(schema).ok()? == expr.data_type(schema).ok()?).then_some(restated)
}
