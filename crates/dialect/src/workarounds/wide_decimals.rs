//! Decimals of 76 digits, which hold a column of floats or text that is cast to a [bare `NUMERIC`](super::bare_numeric).
//!
//! ```sql
//! SELECT CAST(sum(CAST(x AS NUMERIC) * CAST(s AS NUMERIC)) AS TEXT) FROM (VALUES (1e-12, '0.1'), (2e20, '3')) AS t(x, s)
//! ----
//! 600000000000000000000.0000000000001
//! ```
//!
//! Arrow converts them in floating point, and adds up the places of factors until no product fits.

use std::sync::Arc;

use apiary_table::digits::{Excess, wide_decimal};
use arrow::array::{Array, ArrayRef, AsArray, Decimal256Array, RecordBatch, StringArray};
use arrow::compute::CastOptions;
use arrow::datatypes::DataType::{self, Decimal256, Float32, Float64, Utf8};
use arrow::datatypes::{DECIMAL256_MAX_PRECISION, Decimal256Type, DecimalType, Float64Type, i256};
use datafusion::common::{Result, exec_err};

use super::conversions::convert;
use crate::functions::own::Own;

const DIGITS: u8 = DECIMAL256_MAX_PRECISION;
const PLACES: i8 = 38;

/// It holds every value of every decimal that a table can have.
pub const WIDE: DataType = Decimal256(DIGITS, PLACES);

/// For a float that is about to be rounded to few places. Unlike a [`WIDE`] one, it may become 0.
pub(super) const TO_BE_ROUNDED: DataType = Decimal256(DIGITS - 1, PLACES);

/// Those of the column that is made for one. They leave room for an identifier of 20 digits.
pub const STORED_PLACES: i8 = 18;

pub(super) const PRODUCT: Own = Own::new(
    "wide_product",
    "two numbers",
    |_| Some((vec![WIDE, WIDE], WIDE)),
    |call| {
        let (a, b) = (call.array(0)?, call.array(1)?);
        let pairs =
            a.as_primitive::<Decimal256Type>().iter().zip(b.as_primitive::<Decimal256Type>());
        let products = pairs.map(|(a, b)| match a.zip(b).map(|(a, b)| product(a, b)) {
            Some(None) => exec_err!("a product is too large for a NUMERIC"),
            product => Ok(product.flatten()),
        });
        Ok(Arc::new(products.collect::<Result<Decimal256Array>>()?.with_data_type(WIDE)))
    },
);

/// Multiplies wholes and fractions apart, since each such product fits. Places beyond the last are dropped.
fn product(a: i256, b: i256) -> Option<i256> {
    let one = i256::from_i128(10i128.pow(PLACES as u32));
    let of_wholes = (a / one).checked_mul(b)?.checked_add((a % one).checked_mul(b / one)?)?;
    let product = of_wholes.checked_add((a % one) * (b % one) / one)?;
    Decimal256Type::is_valid_decimal_precision(product, DIGITS).then_some(product)
}

/// Casts floats or text. As in Postgres, a `DOUBLE` has 15 digits and a `REAL` six.
pub(super) fn read(
    values: &ArrayRef,
    to: &DataType,
    options: &CastOptions<'static>,
) -> Result<ArrayRef> {
    let Decimal256(digits, places) = *to else { unreachable!("it is only chosen for those") };
    // A float's last digits mean little, so it may lose some, but not all.
    let number = |text: &str| match wide_decimal(text, digits, places, Excess::Round) {
        Some(rounded)
            if *to == WIDE && (rounded == i256::ZERO || values.data_type().is_string()) =>
        {
            wide_decimal(text, digits, places, Excess::Refuse)
        }
        rounded => rounded,
    };
    let of_text = |text: &str| match number(text.trim()) {
        None if !options.safe => exec_err!(
            "Cast error: expected a number of up to {digits} digits, {places} of them places, but found '{text:.60}'"
        ),
        number => Ok(number),
    };
    let numbers: Result<Decimal256Array> = if values.data_type().is_floating() {
        let of_float = |it: f64| match it.abs() {
            _ if *values.data_type() == Float32 => of_text(&format!("{it:.5e}")),
            // Seconds since 1970 need a sixteenth for their microseconds.
            1e9..1e10 => of_text(&format!("{it:.6}")),
            _ => of_text(&format!("{it:.14e}")),
        };
        convert(values, &Float64)?
            .as_primitive::<Float64Type>()
            .iter()
            .map(|it| it.map_or(Ok(None), of_float))
            .collect()
    } else {
        convert(values, &Utf8)?
            .as_string::<i32>()
            .iter()
            .map(|it| it.map_or(Ok(None), of_text))
            .collect()
    };
    Ok(Arc::new(numbers?.with_data_type(to.clone())))
}

/// The digits of one of `numbers`. Nobody chose the places of a [`WIDE`] one, so it has no zeros at their end.
pub fn text_of(numbers: &Decimal256Array, row: usize) -> String {
    let text = Decimal256Type::format_decimal(numbers.value(row), DIGITS + 1, numbers.scale());
    match numbers.scale() == PLACES {
        true => text.trim_end_matches('0').trim_end_matches('.').to_owned(),
        false => text,
    }
}

pub(super) fn texts(values: &ArrayRef) -> ArrayRef {
    let text = |row| values.is_valid(row).then(|| text_of(values.as_primitive(), row));
    Arc::new((0..values.len()).map(text).collect::<StringArray>())
}

/// Returns `rows`, unless a table that is made of them would round some.
pub fn check_can_be_stored(rows: &RecordBatch) -> Result<&RecordBatch> {
    let unit = i256::from_i128(10i128.pow((PLACES - STORED_PLACES) as u32));
    for (field, values) in rows.schema_ref().fields().iter().zip(rows.columns()) {
        if *field.data_type() == WIDE
            && values
                .as_primitive::<Decimal256Type>()
                .iter()
                .flatten()
                .any(|it| it % unit != i256::ZERO)
        {
            return exec_err!(
                "column {:?} has a value of over {STORED_PLACES} places; round it, or cast it to DOUBLE",
                field.name()
            );
        }
    }
    Ok(rows)
}
