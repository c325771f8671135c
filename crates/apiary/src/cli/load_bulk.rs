//! Sending a large Parquet file *in bulk*: in bodies so large that a node sorts them on their way in, and
//! through all the nodes at once. The rows are then written once, and need no compaction.
//!
//! A body is some of the file's row groups, copied as they are. Bodies are committed in any order, so the
//! committed ones may have gaps. Two things make that safe. The whole file is checked before any of it is sent, so
//! nobody has to mend it halfway. And batch 0 has no rows but names the hash of the file, and is committed before
//! the rest are sent, so the table knows of the file before it has any of its rows.

use std::fs::File;
use std::ops::{Range, RangeInclusive};
use std::path::PathBuf;
use std::sync::Arc;

use anyhow::Result;
use arrow::datatypes::{FieldRef, SchemaRef};
use arrow::row::{OwnedRow, RowConverter, SortField};
use bytes::Bytes;
use futures::{StreamExt, stream};
use indicatif::ProgressBar;
use parquet::arrow::arrow_reader::statistics::StatisticsConverter;
use parquet::arrow::parquet_to_arrow_schema;
use parquet::column::writer::ColumnCloseResult;
use parquet::file::metadata::{KeyValue, ParquetMetaData};
use parquet::file::properties::WriterProperties;
use parquet::file::writer::SerializedFileWriter;
use tokio::sync::{Mutex, Semaphore};

use super::client::{Ack, Batch, Client};
use super::load_history::History;
use crate::formats::decode::child::open_parquet;
use crate::formats::decode::{
    CsvOptions, Decoder, Format, LEAST_DECODER_BYTES, Limits, check_pandas_index,
    most_decoded_bytes, with_pandas_notes,
};
use crate::load_record::LoadRecord;

/// A smaller file would not be sorted on its way in.
pub(super) const LEAST_FILE_BYTES: u64 = 16 << 20;

/// A Parquet file, and where it is cut.
pub(super) struct BulkFile {
    path: PathBuf,
    metadata: Arc<ParquetMetaData>,
    schema: SchemaRef,
    hash: String,
    batch_bytes: usize,
    /// The row groups of each batch.
    batches: Vec<Range<usize>>,
}

/// The least and the greatest value of a file in each column that has no NULL, as far as its footer says.
#[derive(Clone, Default)]
pub(super) struct Extent(Vec<(FieldRef, RangeInclusive<OwnedRow>)>);

impl Extent {
    /// Whether no row can be in both files.
    pub(super) fn is_apart_from(&self, other: &Extent) -> bool {
        let mut pairs = self.0.iter().flat_map(|it| other.0.iter().map(move |other| (it, other)));
        pairs.any(|((column, ours), (same, theirs))| {
            column == same && (ours.end() < theirs.start() || theirs.end() < ours.start())
        })
    }
}

/// What a batch may take at most, if it should take `batch_bytes`.
fn most_bytes(batch_bytes: usize) -> usize {
    batch_bytes / 2 * 3
}

/// Batches of about `batch_bytes` for row groups of these `sizes`, after the one that has none.
fn cut(sizes: &[usize], batch_bytes: usize) -> Vec<Range<usize>> {
    let (mut batches, mut start, mut bytes) = (Vec::from_iter(Some(0..0)), 0, 0);
    let mut left_bytes: usize = sizes.iter().sum();
    for (group, size) in sizes.iter().enumerate() {
        // A short last batch would be written twice, so it joins the one before if it can.
        let rest_fits = bytes + left_bytes <= most_bytes(batch_bytes);
        let is_full = bytes >= batch_bytes || bytes + size > most_bytes(batch_bytes);
        if group > start && is_full && !rest_fits {
            batches.push(start..group);
            (start, bytes) = (group, 0);
        }
        (bytes, left_bytes) = (bytes + size, left_bytes - size);
    }
    batches.push(start..sizes.len());
    batches
}

impl BulkFile {
    /// The file at `path`, whose contents have this `hash`.
    pub(super) fn open(path: PathBuf, hash: &str, batch_bytes: usize) -> Result<BulkFile> {
        let reader = open_parquet(File::open(&path)?)?;
        let (metadata, schema) = (reader.metadata().clone(), reader.schema().clone());
        let sizes = metadata.row_groups().iter().map(|it| it.compressed_size().try_into());
        let batches = cut(&sizes.collect::<Result<Vec<usize>, _>>()?, batch_bytes);
        Ok(BulkFile { path, metadata, schema, hash: hash.to_owned(), batch_bytes, batches })
    }

    /// Whether even the smallest node would take every batch for `table`.
    pub(super) fn is_acceptable(&self, table: &SchemaRef) -> bool {
        let fits = |batch| self.bytes_of(batch) <= most_bytes(self.batch_bytes) as u64;
        let decode = |batch| {
            let body = self.body(batch)?;
            let total_bytes = most_decoded_bytes(body.len());
            let limits = Limits { working_bytes: LEAST_DECODER_BYTES, total_bytes };
            let csv = CsvOptions::default();
            let mut rows =
                Decoder::with_options(Format::Parquet, &csv, body, table.clone(), limits)?;
            anyhow::Ok(rows.try_fold(0, |count, rows| rows.map(|it| count + it.num_rows() as i64))?)
        };
        let rows = || (0..self.batches.len()).map(decode).sum::<Result<i64>>().ok();
        // No batch has the notes of pandas.
        let sent = with_pandas_notes(&self.schema, &self.metadata);
        (0..self.batches.len()).all(fits)
            && check_pandas_index(&sent, table).is_ok()
            && rows() == Some(self.metadata.file_metadata().num_rows())
    }

