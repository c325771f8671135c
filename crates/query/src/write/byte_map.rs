//! A map of byte strings that takes some ten bytes for an entry beyond its key and its value.

use std::hash::{BuildHasher, RandomState};

use apiary_exec::error::{Error, ErrorKind, Result};
use datafusion::execution::memory_pool::MemoryReservation;
use hashbrown::HashTable;

/// Entries lie side by side in chunks of this size, or alone in a larger one.
const CHUNK_BYTES: usize = 1 << 16;
/// A length below this takes one byte. Any other takes this byte, and eight more.
const LONG: u8 = u8::MAX;
const MOST_LENGTH_BYTES: usize = 9;

/// The chunk in which an entry lies, and where it begins.
type Place = (u16, u16);

pub(super) struct ByteMap {
    /// Each entry is the length of its key, the key, the length of its value and the value.
    chunks: Vec<Vec<u8>>,
    places: HashTable<Place>,
    hasher: RandomState,
    memory: MemoryReservation,
}

impl ByteMap {
    /// What it takes is added to `memory` beforehand.
    pub(super) fn new(memory: MemoryReservation) -> ByteMap {
        ByteMap { chunks: Vec::new(), places: HashTable::new(), hasher: RandomState::new(), memory }
    }

    pub(super) fn get(&self, key: &[u8]) -> Option<&[u8]> {
        let is_sought = |&place: &Place| entry_at(&self.chunks, place).0 == key;
        let place = self.places.find(self.hasher.hash_one(key), is_sought)?;
        Some(entry_at(&self.chunks, *place).1)
    }

    pub(super) fn insert_if_absent(&mut self, key: &[u8], value: &[u8]) -> Result<()> {
        if self.get(key).is_some() {
            return Ok(());
        }
        let place = self.append(key, value)?;
        let ByteMap { chunks, places, hasher, memory } = self;
        let hash = |&place: &Place| hasher.hash_one(entry_at(chunks, place).0);
        if places.len() == places.capacity() {
            // The old table is still there while one of twice its size is filled.
            let old_bytes = places.allocation_size();
            memory.try_grow(2 * old_bytes)?;
            places.reserve(1, hash);
            memory.resize(memory.size() + places.allocation_size() - 3 * old_bytes);
        }
        places.insert_unique(hash(&place), place, hash);
        Ok(())
    }

    /// All the entries in order, unless they take more than `most_bytes`.
    pub(super) fn entries_within(&self, most_bytes: usize) -> Option<Vec<u8>> {
        (self.chunks.iter().map(Vec::len).sum::<usize>() <= most_bytes).then_some(())?;
        let mut entries = Vec::from_iter(self.places.iter().map(|&it| entry_at(&self.chunks, it)));
        entries.sort_unstable();
        postcard::to_stdvec(&entries).ok()
    }

    /// Inserts the [entries](ByteMap::entries_within) of another.
    pub(super) fn insert_all(&mut self, entries: &[u8]) -> Result<()> {
        let entries: Vec<(&[u8], &[u8])> = postcard::from_bytes(entries)
            .map_err(|error| Error::new(ErrorKind::Internal, error.to_string()))?;
        entries.into_iter().try_for_each(|(key, value)| self.insert_if_absent(key, value))
    }

    fn append(&mut self, key: &[u8], value: &[u8]) -> Result<Place> {
        let most_bytes = key.len() + value.len() + 2 * MOST_LENGTH_BYTES;
        if self.chunks.last().is_none_or(|last| last.len() + most_bytes > CHUNK_BYTES) {
            self.memory.try_grow(most_bytes.max(CHUNK_BYTES))?;
            self.chunks.push(Vec::with_capacity(most_bytes.max(CHUNK_BYTES)));
        }
        let number = self.chunks.len() - 1;
        let too_many = |_| Error::unsupported("the statement matches too many different values");
        let chunk = &mut self.chunks[number];
        let place = (u16::try_from(number).map_err(too_many)?, chunk.len() as u16);
        for bytes in [key, value] {
            match u8::try_from(bytes.len()) {
                Ok(length) if length < LONG => chunk.push(length),
                _ => chunk.extend([LONG].into_iter().chain((bytes.len() as u64).to_le_bytes())),
            }
            chunk.extend_from_slice(bytes);
        }
        Ok(place)
    }
}

impl PartialEq for ByteMap {
    fn eq(&self, other: &ByteMap) -> bool {
        let mut entries = self.places.iter().map(|&place| entry_at(&self.chunks, place));
        self.places.len() == other.places.len()
            && entries.all(|(key, value)| other.get(key) == Some(value))
    }
}

/// The key and the value.
fn entry_at(chunks: &[Vec<u8>], (chunk, start): Place) -> (&[u8], &[u8]) {
    let (key, rest) = first_string(&chunks[usize::from(chunk)][usize::from(start)..]);
    (key, first_string(rest).0)
}

/// The string with whose length `bytes` begin, and what follows it.
fn first_string(bytes: &[u8]) -> (&[u8], &[u8]) {
    if bytes[0] < LONG {
        return bytes[1..].split_at(usize::from(bytes[0]));
    }
    let (length, rest) = bytes[1..].split_first_chunk().expect("a long length has eight bytes");
    rest.split_at(u64::from_le_bytes(*length) as usize)
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use datafusion::execution::memory_pool::{GreedyMemoryPool, MemoryConsumer, MemoryPool};

    use super::*;

    #[test]
    fn entries_of_any_length_are_found_and_the_first_value_stays() {
        let pool: Arc<dyn MemoryPool> = Arc::new(GreedyMemoryPool::new(2 << 20));
        let mut map = ByteMap::new(MemoryConsumer::new("map").register(&pool));
        let lengths = (0..600).chain([CHUNK_BYTES - 1, 2 * CHUNK_BYTES, 700]);
        for value in [1, 2] {
            for length in lengths.clone() {
                map.insert_if_absent(&vec![0; length], &vec![value; length]).unwrap();
            }
        }
        assert!(lengths.clone().all(|it| map.get(&vec![0; it]) == Some(&vec![1; it])));
        assert_eq!(map.get(&[1]), None);
        assert!(map.insert_if_absent(&[1], &vec![0; 2 << 20]).is_err());
    }
}
