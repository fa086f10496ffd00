//! A thread cache in front of mimalloc, as tcmalloc and jemalloc have.
//!
//! A search makes and frees many hundred small values. mimalloc hands out all the free blocks of a
//! page before it uses one again, and meanwhile the index pushes them out of the processor's cache, so
//! nearly every allocation is a cache miss. Here each thread keeps a stack of the blocks that it freed
//! last, for each size class, and the next allocation gets the one that is warmest.

use std::alloc::{GlobalAlloc, Layout};
use std::cell::Cell;
use std::ptr::{self, null_mut};

use mimalloc::MiMalloc;

/// The smallest size class, and the alignment of every block.
const UNIT_BYTES: usize = 16;
const MAX_BLOCK_BYTES: usize = 16 << 10;
const CLASSES: usize = class_of_size(MAX_BLOCK_BYTES) + 1;
/// A stack takes no more blocks once it holds this much. All of a thread's hold under a megabyte.
const MAX_STACK_BYTES: usize = 16 << 10;

/// The size of each class's blocks. mimalloc has the same classes, so rounding up wastes nothing.
static BLOCK_BYTES: [usize; CLASSES] = {
    let mut sizes = [0; CLASSES];
    let mut size_bytes = UNIT_BYTES;
    while size_bytes <= MAX_BLOCK_BYTES {
        sizes[class_of_size(size_bytes)] = size_bytes;
        size_bytes += UNIT_BYTES;
    }
    sizes
};

thread_local! {
    /// Once it has been destroyed, at the thread's end, everything goes straight to mimalloc.
    static CACHE: ThreadCache = const { ThreadCache([const { Stack::new() }; CLASSES]) };
}

/// mimalloc, behind the current thread's cache.
pub struct Cached;

struct ThreadCache([Stack; CLASSES]);

/// Free blocks of one class. Each begins with the address of the next.
struct Stack {
    top: Cell<*mut u8>,
    size_bytes: Cell<usize>,
}

/// Each number of units up to eight is a class, and then there are four classes to a doubling.
const fn class_of_size(size_bytes: usize) -> usize {
    let units = size_bytes.saturating_sub(1) / UNIT_BYTES;
    let shift = (units | 4).ilog2() as usize - 2;
    4 * shift + (units >> shift)
}

#[inline]
fn class_of(layout: Layout) -> Option<usize> {
    let is_cached = layout.size() <= MAX_BLOCK_BYTES && layout.align() <= UNIT_BYTES;
    is_cached.then(|| class_of_size(layout.size()))
}

#[inline]
fn block_layout(class: usize) -> Layout {
    Layout::from_size_align(BLOCK_BYTES[class], UNIT_BYTES).expect("the size is small")
}

/// Gives the current thread's blocks back to mimalloc.
pub fn flush() {
    let _ = CACHE.try_with(ThreadCache::flush);
}

impl ThreadCache {
    fn flush(&self) {
        for (class, stack) in self.0.iter().enumerate() {
            while let Some(block) = stack.pop(class) {
                // SAFETY: mimalloc made it with this layout, and nobody else has it.
                unsafe { MiMalloc.dealloc(block, block_layout(class)) };
            }
        }
    }
}

impl Drop for ThreadCache {
    fn drop(&mut self) {
        self.flush();
    }
}

impl Stack {
    const fn new() -> Stack {
        Stack { top: Cell::new(null_mut()), size_bytes: Cell::new(0) }
    }

    #[inline]
    fn pop(&self, class: usize) -> Option<*mut u8> {
        let block = Some(self.top.get()).filter(|top| !top.is_null())?;
        // SAFETY: `push` wrote this address, and nobody has had the block since.
        self.top.set(unsafe { block.cast::<*mut u8>().read() });
        self.size_bytes.update(|size_bytes| size_bytes - BLOCK_BYTES[class]);
        Some(block)
    }

