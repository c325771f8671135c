//! Keeping the node within its memory.
//!
//! There are two lines of defence, because DataFusion's operators declare only what they hold for
//! long, and declare it after they have allocated it.
//!
//! 1. **Reservations.** Each query reserves from its own [`Share`] of the node's budget. An operator
//!    that can spill is told to when its query nears a fair share; one that cannot may take all that
//!    is free. Light and heavy work draw on separate budgets.
//! 2. **The process's real size**, sampled while queries run. As it nears the limit everything that
//!    can spill does, and nearer still the largest query is stopped.

use std::collections::BTreeMap;
use std::fmt;
use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering::Relaxed};
use std::sync::{Arc, Weak};
use std::time::Duration;

use apiary_bucket::{Env, Moment, Task};
use datafusion::common::{human_readable_size, resources_err};
use datafusion::execution::memory_pool::{
    MemoryConsumer, MemoryLimit, MemoryPool, MemoryReservation,
};
use parking_lot::Mutex;
use tokio::sync::Notify;
use tokio_util::sync::CancellationToken;

use crate::Class;

/// How the node's memory is divided, in hundredths. The rest is for writes, for the ledger, and
/// for all that operators use without declaring it.
const HEAVY_PERCENT: usize = 36;
const LIGHT_PERCENT: usize = 12;
const CACHE_PERCENT: usize = 16;

/// The process's size at which its heap is trimmed, operators are made to spill, and a query is
/// stopped.
const TRIM_AT_PERCENT: usize = 50;
const SPILL_AT_PERCENT: usize = 68;
const STOP_AT_PERCENT: usize = 80;

/// Heavy work that has less than this spends its time spilling.
const MIN_HEAVY_BYTES: usize = 96 << 20;
const MAX_HEAVY_PLACES: usize = 3;

/// Spilling less than this frees nothing worth having.
const MIN_SPILL_BYTES: usize = 4 << 20;

const SAMPLE_INTERVAL: Duration = Duration::from_millis(5);
const STOP_PAUSE: Duration = Duration::from_millis(250);
const MAX_WIND_DOWN: Duration = Duration::from_secs(2);

/// The node's budget for queries.
#[derive(Debug)]
pub(crate) struct Memory {
    node_bytes: usize,
    light: Budget,
    heavy: Budget,
    shares: Mutex<Vec<Weak<Share>>>,
    /// Wakes the watcher, which sleeps while no query runs.
    share_made: Notify,
    near_limit: AtomicBool,
}

#[derive(Debug)]
struct Budget {
    limit: usize,
    reserved: AtomicUsize,
}

impl Memory {
    pub(crate) fn new(node_bytes: usize) -> Memory {
        let budget = |percent| Budget { limit: node_bytes / 100 * percent, reserved: 0.into() };
        Memory {
            node_bytes,
            light: budget(LIGHT_PERCENT),
            heavy: budget(HEAVY_PERCENT),
            shares: Mutex::default(),
            share_made: Notify::new(),
            near_limit: AtomicBool::new(false),
        }
    }

    pub(crate) fn cache_bytes(&self) -> usize {
        self.node_bytes / 100 * CACHE_PERCENT
    }

    /// How many heavy queries fit at once.
    pub(crate) fn heavy_places(&self) -> usize {
        (self.heavy.limit / MIN_HEAVY_BYTES).clamp(1, MAX_HEAVY_PLACES)
    }

    pub(crate) fn reserved_bytes(&self) -> usize {
        self.light.reserved.load(Relaxed) + self.heavy.reserved.load(Relaxed)
    }

    /// The shares of the queries that are running.
    fn running(&self) -> Vec<Arc<Share>> {
        let mut shares = self.shares.lock();
        shares.retain(|share| share.strong_count() > 0);
        shares.iter().filter_map(Weak::upgrade).collect()
    }

    pub(crate) fn share(self: &Arc<Self>, class: Class) -> Arc<Share> {
        let fair_bytes = match class {
            Class::Light => self.light.limit / 2,
            Class::Heavy => self.heavy.limit / self.heavy_places(),
            Class::Alone => self.heavy.limit,
        };
        let stopped = CancellationToken::new();
        let share = Arc::new(Share {
            memory: Arc::clone(self),
            class,
            fair_bytes,
            held: Mutex::default(),
            unwanted: stopped.child_token(),
            stopped,
        });
        self.shares.lock().push(Arc::downgrade(&share));
        self.share_made.notify_one();
        share
    }

    /// The second line of defence. Never returns.
    pub(crate) async fn watch(self: Arc<Self>, env: Env, trim_heap: fn()) {
        let mut trimming: Option<Task<()>> = None;
        // The least size since the last trim began. It must grow for another to be of use.
        let mut trimmed = 0;
        let mut last_stop: Option<(Moment, usize)> = None;
        loop {
            env.sleep(SAMPLE_INTERVAL).await;
            let percent = process_bytes().unwrap_or(0) / (self.node_bytes / 100).max(1);
            self.near_limit.store(percent >= SPILL_AT_PERCENT, Relaxed);
            // What a stopped query frees takes a moment to show. Only more growth cannot wait.
            let may_stop =
                last_stop.is_none_or(|(at, size)| env.since(at) > STOP_PAUSE || percent > size + 2);
            if percent >= STOP_AT_PERCENT && may_stop {
                self.stop_largest();
                last_stop = Some((env.now(), percent));
            }
            // Much of the size may be what was freed, for which no later query should be stopped.
            let idle = self.running().is_empty();
            trimmed = trimmed.min(percent);
            let due = idle || percent >= SPILL_AT_PERCENT.min(trimmed + 2);
            if percent >= TRIM_AT_PERCENT && due && trimming.as_ref().is_none_or(Task::is_finished)
            {
                trimming = Some(Task::from(tokio::task::spawn_blocking(trim_heap)));
                trimmed = percent;
            }
            if idle {
                self.share_made.notified().await;
            }
        }
    }

