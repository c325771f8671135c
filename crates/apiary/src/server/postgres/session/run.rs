//! Running a statement that has its parameters.

use std::sync::{Arc, Weak};

use apiary_query::{Account, Inspection, Inspector, Request, Rows, Scope, Sender, User};
use arrow::array::{ArrayRef, RecordBatch, StringArray};
use arrow::datatypes::SchemaRef;
use bytes::BytesMut;
use futures::{FutureExt, StreamExt, TryStreamExt, stream};
use pgwire::messages::PgWireBackendMessage as Reply;
use pgwire::messages::extendedquery::PortalSuspended;
use pgwire::messages::response::{CommandComplete, EmptyQueryResponse};

use super::Session;
use crate::formats::encode::bytes_to_write;
use crate::server::memory::Reservation;
use crate::server::postgres::backlog::{self, Unread};
use crate::server::postgres::columns::{Columns, Formats, Shape};
use crate::server::postgres::error::{Error, Result, State, notice};
use crate::server::postgres::settings::Term;
use crate::server::postgres::statement::{Command, Names, SET_CONFIG, Statement};

/// Each may hold a query that is part read.
const MOST_PORTALS: usize = 16;
/// About what the stream of an answer holds, unless one row is longer.
const STREAM_BYTES: usize = 1 << 20;
/// An answer of this size is given even by a node that unread rows have filled.
const SHORT_ANSWER_BYTES: usize = 64 << 10;

pub(super) struct Portal {
    /// Once it has been carried out, it is [`Command::Empty`].
    command: Command,
    sql: String,
    /// Its text with the parameters as they were first sent, if that is not what is run.
    first_sent: Option<String>,
    inspection: Option<Inspection>,
    names: Arc<Names>,
    row_offset: Option<usize>,
    /// If it is a write with `RETURNING`, its tag, and its columns once it has been opened.
    returning: Option<(&'static str, Option<SchemaRef>)>,
    pub(super) formats: Formats,
    /// The prepared statement that it was made from.
    pub(super) source: Weak<Statement>,
    /// The columns by which the client will read its rows.
    pub(super) promised: Option<Shape>,
    cursor: Option<Cursor>,
    held: Reservation,
}

impl Portal {
    /// Its text and where the row begins in that, if it is an `INSERT` of one row that is yet to be run.
    pub(super) fn one_row_insert(&self) -> Option<(&str, usize)> {
        Some((&self.sql, self.row_offset.filter(|_| self.command != Command::Empty)?))
    }

    /// The text to which an id is bound. It depends on no table.
    pub(super) fn as_sent(&self) -> String {
        self.first_sent.as_ref().unwrap_or(&self.sql).clone()
    }

    /// Has it run `sql` in place of the text that it was made with.
    pub(super) fn respell(&mut self, sql: String) -> Result<()> {
        self.held.resize(self.held.bytes() + sql.len())?;
        self.first_sent = Some(std::mem::replace(&mut self.sql, sql));
        Ok(())
    }

    /// Takes its command, so that it is carried out only once.
    pub(super) fn finish(&mut self) -> Command {
        std::mem::replace(&mut self.command, Command::Empty)
    }
}

/// The rows that are still to be sent.
pub(super) struct Cursor {
    pub(super) schema: SchemaRef,
    rest_of_batch: Option<RecordBatch>,
    batches: Rows,
    /// Counts the rows of a query, while it has some that nobody has asked for.
    idle: Option<Unread>,
    /// Counts the rows of a `RETURNING`, which are all in memory.
    _returned: Option<Unread>,
}

impl Cursor {
    fn new(schema: SchemaRef, batches: Rows) -> Cursor {
        Cursor {
            schema,
            rest_of_batch: None,
            batches: batches.fuse().boxed(),
            idle: None,
            _returned: None,
        }
    }

    fn of(rows: RecordBatch) -> Cursor {
        Cursor::new(rows.schema(), stream::iter([Ok(rows)]).boxed())
    }

