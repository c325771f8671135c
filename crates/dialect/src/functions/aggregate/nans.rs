//! ```sql
//! SELECT sum(x) > 0 FROM (VALUES (CAST('inf' AS DOUBLE)), (CAST('-inf' AS DOUBLE))) t(x)
//! ----
//! true
//! ```
//!
//! The NaN that x86 makes of infinities has its sign bit set, and DataFusion takes such a one for the
//! least number. So that bit is cleared in the answer of an aggregate.

use arrow::array::{ArrayRef, BooleanArray};
use datafusion::common::{Result, ScalarValue};
use datafusion::logical_expr::{Accumulator, EmitTo, GroupsAccumulator};

use crate::functions::arithmetic::one_nan;

pub(super) fn with_one_nan(answer: ScalarValue) -> ScalarValue {
    match answer {
        ScalarValue::Float64(Some(it)) if it.is_nan() => f64::NAN.into(),
        ScalarValue::Float32(Some(it)) if it.is_nan() => f32::NAN.into(),
        answer => answer,
    }
}

/// An accumulator of either kind, whose answers have only the ordinary NaN.
#[derive(Debug)]
pub(super) struct OneNan<A>(pub(super) A);

impl Accumulator for OneNan<Box<dyn Accumulator>> {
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

    fn evaluate(&mut self) -> Result<ScalarValue> {
        self.0.evaluate().map(with_one_nan)
    }

    fn size(&self) -> usize {
        self.0.size()
    }
}

impl GroupsAccumulator for OneNan<Box<dyn GroupsAccumulator>> {
    fn update_batch(
        &mut self,
        values: &[ArrayRef],
        groups: &[usize],
        filter: Option<&BooleanArray>,
        group_count: usize,
    ) -> Result<()> {
        self.0.update_batch(values, groups, filter, group_count)
    }

    fn merge_batch(
        &mut self,
        states: &[ArrayRef],
        groups: &[usize],
        group_count: usize,
    ) -> Result<()> {
        self.0.merge_batch(states, groups, group_count)
    }

    fn convert_to_state(
        &self,
        values: &[ArrayRef],
        filter: Option<&BooleanArray>,
    ) -> Result<Vec<ArrayRef>> {
        self.0.convert_to_state(values, filter)
    }

    fn state(&mut self, groups: EmitTo) -> Result<Vec<ArrayRef>> {
        self.0.state(groups)
    }

    fn evaluate(&mut self, groups: EmitTo) -> Result<ArrayRef> {
        self.0.evaluate(groups).map(one_nan)
    }

    fn size(&self) -> usize {
        self.0.size()
    }
}
