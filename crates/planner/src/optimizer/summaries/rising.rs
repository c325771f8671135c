//! The least and greatest of an expression of one column, from that column's own.
//!
//! If `e` never falls as `x` rises, then over the rows of a cell `max(e(x))` is `e(max(x))`, to the
//! last bit. NaN is the greatest float, and stays NaN. That is why a falling `e` will not do: a
//! cell whose maximum is NaN does not know its greatest number.

use apiary_exec::tree::Walk;
use arrow::datatypes::DataType;
use datafusion::common::tree_node::Transformed;
use datafusion::common::{DFSchema, Result, ScalarValue};
use datafusion::logical_expr::expr::{Case, ScalarFunction};
use datafusion::logical_expr::{BinaryExpr, Cast, Expr, ExprSchemable, Operator};

use super::affine::holds_every;
use super::lineage::{Trace, mentions, table_column};

/// Whether `expr`, which is over the `table`, never falls as `measure` rises, given that what it
/// adds to `steady` is. Where the measure is NULL, it is NULL or what it is for any other value.
pub(super) fn rises(expr: &Expr, measure: &str, table: &DFSchema, steady: &mut Vec<Expr>) -> bool {
    if !mentions(expr, measure) {
        steady.push(expr.clone());
        return true;
    }
    let Expr::Case(Case { expr: subject, when_then_expr, else_expr }) = expr else {
        return match operand(expr, table) {
            Some(operand) => rises(operand, measure, table, steady),
            None => table_column(expr) == Some(measure),
        };
    };
    let conditions = subject.iter().chain(when_then_expr.iter().map(|(condition, _)| condition));
    let branches = when_then_expr.iter().map(|(_, branch)| branch).chain(else_expr);
    !conditions.clone().any(|condition| mentions(condition, measure))
        && conditions.chain(branches).all(|part| rises(part, measure, table, steady))
}

/// The one thing that varies in `expr`, if `expr` keeps its order. Integers may wrap, so do not.
fn operand<'e>(expr: &'e Expr, table: &DFSchema) -> Option<&'e Expr> {
    use Operator::{Divide, Minus, Multiply, Plus};
    let data_type = expr.get_type(table).ok()?;
    match expr {
        Expr::Cast(Cast { expr: inner, .. }) => {
            let from = inner.get_type(table).ok()?;
            (from.is_numeric() && data_type.is_floating() || holds_every(&data_type, &from))
                .then_some(inner)
        }
        Expr::BinaryExpr(BinaryExpr { left, op, right }) => {
            let is_first = right.as_literal().is_some();
            let (operand, constant) = if is_first { (left, right) } else { (right, left) };
            let ScalarValue::Float64(Some(constant)) =
                constant.as_literal()?.cast_to(&DataType::Float64).ok()?
            else {
                return None;
            };
            let keeps_order = match op {
                Plus => true,
                Minus => is_first,
                Multiply => constant > 0.0,
                Divide => is_first && constant > 0.0,
                _ => false,
            };
            let never_wraps =
                data_type.is_floating() || matches!(data_type, DataType::Decimal128(..));
            (keeps_order && never_wraps && constant.is_finite()).then_some(operand)
        }
        Expr::ScalarFunction(ScalarFunction { func, args }) => {
            let (operand, places) = args.split_first()?;
            let rounds =
                matches!(func.name(), "round" | "floor" | "ceil") && data_type.is_floating();
            (rounds && places.iter().all(|it| it.as_literal().is_some())).then_some(operand)
        }
        _ => None,
    }
}

/// `expr`, which is over the `input` that `trace` leads up to, with `value` in place of `column`.
/// `None` if a projection below has mixed that with others, which may be out of reach here.
pub(super) fn with_value(
    expr: &Expr,
    (trace, input): (&Trace, &DFSchema),
    column: &str,
    value: &Expr,
) -> Result<Option<Expr>> {
    let mut is_in_reach = true;
    let replaced = expr.clone().transform_up(|expr| {
        let Expr::Column(_) = expr else { return Ok(Transformed::no(expr)) };
        let resolved = trace.resolve(&expr, input)?;
        if !mentions(&resolved, column) {
            return Ok(Transformed::no(expr));
        }
        is_in_reach &= resolved.column_refs().len() == 1;
        resolved.transform_up(|expr| match expr {
            Expr::Column(_) => Ok(Transformed::yes(value.clone())),
            other => Ok(Transformed::no(other)),
        })
    })?;
    Ok(is_in_reach.then_some(replaced.data))
}
