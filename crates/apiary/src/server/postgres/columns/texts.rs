//! The text of the values that arrow-pg would not write as Postgres does.

use std::sync::Arc;

use apiary_query::{TimeZone, print};
use arrow::array::{Array, ArrayRef, AsArray, StringArray, StringBuilder};
use arrow::datatypes::{
    DataType, Field, Float32Type, Float64Type, IntervalMonthDayNanoType, TimestampMicrosecondType,
};
use bytes::BytesMut;
use pgwire::api::results::FieldInfo;
use pgwire::error::PgWireError;
use pgwire::types::ToSqlText;

use super::{carry, cast_strictly, committer, map_items};
use crate::formats::encode::Cells;
use crate::server::postgres::error::{Error, Result, State};

/// The text of each of the `values` of an answer's `column`, or of each item if they are lists.
pub(super) fn of(values: &ArrayRef, column: &Field) -> Result<ArrayRef> {
    let carried = committer(values.data_type());
    match (&carried, TimeZone::printer_for(column)) {
        (DataType::List(_), _) => map_items(values, |items| of(items, column)),
        (DataType::Timestamp(..), Some(in_zone)) => {
            let times = carry(values, &carried)?;
            printed(times.as_primitive::<TimestampMicrosecondType>(), |time, text| {
                *text = in_zone(time)?;
                put_in_era(text);
                Some(())
            })
        }
        (DataType::Timestamp(..) | DataType::Date32, _) => {
            let offset = if TimeZone::is_left_out_of(column) { "" } else { "+00" };
            amended(&cast_strictly(values, &carried)?, |time| from_iso_8601(time, offset))
        }
        (DataType::Interval(_), _) => {
            let spans = carry(values, &carried)?;
            printed(spans.as_primitive::<IntervalMonthDayNanoType>(), print::interval)
        }
        _ if values.data_type().is_nested()
            || matches!(values.data_type(), DataType::Decimal256(..)) =>
        {
            amended(values, |_| {})
        }
        _ => cast_strictly(values, &DataType::Utf8),
    }
}

fn printed<T>(
    values: impl IntoIterator<Item = Option<T>>,
    print: impl Fn(T, &mut String) -> Option<()>,
) -> Result<ArrayRef> {
    let text = |value| {
        let beyond = || Error::new(State::DATA_EXCEPTION, "a time is beyond the calendar");
        let mut text = String::new();
        print(value, &mut text).map(|()| text).ok_or_else(beyond)
    };
    let texts = values.into_iter().map(|value| value.map(text).transpose());
    Ok(Arc::new(texts.collect::<Result<StringArray>>()?))
}

/// Each value as HTTP would give it, and then amended.
fn amended(values: &ArrayRef, amend: impl Fn(&mut String)) -> Result<ArrayRef> {
    let (cells, mut texts, mut text) = (Cells::new(values)?, StringBuilder::new(), String::new());
    for row in 0..values.len() {
        if cells.is_null(row) {
            texts.append_null();
        } else {
            text.clear();
            cells.write(row, &mut text)?;
            amend(&mut text);
            texts.append_value(&text);
        }
    }
    Ok(Arc::new(texts.finish()))
}

/// From `2026-07-01T12:00:00Z` to `2026-07-01 12:00:00` and this `offset`. It may be a date alone.
fn from_iso_8601(time: &mut String, offset: &str) {
    if let Some(at) = time.find('T') {
        time.replace_range(at..=at, " ");
    }
    if time.ends_with('Z') {
        time.replace_range(time.len() - 1.., offset);
    }
    put_in_era(time);
}

/// Takes the sign from the year with which `time` begins. The year 0 is 1 BC.
fn put_in_era(time: &mut String) {
    if time.starts_with('+') {
        time.remove(0);
    } else if let Some(end) = time[1..].find('-')
        && let Ok(year @ ..=0) = time[..=end].parse::<i64>()
    {
        *time = format!("{:04}{} BC", 1 - year, &time[end + 1..]);
    }
}

/// The text of a float that is infinite, or a zero with a sign.
pub(super) fn of_odd_float(floats: &ArrayRef, row: usize) -> Option<&'static str> {
    let float = match floats.as_primitive_opt::<Float64Type>() {
        Some(doubles) => doubles.value(row),
        None => floats.as_primitive::<Float32Type>().value(row).into(),
    };
    match float {
        f64::INFINITY => Some("Infinity"),
        f64::NEG_INFINITY => Some("-Infinity"),
        _ => (float == 0.0 && float.is_sign_negative()).then_some("-0"),
    }
}

pub(super) fn of_float(floats: &ArrayRef, row: usize, field: &FieldInfo) -> Result<Option<String>> {
    let (kind, options, mut text) = (field.datatype(), field.format_options(), BytesMut::new());
    let written = match floats.as_primitive_opt::<Float64Type>() {
        _ if floats.is_null(row) => return Ok(None),
        _ if let Some(text) = of_odd_float(floats, row) => return Ok(Some(text.to_owned())),
        Some(doubles) => doubles.value(row).to_sql_text(kind, &mut text, options),
        None => {
            floats.as_primitive::<Float32Type>().value(row).to_sql_text(kind, &mut text, options)
        }
    };
    written.map_err(PgWireError::ApiError)?;
    Ok(Some(String::from_utf8_lossy(&text).into_owned()))
}
