//! Decoding a column a page at a time, without undoing its dictionary.
//!
//! This covers what nearly all of a sensor's bytes are: flat columns of 4-byte and 8-byte numbers,
//! and text that is all in a dictionary, in Parquet's first kind of page and with zstd or no compression.
//! A page that nobody asks for is not even decompressed.

use std::cell::RefCell;
use std::ops::Range;
use std::sync::Arc;

use arrow::array::{ArrayData, ArrayRef, StringViewBuilder, make_array};
use arrow::buffer::{BooleanBuffer, Buffer, MutableBuffer, NullBuffer, ScalarBuffer};
use arrow::datatypes::DataType;
use bytes::{Buf, Bytes};
use parking_lot::Mutex;
use parquet::basic::{Compression, Encoding, Type};
use parquet::column::page::{Page, PageReader};
use parquet::errors::ParquetError;
use parquet::file::metadata::ColumnChunkMetaData;
use parquet::file::page_index::offset_index::PageLocation;
use parquet::file::reader::{ChunkReader, Length, SerializedPageReader};
use zstd::bulk::Decompressor;
use zstd::zstd_safe;

use super::encodings;
use crate::scan::one_nan;
use crate::scan::reader::Cause;
use crate::scan::vector::{Dictionary, Vector};

const INVALID_PAGE: &str = "it has an invalid page";

/// What has been fetched of a column chunk: all of it, or some pages. Each has its place in the file.
pub(super) struct Chunk(pub(super) Vec<(Range<u64>, Bytes)>);

impl Chunk {
    fn rest_from(&self, start: u64) -> Result<Bytes, ParquetError> {
        let outside = || ParquetError::General("a page lies outside its column".into());
        let (range, bytes) = self.0.iter().find(|it| it.0.contains(&start)).ok_or_else(outside)?;
        Ok(bytes.slice((start - range.start) as usize..))
    }
}

impl Length for Chunk {
    fn len(&self) -> u64 {
        self.0.iter().map(|(range, _)| range.end).max().unwrap_or(0)
    }
}

impl ChunkReader for Chunk {
    type T = bytes::buf::Reader<Bytes>;

    fn get_read(&self, start: u64) -> Result<Self::T, ParquetError> {
        Ok(self.rest_from(start)?.reader())
    }

    fn get_bytes(&self, start: u64, length: usize) -> Result<Bytes, ParquetError> {
        self.rest_from(start)?.get_bytes(0, length)
    }
}

thread_local! {
    /// The `parquet` crate makes two contexts for each chunk. Each asks the processor what it can do,
    /// which in a virtual machine takes as long as decoding ten thousand rows.
    static ZSTD: RefCell<Decompressor<'static>> = RefCell::default();
}

/// A larger dictionary than this is seldom the same twice, and may well not repeat at all.
const SMALL_DICTIONARY_ENTRIES: usize = 4096;
const SMALL_DICTIONARY_BYTES: usize = 64 << 10;

/// The dictionary that a column had in the last row group. Each row group has the same series, so it
/// often comes again, and then so do the values of all functions of it.
#[derive(Default)]
pub(in crate::scan) struct LastDictionary(Mutex<Option<(Vec<u8>, Arc<Dictionary>)>>);

impl LastDictionary {
    /// The dictionary that these `stored` bytes alone determine.
    pub(super) fn get_or_decode(
        &self,
        stored: &[u8],
        decode: impl FnOnce() -> Result<Arc<Dictionary>, Cause>,
    ) -> Result<Arc<Dictionary>, Cause> {
        if let Some((_, dictionary)) = self.0.lock().as_ref().filter(|(bytes, _)| bytes == stored) {
            return Ok(Arc::clone(dictionary));
        }
        let dictionary = decode()?;
        if stored.len() <= SMALL_DICTIONARY_BYTES {
            *self.0.lock() = Some((stored.to_vec(), Arc::clone(&dictionary)));
        }
        Ok(dictionary)
    }
}

enum Decoded {
    Keys(ScalarBuffer<u32>),
    /// A value for each row, even one that is NULL. They may not be aligned.
    Values(Buffer, Option<NullBuffer>),
}

/// One column of one row group.
pub(super) struct Pages {
    /// It yields them as they are stored, compressed.
    pages: SerializedPageReader<Chunk>,
    is_compressed: bool,
    chunk_bytes: usize,
    chunk_rows: usize,
    last_dictionary: Arc<LastDictionary>,
    data_type: DataType,
    has_levels: bool,
    may_have_nulls: bool,
    /// It is not decoded until a page needs it.
    dictionary_page: Option<Page>,
    /// If there may be NULLs, they have its last key.
    dictionary: Option<Arc<Dictionary>>,
    /// The rows of the page at hand. Until that is `decoded`, it is the next of `pages`.
    rows: Range<usize>,
    decoded: Option<Decoded>,
}

