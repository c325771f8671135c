//! Replacing some of a table's files with others: [compaction], [DELETE](delete) and [retention].
//!
//! All three read a snapshot, upload whatever is to take the place of some of its files, and ask
//! for the swap in a commit request, like any writer. So a node that has been fenced can swap nothing, and
//! one that stops halfway leaves only files that no version names. The ledger admits a swap only if
//! every file that it removes is still live. Files never change, so what was read is then still
//! what is being replaced, however long ago the snapshot was taken; and appends, which remove
//! nothing, neither wait for a swap nor undo one.
//!
//! What is uploaded is first decoded again, and its [tally] checked against the rows that were read.

mod columns;
mod compaction;
mod delete;
mod pieces;
mod receipts;
mod reserved;
mod restore;
mod retention;
mod tally;
mod turns;
mod upload;

use std::collections::BTreeMap;
use std::sync::Arc;

use futures::future::try_join_all;

pub use self::compaction::{Compaction, Input, SortedFile};
pub use self::delete::Condition;
pub(crate) use self::delete::{Deletion, rewriting_bytes};
pub(crate) use self::pieces::Piece;
pub use self::pieces::{Assignment, Pieces, Remaking};
pub use self::receipts::{Fingerprint, Receipts};
pub use self::retention::Ageing;
pub(crate) use self::tally::Tally;
pub(crate) use self::turns::{Party, claim_of, hold_floor};
pub(crate) use self::upload::Upload;
use crate::collect::pin::PIN_AFTER;
use crate::commit::commit_request::{Operation, Reason, Request};
use crate::commit::{Writer, overseer};
use crate::data_file::{Encoded, FileBuilder};
use crate::series_copy::SeriesCopy;
use crate::table::Table;
use crate::{
    Ack, Contents, DataFile, Definition, Error, IdempotencyKey, Result, Snapshot, TableName,
};

/// Whether the work on a file gives way to other threads.
#[derive(Debug, Clone, Copy)]
pub(crate) enum Priority {
    Usual,
    Low,
}

impl Priority {
    pub(crate) async fn compute<T: Send + 'static>(
        self,
        env: &apiary_bucket::Env,
        work: impl FnOnce() -> T + Send + 'static,
    ) -> T {
        match self {
            Priority::Usual => env.compute(work).await,
            Priority::Low => env.compute_at_low_priority(work).await,
        }
    }
}

/// One node's means of swapping files, under one lease.
pub(crate) struct Swapper {
    table: Arc<Table>,
    writer: Arc<Writer>,
    bulk: apiary_bucket::Bucket,
    priority: Priority,
    /// Upkeep gives a file its copy by series if this does not.
    copies_by_series: bool,
}

impl Swapper {
    async fn new(table: Arc<Table>) -> Result<Swapper> {
        Ok(Swapper::with(table.clone(), table.writer().await?))
    }

    fn with(table: Arc<Table>, writer: Arc<Writer>) -> Swapper {
        Swapper {
            bulk: table.ledger.bucket.bulk(),
            table,
            writer,
            priority: Priority::Low,
            copies_by_series: true,
        }
    }

    /// For a write, whose client is waiting.
    pub(crate) fn for_a_client(table: Arc<Table>, writer: Arc<Writer>) -> Swapper {
        Swapper {
            bulk: table.ledger.bucket.clone(),
            priority: Priority::Usual,
            ..Swapper::with(table, writer)
        }
    }

    fn node_bytes(&self) -> usize {
        self.table.common.memory().limit_bytes()
    }

    /// Fails with [`Error::Conflicted`] if the file has been replaced and is gone.
    async fn fetch(&self, file: &Arc<DataFile>) -> Result<Contents> {
        let ledger = &self.table.ledger;
        // The merges of fresh files keep queries quick, and take little of the link.
        const BULK_FROM_BYTES: u64 = 256 << 10;
        let bucket = if file.size_bytes < BULK_FROM_BYTES { &ledger.bucket } else { &self.bulk };
        let contents = Contents::fetch(bucket, file.clone()).await?;
        overseer::tell(|it| it.note_read(file.size_bytes));
        match contents {
            Some(contents) => Ok(contents),
            None => Err(ledger.why_missing(file).await),
        }
    }

