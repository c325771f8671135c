//! Reads values from text. Each function gives `None` for what it does not understand.

pub use apiary_table::digits::{Excess, decimal};
use arrow::compute::kernels::cast_utils::string_to_datetime;
use arrow::datatypes::IntervalMonthDayNano;
use chrono::{NaiveDate, NaiveTime, Utc};

use crate::functions::time::{DAY_MICROS, HOUR_MICROS};
use crate::functions::zone::Zone;
use crate::functions::zone_names;

const SECOND_MICROS: i64 = 1_000_000;

/// The microseconds since 1970 of an ISO 8601 time, which is in UTC unless it has an offset or names a
/// zone. The seconds, the time of day and leading zeros may be left out.
pub fn timestamp(text: &str) -> Option<i64> {
    let strict = string_to_datetime(&Utc, text.trim()).ok().map(|it| it.timestamp_micros());
    // Arrow would take `CET` for a zone that has summer time.
    let ends_in_name =
        || text.trim_end().ends_with(|it: char| it.is_ascii_alphabetic() && it != 'Z');
    strict.filter(|_| !ends_in_name()).or_else(|| timestamp_in(text, Zone::UTC)).or(strict)
}

/// As [`timestamp`], in a session that has this zone.
pub fn timestamp_in(text: &str, session: Zone) -> Option<i64> {
    let (digits, zone) = split_zone(text)?;
    let lenient = || {
        let (date, clock) = leading_date(digits)?;
        let clock = if clock.is_empty() { 0 } else { self::clock(clock)? };
        let midnight = date.and_time(NaiveTime::MIN).and_utc().timestamp_micros();
        (clock <= DAY_MICROS).then_some(midnight + clock)
    };
    let strict = string_to_datetime(&Utc, digits).ok().map(|it| it.timestamp_micros());
    let wall = strict.or_else(lenient)?;
    zone_after(wall, zone, session)?.instant(wall)
}

/// What the offset or the name `zone` stands for, where it follows the time `wall`.
pub fn zone_after(wall: i64, zone: &str, session: Zone) -> Option<Zone> {
    Some(match zone.as_bytes() {
        [] => session,
        [b'+' | b'-', hhmm @ ..] if hhmm.len() == 4 && hhmm.iter().all(u8::is_ascii_digit) => {
            Zone::parse(&format!("{}:{}", &zone[..3], &zone[3..])).ok()?
        }
        [b'+' | b'-', ..] => {
            let is_too_far = zone.parse::<i64>().is_ok_and(|hours| hours.abs() >= 16);
            Zone::parse(zone).ok().filter(|_| !is_too_far)?
        }
        // As in Postgres, the session's own abbreviations come first: IST is not Israel's in India.
        _ => {
            let is_its_own = |at: &i64| {
                session.abbreviation_at(*at).is_some_and(|it| it.eq_ignore_ascii_case(zone))
            };
            let near = [0, -1, 1, -182, 182].map(|days| wall.saturating_add(days * DAY_MICROS));
            let own = near.into_iter().find(is_its_own).and_then(|at| session.offset_at(at));
            let known = || zone_names::abbreviated(zone).or_else(|| Zone::parse(zone).ok());
            own.map(Zone::Fixed).or_else(known)?
        }
    })
}

/// The date and the time of day with which `text` begins, and the offset or zone after them.
fn split_zone(text: &str) -> Option<(&str, &str)> {
    let text = text.trim();
    let (_, rest) = leading_date(text)?;
    let zone = rest.trim_start_matches(|it: char| it.is_ascii_digit() || ":.".contains(it));
    Some((text[..text.len() - zone.len()].trim_end(), zone.trim_start()))
}

/// Whether `text` begins with a date, and has neither an offset nor a zone.
pub(crate) fn lacks_zone(text: &str) -> bool {
    split_zone(text).is_some_and(|(_, zone)| zone.is_empty())
}

/// The date and the time of day of `text`, if it is a time whose zone makes it another than those in UTC.
pub fn without_offset(text: &str) -> Option<&str> {
    Some(split_zone(text)?.0).filter(|_| is_away_from_utc(text))
}

