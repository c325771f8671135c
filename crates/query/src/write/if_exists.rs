//! `IF EXISTS`, which excuses a statement only if its table was not there.

use std::pin::pin;

use apiary_exec::error::{Error, Result};
use apiary_table::{
    Ack, Error as TableError, IdempotencyKey, TableName, Transaction, Version, history,
};
use futures::TryStreamExt;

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
        let found = match transaction {
            Some(transaction) => transaction.view_of_columns(table).await,
            None => self.tables.snapshot_for_definition(table).await,
        };
        let found_in = match found {
            _ if key.is_some_and(|key| key.found_no_table()) => return Ok(None),
            Err(TableError::NotFound(_)) => return Ok(None),
            found => key.and_then(|key| key.found_in()).unwrap_or(found?.version()),
        };
        let gone = [TableError::NotFound, TableError::Dropped];
        let gone = gone.map(|error| Error::from(error(table.clone())));
        match statement.await {
            Err(error) if gone.contains(&error) => {}
            outcome => return outcome,
        }
        // If another table has taken its place at once, only a statement without an id may go on to that.
        match (self.may_have_been_dropped(table, found_in).await?, key) {
            (true, _) => Ok(None),
            (false, None) => Err(TableError::Conflicted(table.clone()).into()),
            (false, Some(_)) => Err(TableError::Dropped(table.clone()).into()),
        }
    }

    /// False if the history shows that there has been such a `table` ever since `version`.
    async fn may_have_been_dropped(&self, table: &TableName, version: Version) -> Result<bool> {
        let newest = self.tables.head(table).await?.unwrap_or_default();
        let mut pages = pin!(history(&self.bucket, table, newest));
        while let Some(page) = pages.try_next().await? {
            for commit in page {
                if commit.version <= version || commit.operation == "DROP TABLE" {
                    return Ok(commit.version > version);
                }
            }
        }
        Ok(true)
    }
}
