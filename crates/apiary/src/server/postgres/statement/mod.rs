//! A client's text, cut into statements, and each of those into text and parameters.
//!
//! Only tokens are looked at. A statement for the engine is passed on as it was written, but for
//! its parameters and for two spellings that mean something else to DataFusion.

mod bracketed;
mod command;
mod copy;
mod lists;
mod names;
pub(super) mod telegraf;

use std::collections::hash_map::{Entry, HashMap};
use std::ops::Range;
use std::sync::Arc;

use apiary_query::{Inspector, tokenize, verb_of_write};
use datafusion::sql::sqlparser::keywords::Keyword;
use datafusion::sql::sqlparser::tokenizer::{Location, Token, TokenWithSpan};

pub(super) use self::command::{Command, SET_CONFIG};
use self::copy::Direction;
pub(super) use self::copy::Target;
use self::lists::{List, Lists};
pub(super) use self::names::Names;
use super::error::{Error, Result, State};

/// The engine takes no more, so there is no point in writing more out.
const MAX_TEXT_BYTES: usize = 512 << 10;

#[derive(Debug)]
pub(super) struct Statement {
    pub(super) command: Command,
    /// Whether it asks about Postgres itself, and not about rows.
    pub(super) is_inspection: bool,
    /// Whether it is a write with `RETURNING`.
    pub(super) returns_rows: bool,
    /// What there is of it for the engine, without its parameters.
    text: String,
    pub(super) holes: Vec<Hole>,
    /// Where its text has [times that stand for parameters](bracketed), with their quotes.
    times: Vec<Range<usize>>,
    pub(super) names: Arc<Names>,
    /// If it is a plain `INSERT` of one row with parameters, where that row begins in its text.
    pub(super) row_offset: Option<usize>,
    /// Of the text that made `command`, which may hold long names.
    command_bytes: usize,
}

/// Where a parameter goes.
#[derive(Clone, Copy, Debug)]
pub(super) struct Hole {
    offset: usize,
    /// 0 for `$1`.
    pub(super) parameter: usize,
    /// It is all that is inside `ANY(...)` or `ALL(...)`, so it must be an array.
    pub(super) is_array: bool,
    /// The list of which it is a whole item.
    item_of: Option<List>,
}

/// A token that is not white space, and its place in bytes.
struct Word {
    token: Token,
    start: usize,
    end: usize,
}

impl Statement {
    pub(super) fn empty() -> Statement {
        let (text, holes, times, names, row_offset) = Default::default();
        Statement {
            command: Command::Empty,
            is_inspection: false,
            returns_rows: false,
            text,
            holes,
            times,
            names,
            row_offset,
            command_bytes: 0,
        }
    }

    /// Each statement of `sql` that is not empty.
    pub(super) fn split(sql: &str) -> Result<Vec<Statement>> {
        if sql.len() > MAX_TEXT_BYTES {
            return Err(too_long());
        }
        let words = words(sql)?;
        let statements = words.split(|word| word.token == Token::SemiColon);
        statements.filter(|words| !words.is_empty()).map(|it| Statement::of(sql, it)).collect()
    }

    fn of(sql: &str, words: &[Word]) -> Result<Statement> {
        let tokens: Vec<_> = words.iter().map(|word| &word.token).collect();
        let (command, for_engine) = if keyword(tokens[0]) == Keyword::COPY {
            match copy::parse(&tokens)? {
                (Direction::In(target), options) => {
                    (Command::CopyIn(Arc::new(target), options), tokens.len()..tokens.len())
                }
                (Direction::OutOfQuery(query), options) => (Command::CopyOut(options), query),
                (Direction::OutOfTable(target), options) => {
                    let (command, text) = (Command::CopyOut(options), target.query());
                    return Ok(Statement { command, text, ..Statement::empty() });
                }
            }
        } else {
            Command::parse(&tokens).map(|(command, start)| (command, start..tokens.len()))?
        };
        let command_bytes = words[..for_engine.start]
            .iter()
            .map(|it| size_of::<String>() + it.end - it.start)
            .sum();
        let (words, tokens) = (&words[for_engine.clone()], &tokens[for_engine]);
        let is_inspection = command.reads() && Inspector::is_needed_by(tokens);
        let changes_rows = matches!(verb_of_write(tokens), Some("insert" | "update" | "delete"));
        let returned = changes_rows.then(|| Names::of_returning(tokens)).flatten();
        let returns_rows = returned.is_some() && !command.reads();
        let names = Arc::new(if command.reads() {
            Names::of(tokens)
        } else {
            returned.unwrap_or_default()
        });
        let mut statement = Statement {
            command,
            is_inspection,
            returns_rows,
            names,
            command_bytes,
            ..Statement::empty()
        };
        let Some((first, last)) = words.first().zip(words.last()) else { return Ok(statement) };

        let (mut copied, mut lists) = (first.start, Lists::default());
        let (row, times) = (only_row(tokens), bracketed::times(tokens));
        for (index, word) in words.iter().enumerate() {
            if row == Some(index) {
                statement.row_offset = Some(statement.text.len() + word.start - copied);
            }
            if times.binary_search(&index).is_ok() {
                let start = statement.text.len() + word.start - copied;
                statement.times.push(start..start + word.end - word.start);
            }
            let (before, from_here) = tokens.split_at(index);
            lists.pass(before, &word.token);
            let parameter = parameter(&word.token)?;
            let (text, length) = match respell(before, from_here) {
                Some(respelt) => respelt,
                None if parameter.is_some() => (String::new(), 1),
                None => continue,
            };
            statement.text.push_str(&sql[copied..word.start]);
            statement.text.push_str(&text);
            copied = words[index + length - 1].end;
            statement.holes.extend(parameter.map(|parameter| Hole {
                offset: statement.text.len(),
                parameter,
                is_array: matches!(before, [.., any, Token::LParen]
                    if matches!(keyword(any), Keyword::ANY | Keyword::ALL | Keyword::SOME)),
                item_of: lists.with_item_between(before.last(), from_here.get(1)),
            }));
        }
        statement.text.push_str(&sql[copied..last.end]);
        Ok(statement)
    }

