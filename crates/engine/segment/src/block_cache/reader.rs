//! One thread's access to a file: it pins blocks, notes that they were used, and loads them.

use std::cell::{Cell, OnceCell};

use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::Ordering::SeqCst;

use smallvec::SmallVec;

use super::cached_file::{CachedFile, MAX_READ_BLOCKS};
use super::pins::Pins;
use super::state::Priority;
use crate::error::ReadError;

/// How many scans of one reader are recognised at a time. A search reads several columns in step.
const SCANS: usize = 8;
/// While stored text is cheap to read again, one miss in this many is kept, so that hot text still
/// gets in. It is a prime, so that a page of hits does not always keep the same one.
const TEXT_MISSES_PER_KEPT: u32 = 11;
/// A file is small if it is at most one part in this many of the cache.
const SMALL_FILE_DIVISOR: usize = 64;
const MISSED_WORDS: usize = 16;

/// One thread's access to a file. Keep it only for one piece of work, because of its pins.
pub(crate) struct FileReader<'a> {
    pub(super) file: &'a Arc<CachedFile>,
    pub(super) pins: Pins,
    /// All the bytes, if the file is whole.
    pub(super) whole: Option<&'a [u8]>,
    /// No read gets a higher priority than this.
    pub(super) max_priority: Priority,
    /// How many slices are lent out. Pins can be released only while there are none.
    pub(super) loans: Cell<u32>,
    /// How often it has pinned stripes.
    new_pins: Cell<u32>,
    /// Most readers never need this.
    misses: OnceCell<Box<MissHistory>>,
}

#[derive(Default)]
struct MissHistory {
    /// A bit for each block that has been missed, by the low bits of its number.
    blocks: [Cell<u64>; MISSED_WORDS],
    /// Where each of the last misses ended, and how many blocks its scan has read so far.
    scans: Cell<[(u32, u32); SCANS]>,
}

impl<'a> FileReader<'a> {
    #[inline]
    pub fn new(file: &'a Arc<CachedFile>, max_priority: Priority) -> Self {
        let pins = Pins::of_whole(file.id);
        // A merge would keep its inputs pinned for minutes, which only small ones may be.
        let may_pin_all = max_priority > Priority::Once
            || file.states.len() <= file.cache.capacity_blocks() / SMALL_FILE_DIVISOR;
        let whole = if may_pin_all && file.is_whole.load(SeqCst) {
            // SAFETY: every block is present. Eviction first clears the flag and then looks at the
            // pins, so it sees ours. The slice is lent out only for as long as this reader lives.
            Some(unsafe { std::slice::from_raw_parts(file.slots.address(0), file.disk.len()) })
        } else {
            pins.give_up_whole();
            if max_priority > Priority::Once {
                file.request_preload();
            }
            None
        };
        let (loans, new_pins, misses) = Default::default();
        FileReader { file, pins, whole, max_priority, loans, new_pins, misses }
    }

    /// Pins a run of blocks that is not empty, and loads those that are absent.
    #[inline]
    pub(super) fn acquire(
        &self,
        blocks: Range<usize>,
        priority: Priority,
    ) -> Result<(), ReadError> {
        if self.is_hit(&blocks, priority) { Ok(()) } else { self.acquire_any(blocks, priority) }
    }

    /// Whether some blocks are only one, which is pinned and has at least this priority.
    #[inline]
    pub(super) fn is_hit(&self, blocks: &Range<usize>, priority: Priority) -> bool {
        let is_hit = blocks.len() == 1
            && self.pins.has_one(blocks.start >> self.file.stripe_shift)
            && self.file.states[blocks.start].load(SeqCst) >= priority as u8;
        if is_hit {
            self.pins.count_hit();
        }
        is_hit
    }

    #[inline(never)]
    fn acquire_any(&self, blocks: Range<usize>, priority: Priority) -> Result<(), ReadError> {
        self.pin(&blocks);
        if blocks.clone().all(|block| self.touch(block, priority)) {
            self.pins.count_hit();
            return Ok(());
        }
        self.acquire_after_miss(blocks, priority)
    }

