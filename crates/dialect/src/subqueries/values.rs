//! Subqueries that stand for a value.
//!
//! ```sql
//! SELECT (SELECT 1 WHERE false) IS NULL
//! ----
//! true
//! ```
//!
//! DataFusion 55 believes that a subquery cannot be NULL if its column cannot, though it may have no
//! row. So its value is taken by an aggregate, which has one row and can be NULL. A correlated one becomes an outer
//! join, and until then stands in a `CASE` that can be NULL.
//!
//! ```sql
//! SELECT count(*) FROM (
//!     SELECT value FROM range(2) GROUP BY ROLLUP (value) HAVING EXISTS (SELECT 1 WHERE value IS NULL)
//! ) totals
//! ----
//! 1
//! ```
//!
//! A reference to an outer query notes whether the column can be NULL before grouping sets, or any of our rules, have
//! made it so. So every such reference is said to be one that can.
//!
//! ```sql
//! VALUES ((SELECT max(k) FROM (VALUES (1), (2)) t(k)))
//! ----
//! 2
//! ```
//!
//! It works out `VALUES` before it has run any subquery. So a row that has one becomes a `SELECT`, and
//! so does one that names an outer query.
//!
//! A correlated total whose value has been simplified to a constant, as `count(*) IS NULL` is, would be padded with
//! NULL where no row matches. A total always has its one row, so [`FoldConstantTotals`] puts the constant in its place.

use std::sync::Arc;

use apiary_exec::tree::{PlanWalk, Walk};
use datafusion::common::Result;
use datafusion::common::config::ConfigOptions;
use datafusion::common::tree_node::{Transformed, TransformedResult};
use datafusion::functions_aggregate::expr_fn::{count, first_value};
use datafusion::logical_expr::{
    Expr, LogicalPlan, LogicalPlanBuilder, Subquery, Union, Values, ident, lit, when,
};
use datafusion::optimizer::{AnalyzerRule, ApplyOrder, OptimizerConfig, OptimizerRule};

use super::references::subquery_in;
use super::{ONLY_ROW, has_one_row_at_most, is_correlated};
use crate::rewrite;

/// Must come just before [`Decorrelate`](super::Decorrelate).
#[derive(Debug)]
pub struct MendValueSubqueries;

impl AnalyzerRule for MendValueSubqueries {
    fn analyze(&self, plan: LogicalPlan, _: &ConfigOptions) -> Result<LogicalPlan> {
        // Once a value can be NULL, so may the columns of every operator that is visited later.
        let mut has_changed = false;
        let mended = plan.transform_up_deep(|node| {
            let node =
                rewrite::expressions(node, is_misjudged, |expr, _| expr.transform_up(as_nullable))?;
            let node = node.transform_data(|node| match &node {
                LogicalPlan::Values(values) if !values.values.iter().all(|row| is_plain(row)) => {
                    as_selects(values).map(Transformed::yes)
                }
                _ => Ok(Transformed::no(node)),
            })?;
            has_changed |= node.transformed;
            match has_changed {
                true => node.data.recompute_schema().map(Transformed::yes),
                false => Ok(node),
            }
        });
        mended.data()
    }

    fn name(&self) -> &str {
        "mend_value_subqueries"
    }
}

/// Must come after expressions are simplified, and before DataFusion turns subqueries into joins.
#[derive(Debug)]
pub struct FoldConstantTotals;

impl OptimizerRule for FoldConstantTotals {
    fn name(&self) -> &str {
        "fold_constant_totals"
    }

    fn apply_order(&self) -> Option<ApplyOrder> {
        Some(ApplyOrder::BottomUp)
    }

    fn rewrite(
        &self,
        node: LogicalPlan,
        _: &dyn OptimizerConfig,
    ) -> Result<Transformed<LogicalPlan>> {
        let fold = |expr: Expr| {
            let constant = constant_of(&expr).map(|it| it.clone().unalias());
            Ok(constant.map_or(Transformed::no(expr), Transformed::yes))
        };
        rewrite::expressions(node, |it| constant_of(it).is_some(), |it, _| it.transform_up(fold))
    }
}

