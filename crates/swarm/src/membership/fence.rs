//! A lease, as others see it: watching a node, and fencing it if it falls silent.
//!
//! A watcher reads the slot of the node's next heartbeat directly; listings play no part. It fences
//! only after a whole lease time in which that slot stayed empty *and its own requests were
//! answered promptly*. Otherwise an outage, or the watcher's own pause, would end with healthy
//! nodes fencing each other. An outage or pause suspends the count of silent time without resetting
//! it, since frequent ones would otherwise keep a dead node from ever being fenced. Fencing a live
//! node by mistake costs it its id and some work, but never causes a wrong answer.
//!
//! A watcher that comes to a node which is late already may count the silence before it came, as far as
//! its own clock bears the heartbeat's dates out. The node still gets a whole grace.
//!
//! A node of an older format is fenced whether or not it is silent. It is only given the time to hear
//! that the format has been raised, and to exit. All of them get that time before the first is fenced,
//! since a fence can commit a version that the rest would take for damage.
//!
//! Every step of a fencing can be repeated, and the chain says which step is next, so whoever
//! watches next finishes what a dead fencer began. A fence in a deleted slot stops nothing, so no
//! step is believed until the [floors](crate::floors) have been read after it.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use apiary_bucket::{Bucket, Claim, Error, FORMAT, Result, Slot};
use async_trait::async_trait;
use chrono::{DateTime, Utc};
use futures::future::join_all;
use futures::{FutureExt, StreamExt, TryFutureExt, stream};
use parking_lot::Mutex;
use tokio::sync::OnceCell;

use crate::floors::{ENDED, FloorChain};
use crate::membership::lease::{self, Beat, Entry, LONGEST_REST, ROUND_TRIPS};
use crate::membership::pace::{FASTEST_IDLE, FASTEST_URGENT};
use crate::membership::silence::Silence;
use crate::{Holding, NodeId, NodeState, keys};

/// A node may hold thousands of tables, and each takes memory while it is being closed.
const CLOSED_AT_ONCE: usize = 64;
const READ_AT_ONCE: usize = 64;
const FIRST_POLL: Duration = Duration::from_millis(250);
/// How far two nodes' estimates of the store's time may differ. They only steer the polling.
const CLOCK_ERROR: Duration = Duration::from_secs(2);
const SLOWEST_POLL: Duration = Duration::from_secs(5);
/// The longest sleep between looks at a node that may be given work. Though it announced a long
/// interval, it may since have taken up work and died.
const LONGEST_SLEEP: Duration = Duration::from_secs(45);
/// The same for a node that holds something, and so often beats out of turn, in a swarm whose list of nodes
/// is to be right within two minutes.
const LONGEST_SLEEP_IF_BUSY: Duration = Duration::from_secs(22);
/// A node whose beat is overdue needs no more time than this to get it through.
const LONGEST_PATIENCE: Duration = Duration::from_secs(50);
/// A grace that allows for longer round trips is cut short by that.
const LONGEST_ALLOWED_TRIP: Duration = Duration::from_secs(5);
const REST_AFTER_FAILURE: Duration = Duration::from_secs(15);
const RETRY: Duration = Duration::from_secs(1);
/// How long a node takes to exit after the heartbeat that tells it of a new format, requests apart.
const TIME_TO_EXIT: Duration = Duration::from_secs(1);
/// Cursors are only a saving, so a full table is simply emptied.
const MOST_CURSORS: usize = 4_096;

/// Hints that pass between the loop that watches a node and its caller. They affect only timing.
pub(crate) trait Watcher: Sync {
    /// Is told whether the node looks late.
    fn note_overdue(&self, _is_overdue: bool) {}

    /// Whether the node may be given work at any time, and so beat sooner than it said.
    fn expects_work(&self) -> bool {
        true
    }

    /// Whether it may have been given any since this was last asked.
    fn may_have_begun_work(&self) -> bool {
        true
    }
}

impl Watcher for () {}

/// Shuts a node out of one kind of holding.
#[async_trait]
pub trait Closer: Send + Sync + 'static {
    /// Fills the slot that `node` would need next in the chain called `name`, so that nothing it
    /// writes there from now on can count. May be called many times, by many nodes at once, and by
    /// `node` itself when it leaves. After an error it is called again.
    async fn close(&self, node: NodeId, name: &str) -> Result<()>;

    /// Every name of this kind that a node could have held before the call. They are all closed to
    /// a node whose last heartbeat is damaged. A kind whose names cannot be listed gives none.
    async fn possible_names(&self) -> Result<Vec<String>> {
        Ok(Vec::new())
    }
}

