//! Runs of one reading, found by a window that has the reading among its keys.
//!
//! ```sql
//! SELECT sensor, min(ts), max(ts) FROM (SELECT *, row_number() OVER (PARTITION BY sensor ORDER BY ts)
//!   - row_number() OVER (PARTITION BY sensor, soil_temp ORDER BY ts) AS run FROM readings)
//! GROUP BY sensor, soil_temp, run
//! ```
//!
//! A window in series order keeps a state for each of its keys, so it takes no float for one. But a reading that
//! [repeats](super::repeating) is as good a key as any. The window is given an integer in its place, and the groups have
//! that as one more key, which parts none of them. Tasks then find the runs on their tiles, like any other islands.

use apiary_dialect::session::optimize_again;
use apiary_exec::tree::Walk;
use datafusion::common::tree_node::Transformed;
use datafusion::common::{Column, Result};
use datafusion::execution::SessionState;
use datafusion::logical_expr::{
    Aggregate, Expr, ExprSchemable, LogicalPlan, LogicalPlanBuilder, Window, ident,
};

use super::column_origins::{column_below, with_column};
use super::repeating::{Repeating, as_integer, repeats};

const INTEGER: &str = "__flat_reading";

/// `plan`, which is refined, with every such window changed, if it has any.
pub fn rewrite(
    state: &SessionState,
    plan: &LogicalPlan,
    repeating: &Repeating,
) -> Result<Option<LogicalPlan>> {
    let rewritten = plan.clone().transform_up(|node| match &node {
        LogicalPlan::Aggregate(aggregate) => {
            Ok(by_integers(aggregate, repeating)?.map_or(Transformed::no(node), Transformed::yes))
        }
        _ => Ok(Transformed::no(node)),
    })?;
    rewritten.transformed.then(|| optimize_again(state, rewritten.data)).transpose()
}

fn by_integers(aggregate: &Aggregate, repeating: &Repeating) -> Result<Option<LogicalPlan>> {
    let Aggregate { input, group_expr, aggr_expr, schema, .. } = aggregate;
    if group_expr.iter().any(|key| matches!(key, Expr::GroupingSet(_))) {
        return Ok(None);
    }
    let mut columns = group_expr.iter().filter_map(Expr::try_as_col);
    let found = columns.find_map(|column| window_by(input, column.clone()));
    let Some((node, window, key)) =
        found.filter(|(_, window, key)| repeats(key, &window.input, repeating))
    else {
        return Ok(None);
    };
    let widen =
        |it: &LogicalPlan| std::ptr::eq(it, node).then(|| with_integer(window, &key)).transpose();
    let Some(rows) = with_column(input, INTEGER, &widen)? else { return Ok(None) };
    let keys = group_expr.iter().cloned().chain([ident(INTEGER)]);
    let groups = LogicalPlanBuilder::from(rows).aggregate(keys, aggr_expr.clone())?;
    groups.project(schema.columns().into_iter().map(Expr::from))?.build().map(Some)
}

/// The first window at or below `rows` that has among its keys a float which is made from this `column` alone, and that key.
fn window_by(rows: &LogicalPlan, column: Column) -> Option<(&LogicalPlan, &Window, Expr)> {
    use LogicalPlan::{Filter, Projection, SubqueryAlias};
    if let LogicalPlan::Window(window) = rows
        && let Expr::WindowFunction(call) =
            window.window_expr.first()?.clone().unalias_nested().data
        && let Some(key) = call.params.partition_by.into_iter().find(|key| {
            key.column_refs() == [&column].into()
                && !key.is_volatile()
                && key.get_type(window.input.schema()).is_ok_and(|it| it.is_floating())
        })
    {
        return Some((rows, window, key));
    }
    let passes =
        matches!(rows, Filter(_) | Projection(_) | SubqueryAlias(_) | LogicalPlan::Window(_));
    let input = rows.inputs().pop().filter(|_| passes)?;
    window_by(input, column_below(rows, input, column)?)
}

/// `window` with one more column, which takes the place of its `key`.
fn with_integer(window: &Window, key: &Expr) -> Result<LogicalPlan> {
    let (columns, integer) =
        (window.input.schema().columns(), as_integer(key.clone(), window.input.schema())?);
    let calls = window.window_expr.iter().zip(&window.schema.fields()[columns.len()..]);
    let calls = calls.map(|(call, field)| {
        let mut call = call.clone().unalias_nested().data;
        if let Expr::WindowFunction(call) = &mut call {
            let keys = call.params.partition_by.iter_mut();
            keys.filter(|it| *it == key).for_each(|it| *it = ident(INTEGER));
        }
        call.alias(field.name())
    });
    let columns = columns.iter().cloned().map(Expr::from).chain([integer.alias(INTEGER)]);
    LogicalPlanBuilder::from(window.input.clone()).project(columns)?.window(calls)?.build()
}
