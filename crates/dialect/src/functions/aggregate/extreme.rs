//! ```sql
//! SELECT max(v) FROM (VALUES (1, CAST('-Infinity' AS DOUBLE))) t(g, v) GROUP BY g
//! ----
//! -inf
//! ```
//!
//! `min` and `max` of floats in one order, in which NaN of either sign is greatest.
//!
//! With `GROUP BY`, DataFusion lets a NaN erase the extreme so far, so that the answer depends on the
//! order of the rows, and it starts from the largest finite number, so that the `max` of minus
//! infinity is a number that is not in the table.

use std::cmp::Ordering;
use std::sync::Arc;

use arrow::array::{ArrayRef, AsArray};
use arrow::datatypes::{
    DataType, Float32Type, Float64Type, IntervalMonthDayNano, IntervalMonthDayNanoType,
};
use datafusion::common::{Result, ScalarValue};
use datafusion::logical_expr::{Accumulator, GroupsAccumulator};
use datafusion_functions_aggregate_common::aggregate::groups_accumulator::prim_op::PrimitiveGroupsAccumulator;

use super::fold::{Accumulators, Fold, folding};
use crate::functions::span;

/// For a `data_type` of float, keeps the value that compares as `wins` with the others.
pub(super) fn grouped(data_type: &DataType, wins: Ordering) -> Box<dyn GroupsAccumulator> {
    macro_rules! accumulator {
        ($arrow:ty, $float:ty) => {{
            let keep = move |best: &mut $float, value: $float| {
                let value = if value.is_nan() { <$float>::NAN } else { value };
                if value.total_cmp(best) == wins {
                    *best = value;
                }
            };
            let loser = if wins.is_lt() { <$float>::NAN } else { <$float>::NEG_INFINITY };
            let accumulator = PrimitiveGroupsAccumulator::<$arrow, _>::new(data_type, keep);
            Box::new(accumulator.with_starting_value(loser))
        }};
    }
    match data_type {
        DataType::Float32 => accumulator!(Float32Type, f32),
        _ => accumulator!(Float64Type, f64),
    }
}

/// DataFusion's other accumulators order floats totally, which puts a NaN with its sign bit set
/// below everything. Whether `0.0 / 0.0` has that bit depends on the processor.
#[derive(Debug)]
pub(super) struct PositiveNan(pub(super) Box<dyn Accumulator>);

fn positive_nan(values: &ArrayRef) -> ArrayRef {
    match values.as_primitive_opt::<Float32Type>() {
        Some(floats) => {
            Arc::new(floats.unary::<_, Float32Type>(|it| if it.is_nan() { f32::NAN } else { it }))
        }
        None => {
            let floats = values.as_primitive::<Float64Type>();
            Arc::new(floats.unary::<_, Float64Type>(|it| if it.is_nan() { f64::NAN } else { it }))
        }
    }
}

impl Accumulator for PositiveNan {
    fn update_batch(&mut self, values: &[ArrayRef]) -> Result<()> {
        self.0.update_batch(&[positive_nan(&values[0])])
    }

    fn retract_batch(&mut self, values: &[ArrayRef]) -> Result<()> {
        self.0.retract_batch(&[positive_nan(&values[0])])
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
        self.0.evaluate()
    }

    fn size(&self) -> usize {
        self.0.size()
    }
}

/// The `min` or `max` of intervals, by their lengths.
pub(super) fn of_intervals(wins: Ordering) -> Box<dyn Accumulators> {
    match wins {
        Ordering::Less => {
            folding(|it: &Longest<-1>, _| Ok(ScalarValue::IntervalMonthDayNano(it.0)))
        }
        _ => folding(|it: &Longest<1>, _| Ok(ScalarValue::IntervalMonthDayNano(it.0))),
    }
}

/// The interval whose length times `SIGN` is greatest.
#[derive(Debug, Clone, Copy, Default)]
struct Longest<const SIGN: i128>(Option<IntervalMonthDayNano>);

impl<const SIGN: i128> Fold for Longest<SIGN> {
    type Row = IntervalMonthDayNano;
    type Words = [u64; 4];

    fn reader(arguments: &[ArrayRef]) -> Result<impl Fn(usize) -> IntervalMonthDayNano> {
        let values = &arguments[0].as_primitive::<IntervalMonthDayNanoType>().values()[..];
        Ok(|row: usize| values[row])
    }

    /// Ties are broken by the parts, so that the order of the rows does not matter.
    fn add(&mut self, span: IntervalMonthDayNano) {
        self.0 = self.0.into_iter().chain([span]).max_by_key(|it| (SIGN * span::length(*it), *it));
    }

    fn merge(&mut self, other: &Self) {
        other.0.into_iter().for_each(|it| self.add(it));
    }

    fn to_words(&self) -> [u64; 4] {
        self.0.map_or([0; 4], |it| [1, it.months as u64, it.days as u64, it.nanoseconds as u64])
    }

    fn from_words([has_one, months, days, nanos]: [u64; 4]) -> Self {
        let span = IntervalMonthDayNano::new(months as i32, days as i32, nanos as i64);
        Longest((has_one == 1).then_some(span))
    }
}
