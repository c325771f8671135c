//! The Parquet files that hold a table's rows.

mod builder;
pub(crate) mod checksums;
mod contents;
mod copy;
mod encodings;
mod incompressible;
pub(crate) mod key_ranges;
mod long_values;
mod page_filters;
mod pages;
mod row_groups;
mod row_hash;
mod sorted_layout;
pub(crate) mod summaries;
mod tail;
mod writer;

use std::collections::BTreeMap;
use std::sync::OnceLock;

use apiary_bucket::Bucket;
use arrow::datatypes::Schema;

pub(crate) use self::builder::{Encoded, FileBuilder};
pub use self::checksums::{Checksums, FileChecksum, WholeChecksum};
pub use self::contents::{Contents, row_bytes};
pub(crate) use self::contents::{Handling, conform};
pub use self::encodings::encodings;
pub use self::incompressible::Incompressible;
pub use self::long_values::ValueSizes;
pub use self::page_filters::{PageFilters, ValueFilter};
pub(crate) use self::row_groups::RowGroups;
pub(crate) use self::row_hash::{row_hashes, value_hashes};
pub use self::sorted_layout::SortedLayout;
pub use self::summaries::{Summaries, Summariser};
pub use self::writer::ParquetWriter;
use crate::delta::actions::Add;
use crate::delta::stats;
use crate::{ColumnStats, Definition, Error, Result, TableName};

/// A file of a table. It never changes, and its key is never used again.
#[derive(Debug)]
pub struct DataFile {
    /// Where it is in the bucket.
    pub key: String,
    /// Its size.
    pub size_bytes: u64,
    /// How many rows it has.
    pub rows: u64,
    pub(crate) add: Add,
    /// Parsed on first use, since a node that only writes never needs them.
    columns: OnceLock<Box<[ColumnStats]>>,
}

impl DataFile {
    pub(crate) fn new(table: &TableName, add: Add) -> Result<DataFile> {
        let key = table.file_key(&add.path);
        let rows = stats::rows(&add.stats).map_err(|error| Error::damaged(&key, error))?;
        Ok(DataFile { key, size_bytes: add.size, rows, add, columns: OnceLock::new() })
    }

    /// What is known of the column at `index` in the table's `schema`.
    pub fn column_stats(&self, schema: &Schema, index: usize) -> &ColumnStats {
        const UNKNOWN: &ColumnStats = &ColumnStats { min: None, max: None, null_count: None };
        let columns = self.columns.get_or_init(|| stats::columns(&self.add.stats, schema));
        columns.get(index).unwrap_or(UNKNOWN)
    }

    /// What compaction has recorded of it, if it is sorted as `definition` asks.
    pub fn sorted_layout(&self, definition: &Definition) -> Option<SortedLayout> {
        SortedLayout::from_tags(&self.add.tags, definition)
    }

    /// The store's Last-Modified of a version by which all of its rows had been committed. A file
    /// that has never been compacted has none.
    pub fn committed_by_ms(&self) -> Option<i64> {
        sorted_layout::committed_by_ms(&self.add.tags)
    }

    /// The time that the store had stated by then, if that is much later.
    pub(crate) fn stated_by_ms(&self) -> Option<i64> {
        sorted_layout::stated_by_ms(&self.add.tags)
    }

    /// The same file, as if it had never been summarised.
    pub(crate) fn without_summaries(&self) -> DataFile {
        let mut add = self.add.clone();
        summaries::forget(&mut add.tags);
        DataFile { key: self.key.clone(), add, columns: OnceLock::new(), ..*self }
    }

    /// The columns that have strings of over 256 bytes. A file from an earlier release does not say.
    pub fn long_values(&self) -> impl Iterator<Item = (&str, ValueSizes)> {
        long_values::from_tags(&self.add.tags)
    }

    /// The tag that keeps the age of its rows, for a copy of them that has to be sorted again.
    pub(crate) fn age_tags(&self) -> BTreeMap<String, String> {
        sorted_layout::age_tags(&self.add.tags)
    }

    /// Its size, or more if it has long strings that compress very well.
    pub fn weight_bytes(&self) -> u64 {
        let row_bytes: usize = self.long_values().map(|(_, sizes)| sizes.mean).sum();
        let text_bytes = self.rows.saturating_mul(row_bytes as u64);
        self.size_bytes.max(text_bytes / long_values::BEST_COMPRESSION as u64)
    }

    /// The tags for a copy of it that lacks some of its rows.
    pub(crate) fn tags_for_copy(&self, definition: &Definition) -> BTreeMap<String, String> {
        sorted_layout::inherited(&self.add.tags, definition)
    }

    /// The tags of its `add` action.
    pub fn tags(&self) -> &BTreeMap<String, String> {
        &self.add.tags
    }

    /// The description of its summaries, if it has any.
    pub fn summaries(&self) -> Option<&str> {
        self.add.tags.get(summaries::TAG).map(String::as_str)
    }

    /// Whether it has summaries, but was written by a build that kept less in them.
    pub fn has_outdated_summaries(&self) -> bool {
        summaries::are_outdated(self)
    }

    /// Where the summary with this `index` is in the bucket.
    pub fn summary_key(&self, index: usize) -> String {
        TableName::summary_key(&self.key, index)
    }

    /// Whether an earlier release wrote it, and queries would do better if it were written again.
    pub fn is_outdated(&self) -> bool {
        self.has_outdated_summaries() || matches!(self.checksum(), Some(FileChecksum::OfWhole(_)))
    }

    /// What tells it from any other file.
    pub fn checksum(&self) -> Option<FileChecksum> {
        checksums::for_queries(self.tags(), self.tags().get(checksums::FILE_TAG)?, self.size_bytes)
    }

    /// The same of the summary with this `index` and size.
    pub fn summary_checksum(&self, index: usize, size_bytes: u64) -> Option<FileChecksum> {
        checksums::for_queries(self.tags(), summaries::checksums(self).nth(index)?, size_bytes)
    }

    /// Whether `key` is that of some file's summary.
    pub fn is_summary_key(key: &str) -> bool {
        TableName::is_summary_key(key)
    }

    /// The store's time of its upload, as its writer estimated it. A hint.
    pub fn uploaded_ms(&self) -> i64 {
        self.add.modification_time
    }
}

/// Deletes files that no version has added or ever can. What cannot be deleted now is only garbage.
pub(crate) async fn discard(bucket: &Bucket, table: &TableName, files: &[Add]) {
    let keys: Vec<_> = files.iter().map(|file| table.file_key(&file.path)).collect();
    if let Err(error) = bucket.delete(&keys).await {
        tracing::debug!(%table, %error, "cannot delete unused files");
    }
}
