//! Bounding the calls that look for one match after another.
//!
//! Each search can read to the end of the text before it settles for a short match, as `.*b|a` does in
//! `aaa...`. That takes hours for a few megabytes, which nearly any other pattern gets through at once, so no
//! cost that goes by sizes can tell the two apart. The searches of a long text are therefore first made here,
//! where they can be timed and stopped.

use std::time::Duration;

use apiary_exec::runtime::{cancel, thread_cpu};
use arrow::array::{Array, ArrayRef, AsArray};
use arrow::compute::cast;
use arrow::datatypes::{DataType, Int64Type};
use datafusion::common::Result;
use datafusion::functions::regex::compile_regex;
use datafusion::logical_expr::Expr;

use super::calls::MOST_PER_ROW;
use super::cost::position_of_flags;

/// Of this thread's own time on a processor, for one row.
pub(super) const MOST_TIME: Duration = Duration::from_secs(5);
/// Reading that clock costs more than most searches do.
const SEARCHES_PER_LOOK: usize = 32;

/// The positions of such a call's arguments, after the text and the pattern.
#[derive(Debug, Clone, Copy)]
pub(super) struct Searches {
    start: Option<usize>,
    flags: Option<usize>,
    /// A call that has one stops at the first match unless it has the flag `g`.
    replacement: Option<usize>,
}

/// What the searches of one row came to.
#[derive(Default)]
pub(super) struct Found {
    pub(super) time: Duration,
    /// The most that replacing the matches can make, if they are to be replaced and were looked for.
    pub(super) made_bytes: Option<usize>,
}

impl Searches {
    pub(super) fn of(expr: &Expr) -> Option<Searches> {
        let Expr::ScalarFunction(call) = expr else { return None };
        let (start, replacement) = match (call.name(), call.args.len()) {
            ("regexp_count", _) | ("regexp_instr", 4..) => (Some(2), None),
            ("regexp_replace", 4..) => (None, Some(2)),
            ("regexp_split_to_array", _) => (None, None),
            _ => return None,
        };
        Some(Searches { start, flags: position_of_flags(expr), replacement })
    }

    /// What times the searches of a row. It gives up once the row is sure to be refused.
    pub(super) fn timer(
        self,
        arguments: &[ArrayRef],
    ) -> Result<impl FnMut(usize) -> Result<Found> + use<>> {
        let column = |position: Option<usize>, kind: DataType| {
            position.and_then(|it| arguments.get(it)).map(|it| cast(it, &kind)).transpose()
        };
        let [texts, patterns, flags, replacements] =
            [Some(0), Some(1), self.flags, self.replacement]
                .map(|it| column(it, DataType::Utf8View));
        let strings = [texts?, patterns?, flags?, replacements?];
        let starts = column(self.start, DataType::Int64)?;
        // Compiling a pattern can take far longer than searching with it.
        let mut compiled = None;
        Ok(move |row: usize| {
            cancel::check()?;
            let [text, pattern, flags, replacement] =
                strings.each_ref().map(|it| text_at(it.as_ref(), row));
            if self.replacement.is_some() && !flags.contains('g') {
                return Ok(Found::default());
            }
            let source = (pattern.to_owned(), flags.replace('g', ""));
            compiled.take_if(|(earlier, _)| *earlier != source);
            let (_, regex) = compiled.get_or_insert_with(|| {
                let regex = compile_regex(pattern, Some(&source.1));
                (source, regex)
            });
            // The call itself says what is wrong with its arguments.
            let Ok(regex) = regex else { return Ok(Found::default()) };
            let start = starts.as_ref().filter(|it| it.is_valid(row % it.len()));
            let start = start.map_or(1, |it| it.as_primitive::<Int64Type>().value(row % it.len()));
            let start = text.char_indices().nth(start.max(1) as usize - 1);
            let (rest, began) = (start.map_or("", |it| &text[it.0..]), thread_cpu());
            // Each `\1` is a copy of a part of the match.
            let copies = replacement.matches('\\').count();
            let mut made_bytes = self.replacement.map_or(0, |_| text.len());
            for (searches, found) in (1_usize..).zip(regex.find_iter(rest)) {
                cancel::check()?;
                made_bytes += replacement.len() + copies * found.len();
                let is_late = searches % SEARCHES_PER_LOOK == 0 && thread_cpu() > began + MOST_TIME;
                if is_late || made_bytes as f64 > MOST_PER_ROW.bytes {
                    break;
                }
            }
            let time = thread_cpu().saturating_sub(began);
            Ok(Found { time, made_bytes: self.replacement.map(|_| made_bytes) })
        })
    }
}

/// The value in `row` of a column of views, or nothing. A constant has one value for all rows.
pub(super) fn text_at(texts: Option<&ArrayRef>, row: usize) -> &str {
    let given = texts.filter(|it| !it.is_empty() && it.is_valid(row % it.len()));
    given.map_or("", |it| it.as_string_view().value(row % it.len()))
}
