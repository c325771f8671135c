//! A lease, as its holder sees it.
//!
//! ```text
//! Beat, Beat, ..., Beat, Fence, Closed      the node fell silent
//! Beat, Beat, ..., Beat, Closed             the node left
//! ```
//!
//! Only the holder writes beats. Each says when the next is due, and names every chain that the
//! holder may be writing to. A fence takes the slot of a beat, so after it the set of named chains
//! can never grow: a fencer who closes those has closed them all.
//!
//! Old beats are deleted, and so is the whole chain once it is closed. A beat therefore counts only
//! once the [floors](crate::floors) have shown that its slot was not one of those.
//!
//! Beats cost money, so they are [slow](crate::membership::pace) unless somebody waits on the holder's work.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use apiary_bucket::{Bucket, Chain, Claim, FORMAT, Moment, Slot, Usage, Watched};
use chrono::{DateTime, Utc};
use futures::FutureExt;
use serde::{Deserialize, Serialize};
use tokio::sync::Notify;

use crate::floors::FloorChain;
use crate::{NodeId, NodeState, keys};

/// How long a heartbeat waits for more holds. They come several at once, and one that just missed a
/// heartbeat would wait two round trips for the next.
const GATHER_HOLDS_FOR: Duration = Duration::from_millis(1);
/// How many round trips to the store a late beat is allowed.
pub(crate) const ROUND_TRIPS: u32 = 8;
/// How long a request for a heartbeat goes unanswered before a fresh one is made beside it.
const TRY_AFRESH_AFTER: Duration = Duration::from_millis(2_500);
/// How often a node makes sure that the bucket still has its heartbeats, at the cost of one GET.
const LOOK_BACK_EVERY: Duration = Duration::from_secs(20);
/// How often a node makes sure that no lost entry is hiding later floors, at the cost of six GETs.
const LOOK_PAST_GAPS_EVERY: Duration = Duration::from_secs(15 * 60);
const RETRY: Duration = Duration::from_millis(500);
/// A holder that [may rest](Beat::may_rest) does so once its beat is this late.
const REST_AFTER: Duration = Duration::from_secs(10);
/// A resting holder retries its heartbeat about this often. With jitter, the gap is at most half as
/// long again.
const REST_FOR: Duration = Duration::from_secs(20);
pub(crate) const LONGEST_REST: Duration = Duration::from_secs(30);

/// A chain that a node may write to, and that must be closed to it if it is fenced.
#[derive(Debug, Clone, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Holding {
    /// Selects the [`Closer`](crate::Closer).
    pub kind: String,
    /// Tells the closer which chain.
    pub name: String,
}

/// Whether anybody would be held up by the holder's death.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub enum Urgency {
    /// Nobody waits for the lease to expire.
    Relaxed,
    /// Others would like to know, but go on meanwhile.
    Moderate,
    /// Others wait, so heartbeats are fast and the lease is short.
    Urgent,
}

/// The node has been fenced or is leaving. What it was writing may or may not have counted.
#[derive(Debug, Clone, Copy, PartialEq, Eq, thiserror::Error)]
#[error("the lease of node {0} has ended")]
pub struct LeaseLost(pub NodeId);

#[derive(Debug, Clone, PartialEq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub(crate) enum Entry {
    Beat(Beat),
    /// Repeats the last beat's holdings, so that anyone can finish the fencing from here.
    Fence {
        holdings: BTreeSet<Holding>,
        #[serde(default)]
        floors_read: Slot,
    },
    Closed(NodeState),
    /// Stands for an entry that cannot be read.
    #[serde(skip)]
    Damaged,
}

#[derive(Debug, Clone, PartialEq, Serialize, Deserialize)]
pub(crate) struct Beat {
    /// The holder's [`FORMAT`]. Format 1 did not say.
    #[serde(default)]
    pub(crate) format: u64,
    /// The holder's estimate of the store's time. A hint.
    pub(crate) at: DateTime<Utc>,
    pub(crate) next_in_ms: u64,
    pub(crate) holdings: BTreeSet<Holding>,
    /// The holder has read the floors up to this slot, and none of them lowered the lease's floor.
    #[serde(default)]
    pub(crate) floors_read: Slot,
    /// The holder's part of the [bill](crate::bill), once it has run for long enough to say.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub(crate) monthly: Option<Usage>,
    /// If the next beat does not get through, the holder will seldom try. Thousands of idle nodes that
    /// all insisted would ask more of the store than it allows, just as it came back from an outage.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub(crate) may_rest: bool,
}

