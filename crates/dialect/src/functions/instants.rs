//! The functions that make a time: `now`, `to_timestamp`, `to_date`, `strptime`, and the cast that rounds one.
//!
//! ```sql
//! SELECT to_timestamp(-62135596800), to_date('21/03/2026', 'DD/MM/YYYY')
//! ----
//! 0001-01-01T00:00:00Z 2026-03-21
//! ```
//!
//! ```sql
//! SELECT CAST(TIMESTAMP '2026-03-21 06:30:15.5' AS TIMESTAMP(0))
//! ----
//! 2026-03-21T06:30:16
//! ```

use std::sync::Arc;

use arrow::array::{ArrayRef, AsArray, TimestampMicrosecondArray};
use arrow::compute::kernels::cmp;
use arrow::datatypes::DataType::{self, Date32, Float64, Int64, Timestamp, Utf8};
use arrow::datatypes::TimeUnit::{Microsecond, Nanosecond};
use arrow::datatypes::{Field, FieldRef, Float64Type, TimestampMicrosecondType as Micros};
use datafusion::common::{Result, ScalarValue, exec_err, internal_err, plan_err};
use datafusion::logical_expr::simplify::{ExprSimplifyResult, SimplifyContext};
use datafusion::logical_expr::{
    ColumnarValue, Expr, ReturnFieldArgs, ScalarFunctionArgs, ScalarUDF, ScalarUDFImpl, Signature,
    Volatility, lit,
};

use super::own::{Call, Own, Types, is_text};
use super::pattern::Letters;
use super::pattern::parsing::parse;
use super::session_functions::zone_of;
use super::time::{instant, map_values, wall_clock};
use super::zone::Zone;
use crate::workarounds::convert;

pub(super) const TO_TIMESTAMP: Own = Own::new(
    "to_timestamp",
    "seconds since 1970, or text and its pattern",
    to_timestamp_types,
    to_timestamp,
);
pub(super) const TO_DATE: Own = Own::new("to_date", "text and its pattern", to_date_types, to_date);
/// `to_timestamp` with patterns, and last the zone of a session.
pub(crate) const TO_TIMESTAMP_IN_ZONE: Own =
    Own::new("to_timestamp_in_zone", "text and its pattern", to_timestamp_types, |call| {
        let last = call.original.args.len() - 1;
        by_patterns(&call.original.args[..last], Letters::Chrono, zone_of(call, last)?, instant())
    });
/// DuckDB's.
pub(super) const STRPTIME: Own = Own::new(
    "strptime",
    "text and its pattern",
    |given| strptime_types(given, wall_clock()),
    |call| by_patterns(&call.original.args, Letters::DuckDb, Zone::UTC, wall_clock()),
);
/// What `strptime` is planned as if its pattern is written out and has a zone.
pub(super) const STRPTIME_TZ: Own = Own::new(
    "strptime_tz",
    "text and its pattern",
    |given| strptime_types(given, instant()),
    |call| by_patterns(&call.original.args, Letters::DuckDb, Zone::UTC, instant()),
);
/// What `CAST(time AS TIMESTAMP(digits))` is planned as.
pub(super) const ROUND_TIME: Own =
    Own::new("round_time", "a timestamp and from 0 to 6 digits", round_time_types, round_time);

/// `part_of_time(value, most)` is the value, which must be from zero to that.
pub(super) const PART_OF_TIME: Own = Own::new(
    "part_of_time",
    "a value and its limit",
    |given| {
        let [value, most] = given else { return None };
        let value = if is_text(value) { most } else { value };
        Some((vec![value.clone(), most.clone()], value.clone()))
    },
    |call| {
        let (values, most) = (call.array(0)?, call.array(1)?);
        let compared = convert(&values, most.data_type())?;
        let zero = ScalarValue::new_zero(most.data_type())?.to_scalar()?;
        match cmp::lt(&compared, &zero)?.true_count() + cmp::gt(&compared, &most)?.true_count() {
            0 => Ok(values),
            _ => exec_err!("an hour, a minute or a second is out of range"),
        }
    },
)
.with_column_name(|parts| parts.first().cloned().unwrap_or_default());

fn to_timestamp_types(given: &[DataType]) -> Option<Types> {
    let types = match given {
        [seconds] if seconds.is_numeric() => vec![Float64],
        [Timestamp(..) | Date32] => vec![instant()],
        [_, ..] if given.iter().all(is_text) => vec![Utf8; given.len()],
        _ => return None,
    };
    Some((types, instant()))
}

fn to_timestamp(call: &Call) -> Result<ArrayRef> {
    if call.original.args.len() > 1 {
        return by_patterns(&call.original.args, Letters::Chrono, Zone::UTC, instant());
    }
    let given = call.array(0)?;
    let Some(seconds) = given.as_primitive_opt::<Float64Type>() else {
        return convert(&given, &instant());
    };
    let times: TimestampMicrosecondArray = seconds.try_unary(|seconds| {
        // The fraction by itself, since the product of the whole would have lost digits.
        let whole = (seconds.abs() < 9e12).then(|| seconds.trunc() as i64 * 1_000_000);
        let micros = whole.map(|whole| whole + (seconds.fract() * 1e6).round_ties_even() as i64);
        micros.map_or_else(|| exec_err!("{seconds} seconds since 1970 is beyond the calendar"), Ok)
    })?;
    Ok(Arc::new(times.with_data_type(instant())))
}

