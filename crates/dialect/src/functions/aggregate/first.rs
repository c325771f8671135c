//! `first_value` and `last_value` with an `ORDER BY`, for many groups at once.
//!
//! DataFusion 55 is right here, but it visits every group after every batch, and keeps each group's
//! key as a vector of `ScalarValue`s. For the usual order, which is one time or number, this keeps
//! the key as an integer, and copies only the rows that have won a group so far.

use std::sync::Arc;

use arrow::array::{Array, ArrayRef, AsArray, BooleanArray, UInt32Array, new_null_array};
use arrow::buffer::NullBuffer;
use arrow::compute::{SortOptions, interleave, take};
use arrow::datatypes::{DataType, FieldRef};
use datafusion::common::Result;
use datafusion::logical_expr::function::{AccumulatorArgs, StateFieldsArgs};
use datafusion::logical_expr::utils::AggregateOrderSensitivity;
use datafusion::logical_expr::{
    Accumulator, AggregateUDF, AggregateUDFImpl, Documentation, EmitTo, GroupsAccumulator,
    ReversedUDAF, Signature,
};

use super::ordinal::{self, passing};

pub(super) fn amend(original: Arc<AggregateUDF>) -> Arc<AggregateUDF> {
    Arc::new(FirstOrLast(original).into())
}

#[derive(Debug, PartialEq, Eq, Hash)]
struct FirstOrLast(Arc<AggregateUDF>);

impl AggregateUDFImpl for FirstOrLast {
    fn groups_accumulator_supported(&self, call: AccumulatorArgs) -> bool {
        Winners::for_call(self.name(), &call).is_some() || self.0.groups_accumulator_supported(call)
    }

    fn create_groups_accumulator(
        &self,
        call: AccumulatorArgs,
    ) -> Result<Box<dyn GroupsAccumulator>> {
        match Winners::for_call(self.name(), &call) {
            Some(ours) => Ok(Box::new(ours)),
            None => self.0.create_groups_accumulator(call),
        }
    }

    fn with_beneficial_ordering(
        self: Arc<Self>,
        is_input_ordered: bool,
    ) -> Result<Option<Arc<dyn AggregateUDFImpl>>> {
        let original = AggregateUDF::clone(&self.0).with_beneficial_ordering(is_input_ordered)?;
        Ok(original.map(|it| Arc::new(FirstOrLast(Arc::new(it))) as _))
    }

    fn reverse_expr(&self) -> ReversedUDAF {
        match self.0.inner().reverse_expr() {
            ReversedUDAF::Reversed(other) => ReversedUDAF::Reversed(amend(other)),
            same => same,
        }
    }

    fn name(&self) -> &str {
        self.0.name()
    }

    fn signature(&self) -> &Signature {
        self.0.signature()
    }

    fn return_type(&self, types: &[DataType]) -> Result<DataType> {
        Ok(types[0].clone())
    }

    fn return_field(&self, arguments: &[FieldRef]) -> Result<FieldRef> {
        self.0.return_field(arguments)
    }

    fn accumulator(&self, call: AccumulatorArgs) -> Result<Box<dyn Accumulator>> {
        self.0.accumulator(call)
    }

    /// The value, the key, and whether there was a row.
    fn state_fields(&self, call: StateFieldsArgs) -> Result<Vec<FieldRef>> {
        self.0.state_fields(call)
    }

    fn order_sensitivity(&self) -> AggregateOrderSensitivity {
        self.0.inner().order_sensitivity()
    }

    fn supports_null_handling_clause(&self) -> bool {
        true
    }

    fn documentation(&self) -> Option<&Documentation> {
        self.0.documentation()
    }
}

/// A chunk, and a row of it. The first chunk is one row of NULLs.
type Place = (usize, usize);
const NOWHERE: Place = (0, 0);
/// The rank of a group without rows, which every row beats.
const UNRANKED: u128 = u128::MAX;
/// What a chunk costs apart from its rows, in rows.
const CHUNK_OVERHEAD: usize = 64;

/// For each group, the row that comes first in `order`.
struct Winners {
    order: SortOptions,
    ignores_nulls: bool,
    ranks: Vec<u128>,
    places: Vec<Place>,
    /// The values and keys of rows that won their group in some batch. Some have been beaten since.
    chunks: Vec<[ArrayRef; 2]>,
    chunk_rows: usize,
    chunk_bytes: usize,
}

impl Winners {
    fn for_call(name: &str, call: &AccumulatorArgs) -> Option<Winners> {
        let [key] = call.order_bys else { return None };
        let (value, key_type) = (call.return_type(), key.expr.data_type(call.schema).ok()?);
        let is_flat = value.is_primitive() || value.is_string() || *value == DataType::Boolean;
        (is_flat && ordinal::exists_for(&key_type)).then(|| Winners {
            order: if name == "first_value" { key.options } else { !key.options },
            ignores_nulls: call.ignore_nulls,
            ranks: Vec::new(),
            places: Vec::new(),
            chunks: vec![[new_null_array(value, 1), new_null_array(&key_type, 1)]],
            chunk_rows: 0,
            chunk_bytes: 0,
        })
    }

