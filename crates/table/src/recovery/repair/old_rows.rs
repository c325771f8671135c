//! Applying an update that has come back after the files that it replaced have been rewritten.
//!
//! An update replaces whole files, so its outputs have the new rows and copies of the rows that it left alone.
//! Its inputs tell them apart: a row that is in both is a copy, and one that is only in the inputs is an old
//! value. The copies are not taken back, and the old values are taken out of the table, wherever they are by now.

use std::collections::HashMap;

use super::LostFile;
use crate::data_file::row_hashes;
use crate::{Contents, DataFile, Definition, Result};

/// The rows of the inputs that have not been found anywhere yet.
#[derive(Debug, Default)]
pub(super) struct OldRows {
    /// How many there are with each hash.
    counts: HashMap<u64, u64>,
    files: Vec<LostFile>,
}

impl OldRows {
    pub(super) fn add(&mut self, input: Contents, table: &Definition) -> Result<()> {
        self.files.push(LostFile::of(&input.file, Some(table)));
        for batch in input.batches(table.stored_schema().clone())? {
            row_hashes(&batch?).into_iter().for_each(|it| *self.counts.entry(it).or_default() += 1);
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
        table: &Definition,
        is_kept: &mut [bool],
    ) -> Result<()> {
        let mut is_kept = is_kept.iter_mut();
        for batch in file.batches(table.stored_schema().clone())? {
            for (hash, is_kept) in row_hashes(&batch?).into_iter().zip(&mut is_kept) {
                if let Some(count) = self.counts.get_mut(&hash).filter(|_| *is_kept) {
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
