//! Packs: the summaries of many files, merged.
//!
//! Six months of a dense table are thousands of files, and reading a summary of each would cost a
//! cold node thousands of requests. So the node that tends a table merges the summaries of
//! neighbouring files into a pack, and neighbouring packs into larger ones, and lists them all in an
//! *index*.
//!
//! A pack names its files, which never change, so what it says is true for ever. A query uses it
//! only if every one of those files is in its snapshot. Packs therefore need no place in the ledger,
//! no fence and no pin: the index is a hint, and any pack may be deleted at any time.
//!
//! This module decides what is packed, listed and deleted. What is *in* a pack is the business of a
//! [`Maker`], and is described by its [`Manifest`].

mod packer;

use std::collections::{BTreeMap, BTreeSet};
use std::fmt::Debug;
use std::io::Read;
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use apiary_bucket::{Bucket, Moment, is_decimal, is_hex};
use apiary_table::{Snapshot, TableName};
use bytes::Bytes;
use futures::future::join_all;
use parking_lot::Mutex;
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

pub use self::packer::{Maker, Pace, Packer};

const INDEX_FRESH_FOR: Duration = Duration::from_secs(10);
/// Enough for a table of a quarter of a million files.
const MOST_INDEX_BYTES: u64 = 64 << 20;

/// Says what the parts of a pack hold.
pub trait Manifest: Debug + Clone + PartialEq + Serialize + DeserializeOwned + Send + Sync {
    /// How many objects the pack has.
    fn parts(&self) -> usize;
}

/// The merged summaries of some files.
#[derive(Debug, Clone, PartialEq, Serialize, Deserialize)]
pub struct Pack<M> {
    /// Its parts are `<stem>.<index>.parquet`. No stem is used twice, so they can be cached.
    stem: String,
    /// When it was made, by the store's clock.
    made_ms: i64,
    /// What [identifies](apiary_table::Checksums::identify) each part. The first release kept none.
    #[serde(default)]
    checksums: Vec<Option<u32>>,
    /// What its parts hold.
    pub manifest: M,
    /// All the times of its rows.
    pub span: Range<i64>,
    /// What it was made of, in order of time.
    pub members: Vec<Member<M>>,
}

/// One of the things that a pack is made of.
#[derive(Debug, Clone, PartialEq, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum Member<M> {
    /// The key of a data file.
    File(String),
    /// A smaller pack.
    Pack(Pack<M>),
}

impl<M> Member<M> {
    fn files(&self) -> Box<dyn Iterator<Item = &str> + '_> {
        match self {
            Member::File(key) => Box::new(std::iter::once(key.as_str())),
            Member::Pack(pack) => Box::new(pack.files()),
        }
    }
}

impl<M> Pack<M> {
    /// Where one of its parts is in the bucket.
    pub fn key(&self, part: usize) -> String {
        format!("{}.{part}.parquet", self.stem)
    }

    /// What tells that part from any other file.
    pub fn checksum(&self, part: usize) -> Option<u32> {
        *self.checksums.get(part)?
    }

    /// A pack without them could hold another's bytes, so it is done without, and made again.
    fn has_checksums(&self) -> bool {
        let has_checksums = |member: &Member<M>| match member {
            Member::File(_) => true,
            Member::Pack(pack) => pack.has_checksums(),
        };
        !self.checksums.is_empty() && self.members.iter().all(has_checksums)
    }

    /// The keys of all the data files that it stands for.
    pub fn files(&self) -> impl Iterator<Item = &str> {
        self.members.iter().flat_map(Member::files)
    }

    /// Whether it may be read in place of its files by a query of `snapshot`.
    pub fn holds_for(&self, snapshot: &Snapshot) -> bool {
        self.files().all(|key| snapshot.file(key).is_some())
    }
}

/// The packs of one table that are part of no other.
#[derive(Debug, PartialEq, Serialize, Deserialize)]
pub struct Index<M>(pub Vec<Pack<M>>);

impl<M> Default for Index<M> {
    fn default() -> Self {
        Index(Vec::new())
    }
}

