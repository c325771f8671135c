//! The Parquet files that hold a table's rows.

mod builder;
pub(crate) mod checksums;
mod contents;
mod copy;
mod encodings;
mod entries;
pub(crate) mod heirs;
mod hidden_nan;
mod incompressible;
pub(crate) mod key_ranges;
mod lasting_hash;
mod long_values;
mod page_filters;
mod pages;
mod parsed_tags;
pub(crate) mod presence;
mod replacing;
mod row_groups;
mod row_hash;
mod sorted_layout;
mod stand_in;
pub(crate) mod summaries;
mod tail;
mod writer;

use std::collections::BTreeMap;
use std::sync::{Arc, OnceLock};

use apiary_bucket::Bucket;
use arrow::datatypes::Schema;

pub(crate) use self::builder::{Encoded, FileBuilder};
pub use self::checksums::{Checksums, FileChecksum, WholeChecksum};
pub use self::contents::{Contents, row_bytes};
pub(crate) use self::contents::{Handling, conform};
pub use self::encodings::encodings;
pub(crate) use self::entries::Entries;
pub use self::incompressible::Incompressible;
pub(crate) use self::lasting_hash::lasting_hashes;
pub use self::long_values::ValueSizes;
pub use self::page_filters::{PageFilters, ValueFilter};
pub use self::parsed_tags::ParsedTags;
pub use self::presence::Presence;
pub(crate) use self::replacing::{Replacing, key_of};
pub(crate) use self::row_groups::RowGroups;
pub(crate) use self::row_hash::{row_hashes, value_hashes};
pub use self::sorted_layout::SortedLayout;
pub use self::summaries::{Summaries, Summariser};
pub use self::writer::ParquetWriter;
use crate::delta::actions::Add;
use crate::delta::stats;
use crate::{ColumnStats, Definition, Error, Result, TableName};

/// The tag behind [`DataFile::copy_of`].
pub(crate) const COPY_OF: &str = "apiary.copyOf";

/// A file of a table. It never changes, and its key is never used again.
#[derive(Debug)]
pub struct DataFile {
    /// Where it is in the bucket.
    pub key: String,
    /// Its size.
    pub size_bytes: u64,
    /// How many rows it has.
    pub rows: u64,
    entry: Entry,
    parsed_tags: OnceLock<Box<ParsedTags>>,
}

/// Where the rest of a file's `add` action is held.
enum Entry {
    Own(Box<OwnEntry>),
    /// At this index.
    Shared(Arc<Entries>, usize),
}

struct OwnEntry {
    add: Add,
    /// Parsed on first use, since a node that only writes never needs them.
    columns: OnceLock<stats::Columns>,
}

impl std::fmt::Debug for Entry {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        match self {
            Entry::Own(own) => own.add.fmt(formatter),
            Entry::Shared(_, index) => write!(formatter, "entry {index} of a manifest"),
        }
    }
}

/// The tags of a file's `add` action.
#[derive(Debug, Clone, Copy)]
pub struct FileTags<'a>(&'a Entry);

impl<'a> FileTags<'a> {
    /// The value of the tag called `name`.
    pub fn get(self, name: &str) -> Option<&'a str> {
        match self.0 {
            Entry::Own(own) => own.add.tags.get(name).map(String::as_str),
            Entry::Shared(entries, index) => entries.tag(*index, name),
        }
    }
}

impl DataFile {
    pub(crate) fn new(table: &TableName, add: Add) -> Result<DataFile> {
        let key = table.file_key(&add.path);
        let rows = stats::rows(&add.stats).map_err(|error| Error::damaged(&key, error))?;
        let (size_bytes, columns) = (add.size, OnceLock::new());
        Ok(DataFile {
            key,
            size_bytes,
            rows,
            entry: Entry::Own(Box::new(OwnEntry { add, columns })),
            parsed_tags: OnceLock::new(),
        })
    }

    /// Its key from the table's folder on, as the ledger names it.
    pub(crate) fn path(&self) -> &str {
        TableName::file_path(&self.key)
    }

    /// The action that added it.
    pub(crate) fn add(&self) -> Add {
        match &self.entry {
            Entry::Own(own) => own.add.clone(),
            Entry::Shared(entries, index) => entries.add(*index, self),
        }
    }

    /// Whether the two were added by the same action.
    pub(crate) fn has_same_entry(&self, other: &DataFile) -> bool {
        std::ptr::eq(self, other) || self.key == other.key && self.digest() == other.digest()
    }

