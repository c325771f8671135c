//! The state of a connection's transaction.
//!
//! Writes are [held](apiary_table::Transaction) until the transaction ends. As in Postgres, it is either
//! a *block*, from `BEGIN` to `COMMIT` or `ROLLBACK`, or *implicit*: the statements of one `Query`, or
//! those up to a `Sync`. Reads are as in READ COMMITTED.

use std::net::IpAddr;

use apiary_table::Savepoint;
use pgwire::messages::response::TransactionStatus;

use super::error::{Error, Result, State};
use super::savepoints::Savepoints;
use crate::server::memory::Reservation;

/// A savepoint shares all that it holds with the transaction, but for rows that are in no file yet.
const SAVEPOINT_BYTES: usize = 64 << 10;

#[derive(Clone, Debug, PartialEq)]
pub(super) enum Step {
    Begin { is_read_only: bool },
    Commit,
    Rollback,
    Savepoint(String),
    Release(String),
    RollbackTo(String),
}

impl Step {
    /// Whether it is a way out of a transaction that has failed.
    pub(super) fn recovers(&self) -> bool {
        matches!(self, Step::Commit | Step::Rollback | Step::RollbackTo(_))
    }
}

#[derive(Default)]
pub(super) struct Transaction {
    block: Option<Block>,
    /// From its first write on.
    writes: Option<Writes>,
    /// What `writes` were, while they are those of a [detour](Transaction::begin_detour).
    set_aside: Option<Option<Writes>>,
}

#[derive(Default)]
struct Block {
    is_read_only: bool,
    has_failed: bool,
    has_lock_of_telegraf: bool,
    savepoints: Savepoints<Savepoint>,
}

/// Writes that have not been committed. Dropping them discards them, and logs that.
pub(super) struct Writes {
    pub(super) held: apiary_table::Transaction,
    memory: Reservation,
    client: IpAddr,
    /// The id under which they were made, and how many statements were held before the first that had it.
    id: Option<(String, u64)>,
    /// Why they are discarded, if they are dropped now.
    pub(super) loss: Option<&'static str>,
}

impl Writes {
    pub(super) fn new(
        held: apiary_table::Transaction,
        memory: Reservation,
        client: IpAddr,
    ) -> Writes {
        let loss = Some("the connection ended without a COMMIT");
        Writes { held, memory, client, id: None, loss }
    }

    /// The id of the statements that are still held, if any was made under one.
    fn id(&self) -> Option<&str> {
        let (id, before) = self.id.as_ref()?;
        (self.held.savepoint().statements() > *before).then_some(id)
    }

    /// Notes that the next statement is made under `id`. All are committed as one, so it is then the id of all.
    pub(super) fn make_under(&mut self, id: Option<&str>) -> Result<()> {
        match (self.id(), id) {
            (None, _) => self.id = id.map(|id| (id.to_owned(), self.held.savepoint().statements())),
            (Some(first), Some(id)) if id != first => {
                return Err(Error::unsupported(format!(
                    "a transaction has one apiary.query_id, and this one has written under {first:?}; \
                     COMMIT before setting {id:?}"
                )));
            }
            _ => {}
        }
        self.held.set_id(self.id.as_ref().map(|(id, _)| id.as_str()));
        Ok(())
    }

    /// Gives them the id under which they were made, or else the `late` one. Returns whether it was that.
    pub(super) fn settle_id(&mut self, late: Option<&str>) -> Result<bool> {
        let is_late = self.id().is_none() && late.is_some();
        self.make_under(late).map(|()| is_late)
    }

    fn log_discarded_since(&self, kept: &Savepoint, reason: &str) {
        let statements = self.held.savepoint().statements() - kept.statements();
        if statements > 0 {
            let tables = Vec::from_iter(self.held.written().iter().map(ToString::to_string));
            let (client, tables) = (self.client, tables.join(","));
            tracing::warn!(%client, statements, tables, reason, "discarded uncommitted writes");
        }
    }
}

impl Drop for Writes {
    fn drop(&mut self) {
        if let Some(reason) = self.loss {
            self.log_discarded_since(&Savepoint::default(), reason);
        }
    }
}

impl Transaction {
    pub(super) fn status(&self) -> TransactionStatus {
        match &self.block {
            None => TransactionStatus::Idle,
            Some(Block { has_failed: false, .. }) => TransactionStatus::Transaction,
            Some(Block { has_failed: true, .. }) => TransactionStatus::Error,
        }
    }

    /// Whether it is a block.
    pub(super) fn is_open(&self) -> bool {
        self.block.is_some()
    }

    pub(super) fn take_lock_of_telegraf(&mut self) {
        self.block.iter_mut().for_each(|block| block.has_lock_of_telegraf = true);
    }

