//! Writing views out: each mention of one becomes its query, as a subquery.
//!
//! ```sql
//! CREATE VIEW hourly AS SELECT field, avg(moisture) FROM readings GROUP BY 1;
//! SELECT * FROM hourly h
//! -- is planned as
//! SELECT * FROM (
//!   SELECT "field", "avg" FROM (SELECT field, avg(moisture) AS avg FROM public.readings AS readings GROUP BY 1) AS hourly
//! ) AS h
//! ```
//!
//! This happens before any other rewrite of the syntax. So every limit, workaround and optimisation, summaries
//! among them, applies to a view as it would to that text, and none of them knows of views.

use std::collections::BTreeMap;
use std::ops::ControlFlow;

use apiary_dialect::session::SCHEMA;
use apiary_dialect::walk::VisitMut;
use apiary_dialect::workarounds::query_syntax;
use apiary_exec::error::{Error, Result};
use apiary_table::{Materialized, Snapshot, View};
use datafusion::sql::parser::Statement as Tree;
use datafusion::sql::planner::IdentNormalizer;
use datafusion::sql::sqlparser::ast::{
    self, Expr, FromTable, Ident, ObjectName, ObjectNamePart, Query, SelectItem, SetExpr,
    TableAlias, TableAliasColumnDef, TableFactor, TableObject, TableWithJoins, VisitorMut,
};

use super::survey::{Named, WithNames, resolve};
use super::{Split, limits, past};

/// How many views may lie one within another. It also ends a cycle that two racing statements have made.
pub(crate) const MOST_NESTED_VIEWS: usize = 16;

/// The views that a statement reads, directly or through others, by name.
pub type Views = BTreeMap<String, BoundView>;

/// A view, with what it must know of its tables as one statement sees them.
#[derive(serde::Serialize, serde::Deserialize)]
pub struct BoundView {
    view: View,
    /// What the view calls the columns of each table in which some have been renamed since it was made.
    aliases: BTreeMap<String, Vec<String>>,
    /// From [`Materialized::last_expiry_for`].
    last_expiry: Option<u64>,
}

/// The views among `snapshots`, which go by the names that a statement uses.
pub fn views_among<'a>(snapshots: impl IntoIterator<Item = (&'a String, &'a Snapshot)>) -> Views {
    let all =
        BTreeMap::from_iter(snapshots.into_iter().map(|(name, it)| (&**name, it.definition())));
    let bind = |view: &View| {
        let aliases = view.column_names.iter().filter_map(|(table, names)| {
            Some((table.clone(), names.aliases_for(all.get(&**table)?)?))
        });
        let last_expiry = |it: &Materialized| it.last_expiry_for(all.get(it.table.as_str())?);
        let last_expiry = view.materialized.as_ref().and_then(last_expiry);
        BoundView { view: view.clone(), aliases: aliases.collect(), last_expiry }
    };
    all.iter().filter_map(|(&name, it)| Some((name.to_owned(), bind(it.view()?)))).collect()
}

pub(super) fn write_out(tree: &mut Tree, views: &Views) -> Result<()> {
    let statement = match tree {
        Tree::Statement(statement) if !views.is_empty() => statement,
        Tree::Explain(explain) => return write_out(&mut explain.statement, views),
        _ => return Ok(()),
    };
    if let Some((name, _)) = table_written_by(statement).and_then(|name| find(views, name)) {
        return Err(Error::invalid(format!("{name} is a view, whose rows cannot be changed")));
    }
    let mut writer = Writer {
        views,
        within: None,
        with_names: WithNames::default(),
        depth: 0,
        text_bytes: &mut 0,
    };
    statement.visit(&mut writer).break_value().map_or(Ok(()), Err)
}

