//! Writing a task's rows to the bucket in bounded memory.
//!
//! Each thread collects a buffer of rows, sorts them into buckets and compresses them. The frames
//! of all threads go into one open object, which is uploaded when full while the next one fills.

use std::mem::take;
use std::sync::Arc;

use apiary_bucket::{Bucket, Task};
use apiary_exec::runtime::batches;
use apiary_exec::runtime::{Activity, UnderWay};
use arrow::array::{RecordBatch, UInt32Array};
use arrow::compute::{concat_batches, take_record_batch};
use arrow::datatypes::SchemaRef;
use bytes::Bytes;
use datafusion::common::DataFusionError::ExecutionJoin;
use datafusion::common::Result;
use datafusion::common::runtime::SpawnedTask;
use datafusion::execution::memory_pool::{MemoryConsumer, MemoryReservation};
use datafusion::execution::{SendableRecordBatchStream, TaskContext};
use datafusion::physical_expr::PhysicalExpr;
use datafusion::physical_plan::execute_stream_partitioned;
use futures::TryStreamExt;
use futures::future::try_join_all;
use tokio::sync::Mutex;

use super::frame::{self, Format};
use super::{from_bucket, hash_keys};
use crate::distributed::Plan;
use crate::distributed::output::{Kind, Object, Rows, object_key};
use crate::distributed::parcels::Parcels;
use crate::distributed::sizes::Sizes;

/// The most rows in a frame, which is the size of batch that DataFusion works best with.
const FRAME_ROWS: usize = 8192;

/// Rows are held about this many times over while they are sorted, encoded and compressed.
const COPIES: usize = 3;

/// Keeps a stage whose rows are all inline small enough for the node that answers to do the rest.
const MOST_INLINE_COMPRESSION: usize = 12;

/// A relay is left lists of up to this part of a buffer from each task. It would take longer to upload more
/// than their readers take to fetch them from every task.
const RELAYED_LISTS_ONE_IN: usize = 64;

/// Which bucket a row belongs in.
pub(in crate::distributed) enum Sorting {
    ByHash(Vec<Arc<dyn PhysicalExpr>>),
    InParcels(Parcels),
}

impl Sorting {
    fn buckets(&self, sizes: &Sizes) -> usize {
        match self {
            Sorting::ByHash(_) => sizes.shuffle_buckets(),
            Sorting::InParcels(parcels) => parcels.buckets(),
        }
    }

    fn bucket_of_each(&self, rows: &RecordBatch, sizes: &Sizes) -> Result<Vec<usize>> {
        let keys = match self {
            Sorting::ByHash(keys) => keys,
            Sorting::InParcels(parcels) => return Ok(parcels.sort(rows)),
        };
        let keys = keys.iter().map(|key| key.evaluate(rows)?.into_array(rows.num_rows()));
        let hashes = hash_keys(&keys.collect::<Result<Vec<_>>>()?, rows.num_rows())?;
        let buckets = self.buckets(sizes) as u64;
        Ok(hashes.into_iter().map(|hash| (((hash >> 32) * buckets) >> 32) as usize).collect())
    }
}

/// How a writer sorts rows into buckets.
pub(in crate::distributed) struct Shuffle {
    pub sorting: Sorting,
    /// Whether a relay comes next. A few rows are then left for it to sort, with those of other tasks.
    pub is_relayed: bool,
    /// Whether the rows list values that all differ. A relay could only upload those again, so fewer are left to it.
    pub lists_values: bool,
}

pub(in crate::distributed) struct Writer {
    bucket: Bucket,
    kind: Kind,
    prefix: String,
    format: Format,
    shuffle: Option<Shuffle>,
    sizes: Sizes,
    state: Mutex<State>,
}

#[derive(Default)]
struct State {
    /// The frames of the open object, each with its bucket, in the order in which they came.
    frames: Vec<(usize, Vec<u8>)>,
    frame_bytes: usize,
    buckets: usize,
    upload: Option<Task<apiary_bucket::Result<()>>>,
    objects: Vec<Object>,
    raw_bytes: u64,
}

