//! Covering each file with summaries where that is exact, and with its raw rows where it is not.
//!
//! Time is handed down a ladder. A rollup takes the [clean](super::probe) buckets of the time that
//! it is offered, and offers the ragged ones to the next rung: from a pack to its members, from a
//! coarse rollup to a finer one, and at last to the raw rows. Each instant of each file is taken by
//! exactly one rung, so each row is counted exactly once. Costs only choose among ladders.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

use apiary_table::{DataFile, Snapshot};
use arrow::datatypes::Field;
use datafusion::common::Result;

use super::lineage::Trace;
use super::needs::Needs;
use super::probe::Prober;
use super::report::Tally;
use super::{Planner, Report};
use crate::scan::{Portions, ScanFile, Stretches, skipping};
use crate::summary::packs::{Member, Pack};
use crate::summary::{Grain, Rollup, Summarised};

/// Costs are in raw rows. Merging a cell is worth a few, and one more object many.
const CELL_COST: u64 = 2;
const OBJECT_COST: u64 = 5_000;
/// A pack's rollup with more ragged buckets than the ends of a range and a change of the clocks
/// account for is the wrong one.
const MOST_RAGGED_IN_A_PACK: u64 = 4;
/// A large pack is read only for at least one part in this many of its span.
const LEAST_PART_OF_A_PACK: u64 = 4;

/// Which summaries and files are read.
pub(super) struct Cover {
    pub(super) summaries: Reads,
    pub(super) raw: Reads,
    pub(super) report: Report,
}

pub(super) struct Reads {
    pub(super) files: Vec<ScanFile>,
    pub(super) portions: Portions,
}

/// A file that the query would read, or a pack that holds and has some.
enum Unit<'a> {
    File(&'a DataFile),
    Pack(Summarised<'a>, Vec<Unit<'a>>),
}

/// The time that a rung is offered.
#[derive(Clone)]
struct Offer {
    times: Stretches,
    /// They are ragged buckets of this grain, unless they are all time.
    left_by: Option<Grain>,
}

/// A way to cover what one file is offered.
struct Ladder {
    cost: u64,
    /// From the finest to the coarsest, each with what it is offered and what it leaves.
    rungs: Vec<(Rollup, Offer, Offer)>,
}

pub(super) struct Coverer<'a> {
    snapshot: &'a Snapshot,
    needs: &'a Needs<'a>,
    prober: Prober,
    /// The range that the query's filters allow. It bears only on costs.
    asked: Range<i64>,
    summaries: Reads,
    raw: Reads,
    tally: Tally,
}

impl<'a> Coverer<'a> {
    /// Covers the files of `trace` with rollups that have the states of `measures`.
    pub(super) fn with_rollups(
        planner: &'a Planner,
        trace: &'a Trace,
        needs: &'a Needs,
        measures: &BTreeSet<&str>,
    ) -> Result<Cover> {
        let everything = Offer { times: Stretches::ALL_TIME.into(), left_by: None };
        Coverer::cover(planner, trace, needs, |this, unit| {
            this.roll_up(unit, measures, &everything)
        })
    }

    /// Covers the files of `trace` with their latest rows.
    pub(super) fn with_latest(
        planner: &'a Planner,
        trace: &'a Trace,
        needs: &'a Needs,
    ) -> Result<Cover> {
        Coverer::cover(planner, trace, needs, Coverer::take_latest)
    }

    fn cover(
        planner: &'a Planner,
        trace: &'a Trace,
        needs: &'a Needs,
        cover_unit: impl Fn(&mut Self, &Unit<'a>),
    ) -> Result<Cover> {
        let (snapshot, files) = (&trace.table.snapshot, trace.files(planner.session)?);
        let mut this = Coverer {
            snapshot,
            needs,
            prober: Prober::new(planner.session, needs)?,
            asked: needs.range_allowed_by(&trace.filters),
            summaries: Reads::nothing(needs.time_field()),
            raw: Reads::nothing(needs.time_field()),
            tally: Tally::of(&files),
        };
        let mut loose = files.iter().map(|&file| (file.key.as_str(), file)).collect();
        let packs = planner.packs.get(snapshot.name()).into_iter().flat_map(|index| &index.0);
        let mut units: Vec<_> = packs.flat_map(|pack| this.arrange(pack, &mut loose)).collect();
        units.extend(loose.into_values().map(Unit::File));
        units.iter().for_each(|unit| cover_unit(&mut this, unit));
        let Coverer { summaries, raw, tally, .. } = this;
        Ok(Cover { summaries, raw, report: tally.report(snapshot.name()) })
    }

    /// Takes the files of `pack` out of `loose`. Any others of its files have no row that passes the
    /// query's filters, so it does no harm that their cells are read.
    fn arrange(&self, pack: &'a Pack, loose: &mut BTreeMap<&str, &'a DataFile>) -> Vec<Unit<'a>> {
        let members = pack.members.iter().flat_map(|member| match member {
            Member::File(key) => Vec::from_iter(loose.remove(key.as_str()).map(Unit::File)),
            Member::Pack(pack) => self.arrange(pack, loose),
        });
        let members: Vec<_> = members.collect();
        match Summarised::pack(pack, self.snapshot.definition()) {
            Some(summarised) if !members.is_empty() && pack.holds_for(self.snapshot) => {
                vec![Unit::Pack(summarised, members)]
            }
            _ => members,
        }
    }

