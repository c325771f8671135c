//! A batch of rows on its way into a table.

use std::fmt;
use std::sync::Arc;

use apiary_bucket::Bucket;
use arrow::array::{AsArray, RecordBatch};
use arrow::compute::concat_batches;

use crate::commit::ticket::{Operation, Request, TimeColumn, batch_bytes};
use crate::commit::{Decision, Writer};
use crate::data_file::FileBuilder;
use crate::delta::actions::Add;
use crate::ledger::Outcome;
use crate::table::Table;
use crate::{Definition, Error, IdempotencyKey, Pin, Result, TableName, Version};

/// Up to this many bytes travel in the ticket, and share a file with other writers' rows. More
/// would have the carrier's uplink do what every writer's can do side by side.
const MOST_INLINE_BYTES: usize = 64 << 10;
const FULL_FILE_BYTES: usize = 32 << 20;
/// A row cannot be split, and even the smallest node must be able to compact it.
pub const MAX_ROW_BYTES: usize = 8 << 20;

/// A write has been committed.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct Ack {
    /// The version in which it first became visible.
    pub version: Version,
    /// How many rows it added.
    pub rows: u64,
}

/// Rows that will be committed all together or not at all. However many are pushed, it holds about
/// one file in memory.
#[must_use = "nothing is written to the table until it is committed"]
pub struct Append {
    table: Arc<Table>,
    writer: Arc<Writer>,
    definition: Arc<Definition>,
    time_column: Option<TimeColumn>,
    rows: u64,
    /// The rows so far, while they are few.
    inline: Vec<RecordBatch>,
    file: Option<FileBuilder>,
    /// The size of a full file, if many rows are expected.
    large_file_bytes: Option<usize>,
    uploaded: Vec<Add>,
    /// Holds the horizon below the first of those.
    pin: Option<Pin>,
    /// Set while a push is under way, so that one that fails midway cannot be committed.
    is_broken: bool,
}

fn check_row_sizes(batch: &RecordBatch) -> Result<()> {
    let offsets = Vec::from_iter(batch.columns().iter().filter_map(|column| {
        let text = column.as_string_opt::<i32>().map(|it| it.value_offsets());
        text.or(column.as_binary_opt::<i32>().map(|it| it.value_offsets()))
    }));
    let is_long = |start: usize, end: usize| {
        offsets.iter().map(|it| (it[end] - it[start]) as usize).sum::<usize>() > MAX_ROW_BYTES
    };
    if is_long(0, batch.num_rows()) && (0..batch.num_rows()).any(|row| is_long(row, row + 1)) {
        let problem = format!("a row is too long: the limit is {} MiB", MAX_ROW_BYTES >> 20);
        return Err(Error::InvalidRows(problem));
    }
    Ok(())
}

impl fmt::Debug for Append {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "Append({} rows to {})", self.rows, self.table.ledger.table)
    }
}

impl Append {
    pub(crate) fn new(
        table: Arc<Table>,
        writer: Arc<Writer>,
        definition: Arc<Definition>,
    ) -> Append {
        let (inline, uploaded) = Default::default();
        Append {
            table,
            writer,
            definition,
            time_column: None,
            rows: 0,
            inline,
            file: None,
            large_file_bytes: None,
            uploaded,
            pin: None,
            is_broken: false,
        }
    }

    /// The name of its table.
    pub fn name(&self) -> &TableName {
        &self.table.ledger.table
    }

    /// The table that the rows must fit, and the only one that they can end up in.
    pub fn definition(&self) -> &Arc<Definition> {
        &self.definition
    }

    /// Has the commit fail with [`Error::Conflicted`] if the table has another time column by then.
    pub fn rely_on_time_column(&mut self) {
        self.time_column = Some(TimeColumn { name: self.definition.options.time_column.clone() });
    }

    /// Prepares for many rows, to be written in files small enough to fit in `memory_bytes`.
    pub fn keep_within(&mut self, memory_bytes: usize) {
        self.large_file_bytes = Some(FULL_FILE_BYTES.min(memory_bytes * 2 / 5));
    }

