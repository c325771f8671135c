//! `UPDATE`: a transaction that deletes the matching rows and inserts what `SET` makes of them.
//!
//! The rows that stay keep their order, summaries and place in the layout, as after a `DELETE`. The new
//! rows are like any that have just arrived, so no tag or summary can be wrong about them, whichever
//! columns were assigned. Compaction later sorts them in.

use std::sync::Arc;
use std::time::Duration;

use apiary_exec::error::{Error, ErrorKind, Result};
use apiary_exec::runtime::Class;
use apiary_exec::wire::Batch;
use apiary_planner::sql::Write;
use apiary_table::{Ack, Condition, Error as TableError, IdempotencyKey, Transaction};
use futures::StreamExt;
use futures::channel::mpsc;

use super::Report;
use super::change::{Assign, Change, parse_write};
use super::returning::Returning;
use super::shared::Made;
use crate::engine::Engine;
use crate::request::Request;
use crate::worker::{BlockingCalls, Permit};

/// Outside a transaction, an `UPDATE` starts again if another writer changes one of its rows first.
const MOST_ATTEMPTS: u32 = 64;
/// The pause between attempts grows by about this much each time.
const PAUSE: Duration = Duration::from_millis(20);

impl Engine {
    /// Runs an `UPDATE`, or a `DELETE` that must know its rows or is [large](super::shared). Returns `None` if no row
    /// matches and there is a `key`, which must then be recorded.
    pub(super) async fn change_rows(
        &self,
        request: &Request,
        mut write: Write,
        key: Option<IdempotencyKey>,
        permit: Permit,
        report: &mut Report,
    ) -> Result<Option<Ack>> {
        // Whole files pass through memory.
        let class = permit.class().max(Class::Heavy);
        let (mut permit, mut made) = (permit.exchange(class).await?, None);
        let (env, table, mut attempts) = (self.bucket.env(), &write.table().clone(), 1);
        let is_plain_delete = request.transaction.is_none()
            && matches!(&write, Write::Delete { source, .. } if source.returning.is_none());
        loop {
            let transaction =
                request.transaction.clone().unwrap_or_else(|| self.tables.transaction());
            if transaction.written().is_empty() {
                self.tables.give_way_to_expiry(table).await;
            }
            let mut change = Box::pin(self.plan_change(request, write, &permit, None)).await?;
            (change, permit) =
                Box::pin(self.share_change(request, change, permit, &mut made)).await?;
            // A transaction keeps the pieces of a plan that would differ on a newer snapshot. But it holds only so
            // many files, and fails if another writer takes one of its rows, which a `DELETE` need not.
            if is_plain_delete && (attempts > 1 || made.is_none()) {
                let planned = (change.catalog, change.condition, made.as_ref().map(|it| &it.1));
                let delete = self.delete_as_planned(request, table, planned, key, permit, report);
                return Box::pin(delete).await.map(Some);
            }
            let held = self.hold_change(request, &transaction, change, &made, &permit, report);
            let held = match Box::pin(held).await {
                Err(error) if is_plain_delete && error.kind() == ErrorKind::Invalid => {
                    Err(TableError::RowsChanged(table.clone()))
                }
                held => held?,
            };
            if request.transaction.is_some() {
                return Ok(Some(held?));
            }
            let commit = async {
                let held = held?;
                let ack = transaction.commit_with_key(table, key).await?;
                Ok::<_, TableError>(ack.or(key.is_none().then_some(held)))
            };
            match commit.await {
                Err(TableError::RowsChanged(_)) if attempts < MOST_ATTEMPTS => drop(transaction),
                Err(TableError::TransactionTooLarge { .. }) if is_plain_delete => drop(transaction),
                outcome => return Ok(outcome?),
            }
            env.sleep(env.jitter(PAUSE * attempts)).await;
            attempts += 1;
            write = parse_write(request, &permit).await?;
        }
    }

    /// Holds what has been `made` for `change`, and does the rest of it. Returns the version that was read, and how many
    /// rows have changed. The inner error is that of holding the new rows, which may already show that another writer has
    /// changed the old ones.
    async fn hold_change(
        &self,
        request: &Request,
        transaction: &Transaction,
        change: Change,
        made: &Made,
        permit: &Permit,
        report: &mut Report,
    ) -> Result<apiary_table::Result<Ack>> {
        let view = &change.view()?.clone();
        let Change { catalog, condition, set, returning, .. } = change;
        let (calls, returning) = (BlockingCalls::new(permit.clone()), Returning::new(returning));
        let matched = set.is_none().then(|| condition.condition.clone());
        let condition: Arc<dyn Condition> = condition.through(&calls);
        let (shared_rows, condition) = match made {
            Some((_, pieces)) => transaction.hold_pieces(view, pieces, condition).await?,
            None => (0, condition),
        };

        let (deleted, mut old_rows) = mpsc::channel(0);
        let deleted = (set.is_some() || returning.is_wanted()).then_some(deleted);
        let delete =
            calls.during(transaction.delete(view, condition, permit.memory_bytes(), deleted));
        let rows = if let Some(set) = set {
            let new_rows = old_rows.then(|rows| {
                let assignments = set.assignments.clone();
                let assign = permit.call(Assign { assignments, rows: Batch(rows) });
                async {
                    let rows = returning.note(assign.await?.0)?;
                    Ok(rows.project(&Vec::from_iter(0..rows.num_columns() - set.returned))?)
                }
            });
            let mut append = transaction.append(view).await?;
            append.replace_stored_rows();
            let (_workspace, rows) =
                tokio::try_join!(biased; self.fill(&mut append, new_rows.boxed()), delete)?;
            let inserted = match set.assigns_key_of(view) {
                true => transaction.insert(view, append).await,
                false => transaction.insert_again(view, append).await,
            };
            if inserted.as_ref().is_ok_and(|inserted| *inserted != rows) {
                return Err(Error::new(
                    ErrorKind::Internal,
                    "an UPDATE changed the number of rows",
                ));
            }
            inserted
        } else {
            let note = async {
                while let Some(rows) = old_rows.next().await {
                    returning.note(rows)?;
                }
                Result::Ok(())
            };
            Ok(tokio::try_join!(biased; note, delete)?.1)
        };
        report.returned = returning.answer_of_matches(request, &catalog, matched, permit).await?;
        report.versions = catalog.versions();
        Ok(rows.map(|rows| Ack { version: view.version(), rows: shared_rows + rows }))
    }
}