/// What a lease must ask its holder in order to write a beat.
pub(crate) trait Holder {
    /// The time until the next beat.
    fn next_beat_in(&self, node: NodeId, urgency: Urgency) -> Duration;

    /// See [`Beat::monthly`].
    fn monthly(&self) -> Option<Usage>;

    /// Whether the swarm is so large that its idle nodes [rest](Beat::may_rest).
    fn is_one_of_very_many(&self) -> bool;
}

impl Beat {
    pub(crate) fn interval(&self) -> Duration {
        Duration::from_millis(self.next_in_ms)
    }

    /// How long the holder may stay silent after this beat.
    pub(crate) fn lease_time(&self, bucket: &Bucket) -> Duration {
        self.interval() + self.grace(bucket)
    }

    /// How long the holder has to get a beat through once it is due. A slow store slows its beats too.
    pub(crate) fn grace(&self, bucket: &Bucket) -> Duration {
        let grace = (self.interval() * 4).clamp(Duration::from_secs(4), Duration::from_secs(10));
        let rest = if self.may_rest { LONGEST_REST } else { Duration::ZERO };
        grace + rest + bucket.round_trip() * ROUND_TRIPS
    }
}

/// The timeout of a request whose caller will try again.
pub(crate) fn short_try(bucket: &Bucket) -> Duration {
    TRY_AFRESH_AFTER + bucket.round_trip()
}

pub(crate) fn chain(bucket: &Bucket, node: NodeId) -> Chain<Entry> {
    Chain::new(bucket.clone(), keys::lease(node)).substituting(|| Entry::Damaged)
}

/// This node's right to write, under one id.
#[derive(Debug, Clone)]
pub struct Lease(Arc<Shared>);

#[derive(Debug)]
struct Shared {
    node: NodeId,
    bucket: Bucket,
    state: Watched<State>,
    beat_now: Notify,
}

#[derive(Debug, Default)]
struct State {
    phase: Phase,
    holds: BTreeMap<HoldId, (Holding, Urgency)>,
    last_hold: HoldId,
    /// Every hold up to this one that still exists is named in the last beat, and in all to come.
    named_through: HoldId,
    /// By our own clock, nobody has cause to fence us before this.
    good_until: Option<Moment>,
    under_way: Option<BeatUnderWay>,
    last_landed: Option<Moment>,
}

/// A heartbeat that is due and has yet to count.
#[derive(Debug, Clone)]
pub(crate) struct BeatUnderWay {
    pub(crate) began: Moment,
    /// Why the latest attempt failed, if one has.
    pub(crate) failure: Option<apiary_bucket::Error>,
}

/// What a holder has seen of the floors.
#[derive(Debug, Clone, Copy)]
struct FloorsSeen {
    next: Slot,
    own_floor: Slot,
}

#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord)]
struct HoldId(u64);

#[derive(Debug, Clone, Copy, Default, PartialEq, Eq)]
enum Phase {
    #[default]
    Held,
    /// Giving up its holdings, and taking no more.
    Leaving,
    /// Has given them up; the next entry is the last.
    Done,
    Ended,
}

impl Lease {
    pub(crate) fn new(bucket: Bucket) -> Lease {
        let node = NodeId::random(bucket.env());
        let under_way = Some(BeatUnderWay { began: bucket.env().now(), failure: None });
        let state = Watched::new(State { under_way, ..State::default() });
        Lease(Arc::new(Shared { node, bucket, state, beat_now: Notify::new() }))
    }

    /// The id under which this lease is held.
    pub fn node(&self) -> NodeId {
        self.0.node
    }

