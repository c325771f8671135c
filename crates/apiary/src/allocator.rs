//! The program's allocator: mimalloc, with an eye on the size of the process.
//!
//! mimalloc is quick under many threads, hands freed pages back to the system, and asks for the
//! page size when it runs, so one binary serves boards with 4 KiB pages and with 16 KiB pages.
//!
//! In a node, each thread looks at the size of the process for every mebibyte that it allocates.
//!
//! - mimalloc keeps freed blocks for the thread that made them, which can be a third of a small node. So
//!   when memory is tight, the pages of a large block go back to the system as it is freed.
//! - A query is [refused](refusal) a block that would take the process past its limit, and any block once it is abandoned.
//!
//! A node's children have a simpler limit, at which they exit.

#![allow(unsafe_code, reason = "an allocator cannot be written without it")]

use std::alloc::{GlobalAlloc, Layout};
use std::cell::Cell;
use std::fs::File;
use std::os::unix::fs::FileExt;
use std::sync::OnceLock;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicBool, AtomicIsize, AtomicUsize};

use apiary_query::refusal;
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

/// A block of this size is large: it has pages of its own, whatever their size.
const LARGE_BYTES: usize = 64 << 10;
/// A block of this size always goes back at once. What replaces it was allowed on that assumption.
const HUGE_BYTES: usize = 16 << 20;
/// How much a thread allocates between two looks at the size of the process.
const LOOK_EVERY_BYTES: usize = 1 << 20;
/// Memory is tight above this many hundredths of the limit, if this many are not in large blocks.
/// Giving pages back all the time would make a merge several times slower.
const TIGHT_PERCENT: usize = 62;
const SLACK_PERCENT: usize = 12;
/// A query is refused a large block that would take the process past this.
const LARGE_CEILING_PERCENT: usize = 90;
/// Small blocks are also taken by code that cannot unwind, such as that which wakes a task. So they are
/// refused later, and only to a task that nothing else can stop.
const SMALL_CEILING_PERCENT: usize = 93;

static WATCH: OnceLock<Watch> = OnceLock::new();
static IS_TIGHT: AtomicBool = AtomicBool::new(false);
/// The large blocks that are in use. They count here at once, but as resident only once they are written.
static LARGE_BLOCKS_BYTES: AtomicUsize = AtomicUsize::new(0);

thread_local! {
    static TAKEN_SINCE_LOOK_BYTES: Cell<usize> = const { Cell::new(0) };
}

/// Has the allocator help to keep this process within `limit_bytes`, where the system tells its size.
pub(crate) fn keep_within(limit_bytes: usize) {
    alloc_error_hook::set(|layout| {
        refusal::unwind(layout.size());
        eprintln!("memory allocation of {} bytes failed", layout.size());
    });
    // With `RUST_BACKTRACE` set, one report takes a third of a small node for good.
    let report = std::panic::take_hook();
    std::panic::set_hook(Box::new(move |panic| {
        if !refusal::has_struck() {
            report(panic);
        }
    }));
    if let Ok(statm) = File::open("/proc/self/statm") {
        WATCH.get_or_init(|| Watch { statm, limit_bytes, page_bytes: rustix::param::page_size() });
    }
}

/// Nothing here may allocate.
struct Watch {
    statm: File,
    limit_bytes: usize,
    page_bytes: usize,
}

impl Watch {
    /// The resident memory of this process: that which only it has, and that which is mapped from files.
    fn resident_bytes(&self) -> Option<(usize, usize)> {
        let mut text = [0; 128];
        let length = self.statm.read_at(&mut text, 0).ok()?;
        let mut pages = str::from_utf8(&text[..length]).ok()?.split(' ').skip(1);
        let mut next = || pages.next()?.parse::<usize>().ok().map(|it| it * self.page_bytes);
        let (resident, from_files) = (next()?, next()?);
        Some((resident.saturating_sub(from_files), from_files))
    }

    /// What the process will come to with a block of `new_bytes` in place of one of `old_bytes`.
    /// Also settles whether memory is tight.
    fn percent_with(&self, old_bytes: usize, new_bytes: usize) -> usize {
        let (heap_bytes, file_bytes) = self.resident_bytes().unwrap_or_default();
        let percent = |bytes: usize| bytes.div_ceil(self.limit_bytes / 100);
        // The old block is held while it is copied, and the rest of the new one is written afterwards.
        let written_bytes = old_bytes.max(new_bytes - old_bytes);
        let large_bytes = LARGE_BLOCKS_BYTES.load(Relaxed);
        let slack_bytes = heap_bytes.saturating_sub(large_bytes);
        let is_tight = percent(heap_bytes + file_bytes) > TIGHT_PERCENT
            && percent(slack_bytes) > SLACK_PERCENT;
        IS_TIGHT.store(is_tight, Relaxed);
        percent(file_bytes + (heap_bytes + written_bytes).max(large_bytes + new_bytes - old_bytes))
    }

