//! Bounding the calls that look for one match after another.
//!
//! Each search can read to the end of the text before it settles for a short match, as `.*b|a` does in
//! `aaa...`. That takes hours for a few megabytes, which nearly any other pattern gets through at once, so no
//! cost that goes by sizes can tell the two apart. The searches of a long text are therefore first made here,
//! where they can be timed and stopped.

use std::time::Duration;

use arrow::array::{Array, ArrayRef, AsArray};
use arrow::compute::cast;
use arrow::datatypes::{DataType, Int64Type};
use datafusion::common::Result;
use datafusion::functions::regex::compile_regex;
use datafusion::logical_expr::Expr;

use crate::runtime::{cancel, thread_cpu};

/// Of this thread's own time on a processor, for one row.
pub(super) const MOST_TIME: Duration = Duration::from_secs(5);
/// Reading that clock costs more than most searches do.
const SEARCHES_PER_LOOK: usize = 32;

/// The positions of such a call's arguments, after the text and the pattern.
#[derive(Debug, Clone, Copy)]
pub(super) struct Searches {
    start: Option<usize>,
    flags: usize,
    /// Whether it stops at the first match unless it has the flag `g`.
    needs_flag: bool,
}

impl Searches {
    pub(super) fn of(expr: &Expr) -> Option<Searches> {
        let Expr::ScalarFunction(call) = expr else { return None };
        let (start, flags, needs_flag) = match (call.name(), call.args.len()) {
            ("regexp_count", _) => (Some(2), 3, false),
            ("regexp_instr", 4..) => (Some(2), 4, false),
            ("regexp_replace", 4..) => (None, 3, true),
            _ => return None,
        };
        Some(Searches { start, flags, needs_flag })
    }

    /// Whether all rows have one pattern and the same flags. A constant has one value for all rows.
    pub(super) fn have_one_pattern(self, arguments: &[ArrayRef]) -> bool {
        [1, self.flags].iter().all(|&at| arguments.get(at).is_none_or(|it| it.len() == 1))
    }

    /// What times the searches of a row. It gives up once they have passed [`MOST_TIME`].
    pub(super) fn timer(
        self,
        arguments: &[ArrayRef],
    ) -> Result<impl FnMut(usize) -> Result<Duration> + use<>> {
        let column = |position: Option<usize>, kind: DataType| {
            position.and_then(|it| arguments.get(it)).map(|it| cast(it, &kind)).transpose()
        };
        let [texts, patterns, flags] =
            [0, 1, self.flags].map(|it| column(Some(it), DataType::Utf8View));
        let (strings, starts) = ([texts?, patterns?, flags?], column(self.start, DataType::Int64)?);
        // Compiling a pattern can take far longer than searching with it.
        let mut compiled = None;
        Ok(move |row: usize| {
            cancel::check()?;
            let is_given = |it: &&ArrayRef| it.is_valid(row % it.len());
            let [text, pattern, flags] = strings.each_ref().map(|it| {
                let given = it.as_ref().filter(is_given);
                given.map_or("", |it| it.as_string_view().value(row % it.len()))
            });
            if self.needs_flag && !flags.contains('g') {
                return Ok(Duration::ZERO);
            }
            let source = (pattern.to_owned(), flags.replace('g', ""));
            compiled.take_if(|(earlier, _)| *earlier != source);
            let (_, regex) = compiled.get_or_insert_with(|| {
                let regex = compile_regex(pattern, Some(&source.1));
                (source, regex)
            });
            // The call itself says what is wrong with its arguments.
            let Ok(regex) = regex else { return Ok(Duration::ZERO) };
            let start = starts.as_ref().filter(is_given);
            let start = start.map_or(1, |it| it.as_primitive::<Int64Type>().value(row % it.len()));
            let start = text.char_indices().nth(start.max(1) as usize - 1);
            let (rest, began) = (start.map_or("", |it| &text[it.0..]), thread_cpu());
            for (searches, _) in (1_usize..).zip(regex.find_iter(rest)) {
                cancel::check()?;
                if searches % SEARCHES_PER_LOOK == 0 && thread_cpu() > began + MOST_TIME {
                    break;
                }
            }
            Ok(thread_cpu().saturating_sub(began))
        })
    }
}
