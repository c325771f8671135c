//! How often a function that puts times in buckets can change its value.

use apiary_dialect::functions::time::{DAY_MICROS, HOUR_MICROS, unit_named};
use apiary_dialect::functions::zone::Zone;
use apiary_exec::scan::Grain;
use arrow::datatypes::{DataType, TimeUnit};
use datafusion::common::ScalarValue;
use datafusion::physical_expr::ScalarFunctionExpr;
use datafusion::physical_expr::expressions::{Column, Literal};

use super::Expr;

/// Since 2012 every named zone has been whole quarters of an hour from UTC, and outside Antarctica
/// has changed its clocks only on a quarter of an hour.
const ZONES_SINCE: i64 = 15_340 * DAY_MICROS;

/// The grain of `expr`, if it is a bucket or a part of a time column, in UTC or in a named zone.
pub fn grain_of(expr: &Expr) -> Option<Grain> {
    grain_given(expr, zone)
}

/// About how long such an `expr` keeps one value, at the least. A zone moves its buckets, but makes no more of them.
pub fn usual_micros(expr: &Expr) -> Option<u64> {
    Some(grain_given(expr, |_| Some(every(DAY_MICROS)))?.micros as u64)
}

fn grain_given(expr: &Expr, zone: fn(&ScalarValue) -> Option<Grain>) -> Option<Grain> {
    let call = expr.downcast_ref::<ScalarFunctionExpr>()?;
    let constant = |index: usize| Some(call.args().get(index)?.downcast_ref::<Literal>()?.value());
    let (time, mut grain) = match (call.name(), call.args()) {
        ("date_of", [time]) => (time, every(DAY_MICROS)),
        ("date_trunc" | "date_part", [_, time]) | ("date_trunc_in_zone", [_, time, _]) => {
            match &unit_named(constant(0)?)?[..] {
                "minute" => (time, every(HOUR_MICROS / 60)),
                "hour" => (time, every(HOUR_MICROS)),
                "day" | "dow" | "isodow" | "doy" | "week" | "month" | "quarter" | "year" => {
                    (time, every(DAY_MICROS))
                }
                _ => return None,
            }
        }
        ("date_bin", [_, time]) => (time, stride(constant(0)?)?),
        ("date_bin", [_, time, _]) => {
            let ScalarValue::TimestampNanosecond(Some(origin), _) = constant(2)? else {
                return None;
            };
            (origin % 1000 == 0).then_some(())?;
            (time, stride(constant(0)?)?.and(every((origin / 1000).abs())))
        }
        // Its buckets are counted from a midnight.
        ("time_bucket", [_, time]) => (time, stride(constant(0)?)?.and(every(DAY_MICROS))),
        ("time_bucket", [_, time, _]) => (time, stride(constant(0)?)?.and(zone(constant(2)?)?)),
        _ => return None,
    };
    if call.name() == "date_trunc_in_zone" {
        grain = grain.and(zone(constant(2)?)?);
    }
    let mut column = time;
    if let Some(local) = time.downcast_ref::<ScalarFunctionExpr>()
        && let ("timezone", [name, instant]) = (local.name(), local.args())
        && *local.return_type() == DataType::Timestamp(TimeUnit::Microsecond, None)
    {
        (column, grain) = (instant, grain.and(zone(name.downcast_ref::<Literal>()?.value())?));
    }
    column.is::<Column>().then_some(grain)
}

fn every(micros: i64) -> Grain {
    Grain { micros, since: i64::MIN }
}

fn stride(interval: &ScalarValue) -> Option<Grain> {
    let ScalarValue::IntervalMonthDayNano(Some(it)) = interval else { return None };
    let micros = DAY_MICROS.checked_mul(it.days.into())?.checked_add(it.nanoseconds / 1000)?;
    match (it.months, micros) {
        (0, 1..) if it.nanoseconds % 1000 == 0 => Some(every(micros)),
        (1.., 0) => Some(every(DAY_MICROS)),
        _ => None,
    }
}

fn zone(name: &ScalarValue) -> Option<Grain> {
    let minutes = match Zone::parse(name.try_as_str()??).ok()? {
        Zone::Named(zone) if !zone.name().starts_with("Antarctica") => 15,
        Zone::Named(_) => 1,
        // An offset such as `+05:07` can be any number of minutes.
        Zone::Fixed(micros) if micros % (HOUR_MICROS / 60) == 0 => 1,
        Zone::Fixed(_) | Zone::Posix(_) => return None,
    };
    Some(Grain { micros: minutes * HOUR_MICROS / 60, since: ZONES_SINCE })
}

#[cfg(test)]
mod tests {
    use chrono::{DateTime, Offset, TimeZone};

    use super::*;

    /// No zone has changed its clocks and changed them back within two days.
    #[test]
    fn every_zone_keeps_to_its_grain() {
        let step = 2 * 86_400;
        for named in chrono_tz::TZ_VARIANTS {
            let Grain { micros, since } = zone(&named.name().into()).unwrap();
            let (since, grain) = (since / 1_000_000, micros / 1_000_000);
            let offset = |seconds| {
                let time = DateTime::from_timestamp(seconds, 0).unwrap().naive_utc();
                i64::from(named.offset_from_utc_datetime(&time).fix().local_minus_utc())
            };
            for day in (since..since + 89 * 365 * 86_400).step_by(step as usize) {
                assert_eq!(offset(day) % grain, 0, "{named} at {day}");
                if offset(day) != offset(day + step) {
                    let mut starts = (day..day + step).step_by(grain as usize);
                    assert!(
                        starts.all(|it| offset(it) == offset(it + grain - 1)),
                        "{named} at {day}"
                    );
                }
            }
        }
    }
}
