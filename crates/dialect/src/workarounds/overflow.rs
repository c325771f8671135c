//! Arithmetic fails where an integer would wrap round or a decimal pass its 38 digits, and on floats
//! makes only one NaN.
//!
//! ```sql
//! SELECT n * n FROM (VALUES (CAST(100000 AS INT))) AS t(n)
//! ----
//! error
//! ```
//!
//! ```sql
//! SELECT 9223372036854775807 + 1
//! ----
//! error
//! ```
//!
//! ```sql
//! SELECT -x > 0, x * 0 = CAST('NaN' AS DOUBLE) FROM (VALUES (CAST('NaN' AS DOUBLE)), (CAST('inf' AS DOUBLE))) AS t(x)
//! ----
//! true true
//! false true
//! ```
//!
//! DataFusion compares floats by their bits, so a NaN whose sign bit is set is less than every
//! number, and that is the NaN which x86 makes.
//!
//! Many rules, DataFusion's and ours, know arithmetic by its operators. So these become calls of
//! functions only when no rule is left to run: constants just before they are folded, and all the
//! rest as the physical plan is made.

use apiary_exec::tree::Walk;
use arrow::datatypes::{DECIMAL128_MAX_PRECISION, DataType};
use datafusion::common::tree_node::{Transformed, TreeNodeRecursion};
use datafusion::common::{DFSchema, Result};
use datafusion::logical_expr::{BinaryExpr, Expr, ExprSchemable, LogicalPlan, Operator};
use datafusion::optimizer::{ApplyOrder, OptimizerConfig, OptimizerRule};

use super::casts::{as_call, is_decimal_as_double};
use super::constants::may_mislead;
use super::{with_one_zero, with_safe_constants};
use crate::functions::arithmetic::{
    self, ADD, IN_RANGE, IN_RANGE_NAME, MULTIPLY, MULTIPLY_DECIMALS, NEGATE, ONE_NAN, ONE_NAN_NAME,
    SUBTRACT, WIDEN,
};
use crate::functions::own::{Own, Types};
use crate::rewrite::{self, is_constant};

/// Turns all the arithmetic of `node` into calls that check it. No rule may run after this.
pub(crate) fn with_checked_arithmetic(node: LogicalPlan) -> Result<Transformed<LogicalPlan>> {
    rewrite::expressions(node, |it| computes(it) || is_cast_to_double(it), with_checks)
}

/// Must come before DataFusion's rule that folds constants. It also gives them [one zero](with_one_zero),
/// and makes them [safe to reason about](with_safe_constants).
#[derive(Debug)]
pub struct CheckConstants;

impl OptimizerRule for CheckConstants {
    fn name(&self) -> &str {
        "check_constants"
    }

    fn apply_order(&self) -> Option<ApplyOrder> {
        Some(ApplyOrder::BottomUp)
    }

    fn rewrite(
        &self,
        node: LogicalPlan,
        _: &dyn OptimizerConfig,
    ) -> Result<Transformed<LogicalPlan>> {
        let is_candidate = |it: &Expr| {
            let is_list = matches!(it, Expr::InList(_) | Expr::Case(_));
            (computes(it) || is_list || is_cast_to_double(it)) && is_constant(it)
        };
        let check = |expr: Expr, schema: &DFSchema| {
            expr.transform_down(|expr| {
                if !is_candidate(&expr) {
                    return Ok(Transformed::no(expr));
                }
                let checked =
                    with_one_zero(expr, schema)?.transform_data(|it| with_checks(it, schema))?;
                Ok(Transformed { tnr: TreeNodeRecursion::Jump, ..checked })
            })
        };
        rewrite::expressions(node, may_mislead, with_safe_constants)?
            .transform_data(|node| rewrite::expressions(node, is_candidate, check))
    }
}

fn computes(expr: &Expr) -> bool {
    match expr {
        Expr::BinaryExpr(binary) => binary.op.is_numerical_operators(),
        _ => matches!(expr, Expr::Negative(_) | Expr::ScalarFunction(_)),
    }
}

