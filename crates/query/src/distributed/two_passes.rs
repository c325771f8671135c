//! How tasks read their tiles twice, so that they need not bring whole series together.
//!
//! The first pass finds a little about each series and day, such as its total, its last row or how often it has each
//! value. Each tile is sent that, and the second pass then looks no further than its own tiles.

use apiary_planner::optimizer::{
    as_of_by_days, island_keys, neighbours_last, ranks_by_counts, running_totals, window_totals,
};
use datafusion::common::Result;
use datafusion::execution::SessionState;
use datafusion::logical_expr::LogicalPlan;

use super::sizes::Sizes;

/// `query`, which is refined, with its windows and as-of joins in those forms, if it has any.
pub(super) fn rewrite(
    state: &SessionState,
    query: &LogicalPlan,
    sizes: &Sizes,
) -> Result<Option<LogicalPlan>> {
    // Its counts are carried from tile to tile in one pass, so they are not for the others to rewrite.
    if let Some(islands) = island_keys::rewrite(state, query, &sizes.repeating)? {
        return Ok(Some(islands));
    }
    let mut rewritten = neighbours_last::rewrite(state, query)?;
    let rewrites: [&dyn Fn(&SessionState, &LogicalPlan) -> _; _] = [
        &window_totals::rewrite_for_tasks,
        &running_totals::rewrite,
        &|state, plan| ranks_by_counts::rewrite(state, plan, &sizes.repeating),
        &as_of_by_days::rewrite,
    ];
    for rewrite in rewrites {
        rewritten = rewrite(state, rewritten.as_ref().unwrap_or(query))?.or(rewritten);
    }
    Ok(rewritten)
}
