//! Applying an update that has come back after the files that it replaced have been rewritten.
//!
//! An update replaces whole files, so its outputs have the new rows and copies of the rows that it left alone.
//! Its inputs tell them apart: a row that is in both is a copy, and one that is only in the inputs is an old
//! value. The copies are not taken back, and the old values are taken out of the table, wherever they are by now.

use std::collections::HashMap;

use super::LostFile;
use crate::data_file::row_hashes;
use crate::name::leading_version;
use crate::{Contents, DataFile, Definition, Result, Version};

/// The rows of the inputs that have not been found anywhere yet.
#[derive(Debug, Default)]
pub(super) struct OldRows {
    /// How many there are with each hash.
    counts: HashMap<u64, u64>,
    /// For those of a `DELETE`, the base version of its input. A newer file of the table may have them written again.
    older_than: HashMap<u64, Version>,
    files: Vec<LostFile>,
}

impl OldRows {
    pub(super) fn add(
        &mut self,
        input: Contents,
        table: &Definition,
        is_of_delete: bool,
    ) -> Result<()> {
        let base = leading_version(&input.file.key).filter(|_| is_of_delete);
        self.files.push(LostFile::of(&input.file, Some(table)));
        for batch in input.batches(table.stored_schema().clone())? {
            for hash in row_hashes(&batch?) {
                *self.counts.entry(hash).or_default() += 1;
                if let Some(base) = base {
                    let least = self.older_than.entry(hash).or_insert(base);
                    *least = base.min(*least);
                }
            }
        }
        Ok(())
    }

    pub(super) fn are_all_found(&self) -> bool {
        self.counts.is_empty()
    }

    pub(super) fn may_be_in(&self, file: &DataFile, table: &Definition) -> bool {
        let own = LostFile::of(file, Some(table));
        !self.counts.is_empty() && self.files.iter().any(|input| own.may_overlap(input))
    }

    /// Clears `is_kept` for the rows of `file` that equal an old row. Each old row is found only once.
    pub(super) fn strike_out(
        &mut self,
        file: Contents,
        is_live: bool,
        table: &Definition,
        is_kept: &mut [bool],
    ) -> Result<()> {
        let mut is_kept = is_kept.iter_mut();
        let base = leading_version(&file.file.key).filter(|_| is_live);
        for batch in file.batches(table.stored_schema().clone())? {
            for (hash, is_kept) in row_hashes(&batch?).into_iter().zip(&mut is_kept) {
                let is_later = self.older_than.get(&hash).is_some_and(|&it| base >= Some(it));
                if let Some(count) = self.counts.get_mut(&hash).filter(|_| *is_kept && !is_later) {
                    (*count, *is_kept) = (*count - 1, false);
                    if *count == 0 {
                        self.counts.remove(&hash);
                    }
                }
            }
        }
        Ok(())
    }
}
