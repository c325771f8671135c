//! Roots, logarithms and sines are computed in doubles, whatever they are given.
//!
//! ```sql
//! SELECT sqrt(CAST(2 AS REAL))
//! ----
//! 1.4142135623730951
//! ```
//!
//! ```sql
//! SELECT round(asinh(1.7e308))
//! ----
//! 710.0
//! ```

use std::f64::consts::LN_2;
use std::sync::Arc;

use arrow::array::AsArray;
use arrow::datatypes::{DECIMAL128_MAX_PRECISION, DataType, Float64Type};
use datafusion::common::{Result, ScalarValue};
use datafusion::logical_expr::ColumnarValue;

/// Beside `asinh` and `acosh`.
pub(super) const IN_DOUBLES: [&str; 22] = [
    "sqrt", "cbrt", "exp", "ln", "log", "log2", "log10", "power", "degrees", "radians", "sin",
    "cos", "tan", "cot", "asin", "acos", "atan", "atan2", "sinh", "cosh", "tanh", "atanh",
];

/// Beyond this, Rust's `asinh` and `acosh` can overflow on the way, and both equal `ln(2x)`.
const HUGE: f64 = 1e150;

pub(super) fn in_doubles(_: &[DataType], coerced: Vec<DataType>) -> Vec<DataType> {
    vec![DataType::Float64; coerced.len()]
}

/// The ceiling of a decimal 9.5 has one more digit.
pub(super) fn with_room_to_round(_: &[DataType], coerced: Vec<DataType>) -> Vec<DataType> {
    match coerced[..] {
        [DataType::Decimal128(_, scale)] => {
            vec![DataType::Decimal128(DECIMAL128_MAX_PRECISION, scale)]
        }
        _ => coerced,
    }
}

pub(super) fn asinh(args: &[ColumnarValue]) -> Result<Option<ColumnarValue>> {
    Ok(map(
        &args[0],
        |x| if x.abs() > HUGE { (x.abs().ln() + LN_2).copysign(x) } else { x.asinh() },
    ))
}

pub(super) fn acosh(args: &[ColumnarValue]) -> Result<Option<ColumnarValue>> {
    Ok(map(&args[0], |x| if x > HUGE { x.ln() + LN_2 } else { x.acosh() }))
}

fn map(doubles: &ColumnarValue, function: fn(f64) -> f64) -> Option<ColumnarValue> {
    Some(match doubles {
        ColumnarValue::Scalar(ScalarValue::Float64(x)) => {
            ScalarValue::Float64(x.map(function)).into()
        }
        ColumnarValue::Scalar(_) => return None,
        ColumnarValue::Array(array) => {
            let doubles = array.as_primitive_opt::<Float64Type>()?;
            ColumnarValue::Array(Arc::new(doubles.unary::<_, Float64Type>(function)))
        }
    })
}
