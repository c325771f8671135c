//! What a Postgres client asks about a database, as against what it asks of it: the tables of
//! `pg_catalog`, and the types that a statement would take and give.
//!
//! `pg_catalog` comes from datafusion-pg-catalog, which bends Postgres's SQL until DataFusion takes
//! it, and answers NULL for a subquery that will not bend. That will do for psql's `\d`, but never
//! for anybody's readings. So such a question has a session of its own, in which tables have
//! columns and no rows, and nothing of that library is near any other statement.

mod absences;
mod functions;
mod oids;
mod parameters;

use std::collections::BTreeMap;
use std::sync::{Arc, OnceLock};

use apiary_table::{Snapshot, Tables, Transaction};
use arrow::datatypes::SchemaRef;
use datafusion::catalog::{
    CatalogProvider, CatalogProviderList, MemoryCatalogProvider, MemoryCatalogProviderList,
    MemorySchemaProvider, SchemaProvider,
};
use datafusion::common::TableReference;
use datafusion::datasource::empty::EmptyTable;
use datafusion::execution::SessionState;
use datafusion::logical_expr::LogicalPlan;
use datafusion::prelude::SessionContext;
use datafusion::sql::parser::Statement as Tree;
use datafusion::sql::sqlparser::tokenizer::Token;
use datafusion_pg_catalog::pg_catalog::context::EmptyContextProvider;
use datafusion_pg_catalog::pg_catalog::{
    PG_CATALOG_TABLES, PgCatalogSchemaProvider, PgCatalogStaticTables,
};
use datafusion_pg_catalog::setup_pg_catalog;
use datafusion_pg_catalog::sql::PostgresCompatibilityParser;

use self::parameters::Types;
use crate::catalog::{self, Basis, Catalog};
use crate::dialect::session::{CATALOG, PG_CATALOG, SCHEMA};
use crate::dialect::time_zone::TimeZone;
use crate::dialect::workarounds::statement_to_plan;
use crate::engine::Engine;
use crate::error::{Error, Result};
use crate::optimizer::Planning;
use crate::query::Query;
use crate::request::Answer;
use crate::runtime::{Account, Class, Permit, User};
use crate::sql::{self, Source, Statement, Write};
use crate::write::transaction::views;

/// About a megabyte, which a node that is never asked does not pay. A `LazyLock` would be poisoned for good
/// if the first query to ask were refused that memory.
fn built_in() -> Arc<PgCatalogStaticTables> {
    static TABLES: OnceLock<Arc<PgCatalogStaticTables>> = OnceLock::new();
    let read = || Arc::new(PgCatalogStaticTables::try_new().expect("they are in the program"));
    Arc::clone(TABLES.get_or_init(read))
}

/// Marks a statement as being about Postgres itself.
#[derive(Debug, Clone)]
pub struct Inspection {
    /// The connection's, for `current_setting`.
    pub settings: BTreeMap<&'static str, String>,
}

/// Answers one connection, to which a schema keeps its oid from one statement to the next.
#[derive(Debug)]
pub struct Inspector {
    engine: Engine,
    tables: Tables,
    user: User,
    transaction: Option<Transaction>,
    /// What `pg_catalog` describes.
    described: Arc<dyn CatalogProviderList>,
    pg_catalog: OnceLock<Arc<dyn SchemaProvider>>,
}

impl Inspector {
    /// It costs nothing until it is asked.
    pub fn new(engine: Engine, tables: Tables) -> Inspector {
        let described = Arc::new(MemoryCatalogProviderList::new());
        Inspector {
            engine,
            tables,
            user: User::default(),
            transaction: None,
            described,
            pg_catalog: OnceLock::new(),
        }
    }

    /// This inspector, with its questions taking their turns as `user`'s.
    pub fn asked_by(self, user: User) -> Inspector {
        Inspector { user, ..self }
    }

    /// From now on it describes the tables as `transaction` sees them.
    pub fn look_within(&mut self, transaction: Option<Transaction>) {
        self.transaction = transaction;
    }

