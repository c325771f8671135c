//! How the committer finds commit requests.
//!
//! Commit requests are only ever *taken* by a GET of the next slot in a write queue, so they arrive in order and
//! none is skipped. All the rest of this module decides when such a GET is worth its price:
//!
//! - **Rhythm.** A board that flushes on a timer [says](super::cadence) when its next commit request is due, and is
//!   probed from then on. Busy clients write again as soon as they are answered, and are probed keenly.
//! - **Listing.** With many write queues, one LIST is cheaper than a GET for each. If the store is near
//!   there is time to spare, and only busy write queues are probed at all: the rest come in one burst after
//!   each listing, which makes one version of them. If it is far and most requests come when they are due,
//!   listings are few.
//! - **SnapshotCheck.** A listing that lacks a commit request which we have already read is stale. For a while
//!   after that, and whenever there are too few write queues for a LIST to pay, every write queue is probed.
//! - **[Bundles](super::bundle)** bring the commit requests of write queues that have said so, and those are not probed.
//! - **[Wake-up hints](super::wake_hints)** wake write queues that nobody is watching.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use apiary_bucket::{Bucket, Moment, Slot, Task};
use apiary_swarm::NodeId;
use bytes::Bytes;
use futures::StreamExt;
use futures::stream::FuturesOrdered;
use parking_lot::Mutex;
use tokio::sync::{Notify, OwnedSemaphorePermit, Semaphore, mpsc};

use super::bundle::reader::{BundleReader, Recipient, Subscription};
use super::cadence;
use super::commit_request::{CommitRequest, Outlook};
use super::draft::QueuedRequest;
use super::polling_rate::{self, BUSY_GAP, FEW_WRITE_QUEUES, REST_AFTER, is_near};
use super::post_commit_work::KEPT_FOR;
use super::wake_hints::Listener;
use crate::ledger::State;
use crate::{Error, Result, TableName};

const DOUBT_FOR: Duration = Duration::from_secs(30);
/// Even a trusted listing is checked now and then, or its going stale would pass unnoticed.
const SPOT_CHECK_EVERY: Duration = Duration::from_secs(15);
/// Between listings, while most commit requests come when they are due.
const LIST_FOR_STRAYS_EVERY: Duration = Duration::from_secs(1);
/// While most write queues are written in bundles, the rest need be found no sooner than those.
const PROBE_BESIDE_BUNDLES_EVERY: Duration = Duration::from_millis(900);
/// Stands for the gap of a write queue that has had only one commit request.
const USUAL_GAP: Duration = Duration::from_secs(5);
const MOST_READ_AHEAD: u64 = 8;
/// How many commit requests a listing is checked against.
const WITNESSES: usize = 32;
/// The memory that decoded commit requests may take while they wait for the committer. Beyond it each write queue
/// holds one commit request, still compressed, and the rest of a backlog stays in the bucket.
const QUEUE_BYTES: usize = 4 << 20;

/// The search for one table's commit requests. It stops when dropped.
pub(crate) struct QueuePoller {
    shared: Arc<Shared>,
    write_queues: Arc<WriteQueues>,
    searches: Mutex<Vec<Task<()>>>,
    subscription: OnceLock<Arc<Subscription>>,
}

struct Shared {
    bucket: Bucket,
    table: TableName,
    found: mpsc::UnboundedSender<Queued>,
    room: Arc<Semaphore>,
    listing: Mutex<Listing>,
}

/// A commit request on its way to the committer, and its place in the queue.
pub(crate) type Queued = (QueuedRequest, OwnedSemaphorePermit);

#[derive(Clone)]
enum Probed {
    Read(Bytes),
    HandedOver(Arc<CommitRequest>),
}

#[derive(Default)]
struct Listing {
    /// Whether write queues may leave it to the listing to notice their commit requests.
    relied_on: bool,
    /// Whether many write queues are written in bundles, and so the rest need be found no sooner than those.
    is_mostly_bundled: bool,
    /// The commit requests that were read last, and when. A fresh listing shows those not yet deleted.
    must_show: VecDeque<((NodeId, Slot), Moment)>,
}

struct WriteQueues {
    shared: Arc<Shared>,
    /// The state in which the committer began. Only the committer moves write queues on from there.
    start: Arc<State>,
    watched: Mutex<BTreeMap<NodeId, Watched>>,
    list_now: Notify,
}

/// A write queue, and the task that follows it.
type Watched = (Arc<WriteQueue>, Task<()>);

#[derive(Default)]
struct WriteQueue {
    clues: Mutex<Clues>,
    wake: Notify,
}

