//! A column of text is never taken for intervals unless a cast says so, since any number in it would pass for seconds.
//! DataFusion refuses these itself, but our own coercion would not.

use apiary_exec::error::Error;
use arrow::datatypes::DataType::{Duration, Interval};
use datafusion::common::{DFSchema, Result};
use datafusion::logical_expr::{Expr, ExprSchemable};

/// Fails if `expr` needs one type for both. The planner has already refused that of an operator.
pub(crate) fn refuse(expr: &Expr, schema: &DFSchema) -> Result<()> {
    let check = |values: Vec<&Expr>| {
        let is_interval = |it: &&Expr| matches!(it.get_type(schema), Ok(Interval(_) | Duration(_)));
        let is_text =
            |it: &&Expr| it.any_column_refs() && it.get_type(schema).is_ok_and(|it| it.is_string());
        match values.iter().any(is_interval) && values.iter().any(is_text) {
            true => {
                Err(Error::invalid("text is used where an interval is expected; CAST it").into())
            }
            false => Ok(()),
        }
    };
    match expr {
        Expr::InList(test) => check([&*test.expr].into_iter().chain(&test.list).collect()),
        Expr::Between(test) => check(vec![&test.expr, &test.low, &test.high]),
        Expr::Case(case) => {
            let (whens, thens): (Vec<_>, Vec<_>) =
                case.when_then_expr.iter().map(|(when, then)| (&**when, &**then)).unzip();
            check(case.expr.as_deref().into_iter().chain(whens).collect())?;
            check(case.else_expr.as_deref().into_iter().chain(thens).collect())
        }
        Expr::ScalarFunction(call)
            if matches!(
                call.name(),
                "coalesce" | "nullif" | "greatest" | "least" | "make_array"
            ) =>
        {
            check(call.args.iter().collect())
        }
        Expr::WindowFunction(call) if matches!(call.fun.name(), "lag" | "lead") => {
            check(call.params.args.iter().collect())
        }
        _ => Ok(()),
    }
}
