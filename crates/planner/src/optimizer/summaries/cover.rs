//! Covering each file with summaries where that is exact, and with its raw rows where it is not.
//!
//! Time is handed down a ladder. A rollup takes the [clean](super::probe) buckets of the time that
//! it is offered, and offers the ragged ones to the next rung: from a pack to its members, from a
//! coarse rollup or histogram to a finer one, and at last to the raw rows. Each instant of each file is taken by
//! exactly one rung, so each row is counted exactly once. Costs only choose among ladders.
//!
//! The rewrites try many covers that come to nothing, and reading the description of every file would take seconds. So
//! if the files are many, a [sample](Units::sample) is tried first. If none of that has a summary to offer, no file is asked.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

use apiary_exec::runtime::rewrites::{Rewrite, Rewrites};
use apiary_exec::scan::ranges::InRanges;
use apiary_exec::scan::{Portions, ScanFile, Stretches, WantedValues, skipping};
use apiary_table::{DataFile, Outline, Snapshot};
use arrow::datatypes::Field;
use datafusion::common::Result;

use super::cells::Form;
use super::lineage::Trace;
use super::needs::Needs;
use super::probe::Prober;
use super::readings::Chooser;
use super::report::Tally;
use super::units::{Sampled, Unit, Units};
use super::{Planner, Report};
use crate::summary::file_set::Hints;
use crate::summary::packs::Places;
use crate::summary::state::State;
use crate::summary::{Granularity, NOT_SUMMARISED, Rollup, Summarised};

/// Costs are in raw rows. Merging a cell is worth a few, and one more object many.
const CELL_COST: u64 = 2;
const OBJECT_COST: u64 = 5_000;
/// A pack's rollup with more ragged buckets than the ends of a range and a change of the clocks
/// account for is the wrong one.
const MOST_RAGGED_IN_A_PACK: u64 = 4;
/// A pack is read in place of its members if that fetches no more than this many cells in vain for each
/// of them. Those take about as long on a thin link as one more object's tail and requests.
const CELLS_PER_OBJECT: f64 = 10_000.0;
/// A series column is taken to have this many values, so a filter that names one leaves this share of the cells.
const VALUES_PER_SERIES_COLUMN: f64 = 64.0;
/// A series that has times of its own, as a search gives it, is taken to be in two pages of a summary.
const CELLS_OF_A_TIMED_SERIES: f64 = 4_096.0;
/// Under a limit, a histogram's pages have about this share of its entries beside those that pass.
const SHARE_OF_A_ZONE: f64 = 0.25;

const TOO_COARSE: &str = "it has no rollup fine enough";

/// Which summaries and files are read. If no summary is, `raw` may lack files, and the scan must be left as it was.
pub(super) struct Cover<S = Reads> {
    pub(super) summaries: S,
    pub(super) raw: Reads,
    pub(super) report: Report,
}

pub(super) struct Reads {
    pub(super) files: Vec<ScanFile>,
    pub(super) portions: Portions,
    pub(super) hints: Hints,
}

/// The time that a rung is offered.
#[derive(Clone)]
struct Offer {
    times: Stretches,
    /// They are ragged buckets of this granularity, unless they are all time.
    left_by: Option<Granularity>,
}

impl Offer {
    fn everything() -> Offer {
        Offer { times: Stretches::ALL_TIME.into(), left_by: None }
    }
}

/// A rollup or a histogram, and how it is to be read.
type Rung = (Rollup, Form);

/// A way to cover what one file is offered.
struct Ladder {
    cost: u64,
    /// From the finest to the coarsest, each with what it is offered and what it leaves.
    rungs: Vec<(Rung, Offer, Offer)>,
}

pub(super) struct Coverer<'a> {
    snapshot: &'a Snapshot,
    units: &'a Units<'a>,
    needs: &'a Needs<'a>,
    prober: Prober,
    /// The range that the query's filters allow. It bears only on costs.
    asked: Range<i64>,
    wanted_values: WantedValues,
    /// The condition that gives each series times of its own, if there is one.
    timed: Option<&'a InRanges>,
    /// Why no file's own summaries are to be considered, if the sample has shown that.
    why_no_file: Option<String>,
    summaries: BTreeMap<Form, Reads>,
    raw: Reads,
    tally: Tally,
}

