//! The threads that compute.
//!
//! They are apart from the runtime that coordinates, so that no query can delay a heartbeat. Queries
//! run on those of a [`Scheduler`]. Decoding requests and encoding answers have a runtime of their own.
//! A node has only that runtime, and its worker only the scheduler.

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
    /// With a runtime for the timers of queries.
    queries: Option<(Arc<Scheduler>, OwnedRuntime)>,
    formats: Option<OwnedRuntime>,
}

impl Compute {
    /// Starts both kinds, and enough for one query to use `threads` cores.
    pub fn start(threads: usize) -> io::Result<Compute> {
        Compute::start_some(threads, true, true, || {})
    }

    /// Starts only the threads of queries. Each calls `on_idle` when it has run out of work.
    pub fn for_queries(threads: usize, on_idle: fn()) -> io::Result<Compute> {
        Compute::start_some(threads, true, false, on_idle)
    }

    /// Starts only those of [`Compute::handle`]. Each calls `on_idle` when it has run out of work.
    pub fn for_formats(threads: usize, on_idle: fn()) -> io::Result<Compute> {
        Compute::start_some(threads, false, true, on_idle)
    }

    fn start_some(
        threads: usize,
        queries: bool,
        formats: bool,
        on_idle: fn(),
    ) -> io::Result<Compute> {
        let count = threads.max(1);
        let formats = formats
            .then(|| OwnedRuntime::start("formats", count, 2 * count, on_idle))
            .transpose()?;
        let queries = queries.then(|| {
            let support = OwnedRuntime::start("query-support", 1, 2 * count, on_idle)?;
            io::Result::Ok((Scheduler::start(count, &support.handle, on_idle)?, support))
        });
        Ok(Compute(Arc::new(Threads { count, queries: queries.transpose()?, formats })))
    }

    /// The cores that one query may use.
    pub fn threads(&self) -> usize {
        self.0.count
    }

    /// Where to run short pieces of CPU work, such as decoding a request or encoding an answer.
    pub fn handle(&self) -> &Handle {
        &self.0.formats.as_ref().expect("this process has threads for formats").handle
    }

    pub fn time_for_others(&self, account: &Account) -> Duration {
        self.scheduler().time_for_others(account)
    }

    pub(super) fn scheduler(&self) -> &Arc<Scheduler> {
        &self.0.queries.as_ref().expect("this process has threads for queries").0
    }
}

impl Drop for Threads {
    fn drop(&mut self) {
        self.queries.iter().for_each(|(scheduler, _)| scheduler.close());
    }
}

#[derive(Debug)]
struct OwnedRuntime {
    handle: Handle,
    runtime: Option<Runtime>,
}

impl OwnedRuntime {
    fn start(
        name: &str,
        threads: usize,
        blocking_threads: usize,
        on_idle: fn(),
    ) -> io::Result<OwnedRuntime> {
        let runtime = Builder::new_multi_thread()
            .thread_name(name)
            .worker_threads(threads)
            .max_blocking_threads(blocking_threads)
            .thread_stack_size(STACK_BYTES)
            .on_thread_park(on_idle)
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
