//! Gives a table the same oid on every connection, to every node.
//!
//! The library numbers tables as each connection first meets them. But a client with a pool asks
//! for a table's oid on one connection and for its columns on another, and would get those of
//! another table. So the library's numbers are replaced by ones that are made from the names.

use std::collections::{BTreeMap, HashMap, HashSet};
use std::sync::Arc;

use arrow::array::{AsArray, RecordBatch};
use arrow::compute::concat_batches;
use arrow::datatypes::Int32Type;
use async_trait::async_trait;
use datafusion::catalog::{MemTable, SchemaProvider, TableProvider};
use datafusion::common::{Result, internal_datafusion_err};
use datafusion::execution::SessionStateBuilder;
use datafusion::physical_plan::collect;

/// Well above the oids of Postgres's own objects and of the library's, and within 31 bits.
const FIRST_OID: i32 = 1 << 30;

/// The library's `pg_catalog`, with those oids.
#[derive(Debug)]
pub(super) struct OidsByName(pub(super) Arc<dyn SchemaProvider>);

#[async_trait]
impl SchemaProvider for OidsByName {
    fn table_names(&self) -> Vec<String> {
        self.0.table_names()
    }

    fn table_exist(&self, name: &str) -> bool {
        self.0.table_exist(name)
    }

    async fn table(&self, name: &str) -> Result<Option<Arc<dyn TableProvider>>> {
        let renumbered: &[&str] = match name.to_ascii_lowercase().as_str() {
            "pg_class" => &["oid", "relfilenode"],
            "pg_attribute" => &["attrelid"],
            _ => return self.0.table(name).await,
        };
        let oids = by_name(&self.rows("pg_class").await?)?;
        let rows = self.rows(name).await?;
        let (schema, mut columns) = (rows.schema(), rows.columns().to_vec());
        for name in renumbered {
            let column = &mut columns[schema.index_of(name)?];
            let renumber = |old| oids.get(&old).copied().unwrap_or(old);
            *column = Arc::new(column.as_primitive::<Int32Type>().unary::<_, Int32Type>(renumber));
        }
        let rows = RecordBatch::try_new(Arc::clone(&schema), columns)?;
        Ok(Some(Arc::new(MemTable::try_new(schema, vec![vec![rows]])?)))
    }
}

impl OidsByName {
    async fn rows(&self, name: &str) -> Result<RecordBatch> {
        let table = self.0.table(name).await?;
        let table = table.ok_or_else(|| internal_datafusion_err!("pg_catalog has no {name}"))?;
        let state = SessionStateBuilder::new().build();
        let batches = collect(table.scan(&state, None, &[], None).await?, state.task_ctx()).await?;
        Ok(concat_batches(&table.schema(), &batches)?)
    }
}

/// Our oid for each of the library's. Of two names with one hash, the later takes the next that is free.
fn by_name(pg_class: &RecordBatch) -> Result<HashMap<i32, i32>> {
    let column = |name| pg_class.schema().index_of(name).map(|at| pg_class.column(at));
    let names = column("relname")?.as_string::<i32>().iter().flatten();
    let old_oids = column("oid")?.as_primitive::<Int32Type>().values();
    let tables: BTreeMap<&str, i32> = names.zip(old_oids.iter().copied()).collect();
    let mut taken = HashSet::new();
    let renumber = |(name, old): (&str, i32)| {
        let mut hash = crc32fast::hash(name.as_bytes()) as i32;
        while !taken.insert(hash.rem_euclid(FIRST_OID)) {
            hash = hash.wrapping_add(1);
        }
        (old, FIRST_OID + hash.rem_euclid(FIRST_OID))
    };
    Ok(tables.into_iter().map(renumber).collect())
}
