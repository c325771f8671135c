//! When to send a request again.
//!
//! Every request that Apiary makes is safe to repeat, so a slow one is not waited out: once it has
//! taken longer than nine in ten of its kind, a copy is sent and the first answer wins. One rule
//! thus covers a store's slow tail, a lost reply and a write that hangs. Since the threshold
//! follows the store, a store that slows down as a whole is not sent more.
//!
//! There are two exceptions. A round of [urgent](crate::Bucket::urgent) reads waits for its slowest, so on a
//! store with a long tail each is [copied early](Haste). And an upload is
//! never copied while it may be moving, since the copy would take half of its bandwidth.
//!
//! A request's time counts from when it has a [connection](crate::connections), and only one of its attempts waits for one.

use std::collections::VecDeque;
use std::future::Future;
use std::ops::Range;
use std::time::Duration;

use futures::future::{Fuse, FusedFuture};
use futures::stream::FuturesUnordered;
use futures::{FutureExt, StreamExt};
use serde::{Deserialize, Serialize};

use crate::backpressure::Backpressure;
use crate::bucket::Traffic;
use crate::connections::{Line, OVERDUE_AFTER};
use crate::pacing::Progress;
use crate::{Env, Error, Result, Verb};

/// How long a small request is kept up before the store is called unavailable.
const GIVE_UP_AFTER: Duration = Duration::from_secs(15);
const FIRST_BACKOFF: Duration = Duration::from_millis(10);
const LONGEST_BACKOFF: Duration = Duration::from_secs(2);
/// Once an outage has ended, a request that is not to sleep out its pause is sent within this time.
const RESUMED_WITHIN: Duration = Duration::from_millis(300);
/// Bounds on the wait for a first answer: a timer's noise, and what an outage might teach.
const SHORTEST_HEDGE: Duration = Duration::from_millis(40);
pub(crate) const LONGEST_HEDGE: Duration = Duration::from_secs(2);
/// A reply may be lost on a [slow](crate::backpressure) store too.
const SLOWEST_COPY: Duration = Duration::from_secs(10);
/// Uploads from this size on are ruled by bandwidth rather than latency.
const LARGE_UPLOAD_BYTES: usize = 64 << 10;
/// A copy of a download this large takes a share of a thin link even if it loses, so it is sent later.
const LARGE_DOWNLOAD_BYTES: usize = 256 << 10;
/// Assumed until large uploads have been timed.
const FIRST_TIME_PER_MIB: Duration = Duration::from_secs(4);
/// A board's share of a rural uplink once its neighbours upload too, which they may begin to at any time.
const CROWDED_TIME_PER_MIB: Duration = Duration::from_secs(12);
/// The end of an upload waits in the buffers of its connection, where its progress cannot be seen. It is
/// given that time for this part of its bytes: a copy of less does no harm, and no buffers hold more.
const UNSEEN_BYTES: Range<usize> = 128 << 10..5 << 20;
/// A store has a long tail if one read in ten takes this many times the median.
const LONG_TAIL: f64 = 1.5;
/// A copy takes bandwidth even if it loses, so only urgent reads of up to these sizes have each kind of [`Haste`].
const TRIPLED_READ_BYTES: usize = 4 << 10;
const DOUBLED_READ_BYTES: usize = 80 << 10;
const EARLY_READ_BYTES: usize = 1 << 20;
const MIB: f64 = (1 << 20) as f64;

/// How soon an urgent request is copied, on a distant store with a long tail. See `journal/shorter-rounds.md`.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(crate) enum Haste {
    /// Two copies go at once. A query's first and last rounds have so few reads that this costs little.
    Tripled,
    /// The first copy goes as soon as the other requests of its round have left.
    Doubled,
    /// The first copy goes before the median time.
    Early,
    /// The first copy goes after the median time.
    Mild,
    /// A listing costs twelve reads, and is copied later. A query's rows wait for one.
    Listing,
}

