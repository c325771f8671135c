//! Which query gets a thread next: the one that has had the least so far.
//!
//! Nobody knows how long a query will take, but most are short, and one that has run for long will
//! most likely run for long yet. So least attained service comes close to shortest first, without any
//! estimate: a look-up goes before a question that has had 50 ms, and that before a scan. Only time on a core counts.
//! Four threads on a quarter of a core are held for sixteen times that, and a light question would seem long.
//!
//! Tokio would serve tasks in turn, so DataFusion's tasks are [taken from it](Adopt) as they are spawned,
//! and run here for a [`SLICE`] at a time. Some operators cannot stop within a slice, such as a sort.
//! So a query that has had [`FOREGROUND_TIME`] moves to a second set of threads, which leave their
//! [cores](super::cores) to the first, and which the kernel interrupts for it. They keep a part of each core, so no
//! flood of small queries can starve a large one. The tasks of a job go there almost at once. There, a client's
//! queries [take turns](Scheduler::whose_turn) with those that other clients have sent since.
//!
//! Planning does not stop at all, and can take minutes. If every thread is held like that, another stands in.
//! The [fast path](super::fast_path) has a third set of threads, which start when it is first used.

use std::any::Any;
use std::cell::RefCell;
use std::collections::VecDeque;
use std::panic::{AssertUnwindSafe, catch_unwind};
use std::pin::Pin;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::Relaxed};
use std::sync::{Arc, Once};
use std::task::{Context, Poll, Waker};
use std::time::{Duration, Instant};
use std::{io, mem, thread};

use datafusion::common::runtime::{JoinSetTracer, SpawnedTask, set_join_set_tracer};
use datafusion::common::{DataFusionError, internal_err};
use futures::FutureExt;
use futures::future::BoxFuture;
use parking_lot::{Condvar, Mutex, MutexGuard};
use tokio::runtime::Handle;
use tokio::task::coop;

use super::account::{Account, now, thread_cpu};
use super::admission::{FAST_PATH_PLACES, User};
use super::cores::{Cores, has_had_little};
use super::memory::Share;
use super::quota::{available_cores, ration};
use super::threads::{Thread, Waste};

/// How long a task keeps its thread, if it can stop.
const SLICE: Duration = Duration::from_millis(4);

/// A thread that has had no task for this long is idle.
const IDLE: Duration = Duration::from_millis(20);

/// A query leaves the foreground once it has had every thread for this long.
const FOREGROUND_TIME: Duration = Duration::from_millis(500);
/// A job has had much more elsewhere, so its tasks leave once they have had one thread for this long. Most on a large
/// swarm need less, so they also leave while the cores [are scarce](Cores::are_scarce).
const FOREGROUND_TIME_OF_SCANS: Duration = Duration::from_millis(50);

/// The background gets about a quarter of a core that the foreground also wants.
const BACKGROUND_NICENESS: i32 = 5;

/// Waiting this many seconds makes up for having had every thread for one. So even the largest query
/// gets about this fraction of the node, however many smaller ones come.
const AGEING: u32 = 32;

/// A task that has had less than this goes first, whatever its query has had. Most such tasks only send
/// a request to the store or take its reply, which another query may be waiting for too.
const BRIEF: Duration = Duration::from_micros(500);

/// Threads that have taken no task for this long, while one of them waits for the disk, get a stand-in.
const STUCK: Duration = Duration::from_millis(100);
/// A stand-in then takes tasks for this long.
const STAND_IN_TIME: Duration = Duration::from_secs(1);

/// Threads that all compute without a break get a stand-in after this long, and later if only long queries
/// wait, since long steps are usual among those.
const HOGGED: Duration = Duration::from_millis(500);
const HOGGED_FOR_LONG_QUERIES: Duration = Duration::from_secs(5);
/// Such a stand-in stays for longer, since the others are seldom back soon.
const HOGGED_STAND_IN_TIME: Duration = Duration::from_secs(5);
/// A statement that has had less than this has at most been parsed.
const NEW: Duration = Duration::from_millis(20);
/// No set grows by more than this for that reason.
const MOST_STAND_INS: u32 = 32;

/// The process should end once the threads that are [written off](super::threads) have used this much of a
/// processor, if that costs little. It is about what a new process takes to open the tables and fill its cache.
const MOST_CPU_IN_VAIN: Duration = Duration::from_secs(4);
/// Otherwise it should when one has been written off for this long, or there are so many.
const STUCK_AT_MOST: Duration = Duration::from_secs(300);
const MOST_STUCK_THREADS: usize = 32;

