//! Following the roster's chain, and getting news into it.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use apiary_bucket::{Bucket, Chain, Claim, Result, Slot, Watched};
use bytes::Bytes;
use chrono::TimeDelta;
use futures::future::try_join_all;
use parking_lot::Mutex;

use super::{Node, OnCall, Roster, SHORT};
use crate::floors::FloorChain;
use crate::membership::pace;
use crate::{NodeState, keys};

const LONGEST_BACKOFF: Duration = Duration::from_secs(8);
/// The longer the roster, the longer a notice is left for others to carry.
const BACKOFF_PER_LINE: Duration = Duration::from_millis(2);
/// How often a node that is leaving looks for its notice in the roster before it backs off.
const ROUNDS_WHILE_LEAVING: u32 = 4;
/// A node that is joining posts its notice again, or carries it itself, long before this.
const ABANDONED_AFTER: TimeDelta = TimeDelta::minutes(2);
/// How many may have news at once. Those who are joining cannot tell from the roster.
const CROWD: usize = 1_000;
/// The connections to the store that the nodes may keep open between them.
const IDLE_CONNECTIONS: usize = 5_000;
const FEWEST_IDLE_CONNECTIONS: usize = 2;

/// This node's copy of the roster, and its way of adding to it.
pub(crate) struct RosterChain {
    bucket: Bucket,
    chain: Chain<Arc<Roster>>,
    floors: Arc<FloorChain>,
    latest: Watched<Arc<Roster>>,
    /// Numbers the calls of `refresh`.
    calls: AtomicU64,
    /// Held while the chain is read. The calls below this number came before a reading that succeeded.
    served_below: tokio::sync::Mutex<u64>,
    /// News that waits for its turn. Whoever holds `announcing` takes it all.
    pending: Mutex<Vec<Node>>,
    announcing: tokio::sync::Mutex<()>,
}

impl RosterChain {
    pub(crate) fn new(bucket: Bucket, floors: Arc<FloorChain>) -> RosterChain {
        let chain = Chain::new(bucket.clone(), keys::ROSTER);
        let (latest, calls, served_below, pending, announcing) = Default::default();
        RosterChain { bucket, chain, floors, latest, calls, served_below, pending, announcing }
    }

    pub(crate) fn cached(&self) -> Arc<Roster> {
        self.latest.read(Arc::clone)
    }

    /// Waits, without polling, until `condition` holds of this node's copy.
    pub(crate) async fn until(&self, condition: impl Fn(&Arc<Roster>) -> bool) {
        self.latest.until(|roster| condition(roster).then_some(())).await;
    }

    /// Reads on to the head. Finding nothing new is checked only against the floor as last read.
    pub(crate) async fn refresh(&self) -> Result<Arc<Roster>> {
        let call = self.calls.fetch_add(1, Ordering::SeqCst);
        let mut served_below = self.served_below.lock().await;
        if call >= *served_below {
            let calls = self.calls.load(Ordering::SeqCst);
            self.read_head().await?;
            *served_below = calls;
        }
        Ok(self.cached())
    }

    async fn read_head(&self) -> Result<()> {
        loop {
            let (known, floor) = (self.cached(), self.floors.recent().await?.roster);
            let from = known.next.max(floor);
            let last = match self.chain.last_filled(from).await? {
                Some(last) => last,
                // A floor stands on an entry.
                None if from == floor && floor > Slot::FIRST => floor,
                None => return Ok(()),
            };
            let roster = self.read_entry(last, &known).await?;
            if self.floors.read().await?.roster > from {
                continue;
            }
            if let Some(roster) = roster {
                self.learn(roster);
                return Ok(());
            }
            self.bucket.check_identity().await?;
            tracing::warn!(key = self.chain.key(last), "doing without a damaged or lost roster");
            let guess = Arc::new(Roster::clone(&known).moved_to(last));
            self.learn(guess.clone());
            // Only a roster that every node reads gets put right, each line by those whom it concerns.
            self.append(&guess, &[]).await?;
        }
    }

    /// The entry in `slot`, unless it is damaged or lost.
    async fn read_entry(&self, slot: Slot, known: &Roster) -> Result<Option<Arc<Roster>>> {
        if let Some(roster) = known.read_changes(&self.bucket, &self.chain.key(slot), slot).await? {
            return Ok(Some(Arc::new(roster)));
        }
        match self.chain.read(slot).await {
            Err(error) if error.is_damage() => Ok(None),
            roster => roster,
        }
    }

    /// Writes the last entry that this node has read again, if the store has lost it. Nodes that had
    /// not read it would otherwise wait at its slot, and disagree with us until the roster changes.
    pub(crate) async fn put_back_if_lost(&self) -> Result<()> {
        let roster = self.cached();
        let Some(last) = roster.next.0.checked_sub(1).map(Slot) else { return Ok(()) };
        if !self.bucket.has(&self.chain.key(last)).await?
            && self.floors.read().await?.roster <= last
        {
            self.bucket.check_identity_after_loss().await?;
            let _ = self.chain.claim(last, &roster).await?;
        }
        Ok(())
    }

    /// The roster with every entry that was written before the call.
    pub(crate) async fn latest(&self) -> Result<Arc<Roster>> {
        loop {
            let roster = self.refresh().await?;
            let floor = self.floors.read().await?.roster;
            if floor < roster.next || floor == Slot::FIRST {
                return Ok(roster);
            }
        }
    }

    fn learn(&self, roster: Arc<Roster>) {
        self.latest.change(|latest| {
            if roster.next > latest.next {
                let share = IDLE_CONNECTIONS / roster.alive().count().max(1);
                self.bucket.keep_connections(share.max(FEWEST_IDLE_CONNECTIONS));
                *latest = roster;
            }
        });
    }

