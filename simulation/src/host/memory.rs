//! A heap and stacks whose addresses are the same in every run.
//!
//! Hash tables derive their seeds from addresses, and their iteration order affects the messages that are
//! sent. Linux randomises the addresses of the heap and stacks, so the simulation allocates its own.

use std::alloc::{GlobalAlloc, Layout, System};
use std::ffi::c_void;
use std::ops::Range;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};

/// Low enough for any 64-bit Linux, and far from where it puts things.
const ARENA: Range<usize> = 0x10_0000_0000..0x20_0000_0000;
pub const GUARD_BYTES: usize = 64 << 10;
const MAX_ALIGN_BYTES: usize = 4096;

/// The first byte that has never been handed out. These are atomic only for the compiler's sake: the
/// run permit orders all who touch them.
static END: AtomicUsize = AtomicUsize::new(0);
/// For each power of two, a list of freed blocks, linked through their first words.
static FREED: [AtomicUsize; 64] = [const { AtomicUsize::new(0) }; 64];

/// The arena for simulated threads. The host itself uses the system's allocator, since how much it
/// needs depends on real things, such as the numbers of inodes.
pub struct Allocator;

pub fn take_over() {
    let flags =
        libc::MAP_PRIVATE | libc::MAP_ANONYMOUS | libc::MAP_NORESERVE | libc::MAP_FIXED_NOREPLACE;
    let access = libc::PROT_READ | libc::PROT_WRITE;
    // SAFETY: the flags make it fail rather than replace any mapping.
    let mapped = unsafe { libc::mmap(ARENA.start as _, ARENA.len(), access, flags, -1, 0) };
    assert_eq!(mapped as usize, ARENA.start, "cannot reserve addresses for the simulated heap");
    END.store(ARENA.start, Relaxed);
}

/// The low end of a new stack, below which nothing may be touched.
pub fn stack(size_bytes: usize) -> *mut c_void {
    let guard = fresh(GUARD_BYTES + size_bytes, GUARD_BYTES).cast::<c_void>();
    // SAFETY: these pages are in the arena, and have just been set aside.
    unsafe { libc::mprotect(guard, GUARD_BYTES, libc::PROT_NONE) };
    guard.wrapping_byte_add(GUARD_BYTES)
}

/// Zeroed memory, or null if the arena is used up.
fn fresh(size_bytes: usize, align_bytes: usize) -> *mut u8 {
    let start = END.load(Relaxed).next_multiple_of(align_bytes);
    if size_bytes > ARENA.end.saturating_sub(start) {
        return std::ptr::null_mut();
    }
    END.store(start + size_bytes, Relaxed);
    start as *mut u8
}

fn block_bytes(layout: Layout) -> usize {
    layout.size().max(layout.align()).max(16).next_power_of_two()
}

fn freed(layout: Layout) -> &'static AtomicUsize {
    &FREED[block_bytes(layout).ilog2() as usize]
}

fn is_for_the_system(layout: Layout) -> bool {
    !super::is_simulated() || layout.align() > MAX_ALIGN_BYTES
}

// SAFETY: a block is large enough and aligned for every layout of its size, and is either on its
// list or handed out. Once the arena is in use, only one thread runs at a time.
unsafe impl GlobalAlloc for Allocator {
    unsafe fn alloc(&self, layout: Layout) -> *mut u8 {
        match freed(layout).load(Relaxed) {
            // SAFETY: the caller's promise is the same.
            _ if is_for_the_system(layout) => unsafe { System.alloc(layout) },
            0 => fresh(block_bytes(layout), block_bytes(layout).min(MAX_ALIGN_BYTES)),
            block => {
                // SAFETY: `dealloc` left the next link there.
                freed(layout).store(unsafe { *(block as *const usize) }, Relaxed);
                block as *mut u8
            }
        }
    }

    unsafe fn dealloc(&self, block: *mut u8, layout: Layout) {
        if ARENA.contains(&(block as usize)) {
            // SAFETY: the block is ours again, and has room for a word.
            unsafe { *block.cast() = freed(layout).load(Relaxed) };
            freed(layout).store(block as usize, Relaxed);
        } else {
            // SAFETY: whatever is outside the arena came from there.
            unsafe { System.dealloc(block, layout) }
        }
    }
}
