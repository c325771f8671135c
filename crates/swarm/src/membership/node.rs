//! The names and states of nodes.

use std::fmt;
use std::num::ParseIntError;
use std::str::FromStr;

use apiary_bucket::Env;
use serde::{Deserialize, Serialize};

/// One life of a node. A node that restarts, or is fenced, comes back under a new id.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
#[serde(into = "String", try_from = "String")]
pub struct NodeId(u64);

impl NodeId {
    /// An id that has never been used.
    pub fn random(env: &Env) -> NodeId {
        NodeId(env.random_u64())
    }

    /// The id as a uniformly random number, for hashing.
    pub fn as_u64(self) -> u64 {
        self.0
    }

    pub(crate) fn from_u64(number: u64) -> NodeId {
        NodeId(number)
    }
}

impl fmt::Display for NodeId {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "{:016x}", self.0)
    }
}

impl fmt::Debug for NodeId {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        fmt::Display::fmt(self, formatter)
    }
}

impl FromStr for NodeId {
    type Err = ParseIntError;

    fn from_str(text: &str) -> Result<NodeId, ParseIntError> {
        u64::from_str_radix(text, 16).map(NodeId)
    }
}

impl From<NodeId> for String {
    fn from(node: NodeId) -> String {
        node.to_string()
    }
}

impl TryFrom<String> for NodeId {
    type Error = ParseIntError;

    fn try_from(text: String) -> Result<NodeId, ParseIntError> {
        text.parse()
    }
}

/// Where a node is in its life. It leaves `Alive` once, and for good.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum NodeState {
    /// It has not been fenced, or not yet everywhere.
    Alive,
    /// It fell silent, and has been fenced out of everything that it held.
    Expired,
    /// It gave up everything that it held, and said goodbye.
    Left,
}

impl NodeState {
    fn name(self) -> &'static str {
        match self {
            NodeState::Alive => "alive",
            NodeState::Expired => "expired",
            NodeState::Left => "left",
        }
    }

    pub(crate) fn from_name(name: &str) -> Option<NodeState> {
        let states = [NodeState::Alive, NodeState::Expired, NodeState::Left];
        states.into_iter().find(|state| state.name() == name)
    }
}

impl fmt::Display for NodeState {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str(self.name())
    }
}
