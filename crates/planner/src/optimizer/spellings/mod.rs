//! Putting conditions and limits in the forms that files are ruled out by, and that summaries know.
//!
//! These follow [pre-evaluation](super::pre_evaluation), which may have written in the constants that they go by.

mod join_bounds;
mod null_safe_keys;
mod time_lists;

use apiary_dialect::session;
use apiary_exec::tree::PlanWalk;
use datafusion::common::Result;
use datafusion::common::tree_node::Transformed;
use datafusion::execution::SessionState;
use datafusion::logical_expr::LogicalPlan;
use datafusion::logical_expr::utils::split_conjunction;

use super::repeatable::any_node;
use super::summaries::unions;

/// The bounds that one join gives may be of use to the next, so many times over.
const MOST_ROUNDS: usize = 3;

type Rule = fn(&SessionState, &LogicalPlan) -> Result<Option<LogicalPlan>>;

/// The optimised `plan` in those forms, unless it has them.
pub(super) fn rewrite(session: &SessionState, plan: &LogicalPlan) -> Result<Option<LogicalPlan>> {
    // Rewriting copies the plan, which most queries are spared.
    let may_change = |node: &LogicalPlan| match node {
        LogicalPlan::Filter(it) => {
            split_conjunction(&it.predicate).into_iter().any(time_lists::has_alternatives)
        }
        _ => matches!(node, LogicalPlan::Join(_) | LogicalPlan::Union(_)),
    };
    if !any_node(plan, may_change)? {
        return Ok(None);
    }
    let mut rules: &[Rule] =
        &[join_bounds::rewrite, null_safe_keys::rewrite, time_lists::rewrite, |_, it| {
            unions::top_rows(it)
        }];
    let mut rewritten = None;
    for _ in 0..MOST_ROUNDS {
        let plan = rewritten.as_ref().unwrap_or(plan).clone().transform_up_deep(|node| {
            let other = rules.iter().find_map(|rule| rule(session, &node).transpose());
            Ok(other.transpose()?.map_or(Transformed::no(node), Transformed::yes))
        })?;
        if !plan.transformed {
            break;
        }
        (rewritten, rules) = (Some(session::optimize_again(session, plan.data)?), &rules[..2]);
    }
    Ok(rewritten)
}
