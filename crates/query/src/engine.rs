//! The way in: SQL text to an answer.

use std::collections::BTreeMap;
use std::path::PathBuf;
use std::sync::Arc;

use apiary_bucket::Bucket;
use apiary_swarm::Member;
use apiary_swarm::jobs::{Handle, Jobs, Runner as JobRunner};
use apiary_table::{Ack, IdempotencyKey, TableName, Tables, Version};
use apiary_upkeep::packs::{Pace, is_pack_key};
use arrow::array::{ArrayRef, RecordBatch, UInt64Array};
use arrow::datatypes::{Schema, SchemaRef};
use chrono::SubsecRound;
use datafusion::execution::SessionState;
use futures::{StreamExt, TryStreamExt, stream};

use crate::catalog::{Catalog, Doubts};
use crate::delete::Where;
use crate::error::{Error, ErrorKind, Result};
use crate::query::{Planning, Query};
use crate::runner::{Permit, Rows, Runner};
use crate::scan::{CacheCounts, DiskCache, Reader};
use crate::statement::{self, AlterTable, CreateTable, Source, Statement};
use crate::summary::packs::Packs;
use crate::swarm::{Means, Quarantine, Swarm, TaskRunner};
use crate::{Class, Compute, Scope, Spreading, User, summary};

/// What an [`Engine`] may use.
#[derive(Debug, Clone)]
pub struct Config {
    /// The limit for the whole process. Queries and their cache take about two thirds of it, and
    /// give way if the process nears it all the same.
    pub memory_bytes: u64,
    /// Where sorts and aggregates spill. By default, the system's temporary directory.
    pub spill_dir: Option<PathBuf>,
    /// Where data files are cached besides in memory.
    pub disk_cache: Option<DiskCache>,
    /// Makes the allocator hand what it keeps free back to the system. It may block.
    pub trim_heap: fn(),
}

/// One statement to execute.
#[derive(Debug, Clone, Default)]
pub struct Request {
    /// Its text.
    pub sql: String,
    /// Sent again with the same id, to any node, a write is applied only once, and a query that
    /// was handed to the swarm is joined.
    pub query_id: Option<String>,
    /// Read raw rows even where summaries would give the same answer.
    pub without_summaries: bool,
    /// What its sender may do.
    pub scope: Scope,
    /// Users take turns when the node is busy.
    pub user: User,
}

/// The outcome of a statement. If the stream yields an error, what came before it is no answer.
pub struct Answer {
    /// The version of each table that was read, or for one that was written, the version made.
    pub versions: BTreeMap<String, u64>,
    /// The columns: none for `CREATE`, `ALTER` and `DROP`, and `count` for `INSERT` and `DELETE`.
    pub schema: SchemaRef,
    /// The rows.
    pub stream: Rows,
}

/// How busy an [`Engine`] is.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct Load {
    /// Statements and tasks that hold a place.
    pub running: usize,
    /// Those that wait for one.
    pub queued: usize,
    /// How many more heavy ones could start at once.
    pub free_heavy_places: usize,
    /// The memory that running work has declared.
    pub reserved_bytes: u64,
    /// The memory in the cache of data files.
    pub cached_bytes: u64,
    /// How that cache, and the one on disk, have done.
    pub cache: CacheCounts,
}

/// Executes SQL on one node. Clones share everything.
#[derive(Debug, Clone)]
pub struct Engine {
    tables: Tables,
    bucket: Bucket,
    reader: Arc<Reader>,
    runner: Arc<Runner>,
    packs: Arc<Packs>,
    swarm: Option<Arc<Swarm>>,
}

impl Engine {
    /// Call this, and the engine's methods, on the runtime that makes the node's requests.
    pub fn new(tables: Tables, bucket: Bucket, compute: Compute, config: Config) -> Result<Engine> {
        let disk_cache = config.disk_cache.clone();
        let runner = Runner::new(bucket.env().clone(), compute, config)?;
        tables.summarise_with(Arc::new(summary::Builder));
        let reader = Reader::new(bucket.object_store(), runner.memory.cache_bytes() as u64)
            .with_disk(disk_cache, bucket.env());
        Ok(Engine {
            packs: Arc::new(Packs::new(bucket.clone(), Pace::default())),
            tables,
            bucket,
            reader: Arc::new(reader),
            runner: Arc::new(runner),
            swarm: None,
        })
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
        let (bucket, reader, runner) =
            (self.bucket.clone(), self.reader.clone(), self.runner.clone());
        let tasks = TaskRunner { means: Means { bucket, reader, runner }, quarantine };
        let swarm = Swarm::join(self.clone(), member, spreading, tasks, upkeep);
        let jobs = swarm.jobs.clone();
        (Engine { swarm: Some(Arc::new(swarm)), ..self }, jobs)
    }

