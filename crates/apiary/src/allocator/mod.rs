//! The program's allocator, which keeps an eye on the size of the process.
//!
//! mimalloc is quick under many threads, hands freed pages back to the system, and asks for the
//! page size when it runs, so one binary serves boards with 4 KiB pages and with 16 KiB pages.
//! Only the first process of a small node uses another [`heap`].
//!
//! In a node, each thread looks at the size of the process for every mebibyte that it allocates.
//!
//! - mimalloc keeps freed blocks for the thread that made them, which can be a third of a small node. So
//!   when memory is tight, the pages of a large block go back to the system as it is freed.
//! - Only a block's own thread can collect the page that it was on. So each [does that](collect_thread) when it runs
//!   out of work.
//! - A query worker keeps the last few blocks that it has freed as [`spare`] ones, and may give back the pages of the rest.
//!   A thread also keeps a few [`small`] ones until it runs out of work.
//! - A query worker counts what it has [in use](in_use), and so knows how much the allocator wastes.
//! - A query worker [ends](crate::last_words) rather than take the node past its limit. So does a task in quarantine.
//! - The node ends a worker that holds the room which its own work needs.
//!
//! No allocation is ever refused, and none unwinds: the standard library does not survive that.
//!
//! A node's other children have a simpler limit, at which they exit.

#![allow(unsafe_code, reason = "an allocator cannot be written without it")]

mod heap;
pub(crate) mod in_use;
mod small;
mod spare;

use std::alloc::{GlobalAlloc, Layout};
use std::cell::Cell;
use std::fs::File;
use std::io::Write;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicBool, AtomicIsize, AtomicU32, AtomicUsize};
use std::sync::{OnceLock, RwLock};
use std::time::Duration;

use apiary_query::worker::Culprit;
use apiary_table::{ProgramPages, Resident};
use rustix::process::{Pid, Signal, kill_process};

use self::heap::Heap;
pub(crate) use self::heap::return_memory_promptly;
use self::spare::Spare;
use crate::last_words;

/// The exit status of a process that wanted more memory than it was allowed.
pub(crate) const EXIT_OVER_LIMIT: i32 = 77;
/// That of a task in quarantine for which its node had no room, though another node may have.
pub(crate) const EXIT_CROWDED_OUT: i32 = 78;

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
    SPARE.clear();
    heap::collect();
}

/// Has the calling thread, which has run out of work, hand back the pages that it keeps for itself. A busy thread
/// would soon need them again, so it does so only once between two sweeps unless it has allocated much.
/// Only threads that last may call this.
pub(crate) fn collect_thread() {
    small::start_afresh();
    in_use::keep_own_count();
    let (looks, sweeps) = (LOOKS_SINCE_COLLECTION.get(), SWEEPS.load(Relaxed));
    if looks >= LOOKS_PER_COLLECTION || looks > 0 && SWEEPS_AT_COLLECTION.get() != sweeps {
        LOOKS_SINCE_COLLECTION.set(0);
        SWEEPS_AT_COLLECTION.set(sweeps);
        heap::collect();
    }
}

/// Hands back the pages of threads that have ended, and what is free in the C library's heap. Also counts the program's pages.
fn sweep_for_ever(limit_bytes: usize) {
    let mut pages = ProgramPages::default();
    loop {
        std::thread::sleep(SWEEP_INTERVAL);
        SWEEPS.fetch_add(1, Relaxed);
        trim();
        heap::trim_c_library();
        pages.count(OTHER_PROCESS.load(Relaxed), limit_bytes);
    }
}

/// Sizes always fit an `isize`: `Layout` promises it.
#[inline]
fn account(freed_bytes: usize, taken_bytes: usize) {
    let growth = taken_bytes as isize - freed_bytes as isize;
    in_use::add(growth);
    if !LIMITED.load(Relaxed) {
        return;
    }
    if ROOM_BYTES.fetch_sub(growth, Relaxed) < growth {
        LIMITED.store(false, Relaxed); // Leaving may allocate.
        std::process::exit(EXIT_OVER_LIMIT);
    }
}

