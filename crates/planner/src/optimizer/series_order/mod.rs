//! Windows by series, without a sort.
//!
//! ```sql
//! SELECT sensor, battery - lag(battery) OVER (PARTITION BY sensor ORDER BY ts) FROM readings WHERE rssi > -90
//! ```
//!
//! ```text
//! BoundedWindowAggExec: lag(battery)                SeriesWindowExec: lag(battery)
//!   SortExec: [sensor, ts]                     =>     FilterExec: rssi > -90
//!     RepartitionExec: Hash([sensor])                   ScanExec: series_order=[sensor] by ts
//!       FilterExec: rssi > -90
//!         ScanExec
//! ```
//!
//! A scan can yield the rows of each series in order of time, with the series interleaved. That is
//! enough for an operator that keeps a little state for each series. DataFusion has no property that
//! says so, and so this rule does what its `EnsureRequirements` would: it passes the
//! [requirement](requirement) down to a scan, and leaves the sort to DataFusion where that fails.
//!
//! An [`aggregate`] by series and time is served in the same way.
//!
//! The state cannot spill. A query that runs out of memory is planned again with the sort.

mod above;
mod aggregate;
mod outer_join;
mod requirement;
mod sorted_by_series;
mod window;

use std::sync::Arc;

use apiary_exec::tree::Walk;
use datafusion::common::Result;
use datafusion::common::config::ConfigOptions;
use datafusion::common::tree_node::{Transformed, TransformedResult};
use datafusion::physical_optimizer::PhysicalOptimizerRule;
use datafusion::physical_plan::coalesce_partitions::CoalescePartitionsExec;
use datafusion::physical_plan::repartition::RepartitionExec;
use datafusion::physical_plan::sorts::sort::SortExec;
use datafusion::physical_plan::sorts::sort_preserving_merge::SortPreservingMergeExec;
use datafusion::physical_plan::{ExecutionPlan, ExecutionPlanProperties};

pub use self::above::Above;
pub use self::aggregate::SeriesAggregateExec;
use self::outer_join::KeepOrderExec;
use self::requirement::Scans;
pub use self::requirement::copied_column;
pub use self::sorted_by_series::SortedBySeriesExec;
pub use self::window::{
    Boundaries, EvaluateSortedWindows, FilterWindowArguments, Halo, MOST_HALO_MICROS, Reach, Seam,
    SeriesWindowExec, SortedWindowExec, Splits, Stretch, bucket_of,
};
use apiary_dialect::workarounds::ForgetExec;
use apiary_exec::runtime::rewrites::{Rewrite, Rewrites};
use apiary_exec::scan::ScanExec;

type Plan = Arc<dyn ExecutionPlan>;

/// The same as `operator` with DataFusion's own means, if it is one that gives series order or relies on it.
/// This is for a task, whose scans are settled.
pub(crate) fn without_series_order(operator: &Plan) -> Result<Option<Plan>> {
    if let Some(scan) = operator.downcast_ref::<ScanExec>() {
        return Ok(scan.in_any_order().map(|it| Arc::new(it) as Plan));
    }
    if operator.is::<KeepOrderExec>() {
        return Ok(operator.children().pop().cloned());
    }
    let window = operator.downcast_ref().map(SeriesWindowExec::with_sort);
    window.or_else(|| operator.downcast_ref().map(SeriesAggregateExec::with_hash_table)).transpose()
}

/// Whether it needs its input in series order.
pub fn relies_on_series_order(operator: &Plan) -> bool {
    operator.is::<KeepOrderExec>()
        || operator.is::<SeriesWindowExec>()
        || operator.is::<SeriesAggregateExec>()
}

/// How far in time `operator` looks by way of series order. `None` if there is no limit to that.
pub fn reach_of(operator: &Plan) -> Option<Reach> {
    operator.downcast_ref().map_or(Some(Reach::INSTANT), SeriesWindowExec::reach)
}

