//! ```sql
//! SELECT ARRAY(SELECT v FROM (VALUES (1), (2)) u(v) WHERE v > k ORDER BY v DESC) FROM (VALUES (0), (2)) t(k) ORDER BY k
//! ----
//! [2, 1]
//! []
//! ```
//!
//! DataFusion 55 does not know an array of a subquery. It is an `array_agg`, which
//! [keeps the order](crate::workarounds::subquery_order) of that.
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

use datafusion::sql::sqlparser::ast::{
    DataType, Expr, FunctionArguments, Statement, TypedString, Value,
};

use super::rows::{filled, put_members};
use crate::walk::{visit_expressions, visit_expressions_mut};
use crate::workarounds::syntax::call;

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
    let ControlFlow::<Infallible>::Continue(()) = visit_expressions_mut(statement, |expr| {
        if let Expr::Array(array) = expr
            && visit_expressions(&array.elem, names_something).is_break()
        {
            *expr = call("make_array", std::mem::take(&mut array.elem));
        }
        ControlFlow::Continue(())
    });
}

/// Whether `= ANY` of an array of these `items` is `IN` a list of them. The items of an array first take
/// one type among themselves, which can change quoted text, and a number that may meet a `REAL`.
pub(crate) fn is_as_a_list(items: &[Expr]) -> bool {
    fn written(item: &Expr) -> Option<&Value> {
        match item {
            Expr::Nested(inner) => written(inner),
            Expr::Value(it) => Some(&it.value),
            _ => None,
        }
    }
    let may_be_real = |part: &Expr| match part {
        Expr::Cast { data_type, .. } | Expr::TypedString(TypedString { data_type, .. })
            if matches!(data_type, DataType::Real | DataType::Float4 | DataType::Float(_)) =>
        {
            ControlFlow::Break(())
        }
        _ => names_something(part),
    };
    let is_open = |it: &&Expr| matches!(written(it), Some(Value::Null | Value::Placeholder(_)));
    let is_quoted = |it: &&Expr| written(it).is_some_and(|it| it.clone().into_string().is_some());
    let (quoted, typed): (Vec<_>, Vec<_>) =
        items.iter().filter(|it| !is_open(it)).partition(is_quoted);
    match typed.len() {
        0 => !items.is_empty(),
        1 => quoted.is_empty(),
        _ => {
            quoted.is_empty()
                && typed.iter().all(|it| visit_expressions(*it, may_be_real).is_continue())
        }
    }
}

fn names_something(part: &Expr) -> ControlFlow<()> {
    match part {
        Expr::Identifier(_) | Expr::CompoundIdentifier(_) => ControlFlow::Break(()),
        Expr::Subquery(_) | Expr::Exists { .. } | Expr::InSubquery { .. } => ControlFlow::Break(()),
        _ => ControlFlow::Continue(()),
    }
}
