//! Replacing the marks of a stage by the inputs of one task.

use std::collections::BTreeMap;
use std::num::Wrapping;
use std::ops::Range;
use std::sync::Arc;

use apiary_bucket::Bucket;
use apiary_dialect::subqueries::MaterializeExec;
use apiary_exec::scan::{ScanExec, Share, Stretches};
use apiary_planner::optimizer::fusion::in_turn;
use apiary_planner::optimizer::series_order::reach_of;
use datafusion::common::{Result, internal_datafusion_err};
use datafusion::execution::TaskContext;
use datafusion::physical_plan::repartition::RepartitionExec;
use datafusion::physical_plan::stream::EmptyRecordBatchStream;
use datafusion::physical_plan::{
    ExecutionPlanProperties, Partitioning, replace_children_if_necessary as with_children,
};

use super::by_time;
use super::cut::stage_inputs;
use super::exchange::Reader;
use super::fork::Fork;
use super::halos;
use super::input::InputExec;
use super::islands::OPEN_GROUPS;
use super::mark::{Mark, Route, Sharing};
use super::output::{Kind, rows_of};
use super::own_scans::{OwnScans, widened};
use super::proof::{self, Checksum, Coverage, Proven};
use super::sizes::TaskBudget;
use super::{Plan, Relay, StagedPlan};

const ALL_BUCKETS: Range<usize> = 0..usize::MAX;

/// Replaces marks by the inputs of one task, and keeps account of what those cover.
pub(super) struct Binder<'a> {
    plan: &'a StagedPlan,
    /// A stage that is not among these runs in this task too.
    inputs: BTreeMap<usize, Proven>,
    bucket: &'a Bucket,
    taken_over: Coverage,
    pub scans: OwnScans<'a>,
    /// Those whose parcels are wanted just now. With none, all are.
    tiles: Vec<(Share, Stretches)>,
    /// The rows that are read twice and worked out here, by their number.
    held: BTreeMap<usize, Plan>,
    /// The operators that have boundaries, by the number of their set. A window is there once for each tile.
    pub forks: BTreeMap<usize, Vec<Fork>>,
}

impl<'a> Binder<'a> {
    pub(super) fn new(
        plan: &'a StagedPlan,
        inputs: BTreeMap<usize, Proven>,
        bucket: &'a Bucket,
    ) -> Self {
        Self {
            plan,
            inputs,
            bucket,
            taken_over: Coverage::default(),
            scans: OwnScans::whole(plan),
            tiles: Vec::new(),
            held: BTreeMap::new(),
            forks: BTreeMap::new(),
        }
    }

