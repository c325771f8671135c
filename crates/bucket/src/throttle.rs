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
//!
//! A store may also say "slow down" at random. One node of many cannot tell, since its own rate changes nothing. So all
//! nodes lift their limits together, by the store's clock. If no more are then turned away, the limits stay off. If
//! more are, they come back, and the next trial is later.

use std::time::Duration;

use parking_lot::Mutex;

use crate::store_clock::StoreClock;
use crate::{Env, Moment};

/// The share that is turned away is a moving mean of about so many requests.
const SAMPLES: f64 = 32.0;
/// Throttling begins above this share. A healthy store may fail one in twenty.
const BEGINS_AT: f64 = 0.3;
/// It ends once so many in a row have been taken. Fewer will do if the store had been taking next to none, which is an outage.
const ENDS_AFTER: u32 = 300;
const ENDS_AFTER_OUTAGE: u32 = 16;
const OUTAGE_ABOVE: f64 = 0.9;
/// It also ends when none has been turned away for this long.
const FORGOTTEN_AFTER: Duration = Duration::from_secs(3);
/// Early copies would bring it back at once, so there are none for this much longer.
const NO_HASTE_FOR: Duration = Duration::from_secs(10);
/// In requests a second. The rate comes to rest where about one in five is turned away. It falls by more the higher it
/// is, or one node would keep what another has given up.
const RISE: f64 = 1.0;
const FALL: f64 = 4.0;
const LEAST_RATE: f64 = 20.0;
/// The limit is lifted when the store's clock shows a multiple of a period, which grows with each trial that fails.
const FIRST_TRIAL_PERIOD: Duration = Duration::from_secs(2);
const LONGEST_TRIAL_PERIOD: Duration = Duration::from_secs(32);
const TRIAL_PERIOD_GROWS_BY: u32 = 4;
/// What is turned away in a limit's first moments was sent before it.
const SETTLES_IN: Duration = Duration::from_secs(1);
/// A trial compares means of about so many requests, and fails if the share that is turned away rises by this much.
const TRIAL_SAMPLES: f64 = 200.0;
const TRIAL_FAILS_BY: f64 = 0.12;
/// The first of those means counts for so many requests in the second, so that a few refusals do not fail the trial.
const TRIAL_HEAD_START: f64 = 100.0;
/// One that fails later than this had shown what it could, and the store has changed since.
const TRIAL_LASTS: Duration = Duration::from_secs(8);
/// There is no trial while more than this share is turned away.
const MOST_BORNE: f64 = 0.5;
/// What a trial has shown holds for this long.
const BORNE_FOR: Duration = Duration::from_secs(120);
/// After this a request goes all the same, so that an outage is still reported in time.
const LONGEST_WAIT: Duration = Duration::from_secs(5);
/// A timer that was this late is made up for.
const SLACK: Duration = Duration::from_millis(5);

#[derive(Debug)]
pub(crate) struct Throttle {
    env: Env,
    clock: StoreClock,
    state: Mutex<State>,
    /// When the next request may go.
    queue: tokio::sync::Mutex<Moment>,
}

#[derive(Debug)]
struct State {
    refused_share: f64,
    last_refused: Moment,
    /// Whether next to none were being taken then.
    is_outage: bool,
    taken_in_a_row: u32,
    /// How many were taken in about the second up to then.
    taken: (f64, Moment),
    phase: Phase,
    /// When one was last turned away although there was a limit.
    last_throttled: Option<Moment>,
}

#[derive(Debug, Clone, Copy)]
enum Phase {
    Free,
    Limited(Limit),
    Lifted(Trial),
}

#[derive(Debug, Clone, Copy)]
struct Limit {
    since: Moment,
    rate: f64,
    first_rate: f64,
    refused: Share,
    trial_period: Duration,
    next_trial: Moment,
}

#[derive(Debug, Clone, Copy)]
struct Trial {
    since: Moment,
    /// The share that was turned away in spite of the limit.
    borne: f64,
    refused: Share,
    period: Duration,
}

/// A moving mean that is a plain one at first.
#[derive(Debug, Clone, Copy, Default)]
struct Share {
    mean: f64,
    samples: f64,
}

impl Share {
    fn add(&mut self, is_refused: bool) {
        self.samples = TRIAL_SAMPLES.min(self.samples + 1.0);
        self.mean += (f64::from(is_refused) - self.mean) / self.samples;
    }
}

