//! ```sql
//! WITH t AS (SELECT 1 AS k) SELECT * FROM (WITH t AS (SELECT k + 1 AS k FROM t) SELECT t.k FROM t) u, t
//! ----
//! 2 1
//! ```
//!
//! DataFusion 55 refuses a `WITH` query that hides an outer one. So it is given another name, and
//! keeps its own as an alias wherever it is used.

use std::convert::Infallible;
use std::ops::ControlFlow;

use datafusion::sql::planner::IdentNormalizer;
use datafusion::sql::sqlparser::ast::{
    Ident, ObjectNamePart, Query, Statement, TableAlias, TableFactor, VisitMut, VisitorMut,
};

pub(super) fn set_apart(statement: &mut Statement) {
    let ControlFlow::Continue(()) = statement.visit(&mut Scopes(Vec::new()));
}

/// One for each query that encloses the place being visited, outermost first.
struct Scopes(Vec<Scope>);

#[derive(Default)]
struct Scope {
    /// The name of each of its `WITH` queries, and the one that it has been given instead.
    names: Vec<(String, Option<Ident>)>,
    /// How many of them can be named here. They are the first subqueries to be visited.
    visible: usize,
}

impl Scopes {
    fn find(&self, name: &str) -> Option<&Option<Ident>> {
        let visible = self.0.iter().rev().flat_map(|it| it.names.iter().take(it.visible));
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
                // In Postgres, those before it in a recursive list would see it and not the outer one.
                let hides = self.find(&name).is_some() && (at == 0 || !with.recursive);
                let instead =
                    hides.then(|| Ident::with_quote('"', format!("{name}{{{}}}", self.0.len())));
                table.alias.name = instead.clone().unwrap_or(table.alias.name.clone());
                scope.names.push((name, instead));
            }
        }
        self.0.push(scope);
        ControlFlow::Continue(())
    }

    fn post_visit_query(&mut self, _: &mut Query) -> ControlFlow<Infallible> {
        self.0.pop();
        self.0.last_mut().into_iter().for_each(|outer| outer.visible += 1);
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
