//! Parts the lines that fit their table from those that do not.
//!
//! Lines are judged in order, each against the table as the good lines before it would leave it.

use std::sync::Arc;

use apiary_table::Definition;
use arrow::datatypes::DataType;

use super::decode::{loses_digits, text_for};
use super::layout::{Places, Savepoint};
use super::syntax::{Line, Value};
use super::{Envelope, Layout, Points, Rejected, read};
use crate::formats::decode::column::{self, Column, unfit};
use crate::formats::decode::{BATCH_BYTES, Flaw, excerpt};

/// The good lines among `points` with the layout that they need, if there are any, and the bad ones.
pub fn sift(points: &Points, table: Option<&Definition>) -> (Option<(Points, Layout)>, Rejected) {
    let mut sieve = match Layout::of(table) {
        Ok(layout) => Sieve::new(layout),
        Err(flaw) => return (None, points.reject(&flaw.to_string())),
    };
    let (mut line, mut rejected) = (Line::default(), Rejected::default());
    let (mut good, mut untimed) = (Vec::with_capacity(points.count()), 0);
    for span in points.spans.iter() {
        read(&points.body, span, &mut line);
        let savepoint = sieve.layout.savepoint();
        match sieve.admit(&line, &points.envelope) {
            Ok(()) => {
                good.push(span.clone());
                untimed += usize::from(line.timestamp.is_none());
            }
            Err(flaw) => {
                sieve.roll_back(savepoint);
                rejected.add(span.clone(), || flaw);
            }
        }
    }
    let spans = if rejected.count() == 0 { points.spans.clone() } else { Arc::new(good) };
    let good = Points { spans, untimed, ..points.clone() };
    ((good.count() > 0).then_some((good, sieve.layout)), rejected)
}

/// Whether each of `points` is good for `table`, and needs no change of it.
pub fn fitting(points: &Points, table: &Definition) -> Vec<bool> {
    let Ok(layout) = Layout::of(Some(table)) else { return vec![false; points.count()] };
    let (mut sieve, mut line) = (Sieve::new(layout), Line::default());
    let fits = |span| {
        read(&points.body, span, &mut line);
        let savepoint = sieve.layout.savepoint();
        let fits = sieve.admit(&line, &points.envelope).is_ok() && sieve.layout.needs_no_change();
        sieve.roll_back(savepoint);
        fits
    };
    points.spans.iter().map(fits).collect()
}

struct Sieve {
    layout: Layout,
    places: Places,
    columns: Vec<Trial>,
    /// The columns that every line must have, apart from the time.
    required: Vec<usize>,
    /// The number of the line in hand, counted from 1.
    line: usize,
    /// What the columns hold.
    tried_bytes: usize,
}

/// A column into which values are put only to see whether they fit.
struct Trial {
    values: Box<dyn Column>,
    /// The number of the last line that had a value for it.
    given_by: usize,
    /// Whether it has had an integer that a DOUBLE would round.
    has_long_integer: bool,
}

impl Sieve {
    fn new(layout: Layout) -> Sieve {
        let is_required = |&at: &usize| layout.is_required(at) && at != layout.time();
        let required = (0..layout.columns().len()).filter(is_required).collect();
        let (places, columns) = Default::default();
        Sieve { layout, places, columns, required, line: 0, tried_bytes: 0 }
    }

    fn roll_back(&mut self, savepoint: Savepoint) {
        self.layout.roll_back(savepoint);
        self.columns.truncate(self.layout.columns().len());
    }

    /// Judges a line as the decoder would.
    fn admit(&mut self, line: &Line, envelope: &Envelope) -> Result<(), Flaw> {
        let Sieve { layout, places, columns, required, line: number, tried_bytes } = self;
        let bucket = envelope.bucket.as_deref();
        *number += 1;
        envelope.time(line.timestamp)?;
        layout.place(line, bucket, places)?;
        columns.extend(layout.columns()[columns.len()..].iter().map(|field| Trial {
            values: column::for_field(field),
            given_by: 0,
            has_long_integer: false,
        }));
        if *tried_bytes > BATCH_BYTES {
            columns.iter_mut().for_each(|column| drop(column.values.finish()));
            *tried_bytes = 0;
        }
        let mut try_value = |trial: &mut Trial, at: usize, text: &str| {
            *tried_bytes += size_of::<u64>() + text.len();
            let field = &layout.columns()[at];
            trial.values.push(text).ok_or_else(|| unfit(field, &format!("'{}'", excerpt(text))))
        };
        let is_first_for =
            |trial: &mut Trial| std::mem::replace(&mut trial.given_by, *number) != *number;

        for (at, text) in places.texts(line, bucket) {
            if !is_first_for(&mut columns[at]) || at == layout.time() {
                return Err(Flaw::repeated_column(layout.columns()[at].name()));
            }
            try_value(&mut columns[at], at, text)?;
        }
        let (mut to_double, mut with_long_integer) = (Vec::new(), Vec::new());
        for (at, value) in places.values(line) {
            let (field, trial) = (&layout.columns()[at], &mut columns[at]);
            if at == layout.time() {
                return Err(Flaw::repeated_column(field.name()));
            }
            if !is_first_for(trial) {
                continue;
            }
            let is_new_integer = layout.is_new(at)
                && matches!(field.data_type(), DataType::Int64 | DataType::Decimal128(..));
            match value {
                // A reading that is whole at first and has a fraction later is a float.
                Value::Float(digits) if is_new_integer && !trial.has_long_integer => {
                    let double = field.clone().with_data_type(DataType::Float64);
                    let mut values = column::for_field(&double);
                    values.push(digits).ok_or_else(|| unfit(&double, digits))?;
                    to_double.push((at, values));
                    continue;
                }
                Value::Signed(digits) | Value::Unsigned(digits)
                    if is_new_integer && loses_digits(digits, &DataType::Float64) =>
                {
                    with_long_integer.push(at);
                }
                _ => {}
            }
            try_value(trial, at, &text_for(value, field)?)?;
        }
        if let Some(&missing) = required.iter().find(|&&at| columns[at].given_by != *number) {
            return Err(Flaw::missing_value(&layout.columns()[missing]));
        }

        for (at, values) in to_double {
            layout.set_type(at, DataType::Float64);
            columns[at].values = values;
        }
        with_long_integer.into_iter().for_each(|at| columns[at].has_long_integer = true);
        Ok(())
    }
}