    pub(super) async fn next(&mut self, most_rows: usize) -> Result<Option<RecordBatch>> {
        let batch = match self.rest_of_batch.take() {
            None => self.batches.try_next().await?,
            rest => rest,
        };
        Ok(batch.map(|batch| {
            let rows = batch.num_rows().min(most_rows);
            let rest = batch.slice(rows, batch.num_rows() - rows);
            self.rest_of_batch = Some(rest).filter(|rest| rest.num_rows() > 0);
            batch.slice(0, rows)
        }))
    }
}

impl Session {
    pub(super) fn portal(&self, statement: &Statement, sql: String) -> Result<Portal> {
        Ok(Portal {
            command: statement.command.clone(),
            inspection: self.inspection(statement),
            names: statement.names.clone(),
            row_offset: statement.row_offset,
            returning: match statement.command {
                Command::Write { tag, .. } if statement.returns_rows => Some((tag, None)),
                _ => None,
            },
            formats: Formats::default(),
            source: Weak::new(),
            promised: None,
            cursor: None,
            first_sent: None,
            held: self.hold(sql.len() + statement.size_bytes())?,
            sql,
        })
    }

    pub(super) fn keep(&mut self, name: String, mut portal: Portal) -> Result<()> {
        if !name.is_empty() && self.portals.contains_key(&name) {
            return Err(Error::new(State::DUPLICATE_CURSOR, format!("cursor {name:?} exists")));
        } else if !name.is_empty() && self.portals.len() >= MOST_PORTALS {
            return Err(Error::new(State::PROGRAM_LIMIT_EXCEEDED, "too many cursors are open"));
        }
        let formats_bytes = size_of_val(&portal.formats.0[..]);
        portal.held.resize(portal.held.bytes() + name.len() + formats_bytes)?;
        self.portals.insert(name, portal);
        Ok(())
    }

    /// A portal is put back only after success. One that was cut short may have lost some rows.
    pub(super) fn take_portal(&mut self, name: &str) -> Result<Portal> {
        self.portals.remove(name).ok_or_else(|| no_cursor(name))
    }

    /// What this client may do, as of now.
    pub(super) async fn admit(&mut self) -> Result<Scope> {
        self.login.pass = self.login.node.gate.admit(self.login.token.as_deref()).await?;
        Ok(self.login.pass.scope)
    }

    fn sender(&self) -> Sender {
        self.login.pass.sender("postgres", Some(self.login.seat.key.0))
    }

    pub(super) fn hold(&self, bytes: usize) -> Result<Reservation> {
        Ok(self.login.node.memory.admit(self.login.pass.scope, bytes)?)
    }

    pub(super) fn inspection(&self, statement: &Statement) -> Option<Inspection> {
        let settings = self.login.settings.all().map(|(name, value)| (name, value.to_owned()));
        let settings = settings.map(|(name, value)| (name.to_owned(), value));
        statement.is_inspection.then(|| Inspection::new(settings.collect(), self.login.seat.key.0))
    }

    /// The inspector, seeing the tables as the transaction does.
    pub(super) fn inspector(&mut self) -> &mut Inspector {
        self.inspector
            .look_within(self.transaction.held().cloned(), self.start_time.get().copied());
        self.inspector.query_id = self.login.settings.query_id().map(str::to_owned);
        self.inspector.time_zone = self.login.settings.time_zone();
        &mut self.inspector
    }

    /// The columns of a command that is not a query, if it has any.
    pub(super) fn columns_of(&self, command: &Command) -> Result<Option<SchemaRef>> {
        Ok(match command {
            Command::Show(name) => Some(self.show(name)?.schema()),
            Command::SetConfig(..) => Some(one_text(SET_CONFIG, "")?.schema()),
            Command::Fetch(name, _) => {
                let cursor = self.portals.get(name).and_then(|portal| portal.cursor.as_ref());
                Some(cursor.ok_or_else(|| no_cursor(name))?.schema.clone())
            }
            _ => None,
        })
    }

