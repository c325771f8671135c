//! Reads single values from text. Each function returns the value written, or nothing: Arrow's own
//! parsers would drop a decimal's last digits, or a date's time of day, without a word.

use std::str::FromStr;

use apiary_query::parse::{self, Excess};
use apiary_query::{Showing, Zone};
use arrow::compute::kernels::cast_utils::string_to_datetime;
use arrow::datatypes::DECIMAL128_MAX_PRECISION;
use chrono::Utc;

const MICROS_PER_DAY: i64 = 86_400_000_000;
/// The Gregorian calendar repeats after 400 years, which are this many days.
const DAYS_PER_CYCLE: i128 = 146_097;
/// Each of these is in daily use for two zones or more.
const VAGUE_ZONES: [&str; 7] = ["AMT", "AST", "BST", "CDT", "CST", "IST", "PST"];

pub(super) fn boolean(text: &str) -> Option<bool> {
    let any_of = |words: [&str; 3]| words.iter().any(|word| word.eq_ignore_ascii_case(text));
    if any_of(["true", "t", "1"]) {
        Some(true)
    } else {
        any_of(["false", "f", "0"]).then_some(false)
    }
}

/// As [`boolean`], with the other words that people type and Postgres takes.
pub(super) fn typed_boolean(text: &str) -> Option<bool> {
    let mut words = ["no", "yes", "n", "y", "off", "on"].iter();
    let text = text.trim();
    boolean(text).or_else(|| Some(words.position(|it| it.eq_ignore_ascii_case(text))? % 2 == 1))
}

pub(super) fn text(text: &str) -> Option<&str> {
    Some(text)
}

/// Takes `7.0` and `1e3` too, since many programs write whole numbers that way.
pub(super) fn integer<T: FromStr + TryFrom<i128>>(text: &str) -> Option<T> {
    text.parse().ok().or_else(|| T::try_from(decimal(text, DECIMAL128_MAX_PRECISION, 0)?).ok())
}

/// The nearest float. Infinite only if the text says so in words, not if it is merely too large.
pub(super) fn float<T: FromStr + Copy + Into<f64>>(text: &str) -> Option<T> {
    let value: T = text.parse().ok()?;
    let overflowed = value.into().is_infinite() && text.bytes().any(|byte| byte.is_ascii_digit());
    (!overflowed).then_some(value)
}

pub(super) fn decimal(text: &str, precision: u8, scale: i8) -> Option<i128> {
    parse::decimal(text, precision, scale, Excess::Refuse)
}

/// Microseconds since 1970, from ISO 8601. Digits past the microsecond are dropped. A zone may be named,
/// if its clocks showed that time once.
pub(super) fn timestamp(text: &str) -> Option<i64> {
    let unnamed = |text| common_timestamp(text).or_else(|| unusual_timestamp(text));
    if !ends_in_name(text) {
        return unnamed(text);
    }
    let (digits, name) = text.split_at(text.as_bytes().windows(2).position(are_letters)?);
    let has_offset = digits.split_once(':')?.1.contains(['+', '-', 'Z', 'z']);
    let wall = unnamed(digits.trim_end()).filter(|_| !has_offset)?;
    let Showing::Once(time) = zone_after(wall, name, None)?.showing(wall)? else { return None };
    Some(time)
}

/// Arrow would take `CET` for a zone that has summer time, so it is given no names.
pub(super) fn common_timestamp(text: &str) -> Option<i64> {
    let time = string_to_datetime(&Utc, text).ok().filter(|_| !ends_in_name(text));
    time.map(|time| time.timestamp_micros())
}

fn ends_in_name(text: &str) -> bool {
    text.as_bytes().last_chunk::<2>().is_some_and(|it| are_letters(it))
}

fn are_letters(bytes: &[u8]) -> bool {
    bytes.iter().all(u8::is_ascii_alphabetic)
}

pub(super) fn is_vague_zone(name: &str) -> bool {
    VAGUE_ZONES.iter().any(|it| it.eq_ignore_ascii_case(name))
}

/// The zone that SQL takes `name` for after the time `wall`. A name that means several must be that of
/// the file's `own` zone.
pub(super) fn zone_after(wall: i64, name: &str, own: Option<Zone>) -> Option<Zone> {
    let zone = parse::zone_after(wall, name, own.unwrap_or(Zone::UTC))?;
    if !is_vague_zone(name) {
        return Some(zone);
    }
    let time = zone.instant(wall)?;
    match own?.showing(wall)? {
        Showing::Once(only) if only == time => Some(zone),
        Showing::Twice(earlier, later) if [earlier, later].contains(&time) => Some(zone),
        _ => None,
    }
}

/// ISO 8601 that Arrow does not read: years outside 0 to 9999, and times without seconds.
fn unusual_timestamp(text: &str) -> Option<i64> {
    let year_len = 1 + text.get(1..)?.find('-')?;
    let (year, rest) = text.split_at(year_len);
    let year: i32 = year.parse().ok().filter(|_| year_len >= 4)?;
    // The rules of a zone do not repeat with the calendar.
    let same_calendar = if (0..=9999).contains(&year) { year } else { 2000 + year.rem_euclid(400) };

    let mut common = format!("{same_calendar:04}{rest}");
    const MINUTES_END: usize = "2000-01-01T00:00".len();
    // A fraction of a minute must not become one of a second.
    if common.get(13..14) == Some(":") && !common.get(MINUTES_END..)?.starts_with([':', '.']) {
        common.insert_str(MINUTES_END, ":00");
    }
    let cycles = (i128::from(year) - i128::from(same_calendar)) / 400;
    let shift = cycles * DAYS_PER_CYCLE * i128::from(MICROS_PER_DAY);
    (i128::from(common_timestamp(&common)?) + shift).try_into().ok()
}

