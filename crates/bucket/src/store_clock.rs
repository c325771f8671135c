//! An estimate of the store's wall clock, for boards that have none worth trusting.

use std::sync::Arc;
use std::time::Duration;

use chrono::{DateTime, TimeDelta, Utc};
use parking_lot::Mutex;

use crate::measured::Span;
use crate::{Env, Moment};

/// Stores state the time in whole seconds, so a smaller disagreement proves nothing.
const TOLERANCE: TimeDelta = TimeDelta::seconds(2);
const DATES_GRAIN: TimeDelta = TimeDelta::seconds(1);
/// Many servers renew their date only once a second. A step back for such a date would shift a committer's stamps, by which
/// all its writers time their reads.
const STALE_DATE: TimeDelta = TimeDelta::seconds(1);
/// The machines of one store agree on the time to within this. A longer step is a leap.
const MOST_DISORDER: TimeDelta = TimeDelta::seconds(60);
/// A clock that leaps all the time must not fill the memory.
const MOST_SPANS: usize = 256;

/// A wall-clock time pinned to a moment of the monotonic clock. It starts as the machine's own
/// time, which is finer than the store's, and moves only when the store contradicts it.
#[derive(Debug, Clone)]
pub(crate) struct StoreClock {
    env: Env,
    state: Arc<Mutex<State>>,
}

/// The node's own wall clock. It can vouch for the store's time, and never replaces it.
#[derive(Debug)]
pub(crate) enum SecondClock {
    Machine,
    Simulated(StoreClock),
}

#[derive(Debug)]
struct State {
    anchor: (Moment, DateTime<Utc>),
    /// When the time was last moved.
    moved_at: Moment,
    /// The reply that puts the time latest. Dates have whole seconds, so this is the one nearest the truth.
    latest_stated: (Moment, DateTime<Utc>),
    /// Whether that still rests on the machine's own time, since no reply has put it later.
    is_guessed: bool,
    /// Since when the store's clock has kept pace with ours, unless it has yet to be heard.
    in_step_since: Option<(Moment, DateTime<Utc>)>,
    /// The earlier times for which it did, each of which ended in a leap.
    earlier_spans: Vec<Span>,
    /// What a simulation has added to the present span.
    skipped: Duration,
    second_clock: Option<SecondClock>,
}

impl State {
    fn time_at(&self, now: Moment) -> DateTime<Utc> {
        self.anchor.1 + (now - self.anchor.0)
    }

    /// It is as long as the slower of the two clocks says.
    fn span_at(&self, now: Moment) -> Option<Span> {
        let (moment, start) = self.in_step_since?;
        let end = self.time_at(now).min(start + (now - moment) + self.skipped);
        Some((start.timestamp_millis(), end.timestamp_millis()))
    }
}

impl StoreClock {
    pub(crate) fn new(env: Env, first_guess: DateTime<Utc>) -> StoreClock {
        let anchor = (env.now(), first_guess);
        let state = State {
            anchor,
            moved_at: anchor.0,
            latest_stated: anchor,
            is_guessed: true,
            in_step_since: None,
            earlier_spans: Vec::new(),
            skipped: Duration::ZERO,
            second_clock: None,
        };
        StoreClock { state: Arc::new(Mutex::new(state)), env }
    }

    pub(crate) fn env(&self) -> &Env {
        &self.env
    }

    pub(crate) fn now(&self) -> DateTime<Utc> {
        self.state.lock().time_at(self.env.now())
    }

    /// See [`Bucket::age_borne_out`](crate::Bucket::age_borne_out).
    pub(crate) fn age_borne_out(&self, date: DateTime<Utc>) -> Duration {
        let (state, now) = (self.state.lock(), self.env.now());
        let age = (state.time_at(now) - date - TOLERANCE * 2).to_std().unwrap_or_default();
        age.min(now - state.moved_at)
    }

    /// See [`Bucket::agreed_time_ms`](crate::Bucket::agreed_time_ms).
    pub(crate) fn agreed_time_ms(&self, at: Moment) -> i64 {
        let (then, stated) = self.state.lock().latest_stated;
        (stated + (at - then) - (then - at)).timestamp_millis()
    }

    /// See [`Bucket::next_tick`](crate::Bucket::next_tick).
    pub(crate) fn next_tick(&self, period: Duration, after: Moment) -> Moment {
        let (time_ms, period_ms) = (self.agreed_time_ms(after), period.as_millis().max(1) as i64);
        after + Duration::from_millis((period_ms - time_ms.rem_euclid(period_ms)) as u64)
    }