    pub(super) fn extent(&self) -> Extent {
        let (file, groups) = (self.metadata.file_metadata(), self.metadata.row_groups());
        let Ok(schema) = parquet_to_arrow_schema(file.schema_descr(), None) else {
            return Extent::default();
        };
        let span = |column: &FieldRef| {
            let stats = StatisticsConverter::try_new(column.name(), &schema, file.schema_descr());
            let stats = stats.ok()?.with_missing_null_counts_as_zero(false);
            let nulls = stats.row_group_null_counts(groups).ok()?;
            let (least, greatest) =
                (stats.row_group_mins(groups).ok()?, stats.row_group_maxes(groups).ok()?);
            // A footer's extremes leave out NaN.
            let is_known = nulls.iter().all(|it| it == Some(0))
                && least.null_count() + greatest.null_count() == 0
                && !column.data_type().is_floating();
            let order = RowConverter::new(vec![SortField::new(least.data_type().clone())]).ok()?;
            let least = order.convert_columns(&[least]).ok()?.iter().min()?.owned();
            let greatest = order.convert_columns(&[greatest]).ok()?.iter().max()?.owned();
            is_known.then(|| (column.clone(), least..=greatest))
        };
        Extent(schema.fields().iter().filter_map(span).collect())
    }

    fn bytes_of(&self, batch: usize) -> u64 {
        let groups = &self.metadata.row_groups()[self.batches[batch].clone()];
        groups.iter().map(|group| group.compressed_size() as u64).sum()
    }

    fn body(&self, batch: usize) -> Result<Bytes> {
        let (file, whole) = (File::open(&self.path)?, self.metadata.file_metadata());
        let properties = WriterProperties::builder()
            .set_created_by(whole.created_by().unwrap_or_default().to_owned())
            .set_key_value_metadata(Some(vec![KeyValue::new("part of".into(), self.hash.clone())]));
        let (schema, properties) = (whole.schema_descr().root_schema_ptr(), properties.build());
        let body = Vec::with_capacity(self.bytes_of(batch) as usize + (1 << 20));
        let mut writer = SerializedFileWriter::new(body, schema, properties.into())?;
        for group in &self.metadata.row_groups()[self.batches[batch].clone()] {
            let mut copy = writer.next_row_group()?;
            for chunk in group.columns() {
                let closed = ColumnCloseResult {
                    bytes_written: chunk.compressed_size().try_into()?,
                    rows_written: group.num_rows().try_into()?,
                    metadata: chunk.clone(),
                    bloom_filter: None,
                    column_index: None,
                    offset_index: None,
                };
                copy.append_column(&file, closed)?;
            }
            copy.close()?;
        }
        Ok(writer.into_inner()?.into())
    }
}

/// Sends the batches of any number of files, one at a time to each node.
pub(super) struct BulkSender {
    client: Client,
    bar: ProgressBar,
    /// A client for each node, which is locked while that has a batch.
    nodes: Vec<Mutex<Client>>,
    /// One for each that is not.
    permits: Semaphore,
}

impl BulkSender {
    pub(super) fn new(client: &Client, bar: &ProgressBar) -> BulkSender {
        let nodes = Vec::from_iter((0..client.node_count()).map(|nth| client.spread(nth).into()));
        let permits = Semaphore::new(nodes.len());
        BulkSender { client: client.clone(), bar: bar.clone(), nodes, permits }
    }

    /// Sends the batches of `file` that `record` does not count, and shows each acknowledgement to `count`.
    /// Gives the record of the whole file.
    pub(super) async fn send(
        &self,
        (file, history): (Arc<BulkFile>, &History),
        mut record: LoadRecord,
        count: impl Fn(&Ack),
    ) -> Result<LoadRecord> {
        // Loads of the same contents send the same records, so either can commit each batch.
        let (all, trail) =
            (file.batches.len(), LoadRecord { file: String::new(), ..record.blank() });
        let first = all.min(record.batches.try_into()?);
        self.bar.inc((0..first).map(|batch| file.bytes_of(batch)).sum());
        for batches in [first..1, first.max(1)..all] {
            let sends =
                batches.map(|batch| self.send_batch((file.clone(), batch), history, &trail));
            let mut acks = stream::iter(Vec::from_iter(sends)).buffered(self.client.node_count());
            while let Some(ack) = acks.next().await.transpose()? {
                count(&ack);
                (record.batches, record.rows) = (record.batches + 1, record.rows + ack.rows);
                record.version = record.version.max(ack.version);
            }
        }
        Ok(record)
    }

    async fn send_batch(
        &self,
        (file, batch): (Arc<BulkFile>, usize),
        history: &History,
        trail: &LoadRecord,
    ) -> Result<Ack> {
        let (bytes, is_complete) = (file.bytes_of(batch), batch + 1 == file.batches.len());
        let record = LoadRecord { batches: batch as u64 + 1, is_complete, ..trail.clone() };
        let read = move || file.body(batch).map(Batch::parquet);
        if batch == 0 {
            let body = tokio::task::spawn_blocking(read).await??;
            return history.commit(&self.client, body, &record).await;
        }
        let _permit = self.permits.acquire().await?;
        let free = self.nodes.iter().find_map(|node| node.try_lock().ok());
        let node = free.expect("each permit has a node");
        let ack = history.commit(&node, tokio::task::spawn_blocking(read).await??, &record).await?;
        self.bar.inc(bytes);
        Ok(ack)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn batches_are_full_but_not_overfull_and_a_short_end_joins_the_last() {
        assert_eq!(cut(&[4; 11], 10), [0..0, 0..3, 3..6, 6..9, 9..11]);
        assert_eq!(cut(&[5, 5, 5, 5, 4], 10), [0..0, 0..2, 2..5]);
        assert_eq!(cut(&[9, 9, 30, 1], 10), [0..0, 0..1, 1..2, 2..3, 3..4]);
    }
}
