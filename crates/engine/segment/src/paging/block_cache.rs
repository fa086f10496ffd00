//! The verified blocks of all paged segments.
//!
//! A paged segment has a range of addresses as long as its file. Behind it is a sparse file in
//! memory (a memfd), which holds the blocks that are cached. Touching a block that is not `Readable`
//! raises a signal, whose [handler](super::fault_handler) calls [`load`].
//!
//! ```text
//!            read, verify and copy             the hand passes
//!   Absent ────────────────────────► Readable ─────────────────► Hidden
//!     ▲                                 ▲────────── touched ───────┤
//!     └───────────────────── the hand passes again ────────────────┘
//! ```
//!
//! This is the CLOCK algorithm, with a block's protection as its reference bit. Readers take no lock
//! and pin nothing. They are safe because a block is made readable only after all of it has been
//! copied, and is freed only after it has been hidden. Both happen under one lock, which is never
//! held while a segment is touched or the disk is read.

use std::collections::BTreeMap;
use std::fs::{self, File};
use std::io;
use std::num::NonZeroUsize;
use std::ops::Range;
use std::os::unix::fs::FileExt;
use std::ptr::{NonNull, with_exposed_provenance_mut};
use std::sync::{Arc, LazyLock, Mutex, MutexGuard, PoisonError};

use memmap2::Mmap;
use nix::fcntl::{FallocateFlags, fallocate};
use nix::sys::memfd::{MFdFlags, memfd_create};
use nix::sys::mman::{MapFlags, ProtFlags, mmap_anonymous, mprotect};

use super::block_source::{BlockSource, block_bytes};

/// One instruction may need two blocks at once, so even a limit of zero leaves room for a few.
const MIN_CACHED_BLOCKS: usize = 8;
/// How many mappings Linux allows a process, unless `vm.max_map_count` says otherwise.
const DEFAULT_MAX_MAPPINGS: usize = 65_530;
/// The hand passes this many blocks with one system call.
const BLOCKS_PER_STEP: usize = 64;

static CACHE: LazyLock<Mutex<BlockCache>> = LazyLock::new(|| {
    let setting = fs::read_to_string("/proc/sys/vm/max_map_count").unwrap_or_default();
    let max_mappings = setting.trim().parse().unwrap_or(DEFAULT_MAX_MAPPINGS);
    // A run takes two mappings, and half of them are left for the rest of the process.
    let max_runs = if cfg!(test) { 5 } else { max_mappings / 4 };
    let usage = Usage { blocks: 0, runs: 0 };
    Mutex::new(BlockCache { files: BTreeMap::new(), hand: 0, usage, max_runs })
});

struct BlockCache {
    /// By their first addresses.
    files: BTreeMap<usize, PagedFile>,
    /// The address at which the next step begins.
    hand: usize,
    usage: Usage,
    /// The kernel keeps a mapping for each run of readable blocks, and for each gap between two.
    /// Beyond this many runs, blocks are hidden even if there is room for them.
    max_runs: usize,
}

/// What some blocks take of the two limits.
struct Usage {
    blocks: usize,
    runs: usize,
}

