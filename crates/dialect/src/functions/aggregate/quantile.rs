//! ```sql
//! SELECT percentile_cont(0.0078125) WITHIN GROUP (ORDER BY v) FROM (VALUES (0), (128)) t(v)
//! ----
//! 1.0
//! ```
//!
//! DataFusion 55 answers 0.999936, because it steps from one value to the next in
//! millionths. It also keeps every value, and ships every value from task to task.
//!
//! Here `median` and `percentile_cont` come from a tally of the distinct values. A sensor has a few
//! thousand different readings at most, so that state does not grow with the rows.

use std::cell::RefCell;
use std::sync::Arc;

use apiary_exec::runtime::cancel;
use arrow::array::{
    Array, ArrayRef, AsArray, BooleanArray, Float64Array, Float64Builder, ListBuilder, RecordBatch,
    UInt64Builder,
};
use arrow::compute::cast;
use arrow::datatypes::{DataType, Field, FieldRef, Float64Type, UInt64Type};
use datafusion::common::{HashMap, Result, ScalarValue, internal_err};
use datafusion::logical_expr::function::AccumulatorArgs;
use datafusion::logical_expr::utils::format_state_name;
use datafusion::logical_expr::{
    Accumulator, AggregateUDF, ColumnarValue, EmitTo, GroupsAccumulator,
};

use super::fold::{Accumulators, kept_rows, long_runs};

#[derive(Debug, Clone, Copy)]
pub(super) enum Quantile {
    Median,
    Fraction(f64),
    /// Counted from the greatest value.
    FractionFromTop(f64),
}

impl Quantile {
    /// The quantile that `call` asks for.
    pub(super) fn of(original: &AggregateUDF, call: AccumulatorArgs) -> Result<Quantile> {
        let Some(fraction) = call.exprs.get(1) else { return Ok(Quantile::Median) };
        let descending = call.order_bys.first().is_some_and(|order| order.options.descending);
        // Refuses anything but a constant from 0 to 1.
        original.accumulator(call.clone())?;
        let no_rows = RecordBatch::new_empty(Arc::new(call.schema.clone()));
        match fraction.evaluate(&no_rows)?.cast_to(&DataType::Float64, None)? {
            ColumnarValue::Scalar(ScalarValue::Float64(Some(fraction))) => Ok(if descending {
                Quantile::FractionFromTop(fraction)
            } else {
                Quantile::Fraction(fraction)
            }),
            other => internal_err!("{other} is not a fraction"),
        }
    }

    /// The quantile of `count` values, of which `at` gives the one with a rank, counted from 0.
    fn among(self, count: u64, at: &dyn Fn(u64) -> Option<f64>) -> Option<f64> {
        let last = count.checked_sub(1)? as f64;
        let rank = match self {
            Quantile::Median => last / 2.0,
            Quantile::Fraction(fraction) => last * fraction,
            Quantile::FractionFromTop(fraction) => {
                return Quantile::Fraction(fraction).among(count, &|rank| at(count - 1 - rank));
            }
        };
        let (low, high, weight) = (at(rank.floor() as u64)?, at(rank.ceil() as u64)?, rank.fract());
        Some(match (self, high - low) {
            _ if weight == 0.0 => low,
            (Quantile::Median, _) => low.midpoint(high),
            (_, gap) if gap.is_finite() => low + gap * weight,
            _ => low * (1.0 - weight) + high * weight,
        })
    }
}

/// The result is either kind of float. Both are tallied as doubles.
impl Accumulators for Quantile {
    /// The distinct values, and how often each came.
    fn state_fields(&self, name: &str) -> Vec<FieldRef> {
        let list = |part, item| {
            Field::new_list(format_state_name(name, part), Field::new_list_field(item, true), true)
        };
        vec![list("values", DataType::Float64).into(), list("counts", DataType::UInt64).into()]
    }

    fn ungrouped(&self, result: &DataType) -> Box<dyn Accumulator> {
        Box::new(Ungrouped { quantile: *self, result: result.clone(), tally: Tally::default() })
    }

