//! The allocator: mimalloc, behind a few blocks that each thread keeps at hand.
//!
//! A search makes and frees many hundred small things, and between two searches the index sweeps the
//! processor's cache. mimalloc hands a page's blocks out in turn, so nearly each one is cold, and one
//! that is freed by another thread goes back through an atomic list. So a thread keeps the last few
//! blocks of each size that it freed, whoever made them, and takes the newest first.

use std::alloc::{GlobalAlloc, Layout};
use std::cell::Cell;
use std::ptr::{self, null_mut};

use mimalloc::MiMalloc;

const WORD_BYTES: usize = size_of::<usize>();
const LARGEST_BYTES: usize = 16 << 10;
const CLASSES: usize = class_of(LARGEST_BYTES) + 1;
/// A thread keeps no more of one size than this, which makes about half a megabyte in all.
const CLASS_BYTES: usize = 16 << 10;

/// The size of each class's blocks. They are mimalloc's own, so rounding up to one wastes nothing.
static SIZES: [usize; CLASSES] = {
    let (mut sizes, mut size_bytes) = ([WORD_BYTES; CLASSES], WORD_BYTES);
    while size_bytes <= LARGEST_BYTES {
        sizes[class_of(size_bytes)] = size_bytes;
        size_bytes += WORD_BYTES;
    }
    sizes
};

thread_local! {
    static AT_HAND: AtHand = const { AtHand([const { Stack::new() }; CLASSES]) };
}

/// The allocator of every process.
pub struct Allocator;

/// One thread's blocks. They go back to mimalloc when it ends.
struct AtHand([Stack; CLASSES]);

/// Free blocks of one class, each of which begins with the address of the next.
struct Stack {
    top: Cell<*mut u8>,
    size_bytes: Cell<usize>,
}

/// Each word up to eight is a class, and then there are four to a doubling.
const fn class_of(size_bytes: usize) -> usize {
    let words = size_bytes.saturating_sub(1) / WORD_BYTES;
    let shift = (words | 4).ilog2() as usize - 2;
    4 * shift + (words >> shift)
}

#[inline]
fn class_for(layout: Layout) -> Option<usize> {
    (layout.size() <= LARGEST_BYTES && layout.align() <= WORD_BYTES)
        .then(|| class_of(layout.size()))
}

#[inline]
fn layout_of(class: usize) -> Layout {
    // SAFETY: the size is small, and a word's is a power of two.
    unsafe { Layout::from_size_align_unchecked(SIZES[class], WORD_BYTES) }
}

/// Gives this thread's blocks back to mimalloc.
pub fn empty_hands() {
    let _ = AT_HAND.try_with(AtHand::empty);
}

impl AtHand {
    fn empty(&self) {
        for (class, stack) in self.0.iter().enumerate() {
            while let Some(block) = stack.pop(class) {
                // SAFETY: mimalloc made it with this layout, and nobody else has it.
                unsafe { MiMalloc.dealloc(block, layout_of(class)) };
            }
        }
    }
}

impl Drop for AtHand {
    fn drop(&mut self) {
        self.empty();
    }
}

impl Stack {
    const fn new() -> Stack {
        Stack { top: Cell::new(null_mut()), size_bytes: Cell::new(0) }
    }

    #[inline]
    fn pop(&self, class: usize) -> Option<*mut u8> {
        let block = Some(self.top.get()).filter(|top| !top.is_null())?;
        // SAFETY: `push` wrote this word, and nobody has had the block since.
        self.top.set(unsafe { block.cast::<*mut u8>().read() });
        self.size_bytes.update(|size_bytes| size_bytes - SIZES[class]);
        Some(block)
    }

    /// Takes a block, if there is room. It must be a free one of this class.
    #[inline]
    unsafe fn push(&self, class: usize, block: *mut u8) -> bool {
        let has_room = self.size_bytes.get() < CLASS_BYTES;
        if has_room {
            // SAFETY: every class is at least a word long, and aligned for one.
            unsafe { block.cast::<*mut u8>().write(self.top.replace(block)) };
            self.size_bytes.update(|size_bytes| size_bytes + SIZES[class]);
        }
        has_room
    }
}

