//! The tables that one statement sees: each at one version, fixed before planning begins.

mod candidates;
pub mod history;
mod listed;
pub mod mapped;
mod newest;
mod old_files;
mod pruning;
mod stand_ins;
pub mod system;
mod views;

use std::collections::BTreeMap;
use std::sync::Arc;

use apiary_exec::tree::PlanWalk;
use apiary_table::{
    COLUMN_MAPPING, ColumnStats, DataFile, Pin, Snapshot, SnapshotCheck, TableName, Tables,
    Version, format_length_of_time,
};
use arrow::array::RecordBatch;
use arrow::datatypes::{DataType, Field, SchemaRef};
use chrono::{DateTime, Utc};
use datafusion::catalog::{Session, TableProvider};
use datafusion::common::internal_err;
use datafusion::common::tree_node::{Transformed, TransformedResult};
use datafusion::datasource::physical_plan::parquet::transform_schema_to_view;
use datafusion::datasource::{DefaultTableSource, provider_as_source};
use datafusion::logical_expr::{
    Expr, LogicalPlan, TableProviderFilterPushDown, TableScan, TableSource, TableType,
};
use datafusion::physical_expr::PhysicalExpr;
use datafusion::physical_optimizer::pruning::{PruningPredicate, PruningPredicateBuilder};
use datafusion::physical_plan::ExecutionPlan;
use futures::StreamExt;
use futures::future::BoxFuture;
use futures::future::join_all;
use parking_lot::Mutex;

pub use self::candidates::Candidates;
use self::candidates::Inventory;
pub use self::listed::Listed;
pub use self::newest::Newest;
pub use self::old_files::fetch_manifests_for;
pub(crate) use self::old_files::scans_of;
pub(crate) use self::stand_ins::Missed;
use self::system::SystemTable;
pub use self::views::likely_behind_views;
use apiary_exec::error::{Error, ErrorKind, Result};
use apiary_exec::runtime::Rows;
use apiary_exec::scan::ranges::InRanges;
use apiary_exec::scan::{self, Portions, ScanExec, ScanFile, Stretches};

use crate::sql::{Needs, Past, Place};

/// While it exists, the files of the versions that it reads stay in the bucket.
#[derive(Debug)]
pub struct Catalog {
    tables: Tables,
    /// What the statement reads, by the name that it uses.
    pub named: BTreeMap<String, (Snapshot, Pin)>,
    pub histories: BTreeMap<String, (TableName, Version)>,
    /// Every table, if the statement reads `information_schema`.
    /// They are given up as they are sent to the worker.
    pub listed: Mutex<Vec<Listed>>,
    pub system: BTreeMap<SystemTable, RecordBatch>,
    pub doubts: Doubts,
}

/// What an earlier job of a query saw. Any later one with the same id sees the same, if it can.
#[derive(Debug, Default, serde::Serialize, serde::Deserialize)]
pub struct ReadSnapshot {
    /// By the names that the query uses.
    pub snapshots: BTreeMap<String, Snapshot>,
    /// What `now()` returns.
    pub start_time: Option<DateTime<Utc>>,
}

impl ReadSnapshot {
    pub async fn explain(&self, tables: &Tables, error: Error) -> Error {
        explain(tables, self.snapshots.values().collect(), error).await
    }
}

/// What must be settled before anything that came of some snapshots leaves the node.
#[derive(Debug, Clone, Default)]
pub struct Doubts(Arc<Mutex<Vec<SnapshotCheck>>>);

impl Doubts {
    pub async fn settle(&self) -> Result<()> {
        let doubts = std::mem::take(&mut *self.0.lock());
        for doubt in doubts {
            if !doubt.passes().await? {
                return Err(Error::outlasted(
                    "this node had fallen behind the table's history".into(),
                ));
            }
        }
        Ok(())
    }
}

