//! Helps DataFusion 55 to find the columns of an outer query.
//!
//! ```sql
//! SELECT k FROM (VALUES (1)) s(k) WHERE EXISTS (SELECT 1 FROM (VALUES (1)) u(s) WHERE u.s = s.k)
//! ----
//! 1
//! ```
//!
//! It takes this `s.k` for a field of the nearer column `s`, and fails. Such a statement is planned again with
//! `public.s.k`, which can only be a column of a table.
//!
//! ```sql
//! SELECT z.k FROM (VALUES (1)) t(k), LATERAL (SELECT t.k) z
//! ----
//! 1
//! ```
//!
//! It calls that column "outer_ref(t.k)". And it forgets that a query is `LATERAL` if only a subquery within
//! it names the tables before.
//!
//! ```sql
//! SELECT m FROM (VALUES (1)) t(k), LATERAL (SELECT (SELECT max(v) FROM (VALUES (1), (2)) u(v) WHERE v = k) AS m) z
//! ----
//! 1
//! ```

use std::collections::HashSet;
use std::convert::Infallible;
use std::ops::ControlFlow;
use std::sync::Arc;

use apiary_exec::tree::{PlanWalk, Walk};
use datafusion::common::tree_node::TreeNodeRecursion;
use datafusion::common::{DataFusionError, Result, Spans};
use datafusion::logical_expr::utils::merge_schema;
use datafusion::logical_expr::{
    Expr, ExprSchemable, LogicalPlan, Projection, Subquery, SubqueryAlias,
};
use datafusion::sql::planner::IdentNormalizer;
use datafusion::sql::sqlparser::ast::{
    self, Distinct, Ident, OrderByKind, Query, Select, SelectItem, SetExpr, Statement, TableFactor,
    TableWithJoins, Visitor,
};

use super::query_syntax::keys::without_brackets;
use crate::schemas::SCHEMA;
use crate::subqueries::names_outer_query;
use crate::walk::{Visit, visit_expressions_mut};

/// Whether `error` may come of taking a table for a column.
pub(super) fn is_of_a_field(error: &DataFusionError) -> bool {
    let message = error.message();
    ["Cannot access field", "Nested identifiers"].iter().any(|it| message.contains(it))
}

/// Fails now with such an error, if `node` would later.
pub(super) fn check_fields(node: &LogicalPlan) -> Result<TreeNodeRecursion> {
    let check = |part: &Expr| match part {
        Expr::ScalarFunction(call)
            if call.name() == "get_field"
                && let Err(error) = part.get_type(&merge_schema(&node.inputs()))
                && is_of_a_field(&error) =>
        {
            Err(error)
        }
        _ => Ok(TreeNodeRecursion::Continue),
    };
    node.apply_exprs(|expr| expr.apply(check))
}

/// Puts the schema before each `a.b` in which `a` is the name of one of the statement's tables.
pub(super) fn qualify_tables(statement: &mut Statement) {
    let mut tables = Tables::default();
    let ControlFlow::Continue(()) = statement.visit(&mut tables);
    let ControlFlow::<Infallible>::Continue(()) = visit_expressions_mut(statement, |expr| {
        if let ast::Expr::CompoundIdentifier(parts) = expr
            && matches!(&parts[..], [table, _] if tables.0.contains(&table.value.to_lowercase()))
        {
            parts.insert(0, Ident::new(SCHEMA));
        }
        ControlFlow::Continue(())
    });
}

/// Writes `t.k AS k` for an output of an outer `t`, if `ORDER BY k` or `DISTINCT ON (k)` would otherwise miss it.
pub(super) fn name_sorted_outputs(query: &mut Query) {
    let mut keys = Vec::new();
    if let Some(OrderByKind::Expressions(order)) = query.order_by.as_ref().map(|it| &it.kind) {
        keys.extend(order.iter().map(|it| &it.expr));
    }
    // The columns of a union have the names of its first branch, and its keys can mean nothing else.
    let is_union = query.body.as_select().is_none();
    let Some(Select { distinct, projection, from, .. }) = first_select(&mut query.body) else {
        return;
    };
    if let Some(Distinct::On(on)) = distinct {
        keys.extend(on.iter());
    }
    let is_key = |name: &Ident| {
        let is_it = |key: &_| matches!(without_brackets(key), ast::Expr::Identifier(key) if folded(key) == folded(name));
        keys.iter().copied().any(is_it)
    };
    for item in projection {
        let SelectItem::UnnamedExpr(expr) = &*item else { continue };
        // A cast has the name of its column.
        let mut value = expr;
        while let ast::Expr::Nested(inner) | ast::Expr::Cast { expr: inner, .. } = value {
            value = inner;
        }
        let column = match value {
            ast::Expr::Identifier(column) if is_union => column,
            ast::Expr::CompoundIdentifier(parts)
                if let [.., table, column] = &parts[..]
                    && !from.iter().any(|it| has_table(it, table)) =>
            {
                column
            }
            _ => continue,
        };
        if is_key(column) {
            *item = SelectItem::ExprWithAlias { expr: expr.clone(), alias: column.clone() };
        }
    }
}

