//! Every key that leases and the roster use.

use crate::{Node, NodeId, NodeState};

/// The chain of rosters.
pub(crate) const ROSTER: &str = "roster";

/// The folder of changes that wait to be carried into the roster.
pub(crate) const NOTICES: &str = "notices";

/// The chain of `node`'s heartbeats.
pub(crate) fn lease(node: NodeId) -> String {
    format!("nodes/{node}")
}

/// A notice is all in its key, so that one listing reads a thousand.
pub(crate) fn notice(node: &Node) -> String {
    format!("{NOTICES}/{}-{}-{}", node.id, node.state, hex::encode(&node.site))
}

pub(crate) fn parse_notice(key: &str) -> Option<Node> {
    let mut parts = key.strip_prefix(NOTICES)?.strip_prefix('/')?.split('-');
    let id = parts.next()?.parse().ok()?;
    let state = NodeState::from_name(parts.next()?)?;
    let site = String::from_utf8(hex::decode(parts.next()?).ok()?).ok()?;
    Some(Node { id, site, state })
}
