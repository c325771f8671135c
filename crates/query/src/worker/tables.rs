//! The tables of a [`Catalog`] as the worker has them. The pins stay in the node.

use std::collections::BTreeMap;
use std::sync::Arc;

use apiary_bucket::Bucket;
use apiary_dialect::session::CATALOG;
use apiary_exec::error::Result;
use apiary_exec::wire::{Batch, Columns, Held};
use apiary_planner::catalog::history::History;
use apiary_planner::catalog::system::{self, SystemTable};
use apiary_planner::catalog::{Catalog, Listed, mapped};
use apiary_table::{Snapshot, TableName, Version};
use datafusion::catalog::{MemTable, MemorySchemaProvider, SchemaProvider};
use datafusion::common::TableReference;
use datafusion::datasource::physical_plan::parquet::transform_schema_to_view;
use datafusion::execution::SessionState;
use serde::{Deserialize, Serialize};

use super::{Call, Client, Context};

/// Listed tables are sent in groups of about so many columns, so that they are not all in memory twice.
const COLUMNS_PER_CALL: usize = 4096;

#[derive(Default, Serialize, Deserialize)]
pub(crate) struct Pinned {
    /// By the names that the statement uses.
    named: BTreeMap<String, Held<Snapshot>>,
    histories: BTreeMap<String, (TableName, Version)>,
    listed: Vec<Held<Vec<Listed>>>,
    system: Vec<(SystemTable, Batch)>,
}

impl Pinned {
    /// Gives the worker what it lacks of these tables. Call it once.
    pub(crate) async fn send(catalog: &Catalog, client: &Client) -> Result<Pinned> {
        let mut pinned = Pinned { histories: catalog.histories.clone(), ..Pinned::default() };
        pinned
            .system
            .extend(catalog.system.iter().map(|(table, rows)| (*table, Batch(rows.clone()))));
        for (name, (snapshot, _)) in &catalog.named {
            pinned.named.insert(name.clone(), client.copy_of(snapshot).await?);
        }
        let mut listed = std::mem::take(&mut *catalog.listed.lock()).into_iter().peekable();
        while listed.peek().is_some() {
            let (mut group, mut columns) = (Vec::new(), 0);
            while let Some(table) = listed.next_if(|_| columns < COLUMNS_PER_CALL) {
                columns += table.columns.0.fields().len();
                group.push(table);
            }
            pinned.listed.push(client.call(HoldListed(group)).await?);
        }
        Ok(pinned)
    }

    pub(super) async fn send_only(snapshots: &[Snapshot], client: &Client) -> Result<Pinned> {
        let mut pinned = Pinned::default();
        for snapshot in snapshots {
            pinned.named.insert(snapshot.name().to_string(), client.copy_of(snapshot).await?);
        }
        Ok(pinned)
    }

    /// Whether there is nothing to them but those that [`Pinned::by_name`] gives.
    pub(crate) fn are_all_named(&self) -> bool {
        self.histories.is_empty() && self.listed.is_empty() && self.system.is_empty()
    }

    pub(crate) fn by_name(&self) -> Result<BTreeMap<String, Arc<Snapshot>>> {
        self.named.iter().map(|(name, it)| Ok((name.clone(), it.get()?))).collect()
    }

    pub(crate) fn snapshots(&self) -> Result<Vec<Arc<Snapshot>>> {
        self.named.values().map(Held::get).collect()
    }

    /// Every table, if the statement reads `information_schema`.
    pub(crate) fn take_listed(&mut self) -> Result<Vec<Listed>> {
        let groups: Vec<_> =
            self.listed.drain(..).map(|group| group.take()).collect::<Result<_>>()?;
        Ok(groups.into_iter().flatten().collect())
    }

    pub(crate) fn register(&self, state: &SessionState, bucket: &Bucket) -> Result<()> {
        let schema = state.schema_for_ref(TableReference::bare(""))?;
        for (name, snapshot) in &self.named {
            let table = mapped::provider(name, Snapshot::clone(&*snapshot.get()?))?;
            schema.register_table(name.clone(), table)?;
        }
        for group in &self.listed {
            for table in
                group.take()?.into_iter().filter(|it| !self.named.contains_key(it.name.as_str()))
            {
                let columns = Columns(Arc::new(transform_schema_to_view(&table.columns.0)));
                schema.register_table(
                    table.name.to_string(),
                    Arc::new(Listed { columns, ..table }),
                )?;
            }
        }
        for (name, (table, newest)) in &self.histories {
            schema.register_table(name.clone(), History::table(bucket, table, *newest)?)?;
        }
        if !self.system.is_empty() {
            let schema = MemorySchemaProvider::new();
            for (table, Batch(rows)) in &self.system {
                let rows = MemTable::try_new(rows.schema(), vec![vec![rows.clone()]])?;
                schema.register_table(table.name().to_owned(), Arc::new(rows))?;
            }
            let catalog = state.catalog_list().catalog(CATALOG).expect("every session has it");
            catalog.register_schema(system::SCHEMA, Arc::new(schema))?;
        }
        Ok(())
    }
}

#[derive(Serialize, Deserialize)]
pub(crate) struct HoldListed(Vec<Listed>);

impl Call for HoldListed {
    type Reply = Held<Vec<Listed>>;

    async fn run(self, _: Context) -> Result<Self::Reply> {
        Ok(Held::new(self.0))
    }
}
