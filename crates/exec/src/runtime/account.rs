//! What a statement has used so far, and where its time went.
//!
//! The [scheduler](super::scheduler) goes by the first. The second is for whoever asks why a query was
//! slow. An account lasts for all attempts at its statement, so starting again earns no priority.

use std::sync::atomic::{AtomicBool, AtomicU64, AtomicUsize, Ordering::Relaxed};
use std::sync::{Arc, OnceLock};
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use rustix::time::{ClockId, clock_gettime};

use super::{Activity, Profile, Traffic, User, with_current_query};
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
    /// For how long it has had threads, added up.
    thread_nanos: AtomicU64,
    /// The part of that in which they had a core.
    cpu_nanos: AtomicU64,
    /// The parts of its [`Fitting`], which the allocator reads without a lock. No rows means no limit.
    fitting_rows: AtomicUsize,
    needs_one_thread: AtomicBool,
    can_go_elsewhere: AtomicBool,
    /// The rows that its scans have set out to read, and those that they have been through.
    rows_to_scan: AtomicU64,
    rows_scanned: AtomicU64,
    /// How many of the bytes that it has read have been [put down to a task](Account::take_read_bytes).
    taken_bytes: AtomicU64,
    traffic: Traffic,
    state: Mutex<State>,
}

#[derive(Debug, Default)]
struct State {
    profile: Profile,
    /// How many it has of each [`Activity`].
    under_way: [usize; Activity::ALL.len()],
    /// The time up to which `profile` has them.
    counted_to: Option<Instant>,
}

impl State {
    fn count(&mut self, activity: Activity) -> &mut usize {
        self.catch_up();
        &mut self.under_way[activity as usize]
    }

    fn has(&self, activity: Activity) -> bool {
        self.under_way[activity as usize] > 0
    }

    fn catch_up(&mut self) {
        let now = now();
        let first = Activity::ALL.into_iter().find(|&activity| self.has(activity));
        if let Some((since, activity)) = self.counted_to.replace(now).zip(first) {
            *self.profile.time_of(activity) += now - since;
        }
    }
}

/// An [`Activity`] of a statement, which lasts until this is dropped.
#[derive(Debug)]
#[must_use]
pub struct UnderWay(Option<Account>, Activity);

impl UnderWay {
    /// For the query that this thread works for, if there is one.
    pub fn new(activity: Activity) -> UnderWay {
        let account = with_current_query(|query| query.account.clone());
        account.iter().for_each(|account| *account.0.state.lock().count(activity) += 1);
        UnderWay(account, activity)
    }
}

impl Drop for UnderWay {
    fn drop(&mut self) {
        self.0.iter().for_each(|account| *account.0.state.lock().count(self.1) -= 1);
    }
}

/// One partition of a scan, which counts towards the [progress](Account::scanned) of its query.
#[derive(Debug)]
pub struct Scanning {
    account: Option<Account>,
    expected_rows: u64,
    rows: AtomicU64,
    is_finished: AtomicBool,
}

impl Scanning {
    /// For the query that this thread works for, if there is one.
    pub fn new(expected_rows: u64) -> Scanning {
        let account = with_current_query(|query| query.account.clone());
        account.iter().for_each(|it| _ = it.0.rows_to_scan.fetch_add(expected_rows, Relaxed));
        Scanning { account, expected_rows, rows: 0.into(), is_finished: false.into() }
    }

    /// Notes that it has read, or ruled out, so many more `rows`.
    pub fn advance(&self, rows: u64) {
        self.rows.fetch_add(rows, Relaxed);
        self.account.iter().for_each(|it| _ = it.0.rows_scanned.fetch_add(rows, Relaxed));
    }

    /// Notes that it has come to its end. If it had fewer rows than expected, another partition has more.
    pub fn finish(&self) {
        self.is_finished.store(true, Relaxed);
    }
}

/// One that is given up, as when its query starts again, no longer counts.
impl Drop for Scanning {
    fn drop(&mut self) {
        if let Some(account) = self.account.as_ref().filter(|_| !self.is_finished.load(Relaxed)) {
            account.0.rows_to_scan.fetch_sub(self.expected_rows, Relaxed);
            account.0.rows_scanned.fetch_sub(self.rows.load(Relaxed), Relaxed);
        }
    }
}

/// What the runs of a statement have shown that it must do with wide rows.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, serde::Serialize, serde::Deserialize)]
pub struct Fitting {
    /// The most rows that a batch should have.
    pub rows: Option<usize>,
    /// Whether even one row on each thread is too much.
    pub needs_one_thread: bool,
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
        self.note(|profile| profile.add_growth(counted, shown));
    }

    /// Where the time has gone so far.
    pub fn profile(&self) -> Profile {
        let mut state = self.0.state.lock();
        state.catch_up();
        state.profile
    }

    /// The part of their rows that its scans have been through, if it has any.
    pub fn scanned(&self) -> Option<f64> {
        let (rows, all) = (self.0.rows_scanned.load(Relaxed), self.0.rows_to_scan.load(Relaxed));
        (all > 0).then(|| rows as f64 / all as f64)
    }

    /// What the query of this thread has read since this was last called. The tasks of a job share an account, and
    /// so count each byte once.
    pub fn take_read_bytes() -> u64 {
        let Some(this) = with_current_query(|query| query.account.clone()) else { return 0 };
        let read_bytes = this.profile().read_bytes;
        read_bytes.saturating_sub(this.0.taken_bytes.fetch_max(read_bytes, Relaxed))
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

    /// For how long it has had this process's threads, added up, whether or not those had a core.
    pub fn thread_time(&self) -> Duration {
        Duration::from_nanos(self.0.thread_nanos.load(Relaxed))
    }

    /// How much it has computed in this process. Unlike its [thread time](Account::thread_time), that is the same on
    /// a board that is throttled, or whose core is shared.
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
        !state.has(Activity::Ready) && !state.has(Activity::Running)
    }

    pub(super) fn is_running(&self) -> bool {
        self.0.state.lock().has(Activity::Running)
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
        *self.0.state.lock().count(Activity::Ready) += 1;
    }

    pub(super) fn task_starts(&self) {
        let mut state = self.0.state.lock();
        *state.count(Activity::Running) += 1;
        state.under_way[Activity::Ready as usize] -= 1;
    }

    /// It had its thread for the time that it `took`, and a core for `cpu` of that.
    pub(super) fn task_stops(&self, took: Duration, cpu: Duration) {
        self.0.thread_nanos.fetch_add(took.as_nanos() as u64, Relaxed);
        self.0.cpu_nanos.fetch_add(cpu.as_nanos() as u64, Relaxed);
        let mut state = self.0.state.lock();
        *state.count(Activity::Running) -= 1;
        state.profile.cpu += cpu;
        state.profile.core += took.saturating_sub(cpu);
    }
}
