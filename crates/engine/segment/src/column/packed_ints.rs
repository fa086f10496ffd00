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

use std::ops::Range;

use super::bit_packing::IntEncoding;
use crate::simd::prefetch;

/// A bit-packed array. It does not store its length: reading past its end returns an arbitrary
/// integer, and never panics.
#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct PackedInts<'a> {
    pub(super) bytes: &'a [u8],
    pub(super) stride_bits: usize,
    pub(super) offset_bits: usize,
    pub(super) mask: u64,
    pub(super) base: i64,
    pub(super) step: i64,
    /// Where in `bytes` its packed copy begins, or 0 if it has none.
    pub(super) copy_start: usize,
}

impl<'a> PackedInts<'a> {
    #[inline]
    pub fn new(bytes: &'a [u8], encoding: IntEncoding) -> Self {
        let IntEncoding { width_bits, stride_bits, offset_bits, base, step } = encoding;
        let mask = u64::MAX.unbounded_shr(64u32.saturating_sub(width_bits.into()));
        let stride_bits = stride_bits.into();
        let offset_bits = offset_bits.into();
        PackedInts { bytes, stride_bits, offset_bits, mask, base, step, copy_start: 0 }
    }

    /// The same array, with a packed copy at this offset in its bytes unless that is 0.
    #[inline]
    pub fn with_copy(self, copy_start: usize) -> Self {
        PackedInts { copy_start, ..self }
    }

    /// The packed copy, or the array itself if it has none.
    #[inline]
    pub(super) fn packed_copy(&self) -> Self {
        let Some(bytes) = self.bytes.get(self.copy_start..).filter(|_| self.copy_start > 0) else {
            return *self;
        };
        PackedInts {
            bytes,
            stride_bits: self.mask.count_ones() as usize,
            offset_bits: 0,
            copy_start: 0,
            ..*self
        }
    }

    /// Chooses between the array and its copy for reading `places`, which are usually in order.
    ///
    /// Several fields of a record are often read, and all but the first are then in the cache. So
    /// the copy is chosen only if each of its cache lines holds several of the wanted values.
    #[inline]
    pub(super) fn best_for(&self, places: &[u32]) -> Self {
        const MAX_BITS_PER_PLACE: usize = 128;
        let &[first, .., last] = places else { return *self };
        let copy = self.packed_copy();
        let span_bits = first.abs_diff(last) as usize * copy.stride_bits;
        if span_bits <= MAX_BITS_PER_PLACE * places.len() { copy } else { *self }
    }

    /// Plain codes, end to end.
    #[inline]
    pub fn packed(bytes: &'a [u8], width_bits: u8) -> Self {
        PackedInts::new(bytes, IntEncoding::packed(width_bits))
    }

    /// The same value everywhere.
    pub fn constant(value: i64) -> Self {
        PackedInts { bytes: &[0; 8], base: value, ..PackedInts::default() }
    }

    /// The only value, if the width is zero bits.
    #[inline]
    pub fn as_constant(&self) -> Option<i64> {
        (self.mask == 0).then_some(self.base)
    }

    /// Prefetches an integer into the cache.
    #[inline]
    pub fn prefetch(&self, index: usize) {
        let bit = index * self.stride_bits + self.offset_bits;
        prefetch::<1>(self.bytes.get(bit / 8..).unwrap_or(self.bytes));
    }

    #[inline]
    pub fn get(&self, index: usize) -> i64 {
        let bit = index * self.stride_bits + self.offset_bits;
        let word = match self.bytes.get(bit / 8..bit / 8 + 8).and_then(<[u8]>::first_chunk) {
            Some(bytes) => u64::from_le_bytes(*bytes),
            None => last_word(self.bytes, bit / 8),
        };
        let code = (word >> (bit % 8)) & self.mask;
        self.base.wrapping_add(self.step.wrapping_mul(code as i64))
    }

    /// The array from `index` on, which is a multiple of eight.
    #[inline]
    pub fn skip(&self, index: usize) -> Self {
        debug_assert!(index.is_multiple_of(8));
        let bytes = self.bytes.get(index / 8 * self.stride_bits..).unwrap_or_default();
        PackedInts { bytes, copy_start: 0, ..*self }
    }
}

#[cold]
fn last_word(bytes: &[u8], at: usize) -> u64 {
    let rest = bytes.get(at..).unwrap_or_default();
    rest.iter().rev().fold(0, |word, &byte| word << 8 | u64::from(byte))
}

/// The first index that is not before the point sought, as `slice::partition_point` finds it.
#[inline]
pub(crate) fn partition_point(range: Range<usize>, is_before: impl Fn(usize) -> bool) -> usize {
    let Range { mut start, mut end } = range;
    while start < end {
        let middle = start.midpoint(end);
        (start, end) = if is_before(middle) { (middle + 1, end) } else { (start, middle) };
    }
    start
}
