//! Noticing that the store is slow, and asking less of it.
//!
//! A store that has too much to do keeps a queue, and a heartbeat waits in it as long as a poll does.
//! Nodes cannot reorder that queue, but between them they decide how long it is. So a node that finds
//! the store slow lets only a few of its [deferrable](crate::Bucket::giving_way) reads be under way at
//! once, and the fewer the slower it is. The rest wait at the node, where writes and heartbeats pass
//! them. The store stays busy, so little is lost if it was slow for some other reason.
//!
//! A node and its query worker share that room: each has half while the other is using any.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;
use std::sync::atomic::{AtomicU32, Ordering::Relaxed};
use std::time::Duration;

use parking_lot::Mutex;
use tokio::sync::{OwnedSemaphorePermit, Semaphore};

use crate::store_clock::StoreClock;
use crate::throttle::Throttle;
use crate::{Env, Moment, Watched};

/// The store is slow if most of the last few reads took longer than this. On a bad rural line, one in
/// a hundred does.
const SLOW: Duration = Duration::from_millis(500);
/// One that is [throttling](crate::throttle) counts as this slow.
const WHILE_THROTTLED: Duration = Duration::from_millis(501);
const SAMPLES: usize = 15;
/// An outage looks like a very slow store, but ends at once. So many quick reads in a row say that it has.
const ALL_CLEAR: usize = 4;
/// So does the node's word, to a process that has timed no read for this long.
const STALE_AFTER: Duration = Duration::from_secs(2);
/// The store is away if so many attempts in a row have failed.
const AWAY_AFTER: u32 = 24;
/// Answers tell of a sudden jam too late, so it is also slow if most of so many have waited that long.
const FEWEST_UNANSWERED: usize = 5;
/// How many deferrable reads may be under way when the store is only just slow, and at the worst.
const MOST_AT_ONCE: f64 = 32.0;
const FEWEST_AT_ONCE: f64 = 2.0;
/// A read takes a share of these, so that the limit can change while others wait.
const PERMITS: u32 = 1_024;

#[derive(Debug)]
pub(crate) struct Backpressure {
    env: Env,
    pub(crate) throttle: Throttle,
    reads: Mutex<Reads>,
    failed_in_a_row: AtomicU32,
    /// How many outages have ended.
    recoveries: Watched<u64>,
    room: Arc<Semaphore>,
    /// Reads wait here first, so that each takes the share that is due when its turn comes.
    queue: tokio::sync::Mutex<()>,
}

#[derive(Debug, Default)]
struct Reads {
    count: u64,
    /// When those that are under way were sent, oldest first.
    unanswered: BTreeMap<u64, Moment>,
    /// How long the latest took to be answered or given up, retries included.
    latest: VecDeque<Duration>,
    median: Duration,
    last_timed: Option<Moment>,
    /// How slow another process of this node finds the store.
    reported: Duration,
    /// Whether that process is using its half of the room.
    is_room_shared: bool,
    /// Until when this one keeps its own half, having sent a deferrable read.
    keeps_room_until: Option<Moment>,
}

/// A read that is being timed, until this is dropped.
pub(crate) struct Timing<'a> {
    backpressure: &'a Backpressure,
    number: u64,
}

impl Timing<'_> {
    pub(crate) fn finish(self) {
        let mut reads = self.backpressure.reads.lock();
        let took = self.backpressure.env.since(reads.unanswered[&self.number]);
        reads.latest.push_front(took);
        reads.last_timed = Some(self.backpressure.env.now());
        if reads.latest.iter().take(ALL_CLEAR).all(|took| *took < SLOW / 2) {
            reads.latest.clear();
        }
        reads.latest.resize(SAMPLES, Duration::ZERO);
        reads.median = *Vec::from(reads.latest.clone()).select_nth_unstable(SAMPLES / 2).1;
    }
}

