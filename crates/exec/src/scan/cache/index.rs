//! What is on the disk, and what goes next: a segmented LRU that would rather refuse than churn.
//!
//! A range begins *on trial*, and is *proven* once it is used again. Only ranges on trial are
//! evicted, so one large scan cannot flush what many queries use. And none is evicted before its
//! trial has lasted [`TRIAL`]: a scan that is larger than the cache then finds part of its data each
//! time round, where plain LRU would rewrite the whole card and never hit.
//!
//! The board's *share* stands apart from both. It is what placement has sent here, so it is never
//! evicted, and anything else makes room for it.

use std::collections::BTreeMap;
use std::time::Duration;

use apiary_bucket::Moment;

use super::extent::Extent;

const TRIAL: Duration = Duration::from_secs(300);

/// Beyond this part of what the share leaves, the proven ranges that were used longest ago go back on trial.
const PROVEN_PERCENT: u64 = 80;

/// The rest is left for the summaries and footers that this board's own questions need.
const SHARE_PERCENT: u64 = 80;

/// File systems hand out whole blocks.
pub(super) const BLOCK_BYTES: u64 = 4096;

/// The index takes some 200 bytes of memory for each file. So there are never more than this many, and
/// they are divided as the bytes are.
const MOST_FILES: u64 = 128 << 10;

#[derive(Debug)]
pub(super) struct Index {
    capacity_bytes: u64,
    entries: BTreeMap<Extent, Entry>,
    on_trial: Queue,
    proven: Queue,
    in_share: Queue,
    /// What belongs to the share, held or not. In order, and apart from each other.
    share: Vec<Extent>,
    turns: u64,
}

#[derive(Debug, Clone, Copy)]
struct Entry {
    standing: Standing,
    turn: u64,
}

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
enum Standing {
    /// Left by an earlier process or an earlier share, and not used since. It may go at any time.
    Inherited,
    OnTrial {
        until: Moment,
    },
    Proven,
    InShare,
}

#[derive(Debug, Default)]
struct Queue {
    by_turn: BTreeMap<u64, Extent>,
    bytes: u64,
}

impl Queue {
    fn files(&self) -> u64 {
        self.by_turn.len() as u64
    }
}

fn weight(extent: Extent) -> u64 {
    extent.file_bytes().next_multiple_of(BLOCK_BYTES)
}

impl Index {
    pub(super) fn new(capacity_bytes: u64) -> Index {
        let (entries, on_trial, proven, in_share, share) = Default::default();
        Index { capacity_bytes, entries, on_trial, proven, in_share, share, turns: 0 }
    }

    pub(super) fn held_bytes(&self) -> u64 {
        self.on_trial.bytes + self.proven.bytes + self.in_share.bytes
    }

    pub(super) fn share_bytes(&self) -> u64 {
        self.in_share.bytes
    }

    pub(super) fn share_capacity_bytes(&self) -> u64 {
        self.capacity_bytes / 100 * SHARE_PERCENT
    }

    fn has_too_much_proven(&self) -> bool {
        self.proven.bytes > (self.capacity_bytes - self.in_share.bytes) / 100 * PROVEN_PERCENT
            || self.proven.files() > (MOST_FILES - self.in_share.files()) / 100 * PROVEN_PERCENT
    }

    /// The files that have some of `wanted`, in order.
    pub(super) fn overlapping(&self, wanted: Extent) -> impl Iterator<Item = Extent> {
        let at = |start| Extent { start, end: 0, ..wanted };
        let before = self.entries.range(..at(wanted.start)).next_back();
        let files = before.into_iter().chain(self.entries.range(at(wanted.start)..at(wanted.end)));
        files
            .map(|(&it, _)| it)
            .filter(move |it| it.object == wanted.object && it.end > wanted.start)
    }

    /// The parts of `wanted` that no file has.
    pub(super) fn missing(&self, wanted: Extent) -> Vec<Extent> {
        let (mut missing, mut start) = (Vec::new(), wanted.start);
        for held in self.overlapping(wanted).chain([Extent { start: wanted.end, ..wanted }]) {
            missing.extend((start < held.start).then_some(Extent {
                start,
                end: held.start,
                ..held
            }));
            start = start.max(held.end);
        }
        missing
    }

    /// Fills an empty index with files, oldest first. Names those that must go.
    pub(super) fn inherit(&mut self, found: impl Iterator<Item = Extent>) -> Vec<Extent> {
        found.for_each(|extent| self.place(extent, Standing::Inherited));
        self.evict_for(0, |_| true).expect("an empty cache has room for nothing")
    }

    /// Replaces the share.
    pub(super) fn set_share(&mut self, mut share: Vec<Extent>) {
        share.sort_unstable();
        share.dedup_by(|next, kept| {
            let touches = next.object == kept.object && next.start <= kept.end;
            kept.end = if touches { kept.end.max(next.end) } else { kept.end };
            touches
        });
        self.share = share;
        let former = self.in_share.by_turn.values().copied().filter(|&it| !self.is_of_share(it));
        let held = self.share.iter().flat_map(|&part| self.overlapping(part));
        let new = held.filter(|extent| self.entries[extent].standing != Standing::InShare);
        for extent in former.chain(new).collect::<Vec<_>>() {
            self.place(extent, Standing::Inherited);
        }
    }

    fn is_of_share(&self, extent: Extent) -> bool {
        let is_before = |it: &Extent| (it.object, it.end) <= (extent.object, extent.start);
        let next = self.share.get(self.share.partition_point(is_before));
        next.is_some_and(|it| it.object == extent.object && it.start < extent.end)
    }

