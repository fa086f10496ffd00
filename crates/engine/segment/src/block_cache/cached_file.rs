//! One open file: the states of its blocks, and how they are loaded.

use std::cell::RefCell;
use std::io;
use std::ops::{Range, RangeInclusive};
use std::sync::Arc;
use std::sync::atomic::Ordering::{Relaxed, SeqCst};
use std::sync::atomic::{AtomicBool, AtomicI32, AtomicU8, AtomicU64, AtomicUsize};

use smallvec::SmallVec;

use super::disk::{BlockFile, wait_for_disk};
use super::pins::STRIPES;
use super::preloader;
use super::slots::{CHUNK_BLOCKS, Slots};
use super::state::{ABSENT, BUSY, INDEX_TIER, Priority, is_present};
use super::{BLOCK_BYTES, BlockCache};
use crate::error::ReadError;

/// The most that one system call reads. It stays in the CPU's cache while it is verified and copied.
pub(super) const MAX_READ_BLOCKS: usize = (256 << 10) / BLOCK_BYTES;

/// A chunk is completed if this many of its blocks are hot, which is looked at after each few raises.
const HOT_CHUNK_BLOCKS: usize = CHUNK_BLOCKS * 3 / 4;
const RAISES_PER_LOOK: u32 = 128;
/// A cache of fewer chunks than this has no room for the cold blocks that come with them.
const MIN_CHUNKS_TO_COMPLETE: usize = 16;
/// After a wait for the disk, this many misses are expected to need the disk too.
const DISK_BOUND_MISSES: u32 = 32;

thread_local! {
    /// Bytes wait here until they are verified.
    static BUFFER: RefCell<Vec<u8>> = const { RefCell::new(Vec::new()) };
}

/// Runs of consecutive blocks, in ascending order.
pub(super) type Runs = SmallVec<[Range<usize>; 8]>;

/// A file whose blocks the cache can hold. It is read through a [`FileReader`](super::FileReader).
pub(crate) struct CachedFile {
    pub(super) cache: &'static BlockCache,
    pub(super) id: u64,
    pub(super) disk: BlockFile,
    pub(super) slots: Slots,
    pub(super) states: Box<[AtomicU8]>,
    pub(super) chunks: Box<[Chunk]>,
    /// A stripe has two to the power of this many blocks.
    pub(super) stripe_shift: u32,
    /// Its shares of the cache's counts.
    pub(super) used_blocks: AtomicUsize,
    pub(super) index_blocks: AtomicUsize,
    /// Whether every block is present, and will stay so for as long as a reader pins the whole file.
    /// It changes only under the cache's clock.
    pub(super) is_whole: AtomicBool,
    /// Whether it is waiting to be [preloaded](super::preloader).
    pub(super) is_queued: AtomicBool,
    has_failed: AtomicBool,
}

#[derive(Default)]
pub(super) struct Chunk {
    /// Whether it may be in a huge page.
    pub is_huge: AtomicBool,
    /// How often any of its blocks has been given the most credit. While it is negative, the chunk is
    /// not completed.
    pub raises: AtomicI32,
}

impl CachedFile {
    /// Reads nothing yet.
    pub fn open(cache: &'static BlockCache, disk: BlockFile) -> io::Result<Arc<CachedFile>> {
        static NEXT_ID: AtomicU64 = AtomicU64::new(1);
        let blocks = disk.len().div_ceil(BLOCK_BYTES);

        let file = Arc::new(CachedFile {
            cache,
            id: NEXT_ID.fetch_add(1, Relaxed),
            disk,
            slots: Slots::reserve(blocks)?,
            states: (0..blocks).map(|_| AtomicU8::new(ABSENT)).collect(),
            chunks: (0..blocks.div_ceil(CHUNK_BLOCKS)).map(|_| Chunk::default()).collect(),
            stripe_shift: blocks.div_ceil(STRIPES).next_power_of_two().ilog2(),
            used_blocks: 0.into(),
            index_blocks: 0.into(),
            is_whole: false.into(),
            is_queued: false.into(),
            has_failed: false.into(),
        });
        cache.file_blocks.fetch_add(blocks, Relaxed);
        cache.files.lock().insert(file.id, Arc::downgrade(&file));
        Ok(file)
    }

    /// Whether any read has failed.
    pub fn has_failed(&self) -> bool {
        self.has_failed.load(SeqCst)
    }

    /// Loads all of the file, for as long as there is room for all of every file.
    pub fn preload(&self) -> Result<(), ReadError> {
        let chunks = (0..self.chunks.len()).take_while(|_| self.cache.fits_everything());
        chunks.into_iter().try_for_each(|chunk| self.load_chunk(chunk))?;
        // While memory is short readers must go on checking blocks, since that is how the cache
        // learns which are hot.
        if self.cache.fits_everything() {
            let _clock = self.cache.clock.lock();
            self.is_whole.store(self.used_blocks.load(SeqCst) == self.states.len(), SeqCst);
        }
        Ok(())
    }