fn table_written_by(statement: &ast::Statement) -> Option<&ObjectName> {
    match statement {
        ast::Statement::Insert(ast::Insert { table: TableObject::TableName(name), .. }) => {
            Some(name)
        }
        ast::Statement::Delete(delete) => {
            let (FromTable::WithFromKeyword(from) | FromTable::WithoutKeyword(from)) = &delete.from;
            let TableFactor::Table { name, .. } = &from.first()?.relation else { return None };
            Some(name)
        }
        _ => None,
    }
}

fn find<'a>(views: &'a Views, name: &ObjectName) -> Option<(&'a String, &'a BoundView)> {
    let Ok(Named::Table(table)) = resolve(name) else { return None };
    views.get_key_value(table.name.as_str())
}

/// Parses the query of a view or of a `CREATE TABLE ... AS`.
pub(super) fn parse_query(sql: &str) -> Result<Box<Query>> {
    let (tree, places) = super::read(sql, &super::tokens_within_limits(&super::Grammar, sql)?)?;
    past::check_folded(&tree, places)?;
    if let Tree::Statement(statement) = tree
        && let ast::Statement::Query(mut query) = *statement
    {
        name_columns(&mut query.body)?;
        return Ok(query);
    }
    Err(not_a_query())
}

fn not_a_query() -> Error {
    Error::invalid("AS must be followed by a query")
}

/// Names a call by its function and a cast by its column, as Postgres does. DataFusion's own name for
/// `avg(x)` is `avg(t.x)`, which no Delta table can have, and which may change with its version.
fn name_columns(body: &mut SetExpr) -> Result<()> {
    fn name_of(value: &Expr, is_cast: bool) -> Option<Ident> {
        match value {
            Expr::Function(call) => call.name.0.last()?.as_ident().cloned(),
            Expr::Cast { expr, .. } => name_of(expr, true),
            Expr::Nested(expr) => name_of(expr, is_cast),
            Expr::Identifier(name) if is_cast => Some(name.clone()),
            Expr::CompoundIdentifier(names) if is_cast => names.last().cloned(),
            Expr::Identifier(_) | Expr::CompoundIdentifier(_) => None,
            Expr::Case { .. } => Some(quoted("case")),
            Expr::Extract { .. } => Some(quoted("extract")),
            _ => Some(quoted("?column?")),
        }
    }
    match body {
        SetExpr::Select(select) => {
            let mut uses = BTreeMap::<String, usize>::new();
            for item in &mut select.projection {
                if let SelectItem::UnnamedExpr(expr) = item
                    && let Some(name) = name_of(expr, false)
                {
                    let name = IdentNormalizer::default().normalize(name);
                    let alias =
                        match *uses.entry(name.clone()).and_modify(|it| *it += 1).or_default() {
                            0 => quoted(&name),
                            earlier => quoted(&format!("{name}_{earlier}")),
                        };
                    *item = SelectItem::ExprWithAlias { expr: expr.clone(), alias };
                }
            }
            Ok(())
        }
        SetExpr::Query(query) => name_columns(&mut query.body),
        SetExpr::SetOperation { left, .. } => name_columns(left),
        SetExpr::Values(_) | SetExpr::Table(_) => Ok(()),
        _ => Err(not_a_query()),
    }
}

fn quoted(name: &str) -> Ident {
    Ident::with_quote('"', name)
}

fn alias(name: Ident, columns: &[String]) -> TableAlias {
    let column = |name: &String| TableAliasColumnDef { name: quoted(name), data_type: None };
    TableAlias { explicit: true, name, columns: columns.iter().map(column).collect(), at: None }
}

fn subquery(subquery: Box<Query>, alias: TableAlias) -> TableFactor {
    TableFactor::Derived { lateral: false, subquery, alias: Some(alias), sample: None }
}

/// Visits one text: the statement's own, or a view's.
struct Writer<'a> {
    views: &'a Views,
    /// The view whose text this is.
    within: Option<&'a BoundView>,
    with_names: WithNames<()>,
    /// How many views enclose this text.
    depth: usize,
    /// The size of all that has been written out so far.
    text_bytes: &'a mut usize,
}