    /// Waits a little for heavy work that was cancelled to free its memory, which it does only when
    /// each of its tasks next yields.
    pub(crate) async fn heavy_work_gone(&self, env: &Env) {
        let gone = async {
            while self.heavy.reserved.load(Relaxed) > 0 || self.near_limit.load(Relaxed) {
                env.sleep(SAMPLE_INTERVAL).await;
            }
        };
        env.timeout(MAX_WIND_DOWN, gone).await;
    }

    fn stop_largest(&self) {
        let running = self.running();
        let candidates = running.iter().filter(|share| !share.stopped.is_cancelled());
        if let Some(largest) = candidates.max_by_key(|share| (share.class, share.reserved())) {
            tracing::warn!(reserved_bytes = largest.reserved(), "stopping a query to save memory");
            largest.stopped.cancel();
        }
    }
}

/// The resident memory of this process that the kernel cannot drop and read again from a file.
fn process_bytes() -> Option<usize> {
    let pages = std::fs::read_to_string("/proc/self/statm").ok()?;
    let mut pages = pages.split(' ').skip(1).map(str::parse::<usize>);
    let (resident, from_files) = (pages.next()?.ok()?, pages.next()?.ok()?);
    Some(resident.saturating_sub(from_files) * rustix::param::page_size())
}

/// One query's account with the node's [`Memory`].
#[derive(Debug)]
pub(crate) struct Share {
    memory: Arc<Memory>,
    class: Class,
    /// What the query may count on, however many others run.
    fair_bytes: usize,
    held: Mutex<Held>,
    /// Cancelled if the query must end now for the node to live.
    pub(crate) stopped: CancellationToken,
    /// Cancelled then too, and when the query gives up its permit.
    pub(crate) unwanted: CancellationToken,
}

#[derive(Debug, Default)]
struct Held {
    total: usize,
    /// The bytes of each operator that can spill, by consumer id.
    spillers: BTreeMap<usize, usize>,
}

impl Share {
    pub(crate) fn fair_bytes(&self) -> usize {
        self.fair_bytes
    }

    fn budget(&self) -> &Budget {
        if self.class == Class::Light { &self.memory.light } else { &self.memory.heavy }
    }

    /// Whether an operator that holds `has` bytes should spill instead of taking `more`.
    ///
    /// Only an operator that asks can be told to spill, and one that is refused its first batch
    /// fails. So each is sure of an even part of a third of the query's share, and may have more
    /// while the query holds less than half. The slack is for what cannot spill, which includes the
    /// act of spilling.
    fn should_spill(&self, held: &Held, has: usize, more: usize) -> bool {
        if has == 0 {
            return false;
        }
        if self.memory.near_limit.load(Relaxed) && has >= MIN_SPILL_BYTES {
            return true;
        }
        let even_part = self.fair_bytes / 3 / held.spillers.len();
        has + more > even_part && held.total + more > self.fair_bytes / 2
    }
}

impl Held {
    fn add(&mut self, reservation: &MemoryReservation, bytes: usize) {
        self.total += bytes;
        self.spillers.entry(reservation.consumer().id()).and_modify(|has| *has += bytes);
    }
}

impl MemoryPool for Share {
    fn name(&self) -> &str {
        "share"
    }

    fn register(&self, consumer: &MemoryConsumer) {
        if consumer.can_spill() {
            self.held.lock().spillers.insert(consumer.id(), 0);
        }
    }

    fn unregister(&self, consumer: &MemoryConsumer) {
        self.held.lock().spillers.remove(&consumer.id());
    }

    fn grow(&self, reservation: &MemoryReservation, bytes: usize) {
        self.held.lock().add(reservation, bytes);
        self.budget().reserved.fetch_add(bytes, Relaxed);
    }

    fn shrink(&self, reservation: &MemoryReservation, bytes: usize) {
        let mut held = self.held.lock();
        held.total -= bytes;
        held.spillers.entry(reservation.consumer().id()).and_modify(|has| *has -= bytes);
        self.budget().reserved.fetch_sub(bytes, Relaxed);
    }

    fn try_grow(
        &self,
        reservation: &MemoryReservation,
        bytes: usize,
    ) -> datafusion::common::Result<()> {
        let mut held = self.held.lock();
        let spiller_has = held.spillers.get(&reservation.consumer().id());
        let refused = spiller_has.is_some_and(|&has| self.should_spill(&held, has, bytes))
            || self.class == Class::Light && held.total + bytes > self.fair_bytes;
        let Budget { limit, reserved } = self.budget();
        let take = |all: usize| all.checked_add(bytes).filter(|all| all <= limit);
        if refused || reserved.fetch_update(Relaxed, Relaxed, take).is_err() {
            return resources_err!(
                "{} needs {} more, the query holds {}, and this node's --memory allows it {}",
                reservation.consumer().name(),
                human_readable_size(bytes),
                human_readable_size(held.total),
                human_readable_size(*limit)
            );
        }
        held.add(reservation, bytes);
        Ok(())
    }

    fn reserved(&self) -> usize {
        self.held.lock().total
    }

    fn memory_limit(&self) -> MemoryLimit {
        MemoryLimit::Finite(self.fair_bytes)
    }
}

impl fmt::Display for Share {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "a {:?} query's share of {}", self.class, human_readable_size(self.fair_bytes))
    }
}
