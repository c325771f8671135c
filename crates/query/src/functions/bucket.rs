//! `time_bucket(width, time [, zone])`, which Grafana and the users of TimescaleDB write.
//!
//! Buckets are counted on the wall clock, from Monday 3 January 2000, or for months from the first
//! of that month. So a week starts on a Monday, and six hours at midnight in summer and winter alike.

use std::iter::once;
use std::sync::Arc;

use arrow::array::timezone::Tz;
use arrow::datatypes::DataType::{self, Date32, Interval, Timestamp, Utf8};
use arrow::datatypes::IntervalUnit::MonthDayNano;
use arrow::datatypes::TimeUnit::Microsecond;
use chrono::{DateTime, DurationRound, TimeDelta};
use datafusion::common::{Result, ScalarValue, plan_datafusion_err, plan_err};
use datafusion::logical_expr::simplify::{ExprSimplifyResult, SimplifyContext};
use datafusion::logical_expr::{
    ColumnarValue, Expr, ScalarFunctionArgs, ScalarUDF, ScalarUDFImpl, Signature, Volatility, cast,
};

use super::calendar::by_quarter_hours;
use super::time::{DAY_MICROS, floor, floor_months, is_utc, map, on_the_wall_clock};

const MONTHS_ORIGIN_MICROS: i64 = 10_957 * DAY_MICROS;
const ORIGIN_MICROS: i64 = MONTHS_ORIGIN_MICROS + 2 * DAY_MICROS;

const USAGE: &str = "time_bucket takes a width, a time and perhaps a time zone, as in \
    time_bucket('1 day', ts, 'Europe/London'); for an origin of your own, use date_bin";

pub(super) fn time_bucket() -> Arc<ScalarUDF> {
    Arc::new(TimeBucket(Signature::user_defined(Volatility::Immutable)).into())
}

#[derive(Debug, PartialEq, Eq, Hash)]
struct TimeBucket(Signature);

impl ScalarUDFImpl for TimeBucket {
    fn name(&self) -> &str {
        "time_bucket"
    }

    fn signature(&self) -> &Signature {
        &self.0
    }

    fn coerce_types(&self, types: &[DataType]) -> Result<Vec<DataType>> {
        let is_text = |it: &DataType| it.is_string() || it.is_null();
        let [width, time, zone @ ..] = types else { return plan_err!("{USAGE}") };
        let time = match time {
            Timestamp(_, Some(zone)) => Timestamp(Microsecond, Some(Arc::clone(zone))),
            time if is_text(time) || matches!(time, Timestamp(..) | Date32) => {
                Timestamp(Microsecond, Some("UTC".into()))
            }
            _ => return plan_err!("{USAGE}"),
        };
        match zone {
            _ if !is_text(width) && !matches!(width, Interval(_)) => plan_err!("{USAGE}"),
            [] => Ok(vec![Interval(MonthDayNano), time]),
            [zone] if is_text(zone) => Ok(vec![Interval(MonthDayNano), time, Utf8]),
            _ => plan_err!("{USAGE}"),
        }
    }

    fn return_type(&self, types: &[DataType]) -> Result<DataType> {
        Ok(types[1].clone())
    }

    /// Moves the zone into the type of the time, where summaries look for changes of the clocks.
    fn simplify(&self, args: Vec<Expr>, context: &SimplifyContext) -> Result<ExprSimplifyResult> {
        let [width, time, Expr::Literal(ScalarValue::Utf8(Some(zone)), _)] = &args[..] else {
            return Ok(ExprSimplifyResult::Original(args));
        };
        let local = cast(time.clone(), Timestamp(Microsecond, Some(zone.as_str().into())));
        let bucket = time_bucket().call(vec![width.clone(), local]);
        Ok(ExprSimplifyResult::Simplified(cast(bucket, context.get_data_type(time)?)))
    }

    fn invoke_with_args(&self, call: ScalarFunctionArgs) -> Result<ColumnarValue> {
        let not_constant = || plan_datafusion_err!("time_bucket needs a constant width and zone");
        let (width, times) = (Width::of(&call.args[0])?.ok_or_else(not_constant)?, &call.args[1]);
        let zone = match (call.args.get(2), times.data_type()) {
            (Some(ColumnarValue::Scalar(ScalarValue::Utf8(Some(zone)))), _) => zone.as_str().into(),
            (None, Timestamp(_, Some(zone))) => zone,
            _ => return Err(not_constant()),
        };
        let buckets = if is_utc(&zone) {
            map(times, |time| width.floor(time))?
        } else {
            let zone: Tz = zone.parse()?;
            by_quarter_hours(times, |times| map(times, |time| width.floor_in(zone, time)))?
        };
        Ok(buckets.expect("a mapping always has a result"))
    }
}

#[derive(Clone, Copy)]
enum Width {
    Months(i32),
    Micros(i64),
}

impl Width {
    /// `None` unless it is a constant.
    fn of(width: &ColumnarValue) -> Result<Option<Width>> {
        let ColumnarValue::Scalar(ScalarValue::IntervalMonthDayNano(Some(it))) = width else {
            return Ok(None);
        };
        let micros = DAY_MICROS.checked_mul(it.days.into()).filter(|_| it.nanoseconds % 1000 == 0);
        match (it.months, micros.and_then(|days| days.checked_add(it.nanoseconds / 1000))) {
            (0, Some(micros @ 1..)) => Ok(Some(Width::Micros(micros))),
            (months @ 1.., Some(0)) => Ok(Some(Width::Months(months))),
            _ => plan_err!("a bucket is a positive number of months, or else of microseconds"),
        }
    }

    fn floor(self, time: i64) -> Option<i64> {
        match self {
            Width::Months(months) => floor_months(time, months, MONTHS_ORIGIN_MICROS),
            Width::Micros(micros) => floor(time, micros, ORIGIN_MICROS),
        }
    }

    fn floor_in(self, zone: Tz, time: i64) -> Option<i64> {
        on_the_wall_clock(time, zone, |local| {
            let start = self.floor(local.and_utc().timestamp_micros())?;
            let start = DateTime::from_timestamp_micros(start)?.naive_utc();
            // A bucket whose start the clocks skipped begins at the first minute that they showed.
            let minute = start.duration_trunc(TimeDelta::minutes(1)).unwrap_or(start);
            let later = (1..=24 * 60).map(|minutes| minute + TimeDelta::minutes(minutes));
            once(start).chain(later).find(|it| it.and_local_timezone(zone).earliest().is_some())
        })
    }
}
