//! The positions of a term in the docs of one block.
//!
//! A block's positions are contiguous, so a doc's positions begin at the sum of the frequencies
//! before it. Those sums are computed once for the block, and then any range of its positions can
//! be decoded.

use std::ops::Range;

use super::doc_gaps::BLOCK_DOCS;
use crate::column::PackedSlice;
use crate::occurrence::Occurrence;

/// The positions of one block of [`Postings`](super::Postings).
pub struct Positions<'a> {
    /// How many positions come before each index's. Every index after the last doc has none.
    starts: [u32; BLOCK_DOCS + 2],
    kept: PositionSource<'a>,
}

pub(super) enum PositionSource<'a> {
    Packed(PackedSlice<'a>),
    Growing(&'a [Occurrence]),
}

impl<'a> Positions<'a> {
    /// [`decode`](Self::decode) leaves room to load this many positions from any that it decodes.
    pub const PADDING: usize = 16;

    #[inline]
    pub(super) fn new(frequencies: &[u32], kept: PositionSource<'a>) -> Self {
        let mut starts = [0; BLOCK_DOCS + 2];
        let (ends, beyond) = starts[1..].split_at_mut(frequencies.len());
        ends.copy_from_slice(frequencies);
        beyond.fill(crate::simd::prefix_sums(ends, 0, 0));
        Positions { starts, kept }
    }

    /// Which of the block's positions are those of the doc at `place`. There are none at
    /// [`Postings::ABSENT`](super::Postings::ABSENT).
    #[inline(always)]
    pub fn span(&self, place: u8) -> Range<usize> {
        let place = usize::from(place).min(BLOCK_DOCS);
        self.starts[place] as usize..self.starts[place + 1] as usize
    }

    /// Decodes a span of the block's positions into `buffer`, and returns them and the padding.
    #[inline]
    pub fn decode<'b>(&self, span: Range<usize>, buffer: &'b mut Vec<u32>) -> &'b [u32] {
        // Eight positions are a whole number of bytes.
        let skipped = span.start % 8;
        let len = skipped + span.len();
        if buffer.len() < len + Self::PADDING {
            buffer.resize(len + Self::PADDING, 0);
        }
        match &self.kept {
            PositionSource::Packed(ints) => {
                ints.skip(span.start - skipped).read_first(&mut buffer[..len])
            }
            PositionSource::Growing(occurrences) => {
                let slots = buffer[skipped..].iter_mut().zip(&occurrences[span]);
                slots.for_each(|(slot, occurrence)| *slot = occurrence.position);
            }
        }
        &buffer[skipped..len + Self::PADDING]
    }
}
