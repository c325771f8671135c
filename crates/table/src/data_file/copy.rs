//! Copies of a file that lack some of its rows.

use std::sync::Arc;

use arrow::array::BooleanArray;
use arrow::compute::filter_record_batch;

use super::{Contents, FileBuilder, Incompressible, Replacing, SortedLayout};
use crate::{Definition, Error, Result};

impl Contents {
    /// An empty file with the same layout and the same [mark](Replacing).
    pub(crate) fn begin_copy(&self, table: &Arc<Definition>) -> Result<FileBuilder> {
        let copy = match self.file.sorted_layout(table) {
            None => FileBuilder::for_table(table)?,
            Some(SortedLayout { slice_minutes, .. }) => {
                let incompressible = Incompressible::among(std::slice::from_ref(self));
                let size_bytes = self.file.size_bytes as usize * 9 / 8;
                FileBuilder::sorted(table, slice_minutes, size_bytes, &incompressible)?
            }
        };
        Ok(copy.marked(Replacing::of(&self.bytes).as_ref()))
    }

    /// A copy with the rows that `is_kept` marks, in the same order.
    pub(crate) fn copy_keeping(
        self,
        table: &Arc<Definition>,
        is_kept: Vec<bool>,
    ) -> Result<FileBuilder> {
        let (mut copy, key, mut start) = (self.begin_copy(table)?, self.file.key.clone(), 0);
        let miscounted =
            || Error::damaged(&key, "it has another number of rows than the ledger says");
        for batch in self.batches(table.stored_schema().clone())? {
            let batch = batch?;
            let marks = is_kept.get(start..start + batch.num_rows()).ok_or_else(miscounted)?;
            let kept = filter_record_batch(&batch, &BooleanArray::from(marks.to_vec()));
            copy.write(&kept.map_err(Error::internal)?)?;
            start += batch.num_rows();
        }
        (start == is_kept.len()).then_some(copy).ok_or_else(miscounted)
    }
}