impl Haste {
    /// The kinds that suit a request, from the quickest.
    pub(crate) fn suiting(traffic: &Traffic, verb: Verb, body_bytes: usize) -> &'static [Haste] {
        use Haste::{Doubled, Early, Listing, Mild, Tripled};
        use Traffic::{Ahead, Pressing, Soon, Urgent};
        match (traffic, verb, body_bytes) {
            (Urgent | Ahead, Verb::Get, ..=TRIPLED_READ_BYTES) => &[Tripled, Doubled, Early],
            (Urgent | Ahead, Verb::Get, ..=DOUBLED_READ_BYTES) => &[Doubled, Early],
            (Urgent | Ahead, Verb::Get, ..=EARLY_READ_BYTES) => &[Early],
            (Pressing, Verb::Get, ..=DOUBLED_READ_BYTES) => &[Doubled, Mild],
            (Pressing, Verb::Put, ..LARGE_UPLOAD_BYTES) => &[Mild],
            (Soon | Pressing, Verb::Get, ..=EARLY_READ_BYTES) => &[Mild],
            (Urgent | Ahead | Soon | Pressing, Verb::List, _) => &[Listing],
            _ => &[],
        }
    }

    /// Whether the answer is the quickest of several that set out together, which says little of the store.
    pub(crate) fn copies_at_once(self) -> bool {
        matches!(self, Haste::Tripled | Haste::Doubled)
    }

    /// The wait before each copy, as a multiple of the median time.
    fn waits(self) -> &'static [f64] {
        match self {
            Haste::Tripled => &[0.04, 0.04, 0.8],
            Haste::Doubled => &[0.04, 0.8, 0.8],
            Haste::Early => &[0.6, 0.8, 0.8],
            Haste::Mild => &[1.0, 1.0],
            Haste::Listing => &[1.25, 0.8],
        }
    }
}

/// The latest timings of one kind.
#[derive(Debug, Default)]
struct Window {
    by_age: VecDeque<Duration>,
    /// The same, from the quickest. Every request asks for percentiles.
    sorted: Vec<Duration>,
}

impl Window {
    const SIZE: usize = 64;
    const ENOUGH: usize = 8;

    fn push(&mut self, sample: Duration) {
        if self.by_age.len() == Window::SIZE
            && let Some(oldest) = self.by_age.pop_front()
        {
            self.sorted.remove(self.sorted.partition_point(|&it| it < oldest));
        }
        self.by_age.push_back(sample);
        self.sorted.insert(self.sorted.partition_point(|&it| it <= sample), sample);
    }

    fn percentile(&self, percent: usize) -> Option<Duration> {
        let rank = (self.sorted.len().checked_sub(1)? * percent).div_ceil(100);
        Some(self.sorted[rank])
    }

    /// Slower than is usual, and slow enough for a second try to be likely to win.
    fn unusual(&self) -> Option<Duration> {
        let unusual = self.percentile(90)?.max(self.percentile(50)? * 2);
        (self.sorted.len() >= Window::ENOUGH).then_some(unusual)
    }
}

/// How long the latest reads took to begin to arrive.
#[derive(Debug, Clone, Copy, Serialize, Deserialize)]
pub(crate) struct ReadTimes {
    pub(crate) median: Duration,
    ninth_decile: Duration,
    count: usize,
}

impl ReadTimes {
    /// Whether the median is good to about a sixth, on a store with a long tail.
    pub(crate) fn is_reliable(self) -> bool {
        self.count >= Window::SIZE / 2
    }
}

/// How quick the store has been of late.
#[derive(Debug, Default)]
pub(crate) struct Timings {
    gets: Window,
    puts: Window,
    lists: Window,
    time_per_mib: Window,
    /// What another process of this node has found.
    pub(crate) reported: Option<ReadTimes>,
}

impl Timings {
    pub(crate) fn record(&mut self, verb: Verb, upload_bytes: usize, took: Duration) {
        match verb {
            Verb::Put if upload_bytes >= LARGE_UPLOAD_BYTES => {
                self.time_per_mib.push(took.div_f64(upload_bytes as f64 / MIB));
            }
            Verb::Put => self.puts.push(took),
            Verb::Get => self.gets.push(took),
            Verb::List => self.lists.push(took),
            Verb::Delete => {}
        }
    }

    pub(crate) fn round_trip(&self) -> Duration {
        let median = self.gets.percentile(50).or_else(|| self.puts.percentile(50));
        median.unwrap_or(Duration::from_millis(100)).min(LONGEST_HEDGE)
    }

