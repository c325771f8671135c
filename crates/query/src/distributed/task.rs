//! Running one task, or the answer: marks become real inputs, and DataFusion does the rest.

use std::collections::BTreeMap;
use std::num::Wrapping;
use std::ops::Range;
use std::sync::Arc;

use apiary_bucket::Bucket;
use apiary_dialect::limits::weighing_wide_rows;
use apiary_exec::scan::{self, ScanExec, Stretches};
use apiary_planner::optimizer::fusion;
use bytes::Bytes;
use datafusion::common::{Result, internal_datafusion_err};
use datafusion::execution::{SendableRecordBatchStream, TaskContext};
use datafusion::physical_expr::PhysicalExpr;
use datafusion::physical_plan::repartition::RepartitionExec;
use datafusion::physical_plan::scalar_subquery::ScalarSubqueryExec;
use datafusion::physical_plan::stream::{EmptyRecordBatchStream, RecordBatchStreamAdapter};
use datafusion::physical_plan::union::UnionExec;
use datafusion::physical_plan::{
    ExecutionPlanProperties, Partitioning, execute_stream,
    replace_children_if_necessary as with_children,
};
use futures::{TryStreamExt, stream};

use super::by_time::{self, Fork};
use super::exchange::{Reader, Writer};
use super::in_turn::in_turn;
use super::input::InputExec;
use super::mark::{Mark, Route, Sharing};
use super::output::Output;
use super::own_scans::OwnScans;
use super::proof::{self, Checksum, Coverage, Proven};
use super::shared_scans::SharedScans;
use super::sizes::TaskBudget;
use super::{Joins, Outputs, Plan, Relay, Stage, StagedPlan};

/// One attempt at a task.
#[derive(Clone, Debug)]
pub struct Task {
    /// The stage that it belongs to.
    pub stage: usize,
    /// Its number within the stage.
    pub index: usize,
    /// The folder of the bucket that its rows are written to. No other attempt may use it.
    pub output_prefix: String,
    /// How it joins. That makes no difference to its rows.
    pub joins: Joins,
}

impl StagedPlan {
    /// Runs `task` within the memory pool of `context` and returns its descriptor. `outputs` must
    /// hold the winners of the stage's inputs. Dropping the future stops it.
    pub async fn run_task(
        &self,
        task: Task,
        outputs: &Outputs,
        bucket: &Bucket,
        context: Arc<TaskContext>,
    ) -> Result<Bytes> {
        let Task { stage, index, output_prefix, joins } = task;
        let (tree, context, loan) = self.borrow(&context).await?;
        let path = path_to_stage(&tree, stage)
            .ok_or_else(|| internal_datafusion_err!("the plan has no stage {stage}"))?;
        let Stage { inputs, homes, relay, .. } = &self.stages[stage];
        let prove = |input| match relay.filter(|relay| relay.stage == input) {
            Some(relay) => self.prove_part(input, outputs, |of| relay.tasks_of(index, of)),
            None => self.prove(input, outputs),
        };
        let inputs = inputs.iter().map(|&input| Ok((input, prove(input)?)));
        let (route, top) = match Mark::of(path[0]) {
            Some((Mark::Exchange { route, .. }, top)) => (route, top),
            _ => unreachable!("the path starts at an exchange"),
        };
        let scans = OwnScans::new(self, (homes, index), SharedScans::of(top).tiling(&self.sizes));
        let mut binder =
            Binder { scans, ..Binder::new(self, inputs.collect::<Result<_>>()?, bucket) };
        let mut output = Output {
            plan: self.id,
            stage,
            task_budget: TaskBudget { index, of: self.tasks_needed(stage, outputs) },
            made_from: binder.hash_of_inputs(*relay),
            coverage: Coverage::default(),
            raw_bytes: 0,
            fetched_bytes: 0,
            prefix: output_prefix,
            objects: Vec::new(),
            boundaries: Vec::new(),
        };
        if output.is_surplus() {
            loan.give_back();
            return Ok(output.encode());
        }

        let mut plan = binder.bind(top, output.task_budget, Wrapping(1))?;
        // The stage may refer to the scalar subqueries of any operator that it feeds. Their rows
        // are not in this output, so it takes no share of their checksums.
        for [below, above] in path.array_windows() {
            let children = above.children();
            if above.is::<ScalarSubqueryExec>() && Arc::ptr_eq(children[0], below) {
                let mut inputs = vec![plan];
                for subquery in &children[1..] {
                    inputs.push(binder.bind(subquery, TaskBudget::ONLY, Wrapping(0))?);
                }
                plan = with_children(Arc::clone(above), inputs)?;
            }
        }
        let files = scan::Reader::of(&context)?;
        let missed_before = files.counts().missed_bytes;
        let prepare = |plan| ready_to_run(plan, joins, &context);
        let write = async |plan: Plan, prefix: &str, keys| {
            let writer = Writer::new(bucket, prefix, plan.schema(), keys, &self.sizes)?;
            writer.write(&plan, &context).await
        };
        let rows = async {
            let keys = (route == Route::Shuffle).then(|| shuffle_keys(&path[1..])).transpose()?;
            write(prepare(plan).await?, &output.prefix, keys).await
        };
        let boundaries = async {
            let Some(fork) = binder.fork.take() else { return Ok((Vec::new(), 0)) };
            let (window, keys) = (prepare(Arc::clone(&fork.window)).await?, fork.boundaries.keys());
            let boundaries = fork.boundaries_of(window, Arc::clone(&context));
            write(boundaries, &output.prefix_of_boundaries(), Some(keys)).await
        };
        let ((rows, row_bytes), (boundaries, boundary_bytes)) = tokio::try_join!(rows, boundaries)?;
        (output.objects, output.boundaries, output.raw_bytes) =
            (rows, boundaries, row_bytes + boundary_bytes);
        output.fetched_bytes = files.counts().missed_bytes - missed_before;
        output.coverage = binder.coverage(&context).await?;
        loan.give_back();
        Ok(output.encode())
    }

