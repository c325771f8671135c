//! What kind of statement it is. Those about the connection are short, and are parsed whole here.

use std::sync::Arc;

use apiary_query::{header_of_create_as, verb_of_write};
use apiary_table::{TableKind, TableName};
use datafusion::sql::sqlparser::tokenizer::Token;

use super::{Target, copy};
use crate::formats::decode::CopyOptions;
use crate::server::postgres::error::{Error, Result, State};
use crate::server::postgres::settings::Term;
use crate::server::postgres::transaction::Step;

/// No command about the connection has more tokens, or a longer name in it.
const MOST_TOKENS: usize = 24;
const MAX_NAME_BYTES: usize = 256;
pub(in crate::server::postgres) const SET_CONFIG: &str = "set_config";

#[derive(Clone, Debug, PartialEq)]
pub(in crate::server::postgres) enum Command {
    Empty,
    /// Whatever is none of the others. It is run with leave to read and no more.
    Query,
    /// The tag of its answer, and whether a count of rows follows that.
    Write {
        tag: &'static str,
        is_counted: bool,
    },
    /// Makes a table for the rest of the transaction, with the columns of another.
    CreateTemporary {
        table: TableName,
        like: TableName,
    },
    CopyIn(Arc<Target>, CopyOptions),
    /// Sends the rows of a query.
    CopyOut(CopyOptions),
    Transaction(Step),
    /// A setting, and its value or else its default.
    Set(String, Option<String>, Term),
    /// As `Set`, but it answers with the value.
    SetConfig(String, String, Term),
    ResetAll,
    Show(String),
    /// Opens a cursor of this name on a query.
    Declare(String),
    /// A cursor, and at most how many rows.
    Fetch(String, usize),
    /// One cursor, or all.
    Close(Option<String>),
    /// One prepared statement, or all.
    Deallocate(Option<String>),
    DiscardAll,
    /// It asks for what is so already, and is answered with this tag.
    Needless(&'static str),
    /// Tools send it unasked, and it could change no answer. The client is told why nothing was done.
    Ignored {
        tag: &'static str,
        why: &'static str,
    },
}

impl Command {
    /// The command, and where in `tokens` the part begins that is for the engine.
    pub(super) fn parse(tokens: &[&Token]) -> Result<(Command, usize)> {
        // Keywords and names alike are folded, unless they are quoted.
        let texts: Vec<String> = tokens.iter().take(MOST_TOKENS).map(|it| text(it)).collect();
        let words: Vec<&str> = texts.iter().map(String::as_str).collect();
        let write = |tag, is_counted| Ok((Command::Write { tag, is_counted }, 0));
        if let Some(command) = ignored(&words).or_else(|| set_config(tokens, &words)) {
            return Ok((command, tokens.len()));
        }
        if let ["create", "temp" | "temporary", "table", name, "(", "like", rest @ ..] = &words[..]
            && let Some(like @ [_, ..]) = rest.strip_suffix(&[")", "on", "commit", "drop"])
            && let (like, []) = copy::table(like)?
        {
            let table = TableName::parse(name)?;
            return Ok((Command::CreateTemporary { table, like }, tokens.len()));
        }
        match verb_of_write(tokens) {
            Some("insert") => return write("INSERT 0", true),
            Some("update") => return write("UPDATE", true),
            Some("delete") => return write("DELETE", true),
            Some("create") => {
                return match header_of_create_as(tokens.iter().copied()) {
                    Some((TableKind::Table, _)) => write("SELECT", true),
                    Some((TableKind::View, _)) => write("CREATE VIEW", false),
                    Some((TableKind::MaterializedView, _)) => {
                        write("CREATE MATERIALIZED VIEW", false)
                    }
                    Some((TableKind::Alert, _)) => write("CREATE ALERT", false),
                    None => write("CREATE TABLE", false),
                };
            }
            Some("drop") if words.get(1) == Some(&"view") => return write("DROP VIEW", false),
            Some("drop") if words.get(1) == Some(&"alert") => return write("DROP ALERT", false),
            Some("drop") if words.get(1) == Some(&"materialized") => {
                return write("DROP MATERIALIZED VIEW", false);
            }
            Some("truncate") => return write("TRUNCATE TABLE", false),
            Some("restore") => return write("RESTORE", true),
            Some("alter") => return write("ALTER TABLE", false),
            Some(_) => return write("DROP TABLE", false),
            None => {}
        }
        let command = match &words[..] {
            ["declare", name, rest @ ..] => return declare(name, rest),
            ["show", "tables" | "columns" | "create" | "functions", ..] => None,
            words => about_connection(words)?,
        };
        let is_sane =
            tokens.len() < MOST_TOKENS && words.iter().all(|it| it.len() < MAX_NAME_BYTES);
        match command {
            None => Ok((Command::Query, 0)),
            Some(command) if is_sane => Ok((command, tokens.len())),
            Some(_) => Err(Error::new(State::PROGRAM_LIMIT_EXCEEDED, "the command is too long")),
        }
    }