    /// Whether a write with this `tag` is committed at once, by itself. Under its lock Telegraf can lose no race in
    /// Postgres, so it remembers its tables and columns before the `COMMIT`, and drops all readings that they lack.
    pub(super) fn lets_out(&self, tag: &str) -> bool {
        self.block.as_ref().is_some_and(|block| block.has_lock_of_telegraf)
            && matches!(tag, "CREATE TABLE" | "ALTER TABLE")
    }

    /// Makes the writes from here to the end of the savepoint a transaction of their own. Telegraf remembers the
    /// tags that it has stored within one, and would not send them again if the `COMMIT` failed.
    pub(super) fn begin_detour(&mut self) {
        if self.set_aside.is_none() && self.block.as_ref().is_some_and(|it| it.savepoints.len() > 0)
        {
            self.set_aside = Some(self.writes.take());
        }
    }

    /// Ends a detour at `step`, and returns its writes if they are to be committed.
    pub(super) fn end_detour(&mut self, step: &Step) -> Option<Writes> {
        let earlier = self.set_aside.take()?;
        let mut writes = std::mem::replace(&mut self.writes, earlier)?;
        writes.loss = Some("ROLLBACK TO SAVEPOINT");
        let is_undone = matches!(step, Step::Rollback | Step::RollbackTo(_));
        (!is_undone && self.check_not_failed().is_ok()).then_some(writes)
    }

    pub(super) fn held(&self) -> Option<&apiary_table::Transaction> {
        self.writes.as_ref().map(|writes| &writes.held)
    }

    pub(super) fn begin_writing(&mut self, writes: Writes) {
        self.writes = Some(writes);
    }

    pub(super) fn writes(&mut self) -> Option<&mut Writes> {
        self.writes.as_mut()
    }

    /// Sets aside memory for what it holds now.
    pub(super) fn account(&mut self) -> Result<()> {
        let Some(Writes { held, memory, .. }) = &mut self.writes else { return Ok(()) };
        let savepoints = self.block.as_ref().map_or(0, |block| block.savepoints.len());
        Ok(memory.resize(held.savepoint().size_bytes() + savepoints * SAVEPOINT_BYTES)?)
    }

    /// The writes that are to be committed now, because no block is open.
    pub(super) fn take_finished(&mut self) -> Option<Writes> {
        self.writes.take_if(|_| self.block.is_none())
    }

    /// A block keeps its writes, since it may yet go back to a savepoint.
    pub(super) fn fail(&mut self) {
        match &mut self.block {
            Some(block) => block.has_failed = true,
            None => self.discard("a statement failed"),
        }
    }

    pub(super) fn check_not_failed(&self) -> Result<()> {
        match self.block.as_ref().is_some_and(|block| block.has_failed) {
            true => Err(Error::new(State::IN_FAILED_TRANSACTION, "this transaction has failed")),
            false => Ok(()),
        }
    }

    pub(super) fn check_may_write(&self) -> Result<()> {
        match self.block.as_ref().is_some_and(|block| block.is_read_only) {
            true => Err(Error::new(State::READ_ONLY_TRANSACTION, "this transaction is read-only")),
            false => Ok(()),
        }
    }

    /// Returns the tag of the answer. After a `COMMIT`, the writes are [finished](Self::take_finished).
    pub(super) fn take(&mut self, step: Step) -> Result<&'static str> {
        match step {
            Step::Begin { is_read_only } => {
                self.block.get_or_insert_default().is_read_only |= is_read_only;
                Ok("BEGIN")
            }
            Step::Commit if self.check_not_failed().is_ok() => {
                self.block = None;
                Ok("COMMIT")
            }
            Step::Commit | Step::Rollback => {
                self.discard(if step == Step::Commit { "a statement failed" } else { "ROLLBACK" });
                self.block = None;
                Ok("ROLLBACK")
            }
            Step::Savepoint(name) => {
                let savepoint = self.held().map(|held| held.savepoint()).unwrap_or_default();
                self.block()?.savepoints.add(&name, savepoint).map(|()| "SAVEPOINT")
            }
            Step::Release(name) => self.block()?.savepoints.release(&name).map(|()| "RELEASE"),
            Step::RollbackTo(name) => {
                let block = self.block()?;
                let savepoint = block.savepoints.return_to(&name)?.clone();
                block.has_failed = false;
                if let Some(writes) = &self.writes {
                    writes.log_discarded_since(&savepoint, "ROLLBACK TO SAVEPOINT");
                    writes.held.roll_back_to(savepoint);
                }
                Ok("ROLLBACK")
            }
        }
    }

    fn discard(&mut self, reason: &'static str) {
        if let Some(mut writes) = self.writes.take() {
            writes.loss = Some(reason);
        }
    }

    fn block(&mut self) -> Result<&mut Block> {
        let idle = || Error::new(State::NO_ACTIVE_TRANSACTION, "savepoints need a transaction");
        self.block.as_mut().ok_or_else(idle)
    }
}
