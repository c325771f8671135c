//! A query in the form in which it travels: all that another node needs to plan it just the same.
//!
//! That is its text, its settings, its start time, what its small parts came to, and for each scan the files that the snapshot
//! gave it. We do not send the plan itself, because `datafusion-proto` drops what it has not heard
//! of in silence (`IGNORE NULLS`, for one), and the plan that arrives gives another answer. A plan
//! that is made again is at worst a different right plan, and that is easy to notice.

use std::collections::BTreeMap;
use std::sync::{Arc, Mutex, MutexGuard};

use arrow::datatypes::SchemaRef;
use arrow::ipc::reader::StreamReader;
use arrow::ipc::writer::StreamWriter;
use async_trait::async_trait;
use chrono::{DateTime, Utc};
use datafusion::catalog::{Session, TableProvider};
use datafusion::common::{Result, TableReference, internal_datafusion_err, not_impl_err};
use datafusion::config::ConfigOptions;
use datafusion::execution::{SessionState, TaskContext};
use datafusion::logical_expr::{Expr, TableProviderFilterPushDown, TableType};
use datafusion::physical_plan::ExecutionPlanProperties;
use datafusion::sql::parser::Statement;
use serde::{Deserialize, Serialize};

use super::Plan;
use super::planner::{parse, plan_for_tasks};
use super::sizes::Sizes;
use crate::peek::Peeked;
use crate::scan::{ScanExec, ScanFile};
use crate::session;

#[derive(Debug, Serialize, Deserialize)]
pub(super) struct Recipe {
    sql: String,
    /// Those that are not DataFusion's defaults.
    settings: Vec<(String, String)>,
    /// What `now()` returns.
    start_time: Option<DateTime<Utc>>,
    tables: Vec<Table>,
    peeked: Peeked,
}

#[derive(Debug, Serialize, Deserialize)]
struct Table {
    name: String,
    /// An Arrow stream without batches.
    schema: Vec<u8>,
    /// By what DataFusion asked for, spelled out.
    scans: Arc<Mutex<BTreeMap<String, Scan>>>,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
struct Scan {
    files: Vec<ScanFile>,
    partitions: usize,
    columns_without_nan: Vec<usize>,
}

impl Recipe {
    /// Plans `sql` over the tables of `state`, and writes down what they answered.
    pub(super) async fn record(
        state: &SessionState,
        sql: &str,
        sizes: &Sizes,
    ) -> Result<(Self, Plan)> {
        let statement = parse(sql)?;
        let (mut tables, mut originals) = (Vec::new(), Vec::new());
        for reference in state.resolve_table_references(&statement)? {
            let name = reference.table().to_owned();
            // There is none for a table function, such as `generate_series`.
            if let Some(original) = state.schema_for_ref(reference)?.table(&name).await?
                && !tables.iter().any(|table: &Table| table.name == name)
            {
                let schema = StreamWriter::try_new(Vec::new(), &original.schema())?.into_inner()?;
                tables.push(Table { name, schema, scans: Arc::default() });
                originals.push(original);
            }
        }
        let defaults = ConfigOptions::default().entries();
        let settings = state.config_options().entries().into_iter();
        let settings = settings.filter(|setting| !defaults.contains(setting));
        let recipe = Self {
            sql: sql.to_owned(),
            settings: settings.filter_map(|setting| Some((setting.key, setting.value?))).collect(),
            start_time: state.execution_props().query_execution_start_time,
            tables,
            peeked: state.config().get_extension().map(Arc::unwrap_or_clone).unwrap_or_default(),
        };
        let (plan, _) = recipe.plan(statement, originals, &state.task_ctx(), sizes).await?;
        Ok((recipe, plan))
    }

    /// A fresh plan, and the context to run it in: the query's settings, with the memory and the
    /// store of `node`.
    pub(super) async fn replay(
        &self,
        node: &TaskContext,
        sizes: &Sizes,
    ) -> Result<(Plan, Arc<TaskContext>)> {
        self.plan(parse(&self.sql)?, Vec::new(), node, sizes).await
    }

    /// The node that records goes this way too, so whatever a recipe lacks, no node's plan has.
    async fn plan(
        &self,
        statement: Statement,
        originals: Vec<Arc<dyn TableProvider>>,
        node: &TaskContext,
        sizes: &Sizes,
    ) -> Result<(Plan, Arc<TaskContext>)> {
        let mut config = node.session_config().clone();
        *config.options_mut() = ConfigOptions::default();
        for (key, value) in &self.settings {
            config.options_mut().set(key, value)?;
        }
        // It would describe only the tables below.
        let config = config.with_information_schema(false);
        let config = config.with_create_default_catalog_and_schema(true);
        let mut state = session::state(config, node.runtime_env());
        state.mark_start_execution();
        state.execution_props_mut().query_execution_start_time = self.start_time;

        let mut originals = originals.into_iter();
        for Table { name, schema, scans } in &self.tables {
            let table = RecordedTable {
                name: name.clone(),
                schema: StreamReader::try_new(schema.as_slice(), None)?.schema(),
                scans: Arc::clone(scans),
                original: originals.next(),
            };
            let schema = state.schema_for_ref(TableReference::bare(name.as_str()))?;
            schema.register_table(name.clone(), Arc::new(table))?;
        }
        let context = state.task_ctx();
        Ok((plan_for_tasks(state, statement, &self.peeked, sizes).await?, context))
    }
}

/// A table that knows only the scans that one query makes of it.
#[derive(Debug)]
struct RecordedTable {
    name: String,
    schema: SchemaRef,
    scans: Arc<Mutex<BTreeMap<String, Scan>>>,
    /// The real table, while the scans are being recorded.
    original: Option<Arc<dyn TableProvider>>,
}

impl RecordedTable {
    fn scans(&self) -> MutexGuard<'_, BTreeMap<String, Scan>> {
        self.scans.lock().expect("nothing panics while it is held")
    }
}

#[async_trait]
impl TableProvider for RecordedTable {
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
        session: &dyn Session,
        projection: Option<&Vec<usize>>,
        filters: &[Expr],
        limit: Option<usize>,
    ) -> Result<Plan> {
        // Not their `Debug` form, which has addresses in it that differ from process to process.
        let request: Vec<_> = filters.iter().map(Expr::to_string).collect();
        let request = format!("{projection:?} {request:?} {limit:?}");
        if let Some(original) = &self.original {
            let plan = original.scan(session, projection, filters, limit).await?;
            let Some(scan) = plan.downcast_ref::<ScanExec>() else {
                return not_impl_err!("other nodes cannot read {}", self.name);
            };
            let partitions = plan.output_partitioning().partition_count();
            let columns_without_nan = scan.columns_without_nan().to_vec();
            let scan = Scan { files: scan.files().to_vec(), partitions, columns_without_nan };
            if *self.scans().entry(request.clone()).or_insert_with(|| scan.clone()) != scan {
                return not_impl_err!("two different scans of {} read alike", self.name);
            }
        }
        let Scan { files, partitions, columns_without_nan } = (self.scans().get(&request).cloned())
            .ok_or_else(|| internal_datafusion_err!("this scan of {} is unknown", self.name))?;
        let table = (&*self.name, self.schema());
        let scan = ScanExec::as_asked(session, table, projection, filters, files, partitions)?;
        Ok(Arc::new(scan.without_nan_in(columns_without_nan)))
    }
}
