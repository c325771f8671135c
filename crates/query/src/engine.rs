//! The way in: SQL text to an answer.

use std::borrow::Cow;
use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use apiary_bucket::Bucket;
use apiary_swarm::Member;
use apiary_swarm::jobs::{Handle, Jobs, Runner as JobRunner};
use apiary_table::{
    Ack, Append, Condition, Error as TableError, IdempotencyKey, Snapshot, TableName, Tables,
    Version, Workspace,
};
use apiary_upkeep::packs::{Pace, is_pack_key};
use apiary_upkeep::partials::{Partials, is_partial_key};
use arrow::array::{ArrayRef, RecordBatch, UInt64Array, new_null_array};
use arrow::datatypes::Schema;
use datafusion::execution::SessionState;
use futures::future::OptionFuture;
use futures::{FutureExt, StreamExt, TryStreamExt, stream};
use parking_lot::Mutex;

use crate::catalog::{Basis, Catalog, Doubts};
use crate::delete::Where;
use crate::distributed::swarm::{Quarantine, ShortAnswer, Spreading, Swarm};
use crate::error::{Error, ErrorKind, Result};
use crate::optimizer::Planning;
use crate::optimizer::summaries::partials::{Keeper, Keeping};
use crate::query::Query;
use crate::request::{Answer, Request};
use crate::resources::Resources;
use crate::runtime::rewrites::{Rewrite, Rewrites};
use crate::runtime::{Account, Class, Compute, Config, Permit, Rows, Runner};
use crate::scan::{CacheCounts, Reader};
use crate::sql::{self, AlterTable, CreateTable, Source, Statement, Write};
use crate::summary;
use crate::summary::Packer;
use crate::summary::packs::Packs;
use crate::summary::restorer::Restorer;

/// A statement whose first rows take longer than this is logged, with where the time went.
const SLOW: Duration = Duration::from_secs(1);

/// Whoever joins a job that was started again may have to pass several that came to nothing.
const MOST_CHANGES_OF_VERSIONS: usize = 4;

