//! Calendar arithmetic for a run of rows at once.
//!
//! Finding a time's local date takes longer than all the rest of a query spends on its row. But
//! readings come nearly in order, and every time zone in use changes its hour on a quarter of an
//! hour. So the work is done for the two ends of each quarter, and if they agree, that is the answer
//! for all the rows between.

use std::sync::{Arc, LazyLock};

use arrow::array::{Array, ArrayRef, AsArray, Int32Array, TimestampMicrosecondArray, UInt32Array};
use arrow::compute::{self, CastOptions, DatePart, cast_with_options, take};
use arrow::datatypes::DataType::{self, Date32, Timestamp};
use arrow::datatypes::TimeUnit::Microsecond;
use arrow::datatypes::{Field, FieldRef, Int32Type};
use datafusion::common::{Result, ScalarValue, internal_datafusion_err, plan_datafusion_err};
use datafusion::logical_expr::interval_arithmetic::Interval;
use datafusion::logical_expr::preimage::PreimageResult;
use datafusion::logical_expr::simplify::SimplifyContext;
use datafusion::logical_expr::{
    ColumnarValue, Expr, ReturnFieldArgs, ScalarFunctionArgs, ScalarUDF, ScalarUDFImpl, Signature,
    Volatility,
};

use super::span;
use super::time::{DAY_MICROS, HOUR_MICROS, is_utc, unit_named};

const QUARTER_MICROS: i64 = HOUR_MICROS / 4;

/// With shorter runs than this there is nothing to gain.
const MIN_ROWS_PER_RUN: usize = 4;

/// `function(times)`, for a function that never returns to a value within a quarter of an hour.
pub(super) fn by_quarter_hours(
    times: &ColumnarValue,
    function: impl Fn(&ColumnarValue) -> Result<Option<ColumnarValue>>,
) -> Result<Option<ColumnarValue>> {
    let ColumnarValue::Array(array) = times else { return function(times) };
    let Some((starts, run_of_row)) = runs(array.as_primitive()) else { return function(times) };
    let at = |offset: i64| {
        let times = starts.iter().map(|start| start + offset);
        let times = TimestampMicrosecondArray::from_iter_values(times);
        let times = ColumnarValue::Array(Arc::new(times.with_data_type(array.data_type().clone())));
        function(&times).ok()??.to_array(starts.len()).ok()
    };
    match (at(0), at(QUARTER_MICROS - 1)) {
        (Some(first), Some(last)) if *first == *last => {
            Ok(Some(ColumnarValue::Array(take(&first, &run_of_row, None)?)))
        }
        _ => function(times),
    }
}

/// When each run's quarter of an hour starts, and the run of each row that is not NULL.
fn runs(times: &TimestampMicrosecondArray) -> Option<(Vec<i64>, UInt32Array)> {
    let (mut starts, mut run_of_row) = (Vec::new(), Vec::with_capacity(times.len()));
    let mut quarter = 0..0;
    for time in times.values() {
        if !quarter.contains(time) {
            if starts.len() >= times.len() / MIN_ROWS_PER_RUN {
                return None;
            }
            let start = time.checked_sub(time.rem_euclid(QUARTER_MICROS))?;
            quarter = start..start.checked_add(QUARTER_MICROS)?;
            starts.push(start);
        }
        run_of_row.push(starts.len() as u32 - 1);
    }
    Some((starts, UInt32Array::new(run_of_row.into(), times.nulls().cloned())))
}

/// `extract` of an hour or more from microseconds, and of anything from an interval.
pub(super) fn date_part(args: &[ColumnarValue]) -> Result<Option<ColumnarValue>> {
    let [ColumnarValue::Scalar(part), times] = args else { return Ok(None) };
    let Some(part) = unit_named(part) else { return Ok(None) };
    let of_year: Option<fn(i32) -> i32> = match &part[..] {
        "decade" => Some(|year| year.div_euclid(10)),
        // There was no century 0.
        "century" => Some(|year| if year > 0 { (year + 99) / 100 } else { year / 100 - 1 }),
        "millennium" => Some(|year| if year > 0 { (year + 999) / 1000 } else { year / 1000 - 1 }),
        _ => None,
    };
    let part = match (times.data_type(), of_year) {
        (DataType::Duration(_) | DataType::Interval(_), _) => {
            let no_such_part = || plan_datafusion_err!("an interval has no part called '{part}'");
            return apply(times, |spans| span::extract(&part, spans)?.ok_or_else(no_such_part));
        }
        (Timestamp(_, Some(zone)), _) if is_utc(&zone) && offset_part(&part).is_some() => {
            return apply(times, |times| {
                let zeros = vec![0; times.len()].into();
                Ok(Arc::new(Int32Array::new(zeros, times.logical_nulls())))
            });
        }
        (Timestamp(..) | Date32, Some(of_year)) => {
            return apply(times, |times| {
                let years = compute::date_part(times, DatePart::Year)?;
                Ok(Arc::new(years.as_primitive::<Int32Type>().unary::<_, Int32Type>(of_year)))
            });
        }
        (Timestamp(Microsecond, _), None) => match &part[..] {
            "hour" => DatePart::Hour,
            "day" => DatePart::Day,
            "dow" => DatePart::DayOfWeekSunday0,
            "doy" => DatePart::DayOfYear,
            "week" => DatePart::Week,
            "month" => DatePart::Month,
            "quarter" => DatePart::Quarter,
            "year" => DatePart::Year,
            _ => return Ok(None),
        },
        _ => return Ok(None),
    };
    by_quarter_hours(times, |times| apply(times, |times| Ok(compute::date_part(times, part)?)))
}