    /// Whether `batches` would still travel in the ticket, which takes no memory for a file.
    pub fn stays_inline_with(&self, batches: &[RecordBatch]) -> bool {
        let bytes: usize = self.inline.iter().chain(batches).map(batch_bytes).sum();
        self.file.is_none() && self.uploaded.is_empty() && bytes <= MOST_INLINE_BYTES
    }

    /// Adds rows, whose columns must have the table's types in the table's order.
    pub async fn push(&mut self, batch: RecordBatch) -> Result<()> {
        self.check_whole()?;
        self.is_broken = true;
        let batch = RecordBatch::try_new(self.definition.schema.clone(), batch.columns().to_vec());
        let batch = batch.map_err(|error| Error::InvalidRows(error.to_string()))?;
        check_row_sizes(&batch)?;
        self.rows += batch.num_rows() as u64;
        if batch.num_rows() > 0 {
            self.inline.push(batch);
        }

        if !self.inline.is_empty() && !self.stays_inline_with(&[]) {
            let file = match (self.file.take(), self.large_file_bytes) {
                (Some(file), _) => file,
                (None, Some(bytes)) => FileBuilder::large(self.definition.schema.clone(), bytes)?,
                (None, None) => FileBuilder::new(self.definition.schema.clone())?,
            };
            let file = file.push(std::mem::take(&mut self.inline), self.bucket()).await?;
            if file.size_bytes() < self.large_file_bytes.unwrap_or(FULL_FILE_BYTES) {
                self.file = Some(file);
            } else {
                self.upload(file).await?;
            }
        }
        self.is_broken = false;
        Ok(())
    }

    /// Commits the rows. If `key` has been used for the same request, nothing is added, and the
    /// answer is the one that was given then.
    pub async fn commit(self, key: Option<IdempotencyKey>) -> Result<Ack> {
        self.decide(key).await?.1
    }

    /// What the ledger said, and what that means to the client.
    pub(crate) async fn decide(
        mut self,
        key: Option<IdempotencyKey>,
    ) -> Result<(Decision, Result<Ack>)> {
        self.check_whole()?;
        let (name, table) = (self.name(), self.definition.id);
        let is_statement = key.is_some_and(|key| key.is_of_statement());
        let key = key.map(|key| key.for_changing(name, table)).transpose()?;
        if let Some(file) = self.file.take() {
            self.upload(file).await?;
        }
        let inline = match self.inline.is_empty() {
            true => None,
            false => Some(
                concat_batches(&self.definition.schema, &self.inline).map_err(Error::internal)?,
            ),
        };
        // From here on a version may add the files, so they are no longer ours to delete.
        let files = std::mem::take(&mut self.uploaded);
        let is_inline = inline.is_some();
        let operation = Operation::Append {
            table,
            rows: self.rows,
            files: files.clone(),
            is_inline,
            inline,
            time_column: self.time_column.take(),
        };
        let request = Request { key, operation, is_statement };
        let decision = self.writer.submit(request).await;
        let is_turned_down = match &decision {
            Ok(decision) => decision.outcome != Outcome::Applied,
            Err(error) => matches!(error, Error::Overloaded(_)),
        };
        if is_turned_down {
            self.uploaded = files;
        }
        let decision = decision?;
        let ack = self.table.acknowledge(&decision, self.rows).map_err(|error| match error {
            Error::NotFound(name) => Error::Dropped(name),
            other => other,
        });
        Ok((decision, ack))
    }

    async fn upload(&mut self, file: FileBuilder) -> Result<()> {
        let (origin, pin) = self.table.begin_upload(&self.writer).await?;
        self.pin.get_or_insert(pin);
        let add = file.upload(self.bucket(), &self.table.ledger.table, origin).await?;
        self.uploaded.push(add);
        Ok(())
    }

    fn check_whole(&self) -> Result<()> {
        match self.is_broken {
            true => Err(Error::internal("some rows of this append were lost to an earlier error")),
            false => Ok(()),
        }
    }

    fn bucket(&self) -> &Bucket {
        &self.table.ledger.bucket
    }
}

impl Drop for Append {
    /// Deletes the files that never reached a ticket, or that the ledger has turned down.
    fn drop(&mut self) {
        if !self.uploaded.is_empty() {
            self.table.discard_soon(std::mem::take(&mut self.uploaded));
        }
    }
}
