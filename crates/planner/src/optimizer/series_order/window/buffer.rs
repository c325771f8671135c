//! The rows that one partition of the operator holds, and when it answers them.

use std::collections::VecDeque;
use std::ops::Range;
use std::sync::Arc;

use apiary_exec::scan::{Calculator, Gather, Runs, Vector, Vectors, series_batch_rows};
use arrow::array::RecordBatch;
use arrow::buffer::ScalarBuffer;
use arrow::datatypes::{Schema, SchemaRef};
use datafusion::common::{Result, internal_err};
use datafusion::execution::TaskContext;
use datafusion::execution::memory_pool::{MemoryConsumer, MemoryReservation};
use datafusion::physical_plan::aggregates::group_values::{GroupValues, new_group_values};
use datafusion::physical_plan::aggregates::order::GroupOrdering;

use super::functions::{Evaluator, Needed};
use super::rows::{Keys, Partition, Rows, Series};
use super::{Evaluation, Input, Step, Window};
use crate::optimizer::fusion::calculator;

/// Kept rows are copied whenever their series is answered. New rows wait until there is one for so
/// many kept ones, or a long frame would cost its length for every batch.
const KEPT_ROWS_PER_NEW_ROW: usize = 6;

/// While they are no more than this, and so take little memory, they wait until they are twice as many as the kept ones.
const FEW_NEW_ROWS: usize = 256 * 1024;

/// A batch that is charged to the query while it is held.
pub(super) struct Held {
    batch: Vectors,
    _memory: MemoryReservation,
}

impl Held {
    /// `None` if there are no `rows`.
    pub(super) fn run(self: &Arc<Self>, rows: Range<usize>) -> Option<Run> {
        (!rows.is_empty()).then(|| Run { held: Arc::clone(self), rows })
    }
}

/// Some rows of one series.
pub(super) struct Run {
    held: Arc<Held>,
    pub(super) rows: Range<usize>,
}

impl Run {
    /// Some of its `rows`, counted from its first.
    pub(super) fn part(&self, rows: Range<usize>) -> Option<Run> {
        self.held.run(self.rows.start + rows.start..self.rows.start + rows.end)
    }

    pub(super) fn push_to<'a>(&'a self, rows: &mut Gather<'a>) {
        rows.push(&self.held.batch, self.rows.clone());
    }
}

/// Some of a window's output.
pub(super) struct Answers {
    pub(super) batch: Vectors,
    /// The number of the series of each partition in it, and its rows.
    pub(super) series: Vec<(usize, Range<usize>)>,
}

/// The runs of a batch, each with the number of its series, and the batch's instants if it is in series order.
type Numbered = (Vec<(usize, Run)>, ScalarBuffer<i64>);

#[derive(Default)]
struct State {
    /// Rows that later frames may reach. They have only the columns that the functions read.
    answered: Option<Run>,
    /// Rows whose frames were not yet complete when the series was last answered.
    unanswered: Option<Run>,
    new: Vec<Run>,
}

impl State {
    fn kept_rows(&self) -> usize {
        self.answered.iter().chain(&self.unanswered).map(|kept| kept.rows.len()).sum()
    }
}

pub(super) struct Buffer {
    window: Arc<Window>,
    series_keys: Calculator,
    keys: Keys,
    batch_rows: usize,
    /// Gives each series its number. `None` if there is only one.
    numbers: Option<Box<dyn GroupValues>>,
    states: Vec<State>,
    /// The latest instant of each series so far, if the input is in series order.
    reached: Vec<i64>,
    /// The series that have new rows, how many those are, and how many rows those series have kept.
    waiting: VecDeque<usize>,
    new_rows: usize,
    kept_rows: usize,
    has_ended: bool,
    evaluators: Vec<Evaluator>,
    memory: MemoryReservation,
}

impl Buffer {
    pub(super) fn new(
        window: &Arc<Window>,
        input_schema: SchemaRef,
        partition: usize,
        context: &TaskContext,
    ) -> Result<Buffer> {
        let keys = window.series.iter().map(|key| key.return_field(&input_schema));
        let keys = keys.map(|key| Ok(Arc::unwrap_or_clone(key?).with_nullable(true)));
        let keys = Arc::new(Schema::new(keys.collect::<Result<Vec<_>>>()?));
        let numbers =
            (!window.series.is_empty()).then(|| new_group_values(keys, &GroupOrdering::None));
        let evaluators = window.calls.iter().map(|call| Evaluator::new(call, &window.operands));
        Ok(Buffer {
            window: Arc::clone(window),
            series_keys: calculator(&window.series, &input_schema)?,
            keys: Keys::new(window)?,
            batch_rows: series_batch_rows(context),
            numbers: numbers.transpose()?,
            states: Vec::new(),
            reached: Vec::new(),
            waiting: VecDeque::new(),
            new_rows: 0,
            kept_rows: 0,
            has_ended: false,
            evaluators: evaluators.collect::<Result<_>>()?,
            memory: MemoryConsumer::new(format!("Window[{partition}]"))
                .register(context.memory_pool()),
        })
    }

