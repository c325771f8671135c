//! `DROP TABLE`.

use apiary_exec::error::Result;
use apiary_table::{Ack, Error as TableError, IdempotencyKey, TableName, Transaction};

use super::defined;
use crate::engine::Engine;

impl Engine {
    pub(super) async fn drop_table(
        &self,
        transaction: Option<&Transaction>,
        table: &TableName,
        if_exists: bool,
        key: Option<IdempotencyKey>,
    ) -> Result<Option<Ack>> {
        let outcome = match transaction {
            Some(transaction) => transaction.drop_table(table).await.map(|()| None),
            None => self.tables.drop_table(table, key).await.map(Some),
        };
        match outcome {
            Err(TableError::NotFound(_) | TableError::Dropped(_)) if if_exists => Ok(None),
            outcome => defined(outcome),
        }
    }
}
