//! A whole data file in memory, for rewriting it.

use std::collections::HashSet;
use std::sync::Arc;

use apiary_bucket::Bucket;
use arrow::array::{RecordBatch, RecordBatchOptions, new_null_array};
use arrow::datatypes::SchemaRef;
use arrow::error::ArrowError;
use bytes::Bytes;
use parquet::arrow::ProjectionMask;
use parquet::arrow::arrow_reader::ParquetRecordBatchReaderBuilder;
use parquet::file::metadata::{ParquetMetaData, ParquetMetaDataReader};

use super::{DataFile, checksums, pages};
use crate::recovery::bulk::again_if_damaged;
use crate::{Error, MAX_ROW_BYTES, Result};

/// Rows are decoded in batches of about this size, since a merge holds one for each of its inputs.
const BATCH_BYTES: usize = 256 << 10;
/// Each column of a batch has a fixed cost, so those of a wide table are larger.
const BATCH_BYTES_PER_COLUMN: usize = 2 << 10;
const MOST_BATCH_ROWS: usize = 4_096;
/// The long values of a file may all be neighbours. A batch of nothing else is no larger than this.
const MOST_BATCH_BYTES: usize = 8 << 20;
/// A page of short values is ended at about half of this.
const USUAL_PAGE_BYTES: usize = 2 << 20;

/// What is done with a row, and how many times its size a node must have for that.
#[derive(Debug, Clone, Copy)]
pub(crate) enum Handling {
    /// It takes about three times the row, and a node has other work too.
    Read = 6,
    /// It takes some ten times the row.
    Rewrite = 16,
}

impl Handling {
    /// Fails with [`Error::TooWide`] if a node of `memory_bytes` cannot do this with a row of `file`.
    pub(crate) fn check(
        self,
        file: &DataFile,
        row_bytes: usize,
        memory_bytes: usize,
    ) -> Result<()> {
        // Whatever one append may hold is taken on, even by the undersized nodes of tests.
        if row_bytes <= (memory_bytes / self as usize).max(MAX_ROW_BYTES + USUAL_PAGE_BYTES) {
            return Ok(());
        }
        let needed_mib = row_bytes.saturating_mul(self as usize).div_ceil(1 << 20);
        Err(Error::TooWide { key: file.key.clone(), needed_mib })
    }
}

/// The bytes of a data file, which have passed their checksum.
#[derive(Debug, Clone)]
pub struct Contents {
    /// The file.
    pub file: Arc<DataFile>,
    pub(super) bytes: Bytes,
}

impl Contents {
    /// `None` if the file is not in the bucket, which is damage only if it is still live.
    pub(crate) async fn fetch(bucket: &Bucket, file: Arc<DataFile>) -> Result<Option<Contents>> {
        again_if_damaged(|| async {
            let Some(object) = bucket.get(&file.key).await? else { return Ok(None) };
            let file = file.clone();
            bucket.env().compute(|| Contents::check(file, object.bytes)).await.map(Some)
        })
        .await
    }

    /// The most that the long values of one of its rows can take.
    pub(crate) fn long_values_bytes(&self) -> usize {
        let pages = pages::extremes(&self.bytes).unwrap_or_default();
        pages.values().map(|it| it.page_bytes).filter(|&it| it > USUAL_PAGE_BYTES).sum()
    }

    pub(crate) fn check(file: Arc<DataFile>, bytes: Bytes) -> Result<Contents> {
        if !checksums::file_matches(file.tags(), &bytes) {
            return Err(Error::damaged(&file.key, "it does not have the checksum in the ledger"));
        }
        Ok(Contents { file, bytes })
    }

    /// `None` if it is damaged, which reading its rows will report.
    pub(crate) fn footer(&self) -> Option<ParquetMetaData> {
        ParquetMetaDataReader::new().parse_and_finish(&self.bytes).ok()
    }

    pub(crate) fn bytes(&self) -> &Bytes {
        &self.bytes
    }

    /// About how large its largest row is once it is decoded.
    pub fn longest_row_bytes(&self) -> usize {
        let longest = self.file.long_values().map(|(_, sizes)| sizes.longest).sum();
        self.footer().map_or(0, |footer| row_bytes(&footer)).max(longest)
    }

