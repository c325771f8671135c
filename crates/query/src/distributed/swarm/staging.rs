//! The worker's part in handing a query to the swarm: judging it, cutting it into stages, and its last step.

use std::sync::Arc;
use std::time::Duration;

use apiary_exec::error::Result;
use apiary_exec::runtime::batches::conform;
use apiary_exec::runtime::rewrites::Rewrite;
use apiary_exec::runtime::{Class, Permit};
use apiary_exec::wire::{Columns, Held};
use apiary_planner::optimizer::low_memory;
use apiary_swarm::jobs::Results;
use arrow::array::{ArrayRef, RecordBatch, StringArray};
use futures::{StreamExt, stream};
use serde::{Deserialize, Serialize};

use crate::distributed::planner::{
    bytes_to_read, is_worth_spreading_by_forecast, may_end_early, pack_parts_read,
};
use crate::distributed::query_spec::snapshots_in;
use crate::distributed::{Homes, Joins, Spread, StagedPlan, is_worth_spreading};
use crate::query::Query;
use crate::worker::{Call, Context, Piece};

/// How long a query that may end early is tried here. It is about twice what a job's round trips take.
const TRIAL: Duration = Duration::from_millis(500);

/// A query, and whether it is to be spread however small it is.
#[derive(Clone, Serialize, Deserialize)]
pub(super) struct Candidate {
    pub(super) query: Held<Query>,
    pub(super) force: bool,
}

impl Candidate {
    fn over(&self, nodes: usize, cx: &Context) -> Spread {
        Spread { nodes, threads: cx.resources().runner.compute.threads(), force: self.force }
    }
}

/// Whether a swarm of any size would answer sooner than this node.
#[derive(Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum Worth {
    No,
    /// Unless it ends early when it is [tried here](TryHere).
    Perhaps,
    Yes,
}

/// Asks for a query's [`Worth`].
#[derive(Serialize, Deserialize)]
pub(crate) struct IsWorthSpreading {
    pub(super) candidate: Candidate,
    /// Whether no other node is known. Another may have just come, but that is not worth a forecast.
    pub(super) is_alone: bool,
}

impl Call for IsWorthSpreading {
    type Reply = Worth;

    async fn run(self, cx: Context) -> Result<Worth> {
        let (query, spread) = (self.candidate.query.get()?, self.candidate.over(usize::MAX, &cx));
        let mut worth = Worth::No;
        let judge = async {
            if let Some(plan) = query.divisible_plan(&*cx.permit()?).await? {
                let context = query.planning.state.task_ctx();
                let at_most =
                    if may_end_early(&plan, &spread) { Worth::Perhaps } else { Worth::Yes };
                let is_worthwhile = match self.is_alone {
                    true => is_worth_spreading(&plan, &spread),
                    false => {
                        let forecast = async move {
                            Ok(is_worth_spreading_by_forecast(&plan, &spread, &context).await?)
                        };
                        cx.run(forecast).await?
                    }
                };
                worth = if is_worthwhile { at_most } else { Worth::No };
            }
            // No plan has changed yet, but a failure here is still one of this rewrite.
            Result::Ok(None::<()>)
        };
        cx.rewrites().apply_async(Rewrite::Stages, judge).await?;
        Ok(worth)
    }
}

/// Asks about how many bytes a query will read, if that can be told.
#[derive(Serialize, Deserialize)]
pub(crate) struct ForecastBytes(pub(super) Held<Query>);

impl Call for ForecastBytes {
    type Reply = Option<u64>;

    async fn run(self, cx: Context) -> Result<Option<u64>> {
        let query = self.0.get()?;
        let Some(plan) = query.divisible_plan(&*cx.permit()?).await? else { return Ok(None) };
        let context = query.planning.state.task_ctx();
        cx.run(async move { Ok(bytes_to_read(&plan, &context).await) }).await
    }
}

/// Cuts a query into stages for some nodes.
#[derive(Serialize, Deserialize)]
pub(crate) struct Stage {
    pub(super) candidate: Candidate,
    pub(super) sql: String,
    pub(super) homes: Homes,
    pub(super) id: u64,
}

impl Call for Stage {
    type Reply = Option<StagedPlan>;

