//! One batch of rows as bytes.
//!
//! ```text
//! checksum: u64 | length: u32 | raw length: u32 | zstd(Arrow IPC messages of one batch | packed columns | their length: u32)
//! ```
//!
//! The checksum also covers the object's key and the frame's offset in it, so that the right bytes
//! in the wrong place fail it too. The schema is left out: both sides have it from the plan, and it
//! would outweigh the rows of a small bucket.
//!
//! A site's uplink bounds every shuffle, and zstd makes little of times and readings. So where it pays they are
//! [packed](pack_values) as in a copy by series, and the batch has zeros in their place. So are lists of doubles,
//! which are the states of quantiles.

use std::cell::RefCell;
use std::panic::{AssertUnwindSafe, catch_unwind};
use std::sync::Arc;

use apiary_exec::runtime::batches::{compact, without_slack};
use apiary_table::series_copy::{pack_values, unpack_values};
use arrow::array::{
    Array, ArrayRef, AsArray, ListArray, RecordBatch, RecordBatchOptions, make_array,
};
use arrow::buffer::Buffer;
use arrow::datatypes::{DataType, SchemaRef, TimestampMicrosecondType};
use arrow::ipc::MetadataVersion;
use arrow::ipc::reader::StreamDecoder;
use arrow::ipc::writer::{IpcWriteOptions, StreamWriter};
use bytes::Bytes;
use datafusion::common::{DataFusionError, Result, exec_datafusion_err, internal_datafusion_err};
use zstd::bulk::{Compressor, Decompressor};

use crate::distributed::proof::hash;

const CHECKSUM_BYTES: usize = 8;
const HEADER_BYTES: usize = CHECKSUM_BYTES + 8;

const ZSTD_LEVEL: i32 = 1;

const LEAST_PACKED_ROWS: usize = 256;
/// Times that fall more often than once in this many rows are not taken to show where series end.
const LEAST_SERIES_ROWS: usize = 32;

/// The number and the values of each column that is packed.
type Packed = Vec<(usize, Bytes)>;

thread_local! {
    // To make one costs more than most frames do.
    static COMPRESSOR: RefCell<Compressor<'static>> =
        RefCell::new(Compressor::new(ZSTD_LEVEL).expect("zstd has this level"));
    static DECOMPRESSOR: RefCell<Decompressor<'static>> = RefCell::default();
}

/// Turns batches of one schema into frames and back.
#[derive(Clone)]
pub(in crate::distributed) struct Format {
    pub schema: SchemaRef,
    /// How an Arrow stream of this schema begins.
    preamble: Buffer,
}

fn stream_writer(schema: &SchemaRef) -> Result<StreamWriter<Vec<u8>>> {
    let options = IpcWriteOptions::try_new(16, false, MetadataVersion::V5)?;
    Ok(StreamWriter::try_new_with_options(Vec::new(), schema, options)?)
}

impl Format {
    pub(in crate::distributed) fn new(schema: SchemaRef) -> Result<Self> {
        let preamble = Buffer::from(stream_writer(&schema)?.get_ref().as_slice());
        Ok(Self { schema, preamble })
    }

    /// The frame of `batch`, which has yet to be given its place and [`seal`]ed.
    pub(super) fn encode(&self, batch: &RecordBatch) -> Result<Vec<u8>> {
        let mut columns = batch.columns().iter().map(without_slack).collect::<Result<Vec<_>>>()?;
        let packed = postcard::to_stdvec(&pack(&mut columns)?).expect("they are plain data");
        let rows = RecordBatchOptions::new().with_row_count(Some(batch.num_rows()));
        let batch = RecordBatch::try_new_with_options(Arc::clone(&self.schema), columns, &rows)?;
        let mut writer = stream_writer(&self.schema)?;
        writer.write(&batch)?;
        writer.get_mut().extend(&packed);
        writer.get_mut().extend((packed.len() as u32).to_le_bytes());
        let raw = &writer.get_ref()[self.preamble.len()..];
        let compressed = COMPRESSOR.with_borrow_mut(|zstd| zstd.compress(raw))?;
        let length = |bytes: &[u8]| match u32::try_from(bytes.len()) {
            Ok(length) => Ok(length.to_le_bytes()),
            Err(_) => Err(exec_datafusion_err!("a row is too large to send to another node")),
        };
        Ok([&[0; CHECKSUM_BYTES][..], &length(&compressed)?, &length(raw)?, &compressed].concat())
    }

    /// An object for `key` with a frame for each of `batches`. An empty frame marks its end, for a reader
    /// that has not been told its length.
    pub(in crate::distributed) fn encode_object(
        &self,
        key: &str,
        batches: &[RecordBatch],
    ) -> Result<Bytes> {
        let mut object = Vec::new();
        // A slice of a column of lists would be written with the strings of all the other slices.
        let frames = batches.iter().map(|batch| self.encode(&compact(batch)?));
        for frame in frames.chain([Ok(vec![0; HEADER_BYTES])]) {
            let mut frame = frame?;
            seal(&mut frame, key, object.len() as u64);
            object.extend(frame);
        }
        Ok(object.into())
    }

