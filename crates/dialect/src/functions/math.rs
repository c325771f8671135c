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
//!
//! Rounding a float multiplies it by a power of ten, which can overflow.
//!
//! ```sql
//! SELECT round(1.7e308, 1), trunc(1.5e0, 400), round(1.5e0, -400)
//! ----
//! 1.7e308 1.5 0.0
//! ```

use std::f64::consts::LN_2;
use std::sync::Arc;

use arrow::array::{AsArray, BooleanArray, Float64Array};
use arrow::compute::{cast, nullif};
use arrow::datatypes::{DECIMAL128_MAX_PRECISION, DataType, Float64Type, Int64Type};
use datafusion::common::{Result, ScalarValue, exec_err};
use datafusion::logical_expr::{ColumnarValue, ScalarFunctionArgs};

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

/// DataFusion's `trunc` of one argument takes the sign from a zero.
pub(super) fn whole_part(args: &[ColumnarValue]) -> Result<Option<ColumnarValue>> {
    match args {
        [floats] if floats.data_type().is_floating() => {
            Ok(map(&floats.cast_to(&DataType::Float64, None)?, f64::trunc))
        }
        _ => Ok(None),
    }
}

/// DataFusion's `nullif` compares floats by their bits, and so tells -0.0 from 0.0.
pub(super) fn null_if(args: &[ColumnarValue]) -> Result<Option<ColumnarValue>> {
    if !args.iter().all(|it| it.data_type().is_floating()) {
        return Ok(None);
    }
    let arrays = ColumnarValue::values_to_arrays(args)?;
    let (a, b) = (cast(&arrays[0], &DataType::Float64)?, cast(&arrays[1], &DataType::Float64)?);
    let is_equal = BooleanArray::from_binary(
        a.as_primitive::<Float64Type>(),
        b.as_primitive::<Float64Type>(),
        |a, b| a == b || a.is_nan() && b.is_nan(),
    );
    let values = nullif(&arrays[0], &is_equal)?;
    Ok(Some(match args.iter().any(|it| matches!(it, ColumnarValue::Array(_))) {
        true => ColumnarValue::Array(values),
        false => ColumnarValue::Scalar(ScalarValue::try_from_array(&values, 0)?),
    }))
}

/// `trunc` would keep only the low 32 bits of its number of places.
pub(super) fn limit_places(call: &mut ScalarFunctionArgs) -> Result<()> {
    let limit = |places: i64| places.clamp(i32::MIN.into(), i32::MAX.into());
    match call.args.get_mut(1) {
        Some(ColumnarValue::Scalar(ScalarValue::Int64(Some(places)))) => *places = limit(*places),
        Some(ColumnarValue::Array(places)) if *places.data_type() == DataType::Int64 => {
            *places = Arc::new(places.as_primitive::<Int64Type>().unary::<_, Int64Type>(limit));
        }
        _ => {}
    }
    Ok(())
}

/// `rounded` is what `round` or `trunc` made of `args`. Where that overflowed, the value had no digits
/// at the place, or else the place was beyond all floats.
pub(super) fn without_overflow(
    args: &[ColumnarValue],
    rounded: ColumnarValue,
) -> Result<ColumnarValue> {
    let (data_type, [_, _]) = (rounded.data_type(), args) else { return Ok(rounded) };
    if !data_type.is_floating() {
        return Ok(rounded);
    }
    let results = cast(&rounded.to_array(1)?, &DataType::Float64)?;
    if results.as_primitive::<Float64Type>().values().iter().all(|it| it.is_finite()) {
        return Ok(rounded);
    }
    let doubles = |arg: &ColumnarValue| -> Result<Float64Array> {
        Ok(cast(&arg.to_array(results.len())?, &DataType::Float64)?.as_primitive().clone())
    };
    let (values, places) = (doubles(&args[0])?, doubles(&args[1])?);
    let mend = |(row, result): (usize, Option<f64>)| match (result, values.value(row)) {
        (Some(result), value) if !result.is_finite() && value.is_finite() => {
            match places.value(row) {
                0.0.. => Ok(Some(value)),
                _ if result.is_nan() => Ok(Some(0f64.copysign(value))),
                _ => exec_err!("{value:e} is out of range once it is rounded"),
            }
        }
        (Some(_), value) if !value.is_finite() => Ok(Some(value)),
        _ => Ok(result),
    };
    let mended = results.as_primitive::<Float64Type>().iter().enumerate().map(mend);
    let mended = cast(&mended.collect::<Result<Float64Array>>()?, &data_type)?;
    Ok(match rounded {
        ColumnarValue::Scalar(_) => ScalarValue::try_from_array(&mended, 0)?.into(),
        ColumnarValue::Array(_) => mended.into(),
    })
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
