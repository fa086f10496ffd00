//! A bit-packed array of integers, like Lucene's `DirectReader`. Any value is read with one load.
//!
//! The n-th integer is `base + step × code`, where the code is the `width` bits that start at bit
//! `offset + n × stride`. When the stride is larger than the width, other arrays are interleaved
//! with this one, and the values of one doc form a *record*:
//!
//! ```text
//!   │ category │ brand │ price │ category │ brand │ price │ …
//!   └───────── doc 0 ──────────┴───────── doc 1 ──────────┘
//! ```
//!
//! Aggregating five fields of a match then misses the cache once or twice, and not five times.
//!
//! But a scan of one narrow field would read all the others too. So an array that is a small part
//! of its records also has a contiguous copy, which is read when many nearby docs are wanted.
//!
//! The array may be on the disk. Each read fetches the bytes that it needs, and gives them to a
//! kernel of [`PackedSlice`].

use std::ops::{Range, RangeInclusive};

use bytemuck::cast_slice;

use super::bit_packing::IntEncoding;
use super::gather::WINDOW_BYTES;
use super::gather_output::GatherOutput;
use super::packed_slice::PackedSlice;
use super::record_cache::RecordCache;
use crate::block_cache::{BlockSet, Bytes};
use crate::error::ReadError;
use crate::ids::Doc;
use crate::simd_kernels::{bits_where, bounds_of, compact};

/// The kernels are quickest if they may load this far beyond the last value.
const PADDING_BYTES: usize = WINDOW_BYTES + 16;
/// A paged array is read in pieces of at most this many values, so that a read pins little.
const VALUES_PER_READ: usize = 1 << 13;
/// The same for values that are far apart, and may each need a block.
const SCATTERED_VALUES_PER_READ: usize = 256;

/// A bit-packed array. It does not store its length: reading past its end returns an arbitrary
/// integer, and never panics.
#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct PackedInts<'a> {
    bytes: Bytes<'a>,
    mask: u64,
    base: i64,
    step: i64,
    /// Where in `bytes` its packed copy begins, in units of its alignment, or 0 if it has none.
    copy_start: u32,
    stride_bits: u16,
    offset_bits: u16,
}

impl<'a> PackedInts<'a> {
    /// A packed copy begins a multiple of this many bytes after its array.
    pub const COPY_ALIGNMENT: usize = 64;

    #[inline]
    pub fn new(bytes: Bytes<'a>, encoding: IntEncoding) -> Self {
        let IntEncoding { width_bits, stride_bits, offset_bits, base, step } = encoding;
        if width_bits == 0 {
            return PackedInts::constant(base);
        }
        let mask = encoding.mask();

        PackedInts { bytes, stride_bits, offset_bits, mask, base, step, copy_start: 0 }
    }

    /// Plain codes, end to end.
    #[inline]
    pub fn packed(bytes: &'a [u8], width_bits: u8) -> Self {
        PackedInts::new(bytes.into(), IntEncoding::packed(width_bits))
    }

    /// The same value everywhere.
    #[inline]
    pub fn constant(value: i64) -> Self {
        PackedInts { bytes: [0; 8].as_slice().into(), base: value, ..PackedInts::default() }
    }

    /// The same array, with a packed copy at this offset in its bytes unless that is 0.
    #[inline]
    pub fn with_copy(self, copy_start: usize) -> Self {
        let copy_start = u32::try_from(copy_start / Self::COPY_ALIGNMENT).unwrap_or(0);
        PackedInts { copy_start, ..self }
    }

    /// Every second integer, from the one at `first` on.
    #[inline]
    pub(super) fn every_other(&self, first: u16) -> Self {
        let offset_bits = self.offset_bits + first * self.stride_bits;
        PackedInts { stride_bits: 2 * self.stride_bits, offset_bits, copy_start: 0, ..*self }
    }

    /// The only value, if the width is zero bits.
    #[inline]
    pub fn as_constant(&self) -> Option<i64> {
        (self.mask == 0).then_some(self.base)
    }

