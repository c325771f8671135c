//! How much some bulk transfers have moved, and how long that took.

use std::fmt;
use std::time::Duration;

use parking_lot::Mutex;

use crate::{Env, Moment};

#[derive(Debug, Default)]
pub(crate) struct Meter(Mutex<Counts>);

#[derive(Debug, Default)]
struct Counts {
    bytes: u64,
    under_way: usize,
    busy_since: Option<Moment>,
    busy: Duration,
}

/// A transfer that is under way or waits for its turn, until this is dropped.
pub(crate) struct Metered<'a>(&'a Meter, &'a Env);

/// What a [bulk](crate::Bucket::bulk) handle has moved in one direction.
#[derive(Debug, Clone, Copy)]
pub struct Moved {
    /// Unfinished transfers are included.
    pub bytes: u64,
    /// The time in which some transfer was under way, or waited for its turn.
    pub busy: Duration,
}

impl Meter {
    pub(super) fn begin<'a>(&'a self, env: &'a Env) -> Metered<'a> {
        let mut counts = self.0.lock();
        counts.under_way += 1;
        counts.busy_since.get_or_insert(env.now());
        Metered(self, env)
    }

    pub(super) fn add(&self, bytes: usize) {
        self.0.lock().bytes += bytes as u64;
    }

    pub(crate) fn read(&self, env: &Env) -> Moved {
        let Counts { bytes, busy, busy_since, .. } = *self.0.lock();
        Moved { bytes, busy: busy + busy_since.map_or(Duration::ZERO, |since| env.since(since)) }
    }
}

impl Drop for Metered<'_> {
    fn drop(&mut self) {
        let mut counts = self.0.0.lock();
        counts.under_way -= 1;
        if counts.under_way == 0
            && let Some(since) = counts.busy_since.take()
        {
            counts.busy += self.1.since(since);
        }
    }
}

impl fmt::Display for Moved {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "{:.2} MB in {:.1} s", self.bytes as f64 / 1e6, self.busy.as_secs_f64())
    }
}