    fn fits_in_share(&self, extent: Extent) -> bool {
        self.is_of_share(extent)
            && self.in_share.bytes + weight(extent) <= self.share_capacity_bytes()
            && self.in_share.files() < MOST_FILES / 100 * SHARE_PERCENT
    }

    /// If all of `wanted` is here, notes a use of the files that have it, and names them.
    pub(super) fn touch(&mut self, wanted: Extent, now: Moment) -> Option<Vec<Extent>> {
        let files =
            self.missing(wanted).is_empty().then(|| Vec::from_iter(self.overlapping(wanted)))?;
        files.iter().for_each(|&file| self.place(file, Standing::Proven));
        while self.has_too_much_proven()
            && let Some((_, &idlest)) = self.proven.by_turn.first_key_value()
        {
            self.insert(idlest, now);
        }
        Some(files)
    }

    /// Forgets and names enough files for `extent` to fit, or none if too few may go.
    pub(super) fn make_room(&mut self, extent: Extent, now: Moment) -> Option<Vec<Extent>> {
        let comes_first = self.fits_in_share(extent);
        self.evict_for(weight(extent), |standing| match standing {
            Standing::Inherited => true,
            Standing::OnTrial { until } => comes_first || now >= until,
            Standing::Proven => comes_first,
            Standing::InShare => false,
        })
    }

    fn evict_for(&mut self, bytes: u64, may_go: impl Fn(Standing) -> bool) -> Option<Vec<Extent>> {
        let (mut total, mut evicted) = (self.held_bytes() + bytes, Vec::new());
        let mut candidates = self.on_trial.by_turn.values().chain(self.proven.by_turn.values());
        let files = self.entries.len() as u64 + u64::from(bytes > 0);
        while total > self.capacity_bytes || files - evicted.len() as u64 > MOST_FILES {
            let file = *candidates.next().filter(|file| may_go(self.entries[file].standing))?;
            total -= weight(file);
            evicted.push(file);
        }
        for &file in &evicted {
            self.remove(file);
        }
        Some(evicted)
    }

    pub(super) fn insert(&mut self, extent: Extent, now: Moment) {
        self.place(extent, Standing::OnTrial { until: now + TRIAL });
    }

    /// Whether it was here.
    pub(super) fn remove(&mut self, extent: Extent) -> bool {
        let Some(Entry { standing, turn }) = self.entries.remove(&extent) else { return false };
        let queue = self.queue(standing);
        queue.by_turn.remove(&turn);
        queue.bytes -= weight(extent);
        true
    }

    /// Puts `extent` in the share if it belongs there, and else at the back of the queue for `standing`.
    fn place(&mut self, extent: Extent, standing: Standing) {
        self.remove(extent);
        self.turns += 1;
        let standing = if self.fits_in_share(extent) { Standing::InShare } else { standing };
        let entry = Entry { standing, turn: self.turns };
        let queue = self.queue(standing);
        queue.by_turn.insert(entry.turn, extent);
        queue.bytes += weight(extent);
        self.entries.insert(extent, entry);
    }

    fn queue(&mut self, standing: Standing) -> &mut Queue {
        match standing {
            Standing::Inherited | Standing::OnTrial { .. } => &mut self.on_trial,
            Standing::Proven => &mut self.proven,
            Standing::InShare => &mut self.in_share,
        }
    }
}

#[cfg(test)]
mod tests {
    use std::ops::Range;

    use apiary_bucket::Env;

    use super::*;
    use crate::scan::cache::extent::ObjectId;

    const ROOM: u64 = 100;

    fn extent(name: u128) -> Extent {
        ObjectId(name).extent(&(0..1_000))
    }

    /// Reads `names`, and counts the hits and the writes.
    fn scan(index: &mut Index, names: Range<u128>, now: Moment) -> (u64, u64) {
        let (mut hits, mut writes) = (0, 0);
        for name in names.map(extent) {
            if index.touch(name, now).is_some() {
                hits += 1;
            } else if index.make_room(name, now).is_some() {
                index.insert(name, now);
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
        let surplus = index.inherit((0..120).map(extent));
        assert!(surplus.into_iter().eq((0..20).map(extent)));
        assert_eq!(scan(&mut index, 20..120, start), (ROOM, 0));
        let hits = (1..10).map(|round| scan(&mut index, 500..560, start + TRIAL * round).0);
        assert_eq!(hits.max(), Some(60));
    }

    #[test]
    fn small_files_take_only_their_blocks_but_are_limited_in_number() {
        let (mut index, start) = (Index::new(1 << 40), Env::system().now());
        assert_eq!(index.inherit((0..u128::from(MOST_FILES) + 5).map(extent)).len(), 5);
        assert_eq!(index.held_bytes(), MOST_FILES * BLOCK_BYTES);
        assert_eq!(index.make_room(extent(u128::MAX), start), Some(vec![extent(5)]));
    }

    #[test]
    fn the_share_evicts_what_is_in_use_and_stays_until_it_is_replaced() {
        let (mut index, start) = (Index::new(ROOM * BLOCK_BYTES), Env::system().now());
        scan(&mut index, 500..600, start);
        scan(&mut index, 500..600, start);
        index.set_share((0..90).map(extent).collect());
        assert_eq!(scan(&mut index, 0..90, start), (0, SHARE_PERCENT));
        for round in 1..10 {
            scan(&mut index, 700..900, start + TRIAL * round);
        }
        assert_eq!(scan(&mut index, 0..80, start + TRIAL * 10), (80, 0));

        index.set_share((70..80).map(extent).collect());
        assert_eq!(index.share_bytes(), 10 * BLOCK_BYTES);
        assert!(scan(&mut index, 1_000..1_100, start + TRIAL * 20).1 >= 70);
    }
}