    /// Takes a block if there is room, and says whether it did. It must be a free block of this class.
    #[inline]
    unsafe fn push(&self, class: usize, block: *mut u8) -> bool {
        let has_room = self.size_bytes.get() < MAX_STACK_BYTES;
        if has_room {
            // SAFETY: every block is large enough for an address, and aligned for one.
            unsafe { block.cast::<*mut u8>().write(self.top.replace(block)) };
            self.size_bytes.update(|size_bytes| size_bytes + BLOCK_BYTES[class]);
        }
        has_room
    }
}

// SAFETY: a layout that has a class always gets a block that mimalloc made with that class's layout, so
// any such block serves any layout of the class. All other layouts go to mimalloc unchanged.
unsafe impl GlobalAlloc for Cached {
    #[inline]
    unsafe fn alloc(&self, layout: Layout) -> *mut u8 {
        let class = class_of(layout);
        let cached = class.and_then(|class| CACHE.try_with(|it| it.0[class].pop(class)).ok()?);
        // SAFETY: neither layout is empty.
        cached.unwrap_or_else(|| unsafe { MiMalloc.alloc(class.map_or(layout, block_layout)) })
    }

    #[inline]
    unsafe fn dealloc(&self, block: *mut u8, layout: Layout) {
        let class = class_of(layout);
        // SAFETY: the caller gives up a block that was made for this layout.
        unsafe {
            let keep = |class: usize| CACHE.try_with(|it| it.0[class].push(class, block));
            if class.is_none_or(|class| keep(class) != Ok(true)) {
                MiMalloc.dealloc(block, class.map_or(layout, block_layout));
            }
        }
    }

    #[inline]
    unsafe fn alloc_zeroed(&self, layout: Layout) -> *mut u8 {
        // SAFETY: the layout is not empty, and a block is at least as long as its layout says.
        unsafe {
            if class_of(layout).is_none() {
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
            match (class_of(old), class_of(new)) {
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

    fn cached_bytes() -> usize {
        CACHE.with(|cache| cache.0.iter().map(|stack| stack.size_bytes.get()).sum())
    }

    #[test]
    fn a_class_holds_its_sizes_with_little_to_spare() {
        for size_bytes in 1..=MAX_BLOCK_BYTES {
            let spare = BLOCK_BYTES[class_of_size(size_bytes)].checked_sub(size_bytes).unwrap();
            assert!(spare < UNIT_BYTES.max(size_bytes / 4 + 1));
        }
    }

    #[test]
    fn a_thread_keeps_a_bounded_amount_until_it_flushes() {
        let sizes = (1..=MAX_BLOCK_BYTES).step_by(7);
        drop(std::hint::black_box(Vec::from_iter(sizes.map(|size| vec![1_u8; size]))));
        assert!((MAX_STACK_BYTES..1 << 20).contains(&cached_bytes()));
        flush();
        assert_eq!(cached_bytes(), 0);
    }

    proptest! {
        #[test]
        fn blocks_keep_their_contents_and_alignment_through_resizing_and_between_threads(
            steps in prop::collection::vec((0..8_usize, 0..MAX_BLOCK_BYTES / 4, 0..12), 0..200),
        ) {
            let mut blocks: [Vec<u128>; 8] = Default::default();
            for half in steps.chunks(100) {
                let work = || {
                    for &(at, len, shift) in half {
                        let len = len >> shift;
                        let fill = at as u128 + 1;
                        if shift % 3 == 0 {
                            blocks[at] = vec![0; len];
                            assert!(blocks[at].iter().all(|&number| number == 0));
                            blocks[at].fill(fill);
                        }
                        blocks[at].resize(len, fill);
                        blocks[at].shrink_to_fit();
                        assert!(blocks[at].as_ptr().is_aligned());
                    }
                };
                std::thread::scope(|scope| drop(scope.spawn(work)));
                for (block, fill) in blocks.iter().zip(1..) {
                    prop_assert!(block.iter().all(|&number| number == fill));
                }
            }
        }
    }
}
