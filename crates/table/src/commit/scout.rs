//! How the carrier finds tickets.
//!
//! Tickets are only ever *taken* by a GET of the next slot in a lane, so they arrive in order and
//! none is skipped. All the rest of this module decides when such a GET is worth its price:
//!
//! - **Rhythm.** Boards flush on a timer, and busy clients write again as soon as they are
//!   answered. A lane is probed keenly around the time that its last gap predicts.
//! - **Listing.** With many lanes, one LIST is cheaper than a GET for each. If the store is near
//!   there is time to spare, and only busy lanes are probed at all: the rest come in one burst after
//!   each listing, which makes one version of them.
//! - **Doubt.** A listing that lacks a ticket which we have already read is stale. For a while
//!   after that, and whenever there are too few lanes for a LIST to pay, every lane is probed.
//! - **[Bells](super::bells)** wake lanes that nobody is watching.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use apiary_bucket::{Bucket, Moment, Slot, Task};
use apiary_swarm::NodeId;
use bytes::Bytes;
use futures::StreamExt;
use futures::stream::FuturesOrdered;
use parking_lot::Mutex;
use tokio::sync::{Notify, OwnedSemaphorePermit, Semaphore, mpsc};

use super::bells::Listener;
use super::chores::KEPT_FOR;
use super::draft::Found;
use super::tempo::{self, BUSY_GAP, FEW_LANES, REST_AFTER, is_near};
use super::ticket::Ticket;
use crate::ledger::State;
use crate::{Error, Result, TableName};

const DOUBT_FOR: Duration = Duration::from_secs(30);
/// Even a trusted listing is checked now and then, or its going stale would pass unnoticed.
const SPOT_CHECK_EVERY: Duration = Duration::from_secs(15);
const MOST_READ_AHEAD: u64 = 8;
/// How many tickets a listing is checked against.
const WITNESSES: usize = 32;
/// The memory that decoded tickets may take while they wait for the carrier. Beyond it each lane
/// holds one ticket, still compressed, and the rest of a backlog stays in the bucket.
const QUEUE_BYTES: usize = 4 << 20;

/// The search for one table's tickets. It stops when dropped.
pub(crate) struct Scout {
    shared: Arc<Shared>,
    lanes: Arc<Lanes>,
    searches: Mutex<Vec<Task<()>>>,
}

struct Shared {
    bucket: Bucket,
    table: TableName,
    found: mpsc::UnboundedSender<Queued>,
    room: Arc<Semaphore>,
    listing: Mutex<Listing>,
}

/// A ticket on its way to the carrier, and its place in the queue.
pub(crate) type Queued = (Found, OwnedSemaphorePermit);

enum Probed {
    Read(Bytes),
    HandedOver(Arc<Ticket>),
}

#[derive(Default)]
struct Listing {
    /// Whether lanes may leave it to the listing to notice their tickets.
    relied_on: bool,
    /// The tickets that were read last, and when. A fresh listing shows those not yet deleted.
    must_show: VecDeque<((NodeId, Slot), Moment)>,
}

struct Lanes {
    shared: Arc<Shared>,
    /// The state in which the carrier began. Only the carrier moves lanes on from there.
    start: Arc<State>,
    watched: Mutex<BTreeMap<NodeId, Watched>>,
    list_now: Notify,
}

/// A lane, and the task that follows it.
type Watched = (Arc<Lane>, Task<()>);

#[derive(Default)]
struct Lane {
    clues: Mutex<Clues>,
    wake: Notify,
}

#[derive(Default)]
struct Clues {
    /// The slot that is being probed.
    next: Slot,
    /// One past the last slot known to have been filled.
    filled_below: Slot,
    /// Tickets that this node wrote itself, and need not read back.
    handed_over: BTreeMap<Slot, Arc<Ticket>>,
    rhythm: Option<Rhythm>,
    /// When its bell rang, if no ticket has been found since.
    rung: Option<Moment>,
}

