//! When tasks read their tiles twice, so that they need not bring whole series together.
//!
//! The first pass finds a little about each series and day, such as its total or its last row. Every task is sent
//! that, and the second pass then looks no further than its own tiles.

use apiary_dialect::time_series::AsOfJoinExec;
use apiary_exec::scan::{ScanExec, expected_rows};
use apiary_exec::tree::Walk;
use apiary_planner::optimizer::{
    Planning, as_of_by_days, neighbours_last, running_totals, window_totals,
};
use datafusion::common::Result;
use datafusion::logical_expr::LogicalPlan;

use super::mark::Mark;
use super::sizes::Sizes;
use super::{Plan, islands};

/// So many packed rows are downloaded in the time that it takes to shuffle one.
const DOWNLOADS_PER_UPLOAD: u64 = 17;

/// `query`, which is refined, with its windows and as-of joins in those forms, unless it would move few rows.
pub(super) async fn where_they_pay(
    planning: &Planning,
    mut query: LogicalPlan,
    sizes: &Sizes,
) -> Result<LogicalPlan> {
    let (state, most_rows) = (&planning.state, sizes.most_rows_of_whole_series());
    let mut windows = neighbours_last::rewrite(&query)?;
    for rewrite in [window_totals::rewrite_for_tasks, running_totals::rewrite] {
        windows = rewrite(state, windows.as_ref().unwrap_or(&query))?.or(windows);
    }
    if let Some(rewritten) = windows
        && rows_moved(&islands::find(&planning.physical(&query).await?)?) > most_rows
    {
        query = rewritten;
    }
    if let Some(rewritten) = as_of_by_days::rewrite(state, &query)? {
        let moves_many = |it: &Plan| {
            let join = it.downcast_ref::<AsOfJoinExec>();
            Ok(join.is_some_and(|it| !it.broadcasts()) && rows_moved(it) > most_rows)
        };
        if planning.physical(&query).await?.exists(moves_many)? {
            query = rewritten;
        }
    }
    Ok(query)
}

/// What it would cost to bring the series of `plan` together, in rows that are downloaded. Those of a few series
/// are shuffled instead, or keep only a few tasks busy.
fn rows_moved(plan: &Plan) -> u64 {
    match plan.downcast_ref::<ScanExec>() {
        Some(scan) if scan.is_of_few_series() => scan.rows_of_named_series() * DOWNLOADS_PER_UPLOAD,
        Some(_) => expected_rows(plan),
        // Islands are found on the tiles in one pass.
        None if matches!(Mark::of(plan), Some((Mark::Islands, _))) => 0,
        None => plan.children().into_iter().map(rows_moved).sum(),
    }
}