impl Pages {
    /// Whether this can decode `chunk`, whose values are of `data_type`.
    pub(super) fn can_decode(chunk: &ColumnChunkMetaData, data_type: &DataType) -> bool {
        use DataType::{Date32, Float32, Float64, Int32, Int64, Timestamp, Utf8View};
        use Encoding::{DELTA_BINARY_PACKED, PLAIN, RLE_DICTIONARY};
        let known: &[_] = match (chunk.column_type(), data_type) {
            (Type::INT64, Int64 | Timestamp(..)) => &[PLAIN, RLE_DICTIONARY, DELTA_BINARY_PACKED],
            (Type::INT32, Int32 | Date32) | (Type::FLOAT, Float32) | (Type::DOUBLE, Float64) => {
                &[PLAIN, RLE_DICTIONARY]
            }
            (Type::BYTE_ARRAY, Utf8View) => &[RLE_DICTIONARY],
            _ => return false,
        };
        let used = chunk.page_encoding_stats_mask();
        matches!(chunk.compression(), Compression::ZSTD(_) | Compression::UNCOMPRESSED)
            && used.is_some_and(|used| used.encodings().all(|it| known.contains(&it)))
    }

    pub(super) fn new(
        metadata: &ColumnChunkMetaData,
        (chunk, locations): (Chunk, Option<Vec<PageLocation>>),
        data_type: &DataType,
        last_dictionary: Arc<LastDictionary>,
    ) -> Result<Pages, Cause> {
        let has_levels = metadata.column_descr().max_def_level() > 0;
        let nulls = metadata.statistics().and_then(|it| it.null_count_opt());
        let rows = metadata.num_values() as usize;
        let as_stored = metadata.clone().into_builder().set_compression(Compression::UNCOMPRESSED);
        Ok(Pages {
            pages: SerializedPageReader::new(
                Arc::new(chunk),
                &as_stored.build()?,
                rows,
                locations,
            )?,
            is_compressed: metadata.compression() != Compression::UNCOMPRESSED,
            chunk_bytes: metadata.uncompressed_size() as usize,
            chunk_rows: rows,
            last_dictionary,
            dictionary_page: None,
            data_type: data_type.clone(),
            has_levels,
            may_have_nulls: has_levels && nulls != Some(0),
            dictionary: None,
            rows: 0..0,
            decoded: None,
        })
    }

    /// Moves on to the page that has `row`, and returns where that ends.
    pub(super) fn seek(&mut self, row: usize) -> Result<usize, Cause> {
        while row >= self.rows.end {
            if self.decoded.take().is_none() && !self.rows.is_empty() {
                self.pages.skip_next_page()?;
            }
            let next = self.pages.peek_next_page()?.ok_or("it ends before its last row")?;
            let rows = next.num_rows.or(next.num_levels).filter(|_| !next.is_dict).unwrap_or(0);
            self.rows = self.rows.end..self.rows.end + rows;
            if next.is_dict {
                self.dictionary_page = self.pages.get_next_page()?;
            } else if rows == 0 {
                self.pages.skip_next_page()?;
            }
        }
        Ok(self.rows.end)
    }

    /// Some `rows` of the page at hand.
    pub(super) fn read(&mut self, rows: Range<usize>) -> Result<Vector, Cause> {
        let (first, count) = (rows.start - self.rows.start, rows.len());
        if self.decoded.is_none() {
            if let Some(page) = self.dictionary_page.take() {
                self.dictionary = Some(self.dictionary_of(&page)?);
            }
            let Some(Page::DataPage { buf, encoding, .. }) = self.pages.get_next_page()? else {
                return Err(INVALID_PAGE.into());
            };
            self.decoded = self.decode(self.decompress(&buf)?, encoding);
        }
        Ok(match self.decoded.as_ref().ok_or(INVALID_PAGE)? {
            Decoded::Keys(keys) => {
                let dictionary = self.dictionary.as_ref().ok_or(INVALID_PAGE)?;
                let vector = Vector::of_keys(dictionary, keys.slice(first, count));
                // Working a function out for each entry would be no less work than for each row.
                match dictionary.values().len() > SMALL_DICTIONARY_ENTRIES.max(self.chunk_rows / 4)
                {
                    true => Vector::Plain(vector.to_array()?),
                    false => vector,
                }
            }
            // A copy, since operators would be charged for the whole page with each slice of it.
            Decoded::Values(values, nulls) => {
                let values = &values[first * self.width()..][..count * self.width()];
                let nulls = nulls.as_ref().map(|nulls| nulls.slice(first, count));
                Vector::Plain(self.array(Buffer::from(values), count, nulls)?)
            }
        })
    }