    /// The batch in `frame`, which must be [`is_intact`].
    pub(in crate::distributed) fn decode(&self, frame: &[u8]) -> Result<RecordBatch> {
        let mut raw = DECOMPRESSOR
            .with_borrow_mut(|zstd| zstd.decompress(&frame[HEADER_BYTES..], raw_length(frame)))?;
        let packed = take_packed(&mut raw).ok_or_else(damaged)?;
        let mut decoder = StreamDecoder::new();
        decoder.decode(&mut self.preamble.clone())?;
        let mut raw = Buffer::from_vec(raw);
        // Arrow panics on some rows that were damaged before they were sealed.
        let batch = catch_unwind(AssertUnwindSafe(|| decoder.decode(&mut raw)));
        let batch = match batch.map_err(|_| damaged())?? {
            Some(batch) => Some(batch),
            // The decoder holds back a batch without a body until it sees what follows.
            None => decoder.decode(&mut Buffer::from([0xff_u8; 4]))?,
        };
        let batch = batch.ok_or_else(|| internal_datafusion_err!("a frame holds no batch"))?;
        let (schema, mut columns, rows) = batch.into_parts();
        for (number, values) in packed {
            let column = columns.get_mut(number).ok_or_else(damaged)?;
            let items = list_of_doubles(column).map_or(&*column, ListArray::values);
            *column = with_items(column, unpack_values(&values, items).ok_or_else(damaged)?)?;
        }
        let rows = RecordBatchOptions::new().with_row_count(Some(rows));
        Ok(RecordBatch::try_new_with_options(schema, columns, &rows)?)
    }
}

fn damaged() -> DataFusionError {
    internal_datafusion_err!("a frame is damaged")
}

/// `column`, if it has lists of doubles and is no slice of more.
fn list_of_doubles(column: &ArrayRef) -> Option<&ListArray> {
    let lists = column.as_list_opt::<i32>().filter(|it| it.value_type() == DataType::Float64)?;
    let (first, end) = (lists.offsets()[0], lists.offsets()[lists.len()]);
    (first == 0 && end as usize == lists.values().len()).then_some(lists)
}

/// `column` with other `items`, if it is a [`list_of_doubles`]; or else just those.
fn with_items(column: &ArrayRef, items: ArrayRef) -> Result<ArrayRef> {
    let Some(lists) = list_of_doubles(column) else { return Ok(items) };
    let (field, offsets, _, nulls) = lists.clone().into_parts();
    Ok(Arc::new(ListArray::try_new(field, offsets, items, nulls)?))
}

/// Packs those of `columns` that then take under half their size, and puts zeros in place of their values.
/// Lists need save only a quarter, since their values are often unrounded.
fn pack(columns: &mut [ArrayRef]) -> Result<Packed> {
    let (rows, mut packed) = (columns.first().map_or(0, |it| it.len()), Packed::new());
    let times = columns.iter().find_map(|it| it.as_primitive_opt::<TimestampMicrosecondType>());
    let falls = |&row: &usize| times.is_some_and(|it| it.value(row) < it.value(row - 1));
    let mut ends = Vec::from_iter((1..rows).filter(falls));
    if ends.len() * LEAST_SERIES_ROWS > rows {
        ends.clear();
    }
    ends.push(rows);
    for (number, column) in columns.iter_mut().enumerate() {
        use DataType::{Float64, Int64, Timestamp};
        let (items, ends, most_item_bytes) = match list_of_doubles(column) {
            Some(lists) => {
                let filled = lists.offsets().array_windows().filter(|[start, end]| start < end);
                (lists.values(), &Vec::from_iter(filled.map(|[_, end]| *end as usize)), 6)
            }
            None => (&*column, &ends, 4),
        };
        if matches!(items.data_type(), Int64 | Float64 | Timestamp(..))
            && items.len()
                >= LEAST_PACKED_ROWS.max(ends.len().saturating_sub(1) * LEAST_SERIES_ROWS)
            && let Some(values) = pack_values(items, ends)
            && values.len() < most_item_bytes * items.len()
        {
            let zeros = vec![Buffer::from_vec(vec![0_i64; items.len()])];
            let zeros = make_array(items.to_data().into_builder().buffers(zeros).build()?);
            *column = with_items(column, zeros)?;
            packed.push((number, values.into()));
        }
    }
    Ok(packed)
}

/// Takes the packed columns off the end of `raw`.
fn take_packed(raw: &mut Vec<u8>) -> Option<Packed> {
    let (rest, length) = raw.split_last_chunk()?;
    let start = rest.len().checked_sub(u32::from_le_bytes(*length) as usize)?;
    let packed = postcard::from_bytes(&rest[start..]).ok()?;
    raw.truncate(start);
    Some(packed)
}

fn field(frame: &[u8], offset: usize) -> Option<usize> {
    Some(u32::from_le_bytes(*frame.get(offset..)?.first_chunk()?) as usize)
}

