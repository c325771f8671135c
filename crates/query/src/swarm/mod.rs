//! Queries as jobs of the swarm: the join between [`stages`](crate::stages), which knows nothing of
//! nodes, and [`apiary_swarm::jobs`], which knows no SQL.
//!
//! The node that takes a query plans it. If the work is small it runs there. Otherwise the staged
//! plan becomes a job, with all that is needed to answer, so that the same id sent to any node gets
//! the same rows of the same versions.

mod quarantine;
mod tasks;

use std::collections::BTreeMap;
use std::sync::Arc;

use apiary_swarm::jobs::{self, Failure, Handle, Input, Jobs, Kind, LocalJob, Runner, Spec};
use apiary_swarm::{Member, Node};
use arrow::array::{ArrayRef, RecordBatch, StringArray};
use arrow::datatypes::SchemaRef;
use arrow::ipc::reader::StreamReader;
use arrow::ipc::writer::StreamWriter;
use bytes::Bytes;
use futures::{StreamExt, stream};
use serde::{Deserialize, Serialize};

pub use self::quarantine::{Quarantine, run_quarantined};
pub(crate) use self::tasks::{Means, TaskRunner};
use crate::catalog::Catalog;
use crate::frugal;
use crate::query::{Query, conform};
use crate::stages::{Home, Joins, Spread, StagedPlan, is_worth_spreading, scanning_nodes};
use crate::{Answer, Class, Engine, Error, ErrorKind, Permit, Request, Result, Rows, User};

/// A task uses every thread. With two, one computes while the other waits for the store.
const SEATS: usize = 2;

/// Which queries a node hands to the swarm. It works on other nodes' queries regardless.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Spreading {
    /// Those that the swarm would answer sooner.
    Auto,
    /// All that read a table of several files, in as many tasks as can be. For tests.
    Always,
    /// None.
    Never,
}

#[derive(Debug)]
pub(crate) struct Swarm {
    /// The engine without its swarm.
    local: Engine,
    member: Member,
    pub(crate) jobs: Jobs,
    spreading: Spreading,
}

/// A job's plan.
#[derive(Serialize, Deserialize)]
struct Order {
    versions: BTreeMap<String, u64>,
    /// The columns of the answer, as an Arrow stream without batches.
    schema: Vec<u8>,
    staged: StagedPlan,
}

impl Order {
    fn decode(bytes: &[u8]) -> Result<Order> {
        let unreadable = |error| Error::new(ErrorKind::Internal, format!("not a plan: {error}"));
        postcard::from_bytes(bytes).map_err(unreadable)
    }

    fn into_spec(self, sql: &str, pins: Vec<String>) -> Spec {
        let stage = |(number, stage): (usize, &crate::stages::Stage)| jobs::Stage {
            affinities: self.staged.affinities(number),
            inputs: stage.inputs.iter().map(|&input| read_by(stage, input)).collect(),
        };
        Spec {
            kind: Kind::Query,
            statement: sql.to_owned(),
            plan: Bytes::from(postcard::to_stdvec(&self).expect("a plan is plain data")),
            stages: self.staged.stages().iter().enumerate().map(stage).collect(),
            pins,
        }
    }
}

impl Swarm {
    pub(crate) fn join(
        local: Engine,
        member: Member,
        spreading: Spreading,
        tasks: TaskRunner,
        upkeep: Option<Arc<dyn Runner>>,
    ) -> Swarm {
        let mut runners = BTreeMap::from([(Kind::Query, Arc::new(tasks) as Arc<dyn Runner>)]);
        runners.extend(upkeep.map(|upkeep| (Kind::Upkeep, upkeep)));
        let jobs = Jobs::start(member.clone(), SEATS, runners);
        Swarm { local, member, jobs, spreading }
    }

    /// The job that `request` became when it was first sent, if it became one.
    pub(crate) async fn earlier(&self, request: &Request) -> Result<Option<Handle>> {
        self.jobs.anticipate();
        let Some(id) = &request.query_id else { return Ok(None) };
        Ok(self.jobs.join(id, &request.sql).await?)
    }

    /// Runs `query` wherever it is best run.
    pub(crate) async fn run(
        &self,
        request: &Request,
        catalog: &Catalog,
        query: Arc<Query>,
        permit: Permit,
    ) -> Result<Answer> {
        let (versions, schema) = (catalog.versions(), query.schema.clone());
        let staged = self.stage(&request.sql, catalog, &query, &permit).await?;
        let stream = match staged {
            Some(staged) if query.is_explain() => self.explain(staged, &query, permit).await?,
            Some(staged) => {
                drop((permit, query));
                catalog.doubts.settle().await?;
                let _turn = self.local.runner().admission.enter_swarm(&request.user).await?;
                let schema = StreamWriter::try_new(Vec::new(), &schema)?.into_inner()?;
                let spec =
                    Order { versions, schema, staged }.into_spec(&request.sql, catalog.pin_names());
                let job = match &request.query_id {
                    Some(id) => self.jobs.submit(id, spec).await?,
                    None => self.jobs.submit_unnamed(spec).await?,
                };
                return self.answer(job, &request.user).await;
            }
            None => {
                let rows = self.local.run_here(&query, permit);
                match &request.query_id {
                    Some(id) => in_the_open(self.jobs.start_local(id, &request.sql), rows).await?,
                    None => rows.await?,
                }
            }
        };
        Ok(Answer { versions, schema, stream })
    }

