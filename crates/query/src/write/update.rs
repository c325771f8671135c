//! `UPDATE`: a transaction that deletes the matching rows and inserts what `SET` makes of them.
//!
//! The rows that stay keep their order, summaries and place in the layout, as after a `DELETE`. The new
//! rows are like any that have just arrived, so no tag or summary can be wrong about them, whichever
//! columns were assigned. Compaction later sorts them in.

use std::sync::Arc;
use std::time::Duration;

use apiary_table::{Ack, Error as TableError, IdempotencyKey, TableName, Transaction};
use futures::StreamExt;
use futures::channel::mpsc;

use super::assignments::Assignments;
use super::{Versions, target};
use crate::engine::Engine;
use crate::error::{Error, ErrorKind, Result};
use crate::request::Request;
use crate::runtime::{Class, Permit};
use crate::sql::{self, Source, Statement, Write};

/// Outside a transaction, an `UPDATE` starts again if another writer changes one of its rows first.
const MOST_ATTEMPTS: u32 = 64;
/// The pause between attempts grows by about this much each time.
const PAUSE: Duration = Duration::from_millis(20);

impl Engine {
    /// Returns `None` if no row matches and there is a `key`, which must then be recorded.
    pub(super) async fn update(
        &self,
        request: &Request,
        table: &TableName,
        mut source: Source,
        key: Option<IdempotencyKey>,
        permit: Permit,
        read: &mut Versions,
    ) -> Result<Option<Ack>> {
        // Whole files pass through memory.
        let class = permit.class().max(Class::Heavy);
        let permit = self.resources.runner.exchange(permit, class).await?;
        if let Some(transaction) = &request.transaction {
            return self
                .hold_update(request, transaction, table, source, &permit, read)
                .await
                .map(Some);
        }
        let (env, mut attempts) = (self.resources.bucket.env(), 1);
        loop {
            let transaction = self.tables.transaction();
            let held =
                self.hold_update(request, &transaction, table, source, &permit, read).await?;
            match transaction.commit_with_key(table, key).await {
                Err(TableError::RowsChanged(_)) if attempts < MOST_ATTEMPTS => drop(transaction),
                Ok(None) if key.is_none() => return Ok(Some(held)),
                outcome => return Ok(outcome?),
            }
            env.sleep(env.jitter(PAUSE * attempts)).await;
            attempts += 1;
            let sql = request.sql.clone();
            source = match permit.run(async move { sql::parse(&sql) }).await? {
                Statement::Write(Write::Update { source, .. }) => source,
                _ => return Err(Error::new(ErrorKind::Internal, "an UPDATE was read in two ways")),
            };
        }
    }

    /// Returns the version that was read, and how many rows have changed.
    async fn hold_update(
        &self,
        request: &Request,
        transaction: &Transaction,
        table: &TableName,
        source: Source,
        permit: &Permit,
        read: &mut Versions,
    ) -> Result<Ack> {
        let (catalog, state) = self.pin_for_rewrite(request, &source, permit).await?;
        let assignments = Arc::new(permit.run(Assignments::plan(state, source.tree)).await?);
        let view = target(&catalog, table)?;

        let (deleted, old_rows) = mpsc::channel(0);
        let condition = assignments.condition.clone();
        let delete = async {
            Ok(transaction.delete(view, condition, permit.memory_bytes(), Some(deleted)).await?)
        };
        let new_rows = old_rows.then(|rows| {
            let assignments = Arc::clone(&assignments);
            permit.run(async move { assignments.apply(&rows) })
        });
        let mut append = transaction.append(view).await?;
        let (_workspace, rows) =
            tokio::try_join!(biased; self.fill(&mut append, new_rows.boxed()), delete)?;
        let inserted = match assignments.assigns_any(&view.definition().options.primary_key) {
            true => transaction.insert(view, append).await?,
            false => transaction.insert_again(view, append).await?,
        };
        if inserted != rows {
            return Err(Error::new(ErrorKind::Internal, "an UPDATE changed the number of rows"));
        }
        *read = catalog.versions();
        Ok(Ack { version: view.version(), rows })
    }
}
