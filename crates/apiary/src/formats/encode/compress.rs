//! Compressing an answer for a thin link.
//!
//! Each part is compressed by itself, so that all threads can work on one answer. In zstd a part is
//! a frame. Many clients stop at the end of gzip's first member, so there the parts are runs of
//! deflate blocks within one.

use std::io::{self, Write};

use bytes::Bytes;
use flate2::write::DeflateEncoder;
use flate2::{Compression, Crc};

use crate::formats::decode::Encoding;

const GZIP_HEADER: [u8; 10] = [0x1f, 0x8b, 8, 0, 0, 0, 0, 0, 0, 0xff];
const EMPTY_LAST_BLOCK: [u8; 2] = [3, 0];

/// The encoding that an `Accept-Encoding` header likes best, if it takes any.
///
/// Libraries list all that they know without being asked to, and on loopback that would only cost
/// time. So a client that `is_near` must name just one.
pub(crate) fn negotiate(accept: &str, is_near: bool) -> Option<Encoding> {
    if is_near && accept.contains(',') {
        return None;
    }
    let offers = accept.split(',').filter_map(|offer| {
        Some((super::quality(offer), Encoding::from_name(offer.split(';').next()?)?))
    });
    let rank = |&(quality, encoding): &(f32, _)| (quality.to_bits(), encoding == Encoding::Zstd);
    offers.filter(|(quality, _)| *quality > 0.0).max_by_key(rank).map(|(_, encoding)| encoding)
}

/// A part of a body, as it will be sent.
pub(crate) struct Compressed {
    bytes: Bytes,
    /// Of what went in, for gzip.
    checksum: Crc,
}

impl Compressed {
    pub(crate) fn new(part: Bytes, encoding: Option<Encoding>) -> io::Result<Compressed> {
        let mut checksum = Crc::new();
        let bytes = match encoding {
            None => part,
            Some(Encoding::Zstd) => zstd::bulk::compress(&part, 1)?.into(),
            Some(Encoding::Gzip) => {
                checksum.update(&part);
                let mut blocks = DeflateEncoder::new(Vec::new(), Compression::new(2));
                blocks.write_all(&part)?;
                blocks.flush_finish()?.into()
            }
        };
        Ok(Compressed { bytes, checksum })
    }
}

/// Puts parts end to end.
pub(crate) struct Joiner {
    is_gzip: bool,
    has_begun: bool,
    checksum: Crc,
}

impl Joiner {
    pub(crate) fn new(encoding: Option<Encoding>) -> Joiner {
        Joiner { is_gzip: encoding == Some(Encoding::Gzip), has_begun: false, checksum: Crc::new() }
    }

    pub(crate) fn next(&mut self, part: Compressed) -> Bytes {
        self.checksum.combine(&part.checksum);
        let is_first = !std::mem::replace(&mut self.has_begun, true);
        if self.is_gzip && is_first {
            [&GZIP_HEADER, &*part.bytes].concat().into()
        } else {
            part.bytes
        }
    }

    pub(crate) fn last(mut self, part: Compressed) -> Bytes {
        let part = self.next(part);
        if !self.is_gzip {
            return part;
        }
        let [sum, length] = [self.checksum.sum(), self.checksum.amount()].map(u32::to_le_bytes);
        [&*part, &EMPTY_LAST_BLOCK, &sum, &length].concat().into()
    }
}