/// Below this limit, the node's own process trades some processor time for a more compact [`heap`].
const COMPACT_BELOW_BYTES: usize = 512 << 20;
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
/// Above this many hundredths, a worker gives back the blocks that it does not keep as spare ones. Below, that would
/// only cost page faults.
const GIVE_BACK_PERCENT: usize = 50;
/// A worker ends rather than take the node past this. The rest is for what other threads take meanwhile.
const CEILING_PERCENT: usize = 91;
/// The node ends its worker rather than pass this. The rest is for what has not been counted yet.
const NODE_CEILING_PERCENT: usize = 94;
/// A worker has this much heap after a few small statements, so ending one with less would gain nothing.
const FRESH_WORKER_BYTES: usize = 16 << 20;
/// At its ceiling a process waits so often and so long for stopped queries, or an ended worker, to free their memory.
const WAITS_AT_CEILING: u32 = 20;
const WAIT_AT_CEILING: Duration = Duration::from_millis(10);
/// Spare blocks take at most this fraction of the limit, and this much.
const LIMIT_PER_SPARE_BYTE: usize = 64;
const MOST_SPARE_BYTES: usize = 32 << 20;
/// While memory is tight they take this fraction.
const LIMIT_PER_SPARE_BYTE_IF_TIGHT: usize = 256;
const LOOKS_PER_COLLECTION: u32 = 16;
const SWEEP_INTERVAL: Duration = Duration::from_secs(1);

static WATCH: OnceLock<Watch> = OnceLock::new();
static SPARE: Spare = Spare::new();
/// The id of the node's other process.
static OTHER_PROCESS: AtomicU32 = AtomicU32::new(0);
/// The id of the worker that the node has ended to make room, or 0.
static ENDED_WORKER: AtomicU32 = AtomicU32::new(0);
/// The ids of the node's short-lived children. The allocator never waits for this lock.
static CHILDREN: RwLock<Vec<u32>> = RwLock::new(Vec::new());
static SWEEPS: AtomicU32 = AtomicU32::new(0);
static IS_TIGHT: AtomicBool = AtomicBool::new(false);
/// The large blocks that are in use. They count here at once, but as resident only once they are written.
static LARGE_BLOCKS_BYTES: AtomicUsize = AtomicUsize::new(0);

thread_local! {
    static TAKEN_SINCE_LOOK_BYTES: Cell<usize> = const { Cell::new(0) };
    static SWEEPS_AT_COLLECTION: Cell<u32> = const { Cell::new(0) };
    static LOOKS_SINCE_COLLECTION: Cell<u32> = const { Cell::new(0) };
}

/// Which of a node's processes this is.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Role {
    Node,
    Worker,
    Quarantine,
}

/// Has the allocator help to keep the node within `limit_bytes`, where the system tells its size.
pub(crate) fn keep_within(limit_bytes: usize, role: Role) {
    if role == Role::Node && limit_bytes < COMPACT_BELOW_BYTES {
        heap::prefer_compact();
    }
    if role == Role::Worker {
        in_use::start_counting();
    }
    std::thread::Builder::new()
        .name("sweep".into())
        .spawn(move || sweep_for_ever(limit_bytes))
        .ok();
    if let Some(statm) = Resident::open("self") {
        // The first call may read a file, which must not happen inside the allocator.
        std::hint::black_box(rustix::param::page_size());
        WATCH.get_or_init(|| Watch { statm, limit_bytes, role });
    }
}

/// From now on the process `id` counts towards that limit too, in place of any that did before.
pub(crate) fn share_with_process(id: u32) {
    OTHER_PROCESS.store(id, Relaxed);
}

/// Stops counting a worker that has ended, and says whether the node ended it to make room.
/// Call this before waiting for the process, after which its id may become another's.
pub(crate) fn forget_worker() -> bool {
    let worker = OTHER_PROCESS.swap(0, Relaxed);
    ProgramPages::forget();
    worker != 0 && ENDED_WORKER.swap(0, Relaxed) == worker
}

