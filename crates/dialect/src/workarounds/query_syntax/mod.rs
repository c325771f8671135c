//! Rewrites of a parsed statement, for syntax that DataFusion's planner would misread.

pub(super) mod arrays;
mod counts;
mod defaults;
mod grouping_sets;
pub(super) mod keys;
mod named_windows;
pub(super) mod names;
mod order_by_all;
mod quantifiers;
pub(super) mod rows;
mod spellings;
mod table_functions;
mod unnamed_tables;
pub(super) mod volatile;
mod with_names;

use std::ops::ControlFlow;

use datafusion::sql::sqlparser::ast::{
    Expr, Query, Select, SetExpr, Statement, TableFactor, TableWithJoins, VisitorMut,
};
use datafusion::sql::sqlparser::dialect::GenericDialect;
use datafusion::sql::sqlparser::parser::Parser;

use self::counts::Countable;
pub use self::defaults::default_as_null;
use self::named_windows::NamedWindows;
pub(crate) use self::order_by_all::with_every_column;
pub use self::with_names::is_shared;
use apiary_exec::error::{Error, Result};

use super::using;
use crate::text::chains;
use crate::walk::VisitMut;

/// Must follow the check of the statement's clauses, which refuses the forms that are not handled here.
pub fn rewrite(statement: &mut Statement) -> Result<()> {
    defaults::of_insert(statement);
    with_names::set_apart(statement);
    unnamed_tables::name(statement);
    statement.visit(&mut Rewriter::default()).break_value().map_or(Ok(()), Err)
}

/// `SELECT * FROM from WHERE condition`.
pub fn rows_of(from: Vec<TableWithJoins>, condition: Option<Expr>) -> Query {
    let parser = Parser::new(&GenericDialect {}).try_with_sql("SELECT *");
    let mut query = *parser.and_then(|mut it| it.parse_query()).expect("it is valid");
    if let SetExpr::Select(select) = &mut *query.body {
        (select.from, select.selection) = (from, condition);
    }
    query
}

#[derive(Default)]
struct Rewriter {
    /// Those of each query and `SELECT` that encloses the place being visited, outermost first.
    windows: Vec<NamedWindows>,
    /// Likewise.
    tables: Vec<Countable>,
    /// How many expressions and `LATERAL`s enclose that place. A query in one has an outer query.
    enclosing: usize,
}

impl Rewriter {
    fn query(&mut self, query: &mut Query) -> Result<()> {
        volatile::check(query)?;
        spellings::fetch_as_limit(query);
        order_by_all::write_out(query);
        if self.enclosing > 0 {
            super::outer_names::name_sorted_outputs(query);
        }
        keys::of_query(query);
        table_functions::of_query(query);
        names::of_branches(&mut query.body, false);
        if self.enclosing > 0 {
            using::mark_sort_keys(query);
        }
        // The ORDER BY of a query may use the windows of its SELECT.
        let windows = query.body.as_select().map(NamedWindows::of).transpose()?;
        self.windows.push(windows.unwrap_or_default());
        self.tables.push(query.body.as_select().map(Countable::of).unwrap_or_default());
        Ok(())
    }

    fn select(&mut self, select: &mut Select) -> Result<()> {
        table_functions::of_select(select);
        self.tables.push(Countable::of(select));
        spellings::of_select(select);
        rows::of_select(select);
        keys::of_select(select)?;
        names::of_select(select);
        if self.enclosing > 0 {
            using::mark_subqueries(select);
        }
        using::mark_joins(select, self.enclosing > 0);
        self.windows.push(NamedWindows::of(select)?);
        select.named_window.clear();
        Ok(())
    }

    fn expr(&self, expr: &mut Expr) -> Result<()> {
        chains::balance(expr);
        spellings::of_expr(expr);
        let Expr::Function(call) = expr else { return Ok(()) };
        keys::of_call(call);
        self.tables.last().unwrap_or(&Countable::default()).write_out(call)?;
        match &mut call.over {
            Some(over) => self.windows.last().unwrap_or(&NamedWindows::default()).write_out(over),
            None => Ok(()),
        }
    }

    fn leave(&mut self) -> ControlFlow<Error> {
        self.windows.pop();
        self.tables.pop();
        ControlFlow::Continue(())
    }
}

fn flow(result: Result<()>) -> ControlFlow<Error> {
    result.map_or_else(ControlFlow::Break, ControlFlow::Continue)
}

impl VisitorMut for Rewriter {
    type Break = Error;

    fn pre_visit_query(&mut self, query: &mut Query) -> ControlFlow<Error> {
        flow(self.query(query))
    }

    fn post_visit_query(&mut self, _: &mut Query) -> ControlFlow<Error> {
        self.leave()
    }

    fn pre_visit_select(&mut self, select: &mut Select) -> ControlFlow<Error> {
        flow(self.select(select))
    }

    fn post_visit_select(&mut self, _: &mut Select) -> ControlFlow<Error> {
        self.leave()
    }

    fn pre_visit_table_factor(&mut self, factor: &mut TableFactor) -> ControlFlow<Error> {
        self.enclosing += usize::from(matches!(factor, TableFactor::Derived { lateral: true, .. }));
        ControlFlow::Continue(())
    }

    fn post_visit_table_factor(&mut self, factor: &mut TableFactor) -> ControlFlow<Error> {
        self.enclosing -= usize::from(matches!(factor, TableFactor::Derived { lateral: true, .. }));
        ControlFlow::Continue(())
    }

    fn pre_visit_expr(&mut self, expr: &mut Expr) -> ControlFlow<Error> {
        self.enclosing += 1;
        flow(self.expr(expr))
    }

    fn post_visit_expr(&mut self, expr: &mut Expr) -> ControlFlow<Error> {
        self.enclosing -= 1;
        arrays::of_subquery(expr);
        flow(
            quantifiers::of_expr(expr)
                .and_then(|()| rows::of_expr(expr))
                .and_then(|()| defaults::of_shift(expr)),
        )
    }
}
