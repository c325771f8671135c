//! The worker's part in [prefetching](super::prefetch): choosing what its card keeps, and fetching that.

use std::cmp::Reverse;
use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use apiary_bucket::Env;
use apiary_exec::error::Result;
use apiary_exec::runtime::Traffic;
use apiary_exec::scan::{
    DiskCounts, Reader, SLOWNESS_WITHOUT_A_DISK, ScanFile, Share, Stretches, skipping,
};
use apiary_exec::wire::Held;
use apiary_table::Snapshot;
use futures::future::join_all;
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};

use crate::distributed::homes::SLOWNESS_THAT_MOVES_NOTHING;
use crate::distributed::tiles::{Days, LEAST_SHARE_ROWS, Placed};
use crate::distributed::{Homes, placement};
use crate::worker::{Call, Context};

/// A call returns once it has fetched this much, so that the node can see whether the roster has changed.
const BYTES_PER_CALL: u64 = 64 << 20;
/// The disk's queue has room for this much.
const BYTES_AT_ONCE: u64 = 4 << 20;

/// Fetching ahead pauses while the node's queries fetch this much in each pause, as a cold scan does, but only
/// for so many pauses in a row.
const BUSY_BYTES: u64 = 256 << 10;
const PAUSE: Duration = Duration::from_secs(3);
const MOST_PAUSES: usize = 10;

/// A card that reads at least this fast takes a full share.
const FULL_SPEED_BYTES_PER_S: u64 = 25_000_000;
/// A card that reads at least this fast keeps its tiles. A busy processor makes any card seem slow.
const LEAST_BYTES_PER_S_TO_KEEP: u64 = 4_000_000;

/// For each share of a data file that has been fetched, the copy and the ranges of it that hold that share.
pub(crate) type Stock = Mutex<BTreeMap<(Arc<str>, Share), (ScanFile, Vec<Range<u64>>)>>;

/// Fetches some of what the card named `cache` lacks of its tiles.
#[derive(Serialize, Deserialize)]
pub(crate) struct StockCard {
    pub(super) tables: Vec<(Held<Snapshot>, Homes)>,
    pub(super) cache: u64,
    /// What the last call to this worker gave.
    pub(super) stock: Option<Held<Stock>>,
}

#[derive(Serialize, Deserialize)]
pub(crate) struct Stocked {
    pub(super) stock: Held<Stock>,
    /// Whether another call could fetch no more just now.
    pub(super) is_complete: bool,
    /// For each table, whether the card holds tiles of its newest day or of the next.
    pub(super) expects_rows: Vec<bool>,
    /// The card can serve one in this many of a full share.
    pub(super) slowness: u8,
}

/// Some neighbouring shares of one file.
struct Part {
    file: ScanFile,
    share: Share,
    bytes: u64,
    start: i64,
}

/// What placement gives one card.
#[derive(Default)]
struct Allotment {
    /// Of the tiles whose first holder it is, and of those whose second.
    parts: [Vec<Part>; 2],
    /// What the first of those would come to if all cards were alike.
    even_bytes: u64,
    expects_rows: Vec<bool>,
}

