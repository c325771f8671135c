//! How large a table is, and how tidy.

use apiary_table::{Snapshot, Version};
use serde::Serialize;

use crate::Merger;

/// A table at its newest version.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize)]
pub struct Status {
    /// That version.
    pub version: Version,
    /// Its live files.
    pub files: usize,
    /// The rows in them.
    pub rows: u64,
    /// Their size.
    pub bytes: u64,
    /// Whether its rows are matched by a key.
    pub has_key: bool,
    /// The merges that would begin if nothing more were written, and one if rows are due to expire.
    /// Those may call for others, so it does not only fall; but it is 0 only if the table is tidy.
    pub upkeep_pending: usize,
}

impl Status {
    /// Works it out from the bucket alone, so it does not matter which node is asked.
    pub async fn of(snapshot: &Snapshot, merger: &Merger) -> Status {
        let ageing = merger.tables().ageing(snapshot).await.unwrap_or_default();
        let now_ms = merger.bucket().store_time().timestamp_millis();
        let is_expiring =
            snapshot.expiries_ms(now_ms, &ageing).any(|(_, expiry_ms)| expiry_ms <= now_ms);
        let upkeep_pending = merger.pending(snapshot.clone()).await + usize::from(is_expiring);
        let files = snapshot.files().len();
        Status {
            version: snapshot.version(),
            files,
            rows: snapshot.rows(),
            bytes: snapshot.size_bytes(),
            has_key: snapshot.definition().has_key(),
            upkeep_pending,
        }
    }
}
