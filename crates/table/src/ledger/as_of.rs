//! Which version a table had at a time that a user names.
//!
//! The store's dates need not rise from one version to the next: a repair writes a version again, and a clock
//! can be wrong for a while. A search by halves would then end anywhere, so all the dates are read.

use chrono::{DateTime, SubsecRound, TimeDelta, Utc};
use futures::{StreamExt, TryStreamExt, stream};

use super::dates::MOST_DISORDER;
use super::{Ledger, MOST_READ_AHEAD};
use crate::{Error, Result, Version};

/// A listing may give fractions of a second, where the table's history shows none.
const GRAIN: TimeDelta = TimeDelta::seconds(1);
/// A version that is dated this long after its committer made it has been written again.
const LONGEST_COMMIT: TimeDelta = TimeDelta::minutes(10);

impl Ledger {
    /// The version, up to `head`, before the first that was committed after `time`. `None` if that is before
    /// the floor. Fails if the dates contradict each other about that.
    pub(crate) async fn version_as_of(
        &self,
        time: DateTime<Utc>,
        head: Version,
    ) -> Result<Option<Version>> {
        loop {
            let floor = self.read_floor().await?;
            let found = self.first_after(time, floor, head).await;
            if self.is_intact_from(floor).await? && (found.is_ok() || self.is_kept(floor).await?) {
                return Ok(found?.previous().filter(|&found| found >= floor));
            }
        }
    }

    async fn first_after(
        &self,
        time: DateTime<Utc>,
        floor: Version,
        head: Version,
    ) -> Result<Version> {
        let dates = self.dates_between(floor, head, time).await?;
        for (place, &date) in dates.iter().enumerate().filter(|(_, date)| **date > time) {
            let version = Version(floor.0 + place as u64);
            let entry = self.read(version, 1).await?.pop().ok_or_else(|| self.missing(version))?;
            let made = DateTime::from_timestamp_millis(entry.stamp.at_ms).unwrap_or(date);
            let is_made_by_then = made <= time;
            if is_made_by_then && date - made > LONGEST_COMMIT {
                continue;
            }
            let earliest_later = dates[place..].iter().copied().min().unwrap_or(date);
            if is_made_by_then && earliest_later < date {
                continue;
            } else if earliest_later <= time && date - earliest_later > MOST_DISORDER {
                return Err(Error::DatesInDisorder { table: self.table.clone(), version });
            }
            return Ok(version);
        }
        Ok(head.next())
    }

    /// The store's date of each version from `floor` to `head`, as the history shows it if it is near `time`.
    async fn dates_between(
        &self,
        floor: Version,
        head: Version,
        time: DateTime<Utc>,
    ) -> Result<Vec<DateTime<Utc>>> {
        let prefix = self.table.log_prefix();
        let mut listed = vec![None; head.next().0.saturating_sub(floor.0) as usize];
        let place_of = |key: &str| {
            let number: u64 = key.rsplit('/').next()?.strip_suffix(".json")?.parse().ok()?;
            usize::try_from(number.checked_sub(floor.0)?).ok()
        };
        let note = |page: Vec<apiary_bucket::Listed>| {
            for object in page.iter().filter(|it| (it.last_modified - time).abs() > GRAIN) {
                if let Some(date) = place_of(&object.key).and_then(|it| listed.get_mut(it)) {
                    *date = Some(object.last_modified);
                }
            }
        };
        self.bucket.list_pages(&prefix, None, None, note).await?;

        let date_of = |(listed, version): (Option<DateTime<Utc>>, Version)| async move {
            if let Some(date) = listed {
                return Ok(date);
            }
            let object = self.bucket.get_range(&self.table.version_key(version), 0..0).await?;
            object.map(|it| it.last_modified.trunc_subsecs(6)).ok_or_else(|| self.missing(version))
        };
        let dates = stream::iter(listed.into_iter().zip((floor.0..).map(Version))).map(date_of);
        dates.buffered(MOST_READ_AHEAD as usize).try_collect().await
    }

    fn missing(&self, version: Version) -> Error {
        Error::damaged(self.table.version_key(version), "it is missing")
    }
}
