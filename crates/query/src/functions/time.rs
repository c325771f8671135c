//! Time in microseconds, all the way.
//!
//! A table holds any timestamp, and a sensor with a flat battery will send the year 1 or 9999.
//! DataFusion likes to work in nanoseconds, which reach only from 1677 to 2262. One such row makes
//! `date_trunc` and `AT TIME ZONE` fail for the whole table, and `date_bin` puts it in a bucket
//! called NULL. Here those stay in microseconds, with DataFusion's answers wherever it has any.

use std::sync::Arc;

use arrow::array::timezone::Tz;
use arrow::array::{Array, AsArray, TimestampMicrosecondArray};
use arrow::datatypes::DataType::{self, Date32, Timestamp};
use arrow::datatypes::TimeUnit::{Microsecond, Nanosecond};
use arrow::datatypes::TimestampMicrosecondType;
use chrono::{
    DateTime, Datelike, Days, LocalResult, Months, NaiveDateTime, NaiveTime, Offset, TimeDelta,
    Timelike,
};
use datafusion::common::config::ConfigOptions;
use datafusion::common::tree_node::Transformed;
use datafusion::common::{DFSchema, Result, ScalarValue, exec_datafusion_err};
use datafusion::logical_expr::expr_rewriter::FunctionRewrite;
use datafusion::logical_expr::{Cast, ColumnarValue, Expr, ExprSchemable, Operator, cast};

use super::calendar::{by_quarter_hours, date_of};

pub(super) const HOUR_MICROS: i64 = 3_600_000_000;
pub(super) const DAY_MICROS: i64 = 24 * HOUR_MICROS;

#[derive(Debug, Clone, Copy)]
enum Unit {
    Hour,
    Day,
    Week,
    Month,
    Quarter,
    Year,
}

