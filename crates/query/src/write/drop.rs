//! `DROP TABLE`.

use apiary_exec::error::Result;
use apiary_table::{Ack, IdempotencyKey, TableName, Transaction};

use super::defined;
use crate::engine::Engine;

impl Engine {
    pub(super) async fn drop_table(
        &self,
        transaction: Option<&Transaction>,
        table: &TableName,
        key: Option<IdempotencyKey>,
    ) -> Result<Option<Ack>> {
        defined(match transaction {
            Some(transaction) => transaction.drop_table(table).await.map(|()| None),
            None => self.tables.drop_table(table, key).await.map(Some),
        })
    }
}
