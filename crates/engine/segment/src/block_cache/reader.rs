//! Turns ranges of a file into slices.
//!
//! There are two ways to read. [`Bytes::get`] returns a slice that lives as long as the
//! [`FileReader`], and so pins its blocks until then. [`Bytes::with`] only lends a slice to a
//! function, and its pins last until the reader's next miss. Whatever may go through a large part of
//! a file must use the second, so that it can read more than the cache holds.

use std::cell::Cell;
use std::fmt;
use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::Ordering::SeqCst;

use smallvec::SmallVec;

use super::BLOCK_BYTES;
use super::cached_file::{CachedFile, MAX_READ_BLOCKS};
use super::pins::Pins;
use super::preloader;
use super::state::Priority;
use crate::error::ReadError;
use crate::simd::{prefetch, prefetch_address};

/// How many scans of one reader are recognised at a time. A search reads several columns in step.
const SCANS: usize = 8;
const MISSED_WORDS: usize = 16;

/// One thread's access to a file. Keep it only for one piece of work, because of its pins.
pub(crate) struct FileReader<'a> {
    file: &'a Arc<CachedFile>,
    pins: Pins,
    /// All the bytes, if the file is whole.
    whole: Option<&'a [u8]>,
    /// No read gets a higher priority than this.
    max_priority: Priority,
    /// How many slices are lent out. Pins can be released only while there are none.
    loans: Cell<u32>,
    /// How often it has pinned stripes.
    new_pins: Cell<u32>,
    /// A bit for each block that it has missed, by the low bits of its number.
    missed: [Cell<u64>; MISSED_WORDS],
    /// Where each of the last misses ended, and how many blocks its scan has read so far.
    scans: Cell<[(u32, u32); SCANS]>,
}

/// Some bytes that are in memory, or those of a file from some offset on. A range that goes beyond
/// the end is cut short.
#[derive(Clone, Copy, Default)]
pub(crate) struct Bytes<'a> {
    /// The bytes, unless they are paged. Then this is empty, so a read that is tried here first needs
    /// no other test than that of its bounds.
    pub plain: &'a [u8],
    paged: Option<PagedBytes<'a>>,
}

#[derive(Clone, Copy)]
struct PagedBytes<'a> {
    reader: &'a FileReader<'a>,
    start: usize,
    priority: Priority,
}

/// Blocks of one file that will soon be read. If they are loaded together, the disk reads them all
/// in the time of one.
#[derive(Default)]
pub(crate) struct BlockSet<'a> {
    reader: Option<&'a FileReader<'a>>,
    absent: SmallVec<[(usize, Priority); 16]>,
}

impl<'a> FileReader<'a> {
    #[inline]
    pub fn new(file: &'a Arc<CachedFile>, max_priority: Priority) -> Self {
        let pins = Pins::of_whole(file.id);
        // A merge would keep all of its inputs pinned for minutes.
        let whole = if max_priority > Priority::Once && file.is_whole.load(SeqCst) {
            // SAFETY: every block is present. Eviction first clears the flag and then looks at the
            // pins, so it sees ours. The slice is lent out only for as long as this reader lives.
            Some(unsafe { std::slice::from_raw_parts(file.slots.address(0), file.disk.len()) })
        } else {
            pins.give_up_whole();
            if max_priority > Priority::Once {
                preloader::request_file(file);
            }
            None
        };
        let (loans, new_pins, missed, scans) = Default::default();
        FileReader { file, pins, whole, max_priority, loans, new_pins, missed, scans }
    }