impl Throttle {
    pub(crate) fn new(clock: StoreClock) -> Throttle {
        let (env, now) = (clock.env().clone(), clock.env().now());
        let state = State {
            refused_share: 0.0,
            last_refused: now,
            is_outage: false,
            taken_in_a_row: 0,
            taken: (0.0, now),
            phase: Phase::Free,
            last_throttled: None,
        };
        Throttle { env, clock, state: Mutex::new(state), queue: tokio::sync::Mutex::new(now) }
    }

    /// Notes how the first attempt at a request has ended.
    pub(crate) fn note(&self, is_refused: bool) {
        let (state, now) = (&mut *self.state.lock(), self.env.now());
        let refused = f64::from(is_refused);
        state.refused_share += (refused - state.refused_share) / SAMPLES;
        let taken = state.taken.0 * (-(now - state.taken.1).as_secs_f64()).exp() + 1.0 - refused;
        state.taken = (taken, now);
        state.taken_in_a_row = if is_refused { 0 } else { state.taken_in_a_row.saturating_add(1) };
        if is_refused {
            state.is_outage = state.refused_share > OUTAGE_ABOVE;
        }
        state.phase = match state.phase {
            _ if state.taken_in_a_row
                >= if state.is_outage { ENDS_AFTER_OUTAGE } else { ENDS_AFTER } =>
            {
                state.refused_share = 0.0;
                Phase::Free
            }
            Phase::Free if state.refused_share > BEGINS_AT => self.limit(taken, FIRST_TRIAL_PERIOD),
            Phase::Free => Phase::Free,
            Phase::Limited(_)
                if now - state.last_refused > FORGOTTEN_AFTER
                    && state.refused_share <= BEGINS_AT =>
            {
                Phase::Free
            }
            Phase::Limited(limit) => self.adjust(limit, is_refused),
            Phase::Lifted(trial) => self.judge(trial, is_refused, taken),
        };
        if is_refused {
            state.last_refused = now;
        }
        if is_refused && matches!(state.phase, Phase::Limited(_)) {
            state.last_throttled = Some(now);
        }
    }

    fn limit(&self, rate: f64, trial_period: Duration) -> Phase {
        let (since, rate, refused) = (self.env.now(), rate.max(LEAST_RATE), Share::default());
        let next_trial = self.clock.next_tick(trial_period, since + trial_period / 2);
        Phase::Limited(Limit { since, rate, first_rate: rate, refused, trial_period, next_trial })
    }

    fn adjust(&self, mut limit: Limit, is_refused: bool) -> Phase {
        let (now, Share { mean, samples }) = (self.env.now(), limit.refused);
        if now >= limit.next_trial {
            if samples >= SAMPLES && mean < MOST_BORNE {
                let (refused, period) =
                    (Share { mean, samples: TRIAL_HEAD_START }, limit.trial_period);
                return Phase::Lifted(Trial { since: now, borne: mean, refused, period });
            }
            limit.next_trial = self.clock.next_tick(limit.trial_period, now);
        }
        if now - limit.since > SETTLES_IN {
            limit.refused.add(is_refused);
        }
        let step = if is_refused { -FALL * limit.rate / limit.first_rate } else { RISE };
        Phase::Limited(Limit { rate: LEAST_RATE.max(limit.rate + step), ..limit })
    }

    /// `taken` is the rate for the limit to come back with.
    fn judge(&self, mut trial: Trial, is_refused: bool, taken: f64) -> Phase {
        trial.refused.add(is_refused);
        let (age, has_failed) =
            (self.env.since(trial.since), trial.refused.mean > trial.borne + TRIAL_FAILS_BY);
        match has_failed {
            true if age > TRIAL_LASTS => self.limit(taken, FIRST_TRIAL_PERIOD),
            true => {
                self.limit(taken, LONGEST_TRIAL_PERIOD.min(trial.period * TRIAL_PERIOD_GROWS_BY))
            }
            false if age > BORNE_FOR => Phase::Free,
            false => Phase::Lifted(trial),
        }
    }

    /// Whether the store has room for requests that are sent twice.
    pub(crate) fn allows_haste(&self) -> bool {
        self.state.lock().last_throttled.is_none_or(|at| self.env.since(at) > NO_HASTE_FOR)
    }

    /// The requests that may leave in a second, if there is a limit.
    pub(crate) fn rate(&self) -> Option<f64> {
        let state = self.state.lock();
        let Phase::Limited(limit) = state.phase else { return None };
        (self.env.since(state.last_refused) < FORGOTTEN_AFTER).then_some(limit.rate)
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
