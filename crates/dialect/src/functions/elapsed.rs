//! DuckDB's counts of time: `date_diff`, `epoch_ms` and `epoch_us`.

use std::sync::Arc;

use arrow::array::{ArrayRef, AsArray, Int64Array};
use arrow::compute::kernels::numeric::mul;
use arrow::compute::{cast, try_binary};
use arrow::datatypes::DataType::{self, Date32, Int64, Timestamp, Utf8};
use arrow::datatypes::{Int64Type, TimestampMicrosecondType as Micros};
use arrow::error::ArrowError;
use chrono::{DateTime, Datelike};
use datafusion::common::{Result, exec_err};

use super::own::{Call, Own, is_text};
use super::time::{DAY_MICROS, HOUR_MICROS, instant, wall_clock};

/// How many times a unit begins after the first time, up to the second. Weeks are whole weeks apart.
pub(super) const DATE_DIFF: Own = Own::new(
    "date_diff",
    "a unit and two times",
    |given| {
        matches!(given, [unit, from, to] if is_text(unit) && is_time(from) && is_time(to))
            .then(|| (vec![Utf8, instant(), instant()], Int64))
    },
    date_diff,
)
.with_aliases(&["datediff"]);

pub(super) const EPOCH_MS: Own = Own::new(
    "epoch_ms",
    "a time, or milliseconds since 1970",
    |given| match given {
        [millis] if millis.is_integer() => Some((vec![Int64], wall_clock())),
        [time] if is_time(time) => Some((vec![instant()], Int64)),
        _ => None,
    },
    |call| {
        let given = call.array(0)?;
        Ok(match given.as_primitive_opt::<Micros>() {
            Some(times) => Arc::new(times.unary::<_, Int64Type>(|it| it.div_euclid(1000))),
            None => cast(&mul(&given, &Int64Array::new_scalar(1000))?, &wall_clock())?,
        })
    },
);

pub(super) const EPOCH_US: Own = Own::new(
    "epoch_us",
    "a time",
    |given| matches!(given, [time] if is_time(time)).then(|| (vec![instant()], Int64)),
    |call| Ok(cast(&call.array(0)?, &Int64)?),
);

fn is_time(data_type: &DataType) -> bool {
    matches!(data_type, Timestamp(..) | Date32) || is_text(data_type)
}

fn date_diff(call: &Call) -> Result<ArrayRef> {
    let unit = call.constant_text(0).unwrap_or_default().to_lowercase();
    // A length in microseconds or in months, and how many of those are counted as one.
    let (micros, months, each) = match unit.strip_suffix('s').unwrap_or(&unit) {
        "microsecond" => (1, 0, 1),
        "millisecond" => (1_000, 0, 1),
        "second" => (1_000_000, 0, 1),
        "minute" => (60_000_000, 0, 1),
        "hour" => (HOUR_MICROS, 0, 1),
        "day" => (DAY_MICROS, 0, 1),
        "week" => (DAY_MICROS, 0, 7),
        "month" => (0, 1, 1),
        "quarter" => (0, 3, 1),
        "year" => (0, 12, 1),
        _ => return exec_err!("the unit of date_diff is a constant, from 'microsecond' to 'year'"),
    };
    let number = |time: i64| match months {
        0 => Some(time.div_euclid(micros)),
        _ => DateTime::from_timestamp_micros(time)
            .map(|it| (i64::from(it.year()) * 12 + i64::from(it.month0())).div_euclid(months)),
    };
    let count = |from, to| {
        let count = number(to).zip(number(from)).and_then(|(to, from)| to.checked_sub(from));
        count
            .map(|it| it / each)
            .ok_or_else(|| ArrowError::ArithmeticOverflow("a time is beyond the calendar".into()))
    };
    let (from, to) = (call.array(1)?, call.array(2)?);
    let counts: Int64Array =
        try_binary(from.as_primitive::<Micros>(), to.as_primitive::<Micros>(), count)?;
    Ok(Arc::new(counts))
}
