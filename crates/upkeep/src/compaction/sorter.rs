//! Sorting more rows than fit in memory, without a disk.
//!
//! As a rule a merge's rows all fit in one [`Buffer`]. Text that seldom repeats does not, and a board's disk may be
//! full or stalled. So the runs of an ordinary merge sort are then kept in memory, as Parquet. Each is a queue of small
//! segments that are freed as the merge passes them, while its output grows in their place.
//!
//! Nothing here relies on how well rows compress. Runs that are too many to be read side by side are
//! first merged a few at a time, and a sorter says when its runs have taken all the room that they have.

use std::collections::VecDeque;
use std::ops::Range;
use std::sync::Arc;

use apiary_table::{Error, Incompressible, ParquetWriter, Result, encodings};
use arrow::array::{AsArray, RecordBatch};
use bytes::Bytes;
use parquet::arrow::arrow_reader::ParquetRecordBatchReader;
use parquet::basic::Compression;
use parquet::file::properties::{EnabledStatistics, WriterProperties};

use super::buffer::Buffer;
use super::cut::PLACES_PER_OUTPUT;
use super::gather::gather;
use super::order::{Keyed, Order, in_order};
use super::policy::Sizes;

/// The runs in memory may take this many times what a merge may read. Rows that compress far better in
/// their files than in runs need more, and are then written out in several rounds, each sorted by itself.
const RUNS_PER_MERGE_BYTES: usize = 3;
/// Rows leave the buffer in stretches of this part of what a merge may read. Those of a long stretch
/// lie closer together there, so more of them are found in the processor's cache.
const STRETCHES_PER_MERGE: usize = 8;
const BATCHES_PER_STRETCH: usize = 8;
/// Each column of a batch has a fixed cost.
const LEAST_BATCH_ROWS: usize = 256;
/// The merge holds one decoded segment of each run. A small node has as many runs as a large one,
/// so its segments are smaller.
const SEGMENTS_PER_MERGE: usize = 128;
const LEAST_SEGMENT_BYTES: usize = 96 << 10;
const MOST_SEGMENT_BYTES: usize = 384 << 10;
/// Each column of a segment has a fixed cost, so those of a wide table are larger.
const SEGMENT_BYTES_PER_COLUMN: usize = 2 << 10;
/// A long value that is repeated is stored once for each segment, so a segment has this many rows unless
/// they would take more than this part of what a merge may read.
const LEAST_SEGMENT_ROWS: usize = 16;
const LONG_SEGMENTS_PER_MERGE: usize = 16;

/// Batches that follow each other in order.
pub(super) type Run = Box<dyn Iterator<Item = Result<RecordBatch>> + Send>;

/// A run as encoded segments.
#[derive(Default)]
struct Stored {
    segments: Vec<Bytes>,
    /// Of the largest segment, once it is decoded.
    open_bytes: usize,
}

impl Stored {
    fn open(self) -> Run {
        Box::new(self.segments.into_iter().map(decode))
    }
}

/// Turns rows into runs.
pub(super) struct Sorter {
    order: Arc<Order>,
    sizes: Sizes,
    buffer: Buffer,
    runs: Vec<Stored>,
    stored_bytes: usize,
    /// Those of its segments.
    properties: WriterProperties,
}

impl Sorter {
    pub(super) fn new(
        order: Arc<Order>,
        incompressible: &Incompressible,
        sizes: Sizes,
    ) -> Result<Sorter> {
        // LZ4 leaves an eighth more than zstd, but its reader has no context to set up for each column.
        let properties = (incompressible.amend(encodings(order.definition.stored_schema())))
            .set_compression(Compression::LZ4_RAW)
            .set_statistics_enabled(EnabledStatistics::None);
        let (properties, buffer) = (properties.build(), Buffer::new(&order.definition)?);
        Ok(Sorter { properties, order, sizes, buffer, runs: Vec::new(), stored_bytes: 0 })
    }

    pub(super) fn push(&mut self, batch: &RecordBatch) -> Result<()> {
        self.buffer.push(batch)?;
        let (bytes, most_bytes) = (self.buffer.size_bytes(), self.sizes.buffer_bytes());
        if bytes > most_bytes.saturating_sub(self.stored_bytes).max(most_bytes / 4) {
            self.shrink_buffer()?;
        }
        Ok(())
    }

    /// Whether its runs have taken all the room that they have.
    pub(super) fn is_full(&self) -> bool {
        self.stored_bytes > RUNS_PER_MERGE_BYTES * self.sizes.merge_bytes as usize
    }

    /// All its rows, as runs. If they have outgrown the buffer, that is freed for the merge.
    pub(super) fn finish(mut self) -> Result<Vec<Run>> {
        if self.runs.is_empty() {
            return Ok(vec![run_of(self.buffer, &self.order, self.sizes)]);
        }
        self.shrink_buffer()?;
        let mut runs = std::mem::take(&mut self.runs);
        while self.fan_in(&runs) < runs.len() {
            let mut longer = Vec::new();
            while !runs.is_empty() {
                let fan_in = self.fan_in(&runs);
                longer.push(self.merge(runs.drain(..fan_in).collect())?);
            }
            runs = longer;
        }
        Ok(runs.into_iter().map(Stored::open).collect())
    }

