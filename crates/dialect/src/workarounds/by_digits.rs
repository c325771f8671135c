//! A quotient or a mean of exact numbers is a float here, but is rounded as its digits would be.
//!
//! ```sql
//! SELECT round(x / 2, 2), floor(x / 0.01), trunc(x / 10, 3) FROM (VALUES (1.15)) AS t(x)
//! ----
//! 0.58 115.0 0.115
//! ```
//!
//! ```sql
//! SELECT CAST(x / 2 AS INT), CAST(1.15 / 2 * 100 AS INT) FROM (VALUES (5.0)) AS t(x)
//! ----
//! 3 58
//! ```
//!
//! In plain doubles each of these is a unit short. So a quotient is the double nearest to the true one, and a double that
//! misses a place or a half only in its last bits is rounded as if it were just that.

use std::sync::Arc;

use apiary_table::digits::{Digits, Excess, decimal};
use arrow::array::{ArrayRef, AsArray, Float64Array, ListArray};
use arrow::compute::binary;
use arrow::datatypes::DataType::{self, Decimal128, Decimal256, Float64, Int64};
use arrow::datatypes::{
    DECIMAL128_MAX_PRECISION, DECIMAL256_MAX_PRECISION, Decimal256Type, Float64Type, Int64Type,
    i256,
};
use datafusion::common::utils::base_type;
use datafusion::common::{DFSchema, Result, ScalarValue};
use datafusion::logical_expr::{BinaryExpr, Expr, ExprSchemable, Operator, lit};

use super::coercion::as_type;
use super::{convert, wide_decimals};
use crate::functions::arithmetic::one_nan;
use crate::functions::own::Own;

/// A double holds every whole number of so many digits.
const DIGITS_OF_A_DOUBLE: u8 = 15;
/// By how much of itself a few roundings can move one.
const SLACK: f64 = 2.0 * f64::EPSILON;

/// The call that stands for `arithmetic`, if plain doubles or Arrow's decimals would not do.
pub(super) fn in_place_of(arithmetic: &BinaryExpr, schema: &DFSchema) -> Option<Expr> {
    let operands = [&*arithmetic.left, &*arithmetic.right];
    let is_wide = |it: &&Expr| matches!(it.get_type(schema), Ok(Decimal256(..)));
    match arithmetic.op {
        Operator::Multiply if operands.iter().any(is_wide) => {
            let are_exact =
                operands.iter().all(|it| it.get_type(schema).is_ok_and(|it| is_exact(&it)));
            are_exact.then(|| wide_decimals::PRODUCT.call(operands.map(Expr::clone).into()))
        }
        Operator::Divide if operands.iter().any(|it| has_fraction(it, schema)) => {
            Some(QUOTIENT.call(operands.iter().map(|it| exact(it, schema)).collect::<Option<_>>()?))
        }
        _ => None,
    }
}

/// The plain division that gives all but the last bit of `expr`, if that is such a quotient.
pub fn as_plain_division(expr: &Expr) -> Option<Expr> {
    let Expr::ScalarFunction(call) = expr else { return None };
    let [a, b] = [0, 1].map(|at| {
        let operand = call.args.get(at).filter(|_| call.name() == "quotient")?;
        Some(as_type(operand.clone(), &DataType::Null, &Float64))
    });
    Some(a? / b?)
}

fn is_exact(data_type: &DataType) -> bool {
    data_type.is_integer() || matches!(data_type, Decimal128(_, 0..) | Decimal256(_, 0..))
}

fn has_fraction(operand: &Expr, schema: &DFSchema) -> bool {
    match operand.as_literal() {
        Some(ScalarValue::Float64(Some(constant))) => constant.fract() != 0.0,
        _ => matches!(operand.get_type(schema), Ok(Decimal128(_, 1..) | Decimal256(_, 1..))),
    }
}

/// `operand`, unless it is a float. A constant has become one only as it was planned.
fn exact(operand: &Expr, schema: &DFSchema) -> Option<Expr> {
    let Some(ScalarValue::Float64(Some(constant))) = operand.as_literal() else {
        return is_exact(&operand.get_type(schema).ok()?).then(|| operand.clone());
    };
    let text = format!("{constant:e}");
    let places = Some(Digits::of(&text)?.places())
        .filter(|it| *it <= DECIMAL128_MAX_PRECISION.into())? as i8;
    let digits = decimal(&text, DIGITS_OF_A_DOUBLE, places, Excess::Refuse)?;
    Some(lit(ScalarValue::Decimal128(Some(digits), DECIMAL128_MAX_PRECISION, places)))
}

