//! Postgres's patterns for times, such as `YYYY-MM-DD HH24:MI`, and `to_char`, which prints by them.
//!
//! ```sql
//! SELECT to_char(TIMESTAMP '2026-03-21 06:30:00', 'YYYY-MM')
//! ----
//! 2026-03
//! ```
//!
//! DataFusion takes the patterns of strftime, such as `%Y-%m`, and prints any other as it stands.
//! Both kinds are taken here: a `%` before a letter tells the two kinds apart.

pub(super) mod parsing;
mod print;
mod read;
mod strftime;

use self::parsing::Reading;
pub use self::print::{TO_CHAR, TO_CHAR_IN_ZONE};
pub(super) use self::strftime::Letters;
pub use self::strftime::{Dated, Strftime};

/// A pattern, cut into its parts.
pub struct Pattern(Vec<Part>);

enum Part {
    Letter(char),
    Field {
        field: Field,
        /// As the pattern spells it, which gives the case of a name.
        word: &'static str,
        /// Not after `FM` or `TM`.
        is_padded: bool,
        /// `TH` or `th`, if it is to be written as `21ST` or `21st`.
        ordinal: Option<&'static str>,
    },
}

#[derive(Clone, Copy, PartialEq)]
enum Field {
    Era,
    Century,
    /// So many of its last digits.
    Year(u32),
    YearWithComma,
    IsoYear(u32),
    Quarter,
    Month,
    MonthName,
    ShortMonthName,
    RomanMonth,
    WeekOfYear,
    WeekOfMonth,
    IsoWeek,
    JulianDay,
    DayOfYear,
    IsoDayOfYear,
    Day,
    DayOfWeek,
    IsoDayOfWeek,
    DayName,
    ShortDayName,
    Meridiem,
    Hour12,
    Hour,
    Minute,
    Second,
    SecondOfDay,
    /// So many digits of the fraction of a second.
    Fraction(u32),
    ZoneName,
    ZoneHours,
    ZoneMinutes,
    Offset,
}

/// Where one word begins another, the longer comes first.
#[rustfmt::skip]
const WORDS: &[(Field, &[&str])] = &[
    (Field::Era, &["A.D.", "a.d.", "B.C.", "b.c.", "AD", "ad", "BC", "bc"]),
    (Field::Meridiem, &["A.M.", "a.m.", "P.M.", "p.m.", "AM", "am", "PM", "pm"]),
    (Field::Century, &["CC", "cc"]),
    (Field::DayName, &["DAY", "Day", "day"]), (Field::ShortDayName, &["DY", "Dy", "dy"]),
    (Field::DayOfYear, &["DDD", "ddd"]), (Field::Day, &["DD", "dd"]), (Field::DayOfWeek, &["D", "d"]),
    (Field::Fraction(1), &["FF1", "ff1"]), (Field::Fraction(2), &["FF2", "ff2"]),
    (Field::Fraction(3), &["FF3", "ff3", "MS", "ms"]), (Field::Fraction(4), &["FF4", "ff4"]),
    (Field::Fraction(5), &["FF5", "ff5"]), (Field::Fraction(6), &["FF6", "ff6", "US", "us"]),
    (Field::Hour, &["HH24", "hh24"]), (Field::Hour12, &["HH12", "hh12", "HH", "hh"]),
    (Field::IsoDayOfYear, &["IDDD", "iddd"]), (Field::IsoDayOfWeek, &["ID", "id"]), (Field::IsoWeek, &["IW", "iw"]),
    (Field::IsoYear(4), &["IYYY", "iyyy"]), (Field::IsoYear(3), &["IYY", "iyy"]),
    (Field::IsoYear(2), &["IY", "iy"]), (Field::IsoYear(1), &["I", "i"]),
    (Field::JulianDay, &["J", "j"]), (Field::Minute, &["MI", "mi"]), (Field::Month, &["MM", "mm"]),
    (Field::MonthName, &["MONTH", "Month", "month"]), (Field::ShortMonthName, &["MON", "Mon", "mon"]),
    (Field::Offset, &["OF", "of"]), (Field::Quarter, &["Q", "q"]), (Field::RomanMonth, &["RM", "rm"]),
    (Field::SecondOfDay, &["SSSSS", "sssss", "SSSS", "ssss"]), (Field::Second, &["SS", "ss"]),
    (Field::ZoneHours, &["TZH", "tzh"]), (Field::ZoneMinutes, &["TZM", "tzm"]), (Field::ZoneName, &["TZ", "tz"]),
    (Field::WeekOfYear, &["WW", "ww"]), (Field::WeekOfMonth, &["W", "w"]),
    (Field::YearWithComma, &["Y,YYY", "y,yyy"]), (Field::Year(4), &["YYYY", "yyyy"]),
    (Field::Year(3), &["YYY", "yyy"]), (Field::Year(2), &["YY", "yy"]), (Field::Year(1), &["Y", "y"]),
];

