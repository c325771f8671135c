//! ```sql
//! SELECT ARRAY(SELECT v FROM (VALUES (1), (2)) u(v) WHERE v > k ORDER BY v DESC) FROM (VALUES (0), (2)) t(k) ORDER BY k
//! ----
//! [2, 1]
//! []
//! ```
//!
//! DataFusion 55 does not know an array of a subquery. It is an `array_agg`, which
//! [keeps the order](crate::dialect::workarounds::subquery_order) of that.
//!
//! ```sql
//! WITH u AS (SELECT 2) SELECT (SELECT ARRAY[t.k, (SELECT * FROM u)]) FROM (VALUES (1)) t(k)
//! ----
//! [1, 2]
//! ```
//!
//! Within square brackets it sees neither an outer query nor a `WITH`. Within a call it does.

use std::convert::Infallible;
use std::ops::ControlFlow;

use datafusion::sql::sqlparser::ast::{Expr, FunctionArguments, Statement};

use super::rows::{filled, put_members};
use crate::dialect::walk::{visit_expressions, visit_expressions_mut};
use crate::dialect::workarounds::syntax::call;

/// Must follow the rewriting of the subquery.
pub(super) fn of_subquery(expr: &mut Expr) {
    const ELEMENTS: &str = r#"(SELECT array_agg("element{}") AS "array" FROM (SELECT 1) AS "elements{}"("element{}"))"#;
    if let Expr::Function(array) = expr
        && let FunctionArguments::Subquery(subquery) = &array.args
        && array.name.to_string().eq_ignore_ascii_case("array")
    {
        let mut elements = filled(ELEMENTS, &[]);
        put_members(&mut elements, subquery);
        *expr = filled("coalesce($1, make_array())", &[elements]);
    }
}

/// Must follow all other respelling, some of which looks for brackets.
pub(crate) fn as_calls(statement: &mut Statement) {
    let names_something = |part: &Expr| match part {
        Expr::Identifier(_) | Expr::CompoundIdentifier(_) => ControlFlow::Break(()),
        Expr::Subquery(_) | Expr::Exists { .. } | Expr::InSubquery { .. } => ControlFlow::Break(()),
        _ => ControlFlow::Continue(()),
    };
    let ControlFlow::<Infallible>::Continue(()) = visit_expressions_mut(statement, |expr| {
        if let Expr::Array(array) = expr
            && visit_expressions(&array.elem, names_something).is_break()
        {
            *expr = call("make_array", std::mem::take(&mut array.elem));
        }
        ControlFlow::Continue(())
    });
}
