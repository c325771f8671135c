//! Gives the outputs of each `SELECT` names that clash neither with each other nor with its input.
//!
//! ```sql
//! SELECT t.k, CAST(k AS VARCHAR), t.* FROM (VALUES (1, 2)) t(k)
//! ----
//! 1 1 1 2
//! ```
//!
//! The columns of the input are learnt by planning the `FROM` by itself, after whatever is in it has
//! been mended. That also completes a list of column names that stops short, as `t(k)` does here.

use std::collections::{HashMap, HashSet};
use std::convert::Infallible;
use std::ops::ControlFlow;
use std::sync::Arc;

use datafusion::common::{Column, DFSchema, Result, TableReference};
use datafusion::execution::SessionState;
use datafusion::logical_expr::utils::{expand_qualified_wildcard, expand_wildcard};
use datafusion::logical_expr::{self, LogicalPlan, Projection};
use datafusion::sql::parser::Statement as Tree;
use datafusion::sql::planner::{IdentNormalizer, object_name_to_table_reference};
use datafusion::sql::sqlparser::ast::{
    Cte, Distinct, Expr, Ident, OrderBy, OrderByExpr, OrderByKind, Query, SelectItem,
    SelectItemQualifiedWildcardKind, SetExpr, Statement, TableAlias, TableAliasColumnDef,
    TableFactor, TableWithJoins, VisitorMut, With,
};
use futures::FutureExt;

use super::sorting;
use crate::walk::VisitMut;
use crate::workarounds::query_syntax::names::{for_position, loose_name_of};
use crate::workarounds::query_syntax::rows_of;
use crate::workarounds::using;

/// Each can take as long as planning the whole statement.
const MOST_PROBES: usize = 64;
const REPEAT: &str = "{again at ";

pub(super) fn rename(state: &SessionState, statement: &mut Statement) {
    let mut renamer = Renamer { state, scopes: Vec::new(), probes: 0 };
    let ControlFlow::Continue(()) = statement.visit(&mut renamer);
}

/// Gives the columns of the answer their own names back. Those may repeat if their tables differ.
pub(super) fn restore_names(plan: LogicalPlan) -> Result<LogicalPlan> {
    if !plan.schema().fields().iter().any(|it| it.name().contains(REPEAT)) {
        return Ok(plan);
    }
    let columns = plan.schema().columns().into_iter().enumerate().map(|(at, column)| {
        let name = own_name(&column.name).to_owned();
        logical_expr::Expr::from(column)
            .alias_qualified(Some(TableReference::bare(at.to_string())), name)
    });
    Projection::try_new(columns.collect(), Arc::new(plan)).map(LogicalPlan::Projection)
}

fn own_name(name: &str) -> &str {
    name.split(REPEAT).next().unwrap_or_default()
}

/// What the column at `position` goes by, if an earlier one has its `name`.
fn repeat_of(name: &str, position: usize) -> Ident {
    quoted(&format!("{name}{REPEAT}{position}}}"))
}

struct Renamer<'a> {
    state: &'a SessionState,
    /// The `WITH` of each query that encloses the place being visited, outermost first.
    scopes: Vec<Option<Scope>>,
    probes: usize,
}

/// The queries of a `WITH` are the first subqueries to be visited.
struct Scope {
    with: With,
    /// How many of them have been, and so are mended and can be named.
    visited: usize,
}