/// Planning recurses as deep as the SQL is nested. Only the pages that it touches cost memory.
pub(super) const STACK_BYTES: usize = 64 << 20;

#[derive(Debug)]
pub(super) struct Scheduler {
    threads: u32,
    runtime: Handle,
    on_idle: fn(),
    /// For how long all tasks have had threads.
    thread_nanos: AtomicU64,
    /// One for each [`Set`].
    pools: [Pool; 3],
    /// Locked after a pool, if both are.
    cores: Mutex<Cores>,
    /// Whether they [were scarce](Cores::are_scarce) as the last step began. It can be read without their lock.
    were_scarce: AtomicBool,
    fast_path_started: Once,
    all: Mutex<Vec<Member>>,
}

/// A thread, with its set and the end of its time if it is a stand-in.
type Member = (Arc<Thread>, Set, Option<Instant>);

/// A set of threads.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
enum Set {
    Foreground,
    Background,
    FastPath,
}

const SETS: [Set; 3] = [Set::Foreground, Set::Background, Set::FastPath];

#[derive(Debug, Default)]
struct Pool {
    ready: Mutex<Ready>,
    has_work: Condvar,
}

#[derive(Debug, Default)]
struct Ready {
    brief: VecDeque<Runnable>,
    /// The other tasks, in a queue for each query. None is empty.
    by_query: Vec<VecDeque<Runnable>>,
    last_taken: Option<Instant>,
    /// Counts up to [`AGEING`], again and again.
    turn: u32,
    /// The client that last had a turn, in the background.
    last_client: User,
    /// The threads that have started, and how many of those wait for a task.
    threads: u32,
    idle_threads: u32,
    /// Whether the last thread that went idle did so for want of a core, and how many now wait for one. Those look
    /// again by themselves, so waking another would only interrupt the threads that have the cores.
    lacks_core: bool,
    threads_without_cores: u32,
    is_closed: bool,
}

impl Ready {
    fn has_tasks(&self) -> bool {
        !self.brief.is_empty() || !self.by_query.is_empty()
    }

    /// A task of a statement that is still [`NEW`]. A light one must not wait for a whole crowd, whose tasks all seem
    /// brief until their first long step, and whose queries all gain by waiting. One turn in [`AGEING`] is left to
    /// the usual order, so that a flood of new statements starves nobody.
    fn take_of_new_statement(&mut self) -> Option<Runnable> {
        self.turn = (self.turn + 1) % AGEING;
        (self.turn > 0).then_some(())?;
        let is_new = |task: &Runnable| task.metadata().query.account.cpu() < NEW;
        if let Some(first) = self.brief.iter().position(is_new) {
            return self.brief.remove(first);
        }
        self.take_of_query(self.by_query.iter().position(|queue| is_new(&queue[0]))?)
    }

    /// The next task of the query at this `place`.
    fn take_of_query(&mut self, place: usize) -> Option<Runnable> {
        let task = self.by_query[place].pop_front();
        self.by_query.retain(|queue| !queue.is_empty());
        task
    }

    /// Whether every thread has been in one step for this long.
    fn is_held_for(&self, time: Duration) -> bool {
        self.idle_threads == 0 && self.last_taken.is_some_and(|at| now() - at > time)
    }
}

type Runnable = async_task::Runnable<Owner>;

#[derive(Debug)]
struct Owner {
    query: Arc<Share>,
    /// For how long this task alone has had a thread.
    thread_nanos: Arc<AtomicU64>,
}

/// What a thread is doing.
struct Slice {
    scheduler: Arc<Scheduler>,
    query: Arc<Share>,
    ends: Instant,
}

thread_local! {
    static CURRENT: RefCell<Option<Slice>> = const { RefCell::new(None) };
}

/// What `look` makes of the query that this thread is working for, if there is one. It can be called from
/// anywhere, even from inside the allocator while a thread ends.
pub fn with_current_query<T>(look: impl FnOnce(&Share) -> T) -> Option<T> {
    let look = |slice: &RefCell<Option<Slice>>| {
        slice.try_borrow().ok()?.as_ref().map(|it| look(&it.query))
    };
    CURRENT.try_with(look).ok().flatten()
}