/// A short-lived child of the node, which counts towards the limit until this is dropped.
pub(crate) struct CountedChild(u32);

impl CountedChild {
    /// Also makes room for the `coming_bytes` that the process `id` is about to take.
    pub(crate) fn new(id: u32, coming_bytes: usize) -> CountedChild {
        CHILDREN.write().expect("no holder panics").push(id);
        if let Some(watch) = WATCH.get() {
            watch.look(0, coming_bytes);
        }
        CountedChild(id)
    }

    /// Keeps the node below the ceiling of a child that grows, and that does not know of the worker.
    pub(crate) async fn keep_making_room(&self) -> ! {
        loop {
            if let Some(watch) = WATCH.get() {
                let margin_bytes =
                    watch.limit_bytes / 100 * (NODE_CEILING_PERCENT - CEILING_PERCENT);
                tokio::task::spawn_blocking(move || watch.look(0, margin_bytes)).await.ok();
            }
            tokio::time::sleep(WAIT_AT_CEILING).await;
        }
    }
}

impl Drop for CountedChild {
    fn drop(&mut self) {
        CHILDREN.write().expect("no holder panics").retain(|&id| id != self.0);
    }
}

/// Nothing here may allocate.
struct Watch {
    statm: File,
    limit_bytes: usize,
    role: Role,
}

fn resident_of(process: u32) -> Option<Resident> {
    let mut path = std::io::Cursor::new([0; 32]);
    write!(path, "/proc/{process}/statm").ok()?;
    Resident::read(
        &File::open(str::from_utf8(&path.get_ref()[..path.position() as usize]).ok()?).ok()?,
    )
}

/// That of all the node's processes that this one knows of, apart from itself.
fn resident_of_others() -> Resident {
    let children = CHILDREN.try_read();
    let children = children.iter().flat_map(|ids| ids.iter().copied());
    let others = children.chain([OTHER_PROCESS.load(Relaxed)]);
    others.filter_map(resident_of).fold(Resident::default(), Resident::with)
}

/// What the heap of this process, which has the size `own`, will come to with a block of `new_bytes` in place of one of
/// `old_bytes`.
fn heap_with(own: Resident, old_bytes: usize, new_bytes: usize) -> usize {
    // The old block is held while it is copied, and the rest of the new one is written afterwards.
    let written_bytes = old_bytes.max(new_bytes - old_bytes);
    (own.heap_bytes + written_bytes).max(LARGE_BLOCKS_BYTES.load(Relaxed) + new_bytes - old_bytes)
}

impl Watch {
    fn percent(&self, bytes: usize) -> usize {
        bytes.div_ceil(self.limit_bytes / 100)
    }

    /// What the node will come to with a block of `new_bytes` in place of one of `old_bytes`.
    /// Also settles whether memory is tight.
    fn percent_with(&self, old_bytes: usize, new_bytes: usize) -> usize {
        let own = Resident::read(&self.statm).unwrap_or_default();
        let node = own.with(resident_of_others()).with_unshared_pages(self.limit_bytes);
        let slack_bytes = node.heap_bytes.saturating_sub(LARGE_BLOCKS_BYTES.load(Relaxed));
        let percent = self.percent(node.heap_bytes + node.file_bytes);
        SPARE.gives_back.store(percent > GIVE_BACK_PERCENT, Relaxed);
        let is_tight = percent > TIGHT_PERCENT && self.percent(slack_bytes) > SLACK_PERCENT;
        IS_TIGHT.store(is_tight, Relaxed);
        let own_bytes = heap_with(own, old_bytes, new_bytes);
        self.percent((node.heap_bytes - own.heap_bytes + node.file_bytes).saturating_add(own_bytes))
    }

