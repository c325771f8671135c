//! Reads a time by a pattern of strftime's, such as `%Y%m%d%H`.
//!
//! ```sql
//! SELECT to_timestamp_micros('2026060307', '%Y%m%d%H')
//! ----
//! 2026-06-03T07:00:00
//! ```
//!
//! DataFusion drops the whole time of day if the pattern has no minutes. Here every field that is read
//! counts, fields that contradict each other are an error, and one that is missing has its least value,
//! as in DuckDB: the year is then 1900.

use chrono::format::{Fixed, Item, Numeric, Parsed, StrftimeItems, parse_and_remainder};
use chrono::{Datelike, Days, NaiveDate, NaiveDateTime, NaiveTime, Weekday};

use super::Reading;
use crate::functions::zone::Zone;

/// Whose meanings `%c`, `%g`, `%n` and `%x` have. For DuckDB, `%f` also has six digits at most, and not nine.
#[derive(Clone, Copy, PartialEq)]
pub(crate) enum Letters {
    Chrono,
    DuckDb,
}

/// A pattern, cut into its steps.
#[derive(Clone)]
pub struct Strftime(Vec<Step>);

#[derive(Clone)]
enum Step {
    Chrono(Item<'static>),
    /// The fraction of a second, in at most so many digits.
    Fraction(usize),
}

impl Step {
    fn of(item: Item<'static>) -> Step {
        match item {
            // chrono's `%f` is a count of nanoseconds, so `.5` would be 5 of them.
            Item::Numeric(Numeric::Nanosecond, _) => Step::Fraction(9),
            // chrono's `%z` needs minutes.
            Item::Fixed(Fixed::TimezoneOffset) => {
                Step::Chrono(StrftimeItems::new("%#z").next().expect("it is one field"))
            }
            item => Step::Chrono(item),
        }
    }

    fn number(&self) -> Option<&Numeric> {
        let Step::Chrono(Item::Numeric(number, _)) = self else { return None };
        Some(number)
    }
}

/// What a value of a file says.
pub enum Dated<'a> {
    /// A date, and what follows it.
    Day(NaiveDate, &'a str),
    /// A time, with its offset in seconds and the name of its zone, where it has them.
    Time(NaiveDateTime, Option<i32>, Option<&'a str>),
}

/// What has been read of a text.
#[derive(Default)]
struct Scan<'a> {
    fields: Parsed,
    zone_name: Option<&'a str>,
    is_afternoon: Option<bool>,
    rest: &'a str,
}

impl Scan<'_> {
    fn take(&mut self, step: &Step) -> Option<()> {
        let Scan { fields, rest, .. } = self;
        match step {
            Step::Fraction(most) => {
                let digits = take(rest, *most, |it| it.is_ascii_digit());
                let scale = 10i64.pow(9 - digits.len() as u32);
                fields.set_nanosecond(digits.parse::<i64>().ok()? * scale).ok()?;
            }
            // chrono would skip the name.
            Step::Chrono(Item::Fixed(Fixed::TimezoneName)) => {
                let is_of_name = |it: u8| it.is_ascii_alphanumeric() || b"/_+-:".contains(&it);
                self.zone_name = Some(take(rest, usize::MAX, is_of_name));
            }
            // chrono would refuse `03 PM` for `%H %p`.
            Step::Chrono(item @ Item::Fixed(Fixed::LowerAmPm | Fixed::UpperAmPm)) => {
                let mut half = Parsed::new();
                *rest = parse_and_remainder(&mut half, rest, [item].into_iter()).ok()?;
                let is_pm = half.hour_div_12() == Some(1);
                (*self.is_afternoon.get_or_insert(is_pm) == is_pm).then_some(())?;
            }
            Step::Chrono(item) => {
                *rest = parse_and_remainder(fields, rest, [item].into_iter()).ok()?
            }
        }
        Some(())
    }
}

impl Strftime {
    pub(crate) fn new(pattern: &str, letters: Letters) -> Option<Strftime> {
        let of_chrono = |text: &str| {
            let items = StrftimeItems::new(text).parse_to_owned().ok();
            items.map(|items| items.into_iter().map(Step::of))
        };
        let (mut steps, mut start) = (Vec::new(), 0);
        let mut signs = pattern.char_indices().filter(|_| letters == Letters::DuckDb);
        while let Some((at, _)) = signs.find(|(_, it)| *it == '%') {
            let own: Vec<_> = match signs.next()?.1 {
                'g' => vec![Step::Fraction(3)],
                'f' => vec![Step::Fraction(6)],
                'n' => vec![Step::Fraction(9)],
                'c' => of_chrono("%F %T")?.collect(),
                'x' => of_chrono("%F")?.collect(),
                _ => continue,
            };
            steps.extend(of_chrono(&pattern[start..at])?.chain(own));
            start = at + 2;
        }
        steps.extend(of_chrono(&pattern[start..])?);
        Some(Strftime(steps))
    }

