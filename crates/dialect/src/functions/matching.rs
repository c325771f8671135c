//! `SIMILAR TO`, `regexp_split_to_array`, and the replacement text of `regexp_replace`.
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
//!
//! `regexp_instr` looks for a group in the first match, whichever match it is asked for.
//!
//! ```sql
//! SELECT regexp_instr('ab ab', 'a(b)', 1, 2, 'i', 1), regexp_instr('ab ab', 'a(b)', 1, 3, 'i', 1)
//! ----
//! 5 0
//! ```

use std::sync::Arc;

use arrow::array::{ArrayRef, AsArray, ListBuilder, StringArray, StringBuilder};
use arrow::datatypes::DataType::{self, Utf8};
use arrow::datatypes::Int64Type;
use datafusion::common::{Result, ScalarValue, exec_datafusion_err};
use datafusion::functions::regex::{compile_regex, regexp_instr};
use datafusion::logical_expr::{ColumnarValue, ScalarFunctionArgs};

use super::own::{Call, Last, Own, Types, is_text};

/// `text SIMILAR TO pattern` is planned as `text ~ similar_to_escape(pattern)`, as in Postgres.
pub(super) const SIMILAR_TO_ESCAPE: Own =
    Own::new("similar_to_escape", "a pattern", types, similar_to_escape);

/// `text LIKE pattern ESCAPE e` is planned as `text LIKE with_backslashes(pattern, e)`.
pub(super) const WITH_BACKSLASHES: Own = Own::new(
    "with_backslashes",
    "a pattern and its escape",
    |given| (given.len() == 2 && given.iter().all(is_text)).then(|| (vec![Utf8; 2], Utf8)),
    |call| {
        let (patterns, escapes) = (call.array(0)?, call.array(1)?);
        let respelled = |(pattern, escape)| {
            with_backslashes(pattern, escape).ok_or_else(|| {
                exec_datafusion_err!(
                    "the ESCAPE of a LIKE is one character, which cannot end the pattern"
                )
            })
        };
        let rows = patterns.as_string::<i32>().iter().zip(escapes.as_string::<i32>());
        let rows = rows.map(|(pattern, escape)| pattern.zip(escape).map(respelled).transpose());
        Ok(Arc::new(rows.collect::<Result<StringArray>>()?))
    },
);

pub(super) const REGEXP_SPLIT_TO_ARRAY: Own = Own::new(
    "regexp_split_to_array",
    "a text and a pattern; for flags, begin the pattern with (?i) or the like",
    |given| {
        let fits = given.len() == 2 && given.iter().all(is_text);
        fits.then(|| (vec![Utf8; 2], DataType::new_list(Utf8, true)))
    },
    split,
);

fn split(call: &Call) -> Result<ArrayRef> {
    let (texts, patterns) = (call.array(0)?, call.array(1)?);
    let (mut lists, mut last) = (ListBuilder::new(StringBuilder::new()), Last::new());
    for (text, pattern) in texts.as_string::<i32>().iter().zip(patterns.as_string::<i32>()) {
        let Some((text, pattern)) = text.zip(pattern) else {
            lists.append_null();
            continue;
        };
        let mut start = 0;
        for found in last.get(pattern, |it| Ok(compile_regex(it, None)?))?.find_iter(text) {
            // As in Postgres, an empty match cuts nothing off either end.
            if !found.is_empty() || (start + 1..text.len()).contains(&found.start()) {
                lists.values().append_value(&text[start..found.start()]);
                start = found.end();
            }
        }
        lists.values().append_value(&text[start..]);
        lists.append(true);
    }
    Ok(Arc::new(lists.finish()))
}

/// Makes a `regexp_instr` that asks for a group of the nth match ask for the first from where that begins.
pub(super) fn start_at_the_match(call: &mut ScalarFunctionArgs) -> Result<()> {
    if call.args.len() < 6 {
        return Ok(());
    }
    let mut whole = call.clone();
    whole.args.truncate(5);
    whole.arg_fields.truncate(5);
    let starts = regexp_instr().invoke_with_args(whole)?.into_array(call.number_rows)?;
    let past_the_end = |start| if start == 0 { i64::from(i32::MAX) } else { start };
    let starts = starts.as_primitive::<Int64Type>().unary::<_, Int64Type>(past_the_end);
    call.args[2] = ColumnarValue::Array(Arc::new(starts));
    call.args[3] = ScalarValue::Int64(Some(1)).into();
    Ok(())
}

fn types(given: &[DataType]) -> Option<Types> {
    matches!(given, [pattern] if is_text(pattern)).then(|| (vec![Utf8], Utf8))
}

/// `pattern` with a backslash for its `escape`, which is one character or none, unless it is malformed.
pub(crate) fn with_backslashes(pattern: &str, escape: &str) -> Option<String> {
    (escape.chars().count() <= 1).then_some(())?;
    let (mut letters, mut respelled) = (pattern.chars(), String::new());
    while let Some(letter) = letters.next() {
        let is_escape = escape.starts_with(letter);
        let letter = if is_escape { letters.next()? } else { letter };
        if letter == '\\' || is_escape && matches!(letter, '%' | '_') {
            respelled.push('\\');
        }
        respelled.push(letter);
    }
    Some(respelled)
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
