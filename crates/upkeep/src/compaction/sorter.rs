//! Sorting more rows than fit in memory, without a disk.
//!
//! A board's disk may be full or stalled. But sorted readings shrink tenfold as Parquet, so the
//! runs of an ordinary merge sort are kept in memory in that form. Each is a queue of small
//! segments that are freed as the merge passes them, while its output grows in their place.

use std::collections::VecDeque;
use std::ops::Range;
use std::sync::Arc;

use apiary_table::{Error, Incompressible, ParquetWriter, Result, encodings};
use arrow::array::RecordBatch;
use bytes::Bytes;
use parquet::arrow::arrow_reader::ParquetRecordBatchReader;
use parquet::basic::Compression;
use parquet::file::properties::{EnabledStatistics, WriterProperties};

use super::cut::PLACES_PER_OUTPUT;
use super::gather::gather;
use super::order::{Keyed, Order, in_order};

/// The merge holds one decoded segment of each run. A small node has as many runs as a large one,
/// so its segments are smaller.
const SEGMENTS_PER_BUFFER: usize = 40;
const LEAST_SEGMENT_BYTES: usize = 96 << 10;
const MOST_SEGMENT_BYTES: usize = 384 << 10;
/// Each column of a segment has a fixed cost, so those of a wide table are larger.
const SEGMENT_BYTES_PER_COLUMN: usize = 2 << 10;
const LEAST_SEGMENT_ROWS: usize = 16;

/// Batches that follow each other in order.
pub(super) type Run = Box<dyn Iterator<Item = Result<RecordBatch>> + Send>;

/// Turns rows into runs.
pub(super) struct Sorter {
    order: Arc<Order>,
    buffer: Vec<Keyed>,
    buffered_bytes: usize,
    most_buffered_bytes: usize,
    runs: Vec<Run>,
    /// Those of its segments.
    properties: WriterProperties,
}

impl Sorter {
    pub(super) fn new(
        order: Arc<Order>,
        incompressible: &Incompressible,
        most_buffered_bytes: usize,
    ) -> Sorter {
        // LZ4 leaves an eighth more than zstd, but its reader has no context to set up for each column.
        let properties = (incompressible.amend(encodings(&order.definition.schema)))
            .set_compression(Compression::LZ4_RAW)
            .set_statistics_enabled(EnabledStatistics::None);
        Sorter {
            properties: properties.build(),
            order,
            buffer: Vec::new(),
            buffered_bytes: 0,
            most_buffered_bytes,
            runs: Vec::new(),
        }
    }

    pub(super) fn push(&mut self, batch: RecordBatch) -> Result<()> {
        if batch.num_rows() > 0 {
            let keyed = self.order.key(batch).map_err(Error::internal)?;
            self.buffered_bytes += keyed.size_bytes();
            self.buffer.push(keyed);
        }
        if self.buffered_bytes > self.most_buffered_bytes {
            self.shrink_buffer()?;
        }
        Ok(())
    }

    /// All its rows, as runs. If they have outgrown the buffer, that is freed for the merge.
    pub(super) fn finish(mut self) -> Result<Vec<Run>> {
        if self.runs.is_empty() {
            return Ok(vec![Box::new(self.sort_buffer()?.into_iter().map(Ok))]);
        }
        self.shrink_buffer()?;
        Ok(self.runs)
    }

    fn shrink_buffer(&mut self) -> Result<()> {
        let batches = self.sort_buffer()?;
        let segments = batches.iter().map(|batch| encode(batch, &self.properties));
        let segments = segments.collect::<Result<Vec<_>>>()?;
        self.runs.push(Box::new(segments.into_iter().map(decode)));
        Ok(())
    }

    /// Empties the buffer, and returns its rows in order and in segments.
    fn sort_buffer(&mut self) -> Result<Vec<RecordBatch>> {
        let buffer = std::mem::take(&mut self.buffer);
        self.buffered_bytes = 0;
        if buffer.is_empty() {
            return Ok(Vec::new());
        }
        let order = in_order(&Vec::from_iter(buffer.iter().map(|keyed| (keyed, 0..keyed.rows()))));
        let batches = buffer.into_iter().map(|keyed| keyed.batch).collect();
        let sorted = order.and_then(|order| gather(batches, order)).map_err(Error::internal)?;
        let (rows, bytes) = (sorted.num_rows(), sorted.get_array_memory_size());
        let segment_bytes = (self.most_buffered_bytes / SEGMENTS_PER_BUFFER)
            .clamp(LEAST_SEGMENT_BYTES, MOST_SEGMENT_BYTES)
            .max(sorted.num_columns() * SEGMENT_BYTES_PER_COLUMN);
        let segment_rows = (rows * segment_bytes / bytes.max(1)).max(LEAST_SEGMENT_ROWS);
        let segment = |start: usize| sorted.slice(start, segment_rows.min(rows - start));
        Ok((0..rows).step_by(segment_rows).map(segment).collect())
    }
}

