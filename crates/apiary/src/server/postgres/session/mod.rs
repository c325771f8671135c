//! One client's messages, answered in order.
//!
//! A `Query` is text to run at once. In the extended protocol `Parse` makes a *statement*, `Bind`
//! gives it parameters and so makes a *portal*, and `Execute` takes rows from that. After an error
//! in one of those, messages are skipped until the next `Sync`. A cursor is a portal too.

mod asyncpg;
mod batch;
mod copy_in;
mod copy_out;
mod extended;
mod resend;
mod run;
mod write;

use std::collections::HashMap;
use std::net::IpAddr;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use apiary_bucket::Task;
use apiary_query::{Inspector, User};
use chrono::{DateTime, Utc};
use futures::channel::mpsc;
use pgwire::messages::response::ReadyForQuery;
use pgwire::messages::startup::{Authentication, BackendKeyData, ParameterStatus, SecretKey};
use pgwire::messages::{PgWireBackendMessage as Reply, PgWireFrontendMessage as Message};
use tokio_util::sync::CancellationToken;

use self::batch::Batch;
use self::copy_in::Demand;
use self::extended::Prepared;
use self::run::Portal;
use super::backlog::Backlog;
use super::cancel::Seat;
use super::error::{Error, Result, State};
use super::settings::{Settings, Term};
use super::statement::{Statement, telegraf};
use super::transaction::Transaction;
use super::unsettled::Unsettled;
use super::wire::{self, Inbox, Outbox};
use crate::server::Node;
use crate::server::gate::{Denial, Pass};
use crate::server::server::Standing;

/// How long a node that is leaving waits for a statement to refuse.
const LAST_WORD_LIMIT: Duration = Duration::from_secs(1);

/// How long an answer is held back for the commit of a write that was cut short to be decided.
const SETTLE_LIMIT: Duration = Duration::from_secs(30);

/// The least `statement_timeout` in a failed transaction. One that has just failed it must not keep it from being ended.
const TIME_TO_ROLL_BACK: Duration = Duration::from_secs(1);

/// A client that has been let in.
pub(super) struct Login {
    pub(super) node: Arc<Node>,
    /// It is checked again for each message, so that revoking it holds.
    pub(super) token: Option<String>,
    /// As of the last check.
    pub(super) pass: Pass,
    pub(super) seat: Seat,
    pub(super) settings: Settings,
    pub(super) client: IpAddr,
    pub(super) unsettled: Unsettled,
    pub(super) backlog: Backlog,
}

pub(super) struct Session {
    login: Login,
    standing: Standing,
    outbox: Outbox,
    inspector: Inspector,
    transaction: Transaction,
    /// What `now()` is until that transaction ends.
    start_time: OnceLock<DateTime<Utc>>,
    /// The unnamed one of each is under the empty name.
    statements: HashMap<String, Prepared>,
    portals: HashMap<String, Portal>,
    /// Whether the statement in hand is the last of its `Query`, or is followed by a `Sync`.
    is_last: bool,
    /// Whether that statement has been committed, so that only its answer remains to be sent.
    has_committed: Arc<AtomicBool>,
    /// Whether a commit is under way whose client must be told its outcome, so that no timeout or cancel stops it.
    needs_outcome: Arc<AtomicBool>,
    batch: Option<Batch>,
    /// How the statement in hand asks for the data of a `COPY`.
    demands: mpsc::UnboundedSender<Demand>,
    /// Whether a commit is under way, whose outcome would be unknown if it were dropped.
    is_committing: bool,
    /// Locked while several tables are being committed. A client that hangs up does not interrupt that.
    uninterrupted: Arc<tokio::sync::Mutex<()>>,
}

enum Ending {
    ClientLeft,
    /// While the client was silent.
    Revoked,
}

impl Session {
    pub(super) fn new(login: Login, standing: Standing, outbox: Outbox) -> Session {
        Session {
            inspector: Inspector::new(login.node.engine.clone(), login.node.tables.clone())
                .asked_by(User::named(login.client)),
            login,
            standing,
            outbox,
            transaction: Transaction::default(),
            start_time: OnceLock::new(),
            statements: HashMap::new(),
            portals: HashMap::new(),
            is_last: false,
            has_committed: Arc::default(),
            needs_outcome: Arc::default(),
            batch: None,
            demands: mpsc::unbounded().0,
            is_committing: false,
            uninterrupted: Arc::default(),
        }
    }

