//! A table that a statement can describe, but has not named.

use std::sync::Arc;

use apiary_exec::wire::Columns;
use apiary_table::{Snapshot, TableName};
use arrow::datatypes::DataType::Timestamp;
use arrow::datatypes::SchemaRef;
use async_trait::async_trait;
use datafusion::catalog::{Session, TableProvider};
use datafusion::common::internal_err;
use datafusion::logical_expr::{Expr, TableType};
use datafusion::physical_plan::ExecutionPlan;
use serde::{Deserialize, Serialize};

use super::create_statement;

/// All that `information_schema` says of a table, which is far less than its snapshot holds.
#[derive(Debug, Serialize, Deserialize)]
pub struct Listed {
    pub name: TableName,
    pub columns: Columns,
    /// The names of those that Postgres clients know as `timestamptz`.
    pub with_time_zone: Vec<String>,
    pub primary_key: Vec<String>,
    /// That of its files.
    pub size_bytes: u64,
    pub create_statement: Box<str>,
    /// Its query, if it is a view.
    pub view: Option<Box<str>>,
}

impl Listed {
    pub(super) fn new(snapshot: Snapshot) -> Listed {
        let table = snapshot.definition().shown();
        let columns = table.visible_schema();
        let instants =
            columns.fields().iter().filter(|it| matches!(it.data_type(), Timestamp(_, Some(_))));
        let names = instants.map(|it| it.name());
        let has_time_zone = |name: &&String| match table.view() {
            Some(view) => !view.without_time_zone.contains(name),
            None => table.has_time_zone(name) || table.is_time_of_lines(name),
        };
        Listed {
            with_time_zone: names.filter(has_time_zone).cloned().collect(),
            name: snapshot.name().clone(),
            columns: Columns(columns),
            view: table.view().map(|view| view.query.as_str().into()),
            primary_key: table.options.primary_key.clone(),
            size_bytes: snapshot.size_bytes(),
            create_statement: create_statement(&snapshot).into(),
        }
    }
}

#[async_trait]
impl TableProvider for Listed {
    fn schema(&self) -> SchemaRef {
        Arc::clone(&self.columns.0)
    }

    fn table_type(&self) -> TableType {
        if self.view.is_some() { TableType::View } else { TableType::Base }
    }

    fn get_table_definition(&self) -> Option<&str> {
        Some(&self.create_statement)
    }

    async fn scan(
        &self,
        _: &dyn Session,
        _: Option<&Vec<usize>>,
        _: &[Expr],
        _: Option<usize>,
    ) -> datafusion::common::Result<Arc<dyn ExecutionPlan>> {
        internal_err!("table {} is read, but the statement was not seen to name it", self.name)
    }
}
