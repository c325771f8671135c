//! Bounds on a statement's text, checked before it is parsed.
//!
//! The parser limits its own recursion, but builds `1 + 1 + 1 + ...` and a chain of `UNION`s in a
//! loop. The tree is as deep as the chain is long, and merely dropping it can overflow the stack,
//! which ends the process.

use datafusion::sql::sqlparser::keywords::Keyword;
use datafusion::sql::sqlparser::tokenizer::{Token, TokenWithSpan};

use crate::error::{Error, Result};

/// Planning takes some hundred times the memory of the text.
const MAX_TEXT_BYTES: usize = 512 * 1024;

/// Enough for a thousand comparisons joined by `OR`.
const MAX_CHAIN_TOKENS: usize = 4096;

const MAX_SET_OPERATIONS: usize = 256;

/// When `CAST(` and its like fail to parse, they are parsed again as calls. So a mistake inside
/// several of them takes twice as long for each.
const MAX_RETRIED_DEPTH: usize = 10;

const RETRIED: &[Keyword] = {
    use Keyword::*;
    &[
        ARRAY,
        CASE,
        CAST,
        CEIL,
        CONVERT,
        EXISTS,
        EXTRACT,
        FLOOR,
        INTERVAL,
        MAP,
        NOT,
        OVERLAY,
        POSITION,
        SAFE_CAST,
        STRUCT,
        SUBSTR,
        SUBSTRING,
        TRIM,
        TRY_CAST,
        TRY_CONVERT,
    ]
};

pub(super) fn check_length(sql: &str) -> Result<()> {
    if sql.len() > MAX_TEXT_BYTES {
        return Err(Error::invalid(format!(
            "the statement is longer than {} KiB; send many rows to /v1/tables/NAME/rows instead",
            MAX_TEXT_BYTES / 1024
        )));
    }
    Ok(())
}

/// In Postgres's dialect each argument of a call is parsed twice, so a token is read up to twice as
/// often for each bracket around it.
pub(super) fn check_rereading(tokens: &[TokenWithSpan]) -> Result<()> {
    const MOST_READINGS: u64 = 1 << 18;
    let (mut depth, mut readings) = (0u32, 0);
    for TokenWithSpan { token, span } in tokens {
        match token {
            Token::LParen => depth += 1,
            Token::RParen => depth = depth.saturating_sub(1),
            _ => {}
        }
        readings += 1 << depth;
        if readings > MOST_READINGS {
            return Err(Error::invalid("the statement is nested too deeply").at(span.start));
        }
    }
    Ok(())
}

/// A comma-separated list within one pair of brackets.
#[derive(Default)]
struct List {
    /// The tokens of the current item, not counting those in inner brackets.
    tokens: usize,
    /// The depth of the current item's deepest inner brackets.
    inner: usize,
    /// The depth of the deepest item so far.
    deepest: usize,
    /// How many of the brackets around it would be parsed again.
    retried: usize,
}

/// An item of a list can be no deeper than its tokens and its deepest brackets together.
pub(super) fn check_depth(tokens: &[TokenWithSpan]) -> Result<()> {
    let (mut list, mut outer) = (List::default(), Vec::new());
    let mut set_operations = 0;
    let mut after_retried = false;
    for TokenWithSpan { token, span } in tokens {
        match token {
            Token::LParen | Token::LBracket | Token::LBrace => {
                let retried = list.retried + usize::from(after_retried);
                outer.push(std::mem::replace(&mut list, List { retried, ..List::default() }));
            }
            Token::RParen | Token::RBracket | Token::RBrace => {
                let closed = std::mem::replace(&mut list, outer.pop().unwrap_or_default());
                list.inner = list.inner.max(closed.deepest);
                list.tokens += 1;
            }
            Token::Comma => list = List { tokens: 0, inner: 0, ..list },
            Token::Word(word) => {
                use Keyword::{EXCEPT, INTERSECT, MINUS, UNION};
                set_operations +=
                    usize::from(matches!(word.keyword, UNION | INTERSECT | EXCEPT | MINUS));
                list.tokens += 1;
            }
            _ => list.tokens += 1,
        }
        list.deepest = list.deepest.max(list.tokens + list.inner);
        after_retried = matches!(token, Token::Word(word) if RETRIED.contains(&word.keyword));
        if list.retried > MAX_RETRIED_DEPTH
            || list.deepest + outer.len() > MAX_CHAIN_TOKENS
            || set_operations > MAX_SET_OPERATIONS
        {
            return Err(Error::invalid("the statement is nested too deeply").at(span.start));
        }
    }
    Ok(())
}
