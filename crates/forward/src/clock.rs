//! When a batch arrived, on a board that may have booted in 1970.
//!
//! Within one boot the board can measure intervals. So once a node has told it the store's time, it knows the time
//! of all that has arrived, or will arrive, in that boot. Of a boot in which no node ever answered it knows nothing.

use serde::{Deserialize, Serialize};

pub(crate) const SECOND_NANOS: i64 = 1_000_000_000;
/// A node knows the store's time no better than this, and following it more closely would only shuffle the lines.
const TOLERANCE_NANOS: i64 = 2 * SECOND_NANOS;
/// The start of 2025. A calendar that shows less has never been set.
const EARLIEST_NANOS: i64 = 1_735_689_600 * SECOND_NANOS;
/// A calendar is wrong if it is off by more.
const MOST_ERROR_NANOS: i64 = 120 * SECOND_NANOS;
const DAY_NANOS: i64 = 86_400 * SECOND_NANOS;
/// For so long after the calendar has been put right, a sender may still bring lines that it dated before.
const AFTERMATH_NANOS: i64 = 900 * SECOND_NANOS;
const MOST_BOOTS: usize = 256;

/// The board's clocks.
pub trait Clock: Send + Sync {
    /// What they show now.
    fn read(&self) -> Reading;
}

/// What the board's clocks show.
#[derive(Debug, Clone, Copy, Serialize, Deserialize)]
pub struct Reading {
    /// It differs after every start of the board.
    pub boot: u64,
    /// The time since then, which never jumps.
    pub uptime_nanos: i64,
    /// Since 1970, as the board believes.
    pub calendar_nanos: i64,
}

#[derive(Debug, Clone, Copy, Serialize, Deserialize)]
pub(crate) struct Arrival {
    pub(crate) reading: Reading,
    /// The true time, if it was known then.
    pub(crate) nanos: Option<i64>,
    pub(crate) leap: Option<Leap>,
}

/// The calendar has just been set, as it is when a board reaches a time server.
#[derive(Debug, Clone, Copy, Serialize, Deserialize)]
pub(crate) struct Leap {
    from_nanos: i64,
    to_nanos: i64,
}

impl Leap {
    /// The one between two readings of a boot, or else the `last` if that is recent.
    pub(crate) fn latest(last: Option<Leap>, earlier: Reading, now: Reading) -> Option<Leap> {
        let from_nanos = earlier.calendar_nanos + (now.uptime_nanos - earlier.uptime_nanos);
        match now.calendar_nanos.abs_diff(from_nanos) > MOST_ERROR_NANOS as u64 {
            true => Some(Leap { from_nanos, to_nanos: now.calendar_nanos }),
            false => last.filter(|it| now.calendar_nanos - it.to_nanos < AFTERMATH_NANOS),
        }
    }
}

impl Arrival {
    /// The true time, given that of the boot.
    pub(crate) fn time(&self, booted_nanos: Option<i64>) -> Option<i64> {
        self.nanos.or(booted_nanos.map(|it| it.saturating_add(self.reading.uptime_nanos)))
    }

    /// Says if a timestamp seems to have been read from the board's calendar while that was wrong,
    /// and then what it should have been, if that is known.
    pub(crate) fn doubt(&self, nanos: i64, booted_nanos: Option<i64>) -> Option<Option<i64>> {
        let (calendar, time) = (self.reading.calendar_nanos, self.time(booted_nanos));
        let error = match time {
            Some(time) => time.abs_diff(calendar),
            None if calendar < EARLIEST_NANOS => u64::MAX,
            None => 0,
        };
        let is_near = nanos.abs_diff(calendar) < (error / 2).min(DAY_NANOS as u64);
        if error > MOST_ERROR_NANOS as u64 && is_near {
            return Some(time.map(|it| it + (nanos - calendar)));
        }
        let Leap { from_nanos, to_nanos } = self.leap?;
        let is_from_before = (from_nanos - AFTERMATH_NANOS..=from_nanos).contains(&nanos)
            && (from_nanos < to_nanos || nanos > calendar + TOLERANCE_NANOS);
        // The leap may be what made the calendar wrong.
        let error_now = time.map(|it| it - calendar).filter(|it| it.abs() > MOST_ERROR_NANOS);
        let error_before = to_nanos - from_nanos + error_now.unwrap_or(0);
        let was_wrong = match time {
            Some(_) => error_before.abs() > MOST_ERROR_NANOS,
            None => from_nanos < to_nanos || calendar >= EARLIEST_NANOS,
        };
        (is_from_before && was_wrong).then(|| Some(nanos + error_before))
    }
}

/// The true times at which the board has booted, the latest last.
#[derive(Debug, Clone, Default, Serialize, Deserialize)]
pub(crate) struct Boots(Vec<(u64, i64)>);

impl Boots {
    pub(crate) fn nanos_of(&self, boot: u64) -> Option<i64> {
        self.0.iter().find(|it| it.0 == boot).map(|it| it.1)
    }

    /// Notes that it was `nanos` at `reading`, and returns whether that was news.
    pub(crate) fn learn(&mut self, reading: Reading, nanos: i64) -> bool {
        let booted = nanos.saturating_sub(reading.uptime_nanos);
        let known = self.nanos_of(reading.boot);
        if known.is_some_and(|it| it.abs_diff(booted) <= TOLERANCE_NANOS as u64) {
            return false;
        }
        self.0.retain(|it| it.0 != reading.boot);
        self.0.drain(..self.0.len().saturating_sub(MOST_BOOTS - 1));
        self.0.push((reading.boot, booted));
        true
    }

    pub(crate) fn arrival(&self, reading: Reading, trusts_calendar: bool) -> Arrival {
        let learnt = self.nanos_of(reading.boot).map(|it| it.saturating_add(reading.uptime_nanos));
        let own =
            Some(reading.calendar_nanos).filter(|&it| trusts_calendar && it >= EARLIEST_NANOS);
        Arrival { reading, nanos: learnt.or(own), leap: None }
    }
}