    /// Names `holding` in the lease. Resolves once a heartbeat *sent after this call* has landed
    /// with it, which also proves that the node had not been fenced when it called. Waits for as
    /// long as the store is away.
    pub async fn hold(&self, holding: Holding, urgency: Urgency) -> Result<Hold, LeaseLost> {
        let id = self.0.state.change(|state| {
            (state.phase == Phase::Held).then(|| {
                state.last_hold.0 += 1;
                state.holds.insert(state.last_hold, (holding, urgency));
                state.last_hold
            })
        });
        let hold = Hold { lease: self.clone(), id: id.ok_or(LeaseLost(self.node()))? };
        self.0.beat_now.notify_one();
        self.wait_until(|state| state.named_through >= hold.id).await?;
        Ok(hold)
    }

    /// Resolves once a heartbeat sent after this call has landed, which proves that the node had not
    /// been fenced when it called.
    pub async fn confirm(&self) -> Result<(), LeaseLost> {
        let id = self.0.state.change(|state| {
            state.last_hold.0 += 1;
            state.last_hold
        });
        self.0.beat_now.notify_one();
        self.wait_until(|state| state.named_through >= id).await
    }

    /// Resolves at once, unless by this node's own clock the lease has run out; then it waits to
    /// learn from the next heartbeat whether it was fenced meanwhile. This only saves sending
    /// writes that are bound to fail. Safety does not depend on it, since the fence in their slots
    /// is what stops them.
    pub async fn renewed(&self) -> Result<(), LeaseLost> {
        let env = self.0.bucket.env();
        let is_good = |state: &State| state.good_until.is_some_and(|until| env.now() < until);
        if !self.0.state.read(is_good) {
            self.0.beat_now.notify_one();
        }
        self.wait_until(is_good).await
    }

    /// Resolves once the lease is known to have ended.
    pub async fn lost(&self) -> LeaseLost {
        self.wait_until(|_| false).await.expect_err("only the end of the lease ends the wait")
    }

    /// Whether the lease is known to have ended.
    pub fn is_lost(&self) -> bool {
        self.0.state.read(|state| state.phase == Phase::Ended)
    }

    /// Heartbeats at once. For whoever has met a fence elsewhere, so that the node rejoins sooner.
    pub fn check(&self) {
        self.0.beat_now.notify_one();
    }

    /// Stops heartbeating, so that the node rejoins under a new id and this one is fenced. For a
    /// holder that finds itself shut out of a chain that it cannot do without.
    pub fn abandon(&self) {
        self.advance(Phase::Held, Phase::Ended);
    }

    pub(crate) fn beat_under_way(&self) -> Option<BeatUnderWay> {
        self.0.state.read(|state| state.under_way.clone())
    }

    /// Resolves once a heartbeat has landed after `moment`, or the lease has ended.
    pub(crate) async fn until_beat_lands_after(&self, moment: Moment) {
        self.wait_until(|state| state.last_landed.is_some_and(|at| at > moment)).await.ok();
    }

    async fn wait_until(&self, condition: impl Fn(&State) -> bool) -> Result<(), LeaseLost> {
        let outcome = |state: &State| match state.phase {
            Phase::Ended => Some(Err(LeaseLost(self.node()))),
            _ => condition(state).then_some(Ok(())),
        };
        self.0.state.until(outcome).await
    }

    /// Refuses new holds, and returns what is still held.
    pub(crate) fn begin_leaving(&self) -> BTreeSet<Holding> {
        self.advance(Phase::Held, Phase::Leaving);
        self.0.state.read(State::holdings)
    }

    /// Makes the next entry the last. Every holding must have been closed.
    pub(crate) fn finish_leaving(&self) {
        self.advance(Phase::Leaving, Phase::Done);
        self.0.beat_now.notify_one();
    }

    fn advance(&self, from: Phase, to: Phase) {
        self.0.state.change(|state| {
            if state.phase == from {
                state.phase = to;
            }
        });
    }

    /// Heartbeats until the lease ends, and says whether the node left of its own accord.
    pub(crate) async fn keep(&self, holder: &impl Holder, floors: &FloorChain) -> bool {
        let left = tokio::select! {
            biased;
            _ = self.lost() => false,
            left = self.beat(holder, floors) => left,
        };
        self.0.state.change(|state| state.phase = Phase::Ended);
        left
    }

