//! How rows are laid out in a data file. `journal/file-layout.md` has the measurements.

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::Arc;

use apiary_bucket::Bucket;
use arrow::array::RecordBatch;
use arrow::datatypes::SchemaRef;
use bytes::Bytes;
use parquet::basic::{Compression, ZstdLevel};
use parquet::file::properties::{EnabledStatistics, WriterPropertiesBuilder};
use parquet::schema::types::ColumnPath;

use super::contents::conform;
use super::{
    Incompressible, ParquetWriter, Replacing, checksums, encodings, key_ranges, long_values,
    presence,
};
use crate::delta::actions::Add;
use crate::delta::stats::Collector;
use crate::name::Origin;
use crate::upsert::key::RowKey;
use crate::upsert::ranges::{KeyRanges, RangesBuilder};
use crate::{Definition, Error, Result, TableName};

/// A row group is closed once encoding it takes this much memory.
const ROW_GROUP_MEMORY_BYTES: usize = 16 << 20;
/// Less than this is not worth a row group's request, so a sparse slice shares one with the next.
const LEAST_ROW_GROUP_ROWS: usize = 32 << 10;
const MICROS_PER_MINUTE: i64 = 60_000_000;
/// A scan makes a request for each row group of a sorted file.
const SORTED_ROW_GROUP_ROWS: usize = 1 << 20;
/// A look-up fetches one page of each column.
const SORTED_PAGE_ROWS: usize = 16 << 10;
/// The last minutes of a busy table are in a dozen files of up to this size, and a look-up fetches a page of each
/// column from every one. A usual page would be a quarter of such a file.
const SMALL_SORTED_BYTES: usize = 3 << 20;
const SMALL_SORTED_PAGE_ROWS: usize = 4 << 10;
/// A question about one field fetches a page for every slice, and slices of a minute are five times as many as usual.
const PAGE_ROWS_OF_MINUTES: usize = 8 << 10;

/// Builds one data file in memory.
pub(crate) struct FileBuilder {
    schema: SchemaRef,
    parquet: ParquetWriter,
    stats: Collector,
    long_values: long_values::Collector,
    presence: Option<presence::Collector>,
    slices: Option<Slices>,
    /// If the table has a key.
    keys: Option<(RowKey, RangesBuilder)>,
    row_group_bytes: usize,
}

/// Finds where the rows of a sorted file pass from one slice of time to the next.
struct Slices {
    definition: Arc<Definition>,
    minutes: i64,
    /// The times of the slice that the last row was in.
    current: Range<i128>,
    /// How many rows have come since a slice last began a row group.
    rows: usize,
}

impl Slices {
    /// The rows of `batch` with which a slice begins a row group.
    fn starts(&mut self, batch: &RecordBatch) -> Vec<usize> {
        let Some(times) = self.definition.times_micros(batch) else { return Vec::new() };
        let (width, mut starts) = (self.minutes * MICROS_PER_MINUTE, Vec::new());
        for (row, &time) in times.values().iter().enumerate() {
            if !self.current.contains(&time.into()) {
                let start = i128::from(time) - i128::from(time.rem_euclid(width));
                self.current = start..start + i128::from(width);
                if self.rows >= LEAST_ROW_GROUP_ROWS {
                    starts.push(row);
                    self.rows = 0;
                }
            }
            self.rows += 1;
        }
        starts
    }
}

/// A finished file that has no name yet.
pub(crate) struct Encoded {
    pub(crate) bytes: Bytes,
    stats: String,
    pub(crate) tags: BTreeMap<String, String>,
    key_ranges: Option<KeyRanges>,
}

impl FileBuilder {
    /// For rows in the order in which they arrived.
    pub(crate) fn for_table(table: &Definition) -> Result<FileBuilder> {
        FileBuilder::with(encodings(table.stored_schema()), table, 0)
    }

    /// Likewise, for enough rows to take `full_bytes`. It never holds more than two and a half
    /// times that: the file, and its last row group both as it is built and as it is compressed.
    pub(crate) fn large(table: &Definition, full_bytes: usize) -> Result<FileBuilder> {
        let row_group_bytes = ROW_GROUP_MEMORY_BYTES.min(full_bytes / 2);
        // Room that is never written costs nothing, but growing would copy the file.
        let builder = FileBuilder::with(encodings(table.stored_schema()), table, 2 * full_bytes)?;
        Ok(FileBuilder { row_group_bytes, ..builder })
    }

