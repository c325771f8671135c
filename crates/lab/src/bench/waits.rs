//! Percentiles of waits, in which a failure is a wait that never ended.

use std::collections::BTreeMap;
use std::fmt;
use std::time::Duration;

use serde::Serialize;

/// With fewer samples a 99th percentile is little more than the maximum under a better name.
const SAMPLES_FOR_P99: usize = 1_000;

/// In seconds. An endless wait is infinity, which JSON spells `null`.
#[derive(Clone, Debug, PartialEq, Serialize)]
pub(super) struct Waits {
    count: usize,
    failed: usize,
    pub(super) p50_s: f64,
    p95_s: f64,
    #[serde(skip_serializing_if = "Option::is_none")]
    p99_s: Option<f64>,
    pub(super) max_s: f64,
}

impl Waits {
    /// Sums up each group. `None` is a failure.
    pub(super) fn by_group<Group: Ord>(
        waits: impl IntoIterator<Item = (Group, Option<Duration>)>,
    ) -> BTreeMap<Group, Waits> {
        let mut groups = BTreeMap::<Group, Vec<f64>>::new();
        for (group, wait) in waits {
            groups
                .entry(group)
                .or_default()
                .push(wait.map_or(f64::INFINITY, |wait| wait.as_secs_f64()));
        }
        groups.into_iter().map(|(group, seconds)| (group, Self::of(seconds))).collect()
    }

    /// The p99, or the maximum if there are too few samples for one.
    pub(super) fn tail_s(&self) -> f64 {
        self.p99_s.unwrap_or(self.max_s)
    }

    /// There must be at least one.
    pub(super) fn of(mut seconds: Vec<f64>) -> Self {
        seconds.sort_by(f64::total_cmp);
        let count = seconds.len();
        let percentile = |percent: usize| seconds[(count * percent).div_ceil(100) - 1];
        Self {
            count,
            failed: seconds.iter().filter(|wait| wait.is_infinite()).count(),
            p50_s: percentile(50),
            p95_s: percentile(95),
            p99_s: (count >= SAMPLES_FOR_P99).then(|| percentile(99)),
            max_s: percentile(100),
        }
    }
}

impl fmt::Display for Waits {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { count, failed, p50_s, p95_s, p99_s, max_s } = self;
        write!(formatter, "n {count:<5} failed {failed:<2} p50 {p50_s:.3} p95 {p95_s:.3} ")?;
        if let Some(p99_s) = p99_s {
            write!(formatter, "p99 {p99_s:.3} ")?;
        }
        write!(formatter, "max {max_s:.3}")
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn summed_up(answered: u64, failed: usize) -> String {
        let answered = (1..=answered).map(|seconds| Some(Duration::from_secs(seconds)));
        let waits = std::iter::repeat_n(None, failed).chain(answered);
        let line = Waits::by_group(waits.map(|wait| ((), wait)))[&()].to_string();
        line.split_whitespace().collect::<Vec<_>>().join(" ")
    }

    #[test]
    fn a_p99_needs_a_thousand_samples() {
        assert_eq!(summed_up(999, 0), "n 999 failed 0 p50 500.000 p95 950.000 max 999.000");
        assert_eq!(
            summed_up(1_000, 0),
            "n 1000 failed 0 p50 500.000 p95 950.000 p99 990.000 max 1000.000"
        );
    }

    #[test]
    fn failures_are_the_longest_waits() {
        assert_eq!(
            summed_up(990, 10),
            "n 1000 failed 10 p50 500.000 p95 950.000 p99 990.000 max inf"
        );
        assert_eq!(summed_up(989, 11), "n 1000 failed 11 p50 500.000 p95 950.000 p99 inf max inf");
    }
}