/// The length of the frame that `bytes` begins with, if there are enough to tell.
pub(super) fn length(bytes: &[u8]) -> Option<usize> {
    Some(HEADER_BYTES + field(bytes, CHECKSUM_BYTES)?)
}

/// The size of a frame's batch in memory.
pub(super) fn raw_length(frame: &[u8]) -> usize {
    field(frame, CHECKSUM_BYTES + 4).expect("a frame has a header")
}

fn checksum(frame: &[u8], key: &str, offset: u64) -> [u8; CHECKSUM_BYTES] {
    hash(hash(offset, key.as_bytes()), &frame[CHECKSUM_BYTES..]).to_le_bytes()
}

pub(super) fn seal(frame: &mut [u8], key: &str, offset: u64) {
    let checksum = checksum(frame, key, offset);
    frame[..CHECKSUM_BYTES].copy_from_slice(&checksum);
}

pub(super) fn is_intact(frame: &[u8], key: &str, offset: u64) -> bool {
    frame[..CHECKSUM_BYTES] == checksum(frame, key, offset)
}

#[cfg(test)]
mod tests {
    use arrow::array::{Float64Array, Int64Array, StringViewArray, TimestampMicrosecondArray};
    use arrow::datatypes::Float64Type;

    use super::*;

    #[test]
    fn sorted_lists_of_close_doubles_take_half_their_size_and_every_bit_comes_back() {
        let volts = |count: u64| {
            let noise = |row: u64| hash(count, &row.to_le_bytes()) as f64 / u64::MAX as f64;
            let mut volts = Vec::from_iter((0..count).map(|row| 3.7 + noise(row) / 5e3));
            volts.sort_by(f64::total_cmp);
            Some(Vec::from_iter(volts.into_iter().map(Some)))
        };
        let odd = Some(vec![Some(-0.0), None, Some(f64::NAN), Some(f64::NEG_INFINITY)]);
        let lists = [None, volts(3_000), Some(Vec::new()), odd, volts(2_000), None];
        let lists = Arc::new(ListArray::from_iter_primitive::<Float64Type, _, _>(lists));
        let batch = RecordBatch::try_from_iter([("values", lists as ArrayRef)]).unwrap();
        let format = Format::new(batch.schema()).unwrap();
        for (first, end) in (0..=6).flat_map(|end| (0..=end).map(move |first| (first, end))) {
            let slice = batch.slice(first, end - first);
            assert_eq!(format.decode(&format.encode(&slice).unwrap()).unwrap(), slice);
        }
        let bytes = format.encode(&batch).unwrap().len();
        assert!(bytes < 4 * 5_000, "{bytes}");
    }

    #[test]
    fn readings_take_about_two_bytes_a_row_and_every_bit_comes_back() {
        let noise = |row: i64, of: u64| (hash(of, &row.to_le_bytes()) % of) as i64;
        let times = (0..8_200).map(|row| (row % 1_200 * 1_000 + noise(row, 40)) * 1_000);
        let reading = |row| Some((200 + row / 1_200 * 30 + noise(row, 16)) as f64 / 10.0);
        let with = |odd| (0..8_200).map(move |row| if row % 999 == 9 { odd } else { reading(row) });
        let times: ArrayRef = Arc::new(TimestampMicrosecondArray::from_iter_values(times));
        for (odd, is_packed) in
            [(None, true), (Some(-999.0), true), (Some(-0.0), false), (Some(f64::NAN), false)]
        {
            let readings = Arc::new(Float64Array::from_iter(with(odd)));
            let batch = RecordBatch::try_from_iter([("ts", times.clone()), ("x", readings)]);
            let batch = batch.unwrap().slice(3, 8_192);
            let format = Format::new(batch.schema()).unwrap();
            let frame = format.encode(&batch).unwrap();
            assert_eq!(format.decode(&frame).unwrap(), batch);
            assert!(!is_packed || frame.len() < 2 * batch.num_rows(), "{}", frame.len());
        }
    }

    #[test]
    fn damage_beneath_the_checksum_neither_panics_nor_exhausts_memory() {
        let numbers: ArrayRef = Arc::new(Int64Array::from(vec![Some(1), None]));
        let texts: ArrayRef = Arc::new(StringViewArray::from(vec!["oat", "longer than a view"]));
        let batch = RecordBatch::try_from_iter([("n", numbers), ("s", texts)]).unwrap();
        let format = Format::new(batch.schema()).unwrap();
        let frame = format.encode(&batch).unwrap();
        assert_eq!(format.decode(&frame).unwrap(), batch);

        let raw = zstd::decode_all(&frame[HEADER_BYTES..]).unwrap();
        let mut refused = 0;
        for (at, change) in (0..raw.len()).flat_map(|at| [1, 0x40, 0xff].map(|it| (at, it))) {
            let mut damaged = raw.clone();
            damaged[at] ^= change;
            let damaged = zstd::bulk::compress(&damaged, ZSTD_LEVEL).unwrap();
            refused +=
                usize::from(format.decode(&[&frame[..HEADER_BYTES], &damaged].concat()).is_err());
        }
        assert!(refused > raw.len());
    }
}
