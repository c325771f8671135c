//! A swarm in one process: tables in a simulated store, and tasks that share only bytes.

use std::collections::BTreeMap;
use std::sync::Arc;

use apiary_bucket::Bucket;
use apiary_bucket::sim::{Profile, SimStore};
use apiary_dialect::{passes, session};
use apiary_exec::scan::Reader;
use apiary_lab::Answer;
use apiary_planner::catalog::PinnedTable;
use apiary_planner::optimizer::Planning;
use apiary_planner::optimizer::summaries::SearchAbove;
use apiary_swarm::jobs::Part;
use apiary_swarm::{Member, MemberConfig};
use apiary_table::{Snapshot, SortedFile, TableName, Tables};
use arrow::array::RecordBatch;
use arrow::compute::{SortColumn, cast, lexsort_to_indices, take_record_batch};
use arrow::datatypes::SchemaRef;
use datafusion::common::Result;
use datafusion::execution::runtime_env::RuntimeEnv;
use datafusion::execution::{SessionState, TaskContext};
use datafusion::physical_plan::collect;
use datafusion::prelude::SessionContext;
use futures::{StreamExt, TryStreamExt, stream};
use parquet::arrow::ArrowWriter;
use parquet::file::properties::WriterProperties;
use serde_json::json;

use super::agreement::ask;
use crate::distributed::choice::Approach;
use crate::distributed::planner::{Draft, parse};
use crate::distributed::query_spec::snapshots_in;
use crate::distributed::sizes::Sizes;
use crate::distributed::speeds::Speeds;
use crate::distributed::{Home, Homes, Joins, Output, Outputs, Plan, Spread, StagedPlan, Task};

pub(super) struct Rig {
    pub store: SimStore,
    pub bucket: Bucket,
    pub runtime: Arc<RuntimeEnv>,
    pub joins: Joins,
    /// One task in so many is run in parts, as if it had been taken over.
    pub taken_over: Option<usize>,
    pub batch_rows: usize,
    /// Each task has a cache of its own.
    pub cache_bytes: u64,
    /// Whether plans are put through the rewrites that make them read less.
    pub is_refined: bool,
    /// Whether files with copies get summaries too, and the node that takes a query searches those however small they are.
    pub searches: bool,
    /// Of the tables that are added from now on.
    pub options: BTreeMap<String, String>,
    tables: BTreeMap<String, Snapshot>,
}

pub(super) fn forced() -> Sizes {
    let homes = Homes { present: (1..=3).map(Home::numbered).collect(), away: Vec::new() };
    Sizes::of(&Spread { nodes: 3, threads: 2, force: true }).among(homes)
}

pub(super) const TWO_PASSES: Option<Approach> = Some(Approach {
    reads_twice: true,
    sends_parcels: false,
    shifts_tiles: false,
    shuffles_widely: false,
});

/// With these the node that answers takes over stages of less than `finish_bytes`. Buckets of time are grouped on the
/// tiles unless it `shuffles_groups`.
pub(super) fn speeds(finish_bytes: u64, shuffles_groups: bool) -> Speeds {
    let stage_seconds = Speeds::FARM.seconds_on_one_node(finish_bytes as f64);
    Speeds {
        stage_seconds,
        up_bytes: if shuffles_groups { f64::INFINITY } else { 1e-3 },
        ..Speeds::FARM
    }
}

/// Any approach, or the quickest.
pub(super) fn approach(number: u64) -> Option<Approach> {
    let [reads_twice, sends_parcels, shuffles_widely] =
        [1, 2, 4].map(|bit| (number % 11) & bit > 0);
    (number % 11 < 8).then_some(Approach {
        reads_twice,
        sends_parcels,
        shifts_tiles: number.is_multiple_of(2),
        shuffles_widely,
    })
}

impl Rig {
    pub(super) fn new() -> Self {
        let store = SimStore::new(0, Profile::default());
        let (bucket, joins) = (store.connect().0, Joins::Hashed);
        Self {
            bucket,
            store,
            runtime: Arc::default(),
            joins,
            taken_over: None,
            batch_rows: 8_192,
            cache_bytes: 0,
            is_refined: false,
            searches: false,
            options: BTreeMap::new(),
            tables: BTreeMap::new(),
        }
    }