/// The time column of `operator`, if it is a window whose [`Reach`] has margins.
pub fn margins_by(operator: &Plan) -> Option<usize> {
    let window = operator.downcast_ref::<SeriesWindowExec>()?;
    (window.reach()?.margin_micros() > 0).then(|| window.time())
}

/// How `operator` can be run on stretches of time, if it is a window in series order that can.
pub fn boundaries_of(operator: &Plan) -> Option<Boundaries> {
    operator.downcast_ref().and_then(SeriesWindowExec::boundaries)
}

/// The halo with which such a window leaves next to no boundaries, if it can have one.
pub fn halo_of(operator: &Plan) -> Option<Halo> {
    operator.downcast_ref().and_then(SeriesWindowExec::halo)
}

/// The [`Boundaries`] of a window that has just one running count, which then begins again in each stretch.
pub fn running_count_of(operator: &Plan) -> Option<Boundaries> {
    operator.downcast_ref().and_then(SeriesWindowExec::running_count)
}

/// Must run after the sides of joins are chosen, and before sorts are placed.
#[derive(Debug)]
pub struct UseSeriesOrder {
    /// Whether the plan is going to be cut into tasks.
    pub is_for_tasks: bool,
}

impl PhysicalOptimizerRule for UseSeriesOrder {
    fn optimize(&self, plan: Plan, options: &ConfigOptions) -> Result<Plan> {
        // With as many partitions as DataFusion aims for, it deals no batches among more.
        let partitions = options.execution.target_partitions;
        let scans = Scans { partitions, are_for_tasks: self.is_for_tasks };
        let replace = |operator: Plan| {
            let window = SeriesWindowExec::in_place_of(&operator, scans)?;
            Ok(match window.or(SeriesAggregateExec::in_place_of(&operator, scans)?) {
                Some(replacement) => Transformed::yes(replacement),
                None => Transformed::no(operator),
            })
        };
        let replaced = Rewrites::of(options).apply(Rewrite::SeriesOrder, || {
            let replaced = Arc::clone(&plan).transform_up(replace)?;
            Ok(replaced.transformed.then_some(replaced.data))
        })?;
        Ok(replaced.unwrap_or(plan))
    }

    fn name(&self) -> &str {
        "use_series_order"
    }

    fn schema_check(&self) -> bool {
        true
    }
}

/// A merge waits for one partition and leaves the others unread, but those of a scan in series
/// order advance only together. A merge mostly has a sort below it, which reads all that it is
/// given. This puts back one that DataFusion has left out because its keys are constant.
#[derive(Debug)]
pub struct SortBeforeMerging;

impl PhysicalOptimizerRule for SortBeforeMerging {
    fn optimize(&self, plan: Plan, _: &ConfigOptions) -> Result<Plan> {
        let guard = |operator: Plan| {
            let order = match operator.downcast_ref::<RepartitionExec>() {
                Some(it) => it.input().output_ordering().filter(|_| it.preserve_order()),
                None => operator.downcast_ref().map(SortPreservingMergeExec::expr),
            };
            let Some(order) = order.filter(|_| advances_together(operator.children()[0])).cloned()
            else {
                return Ok(Transformed::no(operator));
            };
            operator.map_children(|input| {
                let sort = SortExec::new(order.clone(), ForgetExec::above(input));
                Ok(Transformed::yes(Arc::new(sort.with_preserve_partitioning(true)) as Plan))
            })
        };
        plan.transform_up(guard).data()
    }

    fn name(&self) -> &str {
        "sort_before_merging"
    }

    fn schema_check(&self) -> bool {
        true
    }
}

fn advances_together(plan: &Plan) -> bool {
    let reads_all = plan.is::<CoalescePartitionsExec>()
        || plan.is::<RepartitionExec>()
        || plan.is::<SortExec>();
    plan.downcast_ref().is_some_and(ScanExec::is_in_series_order)
        || !reads_all && plan.children().into_iter().any(advances_together)
}
