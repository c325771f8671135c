//! Sorting more rows than fit in memory, without a disk.
//!
//! A board's disk may be full or stalled. But sorted readings shrink tenfold as Parquet, so the
//! runs of an ordinary merge sort are kept in memory in that form. Each is a queue of small
//! segments that are freed as the merge passes them, while its output grows in their place.

use std::sync::Arc;

use apiary_table::{Definition, Error, Result};
use arrow::array::{ArrayRef, RecordBatch, UInt32Array};
use arrow::compute::interleave_record_batch;
use arrow::datatypes::DataType;
use arrow::row::{Row, RowConverter, Rows, SortField};
use bytes::Bytes;
use parquet::arrow::ArrowWriter;
use parquet::arrow::arrow_reader::ParquetRecordBatchReader;
use parquet::arrow::arrow_writer::ArrowWriterOptions;
use parquet::basic::{Compression, Encoding, ZstdLevel};
use parquet::file::properties::{EnabledStatistics, WriterProperties};
use parquet::schema::types::ColumnPath;

use super::cut::{Outputs, PLACES_PER_OUTPUT};

/// The merge holds one decoded segment of each run.
const SEGMENT_BYTES: usize = 384 << 10;
/// Each column of a segment has a fixed cost, so those of a wide table are larger.
const SEGMENT_BYTES_PER_COLUMN: usize = 2 << 10;
const LEAST_SEGMENT_ROWS: usize = 16;
/// What sorting needs for each row beside the row and its key.
const SORT_BYTES_PER_ROW: usize = 48;

/// Batches that follow each other in order.
type Run = Box<dyn Iterator<Item = Result<RecordBatch>> + Send>;

/// Puts rows in order of output, slice, series and time.
/// Equal rows stay in the order of their runs.
pub(super) struct Sorter {
    order: Order,
    buffer: Vec<Keyed>,
    buffered_bytes: usize,
    most_buffered_bytes: usize,
    runs: Vec<Run>,
}

struct Order {
    outputs: Arc<Outputs>,
    definition: Arc<Definition>,
    sort_columns: Vec<usize>,
    converter: RowConverter,
}

/// Rows, and for each a key whose bytes compare as the rows should.
struct Keyed {
    batch: RecordBatch,
    keys: Rows,
}

impl Order {
    fn places(&self, batch: &RecordBatch) -> UInt32Array {
        match self.definition.times_micros(batch) {
            Some(times) => self.outputs.places(&times),
            None => UInt32Array::from_value(0, batch.num_rows()),
        }
    }

    fn key(&self, batch: RecordBatch) -> Result<Keyed> {
        let mut columns = vec![Arc::new(self.places(&batch)) as ArrayRef];
        columns.extend(self.sort_columns.iter().map(|&column| batch.column(column).clone()));
        Ok(Keyed {
            keys: self.converter.convert_columns(&columns).map_err(Error::internal)?,
            batch,
        })
    }
}

impl Sorter {
    pub(super) fn new(
        definition: &Arc<Definition>,
        outputs: Arc<Outputs>,
        most_buffered_bytes: usize,
    ) -> Result<Sorter> {
        let (schema, sort_columns) = (&definition.schema, definition.sort_columns());
        let types = sort_columns.iter().map(|&column| schema.field(column).data_type().clone());
        let fields = [DataType::UInt32].into_iter().chain(types).map(SortField::new).collect();
        let converter = RowConverter::new(fields).map_err(Error::internal)?;
        let order = Order { outputs, definition: definition.clone(), sort_columns, converter };
        Ok(Sorter {
            order,
            buffer: Vec::new(),
            buffered_bytes: 0,
            most_buffered_bytes,
            runs: Vec::new(),
        })
    }

    pub(super) fn push(&mut self, batch: RecordBatch) -> Result<()> {
        let keyed = self.order.key(batch)?;
        self.buffered_bytes += keyed.batch.get_array_memory_size()
            + keyed.keys.size()
            + keyed.batch.num_rows() * SORT_BYTES_PER_ROW;
        self.buffer.push(keyed);
        if self.buffered_bytes > self.most_buffered_bytes {
            self.shrink_buffer()?;
        }
        Ok(())
    }

    /// Adds rows that are in order already. They are not read until the merge needs them.
    pub(super) fn push_run(&mut self, run: Run) {
        self.runs.push(run);
    }

    fn shrink_buffer(&mut self) -> Result<()> {
        let segments =
            self.sort_buffer().map(|batch| encode(&batch?)).collect::<Result<Vec<_>>>()?;
        self.runs.push(Box::new(segments.into_iter().map(decode)));
        Ok(())
    }

