//! Reading the rows of an earlier stage, with many requests under way and in bounded memory.

use std::ops::Range;
use std::sync::Arc;

use apiary_bucket::{Bucket, Error};
use apiary_exec::runtime::{Activity, UnderWay};
use arrow::datatypes::SchemaRef;
use bytes::{Bytes, BytesMut};
use datafusion::common::{Result, internal_datafusion_err};
use datafusion::execution::memory_pool::MemoryConsumer;
use datafusion::execution::{SendableRecordBatchStream, TaskContext};
use datafusion::physical_plan::coop::cooperative;
use datafusion::physical_plan::stream::RecordBatchStreamAdapter;
use futures::future::{BoxFuture, ready};
use futures::{FutureExt, StreamExt, TryStreamExt, stream};

use super::frame::{self, Format};
use super::from_bucket;
use crate::distributed::output::{Rows, object_key};
use crate::distributed::sizes::{Sizes, TaskBudget};

/// The most requests that one partition has under way, however small they are.
const MAX_REQUESTS_AHEAD: u64 = 32;

pub(in crate::distributed) struct Reader {
    bucket: Bucket,
    format: Format,
    sizes: Sizes,
    partitions: Vec<Vec<Span>>,
}

/// Whole frames within one object.
#[derive(Clone)]
struct Span {
    key: Arc<str>,
    range: Range<u64>,
    inline: Option<Bytes>,
}

/// What one request fetches of a span. It may begin and end within a frame.
struct Chunk {
    span: Span,
    range: Range<u64>,
}

fn spans(rows: &Rows, buckets: &Range<usize>) -> Vec<Span> {
    let spans = rows.objects.iter().enumerate().map(|(number, object)| Span {
        key: object_key(&rows.prefix, number).into(),
        range: object.range_of(buckets),
        inline: object.inline.clone(),
    });
    spans.filter(|span| !span.range.is_empty()).collect()
}

impl Reader {
    pub(in crate::distributed) fn new(
        bucket: &Bucket,
        schema: SchemaRef,
        sizes: &Sizes,
    ) -> Result<Self> {
        let (bucket, sizes) = (bucket.clone(), sizes.clone());
        Ok(Self { bucket, format: Format::new(schema)?, sizes, partitions: Vec::new() })
    }

    /// Reads each of `rows` as a partition, in the order in which it was written.
    pub(in crate::distributed) fn of_runs<'a>(self, rows: impl Iterator<Item = &'a Rows>) -> Self {
        Self { partitions: rows.map(|rows| spans(rows, &(0..1))).collect(), ..self }
    }

    /// Reads `buckets` of all of `rows`, shared among `of` partitions.
    pub(in crate::distributed) fn of_buckets<'a>(
        self,
        rows: impl Iterator<Item = &'a Rows>,
        buckets: &[Range<usize>],
        of: usize,
    ) -> Self {
        let spans_of = |rows| buckets.iter().flat_map(move |buckets| spans(rows, buckets));
        let spans: Vec<_> = rows.flat_map(spans_of).collect();
        let weights: Vec<_> = spans.iter().map(|span| span.range.end - span.range.start).collect();
        let partitions =
            (0..of).map(|index| spans[TaskBudget { index, of }.take(&weights)].to_vec());
        Self { partitions: partitions.collect(), ..self }
    }

    pub(in crate::distributed) fn partitions(&self) -> usize {
        self.partitions.len()
    }

    pub(in crate::distributed) fn execute(
        &self,
        partition: usize,
        context: &TaskContext,
    ) -> Result<SendableRecordBatchStream> {
        let spans = (self.partitions.get(partition))
            .ok_or_else(|| internal_datafusion_err!("the exchange has no partition {partition}"))?;
        let budget_bytes = self.sizes.read_ahead_bytes / self.partitions.len() as u64;
        let chunks = chunks(spans, (budget_bytes / 3).max(1));
        let largest = chunks.iter().map(|chunk| chunk.range.end - chunk.range.start).max();
        let ahead = (budget_bytes / largest.unwrap_or(1)).clamp(1, MAX_REQUESTS_AHEAD);
        let (bucket, format) = (self.bucket.clone(), self.format.clone());
        let store = bucket.clone();
        let mut fetched =
            stream::iter(chunks).map(move |chunk| fetch(&bucket, chunk)).buffered(ahead as usize);

        let memory = MemoryConsumer::new("ExchangeReader").register(context.memory_pool());
        let usual_bytes = 2 * self.sizes.buffer_bytes;
        let batches = async_stream::try_stream! {
            let mut pending = BytesMut::new();
            while let Some((Chunk { span, range }, bytes)) = fetched.try_next().await? {
                pending.extend_from_slice(&bytes);
                let mut is_second_reading = false;
                while !pending.is_empty() {
                    let offset = range.end - pending.len() as u64;
                    let reason = match frame::length(&pending).filter(|it| *it <= pending.len()) {
                        Some(length) if frame::is_intact(&pending[..length], &span.key, offset) => {
                            let frame = pending.split_to(length);
                            memory.try_resize(frame::raw_length(&frame).saturating_sub(usual_bytes))?;
                            yield format.decode(&frame)?;
                            continue;
                        }
                        Some(_) => "its checksum is wrong",
                        None if range.end == span.range.end => "it ends within a frame",
                        None => break,
                    };
                    if std::mem::replace(&mut is_second_reading, true) {
                        Err(from_bucket(Error::damaged(&*span.key, reason)))?;
                    }
                    // The bytes may have been garbled on their way.
                    let again = Chunk { span: span.clone(), range: offset..range.end };
                    pending = fetch(&store, again).await?.1.into();
                }
            }
        };
        let schema = Arc::clone(&self.format.schema);
        Ok(Box::pin(cooperative(RecordBatchStreamAdapter::new(schema, batches.boxed()))))
    }
}

fn chunks(spans: &[Span], chunk_bytes: u64) -> Vec<Chunk> {
    let chunks = spans.iter().flat_map(|span| {
        let starts = span.range.clone().step_by(chunk_bytes as usize);
        let ranges = starts.map(move |start| start..span.range.end.min(start + chunk_bytes));
        ranges.map(|range| Chunk { span: span.clone(), range })
    });
    chunks.collect()
}

/// Starts at once, and goes on while the caller's thread is busy with earlier rows.
fn fetch(bucket: &Bucket, chunk: Chunk) -> BoxFuture<'static, Result<(Chunk, Bytes)>> {
    let Range { start, end } = chunk.range;
    if let Some(object) = &chunk.span.inline {
        let bytes = object.slice(start as usize..end as usize);
        return ready(Ok((chunk, bytes))).boxed();
    }
    let (store, fetching) = (bucket.clone(), UnderWay::new(Activity::Fetch));
    let request = bucket.spawn(async move {
        let _fetching = fetching;
        let key = &*chunk.span.key;
        match store.get_range(key, start..end).await? {
            Some(object) if object.bytes.len() as u64 == end - start => Ok((chunk, object.bytes)),
            Some(_) => Err(Error::damaged(key, "it is shorter than it was written")),
            None => store
                .check_identity_after_loss()
                .await
                .and(Err(Error::damaged(key, "it is missing"))),
        }
    });
    request.map(|fetched| fetched.map_err(from_bucket)).boxed()
}
