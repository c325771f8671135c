//! The Parquet files that hold a table's rows.

use std::collections::BTreeMap;
use std::sync::OnceLock;

use apiary_bucket::Bucket;
use apiary_swarm::NodeId;
use arrow::array::RecordBatch;
use arrow::datatypes::{DataType, Schema, SchemaRef};
use parquet::arrow::ArrowWriter;
use parquet::arrow::arrow_writer::ArrowWriterOptions;
use parquet::basic::{Compression, Encoding, ZstdLevel};
use parquet::file::properties::{EnabledStatistics, WriterProperties};
use parquet::schema::types::ColumnPath;

use crate::delta::actions::Add;
use crate::delta::stats::{self, Collector};
use crate::{ColumnStats, Error, Result, TableName};

/// A row group is closed once encoding it takes this much memory.
const ROW_GROUP_MEMORY_BYTES: usize = 16 << 20;

/// A file of a table. It never changes, and its key is never used again.
#[derive(Debug)]
pub struct DataFile {
    /// Where it is in the bucket.
    pub key: String,
    /// Its size.
    pub size_bytes: u64,
    /// How many rows it has.
    pub rows: u64,
    pub(crate) add: Add,
    /// Parsed on first use, since a node that only writes never needs them.
    columns: OnceLock<Box<[ColumnStats]>>,
}

impl DataFile {
    pub(crate) fn new(table: &TableName, add: Add) -> Result<DataFile> {
        let key = table.file_key(&add.path);
        let rows = stats::rows(&add.stats).map_err(|error| Error::damaged(&key, error))?;
        Ok(DataFile { key, size_bytes: add.size, rows, add, columns: OnceLock::new() })
    }

    /// What is known of the column at `index` in the table's `schema`.
    pub fn column_stats(&self, schema: &Schema, index: usize) -> &ColumnStats {
        const UNKNOWN: &ColumnStats = &ColumnStats { min: None, max: None, null_count: None };
        let columns = self.columns.get_or_init(|| stats::columns(&self.add.stats, schema));
        columns.get(index).unwrap_or(UNKNOWN)
    }
}

/// Builds one data file in memory.
pub(crate) struct FileBuilder {
    parquet: ArrowWriter<Vec<u8>>,
    stats: Collector,
}

impl FileBuilder {
    pub(crate) fn new(schema: SchemaRef) -> Result<FileBuilder> {
        let mut properties = WriterProperties::builder()
            .set_compression(Compression::ZSTD(ZstdLevel::default()))
            .set_statistics_enabled(EnabledStatistics::Chunk);
        for field in schema.fields() {
            // Readings arrive roughly in order of time, so differences are small.
            if let DataType::Timestamp(..) = field.data_type() {
                let column = ColumnPath::new(vec![field.name().clone()]);
                properties = properties
                    .set_column_dictionary_enabled(column.clone(), false)
                    .set_column_encoding(column, Encoding::DELTA_BINARY_PACKED);
            }
        }
        let options = ArrowWriterOptions::new()
            .with_properties(properties.build())
            .with_skip_arrow_metadata(true);
        let parquet = ArrowWriter::try_new_with_options(Vec::new(), schema.clone(), options);
        Ok(FileBuilder {
            parquet: parquet.map_err(Error::internal)?,
            stats: Collector::new(schema),
        })
    }

    /// Encodes `batches`, off the threads that keep the node responsive.
    pub(crate) async fn push(mut self, batches: Vec<RecordBatch>, bucket: &Bucket) -> Result<Self> {
        let encode = move || {
            for batch in batches {
                self.stats.push(&batch);
                self.parquet.write(&batch)?;
                if self.parquet.memory_size() > ROW_GROUP_MEMORY_BYTES {
                    self.parquet.flush()?;
                }
            }
            Ok::<_, parquet::errors::ParquetError>(self)
        };
        bucket.env().compute(encode).await.map_err(Error::internal)
    }

    /// About how large the file would be if it ended here.
    pub(crate) fn size_bytes(&self) -> usize {
        self.parquet.bytes_written() + self.parquet.in_progress_size()
    }

    /// Puts the file in the bucket under a new name. It is in no table until a version adds it.
    pub(crate) async fn upload(
        self,
        bucket: &Bucket,
        table: &TableName,
        by: NodeId,
    ) -> Result<Add> {
        let FileBuilder { parquet, stats } = self;
        let bytes = bucket.env().compute(|| parquet.into_inner()).await.map_err(Error::internal)?;
        let add = Add {
            path: TableName::new_file_path(by, bucket.env().random_u64()),
            partition_values: BTreeMap::new(),
            size: bytes.len() as u64,
            modification_time: bucket.store_time().timestamp_millis(),
            data_change: true,
            stats: stats.finish(),
        };
        bucket.put(&table.file_key(&add.path), bytes.into()).await?;
        Ok(add)
    }
}

/// Deletes files that no version has added or ever can. What cannot be deleted now is only litter.
pub(crate) async fn discard(bucket: &Bucket, table: &TableName, files: &[Add]) {
    let keys: Vec<_> = files.iter().map(|file| table.file_key(&file.path)).collect();
    if let Err(error) = bucket.delete(&keys).await {
        tracing::debug!(%table, %error, "cannot delete unused files");
    }
}
