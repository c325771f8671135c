//! The small blocks that a thread has freed last, for it to use again.
//!
//! A batch takes some hundred small blocks and frees them all. mimalloc hands out every other block of a page before
//! one that was just freed, and a scan has pushed those out of the processor's cache by then. Its first read of each
//! was a tenth of a scan's time.

use std::alloc::Layout;
use std::cell::Cell;
use std::ptr::null_mut;

/// Either heap rounds every size up to whole words, so a block serves any size of as many words.
const WORD: usize = size_of::<usize>();
const MOST_WORDS: usize = 256;

/// A thread that has kept this much frees it all, so that sizes which are no longer wanted make room.
const MOST_BYTES: usize = 64 << 10;

struct Lists {
    /// By size in words. The first word of each block points to the next.
    heads: [Cell<*mut u8>; MOST_WORDS + 1],
    bytes: Cell<usize>,
    is_open: Cell<bool>,
}

thread_local! {
    static LISTS: Lists = const {
        Lists { heads: [const { Cell::new(null_mut()) }; _], bytes: Cell::new(0), is_open: Cell::new(false) }
    };
}

impl Lists {
    #[inline]
    fn pop(&self, words: usize, align: usize) -> Option<*mut u8> {
        let head = self.heads.get(words)?;
        let block = head.get();
        if block.is_null() || block.addr() & (align - 1) != 0 {
            return None;
        }
        // SAFETY: the list owns the block, and `put` wrote that word.
        head.set(unsafe { block.cast::<*mut u8>().read() });
        self.bytes.set(self.bytes.get() - words * WORD);
        Some(block)
    }

    #[cold]
    fn clear(&self) {
        for words in (1..=MOST_WORDS).take_while(|_| self.bytes.get() > 0) {
            while let Some(block) = self.pop(words, 1) {
                // SAFETY: the block is the heap's, and the list had the only pointer to it.
                unsafe { super::heap::free(block) }
            }
        }
    }
}

/// Frees the blocks of the calling thread, and lets it keep others from now on. Nothing frees them when a thread
/// ends, so it must be one that lasts.
pub(super) fn start_afresh() {
    LISTS.with(|lists| {
        lists.clear();
        lists.is_open.set(true);
    });
}

/// A block of the heap's that fits `layout`.
#[inline]
pub(super) fn take(layout: Layout) -> Option<*mut u8> {
    LISTS.with(|lists| lists.pop(layout.size().div_ceil(WORD), layout.align()))
}

/// Keeps `block` if it is small, and says whether it did.
///
/// # Safety
/// The block is the heap's, was allocated with so many `bytes`, and is given up by the caller if it is kept.
#[inline]
pub(super) unsafe fn put(block: *mut u8, bytes: usize) -> bool {
    LISTS.with(|lists| {
        let words = bytes.div_ceil(WORD);
        if words > MOST_WORDS || !lists.is_open.get() {
            return false;
        }
        if lists.bytes.get() >= MOST_BYTES {
            lists.clear();
        }
        unsafe { block.cast::<*mut u8>().write(lists.heads[words].replace(block)) };
        lists.bytes.set(lists.bytes.get() + words * WORD);
        true
    })
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_thread_that_lasts_gets_its_last_block_of_as_many_words_back_first() {
        let take = |bytes| take(Layout::from_size_align(bytes, 8).unwrap());
        // SAFETY: the blocks are mimalloc's, and only the lists touch them.
        let blocks = [(); 3].map(|()| unsafe { libmimalloc_sys::mi_malloc(1_001) }.cast::<u8>());
        let put = |block| unsafe { put(block, 1_001) };
        assert!(!put(blocks[0]));
        start_afresh();
        assert_eq!(blocks.map(put), [true; 3]);
        assert_eq!(
            [1_000, 1_009, 1_008, 1_001].map(take),
            [None, None, Some(blocks[2]), Some(blocks[1])]
        );
        start_afresh();
        assert_eq!(take(1_001), None);
    }
}