    /// Returns when the first rows are ready, or a write has been committed.
    pub async fn execute(&self, mut request: Request) -> Result<Answer> {
        // Nothing has been sent or committed, so it can start again whole, at a newer version.
        let mut is_first = true;
        loop {
            let error = match self.attempt(&request, is_first).await {
                Ok(answer) => return Ok(answer),
                Err(error) => error,
            };
            match &error.lost_summary {
                Some(key) if is_first && is_pack_key(key) => self.packs.discard(key).await,
                Some(_) if !request.without_summaries => {
                    tracing::error!(%error, "reading raw rows instead");
                    request.without_summaries = true;
                }
                None if is_first && error.is_outlasted => {}
                _ => return Err(error),
            }
            is_first = false;
        }
    }

    async fn attempt(&self, request: &Request, is_first: bool) -> Result<Answer> {
        let sql = request.sql.clone();
        let key = request.query_id.as_ref().map(|id| IdempotencyKey::for_statement(id, &sql));
        let permit = self.runner.admit(Class::Light, &request.user).await?;
        let statement = permit.run(async move { statement::parse(&sql) }).await?;
        request.scope.require(statement.scope())?;
        match statement {
            Statement::Query(source) => {
                // The last round trip to the ledger is made while the query runs.
                let doubts = Doubts::default();
                let planned = self.plan(request, source, &permit, is_first.then_some(&doubts));
                let (earlier, planned) = tokio::join!(self.earlier(request), planned);
                let outcome = self.run(request, earlier?, planned, permit).await;
                doubts.settle().await.and(outcome)
            }
            Statement::Insert { table, source } => {
                self.insert(request, &table, source, key, permit).await
            }
            Statement::Delete { table, source } => self.delete(&table, source, key, permit).await,
            Statement::AlterTable(alter) => self.alter_table(alter, key, permit).await,
            Statement::CreateTable(create) => self.create_table(create, key, permit).await,
            Statement::DropTable { table, if_exists } => {
                drop(permit);
                let outcome = self.tables.drop_table(&table, key).await;
                match outcome {
                    Err(apiary_table::Error::NotFound(_)) if if_exists => Ok(no_rows(&table, None)),
                    outcome => Ok(no_rows(&table, Some(outcome?))),
                }
            }
        }
    }

    /// Waits for leave to run work of `class` that is not a statement, such as a task.
    pub async fn admit(&self, class: Class) -> Result<Permit> {
        self.runner.admit(class, &User::default()).await
    }

    /// A session without tables that can read data files, within the memory of `permit`.
    pub fn session(&self, permit: &Permit) -> SessionState {
        let mut state = self.runner.session(permit, &self.reader);
        // This node's own clock may say 1970. Whole microseconds compare with stored times as they are.
        let now = self.bucket.store_time().trunc_subsecs(6);
        state.mark_start_execution();
        state.execution_props_mut().query_execution_start_time = Some(now);
        state
    }

    /// How busy the engine is now.
    pub fn load(&self) -> Load {
        let Runner { memory, admission, .. } = &*self.runner;
        Load {
            running: admission.running(),
            queued: admission.queued(),
            free_heavy_places: admission.free_heavy_places(),
            reserved_bytes: memory.reserved_bytes() as u64,
            cached_bytes: self.reader.cached_bytes(),
            cache: self.reader.counts(),
        }
    }

    async fn plan(
        &self,
        request: &Request,
        source: Source,
        permit: &Permit,
        doubts: Option<&Doubts>,
    ) -> Result<(Catalog, Arc<Query>)> {
        let refreshed = self.packs.refresh(source.needs.tables.keys());
        let catalog =
            tokio::join!(Catalog::pin(&self.tables, &source.needs, doubts), refreshed).0?;
        let packs = match request.without_summaries {
            true => None,
            false => Some(self.packs.of(catalog.snapshots().collect()).await),
        };
        let state = self.session(permit);
        catalog.register(&state)?;
        let planning = Planning { state, env: self.bucket.env().clone(), packs };
        let query = permit.run(Query::plan(planning, source.tree)).await?;
        Ok((catalog, Arc::new(query)))
    }

    async fn earlier(&self, request: &Request) -> Result<Option<Handle>> {
        match &self.swarm {
            Some(swarm) => swarm.earlier(request).await,
            None => Ok(None),
        }
    }

    /// A job that is joined has its own plan, so it does not matter if planning has failed since.
    async fn run(
        &self,
        request: &Request,
        earlier: Option<Handle>,
        planned: Result<(Catalog, Arc<Query>)>,
        permit: Permit,
    ) -> Result<Answer> {
        if let (Some(swarm), Some(job)) = (&self.swarm, earlier) {
            drop((planned, permit));
            return swarm.answer(job, &request.user).await;
        }
        let (catalog, query) = planned?;
        let answer = match &self.swarm {
            Some(swarm) => swarm.run(request, &catalog, query, permit).await,
            None => self.run_here(&query, permit).await.map(|stream| Answer {
                versions: catalog.versions(),
                schema: query.schema.clone(),
                stream,
            }),
        };
        match answer {
            Ok(answer) => Ok(Answer { stream: catalog.guard(answer.stream), ..answer }),
            Err(error) => Err(catalog.explain(error).await),
        }
    }