impl Drop for Timing<'_> {
    fn drop(&mut self) {
        self.backpressure.reads.lock().unanswered.remove(&self.number);
    }
}

impl Backpressure {
    pub(crate) fn new(clock: StoreClock) -> Backpressure {
        Backpressure {
            env: clock.env().clone(),
            throttle: Throttle::new(clock),
            reads: Mutex::default(),
            failed_in_a_row: AtomicU32::default(),
            recoveries: Watched::default(),
            room: Arc::new(Semaphore::new(PERMITS as usize)),
            queue: tokio::sync::Mutex::default(),
        }
    }

    pub(crate) fn time_read(&self) -> Timing<'_> {
        let mut reads = self.reads.lock();
        reads.count += 1;
        let number = reads.count;
        reads.unanswered.insert(number, self.env.now());
        Timing { backpressure: self, number }
    }

    /// Notes how an attempt has ended.
    pub(crate) fn note_attempt(&self, has_failed: bool) {
        if has_failed {
            self.failed_in_a_row.fetch_add(1, Relaxed);
        } else if self.failed_in_a_row.swap(0, Relaxed) >= AWAY_AFTER {
            self.recoveries.change(|count| *count += 1);
        }
    }

    /// Waits until the store next answers after an outage.
    pub(crate) fn until_back(&self) -> impl Future<Output = ()> {
        let before = self.recoveries.read(|&count| count);
        self.recoveries.until(move |&count| (count > before).then_some(()))
    }

    pub(crate) fn note_reported(&self, slowness: Option<Duration>) {
        let mut reads = self.reads.lock();
        reads.reported = slowness.unwrap_or_default();
        // A query worker makes few reads that are timed, and would remember an outage long after its end.
        if slowness.is_none() && reads.last_timed.is_some_and(|at| self.env.since(at) > STALE_AFTER)
        {
            reads.latest.clear();
            reads.median = Duration::ZERO;
        }
    }

    pub(crate) fn share_room(&self, is_shared: bool) {
        self.reads.lock().is_room_shared = is_shared;
    }

    pub(crate) fn is_using_room(&self) -> bool {
        self.room.available_permits() < PERMITS as usize
            || self.reads.lock().keeps_room_until > Some(self.env.now())
    }

    /// How long a read now takes, if the store is slow.
    pub(crate) fn slowness(&self) -> Option<Duration> {
        let Reads { unanswered, median, reported, .. } = &*self.reads.lock();
        let middle = unanswered.values().nth(unanswered.len() / 2);
        let middle = middle.filter(|_| unanswered.len() >= FEWEST_UNANSWERED);
        let waited = middle.map_or(Duration::ZERO, |&sent| self.env.since(sent));
        let slowness = Some(waited.max(*median).max(*reported)).filter(|slowness| *slowness > SLOW);
        slowness.or_else(|| self.throttle.rate().map(|_| WHILE_THROTTLED))
    }

    /// Waits until a deferrable read may be sent. Keep the result until it has been answered.
    pub(crate) async fn give_way(&self) -> Option<OwnedSemaphorePermit> {
        self.slowness()?;
        let turn = async {
            let _first = self.queue.lock().await;
            let slowness = self.slowness()?;
            let at_once = MOST_AT_ONCE * SLOW.div_duration_f64(slowness).powi(2);
            let processes = if self.reads.lock().is_room_shared { 2 } else { 1 };
            let share = f64::from(PERMITS * processes) / at_once.max(FEWEST_AT_ONCE);
            let turn = self.room.clone().acquire_many_owned(share as u32).await.ok();
            // The other process may have filled the room just before. It makes up for that after this read.
            self.reads.lock().keeps_room_until = Some(self.env.now() + slowness * 2);
            turn
        };
        let recovered = async {
            while self.slowness().is_some() {
                self.env.sleep(SLOW * 2).await;
            }
        };
        tokio::select! {
            biased;
            turn = turn => turn,
            () = recovered => None,
        }
    }
}
