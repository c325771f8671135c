//! Queries as jobs of the swarm: the join between [stages](super), which knows nothing of
//! nodes, and [`apiary_swarm::jobs`], which knows no SQL.
//!
//! The node that takes a query plans it. If the work is small it runs there, and if it may be, it is tried
//! there first. Otherwise the staged
//! plan becomes a job, with all that is needed to answer, so that the same id sent to any node gets
//! the same rows of the same versions.

mod answered;
mod kept;
mod last_step;
mod long_query;
mod long_write;
mod prefetch;
mod quarantine;
mod staging;
mod stock;
mod stored_answer;
mod tables;
mod tasks;

use std::collections::BTreeMap;
use std::sync::Arc;

use apiary_bucket::Task;
use apiary_swarm::jobs::{
    self, Handle, Input, Jobs, Kind, LastStep, LocalJob, Notice, Runner, Spec,
};
use apiary_swarm::running::Viewer;
use apiary_swarm::{Member, Node};
use apiary_table::{AsOf, TableName, Tables, Version};
use arrow::datatypes::SchemaRef;
use arrow::ipc::reader::StreamReader;
use arrow::ipc::writer::StreamWriter;
use bytes::Bytes;
use chrono::{DateTime, Utc};
use futures::{FutureExt, StreamExt, TryStreamExt};
use serde::{Deserialize, Serialize};
use tokio::sync::Semaphore;

pub(crate) use self::answered::ShortAnswer;
pub(crate) use self::long_query::LongQuery;
pub use self::quarantine::{Quarantine, run_quarantined};
use self::staging::{Candidate, Worth};
pub(crate) use self::staging::{
    Explain, ForecastBytes, IsWorthSpreading, RunLastStep, Stage, TryHere,
};
pub(crate) use self::stock::StockCard;
use self::tables::References;
pub(crate) use self::tasks::{OpenJob, Prepare, ReadActivity, RunTask};
use self::tasks::{OpenPlan, TaskRunner};
use apiary_exec::buffers::Buffers;
use apiary_exec::error::{Error, ErrorKind, Result};
use apiary_exec::runtime::rewrites::{Rewrite, Rewrites};
use apiary_exec::runtime::{Rows, SwarmAdmissionClass};
use apiary_exec::wire::Columns;
use apiary_planner::catalog::{Catalog, ReadSnapshot};

use crate::distributed::{Homes, StagedPlan};
use crate::plan::Planned;
use crate::request::{Answer, Request};
use crate::worker::{Client, Permit, Worker};

/// A task uses every thread. With two, one computes while the other waits for the store.
const TASK_BUDGETS: usize = 2;

const ZSTD_LEVEL: i32 = 3;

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
    worker: Worker,
    tables: Tables,
    buffers: Buffers,
    admission_class: SwarmAdmissionClass,
    member: Member,
    pub(crate) jobs: Jobs,
    pub(crate) spreading: Spreading,
    /// Places for the queries that go on without their clients.
    unattended: Arc<Semaphore>,
    _prefetching: Task<()>,
}

/// A job's plan.
#[derive(Serialize, Deserialize)]
struct Order {
    versions: BTreeMap<String, u64>,
    /// The columns of the answer, as an Arrow stream without batches.
    schema: Vec<u8>,
    staged: StagedPlan,
    references: References,
    /// The `--memory` of the node that took the query.
    takers_memory_bytes: usize,
}

/// How an [`Order`] begins in every release, down to the start time in its query spec. This must not change.
#[derive(Deserialize)]
struct Opening {
    versions: BTreeMap<String, u64>,
    _schema: Vec<u8>,
    _id: u64,
    _sql: String,
    _settings: Vec<(String, String)>,
    start_time: Option<DateTime<Utc>>,
}

impl Opening {
    /// The bytes of the opening of an `order`, and those after it.
    fn split(order: &[u8]) -> postcard::Result<(&[u8], &[u8])> {
        let (_, rest) = postcard::take_from_bytes::<Opening>(order)?;
        Ok(order.split_at(order.len() - rest.len()))
    }
}

impl Order {
    /// Every node of the job reads these bytes, so all that follows the [`Opening`] is compressed.
    fn encode(&self) -> Bytes {
        let plain = postcard::to_stdvec(self).expect("a plan is plain data");
        let (opening, rest) = Opening::split(&plain).expect("an order begins with its opening");
        let rest = zstd::bulk::compress(rest, ZSTD_LEVEL).expect("anything compresses");
        [opening, &rest].concat().into()
    }

    fn decode(bytes: &[u8]) -> Result<Order> {
        let decode = || -> std::result::Result<Order, Box<dyn std::error::Error>> {
            let (opening, rest) = Opening::split(bytes)?;
            Ok(postcard::from_bytes(&[opening, &zstd::decode_all(rest)?].concat())?)
        };
        decode().map_err(|error| Error::new(ErrorKind::Internal, format!("not a plan: {error}")))
    }

