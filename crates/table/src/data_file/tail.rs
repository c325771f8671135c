//! Finding and verifying the *tail* of a Parquet file, which is all that follows its last column chunk.
//!
//! The tail's checksum covers the footer, but only the footer says where the tail begins. Parquet's own
//! decoder must not see unverified bytes: it allocates whatever they declare, and can panic. So this module
//! steps over the footer's Thrift fields without allocating, and picks out the offsets of the chunks. The
//! result only chooses which bytes to hash. If it is wrong, the checksum fails.

use bytes::Bytes;
use parquet::file::FOOTER_SIZE;
use parquet::file::metadata::{ParquetMetaData, ParquetMetaDataReader};

use super::Checksums;

/// The bytes `PAR1` that begin a file.
const HEADER_BYTES: u64 = 4;
/// Parquet's footers nest seven deep.
const MOST_DEPTH: usize = 16;

// The ids of the fields that lead to a chunk's offsets, in parquet.thrift.
const ROW_GROUPS: i64 = 4;
const COLUMNS: i64 = 1;
const META_DATA: i64 = 3;
const TOTAL_COMPRESSED_SIZE: i64 = 7;
const DATA_PAGE_OFFSET: i64 = 9;
const DICTIONARY_PAGE_OFFSET: i64 = 11;
/// That of a page's length in its header.
const COMPRESSED_PAGE_SIZE: i64 = 3;

// The types of Thrift's compact protocol.
const STOP: u8 = 0;
const TRUE: u8 = 1;
const FALSE: u8 = 2;
const BYTE: u8 = 3;
const I16: u8 = 4;
const I32: u8 = 5;
const I64: u8 = 6;
const DOUBLE: u8 = 7;
const BINARY: u8 = 8;
const LIST: u8 = 9;
const STRUCT: u8 = 12;

impl Checksums {
    /// The length of the footer of a file that finishes with `end`. It is not verified.
    pub fn footer_bytes(end: &[u8]) -> Option<u64> {
        let length = end.last_chunk::<FOOTER_SIZE>()?.first_chunk()?;
        Some(u64::from(u32::from_le_bytes(*length)) + FOOTER_SIZE as u64)
    }

    /// Where the tail begins in a file that finishes with `end`, which must have the whole footer. It is not
    /// verified until [`Checksums::matches_tail`] has passed the bytes from there on.
    pub fn tail_start(end: &[u8]) -> Option<u64> {
        let start = end.len().checked_sub(Checksums::footer_bytes(end)?.try_into().ok()?)?;
        Some(
            Thrift(&end[start..])
                .end_of_chunks(&[ROW_GROUPS, COLUMNS, META_DATA])?
                .max(HEADER_BYTES),
        )
    }

    /// The footer of `file`, if its tail is as it was written.
    pub fn verified_footer(file: &Bytes) -> Option<ParquetMetaData> {
        Checksums::verified_footer_in(0, file)
    }

    /// The footer of a file whose bytes from `start` on are `end`, if those have its tail as it was written.
    pub fn verified_footer_in(start: u64, end: &Bytes) -> Option<ParquetMetaData> {
        let tail =
            end.get(usize::try_from(Checksums::tail_start(end)?.checked_sub(start)?).ok()?..)?;
        Checksums::matches_tail(tail)
            .then(|| ParquetMetaDataReader::new().parse_and_finish(end).ok())?
    }
}

/// The pages of a column `chunk`, each with its header.
pub(super) fn pages_of(mut chunk: &[u8]) -> impl Iterator<Item = &[u8]> {
    std::iter::from_fn(move || {
        let (mut rest, mut body_bytes) = (Thrift(chunk), 0);
        rest.fields(|this, id, kind| match id {
            COMPRESSED_PAGE_SIZE => this.integer().map(|it| body_bytes = it as usize),
            _ => this.skip(kind, MOST_DEPTH),
        })?;
        let header_bytes = chunk.len() - rest.0.len();
        chunk.split_off(..header_bytes + body_bytes)
    })
}

/// The rest of a message. Every step consumes a byte or fails, so no count in it can make a walk long.
struct Thrift<'a>(&'a [u8]);

impl Thrift<'_> {
    /// Consumes a struct, and returns the furthest end of the chunks that the fields in `path` lead to.
    fn end_of_chunks(&mut self, path: &[i64]) -> Option<u64> {
        let Some((&wanted, rest)) = path.split_first() else { return self.end_of_chunk() };
        let mut end = 0;
        self.fields(|this, id, kind| {
            let count = match kind {
                LIST if id == wanted => this.list_header()?.1,
                STRUCT if id == wanted => 1,
                _ => return this.skip(kind, MOST_DEPTH),
            };
            (0..count).try_for_each(|_| this.end_of_chunks(rest).map(|it| end = end.max(it)))
        })?;
        Some(end)
    }

    /// Consumes a `ColumnMetaData`.
    fn end_of_chunk(&mut self) -> Option<u64> {
        let (mut size, mut data, mut dictionary) = (None, None, None);
        self.fields(|this, id, kind| {
            match id {
                TOTAL_COMPRESSED_SIZE => size = Some(this.integer()?),
                DATA_PAGE_OFFSET => data = Some(this.integer()?),
                DICTIONARY_PAGE_OFFSET => dictionary = Some(this.integer()?),
                _ => this.skip(kind, MOST_DEPTH)?,
            }
            Some(())
        })?;
        dictionary.or(data)?.checked_add(size?)?.try_into().ok()
    }

    /// Consumes a struct. `visit` is given each field's id and type, and must consume its value.
    fn fields(&mut self, mut visit: impl FnMut(&mut Self, i64, u8) -> Option<()>) -> Option<()> {
        let mut id = 0_i64;
        loop {
            let header = self.byte()?;
            id = match header >> 4 {
                _ if header == STOP => return Some(()),
                0 => self.integer()?,
                step => id.checked_add(step.into())?,
            };
            // A boolean's value is in its header.
            if !matches!(header & 0xf, TRUE | FALSE) {
                visit(self, id, header & 0xf)?;
            }
        }
    }

    fn skip(&mut self, kind: u8, depth: usize) -> Option<()> {
        let depth = depth.checked_sub(1)?;
        let length = match kind {
            TRUE | FALSE | BYTE => 1,
            DOUBLE => 8,
            BINARY => self.varint()?.try_into().ok()?,
            I16 | I32 | I64 => return self.varint().map(drop),
            STRUCT => return self.fields(|this, _, kind| this.skip(kind, depth)),
            LIST => {
                let (kind, count) = self.list_header()?;
                return (0..count).try_for_each(|_| self.skip(kind, depth));
            }
            _ => return None,
        };
        self.0.split_off(..length).map(drop)
    }

    /// The type of a list's elements, and their number.
    fn list_header(&mut self) -> Option<(u8, u64)> {
        let header = self.byte()?;
        Some((header & 0xf, if header >> 4 == 0xf { self.varint()? } else { (header >> 4).into() }))
    }

    fn integer(&mut self) -> Option<i64> {
        let zigzag = self.varint()?;
        Some((zigzag >> 1).cast_signed() ^ -(zigzag & 1).cast_signed())
    }

    fn varint(&mut self) -> Option<u64> {
        let mut value = 0;
        for shift in (0..u64::BITS).step_by(7) {
            let byte = self.byte()?;
            value |= u64::from(byte & 0x7f) << shift;
            if byte < 0x80 {
                return Some(value);
            }
        }
        None
    }

    fn byte(&mut self) -> Option<u8> {
        self.0.split_off_first().copied()
    }
}
