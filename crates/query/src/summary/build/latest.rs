//! A file's latest rows: for each combination of dimensions, every row that has its greatest time,
//! and for each column, every row that has the greatest time at which that column is not NULL.

use std::collections::HashMap;
use std::ops::Range;

use arrow::array::{Array, AsArray, BooleanArray, RecordBatch};
use arrow::compute::{concat_batches, filter_record_batch, take};
use arrow::datatypes::TimestampMicrosecondType;
use arrow::row::{RowConverter, SortField};
use datafusion::common::Result;

use super::shape::{Shape, run_starts};
use super::{PartWriter, Source};

/// The latest rows are kept only if they are at most one in this many.
const ROWS_PER_LATEST: usize = 16;
const MOST_TIMES: usize = 4 << 20;

/// For each combination of dimensions and each column, the greatest time that has a value.
struct Greatest<'a> {
    source: &'a Source,
    dimensions: &'a [usize],
    converter: RowConverter,
    times: HashMap<Box<[u8]>, Vec<Option<i64>>>,
}

/// `None` if they would be too many, or if some row has no time, since NULL can sort anywhere.
pub(super) fn rows(source: &Source, shape: &Shape) -> Result<Option<PartWriter>> {
    let field = |&column: &usize| SortField::new(source.schema().field(column).data_type().clone());
    let converter = RowConverter::new(shape.dimensions.iter().map(field).collect())?;
    let mut greatest =
        Greatest { source, dimensions: &shape.dimensions, converter, times: HashMap::new() };
    let mut room = source.metadata.metadata().file_metadata().num_rows() as usize / ROWS_PER_LATEST;

    for batch in source.reader().build()? {
        let batch = batch?;
        if batch.column(source.time).null_count() > 0
            || greatest.times.len() * batch.num_columns() > MOST_TIMES
        {
            return Ok(None);
        }
        greatest.for_each_run(&batch, |greatest, times, run| {
            let of_all = times[run.clone()].iter().copied().max();
            for (greatest, column) in greatest.iter_mut().zip(batch.columns()) {
                let of_run = match column.nulls() {
                    None => of_all,
                    Some(nulls) => {
                        run.clone().filter(|&row| nulls.is_valid(row)).map(|row| times[row]).max()
                    }
                };
                *greatest = of_run.max(*greatest);
            }
        })?;
    }

    let mut latest = Vec::new();
    for batch in source.reader().build()? {
        let batch = batch?;
        let mut keep = vec![false; batch.num_rows()];
        greatest.for_each_run(&batch, |greatest, times, run| {
            let earliest = greatest.iter().flatten().min().copied().unwrap_or(i64::MAX);
            for row in run.filter(|&row| times[row] >= earliest) {
                keep[row] = greatest.contains(&Some(times[row]));
            }
        })?;
        let kept = filter_record_batch(&batch, &BooleanArray::from(keep))?;
        let Some(left) = room.checked_sub(kept.num_rows()) else { return Ok(None) };
        room = left;
        latest.extend((kept.num_rows() > 0).then_some(kept));
    }
    let mut part = PartWriter::default();
    part.write(&concat_batches(source.metadata.schema(), &latest)?)?;
    Ok(Some(part))
}

impl Greatest<'_> {
    /// Calls `visit` for each run of rows with equal dimensions, with their entry and the times.
    fn for_each_run(
        &mut self,
        batch: &RecordBatch,
        mut visit: impl FnMut(&mut [Option<i64>], &[i64], Range<usize>),
    ) -> Result<()> {
        let times =
            batch.column(self.source.time).as_primitive::<TimestampMicrosecondType>().values();
        let starts = run_starts(batch, self.dimensions)?;
        let columns =
            self.dimensions.iter().map(|&column| take(batch.column(column), &starts, None));
        let keys = self.converter.convert_columns(&columns.collect::<Result<Vec<_>, _>>()?)?;
        let ends =
            starts.values().iter().skip(1).map(|&end| end as usize).chain([batch.num_rows()]);
        for (run, (&start, end)) in starts.values().iter().zip(ends).enumerate() {
            let key = if self.dimensions.is_empty() { &[] } else { keys.row(run).data() };
            let entry =
                self.times.entry(key.into()).or_insert_with(|| vec![None; batch.num_columns()]);
            visit(entry, times, start as usize..end);
        }
        Ok(())
    }
}
