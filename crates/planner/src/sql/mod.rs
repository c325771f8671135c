//! From text to a statement that Apiary is willing to run.
//!
//! What is allowed is listed here, and everything else is refused by name. That list is also the
//! sandbox: the statements through which DataFusion reaches files, URLs and its own settings
//! (`COPY`, `CREATE EXTERNAL TABLE`, `SET`) never get as far as its planner.

mod alter;
mod changed_rows;
mod clauses;
mod create;
mod create_as;
mod delete;
mod limits;
mod materialized;
mod on_conflict;
mod past;
pub mod primary_key;
mod restore;
mod returning;
pub mod scope;
mod survey;
pub mod system;
mod tokens;
mod trial_parse;
mod update;
mod views;

use std::collections::{BTreeMap, BTreeSet};

use apiary_swarm::running::{Register, Viewer};
use apiary_table::{AsOf, IfAbsent, Snapshot, TableKind, TableName, Transaction};
use datafusion::sql::parser::{DFParserBuilder, Statement as Tree};
use datafusion::sql::sqlparser::ast::{self, ObjectType, TableObject};
use datafusion::sql::sqlparser::dialect::PostgreSqlDialect;
use datafusion::sql::sqlparser::keywords::Keyword;
use datafusion::sql::sqlparser::tokenizer::{Location, Token, TokenWithSpan};

pub use self::alter::{AlterTable, TableChanges};
pub use self::create::{Columns, CreateTable};
pub use self::create_as::{CreateAs, Created, IfExists, header_of_create_as, origin_of_webhook};
pub use self::materialized::{FIGURES_SUFFIX, Split};
pub use self::on_conflict::{OnConflict, Target};
pub use self::past::{Past, with_past_in_utc};
use self::survey::{Named, resolve};
pub use self::tokens::tokenize;
use self::tokens::tokens_within_limits;
pub(crate) use self::views::MOST_NESTED_VIEWS;
pub use self::views::{Views, views_among};
pub use apiary_dialect::limits::expansion::check_expansion;
use apiary_dialect::limits::parsing;
use apiary_dialect::time_series::as_of;
use apiary_dialect::workarounds::{Grammar, respell, respell_tokens};
use apiary_exec::error::{Error, Result};
use apiary_exec::wire::Held;

use self::system::SystemTable;
use crate::sql::scope::Scope;

/// DataFusion's own `SHOW TABLES` also lists the views of `information_schema`.
const SHOW_TABLES: &str =
    "SELECT * FROM information_schema.tables WHERE table_schema = 'public' ORDER BY table_name";

#[derive(serde::Serialize, serde::Deserialize)]
pub enum Statement {
    /// Anything that only reads.
    Query(Source),
    Write(Write),
    /// `EXPLAIN` of this text, which may rewrite files.
    ExplainWrite(String),
}

/// A statement that changes one table.
#[derive(serde::Serialize, serde::Deserialize)]
pub enum Write {
    Insert {
        table: TableName,
        source: Source,
        on_conflict: Option<OnConflict>,
    },
    /// Its source is a query of the rows that are to go.
    Delete {
        table: TableName,
        source: Source,
    },
    /// Its source is the [`INSERT`](update) of the new values.
    Update {
        table: TableName,
        source: Source,
    },
    CreateTable(CreateTable),
    CreateAs(CreateAs),
    AlterTable(AlterTable),
    Restore {
        table: TableName,
        as_of: AsOf,
    },
    /// Of a view or an alert.
    DropView {
        table: TableName,
        kind: TableKind,
        if_exists: bool,
    },
    DropTable {
        table: TableName,
        if_exists: bool,
    },
}

impl Statement {
    /// What DataFusion plans for it, unless it only defines a table.
    pub fn source_mut(&mut self) -> Option<&mut Source> {
        match self {
            Statement::Query(source)
            | Statement::Write(
                Write::Insert { source, .. }
                | Write::Delete { source, .. }
                | Write::Update { source, .. }
                | Write::CreateAs(CreateAs { source, .. }),
            ) => Some(source),
            Statement::Write(_) | Statement::ExplainWrite(_) => None,
        }
    }

    /// The least that its sender must have.
    pub fn scope(&self) -> Scope {
        match self {
            Statement::Query(_) | Statement::ExplainWrite(_) => Scope::Read,
            Statement::Write(Write::Insert { .. }) => Scope::Write,
            Statement::Write(_) => Scope::Admin,
        }
    }
}

impl Write {
    pub fn table(&self) -> &TableName {
        match self {
            Write::Insert { table, .. }
            | Write::Delete { table, .. }
            | Write::Update { table, .. }
            | Write::CreateTable(CreateTable { table, .. })
            | Write::AlterTable(AlterTable { table, .. })
            | Write::CreateAs(CreateAs { table, .. })
            | Write::Restore { table, .. }
            | Write::DropView { table, .. }
            | Write::DropTable { table, .. } => table,
        }
    }

