//! The way in: SQL text to an answer.

use std::borrow::Cow;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use apiary_bucket::Bucket;
use apiary_swarm::Member;
use apiary_swarm::jobs::{Handle, Jobs, Runner as JobRunner};
use apiary_table::Tables;
use apiary_upkeep::packs::{Pace, is_pack_key};
use apiary_upkeep::partials::{Partials, is_partial_key};
use datafusion::execution::SessionState;
use futures::future::OptionFuture;
use futures::{FutureExt, StreamExt};

use crate::catalog::{Basis, Catalog, Doubts};
use crate::distributed::swarm::{Quarantine, ShortAnswer, Spreading, Swarm};
use crate::error::{Error, ErrorKind, Result};
use crate::optimizer::Planning;
use crate::optimizer::summaries::partials::{Keeper, Keeping};
use crate::query::Query;
use crate::request::{Answer, Request};
use crate::resources::Resources;
use crate::runtime::rewrites::{Rewrite, Rewrites};
use crate::runtime::{Account, Class, Compute, Config, Permit, Runner};
use crate::scan::{CacheCounts, Reader};
use crate::sql::{self, Source, Statement};
use crate::summary;
use crate::summary::Packer;
use crate::summary::packs::Packs;
use crate::summary::restorer::Restorer;

/// A statement whose first rows take longer than this is logged, with where the time went.
const SLOW: Duration = Duration::from_secs(1);

/// Whoever joins a job that was started again may have to pass several that came to nothing.
const MOST_CHANGES_OF_VERSIONS: usize = 4;

/// How busy an [`Engine`] is.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct Load {
    /// Statements and tasks that hold a place.
    pub running: usize,
    /// Those that wait for one.
    pub queued: usize,
    /// The memory that running work has declared.
    pub reserved_bytes: u64,
    /// The memory in the cache of data files.
    pub cached_bytes: u64,
    /// How that cache, and the one on disk, have done.
    pub cache: CacheCounts,
    /// How many statements have failed with an optional rewrite and succeeded without. Each is a bug.
    pub failed_rewrites: u64,
}

/// Executes SQL on one node. Clones share everything.
#[derive(Debug, Clone)]
pub struct Engine {
    pub(crate) tables: Tables,
    pub(crate) resources: Resources,
    packs: Arc<Packs>,
    restorer: Arc<Restorer>,
    keeping: Keeping,
    pub(crate) swarm: Option<Arc<Swarm>>,
    failed_rewrites: Arc<AtomicU64>,
}

impl Engine {
    /// Call this, and the engine's methods, on the runtime that makes the node's requests.
    pub fn new(tables: Tables, bucket: Bucket, compute: Compute, config: Config) -> Result<Engine> {
        let disk_cache = config.disk_cache.clone();
        let runner = Runner::new(bucket.env().clone(), compute, config)?;
        tables.keep_within(Arc::clone(&runner.memory.files));
        tables.summarise_with(Arc::new(summary::Builder));
        let reader = Reader::new(bucket.object_store(), runner.memory.cache_bytes() as u64)
            .with_disk(disk_cache, bucket.env());
        Ok(Engine {
            packs: Arc::new(Packs::new(bucket.clone(), Pace::default())),
            restorer: Arc::new(Restorer::start(tables.clone(), bucket.env())),
            tables,
            resources: Resources::new(bucket, Arc::new(reader), Arc::new(runner)),
            keeping: Keeping::Auto,
            swarm: None,
            failed_rewrites: Arc::default(),
        })
    }

    /// This engine, with another rule for which partial results are kept.
    pub fn keeping(self, keeping: Keeping) -> Engine {
        Engine { keeping, ..self }
    }

    /// This engine as one of a swarm: it hands large queries out, and works on other nodes'. The
    /// [`Jobs`] follow and cancel queries by id, and give the tasks of upkeep to `upkeep`.
    pub fn in_swarm(
        self,
        member: Member,
        spreading: Spreading,
        quarantine: Arc<dyn Quarantine>,
        upkeep: Option<Arc<dyn JobRunner>>,
    ) -> (Engine, Jobs) {
        let swarm = Swarm::join(self.resources.clone(), member, spreading, quarantine, upkeep);
        let jobs = swarm.jobs.clone();
        (Engine { swarm: Some(Arc::new(swarm)), ..self }, jobs)
    }

