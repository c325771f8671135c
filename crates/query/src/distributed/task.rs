//! Running one task, or the answer: marks become real inputs, and DataFusion does the rest.

use std::collections::BTreeMap;
use std::num::Wrapping;
use std::sync::Arc;

use apiary_bucket::Bucket;
use apiary_dialect::limits::weighing_wide_rows;
use apiary_exec::scan;
use apiary_planner::optimizer::fusion;
use apiary_planner::optimizer::low_memory::are_brackets;
use apiary_swarm::jobs::Part;
use arrow::datatypes::{DataType, FieldRef};
use bytes::Bytes;
use datafusion::common::{Result, internal_datafusion_err};
use datafusion::execution::{SendableRecordBatchStream, TaskContext};
use datafusion::physical_plan::repartition::RepartitionExec;
use datafusion::physical_plan::scalar_subquery::ScalarSubqueryExec;
use datafusion::physical_plan::stream::RecordBatchStreamAdapter;
use datafusion::physical_plan::union::UnionExec;
use datafusion::physical_plan::{
    Partitioning, execute_stream, replace_children_if_necessary as with_children,
};
use futures::future::try_join_all;
use futures::{FutureExt, TryStreamExt, stream};

use super::binder::Binder;
use super::exchange::{Shuffle, Sorting, Writer};
use super::mark::{Mark, Route, stage_operators};
use super::output::{Kind, Output};
use super::own_scans::OwnScans;
use super::proof::{Coverage, Proven};
use super::shared_scans::SharedScans;
use super::sizes::TaskBudget;
use super::{Joins, Outputs, Plan, Stage, StagedPlan, by_time, relay};

/// More of them, or for longer, would keep the other questions of their site waiting.
const MOST_LINK_TAKERS_AT_A_SITE: usize = 2;
const LINK_TAKEN_SECONDS: f64 = 1.0;

/// One attempt at a task.
#[derive(Clone, Debug)]
pub struct Task {
    /// The stage that it belongs to.
    pub stage: usize,
    /// Its number within the stage.
    pub index: usize,
    /// The part of it to do, if not all.
    pub part: Option<Part>,
    /// The folder of the bucket that its rows are written to. No other attempt may use it.
    pub output_prefix: String,
    /// Rows of fewer bytes than this may travel in its descriptor instead.
    pub inline_bytes: usize,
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
        let Task { stage, index, part, output_prefix, inline_bytes, joins } = task;
        let (tree, context, loan) = self.borrow(&context).await?;
        let path = path_to(&tree, stage)?;
        let Stage { inputs, relay, .. } = &self.stages[stage];
        let prove = |input| match relay.filter(|relay| relay.stage == input) {
            Some(relay) => self.prove_part(input, outputs, |of| relay.tasks_of(index, of)),
            None => self.prove(input, outputs),
        };
        let inputs = inputs.iter().map(|&input| Ok((input, prove(input)?)));
        let mut inputs = inputs.collect::<Result<BTreeMap<_, _>>>()?;
        let (route, top) = exchange_at(&path);
        let mut passed_on = Vec::new();
        if let Some(Proven(outputs)) = relay.and_then(|relay| inputs.get_mut(&relay.stage)) {
            for output in outputs {
                let is_passed_on = |it: &mut _| relay::passes_on(it, (top, route), &self.sizes);
                passed_on.extend(output.rows.extract_if(.., is_passed_on));
            }
        }
        let of = self.tasks_needed(stage, outputs);
        let read_bytes = self.share_of_bytes_read(stage, of, &inputs);
        let rows = inputs.values().flat_map(|it| &it.0).flat_map(|it| &it.rows);
        let bytes: u64 = rows.flat_map(|it| &it.objects).flat_map(|it| &it.bucket_bytes).sum();
        // A relay knows only its own part of the input.
        let input_bytes = if relay.is_some() { bytes * of as u64 } else { bytes };
        let link = self.takes_the_link(stage, of, input_bytes).then(|| bucket.taking_the_link());
        let mut binder = Binder::new(self, inputs, link.as_ref().unwrap_or(bucket));
        let tiling = SharedScans::of(top).tiling(&self.sizes);
        binder.scans = OwnScans::new(self, (stage, index), part, tiling)?;
        let mut output = Output {
            plan: self.id,
            stage,
            task_budget: TaskBudget { index, of },
            made_from: binder.hash_of_inputs(*relay),
            coverage: Coverage::default(),
            fetched_bytes: 0,
            read_bytes,
            prefix: output_prefix,
            rows: Vec::new(),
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
        // They belong to its last tiles, and can be on their way while it reads the others from its card.
        let fresh_files = std::mem::take(&mut binder.scans.fresh_files);
        let _opening = scan::open_files_ahead(fresh_files, Arc::clone(&files));
        let is_relayed = self.stages.iter().any(|it| it.relay.is_some_and(|it| it.stage == stage));
        let (prefix, context) = (output.prefix.as_str(), &context);
        let write = |plan: Plan, kind, keys: Option<Sorting>| async move {
            let lists_values = kind == Kind::Main && lists_bracketed_values(top);
            let shuffle = keys.map(|sorting| Shuffle { sorting, is_relayed, lists_values });
            let writer = Writer::new(bucket, (prefix, kind), plan.schema(), shuffle, &self.sizes)?;
            writer.write(&plan, context, inline_bytes).await
        };
        let keys = shuffle_keys(&path_to(&tree, stage + usize::from(is_relayed))?)?;
        let rows =
            async move { write(ready_to_run(plan, joins, context).await?, Kind::Main, keys).await };
        let mut writes = vec![rows.boxed()];
        for (set, forks) in std::mem::take(&mut binder.forks) {
            let keys = forks[0].keys.clone().map(Sorting::ByHash);
            let rows = forks.into_iter().map(|it| it.boundaries(joins, Arc::clone(context)));
            let boundaries = write(fusion::in_turn(rows.collect()), Kind::Boundaries(set), keys);
            writes.push(boundaries.boxed());
        }
        if let Some(relay) = relay {
            let (_, relayed) = exchange_at(&path_to(&tree, relay.stage)?);
            for (set, rows, keys) in by_time::sets_of(relayed, relay.stage)? {
                let rows = binder.bind(&rows, TaskBudget::ONLY, Wrapping(0))?;
                writes.push(write(rows, Kind::Boundaries(set), keys.map(Sorting::ByHash)).boxed());
            }
        }
        output.rows = [try_join_all(writes).await?, passed_on].concat();
        output.fetched_bytes = files.counts().missed_bytes - missed_before;
        output.read_bytes += apiary_exec::runtime::Account::take_read_bytes();
        output.coverage = binder.coverage(context).await?;
        loan.give_back();
        Ok(output.encode())
    }

