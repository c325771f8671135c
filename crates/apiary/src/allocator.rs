//! The program's allocator: mimalloc, with a limit that only a node's children switch on.
//!
//! mimalloc is quick under many threads, hands freed pages back to the system, and asks for the
//! page size when it runs, so one binary serves boards with 4 KiB pages and with 16 KiB pages.

#![allow(unsafe_code, reason = "an allocator cannot be written without it")]

use std::alloc::{GlobalAlloc, Layout};
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicBool, AtomicIsize};

use mimalloc::MiMalloc;

/// The exit status of a process that wanted more than [`limit_growth`] allowed.
pub(crate) const EXIT_OVER_LIMIT: i32 = 77;

/// mimalloc's `mi_option_purge_delay`, which its bindings leave out.
const PURGE_DELAY_OPTION: libmimalloc_sys::mi_option_t = 15;
const PURGE_DELAY_MILLISECONDS: std::ffi::c_long = 10;

/// Has freed memory go back to the system almost at once. By default it stays for a second, in
/// which a busy node frees more than its whole `--memory`. Call this before starting threads.
pub(crate) fn return_memory_promptly() {
    // SAFETY: the option exists, and no other thread is reading it yet.
    unsafe { libmimalloc_sys::mi_option_set_default(PURGE_DELAY_OPTION, PURGE_DELAY_MILLISECONDS) }
}

/// Never written in a node, so that checking it costs next to nothing.
static LIMITED: AtomicBool = AtomicBool::new(false);
static ROOM_BYTES: AtomicIsize = AtomicIsize::new(0);

/// Ends this process as soon as its heap would be `bytes` larger than it is now.
pub(crate) fn limit_growth(bytes: usize) {
    ROOM_BYTES.store(isize::try_from(bytes).unwrap_or(isize::MAX), Relaxed);
    LIMITED.store(true, Relaxed);
}

/// Hands free pages back to the system now. Left to itself mimalloc does it only while somebody
/// is allocating.
pub(crate) fn trim() {
    // SAFETY: it may be called from any thread at any time.
    unsafe { libmimalloc_sys::mi_collect(true) }
}

/// Sizes always fit an `isize`: `Layout` promises it.
#[inline]
fn account(freed_bytes: usize, taken_bytes: usize) {
    if !LIMITED.load(Relaxed) {
        return;
    }
    let growth = taken_bytes as isize - freed_bytes as isize;
    if ROOM_BYTES.fetch_sub(growth, Relaxed) < growth {
        LIMITED.store(false, Relaxed); // Leaving may allocate.
        std::process::exit(EXIT_OVER_LIMIT);
    }
}

/// To be installed with `#[global_allocator]`.
pub struct Allocator;

// SAFETY: every call goes on to mimalloc unchanged, and `account` never unwinds.
unsafe impl GlobalAlloc for Allocator {
    #[inline]
    unsafe fn alloc(&self, layout: Layout) -> *mut u8 {
        account(0, layout.size());
        unsafe { MiMalloc.alloc(layout) }
    }

    #[inline]
    unsafe fn alloc_zeroed(&self, layout: Layout) -> *mut u8 {
        account(0, layout.size());
        unsafe { MiMalloc.alloc_zeroed(layout) }
    }

    #[inline]
    unsafe fn dealloc(&self, pointer: *mut u8, layout: Layout) {
        account(layout.size(), 0);
        unsafe { MiMalloc.dealloc(pointer, layout) }
    }

    #[inline]
    unsafe fn realloc(&self, pointer: *mut u8, layout: Layout, new_size: usize) -> *mut u8 {
        account(layout.size(), new_size);
        unsafe { MiMalloc.realloc(pointer, layout, new_size) }
    }
}

#[cfg(test)]
mod tests {
    #[test]
    fn the_option_that_we_set_is_still_the_delay_of_one_second() {
        // SAFETY: nothing in this test program sets an option.
        assert_eq!(unsafe { libmimalloc_sys::mi_option_get(super::PURGE_DELAY_OPTION) }, 1000);
    }
}
