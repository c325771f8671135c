//! Which plans may run out of memory after they have given rows, though they would fit if they started again.
//!
//! A scan in series order cannot spill the files that overlap. The sorts below a window can spill, but one
//! partition's merge may then leave no memory for the next. No plan says for sure how much texts will take, since
//! they may repeat or be filtered out. So such a query is tried as it is, and its answer is held back.

use std::sync::Arc;

use apiary_dialect::limits::PartitionWindowAggExec;
use apiary_exec::scan::ScanExec;
use apiary_planner::optimizer::series_order::SortedWindowExec;
use datafusion::execution::TaskContext;
use datafusion::execution::memory_pool::MemoryLimit;
use datafusion::physical_plan::ExecutionPlan;
use datafusion::physical_plan::aggregates::AggregateExec;
use datafusion::physical_plan::execution_plan::EmissionType;
use datafusion::physical_plan::sorts::sort::SortExec;
use datafusion::physical_plan::windows::{BoundedWindowAggExec, WindowAggExec};

/// Texts are no danger if they cannot take more than this part of the memory that a query may have.
const HARMLESS_PART: usize = 2;

pub(crate) fn may_lack_memory_late(plan: &Arc<dyn ExecutionPlan>, context: &TaskContext) -> bool {
    matches!(context.memory_pool().memory_limit(),
        MemoryLimit::Finite(bytes) if held_text_bytes(plan, false) > (bytes / HARMLESS_PART) as u64)
}

fn held_text_bytes(plan: &Arc<dyn ExecutionPlan>, is_sorted_for_window: bool) -> u64 {
    if let Some(scan) = plan.downcast_ref::<ScanExec>() {
        return if is_sorted_for_window {
            scan.text_bytes()
        } else {
            scan.overlapping_text_bytes()
        };
    }
    // These give no row until all below them has ended.
    let gathers = plan.is::<SortExec>() || plan.is::<AggregateExec>();
    if gathers && plan.properties().emission_type == EmissionType::Final && !is_sorted_for_window {
        return 0;
    }
    let is_sorted_for_window = is_sorted_for_window
        || plan.is::<SortedWindowExec>()
        || plan.is::<BoundedWindowAggExec>()
        || plan.is::<WindowAggExec>()
        || plan.is::<PartitionWindowAggExec>();
    // A window over groups has few of the texts that went into them.
    let is_sorted_for_window = is_sorted_for_window && !plan.is::<AggregateExec>();
    plan.children().into_iter().map(|it| held_text_bytes(it, is_sorted_for_window)).sum()
}
