//! An Arrow IPC stream.
//!
//! Arrow's own stream readers allocate whatever a message declares, and take a stream that stops
//! between two messages for a whole one. So the framing is done here: each message is weighed
//! before Arrow decodes it, and only the end-of-stream marker ends a stream.

use std::collections::HashMap;
use std::io::{self, Read};
use std::sync::Arc;

use arrow::array::{ArrayRef, RecordBatch};
use arrow::buffer::Buffer;
use arrow::datatypes::SchemaRef;
use arrow::ipc::reader::{read_dictionary, read_record_batch};
use arrow::ipc::{self, CompressionType, Message, MessageHeader};
use bytes::{Buf, Bytes};
use flatbuffers::VerifierOptions;

use super::conform::{Conformer, with_unchecked_views};
use super::{Error, Flaw, Limits, Reader};

const CONTINUATION: i32 = -1;
/// Enough to describe thousands of columns.
const MAX_HEADER_BYTES: usize = 1 << 20;
/// The parts of a header may be shared, so that one long name serves for every column. Arrow copies each.
const MAX_SPELLED_OUT_HEADER_BYTES: usize = 8 * MAX_HEADER_BYTES;
/// A sound stream's deltas can copy far more than it holds, and copying is quick. So many times the limit
/// on its expansion are not counted, up to a second or two of work.
const FREE_COPIES: usize = 8;
const MOST_FREE_COPY_BYTES: usize = 2 << 30;

/// Where a stream comes from.
pub(super) trait Source: Send {
    /// Exactly the next `len` bytes.
    fn next_bytes(&mut self, len: usize) -> Result<Bytes, Error>;
    /// Checks that nothing is left.
    fn finish(&mut self) -> Result<(), Error>;
}

impl Source for Bytes {
    fn next_bytes(&mut self, len: usize) -> Result<Bytes, Error> {
        if len > self.len() {
            return Err(damaged("it stops before its end-of-stream marker"));
        }
        Ok(self.split_to(len))
    }

    fn finish(&mut self) -> Result<(), Error> {
        if self.is_empty() { Ok(()) } else { Err(damaged("it goes on after its end")) }
    }
}

pub(super) struct Ipc<S> {
    source: S,
    table: SchemaRef,
    limits: Limits,
    /// The stream's own schema, once read, and how to get from it to the table's.
    schema: Option<(SchemaRef, Conformer)>,
    dictionaries: HashMap<i64, ArrayRef>,
    /// What each of them took to decode, counted against the working memory while it is kept.
    dictionary_bytes: HashMap<i64, usize>,
    /// All that has been inflated or copied to read the messages, of which few rows or none may come.
    unpacked_bytes: usize,
    /// How much more may be copied before that counts.
    free_copy_bytes: usize,
}

impl<S: Source> Reader for Ipc<S> {
    fn read(&mut self) -> Result<Option<RecordBatch>, Error> {
        loop {
            if let Some((_, conformer)) = &mut self.schema
                && let Some(batch) = conformer.next_batch()?
            {
                self.limits.check_total(conformer.value_bytes)?;
                return Ok(Some(batch));
            }
            let Some(header) = next_header(&mut self.source)? else {
                self.source.finish()?;
                return self.schema.as_ref().map(|_| None).ok_or_else(no_schema);
            };
            let (message, body) = with_body(&header, &mut self.source)?;
            self.accept(message, body.into())?;
            self.limits.check_total(self.unpacked_bytes)?;
        }
    }
}

impl<S: Source> Ipc<S> {
    pub(super) fn new(source: S, table: SchemaRef, limits: Limits) -> Ipc<S> {
        let (dictionaries, dictionary_bytes) = Default::default();
        Ipc {
            source,
            table,
            limits,
            schema: None,
            dictionaries,
            dictionary_bytes,
            unpacked_bytes: 0,
            free_copy_bytes: MOST_FREE_COPY_BYTES
                .min(limits.total_bytes.saturating_mul(FREE_COPIES)),
        }
    }

    fn accept(&mut self, message: Message<'_>, body: Buffer) -> Result<(), Error> {
        let version = message.version();
        let kept_bytes: usize = self.dictionary_bytes.values().sum();
        let room_bytes = self.limits.working_bytes.saturating_sub(kept_bytes);

        let Some((schema, conformer)) = &mut self.schema else {
            let schema = message.header_as_schema().ok_or_else(no_schema)?;
            if !schema.endianness().equals_to_target_endianness() {
                return Err(damaged("it is big-endian"));
            }
            let schema = ipc::convert::fb_to_schema(schema);
            super::check_pandas_index(&schema, &self.table)?;
            let conformer = Conformer::new(&schema, self.table.clone())?;
            self.schema = Some((Arc::new(with_unchecked_views(&schema)), conformer));
            return Ok(());
        };
        if let Some(batch) = message.header_as_record_batch() {
            self.unpacked_bytes += weigh(batch, &body, room_bytes)?;
            let batch =
                read_record_batch(&body, batch, schema.clone(), &self.dictionaries, None, &version);
            conformer.start(batch.map_err(damaged)?);
        } else if let Some(dictionary) = message.header_as_dictionary_batch() {
            let values = dictionary.data().ok_or_else(|| damaged("a dictionary has no values"))?;
            let bytes = weigh(values, &body, room_bytes)?;
            let extended = self.dictionaries.get(&dictionary.id()).filter(|_| dictionary.isDelta());
            let copied_bytes = extended.map_or(0, bytes_to_copy);
            self.unpacked_bytes += bytes + copied_bytes.saturating_sub(self.free_copy_bytes);
            self.free_copy_bytes = self.free_copy_bytes.saturating_sub(copied_bytes);
            read_dictionary(&body, dictionary, schema, &mut self.dictionaries, &version)
                .map_err(damaged)?;
            let kept = self.dictionary_bytes.entry(dictionary.id()).or_default();
            *kept = if dictionary.isDelta() { *kept + bytes } else { bytes };
        } else if message.header_type() != MessageHeader::NONE {
            return Err(damaged("a message is neither rows nor a dictionary"));
        }
        Ok(())
    }
}

