//! Copying ranges of rows from many batches into one.

use std::collections::HashMap;
use std::ops::Range;
use std::sync::Arc;

use arrow::array::{
    Array, ArrayRef, AsArray, MutableArrayData, NullArray, RecordBatch, RecordBatchOptions,
    make_array,
};
use arrow::compute::interleave;
use arrow::datatypes::SchemaRef;
use datafusion::common::Result;
use datafusion::common::hash_utils::RandomState;

/// Beginning to copy a range costs about as much as copying this many values one at a time.
const ROWS_PER_RANGE: usize = 6;

/// A list of ranges of rows, each in some batch.
#[derive(Default)]
pub struct Gather<'a> {
    batches: Vec<&'a RecordBatch>,
    /// The number of each of those, by its address.
    numbers: HashMap<usize, usize, RandomState>,
    ranges: Vec<(usize, Range<usize>)>,
    rows: usize,
}

impl<'a> Gather<'a> {
    pub fn push(&mut self, batch: &'a RecordBatch, rows: Range<usize>) {
        if rows.is_empty() {
            return;
        }
        self.rows += rows.len();
        let number = *self.numbers.entry(std::ptr::from_ref(batch).addr()).or_insert_with(|| {
            self.batches.push(batch);
            self.batches.len() - 1
        });
        match self.ranges.last_mut() {
            Some((of, last)) if *of == number && last.end == rows.start => last.end = rows.end,
            _ => self.ranges.push((number, rows)),
        }
    }

    pub fn rows(&self) -> usize {
        self.rows
    }

    /// Those rows, in the order in which they were pushed. All batches must have this `schema`.
    pub fn finish(&self, schema: &SchemaRef) -> Result<RecordBatch> {
        let columns = 0..schema.fields().len();
        let columns: Result<Vec<_>> = match &self.ranges[..] {
            [] => return Ok(RecordBatch::new_empty(SchemaRef::clone(schema))),
            [(_, rows)] => return Ok(self.batches[0].slice(rows.start, rows.len())),
            ranges if self.rows >= ranges.len() * ROWS_PER_RANGE => {
                columns.map(|column| self.by_ranges(column)).collect()
            }
            ranges => {
                let rows = ranges.iter().flat_map(|(of, rows)| rows.clone().map(|row| (*of, row)));
                let rows: Vec<_> = rows.collect();
                columns.map(|column| self.by_rows(column, &rows)).collect()
            }
        };
        let columns = columns?.into_iter().map(without_spare_pages).collect();
        let options = RecordBatchOptions::new().with_row_count(Some(self.rows));
        Ok(RecordBatch::try_new_with_options(SchemaRef::clone(schema), columns, &options)?)
    }

    fn by_ranges(&self, column: usize) -> Result<ArrayRef> {
        if self.batches[0].column(column).data_type().is_null() {
            return Ok(Arc::new(NullArray::new(self.rows)));
        }
        let sources: Vec<_> = self.batches.iter().map(|it| it.column(column).to_data()).collect();
        let mut copy = MutableArrayData::new(sources.iter().collect(), false, self.rows);
        for (of, rows) in &self.ranges {
            copy.try_extend(*of, rows.start, rows.end)?;
        }
        Ok(make_array(copy.freeze()))
    }

    fn by_rows(&self, column: usize, rows: &[(usize, usize)]) -> Result<ArrayRef> {
        if self.batches[0].column(column).data_type().is_null() {
            return self.by_ranges(column);
        }
        let arrays: Vec<&dyn Array> =
            self.batches.iter().map(|batch| batch.column(column).as_ref()).collect();
        Ok(interleave(&arrays, rows)?)
    }
}

/// Views of long strings hold on to the pages of every batch that they came from, and whoever keeps
/// them is charged for all of those.
fn without_spare_pages(column: ArrayRef) -> ArrayRef {
    let Some(strings) = column.as_string_view_opt() else { return column };
    let page_bytes: usize = strings.data_buffers().iter().map(|page| page.len()).sum();
    match page_bytes > 0 && page_bytes > 4 * strings.total_buffer_bytes_used() {
        true => Arc::new(strings.gc()),
        false => column,
    }
}