    pub fn if_absent(&self) -> IfAbsent {
        match self {
            Write::CreateTable(_) | Write::CreateAs(_) => IfAbsent::Create,
            Write::AlterTable(AlterTable { if_exists: true, .. })
            | Write::DropView { if_exists: true, .. }
            | Write::DropTable { if_exists: true, .. } => IfAbsent::Skip,
            _ => IfAbsent::Refuse,
        }
    }
}

/// A statement for DataFusion to plan, and what must be known of the tables before it can.
#[derive(serde::Serialize, serde::Deserialize)]
pub struct Source {
    pub tree: Held<Tree>,
    pub needs: Needs,
    /// Whether it stands for the `DO UPDATE` of its statement.
    pub is_of_conflict: bool,
    /// The query that stands for the `RETURNING` of its statement.
    pub returning: Option<Held<Tree>>,
}

impl Source {
    fn new(tree: Tree, needs: Needs) -> Source {
        Source { tree: Held::new(tree), needs, is_of_conflict: false, returning: None }
    }
}

/// A place in the text of a statement.
#[derive(Debug, Clone, Copy, serde::Serialize, serde::Deserialize)]
pub struct Place(#[serde(with = "LineAndColumn")] pub Location);

#[derive(serde::Serialize, serde::Deserialize)]
#[serde(remote = "Location")]
struct LineAndColumn {
    line: u64,
    column: u64,
}

#[derive(Debug, Default, serde::Serialize, serde::Deserialize)]
pub struct Needs {
    /// The tables to pin, and where each is first named.
    pub tables: BTreeMap<TableName, Place>,
    /// Earlier versions and histories, by the name under which the planner will ask for them.
    pub past: BTreeMap<String, (Past, Place)>,
    /// Whether the definitions of all tables are needed too.
    pub information_schema: bool,
    pub system: BTreeSet<SystemTable>,
    /// The one of `tables` that is only inserted into, so that none of its rows is read.
    pub unread: Option<TableName>,
    /// The tables that the statement's transaction has written, as it sees them. `None` is one that it has dropped.
    #[serde(skip)]
    pub held: BTreeMap<TableName, Option<Snapshot>>,
    /// That transaction, for the tables that turn out to be read through views.
    #[serde(skip)]
    pub transaction: Option<Transaction>,
    /// Where `system.queries` has its rows from, and for whom. Without this it has none.
    #[serde(skip)]
    pub running: Option<(Register, Viewer)>,
}

impl Needs {
    /// Whether they are of nothing but the present rows of the tables that are named.
    pub fn is_of_the_present(&self) -> bool {
        self.past.is_empty() && !self.information_schema && self.system.is_empty()
    }
}

/// A table's name, and where it stands in the text.
#[derive(Debug, Clone)]
struct Mention {
    name: TableName,
    at: Location,
}

impl Mention {
    /// For statements that can name only a real table.
    fn of(name: &ast::ObjectName) -> Result<Mention> {
        match resolve(name)? {
            Named::Table(mention) => Ok(mention),
            Named::Past { at, .. } => Err(Error::invalid("a table's past is read-only").at(at)),
            Named::Figures(view) => {
                Err(Error::invalid("the figures of a view are read-only").at(view.at))
            }
            Named::System(_) => Err(Error::invalid("the schema system is read-only")),
            Named::InformationSchema => Err(Error::invalid("information_schema is read-only")),
        }
    }
}

/// Recurses as deep as `sql` is nested, so call it on a query thread.
pub fn parse(sql: &str) -> Result<Statement> {
    parse_with(sql, &Views::new())
}

/// As [`parse`], once it is known which of the names in `sql` are of `views`.
pub fn parse_with(sql: &str, views: &Views) -> Result<Statement> {
    let tokens = tokens_within_limits(&Grammar, sql)?;
    let first_words = first_words(&tokens);
    if let Some(query) = past::describe_history(&tokens).or(create_as::as_alter_table(sql, &tokens))
    {
        return parse(&query);
    }

    if let [first, rest @ ..] = &tokens[..]
        && create_as::is_word(&first.token, "explain")
        && let Some("update" | "delete" | "truncate" | "alter") =
            verb_of_write(&Vec::from_iter(rest.iter().map(|it| &it.token)))
    {
        // Blanks take the word's place, so that errors point to the right one.
        let end = create_as::offset(sql, first.span.end);
        let blanks = sql[..end].chars().map(|it| if it == '\n' { it } else { ' ' });
        return Ok(Statement::ExplainWrite(String::from_iter(blanks) + &sql[end..]));
    }

    if let Some(write) = create_as::parse(sql, &tokens, views)?.or(restore::parse(&tokens)?) {
        return Ok(Statement::Write(write));
    }

    let (mut tree, places) = read(sql, &tokens)?;
    move_with_into_insert(&mut tree)?;
    let returning = returning::take(&mut tree, views)?.map(Held::new);
    delete::read_truncate(&mut tree)?;
    let is_update = update::read_as_insert(&mut tree)?;
    past::check_folded(&tree, places)?;
    views::write_out(&mut tree, views)?;
    show_view_as_table(&mut tree);
    let on_conflict = on_conflict::read(&tree)?;
    let deleted = delete::read_as_query(&mut tree)?;
    let mut needs = survey::survey(&mut tree)?;
    on_conflict::remove(&mut tree);
    respell(&mut tree)?;
    if let Some(table) = deleted {
        let source = Source { returning, ..Source::new(tree, needs) };
        return Ok(Statement::Write(Write::Delete { table, source }));
    }
    if is_query(&tree) {
        return Ok(Statement::Query(Source::new(tree, needs)));
    }
    let refusal = || Error::unsupported(format!("{first_words} is not supported"));
    let Tree::Statement(statement) = &tree else { return Err(refusal()) };
    let described = match &**statement {
        ast::Statement::Insert(insert) => {
            let TableObject::TableName(table) = &insert.table else { return Err(refusal()) };
            let table = Mention::of(table)?;
            needs.unread = Some(table.name.clone()).filter(|it| !needs.tables.contains_key(it));
            needs.add(Named::Table(table.clone()));
            let (table, source) = (table.name, Source { returning, ..Source::new(tree, needs) });
            return Ok(Statement::Write(match is_update {
                true => Write::Update { table, source },
                false => Write::Insert { table, source, on_conflict },
            }));
        }
        ast::Statement::AlterTable(alter) => {
            return AlterTable::check(alter).map(Write::AlterTable).map(Statement::Write);
        }
        ast::Statement::CreateTable(create) => {
            return CreateTable::check(create).map(Write::CreateTable).map(Statement::Write);
        }
        ast::Statement::Drop {
            object_type: ObjectType::Table,
            if_exists,
            names,
            purge: false,
            temporary: false,
            ..
        } => {
            let [name] = &names[..] else {
                return Err(Error::unsupported("DROP TABLE takes one table at a time"));
            };
            let table = Mention::of(name)?.name;
            return Ok(Statement::Write(Write::DropTable { table, if_exists: *if_exists }));
        }
        ast::Statement::ShowTables { .. } if statement.to_string() == "SHOW TABLES" => {
            return parse(SHOW_TABLES);
        }
        ast::Statement::ShowTables { .. } => {
            return Err(Error::unsupported(
                "SHOW TABLES takes no options; use information_schema.tables",
            ));
        }
        ast::Statement::ShowFunctions { .. } => None,
        ast::Statement::ExplainTable { table_name, .. } => Some(table_name),
        ast::Statement::ShowCreate { obj_type: ast::ShowCreateObject::Table, obj_name } => {
            Some(obj_name)
        }
        ast::Statement::ShowColumns { show_options, .. } => {
            show_options.show_in.as_ref().and_then(|within| within.parent_name.as_ref())
        }
        _ => return Err(refusal()),
    };
    if let Some(name) = described {
        needs.add(resolve(name)?);
    }
    Ok(Statement::Query(Source::new(tree, needs)))
}

/// The tree of `sql`, which has these `tokens`, and the places of its `AS OF` clauses.
fn read(sql: &str, tokens: &[TokenWithSpan]) -> Result<(Tree, BTreeSet<Location>)> {
    let end = tokens.last().map_or(Location::empty(), |last| last.span.end);
    clauses::check_tokens(tokens)?;
    let (folded, places) = past::fold_clauses(tokens);
    let respelled = as_of::syntax::respell(&folded).or((!places.is_empty()).then_some(folded));
    let respelled = respell_tokens(respelled.as_deref().unwrap_or(tokens)).or(respelled);
    let mut input = respelled.unwrap_or_default();
    if input.is_empty() {
        tokenize(sql, &mut input)?;
    }
    Ok((parsing::within_time(tokens.len(), || parse_one(input, end))??, places))
}

/// As [`parse`], and within the same limits, for one query that `parser` reads in Postgres's dialect.
pub fn parse_postgres_query(
    sql: &str,
    parser: impl FnOnce(&str) -> Result<Vec<ast::Statement>>,
) -> Result<Source> {
    trial_parse::check_parsing_ends(&tokens_within_limits(&PostgreSqlDialect {}, sql)?)?;
    let parsed = parser(sql)?;
    let tree = <[_; 1]>::try_from(parsed).map(|[statement]| Tree::Statement(Box::new(statement)));
    match tree {
        Ok(mut tree) if is_query(&tree) => {
            let needs = survey::survey(&mut tree)?;
            respell(&mut tree)?;
            Ok(Source::new(tree, needs))
        }
        _ => Err(Error::unsupported("pg_catalog can only be queried")),
    }
}

/// The first word of a write, in lower case, if `tokens` are of one. They have no white space. A `WITH`
/// in front is passed over.
pub fn verb_of_write(tokens: &[&Token]) -> Option<&'static str> {
    let keyword = |token: &Token| match token {
        Token::Word(word) => word.keyword,
        _ => Keyword::NoKeyword,
    };
    let verb = |token: &Token| match keyword(token) {
        Keyword::INSERT => Some("insert"),
        Keyword::UPDATE => Some("update"),
        Keyword::DELETE => Some("delete"),
        Keyword::TRUNCATE => Some("truncate"),
        Keyword::CREATE => Some("create"),
        Keyword::ALTER => Some("alter"),
        Keyword::DROP => Some("drop"),
        _ if create_as::is_word(token, "restore") => Some("restore"),
        _ => None,
    };
    if keyword(tokens.first()?) != Keyword::WITH {
        return verb(tokens[0]);
    }
    // The statement itself follows the first outermost bracket that has neither a comma nor `AS` after it.
    let mut depth = 0;
    let ends_with = |pair: &&[&Token]| {
        depth += i32::from(*pair[0] == Token::LParen) - i32::from(*pair[0] == Token::RParen);
        (depth, pair[0]) == (0, &Token::RParen)
            && *pair[1] != Token::Comma
            && keyword(pair[1]) != Keyword::AS
    };
    verb(tokens.windows(2).find(ends_with)?[1])
}

