//! Writes single values as text, the same way in CSV, in JSON strings and on a terminal.

use std::fmt::Write;

use apiary_query::wide_decimals;
use arrow::array::{Array, ArrayData, AsArray, Decimal256Array, make_array};
use arrow::buffer::{NullBuffer, ScalarBuffer};
use arrow::compute::cast;
use arrow::datatypes::{DataType, Date32Type, Int64Type, TimeUnit, TimestampSecondType};
use arrow::error::ArrowError;
use arrow::util::display::{ArrayFormatter, FormatOptions};
use chrono::{Datelike, NaiveDate};

/// The Gregorian calendar repeats after 400 years, which are this many days.
const DAYS_PER_CYCLE: i64 = 146_097;
const SECONDS_PER_DAY: i64 = 86_400;

/// The values of one column.
pub(crate) struct Cells<'a> {
    nulls: Option<NullBuffer>,
    values: Values<'a>,
}

/// Arrow's formatter gives up on the far ends of time, which a table may hold, and is slow.
enum Values<'a> {
    Days(ScalarBuffer<i32>),
    Times { ticks: ScalarBuffer<i64>, per_second: i64, suffix: &'static str },
    WideDecimals(&'a Decimal256Array),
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
            DataType::Decimal256(..) => Values::WideDecimals(column.as_primitive()),
            DataType::Date32 => Values::Days(column.as_primitive::<Date32Type>().values().clone()),
            _ => {
                check_local_times(&column.to_data())?;
                Values::Other(ArrayFormatter::try_new(column, &OPTIONS)?)
            }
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
            Values::Days(days) => {
                write_date(days[row].into(), out);
                Ok(())
            }
            Values::WideDecimals(numbers) => {
                out.push_str(&wide_decimals::text_of(numbers, row));
                Ok(())
            }
            Values::Other(formatter) => formatter.value(row).write(out),
        }
    }
}

/// Arrow's formatter panics on an instant that is within its calendar if the local time is not.
fn check_local_times(values: &ArrayData) -> Result<(), ArrowError> {
    let DataType::Timestamp(_, Some(zone)) = values.data_type() else {
        return values.child_data().iter().try_for_each(check_local_times);
    };
    let seconds = DataType::Timestamp(TimeUnit::Second, Some(zone.clone()));
    let seconds = cast(&make_array(values.clone()), &seconds)?;
    let ends = [NaiveDate::MIN, NaiveDate::MAX].map(|it| i64::from(it.to_epoch_days()));
    let mut seconds = seconds.as_primitive::<TimestampSecondType>().iter().flatten();
    match &**zone != "UTC" && seconds.any(|it| ends.contains(&it.div_euclid(SECONDS_PER_DAY))) {
        true => Err(ArrowError::CastError(format!("a time is too far off to be shown in {zone}"))),
        false => Ok(()),
    }
}

/// ISO 8601, from the days since 1970.
fn write_date(days: i64, out: &mut String) {
    let within_cycle = days.rem_euclid(DAYS_PER_CYCLE) as i32;
    let date = NaiveDate::from_epoch_days(within_cycle).expect("1970 to 2370 exist");
    let year = i64::from(date.year()) + 400 * days.div_euclid(DAYS_PER_CYCLE);
    match u32::try_from(year) {
        Ok(year @ ..=9999) => write_digits(year, 4, out),
        _ => write!(out, "{year:+05}").expect("a string takes any text"),
    }
    for value in [date.month(), date.day()] {
        out.push('-');
        write_digits(value, 2, out);
    }
}

/// ISO 8601, with as many groups of three decimals as it takes.
fn write_time(seconds: i64, nanos: u32, out: &mut String) {
    write_date(seconds.div_euclid(SECONDS_PER_DAY), out);
    let of_day = seconds.rem_euclid(SECONDS_PER_DAY) as u32;
    for (before, value) in [('T', of_day / 3600), (':', of_day / 60 % 60), (':', of_day % 60)] {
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
