//! What is on the disk, and what goes next: a segmented LRU that would rather refuse than churn.
//!
//! A range begins *on trial*, and is *proven* once it is used again. Only ranges on trial are
//! evicted, so one large scan cannot flush what many queries use. And none is evicted before its
//! trial has lasted [`TRIAL`]: a scan that is larger than the cache then finds part of its data each
//! time round, where plain LRU would rewrite the whole card and never hit.

use std::collections::{BTreeMap, HashMap};
use std::time::Duration;

use apiary_bucket::Moment;

use super::Name;

const TRIAL: Duration = Duration::from_secs(300);

/// Beyond this share of the cache, the proven ranges that were used longest ago go back on trial.
const PROVEN_PERCENT: u64 = 80;

/// File systems hand out whole blocks.
pub(super) const BLOCK_BYTES: u64 = 4096;

#[derive(Debug)]
pub(super) struct Index {
    capacity_bytes: u64,
    entries: HashMap<Name, Entry>,
    on_trial: Queue,
    proven: Queue,
    turns: u64,
}

#[derive(Debug, Clone, Copy)]
struct Entry {
    bytes: u64,
    standing: Standing,
    turn: u64,
}

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
enum Standing {
    /// Left by an earlier process, and not used since. It goes before any that is on trial.
    Inherited,
    OnTrial {
        until: Moment,
    },
    Proven,
}

#[derive(Debug, Default)]
struct Queue {
    by_turn: BTreeMap<u64, Name>,
    bytes: u64,
}

impl Index {
    pub(super) fn new(capacity_bytes: u64) -> Index {
        let (entries, on_trial, proven) = Default::default();
        Index { capacity_bytes, entries, on_trial, proven, turns: 0 }
    }

    pub(super) fn held_bytes(&self) -> u64 {
        self.on_trial.bytes + self.proven.bytes
    }

    pub(super) fn contains(&self, name: Name) -> bool {
        self.entries.contains_key(&name)
    }

    /// Fills an empty index with files and their lengths, oldest first. Names those that must go.
    pub(super) fn inherit(&mut self, found: impl Iterator<Item = (Name, u64)>) -> Vec<Name> {
        found.for_each(|(name, bytes)| self.place(name, bytes, Standing::Inherited));
        self.evict_for(0, |_| true).expect("an empty cache has room for nothing")
    }

    /// Notes a use of `name`, and says whether it is here.
    pub(super) fn touch(&mut self, name: Name, now: Moment) -> bool {
        let Some(&Entry { bytes, .. }) = self.entries.get(&name) else { return false };
        self.place(name, bytes, Standing::Proven);
        while self.proven.bytes > self.capacity_bytes / 100 * PROVEN_PERCENT
            && let Some((_, &idlest)) = self.proven.by_turn.first_key_value()
        {
            self.insert(idlest, self.entries[&idlest].bytes, now);
        }
        true
    }

    /// Forgets and names enough ranges for `bytes` more to fit, or none if too few may go.
    pub(super) fn make_room(&mut self, bytes: u64, now: Moment) -> Option<Vec<Name>> {
        self.evict_for(
            bytes,
            |standing| !matches!(standing, Standing::OnTrial { until } if now < until),
        )
    }

    fn evict_for(&mut self, bytes: u64, may_go: impl Fn(Standing) -> bool) -> Option<Vec<Name>> {
        let mut total = self.held_bytes() + bytes.next_multiple_of(BLOCK_BYTES);
        let (mut candidates, mut evicted) = (self.on_trial.by_turn.values(), Vec::new());
        while total > self.capacity_bytes {
            let name = *candidates.next().filter(|name| may_go(self.entries[name].standing))?;
            total -= self.entries[&name].bytes;
            evicted.push(name);
        }
        evicted.iter().for_each(|&name| self.remove(name));
        Some(evicted)
    }

    pub(super) fn insert(&mut self, name: Name, bytes: u64, now: Moment) {
        self.place(name, bytes, Standing::OnTrial { until: now + TRIAL });
    }

    pub(super) fn remove(&mut self, name: Name) {
        if let Some(Entry { bytes, standing, turn }) = self.entries.remove(&name) {
            let queue = self.queue(standing);
            queue.by_turn.remove(&turn);
            queue.bytes -= bytes;
        }
    }

    /// Puts `name` at the back of the queue for `standing`.
    fn place(&mut self, name: Name, bytes: u64, standing: Standing) {
        self.remove(name);
        self.turns += 1;
        let entry =
            Entry { bytes: bytes.next_multiple_of(BLOCK_BYTES), standing, turn: self.turns };
        let queue = self.queue(standing);
        queue.by_turn.insert(entry.turn, name);
        queue.bytes += entry.bytes;
        self.entries.insert(name, entry);
    }

    fn queue(&mut self, standing: Standing) -> &mut Queue {
        if standing == Standing::Proven { &mut self.proven } else { &mut self.on_trial }
    }
}

#[cfg(test)]
mod tests {
    use std::ops::Range;

    use apiary_bucket::Env;

    use super::*;

    const ROOM: u64 = 100;

    /// Reads `names`, and counts the hits and the writes.
    fn scan(index: &mut Index, names: Range<u128>, now: Moment) -> (u64, u64) {
        let (mut hits, mut writes) = (0, 0);
        for name in names.map(Name) {
            if index.touch(name, now) {
                hits += 1;
            } else if index.make_room(BLOCK_BYTES, now).is_some() {
                index.insert(name, BLOCK_BYTES, now);
                writes += 1;
            }
            assert!(index.held_bytes() <= ROOM * BLOCK_BYTES);
        }
        (hits, writes)
    }

    #[test]
    fn scans_that_are_not_repeated_leave_what_is_in_use() {
        let (mut index, start) = (Index::new(ROOM * BLOCK_BYTES), Env::system().now());
        scan(&mut index, 0..30, start);
        scan(&mut index, 0..30, start);
        for round in 1..5 {
            let first = 1_000 * u128::from(round);
            assert_eq!(scan(&mut index, first..first + 500, start + TRIAL * round), (0, 70));
        }
        assert_eq!(scan(&mut index, 0..30, start + TRIAL * 5), (30, 0));
    }

    #[test]
    fn a_repeated_scan_that_does_not_fit_hits_and_writes_nothing() {
        let (mut index, start) = (Index::new(ROOM * BLOCK_BYTES), Env::system().now());
        assert_eq!(scan(&mut index, 0..300, start), (0, ROOM));
        for round in 1..10 {
            assert_eq!(scan(&mut index, 0..300, start + TRIAL / 2 * round), (ROOM, 0));
        }
    }

    #[test]
    fn what_is_no_longer_used_gives_way_in_the_end() {
        let (mut index, start) = (Index::new(ROOM * BLOCK_BYTES), Env::system().now());
        let surplus = index.inherit((0..120).map(|name| (Name(name), 1)));
        assert!(surplus.into_iter().eq((0..20).map(Name)));
        assert_eq!(scan(&mut index, 20..120, start), (ROOM, 0));
        let hits = (1..10).map(|round| scan(&mut index, 500..560, start + TRIAL * round).0);
        assert_eq!(hits.max(), Some(60));
    }
}
