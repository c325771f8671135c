//! What a Postgres client asks about a database, as against what it asks of it: the tables of
//! `pg_catalog`, and the types that a statement would take and give.
//!
//! `pg_catalog` comes from datafusion-pg-catalog, which bends Postgres's SQL until DataFusion takes
//! it, and answers NULL for a subquery that will not bend. That will do for psql's `\d`, but never
//! for anybody's readings. So such a question has a session of its own, in which tables have
//! columns and no rows, and nothing of that library is near any other statement.

mod absences;
mod activity;
mod functions;
mod library;
mod parameters;
mod spellings;
mod tables;

use std::collections::BTreeMap;
use std::sync::Arc;

use apiary_dialect::passes::plan_with_meanings;
use apiary_dialect::session::PG_CATALOG;
use apiary_dialect::time_zone::{TimeZone, with_zones};
use apiary_exec::error::{Error, Result};
use apiary_exec::runtime::{Account, User};
use apiary_exec::wire::{Columns, Held};
use apiary_planner::catalog::{Catalog, Doubts, ReadSnapshot};
use apiary_planner::optimizer::Planning;
use apiary_planner::sql::{self, Source, Statement, Write};
use apiary_swarm::running::{Statement as Running, Viewer};
use apiary_table::{AttemptError, Tables, Transaction};
use arrow::datatypes::{Field, Schema, SchemaRef};
use chrono::{DateTime, Utc};
use datafusion::common::TableReference;
use datafusion::execution::SessionState;
use datafusion::sql::parser::Statement as Tree;
use datafusion::sql::sqlparser::dialect::PostgreSqlDialect;
use datafusion::sql::sqlparser::parser::Parser;
use datafusion::sql::sqlparser::tokenizer::Token;
use datafusion_pg_catalog::pg_catalog::PG_CATALOG_TABLES;
use datafusion_pg_catalog::sql::PostgresCompatibilityParser;
use serde::{Deserialize, Serialize};

use self::parameters::Types;
use self::tables::Database;
use crate::engine::Engine;
use crate::optimised::Optimised;
use crate::oversight::oversee;
use crate::query::Query;
use crate::request::{Answer, Sender};
use crate::worker::{Call, Client, Context, Permit, Piece, Session};
use crate::write::transaction::{unless_columns_are_new, views};

/// Marks a statement as being about Postgres itself.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct Inspection {
    /// The connection's, for `current_setting`.
    pub settings: BTreeMap<String, String>,
    /// The connection's too, for `pg_backend_pid`.
    pid: i32,
    /// The rows of `pg_stat_activity`, if it is read.
    running: Vec<Running>,
}

impl Inspection {
    /// For a connection with these `settings`, which is known by `pid`.
    pub fn new(settings: BTreeMap<String, String>, pid: i32) -> Inspection {
        Inspection { settings, pid, running: Vec::new() }
    }
}

/// The tables as they were read for one message of a client, so that it waits for their ledgers only once.
#[derive(Debug, Default)]
pub struct TablesSeen(parking_lot::Mutex<ReadSnapshot>);

/// Answers one connection.
#[derive(Debug, Clone)]
pub struct Inspector {
    engine: Engine,
    tables: Tables,
    user: User,
    /// Set while a query is run, and not merely described.
    viewer: Option<Viewer>,
    /// The connection's.
    pub time_zone: TimeZone,
    /// The id that its writes have.
    pub query_id: Option<String>,
    transaction: Option<Transaction>,
    start_time: Option<DateTime<Utc>>,
}

impl Inspector {
    /// It costs nothing until it is asked.
    pub fn new(engine: Engine, tables: Tables) -> Inspector {
        Inspector {
            engine,
            tables,
            user: User::default(),
            viewer: None,
            time_zone: TimeZone::default(),
            query_id: None,
            transaction: None,
            start_time: None,
        }
    }

    /// This inspector, with its questions taking their turns as `user`'s.
    pub fn asked_by(self, user: User) -> Inspector {
        Inspector { user, ..self }
    }

    /// From now on it describes the tables as `transaction` sees them, and `now()` is its `start_time`.
    pub fn look_within(
        &mut self,
        transaction: Option<Transaction>,
        start_time: Option<DateTime<Utc>>,
    ) {
        (self.transaction, self.start_time) = (transaction, start_time);
    }

    /// Fails if one of `statements` cannot be parsed. Each comes with whether it is an [`Inspection`].
    pub async fn check_syntax(&mut self, statements: Vec<(String, bool)>) -> Result<()> {
        let all = String::from_iter(statements.iter().map(|(sql, _)| sql.as_str()));
        let attempt = |permit: Permit| {
            let check = CheckSyntax(statements.clone());
            async move { permit.call(check).await }
        };
        self.client().serve_through_deaths(&all, attempt).await
    }

