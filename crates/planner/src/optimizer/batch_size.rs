//! How many rows a query takes at a time.
//!
//! DataFusion counts a batch in rows, each operator holds several for each thread, and a function
//! makes its result for a whole one before anything can stop it. The usual 8,192 rows are 128 MiB
//! of a thousand empty columns, and 8 GiB of one long string that a join has repeated.

use std::collections::BTreeMap;

use apiary_exec::tree::{PlanWalk, Walk};
use apiary_table::ValueSizes;
use datafusion::common::tree_node::TreeNodeRecursion;
use datafusion::common::{Result, ScalarValue};
use datafusion::config::ConfigOptions;
use datafusion::logical_expr::expr::WindowFunction;
use datafusion::logical_expr::{Expr, LogicalPlan, TableScan, WindowFrameBound, WindowFrameUnits};

use crate::catalog::PinnedTable;

/// What a batch may take apart from long strings.
const BATCH_BYTES: usize = 2 << 20;
/// What long values may take in a batch, be they stored or constant.
pub const MAX_REPEATED_BYTES: usize = 4 << 20;
/// What they may take if a join were to repeat the longest in every row, which it seldom does.
const WORST_JOINED_BYTES: usize = 16 << 20;
/// With a list of many rows as the answer for each row, a batch can have only this many.
const ROWS_OF_LISTS: usize = 128;
/// In a last resort, the batches of all threads together are this much smaller than a usual one.
const LAST_RESORT_DIVISOR: usize = 8;
/// Beyond this many threads they are made no smaller, since such a node has more memory too.
const LAST_RESORT_THREADS: usize = 8;
/// A thread holds a long value in its page, in its dictionary and in several batches on their way.
const COPIES_PER_THREAD: usize = 8;
const VIEW_BYTES: usize = 16;

/// The most rows that a batch of `plan` should have. At least 1.
pub(crate) fn rows_per_batch(plan: &LogicalPlan) -> Result<usize> {
    let (mut row_bytes, mut constant_bytes, mut has_join) = (0, 0, false);
    let mut most_rows = usize::MAX;
    let mut stored = ValueSizes::default();
    plan.apply_deep(|node| {
        // A NULL takes as much room as a value.
        let widths = node.schema().fields().iter().map(|it| it.data_type().primitive_width());
        row_bytes = widths.map(|width| width.unwrap_or(VIEW_BYTES)).sum::<usize>().max(row_bytes);
        match node {
            // Its rows are not repeated.
            LogicalPlan::Values(_) => return Ok(TreeNodeRecursion::Continue),
            LogicalPlan::Join(_) => has_join = true,
            LogicalPlan::TableScan(scan) => {
                for column in long_columns(scan) {
                    stored.longest = stored.longest.saturating_add(column.longest);
                    stored.mean = stored.mean.saturating_add(column.mean);
                }
            }
            _ => {}
        }
        node.apply_exprs(|expr| {
            expr.apply(|expr| {
                match expr {
                    Expr::Literal(value, _) => constant_bytes = value.size().max(constant_bytes),
                    Expr::WindowFunction(call) if lists_many_rows(call) => {
                        most_rows = ROWS_OF_LISTS
                    }
                    _ => {}
                }
                Ok(TreeNodeRecursion::Continue)
            })
        })
    })?;
    let limits = [
        (BATCH_BYTES, row_bytes),
        (MAX_REPEATED_BYTES, constant_bytes.max(stored.mean)),
        (WORST_JOINED_BYTES, if has_join { stored.longest } else { 0 }),
    ];
    let rows = limits.map(|(batch_bytes, row_bytes)| batch_bytes / row_bytes.max(1));
    Ok(rows.into_iter().fold(most_rows, usize::min).max(1))
}

/// The most threads that should work on `plan` within `memory_bytes`, for where even one row at a time is
/// much. At least 1.
pub(crate) fn most_threads(plan: &LogicalPlan, memory_bytes: usize) -> Result<usize> {
    let mut row_bytes = 0;
    plan.apply_deep(|node| {
        if let LogicalPlan::TableScan(scan) = node {
            row_bytes = long_columns(scan).map(|it| it.longest).sum::<usize>().max(row_bytes);
        }
        Ok(TreeNodeRecursion::Continue)
    })?;
    Ok((memory_bytes / COPIES_PER_THREAD / row_bytes.max(1)).max(1))
}

/// For a last resort. Rows may be far wider than a plan shows, and a sort must hold several batches of
/// each run in order to merge them.
pub fn take_small_batches(options: &mut ConfigOptions, plan: &LogicalPlan) -> Result<()> {
    // A sort that has put batches together cuts them up again, charges each part for all of the strings,
    // and fails if it is then told to spill.
    options.execution.sort_in_place_threshold_bytes = 0;
    // A window whose lists fit only a few at a time would keep all the node's memory for minutes or hours.
    let makes_lists =
        |it: &Expr| Ok(matches!(it, Expr::WindowFunction(call) if lists_many_rows(call)));
    let has_lists = |node: &LogicalPlan| match node {
        LogicalPlan::Window(window) => {
            window.window_expr.iter().try_fold(false, |any, it| Ok(any || it.exists(makes_lists)?))
        }
        _ => Ok(false),
    };
    if plan.exists(has_lists)? {
        return Ok(());
    }
    let threads = options.execution.target_partitions.clamp(1, LAST_RESORT_THREADS);
    let rows = options.execution.batch_size.get().div_ceil(LAST_RESORT_DIVISOR * threads);
    options.set("datafusion.execution.batch_size", &rows.to_string())
}

fn lists_many_rows(call: &WindowFunction) -> bool {
    let is_near = |bound: &WindowFrameBound| match bound {
        WindowFrameBound::CurrentRow => true,
        WindowFrameBound::Preceding(rows) | WindowFrameBound::Following(rows) => {
            matches!(rows, ScalarValue::UInt64(Some(rows)) if *rows <= ROWS_OF_LISTS as u64)
        }
    };
    let frame = &call.params.window_frame;
    let is_short = frame.units == WindowFrameUnits::Rows
        && is_near(&frame.start_bound)
        && is_near(&frame.end_bound);
    matches!(call.fun.name(), "array_agg" | "string_agg") && !is_short
}

/// The columns that `scan` reads which have long values, each as in the file where it is worst.
fn long_columns(scan: &TableScan) -> impl Iterator<Item = ValueSizes> {
    let read = scan.projected_schema.fields();
    let has_text = read.iter().any(|field| field.data_type().primitive_width().is_none());
    let table = PinnedTable::of(scan).filter(|_| has_text);
    let files = table.into_iter().flat_map(|table| {
        table
            .snapshot
            .files_among(|all| all.into_iter().filter(|it| it.has_long_values()).collect())
    });
    let mut columns: BTreeMap<&str, ValueSizes> = BTreeMap::new();
    for (name, sizes) in files.flat_map(|file| file.long_values()) {
        let worst = columns.entry(name).or_default();
        (worst.longest, worst.mean) =
            (worst.longest.max(sizes.longest), worst.mean.max(sizes.mean));
    }
    columns.into_iter().filter(|(name, _)| read.find(name).is_some()).map(|(_, sizes)| sizes)
}