    /// Cuts the next `batch` of the input into runs, which are then to be [added](Self::add).
    pub(super) fn runs_of(&mut self, batch: Vectors) -> Result<Numbered> {
        let (mut runs, mut numbers) = (Runs::one(batch.rows), vec![0]);
        if let Some(known) = &mut self.numbers {
            let keys = self.series_keys.apply(&batch)?;
            runs = keys.runs()?;
            known.intern(&keys.first_of_each(&runs)?, &mut numbers)?;
        }
        self.states.resize_with(self.numbers.as_ref().map_or(1, |it| it.len()), State::default);
        let mut instants = Vec::new().into();
        if self.window.input == Input::InSeriesOrder {
            instants = self.window.instants_of(&batch)?;
            self.check_order(&instants, &runs, &numbers)?;
        }
        let held = self.hold(batch.with_small_dictionaries()?, runs.len())?;
        let runs = runs.ranges().map(|rows| Run { held: Arc::clone(&held), rows });
        Ok((numbers.into_iter().zip(runs).collect(), instants))
    }

    pub(super) fn add(&mut self, series: usize, run: Run) {
        let state = &mut self.states[series];
        if state.new.is_empty() {
            self.waiting.push_back(series);
            self.kept_rows += state.kept_rows();
        }
        self.new_rows += run.rows.len();
        state.new.push(run);
    }

    /// Decides whether the rows that have been added are to be answered yet, and charges the query for its state.
    pub(super) fn weigh(&mut self) -> Result<()> {
        let wanted_rows = (2 * self.kept_rows).min(FEW_NEW_ROWS);
        if self.new_rows >= wanted_rows.max(self.kept_rows / KEPT_ROWS_PER_NEW_ROW) {
            (self.new_rows, self.kept_rows) = (0, 0);
        }
        let evaluators = self.evaluators.iter().map(Evaluator::size).sum::<usize>();
        let numbers = self.numbers.as_ref().map_or(0, |it| it.size());
        self.memory
            .try_resize(evaluators + numbers + self.states.capacity() * size_of::<(State, i64)>())
    }

    /// Fails unless each of the `runs` of `instants` carries on the series with its number in order of time.
    fn check_order(&mut self, instants: &[i64], runs: &Runs, numbers: &[usize]) -> Result<()> {
        self.reached.resize(self.states.len(), i64::MIN);
        for (&number, rows) in numbers.iter().zip(runs.ranges()) {
            let before = std::mem::replace(&mut self.reached[number], instants[rows.end - 1]);
            if instants[rows.start] < before || !instants[rows].is_sorted() {
                return internal_err!("the rows of a series have come out of order");
            }
        }
        Ok(())
    }

    /// Notes that the input has ended, so that every row is due.
    pub(super) fn close(&mut self) {
        let is_unfinished = |state: &State| !state.new.is_empty() || state.unanswered.is_some();
        self.waiting =
            (0..self.states.len()).filter(|&it| is_unfinished(&self.states[it])).collect();
        (self.has_ended, self.new_rows) = (true, 0);
    }

    pub(super) fn has_ended(&self) -> bool {
        self.has_ended
    }

    /// Output for some of the series, which may have no rows. `None` if more input is needed. Once that has
    /// ended, all the remaining rows of a series come together.
    pub(super) fn answer_series(&mut self) -> Result<Option<Answers>> {
        if self.new_rows > 0 || self.waiting.is_empty() {
            return Ok(None);
        }
        let (unanswered, rows, series) = self.take_some()?;
        let partitions = rows.partitions(&self.window, &series, self.has_ended)?;
        let due: Vec<_> = partitions.iter().filter(|it| !it.due.is_empty()).collect();
        let needs_last_answered =
            |it: &&Partition| Needed { from: it.due.end - 1, earlier: Vec::new() };
        let mut needed: Vec<_> =
            due.iter().filter(|it| it.is_open).map(needs_last_answered).collect();

        let (mut output, mut series) = (Vectors::default(), Vec::with_capacity(due.len()));
        if !due.is_empty() {
            let mut answered = Gather::default();
            for partition in &due {
                let start = answered.rows();
                answered.push(&unanswered, partition.among_unanswered(partition.due.clone()));
                series.push((partition.series, start..answered.rows()));
            }
            output = answered.finish()?;
            for (evaluator, call) in self.evaluators.iter_mut().zip(&self.window.calls) {
                output.columns.push(evaluator.evaluate(call, &rows, &due, &mut needed)?);
            }
        }
        self.keep((&unanswered, &rows.batch), &partitions, needed)?;
        Ok(Some(Answers { batch: output, series }))
    }

