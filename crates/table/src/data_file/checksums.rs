//! Checksums of a data file's bytes. Parquet decodes many a flipped bit without complaint.
//!
//! The ledger has one for the whole file. Queries read only parts, so the footer has one for each
//! column chunk, and one for the *tail*, which is all that follows the last chunk. The tail of a large file
//! has one for each page. Those would pass the bytes of another sound file too, so the ledger also has
//! the tail's of a file that is read in parts.

use std::collections::BTreeMap;
use std::hash::Hasher;
use std::ops::Range;

use bytes::Bytes;
use parquet::arrow::ArrowWriter;
use parquet::file::metadata::{KeyValue, ParquetMetaData, RowGroupMetaData};
use parquet::file::writer::SerializedFileWriter;
use serde::{Deserialize, Serialize};
use twox_hash::XxHash64;

use super::PageFilters;
use super::tail::pages_of;

pub(crate) const FILE_TAG: &str = "apiary.xxh64";
/// `whole:tail:length,` in hexadecimal for a file and each of its summaries, if large.
const TAILS_TAG: &str = "apiary.xxh64.tails";
const FOOTER_KEY: &str = "apiary.xxh64";
/// Where in the tail the [`PageTable`] begins.
const PAGES_KEY: &str = "apiary.pages";
/// In the footer's entry, this comes after the chunks' checksums and before the tail's.
const TAIL_MARK: &str = ";tail=";
const DIGITS: usize = 8;

/// The low half of a hash is plenty against accidents.
fn checksum(bytes: &[u8]) -> u32 {
    XxHash64::oneshot(0, bytes) as u32
}

fn digits(checksum: u32) -> String {
    format!("{checksum:08x}")
}

pub(crate) fn file_tag(bytes: &[u8]) -> (String, String) {
    (FILE_TAG.to_owned(), digits(checksum(bytes)))
}

pub(crate) fn file_matches(tags: super::FileTags, bytes: &[u8]) -> bool {
    match tags.get(FILE_TAG) {
        Some(expected) => expected == file_tag(bytes).1,
        None => matches_its_footer(bytes),
    }
}

/// Notes the tail of `object`, which is the file that has these `tags` or a summary of it.
pub(crate) fn note_tail(tags: &mut BTreeMap<String, String>, object: &[u8]) {
    if let Some(FileChecksum::OfTail { checksum: tail, bytes }) = FileChecksum::of(object) {
        let pair = format!("{}:{}:{bytes:x},", digits(checksum(object)), digits(tail));
        tags.entry(TAILS_TAG.to_owned()).or_default().push_str(&pair);
    }
}

/// What tells a file from another sound one, whose own checksums would all pass.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub enum FileChecksum {
    /// What [`Checksums::identify`] must say of the end that a query fetches.
    OfEnd(u32),
    /// That of all its bytes. Nothing else was recorded of a large file by the first release.
    OfWhole(u32),
    /// Like `OfEnd`, for a large file whose tail can be fetched exactly.
    OfTail {
        /// What [`Checksums::identify`] must say of the tail.
        checksum: u32,
        /// The length of the tail.
        bytes: u32,
    },
}

impl FileChecksum {
    /// That of a sealed `file`.
    pub fn of(file: &[u8]) -> Option<FileChecksum> {
        let size_bytes = file.len() as u64;
        let checksum = Checksums::identify(size_bytes, file)?;
        if size_bytes <= Checksums::READ_WHOLE_BYTES {
            return Some(FileChecksum::OfEnd(checksum));
        }
        let bytes = size_bytes.checked_sub(Checksums::tail_start(file)?)?.try_into().ok()?;
        Some(FileChecksum::OfTail { checksum, bytes })
    }

    /// What [`Checksums::identify`] must say of the file, if that is known.
    pub fn of_end(self) -> Option<u32> {
        match self {
            FileChecksum::OfEnd(checksum) | FileChecksum::OfTail { checksum, .. } => Some(checksum),
            FileChecksum::OfWhole(_) => None,
        }
    }
}

/// Computes a [`FileChecksum::OfWhole`] a piece at a time.
#[derive(Default)]
pub struct WholeChecksum(XxHash64);

impl WholeChecksum {
    /// Takes the next `piece` of the file.
    pub fn add(&mut self, piece: &[u8]) {
        self.0.write(piece);
    }

    /// The checksum of the pieces so far.
    pub fn finish(&self) -> u32 {
        self.0.finish() as u32
    }
}

/// How to recognise an object of `size_bytes` that has the checksum `whole`.
pub(super) fn for_queries(
    tags: super::FileTags,
    whole: &str,
    size_bytes: u64,
) -> Option<FileChecksum> {
    let parse = |digits| u32::from_str_radix(digits, 16).ok();
    if size_bytes <= Checksums::READ_WHOLE_BYTES {
        return parse(whole).map(FileChecksum::OfEnd);
    }
    let mut pairs = tags.get(TAILS_TAG).into_iter().flat_map(|pairs| pairs.split(','));
    let Some(tail) = pairs.find_map(|pair| pair.strip_prefix(whole)?.strip_prefix(':')) else {
        return parse(whole).map(FileChecksum::OfWhole);
    };
    Some(match tail.split_once(':') {
        Some((tail, bytes)) => {
            FileChecksum::OfTail { checksum: parse(tail)?, bytes: parse(bytes)? }
        }
        None => FileChecksum::OfEnd(parse(tail)?),
    })
}

