//! Which joins send one side to the tasks that read the other, where DataFusion's choice for threads will not do.

use std::sync::Arc;

use apiary_dialect::subqueries::MaterializeExec;
use apiary_dialect::time_series::AsOfJoinExec;
use apiary_exec::scan::{effort_rows, expected_rows};
use apiary_exec::tree::Walk;
use apiary_planner::optimizer::as_of_by_days::are_ends_of_days;
use apiary_planner::optimizer::low_memory::are_brackets;
use apiary_planner::optimizer::series_order::copied_column;
use datafusion::common::Result;
use datafusion::common::tree_node::{Transformed, TransformedResult};
use datafusion::config::ConfigOptions;
use datafusion::physical_optimizer::PhysicalOptimizerRule;
use datafusion::physical_plan::aggregates::AggregateExec;
use datafusion::physical_plan::joins::{HashJoinExec, PartitionMode};

use super::Plan;
use super::counts::{Counter, busiest_series, largest_scan};
use super::cut::is_shared;
use super::keys::source;
use super::need::can_broadcast;
use super::parcels::Sides;
use super::sizes::Sizes;

/// A side is sent in parcels only if the other has at least this many times its rows.
const LARGER_BY: f64 = 4.0;

/// Must run just after the sides of joins are chosen.
#[derive(Debug)]
pub(super) struct ChooseBroadcasts(pub Sizes);

/// Whether `plan` would be another if its joins sent [parcels](super::parcels).
pub(super) fn could_send_parcels(plan: &Plan, sizes: &Sizes) -> Result<bool> {
    plan.exists(|operator| {
        let both = Sides::of(operator).into_iter().flat_map(|it| [it, it.swapped()]);
        Ok(both.into_iter().any(|sides| suit_parcels(sides, sizes)))
    })
}

fn is_shuffled(sides: Sides) -> bool {
    sides.join.downcast_ref().map(HashJoinExec::partition_mode) == Some(&PartitionMode::Partitioned)
}

/// A side that has no address may be a little too large to be sent whole as a rule, and still be better sent than met.
fn suit_parcels(sides: Sides, sizes: &Sizes) -> bool {
    let (counter, large) = (Counter::new(sizes), sides.large_rows());
    expected_rows(sides.small_rows()) as f64 > sizes.task_rows.start as f64
        && counter.rows(sides.small_rows()) * LARGER_BY <= counter.rows(large)
        && (sides.addresses(large, sizes).is_some()
            || counter.rows(sides.small_rows()) <= LARGER_BY * sizes.broadcast_rows()
                && is_shuffled(sides))
}

impl ChooseBroadcasts {
    fn choose(&self, operator: &Plan, sides: Sides) -> Result<Option<Plan>> {
        let Some(join) = operator.downcast_ref::<HashJoinExec>() else {
            let join = operator.downcast_ref::<AsOfJoinExec>();
            let suits = are_ends_of_days(&sides.small_rows().schema())
                || self.sends_parcels(sides)
                || self.is_of_a_few_series(sides);
            return Ok(join.filter(|_| suits).map(|it| Arc::new(it.broadcasting()) as Plan));
        };
        let with_mode = |mode| join.builder().with_partition_mode(mode).build_exec().map(Some);
        let (kind, is_partitioned) =
            (*join.join_type(), *join.partition_mode() == PartitionMode::Partitioned);
        let suits = |sides| is_partitioned && (self.is_small(sides) || self.sends_parcels(sides));
        if join.null_aware {
            Ok(None)
        } else if can_broadcast(kind) && suits(sides) {
            with_mode(PartitionMode::CollectLeft)
        } else if kind.supports_swap() && can_broadcast(kind.swap()) && suits(sides.swapped()) {
            join.swap_inputs(PartitionMode::CollectLeft).map(Some)
        } else if !can_broadcast(kind) && join.right().exists(|it| Ok(is_shared(it, &self.0)))? {
            // Threads can share the small side of any join, and tasks only of some. The rest would have to
            // run in one task, so both of their sides are shuffled instead.
            with_mode(PartitionMode::Partitioned)
        } else {
            Ok(None)
        }
    }

    fn sends_parcels(&self, sides: Sides) -> bool {
        self.0.approach().sends_parcels && suit_parcels(sides, &self.0)
    }

    /// Whether the small side is some named series that every task can hold, even if they are as busy as the busiest.
    /// It is sent to each, so all the copies must be fewer rows than the large side has.
    fn is_of_a_few_series(&self, sides: Sides) -> bool {
        let (small, scanned) = (sides.small_rows(), expected_rows(sides.large_rows()));
        let Some(scan) = largest_scan(small).filter(|it| it.is_of_few_series()) else {
            return false;
        };
        let Some(busiest) = busiest_series(scan) else { return false };
        let series = scan.named_hashes().map_or(f64::MAX, |it| it.len() as f64);
        let most_rows = effort_rows(scan.files()) as f64 * busiest * series;
        let rows = Counter::new(&self.0).rows(small);
        rows.max(most_rows) <= self.0.broadcast_rows()
            && rows * self.0.tasks_for_rows(scanned) as f64 <= scanned as f64
    }

    /// Whether every task can have all of the small side. DataFusion takes groups for a tenth of their rows, so every
    /// reading would be shuffled to meet its own average. The brackets of quantiles count too, since their number is limited.
    fn is_small(&self, sides: Sides) -> bool {
        let (counter, small, large) =
            (Counter::new(&self.0), sides.small_rows(), sides.large_rows());
        let (ours, theirs): (Vec<_>, Vec<_>) = sides.keys().into_iter().unzip();
        // Nothing is known of totals that come from summaries, but there is one for each key that they are joined by.
        let columns = ours.into_iter().filter_map(|it| copied_column(it, small)).collect();
        let keys = Vec::from_iter(theirs.into_iter().cloned());
        let totals = is_grouped_by(small, columns).then(|| counter.groups(&keys, large)).flatten();
        let (rows, scanned) =
            (counter.rows(small).min(totals.unwrap_or(f64::MAX)), expected_rows(large));
        let copies = rows * self.0.tasks_for_rows(scanned) as f64;
        are_brackets(&small.schema())
            || rows <= self.0.broadcast_rows()
                && copies <= scanned as f64
                && rows < counter.rows(large)
    }
}

/// Whether `plan` has the groups of an aggregate whose keys are all among these `columns`.
fn is_grouped_by(plan: &Plan, columns: Vec<usize>) -> bool {
    if let Some(aggregate) = plan.downcast_ref::<AggregateExec>() {
        return (0..aggregate.group_expr().expr().len()).all(|key| columns.contains(&key));
    }
    let [input] = plan.children()[..] else { return false };
    if plan.is::<MaterializeExec>() {
        return is_grouped_by(input, columns);
    }
    is_grouped_by(input, columns.into_iter().filter_map(|it| Some(source(plan, it)?.1)).collect())
}

impl PhysicalOptimizerRule for ChooseBroadcasts {
    fn optimize(&self, plan: Plan, _: &ConfigOptions) -> Result<Plan> {
        let choose = |operator: Plan| {
            let chosen = Sides::of(&operator).map(|it| self.choose(&operator, it)).transpose()?;
            Ok(chosen.flatten().map_or(Transformed::no(operator), Transformed::yes))
        };
        plan.transform_up(choose).data()
    }

    fn name(&self) -> &str {
        "choose_broadcasts"
    }

    fn schema_check(&self) -> bool {
        true
    }
}
