//! Where a statement's time went on one node, for whoever asks why it was slow.

use std::fmt;
use std::time::Duration;

use serde::{Deserialize, Serialize};

/// Where a statement's time went on this node.
///
/// The first four follow one another, and what is left of the wait was spent running here. The next five cut
/// the same time another way, by [`Activity`].
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Profile {
    /// Waiting to be admitted.
    pub queue: Duration,
    /// Reading the ledgers of its tables, and the indexes of their packs.
    pub ledger: Duration,
    /// Planning, which includes running small parts of the query.
    pub plan: Duration,
    /// Waiting for the swarm.
    pub swarm: Duration,
    /// The time in which it had at least one thread.
    pub running: Duration,
    /// The time in which it was ready, and other queries had every thread.
    pub preempted: Duration,
    /// The time in which it could only wait for the disk.
    pub disk: Duration,
    /// The same for rows from the store.
    pub fetch: Duration,
    /// The same for rows on their way to the store.
    pub send: Duration,
    /// The processor time of its threads, added up.
    pub cpu: Duration,
    /// The time for which those threads were without a core, added up.
    pub core: Duration,
    /// The bytes of data files that it has read, from the caches or the store.
    pub read_bytes: u64,
    /// Those that came from the store.
    pub fetched_bytes: u64,
    /// The most memory that it declared.
    pub peak_bytes: usize,
    /// How often it was started again for want of memory.
    pub restarts: u32,
}

/// What a statement can be busy with. A moment at which it has several counts for the first of them alone, so the
/// parts add up, and a read that is hidden behind computing costs nothing.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Activity {
    /// A task has a thread.
    Running,
    /// A task waits for one.
    Ready,
    /// A read of the disk is under way, or waits for its turn.
    Disk,
    /// So is a read of the store.
    Fetch,
    /// So is a write to it.
    Send,
}

impl Activity {
    pub(super) const ALL: [Activity; 5] =
        [Activity::Running, Activity::Ready, Activity::Disk, Activity::Fetch, Activity::Send];
}

impl Profile {
    pub(super) fn time_of(&mut self, activity: Activity) -> &mut Duration {
        match activity {
            Activity::Running => &mut self.running,
            Activity::Ready => &mut self.preempted,
            Activity::Disk => &mut self.disk,
            Activity::Fetch => &mut self.fetch,
            Activity::Send => &mut self.send,
        }
    }

    /// The part of [`Profile::running`] in which its threads had a core.
    pub fn computing(&self) -> Duration {
        let on_threads = (self.cpu + self.core).max(Duration::from_nanos(1));
        self.running.mul_f64(self.cpu.div_duration_f64(on_threads))
    }

    /// Adds what another process's profile has gained since it showed `counted`, which is brought up to date.
    pub(super) fn add_growth(&mut self, counted: &mut Profile, mut shown: Profile) {
        let times = self.times().into_iter().zip(counted.times()).zip(shown.times());
        for ((own, counted), shown) in times {
            *own += shown.saturating_sub(*counted);
            *counted = (*counted).max(*shown);
        }
        let bytes = self.bytes().into_iter().zip(counted.bytes()).zip(shown.bytes());
        for ((own, counted), shown) in bytes {
            *own += shown.saturating_sub(*counted);
            *counted = (*counted).max(*shown);
        }
        self.peak_bytes = self.peak_bytes.max(shown.peak_bytes);
        self.restarts += shown.restarts.saturating_sub(counted.restarts);
        counted.restarts = counted.restarts.max(shown.restarts);
    }

    /// Those that a worker can add to.
    fn times(&mut self) -> [&mut Duration; 10] {
        let Profile {
            queue, ledger, plan, running, preempted, disk, fetch, send, cpu, core, ..
        } = self;
        [queue, ledger, plan, running, preempted, disk, fetch, send, cpu, core]
    }

    fn bytes(&mut self) -> [&mut u64; 2] {
        [&mut self.read_bytes, &mut self.fetched_bytes]
    }
}

/// As the value of a `Server-Timing` header, which has times in milliseconds.
impl fmt::Display for Profile {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        for (name, time) in [
            ("queue", self.queue),
            ("ledger", self.ledger),
            ("plan", self.plan),
            ("swarm", self.swarm),
            ("preempted", self.preempted),
            ("disk", self.disk),
            ("fetch", self.fetch),
            ("core", self.core),
        ] {
            write!(f, "{name};dur={}, ", time.as_millis())?;
        }
        // A question that is answered from memory can take less than a millisecond.
        write!(f, "cpu;dur={}, ", self.cpu.as_micros().div_ceil(1000))?;
        write!(f, "memory;desc={}MiB, restarts;desc={}", self.peak_bytes >> 20, self.restarts)
    }
}