    /// Whether it has one bit for each index, and nothing between them.
    pub(super) fn is_bitmap(&self) -> bool {
        self.over(&[]).is_bitmap()
    }

    /// Announces that an integer will be read.
    #[inline]
    pub fn prefetch(&self, index: usize, blocks: &mut BlockSet<'a>) {
        let byte = self.bit(index) / 8;
        blocks.add(&self.bytes, byte..byte + 8);
    }

    #[inline]
    pub fn get(&self, index: usize) -> Result<i64, ReadError> {
        let bit = self.bit(index);
        let word = match self.bytes.plain.get(bit / 8..bit / 8 + 8).and_then(<[u8]>::first_chunk) {
            Some(bytes) => u64::from_le_bytes(*bytes),
            None => paged_word(&self.bytes, bit / 8)?,
        };
        Ok(self.value(word, bit))
    }

    /// Fills `values` with those at `places`, of which there are as many.
    #[inline]
    pub fn gather<T: GatherOutput>(
        &self,
        places: &[u32],
        values: &mut [T],
    ) -> Result<(), ReadError> {
        let ints = self.best_for(places);
        if ints.bytes.is_paged() {
            let mut pieces = places.chunks(VALUES_PER_READ).zip(values.chunks_mut(VALUES_PER_READ));
            return pieces.try_for_each(|(places, values)| ints.gather_paged(places, values));
        }
        ints.over(ints.bytes.plain).gather(0, places, values);
        Ok(())
    }

    /// Like [`gather`](Self::gather), for a reader of several fields.
    #[inline]
    pub fn gather_with<T: GatherOutput>(
        &self,
        records: &mut RecordCache,
        places: &[u32],
        values: &mut [T],
    ) -> Result<(), ReadError> {
        let needs_records = self.best_for(places).stride_bits == self.stride_bits;
        if !self.bytes.is_paged()
            && records.gather(&self.over(self.bytes.plain), needs_records, places, values)
        {
            return Ok(());
        }
        self.gather(places, values)
    }

    fn gather_paged<T: GatherOutput>(
        &self,
        places: &[u32],
        values: &mut [T],
    ) -> Result<(), ReadError> {
        let Some((first, last)) = bounds_of(places) else { return Ok(()) };
        // Eight records are a whole number of bytes.
        let first = first / 8 * 8;
        let span = self.span(first as usize..last as usize + 1);
        if Bytes::is_dense(span.len(), places.len()) {
            return self.bytes.with(span, |bytes| self.over(bytes).gather(first, places, values));
        }
        let mut words = [0; SCATTERED_VALUES_PER_READ];
        let pieces = places.chunks(SCATTERED_VALUES_PER_READ);
        for (places, values) in pieces.zip(values.chunks_mut(SCATTERED_VALUES_PER_READ)) {
            let words = &mut words[..places.len()];
            let bits = places.iter().map(|&place| self.bit(place as usize));
            words.iter_mut().zip(bits.clone()).for_each(|(word, bit)| *word = bit as u64 / 8);
            self.bytes.replace_with_words(words)?;
            for ((value, &word), bit) in values.iter_mut().zip(&*words).zip(bits) {
                *value = T::from_value(self.value(word, bit));
            }
        }
        Ok(())
    }

    /// Keeps the docs whose values are in a range that is not empty.
    pub fn retain(&self, docs: &mut Vec<Doc>, range: RangeInclusive<i64>) -> Result<(), ReadError> {
        const MIN_DOCS_FOR_BITMAP: usize = 32;
        let least = *range.start();
        let span = range.end().abs_diff(least);
        let is_inside = move |value: i64| value.wrapping_sub(least) as u64 <= span;
        if docs.len() < MIN_DOCS_FOR_BITMAP && !self.bytes.is_paged() {
            let ints = self.over(self.bytes.plain);
            Doc::retain(docs, |doc| is_inside(ints.get(doc.index())));
            return Ok(());
        }
        let mut values = vec![0; docs.len()];
        self.gather(cast_slice(docs), &mut values)?;
        let mut words = Vec::new();
        bits_where(&values, is_inside, &mut words);
        compact(docs, &words);
        Ok(())
    }

