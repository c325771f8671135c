//! Running means and spreads, in parts that can be carried from day to day.
//!
//! | written | its parts |
//! | --- | --- |
//! | `avg` | a count and a sum |
//! | `var`, `stddev` and their `_pop` forms | those, and the [squares](squares_of_both) of the distances from the mean; and the extremes, so that equal values have no spread at all |

use arrow::datatypes::DataType;
use datafusion::common::Result;
use datafusion::execution::{FunctionRegistry, SessionState};
use datafusion::logical_expr::expr::WindowFunction;
use datafusion::logical_expr::{Expr, ExprSchemable, Window, cast, ident, lit, when};

/// The part that stands for the squares. It comes straight after its count and its sum.
pub(super) const SQUARES: &str = "var_pop";

/// `window` with the parts of each mean or spread of floats in its place, if it has any, and its columns in terms of that.
pub(super) fn of(state: &SessionState, window: &Window) -> Result<Option<(Window, Vec<Expr>)>> {
    let columns = window.input.schema().columns();
    let (mut calls, mut outputs) =
        (Vec::new(), Vec::from_iter(columns.iter().cloned().map(Expr::from)));
    for (written, result) in window.window_expr.iter().zip(&window.schema.fields()[columns.len()..])
    {
        let mut add = |call: Expr| {
            let name = format!("__running_{}_part_{}", columns.len(), calls.len());
            calls.push(call.alias(&name));
            ident(name)
        };
        let output = match written.clone().unalias_nested().data {
            Expr::WindowFunction(call)
                if matches!(
                    call.fun.name(),
                    "avg" | "var" | "var_pop" | "stddev" | "stddev_pop"
                ) =>
            {
                let name = call.fun.name();
                match call.params.args[0].get_type(window.input.schema())? {
                    DataType::Float64 => from_parts(state, name, &mut |part| {
                        let fun = state.udaf(part)?.into();
                        Ok(add(WindowFunction { fun, ..(*call).clone() }.into()))
                    })?,
                    _ => return Ok(None),
                }
            }
            call => add(call),
        };
        outputs.push(output.alias(result.name()));
    }
    let has_parts = calls.len() > window.window_expr.len();
    has_parts.then(|| Ok((Window::try_new(calls, window.input.clone())?, outputs))).transpose()
}

/// The aggregate `name`, from each `part` that it needs.
fn from_parts(
    state: &SessionState,
    name: &str,
    part: &mut dyn FnMut(&str) -> Result<Expr>,
) -> Result<Expr> {
    let (count, sum) = (float(part("count")?), part("sum")?);
    if name == "avg" {
        // Where the count is zero the sum is NULL.
        return Ok(sum / count);
    }
    let (squares, is_level) = (part(SQUARES)?, (part("max")? - part("min")?).eq(lit(0.0)));
    let freedom = if name.ends_with("_pop") { count } else { count - lit(1.0) };
    let squares = when(is_level, lit(0.0)).otherwise(squares)?;
    let variance = when(freedom.clone().gt(lit(0.0)), squares / freedom).end()?;
    Ok(if name.starts_with("var") { variance } else { state.udf("sqrt")?.call(vec![variance]) })
}

/// The count, the sum and the squares of some values, from their count, their sum and their [`SQUARES`].
pub(super) fn with_squares([count, sum, variance]: [Expr; 3]) -> [Expr; 3] {
    [count.clone(), sum, variance * float(count)]
}

/// The sum of the squared distances of two sets of values from their common mean, given the count, the sum and the
/// squares of each. The sum is NULL for a set that has none.
pub(super) fn squares_of_both(one: [Expr; 3], other: [Expr; 3]) -> Result<Expr> {
    let ([count, sum, squares], [others, other_sum, other_squares]) = (one, other);
    let (count, others) = (float(count), float(others));
    let distance = sum.clone() / count.clone() - other_sum.clone() / others.clone();
    let weight = count.clone() * others.clone() / (count + others);
    let both = squares.clone() + other_squares.clone() + distance.clone() * distance * weight;
    when(sum.is_null(), other_squares).when(other_sum.is_null(), squares).otherwise(both)
}

fn float(count: Expr) -> Expr {
    cast(count, DataType::Float64)
}