pub(crate) struct Fencer {
    bucket: Bucket,
    floors: Arc<FloorChain>,
    closers: Mutex<BTreeMap<String, Arc<dyn Closer>>>,
    /// A filled slot of each lease that was watched before.
    cursors: Mutex<BTreeMap<NodeId, Slot>>,
    /// The nodes that it has lately seen expire, which the roster may not show yet.
    expired: Mutex<BTreeSet<NodeId>>,
    /// The nodes of an older format that have had their notice together.
    notified: OnceCell<BTreeSet<NodeId>>,
}

impl Fencer {
    pub(crate) fn new(bucket: Bucket, floors: Arc<FloorChain>) -> Fencer {
        let (closers, cursors, expired, notified) = Default::default();
        Fencer { bucket, floors, closers, cursors, expired, notified }
    }

    pub(crate) fn has_seen_expire(&self, node: NodeId) -> bool {
        self.expired.lock().contains(&node)
    }

    pub(crate) fn register(&self, kind: &str, closer: Arc<dyn Closer>) {
        self.closers.lock().insert(kind.to_owned(), closer);
    }

    /// Follows `node`'s lease to its end, fencing it if need be.
    pub(crate) async fn watch(&self, node: NodeId, watcher: &impl Watcher) -> NodeState {
        let env = self.bucket.env();
        loop {
            match self.follow(node, watcher).await {
                Ok(Some(state)) => {
                    let mut expired = self.expired.lock();
                    if expired.len() >= MOST_CURSORS {
                        expired.clear();
                    }
                    expired.extend((state == NodeState::Expired).then_some(node));
                    return state;
                }
                Ok(None) => continue,
                Err(error) => tracing::debug!(%node, %error, "cannot watch"),
            }
            env.sleep(env.jitter(RETRY)).await;
        }
    }

    /// The newest beat of `node`, which names every hold that was granted before the call. None, if
    /// it has been fenced.
    pub(crate) async fn last_beat(&self, node: NodeId) -> Result<Option<Beat>> {
        loop {
            let Some((from, head)) = self.head(node).await? else { return Ok(None) };
            if self.floors.read().await?.lease(node) <= from {
                return Ok(match head {
                    Some((_, Entry::Beat(beat))) => Some(beat),
                    Some((slot, Entry::Damaged)) => Some(self.guess_beat(node, slot).await?),
                    _ => None,
                });
            }
        }
    }

    /// The time of the last beat of `node`, even if its lease has ended, unless that has been deleted.
    pub(crate) async fn last_heard(&self, node: NodeId) -> Result<Option<DateTime<Utc>>> {
        let Some((_, Some((mut slot, mut entry)))) = self.head(node).await? else {
            return Ok(None);
        };
        while matches!(entry, Entry::Fence { .. } | Entry::Closed(_)) && slot > Slot::FIRST {
            slot = Slot(slot.0 - 1);
            entry = lease::chain(&self.bucket, node).read(slot).await?.unwrap_or(Entry::Damaged);
        }
        Ok(if let Entry::Beat(beat) = entry { Some(beat.at) } else { None })
    }

    /// The format that the last entry of `node`'s lease states, if that is a beat.
    pub(crate) async fn format_of(&self, node: NodeId) -> Result<Option<u64>> {
        Ok(match self.head(node).await? {
            Some((_, Some((_, Entry::Beat(beat))))) => Some(beat.format),
            _ => None,
        })
    }

    /// Where the search for the head of `node`'s lease began, and what it found. `None` if the
    /// lease is known to have been closed and deleted.
    async fn head(&self, node: NodeId) -> Result<Option<(Slot, Option<(Slot, Entry)>)>> {
        let floor = self.floors.recent().await?.lease(node);
        if floor == ENDED {
            return Ok(None);
        }
        let from = self.cursors.lock().get(&node).copied().unwrap_or_default().max(floor);
        let head = lease::chain(&self.bucket, node).head(from).await?;
        if let Some((slot, _)) = head {
            self.remember(node, slot);
        }
        Ok(Some((from, head)))
    }

