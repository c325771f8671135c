//! Names for what Telegraf's Postgres output sends and a table cannot have, such as `"soil.temp"` or `"air temp"`.
//!
//! It takes them from its sensors, and drops the readings whose table or column is refused. So on its connections
//! such a name is replaced with a plain one, which ends in a hash so that no two fall together. So is a column's
//! name that differs only in case from that of another.

use std::collections::HashMap;
use std::ops::Range;

use apiary_table::{TableName, is_banned_in_column_name};
use bytes::Bytes;
use datafusion::sql::sqlparser::keywords::Keyword;
use datafusion::sql::sqlparser::tokenizer::Token;

use super::{Statement, keyword, words};
use crate::server::postgres::error::Result;

/// The `application_name` that it connects with.
pub(in crate::server::postgres) const APPLICATION: &str = "telegraf";
const KEPT_CHARS: usize = 54;

/// The name of a table or a column in a statement.
struct Name {
    text: String,
    span: Range<usize>,
    is_table: bool,
}

/// Those of `sql`, in which it has quoted them all.
fn names(sql: &str) -> Result<Vec<Name>> {
    if sql.len() > super::MAX_TEXT_BYTES {
        return Err(super::too_long());
    }
    let (words, mut names) = (words(sql)?, Vec::new());
    for (at, (before, word)) in words.iter().zip(words.iter().skip(1)).enumerate() {
        let Token::Word(name) = &word.token else { continue };
        let is_table = before.token == Token::Period
            || matches!(keyword(&before.token), Keyword::TABLE | Keyword::FROM | Keyword::COPY);
        let is_schema = before.token != Token::Period
            && words.get(at + 2).is_some_and(|it| it.token == Token::Period);
        if name.quote_style.is_some() && !is_schema {
            names.push(Name { text: name.value.clone(), span: word.start..word.end, is_table });
        }
    }
    Ok(names)
}

/// The table whose columns `sql` names, if it names any.
pub(in crate::server::postgres) fn table_of_columns(sql: &str) -> Result<Option<TableName>> {
    let names = names(sql)?;
    let table = names.iter().find(|it| it.is_table).filter(|_| names.iter().any(|it| !it.is_table));
    let table = table.map(|it| table_for(&it.text).unwrap_or_else(|| it.text.clone()));
    Ok(table.and_then(|it| TableName::parse(&it).ok()))
}

/// `sql`, for a [table](table_of_columns) that has these `columns`.
pub(in crate::server::postgres) fn with_plain_names(
    sql: &str,
    columns: Vec<String>,
) -> Result<String> {
    let mut spellings =
        HashMap::<_, _>::from_iter(columns.into_iter().map(|it| (it.to_lowercase(), it)));
    let mut column_for = |name: &String| {
        let needs_plain_one = name.contains(is_banned_in_column_name)
            || spellings.contains_key(&plain(name))
            || spellings.entry(name.to_lowercase()).or_insert_with(|| name.clone()) != name;
        needs_plain_one.then(|| plain(name))
    };
    let (mut plain, mut copied) = (String::new(), 0);
    for Name { text, span, is_table } in names(sql)? {
        if let Some(replaced) = if is_table { table_for(&text) } else { column_for(&text) } {
            plain.extend([&sql[copied..span.start], "\"", &replaced, "\""]);
            copied = span.end;
        }
    }
    Ok(plain + &sql[copied..])
}

impl Statement {
    /// If this is its question for the columns of a table, puts the plain name among the `values`.
    pub(in crate::server::postgres) fn ask_for_plain_name(&self, values: &mut [Option<Bytes>]) {
        if let [_schema, Some(table)] = values
            && self.is_inspection
            && self.text.contains("information_schema.columns")
            && let Some(plain) = str::from_utf8(table).ok().and_then(table_for)
        {
            *table = plain.into();
        }
    }
}

fn table_for(name: &str) -> Option<String> {
    let prefix = if name.starts_with(|it: char| it.is_ascii_alphabetic()) { "" } else { "m_" };
    TableName::parse(name).is_err().then(|| format!("{prefix}{}", plain(name)))
}

fn plain(name: &str) -> String {
    let plain = |it: char| if it.is_ascii_alphanumeric() { it.to_ascii_lowercase() } else { '_' };
    let start = String::from_iter(name.chars().take(KEPT_CHARS).map(plain));
    format!("{start}_{}", &blake3::hash(name.as_bytes()).to_hex()[..6])
}