    fn grouped(&self, result: &DataType) -> Box<dyn GroupsAccumulator> {
        Box::new(Grouped {
            quantile: *self,
            result: result.clone(),
            tallies: Vec::new(),
            tally_bytes: 0,
        })
    }

    fn sliding(&self, result: &DataType) -> Box<dyn Accumulator> {
        Box::new(Sliding { quantile: *self, result: result.clone(), sorted: Vec::new() })
    }
}

/// In values. An eighth of this is more than a batch.
const LARGE_TALLY: usize = 1 << 18;

/// Memory is reserved only after each batch, and a table that grows holds its old self beside
/// one of twice the size. So a large one declares all that shortly before it is needed.
pub(super) fn tally_bytes(tally: &HashMap<u64, u64>) -> usize {
    let (capacity, bytes) = (tally.capacity(), tally.allocation_size());
    let is_about_to_grow = capacity >= LARGE_TALLY && tally.len() > capacity - LARGE_TALLY / 8;
    if is_about_to_grow { 3 * bytes } else { bytes }
}

const CHUNK_VALUES: usize = 16;
const INFINITIES: [f64; 2] = [f64::NEG_INFINITY, f64::INFINITY];

fn with_one_nan(value: f64) -> f64 {
    if value.is_nan() { f64::NAN } else { value }
}

/// If so many values have nearly all been different, those that follow are only listed.
const TRIAL_VALUES: usize = 400;

/// A list is looked through for repeats at this length, and whenever it has doubled. That bounds the memory of
/// values that repeat but seldom.
const FIRST_CHECKED_VALUES: usize = 1 << 16;

/// That looks at one value in 2 to this power.
const SAMPLE_BITS: u32 = 7;

/// A list of this length is counted in any case, since only a table declares its memory before it grows.
const MOST_LISTED_VALUES: usize = 1 << 21;

#[derive(Debug, Default)]
struct Tally {
    /// How often each value came, by its bits.
    counted: HashMap<u64, u64>,
    /// Values that came once each, and are not among those. This takes a third of the room, and no search. None is
    /// infinite, as nearly all are of values that have been confined to a bracket.
    listed: Vec<f64>,
}

impl Tally {
    #[inline]
    fn add(&mut self, value: f64, count: u64) {
        if count == 1 && !self.listed.is_empty() && !value.is_infinite() {
            let next_check = self.next_check();
            self.listed.push(value);
            if self.listed.len() == next_check {
                self.count_listed_if_repeated();
            }
            return;
        }
        let all = self.counted.entry(value.to_bits()).or_default();
        *all += count;
        if *all == count && self.counted.len() == TRIAL_VALUES {
            self.list_unless_repeated();
        }
    }

    #[cold]
    fn list_unless_repeated(&mut self) {
        let can_list = |bits: &u64| !f64::from_bits(*bits).is_infinite();
        let counts = || self.counted.iter().filter(|it| can_list(it.0)).map(|(_, count)| *count);
        if self.listed.is_empty()
            && counts().filter(|&it| it > 1).count() <= 4
            && counts().sum::<u64>() < 2 * TRIAL_VALUES as u64
        {
            let single = self.counted.extract_if(|bits, count| *count == 1 && can_list(bits));
            self.listed.extend(single.map(|(bits, _)| f64::from_bits(bits)));
            self.counted.shrink_to_fit();
        }
    }

    /// Values are sampled by their hash, so that the sample has all the repeats of each.
    #[cold]
    fn count_listed_if_repeated(&mut self) {
        let is_sampled = |bits: &u64| {
            (bits ^ bits >> 32).wrapping_mul(0x9e37_79b9_7f4a_7c15) >> (u64::BITS - SAMPLE_BITS)
                == 0
        };
        let mut sample =
            Vec::from_iter(self.listed.iter().map(|it| it.to_bits()).filter(is_sampled));
        sample.sort_unstable();
        sample.dedup();
        if self.listed.len() < MOST_LISTED_VALUES
            && sample.len() << SAMPLE_BITS > self.listed.len() / 2
        {
            return;
        }
        for value in std::mem::take(&mut self.listed) {
            *self.counted.entry(value.to_bits()).or_default() += 1;
        }
    }

