//! Runs a pipeline of one-row `INSERT`s as one statement of many rows.
//!
//! `executemany`, pandas' `to_sql` and JDBC's batches send a statement for each row, and planning one takes
//! far longer than storing its row. No answer is due before a `Sync` or a `Flush`. So the rows are gathered
//! until then, and their answers wait in the outbox. If the joint statement fails, the rows are run one by
//! one, and the answers are taken back from the first that fails.

use pgwire::messages::extendedquery::TARGET_TYPE_BYTE_STATEMENT;
use pgwire::messages::response::CommandComplete;
use pgwire::messages::{PgWireBackendMessage as Reply, PgWireFrontendMessage as Message};

use super::Session;
use super::run::Portal;
use crate::server::memory::Reservation;
use crate::server::postgres::error::Result;

/// A batch is run once its statements have so much text, which is held twice.
const FULL_BYTES: usize = 128 << 10;

/// Statements that differ only in their one row, and have not been run.
pub(super) struct Batch {
    /// Where the row begins in each.
    row_offset: usize,
    statements: Vec<Deferred>,
    /// While they are run, the first that has not succeeded.
    running: Option<usize>,
    held: Reservation,
}

struct Deferred {
    sql: String,
    as_sent: String,
    /// The length that the outbox had before its answer.
    answer_offset: usize,
}

impl Batch {
    /// What all its statements begin with.
    fn head(&self) -> &str {
        &self.statements[0].sql[..self.row_offset]
    }
}

impl Session {
    /// Adds `portal` to the batch and answers it, unless it must be run by itself.
    pub(super) fn defer(&mut self, portal: &mut Portal) -> Result<bool> {
        let is_alone = self.batch.is_none() && self.is_alone();
        let Some((sql, row_offset)) = portal.one_row_insert().filter(|_| !is_alone) else {
            return Ok(false);
        };
        if self.batch.is_none() {
            self.batch = Some(Batch {
                row_offset,
                statements: Vec::new(),
                running: None,
                held: self.hold(0)?,
            });
        }
        let batch = self.batch.as_mut().expect("there is one by now");
        let (sql, as_sent) = (sql.to_owned(), portal.as_sent());
        batch.held.resize(batch.held.bytes() + sql.len() + as_sent.len())?;
        batch.statements.push(Deferred { sql, as_sent, answer_offset: self.outbox.len() });
        portal.finish();
        self.outbox.push(Reply::CommandComplete(CommandComplete::new("INSERT 0 1".to_owned())));
        Ok(true)
    }

    /// Runs the batch, unless `message` can be answered first.
    pub(super) async fn run_batch_before(&mut self, message: &Message) -> Result<()> {
        let Some(batch) = self.batch.as_ref().filter(|it| !self.may_wait(it, message)) else {
            return Ok(());
        };
        let texts = Vec::from_iter(batch.statements.iter().map(|it| it.sql.clone()));
        let sent = Vec::from_iter(batch.statements.iter().map(|it| it.as_sent.clone()));
        let rows = Vec::from_iter(texts.iter().map(|sql| &sql[batch.row_offset..]));
        let joint = [batch.head(), &rows.join(",")].concat();
        self.note_running(0);
        let held = self.held_writes()?;
        let before = held.savepoint();
        match self.write(&joint, sent.clone()).await {
            Err(error) if texts.len() > 1 && !error.is_fatal && !error.is_of_a_stop() => {
                // It may have failed only after its rows were held, for want of memory to keep them.
                held.roll_back_to(before);
                for (number, (sql, sent)) in texts.iter().zip(sent).enumerate() {
                    self.note_running(number);
                    self.write(sql, vec![sent]).await?;
                }
            }
            outcome => drop(outcome?),
        }
        self.batch = None;
        Ok(())
    }

    fn may_wait(&self, batch: &Batch, message: &Message) -> bool {
        let joins = |name: &Option<String>| {
            let portal = self.portals.get(name.as_deref().unwrap_or_default());
            portal
                .and_then(Portal::one_row_insert)
                .is_some_and(|(sql, at)| sql[..at] == *batch.head())
        };
        let is_harmless = match message {
            Message::Parse(_) | Message::Bind(_) => true,
            Message::Describe(it) => {
                it.target_type != TARGET_TYPE_BYTE_STATEMENT && joins(&it.name)
            }
            Message::Execute(it) => joins(&it.name),
            _ => false,
        };
        is_harmless && batch.held.bytes() < 2 * FULL_BYTES && self.outbox.len() < FULL_BYTES
    }

    fn note_running(&mut self, number: usize) {
        self.batch.iter_mut().for_each(|batch| batch.running = Some(number));
    }

    /// Forgets the batch after an error, which fails the transaction that it would have joined.
    pub(super) fn abandon_batch(&mut self) {
        if let Some(Batch { statements, running: Some(failed), .. }) = self.batch.take() {
            self.outbox.truncate(statements[failed].answer_offset);
        }
    }
}