    fn digest(&self) -> u32 {
        match &self.entry {
            Entry::Own(own) => {
                crc32fast::hash(&postcard::to_stdvec(&own.add).expect("an action is plain data"))
            }
            Entry::Shared(entries, index) => entries.digest(*index),
        }
    }

    /// What is known of the column at `index` in the table's `schema`.
    pub fn column_stats(&self, schema: &Schema, index: usize) -> &ColumnStats {
        let known = match &self.entry {
            Entry::Own(own) => {
                let parse =
                    || stats::Columns::parse(&own.add.stats, schema, self.stats_of_absent());
                Some(own.columns.get_or_init(parse).get(index))
            }
            Entry::Shared(entries, file) => {
                schema.fields().get(index).and_then(|field| entries.stats_of_each(field).get(*file))
            }
        };
        known.unwrap_or(ColumnStats::UNKNOWN)
    }

    /// Whether the ledger shows that none of its rows has a value in `column`, as when the `table` gained that later.
    pub fn is_all_null(&self, table: &Definition, column: &str) -> bool {
        let stats =
            table.schema.fields().find(column).map(|it| self.column_stats(&table.schema, it.0));
        stats.is_some_and(|stats| stats.null_count == Some(self.rows))
    }

    /// What compaction has recorded of it, if it [is sorted](Self::is_sorted_as) as `definition` asks.
    pub fn sorted_layout(&self, definition: &Definition) -> Option<SortedLayout> {
        SortedLayout::of(self, definition)
    }

    /// The store's Last-Modified of a version by which all of its rows had been committed. A file
    /// that has never been compacted has none.
    pub fn committed_by_ms(&self) -> Option<i64> {
        sorted_layout::committed_by_ms(self.tags())
    }

    /// The time that the store had stated by then, if that is much later.
    pub(crate) fn stated_by_ms(&self) -> Option<i64> {
        sorted_layout::stated_by_ms(self.tags())
    }

    /// The same file, as if it had never been summarised.
    pub(crate) fn without_summaries(&self) -> DataFile {
        let mut add = self.add();
        summaries::forget(&mut add.tags);
        let entry = Entry::Own(Box::new(OwnEntry { add, columns: OnceLock::new() }));
        DataFile { key: self.key.clone(), entry, parsed_tags: OnceLock::new(), ..*self }
    }

    /// The columns that have strings of over 256 bytes. A file from an earlier release does not say.
    pub fn long_values(&self) -> impl Iterator<Item = (&str, ValueSizes)> {
        long_values::from_tags(self.tags())
    }

    /// The tag that keeps the age of its rows, for a copy of them that has to be sorted again.
    pub(crate) fn age_tags(&self) -> BTreeMap<String, String> {
        sorted_layout::age_tags(self.tags())
    }

    /// Its size, or more if it has long strings that compress very well.
    pub fn weight_bytes(&self) -> u64 {
        let row_bytes: usize = self.long_values().map(|(_, sizes)| sizes.mean).sum();
        let text_bytes = self.rows.saturating_mul(row_bytes as u64);
        self.size_bytes.max(text_bytes / long_values::BEST_COMPRESSION as u64)
    }

    /// The tags for a copy of it that lacks some of its rows.
    pub(crate) fn tags_for_copy(&self, definition: &Definition) -> BTreeMap<String, String> {
        let mut tags = sorted_layout::inherited(self, definition);
        tags.insert(COPY_OF.to_owned(), self.path().to_owned());
        tags
    }

    /// The path of the file that it was made from by leaving out some rows, if it was.
    pub(crate) fn copy_of(&self) -> Option<&str> {
        self.tags().get(COPY_OF)
    }

    /// The tags of its `add` action.
    pub fn tags(&self) -> FileTags<'_> {
        FileTags(&self.entry)
    }

    /// The description of its summaries, if it has any.
    pub fn summaries(&self) -> Option<&str> {
        self.tags().get(summaries::TAG)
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
        match &self.entry {
            Entry::Own(own) => own.add.modification_time,
            Entry::Shared(entries, index) => entries.uploaded_ms(*index),
        }
    }
}

/// Deletes files that no version has added or ever can. What cannot be deleted now is only garbage.
pub(crate) async fn discard(bucket: &Bucket, table: &TableName, files: &[Add]) {
    let keys: Vec<_> = files.iter().map(|file| table.file_key(&file.path)).collect();
    if let Err(error) = bucket.delete(&keys).await {
        tracing::debug!(%table, %error, "cannot delete unused files");
    }
}
