//! Keeping from a sort with a large `LIMIT` the rows that cannot be among its first.
//!
//! DataFusion keeps the first rows in a heap, which cannot spill. A whole sort can, but would spill all of its input.
//! So we tally the keys that have passed. Once enough of them are at or before some key, no later one need pass.
//! Rows are also held back while there is memory for them, since the best may come last.

use std::collections::BinaryHeap;

use arrow::array::{BooleanArray, RecordBatch};
use arrow::compute::{BatchCoalescer, filter_record_batch};
use arrow::row::{OwnedRow, RowConverter, Rows, SortField};
use datafusion::common::Result;
use datafusion::common::utils::memory::get_record_batch_memory_size as size_of;
use datafusion::execution::memory_pool::MemoryConsumer;
use datafusion::execution::{SendableRecordBatchStream, TaskContext};
use datafusion::physical_expr::LexOrdering;
use datafusion::physical_plan::stream::RecordBatchStreamAdapter;
use futures::TryStreamExt;

/// Keys are tallied a lot at a time, so many to a step.
const STEP_ROWS: usize = 128;
const LOT_ROWS: usize = 64 * STEP_ROWS;
const LOT_BYTES: usize = 4 << 20;

/// Some rows of `input`, among which are the first that are `wanted` in an `order` of its columns.
pub(super) fn sift(
    mut input: SendableRecordBatchStream,
    (order, wanted): (&LexOrdering, usize),
    context: &TaskContext,
) -> Result<SendableRecordBatchStream> {
    let (schema, batch_rows) = (input.schema(), context.session_config().batch_size());
    let fields = order.iter().map(|key| {
        key.expr.data_type(&schema).map(|it| SortField::new_with_options(it, key.options))
    });
    let converter = RowConverter::new(fields.collect::<Result<_>>()?)?;
    let (lot, steps) = (converter.empty_rows(0, 0), BinaryHeap::new());
    let mut tally = Tally { order: order.clone(), converter, wanted, lot, steps, tallied: 0 };
    let memory = MemoryConsumer::new("Sieve").with_can_spill(true).register(context.memory_pool());
    let mut passed = BatchCoalescer::new(input.schema(), batch_rows);
    let batches = async_stream::try_stream! {
        let (mut held, mut memory, mut is_over) = (Vec::new(), Some(memory), false);
        let (mut held_rows, mut most_held) = (0, wanted.saturating_mul(2));
        while !is_over {
            match input.try_next().await? {
                Some(batch) => passed.push_batch(tally.admit(&batch)?)?,
                None => {
                    passed.finish_buffered_batch()?;
                    is_over = true;
                }
            }
            let mut has_room = !is_over;
            while let Some(batch) = passed.next_completed_batch() {
                has_room &= memory.as_ref().is_some_and(|it| it.try_grow(size_of(&batch)).is_ok());
                held_rows += batch.num_rows();
                held.push(batch);
            }
            if !has_room {
                // From here on the sort has all the memory.
                let memory = memory.take();
                for batch in held.drain(..) {
                    memory.iter().for_each(|it| it.shrink(size_of(&batch).min(it.size())));
                    yield tally.recheck(&batch)?;
                }
            } else if let Some(memory) = memory.as_ref().filter(|_| held_rows > most_held) {
                for batch in &mut held {
                    *batch = tally.recheck(batch)?;
                }
                held.retain(|it| it.num_rows() > 0);
                memory.resize(held.iter().map(size_of).sum());
                held_rows = held.iter().map(RecordBatch::num_rows).sum();
                most_held = 2 * held_rows;
            }
        }
    };
    Ok(Box::pin(RecordBatchStreamAdapter::new(schema, batches)))
}

struct Tally {
    order: LexOrdering,
    converter: RowConverter,
    wanted: usize,
    /// The keys that have passed since the last were tallied.
    lot: Rows,
    /// Keys, each with a number of rows that have passed and are no later.
    steps: BinaryHeap<(OwnedRow, usize)>,
    /// The rows of all steps.
    tallied: usize,
}

impl Tally {
    /// A key that as many rows as are wanted are no later than.
    fn cutoff(&self) -> Option<&OwnedRow> {
        self.steps.peek().filter(|_| self.tallied >= self.wanted).map(|(key, _)| key)
    }

    fn keys_of(&self, batch: &RecordBatch) -> Result<Rows> {
        let keys = self.order.iter().map(|key| key.expr.evaluate(batch)?.into_array(1));
        Ok(self.converter.convert_columns(&keys.collect::<Result<Vec<_>>>()?)?)
    }

    /// The rows of a new `batch` that come before the cutoff.
    fn admit(&mut self, batch: &RecordBatch) -> Result<RecordBatch> {
        let (keys, cutoff) = (self.keys_of(batch)?, self.cutoff().map(OwnedRow::row));
        let passes = Vec::from_iter(keys.iter().map(|key| cutoff.is_none_or(|it| key < it)));
        keys.iter().zip(&passes).filter(|it| *it.1).for_each(|(key, _)| self.lot.push(key));
        if self.lot.num_rows() >= LOT_ROWS || self.lot.size() >= LOT_BYTES {
            self.tally_lot();
        }
        Ok(filter_record_batch(batch, &passes.into())?)
    }

    fn tally_lot(&mut self) {
        let lot = std::mem::replace(&mut self.lot, self.converter.empty_rows(0, 0));
        let mut keys = Vec::from_iter(lot.iter());
        keys.sort_unstable();
        self.tallied += keys.len();
        self.steps.extend(keys.chunks(STEP_ROWS).map(|it| (it[it.len() - 1].owned(), it.len())));
        while let Some(&(_, rows)) = self.steps.peek()
            && self.tallied - rows >= self.wanted
        {
            self.tallied -= rows;
            self.steps.pop();
        }
    }

    /// The rows of a `batch` that was admitted, but for those after the cutoff. Those at it may be among the tallied.
    fn recheck(&self, batch: &RecordBatch) -> Result<RecordBatch> {
        let Some(cutoff) = self.cutoff() else { return Ok(batch.clone()) };
        let keys = self.keys_of(batch)?;
        let passes = BooleanArray::from_iter(keys.iter().map(|key| Some(key <= cutoff.row())));
        Ok(filter_record_batch(batch, &passes)?)
    }
}
