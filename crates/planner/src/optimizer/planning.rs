//! What the rewrites of a plan are given, with which they may plan and run small parts of it.

use std::sync::Arc;
use std::time::Duration;

use apiary_bucket::Env;
use apiary_exec::error::{Error, ErrorKind, UnreadableFile, cause, root_of};
use apiary_exec::runtime::batches::{conform, without_views};
use apiary_exec::runtime::{Class, Traffic, cancel};
use apiary_exec::scan;
use arrow::array::RecordBatch;
use arrow::compute::concat_batches;
use arrow::error::ArrowError;
use datafusion::common::runtime::SpawnedTask;
use datafusion::common::{DataFusionError, Result};
use datafusion::execution::memory_pool::MemoryLimit;
use datafusion::execution::{SessionState, TaskContext};
use datafusion::logical_expr::{LogicalPlan, LogicalPlanBuilder};
use datafusion::physical_plan::ExecutionPlan;
use serde::Serialize;
use serde::de::DeserializeOwned;

use super::batch_size::{most_threads, rows_per_batch};
use super::facts::Facts;
use super::keeper::Keeper;
use super::summaries::Report;
use super::{fusion, interval_join};
use crate::summary::packs::Indexes;

/// A query is light if each thread has no more than this many rows to scan.
const LIGHT_ROWS_PER_THREAD: u64 = 4_000_000;

/// A rewrite gives up on a part that it has run for this long.
pub(crate) const TIME_LIMIT: Duration = Duration::from_secs(10);

/// What a query is planned with.
#[derive(Clone)]
pub struct Planning {
    pub state: SessionState,
    pub env: Env,
    /// `None` if it is to read raw rows, with no short cuts.
    pub packs: Option<Indexes>,
    pub facts: Arc<Facts>,
    /// `None` where nothing new can be [learnt](Planning::learn) of partial results.
    pub keeper: Option<Keeper>,
}

/// A plan that reads less than it did, and why.
pub struct Refined {
    pub plan: LogicalPlan,
    pub summaries: Report,
}

impl Planning {
    /// The rows of `plan`, unless they are too many or it is heavy work. If it fails on some value or
    /// for want of memory, that is left for the query itself to find, which may never get so far.
    pub(crate) async fn rows_if_light(
        &self,
        plan: LogicalPlan,
        most_rows: usize,
    ) -> Result<Option<RecordBatch>> {
        let plan = LogicalPlanBuilder::from(plan).limit(0, Some(most_rows + 1))?.build()?;
        let physical = self.physical(&plan).await?;
        if self.class_of(&physical) != Class::Light {
            return Ok(None);
        }
        let opening = self.open_ahead(&physical);
        let physical = interval_join::wherever_it_suits(Arc::clone(&physical))?.unwrap_or(physical);
        let schema = physical.schema();
        let run = async {
            let context = self.state.task_ctx();
            let fused = fusion::fuse(physical, &context).await?;
            let _fetching = self.fetch_beside(&fused, &context, opening.is_some());
            datafusion::physical_plan::collect(fused, context).await
        };
        let batches = match run.await {
            Err(error) if is_of_its_rows(&error) => return Ok(None),
            batches => batches?,
        };
        let rows = conform(concat_batches(&schema, &batches)?, &without_views(&schema))
            .map_err(|it| DataFusionError::External(it.into()))?;
        Ok((rows.num_rows() <= most_rows).then_some(rows))
    }

    /// The outcome of a `step` that runs a plan or asks the store. A task of the swarm does not run
    /// it, but is told what came of the step with this `key` on the node that took the query.
    pub(crate) async fn learn<T: Serialize + DeserializeOwned>(
        &self,
        key: &str,
        step: impl Future<Output = Result<Option<T>>>,
    ) -> Result<Option<T>> {
        self.facts.learn(key, step).await
    }

    pub fn fit_batches_to(&mut self, plan: &LogicalPlan) -> Result<()> {
        if let MemoryLimit::Finite(bytes) = self.state.runtime_env().memory_pool.memory_limit() {
            let threads = most_threads(plan, bytes)?.min(self.state.config().target_partitions());
            self.state.config_mut().options_mut().execution.target_partitions = threads;
        }
        let rows = rows_per_batch(plan)?;
        if rows >= self.state.config().batch_size() {
            return Ok(());
        }
        self.state
            .config_mut()
            .options_mut()
            .set("datafusion.execution.batch_size", &rows.to_string())
    }

    pub async fn physical(&self, plan: &LogicalPlan) -> Result<Arc<dyn ExecutionPlan>> {
        // No step of planning yields, and an early plan is often dropped half way.
        cancel::check()?;
        self.state.query_planner().create_physical_plan(plan, &self.state).await
    }

    /// Starts to open the files of `plan` if it is light, for as long as the task is kept.
    pub fn open_ahead(&self, plan: &Arc<dyn ExecutionPlan>) -> Option<SpawnedTask<()>> {
        let reader = self.state.config().get_extension()?;
        (self.class_of(plan) == Class::Light).then(|| scan::open_ahead(plan, reader))?
    }

    /// Asks a distant store for the pages of a light `plan` that is about to run, for as long as the task is kept. That takes
    /// in the files that are not yet open if they `are_being_opened`.
    pub fn fetch_beside(
        &self,
        plan: &Arc<dyn ExecutionPlan>,
        context: &Arc<TaskContext>,
        are_being_opened: bool,
    ) -> Option<SpawnedTask<Result<()>>> {
        let is_light = || !Traffic::gives_way() && self.class_of(plan) == Class::Light;
        let bucket = Traffic::distant_bucket().filter(|_| is_light())?;
        let (plan, context) = (Arc::clone(plan), Arc::clone(context));
        Some(SpawnedTask::spawn(async move {
            let (means, lead) = ((&*context, &bucket), scan::Lead::BesideTheScans);
            scan::fetch_ahead(&plan, means, lead, are_being_opened).await
        }))
    }

    pub fn class_of(&self, plan: &Arc<dyn ExecutionPlan>) -> Class {
        let light_rows = LIGHT_ROWS_PER_THREAD * self.state.config().target_partitions() as u64;
        if scan::expected_rows(plan) <= light_rows { Class::Light } else { Class::Heavy }
    }
}

/// Whether a sound plan can meet `error` on sound files. Any other must reach the engine, which
/// restores a lost summary, and counts a rewrite that has failed.
fn is_of_its_rows(error: &DataFusionError) -> bool {
    if let Some(ours) = cause::<Error>(error) {
        return matches!(ours.kind(), ErrorKind::Invalid | ErrorKind::TooLarge);
    }
    if cause::<UnreadableFile>(error).is_some() {
        return false;
    }
    match root_of(error) {
        DataFusionError::ArrowError(arrow, _) => match &**arrow {
            ArrowError::SchemaError(_) => false,
            // Arrow has one kind both for a number that is too large and for a batch that is malformed.
            ArrowError::InvalidArgumentError(why) => !why.to_lowercase().contains("column"),
            _ => true,
        },
        DataFusionError::Internal(_)
        | DataFusionError::SchemaError(..)
        | DataFusionError::ExecutionJoin(_) => false,
        _ => true,
    }
}
