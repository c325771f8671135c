//! One request, from its turn at the store to the start of its answer: how soon it is copied, on which connection each
//! attempt goes, and what its time says of the store.

use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use futures::{FutureExt, StreamExt};
use tokio::sync::{SemaphorePermit, oneshot};

use crate::backend::{Download, Page, Written};
use crate::bucket::{Precedence, Shared, Traffic};
use crate::connections::{Choice, FIRST_WINDOW_BYTES, Line, Need, Pool};
use crate::hedge::{Answered, Haste};
use crate::pacing::Progress;
use crate::transfer::Awaited;
use crate::{Bucket, Error, Result, Verb, hedge};

/// An urgent read takes one more permit to be copied early for each so many bytes.
const BYTES_PER_EARLY_HEDGE: usize = 64 << 10;
/// On a rural link about one request in a hundred takes longer than this, where one in ten is ordinarily copied.
const UNHURRIED_COPY_AFTER: Duration = Duration::from_millis(500);
/// A rural link carries this many bytes in a second, and about a tenth of that without a queue.
const LINK_BYTES_PER_SECOND: usize = 12 << 20;
/// No copy of a read is sent while the replies that are on their way, copies included, would take the link a round trip.
/// A reply that loses has mostly joined the modem's queue by then, which makes more reads late, and so more copies.
const MOST_BYTES_UNDER_WAY: usize = LINK_BYTES_PER_SECOND / 10;
/// That does not hold for so small a read, nor for one that may have been lost.
const ALWAYS_COPIED_BYTES: usize = 4 << 10;
const LONGEST_WAIT_FOR_ROOM: Duration = Duration::from_millis(500);
const LOOK_FOR_ROOM_EVERY: Duration = Duration::from_millis(20);
/// A new connection brings a reply of this size in two round trips.
pub(crate) const SMALL_REPLY_BYTES: u64 = 3 * FIRST_WINDOW_BYTES;
/// A [large hint](Bucket::for_large_hints) with more than this is read like any other object.
pub(crate) const LARGE_HINT_BYTES: u64 = 15 * FIRST_WINDOW_BYTES;
/// A copy that has lost keeps its connection, if its answer is small and comes within this time.
const LOSERS_END_WITHIN: Duration = Duration::from_secs(1);

/// What the store answers to one kind of request.
pub(crate) trait Reply: Sized + Send + 'static {
    /// Whether it has at most `small_bytes`, and so reading a second one costs less than a new connection does.
    fn is_small(&self, _asked_bytes: usize, _small_bytes: u64) -> bool {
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
    fn is_small(&self, asked_bytes: usize, small_bytes: u64) -> bool {
        let most_bytes = if asked_bytes == 0 { u64::MAX } else { asked_bytes as u64 };
        self.as_ref().is_none_or(|it| it.size_bytes.min(most_bytes) <= small_bytes)
    }

    async fn drain(self) {
        if let Some(download) = self {
            download.body.count().await;
        }
    }
}

impl Shared {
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

    /// Whether the link has room for one more copy of a read of so many `bytes`. The last two of a round always have.
    fn has_room_for_a_copy(&self, bytes: usize) -> bool {
        let (awaited, copied) = (self.awaited_bytes.load(Relaxed), self.copied_bytes.load(Relaxed));
        bytes <= ALWAYS_COPIED_BYTES
            || awaited / 2 <= bytes
            || awaited + copied + bytes <= MOST_BYTES_UNDER_WAY
    }

    /// The connections, if the store is distant and a new one takes long enough to matter beside a request.
    pub(crate) fn costly_connections(&self) -> Option<&Arc<Pool>> {
        let pool = self.backend.connections().filter(|_| !self.pacer.is_near())?;
        let handshake = pool.handshake()?;
        (handshake * 4 > self.timings.lock().round_trip()).then_some(pool)
    }

    /// Waits for the connection that an attempt is to go on.
    async fn connect(
        &self,
        (verb, body_bytes): (Verb, usize),
        is_large_hint: bool,
        choice: Choice,
    ) -> Result<Option<Line>> {
        // `object_store` lets nothing be passed along with a deletion, which finds its own.
        let pool = self.backend.connections().filter(|_| verb != Verb::Delete);
        let Some(pool) = pool else { return Ok(None) };
        let reply_bytes = match verb {
            Verb::Get => Some(body_bytes as u64).filter(|&it| it > 0),
            Verb::List => None,
            Verb::Put | Verb::Delete => Some(0),
        };
        let choice = self.costly_connections().map_or(Choice::Best, |_| choice);
        let line = pool.take(Need { reply_bytes, is_large_hint, choice }).await;
        line.map(Some).inspect_err(|_| self.backpressure.note_attempt(true))
    }

