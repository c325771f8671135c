//! Noticing that a sum from cells has wrapped round.
//!
//! The exact sum in a cell wraps, and so does the sum of those. Wrapping arithmetic gives the right
//! answer whenever that fits. Whether it does is told by the sum of the same values as doubles, from
//! which a sum that has wrapped differs by at least the whole range of its type.

use apiary_dialect::functions::aggregate::out_of_range;
use arrow::array::AsArray;
use arrow::compute::cast;
use arrow::datatypes::{DataType, Decimal128Type, Float64Type};
use datafusion::common::{Result, ScalarValue};
use datafusion::logical_expr::{
    Cast, ColumnarValue, Expr, ScalarFunctionArgs, ScalarUDF, ScalarUDFImpl, Signature, Volatility,
    lit,
};

/// `sum`, or the error that summing the rows would give. `total` is the same sum as a double.
pub(crate) fn unless_wrapped(sum: Expr, total: Expr) -> Expr {
    ScalarUDF::from(UnlessWrapped(Signature::any(2, Volatility::Immutable))).call(vec![sum, total])
}

/// The true value of a `sum` of 64 bits, as a decimal. `total` tells how often it has wrapped.
pub(crate) fn unwrapped(sum: Expr, total: Expr) -> Expr {
    let decimal = |number: Expr| Expr::Cast(Cast::new(number.into(), DataType::Decimal128(20, 0)));
    let range = lit(ScalarValue::Decimal128(Some(1 << 64), 20, 0));
    let double = Expr::Cast(Cast::new(sum.clone().into(), DataType::Float64));
    decimal(sum) + decimal((total - double) / lit(2f64.powi(64))) * range
}

#[derive(Debug, PartialEq, Eq, Hash)]
struct UnlessWrapped(Signature);

impl ScalarUDFImpl for UnlessWrapped {
    fn name(&self) -> &str {
        "unless_wrapped"
    }

    fn signature(&self) -> &Signature {
        &self.0
    }

    fn return_type(&self, types: &[DataType]) -> Result<DataType> {
        Ok(types[0].clone())
    }

    fn invoke_with_args(&self, call: ScalarFunctionArgs) -> Result<ColumnarValue> {
        let arguments = ColumnarValue::values_to_arrays(&call.args)?;
        let (sums, totals) = (&arguments[0], arguments[1].as_primitive::<Float64Type>());
        let (half_range, has_room) = match *sums.data_type() {
            DataType::Decimal128(digits, scale) => (
                2f64.powi(127) / 10f64.powi(scale.into()),
                sums.as_primitive::<Decimal128Type>().validate_decimal_precision(digits).is_ok(),
            ),
            _ => (2f64.powi(63), true),
        };
        let doubles = cast(sums, &DataType::Float64)?;
        let mut pairs = doubles.as_primitive::<Float64Type>().iter().zip(totals);
        let is_far = |(sum, total): (f64, f64)| (sum - total).abs() > half_range;
        if !has_room || pairs.any(|(sum, total)| sum.zip(total).is_some_and(is_far)) {
            return Err(out_of_range(sums.data_type()));
        }
        Ok(call.args[0].clone())
    }
}
