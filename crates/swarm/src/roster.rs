//! The roster: one object that says who is in the swarm, so that nobody reads a thousand leases.
//!
//! It is a chain in which each entry is the whole list. Whoever has news leaves a notice and waits.
//! The first to find the roster standing still carries every notice that it can list into the next
//! entry, so a thousand nodes that boot or die together need only a few. While the list is short,
//! losing a race for it costs little, and a node tries that first.
//!
//! A list of a thousand is 100 KB. So a node reads only the last entry, and for all its callers at once.
//!
//! A departure is announced only after the node's lease is closed. A stale listing can therefore
//! delay news, but cannot make any.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use apiary_bucket::{Bucket, Chain, Claim, Result, Slot, Watched};
use bytes::Bytes;
use chrono::{DateTime, TimeDelta, Utc};
use futures::future::try_join_all;
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};

use crate::floors::FloorChain;
use crate::{NodeId, NodeState, keys};

const DEPARTURES_KEPT_FOR: TimeDelta = TimeDelta::hours(1);
const LONGEST_BACKOFF: Duration = Duration::from_secs(8);
/// A roster of up to this many lines is raced for.
const SHORT: usize = 64;
/// The longer the roster, the longer a notice is left for others to carry.
const BACKOFF_PER_LINE: Duration = Duration::from_millis(2);
/// How many may have news at once. Those who are joining cannot tell from the roster.
const CROWD: usize = 1_000;
/// The connections to the store that the nodes may keep open between them.
const IDLE_CONNECTIONS: usize = 5_000;
const FEWEST_IDLE_CONNECTIONS: usize = 2;

/// A line of the roster.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Node {
    /// Its id.
    pub id: NodeId,
    /// The shed that it is in.
    pub site: String,
    /// Whether it is still there.
    pub state: NodeState,
    /// Names its cache on disk, which outlives its id. Only a hint of where data may be found.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub disk: Option<u32>,
}

/// The members of the swarm, and those who left it within the last hour.
#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Roster {
    /// The slot that the next roster will take.
    next: Slot,
    /// In order of id.
    nodes: Vec<Node>,
    departed_at: BTreeMap<NodeId, DateTime<Utc>>,
}

impl Roster {
    /// Every node, in order of id.
    pub fn nodes(&self) -> &[Node] {
        &self.nodes
    }

    /// The nodes that are alive, in order of id.
    pub fn alive(&self) -> impl Iterator<Item = &Node> + Clone {
        self.nodes.iter().filter(|node| node.state == NodeState::Alive)
    }

    /// The line for `id`, if there is one.
    pub fn node(&self, id: NodeId) -> Option<&Node> {
        self.position(id).ok().map(|index| &self.nodes[index])
    }

    fn position(&self, id: NodeId) -> std::result::Result<usize, usize> {
        self.nodes.binary_search_by_key(&id, |node| node.id)
    }

    fn knows(&self, news: &Node) -> bool {
        let known = self.node(news.id);
        known.is_some_and(|known| news.state == NodeState::Alive || known.state != NodeState::Alive)
    }

    fn is_short(&self) -> bool {
        self.nodes.len() <= SHORT
    }

    pub(crate) fn with(&self, news: &[Node], now: DateTime<Utc>) -> Roster {
        let mut roster = self.clone();
        for node in news {
            match roster.position(node.id) {
                Ok(_) if roster.knows(node) => continue,
                Ok(index) => roster.nodes[index].state = node.state,
                Err(index) => roster.nodes.insert(index, node.clone()),
            }
            if node.state != NodeState::Alive {
                roster.departed_at.insert(node.id, now);
            }
        }
        let Roster { nodes, departed_at, .. } = &mut roster;
        departed_at.retain(|_, at| now - *at < DEPARTURES_KEPT_FOR);
        nodes.retain(|node| node.state == NodeState::Alive || departed_at.contains_key(&node.id));
        roster
    }
}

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
            let from = self.cached().next.max(self.floors.recent().await?.roster);
            let Some(last) = self.chain.last_filled(from).await? else { return Ok(()) };
            let roster = self.chain.read(last).await?;
            if self.floors.read().await?.roster <= from
                && let Some(roster) = roster
            {
                self.learn(roster);
                return Ok(());
            }
        }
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
        if !is_told() && self.cached().is_short() {
            let roster = self.refresh().await?;
            if !is_told() && roster.is_short() {
                self.append(&roster, news).await?;
            }
        }
        if is_told() {
            return Ok(());
        }
        let notices: Vec<_> = news.iter().map(keys::notice).collect();
        let post = || try_join_all(notices.iter().map(|key| self.bucket.put(key, Bytes::new())));
        post().await?;
        let mut backoff = BACKOFF_PER_LINE * self.cached().nodes.len().max(SHORT) as u32;
        while !is_told() {
            let before = self.cached().next;
            let wait = backoff.min(LONGEST_BACKOFF) + self.bucket.round_trip() * 8;
            env.sleep(wait.mul_f64(env.place_among(CROWD))).await;
            let roster = self.refresh().await?;
            let is_overdue = backoff == LONGEST_BACKOFF;
            if is_told() {
                break;
            } else if roster.next == before || (is_overdue && roster.is_short()) {
                self.carry_notices(&roster, news).await?;
            } else if is_overdue {
                // Whoever moves a long roster carries notices, so ours may have been swept away.
                post().await?;
            }
            // The more entries we slept through, the larger the crowd that we are part of.
            let missed = (roster.next.0 - before.0).min(8) as u32;
            backoff = LONGEST_BACKOFF.min(backoff * (2 + missed));
        }
        self.take_down(notices);
        Ok(())
    }

    async fn carry_notices(&self, roster: &Roster, ours: &[Node]) -> Result<()> {
        let listed = self.bucket.list(keys::NOTICES).await?;
        let notices: Vec<_> = listed.into_iter().map(|notice| notice.key).collect();
        let theirs = notices.iter().filter_map(|key| keys::parse_notice(key));
        if self.append(roster, &theirs.chain(ours.to_vec()).collect::<Vec<_>>()).await? {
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
        let changed = roster.with(news, self.bucket.store_time());
        let proposed = Arc::new(Roster { next: roster.next.next(), ..changed });
        let claim = self.chain.claim(roster.next, &proposed).await?;
        if self.floors.read().await?.roster > roster.next {
            return Ok(false);
        }
        let won = claim == Claim::Won;
        self.learn(if let Claim::Lost(theirs) = claim { theirs } else { proposed });
        Ok(won)
    }
}
