//! When the next versions can be read, as a writer among many guesses it.
//!
//! The committer of such a table keeps an even pace, and stamps each version as it begins it. So a writer can ask for all
//! the versions that it has missed in one round, and then for each new one about once. The guess decides only when
//! versions are asked for, and how many at a time. Each is still read, in order.
//!
//! Stamps are by the committer's clock, and the other times here by the writer's. The `lag` takes up the difference.

use std::time::Duration;

use crate::Version;
use crate::ledger::{Position, Stamp};

/// The pace is measured over at least this many versions.
const LEAST_VERSIONS: u64 = 4;
/// A slower ledger keeps no pace.
const LONGEST_GAP_MS: i64 = 1_200;
const MOST_AT_ONCE: i64 = 8;
/// A version that is there at the first try may have been there for long, so the next is tried this much sooner.
const SOONER_MS: i64 = 15;

#[derive(Debug, Default)]
pub(super) struct Forecast {
    /// The position from which the pace is being measured.
    measured_from: Option<(Version, Stamp)>,
    gap_ms: Option<i64>,
    /// The stamp of the last version that kept the pace. A rewrite takes an extra one in between.
    paced_ms: i64,
    /// From a version's stamp until it is worth asking for.
    lag_ms: Option<i64>,
    /// The version that was last found missing, and when it was asked for.
    missed: Option<(Version, i64)>,
}

impl Forecast {
    /// The writer has read or skipped the versions before `position`.
    pub(super) fn reach(&mut self, Position { next, stamp }: Position) {
        let Some(stamp) = stamp else { return *self = Forecast::default() };
        let (from, earlier) = *self.measured_from.get_or_insert((next, stamp));
        if earlier.committer != stamp.committer {
            *self = Forecast { measured_from: Some((next, stamp)), ..Forecast::default() };
        } else if next.0 >= from.0 + LEAST_VERSIONS {
            let gap_ms = stamp.at_ms.saturating_sub(earlier.at_ms) / (next.0 - from.0) as i64;
            let mean_ms = (self.gap_ms.unwrap_or(gap_ms) / 2).saturating_add(gap_ms / 2);
            self.gap_ms = Some(mean_ms).filter(|it| (1..=LONGEST_GAP_MS).contains(it));
            self.measured_from = Some((next, stamp));
        }
        if stamp.at_ms.abs_diff(self.paced_ms) as i64 >= self.gap_ms.unwrap_or(0) * 3 / 4 {
            self.paced_ms = stamp.at_ms;
        }
    }

    pub(super) fn note_missing(&mut self, version: Version, asked_ms: i64) {
        self.missed = Some((version, asked_ms));
    }

    pub(super) fn note_found(&mut self, version: Version, stamp: Stamp, asked_ms: i64) {
        let since_stamp = |ms: i64| ms.saturating_sub(stamp.at_ms);
        let missed = self.missed.take_if(|(missing, _)| *missing == version);
        self.lag_ms = match (missed, self.lag_ms) {
            (Some((_, missed_ms)), lag_ms) if asked_ms - missed_ms < LONGEST_GAP_MS => {
                let between_ms = since_stamp(missed_ms.midpoint(asked_ms));
                Some(lag_ms.map_or(between_ms, |it| it / 4 * 3 + between_ms / 4))
            }
            (_, Some(lag_ms)) if since_stamp(asked_ms) < lag_ms + 4 * SOONER_MS => {
                Some(lag_ms - SOONER_MS)
            }
            (_, lag_ms) => lag_ms,
        };
    }

    /// The usual time between versions, once it has seen enough.
    pub(super) fn gap(&self) -> Option<Duration> {
        self.gap_ms.map(|it| Duration::from_millis(it as u64))
    }

    /// How long to wait before asking, and for how many versions. `None` until it has seen enough.
    pub(super) fn next_read(&self, now_ms: i64) -> Option<(Duration, u64)> {
        let (gap_ms, lag_ms) = self.gap_ms.zip(self.lag_ms)?;
        let since_ms = now_ms.saturating_sub(self.paced_ms).saturating_sub(lag_ms);
        let wait = Duration::from_millis(gap_ms.saturating_sub(since_ms).clamp(0, gap_ms) as u64);
        Some((wait, (since_ms / gap_ms).clamp(1, MOST_AT_ONCE) as u64))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn stamp(committer: u64, at_ms: i64) -> Stamp {
        Stamp { committer: format!("{committer:016x}").parse().unwrap(), at_ms }
    }

    #[test]
    fn missed_versions_are_read_at_once_and_a_new_one_when_it_is_due_whatever_the_clocks_differ_by()
    {
        let (mut forecast, ahead_ms) = (Forecast::default(), 1_700);
        let reach = |forecast: &mut Forecast, next, stamp| {
            forecast.reach(Position { next: Version(next), stamp: Some(stamp) })
        };
        reach(&mut forecast, 1, stamp(1, 0));
        reach(&mut forecast, 11, stamp(1, 4_000));
        assert_eq!(forecast.next_read(0), None);
        forecast.note_missing(Version(11), ahead_ms + 4_500);
        forecast.note_found(Version(11), stamp(1, 4_400), ahead_ms + 4_700);
        reach(&mut forecast, 12, stamp(1, 4_400));
        assert_eq!(forecast.next_read(ahead_ms + 4_800), Some((Duration::from_millis(200), 1)));
        assert_eq!(forecast.next_read(ahead_ms + 5_900), Some((Duration::ZERO, 3)));
        reach(&mut forecast, 13, stamp(2, 4_800));
        assert_eq!(forecast.next_read(ahead_ms + 5_000), None);
    }
}