    /// Starts `portal` if it only reads, and returns its columns if it has any.
    pub(super) async fn open(&mut self, portal: &mut Portal) -> Result<Option<Columns>> {
        if !matches!(&portal.command, Command::Transaction(step) if step.recovers()) {
            self.transaction.check_not_failed()?;
        }
        if portal.cursor.is_none() {
            portal.cursor = match &portal.command {
                Command::Query => Some(self.ask(portal).await?),
                Command::Show(name) => Some(Cursor::of(self.show(name)?)),
                Command::SetConfig(name, value, term) => {
                    self.login.settings.begin_implicit();
                    self.login.settings.set(name, Some(value), *term)?;
                    Some(Cursor::of(one_text(SET_CONFIG, self.login.settings.get(name)?.1)?))
                }
                _ => None,
            };
        }
        if let Some((_, schema @ None)) = &mut portal.returning {
            let texts = (&*portal.sql, portal.first_sent.as_deref().unwrap_or(&portal.sql));
            let columns =
                Box::pin(self.returned_columns(texts, portal.names.has_wildcard())).await?;
            *schema = Some(portal.names.apply(columns));
        }
        let schema = match (&portal.cursor, &portal.returning) {
            (Some(cursor), _) => Some(cursor.schema.clone()),
            (None, Some((_, schema))) => schema.clone(),
            (None, None) => self.columns_of(&portal.command)?,
        };
        let columns = schema.map(|schema| Columns::new(&schema, &portal.formats)).transpose()?;
        if let Some(told) = &portal.promised
            && !columns.as_ref().is_some_and(|columns| columns.shape().is_as(told))
        {
            return Err(match portal.returning {
                Some(_) => self.stale_write().await?,
                None => Error::stale_statement(),
            });
        }
        Ok(columns)
    }

    /// Carries out a `portal` that has been opened, or sends up to `most_rows` more of it.
    pub(super) async fn run(&mut self, portal: &mut Portal, most_rows: usize) -> Result<()> {
        if portal.cursor.is_none()
            && let Some((_, Some(described))) = portal.returning.clone()
        {
            portal.finish();
            let answer = Box::pin(self.answer_write(&portal.sql, vec![portal.as_sent()])).await?;
            let (schema, formats) = (portal.names.apply(answer.schema), &portal.formats);
            if !Columns::new(&schema, formats)?
                .shape()
                .is_as(&Columns::new(&described, formats)?.shape())
            {
                let why = "the rows of the write cannot be returned, since the table has changed";
                // One that has been committed is reported as such.
                return Err(Error::new(State::SERIALIZATION_FAILURE, why));
            }
            let rows: Vec<_> = answer.stream.try_collect().await?;
            let is_kept = rows.iter().map(RecordBatch::num_rows).sum::<usize>() >= most_rows
                && !self.is_alone();
            let bytes = rows.iter().map(bytes_to_write).sum();
            let _returned =
                is_kept.then(|| self.login.backlog.keep(&self.login.node, bytes)).transpose()?;
            let rows = crate::formats::encode::in_pieces(stream::iter(rows).map(Ok).boxed());
            portal.cursor = Some(Cursor { _returned, ..Cursor::new(schema, rows) });
        }
        let tag = if let Some(cursor) = &mut portal.cursor {
            let rows = self.send(cursor, &portal.formats, most_rows).await?;
            if rows == most_rows {
                self.outbox.push(Reply::PortalSuspended(PortalSuspended::new()));
                return Ok(());
            }
            Some(format!("{} {rows}", portal.returning.as_ref().map_or("SELECT", |(tag, _)| tag)))
        } else {
            let step = match &portal.command {
                Command::Transaction(step) => Some(step.clone()),
                _ => None,
            };
            let outcome = self.carry_out(portal).await;
            // A `COMMIT` that fails ends its transaction too.
            if let Some(step) = step.filter(|_| outcome.is_ok() || !self.transaction.is_open()) {
                let is_kept = matches!(&outcome, Ok(Some(tag)) if tag != "ROLLBACK");
                self.login.settings.follow(&step, is_kept);
            }
            outcome?
        };
        self.outbox.push(match tag {
            Some(tag) => Reply::CommandComplete(CommandComplete::new(tag)),
            None => Reply::EmptyQueryResponse(EmptyQueryResponse::new()),
        });
        Ok(())
    }

