//! Names for what Telegraf's Postgres output sends and a table cannot have, such as `"soil.temp"` or `"air temp"`.
//!
//! It takes them from its sensors, and drops the readings whose table or column is refused. So on its connections
//! such a name is replaced with a plain one, which ends in a hash so that no two fall together.

use apiary_table::{TableName, is_banned_in_column_name};
use bytes::Bytes;
use datafusion::sql::sqlparser::keywords::Keyword;
use datafusion::sql::sqlparser::tokenizer::Token;

use super::{Statement, keyword, words};
use crate::server::postgres::error::Result;

/// The `application_name` that it connects with.
pub(in crate::server::postgres) const APPLICATION: &str = "telegraf";
const KEPT_CHARS: usize = 54;

/// `sql`, in which it has quoted every name.
pub(in crate::server::postgres) fn with_plain_names(sql: &str) -> Result<String> {
    if sql.len() > super::MAX_TEXT_BYTES {
        return Err(super::too_long());
    }
    let (words, mut plain, mut copied) = (words(sql)?, String::new(), 0);
    for (before, word) in words.iter().zip(words.iter().skip(1)) {
        let Token::Word(name) = &word.token else { continue };
        let is_table = before.token == Token::Period
            || matches!(keyword(&before.token), Keyword::TABLE | Keyword::FROM | Keyword::COPY);
        let replaced = if is_table { table_for(&name.value) } else { column_for(&name.value) };
        if let Some(replaced) = replaced.filter(|_| name.quote_style.is_some()) {
            plain.extend([&sql[copied..word.start], "\"", &replaced, "\""]);
            copied = word.end;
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

fn column_for(name: &str) -> Option<String> {
    name.contains(is_banned_in_column_name).then(|| plain(name))
}

fn plain(name: &str) -> String {
    let plain = |it: char| if it.is_ascii_alphanumeric() { it.to_ascii_lowercase() } else { '_' };
    let start = String::from_iter(name.chars().take(KEPT_CHARS).map(plain));
    format!("{start}_{}", &blake3::hash(name.as_bytes()).to_hex()[..6])
}
