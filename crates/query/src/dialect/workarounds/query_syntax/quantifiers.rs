//! ```sql
//! WITH t(k) AS (VALUES (1), (2)) SELECT k FROM t WHERE k >= ALL (SELECT k FROM t)
//! ----
//! 2
//! ```
//!
//! DataFusion 55 answers 1 and 2. It moves the comparison into the subquery, where a column of the
//! same name hides the outer one. Here `= ANY` becomes `IN`. Any other comparison holds for some row
//! if it holds for the least or the greatest, so it is made with an array of those two, and of a
//! NULL if the subquery has one. `ALL` is the negation of the opposite comparison.

use datafusion::sql::sqlparser::ast::{BinaryOperator, Expr, Query};

use super::rows::{filled, put_members};
use crate::dialect::workarounds::syntax::opposite;
use crate::error::{Error, Result};

const EXTREMES: &str = r#"(
    SELECT array_slice(
        make_array(min("member{1}"), max("member{1}"), NULL),
        1,
        CASE WHEN count(*) = 0 THEN 0 WHEN count(*) = count("member{1}") THEN 2 ELSE 3 END
    ) AS "extremes{}"
    FROM (SELECT 1) AS "members{}"("member{1}")
)"#;

/// Must follow the rewriting of the subquery.
pub(super) fn of_expr(test: &mut Expr) -> Result<()> {
    *test = match &*test {
        Expr::AnyOp { left, compare_op, right, .. } if let Expr::Subquery(rows) = &**right => {
            any(left, compare_op, rows, false)?
        }
        Expr::AllOp { left, compare_op, right } if let Expr::Subquery(rows) = &**right => {
            any(left, &opposite(compare_op)?, rows, true)?
        }
        _ => return Ok(()),
    };
    Ok(())
}

fn any(value: &Expr, comparison: &BinaryOperator, rows: &Query, negated: bool) -> Result<Expr> {
    use BinaryOperator::{Eq, Gt, GtEq, Lt, LtEq, NotEq};
    let sign = match comparison {
        Eq => {
            let (expr, subquery) = (Box::new(value.clone()), Box::new(rows.clone()));
            return Ok(Expr::InSubquery { expr, subquery, negated });
        }
        _ if matches!(value, Expr::Tuple(_)) => {
            return Err(Error::unsupported("a row takes only = ANY or <> ALL; use EXISTS"));
        }
        NotEq => "!=".to_owned(),
        Lt | LtEq | Gt | GtEq => comparison.to_string(),
        _ => return Err(Error::unsupported(format!("{comparison} ANY is not supported"))),
    };
    let mut extremes = filled(EXTREMES, &[]);
    put_members(&mut extremes, rows);
    let not = if negated { "NOT" } else { "" };
    Ok(filled(&format!("({not} compare_any($1, '{sign}', $2))"), &[value.clone(), extremes]))
}
