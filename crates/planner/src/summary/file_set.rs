//! A scan of summaries that have already been chosen.

use std::sync::Arc;

use apiary_exec::scan::{self, Portions, ScanExec, ScanFile};
use arrow::datatypes::{Schema, SchemaRef};
use datafusion::catalog::{Session, TableProvider};
use datafusion::common::{Result, TableReference};
use datafusion::datasource::{DefaultTableSource, provider_as_source};
use datafusion::logical_expr::{
    Expr, LogicalPlanBuilder, TableProviderFilterPushDown, TableScan, TableType,
};
use datafusion::physical_plan::ExecutionPlan;
use futures::future::BoxFuture;

#[derive(Debug)]
struct FileSet {
    name: String,
    schema: SchemaRef,
    files: Vec<ScanFile>,
    portions: Option<Arc<Portions>>,
    hints: Hints,
}

/// What the planner knows of some summaries, and their scan does not.
#[derive(Debug, Default)]
pub(crate) struct Hints {
    /// How many rows the scan is expected to skip. That guess decides where it runs.
    pub(crate) rows_skipped: u64,
    /// A column that has no NaN, so that the bounds of its pages can be believed.
    pub(crate) without_nan: Option<String>,
}

/// A plan that reads the columns `schema` of `files`, and is called `name` in `EXPLAIN`.
pub(crate) fn scan_of(
    name: &str,
    schema: Schema,
    files: Vec<ScanFile>,
    portions: Option<Portions>,
) -> Result<LogicalPlanBuilder> {
    scan_with_hints(name, schema, files, portions, Hints::default())
}

/// Like [`scan_of`], with `hints`.
pub(crate) fn scan_with_hints(
    name: &str,
    schema: Schema,
    files: Vec<ScanFile>,
    portions: Option<Portions>,
    hints: Hints,
) -> Result<LogicalPlanBuilder> {
    // DataFusion compares scans by name, and works out only one of two subqueries that compare equal.
    // Kept results replace the very conditions that would have told those apart.
    let keys = Vec::from_iter(files.iter().map(|file| &file.key));
    let read = format!("{keys:?} {:?}", portions.as_ref().map(|it| &it.by_key));
    let table =
        TableReference::bare(format!("{name} {:.32}", blake3::hash(read.as_bytes()).to_hex()));
    let (schema, portions) = (Arc::new(schema), portions.map(Arc::new));
    let files = FileSet { name: name.to_owned(), schema, files, portions, hints };
    LogicalPlanBuilder::scan(table, provider_as_source(Arc::new(files)), None)
}

pub(crate) fn is_read_by(scan: &TableScan) -> bool {
    let source = scan.source.downcast_ref::<DefaultTableSource>();
    source.is_some_and(|it| it.table_provider.is::<FileSet>())
}

impl TableProvider for FileSet {
    fn schema(&self) -> SchemaRef {
        Arc::clone(&self.schema)
    }

    fn table_type(&self) -> TableType {
        TableType::Base
    }

    fn supports_filters_pushdown(&self, all: &[&Expr]) -> Result<Vec<TableProviderFilterPushDown>> {
        Ok(vec![TableProviderFilterPushDown::Inexact; all.len()])
    }

    // Written out, since under `async_trait` the compiler takes seconds to prove that a plan is `Sync`.
    fn scan<'a, 'b, 'c, 'd, 'future>(
        &'a self,
        session: &'b dyn Session,
        projection: Option<&'c Vec<usize>>,
        filters: &'d [Expr],
        _limit: Option<usize>,
    ) -> BoxFuture<'future, Result<Arc<dyn ExecutionPlan>>>
    where
        'a: 'future,
        'b: 'future,
        'c: 'future,
        'd: 'future,
        Self: 'future,
    {
        Box::pin(std::future::ready(self.operator(session, projection, filters)))
    }
}

impl FileSet {
    fn operator(
        &self,
        session: &dyn Session,
        projection: Option<&Vec<usize>>,
        filters: &[Expr],
    ) -> Result<Arc<dyn ExecutionPlan>> {
        let (table, files) = ((&*self.name, self.schema()), self.files.clone());
        let partitions = scan::partitions_for(&files, session);
        let scan = ScanExec::as_asked(session, table, projection, filters, files, partitions)?;
        let Hints { rows_skipped, without_nan } = &self.hints;
        let without_nan = without_nan.iter().filter_map(|it| self.schema.index_of(it).ok());
        let scan = scan.without_nan_in(without_nan.collect()).skipping(*rows_skipped);
        Ok(Arc::new(scan.in_portions(self.portions.clone())))
    }
}
