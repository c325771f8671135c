//! ```sql
//! SELECT s, count(*) FROM (VALUES ('a')) t(s) GROUP BY s WITH ROLLUP ORDER BY s
//! ----
//! a 1
//! NULL 1
//! ```
//!
//! DataFusion 55 ignores `WITH ROLLUP` and `WITH CUBE`, and gives no columns for a bare `FROM t`. It
//! refuses `FETCH FIRST`. Each has another spelling that it does know.
//!
//! ```sql
//! FROM (VALUES (1), (2)) t(k) ORDER BY k LIMIT 1
//! ----
//! 1
//! ```
//!
//! ```sql
//! SELECT 1 FETCH FIRST 1 ROW ONLY
//! ----
//! 1
//! ```
//!
//! It also refuses `IN (VALUES ...)`, and an `ESCAPE` other than a backslash.
//!
//! ```sql
//! SELECT k FROM (VALUES (1), (3)) t(k) WHERE k IN (VALUES (1), (2))
//! ----
//! 1
//! ```
//!
//! ```sql
//! SELECT '5%' LIKE '5#%' ESCAPE '#'
//! ----
//! true
//! ```
//!
//! And a `HAVING` with neither groups nor aggregates, which is of `GROUP BY ()`.
//!
//! ```sql
//! SELECT 1 FROM (VALUES (1), (2)) t(k) HAVING 1 < 2
//! ----
//! 1
//! ```

use std::ops::ControlFlow;

use datafusion::sql::sqlparser::ast::{
    Expr, GroupByExpr, GroupByWithModifier, LimitClause, Query, Select, SelectFlavor, SelectItem,
    SetExpr, Value,
};

use super::rows::{filled, put_members};
use crate::functions::matching::with_backslashes;
use crate::walk::visit_expressions;
use crate::workarounds::syntax;

pub(super) fn of_select(select: &mut Select) {
    if select.flavor == SelectFlavor::FromFirstNoSelect {
        select.flavor = SelectFlavor::Standard;
        select.projection = vec![SelectItem::Wildcard(Default::default())];
    }
    if let GroupByExpr::Expressions(keys, modifiers) = &mut select.group_by {
        let is_call = |it: &Expr| match it {
            Expr::Function(_) => ControlFlow::Break(()),
            _ => ControlFlow::Continue(()),
        };
        if keys.is_empty()
            && select.having.is_some()
            && visit_expressions(&select.having, is_call).is_continue()
            && visit_expressions(&select.projection, is_call).is_continue()
        {
            keys.push(Expr::Tuple(Vec::new()));
        }
        let sets = match modifiers[..] {
            [GroupByWithModifier::Rollup] => Expr::Rollup,
            [GroupByWithModifier::Cube] => Expr::Cube,
            _ => return,
        };
        *keys = vec![sets(keys.drain(..).map(|key| vec![key]).collect())];
        modifiers.clear();
    }
}

pub(super) fn of_expr(expr: &mut Expr) {
    match expr {
        Expr::InSubquery { subquery, .. } if matches!(*subquery.body, SetExpr::Values(_)) => {
            let mut selected = filled("(SELECT * FROM (SELECT 1) AS \"values{}\")", &[]);
            put_members(&mut selected, subquery);
            if let Expr::Subquery(selected) = selected {
                *subquery = selected;
            }
        }
        Expr::Like { pattern, escape_char, .. } | Expr::ILike { pattern, escape_char, .. } => {
            if let (Expr::Value(pattern), Some(escape)) = (&mut **pattern, &escape_char)
                && let (Value::SingleQuotedString(text), Value::SingleQuotedString(escape)) =
                    (&mut pattern.value, &escape.value)
                && let Some(respelled) = with_backslashes(text, escape)
            {
                (*text, *escape_char) = (respelled, None);
            } else if let Some(escape) = escape_char.take_if(|it| it.value.to_string() != r"'\'") {
                let arguments = vec![Expr::clone(pattern), Expr::Value(escape)];
                **pattern = syntax::call("with_backslashes", arguments);
            }
        }
        _ => {}
    }
}

pub(super) fn fetch_as_limit(query: &mut Query) {
    let Some(fetch) = query.fetch.take() else { return };
    let rows = fetch.quantity.unwrap_or_else(|| Expr::value(Value::Number("1".to_owned(), false)));
    let none = LimitClause::LimitOffset { limit: None, offset: None, limit_by: Vec::new() };
    if let LimitClause::LimitOffset { limit, .. } = query.limit_clause.get_or_insert(none) {
        *limit = Some(rows);
    }
}
