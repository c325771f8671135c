//! `time AT TIME ZONE zone`, which is planned as `timezone(zone, time)`.
//!
//! ```sql
//! SELECT date_trunc('day', ts AT TIME ZONE 'Europe/Madrid') = DATE '2026-03-21'
//! FROM (SELECT arrow_cast('2026-03-20T23:30:00Z', 'Timestamp(µs, "UTC")') AS ts)
//! ----
//! true
//! ```
//!
//! As in Postgres and DuckDB there are two kinds of time. An *instant* is in UTC, and is what a
//! table holds. A *wall-clock time* has no zone. This turns each into the other. DataFusion would
//! instead keep the instant and change the zone in its type, which is a third kind that neither has.

use std::ops::Range;
use std::sync::Arc;

use arrow::array::{ArrayRef, AsArray, TimestampMicrosecondArray};
use arrow::datatypes::DataType::{Date32, Null, Timestamp, Utf8};
use arrow::datatypes::{DataType, TimestampMicrosecondType as Micros};
use chrono::{DateTime, Datelike, Offset, TimeZone};
use chrono_tz::{TZ_VARIANTS, Tz};
use datafusion::common::{Result, ScalarValue, plan_datafusion_err};
use datafusion::logical_expr::Expr;
use datafusion::logical_expr::interval_arithmetic::Interval;
use datafusion::logical_expr::preimage::PreimageResult;
use datafusion::logical_expr::simplify::SimplifyContext;

use super::own::{Call, Last, Own, Types, is_text};
use super::time::{DAY_MICROS, HOUR_MICROS, beyond_the_calendar, instant, map_values, wall_clock};

pub(crate) const TIMEZONE: Own = Own::new(
    "timezone",
    "a zone and a timestamp; cast text to TIMESTAMP or TIMESTAMPTZ",
    types,
    convert,
)
.with_preimage(preimage);

/// The last year for which `chrono_tz` lists the changes of the clocks.
const LAST_LISTED_YEAR: i32 = 2099;

#[derive(Clone, Copy)]
pub(super) enum Zone {
    Named(Tz),
    /// So many microseconds ahead of UTC.
    Fixed(i64),
}

/// When the clocks of a zone showed some time.
#[derive(Clone, Copy)]
pub(super) enum Showing {
    Once(i64),
    /// Before and after they were put back.
    Twice(i64, i64),
    /// They were put forward over it, at some time between these. It would have been shown at the
    /// second if they had not been.
    Never(i64, i64),
}

impl Zone {
    /// A name from the IANA database in any case, or an ISO 8601 offset such as `+05:45`. `UTC+3`
    /// is refused, since Postgres takes it for west of Greenwich and most people for east.
    pub(super) fn parse(name: &str) -> Result<Zone> {
        let in_any_case =
            || TZ_VARIANTS.iter().find(|it| it.name().eq_ignore_ascii_case(name)).copied();
        let offset = |text: &str| {
            let (hours, minutes) = text.split_once(':').unwrap_or((text, "0"));
            let sign = [("+", 1), ("-", -1)].iter().find(|it| hours.starts_with(it.0))?.1;
            let (hours, minutes) = (hours[1..].parse::<u8>().ok()?, minutes.parse::<u8>().ok()?);
            let micros = i64::from(hours) * HOUR_MICROS + i64::from(minutes) * 60_000_000;
            (hours < 24 && minutes < 60).then_some(sign * micros)
        };
        let named = name.parse().ok().or_else(in_any_case).map(Zone::Named);
        (named.or_else(|| offset(name).map(Zone::Fixed)))
            .ok_or_else(|| plan_datafusion_err!("there is no time zone called '{name}'"))
    }

    /// How far its clocks are ahead of UTC. `None` beyond the calendar.
    pub(super) fn offset_at(self, instant: i64) -> Option<i64> {
        let zone = match self {
            Zone::Named(zone) => zone,
            Zone::Fixed(micros) => return Some(micros),
        };
        let mut time = DateTime::from_timestamp_micros(instant)?.naive_utc();
        if time.year() > LAST_LISTED_YEAR {
            // The last rules hold for ever, and go by the month, the day and the day of the week.
            let day = if time.month() == 2 { time.with_day(time.day().min(28))? } else { time };
            let mut listed = (0..12).filter_map(|back| day.with_year(LAST_LISTED_YEAR - back));
            time = listed.find(|it| it.weekday() == day.weekday())?;
        }
        Some(i64::from(zone.offset_from_utc_datetime(&time).fix().local_minus_utc()) * 1_000_000)
    }

