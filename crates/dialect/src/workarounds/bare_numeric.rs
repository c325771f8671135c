//! A `NUMERIC` with neither precision nor scale, which in Postgres keeps every digit.
//!
//! ```sql
//! SELECT CAST(0.000000004903 AS NUMERIC), CAST(x AS NUMERIC) FROM (VALUES (0.123456789012)) AS t(x)
//! ----
//! 0.000000004903 0.123456789012
//! ```
//!
//! DataFusion gives it ten places. Here a cast has more if its value is known to need them, and a column
//! [refuses](super::assignment) what it would have to round.

use apiary_table::digits::Digits;
use arrow::datatypes::DataType::{self, Decimal128};
use arrow::datatypes::{DECIMAL_DEFAULT_SCALE, DECIMAL128_MAX_PRECISION, Field};
use datafusion::common::DFSchema;
use datafusion::logical_expr::{Expr, ExprSchemable, TableSource};
use datafusion::sql::sqlparser::ast::{DataType as SqlType, ExactNumberInfo};

/// The name of the field that a cast is to, until its places have been chosen.
pub(super) const UNCHOSEN: &str = "numeric";

/// An extension of a session that says whether a column of a table was declared so.
pub struct BareColumns(pub fn(&dyn TableSource, &str) -> bool);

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
    with_places(places_of(value, schema).unwrap_or(0))
}

fn with_places(places: u64) -> DataType {
    let places = places.min(DECIMAL128_MAX_PRECISION.into()) as i8;
    Decimal128(DECIMAL128_MAX_PRECISION, places.max(DECIMAL_DEFAULT_SCALE))
}

fn places_of(value: &Expr, schema: &DFSchema) -> Option<u64> {
    let text = match value.get_type(schema).ok()? {
        Decimal128(_, places) => return places.try_into().ok(),
        whole if whole.is_integer() => return None,
        // As in Postgres, a `DOUBLE` has 15 digits.
        DataType::Float64 => format!("{:.14e}", written(value)?.parse::<f64>().ok()?),
        _ => written(value)?,
    };
    let digits = Digits::of(&text)?;
    Some(digits.places().min(u64::from(DECIMAL128_MAX_PRECISION).checked_sub(digits.whole())?))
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
