//! Kept partial results: what one query computed from some files, left in the bucket for the next.
//!
//! A *partial* is one object. It holds the result of some computation, its [`Shape`], for each period
//! of time, and says which files' rows went into each ([`Extent`]). Files never change, so that is true
//! for ever, and a query takes from it only periods all of whose files it would have read. Like
//! packs, partials therefore need no place in the ledger, no fence and no pin. They are found by a
//! listing, any node may write one, and any may be deleted at any time.
//!
//! Whoever writes one first makes room for it within the table's [`Limits`]. One that is old is
//! deleted; a query that still uses it writes it again in good time.
//!
//! This module names, stores, lists and deletes partials. What a cell *means* is the query engine's business.

mod expiry;
mod extent;
mod file;

use std::collections::BTreeMap;
use std::fmt;
use std::ops::RangeInclusive;
use std::sync::Arc;
use std::time::Duration;

use apiary_bucket::{Bucket, Findings, Listed, Moment, Object, Result};
use apiary_table::{Checksums, Snapshot, TableName};
use bytes::Bytes;
use futures::{StreamExt, TryStreamExt, stream};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tokio::sync::Semaphore;

pub use self::expiry::Expiry;
pub use self::extent::Extent;
pub use self::file::{FilesHash, Sources};

/// How soon a node sees what another has kept.
const LISTING_FRESH_FOR: Duration = Duration::from_secs(5);
/// Beyond this many tables, stale listings are forgotten. Nothing else forgets those of dropped tables.
const MOST_LISTINGS: usize = 256;
/// A query looks into no more than this many of its shape, the newest.
const MOST_CANDIDATES: usize = 16;
/// Each holds its bytes in memory, and shares the uplink with writes.
const WRITES_AT_ONCE: usize = 2;

/// A hash of all that a result depends on, but for which rows of its table went into it.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Shape(pub u128);

/// How much is kept for each table. No answer depends on it.
#[derive(Debug, Clone, Copy)]
pub struct Limits {
    /// How long after it was written a partial is deleted.
    pub lifetime: Duration,
    /// How many there may be.
    pub objects: usize,
    /// They may take this much room whatever the size of the table,
    pub bytes: u64,
    /// or one part in this many of the table's own.
    pub one_part_in: u64,
}

impl Default for Limits {
    /// A weekly report finds last week's, and one page of a listing shows them all.
    fn default() -> Limits {
        let lifetime = Duration::from_secs(16 * 24 * 60 * 60);
        Limits { lifetime, objects: 900, bytes: 64 << 20, one_part_in: 32 }
    }
}

impl Limits {
    /// The room for the partials of the table that `snapshot` is of.
    pub fn bytes_for(&self, snapshot: &Snapshot) -> u64 {
        let table_bytes = snapshot.size_bytes();
        self.bytes.max(table_bytes / self.one_part_in)
    }
}

/// What can be told of a partial from its key.
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct Name {
    /// The table whose rows it is of.
    pub table: TableName,
    /// What was computed.
    pub shape: Shape,
    /// From its first period to its last.
    pub periods: RangeInclusive<i64>,
    /// How many rows it holds.
    pub cells: u64,
    /// About how many rows were read to make it.
    pub source_rows: u64,
    /// Random. No key is used twice, so its bytes can be cached.
    pub nonce: u64,
}

impl fmt::Display for Name {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Name { table, shape: Shape(shape), periods, cells, source_rows, nonce } = self;
        let (folder, first, last) = (folder(table), periods.start(), periods.end());
        write!(
            formatter,
            "{folder}/{shape:032x}.{first}.{last}.{cells}.{source_rows}.{nonce:016x}.parquet"
        )
    }
}

impl Name {
    /// `None` if `key` is not that of a partial.
    pub fn parse(key: &str) -> Option<Name> {
        let (table, name) = key.strip_prefix("partials/")?.split_once('/')?;
        let [shape, first, last, cells, rows, nonce, _] = name.split('.').collect::<Vec<_>>()[..]
        else {
            return None;
        };
        let name = Name {
            table: table.parse().ok()?,
            shape: Shape(u128::from_str_radix(shape, 16).ok()?),
            periods: first.parse().ok()?..=last.parse().ok()?,
            cells: cells.parse().ok()?,
            source_rows: rows.parse().ok()?,
            nonce: u64::from_str_radix(nonce, 16).ok()?,
        };
        (name.to_string() == key).then_some(name)
    }
}

