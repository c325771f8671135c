//! A witness outside the bucket, for a store that loses its newest objects in a power cut.
//!
//! Such a bucket is exactly as it was a little earlier, so nothing in it shows the loss. A node therefore keeps
//! the last version that it has acknowledged of each table on its own disk, and looks for it when it starts.
//! A node that finds a version gone, then or later, leaves a hint in the bucket for `apiary check`.

use std::collections::BTreeMap;

use apiary_bucket::Watched;
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};

use super::{Entry, Ledger, Position};
use crate::{Result, TableName, Tables, Version};

/// A version that a client was told of.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct Acknowledged(Position);

impl Acknowledged {
    /// Its number.
    pub fn version(self) -> Version {
        self.0.next.previous().unwrap_or_default()
    }
}

/// What one process knows of the versions that it has acknowledged.
#[derive(Debug, Default)]
pub(crate) struct Acknowledgements {
    /// The last of each table, until somebody takes the news.
    news: Watched<BTreeMap<TableName, Acknowledged>>,
    /// How far the ledgers that were found cut short used to reach.
    lost: Mutex<BTreeMap<TableName, Version>>,
}

impl Acknowledgements {
    pub(crate) fn note(&self, table: &TableName, entry: &Entry) {
        let position = Position { next: entry.version.next(), stamp: Some(entry.stamp) };
        self.news.change(|news| news.insert(table.clone(), Acknowledged(position)));
    }

    /// The ledger of `table` for a node, which reports the losses that it finds.
    pub(crate) fn open(&self, bucket: apiary_bucket::Bucket, table: TableName) -> Ledger {
        let ledger = Ledger { is_of_node: true, ..Ledger::new(bucket, table) };
        if let Some(&reach) = self.lost.lock().get(&ledger.table) {
            ledger.note_reach(reach);
        }
        ledger
    }
}

impl Tables {
    /// Waits until this node has acknowledged a version, and returns its last of each table since the
    /// previous call. That costs no request.
    pub async fn next_acknowledged(&self) -> BTreeMap<TableName, Acknowledged> {
        let news = &self.common().acknowledgements.news;
        news.until(|news| (!news.is_empty()).then_some(())).await;
        news.change(std::mem::take)
    }

    /// Fails with damage if the store has lost a version that an earlier process `acknowledged`. This process
    /// then refuses to use a ledger that ends before that version, until the table is repaired.
    pub async fn verify_acknowledged(
        &self,
        name: &TableName,
        acknowledged: Acknowledged,
    ) -> Result<()> {
        let (known, Acknowledged(position)) = (&self.common().acknowledgements, acknowledged);
        let ledger = known.open(self.member().bucket().clone(), name.clone());
        let outcome = ledger.is_intact_after(position).await;
        if outcome.as_ref().is_err_and(|error| error.is_damage()) {
            let mut lost = known.lost.lock();
            let reach = lost.entry(name.clone()).or_default();
            *reach = position.next.max(*reach);
            drop(lost);
            self.table(name).ledger.note_reach(position.next);
        }
        outcome.map(drop)
    }
}

impl Ledger {
    /// Where a node has said that this ledger once stood.
    pub(crate) async fn reported_loss(&self) -> Result<Option<Position>> {
        Ok(self.bucket.get_hint(&self.table.lost_key()).await?)
    }

    /// Says in the bucket that this ledger once stood at `position`, unless a longer loss has been reported.
    pub(super) async fn report_loss(&self, position: Position) {
        let report = async {
            if let Some(earlier) = self.reported_loss().await? {
                let last = self.table.version_key(earlier.next.previous().unwrap_or_default());
                let says_more = (earlier.next, earlier.stamp.is_some())
                    >= (position.next, position.stamp.is_some());
                if earlier == position || says_more && !self.bucket.has(&last).await? {
                    return Ok(());
                }
            }
            Result::Ok(self.bucket.put_hint(&self.table.lost_key(), &position).await?)
        };
        if self.is_of_node
            && let Err(error) = report.await
        {
            tracing::warn!(table = %self.table, %error, "cannot report a lost version");
        }
    }
}
