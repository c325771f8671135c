//! What an `INSERT` stores in a column: the value itself, rounded only where Postgres and DuckDB
//! round it, or else nothing, with an error that names the place.
//!
//! ```sql
//! CREATE TABLE readings (ts TIMESTAMP);
//! INSERT INTO readings VALUES (1782907200)
//! ----
//! error
//! ```
//!
//! ```sql
//! CREATE TABLE readings (light REAL);
//! INSERT INTO readings SELECT 1e39
//! ----
//! error
//! ```
//!
//! DataFusion makes any cast that Arrow has, and stores a day in 1970 and infinity for these.

use std::sync::Arc;

use apiary_exec::error::Error;
use apiary_table::digits::Digits;
use arrow::array::{Array, ArrayRef, AsArray, Decimal128Array, StringArray, new_null_array};
use arrow::datatypes::DataType::{
    self, Boolean, Date32, Decimal128, Float32, Float64, Int64, Timestamp, Utf8,
};
use arrow::datatypes::{DECIMAL128_MAX_PRECISION, FieldRef, Float64Type, Int64Type};
use arrow::util::display::array_value_to_string;
use datafusion::common::{Result, ScalarValue, exec_err};
use datafusion::logical_expr::simplify::{ExprSimplifyResult, SimplifyContext};
use datafusion::logical_expr::{
    ColumnarValue, Expr, ScalarFunctionArgs, ScalarUDF, ScalarUDFImpl, Signature, Volatility, lit,
};

use super::conversions::convert;
use super::literals::is_plain_decimal;
use crate::functions::instants::round_times;
use crate::functions::time::wall_clock;
use crate::text::parse::{self, Excess};

/// Where a value is to be stored.
#[derive(Debug, Clone, PartialEq, Eq, Hash)]
pub(super) struct Place {
    pub(super) column: FieldRef,
    /// Whether it is a [bare `NUMERIC`](super::bare_numeric).
    pub(super) lacks_scale: bool,
    /// The `n` of a `TIMESTAMP(n)`.
    pub(super) second_digits: Option<u8>,
    /// Counted from 1, for a row of `VALUES`.
    pub(super) row: Option<usize>,
}

impl Place {
    /// `value` in the type of the column. If it is a number that was `written` out, those digits are
    /// read, since it is a `DOUBLE` if they are many or have an exponent.
    pub(super) fn assign(self, value: Expr, written: Option<&str>) -> Result<Expr> {
        let to = self.column.data_type();
        let written = written.filter(|it| to.is_numeric() || to.is_string() && prints_alike(it));
        let is_exact = matches!(value.as_literal(), Some(ScalarValue::Int64(_)));
        let value = match value {
            // Drivers write a time so. It is stored as its text would be, by its offset if it has one.
            Expr::Cast(cast)
                if matches!(to, Timestamp(..))
                    && *cast.field.data_type() == wall_clock()
                    && matches!(cast.expr.as_literal(), Some(ScalarValue::Utf8(_))) =>
            {
                *cast.expr
            }
            value => value,
        };
        let constant = match (value, written.filter(|_| !is_exact)) {
            (_, Some(digits)) => {
                let digits: ArrayRef = Arc::new(StringArray::from(vec![digits]));
                self.store(&digits, Excess::Round)?
            }
            (Expr::Literal(constant, _), _) => self.store(&constant.to_array()?, Excess::Refuse)?,
            (value, _) => {
                let signature = Signature::any(1, Volatility::Immutable);
                return Ok(ScalarUDF::from(Assign { place: self, signature }).call(vec![value]));
            }
        };
        Ok(lit(ScalarValue::try_from_array(&constant, 0)?))
    }

    /// `fraction` says what becomes of text such as `2.7` in a column of integers.
    fn store(&self, values: &ArrayRef, fraction: Excess) -> Result<ArrayRef> {
        let to = self.column.data_type();
        let assigned = |values: &ArrayRef| {
            let stored = assigned(values, to, fraction)?;
            if let (true, Decimal128(_, scale)) = (self.lacks_scale, to) {
                check_places(values, *scale)?;
            }
            match self.second_digits {
                Some(digits) => round_times(&stored, digits),
                None => Ok(stored),
            }
        };
        assigned(values).or_else(|error| {
            let is_unfit = |row: &usize| assigned(&values.slice(*row, 1)).is_err();
            let Some(unfit) = (0..values.len()).find(is_unfit) else { return Err(error) };
            let row = self.row.map(|row| format!(" (row {row})")).unwrap_or_default();
            let why = Error::from(error);
            let (name, value) = (self.column.name(), array_value_to_string(values, unfit)?);
            Err(Error::invalid(format!("{why}, so column {name:?} cannot hold {value:.60}{row}"))
                .into())
        })
    }
}

/// Whether both peers would write this number just as it was written.
fn prints_alike(number: &str) -> bool {
    let unsigned = number.strip_prefix('-').unwrap_or(number);
    let is_whole = !unsigned.starts_with('0') && unsigned.bytes().all(|it| it.is_ascii_digit());
    is_whole || is_plain_decimal(unsigned) && (unsigned == number || unsigned.parse() != Ok(0.0))
}

