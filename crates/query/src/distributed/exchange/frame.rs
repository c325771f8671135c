//! One batch of rows as bytes.
//!
//! ```text
//! checksum: u64 | length: u32 | raw length: u32 | zstd(Arrow IPC messages of one batch)
//! ```
//!
//! The checksum also covers the object's key and the frame's offset in it, so that the right bytes
//! in the wrong place fail it too. The schema is left out: both sides have it from the plan, and it
//! would outweigh the rows of a small bucket.

use std::cell::RefCell;
use std::panic::{AssertUnwindSafe, catch_unwind};
use std::sync::Arc;

use apiary_exec::runtime::batches::{compact, without_slack};
use arrow::array::{RecordBatch, RecordBatchOptions};
use arrow::buffer::Buffer;
use arrow::datatypes::SchemaRef;
use arrow::ipc::MetadataVersion;
use arrow::ipc::reader::StreamDecoder;
use arrow::ipc::writer::{IpcWriteOptions, StreamWriter};
use bytes::Bytes;
use datafusion::common::{Result, exec_datafusion_err, internal_datafusion_err};
use zstd::bulk::{Compressor, Decompressor};

use crate::distributed::proof::hash;

const CHECKSUM_BYTES: usize = 8;
const HEADER_BYTES: usize = CHECKSUM_BYTES + 8;

const ZSTD_LEVEL: i32 = 1;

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
        let columns = batch.columns().iter().map(without_slack).collect::<Result<_>>()?;
        let rows = RecordBatchOptions::new().with_row_count(Some(batch.num_rows()));
        let batch = RecordBatch::try_new_with_options(Arc::clone(&self.schema), columns, &rows)?;
        let mut writer = stream_writer(&self.schema)?;
        writer.write(&batch)?;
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
        let raw = DECOMPRESSOR
            .with_borrow_mut(|zstd| zstd.decompress(&frame[HEADER_BYTES..], raw_length(frame)))?;
        let mut decoder = StreamDecoder::new();
        decoder.decode(&mut self.preamble.clone())?;
        let mut raw = Buffer::from_vec(raw);
        // Arrow panics on some rows that were damaged before they were sealed.
        let batch = catch_unwind(AssertUnwindSafe(|| decoder.decode(&mut raw)));
        let batch = match batch.map_err(|_| internal_datafusion_err!("a frame is damaged"))?? {
            Some(batch) => Some(batch),
            // The decoder holds back a batch without a body until it sees what follows.
            None => decoder.decode(&mut Buffer::from([0xff_u8; 4]))?,
        };
        batch.ok_or_else(|| internal_datafusion_err!("a frame holds no batch"))
    }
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
    use arrow::array::{ArrayRef, Int64Array, StringViewArray};

    use super::*;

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
