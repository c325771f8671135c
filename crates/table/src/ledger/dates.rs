//! How far the store's dates are believed when they say that something has expired.
//!
//! Every age is a difference between two of the store's Last-Modified times, and the store's machine
//! may have booted without a clock. Three rules keep a wrong date from deleting anything early.
//!
//! 1. The start of an age is the later of the dates on two objects, and its end the earlier of two.
//!    One wrong date can therefore only make something look younger.
//! 2. Dates do not fall: nothing is dated before what is known to have come earlier.
//! 3. A clock can be wrong for long enough to date many objects, and then be set. So time that nothing
//!    bears witness to is not believed if it is more than a year longer than what it would expire.
//!
//! A clock that is set forward and stays there passes all three. That is why, of the time between two
//! dates, only what nodes have [measured](apiary_bucket::MeasuredTime) counts.

use std::time::Duration;

use chrono::{DateTime, TimeDelta, Utc};

use super::Ledger;
use crate::bulk::unless_damaged;
use crate::{Error, Result, Version};

const YEAR: Duration = Duration::from_secs(366 * 24 * 60 * 60);
/// The machines of one store agree on the time to within this.
const MOST_DISORDER: TimeDelta = TimeDelta::seconds(60);
/// An earlier date that is further ahead than this would put off every expiry for decades. Rule 3
/// covers the case that it is the right one.
const MOST_AHEAD_MS: i64 = 10 * YEAR.as_millis() as i64;

/// Whether it is the clock that has leapt, rather than the time that has passed, between two dates
/// with none between them, for things that are `kept_for` so long.
pub(crate) fn is_leap(earlier_ms: i64, later_ms: i64, kept_for: Duration) -> bool {
    let gap = Duration::from_millis(later_ms.saturating_sub(earlier_ms).max(0) as u64);
    gap > kept_for.saturating_add(YEAR)
}

/// The earliest of `dates_ms` that no [leap](is_leap) parts from `now_ms`. What is dated before that
/// has no age that can be trusted.
pub(crate) fn credible_since_ms(
    dates_ms: impl Iterator<Item = i64>,
    now_ms: i64,
    kept_for: Duration,
) -> i64 {
    let mut dates_ms = Vec::from_iter(dates_ms);
    dates_ms.sort_unstable();
    dates_ms.into_iter().rfold(now_ms, |since_ms, date_ms| {
        if is_leap(date_ms, since_ms, kept_for) { since_ms } else { since_ms.min(date_ms) }
    })
}

/// `date_ms`, put forward to the dates of things that came before.
pub(crate) fn not_before(date_ms: i64, earlier_ms: impl Iterator<Item = i64>) -> i64 {
    earlier_ms.filter(|it| it.saturating_sub(date_ms) < MOST_AHEAD_MS).fold(date_ms, i64::max)
}

impl Ledger {
    /// The Last-Modified of an object of this table. It is a conflict if that has been collected.
    pub(crate) async fn date_of(&self, key: &str) -> Result<DateTime<Utc>> {
        let object = self.bucket.get_range(key, 0..1).await?;
        Ok(object.ok_or_else(|| Error::Conflicted(self.table.clone()))?.last_modified)
    }

    /// The dates of the version before `version`, unless that is gone, and of `version`.
    pub(crate) async fn dates_up_to(
        &self,
        version: Version,
    ) -> Result<(Option<DateTime<Utc>>, DateTime<Utc>)> {
        let earlier = async {
            let Some(previous) = version.previous() else { return Ok(None) };
            let entry = self.bucket.get_range(&self.table.version_key(previous), 0..1).await?;
            Ok(entry.map(|entry| entry.last_modified))
        };
        let key = self.table.version_key(version);
        futures::try_join!(earlier, self.date_of(&key))
    }

    /// Whether the date of `version` is contradicted by its predecessor's, or by the time that its
    /// carrier wrote in it. That time may be from a gateway's clock, so it counts only as far as the
    /// predecessor's was right.
    pub(crate) async fn is_dated_early(
        &self,
        version: Version,
        (earlier, date): (Option<DateTime<Utc>>, DateTime<Utc>),
    ) -> Result<bool> {
        let Some((previous, earlier)) = version.previous().zip(earlier) else { return Ok(false) };
        if earlier - date > MOST_DISORDER {
            return Ok(true);
        }
        let entries = unless_damaged(self.read(previous, 2).await)?.unwrap_or_default();
        let [before, entry] = &entries[..] else { return Ok(false) };
        let usual_lead_ms = before.stamp.at_ms.saturating_sub(earlier.timestamp_millis()).max(0);
        let lead_ms = entry.stamp.at_ms.saturating_sub(date.timestamp_millis());
        Ok(lead_ms.saturating_sub(usual_lead_ms) > MOST_DISORDER.num_milliseconds())
    }

    /// A time that had come when `version` was written, by two dates. `None` if there is only one.
    pub(crate) async fn time_reached_by(&self, version: Version) -> Result<Option<DateTime<Utc>>> {
        let (earlier, date) = self.dates_up_to(version).await?;
        Ok(earlier.map(|earlier| earlier.min(date)))
    }
}
