//! What the chunks of all columns have in common: NULLs, compression, pages and their indexes.

use std::collections::VecDeque;
use std::io::{self, Read};

use arrow::array::BooleanBufferBuilder;
use arrow::buffer::NullBuffer;
use bytes::{Buf, Bytes};
use parquet::basic::{Compression, Encoding, EncodingMask, PageType};
use parquet::column::page::{CompressedPage, Page, PageWriter};
use parquet::column::writer::ColumnCloseResult;
use parquet::errors::{ParquetError, Result};
use parquet::file::metadata::{
    ColumnChunkMetaData, ColumnIndexBuilder, OffsetIndexBuilder, PageEncodingStats,
};
use parquet::file::properties::{EnabledStatistics, WriterProperties};
use parquet::file::reader::{ChunkReader, Length};
use parquet::file::statistics::Statistics;
use parquet::file::writer::{SerializedPageWriter, TrackedWrite};
use parquet::schema::types::ColumnDescPtr;

use super::{RowGroup, packing};

const PAGE_HEADER_BYTES: usize = 32;

/// Compresses the pages of a whole file with one context, where the `parquet` crate has two for
/// each chunk.
#[derive(Default)]
pub(super) struct Compressor {
    zstd: Option<zstd::bulk::Compressor<'static>>,
    /// Room for a page as it is encoded.
    body: Vec<u8>,
}

impl Compressor {
    pub(super) fn knows(compression: Compression) -> bool {
        matches!(
            compression,
            Compression::UNCOMPRESSED | Compression::LZ4_RAW | Compression::ZSTD(_)
        )
    }

    /// What `encode` writes: its size, and itself compressed.
    fn compress(
        &mut self,
        compression: Compression,
        encode: impl FnOnce(&mut Vec<u8>),
    ) -> Result<(usize, Bytes)> {
        self.body.clear();
        encode(&mut self.body);
        let compressed = match compression {
            Compression::ZSTD(level) => {
                let zstd = self.zstd.get_or_insert_default();
                zstd.set_compression_level(level.compression_level())?;
                zstd.compress(&self.body)?
            }
            Compression::LZ4_RAW => lz4_flex::block::compress(&self.body),
            _ => self.body.clone(),
        };
        Ok((self.body.len(), compressed.into()))
    }
}

/// One column of one row group, while it is being written.
pub(super) struct Chunk {
    pub(super) column: ColumnDescPtr,
    compression: Compression,
    statistics: EnabledStatistics,
    most_page_rows: usize,
    /// Which rows of the page in hand are not NULL.
    validity: BooleanBufferBuilder,
    pages: Vec<DataPage>,
    /// Of `pages`, with their headers.
    stored_bytes: usize,
    uncompressed_bytes: usize,
    nulls: u64,
    /// `None` if none is wanted, or if some page has values but no bounds.
    index: Option<ColumnIndexBuilder>,
}

struct DataPage {
    bytes: Bytes,
    encoding: Encoding,
    rows: usize,
    text_bytes: Option<i64>,
}

/// What is recorded of the values in a page.
pub(super) struct PageFacts {
    pub(super) encoding: Encoding,
    /// Only if the chunk [has an index](Chunk::has_index).
    pub(super) bounds: Option<(Vec<u8>, Vec<u8>)>,
    pub(super) text_bytes: Option<i64>,
}

/// A dictionary's entries, in `PLAIN`.
pub(super) struct Entries<'a> {
    pub(super) count: usize,
    pub(super) bytes: &'a [u8],
}

impl Chunk {
    pub(super) fn new(column: ColumnDescPtr, properties: &WriterProperties) -> Chunk {
        let statistics = properties.statistics_enabled(column.path());
        let has_index = statistics == EnabledStatistics::Page;
        Chunk {
            compression: properties.compression(column.path()),
            statistics,
            most_page_rows: properties.data_page_row_count_limit(),
            validity: BooleanBufferBuilder::new(0),
            pages: Vec::new(),
            stored_bytes: 0,
            uncompressed_bytes: 0,
            nulls: 0,
            index: has_index.then(|| ColumnIndexBuilder::new(column.physical_type())),
            column,
        }
    }

    pub(super) fn has_statistics(&self) -> bool {
        self.statistics != EnabledStatistics::None
    }

    pub(super) fn has_index(&self) -> bool {
        self.index.is_some()
    }

    /// The rows of the page in hand.
    pub(super) fn page_rows(&self) -> usize {
        self.validity.len()
    }

    /// How many more rows the page in hand can take.
    pub(super) fn room(&self) -> usize {
        self.most_page_rows - self.page_rows()
    }

    pub(super) fn stored_bytes(&self) -> usize {
        self.stored_bytes
    }

    /// Adds `count` rows to the page in hand, which have these `nulls`.
    pub(super) fn add_rows(&mut self, count: usize, nulls: Option<NullBuffer>) -> Result<()> {
        match nulls.filter(|it| it.null_count() > 0) {
            None => self.validity.append_n(count, true),
            Some(nulls) if self.column.max_def_level() > 0 => {
                self.validity.append_buffer(nulls.inner())
            }
            Some(_) => {
                return Err(ParquetError::General(format!("{} is NULL", self.column.name())));
            }
        }
        Ok(())
    }

    /// The size that what `encode` writes would have in this chunk.
    pub(super) fn try_out(
        &self,
        compressor: &mut Compressor,
        encode: impl FnOnce(&mut Vec<u8>),
    ) -> Result<usize> {
        Ok(compressor.compress(self.compression, encode)?.1.len())
    }

