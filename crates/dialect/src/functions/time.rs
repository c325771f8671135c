//! Time in microseconds, all the way.
//!
//! ```sql
//! SELECT date_trunc('month', ts), date_bin(INTERVAL '1 hour', ts)
//! FROM (SELECT arrow_cast('9999-12-31T23:59:59', 'Timestamp(µs)') AS ts)
//! ----
//! 9999-12-01T00:00:00 9999-12-31T23:00:00
//! ```
//!
//! A table holds any timestamp, and a sensor with a flat battery will send the year 1 or 9999.
//! DataFusion likes to work in nanoseconds, which reach only from 1677 to 2262. One such row makes
//! `date_trunc` fail for the whole table, and `date_bin` puts it in a bucket called NULL. Here
//! those stay in microseconds, with DataFusion's answers wherever it has any.

use std::sync::Arc;

use arrow::array::{Array, AsArray, TimestampMicrosecondArray};
use arrow::datatypes::DataType::{self, Timestamp};
use arrow::datatypes::TimeUnit::{Microsecond, Nanosecond};
use chrono::{DateTime, Datelike, Months, NaiveDate, NaiveTime};
use datafusion::common::{DataFusionError, Result, ScalarValue, exec_datafusion_err};
use datafusion::logical_expr::ColumnarValue;

use super::calendar::by_quarter_hours;

pub const HOUR_MICROS: i64 = 3_600_000_000;
pub const DAY_MICROS: i64 = 24 * HOUR_MICROS;

/// The type of a table's times, which is Postgres's `timestamptz`.
pub fn instant() -> DataType {
    Timestamp(Microsecond, Some("UTC".into()))
}

/// The type of a time without a zone. A plain cast to an instant takes it to be in UTC.
pub fn wall_clock() -> DataType {
    Timestamp(Microsecond, None)
}

/// A constant such as `'Days'`, as `day`.
pub fn unit_named(unit: &ScalarValue) -> Option<String> {
    let unit = unit.try_as_str()??.trim_matches(['\'', '"']).to_lowercase();
    Some(unit.strip_suffix('s').filter(|it| it.len() > 2).unwrap_or(&unit).to_owned())
}

/// Whether `unit`, as [`unit_named`] gives it, is shorter than a day.
pub(crate) fn is_within_day(unit: &str) -> bool {
    ["hour", "minute", "second", "millisecond", "microsecond"].contains(&unit)
}

/// `date_trunc` of microseconds.
pub(super) fn date_trunc(args: &[ColumnarValue]) -> Result<Option<ColumnarValue>> {
    let [ColumnarValue::Scalar(unit), times] = args else { return Ok(None) };
    if !matches!(times.data_type(), Timestamp(Microsecond, zone) if zone.as_deref().is_none_or(is_utc))
    {
        return Ok(None);
    }
    fn new_year(year: i32) -> Option<NaiveDate> {
        NaiveDate::from_yo_opt(year, 1)
    }
    let start: fn(NaiveDate) -> Option<NaiveDate> = match unit_named(unit).as_deref() {
        Some("microsecond") => return Ok(Some(times.clone())),
        Some("millisecond") => return map(times, |time| floor(time, 1_000, 0)),
        Some("second") => return map(times, |time| floor(time, 1_000_000, 0)),
        Some("minute") => return map(times, |time| floor(time, 60_000_000, 0)),
        Some("hour") => return map(times, |time| floor(time, HOUR_MICROS, 0)),
        Some("day") => return map(times, |time| floor(time, DAY_MICROS, 0)),
        // 5 January 1970 was a Monday.
        Some("week") => return map(times, |time| floor(time, 7 * DAY_MICROS, 4 * DAY_MICROS)),
        Some("month") => |date| date.with_day(1),
        Some("quarter") => |date| date.with_day(1)?.with_month0(date.month0() / 3 * 3),
        Some("year") => |date| new_year(date.year()),
        Some("decade") => |date| new_year(date.year().div_euclid(10) * 10),
        Some("century") => |date| new_year((date.year() - 1).div_euclid(100) * 100 + 1),
        Some("millennium") => |date| new_year((date.year() - 1).div_euclid(1000) * 1000 + 1),
        _ => return Ok(None),
    };
    let truncate = |time| {
        let date = start(DateTime::from_timestamp_micros(time)?.date_naive())?;
        Some(date.and_time(NaiveTime::MIN).and_utc().timestamp_micros())
    };
    by_quarter_hours(times, |times| map(times, truncate))
}

