//! Choosing among the plans of a query by their [estimates](super::estimate).
//!
//! The node that takes the query cuts it in each way that could make a difference, and the job says which was the
//! quickest. A task makes only that one.

use std::sync::Arc;

use apiary_dialect::subqueries::MaterializeExec;
use apiary_exec::tree::Walk;
use apiary_planner::optimizer::repeating;
use datafusion::common::Result;
use datafusion::logical_expr::LogicalPlan;
use serde::{Deserialize, Serialize};

use super::colocation::has_a_shifted_key;
use super::cut::{Cutter, is_large_shuffle};
use super::estimate::Estimate;
use super::mark::Mark;
use super::planner::Draft;
use super::sizes::Sizes;
use super::{Plan, Stage, joins, two_passes};

/// No plan takes less time than this many stages' trips, if it is to gain by one more.
const LEAST_STAGES: f64 = 3.0;

/// A query is left to the node that took it, which has others to answer, only if that is this many times as quick.
const GAIN_ON_ONE_NODE: f64 = 2.0;

/// Which of its plans a query has.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub(super) struct Approach {
    /// Whether windows and as-of joins take [two passes](two_passes) wherever they can.
    pub reads_twice: bool,
    /// Whether joins send [parcels](super::parcels) wherever they can.
    pub sends_parcels: bool,
    /// Whether a join on a time that is [shifted](super::colocation) is run on the tiles.
    pub shifts_tiles: bool,
    /// Whether a large shuffle has a task for each of four times as many buckets. That takes relays, and many requests.
    pub shuffles_widely: bool,
}

/// A query, cut into stages in one way.
pub(super) struct Cut {
    pub marked: Plan,
    pub tables: Vec<String>,
    pub stages: Vec<Stage>,
    /// With the approach that it takes.
    pub sizes: Sizes,
    /// Whether the node that took the query would answer far sooner by itself.
    pub is_quicker_here: bool,
}

struct Candidate {
    plan: Plan,
    cut: Cut,
    seconds: f64,
}

impl Candidate {
    fn of(plan: Plan, sizes: Sizes, id: u64) -> Result<Candidate> {
        let mut cutter = Cutter::new(id, &sizes, &[]);
        let marked = cutter.cut(&plan)?;
        let (tables, stages) = (cutter.tables, cutter.stages);
        let seconds = Estimate::of(&marked, &stages, &sizes).seconds();
        Ok(Candidate {
            plan,
            cut: Cut { marked, tables, stages, sizes, is_quicker_here: false },
            seconds,
        })
    }

    fn or(self, other: Candidate) -> Candidate {
        if other.seconds < self.seconds { other } else { self }
    }

    fn is_quick(&self) -> bool {
        self.seconds < LEAST_STAGES * self.cut.sizes.speeds.stage_seconds
    }
}

/// The quickest plan of `draft` for the query `id`, unless `sizes` say which it is to be.
pub(super) async fn quickest(draft: &Draft, mut sizes: Sizes, id: u64) -> Result<Cut> {
    sizes.repeating.extend(repeating::keys_of_windows(draft.state(), &draft.query).await?);
    if sizes.approach.is_some() {
        return Ok(Candidate::of(draft.plan(&sizes).await?, sizes, id)?.cut);
    }
    let with = |approach| Sizes { approach: Some(approach), ..sizes.clone() };
    let best_of = async |query: &LogicalPlan, approach| {
        let plan = async |sizes| Candidate::of(draft.physical(query, &sizes).await?, sizes, id);
        let mut best = plan(with(approach)).await?;
        let plain = Arc::clone(&best.plan);
        if !best.is_quick() && plain.exists(|it| Ok(has_a_shifted_key(it, &sizes)))? {
            let shifted = with(Approach { shifts_tiles: true, ..approach });
            best = best.or(Candidate::of(Arc::clone(&plain), shifted, id)?);
        }
        if !best.is_quick() && joins::could_send_parcels(&plain, &sizes)? {
            let approach = Approach { sends_parcels: true, ..best.cut.sizes.approach() };
            best = best.or(plan(with(approach)).await?);
        }
        Result::<_>::Ok(best)
    };
    let mut best = best_of(&draft.query, Approach::default()).await?;
    if !best.is_quick()
        && let Some(query) = two_passes::rewrite(draft.state(), &draft.query, &sizes)?
    {
        best =
            best.or(best_of(&query, Approach { reads_twice: true, ..Approach::default() }).await?);
    }
    let wide = with(Approach { shuffles_widely: true, ..best.cut.sizes.approach() });
    let has_large_shuffle = |operator: &Plan| {
        let exchange = Mark::of(operator).filter(|(it, _)| matches!(it, Mark::Exchange { .. }));
        Ok(exchange.is_some_and(|(_, top)| is_large_shuffle(top, &wide)))
    };
    if !best.is_quick()
        && sizes.slots > sizes.direct_tasks
        && best.cut.marked.exists(has_large_shuffle)?
    {
        let wide = Candidate::of(Arc::clone(&best.plan), wide, id)?;
        best = best.or(wide);
    }
    // A stage uploads the rows that one node would only hold.
    let is_quicker_here = !best.is_quick()
        && best.plan.exists(|it| Ok(it.is::<MaterializeExec>()))?
        && GAIN_ON_ONE_NODE * Estimate::of(&best.plan, &[], &sizes).seconds() < best.seconds;
    Ok(Cut { is_quicker_here, ..best.cut })
}