#[derive(Default)]
struct Clues {
    /// The slot that is being probed.
    next: Slot,
    /// One past the last slot known to have been filled.
    filled_below: Slot,
    /// Commit requests that this node wrote itself or found in a bundle, and need not read.
    handed_over: BTreeMap<Slot, Probed>,
    /// Whether its writer means to send the next in a bundle.
    is_bundled: bool,
    rhythm: Option<Rhythm>,
    /// When its writer means to send the next.
    due: Option<Moment>,
    /// When its wake-up hint rang, if no commit request has been found since.
    rung: Option<Moment>,
}

#[derive(Clone, Copy)]
struct Rhythm {
    /// When the write queue's last commit request was found.
    last: Moment,
    /// How long after the one before.
    gap: Option<Duration>,
}

/// How the write queues have been used of late.
#[derive(Debug, Default)]
pub(crate) struct Traffic {
    pub(crate) awake: usize,
    /// How many of those are written in bundles.
    pub(crate) bundled: usize,
    /// How many of those have said when their next commit request is due, and are not late with it.
    punctual: usize,
    /// Whether the clients of any write as fast as they are answered.
    pub(crate) is_any_busy: bool,
    pub(crate) commit_requests_per_second: f64,
}

impl QueuePoller {
    /// A queue poller that watches no write queue until it is told to.
    pub(crate) fn new(
        bucket: Bucket,
        start: Arc<State>,
    ) -> (QueuePoller, mpsc::UnboundedReceiver<Queued>) {
        let (found, receiver) = mpsc::unbounded_channel();
        let table = start.table.clone();
        let room = Arc::new(Semaphore::new(QUEUE_BYTES));
        let shared = Arc::new(Shared { bucket, table, found, room, listing: Mutex::default() });
        let write_queues = Arc::new(WriteQueues {
            shared: shared.clone(),
            start,
            watched: Mutex::default(),
            list_now: Notify::new(),
        });
        (
            QueuePoller {
                shared,
                write_queues,
                searches: Mutex::default(),
                subscription: OnceLock::new(),
            },
            receiver,
        )
    }

    /// Passes on a commit request that this node has put in a write queue: its own, or a fence.
    pub(crate) fn hand_over(&self, QueuedRequest { node, slot, commit_request }: QueuedRequest) {
        self.write_queues.hand_over(node, slot, Probed::HandedOver(commit_request));
    }

    /// Starts looking for everybody's commit requests, beginning with the write queues that were used of late.
    pub(crate) fn widen(&self, bundles: &BundleReader) {
        let mut searches = self.searches.lock();
        if !searches.is_empty() {
            return;
        }
        let bucket = &self.shared.bucket;
        let recently_ms = (bucket.store_time() - REST_AFTER).timestamp_millis();
        for (&node, _) in self
            .write_queues
            .start
            .write_queues
            .iter()
            .filter(|(_, write_queue)| write_queue.last_used_ms > recently_ms)
        {
            self.write_queues.tell(node, |clues, now| {
                clues.rhythm.get_or_insert(Rhythm { last: now, gap: None });
                true
            });
        }
        let (table, recipient) = (self.shared.table.clone(), Arc::downgrade(&self.write_queues));
        self.subscription.get_or_init(|| bundles.subscribe(bucket, table, recipient));
        searches.push(bucket.spawn(self.write_queues.clone().listen()));
        searches.push(bucket.spawn(self.write_queues.clone().list()));
    }

    pub(crate) fn traffic(&self) -> Traffic {
        self.write_queues.traffic()
    }

    /// When the next listing of bundles should have been read, if most write queues are written in those.
    pub(crate) fn next_bundles(&self) -> Option<Moment> {
        let is_mostly_bundled = self.shared.listing.lock().is_mostly_bundled;
        self.subscription.get().filter(|_| is_mostly_bundled)?.next_due()
    }

    /// Whether some commit request is known to be in its write queue, and is still being read.
    pub(crate) fn expects_more(&self) -> bool {
        let is_expected = |clues: &Clues| clues.next < clues.filled_below;
        self.write_queues
            .watched
            .lock()
            .values()
            .any(|(write_queue, _)| is_expected(&write_queue.clues.lock()))
    }
}

impl Recipient for WriteQueues {
    fn expects_bundles(&self) -> bool {
        let Traffic { awake, bundled, .. } = self.traffic();
        bundled > 0 && awake > 1
    }

    fn receive(&self, node: NodeId, slot: Slot, commit_request: Bytes) {
        self.hand_over(node, slot, Probed::Read(commit_request));
    }
}

