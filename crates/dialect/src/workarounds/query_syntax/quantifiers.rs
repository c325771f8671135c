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
//!
//! ```sql
//! SELECT 'ab' LIKE ANY (ARRAY['b%', 'a%']), 'ab' NOT LIKE ALL (ARRAY['b%', NULL])
//! ----
//! true NULL
//! ```
//!
//! It refuses `LIKE ANY` and `LIKE ALL`. If the patterns are listed, there is a `LIKE` for each.

use std::ops::ControlFlow;

use apiary_exec::error::{Error, Result};
use datafusion::sql::sqlparser::ast::{
    BinaryOperator, Expr, FunctionArg, FunctionArgExpr, FunctionArguments, Query, Value,
};

use super::rows::{MOST_BYTES_COPIED, filled, joined, put_members};
use super::volatile::calls_volatile_function;
use crate::walk::visit_relations;
use crate::workarounds::syntax::opposite;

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
        _ if let Some(written_out) = like_each(test) => written_out,
        _ => return Ok(()),
    };
    Ok(())
}

/// What `test` comes to, if it is a `LIKE` of any or all of some patterns that can be written out.
fn like_each(test: &Expr) -> Option<Expr> {
    let (word, negated, is_any, text, patterns) = match test {
        Expr::Like { negated, any, expr, pattern, escape_char: None } => {
            ("LIKE", negated, any, expr, pattern)
        }
        Expr::ILike { negated, any, expr, pattern, escape_char: None } => {
            ("ILIKE", negated, any, expr, pattern)
        }
        _ => return None,
    };
    // With no pattern the text is still named, since an aggregate in it decides how many rows there are.
    let (array, join, of_none) = match &**patterns {
        Expr::Nested(array) if *is_any => {
            (&**array, "($1) OR ($2)", "(($1) LIKE NULL) IS NOT NULL")
        }
        // The parser takes this for a call.
        Expr::Function(all)
            if !is_any
                && all.name.to_string().eq_ignore_ascii_case("all")
                && let FunctionArguments::List(list) = &all.args
                && let [FunctionArg::Unnamed(FunctionArgExpr::Expr(array))] = &list.args[..] =>
        {
            (array, "($1) AND ($2)", "(($1) LIKE NULL) IS NULL")
        }
        _ => return None,
    };
    let array = match array {
        Expr::Cast { expr, data_type, .. }
            if matches!(&*data_type.to_string(), "TEXT[]" | "VARCHAR[]") =>
        {
            expr
        }
        _ => array,
    };
    let patterns = match array {
        Expr::Array(array) => array.elem.clone(),
        Expr::Value(it) if it.value == Value::Null => vec![array.clone()],
        // A statement that has a placeholder is only asked for its types.
        Expr::Value(it) if matches!(it.value, Value::Placeholder(_)) => {
            vec![filled("array_element(CAST($1 AS VARCHAR[]), 1)", std::slice::from_ref(array))]
        }
        _ => return None,
    };
    let can_be_copied = text.to_string().len() * patterns.len() <= MOST_BYTES_COPIED
        && visit_relations(text, |_| ControlFlow::Break(())).is_continue()
        && !calls_volatile_function(text);
    can_be_copied.then_some(())?;
    let like = format!("($1) {} {word} ($2)", if *negated { "NOT" } else { "" });
    let each = patterns.into_iter().map(|pattern| filled(&like, &[Expr::clone(text), pattern]));
    let all = joined(join, &Vec::from_iter(each));
    Some(Expr::Nested(Box::new(all.unwrap_or_else(|| filled(of_none, &[Expr::clone(text)])))))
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