#[derive(Clone, Copy)]
struct Rhythm {
    /// When the lane's last ticket was found.
    last: Moment,
    /// How long after the one before.
    gap: Option<Duration>,
}

impl Scout {
    /// A scout that watches no lane until it is told to.
    pub(crate) fn new(
        bucket: Bucket,
        start: Arc<State>,
    ) -> (Scout, mpsc::UnboundedReceiver<Queued>) {
        let (found, receiver) = mpsc::unbounded_channel();
        let table = start.table.clone();
        let room = Arc::new(Semaphore::new(QUEUE_BYTES));
        let shared = Arc::new(Shared { bucket, table, found, room, listing: Mutex::default() });
        let lanes = Arc::new(Lanes {
            shared: shared.clone(),
            start,
            watched: Mutex::default(),
            list_now: Notify::new(),
        });
        (Scout { shared, lanes, searches: Mutex::default() }, receiver)
    }

    /// Passes on a ticket that this node has put in a lane: its own, or a fence.
    pub(crate) fn hand_over(&self, Found { node, slot, ticket }: Found) {
        self.lanes.tell(node, |clues, _| {
            if slot >= clues.next {
                clues.filled_below = clues.filled_below.max(slot.next());
                clues.handed_over.insert(slot, ticket);
            }
            slot >= clues.next
        });
    }

    /// Starts looking for everybody's tickets, beginning with the lanes that were used of late.
    pub(crate) fn widen(&self) {
        let mut searches = self.searches.lock();
        if !searches.is_empty() {
            return;
        }
        let bucket = &self.shared.bucket;
        let recently_ms = (bucket.store_time() - REST_AFTER).timestamp_millis();
        for (&node, _) in
            self.lanes.start.lanes.iter().filter(|(_, lane)| lane.last_used_ms > recently_ms)
        {
            self.lanes.tell(node, |clues, now| {
                clues.rhythm.get_or_insert(Rhythm { last: now, gap: None });
                true
            });
        }
        searches.push(bucket.spawn(self.lanes.clone().listen()));
        searches.push(bucket.spawn(self.lanes.clone().list()));
    }

    /// How many lanes have been used of late.
    pub(crate) fn lanes_awake(&self) -> usize {
        self.lanes.awake()
    }

    /// Whether some ticket is known to be in its lane, and is still being read.
    pub(crate) fn expects_more(&self) -> bool {
        let is_expected = |clues: &Clues| clues.next < clues.filled_below;
        self.lanes.watched.lock().values().any(|(lane, _)| is_expected(&lane.clues.lock()))
    }
}

impl Lanes {
    /// Updates what is known of `node`'s lane, and has it probed at once if `update` says so.
    fn tell(&self, node: NodeId, update: impl FnOnce(&mut Clues, Moment) -> bool) {
        if self.start.is_fenced(node) {
            return;
        }
        let mut watched = self.watched.lock();
        let (lane, _) = watched.entry(node).or_insert_with(|| {
            let lane = Arc::new(Lane::default());
            lane.clues.lock().next = self.start.lane(node).next;
            (lane.clone(), self.shared.bucket.spawn(self.shared.clone().follow(node, lane)))
        });
        if update(&mut lane.clues.lock(), self.shared.bucket.env().now()) {
            lane.wake.notify_one();
        }
    }

    fn awake(&self) -> usize {
        let now = self.shared.bucket.env().now();
        self.watched.lock().values().filter(|(lane, _)| lane.clues.lock().is_awake(now)).count()
    }