    /// How many parameters it takes.
    pub(super) fn parameters(&self) -> usize {
        self.holes.iter().map(|hole| hole.parameter + 1).max().unwrap_or(0)
    }

    pub(super) fn size_bytes(&self) -> usize {
        size_of::<Statement>()
            + self.names.size_bytes()
            + self.command_bytes
            + self.text.len()
            + size_of_val(&self.holes[..])
            + size_of_val(&self.times[..])
    }

    /// The times in its text that stand for parameters.
    pub(super) fn times(&self) -> impl Iterator<Item = &str> {
        self.times.iter().map(|it| self.text[it.clone()].trim_matches('\''))
    }

    /// Its text, with what `spell` gives in place of each of those [times](Statement::times) for which it gives anything.
    pub(super) fn with_times(&self, spell: impl Fn(usize) -> Option<String>) -> String {
        let (mut sql, mut copied) = (String::new(), 0);
        for (number, place) in self.times.iter().enumerate() {
            if let Some(spelling) = spell(number) {
                sql.extend([&self.text[copied..place.start], &spelling]);
                copied = place.end;
            }
        }
        sql + &self.text[copied..]
    }

    /// Its text for the engine, with what `fill` gives for each parameter.
    pub(super) fn sql(&self, mut fill: impl FnMut(&Hole) -> Result<String>) -> Result<String> {
        // One parameter may be long, and be named very often.
        let (mut sql, mut copied, mut filled) = (String::new(), 0, HashMap::new());
        for (number, hole) in (1..).zip(&self.holes) {
            sql.push_str(&self.text[copied..hole.offset]);
            copied = hole.offset;
            let literal = match filled.entry((hole.parameter, hole.is_array)) {
                Entry::Occupied(known) => known.into_mut(),
                Entry::Vacant(place) => place.insert(fill(hole)?),
            };
            // The spaces keep it from running into its neighbours.
            match hole.item_of {
                Some(List::Keys) if literal.trim_matches(['(', ')']).parse::<i64>().is_ok() => {
                    sql.extend([" CAST(", literal, " AS BIGINT) "])
                }
                _ => sql.extend([" ", literal, " "]),
            }
            if hole.item_of == Some(List::Columns) {
                sql.push_str(&format!("AS \"?column{number}?\" "));
            }
            if sql.len() > MAX_TEXT_BYTES {
                return Err(too_long());
            }
        }
        Ok(sql + &self.text[copied..])
    }
}

/// Where the row begins, if `tokens` are `INSERT INTO t [(columns)] VALUES (row)`, with parameters and no subquery.
fn only_row(tokens: &[&Token]) -> Option<usize> {
    use Keyword::{FROM, INSERT, SELECT, TABLE, VALUES};
    // `WITH` is also part of a type's name, and a query that begins with it has one of these too.
    let is_query = |it: &&Token| matches!(keyword(it), VALUES | SELECT | FROM | TABLE);
    let is_parameter = |it: &&Token| matches!(it, Token::Placeholder(_));
    let (head, row) = tokens.split_at(tokens.iter().position(is_query)? + 1);
    let is_plain = keyword(head[0]) == INSERT
        && keyword(head.last()?) == VALUES
        && closing_bracket(row)? + 1 == row.len()
        && *row[0] == Token::LParen
        && !head.iter().any(is_parameter)
        && !row.iter().any(is_query);
    (is_plain && row.iter().any(is_parameter)).then_some(head.len())
}