/// The rows of some runs, in order, in batches that each belong to one output. Equal rows stay in
/// the order of their runs.
pub(super) struct MergedRuns {
    order: Arc<Order>,
    cursors: Vec<Cursor>,
    ready: VecDeque<(u32, RecordBatch)>,
}

struct Cursor {
    current: Keyed,
    /// The rows of `current` before this have been passed on. Some are always left.
    row: usize,
    rest: Run,
}

impl Cursor {
    fn at_next_batch(mut rest: Run, order: &Order) -> Result<Option<Cursor>> {
        let Some(batch) = rest.find(|batch| !matches!(batch, Ok(it) if it.num_rows() == 0)) else {
            return Ok(None);
        };
        Ok(Some(Cursor { current: order.key(batch?).map_err(Error::internal)?, row: 0, rest }))
    }

    /// Its next rows that pass `test`, which once failed must be failed by all that follow.
    fn rows_while(&self, test: impl Fn(usize) -> bool) -> Range<usize> {
        let (mut passed, mut failed) = (self.row, self.current.rows());
        while passed < failed {
            let middle = passed.midpoint(failed);
            if test(middle) { passed = middle + 1 } else { failed = middle }
        }
        self.row..passed
    }
}

impl MergedRuns {
    pub(super) fn new(order: Arc<Order>, runs: Vec<Run>) -> Result<MergedRuns> {
        let cursors =
            runs.into_iter().filter_map(|it| Cursor::at_next_batch(it, &order).transpose());
        Ok(MergedRuns { cursors: cursors.collect::<Result<_>>()?, order, ready: VecDeque::new() })
    }

    /// The output that the next batch belongs to, unless there is none.
    pub(super) fn next_output(&mut self) -> Result<Option<u32>> {
        if self.ready.is_empty() {
            self.advance()?;
        }
        Ok(self.ready.front().map(|(output, _)| *output))
    }

    /// The next batch, if it belongs to `output`.
    pub(super) fn next_for(&mut self, output: u32) -> Result<Option<RecordBatch>> {
        let is_for_it = self.next_output()? == Some(output);
        Ok(self.ready.pop_front_if(|_| is_for_it).map(|(_, batch)| batch))
    }

    /// No row that is yet to be read can come before the least of the cursors' last rows. So all
    /// rows up to that one are passed on together, with no comparison made one row at a time.
    fn advance(&mut self) -> Result<()> {
        let keys =
            self.cursors.iter().map(|Cursor { current, .. }| current.key(current.rows() - 1));
        let Some(frontier @ (_, spent)) = keys.zip(0..).min() else { return Ok(()) };
        let due = self.cursors.iter().zip(0..).map(|(cursor, run): (_, usize)| {
            (&cursor.current, cursor.rows_while(|row| (cursor.current.key(row), run) <= frontier))
        });
        let mut due: Vec<_> = due.collect();
        let ends: Vec<_> = due.iter().map(|(_, rows)| rows.end).collect();
        due.retain(|(_, rows)| !rows.is_empty());
        let slices = due.iter().map(|(keyed, rows)| keyed.batch.slice(rows.start, rows.len()));
        let merged = match Vec::from_iter(slices) {
            mut only if only.len() == 1 => only.remove(0),
            all => in_order(&due).and_then(|order| gather(all, order)).map_err(Error::internal)?,
        };

        self.cursors.iter_mut().zip(ends).for_each(|(cursor, end)| cursor.row = end);
        if let Some(cursor) = Cursor::at_next_batch(self.cursors.remove(spent).rest, &self.order)? {
            self.cursors.insert(spent, cursor);
        }

        let (places, mut start) = (self.order.places(&merged), 0);
        for rows in places.values().chunk_by(|a, b| a / PLACES_PER_OUTPUT == b / PLACES_PER_OUTPUT)
        {
            self.ready.push_back((rows[0] / PLACES_PER_OUTPUT, merged.slice(start, rows.len())));
            start += rows.len();
        }
        Ok(())
    }
}

fn encode(batch: &RecordBatch, properties: &WriterProperties) -> Result<Bytes> {
    let encode = || {
        let mut writer = ParquetWriter::new(Vec::new(), batch.schema(), properties.clone())?;
        writer.write(batch)?;
        writer.finish()
    };
    Ok(encode().map_err(Error::internal)?.into_boxed_slice().into())
}

fn decode(segment: Bytes) -> Result<RecordBatch> {
    let mut reader =
        ParquetRecordBatchReader::try_new(segment, usize::MAX).map_err(Error::internal)?;
    reader.next().ok_or_else(|| Error::internal("a segment is empty"))?.map_err(Error::internal)
}
