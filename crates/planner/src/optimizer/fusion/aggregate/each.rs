//! An aggregate that has no accumulator for many groups at once.
//!
//! DataFusion's adapter for those lists the rows of each group, and copies them together. Rows that
//! come in runs are together already, so here each run is a slice.

use std::sync::Arc;

use apiary_exec::scan::Runs;
use arrow::array::{ArrayRef, BooleanArray, UInt32Array};
use arrow::compute::take_arrays;
use datafusion::common::{Result, ScalarValue};
use datafusion::logical_expr::{Accumulator, EmitTo, GroupsAccumulator};
use datafusion::physical_expr::GroupsAccumulatorAdapter;
use datafusion::physical_expr::aggregate::AggregateFunctionExpr;

pub(super) struct OneForEachGroup {
    function: Arc<AggregateFunctionExpr>,
    accumulators: Vec<Box<dyn Accumulator>>,
    /// Kept as it changes, because the size is asked for after every batch.
    accumulator_bytes: usize,
}

impl OneForEachGroup {
    pub(super) fn new(function: Arc<AggregateFunctionExpr>) -> OneForEachGroup {
        OneForEachGroup { function, accumulators: Vec::new(), accumulator_bytes: 0 }
    }

    /// Has `add` give the rows of `columns` that pass `filter` to the accumulators of their `groups`.
    fn deal(
        &mut self,
        columns: &[ArrayRef],
        (groups, group_count): (&[usize], usize),
        filter: Option<&BooleanArray>,
        add: fn(&mut dyn Accumulator, &[ArrayRef]) -> Result<()>,
    ) -> Result<()> {
        while self.accumulators.len() < group_count {
            let accumulator = self.function.create_accumulator()?;
            self.accumulator_bytes += accumulator.size();
            self.accumulators.push(accumulator);
        }
        let (mut columns, mut runs) = (columns.to_vec(), Vec::new());
        match Runs::of_groups(groups).filter(|_| filter.is_none()) {
            Some(long) => runs.extend(long.ranges().map(|run| (groups[run.start], run.len()))),
            None => {
                let passes = |&row: &usize| filter.is_none_or(|it| it.value(row));
                let mut rows = Vec::from_iter((0..groups.len()).filter(passes));
                rows.sort_by_key(|&row| groups[row]);
                let together = rows.chunk_by(|&row, &next| groups[row] == groups[next]);
                runs.extend(together.map(|rows| (groups[rows[0]], rows.len())));
                let rows = UInt32Array::from_iter_values(rows.into_iter().map(|row| row as u32));
                columns = take_arrays(&columns, &rows, None)?;
            }
        }
        let mut start = 0;
        for (group, rows) in runs {
            let accumulator = &mut *self.accumulators[group];
            self.accumulator_bytes -= accumulator.size();
            add(accumulator, &Vec::from_iter(columns.iter().map(|it| it.slice(start, rows))))?;
            self.accumulator_bytes += accumulator.size();
            start += rows;
        }
        Ok(())
    }

    fn take(&mut self, groups: EmitTo) -> Vec<Box<dyn Accumulator>> {
        let taken = groups.take_needed(&mut self.accumulators);
        self.accumulator_bytes -= taken.iter().map(|it| it.size()).sum::<usize>();
        taken
    }
}

impl GroupsAccumulator for OneForEachGroup {
    /// `filter` must have no NULLs.
    fn update_batch(
        &mut self,
        values: &[ArrayRef],
        groups: &[usize],
        filter: Option<&BooleanArray>,
        count: usize,
    ) -> Result<()> {
        self.deal(values, (groups, count), filter, |it, values| it.update_batch(values))
    }

    fn merge_batch(&mut self, states: &[ArrayRef], groups: &[usize], count: usize) -> Result<()> {
        self.deal(states, (groups, count), None, |it, states| it.merge_batch(states))
    }

    fn state(&mut self, groups: EmitTo) -> Result<Vec<ArrayRef>> {
        let mut columns: Vec<Vec<ScalarValue>> = Vec::new();
        for mut accumulator in self.take(groups) {
            let state = accumulator.state()?;
            columns.resize_with(state.len(), Vec::new);
            columns.iter_mut().zip(state).for_each(|(column, part)| column.push(part));
        }
        columns.into_iter().map(ScalarValue::iter_to_array).collect()
    }

    fn evaluate(&mut self, groups: EmitTo) -> Result<ArrayRef> {
        let answers = self.take(groups).into_iter().map(|mut it| it.evaluate());
        ScalarValue::iter_to_array(answers.collect::<Result<Vec<_>>>()?)
    }

    fn convert_to_state(
        &self,
        values: &[ArrayRef],
        filter: Option<&BooleanArray>,
    ) -> Result<Vec<ArrayRef>> {
        let function = Arc::clone(&self.function);
        GroupsAccumulatorAdapter::new(move || function.create_accumulator())
            .convert_to_state(values, filter)
    }

    fn size(&self) -> usize {
        self.accumulators.capacity() * size_of::<Box<dyn Accumulator>>() + self.accumulator_bytes
    }
}