/// If this task's slice is over, makes it yield at its next chance. DataFusion's streams do so when
/// tokio's budget for the task is spent, which would otherwise take 128 batches.
pub(super) fn yield_soon_if_due() {
    let is_due = CURRENT.with_borrow(|slice| slice.as_ref().is_some_and(|it| now() >= it.ends));
    if is_due {
        let mut nobody = Context::from_waker(Waker::noop());
        for _ in 0..=u8::MAX {
            let Poll::Ready(unit) = coop::poll_proceed(&mut nobody) else { break };
            unit.made_progress();
        }
    }
}

/// For a thread of a query to call now and then while it is blocked. Others may be blocked on its locks,
/// so it is the queues that show whether more threads are needed.
pub(super) fn relieve_if_stuck() {
    let Some(this) = CURRENT.with_borrow(|it| Some(Arc::clone(&it.as_ref()?.scheduler))) else {
        return;
    };
    for set in SETS {
        let mut ready = this.pool(set).ready.lock();
        if ready.has_tasks() && ready.last_taken.is_none_or(|at| now() - at > STUCK) {
            ready.last_taken = Some(now());
            drop(ready);
            // If there can be no more threads, the tasks wait until the disk is given up.
            this.add_thread(set, Some(now() + STAND_IN_TIME)).ok();
        }
    }
}

impl Scheduler {
    /// Starts both sets of `threads`. Tasks use the timers and the blocking threads of `runtime`.
    pub(super) fn start(
        threads: usize,
        runtime: &Handle,
        on_idle: fn(),
    ) -> io::Result<Arc<Scheduler>> {
        // It fails only because it has been done before.
        set_join_set_tracer(&Adopt).ok();
        let (thread_nanos, pools, all) = Default::default();
        let (threads, runtime, fast_path_started) = (threads as u32, runtime.clone(), Once::new());
        let scheduler = Arc::new(Scheduler {
            threads,
            runtime,
            on_idle,
            thread_nanos,
            pools,
            cores: Mutex::new(Cores::new(1)),
            were_scarce: AtomicBool::new(false),
            fast_path_started,
            all,
        });
        scheduler.count_cores();
        for set in (0..threads).flat_map(|_| [Set::Foreground, Set::Background]) {
            scheduler.add_thread(set, None).inspect_err(|_| scheduler.close())?;
        }
        Ok(scheduler)
    }

    fn pool(&self, set: Set) -> &Pool {
        &self.pools[set as usize]
    }

    pub(super) fn open_fast_path(self: &Arc<Self>) {
        let start =
            || (0..FAST_PATH_PLACES).for_each(|_| drop(self.add_thread(Set::FastPath, None)));
        self.fast_path_started.call_once(start);
    }

    /// Whether a new query would have to wait for work that does not yield.
    pub(super) fn is_hogged(&self) -> bool {
        let ready = self.pool(Set::Foreground).ready.lock();
        ready.threads > self.threads || ready.is_held_for(STUCK)
    }

    /// Adds a thread where tasks wait because all the others are in steps that do not end.
    pub(super) fn relieve_if_hogged(self: &Arc<Self>) {
        for set in SETS {
            let mut ready = self.pool(set).ready.lock();
            let mut waiting =
                ready.brief.iter().chain(ready.by_query.iter().flat_map(|it| it.front()));
            let are_long = set == Set::Background
                && waiting.all(|task| self.is_long(&task.metadata().query.account));
            let patience = if are_long { HOGGED_FOR_LONG_QUERIES } else { HOGGED };
            let is_hogged = ready.has_tasks() && ready.is_held_for(patience);
            if is_hogged && ready.threads < self.threads + MOST_STAND_INS {
                ready.last_taken = Some(now());
                // Any statement that has yet to begin may hold a thread too, so none waits for the others.
                let is_new = |task: &&Runnable| task.metadata().query.account.cpu() < NEW;
                let new = ready.brief.iter().filter(is_new).count() as u32;
                let room = self.threads + MOST_STAND_INS - ready.threads - 1;
                drop(ready);
                self.add_thread(set, Some(now() + HOGGED_STAND_IN_TIME)).ok();
                for _ in 0..new.saturating_sub(1).min(room) {
                    self.add_thread(set, Some(now() + STUCK)).ok();
                }
            }
        }
    }

    /// Looks at the threads that are in long steps, and replaces those that work for nobody.
    pub(super) fn inspect_threads(self: &Arc<Self>) {
        let mut written_off = self.all.lock().clone();
        written_off.retain(|(thread, ..)| thread.inspect());
        for (_, set, until) in written_off {
            self.pool(set).ready.lock().threads -= 1;
            self.add_thread(set, until).ok();
        }
    }

