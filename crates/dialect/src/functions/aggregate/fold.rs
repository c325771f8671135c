//! An aggregate as a small state that can take in a row, or another state.
//!
//! That is all that [`Fold`] asks for. The accumulators for a whole table, for groups and for a
//! [moving frame](super::sliding) are each written once on top of it, so an aggregate cannot be
//! right in one of those places and wrong in another.

use std::fmt::Debug;
use std::sync::Arc;

use arrow::array::{
    Array, ArrayRef, AsArray, BooleanArray, PrimitiveBuilder, UInt64Array, new_empty_array,
};
use arrow::buffer::NullBuffer;
use arrow::datatypes::{
    ArrowPrimitiveType, DataType, Field, FieldRef, Float64Type, Int64Type, UInt64Type,
};
use datafusion::common::{Result, ScalarValue};
use datafusion::logical_expr::utils::format_state_name;
use datafusion::logical_expr::{Accumulator, EmitTo, GroupsAccumulator};

use super::frames::{Folded, FrameAggregate};
use super::nans::with_one_nan;
use super::sliding::Sliding;

/// The state of an aggregate. The default is that of no rows. Apart from rounding, the order in
/// which rows are added and states are merged must not matter.
pub(super) trait Fold: Copy + Default + Debug + Send + Sync + 'static {
    /// The arguments of a row in which none is NULL. Other rows are passed over.
    type Row: Copy + Debug + Send + Sync;
    /// An array of `u64`, in which form the state passes between partitions and tasks.
    type Words: Default + AsRef<[u64]> + AsMut<[u64]>;

    /// Returns a function from the index of a row to its arguments.
    fn reader(arguments: &[ArrayRef]) -> Result<impl Fn(usize) -> Self::Row>;
    fn add(&mut self, row: Self::Row);
    fn merge(&mut self, other: &Self);
    fn to_words(&self) -> Self::Words;
    fn from_words(words: Self::Words) -> Self;
}

/// Turns a state into an answer of the given type.
type Finish<F> = dyn Fn(&F, &DataType) -> Result<ScalarValue> + Send + Sync;

/// How one call of an aggregate makes its answer from a state.
pub(super) struct Answer<F> {
    finish: Arc<Finish<F>>,
    data_type: DataType,
}

impl<F> Answer<F> {
    pub(super) fn of(&self, state: &F) -> Result<ScalarValue> {
        (self.finish)(state, &self.data_type).map(with_one_nan)
    }

    pub(super) fn of_all(&self, states: &[F]) -> Result<ArrayRef> {
        if states.is_empty() {
            return Ok(new_empty_array(&self.data_type));
        }
        // The answers go straight into the array, since a `ScalarValue` is larger than a state.
        let mut failure = None;
        let answers = states
            .iter()
            .map_while(|state| self.of(state).map_err(|error| failure = Some(error)).ok());
        let answers = match self.data_type {
            DataType::Float64 => Ok(numbers::<Float64Type>(answers, states.len(), |it| match it {
                ScalarValue::Float64(number) => *number,
                _ => unreachable!("it is of the type of the answer"),
            })),
            DataType::Int64 => Ok(numbers::<Int64Type>(answers, states.len(), |it| match it {
                ScalarValue::Int64(number) => *number,
                _ => unreachable!("it is of the type of the answer"),
            })),
            _ => ScalarValue::iter_to_array(answers),
        };
        failure.map_or(answers, Err)
    }
}

/// Several times as fast as DataFusion's way of making an array of any type.
fn numbers<T: ArrowPrimitiveType>(
    answers: impl Iterator<Item = ScalarValue>,
    count: usize,
    number: impl Fn(&ScalarValue) -> Option<T::Native>,
) -> ArrayRef {
    let mut numbers = PrimitiveBuilder::<T>::with_capacity(count);
    answers.for_each(|answer| numbers.append_option(number(&answer)));
    Arc::new(numbers.finish())
}

impl<F> Debug for Answer<F> {
    fn fmt(&self, f: &mut std::fmt::Formatter) -> std::fmt::Result {
        self.data_type.fmt(f)
    }
}

/// One aggregate function, for one type of argument.
pub(super) trait Accumulators {
    fn state_fields(&self, name: &str) -> Vec<FieldRef>;
    fn ungrouped(&self, result: &DataType) -> Box<dyn Accumulator>;
    fn grouped(&self, result: &DataType) -> Box<dyn GroupsAccumulator>;
    fn sliding(&self, result: &DataType) -> Box<dyn Accumulator>;

    fn over_frames(&self, _result: &DataType) -> Option<Box<dyn FrameAggregate>> {
        None
    }
}

/// The aggregate that keeps an `F`, and answers with `finish`.
pub(super) fn folding<F: Fold>(
    finish: impl Fn(&F, &DataType) -> Result<ScalarValue> + Send + Sync + 'static,
) -> Box<dyn Accumulators> {
    Box::new(Folding(Arc::new(finish)))
}

struct Folding<F>(Arc<Finish<F>>);

impl<F> Folding<F> {
    fn answer(&self, result: &DataType) -> Answer<F> {
        Answer { finish: Arc::clone(&self.0), data_type: result.clone() }
    }
}

impl<F: Fold> Accumulators for Folding<F> {
    fn state_fields(&self, name: &str) -> Vec<FieldRef> {
        let name = |word| format_state_name(name, &format!("word {word}"));
        let field = |word| Arc::new(Field::new(name(word), DataType::UInt64, true));
        (0..word_count::<F>()).map(field).collect()
    }

