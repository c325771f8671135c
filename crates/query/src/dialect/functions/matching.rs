//! `SIMILAR TO`, and the replacement text of `regexp_replace`.
//!
//! ```sql
//! SELECT 'hops' SIMILAR TO 'op', 'hops' SIMILAR TO 'h%(s|t)'
//! ----
//! false true
//! ```
//!
//! ```sql
//! SELECT regexp_replace('cost', 'cost', '$5')
//! ----
//! $5
//! ```

use std::sync::Arc;

use arrow::array::{ArrayRef, AsArray, StringArray};
use arrow::datatypes::DataType::{self, Utf8};
use datafusion::common::{Result, ScalarValue};
use datafusion::logical_expr::{ColumnarValue, ScalarFunctionArgs};

use super::own::{Call, Own, Types, is_text};

/// `text SIMILAR TO pattern` is planned as `text ~ similar_to_escape(pattern)`, as in Postgres.
pub(super) const SIMILAR_TO_ESCAPE: Own =
    Own::new("similar_to_escape", "a pattern", types, similar_to_escape);

fn types(given: &[DataType]) -> Option<Types> {
    matches!(given, [pattern] if is_text(pattern)).then(|| (vec![Utf8], Utf8))
}

fn similar_to_escape(call: &Call) -> Result<ArrayRef> {
    Ok(map_texts(&call.array(0)?, |pattern| {
        let (mut regex, mut letters, mut is_in_class) =
            ("^(?s:".to_owned(), pattern.chars(), false);
        while let Some(letter) = letters.next() {
            is_in_class = letter == '[' || is_in_class && letter != ']';
            match letter {
                '\\' => regex.extend([letter].into_iter().chain(letters.next())),
                _ if is_in_class => regex.push(letter),
                '%' => regex.push_str(".*"),
                '_' => regex.push('.'),
                '.' | '^' | '$' => regex.extend(['\\', letter]),
                _ => regex.push(letter),
            }
        }
        regex + ")$"
    }))
}

/// Respells the replacement of a call of `regexp_replace` for Rust's `regex`, in which `$` names a
/// group. In SQL only `\1` does, and `\\` is a backslash.
pub(super) fn respell_replacement(call: &mut ScalarFunctionArgs) -> Result<()> {
    let respell = |replacement: &str| {
        let (mut out, mut letters) = (String::new(), replacement.chars().peekable());
        while let Some(letter) = letters.next() {
            let is_escape = |next: &char| letter == '\\' && matches!(next, '0'..='9' | '&' | '\\');
            match (letter, letters.next_if(is_escape)) {
                // No group has this name. It keeps DataFusion from taking a digit after it for one.
                (_, Some('\\')) => out.push_str("\\${_}"),
                (_, Some('&')) => out.push_str("${0}"),
                // The zero keeps DataFusion from a shortcut for `${1}`, which misreads a pattern with a `|`.
                (_, Some(group)) => out.extend(['$', '{', '0', group, '}']),
                ('$', None) => out.push_str("$$"),
                (letter, None) => out.push(letter),
            }
        }
        out
    };
    let Some(given) = call.args.get_mut(2) else { return Ok(()) };
    let respelled = map_texts(&given.cast_to(&Utf8, None)?.into_array(1)?, respell);
    let respelled = match given {
        ColumnarValue::Array(_) => ColumnarValue::Array(respelled),
        ColumnarValue::Scalar(_) => {
            ColumnarValue::Scalar(ScalarValue::try_from_array(&respelled, 0)?)
        }
    };
    *given = respelled.cast_to(&given.data_type(), None)?;
    Ok(())
}

fn map_texts(texts: &ArrayRef, map: impl Fn(&str) -> String) -> ArrayRef {
    Arc::new(texts.as_string::<i32>().iter().map(|it| it.map(&map)).collect::<StringArray>())
}
