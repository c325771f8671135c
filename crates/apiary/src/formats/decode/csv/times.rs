//! Dates and times as loggers and spreadsheets write them.

use apiary_query::parse::{self, Excess};
use apiary_query::{Dated, Showing, Strftime, Zone};
use arrow::datatypes::DECIMAL128_MAX_PRECISION;
use chrono::{Month, NaiveDate, NaiveTime};

use crate::formats::decode::scalar;

const HOUR_MICROS: i64 = 3_600_000_000;

/// What comes first in a date such as 01/07/2026.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Order {
    DayFirst,
    MonthFirst,
    /// The same, but not between dots. Dates with slashes show nothing of those.
    MonthFirstButForDots,
}

impl Order {
    /// The order of `text`, if it begins with a date in that order and not in the other.
    pub(super) fn shown_by(text: &str) -> Option<Order> {
        let fits = |order| leading_date(text.trim(), Some(order)).is_some();
        match [Order::DayFirst, Order::MonthFirstButForDots].map(fits) {
            [true, false] => Some(Order::DayFirst),
            [false, true] => Some(Order::MonthFirstButForDots),
            _ => None,
        }
    }

    /// Whether `text` begins with a date that cannot be read without an order.
    pub(super) fn is_needed_for(text: &str) -> bool {
        let fits = |order| leading_date(text.trim(), order).is_some();
        !fits(None) && (fits(Some(Order::DayFirst)) || fits(Some(Order::MonthFirstButForDots)))
    }
}

/// How the times of one file are written.
#[derive(Clone, Default)]
pub(super) struct Times {
    /// The zone of those that have no offset, unless it is UTC.
    pub(super) zone: Option<Zone>,
    /// Which is meant by a time that the clocks showed twice.
    pub(super) takes_later: Option<bool>,
    pub(super) format: Option<Strftime>,
    pub(super) epoch: Option<Epoch>,
    pub(super) order: Option<Order>,
}

/// What a time that is written as a number counts.
#[derive(Clone, Copy)]
pub(super) enum Epoch {
    /// From 1970, in a unit that lacks so many digits to be nanoseconds.
    Unix(i8),
    /// A spreadsheet's days on the wall clock, which are good to a millisecond.
    Excel,
}

impl Epoch {
    fn time(self, text: &str) -> Option<Written> {
        const DAYS_TO_1970: f64 = 25_569.0;
        /// From March 1900, after the leap day that only Excel has, to the year 9999.
        const DAYS: std::ops::Range<f64> = 61.0..2_958_466.0;
        match self {
            Epoch::Unix(digits) => {
                let nanos = parse::decimal(text, DECIMAL128_MAX_PRECISION, digits, Excess::Round)?;
                nanos.div_euclid(1000).try_into().ok().map(Written::Instant)
            }
            Epoch::Excel => {
                let days =
                    text.replace(',', ".").parse().ok().filter(|it: &f64| DAYS.contains(it))?;
                Some(Written::WallClock(
                    ((days - DAYS_TO_1970) * 86_400_000.0).round() as i64 * 1000,
                    None,
                ))
            }
        }
    }
}

/// A time as it is written, in microseconds since 1970.
enum Written {
    Instant(i64),
    /// With the zone that it names.
    WallClock(i64, Option<Zone>),
}

impl Times {
    pub(super) fn timestamp(&self, text: &str) -> Option<i64> {
        match self.written(text)? {
            Written::WallClock(time, zone) if let Some(zone) = zone.or(self.zone) => {
                match zone.showing(time)? {
                    Showing::Once(time) => Some(time),
                    Showing::Twice(earlier, later) => {
                        Some(if self.takes_later? { later } else { earlier })
                    }
                    Showing::Never(..) => None,
                }
            }
            Written::Instant(time) | Written::WallClock(time, _) => Some(time),
        }
    }

    /// A date is the one that is written, whatever the zone.
    pub(super) fn date(&self, text: &str) -> Option<i32> {
        let (Written::Instant(time) | Written::WallClock(time, _)) = self.written(text)?;
        scalar::day_starting_at(time)
    }

    /// Whether `text` is a time, even if more must be known to tell which.
    pub(super) fn recognises(&self, text: &str) -> bool {
        self.written(text).is_some() || Order::is_needed_for(text)
    }