    fn ungrouped(&self, result: &DataType) -> Box<dyn Accumulator> {
        Box::new(Ungrouped { state: F::default(), answer: self.answer(result) })
    }

    fn grouped(&self, result: &DataType) -> Box<dyn GroupsAccumulator> {
        Box::new(Grouped { states: Vec::new(), answer: self.answer(result) })
    }

    fn sliding(&self, result: &DataType) -> Box<dyn Accumulator> {
        Box::new(Sliding::new(self.answer(result)))
    }

    fn over_frames(&self, result: &DataType) -> Option<Box<dyn FrameAggregate>> {
        Some(Box::new(Folded::new(self.answer(result))))
    }
}

/// Visits each row that has no NULL argument and that `filter` keeps, with its index.
#[inline]
pub(super) fn for_each_row<F: Fold>(
    arguments: &[ArrayRef],
    filter: Option<&BooleanArray>,
    mut visit: impl FnMut(usize, F::Row),
) -> Result<()> {
    let mut kept = filter
        .and_then(|it| NullBuffer::union(Some(&NullBuffer::new(it.values().clone())), it.nulls()));
    for argument in arguments.iter().filter(|it| it.null_count() > 0) {
        kept = NullBuffer::union(kept.as_ref(), argument.nulls());
    }
    let read = F::reader(arguments)?;
    match kept {
        Some(kept) => kept.valid_indices().for_each(|index| visit(index, read(index))),
        None => (0..arguments[0].len()).for_each(|index| visit(index, read(index))),
    }
    Ok(())
}

fn word_count<F: Fold>() -> usize {
    F::Words::default().as_ref().len()
}

fn to_columns<F: Fold>(states: &[F]) -> Vec<ArrayRef> {
    let column = |word: usize| -> ArrayRef {
        let words = states.iter().map(|state| state.to_words().as_ref()[word]);
        Arc::new(UInt64Array::from_iter_values(words))
    };
    (0..word_count::<F>()).map(column).collect()
}

fn from_columns<F: Fold>(columns: &[ArrayRef]) -> impl Iterator<Item = F> {
    let rows = columns[0].len();
    let columns: Vec<&[u64]> =
        columns.iter().map(|it| &it.as_primitive::<UInt64Type>().values()[..]).collect();
    (0..rows).map(move |row| {
        let mut words = F::Words::default();
        words.as_mut().iter_mut().zip(&columns).for_each(|(word, column)| *word = column[row]);
        F::from_words(words)
    })
}

#[derive(Debug)]
struct Ungrouped<F: Fold> {
    state: F,
    answer: Answer<F>,
}

impl<F: Fold> Accumulator for Ungrouped<F> {
    fn update_batch(&mut self, arguments: &[ArrayRef]) -> Result<()> {
        // A local copy can stay in registers.
        let mut state = self.state;
        for_each_row::<F>(arguments, None, |_, row| state.add(row))?;
        self.state = state;
        Ok(())
    }

    fn merge_batch(&mut self, states: &[ArrayRef]) -> Result<()> {
        from_columns(states).for_each(|other| self.state.merge(&other));
        Ok(())
    }

    fn state(&mut self) -> Result<Vec<ScalarValue>> {
        Ok(self.state.to_words().as_ref().iter().map(|&word| word.into()).collect())
    }

    fn evaluate(&mut self) -> Result<ScalarValue> {
        self.answer.of(&self.state)
    }

    fn size(&self) -> usize {
        size_of::<Self>()
    }
}

struct Grouped<F: Fold> {
    states: Vec<F>,
    answer: Answer<F>,
}

impl<F: Fold> GroupsAccumulator for Grouped<F> {
    fn update_batch(
        &mut self,
        arguments: &[ArrayRef],
        groups: &[usize],
        filter: Option<&BooleanArray>,
        group_count: usize,
    ) -> Result<()> {
        self.states.resize(group_count, F::default());
        let (states, Some(mut group)) = (&mut self.states[..], groups.first().copied()) else {
            return Ok(());
        };
        // Stored rows come in runs of one group, throughout which its state can stay in registers.
        let mut state = states[group];
        for_each_row::<F>(arguments, filter, |index, row| {
            if groups[index] != group {
                states[group] = state;
                group = groups[index];
                state = states[group];
            }
            state.add(row);
        })?;
        states[group] = state;
        Ok(())
    }

    fn merge_batch(
        &mut self,
        states: &[ArrayRef],
        groups: &[usize],
        group_count: usize,
    ) -> Result<()> {
        self.states.resize(group_count, F::default());
        from_columns(states).zip(groups).for_each(|(it, &group)| self.states[group].merge(&it));
        Ok(())
    }

    fn convert_to_state(
        &self,
        arguments: &[ArrayRef],
        filter: Option<&BooleanArray>,
    ) -> Result<Vec<ArrayRef>> {
        let mut states = vec![F::default(); arguments[0].len()];
        for_each_row::<F>(arguments, filter, |index, row| states[index].add(row))?;
        Ok(to_columns(&states))
    }

    fn state(&mut self, groups: EmitTo) -> Result<Vec<ArrayRef>> {
        Ok(to_columns(&groups.take_needed(&mut self.states)))
    }

    fn evaluate(&mut self, groups: EmitTo) -> Result<ArrayRef> {
        self.answer.of_all(&groups.take_needed(&mut self.states))
    }

    fn size(&self) -> usize {
        self.states.capacity() * size_of::<F>()
    }
}
