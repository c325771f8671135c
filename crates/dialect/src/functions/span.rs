//! The parts of an interval or of a difference of times, and their products with numbers.
//!
//! ```sql
//! SELECT extract(hour FROM TIMESTAMP '2026-01-02 06:00:00' - TIMESTAMP '2026-01-01')
//! ----
//! 6
//! ```
//!
//! ```sql
//! SELECT extract(epoch FROM INTERVAL '1 year'), extract(milliseconds FROM INTERVAL '6.789 seconds')
//! ----
//! 31557600.0 6789
//! ```
//!
//! In Postgres and DuckDB a difference of times is an interval of whole days and a remainder. In
//! DataFusion it is a `Duration`, a plain count, which is quick to sum and compare. So it stays one
//! until its parts matter, and then becomes that interval.

use std::sync::Arc;

use arrow::array::{Array, ArrayRef, AsArray, Float64Array, Int32Array, IntervalMonthDayNanoArray};
use arrow::compute::{cast, try_binary};
use arrow::datatypes::DataType::{self, Duration, Float64, Int64, Interval};
use arrow::datatypes::IntervalUnit::MonthDayNano;
use arrow::datatypes::{
    Float64Type, Int64Type, IntervalMonthDayNano, IntervalMonthDayNanoType, TimeUnit,
};
use arrow::error::ArrowError;
use datafusion::common::Result;

use super::own::{Call, Own, Types};
use super::time::DAY_MICROS;

pub(crate) const MULTIPLY: Own =
    Own::new("interval_times", USAGE, types, |call| scale(call, |part, by| part * by));
pub(crate) const DIVIDE: Own =
    Own::new("interval_over", USAGE, types, |call| scale(call, |part, by| part / by));

/// `nullif` that takes 24 hours for a day, as a comparison does.
pub(crate) const NULL_IF: Own = Own::new(
    "interval_nullif",
    "two intervals",
    |given| (given.len() == 2).then(|| (vec![Interval(MonthDayNano); 2], Interval(MonthDayNano))),
    null_if,
)
.nullable();

const USAGE: &str = "an interval and a number";
const DAY_SECONDS: f64 = 86_400.0;

/// Intervals as they are, and differences of times as whole days and a remainder.
pub(crate) fn intervals(spans: &dyn Array) -> Result<IntervalMonthDayNanoArray> {
    let Duration(unit) = spans.data_type() else {
        return Ok(cast(spans, &Interval(MonthDayNano))?.as_primitive().clone());
    };
    let (per_day, tick_nanos) = (86_400 * per_second(*unit), 1_000_000_000 / per_second(*unit));
    let in_days = |ticks: i64| {
        let days = (ticks / per_day).try_into().map_err(|_| out_of_range())?;
        Ok::<_, ArrowError>(IntervalMonthDayNano::new(0, days, ticks % per_day * tick_nanos))
    };
    Ok(cast(spans, &Int64)?.as_primitive::<Int64Type>().try_unary(in_days)?)
}

pub(super) fn per_second(unit: TimeUnit) -> i64 {
    match unit {
        TimeUnit::Second => 1,
        TimeUnit::Millisecond => 1_000,
        TimeUnit::Microsecond => 1_000_000,
        TimeUnit::Nanosecond => 1_000_000_000,
    }
}

/// `extract(part FROM spans)`, unless they have no such part.
pub(super) fn extract(part: &str, spans: &dyn Array) -> Result<Option<ArrayRef>> {
    if part == "epoch" {
        return Ok(Some(Arc::new(seconds(spans)?)));
    }
    let of: fn(i64, i64, i64) -> i64 = match part {
        "millennium" => |months, _, _| months / 12_000,
        "century" => |months, _, _| months / 1_200,
        "decade" => |months, _, _| months / 120,
        "year" => |months, _, _| months / 12,
        "quarter" => |months, _, _| months % 12 / 3 + 1,
        "month" => |months, _, _| months % 12,
        "week" => |_, days, _| days / 7,
        "day" => |_, days, _| days,
        "hour" => |_, _, micros| micros / 3_600_000_000,
        "minute" => |_, _, micros| micros / 60_000_000 % 60,
        "second" => |_, _, micros| micros / 1_000_000 % 60,
        "millisecond" => |_, _, micros| micros / 1_000 % 60_000,
        "microsecond" => |_, _, micros| micros % 60_000_000,
        _ => return Ok(None),
    };
    let parts: Int32Array = intervals(spans)?
        .unary(|it| of(it.months.into(), it.days.into(), it.nanoseconds / 1000) as i32);
    Ok(Some(Arc::new(parts)))
}

