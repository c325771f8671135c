//! How the rows of one merge are shared out among files, by time.
//!
//! The bulk of the rows go to *cells*: spans as wide as a full file would be at their density. The
//! rest, late or absurd, go to a file for each era, so they neither widen a cell nor have a tiny
//! file each. Rows with no time, and those of too many eras, share a last file.

use std::cmp::Reverse;
use std::collections::BTreeMap;
use std::ops::Range;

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
pub(super) const PLACES_PER_OUTPUT: u32 = 32;

/// The span of each output.
#[derive(Debug, Default)]
pub(super) struct Outputs {
    /// Cells, which are all of one width, and eras. Other rows go to one output more.
    spans: Vec<Span>,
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

    /// The outputs for a merge to `level`, if a file should hold about `rows_per_file`.
    pub(super) fn outputs(mut self, cut: Cut, level: u8, rows_per_file: f64) -> Outputs {
        self.sample.sort_unstable();
        let cell_hours = match cut {
            Cut::Keep(span) => return Outputs::only(span),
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
        let eras = largest(self.eras).take(MOST_ERAS).enumerate();
        let eras =
            eras.filter(|(rank, (_, rows))| *rank < ERAS_HOWEVER_SMALL || *rows >= MANY_ROWS);
        let mut spans: Vec<_> =
            cells.chain(eras.map(|(_, era)| era)).map(|(span, _)| span).collect();
        spans.sort();
        spans.dedup();
        Outputs { spans, cell_hours }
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
    pub(super) fn only(span: Span) -> Outputs {
        Outputs { spans: vec![span], cell_hours: Some(span.width_hours) }
    }

    pub(super) fn span(&self, output: u32) -> Option<Span> {
        self.spans.get(output as usize).copied()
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
        let span = self.spans[output];
        let width = MICROS_PER_HOUR.min(span.slice_minutes() * MICROS_PER_MINUTE);
        let into = micros.rem_euclid(width);
        let around =
            micros.saturating_sub(into).max(i64::MIN + 1)..micros.saturating_add(width - into);
        Some((output as u32 * PLACES_PER_OUTPUT + span.slice_of(micros) as u32, around))
    }
}