    /// The bits of each value and its count. A value may come more than once. Those that were counted, and those
    /// of a bracket, are sorted if that takes little memory, since tasks then upload only the differences between them.
    fn into_pairs(mut self) -> impl Iterator<Item = (u64, u64)> {
        if INFINITIES.iter().any(|it| self.counted.contains_key(&it.to_bits())) {
            self.listed.sort_unstable_by_key(|it| it.to_bits());
        }
        let mut counted = self.counted.into_iter();
        let mut sorted = Vec::from_iter(counted.by_ref().take(LARGE_TALLY));
        sorted.sort_unstable_by_key(|(bits, _)| *bits);
        self.listed.into_iter().map(|it| (it.to_bits(), 1)).chain(sorted).chain(counted)
    }

    /// Values that have been confined to a bracket are nearly all one of the two infinities, and those of a
    /// sensor at rest are alike. So the last two values are counted apart, a chunk at a time.
    fn add_all(&mut self, values: &[f64]) {
        let mut recent = [(0, 0); 2];
        for chunk in values.chunks(CHUNK_VALUES) {
            let count = |bits| chunk.iter().filter(|it| it.to_bits() == bits).count();
            if recent.iter().any(|(bits, _)| *bits == chunk[0].to_bits())
                && let counts = recent.map(|(bits, _)| count(bits))
                && counts[0] + counts[1] == chunk.len()
                && recent[0].0 != recent[1].0
            {
                recent.iter_mut().zip(counts).for_each(|((_, all), count)| *all += count as u64);
                continue;
            }
            self.add_counted(recent);
            self.add_each(chunk);
            let first = chunk[0].to_bits();
            let other = chunk.iter().map(|it| it.to_bits()).find(|&bits| bits != first);
            recent = [(first, 0), (other.unwrap_or(!first), 0)];
        }
        self.add_counted(recent);
    }

    fn add_each(&mut self, values: &[f64]) {
        let is_for_the_list = !self.listed.is_empty()
            && self.listed.len() + values.len() < self.next_check()
            && !values.iter().fold(false, |any, it| any | it.is_infinite());
        let values = values.iter().map(|&value| with_one_nan(value));
        match is_for_the_list {
            true => self.listed.extend(values),
            false => values.for_each(|value| self.add(value, 1)),
        }
    }

    /// The length at which the list is next looked through for repeats.
    fn next_check(&self) -> usize {
        (self.listed.len() + 1).next_power_of_two().max(FIRST_CHECKED_VALUES)
    }

    fn add_counted(&mut self, counted: [(u64, u64); 2]) {
        for (bits, count) in counted.into_iter().filter(|(_, count)| *count > 0) {
            self.add(with_one_nan(f64::from_bits(bits)), count);
        }
    }

    /// Adds one row of what [`states`] made.
    fn merge(&mut self, states: &[ArrayRef], row: usize) {
        let [values, counts] = [0, 1].map(|column| states[column].as_list::<i32>());
        let within = values.offsets()[row] as usize..values.offsets()[row + 1] as usize;
        let values = &values.values().as_primitive::<Float64Type>().values()[within];
        let first = counts.offsets()[row] as usize;
        let counts = &counts.values().as_primitive::<UInt64Type>().values()[first..];
        for (values, counts) in
            values.chunks(CHUNK_VALUES).zip(counts[..values.len()].chunks(CHUNK_VALUES))
        {
            match counts.iter().all(|&count| count == 1) {
                true => self.add_each(values),
                false => {
                    values.iter().zip(counts).for_each(|(&value, &count)| self.add(value, count))
                }
            }
        }
    }

    fn bytes(&self) -> usize {
        tally_bytes(&self.counted) + self.listed.capacity() * size_of::<f64>()
    }

