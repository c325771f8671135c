//! Which columns of a file have long strings, which its statistics do not say.
//!
//! A query must know before it starts, in order to choose how many rows to take at a time, and so
//! must whoever chooses how many files to merge. Most files have none, and then no tag either.

use std::collections::BTreeMap;

use arrow::array::{Array, AsArray, RecordBatch};
use arrow::datatypes::{DataType, Schema};

/// For each such column, `name=longest/mean`, with commas between. No name has a comma or a `=`.
pub(super) const TAG: &str = "apiary.longValues";
const LONG_BYTES: usize = 256;
/// Long strings count towards the size of a file as if they compressed no better than this. Sorting
/// takes memory for them all the same, and a file is the least that can be sorted.
pub(super) const BEST_COMPRESSION: usize = 8;

/// The sizes of a column's values, in bytes.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq)]
pub struct ValueSizes {
    /// Of the longest.
    pub longest: usize,
    /// Of the average row.
    pub mean: usize,
}

/// Measures the batches that go into one file.
#[derive(Default)]
pub(super) struct Collector {
    rows: usize,
    /// By column, the longest value and the total.
    columns: BTreeMap<usize, (usize, usize)>,
}

impl super::DataFile {
    /// About the most that an average value takes in a column whose sizes are not recorded. The first release
    /// recorded none.
    pub fn unrecorded_value_bytes(&self) -> u64 {
        (self.size_bytes / self.rows.max(1) * BEST_COMPRESSION as u64).max(LONG_BYTES as u64)
    }
}

impl Collector {
    pub(super) fn push(&mut self, batch: &RecordBatch) {
        self.rows += batch.num_rows();
        for (index, column) in batch.columns().iter().enumerate() {
            let offsets = match column.data_type() {
                DataType::Utf8 => column.as_string::<i32>().offsets(),
                DataType::Binary => column.as_binary::<i32>().offsets(),
                _ => continue,
            };
            let (longest, total) = self.columns.entry(index).or_default();
            *longest = offsets.lengths().fold(*longest, usize::max);
            *total += (offsets[column.len()] - offsets[0]) as usize;
        }
    }

    fn long_columns(&self) -> impl Iterator<Item = (&usize, &(usize, usize))> {
        self.columns.iter().filter(|(_, (longest, _))| *longest > LONG_BYTES)
    }

    /// The least that the file is taken to weigh.
    pub(super) fn weight_bytes(&self) -> usize {
        self.long_columns().map(|(_, (_, total))| total / BEST_COMPRESSION).sum()
    }

    pub(super) fn tag(&self, schema: &Schema) -> Option<(String, String)> {
        tag(self.long_columns().map(|(&index, &(longest, total))| {
            (schema.field(index).name().as_str(), ValueSizes { longest, mean: total / self.rows })
        }))
    }
}

fn tag<'a>(columns: impl Iterator<Item = (&'a str, ValueSizes)>) -> Option<(String, String)> {
    let describe = |(name, ValueSizes { longest, mean })| format!("{name}={longest}/{mean}");
    let long = Vec::from_iter(columns.map(describe));
    (!long.is_empty()).then(|| (TAG.to_owned(), long.join(",")))
}

/// A tag with the largest sizes that any of `files` has.
pub(super) fn largest_among(files: &[&super::DataFile]) -> Option<(String, String)> {
    let mut largest = BTreeMap::new();
    for (name, sizes) in files.iter().flat_map(|file| file.long_values()) {
        let known: &mut ValueSizes = largest.entry(name).or_insert(sizes);
        (known.longest, known.mean) =
            (known.longest.max(sizes.longest), known.mean.max(sizes.mean));
    }
    tag(largest.into_iter())
}

pub(super) fn from_tags(tags: super::FileTags<'_>) -> impl Iterator<Item = (&str, ValueSizes)> {
    tags.get(TAG).into_iter().flat_map(|tag| tag.split(',')).filter_map(|column| {
        let (name, sizes) = column.split_once('=')?;
        let (longest, mean) = sizes.split_once('/')?;
        Some((name, ValueSizes { longest: longest.parse().ok()?, mean: mean.parse().ok()? }))
    })
}