impl Allotment {
    fn add(&mut self, snapshot: &Snapshot, homes: &Homes, cache: u64) {
        let (homes, mut known) = (homes.all(), BTreeMap::new());
        let ranks_in = |place: Placed| {
            let rank = |share| {
                placement::holders(place.tile(share), &homes)
                    .position(|at| homes[at].cache == cache)
            };
            Vec::from_iter((0..place.shares).map(rank).enumerate())
        };
        let days = Days::of(snapshot, snapshot.recent_files(), LEAST_SHARE_ROWS);
        for entry in snapshot.recent_files() {
            let file = ScanFile::with_copy(entry);
            let Some(copy) = &file.copy else { continue };
            let times = skipping::span(snapshot.definition(), entry).unwrap_or(Stretches::ALL_TIME);
            self.even_bytes += copy.size_bytes / homes.len().max(1) as u64;
            let index_bytes = copy.size_bytes - copy.index_range().start;
            // A card may hold one share for several days, and keeps it once, at its best rank.
            let mut by_shares = BTreeMap::<_, Vec<(usize, Option<usize>)>>::new();
            for place in days.holding(&times, file.rows) {
                let ranks = known.entry(place).or_insert_with(|| ranks_in(place));
                let best = by_shares.entry(place.shares).or_insert_with(|| ranks.clone());
                for ((_, best), (_, rank)) in best.iter_mut().zip(ranks) {
                    *best = best.iter().chain(&*rank).copied().min();
                }
            }
            for (shares, ranks) in by_shares {
                let share_bytes = copy.size_bytes.div_ceil(shares as u64);
                let runs = ranks.chunk_by(|a, b| a.1 == b.1);
                for run in
                    runs.flat_map(|run| run.chunks((BYTES_AT_ONCE / share_bytes).max(1) as usize))
                {
                    let (first, Some(rank)) = run[0] else { continue };
                    let share = Share::among(first..first + run.len(), shares);
                    let bytes = share_bytes * run.len() as u64 + index_bytes;
                    self.parts[rank].push(Part {
                        file: file.clone(),
                        share,
                        bytes,
                        start: times.start,
                    });
                }
            }
        }
        let mut coming =
            known.keys().last().into_iter().flat_map(|newest| newest.and_the_next_day());
        self.expects_rows.push(coming.any(|place| ranks_in(place).iter().any(|it| it.1.is_some())));
    }

    /// What to keep in `capacity_bytes`, the most useful first. A part has all columns. So unless all of the first
    /// holder's parts fit, or then half of the second's, the room is better left to the columns that scans do read.
    fn within(self, mut capacity_bytes: u64) -> Vec<Part> {
        let mut kept = Vec::new();
        for (mut parts, one_in) in self.parts.into_iter().zip([1, 2]) {
            if parts.iter().map(|it| it.bytes).sum::<u64>() / one_in > capacity_bytes {
                break;
            }
            parts.sort_by_key(|part| Reverse(part.start));
            kept.extend(parts.into_iter().map_while(|part| {
                capacity_bytes = capacity_bytes.checked_sub(part.bytes)?;
                Some(part)
            }));
        }
        kept
    }

    /// A power of two, so that it seldom changes.
    fn slowness(&self, disk: &DiskCounts) -> u8 {
        let by_size = match self.even_bytes.div_ceil(disk.share_capacity_bytes.max(1)) {
            ..=1 => 1,
            times => times.max(u64::from(SLOWNESS_THAT_MOVES_NOTHING) + 1),
        };
        let by_speed = match disk.read_bytes_per_s {
            0 => 1,
            speed @ LEAST_BYTES_PER_S_TO_KEEP.. => {
                FULL_SPEED_BYTES_PER_S.div_ceil(speed).min(SLOWNESS_THAT_MOVES_NOTHING.into())
            }
            speed => FULL_SPEED_BYTES_PER_S.div_ceil(speed),
        };
        by_size.max(by_speed).min(SLOWNESS_WITHOUT_A_DISK.into()).next_power_of_two() as u8
    }
}

impl Call for StockCard {
    /// `None` if the card is missing, or does not take what it is given.
    type Reply = Option<Stocked>;