/// Arrow copies a whole dictionary to add to it.
fn bytes_to_copy(dictionary: &ArrayRef) -> usize {
    dictionary.to_data().buffers().iter().map(|buffer| size_of::<Buffer>() + buffer.len()).sum()
}

/// `None` at the end-of-stream marker.
fn next_header(source: &mut impl Source) -> Result<Option<Bytes>, Error> {
    let mut len = source.next_bytes(4)?.get_i32_le();
    if len == CONTINUATION {
        len = source.next_bytes(4)?.get_i32_le();
    }
    match usize::try_from(len) {
        Ok(0) => Ok(None),
        Ok(len @ ..=MAX_HEADER_BYTES) => source.next_bytes(len).map(Some),
        _ => Err(damaged("a message does not start where one should")),
    }
}

fn with_body<'a>(
    header: &'a [u8],
    source: &mut impl Source,
) -> Result<(Message<'a>, Bytes), Error> {
    let limits =
        VerifierOptions { max_apparent_size: MAX_SPELLED_OUT_HEADER_BYTES, ..Default::default() };
    let message = ipc::root_as_message_with_opts(&limits, header)
        .map_err(|_| damaged("a message has an unreadable header"))?;
    Ok((message, source.next_bytes(length(message.bodyLength())?)?))
}

/// Whether any message is compressed, up to the point where the stream ends or stops making sense.
pub(super) fn is_compressed(mut stream: Bytes) -> bool {
    while let Ok(Some(header)) = next_header(&mut stream)
        && let Ok((message, _)) = with_body(&header, &mut stream)
    {
        let values = || message.header_as_dictionary_batch()?.data();
        if message
            .header_as_record_batch()
            .or_else(values)
            .is_some_and(|b| b.compression().is_some())
        {
            return true;
        }
    }
    false
}

/// The memory that Arrow will allocate to decode a message, if that is at most `room_bytes`.
fn weigh(batch: ipc::RecordBatch<'_>, body: &[u8], room_bytes: usize) -> Result<usize, Error> {
    length(batch.length())?;
    let codec = batch.compression().map(|compression| compression.codec());
    let (mut stored_bytes, mut inflated_bytes) = (0, 0);
    for buffer in batch.buffers().into_iter().flatten() {
        let (offset, len) = (length(buffer.offset())?, length(buffer.length())?);
        // Buffers that overlap could make one small body serve for a thousand columns.
        stored_bytes += len;
        let Some(stored) = body.get(offset..offset + len).filter(|_| stored_bytes <= body.len())
        else {
            return Err(damaged("a message's buffers do not fit in it"));
        };
        let (Some(codec), Some((declared, frame))) = (codec, stored.split_first_chunk()) else {
            continue;
        };
        let Ok(declared) = usize::try_from(i64::from_le_bytes(*declared)) else {
            continue; // This buffer was left uncompressed.
        };
        if declared > room_bytes - inflated_bytes {
            return Err(Error::TooLarge(format!(
                "a record batch inflates to more than the {} MiB that this node has for one; \
                 write the stream in smaller record batches",
                room_bytes >> 20
            )));
        }
        inflated_bytes += declared;
        if codec == CompressionType::LZ4_FRAME {
            check_lz4_len(frame, declared)?;
        }
    }
    Ok(inflated_bytes)
}

/// Arrow stops zstd at the size declared, but reads LZ4 to its end whatever that takes.
fn check_lz4_len(frame: &[u8], declared: usize) -> Result<(), Error> {
    let mut inflated = lz4_flex::frame::FrameDecoder::new(frame).take(declared as u64 + 1);
    if io::copy(&mut inflated, &mut io::sink()).map_err(damaged)? > declared as u64 {
        return Err(damaged("a buffer inflates to more than it declares"));
    }
    Ok(())
}

fn length(declared: i64) -> Result<usize, Error> {
    usize::try_from(declared).map_err(|_| damaged("it declares a negative length"))
}

fn no_schema() -> Error {
    damaged("it does not begin with a schema")
}

fn damaged(reason: impl ToString) -> Error {
    let reason = reason.to_string();
    Flaw::new(format!("the body is not a whole Arrow IPC stream: {reason:.300}")).into()
}
