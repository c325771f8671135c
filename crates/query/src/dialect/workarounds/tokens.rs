//! Respells, before parsing, what the parser does not know.
//!
//! ```sql
//! WITH t AS MATERIALIZED (SELECT 1) SELECT * FROM t
//! ----
//! 1
//! ```
//!
//! That word is a hint. It could change an answer only by `random()`, and a `WITH` query that calls
//! that may be used only once.
//!
//! ```sql
//! SELECT trim(LEADING FROM '  a')
//! ----
//! a
//! ```
//!
//! The offset of a frame may also be written as `'1 day'::interval`.

use datafusion::sql::sqlparser::keywords::Keyword::{
    AS, BOTH, FOLLOWING, FROM, INTERVAL, LEADING, MATERIALIZED, NOT, NoKeyword, PRECEDING, SELECT,
    TRAILING, TRIM, VALUES, WITH,
};
use datafusion::sql::sqlparser::tokenizer::{Token, TokenWithSpan};

/// `tokens`, which have no white space, respelled. `None` if there was no need.
pub(crate) fn respell_tokens(tokens: &[TokenWithSpan]) -> Option<Vec<TokenWithSpan>> {
    let is = |at: usize, token: Token| tokens.get(at).is_some_and(|it| it.token == token);
    let keyword = |at: usize| match tokens.get(at).map(|it| &it.token) {
        Some(Token::Word(word)) => word.keyword,
        _ => NoKeyword,
    };
    let opens_query = |at: usize| {
        is(at, Token::LParen)
            && (is(at + 1, Token::LParen)
                || matches!(keyword(at + 1), SELECT | WITH | VALUES | FROM))
    };
    let (mut respelled, mut has_changed, mut at) = (Vec::new(), false, 0);
    while let Some(first) = tokens.get(at) {
        let made = |token| TokenWithSpan::new(token, first.span);
        let space = || [made(Token::SingleQuotedString(" ".to_owned()))];
        let (taken, written) = match [0, 1, 2, 3].map(|ahead| keyword(at + ahead)) {
            [AS, MATERIALIZED, ..] if opens_query(at + 2) => (2, vec![first.clone()]),
            [AS, NOT, MATERIALIZED, _] if opens_query(at + 3) => (3, vec![first.clone()]),
            [TRIM, _, FROM, _] if is(at + 1, Token::LParen) => (3, tokens[at..at + 2].to_vec()),
            [TRIM, _, BOTH | LEADING | TRAILING, FROM] if is(at + 1, Token::LParen) => {
                (3, [&tokens[at..at + 3], &space()].concat())
            }
            [_, _, INTERVAL, PRECEDING | FOLLOWING]
                if matches!(first.token, Token::SingleQuotedString(_))
                    && is(at + 1, Token::DoubleColon) =>
            {
                (3, vec![tokens[at + 2].clone(), first.clone()])
            }
            _ => {
                respelled.push(first.clone());
                at += 1;
                continue;
            }
        };
        respelled.extend(written);
        (at, has_changed) = (at + taken, true);
    }
    has_changed.then_some(respelled)
}
