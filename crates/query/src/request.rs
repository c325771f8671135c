//! What is asked of the engine, and what it answers.

use std::borrow::Cow;
use std::collections::BTreeMap;

use apiary_dialect::time_zone::TimeZone;
use apiary_exec::runtime::{Account, Rows};
use apiary_planner::sql::scope::Scope;
use apiary_swarm::running::Viewer;
use apiary_table::{Snapshot, Transaction};
use arrow::array::RecordBatch;
use arrow::datatypes::SchemaRef;
use chrono::{DateTime, Utc};
use futures::{StreamExt, stream};

use crate::limits::Limits;

/// Who has sent a statement, and how.
#[derive(Debug, Clone, Default)]
pub struct Sender {
    /// Its token.
    pub viewer: Viewer,
    /// What that token allows one statement.
    pub limits: Limits,
    /// Such as `http`.
    pub door: &'static str,
    /// What its Postgres session is known by.
    pub pid: Option<i32>,
}

/// One statement to execute.
#[derive(Debug, Clone, Default)]
pub struct Request {
    /// Its text.
    pub sql: String,
    /// The time zone of its sender's session.
    pub time_zone: TimeZone,
    /// Sent again with the same id, to any node, a write has the outcome that it had the first
    /// time, and a query that was handed to the swarm is joined.
    pub query_id: Option<String>,
    /// If given, the statement reads this transaction's writes, and a write is held in it instead of
    /// being committed. Such a request has no `query_id`: the transaction has one for its commit.
    pub transaction: Option<Transaction>,
    /// When its sender's transaction began, which is what `now()` returns. Without it the statement has its own time.
    pub start_time: Option<DateTime<Utc>>,
    /// Outside a transaction, these are read in place of the newest versions of their tables.
    pub snapshots: Vec<Snapshot>,
    /// What its sender sent, if that has been joined or respelt. This counts as its text, so that a write is
    /// the same when it is sent again, whatever is made of it then.
    pub stands_for: Vec<String>,
    /// Read raw rows even where summaries would give the same answer.
    pub without_summaries: bool,
    /// Use no histograms of values, to see what they add.
    pub without_histograms: bool,
    /// Neither read nor keep partial results, to see what they add.
    pub without_partials: bool,
    /// What its sender may do.
    pub scope: Scope,
    /// If given, the statement is listed while it runs, and can be stopped.
    pub sender: Option<Sender>,
    /// Whose it is, and afterwards where its time went.
    pub account: Account,
}

impl Request {
    /// What `now()` returns, unless the statement has its own time.
    pub(crate) fn now(&self) -> Option<DateTime<Utc>> {
        let began = self.start_time?;
        Some(self.transaction.as_ref().map_or(began, |it| it.start_time(began)))
    }

    /// What must be the same when its id is sent again. One text means another thing in another zone.
    pub(crate) fn identity(&self) -> Cow<'_, str> {
        self.in_its_zone(self.stands_for.first().unwrap_or(&self.sql))
    }

    /// The identity of each statement that its sender sent.
    pub(crate) fn identities(&self) -> Vec<Cow<'_, str>> {
        match &self.stands_for[..] {
            [] => vec![self.identity()],
            statements => statements.iter().map(|sql| self.in_its_zone(sql)).collect(),
        }
    }

    fn in_its_zone<'a>(&self, sql: &'a str) -> Cow<'a, str> {
        match self.time_zone.is_utc() {
            true => Cow::Borrowed(sql),
            false => format!("SET TIME ZONE '{}'; {sql}", self.time_zone.name()).into(),
        }
    }
}

/// The outcome of a statement. If the stream yields an error, what came before it is no answer.
pub struct Answer {
    /// The version of each table that was read, or for one that was written, the version made.
    pub versions: BTreeMap<String, u64>,
    /// The columns: none for `CREATE`, `ALTER` and `DROP`, and `count` for the other writes.
    pub schema: SchemaRef,
    /// The rows.
    pub stream: Rows,
}

/// Where the metadata of an answer's schema has its [notice](Answer::notice).
const NOTICE: &str = "apiary.notice";

impl Answer {
    /// What its client must be told beside it, in one line of ASCII.
    pub fn notice(&self) -> Option<&str> {
        self.schema.metadata().get(NOTICE).map(String::as_str)
    }

    /// The answer of a write, which is one batch.
    pub(crate) fn of_write(
        versions: BTreeMap<String, u64>,
        mut rows: RecordBatch,
        notice: Option<String>,
    ) -> Answer {
        rows.schema_metadata_mut().extend(notice.map(|it| (NOTICE.to_owned(), it)));
        Answer { versions, schema: rows.schema(), stream: stream::iter([Ok(rows)]).boxed() }
    }
}