    fn sort_buffer(&mut self) -> Run {
        let buffer = std::mem::take(&mut self.buffer);
        self.buffered_bytes = 0;
        let order = in_order(buffer.iter().map(|keyed| (&keyed.keys, 0..keyed.keys.num_rows())));
        let batches: Vec<_> = buffer.into_iter().map(|keyed| keyed.batch).collect();
        let bytes: usize = batches.iter().map(RecordBatch::get_array_memory_size).sum();
        let columns = self.order.definition.schema.fields().len();
        let segment_bytes = SEGMENT_BYTES.max(columns * SEGMENT_BYTES_PER_COLUMN);
        let segment_rows = (order.len() * segment_bytes / bytes.max(1)).max(LEAST_SEGMENT_ROWS);
        Box::new((0..order.len()).step_by(segment_rows).map(move |start| {
            let rows = &order[start..order.len().min(start + segment_rows)];
            interleave_record_batch(&Vec::from_iter(&batches), rows).map_err(Error::internal)
        }))
    }

    pub(super) fn finish(mut self) -> Result<Merge> {
        let last = self.sort_buffer();
        let mut cursors = Vec::new();
        for run in self.runs.into_iter().chain([last]) {
            cursors.extend(Cursor::at_next_batch(run, &self.order)?);
        }
        Ok(Merge { order: self.order, cursors })
    }
}

/// The given rows of each source, in order, as (source, row). The sort is stable, and quick on
/// stretches that are in order already.
fn in_order<'a>(
    sources: impl Iterator<Item = (&'a Rows, std::ops::Range<usize>)>,
) -> Vec<(usize, usize)> {
    let mut entries: Vec<(&[u8], u32, u32)> = Vec::new();
    for (source, (keys, rows)) in sources.enumerate() {
        entries.extend(rows.map(|row| (keys.row(row).data(), source as u32, row as u32)));
    }
    entries.sort_by_key(|(key, ..)| *key);
    entries.iter().map(|&(_, source, row)| (source as usize, row as usize)).collect()
}

/// The rows of all runs, in order.
pub(super) struct Merge {
    order: Order,
    cursors: Vec<Cursor>,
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
        Ok(Some(Cursor { current: order.key(batch?)?, row: 0, rest }))
    }

    fn last_key(&self) -> Row<'_> {
        self.current.keys.row(self.current.keys.num_rows() - 1)
    }
}

impl Merge {
    /// The next rows, with the output that each batch belongs to. Empty at the end.
    ///
    /// No row that is yet to be read can come before the least of the cursors' last rows. So all
    /// rows up to that one are passed on together, with no comparison made one row at a time.
    pub(super) fn next_batches(&mut self) -> Result<Vec<(u32, RecordBatch)>> {
        let lasts = self.cursors.iter().enumerate().map(|(run, cursor)| (cursor.last_key(), run));
        let Some(frontier) = lasts.min() else { return Ok(Vec::new()) };
        let due = |(run, cursor): (usize, &Cursor)| {
            let keys = &cursor.current.keys;
            let is_later = |&row: &usize| (keys.row(row), run) > frontier;
            cursor.row..(cursor.row..keys.num_rows()).find(is_later).unwrap_or(keys.num_rows())
        };
        let due: Vec<_> = self.cursors.iter().enumerate().map(due).collect();
        let spent = frontier.1;

        let order = in_order(self.cursors.iter().map(|it| &it.current.keys).zip(due.clone()));
        let batches: Vec<_> = self.cursors.iter().map(|cursor| &cursor.current.batch).collect();
        let merged = interleave_record_batch(&batches, &order).map_err(Error::internal)?;

        self.cursors.iter_mut().zip(due).for_each(|(cursor, due)| cursor.row = due.end);
        if let Some(cursor) = Cursor::at_next_batch(self.cursors.remove(spent).rest, &self.order)? {
            self.cursors.insert(spent, cursor);
        }

        let places = self.order.places(&merged);
        let stretches =
            places.values().chunk_by(|a, b| a / PLACES_PER_OUTPUT == b / PLACES_PER_OUTPUT);
        let mut start = 0;
        let batches = stretches.map(|stretch| {
            start += stretch.len();
            (stretch[0] / PLACES_PER_OUTPUT, merged.slice(start - stretch.len(), stretch.len()))
        });
        Ok(batches.collect())
    }
}

fn encode(batch: &RecordBatch) -> Result<Bytes> {
    let mut properties = WriterProperties::builder()
        .set_compression(Compression::ZSTD(ZstdLevel::default()))
        .set_statistics_enabled(EnabledStatistics::None);
    for field in batch.schema().fields().iter().filter(|field| field.data_type().is_temporal()) {
        let column = ColumnPath::new(vec![field.name().clone()]);
        properties = properties
            .set_column_dictionary_enabled(column.clone(), false)
            .set_column_encoding(column, Encoding::DELTA_BINARY_PACKED);
    }
    let options = ArrowWriterOptions::new().with_properties(properties.build());
    let encode = || {
        let options = options.with_skip_arrow_metadata(true);
        let mut writer = ArrowWriter::try_new_with_options(Vec::new(), batch.schema(), options)?;
        writer.write(batch)?;
        writer.into_inner()
    };
    Ok(encode().map_err(Error::internal)?.into_boxed_slice().into())
}

fn decode(segment: Bytes) -> Result<RecordBatch> {
    let mut reader =
        ParquetRecordBatchReader::try_new(segment, usize::MAX).map_err(Error::internal)?;
    reader.next().ok_or_else(|| Error::internal("a segment is empty"))?.map_err(Error::internal)
}
