//! The statements that change a table, one in each file.

mod alter;
mod assignments;
mod byte_map;
mod change;
mod condition;
mod create;
mod create_as;
mod delete;
mod drop;
mod explain;
mod hold;
mod if_exists;
mod insert;
mod matches;
mod materialized_view;
mod on_conflict;
mod provenance;
mod remote;
mod returning;
mod shared;
pub(crate) mod transaction;
mod update;

use std::collections::BTreeMap;
use std::sync::Arc;

use apiary_table::{
    Ack, Error as TableError, IdempotencyKey, IfAbsent, Snapshot, TableName, Version,
};
use arrow::array::{ArrayRef, RecordBatch, UInt64Array};
use arrow::datatypes::Schema;
use futures::{FutureExt, StreamExt, TryFutureExt, stream};

pub(crate) use self::alter::PlanAlteration;
pub(crate) use self::change::{Assign, PlanChange};
pub(crate) use self::create::PlanColumns;
pub(crate) use self::create_as::DescribeQuery;
pub(crate) use self::delete::PlanCondition;
pub(crate) use self::explain::EXPLAIN_COLUMNS;
pub(crate) use self::materialized_view::CheckMaterialized;
pub(crate) use self::on_conflict::{PlanConflictUpdate, ResolveConflicts};
pub(crate) use self::provenance::FindPassages;
pub(crate) use self::remote::{FindCandidates, TestRows};
pub(crate) use self::returning::ReturnRows;
use apiary_exec::error::{Error, ErrorKind, Result};
use apiary_exec::runtime::rewrites::Rewrites;
use apiary_planner::catalog::Catalog;
use apiary_planner::sql::{CreateAs, Created, Write};

use self::transaction::unless_columns_are_new;
use crate::engine::Engine;
use crate::request::{Answer, Request};
use crate::worker::Permit;

/// What a write tells its client.
#[derive(Default)]
struct Report {
    /// How many rows it has written.
    count: u64,
    /// The version of each table that it has read, by name.
    versions: BTreeMap<String, u64>,
    /// The answer to its `RETURNING`.
    returned: Option<RecordBatch>,
}

impl Engine {
    /// Runs a statement that changes a table. With an id, its outcome may be an earlier attempt's.
    pub(crate) async fn write(
        &self,
        request: &Request,
        rewrites: &Rewrites,
        write: Write,
        permit: Permit,
    ) -> Result<Answer> {
        rewrites.note_write();
        let table = write.table().clone();
        table.check_may_be_changed()?;
        let counts_rows = matches!(
            write,
            Write::Insert { .. }
                | Write::Delete { .. }
                | Write::Update { .. }
                | Write::Restore { .. }
                | Write::CreateAs(CreateAs { what: Created::Table { .. }, .. })
        );
        let (returns_rows, copies_rows) = (returns_rows(&write), copies_present_rows(&write));
        let changes_rows = matches!(write, Write::Delete { .. } | Write::Update { .. });
        let run = Box::pin(self.run_write(request, rewrites, write, permit));
        let Report { count, versions, returned } = match &request.transaction {
            Some(transaction) => {
                let texts = request.identities();
                let texts = Vec::from_iter(texts.iter().map(|text| &**text));
                let run = async { unless_columns_are_new(Some(transaction), run.await).await };
                let report = hold::hold(transaction, &table, &texts, returns_rows, run).await?;
                for (name, &version) in report.versions.iter().filter(|_| copies_rows) {
                    if let Some(name) = TableName::parse(name).ok().filter(|it| *it != table) {
                        transaction.note_copy_of(name, Version(version));
                    }
                }
                report
            }
            None => run.await?,
        };
        if !counts_rows {
            let (schema, stream) = (Arc::new(Schema::empty()), stream::empty().boxed());
            return Ok(Answer { versions, schema, stream });
        }
        let count: ArrayRef = Arc::new(UInt64Array::from(vec![count]));
        let rows = returned.map_or_else(|| RecordBatch::try_from_iter([("count", count)]), Ok)?;
        let views =
            if changes_rows { self.tables.views_with_figures(&table).await } else { Vec::new() };
        let views = Vec::from_iter(views.iter().map(TableName::as_str)).join(", ");
        let notice = (!views.is_empty()).then(|| {
            format!(
                "this did not reach the rows that have expired from {table}, which still count in the materialized view {views}"
            )
        });
        Ok(Answer::of_write(versions, rows, notice))
    }

