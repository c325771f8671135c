//! One task's part of each scan, and the account of what it has read.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use apiary_exec::scan::{Piece, ScanExec, ScanFile, Share, Stretches};
use apiary_planner::optimizer::fusion::in_turn;
use apiary_planner::optimizer::series_order::{MOST_HALO_MICROS, Reach};
use apiary_swarm::jobs::Part;
use datafusion::common::{Result, internal_datafusion_err};
use datafusion::execution::TaskContext;
use datafusion::physical_plan::ExecutionPlan;

use super::deal::Dealt;
use super::halos::Tile;
use super::homes::Unit;
use super::mark::Sharing;
use super::proof::{self, Checksum, Coverage, ScanAuditor};
use super::sizes::TaskBudget;
use super::tiles::{Files, Group, Tiling};
use super::{Plan, StagedPlan};

pub(super) struct OwnScans<'a> {
    plan: &'a StagedPlan,
    /// The stage, and which of its tasks this is.
    place: (usize, usize),
    /// If only a part of the task is to be done.
    part: Option<Part>,
    /// That of the scans that are shared by time, and which of its tiles are this task's.
    tiling: Option<(Tiling, Vec<bool>)>,
    /// If those scans are to be kept to one tile just now.
    pub tile: Option<Tile>,
    /// How much earlier and later time the windows above them need just now.
    pub margins: [i64; 2],
    /// If they are to be kept to one group of tiles just now.
    pub group: Option<Group>,
    /// The series and the times that each of those scans has been given, by its number and in order.
    pub read: Vec<(usize, (Share, Stretches))>,
    /// The files that it reads beside copies, and that have none. They are new, so no card holds them.
    pub fresh_files: BTreeSet<ScanFile>,
    /// Each of those scans with only the files that this task may need, and the checksum of all its files.
    narrowed: BTreeMap<usize, (ScanExec, Checksum)>,
    witnesses: Vec<(usize, Arc<ScanAuditor>, Checksum)>,
    ruled_out: Coverage,
}

impl<'a> OwnScans<'a> {
    /// For whoever reads all of every scan.
    pub(super) fn whole(plan: &'a StagedPlan) -> Self {
        let (place, part, tiling, tile, margins, group, read, narrowed, witnesses, ruled_out) =
            Default::default();
        OwnScans {
            plan,
            place,
            part,
            tiling,
            tile,
            margins,
            group,
            read,
            fresh_files: BTreeSet::new(),
            narrowed,
            witnesses,
            ruled_out,
        }
    }

    pub(super) fn new(
        plan: &'a StagedPlan,
        place: (usize, usize),
        part: Option<Part>,
        tiling: Option<Tiling>,
    ) -> Result<Self> {
        let scans = OwnScans { place, part, ..OwnScans::whole(plan) };
        let own = tiling.as_ref().map(|tiling| scans.own(Dealt::Tiling, &tiling.units));
        Ok(OwnScans { tiling: tiling.zip(own.transpose()?), ..scans })
    }

    fn own(&self, dealt: Dealt, units: &[Unit]) -> Result<Vec<bool>> {
        let ((stage, index), part) = (self.place, self.part.map(|it| it.node));
        self.plan.stages[stage].units_of((dealt, units.len()), (index, part), &self.plan.sizes)
    }

    /// Whether it is to count what the task reads once, however many parts and groups of tiles it has.
    pub(super) fn is_first(&self) -> bool {
        self.part.is_none_or(|it| it.number == 0)
            && self.tile.is_none_or(|it| it.is_first)
            && self.group.as_ref().is_none_or(|it| it.is_first)
    }

    fn tiling(&self) -> Result<&(Tiling, Vec<bool>)> {
        self.tiling.as_ref().ok_or_else(|| internal_datafusion_err!("a stage has lost its tiles"))
    }

    /// At least one, for windows whose halos are so wide in all.
    pub(super) fn tiles(&self, halo_micros: i64) -> Result<Vec<Tile>> {
        self.tiling().map(|(tiling, own)| Tile::all(tiling, own, halo_micros))
    }

    /// This task's tiles, in groups that have not much over `most_rows` if the files allow.
    pub(super) fn groups(&self, most_rows: u64) -> Result<Vec<Group>> {
        let (tiling, own) = self.tiling()?;
        Ok(match (&self.group, self.tile) {
            (Some(group), _) => vec![group.clone()],
            (None, None) => tiling.groups(own, most_rows),
            (None, Some(tile)) => {
                let is_it = (0..own.len()).map(|unit| tile.unit == Some(unit));
                tiling.groups(&Vec::from_iter(is_it), most_rows)
            }
        })
    }

