//! A segment of the index: an entry for each key of some runs, in order of prefix.
//!
//! The prefixes are divided evenly among its *parts*, which are objects, and those of a part among
//! its *blocks*, which are all padded to one size. Where a prefix lies is thus a matter of
//! arithmetic, and there is no directory to read first.
//!
//! ```text
//! block:  checksum | count | (prefix, ordinal) × count | zeros
//! ```

use std::ops::Range;

use apiary_bucket::Bucket;
use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::idempotency::runs::{Prefix, Run};
use crate::recovery::bulk::again_if_damaged;
use crate::{Error, Result, TableName};

const WORD_BYTES: usize = 4;
const HEADER_BYTES: usize = 2 * WORD_BYTES;
const ENTRY_BYTES: usize = 2 * WORD_BYTES;

/// One key.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct Entry {
    pub(crate) prefix: Prefix,
    /// Its position, if the segment's runs were laid end to end.
    pub(crate) ordinal: u32,
}

#[derive(Debug, Clone, Serialize, Deserialize)]
pub(crate) struct Segment {
    pub(crate) id: u64,
    /// The id of each run that it covers, and how many keys that has.
    pub(super) runs: Vec<(String, u32)>,
    pub(super) parts: Vec<Part>,
}

#[derive(Debug, Clone, Copy, Serialize, Deserialize)]
pub(super) struct Part {
    blocks: u32,
    block_bytes: u32,
}

/// Which of `count` equal shares of all prefixes has `prefix`, and where within that share it lies,
/// scaled up to be a prefix again.
fn share_of(prefix: Prefix, count: usize) -> (usize, Prefix) {
    let scaled = u64::from(prefix) * count as u64;
    ((scaled >> Prefix::BITS) as usize, scaled as Prefix)
}

/// The first and the last prefix in that one of `count` shares.
pub(super) fn bounds_of(share: usize, count: usize) -> (Prefix, Prefix) {
    let start = |share: usize| ((share as u64) << Prefix::BITS).div_ceil(count as u64);
    (start(share) as Prefix, (start(share + 1) - 1) as Prefix)
}

impl Segment {
    pub(super) fn is_well_formed(&self) -> bool {
        let is_sized = |part: &Part| part.blocks > 0 && part.block_bytes as usize >= HEADER_BYTES;
        let keys: u64 = self.runs.iter().map(|&(_, keys)| u64::from(keys)).sum();
        !self.parts.is_empty() && self.parts.iter().all(is_sized) && u32::try_from(keys).is_ok()
    }

    pub(super) fn part_keys(&self, table: &TableName) -> impl Iterator<Item = String> {
        (0..self.parts.len()).map(move |part| table.key_segment_key(self.id, part))
    }

    /// Those of its runs that `take` gives up, by their id, each with its ordinals.
    pub(crate) fn take_runs<'a>(&self, mut take: impl FnMut(&str) -> Option<&'a Run>) -> Spans<'a> {
        let (mut spans, mut start) = (Vec::new(), 0);
        for (id, keys) in &self.runs {
            spans.extend(take(id).map(|run| (start..start + keys, run)));
            start += keys;
        }
        Spans(spans)
    }

    /// The entries whose prefixes lie from `first` to `last`, in order. One read for each part.
    pub(crate) async fn entries(
        &self,
        bucket: &Bucket,
        table: &TableName,
        (first, last): (Prefix, Prefix),
    ) -> Result<Vec<Entry>> {
        let (first_part, from) = share_of(first, self.parts.len());
        let (last_part, to) = share_of(last, self.parts.len());
        let mut entries = Vec::new();
        for index in first_part..=last_part {
            let (part, key) = (self.parts[index], table.key_segment_key(self.id, index));
            let block_of = |place| share_of(place, part.blocks as usize).0;
            let start = if index == first_part { block_of(from) } else { 0 };
            let end = block_of(if index == last_part { to } else { Prefix::MAX }) + 1;
            entries.extend(part.read(bucket, &key, start..end).await?);
        }
        entries.retain(|entry| (first..=last).contains(&entry.prefix));
        Ok(entries)
    }
}

