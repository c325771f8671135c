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
//! ```sql
//! SELECT 13 & 0b100, 0o17, 0X1F, 0 b1
//! ----
//! 4 15 31 0
//! ```
//!
//! The offset of a frame may also be written as `'1 day'::interval`. A new table may have a column called
//! `index` or `key`, which the parser would take for one of MySQL's indexes.
//!
//! ```sql
//! SELECT k FROM (SELECT 1 AS k) a LEFT JOIN (SELECT 2) b JOIN (SELECT 3) c ON false ON true
//! ----
//! 1
//! ```
//!
//! The parser has a switch for such joins, but with it takes whatever follows a `NATURAL JOIN` to be nested too.

use datafusion::sql::sqlparser::keywords::Keyword::{
    ARRAY, AS, BOTH, CREATE, CROSS, EXCLUDE, FOLLOWING, FROM, FULLTEXT, INDEX, INTERVAL, JOIN, KEY,
    LEADING, MATERIALIZED, NATURAL, NOT, NoKeyword, ON, PRECEDING, ROW, SELECT, SPATIAL, TRAILING,
    TRIM, USING, VALUES, WITH,
};
use datafusion::sql::sqlparser::tokenizer::{Token, TokenWithSpan};

use super::frame_exclusion::{CURRENT_ROW, GROUP, TIES};

/// `tokens`, which have no white space, respelled. `None` if there was no need.
pub fn respell_tokens(tokens: &[TokenWithSpan]) -> Option<Vec<TokenWithSpan>> {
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
            [PRECEDING | FOLLOWING | ROW, EXCLUDE, ..]
                if let Some(end) = (at + 3..at + 5).find(|it| is(*it, Token::RParen)) =>
            {
                let words = tokens[at + 1..end].iter().map(|it| it.to_string().to_uppercase());
                let frame = [first.clone(), tokens[end].clone()];
                let written = match &*Vec::from_iter(words).join(" ") {
                    "EXCLUDE NO OTHERS" => frame.to_vec(),
                    clause @ (CURRENT_ROW | GROUP | TIES) => {
                        [&frame[..], &[made(Token::make_word(clause, None))]].concat()
                    }
                    _ => tokens[at..=end].to_vec(),
                };
                (end + 1 - at, written)
            }
            [_, INDEX | KEY | FULLTEXT | SPATIAL, ..]
                if keyword(0) == CREATE && matches!(first.token, Token::LParen | Token::Comma) =>
            {
                let name = Token::make_word(&tokens[at + 1].to_string().to_lowercase(), Some('"'));
                (2, vec![first.clone(), TokenWithSpan::new(name, tokens[at + 1].span)])
            }
            _ if let Some(number) = with_radix(&tokens[at..]) => (2, vec![made(number)]),
            _ if let Some(pair) = json_path_operator(&tokens[at..]) => (2, pair.into()),
            _ => {
                respelled.push(first.clone());
                at += 1;
                continue;
            }
        };
        respelled.extend(written);
        (at, has_changed) = (at + taken, true);
    }
    bracket_nested_joins(&respelled).or(has_changed.then_some(respelled))
}

/// The tokenizer takes `0b100`, `0o4` and `0X4` for a zero and its alias. This gives the number.
fn with_radix(tokens: &[TokenWithSpan]) -> Option<Token> {
    let [zero, TokenWithSpan { token: Token::Word(word), span }, ..] = tokens else { return None };
    let is_zero = matches!(&zero.token, Token::Number(digits, _) if digits == "0");
    let is_one_word = is_zero && zero.span.end == span.start && word.quote_style.is_none();
    let (radix, digits) = match word.value.split_at_checked(1).filter(|_| is_one_word)? {
        ("b" | "B", digits) => (2, digits),
        ("o" | "O", digits) => (8, digits),
        ("X", digits) => (16, digits),
        _ => return None,
    };
    // Wrong digits, or too many, make a number that the planner refuses.
    let number = u128::from_str_radix(&digits.replace('_', ""), radix);
    Some(Token::Number(number.map_or(format!("0{word}"), |it| it.to_string()), false))
}

/// The tokenizer takes the `#` of `doc#>>'{a}'` for a part of the name. This gives it to the operator if a path follows.
fn json_path_operator(tokens: &[TokenWithSpan]) -> Option<[TokenWithSpan; 2]> {
    let [TokenWithSpan { token: Token::Word(word), span }, sign, path, ..] = tokens else {
        return None;
    };
    let name = word.value.strip_suffix('#').filter(|_| word.quote_style.is_none())?;
    let operator = match sign.token {
        Token::Gt => Token::HashArrow,
        Token::ShiftRight => Token::HashLongArrow,
        _ => return None,
    };
    let is_path = match &path.token {
        Token::SingleQuotedString(text) => text.starts_with('{'),
        Token::Word(word) => word.keyword == ARRAY,
        _ => false,
    };
    is_path.then(|| {
        [
            TokenWithSpan::new(Token::make_word(name, None), *span),
            TokenWithSpan::new(operator, sign.span),
        ]
    })
}

/// The joins within one pair of brackets.
#[derive(Default)]
struct Joins {
    /// Where the word `JOIN` is, for each whose condition is yet to come.
    open: Vec<usize>,
    last: usize,
    /// Whether the next one takes no condition.
    is_bare: bool,
}

/// Puts brackets round all between a `JOIN` and its condition, if there is another join among that.
fn bracket_nested_joins(tokens: &[TokenWithSpan]) -> Option<Vec<TokenWithSpan>> {
    let (mut joins, mut outer) = (Joins::default(), Vec::new());
    let (mut brackets, mut is_name) = (Vec::new(), false);
    for (at, TokenWithSpan { token, .. }) in tokens.iter().enumerate() {
        match token {
            Token::LParen => outer.push(std::mem::take(&mut joins)),
            Token::RParen => joins = outer.pop()?,
            Token::Word(word) if !is_name => match word.keyword {
                SELECT => joins = Joins::default(),
                CROSS | NATURAL => joins.is_bare = true,
                JOIN => {
                    joins.open.extend((!joins.is_bare).then_some(at));
                    (joins.last, joins.is_bare) = (at, false);
                }
                ON | USING => {
                    if let Some(join) = joins.open.pop().filter(|it| *it < joins.last) {
                        brackets.extend([(join + 1, Token::LParen), (at, Token::RParen)]);
                    }
                }
                _ => {}
            },
            _ => {}
        }
        is_name = *token == Token::Period || matches!(token, Token::Word(it) if it.keyword == AS);
    }
    if brackets.is_empty() {
        return None;
    }
    brackets.sort_by_key(|(at, _)| *at);
    let (mut bracketed, mut copied) = (Vec::new(), 0);
    for (at, bracket) in brackets {
        bracketed.extend_from_slice(&tokens[copied..at]);
        bracketed.push(TokenWithSpan::new(bracket, tokens[at].span));
        copied = at;
    }
    bracketed.extend_from_slice(&tokens[copied..]);
    Some(bracketed)
}