/// Which kind of summary is wanted.
#[derive(Clone, Copy)]
enum Way<'a> {
    Rollups(&'a Chooser<'a>),
    /// With whether the readings that the query looks at may go by their bands, and so need not be dimensions.
    Latest(&'a dyn Fn(&[&String]) -> bool),
}

impl<'a> Coverer<'a> {
    /// Covers the files of `trace` with rollups and histograms that can give these `states`.
    pub(super) fn with_rollups(
        planner: &'a Planner,
        trace: &'a Trace,
        needs: &'a Needs,
        states: &BTreeSet<State>,
    ) -> Result<Cover<BTreeMap<Form, Reads>>> {
        let snapshot = &trace.table.snapshot;
        let may_use_histograms =
            Rewrites::of(planner.session.config_options()).allows(Rewrite::Histograms);
        let chooser = Chooser {
            session: planner.session,
            snapshot,
            filters: trace.scan_filters()?,
            needs,
            states,
            may_use_histograms,
        };
        Coverer::cover(planner, trace, needs, Way::Rollups(&chooser))
    }

    /// Covers the files of `trace` with their latest rows. The readings that the query looks at need not be
    /// dimensions, if they `may_go_by_bands`.
    pub(super) fn with_latest(
        planner: &'a Planner,
        trace: &'a Trace,
        needs: &'a Needs,
        may_go_by_bands: &dyn Fn(&[&String]) -> bool,
    ) -> Result<Cover> {
        let Cover { mut summaries, raw, report } =
            Coverer::cover(planner, trace, needs, Way::Latest(may_go_by_bands))?;
        let summaries = summaries.remove(&Form::PLAIN);
        Ok(Cover {
            summaries: summaries.unwrap_or(Reads::nothing(needs.time_field())),
            raw,
            report,
        })
    }

    fn cover(
        planner: &Planner,
        trace: &Trace,
        needs: &Needs,
        way: Way,
    ) -> Result<Cover<BTreeMap<Form, Reads>>> {
        let (snapshot, filter) = (&trace.table.snapshot, trace.predicate(planner.session)?);
        let files = trace.table.files_for(filter.as_ref());
        let index = planner.packs.get(snapshot.name());
        let places = index.map(|index| Places::of(index, planner.session)).unwrap_or_default();
        let packs = index.map_or(&[][..], |index| &index.0);
        let asked = needs.range_allowed_by(&trace.filters);
        let units = Units::new((&trace.table, &files), (packs, &places), asked.clone());
        let mut this = Coverer {
            snapshot,
            units: &units,
            needs,
            prober: Prober::new(planner.session, needs)?,
            asked,
            wanted_values: WantedValues::of(filter.as_ref()),
            timed: (filter.iter().flat_map(InRanges::among))
                .find(|(_, columns)| matches!(columns[..], [_, key] if trace.is_series(key)))
                .map(|(test, _)| test),
            why_no_file: None,
            summaries: BTreeMap::new(),
            raw: Reads::nothing(needs.time_field()),
            tally: Tally::of(files.rows()),
        };
        let (tops, sample) = (units.tops(), Units::sample(&files));
        let refusals = sample.iter().map(|&(file, it)| this.refusal(&Unit::File(file, it), way));
        this.why_no_file = refusals.collect::<Option<Vec<_>>>().and_then(|mut all| all.pop());
        match this.why_no_file.clone().filter(|_| !this.may_use_a_pack(&tops, &sample, way)) {
            Some(why) => {
                for (is_summarised, why) in [(true, &*why), (false, NOT_SUMMARISED)] {
                    let files = files.keeping(|it| it.is_summarised == is_summarised);
                    this.tally.raw(why, files.count(), files.rows());
                }
            }
            None => tops.iter().for_each(|unit| match way {
                Way::Rollups(chooser) => this.roll_up(unit, chooser, &Offer::everything()),
                Way::Latest(may_go_by_bands) => this.take_latest(unit, may_go_by_bands),
            }),
        }
        let Coverer { summaries, raw, tally, .. } = this;
        Ok(Cover { summaries, raw, report: tally.report(snapshot.name()) })
    }

