//! `IF EXISTS`, which excuses a statement only if its table was not there.

use apiary_exec::error::{Error, Result};
use apiary_table::{Ack, Error as TableError, IdempotencyKey, TableName, Transaction};

use crate::engine::Engine;

impl Engine {
    /// Runs `statement`, or returns `None` if there is no `table` for it.
    pub(super) async fn if_exists(
        &self,
        transaction: Option<&Transaction>,
        table: &TableName,
        key: Option<IdempotencyKey>,
        statement: impl Future<Output = Result<Option<Ack>>>,
    ) -> Result<Option<Ack>> {
        if key.is_some_and(|key| key.found_no_table()) || !self.exists(transaction, table).await? {
            return Ok(None);
        }
        let gone = [TableError::NotFound, TableError::Dropped];
        let gone = gone.map(|error| Error::from(error(table.clone())));
        match statement.await {
            Err(error) if gone.contains(&error) => {}
            outcome => return outcome,
        }
        // If another table has taken its place, only a statement without an id may go on to that.
        match (self.exists(transaction, table).await?, key) {
            (false, _) => Ok(None),
            (true, None) => Err(TableError::Conflicted(table.clone()).into()),
            (true, Some(_)) => Err(TableError::Dropped(table.clone()).into()),
        }
    }

    async fn exists(&self, transaction: Option<&Transaction>, table: &TableName) -> Result<bool> {
        let found = match transaction {
            Some(transaction) => transaction.view_of_columns(table).await,
            None => self.tables.snapshot_for_definition(table).await,
        };
        match found {
            Err(TableError::NotFound(_)) => Ok(false),
            found => Ok(found.map(|_| true)?),
        }
    }
}