    /// The stripes of a run of blocks that is not empty.
    #[inline]
    pub(super) fn stripes_of(&self, blocks: &Range<usize>) -> RangeInclusive<usize> {
        blocks.start >> self.stripe_shift..=(blocks.end - 1) >> self.stripe_shift
    }

    /// Whether a block is present. If so, its state is raised to at least `least`.
    pub(super) fn raise(self: &Arc<Self>, block: usize, least: u8) -> bool {
        let raised = |state| (is_present(state) && state < least).then_some(least);
        let old = match self.states[block].fetch_update(SeqCst, SeqCst, raised) {
            Ok(old) => old,
            Err(state) => return is_present(state),
        };
        if INDEX_TIER.contains(&least) && !INDEX_TIER.contains(&old) {
            self.index_blocks.fetch_add(1, Relaxed);
            self.cache.index_blocks.fetch_add(1, Relaxed);
        }
        let chunk = &self.chunks[block / CHUNK_BLOCKS];
        if least == Priority::Index as u8
            && !chunk.is_huge.load(Relaxed)
            && u32::try_from(chunk.raises.fetch_add(1, Relaxed))
                .is_ok_and(|raises| raises.is_multiple_of(RAISES_PER_LOOK))
            && self.is_worth_completing(block / CHUNK_BLOCKS)
        {
            self.request_chunk(block / CHUNK_BLOCKS);
        }
        true
    }

    /// Has the file preloaded soon, unless that has been asked for already or memory is short.
    #[inline]
    pub(super) fn request_preload(self: &Arc<Self>) {
        if !self.is_queued.load(Relaxed)
            && self.cache.fits_everything()
            && !self.is_queued.swap(true, Relaxed)
        {
            // A file that fails has been marked, and is not asked for again.
            self.on_preloader(|file| file.is_queued.store(file.preload().is_err(), Relaxed));
        }
    }

    /// Has the rest of a chunk loaded soon.
    fn request_chunk(self: &Arc<Self>, chunk: usize) {
        self.on_preloader(move |file| _ = file.complete_hot_chunk(chunk));
    }

    /// The queue does not keep the file open.
    fn on_preloader(self: &Arc<Self>, load: impl FnOnce(Arc<Self>) + Send + 'static) {
        let file = Arc::downgrade(self);
        preloader::enqueue(move || file.upgrade().map_or((), load));
    }

    /// Loads those of some ascending blocks that are absent, with the lowest priority. Unless they
    /// are pinned, they may be gone again by the time that it returns.
    pub(super) fn load(&self, blocks: impl Iterator<Item = usize>) -> Result<(), ReadError> {
        let runs = self.absent_runs(blocks);
        if runs.is_empty() {
            // Another thread has them busy, which takes microseconds.
            std::thread::yield_now();
            return Ok(());
        }
        self.cache.misses.fetch_add(1, Relaxed);
        if !self.cache.fits_everything() {
            return self.read(&runs);
        }
        let mut chunks = runs.iter().flat_map(|run| [run.start, run.end - 1]);
        chunks.try_for_each(|block| self.load_chunk(block / CHUNK_BLOCKS))
    }

    fn load_chunk(&self, chunk: usize) -> Result<(), ReadError> {
        let runs = self.absent_runs(self.blocks_of(chunk));
        if runs.is_empty() && self.chunks[chunk].is_huge.load(Relaxed) {
            return Ok(());
        }
        let is_empty = self.count_above(chunk, ABSENT) == 0;
        let result = self.slots.in_huge_page(self.blocks_of(chunk), is_empty, || self.read(&runs));
        self.chunks[chunk].is_huge.store(true, Relaxed);
        result
    }

    fn is_worth_completing(&self, chunk: usize) -> bool {
        self.cache.capacity_blocks() >= MIN_CHUNKS_TO_COMPLETE * CHUNK_BLOCKS
            && self.count_above(chunk, Priority::Index.first_state()) >= HOT_CHUNK_BLOCKS
    }

    /// How many of a chunk's blocks have a higher state than this.
    pub(super) fn count_above(&self, chunk: usize, state: u8) -> usize {
        self.states[self.blocks_of(chunk)].iter().filter(|it| it.load(Relaxed) > state).count()
    }

    /// Loads the rest of a chunk that is mostly hot, and keeps it with the others.
    pub(super) fn complete_hot_chunk(self: &Arc<Self>, chunk: usize) -> Result<(), ReadError> {
        let raise = || {
            self.blocks_of(chunk).for_each(|it| _ = self.raise(it, Priority::Index.first_state()))
        };
        raise();
        self.load_chunk(chunk).map(|()| raise())
    }