fn first_select(rows: &mut SetExpr) -> Option<&mut Select> {
    match rows {
        SetExpr::Select(select) => Some(select),
        SetExpr::Query(query) => first_select(&mut query.body),
        SetExpr::SetOperation { left, .. } => first_select(left),
        _ => None,
    }
}

/// Whether one of `tables` is called `name`. Those within their subqueries do not count.
fn has_table(tables: &TableWithJoins, name: &Ident) -> bool {
    let mut factors = tables.joins.iter().map(|it| &it.relation).chain([&tables.relation]);
    factors.any(|factor| match factor {
        TableFactor::NestedJoin { table_with_joins, alias: None } => {
            has_table(table_with_joins, name)
        }
        _ => name_of(factor).is_some_and(|it| folded(it) == folded(name)),
    })
}

fn folded(name: &Ident) -> String {
    IdentNormalizer::default().normalize(name.clone())
}

fn name_of(factor: &TableFactor) -> Option<&Ident> {
    use TableFactor::{Derived, Function, NestedJoin, Table, UNNEST};
    match factor {
        Table { name, alias: None, .. } => name.0.last().and_then(|it| it.as_ident()),
        Table { alias, .. }
        | Derived { alias, .. }
        | Function { alias, .. }
        | NestedJoin { alias, .. }
        | UNNEST { alias, .. } => alias.as_ref().map(|it| &it.name),
        _ => None,
    }
}

#[derive(Default)]
struct Tables(HashSet<String>);

impl Visitor for Tables {
    type Break = Infallible;

    fn pre_visit_table_factor(&mut self, factor: &TableFactor) -> ControlFlow<Infallible> {
        self.0.extend(name_of(factor).map(|it| it.value.to_lowercase()));
        ControlFlow::Continue(())
    }
}

/// Mends the `plan` of a query in a `FROM`.
pub(super) fn of_relation(plan: LogicalPlan, is_lateral: bool) -> Result<LogicalPlan> {
    let has_no_name = plan.schema().fields().iter().any(|it| it.name().starts_with("outer_ref("));
    let is_unmarked = is_lateral && plan.all_out_ref_exprs().is_empty() && names_outer_query(&plan);
    if !has_no_name && !is_unmarked {
        return Ok(plan);
    }
    let (query, alias) = match plan {
        LogicalPlan::SubqueryAlias(it) => (it.input, Some(it.alias)),
        query => (Arc::new(query), None),
    };
    let query = match has_no_name {
        true => with_outer_names(query)?,
        false => {
            let (outer_ref_columns, spans) = (Vec::new(), Spans::new());
            LogicalPlan::Subquery(Subquery { subquery: query, outer_ref_columns, spans })
        }
    };
    match alias {
        Some(alias) => SubqueryAlias::try_new(query.into(), alias).map(LogicalPlan::SubqueryAlias),
        None => Ok(query),
    }
}

/// `query`, in which each column of an outer query has its own name, unless that is taken.
fn with_outer_names(query: Arc<LogicalPlan>) -> Result<LogicalPlan> {
    let (references, columns) = (query.all_out_ref_exprs(), query.schema().columns());
    let mut taken = HashSet::<String>::from_iter(columns.iter().map(|it| it.name.clone()));
    let columns = columns.into_iter().map(|column| {
        match references.iter().find(|it| it.schema_name().to_string() == column.name) {
            Some(Expr::OuterReferenceColumn(_, outer)) if taken.insert(outer.name.clone()) => {
                Expr::from(column).alias(&outer.name)
            }
            _ => column.into(),
        }
    });
    Projection::try_new(columns.collect(), query).map(LogicalPlan::Projection)
}