    /// Returns when the first rows are ready, or a write has been committed.
    pub async fn execute(&self, request: Request) -> Result<Answer> {
        let rewrites = Rewrites::default();
        if request.without_histograms {
            rewrites.forgo(Rewrite::Histograms);
        }
        if request.without_partials || self.keeping == Keeping::Never {
            rewrites.forgo(Rewrite::KeptPartials);
        }
        // Tests take such a request for the reference, which should share little code with the rest.
        if request.without_summaries {
            rewrites.forgo(Rewrite::SortedWindows);
        }
        let (env, account) = (self.resources.bucket.env(), request.account.clone());
        let (started, id) = (env.now(), request.query_id.clone());
        let answer = match self.swarm.as_ref().zip(id.clone()) {
            Some((swarm, id)) => {
                let (engine, its_rewrites) = (self.clone(), rewrites.clone());
                let attempts = async move { engine.execute_with(request, its_rewrites).await };
                swarm.see_through(id, rewrites, attempts).await
            }
            None => self.execute_with(request, rewrites).await,
        };
        let took = env.since(started);
        if took > SLOW {
            tracing::info!(id, ?took, timing = %account.profile(), "a slow statement");
        }
        answer
    }

    pub(crate) async fn execute_with(
        &self,
        mut request: Request,
        rewrites: Rewrites,
    ) -> Result<Answer> {
        // Nothing has been sent or committed, so it can start again whole.
        let (mut is_first, mut outlasted, mut class) = (true, 0, Class::Light);
        loop {
            let attempt = |permit| self.attempt(&request, &rewrites, is_first, permit);
            let served =
                self.resources.runner.serve(class, &request.account, &request.sql, attempt);
            let error = match served.await {
                Ok(answer) => return Ok(self.noting_failed_rewrites(answer, &rewrites)),
                Err(error) => error,
            };
            match &error.lost_summary {
                Some(key) if is_partial_key(key) && rewrites.allows(Rewrite::KeptPartials) => {
                    self.partials().discard(key).await;
                    rewrites.forgo(Rewrite::KeptPartials);
                }
                Some(key) if is_first && is_pack_key(key) => self.packs.discard(key).await,
                Some(key) if !request.without_summaries => {
                    tracing::error!(%error, "reading raw rows instead");
                    self.restorer.report(key);
                    request.without_summaries = true;
                }
                None if error.is_outlasted && outlasted < MOST_CHANGES_OF_VERSIONS => {
                    if let Some(swarm) = &self.swarm
                        && let Some(answer) = swarm.kept_answer(&request).await?
                    {
                        return Ok(answer);
                    }
                    outlasted += 1
                }
                None if error.is_job_spoilt => rewrites.abandon_job(),
                None if error.may_fit_alone && class != Class::Alone => class = Class::Alone,
                None if rewrites.give_up_after(&error) => {}
                _ => return Err(error),
            }
            if error.lost_summary.is_some() {
                rewrites.abandon_job();
            }
            is_first = false;
        }
    }

    /// Only the end of the answer shows that the fault was not the query's own.
    fn noting_failed_rewrites(&self, answer: Answer, rewrites: &Rewrites) -> Answer {
        let Some((given_up, error)) = rewrites.failure() else { return answer };
        let (count, rows) = (Arc::clone(&self.failed_rewrites), answer.stream);
        let rows = async_stream::try_stream! {
            for await batch in rows {
                yield batch?;
            }
            count.fetch_add(1, Ordering::Relaxed);
            // The test rig looks for these words.
            tracing::error!(?given_up, %error, "an optional rewrite failed");
        };
        Answer { stream: rows.boxed(), ..answer }
    }