fn to_date_types(given: &[DataType]) -> Option<Types> {
    match given {
        [days] if days.is_integer() => Some((vec![Date32], Date32)),
        [Timestamp(..) | Date32] => Some((given.to_vec(), Date32)),
        [_, ..] if given.iter().all(is_text) => Some((vec![Utf8; given.len()], Date32)),
        _ => None,
    }
}

fn to_date(call: &Call) -> Result<ArrayRef> {
    if call.original.args.len() == 1 {
        return convert(&call.array(0)?, &Date32);
    }
    // Postgres takes the date as it is written, and DataFusion takes the date in UTC.
    let times =
        parse(&call.original.args, Letters::Chrono, |time, is_strftime| match is_strftime {
            true => time.instant(Zone::UTC, Microsecond),
            false => Some(time.wall.and_utc().timestamp_micros()),
        })?;
    convert(&(Arc::new(times.reinterpret_cast::<Micros>()) as ArrayRef), &Date32)
}

fn strptime_types(given: &[DataType], result: DataType) -> Option<Types> {
    (given.len() == 2 && given.iter().all(is_text)).then(|| (vec![Utf8; 2], result))
}

/// Reads text by its patterns, in `zone` unless it names its own.
fn by_patterns(
    arguments: &[ColumnarValue],
    letters: Letters,
    zone: Zone,
    to: DataType,
) -> Result<ArrayRef> {
    let times = parse(arguments, letters, |time, _| time.instant(zone, Microsecond))?;
    Ok(Arc::new(times.reinterpret_cast::<Micros>().with_data_type(to)))
}

/// A series between dates is one of timestamps, but DataFusion's list of them would be of dates.
pub(super) const SERIES_BOUND: Own = Own::new(
    "series_bound",
    "one value",
    |given| {
        let [given] = given else { return None };
        let bound = if *given == Date32 { wall_clock() } else { given.clone() };
        Some((vec![bound.clone()], bound))
    },
    |call| call.array(0),
);

/// DataFusion works a series out in nanoseconds, and would take a bound that is beyond them for NULL.
pub(super) fn bounds_in_nanoseconds(call: &mut ScalarFunctionArgs) -> Result<()> {
    for bound in &mut call.args {
        if let Timestamp(_, zone) = bound.data_type() {
            *bound = bound.cast_to(&Timestamp(Nanosecond, zone), None)?;
        }
    }
    Ok(())
}

fn round_time_types(given: &[DataType]) -> Option<Types> {
    let [Timestamp(_, zone), digits] = given else { return None };
    let time = Timestamp(Microsecond, zone.clone());
    digits.is_integer().then(|| (vec![time.clone(), Int64], time))
}

fn round_time(call: &Call) -> Result<ArrayRef> {
    let ColumnarValue::Scalar(ScalarValue::Int64(Some(digits @ 0..=6))) = call.value(1) else {
        return plan_err!("a time is rounded to a constant number of digits, from 0 to 6");
    };
    round_times(&call.array(0)?, *digits as u8)
}

/// `times`, in microseconds, with up to 6 `digits` of a second's fraction. A half is rounded away from 1970, as in
/// DuckDB. Postgres rounds it away from 2000.
pub fn round_times(times: &ArrayRef, digits: u8) -> Result<ArrayRef> {
    let step = 10i64.pow(6 - u32::from(digits));
    let round = |time: i64| Some(time.checked_add(time.signum() * (step / 2))? / step * step);
    Ok(Arc::new(map_values(times.as_primitive::<Micros>(), round)?))
}

/// `now()` as an instant in microseconds. DataFusion's has no zone, and is in nanoseconds.
pub(super) fn now() -> Arc<ScalarUDF> {
    let now = Now {
        signature: Signature::nullary(Volatility::Stable),
        aliases: ["current_timestamp".into()],
    };
    Arc::new(now.into())
}

#[derive(Debug, PartialEq, Eq, Hash)]
struct Now {
    signature: Signature,
    aliases: [String; 1],
}

impl ScalarUDFImpl for Now {
    fn name(&self) -> &str {
        "now"
    }

    fn aliases(&self) -> &[String] {
        &self.aliases
    }

    fn signature(&self) -> &Signature {
        &self.signature
    }

    fn return_type(&self, _: &[DataType]) -> Result<DataType> {
        Ok(instant())
    }

    fn return_field_from_args(&self, _: ReturnFieldArgs) -> Result<FieldRef> {
        Ok(Field::new(self.name(), instant(), false).into())
    }

    fn simplify(&self, args: Vec<Expr>, context: &SimplifyContext) -> Result<ExprSimplifyResult> {
        let Some(start) = context.query_execution_start_time() else {
            return Ok(ExprSimplifyResult::Original(args));
        };
        let start =
            ScalarValue::TimestampMicrosecond(Some(start.timestamp_micros()), Some("UTC".into()));
        Ok(ExprSimplifyResult::Simplified(lit(start)))
    }

    fn invoke_with_args(&self, _: ScalarFunctionArgs) -> Result<ColumnarValue> {
        internal_err!("now() should have become a constant while the query was planned")
    }
}