    pub(crate) fn has_zone(&self) -> bool {
        use Fixed::*;
        self.0.iter().any(|step| match step {
            Step::Chrono(Item::Numeric(field, _)) => *field == Numeric::Timestamp,
            Step::Chrono(Item::Fixed(field)) => {
                let is_fraction = ["%3f", "%6f", "%9f"]
                    .iter()
                    .any(|it| StrftimeItems::new(it).next() == Some(Item::Fixed(field.clone())));
                !is_fraction
                    && !matches!(
                        field,
                        ShortMonthName
                            | LongMonthName
                            | ShortWeekdayName
                            | LongWeekdayName
                            | LowerAmPm
                            | UpperAmPm
                            | Nanosecond
                            | Nanosecond3
                            | Nanosecond6
                            | Nanosecond9
                    )
            }
            _ => false,
        })
    }

    /// The pattern of a file's times.
    pub fn for_files(pattern: &str) -> Option<Strftime> {
        Strftime::new(pattern, Letters::Chrono)
    }

    /// Reads a value that is to be stored, so nothing is made up for it: it has a whole date, and its digits
    /// can be parted in one way only. It may end after its date.
    pub fn read_strictly<'a>(&self, text: &'a str) -> Option<Dated<'a>> {
        let mut scan = Scan { rest: text, ..Scan::default() };
        for (at, step) in self.0.iter().enumerate() {
            let before = scan.rest.trim_start().len();
            if before == 0 && scan.fields.hour_mod_12().is_none() {
                break;
            }
            scan.take(step)?;
            self.is_certain(at, before.saturating_sub(scan.rest.len()), scan.rest).then_some(())?;
        }
        let Scan { fields, zone_name, is_afternoon, rest } = scan;
        let (day, offset) = (fields.to_naive_date().ok()?, fields.offset());
        let zone_name = zone_name.filter(|it| !it.is_empty());
        if fields.hour_mod_12().is_none() {
            let has_more = fields.minute().or(fields.second()).or(fields.nanosecond()).is_some()
                || offset.is_some()
                || is_afternoon.is_some()
                || zone_name.is_some();
            return (!has_more).then_some(Dated::Day(day, rest));
        }
        let has_half = fields.hour_div_12().is_some() || is_afternoon.is_some();
        let wall = day.and_time(time_of_day(&fields, is_afternoon)?);
        (has_half && rest.is_empty()).then_some(Dated::Time(wall, offset, zone_name))
    }

    /// Whether the step `at`, which took so many `digits` and left `rest`, has surely taken its own.
    /// By `%H%M`, `130` is more likely 1:30 than 13:00, and `26` is hardly the year 26.
    fn is_certain(&self, at: usize, digits: usize, rest: &str) -> bool {
        use Numeric::*;
        let number = |at: usize| self.0.get(at).and_then(Step::number);
        let may_be_short = |at| number(at).is_some_and(|it| !matches!(it, Year | IsoYear));
        let is_apart = !may_be_short(at.wrapping_sub(1)) && !may_be_short(at + 1);
        match number(at) {
            Some(Year | IsoYear) => digits >= 4,
            Some(YearMod100 | IsoYearMod100) if is_apart => {
                !rest.starts_with(|it: char| it.is_ascii_digit())
            }
            None | Some(Quarter | NumDaysFromSun | WeekdayFromMon) => true,
            Some(Ordinal) => is_apart || digits == 3,
            Some(_) => is_apart || digits == 2,
        }
    }

    pub(crate) fn read(&self, text: &str) -> Option<Reading> {
        let mut scan = Scan { rest: text.trim(), ..Scan::default() };
        self.0.iter().try_for_each(|step| scan.take(step))?;
        let Scan { mut fields, zone_name, is_afternoon, rest: "" } = scan else { return None };
        let zone = zone_name.map(Zone::parse).transpose().ok()?;
        let offset = fields.offset().map(|seconds| i64::from(seconds) * 1_000_000);
        if fields.timestamp().is_some() {
            is_afternoon.map_or(Ok(()), |it| fields.set_ampm(it)).ok()?;
            let wall = fields.to_naive_datetime_with_offset(fields.offset().unwrap_or(0)).ok()?;
            return Some(Reading { wall, zone: Some(Zone::Fixed(offset.unwrap_or(0))) });
        }
        let wall = date(fields.clone())?.and_time(time_of_day(&fields, is_afternoon)?);
        if let Some((zone, offset)) = zone.zip(offset) {
            let instant = wall.and_utc().timestamp_micros() - offset;
            (zone.offset_at(instant)? == offset).then_some(())?;
        }
        Some(Reading { wall, zone: offset.map(Zone::Fixed).or(zone) })
    }
}