    /// `query` cut into stages, unless it is better run here.
    async fn stage(
        &self,
        sql: &str,
        catalog: &Catalog,
        query: &Query,
        permit: &Permit,
    ) -> Result<Option<StagedPlan>> {
        let (threads, force) =
            (self.local.runner().compute.threads(), self.spreading == Spreading::Always);
        if !force && query.summaries.beat_a_swarm() {
            return Ok(None);
        }
        let Some(plan) = query.divisible_plan(permit).await? else { return Ok(None) };
        let in_any_swarm = Spread { nodes: usize::MAX, threads, force };
        if self.spreading == Spreading::Never || !is_worth_spreading(&plan, &in_any_swarm) {
            return Ok(None);
        }
        // One round trip is little to a query this large, and lets in a node that has just come.
        let mut homes: Vec<_> = self.jobs.crew().await?.iter().map(home).collect();
        // If not all are needed, it is always the same ones that scan.
        homes.sort_unstable();
        homes.truncate(scanning_nodes(catalog.rows_of_largest()));
        let spread = Spread { nodes: homes.len(), ..in_any_swarm };
        if !is_worth_spreading(&plan, &spread) {
            return Ok(None);
        }
        let (state, logical, sql) = (query.state.clone(), query.logical.clone(), sql.to_owned());
        let id = self.member.bucket().env().random_u64();
        let staged = async move {
            let is_frugal = frugal::is_called_for(&state, &logical).await?;
            Ok(StagedPlan::new(&state, &sql, &spread, homes, is_frugal, id).await)
        };
        permit.run(staged).await
    }

    /// DataFusion's own explanation, and after it the stages.
    async fn explain(
        &self,
        staged: StagedPlan,
        query: &Arc<Query>,
        permit: Permit,
    ) -> Result<Rows> {
        let context = query.state.task_ctx();
        let stages = permit.run(async move { Ok(staged.explain(&context).await?) }).await?;
        let column = |text: &str| Arc::new(StringArray::from(vec![text])) as ArrayRef;
        let row =
            RecordBatch::try_new(query.schema.clone(), vec![column("stages"), column(&stages)]);
        Ok(self.local.run_here(query, permit).await?.chain(stream::iter([Ok(row?)])).boxed())
    }

    /// Waits for `job`, holding none of this node's places, and then streams its answer.
    pub(crate) async fn answer(&self, job: Handle, user: &User) -> Result<Answer> {
        let outputs = Arc::new(job.unconfirmed_results().await?);
        let Order { versions, schema, staged } = Order::decode(&job.plan())?;
        let schema: SchemaRef = StreamReader::try_new(schema.as_slice(), None)?.schema();
        let staged = Arc::new(staged);
        let rows = |permit: &Permit| {
            let (staged, outputs, schema) = (staged.clone(), outputs.clone(), schema.clone());
            let (bucket, session) = (self.member.bucket().clone(), self.local.session(permit));
            let joins = if permit.class() == Class::Alone { Joins::Merged } else { Joins::Hashed };
            async_stream::try_stream! {
                for await batch in staged.answer(&outputs, &bucket, session.task_ctx(), joins).await? {
                    yield conform(batch?, &schema)?;
                }
            }
        };
        let permit = self.local.runner().admit(Class::Light, user).await?;
        let (confirmed, stream) =
            tokio::join!(job.confirm(), self.local.runner().stream(permit, rows));
        let stream = confirmed.map(|()| stream)??;
        Ok(Answer { versions, schema, stream })
    }
}

fn read_by(stage: &crate::stages::Stage, input: usize) -> Input {
    match stage.relay.filter(|relay| relay.stage == input) {
        Some(relay) => Input::Grouped { stage: input, size: relay.fan_in },
        None => Input::Whole(input),
    }
}

fn home(node: &Node) -> Home {
    Home { cache: node.disk.map_or(node.id.as_u64(), u64::from), node: node.id.as_u64() }
}

/// Runs `rows` so that any node can see how it stands, and cancel it.
async fn in_the_open(job: LocalJob, rows: impl Future<Output = Result<Rows>>) -> Result<Rows> {
    async fn step<T>(job: &LocalJob, work: impl Future<Output = Result<T>>) -> Result<T> {
        tokio::select! {
            biased;
            () = job.cancelled() => Err(jobs::Error::Cancelled.into()),
            outcome = work => outcome.inspect_err(|error| job.fail(error.to_string())),
        }
    }
    let mut rows = step(&job, rows).await?;
    let rows = async_stream::try_stream! {
        while let Some(batch) = step(&job, async { rows.next().await.transpose() }).await? {
            yield batch;
        }
        job.succeed();
    };
    Ok(rows.boxed())
}

impl From<jobs::Error> for Error {
    fn from(error: jobs::Error) -> Error {
        let (kind, message) = match &error {
            jobs::Error::Failed(Failure::Refused { code, message }) => {
                (serde_json::from_str(code).unwrap_or(ErrorKind::Internal), message.clone())
            }
            jobs::Error::Swept => (ErrorKind::Unavailable, error.to_string()),
            jobs::Error::Failed(why) => (ErrorKind::Internal, format!("the query failed: {why}")),
            jobs::Error::Cancelled => (ErrorKind::Cancelled, "the query was cancelled".to_owned()),
            jobs::Error::IdInUse => (ErrorKind::Conflict, error.to_string()),
            jobs::Error::Busy => (ErrorKind::Overloaded, error.to_string()),
            jobs::Error::Bucket(cause) if cause.is_transient() => {
                (ErrorKind::Unavailable, error.to_string())
            }
            jobs::Error::Bucket(_) | jobs::Error::Unreadable(_) => {
                (ErrorKind::Internal, error.to_string())
            }
        };
        Error::new(kind, message)
    }
}
