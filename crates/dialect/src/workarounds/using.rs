//! ```sql
//! SELECT g FROM (VALUES (1)) a(g) FULL JOIN (VALUES (2)) b(g) USING (g) ORDER BY 1
//! ----
//! 1
//! 2
//! ```
//!
//! DataFusion 55 answers 1 and NULL. `USING` and `NATURAL` make one column of two, which holds the
//! value of whichever side has a row. DataFusion takes the left side's for a bare name, and for `*`
//! that of the table whose name comes first in the alphabet.
//!
//! So we plan such joins ourselves, and put the merged column in front of those of the two sides,
//! which `a.g` and `b.*` still need. DataFusion lets a bare name and `*` choose among columns of one
//! name only if a `USING` join somewhere below lists them. We give it one that has no effect, an anti
//! join with an empty table, and [`RemoveUsingMarks`] takes that out again when planning is over.
//! An `ASOF JOIN`, which DataFusion cannot plan at all, comes this way whatever its condition.
//!
//! ```sql
//! SELECT * FROM (VALUES (1)) b(g) LEFT JOIN (VALUES (2)) a(g) USING (g)
//! ----
//! 1
//! ```
//!
//! In a `WHERE` or an `ON`, DataFusion calls such a bare name ambiguous, and in a subquery it takes
//! it for a column of the outer query. There we see to it that the merged column is meant.
//!
//! ```sql
//! SELECT count(*) FROM (VALUES (1)) a(g) FULL JOIN (VALUES (2)) b(g) USING (g) WHERE g = 2
//! ----
//! 1
//! ```
//!
//! From a subquery it cannot find the merged column, and would take that of a query further out. That is refused.

use std::convert::Infallible;
use std::ops::ControlFlow;
use std::sync::Arc;

use apiary_exec::tree::PlanWalk;
use datafusion::common::config::ConfigOptions;
use datafusion::common::tree_node::{Transformed, TransformedResult};
use datafusion::common::{
    Column, DFSchema, JoinType, NullEquality, Result, TableReference, internal_err, plan_err,
};
use datafusion::functions::expr_fn::coalesce;
use datafusion::logical_expr::expr_rewriter::normalize_col_with_schemas_and_ambiguity_check;
use datafusion::logical_expr::planner::{
    ExprPlanner, PlannedRelation, PlannerResult, RawDictionaryExpr, RelationPlanner,
    RelationPlannerContext, RelationPlanning,
};
use datafusion::logical_expr::utils::{conjunction, expand_wildcard};
use datafusion::logical_expr::{self, Expr, Join, LogicalPlan, LogicalPlanBuilder, Operator, lit};
use datafusion::optimizer::AnalyzerRule;
use datafusion::sql::planner::IdentNormalizer;
use datafusion::sql::sqlparser::ast::{
    self, DictionaryField, Ident, JoinConstraint, JoinOperator, OrderBy, OrderByKind, Query,
    Select, SelectItem, TableFactor, TableWithJoins, VisitorMut,
};

use crate::time_series::as_of::{self, AsOfJoin};
use crate::walk::VisitMut;

/// The table that merged columns belong to. `*` keeps the one whose table sorts first.
const MERGED: &str = "(using)";
/// Marks a name that may be of a column which an outer query merges.
const MERGED_OUTSIDE: &str = "(using)(outside)";

/// Puts each `USING` or `NATURAL` join in brackets of its own, which is how it reaches [`PlanUsing`].
/// One inner or left join under a list of named columns, with no outer query, is right as it is.
pub(super) fn mark_joins(select: &mut Select, has_outer_query: bool) {
    let mut qualifier = Qualifier::of(select);
    if has_outer_query {
        let ControlFlow::Continue(()) = select.visit(&mut qualifier);
    } else {
        let ControlFlow::Continue(()) = select.selection.visit(&mut qualifier);
        let ControlFlow::Continue(()) = select.from.visit(&mut qualifier);
    }
    let mut joins = Vec::new();
    select.from.iter().for_each(|tables| collect_ours(tables, &mut joins));
    let has_star = select.projection.iter().any(|it| matches!(it, SelectItem::Wildcard(_)));
    use JoinOperator::{Inner, Join, Left, LeftOuter};
    if has_star
        || has_outer_query
        || qualifier.has_changed
        || !matches!(joins[..], [Join(_) | Inner(_) | Left(_) | LeftOuter(_)])
    {
        select.from.iter_mut().for_each(bracket);
    }
}

