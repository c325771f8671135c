//! When bundles are listed.
//!
//! Each listing is followed by a version of each table, which costs two PUTs. So the more tables the bundles have, the
//! further apart are the listings. Far from the store they keep to the ticks of its clock. All tables then commit
//! together, whichever nodes do that, and a writer knows when to read their ledgers. A wrong guess costs only time.

use std::time::Duration;

use apiary_bucket::{Bucket, Moment};

use crate::commit::polling_rate::{is_near, list_every};

/// Each shorter period divides it, so nodes that count different tables still share some ticks.
pub(crate) const LONGEST_PERIOD: Duration = Duration::from_millis(1_200);
const PER_TABLE_IF_NEAR: Duration = Duration::from_millis(50);
/// Leaves a write under a second.
const LONGEST_IF_NEAR: Duration = Duration::from_millis(550);

/// The listings of bundles that have parts for so many tables.
#[derive(Debug, Clone, Copy)]
pub(crate) struct Timetable {
    pub(crate) tables: usize,
}

impl Timetable {
    pub(crate) fn period(self, bucket: &Bucket) -> Duration {
        let longest = crate::commit::knob_ms("period", LONGEST_PERIOD.as_millis() as f64);
        match self.tables {
            tables if is_near(bucket) => {
                LONGEST_IF_NEAR.min(list_every(bucket) + PER_TABLE_IF_NEAR * tables as u32)
            }
            ..=3 => longest / 3,
            4..=7 => longest / 2,
            _ => longest,
        }
    }

    /// The first listing `after` some moment, unless the store is near.
    pub(crate) fn listing_after(self, bucket: &Bucket, after: Moment) -> Moment {
        bucket.next_tick(self.period(bucket), after)
    }

    /// The listing that follows one which `began` then.
    pub(super) fn next_listing(self, bucket: &Bucket, began: Moment) -> Moment {
        match is_near(bucket) {
            true => began + self.period(bucket),
            false => self.listing_after(bucket, began + self.period(bucket) / 4),
        }
    }
}
