//! One upload or download, from its turn at the link to its last byte.

use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::time::Duration;

use bytes::Bytes;
use futures::stream::{BoxStream, FuturesOrdered};
use futures::{FutureExt, StreamExt, TryStreamExt, stream};
use tokio::sync::{SemaphorePermit, oneshot};

use crate::backend::{Condition, Download, Page, Written, clamp};
use crate::bucket::{IfBusy, Precedence, Shared, Traffic};
use crate::connections::{FIRST_WINDOW_BYTES, Line, Need, Pool};
use crate::hedge::Haste;
use crate::pacing::{Flow, Piece, Progress, Upload};
use crate::{Bucket, Error, Object, Result, Verb, hedge};

/// How long the body of an answer may stand still before it is asked for again.
const BODY_STALL_LIMIT: Duration = Duration::from_secs(10);
/// How often to start over when a body breaks off.
const ROUNDS: u32 = 5;
/// An urgent read takes one more permit to be copied early for each so many bytes.
const BYTES_PER_EARLY_HEDGE: usize = 64 << 10;
/// How many pieces of one bulk download may have arrived while an earlier one is awaited.
const PIECES_AHEAD: usize = 64;
/// Nothing is ever written here. Reading it measures the delay during a bulk transfer.
const EMPTY_KEY: &str = "hints/_swarm/empty";
/// On a rural link about one request in a hundred takes longer than this, where one in ten is ordinarily copied.
const UNHURRIED_COPY_AFTER: Duration = Duration::from_millis(500);
/// A rural link carries this many bytes in a second, and about a tenth of that without a queue.
const LINK_BYTES_PER_SECOND: usize = 12 << 20;

/// A new connection brings a reply of this size in two round trips.
const SMALL_REPLY_BYTES: u64 = 3 * FIRST_WINDOW_BYTES;
/// An urgent read that is larger is spread over up to so many connections.
const MOST_STRIPES: u64 = 8;
/// With more bytes than this under way, it is the link that takes the time.
const STRIPED_BELOW_BYTES: u64 = 1_500_000;
/// A copy that has lost keeps its connection, if its answer is small and comes within this time.
const LOSERS_END_WITHIN: Duration = Duration::from_secs(1);

/// What the store answers to one kind of request.
pub(crate) trait Reply: Sized + Send + 'static {
    /// Whether reading a second one costs less than a new connection does.
    fn is_small(&self, _asked_bytes: usize) -> bool {
        false
    }

    /// Reads what is left of it.
    fn drain(self) -> impl Future<Output = ()> + Send {
        async {}
    }
}

impl Reply for () {}
impl Reply for Page {}
impl Reply for Written {}

impl Reply for Option<Download> {
    fn is_small(&self, asked_bytes: usize) -> bool {
        let most_bytes = if asked_bytes == 0 { u64::MAX } else { asked_bytes as u64 };
        self.as_ref().is_none_or(|it| it.size_bytes.min(most_bytes) <= SMALL_REPLY_BYTES)
    }

    async fn drain(self) {
        if let Some(download) = self {
            download.body.count().await;
        }
    }
}

/// Counts so many bytes as awaited, until it is dropped.
struct Awaited<'a>(&'a AtomicUsize, usize);

impl Drop for Awaited<'_> {
    fn drop(&mut self) {
        self.0.fetch_sub(self.1, Relaxed);
    }
}

