//! The blocks that a query worker has freed last, for it to use again.
//!
//! A scan frees and takes the same few sizes for every batch and every read of the disk. mimalloc goes through all the
//! blocks of a page before it comes back to one, by when that has left the processor's cache. And it is told to give
//! free pages back promptly, so the kernel has to map and clear them again. `journal/freed-blocks.md` has the figures.

use std::alloc::Layout;
use std::sync::Mutex;

/// The sizes of the blocks that are kept.
pub(super) const SIZES: std::ops::RangeInclusive<usize> = 16 << 10..=2 << 20;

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

    fn free_oldest(&mut self) {
        // SAFETY: the block is mimalloc's, and the list had the only pointer to it.
        unsafe { libmimalloc_sys::mi_free(self.remove(0).cast()) }
    }
}

/// No thread ever waits for the list: one that finds it in use goes to mimalloc.
pub(super) struct Spare(Mutex<List>);

fn this_thread() -> usize {
    thread_local!(static MARK: u8 = const { 0 });
    MARK.with(|mark| std::ptr::from_ref(mark).addr())
}

impl Spare {
    pub(super) const fn new() -> Spare {
        let blocks = [Block { start: std::ptr::null_mut(), bytes: 0, thread: 0 }; MOST_BLOCKS];
        Spare(Mutex::new(List { blocks, count: 0, bytes: 0 }))
    }

    /// A block of mimalloc's that fits `layout` with at most a quarter to spare.
    pub(super) fn take(&self, layout: Layout) -> Option<*mut u8> {
        let (mut list, thread) = (self.0.try_lock().ok()?, this_thread());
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
        let Ok(mut list) = self.0.try_lock() else {
            return unsafe { libmimalloc_sys::mi_free(start.cast()) };
        };
        let count = list.count;
        list.blocks[count] = Block { start, bytes, thread: this_thread() };
        (list.count, list.bytes) = (count + 1, list.bytes + bytes);
        while list.count == MOST_BLOCKS || list.bytes > most_bytes {
            list.free_oldest();
        }
    }

    pub(super) fn clear(&self) {
        if let Ok(mut list) = self.0.try_lock() {
            (0..list.count).for_each(|_| list.free_oldest());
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
}
