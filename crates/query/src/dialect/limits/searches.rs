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

    /// Whether those of one `row` end within [`MOST_TIME`]. A constant has one value for all rows.
    pub(super) fn end_in_time(self, arguments: &[ArrayRef], row: usize) -> Result<bool> {
        let value = |position: Option<usize>, kind: DataType| {
            let values = position.and_then(|it| arguments.get(it));
            let value = values.map(|it| cast(&it.slice(row % it.len(), 1), &kind)).transpose();
            value.map(|it| it.filter(|it| it.is_valid(0)))
        };
        let [text, pattern, flags] =
            [0, 1, self.flags].map(|it| value(Some(it), DataType::Utf8View));
        let (text, pattern, flags) = (text?, pattern?, flags?);
        let [text, pattern, flags] = [&text, &pattern, &flags]
            .map(|it| it.as_ref().map_or("", |it| it.as_string_view().value(0)));
        if self.needs_flag && !flags.contains('g') {
            return Ok(true);
        }
        // The call itself says what is wrong with its arguments.
        let Ok(regex) = compile_regex(pattern, Some(&flags.replace('g', ""))) else {
            return Ok(true);
        };
        let start = value(self.start, DataType::Int64)?;
        let start = start.map_or(1, |it| it.as_primitive::<Int64Type>().value(0).max(1));
        let start = text.char_indices().nth(start as usize - 1).map_or(text.len(), |it| it.0);
        let deadline = thread_cpu() + MOST_TIME;
        for (searches, _) in regex.find_iter(&text[start..]).enumerate() {
            cancel::check()?;
            if searches % SEARCHES_PER_LOOK == 0 && thread_cpu() > deadline {
                return Ok(false);
            }
        }
        Ok(true)
    }
}
