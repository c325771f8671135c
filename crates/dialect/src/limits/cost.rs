//! What the functions and operators cost that can take far more time or memory than their
//! arguments take room. The factors are measured, and rounded up.

use arrow::array::{Array, ArrayRef, AsArray};
use arrow::compute::cast;
use arrow::compute::kernels::length::length;
use arrow::datatypes::{DataType, Float64Type};
use datafusion::common::Result;
use datafusion::logical_expr::{Expr, Operator};
use regex_syntax::ast::parse::Parser;
use regex_syntax::ast::{Ast, RepetitionKind, RepetitionRange};

use super::searches::Searches;

/// What compiling takes for each byte of a pattern, and for each class such as `\w`, which stands
/// for hundreds of ranges of Unicode.
const COMPILING_BYTES_PER_BYTE: f64 = 256.0;
const COMPILING_BYTES_PER_CLASS: f64 = 8_192.0;
/// A longer pattern is refused for its length alone, so it need not be parsed.
const LONGEST_PARSED_BYTES: usize = 256 << 10;

/// Of one row, at worst.
#[derive(Debug, Clone, Copy, Default)]
pub(super) struct Cost {
    pub(super) bytes: f64,
    /// Each takes from one to ten nanoseconds.
    pub(super) steps: f64,
}

/// The arguments of one row.
pub(super) struct Row<'a> {
    /// The size of each.
    pub(super) bytes: &'a [f64],
    /// The second, if it is a regular expression.
    pub(super) pattern: Cost,
}

/// How the cost of a call follows from its arguments.
#[derive(Debug, Clone, Copy)]
pub(super) struct Model {
    pub(super) has_regex: bool,
    /// The position of the flags of that, if the call has any.
    pub(super) flags: Option<usize>,
    /// Set if it looks for one match after another. Its cost is then that of finding one.
    pub(super) searches: Option<Searches>,
    pub(super) cost: fn(&Row) -> Cost,
}

impl Row<'_> {
    fn size(&self, argument: usize) -> f64 {
        self.bytes.get(argument).copied().unwrap_or(0.0)
    }

    fn all(&self) -> f64 {
        self.bytes.iter().sum()
    }

    fn product(&self) -> f64 {
        self.size(0) * self.size(1)
    }
}

impl Model {
    /// `None` for all that is about as costly as reading its arguments.
    pub(super) fn of(expr: &Expr) -> Option<Model> {
        use Operator::{RegexIMatch, RegexMatch, RegexNotIMatch, RegexNotMatch};
        let (flags, searches) = (position_of_flags(expr), Searches::of(expr));
        let plain = |cost| Some(Model { has_regex: false, flags, searches, cost });
        let regex = |cost| Some(Model { has_regex: true, flags, searches, cost });
        let function = match expr {
            Expr::ScalarFunction(call) => call.name(),
            Expr::Like(_) => {
                return plain(|row| Cost {
                    bytes: COMPILING_BYTES_PER_BYTE * row.size(1),
                    steps: row.product(),
                });
            }
            Expr::SimilarTo(_) => return regex(matching),
            Expr::BinaryExpr(binary) => match binary.op {
                RegexMatch | RegexIMatch | RegexNotMatch | RegexNotIMatch => {
                    return regex(matching);
                }
                _ => return None,
            },
            _ => return None,
        };
        match function {
            "regexp_like" | "regexp_match" | "regexp_count" | "regexp_instr" => regex(matching),
            // Without flags there is one match, of which each `\1` in the replacement is a copy.
            "regexp_replace" => regex(|row| {
                let copies = if row.bytes.len() > 3 { row.size(2) } else { row.size(2) / 2.0 };
                Cost { bytes: row.pattern.bytes + row.size(0) * copies, ..matching(row) }
            }),
            "regexp_split_to_array" => {
                regex(|row| Cost { bytes: row.pattern.bytes + 8.0 * row.size(0), ..matching(row) })
            }
            "json_extract_path"
            | "json_extract_path_text"
            | "json_child"
            | "json_child_text"
            | "json_typeof"
            | "json_array_length" => plain(|row| Cost {
                bytes: 2.0 * row.all(),
                steps: row.size(0) * row.bytes.len() as f64,
            }),
            "replace" => plain(|row| memory(row.size(0) * row.size(2) / row.size(1).max(1.0))),
            "to_char" => plain(|row| memory(32.0 * row.size(1))),
            "string_to_array" => plain(|row| memory(8.0 * row.size(0))),
            "levenshtein" => plain(|row| Cost { bytes: 8.0 * row.all(), steps: row.product() }),
            "strpos" => plain(|row| Cost { bytes: 0.0, steps: row.product() / 32.0 }),
            "btrim" | "ltrim" | "rtrim" => {
                plain(|row| Cost { bytes: 4.0 * row.size(1), steps: row.product() / 4.0 })
            }
            "array_distinct" | "array_union" | "array_intersect" | "array_except" => {
                plain(|row| memory(12.0 * row.all()))
            }
            "array_has_all" | "array_has_any" => {
                plain(|row| Cost { bytes: 4.0 * row.all(), steps: row.product() / 64.0 })
            }
            _ => None,
        }
    }
}

