//! The key ranges of the files that a node has lately had to know about.
//!
//! Files never change, so an entry cannot go stale. New readings overlap only the newest files in time,
//! so what is needed does not grow with a table's age.

use std::collections::BTreeMap;
use std::hash::{BuildHasher, BuildHasherDefault};
use std::sync::Arc;

use parking_lot::Mutex;
use tokio::sync::{Semaphore, SemaphorePermit};
use twox_hash::XxHash64;

use super::key::RowKey;
use super::ranges::KeyRanges;
use crate::{Definition, Memory};

/// The cache has this part of a node's memory, and so have the reads that are under way. The readers and
/// writers of columns have twice as much.
const MEMORY_PART: usize = 16;
const MOST_BYTES: usize = 128 << 20;
const ENTRY_BYTES: usize = 256;
/// A node does not hear of every file that is replaced, and each write makes another. So an entry that is small, and
/// thus cheap to get again, is dropped once so many others have come without it being used.
const UNUSED_FOR_INSERTS: u64 = 2048;
const SMALL_ENTRY_BYTES: usize = 4 << 10;

/// One for each process.
#[derive(Debug)]
pub(crate) struct RangeCache {
    entries: Mutex<Entries>,
    limit_bytes: usize,
    reading_bytes: Semaphore,
    matching_bytes: Semaphore,
}

#[derive(Debug, Default)]
struct Entries {
    /// By the file's key in the bucket, and a hash of the row key. Each has the time of its last use.
    by_file: BTreeMap<(String, u64), (Arc<KeyRanges>, u64)>,
    bytes: usize,
    uses: u64,
    inserts: u64,
    uses_at_last_sweep: u64,
}

impl Entries {
    /// Drops the small entries that have not been used since the last call.
    fn sweep(&mut self) {
        let since = std::mem::replace(&mut self.uses_at_last_sweep, self.uses);
        let unused = self.by_file.extract_if(.., |_, (ranges, last_used)| {
            *last_used <= since && entry_bytes(ranges) <= SMALL_ENTRY_BYTES
        });
        self.bytes -= unused.map(|(_, (ranges, _))| entry_bytes(&ranges)).sum::<usize>();
    }
}

fn name(file_key: &str, key: &RowKey) -> (String, u64) {
    (file_key.to_owned(), BuildHasherDefault::<XxHash64>::default().hash_one(key))
}

fn entry_bytes(ranges: &KeyRanges) -> usize {
    ENTRY_BYTES + ranges.size_bytes()
}

impl RangeCache {
    pub(crate) fn new(memory: &Memory) -> RangeCache {
        let limit_bytes = MOST_BYTES.min(memory.limit_bytes() / MEMORY_PART);
        RangeCache {
            entries: Mutex::default(),
            limit_bytes,
            reading_bytes: Semaphore::new(limit_bytes),
            matching_bytes: Semaphore::new(2 * limit_bytes),
        }
    }

    pub(crate) fn get(&self, file_key: &str, key: &RowKey) -> Option<Arc<KeyRanges>> {
        let Entries { by_file, uses, .. } = &mut *self.entries.lock();
        let (ranges, last_used) = by_file.get_mut(&name(file_key, key))?;
        *uses += 1;
        *last_used = *uses;
        Some(ranges.clone())
    }

    /// The newest entry is kept even if it is larger than the cache.
    pub(crate) fn insert(&self, file_key: &str, key: &RowKey, ranges: Arc<KeyRanges>) {
        self.remove(file_key, key);
        let entries = &mut *self.entries.lock();
        entries.inserts += 1;
        if entries.inserts.is_multiple_of(UNUSED_FOR_INSERTS) {
            entries.sweep();
        }
        let Entries { by_file, bytes, uses, .. } = entries;
        *bytes += entry_bytes(&ranges);
        if *bytes > self.limit_bytes {
            let mut oldest_first =
                Vec::from_iter(by_file.iter().map(|(name, it)| (it.1, name.clone())));
            oldest_first.sort_unstable();
            for (_, name) in oldest_first {
                if *bytes > self.limit_bytes * 3 / 4 {
                    *bytes -= by_file.remove(&name).map_or(0, |(it, _)| entry_bytes(&it));
                }
            }
        }
        *uses += 1;
        by_file.insert(name(file_key, key), (ranges, *uses));
    }

    pub(crate) fn remove(&self, file_key: &str, key: &RowKey) -> Option<Arc<KeyRanges>> {
        let Entries { by_file, bytes, .. } = &mut *self.entries.lock();
        let (ranges, _) = by_file.remove(&name(file_key, key))?;
        *bytes -= entry_bytes(&ranges);
        Some(ranges)
    }

    /// Waits for room to read and write files of `table`, which takes memory for each column however few the
    /// rows are. A holder may wait for room to read.
    pub(crate) async fn room_to_match(&self, table: &Definition) -> SemaphorePermit<'_> {
        let bytes = table.writer_overhead_bytes().min(2 * self.limit_bytes);
        let permit = self.matching_bytes.acquire_many(bytes as u32);
        permit.await.expect("the semaphore is never closed")
    }

    /// Waits for room to read so many `bytes`, or for all that there is. A holder must not wait for more.
    pub(crate) async fn room_to_read(&self, bytes: u64) -> SemaphorePermit<'_> {
        let permit = self.reading_bytes.acquire_many(bytes.min(self.limit_bytes as u64) as u32);
        permit.await.expect("the semaphore is never closed")
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_cache_stays_within_its_part_of_the_node_and_keeps_what_is_in_use() {
        let cache = RangeCache::new(&Memory::new(16 << 20));
        let key = RowKey {
            series: Vec::new(),
            time: None,
            is_primary: true,
            older: None,
            labels: Default::default(),
        };
        let ranges = Arc::new(KeyRanges::of(&Vec::from_iter((0..1_000).map(|it| (it << 32, 0)))));
        for file in 0..1_000 {
            cache.insert(&file.to_string(), &key, ranges.clone());
            assert!(cache.get("0", &key).is_some());
            assert!(cache.entries.lock().by_file.len() * ranges.size_bytes() <= 1 << 20);
        }
        assert!(cache.get("1", &key).is_none() && cache.get("999", &key).is_some());
    }

    #[test]
    fn small_entries_that_nobody_uses_do_not_pile_up_though_there_is_room() {
        let cache = RangeCache::new(&Memory::new(1 << 30));
        let key = RowKey {
            series: Vec::new(),
            time: None,
            is_primary: true,
            older: None,
            labels: Default::default(),
        };
        let of = |keys| Arc::new(KeyRanges::of(&Vec::from_iter((0..keys).map(|it| (it << 32, 0)))));
        cache.insert("large", &key, of(1_000));
        for file in 0..10 * UNUSED_FOR_INSERTS {
            cache.insert(&file.to_string(), &key, of(1));
            assert!(cache.get("0", &key).is_some());
            assert!(cache.entries.lock().by_file.len() as u64 <= 2 * UNUSED_FOR_INSERTS + 2);
        }
        assert!(cache.get("large", &key).is_some());
        let entries = cache.entries.lock();
        let held = entries.by_file.values().map(|(ranges, _)| entry_bytes(ranges));
        assert_eq!(entries.bytes, held.sum::<usize>());
    }
}
