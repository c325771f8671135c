//! Keeping the node within its memory.
//!
//! There are three lines of defence, because DataFusion's operators declare only what they hold for
//! long, and declare it after they have allocated it.
//!
//! 1. **Reservations.** Each query reserves from its own [`Share`]. Most of the node's budget is given
//!    out in *grants*, and a running query widens its own from whatever is free. An operator that can
//!    spill is told to when half of the grant is used and it can grow no more. The rest of the budget is
//!    a *reserve* for queries that have no grant, or too small a one. None may take more of it than it
//!    leaves, so there is always some for a small query.
//! 2. **The real size of the node and its worker together**, sampled while queries run. As it nears the limit everything that
//!    can spill does, and a crowd of queries is thinned. Nearer still the cache is emptied, and then the largest query is stopped. The threads that allocate take
//!    the samples too, so that on a starved machine they cannot outrun a watcher that has no turn.
//! 3. **The end of the [worker](crate::worker)**, when its allocator is asked for what would not fit. That ends
//!    a step that takes too much at once, or never looks whether it was stopped.

use std::collections::{BTreeMap, BTreeSet};
use std::fmt;
use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering::Relaxed};
use std::sync::{Arc, OnceLock, Weak};
use std::time::Duration;

use apiary_bucket::{Env, Moment, Task};
use datafusion::common::{human_readable_size, resources_err};
use datafusion::execution::memory_pool::{
    MemoryConsumer, MemoryLimit, MemoryPool, MemoryReservation,
};
use parking_lot::Mutex;
use tokio::sync::Notify;
use tokio_util::sync::CancellationToken;

use super::admission::Place;
use super::fast_path::FastPath;
use super::pace::{self, Pace, process_cpu};
use super::scheduler::Scheduler;
use super::{Account, Class, Fitting, scheduler};
use crate::error::{Error, ErrorKind};

/// How the node's memory is divided, in hundredths. The rest is for writes, for the ledger, and
/// for all that operators use without declaring it.
pub(super) const GRANTS_PERCENT: usize = 36;
const RESERVE_PERCENT: usize = 12;
const CACHE_PERCENT: usize = 16;

/// What the program, a merge and some writes take on a small node. The cache fills whatever else is going
/// on, so it has no more than a third of the rest.
const UNCACHED_BYTES: usize = 224 << 20;
pub(super) const LEAST_CACHE_BYTES: usize = 8 << 20;

/// The process's size at which its heap is trimmed, operators are made to spill, and a query is
/// stopped.
const TRIM_AT_PERCENT: usize = 50;
pub(super) const SPILL_AT_PERCENT: usize = 68;
pub(super) const STOP_AT_PERCENT: usize = 80;

/// A query that has declared next to nothing is stopped only if it has computed for this long, and the node has
/// grown by this much meanwhile. Otherwise it is not the cause, and stopping it would free nothing.
const SUSPECT_CPU: Duration = Duration::from_millis(50);
const SUSPECT_GROWTH_PERCENT: usize = 3;
/// A query is too large only if the worker's heap has grown by this much since it began. With less,
/// something else has filled the node.
const GUILTY_GROWTH_PERCENT: usize = 10;
/// A block of this size does not fit beside the program and its query's other needs, however idle the node is.
const HOPELESS_BLOCK_PERCENT: usize = 50;
/// Near the limit, so many queries that began without a grant may go on holding over a hundredth each. What each of a
/// crowd takes without declaring it adds up faster than stopping one at a time could free it.
const MOST_IN_CROWD: usize = 8;
/// A cache that holds this much is emptied before any query is stopped.
const CACHE_WORTH_CLEARING_PERCENT: usize = 3;
/// If other work holds this much, a query that was stopped might have fitted without it.
const CROWDED_PERCENT: usize = 5;
/// What such work has freed may still be resident for this long.
const CROWDED_FOR: Duration = Duration::from_secs(1);
/// What each other query is taken to hold without declaring it.
const UNDECLARED_PERCENT: usize = 2;

/// The least grant of heavy work, which with less would spend its time spilling.
const HEAVY: Amount = Amount { percent: 12, least_bytes: 96 << 20 };
/// The least grant of a query that runs for long. It stands for what its operators do not declare, and
/// so bounds how many such queries there are.
const LONG: Amount = Amount { percent: 4, least_bytes: 32 << 20 };

