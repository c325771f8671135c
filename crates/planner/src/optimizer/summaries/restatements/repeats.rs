//! Leaving repeated rows in, where what comes next does not mind them.
//!
//! ```sql
//! WITH clean AS (SELECT DISTINCT * FROM readings) SELECT sensor, max(ts), min(battery) FROM clean GROUP BY 1
//! ```
//!
//! A `DISTINCT` that has the time among its columns needs every row. An extreme needs no `DISTINCT`, and nor does
//! the first row of each group.

use std::sync::Arc;

use datafusion::common::{JoinType, Result};
use datafusion::execution::SessionState;
use datafusion::logical_expr::utils::split_conjunction;
use datafusion::logical_expr::{Aggregate, BinaryExpr, Expr, LogicalPlan};

use super::stack::shaped_as;
use crate::optimizer::ranked_limit::highest_allowed;
use crate::optimizer::summaries::Report;
use crate::optimizer::summaries::aggregates::ignores_repeats;
use crate::optimizer::summaries::lineage::{Above, Trace, table_column, with_input};

pub(super) fn rewrite(_: &SessionState, plan: &LogicalPlan) -> Result<Option<LogicalPlan>> {
    match plan {
        LogicalPlan::Aggregate(Aggregate { aggr_expr, .. }) => {
            let is_blind = |call: &Expr| match call.clone().unalias_nested().data {
                Expr::AggregateFunction(it) => {
                    ignores_repeats(&it) || matches!(it.func.name(), "first_value" | "last_value")
                }
                _ => false,
            };
            if aggr_expr.iter().all(is_blind) { with_repeats(plan) } else { Ok(None) }
        }
        LogicalPlan::Filter(filter) => {
            let above = Above::of(plan, 0);
            let LogicalPlan::Window(window) = above.base else { return Ok(None) };
            let [call] = &window.window_expr[..] else { return Ok(None) };
            let number = window.schema.columns().pop().map(Expr::from);
            let wants_one = |test| {
                matches!(above.inline(test), Ok(Expr::BinaryExpr(BinaryExpr { left, op, right }))
                    if Some(&*left) == number.as_ref() && highest_allowed(op, &right) == Some(1))
            };
            let picks_one = matches!(call.clone().unalias_nested().data,
                Expr::WindowFunction(it) if it.fun.name() == "row_number")
                && split_conjunction(&filter.predicate).into_iter().any(wants_one);
            let window = picks_one.then(|| with_repeats(above.base)).transpose()?.flatten();
            Ok(above.on(window.map(|it| (it, Report::default())))?.map(|(plan, _)| plan))
        }
        _ => Ok(None),
    }
}

/// `plan` without such a `DISTINCT` below it, if only operators that treat each row by itself come between.
fn with_repeats(plan: &LogicalPlan) -> Result<Option<LogicalPlan>> {
    use LogicalPlan::{Filter, Join, Projection, SubqueryAlias};
    for (place, input) in plan.inputs().into_iter().enumerate() {
        let rows = match input {
            LogicalPlan::Aggregate(distinct) => rows_of(distinct)?,
            Filter(_) | Projection(_) | SubqueryAlias(_) => with_repeats(input)?,
            Join(join) if matches!(join.join_type, JoinType::Inner | JoinType::Left) => {
                with_repeats(input)?
            }
            _ => None,
        };
        if let Some(rows) = rows.filter(|_| !plan.expressions().iter().any(Expr::is_volatile)) {
            return with_input(plan, place, rows).map(Some);
        }
    }
    Ok(None)
}

fn rows_of(distinct: &Aggregate) -> Result<Option<LogicalPlan>> {
    let Aggregate { input, group_expr, aggr_expr, schema, .. } = distinct;
    if !aggr_expr.is_empty() || matches!(group_expr[..], [Expr::GroupingSet(_)]) {
        return Ok(None);
    }
    let Some(trace) = Trace::of(input)? else { return Ok(None) };
    let time = trace.table.snapshot.definition().options.time_column.as_deref();
    let is_time = |key: &Expr| {
        trace
            .resolve(key, input.schema())
            .is_ok_and(|it| time.is_some() && table_column(&it) == time)
    };
    if !group_expr.iter().any(is_time) || group_expr.iter().any(Expr::is_volatile) {
        return Ok(None);
    }
    let keys = group_expr.iter().map(|it| it.clone().unalias()).collect();
    shaped_as(schema, keys, Arc::unwrap_or_clone(Arc::clone(input))).map(Some)
}
