//! Formulas of doubles in fewer passes over their rows.
//!
//! ```text
//! one_nan(abs(one_nan(x - y))) > 0.75       =>      abs(x - y) > 0.75
//! ```
//!
//! DataFusion compares floats by their bits, one at a time, after a pass for the sign of zero; and so each
//! step of a formula is followed by a pass for the sign of NaN. The processor's own comparison
//! needs neither, and takes a vector at a time.

use std::fmt;
use std::sync::Arc;

use arrow::array::{Array, AsArray, BooleanArray, RecordBatch};
use arrow::buffer::NullBuffer;
use arrow::datatypes::{DataType, FieldRef, Float64Type, Schema};
use datafusion::common::tree_node::{Transformed, TransformedResult};
use datafusion::common::{Result, ScalarValue};
use datafusion::logical_expr::ColumnarValue;
use datafusion::logical_expr::Operator::{Eq, Gt, GtEq, Lt, LtEq, Minus, Multiply, NotEq, Plus};
use datafusion::physical_expr::expressions::BinaryExpr;
use datafusion::physical_expr::{PhysicalExpr, ScalarFunctionExpr};

use super::Expr;
use crate::scan::ONE_NAN_NAME;
use crate::scan::bits::{test_each, test_pairs};
use crate::tree::Walk;

/// An expression with the same values as `expr`, which is over `schema`.
pub(super) fn in_fewer_passes(expr: Expr, schema: &Schema) -> Result<Expr> {
    let rewritten = expr.transform_up(|expr| {
        let binary = expr.downcast_ref::<BinaryExpr>();
        let compares = binary.is_some_and(|it| compares_doubles(it, schema));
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

pub(super) fn argument_of<'a>(expr: &'a Expr, function: &str) -> Option<&'a Expr> {
    expr.downcast_ref::<ScalarFunctionExpr>().filter(|it| it.name() == function)?.args().first()
}

fn compares_doubles(expr: &BinaryExpr, schema: &Schema) -> bool {
    let is_double = |it: &Expr| matches!(it.data_type(schema), Ok(DataType::Float64));
    matches!(expr.op(), Eq | NotEq | Lt | LtEq | Gt | GtEq)
        && is_double(expr.right())
        && is_double(expr.left())
}

/// A comparison of two doubles. Every NaN is above every number, and equal to any other.
#[derive(Debug, PartialEq, Eq, Hash)]
pub(super) struct Comparison(BinaryExpr);

impl PhysicalExpr for Comparison {
    fn evaluate(&self, batch: &RecordBatch) -> Result<ColumnarValue> {
        let (operator, rows) = (self.0.op(), batch.num_rows());
        let left = self.0.left().evaluate(batch)?.into_array(rows)?;
        let values = left.as_primitive::<Float64Type>().values();
        let (bits, nulls) = match self.0.right().evaluate(batch)? {
            ColumnarValue::Scalar(ScalarValue::Float64(Some(constant))) if !constant.is_nan() => {
                let bits = match operator {
                    Lt | GtEq => test_each(values, |value| value < constant),
                    LtEq | Gt => test_each(values, |value| value <= constant),
                    _ => test_each(values, |value| value == constant),
                };
                (bits, left.nulls().cloned())
            }
            right => {
                let right = right.into_array(rows)?;
                let others = right.as_primitive::<Float64Type>().values();
                let bits = match operator {
                    Lt | GtEq => test_pairs(values, others, |a, b| !((b <= a) | a.is_nan())),
                    LtEq | Gt => test_pairs(values, others, |a, b| (a <= b) | b.is_nan()),
                    _ => test_pairs(values, others, |a, b| (a == b) | (a.is_nan() & b.is_nan())),
                };
                (bits, NullBuffer::union(left.nulls(), right.nulls()))
            }
        };
        let bits = if matches!(operator, Lt | LtEq | Eq) { bits } else { !&bits };
        Ok(ColumnarValue::Array(Arc::new(BooleanArray::new(bits, nulls))))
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