impl Writer {
    pub(in crate::distributed) fn new(
        bucket: &Bucket,
        (prefix, kind): (&str, Kind),
        schema: SchemaRef,
        shuffle: Option<Shuffle>,
        sizes: &Sizes,
    ) -> Result<Arc<Self>> {
        Ok(Arc::new(Self {
            bucket: bucket.clone(),
            kind,
            prefix: kind.prefix(prefix),
            format: Format::new(schema)?,
            shuffle,
            sizes: sizes.clone(),
            state: Mutex::default(),
        }))
    }

    /// Runs all partitions of `plan`. Returns once the objects are in the bucket.
    /// The rows of a plan with one partition keep their order.
    pub(in crate::distributed) async fn write(
        self: Arc<Self>,
        plan: &Plan,
        context: &Arc<TaskContext>,
        inline_bytes: usize,
    ) -> Result<Rows> {
        let memory = MemoryConsumer::new("ExchangeWriter").register(context.memory_pool());
        let partitions = execute_stream_partitioned(Arc::clone(plan), Arc::clone(context))?;
        let threads = partitions.into_iter().map(|batches| {
            let thread = SpawnedTask::spawn(Arc::clone(&self).drain(batches, memory.new_empty()));
            async { thread.join_unwind().await.map_err(|it| ExecutionJoin(Box::new(it)))? }
        });
        let scraps = try_join_all(threads).await?.concat();
        let lists_many = self.shuffle.as_ref().is_some_and(|it| it.lists_values)
            && scraps.iter().map(weigh).sum::<usize>() * RELAYED_LISTS_ONE_IN
                > self.sizes.buffer_bytes;
        let are_few = self.state.lock().await.raw_bytes == 0 && !lists_many;
        let shuffle = self.shuffle.as_ref().filter(|it| !(it.is_relayed && are_few));
        self.flush(scraps, shuffle, &memory).await?;

        let mut state = self.state.lock().await;
        if !state.frames.is_empty() {
            let bytes = state.frame_bytes.max(state.raw_bytes as usize / MOST_INLINE_COMPRESSION);
            // Every reader would fetch all the parcels with the descriptor.
            let are_parcels = shuffle.is_some_and(|it| matches!(it.sorting, Sorting::InParcels(_)));
            // A relay passes shuffled rows on as they are, to readers that want a bucket each.
            let is_passed_on = shuffle.is_some_and(|it| it.is_relayed);
            let inline = state.objects.is_empty()
                && !is_passed_on
                && !are_parcels
                && bytes < inline_bytes.min(self.sizes.inline_bytes);
            self.close_object(&mut state, inline).await?;
        }
        state.await_upload().await?;
        let (raw_bytes, objects) = (state.raw_bytes, take(&mut state.objects));
        Ok(Rows { kind: self.kind, prefix: self.prefix.clone(), raw_bytes, objects })
    }

    /// Writes the rows of one partition, but returns the last if they are few: with those of the
    /// other threads they make fewer and smaller frames.
    async fn drain(
        self: Arc<Self>,
        mut batches: SendableRecordBatchStream,
        memory: MemoryReservation,
    ) -> Result<Vec<RecordBatch>> {
        let limit = self.sizes.buffer_bytes;
        let (mut buffer, mut buffered_bytes) = (Vec::new(), 0);
        while let Some(batch) = batches.try_next().await? {
            // The state of an exact median is all of its values, so a batch can be any size.
            let rows = batch.num_rows();
            let step = (rows / weigh(&batch).div_ceil(limit).max(1)).clamp(1, FRAME_ROWS);
            for start in (0..rows).step_by(step) {
                let slice = batch.slice(start, step.min(rows - start));
                buffered_bytes += weigh(&slice);
                buffer.push(slice);
                if buffered_bytes >= limit {
                    self.flush(take(&mut buffer), self.shuffle.as_ref(), &memory).await?;
                    buffered_bytes = 0;
                }
            }
        }
        if buffered_bytes >= limit / 16 {
            self.flush(take(&mut buffer), self.shuffle.as_ref(), &memory).await?;
        }
        Ok(buffer)
    }

