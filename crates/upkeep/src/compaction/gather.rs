//! Copying rows into their [order](super::order).

use arrow::array::{Array, ArrayRef, MutableArrayData, RecordBatch, UInt32Array, make_array};
use arrow::compute::{concat, take};
use arrow::error::Result;

/// Neighbours are copied together if on average this many stay neighbours.
const LEAST_ROWS_PER_COPY: usize = 8;

/// The rows that `order` names, counting through `batches`, of which there must be some.
///
/// It goes a column at a time, so that what it reads at random fits in the processor's cache, and
/// each column is freed before the next is copied.
pub(super) fn gather(batches: Vec<RecordBatch>, order: Vec<u32>) -> Result<RecordBatch> {
    let (schema, copies) = (batches[0].schema(), copies(&batches, &order));
    let mut columns = vec![Vec::new(); schema.fields().len()];
    for batch in batches {
        columns.iter_mut().zip(batch.into_parts().1).for_each(|(parts, part)| parts.push(part));
    }
    let order = UInt32Array::from(order);
    let gather = |parts: Vec<ArrayRef>| {
        let Some(copies) = &copies else {
            let whole = concat(&Vec::from_iter(parts.iter().map(AsRef::as_ref)))?;
            drop(parts);
            return take(&whole, &order, None);
        };
        let parts = Vec::from_iter(parts.iter().map(Array::to_data));
        let mut column = MutableArrayData::new(parts.iter().collect(), false, order.len());
        copies.iter().try_for_each(|&(batch, start, end)| column.try_extend(batch, start, end))?;
        Ok(make_array(column.freeze()))
    };
    RecordBatch::try_new(schema, columns.into_iter().map(gather).collect::<Result<_>>()?)
}

/// `order` as stretches of one batch, each with its start and end, if those are long enough.
fn copies(batches: &[RecordBatch], order: &[u32]) -> Option<Vec<(usize, usize, usize)>> {
    let mut firsts = vec![0];
    batches.iter().for_each(|batch| firsts.push(firsts[firsts.len() - 1] + batch.num_rows()));
    let mut copies = Vec::new();
    for neighbours in order.chunk_by(|a, b| a + 1 == *b) {
        let mut rows = neighbours[0] as usize..neighbours[0] as usize + neighbours.len();
        while !rows.is_empty() {
            let batch = firsts.partition_point(|&first| first <= rows.start) - 1;
            let end = rows.end.min(firsts[batch + 1]);
            copies.push((batch, rows.start - firsts[batch], end - firsts[batch]));
            rows.start = end;
        }
        if copies.len() * LEAST_ROWS_PER_COPY > order.len() {
            return None;
        }
    }
    Some(copies)
}
