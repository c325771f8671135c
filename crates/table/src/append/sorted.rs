//! An append whose rows are sorted on their way. As in a [`Compaction`](crate::Compaction), how they are
//! sorted and shared out is the caller's business, and that they *are* the same rows is checked here.

use std::sync::Arc;

use arrow::array::RecordBatch;
use parking_lot::Mutex;

use super::Append;
use crate::rewrite::{Swapper, Tally};
use crate::{Definition, Error, Result, SortedFile, SortedLayout};

/// Takes the rows of an [`Append`], and then the files that were made of them. Unless it is finished, the
/// append cannot be committed.
#[derive(Debug)]
pub struct SortedAppend<'a> {
    append: &'a mut Append,
    rows_in: Arc<Mutex<Tally>>,
    rows_out: Tally,
}

impl Append {
    /// `None` if rows have been pushed, or if the table's files must begin as they were written: rows with keys
    /// are matched in that form, and only a compaction gives rows the age by which a retention goes.
    pub fn sorted(&mut self) -> Option<SortedAppend<'_>> {
        let table = &self.definition;
        if self.rows > 0 || self.is_broken || table.has_key() || table.options.retention.is_some() {
            return None;
        }
        Some(SortedAppend { append: self, rows_in: Arc::default(), rows_out: Tally::default() })
    }
}

impl SortedAppend<'_> {
    /// The table that the rows must fit.
    pub fn definition(&self) -> &Arc<Definition> {
        &self.append.definition
    }

    /// Checks rows as [`Append::push`] does, and returns them with the stored columns.
    pub fn admit(&mut self, batch: RecordBatch) -> Result<RecordBatch> {
        self.append.is_broken = true;
        self.append.admit(batch)
    }

    /// Must be shown each batch that was admitted, once, on any thread.
    pub fn counter(&self) -> impl Fn(&RecordBatch) + Send + use<> {
        let rows_in = self.rows_in.clone();
        move |batch| *rows_in.lock() += Tally::of(batch)
    }

    /// Uploads a file, with its summaries and its copy.
    pub async fn add(&mut self, file: SortedFile) -> Result<()> {
        let Append { table, writer, definition, replacing, .. } = &*self.append;
        let file = file.marked(replacing.as_ref());
        let swapper = Swapper::for_a_client(table.clone(), writer.clone());
        let layout = SortedLayout { level: 1, ..SortedLayout::default() };
        let (upload, tally) = file.upload(&swapper, definition, &layout).await?;
        self.append.keep(upload);
        self.rows_out += tally;
        Ok(())
    }

    /// Fails unless the files hold exactly the rows that were admitted.
    pub fn finish(self) -> Result<()> {
        let (rows, rows_in, rows_out) = (self.append.rows, *self.rows_in.lock(), self.rows_out);
        if rows_in != rows_out || rows_in.rows != rows {
            let what = format!("a sorted write of {rows} rows made {rows_out:?} of {rows_in:?}");
            return Err(Error::Internal(what));
        }
        (self.append.rows_distinct, self.append.is_broken) = (rows, false);
        Ok(())
    }
}