/// Takes up to `most` bytes that pass an ASCII `test`.
fn take<'a>(text: &mut &'a str, most: usize, test: impl Fn(u8) -> bool) -> &'a str {
    let (taken, rest) = text.split_at(text.bytes().take(most).take_while(|it| test(*it)).count());
    *text = rest;
    taken
}

fn time_of_day(fields: &Parsed, is_afternoon: Option<bool>) -> Option<NaiveTime> {
    let hour = match (fields.hour_div_12(), fields.hour_mod_12(), is_afternoon) {
        (Some(1), Some(1..), Some(false)) => return None,
        (_, hour, Some(is_afternoon)) => hour.unwrap_or(0) + 12 * u32::from(is_afternoon),
        // This is `%I` without `%p`.
        (None, Some(0), None) => 12,
        (half, hour, None) => half.unwrap_or(0) * 12 + hour.unwrap_or(0),
    };
    let (minute, second) = (fields.minute().unwrap_or(0), fields.second().unwrap_or(0));
    // chrono has a leap second as a long fraction of the one before.
    let nanos = fields.nanosecond().unwrap_or(0) + if second == 60 { 1_000_000_000 } else { 0 };
    NaiveTime::from_hms_nano_opt(hour, minute, second.min(59), nanos)
}

/// chrono checks that the fields agree, once those that are missing have been supplied.
fn date(mut fields: Parsed) -> Option<NaiveDate> {
    // A year of two digits is from 1969 to 2068. chrono would begin at 1970.
    if let (None, None, Some(year)) = (fields.year(), fields.year_div_100(), fields.year_mod_100())
    {
        fields.set_year(i64::from(year) + if year < 69 { 2000 } else { 1900 }).ok()?;
    }
    let has_year = fields.year().or(fields.year_mod_100()).is_some();
    let has_iso_year = fields.isoyear().or(fields.isoyear_mod_100()).is_some();
    let has_day = fields.day().or(fields.ordinal()).is_some();
    if !has_year && (has_iso_year || fields.isoweek().is_some()) {
        if !has_iso_year {
            fields.set_isoyear(1900).ok()?;
        }
        fields.set_isoweek(fields.isoweek().unwrap_or(1).into()).ok()?;
        fields.set_weekday(fields.weekday().unwrap_or(Weekday::Mon)).ok()?;
        return fields.to_naive_date().ok();
    }
    if !has_year {
        fields.set_year(i64::from(fields.year_div_100().unwrap_or(19)) * 100).ok()?;
    }
    let from_sunday = fields.week_from_sun().map(|week| (week, Weekday::Sun));
    let week = from_sunday.or(fields.week_from_mon().map(|week| (week, Weekday::Mon)));
    match week {
        // Week 0 begins in the year before, which chrono would refuse.
        Some((0, first)) if !has_day && fields.month().is_none() => {
            let new_year = NaiveDate::from_yo_opt(fields.year()?, 1)?;
            let back = (new_year.weekday().days_since(first) + 6) % 7 + 1;
            let on = fields.weekday().map_or(0, |it| it.days_since(first));
            let start = new_year.checked_sub_days(Days::new(back.into()))?;
            return start.checked_add_days(Days::new(on.into()));
        }
        Some((_, first)) if !has_day => {
            fields.set_weekday(fields.weekday().unwrap_or(first)).ok()?
        }
        _ if fields.ordinal().is_some() => {}
        _ => {
            let month = fields.month().or(fields.quarter().map(|it| it * 3 - 2));
            fields.set_month(month.unwrap_or(1).into()).ok()?;
            fields.set_day(fields.day().unwrap_or(1).into()).ok()?;
        }
    }
    fields.to_naive_date().ok()
}