    async fn flush(
        &self,
        buffer: Vec<RecordBatch>,
        shuffle: Option<&Shuffle>,
        memory: &MemoryReservation,
    ) -> Result<()> {
        // A buffer of the usual size needs no leave: writing it out is what frees memory.
        let bytes: usize = buffer.iter().map(weigh).sum();
        let memory = memory.new_empty();
        memory.try_grow(COPIES * bytes.saturating_sub(2 * self.sizes.buffer_bytes))?;
        let frames = self.encode(buffer, shuffle)?;

        let mut state = self.state.lock().await;
        state.buckets = shuffle.map_or(1, |it| it.sorting.buckets(&self.sizes));
        for (bucket, frame) in frames {
            state.raw_bytes += frame::raw_length(&frame) as u64;
            state.frame_bytes += frame.len();
            state.frames.push((bucket, frame));
        }
        if state.frame_bytes >= self.sizes.object_bytes {
            self.close_object(&mut state, false).await?;
        }
        Ok(())
    }

    /// The frames of `buffer`, each with its bucket.
    fn encode(
        &self,
        buffer: Vec<RecordBatch>,
        shuffle: Option<&Shuffle>,
    ) -> Result<Vec<(usize, Vec<u8>)>> {
        let Some(Shuffle { sorting, .. }) = shuffle.filter(|_| !buffer.is_empty()) else {
            // These batches must stay apart, as they do between threads. Without GROUP BY, some
            // aggregates take a batch to hold one thread's state and ignore any further rows.
            return buffer.iter().map(|batch| Ok((0, self.format.encode(batch)?))).collect();
        };
        let batch = concat_batches(&self.format.schema, &buffer)?;
        drop(buffer);
        let mut rows_by_bucket = vec![Vec::new(); sorting.buckets(&self.sizes)];
        for (row, bucket) in (0..).zip(sorting.bucket_of_each(&batch, &self.sizes)?) {
            rows_by_bucket[bucket].push(row);
        }
        let mut frames = Vec::new();
        for (bucket, rows) in rows_by_bucket.iter().enumerate() {
            for rows in rows.chunks(FRAME_ROWS) {
                let rows = match batch.num_columns() {
                    0 => batch.slice(0, rows.len()),
                    _ => take_record_batch(&batch, &UInt32Array::from(rows.to_vec()))?,
                };
                frames.push((bucket, self.format.encode(&rows)?));
            }
        }
        Ok(frames)
    }

    async fn close_object(&self, state: &mut State, inline: bool) -> Result<()> {
        state.await_upload().await?;
        let key = object_key(&self.prefix, state.objects.len());
        let mut bytes = Vec::with_capacity(take(&mut state.frame_bytes));
        let mut bucket_bytes = vec![0; state.buckets];
        state.frames.sort_by_key(|(bucket, _)| *bucket);
        for (bucket, mut frame) in state.frames.drain(..) {
            frame::seal(&mut frame, &key, bytes.len() as u64);
            bucket_bytes[bucket] += frame.len() as u64;
            bytes.extend(frame);
        }
        let bytes = Bytes::from(bytes);
        state.objects.push(Object { bucket_bytes, inline: inline.then(|| bytes.clone()) });
        if !inline {
            let (bucket, sending) = (self.bucket.clone(), UnderWay::new(Activity::Send));
            state.upload = Some(self.bucket.spawn(async move {
                let _sending = sending;
                bucket.put(&key, bytes).await
            }));
        }
        Ok(())
    }
}

impl State {
    async fn await_upload(&mut self) -> Result<()> {
        match self.upload.take() {
            Some(upload) => upload.await.map_err(from_bucket),
            None => Ok(()),
        }
    }
}

/// Counts the index that each row gets, so that rows without columns weigh something too.
pub(in crate::distributed) fn weigh(batch: &RecordBatch) -> usize {
    4 * batch.num_rows() + batch.columns().iter().map(|it| batches::weigh(it)).sum::<usize>()
}