    fn quantile(&self, quantile: Quantile) -> Option<f64> {
        let [below, above] =
            INFINITIES.map(|it| self.counted.get(&it.to_bits()).copied().unwrap_or(0));
        if self.counted.values().sum::<u64>() - below - above <= self.listed.len() as u64 {
            let counted = self.counted.iter().map(|(&bits, &count)| (f64::from_bits(bits), count));
            let counted = counted.filter(|(value, _)| !value.is_infinite());
            let mut all = self.listed.clone();
            all.extend(counted.flat_map(|(value, count)| (0..count).map(move |_| value)));
            let count = below + all.len() as u64 + above;
            let finite = all.iter().filter(|it| !it.is_nan()).count() as u64;
            let all = RefCell::new(all);
            let at = |rank: u64| {
                Some(match rank.checked_sub(below) {
                    None => f64::NEG_INFINITY,
                    Some(rank) if rank < finite => {
                        *all.borrow_mut().select_nth_unstable_by(rank as usize, f64::total_cmp).1
                    }
                    Some(rank) if rank < finite + above => f64::INFINITY,
                    Some(_) => f64::NAN,
                })
            };
            return quantile.among(count, &at);
        }
        let counted = self.counted.iter().map(|(&bits, &n)| (f64::from_bits(bits), n));
        let pairs =
            RefCell::new(Vec::from_iter(counted.chain(self.listed.iter().map(|&it| (it, 1)))));
        let count = pairs.borrow().iter().map(|(_, count)| count).sum();
        quantile.among(count, &|rank| select(&mut pairs.borrow_mut(), rank))
    }
}

/// The value with this `rank` among `pairs` of a value and its count, by halving them without a sort.
fn select(mut pairs: &mut [(f64, u64)], mut rank: u64) -> Option<f64> {
    while !pairs.is_empty() {
        let (lower, &mut (value, count), higher) =
            pairs.select_nth_unstable_by(pairs.len() / 2, |a, b| a.0.total_cmp(&b.0));
        match rank.checked_sub(lower.iter().map(|(_, count)| count).sum()) {
            None => pairs = lower,
            Some(beyond) if beyond < count => return Some(value),
            Some(beyond) => (pairs, rank) = (higher, beyond - count),
        }
    }
    None
}

/// One row of state for each of `tallies`, which are pairs of a value's bits and its count.
fn states<T: IntoIterator<Item = (u64, u64)>>(tallies: impl Iterator<Item = T>) -> Vec<ArrayRef> {
    let mut values = ListBuilder::new(Float64Builder::new());
    let mut counts = ListBuilder::new(UInt64Builder::new());
    for tally in tallies {
        for (bits, count) in tally {
            values.values().append_value(f64::from_bits(bits));
            counts.values().append_value(count);
        }
        values.append(true);
        counts.append(true);
    }
    vec![Arc::new(values.finish()), Arc::new(counts.finish())]
}

/// Each row's value, unless it is NULL or `filter` leaves it out. Every NaN is the greatest one.
fn kept(
    values: &[ArrayRef],
    filter: Option<&BooleanArray>,
) -> Result<impl Iterator<Item = Option<f64>>> {
    let passes = move |row| filter.is_none_or(|it| it.is_valid(row) && it.value(row));
    let values = cast(&values[0], &DataType::Float64)?.as_primitive::<Float64Type>().clone();
    let rows = values.len();
    let value = move |row| (values.is_valid(row) && passes(row)).then(|| values.value(row));
    Ok((0..rows).map(move |row| value(row).map(with_one_nan)))
}

#[derive(Debug)]
struct Ungrouped {
    quantile: Quantile,
    result: DataType,
    tally: Tally,
}

impl Accumulator for Ungrouped {
    fn update_batch(&mut self, values: &[ArrayRef]) -> Result<()> {
        let doubles = cast(&values[0], &DataType::Float64)?;
        let all = doubles.as_primitive::<Float64Type>().values();
        match doubles.nulls() {
            Some(valid) => valid.valid_slices().for_each(|(a, b)| self.tally.add_all(&all[a..b])),
            None => self.tally.add_all(all),
        }
        Ok(())
    }