    async fn run(self, cx: Context) -> Result<Option<Stocked>> {
        let resources = cx.resources();
        let reader = &resources.reader;
        let Some(disk) = reader.disk() else { return Ok(None) };
        disk.until_written().await;
        // That takes a tenth of a second for a large table, and this thread also takes the calls of queries.
        let allot = move || {
            let mut allotment = Allotment::default();
            for (snapshot, homes) in &self.tables {
                allotment.add(&*snapshot.get()?, homes, self.cache);
            }
            Result::Ok(allotment)
        };
        let (counts, allotment) = (disk.counts(), resources.bucket.env().compute(allot).await?);
        let (slowness, expects_rows) =
            (allotment.slowness(&counts), allotment.expects_rows.clone());

        let held = self.stock.unwrap_or_else(|| Held::new(Stock::default()));
        let mut earlier = std::mem::take(&mut *held.get()?.lock());
        let (mut stock, mut missing) = (BTreeMap::new(), Vec::new());
        for part in allotment.within(counts.share_capacity_bytes) {
            match earlier.remove_entry(&(Arc::clone(&part.file.key), part.share)) {
                Some((key, (copy, ranges))) if ranges.iter().all(|it| disk.has(&copy, it)) => {
                    stock.insert(key, (copy, ranges));
                }
                _ => missing.push(part),
            }
        }

        let (mut missing, mut fetched_bytes) = (missing.into_iter().peekable(), 0);
        while fetched_bytes < BYTES_PER_CALL && missing.peek().is_some() {
            let (mut fetches, mut bytes) = (Vec::new(), 0);
            while let Some(part) =
                missing.next_if(|it| bytes == 0 || bytes + it.bytes <= BYTES_AT_ONCE)
            {
                bytes += part.bytes;
                fetches.push(async move {
                    let bytes = reader.prefetch_share(&part.file, part.share).await.ok()?;
                    let ranges = reader.ranges_of_share(&part.file, part.share).await.ok()??;
                    Some((bytes, (part.file.key, part.share), ranges))
                });
            }
            let (missed_before, fetched_before) = (reader.counts().missed_bytes, fetched_bytes);
            // A copy that cannot be read is tried again at the next look, and scans do without it meanwhile.
            let fetched = Traffic::in_background(&resources.bucket, join_all(fetches)).await;
            for (bytes, key, ranges) in fetched.into_iter().flatten() {
                fetched_bytes += bytes;
                stock.insert(key, ranges);
            }
            disk.until_written().await;
            let own_bytes = fetched_bytes - fetched_before;
            if own_bytes > 0 && missing.peek().is_some() {
                give_way(reader, missed_before + own_bytes, resources.bucket.env()).await;
            }
        }
        disk.set_share(
            stock.values().flat_map(|(copy, all)| all.iter().map(|it| (copy.clone(), it.clone()))),
        );
        *held.get()?.lock() = stock;
        if fetched_bytes > 0 {
            tracing::info!(
                fetched_bytes,
                parts_left = missing.len(),
                "fetched some of this node's tiles"
            );
        }
        let is_refusing = disk.counts().written_bytes - counts.written_bytes < fetched_bytes / 2;
        let is_complete = missing.len() == 0;
        Ok((!is_refusing).then_some(Stocked { stock: held, is_complete, expects_rows, slowness }))
    }
}

/// Pauses while queries are fetching much, which shows in misses beyond `missed_bytes`. A scan needs a few
/// columns, and would otherwise share its link with the fetching of all of them.
async fn give_way(reader: &Reader, mut missed_bytes: u64, env: &Env) {
    for _ in 0..MOST_PAUSES {
        let before = std::mem::replace(&mut missed_bytes, reader.counts().missed_bytes);
        if missed_bytes < before + BUSY_BYTES {
            return;
        }
        env.sleep(PAUSE).await;
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn allotment() -> Allotment {
        let file = ScanFile::unchecked("t/0".into(), 0, 0);
        let part = |start| Part { file: file.clone(), share: Share::ALL, bytes: 100, start };
        Allotment {
            parts: [vec![part(1), part(2)], vec![part(3), part(4), part(5)]],
            even_bytes: 200,
            expects_rows: Vec::new(),
        }
    }

    #[test]
    fn a_small_card_gives_up_second_copies_and_then_all() {
        let kept = |bytes| Vec::from_iter(allotment().within(bytes).iter().map(|it| it.start));
        assert_eq!([kept(500), kept(499)], [vec![2, 1, 5, 4, 3], vec![2, 1, 5, 4]]);
        assert_eq!([kept(349), kept(199)], [vec![2, 1], vec![]]);
    }

    #[test]
    fn a_small_or_slow_card_asks_for_less() {
        let slowness = |share_capacity_bytes, megabytes: u64| {
            let read_bytes_per_s = megabytes * 1_000_000;
            allotment().slowness(&DiskCounts {
                share_capacity_bytes,
                read_bytes_per_s,
                ..Default::default()
            })
        };
        assert_eq!([0, 90, 40, 20, 5, 1].map(|it| slowness(200, it)), [1, 1, 1, 2, 2, 16]);
        assert_eq!([150, 60, 0].map(|bytes| slowness(bytes, 40)), [4, 4, 16]);
    }
}