impl WriteQueues {
    fn hand_over(&self, node: NodeId, slot: Slot, commit_request: Probed) {
        self.tell(node, |clues, _| {
            if slot >= clues.next {
                clues.filled_below = clues.filled_below.max(slot.next());
                clues.handed_over.insert(slot, commit_request);
            }
            slot >= clues.next
        });
    }

    /// Updates what is known of `node`'s write queue, and has it probed at once if `update` says so.
    fn tell(&self, node: NodeId, update: impl FnOnce(&mut Clues, Moment) -> bool) {
        if self.start.is_fenced(node) {
            return;
        }
        let mut watched = self.watched.lock();
        let (write_queue, _) = watched.entry(node).or_insert_with(|| {
            let write_queue = Arc::new(WriteQueue::default());
            write_queue.clues.lock().next = self.start.write_queue(node).next;
            (
                write_queue.clone(),
                self.shared.bucket.spawn(self.shared.clone().follow(node, write_queue)),
            )
        });
        if update(&mut write_queue.clues.lock(), self.shared.bucket.env().now()) {
            write_queue.wake.notify_one();
        }
    }

    fn traffic(&self) -> Traffic {
        let (now, mut traffic) = (self.shared.bucket.env().now(), Traffic::default());
        for (write_queue, _) in self.watched.lock().values() {
            let clues = write_queue.clues.lock();
            let Some(rhythm) = clues.rhythm.filter(|_| clues.is_awake(now)) else { continue };
            let gap = rhythm.gap.unwrap_or(USUAL_GAP).max(now - rhythm.last).max(BUSY_GAP);
            traffic.awake += 1;
            traffic.bundled += usize::from(clues.is_bundled);
            traffic.punctual += usize::from(!clues.is_bundled && clues.awaited(now).is_some());
            traffic.is_any_busy |= rhythm.is_busy(now);
            traffic.commit_requests_per_second += gap.as_secs_f64().recip();
        }
        traffic
    }

    async fn listen(self: Arc<Self>) {
        let bucket = &self.shared.bucket;
        let mut wake_hints = Listener::new(bucket.clone(), self.shared.table.clone());
        loop {
            let mut rung = wake_hints.main_wake_hint().await;
            if rung.is_empty() {
                // A listing that is relied on finds a new write queue too, and as soon as it finds any other.
                let is_listed = self.shared.listing.lock().relied_on && is_near(bucket);
                let Traffic { awake, bundled, .. } = self.traffic();
                let is_mostly_bundled = bundled > FEW_WRITE_QUEUES.max(awake / 4 * 3);
                self.shared.listing.lock().is_mostly_bundled = is_mostly_bundled;
                let pause = if is_mostly_bundled {
                    PROBE_BESIDE_BUNDLES_EVERY / 2
                } else if is_listed {
                    polling_rate::list_every(bucket)
                } else {
                    probe_interval(bucket) / 2
                };
                bucket.env().sleep(pause).await;
            }
            while !rung.is_empty() {
                // This wake-up hint may have overwritten other writers' hints, and a listing finds
                // their commit requests too.
                self.list_now.notify_one();
                for node in rung {
                    self.tell(node, |clues, now| {
                        clues.rung = Some(now);
                        true
                    });
                }
                rung = wake_hints.side_wake_hints().await;
            }
        }
    }

    async fn list(self: Arc<Self>) {
        let env = self.shared.bucket.env();
        loop {
            let started = env.now();
            let list_every = polling_rate::list_every(&self.shared.bucket);
            let mut listing = std::pin::pin!(self.list_once());
            let slow = list_every + self.shared.bucket.round_trip() * 6;
            let listed = match env.timeout(slow, &mut listing).await {
                Some(listed) => listed,
                None => {
                    // A slow listing is no better than a stale one, though what it shows is still of use.
                    self.rely_on_listing(false);
                    listing.await.and(Err(Error::Unconfirmed))
                }
            };
            let Traffic { awake, bundled, punctual, .. } = self.traffic();
            let awake = awake - bundled;
            let pays = awake > FEW_WRITE_QUEUES;
            let is_for_strays = pays && punctual * 4 > awake * 3 && !is_near(&self.shared.bucket);
            self.rely_on_listing(pays && matches!(listed, Ok(Some(_))));
            let pause = match listed {
                // Under heavy traffic a listing takes several pages, and probing each write queue
                // when its next commit request is expected finds them anyway.
                Ok(Some(commit_requests)) => {
                    let least = if is_for_strays { LIST_FOR_STRAYS_EVERY } else { list_every };
                    least.max(Duration::from_millis(commit_requests as u64 / 2))
                }
                Ok(None) => DOUBT_FOR,
                Err(_) => list_every,
            };
            env.sleep_until(started + pause).await;
            if !pays {
                self.list_now.notified().await;
            }
        }
    }

