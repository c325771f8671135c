//! How the rows of one merge are shared out among files, by time.
//!
//! The bulk of the rows go to *cells*: spans as wide as a full file would be at their density. The
//! rest, late or absurd, go to a file for each era, so they neither widen a cell nor have a tiny
//! file each. Rows with no time, and those of too many eras, share a last file.
//!
//! Each file is cut in turn into *slices*, which are a minute long if its rows are dense.

use std::cmp::Reverse;
use std::collections::BTreeMap;
use std::ops::Range;

use apiary_table::Result;
use arrow::array::{Int64Array, UInt32Array};
use serde::{Deserialize, Serialize};

use super::span::{self, MICROS_PER_HOUR, MICROS_PER_MINUTE, Span};

const MOST_CELLS: usize = 128;
const MOST_ERAS: usize = 32;
/// Of the eras beyond the first few, only those with many rows get a file.
const ERAS_HOWEVER_SMALL: usize = 4;
const MANY_ROWS: u64 = 1_000;
const SAMPLE_ROWS: u64 = 64 << 10;
/// Up to this level there are rewrites to spare, and a cell's few rows will soon join its many.
const LAST_GENEROUS_LEVEL: u8 = 2;
/// Up to that level, a cell gets a file if it has one in this many of the rows, and [`FEW_ROWS`].
const GENEROUS_SHARE: u64 = 4_000;
const FEW_ROWS: u64 = 100;
/// At any level, one in this many is enough.
const FAIR_SHARE: u64 = 20;
/// A minute is a slice of its own if it has this many rows. With fewer, the footer would grow by about what
/// a ragged end saves.
const DENSE_MINUTE_ROWS: u64 = 64 << 10;
/// It must also have this many of each series, since every slice names them all again.
const DENSE_MINUTE_ROWS_OF_A_SERIES: u64 = 12;

/// What a merge is asked to do about time.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub(super) enum Cut {
    /// Nothing: all the inputs lie within this.
    Keep(Span),
    /// Only keep eras apart. There are too few rows to judge their density.
    Eras,
    /// Cut cells, no wider than this if the table is known to be denser than the inputs show.
    Cells { widest_hours: Option<i64> },
}

/// The times of a merge's rows, in bounded memory.
pub(super) struct Census {
    /// In microseconds. Each stands for `stride` rows.
    sample: Vec<i64>,
    stride: u64,
    rows: u64,
    eras: BTreeMap<Span, u64>,
}

/// Places order the rows of a merge by output and slice. Each output has this many of them.
pub(super) const PLACES_PER_OUTPUT: u32 = 128;

/// The span of each output.
#[derive(Debug, Default)]
pub(super) struct Outputs {
    /// Cells, which are all of one width, and eras. Other rows go to one output more.
    spans: Vec<Span>,
    /// How long the slices of each are.
    slice_minutes: Vec<i64>,
    cell_hours: Option<i64>,
}

impl Census {
    pub(super) fn new(rows: u64) -> Census {
        Census {
            sample: Vec::new(),
            stride: rows / SAMPLE_ROWS + 1,
            rows: 0,
            eras: BTreeMap::new(),
        }
    }

    pub(super) fn count(&mut self, times_micros: &Int64Array) {
        let times = times_micros.iter().flatten().filter(|&micros| span::hour(micros).is_some());
        let times = Vec::from_iter(times);
        let era = |micros: &i64| Span::era_around(micros.div_euclid(MICROS_PER_HOUR));
        for stretch in times.chunk_by(|a, b| era(a) == era(b)) {
            *self.eras.entry(era(&stretch[0])).or_default() += stretch.len() as u64;
        }
        let first = self.rows.next_multiple_of(self.stride) - self.rows;
        self.sample.extend(times.iter().skip(first as usize).step_by(self.stride as usize));
        self.rows += times.len() as u64;
    }

    /// The outputs for a merge to `level`, if a file should hold about `rows_per_file`. Only if some are dense
    /// is it asked to `count_series`, which may stop once it has passed the number that it is given.
    pub(super) fn outputs(
        mut self,
        (cut, level, rows_per_file): (Cut, u8, f64),
        count_series: impl FnOnce(u64) -> Result<u64>,
    ) -> Result<Outputs> {
        self.sample.sort_unstable();
        let (spans, cell_hours) = self.spans(cut, level, rows_per_file);
        let most_series = |&span: &Span| {
            let rows = self.rows_in_a_usual_minute(span);
            (rows >= DENSE_MINUTE_ROWS && span.width_hours * 60 <= PLACES_PER_OUTPUT.into())
                .then_some(rows / DENSE_MINUTE_ROWS_OF_A_SERIES)
        };
        let most_series = Vec::from_iter(spans.iter().map(most_series));
        let series = most_series.iter().flatten().copied().max().map_or(Ok(0), count_series)?;
        let slices = spans.iter().zip(most_series).map(|(span, most_series)| match most_series {
            Some(most) if series <= most => 1,
            _ => span.usual_slice_minutes(),
        });
        Ok(Outputs { slice_minutes: slices.collect(), spans, cell_hours })
    }