    /// That of each thread that is written off.
    pub(super) fn waste(&self) -> Vec<Waste> {
        self.all.lock().iter().filter_map(|(thread, ..)| thread.waste()).collect()
    }

    /// Whether the process should end for the sake of threads that are written off.
    pub(super) fn threads_are_stuck(&self, is_eager: bool) -> bool {
        let stuck = self.waste();
        stuck.len() >= MOST_STUCK_THREADS
            || stuck.iter().any(|it| it.time > STUCK_AT_MOST)
            || is_eager && stuck.iter().map(|it| it.cpu).sum::<Duration>() > MOST_CPU_IN_VAIN
    }

    /// The cores can change under a running process.
    pub(super) fn count_cores(&self) {
        let counted = (available_cores(), ration());
        let mut cores = self.cores.lock();
        (cores.count, cores.ration) = counted;
    }

    fn add_thread(self: &Arc<Self>, set: Set, until: Option<Instant>) -> io::Result<()> {
        let this = Arc::clone(self);
        let name = if set == Set::Background { "query-long" } else { "query" };
        let thread = thread::Builder::new().name(name.into()).stack_size(STACK_BYTES);
        thread.spawn(move || this.work(set, until)).map(drop)
    }

    /// Ends the threads, each when its slice is over, and with them all tasks.
    pub(super) fn close(&self) {
        for pool in &self.pools {
            let mut ready = pool.ready.lock();
            ready.is_closed = true;
            let _tasks = (mem::take(&mut ready.brief), mem::take(&mut ready.by_query));
            // Dropping a task may wake another, so it cannot be done under the lock.
            drop(ready);
            pool.has_work.notify_all();
        }
    }

