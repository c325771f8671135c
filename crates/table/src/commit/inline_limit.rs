//! How many bytes of rows may travel in a commit request.
//!
//! Larger batches are files, so that each writer's uplink does the work and not the committer's. But a file costs a PUT
//! and a merge, and hundreds of writers make files faster than they are merged. So a writer among many takes an equal
//! share of what a committer can carry, by the rate of commit requests that it sees in the ledger. It gives that up while
//! its answers are slow.

use std::time::Duration;

use crate::append::MOST_INLINE_BYTES;

/// As Arrow. A committer on a shed's link has carried half as much again.
const CARRIED_BYTES_PER_SECOND: f64 = 7e6;
const MOST_BYTES: usize = 4 * MOST_INLINE_BYTES;
const SLOW_ANSWER: Duration = Duration::from_secs(2);
/// The mean is mostly of so many versions.
const VERSIONS_REMEMBERED: f64 = 8.0;

#[derive(Debug, Default)]
pub(super) struct InlineLimit {
    results_per_version: Option<f64>,
    share_bytes: usize,
}

impl InlineLimit {
    /// A version of a table with many writers had so many commit `results`.
    pub(super) fn note_version(&mut self, results: usize) {
        let mean = self.results_per_version.get_or_insert(results as f64);
        *mean += (results as f64 - *mean) / VERSIONS_REMEMBERED;
    }

    /// A commit request is answered after this `wait`, by a ledger whose versions are a `gap` apart if it keeps a pace.
    pub(super) fn note_answer(&mut self, wait: Duration, gap: Option<Duration>) {
        let seen = self.results_per_version.zip(gap).filter(|_| wait < SLOW_ANSWER);
        self.share_bytes = seen.map_or(0, |(results, gap)| {
            (CARRIED_BYTES_PER_SECOND * gap.as_secs_f64() / results.max(1.0)) as usize
        });
    }

    pub(super) fn bytes(&self) -> usize {
        self.share_bytes.clamp(MOST_INLINE_BYTES, MOST_BYTES)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_share_falls_with_the_traffic_and_is_given_up_after_a_slow_answer() {
        let bytes = |results, wait_ms| {
            let mut limit = InlineLimit::default();
            limit.note_version(results);
            limit.note_answer(Duration::from_millis(wait_ms), Some(Duration::from_millis(500)));
            limit.bytes()
        };
        assert_eq!([bytes(2, 900), bytes(35, 900)], [MOST_BYTES, 100_000]);
        assert_eq!([bytes(100, 900), bytes(2, 2_500)], [MOST_INLINE_BYTES; 2]);
    }
}
