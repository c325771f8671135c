//! Prints a time or an interval by a pattern.

use std::fmt::Write;
use std::sync::Arc;

use arrow::array::{ArrayRef, AsArray, StringBuilder};
use arrow::datatypes::DataType::{
    self, Date32, Date64, Duration, Interval, Null, Time32, Time64, Timestamp, Utf8,
};
use arrow::datatypes::IntervalUnit::MonthDayNano;
use arrow::datatypes::{IntervalMonthDayNano, IntervalMonthDayNanoType, TimestampMicrosecondType};
use chrono::format::{Fixed, Item, StrftimeItems};
use chrono::{DateTime, Datelike, FixedOffset, NaiveDate};
use datafusion::common::{Result, exec_datafusion_err, plan_err};
use datafusion::functions::datetime;

use super::{DAYS, Field, JULIAN_EPOCH, MONTHS, Part, Pattern, ROMAN_MONTHS, is_strftime};
use crate::functions::own::{Call, Last, Own, Types, is_text};
use crate::functions::session_functions::zone_of;
use crate::functions::time::{DAY_MICROS, HOUR_MICROS, instant, is_utc};
use crate::functions::zone::Zone;
use crate::functions::{delegate, size};
use crate::text::print;
use crate::workarounds::convert;

pub const TO_CHAR: Own = Own::new(
    "to_char",
    "a time or an interval, and a pattern such as 'YYYY-MM-DD'",
    types,
    to_char,
)
.with_aliases(&["date_format"]);

/// `to_char` of an instant, with the zone of a session as its last argument.
pub const TO_CHAR_IN_ZONE: Own = Own::new(
    "to_char_in_zone",
    "a time and a pattern",
    |given| is_text(given.get(1)?).then(|| (vec![instant(), Utf8, Utf8], Utf8)),
    to_char,
);

/// No part of a pattern prints more than this for each of its own bytes.
const MOST_GROWTH: usize = 8;

fn types(given: &[DataType]) -> Option<Types> {
    let [value, pattern] = given else { return None };
    let is_time = matches!(
        value,
        Timestamp(..) | Date32 | Date64 | Time32(_) | Time64(_) | Interval(_) | Duration(_)
    );
    let value = if *value == Null { instant() } else { is_time.then(|| value.clone())? };
    is_text(pattern).then(|| (vec![value, Utf8], Utf8))
}

fn to_char(call: &Call) -> Result<ArrayRef> {
    size::allow(
        &"to_char()",
        (call.constant_text(1).map_or(0, str::len) * MOST_GROWTH * call.rows) as f64,
    )?;
    let zone = (call.original.args.len() > 2).then(|| zone_of(call, 2)).transpose()?;
    if zone.is_none() && call.constant_text(1).is_some_and(is_strftime) {
        return delegate(call, &datetime::to_char());
    }
    let (values, patterns) = (call.array(0)?, call.array(1)?);
    let patterns = patterns.as_string::<i32>();
    if zone.is_none()
        && call.constant_text(1).is_none()
        && patterns.iter().flatten().any(is_strftime)
    {
        // DataFusion would print a constant by the first pattern alone.
        let mut original = call.original.clone();
        original.args[0] = values.into();
        return delegate(&Call { original, rows: call.rows }, &datetime::to_char());
    }
    let values: Vec<_> = match values.data_type() {
        Timestamp(_, Some(zone)) if !is_utc(zone) => {
            return plan_err!("use AT TIME ZONE to print a local time");
        }
        kind @ (Timestamp(..) | Date32 | Date64) => {
            let zone = (!matches!(kind, Timestamp(_, None))).then(|| zone.unwrap_or(Zone::UTC));
            let times = convert(&values, &instant())?;
            let times = times.as_primitive::<TimestampMicrosecondType>().iter();
            times.map(|it| it.map(|micros| Value::of_time(micros, zone))).collect()
        }
        _ => {
            let spans = convert(&values, &Interval(MonthDayNano))?;
            let spans = spans.as_primitive::<IntervalMonthDayNanoType>().iter();
            spans.map(|it| it.map(|span| Some(Value::of_interval(span)))).collect()
        }
    };
    let (mut last, mut texts, mut text) = (Last::new(), StringBuilder::new(), String::new());
    for (value, pattern) in values.into_iter().zip(patterns) {
        let Some((value, pattern)) = value.zip(pattern) else {
            texts.append_null();
            continue;
        };
        text.clear();
        let parts = last.get(pattern, |it| Ok(Pattern::new(it)))?;
        let print = |value: Value| match zone.is_some() && is_strftime(pattern) {
            true => value.by_strftime(pattern, &mut text),
            false => parts.print(&value, &mut text),
        };
        (value.and_then(print))
            .ok_or_else(|| exec_datafusion_err!("this value cannot be printed as '{pattern}'"))?;
        texts.append_option(Some(&text).filter(|_| !pattern.is_empty()));
    }
    Ok(Arc::new(texts.finish()))
}