/// For a `SELECT` that has an outer query, whose columns its own subqueries could take for those that it merges.
pub(super) fn mark_subqueries(select: &mut Select) {
    let mut qualifier = Qualifier { marks_subqueries: true, ..Qualifier::of(select) };
    if qualifier.has_natural_join || !qualifier.names.is_empty() {
        let ControlFlow::Continue(()) = select.visit(&mut qualifier);
    }
}

/// For a query that has an outer one. A key that is the name of an output is left to mean that.
pub(super) fn mark_sort_keys(query: &mut Query) {
    let order = query.order_by.as_mut().map(|it| &mut it.kind);
    let (Some(OrderByKind::Expressions(keys)), Some(select)) = (order, query.body.as_select())
    else {
        return;
    };
    let is_output = |key: &ast::Expr| {
        select.projection.iter().any(|item| {
            matches!((item, key), (SelectItem::ExprWithAlias { alias, .. }, ast::Expr::Identifier(name))
                if folded(alias) == folded(name))
        })
    };
    let mut qualifier = Qualifier::of(select);
    for key in keys.iter_mut().filter(|key| !is_output(&key.expr)) {
        let ControlFlow::Continue(()) = key.visit(&mut qualifier);
    }
}

/// Whether `expr` has a bare name that may be of a column that a join of `select` merges.
pub(super) fn may_name_merged(expr: &ast::Expr, select: &Select) -> bool {
    let mut qualifier = Qualifier::of(select);
    let ControlFlow::Continue(()) = expr.clone().visit(&mut qualifier);
    qualifier.has_changed
}

/// The bare name that `expr` was, if it has been marked as that of a merged column.
pub(super) fn unmarked(expr: &ast::Expr) -> Option<&ast::Expr> {
    let ast::Expr::Dictionary(fields) = expr else { return None };
    fields.first().filter(|it| it.key.value.starts_with(MERGED)).map(|it| &*it.value)
}

/// Writes `{"(using)g": g}` for each bare name that may be of a merged column, except in subqueries.
/// Which names a `NATURAL` join merges is known only in planning, where [`PlanUsing`] is given these.
#[derive(Default)]
struct Qualifier {
    names: Vec<String>,
    has_natural_join: bool,
    /// If set, the names in subqueries are marked instead.
    marks_subqueries: bool,
    /// Whether the place being visited is in a subquery that is joined, and so cannot see what a join merges.
    is_in_side: bool,
    /// The `ORDER BY` of each subquery that encloses the place being visited. A bare name there must stay bare.
    orders: Vec<Option<OrderBy>>,
    has_changed: bool,
}

impl Qualifier {
    fn of(select: &Select) -> Qualifier {
        let mut qualifier = Qualifier::default();
        select.from.iter().for_each(|tables| qualifier.learn(tables));
        qualifier
    }

    /// Notes the names in each `USING` of `tables` that no alias hides.
    fn learn(&mut self, tables: &TableWithJoins) {
        for join in &tables.joins {
            match merging(&join.join_operator) {
                Some((_, JoinConstraint::Using(names))) => {
                    let names = names.iter().filter_map(|it| it.0.last()?.as_ident());
                    self.names.extend(names.map(folded));
                }
                Some((_, JoinConstraint::Natural)) => self.has_natural_join = true,
                _ => {}
            }
        }
        for factor in tables.joins.iter().map(|it| &it.relation).chain([&tables.relation]) {
            if let TableFactor::NestedJoin { table_with_joins, alias: None } = factor {
                self.learn(table_with_joins);
            }
        }
    }
}

impl VisitorMut for Qualifier {
    type Break = Infallible;

    fn pre_visit_query(&mut self, query: &mut Query) -> ControlFlow<Infallible> {
        self.orders.push(query.order_by.take());
        ControlFlow::Continue(())
    }

    fn post_visit_query(&mut self, query: &mut Query) -> ControlFlow<Infallible> {
        query.order_by = self.orders.pop().flatten();
        ControlFlow::Continue(())
    }