    /// The file's bytes from `start` on.
    #[inline]
    pub fn bytes_from(&self, start: usize, priority: Priority) -> Bytes<'_> {
        match self.whole {
            Some(whole) => whole.get(start..).unwrap_or_default().into(),
            None => {
                let priority = priority.min(self.max_priority);
                Bytes { plain: &[], paged: Some(PagedBytes { reader: self, start, priority }) }
            }
        }
    }

    /// Pins a run of blocks that is not empty, and loads those that are absent.
    #[inline]
    fn acquire(&self, blocks: Range<usize>, priority: Priority) -> Result<(), ReadError> {
        let is_hit = blocks.len() == 1
            && self.pins.has_one(blocks.start >> self.file.stripe_shift)
            && self.file.states[blocks.start].load(SeqCst) >= priority as u8;
        if is_hit {
            self.pins.count_hit();
            return Ok(());
        }
        self.acquire_any(blocks, priority)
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
    fn touch(&self, block: usize, priority: Priority) -> bool {
        self.file.states[block].load(SeqCst) >= priority as u8 || self.raise(block, priority)
    }

    #[cold]
    fn raise(&self, block: usize, priority: Priority) -> bool {
        let word = &self.missed[block / 64 % MISSED_WORDS];
        let bit = 1 << (block % 64);
        let least = if word.get() & bit == 0 { priority as u8 } else { priority.first_state() };
        let is_present = self.file.raise(block, least);
        word.set(word.get() | if is_present { 0 } else { bit });
        is_present
    }

    #[inline]
    fn pin(&self, blocks: &Range<usize>) {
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
        blocks.clone().for_each(|block| _ = self.touch(block, priority));
        self.file.load(blocks.start..self.read_ahead(&blocks))?;
        while !blocks.clone().all(|block| self.touch(block, priority)) {
            self.file.load(blocks.clone())?;
        }
        Ok(())
    }

    /// Loads those of some blocks that are absent. They are all within `span`, which is pinned.
    #[cold]
    fn acquire_scattered(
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

    /// Whether some blocks of stored text should be read without being kept. One miss in a few is kept,
    /// so hot blocks still get in.
    fn may_read_through(&self, blocks: &Range<usize>) -> bool {
        thread_local! {
            static MISSES: Cell<u32> = const { Cell::new(0) };
        }
        blocks.len() <= MAX_READ_BLOCKS
            && !blocks.clone().all(|block| self.touch(block, Priority::Text))
            && self.file.cache.is_text_cheap_to_reread()
            && !MISSES.replace(MISSES.get().wrapping_add(1)).is_multiple_of(11)
    }

    fn release(&self) {
        if self.loans.get() == 0 {
            self.pins.release();
        }
    }

    /// Up to which block to load for a miss. If it continues a scan, that is as far again as the scan
    /// has come.
    fn read_ahead(&self, blocks: &Range<usize>) -> usize {
        let mut scans = self.scans.get();
        let is_continued =
            |&(end, _): &(u32, u32)| end > 0 && (blocks.start..=blocks.end).contains(&(end as _));
        let continued = scans.iter().position(is_continued);
        let so_far = continued.map_or(0, |at| scans[at].1 as usize);
        let most = MAX_READ_BLOCKS.min(self.file.cache.capacity_blocks() / 256);
        let end = self.file.states.len().min(blocks.end + so_far.min(most));
        scans[..=continued.unwrap_or(SCANS - 1)].rotate_right(1);
        scans[0] = (end as u32, (so_far + end - blocks.start) as u32);
        self.scans.set(scans);
        end
    }
}

impl<'a> PagedBytes<'a> {
    /// Where a range is in the file, and its blocks.
    #[inline]
    fn locate(&self, range: Range<usize>) -> Option<(Range<usize>, Range<usize>)> {
        let start = self.start.saturating_add(range.start);
        let end = self.start.saturating_add(range.end).min(self.reader.file.disk.len());
        (start < end).then(|| (start..end, start / BLOCK_BYTES..end.div_ceil(BLOCK_BYTES)))
    }

    /// # Safety
    ///
    /// The blocks of these bytes have been acquired, and stay pinned while the slice is in use.
    #[inline]
    unsafe fn slice(&self, bytes: Range<usize>) -> &'a [u8] {
        let start = self.reader.file.slots.address(bytes.start);
        // SAFETY: a block that is present is not written to, and one that is pinned stays present.
        unsafe { std::slice::from_raw_parts(start, bytes.len()) }
    }

    #[inline(never)]
    fn get(&self, range: Range<usize>) -> Result<&'a [u8], ReadError> {
        let Some((bytes, blocks)) = self.locate(range) else { return Ok(&[]) };
        self.reader.acquire(blocks.clone(), self.priority)?;
        self.reader.pins.hold(self.reader.file.stripes_of(&blocks));
        // SAFETY: they are held until the reader is dropped, and it is borrowed for `'a`.
        Ok(unsafe { self.slice(bytes) })
    }

    #[inline]
    fn with<T>(&self, range: Range<usize>, read: impl FnOnce(&[u8]) -> T) -> Result<T, ReadError> {
        let Some((bytes, blocks)) = self.locate(range) else { return Ok(read(&[])) };
        let mut read = Some(read);
        if self.priority == Priority::Text && self.reader.may_read_through(&blocks) {
            let inside = bytes.start % BLOCK_BYTES..bytes.end - blocks.start * BLOCK_BYTES;
            let lend = |all: &[u8]| read.take().map(|read| read(&all[inside]));
            if let Ok(Some(result)) = self.reader.file.read_through(&blocks, lend) {
                return Ok(result);
            }
        }
        let read = read.expect("it has not been called");
        self.reader.acquire(blocks, self.priority)?;
        let loans = &self.reader.loans;
        loans.set(loans.get() + 1);
        // SAFETY: no pin is released during a loan, and the slice cannot outlive the call.
        let result = read(unsafe { self.slice(bytes) });
        loans.set(loans.get() - 1);
        Ok(result)
    }

    /// Returns false, and changes nothing, unless all the words are inside the file.
    fn replace_with_words(&self, offsets: &mut [u64]) -> Result<bool, ReadError> {
        let PagedBytes { reader, start, priority } = *self;
        let file = reader.file;
        let widen = |(least, most): (u64, u64), &at: &u64| (least.min(at), most.max(at));
        let (least, most) = offsets.iter().fold((u64::MAX, 0), widen);
        let span = least as usize..(most as usize).saturating_add(8);
        let Some((_, blocks)) = self.locate(span.clone()).filter(|it| it.0.len() == span.len())
        else {
            return Ok(false);
        };
        let blocks_of = |&at: &u64| [0, 7].map(|byte| (start + at as usize + byte) / BLOCK_BYTES);

        reader.pin(&blocks);
        let states = &file.states[..];
        let mut lowest = u8::MAX;
        for at in &*offsets {
            prefetch_address(file.slots.address(start + *at as usize));
            let [first, last] = blocks_of(at).map(|block| states[block].load(SeqCst));
            lowest = lowest.min(first).min(last);
        }
        if lowest >= priority as u8 {
            reader.pins.count_hit();
        } else {
            reader.acquire_scattered(offsets.iter().flat_map(blocks_of), &blocks, priority)?;
        }
        for at in offsets {
            let word = file.slots.address(start + *at as usize).cast::<u64>();
            // SAFETY: the word's blocks were present after they had been pinned, and still are pinned.
            *at = u64::from_le(unsafe { word.read_unaligned() });
        }
        Ok(true)
    }
}

