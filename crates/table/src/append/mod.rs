//! A batch of rows on its way into a table.

mod gathered;
mod sorted;

use std::fmt;
use std::sync::Arc;

use apiary_bucket::Bucket;
use arrow::array::{AsArray, RecordBatch};
use arrow::compute::concat_batches;

use self::gathered::Gathered;
pub use self::sorted::SortedAppend;
use crate::commit::commit_request::{TimeColumn, batch_bytes};
use crate::commit::{Decision, Writer};
use crate::data_file::{FileBuilder, Replacing, conform};
use crate::rewrite::Upload;
use crate::table::Table;
use crate::upsert::check::KeyCheck;
use crate::upsert::key::RowKey;
use crate::upsert::merge::collapse_unless_overwriting;
use crate::upsert::ranges::KeyRanges;
use crate::upsert::write::{Identity, Proposed, Write};
use crate::{Definition, Error, IdempotencyKey, Inheritance, OnMatch, Result, TableName, Version};

/// Up to this many bytes travel in the commit request, and share a file with other writers' rows. A steady
/// writer among many may send more, while the committer has room.
pub(crate) const MOST_INLINE_BYTES: usize = 64 << 10;
/// Rows with keys are compared with each other this many at a time before they are encoded.
const KEYED_CHUNK_BYTES: usize = 2 << 20;
const FULL_FILE_BYTES: usize = 32 << 20;
/// A row cannot be split, and even the smallest node must be able to compact it.
pub const MAX_ROW_BYTES: usize = 8 << 20;

/// A write has been committed.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct Ack {
    /// The version in which it first became visible.
    pub version: Version,
    /// How many rows it had. For a write that leaves out or updates those that match, how many it wrote.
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
    former_key: Option<IdempotencyKey>,
    inheritance: Option<Arc<Inheritance>>,
    rule: OnMatch,
    keeps_values: bool,
    gathered: Gathered,
    /// The mark for its files.
    pub(crate) replacing: Option<Replacing>,
    /// Whether its uploads give way to other traffic.
    pub(crate) is_bulk: bool,
    /// How many bytes of rows may travel in its commit request.
    pub(crate) inline_bytes: usize,
    /// If its rows are matched by a key.
    keys: Option<Keys>,
    rows: u64,
    /// What is left of those once the rule has been applied within each chunk.
    rows_distinct: u64,
    /// The rows that have not been encoded.
    pending: Vec<RecordBatch>,
    file: Option<FileBuilder>,
    /// The size of a full file, if many rows are expected.
    large_file_bytes: Option<usize>,
    uploaded: Vec<Upload>,
    /// Set while a push is under way, so that one that fails midway cannot be committed.
    is_broken: bool,
}

/// The keys of the chunks so far.
struct Keys {
    key: RowKey,
    ranges: KeyRanges,
    /// Whether the ranges of two chunks overlap.
    may_repeat: bool,
    covers_all_rows: bool,
}

impl Keys {
    fn of(table: &Definition, rule: &OnMatch) -> Option<Keys> {
        Some(Keys {
            key: table.row_key_for(rule)?,
            ranges: KeyRanges::default(),
            may_repeat: false,
            covers_all_rows: true,
        })
    }

    fn into_check(self) -> KeyCheck {
        KeyCheck { covers_all_rows: self.covers_all_rows, ..KeyCheck::new(self.key, self.ranges) }
    }

    /// Takes note of `chunk`, and returns it with each key once.
    fn admit(
        &mut self,
        rule: &OnMatch,
        keeps_values: bool,
        chunk: RecordBatch,
    ) -> Result<RecordBatch> {
        let given = chunk.num_rows();
        let (rows, keys) = collapse_unless_overwriting(&self.key, rule, keeps_values, chunk)?;
        self.covers_all_rows &= keys.len() == given;
        let ranges = KeyRanges::of(&keys);
        self.may_repeat |= self.ranges.overlaps(&ranges);
        self.ranges.extend(&ranges);
        Ok(rows)
    }
}

