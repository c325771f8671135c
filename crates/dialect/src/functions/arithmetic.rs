//! The functions that [checked arithmetic](crate::workarounds::with_checks) is planned as.
//!
//! Arrow's checked kernels stop at the first overflow, and that branch keeps them to one value at a
//! time. These note an overflow and go on, and only then ask Arrow whether it was in a row that is
//! not NULL.

use std::sync::Arc;

use arrow::array::{Array, ArrayRef, AsArray, Datum, PrimitiveArray};
use arrow::buffer::NullBuffer;
use arrow::compute::cast;
use arrow::compute::kernels::numeric;
use arrow::datatypes::DataType::{self, Decimal128, Int32, Int64};
use arrow::datatypes::{
    ArrowPrimitiveType, DECIMAL128_MAX_PRECISION, Decimal128Type, Int32Type, Int64Type,
};
use arrow::error::ArrowError;
use datafusion::common::{Result, exec_err};
use datafusion::logical_expr::ColumnarValue;
use datafusion::physical_expr_common::datum::apply;

use super::own::{Call, Own, Types};
pub use apiary_exec::scan::{ONE_NAN_NAME, one_nan};

pub(crate) const IN_RANGE_NAME: &str = "in_range";

macro_rules! checked {
    ($name:literal, $overflowing:ident, $arrow:path) => {
        Own::new($name, "integers", unchanged, |call| {
            let quickly = match call.value(0).data_type() {
                Int32 => pairwise::<Int32Type>(call, i32::$overflowing)?,
                Int64 => pairwise::<Int64Type>(call, i64::$overflowing)?,
                _ => None,
            };
            quickly.map_or_else(|| carefully(call, $arrow), Ok)
        })
    };
}

pub const ADD: Own = checked!("checked_add", overflowing_add, numeric::add);
pub(crate) const SUBTRACT: Own = checked!("checked_sub", overflowing_sub, numeric::sub);
pub(crate) const MULTIPLY: Own = checked!("checked_mul", overflowing_mul, numeric::mul);
pub(crate) const NEGATE: Own =
    Own::new("checked_neg", "an integer", unchanged, |call| Ok(numeric::neg(&call.array(0)?)?));

pub const ONE_NAN: Own =
    Own::new(ONE_NAN_NAME, "a float", unchanged, |call| Ok(one_nan(call.array(0)?)));

/// Arrow checks decimals only against their 128 bits, which hold some numbers of 39 digits. It would
/// write such a number without its last digit, and so as a tenth of itself.
pub(crate) const IN_RANGE: Own = Own::new(IN_RANGE_NAME, "a decimal", unchanged, |call| {
    let values = call.array(0)?;
    let decimals = values.as_primitive_opt::<Decimal128Type>();
    if decimals.is_some_and(|it| it.validate_decimal_precision(DECIMAL128_MAX_PRECISION).is_err()) {
        return exec_err!(
            "the result has too many digits for a DECIMAL; cast an operand to DOUBLE"
        );
    }
    Ok(values)
});

/// A cast of an integer to a decimal, and a product of decimals, whose types show that they need no
/// check. `ticks * 0.1` is one of each.
pub(crate) const WIDEN: Own = Own::new("as_decimal", "an integer", widened, |call| {
    let wide = cast(&call.array(0)?, &Int64)?
        .as_primitive::<Int64Type>()
        .unary::<_, Decimal128Type>(i128::from);
    Ok(Arc::new(wide.with_data_type(call.original.return_type().clone())))
});
pub(crate) const MULTIPLY_DECIMALS: Own =
    Own::new("decimal_mul", "short decimals", product, |call| {
        let product =
            pairwise::<Decimal128Type>(call, |left, right| (left.wrapping_mul(right), false))?;
        product.map_or_else(|| carefully(call, numeric::mul), Ok)
    });

fn unchanged(given: &[DataType]) -> Option<Types> {
    Some((given.to_vec(), given.first()?.clone()))
}

/// The decimals to which DataFusion's coercion casts integers.
pub fn widened(given: &[DataType]) -> Option<Types> {
    match given {
        [Int32] => Some((given.to_vec(), Decimal128(10, 0))),
        [Int64] => Some((given.to_vec(), Decimal128(20, 0))),
        _ => None,
    }
}

pub(crate) fn product(given: &[DataType]) -> Option<Types> {
    let [Decimal128(left_digits, left_scale), Decimal128(right_digits, right_scale)] = *given
    else {
        return None;
    };
    let digits = left_digits + right_digits + 1;
    (digits <= DECIMAL128_MAX_PRECISION)
        .then(|| (given.to_vec(), Decimal128(digits, left_scale + right_scale)))
}

/// `None` if `operation` said that it overflowed, or an operand is a constant NULL.
fn pairwise<T: ArrowPrimitiveType>(
    call: &Call,
    operation: impl Fn(T::Native, T::Native) -> (T::Native, bool),
) -> Result<Option<ArrayRef>> {
    let (left, right) = (call.value(0).to_array(1)?, call.value(1).to_array(1)?);
    let (left, right) = (left.as_primitive::<T>(), right.as_primitive::<T>());
    let is_constant = |at| matches!(call.value(at), ColumnarValue::Scalar(_));
    let (mut values, mut has_overflowed) = (vec![T::Native::default(); call.rows], false);
    let mut put = |slot: &mut T::Native, left, right| {
        let (value, overflowed) = operation(left, right);
        *slot = value;
        has_overflowed |= overflowed;
    };
    let nulls = match (is_constant(0), is_constant(1)) {
        (true, _) if left.is_null(0) => return Ok(None),
        (_, true) if right.is_null(0) => return Ok(None),
        (_, true) => {
            let constant = right.value(0);
            values
                .iter_mut()
                .zip(left.values().iter())
                .for_each(|(slot, it)| put(slot, *it, constant));
            left.nulls().cloned()
        }
        (true, _) => {
            let constant = left.value(0);
            values
                .iter_mut()
                .zip(right.values().iter())
                .for_each(|(slot, it)| put(slot, constant, *it));
            right.nulls().cloned()
        }
        _ => {
            let pairs = left.values().iter().zip(right.values().iter());
            values.iter_mut().zip(pairs).for_each(|(slot, (left, right))| put(slot, *left, *right));
            NullBuffer::union(left.nulls(), right.nulls())
        }
    };
    let result = PrimitiveArray::<T>::new(values.into(), nulls)
        .with_data_type(call.original.return_type().clone());
    Ok((!has_overflowed).then(|| Arc::new(result) as ArrayRef))
}

fn carefully(
    call: &Call,
    kernel: fn(&dyn Datum, &dyn Datum) -> Result<ArrayRef, ArrowError>,
) -> Result<ArrayRef> {
    // Arrow's message has the operands, which would depend on the row that happened to come first.
    let reworded = |error| match error {
        ArrowError::ArithmeticOverflow(_) => ArrowError::ArithmeticOverflow(format!(
            "the result is out of range for {}; cast an operand to BIGINT, DECIMAL or DOUBLE",
            call.value(0).data_type()
        )),
        other => other,
    };
    apply(call.value(0), call.value(1), |left, right| kernel(left, right).map_err(reworded))?
        .into_array(call.rows)
}