    /// Has at least so many `nodes` on call. As a rule they are, and this makes no request.
    pub(crate) async fn keep_on_call(&self, nodes: usize) -> Result<()> {
        let news = |roster: &Roster| roster.on_call_for(nodes, self.bucket.store_time());
        while news(&self.cached()).is_some() {
            let roster = self.refresh().await?;
            if let Some(on_call) = news(&roster)
                && !self.append_with(&roster, &[], Some(on_call)).await?
            {
                let env = self.bucket.env();
                env.sleep(env.jitter(LONGEST_BACKOFF)).await;
            }
        }
        Ok(())
    }

    /// Gets `news` into the roster, however long it takes.
    pub(crate) async fn announce(&self, news: &Node) {
        let env = self.bucket.env();
        self.pending.lock().push(news.clone());
        let _turn = self.announcing.lock().await;
        let mut batch = std::mem::take(&mut *self.pending.lock());
        // An earlier caller may have taken ours and been dropped.
        if !batch.contains(news) {
            batch.push(news.clone());
        }
        let roster = self.cached();
        batch.retain(|news| !roster.knows(news));
        while let Err(error) = self.try_announce(&batch).await {
            tracing::debug!(%error, "cannot update the roster");
            env.sleep(env.jitter(LONGEST_BACKOFF)).await;
        }
    }

    async fn try_announce(&self, news: &[Node]) -> Result<()> {
        let env = self.bucket.env();
        let is_told = || self.latest.read(|roster| news.iter().all(|node| roster.knows(node)));
        // A notice waits for many round trips, and a small swarm is to list its dead within two minutes.
        let is_burial = news.iter().any(|node| node.state == NodeState::Expired);
        let is_worth_a_race = |roster: &Roster| {
            roster.is_short() || is_burial && pace::is_small_swarm(roster.alive().count())
        };
        if !is_told() && is_worth_a_race(&self.cached()) {
            let roster = self.refresh().await?;
            if !is_told() && is_worth_a_race(&roster) {
                self.append(&roster, news).await?;
            }
        }
        if is_told() {
            return Ok(());
        }
        let notices: Vec<_> = news.iter().map(keys::notice).collect();
        let post = || try_join_all(notices.iter().map(|key| self.bucket.put(key, Bytes::new())));
        let sent = env.now();
        post().await?;
        // A node that makes few requests remembers a jam for minutes, and one that is leaving has only seconds.
        let mut latest_trip = env.since(sent);
        let mut backoff = BACKOFF_PER_LINE * self.cached().nodes.len().max(SHORT) as u32;
        let mut quick_rounds = ROUNDS_WHILE_LEAVING;
        while !is_told() {
            let before = self.cached().next;
            let wait =
                backoff.min(LONGEST_BACKOFF) + self.bucket.round_trip().min(latest_trip * 2) * 8;
            env.sleep(wait.mul_f64(env.place_among(CROWD))).await;
            let asked = env.now();
            let roster = self.refresh().await?;
            latest_trip = latest_trip.min(env.since(asked));
            let is_overdue = backoff == LONGEST_BACKOFF;
            if is_told() {
                break;
            } else if roster.next == before || (is_overdue && roster.is_short()) {
                self.carry_notices(&roster, news).await?;
            } else if is_overdue {
                // Whoever moves a long roster carries notices, so ours may have been swept away.
                post().await?;
            }
            // A node that is leaving has no time to make way for a crowd, which is leaving too.
            if news.iter().any(|node| node.state == NodeState::Left) && quick_rounds > 0 {
                quick_rounds -= 1;
                continue;
            }
            // The more entries we slept through, the larger the crowd that we are part of.
            let missed = (roster.next.0 - before.0).min(8) as u32;
            backoff = LONGEST_BACKOFF.min(backoff * (2 + missed));
        }
        self.take_down(notices);
        Ok(())
    }

    async fn carry_notices(&self, roster: &Roster, ours: &[Node]) -> Result<()> {
        let (mut theirs, mut notices) = (Vec::new(), Vec::new());
        for line in self.bucket.list(keys::NOTICES).await? {
            let Some(node) = keys::parse_notice(&line.key) else { continue };
            let is_joining = node.state == NodeState::Alive && roster.node(node.id).is_none();
            if !is_joining || self.bucket.store_time() - line.last_modified < ABANDONED_AFTER {
                theirs.push(node);
            }
            notices.push(line.key);
        }
        if self.append(roster, &[&theirs, ours].concat()).await? {
            self.take_down(notices);
        }
        Ok(())
    }

    /// In the background, since the caller may be stopped as soon as the roster has its news.
    fn take_down(&self, notices: Vec<String>) {
        let bucket = self.bucket.clone();
        self.bucket.spawn(async move { bucket.delete(&notices).await.ok() }).detach();
    }

    async fn append(&self, roster: &Roster, news: &[Node]) -> Result<bool> {
        self.append_with(roster, news, None).await
    }

    async fn append_with(
        &self,
        roster: &Roster,
        news: &[Node],
        on_call: Option<OnCall>,
    ) -> Result<bool> {
        let proposed = Arc::new(roster.followed_by(news, on_call, self.bucket.store_time()));
        let claim = self.chain.claim(roster.next, &proposed).await?;
        if self.floors.read().await?.roster > roster.next {
            return Ok(false);
        }
        let won = claim == Claim::Won;
        self.learn(if let Claim::Lost(theirs) = claim { theirs } else { proposed });
        Ok(won)
    }
}
