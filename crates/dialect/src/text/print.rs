//! Writes values as `CAST(... AS VARCHAR)` does in Postgres and DuckDB.

use std::fmt::{Debug, Write};

use arrow::datatypes::IntervalMonthDayNano;
use chrono::{DateTime, Datelike};

use crate::functions::time::DAY_MICROS;
use crate::functions::zone::Zone;

/// `2026-03-21 06:30:15.5`. `None` if the time is beyond the calendar.
pub(crate) fn timestamp(micros: i64, out: &mut String) -> Option<()> {
    date(micros.div_euclid(DAY_MICROS) as i32, out)?;
    out.push(' ');
    clock(micros.rem_euclid(DAY_MICROS), out)
}

/// `2026-03-21 07:30:15.5+01`, as the clocks of `zone` show it.
pub(crate) fn instant(micros: i64, zone: Zone, out: &mut String) -> Option<()> {
    let ahead = zone.offset_at(micros)?;
    timestamp(micros.checked_add(ahead)?, out)?;
    offset(ahead, out)
}

/// `+01`, `+05:45` or `-00:14:44`, from the microseconds east of Greenwich.
pub(crate) fn offset(micros: i64, out: &mut String) -> Option<()> {
    let seconds = micros.unsigned_abs() / 1_000_000;
    write!(out, "{}{:02}", if micros < 0 { '-' } else { '+' }, seconds / 3600).ok()?;
    match (seconds / 60 % 60, seconds % 60) {
        (0, 0) => Some(()),
        (minutes, 0) => write!(out, ":{minutes:02}").ok(),
        (minutes, seconds) => write!(out, ":{minutes:02}:{seconds:02}").ok(),
    }
}

/// `2026-03-21`, from the days since 1970.
pub(crate) fn date(days: i32, out: &mut String) -> Option<()> {
    let date = DateTime::from_timestamp(i64::from(days) * 86_400, 0)?.date_naive();
    write!(out, "{:04}-{:02}-{:02}", date.year(), date.month(), date.day()).ok()
}

/// `06:30:15.5`, with as many hours as it takes.
pub(crate) fn clock(micros: i64, out: &mut String) -> Option<()> {
    let sign = if micros < 0 { "-" } else { "" };
    let (seconds, fraction) =
        (micros.unsigned_abs() / 1_000_000, micros.unsigned_abs() % 1_000_000);
    write!(out, "{sign}{:02}:{:02}:{:02}", seconds / 3600, seconds / 60 % 60, seconds % 60).ok()?;
    if fraction != 0 {
        write!(out, ".{fraction:06}").ok()?;
        out.truncate(out.trim_end_matches('0').len());
    }
    Some(())
}

/// `1 year 2 mons 3 days 04:05:06`, which is Postgres's way where the two differ.
pub fn interval(span: IntervalMonthDayNano, out: &mut String) -> Option<()> {
    let (start, mut follows_negative) = (out.len(), false);
    let mut begin_part = |out: &mut String, amount: i64| {
        out.push_str(if out.len() > start { " " } else { "" });
        out.push_str(if follows_negative && amount > 0 { "+" } else { "" });
        follows_negative = amount < 0;
    };
    for (amount, unit) in
        [(span.months / 12, "year"), (span.months % 12, "mon"), (span.days, "day")]
    {
        if amount != 0 {
            begin_part(out, amount.into());
            write!(out, "{amount} {unit}{}", if amount == 1 { "" } else { "s" }).ok()?;
        }
    }
    let micros = span.nanoseconds / 1000;
    if micros != 0 || out.len() == start {
        begin_part(out, micros);
        clock(micros, out)?;
    }
    Some(())
}

/// The fewest digits that read back as `value`: `20.5`, `1e-07`, `1e+22`. A whole number has `.0`,
/// as in DuckDB.
pub(crate) fn float<F: Debug>(value: F, out: &mut String) -> Option<()> {
    let start = out.len();
    write!(out, "{value:?}").ok()?;
    if let Some(at) = out[start..].find('e').map(|at| start + at) {
        let exponent: i32 = out[at + 1..].parse().ok()?;
        out.truncate(at);
        write!(out, "e{exponent:+03}").ok()?;
    }
    Some(())
}
