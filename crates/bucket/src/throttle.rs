//! Sending no faster than a store that says "slow down" will take.
//!
//! Such a store turns requests away at random. If each only backed off by itself, the node would go on sending at full
//! rate, and every round of reads would wait seconds for its unluckiest. So once many are turned away, the requests
//! of queries and jobs leave one by one, at a rate that rises with each that is taken and falls with each that is not.
//! Writes and heartbeats do not wait. The store also counts as [slow](crate::backpressure), so polls are fewer and
//! no copies are sent early. `journal/a-store-that-says-slow-down.md` has the figures.
//!
//! Only first attempts count, so a few keys that always fail slow nothing else. Nor does any other failure count:
//! a store that fails at random would do so at any rate, and hold the node at the least.

use std::time::Duration;

use parking_lot::Mutex;

use crate::{Env, Moment};

/// The share that is turned away is a moving mean of about so many requests.
const SAMPLES: f64 = 32.0;
/// Throttling begins above the first share, and ends below the second. A healthy store may fail one in twenty.
const BEGINS_AT: f64 = 0.3;
const ENDS_AT: f64 = 0.03;
/// It also ends when none has been turned away for this long.
const FORGOTTEN_AFTER: Duration = Duration::from_secs(3);
/// Early copies would bring it back at once, so there are none for this much longer.
const NO_HASTE_FOR: Duration = Duration::from_secs(10);
/// In requests a second. The rate comes to rest where one in five is turned away.
const RISE: f64 = 1.0;
const FALL: f64 = 4.0;
const LEAST_RATE: f64 = 20.0;
/// After this a request goes all the same, so that an outage is still reported in time.
const LONGEST_WAIT: Duration = Duration::from_secs(5);
/// A timer that was this late is made up for.
const SLACK: Duration = Duration::from_millis(5);

#[derive(Debug)]
pub(crate) struct Throttle {
    env: Env,
    state: Mutex<State>,
    /// When the next request may go.
    queue: tokio::sync::Mutex<Moment>,
}

#[derive(Debug)]
struct State {
    refused_share: f64,
    last_refused: Moment,
    /// How many were taken in about the second up to then.
    taken: (f64, Moment),
    rate: Option<f64>,
    /// When one was last turned away although there was a limit.
    last_throttled: Option<Moment>,
}

impl Throttle {
    pub(crate) fn new(env: Env) -> Throttle {
        let now = env.now();
        let state = State {
            refused_share: 0.0,
            last_refused: now,
            taken: (0.0, now),
            rate: None,
            last_throttled: None,
        };
        Throttle { env, state: Mutex::new(state), queue: tokio::sync::Mutex::new(now) }
    }

    /// Notes how the first attempt at a request has ended.
    pub(crate) fn note(&self, is_refused: bool) {
        let (state, now) = (&mut *self.state.lock(), self.env.now());
        let refused = f64::from(is_refused);
        state.refused_share += (refused - state.refused_share) / SAMPLES;
        let taken = state.taken.0 * (-(now - state.taken.1).as_secs_f64()).exp() + 1.0 - refused;
        state.taken = (taken, now);
        if is_refused {
            state.last_refused = now;
        }
        let rate = match state.rate {
            None => (state.refused_share > BEGINS_AT).then_some(taken),
            Some(_) if state.refused_share < ENDS_AT => None,
            Some(rate) => Some(if is_refused { rate - FALL } else { rate + RISE }),
        };
        state.rate = rate.map(|rate| rate.max(LEAST_RATE));
        if is_refused && rate.is_some() {
            state.last_throttled = Some(now);
        }
    }

    /// Whether the store has room for requests that are sent twice.
    pub(crate) fn allows_haste(&self) -> bool {
        self.state.lock().last_throttled.is_none_or(|at| self.env.since(at) > NO_HASTE_FOR)
    }

    /// The requests that may leave in a second, if there is a limit.
    pub(crate) fn rate(&self) -> Option<f64> {
        let state = self.state.lock();
        state.rate.filter(|_| self.env.since(state.last_refused) < FORGOTTEN_AFTER)
    }

    /// Waits until a request may leave.
    pub(crate) async fn take_turn(&self) {
        let turn = async {
            let mut due = self.queue.lock().await;
            let Some(rate) = self.rate() else { return };
            if *due > self.env.now() {
                self.env.sleep_until(*due).await;
            }
            *due = self.env.now().earlier_by(SLACK).max(*due) + Duration::from_secs_f64(1.0 / rate);
        };
        if self.rate().is_some() {
            self.env.timeout(LONGEST_WAIT, turn).await;
        }
    }
}
