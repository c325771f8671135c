//! How often the watch on [memory](super::memory) and [threads](super::threads) looks.
//!
//! A process grows only as it computes, so the watch goes by processor time. By the clock it would wake 200 times a second
//! while a question waits for the store, which took a tenth of a board's time.

use std::time::Duration;

use apiary_bucket::Moment;
use rustix::time::{ClockId, clock_gettime};

/// The time between two looks at a process that keeps a core busy, and at one that only waits.
pub(super) const QUICKEST: Duration = Duration::from_millis(5);
const SLOWEST: Duration = Duration::from_millis(50);

/// The time of the last look, and what the process had computed by then.
#[derive(Debug, Default)]
pub(super) struct Pace(Option<(Moment, Duration)>);

pub(super) fn process_cpu() -> Duration {
    clock_gettime(ClockId::ProcessCPUTime).try_into().unwrap_or_default()
}

impl Pace {
    /// How long to wait for the next look, if the process has computed for `cpu` by `now`.
    pub(super) fn pause(&mut self, now: Moment, cpu: Duration) -> Duration {
        let Some((then, cpu_then)) = self.0.replace((now, cpu)) else { return QUICKEST };
        let computed = cpu.saturating_sub(cpu_then).max(Duration::from_micros(1));
        QUICKEST.mul_f64((now - then).div_duration_f64(computed)).clamp(QUICKEST, SLOWEST)
    }
}

#[cfg(test)]
mod tests {
    use apiary_bucket::Env;

    use super::*;

    #[test]
    fn looks_are_as_far_apart_in_processor_time_on_a_slow_board_and_few_while_nothing_computes() {
        let looks_in_a_second = |cores: f64| {
            let (mut pace, start) = (Pace::default(), Env::system().now());
            let next = |at: &Duration| Some(*at + pace.pause(start + *at, at.mul_f64(cores)));
            let looks = std::iter::successors(Some(Duration::ZERO), next);
            looks.take_while(|at| at.as_millis() < 998).count()
        };
        assert_eq!([4.0, 1.0, 0.25, 0.0].map(looks_in_a_second), [200, 200, 51, 21]);
    }
}
