//! `ALTER TABLE`.

use apiary_table::{Ack, Error as TableError, IdempotencyKey, Transaction};

use super::defined;
use crate::engine::Engine;
use crate::error::Result;
use crate::runtime::Permit;
use crate::sql::AlterTable;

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
        let (definition, state) = (snapshot.definition().clone(), self.session(&permit));
        let alteration =
            permit.run(async move { alter.alteration(&definition, state).await }).await?;
        drop(permit);
        let outcome = match transaction {
            Some(transaction) => transaction.alter(&snapshot, alteration).map(|()| None),
            None => self.tables.alter(&snapshot, alteration, key).await.map(Some),
        };
        match outcome {
            Err(TableError::NotFound(_) | TableError::Dropped(_)) if if_exists => Ok(None),
            outcome => defined(outcome),
        }
    }
}