fn folder(table: &TableName) -> String {
    format!("partials/{table}")
}

/// The partials below `folder`, without whatever else lies there.
async fn list(bucket: &Bucket, folder: &str) -> Result<Vec<Listed>> {
    let mut objects = bucket.list(folder).await?;
    objects.retain(|object| Name::parse(&object.key).is_some());
    Ok(objects)
}

/// Whether `key` is in the folder of partials.
pub fn is_partial_key(key: &str) -> bool {
    key.starts_with("partials/")
}

/// Reads every partial in `bucket`, and names those that do not match their checksums.
pub async fn survey(bucket: &Bucket) -> Result<Findings> {
    const AT_ONCE: usize = 8;
    let reads =
        stream::iter(list(bucket, "partials").await?).map(async |Listed { key, .. }| {
            let matches = |object: Object| Checksums::matches_file(&object.bytes);
            let is_sound = bucket.get(&key).await?.is_none_or(matches)
                || bucket.reading_twice().get(&key).await?.is_none_or(matches);
            Ok((!is_sound).then(|| (key, "it does not match its checksums".to_owned())))
        });
    let damaged: Result<Vec<_>> = reads.buffered(AT_ONCE).try_collect().await;
    Ok(Findings { harmless: damaged?.into_iter().flatten().collect(), ..Findings::default() })
}

/// A partial that was in the bucket a moment ago.
#[derive(Debug, Clone)]
pub struct Found {
    /// Its key.
    pub name: Name,
    /// Its length.
    pub size_bytes: u64,
    /// Whether it has had half of its life, so that whoever still needs it should write it again.
    pub is_ageing: bool,
}

#[derive(Debug, Default)]
struct Listing {
    objects: Vec<Listed>,
    read_at: Option<Moment>,
}

/// One node's way to the partials of all tables. Clones share everything.
#[derive(Debug, Clone)]
pub struct Partials {
    bucket: Bucket,
    limits: Limits,
    listings: Arc<Mutex<BTreeMap<TableName, Arc<tokio::sync::Mutex<Listing>>>>>,
    writes: Arc<Semaphore>,
}

impl Partials {
    /// Those in `bucket`.
    pub fn new(bucket: Bucket, limits: Limits) -> Partials {
        let writes = Arc::new(Semaphore::new(WRITES_AT_ONCE));
        Partials { bucket, limits, listings: Arc::default(), writes }
    }

    /// How much it keeps.
    pub fn limits(&self) -> &Limits {
        &self.limits
    }

    /// Starts to list the partials of `table`, for a query that is waiting for the ledger and will then look for some.
    pub fn anticipate(&self, table: &TableName) {
        let (this, table) = (self.clone(), table.clone());
        self.bucket.spawn(async move { this.listing(&table).await.map(drop) }).detach();
    }

    /// The partials of `shape` that have some of `periods`, the newest first.
    pub async fn find(
        &self,
        table: &TableName,
        shape: Shape,
        periods: RangeInclusive<i64>,
    ) -> Result<Vec<Found>> {
        let listing = self.listing(table).await?;
        let mut objects: Vec<_> = listing.objects.iter().collect();
        objects.sort_by_key(|object| std::cmp::Reverse(object.last_modified));
        let found = objects.into_iter().filter_map(|object| {
            let name = Name::parse(&object.key).filter(|name| name.shape == shape)?;
            let overlaps =
                name.periods.start() <= periods.end() && periods.start() <= name.periods.end();
            let is_ageing = self.age(object) > self.limits.lifetime / 2;
            overlaps.then_some(Found { name, size_bytes: object.size_bytes, is_ageing })
        });
        Ok(found.take(MOST_CANDIDATES).collect())
    }

    /// For the [`Name`] of a new one.
    pub fn nonce(&self) -> u64 {
        self.bucket.env().random_u64()
    }

