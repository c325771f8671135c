//! What the swarm's requests will come to in a month.
//!
//! Each node counts its own, and states a month of them in its heartbeats, so that any node can add
//! them up. Nothing is written for the purpose, and nothing is read until somebody asks.

use std::collections::VecDeque;
use std::time::Duration;

use apiary_bucket::{Bucket, Moment, Usage};
use parking_lot::Mutex;

const MONTH: Duration = Duration::from_secs(30 * 24 * 60 * 60);
/// A day has the night and the working hours in it.
const WINDOW: Duration = Duration::from_secs(24 * 60 * 60);
const READING_EVERY: Duration = Duration::from_secs(60 * 60);
/// A shorter life is taken to have lasted this long, or joining would pass for the usual traffic.
pub(crate) const SHORTEST_WINDOW: Duration = Duration::from_secs(30);

/// A month of the swarm's traffic, if it goes on as in the last day.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct Bill {
    /// How many nodes are alive.
    pub nodes: usize,
    /// How many of them have run for long enough to say. The rest are taken to be like those.
    pub nodes_reporting: usize,
    /// Of all the nodes together.
    pub monthly: Usage,
}

impl Bill {
    /// The bill of nodes that state these months, of which one at least is known.
    pub(crate) fn of(months: &[Option<Usage>]) -> Bill {
        let (nodes, nodes_reporting) = (months.len(), months.iter().flatten().count());
        let stated = months.iter().flatten().fold(Usage::default(), |sum, month| sum + *month);
        Bill {
            nodes,
            nodes_reporting,
            monthly: stated.times(nodes as f64 / nodes_reporting as f64),
        }
    }
}

/// Projects one node's traffic.
pub(crate) struct Meter {
    bucket: Bucket,
    /// Oldest first, and never empty.
    readings: Mutex<VecDeque<(Moment, Usage)>>,
}

impl Meter {
    pub(crate) fn new(bucket: Bucket) -> Meter {
        let first = (bucket.env().now(), bucket.usage());
        Meter { bucket, readings: Mutex::new([first].into()) }
    }

    /// A month of this node's traffic, and the length of time that it is projected from.
    pub(crate) fn month(&self) -> (Usage, Duration) {
        let (now, usage) = (self.bucket.env().now(), self.bucket.usage());
        let mut readings = self.readings.lock();
        if readings.back().is_some_and(|&(last, _)| now - last >= READING_EVERY) {
            readings.push_back((now, usage));
        }
        while readings.get(1).is_some_and(|&(second, _)| now - second >= WINDOW) {
            readings.pop_front();
        }
        let (since, before) = readings[0];
        let window = now - since;
        ((usage - before).times(MONTH.div_duration_f64(window.max(SHORTEST_WINDOW))), window)
    }
}