    /// Starts `work` as a task of `query`. Dropping the task cancels it, and awaiting it passes on a
    /// panic. It gives `None` if the scheduler was closed.
    pub(super) fn spawn<T: Send + 'static>(
        self: &Arc<Self>,
        query: Arc<Share>,
        work: BoxFuture<'static, T>,
    ) -> impl Future<Output = Option<T>> + Send + use<T> {
        let (this, owner) = (Arc::clone(self), Owner { query, thread_nanos: Arc::default() });
        let builder = async_task::Builder::new().propagate_panic(true).metadata(owner);
        let (runnable, task) =
            builder.spawn(|_| DroppedSafely(Some(work)), move |task| this.enqueue(task));
        runnable.schedule();
        task.fallible()
    }

    /// For how long queries other than that of `account` have had all the threads.
    pub(super) fn time_for_others(&self, account: &Account) -> Duration {
        let at_once = self.cores.lock().count.min(self.threads as usize);
        Duration::from_nanos(self.thread_nanos.load(Relaxed)).saturating_sub(account.thread_time())
            / at_once as u32
    }

    /// What `query` has computed, with its steps that are under way.
    pub(super) fn cpu_so_far(&self, query: &Share) -> Duration {
        let all = self.all.lock();
        query.account.cpu()
            + all.iter().filter_map(|it| it.0.cpu_in_step_of(query)).sum::<Duration>()
    }

    fn is_long(&self, account: &Account) -> bool {
        account.cpu() > FOREGROUND_TIME * self.threads
    }

    fn enqueue(&self, task: Runnable) {
        let Owner { query, thread_nanos } = task.metadata();
        let account = &query.account;
        let gives_way =
            || account.cpu() > FOREGROUND_TIME_OF_SCANS || self.were_scarce.load(Relaxed);
        let is_long = self.is_long(account) || account.traffic().is_of_a_scan() && gives_way();
        let pool = self.pool(match query.fast_path {
            Some(_) => Set::FastPath,
            None if is_long => Set::Background,
            None => Set::Foreground,
        });
        query.account.task_is_ready();
        let mut ready = pool.ready.lock();
        if ready.is_closed {
            drop(ready);
            // Whoever woke the task may hold a lock that dropping it takes, as in a repartition.
            thread::Builder::new().stack_size(STACK_BYTES).spawn(move || drop(task)).ok();
            return;
        }
        let is_its = |queue: &&mut VecDeque<Runnable>| Arc::ptr_eq(query_of(queue), query);
        if Duration::from_nanos(thread_nanos.load(Relaxed)) < BRIEF {
            ready.brief.push_back(task);
        } else if let Some(queue) = ready.by_query.iter_mut().find(is_its) {
            queue.push_back(task);
        } else {
            ready.by_query.push([task].into());
        }
        let lacks_core = ready.lacks_core && ready.threads_without_cores > 0;
        drop(ready);
        if !lacks_core {
            pool.has_work.notify_one();
        }
    }

    /// The least goes first. That is a query that has been cancelled, since it frees its memory by running.
    ///
    /// A scan comes to the background early. It counts as having had all of its time in the foreground, or each new
    /// job would go before the statements that really have.
    fn rank(&self, set: Set, query: &Share) -> Option<Instant> {
        let account = &query.account;
        let came_early = set == Set::Background && account.traffic().is_of_a_scan();
        let had = account.cpu() / self.threads + FOREGROUND_TIME * u32::from(came_early);
        let rank = || account.opened() + had * AGEING;
        (!query.unwanted.is_cancelled()).then(rank)
    }

    /// The query that goes next, by its place in `ready`.
    ///
    /// A client's queries that have waited for memory are older than whatever came meanwhile, and have had less.
    /// Each in turn would pass another client's. So in the background they have only every other turn beside that.
    fn whose_turn(&self, set: Set, ready: &mut Ready) -> Option<usize> {
        let query = |n: &usize| &**query_of(&ready.by_query[*n]);
        let (all, rank) = (0..ready.by_query.len(), |n: &usize| self.rank(set, query(n)));
        let mut next = all.clone().min_by_key(rank)?;
        let first = &query(&next).account;
        if set == Set::Background && first.user().is_client() && rank(&next).is_some() {
            let is_passed = |n: &usize| {
                let (other, user) = (&query(n).account, query(n).account.user());
                user.is_client() && user != first.user() && other.opened() >= first.opened()
            };
            if *first.user() == ready.last_client {
                next = all.filter(is_passed).min_by_key(rank).unwrap_or(next);
            }
            ready.last_client = query(&next).account.user().clone();
        }
        Some(next)
    }

    fn take(&self, set: Set, ready: &mut Ready) -> Option<Runnable> {
        ready.take_of_new_statement().or_else(|| ready.brief.pop_front()).or_else(|| {
            let first = self.whose_turn(set, ready)?;
            ready.take_of_query(first)
        })
    }

    /// A task of the foreground that need not wait for a core.
    fn take_light(&self, ready: &mut Ready) -> Option<Runnable> {
        let is_light = |task: &Runnable| has_had_little(&task.metadata().query);
        if let Some(first) = ready.brief.iter().position(is_light) {
            return ready.brief.remove(first);
        }
        let light = ready.by_query.iter().enumerate().filter(|(_, queue)| is_light(&queue[0]));
        let first = light.min_by_key(|(_, queue)| self.rank(Set::Foreground, query_of(queue)))?.0;
        ready.take_of_query(first)
    }

    /// Waits for a task and a core, unless the scheduler is closed or the thread's time is up. Also says when
    /// the step began.
    fn next(&self, set: Set, until: Option<Instant>) -> Option<(Runnable, Instant)> {
        let pool = self.pool(set);
        let (mut ready, mut has_rested) = (pool.ready.lock(), false);
        while !ready.is_closed && until.is_none_or(|it| now() < it) {
            let (mut cores, started, is_background) =
                (self.cores.lock(), now(), set == Set::Background);
            ready.last_taken = Some(started);
            // Stand-ins and the fast path are there for when the threads that have the cores are held.
            let may_wait = until.is_none() && set != Set::FastPath;
            let lacks_core =
                may_wait && ready.has_tasks() && !cores.has_room(is_background, started);
            let task = match lacks_core {
                false => self.take(set, &mut ready),
                true if is_background => None,
                true => self.take_light(&mut ready),
            };
            if let Some(task) = task {
                cores.begin(Arc::clone(&task.metadata().query), is_background, started);
                self.were_scarce.store(cores.are_scarce(started), Relaxed);
                return Some((task, started));
            }
            if !is_background && !lacks_core && cores.holds_back_the_background() {
                self.pool(Set::Background).has_work.notify_all();
            }
            drop(cores);
            // The foreground is always woken, since a light statement waits for nothing there.
            ready.lacks_core = lacks_core && is_background;
            ready.threads_without_cores += u32::from(lacks_core);
            ready.idle_threads += 1;
            match until {
                Some(until) => _ = pool.has_work.wait_until(&mut ready, until),
                None if lacks_core => _ = pool.has_work.wait_for(&mut ready, IDLE),
                None if has_rested => pool.has_work.wait(&mut ready),
                None => has_rested = pool.has_work.wait_for(&mut ready, IDLE).timed_out(),
            }
            ready.threads_without_cores -= u32::from(lacks_core);
            if has_rested && !ready.has_tasks() {
                MutexGuard::unlocked(&mut ready, self.on_idle);
            }
            ready.idle_threads -= 1;
        }
        ready.threads -= 1;
        // It may have been woken for a task that it now leaves.
        pool.has_work.notify_one();
        None
    }

    fn work(self: Arc<Self>, set: Set, until: Option<Instant>) {
        // Only on Linux does this apply to the thread and not to the whole process.
        if set == Set::Background && cfg!(target_os = "linux") {
            rustix::process::nice(BACKGROUND_NICENESS).ok();
        }
        let thread = Arc::new(Thread::current());
        self.all.lock().push((Arc::clone(&thread), set, until));
        self.pool(set).ready.lock().threads += 1;
        while let Some((task, started)) = self.next(set, until) {
            let query = Arc::clone(&task.metadata().query);
            let thread_nanos = Arc::clone(&task.metadata().thread_nanos);
            let (account, scheduler) = (query.account.clone(), Arc::clone(&self));
            let cpu_before = thread_cpu();
            account.task_starts();
            thread.begin_step(Arc::clone(&query), started, cpu_before);
            CURRENT.set(Some(Slice {
                scheduler,
                query: Arc::clone(&query),
                ends: started + SLICE,
            }));
            // This gives the task a fresh budget, as one of the runtime's own would have.
            self.runtime.block_on(async { task.run() });
            drop(CURRENT.take());
            let is_written_off = thread.end_step();
            let (took, cpu) = (now() - started, thread_cpu().saturating_sub(cpu_before));
            self.cores.lock().end(&query, started, took, cpu);
            thread_nanos.fetch_add(took.as_nanos() as u64, Relaxed);
            self.thread_nanos.fetch_add(took.as_nanos() as u64, Relaxed);
            account.task_stops(took, cpu);
            if is_written_off {
                break;
            }
        }
        self.all.lock().retain(|(other, ..)| !Arc::ptr_eq(other, &thread));
    }
}