    pub(crate) fn reads(&self) -> Option<ReadTimes> {
        let own = || {
            let (median, ninth_decile) = (self.gets.percentile(50)?, self.gets.percentile(90)?);
            Some(ReadTimes { median, ninth_decile, count: self.gets.sorted.len() })
        };
        // A worker's own times may be hours old, so its node's go first among equals.
        own().into_iter().chain(self.reported).max_by_key(|times| times.count)
    }

    /// The median time of a request with this `verb`, if urgent ones are worth copying early.
    pub(crate) fn median_for_haste(&self, verb: Verb) -> Option<Duration> {
        // Doubled reads are not timed, so a process that makes few others has old timings.
        let reported = self.reported.filter(|it| it.is_reliable());
        let ReadTimes { median, ninth_decile, count } = reported.or_else(|| self.reads())?;
        let of_lists = self.lists.percentile(50).filter(|_| verb == Verb::List);
        let has_long_tail = count >= Window::ENOUGH && ninth_decile > median.mul_f64(LONG_TAIL);
        (has_long_tail && median > SHORTEST_HEDGE).then(|| median.max(of_lists.unwrap_or_default()))
    }

    /// `body_bytes` are those that are sent, or that are asked for if that is known.
    pub(crate) fn schedule(&self, verb: Verb, body_bytes: usize, is_near: bool) -> Schedule {
        let (upload_bytes, download_bytes) =
            if verb == Verb::Get { (0, body_bytes) } else { (body_bytes, 0) };
        // The store is likely to be still at work on a deletion.
        let is_large = download_bytes >= LARGE_DOWNLOAD_BYTES || verb == Verb::Delete;
        let patience = if is_large { 2 } else { 1 };
        let latency = match verb {
            Verb::Get => self.gets.unusual().or_else(|| self.puts.unusual()),
            Verb::Put => self.puts.unusual(),
            // A page of a listing may be long, and nobody waits for a deletion.
            Verb::List => self.lists.unusual().map(|page| page.max(LONGEST_HEDGE / 2)),
            Verb::Delete => Some(LONGEST_HEDGE),
        };
        let latency = latency.unwrap_or(LONGEST_HEDGE / 2).clamp(SHORTEST_HEDGE, LONGEST_HEDGE);
        let transfer = |per_mib: Duration| per_mib.mul_f64(upload_bytes as f64 / MIB);
        let usual_per_mib = self.time_per_mib.unusual().unwrap_or(FIRST_TIME_PER_MIB);
        let unseen_bytes = upload_bytes.min(UNSEEN_BYTES.end).saturating_sub(UNSEEN_BYTES.start);
        let crowded = match is_near {
            true => Duration::ZERO,
            false => CROWDED_TIME_PER_MIB.mul_f64(unseen_bytes as f64 / MIB),
        };
        Schedule {
            haste: None,
            hedge_after: latency * patience + transfer(usual_per_mib).max(crowded),
            give_up_after: GIVE_UP_AFTER + transfer(usual_per_mib.max(FIRST_TIME_PER_MIB)) * 4,
        }
    }
}

#[derive(Debug, Clone, Copy)]
pub(crate) struct Schedule {
    /// With the median time of such a request.
    pub(crate) haste: Option<(Haste, Duration)>,
    hedge_after: Duration,
    give_up_after: Duration,
}

impl Schedule {
    /// How long to wait before another copy, once so many are `unanswered`.
    fn wait_with(self, unanswered: usize) -> Duration {
        let early = self.haste.and_then(|(haste, median)| {
            Some(median.mul_f64(*haste.waits().get(unanswered.checked_sub(1)?)?))
        });
        early.unwrap_or(Duration::MAX).min(self.usual_wait_with(unanswered))
    }

    /// The same without haste. Each unanswered copy triples the wait, so a store that hangs gets only a few.
    fn usual_wait_with(self, unanswered: usize) -> Duration {
        self.hedge_after * 3u32.pow(unanswered.saturating_sub(1) as u32)
    }
}

/// The answer to a request.
pub(crate) struct Answered<T, F> {
    pub(crate) value: T,
    /// The time from the first attempt to the answer, unless a failure spoilt the measurement.
    pub(crate) took: Option<Duration>,
    /// The attempts that are still under way.
    pub(crate) losers: FuturesUnordered<F>,
}