/// Whether `file` is as it was written, judged without the ledger.
pub(crate) fn matches_its_footer(file: &[u8]) -> bool {
    let footer = Checksums::verified_footer(&Bytes::copy_from_slice(file));
    let Some(checksums) = footer.and_then(|footer| Checksums::of(&footer)) else { return false };
    let matches = |Range { start, end }| {
        let chunk = file.get(start as usize..end as usize);
        chunk.is_some_and(|chunk| checksums.matches_chunk(start, chunk))
    };
    checksums.chunks().all(matches)
}

/// The footer's entry for the `row_groups` that have been written to `bytes`, with a blank for
/// [`sign_tail`] to fill.
fn footer_entry(row_groups: &[RowGroupMetaData], bytes: &[u8]) -> KeyValue {
    let of_chunk =
        |chunk: Range<u64>| digits(checksum(&bytes[chunk.start as usize..chunk.end as usize]));
    let chunks: String = chunks(row_groups).map(of_chunk).collect();
    KeyValue::new(FOOTER_KEY.to_owned(), format!("{chunks}{TAIL_MARK}{}", digits(0)))
}

fn sign_tail(tail: &mut [u8]) {
    let (blank, checksum) = tail_checksum(tail).expect("the footer has the entry");
    tail[blank].copy_from_slice(checksum.as_bytes());
}

fn tail_checksum_place(tail: &[u8]) -> Option<Range<usize>> {
    let start =
        tail.windows(TAIL_MARK.len()).rposition(|it| it == TAIL_MARK.as_bytes())? + TAIL_MARK.len();
    Some(start..start + DIGITS)
}

/// Where in `tail` its checksum stands, and the checksum of the rest.
fn tail_checksum(tail: &[u8]) -> Option<(Range<usize>, String)> {
    let place = tail_checksum_place(tail)?;
    let before = XxHash64::oneshot(0, &tail[..place.start]);
    let whole = XxHash64::oneshot(before, tail.get(place.end..)?);
    Some((place, digits(whole as u32)))
}

/// What the tail of a large file says of its pages, beyond Parquet's own page index.
#[derive(Debug, Default, Serialize, Deserialize)]
struct PageTable {
    /// For each chunk, the length and the checksum of each page. A dictionary counts as a page.
    checksums: Vec<Vec<(u32, [u8; 4])>>,
    filters: PageFilters,
}

/// The checksums in a file's tail.
#[derive(Debug)]
pub struct Checksums {
    /// By where each begins.
    chunks: BTreeMap<u64, Chunk>,
    pages: PageTable,
}

#[derive(Debug)]
struct Chunk {
    /// Its place among the chunks of all row groups.
    number: usize,
    end: u64,
    checksum: u32,
}

impl Checksums {
    /// A query fetches all of a file that is no larger.
    pub const READ_WHOLE_BYTES: u64 = 256 * 1024;

    /// Ends a Parquet file, with its checksums in its footer.
    pub fn seal(parquet: ArrowWriter<Vec<u8>>) -> parquet::errors::Result<Vec<u8>> {
        Checksums::seal_row_groups(parquet.into_serialized_writer()?.0, PageFilters::default())
    }

    pub(super) fn seal_row_groups(
        mut parquet: SerializedFileWriter<Vec<u8>>,
        filters: PageFilters,
    ) -> parquet::errors::Result<Vec<u8>> {
        parquet.flush()?;
        let chunks = footer_entry(parquet.flushed_row_groups(), parquet.inner());
        parquet.append_key_value_metadata(chunks);
        let last_chunk = self::chunks(parquet.flushed_row_groups()).last();
        let tail_start = last_chunk.map_or(parquet.bytes_written(), |chunk| chunk.end as usize);
        if tail_start as u64 > Checksums::READ_WHOLE_BYTES {
            let checksums = self::chunks(parquet.flushed_row_groups()).map(|chunk| {
                let pages = pages_of(&parquet.inner()[chunk.start as usize..chunk.end as usize]);
                pages.map(|page| (page.len() as u32, checksum(page).to_le_bytes())).collect()
            });
            let table = PageTable { checksums: checksums.collect(), filters };
            let start = parquet.bytes_written().to_string();
            parquet.write_all(&postcard::to_stdvec(&table).expect("it is plain data"))?;
            parquet.append_key_value_metadata(KeyValue::new(PAGES_KEY.to_owned(), start));
        }
        let mut bytes = parquet.into_inner()?;
        sign_tail(&mut bytes[tail_start..]);
        Ok(bytes)
    }

