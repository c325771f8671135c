//! How long a request takes when the link is free, which is what a [window](super::window) measures the queue against.
//!
//! The base delay is the lowest median of late. If it is remembered too briefly, boards take their own queue for the
//! base, and add another to it. If too long, they take a store that has become slower for a queue, and all but stop
//! on an idle link. A process cannot have caused the delay while it makes no bulk transfer. So the base is remembered
//! for one minute of such time, or for ten of bulk transfers.

use std::collections::VecDeque;
use std::time::Duration;

const PERIOD: Duration = Duration::from_secs(6);
const PERIODS: u32 = 10;
/// A median grows old this many times more slowly during bulk transfers.
const SLOWER_WHILE_BUSY: u32 = 10;

/// How long a process has run, and for how much of that it had a bulk transfer under way.
#[derive(Debug, Clone, Copy)]
pub(super) struct Uptime {
    pub(super) all: Duration,
    pub(super) busy: Duration,
}

#[derive(Debug, Default)]
pub(super) struct BaseDelay {
    own: LowestMedian,
    /// As if this process were always busy, since the one that it is passed on to may be.
    cautious: LowestMedian,
    has_inherited: bool,
}

impl BaseDelay {
    pub(super) fn note_median(&mut self, median: Duration, Uptime { all, busy }: Uptime) {
        self.own.note(median, all.saturating_sub(busy) + busy / SLOWER_WHILE_BUSY);
        self.cautious.note(median, all / SLOWER_WHILE_BUSY);
    }

    /// Begins with what another process of this node has found. One that starts during a scan never sees the link free.
    pub(super) fn inherit(&mut self, delay: Duration, uptime: Uptime) {
        if !std::mem::replace(&mut self.has_inherited, true) {
            self.note_median(delay, uptime);
        }
    }

    pub(super) fn get(&self) -> Option<Duration> {
        self.own.get()
    }

    /// What another process is to [inherit](BaseDelay::inherit).
    pub(super) fn to_pass_on(&self) -> Option<Duration> {
        self.cautious.get()
    }
}

/// When each of the latest periods began, and its lowest median.
#[derive(Debug, Default)]
struct LowestMedian(VecDeque<(Duration, Duration)>);

impl LowestMedian {
    fn note(&mut self, median: Duration, now: Duration) {
        match self.0.back_mut().filter(|(began, _)| now < *began + PERIOD) {
            Some((_, lowest)) => *lowest = median.min(*lowest),
            None => self.0.push_back((now, median)),
        }
        self.0.retain(|&(began, _)| now < began + PERIOD * PERIODS);
    }

    fn get(&self) -> Option<Duration> {
        self.0.iter().map(|&(_, lowest)| lowest).min()
    }
}
