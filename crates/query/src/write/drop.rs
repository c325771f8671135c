//! `DROP TABLE`.

use apiary_table::{Ack, Error as TableError, IdempotencyKey, TableName};

use super::defined;
use crate::engine::Engine;
use crate::error::Result;

impl Engine {
    pub(super) async fn drop_table(
        &self,
        table: &TableName,
        if_exists: bool,
        key: Option<IdempotencyKey>,
    ) -> Result<Option<Ack>> {
        match self.tables.drop_table(table, key).await {
            Err(TableError::NotFound(_) | TableError::Dropped(_)) if if_exists => Ok(None),
            outcome => defined(outcome),
        }
    }
}
