//! Turns lines into the rows of a table that has all their columns.

use std::borrow::Cow;
use std::fmt::Write;

use apiary_table::Definition;
use arrow::array::RecordBatch;
use arrow::datatypes::{DataType, Field};

use super::layout::Places;
use super::syntax::{Line, Value};
use super::{Layout, Points, read};
use crate::formats::decode::column::{Rows, unfit};
use crate::formats::decode::{Error, Flaw, Reader, scalar};

/// Gives batches of a table's stored schema, which ends with the nanoseconds.
pub(in crate::formats::decode) struct Lines {
    points: Points,
    /// How many of them have been decoded.
    done: usize,
    layout: Layout,
    places: Places,
    rows: Rows,
    /// Room for writing a number out.
    digits: String,
}

impl Lines {
    pub(in crate::formats::decode) fn new(
        points: Points,
        table: &Definition,
    ) -> Result<Lines, Flaw> {
        let layout = Layout::of(Some(table))?;
        check_unchanged(&layout)?;
        let rows = Rows::new(table.stored_schema().clone()).with_micros_in(layout.time());
        let (places, digits) = Default::default();
        Ok(Lines { points, done: 0, layout, places, rows, digits })
    }

    fn add_row(&mut self, line: &Line) -> Result<(), Flaw> {
        let Lines { points, done, layout, places, rows, digits } = self;
        layout.place(line, points.bucket(), places)?;
        check_unchanged(layout)?;
        let (micros, nanos) = points.time(*done, line.timestamp)?;
        let mut set_number = |column: usize, number: i64| {
            digits.clear();
            write!(digits, "{number}").expect("a string takes any text");
            rows.set(column, Some(digits))
        };
        set_number(layout.time(), micros)?;
        if let Some(nanos) = nanos {
            set_number(layout.columns().len(), nanos.into())?;
        }
        // A tag is always text, so it is read as its column's type, like a value in CSV.
        for (column, text) in places.texts(line, points.bucket()) {
            rows.set(column, Some(text))?;
        }
        for (column, value) in places.values(line) {
            if !rows.is_given(column) || column == layout.time() {
                rows.set(column, Some(&text_for(value, &layout.columns()[column])?))?;
            }
        }
        rows.end_row()
    }
}

fn check_unchanged(layout: &Layout) -> Result<(), Flaw> {
    match layout.needs_no_change() {
        true => Ok(()),
        false => Err(Flaw::new("the table has not been prepared for these lines")),
    }
}

impl Reader for Lines {
    fn read(&mut self) -> Result<Option<RecordBatch>, Error> {
        let Points { body, spans, .. } = self.points.clone();
        let mut line = Line::default();
        while !self.rows.is_full()
            && let Some(span) = spans.get(self.done)
        {
            read(&body, span, &mut line);
            self.add_row(&line)?;
            self.done += 1;
        }
        Ok(self.rows.finish())
    }
}

impl Places {
    /// The tags of `line`, with its bucket and measurement if those are stored, each after its column.
    pub(super) fn texts<'a>(
        &self,
        line: &'a Line,
        bucket: Option<&'a str>,
    ) -> impl Iterator<Item = (usize, &'a str)> {
        let origins = self.origins.into_iter().zip([bucket, Some(&line.measurement)]);
        let tags = self.tags.iter().copied().zip(line.tags.iter().map(|tag| &*tag.1));
        tags.chain(origins.filter_map(|(column, text)| column.zip(text)))
    }

    /// The fields of `line` from the last to the first, since of two with one key the last counts.
    pub(super) fn values<'a>(
        &self,
        line: &'a Line,
    ) -> impl Iterator<Item = (usize, &'a Value<'a>)> {
        self.fields.iter().copied().zip(line.fields.iter().map(|field| &field.1)).rev()
    }
}

/// A field says what kind it is, so one of the wrong kind is a mistake even if it would parse.
pub(super) fn text_for<'a>(value: &'a Value, field: &Field) -> Result<Cow<'a, str>, Flaw> {
    let (is_number, is_boolean) =
        (field.data_type().is_numeric(), matches!(field.data_type(), DataType::Boolean));
    Ok(match *value {
        Value::Float(digits) if field.data_type().is_floating() => digits.into(),
        Value::Float(digits) if is_number => as_meant(digits),
        Value::Signed(digits) | Value::Unsigned(digits)
            if loses_digits(digits, field.data_type()) =>
        {
            return Err(unfit(field, &value.to_string()));
        }
        // An integer has no negative zero.
        Value::Signed(digits) if is_number && digits.starts_with("-0") => {
            scalar::integer::<i64>(digits).expect("it fits").to_string().into()
        }
        Value::Signed(digits) | Value::Unsigned(digits) if is_number => digits.into(),
        Value::Boolean(truth) if is_boolean => if truth { "true" } else { "false" }.into(),
        Value::Text(ref text) if !is_number && !is_boolean => (&**text).into(),
        _ => return Err(unfit(field, &value.to_string())),
    })
}

/// The digits as they were written, unless they only spell out the bits of a double that has a short
/// form, as `printf("%.17g")` writes 0.10000000000000001 for 0.1.
fn as_meant(digits: &str) -> Cow<'_, str> {
    const DIGITS_ALWAYS_HELD: usize = 15;
    let significant = |number: &str| {
        let mantissa = number.split(['e', 'E']).next().unwrap_or(number);
        mantissa.replace(['-', '.'], "").trim_matches('0').to_owned()
    };
    let written = significant(digits);
    let short = scalar::float::<f64>(digits).filter(|double| {
        (DIGITS_ALWAYS_HELD + 1..=usize::from(u16::MAX)).contains(&written.len())
            && double.fract() != 0.0
            && significant(&format!("{double:e}")).len() <= DIGITS_ALWAYS_HELD
            && significant(&format!("{double:.*e}", written.len() - 1)) == written
    });
    short.map_or(digits.into(), |double| format!("{double:e}").into())
}

/// Whether `column` is a float that would round this integer.
pub(super) fn loses_digits(integer: &str, column: &DataType) -> bool {
    let Ok(whole) = integer.parse::<i128>() else { return false };
    match column {
        DataType::Float32 => whole as f32 as i128 != whole,
        DataType::Float64 => whole as f64 as i128 != whole,
        _ => false,
    }
}
