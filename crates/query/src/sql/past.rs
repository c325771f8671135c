//! Naming a table's past: `t VERSION AS OF 7`, `t TIMESTAMP AS OF '2026-06-01 12:00'`, `t$history`.
//!
//! DataFusion's dialect has no such clauses, so each is folded into the table's name before parsing.
//! To the planner, here and on every node of the swarm, `"t@v7"` is just another table.

use apiary_table::{AsOf, TableName, Version};
use arrow::compute::kernels::cast_utils::string_to_datetime;
use chrono::Utc;
use datafusion::sql::sqlparser::keywords::Keyword;
use datafusion::sql::sqlparser::tokenizer::{Token, TokenWithSpan};

use crate::error::{Error, Result};

const HISTORY: &str = "$history";

/// Something other than the newest version of a table.
#[derive(Debug, Clone)]
pub(crate) enum Past {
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
            None => string_to_datetime(&Utc, when).ok().map(AsOf::Time),
        };
        let invalid = || Error::invalid(format!("{when:?} is neither a version nor a time"));
        Ok(Some(Past::Rows(TableName::parse(table)?, as_of.ok_or_else(invalid)?)))
    }

    pub(crate) fn table(&self) -> &TableName {
        let (Past::Rows(table, _) | Past::History(table)) = self;
        table
    }
}

/// `tokens`, which have no white space, with each `AS OF` clause folded into the name before it.
/// `None` if there is no such clause.
pub(super) fn fold_clauses(tokens: &[TokenWithSpan]) -> Option<Vec<TokenWithSpan>> {
    let (mut folded, mut rest) = (Vec::new(), tokens);
    while let Some((first, after)) = rest.split_first() {
        rest = after;
        match name_of(&first.token).zip(clause(after)) {
            Some((name, (when, length))) => {
                let word = Token::make_word(&format!("{name}@{when}"), Some('"'));
                folded.push(TokenWithSpan::new(word, first.span));
                rest = &after[length..];
            }
            None => folded.push(first.clone()),
        }
    }
    (folded.len() < tokens.len()).then_some(folded)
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
    let [unit, word_as, word_of, value @ ..] = tokens else { return None };
    if (keyword(word_as)?, keyword(word_of)?) != (Keyword::AS, Keyword::OF) {
        return None;
    }
    let typed = usize::from(keyword(value.first()?) == Some(Keyword::TIMESTAMP));
    match (keyword(unit)?, &value.get(typed)?.token) {
        (Keyword::VERSION, Token::Number(number, _)) if typed == 0 => {
            Some((format!("v{number}"), 4))
        }
        (Keyword::TIMESTAMP, Token::SingleQuotedString(time)) => Some((time.clone(), 4 + typed)),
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
