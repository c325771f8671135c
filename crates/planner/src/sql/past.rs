//! Naming a table's past: `t VERSION AS OF 7`, `t TIMESTAMP AS OF '2026-06-01 12:00'`, `t$history`.
//!
//! DataFusion's dialect has no such clauses, so each is folded into the table's name before parsing.
//! To the planner, here and on every node of the swarm, `"t@v7"` is just another table.

use std::collections::BTreeSet;
use std::convert::Infallible;
use std::ops::ControlFlow;

use apiary_dialect::text::parse;
use apiary_dialect::time_zone::TimeZone;
use apiary_dialect::walk::visit_relations;
use apiary_dialect::workarounds::Grammar;
use apiary_exec::error::{Error, Result};
use apiary_table::{AsOf, TableName, Version};
use chrono::DateTime;
use datafusion::sql::parser::Statement as Tree;
use datafusion::sql::sqlparser::keywords::Keyword;
use datafusion::sql::sqlparser::tokenizer::{Location, Token, TokenWithSpan};

use super::create_as::{is_word, offset};
use super::survey::MAX_RELATIONS;

const HISTORY: &str = "$history";

/// Something other than the newest version of a table.
#[derive(Debug, Clone, serde::Serialize, serde::Deserialize)]
pub enum Past {
    Rows(TableName, AsOf),
    /// A row for each version that is kept.
    History(TableName),
}

impl Past {
    /// `None` if `name` is a plain one.
    pub(super) fn parse(name: &str) -> Result<Option<Past>> {
        if let Some(table) = name.strip_suffix(HISTORY) {
            return Ok(Some(Past::History(TableName::parse(table)?)));
        }
        let Some((table, when)) = name.split_once('@') else { return Ok(None) };
        let as_of = match when.strip_prefix('v') {
            Some(number) => number.parse().ok().map(|number| AsOf::Version(Version(number))),
            None => {
                parse::timestamp(when).and_then(DateTime::from_timestamp_micros).map(AsOf::Time)
            }
        };
        let invalid = || Error::invalid(format!("{when:?} is neither a version nor a time"));
        Ok(Some(Past::Rows(TableName::parse(table)?, as_of.ok_or_else(invalid)?)))
    }

    pub fn table(&self) -> &TableName {
        let (Past::Rows(table, _) | Past::History(table)) = self;
        table
    }
}

/// `tokens`, which have no white space, with each `AS OF` clause folded into the name before it.
/// Also the places of those names, for [`check_folded`].
pub(super) fn fold_clauses(tokens: &[TokenWithSpan]) -> (Vec<TokenWithSpan>, BTreeSet<Location>) {
    let (mut folded, mut places, mut rest) = (Vec::new(), BTreeSet::new(), tokens);
    while let Some((first, after)) = rest.split_first() {
        rest = after;
        match name_of(&first.token).zip(clause(after)) {
            Some((name, (when, length))) => {
                let word = Token::make_word(&format!("{name}@{when}"), Some('"'));
                folded.push(TokenWithSpan::new(word, first.span));
                places.insert(first.span.start);
                rest = &after[length..];
            }
            None => folded.push(first.clone()),
        }
    }
    (folded, places)
}