    /// The part of `scan` that falls to `task_budget`, as the `sharing` has it. It counts `share` times.
    pub(super) fn part(
        &mut self,
        (number, scan): (usize, &ScanExec),
        sharing: Sharing,
        TaskBudget { index, of }: TaskBudget,
        share: Checksum,
    ) -> Result<Plan> {
        let (id, sizes) = (self.plan.id, &self.plan.sizes);
        let name = |column: usize| scan.columns().field(column).name();
        Ok(match sharing {
            Sharing::None => self.audited((number, scan), None, share),
            Sharing::ByFiles => {
                let files = Files::new(scan, sizes);
                let own = self.own(Dealt::Files(number), &files.units)?;
                self.audited((number, scan), Some(files.part(&own)), share)
            }
            Sharing::BySeries { column } => {
                let own = match column {
                    Some(column) => scan.for_share(name(column), Share::nth(index, of)),
                    None => scan.for_share_of_series(index, of),
                };
                self.audited((number, &own), None, share * proof::share(index..index + 1, of))
            }
            Sharing::ByTime { by_series, reach, shift_micros } => {
                let (mut scans, margins) = (Vec::new(), at_least(reach, self.margins));
                for group in self.groups(u64::MAX)? {
                    let (narrowed, all_files) =
                        self.narrowed((number, scan), reach, shift_micros)?;
                    let (times, mut series) =
                        (before_a_shift(&widened(&group.times, margins), shift_micros), Share::ALL);
                    let mut own = narrowed.within(&times);
                    if let Some(column) =
                        scan.shared_by().filter(|_| by_series && group.series != series)
                    {
                        (own, series) = (own.for_share(column, group.series), group.series);
                    }
                    let ruled_out = all_files - proof::of_files(id, own.files());
                    self.read.push((number, (series, times)));
                    self.ruled_out.add(number, ruled_out * share * group.part);
                    scans.push(self.audited((number, &own), None, share * group.part));
                }
                if scan.goes_backwards() {
                    scans.reverse();
                }
                in_turn(scans)
            }
        })
    }

    fn narrowed(
        &mut self,
        (number, scan): (usize, &ScanExec),
        reach: Reach,
        shift_micros: i64,
    ) -> Result<&(ScanExec, Checksum)> {
        if !self.narrowed.contains_key(&number) {
            let (tiling, own) = self.tiling()?;
            let groups = tiling.groups(own, u64::MAX);
            let times = groups.iter().flat_map(|group| group.times.ranges()).cloned().collect();
            let halos = [self.tile.map_or(0, |_| MOST_HALO_MICROS); 2];
            let narrowed = scan
                .within(&before_a_shift(&widened(&times, at_least(reach, halos)), shift_micros));
            self.narrowed.insert(number, (narrowed, proof::of_files(self.plan.id, scan.files())));
        }
        Ok(&self.narrowed[&number])
    }

    /// These `pieces` of `scan`, or else all of it. What it reads counts `share` times.
    fn audited(
        &mut self,
        (number, scan): (usize, &ScanExec),
        pieces: Option<Vec<Piece>>,
        share: Checksum,
    ) -> Plan {
        let pieces = pieces.unwrap_or_else(|| scan.files().iter().map(Piece::whole).collect());
        if self.plan.stages.get(self.place.0).is_some_and(|it| it.has_parts) {
            let files = pieces.iter().map(|it| &it.file).filter(|it| it.copy.is_none());
            self.fresh_files.extend(files.cloned());
        }
        let partitions = scan.properties().partitioning.partition_count();
        let witness = ScanAuditor::new(self.plan.id, pieces.clone(), partitions);
        self.witnesses.push((number, Arc::clone(&witness), share));
        Arc::new(scan.with_pieces(pieces, partitions).audited_by(witness))
    }

    /// What the task's scans have covered, now that it has run.
    pub(super) async fn coverage(self, context: &TaskContext) -> Result<Coverage> {
        let mut coverage = self.ruled_out;
        for (number, witness, share) in &self.witnesses {
            coverage.add(*number, witness.checksum(context).await? * share);
        }
        Ok(coverage)
    }
}

fn at_least(reach: Reach, [before, after]: [i64; 2]) -> [i64; 2] {
    [reach.before_micros.max(before), reach.after_micros.max(after)]
}

/// The times that are among `times` once so many `micros` are added. The two ends of time stay where they are.
fn before_a_shift(times: &Stretches, micros: i64) -> Stretches {
    let back = |time: i64| {
        if [i64::MIN, i64::MAX].contains(&time) { time } else { time.saturating_sub(micros) }
    };
    times.ranges().iter().map(|it| back(it.start)..back(it.end)).collect()
}

pub(super) fn widened(times: &Stretches, [before, after]: [i64; 2]) -> Stretches {
    let ranges = times.ranges().iter();
    ranges.map(|it| it.start.saturating_sub(before)..it.end.saturating_add(after)).collect()
}
