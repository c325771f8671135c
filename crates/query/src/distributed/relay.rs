//! A second level of exchange, for a stage of very many tasks.
//!
//! If each of 64 consumers read each of 1,000 producers, that would be 64,000 requests. Instead a
//! *relay* reads a few producers whole, condenses their rows if it can, and writes them as one output.
//! Each producer is then read once, and consumers never face more than [`MAX_DIRECT_TASKS`] outputs.
//!
//! Many rows are not uploaded a second time. Their producer sorts them into buckets itself, and its relay
//! only says where they are.

use std::ops::Range;
use std::sync::Arc;

use datafusion::common::Result;
use datafusion::physical_plan::aggregates::{AggregateExec, AggregateMode};
use datafusion::physical_plan::coalesce_partitions::CoalescePartitionsExec;
use datafusion::physical_plan::sorts::sort_preserving_merge::SortPreservingMergeExec;
use datafusion::physical_plan::{ExecutionPlan, replace_children_if_necessary as with_children};
use serde::{Deserialize, Serialize};

use super::Plan;
use super::mark::{Mark, Route};
use super::output::{Kind, Rows};
use super::sizes::{MAX_DIRECT_TASKS, Sizes};

/// Relays copy rows that they cannot condense, if each task has few, so there should be many of them too.
const RELAYS_WANTED: usize = MAX_DIRECT_TASKS / 2;
const LEAST_FAN_IN: usize = 4;

/// How a stage of relays shares out the tasks of the stage before it.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Relay {
    /// That stage.
    pub stage: usize,
    /// How many neighbouring tasks of it each relay reads.
    pub fan_in: usize,
}

impl Relay {
    /// For so many `tasks` at so many `sites`. Each site's link gets about as many relays.
    pub(super) fn new(stage: usize, tasks: usize, sites: usize) -> Relay {
        let relays = RELAYS_WANTED.next_multiple_of(sites.max(1)).min(MAX_DIRECT_TASKS);
        Relay { stage, fan_in: tasks.div_ceil(relays).max(LEAST_FAN_IN) }
    }

    /// The tasks that relay `index` reads, out of `of`.
    pub(super) fn tasks_of(self, index: usize, of: usize) -> Range<usize> {
        index * self.fan_in..of.min((index + 1) * self.fan_in)
    }
}

/// Whether a relay whose stage ends at `top`, and is read by this `route`, leaves `rows` where they are.
pub(super) fn passes_on(rows: &Rows, (top, route): (&Plan, Route), sizes: &Sizes) -> bool {
    let only_copies = rows.kind == Kind::Main && route == Route::Gather && Mark::of(top).is_some();
    rows.is_shuffled() || only_copies && rows.raw_bytes > sizes.buffer_bytes as u64 / 4
}

/// `outputs`, which are those of several tasks that ran `top`, as if one task had run it for all.
pub(super) fn condense(top: &Plan, outputs: Plan) -> Result<Plan> {
    if top.is::<SortPreservingMergeExec>() || top.is::<CoalescePartitionsExec>() {
        return with_children(Arc::clone(top), vec![outputs]);
    }
    let partial = top.downcast_ref::<AggregateExec>();
    let is_plain = |it: &&AggregateExec| !it.group_expr().has_grouping_set();
    let Some(partial) = partial.filter(|it| *it.mode() == AggregateMode::Partial).filter(is_plain)
    else {
        return Ok(outputs);
    };
    let reduced = AggregateExec::try_new(
        AggregateMode::PartialReduce,
        partial.group_expr().as_final(),
        partial.aggr_expr().to_vec(),
        vec![None; partial.aggr_expr().len()],
        Arc::clone(&outputs),
        partial.input_schema(),
    )?;
    Ok(if reduced.schema() == outputs.schema() { Arc::new(reduced) } else { outputs })
}
