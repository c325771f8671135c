//! A partial as it is stored: a Parquet file of *cells*, in order of their period, which is the first
//! column. Its footer says which rows they stand for.

use std::collections::{BTreeMap, BTreeSet};

use apiary_table::{Checksums, Snapshot, TableName};
use arrow::array::{AsArray, BooleanArray, RecordBatch};
use arrow::compute::{
    cast, concat_batches, filter_record_batch, sort_to_indices, take_record_batch,
};
use arrow::datatypes::{DataType, TimeUnit, TimestampMicrosecondType};
use bytes::Bytes;
use parquet::arrow::ArrowWriter;
use parquet::arrow::arrow_reader::ParquetRecordBatchReaderBuilder;
use parquet::basic::{Compression, ZstdLevel};
use parquet::errors::Result;
use parquet::file::metadata::{KeyValue, ParquetMetaData};
use parquet::file::properties::WriterProperties;
use serde::{Deserialize, Serialize};

use super::Extent;

const FOOTER_KEY: &str = "apiary.partial";
/// A query for a part of the range skips the other row groups.
const ROW_GROUP_CELLS: usize = 32_768;

/// What a partial was computed from.
#[derive(Debug, Clone, PartialEq, Eq, PartialOrd, Hash, Serialize, Deserialize)]
pub struct Sources {
    /// The rows of its own table.
    pub extent: Extent,
    /// The length of a period. A cell's first column has the start of its period.
    pub period_micros: i64,
    /// The other tables that its query read, whose values may be in its cells.
    pub others: BTreeMap<TableName, FilesHash>,
}

/// Tells whether a table still has the files that it had.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Hash, Serialize, Deserialize)]
pub struct FilesHash(u64);

impl FilesHash {
    /// That of the files of `snapshot`.
    pub fn of(snapshot: &Snapshot) -> FilesHash {
        let mut hasher = blake3::Hasher::new();
        snapshot.files().for_each(|file| _ = hasher.update(file.key.as_bytes()));
        FilesHash(u64::from_le_bytes(
            *hasher.finalize().as_bytes().first_chunk().expect("32 bytes"),
        ))
    }
}

#[derive(Serialize, Deserialize)]
struct Footer {
    /// So that bytes which turn up under another key are not believed.
    key: String,
    sources: Sources,
}

impl Sources {
    /// What the verified `footer` of the partial at `key` says.
    pub fn in_footer(key: &str, footer: &ParquetMetaData) -> Option<Sources> {
        let entries = footer.file_metadata().key_value_metadata()?;
        let entry = entries.iter().find(|entry| entry.key == FOOTER_KEY)?;
        let footer: Footer = serde_json::from_str(entry.value.as_ref()?).ok()?;
        (footer.key == key).then_some(footer.sources)
    }

    /// The partial that has `cells`, which were computed from these, as it is to be stored under `key`.
    pub fn encode(&self, key: String, cells: &RecordBatch) -> Result<Bytes> {
        let order = sort_to_indices(cells.column(0), None, None)?;
        let footer = Footer { key, sources: self.clone() };
        let footer = serde_json::to_string(&footer).expect("it is plain data");
        let layout = WriterProperties::builder()
            .set_compression(Compression::ZSTD(ZstdLevel::default()))
            .set_max_row_group_row_count(Some(ROW_GROUP_CELLS))
            .set_key_value_metadata(Some(vec![KeyValue::new(FOOTER_KEY.to_owned(), footer)]));
        let mut writer = ArrowWriter::try_new(Vec::new(), cells.schema(), Some(layout.build()))?;
        for first in (0..order.len()).step_by(ROW_GROUP_CELLS) {
            let rows = order.slice(first, ROW_GROUP_CELLS.min(order.len() - first));
            writer.write(&take_record_batch(cells, &rows)?)?;
        }
        Ok(Checksums::seal(writer)?.into())
    }

    /// Those cells of the partial `file` that are of `periods`. `None` if it is damaged.
    pub(super) fn cells_in(&self, file: Bytes, periods: &BTreeSet<i64>) -> Option<RecordBatch> {
        Checksums::matches_file(&file).then_some(())?;
        let reader = ParquetRecordBatchReaderBuilder::try_new(file).ok()?;
        let schema = reader.schema().as_ref().clone().with_metadata(Default::default());
        let mut kept = Vec::new();
        for cells in reader.build().ok()? {
            let cells = cells.ok()?;
            let starts =
                cast(cells.column(0), &DataType::Timestamp(TimeUnit::Microsecond, None)).ok()?;
            let is_kept = |start: i64| periods.contains(&start.div_euclid(self.period_micros));
            let mask = BooleanArray::from_unary(
                starts.as_primitive::<TimestampMicrosecondType>(),
                is_kept,
            );
            kept.push(filter_record_batch(&cells, &mask).ok()?);
        }
        concat_batches(&schema.into(), &kept).ok()
    }
}
