//! Cuts out of a question what it asks about things that Apiary does not have.
//!
//! Clients describe a table with SQL that DataFusion cannot plan, but the hard parts are about
//! foreign keys, privileges, defaults, comments and the like. There are none, so the answer is known.

use std::convert::Infallible;
use std::ops::ControlFlow;

use apiary_dialect::session::SCHEMA;
use apiary_dialect::walk::{Visit, VisitMut, visit_expressions, visit_expressions_mut};
use datafusion::sql::sqlparser::ast::{
    Expr, Ident, ObjectName, Select, SelectItem, Statement, Value, VisitorMut,
};

const NULL_COLUMNS: [&str; 3] = ["attacl", "polname", "reloptions"];
const NULL_FUNCTIONS: [&str; 5] = [
    "col_description",
    "obj_description",
    "pg_advisory_unlock_all",
    "pg_size_pretty",
    "shobj_description",
];

/// `statement` is what datafusion-pg-catalog made of `sql`.
pub(super) fn cut_out(statement: &mut Statement, sql: &str) {
    let _ = VisitMut::visit(
        statement,
        &mut Cutter { reads_search_path: sql.contains("'search_path'") },
    );
}

struct Cutter {
    reads_search_path: bool,
}

impl VisitorMut for Cutter {
    type Break = Infallible;

    fn pre_visit_select(&mut self, select: &mut Select) -> ControlFlow<Infallible> {
        for item in &mut select.projection {
            let (SelectItem::UnnamedExpr(expr) | SelectItem::ExprWithAlias { expr, .. }) = item
            else {
                continue;
            };
            if mentions_absent_thing(expr) {
                *item = null_in_place_of(item);
            } else if matches!(expr, Expr::Case { .. }) {
                // Such as `CASE WHEN has_default THEN (SELECT the default ...) END`.
                visit_expressions_mut(expr, |expr| {
                    if matches!(expr, Expr::Subquery(_)) {
                        *expr = Expr::value(Value::Null);
                    }
                    ControlFlow::Continue(())
                })?;
            }
        }
        ControlFlow::Continue(())
    }

    fn pre_visit_expr(&mut self, expr: &mut Expr) -> ControlFlow<Infallible> {
        let text = |text: &str| Expr::value(Value::SingleQuotedString(text.to_owned()));
        match expr {
            // There is one schema, so nothing is hidden by another.
            Expr::Function(call) if last_part(&call.name).ends_with("_is_visible") => {
                *expr = Expr::value(Value::Boolean(true));
            }
            // The library leaves this of Grafana's list of the schemas to search, and so no table.
            Expr::InList { list, .. } if self.reads_search_path && *list == [text("")] => {
                *list = vec![text(SCHEMA)];
            }
            _ => {}
        }
        ControlFlow::Continue(())
    }
}

fn mentions_absent_thing(expr: &Expr) -> bool {
    let is_absent = |expr: &Expr| match expr {
        Expr::Function(call) => NULL_FUNCTIONS.contains(&last_part(&call.name)),
        expr => column_name(expr).is_some_and(|name| NULL_COLUMNS.contains(&&*name.value)),
    };
    has_part(expr, is_absent)
}

fn has_part(within: &impl Visit, is_wanted: impl Fn(&Expr) -> bool) -> bool {
    let stop = |expr: &Expr| match is_wanted(expr) {
        true => ControlFlow::Break(()),
        false => ControlFlow::Continue(()),
    };
    visit_expressions(within, stop).is_break()
}

fn null_in_place_of(item: &SelectItem) -> SelectItem {
    let name = match item {
        SelectItem::ExprWithAlias { alias, .. } => Some(alias),
        SelectItem::UnnamedExpr(expr) => column_name(expr),
        _ => None,
    };
    let alias = name.cloned().unwrap_or_else(|| Ident::with_quote('"', item.to_string()));
    SelectItem::ExprWithAlias { expr: Expr::value(Value::Null), alias }
}

pub(super) fn column_name(expr: &Expr) -> Option<&Ident> {
    match expr {
        Expr::Identifier(name) => Some(name),
        Expr::CompoundIdentifier(parts) => parts.last(),
        _ => None,
    }
}

pub(super) fn last_part(name: &ObjectName) -> &str {
    name.0.last().and_then(|part| part.as_ident()).map_or("", |ident| &ident.value)
}