#[rustfmt::skip]
const MONTHS: [&str; 12] = [
    "January", "February", "March", "April", "May", "June",
    "July", "August", "September", "October", "November", "December",
];
const ROMAN_MONTHS: [&str; 12] =
    ["I", "II", "III", "IV", "V", "VI", "VII", "VIII", "IX", "X", "XI", "XII"];
const DAYS: [&str; 7] =
    ["Sunday", "Monday", "Tuesday", "Wednesday", "Thursday", "Friday", "Saturday"];
/// The Julian day of 1 January 1970.
const JULIAN_EPOCH: i64 = 2_440_588;

pub fn is_strftime(pattern: &str) -> bool {
    pattern.split('%').skip(1).any(|rest| {
        let letter =
            rest.trim_start_matches(|it: char| it.is_ascii_digit() || "-_.:#".contains(it));
        letter.starts_with(|it: char| it.is_ascii_alphabetic()) || rest.starts_with('+')
    })
}

/// Whether a pattern of either kind has a field that depends on a zone.
pub(crate) fn has_zone(pattern: &str) -> bool {
    use Field::{Offset, ZoneHours, ZoneMinutes, ZoneName};
    if is_strftime(pattern) {
        return Strftime::new(pattern, Letters::Chrono).is_none_or(|it| it.has_zone());
    }
    let is_of_zone = |part: &Part| {
        matches!(part, Part::Field { field: Offset | ZoneHours | ZoneMinutes | ZoneName, .. })
    };
    Pattern::new(pattern).0.iter().any(is_of_zone)
}

impl Pattern {
    pub fn new(mut rest: &str) -> Pattern {
        let mut parts = Vec::new();
        while !rest.is_empty() {
            // `FX` asks for an exact match when reading. Being lenient changes no time that it reads.
            if take(&mut rest, &["FX", "fx"]).is_some() {
                continue;
            }
            let is_padded = take(&mut rest, &["FM", "fm", "TM", "tm"]).is_none();
            let field =
                WORDS.iter().find_map(|(field, words)| Some((*field, take(&mut rest, words)?)));
            if let Some((field, word)) = field {
                let ordinal = take(&mut rest, &["TH", "th", "SP"]).filter(|it| *it != "SP");
                parts.push(Part::Field { field, word, is_padded, ordinal });
                continue;
            }
            let mut letters = rest.chars();
            match letters.next() {
                Some('"') => {
                    while let Some(letter) = letters.next().filter(|it| *it != '"') {
                        let escaped = if letter == '\\' { letters.next() } else { None };
                        parts.push(Part::Letter(escaped.unwrap_or(letter)));
                    }
                }
                Some('\\') if letters.as_str().starts_with('"') => {
                    parts.extend(letters.next().map(Part::Letter))
                }
                letter => parts.extend(letter.map(Part::Letter)),
            }
            rest = letters.as_str();
        }
        Pattern(parts)
    }

    /// The unit of `date_trunc` within which it prints the same, unless that is finer than a minute.
    pub fn finest_unit(&self) -> Option<&'static str> {
        let mut finest = 0;
        for part in &self.0 {
            finest = finest.max(match part {
                Part::Field {
                    field: Field::Second | Field::SecondOfDay | Field::Fraction(_),
                    ..
                } => return None,
                Part::Field { field: Field::Minute, .. } => 2,
                Part::Field { field: Field::Hour | Field::Hour12 | Field::Meridiem, .. } => 1,
                _ => 0,
            });
        }
        Some(["day", "hour", "minute"][finest])
    }
}

/// Takes the first of `words` with which `rest` begins.
fn take(rest: &mut &str, words: &[&'static str]) -> Option<&'static str> {
    let word = words.iter().find(|word| rest.starts_with(**word))?;
    *rest = &rest[word.len()..];
    Some(word)
}