pub(super) struct Value {
    /// `None` for an interval.
    date: Option<NaiveDate>,
    years: i64,
    months: i64,
    days: i64,
    micros: i64,
    /// How far its clocks are ahead of UTC.
    offset: i64,
    /// For an instant, its zone and the microseconds since 1970.
    instant: Option<(Zone, i64)>,
}

impl Value {
    pub(super) fn of_time(time: i64, zone: Option<Zone>) -> Option<Value> {
        let offset = zone.map_or(Some(0), |it| it.offset_at(time))?;
        let micros = time.checked_add(offset)?;
        let date = DateTime::from_timestamp_micros(micros)?.date_naive();
        let (years, months, days) =
            (date.year_ce().1.into(), date.month().into(), date.day().into());
        Some(Value {
            date: Some(date),
            years,
            months,
            days,
            micros: micros.rem_euclid(DAY_MICROS),
            offset,
            instant: zone.map(|zone| (zone, time)),
        })
    }

    fn of_interval(span: IntervalMonthDayNano) -> Value {
        let (years, months, days) =
            ((span.months / 12).into(), (span.months % 12).into(), span.days.into());
        Value {
            date: None,
            years,
            months,
            days,
            micros: span.nanoseconds / 1000,
            offset: 0,
            instant: None,
        }
    }

    /// The value of a field that is a number, and the digits to which it is padded.
    pub(super) fn number(&self, field: Field) -> Option<(i64, usize)> {
        let (hours, date) = (self.micros / HOUR_MICROS, self.date);
        let signed = |number: i64, digits: u32| (number, digits as usize + usize::from(number < 0));
        let last_digits = |year: i64, digits| {
            signed(if digits == 4 { year } else { year % 10i64.pow(digits) }, digits)
        };
        let iso_day = || Some(i64::from(date?.weekday().number_from_monday()));
        let iso_week = || Some(i64::from(date?.iso_week().week()));
        Some(match field {
            Field::Century => {
                signed(if date?.year() > 0 { 1 } else { -1 } * ((self.years - 1) / 100 + 1), 2)
            }
            Field::Year(digits) => last_digits(self.years, digits),
            Field::IsoYear(digits) => last_digits(date?.iso_week().year().into(), digits),
            Field::Quarter => (date?.quarter().into(), 1),
            Field::Month => signed(self.months, 2),
            Field::WeekOfYear => ((date?.ordinal0() / 7 + 1).into(), 2),
            Field::WeekOfMonth => ((date?.day0() / 7 + 1).into(), 1),
            Field::IsoWeek => (iso_week()?, 2),
            Field::JulianDay => (i64::from(date?.to_epoch_days()) + JULIAN_EPOCH, 1),
            Field::DayOfYear => (date?.ordinal().into(), 3),
            Field::IsoDayOfYear => ((iso_week()? - 1) * 7 + iso_day()?, 3),
            Field::Day => (self.days, 2),
            Field::DayOfWeek => (date?.weekday().number_from_sunday().into(), 1),
            Field::IsoDayOfWeek => (iso_day()?, 1),
            Field::Hour12 => (if hours % 12 == 0 { 12 } else { hours % 12 }, signed(hours, 2).1),
            Field::Hour => signed(hours, 2),
            Field::Minute => signed(self.micros / 60_000_000 % 60, 2),
            Field::Second => signed(self.micros / 1_000_000 % 60, 2),
            Field::SecondOfDay => (self.micros / 1_000_000, 1),
            Field::Fraction(digits) => {
                (self.micros % 1_000_000 / 10i64.pow(6 - digits), digits as usize)
            }
            _ => return None,
        })
    }