/// `expr`, which has been coerced, with its arithmetic checked.
pub fn with_checks(expr: Expr, schema: &DFSchema) -> Result<Transformed<Expr>> {
    // From the top down, because the type of a call takes far longer to find than an operator's.
    let check_result = |expr: Expr| {
        let is_unchecked = computes(&expr) && !checks_result(&expr);
        match is_unchecked.then(|| expr.get_type(schema)) {
            Some(Ok(float)) if float.is_floating() => Transformed::yes(ONE_NAN.call(vec![expr])),
            Some(Ok(DataType::Decimal128(DECIMAL128_MAX_PRECISION, _))) => {
                Transformed::yes(IN_RANGE.call(vec![expr]))
            }
            _ => Transformed::no(expr),
        }
    };
    let check = |expr: Expr| {
        let is_arithmetic = computes(&expr) && !matches!(expr, Expr::ScalarFunction(_));
        let data_type = is_arithmetic.then(|| expr.get_type(schema).ok()).flatten();
        // Once for the whole of a formula is enough.
        if checks_result(&expr) || data_type.as_ref().is_some_and(DataType::is_floating) {
            return Ok(Transformed::no(expr));
        }
        let is_whole = data_type.as_ref().is_some_and(DataType::is_integer);
        // Whether a function that is given `operands` would have the type `to`.
        let gives = |types: fn(&[DataType]) -> Option<Types>, operands: &[&Expr], to: &DataType| {
            let given: Result<Vec<_>> = operands.iter().map(|it| it.get_type(schema)).collect();
            given.ok().and_then(|given| types(&given)).is_some_and(|(_, result)| result == *to)
        };
        Ok(match expr {
            Expr::BinaryExpr(BinaryExpr { left, op: Operator::Multiply, right })
                if let Some(to @ DataType::Decimal128(..)) = &data_type
                    && gives(arithmetic::product, &[&left, &right], to) =>
            {
                // Only here, since a comparison with a cast can prune files.
                let widen = |operand: Expr| match operand {
                    Expr::Cast(cast)
                        if gives(arithmetic::widened, &[&cast.expr], cast.field.data_type()) =>
                    {
                        WIDEN.call(vec![*cast.expr])
                    }
                    other => other,
                };
                Transformed::yes(MULTIPLY_DECIMALS.call(vec![widen(*left), widen(*right)]))
            }
            Expr::Negative(value) if is_whole => Transformed::yes(NEGATE.call(vec![*value])),
            // A difference of dates is an integer too.
            Expr::BinaryExpr(BinaryExpr { left, op, right })
                if is_whole
                    && right.get_type(schema).ok() == data_type
                    && let Some(function) = checked_form(op) =>
            {
                Transformed::yes(function.call(vec![*left, *right]))
            }
            // A part of a formula is still right with 39 digits, so only the whole is checked.
            other if data_type.as_ref().is_some_and(DataType::is_decimal) => Transformed::no(other),
            other => other.map_children(|it| Ok(check_result(it)))?,
        })
    };
    let exactly = |expr: Expr| match is_decimal_as_double(&expr, schema) {
        true => Ok(as_call(expr, schema)),
        false => Ok(Transformed::no(expr)),
    };
    check_result(expr)
        .transform_data(|expr| expr.transform_down(check))?
        .transform_data(|expr| expr.transform_up(exactly))
}

fn is_cast_to_double(expr: &Expr) -> bool {
    matches!(expr, Expr::Cast(cast) if *cast.field.data_type() == DataType::Float64)
}

fn checks_result(expr: &Expr) -> bool {
    matches!(expr, Expr::ScalarFunction(call) if matches!(call.name(), ONE_NAN_NAME | IN_RANGE_NAME))
}

/// Division is checked already.
fn checked_form(operator: Operator) -> Option<Own> {
    match operator {
        Operator::Plus => Some(ADD),
        Operator::Minus => Some(SUBTRACT),
        Operator::Multiply => Some(MULTIPLY),
        _ => None,
    }
}
