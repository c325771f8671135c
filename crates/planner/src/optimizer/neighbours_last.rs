//! One window as two, with the functions that look at a few neighbouring rows on top.
//!
//! ```sql
//! SELECT x - lag(x) OVER w, stddev(x) OVER (w RANGE '10 minutes' PRECEDING) FROM readings
//! WINDOW w AS (PARTITION BY sensor ORDER BY ts)
//! ```
//!
//! ```text
//! Window: lag(x), stddev(x)      =>      Window: lag(x)
//!   TableScan: readings                    Window: stddev(x)
//!                                            TableScan: readings
//! ```
//!
//! This is for tasks, which have some days of some series. They mend a `lag` afterwards, and give a frame of time a
//! margin or carry a [running total](super::running_totals). One window can do only one of those.

use apiary_exec::tree::Walk;
use datafusion::common::Result;
use datafusion::common::tree_node::Transformed;
use datafusion::logical_expr::{Expr, LogicalPlan, LogicalPlanBuilder, Window, WindowFrameUnits};

/// `plan` with every window that has both kinds of function cut in two, if it has any.
pub fn rewrite(plan: &LogicalPlan) -> Result<Option<LogicalPlan>> {
    let rewritten = plan.clone().transform_up(|node| match &node {
        LogicalPlan::Window(window) => {
            Ok(in_two(window)?.map_or(Transformed::no(node), Transformed::yes))
        }
        _ => Ok(Transformed::no(node)),
    })?;
    Ok(rewritten.transformed.then_some(rewritten.data))
}

fn in_two(window: &Window) -> Result<Option<LogicalPlan>> {
    let (near, others): (Vec<_>, Vec<_>) =
        window.window_expr.iter().cloned().partition(looks_at_neighbours);
    if near.is_empty() || !others.iter().all(takes_ties_together) || others.is_empty() {
        return Ok(None);
    }
    let rows = LogicalPlanBuilder::from(window.input.clone()).window(others)?.window(near)?;
    rows.project(window.schema.columns().into_iter().map(Expr::Column))?.build().map(Some)
}

fn looks_at_neighbours(call: &Expr) -> bool {
    let Expr::WindowFunction(call) = call.clone().unalias_nested().data else { return false };
    let frame = &call.params.window_frame;
    let is_bounded = !frame.start_bound.is_unbounded() && !frame.end_bound.is_unbounded();
    matches!(call.fun.name(), "lag" | "lead") || frame.units == WindowFrameUnits::Rows && is_bounded
}

/// The functions of one window see rows that tie in one order, and two windows need not.
fn takes_ties_together(call: &Expr) -> bool {
    let Expr::WindowFunction(call) = call.clone().unalias_nested().data else { return false };
    call.params.window_frame.units == WindowFrameUnits::Range
        && matches!(call.fun.name(), "count" | "sum" | "avg" | "min" | "max" | "stddev" | "var")
}
