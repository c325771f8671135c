//! Going through a scan's row groups in order of their earliest time, for all of its partitions.
//!
//! Files are opened in the order of the ledger's bounds, so only those around the present instant
//! are open. A row group is decoded in parts, by all threads at once, because one for each thread
//! would not fit in memory.

use std::collections::BTreeMap;
use std::sync::Arc;

use arrow::datatypes::Field;
use datafusion::common::runtime::SpawnedTask;
use datafusion::common::{DataFusionError, Result, ScalarValue, internal_datafusion_err};
use datafusion::execution::TaskContext;
use datafusion::execution::memory_pool::{MemoryConsumer, MemoryLimit, MemoryReservation};
use futures::future::{join_all, ready};
use futures::{FutureExt, Stream, StreamExt, TryStreamExt, stream};
use tokio::sync::mpsc;

use super::runs::{self, Run};
use super::{SeriesOrder, passes};
use crate::runtime::{available_cores, spawn};
use crate::scan::ahead::{Step, read_ahead};
use crate::scan::partition::{Fetched, Partition, Unit, opening_bytes};
use crate::scan::row_groups::Bounds;
use crate::scan::vector::Vectors;
use crate::scan::{Piece, ScanExec, ScanFile, Share, Witness, estimate};

/// How far the opening of files runs ahead.
const OPEN_AHEAD_BYTES: u64 = 4 << 20;

/// The most that one thread decodes in one go. Each part reads its dictionaries anew.
const MAX_PART_BYTES: usize = 4 << 20;

/// The partitions are not woken for fewer rows than this.
const MIN_SLICE_ROWS: usize = 64 * 1024;

/// One partition's share of the rows that were decoded since the last slice.
pub(super) struct Slice {
    pub(super) runs: Vec<Run>,
    /// No row of any later slice is before this instant. `None` if this is the last.
    pub(super) complete_before: Option<i64>,
}

type Message = Result<Slice, Arc<DataFusionError>>;

/// One partition's end of a sweep, which stops when all of these have been dropped.
pub(super) struct Subscription {
    slices: mpsc::Receiver<Message>,
    _sweep: Arc<SpawnedTask<()>>,
}

impl Subscription {
    pub(super) async fn next(&mut self) -> Result<Slice> {
        let message = self.slices.recv().await;
        let message = message.ok_or_else(|| internal_datafusion_err!("a scan was cut short"))?;
        message.map_err(DataFusionError::Shared)
    }
}

pub(super) struct Sweep {
    reader: Arc<Partition>,
    /// Empty if there is only one.
    passes: Vec<(String, Share)>,
    order: SeriesOrder,
    time: Field,
    /// Each with its earliest instant, and in that order.
    files: Vec<(i64, ScanFile)>,
    partitions: usize,
    /// How many of those are given rows. More than there are cores would only push each other out of the processor's cache.
    threads: usize,
    /// What may be fetched ahead, and again what may be decoded ahead.
    ahead_bytes: usize,
    part_rows: usize,
    memory: MemoryReservation,
}

/// Some rows of a row group, decoded.
struct Part {
    /// No row of this part or of a later one is before this instant.
    earliest: i64,
    runs: Vec<Run>,
}

impl Sweep {
    pub(super) fn new(
        scan: &ScanExec,
        order: &SeriesOrder,
        context: &TaskContext,
        witness: Witness,
    ) -> Result<Sweep> {
        let schema = &scan.selection.output_schema;
        let earliest = |file| order.direction.first_of(&scan.span_of(file));
        let mut files: Vec<_> = scan.files.iter().map(|it| (earliest(it), it.clone())).collect();
        files.sort_unstable();
        let (partitions, pool) = (scan.partitions.len(), context.memory_pool());
        let part_bytes = match pool.memory_limit() {
            MemoryLimit::Finite(bytes) => (bytes / 6 / partitions).min(MAX_PART_BYTES),
            MemoryLimit::Infinite | MemoryLimit::Unknown => MAX_PART_BYTES,
        };
        let batch_rows = context.session_config().batch_size();
        let passes = passes(&scan.selection, &scan.files).unwrap_or_default();
        Ok(Sweep {
            passes: passes.into_iter().map(|(column, share)| (column.to_owned(), share)).collect(),
            reader: Partition::new(scan, 0, context, witness)?,
            order: order.clone(),
            time: schema.field(order.time).clone(),
            files,
            partitions,
            threads: partitions.min(available_cores()),
            ahead_bytes: part_bytes * partitions,
            part_rows: (part_bytes / estimate::row_bytes(schema) / batch_rows).max(1) * batch_rows,
            memory: MemoryConsumer::new("SeriesOrder").register(pool),
        })
    }

    /// A subscription for each partition.
    pub(super) fn start(self) -> Vec<Subscription> {
        let (senders, receivers): (Vec<_>, Vec<_>) =
            (0..self.partitions).map(|_| mpsc::channel(1)).unzip();
        let sweep = Arc::new(SpawnedTask::spawn(async move {
            if let Err(error) = Arc::new(self).run(&senders).await {
                let error = Arc::new(error);
                join_all(senders.iter().map(|it| it.send(Err(Arc::clone(&error))))).await;
            }
        }));
        let subscribe = |slices| Subscription { slices, _sweep: Arc::clone(&sweep) };
        receivers.into_iter().map(subscribe).collect()
    }

