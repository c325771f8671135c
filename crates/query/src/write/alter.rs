//! `ALTER TABLE`.

use std::sync::Arc;

use apiary_exec::error::{Error, Result};
use apiary_exec::wire::Json;
use apiary_planner::sql::{AlterTable, TableChanges};
use apiary_table::{Ack, Definition, IdempotencyKey, Snapshot, TableKind};
use serde::{Deserialize, Serialize};

use super::defined;
use crate::engine::Engine;
use crate::request::Request;
use crate::worker::{Call, Client, Context, Permit, Session};

impl Engine {
    pub(super) async fn alter_table(
        &self,
        request: &Request,
        alter: AlterTable,
        key: Option<IdempotencyKey>,
        permit: Permit,
    ) -> Result<Option<Ack>> {
        let transaction = request.transaction.as_ref();
        let snapshot = match transaction {
            Some(transaction) => {
                transaction.follow_columns().await?;
                transaction.view_of_columns(&alter.table).await?
            }
            None => self.tables.snapshot(&alter.table).await?,
        };
        let outcome = if let Some(new_key) = &alter.new_key {
            drop(permit);
            match transaction {
                Some(held) => held.add_primary_key(&alter.table, new_key).await.map(|()| None),
                None => self.tables.add_primary_key(&snapshot, new_key, key).await.map(Some),
            }
        } else {
            let definition = Json(Arc::clone(snapshot.definition()));
            let Json(changes) = permit.call(PlanAlteration { alter, definition }).await?;
            let client = permit.client().clone();
            drop(permit);
            if !changes.columns.is_empty() {
                return self.change_columns(request, snapshot, changes, key, &client).await;
            }
            let alteration = changes.alteration;
            self.tables.check_alteration(&snapshot, &alteration).await?;
            match transaction {
                Some(transaction) => transaction.alter(&snapshot, alteration).map(|()| None),
                None => self.tables.alter(&snapshot, alteration, key).await.map(Some),
            }
        };
        defined(outcome)
    }

    async fn change_columns(
        &self,
        request: &Request,
        table: Snapshot,
        changes: TableChanges,
        key: Option<IdempotencyKey>,
        client: &Client,
    ) -> Result<Option<Ack>> {
        table.definition().require(TableKind::Table, table.name())?;
        if request.transaction.is_some() {
            return Err(Error::unsupported(
                "a column cannot be renamed, dropped or given another type inside a transaction; turn on autocommit",
            ));
        }
        let TableChanges { columns, alteration } = &changes;
        if table.definition().can_map(columns, alteration) {
            let change = Box::pin(self.tables.map_columns(&table, columns, alteration, key));
            return defined(change.await.map(Some));
        }
        let rewrite = Box::pin(async {
            let (table, pieces) =
                self.share_column_changes(request, table, &changes, client).await?;
            let change =
                self.tables.change_columns(&table, columns, alteration, key, pieces.as_ref());
            defined(change.await.map(Some))
        });
        match &self.swarm {
            Some(swarm) => swarm.follow_work(request, rewrite).await,
            None => rewrite.await,
        }
    }
}

#[derive(Serialize, Deserialize)]
pub(crate) struct PlanAlteration {
    pub(super) alter: AlterTable,
    pub(super) definition: Json<Arc<Definition>>,
}

impl Call for PlanAlteration {
    type Reply = Json<TableChanges>;

    async fn run(self, cx: Context) -> Result<Json<TableChanges>> {
        let state = Session::default().open(&cx)?;
        cx.run(async move { self.alter.changes(&self.definition.0, state).await }).await.map(Json)
    }
}