    /// Half of the rows of `span` are in minutes that have at least so many.
    fn rows_in_a_usual_minute(&self, span: Span) -> u64 {
        let before =
            |hour: i64| self.sample.partition_point(|it| it.div_euclid(MICROS_PER_HOUR) < hour);
        let sample = &self.sample[before(span.hours().start)..before(span.hours().end)];
        let minutes = sample.chunk_by(|&a, &b| span.minute_of(a) == span.minute_of(b));
        let mut minutes = Vec::from_iter(minutes.map(<[i64]>::len));
        minutes.sort_unstable();
        let mut so_far = 0;
        let usual = minutes.into_iter().find(|rows| {
            so_far += rows;
            2 * so_far > sample.len()
        });
        usual.unwrap_or(0) as u64 * self.stride
    }

    /// The span of each output, and the width of those that are cells.
    fn spans(&self, cut: Cut, level: u8, rows_per_file: f64) -> (Vec<Span>, Option<i64>) {
        let cell_hours = match cut {
            Cut::Keep(span) => return (vec![span], Some(span.width_hours)),
            Cut::Eras => None,
            Cut::Cells { widest_hours } => self.cell_hours(rows_per_file, widest_hours),
        };
        let mut cells: BTreeMap<Span, u64> = BTreeMap::new();
        for hour in self.sample.iter().filter_map(|&micros| span::hour(micros)) {
            if let Some(cell) = cell_hours.map(|width| Span::around(hour, width)) {
                *cells.entry(cell).or_default() += self.stride;
            }
        }
        let fair_rows = self.rows / FAIR_SHARE;
        let generous_rows = (self.rows / GENEROUS_SHARE).max(FEW_ROWS).min(fair_rows);
        let least_rows = if level <= LAST_GENEROUS_LEVEL { generous_rows } else { fair_rows };
        let cells = largest(cells).take(MOST_CELLS).filter(|(_, rows)| *rows >= least_rows);
        let eras = largest(self.eras.clone()).take(MOST_ERAS).enumerate();
        let eras =
            eras.filter(|(rank, (_, rows))| *rank < ERAS_HOWEVER_SMALL || *rows >= MANY_ROWS);
        let mut spans: Vec<_> =
            cells.chain(eras.map(|(_, era)| era)).map(|(span, _)| span).collect();
        spans.sort();
        spans.dedup();
        (spans, cell_hours)
    }

    /// Density is judged by the middle half of the rows, which late and absurd ones do not sway.
    fn cell_hours(&self, rows_per_file: f64, widest_hours: Option<i64>) -> Option<i64> {
        let quartile = |n: usize| self.sample.get(self.sample.len() * n / 4).map(|&it| it as f64);
        let all_hours = 2.0 * (quartile(3)? - quartile(1)?) / MICROS_PER_HOUR as f64;
        let full_hours = all_hours * rows_per_file / self.rows as f64;
        let hours = widest_hours.map_or(full_hours, |widest| full_hours.min(widest as f64));
        // Widths step by up to three, so the cells then still cover all the rows.
        Some(Span::width_within(hours.max(3.0 * all_hours / MOST_CELLS as f64 - 1.0)))
    }
}

fn largest(rows: BTreeMap<Span, u64>) -> impl Iterator<Item = (Span, u64)> {
    let mut spans = Vec::from_iter(rows);
    spans.sort_by_key(|(_, rows)| Reverse(*rows));
    spans.into_iter()
}

impl Outputs {
    pub(super) fn span(&self, output: u32) -> Option<Span> {
        self.spans.get(output as usize).copied()
    }

    pub(super) fn slice_minutes(&self, output: u32) -> Option<i64> {
        self.slice_minutes.get(output as usize).copied()
    }

    /// The place of each row.
    pub(super) fn places(&self, times_micros: &Int64Array) -> UInt32Array {
        let timeless = self.spans.len() as u32 * PLACES_PER_OUTPUT;
        let (mut known, mut place) = (0..0, timeless);
        let mut place_of = |micros: i64| {
            if !known.contains(&micros) {
                (place, known) = self.place(micros).unwrap_or((timeless, 0..0));
            }
            place
        };
        let places = times_micros.iter().map(|micros| micros.map_or(timeless, &mut place_of));
        UInt32Array::from(Vec::from_iter(places))
    }

    /// The place of a time that some span is for, and times around it that have the same place.
    fn place(&self, micros: i64) -> Option<(u32, Range<i64>)> {
        let hour = span::hour(micros)?;
        let position = |span| self.spans.binary_search(&span).ok();
        let cell = self.cell_hours.and_then(|width| position(Span::around(hour, width)));
        let output = cell.or_else(|| position(Span::era_around(hour)))?;
        // A slice is whole hours or a part of one. Only some of an era's hours may be left to it.
        let (span, minutes) = (self.spans[output], self.slice_minutes[output]);
        let width = MICROS_PER_HOUR.min(minutes * MICROS_PER_MINUTE);
        let into = micros.rem_euclid(width);
        let around =
            micros.saturating_sub(into).max(i64::MIN + 1)..micros.saturating_add(width - into);
        Some((
            output as u32 * PLACES_PER_OUTPUT + (span.minute_of(micros) / minutes) as u32,
            around,
        ))
    }
}
