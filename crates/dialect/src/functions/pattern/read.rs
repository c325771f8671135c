//! Reads a time by a pattern, as leniently as Postgres does.
//!
//! Spaces around a field are skipped, any sign stands for any other, and the text may end before
//! the pattern does or go on after it. A field that is missing has its least value. Postgres
//! passes over some fields, such as a quarter or the name of a day. Here they must agree with the rest.

use chrono::{Datelike, Days, NaiveDate, NaiveDateTime, NaiveTime, Weekday};

use super::print::Value;
use super::{DAYS, Field, JULIAN_EPOCH, MONTHS, Part, Pattern, ROMAN_MONTHS, Reading};
use crate::functions::time::HOUR_MICROS;
use crate::functions::zone::Zone;
use crate::functions::zone_names;

/// What has been read so far.
#[derive(Default)]
struct Fields(Vec<(Field, i64)>, Option<Zone>);

impl Pattern {
    pub(super) fn read(&self, mut text: &str) -> Option<Reading> {
        let mut fields = Fields::default();
        for (at, part) in self.0.iter().enumerate() {
            let next = self.0.get(at + 1);
            match *part {
                _ if text.trim_start().is_empty() => break,
                Part::Letter(letter) => {
                    let first = text.chars().next()?;
                    let is_of_offset = "+-".contains(first)
                        && matches!(
                            next,
                            Some(Part::Field { field: Field::ZoneHours | Field::Offset, .. })
                        );
                    let is_separator = |it: char| it.is_ascii() && !it.is_ascii_alphanumeric();
                    if !is_separator(letter) || is_separator(first) && !is_of_offset {
                        text = &text[first.len_utf8()..];
                    }
                }
                Part::Field { field, is_padded, ordinal, .. } => {
                    // Only its width can tell where a number ends that runs into another.
                    let runs_on = match next {
                        Some(Part::Field { field, .. }) => field.digits().is_some(),
                        Some(Part::Letter(letter)) => letter.is_ascii_digit(),
                        None => false,
                    };
                    text = text.trim_start();
                    fields.read(field, is_padded && ordinal.is_none() && runs_on, &mut text)?;
                    text = text.get(ordinal.map_or(0, str::len)..)?;
                    if !matches!(next, Some(Part::Letter(letter)) if letter.is_alphanumeric()) {
                        text = text.trim_start();
                    }
                }
            }
        }
        let wall = fields.wall_clock().filter(|it| fields.agree_with(*it))?;
        Some(Reading { wall, zone: fields.zone()? })
    }
}

impl Field {
    /// The width of a field that is a number.
    fn digits(self) -> Option<usize> {
        use Field::*;
        match self {
            Year(digits) | IsoYear(digits) | Fraction(digits) => Some(digits as usize),
            Quarter | WeekOfMonth | DayOfWeek | IsoDayOfWeek => Some(1),
            Century | Month | WeekOfYear | IsoWeek | Day | Hour12 | Hour | Minute | Second
            | ZoneMinutes => Some(2),
            DayOfYear | IsoDayOfYear => Some(3),
            SecondOfDay => Some(5),
            JulianDay => Some(7),
            _ => None,
        }
    }
}

impl Fields {
    fn get(&self, wanted: Field) -> Option<i64> {
        self.0.iter().find(|(field, _)| *field == wanted).map(|(_, value)| *value)
    }

    /// A field may be given twice, but not with two values.
    fn set(&mut self, field: Field, value: i64) -> Option<()> {
        self.0.push((field, value));
        (self.get(field) == Some(value)).then_some(())
    }

