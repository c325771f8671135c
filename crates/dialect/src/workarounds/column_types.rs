//! Chooses again the types of the columns of `VALUES` and of a recursion.
//!
//! ```sql
//! SELECT * FROM (VALUES (CASE WHEN false THEN 1 ELSE 2.55 END), (0.5)) AS t(x)
//! ----
//! 2.55
//! 0.50
//! ```
//!
//! ```sql
//! WITH RECURSIVE r(x) AS (SELECT 0.0 UNION ALL SELECT x + 0.1 FROM r WHERE x < 1) SELECT count(*) FROM r
//! ----
//! 11
//! ```
//!
//! DataFusion casts to those types as it plans, before [coercion](super::coercion) has found the types
//! of the values. So its casts are taken off again. A cast that was written in such a place is first
//! doubled, and one is then taken from whatever has any.

use std::sync::Arc;

use apiary_exec::tree::PlanWalk;
use arrow::datatypes::DataType::{self, Decimal128, Float64};
use arrow::datatypes::{DECIMAL128_MAX_PRECISION, Field, Schema};
use datafusion::common::tree_node::TreeNodeRecursion::{Continue, Jump, Stop};
use datafusion::common::tree_node::{Transformed, TransformedResult};
use datafusion::common::{DFSchema, Result, ScalarValue};
use datafusion::datasource::cte_worktable::CteWorkTable;
use datafusion::datasource::{provider_as_source, source_as_provider};
use datafusion::logical_expr::expr_rewriter::coerce_plan_expr_for_schema;
use datafusion::logical_expr::{
    Expr, LogicalPlan, LogicalPlanBuilder, Projection, RecursiveQuery, Values, lit,
};
use datafusion::sql::sqlparser::ast::{self, Query, SelectItem, SetExpr, UnaryOperator};

use super::coercion::{Chooser, unify, with_types};
use super::{syntax, untyped};

pub(super) fn double_written_casts(query: &mut Query) {
    in_values(&mut query.body);
    for table in query.with.iter_mut().filter(|it| it.recursive).flat_map(|it| &mut it.cte_tables) {
        if let SetExpr::SetOperation { right, .. } = &mut *table.query.body {
            in_step(right);
        }
    }
}

fn in_values(rows: &mut SetExpr) {
    match rows {
        SetExpr::Values(values) => {
            untyped::as_times_in(values);
            values.rows.iter_mut().flat_map(|row| &mut row.content).for_each(double)
        }
        SetExpr::SetOperation { left, right, .. } => {
            in_values(left);
            in_values(right);
        }
        _ => {}
    }
}

fn in_step(step: &mut SetExpr) {
    match step {
        SetExpr::Query(query) => in_step(&mut query.body),
        SetExpr::Select(select) => {
            for item in &mut select.projection {
                if let SelectItem::UnnamedExpr(expr) | SelectItem::ExprWithAlias { expr, .. } = item
                {
                    double(expr);
                    enclose_subquery(expr);
                }
            }
        }
        _ => {}
    }
}

fn double(value: &mut ast::Expr) {
    match value {
        ast::Expr::Nested(expr) | ast::Expr::UnaryOp { op: UnaryOperator::Plus, expr } => {
            double(expr)
        }
        ast::Expr::Cast { kind: ast::CastKind::TryCast | ast::CastKind::SafeCast, .. } => {}
        ast::Expr::Cast { data_type, .. }
        | ast::Expr::TypedString(ast::TypedString { data_type, .. }) => {
            let data_type = data_type.clone();
            *value = syntax::cast(value.clone(), data_type);
        }
        _ => {}
    }
}

/// The planner would put its cast within a subquery, where it could not be told from one that was written.
fn enclose_subquery(value: &mut ast::Expr) {
    match value {
        ast::Expr::Nested(expr) => enclose_subquery(expr),
        ast::Expr::Subquery(_) => *value = syntax::call("coalesce", vec![value.clone()]),
        _ => {}
    }
}

fn uncast(value: &mut Expr) {
    match value {
        Expr::Alias(alias) => uncast(&mut alias.expr),
        Expr::Cast(cast) => *value = std::mem::take(&mut cast.expr),
        _ => {}
    }
}

