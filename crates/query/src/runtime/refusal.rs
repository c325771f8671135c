//! Ending a query that the program's allocator has refused memory.
//!
//! No list of limits covers every step in which DataFusion can take gigabytes, but all of them go through
//! the allocator. It fails such an allocation, the task unwinds as if it had panicked, and the query gets
//! the error of one that is too large. Only the tasks of queries are refused, and the expressions and the
//! writing of answers that are [guarded](guard) elsewhere, since nothing is lost with them.
//!
//! It is also the one place from which planning, or a single long call, can be ended when its client has gone.

use std::cell::Cell;
use std::panic::{AssertUnwindSafe, catch_unwind, resume_unwind};
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::{Duration, Instant};

use super::account::{now, thread_cpu};
use super::scheduler::with_current_slice;
use crate::error::{Error, ErrorKind, Result};

/// A task that is this late to yield is in a loop of its own.
const OVERDUE: Duration = Duration::from_millis(10);

/// A task that allocates this many mebibytes without yielding, after its query has ended, is in such a loop too.
const LOOKS_AFTER_THE_END: u32 = 32;

/// So is one that has had this much of a processor since then, however little it allocates.
const CPU_AFTER_THE_END: Duration = Duration::from_secs(1);

/// Whether some thread was last seen to work for a query that has ended.
pub(super) static SOME_QUERY_LINGERS: AtomicBool = AtomicBool::new(false);

thread_local! {
    /// A slice, known by its end, and how often it has been seen to work for nobody.
    static IN_VAIN: Cell<Option<(Instant, u32)>> = const { Cell::new(None) };
    /// A slice, and the thread's time on a processor when it was first seen to do so.
    static IN_VAIN_SINCE: Cell<Option<(Instant, Duration)>> = const { Cell::new(None) };
}

/// Whether this thread's task has long been working for nobody. It is cheap enough to ask for every block.
#[inline]
pub fn has_lingered() -> bool {
    SOME_QUERY_LINGERS.load(Relaxed) && has_had_its_time_in_vain() && is_possible(0)
}

#[cold]
fn has_had_its_time_in_vain() -> bool {
    let slice = with_current_slice(|query, ends| query.has_ended.load(Relaxed).then_some(ends));
    let Some(slice) = slice.flatten() else { return false };
    let used = thread_cpu();
    let since = IN_VAIN_SINCE.get().filter(|it| it.0 == slice).map_or(used, |it| it.1);
    let is_over = used > since + CPU_AFTER_THE_END;
    // The time then begins anew, since unwinding needs a few blocks too.
    IN_VAIN_SINCE.set((!is_over).then_some((slice, since)));
    is_over
}

/// Whether this thread's task goes on working for nobody. To be asked once for each mebibyte that it allocates.
pub fn is_abandoned() -> bool {
    let look = with_current_slice(|query, ends| {
        // A statement that never yields must use up its moment too.
        query.express.iter().for_each(|express| express.charge());
        let earlier = IN_VAIN.get().filter(|(slice, _)| *slice == ends).map_or(0, |(_, it)| it);
        let looks = earlier + u32::from(query.has_ended.load(Relaxed));
        IN_VAIN.set(Some((ends, looks)));
        looks > LOOKS_AFTER_THE_END
    });
    look == Some(true) && is_possible(0) && is_overdue()
}

/// Work that asks for a block this large is itself to blame if that does not fit.
const CULPABLE_BYTES: usize = 16 << 20;
/// An answer that needs no block of this size is written however full the node is.
const SHORT_ANSWER_BYTES: usize = 256 << 10;

thread_local! {
    /// The least block that guarded work on this thread can be refused.
    static LEAST_GUARDED_BYTES: Cell<Option<usize>> = const { Cell::new(None) };
}

/// What is thrown.
struct Refused {
    bytes: usize,
}

/// Lets `work`, which changes nothing and is not on a query's thread, be refused memory too. It is not
/// tried again, so it is refused only what it is to blame for.
pub(crate) fn guard<T>(work: impl FnOnce() -> T) -> Result<T> {
    guard_from(CULPABLE_BYTES, work)
}

/// The same for writing down a piece of an answer. That is refused smaller blocks too, since any number of
/// clients can leave their pieces unread.
pub fn guard_answer<T>(work: impl FnOnce() -> T) -> Result<T> {
    guard_from(SHORT_ANSWER_BYTES, work)
}

fn guard_from<T>(least_bytes: usize, work: impl FnOnce() -> T) -> Result<T> {
    let outer = LEAST_GUARDED_BYTES.replace(Some(least_bytes));
    let outcome = catch_unwind(AssertUnwindSafe(work));
    LEAST_GUARDED_BYTES.set(outer);
    outcome.map_err(|panic| match panic.downcast_ref() {
        Some(Refused { bytes: CULPABLE_BYTES.. }) => Error::stopped(),
        Some(Refused { .. }) => {
            Error::new(ErrorKind::Overloaded, "the node has no memory for the answer just now")
        }
        None => resume_unwind(panic),
    })
}

/// Whether this thread may be refused a block of `bytes`, and can unwind. It allocates nothing.
pub fn is_possible(bytes: usize) -> bool {
    let is_guarded = LEAST_GUARDED_BYTES.get().is_some_and(|least_bytes| bytes >= least_bytes);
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
        resume_unwind(Box::new(Refused { bytes }));
    }
}

/// Whether this thread works for a query that has lost a task to a refusal. Its other tasks panic if they
/// shared a future or a lock with that one, which is no fault of theirs.
pub fn has_struck() -> bool {
    with_current_slice(|query, _| query.was_refused.load(Relaxed)).unwrap_or(false)
}