impl Shared {
    fn awaiting(&self, bytes: usize) -> Awaited<'_> {
        // A range may reach far past the end of its object.
        let bytes = if bytes > u32::MAX as usize { 0 } else { bytes };
        self.awaited_bytes.fetch_add(bytes, Relaxed);
        Awaited(&self.awaited_bytes, bytes)
    }

    /// How long a request must have waited before it is copied, because the store is slow or because this
    /// process's own reads queue at a thin link. A copy would only lengthen either queue.
    fn least_wait_for_a_copy(&self) -> Duration {
        let queued_bytes =
            self.awaited_bytes.load(Relaxed).saturating_sub(LINK_BYTES_PER_SECOND / 10);
        let at_the_link = match self.pacer.is_near() {
            true => Duration::ZERO,
            false => Duration::from_secs_f64(queued_bytes as f64 / LINK_BYTES_PER_SECOND as f64),
        };
        at_the_link
            .min(hedge::LONGEST_HEDGE / 2)
            .max(self.backpressure.slowness().unwrap_or_default() * 3)
    }

    /// The connections, if a new one takes long enough to matter beside a request.
    pub(crate) fn costly_connections(&self) -> Option<&Arc<Pool>> {
        let round_trip = || self.timings.lock().round_trip();
        self.backend
            .connections()
            .filter(|it| it.handshake().is_some_and(|it| it * 4 > round_trip()))
    }

    /// Waits for the connection that an attempt is to go on.
    async fn connect(&self, verb: Verb, body_bytes: usize, is_early: bool) -> Result<Option<Line>> {
        // `object_store` lets nothing be passed along with a deletion, which finds its own.
        let pool = self.backend.connections().filter(|_| verb != Verb::Delete);
        let Some(pool) = pool else { return Ok(None) };
        let reply_bytes = match verb {
            Verb::Get => Some(body_bytes as u64).filter(|&it| it > 0),
            Verb::List => None,
            Verb::Put | Verb::Delete => Some(0),
        };
        let only_if_spare = is_early && self.costly_connections().is_some();
        pool.take(Need { reply_bytes, only_if_spare }).await.map(Some)
    }

    /// The most haste for which an urgent request finds room. Keep the permit until it has been answered.
    fn haste(
        &self,
        verb: Verb,
        body_bytes: usize,
    ) -> Option<((Haste, Duration), SemaphorePermit<'_>)> {
        let median = self.timings.lock().median_for_haste(verb)?;
        Haste::suiting(verb, body_bytes).iter().find_map(|&haste| {
            let room =
                if haste == Haste::Doubled { &self.doubled_reads } else { &self.early_hedges };
            let permit = room.try_acquire_many(1 + (body_bytes / BYTES_PER_EARLY_HEDGE) as u32);
            Some(((haste, median), permit.ok()?))
        })
    }

    fn note_answer(&self, verb: Verb, body_bytes: usize, took: Duration, is_bulk: bool) {
        let mut timings = self.timings.lock();
        // The time of a paced upload says nothing of how long another may take.
        if !(is_bulk && verb == Verb::Put) || self.pacer.is_near() {
            timings.record(verb, body_bytes, took);
        }
        let reads = timings.reads().filter(|_| verb == Verb::Get);
        drop(timings);
        if let Some(reads) = reads {
            self.pacer.note_median(reads.median, reads.is_reliable());
            if is_bulk {
                self.pacer.note_download(body_bytes as u64, took);
            }
        }
    }
}

impl Bucket {
    pub(crate) async fn upload(
        &self,
        key: &str,
        bytes: Bytes,
        condition: Condition,
        if_busy: IfBusy,
    ) -> Result<Written> {
        self.unless_away()?;
        let key: Arc<str> = key.into();
        let progress = Progress::default();
        let upload = Upload::new(bytes, &self.shared.pacer, self.flow(), &progress);
        let body_bytes = upload.bytes.len();
        let attempt = move |shared: Arc<Shared>, line| {
            let (key, upload) = (key.clone(), upload.clone());
            async move {
                match shared.backend.put(&key, upload, condition, line).await? {
                    Written::Refused if condition == Condition::Always => {
                        Err(Error::Unavailable(format!("another request for {key} was in the way")))
                    }
                    Written::KeyBusy if if_busy == IfBusy::Retry => {
                        Err(Error::Unavailable(format!("too many requests for {key}")))
                    }
                    Written::Unproven if condition == Condition::Always => Err(Error::Unavailable(
                        format!("something other than the store acknowledged the upload of {key}"),
                    )),
                    unsettled @ (Written::Refused | Written::KeyBusy | Written::Unproven) => {
                        Ok(unsettled)
                    }
                    Written::Yes => {
                        *shared.last_written.lock() = Some(shared.clock.env().now());
                        Ok(Written::Yes)
                    }
                }
            }
        };
        let Some(flow) = self.flow().cloned() else {
            return self.request_with(Verb::Put, body_bytes, Some(progress), attempt).await;
        };
        // A caller that is not polled for a while would keep its turn from all others.
        let bucket = self.clone();
        self.spawn(async move {
            let pacer = &bucket.shared.pacer;
            let _metered = pacer.begin();
            let put = bucket.request_with(Verb::Put, body_bytes, Some(progress.clone()), attempt);
            tokio::select! {
                biased;
                written = pacer.upload_in_turn(&flow, body_bytes, &progress, put) => written,
                never = pacer.measure_during(&progress, || bucket.time_an_empty_read()) => never,
            }
        })
        .await
    }

