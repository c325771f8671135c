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

use super::fold::Accumulators;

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

/// How often each value came, by its bits.
#[derive(Debug, Default)]
struct Tally(HashMap<u64, u64>);

impl Tally {
    fn add(&mut self, value: f64, count: u64) {
        *self.0.entry(value.to_bits()).or_default() += count;
    }

    /// Adds one row of what [`states`] made.
    fn merge(&mut self, states: &[ArrayRef], row: usize) {
        let [values, counts] = [0, 1].map(|column| states[column].as_list::<i32>());
        let within = values.offsets()[row] as usize..values.offsets()[row + 1] as usize;
        let values = &values.values().as_primitive::<Float64Type>().values()[within];
        let first = counts.offsets()[row] as usize;
        let counts = &counts.values().as_primitive::<UInt64Type>().values()[first..];
        values.iter().zip(counts).for_each(|(&value, &count)| self.add(value, count));
    }

    fn bytes(&self) -> usize {
        tally_bytes(&self.0)
    }

    fn quantile(&self, quantile: Quantile) -> Option<f64> {
        let mut sorted: Vec<_> =
            self.0.iter().map(|(&bits, &n)| (f64::from_bits(bits), n)).collect();
        sorted.sort_unstable_by(|a, b| a.0.total_cmp(&b.0));
        quantile.among(sorted.iter().map(|(_, count)| count).sum(), &|rank| {
            let mut seen = 0;
            let reaches = |(_, count): &&(f64, u64)| {
                seen += count;
                seen > rank
            };
            sorted.iter().find(reaches).map(|(value, _)| *value)
        })
    }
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
    Ok((0..rows).map(move |row| value(row).map(|it| if it.is_nan() { f64::NAN } else { it })))
}

#[derive(Debug)]
struct Ungrouped {
    quantile: Quantile,
    result: DataType,
    tally: Tally,
}

impl Accumulator for Ungrouped {
    fn update_batch(&mut self, values: &[ArrayRef]) -> Result<()> {
        kept(values, None)?.flatten().for_each(|value| self.tally.add(value, 1));
        Ok(())
    }

    fn merge_batch(&mut self, states: &[ArrayRef]) -> Result<()> {
        (0..states[0].len()).for_each(|row| self.tally.merge(states, row));
        Ok(())
    }

    fn state(&mut self) -> Result<Vec<ScalarValue>> {
        let states = states(std::iter::once(std::mem::take(&mut self.tally.0)));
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
        Ok(states(self.take(groups).map(|tally| tally.0)))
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

    use crate::session;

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
