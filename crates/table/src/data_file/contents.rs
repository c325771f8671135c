//! A whole data file in memory, for rewriting it.

use std::sync::Arc;

use apiary_bucket::Bucket;
use arrow::array::{RecordBatch, RecordBatchOptions, new_null_array};
use arrow::datatypes::SchemaRef;
use arrow::error::ArrowError;
use bytes::Bytes;
use parquet::arrow::ProjectionMask;
use parquet::arrow::arrow_reader::ParquetRecordBatchReaderBuilder;
use parquet::file::metadata::ParquetMetaData;

use super::{DataFile, checksums};
use crate::{Error, Result};

/// Rows are decoded in batches of about this size, since a merge holds one for each of its inputs.
const BATCH_BYTES: usize = 256 << 10;
const MOST_BATCH_ROWS: usize = 4_096;

/// The bytes of a data file, which have passed their checksum.
#[derive(Debug, Clone)]
pub struct Contents {
    /// The file.
    pub file: Arc<DataFile>,
    bytes: Bytes,
}

impl Contents {
    /// `None` if the file is not in the bucket, which is damage only if it is still live.
    pub(crate) async fn fetch(bucket: &Bucket, file: Arc<DataFile>) -> Result<Option<Contents>> {
        let Some(object) = bucket.get(&file.key).await? else { return Ok(None) };
        bucket.env().compute(|| Contents::check(file, object.bytes)).await.map(Some)
    }

    pub(crate) fn check(file: Arc<DataFile>, bytes: Bytes) -> Result<Contents> {
        if !checksums::file_matches(&file.add.tags, &bytes) {
            return Err(Error::damaged(&file.key, "it does not have the checksum in the ledger"));
        }
        Ok(Contents { file, bytes })
    }

    /// Its rows, with those columns of the table that are in `schema`.
    pub fn batches(
        self,
        schema: SchemaRef,
    ) -> Result<impl Iterator<Item = Result<RecordBatch>> + Send + use<>> {
        let Contents { file, bytes } = self;
        let open = || {
            let builder = ParquetRecordBatchReaderBuilder::try_new(bytes)?;
            let stored = builder.schema().fields();
            let roots = schema.fields().iter().filter_map(|field| stored.find(field.name()));
            let columns = ProjectionMask::roots(builder.parquet_schema(), roots.map(|it| it.0));
            let rows = (BATCH_BYTES / row_bytes(builder.metadata())).clamp(1, MOST_BATCH_ROWS);
            builder.with_projection(columns).with_batch_size(rows).build()
        };
        let reader = open().map_err(|error| Error::damaged(&file.key, error))?;
        Ok(reader.map(move |batch| {
            let batch = batch.and_then(|batch| conform(&batch, &schema));
            batch.map_err(|error| Error::damaged(&file.key, error))
        }))
    }
}

/// About how large a row is once it is decoded.
fn row_bytes(footer: &ParquetMetaData) -> usize {
    let chunks = footer.row_groups().iter().flat_map(|group| group.columns());
    let text_bytes: i64 = chunks.filter_map(|it| it.unencoded_byte_array_data_bytes()).sum();
    let file = footer.file_metadata();
    8 * file.schema_descr().num_columns() + (text_bytes / file.num_rows().max(1)) as usize
}

/// Gives `batch` the columns of `schema`. One that was added after it was written is NULL.
pub(super) fn conform(
    batch: &RecordBatch,
    schema: &SchemaRef,
) -> std::result::Result<RecordBatch, ArrowError> {
    let columns = schema.fields().iter().map(|field| match batch.column_by_name(field.name()) {
        Some(column) => column.clone(),
        None => new_null_array(field.data_type(), batch.num_rows()),
    });
    let options = RecordBatchOptions::new().with_row_count(Some(batch.num_rows()));
    RecordBatch::try_new_with_options(schema.clone(), columns.collect(), &options)
}