impl Catalog {
    /// As [`Catalog::pin`], for only the tables that `needs` names itself.
    async fn pin_named(
        tables: &Tables,
        needs: &Needs,
        read_snapshot: &ReadSnapshot,
        doubts: Option<&Doubts>,
    ) -> Result<Catalog> {
        let present = needs.tables.iter().map(|(name, &at)| async move {
            let snapshot = match (read_snapshot.snapshots.get(name.as_str()), doubts) {
                _ if let Some(held) = needs.held.get(name) => {
                    held.clone().ok_or_else(|| apiary_table::Error::NotFound(name.clone()))
                }
                (Some(earlier), _) => Ok(earlier.clone()),
                (None, Some(doubts)) => {
                    tables.likely_snapshot(name).await.map(|(snapshot, doubt)| {
                        doubts.0.lock().push(doubt);
                        snapshot
                    })
                }
                (None, None) => tables.snapshot(name).await,
            };
            let snapshot = snapshot.map_err(|error| placed(error, at))?;
            let pin = tables.pin(&snapshot);
            Ok((name.to_string(), (snapshot, pin)))
        });
        let listed = async {
            if needs.information_schema {
                list(tables, needs, Listed::new).await
            } else {
                Ok(Vec::new())
            }
        };
        let (present, listed) = tokio::join!(join_all(present), listed);
        let mut named: BTreeMap<_, _> = present.into_iter().collect::<Result<_>>()?;
        let mut histories = BTreeMap::new();
        for (name, (past, at)) in &needs.past {
            let read = async {
                let table = past.table();
                match past {
                    Past::Rows(..) if let Some(earlier) = read_snapshot.snapshots.get(name) => {
                        named.insert(name.clone(), (earlier.clone(), tables.pin(earlier)));
                    }
                    Past::Rows(_, as_of) => {
                        named.insert(name.clone(), tables.snapshot_as_of(table, *as_of).await?);
                    }
                    Past::History(_) => {
                        let missing = || apiary_table::Error::NotFound(table.clone());
                        let newest = tables.head(table).await?.ok_or_else(missing)?;
                        histories.insert(name.clone(), (table.clone(), newest));
                    }
                }
                Ok(())
            };
            read.await.map_err(|error| placed(error, *at))?;
        }
        // A plan tells one state of a table from another by its version.
        let past = || needs.past.keys().filter_map(|name| Some(&named.get(name)?.0));
        if let Some(table) = past().find(|it| past().any(|other| it.is_variant_of(other))) {
            return Err(Error::unsupported(format!(
                "a commit of several tables changed {} within version {}; read it on each side of that in a statement of its own",
                table.name(),
                table.version()
            )));
        }
        let doubts = doubts.cloned().unwrap_or_default();
        Ok(Catalog {
            tables: tables.clone(),
            named,
            histories,
            listed: Mutex::new(listed?),
            system: BTreeMap::new(),
            doubts,
        })
    }

    pub fn snapshot(&self, name: &TableName) -> Option<&Snapshot> {
        self.named.get(name.as_str()).map(|(snapshot, _)| snapshot)
    }

    pub fn snapshots(&self) -> impl Iterator<Item = &Snapshot> {
        self.named.values().map(|(snapshot, _)| snapshot)
    }

    /// What another attempt must read to give the same answer as one that started at `start_time`.
    pub fn read_snapshot(&self, start_time: Option<DateTime<Utc>>) -> ReadSnapshot {
        let snapshots = self.named.iter().map(|(name, (it, _))| (name.clone(), it.clone()));
        ReadSnapshot { snapshots: snapshots.collect(), start_time }
    }

    /// The version of each table, or the newest of those that are read.
    pub fn versions(&self) -> BTreeMap<String, u64> {
        let mut versions = BTreeMap::new();
        for snapshot in self.snapshots() {
            let newest = versions.entry(snapshot.name().to_string()).or_default();
            *newest = snapshot.version().0.max(*newest);
        }
        versions
    }

    /// How many rows the largest table has.
    pub fn rows_of_largest(&self) -> u64 {
        self.snapshots().map(Snapshot::rows).max().unwrap_or(0)
    }

    /// What a job must pin, to go on without this node.
    pub fn pin_names(&self) -> Vec<String> {
        self.snapshots().map(Snapshot::pin_name).collect()
    }

    pub async fn explain(&self, error: Error) -> Error {
        explain(&self.tables, self.snapshots().collect(), error).await
    }

    /// `rows`, with the pins kept until they end.
    pub fn guard(self, mut rows: Rows) -> Rows {
        Box::pin(async_stream::stream! {
            while let Some(batch) = rows.next().await {
                match batch {
                    Ok(batch) => yield Ok(batch),
                    Err(error) => yield Err(self.explain(error).await),
                }
            }
        })
    }
}

/// What `keep` takes from each table that a statement with `needs` can see, in order of name.
pub async fn list<T>(
    tables: &Tables,
    needs: &Needs,
    keep: impl Fn(Snapshot) -> T,
) -> apiary_table::Result<Vec<T>> {
    let mut all = BTreeMap::from_iter(tables.list(|it| (it.name().clone(), keep(it))).await?);
    for (name, held) in &needs.held {
        match held {
            Some(held) => all.insert(name.clone(), keep(held.clone())),
            None => all.remove(name),
        };
    }
    Ok(all.into_values().collect())
}

