//! The ways to name a time zone: by the IANA's name, by an abbreviation, or by POSIX's rules.

use chrono::{DateTime, Datelike, Days, NaiveDate, NaiveTime, Weekday};
use chrono_tz::{TZ_VARIANTS, Tz};

use super::time::{DAY_MICROS, HOUR_MICROS};
use super::zone::Zone;

/// The abbreviations that Postgres knows by default, by their minutes east of Greenwich.
#[rustfmt::skip]
const FIXED: &[(i64, &str)] = &[
    (-600, "HST TAHT"), (-570, "MART"), (-540, "AKST GAMT"), (-480, "AKDT PST"), (-420, "MST PDT"),
    (-360, "CST GALT MDT"), (-300, "ACT CDT COT EST PET"), (-240, "AMT AST BOT EDT"), (-210, "NFT NST"),
    (-180, "ADT BRA BRT CLST GFT PMST PYST UYT WGT"), (-150, "NDT"), (-120, "BRST FNT PMDT UYST WGST"),
    (-60, "AZOT EGT FNST"), (0, "AZOST EGST GMT UCT UT UTC WET Z ZULU"), (60, "BST CET MET MEZ WAT WETDST"),
    (120, "BDST CEST CETDST EET IST MEST MESZ METDST SAST"), (180, "EAT EEST EETDST FET IDT"), (210, "IRT"),
    (240, "MSD MUT RET SCT"), (270, "AFT"), (300, "MUST MVT PKT TFT TJT UZT"), (345, "NPT"),
    (360, "ALMT BDT BTT KGST PKST UZST XJT YEKST"), (390, "MMT"), (420, "ALMST CXT ICT WAST"),
    (480, "AWST BNT BORT CCT HKT MYT PHT WADT"), (525, "ACWST"), (540, "AWSST JAYT JST KST PWT ULAST WDT"),
    (570, "ACST CAST"), (600, "AEST CHUT DDUT KDT LIGT MPT PGT TRUT YAPT"), (630, "ACDT ACSST CADT LHST SADT"),
    (660, "AEDT AESST PONT VUT"), (720, "FJT GILT MHT NZST NZT TVT WAKT WFT"), (765, "CHAST"), (780, "FJST NZDT TOT"),
    (825, "CHADT"),
];

/// Those whose offset has changed over the years, by their zone.
#[rustfmt::skip]
const VARYING: &[(&str, &str)] = &[
    ("America/Argentina/Buenos_Aires", "ARST ART"), ("America/Asuncion", "PYT"), ("America/Caracas", "VET"),
    ("America/Guyana", "GYT"), ("America/Santiago", "CLT"), ("Antarctica/Davis", "DAVT"),
    ("Antarctica/Mawson", "MAWT"), ("Asia/Anadyr", "ANAST ANAT"), ("Asia/Ashgabat", "TMT"), ("Asia/Baku", "AZST AZT"),
    ("Asia/Bishkek", "KGT"), ("Asia/Colombo", "LKT"), ("Asia/Irkutsk", "IRKST IRKT"), ("Asia/Kamchatka", "PETST PETT"),
    ("Asia/Krasnoyarsk", "KRAST KRAT"), ("Asia/Magadan", "MAGST MAGT"), ("Asia/Novosibirsk", "NOVST NOVT"),
    ("Asia/Omsk", "OMSST OMST"), ("Asia/Singapore", "SGT"), ("Asia/Tbilisi", "GEST GET"), ("Asia/Ulaanbaatar", "ULAT"),
    ("Asia/Vladivostok", "VLAST VLAT"), ("Asia/Yakutsk", "YAKST YAKT"), ("Asia/Yekaterinburg", "YEKT"),
    ("Asia/Yerevan", "AMST"), ("Atlantic/Stanley", "FKST FKT"), ("Australia/Lord_Howe", "LHDT"),
    ("Europe/Moscow", "MSK"), ("Europe/Volgograd", "VOLT"), ("Indian/Chagos", "IOT"), ("Pacific/Easter", "EASST EAST"),
    ("Pacific/Fakaofo", "TKT"), ("Pacific/Kiritimati", "LINT"), ("Pacific/Kosrae", "KOST"), ("Pacific/Niue", "NUT"),
    ("Pacific/Rarotonga", "CKT"),
];

/// The zone of the IANA's database that has this name, in any case.
pub(crate) fn named(name: &str) -> Option<Tz> {
    let in_any_case =
        || TZ_VARIANTS.iter().find(|it| it.name().eq_ignore_ascii_case(name)).copied();
    name.parse().ok().or_else(in_any_case)
}

/// The zone that an abbreviation such as `CEST` stands for, in any case.
pub(crate) fn abbreviated(name: &str) -> Option<Zone> {
    let is_among = |names: &str| names.split(' ').any(|it| it.eq_ignore_ascii_case(name));
    let fixed = FIXED.iter().find(|it| is_among(it.1)).map(|it| Zone::Fixed(it.0 * 60_000_000));
    fixed.or_else(|| named(VARYING.iter().find(|it| is_among(it.1))?.0).map(Zone::Named))
}