    /// Follows `node`'s lease and returns how it ended. `None` if the slot that was read proves to
    /// be below the lease's floor, in which case the caller starts again.
    async fn follow(&self, node: NodeId, watcher: &impl Watcher) -> Result<Option<NodeState>> {
        let chain = lease::chain(&self.bucket, node);
        let (mut next, mut entry) = match self.head(node).await? {
            None => return Ok(Some(NodeState::Expired)),
            Some((_, Some((slot, entry)))) => (slot.next(), entry),
            Some((from, None)) => (from, Entry::Beat(self.placeholder_beat())),
        };
        let mut has_had_notice = false;
        loop {
            // The entry is from the slot before `next`.
            if !matches!(entry, Entry::Beat(_)) && self.floors.read().await?.lease(node) >= next {
                return Ok(None);
            }
            let ours = match entry {
                Entry::Beat(beat) if beat.format < FORMAT => {
                    let notified = self.notified.get_or_init(|| self.give_notice_to_all().boxed());
                    if !notified.await.contains(&node)
                        && !std::mem::replace(&mut has_had_notice, true)
                    {
                        self.give_notice(node, next, &beat).await?;
                    }
                    Entry::Fence { holdings: beat.holdings, floors_read: beat.floors_read }
                }
                Entry::Beat(beat) => match self.await_beat(node, next, &beat, watcher).await? {
                    Some((slot, newer)) => {
                        (next, entry) = (slot.next(), newer);
                        self.remember(node, slot);
                        continue;
                    }
                    None => Entry::Fence { holdings: beat.holdings, floors_read: beat.floors_read },
                },
                Entry::Fence { mut holdings, floors_read } => {
                    tracing::info!(%node, "fencing a silent node");
                    // This fence may be a stale write. If so, the node has stopped, but it may have
                    // held more chains than the fence names, so every chain that it could have held
                    // is closed.
                    if self.floors.recent().await?.may_be_too_low(floors_read) {
                        holdings.extend(self.possible_holdings().await?);
                    }
                    self.close_all(node, &holdings).await;
                    Entry::Closed(NodeState::Expired)
                }
                Entry::Closed(state) => return Ok(Some(state)),
                Entry::Damaged => {
                    let mut beat = self.guess_beat(node, Slot(next.0 - 1)).await?;
                    // The damaged heartbeat may have named new holdings, so every possible one is
                    // assumed.
                    beat.holdings.extend(self.possible_holdings().await?);
                    entry = Entry::Beat(beat);
                    continue;
                }
            };
            entry = match chain.claim(next, &ours).await? {
                Claim::Won => ours,
                Claim::Lost(theirs) => theirs,
            };
            self.remember(node, next);
            next = next.next();
        }
    }

    /// Gives notice to every older node that it can find, and returns those.
    async fn give_notice_to_all(&self) -> BTreeSet<NodeId> {
        let listed = self.bucket.list(keys::LEASES).await.unwrap_or_default();
        let nodes = listed.iter().filter_map(|line| Some(keys::parse_lease(&line.key)?.0));
        let nodes = BTreeSet::from_iter(nodes);
        let read = |node| async move { Some((node, self.head(node).await.ok()??.1?)) };
        let heads: Vec<_> = stream::iter(nodes).map(read).buffered(READ_AT_ONCE).collect().await;
        let notices = heads.into_iter().flatten().map(|(node, (slot, entry))| async move {
            match entry {
                Entry::Beat(beat) if beat.format < FORMAT => {
                    self.give_notice(node, slot.next(), &beat).await.ok().map(|()| node)
                }
                _ => None,
            }
        });
        join_all(notices).await.into_iter().flatten().collect()
    }

    /// Waits until an older node has written the beat in `next`, with which it hears of the new format,
    /// or until that beat is overdue. Fencing it sooner is as safe, but its clients would get errors.
    async fn give_notice(&self, node: NodeId, next: Slot, last: &Beat) -> Result<()> {
        let (env, chain) = (self.bucket.env(), lease::chain(&self.bucket, node));
        let age = (self.bucket.store_time() - last.at).to_std().unwrap_or_default();
        let due_in = (last.interval() + CLOCK_ERROR).saturating_sub(age);
        let until = env.now() + due_in.min(LONGEST_SLEEP);
        while env.now() < until {
            env.sleep(env.jitter(RETRY).max(self.bucket.slow_poll())).await;
            if self.bucket.has(&chain.key(next)).await? {
                env.sleep(TIME_TO_EXIT + self.bucket.round_trip() * ROUND_TRIPS).await;
                break;
            }
        }
        Ok(())
    }

