//! Putting an optimised plan through the rewrites, which may plan and run parts of it in turn.

use std::sync::Arc;

use apiary_bucket::Env;
use apiary_exec::error::{Error, ErrorKind, UnreadableFile, cause, root_of};
use apiary_exec::runtime::Class;
use apiary_exec::runtime::batches::{conform, without_views};
use apiary_exec::runtime::rewrites::{Rewrite, Rewrites};
use apiary_exec::scan;
use arrow::array::RecordBatch;
use arrow::compute::concat_batches;
use arrow::error::ArrowError;
use datafusion::common::tree_node::Transformed;
use datafusion::common::{DataFusionError, Result};
use datafusion::execution::SessionState;
use datafusion::execution::memory_pool::MemoryLimit;
use datafusion::logical_expr::{LogicalPlan, LogicalPlanBuilder};
use datafusion::physical_plan::ExecutionPlan;
use serde::Serialize;
use serde::de::DeserializeOwned;

use super::as_of;
use super::batch_size::{most_threads, rows_per_batch};
use super::facts::Facts;
use super::pre_evaluation::{self, Phase};
use super::summaries::partials::{self, Keeper};
use super::summaries::{self, Report};
use super::{
    first_of_key, fusion, group_constants, interval_join, ranked_limit, single_value,
    time_differences,
};
use crate::summary::packs::Indexes;

/// A query is light if each thread has no more than this many rows to scan.
const LIGHT_ROWS_PER_THREAD: u64 = 4_000_000;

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
    /// `plan` must be optimised. Each task of the swarm does this again, and must come to the same
    /// plan: so a rewrite may look only at the plan, its tables, the packs and what it can [learn].
    ///
    /// [learn]: Planning::learn
    pub async fn refine(&self, plan: LogicalPlan) -> Result<Refined> {
        let mut refined = Refined { plan, summaries: Report::default() };
        let Some(packs) = &self.packs else { return Ok(refined) };
        let rewrites = Rewrites::of(self.state.config_options());

        let narrow = as_of::rewrite(self, &refined.plan);
        if let Some(plan) = rewrites.apply_async(Rewrite::AsOfBounds, narrow).await? {
            refined.plan = plan;
        }
        let as_joins = || super::window_totals::rewrite(&self.state, &refined.plan);
        if let Some(plan) = rewrites.apply(Rewrite::WindowTotals, as_joins)? {
            refined.plan = plan;
        }
        if let Some(plan) = rewrites.apply(Rewrite::Restatement, || restated(&refined.plan))? {
            refined.plan = plan;
        }
        self.pre_evaluate(&mut refined, Phase::BeforeSummaries).await?;
        let summarise = summaries::rewrite(self, packs, &refined.plan, &mut refined.summaries);
        if let Some(plan) = rewrites.apply_async(Rewrite::Summaries, summarise).await? {
            refined.plan = plan;
        }
        self.pre_evaluate(&mut refined, Phase::AfterSummaries).await?;
        // This comes last, since it is for what nothing else could spare.
        let keep = partials::rewrite(self, packs, &refined.plan, &mut refined.summaries);
        if let Some(plan) = rewrites.apply_async(Rewrite::KeptPartials, keep).await? {
            refined.plan = plan;
        }
        Ok(refined)
    }

    async fn pre_evaluate(&self, refined: &mut Refined, phase: Phase) -> Result<()> {
        let rewrites = Rewrites::of(self.state.config_options());
        let pre_evaluate = pre_evaluation::rewrite(self, &refined.plan, phase);
        if let Some(simpler) = rewrites.apply_async(Rewrite::PreEvaluation, pre_evaluate).await? {
            refined.plan = simpler.plan;
            refined.summaries.add(simpler.summaries);
        }
        Ok(())
    }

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
        let physical = interval_join::wherever_it_suits(Arc::clone(&physical))?.unwrap_or(physical);
        let schema = physical.schema();
        let batches = match fusion::collect(physical, self.state.task_ctx()).await {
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
        self.state.query_planner().create_physical_plan(plan, &self.state).await
    }

    pub(crate) fn class_of(&self, plan: &Arc<dyn ExecutionPlan>) -> Class {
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

fn restated(plan: &LogicalPlan) -> Result<Option<LogicalPlan>> {
    let restated = plan.clone().transform_up_with_subqueries(|node| {
        for rule in [
            single_value::rewrite,
            first_of_key::rewrite,
            group_constants::rewrite,
            ranked_limit::rewrite,
            time_differences::rewrite,
        ] {
            if let Some(other) = rule(&node)? {
                return Ok(Transformed::yes(other));
            }
        }
        Ok(Transformed::no(node))
    })?;
    Ok(restated.transformed.then_some(restated.data))
}