/// Whether `text` is a time with an offset or a zone that makes it another than its digits in UTC.
pub(crate) fn is_away_from_utc(text: &str) -> bool {
    let Some((digits, zone)) = split_zone(text) else { return false };
    !zone.is_empty() && timestamp(text).is_some_and(|time| Some(time) != timestamp(digits))
}

/// The days since 1970 of the date as it is written, whatever time and offset follow it.
pub fn date(text: &str) -> Option<i32> {
    let (date, rest) = leading_date(text.trim())?;
    (rest.is_empty() || timestamp(text).is_some()).then(|| date.to_epoch_days())
}

fn leading_date(text: &str) -> Option<(NaiveDate, &str)> {
    let (date, rest) = text.split_once([' ', 'T', 't']).unwrap_or((text, ""));
    let mut parts = date.split(if date.contains('/') { '/' } else { '-' });
    let year = parts.next().filter(|year| year.len() >= 4)?.parse().ok()?;
    let (month, day) = (parts.next()?.parse().ok()?, parts.next()?.parse().ok()?);
    let date = NaiveDate::from_ymd_opt(year, month, day).filter(|_| parts.next().is_none())?;
    Some((date, rest.trim_start()))
}

/// The microseconds of `6:30` or `-30:15:00.5`.
pub fn clock(text: &str) -> Option<i64> {
    let sign = if text.starts_with('-') { -1 } else { 1 };
    let mut parts = text.strip_prefix(['+', '-']).unwrap_or(text).splitn(3, ':');
    let hours = i64::from(parts.next()?.parse::<u32>().ok()?);
    let minutes = i64::from(parts.next()?.parse::<u8>().ok().filter(|it| *it < 60)?);
    let seconds = parts
        .next()
        .map_or(Some(0.0), |it| it.parse().ok().filter(|it| (0.0..60.0).contains(it)))?;
    let within_hour = minutes * 60 * SECOND_MICROS + f64::round(seconds * 1e6) as i64;
    Some(sign * hours.checked_mul(HOUR_MICROS)?.checked_add(within_hour)?)
}

#[derive(Clone, Copy)]
enum Unit {
    Years(i32),
    Month,
    Days(i32),
    Micros(i64),
}

impl Unit {
    fn named(word: &str) -> Option<Unit> {
        let singular = word.strip_suffix('s').filter(|it| it.len() > 1).unwrap_or(word);
        Some(match singular {
            "millennium" | "millennia" => Unit::Years(1000),
            "century" | "centurie" => Unit::Years(100),
            "decade" => Unit::Years(10),
            "year" | "yr" | "y" => Unit::Years(1),
            "month" | "mon" => Unit::Month,
            "week" | "w" => Unit::Days(7),
            "day" | "d" => Unit::Days(1),
            "hour" | "hr" | "h" => Unit::Micros(HOUR_MICROS),
            "minute" | "min" | "m" => Unit::Micros(60 * SECOND_MICROS),
            "second" | "sec" | "s" | "" => Unit::Micros(SECOND_MICROS),
            "millisecond" | "msec" | "ms" => Unit::Micros(1000),
            "microsecond" | "usec" | "us" => Unit::Micros(1),
            _ => return None,
        })
    }
}