/// The index of each table that a statement reads.
pub type Indexes<M> = BTreeMap<TableName, Arc<Index<M>>>;

fn folder(table: &TableName) -> String {
    format!("packs/{table}")
}

/// The number is that of the format.
fn index_key(table: &TableName) -> String {
    format!("{}/index.1", folder(table))
}

/// Whether `key` is that of a part of some pack.
pub fn is_pack_key(key: &str) -> bool {
    let name = key.strip_prefix("packs/").and_then(|rest| rest.split_once('/'));
    let parts = name.and_then(|(_table, name)| name.strip_suffix(".parquet")?.split_once('.'));
    parts.is_some_and(|(stem, part)| is_hex(stem, 32) && is_decimal(part))
}

impl<M: Manifest> Index<M> {
    /// One that is missing or damaged is empty.
    async fn read(bucket: &Bucket, table: &TableName) -> apiary_bucket::Result<Self> {
        // The first reply may have been garbled on its way.
        for _ in 0..2 {
            let Some(object) = bucket.get(&index_key(table)).await? else { break };
            if let Some(index) = Index::decode(&object.bytes) {
                return Ok(index);
            }
        }
        Ok(Index::default())
    }

    fn encode(&self) -> Bytes {
        let json = serde_json::to_vec(self).expect("an index is plain data");
        let body = zstd::bulk::compress(&json, 3).expect("anything can be compressed");
        [blake3::hash(&body).as_bytes(), &body[..]].concat().into()
    }

    /// A wrong name, or one that is there twice, would miscount that file's rows.
    fn decode(bytes: &[u8]) -> Option<Self> {
        let (hash, body) = bytes.split_first_chunk()?;
        (blake3::hash(body).as_bytes() == hash).then_some(())?;
        let (decoder, mut json) = (zstd::Decoder::with_buffer(body).ok()?, Vec::new());
        decoder.take(MOST_INDEX_BYTES).read_to_end(&mut json).ok()?;
        let mut index: Self = serde_json::from_slice(&json).ok()?;
        index.0.retain(Pack::has_checksums);
        let mut seen = BTreeSet::new();
        let is_sound = index.0.iter().flat_map(Pack::files).all(|key| seen.insert(key));
        is_sound.then_some(index)
    }
}

/// The indexes that this node has read.
#[derive(Debug)]
pub struct Packs<M> {
    bucket: Bucket,
    fan_in: usize,
    known: Mutex<BTreeMap<TableName, Reading<M>>>,
}

/// An index, and when it was read.
type Reading<M> = (Arc<Index<M>>, Moment);

impl<M: Manifest> Packs<M> {
    /// For tables that are packed at `pace`.
    pub fn new(bucket: Bucket, pace: Pace) -> Self {
        Packs { bucket, fan_in: pace.fan_in, known: Mutex::default() }
    }

    /// Reads again those that it knows and that are stale. A query does this while it waits for the
    /// ledger, which takes longer.
    pub async fn refresh(&self, tables: impl Iterator<Item = &TableName>) {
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
    pub async fn of(&self, snapshots: Vec<&Snapshot>) -> Indexes<M> {
        let large = snapshots.into_iter().filter(|snapshot| snapshot.files().len() >= self.fan_in);
        let indexes = large.map(Snapshot::name).map(|table| async move {
            let known = self.known.lock().get(table).map(|(index, _)| Arc::clone(index));
            match known {
                Some(index) => (table.clone(), index),
                None => (table.clone(), self.read(table).await),
            }
        });
        join_all(indexes).await.into_iter().collect()
    }

    async fn read(&self, table: &TableName) -> Arc<Index<M>> {
        let Ok(index) = Index::read(&self.bucket, table).await else { return Arc::default() };
        let index = Arc::new(index);
        self.known.lock().insert(table.clone(), (Arc::clone(&index), self.bucket.env().now()));
        index
    }

    /// Does without the pack whose part `key` could not be read, and has it made again.
    pub async fn discard(&self, key: &str) {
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