struct Amount {
    percent: usize,
    least_bytes: usize,
}

/// A grant is not widened merely to put off spilling if that would leave less than this free.
const SPARE_PERCENT: usize = 6;
/// A query that has had less than this will most likely end soon, so it may borrow idle granted memory.
const YOUNG: Duration = Duration::from_secs(2);

/// The heaviest questions that summaries answer take about half of these.
const LIGHT_CPU: Duration = Duration::from_secs(1);
const LIGHT_READ_BYTES: u64 = 64 << 20;

/// Spilling less than this frees nothing worth having.
const MIN_SPILL_BYTES: usize = 4 << 20;
/// The room of operators that can spill, in a query's last attempt on the smallest node.
const LEAST_SPILLING_BYTES: usize = 32 << 20;

const SAMPLE_INTERVAL: Duration = pace::QUICKEST;
/// With less room than this before a query is stopped, the watch is at its quickest. The node's other process may be growing.
const LITTLE_ROOM_BYTES: usize = 64 << 20;
const COUNT_CORES_EVERY: Duration = Duration::from_secs(1);
const STOP_PAUSE: Duration = Duration::from_millis(250);
const MAX_WIND_DOWN: Duration = Duration::from_secs(2);

/// Memory that is held only to save time.
pub trait Cache: fmt::Debug + Send + Sync {
    fn bytes(&self) -> usize;
    fn clear(&self);
    /// Lets go of what is beyond `bytes`, and keeps no more from now on.
    fn set_capacity(&self, bytes: usize);
}

/// The node's budget for queries.
#[derive(Debug)]
pub struct Memory {
    env: Env,
    node_bytes: usize,
    /// Tells the real size of the node.
    pub files: Arc<apiary_table::Memory>,
    /// What the node's writes and merges expect to take.
    claimed_by_node: AtomicUsize,
    cache: OnceLock<Arc<dyn Cache>>,
    /// All that queries have declared, and how much of that their grants do not cover.
    reserved: AtomicUsize,
    borrowed: AtomicUsize,
    shares: Mutex<Vec<Weak<Share>>>,
    /// Wakes the watcher, which sleeps while no query runs.
    share_made: Notify,
    /// Wakes whoever waits until the worker is used.
    used: Notify,
    near_limit: AtomicBool,
    /// Whether it has lately been [crowded](Memory::crowds). The allocator can read this without a lock.
    was_crowded: AtomicBool,
    sample: Mutex<Sample>,
}

/// The latest look at the size of the process.
#[derive(Debug)]
struct Sample {
    at: Moment,
    percent: usize,
    /// When a query was last stopped, and at what size.
    last_stop: Option<(Moment, usize)>,
    /// When a query was last seen to run.
    last_used: Moment,
    last_crowded: Option<Moment>,
}

impl Memory {
    pub fn new(env: Env, node_bytes: usize) -> Memory {
        Memory {
            sample: Mutex::new(Sample {
                at: env.now(),
                percent: 0,
                last_stop: None,
                last_crowded: None,
                last_used: env.now(),
            }),
            env,
            node_bytes,
            files: Arc::new(apiary_table::Memory::new(node_bytes)),
            cache: OnceLock::new(),
            reserved: AtomicUsize::new(0),
            borrowed: AtomicUsize::new(0),
            shares: Mutex::default(),
            share_made: Notify::new(),
            used: Notify::new(),
            near_limit: AtomicBool::new(false),
            was_crowded: AtomicBool::new(false),
            claimed_by_node: AtomicUsize::new(0),
        }
    }

    /// Has `cache` emptied whenever a query would otherwise be stopped. Only the first call counts.
    pub fn reclaim_from(&self, cache: Arc<dyn Cache>) {
        self.cache.get_or_init(|| cache);
    }

    pub fn note_claims_of_node(&self, bytes: usize) {
        self.claimed_by_node.store(bytes, Relaxed);
    }

    pub(super) fn is_near_limit(&self) -> bool {
        self.near_limit.load(Relaxed)
    }