    /// Fails if one of `statements` cannot be parsed. Each comes with whether it is an [`Inspection`].
    pub async fn check_syntax(&mut self, statements: Vec<(String, bool)>) -> Result<()> {
        let all = String::from_iter(statements.iter().map(|(sql, _)| sql.as_str()));
        let attempt = |permit: Permit| {
            let statements = statements.clone();
            let check = |(sql, is_inspection): (String, bool)| match is_inspection {
                true => parse_inspection(&sql).map(drop),
                false => sql::parse(&sql).map(drop),
            };
            async move { permit.run(async move { statements.into_iter().try_for_each(check) }).await }
        };
        let account = Account::of(self.user.clone());
        self.engine.resources().runner.serve(Class::Light, &account, &all, attempt).await
    }

    /// Whether a query of these `tokens` is an [`Inspection`].
    pub fn is_needed_by(tokens: &[&Token]) -> bool {
        tokens.iter().enumerate().any(|(index, token)| {
            let Token::Word(word) = token else { return false };
            let name = word.value.to_lowercase();
            let is_call = matches!(tokens.get(index + 1), Some(Token::LParen));
            name == PG_CATALOG
                || PG_CATALOG_TABLES.contains(&&*name)
                || (word.quote_style.is_none() && functions::is_only_here(&name, is_call))
        })
    }

    /// Runs a query about Postgres itself.
    pub async fn ask(&mut self, sql: String, inspection: Inspection) -> Result<Answer> {
        let attempt = |permit| self.try_to_answer(sql.clone(), inspection.clone(), permit);
        let account = Account::of(self.user.clone());
        self.engine.resources().runner.serve(Class::Light, &account, &sql, attempt).await
    }

    async fn try_to_answer(
        &self,
        sql: String,
        inspection: Inspection,
        permit: Permit,
    ) -> Result<Answer> {
        let (state, tree) = self.inspect(sql, inspection, &permit).await?;
        let planning = Planning {
            state,
            env: self.engine.resources().bucket.env().clone(),
            packs: None,
            facts: Arc::default(),
            keeper: None,
        };
        let query = Arc::new(permit.run(Query::plan(planning, tree)).await?);
        let stream = query.start(&self.engine.resources().runner, permit).await?;
        Ok(Answer { versions: BTreeMap::new(), schema: query.schema.clone(), stream })
    }

    /// The columns that a query would answer with. It is not run.
    pub async fn columns(&mut self, sql: String, about: Option<Inspection>) -> Result<SchemaRef> {
        self.look_at(sql, about, |state, plan, _| {
            let options = state.config_options();
            let plan = state.analyzer().execute_and_check(plan, options, |_, _| {})?;
            Ok(Arc::clone(plan.schema().inner()))
        })
        .await
    }

    /// The type of each placeholder, such as `$1`, whose context says what it must be.
    pub async fn parameters(&mut self, sql: String, about: Option<Inspection>) -> Result<Types> {
        self.look_at(sql, about, |_, plan, known| parameters::types(&plan, known)).await
    }

