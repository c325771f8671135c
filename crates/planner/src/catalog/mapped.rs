//! A table whose columns are stored under other names than people use, or beside dropped ones.
//!
//! Each mention of it is planned as `(SELECT stored AS shown, ... FROM t) AS t`. So whatever reads or optimises
//! sees only the stored table.

use std::borrow::Cow;
use std::sync::Arc;

use apiary_table::{Definition, Snapshot};
use arrow::datatypes::SchemaRef;
use async_trait::async_trait;
use datafusion::catalog::{Session, TableProvider};
use datafusion::common::{Column, Result, TableReference, internal_err};
use datafusion::datasource::physical_plan::parquet::transform_schema_to_view;
use datafusion::datasource::{DefaultTableSource, provider_as_source};
use datafusion::logical_expr::{Expr, LogicalPlan, LogicalPlanBuilder, TableSource, TableType};
use datafusion::physical_plan::ExecutionPlan;

use super::PinnedTable;

#[derive(Debug)]
struct Mapped {
    shown: Arc<Definition>,
    schema: SchemaRef,
    stored: Arc<PinnedTable>,
    plan: LogicalPlan,
}

/// What a statement that calls `snapshot` by this `name` is planned against.
pub fn provider(name: &str, snapshot: Snapshot) -> Result<Arc<dyn TableProvider>> {
    let (table, stored) = (Arc::clone(snapshot.definition()), Arc::new(PinnedTable::new(snapshot)));
    if !table.is_mapped() {
        return Ok(stored);
    }
    let (name, shown) = (TableReference::bare(name), Arc::clone(table.shared_as_shown()));
    let columns = shown.schema.fields().iter().enumerate().map(|(place, shown)| {
        let stored = table.stored_column(place).name();
        let column = Expr::Column(Column::new(Some(name.clone()), stored));
        if stored == shown.name() { column } else { column.alias(shown.name()) }
    });
    let scan = LogicalPlanBuilder::scan(name.clone(), provider_as_source(stored.clone()), None)?;
    let plan = scan.project(columns)?.build()?;
    let schema = Arc::new(transform_schema_to_view(&shown.schema));
    Ok(Arc::new(Mapped { shown, schema, stored, plan }))
}

/// The stored table behind a mapped one. Any other `table` is as it is.
pub fn stored(table: Arc<dyn TableProvider>) -> Arc<dyn TableProvider> {
    match table.downcast_ref::<Mapped>() {
        Some(mapped) => mapped.stored.clone(),
        None => table,
    }
}

/// The definition that has the columns of `source`, if that is one of our tables.
pub(crate) fn definition_of(source: &dyn TableSource) -> Option<Arc<Definition>> {
    let provider = &source.downcast_ref::<DefaultTableSource>()?.table_provider;
    let stored = || Some(provider.downcast_ref::<PinnedTable>()?.snapshot.definition());
    provider.downcast_ref::<Mapped>().map(|it| &it.shown).or_else(stored).cloned()
}

/// The stored definition of a mapped table, if `plan` is all that a mention of it has become beneath its alias.
pub fn shown_by(plan: &LogicalPlan) -> Option<&Arc<Definition>> {
    let LogicalPlan::Projection(shown) = plan else { return None };
    let LogicalPlan::TableScan(scan) = &*shown.input else { return None };
    let table = PinnedTable::of(scan)?.snapshot.definition();
    let is_in_place = |(place, value): (usize, &Expr)| {
        let value = if let Expr::Alias(alias) = value { &alias.expr } else { value };
        value.try_as_col().is_some_and(|it| it.name == *table.stored_column(place).name())
    };
    let is_whole = table.is_mapped()
        && scan.filters.is_empty()
        && scan.fetch.is_none()
        && shown.expr.len() == table.shown().schema.fields().len();
    (is_whole && shown.expr.iter().enumerate().all(is_in_place)).then_some(table)
}

#[async_trait]
impl TableProvider for Mapped {
    fn schema(&self) -> SchemaRef {
        Arc::clone(&self.schema)
    }

    fn table_type(&self) -> TableType {
        TableType::Base
    }

    fn get_table_definition(&self) -> Option<&str> {
        self.stored.get_table_definition()
    }

    fn get_logical_plan(&self) -> Option<Cow<'_, LogicalPlan>> {
        Some(Cow::Borrowed(&self.plan))
    }

    async fn scan(
        &self,
        _: &dyn Session,
        _: Option<&Vec<usize>>,
        _: &[Expr],
        _: Option<usize>,
    ) -> Result<Arc<dyn ExecutionPlan>> {
        internal_err!("the columns of table {} were not mapped", self.stored.snapshot.name())
    }
}