    async fn run(self, cx: Context) -> Result<Option<StagedPlan>> {
        let Stage { candidate, sql, homes, id } = self;
        let (query, spread) = (candidate.query.get()?, candidate.over(homes.present.len(), &cx));
        let mut planning = query.planning.clone();
        // Every node reads the job, and the whole index of six months' packs takes megabytes.
        if let Some(plan) = query.divisible_plan(&*cx.permit()?).await? {
            let parts = pack_parts_read(&plan);
            for index in planning.packs.iter_mut().flat_map(|it| it.values_mut()) {
                *index = Arc::new(index.of_parts(parts.iter().map(AsRef::as_ref)));
            }
        }
        let staged = cx.run(async move {
            let is_low_memory = low_memory::is_called_for(&planning.state, &query.logical).await?;
            Ok(StagedPlan::new(&planning, &sql, &spread, homes, is_low_memory, id).await?)
        });
        cx.rewrites().apply_async(Rewrite::Stages, staged).await
    }
}

/// Answers a query if it may end early, and does so within its [`TRIAL`].
#[derive(Serialize, Deserialize)]
pub(crate) struct TryHere(pub(super) Candidate);

impl Call for TryHere {
    type Reply = Option<Piece>;

    async fn run(self, cx: Context) -> Result<Option<Piece>> {
        let (query, permit, runner) =
            (self.0.query.get()?, cx.take_permit()?, &cx.resources().runner);
        let spread = self.0.over(usize::MAX, &cx);
        if !query.divisible_plan(&permit).await?.is_some_and(|it| may_end_early(&it, &spread)) {
            return Ok(None);
        }
        let rows = tokio::select! {
            biased;
            rows = query.start(runner, permit) => rows?,
            () = runner.until_served(cx.account(), TRIAL) => return Ok(None),
        };
        Piece::first(rows, &cx).await.map(Some)
    }
}

/// Gives DataFusion's own explanation, and after it the stages.
#[derive(Serialize, Deserialize)]
pub(crate) struct Explain {
    pub(super) query: Held<Query>,
    pub(super) staged: StagedPlan,
}

impl Call for Explain {
    type Reply = Piece;

    async fn run(self, cx: Context) -> Result<Piece> {
        let query = self.query.get()?;
        let (state, query_spec) = (&query.planning.state, &self.staged.query_spec);
        query_spec.set_snapshots(snapshots_in(state, query_spec.sql()).await?);
        let context = state.task_ctx();
        let stages = cx.run(async move { Ok(self.staged.explain(&context).await?) }).await?;
        let column = |text: &str| Arc::new(StringArray::from(vec![text])) as ArrayRef;
        let row =
            RecordBatch::try_new(query.schema.clone(), vec![column("stages"), column(&stages)])?;
        let rows = query.start(&cx.resources().runner, cx.take_permit()?).await?;
        Piece::first(rows.chain(stream::iter([Ok(row)])).boxed(), &cx).await
    }
}

/// Makes the answer of a job from the outputs of its tasks.
#[derive(Serialize, Deserialize)]
pub(crate) struct RunLastStep {
    pub(super) staged: Held<Arc<StagedPlan>>,
    pub(super) outputs: Arc<Results>,
    pub(super) columns: Columns,
}

impl Call for RunLastStep {
    type Reply = Piece;

    async fn run(self, cx: Context) -> Result<Piece> {
        let (resources, staged) = (cx.resources(), Arc::clone(&*self.staged.get()?));
        let rows = |permit: &Permit| {
            let (staged, outputs) = (Arc::clone(&staged), Arc::clone(&self.outputs));
            let (bucket, session) =
                (resources.bucket.giving_way().soon(), resources.session(permit));
            let joins = if permit.class() == Class::Alone { Joins::Merged } else { Joins::Hashed };
            let schema = Arc::clone(&self.columns.0);
            async_stream::try_stream! {
                for await batch in staged.answer(&outputs, &bucket, session.task_ctx(), joins).await? {
                    yield conform(batch?, &schema)?;
                }
            }
        };
        Piece::first(resources.runner.stream(cx.take_permit()?, rows).await?, &cx).await
    }
}