    /// How many of the first `runs` can be read side by side. Fewer than two would get nowhere.
    fn fan_in(&self, runs: &[Stored]) -> usize {
        let mut bytes = 0;
        let fitting = runs.iter().take_while(|run| {
            bytes += run.open_bytes;
            bytes <= self.sizes.merge_bytes as usize
        });
        fitting.count().max(2).min(runs.len())
    }

    fn merge(&mut self, runs: Vec<Stored>) -> Result<Stored> {
        let runs = runs.into_iter().map(Stored::open).collect();
        let (mut merged, mut run) = (MergedRuns::new(self.order.clone(), runs)?, Stored::default());
        while let Some(output) = merged.next_output()?
            && let Some(batch) = merged.next_for(output)?
        {
            self.store(self.segments(&batch), &mut run)?;
        }
        Ok(run)
    }

    fn shrink_buffer(&mut self) -> Result<()> {
        let buffer = std::mem::replace(&mut self.buffer, Buffer::new(&self.order.definition)?);
        let (mut run, (_, long_bytes)) =
            (Stored::default(), segment_bytes(&self.order, self.sizes));
        for batch in buffer.sorted(&self.order, (long_bytes, long_bytes)) {
            self.store(self.segments(&batch?), &mut run)?;
        }
        self.runs.push(run);
        Ok(())
    }

    fn store(&mut self, segments: Vec<RecordBatch>, run: &mut Stored) -> Result<()> {
        for segment in segments {
            let encoded = encode(&segment, &self.properties)?;
            self.stored_bytes += encoded.len();
            run.open_bytes = run.open_bytes.max(decoded_bytes(&segment, 0..segment.num_rows()));
            run.segments.push(encoded);
        }
        Ok(())
    }

    fn segments(&self, sorted: &RecordBatch) -> Vec<RecordBatch> {
        let (usual_bytes, long_bytes) = segment_bytes(&self.order, self.sizes);
        let (mut segments, mut start) = (Vec::new(), 0);
        while start < sorted.num_rows() {
            let end = first_failing(start + 1..sorted.num_rows(), |last| {
                let is_few = last - start < LEAST_SEGMENT_ROWS;
                decoded_bytes(sorted, start..last + 1)
                    <= if is_few { long_bytes } else { usual_bytes }
            });
            segments.push(sorted.slice(start, end - start));
            start = end;
        }
        segments
    }
}

/// The rows of `buffer`, in order.
pub(super) fn run_of(buffer: Buffer, order: &Order, sizes: Sizes) -> Run {
    let bytes = segment_bytes(order, sizes).0.max(sizes.merge_bytes as usize / STRETCHES_PER_MERGE);
    Box::new(buffer.sorted(order, (bytes, bytes / 4)).flat_map(|stretch| match stretch {
        Ok(stretch) => {
            let all = stretch.num_rows();
            let rows = all.div_ceil(BATCHES_PER_STRETCH).max(LEAST_BATCH_ROWS);
            (0..all)
                .step_by(rows)
                .map(|start| Ok(stretch.slice(start, rows.min(all - start))))
                .collect()
        }
        Err(error) => vec![Err(error)],
    }))
}

/// What a segment takes once it is decoded, as a rule and if its rows are long.
fn segment_bytes(order: &Order, sizes: Sizes) -> (usize, usize) {
    let merge_bytes = sizes.merge_bytes as usize;
    let usual_bytes = (merge_bytes / SEGMENTS_PER_MERGE)
        .clamp(LEAST_SEGMENT_BYTES, MOST_SEGMENT_BYTES)
        .max(order.definition.schema.fields().len() * SEGMENT_BYTES_PER_COLUMN);
    (usual_bytes, usual_bytes.max(merge_bytes / LONG_SEGMENTS_PER_MERGE))
}

/// About what those `rows` of `batch` take by themselves.
fn decoded_bytes(batch: &RecordBatch, rows: Range<usize>) -> usize {
    let columns = batch.columns().iter().map(|column| {
        let text = column.as_string_opt::<i32>().map(|it| it.value_offsets());
        let offsets = text.or(column.as_binary_opt::<i32>().map(|it| it.value_offsets()));
        rows.len() * column.data_type().primitive_width().unwrap_or(size_of::<i32>())
            + offsets.map_or(0, |it| (it[rows.end] - it[rows.start]) as usize)
    });
    columns.sum()
}

/// The first of `rows` to fail `test`, or their end. Once failed, it must be failed by all that follow.
fn first_failing(rows: Range<usize>, test: impl Fn(usize) -> bool) -> usize {
    let (mut passed, mut failed) = (rows.start, rows.end);
    while passed < failed {
        let middle = passed.midpoint(failed);
        if test(middle) { passed = middle + 1 } else { failed = middle }
    }
    passed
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
        self.row..first_failing(self.row..self.current.rows(), test)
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
