//! Dropping the files whose rows were all committed longer ago than the table's retention.
//!
//! Both ends of an age are the store's Last-Modified on a version: the one in the file's tags, and
//! the newest. A node's own idea of the time only says when to look, and the rows' timestamps say
//! nothing at all, since a sensor's clock is no better than a node's.

use std::sync::Arc;
use std::time::Duration;

use super::Swapper;
use super::turns::Party;
use crate::commit::ticket::Reason;
use crate::{DataFile, Result, Snapshot, Tables};

/// Stores give Last-Modified in whole seconds.
const GRAIN_MS: i64 = 1_000;

impl Snapshot {
    /// When each file may be dropped, by the store's clock. One that has not been compacted has no
    /// age yet.
    pub fn expiries_ms(&self) -> impl Iterator<Item = (&Arc<DataFile>, i64)> {
        let retention = self.definition().options.retention;
        let retention_ms = retention.and_then(|age| i64::try_from(age.as_millis()).ok());
        self.files().filter_map(move |file| {
            let expiry_ms = retention_ms?.checked_add(file.committed_by_ms()?);
            Some((file, expiry_ms?.checked_add(GRAIN_MS)?))
        })
    }
}

impl Tables {
    /// Drops the files that have expired as of the time at which `snapshot` was committed.
    ///
    /// If there are none, it commits an empty version, so that a later snapshot of an idle table
    /// shows that time has passed. Call it only when something is thought to be due.
    pub async fn expire(&self, snapshot: &Snapshot) -> Result<u64> {
        let retention = snapshot.definition().options.retention.unwrap_or(Duration::MAX);
        let swapper = Swapper::new(self.table(snapshot.name())).await?;
        let now_ms = swapper.table.committed_at_ms(snapshot).await?;
        let expired: Vec<_> = snapshot
            .expiries_ms()
            .filter(|(_, expiry_ms)| *expiry_ms <= now_ms)
            .map(|it| it.0)
            .collect();
        if !expired.is_empty() {
            swapper.table.give_way_to(Party::Delete).await;
        }
        let reason = Reason::Retention(retention);
        Ok(swapper.swap(snapshot, reason, expired.into_iter(), Vec::new(), None).await?.rows)
    }
}
