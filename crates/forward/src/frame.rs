//! Records in a file, each of which can be found and checked whatever has become of the others.
//!
//! A record is a mark, a length, a checksum and its content. The checksum also covers the file's name and the record's
//! place, so neither stale blocks of another file nor a sender's bytes can pass for a record.

use std::ops::Range;

const MARK: &[u8; 4] = b"\xa9fw1";
const HEAD_BYTES: usize = 12;

fn checksum(file: &str, place: usize, content: &[u8]) -> u32 {
    let mut hasher = crc32fast::Hasher::new();
    hasher.update(file.as_bytes());
    hasher.update(&(place as u64).to_le_bytes());
    hasher.update(content);
    hasher.finalize()
}

/// The record that is to begin at `place` in `file`.
pub(crate) fn encode(file: &str, place: usize, content: &[u8]) -> Vec<u8> {
    let (length, checksum) = (content.len() as u32, checksum(file, place, content));
    [MARK, &length.to_le_bytes(), &checksum.to_le_bytes(), content].concat()
}

fn decode<'a>(file: &str, bytes: &'a [u8], place: usize) -> Option<&'a [u8]> {
    let (length, rest) = bytes[place..].strip_prefix(MARK)?.split_first_chunk()?;
    let (expected, rest) = rest.split_first_chunk()?;
    let content = rest.get(..u32::from_le_bytes(*length) as usize)?;
    (checksum(file, place, content) == u32::from_le_bytes(*expected)).then_some(content)
}

/// The stretches of a file in order, each with its content if it is a sound record.
pub(crate) fn scan<'a>(
    file: &'a str,
    bytes: &'a [u8],
) -> impl Iterator<Item = (Range<usize>, Option<&'a [u8]>)> {
    let mut end = 0;
    std::iter::from_fn(move || {
        let start = Some(end).filter(|&it| it < bytes.len())?;
        let content = decode(file, bytes, start);
        end = match content {
            Some(content) => start + HEAD_BYTES + content.len(),
            None => (start + 1..bytes.len())
                .find(|&place| decode(file, bytes, place).is_some())
                .unwrap_or(bytes.len()),
        };
        Some((start..end, content))
    })
}