    /// The value of a field that is about the zone.
    fn zone(&self, field: Field) -> Option<String> {
        let mut offset = String::new();
        let write = |micros: i64, out: &mut String| self.date.and(print::offset(micros, out));
        match (field, self.instant) {
            (Field::ZoneName, None) => self.date.map(|_| ())?,
            (Field::ZoneName, Some((zone, at))) => match zone.abbreviation_at(at) {
                Some(name) => return Some(name),
                None => write(self.offset, &mut offset).map(|()| offset.retain(|it| it != ':'))?,
            },
            (Field::Offset, _) => write(self.offset - self.offset % 60_000_000, &mut offset)?,
            (Field::ZoneHours, _) => {
                write(self.offset, &mut offset).map(|()| offset.truncate(3))?
            }
            (Field::ZoneMinutes, _) => {
                return self.date.map(|_| format!("{:02}", self.offset.abs() / 60_000_000 % 60));
            }
            _ => return None,
        }
        Some(offset)
    }

    fn by_strftime(&self, pattern: &str, out: &mut String) -> Option<()> {
        let offset = FixedOffset::east_opt((self.offset / 1_000_000) as i32)?;
        let time = DateTime::from_timestamp_micros(self.instant?.1)?.with_timezone(&offset);
        let name = self.zone(Field::ZoneName)?;
        let items = StrftimeItems::new(pattern).map(|item| match item {
            Item::Fixed(Fixed::TimezoneName) => Item::Literal(&name),
            other => other,
        });
        write!(out, "{}", time.format_with_items(items)).ok()
    }

    /// The value of a field that is a word, and the letters to which it is padded.
    fn name(&self, field: Field, word: &str) -> Option<(&'static str, usize)> {
        let dotted = usize::from(word.contains('.'));
        let month = || Some(self.date?.month0() as usize);
        let day = || Some(self.date?.weekday().num_days_from_sunday() as usize);
        Some(match field {
            Field::Era if self.date?.year() > 0 => (["AD", "A.D."][dotted], 0),
            Field::Era => (["BC", "B.C."][dotted], 0),
            Field::Meridiem if self.micros / HOUR_MICROS % 24 < 12 => (["AM", "A.M."][dotted], 0),
            Field::Meridiem => (["PM", "P.M."][dotted], 0),
            Field::MonthName => (MONTHS[month()?], 9),
            Field::ShortMonthName => (&MONTHS[month()?][..3], 0),
            Field::RomanMonth => (ROMAN_MONTHS[month()?], 4),
            Field::DayName => (DAYS[day()?], 9),
            Field::ShortDayName => (&DAYS[day()?][..3], 0),
            _ => return None,
        })
    }
}

impl Pattern {
    /// `None` if `value` lacks one of its fields, as an interval lacks a day of the week.
    fn print(&self, value: &Value, out: &mut String) -> Option<()> {
        for part in &self.0 {
            let &Part::Field { field, word, is_padded, ordinal } = part else {
                if let Part::Letter(letter) = part {
                    out.push(*letter);
                }
                continue;
            };
            let start = out.len();
            if let Some((name, width)) = value.name(field, word) {
                write!(out, "{name:<0$}", if is_padded { width } else { 0 }).ok()?;
                take_case_of(word, &mut out[start..]);
                continue;
            }
            if let Some(zone) = value.zone(field) {
                out.push_str(&zone);
                take_case_of(word, &mut out[start..]);
                continue;
            }
            let number = if field == Field::YearWithComma {
                write!(out, "{},{:03}", value.years / 1000, value.years % 1000).ok()?;
                value.years
            } else {
                let (number, width) = value.number(field)?;
                let width =
                    if is_padded || matches!(field, Field::Fraction(_)) { width } else { 0 };
                write!(out, "{number:0width$}").ok()?;
                number
            };
            if let Some(case) = ordinal {
                let start = out.len();
                out.push_str(match (number.abs() / 10 % 10, number.abs() % 10) {
                    (1, _) | (_, 0 | 4..) => "th",
                    (_, 1) => "st",
                    (_, 2) => "nd",
                    _ => "rd",
                });
                take_case_of(case, &mut out[start..]);
            }
        }
        Some(())
    }
}

fn take_case_of(word: &str, text: &mut str) {
    if !word.contains(|it: char| it.is_ascii_lowercase()) {
        text.make_ascii_uppercase();
    } else if !word.contains(|it: char| it.is_ascii_uppercase()) {
        text.make_ascii_lowercase();
    }
}