    /// Whether a query of these `tokens` is an [`Inspection`].
    pub fn is_needed_by(tokens: &[&Token]) -> bool {
        tokens.iter().enumerate().any(|(index, token)| {
            let Token::Word(word) = token else { return false };
            let name = word.value.to_lowercase();
            let is_call = matches!(tokens.get(index + 1), Some(Token::LParen));
            let is_view = matches!(tokens[index..], [_, Token::Period, Token::Word(table), ..]
                if spellings::is_standard_view(&name, &table.value));
            name == PG_CATALOG
                || is_view
                || name == activity::TABLE
                || (name == "regclass" && tokens[..index].ends_with(&[&Token::DoubleColon]))
                || PG_CATALOG_TABLES.contains(&&*name)
                || (word.quote_style.is_none() && functions::is_only_here(&name, is_call))
        })
    }

    /// Whether `sql`, which has been refused as an inspection with `error`, is for the engine after all. That has
    /// an `information_schema` of its own, which can be read beside a table.
    pub fn leaves_to_engine(sql: &str, error: &Error) -> bool {
        *error == reads_a_table() && sql.to_lowercase().contains("information_schema")
    }

    /// Whether `sql`, which has been answered as an inspection, takes the one advisory lock that is not refused.
    pub fn takes_lock_of_telegraf(sql: &str) -> bool {
        sql.contains(functions::LOCK_FUNCTION)
            && sql.contains(&functions::LOCK_OF_TELEGRAF.to_string())
    }

    /// Runs a query about Postgres itself.
    pub async fn ask(
        &mut self,
        sql: String,
        mut inspection: Inspection,
        sender: &Sender,
    ) -> Result<Answer> {
        let (register, client) = (&self.engine.register, self.client());
        if sql.to_lowercase().contains(activity::TABLE) {
            inspection.running = register.seen_by(&sender.viewer).await?;
        }
        let this = Inspector { viewer: Some(sender.viewer.clone()), ..self.clone() };
        let attempt = |permit: Permit| {
            let (this, sql, inspection) = (&this, &sql, Some(inspection.clone()));
            async move {
                let inspect = Inspect(
                    this.prepare(sql, inspection, Aspect::Columns, &TablesSeen::default(), &permit)
                        .await?
                        .0,
                );
                let (Columns(schema), first) = permit.call(inspect).await?;
                let stream = first.into_rows(permit.client().clone());
                Ok(Answer { versions: BTreeMap::new(), schema, stream })
            }
        };
        let attendance = self.engine.controls().attend_to(sender, (&sql, None), &client);
        let attempts = Box::pin(client.serve_through_deaths(&sql, attempt));
        let answer = oversee(Some(attendance), attempts).await?;
        Box::pin(activity::carry_out(answer, register, (&sender.viewer, sender.pid))).await
    }

    /// The columns that a query would answer with. It is not run.
    pub async fn columns(
        &mut self,
        sql: String,
        about: Option<Inspection>,
        seen: &TablesSeen,
    ) -> Result<SchemaRef> {
        self.describe(&sql, about, Aspect::Columns, seen).await
    }

    /// The type of each placeholder, such as `$1`, whose context says what it must be.
    pub async fn parameters(
        &mut self,
        sql: String,
        about: Option<Inspection>,
        seen: &TablesSeen,
    ) -> Result<Types> {
        let described = self.describe(&sql, about, Aspect::Parameters, seen).await?;
        Ok(described
            .fields()
            .iter()
            .map(|it| (it.name().clone(), it.data_type().clone()))
            .collect())
    }

    fn client(&self) -> Client {
        let client = Client::new(self.engine.worker.clone(), Account::of(self.user.clone()));
        client.set_now(self.start_time);
        client
    }

    /// A write that has been committed under its id need no longer fit its table, and must still get its reply.
    async fn describe(
        &self,
        sql: &str,
        about: Option<Inspection>,
        aspect: Aspect,
        seen: &TablesSeen,
    ) -> Result<SchemaRef> {
        let described = self.describe_now(sql, about.clone(), aspect, seen).await;
        if let (Err(error), Some(id), None) = (&described, &self.query_id, &about)
            && error.is_refusal()
            && let transaction @ Some(_) = Box::pin(self.tables.as_committed_under(id)).await?
        {
            let then = Inspector { transaction, ..self.clone() };
            let before =
                Box::pin(then.describe_now(sql, None, aspect, &TablesSeen::default())).await;
            return if before.as_ref().is_err_and(Error::is_refusal) { described } else { before };
        }
        described
    }