    /// Wakes the write queues in which a listing shows new commit requests. Returns how many it showed, or `None`
    /// if it was stale.
    async fn list_once(&self) -> Result<Option<usize>> {
        let Shared { bucket, table, listing, .. } = &*self.shared;
        let mut must_show = std::mem::take(&mut listing.lock().must_show);
        must_show.retain(|(_, read)| bucket.env().since(*read) < KEPT_FOR / 2);
        let lines = bucket.list(&table.write_queues_prefix()).await?;
        let shown: BTreeSet<_> = lines
            .iter()
            .filter_map(|line| TableName::parse_commit_request_key(&line.key))
            .collect();
        for &(node, slot) in &shown {
            self.tell(node, |clues, _| {
                clues.filled_below = clues.filled_below.max(slot.next());
                slot >= clues.next
            });
        }
        let is_fresh = must_show.iter().all(|(commit_request, _)| shown.contains(commit_request));
        Ok(is_fresh.then_some(shown.len()))
    }

    fn rely_on_listing(&self, relied_on: bool) {
        if std::mem::replace(&mut self.shared.listing.lock().relied_on, relied_on) && !relied_on {
            self.watched.lock().values().for_each(|(write_queue, _)| write_queue.wake.notify_one());
        }
    }
}

/// How long a commit request may lie unnoticed when nothing points to it. A store that is close by is polled
/// more often, but not in proportion: those requests are a small board's processor time.
fn probe_interval(bucket: &Bucket) -> Duration {
    (bucket.round_trip() * 10).clamp(Duration::from_millis(100), Duration::from_millis(250))
}

impl Shared {
    /// Passes on the commit requests of one write queue, in order, up to its fence.
    async fn follow(self: Arc<Self>, node: NodeId, write_queue: Arc<WriteQueue>) {
        let env = self.bucket.env();
        let mut streak = 0;
        loop {
            let has_room = self.room.available_permits() > QUEUE_BYTES / 2;
            let read_ahead = if has_room { streak.clamp(1, MOST_READ_AHEAD) } else { 1 };
            let commit_requests = self.probe(node, &write_queue, read_ahead).await;
            let count = commit_requests.len() as u64;
            let has_more = write_queue.clues.lock().advance(count, env.now());
            for (slot, commit_request) in commit_requests {
                if !self.pass_on((node, &write_queue), slot, commit_request).await {
                    write_queue.clues.lock().rhythm = None;
                    return;
                }
            }
            if has_more {
                streak += count;
                continue;
            }
            streak = 0;
            match self.pause(&write_queue) {
                Some(pause) => drop(env.timeout(pause, write_queue.wake.notified()).await),
                None => write_queue.wake.notified().await,
            }
        }
    }

    /// Queues a commit request for the committer. False if the write queue is at its end.
    async fn pass_on(
        &self,
        (node, write_queue): (NodeId, &WriteQueue),
        slot: Slot,
        commit_request: Probed,
    ) -> bool {
        let bytes = match &commit_request {
            Probed::Read(encoded) => CommitRequest::decoded_bytes(encoded).min(QUEUE_BYTES),
            Probed::HandedOver(_) => 0,
        };
        let room = self.room.clone().acquire_many_owned(bytes as u32).await;
        let commit_request = match commit_request {
            Probed::Read(encoded) => Arc::new(CommitRequest::decode(
                &self.table.commit_request_key(node, slot),
                &encoded,
            )),
            Probed::HandedOver(commit_request) => commit_request,
        };
        write_queue.clues.lock().expect(commit_request.outlook(), &self.bucket);
        let is_fence = *commit_request == CommitRequest::Fence;
        let queued = (
            QueuedRequest { node, slot, commit_request },
            room.expect("the semaphore is never closed"),
        );
        self.found.send(queued).is_ok() && !is_fence
    }