struct PagedFile {
    address: usize,
    source: Arc<BlockSource>,
    memfd: File,
    states: Box<[BlockState]>,
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum BlockState {
    Absent,
    Hidden,
    Readable,
}

/// Gives a file its addresses, which are a whole number of blocks. They must be [removed](remove)
/// before they are unmapped.
pub(super) fn add(source: Arc<BlockSource>) -> io::Result<Mmap> {
    let blocks = 0..source.blocks();
    let memfd = File::from(memfd_create(c"segment", MFdFlags::MFD_CLOEXEC)?);
    memfd.set_len((blocks.len() * block_bytes()) as u64)?;
    // SAFETY: only this module has the memfd, and it changes a block only while nobody can read it.
    // The block comes back with the same bytes, unless its segment has been marked as damaged.
    let memory = unsafe { Mmap::map(&memfd) }?;
    let address = memory.as_ptr().expose_provenance();
    let states = vec![BlockState::Absent; blocks.len()].into();
    let file = PagedFile { address, source, memfd, states };
    file.protect(blocks, ProtFlags::PROT_NONE)?;
    lock().files.insert(address, file);
    Ok(memory)
}

/// Forgets a file. Its blocks are freed when it is unmapped.
pub(super) fn remove(memory: &Mmap) {
    let mut cache = lock();
    if let Some(file) = cache.files.remove(&memory.as_ptr().addr()) {
        let Usage { blocks, runs } = file.usage(0..file.states.len());
        cache.usage.blocks -= blocks;
        cache.usage.runs -= runs;
        // The lock is released before the file is closed, which can take long.
        drop(cache);
    }
}

/// Makes the block at an address readable. Returns false if no paged segment has the address.
pub(super) fn load(address: usize) -> io::Result<bool> {
    let mut verified: Option<Vec<u8>> = None;
    loop {
        let mut cache = lock();
        cache.make_room()?;
        let BlockCache { files, usage, .. } = &mut *cache;
        let Some((file, block)) = block_at(files, address) else { return Ok(false) };
        if file.source.has_lost_a_block() {
            return file.replace_with_zeros(usage).map(|()| true);
        }
        let blocks = block..block + 1;
        match (file.states[block], &verified) {
            // Another thread has touched it too, and was quicker.
            (BlockState::Readable, _) => return Ok(true),
            (BlockState::Hidden, _) => {}
            (BlockState::Absent, Some(bytes)) => {
                file.memfd.write_all_at(bytes, (block * block_bytes()) as u64)?;
            }
            (BlockState::Absent, None) => {
                let source = file.source.clone();
                drop(cache);
                verified = source.read(block);
                continue;
            }
        }
        file.protect(blocks.clone(), ProtFlags::PROT_READ)?;
        file.change_states(blocks, usage, |_| BlockState::Readable);
        return Ok(true);
    }
}

/// Evicts blocks until there is room for another.
pub(super) fn make_room() -> io::Result<()> {
    lock().make_room()
}

/// Starts to read some bytes of a segment from the disk, if they are not in memory, and does not
/// wait.
pub(crate) fn prefetch_pages(bytes: &[u8]) {
    let mut cache = lock();
    let Range { start, end } = bytes.as_ptr_range();
    let Some((file, first)) = block_at(&mut cache.files, start.addr()) else { return };
    let blocks = first..(end.addr() - file.address).div_ceil(block_bytes());
    if file.states.get(blocks.clone()).is_some_and(|it| it.contains(&BlockState::Absent)) {
        let source = file.source.clone();
        drop(cache);
        source.prefetch(blocks);
    }
}

fn lock() -> MutexGuard<'static, BlockCache> {
    CACHE.lock().unwrap_or_else(PoisonError::into_inner)
}

fn block_at(
    files: &mut BTreeMap<usize, PagedFile>,
    address: usize,
) -> Option<(&mut PagedFile, usize)> {
    let (_, file) = files.range_mut(..=address).next_back()?;
    let block = (address - file.address) / block_bytes();
    (block < file.states.len()).then_some((file, block))
}

impl BlockCache {
    fn make_room(&mut self) -> io::Result<()> {
        let max_blocks = (super::block_cache_bytes() / block_bytes()).max(MIN_CACHED_BLOCKS);
        while self.usage.blocks >= max_blocks || self.usage.runs >= self.max_runs {
            self.step(self.usage.blocks >= max_blocks)?;
        }
        Ok(())
    }

    /// Moves the hand over some blocks, or on to the next file.
    fn step(&mut self, evicts: bool) -> io::Result<()> {
        let Some((file, first)) = block_at(&mut self.files, self.hand) else {
            let next = self.files.range(self.hand..).next().or(self.files.first_key_value());
            self.hand = *next.expect("a cached block belongs to a file").0;
            return Ok(());
        };
        let blocks = first..file.states.len().min(first + BLOCKS_PER_STEP);
        self.hand = file.address + blocks.end * block_bytes();
        if evicts {
            file.free_hidden(blocks.clone(), &mut self.usage)?;
        }
        file.hide(blocks, &mut self.usage)
    }
}

