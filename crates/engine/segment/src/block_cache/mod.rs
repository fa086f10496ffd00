//! The block cache: how a segment's bytes get from its file into memory.
//!
//! **Every byte that is used was verified after it last came from the disk.** A mapping of the file
//! cannot promise that, because the kernel may drop a page and read it again unchecked. So each open
//! file gets a range of addresses as long as itself, which takes no memory at first. A block that is
//! needed is read, checked against its checksum, and copied to its place there:
//!
//! ```text
//!   file        │ block 0 │ block 1 │ block 2 │ block 3 │ …
//!   addresses   │ block 0 │         │ block 2 │ block 3 │ …
//!   states        hot       absent    cold      cold
//! ```
//!
//! Neighbours in the file are thus neighbours in memory. A value that spans blocks is a plain slice,
//! and a hit costs one look at a block's [state](state), with no table, hash or lock. A file that is
//! *whole* in memory, while all files fit, is read with no checks at all.
//!
//! A slice is only ever made of blocks that are present and [pinned](pins), so no byte changes under
//! a reference. `journal/block-cache.md` has the designs that were rejected.

mod block_set;
mod bytes;
mod cached_file;
mod disk;
mod eviction;
mod file_handle;
mod pins;
mod preloader;
mod reader;
mod slots;
mod state;
#[cfg(test)]
mod tests;

use std::collections::BTreeMap;
use std::sync::Weak;
use std::sync::atomic::{AtomicU32, AtomicU64, AtomicUsize, Ordering::Relaxed};

use parking_lot::Mutex;

pub(crate) use self::block_set::BlockSet;
pub(crate) use self::bytes::Bytes;
pub(crate) use self::cached_file::CachedFile;
pub use self::disk::set_disk_wait_hook;
pub(crate) use self::disk::{BlockFile, CHECKSUM_BLOCK_BYTES};
use self::eviction::Clock;
pub(crate) use self::file_handle::FileHandle;
pub(crate) use self::reader::FileReader;
pub(crate) use self::state::Priority;

/// The unit of the cache. The kernel frees whole pages, which have up to 64 KiB on other processors.
const BLOCK_BYTES: usize = if cfg!(target_arch = "x86_64") { 4 << 10 } else { 64 << 10 };

/// Holds verified blocks of segments, up to a capacity.
pub struct BlockCache {
    capacity_bytes: AtomicUsize,
    /// The blocks in memory, and those of them that have [`Priority::Index`].
    used_blocks: AtomicUsize,
    index_blocks: AtomicUsize,
    /// The blocks of all open files.
    file_blocks: AtomicUsize,
    files: Mutex<BTreeMap<u64, Weak<CachedFile>>>,
    /// Whoever evicts holds this.
    clock: Mutex<Clock>,

    /// How many more misses the page cache must serve before it is expected to serve the next.
    disk_bound_misses: AtomicU32,
    misses: AtomicU64,
    read_bytes: AtomicU64,
    evicted_blocks: AtomicU64,
    disk_waits: AtomicU64,
}

/// What the [`BlockCache`] holds, and what it has done since the process started.
#[derive(Clone, Copy, Debug)]
pub struct BlockCacheStats {
    /// How much it may hold.
    pub capacity_bytes: usize,
    /// How much it holds. That passes the capacity only by what running reads have pinned.
    pub used_bytes: usize,
    /// How much it would hold with every open segment in memory.
    pub file_bytes: usize,
    /// Reads that found their blocks in memory. Those of a whole file are not counted.
    pub hits: u64,
    /// Reads that did not. Each loads all the blocks that it lacks together.
    pub misses: u64,
    /// How much it has read from files.
    pub read_bytes: u64,
    /// How much it has evicted.
    pub evicted_bytes: u64,
    /// The misses that the kernel's page cache could not serve.
    pub disk_waits: u64,
}

impl BlockCache {
    const fn new() -> BlockCache {
        BlockCache {
            capacity_bytes: AtomicUsize::new(usize::MAX),
            used_blocks: AtomicUsize::new(0),
            index_blocks: AtomicUsize::new(0),
            file_blocks: AtomicUsize::new(0),
            files: Mutex::new(BTreeMap::new()),
            clock: Mutex::new(Clock::new()),

            disk_bound_misses: AtomicU32::new(0),
            misses: AtomicU64::new(0),
            read_bytes: AtomicU64::new(0),
            evicted_blocks: AtomicU64::new(0),
            disk_waits: AtomicU64::new(0),
        }
    }

    /// The cache that all the segments of this process share. It has no limit at first.
    pub fn global() -> &'static BlockCache {
        static GLOBAL: BlockCache = BlockCache::new();
        &GLOBAL
    }

    /// Sets how much memory it may take, and evicts what is too much. That affects speed, and never
    /// an answer.
    pub fn set_capacity(&self, bytes: usize) {
        self.capacity_bytes.store(bytes, Relaxed);
        self.shrink();
    }

    /// How much memory it takes. This is not part of the heap.
    pub fn used_bytes(&self) -> usize {
        self.used_blocks.load(Relaxed) * BLOCK_BYTES
    }

    /// Its sizes and counters.
    pub fn stats(&self) -> BlockCacheStats {
        BlockCacheStats {
            capacity_bytes: self.capacity_bytes.load(Relaxed),
            used_bytes: self.used_bytes(),
            file_bytes: self.file_blocks.load(Relaxed) * BLOCK_BYTES,
            hits: pins::total_hits(),
            misses: self.misses.load(Relaxed),
            read_bytes: self.read_bytes.load(Relaxed),
            evicted_bytes: self.evicted_blocks.load(Relaxed) * BLOCK_BYTES as u64,
            disk_waits: self.disk_waits.load(Relaxed),
        }
    }

    fn capacity_blocks(&self) -> usize {
        self.capacity_bytes.load(Relaxed) / BLOCK_BYTES
    }

    /// Whether the next miss is expected to need the disk.
    fn is_disk_bound(&self) -> bool {
        self.disk_bound_misses.load(Relaxed) > 0
    }

    /// Whether stored text should be read without being kept. The cache is full, so that a block would
    /// cost a page fault and an eviction, which together take twice as long as it takes the page cache
    /// to serve it again.
    fn is_text_cheap_to_reread(&self) -> bool {
        let capacity = self.capacity_blocks();
        self.used_blocks.load(Relaxed) >= capacity - capacity / 16
            && !self.is_disk_bound()
            && !self.fits_everything()
    }

    /// Whether there is room for all of every open file.
    pub(crate) fn fits_everything(&self) -> bool {
        self.file_blocks.load(Relaxed) <= self.capacity_blocks()
    }
}