    async fn time_an_empty_read(&self) -> Option<Duration> {
        let (precedence, traffic) = (Precedence::RightOfWay, Traffic::Ordinary);
        let bucket = Bucket { precedence, traffic, ..self.clone() };
        let read = async move {
            let sent = bucket.env().now();
            bucket.download_at_once(EMPTY_KEY, None).await.ok().map(|_| bucket.env().since(sent))
        };
        self.spawn(read).await
    }

    pub(crate) async fn download(
        &self,
        key: &str,
        range: Option<Range<u64>>,
    ) -> Result<Option<Object>> {
        let Some(flow) = self.flow().cloned() else {
            return match range.clone().and_then(|range| self.stripes(range)) {
                Some(stripes) => {
                    let fetch = |stripe| self.download_at_once(key, Some(stripe));
                    let parts = FuturesOrdered::from_iter(stripes.into_iter().map(fetch));
                    self.put_together(key, range, parts.boxed()).await
                }
                None => self.download_at_once(key, range).await,
            };
        };
        // A caller that is not polled for a while would keep its place in the pacer's queue from all others.
        let (bucket, key) = (self.clone(), key.to_owned());
        self.spawn(async move { bucket.download_in_pieces(&flow, &key, range).await }).await
    }

    /// Cuts up an urgent read that one new connection would need several round trips for.
    fn stripes(&self, Range { start, end }: Range<u64>) -> Option<Vec<Range<u64>>> {
        let (bytes, awaited_bytes) =
            (end.saturating_sub(start), self.shared.awaited_bytes.load(Relaxed));
        let is_worth_it = matches!(self.traffic, Traffic::Urgent | Traffic::Ahead)
            && bytes > SMALL_REPLY_BYTES
            && bytes.saturating_add(awaited_bytes as u64) < STRIPED_BELOW_BYTES
            && self.shared.costly_connections()?.widest_idle_bytes() * 3 < bytes
            && self.slowness().is_none();
        let count = bytes.div_ceil(SMALL_REPLY_BYTES).min(MOST_STRIPES);
        let at = |stripe| start + bytes * stripe / count;
        is_worth_it.then(|| (0..count).map(|stripe| at(stripe)..at(stripe + 1)).collect())
    }

    async fn download_in_pieces(
        &self,
        flow: &Flow,
        key: &str,
        range: Option<Range<u64>>,
    ) -> Result<Option<Object>> {
        let (pacer, least) = (&self.shared.pacer, self.least_window_bytes());
        let _metered = pacer.begin();
        let fetch = |(start, piece): (u64, Piece)| async move {
            // A store that is slow as a whole is not given more to do.
            let check = async {
                if self.slowness().is_some() { None } else { self.time_an_empty_read().await }
            };
            let part = tokio::select! {
                biased;
                part = self.download_at_once(key, Some(start..start + piece.bytes)) => part,
                never = pacer.check_if_slow(check) => never,
                never = pacer.watch_for_stalls() => never,
            };
            drop(piece);
            part
        };
        // A range may reach far past the end of the object, which only an answer tells.
        let is_open_ended = |it: &Range<u64>| it.end.saturating_sub(it.start) > u32::MAX.into();
        let (mut rest, mut first) = (range.clone().unwrap_or(0..i64::MAX as u64), None);
        if is_open_ended(&rest) || rest.is_empty() {
            let piece = pacer.next_piece(flow, least, rest.end.saturating_sub(rest.start)).await;
            let Some(part) = fetch((rest.start, piece)).await? else { return Ok(None) };
            rest = rest.start + part.bytes.len() as u64..rest.end.min(part.size_bytes);
            first = Some(part);
        }
        let end = rest.end;
        let pieces = stream::unfold(rest.start, |start| async move {
            let piece =
                pacer.next_piece(flow, least, end.checked_sub(start).filter(|&it| it > 0)?).await;
            let next = start + piece.bytes;
            Some(((start, piece), next))
        });
        let first = stream::iter(first.map(|it| Ok(Some(it))));
        let parts = first.chain(pieces.map(fetch).buffered(PIECES_AHEAD));
        self.put_together(key, range, parts.boxed()).await
    }

