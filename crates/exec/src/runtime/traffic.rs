//! What a statement has read and fetched, and whether that makes its fetches [bulk](Bucket::bulk).
//!
//! No estimate decides this either. A query fetches at full speed until it has had more than a routine
//! question needs. For a few seconds more it may keep the link busy, and then it gives way like any scan. The tasks
//! of a job have no such allowance, since every board of the shed has some, but for the few that a round calls urgent.

use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::sync::{Arc, OnceLock};

use apiary_bucket::Bucket;
use object_store::ObjectStore;

use super::with_current_query;

/// About a second of a rural link.
const ALLOWANCE_BYTES: u64 = 12 << 20;
/// Up to this, a query [takes the link](Bucket::taking_the_link).
const WHOLE_LINK_BYTES: u64 = 96 << 20;

tokio::task_local! {
    static BACKGROUND: Bucket;
}

/// The reads of one statement, or of one job's tasks on this node.
#[derive(Debug, Default)]
pub struct Traffic {
    bulk: OnceLock<Bucket>,
    ahead: OnceLock<Bucket>,
    fetched_bytes: AtomicU64,
}

impl Traffic {
    /// The bulk handle on `bucket` that all its transfers share.
    pub fn bulk(&self, bucket: &Bucket) -> &Bucket {
        self.bulk.get_or_init(|| bucket.bulk())
    }

    /// Does `work`, which belongs to no statement, with all its fetches in bulk.
    pub async fn in_background<T>(bucket: &Bucket, work: impl Future<Output = T>) -> T {
        BACKGROUND.scope(bucket.bulk(), work).await
    }

    /// Has all its fetches [read ahead](Bucket::reading_ahead) for another statement.
    pub fn read_ahead(&self, bucket: &Bucket) {
        self.ahead.get_or_init(|| bucket.reading_ahead());
    }

    /// Makes all its fetches bulk.
    pub fn forgo_allowance(&self) {
        self.fetched_bytes.fetch_max(WHOLE_LINK_BYTES, Relaxed);
    }

    /// Whether all its fetches are bulk, as those of a job's tasks are from the start.
    pub(super) fn is_of_a_scan(&self) -> bool {
        self.fetched_bytes.load(Relaxed) >= WHOLE_LINK_BYTES
    }

    /// Notes that the query of this thread has read `bytes` of data files from a cache.
    pub fn note_read(bytes: u64) {
        with_current_query(|query| query.account.note(|profile| profile.read_bytes += bytes));
    }

    /// The same from the store.
    pub fn note_fetched(bytes: u64) {
        Traffic::note_read(bytes);
        with_current_query(|query| query.account.note(|profile| profile.fetched_bytes += bytes));
    }

    /// Whether what this thread fetches next is bulk.
    pub fn gives_way() -> bool {
        let is_ahead = with_current_query(|query| query.account.traffic().ahead.get().is_some());
        is_ahead != Some(true) && Traffic::bulk_store_for(0).is_some()
    }

    /// The bucket of this thread's query, if that has one and the store is distant.
    pub fn distant_bucket() -> Option<Bucket> {
        let bucket = with_current_query(|query| query.account.traffic().bulk.get().cloned());
        bucket.flatten().filter(|it| !it.is_near())
    }

    /// Counts `bytes` that the query of this thread is about to fetch. If they are bulk, or are read ahead, returns
    /// where from.
    pub fn bulk_store_for(bytes: u64) -> Option<Arc<dyn ObjectStore>> {
        let bulk = with_current_query(|query| {
            let Traffic { bulk, ahead, fetched_bytes, .. } = query.account.traffic();
            if let Some(ahead) = ahead.get() {
                return Some(ahead.clone());
            }
            let bulk = bulk.get()?;
            match fetched_bytes.fetch_add(bytes, Relaxed) {
                ..ALLOWANCE_BYTES => None,
                ALLOWANCE_BYTES..WHOLE_LINK_BYTES => Some(bulk.taking_the_link()),
                WHOLE_LINK_BYTES.. => Some(bulk.clone()),
            }
        });
        Some(bulk.unwrap_or_else(|| BACKGROUND.try_with(Bucket::clone).ok())?.object_store())
    }
}
