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

use datafusion::sql::sqlparser::ast::{
    Expr, GroupByExpr, GroupByWithModifier, LimitClause, OrderByExpr, OrderByKind, Query, Select,
    SelectFlavor, SelectItem, Value,
};

pub(super) fn of_select(select: &mut Select) {
    if select.flavor == SelectFlavor::FromFirstNoSelect {
        select.flavor = SelectFlavor::Standard;
        select.projection = vec![SelectItem::Wildcard(Default::default())];
    }
    if let GroupByExpr::Expressions(keys, modifiers) = &mut select.group_by {
        let sets = match modifiers[..] {
            [GroupByWithModifier::Rollup] => Expr::Rollup,
            [GroupByWithModifier::Cube] => Expr::Cube,
            _ => return,
        };
        *keys = vec![sets(keys.drain(..).map(|key| vec![key]).collect())];
        modifiers.clear();
    }
}

/// DataFusion takes `ORDER BY ALL` only of plain columns, such as those of a `*`.
pub(super) fn order_by_all(query: &mut Query) {
    let (Some(order), Some(select)) = (&mut query.order_by, query.body.as_select()) else { return };
    let is_one =
        |it: &_| matches!(it, SelectItem::UnnamedExpr(_) | SelectItem::ExprWithAlias { .. });
    if let OrderByKind::All(options) = order.kind
        && !select.projection.is_empty()
        && select.projection.iter().all(is_one)
    {
        let position = |number: usize| Expr::value(Value::Number(number.to_string(), false));
        let key = |number| OrderByExpr { expr: position(number), options, with_fill: None };
        order.kind = OrderByKind::Expressions((1..=select.projection.len()).map(key).collect());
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