    /// The part of `operator` that falls to `task_budget`. What it reads counts `share` times.
    pub(super) fn bind(
        &mut self,
        operator: &Plan,
        task_budget: TaskBudget,
        share: Checksum,
    ) -> Result<Plan> {
        let Some((mark, input)) = Mark::of(operator) else {
            return self.bind_inputs(operator, task_budget, share);
        };
        let partitions = operator.output_partitioning().partition_count();
        match mark {
            // These rows are read again for each part and each group of tiles, and count once.
            Mark::Everywhere | Mark::Parcels { .. } if !self.scans.is_first() => {
                self.bind(input, TaskBudget::ONLY, Wrapping(0))
            }
            Mark::Everywhere | Mark::Parcels { .. } => {
                let own = proof::share(task_budget.index..task_budget.index + 1, task_budget.of);
                self.bind(input, TaskBudget::ONLY, share * own)
            }
            Mark::Once if task_budget.index == 0 && self.scans.is_first() => {
                self.bind(input, TaskBudget::ONLY, share)
            }
            Mark::Once => {
                let schema = operator.schema();
                Ok(InputExec::like(operator, partitions, move |_, _| {
                    Ok(Box::pin(EmptyRecordBatchStream::new(Arc::clone(&schema))))
                }))
            }
            Mark::Scan { number, sharing } => {
                let scan = (input.downcast_ref::<ScanExec>())
                    .ok_or_else(|| internal_datafusion_err!("a mark has lost its scan"))?;
                let sharing = if task_budget == TaskBudget::ONLY { Sharing::None } else { sharing };
                self.scans.part((number, scan), sharing, task_budget, share)
            }
            Mark::AllButBoundaries { .. } | Mark::AllButMargins { .. } | Mark::InTurn { .. }
                if task_budget == TaskBudget::ONLY =>
            {
                self.bind(input, task_budget, share)
            }
            Mark::Held { .. }
                if stage_inputs(input).iter().all(|it| self.inputs.contains_key(it)) =>
            {
                self.bind(input, task_budget, share)
            }
            // The node that answers has taken the stage over, and must run it only once.
            Mark::Held { number } => {
                if !self.held.contains_key(&number) {
                    let rows = self.bind(input, task_budget, share)?;
                    self.held.insert(number, MaterializeExec::named("stage", rows, 1));
                }
                let held = Arc::clone(&self.held[&number]);
                let dealt = Partitioning::RoundRobinBatch(partitions);
                Ok(Arc::new(RepartitionExec::try_new(held, dealt)?))
            }
            Mark::Islands => self.bind(input, task_budget, share),
            Mark::AllButMargins { time } => {
                let (passed, reach) = (self.scans.margins, reach_of(input));
                let own = reach.map_or([0; 2], |it| [it.before_micros, it.after_micros]);
                self.scans.margins = [0, 1].map(|end| passed[end].saturating_add(own[end]));
                let groups = self.bind_by_groups(input, u64::MAX, task_budget, share)?.into_iter();
                self.scans.margins = passed;
                let own = |(times, rows)| by_time::only_at(widened(&times, passed), time, rows);
                Ok(in_turn(groups.map(own).collect::<Result<_>>()?))
            }
            Mark::InTurn { most_rows } => {
                // Each part of a tile would be given the halo of its own.
                let most_rows = if self.scans.tile.is_some() { u64::MAX } else { most_rows };
                let groups = self.bind_by_groups(input, most_rows, task_budget, share)?;
                Ok(in_turn(groups.into_iter().map(|(_, rows)| rows).collect()))
            }
            Mark::AllButBoundaries { set: OPEN_GROUPS, .. } => {
                let rows = self.bind(input.children()[0], task_budget, share)?;
                let (fork, finished) = Fork::of_open_groups(input, rows)?;
                self.forks.entry(OPEN_GROUPS).or_default().push(fork);
                Ok(finished)
            }
            Mark::AllButBoundaries { set, .. } if let Some(tile) = self.scans.tile => {
                let (passed, stretch) =
                    (self.scans.margins, tile.stretch(input, self.scans.margins));
                self.scans.margins = stretch.seams.map(|it| it.map_or(0, |it| it.halo_micros));
                let rows = self.bind(input.children()[0], task_budget, share)?;
                self.scans.margins = passed;
                let (fork, finished) =
                    Fork::of_window((input, set), rows, (stretch, tile.stretch))?;
                self.forks.entry(set).or_default().push(fork);
                Ok(finished)
            }
            Mark::AllButBoundaries { .. } => {
                let mut tiles = Vec::new();
                for tile in self.scans.tiles(halos::widest_micros(operator))? {
                    self.scans.tile = Some(tile);
                    tiles.push(self.bind(operator, task_budget, share)?);
                }
                self.scans.tile = None;
                Ok(in_turn(tiles))
            }
            Mark::Boundaries { stage, set } => {
                // The node that answers may not have waited for the relays.
                let relayed = self.plan.stages[stage].relay.map(|relay| relay.stage);
                let Proven(outputs) = (self.inputs.get(&stage))
                    .or_else(|| self.inputs.get(&relayed?))
                    .ok_or_else(|| internal_datafusion_err!("stage {stage} has not run"))?;
                let reader = Reader::new(self.bucket, operator.schema(), &self.plan.sizes)?;
                let rows = rows_of(outputs, Kind::Boundaries(set));
                let reader = reader.of_buckets(rows, &[self.buckets_of(task_budget)], partitions);
                let execute = move |partition, context: &_| reader.execute(partition, context);
                Ok(InputExec::like(operator, partitions, execute))
            }
            Mark::Exchange { stage, route } => {
                let Some(Proven(outputs)) = self.inputs.get(&stage) else {
                    return self.bind(input, task_budget, share);
                };
                let sizes = &self.plan.sizes;
                let (buckets, share) = match route {
                    Route::Shuffle => {
                        let own = self.buckets_of(task_budget);
                        (vec![own.clone()], share * proof::share(own, sizes.shuffle_buckets()))
                    }
                    // Leaving out rows that nothing can match is the join's own decision.
                    Route::Parcels(parcels) if !self.tiles.is_empty() => {
                        (parcels.for_tiles(self.tiles.iter()), share)
                    }
                    _ => (Vec::from([ALL_BUCKETS]), share),
                };
                outputs.iter().for_each(|it| self.taken_over.add_share(&it.coverage, share));
                let reader = Reader::new(self.bucket, operator.schema(), sizes)?;
                let rows = rows_of(outputs, Kind::Main);
                let reader = match route {
                    Route::Runs => reader.of_runs(rows),
                    _ => reader.of_buckets(rows, &buckets, partitions),
                };
                let partitions = reader.partitions();
                let execute = move |partition, context: &_| reader.execute(partition, context);
                Ok(InputExec::like(operator, partitions, execute))
            }
        }
    }

