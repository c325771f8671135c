//! Ending a query that the program's allocator has refused memory.
//!
//! No list of limits covers every step in which DataFusion can take gigabytes, but all of them go through
//! the allocator. It fails such an allocation, the task unwinds as if it had panicked, and the query gets
//! the error of one that is too large. Only the tasks of queries are refused, since nothing is lost with them.

use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use super::account::now;
use super::scheduler::with_current_slice;

/// A task that is this late to yield is in a loop of its own.
const OVERDUE: Duration = Duration::from_millis(10);

/// Whether this thread works for a query, and can unwind. It allocates nothing.
pub fn is_possible() -> bool {
    !std::thread::panicking() && with_current_slice(|_, _| ()).is_some()
}

/// Whether this thread's task has failed to yield, so that stopping its query has no effect.
pub fn is_overdue() -> bool {
    with_current_slice(|_, ends| now() > ends + OVERDUE).unwrap_or(false)
}

/// Unwinds this thread's task, if that [`is_possible`]. The thread may hold any lock, so this takes none.
pub fn unwind() {
    if is_possible() {
        with_current_slice(|query, _| query.was_refused.store(true, Relaxed));
        std::panic::resume_unwind(Box::new(()));
    }
}