/// Makes attempts until one answers, one fails for good, or time is up. Attempts that are given up
/// may still reach the store. `connect` is told whether the attempt is an early copy, and `least_wait` how long ago the last was sent. The pause after a failure is cut short
/// when `resumed_by` finds that an outage has ended.
pub(crate) async fn persist<T, C, F>(
    env: &Env,
    resumed_by: Option<&Backpressure>,
    schedule: Schedule,
    least_wait: impl Fn(Duration) -> Duration,
    progress: Option<&Progress>,
    connect: impl Fn(bool) -> C,
    mut attempt: impl FnMut(Option<Line>) -> F,
) -> Result<Answered<T, F>>
where
    C: Future<Output = Result<Option<Line>>>,
    F: Future<Output = Result<T>>,
{
    let started = env.now();
    let mut deadline = started + schedule.give_up_after;
    let mut connecting = std::pin::pin!(connect(false).fuse());
    let mut store_is_back = std::pin::pin!(Fuse::terminated());
    let mut flying = FuturesUnordered::new();
    let mut next_attempt = started + OVERDUE_AFTER;
    let (mut first_sent, mut last_sent) = (None, started);
    let mut backoff = FIRST_BACKOFF;
    let (mut failure, mut last_failed) = (None, None);
    let mut is_moving = false;
    loop {
        // An upload that is moving may go on past the deadline.
        let wake =
            if std::mem::take(&mut is_moving) { next_attempt } else { next_attempt.min(deadline) };
        let error = tokio::select! {
            biased;
            Some(outcome) = flying.next() => match outcome {
                Ok(value) => {
                    let took = first_sent.filter(|_| failure.is_none()).map(|it| env.since(it));
                    return Ok(Answered { value, took, losers: flying });
                }
                Err(error) => error,
            },
            line = &mut connecting, if !connecting.is_terminated() => match line {
                Ok(line) => {
                    last_sent = env.now();
                    first_sent.get_or_insert(last_sent);
                    flying.push(attempt(line));
                    next_attempt = last_sent + schedule.wait_with(flying.len());
                    continue;
                }
                Err(error) => error,
            },
            () = &mut store_is_back, if !store_is_back.is_terminated() => {
                backoff = FIRST_BACKOFF;
                if flying.is_empty() && connecting.is_terminated() {
                    next_attempt = next_attempt.min(env.now() + RESUMED_WITHIN.mul_f64(env.random_fraction()));
                }
                continue;
            }
            () = env.sleep_until(wake) => {
                let last_moved = progress.and_then(|progress| progress.last_moved(env));
                if let Some(moved) = last_moved {
                    // Only the first attempt puts off the deadline, or a store that refuses each would be tried for ever.
                    if Some(last_sent) == first_sent {
                        deadline = moved + schedule.give_up_after;
                    }
                    let is_latest_flying = !flying.is_empty() && last_failed < Some(last_sent);
                    if is_latest_flying && env.since(moved) < schedule.hedge_after {
                        next_attempt = moved + schedule.hedge_after;
                        is_moving = true;
                        continue;
                    }
                }
                if env.now() >= deadline {
                    return Err(failure.unwrap_or_else(|| {
                        Error::Unavailable(format!("no answer in {:.0?}", schedule.give_up_after))
                    }));
                }
                let unusual = least_wait(env.since(last_sent)).min(SLOWEST_COPY);
                if !flying.is_empty() && env.now() < last_sent + unusual {
                    next_attempt = (last_sent + unusual).min(env.now() + LONGEST_HEDGE);
                    continue;
                }
                let overdue = last_sent + schedule.usual_wait_with(flying.len());
                let is_early = schedule.haste.is_some() && !flying.is_empty() && env.now() < overdue;
                connecting.set(connect(is_early).fuse());
                next_attempt = if is_early { overdue } else { env.now() + OVERDUE_AFTER };
                continue;
            }
        };
        if !error.is_transient() {
            return Err(error);
        }
        (failure, last_failed) = (Some(error), Some(env.now()));
        connecting.set(Fuse::terminated());
        store_is_back.set(resumed_by.map_or(Fuse::terminated(), |it| it.until_back().fuse()));
        next_attempt = env.now() + env.jitter(backoff);
        backoff = LONGEST_BACKOFF.min(backoff * 3);
    }
}