    /// The most haste for which an urgent request finds room. Keep the permit until it has been answered.
    fn haste(
        &self,
        traffic: &Traffic,
        verb: Verb,
        body_bytes: usize,
    ) -> Option<((Haste, Duration), SemaphorePermit<'_>)> {
        Haste::suiting(traffic, verb, body_bytes).iter().find_map(|&haste| {
            let median = self.timings.lock().median_for_haste(verb)?;
            let room = match haste {
                Haste::Tripled => &self.tripled_reads,
                Haste::Doubled => &self.doubled_reads,
                Haste::Early | Haste::Mild | Haste::Listing => &self.early_hedges,
            };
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
    /// Makes a request on the runtime that does this bucket's I/O.
    pub(crate) async fn request<T: Reply, F>(
        &self,
        verb: Verb,
        body_bytes: usize,
        progress: Option<Progress>,
        attempt: impl Fn(Arc<Shared>, Option<Line>) -> F + Send + Sync + 'static,
    ) -> Result<T>
    where
        F: Future<Output = Result<T>> + Send + 'static,
    {
        self.spawn(self.clone().send_in_turn(verb, body_bytes, progress, attempt)).await
    }

    async fn send_in_turn<T: Reply, F>(
        self,
        verb: Verb,
        body_bytes: usize,
        progress: Option<Progress>,
        attempt: impl Fn(Arc<Shared>, Option<Line>) -> F + Send + Sync + 'static,
    ) -> Result<T>
    where
        F: Future<Output = Result<T>> + Send + 'static,
    {
        let turn = match (self.precedence, verb) {
            (Precedence::GivesWay, Verb::Get) => self.shared.backpressure.give_way().await,
            _ => None,
        };
        let runtime = self.shared.runtime.clone();
        let send = self.send(verb, body_bytes, progress, attempt);
        let Some(turn) = turn else { return send.await };
        // The store works on a read even if its caller has gone, so it keeps its turn to the end.
        let (answered, answer) = oneshot::channel();
        runtime.spawn(async move {
            answered.send(send.await).ok();
            drop(turn);
        });
        answer.await.unwrap_or_else(|_| Err(Error::Unavailable("the node is stopping".into())))
    }

    async fn send<T: Reply, F>(
        self,
        verb: Verb,
        body_bytes: usize,
        progress: Option<Progress>,
        attempt: impl Fn(Arc<Shared>, Option<Line>) -> F,
    ) -> Result<T>
    where
        F: Future<Output = Result<T>> + Send + 'static,
    {
        let (shared, env) = (&self.shared, self.env());
        let backpressure = &shared.backpressure;
        let may_wait = verb != Verb::Put
            && (!matches!(self.traffic, Traffic::Ordinary | Traffic::Pressing)
                || self.precedence == Precedence::GivesWay);
        if may_wait {
            backpressure.throttle.take_turn().await;
        }
        // Ranges of data files come in bursts that fill a thin link, which is no fault of the store's.
        let timing = (verb == Verb::Get && body_bytes == 0).then(|| backpressure.time_read());
        let is_near = shared.pacer.is_near();
        let mut schedule = shared.timings.lock().schedule(verb, body_bytes, is_near);
        let haste = (!is_near && backpressure.throttle.allows_haste())
            .then(|| shared.haste(&self.traffic, verb, body_bytes));
        let (haste, _permit) = haste.flatten().unzip();
        schedule.haste = haste;
        let patience = match self.traffic {
            Traffic::Unhurried => UNHURRIED_COPY_AFTER,
            _ => Duration::ZERO,
        };
        // Bulk reads are paced, and a near store's link is not the limit.
        let is_counted = verb == Verb::Get && self.flow().is_none() && !is_near;
        let counted_bytes = if is_counted { Awaited::size_of(body_bytes) } else { 0 };
        let (mut is_first, mut copies) = (true, Vec::new());
        let counted_attempt = |line| {
            let mut usage = shared.usage.lock();
            usage.count(verb, 1);
            usage.bytes_written += if verb == Verb::Put { body_bytes as u64 } else { 0 };
            let is_first = std::mem::take(&mut is_first);
            copies.extend((!is_first).then(|| Awaited::new(&shared.copied_bytes, counted_bytes)));
            let shared = shared.clone();
            attempt(shared.clone(), line).inspect(move |outcome| {
                shared.backpressure.note_attempt(outcome.is_err());
                if is_first {
                    let is_refused = outcome.as_ref().is_err_and(Error::asks_to_slow_down);
                    shared.backpressure.throttle.note(is_refused);
                }
            })
        };
        let least_wait = |waited: Duration| {
            let for_room = match shared.has_room_for_a_copy(counted_bytes) {
                true => Duration::ZERO,
                false => LONGEST_WAIT_FOR_ROOM.min(waited + LOOK_FOR_ROOM_EVERY),
            };
            shared.least_wait_for_a_copy().max(patience).max(for_room)
        };
        let is_like_a_poll = verb == Verb::Get && body_bytes as u64 <= FIRST_WINDOW_BYTES;
        let connect = |is_early| {
            let choice = match self.traffic {
                _ if is_early => Choice::OnlyIfSpare,
                Traffic::Ordinary | Traffic::Unhurried if is_like_a_poll => Choice::InTurn,
                Traffic::Soon => Choice::NotTheLast,
                _ => Choice::Best,
            };
            shared.connect((verb, body_bytes), self.is_for_large_hints, choice)
        };
        // If the polls and heartbeats of a thousand nodes all went at once, they would pass the store's limits.
        let resumed_by = self.is_urgent().then_some(backpressure);
        let progress = progress.as_ref();
        let answer = hedge::persist(
            env,
            resumed_by,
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
        let Answered { value, took, losers } = answer?;
        if verb == Verb::Get {
            *shared.last_read.lock() = Some(env.now());
        }
        // The quicker of two requests would make the store seem nearer than it is.
        if let Some(took) = took.filter(|_| haste.is_none_or(|(it, _)| !it.copies_at_once())) {
            shared.note_answer(verb, body_bytes, took, self.flow().is_some());
        }
        let small_bytes =
            if self.is_for_large_hints { LARGE_HINT_BYTES } else { SMALL_REPLY_BYTES };
        if !losers.is_empty()
            && value.is_small(body_bytes, small_bytes)
            && shared.costly_connections().is_some()
        {
            let env = env.clone();
            let drain = losers.filter_map(|it| std::future::ready(it.ok())).for_each(T::drain);
            self.spawn(async move { env.timeout(LOSERS_END_WITHIN, drain).await }).detach();
        }
        Ok(value)
    }
}
