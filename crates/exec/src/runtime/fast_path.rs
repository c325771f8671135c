//! Letting a light statement past a crowd.
//!
//! Nobody can tell a light statement from a heavy one without running it. So one that finds no place to
//! start in, or finds the threads held by work that does not yield, is tried for a moment on threads that do
//! nothing else. It keeps its position in the queue meanwhile, and if it has not ended it is cut short and
//! waits there. The latest to come is tried first, so the length of the queue makes no difference to it.
//! Those that come just after it do, so the copies of a statement that has just proved heavy are not tried.
//! Until it has, they leave a place free.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::Relaxed};
use std::time::Duration;

use apiary_bucket::{Env, Moment, Watched};
use parking_lot::Mutex;
use twox_hash::XxHash64;

use super::account::Account;
use super::admission::{FAST_PATH_PLACES, Place};
use crate::error::Error;

/// What a statement may use of the processors, and for how long it may wait for the store in one step.
const MOST_CPU: Duration = Duration::from_millis(100);
const MOST_IDLE: Duration = Duration::from_secs(1);
const TICK: Duration = Duration::from_millis(5);
/// For how long a statement is known to be heavy. It may only have found the caches cold.
const KNOWN_FOR: Duration = Duration::from_secs(3);

/// The hashes of the statements that have lately used up their time here. The admission class's pace bounds them.
#[derive(Debug, Default)]
pub(super) struct KnownHeavy(Mutex<Vec<(u64, Moment)>>);

impl KnownHeavy {
    pub(super) fn contains(&self, env: &Env, hash: u64) -> bool {
        let mut known = self.0.lock();
        known.retain(|&(_, at)| env.since(at) < KNOWN_FOR);
        known.iter().any(|&(it, _)| it == hash)
    }
}

/// The hashes of the statements that are being tried.
#[derive(Debug, Default)]
pub(super) struct Tries(Watched<Vec<u64>>);

/// One of those, until it is dropped.
#[derive(Debug)]
pub(super) struct Try(Arc<Tries>, u64);

impl Tries {
    /// `None` if the copies of the statement with this `hash` have all the places but one.
    pub(super) fn begin(self: &Arc<Self>, hash: u64) -> Option<Try> {
        let begin = |tried: &mut Vec<u64>| has_room(tried, hash).then(|| tried.push(hash));
        // A refusal changes nothing, and must wake nobody.
        self.0.read(|tried| has_room(tried, hash)).then(|| self.0.change(begin))??;
        Some(Try(Arc::clone(self), hash))
    }

    pub(super) async fn until_room_for(&self, hash: u64) {
        self.0.until(|tried| has_room(tried, hash).then_some(())).await;
    }
}

impl Drop for Try {
    fn drop(&mut self) {
        let Try(tries, hash) = self;
        tries.0.change(|tried| tried.iter().position(|it| it == hash).map(|at| tried.remove(at)));
    }
}

fn has_room(tried: &[u64], hash: u64) -> bool {
    tried.iter().filter(|&&it| it == hash).count() < FAST_PATH_PLACES - 1
}

pub fn statement_hash(sql: &str) -> u64 {
    XxHash64::oneshot(0, sql.as_bytes())
}

/// One statement's try in the fast path.
#[derive(Debug)]
pub(super) struct FastPath {
    /// By the threads' own clocks, so that a busy machine makes no statement look heavy.
    cpu_nanos: AtomicU64,
    was_cut_short: AtomicBool,
    /// Its position in the queue for an ordinary place.
    queued: Mutex<Option<Place>>,
    tried: Mutex<Option<Try>>,
    hash: u64,
    known_heavy: Arc<KnownHeavy>,
}

impl FastPath {
    pub(super) fn keeping(queued: Place, tried: Try, known_heavy: Arc<KnownHeavy>) -> FastPath {
        queued.note_running(true);
        let (cpu_nanos, was_cut_short) = Default::default();
        let (hash, queued, tried) = (tried.1, Mutex::new(Some(queued)), Mutex::new(Some(tried)));
        FastPath { cpu_nanos, was_cut_short, queued, tried, hash, known_heavy }
    }

    /// Adds processor time that the statement has used.
    pub(super) fn charge(&self, time: Duration) {
        self.cpu_nanos.fetch_add(time.as_nanos() as u64, Relaxed);
    }

    /// Returns once the statement has had its moment.
    pub(super) async fn run_out(&self, env: &Env, account: &Account) -> Error {
        let mut idle = Duration::ZERO;
        while Duration::from_nanos(self.cpu_nanos.load(Relaxed)) < MOST_CPU && idle < MOST_IDLE {
            env.sleep(TICK).await;
            idle += if account.is_idle() { TICK } else { Duration::ZERO };
        }
        if idle < MOST_IDLE {
            self.known_heavy.0.lock().push((self.hash, env.now()));
        }
        self.cut_short()
    }

    pub(super) fn cut_short(&self) -> Error {
        self.was_cut_short.store(true, Relaxed);
        Error::cut_short()
    }

    /// Ends the try, and leaves the queue unless the statement is to start again.
    pub(super) fn close(&self) {
        self.tried.lock().take();
        if !self.was_cut_short.load(Relaxed) {
            self.take_queued();
        }
    }

    pub(super) fn take_queued(&self) -> Option<Place> {
        self.queued.lock().take().inspect(|queued| queued.note_running(false))
    }
}

/// The position in the queue that a statement keeps during its try, until this is dropped.
#[derive(Debug)]
pub struct QueuePosition(pub(super) Arc<FastPath>);

impl Drop for QueuePosition {
    fn drop(&mut self) {
        self.0.take_queued();
    }
}
