//! `percentile_disc` and `mode`, which DataFusion lacks. Each gives one of its group's own values, so
//! those can be of any type that has an order. Both come from a count of each different value.

use std::cmp::Ordering;
use std::sync::Arc;

use arrow::array::{
    Array, ArrayRef, AsArray, BooleanArray, ListArray, RecordBatch, UInt64Array, new_null_array,
};
use arrow::buffer::{NullBuffer, OffsetBuffer};
use arrow::datatypes::{DataType, Field, FieldRef, UInt64Type};
use arrow::row::{RowConverter, SortField};
use datafusion::common::{HashMap, Result, ScalarValue, plan_err};
use datafusion::logical_expr::function::{AccumulatorArgs, StateFieldsArgs};
use datafusion::logical_expr::utils::{AggregateOrderSensitivity, format_state_name};
use datafusion::logical_expr::{
    Accumulator, AggregateUDF, AggregateUDFImpl, ColumnarValue, EmitTo, GroupsAccumulator,
    Signature, Volatility,
};

use super::ordinal::{self, passing};
use super::quantile::tally_bytes;

pub(super) fn all() -> [Arc<AggregateUDF>; 2] {
    [("percentile_disc", &["quantile_disc", "quantile"][..]), ("mode", &[])].map(
        |(name, aliases)| {
            let aliases = aliases.iter().map(|it| it.to_string()).collect();
            let signature = Signature::user_defined(Volatility::Immutable);
            Arc::new(Discrete { name, aliases, signature }.into())
        },
    )
}

#[derive(Debug, PartialEq, Eq, Hash)]
struct Discrete {
    name: &'static str,
    aliases: Vec<String>,
    signature: Signature,
}

impl AggregateUDFImpl for Discrete {
    fn name(&self) -> &str {
        self.name
    }

    fn aliases(&self) -> &[String] {
        &self.aliases
    }

    fn signature(&self) -> &Signature {
        &self.signature
    }

    fn coerce_types(&self, types: &[DataType]) -> Result<Vec<DataType>> {
        // Intervals are in order of length, which their fields do not show.
        let is_ordered = |it: &DataType| !it.is_nested() && !matches!(it, DataType::Interval(_));
        match (self.name, types) {
            ("mode", [value]) if is_ordered(value) => Ok(vec![value.clone()]),
            ("mode", _) => plan_err!("mode takes a number, a time or a text"),
            (_, [value, fraction])
                if is_ordered(value) && (fraction.is_numeric() || fraction.is_null()) =>
            {
                Ok(vec![value.clone(), DataType::Float64])
            }
            _ => plan_err!("percentile_disc takes a number, a time or a text, and a fraction"),
        }
    }

    fn return_type(&self, types: &[DataType]) -> Result<DataType> {
        Ok(types[0].clone())
    }

    /// The different values, and how often each came.
    fn state_fields(&self, call: StateFieldsArgs) -> Result<Vec<FieldRef>> {
        let list = |part, item| {
            let name = format_state_name(call.name, part);
            Arc::new(Field::new_list(name, Field::new_list_field(item, true), true))
        };
        Ok(vec![list("values", call.return_type().clone()), list("counts", DataType::UInt64)])
    }

    fn accumulator(&self, call: AccumulatorArgs) -> Result<Box<dyn Accumulator>> {
        Ok(Box::new(Tallies::new(&call)?))
    }

    fn groups_accumulator_supported(&self, _: AccumulatorArgs) -> bool {
        true
    }

    fn create_groups_accumulator(
        &self,
        call: AccumulatorArgs,
    ) -> Result<Box<dyn GroupsAccumulator>> {
        Ok(Box::new(Tallies::new(&call)?))
    }

    fn order_sensitivity(&self) -> AggregateOrderSensitivity {
        AggregateOrderSensitivity::Insensitive
    }

    fn supports_within_group_clause(&self) -> bool {
        true
    }
}

/// A state is decoded, passed on and encoded again while its tallies are still in memory, and nobody else
/// declares those copies.
const COPIES: usize = 3;

/// Gives each different value an integer.
#[derive(Debug)]
enum Codes {
    Ordinals,
    /// The place of its bytes in a list. The first is NULL.
    Listed {
        converter: RowConverter,
        list: Vec<Arc<[u8]>>,
        places: HashMap<Arc<[u8]>, u64>,
    },
}

/// How often each value came in each group, by its code. Without groups, there is one.
#[derive(Debug)]
struct Tallies {
    /// `None` for the mode.
    fraction: Option<f64>,
    is_descending: bool,
    is_distinct: bool,
    data_type: DataType,
    codes: Codes,
    tallies: Vec<HashMap<u64, u64>>,
    /// Kept as it changes, because the size is asked for after every batch.
    bytes: usize,
}

