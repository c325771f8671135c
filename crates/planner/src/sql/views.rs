//! Writing views out: each mention of one becomes its query, as a subquery.
//!
//! ```sql
//! CREATE VIEW hourly AS SELECT field, avg(moisture) FROM readings GROUP BY 1;
//! SELECT * FROM hourly h
//! -- is planned as
//! SELECT * FROM (
//!   SELECT "field", "avg"
//!   FROM (SELECT field, avg(moisture) AS avg FROM public.readings AS readings GROUP BY 1) AS "hourly{view in UTC}"
//! ) AS h
//! ```
//!
//! A table whose columns have changed since the view was made becomes a subquery too, which has them as they were.
//!
//! This happens before any other rewrite of the syntax. So every limit, workaround and optimisation, summaries
//! among them, applies to a view as it would to that text. [`apiary_dialect::views`] has the little that differs.

use std::collections::BTreeMap;
use std::ops::ControlFlow;

use apiary_dialect::session::SCHEMA;
use apiary_dialect::views::{alias_of, figures, missing};
use apiary_dialect::walk::VisitMut;
use apiary_dialect::workarounds::query_syntax;
use apiary_exec::error::{Error, Result};
use apiary_table::{BoundColumn, Definition, Materialized, Snapshot, TableName, View};
use datafusion::sql::parser::Statement as Tree;
use datafusion::sql::planner::IdentNormalizer;
use datafusion::sql::sqlparser::ast::{
    self, Expr, FromTable, Ident, Join, JoinConstraint, JoinOperator, ObjectName, ObjectNamePart,
    Query, SelectItem, SetExpr, TableAlias, TableAliasColumnDef, TableFactor, TableObject,
    TableWithJoins, VisitorMut,
};

use super::materialized::rounded_columns;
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
    /// The columns of each table in which they have changed since it was made.
    changed: BTreeMap<String, Vec<BoundColumn>>,
    /// From [`Materialized::last_expiry_for`].
    last_expiry: Option<u64>,
    /// From [`rounded_columns`].
    places: BTreeMap<String, i8>,
}

/// The views among `snapshots`, which go by the names that a statement uses.
pub fn views_among<'a>(snapshots: impl IntoIterator<Item = (&'a String, &'a Snapshot)>) -> Views {
    let all =
        BTreeMap::from_iter(snapshots.into_iter().map(|(name, it)| (&**name, it.definition())));
    let bind = |view: &View, stored: &Definition| {
        let changed = view
            .column_names
            .keys()
            .filter_map(|table| Some((table.clone(), view.columns_of(table, all.get(&**table)?)?)));
        let last_expiry = |it: &Materialized| it.last_expiry_for(all.get(it.table.as_str())?);
        let last_expiry = view.materialized.as_ref().and_then(last_expiry);
        BoundView {
            view: view.clone(),
            changed: changed.collect(),
            last_expiry,
            places: rounded_columns(stored),
        }
    };
    all.iter().filter_map(|(&name, it)| Some((name.to_owned(), bind(it.view()?, it)))).collect()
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

pub(super) fn alias(name: Ident, columns: &[String]) -> TableAlias {
    let column = |name: &String| TableAliasColumnDef { name: quoted(name), data_type: None };
    TableAlias { explicit: true, name, columns: columns.iter().map(column).collect(), at: None }
}

pub(super) fn subquery(subquery: Box<Query>, alias: TableAlias) -> TableFactor {
    TableFactor::Derived { lateral: false, subquery, alias: Some(alias), sample: None }
}

fn select(columns: impl IntoIterator<Item = SelectItem>, from: TableWithJoins) -> Box<Query> {
    let mut rows = query_syntax::rows_of(vec![from], None);
    if let SetExpr::Select(select) = &mut *rows.body {
        select.projection = Vec::from_iter(columns);
    }
    Box::new(rows)
}

/// The `query` of a materialized view, with what [`figures`] needs to put its `merged` figures into it.
pub(super) fn with_figures(
    query: TableFactor,
    split: &Split,
    merged: Box<Query>,
) -> Result<TableWithJoins> {
    let parts =
        [(split.live()?, figures::LIVE.to_owned()), (merged, alias_of("merged", Some("UTC")))];
    let joins = parts.map(|(rows, name)| Join {
        relation: subquery(rows, alias(quoted(&name), &[])),
        global: false,
        join_operator: JoinOperator::CrossJoin(JoinConstraint::None),
    });
    Ok(TableWithJoins { relation: query, joins: joins.into() })
}

/// The rows of `table`, which is called `name`, with the `columns` that a view sees.
fn as_bound(table: TableFactor, name: &str, columns: &[BoundColumn]) -> Box<Query> {
    let column = |BoundColumn { then, now }: &BoundColumn| SelectItem::ExprWithAlias {
        expr: match now {
            Some(now) => Expr::CompoundIdentifier(vec![quoted(name), quoted(now)]),
            None => missing::stand_in(name, then),
        },
        alias: quoted(then),
    };
    select(columns.iter().map(column), TableWithJoins { relation: table, joins: Vec::new() })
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

        let own_name = quoted(&alias_of(name, view.time_zone.as_deref()));
        let named = |query| subquery(query, alias(own_name.clone(), &view.aliases));
        let from = match &view.materialized {
            None => TableWithJoins { relation: named(query), joins: Vec::new() },
            Some(Materialized { gives_figures, wide_sums, exact_sums, .. }) => {
                let split = Split::of(query, exact_sums.clone())?.with_wide_sums(wide_sums.clone());
                if *gives_figures {
                    return split.figures();
                }
                let merged = split.merged(name, bound.last_expiry, &bound.places)?;
                with_figures(named(split.query.clone()), &split, merged)?
            }
        };
        let column = |(column, _): &(String, _)| {
            SelectItem::UnnamedExpr(Expr::CompoundIdentifier(vec![
                own_name.clone(),
                quoted(column),
            ]))
        };
        Ok(select(view.columns.iter().map(column), from))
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
        let table = match resolve(name) {
            Ok(Named::Table(table)) => Some(table.name),
            _ => None,
        };
        // A `WITH` query of the enclosing statement must not take the place of the view's table.
        let is_bare = self.within.is_some() && name.0.len() == 1;
        if is_bare {
            name.0.insert(0, ObjectNamePart::Identifier(Ident::new(SCHEMA)));
        }
        let Some(name) = table.as_ref().map(TableName::as_str) else {
            return ControlFlow::Continue(());
        };
        let (view, changed) =
            (self.views.get(name), self.within.and_then(|it| it.changed.get(name)));
        let plain = alias(quoted(name), &[]);
        let outermost = given.clone().unwrap_or_else(|| plain.clone());
        let innermost = if changed.is_some() { plain } else { outermost.clone() };
        if let Some(view) = view {
            super::clauses::check_table(factor)?;
            let rows =
                self.rows_of(name, view).map_or_else(ControlFlow::Break, ControlFlow::Continue)?;
            *factor = subquery(rows, innermost);
        } else if is_bare || changed.is_some() {
            *given = Some(innermost);
        }
        if let Some(columns) = changed {
            *factor = subquery(as_bound(factor.clone(), name, columns), outermost);
        }
        ControlFlow::Continue(())
    }
}