    async fn look_at<T: Send + 'static>(
        &self,
        sql: String,
        inspection: Option<Inspection>,
        look: fn(&SessionState, LogicalPlan, Types) -> Result<T>,
    ) -> Result<T> {
        let attempt = |permit| self.try_to_look(sql.clone(), inspection.clone(), look, permit);
        let account = Account::of(self.user.clone());
        self.engine.resources().runner.serve(Class::Light, &account, &sql, attempt).await
    }

    async fn try_to_look<T: Send + 'static>(
        &self,
        sql: String,
        inspection: Option<Inspection>,
        look: fn(&SessionState, LogicalPlan, Types) -> Result<T>,
        permit: Permit,
    ) -> Result<T> {
        let (state, mut tree) = match inspection {
            Some(inspection) => self.inspect(sql, inspection, &permit).await?,
            None => {
                let (Statement::Query(source)
                | Statement::Write(
                    Write::Insert { source, .. }
                    | Write::Delete { source, .. }
                    | Write::Update { source, .. },
                )) = permit.run(async move { sql::parse(&sql) }).await?
                else {
                    return Err(Error::unsupported("this statement can have no parameters"));
                };
                let (state, source) =
                    (self.engine.session(&permit), self.in_transaction(source).await?);
                Catalog::pin(&self.tables, &source.needs, &Basis::default(), None)
                    .await?
                    .register(&state)?;
                (state, source.tree)
            }
        };
        let plan = async move {
            let known = parameters::prepare(&state, &mut tree);
            let plan = statement_to_plan(&state, tree).await?;
            sql::check_expansion(&plan)?;
            look(&state, plan, known)
        };
        permit.run(plan).await
    }

    /// A query about Postgres itself, and the session in which to plan it.
    async fn inspect(
        &self,
        sql: String,
        inspection: Inspection,
        permit: &Permit,
    ) -> Result<(SessionState, Tree)> {
        let source = permit.run(async move { parse_inspection(&sql) }).await?;
        let Source { tree, needs } = self.in_transaction(source).await?;
        if !needs.tables.is_empty() || !needs.past.is_empty() {
            return Err(Error::unsupported(
                "a query cannot both read a table and use pg_catalog or its functions",
            ));
        }
        let mut state = self.engine.session(permit);
        let zone = inspection.settings.get("TimeZone").and_then(|it| TimeZone::parse(it));
        zone.unwrap_or_default().apply_to(state.config_mut().options_mut());
        let public = state.schema_for_ref(TableReference::bare(""))?;
        if needs.information_schema {
            let columns =
                |it: Snapshot| (it.name().to_string(), Arc::clone(&it.definition().schema));
            for (name, columns) in catalog::list(&self.tables, &needs, columns).await? {
                public.register_table(name, Arc::new(EmptyTable::new(columns)))?;
            }
        }
        let pg_catalog = self.pg_catalog_of(public)?;
        let state = permit.run(async move { with_pg_catalog(state, pg_catalog, inspection) });
        Ok((state.await?, tree))
    }

    /// `source`, seeing the columns of the tables that the transaction has written.
    async fn in_transaction(&self, mut source: Source) -> Result<Source> {
        if let Some(transaction) = &self.transaction {
            source.needs.held = views(transaction, &source.needs, |_| false).await?;
        }
        Ok(source)
    }

    /// `pg_catalog`, from now on describing `public`.
    fn pg_catalog_of(&self, public: Arc<dyn SchemaProvider>) -> Result<Arc<dyn SchemaProvider>> {
        // Not the session's own catalog, which would hold `pg_catalog` as that holds it, for ever.
        let described = MemoryCatalogProvider::new();
        described.register_schema(SCHEMA, public)?;
        described.register_schema(PG_CATALOG, Arc::new(MemorySchemaProvider::new()))?;
        self.described.register_catalog(CATALOG.to_owned(), Arc::new(described));
        if let Some(pg_catalog) = self.pg_catalog.get() {
            return Ok(Arc::clone(pg_catalog));
        }
        let (described, built_in) = (Arc::clone(&self.described), built_in());
        let new = PgCatalogSchemaProvider::try_new(described, built_in, EmptyContextProvider)?;
        Ok(Arc::clone(self.pg_catalog.get_or_init(|| Arc::new(oids::OidsByName(Arc::new(new))))))
    }
}

fn parse_inspection(sql: &str) -> Result<Source> {
    sql::parse_postgres_query(sql, |sql| {
        let mut statements = PostgresCompatibilityParser::new().parse(sql)?;
        statements.iter_mut().for_each(|statement| absences::cut_out(statement, sql));
        Ok(statements)
    })
}

fn with_pg_catalog(
    state: SessionState,
    pg_catalog: Arc<dyn SchemaProvider>,
    inspection: Inspection,
) -> Result<SessionState> {
    let start = state.execution_props().clone();
    let context = SessionContext::new_with_state(state);
    // This is the only way to the library's functions. The tables that come with them are replaced.
    setup_pg_catalog(&context, CATALOG, EmptyContextProvider).map_err(|error| *error)?;
    let catalog = context.catalog(CATALOG).expect("every session has it");
    catalog.register_schema(PG_CATALOG, pg_catalog)?;
    functions::register(&context, inspection);
    let mut state = context.state();
    *state.execution_props_mut() = start;
    Ok(state)
}
