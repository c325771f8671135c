//! Tests the checksums that a Parquet file has for its pages, if it has any.
//!
//! Parquet's reader does so only under a feature that would hold for every scan too, and it does not
//! show a page's header. So this reads the two fields that it needs from that header's Thrift.

use std::io::{self, BufRead, BufReader, Read};

use parquet::errors::{ParquetError, Result};
use parquet::file::metadata::ParquetMetaData;
use parquet::file::reader::ChunkReader;

const STORED_BYTES_FIELD: i64 = 3;
const CHECKSUM_FIELD: i64 = 4;
/// A header holds one for its kind of page, and that holds statistics.
const MOST_DEPTH: usize = 8;

pub(super) fn check(file: &impl ChunkReader, metadata: &ParquetMetaData) -> Result<()> {
    for (number, group) in (1..).zip(metadata.row_groups()) {
        for column in group.columns().iter().filter(|column| column.num_values() > 0) {
            let (start, bytes) = column.byte_range();
            let mut pages = BufReader::new(file.get_read(start)?.take(bytes));
            check_pages(&mut pages).map_err(|why| {
                let column = column.column_path();
                ParquetError::General(format!("column {column} of row group {number}: {why}"))
            })?;
        }
    }
    Ok(())
}

fn check_pages(pages: &mut impl BufRead) -> io::Result<()> {
    while !pages.fill_buf()?.is_empty() {
        let (mut stored_bytes, mut checksum) = (0, None);
        read_struct(pages, 0, &mut |field, value| match field {
            STORED_BYTES_FIELD => stored_bytes = value as u64,
            CHECKSUM_FIELD => checksum = Some(value as u32),
            _ => {}
        })?;
        let (mut page, mut hasher) = (pages.take(stored_bytes), crc32fast::Hasher::new());
        while let part @ [_, ..] = page.fill_buf()? {
            hasher.update(part);
            let length = part.len();
            page.consume(length);
        }
        if checksum.is_some_and(|checksum| checksum != hasher.finalize()) {
            return Err(io::Error::other("a page fails its checksum"));
        }
    }
    Ok(())
}

/// Passes over a struct in Thrift's compact protocol, and gives `found` its own integers by field.
fn read_struct(
    input: &mut impl Read,
    depth: usize,
    found: &mut dyn FnMut(i64, i64),
) -> io::Result<()> {
    let signed = |zigzag: u64| (zigzag >> 1) as i64 ^ -((zigzag & 1) as i64);
    let mut field = 0i64;
    loop {
        let head = read_byte(input)?;
        field = match head >> 4 {
            _ if head == 0 => return Ok(()),
            0 => signed(read_varint(input)?),
            step => field.wrapping_add(step.into()),
        };
        let skipped_bytes = match head & 0xf {
            // A boolean is held in the head itself.
            1 | 2 => 0,
            3 => 1,
            4..=6 => {
                found(field, signed(read_varint(input)?));
                0
            }
            7 => 8,
            8 => read_varint(input)?,
            12 if depth < MOST_DEPTH => {
                read_struct(input, depth + 1, &mut |_, _| {}).map(|()| 0)?
            }
            _ => return Err(io::Error::other("a page's header is damaged")),
        };
        io::copy(&mut input.take(skipped_bytes), &mut io::sink())?;
    }
}

fn read_varint(input: &mut impl Read) -> io::Result<u64> {
    let mut value = 0;
    for shift in (0..u64::BITS).step_by(7) {
        let byte = read_byte(input)?;
        value |= u64::from(byte & 0x7f) << shift;
        if byte < 0x80 {
            break;
        }
    }
    Ok(value)
}

fn read_byte(input: &mut impl Read) -> io::Result<u8> {
    let mut byte = [0];
    input.read_exact(&mut byte).map(|()| byte[0])
}
