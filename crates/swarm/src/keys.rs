//! Every key that leases and the roster use.

use apiary_bucket::{Slot, is_hex, name_in};

use crate::{Node, NodeId, NodeState};

/// The chain of rosters.
pub(crate) const ROSTER: &str = "roster";

/// The chain that lists the open jobs.
pub(crate) const BOARD: &str = "board";

/// The folder of changes that wait to be carried into the roster.
pub(crate) const NOTICES: &str = "notices";

/// The folder in which each statement's id is tied to its text. A name there is 32 hex digits.
pub const STATEMENTS: &str = "statements";

/// The chain of floors. No table can have this name.
pub(crate) const FLOORS: &str = "floors/_swarm";

/// The chain of the bucket's settings, of which the swarm knows only the floor.
pub(crate) const SETTINGS: &str = "settings";

/// Overwritten by each sweep, to read the store's clock and to tell others that one was begun.
pub(crate) const SWEPT: &str = "hints/_swarm/swept";

/// The folder in which each node describes its machine.
pub(crate) const HOSTS: &str = "hints/_swarm/hosts";

/// The folder of leases.
pub(crate) const LEASES: &str = "nodes";

/// Nodes share these keys, so that the few which a late write leaves behind cannot pile up.
pub(crate) fn silence(node: NodeId) -> String {
    format!("hints/_swarm/silent-{}", node.as_u64() % 1_024)
}

/// The chain of `node`'s heartbeats.
pub(crate) fn lease(node: NodeId) -> String {
    format!("{LEASES}/{node}")
}

pub(crate) fn parse_lease(key: &str) -> Option<(NodeId, Slot)> {
    let node = key.strip_prefix(LEASES)?.strip_prefix('/')?.split_once('/')?.0.parse().ok()?;
    Some((node, Slot::of_key(&lease(node), key)?))
}

/// What the key of a page of a transaction's replies has after that of a slot.
pub const REPLIES_ENDING: &str = ".replies";

/// Whether `key` is the slot of a statement's id, or a page of replies.
pub fn is_statement_key(key: &str) -> bool {
    let slot = key.strip_suffix(REPLIES_ENDING).unwrap_or(key);
    name_in(STATEMENTS, slot).is_some_and(|name| is_hex(name, 32))
}

/// A notice is all in its key, so that one listing reads a thousand.
pub(crate) fn notice(node: &Node) -> String {
    let disk = node.disk.map(|disk| disk.to_string()).unwrap_or_default();
    let (build, slowness) =
        (node.build, node.slowness.map(|it| format!("-{it}")).unwrap_or_default());
    format!(
        "{NOTICES}/{}-{}-{}-{disk}-{build}{slowness}",
        node.id,
        node.state,
        hex::encode(&node.site)
    )
}

pub(crate) fn parse_notice(key: &str) -> Option<Node> {
    let mut parts = key.strip_prefix(NOTICES)?.strip_prefix('/')?.split('-');
    let id = parts.next()?.parse().ok()?;
    let state = NodeState::from_name(parts.next()?)?;
    let site = String::from_utf8(hex::decode(parts.next()?).ok()?).ok()?;
    let disk = parts.next().and_then(|disk| disk.parse().ok());
    let build = parts.next()?.parse().ok()?;
    let slowness = parts.next().and_then(|slowness| slowness.parse().ok());
    let node = Node { id, site, state, disk, slowness, build };
    (notice(&node) == key).then_some(node)
}

/// The folder of the bundles, in each of which a node has put its commit requests for several tables.
pub const BUNDLES: &str = "hints/_swarm/bundles";

/// The key for a new bundle of `node`.
pub fn bundle_key(node: NodeId, random: u64) -> String {
    format!("{BUNDLES}/{node}-{random:016x}")
}

/// The node whose bundle is at `key`.
pub fn parse_bundle_key(key: &str) -> Option<NodeId> {
    let (node, random) = key.strip_prefix(BUNDLES)?.strip_prefix('/')?.split_once('-')?;
    node.parse().ok().filter(|_| is_hex(node, 16) && is_hex(random, 16))
}
