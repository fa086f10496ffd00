//! Encodes the docs of one block of postings as the gaps between them.
//!
//! Usually all gaps are packed to the width of the largest. But in a sorted segment a term comes in
//! bursts, and the few long gaps between bursts would widen every short one. Such a block is
//! *patched*, a variant of PFOR (Zukowski et al., ICDE 2006):
//!
//! ```text
//!   │ low bits of every gap │ width of the high bits │ which gaps have high bits │ their high bits │
//! ```
//!
//! That is several times slower to read, so it is used only where it saves two bits per doc.
//!
//! A block whose docs are close together is stored as a bitmap instead, even if that is a little
//! larger. It can then be counted against a view, or added to a union, 64 docs at a time.

use std::ops::Range;

use bitpacking::{BitPacker, BitPacker4x};
use bytemuck::cast_slice_mut;

use crate::bitmap::decode_bitmap;
use crate::column::{BitWriter, PackedSlice, width_of};
use crate::ids::Doc;
use crate::simd::prefix_sums;

pub(super) const BLOCK_DOCS: usize = BitPacker4x::BLOCK_LEN;
/// The most words that a block takes as a bitmap.
const MAX_WORDS: usize = 24;

/// Most terms have fewer docs than this, and patching theirs would save a byte at best.
const MIN_PATCHED_DOCS: usize = 6;

/// A word of a bitmap, little-endian.
type BitmapWord = [u8; 8];

/// How one block's gaps are coded.
#[derive(Clone, Copy)]
pub(super) enum DocGapEncoding {
    Even {
        bits: u8,
    },
    Patched {
        low_bits: u8,
    },
    /// How many words, and then those words, from the one of the first doc that could come next.
    Bitmap,
}

impl DocGapEncoding {
    const FIRST_PATCHED: u8 = 33;
    const BITMAP: u8 = 63;

    /// The best encoding for some ascending docs, of which the one before was `after`.
    pub fn choose(docs: &[u32], after: Option<u32>) -> DocGapEncoding {
        if docs.len() < MIN_PATCHED_DOCS {
            return DocGapEncoding::Even { bits: widest(gaps(docs, after)) };
        }
        let mut counts = [0; 33];
        gaps(docs, after).for_each(|gap| counts[usize::from(width_of(gap.into()))] += 1);
        let widest = counts.iter().rposition(|&count| count > 0).unwrap_or(0);
        let words = words_of(docs, after).len();
        if docs.len() == BLOCK_DOCS && widest > 0 && words <= MAX_WORDS.min(2 * (widest + 3)) {
            return DocGapEncoding::Bitmap;
        }
        let mut best = (docs.len() * widest.saturating_sub(2), None);
        let mut wider = 0;
        for low in (0..widest).rev() {
            wider += counts[low + 1];
            // The width's byte, and another for the ends of three runs.
            let bits = 16 + docs.len() * (low + 1) + wider * (widest - low);
            if bits < best.0 && low < 30 {
                best = (bits, Some(low as u8));
            }
        }
        best.1.map_or(DocGapEncoding::Even { bits: widest as u8 }, |low_bits| {
            DocGapEncoding::Patched { low_bits }
        })
    }

    /// The encoding as six bits.
    pub fn code(self) -> u8 {
        match self {
            DocGapEncoding::Even { bits } => bits,
            DocGapEncoding::Patched { low_bits } => Self::FIRST_PATCHED + low_bits,
            DocGapEncoding::Bitmap => Self::BITMAP,
        }
    }

    #[inline]
    pub fn from_code(code: u8) -> DocGapEncoding {
        match code.checked_sub(Self::FIRST_PATCHED) {
            _ if code == Self::BITMAP => DocGapEncoding::Bitmap,
            None => DocGapEncoding::Even { bits: code },
            Some(low_bits) => DocGapEncoding::Patched { low_bits },
        }
    }