    fn into_spec(self, sql: &str, pins: Vec<String>) -> Spec {
        let stage = |(number, stage): (usize, &crate::distributed::Stage)| jobs::Stage {
            affinities: self.staged.affinities(number),
            inputs: stage.inputs.iter().map(|&input| read_by(stage, input)).collect(),
        };
        Spec {
            kind: Kind::Query,
            statement: sql.to_owned(),
            plan: self.encode(),
            stages: self.staged.stages().iter().enumerate().map(stage).collect(),
            pins,
            answer_reads_pins: self.staged.answer_reads_tables,
        }
    }
}

impl Swarm {
    pub(crate) fn join(
        worker: Worker,
        tables: Tables,
        buffers: Buffers,
        member: Member,
        spreading: Spreading,
        quarantine: Arc<dyn Quarantine>,
        upkeep: Option<Arc<dyn Runner>>,
    ) -> Swarm {
        let tasks = TaskRunner { worker: worker.clone(), tables: tables.clone(), quarantine };
        let mut runners = BTreeMap::from([(Kind::Query, Arc::new(tasks) as Arc<dyn Runner>)]);
        runners.extend(upkeep.map(|upkeep| (Kind::Upkeep, upkeep)));
        let jobs = Jobs::start(member.clone(), TASK_BUDGETS, runners);
        let admission_class = SwarmAdmissionClass::new(member.bucket().env().clone());
        let prefetching =
            prefetch::run(worker.clone(), tables.clone(), member.clone(), jobs.clone());
        let _prefetching = member.bucket().spawn(prefetching);
        let unattended = Arc::new(Semaphore::new(last_step::MOST_UNATTENDED));
        Swarm {
            worker,
            tables,
            buffers,
            admission_class,
            member,
            jobs,
            spreading,
            unattended,
            _prefetching,
        }
    }

    /// How many queries wait for leave to become jobs.
    pub(crate) fn queued(&self) -> usize {
        self.admission_class.queued()
    }

    /// About how many nodes would share a large query.
    pub(crate) fn nodes_to_spread_over(&self) -> usize {
        match self.spreading {
            Spreading::Never => 1,
            Spreading::Auto | Spreading::Always => self.member.roster().alive().count(),
        }
    }

    /// The jobs, as the sender of `request` may use them.
    fn jobs_for(&self, request: &Request) -> Jobs {
        self.jobs.on_behalf_of(request.sender.as_ref().map_or(&Viewer::NODE, |it| &it.viewer))
    }

    /// Whether no other node is known.
    pub(crate) fn is_alone(&self) -> bool {
        self.member.roster().alive().nth(1).is_none()
    }

    /// The job that `request` became when it was first sent, if it became one.
    pub(crate) async fn earlier(&self, request: &Request) -> Result<Option<Handle>> {
        self.jobs.anticipate();
        let Some(id) = &request.query_id else { return Ok(None) };
        Ok(self.jobs.join(id, &request.identity()).await?)
    }

    /// What that job read.
    pub(crate) async fn read_snapshot(&self, request: &Request) -> Result<ReadSnapshot> {
        let Some(job) = self.earlier(request).await? else { return Ok(ReadSnapshot::default()) };
        let Order { staged, references, .. } = Order::decode(&job.plan())?;
        let snapshots = references.resolve(&self.tables).await?;
        Ok(ReadSnapshot { snapshots, start_time: staged.query_spec.start_time })
    }

    /// What the job read that another build made of `request`, as far as that is still in the history.
    /// This node cannot join that job, but it can come to the same answer.
    pub(crate) async fn read_snapshot_of_another_build(
        &self,
        request: &Request,
        tables: &Tables,
    ) -> Result<ReadSnapshot> {
        let Some(id) = &request.query_id else { return Ok(ReadSnapshot::default()) };
        let plan = self.jobs.plan_of_another_build(id, &request.identity()).await?;
        let opening = plan.and_then(|plan| postcard::from_bytes::<Opening>(&plan).ok());
        let Some(Opening { versions, start_time, .. }) = opening else {
            return Ok(ReadSnapshot::default());
        };
        let mut snapshots = BTreeMap::new();
        for (name, version) in versions {
            let (table, as_of) = (TableName::parse(&name)?, AsOf::Version(Version(version)));
            match tables.snapshot_as_of(&table, as_of).await {
                Err(apiary_table::Error::NoSuchVersion { .. }) => {
                    return Ok(ReadSnapshot::default());
                }
                found => snapshots.insert(name, found?.0),
            };
        }
        Ok(ReadSnapshot { snapshots, start_time })
    }