impl VisitorMut for Renamer<'_> {
    type Break = Infallible;

    fn pre_visit_query(&mut self, query: &mut Query) -> ControlFlow<Infallible> {
        self.scopes.push(query.with.clone().map(|with| Scope { with, visited: 0 }));
        ControlFlow::Continue(())
    }

    fn post_visit_query(&mut self, query: &mut Query) -> ControlFlow<Infallible> {
        self.mend_query(query);
        if let Some(scope) = self.scopes.pop().flatten() {
            query.with = Some(scope.with);
        }
        let Some(Some(Scope { with, visited })) = self.scopes.last() else {
            return ControlFlow::Continue(());
        };
        let Some(mut alias) = with.cte_tables.get(*visited).map(|it| it.alias.clone()) else {
            return ControlFlow::Continue(());
        };
        if !alias.columns.is_empty() {
            self.complete(&mut alias, derived(query.clone(), None));
        }
        if let Some(Some(Scope { with, visited })) = self.scopes.last_mut() {
            let table = &mut with.cte_tables[*visited];
            (table.alias, *table.query) = (alias, query.clone());
            *visited += 1;
        }
        ControlFlow::Continue(())
    }

    fn post_visit_table_factor(&mut self, factor: &mut TableFactor) -> ControlFlow<Infallible> {
        if let Some(mut alias) = alias_of(factor).and_then(|it| it.take_if(may_stop_short)) {
            self.complete(&mut alias, factor.clone());
            *alias_of(factor).expect("it had one") = Some(alias);
        }
        ControlFlow::Continue(())
    }
}

impl Renamer<'_> {
    /// The plan of `from`, unless it is wrong or names an outer query.
    fn probe(&mut self, from: Vec<TableWithJoins>) -> Option<Arc<LogicalPlan>> {
        self.probes += 1;
        if self.probes > MOST_PROBES {
            return None;
        }
        let mut query = rows_of(from, None);
        for Scope { with, visited } in self.scopes.iter().rev().flatten() {
            let cte_tables: Vec<Cte> = with.cte_tables[..*visited].to_vec();
            let body = Box::new(SetExpr::Query(Box::new(query)));
            let with = Some(With { cte_tables, ..with.clone() });
            query = Query { with, body, ..rows_of(Vec::new(), None) };
        }
        // The statement's tables are pinned, so planning waits for nothing.
        let tree = Tree::Statement(Box::new(Statement::Query(Box::new(query))));
        match self.state.statement_to_plan(tree).now_or_never()?.ok()? {
            LogicalPlan::Projection(select) => Some(select.input),
            _ => None,
        }
    }

    /// Adds to `alias` the names of the columns of `table` that it does not reach.
    fn complete(&mut self, alias: &mut TableAlias, table: TableFactor) {
        let Some(plan) = self.probe(vec![alone(table)]) else { return };
        let Ok(columns) = expand_wildcard(plan.schema(), &plan, None) else { return };
        let mut taken =
            HashSet::<String>::from_iter(alias.columns.iter().map(|it| folded(&it.name)));
        // A repeat may now be the only one of its name, and then hides an outer query's column.
        let names = columns.iter().filter_map(|it| Some(own_name(&it.try_as_col()?.name)));
        for (position, name) in (1..).zip(names).skip(alias.columns.len()) {
            let name = if taken.insert(name.to_owned()) {
                quoted(name)
            } else {
                repeat_of(name, position)
            };
            alias.columns.push(TableAliasColumnDef { name, data_type: None });
        }
    }

    fn mend_query(&mut self, query: &mut Query) {
        let SetExpr::Select(select) = &mut *query.body else {
            return self.mend_branches(&mut query.body);
        };
        let input = self.probe(select.from.clone());
        if let Some(input) = &input {
            let items = std::mem::take(&mut select.projection).into_iter();
            select.projection =
                items.flat_map(|it| written_out(&it, input).unwrap_or_else(|| vec![it])).collect();
        }
        let input = input.as_ref().map(|it| &**it.schema());
        let sort_keys = sort_keys(&mut query.order_by);
        name_repeats(&mut select.projection, &all_keys(sort_keys, &mut select.distinct));
        if !sort_keys.is_empty()
            && let Some(outputs) = sorting::as_outputs(select, sort_keys, input)
        {
            let mut inner = rows_of(Vec::new(), None);
            std::mem::swap(&mut inner.body, &mut query.body);
            set_apart(&mut inner, input);
            let SetExpr::Select(outer) = &mut *query.body else { unreachable!("it is a SELECT") };
            outer.from = vec![alone(derived(inner, Some(alias(Vec::new()))))];
            outer.projection = vec![outputs];
        } else {
            set_apart(query, input);
        }
    }

    /// A formula that has no name would be given that of the first `SELECT`'s column, which may be taken.
    fn mend_branches(&mut self, body: &mut SetExpr) {
        match body {
            SetExpr::SetOperation { left, right, .. } => {
                self.mend_branches(left);
                self.mend_branches(right);
            }
            SetExpr::Select(_) => {
                let mut query = rows_of(Vec::new(), None);
                std::mem::swap(&mut *query.body, body);
                self.mend_query(&mut query);
                *body = *query.body;
                if let SetExpr::Select(select) = body {
                    name_formulas(&mut select.projection);
                }
            }
            _ => {}
        }
    }
}