    fn pre_visit_table_factor(&mut self, factor: &mut TableFactor) -> ControlFlow<Infallible> {
        self.is_in_side |=
            self.orders.is_empty() && matches!(factor, TableFactor::Derived { lateral: false, .. });
        ControlFlow::Continue(())
    }

    fn post_visit_table_factor(&mut self, _: &mut TableFactor) -> ControlFlow<Infallible> {
        self.is_in_side &= !self.orders.is_empty();
        ControlFlow::Continue(())
    }

    fn post_visit_expr(&mut self, expr: &mut ast::Expr) -> ControlFlow<Infallible> {
        let ast::Expr::Identifier(name) = expr else { return ControlFlow::Continue(()) };
        let (name, is_own) = (folded(name), self.orders.is_empty());
        let mark = match self.has_natural_join || self.names.contains(&name) {
            true if is_own && !self.marks_subqueries => MERGED,
            true if !is_own && self.marks_subqueries && !self.is_in_side => MERGED_OUTSIDE,
            _ => return ControlFlow::Continue(()),
        };
        let key = Ident::with_quote('"', format!("{mark}{name}"));
        *expr = ast::Expr::Dictionary(vec![DictionaryField { key, value: expr.clone().into() }]);
        self.has_changed |= is_own;
        ControlFlow::Continue(())
    }
}

fn folded(name: &Ident) -> String {
    IdentNormalizer::default().normalize(name.clone())
}

fn collect_ours<'a>(tables: &'a TableWithJoins, joins: &mut Vec<&'a JoinOperator>) {
    joins
        .extend(tables.joins.iter().map(|it| &it.join_operator).filter(|it| merging(it).is_some()));
    for factor in tables.joins.iter().map(|it| &it.relation).chain([&tables.relation]) {
        if let TableFactor::NestedJoin { table_with_joins, .. } = factor {
            collect_ours(table_with_joins, joins);
        }
    }
}

/// Gives each `USING` or `NATURAL` join of `tables` its merged columns, whatever their query names.
pub fn bracket(tables: &mut TableWithJoins) {
    for factor in tables.joins.iter_mut().map(|it| &mut it.relation).chain([&mut tables.relation]) {
        if let TableFactor::NestedJoin { table_with_joins, .. } = factor {
            bracket(table_with_joins);
        }
    }
    for join in std::mem::take(&mut tables.joins) {
        let is_merging = merging(&join.join_operator).is_some();
        if is_merging {
            enclose(tables);
        }
        tables.joins.push(join);
        if is_merging {
            enclose(tables);
        }
    }
}

fn enclose(tables: &mut TableWithJoins) {
    if !tables.joins.is_empty() {
        // This stands in for the tables only while they are moved into the brackets.
        let nothing = TableFactor::UNNEST {
            alias: None,
            array_exprs: Vec::new(),
            with_offset: false,
            with_offset_alias: None,
            with_ordinality: false,
        };
        let inner = std::mem::replace(tables, TableWithJoins { relation: nothing, joins: vec![] });
        tables.relation = TableFactor::NestedJoin { table_with_joins: inner.into(), alias: None };
    }
}

/// The type and the constraint of a join that merges columns, or is an `ASOF JOIN`.
fn merging(join: &JoinOperator) -> Option<(JoinType, &JoinConstraint)> {
    let (join_type, constraint) = match join {
        JoinOperator::Join(it) | JoinOperator::Inner(it) => (JoinType::Inner, it),
        JoinOperator::Left(it) | JoinOperator::LeftOuter(it) => (JoinType::Left, it),
        JoinOperator::Right(it) | JoinOperator::RightOuter(it) => (JoinType::Right, it),
        JoinOperator::FullOuter(it) => (JoinType::Full, it),
        JoinOperator::AsOf { match_condition, constraint } => {
            let (is_outer, _) = as_of::syntax::meaning(match_condition);
            return Some((if is_outer { JoinType::Left } else { JoinType::Inner }, constraint));
        }
        _ => return None,
    };
    matches!(constraint, JoinConstraint::Using(_) | JoinConstraint::Natural)
        .then_some((join_type, constraint))
}

#[derive(Debug)]
pub struct PlanUsing;