    /// The node's own work cannot be refused, and a worker that does not allocate would never notice it.
    /// So the node ends a worker that holds the room, and waits a moment for its memory.
    fn make_room_for_node(&self, old_bytes: usize, new_bytes: usize) {
        let worker = OTHER_PROCESS.load(Relaxed);
        let is_in_the_way = || {
            self.percent_with(old_bytes, new_bytes) > NODE_CEILING_PERCENT
                && resident_of(worker).is_some_and(|it| it.heap_bytes > FRESH_WORKER_BYTES)
        };
        if !is_in_the_way() {
            return;
        }
        trim();
        heap::trim_c_library();
        for _ in 0..WAITS_AT_CEILING {
            if !is_in_the_way() || OTHER_PROCESS.load(Relaxed) != worker {
                return;
            }
            if let Some(pid) = Pid::from_raw(worker.cast_signed()) {
                ENDED_WORKER.store(worker, Relaxed);
                kill_process(pid, Signal::KILL).ok();
            }
            std::thread::sleep(WAIT_AT_CEILING);
        }
    }

    /// In a child, returns only if the node has room for a block of `new_bytes` in place of one of `old_bytes`.
    #[cold]
    fn look(&self, old_bytes: usize, new_bytes: usize) {
        LOOKS_SINCE_COLLECTION.set(LOOKS_SINCE_COLLECTION.get().saturating_add(1));
        if self.role == Role::Node {
            return self.make_room_for_node(old_bytes, new_bytes);
        }
        let fits = || self.percent_with(old_bytes, new_bytes) <= CEILING_PERCENT;
        if fits() {
            return;
        }
        for _ in (0..WAITS_AT_CEILING).filter(|_| self.percent(new_bytes) < CEILING_PERCENT) {
            trim();
            if fits() {
                return;
            }
            std::thread::sleep(WAIT_AT_CEILING);
        }
        let percent = self.percent_with(old_bytes, new_bytes);
        let own = Resident::read(&self.statm).unwrap_or_default();
        last_words::exit(
            format_args!(
                "a block of {new_bytes} bytes would take the node to {percent}% of its --memory"
            ),
            Culprit::of_allocation(new_bytes, heap_with(own, old_bytes, new_bytes)),
            if self.role == Role::Quarantine { EXIT_CROWDED_OUT } else { EXIT_OVER_LIMIT },
        );
    }
}

/// Gives the system those pages that lie wholly within a block.
///
/// # Safety
/// The caller owns the block, and will not read it again.
unsafe fn give_back(block: *mut u8, bytes: usize) {
    let page_bytes = rustix::param::page_size();
    let skipped_bytes = block.addr().next_multiple_of(page_bytes) - block.addr();
    let length = bytes.saturating_sub(skipped_bytes) / page_bytes * page_bytes;
    if length > 0 {
        unsafe { libc::madvise(block.add(skipped_bytes).cast(), length, libc::MADV_DONTNEED) };
    }
}

/// Takes a block of `new_bytes` from `allocate`, in place of one of `old_bytes`.
#[inline]
fn take(old_bytes: usize, new_bytes: usize, allocate: impl FnOnce() -> *mut u8) -> *mut u8 {
    account(old_bytes, new_bytes);
    let taken_bytes = TAKEN_SINCE_LOOK_BYTES.get() + new_bytes;
    let is_due = taken_bytes >= LOOK_EVERY_BYTES && new_bytes > old_bytes;
    TAKEN_SINCE_LOOK_BYTES.set(if is_due { 0 } else { taken_bytes.min(LOOK_EVERY_BYTES) });
    if is_due && let Some(watch) = WATCH.get() {
        watch.look(old_bytes, new_bytes);
    }
    let block = allocate();
    if old_bytes.max(new_bytes) >= LARGE_BYTES && !block.is_null() {
        let if_large = |bytes| if bytes >= LARGE_BYTES { bytes } else { 0 };
        LARGE_BLOCKS_BYTES
            .fetch_add(if_large(new_bytes).wrapping_sub(if_large(old_bytes)), Relaxed);
    }
    block
}

/// Whether a block of `bytes` should go back to the system when it is freed.
#[inline]
fn goes_back_at_once(bytes: usize) -> bool {
    let is_due = bytes >= HUGE_BYTES || bytes >= LARGE_BYTES && IS_TIGHT.load(Relaxed);
    is_due && WATCH.get().is_some()
}

