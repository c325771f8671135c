//! A number with a point is exact wherever all that it meets is exact.
//!
//! ```sql
//! SELECT 0.1 + 0.2 = 0.3, floor(0.29 * 100), round(1.005, 2)
//! ----
//! true 29.00 1.01
//! ```
//!
//! In Postgres and DuckDB `0.1` is a decimal, and in DataFusion a `DOUBLE`. Its setting to change
//! that would make decimals of every `VALUES`, `CASE` and recursion, where it then rounds or
//! overflows. So the literal stays a `DOUBLE`, and becomes the decimal that it was written as when
//! it meets an integer, a decimal or another literal. That must happen before constants are folded,
//! since until then a `DOUBLE` literal is always one that was written.

use arrow::datatypes::{DECIMAL128_MAX_PRECISION, DataType};
use datafusion::common::ScalarValue;
use datafusion::logical_expr::{Cast, Expr, lit};

/// The decimal that a `DOUBLE` literal was written as, if it has room.
pub(super) fn exact(expr: &Expr) -> Option<Expr> {
    let Expr::Literal(ScalarValue::Float64(Some(value)), _) = expr else { return None };
    // These are the fewest digits that read back as it, with `.0` for a whole number.
    let digits = if value.fract() == 0.0 { format!("{value}.0") } else { value.to_string() };
    let (precision, scale) = size_of(&digits)?;
    Some(lit(ScalarValue::Decimal128(
        Some(digits.replace('.', "").parse().ok()?),
        precision,
        scale,
    )))
}

/// The precision and scale for a number that neither a `BIGINT` nor a `DOUBLE` would hold as it is
/// written. Such a one is planned as a cast of its text to a decimal.
pub(super) fn beyond_a_double(written: &str) -> Option<(u8, i8)> {
    const DIGITS_ALWAYS_HELD: usize = 15;
    if written.len() <= DIGITS_ALWAYS_HELD || written.contains(['e', 'E']) {
        return None;
    }
    let written = written.replace('_', "");
    let significant = |digits: &str| digits.replace('.', "").trim_matches('0').to_owned();
    let is_held = match written.contains('.') {
        true => significant(&written.parse::<f64>().ok()?.to_string()) == significant(&written),
        false => written.parse::<i64>().is_ok(),
    };
    size_of(&written).filter(|_| !is_held)
}

/// Whether `written` is a whole number that no decimal has room for.
pub(super) fn is_beyond_a_decimal(written: &str) -> bool {
    let digits = written.trim_start_matches('0').replace('_', "");
    digits.len() > DECIMAL128_MAX_PRECISION.into() && digits.bytes().all(|it| it.is_ascii_digit())
}

/// The `DOUBLE` nearest to such a number. Arrow's cast from a decimal can miss it by one bit.
pub(super) fn nearest_double(expr: &Expr) -> Option<Expr> {
    let (cast, sign) = match expr {
        Expr::Negative(inner) => (&**inner, -1.0),
        _ => (expr, 1.0),
    };
    let Expr::Cast(Cast { expr: text, field }) = cast else { return None };
    let written = text.as_literal()?.try_as_str()??;
    let (precision, scale) = size_of(written)?;
    let is_as_written = *field.data_type() == DataType::Decimal128(precision, scale);
    is_as_written.then_some(lit(sign * written.parse::<f64>().ok()?))
}

/// Whether both peers would print this number just as it is written.
pub(super) fn is_plain_decimal(written: &str) -> bool {
    written.split_once('.').is_some_and(|(whole, fraction)| {
        let is_digits = |it: &str| !it.is_empty() && it.bytes().all(|it| it.is_ascii_digit());
        is_digits(whole) && is_digits(fraction) && (whole == "0" || !whole.starts_with('0'))
    })
}

/// The least decimal that holds a number which is written without an exponent.
pub(super) fn decimal_for(written: &str) -> Option<DataType> {
    let (precision, scale) = size_of(written).filter(|_| !written.contains(['e', 'E']))?;
    Some(DataType::Decimal128(precision, scale))
}

fn size_of(digits: &str) -> Option<(u8, i8)> {
    let scale = digits.split_once('.').map_or(0, |(_, fraction)| fraction.len());
    let precision = digits.bytes().filter(u8::is_ascii_digit).count();
    (1..=DECIMAL128_MAX_PRECISION.into())
        .contains(&precision)
        .then_some((precision as u8, scale as i8))
}
