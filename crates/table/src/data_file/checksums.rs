//! Checksums of a data file's bytes. Parquet decodes many a flipped bit without complaint.
//!
//! The ledger has one for the whole file, and the file's footer one for each column chunk.

use std::collections::BTreeMap;

use parquet::file::metadata::{KeyValue, ParquetMetaData, RowGroupMetaData};

const FILE_TAG: &str = "apiary.xxh64";
const CHUNKS_KEY: &str = "apiary.chunks.xxh64";

fn checksum_of(bytes: &[u8]) -> u32 {
    twox_hash::XxHash64::oneshot(0, bytes) as u32
}

pub(super) fn file_tag(bytes: &[u8]) -> (String, String) {
    (FILE_TAG.to_owned(), format!("{:08x}", checksum_of(bytes)))
}

pub(super) fn file_matches(tags: &BTreeMap<String, String>, bytes: &[u8]) -> bool {
    tags.get(FILE_TAG).is_none_or(|expected| *expected == file_tag(bytes).1)
}

/// The checksums of a file's column chunks, by where each begins.
#[derive(Debug, Default)]
pub struct ChunkChecksums(BTreeMap<u64, u32>);

impl ChunkChecksums {
    /// The footer's entry for the `row_groups` that have been written to `bytes`.
    pub(super) fn entry(row_groups: &[RowGroupMetaData], bytes: &[u8]) -> KeyValue {
        let checksum = |(start, length): (u64, u64)| {
            checksum_of(&bytes[start as usize..][..length as usize]).to_be_bytes()
        };
        let checksums: Vec<u8> = chunks(row_groups).flat_map(checksum).collect();
        KeyValue::new(CHUNKS_KEY.to_owned(), hex::encode(checksums))
    }

    /// Those in `footer`, or `None` if it does not have them.
    pub fn of(footer: &ParquetMetaData) -> Option<ChunkChecksums> {
        let entries = footer.file_metadata().key_value_metadata()?;
        let entry = entries.iter().find(|entry| entry.key == CHUNKS_KEY)?;
        let bytes = hex::decode(entry.value.as_ref()?).ok()?;
        let checksums = bytes.as_chunks().0.iter().map(|&checksum| u32::from_be_bytes(checksum));
        let starts = chunks(footer.row_groups()).map(|(start, _)| start);
        Some(ChunkChecksums(starts.zip(checksums).collect()))
    }

    /// Whether `chunk` is the column chunk that was written at `start`.
    pub fn matches(&self, start: u64, chunk: &[u8]) -> bool {
        self.0.get(&start) == Some(&checksum_of(chunk))
    }
}

/// The start and length of each chunk. Parquet's own `byte_range` panics on a damaged footer.
fn chunks(row_groups: &[RowGroupMetaData]) -> impl Iterator<Item = (u64, u64)> {
    row_groups.iter().flat_map(RowGroupMetaData::columns).map(|chunk| {
        let start = chunk.dictionary_page_offset().unwrap_or(chunk.data_page_offset());
        (start as u64, chunk.compressed_size() as u64)
    })
}