    async fn run(self: Arc<Self>, partitions: &[mpsc::Sender<Message>]) -> Result<()> {
        if self.passes.is_empty() {
            return self.pass(Arc::clone(&self.reader), partitions, None).await;
        }
        let files = || self.files.iter().map(|(_, file)| file);
        for (column, share) in &self.passes {
            let (reader, count) = self.reader.for_share((column, *share))?;
            self.pass(reader, partitions, Some(i64::MAX)).await?;
            count.check(files().map(|file| file.rows).sum())?;
        }
        files().for_each(|file| (self.reader.witness)(file, file.rows));
        let end = || Ok(Slice { runs: Vec::new(), complete_before: None });
        join_all(partitions.iter().map(|it| it.send(end()))).await;
        Ok(())
    }

    /// Sends all the rows of `reader`. The last slice is complete before `end`.
    async fn pass(
        self: &Arc<Self>,
        reader: Arc<Partition>,
        partitions: &[mpsc::Sender<Message>],
        end: Option<i64>,
    ) -> Result<()> {
        let mut parts = Arc::clone(self).parts(reader).boxed();
        let mut next = parts.try_next().await?;
        loop {
            // Waiting for room first means that at most two slices are in memory.
            let places = join_all(partitions.iter().map(mpsc::Sender::reserve)).await;
            let mut shares: Vec<_> = partitions.iter().map(|_| Vec::new()).collect();
            let (mut rows, mut reached) = (0, i64::MIN);
            while let Some(part) =
                next.take_if(|it| rows < MIN_SLICE_ROWS || it.earliest == reached)
            {
                reached = part.earliest;
                for run in part.runs {
                    rows += run.rows.len();
                    shares[runs::share_of(run.key_hash, self.order.share.of * self.threads)
                        % self.threads]
                        .push(run);
                }
                next = parts.try_next().await?;
            }
            let complete_before = next.as_ref().map(|part| part.earliest).or(end);
            // A partition that has gone, such as under a limit, wants no more.
            for (number, (place, runs)) in places.into_iter().zip(shares).enumerate() {
                if let Some(place) =
                    place.ok().filter(|_| number < self.threads || complete_before.is_none())
                {
                    place.send(Ok(Slice { runs, complete_before }));
                }
            }
            if next.is_none() {
                return Ok(());
            }
        }
    }

    fn parts(self: Arc<Self>, reader: Arc<Partition>) -> impl Stream<Item = Result<Part>> {
        let (fetcher, part_rows, threads) = (Arc::clone(&reader), self.part_rows, self.threads);
        let fetches =
            Arc::clone(&self).units(Arc::clone(&reader)).and_then(move |(earliest, unit)| {
                ready(fetcher.fetch(unit).map(|step| step.map(move |it| (earliest, it))))
            });
        let decodings = read_ahead(fetches, &reader.reader, self.ahead_bytes as u64)
            .map_ok(move |(earliest, fetched)| {
                stream::iter(fetched.split(part_rows)).map(move |part| Result::Ok((earliest, part)))
            })
            .try_flatten()
            .map_ok(move |(earliest, fetched): (i64, Fetched)| {
                let (this, reader) = (Arc::clone(&self), Arc::clone(&reader));
                spawn(async move { this.decode(&reader, earliest, fetched).await })
            });
        decodings.try_buffered(threads)
    }

    async fn decode(
        &self,
        reader: &Arc<Partition>,
        earliest: i64,
        fetched: Fetched,
    ) -> Result<Part> {
        let (mut runs, mut decoded) = (Vec::new(), reader.decode(fetched)?);
        while let Some(vectors) = decoded.next().await {
            if let vectors @ Vectors { rows: 1.., .. } = vectors? {
                let memory = self.memory.new_empty();
                runs.extend(runs::of(vectors, &self.order, earliest, memory)?);
            }
            tokio::task::coop::consume_budget().await;
        }
        Ok(Part { earliest, runs })
    }

    /// Each with its earliest instant, and in that order.
    fn units(self: Arc<Self>, reader: Arc<Partition>) -> impl Stream<Item = Result<(i64, Unit)>> {
        let files = self.files.clone();
        // Even a file that is open already takes some work to prune, which one thread should not do.
        let openings = stream::iter(files).map(move |(_, file)| {
            if file.copy.is_some() {
                return Ok(reader.open(Piece::whole(&file)));
            }
            let (reader, bytes) = (Arc::clone(&reader), opening_bytes(&file));
            let work = async move { reader.open(Piece::whole(&file)).finish().await };
            Ok(Step::Fetch { bytes, work: work.boxed() })
        });
        async_stream::try_stream! {
            let mut opened = read_ahead(openings, &self.reader.reader, OPEN_AHEAD_BYTES).boxed();
            let (mut known, mut number) = (BTreeMap::new(), 0);
            while let Some(row_groups) = opened.try_next().await? {
                for (index, row_group) in row_groups.into_iter().enumerate() {
                    let earliest = self.earliest(&row_group).max(self.files[number].0);
                    known.insert((earliest, number, index), row_group);
                }
                number += 1;
                let next_file = self.files.get(number).map_or(i64::MAX, |(earliest, _)| *earliest);
                while let Some(first) = known.first_entry().filter(|it| it.key().0 <= next_file) {
                    yield (first.key().0, first.remove());
                }
            }
        }
    }

    fn earliest(&self, unit: &Unit) -> i64 {
        use ScalarValue::TimestampMicrosecond as Time;
        match unit.bounds(&self.time) {
            Some(Bounds {
                least: Time(Some(first), _),
                greatest: Time(Some(last), _),
                nulls: 0,
            }) => self.order.direction.first_of(&(first..=last)),
            _ => i64::MIN,
        }
    }
}