fn constant_of(expr: &Expr) -> Option<&Expr> {
    let Expr::ScalarSubquery(total) = expr else { return None };
    let LogicalPlan::Projection(list) = &*total.subquery else { return None };
    let is_constant = |it: &&Expr| !it.any_column_refs() && !it.contains_outer();
    let value = list.expr.first().filter(is_constant)?;
    (has_one_row(&list.input) && !total.outer_ref_columns.is_empty()).then_some(value)
}

fn is_misjudged(expr: &Expr) -> bool {
    match expr {
        Expr::ScalarSubquery(it) if !has_one_row(&it.subquery) => {
            !is_correlated(it) || !it.subquery.schema().field(0).is_nullable()
        }
        Expr::OuterReferenceColumn(field, _) => !field.is_nullable(),
        _ => false,
    }
}

fn as_nullable(expr: Expr) -> Result<Transformed<Expr>> {
    if !is_misjudged(&expr) {
        return Ok(Transformed::no(expr));
    }
    Ok(Transformed::yes(match expr {
        Expr::OuterReferenceColumn(field, column) => Expr::OuterReferenceColumn(
            Arc::unwrap_or_clone(field).with_nullable(true).into(),
            column,
        ),
        Expr::ScalarSubquery(subquery) if !is_correlated(&subquery) => with_one_row(&subquery)?,
        correlated => when(lit(true), correlated).end()?,
    }))
}

fn has_one_row(plan: &LogicalPlan) -> bool {
    match plan {
        LogicalPlan::Projection(it) => has_one_row(&it.input),
        LogicalPlan::Aggregate(it) => it.group_expr.is_empty(),
        LogicalPlan::EmptyRelation(it) => it.produce_one_row,
        _ => false,
    }
}

fn with_one_row(subquery: &Subquery) -> Result<Expr> {
    let rows = LogicalPlanBuilder::from(Arc::clone(&subquery.subquery));
    let column = subquery.subquery.schema().qualified_field(0);
    let (name, first) = (column.1.name(), first_value(column.into(), Vec::new()));
    let no_keys = Vec::<Expr>::new();
    let row = if has_one_row_at_most(&subquery.subquery) {
        rows.aggregate(no_keys, [first.alias("value{}")])?
            .project([ident("value{}").alias(name)])?
    } else {
        let totals = [first.alias("value{}"), count(lit(1)).alias("rows{}")];
        let value = ONLY_ROW.call(vec![ident("value{}"), ident("rows{}")]);
        rows.aggregate(no_keys, totals)?.project([value.alias(name)])?
    };
    Ok(Expr::ScalarSubquery(subquery.with_plan(row.build()?.into())))
}

fn is_plain(row: &[Expr]) -> bool {
    let is_of_query =
        |it: &Expr| Ok(subquery_in(it).is_some() || matches!(it, Expr::OuterReferenceColumn(..)));
    row.iter().all(|cell| cell.exists(is_of_query).is_ok_and(|it| !it))
}

fn as_selects(values: &Values) -> Result<LogicalPlan> {
    let mut parts = Vec::new();
    for rows in values.values.chunk_by(|a, b| is_plain(a) && is_plain(b)) {
        parts.push(if is_plain(&rows[0]) {
            LogicalPlan::Values(Values { schema: values.schema.clone(), values: rows.to_vec() })
        } else {
            let cells = rows[0].iter().zip(values.schema.fields());
            let cells = cells.map(|(cell, field)| cell.clone().alias(field.name()));
            LogicalPlanBuilder::empty(true).project(cells)?.build()?
        });
    }
    if parts.len() == 1 {
        return Ok(parts.remove(0));
    }
    Union::try_new_with_loose_types(parts.into_iter().map(Arc::new).collect())
        .map(LogicalPlan::Union)
}