    async fn beat(&self, holder: &impl Holder, floors: &FloorChain) -> bool {
        let (bucket, env) = (&self.0.bucket, self.0.bucket.env());
        let chain = chain(bucket, self.node());
        let next = self.retry_until_answered(|| floors.recent()).await.next;
        let mut seen = FloorsSeen { next, own_floor: Slot::FIRST };
        let (mut slot, mut may_rest) = (Slot::FIRST, false);
        let (mut looked_back, mut looked_past_gaps) = ((slot, env.now()), env.now());
        loop {
            let (entry, named_through) =
                self.0.state.read(|state| self.next_entry(state, holder, seen.next));
            let sent = env.now();
            self.0.state.change(|state| {
                state.under_way.get_or_insert(BeatUnderWay { began: sent, failure: None });
            });
            let claim = || chain.claim(slot, &entry);
            let claim = if may_rest {
                self.retry_at_leisure(claim).await
            } else {
                self.retry_until_answered(claim).await
            };
            if claim != Claim::Won {
                return false;
            }
            let Entry::Beat(beat) = entry else { return true };
            let look_back = async {
                // The first heartbeat may itself have gone to the wrong bucket, so the bucket's
                // identity is checked. Later ones need only check that an earlier heartbeat is
                // still there.
                if slot == Slot::FIRST {
                    self.retry_until_answered(|| bucket.check_identity_after_loss()).await;
                } else if env.since(looked_back.1) >= LOOK_BACK_EVERY {
                    self.retry_until_answered(|| self.look_back(looked_back.0)).await;
                    looked_back = (slot, env.now());
                }
            };
            let read_floors = self.read_floors(floors, seen, slot);
            let (Some(now_seen), ()) = futures::join!(read_floors, look_back) else { return false };
            seen = now_seen;
            self.0.state.change(|state| {
                state.named_through = named_through;
                state.good_until = Some(sent + beat.lease_time(bucket));
                (state.under_way, state.last_landed) = (None, Some(env.now()));
            });
            if env.since(looked_past_gaps) >= LOOK_PAST_GAPS_EVERY {
                looked_past_gaps = env.now();
                env.timeout(TRY_AFRESH_AFTER, floors.read_past_gaps()).await;
            }
            let due_in = sent + beat.interval() - env.now();
            let is_wanted = env.timeout(due_in, self.0.beat_now.notified()).await.is_some();
            may_rest = beat.may_rest && !is_wanted;
            if is_wanted {
                env.sleep(GATHER_HOLDS_FOR).await;
                // The beat that follows serves whoever has asked meanwhile too.
                self.0.beat_now.notified().now_or_never();
            }
            slot = slot.next();
        }
    }

    /// Reads every entry of the floors that has not been `seen`. `None` if one of them says that our
    /// beat in `slot` was a stale write, or may have said so, or would lead a fencer into deleted slots.
    async fn read_floors(
        &self,
        floors: &FloorChain,
        mut seen: FloorsSeen,
        slot: Slot,
    ) -> Option<FloorsSeen> {
        loop {
            let read = move || async move {
                match floors.entry(seen.next).await {
                    // The next lease starts after the damage.
                    Err(error) if error.is_damage() => floors.read().await.map(|_| Err(error)),
                    entry => entry.map(Ok),
                }
            };
            match self.retry_until_answered(read).await {
                Ok(None) => return Some(seen),
                Ok(Some(entry)) => {
                    let own_floor = entry.lease(self.node());
                    if entry.stands_in || !(seen.own_floor..=slot).contains(&own_floor) {
                        return None;
                    }
                    seen = FloorsSeen { next: entry.next, own_floor };
                }
                Err(error) => {
                    tracing::warn!(%error, "cannot tell whether this lease was ended");
                    return None;
                }
            }
        }
    }

