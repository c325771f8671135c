//! The rows of an answer in the bucket: writing them in parts, and reading them back on any node.

use std::collections::BTreeMap;
use std::sync::Arc;

use apiary_bucket::{Bucket, Task};
use apiary_exec::buffers::Buffers;
use apiary_exec::error::{Error, ErrorKind, Result};
use apiary_exec::runtime::{Rows, first_rows};
use apiary_swarm::jobs::Handle;
use arrow::array::RecordBatch;
use arrow::ipc::reader::StreamReader;
use arrow::ipc::writer::StreamWriter;
use base64::Engine;
use base64::prelude::BASE64_STANDARD;
use futures::{Stream, StreamExt, TryStreamExt, stream};
use serde::{Deserialize, Serialize};
use tokio::sync::mpsc;

use super::Swarm;
use crate::distributed::exchange::{Format, frames_of, weigh};
use crate::request::Answer;

/// About how much memory the rows of a part take.
const PART_BYTES: usize = 1 << 20;
/// A frame for each of very many small batches would cost more than their rows do.
const LEAST_PIECE_BYTES: usize = 1 << 10;
const PARTS_WRITTEN_AT_ONCE: usize = 3;
const PARTS_READ_AT_ONCE: usize = 2;

/// Where a whole answer is.
#[derive(Serialize, Deserialize)]
pub(crate) struct Kept {
    versions: BTreeMap<String, u64>,
    /// The columns, as an Arrow stream without batches, in base64.
    schema: String,
    pub(super) prefix: String,
    parts: usize,
}

#[derive(Clone)]
pub(super) struct StoredAnswers {
    pub(super) bucket: Bucket,
    buffers: Buffers,
    /// The job whose answers these are, if there is one.
    job: Option<Arc<Handle>>,
}

impl Swarm {
    pub(super) fn stored_answers(&self, job: Option<Arc<Handle>>) -> StoredAnswers {
        let (bucket, buffers) = (self.member.bucket().giving_way(), self.buffers.clone());
        StoredAnswers { bucket, buffers, job }
    }
}

impl StoredAnswers {
    /// Writes all of `ours`, saying which parts have been `written`.
    pub(super) async fn write(
        &self,
        ours: Answer,
        prefix: String,
        written: Option<mpsc::Sender<usize>>,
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
            if let Some(written) = &written {
                written.send(number).await.ok();
            }
            parts += 1;
        }
        drop(uploads);
        let schema = StreamWriter::try_new(Vec::new(), &ours.schema)?.into_inner()?;
        let (versions, schema) = (ours.versions, BASE64_STANDARD.encode(schema));
        Ok(Kept { versions, schema, prefix, parts })
    }

    pub(super) async fn open(&self, kept: Kept, pins: Vec<Task<()>>) -> Result<Answer> {
        let Kept { versions, schema, prefix, parts } = kept;
        let unreadable = |_| Error::new(ErrorKind::Damaged, "the kept answer cannot be read");
        let schema = BASE64_STANDARD.decode(schema).map_err(unreadable)?;
        let schema = StreamReader::try_new(schema.as_slice(), None)?.schema();
        let format = Format::new(schema.clone())?;
        let mut rows = self.read(format, prefix, stream::iter(0..parts), pins).fuse().boxed();
        let stream = stream::iter(first_rows(&mut rows).await?).map(Ok).chain(rows).boxed();
        Ok(Answer { versions, schema, stream })
    }

    /// The rows of the `parts` under `prefix`. The `pins` keep them from the sweep while they are read.
    pub(super) fn read(
        &self,
        format: Format,
        prefix: String,
        parts: impl Stream<Item = usize> + Send + 'static,
        pins: Vec<Task<()>>,
    ) -> Rows {
        let this = self.clone();
        let (env, buffers) = (self.bucket.env().clone(), self.buffers.clone());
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
            let Some(job) = &self.job else {
                let message = "the answer was deleted before it was read; send the query again";
                return Err(Error::new(ErrorKind::Unavailable, message));
            };
            job.confirm().await?;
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
