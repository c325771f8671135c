//! Two values between which a quantile is certain to lie, found in bounded memory.
//!
//! Values are counted by their leading bits. Whenever there are too many counts, a bit is dropped and
//! neighbours merge, so the histogram fits itself to any range and can be merged with any other.
//! Neighbouring counts are kept together in blocks, so that there are few entries to find and to merge.

use std::sync::Arc;

use apiary_exec::scan::Runs;
use arrow::array::{Array, ArrayRef, AsArray, Float64Array, UInt64Array};
use arrow::datatypes::{DataType, Field, FieldRef, Float64Type, UInt64Type};
use datafusion::common::utils::SingleRowListArrayBuilder;
use datafusion::common::{HashMap, Result, ScalarValue};
use datafusion::functions_nested::expr_fn::array_element;
use datafusion::logical_expr::expr::AggregateFunction;
use datafusion::logical_expr::function::{AccumulatorArgs, StateFieldsArgs};
use datafusion::logical_expr::utils::format_state_name;
use datafusion::logical_expr::{
    Accumulator, AggregateUDF, AggregateUDFImpl, ColumnarValue, Expr, ScalarFunctionArgs,
    ScalarUDF, ScalarUDFImpl, Signature, Volatility, lit,
};

/// The counts of one block, which fill a line of the processor's cache.
const BLOCK: usize = 8;

/// The most blocks in a histogram. The more there are, the narrower the bracket. These just fit hash
/// tables whose sizes are powers of two.
const BLOCKS_OF_A_GROUP: usize = 440;
const BLOCKS_OF_THE_ONLY_GROUP: usize = 28_000;

/// A smaller scan has few values within its brackets in any case, and is quicker with histograms that stay in the
/// processor's cache. So there are only this many blocks for so many of its rows.
const LEAST_BLOCKS: u64 = 110;
const ROWS_PER_LEAST_BLOCKS: u64 = 1 << 25;

/// A sensor's readings lie close together. So many at a time are first counted in an array of so many
/// neighbouring blocks, which takes no hashing.
const CHUNK_VALUES: usize = 2_048;
const NEAR_BLOCKS: usize = 64;

/// A float's place in the total order of floats, in which every NaN is the greatest.
type Place = u64;

const SIGN: u64 = 1 << 63;

fn place(value: f64) -> Place {
    let value = if value.is_nan() { f64::NAN } else { value };
    let all_if_negative = (value.to_bits().cast_signed() >> 63).cast_unsigned();
    value.to_bits() ^ (all_if_negative | SIGN)
}

fn value_at(place: Place) -> f64 {
    f64::from_bits(if place & SIGN == 0 { !place } else { place ^ SIGN })
}

fn places() -> DataType {
    DataType::new_list(DataType::UInt64, true)
}

/// Arrow's builders begin with room for 1,024 items, and there is a list like this for each group.
fn list(items: Option<impl IntoIterator<Item = u64>>) -> ScalarValue {
    let Some(items) = items else { return ScalarValue::new_null_list(DataType::UInt64, true, 1) };
    let items = Arc::new(UInt64Array::from_iter_values(items));
    SingleRowListArrayBuilder::new(items).build_list_scalar()
}

/// The items of each row of a column of such lists.
fn lists(column: &ArrayRef) -> impl Fn(usize) -> Option<Vec<u64>> + '_ {
    let column = column.as_list::<i32>();
    |row| {
        column
            .is_valid(row)
            .then(|| column.value(row).as_primitive::<UInt64Type>().values().to_vec())
    }
}

/// An aggregate of doubles. It gives the places of the two ends, or NULL for a group that is small.
#[derive(Debug, Clone, PartialEq, Eq, Hash)]
pub(super) struct Bracket {
    fraction_bits: u64,
    least_rows: u64,
    most_blocks: usize,
    signature: Signature,
}