/// The place of the round bracket that closes the first in `tokens`.
fn closing_bracket(tokens: &[&Token]) -> Option<usize> {
    let mut depth = 0;
    tokens.iter().position(|token| {
        depth += i32::from(**token == Token::LParen) - i32::from(**token == Token::RParen);
        depth == 0 && **token == Token::RParen
    })
}

fn too_long() -> Error {
    let kib = MAX_TEXT_BYTES >> 10;
    let message = format!("a statement may have {kib} KiB with its parameters; send fewer rows");
    Error::new(State::PROGRAM_LIMIT_EXCEEDED, message)
}

fn words(sql: &str) -> Result<Vec<Word>> {
    let mut tokens = Vec::new();
    tokenize(sql, &mut tokens)?;
    // The tokenizer counts lines and characters.
    let (mut rest, mut here) = (sql.chars(), Location::new(1, 1));
    let mut offset_of = |place: Location| {
        while here < place
            && let Some(c) = rest.next()
        {
            here = match c {
                '\n' => Location::new(here.line + 1, 1),
                _ => Location::new(here.line, here.column + 1),
            };
        }
        sql.len() - rest.as_str().len()
    };
    let tokens = tokens.into_iter().filter(|it| !matches!(it.token, Token::Whitespace(_)));
    let word = |it: TokenWithSpan| Word {
        start: offset_of(it.span.start),
        end: offset_of(it.span.end),
        token: it.token,
    };
    Ok(tokens.map(word).collect())
}

/// Which parameter `token` is, if it is one.
fn parameter(token: &Token) -> Result<Option<usize>> {
    let Token::Placeholder(name) = token else { return Ok(None) };
    match name.strip_prefix('$').map(str::parse::<u16>) {
        Some(Ok(number @ 1..)) => Ok(Some(usize::from(number) - 1)),
        _ => Err(Error::new(State::UNDEFINED_PARAMETER, format!("there is no parameter {name}"))),
    }
}

/// If `tokens` begin with what DataFusion would silently take for something else: how it spells
/// that, and for how many tokens.
fn respell(before: &[&Token], tokens: &[&Token]) -> Option<(String, usize)> {
    let double = || "DOUBLE PRECISION".to_owned();
    match tokens {
        // Its FLOAT has four bytes.
        [float, Token::LParen, Token::Number(bits, _), Token::RParen, ..]
            if keyword(float) == Keyword::FLOAT =>
        {
            bits.parse().is_ok_and(|bits: u8| bits > 24).then(|| (double(), 4))
        }
        [float, after @ ..] if keyword(float) == Keyword::FLOAT => {
            is_place_of_a_type(before, after).then(|| (double(), 1))
        }
        // It would take the characters for the bytes.
        [Token::SingleQuotedString(text), Token::DoubleColon, bytea, ..]
            if keyword(bytea) == Keyword::BYTEA =>
        {
            let hex = text.strip_prefix("\\x")?;
            hex.bytes().all(|it| it.is_ascii_hexdigit()).then(|| (format!(" X'{hex}'"), 3))
        }
        _ => None,
    }
}

/// Whether a word between these tokens is a type, and not a name.
fn is_place_of_a_type(before: &[&Token], after: &[&Token]) -> bool {
    use Keyword::{ADD, ALTER, ARRAY, AS, COLUMN, CREATE, EXISTS, SELECT, TYPE};
    let defines_columns = || {
        before.first().is_some_and(|it| matches!(keyword(it), CREATE | ALTER))
            && !before.iter().any(|it| keyword(it) == SELECT)
    };
    match (before, after) {
        ([.., Token::DoubleColon], _) => true,
        (
            _,
            [
                Token::SingleQuotedString(_)
                | Token::EscapedStringLiteral(_)
                | Token::DollarQuotedString(_),
                ..,
            ],
        ) => true,
        ([.., array, Token::Lt], _) => keyword(array) == ARRAY,
        ([.., word], [next, ..]) if keyword(word) == AS => {
            matches!(next, Token::RParen | Token::LBracket) || keyword(next) == ARRAY
        }
        ([.., opener, name @ Token::Word(_)], _) if defines_columns() => {
            let is_listed = matches!(opener, Token::LParen | Token::Comma);
            let is_first_of_a_clause = is_listed && keyword(before[0]) == ALTER
                || keyword(opener) == ADD && keyword(name) == COLUMN;
            let is_after_a_name = is_listed || matches!(keyword(opener), ADD | COLUMN | EXISTS);
            keyword(name) == TYPE || is_after_a_name && !is_first_of_a_clause
        }
        _ => false,
    }
}