    /// Returns a newer entry once the slot `next` is filled, or `None` once it has stayed empty for
    /// a lease time during which the store answered this watcher promptly.
    async fn await_beat(
        &self,
        node: NodeId,
        next: Slot,
        last: &Beat,
        watcher: &impl Watcher,
    ) -> Result<Option<(Slot, Entry)>> {
        let (env, chain) = (self.bucket.env(), lease::chain(&self.bucket, node));
        let step = (last.interval() / 8).clamp(FIRST_POLL * 2, SLOWEST_POLL);
        let age = (self.bucket.store_time() - last.at).to_std().unwrap_or_default();
        let expected = env.now() + last.interval().saturating_sub(age);
        let is_overdue =
            || age > last.interval() + CLOCK_ERROR || env.since(expected) > CLOCK_ERROR;
        let give_up_at = || {
            (env.now() + last.lease_time(&self.bucket))
                .min(env.now().max(expected) + LONGEST_PATIENCE)
        };

        // Polling a little after the heartbeat is due finds it with one GET. If it is long overdue,
        // many more may have followed it, so the head of the chain is searched for instead.
        let (is_behind, margin) = (is_overdue(), step.min(CLOCK_ERROR));
        let (mut deadline, mut pause, mut looked_at) = (give_up_at(), FIRST_POLL, env.now());
        let mut was_answered = true;
        // A short lease is mostly grace, which each watcher must count for itself. In a large swarm
        // the dead may stay listed for minutes.
        let is_count_shared = (FASTEST_IDLE / 2..=FASTEST_IDLE).contains(&last.interval());
        // The deadline already allows for round trips as they are now. Where the dead must soon be off the list,
        // they do not count a second time.
        let allowed_trip = match is_count_shared {
            true => self.bucket.round_trip().min(LONGEST_ALLOWED_TRIP),
            false => Duration::ZERO,
        };
        if is_count_shared && is_behind {
            let left =
                last.lease_time(&self.bucket).saturating_sub(self.age(node, next, last).await);
            deadline = deadline.min(env.now() + left.max(last.grace(&self.bucket)));
        }
        let mut silence = Silence::new(&self.bucket, node, next);
        let usual_sleep = match is_count_shared && !last.holdings.is_empty() {
            true => LONGEST_SLEEP_IF_BUSY,
            false => LONGEST_SLEEP,
        };
        // Watchers that began together must not all look together.
        let mut longest_sleep =
            if last.may_rest { LONGEST_SLEEP.mul_f64(env.random_fraction()) } else { usual_sleep };
        // After an outage, a node that may rest retries its heartbeat only seldom. It is not
        // reported as overdue before this moment.
        let mut excused_until = None;
        loop {
            // Lateness is reported only while the store answers. In an outage every node is late,
            // and each watcher would start to watch ever more of them.
            if was_answered && excused_until.is_none_or(|until| until < env.now()) {
                watcher.note_overdue(is_overdue());
            }
            // The store may have become slow since the deadline was set.
            let slowing = self.bucket.slowness().unwrap_or_default().saturating_sub(allowed_trip);
            let fence_at = deadline + slowing * ROUND_TRIPS;
            let due = match env.now() < expected {
                true => {
                    let (late, soon) =
                        (expected + margin.max(self.bucket.slow_poll()), env.now() + longest_sleep);
                    longest_sleep = usual_sleep;
                    if soon < late && watcher.expects_work() { soon } else { late }
                }
                false => fence_at.min(env.now() + pause.max(self.bucket.slow_poll())),
            };
            env.sleep_until(due).await;
            if env.now() < expected && !watcher.may_have_begun_work() {
                looked_at = env.now();
                continue;
            }
            let read = chain.read(next).map_ok(|entry| Some((next, entry?)));
            let newer = match is_behind {
                // The watchers of a node that may rest give up quickly and back off too, so that
                // few of their requests are under way when an outage ends.
                false if last.may_rest => (env.timeout(lease::short_try(&self.bucket), read).await)
                    .unwrap_or_else(|| Err(Error::Unavailable("no prompt answer".into()))),
                false => read.await,
                true => chain.head(next).await,
            };
            pause = step.min(pause * 2);
            was_answered = newer.is_ok();
            // Nobody waits for the idle nodes of a large swarm, so their watchers back off after a
            // failure. Otherwise they would all return to the store at once.
            if !was_answered && last.interval() > FASTEST_IDLE {
                env.sleep(env.jitter(REST_AFTER_FAILURE)).await;
            }
            match newer {
                Ok(Some(newer)) => {
                    silence.end();
                    return Ok(Some(newer));
                }
                Err(error) if !error.is_transient() => return Err(error),
                Ok(None) if env.since(due) <= self.request_limit() => {
                    if due >= fence_at {
                        silence.end();
                        return Ok(None);
                    }
                    if is_count_shared && is_overdue() {
                        let at_least = env.now() + last.grace(&self.bucket);
                        deadline = silence.share(deadline).await.max(at_least).min(deadline);
                    }
                }
                // The time since the last look does not count, and a node that was kept from the
                // store in it needs a while to get through.
                Ok(None) | Err(_) => {
                    let at_least = env.now() + last.grace(&self.bucket);
                    deadline = (deadline + env.since(looked_at)).max(at_least).min(give_up_at());
                    pause = if last.may_rest { step } else { FIRST_POLL };
                    excused_until = last.may_rest.then(|| env.now() + LONGEST_REST);
                }
            }
            looked_at = env.now();
        }
    }