fn query_of(queue: &VecDeque<Runnable>) -> &Arc<Share> {
    &queue[0].metadata().query
}

/// A panic while a task is dropped would end the process. Under tokio it does not.
struct DroppedSafely<T>(Option<BoxFuture<'static, T>>);

impl<T> Future for DroppedSafely<T> {
    type Output = T;

    fn poll(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<T> {
        self.0.as_mut().expect("it is there until it is dropped").poll_unpin(context)
    }
}

impl<T> Drop for DroppedSafely<T> {
    fn drop(&mut self) {
        catch_unwind(AssertUnwindSafe(|| self.0 = None)).ok();
    }
}

/// Starts `work` as a task of the query that this thread is working for, if there is one. Unlike DataFusion's way, that
/// wakes no thread of tokio's. Dropping the future cancels it.
pub(crate) fn spawn<T: Send + 'static>(
    work: impl Future<Output = Result<T, DataFusionError>> + Send + 'static,
) -> BoxFuture<'static, Result<T, DataFusionError>> {
    match current() {
        Some((scheduler, query)) => {
            let task = scheduler.spawn(query, work.boxed());
            task.map(|it| it.unwrap_or_else(|| internal_err!("the scheduler has closed"))).boxed()
        }
        None => SpawnedTask::spawn(work)
            .map(|it| it.unwrap_or_else(|error| internal_err!("a task was cut short: {error}")))
            .boxed(),
    }
}

fn current() -> Option<(Arc<Scheduler>, Arc<Share>)> {
    let parent = |it: &Slice| (Arc::clone(&it.scheduler), Arc::clone(&it.query));
    CURRENT.with_borrow(|slice| slice.as_ref().map(parent))
}

/// Makes each task that DataFusion spawns a part of the query that spawned it, so that no plan has to
/// carry the means. What tokio is left with only waits for that task.
struct Adopt;

type Outcome = Box<dyn Any + Send>;

impl JoinSetTracer for Adopt {
    fn trace_future(&self, work: BoxFuture<'static, Outcome>) -> BoxFuture<'static, Outcome> {
        let Some((scheduler, query)) = current() else { return work };
        let task = scheduler.spawn(query, work);
        Box::pin(async {
            match task.await {
                Some(outcome) => outcome,
                None => std::future::pending().await,
            }
        })
    }

    /// Such work only reads and writes spill files.
    fn trace_block(
        &self,
        work: Box<dyn FnOnce() -> Outcome + Send>,
    ) -> Box<dyn FnOnce() -> Outcome + Send> {
        work
    }
}