/// An interval as Postgres reads it: `1 day 02:03:04`, `1h30m`, `1.5 months`, `2 days ago`. A
/// number without a unit is of seconds.
pub fn interval(text: &str) -> Option<IntervalMonthDayNano> {
    let text = text.trim().to_ascii_lowercase();
    let (mut rest, sign) = text.strip_suffix(" ago").map_or((&text[..], 1), |rest| (rest, -1));
    let (mut months, mut days, mut micros) = (0i128, 0i128, 0i128);
    loop {
        let is_of_number = |it: char| it.is_ascii_digit() || "+-.:".contains(it);
        let (number, after) =
            rest.split_at(rest.find(|it| !is_of_number(it)).unwrap_or(rest.len()));
        let after = after.trim_start();
        let (unit, after) =
            after.split_at(after.find(|it: char| !it.is_alphabetic()).unwrap_or(after.len()));
        rest = after.trim_start();
        if unit.is_empty() && !rest.is_empty() {
            return None;
        }
        if number.contains(':') {
            micros += i128::from(clock(number).filter(|_| unit.is_empty())?);
        } else {
            let fraction = number.parse::<f64>().ok()?.fract();
            let whole = match number.split('.').next()? {
                "" | "-" | "+" => 0,
                digits => i128::from(digits.parse::<i64>().ok()?),
            };
            // A fraction spills into the next smaller part, except that years end at months.
            let mut add_days = |spilled: f64| {
                days += spilled.trunc() as i128;
                micros += (spilled.fract() * DAY_MICROS as f64).round() as i128;
            };
            match Unit::named(unit)? {
                Unit::Years(years) => {
                    let each = years * 12;
                    months += whole * i128::from(each)
                        + (fraction * f64::from(each)).round_ties_even() as i128;
                }
                Unit::Month => {
                    add_days(fraction * 30.0);
                    months += whole;
                }
                Unit::Days(each) => {
                    add_days(fraction * f64::from(each));
                    days += whole * i128::from(each);
                }
                Unit::Micros(each) => {
                    // Half a microsecond is dropped.
                    let part = fraction * each as f64;
                    let part = (part.abs() - 0.5).ceil().copysign(part);
                    micros += whole * i128::from(each) + part as i128;
                }
            }
        }
        if rest.is_empty() {
            let (months, days) = ((sign * months).try_into().ok()?, (sign * days).try_into().ok()?);
            let nanos = micros.checked_mul(sign * 1000)?.try_into().ok()?;
            return Some(IntervalMonthDayNano::new(months, days, nanos));
        }
    }
}

/// Bytes as Postgres reads them: `\x00ff`, or characters among which `\\` and `\377` are escapes.
pub fn bytes(text: &str) -> Option<Vec<u8>> {
    let number = |digits: &[u8], base: u32| {
        let add = |so_far: u32, it: &u8| Some(so_far * base + char::from(*it).to_digit(base)?);
        u8::try_from(digits.iter().try_fold(0, add)?).ok()
    };
    if let Some(hex) = text.strip_prefix("\\x") {
        let pairs = hex.as_bytes().chunks(2);
        return pairs.map(|pair| number(pair, 16).filter(|_| pair.len() == 2)).collect();
    }
    let (mut bytes, mut rest) = (Vec::with_capacity(text.len()), text.as_bytes());
    loop {
        let (byte, length) = match rest {
            [] => return Some(bytes),
            [b'\\', b'\\', ..] => (b'\\', 2),
            [b'\\', after @ ..] => (number(after.get(..3)?, 8)?, 4),
            [byte, ..] => (*byte, 1),
        };
        bytes.push(byte);
        rest = &rest[length..];
    }
}

/// The items of a list of one dimension, as Postgres writes it: `{a,"b c",NULL}`.
pub fn list(text: &str) -> Option<Vec<Option<String>>> {
    let inside = text.trim_ascii().strip_prefix('{')?.strip_suffix('}')?;
    let (mut items, mut rest) = (Vec::new(), inside.trim_ascii_start());
    if rest.is_empty() {
        return Some(items);
    }
    loop {
        let is_quoted = rest.starts_with('"');
        let mut letters = rest[usize::from(is_quoted)..].chars();
        // Space at the end of an item counts only if it is quoted or escaped.
        let (mut item, mut length, mut is_literal) = (String::new(), 0, is_quoted);
        rest = loop {
            let from_here = letters.as_str();
            match letters.next() {
                Some('\\') => {
                    item.push(letters.next()?);
                    is_literal = true;
                }
                Some('"') if is_quoted => break letters.as_str().trim_ascii_start(),
                Some(letter) if is_quoted => item.push(letter),
                None if is_quoted => return None,
                None | Some(',') => break from_here,
                Some('"' | '{' | '}') => return None,
                Some(space) if space.is_ascii_whitespace() => {
                    item.push(space);
                    continue;
                }
                Some(letter) => item.push(letter),
            }
            length = item.len();
        };
        item.truncate(length);
        if item.is_empty() && !is_quoted {
            return None;
        }
        items.push((is_literal || !item.eq_ignore_ascii_case("null")).then_some(item));
        if rest.is_empty() {
            return Some(items);
        }
        rest = rest.strip_prefix(',')?.trim_ascii_start();
    }
}
