//! Closing the seam between two stretches of time, so that it leaves no [boundaries](super::boundaries).
//!
//! The tasks on both sides read the rows near a seam, which are its *halo*. A series that has enough rows there, on
//! each side, is *closed* at that seam: each task finishes all of its own rows with the help of the other's. Any other
//! series is *open*, and its rows beyond the seam are ignored.
//!
//! ```text
//! lag(x)                    halo [    |    ]
//! closed                 1 2 3 4  5 6 | 7 8  9 ...      the second task finds 6 before 7
//! open, after a gap      1 2          | 3 4  5 ...      2 and 3 are boundaries
//! open, before a gap     1 2 3 4  5 6 |        7        6 and 7 are, wherever 7 may be
//! ```
//!
//! The two tasks never hear of each other. They agree because they judge by the same rows, and put those that
//! tie in the same order. Enough rows are as many as any frame reaches, so no frame passes two seams unless both are open.
//!
//! A window that is stacked on another takes its halo from the middle of that one's, which is so much wider. It gets
//! no rows from beyond a seam that is open below, and so finds it open too.

use std::sync::Arc;

use apiary_exec::scan::{Gather, ScanExec, Vectors};
use arrow::compute::SortColumn;
use datafusion::common::Result;
use datafusion::physical_plan::filter::FilterExec;
use datafusion::physical_plan::joins::HashJoinExec;

use super::boundaries::Extent;
use super::buffer::{Buffer, Run};
use super::call::Function;
use super::rows::{count_before, with_ties_sorted};
use super::{Boundaries, Plan, Seam, SeriesWindowExec, Window};
use crate::optimizer::repeatable::has_volatile_expressions;
use crate::optimizer::series_order::requirement::path_to_scan;
use crate::optimizer::series_order::{SeriesAggregateExec, SortedBySeriesExec, halo_of};

const MINUTE_MICROS: i64 = 60_000_000;

/// With wider halos, a day's tile would be read half as much again.
pub const MOST_HALO_MICROS: i64 = 360 * MINUTE_MICROS;

/// A halo has room for this many times the rows that it needs of an average series.
const SPARE_TIMES: i64 = 3;

/// The files that say how dense a table is.
const FILES_SAMPLED: usize = 15;

/// The halo that suits a window.
#[derive(Clone, Copy, Debug)]
pub struct Halo {
    /// How much of it, on each side of a seam, is for this window.
    pub own_micros: i64,
    /// That and what the windows below it need.
    pub all_micros: i64,
    /// Whether any of them would otherwise leave many boundaries.
    pub is_needed: bool,
    /// How long a typical file lasts. A share of a copy is read whole, however little of its time is wanted.
    pub file_micros: i64,
    /// The mean time from one row of a series to the next.
    row_micros: i64,
    /// Whether two tasks get the very same values. Sums of floats depend on where they began.
    is_exact: bool,
}

impl Halo {
    /// That of no window, over `scan`. `None` unless its tiles are on cards.
    fn of_scan(scan: &ScanExec) -> Option<Halo> {
        let (column, keys) = (scan.shared_by()?, scan.series_order_keys()?);
        let is_on_cards = keys.iter().any(|&key| scan.columns().field(key).name() == column)
            || scan.named_hashes().is_some_and(|named| named.len() == 1);
        let copied = Vec::from_iter(scan.files().iter().filter(|file| file.copy.is_some()));
        let sample = copied.iter().step_by(copied.len().div_ceil(FILES_SAMPLED)).map(|file| {
            let (span, series) = (scan.span_of(file), file.copy.as_ref().map_or(1, |it| it.values));
            let micros = span.end().saturating_sub(*span.start());
            (micros, micros.saturating_mul(series.into()) / file.rows.max(1) as i64)
        });
        let mut sample = Vec::from_iter(sample);
        sample.sort_unstable();
        let (file_micros, row_micros) = sample[(sample.len() - 1) / 2];
        let (own_micros, all_micros, is_needed, is_exact) = (0, 0, false, true);
        is_on_cards.then_some(Halo {
            own_micros,
            all_micros,
            is_needed,
            file_micros,
            row_micros,
            is_exact,
        })
    }
}

