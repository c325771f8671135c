//! `random()` and `uuid()` are drawn once for each row.
//!
//! ```sql
//! SELECT count(DISTINCT drawn) FROM (SELECT unnest([1, 2, 3]), random() AS drawn) t
//! ----
//! 3
//! ```
//!
//! DataFusion 55 works out the other columns before `unnest` repeats the row. Those that draw are moved after it.
//!
//! ```sql
//! SELECT count(*) FROM range(9000) WHERE floor(random() * 10) IN (SELECT 3)
//! ----
//! error
//! ```
//!
//! It makes that a condition on the subquery's rows, so all outer rows pass or none. That is refused.
//!
//! ```sql
//! SELECT count(coalesce(nullif(floor(random() * 2), 0), nullif(value, -1))) FROM range(9000)
//! ----
//! 9000
//! ```
//!
//! It writes `coalesce(a, b)` as `CASE WHEN a IS NOT NULL THEN a ELSE b END`. If `a` draws, both are worked out for
//! every row instead.
//!
//! ```sql
//! SELECT count(*) FROM (SELECT DISTINCT ON (value % 90) value AS a, -value AS b FROM range(9000) ORDER BY value % 90, random()) t WHERE a = -b
//! ----
//! 90
//! ```
//!
//! It picks each column of a `DISTINCT ON` by itself, and so by another draw and from another row. Random keys are
//! made columns of the input.

use std::collections::BTreeSet;
use std::sync::Arc;

use apiary_exec::tree::{PlanWalk, Walk};
use arrow::array::ArrayRef;
use arrow::compute::is_not_null;
use arrow::compute::kernels::zip::zip;
use datafusion::common::config::ConfigOptions;
use datafusion::common::tree_node::{Transformed, TransformedResult};
use datafusion::common::{Column, DFSchema, Result, not_impl_err};
use datafusion::logical_expr::{
    Distinct, DistinctOn, Expr, ExprSchemable, LogicalPlan, Projection, Unnest, ident,
};
use datafusion::optimizer::AnalyzerRule;

use crate::functions::own::{Call, Own};
use crate::rewrite;

/// Must run after coercion.
#[derive(Debug)]
pub struct DrawForEachRow;

impl AnalyzerRule for DrawForEachRow {
    fn analyze(&self, plan: LogicalPlan, _: &ConfigOptions) -> Result<LogicalPlan> {
        let plan = plan.transform_up_deep(|node| match node {
            LogicalPlan::Distinct(Distinct::On(distinct)) => draw_beforehand(distinct),
            node => Ok(Transformed::no(node)),
        });
        let rewritten = plan?.data.transform_up_deep(|node| match node {
            LogicalPlan::Unnest(unnest) => draw_afterwards(unnest),
            node => rewrite::expressions(node, Expr::is_volatile_node, |expr, schema| {
                expr.transform_up(|part| draw_once(part, schema))
            }),
        });
        rewritten.data()
    }

    fn name(&self) -> &str {
        "draw_for_each_row"
    }
}

fn draw_once(expr: Expr, schema: &DFSchema) -> Result<Transformed<Expr>> {
    match &expr {
        Expr::InSubquery(test) if test.expr.is_volatile() && !test.expr.any_column_refs() => {
            not_impl_err!(
                "a random value cannot be looked for in a subquery; make it a column first"
            )
        }
        Expr::ScalarFunction(call)
            if call.name() == "coalesce"
                && call.args.iter().rev().skip(1).any(Expr::is_volatile)
                && !expr.get_type(schema)?.is_null() =>
        {
            Ok(Transformed::yes(FIRST_KNOWN.call(call.args.clone())))
        }
        _ => Ok(Transformed::no(expr)),
    }
}

const FIRST_KNOWN: Own = Own::new(
    "first_known",
    "values of one type",
    |given| Some((vec![given.first()?.clone(); given.len()], given[0].clone())),
    first_known,
);

