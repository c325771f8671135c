//! The threads that compute.
//!
//! They are apart from the runtime that coordinates, so that no query can delay a heartbeat. Queries
//! run on those of a [`Scheduler`]. Decoding requests and encoding answers have a runtime of their own.

use std::io;
use std::sync::Arc;
use std::time::Duration;

use tokio::runtime::{Builder, Handle, Runtime};

use super::Account;
use super::scheduler::{STACK_BYTES, Scheduler};

/// A node's threads for computing. They stop when the last clone is dropped.
#[derive(Debug, Clone)]
pub struct Compute(Arc<Threads>);

#[derive(Debug)]
struct Threads {
    count: usize,
    scheduler: Arc<Scheduler>,
    formats: OwnedRuntime,
    /// For the timers of queries.
    _support: OwnedRuntime,
}

impl Compute {
    /// Starts enough threads for one query to use `threads` cores.
    pub fn start(threads: usize) -> io::Result<Compute> {
        let count = threads.max(1);
        let formats = OwnedRuntime::start("formats", count, 2 * count)?;
        let _support = OwnedRuntime::start("query-support", 1, 2 * count)?;
        let scheduler = Scheduler::start(count, &_support.handle)?;
        Ok(Compute(Arc::new(Threads { count, scheduler, formats, _support })))
    }

    /// The cores that one query may use.
    pub fn threads(&self) -> usize {
        self.0.count
    }

    /// Where to run short pieces of CPU work, such as decoding a request or encoding an answer.
    pub fn handle(&self) -> &Handle {
        &self.0.formats.handle
    }

    pub(crate) fn time_for_others(&self, account: &Account) -> Duration {
        self.0.scheduler.time_for_others(account)
    }

    pub(super) fn scheduler(&self) -> &Arc<Scheduler> {
        &self.0.scheduler
    }
}

impl Drop for Threads {
    fn drop(&mut self) {
        self.scheduler.close();
    }
}

#[derive(Debug)]
struct OwnedRuntime {
    handle: Handle,
    runtime: Option<Runtime>,
}

impl OwnedRuntime {
    fn start(name: &str, threads: usize, blocking_threads: usize) -> io::Result<OwnedRuntime> {
        let runtime = Builder::new_multi_thread()
            .thread_name(name)
            .worker_threads(threads)
            .max_blocking_threads(blocking_threads)
            .thread_stack_size(STACK_BYTES)
            .enable_all()
            .build()?;
        Ok(OwnedRuntime { handle: runtime.handle().clone(), runtime: Some(runtime) })
    }
}

impl Drop for OwnedRuntime {
    /// A runtime's own `drop` blocks, which panics inside another runtime.
    fn drop(&mut self) {
        if let Some(runtime) = self.runtime.take() {
            runtime.shutdown_background();
        }
    }
}