/// Days since 1970. A time of day is allowed if it is midnight.
pub(super) fn date(text: &str) -> Option<i32> {
    day_starting_at(timestamp(text)?)
}

pub(super) fn day_starting_at(micros: i64) -> Option<i32> {
    (micros / MICROS_PER_DAY).try_into().ok().filter(|_| micros % MICROS_PER_DAY == 0)
}

/// Bytes from hexadecimal, which is how answers write them.
pub(super) fn binary(text: &str) -> Option<Vec<u8>> {
    let nibble = |digit: u8| char::from(digit).to_digit(16).map(|value| value as u8);
    let (pairs, odd) = text.as_bytes().as_chunks::<2>();
    if !odd.is_empty() {
        return None;
    }
    pairs.iter().map(|&[high, low]| Some(nibble(high)? << 4 | nibble(low)?)).collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn integers_are_whole_and_in_range() {
        for (text, value) in [("7", 7), ("+7", 7), ("-7.00", -7), ("1e2", 100), ("1200e-2", 12)] {
            assert_eq!(integer::<i8>(text), Some(value), "{text}");
        }
        for text in ["", "-", ".", "7.5", "128", "1e3", "1e-1", "0x1", "1 ", "--1", "1e999999999"] {
            assert_eq!(integer::<i8>(text), None, "{text}");
        }
        assert_eq!(integer::<i64>("9007199254740993.0"), Some(9_007_199_254_740_993));
        assert_eq!(integer::<i64>("0e999999999"), Some(0));
    }

    #[test]
    fn decimals_keep_every_digit_or_are_refused() {
        assert_eq!(decimal("-123.450", 5, 2), Some(-12345));
        assert_eq!(decimal(".5", 5, 2), Some(50));
        assert_eq!(decimal("123.456", 5, 2), None);
        assert_eq!(decimal("1000", 5, 2), None);
        assert_eq!(decimal(&"9".repeat(38), 38, 0), Some(10i128.pow(38) - 1));
        assert_eq!(decimal(&"9".repeat(39), 38, 0), None);
    }

    #[test]
    fn floats_are_infinite_only_when_they_say_so() {
        assert_eq!(float::<f64>("-Infinity"), Some(f64::NEG_INFINITY));
        assert!(float::<f64>("NaN").unwrap().is_nan());
        assert_eq!(float::<f64>("1e999"), None);
        assert_eq!(float::<f32>("1e39"), None);
    }

    #[test]
    fn timestamps_are_utc_unless_they_have_an_offset() {
        let noon = 1_782_907_200_000_000;
        for text in [
            "2026-07-01T12:00:00",
            "2026-07-01 12:00:00Z",
            "2026-07-01T17:45:00+05:45",
            "2026-07-01T04:00:00-0800",
            "2026-07-01T12:00",
            "2026-07-01T14:00+02",
            "2026-07-01T12:00:00.000000999Z",
        ] {
            assert_eq!(timestamp(text), Some(noon), "{text}");
        }
        for text in ["", "noon", "2026-02-30T00:00:00", "26-07-01T12:00:00", "1782907200", "é-é"]
        {
            assert_eq!(timestamp(text), None, "{text}");
        }
    }

    #[test]
    fn a_time_without_seconds_has_the_zone_of_its_own_year_and_no_fraction() {
        assert_eq!(timestamp("1999-07-01T12:00 Europe/Paris"), timestamp("1999-07-01T10:00:00Z"));
        assert_eq!(timestamp("0001-01-01T00:00"), Some(-62_135_596_800_000_000));
        assert_eq!(timestamp("2026-07-01T12:00.5"), None);
    }

    #[test]
    fn a_zone_is_named_as_in_sql() {
        for zone in ["CET", "EET", "CEST", "UTC", "Europe/Madrid", "Etc/GMT+1"] {
            let text = format!("2026-07-01 12:00:00 {zone}");
            assert_eq!(timestamp(&text).unwrap(), parse::timestamp(&text).unwrap(), "{zone}");
        }
        assert_eq!(timestamp("2026-07-01 12:00:00+02 CEST"), None);
    }

    #[test]
    fn every_microsecond_that_fits_can_be_written() {
        assert_eq!(timestamp("1969-12-31T23:59:59.999999"), Some(-1));
        assert_eq!(timestamp("+294247-01-10T04:00:54.775807Z"), Some(i64::MAX));
        assert_eq!(timestamp("-290308-12-21T19:59:05.224192Z"), Some(i64::MIN));
        assert_eq!(timestamp("+294247-01-10T04:00:54.775808Z"), None);
    }

    #[test]
    fn a_date_has_no_time_of_day() {
        assert_eq!(date("1969-12-31"), Some(-1));
        assert_eq!(date("1970-01-02T00:00:00"), Some(1));
        assert_eq!(date("1970-01-02T00:00:01"), None);
    }
}
