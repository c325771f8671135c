//! Grouping and sorting by keys that each have few values, as buckets of time and the names of series do.
//!
//! Six months of 120 fields by the hour are half a million groups, but of only 4,400 hours. Each key's values are
//! *ranked* through a table that stays in the processor's cache. A counting sort by each key's ranks then puts the rows
//! in order, and those of one group together, without comparing or hashing any two rows.

use std::sync::Arc;

use arrow::array::{ArrayRef, RecordBatch, UInt32Array};
use arrow::compute::{SortOptions, sort_to_indices, take};
use arrow::datatypes::{DataType, Field, Schema};
use datafusion::common::Result;
use datafusion::logical_expr::EmitTo;
use datafusion::physical_expr::{LexOrdering, PhysicalExpr};
use datafusion::physical_plan::ExecutionPlan;
use datafusion::physical_plan::aggregates::AggregateExec;
use datafusion::physical_plan::aggregates::group_values::new_group_values;
use datafusion::physical_plan::aggregates::order::GroupOrdering;
use futures::{StreamExt, stream};

use super::{Batches, Gathered, Position, unsliced};

/// A table of more would outgrow the processor's cache. A rank must fit in 16 bits.
const MOST_VALUES: usize = 1 << 15;

/// One key of all the rows, which are numbered through all the batches.
struct Ranked {
    /// Each once, in order.
    values: ArrayRef,
    /// For each row, the place of its value among those.
    ranks: Vec<u16>,
}

impl Ranked {
    /// `None` if `key` has too many values, or there is no room.
    fn of(
        key: &Arc<dyn PhysicalExpr>,
        order: SortOptions,
        input: &Gathered,
    ) -> Result<Option<Ranked>> {
        let field = Field::new("key", key.data_type(&input.batches[0].schema())?, true);
        let mut table = new_group_values(Arc::new(Schema::new(vec![field])), &GroupOrdering::None)?;
        let (mut ranks, mut numbers) = (Vec::with_capacity(input.rows), Vec::new());
        for batch in &input.batches {
            let bytes_before = table.size();
            numbers.clear();
            table.intern(&[key.evaluate(batch)?.into_array(batch.num_rows())?], &mut numbers)?;
            if table.len() > MOST_VALUES
                || !input.reserve(2 * table.size().saturating_sub(bytes_before))
            {
                return Ok(None);
            }
            ranks.extend(numbers.iter().map(|&number| number as u16));
        }
        let values = table.emit(EmitTo::All)?.remove(0);
        let in_order = sort_to_indices(&values, Some(order), None)?;
        let mut rank_of = vec![0; values.len()];
        for (rank, &number) in in_order.values().iter().enumerate() {
            rank_of[number as usize] = rank as u16;
        }
        ranks.iter_mut().for_each(|it| *it = rank_of[usize::from(*it)]);
        Ok(Some(Ranked { values: take(&values, &in_order, None)?, ranks }))
    }

    /// `rows` in order of this key. Those that tie stay in the order that they had.
    fn sort(&self, rows: &[u32]) -> Vec<u32> {
        let mut next = vec![0; self.values.len()];
        self.ranks.iter().for_each(|&rank| next[usize::from(rank)] += 1);
        let mut start = 0;
        for count in &mut next {
            start += std::mem::replace(count, start);
        }
        let mut sorted = vec![0; rows.len()];
        for &row in rows {
            let place: &mut usize = &mut next[usize::from(self.ranks[row as usize])];
            sorted[*place] = row;
            *place += 1;
        }
        sorted
    }
}

/// Floats can be equal without being alike, and strings that are not views would be copied for each group.
pub(in crate::optimizer) fn can_be_ranked(key: &DataType) -> bool {
    use DataType::{Boolean, Date32, Timestamp, Utf8View};
    key.is_integer() || matches!(key, Timestamp(..) | Date32 | Boolean | Utf8View)
}

/// The `keys` of `input` and its rows in their order, unless they do not suit or there is no room.
fn ranked<'a>(
    keys: impl DoubleEndedIterator<Item = (&'a Arc<dyn PhysicalExpr>, SortOptions)> + Clone,
    input: &Gathered,
) -> Result<Option<(Vec<Ranked>, Vec<u32>)>> {
    let schema = input.batches[0].schema();
    let row_bytes = keys.clone().count() * size_of::<u16>() + 2 * size_of::<u32>();
    let Ok(rows) = u32::try_from(input.rows) else { return Ok(None) };
    if !keys.clone().all(|(key, _)| key.data_type(&schema).is_ok_and(|it| can_be_ranked(&it)))
        || !input.reserve(input.rows * row_bytes)
    {
        return Ok(None);
    }
    // The last key is the likeliest to have too many values.
    let keys = keys.rev().map(|(key, order)| Ranked::of(key, order, input).transpose());
    let Some(mut keys) = keys.collect::<Option<Result<Vec<_>>>>().transpose()? else {
        return Ok(None);
    };
    let order = keys.iter().fold(Vec::from_iter(0..rows), |rows, key| key.sort(&rows));
    keys.reverse();
    Ok(Some((keys, order)))
}