    /// `operator` over its inputs. The small side of a join comes last if it is sent in parcels, when it is known which
    /// tiles the large side has.
    fn bind_inputs(
        &mut self,
        operator: &Plan,
        task_budget: TaskBudget,
        share: Checksum,
    ) -> Result<Plan> {
        let (mut inputs, before) =
            (Vec::from_iter(operator.children().into_iter().cloned()), self.scans.read.len());
        let mut parcels = None;
        for input in &mut inputs {
            match Mark::of(input) {
                Some((Mark::Parcels { scan, .. }, _)) => parcels = Some((input, scan)),
                _ => *input = self.bind(input, task_budget, share)?,
            }
        }
        if let Some((input, scan)) = parcels {
            let tiles = self.scans.read[before..].iter().filter(|(number, _)| *number == scan);
            self.tiles = tiles.map(|(_, tile)| tile.clone()).collect();
            *input = self.bind(input, task_budget, share)?;
            self.tiles.clear();
            // The copies of a join would share the small side of whichever ran first.
            return with_children(Arc::clone(operator), inputs)?.reset_state();
        }
        with_children(Arc::clone(operator), inputs)
    }

    /// `operator` for each group of this task's tiles, with the times of that group. They are in the order in which
    /// its scan goes through time, which an operator above may rely on.
    fn bind_by_groups(
        &mut self,
        operator: &Plan,
        most_rows: u64,
        task_budget: TaskBudget,
        share: Checksum,
    ) -> Result<Vec<(Stretches, Plan)>> {
        let (groups, outer, mut plans) =
            (self.scans.groups(most_rows)?, self.scans.group.take(), Vec::new());
        for group in groups {
            let times = self.scans.group.insert(group).times.clone();
            plans.push((times, self.bind(operator, task_budget, share)?));
        }
        self.scans.group = outer;
        let mut last_inputs = std::iter::successors(Some(operator), |it| it.children().pop());
        if last_inputs.find_map(|it| it.downcast_ref()).is_some_and(ScanExec::goes_backwards) {
            plans.reverse();
        }
        Ok(plans)
    }

    /// The buckets of `task_budget`, the same for all of its shuffles. Dealing them by size keeps a busy
    /// key from sharing its task with many others.
    fn buckets_of(&self, task_budget: TaskBudget) -> Range<usize> {
        let mut weights = vec![0; self.plan.sizes.shuffle_buckets()];
        let rows = self.inputs.values().flat_map(|it| &it.0).flat_map(|output| &output.rows);
        for object in rows.filter(|it| it.is_shuffled()).flat_map(|rows| &rows.objects) {
            weights.iter_mut().zip(&object.bucket_bytes).for_each(|(sum, bytes)| *sum += bytes);
        }
        task_budget.take(&weights)
    }

    /// The same for all tasks of a stage that read the same attempts. No two relays read the same
    /// output, so they pass on what their own inputs were made from.
    pub(super) fn hash_of_inputs(&self, relay: Option<Relay>) -> u64 {
        let mut hash = 0;
        for (&stage, Proven(outputs)) in &self.inputs {
            if relay.is_some_and(|relay| relay.stage == stage) {
                hash ^= outputs.first().map_or(0, |output| output.made_from);
            } else {
                outputs.iter().for_each(|it| hash = proof::hash(hash, it.prefix.as_bytes()));
            }
        }
        hash
    }

    /// What the task has covered, now that it has run.
    pub(super) async fn coverage(mut self, context: &TaskContext) -> Result<Coverage> {
        self.taken_over.add_share(&self.scans.coverage(context).await?, Wrapping(1));
        Ok(self.taken_over)
    }
}
