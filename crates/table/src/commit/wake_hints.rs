//! Wake-up hints, by which a writer asks the committer to look at its write queue.
//!
//! The committer watches only write queues that have been used of late, and may not trust listings, so a
//! new or rested write queue must draw attention to itself. A wake-up hint is a key that is simply overwritten
//! with a node's id. A ring can be lost to the next, in which case the writer rings again.
//!
//! The committer polls only the main wake-up hint. A writer that rings again also rings one of many side
//! wake-up hints, which the committer reads whenever the main one has changed. A quiet table thus costs one
//! GET a poll, and hundreds of writers that start together do not all drown each other out.

use apiary_bucket::Bucket;
use apiary_swarm::NodeId;
use futures::future::{join, join_all};
use serde::{Deserialize, Serialize};

use crate::TableName;

const MAIN_WAKE_HINT: u64 = 0;
const SIDE_WAKE_HINTS: u64 = 48;

#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
struct WakeHint {
    #[serde(rename = "lane")]
    write_queue: NodeId,
    /// Makes this hint differ from the last one for the same write queue, so that the committer
    /// sees a change.
    nonce: u64,
    #[serde(default)]
    is_routine: bool,
}

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(crate) enum WakeHints {
    /// From a write queue that is left alone because it is written in bundles. It is no sign that others have rung.
    Routine,
    Main,
    MainAndSide,
}

/// Asks the committer to look at `write_queue`. A failed PUT is no worse than a hint that another
/// writer overwrites: in both cases the writer asks again.
pub(crate) async fn wake(
    bucket: &Bucket,
    table: &TableName,
    write_queue: NodeId,
    hints: WakeHints,
) {
    let (nonce, is_routine) = (bucket.env().random_u64(), hints == WakeHints::Routine);
    let strike = |wake_hint| async move {
        bucket
            .put_hint(&table.wake_hint_key(wake_hint), &WakeHint { write_queue, nonce, is_routine })
            .await
            .ok();
    };
    match hints {
        WakeHints::Routine | WakeHints::Main => strike(MAIN_WAKE_HINT).await,
        WakeHints::MainAndSide => {
            join(strike(1 + nonce % SIDE_WAKE_HINTS), strike(MAIN_WAKE_HINT)).await;
        }
    }
}

/// Deletes them all. A ring that is lost to this is like one that is lost to the next.
pub(crate) async fn delete_all(bucket: &Bucket, table: &TableName) -> apiary_bucket::Result<()> {
    let keys = (MAIN_WAKE_HINT..=SIDE_WAKE_HINTS).map(|it| table.wake_hint_key(it));
    bucket.delete(&Vec::from_iter(keys)).await
}

/// The committer's memory of how it last found each wake-up hint.
pub(crate) struct Listener {
    bucket: Bucket,
    table: TableName,
    heard: Vec<Option<WakeHint>>,
}

impl Listener {
    pub(crate) fn new(bucket: Bucket, table: TableName) -> Listener {
        Listener { bucket, table, heard: vec![None; 1 + SIDE_WAKE_HINTS as usize] }
    }

    /// The write queue that has rung the main wake-up hint since we last listened.
    pub(crate) async fn main_wake_hint(&mut self) -> Vec<NodeId> {
        self.listen(MAIN_WAKE_HINT..=MAIN_WAKE_HINT).await
    }

    /// The write queues that have rung side wake-up hints since we last listened, unless the main one gives no cause to look.
    pub(crate) async fn side_wake_hints(&mut self) -> Vec<NodeId> {
        if self.heard[MAIN_WAKE_HINT as usize].is_some_and(|ring| ring.is_routine) {
            return Vec::new();
        }
        self.listen(1..=SIDE_WAKE_HINTS).await
    }

    async fn listen(&mut self, wake_hints: std::ops::RangeInclusive<u64>) -> Vec<NodeId> {
        let keys: Vec<_> =
            wake_hints.clone().map(|wake_hint| self.table.wake_hint_key(wake_hint)).collect();
        let rings = join_all(keys.iter().map(|key| self.bucket.get_hint::<WakeHint>(key))).await;
        let news = wake_hints.zip(rings).filter_map(|(wake_hint, ring)| {
            let ring = ring.ok()??;
            (self.heard[wake_hint as usize].replace(ring) != Some(ring)).then_some(ring.write_queue)
        });
        news.collect()
    }
}
