//! How long the strings of a file can be, by the sizes of its pages.
//!
//! The first release took rows of any size, and its files do not [say](super::long_values) which have long
//! strings. A page is decompressed whole, so its size has to be known before that.

use std::collections::BTreeMap;

use bytes::Bytes;
use parquet::basic::Type;
use parquet::file::metadata::{PageIndexPolicy, ParquetMetaDataReader};

/// The worst of one column of strings, in bytes.
#[derive(Debug, Clone, Copy, Default)]
pub(super) struct Extremes {
    /// Its largest page or dictionary, decompressed. No value is longer.
    pub(super) page_bytes: usize,
    /// What the values of one page take together, once those of the dictionary are spelt out.
    pub(super) page_text_bytes: usize,
    /// The most that they take for each of that page's rows.
    pub(super) row_text_bytes: usize,
}

/// By the names of the columns. `None` if the file is damaged, which reading its rows will report.
pub(super) fn extremes(file: &Bytes) -> Option<BTreeMap<String, Extremes>> {
    let reader = ParquetMetaDataReader::new().with_offset_index_policy(PageIndexPolicy::Optional);
    let footer = reader.parse_and_finish(file).ok()?;
    let mut columns = BTreeMap::<_, Extremes>::new();
    for (group, indexes) in footer.row_groups().iter().zip(footer.offset_index()?) {
        let chunks = group.columns().iter().zip(indexes);
        for (chunk, index) in chunks.filter(|(it, _)| it.column_type() == Type::BYTE_ARRAY) {
            let worst = columns.entry(chunk.column_descr().name().to_owned()).or_default();
            let pages = index.page_locations();
            for offset in pages.iter().map(|it| it.offset).chain(chunk.dictionary_page_offset()) {
                let bytes = decompressed_bytes(file.get(usize::try_from(offset).ok()?..)?)?;
                worst.page_bytes = worst.page_bytes.max(bytes);
            }
            let texts = index.unencoded_byte_array_data_bytes().into_iter().flatten();
            let ends = pages.iter().skip(1).map(|it| it.first_row_index).chain([group.num_rows()]);
            for ((page, end), &bytes) in pages.iter().zip(ends).zip(texts) {
                let rows = end.saturating_sub(page.first_row_index).max(1);
                worst.page_text_bytes = worst.page_text_bytes.max(bytes as usize);
                worst.row_text_bytes = worst.row_text_bytes.max((bytes / rows) as usize);
            }
        }
    }
    Some(columns)
}

/// The `parquet` crate does not show a page's header. It is in Thrift's compact form, and begins with the
/// page's type and this size: each a byte that says "the next field, an i32", and a zigzag varint.
fn decompressed_bytes(header: &[u8]) -> Option<usize> {
    let [0x15, _type, 0x15, size @ ..] = header else { return None };
    let last = size.iter().take(5).position(|byte| byte & 0x80 == 0)?;
    Some(size[..=last].iter().rev().fold(0, |n, byte| n << 7 | usize::from(byte & 0x7f)) >> 1)
}
