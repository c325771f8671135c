//! How many bytes of bulk transfers may be on their way, going by how long requests take.
//!
//! This is LEDBAT's rule (RFC 6817): the window grows while requests are quicker than a target, and
//! shrinks while they are slower. Three things differ, because a request's time also has the store's
//! own share in it, which varies by more than the delay that is to be measured.
//!
//! - The [base delay](super::base_delay) is the lowest *median* of late. The quickest request says little of the others.
//! - A quick answer proves that the queue is short, but a slow one may be bad luck. So a slow one counts
//!   for little, however slow it is, and only a run of them halves the window.
//! - The target is higher the smaller the window, as in Swift. Boards disagree on the base delay, and the
//!   one that puts it lowest would otherwise get nothing.

use std::time::Duration;

use crate::Moment;

/// The delay that a large window may cause, and what one of the first size may add to that.
const TARGET_DELAY: Duration = Duration::from_millis(20);
const FURTHER_DELAY_AT_FIRST_SIZE: Duration = Duration::from_millis(20);
/// A request that takes no longer than this holds nobody up, however near the store is.
const LOWEST_TARGET: Duration = Duration::from_millis(100);
/// The window doubles in each round trip if answers come this long before the target.
const FULL_GROWTH_AT: Duration = Duration::from_millis(60);
/// The part of the window that is lost in a round trip of slow answers.
const MOST_SHRINKING: f64 = 0.25;
/// One answer speaks for at most this part of a round trip.
const MOST_WEIGHT: f64 = 0.18;
/// So many answers in a row that are this much over the target show a full queue.
const JAM_ANSWERS: u32 = 6;
const JAM_DELAY: Duration = Duration::from_millis(60);
/// The window is then halved, and is at most so many times its first size.
const MOST_SHARES_AFTER_JAM: f64 = 20.0;
/// More than a node ever asks for at once.
const MOST_BYTES: f64 = (256 << 20) as f64;
/// A window that has not been used for this long says nothing of the link any more.
const FORGOTTEN_AFTER: Duration = Duration::from_secs(3);
const FORGOTTEN_IF_NEAR_AFTER: Duration = Duration::from_secs(600);

/// The time of one request.
pub(super) struct Answer {
    /// How much of the window it stands for.
    pub(super) bytes: u64,
    pub(super) took: Duration,
    /// A window that is not used has not been tested, and must not grow.
    pub(super) is_window_full: bool,
}

/// The window for one direction of the link.
#[derive(Debug)]
pub(super) struct Window {
    first_bytes: f64,
    least_bytes: f64,
    bytes: f64,
    /// The mean time of the latest requests.
    round_trip: Duration,
    last_used: Option<Moment>,
    very_slow_in_a_row: u32,
    slow_since: Option<Moment>,
}

impl Window {
    pub(super) fn new(first_bytes: u64, least_bytes: u64) -> Window {
        let (first_bytes, least_bytes) = (first_bytes as f64, least_bytes as f64);
        let (round_trip, last_used, very_slow_in_a_row, slow_since) = Default::default();
        let bytes = first_bytes;
        Window {
            first_bytes,
            least_bytes,
            bytes,
            round_trip,
            last_used,
            very_slow_in_a_row,
            slow_since,
        }
    }

    pub(super) fn bytes(&self) -> u64 {
        self.bytes as u64
    }

    pub(super) fn round_trip(&self) -> Duration {
        self.round_trip
    }

    /// How long `bytes` take at one window for each round trip.
    pub(super) fn time_for(&self, bytes: u64) -> Duration {
        // Answers that waited out a pause or an outage must not put the next transfer off for as long again.
        const LONGEST_ROUND_TRIP: Duration = Duration::from_millis(400);
        self.round_trip.min(LONGEST_ROUND_TRIP).mul_f64(bytes as f64 / self.bytes)
    }

    /// Notes that a transfer is under way. After a pause the window begins anew, since the
    /// other boards of the shed are likely to be starting on the same job.
    pub(super) fn note_use(&mut self, round_trip: Duration, is_near: bool, now: Moment) {
        let (limit, bytes) = match is_near {
            true => (FORGOTTEN_IF_NEAR_AFTER, MOST_BYTES),
            false => (FORGOTTEN_AFTER, self.first_bytes),
        };
        let limit = limit + self.time_for(self.first_bytes as u64);
        if self.last_used.replace(now).is_none_or(|used| now - used > limit) {
            *self = Window { bytes, round_trip, very_slow_in_a_row: 0, slow_since: None, ..*self };
        }
    }

    pub(super) fn note_answer(&mut self, answer: Answer, base: Duration, now: Moment) {
        let Answer { bytes, took, is_window_full } = answer;
        let further = FURTHER_DELAY_AT_FIRST_SIZE.mul_f64((self.first_bytes / self.bytes).sqrt());
        let target = LOWEST_TARGET.max(base + TARGET_DELAY + further);
        let growth = (target.as_secs_f64() - took.as_secs_f64()) / FULL_GROWTH_AT.as_secs_f64();
        let weight = (bytes as f64).min(self.bytes * MOST_WEIGHT);
        self.bytes += growth.clamp(-MOST_SHRINKING, f64::from(is_window_full)) * weight;

        self.very_slow_in_a_row =
            if took > target + JAM_DELAY { self.very_slow_in_a_row + 1 } else { 0 };
        if self.very_slow_in_a_row == JAM_ANSWERS {
            (self.bytes, self.very_slow_in_a_row) =
                ((self.bytes / 2.0).min(self.first_bytes * MOST_SHARES_AFTER_JAM), 0);
        }
        self.bytes = self.bytes.clamp(self.least_bytes, MOST_BYTES);
        self.round_trip = (self.round_trip * 7 + took) / 8;
        self.last_used = Some(now);
        self.slow_since = (took > target).then(|| self.slow_since.unwrap_or(now));
    }

    /// For how long every answer has been slow.
    pub(super) fn slow_for(&self, now: Moment) -> Duration {
        self.slow_since.map_or(Duration::ZERO, |since| now - since)
    }
}