    /// Makes a table with one file for each batch, each of several row groups.
    pub(super) async fn add(
        &mut self,
        name: &str,
        schema: SchemaRef,
        batches: impl IntoIterator<Item = RecordBatch>,
    ) {
        // The definition is made in a store of its own, so that this one has only files and outputs.
        let member = MemberConfig { site: "test".into(), heartbeat: None };
        let member = Member::join(SimStore::new(0, Profile::default()).connect().0, member);
        let (tables, table) = (Tables::new(member), TableName::parse(name).unwrap());
        tables.create(&table, &schema, &self.options, None).await.unwrap();
        let empty = tables.snapshot(&table).await.unwrap();
        let (stored, mut files) = (&empty.definition().schema, Vec::new());
        for (number, batch) in batches.into_iter().enumerate() {
            let columns = batch.columns().iter().zip(stored.fields());
            let columns = columns.map(|(column, field)| cast(column, field.data_type()).unwrap());
            let batch = RecordBatch::try_new(Arc::clone(stored), columns.collect()).unwrap();
            let rows = batch.num_rows();
            let layout =
                WriterProperties::builder().set_max_row_group_row_count(Some(rows / 3 + 1));
            let mut writer =
                ArrowWriter::try_new(Vec::new(), batch.schema(), Some(layout.build())).unwrap();
            writer.write(&batch).unwrap();
            let (path, bytes) =
                (format!("{number:03}.parquet"), apiary_table::Checksums::seal(writer).unwrap());
            files.push(json!({
                "path": path, "size": bytes.len(), "stats": json!({"numRecords": rows}).to_string(),
                "partitionValues": {}, "modificationTime": 0, "dataChange": true,
            }));
            self.bucket.put(&format!("tables/{name}/{path}"), bytes.into()).await.unwrap();
        }
        self.tables.insert(name.to_owned(), empty);
        self.edit_files(name, |none| *none = files);
    }

    /// Makes a table as a node does, with a file that has a copy by series for each of `sorted`, and one without
    /// for each of `fresh`. The first three columns must be the series columns and the time.
    pub(super) async fn add_with_copies(
        &mut self,
        name: &str,
        sorted: &[RecordBatch],
        fresh: &[RecordBatch],
    ) {
        let member = MemberConfig { site: "test".into(), heartbeat: None };
        let tables = Tables::new(Member::join(self.store.connect().0, member));
        let table = TableName::parse(name).unwrap();
        if self.searches {
            tables.summarise_with(crate::summariser());
        }
        tables.create(&table, &sorted[0].schema(), &self.options, None).await.unwrap();
        for (number, batch) in sorted.iter().chain(fresh).enumerate() {
            let mut append = tables.append(&tables.snapshot(&table).await.unwrap()).await.unwrap();
            let definition = Arc::clone(append.definition());
            let batch =
                RecordBatch::try_new(definition.schema.clone(), batch.columns().to_vec()).unwrap();
            append.push(batch.clone()).await.unwrap();
            append.commit(None).await.unwrap();
            if number >= sorted.len() {
                continue;
            }
            let snapshot = tables.snapshot(&table).await.unwrap();
            let inputs = snapshot.files().filter(|it| it.sorted_layout(&definition).is_none());
            let (mut compaction, inputs) =
                tables.compact(&snapshot, inputs.cloned().collect()).await.unwrap();
            // A compaction is checked against the rows that it has read.
            inputs.into_iter().flat_map(|file| file.batches().unwrap()).for_each(drop);
            let keys = [0, 1, 2]
                .map(|key| SortColumn { values: batch.column(key).clone(), options: None });
            let mut file = SortedFile::new(&definition, None, None, 0).unwrap();
            file.write(
                &take_record_batch(&batch, &lexsort_to_indices(&keys, None).unwrap()).unwrap(),
            )
            .unwrap();
            compaction.add(file).await.unwrap();
            compaction.commit().await.unwrap();
        }
        self.tables.insert(name.to_owned(), tables.snapshot(&table).await.unwrap());
    }

    pub(super) fn snapshot(&self, name: &str) -> &Snapshot {
        &self.tables[name]
    }

    /// Changes the `add` actions of a table's snapshot.
    pub(super) fn edit_files(
        &mut self,
        name: &str,
        edit: impl FnOnce(&mut Vec<serde_json::Value>),
    ) {
        let mut snapshot = serde_json::to_value(&self.tables[name]).unwrap();
        edit(snapshot["files"].as_array_mut().unwrap());
        self.tables.insert(name.to_owned(), serde_json::from_value(snapshot).unwrap());
    }

    /// The session of a node that knows no tables.
    fn worker(&self) -> SessionState {
        let reader = Arc::new(Reader::new(self.bucket.object_store(), self.cache_bytes));
        let config = session::config(3).with_batch_size(self.batch_rows);
        session::state(config.with_extension(reader), Arc::clone(&self.runtime))
    }

    pub(super) fn context(&self) -> Arc<TaskContext> {
        self.worker().task_ctx()
    }

    pub(super) fn session(&self) -> SessionContext {
        let session = SessionContext::new_with_state(self.worker());
        for (name, snapshot) in &self.tables {
            session.register_table(name, Arc::new(PinnedTable::new(snapshot.clone()))).unwrap();
        }
        session
    }

