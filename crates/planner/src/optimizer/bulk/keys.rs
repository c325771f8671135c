//! Sorting by keys in Arrow's row format, in which they compare as bytes. The first sixteen are
//! compared as integers, and for a time and a number that is all of them.

use arrow::row::{RowConverter, SortField};
use datafusion::common::Result;
use datafusion::physical_expr::LexOrdering;
use futures::{StreamExt, stream};

use super::{Batches, Gathered, Position};

const HEAD_BYTES: usize = 16;

/// The rows of `input` as `ordering` has them, unless there is no room to work that out.
pub(super) fn order(ordering: &LexOrdering, input: &Gathered) -> Result<Option<Vec<Position>>> {
    if let Some(order) = super::ranks::order(ordering, input)? {
        return Ok(Some(order));
    }
    if let Some(order) = super::runs::order(ordering, input)? {
        return Ok(Some(order));
    }
    let schema = input.batches[0].schema();
    let fields = ordering
        .iter()
        .map(|key| Ok(SortField::new_with_options(key.expr.data_type(&schema)?, key.options)));
    let converter = RowConverter::new(fields.collect::<Result<_>>()?)?;
    let bytes_before = input.memory.size();
    let entries = entries(ordering, &converter, input);
    input.memory.resize(bytes_before);
    let order = entries?.map(|entries| entries.into_iter().map(|entry| entry.position).collect());
    Ok(order.filter(|_| input.reserve(input.rows * size_of::<Position>())))
}

struct Entry {
    head: [u64; 2],
    position: Position,
}

impl Entry {
    fn head(&self) -> u128 {
        u128::from(self.head[0]) << 64 | u128::from(self.head[1])
    }
}

fn entries(
    ordering: &LexOrdering,
    converter: &RowConverter,
    input: &Gathered,
) -> Result<Option<Vec<Entry>>> {
    if !input.reserve(input.rows * size_of::<Entry>()) {
        return Ok(None);
    }
    let (mut entries, mut keys) = (Vec::with_capacity(input.rows), Vec::new());
    for (number, batch) in (0..).zip(&input.batches) {
        let columns =
            ordering.iter().map(|key| key.expr.evaluate(batch)?.into_array(batch.num_rows()));
        let rows = converter.convert_columns(&columns.collect::<Result<Vec<_>>>()?)?;
        for (row, key) in (0..).zip(&rows) {
            // No key begins with another, so padding makes no two equal that were not.
            let (mut head, length) = ([0; HEAD_BYTES], key.data().len().min(HEAD_BYTES));
            head[..length].copy_from_slice(&key.data()[..length]);
            let head = u128::from_be_bytes(head);
            entries
                .push(Entry { head: [(head >> 64) as u64, head as u64], position: (number, row) });
        }
        let has_tails = rows.lengths().any(|length| length > HEAD_BYTES);
        if has_tails && !input.reserve(rows.size()) {
            return Ok(None);
        }
        keys.push(has_tails.then_some(rows));
    }
    entries.sort_unstable_by_key(Entry::head);
    if keys.iter().any(Option::is_some) {
        let tail = |entry: &Entry| {
            let (batch, row) = entry.position;
            keys[batch as usize]
                .as_ref()
                .and_then(|rows| rows.row(row as usize).data().get(HEAD_BYTES..))
        };
        for ties in entries.chunk_by_mut(|a, b| a.head == b.head) {
            ties.sort_unstable_by_key(|entry| tail(entry).unwrap_or_default());
        }
    }
    Ok(Some(entries))
}

pub(super) fn in_order(input: Gathered, order: Vec<Position>) -> Batches {
    if order.is_sorted() {
        return input.into_stream();
    }
    let batch_rows = input.context.session_config().batch_size();
    let batches = (0..order.len())
        .step_by(batch_rows)
        .map(move |first| input.rows_at(order[first..].iter().take(batch_rows).copied()));
    stream::iter(batches).boxed()
}