    /// Whether so many `tasks` of `stage` may [take their links](Bucket::taking_the_link) for inputs of so many bytes.
    /// Paced, a board that is alone at its site fetches at a tenth of the link's speed, while all others wait for it.
    pub(super) fn takes_the_link(&self, stage: usize, tasks: usize, input_bytes: u64) -> bool {
        let sites = self.sizes.sites();
        let link_bytes = tasks.min(sites) as f64 * self.sizes.speeds.down_bytes;
        self.stages[stage].scan_tasks == 0
            && tasks <= MOST_LINK_TAKERS_AT_A_SITE * sites
            && input_bytes as f64 <= LINK_TAKEN_SECONDS * link_bytes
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
        let outputs = &self.in_step(outputs);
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

pub(super) async fn ready_to_run(
    plan: Plan,
    joins: Joins,
    context: &Arc<TaskContext>,
) -> Result<Plan> {
    let options = context.session_config().options();
    fusion::fuse(weighing_wide_rows(joins.apply_to(plan, options)?, options)?, context).await
}

/// Whether the stage that ends at `top` yields the values that lie within the brackets of quantiles.
fn lists_bracketed_values(top: &Plan) -> bool {
    let lists_floats = |column: &FieldRef| match column.data_type() {
        DataType::List(item) => item.data_type().is_floating(),
        _ => false,
    };
    top.schema().fields().iter().any(lists_floats)
        && stage_operators(top).into_iter().any(|it| are_brackets(&it.schema()))
}

/// The exchange mark of `stage`, then its parent, and so on up to `top`.
fn path_to(top: &Plan, stage: usize) -> Result<Vec<&Plan>> {
    path_to_stage(top, stage)
        .ok_or_else(|| internal_datafusion_err!("the plan has no stage {stage}"))
}

fn path_to_stage(top: &Plan, stage: usize) -> Option<Vec<&Plan>> {
    // Rows that are read twice are run where they were first marked, which is in a subquery if in any.
    let mut inputs = top.children();
    inputs.rotate_left(usize::from(top.is::<ScalarSubqueryExec>()));
    let mut path = match Mark::of(top) {
        Some((Mark::Exchange { stage: found, .. }, _)) if found == stage => Vec::new(),
        _ => inputs.into_iter().find_map(|input| path_to_stage(input, stage))?,
    };
    path.push(top);
    Some(path)
}

/// The route of the exchange at which `path` begins, and the top of its stage.
fn exchange_at<'a>(path: &[&'a Plan]) -> (Route, &'a Plan) {
    match Mark::of(path[0]) {
        Some((Mark::Exchange { route, .. }, top)) => (route, top),
        _ => unreachable!("the path starts at an exchange"),
    }
}

/// How the exchange at which `path` begins sorts its rows into buckets, if it does.
fn shuffle_keys(path: &[&Plan]) -> Result<Option<Sorting>> {
    match exchange_at(path).0 {
        Route::Gather | Route::Runs => return Ok(None),
        Route::Parcels(parcels) => return Ok(Some(Sorting::InParcels(parcels))),
        Route::Shuffle => {}
    }
    let consumer = path[1..].iter().find(|it| !it.is::<UnionExec>());
    let repartition = consumer.and_then(|it| it.downcast_ref::<RepartitionExec>());
    match repartition.map(RepartitionExec::partitioning) {
        Some(Partitioning::Hash(keys, _)) => Ok(Some(Sorting::ByHash(keys.clone()))),
        _ => Err(internal_datafusion_err!("a shuffle has no keys")),
    }
}