impl Bracket {
    pub(super) fn new(
        fraction: f64,
        least_rows: u64,
        is_only_group: bool,
        expected_rows: u64,
    ) -> Bracket {
        let useful_blocks =
            LEAST_BLOCKS * expected_rows.div_ceil(ROWS_PER_LEAST_BLOCKS).next_power_of_two();
        let most_blocks = if is_only_group { BLOCKS_OF_THE_ONLY_GROUP } else { BLOCKS_OF_A_GROUP };
        Bracket {
            fraction_bits: fraction.to_bits(),
            least_rows: least_rows.max(1),
            most_blocks: useful_blocks.min(most_blocks as u64) as usize,
            signature: Signature::exact(vec![DataType::Float64], Volatility::Immutable),
        }
    }

    pub(super) fn of(self, values: Expr, filter: Option<Box<Expr>>) -> Expr {
        let function = Arc::new(AggregateUDF::from(self));
        let call = AggregateFunction::new_udf(function, vec![values], false, filter, vec![], None);
        Expr::AggregateFunction(call)
    }
}

impl AggregateUDFImpl for Bracket {
    fn name(&self) -> &str {
        "bracket"
    }

    fn signature(&self) -> &Signature {
        &self.signature
    }

    fn return_type(&self, _: &[DataType]) -> Result<DataType> {
        Ok(places())
    }

    fn state_fields(&self, call: StateFieldsArgs) -> Result<Vec<FieldRef>> {
        let parts = [("dropped", DataType::UInt64), ("leads", places()), ("counts", places())];
        Ok(parts
            .map(|(part, of)| Field::new(format_state_name(call.name, part), of, true).into())
            .into())
    }

    fn accumulator(&self, _: AccumulatorArgs) -> Result<Box<dyn Accumulator>> {
        Ok(Box::new(Histogram { bracket: self.clone(), dropped_bits: 0, counts: HashMap::new() }))
    }
}

#[derive(Debug)]
struct Histogram {
    bracket: Bracket,
    dropped_bits: u64,
    /// By all but the last few of a place's leading bits, and then by those.
    counts: HashMap<u64, [u64; BLOCK]>,
}

impl Histogram {
    /// The block of `place`, and which of its counts.
    #[inline]
    fn slot(&self, place: Place) -> (u64, usize) {
        let lead = place >> self.dropped_bits;
        (lead / BLOCK as u64, lead as usize % BLOCK)
    }

    #[inline(never)]
    fn add(&mut self, place: Place, count: u64) {
        let (block, index) = self.slot(place);
        self.counts.entry(block).or_default()[index] += count;
        self.fit();
    }

    fn fit(&mut self) {
        while self.counts.len() > self.bracket.most_blocks {
            self.coarsen_to(self.dropped_bits + self.bits_to_drop());
        }
    }

    /// Adds a `block` of a histogram that has dropped no more bits than this one. It lies within one of ours.
    fn add_block(&mut self, (block, dropped_bits): (u64, u64), counts: [u64; BLOCK]) {
        let (first, shift) = (block * BLOCK as u64, self.dropped_bits - dropped_bits);
        let ours = self.counts.entry((first >> shift) / BLOCK as u64).or_default();
        for (index, count) in counts.into_iter().enumerate() {
            ours[((first + index as u64) >> shift) as usize % BLOCK] += count;
        }
    }

    fn add_all(&mut self, values: &[f64]) {
        if values.len() < 2 * NEAR_BLOCKS {
            return self.add_each(values);
        }
        let mut far = Vec::new();
        for chunk in values.chunks(values.len().div_ceil(values.len().div_ceil(CHUNK_VALUES))) {
            let (mut near, dropped_bits) = ([0_u16; NEAR_BLOCKS * BLOCK], self.dropped_bits);
            let first =
                self.slot(place(chunk[chunk.len() / 2])).0.saturating_sub(NEAR_BLOCKS as u64 / 2);
            for &value in chunk {
                let index = (place(value) >> dropped_bits).checked_sub(first * BLOCK as u64);
                match index.filter(|&index| index < near.len() as u64) {
                    Some(index) => near[index as usize] += 1,
                    None => far.push(value),
                }
            }
            for (counts, block) in near.as_chunks().0.iter().zip(first..) {
                if *counts != [0; BLOCK] {
                    self.add_block((block, dropped_bits), counts.map(u64::from));
                    self.fit();
                }
            }
            self.add_each(&far);
            far.clear();
        }
    }

