//! A guard against a bug in DataFusion 55 that inserts wrong values.
//!
//! ```sql
//! CREATE TABLE whole (n INT);
//! INSERT INTO whole SELECT x * 2 FROM (VALUES (1.5)) AS t(x);
//! SELECT * FROM whole
//! ----
//! 3
//! ```
//!
//! It gives every `VALUES` within an `INSERT` the columns of the table, and so makes a whole number
//! of that 1.5 before it is doubled. So the rows are planned by themselves, [assigned](super::assignment)
//! to their columns, and put in the place of a row of NULLs for which the `INSERT` was planned.

use std::sync::Arc;

use apiary_exec::tree::Walk;
use arrow::datatypes::FieldRef;
use datafusion::common::{DFSchema, Result, internal_err, plan_err};
use datafusion::execution::SessionState;
use datafusion::logical_expr::{
    DmlStatement, Expr, LogicalPlan, LogicalPlanBuilder, Projection, Union, Values,
};
use datafusion::sql::parser::Statement as Tree;
use datafusion::sql::sqlparser::ast::{
    self, GroupByExpr, Query, SelectItem, SetExpr, Statement, UnaryOperator, Value,
};
use datafusion::sql::sqlparser::dialect::GenericDialect;
use datafusion::sql::sqlparser::parser::Parser;

use super::assignment::Place;
use super::by_digits::before_cast;
use crate::declarations::Declarations;
use crate::number_kinds::Kind;
use crate::rewrite::is_subquery;
use crate::time_zone::{Meaning, as_declared, for_columns};

/// Each such row is a query of its own.
const MOST_ROWS_WITH_SUBQUERIES: usize = 256;

/// What is left of an `INSERT` while its rows are planned by themselves.
pub(crate) struct Insertion {
    listed_width: Option<usize>,
    written: Vec<Option<String>>,
    /// What Postgres takes each column of the rows for.
    kinds: Vec<Kind>,
}

impl Insertion {
    /// If `tree` is an `INSERT`, takes out the query that makes its rows.
    pub(crate) fn take_rows(tree: &mut Tree) -> Result<Option<(Insertion, Tree)>> {
        let Some(source) = inserted_query(tree) else { return Ok(None) };
        let mut query = std::mem::replace(source, nulls(1)?);
        let listed_width = join_rows(&mut query)?;
        let insertion =
            Insertion { listed_width, written: written_numbers(&query), kinds: Vec::new() };
        Ok(Some((insertion, Tree::Statement(Box::new(Statement::Query(query))))))
    }

    pub(crate) fn of_kinds(self, kinds: Vec<Kind>) -> Insertion {
        Insertion { kinds, ..self }
    }

    /// The plan of `tree` with a row of NULLs in the place of `rows`, and the columns that those fill.
    async fn plan_of_nulls(
        &self,
        state: &SessionState,
        mut tree: Tree,
        rows: &LogicalPlan,
    ) -> Result<(DmlStatement, Vec<FieldRef>)> {
        let width = self.listed_width.unwrap_or(rows.schema().fields().len());
        if let Some(source) = inserted_query(&mut tree) {
            *source = nulls(width)?;
        }
        let LogicalPlan::Dml(insert) = state.statement_to_plan(tree).await? else {
            return internal_err!("an INSERT was planned as something else");
        };
        let LogicalPlan::Projection(into_table) = &*insert.input else {
            return internal_err!("an INSERT does not put its columns in the table's order");
        };
        let columns = (0..width).map(|at| column_filled_by(at, into_table));
        let columns = columns.collect::<Result<_>>()?;
        Ok((insert, columns))
    }

    /// The columns that `rows` would fill, with the types that they were declared to have.
    pub(crate) async fn declared_columns(
        self,
        state: &SessionState,
        tree: Tree,
        rows: &LogicalPlan,
    ) -> Result<Vec<FieldRef>> {
        let (insert, columns) = self.plan_of_nulls(state, tree, rows).await?;
        let table = Declarations::in_session(state).of(&*insert.target);
        Ok(columns.into_iter().map(|it| as_declared(it, table.as_deref())).collect())
    }