/// Must come before DataFusion's own planners.
impl ExprPlanner for PlanUsing {
    fn plan_dictionary_literal(
        &self,
        mut raw: RawDictionaryExpr,
        schema: &DFSchema,
    ) -> Result<PlannerResult<RawDictionaryExpr>> {
        let key = raw.keys.first().and_then(|it| it.as_literal()?.try_as_str()?);
        if let Some(name) = key.and_then(|it| it.strip_prefix(MERGED_OUTSIDE))
            && matches!(raw.values[0], Expr::OuterReferenceColumn(..))
        {
            return plan_err!(
                "a subquery must say which side of USING or NATURAL its {name} is of"
            );
        }
        let Some(name) = key.and_then(|it| it.strip_prefix(MERGED)) else {
            return Ok(PlannerResult::Original(raw));
        };
        let merged = Column::new(Some(TableReference::bare(MERGED)), name);
        let meant = if schema.has_column(&merged) { merged.into() } else { raw.values.remove(0) };
        Ok(PlannerResult::Planned(meant))
    }
}

impl RelationPlanner for PlanUsing {
    fn plan_relation(
        &self,
        factor: TableFactor,
        context: &mut dyn RelationPlannerContext,
    ) -> Result<RelationPlanning> {
        let planned =
            |plan, alias| RelationPlanning::Planned(Box::new(PlannedRelation::new(plan, alias)));
        match factor {
            // An alias hides the sides, and with them their own columns.
            TableFactor::NestedJoin { table_with_joins, alias: alias @ Some(_) } => {
                let plan =
                    context.plan(TableFactor::NestedJoin { table_with_joins, alias: None })?;
                let columns = expand_wildcard(plan.schema(), &plan, None)?;
                Ok(planned(LogicalPlanBuilder::from(plan).project(columns)?.build()?, alias))
            }
            TableFactor::NestedJoin { table_with_joins, alias: None } if matches!(&table_with_joins.joins[..], [it] if merging(&it.join_operator).is_some()) => {
                Ok(planned(plan_join(*table_with_joins, context)?, None))
            }
            other => Ok(RelationPlanning::Original(Box::new(other))),
        }
    }
}

fn plan_join(
    mut tables: TableWithJoins,
    context: &mut dyn RelationPlannerContext,
) -> Result<LogicalPlan> {
    let join = tables.joins.remove(0);
    let (join_type, constraint) = merging(&join.join_operator).expect("it was checked");
    let (left, right) = plan_sides(tables.relation, join.relation, context)?;
    let (of_left, of_right) = (visible_columns(&left)?, visible_columns(&right)?);
    let names: Vec<String> = match constraint {
        JoinConstraint::Using(names) => (names.iter())
            .map(|name| match &name.0[..] {
                [part] if let Some(it) = part.as_ident() => Ok(context.normalize_ident(it.clone())),
                _ => plan_err!("USING takes bare names of columns, not {name}"),
            })
            .collect::<Result<_>>()?,
        JoinConstraint::On(_) | JoinConstraint::None => Vec::new(),
        JoinConstraint::Natural => (of_left.iter().map(|it| it.name.clone()))
            .filter(|name| of_right.iter().any(|it| it.name == *name))
            .collect(),
    };

    let (mut conditions, mut columns) = (Vec::new(), Vec::new());
    for name in &names {
        let (left, right) = (only(&of_left, name)?, only(&of_right, name)?);
        conditions.push(left.clone().eq(right.clone()));
        let merged = match join_type {
            JoinType::Right => right,
            JoinType::Full => coalesce(vec![left, right]),
            _ => left,
        };
        columns.push(merged.alias_qualified(Some(TableReference::bare(MERGED)), name));
    }
    let joined = match &join.join_operator {
        JoinOperator::AsOf { match_condition, .. } => {
            let (is_outer, inequality) = as_of::syntax::meaning(match_condition);
            // DuckDB takes the last of the columns for the time.
            if let (None, Some(Expr::BinaryExpr(last))) = (inequality, conditions.last_mut()) {
                last.op = Operator::GtEq;
            }
            let on = if let JoinConstraint::On(on) = constraint { Some(on) } else { None };
            let schema = left.schema().join(right.schema())?;
            let merged = [left.using_columns()?, right.using_columns()?].concat();
            for written in on.into_iter().chain(inequality) {
                let condition = context.sql_to_expr(written.clone(), &schema)?;
                conditions.push(normalize_col_with_schemas_and_ambiguity_check(
                    condition,
                    &[&[&schema]],
                    &merged,
                )?);
            }
            let condition = conjunction(conditions).unwrap_or(lit(true));
            LogicalPlanBuilder::from(AsOfJoin::plan(left, right, condition, is_outer)?)
        }
        _ => LogicalPlanBuilder::from(left).join_on(right, join_type, conditions)?,
    };
    let is_replaced = |it: &Column| is_merged(it) && names.contains(&it.name);
    let others = joined.schema().columns().into_iter().filter(|it| !is_replaced(it));
    columns.extend(others.map(Expr::from));
    mark(joined.project(columns)?.build()?, &names)
}