    async fn describe_now(
        &self,
        sql: &str,
        about: Option<Inspection>,
        aspect: Aspect,
        seen: &TablesSeen,
    ) -> Result<SchemaRef> {
        let attempt = |permit: Permit| {
            let about = about.clone();
            let described = async move {
                let (question, _pins) = match self.prepare(sql, about, aspect, seen, &permit).await
                {
                    Err(error) if Inspector::leaves_to_engine(sql, &error) => {
                        self.prepare(sql, None, aspect, seen, &permit).await?
                    }
                    prepared => prepared?,
                };
                Ok(activity::with_outcomes(&permit.call(Describe { question, aspect }).await?.0))
            };
            async { unless_columns_are_new(self.transaction.as_ref(), described.await).await }
        };
        self.client().serve_through_deaths(sql, attempt).await
    }

    /// `source`, seeing the columns of the tables that the transaction has written.
    async fn in_transaction(&self, mut source: Source) -> Result<Source> {
        if let Some(transaction) = &self.transaction {
            source.needs.held = views(transaction, &source.needs, |_| false).await?;
            source.needs.transaction = Some(transaction.clone());
        }
        Ok(source)
    }

    /// Has the worker parse `sql`, and gives it the tables that it names.
    async fn prepare(
        &self,
        sql: &str,
        inspection: Option<Inspection>,
        aspect: Aspect,
        seen: &TablesSeen,
        permit: &Permit,
    ) -> Result<(Question, Catalog)> {
        let in_utc = sql::with_past_in_utc(sql, &self.time_zone);
        let sql = in_utc.as_deref().unwrap_or(sql);
        let (mut is_update, mut clauses) = (false, Vec::new());
        let (source, about) = match inspection {
            Some(inspection) => (permit.call(ParseInspection(sql.into())).await?, Some(inspection)),
            None => match permit.parse(sql).await? {
                Statement::Write(Write::Insert { source, on_conflict, .. }) => {
                    clauses.extend(on_conflict.and_then(|it| Some((it.update?.tree, true))));
                    (source, None)
                }
                Statement::ExplainWrite(write) => {
                    let sql = match aspect {
                        Aspect::Columns => crate::write::EXPLAIN_COLUMNS,
                        Aspect::Parameters => &write,
                    };
                    return Box::pin(self.prepare(sql, None, aspect, seen, permit)).await;
                }
                Statement::Write(Write::Update { source, .. }) => {
                    is_update = true;
                    (source, None)
                }
                Statement::Query(source)
                | Statement::Write(
                    Write::Delete { source, .. } | Write::CreateAs(sql::CreateAs { source, .. }),
                ) => (source, None),
                _ => return Err(Error::unsupported("this statement can have no parameters")),
            },
        };
        let mut source = self.in_transaction(source).await?;
        source.needs.running = self.viewer.clone().map(|it| (self.engine.register.clone(), it));
        let earlier = std::mem::take(&mut *seen.0.lock());
        // Reading the ledgers as a query does also starts to fetch the files that it will need.
        let (tables, needs, doubts) = (&self.tables, &source.needs, Doubts::default());
        let likely = Catalog::pin(tables, needs, &earlier, Some(&doubts)).await;
        let catalog = match doubts.settle().await {
            Ok(()) => likely?,
            Err(_) => Box::pin(Catalog::pin(tables, needs, &earlier, None)).await?,
        };
        *seen.0.lock() = catalog.read_snapshot(None);
        permit.write_out_views(sql, &source, &catalog).await?;
        // A zone changes the type of no parameter, and its conversions would hide what each meets.
        let zone = matches!(aspect, Aspect::Columns).then(|| self.time_zone.clone());
        let session = Session::with(&catalog, zone.unwrap_or_default(), permit.client()).await?;
        let parts = match (aspect, source.returning) {
            (Aspect::Columns, returning) => vec![(returning.unwrap_or(source.tree), false)],
            (Aspect::Parameters, returning) => {
                clauses.extend(returning.map(|it| (it, false)));
                [(source.tree, is_update)].into_iter().chain(clauses).collect()
            }
        };
        Ok((Question { session, parts, about }, catalog))
    }
}

#[derive(Serialize, Deserialize)]
pub(crate) struct CheckSyntax(Vec<(String, bool)>);

impl Call for CheckSyntax {
    type Reply = ();

    async fn run(self, cx: Context) -> Result<()> {
        let check = |(sql, is_inspection): (String, bool)| match is_inspection {
            true => parse_inspection(&sql).map(drop),
            false => sql::parse(&sql).map(drop),
        };
        cx.run(async move { self.0.into_iter().try_for_each(check) }).await
    }
}

/// Parses a query about Postgres itself.
#[derive(Serialize, Deserialize)]
pub(crate) struct ParseInspection(String);

impl Call for ParseInspection {
    type Reply = Source;