impl SeriesWindowExec {
    /// `None` if it leaves no boundaries, or a halo would be too wide, or two tasks might see different rows in one.
    pub(in crate::optimizer::series_order) fn halo(&self) -> Option<Halo> {
        let (boundaries, input) = (Boundaries::of(&self.window)?, &self.input);
        let is_source = |it: &&Plan| it.is::<SeriesWindowExec>() || it.is::<ScanExec>();
        let between = || path_to_scan(input).take_while(|it| !is_source(it));
        let regroups = |it: &Plan| it.is::<SeriesAggregateExec>() || it.is::<SortedBySeriesExec>();
        let source = path_to_scan(input).find(is_source)?;
        // Margins would do for frames of time, but for the rows that a window below leaves unfinished.
        let leaves_boundaries =
            self.reach().is_none_or(|it| it.margin_micros() > 0 && !source.is::<ScanExec>());
        if !leaves_boundaries || between().any(|it| regroups(it) || has_volatile_expressions(it)) {
            return None;
        }
        let below = match source.downcast_ref() {
            Some(scan) => Halo::of_scan(scan)?,
            None => halo_of(source).filter(|lower| {
                // A join may put rows that tie in another order.
                !between()
                    .any(|it| it.is::<HashJoinExec>() || it.is::<FilterExec>() && !lower.is_exact)
            })?,
        };
        let extent = boundaries.extent;
        let rows = extent.rows_to_close() as i64 * if extent.micros.is_some() { 2 } else { 1 };
        // A filter may leave far fewer rows than the average, and an hour costs little beside many boundaries.
        let least_micros = rows.clamp(5, 60) * MINUTE_MICROS;
        let own_micros = (below.row_micros.saturating_mul(SPARE_TIMES * rows).max(least_micros))
            .saturating_add(extent.span_micros());
        let only_picks =
            self.window.calls.iter().all(|it| matches!(it.function, Function::Pick(_)));
        let halo = Halo {
            own_micros,
            all_micros: below.all_micros.saturating_add(own_micros),
            is_needed: below.is_needed || !boundaries.are_few(),
            is_exact: below.is_exact && only_picks,
            ..below
        };
        (halo.all_micros <= MOST_HALO_MICROS).then_some(halo)
    }
}

impl Extent {
    fn rows_to_close(&self) -> usize {
        (self.rows[0] + self.rows[1]).max(1)
    }

    fn span_micros(&self) -> i64 {
        self.micros.map_or(0, |[before, after]| before.saturating_add(after))
    }

    /// Whether rows at these `instants`, which lead away from a seam, hold a row's frames and the frames of all in those.
    fn is_held_by(&self, mut instants: impl Iterator<Item = i64>) -> bool {
        let (last, span) = (self.rows_to_close() - 1, self.span_micros().unsigned_abs());
        instants.nth(last).is_some_and(|reached| {
            self.micros.is_none()
                || instants.filter(|it| it.abs_diff(reached) > span).nth(last).is_some()
        })
    }
}

/// Holds back the rows of each series that are near a seam, until all have come and it is known to be closed or open.
pub(super) struct Halos {
    window: Arc<Window>,
    extent: Extent,
    /// The first and the last, in the window's order.
    seams: [Option<Seam>; 2],
    is_stacked: bool,
    series: Vec<Passage>,
}

/// How far one series has come.
#[derive(Default)]
struct Passage {
    held: Vec<Run>,
    is_past_first_halo: bool,
    is_closed: [bool; 2],
}

impl Halos {
    pub(super) fn new(of: &Boundaries, seams: [Option<Seam>; 2], is_stacked: bool) -> Halos {
        let window = Arc::clone(&of.window);
        Halos { window, extent: of.extent, seams, is_stacked, series: Vec::new() }
    }

