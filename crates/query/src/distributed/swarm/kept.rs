//! An answer that is too long for a slot.
//!
//! A node that has such an answer writes it to the bucket in parts, under a name of its own, and then
//! claims the slot `kept` for that name. Clients are given rows only from the bucket, and a stream ends
//! well only if its parts are the ones in the slot. Whoever comes later finds the slot filled.
//!
//! Nothing is sent until the claim is decided, unless that takes long. Then the node sends its own parts
//! meanwhile, and breaks off if another node wins. What is broken off is no answer, and the client's next
//! try gets the winner's.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use apiary_bucket::Bucket;
use apiary_exec::buffers::Buffers;
use apiary_exec::error::{Error, ErrorKind, Result};
use apiary_exec::runtime::{Rows, first_rows};
use apiary_swarm::jobs::{AnswerSlot, Handle};
use arrow::array::RecordBatch;
use arrow::ipc::reader::StreamReader;
use arrow::ipc::writer::StreamWriter;
use base64::Engine;
use base64::prelude::BASE64_STANDARD;
use futures::{Stream, StreamExt, TryStreamExt, stream};
use serde::{Deserialize, Serialize};
use tokio::sync::mpsc;

use crate::distributed::exchange::{Format, frames_of, weigh};
use crate::request::Answer;

/// About how much memory the rows of a part take.
const PART_BYTES: usize = 1 << 20;
/// A frame for each of very many small batches would cost more than their rows do.
const LEAST_PIECE_BYTES: usize = 1 << 10;
const PARTS_WRITTEN_AT_ONCE: usize = 3;
const PARTS_READ_AT_ONCE: usize = 2;
/// An answer may be endless, so the writer waits for a client that is this far behind.
const MOST_PARTS_AHEAD: usize = 1_024;
/// A client that hears nothing for much longer may give up, and would never get a very long answer.
const HOLD_ROWS_BACK_FOR: Duration = Duration::from_secs(10);

/// What the slot holds.
#[derive(Serialize, Deserialize)]
struct Kept {
    versions: BTreeMap<String, u64>,
    /// The columns, as an Arrow stream without batches, in base64.
    schema: String,
    prefix: String,
    parts: usize,
}

/// The long answer of the id whose first job is `job`.
#[derive(Clone)]
pub(super) struct LongAnswer {
    pub(super) job: Arc<Handle>,
    pub(super) bucket: Bucket,
    pub(super) buffers: Buffers,
}

impl LongAnswer {
    /// The answer, if some node has written it to its end.
    pub(super) async fn find(&self) -> Result<Option<Answer>> {
        let Some(kept) = self.job.recorded_answer(AnswerSlot::Kept).await? else { return Ok(None) };
        self.open(kept).await.map(Some)
    }

    /// The answer, which is `ours` if no other node gets to the end of its own first.
    pub(super) async fn settle(self, ours: Answer) -> Result<Answer> {
        if let Some(kept) = self.job.recorded_answer(AnswerSlot::Kept).await? {
            // It holds a place, which reading may need.
            drop(ours);
            return self.open(kept).await;
        }
        let (versions, schema) = (ours.versions.clone(), ours.schema.clone());
        let (prefix, (written, mut parts)) =
            (self.job.answer_prefix(), mpsc::channel(MOST_PARTS_AHEAD));
        let mut writing = self.bucket.spawn(self.clone().write(ours, prefix.clone(), written));
        if let Some(kept) = self.bucket.env().timeout(HOLD_ROWS_BACK_FOR, &mut writing).await {
            return self.open(kept?).await;
        }
        let parts = stream::poll_fn(move |context| parts.poll_recv(context));
        let rows = self.read(Format::new(schema.clone())?, prefix.clone(), parts);
        let rows = async_stream::try_stream! {
            for await batch in rows {
                yield batch?;
            }
            if writing.await?.prefix != prefix {
                let message = "another node has answered this id meanwhile; send it again";
                Err(Error::new(ErrorKind::Unavailable, message))?;
            }
        };
        Ok(Answer { versions, schema, stream: rows.boxed() })
    }

