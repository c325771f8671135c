//! How much of a query worker's heap is in use, as against held by the allocator.
//!
//! A count that all threads wrote for each block would slow them. So a thread that lasts keeps its own, and hands that
//! in once it is large. The sum is right to within that much for each thread.

use std::cell::Cell;
use std::sync::atomic::{AtomicBool, AtomicIsize, Ordering::Relaxed};

const MOST_KEPT_BYTES: usize = 64 << 10;

static IS_COUNTED: AtomicBool = AtomicBool::new(false);
static BYTES: AtomicIsize = AtomicIsize::new(0);

thread_local! {
    /// `None` in a thread that may end at any time.
    static KEPT_BYTES: Cell<Option<isize>> = const { Cell::new(None) };
}

/// Counts from now on. The few blocks that the process has already are left out.
pub(super) fn start_counting() {
    IS_COUNTED.store(true, Relaxed);
}

/// For a thread that lasts to call.
pub(super) fn keep_own_count() {
    KEPT_BYTES.set(KEPT_BYTES.get().or(Some(0)));
}

#[inline]
pub(super) fn add(bytes: isize) {
    if !IS_COUNTED.load(Relaxed) {
        return;
    }
    let kept = KEPT_BYTES.get();
    let bytes = bytes.wrapping_add(kept.unwrap_or(0));
    if kept.is_some() && bytes.unsigned_abs() < MOST_KEPT_BYTES {
        return KEPT_BYTES.set(Some(bytes));
    }
    KEPT_BYTES.set(kept.map(|_| 0));
    BYTES.fetch_add(bytes, Relaxed);
}

/// Those of all blocks that have been allocated and not freed.
pub(crate) fn bytes() -> usize {
    BYTES.load(Relaxed).try_into().unwrap_or(0)
}
