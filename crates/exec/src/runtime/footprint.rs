//! What a worker does about the memory that it holds between queries.
//!
//! Most of that is in use: the tables' lists of files, the indexes of their packs, and the cache. A fresh worker would
//! fetch it all again, and be as large. So it is the cache that gives way, until the resting node leaves room for
//! queries. The worker is replaced only for what the allocator holds beside the blocks that are in use, or for a query
//! that has the node to itself and runs short. `journal/a-full-worker-is-not-a-leaking-one.md` has the figures.

use std::sync::Arc;
use std::time::Duration;

use super::memory::{GRANTS_PERCENT, LEAST_CACHE_BYTES, Memory, SPILL_AT_PERCENT, STOP_AT_PERCENT};

/// The worker rests once it has been idle for this long, and so has been trimmed.
const RESTS_AFTER: Duration = Duration::from_secs(2);
/// The cache has what a resting node leaves of this, but no less than this part of its usual size.
const RESTING_PERCENT: usize = 60;
const LEAST_PART_OF_CACHE: usize = 4;
/// A resting node is full at this, since a query would soon have to spill.
const FULL_PERCENT: usize = 64;
/// Less than this is not worth a new worker.
const MUCH_PERCENT: usize = 15;
const MUCH_AT_LEAST_BYTES: usize = 64 << 20;

/// Looks after the size of one worker.
#[derive(Debug)]
pub struct Footprint {
    memory: Arc<Memory>,
    /// The bytes of all blocks that have been allocated and not freed.
    heap_in_use: fn() -> usize,
    /// What it found when the worker last came to rest, and whether no query has run since.
    last_rest: Option<Rest>,
    is_resting: bool,
}

/// The size of a worker in which no query runs.
#[derive(Debug, Clone, Copy)]
struct Rest {
    heap_bytes: usize,
    in_use_bytes: usize,
    cached_bytes: usize,
    node_percent: usize,
}

impl Footprint {
    pub fn new(memory: Arc<Memory>, heap_in_use: fn() -> usize) -> Footprint {
        Footprint { memory, heap_in_use, last_rest: None, is_resting: false }
    }

    /// Whether a query runs, or did so lately. Only then is there any need to [look](Footprint::look).
    pub fn may_change(&self) -> bool {
        self.memory.idle_for() < 2 * RESTS_AFTER
    }

    /// Fits the cache if the worker has come to rest. Returns whether a fresh worker should take its place.
    /// That loses the cache and the open tables, and unless it `costs_little`, the work of other queries too.
    pub fn look(&mut self, costs_little: bool) -> bool {
        let memory = &*self.memory;
        let was_resting = std::mem::replace(&mut self.is_resting, memory.idle_for() > RESTS_AFTER);
        if !self.is_resting || was_resting {
            let is_in_the_way = |rest: Rest| match costs_little {
                true if rest.wastes_much(memory) => rest.leaves_less_than_the_grants(memory),
                _ => rest.holds_much(memory) && memory.uncached_percent() >= SPILL_AT_PERCENT,
            };
            return memory.runs_a_query_alone() && self.last_rest.is_some_and(is_in_the_way);
        }
        let processes = memory.files.processes();
        let rest = Rest {
            heap_bytes: processes[0].heap_bytes,
            in_use_bytes: (self.heap_in_use)(),
            cached_bytes: memory.cached_bytes(),
            node_percent: memory.files.percent_used_by(processes),
        };
        self.last_rest = Some(rest);
        memory.limit_cache(rest.room_for_the_cache(memory));
        let is_beyond_help = rest.is_beyond_help(memory);
        if is_beyond_help {
            tracing::info!(?rest, "the query worker fills its node while it is idle");
        }
        is_beyond_help
    }
}

fn least_cache_bytes(memory: &Memory) -> usize {
    LEAST_CACHE_BYTES.max(memory.cache_bytes() / LEAST_PART_OF_CACHE).min(memory.cache_bytes())
}

fn is_much(bytes: usize, memory: &Memory) -> bool {
    bytes > memory.bytes(MUCH_PERCENT).max(MUCH_AT_LEAST_BYTES)
}

