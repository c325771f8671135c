//! Files on their way from this node into the ledger.

use std::sync::Arc;

use apiary_bucket::Bucket;

use crate::commit::commit_request::Request;
use crate::commit::withheld;
use crate::commit::{Decision, Writer};
use crate::data_file::FileBuilder;
use crate::delta::actions::Add;
use crate::ledger::Outcome;
use crate::table::Table;
use crate::{DataFile, Definition, Error, Pin, Result};

/// A file that is in the bucket and in no commit request. Dropping it deletes it.
pub(crate) struct Upload {
    table: Arc<Table>,
    /// Taken once a version might add it.
    pub(crate) add: Option<Add>,
    /// Holds the watermark below it, unless the pin of an earlier upload does that.
    pub(crate) pin: Option<Pin>,
    /// Whether it is of a [piece](super::pieces), and so is left to the collector.
    is_shared: bool,
}

impl Upload {
    pub(super) fn new(table: Arc<Table>, add: Add, pin: Pin) -> Upload {
        Upload { table, add: Some(add), pin: Some(pin), is_shared: false }
    }

    pub(super) fn of_piece(table: Arc<Table>, add: Add) -> Upload {
        Upload { table, add: Some(add), pin: None, is_shared: true }
    }

    /// Uploads rows as they were written. They get their summaries when they are compacted.
    pub(crate) async fn of_new_rows(
        table: &Arc<Table>,
        writer: &Writer,
        definition: &Definition,
        file: FileBuilder,
    ) -> Result<Upload> {
        Upload::through(&table.ledger.bucket, table, writer, definition, file).await
    }

    /// The same, at the pace of `bucket`.
    pub(crate) async fn through(
        bucket: &Bucket,
        table: &Arc<Table>,
        writer: &Writer,
        definition: &Definition,
        file: FileBuilder,
    ) -> Result<Upload> {
        let (origin, pin) = table.begin_upload(writer, Pin::wait_for_new_rows(definition)).await?;
        let (add, _) = file.upload(bucket, &table.ledger.table, origin).await?;
        Ok(Upload::new(table.clone(), add, pin))
    }

    pub(crate) fn path(&self) -> Option<&String> {
        self.add.as_ref().map(|add| &add.path)
    }

    pub(crate) fn file(&self) -> Result<Arc<DataFile>> {
        let add = self.add.clone().ok_or_else(Upload::offered_twice)?;
        DataFile::new(&self.table.ledger.table, add).map(Arc::new)
    }

    /// Submits the `request` that adds `uploads`. If it is turned down, they can be offered again.
    pub(crate) async fn offer(
        mut uploads: Vec<&mut Upload>,
        writer: &Writer,
        request: impl FnOnce(Vec<Add>) -> Result<Request>,
    ) -> Result<Decision> {
        let add: Option<Vec<Add>> = uploads.iter().map(|upload| upload.add.clone()).collect();
        let request = request(add.ok_or_else(Upload::offered_twice)?)?;
        // The writer waits for this too, but a statement that is given up here can still delete its files.
        withheld::until_released().await;
        // From here on a version may add the files, so they are no longer ours to delete.
        let add = Vec::from_iter(uploads.iter_mut().map(|upload| upload.add.take()));
        let decision = writer.submit(request).await;
        let is_turned_down = match &decision {
            Ok(decision) => decision.outcome != Outcome::Applied,
            Err(error) => matches!(error, Error::Overloaded(_)),
        };
        if is_turned_down {
            uploads.into_iter().zip(add).for_each(|(upload, add)| upload.add = add);
        }
        decision
    }

    fn offered_twice() -> Error {
        Error::internal("a file was offered to the ledger twice")
    }
}

impl Drop for Upload {
    fn drop(&mut self) {
        if let Some(add) = self.add.take().filter(|_| !self.is_shared) {
            self.table.discard_soon(vec![add]);
        }
    }
}