    /// Returns when a query has begun since this last returned.
    pub async fn until_used(&self) {
        self.used.notified().await;
    }

    /// For how long no query has run.
    pub(super) fn idle_for(&self) -> Duration {
        let is_idle = self.running().is_empty();
        if is_idle { self.env.since(self.sample.lock().last_used) } else { Duration::ZERO }
    }

    pub(super) fn runs_a_query_alone(&self) -> bool {
        self.running().iter().any(|it| it.is_alone() && !it.unwanted.is_cancelled())
    }

    /// Whether every query that is wanted has begun so lately that little is lost if it starts again.
    pub fn all_are_young(&self) -> bool {
        self.running()
            .iter()
            .all(|it| it.unwanted.is_cancelled() || self.env.since(it.began) < YOUNG)
    }

    pub(super) fn cached_bytes(&self) -> usize {
        self.cache.get().map_or(0, |cache| cache.bytes())
    }

    pub(super) fn limit_cache(&self, bytes: usize) {
        self.cache.get().inspect(|cache| cache.set_capacity(bytes));
    }

    /// How full the node was at the last sample, apart from the cache.
    pub(super) fn uncached_percent(&self) -> usize {
        let cached_percent = self.percent(self.cached_bytes());
        self.sample.lock().percent.saturating_sub(cached_percent)
    }

    /// The most that the cache may hold.
    pub fn cache_bytes(&self) -> usize {
        let spare_bytes = self.node_bytes.saturating_sub(UNCACHED_BYTES) / 3;
        self.bytes(CACHE_PERCENT).min(spare_bytes.max(LEAST_CACHE_BYTES))
    }

    pub(super) fn bytes(&self, percent: usize) -> usize {
        self.node_bytes / 100 * percent
    }

    /// Grants are counted in hundredths of the node's memory. This many hold `bytes`.
    pub(super) fn percent(&self, bytes: usize) -> usize {
        bytes.div_ceil(self.bytes(1).max(1))
    }

    fn grant_of(&self, amount: Amount) -> usize {
        self.percent(amount.least_bytes).clamp(amount.percent, GRANTS_PERCENT)
    }

    /// The grant that work of `class` starts with.
    pub(super) fn grant_for(&self, class: Class) -> usize {
        match class {
            Class::Light => 0,
            Class::Heavy => self.grant_of(HEAVY),
            Class::Alone => GRANTS_PERCENT,
        }
    }

    /// The grant that a query needs in order to run for long.
    pub(super) fn long_grant(&self) -> usize {
        self.grant_of(LONG)
    }

    pub fn reserved_bytes(&self) -> usize {
        self.reserved.load(Relaxed)
    }

    /// How many pieces of work hold a permit.
    pub fn wanted(&self) -> usize {
        self.running().iter().filter(|share| !share.unwanted.is_cancelled()).count()
    }

    /// The shares of the queries that are running.
    fn running(&self) -> Vec<Arc<Share>> {
        let mut shares = self.shares.lock();
        shares.retain(|share| share.strong_count() > 0);
        shares.iter().filter_map(Weak::upgrade).collect()
    }

    /// The query that is to start again, so that another client can have these `places`: the newest that
    /// can. Each client keeps its oldest, so that every query ends in time. None does if that would be in vain.
    pub(super) fn next_to_make_way(&self, places: usize) -> Option<Arc<Share>> {
        let (mut users, mut spare, mut newest) = (BTreeSet::new(), 0, None);
        for share in self.running() {
            let held = share.held.lock().grant.as_ref().map_or(0, Place::places);
            let is_oldest = held > 0 && users.insert(share.account.user().clone());
            if held > 0 && !is_oldest && share.can_make_way.load(Relaxed) {
                (spare, newest) = (spare + held, Some(share));
            }
        }
        newest.filter(|_| (1..=spare).contains(&places))
    }