    /// For rows in the order that [`SortedLayout`](super::SortedLayout) describes, which are expected to
    /// take `capacity_bytes` at most. That is 0 if it is not known.
    pub(crate) fn sorted(
        definition: &Arc<Definition>,
        slice_minutes: Option<i64>,
        capacity_bytes: usize,
        incompressible: &Incompressible,
    ) -> Result<FileBuilder> {
        let is_small = (1..=SMALL_SORTED_BYTES).contains(&capacity_bytes);
        let page_rows = match slice_minutes {
            _ if is_small => SMALL_SORTED_PAGE_ROWS,
            Some(1) => PAGE_ROWS_OF_MINUTES,
            _ => SORTED_PAGE_ROWS,
        };
        let mut properties = incompressible
            .amend(encodings(definition.stored_schema()))
            .set_max_row_group_row_count(Some(SORTED_ROW_GROUP_ROWS))
            .set_data_page_row_count_limit(page_rows);
        for name in &definition.options.series {
            let column = ColumnPath::new(vec![name.clone()]);
            properties = properties.set_column_statistics_enabled(column, EnabledStatistics::Page);
        }
        let slices = slice_minutes.map(|minutes| Slices {
            definition: definition.clone(),
            minutes,
            current: 0..0,
            rows: 0,
        });
        let builder = FileBuilder::with(properties, definition, capacity_bytes)?;
        let series = definition.options.series.iter();
        let series = series.flat_map(|name| definition.stored_schema().index_of(name));
        Ok(FileBuilder {
            parquet: builder.parquet.with_page_filters(series),
            slices,
            row_group_bytes: ROW_GROUP_MEMORY_BYTES.max(capacity_bytes / 2),
            ..builder
        })
    }

    fn with(
        properties: WriterPropertiesBuilder,
        table: &Definition,
        capacity_bytes: usize,
    ) -> Result<FileBuilder> {
        let schema = table.stored_schema().clone();
        let properties = properties
            .set_compression(Compression::ZSTD(ZstdLevel::default()))
            .set_statistics_enabled(EnabledStatistics::Chunk);
        let buffer = Vec::with_capacity(capacity_bytes);
        let parquet = ParquetWriter::new(buffer, schema.clone(), properties.build());
        let parquet = parquet.map_err(Error::internal)?;
        Ok(FileBuilder {
            parquet,
            stats: Collector::new(table.schema.clone()),
            keys: table.row_key().map(|key| (key, RangesBuilder::default())),
            long_values: Default::default(),
            presence: presence::Collector::new(table),
            schema,
            slices: None,
            row_group_bytes: ROW_GROUP_MEMORY_BYTES,
        })
    }

    /// Gives the file that `mark`, if there is one.
    pub(crate) fn marked(mut self, mark: Option<&Replacing>) -> FileBuilder {
        mark.into_iter().for_each(|it| self.parquet.add_to_footer(it.footer_entry()));
        self
    }

    /// Encodes `batches`, off the threads that keep the node responsive.
    pub(crate) async fn push(mut self, batches: Vec<RecordBatch>, bucket: &Bucket) -> Result<Self> {
        let encode = move || batches.iter().try_for_each(|batch| self.write(batch)).map(|()| self);
        bucket.env().compute(encode).await
    }

    /// Encodes `batch`, which may be from before the last columns were added.
    pub(crate) fn write(&mut self, batch: &RecordBatch) -> Result<()> {
        let batch = conform(batch, &self.schema).map_err(Error::internal)?;
        self.stats.push(&batch);
        self.long_values.push(&batch);
        self.presence = self.presence.take().and_then(|it| it.push(&batch));
        if let Some((key, ranges)) = &mut self.keys {
            ranges.push(&key.hashes(&batch));
        }
        let mut written = 0;
        for start in self.slices.as_mut().map(|slices| slices.starts(&batch)).unwrap_or_default() {
            self.parquet.write(&batch.slice(written, start - written)).map_err(Error::internal)?;
            written = start;
            self.parquet.end_row_group().map_err(Error::internal)?;
        }
        self.parquet
            .write(&batch.slice(written, batch.num_rows() - written))
            .map_err(Error::internal)?;
        if self.parquet.row_group_memory_bytes() > self.row_group_bytes {
            self.parquet.end_row_group().map_err(Error::internal)?;
        }
        Ok(())
    }

