//! Constants from which DataFusion 55 draws wrong conclusions when it simplifies a condition.
//!
//! ```sql
//! SELECT count(*) FROM (VALUES (0e0), (1e0)) AS t(x) WHERE x = round(-4e-2) AND x <> 0
//! ----
//! 0
//! ```
//!
//! It tells two constants apart by their bits, and so drops `x <> 0.0` as implied by `x = -0.0`, and
//! `x > -0.0` as implied by `x >= 0.0`. It also mistakes [some regular expressions](keep_as_regex).
//!
//! Such a constant need not have been written. The value of a subquery or of a joined row is put in
//! its place when it is known, so this is done each time that a condition is simplified.

use apiary_exec::tree::Walk;
use datafusion::common::tree_node::Transformed;
use datafusion::common::{DFSchema, Result};
use datafusion::logical_expr::{Expr, ExprSchemable, Operator, cast};

use super::bits::{with_safe_bits, works_on_bits};
use super::coercion::keep_as_regex;
use super::identities::{may_meet_an_identity, without_false_identities};
use super::zeros::{add_zero, has_one_zero};
use crate::limits::as_limited;
use crate::rewrite::is_constant;

/// `expr`, which has been coerced, with the same meaning and none of those constants, nor
/// [bits that mislead](super::bits), nor [false identities](super::identities).
pub fn with_safe_constants(expr: Expr, schema: &DFSchema) -> Result<Transformed<Expr>> {
    let safe = expr.transform_up(|mut expr| {
        let mut has_changed = false;
        if let Some(pattern) = pattern_of(&mut expr) {
            let data_type = pattern.get_type(schema)?;
            if keep_as_regex(pattern) {
                (*pattern, has_changed) = (cast(std::mem::take(pattern), data_type), true);
            }
        } else if compares(&expr) {
            return expr.map_children(|mut operand| {
                let has_changed =
                    may_be_minus_zero(&operand) && add_zero(vec![&mut operand], schema)?;
                Ok(Transformed::new_transformed(operand, has_changed))
            });
        }
        Ok(Transformed::new_transformed(expr, has_changed))
    });
    safe?
        .transform_data(|expr| with_safe_bits(expr, schema))?
        .transform_data(|expr| without_false_identities(expr, schema))
}

/// Whether [`with_safe_constants`] may change the top of `expr`.
pub(super) fn may_mislead(expr: &Expr) -> bool {
    match expr {
        _ if matches_a_regex(expr) || works_on_bits(expr) || may_meet_an_identity(expr) => true,
        Expr::BinaryExpr(test) => {
            compares(expr) && (may_be_minus_zero(&test.left) || may_be_minus_zero(&test.right))
        }
        Expr::InList(test) => test.list.iter().any(may_be_minus_zero),
        other => compares(other),
    }
}

fn compares(expr: &Expr) -> bool {
    use Operator::{Eq, Gt, GtEq, Lt, LtEq, NotEq};
    match expr {
        Expr::BinaryExpr(test) => matches!(test.op, Eq | NotEq | Lt | LtEq | Gt | GtEq),
        other => matches!(other, Expr::Between(_) | Expr::InList(_)),
    }
}

fn may_be_minus_zero(operand: &Expr) -> bool {
    !has_one_zero(operand) && is_constant(operand)
}

fn matches_a_regex(expr: &Expr) -> bool {
    use Operator::{RegexIMatch, RegexMatch, RegexNotIMatch, RegexNotMatch};
    match expr {
        Expr::BinaryExpr(test) => {
            matches!(test.op, RegexMatch | RegexIMatch | RegexNotMatch | RegexNotIMatch)
        }
        Expr::ScalarFunction(call) => {
            call.name() == "regexp_like" || as_limited(&call.func).is_some_and(matches_a_regex)
        }
        _ => false,
    }
}

fn pattern_of(expr: &mut Expr) -> Option<&mut Expr> {
    match matches_a_regex(expr).then_some(expr)? {
        Expr::BinaryExpr(test) => Some(&mut test.right),
        Expr::ScalarFunction(call) => call.args.get_mut(1),
        _ => None,
    }
}
