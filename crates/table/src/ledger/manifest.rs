//! A manifest: the entries of some files that are neighbours in order of path.
//!
//! A path begins with the version at which its file was written, so a manifest is a period of the table's
//! life, and one of long ago seldom changes. It is named by the hash of its bytes. Nodes that hold the same
//! name therefore hold the same entries, and the name is also the checksum.

use std::fmt;
use std::sync::{Arc, OnceLock};

use arrow::datatypes::Schema;
use bytes::Bytes;
use serde::{Deserialize, Serialize};

use super::files::Totals;
use crate::data_file::Entries;
use crate::{ColumnStats, DataFile, TableName};

#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) struct ManifestId(#[serde(with = "hex")] [u8; 16]);

impl ManifestId {
    fn of(bytes: &[u8]) -> ManifestId {
        ManifestId(*blake3::hash(bytes).as_bytes().first_chunk().expect("a hash has 32 bytes"))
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
    table: TableName,
    stored: Stored,
    files: OnceLock<Vec<Arc<DataFile>>>,
}

#[derive(Serialize, Deserialize)]
struct Stored {
    first_path: String,
    last_path: String,
    files: usize,
    totals: Totals,
    entries: Arc<Entries>,
}

impl Manifest {
    /// `files` are in order of path, and there is at least one.
    pub(super) fn of(table: &TableName, files: &[Arc<DataFile>]) -> Manifest {
        let stored = Stored {
            first_path: files[0].path().to_owned(),
            last_path: files[files.len() - 1].path().to_owned(),
            files: files.len(),
            totals: files.iter().map(|it| Totals::of(it)).fold(Totals::default(), Totals::plus),
            entries: Arc::new(Entries::of(files)),
        };
        let id = ManifestId::of(&stored.encode());
        Manifest { id, table: table.clone(), stored, files: OnceLock::new() }
    }

    pub(crate) fn encode(&self) -> Bytes {
        self.stored.encode()
    }

    /// `None` unless `bytes` are the manifest with this `id`.
    pub(crate) fn decode(table: &TableName, id: ManifestId, bytes: &[u8]) -> Option<Manifest> {
        let stored = (ManifestId::of(bytes) == id).then(|| postcard::from_bytes(bytes).ok())??;
        Some(Manifest { id, table: table.clone(), stored, files: OnceLock::new() })
    }

    pub(super) fn len(&self) -> usize {
        self.stored.files
    }

    /// How many rows its files have.
    pub fn rows(&self) -> u64 {
        self.stored.totals.rows
    }

    pub(super) fn totals(&self) -> Totals {
        self.stored.totals
    }

    /// What is known of the column at `index` in the table's `schema`, in all of its files together.
    pub fn column_stats(&self, schema: &Schema, index: usize) -> &ColumnStats {
        let known = schema.fields().get(index).and_then(|it| self.stored.entries.total_stats(it));
        known.unwrap_or(ColumnStats::UNKNOWN)
    }

    /// Whether any of its files has [long values](DataFile::long_values).
    pub fn has_long_values(&self) -> bool {
        self.stored.entries.has_long_values()
    }

    pub(super) fn last_path(&self) -> &str {
        &self.stored.last_path
    }

    pub(super) fn files(&self) -> &[Arc<DataFile>] {
        self.files.get_or_init(|| self.stored.entries.files(&self.table))
    }

    /// The files, for whoever reads all that is known of them. What that decompresses goes with them.
    pub(super) fn files_to_read_once(&self) -> Vec<Arc<DataFile>> {
        let copy: Stored = postcard::from_bytes(&self.encode()).expect("it has just been encoded");
        copy.entries.files(&self.table)
    }

    pub(super) fn get(&self, path: &str) -> Option<&Arc<DataFile>> {
        let files = (*self.stored.first_path <= *path).then(|| self.files())?;
        let folder_bytes = files[0].key.len() - self.stored.first_path.len();
        files.get(files.binary_search_by(|file| file.key[folder_bytes..].cmp(path)).ok()?)
    }
}

impl Stored {
    fn encode(&self) -> Bytes {
        postcard::to_stdvec(self).expect("a manifest is plain data").into()
    }
}

impl fmt::Debug for Manifest {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "Manifest({}, {} files)", self.id, self.len())
    }
}
