//! What the store will charge for a month.
//!
//! Each node counts its own requests and bytes, and states a month of them in its heartbeats, so that
//! any node can add them up. Nothing is written for the purpose, and nothing is read until somebody asks.
//!
//! A first load is over in minutes, and is not to be taken for the usual traffic. So a node's month is
//! what it has used so far, once, and its *usual* rate for the rest of the 30 days. That is the median of
//! its days, once it has lived for three. Until then it is the quietest fifth of the last hour.

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::Duration;

use apiary_bucket::{Bucket, Moment, Task, Usage, Watched};
use parking_lot::Mutex;

const HOUR: Duration = Duration::from_secs(60 * 60);
const DAY: Duration = HOUR.saturating_mul(24);
const DAYS_A_MONTH: usize = 30;
const MONTH: Duration = DAY.saturating_mul(DAYS_A_MONTH as u32);
/// The fewest whose median passes over one.
const FEWEST_DAYS: usize = 3;
const PARTS_OF_AN_HOUR: u32 = 5;
const READING_EVERY: Duration = Duration::from_secs(10);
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
    /// Whether the node that made this is too young to tell a load from the usual traffic.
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
    readings: Mutex<Readings>,
    /// The bucket's size, and until when that will do.
    size: Arc<Watched<Option<(u64, Moment)>>>,
    measuring: Mutex<Option<Task<()>>>,
}

/// Each list is oldest first, and never empty.
struct Readings {
    of_last_hour: VecDeque<Reading>,
    daily: VecDeque<Reading>,
}

impl Meter {
    pub(crate) fn new(bucket: Bucket) -> Meter {
        let first = (bucket.env().now(), bucket.usage());
        let readings = Mutex::new(Readings { of_last_hour: [first].into(), daily: [first].into() });
        Meter { bucket, born: first.0, readings, size: Arc::default(), measuring: Mutex::default() }
    }

    pub(crate) fn age(&self) -> Duration {
        self.bucket.env().since(self.born)
    }

    pub(crate) fn is_provisional(&self) -> bool {
        self.age() < HOUR
    }

    /// A month of this node's traffic.
    pub(crate) fn month(&self) -> Usage {
        let now = (self.bucket.env().now(), self.bucket.usage());
        let mut readings = self.readings.lock();
        readings.take(now);
        let mut usual = readings.median_day().unwrap_or_else(|| readings.quietest_part(now));
        // A load may have filled all of so short a life, and it moves a thousand times the usual bytes.
        if self.is_provisional() {
            (usual.bytes_read, usual.bytes_written) = (0, 0);
        }
        let (since, before) = readings.daily[0];
        let still_to_come = MONTH.saturating_sub(now.0 - since);
        (now.1 - before) + usual.times(still_to_come.div_duration_f64(MONTH))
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

impl Readings {
    fn take(&mut self, now: Reading) {
        let is_due = |readings: &VecDeque<Reading>, every| {
            readings.back().is_some_and(|&(last, _)| now.0 - last >= every)
        };
        if is_due(&self.of_last_hour, READING_EVERY) {
            self.of_last_hour.push_back(now);
        }
        while self.of_last_hour.get(1).is_some_and(|&(second, _)| now.0 - second >= HOUR) {
            self.of_last_hour.pop_front();
        }
        if is_due(&self.daily, DAY) {
            self.daily.push_back(now);
        }
        if self.daily.len() > DAYS_A_MONTH {
            self.daily.pop_front();
        }
    }

    /// A month like the median day, if there have been enough.
    fn median_day(&self) -> Option<Usage> {
        let days = self.daily.iter().zip(self.daily.iter().skip(1));
        let mut months: Vec<_> = days.map(|(&from, &to)| month_like(from, to)).collect();
        months.sort_by(|a, b| price(*a).total_cmp(&price(*b)));
        (months.len() >= FEWEST_DAYS).then(|| months[(months.len() - 1) / 2])
    }

    /// A month like the quietest part of the last hour. The parts are counted back from `now`, so that
    /// the end of a load shows as soon as it can.
    fn quietest_part(&self, now: Reading) -> Usage {
        let oldest = self.of_last_hour[0];
        let part = ((now.0 - oldest.0) / PARTS_OF_AN_HOUR).max(SHORTEST_WINDOW);
        let (mut quietest, mut to) = (month_like(oldest, now), now);
        for &from in self.of_last_hour.iter().rev() {
            if to.0 - from.0 >= part {
                let month = month_like(from, std::mem::replace(&mut to, from));
                quietest = if price(month) < price(quietest) { month } else { quietest };
            }
        }
        quietest
    }
}

fn month_like(from: Reading, to: Reading) -> Usage {
    (to.1 - from.1).times(MONTH.div_duration_f64((to.0 - from.0).max(SHORTEST_WINDOW)))
}

fn price(usage: Usage) -> f64 {
    usage.dollars() + usage.transfer_dollars()
}
