//! `count(DISTINCT text)`, in memory that follows the number of values.
//!
//! DataFusion's accumulator begins with a table for hundreds of values, and does not declare it. There is
//! one for each group, so the sensors of each minute of a month took most of a gigabyte.
//!
//! Groups have much the same values as a rule, such as the names of all sensors. So [`GroupedTexts`] keeps each text once,
//! and a group has a bit for it.

use std::iter::repeat_n;
use std::sync::Arc;

use arrow::array::{
    Array, ArrayRef, AsArray, BooleanArray, Int64Array, StringBuilder, UInt64Array,
};
use arrow::compute::{cast, filter, take};
use arrow::datatypes::{DataType, Field, Schema};
use datafusion::common::utils::SingleRowListArrayBuilder;
use datafusion::common::{HashMap, HashSet, Result, ScalarValue};
use datafusion::logical_expr::function::AccumulatorArgs;
use datafusion::logical_expr::{Accumulator, EmitTo, GroupsAccumulator};
use datafusion::physical_plan::aggregates::group_values::{GroupValues, new_group_values};
use datafusion::physical_plan::aggregates::order::GroupOrdering;

use super::discrete::{kept, list};

/// What a value takes in a state: its view, and its number while that is made.
const STATE_BYTES_PER_VALUE: usize = 24;

/// Its state is the same as DataFusion's: a list of the values.
#[derive(Debug)]
pub(super) struct DistinctTexts {
    data_type: DataType,
    seen: HashSet<Box<str>>,
    text_bytes: usize,
}

impl DistinctTexts {
    pub(super) fn new(data_type: &DataType) -> DistinctTexts {
        DistinctTexts { data_type: data_type.clone(), seen: HashSet::default(), text_bytes: 0 }
    }

    fn add<'a>(&mut self, texts: impl Iterator<Item = Option<&'a str>>) {
        let mut last = None;
        for text in texts.flatten() {
            // Rows are stored by series, so most are like the one before.
            if last.replace(text) != Some(text) && !self.seen.contains(text) {
                self.text_bytes += text.len();
                self.seen.insert(text.into());
            }
        }
    }

    fn add_all(&mut self, texts: &dyn Array) {
        match texts.data_type() {
            DataType::Utf8View => self.add(texts.as_string_view().iter()),
            DataType::LargeUtf8 => self.add(texts.as_string::<i64>().iter()),
            _ => self.add(texts.as_string::<i32>().iter()),
        }
    }
}

impl Accumulator for DistinctTexts {
    fn update_batch(&mut self, values: &[ArrayRef]) -> Result<()> {
        self.add_all(&values[0]);
        Ok(())
    }

    fn merge_batch(&mut self, states: &[ArrayRef]) -> Result<()> {
        states[0].as_list::<i32>().iter().flatten().for_each(|texts| self.add_all(&texts));
        Ok(())
    }

    fn state(&mut self) -> Result<Vec<ScalarValue>> {
        // By way of plain strings, since a builder of views begins with a block of 8 KiB.
        let mut texts = StringBuilder::with_capacity(self.seen.len(), self.text_bytes);
        self.seen.iter().for_each(|text| texts.append_value(text));
        let texts = cast(&texts.finish(), &self.data_type)?;
        Ok(vec![SingleRowListArrayBuilder::new(texts).build_list_scalar()])
    }

    fn evaluate(&mut self) -> Result<ScalarValue> {
        Ok(ScalarValue::Int64(Some(self.seen.len() as i64)))
    }

    fn size(&self) -> usize {
        size_of_val(self) + self.seen.capacity() * (size_of::<Box<str>>() + 1) + self.text_bytes
    }
}

/// The same for many groups at once, and with the same state.
pub(super) struct GroupedTexts {
    /// Gives each text a number.
    texts: Box<dyn GroupValues>,
    /// For a group and each 64 numbers of which it has any, a bit for those that it has.
    words: HashMap<(usize, usize), u64>,
    counts: Vec<i64>,
    /// The sum of those.
    values: usize,
}

impl GroupedTexts {
    /// Texts that are not views would be copied into the state of each group.
    pub(super) fn suit(function: &str, call: &AccumulatorArgs) -> bool {
        matches!((function, call.is_distinct, call.expr_fields),
            ("count", true, [text]) if *text.data_type() == DataType::Utf8View)
    }

    pub(super) fn new() -> Result<GroupedTexts> {
        let schema = Schema::new(vec![Field::new("text", DataType::Utf8View, true)]);
        let texts = new_group_values(Arc::new(schema), &GroupOrdering::None)?;
        Ok(GroupedTexts { texts, words: HashMap::default(), counts: Vec::new(), values: 0 })
    }

    /// None of `texts` may be NULL. Each goes to one of `groups`.
    fn add(&mut self, texts: ArrayRef, groups: impl Iterator<Item = usize>) -> Result<()> {
        let mut numbers = Vec::with_capacity(texts.len());
        self.texts.intern(&[texts], &mut numbers)?;
        for (group, number) in groups.zip(numbers) {
            let (word, bit) =
                (self.words.entry((group, number / 64)).or_default(), 1 << (number % 64));
            let is_new = *word & bit == 0;
            *word |= bit;
            self.counts[group] += i64::from(is_new);
            self.values += usize::from(is_new);
        }
        Ok(())
    }

