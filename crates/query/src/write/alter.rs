//! `ALTER TABLE`.

use std::sync::Arc;

use apiary_exec::error::Result;
use apiary_exec::wire::Json;
use apiary_planner::sql::AlterTable;
use apiary_table::{Ack, Alteration, Definition, Error as TableError, IdempotencyKey, Transaction};
use serde::{Deserialize, Serialize};

use super::defined;
use crate::engine::Engine;
use crate::worker::{Call, Context, Permit, Session};

impl Engine {
    pub(super) async fn alter_table(
        &self,
        transaction: Option<&Transaction>,
        alter: AlterTable,
        key: Option<IdempotencyKey>,
        permit: Permit,
    ) -> Result<Option<Ack>> {
        let if_exists = alter.if_exists;
        let snapshot = match transaction {
            Some(transaction) => transaction.view_of_columns(&alter.table).await,
            None => self.tables.snapshot(&alter.table).await,
        };
        let snapshot = match snapshot {
            Err(TableError::NotFound(_)) if if_exists => return Ok(None),
            snapshot => snapshot?,
        };
        let outcome = if let Some(columns) = &alter.new_key {
            drop(permit);
            match transaction {
                Some(held) => held.add_primary_key(&alter.table, columns).await.map(|()| None),
                None => self.tables.add_primary_key(&snapshot, columns, key).await.map(Some),
            }
        } else {
            let definition = Json(Arc::clone(snapshot.definition()));
            let Json(alteration) = permit.call(PlanAlteration { alter, definition }).await?;
            drop(permit);
            match transaction {
                Some(transaction) => transaction.alter(&snapshot, alteration).map(|()| None),
                None => self.tables.alter(&snapshot, alteration, key).await.map(Some),
            }
        };
        match outcome {
            Err(TableError::NotFound(_) | TableError::Dropped(_)) if if_exists => Ok(None),
            outcome => defined(outcome),
        }
    }
}

#[derive(Serialize, Deserialize)]
pub(crate) struct PlanAlteration {
    alter: AlterTable,
    definition: Json<Arc<Definition>>,
}

impl Call for PlanAlteration {
    type Reply = Json<Alteration>;

    async fn run(self, cx: Context) -> Result<Json<Alteration>> {
        let state = Session::default().open(&cx)?;
        cx.run(async move { self.alter.alteration(&self.definition.0, state).await })
            .await
            .map(Json)
    }
}