    /// `None` if `footer`, which must have passed [`Checksums::matches_tail`], has none.
    pub fn of(footer: &ParquetMetaData) -> Option<Checksums> {
        let entries = footer.file_metadata().key_value_metadata()?;
        let entry = entries.iter().find(|entry| entry.key == FOOTER_KEY)?;
        let bytes = hex::decode(entry.value.as_ref()?.split_once(TAIL_MARK)?.0).ok()?;
        let checksums = bytes.as_chunks().0.iter().map(|&checksum| u32::from_be_bytes(checksum));
        let chunks = chunks(footer.row_groups()).zip(checksums).enumerate();
        let chunks = chunks.map(|(number, (Range { start, end }, checksum))| {
            (start, Chunk { number, end, checksum })
        });
        Some(Checksums { chunks: chunks.collect(), pages: PageTable::default() })
    }

    /// Adds those of the pages, if the file has any. `end` has its bytes from `start` on, and so its
    /// tail, which must have passed [`Checksums::matches_tail`].
    pub fn with_pages(self, footer: &ParquetMetaData, start: u64, end: &[u8]) -> Checksums {
        let read = || {
            let entries = footer.file_metadata().key_value_metadata()?;
            let place = entries.iter().find(|entry| entry.key == PAGES_KEY)?.value.as_ref()?;
            let offset = place.parse::<u64>().ok()?.checked_sub(start)?;
            postcard::from_bytes(end.get(offset as usize..)?).ok()
        };
        Checksums { pages: read().unwrap_or_default(), ..self }
    }

    /// Whether single pages can be verified.
    pub fn has_pages(&self) -> bool {
        !self.pages.checksums.is_empty()
    }

    /// Which pages may hold which series.
    pub fn page_filters(&self) -> &PageFilters {
        &self.pages.filters
    }

    /// About how much memory all this takes.
    pub fn memory_bytes(&self) -> usize {
        let pages = self.pages.checksums.iter().map(|it| size_of_val(it) + size_of_val(&it[..]));
        let chunks = self.chunks.len() * size_of::<(u64, Chunk)>();
        chunks + pages.sum::<usize>() + self.pages.filters.memory_bytes()
    }

    /// Whether all of `file` is as it was written.
    pub fn matches_file(file: &[u8]) -> bool {
        matches_its_footer(file)
    }

    /// What tells a file from another sound one, by the `end` that a query fetches: the checksum
    /// of all of it if that is all, or else the one that it states for its tail.
    pub fn identify(size_bytes: u64, end: &[u8]) -> Option<u32> {
        if size_bytes <= Checksums::READ_WHOLE_BYTES {
            return Some(checksum(end));
        }
        let stated = end.get(tail_checksum_place(end)?)?;
        u32::from_str_radix(str::from_utf8(stated).ok()?, 16).ok()
    }

    /// Where each column chunk lies.
    pub fn chunks(&self) -> impl DoubleEndedIterator<Item = Range<u64>> {
        self.chunks.iter().map(|(&start, chunk)| start..chunk.end)
    }

    /// Where the column chunk lies that has the byte at `offset`.
    pub fn chunk_around(&self, offset: u64) -> Option<Range<u64>> {
        let (&start, chunk) = self.chunks.range(..=offset).next_back()?;
        (offset < chunk.end).then_some(start..chunk.end)
    }

    /// Whether `bytes` are the column chunk or the page that was written at `start`.
    pub fn matches_chunk_or_page(&self, start: u64, bytes: &[u8]) -> bool {
        let Some((&chunk_start, chunk)) = self.chunks.range(..=start).next_back() else {
            return false;
        };
        if (chunk_start..chunk.end) == (start..start + bytes.len() as u64) {
            return chunk.checksum == checksum(bytes);
        }
        let mut end = chunk_start;
        let mut pages = self.pages.checksums.get(chunk.number).into_iter().flatten();
        let page = pages.find(|&&(length, _)| {
            end += u64::from(length);
            end == start + u64::from(length)
        });
        page == Some(&(bytes.len() as u32, checksum(bytes).to_le_bytes()))
    }

    /// Whether `chunk` is the column chunk that was written at `start`.
    pub fn matches_chunk(&self, start: u64, chunk: &[u8]) -> bool {
        self.chunks.get(&start).is_some_and(|it| it.checksum == checksum(chunk))
    }

    /// Whether `tail`, which is all that follows the last chunk, is as it was written.
    pub fn matches_tail(tail: &[u8]) -> bool {
        tail_checksum(tail).is_some_and(|(place, checksum)| tail[place] == *checksum.as_bytes())
    }
}

/// Parquet's own `byte_range` panics on a damaged footer.
fn chunks(row_groups: &[RowGroupMetaData]) -> impl Iterator<Item = Range<u64>> {
    row_groups.iter().flat_map(RowGroupMetaData::columns).map(|chunk| {
        let start = chunk.dictionary_page_offset().unwrap_or(chunk.data_page_offset()) as u64;
        start..start.saturating_add(chunk.compressed_size() as u64)
    })
}
