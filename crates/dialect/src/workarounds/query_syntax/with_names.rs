//! ```sql
//! WITH t AS (SELECT 1 AS k) SELECT * FROM (WITH t AS (SELECT k + 1 AS k FROM t) SELECT t.k FROM t) u, t
//! ----
//! 2 1
//! ```
//!
//! DataFusion 55 refuses a `WITH` query that hides an outer one. So it is given another name, and
//! keeps its own as an alias wherever it is used.
//!
//! So is one that is read more than once. In a plan, nothing but [that name](is_shared) tells its copies,
//! which must have the same rows, from a subquery that was written twice.

use std::collections::HashMap;
use std::convert::Infallible;
use std::ops::ControlFlow;

use datafusion::sql::planner::IdentNormalizer;
use datafusion::sql::sqlparser::ast::{
    Ident, ObjectName, ObjectNamePart, Query, Statement, TableAlias, TableFactor, Visitor,
    VisitorMut,
};

use crate::walk::{Visit, VisitMut};

const SHARED: &str = "{shared ";

pub(super) fn set_apart(statement: &mut Statement) {
    let ControlFlow::Continue(()) = VisitMut::visit(statement, &mut Scopes::default());
}

/// Whether `name` is of a `WITH` query that may be read more than once.
pub fn is_shared(name: &str) -> bool {
    name.contains(SHARED)
}

/// The name that was written for the `WITH` query that is now called `name`.
pub(super) fn as_written(name: &str) -> &str {
    name.split(SHARED).next().unwrap_or(name)
}

/// Counts how often each name is read. One in a recursion counts twice, since each round may read it.
#[derive(Default)]
struct Readings {
    counts: HashMap<String, usize>,
    /// How many of the queries that enclose the place being visited have a `WITH RECURSIVE`.
    recursions: usize,
}

impl Visitor for Readings {
    type Break = Infallible;

    fn pre_visit_query(&mut self, query: &Query) -> ControlFlow<Infallible> {
        self.recursions += query.with.iter().filter(|it| it.recursive).count();
        ControlFlow::Continue(())
    }

    fn post_visit_query(&mut self, query: &Query) -> ControlFlow<Infallible> {
        self.recursions -= query.with.iter().filter(|it| it.recursive).count();
        ControlFlow::Continue(())
    }

    fn pre_visit_relation(&mut self, name: &ObjectName) -> ControlFlow<Infallible> {
        if let [ObjectNamePart::Identifier(name)] = &name.0[..] {
            *self.counts.entry(folded(name)).or_default() += 1 + self.recursions;
        }
        ControlFlow::Continue(())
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
        let (mut scope, mut readings) = (Scope::default(), Readings::default());
        if query.with.is_some() {
            let ControlFlow::Continue(()) = Visit::visit(query, &mut readings);
        }
        if let Some(with) = &mut query.with {
            scope.visible = usize::from(with.recursive);
            for (at, table) in with.cte_tables.iter_mut().enumerate() {
                let name = folded(&table.alias.name);
                let hides = self.find(&name).is_some();
                // A recursion's own name within it is of its last round.
                let mut own = Readings { recursions: 1, ..Readings::default() };
                if with.recursive {
                    let ControlFlow::Continue(()) = Visit::visit(&table.query, &mut own);
                }
                let is_shared = match [&readings, &own].map(|it| it.counts.get(&name)) {
                    [Some(all), Some(own)] => all - own > 2,
                    [all, _] => all > Some(&1),
                };
                let instead = match scope.names.iter().find(|(it, _)| *it == name) {
                    // The planner is to refuse a name that is given twice.
                    Some((_, first)) => first.as_ref().map(|it| it.value.clone()),
                    // In Postgres, those before it in a recursive list would see it and not the outer one.
                    None if hides && at > 0 && with.recursive => None,
                    None if is_shared => Some(format!("{name}{SHARED}{}}}", self.queries)),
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