    pub(super) fn share(
        self: &Arc<Self>,
        class: Class,
        grant: Place,
        account: Account,
        fast_path: Option<Arc<FastPath>>,
    ) -> Arc<Share> {
        let (granted, may_borrow) = (self.bytes(grant.places()), class == Class::Light);
        let (stopped, fitting) = (CancellationToken::new(), account.fitting());
        let processes = self.files.processes();
        let share = Arc::new(Share {
            memory: Arc::clone(self),
            class,
            account,
            fast_path,
            fitting,
            held: Mutex::new(Held { granted, may_borrow, grant: Some(grant), ..Held::default() }),
            unwanted: stopped.child_token(),
            stopped,
            failure: OnceLock::new(),
            began: self.env.now(),
            first_percent: self.files.percent_used_by(processes),
            first_heap_bytes: processes.map(|it| it.heap_bytes),
            is_crowded_out: AtomicBool::new(false),
            can_make_way: AtomicBool::new(false),
            holds_back_answer: AtomicBool::new(false),
            awaits_first_rows: Mutex::new(false),
        });
        self.shares.lock().push(Arc::downgrade(&share));
        self.share_made.notify_one();
        self.used.notify_one();
        share
    }

    /// The second line of defence. Takes a sample if one is due, and acts on it.
    fn sample(&self) {
        let Some(mut sample) = self.sample.try_lock() else { return };
        let now = self.env.now();
        if now - sample.at < SAMPLE_INTERVAL {
            return;
        }
        let (processes, running) = (self.files.processes(), self.running());
        let percent = self.files.percent_used_by(processes);
        let [worker_bytes, node_bytes] = processes.map(|it| it.heap_bytes);
        (sample.at, sample.percent) = (now, percent);
        self.near_limit.store(percent >= SPILL_AT_PERCENT, Relaxed);
        if running.iter().any(|it| it.is_alone() && self.crowds(it, node_bytes)) {
            sample.last_crowded = Some(now);
        }
        self.was_crowded
            .store(sample.last_crowded.is_some_and(|at| now - at < CROWDED_FOR), Relaxed);
        if !running.is_empty() {
            sample.last_used = now;
        }
        if percent >= SPILL_AT_PERCENT {
            self.thin_crowd(&running, worker_bytes);
        }
        let may_be_the_cause = |share: &&Arc<Share>| {
            let has_grown = percent >= share.first_percent + SUSPECT_GROWTH_PERCENT;
            share.reserved() >= self.bytes(1) || has_grown && share.account.cpu() >= SUSPECT_CPU
        };
        let suspects = running.iter().filter(may_be_the_cause);
        let suspects = suspects.filter(|share| !share.unwanted.is_cancelled());
        let largest = suspects.max_by_key(|share| share.reserved());
        // What a stopped query frees takes a moment to show. Only more growth cannot wait.
        let may_stop =
            sample.last_stop.is_none_or(|(at, size)| now - at > STOP_PAUSE || percent > size + 2);
        if let Some(largest) = largest.filter(|_| percent >= STOP_AT_PERCENT && may_stop) {
            match self
                .cache
                .get()
                .filter(|it| it.bytes() >= self.bytes(CACHE_WORTH_CLEARING_PERCENT))
            {
                Some(cache) => cache.clear(),
                None => {
                    tracing::warn!(
                        reserved_bytes = largest.reserved(),
                        "stopping a query to save memory"
                    );
                    largest.stop(worker_bytes);
                }
            }
            sample.last_stop = Some((now, percent));
        }
    }

    /// Has the newest of a crowd start again, and wait for a grant.
    pub(super) fn thin_crowd(&self, running: &[Arc<Share>], worker_bytes: usize) {
        let crowd = running.iter().filter(|it| {
            it.class == Class::Light && !it.unwanted.is_cancelled() && it.reserved() > self.bytes(1)
        });
        for share in crowd.skip(MOST_IN_CROWD) {
            // The lock is held, so that no row can leave between the look and the stop.
            let awaits_first_rows = share.awaits_first_rows.lock();
            if *awaits_first_rows {
                share.stop(worker_bytes);
            }
        }
    }

    /// Whether much is held by the work that goes on beside a query that runs `alone`. Not all of the node's own work
    /// is claimed, so it also counts by how far that process's heap has grown, to `node_bytes`.
    pub(super) fn crowds(&self, alone: &Share, node_bytes: usize) -> bool {
        let of_node = node_bytes.saturating_sub(alone.first_heap_bytes[1]);
        let undeclared = self.bytes(UNDECLARED_PERCENT) * self.wanted().saturating_sub(1);
        let others = self.claimed_by_node.load(Relaxed).max(of_node)
            + self.borrowed.load(Relaxed)
            + undeclared;
        others >= self.bytes(CROWDED_PERCENT)
    }

