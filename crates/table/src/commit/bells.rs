//! Bells, by which a writer asks the carrier to look at its lane.
//!
//! The carrier watches only lanes that have been used of late, and may not trust listings, so a
//! new or rested lane must draw attention to itself. A bell is a key that is simply overwritten
//! with a node's id. A ring can be lost to the next, in which case the writer rings again.
//!
//! The carrier polls only the main bell. A writer that rings again also rings one of many side
//! bells, which the carrier reads whenever the main one has changed. A quiet table thus costs one
//! GET a poll, and hundreds of writers that start together do not all drown each other out.

use apiary_bucket::Bucket;
use apiary_swarm::NodeId;
use futures::future::{join, join_all};
use serde::{Deserialize, Serialize};

use crate::TableName;

const MAIN_BELL: u64 = 0;
const SIDE_BELLS: u64 = 48;

#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
struct Ring {
    lane: NodeId,
    /// Tells this ring from the same lane's last.
    nonce: u64,
}

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(crate) enum Loudness {
    MainBell,
    SideBellToo,
}

/// Asks the carrier to look at `lane`. Failure is no worse than being drowned out.
pub(crate) async fn ring(bucket: &Bucket, table: &TableName, lane: NodeId, loudness: Loudness) {
    let nonce = bucket.env().random_u64();
    let strike = |bell| async move {
        bucket.put_hint(&table.bell_key(bell), &Ring { lane, nonce }).await.ok();
    };
    match loudness {
        Loudness::MainBell => strike(MAIN_BELL).await,
        Loudness::SideBellToo => {
            join(strike(1 + nonce % SIDE_BELLS), strike(MAIN_BELL)).await;
        }
    }
}

/// The carrier's memory of how it last found each bell.
pub(crate) struct Listener {
    bucket: Bucket,
    table: TableName,
    heard: Vec<Option<Ring>>,
}

impl Listener {
    pub(crate) fn new(bucket: Bucket, table: TableName) -> Listener {
        Listener { bucket, table, heard: vec![None; 1 + SIDE_BELLS as usize] }
    }

    /// The lane that has rung the main bell since we last listened.
    pub(crate) async fn main_bell(&mut self) -> Vec<NodeId> {
        self.listen(MAIN_BELL..=MAIN_BELL).await
    }

    /// The lanes that have rung side bells since we last listened.
    pub(crate) async fn side_bells(&mut self) -> Vec<NodeId> {
        self.listen(1..=SIDE_BELLS).await
    }

    async fn listen(&mut self, bells: std::ops::RangeInclusive<u64>) -> Vec<NodeId> {
        let keys: Vec<_> = bells.clone().map(|bell| self.table.bell_key(bell)).collect();
        let rings = join_all(keys.iter().map(|key| self.bucket.get_hint::<Ring>(key))).await;
        let news = bells.zip(rings).filter_map(|(bell, ring)| {
            let ring = ring.ok()??;
            (self.heard[bell as usize].replace(ring) != Some(ring)).then_some(ring.lane)
        });
        news.collect()
    }
}