    /// The rows of the answer, once [`Self::can_answer`] holds for `outputs`. Fails before the
    /// first row unless the outputs cover the snapshot's files exactly once.
    pub async fn answer(
        &self,
        outputs: &Outputs,
        bucket: &Bucket,
        context: Arc<TaskContext>,
        joins: Joins,
    ) -> Result<SendableRecordBatchStream> {
        let (mut inputs, mut wanted) = (BTreeMap::new(), self.answer_inputs.clone());
        while let Some(stage) = wanted.pop() {
            if !outputs.contains_key(&stage) && self.stages[stage].is_optional() {
                wanted.extend(&self.stages[stage].inputs);
            } else {
                inputs.insert(stage, self.prove(stage, outputs)?);
            }
        }
        let (tree, context, _) = self.borrow(&context).await?;
        let plan = Binder::new(self, inputs, bucket).bind(&tree, TaskBudget::ONLY, Wrapping(1))?;
        let schema = plan.schema();
        let rows =
            async move { execute_stream(ready_to_run(plan, joins, &context).await?, context) };
        Ok(Box::pin(RecordBatchStreamAdapter::new(schema, stream::once(rows).try_flatten())))
    }
}

async fn ready_to_run(plan: Plan, joins: Joins, context: &Arc<TaskContext>) -> Result<Plan> {
    let options = context.session_config().options();
    fusion::fuse(weighing_wide_rows(joins.apply_to(plan, options)?, options)?, context).await
}

/// The exchange mark of `stage`, then its parent, and so on up to `top`.
fn path_to_stage(top: &Plan, stage: usize) -> Option<Vec<&Plan>> {
    let mut path = match Mark::of(top) {
        Some((Mark::Exchange { stage: found, .. }, _)) if found == stage => Vec::new(),
        _ => top.children().into_iter().find_map(|input| path_to_stage(input, stage))?,
    };
    path.push(top);
    Some(path)
}

/// Those of the exchange that has these operators `above` it.
fn shuffle_keys(above: &[&Plan]) -> Result<Vec<Arc<dyn PhysicalExpr>>> {
    let consumer = above.iter().find(|it| !it.is::<UnionExec>());
    let repartition = consumer.and_then(|it| it.downcast_ref::<RepartitionExec>());
    match repartition.map(RepartitionExec::partitioning) {
        Some(Partitioning::Hash(keys, _)) => Ok(keys.clone()),
        _ => Err(internal_datafusion_err!("a shuffle has no keys")),
    }
}

/// Replaces marks by the inputs of one task, and keeps account of what those cover.
struct Binder<'a> {
    plan: &'a StagedPlan,
    /// A stage that is not among these runs in this task too.
    inputs: BTreeMap<usize, Proven>,
    bucket: &'a Bucket,
    taken_over: Coverage,
    scans: OwnScans<'a>,
    /// The window that has boundaries, if there is one.
    fork: Option<Fork>,
}

impl<'a> Binder<'a> {
    fn new(plan: &'a StagedPlan, inputs: BTreeMap<usize, Proven>, bucket: &'a Bucket) -> Self {
        Self {
            plan,
            inputs,
            bucket,
            taken_over: Coverage::default(),
            scans: OwnScans::new(plan, (&[], 0), None),
            fork: None,
        }
    }