    /// Takes samples while queries run, trims the heap, and looks after their threads. Never returns.
    pub(super) async fn watch(self: Arc<Self>, trim_heap: fn(), threads: Arc<Scheduler>) {
        let mut trimming: Option<Task<()>> = None;
        // The least size since the last trim began. It must grow for another to be of use.
        let mut trimmed = 0;
        let mut cores_counted = self.env.now();
        let (mut pace, mut pause) = (Pace::default(), SAMPLE_INTERVAL);
        loop {
            if self.env.since(cores_counted) > COUNT_CORES_EVERY {
                threads.count_cores();
                cores_counted = self.env.now();
            }
            self.env.sleep(pause).await;
            self.sample();
            threads.inspect_threads();
            threads.relieve_if_hogged();
            let percent = self.sample.lock().percent;
            // Much of the size may be what was freed, for which no later query should be stopped.
            let idle = self.running().is_empty();
            trimmed = trimmed.min(percent);
            let due = idle || percent >= SPILL_AT_PERCENT.min(trimmed + 2);
            if percent >= TRIM_AT_PERCENT && due && trimming.as_ref().is_none_or(Task::is_finished)
            {
                trimming = Some(Task::from(tokio::task::spawn_blocking(trim_heap)));
                trimmed = percent;
            }
            pause = pace.pause(self.env.now(), process_cpu());
            if idle {
                self.share_made.notified().await;
            }
            if idle || percent + self.percent(LITTLE_ROOM_BYTES) >= STOP_AT_PERCENT {
                (pace, pause) = (Pace::default(), SAMPLE_INTERVAL);
            }
        }
    }

    /// Waits a little for heavy work that was cancelled to free its memory, which it does only when
    /// each of its tasks next yields.
    pub(crate) async fn heavy_work_gone(&self) {
        let env = &self.env;
        let gone = async {
            while self.reserved_bytes() > self.borrowed.load(Relaxed)
                || self.near_limit.load(Relaxed)
            {
                env.sleep(SAMPLE_INTERVAL).await;
                self.sample();
            }
        };
        env.timeout(MAX_WIND_DOWN, gone).await;
    }
}

/// One query's account with the node's [`Memory`].
#[derive(Debug)]
pub struct Share {
    memory: Arc<Memory>,
    pub(super) class: Class,
    pub(super) account: Account,
    /// Set if it is being tried in the fast path.
    pub(super) fast_path: Option<Arc<FastPath>>,
    /// What earlier runs had shown of the width of its rows.
    fitting: Fitting,
    held: Mutex<Held>,
    /// Cancelled if the query must end now for the node to live.
    pub stopped: CancellationToken,
    /// Cancelled then too, and when the query gives up its permit.
    pub unwanted: CancellationToken,
    /// Why it was stopped, if not for memory.
    pub(super) failure: OnceLock<Error>,
    began: Moment,
    /// The size of the node then.
    first_percent: usize,
    /// That of the worker's heap, and of the node's own.
    first_heap_bytes: [usize; 2],
    /// Whether it was last denied memory because of the size of a process that others had filled.
    is_crowded_out: AtomicBool,
    /// Whether it has run for long and has sent no rows, so that it could be started again.
    pub(super) can_make_way: AtomicBool,
    /// Set by [`hold_back_answer`](super::hold_back_answer).
    pub(super) holds_back_answer: AtomicBool,
    /// Whether it is a query in its first seconds that has sent no rows, and so would be started again if it were stopped.
    pub(super) awaits_first_rows: Mutex<bool>,
}

#[derive(Debug, Default)]
struct Held {
    total: usize,
    peak: usize,
    /// `None` once the query has given up its permit.
    grant: Option<Place>,
    /// The bytes of that grant.
    granted: usize,
    /// What it holds in the admission classes apart from that grant.
    place: Option<Place>,
    may_borrow: bool,
    /// The part of the total that is taken from the reserve.
    borrowed: usize,
    /// The bytes of each operator that can spill, by consumer id.
    spillers: BTreeMap<usize, usize>,
}

