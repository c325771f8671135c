//! Putting windows and `DISTINCT` over a table's rows in the forms that summaries know.
//!
//! These come first, while each window is still as it was written.

mod limits;
mod picks;
mod repeats;
mod stack;

use apiary_exec::tree::PlanWalk;
use datafusion::common::Result;
use datafusion::common::tree_node::Transformed;
use datafusion::execution::SessionState;
use datafusion::logical_expr::LogicalPlan;

use super::{Draft, Report};
use crate::optimizer::repeatable::any_node;

/// Without a `DISTINCT` below it, a window may be restated in its turn.
const MOST_ROUNDS: usize = 2;

type Rule = fn(&SessionState, &LogicalPlan) -> Result<Option<LogicalPlan>>;

const RULES: [Rule; 5] =
    [repeats::rewrite, picks::rewrite, picks::first_elements, limits::of_filter, limits::of_sort];

/// The optimised `plan` in those forms, unless it has them.
pub(crate) fn rewrite(session: &SessionState, plan: &LogicalPlan) -> Result<Option<LogicalPlan>> {
    let restated =
        |node: &LogicalPlan| RULES.iter().find_map(|rule| rule(session, node).transpose());
    let mut rewritten = None;
    for _ in 0..MOST_ROUNDS {
        let plan = rewritten.as_ref().unwrap_or(plan);
        // Rewriting copies the plan, which most queries are spared.
        if !any_node(plan, |node| restated(node).is_some())? {
            break;
        }
        let plan = plan.clone().transform_down_deep(|node| {
            Ok(restated(&node).transpose()?.map_or(Transformed::no(node), Transformed::yes))
        })?;
        rewritten = Some(Draft::of(plan.data, Report::default()).finish(session)?);
    }
    Ok(rewritten)
}
