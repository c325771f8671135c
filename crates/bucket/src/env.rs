//! Time, randomness and threads, passed in so that a seed replays a run.

use std::future::Future;
use std::ops::{Add, Sub};
use std::pin::Pin;
use std::sync::{Arc, mpsc};
use std::task::{Context, Poll, ready};
use std::time::Duration;

use parking_lot::Mutex;
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use rustix::process::Pid;
use tokio_util::task::AbortOnDropHandle;

use crate::Watched;

/// A reading of this node's monotonic clock. It means nothing to any other node, and only ever
/// decides *when* to try a write.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub struct Moment(Duration);

impl Moment {
    /// The moment so long before this one, or the first that there is.
    #[must_use]
    pub fn earlier_by(self, duration: Duration) -> Moment {
        Moment(self.0.saturating_sub(duration))
    }
}

impl Add<Duration> for Moment {
    type Output = Moment;

    fn add(self, duration: Duration) -> Moment {
        Moment(self.0.saturating_add(duration))
    }
}

impl Sub for Moment {
    type Output = Duration;

    /// Zero if `earlier` is in fact later.
    fn sub(self, earlier: Moment) -> Duration {
        self.0.saturating_sub(earlier.0)
    }
}

/// A node's clock and random generator.
#[derive(Debug, Clone)]
pub struct Env {
    clock: Clock,
    random: Arc<Mutex<ChaCha8Rng>>,
    /// Whether a simulation has paused the node. No timer of a paused node fires.
    paused: Option<Arc<Watched<bool>>>,
}

#[derive(Debug, Clone, Copy)]
enum Clock {
    System,
    Simulated { origin: tokio::time::Instant },
}

impl Env {
    /// The machine's own clock, and randomness from the operating system.
    pub fn system() -> Env {
        let random = Arc::new(Mutex::new(ChaCha8Rng::from_os_rng()));
        Env { clock: Clock::System, random, paused: None }
    }

    /// Tokio's clock, which a test pauses, and randomness from `seed`.
    #[expect(clippy::disallowed_methods, reason = "this is where time comes from")]
    pub fn simulated(seed: u64) -> Env {
        Env {
            clock: Clock::Simulated { origin: tokio::time::Instant::now() },
            random: Arc::new(Mutex::new(ChaCha8Rng::seed_from_u64(seed))),
            paused: None,
        }
    }

    /// The same clock with a random stream of its own.
    pub fn fork(&self) -> Env {
        let random = ChaCha8Rng::from_rng(&mut *self.random.lock());
        Env { random: Arc::new(Mutex::new(random)), ..self.clone() }
    }

    pub(crate) fn pausable_by(self, paused: Arc<Watched<bool>>) -> Env {
        Env { paused: Some(paused), ..self }
    }

    pub(crate) async fn until_running(&self) {
        if let Some(paused) = self.paused.as_ref().filter(|paused| paused.read(|&it| it)) {
            Box::pin(paused.until(|&paused| (!paused).then_some(()))).await;
        }
    }

    /// The time now, on a clock that never jumps and keeps counting while the machine is suspended.
    pub fn now(&self) -> Moment {
        match self.clock {
            Clock::System => {
                #[cfg(target_os = "linux")]
                let id = rustix::time::ClockId::Boottime;
                #[cfg(not(target_os = "linux"))]
                let id = rustix::time::ClockId::Monotonic;
                let time = rustix::time::clock_gettime(id);
                Moment(Duration::new(time.tv_sec as u64, time.tv_nsec as u32))
            }
            Clock::Simulated { origin } => Moment(origin.elapsed()),
        }
    }

    /// The time that has passed since `earlier`.
    pub fn since(&self, earlier: Moment) -> Duration {
        self.now() - earlier
    }

    /// Waits for `duration`.
    pub async fn sleep(&self, duration: Duration) {
        tokio::time::sleep(duration).await;
        self.until_running().await;
    }

    /// Waits until `moment`, which may have passed.
    pub async fn sleep_until(&self, moment: Moment) {
        self.sleep(moment - self.now()).await;
    }

    /// The output of `future`, or `None` if it takes longer than `limit`.
    pub async fn timeout<F: Future>(&self, limit: Duration, future: F) -> Option<F::Output> {
        if let Ok(output) = tokio::time::timeout(limit, future).await {
            return Some(output);
        }
        self.until_running().await;
        None
    }

    /// A uniformly random number.
    pub fn random_u64(&self) -> u64 {
        self.random.lock().random()
    }

    /// A uniformly random number that is at least 0 and below 1.
    pub fn random_fraction(&self) -> f64 {
        self.random.lock().random()
    }

    /// Between half and one and a half times `duration`, so that nodes drift out of step.
    pub fn jitter(&self, duration: Duration) -> Duration {
        duration.mul_f64(0.5 + self.random_fraction())
    }

