//! ```sql
//! WITH t AS (SELECT 1 AS k) SELECT * FROM (WITH t AS (SELECT k + 1 AS k FROM t) SELECT t.k FROM t) u, t
//! ----
//! 2 1
//! ```
//!
//! DataFusion 55 refuses a `WITH` query that hides an outer one. So it is given another name, and
//! keeps its own as an alias wherever it is used.
//!
//! So is one whose rows are left to chance. In a plan, nothing but [that name](is_left_to_chance) tells
//! its copies, which must have the same rows, from a subquery that was written twice.

use std::convert::Infallible;
use std::ops::ControlFlow;

use datafusion::sql::planner::IdentNormalizer;
use datafusion::sql::sqlparser::ast::{
    Ident, ObjectNamePart, PipeOperator, Query, Statement, TableAlias, TableFactor, Visitor,
    VisitorMut,
};

use super::volatile::calls_volatile_function;
use crate::walk::{Visit, VisitMut};

const BY_CHANCE: &str = "{by chance ";

pub(super) fn set_apart(statement: &mut Statement) {
    let ControlFlow::Continue(()) = VisitMut::visit(statement, &mut Scopes::default());
}

/// Whether `name` is of a `WITH` query that calls a function such as `random()`, or has a `LIMIT` with no order.
pub fn is_left_to_chance(name: &str) -> bool {
    name.contains(BY_CHANCE)
}

/// The name that was written for the `WITH` query that is now called `name`.
pub(super) fn as_written(name: &str) -> &str {
    name.split(BY_CHANCE).next().unwrap_or(name)
}

/// Stops at a `LIMIT` or an `OFFSET` that has no `ORDER BY`.
struct UnorderedLimits;

impl Visitor for UnorderedLimits {
    type Break = ();

    fn pre_visit_query(&mut self, query: &Query) -> ControlFlow<()> {
        let has_limit = query.limit_clause.is_some() || query.fetch.is_some();
        let is_piped =
            query.pipe_operators.iter().any(|it| matches!(it, PipeOperator::Limit { .. }));
        match has_limit && query.order_by.is_none() || is_piped {
            true => ControlFlow::Break(()),
            false => ControlFlow::Continue(()),
        }
    }
}

#[derive(Default)]
struct Scopes {
    /// One for each query that encloses the place being visited, outermost first.
    enclosing: Vec<Scope>,
    /// How many queries have been visited.
    queries: usize,
}

#[derive(Default)]
struct Scope {
    /// The name of each of its `WITH` queries, and the one that it has been given instead.
    names: Vec<(String, Option<Ident>)>,
    /// How many of them can be named here. They are the first subqueries to be visited.
    visible: usize,
}

impl Scopes {
    fn find(&self, name: &str) -> Option<&Option<Ident>> {
        let visible = self.enclosing.iter().rev().flat_map(|it| it.names.iter().take(it.visible));
        visible.filter(|(it, _)| it == name).map(|(_, instead)| instead).next()
    }
}

impl VisitorMut for Scopes {
    type Break = Infallible;

    fn pre_visit_query(&mut self, query: &mut Query) -> ControlFlow<Infallible> {
        let mut scope = Scope::default();
        if let Some(with) = &mut query.with {
            scope.visible = usize::from(with.recursive);
            for (at, table) in with.cte_tables.iter_mut().enumerate() {
                let name = folded(&table.alias.name);
                let hides = self.find(&name).is_some();
                let is_by_chance = calls_volatile_function(&table.query)
                    || Visit::visit(&table.query, &mut UnorderedLimits).is_break();
                let instead = match scope.names.iter().find(|(it, _)| *it == name) {
                    // The planner is to refuse a name that is given twice.
                    Some((_, first)) => first.as_ref().map(|it| it.value.clone()),
                    // In Postgres, those before it in a recursive list would see it and not the outer one.
                    None if hides && at > 0 && with.recursive => None,
                    None if is_by_chance => Some(format!("{name}{BY_CHANCE}{}}}", self.queries)),
                    None => hides.then(|| format!("{name}{{{}}}", self.enclosing.len())),
                };
                let instead =
                    instead.map(|it| Ident::with_quote_and_span('"', table.alias.name.span, it));
                table.alias.name = instead.clone().unwrap_or(table.alias.name.clone());
                scope.names.push((name, instead));
            }
        }
        self.enclosing.push(scope);
        self.queries += 1;
        ControlFlow::Continue(())
    }

    fn post_visit_query(&mut self, _: &mut Query) -> ControlFlow<Infallible> {
        self.enclosing.pop();
        self.enclosing.last_mut().into_iter().for_each(|outer| outer.visible += 1);
        ControlFlow::Continue(())
    }

    fn pre_visit_table_factor(&mut self, factor: &mut TableFactor) -> ControlFlow<Infallible> {
        if let TableFactor::Table { name, alias, args: None, .. } = factor
            && let [ObjectNamePart::Identifier(name)] = &mut name.0[..]
            && let Some(Some(instead)) = self.find(&folded(name))
        {
            let name = std::mem::replace(name, instead.clone());
            alias.get_or_insert(TableAlias { explicit: true, name, columns: Vec::new(), at: None });
        }
        ControlFlow::Continue(())
    }
}

fn folded(name: &Ident) -> String {
    IdentNormalizer::default().normalize(name.clone())
}
