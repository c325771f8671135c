//! The engine's entry point, which takes a statement from SQL text to an answer, with its retries.

use std::borrow::Cow;
use std::collections::BTreeSet;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use apiary_bucket::Bucket;
use apiary_exec::buffers::{Buffer, Buffers};
use apiary_exec::error::{Error, ErrorKind, Result, Retry};
use apiary_exec::runtime::rewrites::{Rewrite, Rewrites};
use apiary_exec::runtime::{self, Account, Class};
use apiary_planner::catalog::{Catalog, Doubts, ReadSnapshot, likely_behind_views};
use apiary_planner::optimizer::Keeping;
use apiary_planner::optimizer::summaries::SearchAbove;
use apiary_planner::resources::{Load, Resources};
use apiary_planner::sql::{Source, Statement, with_past_in_utc};
use apiary_planner::summary;
use apiary_planner::summary::restorer::Restorer;
use apiary_swarm::Member;
use apiary_swarm::jobs::{Handle, Jobs, Runner as JobRunner};
use apiary_swarm::running::Register;
use apiary_table::{Memory, Tables};
use apiary_upkeep::packs::Courier;
use apiary_upkeep::partials::{Limits, Partials};
use datafusion::execution::SessionState;
use futures::channel::oneshot;
use futures::future::{OptionFuture, Shared, try_join3};
use futures::{FutureExt, StreamExt};

use crate::distributed::swarm::{
    LongQuery, Quarantine, ShortAnswer, Spreading, Swarm, outlasted_if_gone,
};
use crate::oversight::{Controls, oversee, oversee_write};
use crate::packer::{self, Packer};
use crate::plan::{DiscardSummary, Planned};
use crate::planning::Plan;
use crate::read_ahead::Meanwhile;
use crate::referrals::Referrals;
use crate::request::{Answer, Request, Sender};
use crate::retry::{Attempt, Preparation};
use crate::worker::{Client, Launcher, Permit, Session, Worker};

/// A statement whose first rows take longer than this is logged, with where the time went.
const SLOW: Duration = Duration::from_secs(1);

/// Metrics are given without the latest from a worker that takes longer than this.
const REPORT_PATIENCE: Duration = Duration::from_secs(1);

/// Executes SQL on one node. Clones share everything.
#[derive(Debug, Clone)]
pub struct Engine {
    pub(crate) tables: Tables,
    pub(crate) bucket: Bucket,
    pub(crate) worker: Worker,
    /// The worker's resources, if the worker runs in this process.
    local: Option<Resources>,
    buffers: Buffers,
    restorer: Arc<Restorer>,
    courier: Arc<Courier>,
    keeping: Keeping,
    search_above: SearchAbove,
    pub(crate) sharing_above: Option<u64>,
    pub(crate) swarm: Option<Arc<Swarm>>,
    pub(crate) register: Register,
    referrals: Arc<Referrals>,
    failed_rewrites: Arc<AtomicU64>,
}

impl Engine {
    /// An engine whose statements run in the processes that `launcher` starts. They share `memory` with the
    /// node. Call this, and the engine's methods, on the runtime that makes the node's requests.
    pub fn start(
        tables: Tables,
        bucket: Bucket,
        memory: Arc<Memory>,
        launcher: Arc<dyn Launcher>,
    ) -> Engine {
        let runtime = tokio::runtime::Handle::current();
        let worker = Worker::start(launcher, bucket.clone(), Arc::clone(&memory), runtime);
        Engine::with_worker(tables, bucket, memory, worker, None)
    }

    pub(crate) fn with_worker(
        tables: Tables,
        bucket: Bucket,
        memory: Arc<Memory>,
        worker: Worker,
        local: Option<Resources>,
    ) -> Engine {
        tables.keep_within(Arc::clone(&memory));
        tables.summarise_with(Arc::new(summary::Builder));
        let restorer = Arc::new(Restorer::start(tables.clone(), bucket.env()));
        worker.restore_with(&restorer);
        let register = Register::start(tables.member().clone());
        Engine {
            restorer,
            courier: Arc::default(),
            referrals: Arc::new(Referrals::new(bucket.env().clone(), register.clone())),
            register,
            buffers: Buffers::new(bucket.env().clone(), memory),
            tables,
            bucket,
            worker,
            local,
            keeping: Keeping::Auto,
            search_above: SearchAbove::default(),
            sharing_above: None,
            swarm: None,
            failed_rewrites: Arc::default(),
        }
    }

