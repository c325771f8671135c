//! For how long a process has had some bulk transfer under way.

use std::time::Duration;

use parking_lot::Mutex;

use crate::{Env, Moment};

#[derive(Debug, Default)]
pub(super) struct Meter(Mutex<Counts>);

#[derive(Debug, Default)]
struct Counts {
    under_way: usize,
    busy_since: Option<Moment>,
    busy: Duration,
}

/// A transfer that is under way or waits for its turn, until this is dropped.
pub(crate) struct Metered<'a>(&'a Meter, &'a Env);

impl Meter {
    pub(super) fn begin<'a>(&'a self, env: &'a Env) -> Metered<'a> {
        let mut counts = self.0.lock();
        counts.under_way += 1;
        counts.busy_since.get_or_insert(env.now());
        Metered(self, env)
    }

    pub(super) fn busy(&self, env: &Env) -> Duration {
        let Counts { busy, busy_since, .. } = *self.0.lock();
        busy + busy_since.map_or(Duration::ZERO, |since| env.since(since))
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