impl<'a> Bytes<'a> {
    /// Whether its blocks are checked when they are read, and may have to be loaded.
    #[inline]
    pub fn is_paged(&self) -> bool {
        self.paged.is_some()
    }

    /// The bytes from `start` on.
    #[inline]
    pub fn skip(&self, start: usize) -> Bytes<'a> {
        let paged = self.paged.map(|it| PagedBytes { start: it.start.saturating_add(start), ..it });
        Bytes { plain: self.plain.get(start..).unwrap_or_default(), paged }
    }

    /// The same bytes, with at most this priority.
    #[inline]
    pub fn at_most(&self, priority: Priority) -> Bytes<'a> {
        let paged = self.paged.map(|it| PagedBytes { priority: it.priority.min(priority), ..it });
        Bytes { paged, ..*self }
    }

    /// A range, which stays pinned for as long as the reader lives.
    #[inline]
    pub fn get(&self, range: Range<usize>) -> Result<&'a [u8], ReadError> {
        match (self.plain.get(range.clone()), &self.paged) {
            (Some(bytes), _) => Ok(bytes),
            (None, Some(paged)) => paged.get(range),
            (None, None) => Ok(cut_short(self.plain, range)),
        }
    }

    /// Lends a range to `read`.
    #[inline]
    pub fn with<T>(
        &self,
        range: Range<usize>,
        read: impl FnOnce(&[u8]) -> T,
    ) -> Result<T, ReadError> {
        match &self.paged {
            Some(paged) => paged.with(range, read),
            None => Ok(read(cut_short(self.plain, range))),
        }
    }

    /// Replaces each of some offsets with the [word](Self::word) there. It is for offsets that are too
    /// far apart for the blocks between them to be worth loading.
    pub fn replace_with_words(&self, offsets: &mut [u64]) -> Result<(), ReadError> {
        if let Some(paged) = &self.paged
            && paged.replace_with_words(offsets)?
        {
            return Ok(());
        }
        offsets.iter_mut().try_for_each(|at| self.word(*at as usize).map(|word| *at = word))
    }

    /// The eight bytes at an offset, as a little-endian word.
    #[inline]
    pub fn word(&self, at: usize) -> Result<u64, ReadError> {
        self.with(at..at.saturating_add(8), |bytes| match bytes.first_chunk() {
            Some(&word) => u64::from_le_bytes(word),
            None => bytes.iter().rev().fold(0, |word, &byte| word << 8 | u64::from(byte)),
        })
    }

    /// Whether `count` reads that are spread over this many bytes would need most of their blocks.
    #[inline]
    pub fn is_dense(span_bytes: usize, count: usize) -> bool {
        span_bytes <= count * BLOCK_BYTES / 2
    }
}

