//! The parser knows only Snowflake's `ASOF JOIN`. So DuckDB's is given a `MATCH_CONDITION` before it is
//! parsed, in which a word stands for the kind of join, and its inequality stays where it was.

use datafusion::sql::sqlparser::ast::{Expr, Value};
use datafusion::sql::sqlparser::keywords::Keyword;
use datafusion::sql::sqlparser::tokenizer::{Token, TokenWithSpan};

const LEFT: &str = "left";
const INNER: &str = "inner";

/// `tokens`, which have no white space, with each of DuckDB's joins respelled. `None` if there is none.
pub fn respell(tokens: &[TokenWithSpan]) -> Option<Vec<TokenWithSpan>> {
    use Keyword::{ASOF, JOIN, MATCH_CONDITION, ON, OUTER, USING};
    let keyword = |at: usize| match tokens.get(at).map(|it| &it.token) {
        Some(Token::Word(word)) => word.keyword,
        _ => Keyword::NoKeyword,
    };
    // The joins whose condition is yet to come: how deep in brackets each is, and its kind.
    let (mut open, mut depth) = (Vec::new(), 0);
    let (mut respelled, mut has_changed, mut at) = (Vec::new(), false, 0);
    while let Some(token) = tokens.get(at) {
        depth += i32::from(token.token == Token::LParen) - i32::from(token.token == Token::RParen);
        let is_awaited = open.last().is_some_and(|(level, _)| *level == depth);
        let (kind, skipped) = match [0, 1, 2, 3].map(|ahead| keyword(at + ahead)) {
            [ASOF, JOIN, ..] => (Some(INNER), 0),
            [ASOF, Keyword::INNER, JOIN, _] => (Some(INNER), 1),
            [ASOF, Keyword::LEFT, JOIN, _] => (Some(LEFT), 1),
            [ASOF, Keyword::LEFT, OUTER, JOIN] => (Some(LEFT), 2),
            [next @ (ON | USING | MATCH_CONDITION), ..] if is_awaited => {
                if let Some((_, kind)) = open.pop().filter(|_| next != MATCH_CONDITION) {
                    let (word, kind) = (Token::make_keyword("MATCH_CONDITION"), kind_token(kind));
                    let added = [word, Token::LParen, kind, Token::RParen];
                    respelled.extend(added.map(|it| TokenWithSpan::new(it, token.span)));
                    has_changed = true;
                }
                (None, 0)
            }
            _ => (None, 0),
        };
        open.extend(kind.map(|kind| (depth, kind)));
        respelled.push(token.clone());
        has_changed |= kind == Some(LEFT);
        at += 1 + skipped;
    }
    has_changed.then_some(respelled)
}

fn kind_token(kind: &str) -> Token {
    Token::SingleQuotedString(kind.to_owned())
}

/// Whether a join with this `MATCH_CONDITION` keeps every left row, and its inequality if that is there.
pub fn meaning(match_condition: &Expr) -> (bool, Option<&Expr>) {
    let Expr::Value(value) = match_condition else { return (true, Some(match_condition)) };
    (value.value != Value::SingleQuotedString(INNER.to_owned()), None)
}
