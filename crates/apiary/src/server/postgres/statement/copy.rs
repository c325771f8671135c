//! `COPY ... FROM STDIN` and `COPY ... TO STDOUT`, with their options in brackets or as before Postgres 9.

use std::ops::Range;

use apiary_query::session::SCHEMA;
use apiary_table::TableName;
use datafusion::sql::sqlparser::tokenizer::Token;

use super::closing_bracket;
use super::command::text;
use crate::formats::decode::{CopyFormat, CopyOptions};
use crate::server::postgres::DATABASE;
use crate::server::postgres::error::{Error, Result, State};

/// It is written for every NULL of an answer.
const MAX_NULL_BYTES: usize = 32;

/// A table, and the columns of it that are listed. None stands for all.
#[derive(Debug, PartialEq)]
pub(in crate::server::postgres) struct Target {
    pub(in crate::server::postgres) table: TableName,
    pub(in crate::server::postgres) columns: Vec<String>,
}

pub(super) enum Direction {
    In(Target),
    OutOfTable(Target),
    /// The query is these tokens.
    OutOfQuery(Range<usize>),
}

impl Target {
    /// The query of its rows.
    pub(super) fn query(&self) -> String {
        let quoted = self.columns.iter().map(|name| format!("\"{}\"", name.replace('"', "\"\"")));
        let columns =
            if self.columns.is_empty() { "*".into() } else { Vec::from_iter(quoted).join(", ") };
        format!("SELECT {columns} FROM \"{}\"", self.table)
    }
}

/// `tokens` begin with the word `COPY`.
pub(super) fn parse(tokens: &[&Token]) -> Result<(Direction, CopyOptions)> {
    let query = (tokens.get(1) == Some(&&Token::LParen)).then(|| closing_bracket(&tokens[1..]));
    let query = query.map(|end| end.map(|it| 2..it + 1).ok_or_else(malformed)).transpose()?;
    let texts = tokens[query.as_ref().map_or(1, |it| it.end + 1)..].iter().map(|it| match it {
        Token::SingleQuotedString(text) | Token::EscapedStringLiteral(text) => format!("'{text}"),
        other => text(other),
    });
    let texts = Vec::from_iter(texts);
    let words = Vec::from_iter(texts.iter().map(String::as_str));
    let (copy, rest) = match query {
        Some(query) => (Direction::OutOfQuery(query), &words[..]),
        None => match target(&words)? {
            (target, ["from", "stdin", rest @ ..]) => {
                return Ok((Direction::In(target), options(rest)?));
            }
            (target, rest) => (Direction::OutOfTable(target), rest),
        },
    };
    match rest {
        ["to", "stdout", rest @ ..] => Ok((copy, options(rest)?)),
        ["from" | "to", file, ..] if file.starts_with('\'') || *file == "program" => {
            Err(Error::unsupported(
                "COPY is not supported for a node's own files; use FROM STDIN or TO STDOUT, as psql's \\copy does",
            ))
        }
        _ => Err(malformed()),
    }
}

fn malformed() -> Error {
    let forms = "COPY table [(columns)] FROM STDIN, or COPY {table | (query)} TO STDOUT";
    Error::new(State::SYNTAX_ERROR, format!("syntax error: expected {forms}"))
}

