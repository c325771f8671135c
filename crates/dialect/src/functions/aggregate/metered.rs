//! An accumulator that keeps to its query's limits, however many answers a window asks of it.
//!
//! A window yields only between batches, and an answer may cost as much as its whole frame. So each
//! answer is a chance to stop, and one that can be large is [declared](meter::declare).

use apiary_exec::runtime::{cancel, meter};
use arrow::array::ArrayRef;
use arrow::datatypes::DataType;
use datafusion::common::{Result, ScalarValue};
use datafusion::logical_expr::Accumulator;

/// `accumulator`, whose answers are of the type `result`.
pub(super) fn metered(
    accumulator: Box<dyn Accumulator>,
    result: &DataType,
) -> Box<dyn Accumulator> {
    Box::new(Metered { accumulator, is_small: result.is_primitive() })
}

#[derive(Debug)]
struct Metered {
    accumulator: Box<dyn Accumulator>,
    is_small: bool,
}

impl Accumulator for Metered {
    fn evaluate(&mut self) -> Result<ScalarValue> {
        cancel::check()?;
        let answer = self.accumulator.evaluate()?;
        if !self.is_small {
            meter::declare(&answer)?;
        }
        Ok(answer)
    }

    fn update_batch(&mut self, values: &[ArrayRef]) -> Result<()> {
        self.accumulator.update_batch(values)
    }

    fn retract_batch(&mut self, values: &[ArrayRef]) -> Result<()> {
        self.accumulator.retract_batch(values)
    }

    fn supports_retract_batch(&self) -> bool {
        self.accumulator.supports_retract_batch()
    }

    fn merge_batch(&mut self, states: &[ArrayRef]) -> Result<()> {
        self.accumulator.merge_batch(states)
    }

    fn state(&mut self) -> Result<Vec<ScalarValue>> {
        self.accumulator.state()
    }

    fn size(&self) -> usize {
        self.accumulator.size()
    }
}
