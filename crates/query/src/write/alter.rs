//! `ALTER TABLE`.

use apiary_table::{Ack, Error as TableError, IdempotencyKey};

use super::defined;
use crate::engine::Engine;
use crate::error::Result;
use crate::runtime::Permit;
use crate::sql::AlterTable;

impl Engine {
    pub(super) async fn alter_table(
        &self,
        alter: AlterTable,
        key: Option<IdempotencyKey>,
        permit: Permit,
    ) -> Result<Option<Ack>> {
        let if_exists = alter.if_exists;
        let snapshot = match self.tables.snapshot(&alter.table).await {
            Err(TableError::NotFound(_)) if if_exists => return Ok(None),
            snapshot => snapshot?,
        };
        let (definition, state) = (snapshot.definition().clone(), self.session(&permit));
        let alteration =
            permit.run(async move { alter.alteration(&definition, state).await }).await?;
        drop(permit);
        match self.tables.alter(&snapshot, alteration, key).await {
            Err(TableError::NotFound(_) | TableError::Dropped(_)) if if_exists => Ok(None),
            outcome => defined(outcome),
        }
    }
}
