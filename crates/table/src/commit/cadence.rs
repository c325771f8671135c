//! When a writer will send its next commit request. Boards flush on a timer, so each request says when the next is due,
//! and the committer looks for it once, at that time. This is only a hint: a request that comes at another time is
//! found by a listing or a routine probe.

use std::collections::VecDeque;
use std::time::Duration;

use apiary_bucket::Moment;

use super::polling_rate::{BUSY_GAP, REST_AFTER};

const REMEMBERED: usize = 6;
/// A client with a timer is no later than this.
pub(super) const LATEST: Duration = Duration::from_millis(500);

/// When a write queue's last appends were sent.
#[derive(Debug, Default)]
pub(super) struct Cadence {
    sent: VecDeque<Moment>,
}

impl Cadence {
    pub(super) fn note(&mut self, now: Moment) {
        self.sent.truncate(REMEMBERED - 1);
        self.sent.push_front(now);
    }

    /// When the next is due, if most have been evenly spaced.
    pub(super) fn next_due(&self) -> Option<Moment> {
        let pairs = self.sent.iter().zip(self.sent.iter().skip(1));
        let mut gaps = Vec::from_iter(pairs.map(|(&later, &earlier)| later - earlier));
        gaps.sort();
        let period = *gaps.get(gaps.len() / 2).filter(|it| (BUSY_GAP..REST_AFTER).contains(*it))?;
        let even = gaps.iter().filter(|gap| gap.abs_diff(period) < LATEST.min(period / 8));
        if even.count() * 2 <= gaps.len() {
            return None;
        }
        // A client is often late and never early, so the most punctual of the last three counts.
        let guesses = (1..=3).zip(&self.sent).map(|(periods, &sent)| sent + period * periods);
        guesses.filter(|&guess| guess + LATEST > self.sent[0] + period).min()
    }
}

#[cfg(test)]
mod tests {
    use apiary_bucket::Env;

    use super::*;

    fn due_after(sent_ms: &[u64]) -> Option<u128> {
        let (origin, mut cadence) = (Env::simulated(0).now(), Cadence::default());
        sent_ms.iter().for_each(|&ms| cadence.note(origin + Duration::from_millis(ms)));
        cadence.next_due().map(|due| (due - origin).as_millis())
    }

    #[tokio::test(start_paused = true)]
    async fn a_timer_is_followed_through_a_late_or_a_missed_flush_and_chance_is_not() {
        assert_eq!(due_after(&[0]), None);
        assert_eq!(due_after(&[0, 5_000]), Some(10_000));
        assert_eq!(due_after(&[0, 5_000, 10_000, 15_300]), Some(20_000));
        assert_eq!(due_after(&[0, 5_000, 10_000, 20_000]), Some(25_000));
        assert_eq!(due_after(&[0, 2_000, 9_000, 13_000, 23_000]), None);
        assert_eq!(due_after(&[0, 300, 600, 900]), None);
    }
}
