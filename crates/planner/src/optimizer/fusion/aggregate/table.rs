//! The groups of one partition and their states, from one time that they are handed on to the next.

use std::sync::Arc;

use apiary_exec::scan::{Vector, Vectors};
use arrow::array::{ArrayRef, RecordBatch};
use arrow::datatypes::{Schema, SchemaRef};
use datafusion::common::Result;
use datafusion::logical_expr::{EmitTo, GroupsAccumulator};
use datafusion::physical_expr::expressions::Column;
use datafusion::physical_plan::ExecutionPlan;
use datafusion::physical_plan::aggregates::{AggregateExec, PhysicalGroupBy, evaluate_group_by};

use super::groups::Groups;
use super::{Call, Expr};

pub(super) struct Table {
    output: SchemaRef,
    keys: SchemaRef,
    /// Rows are grouped by all the keys. If there are grouping sets, each group's state is then handed
    /// on once for each set, and the final aggregate merges them. These are over `keys`.
    sets: Option<PhysicalGroupBy>,
    groups: Groups,
    calls: Vec<(Call, Box<dyn GroupsAccumulator>)>,
}

impl Table {
    pub(super) fn new(aggregate: &AggregateExec, calls: &[Call]) -> Result<Table> {
        let (output, group_by) = (aggregate.schema(), aggregate.group_expr());
        let keys = Arc::new(Schema::new(&output.fields()[..group_by.expr().len()]));
        let column = |(index, (_, name)): (_, &(_, String))| {
            (Arc::new(Column::new(name, index)) as Expr, name.clone())
        };
        let sets = group_by.has_grouping_set().then(|| {
            let columns = group_by.expr().iter().enumerate().map(column).collect();
            PhysicalGroupBy::new(
                columns,
                group_by.null_expr().to_vec(),
                group_by.groups().to_vec(),
                true,
            )
        });
        let calls = calls.iter().map(|call| Ok((call.clone(), call.accumulator()?)));
        let groups = Groups::new(Arc::clone(&keys))?;
        Ok(Table { output, keys, sets, groups, calls: calls.collect::<Result<_>>()? })
    }

    pub(super) fn len(&self) -> usize {
        self.groups.len()
    }

    pub(super) fn size_bytes(&self) -> usize {
        self.groups.size_bytes() + self.calls.iter().map(|it| it.1.size()).sum::<usize>()
    }

    pub(super) fn add(&mut self, Vectors { mut columns, rows }: Vectors) -> Result<()> {
        let (keys, arguments) = columns.split_at_mut(self.keys.fields().len());
        let assignment = self.groups.assign(keys, rows)?;
        // Once, and not for each call that takes it.
        for argument in arguments {
            if matches!(argument, Vector::Keys(..)) && argument.data_type().is_primitive() {
                *argument = Vector::Plain(argument.to_array()?);
            }
        }
        let mut calls = self.calls.iter_mut();
        calls.try_for_each(|(call, accumulator)| {
            call.update(&mut **accumulator, &columns, &assignment)
        })
    }

    /// Takes back some rows of [`Table::into_states`]. There must be no grouping sets.
    pub(super) fn merge(&mut self, states: &RecordBatch) -> Result<()> {
        let rows @ 1.. = states.num_rows() else { return Ok(()) };
        let (keys, mut states) = states.columns().split_at(self.keys.fields().len());
        let keys = Vec::from_iter(keys.iter().cloned().map(Vector::Plain));
        let assignment = self.groups.assign(&keys, rows)?;
        self.calls.iter_mut().try_for_each(|(call, accumulator)| {
            accumulator.merge_batch(
                call.take_states(&mut states)?,
                assignment.by_row(),
                assignment.groups,
            )
        })
    }

    /// A row for each group.
    pub(super) fn into_states(mut self) -> Result<Vec<RecordBatch>> {
        if self.len() == 0 {
            return Ok(Vec::new());
        }
        let mut states = Vec::new();
        for (_, accumulator) in &mut self.calls {
            states.extend(accumulator.state(EmitTo::All)?);
        }
        let keys = self.groups.take_keys()?;
        self.batches(keys, &states)
    }

    /// A row for each row.
    pub(super) fn states_of(&self, Vectors { columns, .. }: &Vectors) -> Result<Vec<RecordBatch>> {
        let mut states = Vec::new();
        for (call, accumulator) in &self.calls {
            let (arguments, filter) = call.inputs(columns)?;
            states.extend(accumulator.convert_to_state(&arguments, filter.as_ref())?);
        }
        let keys = columns[..self.keys.fields().len()].iter().map(Vector::to_array);
        self.batches(keys.collect::<Result<_>>()?, &states)
    }

    fn batches(&self, keys: Vec<ArrayRef>, states: &[ArrayRef]) -> Result<Vec<RecordBatch>> {
        let keys_of_sets = match &self.sets {
            Some(sets) => {
                evaluate_group_by(sets, &RecordBatch::try_new(Arc::clone(&self.keys), keys)?)?
            }
            None => vec![keys],
        };
        let batch = |keys: Vec<_>| {
            Ok(RecordBatch::try_new(Arc::clone(&self.output), [&keys, states].concat())?)
        };
        keys_of_sets.into_iter().map(batch).collect()
    }
}