    pub(super) async fn serve(mut self, mut inbox: Inbox, draining: &CancellationToken) {
        let ending = self.converse(&mut inbox, draining).await;
        self.abandon_batch();
        let Session {
            login, standing, outbox, statements, portals, inspector, transaction, ..
        } = self;
        let env = login.node.env().clone();
        drop((login, statements, portals, inspector, transaction));
        standing.set(None);
        let error = match ending {
            Ok(Ending::ClientLeft) => return,
            Ok(Ending::Revoked) => {
                draining.run_until_cancelled(wire::until_spoken_to(&mut inbox)).await;
                Denial::UnknownToken.into()
            }
            Err(error) => error,
        };
        wire::close(inbox, outbox, error, &env).await;
    }

    async fn converse(
        &mut self,
        inbox: &mut Inbox,
        draining: &CancellationToken,
    ) -> Result<Ending> {
        self.welcome().await?;
        let (mut is_idle, mut is_skipping) = (true, false);
        loop {
            let message = tokio::select! {
                biased;
                () = draining.cancelled(), if is_idle => {
                    // libpq takes an error that comes on the heels of an answer for a mere notice.
                    // As the answer to its next statement, it tells that this was not run.
                    self.login.node.env().timeout(LAST_WORD_LIMIT, inbox.next()).await;
                    return Err(Error::fatal(State::ADMIN_SHUTDOWN, "the node is leaving"));
                }
                message = inbox.next() => message?,
                () = self.login.node.gate.until_refused(self.login.token.as_deref()) => {
                    return Ok(Ending::Revoked);
                }
            };
            is_skipping &= !matches!(message, Message::Sync(_));
            is_idle = matches!(message, Message::Sync(_) | Message::Query(_)) && !is_skipping;
            let outcome = match message {
                Message::Terminate(_) => return Ok(Ending::ClientLeft),
                Message::Flush(_) if self.batch.is_none() => self.outbox.flush().await,
                _ if is_skipping => continue,
                Message::Execute(_) => {
                    // No answer is due before the client's next message, so waiting for it costs nothing.
                    self.is_last = self.transaction.is_open() || inbox.is_sync_next().await?;
                    self.answer_unless_stopped(message, inbox).await
                }
                message => self.answer_unless_stopped(message, inbox).await,
            };
            match outcome {
                Ok(()) => {}
                Err(error) if error.is_fatal => return Err(error),
                Err(error) => {
                    self.abandon_batch();
                    self.transaction.fail();
                    if !self.transaction.is_open() {
                        self.login.settings.end_implicit(false);
                    }
                    let error = match self.is_telegraf() {
                        true => error.for_telegraf(self.transaction.is_open()),
                        false => error,
                    };
                    self.outbox.push(error.into_message());
                    is_skipping = !is_idle;
                    if is_skipping {
                        self.outbox.flush().await?;
                    }
                }
            }
            if is_idle {
                self.ready().await?
            } else if self.batch.is_none() {
                self.outbox.flush_if_full().await?
            }
        }
    }

    async fn welcome(&mut self) -> Result<()> {
        self.outbox.push(Reply::Authentication(Authentication::Ok));
        self.report_settings();
        let (id, secret) = self.login.seat.key;
        self.outbox.push(Reply::BackendKeyData(BackendKeyData::new(id, SecretKey::I32(secret))));
        self.ready().await
    }

    fn report_settings(&mut self) {
        for (name, value) in self.login.settings.take_news() {
            self.outbox.push(Reply::ParameterStatus(ParameterStatus::new(name.to_owned(), value)));
        }
    }

    /// Takes the transaction to begin now, unless it has begun.
    fn fix_start_time(&self) -> DateTime<Utc> {
        *self.start_time.get_or_init(|| self.login.node.member.bucket().store_time())
    }

