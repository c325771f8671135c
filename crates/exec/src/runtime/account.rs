//! What a statement has used so far, and where its time went.
//!
//! The [scheduler](super::scheduler) goes by the first. The second is for whoever asks why a query was
//! slow. An account lasts for all attempts at its statement, so starting again earns no priority.

use std::fmt;
use std::sync::atomic::{AtomicBool, AtomicU64, AtomicUsize, Ordering::Relaxed};
use std::sync::{Arc, OnceLock};
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use rustix::time::{ClockId, clock_gettime};

use super::{Traffic, User};
use crate::error::{Error, ErrorKind};

/// The machine's own clock. Threads take real time even where the store and its clock are simulated.
#[expect(clippy::disallowed_methods, reason = "it only orders the work of real threads")]
pub(super) fn now() -> Instant {
    Instant::now()
}

/// How much of a processor this thread has had.
pub fn thread_cpu() -> Duration {
    clock_gettime(ClockId::ThreadCPUTime).try_into().unwrap_or_default()
}

/// The account of one statement, or of one job's tasks on this node. Clones share everything.
#[derive(Debug, Clone, Default)]
pub struct Account(Arc<Entries>);

#[derive(Debug, Default)]
struct Entries {
    /// By which the node and its worker know the statement.
    id: u64,
    user: User,
    opened: OnceLock<Instant>,
    cpu_nanos: AtomicU64,
    /// The parts of its [`Fitting`], which the allocator reads without a lock. No rows means no limit.
    fitting_rows: AtomicUsize,
    needs_one_thread: AtomicBool,
    can_go_elsewhere: AtomicBool,
    traffic: Traffic,
    state: Mutex<State>,
}

#[derive(Debug, Default)]
struct State {
    profile: Profile,
    ready_tasks: usize,
    running_tasks: usize,
    /// Set while some task is ready and none is running.
    preempted_since: Option<Instant>,
}

/// What the runs of a statement have shown that it must do with wide rows.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, serde::Serialize, serde::Deserialize)]
pub struct Fitting {
    /// The most rows that a batch should have.
    pub rows: Option<usize>,
    /// Whether even one row on each thread is too much.
    pub needs_one_thread: bool,
}

/// Where a statement's time went on this node. The first four follow one another, and what is left of
/// the wait was spent running here.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, serde::Serialize, serde::Deserialize)]
pub struct Profile {
    /// Waiting to be admitted.
    pub queue: Duration,
    /// Reading the ledgers of its tables, and the indexes of their packs.
    pub ledger: Duration,
    /// Planning, which includes running small parts of the query.
    pub plan: Duration,
    /// Waiting for the swarm.
    pub swarm: Duration,
    /// The time, in any of those or afterwards, in which it was ready and other queries had every thread.
    pub preempted: Duration,
    /// The time that threads spent on it, added up.
    pub cpu: Duration,
    /// The most memory that it declared.
    pub peak_bytes: usize,
    /// How often it was started again for want of memory.
    pub restarts: u32,
}

impl Account {
    /// An empty account, for a statement that takes its turns as one of `user`'s.
    pub fn of(user: User) -> Account {
        Account(Arc::new(Entries { user, ..Entries::default() }))
    }

    pub fn numbered(id: u64, user: User) -> Account {
        Account(Arc::new(Entries { id, user, ..Entries::default() }))
    }

    pub fn id(&self) -> u64 {
        self.0.id
    }

    /// Adds what the worker's account has gained since it showed `counted`, which is brought up to date.
    pub fn add_growth(&self, counted: &mut Profile, shown: Profile) {
        let growth = |counted: &mut Duration, shown: Duration| {
            let growth = shown.saturating_sub(*counted);
            *counted += growth;
            growth
        };
        self.0.cpu_nanos.fetch_add(growth(&mut counted.cpu, shown.cpu).as_nanos() as u64, Relaxed);
        self.note(|profile| {
            profile.queue += growth(&mut counted.queue, shown.queue);
            profile.ledger += growth(&mut counted.ledger, shown.ledger);
            profile.plan += growth(&mut counted.plan, shown.plan);
            profile.preempted += growth(&mut counted.preempted, shown.preempted);
            profile.peak_bytes = profile.peak_bytes.max(shown.peak_bytes);
            profile.restarts += shown.restarts.saturating_sub(counted.restarts);
            counted.restarts = counted.restarts.max(shown.restarts);
        });
    }

