//! The files that an urgent claim to the [right of way](super::turns) asks others to leave alone.
//!
//! The claim is written every two seconds, so it is kept short, and may stand for more files than were meant.

use std::sync::Arc;

use bytes::Bytes;

use crate::DataFile;

const URGENT: &[u8] = b"urgent";
/// More files than this are not listed, and the claim stands for all that are no newer than they are.
const MOST_LISTED: usize = 2_048;

#[derive(Debug, Clone)]
pub(super) enum Reserved {
    All,
    Files {
        /// When the last of them was uploaded.
        newest_ms: i64,
        /// Of their keys, sorted. Empty if there are too many.
        hashes: Vec<u32>,
    },
}

fn hash(file: &DataFile) -> u32 {
    crc32fast::hash(file.key.as_bytes())
}

impl Reserved {
    pub(super) fn files<'a>(files: impl ExactSizeIterator<Item = &'a Arc<DataFile>>) -> Reserved {
        let (mut newest_ms, mut hashes, is_listed) =
            (i64::MIN, Vec::new(), files.len() <= MOST_LISTED);
        for file in files {
            newest_ms = newest_ms.max(file.uploaded_ms());
            hashes.extend(is_listed.then(|| hash(file)));
        }
        hashes.sort_unstable();
        Reserved::Files { newest_ms, hashes }
    }

    pub(super) fn has(&self, file: &DataFile) -> bool {
        let Reserved::Files { newest_ms, hashes } = self else { return true };
        file.uploaded_ms() <= *newest_ms
            && (hashes.is_empty() || hashes.binary_search(&hash(file)).is_ok())
    }

    pub(super) fn has_any(&self, files: &[&Arc<DataFile>]) -> bool {
        files.iter().any(|file| self.has(file))
    }

    pub(super) fn encode(&self) -> Bytes {
        let mut claim = URGENT.to_vec();
        if let Reserved::Files { newest_ms, hashes } = self {
            claim.extend(newest_ms.to_le_bytes());
            claim.extend(hashes.iter().flat_map(|hash| hash.to_le_bytes()));
        }
        claim.into()
    }

    /// `None` if `claim` is not urgent.
    pub(super) fn decode(claim: &[u8]) -> Option<Reserved> {
        Some(match claim.strip_prefix(URGENT)?.split_first_chunk() {
            None => Reserved::All,
            Some((newest_ms, hashes)) => Reserved::Files {
                newest_ms: i64::from_le_bytes(*newest_ms),
                hashes: hashes.as_chunks().0.iter().copied().map(u32::from_le_bytes).collect(),
            },
        })
    }
}