    pub(super) fn planning(&self) -> Planning {
        let (state, env) = (self.session().state(), self.store.env().clone());
        Planning {
            state,
            env,
            packs: self.is_refined.then(Default::default),
            facts: Arc::default(),
            keeper: None,
        }
    }

    /// The plan as DataFusion makes it, with no marks.
    pub(super) async fn uncut(&self, sql: &str, sizes: &Sizes) -> Result<Plan> {
        Draft::new(self.planning(), parse(sql, &Default::default())?, sizes)
            .await?
            .plan(sizes)
            .await
    }

    pub(super) async fn has_two_passes(&self, sql: &str, sizes: &Sizes) -> bool {
        let rewritten = async {
            let draft =
                Draft::new(self.planning(), parse(sql, &Default::default())?, sizes).await?;
            crate::distributed::two_passes::rewrite(draft.state(), &draft.query, sizes)
        };
        !matches!(rewritten.await, Ok(None))
    }

    /// The rows of `sql` without any task.
    pub(super) async fn on_one_node(&self, sql: &str) -> Rows {
        // DataFusion's own parser lacks this form of the as-of join, and its time zones mean something else.
        if sql.contains("ASOF ") || sql.contains("AT TIME ZONE") {
            let uncut = self.uncut(sql, &forced()).await.unwrap();
            return rows(&collect(uncut, self.context()).await.unwrap());
        }
        ask(&self.session(), sql).await.unwrap_or_else(|error| panic!("{sql}\n{error}"))
    }

    pub(super) async fn plan(&self, sql: &str, sizes: Sizes) -> Result<StagedPlan> {
        let (mut planning, id) = (self.planning(), self.store.env().random_u64());
        if self.searches {
            let state = &mut planning.state;
            state.config_mut().set_extension(Arc::new(SearchAbove(0)));
            let query = passes::statement_to_plan(state, parse(sql, &Default::default())?).await?;
            planning.refine(planning.state.optimize(&query)?).await?;
        }
        let sent = StagedPlan::with_sizes(&planning, sql, sizes, id).await?.encode();
        self.with_tables(StagedPlan::decode(&sent)?).await
    }

    /// `plan`, which has travelled, with the snapshots that travel apart from it.
    pub(super) async fn with_tables(&self, plan: StagedPlan) -> Result<StagedPlan> {
        let snapshots = snapshots_in(&self.session().state(), plan.query_spec.sql()).await?;
        plan.query_spec.set_snapshots(snapshots);
        Ok(plan)
    }

    /// One attempt, given nothing but the outputs that its stage names.
    pub(super) async fn attempt(
        &self,
        plan: &StagedPlan,
        task: (usize, usize),
        outputs: &Outputs,
    ) -> Result<bytes::Bytes> {
        let is_taken_over = self.taken_over.is_some_and(|one_in| task.1.is_multiple_of(one_in));
        let nodes = if is_taken_over { plan.parts(task) } else { vec![] };
        if nodes.is_empty() {
            return self.attempt_part(plan, task, None, outputs).await;
        }
        let mut parts = Vec::new();
        for (number, node) in nodes.into_iter().enumerate() {
            parts.push(self.attempt_part(plan, task, Some(Part { number, node }), outputs).await?);
        }
        let prefix = format!("out/{:x}", self.store.env().random_u64());
        Ok(Output::of_parts(&prefix, &parts)?.encode())
    }

    pub(super) async fn attempt_part(
        &self,
        plan: &StagedPlan,
        (stage, index): (usize, usize),
        part: Option<Part>,
        outputs: &Outputs,
    ) -> Result<bytes::Bytes> {
        let mut inputs = outputs.clone();
        inputs.retain(|input, _| plan.stages()[stage].inputs.contains(input));
        if let Some(relay) = plan.stages()[stage].relay {
            let all = inputs.get_mut(&relay.stage).unwrap();
            *all = all[relay.tasks_of(index, all.len())].to_vec();
        }
        let output_prefix = format!("out/{:x}", self.store.env().random_u64());
        let task =
            Task { stage, index, part, output_prefix, inline_bytes: usize::MAX, joins: self.joins };
        plan.run_task(task, &inputs, &self.bucket, self.context()).await
    }

    /// Runs stages until the plan can answer.
    pub(super) async fn run(&self, plan: &StagedPlan) -> Result<Outputs> {
        self.run_on(plan, Outputs::new()).await
    }

    /// The same, given the `outputs` of the first stages.
    pub(super) async fn run_on(&self, plan: &StagedPlan, mut outputs: Outputs) -> Result<Outputs> {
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
    Answer { batches: batches.to_vec(), ..Answer::default() }.rows()
}
