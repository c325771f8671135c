//! Writes, and the commit of those that a transaction holds.

use std::sync::atomic::Ordering::Relaxed;

use apiary_query::{Answer, Engine, ErrorKind, Request, Scope};
use apiary_table::TableName;
use arrow::array::AsArray;
use arrow::datatypes::{SchemaRef, UInt64Type};
use futures::TryStreamExt;

use super::Session;
use crate::server::postgres::error::{Error, Result, State, notice};
use crate::server::postgres::settings::{QUERY_ID, Term};
use crate::server::postgres::transaction::Writes;

impl Session {
    /// What this client may do, unless it may not write just now.
    pub(super) async fn admit_write(&mut self) -> Result<Scope> {
        self.transaction.check_may_write()?;
        if self.login.settings.is_read_only() {
            return Err(Error::new(State::READ_ONLY_TRANSACTION, "this connection is read-only"));
        }
        let scope = self.admit().await?;
        self.settle().await.map(|()| scope)
    }

    /// Whether the statement in hand is a whole transaction, which need not be held.
    pub(super) fn is_alone(&self) -> bool {
        self.is_last && !self.transaction.is_open() && self.transaction.held().is_none()
    }

    /// Returns how many rows `sql` changed, which [stands for](Request::stands_for) what the client sent.
    pub(super) async fn write(&mut self, sql: &str, stands_for: Vec<String>) -> Result<u64> {
        let count = self.answer_write(sql, stands_for).await?.stream.try_next().await?;
        let count = count.as_ref().and_then(|it| it.column(0).as_primitive_opt::<UInt64Type>());
        Ok(count.and_then(|it| it.values().first().copied()).unwrap_or(0))
    }

    /// As [`Session::write`], with the engine's whole answer.
    pub(super) async fn answer_write(
        &mut self,
        sql: &str,
        stands_for: Vec<String>,
    ) -> Result<Answer> {
        let scope = self.admit_write().await?;
        let query_id = self.login.settings.query_id().map(str::to_owned);
        let request = if self.is_alone() {
            self.begin_commit().await?;
            Request { query_id, stands_for, ..self.request(sql, scope) }
        } else {
            self.held_writes()?;
            Request { stands_for, ..self.request(sql, scope) }
        };
        let answer = self.execute_write(request).await?;
        self.has_committed.store(self.is_alone(), Relaxed);
        self.is_committing = false;
        self.transaction.account()?;
        if let Some(text) = answer.notice() {
            self.outbox.push(notice(text));
        }
        Ok(answer)
    }

    pub(super) async fn write_outside_transaction(&mut self, sql: &str) -> Result<()> {
        let scope = self.admit_write().await?;
        self.begin_commit().await?;
        let request = Request { transaction: None, ..self.request(sql, scope) };
        self.execute_write(request).await?;
        self.is_committing = false;
        Ok(())
    }

    async fn execute_write(&mut self, request: Request) -> Result<Answer> {
        let outcome = self.login.node.engine.execute(request).await;
        if outcome.as_ref().is_err_and(|it| it.kind() == ErrorKind::Cancelled) {
            self.note_commit_barred();
        }
        Ok(outcome?)
    }

    /// Unlike this connection's own cancel, one by the engine is certain to have applied nothing.
    pub(super) fn note_commit_barred(&mut self) {
        self.is_committing = false;
        self.needs_outcome.store(false, Relaxed);
    }

    /// The columns of the `RETURNING` of `sql`. If it has been committed under its id, they are those that it had then.
    pub(super) async fn returned_columns(
        &mut self,
        (sql, as_sent): (&str, &str),
        has_wildcard: bool,
    ) -> Result<SchemaRef> {
        if let Some(before) = self.columns_returned_before(as_sent).await? {
            return Ok(before);
        }
        if let Some(held) = self.transaction.held().filter(|_| has_wildcard) {
            held.follow_columns().await?;
        }
        match self.inspector().columns(sql.to_owned(), None, &Default::default()).await {
            Err(error) => {
                self.transaction.held().inspect(|held| held.ask_again());
                Ok(self.columns_returned_before(as_sent).await?.ok_or(error)?)
            }
            columns => Ok(columns?),
        }
    }

    async fn columns_returned_before(&mut self, sql: &str) -> Result<Option<SchemaRef>> {
        let scope = self.admit().await?;
        if self.login.settings.query_id().is_none() || !self.transaction.is_open() {
            return Ok(None);
        }
        self.held_writes()?;
        Ok(Engine::columns_returned_before(&self.request(sql, scope)).await?)
    }

    /// It leaves nothing behind, so a token that may only add can use one to stage its rows.
    pub(super) async fn create_temporary(
        &mut self,
        table: &TableName,
        like: &TableName,
    ) -> Result<()> {
        self.admit_write().await?.require(Scope::Write)?;
        if self.is_telegraf() {
            self.transaction.begin_detour();
        }
        let (held, text) = (self.held_writes()?, format!("TEMPORARY {table} LIKE {like}"));
        let create = async { held.create_temporary(table, like).await.map(|()| 0) };
        Engine::hold_unplanned(&held, table, &text, create).await?;
        self.transaction.account()
    }

    /// Commits the held writes, unless a block is open. However that ends, they are no longer held.
    pub(super) async fn commit(&mut self) -> Result<()> {
        self.commit_under(None).await
    }

    /// As [`Session::commit`], with the `id` for writes that were made under none.
    pub(super) async fn commit_under(&mut self, id: Option<String>) -> Result<()> {
        let Some(writes) = self.transaction.take_finished() else { return Ok(()) };
        self.commit_writes(writes, id).await
    }

    pub(super) async fn commit_writes(
        &mut self,
        mut writes: Writes,
        id: Option<String>,
    ) -> Result<()> {
        writes.loss = Some("the COMMIT failed");
        self.admit().await?;
        self.settle().await?;
        let (held, tables) = (writes.held.clone(), writes.held.written());
        if writes.settle_id(id.as_deref())? {
            // The next transaction would make its writes under it, before it had set its own.
            self.login.settings.set(QUERY_ID, Some(""), Term::UntilReset)?;
        }
        self.begin_commit().await?;
        let uninterrupted = self.uninterrupted.clone();
        let _until_the_last_table = (tables.len() > 1).then(|| uninterrupted.try_lock());
        writes.loss = Some("the COMMIT failed or was interrupted; they may have been committed");
        match self.is_telegraf() {
            true => {
                self.needs_outcome.store(true, Relaxed);
                let outcome = Box::pin(held.commit_for_certain()).await;
                self.needs_outcome.store(false, Relaxed);
                outcome?
            }
            false => held.commit().await?,
        }
        (self.is_committing, writes.loss) = (false, None);
        Ok(())
    }

    async fn begin_commit(&mut self) -> Result<()> {
        // A hang-up may be hidden behind a long pipeline of writes, and then shows only as we send.
        self.outbox.flush().await?;
        self.is_committing = true;
        Ok(())
    }

    /// The transaction in which to hold the statement in hand.
    pub(super) fn held_writes(&mut self) -> Result<apiary_table::Transaction> {
        if self.transaction.held().is_none() {
            let held = self.login.node.tables.transaction();
            self.transaction.begin_writing(Writes::new(held, self.hold(0)?, self.login.client));
        }
        let writes = self.transaction.writes().expect("it has begun");
        writes.make_under(self.login.settings.query_id())?;
        Ok(writes.held.clone())
    }
}