    /// Drops what lasts as long as a transaction, unless one is open.
    fn tidy_after_transaction(&mut self) {
        if !self.transaction.is_open() {
            self.portals.clear();
            self.start_time.take();
            self.inspector.look_within(None, None);
            self.login.settings.end(Term::Transaction);
        }
    }

    async fn ready(&mut self) -> Result<()> {
        if !self.transaction.is_open() {
            self.login.settings.end_implicit(true);
        }
        self.tidy_after_transaction();
        self.report_settings();
        self.outbox.push(Reply::ReadyForQuery(ReadyForQuery::new(self.transaction.status())));
        self.outbox.flush().await
    }

    /// Dropping the answer stops its query, on this node or in the swarm.
    async fn answer_unless_stopped(&mut self, message: Message, inbox: &mut Inbox) -> Result<()> {
        let (cancelled, env) = (self.login.seat.cancelled(), self.login.node.env().clone());
        let (began, mut limit) = (env.now(), self.login.settings.statement_timeout());
        if self.transaction.check_not_failed().is_err() {
            limit = limit.map(|it| it.max(TIME_TO_ROLL_BACK));
        }
        let uninterrupted = self.uninterrupted.clone();
        let demands;
        (self.demands, demands) = mpsc::unbounded();
        let hung_up =
            async { (copy_in::supply(inbox, demands).await, drop(uninterrupted.lock().await)).0 };
        let (has_committed, needs_outcome) =
            (self.has_committed.clone(), self.needs_outcome.clone());
        let stopped = async {
            let why = tokio::select! {
                biased;
                () = cancelled => "the statement was cancelled",
                () = env.sleep(limit.unwrap_or_default()), if limit.is_some() => {
                    "the statement was cancelled by statement_timeout"
                }
            };
            // It is too late to undo the write, and its rows could not be had again.
            if has_committed.load(Relaxed) || needs_outcome.load(Relaxed) {
                std::future::pending().await
            }
            Error::new(State::QUERY_CANCELED, why)
        };
        let outcome = tokio::select! {
            biased;
            outcome = self.answer(message) => outcome,
            error = stopped => Err(error),
            error = hung_up => Err(error),
        };
        if has_committed.swap(false, Relaxed) {
            return outcome.map_err(Error::after_commit);
        }
        let was_writing = std::mem::take(&mut self.is_committing);
        let outcome = outcome.map_err(|it| if was_writing { it.during_write() } else { it });
        let is_unknown = outcome.as_ref().is_err_and(Error::is_of_unknown_outcome);
        if is_unknown || was_writing && outcome.as_ref().is_err_and(|error| error.is_fatal) {
            self.login.unsettled.add(self.login.client);
        }
        if is_unknown && outcome.as_ref().is_err_and(|error| !error.is_fatal) {
            // The client will look for its write, perhaps on a node that knows nothing of it. So it is
            // not answered while that write can still land, unless only a repair could decide it.
            let decided = async {
                while self.settle().await.is_err()
                    && !self.login.node.tables.has_met_damage_since(began)
                {}
            };
            tokio::select! {
                biased;
                () = decided => {}
                error = inbox.hung_up() => return Err(error),
            }
        }
        outcome
    }

    /// Nothing is read or written for a client while a write that was cut short is on its way.
    async fn settle(&mut self) -> Result<()> {
        let Login { node, client, unsettled, .. } = &self.login;
        let settled = unsettled.settle(*client, node.tables.until_abandoned_writes_are_decided());
        node.env().timeout(SETTLE_LIMIT, settled).await.ok_or_else(|| {
            Error::new(
                State::CANNOT_CONNECT_NOW,
                "an earlier write may yet be committed; try again",
            )
        })
    }

    async fn answer(&mut self, message: Message) -> Result<()> {
        if !matches!(message, Message::Sync(_)) {
            self.admit().await?;
        }
        self.run_batch_before(&message).await?;
        match message {
            Message::Flush(_) => self.outbox.flush().await,
            Message::Query(query) => self.query(query.query).await,
            Message::Parse(parse) => self.parse(parse).await,
            Message::Bind(bind) => self.bind(bind).await,
            Message::Describe(describe) => self.describe(describe).await,
            Message::Execute(execute) => self.execute(execute).await,
            Message::Close(close) => self.close(close),
            Message::Sync(_) => self.commit().await,
            _ => Err(Error::fatal(State::PROTOCOL_VIOLATION, "this message is out of place")),
        }
    }

