//! Which histograms a pack might have, and which of those are worth keeping.
//!
//! A question about every series reads some twenty packs for the ends of its range, and every entry of each. So a large
//! histogram that is coarser than hours is kept for a small saving, is made without the flags too, and has [bins](crate::summary::bins).

use apiary_table::Snapshot;

use super::candidates::{Candidate, Kind, sources};
use super::unrepeated;
use crate::summary::bins::{Bins, Grid};
use crate::summary::build::{ENTRIES_PER_BIN, LEAST_BINNED_ENTRIES};
use crate::summary::{Granularity, Histogram, Manifest, Omitted, Part, Places, Rollup, Summarised};

/// A histogram that is coarser than hours is worth having if it spares this many entries, and one for so many of its own.
const LEAST_SPARED_ENTRIES: u64 = 32 << 10;
const ENTRIES_PER_SPARED: u64 = 4;

/// What a candidate for a histogram is of.
#[derive(Clone)]
pub(super) struct Tallied {
    pub(super) column: String,
    pub(super) omitted: Omitted,
    /// Whether its entries are to be [looked through](super::unrepeated) for more.
    pub(super) may_omit_more: bool,
    /// The dimensions whose values it mixes.
    pub(super) blank: Places,
    /// If it is not the histogram itself, but the bins of one that the pack has by then.
    pub(super) bins: Option<Grid>,
}

/// A granularity, some of a pack's dimensions, and those of them that are blank.
type Shape<'a> = (Granularity, &'a [String], Places);

impl Candidate {
    /// The histograms of a `pack` of `members`. Each comes after all that might do for it.
    pub(super) fn histograms(
        members: &[Summarised],
        pack: &Manifest,
        snapshot: &Snapshot,
    ) -> Vec<Candidate> {
        let series = &snapshot.definition().options.series;
        let ends = members.iter().flat_map(|it| [it.span.start, it.span.end - 1]);
        let days = ends.map(|it| Granularity::DAY.start_of(it));
        let span = (days.clone().min() < days.max()).then_some(Granularity::SPAN);
        let granularities = || Granularity::OF_HISTOGRAMS.into_iter().chain(span);
        let mut shapes = Vec::<Shape>::new();
        for prefix in (0..=pack.dimensions.len()).rev().map(|it| &pack.dimensions[..it]) {
            shapes.extend(granularities().map(|it| (it, prefix, Places::default())));
            let flags = Places::of(prefix, |it| !series.contains(it));
            if !flags.is_empty()
                && prefix.len() < Places::MOST
                && prefix.last().is_some_and(|it| series.contains(it))
            {
                let coarse = granularities().filter(|it| *it > Granularity::HOUR);
                shapes.extend(coarse.map(|it| (it, prefix, flags)));
            }
        }
        let (columns, mut all) = (members[0].manifest.histograms.keys(), Vec::new());
        for column in columns.filter(|it| !pack.dimensions.contains(it)) {
            let grid = pack.bands.get(column).and_then(Grid::of);
            let of_shape = |&it| Candidate::full_and_lean(snapshot, members, column, it);
            for histogram in shapes.iter().flat_map(of_shape) {
                let bins = grid.and_then(|grid| histogram.in_bins(grid));
                all.extend([histogram].into_iter().chain(bins));
            }
        }
        all
    }

    /// The histogram of this shape that omits least, and then a [lean](super::unrepeated) one if that may differ.
    fn full_and_lean(
        snapshot: &Snapshot,
        members: &[Summarised],
        column: &str,
        shape @ (granularity, dimensions, _): Shape,
    ) -> Vec<Candidate> {
        let full = Candidate::histogram(members, column, shape, |it| it.omitted.iter().count());
        let lean = Candidate::histogram(members, column, shape, |_| 0);
        let lean = lean.filter(|_| granularity > Granularity::HOUR).and_then(|mut lean| {
            let rows = || members.iter().map(|it| it.rows(snapshot)).sum::<u64>();
            let has_many_entries = granularity == Granularity::DAY
                && !dimensions.is_empty()
                && lean.source_rows() * unrepeated::MOST_ROWS_PER_ENTRY > rows();
            if let Kind::Histogram(tallied) = &mut lean.kind {
                tallied.may_omit_more = has_many_entries;
            }
            (has_many_entries || lean.sources != full.as_ref()?.sources).then_some(lean)
        });
        full.into_iter().chain(lean).collect()
    }

