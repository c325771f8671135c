//! How often a write queue is being written. Its writer and the committer each judge this for
//! themselves, by the same measures, and poll the store accordingly.

use std::time::Duration;

use apiary_bucket::Bucket;

/// A write queue that has been empty for this long is left alone until its wake-up hint rings.
pub(crate) const REST_AFTER: Duration = Duration::from_secs(60);
/// A write queue whose commit requests come closer together than this may have several waiting.
pub(crate) const BUSY_GAP: Duration = Duration::from_secs(1);
/// More write queues than this are listed, since a LIST costs as much as twelve GETs.
pub(crate) const FEW_WRITE_QUEUES: usize = 12;
/// With the version that follows, each listing is three PUTs' worth: $97 a month at the slower rate.
const SLOWEST_LISTING: Duration = Duration::from_millis(400);
const FASTEST_LISTING: Duration = Duration::from_millis(300);
/// What a write should take at most, if that can be had by listing more often.
const LONGEST_WRITE: Duration = Duration::from_millis(650);

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(crate) enum PollingRate {
    /// New, or unused for so long that the committer may not be watching it.
    Rested,
    /// A board that flushes on a timer. Its next write does not wait for this one.
    Steady,
    /// Clients that write as fast as they are answered.
    Busy,
}

impl PollingRate {
    /// The polling rate for a commit request that follows the one before it by `gap`.
    pub(crate) fn after(gap: Option<Duration>) -> PollingRate {
        match gap {
            Some(gap) if gap < BUSY_GAP => PollingRate::Busy,
            Some(gap) if gap < REST_AFTER * 3 / 4 => PollingRate::Steady,
            _ => PollingRate::Rested,
        }
    }
}

/// Whether a write's round trips leave most of a second to spare.
pub(crate) fn is_near(bucket: &Bucket) -> bool {
    bucket.round_trip() <= Duration::from_millis(50)
}

/// The time between listings of the write queues: what a write has left after its own round trips.
pub(crate) fn list_every(bucket: &Bucket) -> Duration {
    LONGEST_WRITE.saturating_sub(bucket.round_trip() * 8).clamp(FASTEST_LISTING, SLOWEST_LISTING)
}