    pub(crate) fn tables(&self) -> &Tables {
        &self.tables
    }

    pub(crate) fn bucket(&self) -> &Bucket {
        &self.bucket
    }

    pub(crate) fn runner(&self) -> &Arc<Runner> {
        &self.runner
    }

    pub(crate) async fn run_here(&self, query: &Arc<Query>, mut permit: Permit) -> Result<Rows> {
        if query.class != permit.class() {
            permit = self.runner.exchange(permit, query.class).await?;
        }
        self.runner.stream(permit, |permit| query.run(permit)).await
    }

    /// The rows go to files of their own as they come, and one commit makes all of them visible.
    async fn insert(
        &self,
        request: &Request,
        table: &TableName,
        source: Source,
        key: Option<IdempotencyKey>,
        permit: Permit,
    ) -> Result<Answer> {
        let (earlier, (catalog, query)) =
            tokio::try_join!(self.earlier(request), self.plan(request, source, &permit, None))?;
        let unpinned = || Error::new(ErrorKind::Internal, format!("table {table} was not pinned"));
        let mut append = self.tables.append(catalog.snapshot(table).ok_or_else(unpinned)?).await?;
        let Answer { versions, mut stream, .. } =
            self.run(request, earlier, Ok((catalog, query)), permit).await?;
        while let Some(batch) = stream.try_next().await? {
            append.push(batch).await?;
        }
        count_of(table, append.commit(key).await?, versions)
    }

    async fn delete(
        &self,
        table: &TableName,
        source: Source,
        key: Option<IdempotencyKey>,
        permit: Permit,
    ) -> Result<Answer> {
        // Whole files pass through memory.
        let permit = self.runner.exchange(permit, Class::Heavy).await?;
        let (catalog, state) =
            (Catalog::pin(&self.tables, &source.needs, None).await?, self.session(&permit));
        catalog.register(&state)?;
        let condition = Arc::new(permit.run(Where::plan(state, source.tree)).await?);
        let unpinned = || Error::new(ErrorKind::Internal, format!("table {table} was not pinned"));
        let snapshot = catalog.snapshot(table).ok_or_else(unpinned)?.clone();
        let ack = self.tables.delete(snapshot, condition, key, permit.memory_bytes()).await?;
        count_of(table, ack, catalog.versions())
    }

    async fn alter_table(
        &self,
        alter: AlterTable,
        key: Option<IdempotencyKey>,
        permit: Permit,
    ) -> Result<Answer> {
        let snapshot = match self.tables.snapshot(&alter.table).await {
            Err(apiary_table::Error::NotFound(_)) if alter.if_exists => {
                return Ok(no_rows(&alter.table, None));
            }
            snapshot => snapshot?,
        };
        let (definition, state) = (snapshot.definition().clone(), self.session(&permit));
        let alteration =
            permit.run(async move { alter.alteration(&definition, state).await }).await?;
        drop(permit);
        let version = self.tables.alter(&snapshot, alteration, key).await?;
        Ok(no_rows(snapshot.name(), Some(version)))
    }

    async fn create_table(
        &self,
        create: CreateTable,
        key: Option<IdempotencyKey>,
        permit: Permit,
    ) -> Result<Answer> {
        let CreateTable { table, if_not_exists, options, columns } = create;
        let schema = permit.run(columns.schema(self.session(&permit))).await?;
        drop(permit);
        match self.tables.create(&table, &schema, &options, key).await {
            Err(apiary_table::Error::AlreadyExists(_)) if if_not_exists => {
                Ok(no_rows(&table, None))
            }
            outcome => Ok(no_rows(&table, Some(outcome?))),
        }
    }
}

/// The answer to a statement that wrote or deleted rows.
fn count_of(table: &TableName, ack: Ack, mut versions: BTreeMap<String, u64>) -> Result<Answer> {
    versions.insert(table.to_string(), ack.version.0);
    let count: ArrayRef = Arc::new(UInt64Array::from(vec![ack.rows]));
    let count = RecordBatch::try_from_iter([("count", count)])?;
    Ok(Answer { versions, schema: count.schema(), stream: stream::iter([Ok(count)]).boxed() })
}

fn no_rows(table: &TableName, made: Option<Version>) -> Answer {
    Answer {
        versions: made.into_iter().map(|version| (table.to_string(), version.0)).collect(),
        schema: Arc::new(Schema::empty()),
        stream: stream::empty().boxed(),
    }
}
