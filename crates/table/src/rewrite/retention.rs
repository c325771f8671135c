//! Dropping the files whose rows were all committed longer ago than the table's retention.
//!
//! Both ends of an age are the store's [dates]: the one in the file's tags, and those of the newest
//! versions. Of the time between them, only what nodes have [measured](MeasuredTime) counts. A node's
//! own idea of the time only says when to look, and the rows' timestamps say
//! nothing at all, since a sensor's clock is no better than a node's.

use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use apiary_bucket::MeasuredTime;

use super::Swapper;
use super::compaction::claim_right_of_way;
use super::turns::Party;
use crate::commit::commit_request::Reason;
use crate::ledger::dates;
use crate::{Aggregator, DataFile, Error, Result, Snapshot, TableName, Tables};

/// Stores give Last-Modified in whole seconds.
const GRAIN_MS: i64 = 1_000;

/// What the ages of a table's files go by.
#[derive(Debug, Default)]
pub struct Ageing {
    measured: MeasuredTime,
    /// How far the store's dates now lag behind the time that it states, if they do not agree with it.
    lag_ms: Option<i64>,
}

impl Ageing {
    /// The stated time may be a gateway's. It is put back by the present lag of the dates, so a leap of the
    /// dates alone adds no age.
    fn start_ms(&self, file: &DataFile) -> Option<i64> {
        let stated_ms = file.stated_by_ms().map(|it| it.saturating_sub(self.lag_ms.unwrap_or(0)));
        file.committed_by_ms().max(stated_ms)
    }
}

impl Snapshot {
    /// When each file may be dropped, by the store's clock. One that has not been compacted has no
    /// age yet, and one that seems from `now_ms` to be from before a leap of that clock never will.
    pub fn expiries_ms(
        &self,
        now_ms: i64,
        ageing: &Ageing,
    ) -> impl Iterator<Item = (&Arc<DataFile>, i64)> {
        let retention = self.definition().options.retention;
        let retention_ms = retention.and_then(|age| i64::try_from(age.as_millis()).ok());
        let since_ms = self.credible_since_ms(now_ms, ageing);
        self.files().filter_map(move |file| {
            let date_ms = ageing.start_ms(file).filter(|&date_ms| date_ms >= since_ms)?;
            let age_ms = ageing.measured.between(date_ms, now_ms).as_millis() as i64;
            let expiry_ms = (retention_ms? - age_ms).checked_add(date_ms.max(now_ms));
            Some((file, expiry_ms?.checked_add(GRAIN_MS)?))
        })
    }

    /// How many files are kept although they seem to have expired, because of such a leap.
    pub fn files_of_doubtful_age(&self, now_ms: i64, ageing: &Ageing) -> usize {
        let since_ms = self.credible_since_ms(now_ms, ageing);
        self.files().filter(|file| ageing.start_ms(file).is_some_and(|it| it < since_ms)).count()
    }

    fn credible_since_ms(&self, now_ms: i64, ageing: &Ageing) -> i64 {
        let Some(retention) = self.definition().options.retention else { return i64::MIN };
        let dates_ms = self.files().filter_map(|file| ageing.start_ms(file));
        dates::credible_since_ms(dates_ms, now_ms, retention)
    }
}

impl Tables {
    /// What the ages of the files of `snapshot` go by. It is nothing unless the table has a retention.
    pub async fn ageing(&self, snapshot: &Snapshot) -> Result<Ageing> {
        if snapshot.definition().options.retention.is_none() {
            return Ok(Ageing::default());
        }
        let ledger = &self.table(snapshot.name()).ledger;
        let mut lag_ms = None;
        if snapshot.files().any(|file| file.stated_by_ms().is_some()) {
            let key = snapshot.name().version_key(snapshot.version());
            let (date, stated_ms) =
                futures::try_join!(ledger.date_of(&key), ledger.stated_in_ms(snapshot.version()))?;
            let date_ms = date.timestamp_millis();
            let stated_ms = stated_ms.filter(|&it| dates::is_early(date_ms, it));
            lag_ms = stated_ms.map(|it| it.saturating_sub(date_ms));
        }
        Ok(Ageing { measured: ledger.bucket.measured_time().await?, lag_ms })
    }

    /// Drops the files that have expired by the dates of both `snapshot` and the version before.
    ///
    /// If there are none, it commits an empty version, so that a later snapshot of an idle table
    /// shows that time has passed. Call it only when something is thought to be due.
    pub async fn expire(&self, snapshot: &Snapshot) -> Result<u64> {
        self.expire_with(snapshot, None).await
    }

    /// As [`Tables::expire`]. It takes an `aggregator` if the table has a materialized view.
    pub async fn expire_with(
        &self,
        snapshot: &Snapshot,
        aggregator: Option<&dyn Aggregator>,
    ) -> Result<u64> {
        let retention = snapshot.definition().options.retention.unwrap_or(Duration::MAX);
        let swapper = Swapper::new(self.table(snapshot.name())).await?;
        let now = swapper.table.ledger.time_reached_by(snapshot.version()).await?;
        let now_ms = now.map_or(i64::MIN, |now| now.timestamp_millis());
        let ageing = self.ageing(snapshot).await?;
        let expired: Vec<_> = snapshot
            .expiries_ms(now_ms, &ageing)
            .filter(|(_, expiry_ms)| *expiry_ms <= now_ms)
            .map(|it| it.0)
            .collect();
        let (table, reason) = (&swapper.table, Reason::Retention(retention));
        let swap = || swapper.swap(snapshot, reason, expired.iter().copied(), Vec::new(), None);
        if expired.is_empty() {
            return Ok(swap().await?.rows);
        }
        let right_of_way =
            (table.lost_expiries.load(Relaxed) > 1).then(|| claim_right_of_way(&swapper));
        table.give_way_to_deletes(&expired).await?;
        let outcome = match snapshot.definition().expiries() {
            Some(seen) => {
                Box::pin(self.expire_into_views(snapshot, seen, expired.clone(), aggregator)).await
            }
            None => swap().await.map(|ack| ack.rows),
        };
        if matches!(outcome, Err(Error::Conflicted(_)))
            && let now = table.snapshot().await?
            && expired.iter().any(|file| now.file(&file.key).is_none())
        {
            // The claim is left standing, to cover the gap before the next attempt.
            table.lost_expiries.fetch_add(1, Relaxed);
            return outcome;
        }
        table.lost_expiries.store(0, Relaxed);
        if let Some(claim) = right_of_way {
            drop(claim);
            table.release_right_of_way(Party::Upkeep).await;
        }
        outcome
    }

    /// Waits while upkeep has the right of way on a table whose rows expire. Steady updates would otherwise
    /// replace the same file before each attempt to merge or drop it.
    pub async fn give_way_to_expiry(&self, name: &TableName) {
        if self.known_definition(name).is_some_and(|it| it.options.retention.is_some()) {
            self.table(name).give_way_to_upkeep().await;
        }
    }
}
