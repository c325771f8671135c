//! Some of the row groups and columns of a data file, without fetching the rest.

use std::collections::BTreeMap;
use std::ops::{Range, RangeInclusive};
use std::sync::Arc;

use apiary_bucket::Bucket;
use arrow::array::RecordBatch;
use arrow::datatypes::SchemaRef;
use bytes::{Buf, Bytes};
use futures::future::try_join_all;
use parquet::arrow::ProjectionMask;
use parquet::arrow::arrow_reader::{ArrowReaderMetadata, ParquetRecordBatchReaderBuilder};
use parquet::errors::ParquetError;
use parquet::file::metadata::{ParquetMetaData, ParquetMetaDataReader};
use parquet::file::reader::{ChunkReader, Length};
use parquet::file::statistics::Statistics;

use super::contents::{batch_rows, conform};
use super::{Checksums, Contents, DataFile};
use crate::recovery::bulk::again_if_damaged;
use crate::{Error, Result};

/// A file that is no larger is fetched whole, which saves a round trip.
const READ_WHOLE_BYTES: u64 = 1 << 20;
/// A footer and a page index seldom take more.
const TAIL_BYTES: u64 = 128 << 10;
/// About the most that one row group takes.
const ROW_GROUP_BYTES: u64 = 16 << 20;

/// A data file of which at least the footer has been read, and has passed its checksum.
pub(crate) struct RowGroups {
    file: Arc<DataFile>,
    footer: ArrowReaderMetadata,
    source: Source,
}

enum Source {
    Whole(Bytes),
    Bucket(Checksums),
}

impl RowGroups {
    /// About the most of `file` that is in memory while one row group is read.
    pub(crate) fn held_bytes(file: &DataFile) -> u64 {
        if has_only_whole_checksum(file) {
            file.size_bytes
        } else {
            file.size_bytes.min(ROW_GROUP_BYTES)
        }
    }

    /// `None` if the file is not in the bucket.
    pub(crate) async fn open(bucket: &Bucket, file: Arc<DataFile>) -> Result<Option<RowGroups>> {
        let mut tail_bytes = TAIL_BYTES;
        while !has_only_whole_checksum(&file)
            && file.size_bytes > READ_WHOLE_BYTES.max(tail_bytes * 4)
        {
            let range = file.size_bytes - tail_bytes..file.size_bytes;
            let Some(end) = bucket.get_range(&file.key, range).await? else { return Ok(None) };
            if let Some((footer, checksums)) = sound_footer(&file, &end.bytes) {
                return RowGroups::new(file, footer, Source::Bucket(checksums)).map(Some);
            }
            tail_bytes *= 8;
        }
        let Some(contents) = Contents::fetch(bucket, file.clone()).await? else { return Ok(None) };
        let footer =
            contents.footer().ok_or_else(|| Error::damaged(&file.key, "it has no footer"))?;
        RowGroups::new(file, footer, Source::Whole(contents.bytes)).map(Some)
    }

    fn new(file: Arc<DataFile>, footer: ParquetMetaData, source: Source) -> Result<RowGroups> {
        let footer = ArrowReaderMetadata::try_new(Arc::new(footer), Default::default());
        let footer = footer.map_err(|error| Error::damaged(&file.key, error))?;
        Ok(RowGroups { file, footer, source })
    }

    pub(crate) fn count(&self) -> usize {
        self.footer.metadata().num_row_groups()
    }

    /// How many row groups can be fetched together within [`Self::held_bytes`].
    pub(crate) fn at_once(&self) -> usize {
        let sizes = self.footer.metadata().row_groups().iter().map(|it| it.compressed_size());
        (ROW_GROUP_BYTES as i64 / sizes.fold(1, i64::max)).max(1) as usize
    }

    /// The position in the file of the first row of `group`.
    pub(crate) fn first_row(&self, group: usize) -> usize {
        self.footer.metadata().row_groups()[..group].iter().map(|it| it.num_rows() as usize).sum()
    }

    /// The values between which `group` has those of a `column` of timestamps or dates.
    pub(crate) fn times(&self, group: usize, column: Option<&str>) -> RangeInclusive<i64> {
        let column = column.and_then(|name| self.footer.schema().index_of(name).ok());
        let stats =
            column.and_then(|it| self.footer.metadata().row_group(group).column(it).statistics());
        let (first, last) = match stats {
            Some(Statistics::Int64(it)) => (it.min_opt().copied(), it.max_opt().copied()),
            Some(Statistics::Int32(it)) => {
                (it.min_opt().map(|&it| it.into()), it.max_opt().map(|&it| it.into()))
            }
            _ => (None, None),
        };
        first.unwrap_or(i64::MIN)..=last.unwrap_or(i64::MAX)
    }