    fn into_states(mut self) -> Result<ArrayRef> {
        let mut words = Vec::from_iter(self.words);
        words.sort_unstable();
        let mut numbers = Vec::with_capacity(self.values);
        for ((_, place), mut word) in words {
            while word != 0 {
                numbers.push(64 * place as u64 + u64::from(word.trailing_zeros()));
                word &= word - 1;
            }
        }
        let texts = take(&self.texts.emit(EmitTo::All)?[0], &UInt64Array::from(numbers), None)?;
        Ok(list(self.counts.iter().map(|&it| it as usize), texts))
    }
}

impl GroupsAccumulator for GroupedTexts {
    fn update_batch(
        &mut self,
        values: &[ArrayRef],
        groups: &[usize],
        wanted: Option<&BooleanArray>,
        group_count: usize,
    ) -> Result<()> {
        self.counts.resize(group_count, 0);
        let rows = kept(&values[0], wanted).into_inner();
        self.add(filter(&values[0], &rows.clone().into())?, rows.set_indices().map(|it| groups[it]))
    }

    fn merge_batch(&mut self, states: &[ArrayRef], groups: &[usize], count: usize) -> Result<()> {
        self.counts.resize(count, 0);
        let lists = states[0].as_list::<i32>();
        let (first, end) = (lists.offsets()[0], lists.offsets()[lists.len()]);
        let lengths = groups.iter().zip(lists.offsets().lengths());
        let texts = lists.values().slice(first as usize, (end - first) as usize);
        self.add(texts, lengths.flat_map(|(&group, length)| repeat_n(group, length)))
    }

    fn convert_to_state(
        &self,
        values: &[ArrayRef],
        wanted: Option<&BooleanArray>,
    ) -> Result<Vec<ArrayRef>> {
        let rows = kept(&values[0], wanted).into_inner();
        Ok(vec![list(rows.iter().map(usize::from), filter(&values[0], &rows.clone().into())?)])
    }

    /// Any groups that stay are added afresh, so that the texts which only the others had are freed.
    fn state(&mut self, groups: EmitTo) -> Result<Vec<ArrayRef>> {
        let all = std::mem::replace(self, GroupedTexts::new()?).into_states()?;
        let EmitTo::First(taken) = groups else { return Ok(vec![all]) };
        let left = all.len() - taken;
        self.merge_batch(&[all.slice(taken, left)], &Vec::from_iter(0..left), left)?;
        Ok(vec![all.slice(0, taken)])
    }

    fn evaluate(&mut self, groups: EmitTo) -> Result<ArrayRef> {
        let counts = match groups {
            EmitTo::All => std::mem::replace(self, GroupedTexts::new()?).counts,
            EmitTo::First(taken) => {
                let counts = self.counts[..taken].to_vec();
                self.state(groups)?;
                counts
            }
        };
        Ok(Arc::new(Int64Array::from(counts)))
    }

    fn size(&self) -> usize {
        self.texts.size()
            + self.words.allocation_size()
            + self.counts.capacity() * size_of::<i64>()
            + self.values * STATE_BYTES_PER_VALUE
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use arrow::array::StringViewArray;
    use arrow::datatypes::Int64Type;

    use super::*;

    #[test]
    fn each_group_counts_its_own_texts_once_however_its_states_are_handed_on() {
        let text =
            |row: usize| (row % 7 != 3).then(|| format!("too long to be inlined {}", row % 331));
        let is_wanted = |row: usize| (row % 11 != 4).then_some(row % 5 != 1 && row % 6 != 2);
        let (rows, groups) = (0..1_500, Vec::from_iter((0..1_500).map(|row| row % 6)));
        let texts = [Arc::new(StringViewArray::from_iter(rows.clone().map(text))) as ArrayRef];
        let wanted = BooleanArray::from_iter(rows.clone().map(is_wanted));
        let expected = Vec::from_iter((0..6).map(|group| {
            let ours = rows.clone().filter(|&row| row % 6 == group && is_wanted(row) == Some(true));
            BTreeSet::from_iter(ours.filter_map(text)).len() as i64
        }));

        let [mut partial, mut whole] = [(); 2].map(|()| GroupedTexts::new().unwrap());
        partial.update_batch(&texts, &groups, Some(&wanted), 6).unwrap();
        whole.merge_batch(&partial.state(EmitTo::First(2)).unwrap(), &[0, 1], 2).unwrap();
        whole.merge_batch(&partial.state(EmitTo::All).unwrap(), &[2, 3, 4, 5], 6).unwrap();
        let again = partial.convert_to_state(&texts, Some(&wanted)).unwrap()[0].slice(100, 900);
        whole.merge_batch(&[again], &groups[100..1_000], 6).unwrap();
        let counts = [EmitTo::First(4), EmitTo::All].map(|it| whole.evaluate(it).unwrap());
        let counts = counts.iter().flat_map(|it| it.as_primitive::<Int64Type>().values().to_vec());
        assert_eq!(Vec::from_iter(counts), expected);
        assert!(partial.state(EmitTo::All).unwrap()[0].is_empty());
    }
}