/// A file that cannot be read is no sign of damage if our pin came too late, or was lost.
async fn explain(tables: &Tables, snapshots: Vec<&Snapshot>, error: Error) -> Error {
    for snapshot in snapshots.into_iter().filter(|_| error.kind() == ErrorKind::Damaged) {
        let (table, version) = (snapshot.name(), snapshot.version());
        if !error.to_string().contains(&format!("/{table}/")) {
            continue;
        }
        match tables.has_let_go_of(table, version).await {
            Ok(true) => {
                return Error::outlasted(format!(
                    "version {version} of table {table} left its history while it was read: {error}"
                ));
            }
            // The whole bucket may be away.
            Err(outage) if !outage.is_damage() => return outage.into(),
            _ => {}
        }
    }
    error
}

/// Says where in the text a table that does not exist was named.
fn placed(error: apiary_table::Error, Place(at): Place) -> Error {
    match Error::from(error) {
        error if error.kind() == ErrorKind::NotFound => error.at(at),
        error => error,
    }
}

/// `plan` with other `tables`. Each takes the place of those for whose snapshots `key_of` gives its key.
pub fn with_other_tables<K: Ord>(
    plan: &LogicalPlan,
    tables: impl Iterator<Item = (K, PinnedTable)>,
    key_of: fn(&Snapshot) -> K,
) -> Result<LogicalPlan> {
    let sources =
        BTreeMap::from_iter(tables.map(|(key, it)| (key, provider_as_source(Arc::new(it)))));
    let replace = |node| match node {
        LogicalPlan::TableScan(scan)
            if let Some(table) = PinnedTable::of(&scan)
                && let Some(source) = sources.get(&key_of(&table.snapshot)) =>
        {
            let source = Arc::clone(source);
            Ok(Transformed::yes(LogicalPlan::TableScan(TableScan { source, ..scan })))
        }
        other => Ok(Transformed::no(other)),
    };
    Ok(plan.clone().transform_up_deep(replace).data()?)
}

#[derive(Debug, Clone)]
pub struct PinnedTable {
    pub snapshot: Snapshot,
    /// The table's, with strings as views: those are read from Parquet without being copied.
    schema: SchemaRef,
    create_statement: String,
    inventory: Arc<Inventory>,
    /// The files that are read, if not all of the snapshot's.
    subset: Option<Arc<Inventory>>,
    portions: Option<Arc<Portions>>,
    missed: Missed,
}

impl PinnedTable {
    pub fn new(snapshot: Snapshot) -> PinnedTable {
        let schema = Arc::new(transform_schema_to_view(&snapshot.definition().visible_schema()));
        PinnedTable {
            create_statement: create_statement(&snapshot),
            schema,
            snapshot,
            inventory: Arc::default(),
            subset: None,
            portions: None,
            missed: Arc::default(),
        }
    }

    /// The table that `scan` reads, if it is one of ours.
    pub fn of(scan: &TableScan) -> Option<&PinnedTable> {
        PinnedTable::of_source(&*scan.source)
    }

    pub(crate) fn of_source(source: &dyn TableSource) -> Option<&PinnedTable> {
        source.downcast_ref::<DefaultTableSource>()?.table_provider.downcast_ref()
    }

    pub fn rows(&self) -> u64 {
        self.snapshot.rows()
    }

    /// Whether a row may be at the least or the greatest of all times. DuckDB writes `infinity` as the greatest.
    pub(crate) fn may_reach_an_end_of_time(&self) -> bool {
        let sections = self.snapshot.sections();
        sections.iter().flat_map(|it| it.outlines()).any(|file| match &file.span {
            Some(span) => span.start == i64::MIN,
            // No span can hold the greatest.
            None => file.rows_without_time != Some(file.rows),
        })
    }

    pub(crate) fn is_whole(&self) -> bool {
        self.subset.is_none()
    }

    /// The times of the rows of `file` that are read, if not all are.
    pub(crate) fn portion_of(&self, file: &DataFile) -> Option<&Stretches> {
        self.portions.as_ref()?.by_key.get(file.key.as_str())
    }

