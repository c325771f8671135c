//! The roster: one object that says who is in the swarm, so that nobody reads a thousand leases.
//!
//! It is a chain in which each entry is the whole list. Whoever has news tries for the next slot.
//! A loser leaves a notice and waits, and the next winner carries every notice that it can list, so
//! a thousand nodes that boot together need only a few entries.
//!
//! A departure is announced only after the node's lease is closed. A stale listing can therefore
//! delay news, but cannot make any.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use apiary_bucket::{Bucket, Chain, Claim, Result, Slot, Watched};
use chrono::{DateTime, TimeDelta, Utc};
use serde::{Deserialize, Serialize};

use crate::floors::FloorChain;
use crate::{NodeId, NodeState, keys};

const DEPARTURES_KEPT_FOR: TimeDelta = TimeDelta::hours(1);
const LONGEST_BACKOFF: Duration = Duration::from_secs(8);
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
}

impl RosterChain {
    pub(crate) fn new(bucket: Bucket, floors: Arc<FloorChain>) -> RosterChain {
        let chain = Chain::new(bucket.clone(), keys::ROSTER);
        RosterChain { bucket, chain, floors, latest: Default::default() }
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
        loop {
            let from = self.cached().next.max(self.floors.recent().await?.roster);
            match self.chain.head(from).await? {
                Some((_, roster)) if self.floors.read().await?.roster <= from => self.learn(roster),
                Some(_) => continue,
                None => {}
            }
            return Ok(self.cached());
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
        while let Err(error) = self.try_announce(news).await {
            tracing::debug!(%error, "cannot update the roster");
            env.sleep(env.jitter(LONGEST_BACKOFF)).await;
        }
    }

    async fn try_announce(&self, news: &Node) -> Result<()> {
        let env = self.bucket.env();
        let roster = self.refresh().await?;
        if roster.knows(news) || self.append(&roster, std::slice::from_ref(news)).await? {
            return Ok(());
        }
        self.bucket.put(&keys::notice(news), Default::default()).await?;
        let mut backoff = (self.bucket.round_trip() * 6).max(Duration::from_millis(50));
        loop {
            let before = self.cached().next;
            env.sleep(env.jitter(backoff)).await;
            let roster = self.refresh().await?;
            // The more entries we slept through, the larger the crowd that we are part of.
            let missed = (roster.next.0 - before.0).min(8) as u32;
            backoff = LONGEST_BACKOFF.min(backoff * (2 + missed));
            // While the roster is moving, somebody else is likely to carry our notice.
            let is_quiet = roster.next == before || backoff == LONGEST_BACKOFF;
            if roster.knows(news) || (is_quiet && self.carry_notices(&roster, news).await?) {
                return self.bucket.delete(&[keys::notice(news)]).await;
            }
        }
    }

    async fn carry_notices(&self, roster: &Roster, ours: &Node) -> Result<bool> {
        let listed = self.bucket.list(keys::NOTICES).await?;
        let notices: Vec<_> = listed.into_iter().map(|notice| notice.key).collect();
        let theirs = notices.iter().filter_map(|key| keys::parse_notice(key));
        let won = self.append(roster, &theirs.chain([ours.clone()]).collect::<Vec<_>>()).await?;
        if won {
            self.bucket.delete(&notices).await?;
        }
        Ok(won)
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