/// The table that `words` begin with, and the words after it.
pub(super) fn table<'a>(words: &'a [&'a str]) -> Result<(TableName, &'a [&'a str])> {
    let words = words.strip_prefix(&[DATABASE, "."]).unwrap_or(words);
    let (name, rest) = match words {
        [SCHEMA, ".", name, rest @ ..] => (name, rest),
        [schema, ".", ..] => {
            let message = format!("there is no schema {schema}: all tables are in {SCHEMA}");
            return Err(Error::new(State::UNDEFINED_TABLE, message));
        }
        _ => words.split_first().ok_or_else(malformed)?,
    };
    Ok((TableName::parse(name)?, rest))
}

fn target<'a>(words: &'a [&'a str]) -> Result<(Target, &'a [&'a str])> {
    let (table, rest) = table(words)?;
    let mut target = Target { table, columns: Vec::new() };
    let ["(", rest @ ..] = rest else { return Ok((target, rest)) };
    let end = rest.iter().position(|word| *word == ")").ok_or_else(malformed)?;
    for column in rest[..end].split(|word| *word == ",") {
        let [name] = column else { return Err(malformed()) };
        target.columns.push(name.to_string());
    }
    Ok((target, &rest[end + 1..]))
}

/// A word that was in single quotes begins with one.
fn options(words: &[&str]) -> Result<CopyOptions> {
    let words = words.strip_prefix(&["with"]).unwrap_or(words);
    let mut words =
        words.strip_prefix(&["("]).and_then(|it| it.strip_suffix(&[")"])).unwrap_or(words);
    let (mut format, mut delimiter, mut null) = (CopyFormat::Text, None, None);
    let (mut header, mut quotes_all) = ("false".to_owned(), false);
    let unquoted = |word: &str| word.strip_prefix('\'').unwrap_or(word).to_owned();
    while let [name, rest @ ..] = words {
        let rest = rest.strip_prefix(&["as"]).unwrap_or(rest);
        let value = rest.first().map(|it| unquoted(it));
        let folded = value.as_deref().unwrap_or_default().to_lowercase();
        let taken = match (*name, &*folded) {
            ("format", kind @ ("text" | "csv" | "binary")) | (kind @ ("csv" | "binary"), _) => {
                format = match kind {
                    "text" => CopyFormat::Text,
                    "csv" => CopyFormat::Csv,
                    _ => CopyFormat::Binary,
                };
                usize::from(*name == "format")
            }
            ("header", "true" | "on" | "1" | "false" | "off" | "0" | "match") => {
                header = folded;
                1
            }
            ("header", _) => {
                header = "true".to_owned();
                0
            }
            ("delimiter" | "null", _) if value.is_some() => {
                *(if *name == "null" { &mut null } else { &mut delimiter }) = value;
                1
            }
            ("force_quote", "*") => {
                quotes_all = true;
                1
            }
            ("force", "quote") if rest.get(1) == Some(&"*") => {
                quotes_all = true;
                2
            }
            // These ask for what is so already.
            ("quote" | "escape", "\"")
            | ("encoding", "utf8" | "utf-8")
            | ("on_error", "stop")
            | ("freeze", "true" | "on" | "false" | "off") => 1,
            ("freeze" | ",", _) => 0,
            _ => {
                return Err(Error::unsupported(format!(
                    "COPY does not take {name} {folded}; its options are FORMAT, HEADER, DELIMITER, NULL and \
                     FORCE_QUOTE *, and `apiary load` reads files of other kinds"
                )));
            }
        };
        words = &rest[taken..];
    }

    let is_csv = format == CopyFormat::Csv;
    let has_header = !matches!(&*header, "false" | "off" | "0");
    let invalid = |why| Err(Error::new(State::INVALID_PARAMETER_VALUE, why));
    if format == CopyFormat::Binary && (has_header || delimiter.is_some() || null.is_some()) {
        return invalid("the binary format of COPY has no HEADER, DELIMITER or NULL");
    } else if quotes_all && !is_csv {
        return invalid("FORCE_QUOTE is only for CSV");
    }
    let is_taken = |byte: u8| match is_csv {
        true => b"\r\n\"".contains(&byte),
        false => b"\r\n\\.".contains(&byte) || byte.is_ascii_alphanumeric(),
    };
    let delimiter = match delimiter.as_ref().map(String::as_bytes) {
        None if is_csv => b',',
        None => b'\t',
        Some([byte]) if !is_taken(*byte) => *byte,
        Some(_) => {
            return invalid("DELIMITER must be one character that the format has no other use for");
        }
    };
    let null = null.unwrap_or_else(|| if is_csv { "" } else { "\\N" }.to_owned());
    if null.len() > MAX_NULL_BYTES || null.contains(['\r', '\n', '"', char::from(delimiter)]) {
        return invalid("NULL must be short, and without quotes, line endings or the delimiter");
    }
    Ok(CopyOptions {
        format,
        delimiter,
        null,
        has_header,
        matches_header: header == "match",
        quotes_all,
    })
}
