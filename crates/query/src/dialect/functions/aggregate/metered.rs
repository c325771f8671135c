//! An accumulator whose answers can be large, and which [declares](meter::declare) each of them.

use arrow::array::ArrayRef;
use arrow::datatypes::DataType;
use datafusion::common::{Result, ScalarValue};
use datafusion::logical_expr::Accumulator;

use crate::runtime::meter;

/// `accumulator`, metered unless every `result` has the same size.
pub(super) fn metered(
    accumulator: Box<dyn Accumulator>,
    result: &DataType,
) -> Box<dyn Accumulator> {
    if result.is_primitive() { accumulator } else { Box::new(Metered(accumulator)) }
}

#[derive(Debug)]
struct Metered(Box<dyn Accumulator>);

impl Accumulator for Metered {
    fn evaluate(&mut self) -> Result<ScalarValue> {
        let answer = self.0.evaluate()?;
        meter::declare(&answer)?;
        Ok(answer)
    }

    fn update_batch(&mut self, values: &[ArrayRef]) -> Result<()> {
        self.0.update_batch(values)
    }

    fn retract_batch(&mut self, values: &[ArrayRef]) -> Result<()> {
        self.0.retract_batch(values)
    }

    fn supports_retract_batch(&self) -> bool {
        self.0.supports_retract_batch()
    }

    fn merge_batch(&mut self, states: &[ArrayRef]) -> Result<()> {
        self.0.merge_batch(states)
    }

    fn state(&mut self) -> Result<Vec<ScalarValue>> {
        self.0.state()
    }

    fn size(&self) -> usize {
        self.0.size()
    }
}
