//! `UPDATE`: a transaction that deletes the matching rows and inserts what `SET` makes of them.
//!
//! The rows that stay keep their order, summaries and place in the layout, as after a `DELETE`. The new
//! rows are like any that have just arrived, so no tag or summary can be wrong about them, whichever
//! columns were assigned. Compaction later sorts them in.

use std::sync::Arc;
use std::time::Duration;

use apiary_exec::error::{Error, ErrorKind, Result};
use apiary_exec::runtime::Class;
use apiary_exec::wire::{Batch, Held};
use apiary_planner::sql::{Source, Statement, Write};
use apiary_table::{Ack, Error as TableError, IdempotencyKey, TableName, Transaction};
use datafusion::sql::parser::Statement as Tree;
use futures::StreamExt;
use futures::channel::mpsc;
use serde::{Deserialize, Serialize};

use super::assignments::Assignments;
use super::remote::PlannedCondition;
use super::returning::Returning;
use super::{Report, explained, target};
use crate::engine::Engine;
use crate::request::Request;
use crate::worker::{BlockingCalls, Call, Context, Permit, Session};

/// Outside a transaction, an `UPDATE` starts again if another writer changes one of its rows first.
const MOST_ATTEMPTS: u32 = 64;
/// The pause between attempts grows by about this much each time.
const PAUSE: Duration = Duration::from_millis(20);

impl Engine {
    /// Runs an `UPDATE`, or a `DELETE` that must know its rows. Returns `None` if no row matches and there is a
    /// `key`, which must then be recorded.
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
        let permit = permit.exchange(class).await?;
        if let Some(transaction) = &request.transaction {
            let held = self.hold_change(request, transaction, write, &permit, report).await?;
            return Ok(Some(held?));
        }
        let (env, table, mut attempts) = (self.bucket.env(), &write.table().clone(), 1);
        loop {
            let transaction = self.tables.transaction();
            let held = self.hold_change(request, &transaction, write, &permit, report).await?;
            let commit = async {
                let held = held?;
                let ack = transaction.commit_with_key(table, key).await?;
                Ok::<_, TableError>(ack.or(key.is_none().then_some(held)))
            };
            match commit.await {
                Err(TableError::RowsChanged(_)) if attempts < MOST_ATTEMPTS => drop(transaction),
                outcome => return Ok(outcome?),
            }
            env.sleep(env.jitter(PAUSE * attempts)).await;
            attempts += 1;
            write = match permit.parse(&request.sql).await? {
                Statement::Write(write) => write,
                _ => return Err(Error::new(ErrorKind::Internal, "a write was read in two ways")),
            };
        }
    }

    /// Returns the version that was read, and how many rows have changed. The inner error is that of holding
    /// the new rows, which may already show that another writer has changed the old ones.
    async fn hold_change(
        &self,
        request: &Request,
        transaction: &Transaction,
        write: Write,
        permit: &Permit,
        report: &mut Report,
    ) -> Result<apiary_table::Result<Ack>> {
        if transaction.written().is_empty() {
            self.tables.give_way_to_expiry(write.table()).await;
        }
        match write {
            Write::Update { table, source } => {
                Box::pin(self.hold_update(request, transaction, &table, source, permit, report))
                    .await
            }
            Write::Delete { table, source } => {
                Box::pin(self.hold_delete(request, transaction, &table, source, permit, report))
                    .await
                    .map(Ok)
            }
            _ => Err(Error::new(ErrorKind::Internal, "this write changes no stored rows")),
        }
    }

    async fn hold_update(
        &self,
        request: &Request,
        transaction: &Transaction,
        table: &TableName,
        source: Source,
        permit: &Permit,
        report: &mut Report,
    ) -> Result<apiary_table::Result<Ack>> {
        let (catalog, session) = self.pin_for_rewrite(request, &source, permit).await?;
        let returning = Returning::new(source.returning.clone());
        let PlannedUpdate { assignments, condition, assigned, returned } = explained(
            &catalog,
            permit.call(PlanUpdate { session, tree: source.tree, returning: source.returning }),
        )
        .await?;
        let view = target(&catalog, table)?;

        let (deleted, old_rows) = mpsc::channel(0);
        let calls = BlockingCalls::new(permit.clone());
        let condition = condition.through(&calls);
        let delete =
            calls.during(transaction.delete(view, condition, permit.memory_bytes(), Some(deleted)));
        let new_rows = old_rows.then(|rows| {
            let assign =
                permit.call(Assign { assignments: assignments.clone(), rows: Batch(rows) });
            async {
                let rows = returning.note(assign.await?.0)?;
                Ok(rows.project(&Vec::from_iter(0..rows.num_columns() - returned))?)
            }
        });
        let mut append = transaction.append(view).await?;
        append.replace_stored_rows();
        let (_workspace, rows) =
            tokio::try_join!(biased; self.fill(&mut append, new_rows.boxed()), delete)?;
        let primary_key = &view.definition().options.primary_key;
        let inserted = match assigned.iter().any(|column| primary_key.contains(column)) {
            true => transaction.insert(view, append).await,
            false => transaction.insert_again(view, append).await,
        };
        if inserted.as_ref().is_ok_and(|inserted| *inserted != rows) {
            return Err(Error::new(ErrorKind::Internal, "an UPDATE changed the number of rows"));
        }
        report.returned = returning.answer_of_matches(request, &catalog, None, permit).await?;
        report.versions = catalog.versions();
        Ok(inserted.map(|rows| Ack { version: view.version(), rows }))
    }
}

#[derive(Serialize, Deserialize)]
pub(crate) struct PlanUpdate {
    session: Session,
    tree: Held<Tree>,
    returning: Option<Held<Tree>>,
}

#[derive(Serialize, Deserialize)]
pub(crate) struct PlannedUpdate {
    assignments: Held<Assignments>,
    condition: PlannedCondition,
    /// The names of the columns that are set.
    assigned: Vec<String>,
    /// How many columns of other tables follow those of each new row, for its `RETURNING`.
    returned: usize,
}

impl Call for PlanUpdate {
    type Reply = PlannedUpdate;

    async fn run(self, cx: Context) -> Result<PlannedUpdate> {
        let assignments = cx
            .run(Assignments::plan(self.session.open(&cx)?, self.tree.take()?, self.returning))
            .await?;
        let condition = PlannedCondition::new(Arc::clone(&assignments.condition));
        Ok(PlannedUpdate {
            condition,
            assigned: assignments.assigned(),
            returned: assignments.returned,
            assignments: Held::new(assignments),
        })
    }
}

/// Makes the new rows of some old ones.
#[derive(Serialize, Deserialize)]
pub(crate) struct Assign {
    assignments: Held<Assignments>,
    rows: Batch,
}

impl Call for Assign {
    type Reply = Batch;

    async fn run(self, cx: Context) -> Result<Batch> {
        cx.run(async move { self.assignments.get()?.apply(&self.rows.0).map(Batch) }).await
    }
}
