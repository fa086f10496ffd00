//! An array of integers, any of which is read with one load.
//!
//! The n-th integer is `base + step × code`, where the code is the `width` bits that start
//! `offset + n × stride` bits in. When the stride is more than the width, other lanes fill the gaps:
//!
//! ```text
//!   │ category │ brand │ price │ category │ brand │ price │ …
//!   └───────── doc 0 ──────────┴───────── doc 1 ──────────┘
//! ```
//!
//! so that counting five fields of a match misses the cache once or twice, and not five times.

use std::ops::Range;

use super::bits::Coding;
use crate::simd::prefetch;

/// A lane does not know its length. Reading past its end gives some integer, and never panics.
#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct Lane<'a> {
    pub(super) bytes: &'a [u8],
    pub(super) stride_bits: usize,
    pub(super) offset_bits: usize,
    pub(super) mask: u64,
    pub(super) base: i64,
    pub(super) step: i64,
}

impl<'a> Lane<'a> {
    #[inline]
    pub fn new(bytes: &'a [u8], coding: Coding) -> Self {
        let Coding { width_bits, stride_bits, offset_bits, base, step } = coding;
        let mask = u64::MAX.unbounded_shr(64u32.saturating_sub(width_bits.into()));
        let (stride_bits, offset_bits) = (stride_bits.into(), offset_bits.into());
        Lane { bytes, stride_bits, offset_bits, mask, base, step }
    }

    /// Plain codes, end to end.
    #[inline]
    pub fn packed(bytes: &'a [u8], width_bits: u8) -> Self {
        Lane::new(bytes, Coding::packed(width_bits))
    }

    /// The same value everywhere.
    pub fn constant(value: i64) -> Self {
        Lane { bytes: &[0; 8], base: value, ..Lane::default() }
    }

    /// The value, if the lane has room for only one.
    #[inline]
    pub fn as_constant(&self) -> Option<i64> {
        (self.mask == 0).then_some(self.base)
    }

    /// Asks for an integer to be brought into the cache, without waiting for it.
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

    /// Whether any of some neighbouring codes of a [packed](Self::packed) lane is `code`, or `None`
    /// if they do not fit in two loads. It compares all the codes of a load at once, without a
    /// branch, by the test for a zero byte from Hacker's Delight.
    #[inline]
    pub fn short_run_contains(&self, run: Range<usize>, code: u64) -> Option<bool> {
        const LOAD_BITS: usize = 57;
        /// For each width, how many codes a load has, and a word with the lowest bit of each set.
        const LAYOUTS: [(usize, u64); 32] = {
            let mut layouts = [(0, 0); 32];
            let mut width = 1;
            while width < 32 {
                let codes = LOAD_BITS / width;
                layouts[width] = (codes, ((1 << (codes * width)) - 1) / ((1 << width) - 1));
                width += 1;
            }
            layouts
        };
        let width = self.stride_bits;
        let &(per_load, ones) =
            LAYOUTS.get(width).filter(|it| (1..=2 * it.0).contains(&run.len()))?;
        let loads = Lane { mask: u64::MAX, base: 0, step: 1, ..*self };
        let equal_codes = |first: usize, count: usize| {
            let differences = loads.get(first) as u64 ^ (code & self.mask).wrapping_mul(ones);
            differences.wrapping_sub(ones)
                & !differences
                & ones << (width - 1)
                & !(u64::MAX << (count * width))
        };
        let in_first = run.len().min(per_load);
        let found = equal_codes(run.start, in_first)
            | equal_codes(run.start + in_first, run.len() - in_first);
        Some((found != 0) & (code <= self.mask))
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