    /// Fails if the bucket has lost our beat in the `earlier` slot because it is not our bucket.
    /// Otherwise an idle node would go on beating into whatever took its place.
    async fn look_back(&self, earlier: Slot) -> apiary_bucket::Result<()> {
        let bucket = &self.0.bucket;
        match bucket.has(&chain(bucket, self.node()).key(earlier)).await? {
            true => Ok(()),
            false => bucket.check_identity_after_loss().await,
        }
    }

    fn next_entry(
        &self,
        state: &State,
        holder: &impl Holder,
        floors_read: Slot,
    ) -> (Entry, HoldId) {
        if state.phase == Phase::Done {
            return (Entry::Closed(NodeState::Left), state.last_hold);
        }
        let urgency = state.holds.values().map(|(_, urgency)| *urgency).max();
        let interval = holder.next_beat_in(self.node(), urgency.unwrap_or(Urgency::Relaxed));
        let beat = Beat {
            format: FORMAT,
            at: self.0.bucket.store_time(),
            next_in_ms: interval.as_millis() as u64,
            holdings: state.holdings(),
            floors_read,
            monthly: holder.monthly(),
            may_rest: state.holds.is_empty() && holder.is_one_of_very_many(),
        };
        (Entry::Beat(beat), state.last_hold)
    }

    fn note_failure(&self, error: apiary_bucket::Error) {
        tracing::warn!(%error, "cannot heartbeat");
        self.0.state.change(|state| {
            if let Some(beat) = &mut state.under_way {
                beat.failure = Some(error);
            }
        });
    }

    /// Makes `request` until it is answered. One attempt is patient, since the store may be slow. Short
    /// ones are made beside it, so that a beat follows the end of an outage well within its grace.
    async fn retry_until_answered<T, F>(&self, request: impl Fn() -> F) -> T
    where
        F: Future<Output = apiary_bucket::Result<T>>,
    {
        let env = self.0.bucket.env();
        let insist = |delay: Duration, limit: Duration| {
            let request = &request;
            async move {
                if !delay.is_zero() {
                    env.sleep(delay).await;
                }
                loop {
                    match env.timeout(limit, request()).await {
                        Some(Ok(answer)) => return answer,
                        Some(Err(error)) => self.note_failure(error),
                        None => tracing::debug!("the store is not answering heartbeats"),
                    }
                    env.sleep(env.jitter(RETRY)).await;
                }
            }
        };
        let short = short_try(&self.0.bucket);
        tokio::select! {
            biased;
            answer = insist(Duration::ZERO, Duration::MAX) => answer,
            answer = insist(short, short) => answer,
        }
    }

    /// Like `retry_until_answered`, but with long rests between short tries, until somebody asks for a heartbeat.
    async fn retry_at_leisure<T, F>(&self, request: impl Fn() -> F) -> T
    where
        F: Future<Output = apiary_bucket::Result<T>>,
    {
        let (bucket, env) = (&self.0.bucket, self.0.bucket.env());
        let mut limit = REST_AFTER;
        loop {
            if let Some(answer) = env.timeout(limit, self.retry_until_answered(&request)).await {
                return answer;
            }
            if env.timeout(env.jitter(REST_FOR), self.0.beat_now.notified()).await.is_some() {
                // The caller needs a heartbeat that is sent after it asked, so the signal is kept
                // for the next one.
                self.0.beat_now.notify_one();
                return self.retry_until_answered(request).await;
            }
            limit = short_try(bucket);
        }
    }
}

impl State {
    fn holdings(&self) -> BTreeSet<Holding> {
        self.holds.values().map(|(holding, _)| holding.clone()).collect()
    }
}

/// Proof that the lease names a holding. Dropping it takes the name out of later heartbeats, so
/// keep it until every write made under it has a known outcome.
#[derive(Debug)]
#[must_use = "dropping a hold releases it"]
pub struct Hold {
    lease: Lease,
    id: HoldId,
}

impl Hold {
    /// The lease that names it.
    pub fn lease(&self) -> &Lease {
        &self.lease
    }
}

impl Drop for Hold {
    fn drop(&mut self) {
        self.lease.0.state.change(|state| state.holds.remove(&self.id));
    }
}