    /// Uploads a file, and says what a reader will find in it. Its summaries and its copy go with it, so that
    /// the version that adds the file finds them there.
    async fn upload(
        &self,
        file: FileBuilder,
        definition: &Definition,
        tags: BTreeMap<String, String>,
    ) -> Result<(Upload, Tally)> {
        let ledger = &self.table.ledger;
        let (bucket, env) = (&ledger.bucket, ledger.bucket.env());
        let mut encoded: Encoded = env.compute(|| file.finish()).await?;
        encoded.tags.extend(tags);
        crate::data_file::presence::forget_unless_new(&mut encoded.tags);
        let (origin, pin) = self.table.begin_upload(&self.writer, PIN_AFTER).await?;
        let mut add = encoded.name(bucket, origin);

        let file = Arc::new(DataFile::new(&ledger.table, add.clone())?);
        let whole = (file.clone(), encoded.bytes.clone());
        // One after the other, so that they need no more memory together than apart.
        let derived = async {
            let summaries = self
                .table
                .summarise(definition, whole.0.rows, whole.1.clone(), self.priority)
                .await;
            match self.copies_by_series && SeriesCopy::is_due(&whole.0, definition) {
                true => (
                    summaries,
                    Some(self.table.copy_by_series(definition, whole, self.priority).await),
                ),
                false => (summaries, None),
            }
        };
        let (key, bytes, schema) =
            (file.key.clone(), encoded.bytes.clone(), definition.stored_schema().clone());
        let tally =
            self.priority.compute(env, || Tally::of_file(Contents::check(file, bytes)?, schema));
        let (tally, (summaries, copy)) = futures::join!(tally, derived);
        // The damage would be in this node's memory, and not in the bucket.
        let tally = tally.map_err(Error::internal)?;
        let summaries = summaries.map_or_else(Vec::new, |it| it.record_in(&mut add.tags));
        let copy = copy.and_then(|built| SeriesCopy::record(built, &mut add.tags));

        let upload = Upload::new(self.table.clone(), add, pin);
        let summaries = summaries
            .into_iter()
            .enumerate()
            .map(|(index, bytes)| (TableName::summary_key(&key, index), bytes));
        let copy = copy.map(|bytes| (SeriesCopy::key(&key), bytes));
        let objects = summaries.chain(copy).chain([(key.clone(), encoded.bytes)]);
        try_join_all(objects.map(|(key, bytes)| async move { self.bulk.put(&key, bytes).await }))
            .await?;
        Ok((upload, tally))
    }

    /// Asks the ledger for a swap. If it is turned down, `uploads` can be offered again.
    async fn swap<'a>(
        &self,
        snapshot: &Snapshot,
        reason: Reason,
        remove: impl Iterator<Item = &'a Arc<DataFile>>,
        uploads: Vec<&mut Upload>,
        key: Option<IdempotencyKey>,
    ) -> Result<Ack> {
        let (table, first_id) = (snapshot.definition().id, snapshot.definition().first_id());
        let is_statement = key.is_some_and(|key| key.is_of_statement());
        let key = key.map(|key| key.for_table(snapshot.name(), first_id)).transpose()?;
        let remove: BTreeMap<_, _> =
            remove.map(|file| (file.path().to_owned(), file.rows)).collect();
        let rows_added = uploads.iter().map(|it| Ok(it.file()?.rows)).sum::<Result<u64>>()?;
        let rows_removed = remove.values().sum::<u64>().checked_sub(rows_added);
        let rows_removed = rows_removed.ok_or_else(|| Error::internal("a rewrite added rows"))?;

        let request = |add| {
            let remove = remove.into_keys().collect();
            let operation = Operation::Rewrite { table, reason, remove, add, rows_removed };
            Ok(Request { is_statement, ..Request::new(key, operation) })
        };
        let decision = Upload::offer(uploads, &self.writer, request).await?;
        match self.table.acknowledge(first_id, &decision, rows_removed).await {
            Err(Error::ColumnsChanged(name)) => Err(Error::Conflicted(name)),
            outcome => outcome,
        }
    }
}