    /// Whether a block is present. If so, it gets at least this priority.
    #[inline]
    pub(super) fn touch(&self, block: usize, priority: Priority) -> bool {
        self.file.states[block].load(SeqCst) >= priority as u8 || self.raise(block, priority)
    }

    #[cold]
    fn raise(&self, block: usize, priority: Priority) -> bool {
        let word = &self.misses().blocks[block / 64 % MISSED_WORDS];
        let bit = 1 << (block % 64);
        // A block that was only read ahead counts as missed too.
        if self.file.states[block].load(SeqCst) <= Priority::Once as u8 {
            word.set(word.get() | bit);
        }
        let least = if word.get() & bit == 0 { priority as u8 } else { priority.first_state() };
        self.file.raise(block, least)
    }

    #[inline]
    pub(super) fn pin(&self, blocks: &Range<usize>) {
        if self.pins.has(self.file.stripes_of(blocks)) {
            return;
        }
        // A long reader that never misses must not come to pin all that it has read.
        self.new_pins.set(self.new_pins.get().wrapping_add(1));
        if self.max_priority == Priority::Once && self.new_pins.get().is_multiple_of(32) {
            self.release();
        }
        self.pins.pin(self.file.stripes_of(blocks));
    }

    #[cold]
    fn acquire_after_miss(
        &self,
        blocks: Range<usize>,
        priority: Priority,
    ) -> Result<(), ReadError> {
        self.release();
        self.pins.pin(self.file.stripes_of(&blocks));

        self.file.load(blocks.start..self.read_ahead(&blocks))?;
        while !blocks.clone().all(|block| self.touch(block, priority)) {
            self.file.load(blocks.clone())?;
        }
        Ok(())
    }

    /// Loads those of some blocks that are absent. They are all within `span`, which is pinned.
    #[cold]
    pub(super) fn acquire_scattered(
        &self,
        blocks: impl Iterator<Item = usize> + Clone,
        span: &Range<usize>,
        priority: Priority,
    ) -> Result<(), ReadError> {
        loop {
            let absent = blocks.clone().filter(|&block| !self.touch(block, priority));
            let mut absent: SmallVec<[usize; 32]> = absent.collect();
            if absent.is_empty() {
                return Ok(());
            }
            absent.sort_unstable();
            self.release();
            self.pins.pin(self.file.stripes_of(span));
            self.file.load(absent.into_iter())?;
        }
    }

    /// A copy of some blocks of stored text, if they are absent and not worth keeping.
    pub(super) fn read_through(&self, blocks: &Range<usize>) -> Option<Vec<u8>> {
        thread_local! {
            static MISSES: Cell<u32> = const { Cell::new(0) };
        }
        let is_passed_over = !blocks.clone().all(|block| self.touch(block, Priority::Text))
            && self.file.cache.is_text_cheap_to_reread()
            && !MISSES.replace(MISSES.get().wrapping_add(1)).is_multiple_of(TEXT_MISSES_PER_KEPT);
        is_passed_over.then(|| self.file.read_through(blocks))?
    }

    fn misses(&self) -> &MissHistory {
        self.misses.get_or_init(Box::default)
    }

    pub(super) fn release(&self) {
        if self.loans.get() == 0 {
            self.pins.release();
        }
    }

    /// Up to which block to load for a miss. If it continues a scan, that is as far again as the scan
    /// has come.
    fn read_ahead(&self, blocks: &Range<usize>) -> usize {
        let mut scans = self.misses().scans.get();
        let is_continued =
            |&(end, _): &(u32, u32)| end > 0 && (blocks.start..=blocks.end).contains(&(end as _));
        let continued = scans.iter().position(is_continued);
        let so_far = continued.map_or(0, |at| scans[at].1 as usize);
        let most = MAX_READ_BLOCKS.min(self.file.cache.capacity_blocks() / 256);
        let end = self.file.states.len().min(blocks.end + so_far.min(most));
        scans[..=continued.unwrap_or(SCANS - 1)].rotate_right(1);
        scans[0] = (end as u32, (so_far + end - blocks.start) as u32);
        self.misses().scans.set(scans);
        end
    }
}