fn assigned(values: &ArrayRef, to: &DataType, fraction: Excess) -> Result<ArrayRef> {
    let from = values.data_type();
    let through = |step: &DataType| assigned(&convert(values, step)?, to, fraction);
    match (from, to) {
        _ if from == to => Ok(Arc::clone(values)),
        _ if values.logical_null_count() == values.len() => Ok(new_null_array(to, values.len())),
        (DataType::Dictionary(_, plain), _) => through(plain),
        (_, Float32 | Float64) if from.is_string() || from.is_numeric() => floats(values, to),
        (_, Decimal128(precision, scale)) if from.is_string() || from.is_floating() => {
            decimals(values, *precision, *scale, Excess::Round)
        }
        _ if from.is_string() && to.is_integer() => convert(values, to).or_else(|error| {
            let whole = decimals(values, DECIMAL128_MAX_PRECISION, 0, fraction);
            convert(&whole.map_err(|_| error)?, to)
        }),
        (_, Boolean) if from.is_integer() => {
            let numbers = convert(values, &Int64)?;
            match numbers.as_primitive::<Int64Type>().iter().flatten().all(|it| it == 0 || it == 1)
            {
                true => convert(values, to),
                false => exec_err!("only 0 and 1 stand for false and true"),
            }
        }
        (_, Timestamp(..) | Date32) if from.is_numeric() => {
            exec_err!("a number is no time; write one in quotes, or use to_timestamp(seconds)")
        }
        _ if from.is_string()
            || to.is_string()
            || from.is_numeric() && to.is_numeric()
            || from.is_binary() && to.is_binary()
            || matches!(
                (from, to),
                (Timestamp(..) | Date32 | DataType::Date64, Timestamp(..) | Date32)
            ) =>
        {
            convert(values, to)
        }
        _ => exec_err!("a value of type {from} is not of type {to}, and needs a CAST"),
    }
}

/// Fails if any of `values` needs more than `scale` places. As in Postgres, a `DOUBLE` has 15 digits.
fn check_places(values: &ArrayRef, scale: i8) -> Result<()> {
    let is_too_fine =
        |text: &str| Digits::of(text.trim()).is_some_and(|it| it.places() > scale as u64);
    let is_rounded = |text: &str| match (values.data_type(), text.parse::<f64>()) {
        (Float64, Ok(double)) => is_too_fine(&format!("{double:.14e}")),
        _ => is_too_fine(text),
    };
    if convert(values, &Utf8)?.as_string::<i32>().iter().flatten().any(is_rounded) {
        return exec_err!(
            "a bare NUMERIC has {scale} places (round the value, or declare a DECIMAL(p, s))"
        );
    }
    Ok(())
}

/// The nearest floats. Arrow's own cast from a decimal can miss them by a bit.
fn floats(values: &ArrayRef, to: &DataType) -> Result<ArrayRef> {
    let from = values.data_type();
    let values = &if from.is_decimal() { convert(values, &Utf8)? } else { Arc::clone(values) };
    let stored = convert(values, to)?;
    let doubles = convert(&stored, &Float64)?;
    for (row, double) in doubles.as_primitive::<Float64Type>().iter().enumerate() {
        // Infinity itself is written without digits.
        if double.is_some_and(f64::is_infinite)
            && array_value_to_string(values, row)?.contains(|it: char| it.is_ascii_digit())
        {
            return exec_err!("the number is too large for {to}");
        }
    }
    Ok(stored)
}

/// A float stands for its shortest text, so 1.005 is rounded up although its bits are a little less.
fn decimals(values: &ArrayRef, precision: u8, scale: i8, excess: Excess) -> Result<ArrayRef> {
    let read = |text: &str| match parse::decimal(text.trim(), precision, scale, excess) {
        Some(number) => Ok(number),
        None => exec_err!("expected a number of at most {precision} digits"),
    };
    let texts = convert(values, &Utf8)?;
    let numbers = texts.as_string::<i32>().iter().map(|text| text.map(read).transpose());
    let numbers: Decimal128Array = numbers.collect::<Result<_>>()?;
    Ok(Arc::new(numbers.with_data_type(Decimal128(precision, scale))))
}

#[derive(Debug, PartialEq, Eq, Hash)]
struct Assign {
    place: Place,
    signature: Signature,
}

impl ScalarUDFImpl for Assign {
    fn name(&self) -> &str {
        "assign"
    }

    fn signature(&self) -> &Signature {
        &self.signature
    }

    fn return_type(&self, _: &[DataType]) -> Result<DataType> {
        Ok(self.place.column.data_type().clone())
    }

    /// Only after coercion is it certain that a value has the column's type already.
    fn simplify(&self, mut args: Vec<Expr>, types: &SimplifyContext) -> Result<ExprSimplifyResult> {
        let has_the_type = types.get_data_type(&args[0])? == *self.place.column.data_type();
        Ok(match has_the_type && self.place.second_digits.is_none() {
            true => ExprSimplifyResult::Simplified(args.remove(0)),
            false => ExprSimplifyResult::Original(args),
        })
    }

    fn invoke_with_args(&self, call: ScalarFunctionArgs) -> Result<ColumnarValue> {
        let values = self.place.store(&call.args[0].to_array(1)?, Excess::Refuse)?;
        Ok(match call.args[0] {
            ColumnarValue::Array(_) => ColumnarValue::Array(values),
            ColumnarValue::Scalar(_) => {
                ColumnarValue::Scalar(ScalarValue::try_from_array(&values, 0)?)
            }
        })
    }
}