    pub fn write(self, out: &mut BitWriter, docs: &[u32], after: Option<u32>) {
        match self {
            DocGapEncoding::Even { bits } if docs.len() == BLOCK_DOCS => {
                let mut bytes = [0; 4 * BLOCK_DOCS];
                let len =
                    BitPacker4x::new().compress_strictly_sorted(after, docs, &mut bytes, bits);
                out.push_bytes(&bytes[..len]);
            }
            DocGapEncoding::Bitmap => {
                let places = words_of(docs, after);
                let mut words = vec![0u64; places.len()];
                docs.iter()
                    .for_each(|doc| words[*doc as usize / 64 - places.start] |= 1 << (doc % 64));
                out.push_bytes(&[words.len() as u8]);
                words.iter().for_each(|word| out.push_bytes(&word.to_le_bytes()));
            }
            DocGapEncoding::Even { bits } => push_run(out, gaps(docs, after), bits),
            DocGapEncoding::Patched { low_bits } => {
                let lows = gaps(docs, after).map(|gap| gap & !(u32::MAX << low_bits));
                push_block(out, &lows.collect::<Vec<_>>(), low_bits);
                let highs = || gaps(docs, after).map(|gap| gap >> low_bits);
                let high_bits = widest(highs());
                out.push_bytes(&[high_bits]);
                push_run(out, highs().map(|high| u32::from(high > 0)), 1);
                push_run(out, highs().filter(|&high| high > 0), high_bits);
            }
        }
    }

    /// Fills `docs`, and returns what follows in `bytes`. `None` if they end too soon.
    #[inline]
    pub fn read<'a>(
        self,
        bytes: &'a [u8],
        after: Option<u32>,
        docs: &mut [u32],
    ) -> Option<&'a [u8]> {
        let rest = match self {
            DocGapEncoding::Even { bits } if docs.len() == BLOCK_DOCS => {
                let rest = bytes.get(run_bytes(BLOCK_DOCS, bits)..)?;
                BitPacker4x::new().decompress_strictly_sorted(after, bytes, docs, bits);
                return Some(rest);
            }
            DocGapEncoding::Bitmap => {
                let (first, words, rest) = read_bitmap(bytes, after)?;
                return decode_bitmap(cast_slice_mut(docs), first, words).then_some(rest);
            }
            DocGapEncoding::Even { bits } => read_block(bytes, bits, docs)?,
            DocGapEncoding::Patched { low_bits } => {
                patch(read_block(bytes, low_bits, docs)?, low_bits, docs)?
            }
        };
        prefix_sums(docs, after.unwrap_or(u32::MAX), 1);
        Some(rest)
    }
}

/// The indexes of the words that some docs would take as a bitmap.
fn words_of(docs: &[u32], after: Option<u32>) -> Range<usize> {
    first_word(after).index() / 64..docs.last().map_or(0, |&last| last as usize / 64 + 1)
}

#[inline]
fn first_word(after: Option<u32>) -> Doc {
    Doc(after.map_or(0, |doc| doc.wrapping_add(1)) / 64 * 64)
}

/// The doc of a bitmap's first bit, its words, and what follows it.
#[inline]
pub(super) fn read_bitmap(bytes: &[u8], after: Option<u32>) -> Option<(Doc, &[BitmapWord], &[u8])> {
    let (&len, bytes) = bytes.split_first().filter(|it| usize::from(*it.0) <= MAX_WORDS)?;
    let (bytes, rest) = bytes.split_at_checked(8 * usize::from(len))?;
    Some((first_word(after), bytes.as_chunks().0, rest))
}