    /// Plans the `tree` that the rows were taken from, now that they have a plan.
    pub(crate) async fn plan(
        self,
        state: &SessionState,
        tree: Tree,
        (rows, meanings): (LogicalPlan, Vec<Meaning>),
    ) -> Result<LogicalPlan> {
        let (mut insert, columns) = self.plan_of_nulls(state, tree, &rows).await?;
        let Insertion { listed_width, written, kinds } = self;
        let table = Declarations::in_session(state).of(&*insert.target);
        let rows = for_columns((rows, &meanings), (table.as_deref(), &columns), state)?;
        let place = |column: FieldRef| Place {
            lacks_scale: table.as_ref().is_some_and(|it| it.lacks_scale(column.name())),
            second_digits: table.as_ref().and_then(|it| it.second_digits(column.name())),
            column,
            row: None,
        };
        let columns = Vec::from_iter(columns.into_iter().map(place));
        let rows = match rows {
            LogicalPlan::Values(cells) if listed_width.is_some() => {
                of_cells(cells, (&written, &kinds), &columns)
            }
            _ if listed_width.is_some() => internal_err!("VALUES were planned as something else"),
            rows => of_query(rows, (&written, &kinds), &columns),
        };
        let into_table = Projection::try_new(insert.input.expressions(), Arc::new(rows?))?;
        insert.input = Arc::new(LogicalPlan::Projection(into_table));
        Ok(LogicalPlan::Dml(insert))
    }
}

fn inserted_query(tree: &mut Tree) -> Option<&mut Box<Query>> {
    let Tree::Statement(statement) = tree else { return None };
    let Statement::Insert(insert) = &mut **statement else { return None };
    insert.source.as_mut()
}

/// As DataFusion names the columns of `VALUES`.
fn name_of(at: usize) -> String {
    format!("column{}", at + 1)
}

fn nulls(width: usize) -> Result<Box<Query>> {
    let values = format!("VALUES ({})", vec!["NULL"; width].join(", "));
    Ok(Parser::new(&GenericDialect {}).try_with_sql(&values)?.parse_query()?)
}

/// The table's column that takes the source's column `at`.
fn column_filled_by(at: usize, into_table: &Projection) -> Result<FieldRef> {
    let name = name_of(at);
    let is_filled = |value: &Expr| value.column_refs().iter().any(|it| it.name == name);
    match into_table.expr.iter().position(is_filled) {
        Some(index) => Ok(Arc::clone(&into_table.schema.fields()[index])),
        None => internal_err!("an INSERT leaves out one of its columns"),
    }
}

/// If `query` is plain `VALUES`, makes one long row of them and returns how wide they were. No value
/// is then given the type of those above and below it.
fn join_rows(query: &mut Query) -> Result<Option<usize>> {
    let is_plain =
        query.order_by.is_none() && query.limit_clause.is_none() && query.fetch.is_none();
    let (SetExpr::Values(values), true) = (&mut *query.body, is_plain) else { return Ok(None) };
    let Some(width) = values.rows.first().map(|row| row.content.len()) else { return Ok(None) };
    for (row, mut cells) in (2..).zip(values.rows.split_off(1)) {
        let count = cells.content.len();
        if count != width {
            return plan_err!("row {row} of VALUES has {count} values, and the first has {width}");
        }
        values.rows[0].content.append(&mut cells.content);
    }
    Ok(Some(width))
}

/// The digits of each of the query's first columns that is a number in every row.
fn written_numbers(query: &Query) -> Vec<Option<String>> {
    match &*query.body {
        SetExpr::Values(values) if values.rows.len() == 1 => {
            values.rows[0].content.iter().map(digits).collect()
        }
        // A grouping set can make NULL of a constant.
        SetExpr::Select(select) if matches!(&select.group_by, GroupByExpr::Expressions(keys, _) if keys.is_empty()) =>
        {
            let numbers = select.projection.iter().map_while(|item| match item {
                SelectItem::UnnamedExpr(expr) | SelectItem::ExprWithAlias { expr, .. } => {
                    Some(digits(expr))
                }
                _ => None,
            });
            numbers.collect()
        }
        _ => Vec::new(),
    }
}