    fn merge_batch(&mut self, states: &[ArrayRef]) -> Result<()> {
        (0..states[0].len()).for_each(|row| self.tally.merge(states, row));
        Ok(())
    }

    fn state(&mut self) -> Result<Vec<ScalarValue>> {
        let states = states(std::iter::once(std::mem::take(&mut self.tally).into_pairs()));
        states.iter().map(|state| ScalarValue::try_from_array(state, 0)).collect()
    }

    fn evaluate(&mut self) -> Result<ScalarValue> {
        Ok(float(self.tally.quantile(self.quantile), &self.result))
    }

    fn size(&self) -> usize {
        size_of_val(self) + self.tally.bytes()
    }
}

fn float(value: Option<f64>, result: &DataType) -> ScalarValue {
    match result {
        DataType::Float32 => value.map(|it| it as f32).into(),
        _ => value.into(),
    }
}

/// The values of a moving frame, in order.
#[derive(Debug)]
struct Sliding {
    quantile: Quantile,
    result: DataType,
    sorted: Vec<f64>,
}

impl Sliding {
    fn place_of(&self, value: f64) -> usize {
        self.sorted.partition_point(|it| it.total_cmp(&value).is_lt())
    }
}

impl Accumulator for Sliding {
    fn update_batch(&mut self, values: &[ArrayRef]) -> Result<()> {
        for value in kept(values, None)?.flatten() {
            // Each value moves all that are greater, and a frame can come whole.
            cancel::check()?;
            self.sorted.insert(self.place_of(value), value);
        }
        Ok(())
    }

    fn retract_batch(&mut self, values: &[ArrayRef]) -> Result<()> {
        for value in kept(values, None)?.flatten() {
            cancel::check()?;
            self.sorted.remove(self.place_of(value));
        }
        Ok(())
    }

    fn supports_retract_batch(&self) -> bool {
        true
    }

    fn evaluate(&mut self) -> Result<ScalarValue> {
        let at = |rank| self.sorted.get(rank as usize).copied();
        Ok(float(self.quantile.among(self.sorted.len() as u64, &at), &self.result))
    }

    fn state(&mut self) -> Result<Vec<ScalarValue>> {
        internal_err!("a moving frame has no partial state")
    }

    fn merge_batch(&mut self, _: &[ArrayRef]) -> Result<()> {
        internal_err!("a moving frame has no partial state")
    }

    fn size(&self) -> usize {
        size_of::<Self>() + self.sorted.capacity() * size_of::<f64>()
    }
}

struct Grouped {
    quantile: Quantile,
    result: DataType,
    tallies: Vec<Tally>,
    /// Kept as it changes, because the size is asked for after every batch.
    tally_bytes: usize,
}

impl Grouped {
    fn change(&mut self, group: usize, change: impl FnOnce(&mut Tally)) {
        let tally = &mut self.tallies[group];
        let before = tally.bytes();
        change(tally);
        self.tally_bytes = self.tally_bytes - before + tally.bytes();
    }

    fn take(&mut self, groups: EmitTo) -> impl Iterator<Item = Tally> + use<> {
        let taken = groups.take_needed(&mut self.tallies);
        self.tally_bytes -= taken.iter().map(Tally::bytes).sum::<usize>();
        taken.into_iter()
    }
}

impl GroupsAccumulator for Grouped {
    fn update_batch(
        &mut self,
        values: &[ArrayRef],
        groups: &[usize],
        filter: Option<&BooleanArray>,
        group_count: usize,
    ) -> Result<()> {
        self.tallies.resize_with(group_count, Tally::default);
        let (doubles, rows) =
            ([cast(&values[0], &DataType::Float64)?], kept_rows(&values[..1], filter));
        if let Some(runs) = long_runs(&doubles, groups, rows.as_ref()) {
            runs.iter()
                .for_each(|(run, group)| self.change(*group, |it| it.add_all(&run.doubles(0))));
            return Ok(());
        }
        for (value, &group) in kept(values, filter)?.zip(groups) {
            if let Some(value) = value {
                self.change(group, |tally| tally.add(value, 1));
            }
        }
        Ok(())
    }