    fn read(&mut self, field: Field, is_of_fixed_width: bool, text: &mut &str) -> Option<()> {
        let short = |names: &'static [&'static str]| names.iter().map(|it| &it[..3]);
        match field {
            Field::MonthName => self.set(Field::Month, name(text, MONTHS)? + 1),
            Field::ShortMonthName => self.set(Field::Month, name(text, short(&MONTHS))? + 1),
            Field::RomanMonth => self.set(Field::Month, name(text, ROMAN_MONTHS)? + 1),
            Field::DayName => self.set(Field::DayOfWeek, name(text, DAYS)? + 1),
            Field::ShortDayName => self.set(Field::DayOfWeek, name(text, short(&DAYS))? + 1),
            Field::Meridiem => self.set(field, name(text, ["AM", "PM", "A.M.", "P.M."])? % 2),
            Field::Era => self.set(field, name(text, ["AD", "BC", "A.D.", "B.C."])? % 2),
            Field::ZoneName if text.starts_with(|it: char| it.is_ascii_alphabetic()) => {
                let rest = text.trim_start_matches(|it: char| it.is_ascii_alphabetic());
                let zone = zone_names::abbreviated(&text[..text.len() - rest.len()])?;
                *text = rest;
                self.1.replace(zone).is_none().then_some(())
            }
            Field::ZoneHours | Field::Offset | Field::ZoneName => {
                self.set(Field::Offset, name(text, ["+", "-", ""])? % 2)?;
                self.set(Field::ZoneHours, number(text, 2)?.0)?;
                match field != Field::ZoneHours && name(text, [":"]).is_some() {
                    true => self.set(Field::ZoneMinutes, number(text, 2)?.0),
                    false => Some(()),
                }
            }
            _ => {
                let width = field.digits()?;
                let (value, digits) = number(text, if is_of_fixed_width { width } else { 9 })?;
                // A year of few digits is the one nearest to 2020.
                let year = match value {
                    _ if digits >= 4 || width >= 4 => value,
                    0..70 | 100..520 => value + 2000,
                    70..100 => value + 1900,
                    _ => value + 1000,
                };
                match field {
                    Field::Year(_) => self.set(Field::Year(4), year),
                    Field::IsoYear(_) => self.set(Field::IsoYear(4), year),
                    Field::Fraction(_) if digits > width => None,
                    Field::Fraction(_) => {
                        self.set(Field::Fraction(6), value * 10i64.pow(6 - digits as u32))
                    }
                    // Postgres combines it with the year in ways that are better refused than guessed.
                    Field::Century => None,
                    _ => self.set(field, value),
                }
            }
        }
    }

    fn date(&self) -> Option<NaiveDate> {
        let after =
            |date: NaiveDate, days: i64| date.checked_add_days(Days::new(days.try_into().ok()?));
        if let Some(day) = self.get(Field::JulianDay) {
            return NaiveDate::from_epoch_days((day - JULIAN_EPOCH).try_into().ok()?);
        }
        let has_any = |fields: &[Field]| fields.iter().any(|it| self.get(*it).is_some());
        if has_any(&[Field::IsoYear(4), Field::IsoWeek, Field::IsoDayOfYear, Field::IsoDayOfWeek]) {
            (!has_any(&[Field::Year(4), Field::Month, Field::Day, Field::DayOfYear]))
                .then_some(())?;
            let first =
                NaiveDate::from_isoywd_opt(self.get(Field::IsoYear(4))? as i32, 1, Weekday::Mon)?;
            let by_name = self.get(Field::DayOfWeek).map(|day| (day + 5) % 7 + 1);
            let day = self.get(Field::IsoDayOfWeek).or(by_name).unwrap_or(1);
            let by_week = self.get(Field::IsoWeek).map(|week| (week - 1) * 7 + day);
            return after(first, self.get(Field::IsoDayOfYear).or(by_week)? - 1);
        }
        let year = self.get(Field::Year(4)).unwrap_or(0) as i32;
        let year = if self.get(Field::Era) == Some(1) { 1 - year } else { year };
        let by_week = |field| self.get(field).map(|week| (week - 1) * 7 + 1);
        let (month, day) =
            (self.get(Field::Month), by_week(Field::WeekOfMonth).or(self.get(Field::Day)));
        match by_week(Field::WeekOfYear).or(self.get(Field::DayOfYear)) {
            Some(day_of_year) if month.is_none() && day.is_none() => {
                NaiveDate::from_yo_opt(year, day_of_year as u32)
            }
            Some(_) => None,
            None => {
                NaiveDate::from_ymd_opt(year, month.unwrap_or(1) as u32, day.unwrap_or(1) as u32)
            }
        }
    }

    fn wall_clock(&self) -> Option<NaiveDateTime> {
        let of_day = self.get(Field::SecondOfDay).unwrap_or(0);
        let hour = self.get(Field::Hour).or(self.get(Field::Hour12)).unwrap_or(of_day / 3600);
        let hour = match (self.get(Field::Meridiem), self.get(Field::Hour12)) {
            (None, None) => hour,
            (half, _) => (1..=12).contains(&hour).then(|| hour % 12 + 12 * half.unwrap_or(0))?,
        };
        let minute = self.get(Field::Minute).unwrap_or(of_day / 60 % 60);
        let second = self.get(Field::Second).unwrap_or(of_day % 60);
        let micros = self.get(Field::Fraction(6)).unwrap_or(0) as u32;
        let clock =
            NaiveTime::from_hms_micro_opt(hour as u32, minute as u32, second as u32, micros);
        Some(self.date()?.and_time(clock?))
    }

    /// Whether the fields that others take precedence over say the same as those.
    fn agree_with(&self, time: NaiveDateTime) -> bool {
        use Field::*;
        let Some(value) = Value::of_time(time.and_utc().timestamp_micros(), None) else {
            return false;
        };
        let has = |field| self.get(field).is_some();
        self.0.iter().all(|&(field, read)| {
            let is_overridden = match field {
                Quarter | DayOfWeek | Day | SecondOfDay | WeekOfMonth | DayOfYear | Hour12 => true,
                Year(_) | IsoYear(_) | Month | WeekOfYear | IsoDayOfYear => has(JulianDay),
                IsoWeek | IsoDayOfWeek => has(JulianDay) || has(IsoDayOfYear),
                Era => {
                    return (read == 1) == (time.year() <= 0)
                        || ![Year(4), IsoYear(4), JulianDay].into_iter().any(has);
                }
                _ => false,
            };
            !is_overridden || value.number(field).is_some_and(|(number, _)| number == read)
        })
    }

    /// `Some(None)` if the text names no zone.
    fn zone(&self) -> Option<Option<Zone>> {
        let fields = [Field::Offset, Field::ZoneHours, Field::ZoneMinutes].map(|it| self.get(it));
        if fields == [None; 3] {
            return Some(self.1);
        }
        let [sign, hours, minutes] = fields.map(|it| it.unwrap_or(0));
        let offset = (1 - 2 * sign) * (hours * HOUR_MICROS + minutes * 60_000_000);
        (hours < 16 && minutes < 60 && self.1.is_none()).then_some(Some(Zone::Fixed(offset)))
    }
}

/// Takes the longest of `names` with which `text` begins, in any case, and gives its index.
fn name(text: &mut &str, names: impl IntoIterator<Item = &'static str>) -> Option<i64> {
    let begins =
        |name: &str| text.get(..name.len()).is_some_and(|it| it.eq_ignore_ascii_case(name));
    let (name, index) = names
        .into_iter()
        .zip(0..)
        .filter(|(name, _)| begins(name))
        .max_by_key(|(name, _)| name.len())?;
    *text = &text[name.len()..];
    Some(index)
}

/// Takes a number of at most so many digits, and gives it and how many it had.
fn number(text: &mut &str, most_digits: usize) -> Option<(i64, usize)> {
    let digits = text.bytes().take(most_digits).take_while(u8::is_ascii_digit).count();
    let (number, rest) = text.split_at(digits);
    *text = rest;
    Some((number.parse().ok()?, digits))
}