    async fn attempt(
        &self,
        request: &Request,
        rewrites: &Rewrites,
        is_first: bool,
        permit: Permit,
    ) -> Result<Answer> {
        let sql = request.sql.clone();
        let statement = permit.run(async move { sql::parse(&sql) }).await?;
        request.scope.require(statement.scope())?;
        let statement = request.in_its_transaction(statement, rewrites).await?;
        match statement {
            Statement::Query(source) => {
                // The last round trip to the ledger is made while the query runs.
                let doubts = Doubts::default();
                let planned = self.plan(
                    request,
                    rewrites,
                    source,
                    &permit,
                    is_first.then_some(&doubts),
                    true,
                );
                let id = request.query_id.as_deref();
                let checked = OptionFuture::from(id.map(|id| self.tables.check_id_for_query(id)));
                // `Err` is an answer that the id has had already, for which nothing need be planned.
                let unless_answered = async {
                    let (earlier, checked) = tokio::join!(self.earlier(request, rewrites), checked);
                    match checked.transpose().map_err(Error::from).and(earlier) {
                        Ok(Some(first)) if rewrites.abandoned_jobs() == 0 => {
                            match ShortAnswer::of(&first).await {
                                Ok(Some(answer)) => Err(answer.give(first)),
                                other => Ok(other.map(|_| Some(first))),
                            }
                        }
                        other => Ok(other),
                    }
                };
                let found = tokio::try_join!(unless_answered, planned.map(Ok));
                let (earlier, planned) = match found {
                    Ok((earlier, planned)) => (earlier?, planned),
                    Err(answer) => {
                        drop(permit);
                        return request.account.time(|profile| &mut profile.swarm, answer).await;
                    }
                };
                let take_id = async {
                    let Some(id) = id else { return Ok(()) };
                    Ok(self.tables.take_id_for_query(id).await?)
                };
                let basis = planned.as_ref().map_or(Basis::default(), |(catalog, query)| {
                    catalog.basis(query.planning.state.execution_props().query_execution_start_time)
                });
                let outcome = self.run(request, rewrites, earlier, planned, permit, take_id).await;
                let answer = doubts.settle().await.and(outcome)?;
                self.settle(request, rewrites, answer, basis).await
            }
            Statement::Write(write) => self.write(request, rewrites, write, permit).await,
        }
    }

    /// `answer`, unless the id of `request` has a job and has had another. `planned` is what this
    /// attempt has read, unless it has gone to the swarm.
    async fn settle(
        &self,
        request: &Request,
        rewrites: &Rewrites,
        answer: Answer,
        planned: Basis,
    ) -> Result<Answer> {
        let (Some(swarm), Some(_)) = (&self.swarm, &request.query_id) else { return Ok(answer) };
        let basis = async {
            match rewrites.is_posted() {
                true => swarm.basis(&as_a_job(request, rewrites)).await,
                false => Ok(planned),
            }
        };
        let settled = swarm.settle(request, answer, basis);
        request.account.time(|profile| &mut profile.swarm, settled).await?.ok_or_else(|| {
            rewrites.abandon_versions();
            Error::outlasted("this id has been answered with other versions".into())
        })
    }

    /// Waits for leave to run work of `class` that is not a statement, such as a task.
    pub async fn admit(&self, class: Class) -> Result<Permit> {
        self.resources.runner.admit(class, &Account::default()).await
    }

    /// A session without tables that can read data files, within the memory of `permit`.
    pub fn session(&self, permit: &Permit) -> SessionState {
        self.resources.session_with(permit, crate::optimizer::add_rules)
    }

    /// Packs are read and merged as heavy work of this engine.
    pub fn packer(&self) -> Packer {
        summary::packs::packer(self.tables.clone(), self.resources.clone())
    }

    /// The partial results that queries have kept.
    pub fn partials(&self) -> &Partials {
        &self.resources.partials
    }

    /// How busy the engine is now.
    pub fn load(&self) -> Load {
        let Runner { memory, admission, .. } = &*self.resources.runner;
        Load {
            running: memory.wanted(),
            queued: admission.queued(),
            reserved_bytes: memory.reserved_bytes() as u64,
            cached_bytes: self.resources.reader.cached_bytes(),
            cache: self.resources.reader.counts(),
            failed_rewrites: self.failed_rewrites.load(Ordering::Relaxed),
        }
    }

