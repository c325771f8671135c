//! Where everything is in a copy.
//!
//! Dictionaries and pages are *blocks*. Each ends with a checksum that is seeded by the data file's and by its own
//! place, so neither another copy's bytes nor this one's from elsewhere can pass. The ledger has the index's checksum.

use std::ops::{Range, RangeInclusive};

use arrow::array::{ArrayRef, Int64Array};
use arrow::datatypes::DataType;
use serde::{Deserialize, Serialize};
use twox_hash::XxHash64;

use super::values::array_of;
use super::{SHARES, SeriesCopy};

const CHECKSUM_BYTES: usize = 4;
/// A hash's share is in its highest bits.
const SHARE_SHIFT: u32 = u32::BITS - SHARES.ilog2();

pub(super) fn checksum(seed: u64, bytes: &[u8]) -> u32 {
    XxHash64::oneshot(seed, bytes) as u32
}

pub(super) fn share_of(hash: u32) -> usize {
    (hash >> SHARE_SHIFT) as usize
}

/// An index as it is stored.
#[derive(Serialize, Deserialize)]
pub(super) struct Stored {
    pub(super) seed: u64,
    pub(super) pages: Vec<PageEntry>,
    pub(super) columns: Vec<Column>,
    pub(super) block_bytes: Vec<u32>,
}

/// The rows of a page, which are the same in every column.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub(super) struct PageEntry {
    pub(super) rows: u32,
    pub(super) first_hash: u32,
    /// Whether the page before has rows with that hash too.
    pub(super) continues: bool,
}

/// What is known of a column in all of the file.
#[derive(Debug, Serialize, Deserialize)]
pub struct Column {
    pub(super) name: String,
    /// How many of its values are NULL.
    pub nulls: u64,
    pub(super) bounds: Option<[i64; 2]>,
}

impl Column {
    /// Its least and its greatest value, unless it is of strings or has none. NaN counts as beyond every number.
    pub fn bounds(&self, data_type: &DataType) -> Option<ArrayRef> {
        array_of(Int64Array::from_iter_values(self.bounds?), data_type)
    }
}

impl Stored {
    /// Appends `block` to the `copy` that this is the index of.
    pub(super) fn add_block(&mut self, block: &[u8], copy: &mut Vec<u8>) {
        let start = copy.len();
        if !block.is_empty() {
            copy.extend(block);
            copy.extend(checksum(self.seed ^ start as u64, block).to_le_bytes());
        }
        self.block_bytes.push((copy.len() - start) as u32);
    }
}

/// The index of a copy. Pages are numbered through all the shares.
#[derive(Debug)]
pub struct Index {
    seed: u64,
    columns: Vec<Column>,
    /// Bounds on those of each page.
    hashes: Vec<RangeInclusive<u32>>,
    /// The first row of each page, and then the number of rows.
    first_rows: Vec<u32>,
    /// The first page of each share, and then the number of pages.
    first_pages: [usize; SHARES + 1],
    /// Where each block begins, and then where the index does.
    starts: Vec<u32>,
}

impl SeriesCopy {
    /// Where its index is.
    pub fn index_range(&self) -> Range<u64> {
        self.index.0..self.size_bytes
    }

    /// Whether `bytes` are its index.
    pub fn matches_index(&self, bytes: &[u8]) -> bool {
        checksum(0, bytes) == self.index.1
    }
}

impl Index {
    /// Decodes `bytes`, which must have passed [`SeriesCopy::matches_index`].
    pub fn decode(bytes: &[u8]) -> Option<Index> {
        let Stored { seed, pages, columns, block_bytes } = postcard::from_bytes(bytes).ok()?;
        (block_bytes.len() == columns.len() * (pages.len() + SHARES)).then_some(())?;
        let hashes = pages.iter().enumerate().map(|(number, page)| {
            let end_of_share = page.first_hash | (u32::MAX >> SHARES.ilog2());
            let next = pages.get(number + 1).map(|it| it.first_hash - u32::from(!it.continues));
            page.first_hash..=end_of_share.min(next.unwrap_or(u32::MAX))
        });
        Some(Index {
            hashes: hashes.collect(),
            first_rows: running_sums(pages.iter().map(|page| page.rows)),
            first_pages: std::array::from_fn(|share| {
                pages.partition_point(|page| share_of(page.first_hash) < share)
            }),
            starts: running_sums(block_bytes.into_iter()),
            seed,
            columns,
        })
    }