impl Writer<'_> {
    /// The list of columns keeps those that a table has gained since out of a `SELECT *`.
    fn rows_of(&mut self, name: &str, bound: &BoundView) -> Result<Box<Query>> {
        let view = &bound.view;
        *self.text_bytes += view.query.len();
        if self.depth >= MOST_NESTED_VIEWS {
            return Err(Error::invalid(format!(
                "more than {MOST_NESTED_VIEWS} views are nested, at {name}"
            )));
        } else if *self.text_bytes > limits::MAX_TEXT_BYTES {
            return Err(Error::invalid("the statement is too long once its views are written out"));
        }
        let mut query = parse_query(&view.query)?;
        let (views, depth, with_names) = (self.views, self.depth + 1, WithNames::default());
        let mut inner =
            Writer { views, within: Some(bound), with_names, depth, text_bytes: self.text_bytes };
        query.visit(&mut inner).break_value().map_or(Ok(()), Err)?;

        let mut aliases = view.aliases.clone();
        if let Some(Materialized { gives_figures, aggregate_types, .. }) = &view.materialized {
            let split = Split::of(query)?;
            if *gives_figures {
                return split.figures();
            }
            query = split.rows(name, bound.last_expiry, aggregate_types)?;
            aliases = view.columns.iter().map(|(column, _)| column.clone()).collect();
        }
        let relation = subquery(query, alias(quoted(name), &aliases));
        let mut rows =
            query_syntax::rows_of(vec![TableWithJoins { relation, joins: Vec::new() }], None);
        if let SetExpr::Select(select) = &mut *rows.body {
            let column = |(column, _): &(String, _)| {
                SelectItem::UnnamedExpr(Expr::CompoundIdentifier(vec![
                    quoted(name),
                    quoted(column),
                ]))
            };
            select.projection = view.columns.iter().map(column).collect();
        }
        Ok(Box::new(rows))
    }
}

impl VisitorMut for Writer<'_> {
    type Break = Error;

    fn pre_visit_query(&mut self, query: &mut Query) -> ControlFlow<Error> {
        self.with_names.enter(query);
        ControlFlow::Continue(())
    }

    fn post_visit_query(&mut self, _: &mut Query) -> ControlFlow<Error> {
        self.with_names.leave(());
        ControlFlow::Continue(())
    }

    /// Afterwards, so that the walk does not go on into the view with this text's `WITH` names.
    fn post_visit_table_factor(&mut self, factor: &mut TableFactor) -> ControlFlow<Error> {
        let TableFactor::Table {
            name, alias: given, args: None, sample: None, version: None, ..
        } = factor
        else {
            return ControlFlow::Continue(());
        };
        if self.with_names.find(name, ()).is_some() {
            return ControlFlow::Continue(());
        }
        if let Some((name, view)) = find(self.views, name) {
            let given = given.clone().unwrap_or_else(|| alias(quoted(name), &[]));
            super::clauses::check_table(factor)?;
            match self.rows_of(name, view) {
                Ok(rows) => *factor = subquery(rows, given),
                Err(error) => return ControlFlow::Break(error),
            }
        } else if let Some(BoundView { aliases, .. }) = self.within {
            if let Ok(Named::Table(table)) = resolve(name)
                && (name.0.len() == 1 || aliases.contains_key(table.name.as_str()))
            {
                let name = table.name.as_str();
                let as_then = alias(quoted(name), aliases.get(name).map_or(&[], Vec::as_slice));
                let given = given.get_or_insert_with(|| as_then.clone());
                given.columns.extend(as_then.columns.into_iter().skip(given.columns.len()));
            }
            // A `WITH` query of the enclosing statement must not take the place of the view's table.
            if name.0.len() == 1 {
                name.0.insert(0, ObjectNamePart::Identifier(Ident::new(SCHEMA)));
            }
        }
        ControlFlow::Continue(())
    }
}
