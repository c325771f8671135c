//! A manifest: the entries of some files that are neighbours in order of path.
//!
//! A path begins with the version at which its file was written, so a manifest is a period of the table's
//! life, and one of long ago seldom changes. It is named by the hash of its bytes. Nodes that hold the same
//! name therefore hold the same entries, and the name is also the checksum.
//!
//! The [old manifests](super::old_manifests) of a large table are known by their headers until they are needed.

use std::collections::BTreeMap;
use std::fmt;
use std::sync::{Arc, OnceLock};

use apiary_bucket::Bucket;
use arrow::datatypes::{DataType, Field, Schema};
use bytes::Bytes;
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};

use super::files::Totals;
use crate::data_file::Entries;
use crate::{Bound, ColumnStats, DataFile, Outline, Result, TableName};

#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) struct ManifestId(#[serde(with = "hex")] [u8; 16]);

impl ManifestId {
    pub(super) fn of(bytes: &[u8]) -> ManifestId {
        ManifestId(*blake3::hash(bytes).as_bytes().first_chunk().expect("a hash has 32 bytes"))
    }

    /// The bytes that have this hash, unless they are lost or damaged.
    pub(super) async fn read(self, bucket: &Bucket, table: &TableName) -> Result<Option<Bytes>> {
        let key = table.manifest_key(self);
        // The first reply may have been garbled on its way.
        for _ in 0..2 {
            let Some(object) = bucket.get(&key).await? else { return Ok(None) };
            if ManifestId::of(&object.bytes) == self {
                return Ok(Some(object.bytes));
            }
        }
        tracing::warn!(key, "deleting a damaged manifest, so that it is written again");
        bucket.delete(&[key]).await.ok();
        Ok(None)
    }
}

impl fmt::Display for ManifestId {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str(&hex::encode(self.0))
    }
}

/// Some hundreds of a table's files, which a query can pass over together.
pub struct Manifest {
    pub(crate) id: ManifestId,
    pub(super) table: TableName,
    extent: Extent,
    entries: OnceLock<Arc<Entries>>,
    files: OnceLock<Vec<Arc<DataFile>>>,
    outlines: Mutex<Option<Outlines>>,
    /// Set from the start if the entries are not.
    stats: OnceLock<Stats>,
    /// Set if it was made from a [`Header`].
    source: Option<Source>,
}

/// Those of the files, and the name of the time column that they are by.
type Outlines = (Option<String>, Arc<[Outline]>);

#[derive(Debug, Clone, PartialEq, Serialize, Deserialize)]
struct Extent {
    first_path: String,
    last_path: String,
    files: usize,
    totals: Totals,
}

/// What a query asks of a manifest before it wants its entries.
#[derive(Debug, Clone, Serialize, Deserialize)]
struct Stats {
    /// The bounds of each column of times.
    times: BTreeMap<String, (i64, i64)>,
    has_long_values: bool,
}

/// All that is known of a manifest whose entries have not been fetched.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub(crate) struct Header {
    pub(super) id: ManifestId,
    extent: Extent,
    stats: Stats,
}

struct Source {
    bucket: Bucket,
    times: BTreeMap<String, ColumnStats>,
    /// Held by whoever fetches the entries.
    fetching: tokio::sync::Mutex<()>,
}

#[derive(Serialize, Deserialize)]
struct Stored {
    extent: Extent,
    entries: Arc<Entries>,
}

impl Manifest {
    /// `files` are in order of path, and there is at least one.
    pub(super) fn of(table: &TableName, files: &[Arc<DataFile>]) -> Manifest {
        let extent = Extent {
            first_path: files[0].path().to_owned(),
            last_path: files[files.len() - 1].path().to_owned(),
            files: files.len(),
            totals: files.iter().map(|it| Totals::of(it)).fold(Totals::default(), Totals::plus),
        };
        let stored = Stored { extent, entries: Arc::new(Entries::of(files)) };
        Manifest::new(table, ManifestId::of(&stored.encode()), stored)
    }

    fn new(table: &TableName, id: ManifestId, Stored { extent, entries }: Stored) -> Manifest {
        let (files, outlines, stats, source) = Default::default();
        let (table, entries) = (table.clone(), entries.into());
        Manifest { id, table, extent, entries, files, outlines, stats, source }
    }

    /// A manifest whose entries are left in `bucket` until they are [fetched](Manifest::fetch).
    pub(super) fn unfetched(table: &TableName, header: Header, bucket: &Bucket) -> Manifest {
        let (Header { id, extent, stats }, (entries, files, outlines)) =
            (header, Default::default());
        let times = stats.times.iter().map(|(name, &(first, last))| {
            let (min, max) = (Some(Bound::Int(first)), Some(Bound::Int(last)));
            (name.clone(), ColumnStats { min, max, null_count: None })
        });
        let source = Some(Source {
            bucket: bucket.clone(),
            times: times.collect(),
            fetching: Default::default(),
        });
        let (table, stats) = (table.clone(), stats.into());
        Manifest { id, table, extent, entries, files, outlines, stats, source }
    }

    /// If it is unfetched, a copy that can be fetched without this one's gaining any entries.
    pub(super) fn unfetched_copy(&self) -> Option<Manifest> {
        let bucket = self.bucket().filter(|_| !self.is_fetched())?;
        Some(Manifest::unfetched(&self.table, self.header(), bucket))
    }