    async fn listen(self: Arc<Self>) {
        let bucket = &self.shared.bucket;
        let mut bells = Listener::new(bucket.clone(), self.shared.table.clone());
        loop {
            let mut rung = bells.main_bell().await;
            if rung.is_empty() {
                // A listing that is relied on finds a new lane too, and as soon as it finds any other.
                let is_listed = self.shared.listing.lock().relied_on && is_near(bucket);
                let pause =
                    if is_listed { tempo::list_every(bucket) } else { probe_interval(bucket) / 2 };
                bucket.env().sleep(pause).await;
            }
            while !rung.is_empty() {
                // Where one has rung, others may have been drowned out.
                self.list_now.notify_one();
                for node in rung {
                    self.tell(node, |clues, now| {
                        clues.rung = Some(now);
                        true
                    });
                }
                rung = bells.side_bells().await;
            }
        }
    }

    async fn list(self: Arc<Self>) {
        let env = self.shared.bucket.env();
        loop {
            let started = env.now();
            let list_every = tempo::list_every(&self.shared.bucket);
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
            let pays = self.awake() > FEW_LANES;
            self.rely_on_listing(pays && matches!(listed, Ok(Some(_))));
            let pause = match listed {
                // Under heavy traffic a listing runs to pages, and rhythm finds the tickets.
                Ok(Some(tickets)) => list_every.max(Duration::from_millis(tickets as u64 / 2)),
                Ok(None) => DOUBT_FOR,
                Err(_) => list_every,
            };
            env.sleep_until(started + pause).await;
            if !pays {
                self.list_now.notified().await;
            }
        }
    }

    /// Wakes the lanes in which a listing shows new tickets. Returns how many it showed, or `None`
    /// if it was stale.
    async fn list_once(&self) -> Result<Option<usize>> {
        let Shared { bucket, table, listing, .. } = &*self.shared;
        let mut must_show = std::mem::take(&mut listing.lock().must_show);
        must_show.retain(|(_, read)| bucket.env().since(*read) < KEPT_FOR / 2);
        let lines = bucket.list(&table.lanes_prefix()).await?;
        let shown: BTreeSet<_> =
            lines.iter().filter_map(|line| TableName::parse_ticket_key(&line.key)).collect();
        for &(node, slot) in &shown {
            self.tell(node, |clues, _| {
                clues.filled_below = clues.filled_below.max(slot.next());
                slot >= clues.next
            });
        }
        let is_fresh = must_show.iter().all(|(ticket, _)| shown.contains(ticket));
        Ok(is_fresh.then_some(shown.len()))
    }

    fn rely_on_listing(&self, relied_on: bool) {
        if std::mem::replace(&mut self.shared.listing.lock().relied_on, relied_on) && !relied_on {
            self.watched.lock().values().for_each(|(lane, _)| lane.wake.notify_one());
        }
    }
}

/// How long a ticket may lie unnoticed when nothing points to it. A store that is close by is polled
/// more often, but not in proportion: those requests are a small board's processor time.
fn probe_interval(bucket: &Bucket) -> Duration {
    (bucket.round_trip() * 10).clamp(Duration::from_millis(100), Duration::from_millis(250))
}

impl Shared {
    /// Passes on the tickets of one lane, in order, up to its fence.
    async fn follow(self: Arc<Self>, node: NodeId, lane: Arc<Lane>) {
        let env = self.bucket.env();
        let mut streak = 0;
        loop {
            let has_room = self.room.available_permits() > QUEUE_BYTES / 2;
            let read_ahead = if has_room { streak.clamp(1, MOST_READ_AHEAD) } else { 1 };
            let tickets = self.probe(node, &lane, read_ahead).await;
            let count = tickets.len() as u64;
            let has_more = lane.clues.lock().advance(count, env.now());
            for (slot, ticket) in tickets {
                if !self.pass_on(node, slot, ticket).await {
                    lane.clues.lock().rhythm = None;
                    return;
                }
            }
            if has_more {
                streak += count;
                continue;
            }
            streak = 0;
            match self.pause(&lane) {
                Some(pause) => drop(env.timeout(pause, lane.wake.notified()).await),
                None => lane.wake.notified().await,
            }
        }
    }

