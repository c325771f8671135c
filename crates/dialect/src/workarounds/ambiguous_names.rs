//! Refuses a bare name that two tables of a `FROM` have.
//!
//! ```sql
//! SELECT k FROM (VALUES (1)) t(k) WHERE EXISTS (SELECT 1 FROM (VALUES (2)) a(k), (VALUES (3)) b(k) WHERE k = 1)
//! ----
//! error
//! ```
//!
//! In a subquery, DataFusion 55 passes over such a name and takes the outer query's column. A condition can then
//! hold for every row. The plan does not show whether a name was bare, so a statement that may have one is planned
//! a second time, with a mark on each.

use std::convert::Infallible;
use std::ops::ControlFlow;

use apiary_exec::tree::{PlanWalk, Walk};
use datafusion::common::tree_node::TreeNodeRecursion;
use datafusion::common::{Column, DFSchema, Location, Result, Span, plan_err};
use datafusion::logical_expr::planner::{ExprPlanner, PlannerResult, RawDictionaryExpr};
use datafusion::logical_expr::{Expr, LogicalPlan};
use datafusion::sql::planner::IdentNormalizer;
use datafusion::sql::sqlparser::ast::{
    self, DictionaryField, Ident, OrderBy, Query, Statement, VisitorMut,
};

use super::using;
use crate::walk::VisitMut;

const BARE: &str = "(bare)";

/// The columns of outer queries that `plan` names where two nearer tables have a column of that name.
pub(super) fn suspects(plan: &LogicalPlan) -> Result<Vec<Column>> {
    let mut found = Vec::new();
    add_suspects(plan, &[], &mut found).map(|_| found)
}

/// Fails if any of the [`suspects`] of a statement that was [marked](mark) was written as a bare name.
pub(super) fn check_marked(plan: &LogicalPlan) -> Result<()> {
    suspects(plan)?.iter().find(|it| it.spans.first().is_some()).map_or(Ok(()), refuse)
}

fn refuse(column: &Column) -> Result<()> {
    plan_err!("the column name {} is ambiguous; say which table it is of", column.name)
}

/// `enclosing` are the operators that have the subqueries which `node` is in, innermost first.
fn add_suspects(
    node: &LogicalPlan,
    enclosing: &[&LogicalPlan],
    found: &mut Vec<Column>,
) -> Result<TreeNodeRecursion> {
    let scopes = [&[node], enclosing].concat();
    node.apply_exprs(|value| {
        value.apply(|part| {
            match (part, node) {
                (Expr::OuterReferenceColumn(_, column), _) if is_hidden(column, &scopes) => {
                    found.push(column.clone())
                }
                (Expr::Column(column), LogicalPlan::Filter(filter)) if using::is_merged(column) => {
                    check_merged(column, &filter.input)?
                }
                _ => {}
            }
            Ok(TreeNodeRecursion::Continue)
        })
    })?;
    node.apply_subplans(|subquery| add_suspects(subquery, &scopes, found))?;
    node.apply_children(|input| add_suspects(input, enclosing, found))
}

fn is_hidden(column: &Column, scopes: &[&LogicalPlan]) -> bool {
    let has_it =
        |tables: &Vec<&LogicalPlan>| tables.iter().any(|it| it.schema().has_column(column));
    let mut nearer = scopes.iter().map(|it| tables_of(it)).take_while(|it| !has_it(it));
    nearer.any(|tables| tables.iter().map(|it| namesakes(column, it)).sum::<usize>() > 1)
}

/// The `FROM` whose columns `clause` can name.
fn tables_of(clause: &LogicalPlan) -> Vec<&LogicalPlan> {
    use LogicalPlan::{Aggregate, Filter, Window};
    match clause.inputs()[..] {
        [earlier @ (Aggregate(_) | Filter(_) | Window(_))] => tables_of(earlier),
        _ => clause.inputs(),
    }
}

fn namesakes(column: &Column, table: &LogicalPlan) -> usize {
    table.schema().fields_with_unqualified_name(&column.name).len()
}

/// Refuses the name of a `column` that `USING` has merged, if a table which is joined to it later has it too.
fn check_merged(column: &Column, mut from: &LogicalPlan) -> Result<()> {
    let all = namesakes(column, from);
    while let LogicalPlan::Join(join) = from {
        from = if join.left.schema().has_column(column) { &join.left } else { &join.right };
    }
    if namesakes(column, from) < all { refuse(column) } else { Ok(()) }
}

/// Writes `{"(bare)": k}` for each bare name of one of the `suspects`.
pub(super) fn mark(statement: &mut Statement, suspects: &[Column]) {
    let ControlFlow::Continue(()) = statement.visit(&mut Marker { suspects, orders: Vec::new() });
}

struct Marker<'a> {
    suspects: &'a [Column],
    /// The `ORDER BY` of each query that encloses the place being visited. A bare name there must stay bare.
    orders: Vec<Option<OrderBy>>,
}

impl VisitorMut for Marker<'_> {
    type Break = Infallible;

    fn pre_visit_query(&mut self, query: &mut Query) -> ControlFlow<Infallible> {
        self.orders.push(query.order_by.take());
        ControlFlow::Continue(())
    }

    fn post_visit_query(&mut self, query: &mut Query) -> ControlFlow<Infallible> {
        query.order_by = self.orders.pop().flatten();
        ControlFlow::Continue(())
    }

    fn post_visit_expr(&mut self, expr: &mut ast::Expr) -> ControlFlow<Infallible> {
        if let ast::Expr::Identifier(name) = expr
            && let name = IdentNormalizer::default().normalize(name.clone())
            && self.orders.len() > 1
            && self.suspects.iter().any(|it| it.name == name)
        {
            let key = Ident::with_quote('"', BARE);
            *expr =
                ast::Expr::Dictionary(vec![DictionaryField { key, value: expr.clone().into() }]);
        }
        ControlFlow::Continue(())
    }
}

/// Gives a place in the text to an outer column that was [marked](mark). DataFusion gives those none.
#[derive(Debug)]
pub struct PlanBareNames;

impl ExprPlanner for PlanBareNames {
    fn plan_dictionary_literal(
        &self,
        mut raw: RawDictionaryExpr,
        _: &DFSchema,
    ) -> Result<PlannerResult<RawDictionaryExpr>> {
        if raw.keys.first().and_then(|it| it.as_literal()?.try_as_str()?) != Some(BARE) {
            return Ok(PlannerResult::Original(raw));
        }
        if let Expr::OuterReferenceColumn(_, column) = &mut raw.values[0] {
            let start = Location { line: 1, column: 1 };
            column.spans.add_span(Span::new(start, start));
        }
        Ok(PlannerResult::Planned(raw.values.remove(0)))
    }
}
