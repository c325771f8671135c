//! ```sql
//! SELECT k + 1 AS k FROM (SELECT k + 1 AS k FROM (SELECT value AS k FROM range(1)))
//! ----
//! 2
//! ```
//!
//! ```sql
//! SELECT a AS b, b AS a FROM (SELECT value AS a, -value AS b FROM range(3)) ORDER BY b LIMIT 1
//! ----
//! 0 0
//! ```
//!
//! The columns of a subquery without a name belong to no table, and nor do the outputs of a `SELECT`. Where one of
//! each has the same name, DataFusion 55 takes them for each other in many places: it drops one of two lists that
//! read alike, and sorts by the wrong column. So there the subquery is given a name. Elsewhere it is not, since
//! that would show in the names of the answer's formulas.

use std::collections::HashSet;
use std::convert::Infallible;
use std::ops::ControlFlow;

use datafusion::sql::planner::IdentNormalizer;
use datafusion::sql::sqlparser::ast::{
    Expr, Ident, Select, SelectItem, Statement, TableAlias, TableFactor, TableWithJoins, VisitorMut,
};

use crate::walk::{VisitMut, visit_expressions};

pub(super) fn name(statement: &mut Statement) {
    let ControlFlow::Continue(()) = statement.visit(&mut Namer { named: 0 });
}

struct Namer {
    named: usize,
}

impl VisitorMut for Namer {
    type Break = Infallible;

    fn pre_visit_select(&mut self, select: &mut Select) -> ControlFlow<Infallible> {
        if !unnamed(&mut select.from).is_empty() && may_hide_a_column(select) {
            for alias in unnamed(&mut select.from) {
                self.named += 1;
                let name = Ident::with_quote('"', format!("subquery {}", self.named));
                *alias = Some(TableAlias { explicit: true, name, columns: Vec::new(), at: None });
            }
        }
        ControlFlow::Continue(())
    }
}

/// The places for the names that the subqueries of `from` lack.
fn unnamed(from: &mut [TableWithJoins]) -> Vec<&mut Option<TableAlias>> {
    let factors = from.iter_mut().flat_map(|TableWithJoins { relation, joins }| {
        joins.iter_mut().map(|it| &mut it.relation).chain([relation])
    });
    let places = factors.flat_map(|factor| match factor {
        TableFactor::Derived { alias: alias @ None, .. } => vec![alias],
        TableFactor::NestedJoin { table_with_joins, .. } => {
            unnamed(std::slice::from_mut(table_with_joins))
        }
        _ => Vec::new(),
    });
    places.collect()
}

/// Whether an output is given a name by which `select` also reads some column.
fn may_hide_a_column(select: &Select) -> bool {
    let folded = |name: &Ident| IdentNormalizer::default().normalize(name.clone());
    let given = select.projection.iter().filter_map(|item| match item {
        SelectItem::ExprWithAlias { alias, .. } => Some(folded(alias)),
        _ => None,
    });
    let given = HashSet::<String>::from_iter(given);
    let search = visit_expressions(select, |expr| match expr {
        Expr::Identifier(name) if given.contains(&folded(name)) => ControlFlow::Break(()),
        _ => ControlFlow::Continue(()),
    });
    search.is_break()
}