    /// Runs `query` wherever it is best run. It becomes a job only once `before_posting` has succeeded.
    pub(crate) async fn run(
        &self,
        request: &Request,
        rewrites: &Rewrites,
        catalog: &Catalog,
        query: Planned,
        permit: Permit,
        before_posting: impl Future<Output = Result<()>>,
    ) -> Result<Answer> {
        let (versions, schema, client) =
            (catalog.versions(), query.schema(), permit.client().clone());
        let candidate =
            Candidate { query: query.query.clone(), force: self.spreading == Spreading::Always };
        let mut notice = self.jobs_for(request).notice(request.query_id.as_deref());
        let before_posting = before_posting.shared();
        let staged = match self.spreading != Spreading::Never && rewrites.allows(Rewrite::Stages) {
            true => {
                let notice = (!query.is_explain).then(|| (&mut notice, before_posting.clone()));
                let staged = self.stage(&request.sql, catalog, &candidate, &permit, notice);
                request.account.time(|profile| &mut profile.plan, staged).await?
            }
            false => None,
        };
        let stream = match staged.map(|staged| (staged, notice)) {
            Some((staged, _)) if query.is_explain => {
                permit.call(Explain { query: query.query, staged }).await?.into_rows(client)
            }
            Some((staged, notice)) => {
                if let Some(limits) = request.sender.as_ref().map(|it| it.limits)
                    && limits.most_bytes.is_some()
                    && let Some(bytes) = permit.call(ForecastBytes(query.query.clone())).await?
                {
                    limits.check_forecast(bytes)?;
                }
                if let Some(first) = permit.call(TryHere(candidate)).await? {
                    let stream =
                        self.follow(request, async { Ok(first.into_rows(client)) }).await?;
                    return Ok(Answer { versions, schema, stream });
                }
                drop((query, permit));
                let references = References::to(catalog, &self.tables);
                let (settled, references) = tokio::join!(catalog.doubts.settle(), references);
                let references = settled.and(references)?;
                rewrites.make_final();
                let _turn = self.admission_class.enter(&request.account).await?;
                let schema = StreamWriter::try_new(Vec::new(), &schema)?.into_inner()?;
                let takers_memory_bytes = self.worker.node_bytes();
                let spec = Order { versions, schema, staged, references, takers_memory_bytes }
                    .into_spec(&request.identity(), catalog.pin_names());
                let submit = async {
                    before_posting.await?;
                    Result::Ok(notice.submit(spec).await?)
                };
                let job = request.account.time(|profile| &mut profile.swarm, submit).await?;
                return self.answer(job, &client, rewrites).await;
            }
            // A try that is cut short is followed by another, so its id must not be seen to have failed.
            None if permit.is_fast_path() => match query.start(permit).await {
                Err(error) if error.is_cut_short() => return Err(error),
                rows => self.follow(request, async { rows }).await?,
            },
            None => self.follow(request, query.start(permit)).await?,
        };
        Ok(Answer { versions, schema, stream })
    }

    /// Runs `rows` here, so that any node can see how they stand if `request` has an id.
    async fn follow(
        &self,
        request: &Request,
        rows: impl Future<Output = Result<Rows>>,
    ) -> Result<Rows> {
        match &request.query_id {
            Some(id) => {
                in_the_open(self.jobs_for(request).start_local(id, &request.identity()), rows).await
            }
            None => rows.await,
        }
    }

    /// The query cut into stages, unless it is better run here. Meanwhile a large swarm is given `notice` of it, and
    /// what must come before its posting is begun.
    async fn stage(
        &self,
        sql: &str,
        catalog: &Catalog,
        candidate: &Candidate,
        permit: &Permit,
        notice: Option<(&mut Notice, impl Future)>,
    ) -> Result<Option<StagedPlan>> {
        let homes_of = |worker_set: Vec<Node>| {
            Homes::new(&worker_set, &self.member.roster(), catalog.rows_of_largest())
                .easing(&self.jobs.eased())
        };
        let is_alone = self.is_alone();
        let worth =
            permit.call(IsWorthSpreading { candidate: candidate.clone(), is_alone }).await?;
        if worth == Worth::No {
            return Ok(None);
        }
        // One round trip is little to a query this large, and lets in a node that has just come.
        // The worker set is nearly always as it was, so the plan is made meanwhile.
        let last_known = || homes_of(self.jobs.last_known_worker_set());
        let meanwhile = async {
            if let Some((notice, before_posting)) = notice.filter(|_| worth == Worth::Yes)
                && notice.give(last_known().present.len())
            {
                before_posting.await;
            }
        };
        let on_a_guess = async {
            // Among hundreds some node is eased every few seconds, and the plan would have to be made again.
            self.jobs.catch_up_on_laggards().await;
            let likely = last_known();
            (likely.clone(), self.stage_among(likely, sql, candidate, permit).await)
        };
        let ((), worker_set, (likely, staged)) =
            tokio::join!(meanwhile, self.jobs.worker_set(), on_a_guess);
        match homes_of(worker_set?) {
            homes if homes == likely => staged,
            homes => self.stage_among(homes, sql, candidate, permit).await,
        }
    }

