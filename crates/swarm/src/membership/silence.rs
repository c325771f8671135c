//! Passing the count of a node's silence from one watcher to the next.
//!
//! A node that has just started cannot bear out the date of a heartbeat, and must count a whole lease time on
//! its own clock. If watchers restart more often than that, a dead node is never fenced. So the watchers of a late node
//! leave a hint of how much of its lease time is left. That is a length of time which somebody has yet to
//! count, and not a date, so a hint that is stale or lost only delays the fence.

use std::time::Duration;

use apiary_bucket::{Bucket, Moment, Slot, Task};
use serde::{Deserialize, Serialize};

use crate::{NodeId, keys};

const SHARE_EVERY: Duration = Duration::from_secs(8);

#[derive(Serialize, Deserialize)]
struct Hint {
    node: NodeId,
    /// The slot of the heartbeat that is late.
    slot: Slot,
    left_ms: u64,
}

/// One watcher's part in the count for one heartbeat.
pub(super) struct Silence<'a> {
    bucket: &'a Bucket,
    node: NodeId,
    slot: Slot,
    shared_at: Option<Moment>,
    /// Ends with the deadline that another watcher's count gives, if that is the sooner.
    sharing: Option<Task<Option<Moment>>>,
}

impl<'a> Silence<'a> {
    pub(super) fn new(bucket: &'a Bucket, node: NodeId, slot: Slot) -> Self {
        Silence { bucket, node, slot, shared_at: None, sharing: None }
    }

    /// Compares this watcher's `deadline` with the others' in the background, and returns the soonest that is known.
    pub(super) async fn share(&mut self, mut deadline: Moment) -> Moment {
        if let Some(sharing) = self.sharing.take_if(|sharing| sharing.is_finished()) {
            deadline = sharing.await.map_or(deadline, |theirs| theirs.min(deadline));
        }
        let (bucket, node, slot) = (self.bucket.clone(), self.node, self.slot);
        let now = bucket.env().now();
        if self.sharing.is_none() && self.shared_at.is_none_or(|at| now - at >= SHARE_EVERY) {
            let (key, left_ms) = (keys::silence(node), (deadline - now).as_millis() as u64);
            self.shared_at = Some(now);
            self.sharing = Some(self.bucket.spawn(async move {
                match bucket.get_hint::<Hint>(&key).await.ok()? {
                    Some(it) if (it.node, it.slot) == (node, slot) && it.left_ms <= left_ms => {
                        Some(bucket.env().now() + Duration::from_millis(it.left_ms))
                    }
                    _ => bucket.put_hint(&key, &Hint { node, slot, left_ms }).await.ok().and(None),
                }
            }));
        }
        deadline
    }

    /// Deletes the hint, now that the slot is filled or about to be.
    pub(super) fn end(self) {
        if self.shared_at.is_some() {
            let (bucket, keys) = (self.bucket.clone(), [keys::silence(self.node)]);
            self.bucket.spawn(async move { bucket.delete(&keys).await.ok() }).detach();
        }
    }
}