/// A version of each of some tables, by name.
type Versions = BTreeMap<String, u64>;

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
    tables: Tables,
    resources: Resources,
    packs: Arc<Packs>,
    restorer: Arc<Restorer>,
    keeping: Keeping,
    swarm: Option<Arc<Swarm>>,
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

    async fn plan(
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

    async fn earlier(&self, request: &Request, rewrites: &Rewrites) -> Result<Option<Handle>> {
        match &self.swarm {
            Some(swarm) => swarm.earlier(&as_a_job(request, rewrites)).await,
            None => Ok(None),
        }
    }

    /// A job that is joined has its own plan, so it does not matter if planning has failed since.
    async fn run(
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

    /// Runs a statement that changes a table. With an id, its outcome may be an earlier attempt's.
    async fn write(
        &self,
        request: &Request,
        rewrites: &Rewrites,
        write: Write,
        permit: Permit,
    ) -> Result<Answer> {
        rewrites.note_write();
        let (table, if_absent) = (write.table().clone(), write.if_absent());
        let counts_rows = matches!(write, Write::Insert { .. } | Write::Delete { .. });
        let id = request.query_id.as_ref();
        if let Some((id, swarm)) = id.zip(self.swarm.as_ref())
            && swarm.jobs.has_run_another(id, &request.sql)
        {
            // A query that stayed here has left no record. Now that it matters, it is given one.
            match self.tables.take_id_for_query(id).await {
                Ok(()) | Err(TableError::KeyReused) => {}
                Err(error) => return Err(error.into()),
            }
        }
        let key = id.map(|id| IdempotencyKey::for_statement(id, &request.sql));
        let mut versions = Versions::new();
        let read = &mut versions;
        let attempt = |key| async move {
            match write {
                Write::Insert { table, source } => {
                    let ack = self.insert(request, rewrites, &table, source, key, permit, read);
                    ack.await.map(Some).map_err(|error| rewrites.withhold_refusal(error))
                }
                Write::Delete { table, source } => {
                    let delete = Box::pin(self.delete(request, &table, source, key, permit, read));
                    match &self.swarm {
                        Some(swarm) => swarm.follow_work(request, delete).await.map(Some),
                        None => delete.await.map(Some),
                    }
                }
                Write::AlterTable(alter) => self.alter_table(alter, key, permit).await,
                Write::CreateTable(create) => self.create_table(create, key, permit).await,
                Write::DropTable { table, if_exists } => {
                    drop(permit);
                    match self.tables.drop_table(&table, key).await {
                        Err(TableError::NotFound(_) | TableError::Dropped(_)) if if_exists => {
                            Ok(None)
                        }
                        outcome => defined(outcome),
                    }
                }
            }
        };
        let ack = match key {
            Some(key) => {
                let statement = apiary_table::Statement { table: table.clone(), key, if_absent };
                self.tables.once(&statement, |key| attempt(Some(key))).await?
            }
            None => attempt(None).await?,
        };
        versions.extend(ack.map(|ack| (table.to_string(), ack.version.0)));
        let Some(Ack { rows, .. }) = ack.filter(|_| counts_rows) else {
            let (schema, stream) = (Arc::new(Schema::empty()), stream::empty().boxed());
            return Ok(Answer { versions, schema, stream });
        };
        let count: ArrayRef = Arc::new(UInt64Array::from(vec![rows]));
        let count = RecordBatch::try_from_iter([("count", count)])?;
        Ok(Answer { versions, schema: count.schema(), stream: stream::iter([Ok(count)]).boxed() })
    }

    /// The rows go to files of their own as they come, and one commit makes all of them visible.
    #[expect(clippy::too_many_arguments, reason = "each is needed once, and none belong together")]
    async fn insert(
        &self,
        request: &Request,
        rewrites: &Rewrites,
        table: &TableName,
        source: Source,
        key: Option<IdempotencyKey>,
        permit: Permit,
        read: &mut Versions,
    ) -> Result<Ack> {
        let (earlier, planned) = tokio::join!(
            self.earlier(request, rewrites),
            self.plan(request, rewrites, source, &permit, None, false)
        );
        let earlier = earlier?;
        let (snapshot, planned) = match planned {
            Ok(planned) => (target(&planned.0, table)?.clone(), Ok(planned)),
            Err(error) if earlier.is_none() => return Err(error),
            Err(error) => (self.tables.snapshot(table).await?, Err(error)),
        };
        let mut append = self.tables.append(&snapshot).await?;
        let Answer { versions, stream, .. } =
            self.run(request, rewrites, earlier, planned, permit, async { Ok(()) }).await?;
        let stream = stream.map(move |rows| in_columns_of(&snapshot, rows?)).boxed();
        let _workspace = self.fill(&mut append, stream).await?;
        *read = versions;
        // Its query may have been over too soon for other nodes to hear of it.
        let commit = async { Ok(append.commit(key).await?) };
        match &self.swarm {
            Some(swarm) => swarm.follow_work(request, commit).await,
            None => commit.await,
        }
    }

    /// Pushes all `rows`. Once they need a file, they queue for its memory as other writes do.
    async fn fill(&self, append: &mut Append, mut rows: Rows) -> Result<Option<Workspace>> {
        let (memory, mut workspace, mut decoded_bytes) = (self.tables.memory(), None, 0);
        let overhead_bytes = append.definition().writer_overhead_bytes();
        while let Some(batch) = rows.try_next().await? {
            if workspace.is_none() && !append.stays_inline_with(std::slice::from_ref(&batch)) {
                let bytes = memory.writer_bytes().max(overhead_bytes);
                workspace = Some(memory.workspace(self.resources.bucket.env(), bytes).await);
                append.keep_within(memory.writer_bytes());
            }
            decoded_bytes += batch.get_array_memory_size();
            append.push(batch).await?;
        }
        if let Some(workspace) = &mut workspace {
            workspace.shrink_to(append.definition().writer_bytes_for(decoded_bytes));
        }
        Ok(workspace)
    }

    async fn delete(
        &self,
        request: &Request,
        table: &TableName,
        source: Source,
        key: Option<IdempotencyKey>,
        permit: Permit,
        read: &mut Versions,
    ) -> Result<Ack> {
        // Whole files pass through memory.
        let class = permit.class().max(Class::Heavy);
        let permit = self.resources.runner.exchange(permit, class).await?;
        let (catalog, condition) = self.plan_delete(source, &permit).await?;
        let condition = Arc::new(condition);
        let first =
            (target(&catalog, table)?.clone(), Arc::clone(&condition) as Arc<dyn Condition>);
        let planned = Mutex::new((catalog, condition));
        let replan = || async {
            let sql = request.sql.clone();
            let statement = permit.run(async move { sql::parse(&sql) }).await?;
            let Statement::Write(Write::Delete { source, .. }) = statement else {
                return Err(Error::new(ErrorKind::Internal, "a DELETE was read in two ways"));
            };
            let (catalog, condition) = self.plan_delete(source, &permit).await?;
            let (snapshot, mut planned) = (target(&catalog, table)?.clone(), planned.lock());
            planned.0 = catalog;
            if !planned.1.is_same_as(&condition) {
                planned.1 = Arc::new(condition);
            }
            Ok((snapshot, Arc::clone(&planned.1) as Arc<dyn Condition>))
        };
        let ack = self.tables.delete_as_planned(first, replan, key, permit.memory_bytes()).await?;
        *read = planned.lock().0.versions();
        Ok(ack)
    }

    async fn plan_delete(&self, source: Source, permit: &Permit) -> Result<(Catalog, Where)> {
        let catalog = Catalog::pin(&self.tables, &source.needs, &Basis::default(), None).await?;
        // This fixes `now()`, which must not be earlier than anything in the catalog was written.
        let state = self.session(permit);
        catalog.register(&state)?;
        Ok((catalog, permit.run(Where::plan(state, source.tree)).await?))
    }

    async fn alter_table(
        &self,
        alter: AlterTable,
        key: Option<IdempotencyKey>,
        permit: Permit,
    ) -> Result<Option<Ack>> {
        let if_exists = alter.if_exists;
        let snapshot = match self.tables.snapshot(&alter.table).await {
            Err(TableError::NotFound(_)) if if_exists => return Ok(None),
            snapshot => snapshot?,
        };
        let (definition, state) = (snapshot.definition().clone(), self.session(&permit));
        let alteration =
            permit.run(async move { alter.alteration(&definition, state).await }).await?;
        drop(permit);
        match self.tables.alter(&snapshot, alteration, key).await {
            Err(TableError::NotFound(_) | TableError::Dropped(_)) if if_exists => Ok(None),
            outcome => defined(outcome),
        }
    }

    async fn create_table(
        &self,
        create: CreateTable,
        key: Option<IdempotencyKey>,
        permit: Permit,
    ) -> Result<Option<Ack>> {
        let CreateTable { table, if_not_exists, options, columns } = create;
        let schema = permit.run(columns.schema(self.session(&permit))).await?;
        drop(permit);
        match self.tables.create(&table, &schema, &options, key).await {
            Err(TableError::AlreadyExists(_)) if if_not_exists => Ok(None),
            outcome => defined(outcome),
        }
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

/// The table that a statement writes.
fn target<'a>(catalog: &'a Catalog, table: &TableName) -> Result<&'a Snapshot> {
    let unpinned = || Error::new(ErrorKind::Internal, format!("table {table} was not pinned"));
    catalog.snapshot(table).ok_or_else(unpinned)
}

/// The rows of a job are laid out for the table as an earlier attempt saw it. The columns that have
/// been added since are NULL, and if the others differ, it was another table.
fn in_columns_of(table: &Snapshot, rows: RecordBatch) -> Result<RecordBatch> {
    let (ours, theirs) = (table.definition().schema.fields(), rows.schema_ref().fields());
    let is_same_table = theirs.len() <= ours.len()
        && ours.iter().zip(theirs).all(|(ours, theirs)| ours.name() == theirs.name());
    if !is_same_table {
        return Err(TableError::Dropped(table.name().clone()).into());
    }
    let added =
        ours[theirs.len()..].iter().map(|it| new_null_array(it.data_type(), rows.num_rows()));
    let columns = rows.columns().iter().cloned().chain(added);
    Ok(RecordBatch::try_from_iter(ours.iter().map(|field| field.name()).zip(columns))?)
}

fn defined(outcome: apiary_table::Result<Version>) -> Result<Option<Ack>> {
    Ok(Some(Ack { version: outcome?, rows: 0 }))
}
