//! An aggregate as a small state that can take in a row, or another state.
//!
//! That is all that [`Fold`] asks for. The accumulators for a whole table, for groups and for a
//! [moving frame](super::sliding) are each written once on top of it, so an aggregate cannot be
//! right in one of those places and wrong in another.

use std::borrow::Cow;
use std::fmt::Debug;
use std::ops::Range;
use std::sync::Arc;

use apiary_exec::scan::{Runs, one_nan};
use arrow::array::{
    Array, ArrayRef, AsArray, BooleanArray, BooleanBufferBuilder, PrimitiveArray, UInt64Array,
    new_empty_array,
};
use arrow::buffer::NullBuffer;
use arrow::datatypes::{ArrowPrimitiveType, DataType, Field, FieldRef, Float64Type, UInt64Type};
use arrow::util::bit_iterator::BitSliceIterator;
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
    /// Adds those of `rows` that count. A state may have a quicker way with many rows than with each.
    fn add_run(&mut self, read: impl Fn(usize) -> Self::Row, rows: Run) {
        rows.for_each_slice(|rows| rows.for_each(|row| self.add(read(row))));
    }
    fn merge(&mut self, other: &Self);
    fn to_words(&self) -> Self::Words;
    fn from_words(words: Self::Words) -> Self;
}

/// Neighbouring rows of one group.
pub(super) struct Run<'a> {
    pub(super) arguments: &'a [ArrayRef],
    rows: Range<usize>,
    /// Of all rows of the arguments, those that count.
    kept: Option<&'a NullBuffer>,
}

impl Run<'_> {
    /// Visits each stretch of its rows that count.
    #[inline]
    pub(super) fn for_each_slice(&self, mut visit: impl FnMut(Range<usize>)) {
        let Some(kept) = self.kept else { return visit(self.rows.clone()) };
        let (first, count) = (self.rows.start, self.rows.len());
        let slices = BitSliceIterator::new(kept.validity(), kept.offset() + first, count);
        slices.for_each(|(start, end)| visit(first + start..first + end));
    }

    /// The values that count of the argument with this index, which is a `DOUBLE`.
    pub(super) fn doubles(&self, argument: usize) -> Cow<'_, [f64]> {
        let all = self.arguments[argument].as_primitive::<Float64Type>().values();
        let mut values = Cow::Borrowed(&[][..]);
        self.for_each_slice(|rows| match &mut values {
            Cow::Borrowed([]) => values = Cow::Borrowed(&all[rows]),
            Cow::Borrowed(first) => {
                let mut both = Vec::with_capacity(self.rows.len());
                both.extend_from_slice(first);
                both.extend_from_slice(&all[rows]);
                values = Cow::Owned(both);
            }
            Cow::Owned(earlier) => earlier.extend_from_slice(&all[rows]),
        });
        values
    }
}

/// Shorter runs than this, on average, are added a row at a time.
const LEAST_RUN_ROWS: usize = 24;

/// Turns a state into an answer of the given type.
type Finish<F> = dyn Fn(&F, &DataType) -> Result<ScalarValue> + Send + Sync;

/// Does the same for many states, with no call and no `ScalarValue` for each. A window has a state for every row.
type FinishAll<F> = dyn Fn(&[F]) -> Result<ArrayRef> + Send + Sync;

/// How one call of an aggregate makes its answer from a state.
pub(super) struct Answer<F> {
    finish: Arc<Finish<F>>,
    finish_all: Option<Arc<FinishAll<F>>>,
    data_type: DataType,
}

impl<F> Answer<F> {
    pub(super) fn of(&self, state: &F) -> Result<ScalarValue> {
        (self.finish)(state, &self.data_type).map(with_one_nan)
    }

    pub(super) fn of_all(&self, states: &[F]) -> Result<ArrayRef> {
        if let Some(finish_all) = &self.finish_all {
            return finish_all(states).map(one_nan);
        }
        if states.is_empty() {
            return Ok(new_empty_array(&self.data_type));
        }
        // The answers go straight into the array, since a `ScalarValue` is larger than a state.
        let mut failure = None;
        let answers = states
            .iter()
            .map_while(|state| self.of(state).map_err(|error| failure = Some(error)).ok());
        let answers = ScalarValue::iter_to_array(answers);
        failure.map_or(answers, Err)
    }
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

    /// A state for each of `runs`, which [`Accumulators::grouped`] can merge.
    fn states_of(&self, _runs: Vec<Run>) -> Result<Option<Vec<ArrayRef>>> {
        Ok(None)
    }
}

/// The aggregate that keeps an `F`, and answers with `finish`.
pub(super) fn folding<F: Fold>(
    finish: impl Fn(&F, &DataType) -> Result<ScalarValue> + Send + Sync + 'static,
) -> Box<dyn Accumulators> {
    Box::new(Folding(Arc::new(finish), None))
}