    /// One that is made from each member's smallest, among those that have the least `cost`.
    fn histogram(
        members: &[Summarised],
        column: &str,
        (granularity, dimensions, blank): Shape,
        cost: fn(&Histogram) -> usize,
    ) -> Option<Candidate> {
        let kept = Vec::from_iter(blank.others(dimensions).cloned());
        let smallest = members.iter().map(|member| {
            let adequate = member.manifest.histograms_with(column, &kept).filter(|it| {
                it.rollup().granularity <= granularity
                    && it.omitted.0.keys().all(|it| kept.contains(it))
            });
            adequate.min_by_key(|it| (cost(it), it.rollup().part.rows))
        });
        let smallest: Vec<_> = smallest.collect::<Option<_>>()?;
        let mut omitted = Omitted::default();
        for (dimension, value) in smallest.iter().flat_map(|it| it.omitted.iter()) {
            omitted.add(dimension, value);
        }
        let (column, may_omit_more) = (column.to_owned(), false);
        Some(Candidate {
            kind: Kind::Histogram(Tallied { column, omitted, may_omit_more, blank, bins: None }),
            granularity,
            dimensions: dimensions.len(),
            files: Vec::new(),
            sources: sources(members, smallest.iter().map(|it| it.rollup().part)),
        })
    }

    /// The bins of this histogram, if it may be large.
    fn in_bins(&self, grid: Grid) -> Option<Candidate> {
        let Kind::Histogram(tallied) = &self.kind else { return None };
        let bins = Tallied { bins: Some(grid), may_omit_more: false, ..tallied.clone() };
        (self.is_a_coarse_histogram() && self.source_rows() >= LEAST_BINNED_ENTRIES)
            .then(|| Candidate { kind: Kind::Histogram(bins), ..self.clone() })
    }

    /// Whether it is a histogram of more than an hour, or the bins of one. The first edition of packs made those otherwise.
    pub(super) fn is_a_coarse_histogram(&self) -> bool {
        matches!(self.kind, Kind::Histogram(_)) && self.granularity > Granularity::HOUR
    }

    /// Itself, but that bins omit what their histogram in `pack` does. `None` if that has none for them.
    pub(super) fn going_with(mut self, pack: &Manifest) -> Option<Candidate> {
        let shape = (self.granularity, self.dimensions);
        if let Kind::Histogram(tallied @ Tallied { bins: Some(_), .. }) = &mut self.kind {
            let place = tallied.place_of_histogram(shape, pack)?;
            tallied.omitted = pack.histograms[&tallied.column][place].omitted.clone();
        }
        Some(self)
    }
}

impl Tallied {
    /// Those that `histogram` and any bins of it could have been made for, with their parts.
    pub(super) fn of(column: &str, histogram: &Histogram) -> Vec<(Tallied, Part)> {
        let Rollup { blank, part, .. } = histogram.rollup();
        let (column, omitted) = (column.to_owned(), histogram.omitted.clone());
        let own = Tallied { column, omitted, may_omit_more: false, blank, bins: None };
        let bins =
            histogram.bins.map(|it| (Tallied { bins: Some(it.grid), ..own.clone() }, it.part));
        [(own, part)].into_iter().chain(bins).collect()
    }

    /// Where among those of its column `pack` has a large histogram that these could be the bins of.
    fn place_of_histogram(&self, shape: (Granularity, usize), pack: &Manifest) -> Option<usize> {
        pack.histograms.get(&self.column)?.iter().rposition(|it| {
            let Rollup { granularity, dimensions, blank, part, .. } = it.rollup();
            (granularity, dimensions) == shape
                && blank == self.blank
                && self.omitted.is_within(&it.omitted)
                && it.bins.is_none()
                && part.rows >= LEAST_BINNED_ENTRIES
        })
    }

    /// Whether `pack` can do without it, if it has this `shape` and so many `rows`.
    pub(super) fn is_redundant_in(
        &self,
        pack: &Manifest,
        shape @ (granularity, dimensions): (Granularity, usize),
        rows: u64,
    ) -> bool {
        if self.bins.is_some() {
            return self.place_of_histogram(shape, pack).is_none_or(|place| {
                rows * ENTRIES_PER_BIN > pack.histograms[&self.column][place].rollup().part.rows
            });
        }
        let worth_sparing = LEAST_SPARED_ENTRIES.max(rows / ENTRIES_PER_SPARED);
        let mut kept =
            pack.histograms_with(&self.column, self.blank.others(&pack.dimensions[..dimensions]));
        kept.any(|it| {
            let Rollup { granularity: theirs, part, .. } = it.rollup();
            it.omitted.is_within(&self.omitted)
                && theirs.does_for(part.rows, granularity, rows)
                && (granularity == Granularity::HOUR || part.rows < rows + worth_sparing)
        })
    }

    /// Lists it in `pack`, as this `rollup`. It must not be redundant there.
    pub(super) fn add_to(&self, pack: &mut Manifest, rollup: Rollup) {
        let place = self.place_of_histogram((rollup.granularity, rollup.dimensions), pack);
        let all = pack.histograms.entry(self.column.clone()).or_default();
        match self.bins {
            Some(grid) => {
                let histogram = &mut all[place.expect("they are not redundant")];
                histogram.bins = Some(Bins { grid, part: rollup.part });
            }
            None => all
                .push(Histogram::new(Rollup { blank: self.blank, ..rollup }, self.omitted.clone())),
        }
    }
}