    fn merge_batch(
        &mut self,
        states: &[ArrayRef],
        groups: &[usize],
        group_count: usize,
    ) -> Result<()> {
        self.tallies.resize_with(group_count, Tally::default);
        for (row, &group) in groups.iter().enumerate() {
            self.change(group, |tally| tally.merge(states, row));
        }
        Ok(())
    }

    fn convert_to_state(
        &self,
        values: &[ArrayRef],
        filter: Option<&BooleanArray>,
    ) -> Result<Vec<ArrayRef>> {
        Ok(states(kept(values, filter)?.map(|value| value.map(|value| (value.to_bits(), 1)))))
    }

    fn state(&mut self, groups: EmitTo) -> Result<Vec<ArrayRef>> {
        Ok(states(self.take(groups).map(Tally::into_pairs)))
    }

    fn evaluate(&mut self, groups: EmitTo) -> Result<ArrayRef> {
        let quantiles = self.take(groups).map(|tally| tally.quantile(self.quantile));
        Ok(cast(&Float64Array::from_iter(quantiles), &self.result)?)
    }

    fn size(&self) -> usize {
        self.tallies.capacity() * size_of::<Tally>() + self.tally_bytes
    }
}

#[cfg(test)]
mod tests {
    use arrow::compute::concat_batches;
    use datafusion::prelude::SessionContext;

    use super::Tally;
    use crate::session;

    #[test]
    fn the_ends_of_a_bracket_are_counted_however_many_values_lie_between_them() {
        let values = (0..1_000_000).map(|row| f64::from(row).sin().clamp(0.1, 0.11));
        let (values, mut tally) = (Vec::from_iter(values), Tally::default());
        values.chunks(8_192).for_each(|values| tally.add_all(values));
        let between = values.iter().filter(|&&it| 0.1 < it && it < 0.11).count();
        assert_eq!(tally.into_pairs().count(), between + 2);
    }

    /// The fractions are those for which DataFusion's steps of a millionth are exact.
    #[tokio::test]
    async fn quantiles_are_exactly_those_of_datafusion() {
        let ours = session::state(session::config(3), Default::default());
        let sessions = [SessionContext::new_with_state(ours), SessionContext::new()];
        let rows = "WITH t AS (SELECT value AS n, CASE WHEN value % 11 > 0 THEN round(sin(value), 3) END AS x \
                    FROM range(400000))";
        let quantiles = "median(x), median(n), median(x) FILTER (WHERE x > 0.999), median(DISTINCT abs(x)), \
                         median((-x)::REAL), percentile_cont(x::REAL, 0.75), \
                         percentile_cont(0.25) WITHIN GROUP (ORDER BY x), percentile_cont(x, 1.0), \
                         percentile_cont(0.125) WITHIN GROUP (ORDER BY n DESC)";
        for query in [
            format!("SELECT {quantiles} FROM t"),
            format!("SELECT {quantiles} FROM t WHERE n < 0"),
            format!("SELECT n % 77, {quantiles} FROM t GROUP BY 1 ORDER BY 1"),
            // So many groups that partial aggregation gives up, and passes each row on as a state.
            "SELECT n % 390001, median(x) FILTER (WHERE n % 3 > 0) FROM t GROUP BY 1 ORDER BY 1".into(),
            "SELECT median(x) OVER (ORDER BY n), median(x) OVER (ORDER BY n ROWS 3 PRECEDING) AS near \
             FROM t WHERE n < 50 ORDER BY n".into(),
        ] {
            let mut answers = Vec::new();
            for session in &sessions {
                let frame = session.sql(&format!("{rows} {query}")).await.unwrap();
                let batches = frame.collect().await.unwrap();
                answers.push(concat_batches(&batches[0].schema(), &batches).unwrap());
            }
            assert!(answers[0] == answers[1], "{query}");
        }
    }
}
