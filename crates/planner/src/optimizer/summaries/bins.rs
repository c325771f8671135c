//! Reading a histogram only near the constants that a query compares its reading with, and its [bins](crate::summary::bins) elsewhere.
//!
//! ```text
//! Filter: salt > 1.6
//!   Union
//!     Filter: salt is not in [1.5625, 1.625)       TableScan: bins
//!     Filter: salt is in [1.5625, 1.625)           TableScan: histograms
//! ```
//!
//! A bin's least value is in it, so each entry of the histogram is taken by exactly one of the two. No constant lies among the
//! values of a bin that is read, so its least value does for all of them.

use std::collections::BTreeSet;

use apiary_table::Checksums;
use arrow::datatypes::DataType;
use datafusion::logical_expr::utils::disjunction;
use datafusion::logical_expr::{Expr, cast, ident, lit};

use super::cells::Form;
use super::needs::Needs;
use super::readings::{Chooser, Cut, Uses};
use crate::summary::bands::{Band, Bands};
use crate::summary::bins::{Bins, Grid};
use crate::summary::state::State;
use crate::summary::{Rollup, Summarised};

/// A query with constants in more bins is better off with the whole histogram.
const MOST_CUT_BINS: usize = 12;
/// About what is fetched of an entry, without its times and with one.
const ENTRY_BYTES: [f64; 2] = [2.0, 6.0];
/// A query needs about one part in so many of a large object of bins.
const PARTS_OF_BINS: u64 = 3;

impl Uses {
    /// The [ends](Grid::ends) of each bin that has a constant. `None` unless values are told apart by those alone.
    fn cut_bins(&self, grid: Grid) -> Option<Vec<[f64; 2]>> {
        (!self.is_exact && !self.is_shown && self.cancelled.is_empty()).then_some(())?;
        let cuts = self.cuts.iter().copied().map(Some).chain(self.limits.iter().map(|it| it.cut));
        let bins =
            cuts.map(|cut| cut.map(|(Cut::JustBelow(at) | Cut::JustAbove(at))| grid.bin(at)));
        let bins: BTreeSet<_> = bins.collect::<Option<_>>()?;
        (1..=MOST_CUT_BINS).contains(&bins.len()).then_some(())?;
        bins.into_iter().map(|it| grid.ends(it)).collect()
    }

    /// About what share of the values in the usual one of `bands` is in those bins.
    fn share_of_cut_bins(&self, grid: Grid, bands: &Bands) -> Option<f64> {
        let Band(least, greatest) = bands.all().first()?;
        let (least, greatest) = (least.value(), greatest.value());
        let within = |[from, to]: [f64; 2]| (to.min(greatest) - from.max(least)).max(0.0);
        Some(self.cut_bins(grid)?.into_iter().map(within).sum::<f64>() / (greatest - least))
    }
}

impl Chooser<'_> {
    /// What to read in place of a `rung` of `source`, of which so many entries would be `fetched` for the series that are named.
    pub(super) fn with_bins(
        &self,
        source: &Summarised,
        rung @ (rollup, form): &(Rollup, Form),
        fetched: f64,
    ) -> Vec<(Rollup, Form)> {
        match form {
            Form::Histogram(reading)
                if let Some(Bins { grid, part }) =
                    self.bins_worth_reading(source, (rollup, reading), fetched) =>
            {
                vec![
                    (Rollup { part, ..*rollup }, Form::UncutBins(reading.clone(), grid)),
                    (*rollup, Form::WithinCutBins(reading.clone(), grid)),
                ]
            }
            _ => vec![rung.clone()],
        }
    }

    fn bins_worth_reading(
        &self,
        source: &Summarised,
        (rollup, reading): (&Rollup, &String),
        fetched: f64,
    ) -> Option<Bins> {
        let mut histograms = source.manifest.histograms.get(reading)?.iter();
        let bins = histograms.find(|it| it.rollup() == *rollup)?.bins?;
        let (uses, bands) = (self.needs.uses.get(reading)?, source.manifest.bands.get(reading)?);
        let spared = uses.share_within_limits(bands) - uses.share_of_cut_bins(bins.grid, bands)?;
        let has_times = self.states.iter().any(|it| it.source() == Some(&self.needs.time));
        let is_read_whole = bins.part.bytes <= Checksums::READ_WHOLE_BYTES;
        let bytes = bins.part.bytes / if is_read_whole { 1 } else { PARTS_OF_BINS };
        let is_worth_it =
            fetched * spared * ENTRY_BYTES[usize::from(has_times)] > 2.0 * bytes as f64;
        let is_lacking = |it: &State| matches!(it, State::Sum(_) | State::M2(_));
        (is_worth_it && !self.states.iter().any(is_lacking)).then_some(bins)
    }
}

impl Needs<'_> {
    /// About what share of a summary of `source` is fetched if it is read in this `form`.
    pub(super) fn share_fetched(&self, source: &Summarised, form: &Form) -> f64 {
        let Form::WithinCutBins(reading, grid) = form else { return 1.0 };
        let bands = source.manifest.bands.get(reading);
        bands.and_then(|it| self.uses.get(reading)?.share_of_cut_bins(*grid, it)).unwrap_or(1.0)
    }

    /// Whether the value of `reading` is in a bin that has one of the query's constants.
    pub(super) fn is_in_a_cut_bin(&self, reading: &str, grid: Grid) -> Expr {
        let bins = self.uses[reading].cut_bins(grid).expect("bins are read only if they are known");
        let value = || cast(ident(reading), DataType::Float64);
        let is_in =
            |[before, last]: [f64; 2]| value().gt(lit(before)).and(value().lt_eq(lit(last)));
        disjunction(bins.into_iter().map(is_in)).expect("there is at least one")
    }
}