/// A zone such as `UTC+3` or `CET-1CEST,M3.5.0,M10.5.0/3`, whose offsets count west of Greenwich.
/// As in Postgres, the name may be left out, and summer time without dates has those of the United States.
pub(crate) fn posix(text: &str) -> Option<Zone> {
    let (offsets, dates) = text.split_once(',').unwrap_or((text, "M3.2.0,M11.1.0"));
    let offset = |text| clock(text).filter(|it| it.abs() < DAY_MICROS).map(|west| -west);
    let rest = after_name(offsets)?;
    let (standard, rest) = rest.split_at(rest.find(|it| !is_of_clock(it)).unwrap_or(rest.len()));
    let standard = offset(standard)?;
    if rest.is_empty() {
        return (offsets == text).then_some(Zone::Fixed(standard));
    }
    let summer = match after_name(rest).filter(|it| it.len() + 3 <= rest.len())? {
        "" => standard + HOUR_MICROS,
        given => offset(given)?,
    };
    let (begins, ends) = dates.split_once(',')?;
    let (begins, ends) = (Change::parse(begins)?, Change::parse(ends)?);
    Some(Zone::Posix(Rules { standard, summer, begins, ends }))
}

fn after_name(text: &str) -> Option<&str> {
    match text.strip_prefix('<') {
        Some(quoted) => quoted.split_once('>').map(|(_, rest)| rest),
        None => Some(text.trim_start_matches(|it: char| it.is_ascii_alphabetic())),
    }
}

fn is_of_clock(letter: char) -> bool {
    letter.is_ascii_digit() || "+-:".contains(letter)
}

/// The microseconds of `3`, `+05:45` or `-0:14:44`.
pub(crate) fn clock(text: &str) -> Option<i64> {
    let sign = if text.starts_with('-') { -1 } else { 1 };
    let mut parts = text.strip_prefix(['+', '-']).unwrap_or(text).splitn(3, ':');
    let mut next = |limit: u8| match parts.next() {
        Some(part) if part.starts_with('+') => None,
        part => {
            part.map_or(Some(0), |it| it.parse::<u8>().ok().filter(|it| *it < limit).map(i64::from))
        }
    };
    Some(sign * ((next(168)? * 60 + next(60)?) * 60 + next(60)?) * 1_000_000)
}

/// A zone that has summer time by the same rule every year. Its offsets are microseconds east of Greenwich.
#[derive(Clone, Copy)]
pub struct Rules {
    standard: i64,
    summer: i64,
    begins: Change,
    ends: Change,
}

impl Rules {
    pub(super) fn offset_at(&self, instant: i64) -> Option<i64> {
        let year = DateTime::from_timestamp_micros(instant.checked_add(self.standard)?)?.year();
        let begins = self.begins.in_year(year)? - self.standard;
        let ends = self.ends.in_year(year)? - self.summer;
        let is_summer = match begins < ends {
            true => (begins..ends).contains(&instant),
            false => !(ends..begins).contains(&instant),
        };
        Some(if is_summer { self.summer } else { self.standard })
    }
}

/// When in a year the clocks change, and at how many microseconds after midnight.
#[derive(Clone, Copy)]
struct Change(Day, i64);

#[derive(Clone, Copy)]
enum Day {
    /// `M3.5.0`: a month, a week of it, of which 5 is the last, and a day of the week.
    Weekday(u8, u8, Weekday),
    /// `J60`: counted from 1, without 29 February.
    Julian(u16),
    /// `59`: counted from 0.
    Ordinal(u16),
}

impl Change {
    fn parse(text: &str) -> Option<Change> {
        let (day, time) = text.split_once('/').unwrap_or((text, "2"));
        let day = if let Some(numbers) = day.strip_prefix('M') {
            let numbers: Option<Vec<u8>> = numbers.split('.').map(|it| it.parse().ok()).collect();
            let [month @ 1..=12, week @ 1..=5, day @ 0..=6] = numbers?[..] else { return None };
            Day::Weekday(month, week, Weekday::try_from((day + 6) % 7).ok()?)
        } else if let Some(number) = day.strip_prefix('J') {
            Day::Julian(number.parse().ok().filter(|it| (1..=365).contains(it))?)
        } else {
            Day::Ordinal(day.parse().ok().filter(|it| *it <= 365)?)
        };
        Some(Change(day, clock(time)?))
    }

    /// The wall-clock time of the change, in microseconds since 1970.
    fn in_year(self, year: i32) -> Option<i64> {
        let date = match self.0 {
            Day::Weekday(month, week, day) => {
                let nth = |it| NaiveDate::from_weekday_of_month_opt(year, month.into(), day, it);
                nth(week).or_else(|| nth(4))?
            }
            Day::Julian(day) => NaiveDate::from_yo_opt(2001, day.into())?.with_year(year)?,
            Day::Ordinal(days) => {
                NaiveDate::from_yo_opt(year, 1)?.checked_add_days(Days::new(days.into()))?
            }
        };
        Some(date.and_time(NaiveTime::MIN).and_utc().timestamp_micros() + self.1)
    }
}
