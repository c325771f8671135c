//! Taking turns at the disk, and telling a disk that is busy from one that is stalled.

use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use apiary_bucket::{Env, Moment};
use parking_lot::{Condvar, Mutex};
use tokio::sync::Semaphore;

/// A disk that has yielded nothing for this long is stalled. The store would have answered by then.
pub(super) const PATIENCE: Duration = Duration::from_millis(500);

/// A stalled disk can hold this many threads of each queue.
pub(super) const READS_AT_ONCE: usize = 4;

/// How long a read stands aside between two calls to the disk. Neither starves, and neither seems stalled.
const LONGEST_PAUSE: Duration = Duration::from_millis(100);

/// How many reads of a queue are at the disk.
#[derive(Debug, Default)]
struct AtTheDisk(Mutex<usize>, Condvar);

impl AtTheDisk {
    fn during<T>(&self, read: impl FnOnce() -> T) -> T {
        *self.0.lock() += 1;
        let outcome = read();
        *self.0.lock() -= 1;
        self.1.notify_all();
        outcome
    }

    fn stand_aside(&self) {
        self.1.wait_while_for(&mut self.0.lock(), |reads| *reads > 0, LONGEST_PAUSE);
    }
}

/// When something last moved.
#[derive(Debug, Clone)]
struct LastProgress(Arc<Mutex<Moment>>);

impl LastProgress {
    fn new(env: &Env) -> LastProgress {
        LastProgress(Arc::new(Mutex::new(env.now())))
    }

    fn note(&self, env: &Env) {
        *self.0.lock() = env.now();
    }

    fn patience_left(&self, env: &Env) -> Duration {
        *self.0.lock() + PATIENCE - env.now()
    }

    /// The output of `work`, unless nothing moves for too long.
    async fn wait_for<T>(&self, env: &Env, work: impl Future<Output = T>) -> Option<T> {
        let mut work = pin!(work);
        loop {
            match env.timeout(self.patience_left(env), &mut work).await {
                None if !self.patience_left(env).is_zero() => {}
                output => return output,
            }
        }
    }
}

/// Reads that wait for each other, first come, first served.
#[derive(Debug, Clone)]
pub(super) struct ReadQueue {
    env: Env,
    turns: Arc<Semaphore>,
    progress: LastProgress,
    at_the_disk: Arc<AtTheDisk>,
    /// The reads that go first. A card serves calls in turn, so each of theirs would wait for one of every other read.
    ahead: Option<Arc<AtTheDisk>>,
}

impl ReadQueue {
    pub(super) fn new(env: &Env) -> ReadQueue {
        let turns = Arc::new(Semaphore::new(READS_AT_ONCE));
        let (progress, at_the_disk) = (LastProgress::new(env), Arc::default());
        ReadQueue { env: env.clone(), turns, progress, at_the_disk, ahead: None }
    }

    /// A queue whose reads pause while any of `first` is at the disk.
    pub(super) fn behind(first: &ReadQueue) -> ReadQueue {
        ReadQueue { ahead: Some(Arc::clone(&first.at_the_disk)), ..ReadQueue::new(&first.env) }
    }

    pub(super) fn is_stalled(&self) -> bool {
        self.turns.available_permits() == 0 && self.progress.patience_left(&self.env).is_zero()
    }

    /// Whether some read is under way, and none has begun or moved for so long.
    pub(super) fn has_stood_for(&self, time: Duration) -> bool {
        self.turns.available_permits() < READS_AT_ONCE
            && self.env.since(*self.progress.0.lock()) >= time
    }

    /// Runs `read` on a thread, when its turn has come. It calls its argument whenever it has made
    /// progress. `None` if the queue stands still before that turn, or `read` does after it.
    pub(super) async fn run<T: Send + 'static>(
        self,
        read: impl FnOnce(&dyn Fn()) -> T + Send + 'static,
    ) -> Option<T> {
        let ReadQueue { env, turns, progress, at_the_disk, ahead } = self;
        let turn = match Arc::clone(&turns).try_acquire_owned() {
            Ok(turn) => turn,
            Err(_) => progress.wait_for(&env, turns.acquire_owned()).await?.ok()?,
        };
        progress.note(&env);
        let own = LastProgress::new(&env);
        let (both, clock) = ([progress, own.clone()], env.clone());
        let read = move || {
            // The turn ends when the disk answers, not when the query stops waiting.
            let _turn = turn;
            let between_calls = || {
                both.iter().for_each(|progress| progress.note(&clock));
                ahead.iter().for_each(|reads| reads.stand_aside());
            };
            at_the_disk.during(|| read(&between_calls))
        };
        own.wait_for(&env, env.compute(read)).await
    }
}

/// How fast the disk has yielded long reads of late.
#[derive(Debug, Default)]
pub(super) struct Speed {
    bytes: u64,
    busy: Duration,
    last_call_ended: Option<Moment>,
}

impl Speed {
    /// Shorter calls measure the time to seek.
    const SHORTEST_CALL_BYTES: usize = 64 << 10;
    const ENOUGH_BYTES: u64 = 8 << 20;
    const FADES_AFTER_BYTES: u64 = 512 << 20;

    pub(super) fn note_call(&mut self, bytes: usize, began: Moment, ended: Moment) {
        // Calls overlap, and the time that they share counts once.
        let since = self.last_call_ended.replace(ended).map_or(began, |last| last.max(began));
        // A stall passes, but a disk that has been found slow loses its tiles for good.
        if bytes >= Speed::SHORTEST_CALL_BYTES && ended - since < PATIENCE {
            self.bytes += bytes as u64;
            self.busy += ended - since;
        }
        if self.bytes > Speed::FADES_AFTER_BYTES {
            (self.bytes, self.busy) = (self.bytes / 2, self.busy / 2);
        }
    }

    /// Zero until enough has been read.
    pub(super) fn bytes_per_s(&self) -> u64 {
        match self.bytes >= Speed::ENOUGH_BYTES && !self.busy.is_zero() {
            true => (self.bytes as f64 / self.busy.as_secs_f64()) as u64,
            false => 0,
        }
    }
}