    /// Its rows, with those columns of the table that are in `schema`.
    pub fn batches(
        self,
        schema: SchemaRef,
    ) -> Result<impl Iterator<Item = Result<RecordBatch>> + Send + use<>> {
        let Contents { file, bytes } = self;
        let open = || {
            let builder = ParquetRecordBatchReaderBuilder::try_new(bytes.clone())?;
            let stored = builder.schema().fields();
            let wanted: HashSet<_> = schema.fields().iter().map(|it| &**it.name()).collect();
            let roots = (0..stored.len()).filter(|&root| wanted.contains(&**stored[root].name()));
            let columns = ProjectionMask::roots(builder.parquet_schema(), roots);
            let rows = batch_rows(&file, builder.metadata(), &schema, Some(&bytes));
            builder.with_projection(columns).with_batch_size(rows).build()
        };
        let reader = open().map_err(|error| Error::damaged(&file.key, error))?;
        Ok(reader.map(move |batch| {
            let batch = batch.and_then(|batch| conform(&batch, &schema));
            batch.map_err(|error| Error::damaged(&file.key, error))
        }))
    }
}

/// How many rows of `file` to decode at a time, with the columns in `schema`. If `bytes` has the whole
/// file, its pages can show long values that the ledger does not name.
pub(super) fn batch_rows(
    file: &DataFile,
    footer: &ParquetMetaData,
    schema: &SchemaRef,
    bytes: Option<&Bytes>,
) -> usize {
    let columns = footer.file_metadata().schema_descr().num_columns();
    let row_bytes = row_bytes(footer);
    let mut rows = BATCH_BYTES.max(columns * BATCH_BYTES_PER_COLUMN) / row_bytes;
    if row_bytes.saturating_mul(file.rows as usize) > MOST_BATCH_BYTES {
        let wanted: HashSet<_> = schema.fields().iter().map(|it| &**it.name()).collect();
        let long = file.long_values().filter(|(name, _)| wanted.contains(name));
        let longest = match (long.map(|(_, sizes)| sizes.longest).sum(), bytes) {
            (0, Some(bytes)) => judge_by_pages(bytes, &wanted),
            (longest, _) => longest,
        };
        rows = rows.min(MOST_BATCH_BYTES / longest.max(1));
    }
    rows.clamp(1, MOST_BATCH_ROWS)
}

/// What to allow for each row of a batch of the `wanted` columns, in a file that names no long values.
fn judge_by_pages(file: &Bytes, wanted: &HashSet<&str>) -> usize {
    let columns = pages::extremes(file).into_iter().flatten();
    let columns = columns.filter(|(name, _)| wanted.contains(&**name)).map(|(_, worst)| {
        let is_any_page_too_much = worst.page_text_bytes > MOST_BATCH_BYTES;
        if is_any_page_too_much { worst.page_bytes } else { worst.row_text_bytes }
    });
    columns.sum()
}

/// About how large a row of a file is once it is decoded.
pub fn row_bytes(footer: &ParquetMetaData) -> usize {
    let chunks = footer.row_groups().iter().flat_map(|group| group.columns());
    let text_bytes: i64 = chunks.filter_map(|it| it.unencoded_byte_array_data_bytes()).sum();
    let file = footer.file_metadata();
    8 * file.schema_descr().num_columns() + (text_bytes / file.num_rows().max(1)) as usize
}

/// Gives `batch` the columns of `schema`. One that was added after it was written is NULL.
pub(crate) fn conform(
    batch: &RecordBatch,
    schema: &SchemaRef,
) -> std::result::Result<RecordBatch, ArrowError> {
    // Columns are only ever added at the end, so they seldom have to be searched for.
    let stored = batch.schema_ref();
    let columns = schema.fields().iter().enumerate().map(|(index, field)| {
        let is_in_place = stored.fields().get(index).is_some_and(|it| it.name() == field.name());
        let column = if is_in_place {
            Some(batch.column(index))
        } else {
            batch.column_by_name(field.name())
        };
        column.cloned().unwrap_or_else(|| new_null_array(field.data_type(), batch.num_rows()))
    });
    let options = RecordBatchOptions::new().with_row_count(Some(batch.num_rows()));
    RecordBatch::try_new_with_options(schema.clone(), columns.collect(), &options)
}
