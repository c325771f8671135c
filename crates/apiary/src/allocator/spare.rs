//! The blocks that a query worker has freed last, for it to use again.
//!
//! A scan frees and takes the same few sizes for every batch and every read of the disk. mimalloc goes through all the
//! blocks of a page before it comes back to one, by when that has left the processor's cache. And it is told to give
//! free pages back promptly, so the kernel has to map and clear them again. `journal/freed-blocks.md` has the figures.
//!
//! mimalloc gives a page back only when all its blocks are free, and pages of these blocks have up to 4 MiB. One cached
//! chunk would keep a page resident that a scan had filled. So once the node is half full, the memory of a block that
//! leaves the list is given back. `journal/keeping-the-worker.md` has those figures.

use std::alloc::Layout;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::sync::{Mutex, MutexGuard};

/// The sizes of the blocks that are kept.
pub(super) const SIZES: std::ops::RangeInclusive<usize> = (10 << 10) + 1..=2 << 20;

/// A larger block has a page of mimalloc's to itself, which goes back to the system without our help.
const MOST_SHARING_BYTES: usize = 512 << 10;

/// They are searched one by one.
const MOST_BLOCKS: usize = 128;

#[derive(Clone, Copy)]
struct Block {
    start: *mut u8,
    bytes: usize,
    /// The thread that freed it, whose core is likely to have it in its cache.
    thread: usize,
}

/// Blocks of mimalloc's that nobody else refers to, from the one that was freed first.
struct List {
    blocks: [Block; MOST_BLOCKS],
    count: usize,
    bytes: usize,
}

// SAFETY: the list owns its blocks, and any thread may use or free one of mimalloc's.
unsafe impl Send for List {}

impl List {
    fn remove(&mut self, index: usize) -> *mut u8 {
        let block = self.blocks[index];
        self.blocks.copy_within(index + 1..self.count, index);
        (self.count, self.bytes) = (self.count - 1, self.bytes - block.bytes);
        block.start
    }
}

/// No thread ever waits for the list: one that finds it in use goes to mimalloc.
pub(super) struct Spare {
    list: Mutex<List>,
    /// Whether the memory of the blocks that leave the list goes back to the system.
    pub(super) gives_back: AtomicBool,
}

fn this_thread() -> usize {
    thread_local!(static MARK: u8 = const { 0 });
    MARK.with(|mark| std::ptr::from_ref(mark).addr())
}

impl Spare {
    pub(super) const fn new() -> Spare {
        let blocks = [Block { start: std::ptr::null_mut(), bytes: 0, thread: 0 }; MOST_BLOCKS];
        let list = Mutex::new(List { blocks, count: 0, bytes: 0 });
        Spare { list, gives_back: AtomicBool::new(false) }
    }

    /// # Safety
    /// The block is mimalloc's, and the caller gives it up.
    unsafe fn free(&self, block: *mut u8) {
        unsafe {
            let bytes = libmimalloc_sys::mi_usable_size(block.cast());
            if bytes <= MOST_SHARING_BYTES && self.gives_back.load(Relaxed) {
                super::give_back(block, bytes);
            }
            libmimalloc_sys::mi_free(block.cast());
        }
    }

    /// A block of mimalloc's that fits `layout` with at most a quarter to spare.
    pub(super) fn take(&self, layout: Layout) -> Option<*mut u8> {
        let (mut list, thread) = (self.list.try_lock().ok()?, this_thread());
        let sizes = layout.size()..=layout.size() + layout.size() / 4;
        let fits =
            |it: &Block| sizes.contains(&it.bytes) && it.start.addr() & (layout.align() - 1) == 0;
        let blocks = &list.blocks[..list.count];
        let own = blocks.iter().rposition(|it| it.thread == thread && fits(it));
        let index = own.or_else(|| blocks.iter().rposition(fits))?;
        Some(list.remove(index))
    }

    /// Keeps or frees the block at `start`, and frees the oldest until no more than `most_bytes` are kept.
    ///
    /// # Safety
    /// The block is mimalloc's, and the caller gives it up.
    pub(super) unsafe fn put(&self, start: *mut u8, most_bytes: usize) {
        let bytes = unsafe { libmimalloc_sys::mi_usable_size(start.cast()) };
        let Some(mut list) = self.list.try_lock().ok().filter(|it| it.count < MOST_BLOCKS) else {
            return unsafe { self.free(start) };
        };
        let count = list.count;
        list.blocks[count] = Block { start, bytes, thread: this_thread() };
        (list.count, list.bytes) = (count + 1, list.bytes + bytes);
        self.shrink(list, most_bytes);
    }

    pub(super) fn clear(&self) {
        if let Ok(list) = self.list.try_lock() {
            self.shrink(list, 0);
        }
    }

    /// Freeing takes a system call, during which other threads may have the list, and may keep filling it.
    fn shrink<'a>(&'a self, mut list: MutexGuard<'a, List>, most_bytes: usize) {
        for _ in 0..list.count {
            if list.count < MOST_BLOCKS && list.bytes <= most_bytes {
                return;
            }
            let oldest = list.remove(0);
            drop(list);
            // SAFETY: the block is mimalloc's, and the list had the only pointer to it.
            unsafe { self.free(oldest) };
            let Ok(again) = self.list.try_lock() else { return };
            list = again;
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn each_block_comes_back_once_to_a_layout_that_it_fits_and_only_the_newest_are_kept() {
        let (spare, bytes) = (Spare::new(), 64 << 10);
        let layout = |bytes| Layout::from_size_align(bytes, 8).unwrap();
        // SAFETY: the blocks are mimalloc's, and are never read or written.
        let blocks = [(); 5].map(|()| unsafe { libmimalloc_sys::mi_malloc(bytes) }.cast::<u8>());
        blocks.iter().for_each(|&block| unsafe { spare.put(block, 3 * bytes) });
        assert_eq!([bytes + 1, bytes / 2].map(|it| spare.take(layout(it))), [None; 2]);
        assert_eq!(
            [bytes, bytes - 100].map(|it| spare.take(layout(it))),
            [Some(blocks[4]), Some(blocks[3])]
        );
        assert_eq!([(); 2].map(|()| spare.take(layout(bytes))), [Some(blocks[2]), None]);
    }

    #[cfg(target_os = "linux")]
    #[test]
    fn a_block_that_leaves_the_list_takes_no_memory_though_its_neighbours_are_in_use() {
        let (spare, bytes, page_bytes) = (Spare::new(), 256 << 10, rustix::param::page_size());
        spare.gives_back.store(true, Relaxed);
        let is_resident = |block: *mut u8| {
            let page = block.map_addr(|it| (it + bytes / 2).next_multiple_of(page_bytes));
            let mut state = 0;
            // SAFETY: the call writes one byte for the one page.
            assert_eq!(unsafe { libc::mincore(page.cast(), page_bytes, &mut state) }, 0);
            state & 1 == 1
        };
        // SAFETY: the blocks are mimalloc's, and none is touched once the list has it.
        unsafe {
            let blocks = [(); 4].map(|()| libmimalloc_sys::mi_malloc(bytes).cast::<u8>());
            blocks.iter().for_each(|block| block.write_bytes(7, bytes));
            blocks[1..3].iter().for_each(|&block| spare.put(block, bytes));
            assert_eq!(blocks.map(is_resident), [true, false, true, true]);
            for neighbour in [blocks[0], blocks[3]] {
                assert!(std::slice::from_raw_parts(neighbour, bytes).iter().all(|&it| it == 7));
            }
        }
    }
}