/// Gives back to each cell the type that it was written with.
pub(super) fn uncast_cells(values: &mut Values) {
    for cell in values.values.iter_mut().flatten() {
        match cell {
            Expr::Literal(value, _) if value.is_null() => *cell = lit(ScalarValue::Null),
            cell => uncast(cell),
        }
    }
}

/// Must follow [`uncast_cells`].
pub(super) fn of_values(mut values: Values) -> Result<LogicalPlan> {
    let no_columns = DFSchema::empty();
    for at in 0..values.schema.fields().len() {
        unify(values.values.iter_mut().map(|row| &mut row[at]).collect(), &no_columns);
    }
    LogicalPlanBuilder::values(values.values)?.build()
}

/// A recursion has the types of its first rows, but a decimal is given room to grow. One that would
/// gain places with each step is a `DOUBLE`.
pub(super) fn of_recursion(chooser: &mut Chooser, query: RecursiveQuery) -> Result<LogicalPlan> {
    let start = Arc::new(chooser.choose(Arc::unwrap_or_clone(query.static_term))?);
    let mut step = Arc::unwrap_or_clone(query.recursive_term);
    if let LogicalPlan::Projection(mut select) = step {
        select.expr.iter_mut().for_each(uncast);
        step = LogicalPlan::Projection(Projection::try_new(select.expr, select.input)?);
    }
    let widest = |places| Decimal128(DECIMAL128_MAX_PRECISION, places);
    let mut types = Vec::from_iter(start.schema().fields().iter().map(|it| match it.data_type() {
        Decimal128(_, places) => widest(*places),
        other => other.clone(),
    }));
    // Each try would repeat those of the recursions within it.
    let tries = if has_recursion(&step) { 0 } else { 3 };
    for tried in 0.. {
        if tried == tries {
            types.iter_mut().filter(|it| it.is_decimal()).for_each(|it| *it = Float64);
        }
        let typed = chooser.choose_again(with_work_table(step.clone(), &query.name, &types)?)?;
        let mut is_settled = true;
        for (ours, field) in types.iter_mut().zip(typed.schema().fields()) {
            let wider = match (&*ours, field.data_type()) {
                (Decimal128(_, places), Decimal128(_, more)) if more > places && tried == 0 => {
                    widest(*more)
                }
                (Decimal128(_, places), Decimal128(_, more)) if more > places => Float64,
                (Decimal128(..), float) if float.is_floating() => Float64,
                _ => continue,
            };
            (*ours, is_settled) = (wider, false);
        }
        if is_settled {
            step = typed;
            break;
        }
    }
    let start = with_types(&start, &Vec::from_iter(types.into_iter().map(Some)))?;
    let step = Arc::new(coerce_plan_expr_for_schema(step, start.schema())?);
    RecursiveQuery::try_new(query.name, start, step, query.is_distinct)
        .map(LogicalPlan::RecursiveQuery)
}

fn has_recursion(plan: &LogicalPlan) -> bool {
    let search = plan.apply_deep(|node| {
        Ok(if matches!(node, LogicalPlan::RecursiveQuery(_)) { Stop } else { Continue })
    });
    !matches!(search, Ok(Continue))
}

/// `step`, reading rows of these `types` from the recursion called `name`.
fn with_work_table(step: LogicalPlan, name: &str, types: &[DataType]) -> Result<LogicalPlan> {
    let retyped = step.transform_down_deep(|node| {
        let scan = match &node {
            LogicalPlan::TableScan(scan) if scan.table_name.table() == name => scan,
            LogicalPlan::RecursiveQuery(inner) if inner.name == name => {
                return Ok(Transformed::new(node, false, Jump));
            }
            _ => return Ok(Transformed::no(node)),
        };
        if !source_as_provider(&scan.source).is_ok_and(|it| it.is::<CteWorkTable>()) {
            return Ok(Transformed::no(node));
        }
        let planned = scan.source.schema();
        let fields = planned.fields().iter().zip(types);
        let fields = fields.map(|(field, to)| Field::clone(field).with_data_type(to.clone()));
        let table = CteWorkTable::new(name, Arc::new(Schema::new(Vec::from_iter(fields))));
        let source = provider_as_source(Arc::new(table));
        LogicalPlanBuilder::scan(scan.table_name.clone(), source, None)?
            .build()
            .map(Transformed::yes)
    });
    retyped.data()
}
