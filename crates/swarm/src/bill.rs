//! What the store will charge for a month.
//!
//! Each node counts its own requests and bytes, and states a month of them in its heartbeats, so that
//! any node can add them up. Nothing is written for the purpose, and nothing is read until somebody asks.
//!
//! A node's month is thirty times its last day, with every request in it. So a first load is taken for the
//! usual traffic until a day has passed, and the bill of a node that is not a day old says so.

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::Duration;

use apiary_bucket::{Bucket, Moment, Task, Usage, Watched};
use parking_lot::Mutex;

/// A day has the night and the working hours in it.
const DAY: Duration = Duration::from_secs(24 * 60 * 60);
const MONTH: Duration = DAY.saturating_mul(30);
const READING_EVERY: Duration = Duration::from_secs(15 * 60);
/// No rate is taken from a shorter time, or joining would pass for the usual traffic.
pub(crate) const SHORTEST_WINDOW: Duration = Duration::from_secs(30);

/// S3's price for a month.
const DOLLARS_PER_STORED_BYTE: f64 = 0.023e-9;
/// How long a measurement of the bucket is kept, for each thousand objects. Asking without end costs 22 cents a month.
const SIZE_KEPT_PER_THOUSAND: Duration = Duration::from_secs(60);
/// A bill waits this long for a measurement, which then goes on for the next one.
const SIZE_AWAITED_FOR: Duration = Duration::from_secs(3);

/// A month of the swarm.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct Bill {
    /// How many nodes are alive.
    pub nodes: usize,
    /// How many of them have run for long enough to say. The rest are taken to be like those.
    pub nodes_reporting: usize,
    /// Of all the nodes together.
    pub monthly: Usage,
    /// The size of everything in the bucket, unless it is still being measured for the first time.
    pub stored_bytes: Option<u64>,
    /// Whether the node that made this is too young to have seen a whole day.
    pub is_provisional: bool,
}

impl Bill {
    /// The bill of nodes that state these months, of which one at least is known.
    pub(crate) fn of(months: &[Option<Usage>]) -> Bill {
        let (nodes, nodes_reporting) = (months.len(), months.iter().flatten().count());
        let stated = months.iter().flatten().fold(Usage::default(), |sum, month| sum + *month);
        let monthly = stated.times(nodes as f64 / nodes_reporting as f64);
        Bill { nodes, nodes_reporting, monthly, stored_bytes: None, is_provisional: false }
    }

    /// What it costs to keep the bucket as it is for a month.
    pub fn storage_dollars(&self) -> Option<f64> {
        self.stored_bytes.map(|bytes| bytes as f64 * DOLLARS_PER_STORED_BYTE)
    }
}

type Reading = (Moment, Usage);

/// Projects one node's traffic, and measures the bucket.
pub(crate) struct Meter {
    bucket: Bucket,
    born: Moment,
    /// Oldest first, and never empty.
    readings: Mutex<VecDeque<Reading>>,
    /// Requests that are made once, and would pass for the usual traffic of a young node.
    excluded: Mutex<Usage>,
    /// The bucket's size, and until when that will do.
    size: Arc<Watched<Option<(u64, Moment)>>>,
    measuring: Mutex<Option<Task<()>>>,
}

impl Meter {
    pub(crate) fn new(bucket: Bucket) -> Meter {
        let first = (bucket.env().now(), bucket.usage());
        let readings = Mutex::new([first].into());
        Meter {
            bucket,
            born: first.0,
            readings,
            excluded: Mutex::default(),
            size: Arc::default(),
            measuring: Mutex::default(),
        }
    }

    pub(crate) fn age(&self) -> Duration {
        self.bucket.env().since(self.born)
    }

    pub(crate) fn is_provisional(&self) -> bool {
        self.age() < DAY
    }

    /// Leaves `usage`, which the bucket has counted, out of the projection.
    pub(crate) fn exclude(&self, usage: Usage) {
        let mut excluded = self.excluded.lock();
        *excluded = *excluded + usage;
    }

    /// A month of this node's traffic.
    pub(crate) fn month(&self) -> Usage {
        let excluded = *self.excluded.lock();
        let now = (self.bucket.env().now(), self.bucket.usage() - excluded);
        let mut readings = self.readings.lock();
        if readings.back().is_some_and(|&(last, _)| now.0 - last >= READING_EVERY) {
            readings.push_back(now);
        }
        while readings.get(1).is_some_and(|&(second, _)| now.0 - second >= DAY) {
            readings.pop_front();
        }
        let (since, before) = readings[0];
        (now.1 - before).times(MONTH.div_duration_f64((now.0 - since).max(SHORTEST_WINDOW)))
    }

    /// The size of the bucket, as last measured. That takes a listing of all of it.
    pub(crate) async fn stored_bytes(&self) -> Option<u64> {
        let (env, asked_at) = (self.bucket.env(), self.bucket.env().now());
        let current = |size: &Option<(u64, Moment)>| size.filter(|&(_, until)| until > asked_at);
        if self.size.read(current).is_none() {
            let mut measuring = self.measuring.lock();
            measuring.take_if(|task| task.is_finished());
            let start = || self.bucket.spawn(measure(self.bucket.clone(), self.size.clone()));
            measuring.get_or_insert_with(start);
        }
        env.timeout(SIZE_AWAITED_FOR, self.size.until(current)).await;
        self.size.read(|size| size.map(|(bytes, _)| bytes))
    }
}

async fn measure(bucket: Bucket, size: Arc<Watched<Option<(u64, Moment)>>>) {
    let (mut bytes, mut objects) = (0, 0);
    let listed = bucket.list_pages("", None, None, |page| {
        bytes += page.iter().map(|line| line.size_bytes).sum::<u64>();
        objects += page.len();
    });
    match listed.await {
        Ok(()) => {
            let until = bucket.env().now() + SIZE_KEPT_PER_THOUSAND * (objects / 1_000 + 1) as u32;
            size.change(|size| *size = Some((bytes, until)));
        }
        Err(error) => tracing::warn!(%error, "cannot measure the bucket"),
    }
}