    /// Learns from the store having said `stated` at some point between `sent` and now.
    pub(crate) fn observe(&self, sent: Moment, stated: DateTime<Utc>) {
        let mut state = self.state.lock();
        let now = self.env.now();
        let (latest, span) = (state.time_at(now), state.span_at(now));
        let earliest = latest - (now - sent) - STALE_DATE;
        if stated < earliest - TOLERANCE || stated > latest + TOLERANCE {
            (state.anchor, state.latest_stated) = ((now, stated), (now, stated));
            (state.moved_at, state.is_guessed) = (now, false);
        }
        // Our own clock may be fast by this part.
        const DRIFT: u32 = 10_000;
        let (then, stated_then) = state.latest_stated;
        if stated + (now - then) / DRIFT > stated_then + (now - then) {
            (state.latest_stated, state.is_guessed) = ((now, stated), false);
        } else if state.is_guessed
            && stated_then + (sent - then) - (then - sent) > stated + DATES_GRAIN
        {
            // The machine's own clock is ahead, or this date is stale. So no reply takes back what another has shown.
            state.latest_stated = (sent, stated + DATES_GRAIN);
        }
        let time = state.time_at(now);
        if let Some((moment, start)) = state.in_step_since {
            let expected = start + (now - moment) + state.skipped;
            if (time - expected).abs() <= MOST_DISORDER {
                return;
            }
            tracing::warn!(
                from = %expected,
                to = %time,
                "the store's clock has leapt; that does not count towards retention, history or keys"
            );
        }
        if state.earlier_spans.len() == MOST_SPANS {
            state.earlier_spans.remove(0);
        }
        state.earlier_spans.extend(span);
        (state.in_step_since, state.skipped) = (Some((now, time)), Duration::ZERO);
    }

    /// The spans of the store's time that this node has [measured](crate::measured), oldest first.
    pub(crate) fn spans(&self) -> Vec<Span> {
        let state = self.state.lock();
        state.earlier_spans.iter().copied().chain(state.span_at(self.env.now())).collect()
    }

    pub(crate) fn compare_with(&self, clock: SecondClock) {
        self.state.lock().second_clock = Some(clock);
    }

    /// Whether the store has stated a time with which a [`SecondClock`] agrees.
    pub(crate) fn is_vouched_for(&self) -> bool {
        let state = self.state.lock();
        let second = match state.second_clock.as_ref().filter(|_| state.in_step_since.is_some()) {
            Some(SecondClock::Machine) => machine_time(),
            Some(SecondClock::Simulated(clock)) => clock.now(),
            None => return false,
        };
        (state.time_at(self.env.now()) - second).abs() <= MOST_DISORDER
    }

    /// For a simulation: it is as if `duration` had gone by on both clocks.
    pub(crate) fn skip(&self, duration: Duration) {
        let mut state = self.state.lock();
        state.anchor.1 += duration;
        state.latest_stated.1 += duration;
        state.skipped += duration;
        state.moved_at = self.env.now();
    }
}

/// What this machine believes the time to be.
#[expect(clippy::disallowed_methods, reason = "only ever a first guess")]
pub(crate) fn machine_time() -> DateTime<Utc> {
    Utc::now()
}

#[cfg(test)]
mod tests {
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

    #[tokio::test(start_paused = true)]
    async fn machines_that_are_a_little_ahead_or_behind_come_to_agree() {
        let (env, start) = (Env::simulated(0), DateTime::UNIX_EPOCH + TimeDelta::days(20_000));
        let clock = |ms| StoreClock::new(env.clone(), start + TimeDelta::milliseconds(ms));
        let (clocks, began) = ([-1_900, 0, 900].map(clock), env.now());
        let truth = || start + env.since(began);
        for _ in 0..50 {
            let (sent, stated) = (env.now(), DateTime::from_timestamp(truth().timestamp(), 0));
            env.sleep(Duration::from_millis(70)).await;
            clocks.iter().for_each(|clock| clock.observe(sent, stated.unwrap()));
        }
        let errors_ms = clocks.map(|it| it.agreed_time_ms(env.now()) - truth().timestamp_millis());
        assert!(errors_ms.iter().all(|it| it.abs() < 150), "{errors_ms:?}");
    }

    #[tokio::test(start_paused = true)]
    async fn a_server_with_a_stale_date_does_not_move_the_time() {
        let (env, start) = (Env::simulated(0), DateTime::UNIX_EPOCH + TimeDelta::days(20_000));
        let (clock, began) = (StoreClock::new(env.clone(), start), env.now());
        let truth = || start + env.since(began);
        for reply in 0..200 {
            let dated = truth() - TimeDelta::milliseconds(reply % 2 * 1_100);
            let (sent, stated) = (env.now(), DateTime::from_timestamp(dated.timestamp(), 0));
            env.sleep(Duration::from_millis(70)).await;
            clock.observe(sent, stated.unwrap());
            let error_ms = clock.agreed_time_ms(env.now()) - truth().timestamp_millis();
            assert!(reply < 100 || error_ms.abs() < 150, "{error_ms} ms after reply {reply}");
            assert_eq!(clock.now(), truth());
        }
    }
}