// SAFETY: a layout that has a class always gets a block that mimalloc made for the whole class, so any
// such block serves any layout of that class. All other layouts are mimalloc's business.
unsafe impl GlobalAlloc for Allocator {
    #[inline]
    unsafe fn alloc(&self, layout: Layout) -> *mut u8 {
        let class = class_for(layout);
        let kept = class.and_then(|class| AT_HAND.try_with(|it| it.0[class].pop(class)).ok()?);
        // SAFETY: neither layout is empty.
        kept.unwrap_or_else(|| unsafe { MiMalloc.alloc(class.map_or(layout, layout_of)) })
    }

    #[inline]
    unsafe fn dealloc(&self, block: *mut u8, layout: Layout) {
        let class = class_for(layout);
        // SAFETY: the caller gives up a block that was made for this layout.
        unsafe {
            let keep = |class: usize| AT_HAND.try_with(|it| it.0[class].push(class, block));
            if class.is_none_or(|class| keep(class) != Ok(true)) {
                MiMalloc.dealloc(block, class.map_or(layout, layout_of));
            }
        }
    }

    #[inline]
    unsafe fn alloc_zeroed(&self, layout: Layout) -> *mut u8 {
        // SAFETY: the layout is not empty, and a block is as long as it says.
        unsafe {
            if class_for(layout).is_none() {
                return MiMalloc.alloc_zeroed(layout);
            }
            let block = self.alloc(layout);
            if !block.is_null() {
                block.write_bytes(0, layout.size());
            }
            block
        }
    }

    #[inline]
    unsafe fn realloc(&self, block: *mut u8, old: Layout, size_bytes: usize) -> *mut u8 {
        // SAFETY: the caller vouches for the new size, and gives up a block that was made for `old`.
        unsafe {
            let new = Layout::from_size_align_unchecked(size_bytes, old.align());
            match (class_for(old), class_for(new)) {
                (None, None) => return MiMalloc.realloc(block, old, size_bytes),
                (old, new) if old == new => return block,
                _ => {}
            }
            let moved = self.alloc(new);
            if !moved.is_null() {
                ptr::copy_nonoverlapping(block, moved, old.size().min(size_bytes));
                self.dealloc(block, old);
            }
            moved
        }
    }
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;

    #[global_allocator]
    static ALLOCATOR: Allocator = Allocator;

    fn kept_bytes() -> usize {
        AT_HAND.with(|it| it.0.iter().map(|stack| stack.size_bytes.get()).sum())
    }

    #[test]
    fn a_class_holds_its_sizes_with_little_to_spare() {
        for size_bytes in 1..=LARGEST_BYTES {
            let spare_bytes = SIZES[class_of(size_bytes)].checked_sub(size_bytes).unwrap();
            assert!(spare_bytes < WORD_BYTES.max(size_bytes / 4 + 1));
        }
    }

    #[test]
    fn a_thread_keeps_a_bounded_amount_until_it_is_told_to_let_go() {
        let sizes = (1..=LARGEST_BYTES).step_by(7);
        drop(std::hint::black_box(Vec::from_iter(sizes.map(|size| vec![1_u8; size]))));
        assert!((CLASS_BYTES..2 * CLASSES * CLASS_BYTES).contains(&kept_bytes()));
        empty_hands();
        assert_eq!(kept_bytes(), 0);
    }

    proptest! {
        #[test]
        fn blocks_keep_their_contents_through_resizing_and_from_thread_to_thread(
            steps in prop::collection::vec((0..8_usize, 0..3 * LARGEST_BYTES, 0..12), 0..200),
        ) {
            let mut blocks: [Vec<u8>; 8] = Default::default();
            for half in steps.chunks(100) {
                let work = || {
                    for &(at, size_bytes, shift) in half {
                        let (size_bytes, fill) = (size_bytes >> shift, at as u8 + 1);
                        if shift % 3 == 0 {
                            blocks[at] = vec![0; size_bytes];
                            assert!(blocks[at].iter().all(|&byte| byte == 0));
                            blocks[at].fill(fill);
                        }
                        blocks[at].resize(size_bytes, fill);
                        blocks[at].shrink_to_fit();
                    }
                };
                std::thread::scope(|scope| drop(scope.spawn(work)));
                for (block, fill) in blocks.iter().zip(1..) {
                    prop_assert!(block.iter().all(|&byte| byte == fill));
                }
            }
        }
    }
}