pub(crate) fn check_row_sizes(batch: &RecordBatch) -> Result<()> {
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
        Append {
            table,
            writer,
            keys: Keys::of(&definition, &OnMatch::default()),
            definition,
            time_column: None,
            former_key: None,
            inheritance: None,
            rule: OnMatch::default(),
            keeps_values: false,
            gathered: Gathered::default(),
            replacing: None,
            is_bulk: false,
            inline_bytes: MOST_INLINE_BYTES,
            rows: 0,
            rows_distinct: 0,
            pending: Vec::new(),
            file: None,
            large_file_bytes: None,
            uploaded: Vec::new(),
            is_broken: false,
        }
    }

    /// The name of its table.
    pub fn name(&self) -> &TableName {
        &self.table.ledger.table
    }

    /// How many have been pushed.
    pub fn rows(&self) -> u64 {
        self.rows
    }

    /// The table that the rows must fit, and the only one that they can end up in.
    pub fn definition(&self) -> &Arc<Definition> {
        &self.definition
    }

    /// Has the commit fail with [`Error::Conflicted`] if the table has another time column by then.
    pub fn rely_on_time_column(&mut self) {
        self.time_column = Some(TimeColumn { name: self.definition.options.time_column.clone() });
    }

    /// Says what becomes of rows that have the key of another. Call it before any row is pushed.
    pub fn on_match(&mut self, rule: OnMatch) {
        assert_eq!(self.rows, 0, "the rule is chosen first");
        (self.keys, self.rule) = (Keys::of(&self.definition, &rule), rule);
    }

    /// Has the write fail with [`Error::WouldReplace`] if its rule would change a stored value that is not NULL.
    pub fn keep_stored_values(&mut self) {
        self.keeps_values = true;
    }

    /// Says that its rows are new values for stored ones.
    pub fn replace_stored_rows(&mut self) {
        self.replacing = Some(Replacing::Updated(Vec::new()));
    }

    /// Has the write count as a repeat also if `key` has been used for the same rows.
    pub fn also_repeats(&mut self, key: IdempotencyKey) {
        self.former_key = Some(key);
    }

    /// Prepares for many rows, to be written in files small enough to fit in `memory_bytes`.
    pub fn keep_within(&mut self, memory_bytes: usize) {
        self.large_file_bytes = Some(FULL_FILE_BYTES.min(memory_bytes * 2 / 5));
    }

    /// Whether `batches` would still travel in the commit request, which takes no memory for a file.
    pub fn stays_inline_with(&self, batches: &[RecordBatch]) -> bool {
        let bytes: usize = self.pending.iter().chain(batches).map(batch_bytes).sum();
        !self.has_files() && bytes <= self.inline_bytes
    }

    fn has_files(&self) -> bool {
        self.file.is_some() || !self.uploaded.is_empty()
    }

    /// Adds rows, whose columns must have the table's types in the table's order. The last of the
    /// [stored columns](Definition::stored_schema) may be left out.
    pub async fn push(&mut self, batch: RecordBatch) -> Result<()> {
        self.check_whole()?;
        self.is_broken = true;
        let batch = self.admit(batch)?;
        if batch.num_rows() > 0 {
            let batch = self.collapse_each_batch(batch).await?;
            self.pending.push(batch);
        }
        let is_due = match self.keys {
            Some(_) => self.pending.iter().map(batch_bytes).sum::<usize>() > KEYED_CHUNK_BYTES,
            None => !self.pending.is_empty() && !self.stays_inline_with(&[]),
        };
        if is_due {
            let rows = self.take_pending().await?;
            self.encode(rows).await?;
        }
        self.is_broken = false;
        Ok(())
    }

    /// Uploads the rows so far, so that they take no memory.
    pub async fn flush(&mut self) -> Result<()> {
        self.check_whole()?;
        self.is_broken = true;
        let rows = self.take_pending().await?;
        if !rows.is_empty() {
            self.encode(rows).await?;
        }
        if let Some(file) = self.file.take() {
            self.upload(file).await?;
        }
        self.is_broken = false;
        Ok(())
    }

    /// Checks and counts the rows of `batch`, and returns them with the stored columns.
    fn admit(&mut self, batch: RecordBatch) -> Result<RecordBatch> {
        let stored = self.definition.stored_schema();
        let is_stored = batch.num_columns() == stored.fields().len();
        let schema = if is_stored { stored } else { &self.definition.schema };
        let checked = RecordBatch::try_new(schema.clone(), batch.columns().to_vec());
        let batch = checked.and_then(|batch| conform(&batch, stored)).map_err(|error| {
            self.definition.flaw_as_shown(&batch).unwrap_or(Error::InvalidRows(error.to_string()))
        })?;
        check_row_sizes(&batch)?;
        self.rows += batch.num_rows() as u64;
        Ok(batch)
    }

    /// The pending rows, with each key once.
    async fn take_pending(&mut self) -> Result<Vec<RecordBatch>> {
        let mut rows = std::mem::take(&mut self.pending);
        if let Some(mut keys) = self.keys.take_if(|_| !rows.is_empty()) {
            let is_small = rows.iter().map(batch_bytes).sum::<usize>() <= MOST_INLINE_BYTES;
            let (rule, schema) = (self.rule.clone(), self.definition.stored_schema().clone());
            let keeps_values = self.keeps_own_values();
            let admit = move || {
                let chunk = concat_batches(&schema, &rows).map_err(Error::internal)?;
                Result::Ok((vec![keys.admit(&rule, keeps_values, chunk)?], Some(keys)))
            };
            (rows, self.keys) =
                if is_small { admit() } else { self.bucket().env().compute(admit).await }?;
            rows.iter().try_for_each(check_row_sizes)?;
        }
        self.rows_distinct += rows.iter().map(|it| it.num_rows() as u64).sum::<u64>();
        Ok(rows)
    }

    async fn encode(&mut self, rows: Vec<RecordBatch>) -> Result<()> {
        let file = match (self.file.take(), self.large_file_bytes) {
            (Some(file), _) => file,
            (None, Some(bytes)) => FileBuilder::large(&self.definition, bytes)?,
            (None, None) => FileBuilder::for_table(&self.definition)?,
        };
        self.file = Some(file.push(rows, self.bucket()).await?);
        let full_bytes = self.large_file_bytes.unwrap_or(FULL_FILE_BYTES);
        match self.file.take_if(|file| file.size_bytes() >= full_bytes) {
            Some(full) => self.upload(full).await,
            None => Ok(()),
        }
    }

    /// Commits the rows. If `key` has been used for the same request, nothing is added, and the
    /// answer is the one that was given then.
    pub async fn commit(self, key: Option<IdempotencyKey>) -> Result<Ack> {
        self.decide(key).await?.1
    }

    /// [`Append::commit`] of rows that may bring an `inheritance`, which is recorded if and when they are.
    pub async fn commit_copies(
        mut self,
        inheritance: Option<Inheritance>,
        key: Option<IdempotencyKey>,
    ) -> Result<Ack> {
        self.inheritance = inheritance.map(Arc::new);
        self.commit(key).await
    }

    /// What the ledger said, and what that means to the client.
    pub(crate) async fn decide(
        mut self,
        key: Option<IdempotencyKey>,
    ) -> Result<(Decision, Result<Ack>)> {
        let is_statement = key.is_some_and(|key| key.is_of_statement());
        let first_id = self.definition.first_id();
        let inherited_keys = key.map(|key| key.inherited_by(&self.definition)).unwrap_or_default();
        let follows = key.and_then(|key| key.follows);
        let key = key.map(|key| key.for_table(self.name(), first_id)).transpose()?;
        let former_key = self.former_key.map(|key| key.scoped(first_id));
        let batch_keys = std::mem::take(&mut self.gathered.keys);
        let inheritance = self.inheritance.take();
        let (table, identity) = (
            self.table.clone(),
            Identity {
                key,
                former_key,
                inherited_keys,
                batch_keys,
                inheritance,
                follows,
                is_statement,
            },
        );
        let (decision, rows) = self.finish().await?.commit(&identity).await?;
        let ack = table.acknowledge(first_id, &decision, rows).await.map_err(|error| match error {
            Error::NotFound(name) => Error::Dropped(name),
            other => other,
        });
        Ok((decision, ack))
    }

    /// Uploads the rows, unless they can travel in a commit request.
    pub(crate) async fn finish(mut self) -> Result<Write> {
        self.check_whole()?;
        let (is_inline, had_files) = (self.stays_inline_with(&[]), self.has_files());
        let rows = self.take_pending().await?;
        let proposed = match had_files {
            true => Proposed::Files,
            false => Proposed::Rows(
                concat_batches(self.definition.stored_schema(), &rows).map_err(Error::internal)?,
            ),
        };
        // Points that are sent again are nearly always stored, so those in memory are matched first.
        let is_repeat =
            self.keys.is_some() && matches!(self.rule, OnMatch::KeepPoints) && !had_files;
        if !is_inline && !is_repeat && !rows.is_empty() {
            self.encode(rows).await?;
        }
        if let Some(file) = self.file.take() {
            self.upload(file).await?;
        }
        let keeps_own_values = self.keeps_own_values();
        let keys = self.keys.filter(|keys| !keys.may_repeat);
        let check = move || keys.map(Keys::into_check);
        let env = self.table.ledger.bucket.env();
        let distinct_keys = if had_files { env.compute(check).await } else { check() };
        Ok(Write {
            table: self.table,
            writer: self.writer,
            definition: self.definition,
            time_column: self.time_column,
            rule: self.rule,
            keeps_values: self.keeps_values,
            keeps_own_values,
            proposed,
            files: self.uploaded,
            distinct_keys,
            rows_sent: self.rows,
            rows_distinct: self.rows_distinct,
        })
    }

    async fn upload(&mut self, file: FileBuilder) -> Result<()> {
        let file = file.marked(self.replacing.as_ref());
        let bucket = if self.is_bulk { self.bucket().bulk() } else { self.bucket().clone() };
        let upload = Upload::through(&bucket, &self.table, &self.writer, &self.definition, file);
        let upload = upload.await?;
        self.keep(upload);
        Ok(())
    }

    fn keep(&mut self, mut upload: Upload) {
        upload.pin.take_if(|_| !self.uploaded.is_empty());
        self.uploaded.push(upload);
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
