//! `CREATE TABLE`.

use apiary_table::{Ack, Error as TableError, IdempotencyKey, Transaction};

use super::defined;
use crate::engine::Engine;
use crate::error::Result;
use crate::runtime::Permit;
use crate::sql::CreateTable;

impl Engine {
    pub(super) async fn create_table(
        &self,
        transaction: Option<&Transaction>,
        create: CreateTable,
        key: Option<IdempotencyKey>,
        permit: Permit,
    ) -> Result<Option<Ack>> {
        let CreateTable { table, if_not_exists, options, columns } = create;
        let schema = permit.run(columns.schema(self.session(&permit))).await?;
        drop(permit);
        let outcome = match transaction {
            Some(held) => {
                held.create(&table, &schema, &options, if_not_exists).await.map(|()| None)
            }
            None => self.tables.create(&table, &schema, &options, key).await.map(Some),
        };
        match outcome {
            Err(TableError::AlreadyExists(_)) if if_not_exists => Ok(None),
            outcome => defined(outcome),
        }
    }
}
