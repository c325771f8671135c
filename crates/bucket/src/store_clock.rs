//! An estimate of the store's wall clock, for boards that have none worth trusting.

use std::sync::Arc;

use chrono::{DateTime, TimeDelta, Utc};
use parking_lot::Mutex;

use crate::{Env, Moment};

/// Stores state the time in whole seconds, so a smaller disagreement proves nothing.
const TOLERANCE: TimeDelta = TimeDelta::seconds(2);

/// A wall-clock time pinned to a moment of the monotonic clock. It starts as the machine's own
/// time, which is finer than the store's, and moves only when the store contradicts it.
#[derive(Debug, Clone)]
pub(crate) struct StoreClock {
    env: Env,
    anchor: Arc<Mutex<(Moment, DateTime<Utc>)>>,
}

impl StoreClock {
    pub(crate) fn new(env: Env, first_guess: DateTime<Utc>) -> StoreClock {
        StoreClock { anchor: Arc::new(Mutex::new((env.now(), first_guess))), env }
    }

    pub(crate) fn env(&self) -> &Env {
        &self.env
    }

    pub(crate) fn now(&self) -> DateTime<Utc> {
        let (moment, time) = *self.anchor.lock();
        time + self.env.since(moment)
    }

    /// Learns from the store having said `stated` at some point between `sent` and now.
    pub(crate) fn observe(&self, sent: Moment, stated: DateTime<Utc>) {
        let latest = self.now();
        let earliest = latest - self.env.since(sent);
        if stated < earliest - TOLERANCE || stated > latest + TOLERANCE {
            *self.anchor.lock() = (self.env.now(), stated);
        }
    }
}

/// What this machine believes the time to be.
#[expect(clippy::disallowed_methods, reason = "only ever a first guess")]
pub(crate) fn machine_time() -> DateTime<Utc> {
    Utc::now()
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use super::*;

    #[tokio::test(start_paused = true)]
    async fn a_wrong_clock_is_corrected_but_a_reply_read_after_a_pause_does_not_turn_it_back() {
        let env = Env::simulated(0);
        let clock = StoreClock::new(env.clone(), DateTime::UNIX_EPOCH);
        let truth = DateTime::UNIX_EPOCH + TimeDelta::days(20_000);
        clock.observe(env.now(), truth);
        assert_eq!(clock.now(), truth);

        let sent = env.now();
        env.sleep(Duration::from_secs(45)).await;
        clock.observe(sent, truth);
        assert_eq!(clock.now(), truth + TimeDelta::seconds(45));
    }
}
