//! What the kernel reads from the disk when a search touches a page that is not in memory.
//!
//! This matters only when an index is larger than memory. A segment is mapped in two sections:
//!
//! | section | a search reads it | advice | a miss reads |
//! |---|---|---|---|
//! | postings, dictionaries, stored text and so on | at a few places | `MADV_RANDOM` | one page |
//! | the columns, about a fifth of the file | at every match | `MADV_HUGEPAGE` | 4 MB |
//!
//! `MADV_RANDOM` for the whole file is the obvious choice. But since Linux 6.3 it also tells the
//! kernel to ignore accesses when it chooses what to evict, so the columns would leave memory as
//! readily as text that nobody reads, and a scan would fetch them again a page at a time.
//!
//! If even the columns do not fit, every miss would evict 4 MB that is about to be needed. So they
//! have a [limit](limit_resident_bytes), and a segment that is opened beyond it is random
//! throughout.

use std::cell::Cell;
use std::ptr::NonNull;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};

use memmap2::{Advice, Mmap};
use nix::sys::mman::{MmapAdvise, madvise};
use nix::sys::resource::{UsageWho, getrusage};

const PAGE_BYTES: usize = 4096;
/// The kernel reads no more for one `MADV_WILLNEED` than the disk's readahead, which may be this
/// low.
const PREFETCH_BYTES: usize = 128 << 10;
/// A thread asks the kernel whether it has been reading from the disk once in this many calls.
const CALLS_PER_CHECK: u32 = 64;

static MAX_RESIDENT_BYTES: AtomicUsize = AtomicUsize::new(usize::MAX);
static RESIDENT_BYTES: AtomicUsize = AtomicUsize::new(0);

/// Sets how many bytes of columns, in all the segments that this process opens from now on, can be
/// expected to stay in memory. It changes only how much is read at a time.
pub fn limit_resident_bytes(max_bytes: usize) {
    MAX_RESIDENT_BYTES.store(max_bytes, Relaxed);
}

/// The bytes of one mapping that count towards the limit, for as long as this lives.
pub(crate) struct ResidentBytes(usize);

impl Drop for ResidentBytes {
    fn drop(&mut self) {
        RESIDENT_BYTES.fetch_sub(self.0, Relaxed);
    }
}

/// Tells the kernel how searches will read a segment. All advice is only a hint, and a kernel that
/// refuses it is only slower.
pub(crate) fn advise(bytes: &Mmap, columns_start: Option<usize>) -> ResidentBytes {
    let split = columns_start.unwrap_or(usize::MAX).min(bytes.len()) / PAGE_BYTES * PAGE_BYTES;
    let columns = bytes.len() - split;
    let reserved = ResidentBytes(columns);
    if RESIDENT_BYTES.fetch_add(columns, Relaxed) + columns > MAX_RESIDENT_BYTES.load(Relaxed) {
        let _ = bytes.advise(Advice::Random);
        return ResidentBytes(0);
    }
    // The two kinds of advice add up and do not replace each other, so no page may get both.
    let _ = bytes.advise_range(Advice::Random, 0, split);
    let _ = bytes.advise_range(Advice::HugePage, split, columns);
    reserved
}

/// Starts to read some bytes of a mapping from the disk, if they are not in memory, and does not
/// wait.
pub(crate) fn prefetch_pages(bytes: &[u8]) {
    for chunk in bytes.chunks(PREFETCH_BYTES) {
        let offset = chunk.as_ptr().addr() % PAGE_BYTES;
        if let Some(page) = NonNull::new(chunk.as_ptr().wrapping_sub(offset).cast_mut().cast()) {
            // SAFETY: this advice changes nothing that the program can see, whatever the address.
            let _ = unsafe { madvise(page, offset + chunk.len(), MmapAdvise::MADV_WILLNEED) };
        }
    }
}

/// Whether this thread has lately had to read from the disk. Only then is it worth a system call to
/// [prefetch](prefetch_pages) what may well be in memory.
pub(crate) fn is_paging() -> bool {
    #[derive(Clone, Copy)]
    struct PagingCheck {
        calls_left: u32,
        blocks_read: i64,
        is_paging: bool,
    }
    thread_local! {
        static LAST: Cell<PagingCheck> =
            const { Cell::new(PagingCheck { calls_left: 0, blocks_read: 0, is_paging: false }) };
    }
    let mut check = LAST.get();
    if check.calls_left == 0 {
        let blocks_read = getrusage(UsageWho::RUSAGE_THREAD).map_or(0, |usage| usage.block_reads());
        let is_paging = blocks_read != check.blocks_read;
        check = PagingCheck { calls_left: CALLS_PER_CHECK, blocks_read, is_paging };
    }
    LAST.set(PagingCheck { calls_left: check.calls_left - 1, ..check });
    check.is_paging
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The kernel's flags for the mapping at an address.
    fn flags_at(address: usize) -> String {
        let maps = std::fs::read_to_string("/proc/self/smaps").unwrap();
        let holds_address = |line: &str| {
            let (start, end) = line.split(' ').next()?.split_once('-')?;
            let [start, end] = [start, end].map(|it| usize::from_str_radix(it, 16).ok());
            Some((start?..end?).contains(&address))
        };
        let mut lines = maps.lines().skip_while(|line| holds_address(line) != Some(true));
        lines.find(|line| line.starts_with("VmFlags")).unwrap().to_owned()
    }

    #[test]
    fn all_but_the_columns_is_read_a_page_at_a_time() {
        let file = tempfile::tempfile().unwrap();
        file.set_len(10 * PAGE_BYTES as u64).unwrap();
        // SAFETY: nobody else has the file.
        let bytes = unsafe { Mmap::map(&file) }.unwrap();
        let _resident = advise(&bytes, Some(7 * PAGE_BYTES + 100));
        for page in 0..10 {
            let flags = flags_at(bytes.as_ptr().addr() + page * PAGE_BYTES);
            assert_eq!(flags.contains(" rr"), page < 7, "page {page}: {flags}");
            assert!(!(flags.contains(" rr") && flags.contains(" hg")), "page {page}: {flags}");
        }
    }
}
