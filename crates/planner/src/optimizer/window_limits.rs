//! Working out only the first rows of a window, if a `LIMIT` wants no others.
//!
//! ```text
//! SELECT ts, avg(v) OVER (ORDER BY ts ROWS 2 FOLLOWING) FROM readings ORDER BY ts LIMIT 10
//!
//! SortExec: [ts], fetch=10          SortExec: [ts], fetch=10
//!   Window: avg(v)            =>      LocalLimitExec: fetch=10
//!     SortExec: [ts]                    Window: avg(v)
//!                                         SortExec: [ts], fetch=12
//! ```
//!
//! No sort is left out. The last two rows get wrong answers, which the new limit keeps from everything above.

use std::sync::Arc;

use apiary_dialect::limits::MOST_HEAPED_ROWS;
use apiary_dialect::workarounds::ForgetExec;
use apiary_exec::tree::Walk;
use datafusion::common::config::ConfigOptions;
use datafusion::common::tree_node::{Transformed, TransformedResult};
use datafusion::common::{Result, ScalarValue};
use datafusion::logical_expr::{LimitEffect, WindowFrameBound, WindowFrameUnits};
use datafusion::physical_expr::PhysicalSortExpr;
use datafusion::physical_expr::window::{StandardWindowExpr, WindowExpr};
use datafusion::physical_optimizer::PhysicalOptimizerRule;
use datafusion::physical_plan::coalesce_partitions::CoalescePartitionsExec;
use datafusion::physical_plan::limit::{GlobalLimitExec, LocalLimitExec};
use datafusion::physical_plan::projection::ProjectionExec;
use datafusion::physical_plan::repartition::RepartitionExec;
use datafusion::physical_plan::sorts::sort::SortExec;
use datafusion::physical_plan::sorts::sort_preserving_merge::SortPreservingMergeExec;
use datafusion::physical_plan::windows::BoundedWindowAggExec;
use datafusion::physical_plan::{
    ExecutionPlan, ExecutionPlanProperties, InputOrderMode,
    replace_children_if_necessary as with_children,
};

type Plan = Arc<dyn ExecutionPlan>;

/// Must run after DataFusion has placed its sorts and limits, and while the windows are still its own.
#[derive(Debug)]
pub(super) struct LimitWindows;

impl PhysicalOptimizerRule for LimitWindows {
    fn optimize(&self, plan: Plan, _: &ConfigOptions) -> Result<Plan> {
        let limit = |operator: Plan| {
            let order = operator.downcast_ref::<SortExec>().map(|it| it.expr().to_vec());
            let skipped = operator.downcast_ref().map(GlobalLimitExec::skip);
            let only_limits = order.is_some()
                || skipped.is_some()
                || operator.is::<LocalLimitExec>()
                || operator.is::<CoalescePartitionsExec>();
            let Some(rows) = operator.fetch().filter(|_| only_limits) else {
                return Ok(Transformed::no(operator));
            };
            let rows = rows.saturating_add(skipped.unwrap_or(0));
            // The limit that this rule has put above a window is not given another.
            let is_limited = operator.is::<LocalLimitExec>();
            match first_rows(operator.children()[0], rows, order.unwrap_or_default(), is_limited)? {
                Some(input) => with_children(operator, vec![input]).map(Transformed::yes),
                None => Ok(Transformed::no(operator)),
            }
        };
        plan.transform_down(limit).data()
    }

    fn name(&self) -> &str {
        "limit_windows"
    }

    fn schema_check(&self) -> bool {
        true
    }
}

/// `plan` with only some of its rows, among which are the first `rows` in `order`, if it is of a window.
fn first_rows(
    plan: &Plan,
    rows: usize,
    mut order: Vec<PhysicalSortExpr>,
    is_limited: bool,
) -> Result<Option<Plan>> {
    if let Some(window) = plan.downcast_ref::<BoundedWindowAggExec>() {
        let is_in_order = window.input_order_mode == InputOrderMode::Sorted
            && window.input().output_ordering().is_some_and(|it| it.starts_with(&order));
        if !is_in_order || rows == 0 {
            return Ok(None);
        }
        let mut ahead = window.window_expr().iter().map(|call| rows_ahead(call.as_ref()));
        let needed = ahead.try_fold(rows, |most, it| Some(most.max(rows.checked_add(it?)?)));
        let input = needed.and_then(|needed| keeping_first(window.input(), needed));
        let window =
            with_children(Arc::clone(plan), vec![input.unwrap_or(window.input().clone())])?;
        return Ok(Some(if is_limited {
            window
        } else {
            Arc::new(LocalLimitExec::new(window, rows))
        }));
    }
    if let Some(projection) = plan.downcast_ref::<ProjectionExec>() {
        for key in &mut order {
            key.expr = projection.projection_expr().unproject_expr(&key.expr)?;
        }
    } else if !plan.is::<ForgetExec>() && !plan.is::<RepartitionExec>() {
        return Ok(None);
    }
    let input = first_rows(plan.children()[0], rows, order, false)?;
    input.map(|input| with_children(Arc::clone(plan), vec![input])).transpose()
}

/// How many later rows the answer of `call` for a row can depend on, if there is a bound.
fn rows_ahead(call: &dyn WindowExpr) -> Option<usize> {
    if let Some(standard) = call.as_any().downcast_ref::<StandardWindowExpr>()
        && let function = standard.get_standard_func_expr()
        && !function.create_evaluator().ok()?.uses_window_frame()
    {
        return match function.limit_effect() {
            LimitEffect::None => Some(0),
            LimitEffect::Relative(rows) => Some(rows),
            _ => None,
        };
    }
    let frame = call.get_window_frame();
    match frame.end_bound {
        _ if frame.units != WindowFrameUnits::Rows => None,
        WindowFrameBound::Following(ScalarValue::UInt64(rows)) => rows?.try_into().ok(),
        WindowFrameBound::Following(_) => None,
        _ => Some(0),
    }
}

/// `sorted`, if it is a sort of all its input, keeping only so many `rows` in each partition.
fn keeping_first(sorted: &Plan, rows: usize) -> Option<Plan> {
    if sorted.is::<SortPreservingMergeExec>() {
        let sort = keeping_first(sorted.children()[0], rows)?;
        return with_children(Arc::clone(sorted), vec![sort]).ok();
    }
    let can_keep = sorted.is::<SortExec>() && sorted.fetch().is_none() && rows <= MOST_HEAPED_ROWS;
    can_keep.then(|| sorted.with_fetch(Some(rows)))?
}
