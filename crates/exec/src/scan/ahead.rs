//! Opening files and fetching their bytes ahead of the decoding, in order and within a budget.
//!
//! A task reads a few small ranges of each of a thousand copies from its card. A trip to the disk's threads costs as much
//! as decoding those does, so neighbouring reads share one.

use std::ops::Range;
use std::pin::pin;
use std::sync::Arc;

use datafusion::common::Result;
use futures::future::{BoxFuture, Either, try_join_all};
use futures::{FutureExt, Stream, StreamExt, TryFutureExt, TryStreamExt};
use tokio::sync::{Semaphore, mpsc};

use super::reader::Chunks;
use super::{Reader, ScanFile};
use crate::runtime::spawn;

/// The most steps that run ahead, however small they are.
const MAX_STEPS_AHEAD: u64 = 64;

/// A trip to the disk takes up to this part of the budget, so that the next ones are under way while it is decoded.
const TRIPS_AHEAD: u64 = 4;

pub(super) type Work<T> = BoxFuture<'static, Result<T>>;

pub(super) enum Step<T> {
    Done(T),
    Fetch {
        bytes: u64,
        work: Work<T>,
    },
    /// The disk is known to have these `ranges` of `object`. The work is given those that it has yielded, and fetches any others.
    Read {
        object: ScanFile,
        ranges: Vec<Range<u64>>,
        work: Box<dyn FnOnce(Chunks) -> Work<T> + Send>,
    },
}

impl<T: Send + 'static> Step<T> {
    pub(super) async fn finish(self) -> Result<T> {
        match self {
            Step::Done(result) => Ok(result),
            Step::Fetch { work, .. } => work.await,
            Step::Read { work, .. } => work(Chunks::new()).await,
        }
    }

    pub(super) fn map<U>(self, change: impl FnOnce(T) -> U + Send + 'static) -> Step<U> {
        match self {
            Step::Done(result) => Step::Done(change(result)),
            Step::Fetch { bytes, work } => Step::Fetch { bytes, work: work.map_ok(change).boxed() },
            Step::Read { object, ranges, work } => {
                Step::Read { object, ranges, work: Box::new(|it| work(it).map_ok(change).boxed()) }
            }
        }
    }

    /// What it takes of a budget of so many bytes. Two steps fit however large they are, so that one is always under way.
    fn share_of(&self, budget_bytes: u64) -> u64 {
        let bytes = match self {
            Step::Done(_) => 0,
            Step::Fetch { bytes, .. } => *bytes,
            Step::Read { ranges, .. } => {
                let bytes: u64 = ranges.iter().map(|it| it.end - it.start).sum();
                bytes.max(budget_bytes / MAX_STEPS_AHEAD)
            }
        };
        bytes.min(budget_bytes / 2)
    }
}

/// The results of `steps`, whose reads make one trip to the disk.
async fn finish_together<T: Send + 'static>(
    steps: Vec<Step<T>>,
    reader: Arc<Reader>,
) -> Result<Vec<T>> {
    let wanted = steps.iter().filter_map(|step| match step {
        Step::Read { object, ranges, .. } => Some((object.clone(), ranges.clone())),
        _ => None,
    });
    let wanted = Vec::from_iter(wanted);
    let mut found = reader.read_together(&wanted).await.into_iter();
    let all = steps.into_iter().map(|step| match step {
        Step::Read { work, .. } => work(found.next().unwrap_or_default()),
        step => step.finish().boxed(),
    });
    try_join_all(Vec::from_iter(all)).await
}

