//! Keeping a scan to a share of the series.

use std::ops::{Range, RangeInclusive};
use std::sync::Arc;

use apiary_table::series_copy::{SHARES, series_hashes};
use arrow::array::{ArrayRef, BooleanArray};
use arrow::buffer::BooleanBuffer;
use serde::{Deserialize, Serialize};

const HASHES: u64 = 1 << u32::BITS;

/// The values of some column whose [hash](series_hashes) is in one range. It is the same in every table.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Share {
    start: u64,
    end: u64,
}

impl Share {
    pub const ALL: Share = Share { start: 0, end: HASHES };

    /// A series copy stores this many equal shares apart.
    pub const STORED: usize = SHARES;

    /// One of so many equal shares, which have every value once between them.
    pub fn nth(index: usize, of: usize) -> Share {
        Share::among(index..index + 1, of)
    }

    /// Some neighbours among so many equal shares, together.
    pub fn among(indexes: Range<usize>, of: usize) -> Share {
        let edge = |index: usize| HASHES * index as u64 / of as u64;
        Share { start: edge(indexes.start), end: edge(indexes.end) }
    }

    /// One of so many equal parts of this share.
    pub(super) fn part(self, index: usize, of: usize) -> Share {
        let edge = |index: usize| self.start + (self.end - self.start) * index as u64 / of as u64;
        Share { start: edge(index), end: edge(index + 1) }
    }

    pub(super) fn shared_with(self, other: Share) -> Share {
        let start = self.start.max(other.start);
        Share { start, end: self.end.min(other.end).max(start) }
    }

    /// Whether some value can be in both.
    pub fn meets(self, other: Share) -> bool {
        self.start.max(other.start) < self.end.min(other.end)
    }

    pub(super) fn fraction(self) -> f64 {
        (self.end - self.start) as f64 / HASHES as f64
    }

    pub(super) fn covers(self, other: Share) -> bool {
        self.shared_with(other) == other
    }

    pub(super) fn touches(self, hashes: &RangeInclusive<u32>) -> bool {
        self.start.max((*hashes.start()).into()) < self.end.min(u64::from(*hashes.end()) + 1)
    }

    /// Whether it has any of `hashes`, which ascend.
    pub fn has_any(self, hashes: &[u32]) -> bool {
        let next = hashes.get(hashes.partition_point(|&hash| u64::from(hash) < self.start));
        next.is_some_and(|&hash| u64::from(hash) < self.end)
    }

    /// Says of each of `values` whether it is in this share.
    pub(super) fn test(self, values: &ArrayRef) -> ArrayRef {
        let hashes = series_hashes(values);
        let is_ours = |row: usize| (self.start..self.end).contains(&hashes[row].into());
        Arc::new(BooleanArray::from(BooleanBuffer::collect_bool(hashes.len(), is_ours)))
    }
}
