//! Undoes a body's `Content-Encoding`.
//!
//! A body is inflated twice: first into nothing, to learn its size, and then into memory that has
//! been set aside for it. So a bomb costs a moment's work and no memory at all.

use std::io::{self, Read};

use bytes::Bytes;

use super::{Error, Flaw, MAX_BODY_BYTES};

/// RFC 9659 lets a zstd body ask for a window of 8 MiB at most.
const ZSTD_WINDOW_LOG_MAX: u32 = 23;

/// A compression that a body may arrive in.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Encoding {
    /// `Content-Encoding: gzip`.
    Gzip,
    /// `Content-Encoding: zstd`.
    Zstd,
}

impl Encoding {
    /// The encoding that a `Content-Encoding` names.
    pub fn from_name(name: &str) -> Option<Encoding> {
        match name.trim().to_ascii_lowercase().as_str() {
            "gzip" | "x-gzip" => Some(Encoding::Gzip),
            "zstd" => Some(Encoding::Zstd),
            _ => None,
        }
    }

    /// Its name in a header.
    pub fn name(self) -> &'static str {
        match self {
            Encoding::Gzip => "gzip",
            Encoding::Zstd => "zstd",
        }
    }

    /// Checks a compressed body to its end, and returns the size that it inflates to.
    pub fn inflated_len(self, body: &[u8]) -> Result<usize, Error> {
        let most = MAX_BODY_BYTES as u64;
        let len = self
            .reader(body)
            .and_then(|reader| io::copy(&mut reader.take(most + 1), &mut io::sink()))
            .map_err(damaged)?;
        if len > most {
            let message = format!("the body inflates to more than {} MiB", most >> 20);
            return Err(Error::TooLarge(message));
        }
        Ok(len as usize)
    }

    /// Inflates a body whose [`inflated_len`](Self::inflated_len) is `len`.
    pub fn inflate(self, body: &[u8], len: usize) -> Result<Bytes, Error> {
        let mut inflated = vec![0; len];
        self.reader(body).and_then(|mut from| from.read_exact(&mut inflated)).map_err(damaged)?;
        Ok(inflated.into())
    }

    fn reader(self, body: &[u8]) -> io::Result<Box<dyn Read + '_>> {
        match self {
            Encoding::Gzip => Ok(Box::new(flate2::bufread::MultiGzDecoder::new(body))),
            Encoding::Zstd => {
                let mut decoder = zstd::Decoder::with_buffer(body)?;
                decoder.window_log_max(ZSTD_WINDOW_LOG_MAX)?;
                Ok(Box::new(decoder))
            }
        }
    }
}

fn damaged(error: io::Error) -> Error {
    Flaw::new(format!("the body is not in its Content-Encoding, or is cut short: {error}")).into()
}
