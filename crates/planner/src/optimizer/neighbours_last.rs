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
//!
//! The functions of one window see rows that tie in one order, and two windows need not. Where that could show,
//! the lower one numbers the rows, and the upper goes by those numbers.

use apiary_exec::tree::Walk;
use datafusion::common::Result;
use datafusion::common::tree_node::Transformed;
use datafusion::execution::{FunctionRegistry, SessionState};
use datafusion::logical_expr::expr::WindowFunction;
use datafusion::logical_expr::{
    Expr, LogicalPlan, LogicalPlanBuilder, Window, WindowFrame, WindowFrameUnits, ident,
};

/// `plan` with every window that has both kinds of function cut in two, if it has any.
pub fn rewrite(state: &SessionState, plan: &LogicalPlan) -> Result<Option<LogicalPlan>> {
    let rewritten = plan.clone().transform_up(|node| match &node {
        LogicalPlan::Window(window) => {
            Ok(in_two(state, window)?.map_or(Transformed::no(node), Transformed::yes))
        }
        _ => Ok(Transformed::no(node)),
    })?;
    Ok(rewritten.transformed.then_some(rewritten.data))
}

fn in_two(state: &SessionState, window: &Window) -> Result<Option<LogicalPlan>> {
    let (mut near, mut others): (Vec<_>, Vec<_>) =
        window.window_expr.iter().cloned().partition(looks_at_neighbours);
    let suits = |call: &Expr| takes_ties_together(call) || counts_rows_so_far(call);
    if near.is_empty() || !others.iter().all(suits) || others.is_empty() {
        return Ok(None);
    }
    if !others.iter().all(takes_ties_together) {
        let calls = Vec::from_iter(window.window_expr.iter().filter_map(as_call));
        let (keys, order) = (&calls[0].params.partition_by, &calls[0].params.order_by);
        if calls.iter().any(|it| (&it.params.partition_by, &it.params.order_by) != (keys, order))
            || window.window_expr.iter().any(Expr::is_volatile)
        {
            return Ok(None);
        }
        let name = format!("__place_{}", window.input.schema().fields().len());
        let is_numbering = |it: &&Expr| as_call(it).is_some_and(|it| it.fun.name() == "row_number");
        let written = others.iter().find(is_numbering).map(|it| it.schema_name().to_string());
        if written.is_none() {
            let mut numbering = WindowFunction::new(state.udwf("row_number")?, Vec::new());
            (numbering.params.partition_by, numbering.params.order_by) =
                (keys.clone(), order.clone());
            numbering.params.window_frame = WindowFrame::new(Some(true));
            others.push(Expr::from(numbering).alias(&name));
        }
        let by_number = ident(written.unwrap_or(name)).sort(true, false);
        for written in &mut near {
            let mut call = as_call(written).expect("it looks at neighbours");
            call.params.order_by.push(by_number.clone());
            let name = written.schema_name().to_string();
            *written = Expr::from(call).alias(name);
        }
    }
    let rows = LogicalPlanBuilder::from(window.input.clone()).window(others)?.window(near)?;
    rows.project(window.schema.columns().into_iter().map(Expr::Column))?.build().map(Some)
}

fn as_call(written: &Expr) -> Option<WindowFunction> {
    match written.clone().unalias_nested().data {
        Expr::WindowFunction(call) => Some(*call),
        _ => None,
    }
}

fn looks_at_neighbours(call: &Expr) -> bool {
    let Some(call) = as_call(call) else { return false };
    let frame = &call.params.window_frame;
    let is_bounded = !frame.start_bound.is_unbounded() && !frame.end_bound.is_unbounded();
    matches!(call.fun.name(), "lag" | "lead") || frame.units == WindowFrameUnits::Rows && is_bounded
}

fn takes_ties_together(call: &Expr) -> bool {
    let Some(call) = as_call(call) else { return false };
    call.params.window_frame.units == WindowFrameUnits::Range
        && matches!(call.fun.name(), "count" | "sum" | "avg" | "min" | "max" | "stddev" | "var")
}

fn counts_rows_so_far(call: &Expr) -> bool {
    let Some(call) = as_call(call) else { return false };
    let frame = &call.params.window_frame;
    let is_running = frame.units == WindowFrameUnits::Rows && frame.start_bound.is_unbounded();
    call.fun.name() == "row_number"
        || is_running && matches!(call.fun.name(), "count" | "sum" | "avg" | "min" | "max")
}
