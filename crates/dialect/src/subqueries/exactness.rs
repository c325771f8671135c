//! The functions whose answers are known not to depend on the order in which they meet their rows.
//!
//! Only those are listed, so that a function which nobody has thought of costs time and never an answer.

use datafusion::common::DFSchema;
use datafusion::logical_expr::{Expr, ExprSchemable};

/// Whether the aggregate or window function `name` of these `arguments` has one answer for one set of rows.
pub(super) fn ignores_order(name: &str, arguments: &[Expr], input: &DFSchema) -> bool {
    let is_exact = |it: &Expr| {
        it.get_type(input).is_ok_and(|it| it.is_integer() || it.is_decimal() || it.is_temporal())
    };
    match name {
        "count" | "regr_count" | "grouping" | "min" | "max" => true,
        "bool_and" | "bool_or" | "bit_and" | "bit_or" | "bit_xor" => true,
        "median" | "percentile_cont" | "percentile_disc" | "mode" => true,
        "rank" | "dense_rank" | "percent_rank" | "cume_dist" => true,
        "sum" | "avg" => arguments.iter().all(is_exact),
        _ => false,
    }
}

/// Whether the function `name` only counts rows or gives the value of one, and so has one answer for one order.
pub(super) fn only_picks(name: &str) -> bool {
    matches!(
        name,
        "row_number"
            | "ntile"
            | "lag"
            | "lead"
            | "any_value"
            | "first_value"
            | "last_value"
            | "nth_value"
    )
}