    /// Up to `most` commit requests from the front of a write queue. A failure is as good as none.
    async fn probe(
        &self,
        node: NodeId,
        write_queue: &WriteQueue,
        most: u64,
    ) -> Vec<(Slot, Probed)> {
        let (next, count, mut handed_over) = {
            let mut clues = write_queue.clues.lock();
            let next = clues.next;
            clues.handed_over.retain(|slot, _| *slot >= next);
            // What this node put in a write queue is the last thing there.
            let count =
                if clues.handed_over.is_empty() { most } else { clues.filled_below.0 - next.0 };
            (next, count.min(MOST_READ_AHEAD), clues.handed_over.clone())
        };
        let read = |slot: Slot, commit_request: Option<Probed>| async move {
            if let Some(commit_request) = commit_request {
                return Some((slot, commit_request));
            }
            let key = self.table.commit_request_key(node, slot);
            let mut object = self.bucket.get(&key).await.ok()??;
            if super::envelope::open(&object.bytes).is_none() {
                // The reply may have been garbled on its way.
                object = self.bucket.get(&key).await.ok()??;
            }
            // To refuse a commit request that is not there would move the write queue past its writer, for good.
            if !CommitRequest::begins_like_one(&object.bytes) {
                let lines = self.bucket.list(&self.table.write_queues_prefix()).await.ok()?;
                lines.iter().find(|line| line.key == key)?;
            }
            let must_show = &mut self.listing.lock().must_show;
            must_show.truncate(WITNESSES - 1);
            must_show.push_front(((node, slot), self.bucket.env().now()));
            Some((slot, Probed::Read(object.bytes)))
        };
        let slots = (next.0..next.0 + count).map(Slot);
        let mut reads: FuturesOrdered<_> =
            slots.map(|slot| read(slot, handed_over.remove(&slot))).collect();
        let mut commit_requests = Vec::new();
        while let Some(found) = reads.next().await.flatten() {
            commit_requests.push(found);
        }
        commit_requests
    }

    /// How long to leave a write queue before probing it again, unless it is resting.
    fn pause(&self, write_queue: &WriteQueue) -> Option<Duration> {
        let (env, round_trip) = (self.bucket.env(), self.bucket.round_trip());
        let (clues, now) = (write_queue.clues.lock(), env.now());

        let keen = round_trip.clamp(Duration::from_millis(5), Duration::from_millis(25));
        let keen_for = round_trip * 4 + Duration::from_millis(100);
        // A wake-up hint is written at the same time as its commit request, and may have landed
        // first.
        if clues.rung.is_some_and(|rung| now - rung < keen_for) {
            return Some(keen);
        }
        let rhythm = clues.rhythm.filter(|_| clues.is_awake(now) && !clues.is_bundled)?;
        let Listing { relied_on: is_listed, is_mostly_bundled, .. } = *self.listing.lock();
        let routine = env.jitter(match is_listed {
            true => SPOT_CHECK_EVERY,
            false if is_mostly_bundled => PROBE_BESIDE_BUNDLES_EVERY,
            false => probe_interval(&self.bucket),
        });
        Some(match clues.awaited(now) {
            _ if rhythm.is_busy(now) => {
                ((now - rhythm.last).max(rhythm.gap.unwrap_or_default()) / 4).max(keen).min(routine)
            }
            Some(due) if !(is_listed && is_near(&self.bucket)) => {
                // A probe that is sent just after its commit request would overtake it half the time.
                let until_landed = (due + round_trip / 2 - now).max(keen);
                if is_listed { until_landed } else { until_landed.min(routine) }
            }
            _ => routine,
        })
    }
}

impl Rhythm {
    fn is_busy(self, now: Moment) -> bool {
        self.gap.is_some_and(|gap| gap < BUSY_GAP) && now - self.last < BUSY_GAP
    }
}

impl Clues {
    fn expect(&mut self, Outlook { due_ms, is_bundled }: Outlook, bucket: &Bucket) {
        let wait_ms =
            due_ms.and_then(|it| it.saturating_sub(bucket.agreed_time_ms()).try_into().ok());
        self.due = wait_ms.map(|it| bucket.env().now() + Duration::from_millis(it).min(REST_AFTER));
        self.is_bundled = is_bundled;
    }

    /// When the next commit request is due, unless it is too late to have come from a timer.
    fn awaited(&self, now: Moment) -> Option<Moment> {
        self.due.filter(|&due| now < due + cadence::LATEST * 2)
    }

    fn is_awake(&self, now: Moment) -> bool {
        self.rhythm.is_some_and(|rhythm| now - rhythm.last < REST_AFTER)
    }

    /// Takes note of `count` commit requests having been read, and says whether more are likely to wait.
    fn advance(&mut self, count: u64, now: Moment) -> bool {
        if count == 0 {
            return false;
        }
        let gap = self.rhythm.map(|rhythm| now - rhythm.last);
        (self.next, self.rung) = (Slot(self.next.0 + count), None);
        self.rhythm = Some(Rhythm { last: now, gap });
        self.next < self.filled_below || gap.is_some_and(|gap| gap < BUSY_GAP)
    }
}