impl Rest {
    fn room_for_the_cache(self, memory: &Memory) -> usize {
        (self.cached_bytes + memory.bytes(RESTING_PERCENT))
            .saturating_sub(memory.bytes(self.node_percent))
            .clamp(least_cache_bytes(memory), memory.cache_bytes())
    }

    fn wastes_much(self, memory: &Memory) -> bool {
        is_much(self.heap_bytes.saturating_sub(self.in_use_bytes), memory)
    }

    fn holds_much(self, memory: &Memory) -> bool {
        is_much(self.heap_bytes.saturating_sub(self.cached_bytes), memory)
    }

    /// Whether it fills the node though the cache has given way, and a fresh worker would not.
    fn is_beyond_help(self, memory: &Memory) -> bool {
        self.node_percent >= FULL_PERCENT
            && self.cached_bytes <= least_cache_bytes(memory)
            && self.wastes_much(memory)
    }

    /// Whether a query that used all the grants would be stopped, even with the cache emptied.
    fn leaves_less_than_the_grants(self, memory: &Memory) -> bool {
        self.node_percent + GRANTS_PERCENT > STOP_AT_PERCENT + memory.percent(self.cached_bytes)
    }
}

#[cfg(test)]
mod tests {
    use apiary_bucket::Env;

    use super::*;

    fn rest([heap, in_use, cached]: [usize; 3], node_percent: usize) -> (Rest, Memory) {
        let [heap_bytes, in_use_bytes, cached_bytes] = [heap, in_use, cached].map(|mib| mib << 20);
        let rest = Rest { heap_bytes, in_use_bytes, cached_bytes, node_percent };
        (rest, Memory::new(Env::system(), 640 << 20))
    }

    #[tokio::test]
    async fn the_cache_has_what_a_resting_node_can_spare() {
        let room_mib = |sizes, node_percent| {
            let (rest, memory) = rest(sizes, node_percent);
            rest.room_for_the_cache(&memory) >> 20
        };
        assert_eq!(room_mib([230, 200, 100], 52), 102);
        assert_eq!(room_mib([330, 300, 100], 68), 48);
        assert_eq!(room_mib([330, 300, 100], 79), 25);
        assert_eq!(room_mib([230, 200, 25], 52), 76);
    }

    #[tokio::test]
    async fn a_resting_worker_is_replaced_only_for_waste_that_fills_the_node_beside_the_least_cache()
     {
        let is_replaced = |sizes, node_percent| {
            let (rest, memory) = rest(sizes, node_percent);
            rest.is_beyond_help(&memory)
        };
        assert!(is_replaced([330, 100, 25], 68));
        assert!(!is_replaced([330, 100, 25], 52), "the node has room");
        assert!(!is_replaced([330, 175, 100], 68), "the cache has yet to give way");
        assert!(!is_replaced([330, 300, 25], 68), "a fresh worker would be as large");
        assert!(!is_replaced([60, 40, 25], 68), "the other process has the memory");
    }

    #[tokio::test]
    async fn a_query_that_runs_alone_gets_a_fresh_worker_only_if_it_needs_one() {
        let is_replaced = async |class, sizes, costs_little| {
            let runner = super::super::tests::runner();
            let _permit = runner.admit(class, &Default::default()).await.unwrap();
            let [heap_bytes, in_use_bytes, cached_bytes] =
                <[usize; 3]>::map(sizes, |it| runner.memory.bytes(it));
            let last_rest = Some(Rest { heap_bytes, in_use_bytes, cached_bytes, node_percent: 52 });
            Footprint { last_rest, ..Footprint::new(runner.memory.clone(), || 0) }
                .look(costs_little)
        };
        use super::super::Class::{Alone, Heavy};
        assert!(is_replaced(Alone, [36, 10, 2], true).await);
        assert!(!is_replaced(Alone, [36, 10, 2], false).await);
        assert!(!is_replaced(Heavy, [36, 10, 2], true).await);
        assert!(!is_replaced(Alone, [36, 18, 16], true).await, "emptying the cache makes room");
        assert!(!is_replaced(Alone, [36, 30, 2], true).await, "it has not run short");
    }
}