    /// The rows of `group`, with the columns in `schema`. `None` if the file is no longer in the bucket.
    pub(crate) async fn read(
        &self,
        bucket: &Bucket,
        group: usize,
        schema: &SchemaRef,
    ) -> Result<Option<impl Iterator<Item = Result<RecordBatch>> + Send + use<>>> {
        let (file, footer, schema) = (self.file.clone(), self.footer.metadata(), schema.clone());
        let stored = self.footer.schema();
        let mut columns =
            Vec::from_iter(schema.fields().iter().flat_map(|it| stored.index_of(it.name())));
        columns.sort_unstable();
        let (pieces, whole) = match &self.source {
            Source::Whole(bytes) => (Pieces(BTreeMap::from([(0, bytes.clone())])), Some(bytes)),
            Source::Bucket(checksums) => {
                let chunks =
                    columns.iter().map(|&it| footer.row_group(group).column(it).byte_range());
                let chunks = Vec::from_iter(chunks.map(|(start, length)| start..start + length));
                let fetch = || Pieces::fetch(bucket, &file, &chunks, checksums);
                let Some(pieces) = again_if_damaged(fetch).await? else {
                    return Ok(None);
                };
                (pieces, None)
            }
        };
        let reader =
            ParquetRecordBatchReaderBuilder::new_with_metadata(pieces, self.footer.clone())
                .with_row_groups(vec![group])
                .with_projection(ProjectionMask::roots(self.footer.parquet_schema(), columns))
                .with_batch_size(batch_rows(&file, footer, &schema, whole))
                .build()
                .map_err(|error| Error::damaged(&file.key, error))?;
        Ok(Some(reader.map(move |batch| {
            let batch = batch.and_then(|batch| conform(&batch, &schema));
            batch.map_err(|error| Error::damaged(&file.key, error))
        })))
    }
}

/// Nothing less than all its bytes tells a large file of the first release from another.
fn has_only_whole_checksum(file: &DataFile) -> bool {
    matches!(file.checksum(), Some(super::FileChecksum::OfWhole(_)))
}

/// The footer in the `end` of `file`, if all that follows the last column chunk is there and sound.
fn sound_footer(file: &DataFile, end: &Bytes) -> Option<(ParquetMetaData, Checksums)> {
    if let Some(expected) = file.checksum().and_then(super::FileChecksum::of_end)
        && Checksums::identify(file.size_bytes, end) != Some(expected)
    {
        return None;
    }
    let tail_bytes = file.size_bytes.checked_sub(Checksums::tail_start(end)?)?;
    let tail = &end[end.len().checked_sub(tail_bytes.try_into().ok()?)?..];
    let footer = Checksums::matches_tail(tail)
        .then(|| ParquetMetaDataReader::new().parse_and_finish(end))?;
    let footer = footer.ok()?;
    Checksums::of(&footer).map(|checksums| (footer, checksums))
}

/// Parts of a file, by where each begins.
struct Pieces(BTreeMap<u64, Bytes>);

impl Pieces {
    /// Fetches `chunks`, which are in order, with one request for each run of neighbours.
    async fn fetch(
        bucket: &Bucket,
        file: &DataFile,
        chunks: &[Range<u64>],
        checksums: &Checksums,
    ) -> Result<Option<Pieces>> {
        let fetch = |run: &[Range<u64>]| {
            let range = run[0].start..run[run.len() - 1].end;
            async move {
                let piece = bucket.get_range(&file.key, range.clone()).await?;
                Result::Ok(piece.map(|it| (range.start, it.bytes)))
            }
        };
        let fetches = Vec::from_iter(chunks.chunk_by(|a, b| a.end == b.start).map(fetch));
        let pieces = try_join_all(fetches).await?.into_iter().collect::<Option<_>>();
        let Some(pieces) = pieces.map(Pieces) else { return Ok(None) };
        let is_sound = |chunk: &Range<u64>| {
            let bytes = pieces.get_bytes(chunk.start, (chunk.end - chunk.start) as usize);
            bytes.is_ok_and(|bytes| checksums.matches_chunk(chunk.start, &bytes))
        };
        match chunks.iter().all(is_sound) {
            true => Ok(Some(pieces)),
            false => Err(Error::damaged(&file.key, "a column does not have its checksum")),
        }
    }

    /// What it has from `start` to the end of that piece, if that is at least `length` bytes.
    fn rest_from(&self, start: u64, length: usize) -> parquet::errors::Result<Bytes> {
        let piece = self.0.range(..=start).next_back().map(|(at, it)| ((start - at) as usize, it));
        let piece = piece.filter(|(offset, piece)| offset + length <= piece.len());
        let (offset, piece) = piece.ok_or_else(|| ParquetError::EOF("it is cut short".into()))?;
        Ok(piece.slice(offset..))
    }
}

impl Length for Pieces {
    fn len(&self) -> u64 {
        self.0.last_key_value().map_or(0, |(start, piece)| start + piece.len() as u64)
    }
}

impl ChunkReader for Pieces {
    type T = bytes::buf::Reader<Bytes>;

    fn get_read(&self, start: u64) -> parquet::errors::Result<Self::T> {
        Ok(self.rest_from(start, 0)?.reader())
    }

    fn get_bytes(&self, start: u64, length: usize) -> parquet::errors::Result<Bytes> {
        Ok(self.rest_from(start, length)?.slice(..length))
    }
}