    /// `range` of the object at `key`, from the replies to reads of its `parts`.
    async fn put_together(
        &self,
        key: &str,
        range: Option<Range<u64>>,
        mut parts: BoxStream<'_, Result<Option<Object>>>,
    ) -> Result<Option<Object>> {
        let Some(first) = parts.try_next().await?.flatten() else { return Ok(None) };
        let within = clamp(range.clone(), first.size_bytes);
        let length = (within.end - within.start) as usize;
        if first.bytes.len() == length {
            return Ok(Some(first));
        }
        let mut bytes = Vec::with_capacity(length);
        bytes.extend_from_slice(&first.bytes);
        let identity = |it: &Object| (it.size_bytes, it.last_modified);
        while bytes.len() < length {
            match parts.try_next().await?.flatten().filter(|it| identity(it) == identity(&first)) {
                Some(part) => bytes.extend_from_slice(&part.bytes),
                // The object was written again or deleted meanwhile, and only one request sees it whole.
                None => {
                    drop((parts, bytes));
                    return self.download_at_once(key, range).await;
                }
            }
        }
        Ok(Some(Object { bytes: bytes.into(), ..first }))
    }

    async fn download_at_once(
        &self,
        key: &str,
        range: Option<Range<u64>>,
    ) -> Result<Option<Object>> {
        let key: Arc<str> = key.into();
        let asked_bytes = range.as_ref().map_or(0, |it| it.end.saturating_sub(it.start) as usize);
        let _awaited = self.flow().is_none().then(|| self.shared.awaiting(asked_bytes));
        let mut rounds_left = ROUNDS;
        loop {
            let (key, asked) = (key.clone(), range.clone());
            let start = self.request(Verb::Get, asked_bytes, move |shared, line| {
                let (key, asked) = (key.clone(), asked.clone());
                async move { shared.backend.get(&key, asked, line).await }
            });
            let Some(download) = start.await? else { return Ok(None) };
            rounds_left -= 1;
            match self.spawn(self.clone().receive(download, range.clone())).await {
                Err(error) if error.is_transient() && rounds_left > 0 => {}
                received => return received.map(Some),
            }
        }
    }

    async fn receive(self, download: Download, range: Option<Range<u64>>) -> Result<Object> {
        let Download { size_bytes, last_modified, mut body } = download;
        let range = clamp(range, size_bytes);
        let expected = (range.end - range.start) as usize;
        // Chunks are copied, since each would otherwise pin a connection's whole read buffer.
        let mut bytes = Vec::with_capacity(expected);
        while let Some(Some(chunk)) = self.env().timeout(BODY_STALL_LIMIT, body.next()).await {
            let chunk = chunk?;
            self.shared.usage.lock().bytes_read += chunk.len() as u64;
            self.flow().inspect(|flow| self.shared.pacer.note_moved(flow, chunk.len()));
            bytes.extend_from_slice(&chunk);
        }
        if bytes.len() != expected {
            let got = bytes.len();
            return Err(Error::Unavailable(format!("received {got} bytes of {expected}")));
        }
        Ok(Object { bytes: bytes.into(), size_bytes, last_modified })
    }

    pub(crate) async fn request<T, F>(
        &self,
        verb: Verb,
        body_bytes: usize,
        attempt: impl Fn(Arc<Shared>, Option<Line>) -> F + Send + Sync + 'static,
    ) -> Result<T>
    where
        T: Reply,
        F: Future<Output = Result<T>> + Send + 'static,
    {
        self.request_with(verb, body_bytes, None, attempt).await
    }

