//! The objects that took most of the links, to trace what a class of key cannot.

use std::cmp::Reverse;
use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

use crate::proxy::Trip;

/// So many objects are kept of each shed, and of all together.
const KEPT: usize = 200;

/// All the reads of one object.
#[derive(Debug, Serialize, Deserialize)]
pub(super) struct Download {
    pub(super) key: String,
    pub(super) bytes: u64,
    /// How many boards read some of it.
    pub(super) boards: usize,
}

impl Download {
    pub(super) fn largest_among(trips: &[Trip]) -> Vec<Download> {
        let mut by_board = BTreeMap::<_, u64>::new();
        for trip in trips {
            *by_board.entry((&trip.key, trip.node)).or_default() += trip.bytes_down;
        }
        let each = by_board.into_iter();
        Download::largest(each.map(|((key, _), bytes)| Download {
            key: key.clone(),
            bytes,
            boards: 1,
        }))
    }

    /// Adds up the `downloads` of different boards. The largest come first.
    pub(super) fn largest(downloads: impl Iterator<Item = Download>) -> Vec<Download> {
        let mut by_key = BTreeMap::<_, (u64, usize)>::new();
        for Download { key, bytes, boards } in downloads {
            let sum = by_key.entry(key).or_default();
            *sum = (sum.0 + bytes, sum.1 + boards);
        }
        let all = by_key.into_iter().map(|(key, (bytes, boards))| Download { key, bytes, boards });
        let mut all = Vec::from_iter(all);
        all.sort_by_key(|download| Reverse(download.bytes));
        all.truncate(KEPT);
        all
    }
}