/// A year has 365.25 days here, and each month that is left over has 30.
fn seconds(spans: &dyn Array) -> Result<Float64Array> {
    if let Duration(unit) = spans.data_type() {
        let ticks = cast(spans, &Int64)?;
        let ticks = ticks.as_primitive::<Int64Type>();
        let seconds =
            |ticks: i64, each: i64| (ticks / each) as f64 + (ticks % each) as f64 / each as f64;
        // Dividing by a constant is many times quicker, and this is the unit of every table's times.
        return Ok(match per_second(*unit) {
            1_000_000 => ticks.unary(|it| seconds(it, 1_000_000)),
            each => ticks.unary(|it| seconds(it, each)),
        });
    }
    Ok(intervals(spans)?.unary(|it| {
        let days = f64::from(it.months / 12) * 365.25
            + f64::from(it.months % 12 * 30)
            + f64::from(it.days);
        days * DAY_SECONDS + it.nanoseconds as f64 / 1e9
    }))
}

fn types(given: &[DataType]) -> Option<Types> {
    let [Interval(_) | Duration(_), by] = given else { return None };
    (by.is_numeric() || by.is_null())
        .then(|| (vec![given[0].clone(), Float64], Interval(MonthDayNano)))
}

/// Each part is scaled by itself. A fraction of a month spills into days, and of a day into time.
fn scale(call: &Call, apply: fn(f64, f64) -> f64) -> Result<ArrayRef> {
    let scale_one = |span: IntervalMonthDayNano, by: f64| {
        let (months, days) = (apply(span.months.into(), by), apply(span.days.into(), by));
        // Without this a third of a month would be a hair short of ten days.
        let tidy = |it: f64| (it * 1e6).round() / 1e6;
        let spilled_days = tidy(months.fract() * 30.0);
        let spilled_seconds = tidy((days.fract() + spilled_days.fract()) * DAY_SECONDS);
        let days = days.trunc() + spilled_days.trunc() + (spilled_seconds / DAY_SECONDS).trunc();
        let micros =
            apply((span.nanoseconds / 1000) as f64, by) + spilled_seconds % DAY_SECONDS * 1e6;
        let most_micros = (i64::MAX / 1000 - DAY_MICROS) as f64;
        let fits = [months, days].iter().all(|it| it.abs() <= i32::MAX.into())
            && micros.abs() <= most_micros;
        let nanos = || micros.round_ties_even() as i64 * 1000;
        fits.then(|| IntervalMonthDayNano::new(months as i32, days as i32, nanos()))
            .ok_or_else(out_of_range)
    };
    let (spans, factors) = (intervals(&call.array(0)?)?, call.array(1)?);
    let scaled = try_binary::<_, _, _, IntervalMonthDayNanoType>(
        &spans,
        factors.as_primitive::<Float64Type>(),
        scale_one,
    )?;
    Ok(Arc::new(scaled))
}

/// In nanoseconds, with a month as 30 days.
pub fn length(span: IntervalMonthDayNano) -> i128 {
    let days = i128::from(span.months) * 30 + i128::from(span.days);
    days * i128::from(DAY_MICROS) * 1000 + i128::from(span.nanoseconds)
}

fn null_if(call: &Call) -> Result<ArrayRef> {
    let (spans, others) = (intervals(&call.array(0)?)?, intervals(&call.array(1)?)?);
    let kept = spans
        .iter()
        .zip(&others)
        .map(|(span, other)| span.filter(|it| Some(length(*it)) != other.map(length)));
    Ok(Arc::new(kept.collect::<IntervalMonthDayNanoArray>()))
}

fn out_of_range() -> ArrowError {
    ArrowError::ArithmeticOverflow("an interval is out of range".into())
}