    /// This engine, with another rule for which partial results are kept.
    pub fn keeping(self, keeping: Keeping) -> Engine {
        Engine { keeping, ..self }
    }

    /// This engine, which searches in place of fetching more than so many `cells`. For tests, whose tables are small.
    pub fn searching_above(self, cells: u64) -> Engine {
        Engine { search_above: SearchAbove(cells), ..self }
    }

    /// This engine, which has the swarm rewrite files of more than so many `bytes`. For tests, whose tables are small.
    pub fn sharing_rewrites_above(self, bytes: Option<u64>) -> Engine {
        Engine { sharing_above: bytes, ..self }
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
        let swarm = Swarm::join(
            self.worker.clone(),
            self.tables.clone(),
            self.buffers.clone(),
            member,
            spreading,
            quarantine,
            Some(self.runner_of_rewrites_and(upkeep)),
        );
        let jobs = swarm.jobs.clone();
        (Engine { swarm: Some(Arc::new(swarm)), ..self }, jobs)
    }

    /// Returns when the first rows are ready, or a write has been committed.
    pub async fn execute(&self, request: Request) -> Result<Answer> {
        self.execute_for(request, false).await
    }

    /// The same for a client that may hang up and ask another node. If this is dropped, a long statement that has an id
    /// goes on, and is committed or answered if that id is sent again.
    pub async fn execute_joinably(&self, request: Request) -> Result<Answer> {
        self.execute_for(request, true).await
    }

    async fn execute_for(&self, mut request: Request, may_move_on: bool) -> Result<Answer> {
        request.sql = with_past_in_utc(&request.sql, &request.time_zone).unwrap_or(request.sql);
        let rewrites = Rewrites::default();
        if request.without_histograms {
            rewrites.forgo(Rewrite::Histograms);
        }
        if request.without_partials || self.keeping == Keeping::Never {
            rewrites.forgo(Rewrite::KeptPartials);
        }
        // Tests use a request without summaries as their reference answer, so it should share
        // little code with the optimised paths.
        if request.without_summaries {
            rewrites.forgo(Rewrite::SortedWindows);
        }
        let (env, account) = (self.bucket.env(), request.account.clone());
        let (started, id) = (env.now(), request.query_id.clone());
        let has_peers = || self.swarm.as_ref().is_some_and(|swarm| !swarm.is_alone());
        account.note_can_go_elsewhere(may_move_on && has_peers());
        let write = self.swarm.as_ref().and_then(|swarm| swarm.long_statement(&request));
        let answer = match self.swarm.as_ref().zip(id.clone().zip(write)) {
            Some((swarm, (id, write))) => {
                let (engine, its_rewrites, seen) =
                    (self.clone(), rewrites.clone(), rewrites.clone());
                let _attending = write.attend(move || seen.is_long_write());
                let query = LongQuery::of(swarm, &request).filter(|_| may_move_on);
                let its_query = query.clone();
                let attempts = async move {
                    let (rewrites, query) = (its_rewrites, its_query.as_deref());
                    let attempts = Box::pin(engine.execute_with(request, rewrites.clone(), query));
                    match query {
                        Some(query) => query.race(&rewrites, attempts).await,
                        None => attempts.await,
                    }
                };
                swarm.see_through(id, rewrites, may_move_on.then_some(write), query, attempts).await
            }
            None => self.execute_with(request, rewrites, None).await,
        };
        let took = env.since(started);
        if took > SLOW {
            tracing::info!(id, ?took, timing = %account.profile(), "a slow statement");
        }
        answer
    }

    pub(crate) async fn execute_with(
        &self,
        request: Request,
        rewrites: Rewrites,
        long: Option<&LongQuery>,
    ) -> Result<Answer> {
        let client =
            Client::with_rewrites(self.worker.clone(), request.account.clone(), rewrites.clone());
        let statement = (&*request.sql, request.query_id.as_deref());
        let attendance =
            request.sender.as_ref().map(|it| self.controls().attend_to(it, statement, &client));
        let attempts = Box::pin(self.make_attempts(request, rewrites, long, client));
        oversee(attendance, attempts).await
    }

