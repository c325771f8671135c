//! A guard against a bug in DataFusion 55 that counts zero twice.
//!
//! A sensor that rounds -0.04 reports -0.0. That equals 0.0 in a comparison, a join and a `GROUP BY`,
//! but `count(DISTINCT x)` tells the two apart by their bits.

use datafusion::common::config::ConfigOptions;
use datafusion::common::tree_node::Transformed;
use datafusion::common::{DFSchema, Result, ScalarValue};
use datafusion::logical_expr::expr_rewriter::FunctionRewrite;
use datafusion::logical_expr::{Expr, ExprSchemable, lit};

/// Adds zero to the floats of a `DISTINCT` aggregate, which changes none but the negative zero.
#[derive(Debug)]
pub(crate) struct OneZero;

impl FunctionRewrite for OneZero {
    fn name(&self) -> &str {
        "one_zero"
    }

    fn rewrite(
        &self,
        mut expr: Expr,
        schema: &DFSchema,
        _: &ConfigOptions,
    ) -> Result<Transformed<Expr>> {
        let argument = match &mut expr {
            // With `ORDER BY`, the argument must stay the same as the key.
            Expr::AggregateFunction(call)
                if call.params.distinct && call.params.order_by.is_empty() =>
            {
                call.params.args.first_mut()
            }
            Expr::WindowFunction(call) if call.params.distinct => call.params.args.first_mut(),
            _ => None,
        };
        let typed = argument.and_then(|it| Some((it.get_type(schema).ok()?, it)));
        let Some((float, argument)) = typed.filter(|(kind, _)| kind.is_floating()) else {
            return Ok(Transformed::no(expr));
        };
        *argument = std::mem::take(argument) + lit(ScalarValue::new_zero(&float)?);
        Ok(Transformed::yes(expr))
    }
}
