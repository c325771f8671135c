//! Counting what an operator gathers in the course of making one batch.
//!
//! A window keeps its answer for each row until it has all of a batch, and then copies them into one
//! array. If the answers are lists of all earlier rows, that is gigabytes which no operator declares.
//! Only the accumulator sees each answer, and it has no reservation. So the operator runs it inside a
//! [`Meter`], and the accumulator calls [`declare`].

use std::sync::Arc;

use arrow::array::Array;
use arrow::datatypes::DataType;
use datafusion::common::{Result, ScalarValue};
use datafusion::execution::TaskContext;
use datafusion::execution::memory_pool::{MemoryConsumer, MemoryReservation};

/// An answer, and its place in the array.
const COPIES: usize = 2;

tokio::task_local! {
    static CURRENT: Meter;
}

/// The account of one partition of one operator.
#[derive(Debug, Clone)]
pub struct Meter {
    memory: Arc<MemoryReservation>,
    copies: usize,
}

impl Meter {
    pub fn new(partition: usize, context: &TaskContext) -> Meter {
        let consumer = MemoryConsumer::new(format!("WindowAnswers[{partition}]"));
        Meter { memory: Arc::new(consumer.register(context.memory_pool())), copies: COPIES }
    }

    /// The same account, for work that repeats each answer in so many `rows`.
    pub fn repeating(&self, rows: usize) -> Meter {
        Meter { memory: Arc::clone(&self.memory), copies: COPIES * rows }
    }

    /// Charges what `work` declares to this account, where it stays until [`Meter::reset`].
    pub fn during<T>(&self, work: impl FnOnce() -> T) -> T {
        CURRENT.sync_scope(self.clone(), work)
    }

    /// Notes that the batch has been passed on.
    pub fn reset(&self) {
        self.memory.free();
    }
}

/// Reserves room for `answer`, if this is called [during](Meter::during) metered work.
pub fn declare(answer: &ScalarValue) -> Result<()> {
    let charge = |meter: &Meter| meter.memory.try_grow(bytes(answer)?.saturating_mul(meter.copies));
    CURRENT.try_with(charge).unwrap_or(Ok(()))
}

/// Without the buffers that it shares with its input.
fn bytes(answer: &ScalarValue) -> Result<usize> {
    let ScalarValue::List(list) = answer else { return Ok(answer.size()) };
    Ok(match list.values() {
        views if matches!(views.data_type(), DataType::Utf8View | DataType::BinaryView) => {
            views.len() * size_of::<u128>()
        }
        elements => elements.to_data().get_slice_memory_size()?,
    })
}