    fn take_latest(&mut self, unit: &Unit) {
        let latest_of = |source: &Summarised| -> Result<ScanFile, String> {
            self.check_columns(source)?;
            let latest = source.manifest.latest.ok_or("its latest rows were not kept")?;
            let is_clean = self.prober.is_clean(&source.span);
            is_clean.then(|| source.scan(latest)).ok_or("the query divides its span of time".into())
        };
        let latest = match unit {
            Unit::File(file) => {
                Summarised::file(file, self.snapshot.definition()).and_then(|it| latest_of(&it))
            }
            Unit::Pack(pack, _) => latest_of(pack),
        };
        match (latest, unit) {
            (Ok(latest), _) => {
                self.tally.whole(
                    format!("latest rows{}", unit.packed()),
                    unit.files(),
                    latest.rows,
                );
                self.summaries.files.push(latest);
            }
            (Err(why), Unit::File(file)) => {
                self.tally.raw(&why, file.rows);
                self.raw.files.push(ScanFile::from(*file));
            }
            (Err(_), Unit::Pack(_, members)) => members.iter().for_each(|it| self.take_latest(it)),
        }
    }

    fn roll_up(&mut self, unit: &Unit, measures: &BTreeSet<&str>, offer: &Offer) {
        match unit {
            Unit::Pack(pack, _) if offer.times.within(&pack.span).is_empty() => {}
            Unit::Pack(pack, members) => {
                let rollups = self.rollups(pack, measures).unwrap_or_default();
                let rung = rollups.into_iter().find_map(|rollup| {
                    let rest = self.ragged(pack, rollup, offer)?;
                    self.suits(pack, rollup, unit.files(), offer, &rest).then_some((rollup, rest))
                });
                if let Some((rollup, rest)) = &rung {
                    self.read_cells(unit, pack, *rollup, offer, rest);
                }
                let rest = rung.as_ref().map_or(offer, |(_, rest)| rest);
                members.iter().for_each(|member| self.roll_up(member, measures, rest));
            }
            Unit::File(file) => match Summarised::file(file, self.snapshot.definition()) {
                Err(why) => self.read_rows(file, offer, &why),
                Ok(source) if offer.times.within(&source.span).is_empty() => {}
                Ok(source) => {
                    let (rollups, why) = match self.rollups(&source, measures) {
                        Ok(rollups) => (rollups, "it has no rollup fine enough".to_owned()),
                        Err(why) => (Vec::new(), why),
                    };
                    let Ladder { rungs, .. } = self.cheapest(file, &source, &rollups, offer);
                    for (rollup, offer, rest) in rungs.iter().rev() {
                        self.read_cells(unit, &source, *rollup, offer, rest);
                    }
                    self.read_rows(file, rungs.first().map_or(offer, |(.., rest)| rest), &why);
                }
            },
        }
    }

    fn check_columns(&self, source: &Summarised) -> Result<(), String> {
        source.manifest.width_for(&self.needs.dimensions)?;
        let lacking = self.needs.complete.iter().find(|it| !source.is_complete(self.snapshot, it));
        lacking.map_or(Ok(()), |column| Err(format!("{column} is NULL in some rows")))
    }

