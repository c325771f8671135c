//! Writes single values as text, the same way in CSV, in JSON strings and on a terminal.

use std::fmt::Write;

use arrow::array::{Array, AsArray};
use arrow::buffer::{NullBuffer, ScalarBuffer};
use arrow::compute::cast;
use arrow::datatypes::{DataType, Int64Type, TimeUnit};
use arrow::error::ArrowError;
use arrow::util::display::{ArrayFormatter, FormatOptions};
use chrono::{DateTime, Datelike};

/// The Gregorian calendar repeats after 400 years, which are this many seconds.
const SECONDS_PER_CYCLE: i64 = 146_097 * 86_400;

/// The values of one column.
pub(crate) struct Cells<'a> {
    nulls: Option<NullBuffer>,
    values: Values<'a>,
}

enum Values<'a> {
    /// Arrow's formatter gives up on the far ends of time, which a table may hold, and is slow.
    Times {
        ticks: ScalarBuffer<i64>,
        per_second: i64,
        suffix: &'static str,
    },
    Other(ArrayFormatter<'a>),
}

impl<'a> Cells<'a> {
    pub(crate) fn new(column: &'a dyn Array) -> Result<Cells<'a>, ArrowError> {
        const OPTIONS: FormatOptions = FormatOptions::new().with_display_error(false);
        let values = match column.data_type() {
            DataType::Timestamp(unit, zone)
                if matches!(zone.as_deref(), None | Some("UTC" | "+00:00")) =>
            {
                Values::Times {
                    ticks: cast(column, &DataType::Int64)?
                        .as_primitive::<Int64Type>()
                        .values()
                        .clone(),
                    per_second: match unit {
                        TimeUnit::Second => 1,
                        TimeUnit::Millisecond => 1_000,
                        TimeUnit::Microsecond => 1_000_000,
                        TimeUnit::Nanosecond => 1_000_000_000,
                    },
                    suffix: if zone.is_some() { "Z" } else { "" },
                }
            }
            _ => Values::Other(ArrayFormatter::try_new(column, &OPTIONS)?),
        };
        Ok(Cells { nulls: column.logical_nulls(), values })
    }

    pub(crate) fn is_null(&self, row: usize) -> bool {
        self.nulls.as_ref().is_some_and(|nulls| nulls.is_null(row))
    }

    /// Appends the value in a row that is not NULL.
    pub(crate) fn write(&self, row: usize, out: &mut String) -> Result<(), ArrowError> {
        match &self.values {
            Values::Times { ticks, per_second, suffix } => {
                let nanos = ticks[row].rem_euclid(*per_second) * (1_000_000_000 / per_second);
                write_time(ticks[row].div_euclid(*per_second), nanos as u32, out);
                out.push_str(suffix);
                Ok(())
            }
            Values::Other(formatter) => formatter.value(row).write(out),
        }
    }
}

/// ISO 8601, with as many groups of three decimals as it takes.
fn write_time(seconds: i64, nanos: u32, out: &mut String) {
    let within_cycle = seconds.rem_euclid(SECONDS_PER_CYCLE);
    let date = DateTime::from_timestamp(within_cycle, 0).expect("1970 to 2370 exist").date_naive();
    let year = i64::from(date.year()) + 400 * seconds.div_euclid(SECONDS_PER_CYCLE);
    match u32::try_from(year) {
        Ok(year @ ..=9999) => write_digits(year, 4, out),
        _ => write!(out, "{year:+05}").expect("a string takes any text"),
    }
    let of_day = (within_cycle % 86_400) as u32;
    let (hour, minute, second) = (of_day / 3600, of_day / 60 % 60, of_day % 60);
    for (before, value) in
        [('-', date.month()), ('-', date.day()), ('T', hour), (':', minute), (':', second)]
    {
        out.push(before);
        write_digits(value, 2, out);
    }
    let (fraction, digits) = match nanos {
        0 => return,
        _ if nanos.is_multiple_of(1_000_000) => (nanos / 1_000_000, 3),
        _ if nanos.is_multiple_of(1_000) => (nanos / 1_000, 6),
        _ => (nanos, 9),
    };
    out.push('.');
    write_digits(fraction, digits, out);
}

#[inline]
fn write_digits(value: u32, digits: u32, out: &mut String) {
    for place in (0..digits).rev() {
        out.push(char::from(b'0' + (value / 10u32.pow(place) % 10) as u8));
    }
}
