//! Which summaries a pack might have, and what each would be made from. Nothing is read for this.

use apiary_exec::scan::{ScanFile, Stretches, WantedValues};
use apiary_table::Snapshot;

use super::histograms::Tallied;
use crate::summary::{Granularity, Manifest, Part, Places, Rollup, Summarised};

/// Buckets of under an hour are packed if they come to no more cells than this, or if they are [lean](Candidate::is_lean)
/// and the pack spans no more of them than a chart shows.
const FEW_FINE_CELLS: u64 = 128 << 10;
const MOST_FINE_BUCKETS: u64 = 2_048;
/// A rollup with fewer cells is fetched whole, which costs more than a few columns of a larger one.
const LEAST_FINE_MIXED_CELLS: u64 = 2_048;
/// The times of extremes add half to a rollup, and in hours they are wanted only at the ends of a range.
const MOST_CELLS_WITH_TIMES: u64 = 128 << 10;
/// A pack is made again whenever one of its files is replaced, so no summary is made from more than this.
const MOST_SOURCE_BYTES: u64 = 160 << 20;
/// The oldest pack of a table that has a `retention` is made again each time that a file expires.
const MOST_SOURCE_BYTES_IF_EXPIRING: u64 = 16 << 20;
/// Each reading has histograms, so those that merging hardly shrinks have a lower limit.
const MOST_HISTOGRAM_BYTES: u64 = 32 << 20;

/// One summary that a pack might have.
#[derive(Clone)]
pub(super) struct Candidate {
    pub(super) kind: Kind,
    pub(super) granularity: Granularity,
    /// How many of the pack's dimensions it has.
    pub(super) dimensions: usize,
    /// The summary of each member to make it from.
    pub(super) sources: Vec<ScanFile>,
    /// The members that have no such summary, and whose [rows](super::from_rows) are read in its place.
    pub(super) files: Vec<ScanFile>,
}

#[derive(Clone)]
pub(super) enum Kind {
    Rollup {
        has_extreme_times: bool,
    },
    /// A rollup that [mixes bands](Rollup::mixes_bands), and the values of its `blank` dimensions.
    MixedRollup {
        blank: Places,
    },
    Latest,
    /// A rollup by the minute that has only the number of rows.
    Counts,
    Histogram(Tallied),
}