    /// Whether it has a text for the engine.
    pub(in crate::server::postgres) fn is_for_engine(&self) -> bool {
        self.reads() || matches!(self, Command::Write { .. })
    }

    /// Whether its text is a query.
    pub(in crate::server::postgres) fn reads(&self) -> bool {
        matches!(self, Command::Query | Command::Declare(_) | Command::CopyOut(_))
    }
}

fn ignored(words: &[&str]) -> Option<Command> {
    let (tag, why) = match words {
        ["create", "index", ..] => {
            ("CREATE INDEX", "no index was made: a table is sorted by its series and its time")
        }
        ["comment", "on", ..] => ("COMMENT", "comments are not kept"),
        _ => return None,
    };
    Some(Command::Ignored { tag, why })
}

/// `SELECT set_config('name', 'value', is_local)`, and nothing more.
fn set_config(tokens: &[&Token], words: &[&str]) -> Option<Command> {
    let call = words.strip_prefix(&["select"])?;
    let call = call.strip_prefix(&["pg_catalog", "."]).unwrap_or(call);
    let [SET_CONFIG, "(", name, ",", value, ",", is_local @ ("true" | "false"), ")"] = call else {
        return None;
    };
    let term = if *is_local == "true" { Term::Transaction } else { Term::UntilReset };
    let texts = tokens.iter().filter(|it| matches!(it, Token::SingleQuotedString(_)));
    (texts.count() >= 2 && !tokens.iter().any(|it| matches!(it, Token::Placeholder(_))))
        .then(|| Command::SetConfig(name.to_string(), value.to_string(), term))
}

fn about_connection(words: &[&str]) -> Result<Option<Command>> {
    let one_or_all = |name: &str| (name != "all").then(|| name.to_owned());
    let term = if words.get(1) == Some(&"local") { Term::Transaction } else { Term::UntilReset };
    let words = match words {
        ["set", "session" | "local", rest @ ..] => &[&["set"], rest].concat(),
        [verb, "transaction" | "work", rest @ ..] if !matches!(*verb, "set" | "show") => {
            &[&[*verb], rest].concat()
        }
        words => words,
    };
    Ok(Some(match words {
        ["begin" | "start", modes @ ..] => {
            Command::Transaction(Step::Begin { is_read_only: is_read_only(modes)? })
        }
        ["commit" | "end"] => Command::Transaction(Step::Commit),
        ["rollback" | "abort"] => Command::Transaction(Step::Rollback),
        ["savepoint", name] => Command::Transaction(Step::Savepoint(name.to_string())),
        ["release", name] | ["release", "savepoint", name] => {
            Command::Transaction(Step::Release(name.to_string()))
        }
        ["rollback", "to", name] | ["rollback", "to", "savepoint", name] => {
            Command::Transaction(Step::RollbackTo(name.to_string()))
        }
        ["set", "transaction", modes @ ..]
        | ["set", "characteristics", "as", "transaction", modes @ ..] => {
            if is_read_only(modes)? {
                return Err(Error::unsupported("use BEGIN READ ONLY, or a token that only reads"));
            }
            Command::Needless("SET")
        }
        ["set", "time", "zone", "interval", length, fields @ ..] => {
            let unit = match (fields, length.parse::<f64>()) {
                (["hour"], Ok(_)) => " hours",
                (["minute"] | ["hour", "to", "minute"], Ok(_)) => " minutes",
                ([] | ["hour"] | ["hour", "to", "minute"], _) => "",
                _ => {
                    return Err(Error::unsupported("a zone's interval is in hours or minutes"));
                }
            };
            set("timezone", &["interval '", length, unit, "'"], term)
        }
        ["reset", "time", "zone"] => Command::Set("timezone".to_owned(), None, term),
        ["set", "time", "zone", value @ ..] => set("timezone", value, term),
        ["set", "names", value @ ..] => set("client_encoding", value, term),
        ["set", name, "=" | "to", value @ ..] => set(name, value, term),
        ["set", prefix, ".", name, "=" | "to", value @ ..] => {
            set(&format!("{prefix}.{name}"), value, term)
        }
        ["reset", prefix, ".", name] => Command::Set(format!("{prefix}.{name}"), None, term),
        ["show", prefix, ".", name] => Command::Show(format!("{prefix}.{name}")),
        ["reset", "all"] => Command::ResetAll,
        ["reset", name] => Command::Set(name.to_string(), None, term),
        ["show", "time", "zone"] => Command::Show("timezone".to_owned()),
        ["show", "transaction", "isolation", "level"] => {
            Command::Show("transaction_isolation".to_owned())
        }
        ["show", name] => Command::Show(name.to_string()),
        ["fetch", how @ .., "from" | "in", name] | ["fetch", how @ .., name] => fetch(name, how)?,
        ["close", name] => Command::Close(one_or_all(name)),
        ["deallocate", name] | ["deallocate", "prepare", name] => {
            Command::Deallocate(one_or_all(name))
        }
        ["discard", "all"] => Command::DiscardAll,
        ["unlisten", _] => Command::Needless("UNLISTEN"),
        _ => return Ok(None),
    }))
}

fn is_read_only(mut modes: &[&str]) -> Result<bool> {
    let mut is_read_only = false;
    loop {
        modes = match modes {
            [] => return Ok(is_read_only),
            [",", rest @ ..]
            | ["deferrable", rest @ ..]
            | ["not", "deferrable", rest @ ..]
            | ["isolation", "level", "read", "committed" | "uncommitted", rest @ ..] => rest,
            ["read", mode @ ("only" | "write"), rest @ ..] => {
                is_read_only = *mode == "only";
                rest
            }
            _ => return Err(Error::unsupported("the only isolation level is READ COMMITTED")),
        }
    }
}

fn set(name: &str, value: &[&str], term: Term) -> Command {
    let is_default = matches!(value, ["default" | "local"]);
    let value = value.iter().map(|word| if *word == "," { ", " } else { word });
    Command::Set(name.to_owned(), (!is_default).then(|| value.collect()), term)
}

fn declare(name: &str, words: &[&str]) -> Result<(Command, usize)> {
    let query = words.iter().position(|word| *word == "for").unwrap_or_default();
    match &words[..query] {
        ["cursor", hold @ ..] | ["no", "scroll", "cursor", hold @ ..]
            if matches!(hold, [] | ["without", "hold"]) && name.len() < MAX_NAME_BYTES =>
        {
            Ok((Command::Declare(name.to_owned()), query + 3))
        }
        _ => Err(Error::unsupported("the only form supported is DECLARE name CURSOR FOR query")),
    }
}

fn fetch(name: &str, how: &[&str]) -> Result<Command> {
    let rows = match how.strip_prefix(&["forward"]).unwrap_or(how) {
        [] | ["next"] => Some(1),
        ["all"] => Some(usize::MAX),
        [count] => count.parse().ok().filter(|count| *count > 0),
        _ => None,
    };
    let rows = rows.ok_or_else(|| Error::unsupported("a cursor can only go forward"))?;
    Ok(Command::Fetch(name.to_owned(), rows))
}

pub(super) fn text(token: &Token) -> String {
    match token {
        Token::Word(word) if word.quote_style.is_none() => word.value.to_lowercase(),
        Token::Word(word) => word.value.clone(),
        Token::SingleQuotedString(text) => text.clone(),
        other => other.to_string(),
    }
}
