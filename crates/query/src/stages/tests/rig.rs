//! A swarm in one process: tables in a simulated store, and tasks that share only bytes.

use std::sync::Arc;

use apiary_bucket::Bucket;
use apiary_bucket::sim::{Profile, SimStore};
use apiary_lab::Answer;
use arrow::array::RecordBatch;
use arrow::datatypes::SchemaRef;
use async_trait::async_trait;
use datafusion::catalog::{Session, TableProvider};
use datafusion::common::Result;
use datafusion::datasource::TableType;
use datafusion::execution::runtime_env::RuntimeEnv;
use datafusion::execution::{SessionState, TaskContext};
use datafusion::logical_expr::{Expr, TableProviderFilterPushDown};
use datafusion::prelude::SessionContext;
use futures::{StreamExt, TryStreamExt, stream};
use parquet::arrow::ArrowWriter;
use parquet::file::properties::WriterProperties;

use crate::scan::{self, Reader, ScanExec, ScanFile};
use crate::session;
use crate::stages::planner::{parse, plan_for_tasks};
use crate::stages::sizes::Sizes;
use crate::stages::{Joins, Outputs, Plan, Spread, StagedPlan, Task};

pub(super) struct Rig {
    pub store: SimStore,
    pub bucket: Bucket,
    pub runtime: Arc<RuntimeEnv>,
    pub joins: Joins,
    tables: Vec<Arc<Table>>,
}

pub(super) fn forced() -> Sizes {
    let homes = (1..=3).map(|node| crate::stages::Home { cache: node, node }).collect();
    Sizes::of(&Spread { nodes: 3, threads: 2, force: true }).among(homes)
}

impl Rig {
    pub(super) fn new() -> Self {
        let store = SimStore::new(0, Profile::default());
        let (bucket, joins) = (store.connect().0, Joins::Hashed);
        Self { bucket, store, runtime: Arc::default(), joins, tables: Vec::new() }
    }

    /// Makes a table with one file for each batch, each of several row groups.
    pub(super) async fn add(
        &mut self,
        name: &str,
        schema: SchemaRef,
        batches: impl IntoIterator<Item = RecordBatch>,
    ) {
        let mut files = Vec::new();
        for (number, batch) in batches.into_iter().enumerate() {
            let rows = batch.num_rows();
            let layout =
                WriterProperties::builder().set_max_row_group_row_count(Some(rows / 3 + 1));
            let mut writer =
                ArrowWriter::try_new(Vec::new(), batch.schema(), Some(layout.build())).unwrap();
            writer.write(&batch).unwrap();
            let (key, bytes) = (format!("{name}/{number}.parquet"), writer.into_inner().unwrap());
            let size_bytes = bytes.len() as u64;
            self.bucket.put(&key, bytes.into()).await.unwrap();
            files.push(ScanFile { key: key.into(), size_bytes, rows: rows as u64 });
        }
        self.tables.push(Arc::new(Table { name: name.to_owned(), schema, files }));
    }

    pub(super) fn file(&self, key: &str) -> &ScanFile {
        self.tables.iter().flat_map(|table| &table.files).find(|file| &*file.key == key).unwrap()
    }

    /// The session of a node that knows no tables.
    fn worker(&self) -> SessionState {
        let reader = Arc::new(Reader::new(self.bucket.object_store(), 0));
        session::state(session::config(3).with_extension(reader), Arc::clone(&self.runtime))
    }

    pub(super) fn context(&self) -> Arc<TaskContext> {
        self.worker().task_ctx()
    }

    pub(super) fn session(&self) -> SessionContext {
        let session = SessionContext::new_with_state(self.worker());
        for table in &self.tables {
            session.register_table(&table.name, Arc::clone(table) as _).unwrap();
        }
        session
    }

    /// The plan as DataFusion makes it, with no marks.
    pub(super) async fn uncut(&self, sql: &str, sizes: &Sizes) -> Result<Plan> {
        plan_for_tasks(self.session().state(), parse(sql)?, &Default::default(), sizes).await
    }

    pub(super) async fn plan(&self, sql: &str, sizes: Sizes) -> Result<StagedPlan> {
        let (state, id) = (self.session().state(), self.store.env().random_u64());
        StagedPlan::decode(&StagedPlan::with_sizes(&state, sql, sizes, id).await?.encode())
    }

    /// One attempt, given nothing but the outputs that its stage names.
    pub(super) async fn attempt(
        &self,
        plan: &StagedPlan,
        (stage, index): (usize, usize),
        outputs: &Outputs,
    ) -> Result<bytes::Bytes> {
        let mut inputs = outputs.clone();
        inputs.retain(|input, _| plan.stages()[stage].inputs.contains(input));
        if let Some(relay) = plan.stages()[stage].relay {
            let all = inputs.get_mut(&relay.stage).unwrap();
            *all = all[relay.tasks_of(index, all.len())].to_vec();
        }
        let output_prefix = format!("out/{:x}", self.store.env().random_u64());
        let task = Task { stage, index, output_prefix, joins: self.joins };
        plan.run_task(task, &inputs, &self.bucket, self.context()).await
    }

    /// Runs stages until the plan can answer.
    pub(super) async fn run(&self, plan: &StagedPlan) -> Result<Outputs> {
        let mut outputs = Outputs::new();
        while !plan.can_answer(&outputs) {
            let stage = outputs.len();
            let tasks = stream::iter(0..plan.tasks_needed(stage, &outputs));
            let attempts = tasks.map(|index| self.attempt(plan, (stage, index), &outputs));
            let winners = attempts.buffered(2).try_collect().await?;
            outputs.insert(stage, winners);
        }
        Ok(outputs)
    }

    pub(super) async fn answer(&self, plan: &StagedPlan, outputs: &Outputs) -> Result<Rows> {
        let batches = plan.answer(outputs, &self.bucket, self.context(), self.joins).await?;
        Ok(rows(&batches.try_collect::<Vec<_>>().await?))
    }

    pub(super) async fn ask(&self, sql: &str, sizes: Sizes) -> Result<Rows> {
        let plan = self.plan(sql, sizes).await?;
        self.answer(&plan, &self.run(&plan).await?).await
    }
}

pub(super) type Rows = Vec<Vec<String>>;

pub(super) fn rows(batches: &[RecordBatch]) -> Rows {
    Answer { versions: Default::default(), batches: batches.to_vec() }.rows()
}

#[derive(Debug)]
struct Table {
    name: String,
    schema: SchemaRef,
    files: Vec<ScanFile>,
}

#[async_trait]
impl TableProvider for Table {
    fn schema(&self) -> SchemaRef {
        Arc::clone(&self.schema)
    }

    fn table_type(&self) -> TableType {
        TableType::Base
    }

    fn supports_filters_pushdown(&self, all: &[&Expr]) -> Result<Vec<TableProviderFilterPushDown>> {
        Ok(vec![TableProviderFilterPushDown::Inexact; all.len()])
    }

    async fn scan(
        &self,
        state: &dyn Session,
        projection: Option<&Vec<usize>>,
        filters: &[Expr],
        _: Option<usize>,
    ) -> Result<Plan> {
        let (schema, files) = (self.schema(), self.files.clone());
        let columns = projection.cloned().unwrap_or_else(|| (0..schema.fields().len()).collect());
        let predicate = scan::predicate(state, self.schema(), filters)?;
        let partitions = state.config().target_partitions().min(files.len());
        Ok(Arc::new(ScanExec::try_new(&self.name, schema, columns, predicate, files, partitions)?))
    }
}