    /// Returns the tag of the answer, unless there was nothing to do.
    async fn carry_out(&mut self, portal: &mut Portal) -> Result<Option<String>> {
        let tag = match portal.finish() {
            Command::Empty | Command::Query | Command::Show(_) | Command::SetConfig(..) => {
                return Ok(None);
            }
            Command::Write { tag, .. } if self.transaction.lets_out(tag) => {
                self.write_outside_transaction(&portal.sql).await?;
                tag
            }
            Command::Write { tag, is_counted } => {
                match self.write(&portal.sql, vec![portal.as_sent()]).await? {
                    rows if is_counted => return Ok(Some(format!("{tag} {rows}"))),
                    _ => tag,
                }
            }
            Command::CreateTemporary { table, like } => {
                Box::pin(self.create_temporary(&table, &like)).await.map(|()| "CREATE TABLE")?
            }
            Command::Transaction(step) => {
                if let Some(writes) = self.transaction.end_detour(&step) {
                    Box::pin(self.commit_writes(writes, None)).await?;
                }
                // A block may be given its id after its last write.
                let id = self.login.settings.query_id().filter(|_| self.transaction.is_open());
                let (id, tag) = (id.map(str::to_owned), self.transaction.take(step)?);
                self.commit_under(id).await?;
                self.tidy_after_transaction();
                if self.transaction.is_open() {
                    self.fix_start_time();
                }
                tag
            }
            Command::CopyIn(target, options) => {
                let (node, sender) = (self.login.node.clone(), self.sender());
                let (text, copy) =
                    (format!("COPY {} FROM STDIN", target.table), self.copy_in(&target, &options));
                let rows = node.engine.oversee_own(&sender, &text, Box::pin(copy)).await;
                if rows.as_ref().is_err_and(Error::is_of_a_stop) {
                    self.note_commit_barred();
                }
                return Ok(Some(format!("COPY {}", rows?)));
            }
            Command::CopyOut(options) => {
                let cursor = Cursor { idle: None, ..self.ask(portal).await? };
                return Ok(Some(format!("COPY {}", self.copy_out(cursor, &options).await?)));
            }
            Command::Needless(tag) => tag,
            Command::Ignored { tag, why } => {
                self.outbox.push(notice(why));
                tag
            }
            Command::Set(name, value, term) => {
                self.login.settings.begin_implicit();
                self.login.settings.set(&name, value.as_deref(), term).map(|()| "SET")?
            }
            Command::ResetAll => {
                self.login.settings.end(Term::UntilReset);
                "RESET"
            }
            Command::Declare(name) => {
                self.declare(name, portal).await.map(|()| "DECLARE CURSOR")?
            }
            Command::Fetch(name, most_rows) => {
                let mut fetched = self.take_portal(&name)?;
                let cursor = fetched.cursor.as_mut().ok_or_else(|| no_cursor(&name))?;
                let rows = self.send(cursor, &portal.formats, most_rows).await?;
                self.portals.insert(name, fetched);
                return Ok(Some(format!("FETCH {rows}")));
            }
            Command::Close(name) => {
                self.portals.retain(|it, _| name.as_ref().is_some_and(|name| it != name));
                "CLOSE CURSOR"
            }
            Command::Deallocate(name) => {
                self.statements.retain(|it, _| name.as_ref().is_some_and(|name| it != name));
                if name.is_some() { "DEALLOCATE" } else { "DEALLOCATE ALL" }
            }
            Command::DiscardAll => {
                (self.statements, self.portals) = Default::default();
                self.login.settings.end(Term::UntilReset);
                "DISCARD ALL"
            }
        };
        Ok(Some(tag.to_owned()))
    }

    /// It takes its turns with those that come from the same address, by whichever door.
    pub(super) fn request(&self, sql: &str, scope: Scope) -> Request {
        let account = Account::of(User::named(self.login.client));
        let time_zone = self.login.settings.time_zone();
        let transaction = self.transaction.held().cloned();
        // A write that is a whole transaction may start again, and takes a new time then.
        let start_time = match transaction {
            Some(_) => Some(self.fix_start_time()),
            None => self.start_time.get().copied(),
        };
        Request {
            sql: sql.into(),
            transaction,
            start_time,
            time_zone,
            scope,
            sender: Some(self.sender()),
            account,
            ..Request::default()
        }
    }