    /// The unanswered rows of the next few series that are waiting, and all of their rows as the
    /// functions see them.
    fn take_some(&mut self) -> Result<(Vectors, Rows, Vec<Series>)> {
        let (mut states, mut series) = (Vec::new(), Vec::new());
        let (mut end, mut answered_rows) = (0, 0);
        while end < 2 * self.batch_rows
            && let Some(number) = self.waiting.pop_front()
        {
            let state = std::mem::take(&mut self.states[number]);
            let (start, answered) = (end, state.answered.as_ref().map_or(0, |it| it.rows.len()));
            end += state.kept_rows() + state.new.iter().map(|run| run.rows.len()).sum::<usize>();
            answered_rows += answered;
            series.push(Series {
                number,
                rows: start..end,
                first_unanswered: start + answered,
                answered_rows,
            });
            states.push(state);
        }
        let mut unanswered = Gather::default();
        for run in states.iter().flat_map(|state| state.unanswered.iter().chain(&state.new)) {
            run.push_to(&mut unanswered);
        }
        let mut unanswered = self.keys.break_ties(&self.window, unanswered.finish()?, &series)?;
        // Once, and not again for whatever compares them with the answers.
        for (column, operand) in unanswered.columns.iter_mut().zip(self.window.operands.fields()) {
            if matches!(column, Vector::Keys(..)) && operand.data_type().is_primitive() {
                *column = Vector::Plain(column.to_array()?);
            }
        }

        let (operands, mut all) = (self.window.operands_of(&unanswered), Gather::default());
        for (state, series) in states.iter().zip(&series) {
            state.answered.iter().for_each(|run| run.push_to(&mut all));
            all.push(&operands, series.unanswered());
        }
        let rows = Rows::new(&self.window, &mut self.keys, all.finish()?)?;
        Ok((unanswered, rows, series))
    }

    /// Keeps the rows of the open `partitions` that are not due, and those that are `needed` of each
    /// that had some due.
    fn keep(
        &mut self,
        (unanswered, operands): (&Vectors, &Vectors),
        partitions: &[Partition],
        needed: Vec<Needed>,
    ) -> Result<()> {
        let (mut behind, mut ahead) = (Gather::default(), Gather::default());
        let (mut kept, mut needed) = (Vec::new(), needed.into_iter());
        for partition in partitions.iter().filter(|it| it.is_open) {
            let all = Needed { from: partition.rows.start, earlier: Vec::new() };
            let Needed { from, mut earlier } =
                (!partition.due.is_empty()).then(|| needed.next()).flatten().unwrap_or(all);
            earlier.retain(|&row| row < from);
            earlier.sort_unstable();
            earlier.dedup();
            let starts = (behind.rows(), ahead.rows());
            earlier.iter().for_each(|&row| behind.push(operands, row..row + 1));
            behind.push(operands, from..partition.due.end);
            ahead.push(
                unanswered,
                partition.among_unanswered(partition.due.end..partition.rows.end),
            );
            kept.push((partition.series, starts.0..behind.rows(), starts.1..ahead.rows()));
        }
        // Copies of their own, or a series that has gone silent would hold on to a whole batch.
        let behind = self.hold(behind.finish()?.compacted()?, 0)?;
        let ahead = self.hold(ahead.finish()?.compacted()?, 0)?;
        for (number, answered, unanswered) in kept {
            let (answered, unanswered) = (behind.run(answered), ahead.run(unanswered));
            self.states[number] = State { answered, unanswered, new: Vec::new() };
        }
        Ok(())
    }

    pub(super) fn hold(&self, batch: Vectors, runs: usize) -> Result<Arc<Held>> {
        let memory = self.memory.new_empty();
        memory.try_grow(batch.size_bytes() + runs * size_of::<Run>())?;
        Ok(Arc::new(Held { batch, _memory: memory }))
    }
}

impl Evaluation for Buffer {
    fn push(&mut self, Step { rows, is_last }: Step) -> Result<()> {
        if let Some(rows) = rows {
            self.runs_of(rows)?.0.into_iter().for_each(|(series, run)| self.add(series, run));
            self.weigh()?;
        }
        if is_last {
            self.close();
        }
        Ok(())
    }

    fn answer_some(&mut self) -> Result<Option<(Vectors, Option<RecordBatch>)>> {
        Ok(self.answer_series()?.map(|answers| (answers.batch, None)))
    }
}