    /// The table as if it had only `files`, and of some only `portions`.
    pub fn only(&self, files: &[ScanFile], portions: Portions) -> PinnedTable {
        let file = |file: &ScanFile| {
            self.snapshot.file(&file.key).expect("it is of this snapshot").clone()
        };
        let subset = Inventory::of(self.snapshot.section_of(files.iter().map(file).collect()));
        let (subset, portions) = (Some(Arc::new(subset)), Some(Arc::new(portions)));
        PinnedTable { subset, portions, ..self.clone() }
    }

    fn pruner(&self, filter: &Arc<dyn PhysicalExpr>) -> Option<PruningPredicate> {
        let builder = PruningPredicateBuilder::new().with_file_schema(self.schema());
        // The ledger states no bounds where there is a NaN.
        let all_columns: Vec<_> = (0..self.schema.fields().len()).collect();
        let filter = scan::prune::trustworthy_given(filter, &self.schema, &all_columns)?;
        builder.try_build(filter).ok()
    }

    /// The times that `filter` lets through, if it tests them against a list of ranges.
    fn times_allowed_by(&self, filter: Option<&Arc<dyn PhysicalExpr>>) -> Option<Stretches> {
        let time = self.snapshot.definition().options.time_column.as_ref()?;
        let tests = InRanges::among(filter?).filter(|(_, columns)| columns[0] == time);
        tests.map(|(test, _)| test.times.clone()).reduce(|all, times| all.shared_with(&times))
    }

    /// What there is to read of `files` for `filter`.
    fn portions_for(
        &self,
        filter: Option<&Arc<dyn PhysicalExpr>>,
        files: &[&DataFile],
    ) -> Option<Arc<Portions>> {
        let Some(times) = self.times_allowed_by(filter) else { return self.portions.clone() };
        let table = self.snapshot.definition();
        let portion = |file: &&DataFile| {
            let times =
                times.within(&scan::skipping::span(table, file).unwrap_or(Stretches::ALL_TIME));
            let own = self.portions.as_ref().and_then(|it| it.by_key.get(file.key.as_str()));
            (file.key.as_str().into(), own.map_or(times.clone(), |own| own.shared_with(&times)))
        };
        let time = self.schema.field_with_name(table.options.time_column.as_ref()?).ok()?.clone();
        Some(Arc::new(Portions { time, by_key: files.iter().map(portion).collect() }))
    }

    /// Those of `columns` that are floats, and have no NaN in any of `files`.
    fn without_nan(&self, columns: &[usize], files: &Candidates) -> Vec<usize> {
        let stored = &self.snapshot.definition().schema;
        let has_no_nan = |&column: &usize| {
            stored.field(column).data_type().is_floating()
                && files.column_stats(column).zip(files.outlines()).all(|(stats, file)| {
                    let ColumnStats { min, max, null_count } = stats;
                    min.is_some() && max.is_some() || *null_count == Some(file.rows)
                })
        };
        columns.iter().copied().filter(has_no_nan).collect()
    }
}

impl TableProvider for PinnedTable {
    fn schema(&self) -> SchemaRef {
        Arc::clone(&self.schema)
    }

    fn table_type(&self) -> TableType {
        self.snapshot.definition().view().map_or(TableType::Base, |_| TableType::View)
    }

    fn get_table_definition(&self) -> Option<&str> {
        Some(&self.create_statement)
    }

    fn supports_filters_pushdown(
        &self,
        filters: &[&Expr],
    ) -> datafusion::common::Result<Vec<TableProviderFilterPushDown>> {
        Ok(vec![TableProviderFilterPushDown::Inexact; filters.len()])
    }

    // Written out, since under `async_trait` the compiler takes seconds to prove that a plan is `Sync`.
    fn scan<'a, 'b, 'c, 'd, 'future>(
        &'a self,
        session: &'b dyn Session,
        projection: Option<&'c Vec<usize>>,
        filters: &'d [Expr],
        limit: Option<usize>,
    ) -> BoxFuture<'future, datafusion::common::Result<Arc<dyn ExecutionPlan>>>
    where
        'a: 'future,
        'b: 'future,
        'c: 'future,
        'd: 'future,
        Self: 'future,
    {
        Box::pin(std::future::ready(self.scan_of(session, projection, filters, limit)))
    }
}