    async fn run(self, cx: Context) -> Result<Source> {
        let names_a_table = functions::may_look_up_a_table(&self.0);
        let mut source = cx.run(async move { parse_inspection(&self.0) }).await?;
        source.needs.information_schema |= names_a_table;
        if !source.needs.tables.is_empty() || !source.needs.past.is_empty() {
            return Err(reads_a_table());
        }
        Ok(source)
    }
}

fn reads_a_table() -> Error {
    Error::unsupported("a query cannot both read a table and use pg_catalog or its functions")
}

/// A statement that has been parsed, and what it is to be planned with.
#[derive(Serialize, Deserialize)]
struct Question {
    session: Session,
    /// Its `ON CONFLICT` and its `RETURNING` are planned apart. Each part comes with whether it stands for an `UPDATE`.
    parts: Vec<(Held<Tree>, bool)>,
    /// Set if it is about Postgres itself.
    about: Option<Inspection>,
}

impl Question {
    async fn open(mut self, cx: &Context) -> Result<(SessionState, Vec<(Tree, bool)>)> {
        let parts = self.parts.into_iter().map(|(tree, is_update)| Ok((tree.take()?, is_update)));
        let parts = parts.collect::<Result<_>>()?;
        let Some(inspection) = self.about else {
            return Ok((self.session.open(cx)?, parts));
        };
        let (listed, state) = (self.session.tables.take_listed()?, self.session.open(cx)?);
        let public = state.schema_for_ref(TableReference::bare(""))?;
        let open = async move {
            let database = Database::new(listed, inspection);
            for relation in &database.relations {
                public.register_table(relation.name().to_owned(), relation.table.clone())?;
            }
            Ok(library::with_pg_catalog(state, Arc::new(database))?)
        };
        Ok((cx.run(open).await?, parts))
    }
}

/// Runs a query about Postgres itself.
#[derive(Serialize, Deserialize)]
pub(crate) struct Inspect(Question);

impl Call for Inspect {
    type Reply = (Columns, Piece);

    async fn run(self, cx: Context) -> Result<Self::Reply> {
        let ((state, mut parts), resources) = (self.0.open(&cx).await?, cx.resources());
        let (tree, _) = parts.remove(0);
        let env = resources.bucket.env().clone();
        let planning = Planning { state, env, packs: None, facts: Arc::default(), keeper: None };
        let packs = Arc::clone(&resources.packs);
        let plan = async move {
            let optimised = Optimised::of(&planning.state, tree).await?;
            Query::plan(planning, optimised, packs).await
        };
        let query = Arc::new(cx.run(plan).await?);
        let rows = query.start(&resources.runner, cx.take_permit()?).await?;
        Ok((Columns(Arc::clone(&query.schema)), Piece::first(rows, &cx).await?))
    }
}

/// Plans a statement without running it.
#[derive(Serialize, Deserialize)]
pub(crate) struct Describe {
    question: Question,
    aspect: Aspect,
}

#[derive(Clone, Copy, Serialize, Deserialize)]
enum Aspect {
    Columns,
    /// Each is given as a column with the placeholder's name.
    Parameters,
}

impl Call for Describe {
    type Reply = Columns;

    async fn run(self, cx: Context) -> Result<Columns> {
        let (state, mut parts) = self.question.open(&cx).await?;
        let describe = async move {
            Ok(Columns(match self.aspect {
                Aspect::Columns => {
                    let (plan, meanings) = plan_with_meanings(&state, parts.remove(0).0).await?;
                    sql::check_expansion(&plan)?;
                    let options = state.config_options();
                    let plan = state.analyzer().execute_and_check(plan, options, |_, _| {})?;
                    with_zones(Arc::clone(plan.schema().inner()), &meanings, &TimeZone::of(options))
                }
                Aspect::Parameters => {
                    let types = parameters::types(&state, parts).await?.into_iter();
                    let fields = types.map(|(name, data_type)| Field::new(name, data_type, true));
                    Arc::new(Schema::new(Vec::from_iter(fields)))
                }
            }))
        };
        cx.run(describe).await
    }
}

fn parse_inspection(sql: &str) -> Result<Source> {
    sql::parse_postgres_query(sql, |sql| {
        let library = PostgresCompatibilityParser::new();
        let mut statements = library.parse(sql)?;
        // Our spellings come before the library's rules, unless it knows the text and has replaced it.
        if let Ok([mut written]) =
            <[_; 1]>::try_from(Parser::parse_sql(&PostgreSqlDialect {}, sql).unwrap_or_default())
            && statements == [library.rewrite(written.clone())]
        {
            spellings::respell(&mut written);
            statements = vec![library.rewrite(written)];
        }
        statements.iter_mut().for_each(activity::defer_cancels);
        statements.iter_mut().for_each(|statement| absences::cut_out(statement, sql));
        Ok(statements)
    })
}