fn digits(number: &ast::Expr) -> Option<String> {
    match number {
        ast::Expr::Value(ast::ValueWithSpan { value: Value::Number(digits, _), .. }) => {
            Some(digits.replace('_', ""))
        }
        ast::Expr::Nested(expr) | ast::Expr::UnaryOp { op: UnaryOperator::Plus, expr } => {
            digits(expr)
        }
        ast::Expr::UnaryOp { op: UnaryOperator::Minus, expr } => {
            digits(expr).filter(|it| !it.starts_with('-')).map(|it| format!("-{it}"))
        }
        _ => None,
    }
}

fn of_query(
    rows: LogicalPlan,
    (written, kinds): (&[Option<String>], &[Kind]),
    columns: &[Place],
) -> Result<LogicalPlan> {
    let assign = |(at, value): (usize, Expr)| {
        let place = columns[at].clone();
        let value = by_its_digits(value, (kinds[at], rows.schema().field(at)), &place);
        Ok(place.assign(value, written.get(at).and_then(Option::as_deref))?.alias(name_of(at)))
    };
    let values = rows.schema().iter().map(Expr::from).enumerate().map(assign);
    let values = values.collect::<Result<_>>()?;
    Ok(LogicalPlan::Projection(Projection::try_new(values, Arc::new(rows))?))
}

/// `value`, to be rounded for its `place` as a decimal would be, if it is a double that stands for one.
fn by_its_digits(value: Expr, (kind, field): (Kind, &FieldRef), place: &Place) -> Expr {
    let is_one = kind == Kind::Numeric && field.data_type().is_floating();
    match is_one && !place.lacks_scale && value.as_literal().is_none() {
        true => before_cast(value, place.column.data_type()),
        false => value,
    }
}

fn of_cells(
    cells: Values,
    (written, kinds): (&[Option<String>], &[Kind]),
    columns: &[Place],
) -> Result<LogicalPlan> {
    let mut rows = vec![Vec::new(); written.len() / columns.len()];
    for (at, (cell, written)) in cells.values.into_iter().flatten().zip(written).enumerate() {
        let (row, column) = (at / columns.len(), columns[at % columns.len()].clone());
        let cell = by_its_digits(cell, (kinds[at], cells.schema.field(at)), &column);
        rows[row].push(Place { row: Some(row + 1), ..column }.assign(cell, written.as_deref())?);
    }

    // DataFusion cannot run a subquery within VALUES.
    let (queries, constants): (Vec<_>, Vec<_>) = (rows.into_iter())
        .partition(|row| row.iter().any(|cell| cell.exists(is_subquery).unwrap_or(false)));
    if queries.len() > MOST_ROWS_WITH_SUBQUERIES {
        return plan_err!("at most {MOST_ROWS_WITH_SUBQUERIES} rows of VALUES may have subqueries");
    }
    let mut parts = Vec::new();
    for row in queries {
        let named = row.into_iter().enumerate().map(|(at, cell)| cell.alias(name_of(at)));
        parts.push(Arc::new(LogicalPlanBuilder::empty(true).project(named)?.build()?));
    }
    if !constants.is_empty() {
        // NOT NULL is checked as the rows are written, where the column has its own name.
        let fields = columns.iter().enumerate().map(|(at, place)| {
            place.column.as_ref().clone().with_name(name_of(at)).with_nullable(true)
        });
        let schema = DFSchema::from_unqualified_fields(fields.collect(), Default::default())?;
        parts.push(Arc::new(LogicalPlan::Values(Values {
            schema: Arc::new(schema),
            values: constants,
        })));
    }
    match parts.len() {
        1 => Ok(Arc::unwrap_or_clone(parts.remove(0))),
        _ => Ok(LogicalPlan::Union(Union::try_new_with_loose_types(parts)?)),
    }
}