/// The aggregate that keeps an `F`, and whose `answer` is a `DOUBLE`.
pub(super) fn folding_to_double<F: Fold>(
    answer: impl Fn(&F) -> Option<f64> + Copy + Send + Sync + 'static,
) -> Box<dyn Accumulators> {
    folding_to::<F, Float64Type>(move |state| Ok(answer(state)))
}

/// The aggregate that keeps an `F`, and whose `answer` is a number of type `T`.
pub(super) fn folding_to<F: Fold, T: ArrowPrimitiveType>(
    answer: impl Fn(&F) -> Result<Option<T::Native>> + Copy + Send + Sync + 'static,
) -> Box<dyn Accumulators> {
    let finish =
        move |it: &F, result: &DataType| ScalarValue::new_primitive::<T>(answer(it)?, result);
    let finish_all = move |states: &[F]| {
        let mut numbers = vec![T::Native::default(); states.len()];
        let mut is_valid = BooleanBufferBuilder::new(states.len());
        is_valid.append_n(states.len(), true);
        for (row, (number, state)) in numbers.iter_mut().zip(states).enumerate() {
            match answer(state)? {
                Some(answer) => *number = answer,
                None => is_valid.set_bit(row, false),
            }
        }
        let nulls = Some(NullBuffer::new(is_valid.finish())).filter(|it| it.null_count() > 0);
        Ok(Arc::new(PrimitiveArray::<T>::new(numbers.into(), nulls)) as ArrayRef)
    };
    Box::new(Folding(Arc::new(finish), Some(Arc::new(finish_all))))
}

struct Folding<F>(Arc<Finish<F>>, Option<Arc<FinishAll<F>>>);

impl<F> Folding<F> {
    fn answer(&self, result: &DataType) -> Answer<F> {
        let (finish, finish_all) = (Arc::clone(&self.0), self.1.clone());
        Answer { finish, finish_all, data_type: result.clone() }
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

    fn states_of(&self, runs: Vec<Run>) -> Result<Option<Vec<ArrayRef>>> {
        let mut states = vec![F::default(); runs.len()];
        for (state, run) in states.iter_mut().zip(runs) {
            state.add_run(F::reader(run.arguments)?, run);
        }
        Ok(Some(to_columns(&states)))
    }
}

/// The rows that have no NULL argument and that `filter` keeps. `None` if that is all.
pub(super) fn kept_rows(
    arguments: &[ArrayRef],
    filter: Option<&BooleanArray>,
) -> Option<NullBuffer> {
    let passed = filter
        .and_then(|it| NullBuffer::union(Some(&NullBuffer::new(it.values().clone())), it.nulls()));
    let with_nulls = arguments.iter().filter(|it| it.null_count() > 0);
    with_nulls.fold(passed, |kept, it| NullBuffer::union(kept.as_ref(), it.nulls()))
}

/// Each run of rows of one group, and that group. `None` if the runs are short.
pub(super) fn long_runs<'a>(
    arguments: &'a [ArrayRef],
    groups: &[usize],
    kept: Option<&'a NullBuffer>,
) -> Option<Vec<(Run<'a>, usize)>> {
    let runs = if_long(arguments, &Runs::of_groups(groups)?, kept)?;
    let with_group = |run: Run<'a>| {
        let group = groups[run.rows.start];
        (run, group)
    };
    Some(runs.into_iter().map(with_group).collect())
}

/// Each of `runs` of the rows of `arguments`. `None` if they are short.
pub(super) fn if_long<'a>(
    arguments: &'a [ArrayRef],
    runs: &Runs,
    kept: Option<&'a NullBuffer>,
) -> Option<Vec<Run<'a>>> {
    let are_long = runs.len() * LEAST_RUN_ROWS <= runs.rows();
    are_long.then(|| runs.ranges().map(|rows| Run { arguments, rows, kept }).collect())
}

/// Visits each row that has no NULL argument and that `filter` keeps, with its index.
#[inline]
pub(super) fn for_each_row<F: Fold>(
    arguments: &[ArrayRef],
    filter: Option<&BooleanArray>,
    mut visit: impl FnMut(usize, F::Row),
) -> Result<()> {
    let read = F::reader(arguments)?;
    match kept_rows(arguments, filter) {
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
        let (kept, rows) = (kept_rows(arguments, None), 0..arguments[0].len());
        state.add_run(F::reader(arguments)?, Run { arguments, rows, kept: kept.as_ref() });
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
        let kept = kept_rows(arguments, filter);
        let Some(runs) = long_runs(arguments, groups, kept.as_ref()) else {
            let states = &mut self.states[..];
            return for_each_row::<F>(arguments, filter, |at, row| states[groups[at]].add(row));
        };
        let read = F::reader(arguments)?;
        for (run, group) in runs {
            // A local copy can stay in registers.
            let mut state = self.states[group];
            state.add_run(&read, run);
            self.states[group] = state;
        }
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