/// How much may be kept in spare blocks, if one of `bytes` may be among them.
#[inline]
fn spare_bytes_for(bytes: usize) -> Option<usize> {
    spare::SIZES.contains(&bytes).then_some(())?;
    let watch = WATCH.get().filter(|it| it.role == Role::Worker)?;
    let part =
        if IS_TIGHT.load(Relaxed) { LIMIT_PER_SPARE_BYTE_IF_TIGHT } else { LIMIT_PER_SPARE_BYTE };
    Some(MOST_SPARE_BYTES.min(watch.limit_bytes / part)).filter(|&most| bytes <= most / 2)
}

/// A small or a spare block for `layout`. It is resident already, so there is no need to look at the size of the process.
#[inline]
fn take_spare(layout: Layout) -> Option<*mut u8> {
    let block = small::take(layout)
        .or_else(|| spare_bytes_for(layout.size()).and_then(|_| SPARE.take(layout)))?;
    account(0, layout.size());
    if layout.size() >= LARGE_BYTES {
        LARGE_BLOCKS_BYTES.fetch_add(layout.size(), Relaxed);
    }
    Some(block)
}

/// To be installed with `#[global_allocator]`.
pub struct Allocator;

// SAFETY: every block comes from the heap and goes back to it with its own layout. Nothing here unwinds.
unsafe impl GlobalAlloc for Allocator {
    #[inline]
    unsafe fn alloc(&self, layout: Layout) -> *mut u8 {
        take_spare(layout)
            .unwrap_or_else(|| take(0, layout.size(), || unsafe { Heap.alloc(layout) }))
    }

    #[inline]
    unsafe fn alloc_zeroed(&self, layout: Layout) -> *mut u8 {
        if let Some(block) = take_spare(layout) {
            unsafe { block.write_bytes(0, layout.size()) };
            return block;
        }
        take(0, layout.size(), || unsafe { Heap.alloc_zeroed(layout) })
    }

    #[inline]
    unsafe fn dealloc(&self, pointer: *mut u8, layout: Layout) {
        account(layout.size(), 0);
        if unsafe { small::put(pointer, layout.size()) } {
            return;
        }
        if layout.size() >= LARGE_BYTES {
            LARGE_BLOCKS_BYTES.fetch_sub(layout.size(), Relaxed);
        }
        if let Some(most_bytes) = spare_bytes_for(layout.size()) {
            return unsafe { SPARE.put(pointer, most_bytes) };
        }
        if goes_back_at_once(layout.size()) {
            unsafe { give_back(pointer, layout.size()) };
        }
        unsafe { Heap.dealloc(pointer, layout) }
    }

    #[inline]
    unsafe fn realloc(&self, pointer: *mut u8, layout: Layout, new_size: usize) -> *mut u8 {
        // The heap would keep the pages of the old block, if it has to move.
        let moves = || unsafe { heap::may_move(pointer, layout.size(), new_size) };
        let may_be_spare = |bytes| spare_bytes_for(bytes).is_some();
        if may_be_spare(layout.size()) && (moves() || new_size < layout.size() / 2)
            || may_be_spare(new_size) && moves()
        {
            unsafe {
                let block = self.alloc(Layout::from_size_align_unchecked(new_size, layout.align()));
                if !block.is_null() {
                    block.copy_from_nonoverlapping(pointer, layout.size().min(new_size));
                    self.dealloc(pointer, layout);
                }
                return block;
            }
        }
        take(layout.size(), new_size, || unsafe {
            if !(goes_back_at_once(layout.size()) && moves()) {
                return Heap.realloc(pointer, layout, new_size);
            }
            let block = Heap.alloc(Layout::from_size_align_unchecked(new_size, layout.align()));
            if !block.is_null() {
                block.copy_from_nonoverlapping(pointer, layout.size());
                give_back(pointer, layout.size());
                Heap.dealloc(pointer, layout);
            }
            block
        })
    }
}
