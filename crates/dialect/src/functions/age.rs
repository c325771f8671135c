//! `age(later, earlier)`: the years, months, days and time from one to the other, by the calendar.

use std::sync::Arc;

use arrow::array::{ArrayRef, AsArray, IntervalMonthDayNanoArray};
use arrow::compute::try_binary;
use arrow::datatypes::DataType::{self, Date32, Interval, Timestamp};
use arrow::datatypes::IntervalUnit::MonthDayNano;
use arrow::datatypes::{IntervalMonthDayNano, TimestampMicrosecondType as Micros};
use arrow::error::ArrowError;
use chrono::{DateTime, Datelike};
use datafusion::common::Result;

use super::own::{Call, Own, Types, is_text};
use super::time::{DAY_MICROS, instant};

pub(super) const AGE: Own = Own::new("age", "one or two times", types, ages);

fn types(given: &[DataType]) -> Option<Types> {
    let is_time = |it: &DataType| matches!(it, Timestamp(..) | Date32) || is_text(it);
    (given.len() == 2 && given.iter().all(is_time))
        .then(|| (vec![instant(); 2], Interval(MonthDayNano)))
}

fn ages(call: &Call) -> Result<ArrayRef> {
    let (ends, starts) = (call.array(0)?, call.array(1)?);
    let signed = |end: i64, start: i64| {
        let age = if start <= end { age(end, start) } else { age(start, end).map(|it| -it) };
        age.ok_or_else(|| ArrowError::ArithmeticOverflow("a time is beyond the calendar".into()))
    };
    let ages: IntervalMonthDayNanoArray =
        try_binary(ends.as_primitive::<Micros>(), starts.as_primitive::<Micros>(), signed)?;
    Ok(Arc::new(ages))
}

/// Field by field. Days are borrowed from the month of the earlier time.
fn age(later: i64, earlier: i64) -> Option<IntervalMonthDayNano> {
    let (end, start) =
        (DateTime::from_timestamp_micros(later)?, DateTime::from_timestamp_micros(earlier)?);
    let micros = later.rem_euclid(DAY_MICROS) - earlier.rem_euclid(DAY_MICROS);
    let days = end.day() as i32 - start.day() as i32 - i32::from(micros < 0);
    let months = (end.year() - start.year()) * 12 + end.month() as i32 - start.month() as i32;
    let borrowed = if days < 0 { i32::from(start.num_days_in_month()) } else { 0 };
    let nanos = micros.rem_euclid(DAY_MICROS) * 1000;
    Some(IntervalMonthDayNano::new(months - i32::from(days < 0), days + borrowed, nanos))
}