    /// Why the summaries of `unit` can stand for none of its rows, whatever they cost. `None` if they may.
    fn refusal(&self, unit: &Unit, way: Way) -> Option<String> {
        let of_source = |source: &Summarised| match way {
            Way::Latest(may_go_by_bands) => self.latest_of(source, may_go_by_bands).map(drop),
            Way::Rollups(chooser) => {
                let takes_some = |(rollup, _): &Rung| {
                    let rest = self.ragged(source, *rollup, &Offer::everything());
                    let all = Stretches::from(source.span.clone());
                    rest.is_some_and(|rest| !all.without(&rest.times).is_empty())
                };
                let is_any_use = rungs(chooser, source)?.iter().any(takes_some);
                is_any_use.then_some(()).ok_or(TOO_COARSE.to_owned())
            }
        };
        match unit {
            Unit::File(file, outline) => {
                self.summaries_of(file, outline).and_then(|it| of_source(&it)).err()
            }
            Unit::Pack(pack, _) => of_source(pack).err(),
        }
    }

    /// Whether a pack among `units` may be of use, or one below them that has the time of a file in the `sample`. A pack
    /// can have what its files lack. A task knows only the packs that are read, and has the highest of those as `units`.
    fn may_use_a_pack(&self, units: &[Unit<'a>], sample: &[Sampled], way: Way) -> bool {
        let has_one = |unit: &Unit| {
            let mut spans = sample.iter().filter_map(|(_, outline)| outline.span.as_ref());
            matches!(unit, Unit::Pack(pack, _) if spans.any(|it| pack.span.contains(&it.start)))
        };
        units.iter().filter(|it| matches!(it, Unit::Pack(..))).any(|pack| {
            let below = self.units.members(pack).into_iter().filter(has_one);
            self.refusal(pack, way).is_none()
                || self.may_use_a_pack(&Vec::from_iter(below), sample, way)
        })
    }

    fn summaries_of<'f>(
        &self,
        file: &'f DataFile,
        outline: &Outline,
    ) -> Result<Summarised<'f>, String> {
        match self.why_no_file.as_ref().filter(|_| outline.is_summarised) {
            Some(why) => Err(why.clone()),
            None => Summarised::file(file, self.snapshot.definition()),
        }
    }

    fn latest_of(
        &self,
        source: &Summarised,
        may_go_by_bands: &dyn Fn(&[&String]) -> bool,
    ) -> Result<Vec<ScanFile>, String> {
        self.check_columns(source, may_go_by_bands)?;
        let latest = source.manifest.latest.ok_or("its latest rows were not kept")?;
        let is_clean = self.prober.is_clean(&source.span);
        is_clean
            .then(|| source.scan(latest, &self.wanted_values))
            .ok_or("the query divides its span of time".into())
    }

    fn take_latest(&mut self, unit: &Unit<'a>, may_go_by_bands: &dyn Fn(&[&String]) -> bool) {
        let latest_of = |source: &Summarised| self.latest_of(source, may_go_by_bands);
        let latest = match unit {
            Unit::File(file, outline) => {
                self.summaries_of(file, outline).and_then(|it| latest_of(&it))
            }
            Unit::Pack(pack, _) => latest_of(pack).and_then(|latest| {
                self.units.holds(unit).then_some(latest).ok_or("a file is gone".to_owned())
            }),
        };
        match (latest, unit) {
            (Ok(latest), _) => {
                self.tally.whole(
                    format!("latest rows{}", unit.packed()),
                    self.units.files(unit),
                    latest.iter().map(|it| it.rows).sum(),
                );
                self.reads_of(&Form::PLAIN).files.extend(latest);
            }
            (Err(why), Unit::File(file, _)) => {
                self.tally.raw(&why, 1, file.rows);
                self.raw.files.push(ScanFile::from(*file));
            }
            (Err(_), Unit::Pack(..)) => {
                self.units.members(unit).iter().for_each(|it| self.take_latest(it, may_go_by_bands))
            }
        }
    }

    fn roll_up(&mut self, unit: &Unit<'a>, chooser: &Chooser, offer: &Offer) {
        match unit {
            Unit::Pack(pack, _) if !offer.times.touches(&pack.span) => {}
            Unit::Pack(pack, _) => {
                let members = &self.units.members(unit);
                let mut rungs = rungs(chooser, pack).unwrap_or_default().into_iter();
                let coarsest = rungs.find_map(|rung| {
                    let rest = self.ragged(pack, rung.0, offer)?;
                    self.suits(pack, rung.0, members, offer, &rest).then_some((rung, rest))
                });
                let coarsest = coarsest.filter(|_| self.units.holds(unit));
                let rung = coarsest.map(|it| self.sparing_objects(pack, it, rungs, offer));
                if let Some((rung, rest)) = &rung {
                    for rung in chooser.with_bins(pack, rung, self.cells_fetched(pack, rung.0)) {
                        self.read_cells(unit, pack, &rung, offer, rest);
                    }
                }
                let rest = rung.as_ref().map_or(offer, |(_, rest)| rest);
                members.iter().for_each(|member| self.roll_up(member, chooser, rest));
            }
            Unit::File(file, outline) => match self.summaries_of(file, outline) {
                Err(why) => self.read_rows(file, offer, &why),
                Ok(source) if !offer.times.touches(&source.span) => {}
                Ok(source) => {
                    let (rollups, why) = match rungs(chooser, &source) {
                        Ok(rollups) => (rollups, TOO_COARSE.to_owned()),
                        Err(why) => (Vec::new(), why),
                    };
                    let Ladder { rungs, .. } = self.cheapest(file, &source, &rollups, offer);
                    for (rung, offer, rest) in rungs.iter().rev() {
                        self.read_cells(unit, &source, rung, offer, rest);
                    }
                    self.read_rows(file, rungs.first().map_or(offer, |(.., rest)| rest), &why);
                }
            },
        }
    }

    fn check_columns(
        &self,
        source: &Summarised,
        may_go_by_bands: &dyn Fn(&[&String]) -> bool,
    ) -> Result<(), String> {
        let manifest = &source.manifest;
        let needed = source.without_empty(self.snapshot, &self.needs.dimensions);
        let (readings, dimensions): (Vec<_>, Vec<_>) = needed.iter().copied().partition(|&it| {
            let decided = self.needs.uses.get(it).zip(manifest.bands.get(it));
            !manifest.dimensions.contains(it)
                && decided.is_some_and(|(uses, bands)| {
                    uses.limits.is_empty() && uses.is_decided_by(bands)
                })
        });
        match manifest.has_latest_by_band && may_go_by_bands(&readings) {
            true => manifest.width_for(dimensions.iter().copied())?,
            false => manifest.width_for(needed)?,
        };
        if !manifest.has_latest_by(dimensions) {
            return Err("its latest rows are not kept by counters".to_owned());
        }
        let lacking = self.needs.complete.iter().find(|it| {
            !self.snapshot.is_plainly_complete(it) && !source.is_complete(self.snapshot, it)
        });
        lacking.map_or(Ok(()), |column| Err(format!("{column} is NULL in some rows")))
    }

    /// What `rollup` would leave of `offer`. Its cells must not straddle the offer's edges.
    fn ragged(&self, source: &Summarised, rollup: Rollup, offer: &Offer) -> Option<Offer> {
        let Summarised { manifest, span, .. } = source;
        let is_all_offered = manifest.begins_with_first_row
            && offer.times.within(span).ranges() == std::slice::from_ref(span);
        if !is_all_offered && offer.left_by.is_some_and(|coarser| rollup.granularity > coarser) {
            return None;
        }
        // The times of its rows and of its cells.
        let span = match manifest.begins_with_first_row {
            true => span.clone(),
            false => Granularity::DAY.start_of(span.start)..span.end,
        };
        if rollup.granularity == Granularity::SPAN {
            let nothing = Offer { times: Stretches::default(), left_by: Some(Granularity::DAY) };
            return self.prober.is_clean(&span).then_some(nothing);
        }
        // On the beat, a cell's rows all have the cell's own time, and nothing can tell them apart.
        let times = match source.manifest.beat >= Some(rollup.granularity) {
            true => Stretches::default(),
            false => {
                let times = offer.times.within(&source.span);
                self.prober.ragged_within(&span, rollup.granularity, &times)?
            }
        };
        Some(Offer { times, left_by: Some(rollup.granularity) })
    }

    /// Whether to read a pack's `rollup`, rather than summaries of its `members`.
    fn suits(
        &self,
        pack: &Summarised,
        rollup: Rollup,
        members: &[Unit],
        offer: &Offer,
        rest: &Offer,
    ) -> bool {
        let taken = offer.times.without(&rest.times).within(&pack.span).within(&self.asked);
        if rest.times.micros() > MOST_RAGGED_IN_A_PACK * rollup.granularity.micros() as u64
            || taken.micros() <= rest.times.within(&pack.span).within(&self.asked).micros()
        {
            return false;
        }
        let mut spans = Vec::new();
        let spared = members.iter().filter(|member| {
            let before = spans.len();
            self.units.add_spans(member, &taken, &mut spans);
            spans.len() > before
        });
        let spared = spared.count() as f64;
        // A series has all its times together, so the cells of other times are fetched too.
        let useful = Stretches::from_iter(spans).shared_with(&taken).micros() as f64;
        let in_vain = 1.0 - useful / pack.span.end.abs_diff(pack.span.start) as f64;
        self.cells_fetched(pack, rollup) * in_vain <= spared * CELLS_PER_OBJECT
    }

    /// `coarse` with what it leaves of `offer`, or one of the `finer` rungs of `pack` that leaves less for few more cells.
    /// Each step down to a ragged end would otherwise be an object of its own, with a tail and some pages.
    ///
    /// This does not look at the pack's members, of which a task knows other ones.
    fn sparing_objects(
        &self,
        pack: &Summarised,
        coarse: (Rung, Offer),
        finer: impl Iterator<Item = Rung>,
        offer: &Offer,
    ) -> (Rung, Offer) {
        let left = |rest: &Offer| rest.times.within(&pack.span).within(&self.asked).micros();
        let most_cells = self.cells_fetched(pack, coarse.0.0) + CELLS_PER_OBJECT;
        let mut best = coarse;
        for (rollup, form) in finer {
            if left(&best.1) > 0
                && form == best.0.1
                && matches!(form, Form::Rollup { .. })
                && self.cells_fetched(pack, rollup) <= most_cells
                && let Some(rest) = self.ragged(pack, rollup, offer)
                && left(&rest) < left(&best.1)
            {
                best = ((rollup, form), rest);
            }
        }
        best
    }

    /// A guess at how many cells of `rollup` are in the pages of the series that the query names.
    fn cells_fetched(&self, source: &Summarised, rollup: Rollup) -> f64 {
        let series = &self.snapshot.definition().options.series;
        let dimensions = &source.manifest.dimensions[..rollup.dimensions];
        let named = (self.wanted_values.iter())
            .filter(|(column, _)| dimensions.iter().any(|it| it == column && series.contains(it)));
        let shares = named.map(|(_, values)| values.values() as f64 / VALUES_PER_SERIES_COLUMN);
        let of_timed = self.timed.map_or(f64::INFINITY, |test| {
            let series = test.times_of_keys().filter(|it| it.touches(&source.span));
            series.count() as f64 * CELLS_OF_A_TIMED_SERIES
        });
        of_timed.min(rollup.part.rows as f64 * shares.fold(1.0, f64::min))
    }

    fn cheapest(
        &self,
        file: &DataFile,
        source: &Summarised,
        rollups: &[Rung],
        offer: &Offer,
    ) -> Ladder {
        let raw_cost = self.raw_rows(file, offer);
        let mut best = Ladder { cost: raw_cost, rungs: Vec::new() };
        for (index, rung @ (rollup, _)) in rollups.iter().enumerate() {
            let cost = OBJECT_COST + rollup.part.rows * CELL_COST;
            if cost < best.cost
                && let Some(rest) = self.ragged(source, *rollup, offer)
                && self.raw_rows(file, &rest) < raw_cost
                && let mut below = self.cheapest(file, source, &rollups[index + 1..], &rest)
                && cost + below.cost < best.cost
            {
                below.rungs.push((rung.clone(), offer.clone(), rest));
                best = Ladder { cost: cost + below.cost, rungs: below.rungs };
            }
        }
        best
    }

    fn raw_rows(&self, file: &DataFile, offer: &Offer) -> u64 {
        skipping::rows_around(self.snapshot.definition(), file, &offer.times.within(&self.asked))
    }

    fn read_cells(
        &mut self,
        unit: &Unit,
        source: &Summarised,
        (rollup, form): &Rung,
        offer: &Offer,
        rest: &Offer,
    ) {
        let dimensions = rollup.blank.others(&source.manifest.dimensions[..rollup.dimensions]);
        let dimensions = Vec::from_iter(dimensions.map(String::as_str)).join(", ");
        let values = match form {
            Form::Histogram(reading) => format!(" with the histogram of {reading}"),
            Form::UncutBins(reading, _) => format!(" with the bins of the histogram of {reading}"),
            Form::WithinCutBins(reading, _) => {
                format!(" near its constants with the histogram of {reading}")
            }
            Form::Extreme(it) => format!(" with the times of the extremes of {}", it.reading),
            Form::Rollup { .. } => String::new(),
        };
        let what =
            format!("rollup by {} [{dimensions}]{values}{}", rollup.granularity, unit.packed());
        let objects = source.scan(rollup.part, &self.wanted_values);
        let cells: u64 = objects.iter().map(|it| it.rows).sum();
        let fetched = self.cells_fetched(source, *rollup) * self.needs.share_fetched(source, form);
        let skipped = cells.saturating_sub(fetched as u64);
        let uses = &self.needs.uses;
        let Reads { files, hints, .. } = self.reads_of(form);
        hints.rows_skipped += skipped;
        if let Some(reading) = form.tallied() {
            let has_none = source.manifest.bands.get(reading).is_some_and(|it| !it.have_nan())
                && (files.is_empty() || hints.without_nan.is_some());
            hints.without_nan = has_none.then(|| reading.clone());
            if let Some((uses, bands)) = uses.get(reading).zip(source.manifest.bands.get(reading)) {
                let spared = 1.0 - uses.share_within_limits(bands) - SHARE_OF_A_ZONE;
                let spared = (cells - skipped) as f64 * spared.max(0.0);
                hints.rows_skipped += if has_none { spared as u64 } else { 0 };
            }
        }
        self.tally.skip(skipped);
        match offer.left_by {
            None => self.tally.whole(what, self.units.files(unit), cells),
            Some(granularity) => {
                self.tally.part(what, self.units.files(unit), cells, granularity, &offer.times)
            }
        }
        for object in objects {
            self.reads_of(form).add(object, offer.times.without(&rest.times));
        }
    }

    fn reads_of(&mut self, form: &Form) -> &mut Reads {
        self.summaries
            .entry(form.clone())
            .or_insert_with(|| Reads::nothing(self.needs.time_field()))
    }

    fn read_rows(&mut self, file: &DataFile, offer: &Offer, why: &str) {
        match offer.left_by {
            _ if offer.times.is_empty() => return,
            None => self.tally.raw(why, 1, file.rows),
            Some(granularity) => {
                self.tally.raw_part(self.raw_rows(file, offer), granularity, &offer.times)
            }
        }
        self.raw.add(file.into(), offer.times.clone());
    }
}

/// The smallest summary of each granularity that has all that is needed, from coarse to fine.
fn rungs(chooser: &Chooser, source: &Summarised) -> Result<Vec<Rung>, String> {
    let mut rungs = chooser.adequate(source)?;
    rungs.sort_by_key(|(rollup, _)| (rollup.granularity, rollup.part.rows));
    // A histogram of days may well be larger than a rollup of hours.
    rungs.dedup_by(|(next, _), (kept, _)| {
        next.part.rows > kept.part.rows || next.granularity == kept.granularity
    });
    rungs.reverse();
    Ok(rungs)
}

impl Reads {
    pub(super) fn nothing(time: &Field) -> Reads {
        Reads {
            files: Vec::new(),
            portions: Portions { time: time.clone(), by_key: BTreeMap::new() },
            hints: Hints::default(),
        }
    }

    pub(super) fn add(&mut self, file: ScanFile, times: Stretches) {
        if !times.is_all_time() {
            self.portions.by_key.insert(file.key.clone(), times);
        }
        self.files.push(file);
    }
}
