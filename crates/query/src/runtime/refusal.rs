//! Ending a query that the program's allocator has refused memory.
//!
//! No list of limits covers every step in which DataFusion can take gigabytes, but all of them go through
//! the allocator. It fails such an allocation, the task unwinds as if it had panicked, and the query gets
//! the error of one that is too large. Only the tasks of queries are refused, and expressions that are
//! [guarded](guard) elsewhere, since nothing is lost with them.
//!
//! It is also the one place from which planning, or a single long call, can be ended when its client has gone.

use std::cell::Cell;
use std::panic::{AssertUnwindSafe, catch_unwind, resume_unwind};
use std::sync::atomic::Ordering::Relaxed;
use std::time::{Duration, Instant};

use super::account::now;
use super::scheduler::with_current_slice;
use crate::error::{Error, Result};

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
    look == Some(true) && is_possible(0) && is_overdue()
}

/// Guarded work is not tried again, so it is refused only a block so large that it is itself to blame.
const LEAST_GUARDED_BYTES: usize = 16 << 20;

thread_local! {
    static IS_GUARDED: Cell<bool> = const { Cell::new(false) };
}

/// What is thrown.
struct Refused;

/// Lets `work`, which changes nothing and is not on a query's thread, be refused memory too.
pub(crate) fn guard<T>(work: impl FnOnce() -> T) -> Result<T> {
    let was_guarded = IS_GUARDED.replace(true);
    let outcome = catch_unwind(AssertUnwindSafe(work));
    IS_GUARDED.set(was_guarded);
    outcome.map_err(
        |panic| if panic.is::<Refused>() { Error::stopped() } else { resume_unwind(panic) },
    )
}

/// Whether this thread may be refused a block of `bytes`, and can unwind. It allocates nothing.
pub fn is_possible(bytes: usize) -> bool {
    let is_guarded = IS_GUARDED.get() && bytes >= LEAST_GUARDED_BYTES;
    !std::thread::panicking() && (is_guarded || with_current_slice(|_, _| ()).is_some())
}

/// Whether this thread's task has failed to yield, so that stopping its query has no effect.
pub fn is_overdue() -> bool {
    with_current_slice(|_, ends| now() > ends + OVERDUE).unwrap_or(false)
}

/// Unwinds this thread's task, if that [`is_possible`]. The thread may hold any lock, so this takes none.
pub fn unwind(bytes: usize) {
    if is_possible(bytes) {
        with_current_slice(|query, _| query.was_refused.store(true, Relaxed));
        resume_unwind(Box::new(Refused));
    }
}