    /// For how long the `last` beat, which is in the slot before `next`, has surely been in the bucket. A beat
    /// that was held up on its way is younger than it says, so the store's own date for it must agree.
    async fn age(&self, node: NodeId, next: Slot, last: &Beat) -> Duration {
        let key = lease::chain(&self.bucket, node).key(Slot(next.0.saturating_sub(1)));
        match self.bucket.env().timeout(self.request_limit(), self.bucket.get(&key)).await {
            Some(Ok(Some(beat))) => self.bucket.age_borne_out(last.at.max(beat.last_modified)),
            _ => Duration::ZERO,
        }
    }

    /// How long a request may take before the store counts as having been away.
    fn request_limit(&self) -> Duration {
        Duration::from_secs(2) + self.bucket.round_trip() * 10
    }

    /// Closes each of `holdings` to `node`, however long it takes.
    pub(crate) async fn close_all(&self, node: NodeId, holdings: &BTreeSet<Holding>) {
        let env = self.bucket.env();
        let closings = Vec::from_iter(holdings.iter().map(|holding| async move {
            loop {
                let closer = self.closers.lock().get(&holding.kind).cloned();
                match closer {
                    Some(closer) => match closer.close(node, &holding.name).await {
                        Ok(()) => return,
                        Err(error) => tracing::warn!(%node, ?holding, %error, "cannot fence"),
                    },
                    None => tracing::debug!(%node, ?holding, "no closer for this kind yet"),
                }
                env.sleep(env.jitter(RETRY)).await;
            }
        }));
        stream::iter(closings).buffer_unordered(CLOSED_AT_ONCE).collect().await
    }

    /// Takes the `damaged` entry for a beat like the one before it. If the node is alive its next
    /// beat will say more, and if not, it is fenced after the damage.
    async fn guess_beat(&self, node: NodeId, damaged: Slot) -> Result<Beat> {
        let before = Slot(damaged.0.saturating_sub(1));
        Ok(match lease::chain(&self.bucket, node).read(before).await? {
            Some(Entry::Beat(beat)) => Beat { at: self.bucket.store_time(), ..beat },
            Some(Entry::Fence { holdings, .. }) => Beat { holdings, ..self.placeholder_beat() },
            _ => self.placeholder_beat(),
        })
    }

    async fn possible_holdings(&self) -> Result<Vec<Holding>> {
        let closers = self.closers.lock().clone();
        let mut holdings = Vec::new();
        for (kind, closer) in closers {
            let names = closer.possible_names().await?;
            holdings.extend(names.into_iter().map(|name| Holding { kind: kind.clone(), name }));
        }
        Ok(holdings)
    }

    /// A stand-in for the last heartbeat of a node that has made its id known but has yet to write
    /// one.
    fn placeholder_beat(&self) -> Beat {
        let (at, next_in_ms) = (self.bucket.store_time(), FASTEST_URGENT.as_millis() as u64);
        let (holdings, floors_read) = (BTreeSet::new(), Slot::FIRST);
        Beat {
            format: FORMAT,
            at,
            next_in_ms,
            holdings,
            floors_read,
            monthly: None,
            may_rest: false,
        }
    }

    fn remember(&self, node: NodeId, filled: Slot) {
        let mut cursors = self.cursors.lock();
        if cursors.len() >= MOST_CURSORS {
            cursors.clear();
        }
        cursors.insert(node, filled);
    }
}
