//! What each operator needs of its inputs in order to run in several tasks.

use apiary_dialect::limits::{GuardExec, PartitionWindowAggExec};
use apiary_dialect::time_series::{AsOfJoinExec, GapFillExec};
use apiary_dialect::workarounds::ForgetExec;
use apiary_planner::optimizer::series_order::{
    Above, SortedBySeriesExec, SortedWindowExec, relies_on_series_order,
};
use apiary_planner::optimizer::top_rows::TopRowsExec;
use datafusion::common::JoinType;
use datafusion::physical_plan::aggregates::{AggregateExec, AggregateMode};
use datafusion::physical_plan::coalesce_partitions::CoalescePartitionsExec;
use datafusion::physical_plan::coop::CooperativeExec;
use datafusion::physical_plan::filter::FilterExec;
use datafusion::physical_plan::joins::{
    CrossJoinExec, HashJoinExec, NestedLoopJoinExec, PartitionMode, SortMergeJoinExec,
};
use datafusion::physical_plan::limit::LocalLimitExec;
use datafusion::physical_plan::projection::ProjectionExec;
use datafusion::physical_plan::repartition::RepartitionExec;
use datafusion::physical_plan::sorts::sort::SortExec;
use datafusion::physical_plan::sorts::sort_preserving_merge::SortPreservingMergeExec;
use datafusion::physical_plan::union::{InterleaveExec, UnionExec};
use datafusion::physical_plan::unnest::UnnestExec;
use datafusion::physical_plan::windows::{BoundedWindowAggExec, WindowAggExec};
use datafusion::physical_plan::{ExecutionPlanProperties, Partitioning};

use super::Plan;
use super::mark::Route;

/// What an operator needs of its inputs in order to run in several tasks.
pub(super) enum Need {
    /// Nothing: it never looks beyond the partition at hand.
    AnySlice,
    /// Nothing, but each input's rows must come out once.
    Branches,
    /// Equal keys of all inputs in the same task.
    SameKeys,
    /// All of the input that it holds in memory, as a rule the left, in every task.
    AllOfLeft,
    /// It brings equal keys together.
    Shuffle,
    /// It brings all partitions together.
    Merge(Route),
    /// It cannot, as far as we know.
    OneTask,
}

pub(super) fn need(operator: &Plan) -> Need {
    let safe_if = |safe, need| if safe { need } else { Need::OneTask };
    if let Some(repartition) = operator.downcast_ref::<RepartitionExec>() {
        return match repartition.partitioning() {
            Partitioning::RoundRobinBatch(_) => Need::AnySlice,
            Partitioning::Hash(..) => Need::Shuffle,
            _ => Need::OneTask,
        };
    }
    if let Some(aggregate) = operator.downcast_ref::<AggregateExec>() {
        use AggregateMode::{FinalPartitioned, Partial, SinglePartitioned};
        let by_partition =
            matches!(aggregate.mode(), Partial | FinalPartitioned | SinglePartitioned);
        return safe_if(by_partition, Need::AnySlice);
    }
    if let Some(join) = operator.downcast_ref::<HashJoinExec>() {
        return match join.partition_mode() {
            // One NULL in any slice of a `NOT IN` subquery decides for all rows.
            _ if join.null_aware => Need::OneTask,
            PartitionMode::Partitioned => Need::SameKeys,
            PartitionMode::CollectLeft => {
                safe_if(can_broadcast(*join.join_type()), Need::AllOfLeft)
            }
            PartitionMode::Auto => Need::OneTask,
        };
    }
    if let Some(join) = operator.downcast_ref::<NestedLoopJoinExec>() {
        return safe_if(can_broadcast(*join.join_type()), Need::AllOfLeft);
    }
    if let Some(join) = operator.downcast_ref::<AsOfJoinExec>() {
        return match join.broadcasts() {
            true => Need::AllOfLeft,
            false => safe_if(join.has_keys(), Need::SameKeys),
        };
    }
    if let Some(gap_fill) = operator.downcast_ref::<GapFillExec>() {
        return safe_if(gap_fill.has_keys(), Need::AnySlice);
    }
    if let Some(sort) = operator.downcast_ref::<SortExec>() {
        return safe_if(sort.preserve_partitioning(), Need::AnySlice);
    }
    if let Some(window) = operator.downcast_ref::<SortedWindowExec>() {
        return need(&window.original);
    }
    if let Some(window) = operator.downcast_ref::<PartitionWindowAggExec>() {
        return need(&window.original);
    }
    if let Some(window) = operator.downcast_ref::<BoundedWindowAggExec>() {
        return safe_if(!window.partition_keys().is_empty(), Need::AnySlice);
    }
    if let Some(window) = operator.downcast_ref::<WindowAggExec>() {
        return safe_if(!window.partition_keys().is_empty(), Need::AnySlice);
    }
    match operator {
        it if it.is::<FilterExec>() || it.is::<ProjectionExec>() => Need::AnySlice,
        it if it.is::<LocalLimitExec>() || it.is::<UnnestExec>() => Need::AnySlice,
        it if it.is::<CooperativeExec>() || it.is::<ForgetExec>() => Need::AnySlice,
        it if it.is::<GuardExec>() || relies_on_series_order(it) => Need::AnySlice,
        it if it.is::<TopRowsExec>() || it.is::<SortedBySeriesExec>() => Need::AnySlice,
        it if it.is::<UnionExec>() => Need::Branches,
        it if it.is::<InterleaveExec>() || it.is::<SortMergeJoinExec>() => Need::SameKeys,
        it if it.is::<CrossJoinExec>() => Need::AllOfLeft,
        it if it.is::<CoalescePartitionsExec>() => Need::Merge(Route::Gather),
        it if it.is::<SortPreservingMergeExec>() => Need::Merge(Route::Runs),
        _ => Need::OneTask,
    }
}

/// Whether a join is right with a copy of its left side in every task. The others yield left rows
/// by whether *any* right row matched, which no single task knows.
pub(super) fn can_broadcast(join: JoinType) -> bool {
    use JoinType::{Inner, Right, RightAnti, RightMark, RightSemi};
    matches!(join, Inner | Right | RightSemi | RightAnti | RightMark)
}

/// What is allowed of a scan in series order below `operator`, if so much is allowed `above` it.
pub(super) fn allowed_below(operator: &Plan, above: Above) -> Above {
    let is_limit = operator.fetch().is_some() && operator.output_ordering().is_none();
    let above = above.and_ordered(operator).unwrap_or_else(|| match need(operator) {
        Need::AnySlice | Need::AllOfLeft => above,
        Need::Branches | Need::SameKeys => Above::NoBoundaries,
        Need::Shuffle | Need::Merge(_) | Need::OneTask => Above::Anything,
    });
    if is_limit && above == Above::Anything { Above::NoBoundaries } else { above }
}