impl Share {
    /// What the query may hold in operators that cannot give it back.
    pub fn fair_bytes(&self) -> usize {
        self.memory.bytes(self.memory.grant_for(self.class.max(Class::Heavy)))
    }

    /// Whether it has so far done no more than a light question does, however long that has taken.
    pub(crate) fn is_light(&self) -> bool {
        self.class == Class::Light
            && !self.account.traffic().is_of_a_scan()
            && self.account.cpu() < LIGHT_CPU
            && self.account.profile().read_bytes < LIGHT_READ_BYTES
    }

    /// Whether the node is short of memory, and this query holds enough to make a difference.
    pub(super) fn is_worth_freeing(&self) -> bool {
        self.memory.is_near_limit() && self.reserved() > self.memory.bytes(1)
    }

    /// Whether it has the grant of a query that runs for long, or could take it now.
    pub(super) fn may_run_long(&self) -> bool {
        self.widen(&mut self.held.lock(), self.memory.bytes(self.memory.long_grant()), 0)
    }

    /// The class to try next, if the work has run out of memory in this one.
    pub fn next_class(&self) -> Class {
        let heavy_bytes = self.memory.bytes(self.memory.grant_for(Class::Heavy));
        if self.held.lock().granted < heavy_bytes { Class::Heavy } else { Class::Alone }
    }

    /// Ends the work, and lets others have its grant.
    pub(super) fn close(&self) {
        self.unwanted.cancel();
        self.fast_path.iter().for_each(|fast_path| fast_path.close());
        self.hold(None);
        self.held.lock().grant = None;
    }

    /// Holds `place` instead of the one that it had.
    pub(super) fn hold(&self, place: Option<Place>) {
        self.held.lock().place = place;
    }

    pub(super) fn has_grant(&self) -> bool {
        self.held.lock().granted > 0
    }

    /// Goes on as a light query does, with `no_grant` and in `place`, if it has never held more than a small one.
    pub(super) fn give_up_grant(&self, no_grant: Place, place: Place) -> bool {
        let held = &mut *self.held.lock();
        let is_small = held.peak <= self.memory.bytes(1);
        if is_small {
            (held.grant, held.granted) = (Some(no_grant), 0);
            (held.place, held.may_borrow) = (Some(place), true);
            self.borrow(held, held.total);
        }
        is_small
    }

    pub fn statement(&self) -> u64 {
        self.account.id()
    }

    /// How another run could take less memory than this one, if it could. It takes no lock.
    pub fn better_fitting(&self) -> Option<Fitting> {
        let learnt = self.account.fitting();
        // If batches that fit were not enough, all that is left is to have fewer of them.
        let needs_one_thread = learnt.needs_one_thread || self.fitting.rows.is_some();
        Some(Fitting { needs_one_thread, ..learnt }).filter(|&better| better != self.fitting)
    }

    pub fn is_alone(&self) -> bool {
        self.class == Class::Alone
    }

    /// Whether it is this query's own fault that the node has no room for a block of `bytes`, with which the worker's
    /// heap would have `worker_bytes`. It takes no lock.
    pub fn is_too_large_at(&self, worker_bytes: usize, bytes: usize) -> bool {
        bytes >= self.memory.bytes(HOPELESS_BLOCK_PERCENT)
            || worker_bytes >= self.first_heap_bytes[0] + self.memory.bytes(GUILTY_GROWTH_PERCENT)
                && !self.memory.was_crowded.load(Relaxed)
    }

    /// Ends the query, because the node is full with a worker of `worker_bytes`.
    fn stop(&self, worker_bytes: usize) {
        if !self.stopped.is_cancelled() {
            self.is_crowded_out.store(!self.is_too_large_at(worker_bytes, 0), Relaxed);
            self.stopped.cancel();
        }
    }

    /// Ends the query with `error`, whatever its operators make of that.
    pub(super) fn fail(&self, error: Error) {
        if !self.unwanted.is_cancelled() {
            self.failure.set(error).ok();
            self.stopped.cancel();
        }
    }

