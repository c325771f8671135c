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
use arrow::datatypes::{DataType, IntervalMonthDayNano, TimestampMicrosecondType as Micros};
use chrono::{DateTime, Datelike, Offset, TimeZone};
use chrono_tz::{OffsetName, Tz, TzOffset};
use datafusion::common::{Result, ScalarValue, plan_datafusion_err};
use datafusion::logical_expr::Expr;
use datafusion::logical_expr::interval_arithmetic::Interval;
use datafusion::logical_expr::preimage::PreimageResult;
use datafusion::logical_expr::simplify::SimplifyContext;

use super::own::{Call, Last, Own, Types, is_text};
use super::time::{DAY_MICROS, add_months, beyond_the_calendar, instant, map_values, wall_clock};
use super::zone_names::{self, Rules};

pub(crate) const TIMEZONE: Own = Own::new(
    "timezone",
    "a zone and a timestamp; cast text to TIMESTAMP or TIMESTAMPTZ",
    types,
    convert,
)
.with_preimage(preimage);

/// `first_instant(zone, time)`: when the clocks of the zone first reached a wall-clock time.
pub(crate) const FIRST_INSTANT: Own = Own::new(
    "first_instant",
    "a zone and a timestamp",
    |_| Some((vec![Utf8, wall_clock()], instant())),
    |call| {
        let zone = Zone::parse(call.constant_text(0).unwrap_or("UTC"))?;
        let times = map_values(call.array(1)?.as_primitive(), |it| zone.first_instant(it))?;
        Ok(Arc::new(times.with_data_type(instant())))
    },
);

/// The last year for which `chrono_tz` lists the changes of the clocks.
const LAST_LISTED_YEAR: i32 = 2099;

#[derive(Clone, Copy)]
pub enum Zone {
    Named(Tz),
    /// So many microseconds ahead of UTC.
    Fixed(i64),
    Posix(Rules),
}

/// When the clocks of a zone showed some time.
#[derive(Clone, Copy)]
pub enum Showing {
    Once(i64),
    /// Before and after they were put back.
    Twice(i64, i64),
    /// They were put forward over it, at some time between these. It would have been shown at the
    /// second if they had not been.
    Never(i64, i64),
}

impl Zone {
    pub const UTC: Zone = Zone::Fixed(0);

    /// A name from the IANA database or an abbreviation, in any case; an ISO 8601 offset such as
    /// `+05:45`; or POSIX's rules for summer time. `UTC+3` is refused, since Postgres takes it for west
    /// of Greenwich and most people for east.
    pub fn parse(name: &str) -> Result<Zone> {
        let zone = match name.starts_with(['+', '-']) {
            true => zone_names::clock(name).filter(|it| it.abs() < DAY_MICROS).map(Zone::Fixed),
            false => zone_names::named(name).map(Zone::Named),
        };
        let by_rules = || zone_names::posix(name).filter(|it| matches!(it, Zone::Posix(_)));
        (zone.or_else(by_rules).or_else(|| zone_names::abbreviated(name)))
            .ok_or_else(|| plan_datafusion_err!("there is no time zone called '{name}'"))
    }

    /// Whether its clocks always show UTC.
    pub fn is_utc(self) -> bool {
        const NAMES: [&str; 9] =
            ["UTC", "UCT", "GMT", "GMT0", "GMT+0", "GMT-0", "Greenwich", "Universal", "Zulu"];
        match self {
            Zone::Named(zone) => NAMES.contains(&zone.name().trim_start_matches("Etc/")),
            other => matches!(other, Zone::Fixed(0)),
        }
    }

    /// How far its clocks are ahead of UTC. `None` beyond the calendar.
    pub(crate) fn offset_at(self, instant: i64) -> Option<i64> {
        match self {
            Zone::Named(zone) => {
                Some(i64::from(listed_at(zone, instant)?.fix().local_minus_utc()) * 1_000_000)
            }
            Zone::Fixed(micros) => Some(micros),
            Zone::Posix(rules) => rules.offset_at(instant),
        }
    }

    /// Such as `CEST`, if its time has a name then.
    pub(crate) fn abbreviation_at(self, instant: i64) -> Option<String> {
        let Zone::Named(zone) = self else { return self.is_utc().then(|| "UTC".to_owned()) };
        listed_at(zone, instant)?.abbreviation().map(str::to_owned)
    }

    /// The instant that a wall-clock time stands for.
    pub fn instant(self, wall: i64) -> Option<i64> {
        wall.checked_add(self.shift(wall, false)?)
    }

    /// When its clocks first showed a time, or were put forward over it.
    pub(super) fn first_instant(self, wall: i64) -> Option<i64> {
        match self.showing(wall)? {
            Showing::Once(at) | Showing::Twice(at, _) => Some(at),
            Showing::Never(before, after) => self.change_between(before, after),
        }
    }

    /// The first instant that has the offset of `after`, where `before` has another.
    pub(super) fn change_between(self, mut before: i64, mut after: i64) -> Option<i64> {
        let later_offset = self.offset_at(after)?;
        while after - before > 1 {
            let middle = before.midpoint(after);
            let has_changed = self.offset_at(middle)? == later_offset;
            *(if has_changed { &mut after } else { &mut before }) = middle;
        }
        Some(after)
    }

    /// As in Postgres, the months and then the days are added on the wall clock, and the rest as it is.
    pub(crate) fn add(self, mut time: i64, span: IntervalMonthDayNano) -> Option<i64> {
        let local = |time: i64| time.checked_add(self.offset_at(time)?);
        if span.months != 0 {
            time = self.instant(add_months(local(time)?, span.months)?)?;
        }
        if span.days != 0 {
            time =
                self.instant(local(time)?.checked_add(DAY_MICROS.checked_mul(span.days.into())?)?)?;
        }
        time.checked_add(span.nanoseconds / 1000)
    }

    /// No zone has changed its clocks twice within two days, or is a whole day from UTC.
    pub fn showing(self, wall: i64) -> Option<Showing> {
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

fn listed_at(zone: Tz, instant: i64) -> Option<TzOffset> {
    let mut time = DateTime::from_timestamp_micros(instant)?.naive_utc();
    if time.year() > LAST_LISTED_YEAR {
        // The last rules hold for ever, and go by the month, the day and the day of the week.
        let day = if time.month() == 2 { time.with_day(time.day().min(28))? } else { time };
        let mut listed = (0..12).filter_map(|back| day.with_year(LAST_LISTED_YEAR - back));
        time = listed.find(|it| it.weekday() == day.weekday())?;
    }
    Some(zone.offset_from_utc_datetime(&time))
}

/// Looking a zone up takes longer than all the rest of a query spends on a row. But readings come
/// nearly in order, so the shift is kept for a day that has only one.
pub(super) struct Converter {
    zone: Zone,
    is_from_instants: bool,
    steady: Range<i64>,
    shift: i64,
}

impl Converter {
    fn new(zone: &str, is_from_instants: bool) -> Result<Converter> {
        Ok(Converter::of(Zone::parse(zone)?, is_from_instants))
    }

    pub(super) fn of(zone: Zone, is_from_instants: bool) -> Converter {
        Converter { zone, is_from_instants, steady: 0..0, shift: 0 }
    }

    #[inline]
    pub(super) fn convert(&mut self, time: i64) -> Option<i64> {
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
