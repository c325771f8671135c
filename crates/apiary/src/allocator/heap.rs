//! Where blocks come from: mimalloc, or the C library's heap in the first process of a small node.
//!
//! mimalloc has pages for each thread and each size, and gives one back only when all its blocks are free. In a
//! process that has run for an hour, over half of that memory is unused. The C library puts all sizes side by side, and
//! can give back any free page. But its threads share locks, so it is used only where memory is scarcer than time.
//! `journal/the-nodes-heap.md` has the figures.

use std::alloc::{GlobalAlloc, Layout, System};
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

use mimalloc::MiMalloc;

/// mimalloc's `mi_option_purge_delay`, which its bindings leave out.
const PURGE_DELAY_OPTION: libmimalloc_sys::mi_option_t = 15;
const PURGE_DELAY_MILLISECONDS: std::ffi::c_long = 10;

/// Never cleared. A thread that is handed one of the C library's blocks therefore sees it set.
static USES_C_LIBRARY: AtomicBool = AtomicBool::new(false);

/// Has freed memory go back to the system almost at once. By default it stays for a second, in
/// which a busy node frees more than its whole `--memory`. Call this before starting threads.
pub(crate) fn return_memory_promptly() {
    // SAFETY: it only sets a number.
    #[cfg(target_env = "gnu")]
    unsafe {
        // zstd always uses the C library's heap, which makes another arena whenever more threads run than ever before,
        // up to eight for each core. Each keeps over half a megabyte that no trim returns.
        libc::mallopt(libc::M_ARENA_MAX, 2)
    };
    // SAFETY: the option exists, and no other thread is reading it yet.
    unsafe { libmimalloc_sys::mi_option_set_default(PURGE_DELAY_OPTION, PURGE_DELAY_MILLISECONDS) }
}

/// Has new blocks come from the C library, if it is the one that we know how to trim.
pub(super) fn prefer_compact() {
    USES_C_LIBRARY.store(cfg!(target_env = "gnu"), Relaxed);
}

/// Hands back the free pages of mimalloc's that the calling thread can reach.
pub(super) fn collect() {
    // SAFETY: it may be called from any thread at any time.
    unsafe { libmimalloc_sys::mi_collect(true) }
}

/// Hands back the free pages of the C library's heap.
pub(super) fn trim_c_library() {
    // SAFETY: it may be called from any thread at any time.
    #[cfg(target_env = "gnu")]
    unsafe {
        libc::malloc_trim(0)
    };
}

/// Whether new blocks come from mimalloc.
#[inline]
fn uses_mimalloc() -> bool {
    !USES_C_LIBRARY.load(Relaxed)
}

#[inline]
fn is_from_mimalloc(block: *mut u8) -> bool {
    // SAFETY: any address may be asked about.
    uses_mimalloc() || unsafe { libmimalloc_sys::mi_is_in_heap_region(block.cast()) }
}

/// Neither heap needs to be told a block's layout.
///
/// # Safety
/// The block is the heap's, and the caller gives it up.
#[inline]
pub(super) unsafe fn free(block: *mut u8) {
    if is_from_mimalloc(block) {
        unsafe { libmimalloc_sys::mi_free(block.cast()) }
    } else {
        unsafe { libc::free(block.cast()) }
    }
}

/// The heap that is in use.
pub(super) struct Heap;

// SAFETY: each block is resized and freed by the allocator that made it.
unsafe impl GlobalAlloc for Heap {
    #[inline]
    unsafe fn alloc(&self, layout: Layout) -> *mut u8 {
        unsafe { if uses_mimalloc() { MiMalloc.alloc(layout) } else { System.alloc(layout) } }
    }

    #[inline]
    unsafe fn alloc_zeroed(&self, layout: Layout) -> *mut u8 {
        unsafe {
            if uses_mimalloc() {
                MiMalloc.alloc_zeroed(layout)
            } else {
                System.alloc_zeroed(layout)
            }
        }
    }

    #[inline]
    unsafe fn dealloc(&self, block: *mut u8, _: Layout) {
        unsafe { free(block) }
    }

    #[inline]
    unsafe fn realloc(&self, block: *mut u8, layout: Layout, new_size: usize) -> *mut u8 {
        if is_from_mimalloc(block) {
            unsafe { MiMalloc.realloc(block, layout, new_size) }
        } else {
            unsafe { System.realloc(block, layout, new_size) }
        }
    }
}

/// Whether `block` may have to move in order to hold `new_bytes`.
///
/// # Safety
/// The block is the heap's, and has `old_bytes`.
pub(super) unsafe fn may_move(block: *mut u8, old_bytes: usize, new_bytes: usize) -> bool {
    if is_from_mimalloc(block) {
        new_bytes > unsafe { libmimalloc_sys::mi_usable_size(block.cast()) }
    } else {
        new_bytes > old_bytes
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[cfg(target_env = "gnu")]
    #[test]
    fn a_block_stays_with_the_heap_that_made_it() {
        let layout = |bytes| Layout::from_size_align(bytes, 64).unwrap();
        // SAFETY: each block is used within its layout, and freed once.
        unsafe {
            let early = Heap.alloc(layout(100));
            prefer_compact();
            for (block, is_early) in [(early, true), (Heap.alloc(layout(100)), false)] {
                block.write_bytes(7, 100);
                let block = Heap.realloc(block, layout(100), 1 << 20);
                assert_eq!((is_from_mimalloc(block), block.addr() % 64), (is_early, 0));
                assert_eq!(std::slice::from_raw_parts(block, 100), [7; 100]);
                Heap.dealloc(block, layout(1 << 20));
            }
        }
    }

    #[test]
    fn the_option_that_we_set_is_still_the_delay_of_one_second() {
        // SAFETY: nothing in this test program sets an option.
        assert_eq!(unsafe { libmimalloc_sys::mi_option_get(PURGE_DELAY_OPTION) }, 1000);
    }
}
