//! Sharing what one process knows of the store with another process of the same node.

use std::time::Duration;

use serde::{Deserialize, Serialize};

use crate::Bucket;
use crate::hedge::ReadTimes;
use crate::identity::Landmark;

/// What a node learns from its heartbeats and polls, which its query worker does not make.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct StoreView {
    slowness: Option<Duration>,
    is_giving_way: bool,
    reads: Option<ReadTimes>,
    free_delay: Option<Duration>,
    landmark: Option<Landmark>,
    idle_connections: Option<usize>,
}

impl Bucket {
    /// What this handle knows of the store now.
    pub fn view(&self) -> StoreView {
        let (slowness, idle_connections) = (self.slowness(), self.idle_connections());
        StoreView {
            slowness,
            is_giving_way: self.is_giving_way(),
            reads: self.read_times(),
            free_delay: self.shared.pacer.free_delay_to_pass_on(),
            landmark: self.landmark(),
            idle_connections,
        }
    }

    /// Whether the store is slow, and this process is making reads that [give way](Bucket::giving_way).
    pub fn is_giving_way(&self) -> bool {
        self.backpressure().is_using_room()
    }

    /// Notes whether the node's other process [is](Bucket::is_giving_way). If so, this one sends half as many.
    pub fn note_other_process_giving_way(&self, is_giving_way: bool) {
        self.backpressure().share_room(is_giving_way);
    }

    /// Goes by `view` as well as by what this handle sees for itself.
    pub fn adopt(&self, view: StoreView) {
        self.backpressure().note_reported(view.slowness);
        self.note_other_process_giving_way(view.is_giving_way);
        view.reads.into_iter().for_each(|reads| self.adopt_read_times(reads));
        view.free_delay.into_iter().for_each(|delay| self.shared.pacer.inherit_free_delay(delay));
        view.landmark.into_iter().for_each(|landmark| self.identify_by(landmark));
        if let Some(count) = view.idle_connections.filter(|&it| Some(it) != self.idle_connections())
        {
            self.keep_connections(count);
        }
    }
}
