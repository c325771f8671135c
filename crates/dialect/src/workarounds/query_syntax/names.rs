//! ```sql
//! SELECT x, CAST(x AS VARCHAR), (SELECT count(*)), (SELECT count(*) WHERE false) FROM (VALUES (7)) t(x)
//! ----
//! 7 7 1 0
//! ```
//!
//! DataFusion 55 refuses two columns of one name. It names a cast after what is cast, a subquery after
//! its column, and every `IN` of a subquery alike. So all but one of such columns are given names.
//!
//! ```sql
//! SELECT 0 AS a, 0 AS b UNION ALL (SELECT -a, a + 0 FROM (VALUES (1), (2)) t(a) ORDER BY a LIMIT 1) ORDER BY b
//! ----
//! 0 0
//! -1 1
//! ```
//!
//! It gives the formulas of a union's later `SELECT` the names of the first one's columns, and these then hide the
//! columns of its own input. So they too are given names.

use std::collections::HashSet;
use std::convert::Infallible;
use std::ops::ControlFlow;

use datafusion::sql::sqlparser::ast::{
    Expr, Ident, Query, Select, SelectItem, SetExpr, SetQuantifier,
};

use crate::walk::{visit_expressions, visit_expressions_mut};

pub(super) fn of_select(select: &mut Select) {
    let is_unnamed = |item: &&SelectItem| matches!(item, SelectItem::UnnamedExpr(_));
    if select.projection.iter().filter(is_unnamed).count() < 2 {
        return;
    }
    let mut items: Vec<_> = (1..).zip(&mut select.projection).collect();
    // A column keeps its name in preference to a cast of it.
    items.sort_by_key(|(_, item)| matches!(item, SelectItem::UnnamedExpr(Expr::Cast { .. })));
    let mut taken = HashSet::new();
    for (position, item) in items {
        if let SelectItem::UnnamedExpr(expr) = item
            && !taken.insert(name_of(expr))
            // `name_clashes` lets a column that is listed twice keep its name.
            && !matches!(expr, Expr::Identifier(_) | Expr::CompoundIdentifier(_))
        {
            let alias = for_position(position);
            *item = SelectItem::ExprWithAlias { expr: expr.clone(), alias };
        }
    }
}

/// `is_later` says whether another `SELECT` names the columns of `body`.
pub(super) fn of_branches(body: &mut SetExpr, is_later: bool) {
    use SetQuantifier::{All, Distinct, None};
    match body {
        SetExpr::SetOperation { left, right, set_quantifier, .. } => {
            of_branches(left, is_later);
            of_branches(right, matches!(set_quantifier, All | Distinct | None));
        }
        SetExpr::Query(query) if is_later => of_branches(&mut query.body, true),
        SetExpr::Select(select) if is_later && select.projection.len() > 1 => {
            // A `*` may list any name.
            let names = select.projection.iter().map(|item| match item {
                SelectItem::UnnamedExpr(expr) => Some(loose_name_of(expr)),
                SelectItem::ExprWithAlias { alias, .. } => Some(unquoted(alias.to_string())),
                _ => Option::None,
            });
            let names: Vec<_> = names.collect::<Option<_>>().unwrap_or_default();
            for (position, item) in (1..).zip(&mut select.projection) {
                if let SelectItem::UnnamedExpr(expr) = item
                    && !is_column(expr)
                {
                    let name = loose_name_of(expr);
                    let is_alone = names.iter().filter(|it| **it == name).count() == 1;
                    let own = cast_column(expr).filter(|_| is_alone).cloned();
                    let alias = own.unwrap_or_else(|| for_position(position));
                    *item = SelectItem::ExprWithAlias { expr: expr.clone(), alias };
                }
            }
        }
        _ => {}
    }
}

/// The column of which `expr` is a cast, and by whose name `ORDER BY` knows it.
fn cast_column(expr: &Expr) -> Option<&Ident> {
    match expr {
        Expr::Cast { expr, .. } | Expr::Nested(expr) => cast_column(expr),
        Expr::Identifier(name) => Some(name),
        Expr::CompoundIdentifier(parts) => parts.last(),
        _ => None,
    }
}

fn is_column(expr: &Expr) -> bool {
    match expr {
        Expr::Nested(inner) => is_column(inner),
        _ => matches!(expr, Expr::Identifier(_) | Expr::CompoundIdentifier(_)),
    }
}

pub(crate) fn for_position(position: usize) -> Ident {
    Ident::with_quote('"', format!("column {position}"))
}

/// As [`name_of`], but also shared by expressions that may only be spelt differently.
pub(crate) fn loose_name_of(expr: &Expr) -> String {
    unquoted(name_of(&without_tables(expr)))
}

/// The text of `expr`, less the tables of its columns and the case of its letters.
pub(crate) fn unqualified(expr: &Expr) -> String {
    unquoted(without_tables(expr).to_string())
}

fn unquoted(text: String) -> String {
    text.to_lowercase().replace('"', "")
}

fn without_tables(expr: &Expr) -> Expr {
    let mut bare = expr.clone();
    let ControlFlow::<Infallible>::Continue(()) = visit_expressions_mut(&mut bare, |part| {
        if let Expr::CompoundIdentifier(parts) = part
            && let Some(name) = parts.pop()
        {
            *part = Expr::Identifier(name);
        }
        ControlFlow::Continue(())
    });
    bare
}

/// A text that two expressions share if DataFusion gives them one name.
fn name_of(expr: &Expr) -> String {
    let mut named = expr.clone();
    let word = |text: String| Expr::Identifier(Ident::new(text));
    let ControlFlow::<Infallible>::Continue(()) = visit_expressions_mut(&mut named, |part| {
        *part = match part {
            Expr::Cast { expr, .. } | Expr::Nested(expr) => {
                std::mem::replace(expr, word(String::new()))
            }
            Expr::Subquery(query) => word(column_of(query)),
            Expr::Exists { negated, .. } => word(format!("EXISTS {negated}")),
            Expr::InSubquery { negated, .. } => word(format!("IN {negated}")),
            _ => return ControlFlow::Continue(()),
        };
        ControlFlow::Continue(())
    });
    named.to_string()
}

fn column_of(query: &Query) -> String {
    let Some(select) = query.body.as_select() else { return query.to_string() };
    let is_column = |it: &Expr| match it {
        Expr::Identifier(_) => ControlFlow::Break(()),
        _ => ControlFlow::Continue(()),
    };
    match (&select.projection[..], select.from.first()) {
        ([SelectItem::ExprWithAlias { alias, .. }], _) => format!("({alias})"),
        // The name of a column includes that of its table.
        ([item], Some(table)) if visit_expressions(item, is_column).is_break() => {
            format!("({item} FROM {})", table.relation)
        }
        ([item], _) => format!("({item})"),
        _ => query.to_string(),
    }
}