    pub(super) fn is_stopped_for_memory(&self) -> bool {
        self.stopped.is_cancelled() && self.failure.get().is_none()
    }

    pub(crate) fn is_unwanted(&self) -> bool {
        self.memory.sample();
        self.unwanted.is_cancelled()
    }

    /// Says whose fault it is that the query ran out of memory, if that is what `error` is.
    pub fn blame(&self, error: Error) -> Error {
        if error.kind() != ErrorKind::TooLarge {
            return error;
        }
        let may_fit_alone = !self.is_alone();
        if may_fit_alone || self.is_crowded_out.load(Relaxed) {
            Error::crowded_out(may_fit_alone)
        } else {
            error
        }
    }

    /// Makes the grant at least `bytes`, if that leaves `spare` hundredths free.
    fn widen(&self, held: &mut Held, bytes: usize, spare: usize) -> bool {
        let percent = self.memory.percent(bytes);
        if bytes > held.granted
            && held.grant.as_mut().is_some_and(|grant| grant.try_widen(percent, spare))
        {
            held.granted = self.memory.bytes(percent);
            self.repay(held);
        }
        bytes <= held.granted
    }

    /// What may be borrowed, by this query and all others together.
    fn reserve_bytes(&self) -> usize {
        let memory = &self.memory;
        let in_grants = memory.reserved_bytes().saturating_sub(memory.borrowed.load(Relaxed));
        let idle = memory.bytes(GRANTS_PERCENT).saturating_sub(in_grants);
        let may_use_idle = self.account.cpu() < YOUNG && !memory.near_limit.load(Relaxed);
        memory.bytes(RESERVE_PERCENT) + if may_use_idle { idle / 2 } else { 0 }
    }

    /// Takes from the reserve what the grant lacks of `bytes`.
    fn borrow(&self, held: &mut Held, bytes: usize) -> bool {
        let needed = bytes.saturating_sub(held.granted);
        let more = needed.saturating_sub(held.borrowed);
        let take = |all: usize| {
            let left = self.reserve_bytes().checked_sub(all.checked_add(more)?)?;
            (held.may_borrow && needed <= left).then_some(all + more)
        };
        let fits = more == 0 || self.memory.borrowed.fetch_update(Relaxed, Relaxed, take).is_ok();
        held.borrowed += if fits { more } else { 0 };
        fits
    }

    fn repay(&self, held: &mut Held) {
        let surplus = held.borrowed.saturating_sub(held.total.saturating_sub(held.granted));
        held.borrowed -= surplus;
        self.memory.borrowed.fetch_sub(surplus, Relaxed);
    }

    /// Whether there is room for the query to hold `bytes`. A small one does not bother with a grant.
    fn make_room(&self, held: &mut Held, bytes: usize) -> bool {
        // Borrowing must not give a query more than it could have alone: what it has not declared grows too.
        if bytes > self.memory.bytes(GRANTS_PERCENT) {
            return false;
        }
        let is_small = bytes <= self.memory.bytes(1);
        is_small && self.borrow(held, bytes)
            || self.widen(held, bytes, 0)
            || self.borrow(held, bytes)
    }

    /// Whether an operator that holds `has` bytes should spill instead of taking `more`.
    ///
    /// Only an operator that asks can be told to spill, and one that is refused its first batch
    /// fails. So each is sure of an even part of a third of the query's room, and may have more
    /// while the query holds less than half. The slack is for what cannot spill, which includes the
    /// act of spilling.
    fn should_spill(&self, held: &mut Held, has: usize, more: usize) -> bool {
        if has == 0 {
            return false;
        }
        if self.memory.near_limit.load(Relaxed) && has >= MIN_SPILL_BYTES {
            return true;
        }
        let total = held.total.saturating_add(more);
        if total > self.memory.bytes(1) {
            self.widen(held, total.saturating_mul(2).min(self.fair_bytes()), SPARE_PERCENT);
        }
        let of_reserve = if held.may_borrow { RESERVE_PERCENT / 2 } else { 0 };
        let room = held.granted.max(self.memory.bytes(of_reserve)).min(self.fair_bytes());
        // The program leaves a small node less than its grants, and a sort doubles as it spills. A query that has
        // had to start again, alone, goes by what is left.
        let room = match self.memory.node_bytes.checked_sub(UNCACHED_BYTES) {
            Some(left) if self.class == Class::Alone => room.min(left.max(LEAST_SPILLING_BYTES)),
            _ => room,
        };
        // Spilling copies long texts several times, and declares none of those copies.
        let room = if self.fitting.rows.is_some() { room / 3 } else { room };
        has + more > room / 3 / held.spillers.len() && total > room / 2
    }

