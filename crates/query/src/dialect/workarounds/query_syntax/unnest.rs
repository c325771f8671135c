//! ```sql
//! SELECT unnest([1, 2]) AS n, v + 1 AS v FROM (VALUES (5)) t(v)
//! ----
//! 1 6
//! 2 6
//! ```
//!
//! DataFusion 55 calls `v` ambiguous. It works out the columns that have no `unnest` beforehand, beside
//! those that they are made from. So one that is named after a column is given an `unnest` that changes nothing.

use std::ops::ControlFlow;

use datafusion::sql::sqlparser::ast::helpers::attached_token::AttachedToken;
use datafusion::sql::sqlparser::ast::{
    CaseWhen, Expr, GroupByExpr, Select, SelectItem, Value, Visit, visit_expressions,
};

pub(super) fn of_select(select: &mut Select) {
    // These clauses can name a column of the list, and would then get its `unnest` too.
    let is_grouped =
        !matches!(&select.group_by, GroupByExpr::Expressions(keys, _) if keys.is_empty());
    if is_grouped || select.having.is_some() || select.qualify.is_some() {
        return;
    }
    let Some(unnest) = select.projection.iter().find_map(as_unnest).cloned() else { return };
    let others =
        Vec::from_iter(select.projection.iter().filter(|it| as_unnest(it).is_none()).cloned());
    for item in select.projection.iter_mut().filter(|it| as_unnest(it).is_none()) {
        if let SelectItem::ExprWithAlias { expr, alias } = item
            && mentions(&others, &alias.value)
            && !matches!(expr, Expr::Identifier(it) if it == alias)
        {
            let never = Expr::IsNull(Box::new(Expr::IsNull(Box::new(unnest.clone()))));
            *expr = Expr::Case {
                case_token: AttachedToken::empty(),
                end_token: AttachedToken::empty(),
                operand: None,
                conditions: vec![CaseWhen { condition: never, result: Expr::value(Value::Null) }],
                else_result: Some(Box::new(expr.clone())),
            };
        }
    }
}

fn as_unnest(item: &SelectItem) -> Option<&Expr> {
    let (SelectItem::UnnamedExpr(expr) | SelectItem::ExprWithAlias { expr, .. }) = item else {
        return None;
    };
    let Expr::Function(call) = expr else { return None };
    call.name.to_string().eq_ignore_ascii_case("unnest").then_some(expr)
}

fn mentions(items: &impl Visit, column: &str) -> bool {
    let found = visit_expressions(items, |expr| {
        let name = match expr {
            Expr::Identifier(name) => Some(name),
            Expr::CompoundIdentifier(parts) => parts.last(),
            _ => None,
        };
        match name.is_some_and(|it| it.value.eq_ignore_ascii_case(column)) {
            true => ControlFlow::Break(()),
            false => ControlFlow::Continue(()),
        }
    });
    found.is_break()
}