    async fn request_with<T, F>(
        &self,
        verb: Verb,
        body_bytes: usize,
        progress: Option<Progress>,
        attempt: impl Fn(Arc<Shared>, Option<Line>) -> F + Send + Sync + 'static,
    ) -> Result<T>
    where
        T: Reply,
        F: Future<Output = Result<T>> + Send + 'static,
    {
        let (shared, is_bulk) = (self.shared.clone(), self.flow().is_some());
        let is_urgent = matches!(self.traffic, Traffic::Urgent | Traffic::Ahead);
        let patience = match self.traffic {
            Traffic::Unhurried => UNHURRIED_COPY_AFTER,
            _ => Duration::ZERO,
        };
        let may_wait = verb != Verb::Put
            && (!matches!(self.traffic, Traffic::Ordinary)
                || self.precedence == Precedence::GivesWay);
        let send = async move {
            let throttle = &shared.backpressure.throttle;
            if may_wait {
                throttle.take_turn().await;
            }
            // Ranges of data files come in bursts that fill a thin link, which is no fault of the store's.
            let timing =
                (verb == Verb::Get && body_bytes == 0).then(|| shared.backpressure.time_read());
            let is_near = shared.pacer.is_near();
            let mut schedule = shared.timings.lock().schedule(verb, body_bytes, is_near);
            let haste = (is_urgent && !is_near && throttle.allows_haste())
                .then(|| shared.haste(verb, body_bytes));
            let (haste, _permit) = haste.flatten().unzip();
            schedule.haste = haste;
            let mut is_first = true;
            let counted_attempt = |line| {
                let mut usage = shared.usage.lock();
                usage.count(verb, 1);
                usage.bytes_written += if verb == Verb::Put { body_bytes as u64 } else { 0 };
                let is_first = std::mem::take(&mut is_first);
                let noting = shared.clone();
                attempt(shared.clone(), line).inspect(move |outcome| {
                    noting.backpressure.note_attempt(outcome.is_err());
                    if is_first {
                        let is_refused = outcome.as_ref().is_err_and(Error::asks_to_slow_down);
                        noting.backpressure.throttle.note(is_refused);
                    }
                })
            };
            let (env, least_wait) =
                (shared.clock.env(), || shared.least_wait_for_a_copy().max(patience));
            let connect = |is_early| shared.connect(verb, body_bytes, is_early);
            let progress = progress.as_ref();
            let answer = hedge::persist(
                env,
                &shared.backpressure,
                schedule,
                least_wait,
                progress,
                connect,
                counted_attempt,
            )
            .await;
            if let Some(timing) = timing {
                timing.finish();
            }
            let answer = answer?;
            if verb == Verb::Get {
                *shared.last_read.lock() = Some(env.now());
            }
            // The quicker of two requests would make the store seem nearer than it is.
            if let Some(took) = answer.took.filter(|_| !matches!(haste, Some((Haste::Doubled, _))))
            {
                shared.note_answer(verb, body_bytes, took, is_bulk);
            }
            let is_small = !answer.losers.is_empty() && answer.value.is_small(body_bytes);
            if is_small && shared.costly_connections().is_some() {
                let (env, losers) = (env.clone(), answer.losers);
                let drain = losers.filter_map(|it| std::future::ready(it.ok())).for_each(T::drain);
                shared.runtime.spawn(async move { env.timeout(LOSERS_END_WITHIN, drain).await });
            }
            Ok(answer.value)
        };
        let Bucket { shared, precedence, .. } = self.clone();
        self.spawn(async move {
            let turn = match (precedence, verb) {
                (Precedence::GivesWay, Verb::Get) => shared.backpressure.give_way().await,
                _ => None,
            };
            let Some(turn) = turn else { return send.await };
            // The store works on a read even if its caller has gone, so it keeps its turn to the end.
            let (answered, answer) = oneshot::channel();
            shared.runtime.spawn(async move {
                answered.send(send.await).ok();
                drop(turn);
            });
            answer.await.unwrap_or_else(|_| Err(Error::Unavailable("the node is stopping".into())))
        })
        .await
    }
}