    /// Does the `work` of a write that a door carries out itself, such as `COPY`, so that it is listed and can be stopped.
    pub async fn oversee_own<T, E: From<Error>>(
        &self,
        sender: &Sender,
        sql: &str,
        work: impl Future<Output = std::result::Result<T, E>>,
    ) -> std::result::Result<T, E> {
        let rewrites = Rewrites::default();
        rewrites.note_write();
        let client = Client::with_rewrites(self.worker.clone(), Default::default(), rewrites);
        oversee_write(self.controls().attend_to(sender, (sql, None), &client), work).await
    }

    pub(crate) fn controls(&self) -> Controls {
        Controls {
            bucket: self.bucket.clone(),
            register: self.register.clone(),
            tables: self.tables.clone(),
            jobs: self.swarm.as_ref().map(|swarm| swarm.jobs.clone()),
        }
    }

    async fn make_attempts(
        &self,
        mut request: Request,
        rewrites: Rewrites,
        long: Option<&LongQuery>,
        client: Client,
    ) -> Result<Answer> {
        let mut attempt = Attempt::FIRST;
        attempt.reads_summaries = !request.without_summaries;
        loop {
            let run = |permit| self.attempt(&request, &rewrites, attempt.is_first, long, permit);
            let outcome = tokio::select! {
                biased;
                outcome = client.serve(attempt.class, &request.sql, run) => outcome,
                busy = self.referrals.until_better_elsewhere(&request, &client), if attempt.is_first => {
                    return Err(busy);
                }
            };
            let error = match outcome {
                Ok(answer) => return Ok(self.noting_failed_rewrites(answer, &rewrites)),
                Err(error) => rewrites.blame_size(error),
            };
            attempt.reads_partials = rewrites.allows(Rewrite::KeptPartials);
            attempt.has_joined = rewrites.has_joined();
            let Some((next, preparation)) = attempt.after(&error) else { return Err(error) };
            match preparation {
                Preparation::Nothing => {}
                Preparation::DiscardPartial(key) => {
                    client.call(DiscardSummary(key)).await.ok();
                    rewrites.forgo(Rewrite::KeptPartials);
                    rewrites.abandon_job();
                }
                Preparation::ForgoPartials => {
                    rewrites.forgo(Rewrite::KeptPartials);
                    rewrites.abandon_job();
                }
                Preparation::ForgoEstimates => {
                    rewrites.forgo(Rewrite::Estimates);
                    rewrites.abandon_job();
                }
                Preparation::DiscardPack(key) => {
                    client.call(DiscardSummary(key)).await.ok();
                    rewrites.abandon_job();
                }
                Preparation::RestoreSummary(key) => {
                    tracing::error!(%error, "reading raw rows instead");
                    self.restorer.report(&key);
                    rewrites.abandon_job();
                }
                Preparation::LookForRecordedAnswer => {
                    if let Some(swarm) = &self.swarm
                        && let Some(answer) = swarm.kept_answer(&request).await?
                    {
                        return Ok(answer);
                    }
                }
                Preparation::AbandonJob => rewrites.abandon_job(),
                Preparation::GiveUpRewrites if rewrites.give_up_after(&error) => {}
                Preparation::GiveUpRewrites => return Err(error),
            }
            (attempt, request.without_summaries) = (next, !next.reads_summaries);
        }
    }