    fn add_each(&mut self, values: &[f64]) {
        for &value in values {
            let (block, index) = self.slot(place(value));
            match self.counts.get_mut(&block) {
                Some(counts) => counts[index] += 1,
                None => self.add(place(value), 1),
            }
        }
    }

    /// The leading bits that have been seen, and how often, in no order.
    fn leads(&self) -> impl Iterator<Item = (u64, u64)> {
        let all = self.counts.iter().flat_map(|(block, counts)| {
            (0..BLOCK).map(move |index| (block * BLOCK as u64 + index as u64, counts[index]))
        });
        all.filter(|(_, count)| *count > 0)
    }

    /// At least one, and as many as it takes for some neighbours to merge.
    fn bits_to_drop(&self) -> u64 {
        let mut blocks: Vec<_> = self.counts.keys().copied().collect();
        blocks.sort_unstable();
        let mut gaps: Vec<_> = blocks.array_windows().map(|[low, high]| low ^ high).collect();
        let quarter = gaps.len() / 4;
        u64::from(gaps.select_nth_unstable(quarter).1.ilog2()) + 1
    }

    fn coarsen_to(&mut self, dropped_bits: u64) {
        if dropped_bits > self.dropped_bits {
            let before = std::mem::replace(&mut self.dropped_bits, dropped_bits);
            for (block, counts) in Vec::from_iter(self.counts.drain()) {
                self.add_block((block, before), counts);
            }
        }
    }
}

impl Accumulator for Histogram {
    fn update_batch(&mut self, values: &[ArrayRef]) -> Result<()> {
        let values = values[0].as_primitive::<Float64Type>();
        match values.nulls() {
            Some(valid) => {
                valid.valid_slices().for_each(|(from, to)| self.add_all(&values.values()[from..to]))
            }
            None => self.add_all(values.values()),
        }
        Ok(())
    }

    fn state(&mut self) -> Result<Vec<ScalarValue>> {
        let (leads, counts): (Vec<_>, Vec<_>) = self.leads().unzip();
        Ok(vec![self.dropped_bits.into(), list(Some(leads)), list(Some(counts))])
    }

    fn merge_batch(&mut self, states: &[ArrayRef]) -> Result<()> {
        let (leads, counts) = (lists(&states[1]), lists(&states[2]));
        for (row, dropped_bits) in states[0].as_primitive::<UInt64Type>().iter().enumerate() {
            let (Some(dropped_bits), Some(leads), Some(counts)) =
                (dropped_bits, leads(row), counts(row))
            else {
                continue;
            };
            self.coarsen_to(dropped_bits);
            leads.into_iter().zip(counts).for_each(|(lead, n)| self.add(lead << dropped_bits, n));
        }
        Ok(())
    }

    fn evaluate(&mut self) -> Result<ScalarValue> {
        let mut counts = Vec::from_iter(self.leads());
        counts.sort_unstable();
        let mut rows = 0;
        for (_, count) in &mut counts {
            rows += *count;
            *count = rows;
        }
        let ends = (rows >= self.bracket.least_rows).then(|| {
            let start_of = |rank: u64| {
                let at = counts.partition_point(|(_, up_to)| *up_to <= rank.min(rows - 1));
                counts[at].0 << self.dropped_bits
            };
            // A rank to spare on each side, so that nothing hangs on how a fraction is rounded.
            let rank = ((rows - 1) as f64 * f64::from_bits(self.bracket.fraction_bits)) as u64;
            [start_of(rank.saturating_sub(1)), start_of(rank + 2) | !(!0 << self.dropped_bits)]
        });
        Ok(list(ends))
    }

    fn size(&self) -> usize {
        size_of_val(self) + self.counts.allocation_size()
    }
}

/// The place of the lower `end` (0) or the upper (1) of `bracket`.
pub(super) fn end_of(bracket: Expr, end: i64) -> Expr {
    array_element(bracket, lit(end + 1))
}

