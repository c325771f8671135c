//! When a committer that is leaving commits its own fence.
//!
//! That version is its last, and a node that takes over commits its own requests before it looks for the others'.
//! So if all writers left together, each would take over only to fence itself, one at a time. A committer
//! therefore keeps its own fence back for as long as other fences keep coming. This affects only speed.

use std::time::Duration;

use apiary_bucket::{Bucket, Moment};
use apiary_swarm::NodeId;

use super::commit_request::CommitRequest;
use super::draft::QueuedRequest;
use super::polling_rate::list_every;
use crate::ledger::State;

/// So few writers leave soonest one at a time.
const FEW_WRITERS: usize = 3;
/// A node has ten seconds in which to close its lease, and may have waited for another committer first.
const LONGEST_DELAY: Duration = Duration::from_secs(4);

/// A committer's own fence, while it is kept back.
pub(super) struct Departure {
    pub(super) fence: QueuedRequest,
    began: Moment,
    /// When the committer last won a version that suggests that more fences may come.
    last_sign: Moment,
}

pub(super) fn is_fence(found: &QueuedRequest) -> bool {
    *found.commit_request == CommitRequest::Fence
}

impl Departure {
    /// Whether the committer on `node`, which has got as far as `state`, keeps `found` back.
    pub(super) fn is_for(found: &QueuedRequest, node: NodeId, state: &State) -> bool {
        let mut writers = state.write_queues.values().filter(|it| it.fenced_in.is_none());
        found.node == node && is_fence(found) && writers.nth(FEW_WRITERS).is_some()
    }

    pub(super) fn new(fence: QueuedRequest, now: Moment) -> Departure {
        Departure { fence, began: now, last_sign: now }
    }

    /// Notes a version with these commit requests. An empty one was won so that the search for fences could begin.
    pub(super) fn note_version(&mut self, commit_requests: &[QueuedRequest], now: Moment) {
        if commit_requests.is_empty() || commit_requests.iter().any(is_fence) {
            self.last_sign = now;
        }
    }

    /// When another fence would have been listed and read, if there were one.
    pub(super) fn due(&self, bucket: &Bucket) -> Moment {
        let quiet = list_every(bucket) + bucket.round_trip() * 4;
        (self.last_sign + quiet).min(self.began + LONGEST_DELAY)
    }

    /// Whether the fence should go into the next version, for which these others are `waiting`.
    pub(super) fn is_due<'a>(
        &self,
        mut waiting: impl Iterator<Item = &'a QueuedRequest>,
        bucket: &Bucket,
    ) -> bool {
        let now = bucket.env().now();
        now >= self.due(bucket) && (now >= self.began + LONGEST_DELAY || !waiting.any(is_fence))
    }
}