const QUOTIENT: Own = Own::new(
    "quotient",
    "two exact numbers",
    |given| Some((given.to_vec(), Float64)),
    |call| {
        let widened = |at: usize| {
            let places = match call.value(at).data_type() {
                Decimal128(_, places) | Decimal256(_, places) => places,
                _ => 0,
            };
            convert(&call.array(at)?, &Decimal256(DECIMAL256_MAX_PRECISION, places))
        };
        let (a, b) = (widened(0)?, widened(1)?);
        let (a, b) = (a.as_primitive::<Decimal256Type>(), b.as_primitive::<Decimal256Type>());
        let exponent = i32::from(b.scale() - a.scale());
        let quotients: Float64Array = binary(a, b, |a, b| quotient(a, b, exponent))?;
        Ok(one_nan(Arc::new(quotients)))
    },
);

/// `a / b` times ten to the `exponent`. It is rounded only once if doubles hold both without their last zeros.
pub(crate) fn quotient(a: i256, b: i256, exponent: i32) -> f64 {
    let ((a, zeros_of_a), (b, zeros_of_b)) = (without_zeros(a), without_zeros(b));
    match exponent + zeros_of_a - zeros_of_b {
        exponent @ 0.. => a * 10f64.powi(exponent) / b,
        exponent => a / (b * 10f64.powi(-exponent)),
    }
}

/// `number` without its last zeros, and how many those were.
fn without_zeros(number: i256) -> (f64, i32) {
    let Some(mut short) = number.to_i128().and_then(|it| i64::try_from(it).ok()) else {
        let digits = number.to_string();
        let kept = digits.trim_end_matches('0');
        return (kept.parse().expect("they are digits"), (digits.len() - kept.len()) as i32);
    };
    let mut zeros = 0;
    while short != 0 && short % 10 == 0 {
        (short, zeros) = (short / 10, zeros + 1);
    }
    (short as f64, zeros)
}

/// `before_rounding(value, places)` moves a double a little away from zero if it stands for a whole or a half of the
/// last place. Any other value stays as it is.
pub(super) const BEFORE_ROUNDING: Own = Own::new(
    "before_rounding",
    "a number and its places",
    |given| Some((vec![given.first()?.clone(), Int64], given[0].clone())),
    |call| {
        let (values, places) = (call.array(0)?, call.array(1)?);
        let places = places.as_primitive::<Int64Type>();
        let Some(doubles) = values.as_primitive_opt::<Float64Type>() else {
            // Only a cast rounds an array, and its places are a constant.
            let places = places.values().first().copied().unwrap_or(0);
            return each_double(&values, &|it| moved(it, places));
        };
        let moved: Float64Array = binary(doubles, places, moved)?;
        Ok(Arc::new(moved))
    },
);

fn moved(value: f64, places: i64) -> f64 {
    let halves_in_one = 2.0 * 10f64.powi(places.clamp(0, 22) as i32);
    let halves = (value * halves_in_one).round();
    let meant = halves / halves_in_one;
    let is_on_one =
        halves.abs() < 1e11 && (value - meant).abs() <= value.abs() * SLACK && places <= 22;
    match (is_on_one, places) {
        (false, _) => value,
        (true, 0) => meant,
        (true, _) => meant * (1.0 + 2.0 * SLACK),
    }
}

/// `value`, which in Postgres is a `numeric`, made ready to be cast `to` a type that may round it.
pub(super) fn before_cast(value: Expr, to: &DataType) -> Expr {
    match base_type(to) {
        to if to.is_integer() => NEAREST_WHOLE.call(vec![value]),
        Decimal128(_, places @ 0..) => BEFORE_ROUNDING.call(vec![value, lit(i64::from(places))]),
        _ => value,
    }
}

/// A cast would take a half to the even neighbour. Any value but a double stays as it is.
const NEAREST_WHOLE: Own = Own::new(
    "nearest_whole",
    "a number",
    |given| Some((given.to_vec(), given.first()?.clone())),
    |call| each_double(&call.array(0)?, &|it| moved(it, 0).round()),
);

/// `values` with a `change` to each that is a double, in arrays too.
fn each_double(values: &ArrayRef, change: &dyn Fn(f64) -> f64) -> Result<ArrayRef> {
    Ok(if let Some(lists) = values.as_list_opt::<i32>() {
        let (item, offsets, items, nulls) = lists.clone().into_parts();
        Arc::new(ListArray::try_new(item, offsets, each_double(&items, change)?, nulls)?)
    } else if let Some(doubles) = values.as_primitive_opt::<Float64Type>() {
        Arc::new(doubles.unary::<_, Float64Type>(change))
    } else {
        Arc::clone(values)
    })
}
