//! Sorting and grouping rows that the query itself has made wide.
//!
//! A plan does not show how long a computed text is, and a sort must hold several batches of each run in order
//! to merge them. So when a query runs alone, the rows on their way into a sort or into groups are weighed, and
//! are computed only a few at a time until their weight is known. If that run fails, the next has batches of
//! as many rows as were found to fit.

use std::sync::Arc;

use apiary_exec::runtime::account_if_alone;
use apiary_exec::runtime::batches::{compact, weigh};
use arrow::array::RecordBatch;
use arrow::datatypes::DataType;
use datafusion::common::Result;
use datafusion::config::ConfigOptions;
use datafusion::execution::SendableRecordBatchStream;
use datafusion::logical_expr::LogicalPlan;
use datafusion::physical_expr::expressions::Column;
use datafusion::physical_plan::aggregates::AggregateExec;
use datafusion::physical_plan::filter::FilterExec;
use datafusion::physical_plan::projection::ProjectionExec;
use datafusion::physical_plan::replace_children_if_necessary as with_children;
use datafusion::physical_plan::sorts::sort::SortExec;
use datafusion::physical_plan::stream::RecordBatchStreamAdapter;
use futures::StreamExt;

use super::views::with_plain_keys;
use super::{Guard, Plan};

/// What a batch should take. Each thread of each sort holds some thirty while it merges.
const BATCH_BYTES: usize = 256 << 10;
/// A sort of no more than this has not failed for its batches, and smaller ones would slow the whole query.
const HARMLESS_BYTES: usize = 8 << 20;
/// The first rows that are computed, and by what factor their number then grows.
const FIRST_ROWS: usize = 2;
const GROWTH: usize = 4;

/// `plan` as it is best run if an earlier run has found its rows to be wide.
pub fn fitted_to_wide_rows(plan: LogicalPlan) -> Result<LogicalPlan> {
    match account_if_alone().and_then(|it| it.fitting().rows) {
        Some(_) => with_plain_keys(plan),
        None => Ok(plan),
    }
}

/// Gives `options` the batches that an earlier run of this query found to fit.
pub fn take_batches_that_fit(options: &mut ConfigOptions) -> Result<()> {
    let Some(rows) = account_if_alone().and_then(|it| it.fitting().rows) else { return Ok(()) };
    let rows = rows.min(options.execution.batch_size.get());
    options.execution.sort_in_place_threshold_bytes = 0;
    options.set("datafusion.execution.batch_size", &rows.to_string())
}

/// `plan`, whose wide rows are weighed if its query runs alone. Only fusion may follow this, and that then
/// leaves them to be computed outside the scan.
pub fn weighing_wide_rows(plan: Plan, options: &ConfigOptions) -> Result<Plan> {
    match account_if_alone() {
        Some(_) => weighed(plan, false, options.execution.batch_size.get()),
        None => Ok(plan),
    }
}

/// The rows of `plan` are `held` if they come to a sort or to groups.
fn weighed(plan: Plan, is_held: bool, batch_rows: usize) -> Result<Plan> {
    let sort = plan.downcast_ref::<SortExec>();
    // One with a limit keeps few rows, and must stay next to its scan in order to stop that.
    let sorts_all = sort.is_some_and(super::keyed_sort::spills);
    let keys = plan.downcast_ref::<AggregateExec>().map_or(&[][..], |it| it.group_expr().expr());
    let outputs = plan.downcast_ref::<ProjectionExec>().filter(|_| is_held);
    let outputs = outputs.into_iter().flat_map(|it| it.expr()).map(|it| &it.expr);
    let widens = outputs.chain(keys.iter().map(|(key, _)| key)).any(|expr| {
        let may_be_long = |it: DataType| !it.is_primitive() && it != DataType::Boolean;
        !expr.is::<Column>() && expr.data_type(&plan.children()[0].schema()).is_ok_and(may_be_long)
    });
    let is_held = is_held || sort.is_some() || !keys.is_empty();
    let inputs = plan.children().into_iter().map(|input| {
        let input = weighed(Arc::clone(input), is_held, batch_rows)?;
        Ok(match (sorts_all, widens) {
            (true, _) => Guard::Weigh { after_bytes: HARMLESS_BYTES }.on(input),
            (_, true) => Guard::Slice.on(input),
            _ => input,
        })
    });
    let plan = with_children(Arc::clone(&plan), inputs.collect::<Result<_>>()?)?;
    // A task's plan was made for the usual batches, and a filter remembers their size.
    if let Some(filter) = plan.downcast_ref::<FilterExec>() {
        return Ok(Arc::new(filter.with_batch_size(batch_rows)?));
    }
    Ok(if widens { Guard::Weigh { after_bytes: 0 }.on(plan) } else { plan })
}

/// `input` in slices that begin small, and grow as far as the rows that are made of them allow.
pub(super) fn slice(mut input: SendableRecordBatchStream) -> SendableRecordBatchStream {
    let Some(account) = account_if_alone() else { return input };
    let schema = input.schema();
    let slices = async_stream::try_stream! {
        let mut most_rows = FIRST_ROWS;
        while let Some(batch) = input.next().await {
            let (batch, mut first) = (batch?, 0);
            while first < batch.num_rows() {
                let fitting_rows = account.fitting().rows.unwrap_or(usize::MAX);
                let rows = most_rows.min(fitting_rows).min(batch.num_rows() - first);
                yield batch.slice(first, rows);
                (first, most_rows) = (first + rows, most_rows.max(rows * GROWTH));
                tokio::task::consume_budget().await;
            }
        }
    };
    Box::pin(RecordBatchStreamAdapter::new(schema, slices))
}

/// Notes if batches of `batch_rows` are too large for the rows of `input`, once it has given `after_bytes`. They are
/// also cut loose from any larger batch, since a sort charges each slice for the whole.
pub(super) fn note_weights(
    input: SendableRecordBatchStream,
    batch_rows: usize,
    mut after_bytes: usize,
) -> SendableRecordBatchStream {
    let Some(account) = account_if_alone() else { return input };
    let note = move |batch: Result<RecordBatch>| {
        let batch = batch?;
        let bytes: usize = batch.columns().iter().map(|column| weigh(column)).sum();
        let fitting_rows = (BATCH_BYTES * batch.num_rows() / bytes.max(1)).max(1);
        after_bytes = after_bytes.saturating_sub(bytes);
        // One row cannot be taken in smaller batches, and each new run must at least halve them.
        if after_bytes == 0 && batch.num_rows() > 1 && fitting_rows <= batch_rows / 2 {
            account.note_fitting_rows(fitting_rows);
        }
        match batch.get_array_memory_size() > 2 * bytes + BATCH_BYTES {
            true => compact(&batch),
            false => Ok(batch),
        }
    };
    Box::pin(RecordBatchStreamAdapter::new(input.schema(), input.map(note)))
}