impl PagedFile {
    fn hide(&mut self, blocks: Range<usize>, usage: &mut Usage) -> io::Result<()> {
        if self.states[blocks.clone()].contains(&BlockState::Readable) {
            self.protect(blocks.clone(), ProtFlags::PROT_NONE)?;
            self.change_states(blocks, usage, |state| match state {
                BlockState::Absent => BlockState::Absent,
                BlockState::Hidden | BlockState::Readable => BlockState::Hidden,
            });
        }
        Ok(())
    }

    fn free_hidden(&mut self, mut blocks: Range<usize>, usage: &mut Usage) -> io::Result<()> {
        while let Some(first) = blocks.find(|&block| self.states[block] == BlockState::Hidden) {
            let readable = blocks.find(|&block| self.states[block] == BlockState::Readable);
            let unreadable = first..readable.unwrap_or(blocks.end);
            let [offset, len] = [first, unreadable.len()].map(|it| (it * block_bytes()) as _);
            let punch = FallocateFlags::FALLOC_FL_PUNCH_HOLE | FallocateFlags::FALLOC_FL_KEEP_SIZE;
            fallocate(&self.memfd, punch, offset, len)?;
            self.change_states(unreadable, usage, |_| BlockState::Absent);
        }
        Ok(())
    }

    /// Makes all of the file read as zeros, for good. If only the lost block did, a reader would
    /// follow its offsets to other bytes and take them for lengths, which could be of any size.
    fn replace_with_zeros(&mut self, usage: &mut Usage) -> io::Result<()> {
        let blocks = 0..self.states.len();
        let len = NonZeroUsize::new(blocks.len() * block_bytes()).expect("a block was touched");
        let flags = MapFlags::MAP_PRIVATE | MapFlags::MAP_FIXED;
        // SAFETY: the addresses are this file's, and stay readable. What is read from them is thrown
        // away, because the segment has been marked.
        unsafe {
            mmap_anonymous(NonZeroUsize::new(self.address), len, ProtFlags::PROT_READ, flags)
        }?;
        self.change_states(blocks, usage, |_| BlockState::Absent);
        self.memfd.set_len(0)
    }

    fn protect(&self, blocks: Range<usize>, access: ProtFlags) -> io::Result<()> {
        let start = with_exposed_provenance_mut(self.address + blocks.start * block_bytes());
        let start = NonNull::new(start).expect("nothing is mapped at 0");
        // SAFETY: the pages are this file's, which stays mapped while it is in the cache. Whoever
        // touches one that is hidden waits in the signal's handler until it is readable again.
        Ok(unsafe { mprotect(start, blocks.len() * block_bytes(), access) }?)
    }

    fn change_states(
        &mut self,
        blocks: Range<usize>,
        total: &mut Usage,
        change: impl Fn(BlockState) -> BlockState,
    ) {
        // Whether a run begins at the next block may change too.
        let affected = blocks.start..self.states.len().min(blocks.end + 1);
        let before = self.usage(affected.clone());
        self.states[blocks].iter_mut().for_each(|state| *state = change(*state));
        let after = self.usage(affected);
        total.blocks = total.blocks + after.blocks - before.blocks;
        total.runs = total.runs + after.runs - before.runs;
    }

    /// How many of some blocks are cached, and how many runs of readable blocks begin among them.
    fn usage(&self, blocks: Range<usize>) -> Usage {
        let is_readable = |block: usize| self.states[block] == BlockState::Readable;
        let begins_run =
            |&block: &usize| is_readable(block) && (block == 0 || !is_readable(block - 1));
        let cached = self.states[blocks.clone()].iter().filter(|&&it| it != BlockState::Absent);
        Usage { blocks: cached.count(), runs: blocks.filter(begins_run).count() }
    }
}