/// Makes `INSERT INTO t WITH ...` of `WITH ... INSERT INTO t`, which the parser takes for a query.
fn move_with_into_insert(tree: &mut Tree) -> Result<()> {
    if let Tree::Statement(statement) = tree
        && let ast::Statement::Query(query) = &mut **statement
        && let ast::SetExpr::Insert(ast::Statement::Insert(insert)) = &mut *query.body
        && let Some(with) = &query.with
        && let Some(source) = insert.source.as_mut().filter(|it| it.with.is_none())
    {
        on_conflict::check_reads_none_of(with, &insert.on)?;
        source.with = query.with.take();
        **statement = ast::Statement::Insert(insert.clone());
    }
    Ok(())
}

/// DataFusion knows only `SHOW CREATE TABLE`, which also shows a view.
fn show_view_as_table(tree: &mut Tree) {
    if let Tree::Statement(statement) = tree
        && let ast::Statement::ShowCreate { obj_type: kind @ ast::ShowCreateObject::View, .. } =
            &mut **statement
    {
        *kind = ast::ShowCreateObject::Table;
    }
}

fn parse_one(tokens: Vec<TokenWithSpan>, end: Location) -> Result<Tree> {
    let parsed = DFParserBuilder::new(tokens)
        .with_dialect(&Grammar)
        .build()
        .and_then(|mut it| it.parse_statements());
    let mut trees = parsed.map_err(|error| match Error::from(error) {
        error if error.to_string().ends_with("EOF") => error.at(end),
        error => error,
    })?;
    match (trees.pop_front(), trees.is_empty()) {
        (Some(tree), true) => Ok(tree),
        (Some(_), false) => Err(Error::unsupported("send one statement at a time")),
        (None, _) => Err(Error::invalid("the request holds no SQL statement")),
    }
}

fn is_query(tree: &Tree) -> bool {
    match tree {
        Tree::Explain(explain) => is_query(&explain.statement),
        Tree::Statement(statement) => match &**statement {
            ast::Statement::Explain { statement, .. } => {
                matches!(**statement, ast::Statement::Query(_))
            }
            statement => matches!(statement, ast::Statement::Query(_)),
        },
        _ => false,
    }
}

/// Names a kind of statement, such as `CREATE INDEX` or `COPY`.
fn first_words(tokens: &[TokenWithSpan]) -> String {
    let words: Vec<_> =
        tokens.iter().take(2).map(|it| it.token.to_string().to_uppercase()).collect();
    match words.first().map(String::as_str) {
        Some("ALTER" | "CREATE" | "DROP" | "SHOW") => {
            format!("{} ...", words.join(" "))
        }
        Some("EXPLAIN") => "this form of EXPLAIN".to_owned(),
        first => first.unwrap_or_default().to_owned(),
    }
}