/// Adds the high bits to the gaps that have any.
fn patch<'a>(bytes: &'a [u8], low_bits: u8, gaps: &mut [u32]) -> Option<&'a [u8]> {
    let (&high_bits, bytes) = bytes.split_first()?;
    let (marks, bytes) = bytes.split_at_checked(run_bytes(gaps.len(), 1))?;
    let highs = PackedSlice::packed(bytes, high_bits);
    let mut taken = 0;
    for (marks, gaps) in marks.chunks(8).zip(gaps.chunks_mut(64)) {
        let mut marks = marks.iter().rev().fold(0, |word, &byte| word << 8 | u64::from(byte));
        while marks != 0 {
            *gaps.get_mut(marks.trailing_zeros() as usize)? |=
                (highs.get(taken) as u32) << low_bits;
            (marks, taken) = (marks & (marks - 1), taken + 1);
        }
    }
    bytes.get(run_bytes(taken, high_bits)..)
}

/// How many docs are passed over before each.
fn gaps(docs: &[u32], after: Option<u32>) -> impl Iterator<Item = u32> {
    let mut next = after.map_or(0, |doc| doc + 1);
    docs.iter().map(move |&doc| doc - std::mem::replace(&mut next, doc + 1))
}

pub(super) fn widest(numbers: impl Iterator<Item = u32>) -> u8 {
    width_of(numbers.fold(0, |all, number| all | number).into())
}

#[inline]
pub(super) fn run_bytes(len: usize, width_bits: u8) -> usize {
    (len * usize::from(width_bits)).div_ceil(8)
}

/// Writes numbers end to end, as a [`PackedSlice`] reads them.
pub(super) fn push_run(out: &mut BitWriter, numbers: impl Iterator<Item = u32>, width_bits: u8) {
    if width_bits > 0 {
        numbers.for_each(|number| out.push(number.into(), width_bits));
        out.finish();
    }
}

/// Writes a number for each doc of a block. A whole block's are laid out for SIMD.
pub(super) fn push_block(out: &mut BitWriter, numbers: &[u32], width_bits: u8) {
    if numbers.len() < BLOCK_DOCS {
        return push_run(out, numbers.iter().copied(), width_bits);
    }
    let mut bytes = [0; 4 * BLOCK_DOCS];
    let len = BitPacker4x::new().compress(numbers, &mut bytes, width_bits);
    out.push_bytes(&bytes[..len]);
}

/// The inverse of [`push_block`]. It returns what follows.
#[inline]
pub(super) fn read_block<'a>(
    bytes: &'a [u8],
    width_bits: u8,
    numbers: &mut [u32],
) -> Option<&'a [u8]> {
    let rest = bytes.get(run_bytes(numbers.len(), width_bits)..)?;
    if numbers.len() == BLOCK_DOCS {
        BitPacker4x::new().decompress(bytes, numbers, width_bits);
    } else {
        PackedSlice::packed(bytes, width_bits).read_first(numbers);
    }
    Some(rest)
}

#[cfg(test)]
mod tests {
    use proptest::collection::vec;
    use proptest::prelude::*;

    use super::*;

    fn gap() -> impl Strategy<Value = u32> {
        prop_oneof![6 => 0..4u32, 2 => 0..300u32, 1 => 0..1u32 << 24]
    }

    proptest! {
        #[test]
        fn docs_read_back(
            gaps in prop_oneof![vec(gap(), 1..BLOCK_DOCS), vec(gap(), BLOCK_DOCS), vec(0..9u32, BLOCK_DOCS)],
            after in prop::option::of(0..1u32 << 30),
        ) {
            let docs = gaps.iter().scan(after, |last, gap| {
                *last = Some(last.map_or(0, |last| last + 1) + gap);
                *last
            });
            let docs: Vec<_> = docs.collect();
            let encoding = DocGapEncoding::choose(&docs, after);
            let mut out = BitWriter::default();
            encoding.write(&mut out, &docs, after);
            out.push_bytes(b"next");
            let mut read = vec![0; docs.len()];
            let rest = DocGapEncoding::from_code(encoding.code()).read(out.finish(), after, &mut read);
            prop_assert_eq!((rest, read), (Some(&b"next"[..]), docs));
        }
    }
}
