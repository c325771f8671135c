//! Checksums of a data file's bytes. Parquet decodes many a flipped bit without complaint.
//!
//! The ledger has one for the whole file. Queries read only parts, so the footer has one for each
//! column chunk, and one for the *tail*: the page index and the footer itself. Those would pass the
//! bytes of another sound file too, so the ledger also has the tail's of a file that is read in parts.

use std::collections::BTreeMap;
use std::hash::Hasher;
use std::ops::Range;

use bytes::Bytes;
use parquet::arrow::ArrowWriter;
use parquet::file::metadata::{KeyValue, ParquetMetaData, RowGroupMetaData};
use parquet::file::writer::SerializedFileWriter;
use serde::{Deserialize, Serialize};
use twox_hash::XxHash64;

pub(super) const FILE_TAG: &str = "apiary.xxh64";
/// `whole:tail,` for a file and each of its summaries, if large.
const TAILS_TAG: &str = "apiary.xxh64.tails";
const FOOTER_KEY: &str = "apiary.xxh64";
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

pub(crate) fn file_matches(tags: &BTreeMap<String, String>, bytes: &[u8]) -> bool {
    match tags.get(FILE_TAG) {
        Some(expected) => *expected == file_tag(bytes).1,
        None => matches_its_footer(bytes),
    }
}

/// Notes the tail of `object`, which is the file that has these `tags` or a summary of it.
pub(crate) fn note_tail(tags: &mut BTreeMap<String, String>, object: &[u8]) {
    let size_bytes = object.len() as u64;
    if size_bytes > Checksums::READ_WHOLE_BYTES
        && let Some(tail) = Checksums::identify(size_bytes, object)
    {
        let pair = format!("{}:{},", digits(checksum(object)), digits(tail));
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
    tags: &BTreeMap<String, String>,
    whole: &str,
    size_bytes: u64,
) -> Option<FileChecksum> {
    let parse = |digits| u32::from_str_radix(digits, 16).ok();
    if size_bytes <= Checksums::READ_WHOLE_BYTES {
        return parse(whole).map(FileChecksum::OfEnd);
    }
    let mut pairs = tags.get(TAILS_TAG).into_iter().flat_map(|pairs| pairs.split(','));
    match pairs.find_map(|pair| pair.strip_prefix(whole)?.strip_prefix(':')) {
        Some(tail) => parse(tail).map(FileChecksum::OfEnd),
        None => parse(whole).map(FileChecksum::OfWhole),
    }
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

/// The checksums in a file's footer.
#[derive(Debug)]
pub struct Checksums {
    /// By where each chunk begins: where it ends, and its checksum.
    chunks: BTreeMap<u64, (u64, u32)>,
}

impl Checksums {
    /// A query fetches all of a file that is no larger.
    pub const READ_WHOLE_BYTES: u64 = 256 * 1024;

    /// Ends a Parquet file, with its checksums in its footer.
    pub fn seal(parquet: ArrowWriter<Vec<u8>>) -> parquet::errors::Result<Vec<u8>> {
        Checksums::seal_row_groups(parquet.into_serialized_writer()?.0)
    }

    pub(super) fn seal_row_groups(
        mut parquet: SerializedFileWriter<Vec<u8>>,
    ) -> parquet::errors::Result<Vec<u8>> {
        parquet.flush()?;
        let chunks = footer_entry(parquet.flushed_row_groups(), parquet.inner());
        parquet.append_key_value_metadata(chunks);
        let last_chunk = self::chunks(parquet.flushed_row_groups()).last();
        let tail_start = last_chunk.map_or(parquet.bytes_written(), |chunk| chunk.end as usize);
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
        let chunks = chunks(footer.row_groups()).zip(checksums);
        Some(Checksums {
            chunks: chunks.map(|(chunk, sum)| (chunk.start, (chunk.end, sum))).collect(),
        })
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
        self.chunks.iter().map(|(&start, &(end, _))| start..end)
    }

    /// Whether `chunk` is the column chunk that was written at `start`.
    pub fn matches_chunk(&self, start: u64, chunk: &[u8]) -> bool {
        self.chunks.get(&start).is_some_and(|(_, expected)| *expected == checksum(chunk))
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