fn keyword(token: &Token) -> Keyword {
    match token {
        Token::Word(word) => word.keyword,
        _ => Keyword::NoKeyword,
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn filled(sql: &str) -> Vec<String> {
        let fill =
            |hole: &Hole| Ok(format!("<{}{}>", hole.parameter, ["", "[]"][hole.is_array as usize]));
        Statement::split(sql).unwrap().iter().map(|it| it.sql(fill).unwrap()).collect()
    }

    #[test]
    fn only_real_parameters_and_semicolons_count() {
        let sql = "select 'é;$1', \"$2\" -- $3;\r\n/* 🐝; */ from t where x=$2;; select $$;$1$$";
        let first = "select 'é;$1', \"$2\" -- $3;\r\n/* 🐝; */ from t where x= <1> ";
        assert_eq!(filled(sql), [first, "select $$;$1$$"]);
    }

    #[test]
    fn a_parameter_is_named_only_where_it_is_a_whole_column() {
        assert_eq!(
            filled("select $1,f(1,$1,2),$1 b from t where x=any($2) order by 1,$1"),
            [
                r#"select  <0> AS "?column1?" ,f(1, <0> ,2), <0>  b from t where x=any( <1[]> ) order by 1, <0> "#
            ]
        );
    }

    #[test]
    fn a_time_stands_for_a_parameter_only_in_brackets_of_its_own() {
        for sql in [
            "insert into t values (T), (T), ((?)) on conflict (a) do update set a = (?), b = (?)",
            "select (?), f(T), f((?), T), T from t where a in (T) and b between (?) and (?)::timestamp",
            "select distinct (?), case (?) when a then 1 end from t join u on (?) = a",
            "select 1 from t where (?) between a and b or (?) = a or not (?) = a having (?) < max(a)",
            "select 1::float, ('2026-07-01T14:00:00+02'), a > (?) from (values (1, (?)), (T)) u",
        ] {
            let time = "'2026-07-01 14:00:00.5+05:45'";
            let written = sql.replace("(T", &format!("({time}")).replace(" T", &format!(" {time}"));
            let statement = Statement::split(&written.replace('?', time)).unwrap().remove(0);
            assert_eq!(
                statement.with_times(|_| Some("?".into())),
                filled(&written.replace('?', "'?'"))[0].replace("'?'", "?")
            );
        }
    }

    #[test]
    fn an_insert_of_one_row_is_known_whatever_its_values_are_cast_to() {
        let is_one_row = |sql| Statement::split(sql).unwrap()[0].row_offset.is_some();
        assert!(is_one_row("INSERT INTO t (ts, n) VALUES ($1::TIMESTAMP WITH TIME ZONE, $2)"));
        assert!(!is_one_row("INSERT INTO t VALUES ((WITH w AS (SELECT $1) TABLE w))"));
        assert!(!is_one_row("INSERT INTO t WITH w AS (VALUES ($1)) VALUES ($1)"));
    }

    #[test]
    fn float_is_a_type_only_where_one_can_stand() {
        for sql in [
            "select float, t.float, 1 as float, f(float), -float from float where float > 1 order by float",
            "select cast(float as FLOAT), cast(a as FLOAT[]), FLOAT '1.5', FLOAT E'1', FLOAT $$1$$, float::FLOAT",
            "create table float (float FLOAT, level FLOAT not null, type FLOAT, \"x\" FLOAT, primary key (float))",
            "create table if not exists float (a FLOAT)",
            "create table t as select a, not float, (float) from u",
            "alter table t add float FLOAT, add column level FLOAT, add column float FLOAT",
            "alter table if exists float add column if not exists x FLOAT, add value FLOAT, drop float",
            "alter table t alter float type FLOAT, alter column x set data type FLOAT",
            "alter table t rename column float to x, rename y to float",
            "insert into t (a, float) values (1, 2) on conflict (a) do update set float = excluded.float",
        ] {
            assert_eq!(filled(sql), [sql.replace("FLOAT", "DOUBLE PRECISION")]);
        }
    }

    #[test]
    fn types_keep_the_meaning_that_they_have_in_postgres() {
        assert_eq!(
            filled(r#"select 1::float, 1::FLOAT(53), 1::float(24), "float", '\x00ff'::bytea"#),
            [r#"select 1::DOUBLE PRECISION, 1::DOUBLE PRECISION, 1::float(24), "float",  X'00ff'"#]
        );
    }
}