    pub(super) fn header(&self) -> Header {
        let stats = self.stats.get_or_init(|| Stats {
            times: self.entries().time_bounds(),
            has_long_values: self.entries().has_long_values(),
        });
        Header { id: self.id, extent: self.extent.clone(), stats: stats.clone() }
    }

    pub(crate) fn encode(&self) -> Bytes {
        Stored { extent: self.extent.clone(), entries: self.entries().clone() }.encode()
    }

    /// `None` unless `bytes` are the manifest with this `id`.
    pub(crate) fn decode(table: &TableName, id: ManifestId, bytes: &[u8]) -> Option<Manifest> {
        let stored = (ManifestId::of(bytes) == id).then(|| postcard::from_bytes(bytes).ok())??;
        Some(Manifest::new(table, id, stored))
    }

    /// The manifest with this `id`, unless it is lost or damaged.
    pub(super) async fn read(
        bucket: &Bucket,
        table: &TableName,
        id: ManifestId,
    ) -> Result<Option<Manifest>> {
        let stored = id.read(bucket, table).await?.and_then(|it| postcard::from_bytes(&it).ok());
        Ok(stored.map(|stored| Manifest::new(table, id, stored)))
    }

    pub(crate) fn is_fetched(&self) -> bool {
        self.entries.get().is_some()
    }

    /// Where its entries come from, if it was made without them.
    pub(crate) fn bucket(&self) -> Option<&Bucket> {
        self.source.as_ref().map(|source| &source.bucket)
    }

    /// Fetches its entries if need be. Returns false if they are lost or damaged.
    pub(super) async fn fetch(&self) -> Result<bool> {
        let Some(Source { bucket, fetching, .. }) = &self.source else { return Ok(true) };
        let _alone = fetching.lock().await;
        Ok(self.is_fetched()
            || Manifest::read(bucket, &self.table, self.id)
                .await?
                .is_some_and(|it| self.fill_from(&it)))
    }

    /// Takes the entries of `other`, if that has the same files.
    pub(super) fn fill_from(&self, other: &Manifest) -> bool {
        let is_same = self.extent == other.extent;
        if is_same {
            self.entries.get_or_init(|| other.entries().clone());
        }
        is_same
    }

    fn entries(&self) -> &Arc<Entries> {
        self.entries.get().expect("a manifest is fetched before its entries are read")
    }

    /// How many files it has.
    pub fn file_count(&self) -> usize {
        self.extent.files
    }

    /// How many rows its files have.
    pub fn rows(&self) -> u64 {
        self.extent.totals.rows
    }

    pub(crate) fn totals(&self) -> Totals {
        self.extent.totals
    }

    /// What is known of the column at `index` in the table's `schema`, in all of its files together.
    pub fn column_stats(&self, schema: &Schema, index: usize) -> &ColumnStats {
        let known = schema.fields().get(index).and_then(|field| match self.entries.get() {
            Some(entries) => entries.total_stats(field),
            None if matches!(field.data_type(), DataType::Timestamp(..)) => {
                self.source.as_ref()?.times.get(field.name())
            }
            None => None,
        });
        known.unwrap_or(ColumnStats::UNKNOWN)
    }

    pub(crate) fn stats_of_each(&self, field: &Field) -> &[ColumnStats] {
        self.entries().stats_of_each(field)
    }

    /// That of each file, in a table whose time column is `time`.
    pub(crate) fn outlines(&self, time: Option<&Field>) -> Arc<[Outline]> {
        let (mut known, name) = (self.outlines.lock(), time.map(Field::name));
        known.take_if(|(theirs, _)| theirs.as_ref() != name);
        Arc::clone(&known.get_or_insert_with(|| (name.cloned(), self.entries().outlines(time))).1)
    }

    /// Whether any of its files has [long values](DataFile::long_values).
    pub fn has_long_values(&self) -> bool {
        self.stats.get().map_or_else(|| self.entries().has_long_values(), |it| it.has_long_values)
    }

    pub(crate) fn last_path(&self) -> &str {
        &self.extent.last_path
    }

    /// Whether `path` lies between its first and its last.
    pub(crate) fn spans(&self, path: &str) -> bool {
        *self.extent.first_path <= *path && *path <= *self.extent.last_path
    }

    pub(crate) fn files(&self) -> &[Arc<DataFile>] {
        self.files.get_or_init(|| self.entries().files(&self.table))
    }

    /// The files, for whoever reads all that is known of them. What that decompresses goes with them.
    pub(super) fn files_to_read_once(&self) -> Vec<Arc<DataFile>> {
        let copy: Stored = postcard::from_bytes(&self.encode()).expect("it has just been encoded");
        copy.entries.files(&self.table)
    }

    pub(super) fn get(&self, path: &str) -> Option<&Arc<DataFile>> {
        self.place_of(path).map(|place| &self.files()[place])
    }

    pub(crate) fn place_of(&self, path: &str) -> Option<usize> {
        let files = self.spans(path).then(|| self.files())?;
        let folder_bytes = files[0].key.len() - self.extent.first_path.len();
        files.binary_search_by(|file| file.key[folder_bytes..].cmp(path)).ok()
    }
}

impl Stored {
    fn encode(&self) -> Bytes {
        postcard::to_stdvec(self).expect("a manifest is plain data").into()
    }
}

impl fmt::Debug for Manifest {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "Manifest({}, {} files)", self.id, self.file_count())
    }
}