impl Candidate {
    /// Those for a `pack` of `members`. Each comes after all of its kind that are finer.
    pub(super) fn all(
        members: &[Summarised],
        pack: &Manifest,
        snapshot: &Snapshot,
        expires_next: bool,
    ) -> Vec<Candidate> {
        let series = &snapshot.definition().options.series;
        let spans = || members.iter().map(|member| &member.span);
        let day = |time: i64| time.div_euclid(Granularity::DAY.micros());
        let has_days =
            spans().map(|it| day(it.start) + 2).min() <= spans().map(|it| day(it.end)).max();
        let shapes = |granularities: &'static [Granularity]| {
            let granularities = granularities.iter().copied();
            let granularities = granularities.chain(has_days.then_some(Granularity::SPAN));
            let prefixes = (0..=pack.dimensions.len()).rev().map(|it| &pack.dimensions[..it]);
            prefixes.flat_map(move |prefix| granularities.clone().map(move |it| (it, prefix)))
        };
        let mut all = Vec::from_iter(shapes(&Granularity::ALL).filter_map(|it| {
            Candidate::rollup(members, it)
                .or_else(|| Candidate::rollup_from_rows(members, it, series))
        }));
        // A bucket has every error code and every value of a flag, and so several cells where most questions need one.
        let prefixes = (0..=pack.dimensions.len()).rev().map(|it| &pack.dimensions[..it]);
        for prefix in prefixes.filter(|it| it.last().is_none_or(|it| series.contains(it))) {
            let blank = Places::of(prefix, |it| !series.contains(it));
            if has_codes(pack) || !blank.is_empty() {
                let shapes = Granularity::ALL.map(|it| (it, prefix));
                all.extend(shapes.iter().filter_map(|&it| Candidate::mixed(members, it, blank)));
            }
        }
        let of_latest = pack.dimensions_of_latest.unwrap_or(pack.dimensions.len());
        all.extend(Candidate::latest(snapshot, members, &pack.dimensions[..of_latest]));
        all.extend(Candidate::histograms(members, pack, snapshot));
        all.extend(Candidate::counts(members, &pack.dimensions, series));
        let micros = Stretches::from_iter(spans().cloned()).micros();
        all.retain(|it| it.is_affordable(it.is_lean(pack, series), micros, expires_next));
        all
    }

    /// Whether it has just one cell for each bucket and series, or field. Those serve the most questions for the fewest bytes.
    fn is_lean(&self, pack: &Manifest, series: &[String]) -> bool {
        match self.kind {
            Kind::MixedRollup { .. } | Kind::Counts => true,
            Kind::Rollup { .. } => {
                !has_codes(pack)
                    && pack.dimensions[..self.dimensions].iter().all(|it| series.contains(it))
            }
            Kind::Latest | Kind::Histogram(_) => false,
        }
    }

    /// Whether the objects that it spares queries are worth writing its sources again, in a pack of so many `micros`.
    fn is_affordable(&self, is_lean: bool, micros: u64, expires_next: bool) -> bool {
        let is_fine = self.granularity < Granularity::HOUR;
        let most_bytes =
            if expires_next { MOST_SOURCE_BYTES_IF_EXPIRING } else { MOST_SOURCE_BYTES };
        let fits_a_chart = micros / self.granularity.micros() as u64 <= MOST_FINE_BUCKETS;
        self.source_bytes() <= most_bytes
            && (self.files.is_empty() || !expires_next)
            && (!is_fine || self.source_rows() <= FEW_FINE_CELLS || is_lean && fits_a_chart)
    }

    pub(super) fn rollup(
        members: &[Summarised],
        (granularity, dimensions): (Granularity, &[String]),
    ) -> Option<Candidate> {
        let is_adequate = |it: &Rollup| it.granularity <= granularity && !it.mixes_bands;
        let smallest = smallest_rollups(members, dimensions, is_adequate)?;
        let cells: u64 = smallest.iter().map(|it| it.part.rows).sum();
        let has_extreme_times = smallest.iter().all(|it| it.has_extreme_times)
            && (granularity >= Granularity::DAY || cells <= MOST_CELLS_WITH_TIMES);
        Some(Candidate {
            kind: Kind::Rollup { has_extreme_times },
            granularity,
            dimensions: dimensions.len(),
            files: Vec::new(),
            sources: sources(members, smallest.iter().map(|it| it.part)),
        })
    }

    /// The counts by those of a pack's `dimensions` that it takes to have all of its `series`.
    fn counts(members: &[Summarised], dimensions: &[String], series: &[String]) -> Option<Self> {
        let dimensions = &dimensions[..=dimensions.iter().rposition(|it| series.contains(it))?];
        let parts = members.iter().map(|Summarised { manifest, .. }| {
            // Counts are merged by their cells' times, of which none may be earlier than the first row.
            manifest.begins_with_first_row.then_some(())?;
            let is_fine = |it: &Rollup| it.granularity == Granularity::MINUTE;
            let counts = manifest.counts_with(dimensions);
            Some(counts.or_else(|| manifest.rollups_with(dimensions).find(is_fine))?.part)
        });
        let parts: Vec<_> = parts.collect::<Option<_>>()?;
        members.iter().any(|it| it.manifest.counts.is_some()).then(|| Candidate {
            kind: Kind::Counts,
            granularity: Granularity::MINUTE,
            dimensions: dimensions.len(),
            files: Vec::new(),
            sources: sources(members, parts.into_iter()),
        })
    }

    fn mixed(
        members: &[Summarised],
        (granularity, dimensions): (Granularity, &[String]),
        blank: Places,
    ) -> Option<Candidate> {
        let kept = Vec::from_iter(blank.others(dimensions).cloned());
        let smallest = smallest_rollups(members, &kept, |it| it.granularity <= granularity)?;
        let sources = sources(members, smallest.iter().map(|it| it.part));
        Some(Candidate {
            kind: Kind::MixedRollup { blank },
            granularity,
            dimensions: dimensions.len(),
            files: Vec::new(),
            sources,
        })
    }

    pub(super) fn source_rows(&self) -> u64 {
        self.sources.iter().chain(&self.files).map(|it| it.rows).sum()
    }

    pub(super) fn source_bytes(&self) -> u64 {
        self.sources.iter().map(|it| it.size_bytes).sum()
    }

    /// Whether it is worth having even if it is as large as its sources, for the requests that it saves.
    pub(super) fn saves_requests(&self) -> bool {
        match (&self.kind, self.granularity) {
            (Kind::Histogram(Tallied { bins: Some(_), .. }), _) => false,
            (Kind::Histogram(_), Granularity::HOUR | Granularity::DAY) => {
                self.source_bytes() <= MOST_HISTOGRAM_BYTES
            }
            _ => true,
        }
    }

    /// Whether `pack` already has a summary that does for this one, if this has so many `rows`.
    pub(super) fn is_redundant_in(&self, pack: &Manifest, rows: u64) -> bool {
        let does_for = |it: &Rollup| it.granularity.does_for(it.part.rows, self.granularity, rows);
        match &self.kind {
            Kind::Latest | Kind::Counts => false,
            Kind::MixedRollup { blank } => {
                let kept = blank.others(&pack.dimensions[..self.dimensions]);
                let is_read_whole =
                    self.granularity < Granularity::HOUR && rows < LEAST_FINE_MIXED_CELLS;
                // It is worth having for a smaller saving than a coarser rollup is.
                pack.rollups_with(kept).any(|it| {
                    let cells = if it.mixes_bands { it.part.rows } else { 2 * it.part.rows };
                    it.granularity.does_for(cells, self.granularity, rows)
                        || is_read_whole && it.granularity <= self.granularity
                })
            }
            &Kind::Rollup { has_extreme_times } => pack
                .rollups
                .iter()
                .any(|it| does_for(it) && it.has_extreme_times >= has_extreme_times),
            Kind::Histogram(tallied) => {
                tallied.is_redundant_in(pack, (self.granularity, self.dimensions), rows)
            }
        }
    }

    /// Lists it in `pack`, as this `part`.
    pub(super) fn add_to(&self, pack: &mut Manifest, part: Part) {
        let Candidate { granularity, dimensions, .. } = *self;
        let plain = Rollup::plain(granularity, dimensions, part);
        match &self.kind {
            Kind::Latest => pack.latest = Some(part),
            Kind::Counts => pack.counts = Some(Rollup { mixes_bands: true, ..plain }),
            &Kind::MixedRollup { blank } => {
                pack.rollups.push(Rollup { mixes_bands: true, blank, ..plain })
            }
            &Kind::Rollup { has_extreme_times } => {
                pack.rollups.push(Rollup { has_extreme_times, ..plain })
            }
            Kind::Histogram(tallied) => tallied.add_to(pack, plain),
        }
    }
}

fn has_codes(pack: &Manifest) -> bool {
    pack.bands.values().any(|it| !it.outlying().is_empty())
}

/// For each of `members`, the smallest rollup that has these `dimensions` and `is_adequate`.
fn smallest_rollups(
    members: &[Summarised],
    dimensions: &[String],
    is_adequate: impl Fn(&Rollup) -> bool,
) -> Option<Vec<Rollup>> {
    let adequate =
        members.iter().map(|it| it.manifest.rollups_with(dimensions).filter(&is_adequate));
    adequate.map(|all| all.min_by_key(|it| it.part.rows)).collect()
}

/// The objects of one of the `parts` for each of `members`.
pub(super) fn sources(members: &[Summarised], parts: impl Iterator<Item = Part>) -> Vec<ScanFile> {
    let all = WantedValues::default();
    members.iter().zip(parts).flat_map(|(member, part)| member.scan(part, &all)).collect()
}