pub(super) fn position_of_flags(expr: &Expr) -> Option<usize> {
    let Expr::ScalarFunction(call) = expr else { return None };
    let position = match call.name() {
        "regexp_like" | "regexp_match" => 2,
        "regexp_count" | "regexp_replace" => 3,
        "regexp_instr" => 4,
        _ => return None,
    };
    (position < call.args.len()).then_some(position)
}

fn memory(bytes: f64) -> Cost {
    Cost { bytes, steps: bytes / 8.0 }
}

fn matching(row: &Row) -> Cost {
    Cost { bytes: row.pattern.bytes, steps: row.size(0) * row.pattern.steps }
}

/// The memory to compile `pattern`, and the steps that it can take for each byte of text.
pub(super) fn of_regex(pattern: &str, flags: &str) -> Cost {
    // DataFusion puts the flags into the pattern unread, and `x` changes what a repetition repeats.
    let pattern = &match flags.replace('g', "") {
        flags if flags.is_empty() => pattern.to_owned(),
        flags => format!("(?{flags}){pattern}"),
    };
    let classes = pattern.bytes().filter(|&byte| byte == b'\\').count() as f64;
    let length = pattern.len() as f64;
    let bytes = COMPILING_BYTES_PER_BYTE * length + COMPILING_BYTES_PER_CLASS * classes;
    // Only a counted repetition makes more states than the pattern has bytes.
    let repeats = pattern.contains('{') && pattern.len() <= LONGEST_PARSED_BYTES;
    let tree = repeats.then(|| Parser::new().parse(pattern).ok()).flatten();
    Cost { bytes, steps: tree.as_ref().map_or(length, states) }
}

/// The parser bounds how deep this goes.
fn states(tree: &Ast) -> f64 {
    use RepetitionRange::{AtLeast, Bounded, Exactly};
    match tree {
        Ast::Repetition(repetition) => match repetition.op.kind {
            RepetitionKind::Range(Exactly(times) | AtLeast(times) | Bounded(_, times)) => {
                f64::from(times.max(1)) * states(&repetition.ast)
            }
            _ => states(&repetition.ast),
        },
        Ast::Group(group) => states(&group.ast),
        Ast::Alternation(choices) => choices.asts.iter().map(states).sum(),
        Ast::Concat(parts) => parts.asts.iter().map(states).sum(),
        _ => 1.0,
    }
}

/// The size of each of `values`.
pub(super) fn sizes(values: &ArrayRef) -> Result<Vec<f64>> {
    let whole = |array: &dyn Array| array.to_data().get_slice_memory_size().map(|it| it as f64);
    let unit_bytes = match values.data_type() {
        DataType::Dictionary(_, plain) => return sizes(&cast(values, plain)?),
        kind if kind.is_string() || kind.is_binary() => 1.0,
        DataType::List(_) => {
            let elements = values.as_list::<i32>().values();
            whole(elements)? / elements.len().max(1) as f64
        }
        _ => return Ok(vec![whole(values)? / values.len() as f64; values.len()]),
    };
    let lengths = cast(&length(values)?, &DataType::Float64)?;
    let lengths = lengths.as_primitive::<Float64Type>().iter();
    Ok(lengths.map(|length| length.unwrap_or(0.0) * unit_bytes).collect())
}
