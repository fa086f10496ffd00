//! Finding the docs of a wide range of numbers, without reading a posting for each.
//!
//! A column sketch (Hentschel, Kester and Idreos, SIGMOD 2018) groups the
//! [bands](super::RangePostings) into at most 32 bins of about equal size, and gives each doc the
//! number of its bin. Those numbers are bit-sliced (O'Neil and Quass, SIGMOD 1997): there is one
//! bitmap for each of their bits, so a few logical operations compare 512 docs at once. The bands
//! between each end of a range and the nearest edge of a bin then correct the result, so no doc in
//! a bin has its number read.

use std::ops::Range;

use crate::block_cache::Bytes;
use crate::column::PackedInts;
use crate::error::ReadError;
use crate::ids::Doc;
use crate::simd::{prefetch_address, vectorised};

/// How many words of each slice are compared together: the width of the widest registers.
const GROUP_WORDS: usize = 8;
const MAX_SLICES: usize = ColumnSketch::MAX_BINS.ilog2() as usize;
/// The prefetch distance in each slice.
const PREFETCH_BYTES: usize = 1024;

/// The sketch of one numeric column of one segment.
#[derive(Clone, Copy)]
pub struct ColumnSketch<'a> {
    pub(crate) docs: u32,
    pub(crate) bins: usize,
    /// The first band of each bin, and last the number of bands.
    pub(crate) first_bands: PackedInts<'a>,
    /// One bitmap after another, from the lowest bit of the bin numbers to the highest.
    pub(crate) slices: Bytes<'a>,
    /// Which docs are not NULL.
    pub(crate) present: PackedInts<'a>,
}

impl ColumnSketch<'_> {
    pub(crate) const MAX_BINS: usize = 32;

    /// How many slices it takes to number `bins` bins.
    pub(crate) fn slice_count(bins: usize) -> usize {
        bins.next_power_of_two().trailing_zeros() as usize
    }

    /// The size of one slice. It is padded, so that a whole group can be loaded from any word.
    pub(crate) fn slice_bytes(docs: usize) -> usize {
        8 * (docs.div_ceil(64) + GROUP_WORDS)
    }

    /// How many bins there are.
    pub fn bins(&self) -> usize {
        self.bins
    }

    /// The first band of a bin. After the last bin, it is the number of bands.
    pub fn first_band(&self, bin: usize) -> Result<usize, ReadError> {
        Ok(self.first_bands.get(bin)? as usize)
    }

    /// Clears the bits of the docs that are not in some bins, in words of a bitmap whose first bit
    /// is `first`, a multiple of 64.
    pub fn mask(&self, bins: Range<usize>, first: Doc, words: &mut [u64]) -> Result<(), ReadError> {
        let first_word = first.index() / 64;
        let slice_bytes = ColumnSketch::slice_bytes(self.docs as usize);
        let mut slices = [&[][..]; MAX_SLICES];
        let slices = &mut slices[..ColumnSketch::slice_count(self.bins).min(MAX_SLICES)];
        for (bit, slice) in slices.iter_mut().enumerate() {
            let start = bit * slice_bytes + 8 * first_word;
            *slice = self.slices.get(start..start + 8 * (words.len() + GROUP_WORDS))?;
        }
        vectorised(
            #[inline(always)]
            || {
                let (groups, rest) = words.as_chunks_mut::<GROUP_WORDS>();
                let rest_start = GROUP_WORDS * groups.len();
                for (group, word) in groups.iter_mut().zip((0..).step_by(GROUP_WORDS)) {
                    and(group, self.group(slices, &bins, word));
                }
                and(rest, self.group(slices, &bins, rest_start));
            },
        );
        self.present.mask(first_word, words, 1..=1)
    }

    /// The docs of some bins, in the group of words that begins at `word`.
    #[inline(always)]
    fn group(&self, slices: &[&[u8]], bins: &Range<usize>, word: usize) -> [u64; GROUP_WORDS] {
        let limits = [bins.start, bins.end];
        // The docs whose bins are at least each limit. Going from the lowest bit up, a higher bit
        // that differs overrules all those below it.
        let mut at_least = [[u64::MAX; GROUP_WORDS]; 2];
        for (bit, slice) in slices.iter().enumerate() {
            let bytes = slice.get(8 * word..).unwrap_or_default();
            // The hardware prefetcher does not follow this many streams.
            prefetch_address(bytes.as_ptr().wrapping_add(PREFETCH_BYTES));
            let slice: [u64; GROUP_WORDS] =
                bytemuck::cast(*bytes.first_chunk().unwrap_or(&[0; 8 * GROUP_WORDS]));
            for (results, limit) in at_least.iter_mut().zip(limits) {
                let limit_is_zero = ((limit >> bit & 1) as u64).wrapping_sub(1);
                for (result, own) in results.iter_mut().zip(slice) {
                    let own = u64::from_le(own);
                    *result = own & *result | limit_is_zero & (own | *result);
                }
            }
        }
        // The limit after the last bin may have a bit that no slice has.
        let [has_start, has_end] = limits.map(|limit| u64::from(limit < self.bins).wrapping_neg());
        std::array::from_fn(|at| at_least[0][at] & has_start & !(at_least[1][at] & has_end))
    }
}

#[inline(always)]
fn and(words: &mut [u64], others: [u64; GROUP_WORDS]) {
    words.iter_mut().zip(others).for_each(|(word, other)| *word &= other);
}
