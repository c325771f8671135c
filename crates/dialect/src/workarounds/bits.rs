//! ```sql
//! SELECT -(a & b), a & -a FROM (SELECT value AS a, value + 1 AS b FROM range(6, 7)) t
//! ----
//! -6 2
//! ```
//!
//! ```sql
//! SELECT a # a FROM (VALUES (1), (NULL)) t(a)
//! ----
//! 0
//! NULL
//! ```
//!
//! ```sql
//! SELECT 1.5e0 & 3
//! ----
//! error
//! ```
//!
//! When DataFusion 55 simplifies operations on bits, it takes a minus sign to flip every bit. So near one of
//! them `-x` becomes `0 - x`. It also cancels an operand that a chain of `#` has twice, even if that is NULL.
//! And it makes a whole number of a fraction.

use apiary_exec::error::Error;
use apiary_exec::tree::Walk;
use arrow::datatypes::DataType::{self, Decimal128};
use datafusion::common::tree_node::Transformed;
use datafusion::common::{DFSchema, Result, ScalarValue};
use datafusion::functions::expr_fn::nullif;
use datafusion::logical_expr::Operator::{
    BitwiseAnd, BitwiseOr, BitwiseShiftLeft, BitwiseShiftRight, BitwiseXor,
};
use datafusion::logical_expr::utils::split_binary;
use datafusion::logical_expr::{BinaryExpr, Expr, ExprSchemable, lit};

/// Must come before coercion, whose casts could not be told from written ones.
pub(super) fn refuse_fractions(both: &BinaryExpr, schema: &DFSchema) -> Result<()> {
    let is_fraction = |it: DataType| it.is_floating() || matches!(it, Decimal128(_, 1..));
    if matches!(both.op, BitwiseAnd | BitwiseOr | BitwiseXor | BitwiseShiftLeft | BitwiseShiftRight)
        && [&both.left, &both.right].iter().any(|it| it.get_type(schema).is_ok_and(is_fraction))
    {
        let why = "~, &, |, #, << and >> take only whole numbers; cast this one to BIGINT";
        return Err(Error::invalid(why).into());
    }
    Ok(())
}

pub(super) fn works_on_bits(expr: &Expr) -> bool {
    matches!(expr, Expr::BinaryExpr(it) if matches!(it.op, BitwiseAnd | BitwiseOr | BitwiseXor))
}

/// `expr`, which has been coerced, with the same meaning and neither of those forms.
pub(super) fn with_safe_bits(expr: Expr, schema: &DFSchema) -> Result<Transformed<Expr>> {
    if !expr.exists(|it| Ok(works_on_bits(it)))? {
        return Ok(Transformed::no(expr));
    }
    expr.transform_up(|expr| match expr {
        Expr::Negative(number) if number.get_type(schema)?.is_integer() => {
            let zero = ScalarValue::new_zero(&number.get_type(schema)?)?;
            Ok(Transformed::yes(lit(zero) - *number))
        }
        Expr::BinaryExpr(mut both)
            if both.op == BitwiseXor
                && operands(&both.right).iter().any(|it| operands(&both.left).contains(it)) =>
        {
            // This changes no value, and hides the right side from the left.
            let null = lit(ScalarValue::try_new_null(&both.right.get_type(schema)?)?);
            *both.right = nullif(*both.right, null);
            Ok(Transformed::yes(Expr::BinaryExpr(both)))
        }
        other => Ok(Transformed::no(other)),
    })
}

fn operands(chain: &Expr) -> Vec<&Expr> {
    split_binary(chain, BitwiseXor)
}