    /// No zone has changed its clocks twice within two days, or is a whole day from UTC.
    pub(super) fn showing(self, wall: i64) -> Option<Showing> {
        let before = self.offset_at(wall.checked_sub(DAY_MICROS)?)?;
        let after = self.offset_at(wall.checked_add(DAY_MICROS)?)?;
        let shows = |offset: i64| self.offset_at(wall - offset) == Some(offset);
        Some(match before == after {
            true => Showing::Once(wall - before),
            false => match (shows(before), shows(after)) {
                (true, true) => Showing::Twice(wall - before, wall - after),
                (true, false) => Showing::Once(wall - before),
                (false, true) => Showing::Once(wall - after),
                (false, false) => Showing::Never(wall - after, wall - before),
            },
        })
    }

    /// What must be added to a time to make it the other kind. A wall-clock time that came twice is
    /// the later, and one that never came is read by the old clocks, as both peers have it.
    fn shift(self, time: i64, is_instant: bool) -> Option<i64> {
        if is_instant {
            return self.offset_at(time);
        }
        let (Showing::Once(at) | Showing::Twice(_, at) | Showing::Never(_, at)) =
            self.showing(time)?;
        Some(at - time)
    }
}

/// Looking a zone up takes longer than all the rest of a query spends on a row. But readings come
/// nearly in order, so the shift is kept for a day that has only one.
struct Converter {
    zone: Zone,
    is_from_instants: bool,
    steady: Range<i64>,
    shift: i64,
}

impl Converter {
    fn new(zone: &str, is_from_instants: bool) -> Result<Converter> {
        Ok(Converter { zone: Zone::parse(zone)?, is_from_instants, steady: 0..0, shift: 0 })
    }

    #[inline]
    fn convert(&mut self, time: i64) -> Option<i64> {
        if !self.steady.contains(&time) {
            self.look_up(time)?;
        }
        time.checked_add(self.shift)
    }

    fn look_up(&mut self, time: i64) -> Option<()> {
        let shift = |time| self.zone.shift(time, self.is_from_instants);
        let first = time.checked_sub(time.rem_euclid(DAY_MICROS))?;
        let last = first.checked_add(DAY_MICROS - 1)?;
        (self.steady, self.shift) = match (shift(first)?, shift(last)?) {
            (at_first, at_last) if at_first == at_last => (first..last, at_first),
            _ => (0..0, shift(time)?),
        };
        Some(())
    }
}

fn types(given: &[DataType]) -> Option<Types> {
    match given {
        [zone, _] if !is_text(zone) => None,
        [_, Timestamp(_, Some(_)) | Null] => Some((vec![Utf8, instant()], wall_clock())),
        [_, Timestamp(_, None) | Date32] => Some((vec![Utf8, wall_clock()], instant())),
        _ => None,
    }
}

fn convert(call: &Call) -> Result<ArrayRef> {
    let times = call.array(1)?;
    let is_from_instants = matches!(times.data_type(), Timestamp(_, Some(_)));
    let times = times.as_primitive::<Micros>();
    let converted: TimestampMicrosecondArray = if let Some(zone) = call.constant_text(0) {
        let mut converter = Converter::new(zone, is_from_instants)?;
        map_values(times, |time| converter.convert(time))?
    } else {
        let (zones, mut last) = (call.array(0)?, Last::new());
        let mut convert = |(zone, time): (&str, i64)| {
            let converter = last.get(zone, |zone| Converter::new(zone, is_from_instants))?;
            converter.convert(time).ok_or_else(|| beyond_the_calendar(time))
        };
        let rows = zones.as_string::<i32>().iter().zip(times);
        rows.map(|(zone, time)| zone.zip(time).map(&mut convert).transpose())
            .collect::<Result<_>>()?
    };
    Ok(Arc::new(converted.with_data_type(if is_from_instants { wall_clock() } else { instant() })))
}

/// A comparison with a wall-clock time that came just once is a comparison of instants, by which
/// files can be pruned.
fn preimage(args: &[Expr], value: &Expr, context: &SimplifyContext) -> Result<PreimageResult> {
    let zone = args[0].as_literal().and_then(|zone| zone.try_as_str()?);
    if let (Some(zone), Some(ScalarValue::TimestampMicrosecond(Some(wall), None))) =
        (zone, value.as_literal())
        && let Timestamp(_, utc @ Some(_)) = context.get_data_type(&args[1])?
        && let Some(Showing::Once(at)) = Zone::parse(zone)?.showing(*wall)
    {
        let end = at + 1;
        let [start, end] =
            [at, end].map(|it| ScalarValue::TimestampMicrosecond(Some(it), utc.clone()));
        let interval = Box::new(Interval::try_new(start, end)?);
        return Ok(PreimageResult::Range { expr: args[1].clone(), interval });
    }
    Ok(PreimageResult::None)
}