/// `sql`, with each time after `TIMESTAMP AS OF` or in a `RESTORE` as the instant that it is in `zone`. `None` if
/// there is none. Those are read before there is a session, and a view keeps them in its text.
pub fn with_past_in_utc(sql: &str, zone: &TimeZone) -> Option<String> {
    let is_sign = |word: &str| ["of", "restore"].iter().any(|it| word.eq_ignore_ascii_case(it));
    (!zone.is_utc() && sql.split(|it: char| !it.is_alphanumeric()).any(is_sign)).then_some(())?;
    let tokens = super::tokens_within_limits(&Grammar, sql).ok()?;
    let is_restore = is_word(&tokens.first()?.token, "restore");
    let (mut rewritten, mut copied) = (String::new(), 0);
    let times = tokens.iter().enumerate().filter_map(|(at, token)| {
        let Token::SingleQuotedString(text) = &token.token else { return None };
        let ends_clause = |length: usize| {
            let start = (at + 1).checked_sub(length)?;
            Some(clause(&tokens[start..])?.1 == length)
        };
        (is_restore || [4, 5].into_iter().any(|it| ends_clause(it) == Some(true))).then_some(())?;
        Some((
            token.span,
            DateTime::from_timestamp_micros(parse::timestamp_in(text, zone.zone())?)?,
        ))
    });
    // A statement with more is refused.
    for (span, instant) in times.take(MAX_RELATIONS) {
        rewritten +=
            &format!("{}'{}'", &sql[copied..offset(sql, span.start)], instant.to_rfc3339());
        copied = offset(sql, span.end);
    }
    (copied > 0).then(|| rewritten + &sql[copied..])
}

/// Refuses a clause that was folded into anything but the name of a table, such as an alias. The
/// present would be read in its place.
pub(super) fn check_folded(tree: &Tree, mut places: BTreeSet<Location>) -> Result<()> {
    match tree {
        Tree::Explain(explain) => return check_folded(&explain.statement, places),
        Tree::Statement(statement) if !places.is_empty() => {
            let ControlFlow::<Infallible>::Continue(()) = visit_relations(statement, |name| {
                let table = name.0.last().and_then(|it| it.as_ident());
                table.map(|it| places.remove(&it.span.start));
                ControlFlow::Continue(())
            });
        }
        _ => {}
    }
    let message =
        "AS OF must come straight after the name of a table that is read, before any alias";
    places.first().map_or(Ok(()), |place| Err(Error::invalid(message).at(*place)))
}

/// The query that `DESCRIBE HISTORY t` stands for, if `tokens` are that.
pub(super) fn describe_history(tokens: &[TokenWithSpan]) -> Option<String> {
    let ([describe, history, table] | [describe, history, table, _]) = tokens else { return None };
    let is_whole = tokens.get(3).is_none_or(|last| last.token == Token::SemiColon);
    let words = (keyword(describe)?, keyword(history)?);
    let table = TableName::parse(&name_of(&table.token)?).ok()?;
    (is_whole && matches!(words, (Keyword::DESCRIBE | Keyword::DESC, Keyword::HISTORY)))
        .then(|| format!(r#"SELECT * FROM "{table}{HISTORY}" ORDER BY version DESC"#))
}

/// What a clause at the start of `tokens` adds to a name, and how many tokens it takes.
fn clause(tokens: &[TokenWithSpan]) -> Option<(String, usize)> {
    // Spark and Trino begin the clause so.
    let skipped = usize::from(keyword(tokens.first()?) == Some(Keyword::FOR));
    let tokens = &tokens[skipped..];
    let [unit, word_as, word_of, value @ ..] = tokens else { return None };
    if (keyword(word_as)?, keyword(word_of)?) != (Keyword::AS, Keyword::OF) {
        return None;
    }
    let typed = usize::from(keyword(value.first()?) == Some(Keyword::TIMESTAMP));
    match (keyword(unit)?, &value.get(typed)?.token) {
        (Keyword::VERSION, Token::Number(number, _)) if typed == 0 => {
            Some((format!("v{number}"), skipped + 4))
        }
        (Keyword::TIMESTAMP, Token::SingleQuotedString(time)) => {
            Some((time.clone(), skipped + 4 + typed))
        }
        _ => None,
    }
}

fn keyword(token: &TokenWithSpan) -> Option<Keyword> {
    match &token.token {
        Token::Word(word) => Some(word.keyword),
        _ => None,
    }
}

fn name_of(token: &Token) -> Option<String> {
    let Token::Word(word) = token else { return None };
    Some(if word.quote_style.is_some() { word.value.clone() } else { word.value.to_lowercase() })
}