    fn width(&self) -> usize {
        self.data_type.primitive_width().expect("text is only ever in a dictionary")
    }

    fn array(
        &self,
        values: Buffer,
        count: usize,
        nulls: Option<NullBuffer>,
    ) -> Result<ArrayRef, Cause> {
        let array = ArrayData::builder(self.data_type.clone()).len(count).add_buffer(values);
        Ok(one_nan(make_array(array.nulls(nulls).build()?)))
    }

    fn decompress(&self, page: &Bytes) -> Result<Bytes, Cause> {
        if !self.is_compressed {
            return Ok(page.clone());
        }
        let bytes = zstd_safe::get_frame_content_size(page).map_err(|_| INVALID_PAGE)?;
        let mut output =
            Vec::with_capacity(self.chunk_bytes.min(bytes.unwrap_or(u64::MAX) as usize));
        ZSTD.with_borrow_mut(|zstd| zstd.decompress_to_buffer(page, &mut output))?;
        Ok(output.into())
    }

    fn dictionary_of(&self, page: &Page) -> Result<Arc<Dictionary>, Cause> {
        let (stored, count) = (page.buffer(), page.num_values() as usize);
        let last = &self.last_dictionary.0;
        if let Some((bytes, dictionary)) = &*last.lock()
            && bytes == stored
            && dictionary.values().len() == count + usize::from(self.may_have_nulls)
        {
            return Ok(Arc::clone(dictionary));
        }
        let entries = self.decompress(stored)?;
        let dictionary = Dictionary::new(self.decode_dictionary(&entries, count)?)?;
        if entries.len() <= SMALL_DICTIONARY_BYTES {
            *last.lock() = Some((stored.to_vec(), Arc::clone(&dictionary)));
        }
        Ok(dictionary)
    }

    fn decode_dictionary(&self, mut page: &[u8], count: usize) -> Result<ArrayRef, Cause> {
        let entries = count + usize::from(self.may_have_nulls);
        if self.data_type != DataType::Utf8View {
            let mut values = MutableBuffer::from_len_zeroed(entries * self.width());
            values[..count * self.width()].copy_from_slice(page);
            let nulls = || BooleanBuffer::collect_bool(entries, |key| key < count).into();
            return self.array(values.into(), entries, self.may_have_nulls.then(nulls));
        }
        let mut texts = StringViewBuilder::with_capacity(entries);
        for _ in 0..count {
            let length = page.try_get_u32_le()? as usize;
            texts.append_value(str::from_utf8(page.split_off(..length).ok_or(INVALID_PAGE)?)?);
        }
        (count..entries).for_each(|_| texts.append_null());
        Ok(Arc::new(texts.finish()))
    }

    fn decode(&self, mut body: Bytes, encoding: Encoding) -> Option<Decoded> {
        let rows = self.rows.len();
        let levels_bytes = if self.has_levels { body.try_get_u32_le().ok()? } else { 0 };
        let levels = body.split_to(levels_bytes as usize);
        let nulls = match self.may_have_nulls {
            true => Some(NullBuffer::new(encodings::validity(&levels, rows)?)),
            false => None,
        };
        let nulls = nulls.filter(|it| it.null_count() > 0);
        let present = rows - nulls.as_ref().map_or(0, NullBuffer::null_count);
        let values = match encoding {
            Encoding::RLE_DICTIONARY => {
                let keys = encodings::keys(&body, present)?;
                let null_key = self.dictionary.as_ref()?.values().len().saturating_sub(1) as u32;
                let keys = nulls.map(|nulls| spread(&keys, 1, &nulls, null_key)).unwrap_or(keys);
                return Some(Decoded::Keys(keys.into()));
            }
            Encoding::DELTA_BINARY_PACKED => Buffer::from_vec(encodings::deltas(&body, present)?),
            Encoding::PLAIN => Buffer::from(body),
            _ => return None,
        };
        let spread =
            nulls.as_ref().map(|it| Buffer::from_vec(spread(&values, self.width(), it, 0)));
        Some(Decoded::Values(spread.unwrap_or(values), nulls))
    }
}

/// Parquet leaves NULLs out. This puts `filler` in their places, where a value is `width` items.
fn spread<T: Copy>(mut present: &[T], width: usize, nulls: &NullBuffer, filler: T) -> Vec<T> {
    let mut all = Vec::with_capacity(nulls.len() * width);
    for (start, end) in nulls.valid_slices() {
        let values;
        (values, present) = present.split_at((end - start) * width);
        all.resize(start * width, filler);
        all.extend_from_slice(values);
    }
    all.resize(nulls.len() * width, filler);
    all
}
