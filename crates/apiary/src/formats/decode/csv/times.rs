//! Dates and times as loggers and spreadsheets write them.

use apiary_query::parse::{self, Excess};
use apiary_query::{Showing, Zone};
use arrow::datatypes::DECIMAL128_MAX_PRECISION;
use chrono::format::{Item, Parsed, parse_and_remainder};
use chrono::{Month, NaiveDate, NaiveTime};

use crate::formats::decode::scalar;

const HOUR_MICROS: i64 = 3_600_000_000;

/// What comes first in a date such as 01/07/2026.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Order {
    DayFirst,
    MonthFirst,
}

impl Order {
    /// The order of `text`, if it begins with a date in that order and not in the other.
    pub(super) fn shown_by(text: &str) -> Option<Order> {
        let fits = |order| leading_date(text.trim(), Some(order)).is_some();
        match [Order::DayFirst, Order::MonthFirst].map(fits) {
            [true, false] => Some(Order::DayFirst),
            [false, true] => Some(Order::MonthFirst),
            _ => None,
        }
    }

    /// Whether `text` begins with a date that cannot be read without an order.
    pub(super) fn is_needed_for(text: &str) -> bool {
        let fits = |order| leading_date(text.trim(), order).is_some();
        !fits(None) && (fits(Some(Order::DayFirst)) || fits(Some(Order::MonthFirst)))
    }
}

/// How the times of one file are written.
#[derive(Clone)]
pub(super) struct Times {
    /// The zone of those that have no offset, unless it is UTC.
    pub(super) zone: Option<Zone>,
    /// Which is meant by a time that the clocks showed twice.
    pub(super) takes_later: Option<bool>,
    pub(super) format: Option<Vec<Item<'static>>>,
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
                ))
            }
        }
    }
}

/// A time as it is written, in microseconds since 1970.
enum Written {
    Instant(i64),
    WallClock(i64),
}

impl Times {
    pub(super) fn timestamp(&self, text: &str) -> Option<i64> {
        match (self.written(text)?, self.zone) {
            (Written::Instant(time), _) | (Written::WallClock(time), None) => Some(time),
            (Written::WallClock(time), Some(zone)) => match zone.showing(time)? {
                Showing::Once(time) => Some(time),
                Showing::Twice(earlier, later) => {
                    Some(if self.takes_later? { later } else { earlier })
                }
                Showing::Never(..) => None,
            },
        }
    }

    /// A date is the one that is written, whatever the zone.
    pub(super) fn date(&self, text: &str) -> Option<i32> {
        let (Written::Instant(time) | Written::WallClock(time)) = self.written(text)?;
        scalar::day_starting_at(time)
    }

    /// Whether `text` is a time, even if more must be known to tell which.
    pub(super) fn recognises(&self, text: &str) -> bool {
        self.written(text).is_some() || Order::is_needed_for(text)
    }

    /// What the sender can do about `text`, which has been refused.
    pub(super) fn advice(&self, text: &str) -> Option<&'static str> {
        Some(match self.written(text) {
            Some(Written::WallClock(time)) => match self.zone?.showing(time)? {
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
            None if self.format.is_some() => "it does not fit the option date-format",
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
        let by_itself = || on_date(leading_date(text, self.order)?);
        match &self.format {
            Some(format) => by_format(text, format),
            None if self.zone.is_some() => by_itself(),
            None => scalar::timestamp(text).map(Written::Instant).or_else(by_itself),
        }
    }
}

/// A format of a date alone may be followed by a time of day, and one with a time also fits a date alone.
fn by_format(text: &str, format: &[Item]) -> Option<Written> {
    let mut parsed = Parsed::new();
    let rest = parse_and_remainder(&mut parsed, text, format.iter());
    if parsed.hour_mod_12().is_none() {
        let rest = match rest {
            Err(error) if error.kind() == chrono::format::ParseErrorKind::TooShort => "",
            rest => rest.ok()?,
        };
        let has_more = parsed.minute().or(parsed.second()).is_some() || parsed.offset().is_some();
        return on_date((parsed.to_naive_date().ok().filter(|_| !has_more)?, rest));
    }
    if parsed.minute().is_none() {
        parsed.set_minute(0).ok()?;
    }
    let wall = parsed.to_naive_datetime_with_offset(0).ok().filter(|_| rest == Ok(""))?;
    let wall = wall.and_utc().timestamp_micros();
    Some(match parsed.offset() {
        Some(seconds) => Written::Instant(wall - i64::from(seconds) * 1_000_000),
        None => Written::WallClock(wall),
    })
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
        // Nobody puts the month first between dots.
        [day, month, year] if named(month).is_some() || text[day.len()..].starts_with('.') => {
            [year, month, day]
        }
        [day, month, year] if order? == Order::DayFirst => [year, month, day],
        [month, day, year] => [year, month, day],
    };
    let year = year.parse().ok().filter(|_| year.len() == 4 && !rest.starts_with(':'))?;
    let month = month.parse().ok().or_else(|| named(month))?;
    Some((NaiveDate::from_ymd_opt(year, month, day.parse().ok()?)?, rest))
}

/// `rest` may have a time of day up to 24:00, AM or PM, and an offset or a zone.
fn on_date((date, rest): (NaiveDate, &str)) -> Option<Written> {
    let rest = rest.trim_start_matches([' ', ',', 'T', 't']);
    let after = rest.trim_start_matches(|it: char| it.is_ascii_digit() || ":.".contains(it));
    let (clock, after) = (&rest[..rest.len() - after.len()], after.trim_start());
    // The digits past a microsecond are dropped, as they are from ISO 8601.
    let clock = &clock[..clock.find('.').map_or(clock.len(), |at| clock.len().min(at + 7))];
    let mut micros = if rest.is_empty() { 0 } else { parse::clock(clock)? };
    if let Some(half) = ["am", "pm"].iter().position(|it| it.eq_ignore_ascii_case(after)) {
        micros = Some(micros).filter(|it| (HOUR_MICROS..13 * HOUR_MICROS).contains(it))?;
        micros = micros % (12 * HOUR_MICROS) + half as i64 * 12 * HOUR_MICROS;
    } else if !after.is_empty() {
        // An abbreviation such as IST or CST means different things in different countries.
        let is_certain = after.starts_with(['+', '-'])
            || after.contains('/')
            || ["z", "utc", "gmt"].iter().any(|it| it.eq_ignore_ascii_case(after));
        let time = parse::timestamp(&format!("{date} {clock} {after}"));
        return time.filter(|_| is_certain).map(Written::Instant);
    }
    let midnight = date.and_time(NaiveTime::MIN).and_utc().timestamp_micros();
    (micros <= 24 * HOUR_MICROS).then(|| Written::WallClock(midnight + micros))
}