fn first_known(call: &Call) -> Result<ArrayRef> {
    (1..call.original.args.len()).try_fold(call.array(0)?, |known, next| {
        Ok(zip(&is_not_null(&known)?, &known, &call.array(next)?)?)
    })
}

fn draw_beforehand(mut distinct: DistinctOn) -> Result<Transformed<LogicalPlan>> {
    let order = distinct.sort_expr.iter_mut().flatten().map(|it| &mut it.expr);
    let (mut drawn, name) = (Vec::<Expr>::new(), |at| format!("drawn{{{at}}}"));
    for key in distinct.on_expr.iter_mut().chain(order).filter(|it| it.is_volatile()) {
        let formula = std::mem::take(key).unalias();
        let at = drawn.iter().position(|it| *it == formula).unwrap_or(drawn.len());
        drawn.extend((at == drawn.len()).then_some(formula));
        *key = ident(name(at));
    }
    if drawn.is_empty() {
        return Ok(Transformed::no(LogicalPlan::Distinct(Distinct::On(distinct))));
    }
    let mut columns = Vec::from_iter(distinct.input.schema().columns().into_iter().map(Expr::from));
    for (at, formula) in drawn.into_iter().enumerate() {
        // A key that is also an output shows the draw by which its row was picked.
        let mut outputs = distinct.select_expr.iter_mut().zip(distinct.schema.columns());
        if let Some((output, column)) = outputs.find(|it| it.0.clone().unalias() == formula) {
            *output = ident(name(at)).alias_qualified(column.relation, column.name);
        }
        columns.push(formula.alias(name(at)));
    }
    distinct.input =
        Arc::new(LogicalPlan::Projection(Projection::try_new(columns, distinct.input)?));
    Ok(Transformed::yes(LogicalPlan::Distinct(Distinct::On(distinct))))
}

/// The projection directly below an `unnest` is the list of the same `SELECT`.
fn draw_afterwards(unnest: Unnest) -> Result<Transformed<LogicalPlan>> {
    let is_drawn = |(expr, column): (&Expr, Column)| {
        expr.is_volatile() && !unnest.exec_columns.contains(&column)
    };
    let (list, are_drawn) = match &*unnest.input {
        LogicalPlan::Projection(list) => (
            list.clone(),
            Vec::from_iter(list.expr.iter().zip(list.schema.columns()).map(is_drawn)),
        ),
        _ => return Ok(Transformed::no(LogicalPlan::Unnest(unnest))),
    };
    if !are_drawn.contains(&true) {
        return Ok(Transformed::no(LogicalPlan::Unnest(unnest)));
    }
    let (mut before, mut drawn, mut needed) = (Vec::new(), Vec::new(), BTreeSet::new());
    let carried = |column: &Column| format!("carried{{{column}}}");
    for ((expr, column), is_drawn) in
        list.expr.into_iter().zip(list.schema.columns()).zip(are_drawn)
    {
        if !is_drawn {
            before.push(expr);
            continue;
        }
        needed.extend(expr.column_refs().into_iter().cloned());
        let expr = expr.unalias().transform_up(|part| {
            Ok(match part.try_as_col() {
                Some(column) => Transformed::yes(ident(carried(column))),
                None => Transformed::no(part),
            })
        });
        drawn.push((column, expr.data()?));
    }
    before.extend(needed.into_iter().map(|it| Expr::from(it.clone()).alias(carried(&it))));
    let outputs = unnest.schema.columns().into_iter().map(|column| {
        match drawn.iter().find(|(it, _)| *it == column) {
            Some((_, expr)) => expr.clone().alias_qualified(column.relation, column.name),
            None => column.into(),
        }
    });
    let outputs = outputs.collect();
    let before = Arc::new(LogicalPlan::Projection(Projection::try_new(before, list.input)?));
    let rows = Unnest::try_new(before, unnest.exec_columns, unnest.options)?;
    let after = Projection::try_new(outputs, Arc::new(LogicalPlan::Unnest(rows)))?;
    Ok(Transformed::yes(LogicalPlan::Projection(after)))
}
