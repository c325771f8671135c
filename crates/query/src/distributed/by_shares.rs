//! Running part of a plan on one node for one share of the series after another.
//!
//! ```sql
//! SELECT count(*) FROM readings a JOIN readings b USING (sensor, ts)
//! ```
//!
//! ```text
//! AggregateExec: Partial                      BySharesExec, and for each of its shares:
//!   HashJoinExec: Partitioned                   AggregateExec: Partial
//!     RepartitionExec: Hash([sensor, ts])  =>     HashJoinExec
//!       ScanExec                                    ScanExec
//!     RepartitionExec: Hash([sensor, ts])           ScanExec
//!       ScanExec
//! ```
//!
//! This does for threads what [colocation](super::colocation) does for tasks. A stored share of a copy by series costs
//! only its own bytes to read. So a thread can join, sort or rank one share by itself, in a small part of the memory
//! that all would take, and no row passes from one thread to another.

use std::fmt;
use std::sync::Arc;

use apiary_exec::scan::{ScanExec, Share, effort_rows, expected_rows};
use apiary_exec::tree::Walk;
use apiary_planner::optimizer::{bulk, fusion};
use datafusion::common::Result;
use datafusion::common::tree_node::{Transformed, TransformedResult, TreeNodeRecursion};
use datafusion::execution::{SendableRecordBatchStream, TaskContext};
use datafusion::physical_expr::PhysicalExpr;
use datafusion::physical_plan::aggregates::{AggregateExec, AggregateMode};
use datafusion::physical_plan::execution_plan::reset_plan_states;
use datafusion::physical_plan::repartition::RepartitionExec;
use datafusion::physical_plan::stream::RecordBatchStreamAdapter;
use datafusion::physical_plan::{
    DisplayAs, DisplayFormatType, ExecutionPlan, ExecutionPlanProperties, PlanProperties,
};

use super::Plan;
use super::keys::{Key, key_below, keys_of};
use super::need::{Need, need};

/// Fewer rows than this fit in memory all at once, and are fetched in fewer rounds that way.
const LEAST_ROWS: u64 = 2_000_000;

/// A share of about this many rows is joined or sorted within the processor's cache.
const SHARE_ROWS: u64 = 1 << 18;

/// With more shares, most pages of a copy would be decoded for two of them.
const MOST_SHARES: u64 = 4 * Share::STORED as u64;

/// Each share looks through all files that have no copy. Looking at this many rows costs as much as shuffling one.
const LOOKS_PER_SHUFFLE: u64 = 8;

/// `plan`, which is about to run on this node, with its large shuffles by series replaced, if it has any.
/// If it `keeps_every_value`, it has a quantile of values that seldom repeat.
pub(crate) fn wherever_it_suits(plan: &Plan, keeps_every_value: bool) -> Result<Option<Plan>> {
    let plan = replace(Arc::clone(plan), true, keeps_every_value)?;
    Ok(plan.transformed.then_some(plan.data))
}

fn replace(plan: Plan, may_move_rows: bool, keeps_every_value: bool) -> Result<Transformed<Plan>> {
    if may_move_rows
        && plan.output_ordering().is_none()
        && !plan.is::<RepartitionExec>()
        && let Some(shares) = shares_for(&plan, keeps_every_value)
    {
        return Ok(Transformed::yes(Arc::new(BySharesExec { plan, shares })));
    }
    let below = fusion::takes_any_partitions(&plan, may_move_rows);
    plan.map_children(|input| replace(input, below, keeps_every_value))
}

/// How many shares to run `top` for. `None` unless it treats each partition by itself down to a large shuffle,
/// one of whose keys is what its scans are stored by.
fn shares_for(top: &Plan, keeps_every_value: bool) -> Option<usize> {
    match need(top) {
        _ if top.fetch().is_some() => return None,
        Need::AnySlice => return shares_for(top.children()[0], keeps_every_value),
        Need::Shuffle | Need::SameKeys => {}
        _ => return None,
    }
    let rows = Some(shuffled_rows(top, keeps_every_value)).filter(|&rows| rows >= LEAST_ROWS)?;
    let most = keys_of(top).iter().find_map(|key| most_shares(top, key))?;
    let shares = (rows / SHARE_ROWS).next_power_of_two().max(Share::STORED as u64);
    (most >= Share::STORED as u64).then(|| 1 << shares.min(most).ilog2())
}

