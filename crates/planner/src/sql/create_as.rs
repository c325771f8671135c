//! The statements that give a query a name: `CREATE TABLE`, `[MATERIALIZED] VIEW` and `ALERT ... AS query`,
//! and those that drop a view or an alert.
//!
//! They share one header, which is read here. The query after it is parsed as any other is.

use std::collections::BTreeMap;
use std::time::Duration;

use apiary_dialect::workarounds::{Grammar, respell};
use apiary_exec::error::{Error, Result};
use apiary_table::{Alert, TableKind, TableName, View, length_of_time};
use datafusion::sql::parser::Statement as Tree;
use datafusion::sql::planner::IdentNormalizer;
use datafusion::sql::sqlparser::ast;
use datafusion::sql::sqlparser::keywords::Keyword;
use datafusion::sql::sqlparser::parser::{IsOptional, Parser};
use datafusion::sql::sqlparser::tokenizer::{Location, Token, TokenWithSpan};
use serde::{Deserialize, Serialize};

use super::create::read_options;
use super::views::{self, Views};
use super::{Mention, Source, Write, survey};

/// A definition travels with every hint of its ledger's head.
const MAX_VIEW_BYTES: usize = 64 << 10;
const MAX_WEBHOOK_BYTES: usize = 2 << 10;
const SHORTEST_PERIOD: Duration = Duration::from_secs(1);
const LONGEST_PERIOD: Duration = Duration::from_secs(366 * 24 * 60 * 60);

#[derive(Serialize, Deserialize)]
pub struct CreateAs {
    pub table: TableName,
    pub if_exists: IfExists,
    /// The names that the header gives to the first columns.
    pub aliases: Vec<String>,
    pub what: Created,
    pub source: Source,
}

/// What becomes of a table or view that has the name already.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub enum IfExists {
    Fail,
    Keep,
    Replace,
}

#[derive(Serialize, Deserialize)]
pub enum Created {
    Table { options: BTreeMap<String, String> },
    View { query: String, alert: Option<Box<Alert>> },
    MaterializedView { query: String, options: BTreeMap<String, String> },
}

impl Created {
    pub fn kind(&self) -> TableKind {
        match self {
            Created::Table { .. } => TableKind::Table,
            Created::View { alert: None, .. } => TableKind::View,
            Created::View { .. } => TableKind::Alert,
            Created::MaterializedView { .. } => TableKind::MaterializedView,
        }
    }
}

/// What a `CREATE ... AS query` makes, and how many tokens come before the query, if `tokens` are of one.
/// They have no white space.
pub fn header_of_create_as<'a>(
    tokens: impl IntoIterator<Item = &'a Token>,
) -> Option<(TableKind, usize)> {
    let mut tokens = tokens.into_iter().enumerate().peekable();
    tokens.next_if(|(_, it)| is_word(it, "create"))?;
    if tokens.next_if(|(_, it)| is_word(it, "or")).is_some() {
        tokens.next_if(|(_, it)| is_word(it, "replace"))?;
    }
    let (kind, mut depth) = (take_kind(&mut tokens.by_ref().map(|(_, token)| token))?, 0);
    let (at, _) = tokens.find(|(_, token)| {
        depth += i32::from(**token == Token::LParen) - i32::from(**token == Token::RParen);
        depth == 0 && is_word(token, "as")
    })?;
    Some((kind, at + 1))
}

fn take_kind<'a>(tokens: &mut impl Iterator<Item = &'a Token>) -> Option<TableKind> {
    let token = tokens.next()?;
    if is_word(token, "materialized") {
        return is_word(tokens.next()?, "view").then_some(TableKind::MaterializedView);
    }
    let kinds =
        [("table", TableKind::Table), ("view", TableKind::View), ("alert", TableKind::Alert)];
    kinds.into_iter().find(|(word, _)| is_word(token, word)).map(|(_, kind)| kind)
}

pub(super) fn is_word(token: &Token, word: &str) -> bool {
    matches!(token, Token::Word(it) if it.quote_style.is_none() && it.value.eq_ignore_ascii_case(word))
}

/// The `ALTER TABLE` that an `ALTER MATERIALIZED VIEW` stands for, if `sql` is one.
pub(super) fn as_alter_table(sql: &str, tokens: &[TokenWithSpan]) -> Option<String> {
    let mut words = tokens.iter().map(|it| &it.token);
    (is_word(words.next()?, "alter") && take_kind(&mut words)? == TableKind::MaterializedView)
        .then(|| format!("ALTER TABLE {}", &sql[offset(sql, tokens[2].span.end)..]))
}