/// Each of the doubles `values`, or the nearer of the places `low` and `high` if it lies outside. If
/// those are NULL it stays as it is.
pub(super) fn clamp(values: Expr, low: Expr, high: Expr) -> Expr {
    ScalarUDF::from(Clamp(Signature::any(3, Volatility::Immutable))).call(vec![values, low, high])
}

#[inline]
fn clamp_all(ends: [Place; 2], values: &mut [f64]) {
    let [low, high] = ends.map(value_at);
    // The processor's comparisons take a vector at a time, and agree with the total order but for these.
    if [low, high].iter().any(|end| *end == 0.0 || end.is_nan()) {
        values.iter_mut().for_each(|it| *it = value_at(place(*it).max(ends[0]).min(ends[1])));
        return;
    }
    for value in values {
        let raised = if *value < low { low } else { *value };
        *value = if raised < high { raised } else { high };
    }
}

#[derive(Debug, PartialEq, Eq, Hash)]
struct Clamp(Signature);

impl ScalarUDFImpl for Clamp {
    fn name(&self) -> &str {
        "clamp"
    }

    fn signature(&self) -> &Signature {
        &self.0
    }

    fn return_type(&self, _: &[DataType]) -> Result<DataType> {
        Ok(DataType::Float64)
    }

    fn invoke_with_args(&self, call: ScalarFunctionArgs) -> Result<ColumnarValue> {
        let [values, lows, highs] = [0, 1, 2].map(|at| call.args[at].to_array(call.number_rows));
        let (values, lows, highs) = (values?, lows?, highs?);
        let (values, has_bracket) = (values.as_primitive::<Float64Type>(), lows.nulls());
        let [lows, highs] = [&lows, &highs].map(|it| &it.as_primitive::<UInt64Type>().values()[..]);
        let mut clamped = values.values().to_vec();
        let mut clamp_rows = |(start, end)| {
            let (values, lows, highs) =
                (&mut clamped[start..end], &lows[start..end], &highs[start..end]);
            match Runs::of(lows).zip(Runs::of(highs)) {
                Some((by_low, by_high)) => (by_low.split_by(&by_high).ranges()).for_each(|run| {
                    clamp_all([lows[run.start], highs[run.start]], &mut values[run])
                }),
                None => (0..values.len())
                    .for_each(|row| clamp_all([lows[row], highs[row]], &mut values[row..=row])),
            }
        };
        match has_bracket {
            Some(rows) => rows.valid_slices().for_each(clamp_rows),
            None => clamp_rows((0, values.len())),
        }
        let clamped = Float64Array::new(clamped.into(), values.nulls().cloned());
        Ok(ColumnarValue::Array(Arc::new(clamped)))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn values_that_are_counted_near_each_other_and_those_far_off_get_the_same_slots() {
        let mut histogram = Histogram {
            bracket: Bracket::new(0.5, 100, false, u64::MAX),
            dropped_bits: 0,
            counts: HashMap::new(),
        };
        let strays = [f64::NAN, f64::NEG_INFINITY, -999.0, -0.0];
        let values = Vec::from_iter((0..50_000).map(|row| match row % 97 {
            0 => strays[row % strays.len()],
            _ => (row / 3_000) as f64 + 20.0 + (row as f64).sin() / 100.0,
        }));
        values.chunks(2_500).for_each(|values| histogram.add_all(values));
        let mut expected = HashMap::<u64, u64>::new();
        values
            .iter()
            .for_each(|&it| *expected.entry(place(it) >> histogram.dropped_bits).or_default() += 1);
        assert!(histogram.dropped_bits > 0 && expected == histogram.leads().collect());
    }

    /// The states of all groups are made in one step, and no budget is asked first.
    #[test]
    fn the_state_of_a_small_group_is_small() {
        let bracket = Bracket::new(0.5, 100, false, u64::MAX);
        let mut histogram = Histogram { bracket, dropped_bits: 0, counts: HashMap::new() };
        (0..10).for_each(|value| histogram.add(place(value.into()), 1));
        let bytes: usize = histogram.state().unwrap().iter().map(ScalarValue::size).sum();
        assert!(bytes < 2_048, "{bytes} bytes");
    }
}