    fn blocks_of(&self, chunk: usize) -> Range<usize> {
        chunk * CHUNK_BLOCKS..self.states.len().min((chunk + 1) * CHUNK_BLOCKS)
    }

    /// A verified copy of some blocks that the cache does not keep, if the page cache has them.
    pub(super) fn read_through(&self, blocks: &Range<usize>) -> Option<Vec<u8>> {
        let bytes = self.disk.bytes_of(blocks);
        let mut copy = vec![0; bytes.len()];
        if !self.disk.read_without_waiting(bytes.start, &mut copy) {
            self.cache.disk_bound_misses.store(DISK_BOUND_MISSES, Relaxed);
            return None;
        }
        self.cache.misses.fetch_add(1, Relaxed);
        self.cache.read_bytes.fetch_add(bytes.len() as u64, Relaxed);
        Some(copy)
    }

    fn absent_runs(&self, blocks: impl Iterator<Item = usize>) -> Runs {
        let mut runs = Runs::new();
        for block in blocks.filter(|&block| self.states[block].load(Relaxed) == ABSENT) {
            match runs.last_mut() {
                Some(run) if run.contains(&block) => {}
                Some(run) if run.end == block && run.len() < MAX_READ_BLOCKS => run.end += 1,
                _ => runs.push(block..block + 1),
            }
        }
        runs
    }

    /// Takes what it can from the page cache, and then has the disk read the rest all at once.
    fn read(&self, runs: &[Range<usize>]) -> Result<(), ReadError> {
        if self.has_failed() {
            return Err(ReadError);
        }
        self.cache.make_room(runs.iter().map(Range::len).sum());
        BUFFER.with_borrow_mut(|buffer| {
            let longest = runs.iter().map(Range::len).max().unwrap_or(0);
            buffer.resize(buffer.len().max(longest * BLOCK_BYTES), 0);
            let mut waiting = Runs::new();
            for run in runs {
                let bytes = self.disk.bytes_of(run);
                let buffer = &mut buffer[..bytes.len()];
                if self.disk.read_without_waiting(bytes.start, buffer) {
                    self.fill(run, buffer);
                } else {
                    self.disk.start_reading(bytes);
                    waiting.push(run.clone());
                }
            }
            if waiting.is_empty() {
                let _ = self
                    .cache
                    .disk_bound_misses
                    .fetch_update(Relaxed, Relaxed, |it| it.checked_sub(1));
                return Ok(());
            }
            self.cache.disk_bound_misses.store(DISK_BOUND_MISSES, Relaxed);
            self.cache.disk_waits.fetch_add(1, Relaxed);
            let read = |run| {
                let bytes = self.disk.bytes_of(run);
                let buffer = &mut buffer[..bytes.len()];
                self.disk.read(bytes.start, buffer).map(|()| self.fill(run, buffer))
            };
            let result = wait_for_disk(|| waiting.iter().try_for_each(read));
            result.inspect_err(|_| self.has_failed.store(true, SeqCst))
        })
    }

    /// Copies the verified bytes of some blocks into those of their slots that are still empty.
    fn fill(&self, blocks: &Range<usize>, bytes: &[u8]) {
        if blocks.len() > 2 {
            self.slots.populate(blocks.clone());
        }
        // A block is counted before it can be evicted, so that the cache's count is never negative.
        self.cache.used_blocks.fetch_add(blocks.len(), Relaxed);
        for (block, bytes) in blocks.clone().zip(bytes.chunks(BLOCK_BYTES)) {
            let state = &self.states[block];
            if state.compare_exchange(ABSENT, BUSY, SeqCst, Relaxed).is_err() {
                self.cache.used_blocks.fetch_sub(1, Relaxed);
                continue;
            }
            let slot = self.slots.address(block * BLOCK_BYTES);
            // SAFETY: the slot is as long as a block. No slice covers it, because it was absent, and
            // no other thread writes to it while this one has it busy.
            unsafe { slot.copy_from_nonoverlapping(bytes.as_ptr(), bytes.len()) };
            state.store(Priority::Once as u8, SeqCst);
            // The file's count may lag, and even wrap. It must never lead, or the file would seem
            // whole too soon.
            self.used_blocks.fetch_add(1, SeqCst);
        }
        self.cache.read_bytes.fetch_add(bytes.len() as u64, Relaxed);
    }
}

impl Drop for CachedFile {
    fn drop(&mut self) {
        self.cache.files.lock().remove(&self.id);
        self.cache.file_blocks.fetch_sub(self.states.len(), Relaxed);
        self.cache.index_blocks.fetch_sub(*self.index_blocks.get_mut(), Relaxed);
        self.cache.used_blocks.fetch_sub(*self.used_blocks.get_mut(), Relaxed);
    }
}