/// Where DataFusion puts the input's columns beside the outputs, keeps it from taking one for another.
fn set_apart(query: &mut Query, input: Option<&DFSchema>) {
    let SetExpr::Select(select) = &mut *query.body else { return };
    let mut keys = all_keys(sort_keys(&mut query.order_by), &mut select.distinct);
    if keys.is_empty() && select.having.is_none() && !select.projection.iter().any(has_unnest) {
        return;
    }
    name_formulas(&mut select.projection);
    let hides_input = |item: &SelectItem| match (item, input) {
        (SelectItem::ExprWithAlias { expr, alias }, Some(input)) => {
            column_in(expr) != Some(folded(alias))
                && input.has_column_with_unqualified_name(&folded(alias))
        }
        _ => false,
    };
    let names = select
        .projection
        .iter()
        .map(|item| Some(TableAliasColumnDef { name: quoted(&name_of(item)?), data_type: None }));
    let Some(names) = names.collect::<Option<Vec<_>>>() else { return };
    if !select.projection.iter().any(hides_input) || !query.pipe_operators.is_empty() {
        return;
    }
    // Such outputs go by other names until they have left the query.
    for (position, item) in (1..).zip(&mut select.projection) {
        if let (true, SelectItem::ExprWithAlias { alias, .. }) = (hides_input(item), item) {
            let name = folded(alias);
            *alias = quoted(&format!("output{{{position}}}"));
            let named = keys.iter_mut().filter(|key| bare_name(key).as_ref() == Some(&name));
            named.for_each(|key| **key = Expr::Identifier(alias.clone()));
        }
    }
    let inner = Query { with: None, ..query.clone() };
    *query = rows_of(vec![alone(derived(inner, Some(alias(names))))], None);
}

fn sort_keys(order: &mut Option<OrderBy>) -> &mut [OrderByExpr] {
    match order.as_mut().map(|it| &mut it.kind) {
        Some(OrderByKind::Expressions(keys)) => keys,
        _ => &mut [],
    }
}

fn all_keys<'a>(
    sort: &'a mut [OrderByExpr],
    distinct: &'a mut Option<Distinct>,
) -> Vec<&'a mut Expr> {
    let mut keys = Vec::from_iter(sort.iter_mut().map(|it| &mut it.expr));
    if let Some(Distinct::On(on)) = distinct {
        keys.extend(on);
    }
    keys
}

pub(super) fn name_formulas(items: &mut [SelectItem]) {
    for (position, item) in (1..).zip(items) {
        if let (None, SelectItem::UnnamedExpr(expr)) = (name_of(item), &*item) {
            *item = SelectItem::ExprWithAlias { expr: expr.clone(), alias: for_position(position) };
        }
    }
}

fn alias(columns: Vec<TableAliasColumnDef>) -> TableAlias {
    TableAlias { explicit: true, name: quoted("outputs{}"), columns, at: None }
}

/// The columns that `item` stands for, if it is a plain `*` or `t.*`.
fn written_out(item: &SelectItem, input: &LogicalPlan) -> Option<Vec<SelectItem>> {
    let columns = match item {
        SelectItem::Wildcard(options) if *options == Default::default() => {
            expand_wildcard(input.schema(), input, None)
        }
        SelectItem::QualifiedWildcard(
            SelectItemQualifiedWildcardKind::ObjectName(name),
            options,
        ) if *options == Default::default() => {
            let table = object_name_to_table_reference(name.clone(), true).ok()?;
            expand_qualified_wildcard(&table, input.schema(), None)
        }
        _ => return None,
    };
    let item = |Column { relation, name, .. }: &Column| {
        SelectItem::UnnamedExpr(match relation {
            Some(table) => Expr::CompoundIdentifier(vec![quoted(table.table()), quoted(name)]),
            None => Expr::Identifier(quoted(name)),
        })
    };
    let columns = columns.ok().filter(|it| !it.is_empty())?;
    columns.iter().map(|it| it.try_as_col().map(item)).collect()
}