    /// Queues a ticket for the carrier. False if the lane is at its end.
    async fn pass_on(&self, node: NodeId, slot: Slot, ticket: Probed) -> bool {
        let bytes = match &ticket {
            Probed::Read(encoded) => Ticket::decoded_bytes(encoded).min(QUEUE_BYTES),
            Probed::HandedOver(_) => 0,
        };
        let room = self.room.clone().acquire_many_owned(bytes as u32).await;
        let ticket = match ticket {
            Probed::Read(encoded) => {
                Arc::new(Ticket::decode(&self.table.ticket_key(node, slot), &encoded))
            }
            Probed::HandedOver(ticket) => ticket,
        };
        let is_fence = *ticket == Ticket::Fence;
        let queued = (Found { node, slot, ticket }, room.expect("the semaphore is never closed"));
        self.found.send(queued).is_ok() && !is_fence
    }

    /// Up to `most` tickets from the front of a lane. A failure is as good as none.
    async fn probe(&self, node: NodeId, lane: &Lane, most: u64) -> Vec<(Slot, Probed)> {
        let (next, count, mut handed_over) = {
            let mut clues = lane.clues.lock();
            let next = clues.next;
            clues.handed_over.retain(|slot, _| *slot >= next);
            // What this node put in a lane is the last thing there.
            let count =
                if clues.handed_over.is_empty() { most } else { clues.filled_below.0 - next.0 };
            (next, count.min(MOST_READ_AHEAD), clues.handed_over.clone())
        };
        let read = |slot: Slot, ticket: Option<Arc<Ticket>>| async move {
            if let Some(ticket) = ticket {
                return Some((slot, Probed::HandedOver(ticket)));
            }
            let key = self.table.ticket_key(node, slot);
            let mut object = self.bucket.get(&key).await.ok()??;
            if super::envelope::open(&object.bytes).is_none() {
                // The reply may have been garbled on its way.
                object = self.bucket.get(&key).await.ok()??;
            }
            // To refuse a ticket that is not there would move the lane past its writer, for good.
            if !Ticket::begins_like_one(&object.bytes) {
                let lines = self.bucket.list(&self.table.lanes_prefix()).await.ok()?;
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
        let mut tickets = Vec::new();
        while let Some(found) = reads.next().await.flatten() {
            tickets.push(found);
        }
        tickets
    }

    /// How long to leave a lane before probing it again, unless it is resting.
    fn pause(&self, lane: &Lane) -> Option<Duration> {
        let (env, round_trip) = (self.bucket.env(), self.bucket.round_trip());
        let (clues, now) = (lane.clues.lock(), env.now());

        let keen = round_trip.clamp(Duration::from_millis(5), Duration::from_millis(25));
        let keen_for = round_trip * 4 + Duration::from_millis(100);
        // A ring is sent along with its ticket, and may have overtaken it.
        if clues.rung.is_some_and(|rung| now - rung < keen_for) {
            return Some(keen);
        }
        let Rhythm { last, gap } = clues.rhythm.filter(|_| clues.is_awake(now))?;
        let is_listed = self.listing.lock().relied_on;
        let routine = env.jitter(match is_listed {
            true => SPOT_CHECK_EVERY,
            false => probe_interval(&self.bucket),
        });

        let keenly = match gap {
            Some(gap) if gap < BUSY_GAP && now - last < BUSY_GAP => (now - last).max(gap) / 4,
            _ if is_listed && is_near(&self.bucket) => routine,
            // The last ticket was itself found a little late.
            Some(gap) if now - last < gap + keen_for => {
                gap.saturating_sub(round_trip * 2 + (now - last))
            }
            _ => routine,
        };
        Some(keenly.max(keen).min(routine))
    }
}

impl Clues {
    fn is_awake(&self, now: Moment) -> bool {
        self.rhythm.is_some_and(|rhythm| now - rhythm.last < REST_AFTER)
    }

    /// Takes note of `count` tickets having been read, and says whether more are likely to wait.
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