    /// About how much memory it takes.
    pub fn memory_bytes(&self) -> usize {
        4 * self.starts.len() + 16 * self.hashes.len() + 96 * self.columns.len()
    }

    /// How many columns it has.
    pub fn column_count(&self) -> usize {
        self.columns.len()
    }

    /// The number of the column with this `name`, and what is known of it.
    pub fn column(&self, name: &str) -> Option<(usize, &Column)> {
        self.columns.iter().enumerate().find(|(_, column)| column.name == name)
    }

    /// The pages of some `shares`.
    pub fn pages_of(&self, shares: Range<usize>) -> Range<usize> {
        self.first_pages[shares.start]..self.first_pages[shares.end]
    }

    /// Bounds on the hashes in `page`.
    pub fn hashes_of(&self, page: usize) -> &RangeInclusive<u32> {
        &self.hashes[page]
    }

    /// The share that `page` is in.
    pub fn share_of(&self, page: usize) -> usize {
        share_of(*self.hashes[page].start())
    }

    /// The rows of some `pages`.
    pub fn rows_of(&self, pages: Range<usize>) -> Range<usize> {
        self.first_rows[pages.start] as usize..self.first_rows[pages.end] as usize
    }

    /// The page that has `row`.
    pub fn page_with(&self, row: usize) -> usize {
        self.first_rows.partition_point(|&first| first as usize <= row) - 1
    }

    /// Where the dictionary of one `share` of a `column` is. The range is empty if there is none.
    pub fn dictionary_range(&self, column: usize, share: usize) -> Range<u64> {
        self.range(column, self.first_pages[share] + share, 1)
    }

    /// Where one `page` of a `column` is.
    pub fn page_range(&self, column: usize, page: usize) -> Range<u64> {
        self.range(column, page + self.share_of(page) + 1, 1)
    }

    /// Where the dictionary and all the pages of one `share` of a `column` are.
    pub fn share_range(&self, column: usize, share: usize) -> Range<u64> {
        let pages = self.pages_of(share..share + 1);
        self.range(column, pages.start + share, 1 + pages.len())
    }

    /// The [`Index::share_range`] that has the byte at `offset`.
    pub fn share_around(&self, offset: u64) -> Option<Range<u64>> {
        let column = self.block_at(offset) / (self.hashes.len() + SHARES);
        let shares = (0..SHARES).filter(|_| column < self.columns.len());
        shares.map(|share| self.share_range(column, share)).find(|range| range.contains(&offset))
    }

    fn range(&self, column: usize, first_block: usize, blocks: usize) -> Range<u64> {
        let first = column * (self.hashes.len() + SHARES) + first_block;
        self.starts[first].into()..self.starts[first + blocks].into()
    }

    fn block_at(&self, offset: u64) -> usize {
        self.starts.partition_point(|&start| u64::from(start) <= offset) - 1
    }

    /// Whether `bytes` are the whole blocks that were written from `start` on.
    pub fn matches(&self, start: u64, mut bytes: &[u8]) -> bool {
        let blocks = self.starts[self.block_at(start)..].windows(2).filter(|it| it[0] < it[1]);
        for block in blocks {
            let Some(stored) = bytes.split_off(..(block[1] - block[0]) as usize) else { break };
            let Some((body, sum)) = stored.split_last_chunk() else { return false };
            if checksum(self.seed ^ u64::from(block[0]), body) != u32::from_le_bytes(*sum) {
                return false;
            }
        }
        bytes.is_empty()
    }

    /// A `block` without its checksum.
    pub fn body(block: &[u8]) -> &[u8] {
        &block[..block.len().saturating_sub(CHECKSUM_BYTES)]
    }
}

fn running_sums(numbers: impl ExactSizeIterator<Item = u32>) -> Vec<u32> {
    let (mut sums, mut sum) = (Vec::with_capacity(numbers.len() + 1), 0);
    sums.push(0);
    sums.extend(numbers.map(|number| {
        sum += number;
        sum
    }));
    sums
}
