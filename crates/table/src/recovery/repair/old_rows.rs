//! Applying an update that has come back after the files that it replaced have been rewritten.
//!
//! An update replaces whole files, so its outputs have the new rows and copies of the rows that it left alone.
//! Its inputs tell them apart: a row that is in both is a copy, and one that is only in the inputs is an old
//! value. The copies are not taken back, and the old values are taken out of the table, wherever they are by now.
//! But once the row of some key has left the table, an equal one that is there now has been written again, and stays.

use std::collections::HashMap;

use super::LostFile;
use super::row_id::RowId;
use crate::data_file::row_hashes;
use crate::name::leading_version;
use crate::{Contents, DataFile, Definition, Result, Version};

/// How a file in which old rows are looked for stands to the table.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Place {
    Returned,
    /// The table has its rows in place of those of older inputs.
    Adopted,
    Live,
}

/// The rows of the inputs that have not been found anywhere yet.
#[derive(Debug, Default)]
pub(super) struct OldRows {
    /// How many there are with each hash, and the least base version of their inputs.
    counts: HashMap<u64, (u64, Version)>,
    /// For those of a `DELETE`, the base version of its input. A newer file of the table may have them written again.
    older_than: HashMap<u64, Version>,
    /// The keys whose rows have left the table, each with a version that any later row of it is no older than.
    gone: HashMap<RowId, Version>,
    files: Vec<LostFile>,
}

impl OldRows {
    pub(super) fn add(
        &mut self,
        input: Contents,
        table: &Definition,
        is_of_delete: bool,
    ) -> Result<()> {
        let base = leading_version(&input.file.key).unwrap_or_default();
        self.files.push(LostFile::of(&input.file, Some(table)));
        for batch in input.batches(table.stored_schema().clone())? {
            for hash in row_hashes(&batch?) {
                let (count, oldest) = self.counts.entry(hash).or_insert((0, base));
                (*count, *oldest) = (*count + 1, base.min(*oldest));
                if is_of_delete {
                    let least = self.older_than.entry(hash).or_insert(base);
                    *least = base.min(*least);
                }
            }
        }
        Ok(())
    }

    pub(super) fn note_gone(&mut self, id: RowId, version: Version) {
        if matches!(id, RowId::Key(_)) {
            self.gone.entry(id).and_modify(|it| *it = version.max(*it)).or_insert(version);
        }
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
        place: Place,
        table: &Definition,
        is_kept: &mut [bool],
    ) -> Result<()> {
        let mut is_kept = is_kept.iter_mut();
        let base = leading_version(&file.file.key).unwrap_or_default();
        for batch in file.batches(table.stored_schema().clone())? {
            let batch = batch?;
            let ids = if self.gone.is_empty() { Vec::new() } else { RowId::of_each(&batch, table) };
            for (row, (hash, is_kept)) in
                row_hashes(&batch).into_iter().zip(&mut is_kept).enumerate()
            {
                let Some((count, oldest)) = self.counts.get_mut(&hash) else { continue };
                let may_be_old = match place {
                    Place::Returned => true,
                    Place::Adopted => *oldest <= base,
                    Place::Live => {
                        self.older_than.get(&hash).is_none_or(|&it| base < it)
                            && ids
                                .get(row)
                                .and_then(|it| self.gone.get(it))
                                .is_none_or(|it| it <= oldest)
                    }
                };
                if *is_kept && may_be_old {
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
