//! A range of addresses with a slot for each block of a file. Only filled slots take memory.

use std::io;
use std::ops::Range;

use memmap2::{MmapOptions, MmapRaw};
use nix::libc;

use super::BLOCK_BYTES;

const HUGE_PAGE_BYTES: usize = 2 << 20;
/// A *chunk* is the blocks of one huge page.
pub(super) const CHUNK_BLOCKS: usize = HUGE_PAGE_BYTES / BLOCK_BYTES;

/// From Linux 6.1 on. Older kernels refuse it, and leave the pages small.
const MADV_COLLAPSE: libc::c_int = 25;

/// With this, from Linux 6.15 on, one call frees many ranges and interrupts the other cores once.
/// Older kernels refuse it, and take a call for each range.
const PIDFD_SELF: libc::c_int = -10000;

pub(super) struct Slots {
    memory: MmapRaw,
    /// Where in it the first slot is, which is at the start of a huge page.
    offset: usize,
    blocks: usize,
}

impl Slots {
    pub fn reserve(blocks: usize) -> io::Result<Slots> {
        let alignment = if blocks < CHUNK_BLOCKS { BLOCK_BYTES } else { HUGE_PAGE_BYTES };
        let len = blocks * BLOCK_BYTES + alignment;
        let memory = MmapRaw::from(MmapOptions::new().len(len).no_reserve_swap().map_anon()?);
        // Otherwise one block could take a whole huge page.
        let _ = memory.advise(memmap2::Advice::NoHugePage);
        Ok(Slots { offset: memory.as_ptr().align_offset(alignment), memory, blocks })
    }

    /// The address of a byte of the file.
    #[inline]
    pub fn address(&self, byte: usize) -> *mut u8 {
        self.memory.as_mut_ptr().wrapping_add(self.offset + byte)
    }

    /// Runs `fill`, which fills every slot of a chunk, and puts those in a huge page. Matches are
    /// scattered, so with small pages most of them would miss the TLB.
    pub fn in_huge_page<T>(
        &self,
        chunk: Range<usize>,
        is_empty: bool,
        fill: impl FnOnce() -> T,
    ) -> T {
        if chunk.len() < CHUNK_BLOCKS {
            return fill();
        }
        self.advise(chunk.clone(), libc::MADV_HUGEPAGE);
        let filled = fill();
        // An empty chunk has got its huge page with its first fault.
        if !is_empty {
            self.advise(chunk.clone(), MADV_COLLAPSE);
        }
        self.advise(chunk, libc::MADV_NOHUGEPAGE);
        filled
    }

    /// Splits the huge page that a block is in. The kernel would not free a part of one until the
    /// machine ran short of memory.
    pub fn split_huge_page(&self, block: usize) {
        self.advise(block..block + 1, libc::MADV_COLD);
    }

    /// Gives some slots their memory with one system call, in place of a page fault for each.
    pub fn populate(&self, blocks: Range<usize>) {
        self.advise(blocks, libc::MADV_POPULATE_WRITE);
    }

    /// Gives the memory of some slots back to the kernel.
    ///
    /// # Safety
    ///
    /// No other thread may be using their bytes.
    pub unsafe fn free(&self, runs: &[Range<usize>]) {
        let vectors: Vec<_> = runs.iter().map(|run| self.vector(run)).collect();
        let (start, len, advice) = (vectors.as_ptr(), vectors.len(), libc::MADV_DONTNEED);
        // SAFETY: the ranges are inside the mapping, and the caller has their bytes to itself.
        let freed =
            unsafe { libc::syscall(libc::SYS_process_madvise, PIDFD_SELF, start, len, advice, 0) };
        if usize::try_from(freed) != Ok(vectors.iter().map(|it| it.iov_len).sum()) {
            for vector in vectors {
                // SAFETY: as above.
                unsafe { libc::madvise(vector.iov_base, vector.iov_len, advice) };
            }
        }
    }

    /// Gives advice that changes no byte.
    fn advise(&self, blocks: Range<usize>, advice: libc::c_int) {
        let vector = self.vector(&blocks);
        // SAFETY: the range is inside the mapping, and no caller's advice changes a byte.
        unsafe { libc::madvise(vector.iov_base, vector.iov_len, advice) };
    }

    fn vector(&self, blocks: &Range<usize>) -> libc::iovec {
        assert!(blocks.start <= blocks.end && blocks.end <= self.blocks, "the slots are ours");
        let iov_base = self.address(blocks.start * BLOCK_BYTES).cast();
        libc::iovec { iov_base, iov_len: blocks.len() * BLOCK_BYTES }
    }
}