/// A `LATERAL` side may name the other's columns, which DataFusion shows it only within a join.
fn plan_sides(
    left: TableFactor,
    right: TableFactor,
    context: &mut dyn RelationPlannerContext,
) -> Result<(LogicalPlan, LogicalPlan)> {
    if !matches!(right, TableFactor::Derived { lateral: true, .. }) {
        return Ok((context.plan(left)?, context.plan(right)?));
    }
    let join_operator = JoinOperator::CrossJoin(JoinConstraint::None);
    let joins = vec![ast::Join { relation: right, global: false, join_operator }];
    let table_with_joins = TableWithJoins { relation: left, joins }.into();
    match context.plan(TableFactor::NestedJoin { table_with_joins, alias: None })? {
        LogicalPlan::Join(join) => {
            Ok((Arc::unwrap_or_clone(join.left), Arc::unwrap_or_clone(join.right)))
        }
        _ => internal_err!("a cross join was planned as something else"),
    }
}

/// Those that `*` stands for.
fn visible_columns(plan: &LogicalPlan) -> Result<Vec<Column>> {
    let columns = expand_wildcard(plan.schema(), plan, None)?;
    Ok(columns.iter().filter_map(Expr::try_as_col).cloned().collect())
}

fn only(columns: &[Column], name: &str) -> Result<Expr> {
    match &Vec::from_iter(columns.iter().filter(|it| it.name == name))[..] {
        &[column] => Ok(column.clone().into()),
        _ => {
            plan_err!("each side of a join must have exactly one column {name} to be joined on it")
        }
    }
}

pub(crate) fn is_merged(column: &Column) -> bool {
    column.relation.as_ref().is_some_and(|it| it.table() == MERGED)
}

/// `plan` under a join that lists all its columns with these `names`, and does nothing else.
fn mark(plan: LogicalPlan, names: &[String]) -> Result<LogicalPlan> {
    let listed = plan.schema().columns().into_iter().filter(|it| names.contains(&it.name));
    let on: Vec<(Expr, Expr)> = listed.map(|it| (it.clone().into(), it.into())).collect();
    if on.is_empty() {
        return Ok(plan);
    }
    let join = Join::try_new(
        Arc::new(plan),
        Arc::new(LogicalPlanBuilder::empty(false).build()?),
        on,
        None,
        JoinType::LeftAnti,
        logical_expr::JoinConstraint::Using,
        NullEquality::NullEqualsNothing,
        false,
    );
    join.map(LogicalPlan::Join)
}

/// Must be the first rule of analysis, since the joins that it removes could not be run.
#[derive(Debug)]
pub struct RemoveUsingMarks;

impl AnalyzerRule for RemoveUsingMarks {
    fn analyze(&self, plan: LogicalPlan, _: &ConfigOptions) -> Result<LogicalPlan> {
        let is_mark = |join: &Join| {
            let is_itself = |(left, right): &(Expr, Expr)| {
                left == right && left.try_as_col().is_some_and(is_merged)
            };
            join.join_type == JoinType::LeftAnti && join.on.first().is_some_and(is_itself)
        };
        let unmarked = plan.transform_up_deep(|node| match node {
            LogicalPlan::Join(join) if is_mark(&join) => {
                Ok(Transformed::yes(Arc::unwrap_or_clone(join.left)))
            }
            other => Ok(Transformed::no(other)),
        });
        unmarked.data()
    }

    fn name(&self) -> &str {
        "remove_using_marks"
    }
}