    /// Writes what `encode` makes in the background, unless this node is busy writing others.
    pub fn keep_later(
        &self,
        name: Name,
        room_bytes: u64,
        encode: impl FnOnce() -> Option<Bytes> + Send + 'static,
    ) {
        let Ok(turn) = Arc::clone(&self.writes).try_acquire_owned() else { return };
        let this = self.clone();
        let write = async move {
            let _turn = turn;
            if let Some(bytes) = this.bucket.env().compute(encode).await
                && let Err(error) = this.keep(&name, bytes, room_bytes).await
            {
                tracing::debug!(%error, "cannot keep a partial result");
            }
        };
        self.bucket.spawn(write).detach();
    }

    /// Returns once none is being written.
    pub async fn until_written(&self) {
        self.writes.acquire_many(WRITES_AT_ONCE as u32).await.ok();
    }

    /// Writes a partial, once its table's others leave room for it within `room_bytes`.
    ///
    /// Nodes that do this at the same time do not see each other's, so each can overshoot by what
    /// it writes while its listing is fresh. The next writer makes up for that.
    async fn keep(&self, name: &Name, bytes: Bytes, room_bytes: u64) -> Result<()> {
        let (key, size_bytes) = (name.to_string(), bytes.len() as u64);
        let Some(room_bytes) = room_bytes.checked_sub(size_bytes) else { return Ok(()) };
        let objects = self.listing(&name.table).await?.objects.clone();
        let surplus = self.surplus(objects, self.limits.objects.saturating_sub(1), room_bytes);
        self.delete(&name.table, &surplus).await?;
        self.bucket.giving_way().put(&key, bytes).await?;
        let listing = self.slot(&name.table);
        let objects = &mut listing.lock().await.objects;
        objects.retain(|object| object.key != key);
        objects.push(Listed { key, size_bytes, last_modified: self.bucket.store_time() });
        Ok(())
    }

    /// Does without the partial at `key`, which could not be read.
    pub async fn discard(&self, key: &str) {
        if let Some(Name { table, .. }) = Name::parse(key)
            && let Err(error) = self.delete(&table, &[key.to_owned()]).await
        {
            tracing::debug!(%error, "cannot delete a damaged partial result");
        }
    }

    /// The keys of those `objects` that must go, for so many to be left in so much room. What goes
    /// first is what spared the fewest rows for its age.
    fn surplus(&self, mut objects: Vec<Listed>, mut count: usize, mut bytes: u64) -> Vec<String> {
        let worth = |object: &Listed| {
            let rows = Name::parse(&object.key).map_or(0, |name| name.source_rows);
            rows / (self.age(object).as_secs() + 60)
        };
        objects.sort_by_cached_key(|object| std::cmp::Reverse(worth(object)));
        objects.retain(|object| {
            let stays =
                count > 0 && object.size_bytes <= bytes && self.age(object) < self.limits.lifetime;
            if stays {
                (count, bytes) = (count - 1, bytes - object.size_bytes);
            }
            !stays
        });
        objects.into_iter().map(|object| object.key).collect()
    }

    async fn delete(&self, table: &TableName, keys: &[String]) -> Result<()> {
        if keys.is_empty() {
            return Ok(());
        }
        self.slot(table).lock().await.objects.retain(|object| !keys.contains(&object.key));
        self.bucket.delete(keys).await
    }

    /// One request serves all the queries that wait for it.
    async fn listing(&self, table: &TableName) -> Result<tokio::sync::OwnedMutexGuard<Listing>> {
        let mut listing = self.slot(table).lock_owned().await;
        if self.is_stale(&listing) {
            listing.objects = list(&self.bucket, &folder(table)).await?;
            listing.read_at = Some(self.bucket.env().now());
        }
        Ok(listing)
    }

    fn slot(&self, table: &TableName) -> Arc<tokio::sync::Mutex<Listing>> {
        let mut listings = self.listings.lock();
        if listings.len() >= MOST_LISTINGS && !listings.contains_key(table) {
            listings.retain(|_, listing| {
                Arc::get_mut(listing).is_none_or(|unused| !self.is_stale(unused.get_mut()))
            });
        }
        Arc::clone(listings.entry(table.clone()).or_default())
    }

    fn is_stale(&self, listing: &Listing) -> bool {
        listing.read_at.is_none_or(|at| self.bucket.env().since(at) > LISTING_FRESH_FOR)
    }

    /// By the store's clock. One from the future, after that has leapt back, ages too.
    fn age(&self, object: &Listed) -> Duration {
        (self.bucket.store_time() - object.last_modified).abs().to_std().unwrap_or_default()
    }
}