    #[cold]
    fn allows(&self, old_bytes: usize, new_bytes: usize) -> bool {
        if refusal::is_abandoned() {
            return false;
        }
        let is_large = new_bytes >= LARGE_BYTES;
        let ceiling = if is_large { LARGE_CEILING_PERCENT } else { SMALL_CEILING_PERCENT };
        let fits = || self.percent_with(old_bytes, new_bytes) <= ceiling;
        if fits() || !refusal::is_possible(new_bytes) || !(is_large || refusal::is_overdue()) {
            return true;
        }
        trim();
        fits()
    }

    /// Gives the system those pages that lie wholly within a block.
    ///
    /// # Safety
    /// The caller owns the block, and will not read it again.
    unsafe fn give_back(&self, block: *mut u8, bytes: usize) {
        let skipped_bytes = block.addr().next_multiple_of(self.page_bytes) - block.addr();
        let length = bytes.saturating_sub(skipped_bytes) / self.page_bytes * self.page_bytes;
        unsafe { libc::madvise(block.add(skipped_bytes).cast(), length, libc::MADV_DONTNEED) };
    }
}

/// Takes a block of `new_bytes` from `allocate`, in place of one of `old_bytes`, unless it is refused.
#[inline]
fn take(old_bytes: usize, new_bytes: usize, allocate: impl FnOnce() -> *mut u8) -> *mut u8 {
    account(old_bytes, new_bytes);
    let taken_bytes = TAKEN_SINCE_LOOK_BYTES.get() + new_bytes;
    let is_due = taken_bytes >= LOOK_EVERY_BYTES && new_bytes > old_bytes;
    TAKEN_SINCE_LOOK_BYTES.set(if is_due { 0 } else { taken_bytes.min(LOOK_EVERY_BYTES) });
    if is_due && WATCH.get().is_some_and(|watch| !watch.allows(old_bytes, new_bytes))
        || new_bytes > old_bytes && refusal::has_lingered()
    {
        return std::ptr::null_mut();
    }
    let block = allocate();
    if old_bytes.max(new_bytes) >= LARGE_BYTES && !block.is_null() {
        let if_large = |bytes| if bytes >= LARGE_BYTES { bytes } else { 0 };
        LARGE_BLOCKS_BYTES
            .fetch_add(if_large(new_bytes).wrapping_sub(if_large(old_bytes)), Relaxed);
    }
    block
}

/// The watch, if a block of `bytes` should go back to the system when it is freed.
#[inline]
fn watch_if_tight(bytes: usize) -> Option<&'static Watch> {
    let is_due = bytes >= HUGE_BYTES || bytes >= LARGE_BYTES && IS_TIGHT.load(Relaxed);
    if is_due { WATCH.get() } else { None }
}

/// To be installed with `#[global_allocator]`.
pub struct Allocator;

// SAFETY: every block comes from mimalloc and goes back to it with its own layout. A refusal is a null
// pointer, which leaves an old block as it was, and nothing here unwinds.
unsafe impl GlobalAlloc for Allocator {
    #[inline]
    unsafe fn alloc(&self, layout: Layout) -> *mut u8 {
        take(0, layout.size(), || unsafe { MiMalloc.alloc(layout) })
    }

    #[inline]
    unsafe fn alloc_zeroed(&self, layout: Layout) -> *mut u8 {
        take(0, layout.size(), || unsafe { MiMalloc.alloc_zeroed(layout) })
    }

    #[inline]
    unsafe fn dealloc(&self, pointer: *mut u8, layout: Layout) {
        account(layout.size(), 0);
        if layout.size() >= LARGE_BYTES {
            LARGE_BLOCKS_BYTES.fetch_sub(layout.size(), Relaxed);
        }
        if let Some(watch) = watch_if_tight(layout.size()) {
            unsafe { watch.give_back(pointer, layout.size()) };
        }
        unsafe { MiMalloc.dealloc(pointer, layout) }
    }

    #[inline]
    unsafe fn realloc(&self, pointer: *mut u8, layout: Layout, new_size: usize) -> *mut u8 {
        take(layout.size(), new_size, || unsafe {
            // mimalloc would keep the pages of the old block, if it has to move.
            let moves = || new_size > libmimalloc_sys::mi_usable_size(pointer.cast());
            let Some(watch) = watch_if_tight(layout.size()).filter(|_| moves()) else {
                return MiMalloc.realloc(pointer, layout, new_size);
            };
            let block = MiMalloc.alloc(Layout::from_size_align_unchecked(new_size, layout.align()));
            if !block.is_null() {
                block.copy_from_nonoverlapping(pointer, layout.size());
                watch.give_back(pointer, layout.size());
                MiMalloc.dealloc(pointer, layout);
            }
            block
        })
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