    /// What is not known to be a write gets no leave to be one, whatever the token.
    async fn ask(&mut self, portal: &mut Portal) -> Result<Cursor> {
        self.admit().await?;
        self.settle().await?;
        self.fix_start_time();
        let is_full = self.login.backlog.is_in_the_way(&self.login.node, 0);
        if is_full
            && (portal.command != Command::Query
                || self.portals.values().any(|it| it.cursor.is_some()))
        {
            return Err(backlog::refusal());
        }
        let inspected = match portal.inspection.clone() {
            Some(inspection) => {
                let sender = self.sender();
                Some(self.inspector().ask(portal.sql.clone(), inspection, &sender).await)
            }
            None => None,
        };
        let answer = match inspected {
            Some(Ok(answer)) => {
                if Inspector::takes_lock_of_telegraf(&portal.sql) {
                    self.transaction.take_lock_of_telegraf();
                }
                answer
            }
            Some(Err(error)) if !Inspector::leaves_to_engine(&portal.sql, &error) => {
                return Err(error.into());
            }
            _ => self.login.node.engine.execute(self.request(&portal.sql, Scope::Read)).await?,
        };
        let rows = crate::formats::encode::in_pieces(answer.stream);
        let rows = if is_full { whole_if_short(rows).await? } else { rows };
        let mut cursor = Cursor::new(portal.names.apply(answer.schema), rows);
        // As a rule its first batch has come with it.
        cursor.next(0).now_or_never().transpose()?;
        cursor.idle = Some(self.count_unread(&cursor));
        Ok(cursor)
    }

    fn count_unread(&self, cursor: &Cursor) -> Unread {
        let columns = cursor.rest_of_batch.iter().flat_map(RecordBatch::columns);
        let bytes: usize = columns.flat_map(|it| it.to_data().get_slice_memory_size()).sum();
        self.login.backlog.add(&self.login.node, bytes.max(STREAM_BYTES))
    }

    async fn declare(&mut self, name: String, portal: &mut Portal) -> Result<()> {
        if !self.transaction.is_open() {
            return Err(Error::new(State::NO_ACTIVE_TRANSACTION, "cursors need a transaction"));
        }
        let cursor = self.ask(portal).await?;
        let blank = self.portal(&Statement::empty(), String::new())?;
        self.keep(name, Portal { cursor: Some(cursor), ..blank })
    }

    fn show(&self, name: &str) -> Result<RecordBatch> {
        let (name, value) = self.login.settings.get(name)?;
        one_text(name, value)
    }

    /// Each batch is made when the last has been sent, so a slow client slows its query instead of
    /// filling the node. Returns how many rows were sent.
    async fn send(&mut self, cursor: &mut Cursor, formats: &Formats, most: usize) -> Result<usize> {
        let (columns, mut rows) = (Columns::new(&cursor.schema, formats)?, 0);
        let was_idle = cursor.idle.take().is_some();
        while rows < most
            && let Some(batch) = cursor.next(most - rows).await?
        {
            rows += batch.num_rows();
            let columns = columns.clone();
            self.send_piece(bytes_to_write(&batch), move || columns.encode(&batch)).await?;
        }
        cursor.idle = (was_idle && rows == most).then(|| self.count_unread(cursor));
        Ok(rows)
    }

    /// Sends the messages that `encode` makes. They and their rows take up to `bytes`.
    pub(super) async fn send_piece(
        &mut self,
        bytes: usize,
        encode: impl FnOnce() -> Result<BytesMut> + Send + 'static,
    ) -> Result<()> {
        let unread = self.login.backlog.send(&self.login.node, bytes)?;
        let messages = self.compute(bytes, encode).await?;
        self.outbox.push_encoded(messages);
        self.outbox.unread = Some(unread);
        self.outbox.flush_if_full().await
    }
}

async fn whole_if_short(mut rows: Rows) -> Result<Rows> {
    let (mut batches, mut bytes) = (Vec::new(), 0);
    while let Some(batch) = rows.try_next().await? {
        bytes += bytes_to_write(&batch);
        if bytes > SHORT_ANSWER_BYTES {
            return Err(backlog::refusal());
        }
        batches.extend((batch.num_rows() > 0).then_some(Ok(batch)));
    }
    Ok(stream::iter(batches).boxed())
}

fn one_text(name: &str, value: &str) -> Result<RecordBatch> {
    let column: ArrayRef = Arc::new(StringArray::from(vec![value]));
    Ok(RecordBatch::try_from_iter([(name, column)])?)
}

fn no_cursor(name: &str) -> Error {
    Error::new(State::INVALID_CURSOR_NAME, format!("there is no cursor {name:?}"))
}