/// The statement, if it is one of this module's.
pub(super) fn parse(sql: &str, tokens: &[TokenWithSpan], views: &Views) -> Result<Option<Write>> {
    let length = tokens.iter().rposition(|it| it.token != Token::SemiColon).map_or(0, |at| at + 1);
    let tokens = &tokens[..length];
    let mut words = tokens.iter().map(|it| &it.token);
    match words.next().zip(take_kind(&mut words)) {
        Some((verb, kind)) if is_word(verb, "drop") && kind != TableKind::Table => {
            return parse_drop(kind, &tokens[length - words.len()..]).map(Some);
        }
        Some((verb, TableKind::MaterializedView)) if is_word(verb, "refresh") => {
            return Err(Error::unsupported(
                "a materialized view is always current, and needs no REFRESH",
            ));
        }
        _ => {}
    }
    let Some((kind, length)) = header_of_create_as(tokens.iter().map(|it| &it.token)) else {
        return Ok(None);
    };
    let mut header = Parser::new(&Grammar).with_tokens_with_locations(tokens[1..length].to_vec());
    let or_replace = header.parse_keywords(&[Keyword::OR, Keyword::REPLACE]);
    _ = header.parse_keyword(Keyword::MATERIALIZED);
    header.next_token();
    let if_exists = match header.parse_keywords(&[Keyword::IF, Keyword::NOT, Keyword::EXISTS]) {
        true if or_replace => {
            return Err(Error::invalid("give OR REPLACE or IF NOT EXISTS, not both"));
        }
        true => IfExists::Keep,
        false if or_replace => IfExists::Replace,
        false => IfExists::Fail,
    };
    let table = parse_name(&mut header, kind)?;
    let aliases = header.parse_parenthesized_column_list(IsOptional::Optional, false)?;
    let aliases = aliases.into_iter().map(|it| IdentNormalizer::default().normalize(it)).collect();
    let options = read_options(&header.parse_options(Keyword::WITH)?)?;
    header.expect_keyword_is(Keyword::AS)?;

    let [start, end] = [length, tokens.len()].map(|count| offset(sql, tokens[count - 1].span.end));
    let what = match kind {
        TableKind::Table => Created::Table { options },
        _ if end - start > MAX_VIEW_BYTES => {
            let most_kib = MAX_VIEW_BYTES >> 10;
            return Err(Error::invalid(format!("the query of {kind} has at most {most_kib} KiB")));
        }
        TableKind::View if !options.is_empty() => {
            return Err(Error::unsupported("a view has no options"));
        }
        TableKind::MaterializedView if or_replace => {
            return Err(Error::unsupported(
                "a materialized view cannot be replaced, since its figures of expired rows would be lost; drop it first",
            ));
        }
        TableKind::MaterializedView if options.keys().any(|it| !View::OPTIONS.contains(&&**it)) => {
            return Err(Error::invalid(
                "the options of a materialized view are retention and history",
            ));
        }
        TableKind::MaterializedView => {
            Created::MaterializedView { query: sql[start..end].trim().to_owned(), options }
        }
        _ => Created::View {
            query: sql[start..end].trim().to_owned(),
            alert: (kind == TableKind::Alert)
                .then(|| read_alert(options))
                .transpose()?
                .map(Box::new),
        },
    };
    // With blanks for the header, an error in the query names its place in the whole statement.
    let blanks = sql[..start].chars().map(|it| if it == '\n' { it } else { ' ' });
    let query = views::parse_query(&(String::from_iter(blanks) + &sql[start..]))?;
    let mut tree = Tree::Statement(Box::new(ast::Statement::Query(query)));
    views::write_out(&mut tree, views)?;
    let needs = survey::survey(&mut tree)?;
    respell(&mut tree)?;
    let source = Source::new(tree, needs);
    Ok(Some(Write::CreateAs(CreateAs { table, if_exists, aliases, what, source })))
}

fn parse_drop(kind: TableKind, tokens: &[TokenWithSpan]) -> Result<Write> {
    let mut parser = Parser::new(&Grammar).with_tokens_with_locations(tokens.to_vec());
    let if_exists = parser.parse_keywords(&[Keyword::IF, Keyword::EXISTS]);
    let table = parse_name(&mut parser, kind)?;
    // A view finds its tables by name each time that it is read, so nothing depends on this one.
    _ = parser.parse_one_of_keywords(&[Keyword::CASCADE, Keyword::RESTRICT]);
    parser.expect_token(&Token::EOF)?;
    Ok(Write::DropView { table, kind, if_exists })
}

fn parse_name(parser: &mut Parser, kind: TableKind) -> Result<TableName> {
    let name = Mention::of(&parser.parse_object_name(false)?)?.name;
    Ok(if kind == TableKind::Alert { Alert::view_of(&name)? } else { name })
}

/// The index in `sql` of the byte at `place`.
pub(super) fn offset(sql: &str, place: Location) -> usize {
    let line: usize = sql.split_inclusive('\n').take(place.line as usize - 1).map(str::len).sum();
    line + sql[line..].chars().take(place.column as usize - 1).map(char::len_utf8).sum::<usize>()
}

fn read_alert(mut options: BTreeMap<String, String>) -> Result<Alert> {
    let [every, webhook, key] = ["every", "webhook", "key"].map(|name| options.remove(name));
    let (Some(every), Some(webhook), true) = (every, webhook, options.is_empty()) else {
        return Err(Error::invalid(
            "an alert takes WITH (every = '1 minute', webhook = 'https://...'), and perhaps key = 'columns'",
        ));
    };
    let every = length_of_time(&every).filter(|it| (SHORTEST_PERIOD..=LONGEST_PERIOD).contains(it));
    let every =
        every.ok_or_else(|| Error::invalid("every: expected from '1 second' to '366 days'"))?;
    if webhook.len() > MAX_WEBHOOK_BYTES || origin_of_webhook(&webhook).is_none() {
        return Err(Error::invalid(format!(
            "webhook: expected an http:// or https:// address of at most {MAX_WEBHOOK_BYTES} bytes"
        )));
    }
    let key = key.iter().flat_map(|it| it.split(',')).map(|it| it.trim().to_owned()).collect();
    Ok(Alert { every, webhook, key, state: Default::default(), is_muted: false })
}

/// The scheme, host and port of `webhook`, which are all of it that is ever shown.
pub fn origin_of_webhook(webhook: &str) -> Option<String> {
    let url = url::Url::parse(webhook).ok().filter(|it| matches!(it.scheme(), "http" | "https"))?;
    Some(url.origin().ascii_serialization())
}