/// `date_trunc` of microseconds to a second or more.
pub(super) fn date_trunc(args: &[ColumnarValue]) -> Result<Option<ColumnarValue>> {
    let [ColumnarValue::Scalar(unit), times] = args else { return Ok(None) };
    let Timestamp(Microsecond, zone) = times.data_type() else { return Ok(None) };
    let unit = match unit.try_as_str().flatten().map(str::to_lowercase).as_deref() {
        Some("second") => return map(times, |time| floor(time, 1_000_000, 0)),
        Some("minute") => return map(times, |time| floor(time, 60_000_000, 0)),
        Some("hour") => Unit::Hour,
        Some("day") => Unit::Day,
        Some("week") => Unit::Week,
        Some("month") => Unit::Month,
        Some("quarter") => Unit::Quarter,
        Some("year") => Unit::Year,
        _ => return Ok(None),
    };
    let zone = zone.as_deref().unwrap_or("UTC");
    match (unit, is_utc(zone)) {
        (Unit::Hour, true) => map(times, |time| floor(time, HOUR_MICROS, 0)),
        (Unit::Day, true) => map(times, |time| floor(time, DAY_MICROS, 0)),
        _ => {
            let zone: Tz = zone.parse()?;
            by_quarter_hours(times, |times| map(times, |time| truncate(time, unit, zone)))
        }
    }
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

/// Amends the types that DataFusion `coerced` the `given` arguments of `date_bin` to.
pub(super) fn keep_microseconds(given: &[DataType], mut coerced: Vec<DataType>) -> Vec<DataType> {
    if let (Some(Timestamp(Microsecond, _)), Some(Timestamp(unit, _))) =
        (given.get(1), coerced.get_mut(1))
    {
        *unit = Microsecond;
    }
    coerced
}

pub(crate) fn is_utc(zone: &str) -> bool {
    matches!(zone, "UTC" | "+00:00" | "+00")
}

pub(super) fn map(
    times: &ColumnarValue,
    mut bucket: impl FnMut(i64) -> Option<i64>,
) -> Result<Option<ColumnarValue>> {
    let array = times.to_array(1)?;
    let array = array.as_primitive::<TimestampMicrosecondType>();
    let mut buckets = vec![0; array.len()];
    let mut fill = |row: usize| -> std::result::Result<(), i64> {
        let time = array.value(row);
        buckets[row] = bucket(time).ok_or(time)?;
        Ok(())
    };
    let filled = match array.nulls() {
        Some(nulls) => nulls.valid_indices().try_for_each(&mut fill),
        None => (0..array.len()).try_for_each(&mut fill),
    };
    filled
        .map_err(|time| exec_datafusion_err!("the timestamp {time} µs is beyond the calendar"))?;
    let buckets = TimestampMicrosecondArray::new(buckets.into(), array.nulls().cloned())
        .with_data_type(times.data_type());
    Ok(Some(match times {
        ColumnarValue::Array(_) => ColumnarValue::Array(Arc::new(buckets)),
        ColumnarValue::Scalar(_) => {
            ColumnarValue::Scalar(ScalarValue::try_from_array(&buckets, 0)?)
        }
    }))
}

#[inline]
pub(super) fn floor(time: i64, stride: i64, origin: i64) -> Option<i64> {
    time.checked_sub(time.checked_sub(origin)?.rem_euclid(stride))
}

fn truncate(time: i64, unit: Unit, zone: Tz) -> Option<i64> {
    on_the_wall_clock(time, zone, |local| {
        let date = local.date();
        let midnight = |date: chrono::NaiveDate| date.and_time(NaiveTime::MIN);
        Some(match unit {
            Unit::Hour => date.and_hms_opt(local.hour(), 0, 0)?,
            Unit::Day => midnight(date),
            Unit::Week => midnight(date.checked_sub_days(Days::new(date.weekday() as u64))?),
            Unit::Month => midnight(date.with_day(1)?),
            Unit::Quarter => midnight(date.with_day(1)?.with_month0(date.month0() / 3 * 3)?),
            Unit::Year => midnight(date.with_ordinal(1)?),
        })
    })
}

/// When the clocks of `zone` showed what `round_down` makes of their reading at `time`.
pub(super) fn on_the_wall_clock(
    time: i64,
    zone: Tz,
    round_down: impl Fn(NaiveDateTime) -> Option<NaiveDateTime>,
) -> Option<i64> {
    // A local time can lie up to a day outside the calendar, and then chrono panics.
    DateTime::from_timestamp_micros(time.checked_add(time.signum() * DAY_MICROS)?)?;
    let time = DateTime::from_timestamp_micros(time)?.with_timezone(&zone);
    let start = round_down(time.naive_local())?;
    // Where the clocks changed, choose as DataFusion does.
    let start = match start.and_local_timezone(zone) {
        LocalResult::Single(start) => start,
        LocalResult::Ambiguous(first, _) if first.offset().fix() == time.offset().fix() => first,
        LocalResult::Ambiguous(_, second) => second,
        LocalResult::None => {
            let gap = TimeDelta::hours(3);
            start.checked_sub_signed(gap)?.and_local_timezone(zone).single()? + gap
        }
    };
    Some(start.timestamp_micros())
}

pub(super) fn floor_months(time: i64, stride: i32, origin: i64) -> Option<i64> {
    let time = DateTime::from_timestamp_micros(time)?;
    let origin = DateTime::from_timestamp_micros(origin)?;
    let after_origin = |months: i32| match months {
        0.. => origin.checked_add_months(Months::new(months.unsigned_abs())),
        _ => origin.checked_sub_months(Months::new(months.unsigned_abs())),
    };
    let months = (time.year() - origin.year()) * 12 + time.month() as i32 - origin.month() as i32;
    let months = months.checked_sub(months.rem_euclid(stride))?;
    let start = after_origin(months).filter(|start| *start <= time);
    Some(start.or_else(|| after_origin(months.checked_sub(stride)?))?.timestamp_micros())
}

/// Runs before DataFusion's coercion, and forestalls the casts to nanoseconds that it would add.
/// It also makes casts to `DATE` quick.
#[derive(Debug)]
pub(crate) struct StayInMicroseconds;

impl FunctionRewrite for StayInMicroseconds {
    fn name(&self) -> &str {
        "stay_in_microseconds"
    }

    fn rewrite(
        &self,
        mut expr: Expr,
        schema: &DFSchema,
        _: &ConfigOptions,
    ) -> Result<Transformed<Expr>> {
        use Operator::{Eq, Gt, GtEq, Lt, LtEq, NotEq};
        if let Expr::Cast(Cast { expr: time, field }) = &expr
            && *field.data_type() == Date32
            && matches!(time.get_type(schema), Ok(Timestamp(Microsecond, _)))
        {
            return Ok(Transformed::yes(date_of().call(vec![Expr::clone(time)])));
        }
        let changed = match &mut expr {
            // Also what `AT TIME ZONE` is planned as.
            Expr::Cast(Cast { expr: time, field }) => match field.data_type() {
                Timestamp(Nanosecond, zone)
                    if matches!(time.get_type(schema), Ok(Timestamp(Microsecond, _))) =>
                {
                    let micros = Timestamp(Microsecond, zone.clone());
                    *field = Arc::new(field.as_ref().clone().with_data_type(micros));
                    true
                }
                _ => false,
            },
            Expr::BinaryExpr(test) if matches!(test.op, Eq | NotEq | Lt | LtEq | Gt | GtEq) => {
                match_unit(&test.left, [&mut *test.right], schema)
                    || match_unit(&test.right, [&mut *test.left], schema)
            }
            Expr::Between(test) => {
                match_unit(&test.expr, [&mut *test.low, &mut *test.high], schema)
            }
            Expr::InList(test) => match_unit(&test.expr, &mut test.list, schema),
            _ => false,
        };
        Ok(Transformed::new_transformed(expr, changed))
    }
}

/// If `time` is in a table's own type, casts `others` to that type and not the other way round.
/// Digits beyond the microsecond are dropped, as they would be on the way into the table.
fn match_unit<'a>(
    time: &Expr,
    others: impl IntoIterator<Item = &'a mut Expr>,
    schema: &DFSchema,
) -> bool {
    let mut others = others.into_iter().filter(|other| would_widen(other, schema)).peekable();
    if others.peek().is_none() {
        return false;
    }
    let Ok(Timestamp(Microsecond, Some(zone))) = time.get_type(schema) else { return false };
    if !is_utc(&zone) {
        return false;
    }
    for other in others {
        *other = cast(std::mem::take(other), Timestamp(Microsecond, Some(Arc::clone(&zone))));
    }
    true
}

fn would_widen(expr: &Expr, schema: &DFSchema) -> bool {
    expr.get_type(schema)
        .is_ok_and(|it| it.is_string() || matches!(it, Date32 | Timestamp(Nanosecond, _)))
}

#[cfg(test)]
mod tests {
    use arrow::array::ArrayRef;
    use arrow::datatypes::{Field, IntervalMonthDayNano};
    use datafusion::functions::datetime;
    use datafusion::logical_expr::{ScalarFunctionArgs, ScalarUDF};

    use super::*;
    use crate::functions::calendar::date_part;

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
                assert_same(date_trunc(&args(unit)).unwrap(), &datetime::date_trunc(), args(unit));
            }
            for part in ["HOUR", "day", "dow", "doy", "week", "month", "quarter", "year"] {
                assert_same(date_part(&args(part)).unwrap(), &datetime::date_part(), args(part));
            }
            let dates = times.cast_to(&Date32, None).unwrap().to_array(1).unwrap();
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
