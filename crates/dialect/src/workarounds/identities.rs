//! ```sql
//! SELECT d % 1 FROM (SELECT CAST(value + 0.5 AS DECIMAL(4, 1)) AS d FROM range(1)) t
//! ----
//! 0.5
//! ```
//!
//! ```sql
//! SELECT CASE WHEN value = 0 THEN CAST(value AS DECIMAL(6, 2)) * 0 ELSE 1.25 END FROM range(2)
//! ----
//! 0.00
//! 1.25
//! ```
//!
//! If `x` cannot be NULL, DataFusion 55 takes `x % 1` for 0, as if a decimal had no fraction. And it puts
//! the 0 of `x * 0` in the product's place, although that has other digits. So such an `x` is made one that can be.
//!
//! ```sql
//! SELECT count(*) < 1500 FROM range(9000) WHERE floor(random() * 10) = 3
//! ----
//! true
//! ```
//!
//! It turns that test into `random() * 10 >= 3 AND random() * 10 < 4`, which draws twice. It can do the like to
//! any formula that is compared with a constant, so one that draws is put out of its sight.

use apiary_exec::tree::Walk;
use arrow::datatypes::DataType;
use datafusion::common::tree_node::Transformed;
use datafusion::common::{DFSchema, Result, ScalarValue};
use datafusion::functions::expr_fn::nullif;
use datafusion::logical_expr::Operator::{
    Divide, Eq, Gt, GtEq, IsDistinctFrom, IsNotDistinctFrom, Lt, LtEq, Minus, Modulo, Multiply,
    NotEq, Plus,
};
use datafusion::logical_expr::{BinaryExpr, Expr, ExprSchemable, lit};
use datafusion::optimizer::simplify_expressions::{ExprSimplifier, SimplifyContext};

use crate::rewrite::is_constant;

/// Whether [`without_false_identities`] may change the top of `expr`.
pub(super) fn may_meet_an_identity(expr: &Expr) -> bool {
    match expr {
        Expr::BinaryExpr(BinaryExpr { left, op, right }) => match op {
            // A formula of columns can be simplified to 1 too.
            Modulo => {
                !is_constant(expr) && (!is_constant(right) || comes_to(right, ScalarValue::new_one))
            }
            Multiply => {
                let may_be_zero = |it: &Expr| comes_to(it, ScalarValue::new_zero) || holds_zero(it);
                !is_constant(expr) && (may_be_zero(left) || may_be_zero(right))
            }
            Eq | NotEq | Lt | LtEq | Gt | GtEq | IsDistinctFrom | IsNotDistinctFrom => {
                draws(left) || draws(right)
            }
            _ => false,
        },
        Expr::InList(test) => draws(&test.expr),
        _ => false,
    }
}

/// `expr`, which has been coerced, with the same meaning and none of those forms.
pub(super) fn without_false_identities(expr: Expr, schema: &DFSchema) -> Result<Transformed<Expr>> {
    expr.transform_up(|expr| {
        if !may_meet_an_identity(&expr) {
            return Ok(Transformed::no(expr));
        }
        let computes = matches!(&expr, Expr::BinaryExpr(it) if it.op.is_numerical_operators());
        expr.map_children(|operand| {
            let Ok(data_type) = operand.get_type(schema) else {
                return Ok(Transformed::no(operand));
            };
            let is_at_risk = match computes {
                true => data_type.is_decimal() && !is_constant(&operand),
                false => draws(&operand) && !data_type.is_nested(),
            };
            Ok(match is_at_risk && !is_hidden(&operand) {
                true => {
                    Transformed::yes(nullif(operand, lit(ScalarValue::try_new_null(&data_type)?)))
                }
                false => Transformed::no(operand),
            })
        })
    })
}

/// Whether `operand` is a constant that comes to the `number` of its type.
fn comes_to(operand: &Expr, number: fn(&DataType) -> Result<ScalarValue>) -> bool {
    let value = match operand {
        Expr::Literal(..) => Ok(operand.clone()),
        _ if is_constant(operand) => {
            ExprSimplifier::new(SimplifyContext::default()).simplify(operand.clone())
        }
        _ => return false,
    };
    matches!(value, Ok(Expr::Literal(it, _)) if number(&it.data_type()).is_ok_and(|number| number == it))
}

/// Whether `operand` holds a 0 that may be all that is left of it, as `coalesce(1 - 1, x)`, `x % 1` and
/// `CAST(x IS NULL AS INT)` do.
fn holds_zero(operand: &Expr) -> bool {
    let is_test = |it: &Expr| match it {
        Expr::BinaryExpr(it) => !it.op.is_numerical_operators(),
        Expr::IsNull(_) | Expr::IsNotNull(_) | Expr::IsUnknown(_) | Expr::IsNotUnknown(_) => true,
        Expr::IsTrue(_) | Expr::IsNotTrue(_) | Expr::IsFalse(_) | Expr::IsNotFalse(_) => true,
        Expr::Not(_) | Expr::Like(_) | Expr::InList(_) | Expr::Between(_) => true,
        _ => false,
    };
    let may_be_zero = |part: &Expr| match part {
        Expr::Cast(it) => is_test(&it.expr),
        Expr::BinaryExpr(it) if it.op == Modulo => true,
        Expr::BinaryExpr(it) if matches!(it.op, Plus | Minus | Divide) => {
            it.left.as_literal().is_some() && comes_to(part, ScalarValue::new_zero)
        }
        _ => part.as_literal().is_some() && comes_to(part, ScalarValue::new_zero),
    };
    operand.exists(|it| Ok(may_be_zero(it))).is_ok_and(|it| it)
}

fn draws(operand: &Expr) -> bool {
    operand.is_volatile() && !operand.is_volatile_node()
}

fn is_hidden(operand: &Expr) -> bool {
    matches!(operand, Expr::ScalarFunction(call) if call.name() == "nullif")
}
