//! How far the store's dates are believed when they say that something has expired.
//!
//! Every age is a difference between two of the store's Last-Modified times, and the store's machine
//! may have booted without a clock. Four rules keep a wrong date from deleting anything early.
//!
//! 1. The start of an age is the later of the dates on two objects, and its end the earlier of two.
//!    One wrong date can therefore only make something look younger.
//! 2. Dates do not fall: nothing is dated before what is known to have come earlier.
//! 3. A clock can be wrong for long enough to date many objects, and then be set. So time that nothing
//!    bears witness to is not believed if it is more than a year longer than what it would expire.
//! 4. An age does not start [well before](is_early) the time that the store stated, in `Date`, as the thing
//!    was written. That may be a gateway's clock, so it is first compared with a recent Last-Modified.
//!
//! A clock that is set forward and stays there passes all four. That is why, of the time between two
//! dates, only what nodes have [measured](apiary_bucket::MeasuredTime) counts.

use std::time::Duration;

use chrono::{DateTime, TimeDelta, Utc};

use super::Ledger;
use crate::recovery::bulk::unless_damaged;
use crate::{Error, Result, Version};

const YEAR: Duration = Duration::from_secs(366 * 24 * 60 * 60);
/// The machines of one store agree on the time to within this.
pub(super) const MOST_DISORDER: TimeDelta = TimeDelta::seconds(60);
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

/// Whether something is dated well before the time that the store stated as it was written.
pub(crate) fn is_early(date_ms: i64, stated_ms: i64) -> bool {
    stated_ms.saturating_sub(date_ms) > MOST_DISORDER.num_milliseconds()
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

    /// When `version` was written at the latest, by its date and by the time that its committer stated in
    /// it. `None` if its predecessor's date is later. `now` is the date of what has just been written.
    pub(crate) async fn written_by_ms(
        &self,
        version: Version,
        (earlier, date): (Option<DateTime<Utc>>, DateTime<Utc>),
        now: DateTime<Utc>,
    ) -> Result<Option<i64>> {
        if earlier.is_some_and(|earlier| earlier - date > MOST_DISORDER) {
            return Ok(None);
        }
        let lead_ms = (self.bucket.store_time() - now).num_milliseconds().max(0);
        let stated_ms = self.stated_in_ms(version).await?;
        let stated_ms = stated_ms.map_or(i64::MIN, |it| it.saturating_sub(lead_ms));
        let date_ms = date.timestamp_millis();
        Ok(Some(if is_early(date_ms, stated_ms) { stated_ms } else { date_ms }))
    }

    /// The time that the store had stated when `version` was written, unless that cannot be read.
    pub(crate) async fn stated_in_ms(&self, version: Version) -> Result<Option<i64>> {
        let entry = unless_damaged(self.read(version, 1).await)?.unwrap_or_default().pop();
        Ok(entry.map(|entry| entry.stamp.at_ms))
    }

    /// A time that had come when `version` was written, by two dates. `None` if there is only one.
    pub(crate) async fn time_reached_by(&self, version: Version) -> Result<Option<DateTime<Utc>>> {
        let (earlier, date) = self.dates_up_to(version).await?;
        Ok(earlier.map(|earlier| earlier.min(date)))
    }
}