/// Some of a segment's runs, in order, each with its ordinals there.
pub(crate) struct Spans<'a>(Vec<(Range<u32>, &'a Run)>);

impl<'a> Spans<'a> {
    pub(crate) fn runs(&self) -> impl Iterator<Item = &'a Run> {
        self.0.iter().map(|&(_, run)| run)
    }

    /// Which of these runs has the key with this ordinal, if any, and at which position.
    pub(crate) fn locate(&self, ordinal: u32) -> Option<(usize, &'a Run, usize)> {
        let index = self.0.partition_point(|(span, _)| span.end <= ordinal);
        let (span, run) = self.0.get(index)?;
        let position = ordinal.checked_sub(span.start)? as usize;
        (position < run.len()).then_some((index, run, position))
    }
}

impl Part {
    /// The object at `key`, for the sorted `entries` of one of so many `parts`.
    pub(super) fn encode(
        key: &str,
        entries: &[Entry],
        parts: usize,
        block_keys: usize,
    ) -> (Part, Bytes) {
        let block_of = |entry: &Entry, blocks| share_of(share_of(entry.prefix, parts).1, blocks).0;
        let fullest = |blocks| {
            let groups = entries.chunk_by(|a, b| block_of(a, blocks) == block_of(b, blocks));
            groups.map(<[Entry]>::len).max().unwrap_or(0)
        };
        // Hashes fill the blocks evenly, unless a client has searched for names that do not.
        let mut blocks = entries.len().div_ceil(block_keys).max(1);
        while fullest(blocks) * blocks > 3 * entries.len() {
            blocks /= 2;
        }

        let block_bytes = HEADER_BYTES + fullest(blocks) * ENTRY_BYTES;
        let (mut object, mut rest) = (vec![0; blocks * block_bytes], entries);
        for (index, block) in object.chunks_mut(block_bytes).enumerate() {
            let own;
            (own, rest) = rest.split_at(rest.partition_point(|it| block_of(it, blocks) == index));
            let (checksum, body) = block.split_at_mut(WORD_BYTES);
            let words = own.iter().flat_map(|entry| [entry.prefix, entry.ordinal]);
            let words = [own.len() as u32].into_iter().chain(words);
            for (place, word) in body.chunks_mut(WORD_BYTES).zip(words) {
                place.copy_from_slice(&word.to_be_bytes());
            }
            checksum.copy_from_slice(&checksum_of(key, index, body));
        }
        (Part { blocks: blocks as u32, block_bytes: block_bytes as u32 }, object.into())
    }

    async fn read(self, bucket: &Bucket, key: &str, blocks: Range<usize>) -> Result<Vec<Entry>> {
        again_if_damaged(|| self.read_once(bucket, key, blocks.clone())).await
    }

    async fn read_once(
        self,
        bucket: &Bucket,
        key: &str,
        blocks: Range<usize>,
    ) -> Result<Vec<Entry>> {
        let offset = |block: usize| block as u64 * u64::from(self.block_bytes);
        let range = offset(blocks.start)..offset(blocks.end);
        let object = bucket.get_range(key, range.clone()).await?;
        let object = object.filter(|it| it.bytes.len() as u64 == range.end - range.start);
        let object = object.ok_or_else(|| Error::damaged(key, "it is missing or too short"))?;
        let mut entries = Vec::new();
        for (index, block) in blocks.zip(object.bytes.chunks(self.block_bytes as usize)) {
            let decoded = decode_block(key, index, block);
            entries.extend(decoded.ok_or_else(|| Error::damaged(key, "its checksum is wrong"))?);
        }
        Ok(entries)
    }
}