    pub(crate) async fn plan(
        &self,
        request: &Request,
        rewrites: &Rewrites,
        source: Source,
        permit: &Permit,
        doubts: Option<&Doubts>,
        is_query: bool,
    ) -> Result<(Catalog, Arc<Query>)> {
        // Somebody may have had the answer of the first job, and the id must not give another.
        let basis = match &self.swarm {
            Some(swarm) if rewrites.abandoned_jobs() == 0 => {
                // A write has one outcome by its ledger.
                match is_query && !rewrites.has_abandoned_versions() {
                    true => swarm.basis_of_another_build(request, &self.tables).await?,
                    false => Basis::default(),
                }
            }
            Some(swarm) if rewrites.has_abandoned_versions() => swarm.later_basis(request).await?,
            Some(swarm) => swarm.basis(request).await?,
            None => Basis::default(),
        };
        source.needs.tables.keys().for_each(|table| self.partials().anticipate(table));
        let pin = async {
            let refreshed = self.packs.refresh(source.needs.tables.keys());
            let catalog =
                tokio::join!(Catalog::pin(&self.tables, &source.needs, &basis, doubts), refreshed)
                    .0?;
            let packs = match request.without_summaries {
                true => None,
                false => Some(self.packs.of(catalog.snapshots().collect()).await),
            };
            Ok::<_, Error>((catalog, packs))
        };
        let (catalog, packs) = request.account.time(|profile| &mut profile.ledger, pin).await?;
        let mut state = self.session(permit);
        state.config_mut().options_mut().extensions.insert(rewrites.clone());
        request.time_zone.apply_to(state.config_mut().options_mut());
        let start_time = &mut state.execution_props_mut().query_execution_start_time;
        *start_time = basis.start_time.or(*start_time);
        catalog.register(&state)?;
        let env = self.resources.bucket.env().clone();
        let keeper = Some(Keeper {
            partials: Arc::clone(&self.resources.partials),
            keeping: self.keeping,
            build: self.tables.member().build(),
        });
        let planning = Planning { state, env, packs, facts: Arc::default(), keeper };
        let plan = permit.run(Query::plan(planning, source.tree));
        let query = request.account.time(|profile| &mut profile.plan, plan).await?;
        Ok((catalog, Arc::new(query)))
    }

    pub(crate) async fn earlier(
        &self,
        request: &Request,
        rewrites: &Rewrites,
    ) -> Result<Option<Handle>> {
        match &self.swarm {
            Some(swarm) => swarm.earlier(&as_a_job(request, rewrites)).await,
            None => Ok(None),
        }
    }

    /// A job that is joined has its own plan, so it does not matter if planning has failed since.
    pub(crate) async fn run(
        &self,
        request: &Request,
        rewrites: &Rewrites,
        earlier: Option<Handle>,
        planned: Result<(Catalog, Arc<Query>)>,
        permit: Permit,
        before_posting: impl Future<Output = Result<()>>,
    ) -> Result<Answer> {
        let noted = |error: Error| {
            if error.is_outlasted {
                rewrites.abandon_versions();
            }
            error
        };
        if let (Some(swarm), Some(job)) = (&self.swarm, earlier) {
            drop((planned, permit));
            rewrites.make_final();
            return match swarm.answer(job, &request.account, rewrites).await {
                Err(error)
                    if error.kind() == ErrorKind::Damaged && error.lost_summary.is_none() =>
                {
                    let basis = swarm.basis(&as_a_job(request, rewrites)).await?;
                    Err(noted(basis.explain(&self.tables, error).await))
                }
                outcome => outcome,
            };
        }
        let (catalog, query) = planned?;
        let answer = match &self.swarm {
            Some(swarm) => {
                swarm
                    .run(&as_a_job(request, rewrites), &catalog, query, permit, before_posting)
                    .await
            }
            None => query.start(&self.resources.runner, permit).await.map(|stream| Answer {
                versions: catalog.versions(),
                schema: query.schema.clone(),
                stream,
            }),
        };
        match answer {
            Ok(answer) => Ok(Answer { stream: catalog.guard(answer.stream), ..answer }),
            Err(error) => Err(noted(catalog.explain(error).await)),
        }
    }

    pub(crate) fn resources(&self) -> &Resources {
        &self.resources
    }
}

/// `request` under the id of this attempt's job. Every node that is sent it comes to the same one,
/// since each finds the earlier jobs to have failed in the same way.
fn as_a_job<'a>(request: &'a Request, rewrites: &Rewrites) -> Cow<'a, Request> {
    let mut request = Cow::Borrowed(request);
    for _ in 0..rewrites.abandoned_jobs() {
        request.to_mut().query_id = request.query_id.as_deref().map(Jobs::successor_of);
    }
    request
}