    async fn run_write(
        &self,
        request: &Request,
        rewrites: &Rewrites,
        write: Write,
        permit: Permit,
    ) -> Result<Report> {
        let (table, if_absent) = (write.table().clone(), write.if_absent());
        let is_materialized = matches!(
            write,
            Write::CreateAs(CreateAs { what: Created::MaterializedView { .. }, .. })
        );
        let transaction = request.transaction.as_ref();
        let id = request.query_id.as_ref();
        if returns_rows(&write) && id.is_some() {
            return Err(Error::unsupported(
                "a statement with RETURNING cannot have a query_id, since its rows could not be given a second time",
            ));
        }
        if let Some((id, swarm)) = id.zip(self.swarm.as_ref())
            && swarm.jobs.has_run_another(id, &request.identity())
        {
            // A query that stayed here has left no record. Now that it matters, it is given one.
            match self.tables.take_id_for_query(id).await {
                Ok(()) | Err(TableError::KeyReused) => {}
                Err(error) => return Err(error.into()),
            }
        }
        let key = id.map(|id| IdempotencyKey::for_statement(id, &request.identity()));
        let mut reported = Report::default();
        let report = &mut reported;
        let run = |key| async move {
            match write {
                Write::Insert { table, source, on_conflict } => {
                    let ack = Box::pin(self.insert(
                        request,
                        rewrites,
                        &table,
                        source,
                        on_conflict,
                        key,
                        permit,
                        report,
                    ));
                    ack.await.map(Some)
                }
                Write::Delete { table, source }
                    if source.returning.is_none() && transaction.is_none() =>
                {
                    let delete =
                        Box::pin(self.delete(request, &table, source, key, permit, report));
                    match &self.swarm {
                        Some(swarm) => swarm.follow_work(request, delete).await,
                        None => delete.await,
                    }
                }
                write @ (Write::Update { .. } | Write::Delete { .. }) => {
                    let update = Box::pin(self.change_rows(request, write, key, permit, report));
                    match &self.swarm {
                        Some(swarm) => swarm.follow_work(request, update).await,
                        None => update.await,
                    }
                }
                Write::AlterTable(alter) => {
                    Box::pin(self.alter_table(request, alter, key, permit)).await
                }
                Write::CreateTable(create) => {
                    self.create_table(transaction, create, key, permit).await
                }
                Write::CreateAs(create) => {
                    Box::pin(self.create_as(request, rewrites, create, key, permit, report)).await
                }
                Write::Restore { .. } if transaction.is_some() => Err(Error::unsupported(
                    "RESTORE cannot run inside a transaction; turn on autocommit",
                )),
                Write::Restore { table, as_of } => {
                    drop(permit);
                    let restore = Box::pin(async {
                        Ok(Some(self.tables.restore(&table, as_of, key).await?))
                    });
                    match &self.swarm {
                        Some(swarm) => swarm.follow_work(request, restore).await,
                        None => restore.await,
                    }
                }
                Write::DropView { table, kind, .. } => {
                    drop(permit);
                    Box::pin(self.drop_view(transaction, (&table, kind), key)).await
                }
                Write::DropTable { table, .. } => {
                    drop(permit);
                    self.drop_table(transaction, &table, key).await
                }
            }
        };
        // The futures of all the statements would otherwise be on the stack several times.
        let attempt = |key| match if_absent {
            IfAbsent::Skip => self.if_exists(transaction, &table, key, run(key).boxed()).boxed(),
            IfAbsent::Create | IfAbsent::Refuse => run(key).boxed(),
        };
        let ack = match key.filter(|_| transaction.is_none()) {
            Some(key) => {
                let statement = apiary_table::Statement { table: table.clone(), key, if_absent };
                let attempt = |key| attempt(Some(key)).map_err(|it| rewrites.withhold_refusal(it));
                self.tables.once(&statement, attempt).await?
            }
            None => attempt(None).await.map_err(|it| rewrites.withhold_refusal(it))?,
        };
        // The attempt that made it may have died before this.
        if is_materialized && transaction.is_none() {
            self.tables.settle_view(&table).await.map_err(|error| {
                let message = format!("{table} was made, but send the statement again: {error}");
                Error::new(ErrorKind::Unavailable, message)
            })?;
        }
        reported.versions.extend(ack.map(|ack| (table.to_string(), ack.version.0)));
        Ok(Report { count: ack.map_or(0, |ack| ack.rows), ..reported })
    }

    /// Gives all the parts of a write that are planned from here on the same `now()`.
    fn fix_now(&self, request: &Request, permit: &Permit) {
        permit.client().set_now(request.now().or_else(|| Some(self.bucket.store_time())));
    }
}

fn returns_rows(write: &Write) -> bool {
    match write {
        Write::Insert { source, .. }
        | Write::Update { source, .. }
        | Write::Delete { source, .. } => source.returning.is_some(),
        _ => false,
    }
}

/// Whether it stores the rows of a query that names no earlier version.
fn copies_present_rows(write: &Write) -> bool {
    matches!(write, Write::Insert { source, .. } | Write::CreateAs(CreateAs { source, .. })
        if source.needs.past.is_empty())
}

/// The table that a statement writes.
fn target<'a>(catalog: &'a Catalog, table: &TableName) -> Result<&'a Snapshot> {
    let unpinned = || Error::new(ErrorKind::Internal, format!("table {table} was not pinned"));
    catalog.snapshot(table).ok_or_else(unpinned)
}

/// Planning a write runs its subqueries, and a file that one misses may have been rightly collected.
async fn explained<T>(catalog: &Catalog, planning: impl Future<Output = Result<T>>) -> Result<T> {
    match planning.await {
        Err(error) => Err(catalog.explain(error).await),
        planned => planned,
    }
}

/// `outcome` has no version if the change is held in a transaction.
fn defined(outcome: apiary_table::Result<Option<Version>>) -> Result<Option<Ack>> {
    Ok(outcome?.map(|version| Ack { version, rows: 0 }))
}