fn decode_block(key: &str, index: usize, block: &[u8]) -> Option<impl Iterator<Item = Entry>> {
    let (checksum, body) = block.split_first_chunk()?;
    if *checksum != checksum_of(key, index, body) {
        return None;
    }
    let (count, words) = body.as_chunks::<WORD_BYTES>().0.split_first()?;
    let pairs = words.as_chunks().0.get(..u32::from_be_bytes(*count) as usize)?;
    let entries = pairs.iter().map(|&[prefix, ordinal]| Entry {
        prefix: Prefix::from_be_bytes(prefix),
        ordinal: u32::from_be_bytes(ordinal),
    });
    Some(entries)
}

/// It covers the block's address, since a sound block from elsewhere would make used keys look new.
fn checksum_of(key: &str, index: usize, body: &[u8]) -> [u8; WORD_BYTES] {
    let mut hasher = crc32fast::Hasher::new();
    for bytes in [key.as_bytes(), &(index as u64).to_be_bytes(), body] {
        hasher.update(bytes);
    }
    hasher.finalize().to_be_bytes()
}

#[cfg(test)]
mod tests {
    use apiary_bucket::sim::{Profile, SimStore};

    use super::*;

    /// Returns it with its size in bytes.
    async fn segment_of(bucket: &Bucket, entries: &[Entry], count: usize) -> (Segment, usize) {
        let (mut segment, mut size) = (Segment { id: 1, runs: Vec::new(), parts: Vec::new() }, 0);
        for index in 0..count {
            let ((first, last), key) = (bounds_of(index, count), table().key_segment_key(1, index));
            let own = entries.iter().filter(|it| (first..=last).contains(&it.prefix));
            let (part, object) = Part::encode(&key, &Vec::from_iter(own.copied()), count, 4);
            size += object.len();
            bucket.put(&key, object).await.unwrap();
            segment.parts.push(part);
        }
        (segment, size)
    }

    fn table() -> TableName {
        TableName::parse("t").unwrap()
    }

    fn numbered(mut prefixes: Vec<Prefix>) -> Vec<Entry> {
        prefixes.sort_unstable();
        prefixes.into_iter().zip(0..).map(|(prefix, ordinal)| Entry { prefix, ordinal }).collect()
    }

    #[tokio::test(start_paused = true)]
    async fn every_range_has_exactly_its_entries_even_at_the_edges_of_parts() {
        let (bucket, _) = SimStore::new(0, Profile::default()).connect();
        for count in [1, 2, 3, 7] {
            let edges = (0..count).flat_map(|share| <[_; 2]>::from(bounds_of(share, count)));
            let edges = Vec::from_iter(edges);
            let random = (0..200).map(|_| bucket.env().random_u64() as Prefix);
            let entries = numbered(random.chain(edges.repeat(2)).collect());
            let (segment, _) = segment_of(&bucket, &entries, count).await;
            let points = entries.iter().map(|it| (it.prefix, it.prefix));
            let spans = [1, 5, 11].map(|n| (0..n).map(move |share| bounds_of(share, n)));
            for (first, last) in points.chain(spans.into_iter().flatten()) {
                let wanted = entries.iter().filter(|it| (first..=last).contains(&it.prefix));
                let found = segment.entries(&bucket, &table(), (first, last)).await.unwrap();
                assert_eq!(found, Vec::from_iter(wanted.copied()));
            }
        }
    }

    #[tokio::test(start_paused = true)]
    async fn names_that_crowd_into_one_block_do_not_blow_up_the_padding() {
        let (bucket, _) = SimStore::new(0, Profile::default()).connect();
        let entries = numbered((0..10_000).collect());
        let (segment, size) = segment_of(&bucket, &entries, 2).await;
        assert!(size <= 3 * 10_000 * ENTRY_BYTES + 100, "{size}");
        assert_eq!(segment.entries(&bucket, &table(), (0, Prefix::MAX)).await.unwrap(), entries);
    }
}
