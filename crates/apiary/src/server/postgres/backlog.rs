//! The rows that wait in a node's memory for their clients to take them.
//!
//! They are declared to the node, so that a query which fails beside them is not blamed for it. Beyond their
//! share of its memory, it is those who would add to them, or who take none, that are refused.

use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::time::Duration;

use apiary_table::Claim;

use super::error::{Error, Result, State};
use crate::server::Node;
use crate::server::memory::SMALL_BYTES;

const PART_OF_MEMORY: usize = 8;
/// How long a client may take nothing, while the node needs what it holds.
const STALL_LIMIT: Duration = Duration::from_secs(10);

/// The bytes of those of one node.
#[derive(Clone, Default)]
pub(super) struct Backlog(Arc<AtomicUsize>);

/// Counts some rows until it is dropped.
pub(super) struct Unread {
    backlog: Backlog,
    node: Arc<Node>,
    bytes: usize,
    _claim: Claim,
}

impl Backlog {
    /// Counts rows that their client has not asked for yet.
    pub(super) fn keep(&self, node: &Arc<Node>, bytes: usize) -> Result<Unread> {
        if self.is_full(node) { Err(refusal()) } else { Ok(self.add(node, bytes)) }
    }

    /// Counts rows that are about to be sent. Those may pass the share if they are few, or the node has room.
    pub(super) fn send(&self, node: &Arc<Node>, bytes: usize) -> Result<Unread> {
        match bytes > SMALL_BYTES && self.is_in_the_way(node, bytes) {
            true => self.keep(node, bytes),
            false => Ok(self.add(node, bytes)),
        }
    }

    /// Counts rows that are in memory already.
    pub(super) fn add(&self, node: &Arc<Node>, bytes: usize) -> Unread {
        self.0.fetch_add(bytes, Relaxed);
        let _claim = node.tables.memory().claim(bytes);
        Unread { backlog: self.clone(), node: Arc::clone(node), bytes, _claim }
    }

    fn is_full(&self, node: &Node) -> bool {
        self.0.load(Relaxed) >= node.tables.memory().limit_bytes() / PART_OF_MEMORY
    }

    /// Whether it has its whole share, and the node no room for so many bytes more.
    pub(super) fn is_in_the_way(&self, node: &Node, of_bytes: usize) -> bool {
        self.is_full(node) && !node.tables.memory().has_room_for(of_bytes)
    }
}

pub(super) fn refusal() -> Error {
    let why = "this node has no memory for these rows until clients have read theirs";
    Error::new(State::INSUFFICIENT_RESOURCES, why)
}

impl Unread {
    /// Ends once these rows have lain for too long in memory that is needed.
    pub(super) async fn until_evicted(&self) -> Error {
        loop {
            self.node.env().sleep(STALL_LIMIT).await;
            if self.backlog.is_in_the_way(&self.node, self.bytes) {
                let why = "the client takes none of its answer, and the node needs that memory";
                return Error::fatal(State::INSUFFICIENT_RESOURCES, why);
            }
        }
    }
}

impl Drop for Unread {
    fn drop(&mut self) {
        self.backlog.0.fetch_sub(self.bytes, Relaxed);
    }
}