/// Renames each item that would have the name of an earlier one, unless one of `keys`
/// is that name and could mean either.
fn name_repeats(items: &mut [SelectItem], keys: &[&mut Expr]) {
    let mut items: Vec<_> = (1..).zip(items).collect();
    // What has a name of its own keeps it in preference to a cast or a formula.
    items.sort_by_key(|(_, item)| name_of(item).is_none());
    let mut taken = HashMap::new();
    for (position, item) in items {
        let Some(expr) = expr_of(item).cloned() else { continue };
        let name = name_of(item).unwrap_or_else(|| loose_name_of(&expr));
        // A subquery has the name of its column, which the text need not show.
        if matches!(item, SelectItem::UnnamedExpr(Expr::Subquery(_))) {
            *item = SelectItem::ExprWithAlias { expr, alias: for_position(position) };
            continue;
        }
        let Some(first) = taken.get(&name) else {
            taken.insert(name, expr);
            continue;
        };
        let is_same = *first == expr
            || column_in(first).is_some()
                && column_in(first) == column_in(&expr)
                && [first, &expr].iter().any(|it| bare_name(it).is_some());
        let is_key = keys.iter().any(|key| bare_name(key).as_ref() == Some(&name));
        if is_same || !is_key {
            let alias = name_of(item).map_or(for_position(position), |it| repeat_of(&it, position));
            *item = SelectItem::ExprWithAlias { expr, alias };
        }
    }
}

pub(super) fn expr_of(item: &SelectItem) -> Option<&Expr> {
    match item {
        SelectItem::UnnamedExpr(expr) | SelectItem::ExprWithAlias { expr, .. } => Some(expr),
        _ => None,
    }
}

/// That by which other parts of the statement can refer to `item`.
pub(super) fn name_of(item: &SelectItem) -> Option<String> {
    match item {
        SelectItem::ExprWithAlias { alias, .. } => Some(folded(alias)),
        item => column_in(expr_of(item)?),
    }
}

/// The name of the column that `expr` is, without its table.
fn column_in(expr: &Expr) -> Option<String> {
    match expr {
        Expr::Nested(inner) => column_in(inner),
        Expr::CompoundIdentifier(parts) => parts.last().map(folded),
        expr if let Some(name) = using::unmarked(expr) => column_in(name),
        expr => bare_name(expr),
    }
}

pub(super) fn bare_name(expr: &Expr) -> Option<String> {
    match expr {
        Expr::Nested(inner) => bare_name(inner),
        Expr::Identifier(name) => Some(folded(name)),
        _ => None,
    }
}

fn has_unnest(item: &SelectItem) -> bool {
    item.to_string().to_lowercase().contains("unnest(")
}

/// A list that we have made up names as many columns as the query must have.
fn may_stop_short(alias: &mut TableAlias) -> bool {
    !alias.columns.is_empty() && !alias.name.value.ends_with("{}")
}

fn alias_of(factor: &mut TableFactor) -> Option<&mut Option<TableAlias>> {
    match factor {
        TableFactor::Table { alias, .. }
        | TableFactor::Derived { alias, .. }
        | TableFactor::NestedJoin { alias, .. } => Some(alias),
        _ => None,
    }
}

pub(super) fn folded(name: &Ident) -> String {
    IdentNormalizer::default().normalize(name.clone())
}

pub(super) fn quoted(name: &str) -> Ident {
    Ident::with_quote('"', name)
}

fn alone(relation: TableFactor) -> TableWithJoins {
    TableWithJoins { relation, joins: Vec::new() }
}

fn derived(query: Query, alias: Option<TableAlias>) -> TableFactor {
    TableFactor::Derived { lateral: false, subquery: Box::new(query), alias, sample: None }
}