/// The most shares that pay, if each input of `operator` has in its column of `key` what the scans below are stored by.
fn most_shares(operator: &Plan, key: &Key) -> Option<u64> {
    key.is_a_copy().then_some(())?;
    let mut most = MOST_SHARES;
    for (input, column) in operator.children().into_iter().zip(&key.columns) {
        // An input without the key would be run again for each share.
        let column = (*column)?;
        let Some(scan) = input.downcast_ref::<ScanExec>() else {
            most = most.min(most_shares(input, &key_below(input, column)?)?);
            continue;
        };
        let name = scan.columns().field(column).name();
        (scan.shared_by() == Some(name) && !scan.is_of_few_series()).then_some(())?;
        let copied =
            scan.files().iter().filter(|it| it.copy.as_ref().is_some_and(|it| it.column == *name));
        let copied_rows: u64 = copied.map(|file| file.rows).sum();
        most =
            most.min(LOOKS_PER_SHUFFLE * copied_rows / (effort_rows(scan.files()) - copied_rows));
    }
    Some(most)
}

/// A guess. An aggregate leaves few rows, unless its states are lists of all the values that it has seen.
fn shuffled_rows(operator: &Plan, keeps_every_value: bool) -> u64 {
    let lists_values = |it: &AggregateExec| {
        keeps_every_value
            && *it.mode() == AggregateMode::Partial
            && it.schema().fields().iter().any(|it| it.data_type().is_nested())
    };
    match operator.downcast_ref() {
        _ if operator.is::<ScanExec>() => expected_rows(operator),
        Some(aggregate) if !lists_values(aggregate) => 0,
        _ => operator
            .children()
            .into_iter()
            .map(|it| shuffled_rows(it, keeps_every_value))
            .max()
            .unwrap_or(0),
    }
}

/// Yields the rows of `plan`. Each partition takes some of the shares.
#[derive(Debug)]
struct BySharesExec {
    plan: Plan,
    shares: usize,
}

/// The rows of `plan` in one `share`, in one partition.
async fn for_share(plan: &Plan, share: Share, context: &Arc<TaskContext>) -> Result<Plan> {
    let narrow = |operator: Plan| {
        if let Some(scan) = operator.downcast_ref::<ScanExec>() {
            let column = scan.shared_by().expect("the key has been followed to it");
            return Ok(Transformed::yes(
                Arc::new(scan.for_share(column, share).in_one_partition()) as Plan,
            ));
        }
        Ok(match operator.downcast_ref::<RepartitionExec>() {
            Some(repartition) => Transformed::yes(Arc::clone(repartition.input())),
            None => Transformed::no(operator),
        })
    };
    let plan = reset_plan_states(Arc::clone(plan).transform_up(narrow).data()?)?;
    let plan = fusion::fuse(plan, context).await?;
    Ok(bulk::wherever_it_suits(Arc::clone(&plan))?.unwrap_or(plan))
}

impl DisplayAs for BySharesExec {
    fn fmt_as(&self, _: DisplayFormatType, f: &mut fmt::Formatter) -> fmt::Result {
        let mut names = Vec::new();
        let listed = self.plan.apply(|operator| {
            names.push(operator.name());
            Ok(TreeNodeRecursion::Continue)
        });
        listed.map_err(|_| fmt::Error)?;
        names.retain(|name| *name != RepartitionExec::static_name());
        write!(f, "{}: shares={}, each=[{}]", self.name(), self.shares, names.join(", "))
    }
}

impl ExecutionPlan for BySharesExec {
    fn execute(
        &self,
        partition: usize,
        context: Arc<TaskContext>,
    ) -> Result<SendableRecordBatchStream> {
        let (plan, shares) = (Arc::clone(&self.plan), self.shares);
        let batches = async_stream::try_stream! {
            for share in (partition..shares).step_by(plan.output_partitioning().partition_count()) {
                let own = for_share(&plan, Share::nth(share, shares), &context).await?;
                for await batch in own.execute(0, Arc::clone(&context))? {
                    yield batch?;
                }
            }
        };
        Ok(Box::pin(RecordBatchStreamAdapter::new(self.schema(), batches)))
    }

    fn name(&self) -> &str {
        "BySharesExec"
    }

    fn properties(&self) -> &Arc<PlanProperties> {
        self.plan.properties()
    }

    fn children(&self) -> Vec<&Plan> {
        Vec::new()
    }

    fn with_new_children(self: Arc<Self>, _: Vec<Plan>) -> Result<Plan> {
        Ok(self)
    }

    fn apply_expressions(
        &self,
        _: &mut dyn FnMut(&Arc<dyn PhysicalExpr>) -> Result<TreeNodeRecursion>,
    ) -> Result<TreeNodeRecursion> {
        Ok(TreeNodeRecursion::Continue)
    }
}