    /// Where the time has gone so far.
    pub fn profile(&self) -> Profile {
        Profile { cpu: self.cpu(), ..self.0.state.lock().profile }
    }

    pub fn traffic(&self) -> &Traffic {
        &self.0.traffic
    }

    pub fn user(&self) -> &User {
        &self.0.user
    }

    /// Whether its client, if it is refused here, can ask another node.
    pub fn can_go_elsewhere(&self) -> bool {
        self.0.can_go_elsewhere.load(Relaxed)
    }

    pub fn note_can_go_elsewhere(&self, it_can: bool) {
        self.0.can_go_elsewhere.store(it_can, Relaxed);
    }

    /// When it was first worked for.
    pub(super) fn opened(&self) -> Instant {
        *self.0.opened.get_or_init(now)
    }

    pub(super) fn cpu(&self) -> Duration {
        Duration::from_nanos(self.0.cpu_nanos.load(Relaxed))
    }

    pub fn fitting(&self) -> Fitting {
        let rows = Some(self.0.fitting_rows.load(Relaxed)).filter(|&rows| rows > 0);
        Fitting { rows, needs_one_thread: self.0.needs_one_thread.load(Relaxed) }
    }

    pub fn note_fitting_rows(&self, rows: usize) {
        let fewer = |known| (known == 0 || rows < known).then_some(rows);
        self.0.fitting_rows.fetch_update(Relaxed, Relaxed, fewer).ok();
    }

    pub(super) fn note_need_of_one_thread(&self) {
        self.0.needs_one_thread.store(true, Relaxed);
    }

    /// Takes on what a run in another process has shown.
    pub fn note_fitting(&self, fitting: Fitting) {
        fitting.rows.into_iter().for_each(|rows| self.note_fitting_rows(rows));
        self.0.needs_one_thread.fetch_or(fitting.needs_one_thread, Relaxed);
    }

    /// Whether a run that began with that `fitting`, and ended in `error`, could do better with what it has learnt.
    pub fn may_fit_now(&self, error: &Error, fitting: Fitting) -> bool {
        matches!(error.kind(), ErrorKind::TooLarge | ErrorKind::Overloaded)
            && self.fitting() != fitting
    }

    /// Whether it has no task that runs or could.
    pub(super) fn is_idle(&self) -> bool {
        let state = self.0.state.lock();
        state.ready_tasks + state.running_tasks == 0
    }

    pub(super) fn is_running(&self) -> bool {
        self.0.state.lock().running_tasks > 0
    }

    /// Adds the time that `work` takes to one `part` of the profile.
    pub async fn time<T>(
        &self,
        part: fn(&mut Profile) -> &mut Duration,
        work: impl Future<Output = T>,
    ) -> T {
        let (started, outcome) = (now(), work.await);
        self.note(|profile| *part(profile) += now() - started);
        outcome
    }

    pub(super) fn note(&self, change: impl FnOnce(&mut Profile)) {
        change(&mut self.0.state.lock().profile);
    }

    pub(super) fn task_is_ready(&self) {
        self.change_tasks(|state| state.ready_tasks += 1);
    }

    pub(super) fn task_starts(&self) {
        self.change_tasks(|state| {
            state.ready_tasks -= 1;
            state.running_tasks += 1;
        });
    }

    pub(super) fn task_stops(&self, after: Duration) {
        self.0.cpu_nanos.fetch_add(after.as_nanos() as u64, Relaxed);
        self.change_tasks(|state| state.running_tasks -= 1);
    }

    fn change_tasks(&self, change: impl FnOnce(&mut State)) {
        let state = &mut *self.0.state.lock();
        change(state);
        if state.ready_tasks > 0 && state.running_tasks == 0 {
            state.preempted_since.get_or_insert_with(now);
        } else if let Some(since) = state.preempted_since.take() {
            state.profile.preempted += now() - since;
        }
    }
}

/// As the value of a `Server-Timing` header, which has times in milliseconds.
impl fmt::Display for Profile {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Profile { queue, ledger, plan, swarm, preempted, cpu, peak_bytes, restarts } = self;
        let names = ["queue", "ledger", "plan", "swarm", "preempted", "cpu"];
        for (name, time) in names.into_iter().zip([queue, ledger, plan, swarm, preempted, cpu]) {
            write!(f, "{name};dur={}, ", time.as_millis())?;
        }
        write!(f, "memory;desc={}MiB, restarts;desc={restarts}", peak_bytes >> 20)
    }
}
