//! Turns ranges of a file into slices.
//!
//! There are two ways to read. [`Bytes::get`] returns a slice that lives as long as the
//! [`FileReader`], and so pins its blocks until then. [`Bytes::with`] only lends a slice to a
//! function, and its pins last until the reader's next miss. Whatever may go through a large part of
//! a file must use the second, so that it can read more than the cache holds.

use std::fmt;
use std::ops::Range;
use std::sync::atomic::Ordering::SeqCst;

use super::BLOCK_BYTES;
use super::reader::FileReader;
use super::state::Priority;
use crate::error::ReadError;
use crate::simd::prefetch_address;

/// Some bytes that are in memory, or those of a file from some offset on. A range that goes beyond
/// the end is cut short.
#[derive(Clone, Copy, Default)]
pub(crate) struct Bytes<'a> {
    /// The bytes, unless they are paged. Then this is empty, so a read that is tried here first needs
    /// no other test than that of its bounds.
    pub plain: &'a [u8],
    pub(super) paged: Option<PagedBytes<'a>>,
}

#[derive(Clone, Copy)]
pub(super) struct PagedBytes<'a> {
    pub reader: &'a FileReader<'a>,
    /// The offset, and the priority in its lowest byte. Columns are opened and copied all the time, so
    /// they are kept small.
    start_and_priority: usize,
}

impl<'a> PagedBytes<'a> {
    #[inline]
    fn new(reader: &'a FileReader<'a>, start: usize, priority: Priority) -> Self {
        PagedBytes {
            reader,
            start_and_priority: start.min(usize::MAX >> 8) << 8 | priority as usize,
        }
    }

    #[inline]
    fn start(&self) -> usize {
        self.start_and_priority >> 8
    }

    #[inline]
    pub fn priority(&self) -> Priority {
        match self.start_and_priority as u8 {
            state if state == Priority::Index as u8 => Priority::Index,
            state if state == Priority::Text as u8 => Priority::Text,
            _ => Priority::Once,
        }
    }

    /// Where a range is in the file, and its blocks.
    #[inline]
    pub fn locate(&self, range: Range<usize>) -> Option<(Range<usize>, Range<usize>)> {
        let start = self.start().saturating_add(range.start);
        let end = self.start().saturating_add(range.end).min(self.reader.file.disk.len());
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
        self.reader.acquire(blocks.clone(), self.priority())?;
        self.reader.pins.hold(self.reader.file.stripes_of(&blocks));
        // SAFETY: they are held until the reader is dropped, and it is borrowed for `'a`.
        Ok(unsafe { self.slice(bytes) })
    }

    #[inline(never)]
    fn with<T>(&self, range: Range<usize>, read: impl FnOnce(&[u8]) -> T) -> Result<T, ReadError> {
        let Some((bytes, blocks)) = self.locate(range) else { return Ok(read(&[])) };
        let copy = match self.priority() {
            Priority::Text => self.reader.read_through(&blocks),
            Priority::Once | Priority::Index => None,
        };
        let slice = match &copy {
            Some(copy) => &copy[bytes.start % BLOCK_BYTES..][..bytes.len()],
            None => {
                self.reader.acquire(blocks, self.priority())?;
                // SAFETY: no pin is released during a loan, and the slice cannot outlive the call.
                unsafe { self.slice(bytes) }
            }
        };
        let loans = &self.reader.loans;
        loans.set(loans.get() + 1);
        let result = read(slice);
        loans.set(loans.get() - 1);
        Ok(result)
    }

    /// A word that lies within one block, if that is pinned and hot. Most do.
    #[inline]
    fn hot_word(&self, at: usize) -> Option<u64> {
        let (bytes, blocks) = self.locate(at..at.checked_add(8)?)?;
        if bytes.len() < 8 || !self.reader.is_hit(&blocks, self.priority()) {
            return None;
        }
        // SAFETY: the block is present and pinned, and no pin is released before the slice is read.
        unsafe { self.slice(bytes) }.first_chunk().copied().map(u64::from_le_bytes)
    }

    /// Returns false, and changes nothing, unless all the words are inside the file.
    fn replace_with_words(&self, offsets: &mut [u64]) -> Result<bool, ReadError> {
        let (reader, start, priority) = (self.reader, self.start(), self.priority());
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
    /// A file's bytes from `start` on.
    #[inline]
    pub fn of_file(reader: &'a FileReader<'_>, start: usize, priority: Priority) -> Self {
        match reader.whole {
            Some(whole) => whole.get(start..).unwrap_or_default().into(),
            None => Bytes::paged(reader, start, priority.min(reader.max_priority)),
        }
    }

    #[inline]
    pub(super) fn paged(reader: &'a FileReader<'a>, start: usize, priority: Priority) -> Self {
        Bytes { plain: &[], paged: Some(PagedBytes::new(reader, start, priority)) }
    }

    /// Whether its blocks are checked when they are read, and may have to be loaded.
    #[inline]
    pub fn is_paged(&self) -> bool {
        self.paged.is_some()
    }

    /// The bytes from `start` on.
    #[inline]
    pub fn skip(&self, start: usize) -> Bytes<'a> {
        let paged = self
            .paged
            .map(|it| PagedBytes::new(it.reader, it.start().saturating_add(start), it.priority()));
        Bytes { plain: self.plain.get(start..).unwrap_or_default(), paged }
    }

    /// The same bytes, with at most this priority.
    #[inline]
    pub fn at_most(&self, priority: Priority) -> Bytes<'a> {
        let paged = self
            .paged
            .map(|it| PagedBytes::new(it.reader, it.start(), it.priority().min(priority)));
        Bytes { paged, ..*self }
    }

    /// A range, which stays pinned for as long as the reader lives.
    #[inline(always)]
    pub fn get(&self, range: Range<usize>) -> Result<&'a [u8], ReadError> {
        match (self.plain.get(range.clone()), &self.paged) {
            (Some(bytes), _) => Ok(bytes),
            (None, Some(paged)) => paged.get(range),
            (None, None) => Ok(cut_short(self.plain, range)),
        }
    }

    /// Lends a range to `read`.
    #[inline(always)]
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
        if let Some(word) = self.paged.as_ref().and_then(|paged| paged.hot_word(at)) {
            return Ok(word);
        }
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
            Some(paged) => write!(f, "a file's bytes from {} on", paged.start()),
            None => write!(f, "{} bytes", self.plain.len()),
        }
    }
}

#[inline]
fn cut_short(bytes: &[u8], range: Range<usize>) -> &[u8] {
    bytes.get(range.start..range.end.min(bytes.len())).unwrap_or_default()
}
