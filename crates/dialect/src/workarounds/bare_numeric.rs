//! A `NUMERIC` with neither precision nor scale, which in Postgres keeps every digit.
//!
//! ```sql
//! SELECT CAST(0.000000004903 AS NUMERIC), CAST(x AS NUMERIC) FROM (VALUES (0.123456789012)) AS t(x)
//! ----
//! 0.000000004903 0.123456789012
//! ```
//!
//! ```sql
//! SELECT CAST(ARRAY[x] AS NUMERIC[])[1] > 0 FROM (VALUES (1e-12)) AS t(x)
//! ----
//! true
//! ```
//!
//! DataFusion gives it ten places. Here a cast has more if its value is known to need them, and is [wide](super::wide_decimals)
//! if that cannot be known. It fails for text that needs more still, or a float that would become 0, and a column [refuses](super::assignment) what it
//! would have to round.

use apiary_table::digits::Digits;
use arrow::datatypes::DataType::{self, Decimal128, Decimal256};
use arrow::datatypes::{DECIMAL_DEFAULT_SCALE, DECIMAL128_MAX_PRECISION, Field};
use datafusion::common::{DFSchema, ScalarValue};
use datafusion::logical_expr::{Expr, ExprSchemable, cast};
use datafusion::sql::sqlparser::ast::{DataType as SqlType, ExactNumberInfo};

use super::wide_decimals::{TO_BE_ROUNDED, WIDE};

const MOST_NARROW_PLACES: i64 = 18;

/// The name of the field that a cast is to, until its places have been chosen.
pub(super) const UNCHOSEN: &str = "numeric";

/// Whether `sql_type` is one.
pub fn is(sql_type: &SqlType) -> bool {
    use {ExactNumberInfo::None, SqlType::*};
    matches!(sql_type, Numeric(None) | Decimal(None) | Dec(None))
}

pub(super) fn unchosen() -> Field {
    Field::new(UNCHOSEN, with_places(0), true)
}

/// The type to which `value` is cast.
pub(super) fn type_for(value: &Expr, schema: &DFSchema) -> DataType {
    let has_no_scale = value
        .get_type(schema)
        .is_ok_and(|it| it.is_floating() || it.is_string() || matches!(it, Decimal256(..)));
    match places_of(value, schema) {
        None if has_no_scale => WIDE,
        places => with_places(places.unwrap_or(0)),
    }
}

/// If `call` rounds a wide decimal to a constant number of places, makes an ordinary decimal of the result.
pub(super) fn narrow_rounded(call: &mut Expr, schema: &DFSchema) -> bool {
    let Expr::ScalarFunction(function) = call else { return false };
    let (name @ ("round" | "trunc" | "floor" | "ceil"), [value, places @ ..]) =
        (function.func.name(), &mut function.args[..])
    else {
        return false;
    };
    let places = match places.first().map(Expr::as_literal) {
        _ if !matches!(value.get_type(schema), Ok(Decimal256(..))) => return false,
        None => 0,
        Some(Some(ScalarValue::Int64(Some(places @ ..=MOST_NARROW_PLACES)))) => {
            *places.max(&0) as i8
        }
        _ => return false,
    };
    let value = match value {
        Expr::ScalarFunction(call) => {
            let is_wrapper = call.name() == "before_rounding";
            call.args.first_mut().filter(|_| is_wrapper)
        }
        value => Some(value),
    };
    // A float with more places than fit is too small to be anything but 0 here.
    if let ("round" | "trunc", Some(Expr::Cast(float))) = (name, value)
        && *float.field.data_type() == WIDE
        && float.expr.get_type(schema).is_ok_and(|it| it.is_floating())
    {
        float.field = Field::new("", TO_BE_ROUNDED, true).into();
    }
    *call = cast(std::mem::take(call), Decimal128(DECIMAL128_MAX_PRECISION, places));
    true
}

fn with_places(places: u64) -> DataType {
    let places = places.min(DECIMAL128_MAX_PRECISION.into()) as i8;
    Decimal128(DECIMAL128_MAX_PRECISION, places.max(DECIMAL_DEFAULT_SCALE))
}

fn places_of(value: &Expr, schema: &DFSchema) -> Option<u64> {
    let text = match value.get_type(schema).ok()? {
        Decimal128(_, places) => return places.try_into().ok(),
        float if float.is_floating() => return None,
        _ => written(value)?,
    };
    let digits = Digits::of(&text)?;
    let places = digits.places().max(DECIMAL_DEFAULT_SCALE as u64);
    (digits.whole() + places <= DECIMAL128_MAX_PRECISION.into()).then_some(places)
}

/// The digits of `value`, if it is a constant.
fn written(value: &Expr) -> Option<String> {
    match value {
        Expr::Literal(constant, _) => Some(constant.to_string().trim().to_owned()),
        Expr::Cast(cast) => written(&cast.expr),
        Expr::Negative(value) => written(value),
        Expr::Alias(alias) => written(&alias.expr),
        _ => None,
    }
}
