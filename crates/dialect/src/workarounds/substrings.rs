//! ```sql
//! SELECT substring('probe-12b' FROM '-(\d+)'), substring('probe' FROM '\d')
//! ----
//! 12 NULL
//! ```
//!
//! DataFusion 55 takes only a position there. With a pattern it is the first item of `regexp_match`. But
//! Postgres finds the longest match, and Rust's `regex` the one that its pattern prefers: for `a|ab` or
//! `a?(ab)?` they differ. They cannot if all that is repeated is single characters, as often as possible,
//! and there are no alternatives. Any other pattern is refused.

use datafusion::common::{Result, ScalarValue, not_impl_err};
use datafusion::logical_expr::{Expr, lit};

use super::as_cast;
use crate::functions::named;

/// `substring(text FROM pattern)`, or `None` if that is no constant text.
pub(super) fn by_pattern(text: &Expr, pattern: &Expr) -> Result<Option<Expr>> {
    let written = match as_cast(pattern) {
        Some((written, to)) if to.is_string() => written.as_literal(),
        _ => pattern.as_literal().filter(|it| !it.is_null()),
    };
    let regex = match written {
        Some(ScalarValue::Null) => None,
        Some(ScalarValue::Utf8(Some(pattern))) => match as_regex(pattern) {
            None => {
                return not_impl_err!(
                    "substring takes only a pattern with no |, no repeated group and no lazy \
                     repetition, and with plain escapes and classes; use regexp_match"
                );
            }
            regex => regex,
        },
        _ => return Ok(None),
    };
    // This refuses what is no text. Of bytes, Postgres takes `'2'` for a position.
    let text = named("substr").call(vec![text.clone(), lit(1i64)]);
    let groups = named("regexp_match").call(vec![text, lit(ScalarValue::Utf8(regex))]);
    Ok(Some(named("array_element").call(vec![groups, lit(1i64)])))
}

/// `pattern` as Rust must have it, if it can mean to that what it does to Postgres.
fn as_regex(pattern: &str) -> Option<String> {
    let (mut regex, mut letters) = ("(?s)".to_owned(), pattern.chars().peekable());
    let (mut is_in_class, mut may_repeat) = (false, false);
    while let Some(letter) = letters.next() {
        match letter {
            '\\' => {
                match letters.next()? {
                    // Rust's include the digits of every script.
                    'd' => regex.push_str("[0-9]"),
                    'D' => regex.push_str("[^0-9]"),
                    '<' | '>' => return None,
                    it if it.is_ascii_punctuation() || "nrsStwW".contains(it) => {
                        regex.extend([letter, it])
                    }
                    _ => return None,
                }
                may_repeat = true;
                continue;
            }
            // To Rust these nest, or are operations on sets.
            '[' if is_in_class => return None,
            '&' | '-' | '~' if is_in_class && letters.peek() == Some(&letter) => return None,
            ']' if is_in_class && (regex.ends_with('[') || regex.ends_with("[^")) => return None,
            ']' if is_in_class => (is_in_class, may_repeat) = (false, true),
            _ if is_in_class => {}
            '[' => is_in_class = true,
            '|' => return None,
            '*' | '+' | '?' | '{' if !may_repeat => return None,
            // Rust skips the space, and to Postgres the brace is then a letter.
            '{' if letters.peek().is_some_and(|it| it.is_whitespace()) => return None,
            '*' | '+' | '?' | '}' | '(' | ')' | '^' | '$' => may_repeat = false,
            _ => may_repeat = true,
        }
        regex.push(letter);
    }
    Some(regex)
}