    /// Writes all of `ours`, saying which parts have been `written`, and returns what wins the slot.
    async fn write(
        self,
        ours: Answer,
        prefix: String,
        written: mpsc::Sender<usize>,
    ) -> Result<Kept> {
        let format = Format::new(ours.schema.clone())?;
        let write_part = |(number, pieces): (usize, Result<Vec<RecordBatch>>)| {
            let (bucket, buffers, format) =
                (self.bucket.clone(), self.buffers.clone(), format.clone());
            let key = part_key(&prefix, number);
            async move {
                let (pieces, sealed_for) = (pieces?, key.clone());
                let buffer = buffers.reserve(2 * pieces.iter().map(weigh).sum::<usize>()).await?;
                let encode = move || format.encode_object(&sealed_for, &pieces);
                let object = bucket.env().compute(encode).await?;
                drop(buffer);
                bucket.put(&key, object).await?;
                Result::Ok(number)
            }
        };
        let mut uploads = in_parts(ours.stream)
            .enumerate()
            .map(write_part)
            .buffered(PARTS_WRITTEN_AT_ONCE)
            .boxed();
        let mut parts = 0;
        while let Some(number) = uploads.try_next().await? {
            written.send(number).await.ok();
            parts += 1;
        }
        drop(uploads);
        let schema = StreamWriter::try_new(Vec::new(), &ours.schema)?.into_inner()?;
        let (versions, schema) = (ours.versions, BASE64_STANDARD.encode(schema));
        let kept = Kept { versions, schema, prefix, parts };
        Ok(self.job.record_answer(AnswerSlot::Kept, kept).await?)
    }

    async fn open(&self, Kept { versions, schema, prefix, parts }: Kept) -> Result<Answer> {
        let unreadable = |_| Error::new(ErrorKind::Damaged, "the kept answer cannot be read");
        let schema = BASE64_STANDARD.decode(schema).map_err(unreadable)?;
        let schema = StreamReader::try_new(schema.as_slice(), None)?.schema();
        let format = Format::new(schema.clone())?;
        let mut rows = self.read(format, prefix, stream::iter(0..parts)).fuse().boxed();
        let stream = stream::iter(first_rows(&mut rows).await?).map(Ok).chain(rows).boxed();
        Ok(Answer { versions, schema, stream })
    }

    /// The rows of the `parts` under `prefix`. The job is not swept while they are read.
    fn read(
        &self,
        format: Format,
        prefix: String,
        parts: impl Stream<Item = usize> + Send + 'static,
    ) -> Rows {
        let this = self.clone();
        let (env, pins) = (self.bucket.env().clone(), self.job.keep_for_reading());
        let buffers = self.buffers.clone();
        let fetch = move |number| this.clone().fetch(part_key(&prefix, number));
        let rows = async_stream::try_stream! {
            let _pins = pins;
            for await frames in parts.map(fetch).buffered(PARTS_READ_AT_ONCE) {
                let (format, frames) = (format.clone(), frames?);
                // Clients who leave their rows unread must not fill the node.
                let buffer = buffers.reserve(PART_BYTES + frames.iter().map(bytes::Bytes::len).sum::<usize>()).await?;
                let decode = move || frames.iter().map(|it| format.decode(it)).collect::<Vec<_>>();
                let batches = env.compute(decode).await;
                drop(buffer);
                for batch in batches {
                    yield batch?;
                }
            }
        };
        rows.boxed()
    }

    async fn fetch(self, key: String) -> Result<Vec<bytes::Bytes>> {
        let damaged = |reason| apiary_bucket::Error::damaged(&key, reason).into();
        let Some(object) = self.bucket.get(&key).await? else {
            // It is no damage if the job has been swept, or if this is another bucket.
            self.job.confirm().await?;
            self.bucket.check_identity_after_loss().await?;
            return Err(damaged("it is missing"));
        };
        let frames = |bytes: bytes::Bytes| {
            Some(frames_of(&key, &bytes)?.into_iter().map(|frame| bytes.slice_ref(frame)).collect())
        };
        if let Some(frames) = frames(object.bytes) {
            return Ok(frames);
        }
        // The first reply may have been garbled on its way.
        let again = self.bucket.get(&key).await?.and_then(|object| frames(object.bytes));
        again.ok_or_else(|| damaged("its checksum is wrong"))
    }
}

fn part_key(prefix: &str, number: usize) -> String {
    format!("{prefix}/{number}")
}

/// The rows of each part. No part is empty.
fn in_parts(rows: Rows) -> impl Stream<Item = Result<Vec<RecordBatch>>> + Send {
    async_stream::try_stream! {
        let (mut part, mut part_bytes) = (Vec::new(), 0);
        for await batch in rows {
            let batch = batch?;
            let (rows, pieces) = (batch.num_rows(), weigh(&batch).div_ceil(PART_BYTES).max(1));
            let step = (rows / pieces).max(1);
            // A few rows can hold on to the buffers of many more.
            let held_bytes = (batch.get_array_memory_size() / pieces / 4).min(PART_BYTES);
            for start in (0..rows).step_by(step) {
                let piece = batch.slice(start, step.min(rows - start));
                part_bytes += weigh(&piece).max(held_bytes).max(LEAST_PIECE_BYTES);
                part.push(piece);
                if part_bytes >= PART_BYTES {
                    yield std::mem::take(&mut part);
                    part_bytes = 0;
                }
            }
        }
        if !part.is_empty() {
            yield part;
        }
    }
}