/// The rows of `input` as `ordering` has them, unless its keys do not suit or there is no room to work that out.
pub(super) fn order(ordering: &LexOrdering, input: &Gathered) -> Result<Option<Vec<Position>>> {
    let bytes_before = input.memory.size();
    let order = ranked(ordering.iter().map(|key| (&key.expr, key.options)), input);
    let order = order.map(|it| it.map(|(_, order)| order));
    input.memory.resize(bytes_before);
    let Some(order) = order?.filter(|_| input.reserve(input.rows * size_of::<Position>())) else {
        return Ok(None);
    };
    let mut starts = vec![0];
    starts.extend(input.batches.iter().scan(0, |end, batch| {
        *end += batch.num_rows() as u32;
        Some(*end)
    }));
    let position = |row: u32| {
        let batch = starts.partition_point(|&start| start <= row) - 1;
        (batch as u32, row - starts[batch])
    };
    Ok(Some(order.into_iter().map(position).collect()))
}

/// What the final `aggregate` makes of `input`, in order of its keys, unless those or its states do not suit or there
/// is no room.
pub(super) fn aggregate(
    aggregate: &AggregateExec,
    input: &Gathered,
) -> Result<Option<RecordBatch>> {
    // This takes twice as much again for a moment, in every partition, and must not make another spill.
    if !input.is_fair(2 * input.context.memory_pool().reserved()) {
        return Ok(None);
    }
    let bytes_before = input.memory.size();
    let groups = merge(aggregate, input);
    input.memory.resize(bytes_before);
    Ok(groups?.filter(|it| input.reserve(it.get_array_memory_size())))
}

fn merge(aggregate: &AggregateExec, input: &Gathered) -> Result<Option<RecordBatch>> {
    let (keys, schema) = (aggregate.group_expr().expr(), input.batches[0].schema());
    let state_bytes =
        schema.fields()[keys.len()..].iter().map(|it| it.data_type().primitive_width());
    let is_plain = !aggregate.group_expr().has_grouping_set()
        && aggregate
            .aggr_expr()
            .iter()
            .all(|it| it.groups_accumulator_supported() && it.order_bys().is_empty());
    let Some(state_bytes) = state_bytes.sum::<Option<usize>>().filter(|_| is_plain) else {
        return Ok(None);
    };
    let ascending = SortOptions { descending: false, nulls_first: false };
    let Some((keys, order)) = ranked(keys.iter().map(|(key, _)| (key, ascending)), input)? else {
        return Ok(None);
    };
    let is_alike = |&row: &u32, &next: &u32| {
        keys.iter().all(|key| key.ranks[row as usize] == key.ranks[next as usize])
    };
    let (mut group_of, mut firsts) = (vec![0; input.rows], Vec::new());
    for rows in order.chunk_by(is_alike) {
        rows.iter().for_each(|&row| group_of[row as usize] = firsts.len() as u32);
        firsts.push(rows[0]);
    }
    drop(order);
    // An accumulator takes each group that it is told of to have had a row, so it must meet them as they first come.
    let (mut number_of, mut seen_by_batch) = (vec![u32::MAX; firsts.len()], Vec::new());
    let (mut rest, mut seen) = (group_of.iter_mut(), 0);
    for batch in &input.batches {
        for group in rest.by_ref().take(batch.num_rows()) {
            let number = &mut number_of[*group as usize];
            if *number == u32::MAX {
                (*number, seen) = (seen, seen + 1);
            }
            *group = *number;
        }
        seen_by_batch.push(seen as usize);
    }
    let in_order = UInt32Array::from(number_of);
    // An accumulator makes its results beside its states, and a key may take 16 bytes.
    if !input.reserve(firsts.len() * (2 * state_bytes + 16 * keys.len())) {
        return Ok(None);
    }

    let mut columns = Vec::new();
    for Ranked { values, ranks } in keys {
        let ranks = firsts.iter().map(|&row| u32::from(ranks[row as usize]));
        columns.push(take(&values, &UInt32Array::from_iter_values(ranks), None)?);
    }
    let (mut first_state, mut groups) = (columns.len(), Vec::new());
    for function in aggregate.aggr_expr() {
        let states = first_state..first_state + function.state_fields()?.len();
        let (mut accumulator, mut rest) = (function.create_groups_accumulator()?, group_of.iter());
        for (batch, &seen) in input.batches.iter().zip(&seen_by_batch) {
            groups.clear();
            groups.extend(rest.by_ref().take(batch.num_rows()).map(|&group| group as usize));
            accumulator.merge_batch(&batch.columns()[states.clone()], &groups, seen)?;
        }
        columns.push(take(&accumulator.evaluate(EmitTo::All)?, &in_order, None)?);
        first_state = states.end;
    }
    Ok(Some(RecordBatch::try_new(aggregate.schema(), columns)?))
}

/// The `groups` that were made of `input`, whose own rows are given up.
pub(super) fn in_batches(groups: RecordBatch, input: Gathered) -> Batches {
    let (memory, batch_rows) = (input.memory, input.context.session_config().batch_size());
    memory.resize(groups.get_array_memory_size());
    let batches = (0..groups.num_rows()).step_by(batch_rows).map(move |first| {
        let _reserved = &memory;
        unsliced(groups.slice(first, batch_rows.min(groups.num_rows() - first)))
    });
    stream::iter(batches).boxed()
}