    /// `columns` begin with the values and the keys.
    fn enter(
        &mut self,
        columns: &[ArrayRef],
        groups: &[usize],
        filter: Option<&BooleanArray>,
        group_count: usize,
    ) -> Result<()> {
        self.ranks.resize(group_count, UNRANKED);
        self.places.resize(group_count, NOWHERE);
        let (values, keys, chunk) = (&columns[0], &columns[1], self.chunks.len());
        let (ordinals, unknown) =
            (ordinal::of(keys)?, keys.nulls().filter(|it| it.null_count() > 0));
        let flip = if self.order.descending { u64::MAX } else { 0 };
        let rank_of_null = if self.order.nulls_first { 0 } else { UNRANKED - 1 };
        let (ranks, places, mut won) = (&mut self.ranks[..], &mut self.places[..], Vec::new());
        let compete = |row: usize| {
            let rank = match unknown {
                Some(unknown) if unknown.is_null(row) => rank_of_null,
                _ => 1 << 64 | u128::from(ordinals[row] ^ flip),
            };
            let group = groups[row];
            if rank < ranks[group] {
                if places[group].0 != chunk {
                    won.push(group);
                }
                (ranks[group], places[group]) = (rank, (chunk, row));
            }
        };
        let known = values.nulls().filter(|_| self.ignores_nulls);
        match NullBuffer::union(passing(filter).as_ref(), known) {
            Some(kept) if kept.null_count() > 0 => kept.valid_indices().for_each(compete),
            _ => (0..groups.len()).for_each(compete),
        }
        if won.is_empty() {
            return Ok(());
        }

        let rows = won.iter().enumerate();
        let rows = rows.map(|(at, &group)| std::mem::replace(&mut places[group].1, at) as u32);
        let rows = UInt32Array::from_iter_values(rows);
        self.push([take(values, &rows, None)?, take(keys, &rows, None)?]);
        if self.chunk_rows > 2 * group_count + CHUNK_OVERHEAD * CHUNK_OVERHEAD {
            let unbeaten = self.gather(&self.places)?;
            self.chunks.truncate(1);
            (self.chunk_rows, self.chunk_bytes) = (0, 0);
            self.push(unbeaten);
            self.places.iter_mut().enumerate().for_each(|(group, place)| *place = (1, group));
        }
        Ok(())
    }

    fn push(&mut self, [values, keys]: [ArrayRef; 2]) {
        // A view would keep the whole page of its string alive.
        let values = values.as_string_view_opt().map_or(values.clone(), |it| Arc::new(it.gc()));
        self.chunk_rows += values.len() + CHUNK_OVERHEAD;
        self.chunk_bytes += values.get_array_memory_size() + keys.get_array_memory_size();
        self.chunks.push([values, keys]);
    }

    fn gather(&self, places: &[Place]) -> Result<[ArrayRef; 2]> {
        let column = |index: usize| {
            interleave(&Vec::from_iter(self.chunks.iter().map(|it| it[index].as_ref())), places)
        };
        Ok([column(0)?, column(1)?])
    }
}

impl GroupsAccumulator for Winners {
    fn update_batch(
        &mut self,
        columns: &[ArrayRef],
        groups: &[usize],
        filter: Option<&BooleanArray>,
        group_count: usize,
    ) -> Result<()> {
        self.enter(columns, groups, filter, group_count)
    }

    fn merge_batch(
        &mut self,
        states: &[ArrayRef],
        groups: &[usize],
        group_count: usize,
    ) -> Result<()> {
        self.enter(states, groups, Some(states[2].as_boolean()), group_count)
    }

    fn convert_to_state(
        &self,
        columns: &[ArrayRef],
        filter: Option<&BooleanArray>,
    ) -> Result<Vec<ArrayRef>> {
        let is_row = filter.cloned().unwrap_or_else(|| vec![true; columns[0].len()].into());
        Ok(vec![columns[0].clone(), columns[1].clone(), Arc::new(is_row)])
    }

    fn state(&mut self, groups: EmitTo) -> Result<Vec<ArrayRef>> {
        let ranks = groups.take_needed(&mut self.ranks);
        let has_row = BooleanArray::from(Vec::from_iter(ranks.iter().map(|it| *it != UNRANKED)));
        let places = groups.take_needed(&mut self.places);
        let [values, keys] = self.gather(&places)?;
        if self.places.is_empty() {
            self.chunks.truncate(1);
            (self.chunk_rows, self.chunk_bytes) = (0, 0);
        }
        Ok(vec![values, keys, Arc::new(has_row)])
    }

    fn evaluate(&mut self, groups: EmitTo) -> Result<ArrayRef> {
        Ok(self.state(groups)?.swap_remove(0))
    }

    fn size(&self) -> usize {
        self.ranks.capacity() * size_of::<u128>()
            + self.places.capacity() * size_of::<Place>()
            + self.chunk_bytes
    }
}