    /// About how large the file would be if it ended here, or what its long strings weigh.
    pub(crate) fn size_bytes(&self) -> usize {
        self.parquet.size_bytes().max(self.long_values.weight_bytes())
    }

    pub(crate) fn finish(self) -> Result<Encoded> {
        let FileBuilder { mut parquet, stats, long_values, presence, schema, keys, .. } = self;
        let mut tags = BTreeMap::from_iter(long_values.tag(&schema));
        tags.extend(super::hidden_nan::tag(&stats));
        tags.extend(presence.and_then(presence::Collector::tag));
        let keys = keys.map(|(key, ranges)| (key, ranges.finish()));
        if let Some((key, ranges)) = &keys {
            let encoded = key_ranges::encode(key, ranges);
            let start = parquet.embed(&encoded).map_err(Error::internal)?;
            tags.extend([key_ranges::tag(start, &encoded)]);
            parquet.add_to_footer(super::replacing::key_entry(key));
        }
        let bytes = parquet.seal().map_err(Error::internal)?;
        tags.extend([checksums::file_tag(&bytes)]);
        checksums::note_tail(&mut tags, &bytes);
        let key_ranges = keys.map(|(_, ranges)| ranges);
        Ok(Encoded { bytes: bytes.into(), stats: stats.finish(), tags, key_ranges })
    }

    /// Puts the file in the bucket under a new name. It is in no table until a version adds it.
    pub(crate) async fn upload(
        self,
        bucket: &Bucket,
        table: &TableName,
        origin: Origin,
    ) -> Result<(Add, Option<KeyRanges>)> {
        let path = TableName::new_file_path(origin, bucket.env().random_u64());
        self.upload_as(bucket, table, path).await
    }

    /// The same under `path`, which must never have been used.
    pub(crate) async fn upload_as(
        self,
        bucket: &Bucket,
        table: &TableName,
        path: String,
    ) -> Result<(Add, Option<KeyRanges>)> {
        let encoded = bucket.env().compute(|| self.finish()).await?;
        let add = encoded.action(bucket, path);
        bucket.put(&table.file_key(&add.path), encoded.bytes).await?;
        Ok((add, encoded.key_ranges))
    }
}

impl Encoded {
    /// The action that would add it, under a name that has never been used.
    pub(crate) fn name(&self, bucket: &Bucket, origin: Origin) -> Add {
        self.action(bucket, TableName::new_file_path(origin, bucket.env().random_u64()))
    }

    pub(crate) fn action(&self, bucket: &Bucket, path: String) -> Add {
        Add {
            path,
            partition_values: BTreeMap::new(),
            size: self.bytes.len() as u64,
            modification_time: bucket.store_time().timestamp_millis(),
            data_change: true,
            stats: self.stats.clone(),
            tags: self.tags.clone(),
        }
    }
}

#[cfg(test)]
mod tests {
    use arrow::array::{ArrayRef, Float64Array};
    use parquet::file::metadata::ParquetMetaDataReader;

    use super::*;

    #[test]
    fn a_thousand_columns_leave_room_for_rows_in_a_row_group() {
        let values: ArrayRef = Arc::new(Float64Array::from_iter_values((0..100).map(f64::from)));
        let columns = (0..1_000).map(|column| (format!("c{column}"), values.clone()));
        let batch = RecordBatch::try_from_iter(columns).unwrap();
        let env = apiary_bucket::Env::simulated(0);
        let table = Definition::new(&batch.schema(), &BTreeMap::new(), &env).unwrap();
        let mut file = FileBuilder::for_table(&table).unwrap();
        (0..10).for_each(|_| file.write(&batch).unwrap());
        let footer = ParquetMetaDataReader::new().parse_and_finish(&file.finish().unwrap().bytes);
        assert_eq!(footer.unwrap().num_row_groups(), 1);
    }
}