impl Tallies {
    fn new(call: &AccumulatorArgs) -> Result<Tallies> {
        let no_rows = RecordBatch::new_empty(Arc::new(call.schema.clone()));
        let fraction = match call.exprs.get(1).map(|it| it.evaluate(&no_rows)).transpose()? {
            None => None,
            Some(ColumnarValue::Scalar(ScalarValue::Float64(Some(it @ 0.0..=1.0)))) => Some(it),
            _ => return plan_err!("the fraction of percentile_disc is a constant from 0 to 1"),
        };
        let data_type = call.return_type().clone();
        let codes = if ordinal::exists_for(&data_type) {
            Codes::Ordinals
        } else {
            let converter = RowConverter::new(vec![SortField::new(data_type.clone())])?;
            let null = converter.convert_columns(&[new_null_array(&data_type, 1)])?;
            let null: Arc<[u8]> = null.row(0).data().into();
            Codes::Listed { converter, list: vec![null.clone()], places: [(null, 0)].into() }
        };
        let is_descending = call.order_bys.first().is_some_and(|it| it.options.descending);
        let (is_distinct, tallies) = (call.is_distinct, Vec::new());
        Ok(Tallies { fraction, is_descending, is_distinct, data_type, codes, tallies, bytes: 0 })
    }

    fn encode(&mut self, values: &ArrayRef) -> Result<Vec<u64>> {
        let Codes::Listed { converter, list, places } = &mut self.codes else {
            return ordinal::of(values);
        };
        let rows = converter.convert_columns(std::slice::from_ref(values))?;
        let code = |bytes: &[u8]| {
            places.get(bytes).copied().unwrap_or_else(|| {
                let (bytes, place) = (Arc::<[u8]>::from(bytes), list.len() as u64);
                self.bytes += bytes.len() + 6 * size_of::<Arc<[u8]>>();
                list.push(Arc::clone(&bytes));
                places.insert(bytes, place);
                place
            })
        };
        Ok(rows.iter().map(|row| row.data()).map(code).collect())
    }

    fn decode(&self, codes: &[Option<u64>]) -> Result<ArrayRef> {
        let Codes::Listed { converter, list, .. } = &self.codes else {
            return ordinal::values(codes, &self.data_type);
        };
        let parser = converter.parser();
        let rows = codes.iter().map(|code| parser.parse(&list[code.unwrap_or(0) as usize]));
        Ok(converter.convert_rows(rows)?.swap_remove(0))
    }

    fn compare(&self, a: u64, b: u64) -> Ordering {
        let (a, b) = if self.is_descending { (b, a) } else { (a, b) };
        match &self.codes {
            Codes::Ordinals => a.cmp(&b),
            Codes::Listed { list, .. } => list[a as usize].cmp(&list[b as usize]),
        }
    }

    fn count(&mut self, group: usize, code: u64, times: u64) {
        let tally = &mut self.tallies[group];
        match tally.get_mut(&code) {
            Some(count) => *count += times,
            None => {
                self.bytes -= tally_bytes(tally);
                tally.insert(code, times);
                self.bytes += tally_bytes(tally);
            }
        }
    }

    /// Of several values that are equally common, the mode is the first in order, as in Postgres.
    fn choose(&self, tally: &HashMap<u64, u64>) -> Option<u64> {
        let counts = tally.iter().map(|(&code, &n)| (code, if self.is_distinct { 1 } else { n }));
        let Some(fraction) = self.fraction else {
            let commonest = counts.min_by(|a, b| b.1.cmp(&a.1).then(self.compare(a.0, b.0)));
            return commonest.map(|(code, _)| code);
        };
        let mut counts: Vec<_> = counts.collect();
        counts.sort_unstable_by(|a, b| self.compare(a.0, b.0));
        let share = fraction * counts.iter().map(|(_, count)| count).sum::<u64>() as f64;
        // In doubles 0.07 of 100 is a hair over 7, which must not round up to 8.
        let mut wanted = (share * (1.0 - 2.0 * f64::EPSILON)).ceil() as u64;
        let reaches = |(_, count): &(u64, u64)| {
            wanted = wanted.saturating_sub(*count);
            wanted == 0
        };
        counts.into_iter().find(reaches).map(|(code, _)| code)
    }

    fn take(&mut self, groups: EmitTo) -> Vec<HashMap<u64, u64>> {
        let taken = groups.take_needed(&mut self.tallies);
        self.bytes -= taken.iter().map(tally_bytes).sum::<usize>();
        taken
    }
}

pub(super) fn list(lengths: impl Iterator<Item = usize>, items: ArrayRef) -> ArrayRef {
    let field = Arc::new(Field::new_list_field(items.data_type().clone(), true));
    Arc::new(ListArray::new(field, OffsetBuffer::from_lengths(lengths), items, None))
}