/// The results of `steps`, in order. From the first poll on, steps are started for as long as the
/// results not yet taken add up to no more than `budget_bytes`. Dropping the stream stops them all.
pub(super) fn read_ahead<T: Send + 'static, S: Stream<Item = Result<Step<T>>> + Send + 'static>(
    steps: S,
    reader: &Arc<Reader>,
    budget_bytes: u64,
) -> impl Stream<Item = Result<T>> + Send + use<T, S> {
    let ((started, mut queue), reader) =
        (mpsc::channel(MAX_STEPS_AHEAD as usize), Arc::clone(reader));
    let start_all = async move {
        let (budget, mut steps) =
            (Arc::new(Semaphore::new(budget_bytes as usize)), pin!(steps.peekable()));
        // The first trips are short, so that decoding begins soon.
        let mut trip_bytes = budget_bytes / MAX_STEPS_AHEAD;
        while let (Ok(place), Some(step)) = (started.reserve().await, steps.try_next().await?) {
            let mut bytes = step.share_of(budget_bytes);
            let work = match step {
                Step::Done(result) => {
                    place.send(Either::Left(result));
                    continue;
                }
                Step::Fetch { work, .. } => work.map_ok(|it| vec![it]).boxed(),
                first @ Step::Read { .. } => {
                    trip_bytes = (2 * trip_bytes).min(budget_bytes / TRIPS_AHEAD);
                    let mut trip = vec![first];
                    while trip.len() < MAX_STEPS_AHEAD as usize
                        && let Some(Some(Ok(step))) = (steps.as_mut())
                            .next_if(|it| match it {
                                Ok(Step::Fetch { .. }) | Err(_) => false,
                                Ok(step) => bytes + step.share_of(budget_bytes) <= trip_bytes,
                            })
                            .now_or_never()
                    {
                        bytes += step.share_of(budget_bytes);
                        trip.push(step);
                    }
                    finish_together(trip, Arc::clone(&reader)).boxed()
                }
            };
            let share = Arc::clone(&budget).acquire_many_owned(bytes as u32).await;
            place.send(Either::Right((spawn(work), share)));
        }
        Ok(())
    };
    async_stream::try_stream! {
        let starter = spawn(start_all);
        while let Some(step) = queue.recv().await {
            let (mut results, share) = match step {
                Either::Left(result) => (vec![result], None),
                Either::Right((task, share)) => (task.await?, Some(share)),
            };
            let last = results.pop();
            for result in results {
                yield result;
            }
            drop(share);
            if let Some(result) = last {
                yield result;
            }
        }
        // The queue also ends if the starter fails, which must not pass for the end of the table.
        starter.await?;
    }
}

#[cfg(test)]
mod tests {
    use std::sync::atomic::{AtomicUsize, Ordering};

    use apiary_bucket::Env;
    use futures::stream;
    use object_store::memory::InMemory;

    use super::*;
    use crate::runtime::DiskCache;

    // With time paused, no read is given up just because the machine is busy.
    #[tokio::test(start_paused = true)]
    async fn reads_share_trips_and_each_is_given_what_the_disk_has_of_its_own() {
        let dir = tempfile::tempdir().unwrap();
        let config = DiskCache { dir: dir.path().to_owned(), size_bytes: 1 << 24 };
        let reader = Reader::new(Arc::new(InMemory::new()), 1 << 24);
        let reader = Arc::new(reader.with_disk(Some(config), &Env::system()));
        let object = |number: u8| ScanFile::unchecked(number.to_string().into(), 1 << 20, 1);
        let held = |number: u8| {
            let chunks = [0..100, 500..600].map(|it| (it, vec![number; 100].into()));
            Chunks::from_iter(chunks.into_iter().skip(usize::from(number % 3)))
        };
        let disk = reader.disk().unwrap();
        for number in 0..200 {
            held(number).into_iter().for_each(|it| disk.offer(&object(number), &it.0, it.1));
        }
        disk.until_written().await;

        // All works of a trip are made before any is run.
        let made = Arc::new(AtomicUsize::new(0));
        let steps = (0..200).map(move |number| {
            let made = Arc::clone(&made);
            let work = move |found| {
                made.fetch_add(1, Ordering::SeqCst);
                async move { Ok((found, made.load(Ordering::SeqCst))) }.boxed()
            };
            let ranges = vec![0..100, 500..600];
            Ok(Step::Read { object: object(number), ranges, work: Box::new(work) })
        });
        let results = read_ahead(stream::iter(steps), &reader, 1 << 20);
        let (found, mut trips): (Vec<_>, Vec<_>) = results.try_collect().await.unwrap();
        assert_eq!(found, Vec::from_iter((0..200).map(held)));
        trips.dedup();
        assert!(trips.len() <= 20, "{trips:?}");
    }
}
