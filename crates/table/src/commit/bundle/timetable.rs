//! When bundles are listed.
//!
//! Each listing is followed by a version of each table, which costs two PUTs. So the more tables the bundles have, the
//! further apart are the listings. Far from the store they keep to the ticks of its clock. All tables then commit
//! together, whichever nodes do that, and a writer knows when to read their ledgers. A wrong guess costs only time.

use std::time::Duration;

use apiary_bucket::{Bucket, Moment};

use crate::commit::polling_rate::{is_near, list_every};

/// Each shorter period divides it, so nodes that count different tables still share some ticks.
pub(super) const LONGEST_PERIOD: Duration = Duration::from_millis(1_200);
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
        match self.tables {
            tables if is_near(bucket) => {
                LONGEST_IF_NEAR.min(list_every(bucket) + PER_TABLE_IF_NEAR * tables as u32)
            }
            ..=3 => LONGEST_PERIOD / 3,
            4..=7 => LONGEST_PERIOD / 2,
            _ => LONGEST_PERIOD,
        }
    }

    /// The first listing that may show a bundle which was `sent` then, to a store that is not near.
    pub(crate) fn first_listing(self, bucket: &Bucket, sent: Moment) -> Moment {
        bucket.next_tick(self.period(bucket), sent.earlier_by(bucket.round_trip() / 2))
    }

    /// The listing that follows one which `began` then.
    pub(super) fn next_listing(self, bucket: &Bucket, began: Moment) -> Moment {
        let period = self.period(bucket);
        match is_near(bucket) {
            true => began + period,
            // That one may have been a little early for its tick.
            false => bucket.next_tick(period, began + period / 4),
        }
    }
}