    /// Clears the bits whose values are outside `range`. The first is for the index `64 × first`.
    pub fn mask(
        &self,
        first: usize,
        words: &mut [u64],
        range: RangeInclusive<i64>,
    ) -> Result<(), ReadError> {
        const WORDS_PER_READ: usize = VALUES_PER_READ / 64;
        let ints = self.packed_copy();
        if !ints.bytes.is_paged() {
            ints.over(ints.bytes.plain).mask(first, words, range);
            return Ok(());
        }
        for (words, first) in
            words.chunks_mut(WORDS_PER_READ).zip((first..).step_by(WORDS_PER_READ))
        {
            let Some(start) = words.iter().position(|&word| word != 0) else { continue };
            let end = words.iter().rposition(|&word| word != 0).unwrap_or(start) + 1;
            let span = ints.span(64 * (first + start)..64 * (first + end));
            let mask =
                |bytes: &[u8]| ints.over(bytes).mask(0, &mut words[start..end], range.clone());
            ints.bytes.with(span, mask)?;
        }
        Ok(())
    }

    /// The packed copy, or the array itself if it has none.
    #[inline]
    fn packed_copy(&self) -> Self {
        if self.copy_start == 0 {
            return *self;
        }
        let bytes = self.bytes.skip(self.copy_start as usize * Self::COPY_ALIGNMENT);
        let stride_bits = self.mask.count_ones() as u16;
        PackedInts { bytes, stride_bits, offset_bits: 0, copy_start: 0, ..*self }
    }

    /// Chooses between the array and its copy for reading `places`, which are usually in order.
    ///
    /// Several fields of a record are often read, and all but the first are then in the cache. So
    /// the copy is chosen only if each of its cache lines holds several of the wanted values.
    #[inline]
    fn best_for(&self, places: &[u32]) -> Self {
        const MAX_BITS_PER_PLACE: usize = 128;
        let &[first, .., last] = places else { return *self };
        let span_bits = first.abs_diff(last) as usize * self.mask.count_ones() as usize;
        if span_bits <= MAX_BITS_PER_PLACE * places.len() { self.packed_copy() } else { *self }
    }

    /// An array with the same encoding in these bytes.
    #[inline]
    fn over<'b>(&self, bytes: &'b [u8]) -> PackedSlice<'b> {
        let PackedInts { mask, base, step, .. } = *self;
        let stride_bits = self.stride_bits as usize;
        PackedSlice { bytes, stride_bits, offset_bits: self.offset_bits as usize, mask, base, step }
    }

    /// The bytes that a kernel needs for some indexes, of which the first is a multiple of eight.
    #[inline]
    fn span(&self, indexes: Range<usize>) -> Range<usize> {
        indexes.start / 8 * self.stride_bits as usize..self.bit(indexes.end) / 8 + PADDING_BYTES
    }

    #[inline]
    fn bit(&self, index: usize) -> usize {
        index * self.stride_bits as usize + self.offset_bits as usize
    }

    /// The value that starts at `bit`, given the word that starts in the same byte.
    #[inline]
    fn value(&self, word: u64, bit: usize) -> i64 {
        self.base.wrapping_add(self.step.wrapping_mul((word >> (bit % 8) & self.mask) as i64))
    }
}

#[inline(never)]
fn paged_word(bytes: &Bytes, at: usize) -> Result<u64, ReadError> {
    bytes.word(at)
}

/// The first index that is not before the point sought, as `slice::partition_point` finds it.
#[inline]
pub(crate) fn partition_point<E>(
    range: Range<usize>,
    is_before: impl Fn(usize) -> Result<bool, E>,
) -> Result<usize, E> {
    let Range { mut start, mut end } = range;
    while start < end {
        let middle = start.midpoint(end);
        (start, end) = if is_before(middle)? { (middle + 1, end) } else { (start, middle) };
    }
    Ok(start)
}