impl PinnedTable {
    fn scan_of(
        &self,
        session: &dyn Session,
        projection: Option<&Vec<usize>>,
        filters: &[Expr],
        limit: Option<usize>,
    ) -> datafusion::common::Result<Arc<dyn ExecutionPlan>> {
        if self.table_type() == TableType::View {
            return internal_err!("the view {} was not written out", self.snapshot.name());
        }
        let filter = scan::predicate(session, self.schema(), filters)?;
        let candidates = self.files_for(filter.as_ref());
        let files = candidates.in_order();
        let (table, portions) =
            (self.snapshot.definition(), self.portions_for(filter.as_ref(), &files));
        let all_columns = || (0..self.schema.fields().len()).collect();
        let projection: Vec<_> = projection.cloned().unwrap_or_else(all_columns);
        let no_nan = self.without_nan(&projection, &candidates);
        let mut files = Vec::from_iter(files.into_iter().map(|it| ScanFile::of_table(table, it)));
        let skipped = scan::skipping::rows_skipped(
            table,
            &self.schema,
            &files,
            filter.as_ref(),
            portions.as_deref(),
        );
        if let Some(limit) = limit.filter(|_| filters.is_empty() && portions.is_none()) {
            let mut rows_before = 0;
            files.retain(|file| {
                rows_before += file.rows;
                rows_before - file.rows < limit as u64
            });
        }
        self.refuse_stand_ins(&files)?;
        let partitions = scan::partitions_for(&files, session);
        let name = self.snapshot.name().as_str();
        let scan = ScanExec::try_new(name, self.schema(), projection, filter, files, partitions)?;
        let scan = scan.without_nan_in(no_nan).in_portions(portions);
        Ok(Arc::new(scan.of_snapshot(self.snapshot.clone()).skipping(skipped)))
    }
}

/// For `SHOW CREATE TABLE`.
fn create_statement(snapshot: &Snapshot) -> String {
    if let Some(view) = snapshot.definition().view() {
        return views::create_statement(snapshot, view);
    }
    let definition = snapshot.definition().shown();
    let quoted = |name: &str| format!("\"{}\"", name.replace('"', "\"\""));
    let column = |field: &Field| {
        let sql_type = match definition.has_time_zone(field.name()) {
            true => "TIMESTAMPTZ".into(),
            false if definition.lacks_scale(field.name()) => "NUMERIC".into(),
            false => sql_type(field.data_type()),
        };
        let digits = definition.second_digits(field.name());
        let digits = digits.map(|it| format!("({it})")).unwrap_or_default();
        let constraint = if field.is_nullable() { "" } else { " NOT NULL" };
        format!("{} {sql_type}{digits}{constraint}", quoted(field.name()))
    };
    let mut columns = Vec::from_iter(definition.schema.fields().iter().map(|field| column(field)));
    let options = &definition.options;
    if !options.primary_key.is_empty() {
        let key = Vec::from_iter(options.primary_key.iter().map(|name| quoted(name)));
        columns.push(format!("PRIMARY KEY ({})", key.join(", ")));
    }
    let options = [
        ("time_column", options.time_column.clone().unwrap_or_default()),
        ("series", options.series.join(",")),
        ("retention", options.retention.map(format_length_of_time).unwrap_or_default()),
        ("history", format_length_of_time(options.history)),
        ("key_retention", format_length_of_time(options.key_retention)),
        (COLUMN_MAPPING, if options.column_mapping { "true".into() } else { String::new() }),
    ];
    let options: Vec<_> = (options.iter().filter(|(_, value)| !value.is_empty()))
        .map(|(name, value)| format!("{name} = '{}'", value.replace('\'', "''")))
        .collect();
    let name = quoted(snapshot.name().as_str());
    format!("CREATE TABLE {name} ({}) WITH ({})", columns.join(", "), options.join(", "))
}

/// How a column of a table is declared to have this type.
pub fn sql_type(data_type: &DataType) -> String {
    match data_type {
        DataType::Int8 => "TINYINT".into(),
        DataType::Int16 => "SMALLINT".into(),
        DataType::Int32 => "INT".into(),
        DataType::Int64 => "BIGINT".into(),
        DataType::Float32 => "REAL".into(),
        DataType::Float64 => "DOUBLE".into(),
        DataType::Decimal128(digits, scale) | DataType::Decimal256(digits, scale) => {
            format!("DECIMAL({digits}, {scale})")
        }
        DataType::Utf8 => "VARCHAR".into(),
        DataType::Binary => "BYTEA".into(),
        DataType::Date32 => "DATE".into(),
        DataType::Timestamp(..) => "TIMESTAMP".into(),
        other => other.to_string().to_uppercase(),
    }
}
