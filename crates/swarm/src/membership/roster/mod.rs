//! The roster: one object that says who is in the swarm, so that nobody reads a thousand leases.
//!
//! It is a chain in which each entry is the whole list. Whoever has news leaves a notice and waits.
//! The first to find the roster standing still carries every notice that it can list into the next
//! entry, so a thousand nodes that boot or die together need only a few. While the list is short,
//! losing a race for it costs little, and a node tries that first. So does one that buries another in a small swarm.
//!
//! A list of a thousand is 100 KB. So a node reads only the last entry, for all its callers at once, and
//! of that only the [changes] that it lacks.
//!
//! A departure is announced only after the node's lease is closed. A stale listing can therefore
//! delay news, but cannot make any.
//!
//! A damaged or lost entry is taken to say what its reader already knew, and the reader writes that
//! as the next. Nodes that find themselves missing there announce themselves again, and the dead are
//! buried again.

mod chain;
mod changes;

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use apiary_bucket::Slot;
use chrono::{DateTime, TimeDelta, Utc};
use serde::{Deserialize, Serialize};

pub(crate) use self::chain::RosterChain;
use self::changes::Change;
use crate::{Build, NodeId, NodeState};

const DEPARTURES_KEPT_FOR: TimeDelta = TimeDelta::hours(1);
/// A roster of up to this many lines is raced for, and read whole.
const SHORT: usize = 64;
/// However small the tables are, this many nodes of each build are [on call](crate::Member::keep_on_call).
pub const FEWEST_ON_CALL: usize = 128;
const ON_CALL_PER_SPARE: usize = 8;
/// The number on call is lowered only when nobody has asked for as many for half of this time or more.
const ON_CALL_FOR: TimeDelta = TimeDelta::days(2);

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
    /// If its disk is small or slow, it asks for only one in this many of a full share of the data. That
    /// only ever rises, so that news of it can come in any order.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub slowness: Option<u8>,
    /// The program that it runs. Only a hint of which jobs it will work on.
    #[serde(default)]
    pub build: Build,
}

impl Node {
    /// Orders the nodes for jobs. It goes by disk, so a restart does not change it.
    pub(crate) fn place(&self) -> u64 {
        self.disk.map_or(self.id.as_u64(), u64::from)
    }
}

/// The most nodes that any table has asked to have on call.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
struct OnCall {
    nodes: usize,
    /// By the store's clock. A smaller table may lower the number after this.
    until: DateTime<Utc>,
}

/// The members of the swarm, and those who left it within the last hour.
#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Roster {
    /// Newest first. They must open the entry.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    changes: Vec<Arc<Change>>,
    /// The slot that the next roster will take.
    next: Slot,
    /// In order of id.
    nodes: Vec<Node>,
    departed_at: BTreeMap<NodeId, DateTime<Utc>>,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    on_call: Option<OnCall>,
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

    /// Those of them that run `build`.
    pub fn alive_of(&self, build: Build) -> impl Iterator<Item = &Node> + Clone {
        self.alive().filter(move |node| node.build == build)
    }

    /// The line for `id`, if there is one.
    pub fn node(&self, id: NodeId) -> Option<&Node> {
        self.position(id).ok().map(|index| &self.nodes[index])
    }

    pub(crate) fn lists_alive(&self, id: NodeId) -> bool {
        self.node(id).is_some_and(|node| node.state == NodeState::Alive)
    }

    fn position(&self, id: NodeId) -> std::result::Result<usize, usize> {
        self.nodes.binary_search_by_key(&id, |node| node.id)
    }

    fn knows(&self, news: &Node) -> bool {
        let known = self.node(news.id);
        known.is_some_and(|known| {
            known.state != NodeState::Alive
                || news.state == NodeState::Alive && news.slowness <= known.slowness
        })
    }

    fn is_short(&self) -> bool {
        self.nodes.len() <= SHORT
    }

    /// The same list, as the entry for `slot`.
    pub(crate) fn moved_to(self, slot: Slot) -> Roster {
        Roster { next: slot.next(), changes: Vec::new(), ..self }
    }

    /// This list with `news` in it, for this node's own use.
    pub(crate) fn with(&self, news: &[Node], now: DateTime<Utc>) -> Roster {
        let mut roster = self.clone();
        roster.apply(news, None, now);
        roster
    }

    fn apply(&mut self, news: &[Node], on_call: Option<OnCall>, now: DateTime<Utc>) {
        // Thousands may join at once, so they are merged in together.
        let mut joiners = BTreeMap::new();
        for node in news {
            let line = match self.position(node.id) {
                Ok(index) => &mut self.nodes[index],
                Err(_) => {
                    let joiner = || Node { state: NodeState::Alive, ..node.clone() };
                    joiners.entry(node.id).or_insert_with(joiner)
                }
            };
            line.slowness = line.slowness.max(node.slowness);
            if line.state == NodeState::Alive && node.state != NodeState::Alive {
                line.state = node.state;
                self.departed_at.insert(node.id, now);
            }
        }
        let Roster { nodes, departed_at, .. } = self;
        nodes.reserve_exact(joiners.len());
        nodes.extend(joiners.into_values());
        nodes.sort_by_key(|node| node.id);
        departed_at.retain(|_, at| now - *at < DEPARTURES_KEPT_FOR);
        nodes.retain(|node| node.state == NodeState::Alive || departed_at.contains_key(&node.id));
        self.on_call = on_call.or(self.on_call);
    }

    /// How many nodes of each build are on call. All are, until somebody says.
    pub fn on_call(&self) -> usize {
        self.on_call.map_or(usize::MAX, |on_call| on_call.nodes.max(FEWEST_ON_CALL))
    }

    /// Whether no job will be placed on `id`, even by a node whose roster is a little newer than this.
    /// When nodes die the next in order come on call, and they may be the last to hear of it.
    pub(crate) fn is_off_call(&self, id: NodeId) -> bool {
        let count = self.on_call().saturating_add(self.on_call() / ON_CALL_PER_SPARE);
        let Some(node @ &Node { build, .. }) = self.node(id) else { return false };
        // A board that has restarted may have several ids.
        let mut disks = BTreeSet::new();
        let ahead = self.alive_of(build).filter(|other| other.place() < node.place());
        let mut ahead = ahead.filter(|other| other.disk.is_none_or(|disk| disks.insert(disk)));
        self.nodes.len() > count && ahead.nth(count - 1).is_some()
    }

    /// What the next entry must say, if anything, for a table that wants so many `nodes` on call.
    fn on_call_for(&self, nodes: usize, now: DateTime<Utc>) -> Option<OnCall> {
        let nodes = nodes.max(FEWEST_ON_CALL);
        let is_news = match self.on_call {
            None => nodes.max(self.alive().count()) > FEWEST_ON_CALL,
            Some(stated) if nodes < stated.nodes => stated.until < now,
            Some(stated) if nodes > stated.nodes => true,
            Some(stated) => nodes > FEWEST_ON_CALL && stated.until - now < ON_CALL_FOR / 2,
        };
        is_news.then(|| OnCall { nodes, until: now + ON_CALL_FOR })
    }
}