    /// Whether `series` leaves boundaries at the first seam and at the last. Each is known before its rows are answered.
    pub(super) fn are_open(&self, series: usize) -> [bool; 2] {
        [0, 1].map(|end| self.seams[end].is_some() && !self.series[series].is_closed[end])
    }

    /// Gives `buffer` what it may have of the next `run` of `series`, which has these `instants`.
    pub(super) fn admit(
        &mut self,
        series: usize,
        (run, instants): (Run, &[i64]),
        buffer: &mut Buffer,
    ) -> Result<()> {
        self.series.resize_with(self.series.len().max(series + 1), Passage::default);
        let [first, last] = self.seams.map(|seam| seam.filter(|it| it.halo_micros > 0));
        let before = |instant| count_before(instants, instant);
        let start = first.map_or(0, |it| before(it.at.saturating_add(it.halo_micros)));
        let end = last.map_or(instants.len(), |it| before(it.at.saturating_sub(it.halo_micros)));
        self.series[series].held.extend(run.part(0..start));
        if start < instants.len() {
            self.pass_first_halo(series, buffer)?;
            run.part(start..end).into_iter().for_each(|run| buffer.add(series, run));
            self.series[series].held.extend(run.part(end..instants.len()));
        }
        Ok(())
    }

    /// Gives `buffer` the rest, now that the input has ended.
    pub(super) fn finish(&mut self, buffer: &mut Buffer) -> Result<()> {
        (0..self.series.len()).try_for_each(|series| {
            self.pass_first_halo(series, buffer)?;
            self.release(series, 1, buffer)
        })
    }

    fn pass_first_halo(&mut self, series: usize, buffer: &mut Buffer) -> Result<()> {
        match std::mem::replace(&mut self.series[series].is_past_first_halo, true) {
            true => Ok(()),
            false => self.release(series, 0, buffer),
        }
    }

    /// Judges `series` at one `end` by the rows that are held, which are all that it has in that halo.
    fn release(&mut self, series: usize, end: usize, buffer: &mut Buffer) -> Result<()> {
        let held = std::mem::take(&mut self.series[series].held);
        let Some(Seam { at, passed_micros, .. }) = self.seams[end].filter(|_| !held.is_empty())
        else {
            return Ok(());
        };
        let mut rows = Gather::default();
        held.iter().for_each(|run| run.push_to(&mut rows));
        let mut rows = rows.finish()?;
        let instants = self.window.instants_of(&rows)?;
        let before = |instant| count_before(&instants, instant);
        let earlier = &instants[..before(at.saturating_sub(passed_micros))];
        let later = &instants[before(at.saturating_add(passed_micros))..];
        let is_closed = self.extent.is_held_by(earlier.iter().rev().copied())
            && self.extent.is_held_by(later.iter().copied());
        self.series[series].is_closed[end] = is_closed;

        if is_closed && !self.is_stacked && !instants.is_sorted_by(|a, b| a < b) {
            rows = in_order_of_all_columns(rows, &instants)?;
        }
        let own = [before(at)..rows.rows, 0..before(at)];
        let given = if is_closed { 0..rows.rows } else { own[end].clone() };
        // A copy of their own, or each series would be charged for the whole batch that its rows came in.
        let rows = buffer.hold(rows.compacted()?, 1)?;
        rows.run(given).into_iter().for_each(|run| buffer.add(series, run));
        Ok(())
    }
}

/// The order in which a scan yields rows that tie depends on which files it reads, and how. This one does not.
fn in_order_of_all_columns(rows: Vectors, instants: &[i64]) -> Result<Vectors> {
    let columns = rows.to_arrays()?.into_iter().filter(|it| !it.data_type().is_null());
    let keys = Vec::from_iter(columns.map(|values| SortColumn { values, options: None }));
    with_ties_sorted(rows, instants, &keys, std::iter::once(0..instants.len()))
}
