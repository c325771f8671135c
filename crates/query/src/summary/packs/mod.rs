//! Packs: the summaries of many files, merged.
//!
//! Six months of a dense table are thousands of files, and reading a summary of each would cost a
//! cold node thousands of requests. So the node that tends a table [merges](merge) the summaries of
//! neighbouring files into a pack, and neighbouring packs into larger ones, and lists them all in an
//! *index*.
//!
//! A pack names its files, which never change, so what it says is true for ever. A query uses it
//! only if every one of those files is in its snapshot. Packs therefore need no place in the ledger,
//! no fence and no pin: the index is a hint, and any pack may be deleted at any time.

mod merge;
mod packer;

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use apiary_bucket::{Bucket, Moment};
use apiary_table::{Snapshot, TableName};
use bytes::Bytes;
use futures::future::join_all;
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};

pub use self::packer::Packer;
use super::Manifest;

/// How many files make a pack, and how many packs a larger one.
const FAN_IN: usize = 8;
const INDEX_FRESH_FOR: Duration = Duration::from_secs(10);
/// Enough for a table of a quarter of a million files.
const MOST_INDEX_BYTES: usize = 64 << 20;

#[derive(Debug, Clone, PartialEq, Serialize, Deserialize)]
pub(super) struct Pack {
    /// Its parts are `<stem>.<index>.parquet`. No stem is used twice, so they can be cached.
    stem: String,
    /// When it was made, by the store's clock.
    made_ms: i64,
    pub(super) manifest: Manifest,
    pub(super) span: Range<i64>,
    pub(super) members: Vec<Member>,
}

#[derive(Debug, Clone, PartialEq, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub(super) enum Member {
    /// The key of a data file.
    File(String),
    Pack(Pack),
}

impl Pack {
    pub(super) fn key(&self, part: usize) -> String {
        format!("{}.{part}.parquet", self.stem)
    }

    /// The keys of all the data files that it stands for.
    fn files(&self) -> Box<dyn Iterator<Item = &str> + '_> {
        Box::new(self.members.iter().flat_map(|member| match member {
            Member::File(key) => Box::new(std::iter::once(key.as_str())),
            Member::Pack(pack) => pack.files(),
        }))
    }

    pub(super) fn holds_for(&self, snapshot: &Snapshot) -> bool {
        self.files().all(|key| snapshot.file(key).is_some())
    }
}

/// The packs of one table that are part of no other.
#[derive(Debug, Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct Index(pub(super) Vec<Pack>);

/// The index of each table that a statement reads.
pub(crate) type Indexes = BTreeMap<TableName, Arc<Index>>;

fn folder(table: &TableName) -> String {
    format!("packs/{table}")
}

pub(crate) fn is_pack_key(key: &str) -> bool {
    key.starts_with("packs/")
}

impl Index {
    /// The number is that of the format.
    fn key(table: &TableName) -> String {
        format!("{}/index.1", folder(table))
    }

    /// One that is missing or damaged is empty.
    async fn read(bucket: &Bucket, table: &TableName) -> apiary_bucket::Result<Index> {
        let object = bucket.get(&Index::key(table)).await?;
        Ok(object.and_then(|object| Index::decode(&object.bytes)).unwrap_or_default())
    }

    fn encode(&self) -> Bytes {
        let json = serde_json::to_vec(self).expect("an index is plain data");
        let body = zstd::bulk::compress(&json, 3).expect("anything can be compressed");
        [blake3::hash(&body).as_bytes(), &body[..]].concat().into()
    }

    /// A wrong name, or one that is there twice, would miscount that file's rows.
    fn decode(bytes: &[u8]) -> Option<Index> {
        let (hash, body) = bytes.split_first_chunk()?;
        let json = (blake3::hash(body).as_bytes() == hash)
            .then(|| zstd::bulk::decompress(body, MOST_INDEX_BYTES).ok())??;
        let index: Index = serde_json::from_slice(&json).ok()?;
        let mut seen = BTreeSet::new();
        let is_sound = index.0.iter().flat_map(Pack::files).all(|key| seen.insert(key));
        is_sound.then_some(index)
    }
}

/// The indexes that this node has read.
#[derive(Debug)]
pub(crate) struct Packs {
    bucket: Bucket,
    known: Mutex<BTreeMap<TableName, (Arc<Index>, Moment)>>,
}

impl Packs {
    pub(crate) fn new(bucket: Bucket) -> Packs {
        Packs { bucket, known: Mutex::default() }
    }

    /// Reads again those that it knows and that are stale. A query does this while it waits for the
    /// ledger, which takes longer.
    pub(crate) async fn refresh(&self, tables: impl Iterator<Item = &TableName>) {
        let now = self.bucket.env().now();
        let is_due = |table: &&TableName| match self.known.lock().get_mut(*table) {
            Some((_, read_at)) if now - *read_at > INDEX_FRESH_FOR => {
                *read_at = now;
                true
            }
            _ => false,
        };
        join_all(tables.filter(is_due).map(|table| self.read(table))).await;
    }

    /// The index of each of `snapshots` that is large enough to have one.
    pub(crate) async fn of(&self, snapshots: Vec<&Snapshot>) -> Indexes {
        let large = snapshots.into_iter().filter(|snapshot| snapshot.files().len() >= FAN_IN);
        let indexes = large.map(Snapshot::name).map(|table| async move {
            let known = self.known.lock().get(table).map(|(index, _)| Arc::clone(index));
            match known {
                Some(index) => (table.clone(), index),
                None => (table.clone(), self.read(table).await),
            }
        });
        join_all(indexes).await.into_iter().collect()
    }

    async fn read(&self, table: &TableName) -> Arc<Index> {
        let Ok(index) = Index::read(&self.bucket, table).await else { return Arc::default() };
        let index = Arc::new(index);
        self.known.lock().insert(table.clone(), (Arc::clone(&index), self.bucket.env().now()));
        index
    }

    /// Does without the pack whose part `key` could not be read, and has it made again.
    pub(crate) async fn discard(&self, key: &str) {
        let now = self.bucket.env().now();
        for (table, known) in self.known.lock().iter_mut() {
            if key.strip_prefix(&folder(table)).is_some_and(|rest| rest.starts_with('/')) {
                *known = (Arc::default(), now);
            }
        }
        if let Err(error) = self.bucket.delete(&[key.to_owned()]).await {
            tracing::debug!(%error, "cannot delete a damaged pack");
        }
    }
}
