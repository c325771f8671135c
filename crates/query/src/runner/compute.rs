//! The threads that run queries.
//!
//! They are apart from the runtime that coordinates, so that no query can delay a heartbeat. And
//! there are two sets of them, because a tokio runtime serves its tasks in turn: a look-up that
//! passes through five operators would wait five times behind every partition of every scan. Heavy
//! work has a runtime of its own at a lower priority, and the kernel interrupts it for light work.

use std::io;
use std::sync::Arc;

use tokio::runtime::{Builder, Handle, Runtime};

use crate::Class;

/// Planning recurses as deep as the SQL is nested. Only the pages that it touches cost memory.
const STACK_BYTES: usize = 64 << 20;

/// Heavy work gets about a quarter of a core that light work also wants.
const HEAVY_NICENESS: i32 = 5;

/// A node's query threads. They stop when the last clone is dropped.
#[derive(Debug, Clone)]
pub struct Compute {
    threads: usize,
    light: Arc<Pool>,
    heavy: Arc<Pool>,
}

impl Compute {
    /// Starts enough threads for one query to use `threads` cores.
    pub fn start(threads: usize) -> io::Result<Compute> {
        let threads = threads.max(1);
        let light = Arc::new(Pool::start("query", threads, 0)?);
        let heavy = Arc::new(Pool::start("query-heavy", threads, HEAVY_NICENESS)?);
        Ok(Compute { threads, light, heavy })
    }

    /// The cores that one query may use.
    pub fn threads(&self) -> usize {
        self.threads
    }

    /// Where to run short pieces of CPU work, such as decoding a request or encoding an answer.
    pub fn handle(&self) -> &Handle {
        self.handle_for(Class::Light)
    }

    pub(crate) fn handle_for(&self, class: Class) -> &Handle {
        match class {
            Class::Light => &self.light.handle,
            Class::Heavy | Class::Alone => &self.heavy.handle,
        }
    }
}

#[derive(Debug)]
struct Pool {
    handle: Handle,
    runtime: Option<Runtime>,
}

impl Pool {
    fn start(name: &str, threads: usize, niceness: i32) -> io::Result<Pool> {
        let runtime = Builder::new_multi_thread()
            .thread_name(name)
            .worker_threads(threads)
            // For reading spill files.
            .max_blocking_threads(2 * threads)
            .thread_stack_size(STACK_BYTES)
            .on_thread_start(move || {
                // Only on Linux does this apply to the thread and not to the whole process.
                if cfg!(target_os = "linux") && niceness > 0 {
                    let _ = rustix::process::nice(niceness);
                }
            })
            .enable_all()
            .build()?;
        Ok(Pool { handle: runtime.handle().clone(), runtime: Some(runtime) })
    }
}

impl Drop for Pool {
    /// A runtime's own `drop` blocks, which panics inside another runtime.
    fn drop(&mut self) {
        if let Some(runtime) = self.runtime.take() {
            runtime.shutdown_background();
        }
    }
}