/// `date_bin` of microseconds, unless the stride or the origin is finer than that.
pub(super) fn date_bin(args: &[ColumnarValue]) -> Result<Option<ColumnarValue>> {
    use ColumnarValue::Scalar;
    let (stride, times, origin_nanos) = match args {
        [Scalar(stride), times] => (stride, times, 0),
        [Scalar(stride), times, Scalar(ScalarValue::TimestampNanosecond(Some(origin), _))] => {
            (stride, times, *origin)
        }
        _ => return Ok(None),
    };
    let (months, days, nanos) = match stride {
        ScalarValue::IntervalMonthDayNano(Some(it)) => (it.months, it.days, it.nanoseconds),
        ScalarValue::IntervalDayTime(Some(it)) => (0, it.days, it.milliseconds as i64 * 1_000_000),
        _ => return Ok(None),
    };
    let whole_micros = nanos % 1000 == 0 && origin_nanos % 1000 == 0;
    if !whole_micros || !matches!(times.data_type(), Timestamp(Microsecond, _)) {
        return Ok(None);
    }
    let origin = origin_nanos / 1000;
    let micros = DAY_MICROS.checked_mul(days.into()).and_then(|it| it.checked_add(nanos / 1000));
    match (months, micros) {
        (0, Some(stride @ 1..)) => map(times, |time| floor(time, stride, origin)),
        (1.., Some(0)) => {
            by_quarter_hours(times, |times| map(times, |time| floor_months(time, months, origin)))
        }
        _ => Ok(None),
    }
}

/// Amends the types that DataFusion `coerced` the `given` arguments of `date_trunc` or `date_bin` to.
pub(super) fn keep_microseconds(given: &[DataType], mut coerced: Vec<DataType>) -> Vec<DataType> {
    if let (Some(given), Some(Timestamp(unit @ Nanosecond, _))) = (given.get(1), coerced.get_mut(1))
        && !matches!(given, Timestamp(Nanosecond, _))
    {
        *unit = Microsecond;
    }
    coerced
}

pub fn is_utc(zone: &str) -> bool {
    matches!(zone, "UTC" | "+00:00" | "+00")
}

pub(super) fn map(
    times: &ColumnarValue,
    bucket: impl FnMut(i64) -> Option<i64>,
) -> Result<Option<ColumnarValue>> {
    let buckets = map_values(times.to_array(1)?.as_primitive(), bucket)?;
    Ok(Some(match times {
        ColumnarValue::Array(_) => ColumnarValue::Array(Arc::new(buckets)),
        ColumnarValue::Scalar(_) => {
            ColumnarValue::Scalar(ScalarValue::try_from_array(&buckets, 0)?)
        }
    }))
}

/// `function` gives `None` for a time that is beyond the calendar.
pub(super) fn map_values(
    times: &TimestampMicrosecondArray,
    mut function: impl FnMut(i64) -> Option<i64>,
) -> Result<TimestampMicrosecondArray> {
    let mut mapped = vec![0; times.len()];
    let mut fill = |row: usize| -> std::result::Result<(), i64> {
        let time = times.value(row);
        mapped[row] = function(time).ok_or(time)?;
        Ok(())
    };
    let filled = match times.nulls() {
        Some(nulls) => nulls.valid_indices().try_for_each(&mut fill),
        None => (0..times.len()).try_for_each(&mut fill),
    };
    filled.map_err(beyond_the_calendar)?;
    let mapped = TimestampMicrosecondArray::new(mapped.into(), times.nulls().cloned());
    Ok(mapped.with_data_type(times.data_type().clone()))
}

pub(crate) fn beyond_the_calendar(time: i64) -> DataFusionError {
    exec_datafusion_err!("the timestamp {time} µs is beyond the calendar")
}

#[inline]
pub(super) fn floor(time: i64, stride: i64, origin: i64) -> Option<i64> {
    time.checked_sub(time.checked_sub(origin)?.rem_euclid(stride))
}

/// The same time of day so many months later, on the last day of that month if it is too short.
pub(super) fn add_months(time: i64, months: i32) -> Option<i64> {
    let (time, count) =
        (DateTime::from_timestamp_micros(time)?, Months::new(months.unsigned_abs()));
    let sum =
        if months < 0 { time.checked_sub_months(count) } else { time.checked_add_months(count) };
    Some(sum?.timestamp_micros())
}

