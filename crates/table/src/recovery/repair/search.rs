//! Looking for the rows and keys of [strays](super::strays) in other files.

use std::collections::BTreeSet;

use arrow::array::RecordBatch;
use arrow::datatypes::SchemaRef;
use bytes::Bytes;

use super::Overlap;
use crate::data_file::{key_of, row_hashes};
use crate::name::leading_version;
use crate::{Contents, Definition, Error, Result, Version};

/// The columns in which two versions of one row agree. There are none if the table's rows have no key.
pub(super) fn key_columns(table: &Definition) -> Vec<usize> {
    let names = match table.tags() {
        Some(tags) if table.options.primary_key.is_empty() => {
            Vec::from_iter(tags.iter().map(String::as_str).chain(table.time_of_points()))
        }
        _ => Vec::from_iter(table.options.primary_key.iter().map(String::as_str)),
    };
    names.into_iter().filter_map(|name| table.schema.index_of(name).ok()).collect()
}

/// The columns by which files are compared, besides all of them.
#[derive(Clone, Default)]
pub(super) struct Key {
    pub(super) columns: Vec<usize>,
    /// If the table no longer has it, the last base version at which it is known to have had it.
    pub(super) held_until: Option<Version>,
}

impl Key {
    /// Its columns, unless the file at `path` is from after it was dropped, and so may have twins.
    pub(super) fn for_file(&self, path: &str, bytes: &Bytes) -> &[usize] {
        let is_later = self.held_until.is_some() && leading_version(path) > self.held_until;
        if is_later && key_of(bytes).is_empty() { &[] } else { &self.columns }
    }
}

/// The hashes of some rows, and of their keys if they have any.
#[derive(Default)]
pub(super) struct Hashes {
    pub(super) rows: Vec<u64>,
    pub(super) keys: Vec<u64>,
}

impl Hashes {
    pub(super) fn push(&mut self, batch: &RecordBatch, key: &[usize]) -> Result<()> {
        self.rows.extend(row_hashes(batch));
        if !key.is_empty() {
            self.keys.extend(row_hashes(&batch.project(key).map_err(Error::internal)?));
        }
        Ok(())
    }
}

#[derive(Default)]
pub(super) struct Search {
    key: Key,
    rows: Sought,
    keys: Sought,
}

impl Search {
    pub(super) fn by(key: Key) -> Search {
        Search { key, ..Search::default() }
    }

    /// Adds the next stray. They must be [sorted](Self::sort) after the last.
    pub(super) fn add(&mut self, sample: Hashes) {
        self.rows.add(sample.rows);
        self.keys.add(sample.keys);
    }

    pub(super) fn sort(&mut self) {
        self.rows.rows.sort_unstable();
        self.keys.rows.sort_unstable();
    }

    /// Counts the rows of `file` as the table's.
    pub(super) fn look_in(&mut self, file: Contents, schema: &SchemaRef) -> Result<()> {
        let key = self.key.for_file(&file.file.key, file.bytes());
        for batch in file.batches(schema.clone())? {
            let mut hashes = Hashes::default();
            hashes.push(&batch?, key)?;
            self.rows.find(hashes.rows);
            self.keys.find(hashes.keys);
        }
        Ok(())
    }

    /// The strays that have a row or a key of `file`.
    pub(super) fn sharers(&self, file: Contents, schema: &SchemaRef) -> Result<BTreeSet<usize>> {
        let (mut sharers, key) = (BTreeSet::new(), self.key.for_file(&file.file.key, file.bytes()));
        for batch in file.batches(schema.clone())? {
            let mut hashes = Hashes::default();
            hashes.push(&batch?, key)?;
            sharers.extend(self.rows.strays_with(&hashes.rows));
            sharers.extend(self.keys.strays_with(&hashes.keys));
        }
        Ok(sharers)
    }

    pub(super) fn overlap(&self, stray: usize) -> Overlap {
        match (self.rows.counts[stray], self.keys.counts[stray]) {
            ((sought, found), _) if found == sought => Overlap::All,
            ((_, 0), (_, 0)) => Overlap::None,
            _ => Overlap::Some,
        }
    }
}

/// The sampled rows, or keys, of all the strays.
#[derive(Default)]
struct Sought {
    /// The hash of a row, the index of its stray, and whether it has been found. In order of hash.
    rows: Vec<(u64, u32, bool)>,
    /// For each stray, how many rows are sought and how many of them have been found.
    counts: Vec<(usize, usize)>,
}

impl Sought {
    fn add(&mut self, sample: Vec<u64>) {
        let stray = self.counts.len() as u32;
        self.counts.push((sample.len(), 0));
        self.rows.extend(sample.into_iter().map(|hash| (hash, stray, false)));
    }

    fn strays_with(&self, hashes: &[u64]) -> impl Iterator<Item = usize> {
        hashes.iter().flat_map(|&hash| {
            let start = self.rows.partition_point(|row| row.0 < hash);
            self.rows[start..].iter().take_while(move |row| row.0 == hash).map(|row| row.1 as usize)
        })
    }

    fn find(&mut self, hashes: Vec<u64>) {
        for hash in hashes {
            let start = self.rows.partition_point(|row| row.0 < hash);
            let equal = self.rows[start..].iter_mut().take_while(|row| row.0 == hash);
            for (_, stray, is_found) in equal {
                self.counts[*stray as usize].1 += usize::from(!*is_found);
                *is_found = true;
            }
        }
    }
}