/// What `extract` makes of an offset in microseconds, if `part` is one of those that ask for it.
pub(super) fn offset_part(part: &str) -> Option<fn(i64) -> i32> {
    Some(match part {
        "timezone" => |offset| (offset / 1_000_000) as i32,
        "timezone_hour" => |offset| (offset / HOUR_MICROS) as i32,
        "timezone_minute" => |offset| (offset / 60_000_000 % 60) as i32,
        _ => return None,
    })
}

fn apply(
    times: &ColumnarValue,
    kernel: impl Fn(&ArrayRef) -> Result<ArrayRef>,
) -> Result<Option<ColumnarValue>> {
    let result = kernel(&times.to_array(1)?)?;
    Ok(Some(match times {
        ColumnarValue::Array(_) => ColumnarValue::Array(result),
        ColumnarValue::Scalar(_) => ColumnarValue::Scalar(ScalarValue::try_from_array(&result, 0)?),
    }))
}

/// What `CAST(time AS DATE)` is planned as, for a time in microseconds.
pub(crate) fn date_of() -> Arc<ScalarUDF> {
    static DATE_OF: LazyLock<Arc<ScalarUDF>> =
        LazyLock::new(|| Arc::new(DateOf(Signature::any(1, Volatility::Immutable)).into()));
    Arc::clone(&DATE_OF)
}

#[derive(Debug, PartialEq, Eq, Hash)]
struct DateOf(Signature);

impl ScalarUDFImpl for DateOf {
    fn name(&self) -> &str {
        "date_of"
    }

    fn signature(&self) -> &Signature {
        &self.0
    }

    fn return_type(&self, _: &[DataType]) -> Result<DataType> {
        Ok(Date32)
    }

    fn return_field_from_args(&self, args: ReturnFieldArgs) -> Result<FieldRef> {
        Ok(Field::new(self.name(), Date32, args.arg_fields[0].is_nullable()).into())
    }

    fn invoke_with_args(&self, call: ScalarFunctionArgs) -> Result<ColumnarValue> {
        let strictly = CastOptions { safe: false, ..CastOptions::default() };
        let cast = |it: &_| apply(it, |times| Ok(cast_with_options(times, &Date32, &strictly)?));
        let times = &call.args[0];
        let dates = match times.data_type() {
            Timestamp(Microsecond, _) => by_quarter_hours(times, cast)?,
            _ => cast(times)?,
        };
        dates.ok_or_else(|| internal_datafusion_err!("a cast gave no result"))
    }

    /// A test of the date in UTC is a range of times, by which files can be pruned.
    fn preimage(
        &self,
        args: &[Expr],
        value: &Expr,
        context: &SimplifyContext,
    ) -> Result<PreimageResult> {
        let (Timestamp(Microsecond, zone), Some(ScalarValue::Date32(Some(day)))) =
            (context.get_data_type(&args[0])?, value.as_literal())
        else {
            return Ok(PreimageResult::None);
        };
        let midnight = |day: i64| {
            let micros = day.checked_mul(DAY_MICROS)?;
            Some(ScalarValue::TimestampMicrosecond(Some(micros), zone.clone()))
        };
        match midnight(i64::from(*day)).zip(midnight(i64::from(*day) + 1)) {
            Some((start, end)) if zone.as_deref().is_none_or(is_utc) => Ok(PreimageResult::Range {
                expr: args[0].clone(),
                interval: Box::new(Interval::try_new(start, end)?),
            }),
            _ => Ok(PreimageResult::None),
        }
    }
}