    async fn query(&mut self, sql: String) -> Result<()> {
        let statements = self.split(sql).await?;
        let held_bytes = statements.iter().map(Statement::size_bytes).sum();
        let _held = self.hold(held_bytes)?;
        let unbound = |_: &_| Err(Error::new(State::UNDEFINED_PARAMETER, "nothing was bound"));
        // Nothing runs unless all of it can be parsed. The first statement is parsed as it runs.
        let later = statements[1..].iter().filter(|it| it.command.is_for_engine());
        let later = later.map(|it| Ok((it.sql(unbound)?, it.is_inspection)));
        let later = later.collect::<Result<Vec<_>>>()?;
        if !later.is_empty() {
            self.inspector.check_syntax(later).await?;
        }
        let count = statements.len();
        for (number, statement) in (1..).zip(statements) {
            self.is_last = number == count;
            let mut portal = self.portal(&statement, statement.sql(unbound)?)?;
            if let Some(sql) = Box::pin(self.without_offsets_in(&statement)).await? {
                portal.respell(sql)?;
            }
            if let Some(columns) = self.open(&mut portal).await? {
                self.outbox.push(columns.description());
            }
            self.run(&mut portal, usize::MAX).await?;
            self.outbox.flush_if_full().await?;
        }
        self.commit().await
    }

    fn is_telegraf(&self) -> bool {
        self.login.settings.get("application_name").is_ok_and(|it| it.1 == telegraf::APPLICATION)
    }

    /// At least one statement, which may be empty.
    async fn split(&mut self, sql: String) -> Result<Vec<Statement>> {
        let sql =
            if self.is_telegraf() { Box::pin(self.with_plain_names(sql)).await? } else { sql };
        let statements = self.compute(bytes_to_split(&sql), move || Statement::split(&sql)).await?;
        Ok(if statements.is_empty() { vec![Statement::empty()] } else { statements })
    }

    /// Telegraf's `sql`, with names that its table can have.
    async fn with_plain_names(&mut self, sql: String) -> Result<String> {
        let bytes = bytes_to_split(&sql);
        let find = move || Ok((telegraf::table_of_columns(&sql)?, sql));
        let ((table, sql), mut columns) = (self.compute(bytes, find).await?, Vec::new());
        if let Some(table) = table {
            let view = match self.transaction.held().filter(|it| it.written().contains(&table)) {
                Some(held) => held.view_of_columns(&table).await,
                None => self.login.node.tables.snapshot_for_definition(&table).await,
            };
            if !matches!(view, Err(apiary_table::Error::NotFound(_))) {
                columns.extend(
                    view?.definition().shown().schema.fields().iter().map(|it| it.name().clone()),
                );
            }
        }
        self.compute(bytes, move || telegraf::with_plain_names(&sql, columns)).await
    }

    /// Keeps work whose size the client chooses off the threads that send heartbeats, and starts it only if
    /// the node has the `bytes` that it can take.
    fn compute<T: Send + 'static>(
        &self,
        bytes: usize,
        work: impl FnOnce() -> Result<T> + Send + 'static,
    ) -> Task<Result<T>> {
        let engine = self.login.node.engine.clone();
        Task::from(self.login.node.compute.handle().spawn(async move {
            let _buffer = engine.buffer(bytes).await?;
            work()
        }))
    }
}

/// The most that the tokens of `sql` can take. A run of letters and digits is at most one token, and so is any other byte.
fn bytes_to_split(sql: &str) -> usize {
    const BYTES_PER_TOKEN: usize = 200;
    let words = sql.as_bytes().chunk_by(|a, b| {
        a.is_ascii_alphabetic() && b.is_ascii_alphanumeric()
            || a.is_ascii_digit() && b.is_ascii_digit()
    });
    words.count() * BYTES_PER_TOKEN + 2 * sql.len()
}
