//! Postgres's names for the columns of a query that have no `AS`, such as `count` and `?column?`.

use std::sync::Arc;

use arrow::datatypes::{Field, Schema, SchemaRef};
use datafusion::sql::sqlparser::keywords::Keyword::{self, *};
use datafusion::sql::sqlparser::tokenizer::Token;

use super::command::text;
use super::{closing_bracket, keyword};

/// What is nested more deeply keeps the engine's name.
const MOST_DEPTH: usize = 16;
const UNNAMED: &str = "?column?";

/// The items that the first `SELECT` of a query lists.
#[derive(Debug, Default)]
pub(in crate::server::postgres) struct Names(Vec<Item>);

#[derive(Debug, PartialEq)]
enum Item {
    Wildcard,
    /// If the engine names the column after its `last_word`, that is its alias or its own name.
    Column {
        last_word: Option<String>,
        otherwise: String,
    },
}

impl Names {
    pub(super) fn of(tokens: &[&Token]) -> Names {
        let item = |tokens: &[&Token]| {
            let is_wildcard = |at: usize| {
                *tokens[at] == Token::Mul && (at == 0 || *tokens[at - 1] == Token::Period)
            };
            if (0..tokens.len()).take_while(|at| *tokens[*at] != Token::LParen).any(is_wildcard) {
                return Item::Wildcard;
            }
            let last_word = tokens
                .last()
                .filter(|it| matches!(it, Token::Word(_)) || is_name(tokens, tokens.len() - 1));
            let otherwise = name_of(tokens, MOST_DEPTH).unwrap_or_else(|| UNNAMED.to_owned());
            Item::Column { last_word: last_word.map(|it| text(it)), otherwise }
        };
        Names(select_list(tokens).into_iter().map(item).collect())
    }

    /// The names for the `RETURNING` clause of a write, if it has one.
    pub(super) fn of_returning(tokens: &[&Token]) -> Option<Names> {
        // The engine lets a table or a column have that name.
        let is_clause = |&at: &usize| {
            keyword(tokens[at]) == RETURNING
                && !is_name(tokens, at)
                && !matches!(tokens[at - 1], Token::Comma | Token::Eq)
                && !matches!(
                    keyword(tokens[at - 1]),
                    INTO | UPDATE | FROM | SET | WHERE | AND | OR | NOT
                )
        };
        let items = &tokens[outermost(tokens).find(is_clause)? + 1..];
        Some(Names::of(&[&[&Token::make_keyword("SELECT")], items].concat()))
    }

    pub(in crate::server::postgres) fn has_wildcard(&self) -> bool {
        self.0.contains(&Item::Wildcard)
    }

    pub(super) fn size_bytes(&self) -> usize {
        let texts = self.0.iter().map(|item| match item {
            Item::Wildcard => 0,
            Item::Column { last_word, otherwise } => {
                last_word.as_ref().map_or(0, String::len) + otherwise.len()
            }
        });
        size_of_val(&self.0[..]) + texts.sum::<usize>()
    }

    /// `schema` with those names. Items are counted from each end as far as a `*`.
    pub(in crate::server::postgres) fn apply(&self, schema: SchemaRef) -> SchemaRef {
        let mut fields = schema.fields().to_vec();
        if fields.len() != self.0.len() && !self.has_wildcard() {
            return schema;
        }
        let is_column = |(item, _): &(&Item, usize)| **item != Item::Wildcard;
        let first = self.0.iter().zip(0..fields.len()).take_while(is_column);
        let last = self.0.iter().rev().zip((0..fields.len()).rev()).take_while(is_column);
        for (item, at) in first.chain(last) {
            if let Item::Column { last_word, otherwise } = item
                && last_word.as_ref() != Some(schema.field(at).name())
            {
                fields[at] = Arc::new(Field::clone(&fields[at]).with_name(otherwise));
            }
        }
        Arc::new(Schema::new_with_metadata(fields, schema.metadata().clone()))
    }
}

/// The places of the tokens that are in no bracket and no `CASE`, and of those that open one.
fn outermost(tokens: &[&Token]) -> impl Iterator<Item = usize> {
    let mut closers = Vec::new();
    (0..tokens.len()).filter(move |at| {
        let (is_outermost, is_name) = (closers.is_empty(), is_name(tokens, *at));
        match (tokens[*at], keyword(tokens[*at])) {
            (Token::LParen | Token::LBracket | Token::LBrace, _) => closers.push(NoKeyword),
            (Token::RParen | Token::RBracket | Token::RBrace, _) => drop(closers.pop()),
            (_, CASE) if !is_name => closers.push(END),
            (_, END) if !is_name => drop(closers.pop_if(|it| *it == END)),
            _ => {}
        }
        is_outermost
    })
}

/// Whether the word at this place is a name, even if it is spelt like a keyword.
fn is_name(tokens: &[&Token], at: usize) -> bool {
    at > 0 && (*tokens[at - 1] == Token::Period || keyword(tokens[at - 1]) == AS)
}

