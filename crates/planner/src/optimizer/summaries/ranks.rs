//! Ranks and cumulative shares of values, from how often each value came.
//!
//! ```sql
//! SELECT sensor, min(rssi) FROM (
//!   SELECT sensor, rssi, cume_dist() OVER (PARTITION BY sensor ORDER BY rssi) AS c FROM readings
//! ) WHERE c >= 0.05 GROUP BY sensor
//! ```
//!
//! ```text
//! WindowAggr: cume_dist() PARTITION BY [sensor] ORDER BY [rssi]
//!   TableScan: readings
//! ```
//!
//! becomes
//!
//! ```text
//! WindowAggr: sum(n) PARTITION BY [sensor] ORDER BY [rssi], sum(n) PARTITION BY [sensor]
//!   Aggregate: groupBy=[sensor, rssi], count(*) AS n
//!     TableScan: readings
//! ```
//!
//! and histograms answer that aggregate. Equal rows have equal ranks, so this has the same rows as
//! before, but each only once. That will do under an aggregate that ignores repeats.

use std::sync::Arc;

use arrow::datatypes::DataType;
use datafusion::common::Result;
use datafusion::functions_aggregate::expr_fn::count;
use datafusion::functions_aggregate::sum::sum_udaf;
use datafusion::logical_expr::expr::{WindowFunction, WindowFunctionParams};
use datafusion::logical_expr::{
    Aggregate, Expr, ExprFunctionExt, LogicalPlan, LogicalPlanBuilder, SortExpr, Window,
    WindowFrame, cast, ident, lit, when,
};

use super::aggregates::{self, ignores_repeats};
use super::lineage::with_input;
use super::{Planner, Rewritten};

const TIMES: &str = "times{}";

/// `plan` over fewer rows, if it is an aggregate of ranks to which repeats make no difference.
pub(super) fn rewrite(planner: &Planner, plan: &LogicalPlan) -> Rewritten {
    let LogicalPlan::Aggregate(Aggregate { aggr_expr, .. }) = plan else { return Ok(None) };
    let is_blind = |expr: &Expr| match expr.clone().unalias_nested().data {
        Expr::AggregateFunction(function) => ignores_repeats(&function),
        _ => false,
    };
    if aggr_expr.iter().all(is_blind) { below(planner, plan) } else { Ok(None) }
}

/// `plan`, with the window that only filters and projections separate it from rewritten.
fn below(planner: &Planner, plan: &LogicalPlan) -> Rewritten {
    use LogicalPlan::{Filter, Projection, SubqueryAlias};
    if plan.expressions().iter().any(Expr::is_volatile) {
        return Ok(None);
    }
    let rewritten = match plan.inputs()[0] {
        input @ (Filter(_) | Projection(_) | SubqueryAlias(_)) => below(planner, input)?,
        LogicalPlan::Window(window) => of_counts(planner, window)?,
        _ => None,
    };
    let Some((input, report)) = rewritten else { return Ok(None) };
    Ok(Some((with_input(plan, 0, input)?, report)))
}

/// The different rows of `window`, if summaries can count those of its input.
fn of_counts(planner: &Planner, Window { input, window_expr, schema }: &Window) -> Rewritten {
    let (mut sums, mut results) = (Vec::new(), Vec::new());
    for expr in window_expr.iter() {
        let Expr::WindowFunction(function) = expr.clone().unalias_nested().data else {
            return Ok(None);
        };
        let WindowFunctionParams { partition_by, order_by, .. } = &function.params;
        let mut rows = |within: Vec<Expr>, order: &[SortExpr]| -> Result<Expr> {
            let frame = WindowFrame::new((!order.is_empty()).then_some(false));
            let sum = Expr::from(WindowFunction::new(sum_udaf(), vec![ident(TIMES)]));
            let sum = sum.partition_by(within).order_by(order.to_vec()).window_frame(frame);
            let name = format!("rows{{{}}}", sums.len());
            sums.push(sum.build()?.alias(&name));
            Ok(ident(name))
        };
        let peers = partition_by.iter().chain(order_by.iter().map(|it| &it.expr)).cloned();
        let so_far = rows(partition_by.clone(), order_by)?;
        let double = |count: Expr| cast(count, DataType::Float64);
        results.push(match function.fun.name() {
            _ if expr.is_volatile() || order_by.is_empty() => return Ok(None),
            "cume_dist" => double(so_far) / double(rows(partition_by.clone(), &[])?),
            "rank" => so_far - rows(peers.collect(), &[])? + lit(1i64),
            "percent_rank" => {
                let ahead = so_far - rows(peers.collect(), &[])?;
                let others = rows(partition_by.clone(), &[])? - lit(1i64);
                when(others.clone().gt(lit(0i64)), double(ahead) / double(others))
                    .otherwise(lit(0.0))?
            }
            _ => return Ok(None),
        });
    }
    let Some((trace, needs)) = planner.trace(input)? else { return Ok(None) };
    let columns = Vec::from_iter(input.schema().columns().into_iter().map(Expr::from));
    let times = vec![count(lit(1i64)).alias(TIMES)];
    let counts = Aggregate::try_new(Arc::clone(input), columns.clone(), times)?;
    let (Some(counts), report) = aggregates::rewrite(planner, &counts, &trace, needs)? else {
        return Ok(None);
    };
    let outputs = results.into_iter().zip(schema.iter().skip(columns.len()));
    let outputs = outputs.map(|(result, (qualifier, field))| {
        cast(result, field.data_type().clone()).alias_qualified(qualifier.cloned(), field.name())
    });
    let summed = sums
        .into_iter()
        .try_fold(LogicalPlanBuilder::from(counts), |rows, sum| rows.window([sum]))?;
    Ok(Some((summed.project(columns.iter().cloned().chain(outputs))?.build()?, report)))
}