    /// The smallest rollup of each grain that has all that is needed, from coarse to fine.
    fn rollups(
        &self,
        source: &Summarised,
        measures: &BTreeSet<&str>,
    ) -> Result<Vec<Rollup>, String> {
        let manifest = &source.manifest;
        self.check_columns(source)?;
        if let Some(column) = manifest.unmeasured.iter().find(|it| measures.contains(it.as_str())) {
            return Err(format!("{column} was part of the series"));
        }
        let mut rollups: Vec<_> = manifest.rollups_with(&self.needs.dimensions).collect();
        rollups.sort_by_key(|rollup| (std::cmp::Reverse(rollup.grain), rollup.part.rows));
        rollups.dedup_by_key(|rollup| rollup.grain);
        Ok(rollups)
    }

    /// What `rollup` would leave of `offer`. Its buckets must not straddle the offer's edges.
    fn ragged(&self, source: &Summarised, rollup: Rollup, offer: &Offer) -> Option<Offer> {
        if offer.left_by.is_some_and(|coarser| rollup.grain >= coarser) {
            return None;
        }
        // On the beat, a cell's rows all have the cell's own time, and nothing can tell them apart.
        let times = match source.manifest.beat >= Some(rollup.grain) {
            true => Stretches::default(),
            false => self.prober.ragged(rollup.grain, &offer.times.within(&source.span))?,
        };
        Some(Offer { times, left_by: Some(rollup.grain) })
    }

    /// Whether to read a pack's `rollup`, rather than a summary of each of that many `files`.
    fn suits(
        &self,
        pack: &Summarised,
        rollup: Rollup,
        files: usize,
        offer: &Offer,
        rest: &Offer,
    ) -> bool {
        let taken =
            offer.times.without(&rest.times).within(&pack.span).within(&self.asked).micros();
        let is_small = rollup.part.rows * CELL_COST <= files as u64 * OBJECT_COST;
        rest.times.micros() <= MOST_RAGGED_IN_A_PACK * rollup.grain.micros() as u64
            && taken > rest.times.within(&pack.span).within(&self.asked).micros()
            && (is_small || taken * LEAST_PART_OF_A_PACK >= pack.span.end.abs_diff(pack.span.start))
    }

    fn cheapest(
        &self,
        file: &DataFile,
        source: &Summarised,
        rollups: &[Rollup],
        offer: &Offer,
    ) -> Ladder {
        let raw_cost = self.raw_rows(file, offer);
        let mut best = Ladder { cost: raw_cost, rungs: Vec::new() };
        for (index, &rollup) in rollups.iter().enumerate() {
            let cost = OBJECT_COST + rollup.part.rows * CELL_COST;
            if cost < best.cost
                && let Some(rest) = self.ragged(source, rollup, offer)
                && self.raw_rows(file, &rest) < raw_cost
                && let mut below = self.cheapest(file, source, &rollups[index + 1..], &rest)
                && cost + below.cost < best.cost
            {
                below.rungs.push((rollup, offer.clone(), rest));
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
        rollup: Rollup,
        offer: &Offer,
        rest: &Offer,
    ) {
        let dimensions = source.manifest.dimensions[..rollup.dimensions].join(", ");
        let what = format!("rollup by {} [{dimensions}]{}", rollup.grain, unit.packed());
        match offer.left_by {
            None => self.tally.whole(what, unit.files(), rollup.part.rows),
            Some(grain) => {
                self.tally.part(what, unit.files(), rollup.part.rows, grain, &offer.times)
            }
        }
        self.summaries.add(source.scan(rollup.part), offer.times.without(&rest.times));
    }

    fn read_rows(&mut self, file: &DataFile, offer: &Offer, why: &str) {
        let rows = self.raw_rows(file, offer);
        match offer.left_by {
            _ if offer.times.is_empty() => return,
            None => self.tally.raw(why, file.rows),
            Some(grain) => self.tally.part("raw".into(), 1, rows, grain, &offer.times),
        }
        self.raw.add(file.into(), offer.times.clone());
    }
}

impl Reads {
    pub(super) fn nothing(time: &Field) -> Reads {
        Reads {
            files: Vec::new(),
            portions: Portions { time: time.clone(), by_key: BTreeMap::new() },
        }
    }

    pub(super) fn add(&mut self, file: ScanFile, times: Stretches) {
        if !times.is_all_time() {
            self.portions.by_key.insert(file.key.clone(), times);
        }
        self.files.push(file);
    }
}

impl Unit<'_> {
    fn files(&self) -> usize {
        match self {
            Unit::File(_) => 1,
            Unit::Pack(_, members) => members.iter().map(Unit::files).sum(),
        }
    }

    fn packed(&self) -> &'static str {
        if matches!(self, Unit::Pack(..)) { ", packed" } else { "" }
    }
}
