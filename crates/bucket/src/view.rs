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
    reads: Option<ReadTimes>,
    landmark: Option<Landmark>,
    idle_connections: Option<usize>,
}

impl Bucket {
    /// What this handle knows of the store now.
    pub fn view(&self) -> StoreView {
        let (slowness, idle_connections) = (self.slowness(), self.idle_connections());
        StoreView {
            slowness,
            reads: self.read_times(),
            landmark: self.landmark(),
            idle_connections,
        }
    }

    /// Goes by `view` as well as by what this handle sees for itself.
    pub fn adopt(&self, view: StoreView) {
        self.backpressure().note_reported(view.slowness);
        view.reads.into_iter().for_each(|reads| self.adopt_read_times(reads));
        view.landmark.into_iter().for_each(|landmark| self.identify_by(landmark));
        if let Some(count) = view.idle_connections.filter(|&it| Some(it) != self.idle_connections())
        {
            self.keep_connections(count);
        }
    }
}