impl<'a> From<&'a [u8]> for Bytes<'a> {
    #[inline]
    fn from(plain: &'a [u8]) -> Self {
        Bytes { plain, paged: None }
    }
}

impl fmt::Debug for Bytes<'_> {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self.paged {
            Some(paged) => write!(f, "a file's bytes from {} on", paged.start),
            None => write!(f, "{} bytes", self.plain.len()),
        }
    }
}

impl<'a> BlockSet<'a> {
    /// Adds a range. If it is in memory, its start is prefetched into the CPU's cache instead.
    #[inline]
    pub fn add(&mut self, bytes: &Bytes<'a>, range: Range<usize>) {
        let Some(paged) = &bytes.paged else {
            let bytes = bytes.plain.get(range.start..).unwrap_or(bytes.plain);
            return if range.len() > 8 { prefetch::<2>(bytes) } else { prefetch::<1>(bytes) };
        };
        let Some((bytes, blocks)) = paged.locate(range) else { return };
        let file = paged.reader.file;
        prefetch_address(file.slots.address(bytes.start));
        for block in blocks.filter(|&block| !paged.reader.touch(block, paged.priority)) {
            let reader = *self.reader.get_or_insert(paged.reader);
            assert!(reader.file.id == file.id, "a set has the blocks of one file");
            self.absent.push((block, paged.priority));
        }
    }

    /// Loads the blocks that are absent. It pins none of them.
    #[inline]
    pub fn load(&mut self) -> Result<(), ReadError> {
        self.reader.take().map_or(Ok(()), |reader| self.load_absent(reader))
    }

    fn load_absent(&mut self, reader: &FileReader) -> Result<(), ReadError> {
        reader.release();
        if reader.file.cache.is_text_cheap_to_reread() {
            self.absent.retain(|it| it.1 != Priority::Text);
        }
        // More would be evicted again before they were used. The rest are loaded when they are read.
        self.absent.truncate(reader.file.cache.capacity_blocks() / 32);
        self.absent.sort_unstable();
        for batch in self.absent.chunks(4 * MAX_READ_BLOCKS) {
            reader.file.load(batch.iter().map(|&(block, _)| block))?;
            batch.iter().for_each(|&(block, priority)| _ = reader.touch(block, priority));
        }
        self.absent.clear();
        Ok(())
    }
}

#[inline]
fn cut_short(bytes: &[u8], range: Range<usize>) -> &[u8] {
    bytes.get(range.start..range.end.min(bytes.len())).unwrap_or_default()
}