    /// Logs the rewrites that were given up, once the answer has ended well without them. Until then the
    /// failure may have been the query's own.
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
        long: Option<&LongQuery>,
        permit: Permit,
    ) -> Result<Answer> {
        permit.client().set_now(request.now());
        let statement = permit.parse(&request.sql).await?;
        request.scope.require(statement.scope())?;
        let mut statement = request.in_its_transaction(statement, rewrites).await?;
        if let Some((source, sender)) = statement.source_mut().zip(request.sender.as_ref()) {
            source.needs.running = Some((self.register.clone(), sender.viewer.clone()));
        }
        match statement {
            Statement::Query(source) => {
                // The snapshots' last check against the ledger is made while the query runs.
                // `doubts` collects those checks, and no row is returned until they have passed.
                let doubts = Doubts::default();
                let (has_no_job, no_job) = oneshot::channel();
                let planned = self.plan(
                    request,
                    rewrites,
                    source,
                    &permit,
                    is_first.then_some(&doubts),
                    Some(no_job.shared()),
                );
                let id = request.query_id.as_deref();
                // `Err` is not a failure here. It carries the answer that is already recorded for
                // this query id, and makes `try_join!` drop the planning.
                let unless_answered = async {
                    let long = long.filter(|it| !it.has_begun());
                    let (earlier, unspread) = match self.is_id_taken(request).await {
                        Ok(true) => {
                            let unspread = OptionFuture::from(long.map(LongQuery::look));
                            tokio::join!(self.earlier(request, rewrites), unspread)
                        }
                        unused => (unused.map(|_| None), None),
                    };
                    match earlier {
                        Ok(Some(first)) if rewrites.abandoned_jobs() == 0 => {
                            match ShortAnswer::of(&first).await {
                                Ok(Some(answer)) => Err(answer.give(first).left_future()),
                                other => Ok(other.map(|_| Some(first))),
                            }
                        }
                        Ok(None) => {
                            if let Some(long) = long
                                && let Some(left) = long.before_beginning(unspread.flatten()).await
                            {
                                return Err(futures::future::ready(left).right_future());
                            }
                            has_no_job.send(()).ok();
                            Ok(Ok(None))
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
                let read_snapshot =
                    planned.as_ref().map_or(ReadSnapshot::default(), |(catalog, query)| {
                        catalog.read_snapshot(query.start_time)
                    });
                let had_job = earlier.is_some() || !is_first;
                let run = self.run(request, rewrites, earlier, planned, permit, take_id);
                let answer = match Box::pin(run).await {
                    Err(error) => return doubts.settle().await.and(Err(error)),
                    Ok(answer) => answer,
                };
                let may_have_job = async {
                    match &self.swarm {
                        Some(swarm) if !had_job && !rewrites.is_posted() => {
                            let look = swarm.has_job(request);
                            request.account.time(|profile| &mut profile.swarm, look).await
                        }
                        _ => Ok(true),
                    }
                };
                let (settled, may_have_job) = tokio::join!(doubts.settle(), may_have_job);
                match settled.and(may_have_job)? {
                    true => self.agree_on_answer(request, rewrites, answer, read_snapshot).await,
                    false => Ok(answer),
                }
            }
            Statement::ExplainWrite(sql) => {
                Box::pin(self.explain_write(request, rewrites, sql, permit)).await
            }
            Statement::Write(write) => {
                let (permit, _working) = match &self.swarm {
                    Some(swarm) => swarm.begin_write(request, rewrites, &write, permit).await?,
                    None => (permit, None),
                };
                self.write(request, rewrites, write, permit).await
            }
        }
    }

    /// Returns `answer`, unless a different one is recorded for this query id's job. `planned` is what
    /// this attempt has read, unless it has gone to the swarm.
    async fn agree_on_answer(
        &self,
        request: &Request,
        rewrites: &Rewrites,
        answer: Answer,
        planned: ReadSnapshot,
    ) -> Result<Answer> {
        let (Some(swarm), Some(_)) = (&self.swarm, &request.query_id) else { return Ok(answer) };
        let read_snapshot = async {
            match rewrites.is_posted() {
                true => (swarm.read_snapshot(&as_a_job(request, rewrites)).await)
                    .map_err(|error| outlasted_if_gone(error, rewrites)),
                false => Ok(planned),
            }
        };
        let settled = swarm.settle(request, answer, read_snapshot);
        request.account.time(|profile| &mut profile.swarm, settled).await?.ok_or_else(|| {
            rewrites.abandon_versions();
            Error::outlasted("this id has been answered with other versions".into())
        })
    }

    /// Waits until work of `class` is admitted to run in this process.
    ///
    /// # Panics
    /// Unless the engine was made by [`Engine::new`].
    pub async fn admit(&self, class: Class) -> Result<runtime::Permit> {
        self.local().runner.admit(class, &Account::default()).await
    }

    /// A session without tables that can read data files, within the memory of such a `permit`.
    pub fn session(&self, permit: &runtime::Permit) -> SessionState {
        self.local().session_with(permit, apiary_planner::optimizer::add_rules)
    }

    fn local(&self) -> &Resources {
        self.local.as_ref().expect("the engine's statements run in this process")
    }

    /// The statements that are running, on any node.
    pub fn register(&self) -> &Register {
        &self.register
    }

    /// Packs are read and merged as heavy work of this engine.
    pub fn packer(&self) -> Packer {
        packer::new(self.tables.clone(), self.bucket.clone(), self.worker.clone())
    }

    /// The partial results that queries have kept.
    pub fn partials(&self) -> Partials {
        match &self.local {
            Some(resources) => Partials::clone(&resources.partials),
            None => Partials::new(self.bucket.clone(), Limits::default()),
        }
    }

    /// Sets `bytes` aside for work that the node does on a statement or its answer, such as writing it as text.
    pub async fn buffer(&self, bytes: usize) -> Result<Buffer> {
        self.buffers.reserve(bytes).await
    }

    /// Brings [`Engine::load`], and the bucket's count of requests, up to date with the worker.
    pub async fn refresh_load(&self) {
        self.bucket.env().timeout(REPORT_PATIENCE, self.worker.report()).await;
    }

    /// How busy the engine is, or was a moment ago.
    pub fn load(&self) -> Load {
        let load = self.local.as_ref().map_or_else(|| self.worker.load(), Resources::load);
        Load {
            queued: load.queued + self.swarm.as_ref().map_or(0, |swarm| swarm.queued()),
            failed_rewrites: self.failed_rewrites.load(Ordering::Relaxed),
            ..load
        }
    }

    /// A query, unlike the source of a write, gives `no_job`, and looks into no file until that says that its id has no job.
    /// If the file kills whoever reads it, only the job's tasks may, since their deaths are counted.
    pub(crate) async fn plan(
        &self,
        request: &Request,
        rewrites: &Rewrites,
        source: Source,
        permit: &Permit,
        doubts: Option<&Doubts>,
        no_job: Option<Shared<oneshot::Receiver<()>>>,
    ) -> Result<(Catalog, Planned)> {
        let is_query = no_job.is_some();
        let has_job = || OptionFuture::from(no_job.clone()).map(|it| matches!(it, Some(Err(_))));
        // If an earlier job has this query id, its snapshots are read again: a client may have had
        // that job's answer, and one id must not give two answers.
        let read_snapshot = async {
            Result::Ok(match &self.swarm {
                Some(swarm) if rewrites.abandoned_jobs() == 0 => {
                    // A write needs no earlier snapshot, because the ledger already gives its id
                    // only one outcome.
                    match is_query && !rewrites.has_abandoned_versions() {
                        true => swarm.read_snapshot_of_another_build(request, &self.tables).await?,
                        false => ReadSnapshot::default(),
                    }
                }
                Some(swarm) if rewrites.has_abandoned_versions() => {
                    swarm.later_read_snapshot(request).await?
                }
                Some(swarm) => match swarm.read_snapshot(request).await {
                    Err(error) if error.kind() == ErrorKind::NotFound => {
                        swarm.later_read_snapshot(request).await?
                    }
                    found => found?,
                },
                None => ReadSnapshot::default(),
            })
        };
        // There is hardly ever an earlier job, so the latest snapshots are read while it is looked
        // for. If one is found, `Err` makes `try_join` drop that read.
        let unless_earlier = read_snapshot.map(|found| match found {
            Ok(found) if found.snapshots.is_empty() => Ok(found),
            found => Err(found),
        });
        let pin_tables = async {
            let (tables, needs, none) = (&self.tables, &source.needs, ReadSnapshot::default());
            let present = Catalog::pin(tables, needs, &none, doubts).map(Ok);
            let (found, catalog) = match futures::future::try_join(unless_earlier, present).await {
                Ok(both) => both,
                Err(found) => {
                    let found = found?;
                    let catalog = Catalog::pin(tables, needs, &found, doubts).await;
                    (found, catalog)
                }
            };
            Result::Ok((catalog?, found.start_time))
        };
        let pin = async {
            let behind_views = likely_behind_views(&self.tables, &source.needs);
            let likely =
                BTreeSet::from_iter(source.needs.tables.keys().cloned().chain(behind_views));
            likely.first().inspect(|_| self.bucket.expect_reads());
            let meanwhile = Meanwhile::new(&self.tables, request, permit, likely).await;
            let packs = meanwhile.refresh_packs(&self.courier).shared();
            let is_ordinary = doubts.is_some() && source.needs.is_of_the_present();
            let begun = OptionFuture::from(is_ordinary.then(|| Box::pin(meanwhile.optimise())));
            let begun = begun.map(|it| it.unwrap_or(Ok(None))).shared();
            let read_ahead = async {
                let is_a_job =
                    self.swarm.as_ref().is_some_and(|it| it.spreading == Spreading::Always);
                if doubts.is_some()
                    && !is_a_job
                    && let Ok(begun) = begun.clone().await
                {
                    let (packs, no_job) =
                        (packs.clone().map(|it| it.is_ok()), has_job().map(|it| !it));
                    Box::pin(meanwhile.read_ahead(begun, packs, no_job, rewrites)).await;
                }
                std::future::pending().await
            };
            let pinned = try_join3(Box::pin(pin_tables), packs.clone(), begun.clone());
            let ((catalog, start_time), (), begun) = tokio::select! {
                biased;
                pinned = pinned => pinned?,
                never = read_ahead => never,
            };
            let early = begun.map(|it| it.early);
            permit.write_out_views(&request.sql, &source, &catalog).await?;
            let session =
                Session::with(&catalog, request.time_zone.clone(), permit.client()).await?;
            Ok::<_, Error>((catalog, Session { start_time, ..session }, early))
        };
        let (catalog, session, early) =
            request.account.time(|profile| &mut profile.ledger, pin).await?;
        if has_job().await {
            return Err(Error::new(ErrorKind::Internal, "a query that has a job needs no plan"));
        }
        let plan = Plan {
            session,
            tree: source.tree,
            early,
            without_summaries: request.without_summaries,
            keeping: self.keeping,
            nodes: self.swarm.as_ref().map_or(1, |swarm| swarm.nodes_to_spread_over()),
            search_above: self.search_above,
            build: self.tables.member().build(),
        };
        Ok((catalog, permit.call(plan).await?))
    }

    /// Whether the id of `request` has been a query's that became a job, or lasted. One read thus tells that most have
    /// left nothing to look for. If the store has lost that record, a job is still found before any row leaves.
    async fn is_id_taken(&self, request: &Request) -> Result<bool> {
        if let Some(swarm) = &self.swarm {
            swarm.jobs.anticipate();
            // The node's own queries, such as those of alerts, bring their snapshots.
            if request.snapshots.is_empty() {
                swarm.jobs.note_question();
            }
        }
        let Some(id) = &request.query_id else { return Ok(false) };
        Ok(self.tables.check_id_for_query(id).await?)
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

    /// Joins the `earlier` job with this query id if there is one, and otherwise runs `planned`. A
    /// job has its own plan, so a planning error is ignored when one is joined.
    pub(crate) async fn run(
        &self,
        request: &Request,
        rewrites: &Rewrites,
        earlier: Option<Handle>,
        planned: Result<(Catalog, Planned)>,
        permit: Permit,
        before_posting: impl Future<Output = Result<()>>,
    ) -> Result<Answer> {
        let noted = |error: Error| {
            if error.retry() == Some(&Retry::Outlasted) {
                rewrites.abandon_versions();
            }
            error
        };
        if let (Some(swarm), Some(job)) = (&self.swarm, earlier) {
            let client = permit.client().clone();
            drop((planned, permit));
            rewrites.make_final();
            return match swarm.answer(job, &client, rewrites).await {
                Err(error)
                    if error.kind() == ErrorKind::Damaged && error.lost_summary().is_none() =>
                {
                    let read_snapshot = swarm.read_snapshot(&as_a_job(request, rewrites)).await;
                    let read_snapshot =
                        read_snapshot.map_err(|it| outlasted_if_gone(it, rewrites))?;
                    Err(noted(read_snapshot.explain(&self.tables, error).await))
                }
                outcome => outcome,
            };
        }
        let (catalog, query) = planned?;
        let answer = match &self.swarm {
            Some(swarm) => {
                swarm
                    .run(
                        &as_a_job(request, rewrites),
                        rewrites,
                        &catalog,
                        query,
                        permit,
                        before_posting,
                    )
                    .await
            }
            None => {
                let (versions, schema) = (catalog.versions(), query.schema());
                query.start(permit).await.map(|stream| Answer { versions, schema, stream })
            }
        };
        match answer {
            Ok(answer) => Ok(Answer { stream: catalog.guard(answer.stream), ..answer }),
            Err(error) => Err(noted(catalog.explain(error).await)),
        }
    }
}

/// Returns `request` with the id of this attempt's job: each abandoned job is followed by one whose
/// id is derived from its own. Every node that is sent the request arrives at the same id, since
/// each finds the earlier jobs to have failed in the same way.
fn as_a_job<'a>(request: &'a Request, rewrites: &Rewrites) -> Cow<'a, Request> {
    let mut request = Cow::Borrowed(request);
    for _ in 0..rewrites.abandoned_jobs() {
        request.to_mut().query_id = request.query_id.as_deref().map(Jobs::successor_of);
    }
    request
}

#[cfg(test)]
mod tests {
    use apiary_bucket::sim::{Profile, SimStore};
    use apiary_swarm::{Member, MemberConfig};
    use apiary_table::Tables;
    use futures::TryStreamExt;

    use super::*;
    use crate::{Compute, Config, Engine, Request};

    async fn engine() -> Engine {
        let (bucket, _) = SimStore::new(1, Profile::default()).connect();
        let member = MemberConfig { site: "test".into(), heartbeat: None };
        let tables = Tables::new(Member::join(bucket.clone(), member));
        let config =
            Config { memory_bytes: 16 << 30, spill_dir: None, disk_cache: None, trim_heap: || {} };
        let engine = Engine::new(tables, bucket, Compute::start(2).unwrap(), config).unwrap();
        for sql in ["CREATE TABLE t (x INT)", "INSERT INTO t VALUES (0), (1), (2)"] {
            count_rows(&engine, sql, None).await.unwrap();
        }
        engine
    }

    async fn count_rows(
        engine: &Engine,
        sql: &str,
        broken: Option<Rewrite>,
    ) -> crate::Result<usize> {
        let rewrites = Rewrites::with_planted_bug(broken);
        let request = Request { sql: sql.into(), query_id: Some(sql.into()), ..Request::default() };
        let batches = engine.execute_with(request, rewrites, None).await?.stream;
        batches.try_fold(0, async |rows, batch| Ok(rows + batch.num_rows())).await
    }

    #[tokio::test(flavor = "multi_thread", worker_threads = 2)]
    async fn a_query_runs_without_a_rewrite_that_panics_and_is_counted() {
        use apiary_exec::runtime::rewrites::Rewrite::{Bulk, Fusion, PreEvaluation, Summaries};
        let engine = engine().await;
        for (failures, broken) in (1..).zip([PreEvaluation, Summaries, Fusion, Bulk]) {
            let rows = count_rows(&engine, "SELECT x FROM t ORDER BY x", Some(broken)).await;
            assert_eq!((rows, engine.load().failed_rewrites), (Ok(3), failures));
        }
        count_rows(&engine, "INSERT INTO t SELECT x FROM t", Some(Bulk)).await.unwrap();
        assert_eq!(count_rows(&engine, "SELECT x FROM t", None).await, Ok(6));
    }

    #[tokio::test(flavor = "multi_thread", worker_threads = 2)]
    async fn a_query_that_fails_by_itself_gets_its_own_error_and_blames_no_rewrite() {
        let engine = engine().await;
        for broken in [None, Some(Rewrite::Summaries)] {
            let rows = count_rows(&engine, "SELECT 1 / x AS y FROM t ORDER BY y", broken).await;
            assert_eq!(rows.map_err(|error| error.kind()), Err(ErrorKind::Invalid));
        }
        assert_eq!(engine.load().failed_rewrites, 0);
    }
}