    /// The part of `operator` that falls to `task_budget`. What it reads counts `share` times.
    fn bind(&mut self, operator: &Plan, task_budget: TaskBudget, share: Checksum) -> Result<Plan> {
        let Some((mark, input)) = Mark::of(operator) else {
            let inputs =
                operator.children().into_iter().map(|it| self.bind(it, task_budget, share));
            return with_children(Arc::clone(operator), inputs.collect::<Result<_>>()?);
        };
        let partitions = operator.output_partitioning().partition_count();
        match mark {
            // These rows are read again for each group of tiles, and count once.
            Mark::Everywhere if self.scans.group.as_ref().is_some_and(|it| !it.is_first) => {
                self.bind(input, TaskBudget::ONLY, Wrapping(0))
            }
            Mark::Everywhere => {
                let own = proof::share(task_budget.index..task_budget.index + 1, task_budget.of);
                self.bind(input, TaskBudget::ONLY, share * own)
            }
            Mark::Once if task_budget.index == 0 => self.bind(input, TaskBudget::ONLY, share),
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
            Mark::AllButBoundaries | Mark::AllButMargins { .. } | Mark::InTurn
                if task_budget == TaskBudget::ONLY =>
            {
                self.bind(input, task_budget, share)
            }
            Mark::AllButMargins { time } => {
                let groups = self.bind_by_groups(input, u64::MAX, task_budget, share)?.into_iter();
                let groups = groups.map(|(times, rows)| by_time::only_at(times, time, rows));
                Ok(in_turn(groups.collect::<Result<_>>()?))
            }
            Mark::InTurn => {
                let groups =
                    self.bind_by_groups(input, self.plan.sizes.piece_rows / 2, task_budget, share)?;
                Ok(in_turn(groups.into_iter().map(|(_, rows)| rows).collect()))
            }
            Mark::AllButBoundaries => {
                let rows = self.bind(input.children()[0], task_budget, share)?;
                let (fork, finished) = Fork::new(input, rows, self.scans.starts()?)?;
                match self.fork.replace(fork) {
                    None => Ok(finished),
                    Some(_) => Err(internal_datafusion_err!("a stage has two sets of seams")),
                }
            }
            Mark::Boundaries { stage } => {
                let Proven(outputs) = (self.inputs.get(&stage))
                    .ok_or_else(|| internal_datafusion_err!("stage {stage} has not run"))?;
                let boundaries = Vec::from_iter(outputs.iter().map(Output::of_boundaries));
                let reader = Reader::new(self.bucket, operator.schema(), &self.plan.sizes)?;
                let reader =
                    reader.of_buckets(&boundaries, self.buckets_of(task_budget), partitions);
                let execute = move |partition, context: &_| reader.execute(partition, context);
                Ok(InputExec::like(operator, partitions, execute))
            }
            Mark::Exchange { stage, route } => {
                let Some(Proven(outputs)) = self.inputs.get(&stage) else {
                    return self.bind(input, task_budget, share);
                };
                let sizes = &self.plan.sizes;
                let (buckets, of) = match route {
                    Route::Shuffle => (self.buckets_of(task_budget), sizes.buckets),
                    Route::Gather | Route::Runs => (0..1, 1),
                };
                let share = share * proof::share(buckets.clone(), of);
                outputs.iter().for_each(|it| self.taken_over.add_share(&it.coverage, share));
                let reader = Reader::new(self.bucket, operator.schema(), sizes)?;
                let reader = match route {
                    Route::Runs => reader.of_runs(outputs),
                    Route::Shuffle | Route::Gather => {
                        reader.of_buckets(outputs, buckets, partitions)
                    }
                };
                let partitions = reader.partitions();
                let execute = move |partition, context: &_| reader.execute(partition, context);
                Ok(InputExec::like(operator, partitions, execute))
            }
        }
    }

    /// `operator` for each group of this task's tiles, with the times of that group.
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
        Ok(plans)
    }

    /// The buckets of `task_budget`, the same for all of its shuffles. Dealing them by size keeps a busy
    /// key from sharing its task with many others.
    fn buckets_of(&self, task_budget: TaskBudget) -> Range<usize> {
        let mut weights = vec![0; self.plan.sizes.buckets];
        let outputs = self.inputs.values().flat_map(|it| &it.0).filter(|it| it.is_shuffled());
        for object in outputs.flat_map(|output| output.objects.iter().chain(&output.boundaries)) {
            weights.iter_mut().zip(&object.bucket_bytes).for_each(|(sum, bytes)| *sum += bytes);
        }
        task_budget.take(&weights)
    }

    /// The same for all tasks of a stage that read the same attempts. No two relays read the same
    /// output, so they pass on what their own inputs were made from.
    fn hash_of_inputs(&self, relay: Option<Relay>) -> u64 {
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
    async fn coverage(mut self, context: &TaskContext) -> Result<Coverage> {
        self.taken_over.add_share(&self.scans.coverage(context).await?, Wrapping(1));
        Ok(self.taken_over)
    }
}
