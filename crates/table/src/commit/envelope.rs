//! The checksum of a commit request's compressed bytes, so that none is decompressed before it is verified.
//!
//! It is a skippable zstd frame in front of the commit request's own, so the whole is still a zstd stream. Commit requests of
//! format 1 have no such frame.

use bytes::Bytes;

/// The magic number of a skippable frame, and the length of the CRC-32 that follows.
const OPENING: &[u8] = b"\x5a\x2a\x4d\x18\x04\0\0\0";

/// `frame` as it is to be stored.
pub(super) fn seal(frame: &[u8]) -> Bytes {
    [OPENING, &crc32fast::hash(frame).to_le_bytes(), frame].concat().into()
}

/// Whether `bytes` begin like a commit request, sound or not.
pub(super) fn is_recognised(bytes: &[u8]) -> bool {
    bytes.starts_with(OPENING) || is_of_format_1(bytes)
}

/// The frame in `bytes`, unless they are damaged.
pub(super) fn open(bytes: &[u8]) -> Option<&[u8]> {
    let Some(rest) = bytes.strip_prefix(OPENING) else {
        return is_of_format_1(bytes).then_some(bytes);
    };
    let (checksum, frame) = rest.split_first_chunk()?;
    (*checksum == crc32fast::hash(frame).to_le_bytes()).then_some(frame)
}

fn is_of_format_1(bytes: &[u8]) -> bool {
    bytes.starts_with(&zstd::zstd_safe::MAGICNUMBER.to_le_bytes())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn no_flipped_bit_and_no_lost_end_reaches_the_decompressor() {
        let frame = zstd::bulk::compress(b"a commit request", 1).unwrap();
        let sealed = seal(&frame);
        assert_eq!(open(&sealed), Some(&frame[..]));
        for bit in 0..sealed.len() * 8 {
            let mut flipped = sealed.to_vec();
            flipped[bit / 8] ^= 1 << (bit % 8);
            assert_eq!((open(&flipped), open(&sealed[..bit / 8])), (None, None), "bit {bit}");
        }
    }
}
