//! Two values between which a quantile is certain to lie, found in bounded memory from a [`Histogram`].

use std::sync::Arc;

use arrow::array::{Array, ArrayRef, AsArray, UInt64Array};
use arrow::datatypes::{DataType, Field, FieldRef, Float64Type};
use datafusion::common::utils::SingleRowListArrayBuilder;
use datafusion::common::{Result, ScalarValue};
use datafusion::functions_nested::expr_fn::array_element;
use datafusion::logical_expr::expr::AggregateFunction;
use datafusion::logical_expr::function::{AccumulatorArgs, StateFieldsArgs};
use datafusion::logical_expr::utils::format_state_name;
use datafusion::logical_expr::{
    Accumulator, AggregateUDF, AggregateUDFImpl, Expr, Signature, Volatility, lit,
};

use super::histogram::{Histogram, LEAST_BLOCKS, Place};

/// The blocks that a histogram may have from the start. The more there are, the narrower the bracket. These just
/// fit hash tables whose sizes are powers of two.
const BLOCKS_OF_A_GROUP: usize = 440;
const BLOCKS_OF_THE_ONLY_GROUP: usize = 28_000;

/// A smaller scan has few values within its brackets in any case, and is quicker with histograms that stay in the
/// processor's cache. So they begin with only [`LEAST_BLOCKS`] for so many of its rows.
const ROWS_PER_LEAST_BLOCKS: u64 = 1 << 25;

/// An aggregate of doubles. It gives the places of the two ends for each of its fractions in turn, or NULL for a
/// group that is small.
#[derive(Debug, Clone, PartialEq, Eq, Hash)]
pub(super) struct Brackets {
    fraction_bits: Arc<[u64]>,
    least_rows: u64,
    spare_blocks: usize,
    /// For how many of the fractions the values within the bracket will be uploaded.
    wanted_ranks: usize,
    signature: Signature,
}

impl Brackets {
    pub(super) fn new(
        fractions: &[f64],
        least_rows: u64,
        is_only_group: bool,
        expected_rows: u64,
    ) -> Brackets {
        let useful_blocks =
            LEAST_BLOCKS as u64 * expected_rows.div_ceil(ROWS_PER_LEAST_BLOCKS).next_power_of_two();
        // Each fraction has a bracket of its own, so narrower bins pay.
        let times = fractions.len().next_power_of_two().min(4);
        let most_blocks =
            if is_only_group { BLOCKS_OF_THE_ONLY_GROUP } else { times * BLOCKS_OF_A_GROUP };
        Brackets {
            fraction_bits: fractions.iter().map(|it| it.to_bits()).collect(),
            least_rows: least_rows.max(1),
            spare_blocks: (times as u64 * useful_blocks).min(most_blocks as u64) as usize,
            wanted_ranks: fractions.len(),
            signature: Signature::exact(vec![DataType::Float64], Volatility::Immutable),
        }
    }

    /// With the smallest histograms, which are enough where one bracket is found within another.
    pub(super) fn coarse(self) -> Brackets {
        Brackets { wanted_ranks: 0, ..self }
    }

    pub(super) fn of(self, values: Expr, filter: Option<Box<Expr>>) -> Expr {
        let function = Arc::new(AggregateUDF::from(self));
        let call = AggregateFunction::new_udf(function, vec![values], false, filter, vec![], None);
        Expr::AggregateFunction(call)
    }

    fn finder(&self) -> Finder {
        Finder {
            fraction_bits: Arc::clone(&self.fraction_bits),
            least_rows: self.least_rows,
            histogram: Histogram::new(self.spare_blocks, self.wanted_ranks),
        }
    }
}

impl AggregateUDFImpl for Brackets {
    fn name(&self) -> &str {
        "brackets"
    }

    fn signature(&self) -> &Signature {
        &self.signature
    }

    fn return_type(&self, _: &[DataType]) -> Result<DataType> {
        Ok(DataType::new_list(DataType::UInt64, true))
    }

    fn state_fields(&self, call: StateFieldsArgs) -> Result<Vec<FieldRef>> {
        let name = format_state_name(call.name, "histogram");
        Ok(vec![Field::new(name, DataType::Binary, true).into()])
    }

    fn accumulator(&self, _: AccumulatorArgs) -> Result<Box<dyn Accumulator>> {
        Ok(Box::new(self.finder()))
    }
}

/// Finds the brackets of one group.
#[derive(Debug)]
struct Finder {
    fraction_bits: Arc<[u64]>,
    least_rows: u64,
    histogram: Histogram,
}

impl Accumulator for Finder {
    fn update_batch(&mut self, values: &[ArrayRef]) -> Result<()> {
        let values = values[0].as_primitive::<Float64Type>();
        let mut add = |(from, to)| self.histogram.add_all(&values.values()[from..to]);
        match values.nulls() {
            Some(valid) => valid.valid_slices().for_each(add),
            None => add((0, values.len())),
        }
        Ok(())
    }

    fn state(&mut self) -> Result<Vec<ScalarValue>> {
        Ok(vec![ScalarValue::Binary(Some(self.histogram.encode()))])
    }

    fn merge_batch(&mut self, states: &[ArrayRef]) -> Result<()> {
        states[0].as_binary::<i32>().iter().flatten().try_for_each(|it| self.histogram.merge(it))
    }

    fn evaluate(&mut self) -> Result<ScalarValue> {
        let rows = self.histogram.rows();
        if rows < self.least_rows {
            return Ok(ScalarValue::new_null_list(DataType::UInt64, true, 1));
        }
        let ranks =
            self.fraction_bits.iter().map(|&it| ((rows - 1) as f64 * f64::from_bits(it)) as u64);
        // A rank to spare on each side, so that nothing hangs on how a fraction is rounded.
        let lows = self.histogram.lower_bounds(ranks.clone().map(|rank| rank.saturating_sub(1)));
        let highs = self.histogram.upper_bounds(ranks.map(|rank| rank + 2));
        let ends = Vec::from_iter(lows.into_iter().zip(highs).flat_map(<[Place; 2]>::from));
        Ok(SingleRowListArrayBuilder::new(Arc::new(UInt64Array::from(ends))).build_list_scalar())
    }

    fn size(&self) -> usize {
        size_of_val(self) + self.histogram.allocated_bytes()
    }
}

/// The place of the lower `end` (0) or the upper (1) for the fraction with this `number` among `brackets`.
pub(super) fn end_of(brackets: Expr, number: usize, end: usize) -> Expr {
    array_element(brackets, lit((2 * number + end + 1) as i64))
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The states of all groups are made in one step, and no budget is asked first.
    #[test]
    fn the_state_of_a_small_group_is_small() {
        let mut finder = Brackets::new(&[0.5], 100, false, u64::MAX).finder();
        (0..10).for_each(|value| finder.histogram.add_all(&[value.into()]));
        let bytes: usize = finder.state().unwrap().iter().map(ScalarValue::size).sum();
        assert!(bytes < 2_048, "{bytes} bytes");
    }
}