pub(super) fn floor_months(time: i64, stride: i32, origin: i64) -> Option<i64> {
    let (date, first) =
        (DateTime::from_timestamp_micros(time)?, DateTime::from_timestamp_micros(origin)?);
    let months = (date.year() - first.year()) * 12 + date.month() as i32 - first.month() as i32;
    let months = months.checked_sub(months.rem_euclid(stride))?;
    let start = add_months(origin, months).filter(|start| *start <= time);
    start.or_else(|| add_months(origin, months.checked_sub(stride)?))
}

#[cfg(test)]
mod tests {
    use arrow::array::ArrayRef;
    use arrow::datatypes::{Field, IntervalMonthDayNano};
    use datafusion::functions::datetime;
    use datafusion::logical_expr::{ScalarFunctionArgs, ScalarUDF};

    use super::*;
    use crate::functions::calendar::{date_of, date_part};

    /// Every three minutes of 2006, when St John's still changed its clocks at a minute past
    /// midnight, and a few times in every year that DataFusion can do. In batches, because one odd
    /// quarter of an hour turns the shortcut off for all its batch.
    fn batches(zone: &str) -> impl Iterator<Item = ColumnarValue> {
        let dense = (0..175_000).map(|step| 1_136_073_600_000_000 + step * 180_000_001);
        let sparse = (-3_000..3_000).map(|step| step * 2_777_777_777_777);
        let times = dense.chain(sparse).map(|time| (time % 997 != 0).then_some(time));
        let times = TimestampMicrosecondArray::from_iter(times).with_timezone(zone);
        (0..times.len() / 1000)
            .map(move |n| ColumnarValue::Array(Arc::new(times.slice(n * 1000, 1000))))
    }

    const ZONES: [&str; 6] = [
        "UTC",
        "Europe/London",
        "America/Sao_Paulo",
        "America/St_Johns",
        "Australia/Lord_Howe",
        "+05:45",
    ];

    fn call(function: &ScalarUDF, args: Vec<ColumnarValue>) -> ArrayRef {
        let call = ScalarFunctionArgs {
            return_field: Field::new("", DataType::Null, true).into(),
            args,
            arg_fields: Vec::new(),
            number_rows: 0,
            config_options: Arc::default(),
        };
        function.inner().invoke_with_args(call).unwrap().to_array(1).unwrap()
    }

    fn assert_same(ours: Option<ColumnarValue>, theirs: &ScalarUDF, args: Vec<ColumnarValue>) {
        let label = format!("{:?} of {}", args[0], args[1].data_type());
        assert!(ours.unwrap().to_array(1).unwrap() == call(theirs, args), "{label}");
    }

    #[test]
    fn the_calendar_agrees_with_datafusion_wherever_clocks_change() {
        for times in ZONES.into_iter().flat_map(batches) {
            let args = |unit: &str| vec![ColumnarValue::Scalar(unit.into()), times.clone()];
            for unit in ["second", "minute", "hour", "day", "week", "month", "quarter", "YEAR"] {
                // Only `arrow_cast` makes a time of another zone, and that is left to DataFusion.
                if times.data_type() == instant() {
                    assert_same(
                        date_trunc(&args(unit)).unwrap(),
                        &datetime::date_trunc(),
                        args(unit),
                    );
                }
            }
            for part in ["HOUR", "day", "dow", "doy", "week", "month", "quarter", "year"] {
                assert_same(date_part(&args(part)).unwrap(), &datetime::date_part(), args(part));
            }
            let dates = times.cast_to(&DataType::Date32, None).unwrap().to_array(1).unwrap();
            assert!(*call(&date_of(), vec![times]) == *dates);
        }
    }

    #[test]
    fn date_bin_agrees_with_datafusion_from_any_origin() {
        let strides = [(0, 0, 7_000_000_000), (0, 3, 60_000_000_000), (1, 0, 0), (5, 0, 0)];
        for (months, days, nanos) in strides {
            let origins = [0, 2_592_123_456_000_000, -86_400_000_001_000];
            for (times, origin) in
                batches("UTC").flat_map(|times| origins.map(|it| (times.clone(), it)))
            {
                let stride = IntervalMonthDayNano::new(months, days, nanos);
                let args = vec![
                    ColumnarValue::Scalar(ScalarValue::IntervalMonthDayNano(Some(stride))),
                    times,
                    ColumnarValue::Scalar(ScalarValue::TimestampNanosecond(Some(origin), None)),
                ];
                assert_same(date_bin(&args).unwrap(), &datetime::date_bin(), args);
            }
        }
    }
}