    /// Ends the page in hand, which must have rows. `encode` writes those that are not NULL.
    pub(super) fn end_page(
        &mut self,
        PageFacts { encoding, bounds, text_bytes }: PageFacts,
        compressor: &mut Compressor,
        encode: impl FnOnce(&mut Vec<u8>),
    ) -> Result<()> {
        let validity = self.validity.finish();
        let (rows, nulls) = (validity.len(), validity.len() - validity.count_set_bits());
        let (body_bytes, buf) = compressor.compress(self.compression, |body| {
            if self.column.max_def_level() > 0 {
                packing::levels(&validity, body);
            }
            encode(body);
        })?;
        let page = Page::DataPage {
            buf,
            num_values: rows as u32,
            encoding,
            def_level_encoding: Encoding::RLE,
            rep_level_encoding: Encoding::RLE,
            statistics: None,
        };
        let bytes = self.with_header(CompressedPage::new(page, body_bytes))?;
        self.pages.push(DataPage { bytes, encoding, rows, text_bytes });
        self.nulls += nulls as u64;
        match (&mut self.index, bounds) {
            (Some(index), _) if nulls == rows => index.append(true, vec![], vec![], nulls as i64),
            (Some(index), Some((least, greatest))) => {
                index.append(false, least, greatest, nulls as i64)
            }
            _ => self.index = None,
        }
        Ok(())
    }

    fn with_header(&mut self, page: CompressedPage) -> Result<Bytes> {
        let mut output =
            TrackedWrite::new(Vec::with_capacity(PAGE_HEADER_BYTES + page.data().len()));
        let written = SerializedPageWriter::new(&mut output).write_page(page)?;
        self.stored_bytes += written.compressed_size;
        self.uncompressed_bytes += written.uncompressed_size;
        Ok(output.into_inner()?.into())
    }

    /// Adds it to `group`. `statistics` makes those of the whole chunk from its number of NULLs.
    pub(super) fn finish(
        mut self,
        dictionary: Option<Entries>,
        statistics: impl FnOnce(u64) -> Statistics,
        group: &mut RowGroup,
        compressor: &mut Compressor,
    ) -> Result<()> {
        let (mut pieces, mut kinds) = (VecDeque::new(), Vec::new());
        if let Some(Entries { count, bytes }) = dictionary {
            let (size, buf) = compressor.compress(self.compression, |body| body.extend(bytes))?;
            let (num_values, encoding) = (count as u32, Encoding::PLAIN);
            let page = Page::DictionaryPage { buf, num_values, encoding, is_sorted: false };
            pieces.push_back(self.with_header(CompressedPage::new(page, size))?);
            kinds.push(PageEncodingStats {
                page_type: PageType::DICTIONARY_PAGE,
                encoding,
                count: 1,
            });
        }
        kinds.extend(self.pages.chunk_by(|a, b| a.encoding == b.encoding).map(|alike| {
            let (encoding, count) = (alike[0].encoding, alike.len() as i32);
            PageEncodingStats { page_type: PageType::DATA_PAGE, encoding, count }
        }));
        let encodings = kinds.iter().map(|it| &it.encoding).chain([&Encoding::RLE]);
        let dictionary_bytes = pieces.front().map(Bytes::len);
        let rows: usize = self.pages.iter().map(|page| page.rows).sum();
        let mut metadata = ColumnChunkMetaData::builder(self.column.clone())
            .set_compression(self.compression)
            .set_encodings_mask(EncodingMask::new_from_encodings(encodings))
            .set_page_encoding_stats(kinds)
            .set_total_compressed_size(self.stored_bytes as i64)
            .set_total_uncompressed_size(self.uncompressed_bytes as i64)
            .set_num_values(rows as i64)
            .set_dictionary_page_offset(dictionary_bytes.and(Some(0)))
            .set_data_page_offset(dictionary_bytes.unwrap_or(0) as i64);
        if self.has_statistics() {
            let text_bytes = self.pages.iter().map(|page| page.text_bytes).sum();
            metadata = metadata
                .set_statistics(statistics(self.nulls))
                .set_unencoded_byte_array_data_bytes(text_bytes);
        }

        let (mut offsets, mut offset) = (OffsetIndexBuilder::new(), dictionary_bytes.unwrap_or(0));
        for DataPage { bytes, rows, text_bytes, .. } in self.pages {
            offsets.append_row_count(rows as i64);
            offsets.append_offset_and_size(offset as i64, bytes.len() as i32);
            offsets.append_unencoded_byte_array_data_bytes(text_bytes);
            offset += bytes.len();
            pieces.push_back(bytes);
        }
        let closed = ColumnCloseResult {
            bytes_written: self.stored_bytes as u64,
            rows_written: rows as u64,
            metadata: metadata.build()?,
            bloom_filter: None,
            column_index: self.index.map(ColumnIndexBuilder::build).transpose()?,
            offset_index: Some(offsets.build()),
        };
        group.append_column(&Pieces(pieces), closed)
    }
}

/// The pages of a chunk, which are copied into the file without being joined first.
struct Pieces(VecDeque<Bytes>);

impl Length for Pieces {
    fn len(&self) -> u64 {
        self.0.iter().map(|piece| piece.len() as u64).sum()
    }
}

impl ChunkReader for Pieces {
    type T = Pieces;

    fn get_read(&self, start: u64) -> Result<Pieces> {
        let mut rest = Pieces(self.0.clone());
        io::copy(&mut rest.by_ref().take(start), &mut io::sink())?;
        Ok(rest)
    }

    fn get_bytes(&self, start: u64, length: usize) -> Result<Bytes> {
        let mut bytes = vec![0; length];
        self.get_read(start)?.read_exact(&mut bytes)?;
        Ok(bytes.into())
    }
}

impl Read for Pieces {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        self.0.pop_front_if(|piece| piece.is_empty());
        self.0.front_mut().map_or(Ok(0), |piece| piece.reader().read(buffer))
    }
}