    /// What the sender can do about `text`, which has been refused.
    pub(super) fn advice(&self, text: &str) -> Option<&'static str> {
        Some(match self.written(text) {
            Some(Written::WallClock(time, zone)) => match zone.or(self.zone)?.showing(time)? {
                Showing::Once(_) => return None,
                Showing::Twice(..) => {
                    "the zone's clocks showed that time twice, so set the option repeated-hour to earlier or later, \
                     or if the logger ignores summer time, set the option zone to its offset"
                }
                Showing::Never(..) => {
                    "the zone's clocks skipped that time; if the logger ignores summer time, set the option zone to its offset"
                }
            },
            Some(Written::Instant(_)) => return None,
            None if text.rsplit(' ').next().is_some_and(scalar::is_vague_zone) => {
                "that abbreviation stands for several zones, so set the option zone, such as to America/Chicago"
            }
            None if self.format.is_some() => "it does not fit the option date-format",
            None if text.trim().rfind(' ').is_some_and(|at| is_span(&text.trim()[at..])) => {
                "that could be a span of hours; if it ends in an offset, set the option date-format, such as to %Y-%m-%d %H:%M%z"
            }
            None if Order::is_needed_for(text) && self.order.is_some() => {
                "other rows have the day and the month the other way round (see the option date-format)"
            }
            None if Order::is_needed_for(text) => {
                "either the day or the month could be first, so set the option date-format, such as to %d/%m/%Y or %m/%d/%Y"
            }
            None if text.trim().parse::<f64>().is_ok() => {
                "set the option epoch to s, ms, us or ns if it counts from 1970, or to excel for a spreadsheet's days"
            }
            None => "for another form, set the option date-format, such as to %d/%m/%y",
        })
    }

    fn written(&self, text: &str) -> Option<Written> {
        if self.zone.is_none()
            && self.format.is_none()
            && let Some(time) = scalar::common_timestamp(text)
        {
            return Some(Written::Instant(time));
        }
        let text = text.trim();
        if let Some(time) = self.epoch.and_then(|it| it.time(text)) {
            return Some(time);
        }
        if let Some(format) = &self.format {
            return self.by_format(text, format);
        }
        let date = leading_date(text, self.order);
        if date.is_some_and(|(_, rest)| is_span(rest)) {
            return None;
        }
        let in_utc = || scalar::timestamp(text).filter(|_| self.zone.is_none());
        date.and_then(|it| self.on_date(it)).or_else(|| in_utc().map(Written::Instant))
    }

    /// A format of a date alone may be followed by a time of day, and one with a time also fits a date alone.
    fn by_format(&self, text: &str, format: &Strftime) -> Option<Written> {
        let (wall, offset, name) = match format.read_strictly(text)? {
            Dated::Day(date, rest) => return self.on_date((date, rest)).filter(|_| !is_span(rest)),
            Dated::Time(wall, offset, name) => (wall.and_utc().timestamp_micros(), offset, name),
        };
        match offset {
            Some(seconds) => Some(Written::Instant(wall - i64::from(seconds) * 1_000_000)),
            None => self.in_zone(wall, name.unwrap_or_default()),
        }
    }

    /// `rest` may have a time of day up to 24:00, AM or PM, and an offset or a zone.
    fn on_date(&self, (date, rest): (NaiveDate, &str)) -> Option<Written> {
        let rest = rest.trim_start_matches([' ', ',', 'T', 't']);
        let after = rest.trim_start_matches(|it: char| it.is_ascii_digit() || ":.".contains(it));
        let (clock, mut after) = (&rest[..rest.len() - after.len()], after.trim_start());
        // The digits past a microsecond are dropped, as they are from ISO 8601.
        let clock = &clock[..clock.find('.').map_or(clock.len(), |at| clock.len().min(at + 7))];
        let mut micros = if rest.is_empty() { 0 } else { parse::clock(clock)? };
        let (word, zone) = after.split_once(' ').unwrap_or((after, ""));
        if let Some(half) = ["am", "pm"].iter().position(|it| it.eq_ignore_ascii_case(word)) {
            micros = Some(micros).filter(|it| (HOUR_MICROS..13 * HOUR_MICROS).contains(it))?;
            micros = micros % (12 * HOUR_MICROS) + half as i64 * 12 * HOUR_MICROS;
            after = zone;
        }
        let midnight = date.and_time(NaiveTime::MIN).and_utc().timestamp_micros();
        self.in_zone(midnight + Some(micros).filter(|it| *it <= 24 * HOUR_MICROS)?, after)
    }

    /// `zone` is the offset or the name after the time, and may be empty.
    fn in_zone(&self, wall: i64, zone: &str) -> Option<Written> {
        if zone.is_empty() {
            return Some(Written::WallClock(wall, None));
        }
        let named = scalar::zone_after(wall, zone, self.zone)?;
        match zone.starts_with(['+', '-']) {
            true => named.instant(wall).map(Written::Instant),
            false => Some(Written::WallClock(wall, Some(named))),
        }
    }
}

/// Whether what follows a date is like ` 09:00-10:00`, which in a person's sheet is no offset.
fn is_span(rest: &str) -> bool {
    let clock = |it: &str| parse::clock(it.trim()).filter(|_| it.matches(':').count() == 1);
    let ends = rest.split_once('-').and_then(|(from, to)| clock(from).zip(clock(to)));
    ends.is_some_and(|(from, to)| from < to)
}

/// The date with which `text` begins, and what follows it. Its year has four digits.
fn leading_date(text: &str, order: Option<Order>) -> Option<(NaiveDate, &str)> {
    let mut rest = Some(text).filter(|it| it.starts_with(char::is_alphanumeric))?;
    let parts = [(); 3].map(|()| {
        let part = rest.trim_start_matches(['-', '/', '.', ',', ' ']);
        let is_word = part.starts_with(|it: char| it.is_ascii_alphabetic());
        let goes_on = if is_word { u8::is_ascii_alphabetic } else { u8::is_ascii_digit };
        let (part, after) = part.split_at(part.bytes().take_while(goes_on).count());
        rest = after;
        part
    });
    let named = |part: &str| part.parse::<Month>().ok().map(|it| it.number_from_month());
    let [year, month, day] = match parts {
        [year, ..] if year.len() == 4 && named(year).is_none() => parts,
        [month, day, year] if named(month).is_some() => [year, month, day],
        [day, month, year] if named(month).is_some() => [year, month, day],
        // Between dots the month comes first only if the sender says so.
        [day, month, year]
            if text[day.len()..].starts_with('.') && order != Some(Order::MonthFirst) =>
        {
            [year, month, day]
        }
        [day, month, year] if order? == Order::DayFirst => [year, month, day],
        [month, day, year] => [year, month, day],
    };
    let year = year.parse().ok().filter(|_| year.len() == 4 && !rest.starts_with(':'))?;
    let month = month.parse().ok().or_else(|| named(month))?;
    Some((NaiveDate::from_ymd_opt(year, month, day.parse().ok()?)?, rest))
}
