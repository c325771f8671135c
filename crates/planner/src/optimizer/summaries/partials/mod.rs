//! Keeping what an aggregate has computed of raw rows, for the next query of its shape.
//!
//! ```sql
//! SELECT field, corr(moisture, salt) FROM readings WHERE moisture > 0 AND ts >= '2026-03-01 09:30' GROUP BY 1
//! ```
//!
//! ```text
//! Aggregate: field; corr(moisture, salt)
//!   Filter: moisture > 0 AND ts >= '2026-03-01 09:30'
//!     TableScan: readings
//! ```
//! becomes
//! ```text
//! Aggregate: field; merge of the states
//!   Union
//!     TableScan: readings (kept)                  periods that earlier queries have computed
//!     Keep                                        whole periods that none has
//!       Aggregate: period, field; state of corr(moisture, salt)
//!         Filter: moisture > 0
//!           TableScan: readings
//!     Aggregate: field; state of ...              the ends of the range, and files that are new
//!       Filter: moisture > 0 AND ts >= '2026-03-01 09:30'
//!         TableScan: readings
//! ```
//!
//! Time is cut into equal *periods*. A condition on time alone that holds throughout a period makes no
//! difference to it, and so is no part of the [`shape`]; all else is, small joined tables included. Each
//! period of each file is given to exactly one of the three branches ([`choice`]). Where summaries
//! stand in for some files, this is done for [the rest](remainder).

mod aggregate;
mod allowance;
mod choice;
mod remainder;
mod shape;
mod sizing;
mod states;
mod subject;

use std::collections::BTreeMap;

use apiary_exec::tree::{PlanWalk, Walk};
use datafusion::common::Result;
use datafusion::common::tree_node::{Transformed, TransformedResult};
use datafusion::logical_expr::LogicalPlan;
use futures::future::try_join_all;

use self::aggregate::Candidate;
pub(super) use self::choice::LEAST_ROWS;
pub use self::states::underlying;
use apiary_dialect::session;

use super::{Planner, Report};
use crate::optimizer::Planning;
use crate::summary::packs::Indexes;

/// A query has no more than this many of its aggregates kept.
const MOST_CANDIDATES: usize = 8;

/// The optimised `plan`, with partial results read and kept wherever it still aggregates raw rows.
pub async fn rewrite(
    planning: &Planning,
    packs: &Indexes,
    plan: &LogicalPlan,
    report: &mut Report,
) -> Result<Option<LogicalPlan>> {
    // The term of a recursive query is run again and again.
    if plan.exists(|node| Ok(matches!(node, LogicalPlan::RecursiveQuery(_))))? {
        return Ok(None);
    }
    // Plans that read different files can be equal, so an operator is known by its number.
    let (mut candidates, mut numbers) = (Vec::new(), 0..);
    plan.clone().transform_up_deep(|node| {
        let number = numbers.next();
        if let LogicalPlan::Aggregate(aggregate) = &node
            && candidates.len() < MOST_CANDIDATES
            && let Some(it) = Candidate::of(&Planner::new(&planning.state, packs, &[]), aggregate)?
        {
            candidates.push((number, format!("partials of {}", node.display_indent()), it));
        }
        Ok(Transformed::no(node))
    })?;

    let choices = candidates.iter().map(|(_, key, it)| planning.learn(key, it.choose(planning)));
    let mut replacements = BTreeMap::new();
    for ((number, _, candidate), choice) in candidates.iter().zip(try_join_all(choices).await?) {
        if let Some(choice) = choice {
            replacements.insert(*number, candidate.rewrite(&planning.state, choice, report)?);
        }
    }
    if replacements.is_empty() {
        return Ok(None);
    }
    let mut numbers = 0..;
    let plan = plan.clone().transform_up_deep(|node| {
        Ok(replacements.remove(&numbers.next()).map_or(Transformed::no(node), Transformed::yes))
    });
    let refresh = |node: LogicalPlan| node.recompute_schema().map(Transformed::yes);
    let plan = plan.data()?.transform_up_deep(refresh).data()?;
    session::optimize_again(&planning.state, plan).map(Some)
}