    /// Whether an operator that held `had` bytes has just doubled, and doing so again could kill the node.
    ///
    /// A hash table declares its new size afterwards. While it moves it holds the old table and the new,
    /// in one step that nothing can stop, so the time to refuse it is the step before. Each thread has
    /// such a table and they fill together, so it is all that the query holds that would treble.
    fn could_not_double_again(&self, held: &Held, had: usize, more: usize) -> bool {
        let total = held.total.saturating_add(more);
        let has_doubled = more.abs_diff(had) < had / 16 && more >= total / 16;
        has_doubled && total.saturating_mul(3) > self.memory.bytes(SPILL_AT_PERCENT)
    }

    fn add(&self, held: &mut Held, reservation: &MemoryReservation, bytes: usize) {
        held.total += bytes;
        held.spillers.entry(reservation.consumer().id()).and_modify(|has| *has += bytes);
        self.memory.reserved.fetch_add(bytes, Relaxed);
        if held.total > held.peak {
            held.peak = held.total;
            self.account.note(|profile| profile.peak_bytes = profile.peak_bytes.max(held.peak));
        }
    }
}

/// Whether this is the part of an aggregate that combines the rows of its spilt runs, and so cannot spill. It asks
/// under the same name as their merge, which has the rest of what the operator `has`, and takes until it is refused.
fn is_replay(reservation: &MemoryReservation, has: usize) -> bool {
    reservation.size() < has / 2 && reservation.consumer().name().contains("AggregateStream")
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
        let held = &mut *self.held.lock();
        self.make_room(held, held.total + bytes);
        self.add(held, reservation, bytes);
    }

    fn shrink(&self, reservation: &MemoryReservation, bytes: usize) {
        let mut held = self.held.lock();
        held.total -= bytes;
        held.spillers.entry(reservation.consumer().id()).and_modify(|has| *has -= bytes);
        self.memory.reserved.fetch_sub(bytes, Relaxed);
        self.repay(&mut held);
    }

    fn try_grow(
        &self,
        reservation: &MemoryReservation,
        bytes: usize,
    ) -> datafusion::common::Result<()> {
        scheduler::yield_soon_if_due();
        self.memory.sample();
        if self.stopped.is_cancelled() {
            return Err(Error::stopped().into());
        }
        // A repartition would spill a batch without columns, and leave its file open for being empty.
        if bytes == 0 {
            return Ok(());
        }
        let held = &mut *self.held.lock();
        let spiller_has = held.spillers.get(&reservation.consumer().id()).copied();
        let refused = match spiller_has {
            Some(has) if is_replay(reservation, has) => false,
            Some(has) => self.should_spill(held, has, bytes),
            None => self.could_not_double_again(held, reservation.size(), bytes),
        };
        if refused || !self.make_room(held, held.total.saturating_add(bytes)) {
            let is_pressed = refused && self.memory.near_limit.load(Relaxed);
            self.is_crowded_out.store(is_pressed && self.memory.was_crowded.load(Relaxed), Relaxed);
            return resources_err!(
                "{} needs {} more, the query holds {}, and this node's --memory allows it {}",
                reservation.consumer().name(),
                human_readable_size(bytes),
                human_readable_size(held.total),
                human_readable_size(self.memory.bytes(GRANTS_PERCENT))
            );
        }
        self.add(held, reservation, bytes);
        Ok(())
    }

    fn reserved(&self) -> usize {
        self.held.lock().total
    }

    fn memory_limit(&self) -> MemoryLimit {
        MemoryLimit::Finite(self.fair_bytes())
    }
}

impl fmt::Display for Share {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "a {:?} query's share of {}", self.class, human_readable_size(self.fair_bytes()))
    }
}
