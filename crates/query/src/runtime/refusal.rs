//! Ending a query that the program's allocator has refused memory.
//!
//! No list of limits covers every step in which DataFusion can take gigabytes, but all of them go through
//! the allocator. It fails such an allocation, the task unwinds as if it had panicked, and the query gets
//! the error of one that is too large. Only the tasks of queries are refused, since nothing is lost with them.
//!
//! It is also the one place from which planning, or a single long call, can be ended when its client has gone.

use std::cell::Cell;
use std::sync::atomic::Ordering::Relaxed;
use std::time::{Duration, Instant};

use super::account::now;
use super::scheduler::with_current_slice;

/// A task that is this late to yield is in a loop of its own.
const OVERDUE: Duration = Duration::from_millis(10);

/// A task that allocates this many mebibytes without yielding, after its query has ended, is in such a loop too.
const LOOKS_AFTER_THE_END: u32 = 32;

thread_local! {
    /// A slice, known by its end, and how often it has been seen to work for nobody.
    static IN_VAIN: Cell<Option<(Instant, u32)>> = const { Cell::new(None) };
}

/// Whether this thread's task goes on working for nobody. To be asked once for each mebibyte that it allocates.
pub fn is_abandoned() -> bool {
    let look = with_current_slice(|query, ends| {
        let earlier = IN_VAIN.get().filter(|(slice, _)| *slice == ends).map_or(0, |(_, it)| it);
        let looks = earlier + u32::from(query.has_ended.load(Relaxed));
        IN_VAIN.set(Some((ends, looks)));
        looks > LOOKS_AFTER_THE_END
    });
    look == Some(true) && is_possible() && is_overdue()
}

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