/// The rows that pass `filter` and have a value.
pub(super) fn kept(values: &ArrayRef, filter: Option<&BooleanArray>) -> NullBuffer {
    NullBuffer::union(passing(filter).as_ref(), values.logical_nulls().as_ref())
        .unwrap_or_else(|| NullBuffer::new_valid(values.len()))
}

impl GroupsAccumulator for Tallies {
    fn update_batch(
        &mut self,
        values: &[ArrayRef],
        groups: &[usize],
        filter: Option<&BooleanArray>,
        group_count: usize,
    ) -> Result<()> {
        self.tallies.resize_with(group_count, HashMap::new);
        let codes = self.encode(&values[0])?;
        let kept = kept(&values[0], filter);
        kept.valid_indices().for_each(|row| self.count(groups[row], codes[row], 1));
        Ok(())
    }

    fn merge_batch(
        &mut self,
        states: &[ArrayRef],
        groups: &[usize],
        group_count: usize,
    ) -> Result<()> {
        self.tallies.resize_with(group_count, HashMap::new);
        let [values, counts] = [0, 1].map(|column| {
            let lists = states[column].as_list::<i32>();
            let (first, end) = (lists.offsets()[0], lists.offsets()[lists.len()]);
            lists.values().slice(first as usize, (end - first) as usize)
        });
        let lengths = states[0].as_list::<i32>().offsets().lengths();
        let groups = groups.iter().zip(lengths).flat_map(|(&it, n)| std::iter::repeat_n(it, n));
        let (codes, counts) = (self.encode(&values)?, counts.as_primitive::<UInt64Type>().values());
        for ((group, code), &count) in groups.zip(codes).zip(counts) {
            self.count(group, code, count);
        }
        Ok(())
    }

    fn convert_to_state(
        &self,
        values: &[ArrayRef],
        filter: Option<&BooleanArray>,
    ) -> Result<Vec<ArrayRef>> {
        let kept = kept(&values[0], filter).into_inner();
        let values = arrow::compute::filter(&values[0], &kept.clone().into())?;
        let ones = Arc::new(UInt64Array::from_value(1, values.len()));
        Ok([values, ones].map(|items| list(kept.iter().map(usize::from), items)).into())
    }

    fn state(&mut self, groups: EmitTo) -> Result<Vec<ArrayRef>> {
        let tallies = self.take(groups);
        let lengths: Vec<_> = tallies.iter().map(HashMap::len).collect();
        let entries = lengths.iter().sum();
        let (mut codes, mut counts) = (Vec::with_capacity(entries), Vec::with_capacity(entries));
        for (code, count) in tallies.into_iter().flatten() {
            codes.push(Some(code));
            counts.push(count);
        }
        let columns = [self.decode(&codes)?, Arc::new(UInt64Array::from(counts))];
        Ok(columns.map(|items| list(lengths.iter().copied(), items)).into())
    }

    fn evaluate(&mut self, groups: EmitTo) -> Result<ArrayRef> {
        let tallies = self.take(groups);
        self.decode(&Vec::from_iter(tallies.iter().map(|tally| self.choose(tally))))
    }

    fn size(&self) -> usize {
        self.tallies.capacity() * size_of::<HashMap<u64, u64>>() + COPIES * self.bytes
    }
}

impl Accumulator for Tallies {
    fn update_batch(&mut self, values: &[ArrayRef]) -> Result<()> {
        GroupsAccumulator::update_batch(self, values, &vec![0; values[0].len()], None, 1)
    }

    fn retract_batch(&mut self, values: &[ArrayRef]) -> Result<()> {
        let codes = self.encode(&values[0])?;
        for row in kept(&values[0], None).valid_indices() {
            let count = self.tallies[0].entry(codes[row]);
            count.and_replace_entry_with(|_, count| (count > 1).then(|| count - 1));
        }
        Ok(())
    }

    fn supports_retract_batch(&self) -> bool {
        true
    }

    fn merge_batch(&mut self, states: &[ArrayRef]) -> Result<()> {
        GroupsAccumulator::merge_batch(self, states, &vec![0; states[0].len()], 1)
    }

    fn state(&mut self) -> Result<Vec<ScalarValue>> {
        self.tallies.resize_with(1, HashMap::new);
        let states = GroupsAccumulator::state(self, EmitTo::All)?;
        states.iter().map(|state| ScalarValue::try_from_array(state, 0)).collect()
    }

    fn evaluate(&mut self) -> Result<ScalarValue> {
        let chosen = self.tallies.first().and_then(|tally| self.choose(tally));
        ScalarValue::try_from_array(&self.decode(&[chosen])?, 0)
    }

    fn size(&self) -> usize {
        GroupsAccumulator::size(self)
    }
}