fn select_list<'a>(tokens: &'a [&'a Token]) -> Vec<&'a [&'a Token]> {
    let tokens = &tokens[tokens.iter().take_while(|it| ***it == Token::LParen).count()..];
    let word = |at: usize| {
        tokens.get(at).filter(|_| !is_name(tokens, at)).map_or(NoKeyword, |it| keyword(it))
    };
    // The steps of a pipe choose their own columns.
    if !matches!(word(0), SELECT | WITH) || tokens.contains(&&Token::VerticalBarRightAngleBracket) {
        return Vec::new();
    }
    let mut places = outermost(tokens).skip_while(|at| word(*at) != SELECT).skip(1).peekable();
    places.next_if(|at| matches!(word(*at), DISTINCT | ALL));
    if places.next_if(|at| word(*at) == ON).is_some() {
        places.next();
    }
    let (mut items, mut start) = (Vec::new(), places.peek().copied().unwrap_or(tokens.len()));
    for at in places.chain([tokens.len()]) {
        let is_last = match word(at) {
            FROM => word(at - 1) != DISTINCT,
            GROUP | ORDER => word(at + 1) == BY,
            EXCEPT => *tokens[at - 1] != Token::Mul,
            WHERE | HAVING | UNION | INTERSECT => true,
            WINDOW | QUALIFY | LIMIT | OFFSET | FETCH => at > start,
            _ => tokens.get(at).is_none_or(|it| **it == Token::RParen),
        };
        if is_last || *tokens[at] == Token::Comma {
            items.extend(Some(&tokens[start..at]).filter(|it| !it.is_empty()));
            start = at + 1;
        }
        if is_last {
            break;
        }
    }
    items
}

/// The name of an expression, unless it has none or is followed by an alias.
fn name_of(tokens: &[&Token], depth: usize) -> Option<String> {
    let depth = depth.checked_sub(1)?;
    let places = Vec::from_iter(outermost(tokens));
    let outer = Vec::from_iter(places.iter().map(|at| tokens[*at]));
    let inside = |nth: usize| {
        let from = &tokens[places[nth]..];
        Some(&from[1..closing_bracket(from)?])
    };
    let is_operator = |it: &&Token| match it {
        Token::Word(word) => {
            matches!(word.keyword, AND | OR | NOT | IS | IN | LIKE | ILIKE | SIMILAR | BETWEEN)
        }
        Token::LParen | Token::LBracket | Token::Period | Token::DoubleColon => false,
        Token::SingleQuotedString(_) | Token::Number(..) | Token::Placeholder(_) => false,
        _ => true,
    };
    let words = Vec::from_iter(outer.iter().map(|it| keyword(it)));
    let cast = |value, to: &[&Token]| {
        name_of(value, depth).filter(|it| it != "case").or_else(|| type_name(to))
    };
    if outer.iter().any(is_operator) {
        return None;
    } else if words.windows(3).any(|it| it == [AT, TIME, ZONE]) {
        return Some("timezone".to_owned());
    } else if let Some(at) = places.iter().find(|at| *tokens[**at] == Token::DoubleColon) {
        let last = places.iter().rfind(|at| *tokens[**at] == Token::DoubleColon)?;
        return cast(&tokens[..*at], &tokens[last + 1..]);
    }
    let path =
        outer.chunks(2).take_while(|it| matches!(it, [Token::Word(_), Token::Period])).count();
    match (*words.first()?, &outer[2 * path..]) {
        (CAST, [_, Token::LParen]) => {
            let inside = inside(2 * path + 1)?;
            let at = outermost(inside).find(|at| keyword(inside[*at]) == AS)?;
            cast(&inside[..at], &inside[at + 1..])
        }
        (NULL | TRUE | FALSE, _) => None,
        (TRIM, [_, Token::LParen]) => Some(match keyword(inside(2 * path + 1)?.first()?) {
            LEADING => "ltrim".to_owned(),
            TRAILING => "rtrim".to_owned(),
            _ => "btrim".to_owned(),
        }),
        (_, [Token::LParen] | [Token::LParen, Token::LBracket, ..]) => {
            let inside = inside(2 * path)?;
            match select_list(inside).first() {
                Some([.., before, alias]) if keyword(before) == AS => Some(text(alias)),
                item => name_of(item.unwrap_or(&inside), depth),
            }
        }
        (
            _,
            [name @ Token::Word(_)] | [name @ Token::Word(_), Token::LParen | Token::LBracket, ..],
        ) => Some(text(name)),
        (_, [Token::Word(_), rest @ ..])
            if rest.iter().any(|it| matches!(it, Token::SingleQuotedString(_))) =>
        {
            type_name(tokens)
        }
        _ => None,
    }
}

/// The name in `pg_type` of the type with which `tokens` begin.
fn type_name(tokens: &[&Token]) -> Option<String> {
    let first = match tokens {
        [_, Token::Period, first, ..] | [first, ..] => first,
        [] => return None,
    };
    let has = |word: Keyword| tokens.iter().any(|it| keyword(it) == word);
    let name = match keyword(first) {
        SMALLINT => "int2",
        INT | INTEGER => "int4",
        BIGINT => "int8",
        REAL => "float4",
        DOUBLE | FLOAT => "float8",
        DECIMAL => "numeric",
        BOOLEAN => "bool",
        CHAR | CHARACTER if has(VARYING) => "varchar",
        CHAR | CHARACTER => "bpchar",
        TIMESTAMP if has(WITH) => "timestamptz",
        _ => return Some(text(first)),
    };
    Some(name.to_owned())
}
