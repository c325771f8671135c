//! Formulas of doubles in fewer passes over their rows.
//!
//! ```text
//! one_nan(abs(one_nan(x - y))) > 0.75       =>      abs(x - y) > 0.75
//! ```
//!
//! DataFusion compares floats by their bits, one at a time, after a pass for the sign of zero; and so each
//! step of a formula is followed by a pass for the sign of NaN. The processor's own comparison with a
//! constant needs neither, and takes a vector at a time.

use std::fmt;
use std::sync::Arc;

use arrow::array::{Array, AsArray, BooleanArray, RecordBatch};
use arrow::datatypes::{FieldRef, Float64Type, Schema};
use datafusion::common::tree_node::{Transformed, TransformedResult, TreeNode};
use datafusion::common::{Result, ScalarValue};
use datafusion::logical_expr::ColumnarValue;
use datafusion::logical_expr::Operator::{Eq, Gt, GtEq, Lt, LtEq, Minus, Multiply, NotEq, Plus};
use datafusion::physical_expr::expressions::{BinaryExpr, Literal};
use datafusion::physical_expr::{PhysicalExpr, ScalarFunctionExpr};

use super::Expr;
use crate::scan::ONE_NAN_NAME;
use crate::scan::bits::test_each;

/// An expression with the same values as `expr`.
pub(super) fn in_fewer_passes(expr: Expr) -> Result<Expr> {
    let rewritten = expr.transform_up(|expr| {
        let binary = expr.downcast_ref::<BinaryExpr>();
        let compares = binary.is_some_and(|it| constant_of(it).is_some());
        // A NaN that comes out of these is looked after further up, whichever NaN went in.
        let operands = match (compares, argument_of(&expr, ONE_NAN_NAME)) {
            (true, _) => expr.children().into_iter().map(with_any_nan).collect::<Result<_>>()?,
            (_, Some(argument)) => vec![with_any_nan(argument)?],
            _ => return Ok(Transformed::no(expr)),
        };
        let rewritten = match binary {
            Some(comparison) => {
                Arc::new(Comparison(comparison.clone())).with_new_children(operands)
            }
            None => expr.with_new_children(operands),
        };
        rewritten.map(Transformed::yes)
    });
    rewritten.data()
}

/// `expr`, except that its NaNs may have either sign.
fn with_any_nan(expr: &Expr) -> Result<Expr> {
    if let Some(argument) = argument_of(expr, ONE_NAN_NAME) {
        return with_any_nan(argument);
    }
    let is_arithmetic = |it: &BinaryExpr| matches!(it.op(), Plus | Minus | Multiply);
    if !expr.downcast_ref().is_some_and(is_arithmetic) && argument_of(expr, "abs").is_none() {
        return Ok(Arc::clone(expr));
    }
    let operands = expr.children().into_iter().map(with_any_nan).collect::<Result<_>>()?;
    Arc::clone(expr).with_new_children(operands)
}

fn argument_of<'a>(expr: &'a Expr, function: &str) -> Option<&'a Expr> {
    expr.downcast_ref::<ScalarFunctionExpr>().filter(|it| it.name() == function)?.args().first()
}

/// The number with which `expr` compares a double, if it does.
fn constant_of(expr: &BinaryExpr) -> Option<f64> {
    match (expr.op(), expr.right().downcast_ref::<Literal>()?.value()) {
        (Eq | NotEq | Lt | LtEq | Gt | GtEq, ScalarValue::Float64(it)) => {
            it.filter(|it| !it.is_nan())
        }
        _ => None,
    }
}

/// A comparison that has a [`constant_of`]. Every NaN is above every number.
#[derive(Debug, PartialEq, Eq, Hash)]
struct Comparison(BinaryExpr);

impl PhysicalExpr for Comparison {
    fn evaluate(&self, batch: &RecordBatch) -> Result<ColumnarValue> {
        let operand = self.0.left().evaluate(batch)?.into_array(batch.num_rows())?;
        let (Some(values), Some(constant)) =
            (operand.as_primitive_opt::<Float64Type>().map(|it| it.values()), constant_of(&self.0))
        else {
            return self.0.evaluate(batch);
        };
        let bits = match self.0.op() {
            Lt | GtEq => test_each(values, |value| value < constant),
            LtEq | Gt => test_each(values, |value| value <= constant),
            _ => test_each(values, |value| value == constant),
        };
        let bits = if matches!(self.0.op(), Lt | LtEq | Eq) { bits } else { !&bits };
        Ok(ColumnarValue::Array(Arc::new(BooleanArray::new(bits, operand.nulls().cloned()))))
    }

    fn return_field(&self, schema: &Schema) -> Result<FieldRef> {
        self.0.return_field(schema)
    }

    fn children(&self) -> Vec<&Expr> {
        self.0.children()
    }

    fn with_new_children(self: Arc<Self>, operands: Vec<Expr>) -> Result<Expr> {
        let [left, right] = operands.try_into().expect("a comparison has two operands");
        Ok(Arc::new(Comparison(BinaryExpr::new(left, *self.0.op(), right))))
    }

    fn fmt_sql(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.0.fmt_sql(f)
    }
}

impl fmt::Display for Comparison {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.0.fmt(f)
    }
}
