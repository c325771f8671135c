//! Fetching small objects, and ranges, that are likely to be read in a moment.

use std::collections::BTreeMap;
use std::ops::Range;
use std::time::Duration;

use futures::FutureExt;
use futures::future::{BoxFuture, Shared};

use crate::backend::clamp;
use crate::bucket::Traffic;
use crate::{Bucket, Object};

/// What has not been read by then is dropped.
const KEPT_FOR: Duration = Duration::from_secs(3);
/// The most that is kept of the ranges that have been read ahead.
const MOST_AHEAD_BYTES: u64 = 8 << 20;

type Request = Shared<BoxFuture<'static, Option<Object>>>;

#[derive(Debug, Default)]
pub(crate) struct Prefetched {
    /// By the keys that were announced lately.
    announced: BTreeMap<String, Announced>,
    /// By key, start and end.
    read_ahead: BTreeMap<(String, u64, u64), ReadAhead>,
}

#[derive(Debug)]
struct ReadAhead {
    request: Request,
    ranges_read: Vec<Range<u64>>,
}

impl ReadAhead {
    /// If so it is not given again, since whoever asks may have found it garbled.
    fn has_given(&self, range: &Range<u64>) -> bool {
        self.request.peek().is_some() && self.ranges_read.contains(range)
    }
}

#[derive(Debug)]
struct Announced {
    request: Option<Request>,
    ranges_read: Vec<Range<u64>>,
}

impl Announced {
    /// An object that was missing may be there by the next announcement.
    fn has_failed(&self) -> bool {
        matches!(self.request.clone().and_then(FutureExt::now_or_never), Some(None))
    }
}

impl Bucket {
    /// The same bucket, for a reader that may be stopped at any moment in favour of one that wants the same ranges.
    /// Each read goes on for a few seconds without its caller, and answers the next read of any range within it.
    #[must_use]
    pub fn reading_ahead(&self) -> Bucket {
        Bucket { traffic: Traffic::Ahead, ..self.clone() }
    }

    /// Starts such a read of `range`, unless one is under way or its object has been [prefetched](Bucket::prefetch).
    pub fn start_reading(&self, key: &str, range: &Range<u64>) {
        if self.prefetched().lock().announced.get(key).is_none_or(Announced::has_failed) {
            drop(self.reading_ahead().read_ahead_of(key, range));
        }
    }

    /// Joins such a read that has all of `range`. If there is none, a handle that is [reading ahead](Bucket::reading_ahead) starts one.
    pub(crate) fn read_ahead_of(
        &self,
        key: &str,
        range: &Range<u64>,
    ) -> Option<impl Future<Output = Option<Object>> + use<>> {
        let (start, request) = self.join_or_start(key, range)?;
        let wanted = range.start - start..range.end.saturating_sub(start);
        Some(request.map(|part| {
            let Range { start, end } = clamp(Some(wanted), part.as_ref()?.bytes.len() as u64);
            part.map(|it| Object { bytes: it.bytes.slice(start as usize..end as usize), ..it })
        }))
    }

    /// That read, and where it starts.
    fn join_or_start(&self, key: &str, range: &Range<u64>) -> Option<(u64, Request)> {
        let reads = &mut self.prefetched().lock().read_ahead;
        let is_ahead = matches!(self.traffic, Traffic::Ahead);
        let name_from = |start, end| (key.to_owned(), start, end);
        let earlier = reads.range_mut(name_from(0, 0)..=name_from(range.start, u64::MAX));
        let mut around = earlier.filter(|((_, _, end), _)| range.end <= *end);
        if let Some(((_, start, _), read)) = around.find(|(_, it)| !it.has_given(range)) {
            read.ranges_read.extend((!is_ahead).then(|| range.clone()));
            return Some((*start, read.request.clone()));
        }
        is_ahead.then_some(())?;
        reads.retain(|&(_, start, end), it| !it.has_given(&(start..end)));
        let name = name_from(range.start, range.end);
        let lengths = reads.keys().chain([&name]).map(|(_, start, end)| end.saturating_sub(*start));
        (lengths.fold(0, u64::saturating_add) <= MOST_AHEAD_BYTES).then_some(())?;
        let (bucket, key, its_range) = (self.clone(), key.to_owned(), range.clone());
        let fetch = async move { bucket.download(&key, Some(its_range)).await.ok()? };
        let (bucket, request) = (self.clone(), self.spawn(fetch).boxed().shared());
        reads.insert(name.clone(), ReadAhead { request: request.clone(), ranges_read: Vec::new() });
        let expire = async move {
            bucket.env().sleep(KEPT_FOR).await;
            bucket.prefetched().lock().read_ahead.remove(&name);
        };
        self.spawn(expire).detach();
        Some((range.start, request))
    }

    /// Starts to fetch the objects at `keys`, which never change but need not exist. Reads of their ranges
    /// are answered from that for a few seconds.
    pub fn prefetch(&self, mut keys: Vec<String>) {
        let mut prefetched = self.prefetched().lock();
        keys.retain(|key| prefetched.announced.get(key).is_none_or(Announced::has_failed));
        if keys.is_empty() {
            return;
        }
        for key in &keys {
            let (bucket, own_key) = (self.clone(), key.clone());
            let fetch = async move { bucket.download(&own_key, None).await.ok()? };
            let request = Some(self.spawn(fetch).boxed().shared());
            prefetched
                .announced
                .insert(key.clone(), Announced { request, ranges_read: Vec::new() });
        }
        let bucket = self.clone();
        let expire = async move {
            bucket.env().sleep(KEPT_FOR).await;
            bucket.prefetched().lock().announced.retain(|key, _| !keys.contains(key));
        };
        self.spawn(expire).detach();
    }

    /// The whole object at `key`, if it has been prefetched. It is given once for each `range`, since whoever asks
    /// again may have found it garbled. Reading ahead does not count, since that reader may be stopped before it has
    /// kept anything.
    pub(crate) async fn prefetched_for(&self, key: &str, range: &Range<u64>) -> Option<Object> {
        let request = {
            let announced = &mut self.prefetched().lock().announced;
            let Announced { request, ranges_read } = announced.get_mut(key)?;
            request.take_if(|_| ranges_read.contains(range));
            ranges_read.extend((!matches!(self.traffic, Traffic::Ahead)).then(|| range.clone()));
            request.clone()?
        };
        request.await
    }
}