    /// A place in line, between 0 and 1, among up to `crowd` nodes of which only one need act. The
    /// number who have had their turn grows exponentially, so however many are really waiting, few
    /// start before the first has finished.
    pub fn place_among(&self, crowd: usize) -> f64 {
        let lot = 1.0 - self.random_fraction();
        (1.0 + lot.ln() / (crowd.max(2) as f64).ln()).max(0.0)
    }

    /// Runs `future` in the background until it ends or the returned [`Task`] is dropped.
    pub fn spawn<T: Send + 'static>(
        &self,
        future: impl Future<Output = T> + Send + 'static,
    ) -> Task<T> {
        Task::from(tokio::spawn(future))
    }

    /// Runs CPU-heavy `work` where it cannot hold up heartbeats. A simulation runs it in place,
    /// since a thread would make the order of events a matter of luck.
    pub async fn compute<T: Send + 'static>(&self, work: impl FnOnce() -> T + Send + 'static) -> T {
        match self.clock {
            Clock::System => Task::from(tokio::task::spawn_blocking(work)).await,
            Clock::Simulated { .. } => work(),
        }
    }

    /// Like [`Env::compute`], for work that nobody waits on. If it goes on for long, it gets about a
    /// tenth of a core that something else wants too. Short steps run at full speed, or on a busy
    /// machine the small merges that keep queries quick would never be done.
    pub async fn compute_at_low_priority<T: Send + 'static>(
        &self,
        work: impl FnOnce() -> T + Send + 'static,
    ) -> T {
        // The work may recurse as deep as a user's SQL is nested. Untouched pages cost nothing.
        const STACK_BYTES: usize = 64 << 20;
        if let Clock::Simulated { .. } = self.clock {
            return work();
        }
        let (started, progress) = mpsc::channel();
        let at_low_priority = move || {
            let until_done = started;
            if let Some(thread) = linux_thread_id() {
                until_done.send(thread).ok();
            }
            work()
        };
        // A thread cannot raise its priority again, so the pool's own are left as they are.
        let thread = std::thread::Builder::new().name("upkeep".into()).stack_size(STACK_BYTES);
        let supervise = move || {
            let thread = thread.spawn(at_low_priority).expect("a thread can be started");
            demote_if_slow(&progress);
            thread.join()
        };
        self.compute(supervise).await.unwrap_or_else(|panic| std::panic::resume_unwind(panic))
    }

    /// Like [`Env::compute_at_low_priority`], for a step of something long. It gives way from the start, and
    /// so do the threads that it starts.
    pub async fn compute_in_background<T: Send + 'static>(
        &self,
        work: impl FnOnce() -> T + Send + 'static,
    ) -> T {
        let has_own_thread = matches!(self.clock, Clock::System);
        self.compute_at_low_priority(move || {
            linux_thread_id().filter(|_| has_own_thread).into_iter().for_each(demote);
            work()
        })
        .await
    }
}

fn linux_thread_id() -> Option<Pid> {
    let path = std::fs::read_link("/proc/thread-self").ok()?;
    Pid::from_raw(path.file_name()?.to_str()?.parse().ok()?)
}

/// Lowers the priority of the thread that sends its id on `progress`, unless it soon hangs up. Only
/// Linux has priorities for threads.
fn demote_if_slow(progress: &mpsc::Receiver<Pid>) {
    const FULL_SPEED_FOR: Duration = Duration::from_millis(250);
    if let Ok(thread) = progress.recv()
        && progress.recv_timeout(FULL_SPEED_FOR) == Err(mpsc::RecvTimeoutError::Timeout)
    {
        demote(thread);
    }
}

fn demote(thread: Pid) {
    const NICENESS: i32 = 10;
    rustix::process::setpriority_process(Some(thread), NICENESS).ok();
}

/// Background work that stops when this handle is dropped. Awaiting it passes on a panic.
#[derive(Debug)]
#[must_use = "dropping a task stops it"]
pub struct Task<T>(AbortOnDropHandle<T>);

impl<T> Task<T> {
    /// Whether the work has ended.
    pub fn is_finished(&self) -> bool {
        self.0.is_finished()
    }

    /// Lets the work run to its end with nobody waiting for it.
    pub fn detach(self) {
        self.0.detach();
    }
}

impl<T> From<tokio::task::JoinHandle<T>> for Task<T> {
    fn from(handle: tokio::task::JoinHandle<T>) -> Task<T> {
        Task(AbortOnDropHandle::new(handle))
    }
}

impl<T> Future for Task<T> {
    type Output = T;

    fn poll(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<T> {
        match ready!(Pin::new(&mut self.0).poll(context)) {
            Ok(output) => Poll::Ready(output),
            Err(error) => match error.try_into_panic() {
                Ok(panic) => std::panic::resume_unwind(panic),
                // Only a runtime that is shutting down cancels a task whose handle is still held.
                Err(_) => Poll::Pending,
            },
        }
    }
}