    async fn stage_among(
        &self,
        homes: Homes,
        sql: &str,
        candidate: &Candidate,
        permit: &Permit,
    ) -> Result<Option<StagedPlan>> {
        if homes.present.len() < 2 && !candidate.force {
            return Ok(None);
        }
        let id = self.member.bucket().env().random_u64();
        permit.call(Stage { candidate: candidate.clone(), sql: sql.to_owned(), homes, id }).await
    }

    /// Waits for `job`, holding none of this node's places, and then streams its answer.
    pub(crate) async fn answer(
        &self,
        job: Handle,
        client: &Client,
        rewrites: &Rewrites,
    ) -> Result<Answer> {
        if job.was_joined() {
            rewrites.note_joining();
        }
        client.note_job(job.gauge());
        let (mut step, account) = (job.last_step(), client.account());
        let plan = OpenPlan::of(&job)?;
        let outputs = account.time(|profile| &mut profile.swarm, job.unconfirmed_results());
        let (outputs, opened) = tokio::join!(outputs, plan.in_worker());
        let outputs = outputs.map_err(Error::from);
        let mut errors = outputs.as_ref().err().into_iter().chain(opened.as_ref().err());
        if let Some(gone) = errors.find(|error| error.kind() == ErrorKind::NotFound) {
            return Err(outlasted_if_gone(gone.clone(), rewrites));
        }
        let outputs = Arc::new(outputs?);
        rewrites.note_last_step();
        let pins = job.keep_for_reading();
        let schema: SchemaRef = StreamReader::try_new(plan.schema.as_slice(), None)?.schema();
        let start = async {
            let permit = client.admit_again().await?;
            let staged = plan.in_worker().await?;
            let last_step = RunLastStep { staged, outputs, columns: Columns(schema.clone()) };
            let (confirmed, first) = tokio::join!(job.confirm(), permit.call(last_step));
            Ok(confirmed.map(|()| first)??.into_rows(client.clone()))
        };
        let mut rows = part_of(&mut step, start).await?;
        let stream = async_stream::try_stream! {
            let _kept_with_the_stream = (job, pins);
            while let Some(batch) = part_of(&mut step, rows.try_next()).await? {
                yield batch;
            }
            step.succeed().await?;
        };
        Ok(Answer { versions: plan.versions.clone(), schema, stream: stream.boxed() })
    }
}

/// A job's pins may have come too late to keep the versions that it refers to. If that is the `error` of
/// reading them, the query is to start again at others.
pub(crate) fn outlasted_if_gone(error: Error, rewrites: &Rewrites) -> Error {
    if error.kind() != ErrorKind::NotFound {
        return error;
    }
    rewrites.abandon_versions();
    Error::outlasted(error.to_string())
}

fn read_by(stage: &crate::distributed::Stage, input: usize) -> Input {
    match stage.relay.filter(|relay| relay.stage == input) {
        Some(relay) => Input::Grouped { stage: input, size: relay.fan_in },
        None => Input::Whole(input),
    }
}

/// Does a part of the work of `job`, unless that is cancelled first.
async fn step<T>(job: &LocalJob, work: impl Future<Output = Result<T>>) -> Result<T> {
    tokio::select! {
        biased;
        () = job.cancelled() => Err(jobs::Error::Cancelled.into()),
        outcome = work => outcome.inspect_err(|error| job.fail(error.to_string())),
    }
}

/// The same for a part of the last `step` of a job. Only an error of the query's own is its end.
async fn part_of<T>(step: &mut LastStep, work: impl Future<Output = Result<T>>) -> Result<T> {
    let outcome = step.unless_cancelled(work).await?;
    if let Err(error) = &outcome
        && error.kind() == ErrorKind::Invalid
    {
        step.fail(error.to_string()).await?;
    }
    outcome
}

/// Runs `rows` so that any node can see how it stands, and cancel it.
async fn in_the_open(job: LocalJob, rows: impl Future<Output = Result<Rows>>) -> Result<Rows> {
    let mut rows = step(&job, rows).await?;
    let rows = async_stream::try_stream! {
        while let Some(batch) = step(&job, async { rows.next().await.transpose() }).await? {
            yield batch;
        }
        job.succeed();
    };
    Ok(rows.boxed())
}
