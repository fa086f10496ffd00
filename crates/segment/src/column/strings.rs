//! Things of varying length, laid end to end and found by number.

use std::borrow::Cow;
use std::ops::Range;

use super::lane::Lane;

/// Where each thing ends, as a distance from the base of its block, which keeps the number small.
#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct Spans<'a> {
    pub bases: Lane<'a>,
    pub ends: Lane<'a>,
}

impl<'a> Spans<'a> {
    /// How many spans share a base.
    pub const BLOCK: usize = 32;

    /// Spans whose ends are given in full.
    #[inline]
    pub fn ending_at(ends: Lane<'a>) -> Self {
        Spans { bases: Lane::constant(0), ends }
    }

    #[inline]
    pub fn get(&self, index: usize) -> Range<usize> {
        index.checked_sub(1).map_or(0, |before| self.end(before))..self.end(index)
    }

    /// Asks for what [`get`](Self::get) will read.
    #[inline]
    pub fn prefetch(&self, index: usize) {
        self.bases.prefetch(index / Self::BLOCK);
        self.ends.prefetch(index);
    }

    /// Where a span ends, and the next begins.
    #[inline]
    pub fn end(&self, index: usize) -> usize {
        self.bases.get(index / Self::BLOCK).wrapping_add(self.ends.get(index)) as usize
    }

    /// All that lies in some spans, one after another, unless 32 bits cannot number it. `owners`
    /// is replaced with the place in `spans` that each came from.
    pub fn places(&self, spans: &[u32], owners: &mut Vec<u32>) -> Option<Vec<u32>> {
        // Most spans are no longer than this. Writing so many places for each, and stepping back
        // over those too many, saves a branch that cannot be predicted.
        const SHORT: usize = 8;
        u32::try_from(self.end(*spans.iter().max()? as usize)).ok()?;
        let starts = self.low_starts(spans);
        let ends = self.low_ends(spans);
        let runs =
            || starts.iter().zip(&ends).map(|(&start, &end)| (start, end.saturating_sub(start)));
        let mut places = vec![0; runs().map(|(_, len)| len as usize).sum::<usize>() + SHORT];
        let mut filled = 0;
        owners.resize(places.len(), 0);
        for ((start, len), owner) in runs().zip(0..) {
            let first: [u32; SHORT] = std::array::from_fn(|at| start.wrapping_add(at as u32));
            places[filled..][..SHORT].copy_from_slice(&first);
            owners[filled..][..SHORT].fill(owner);
            for at in SHORT as u32..len {
                places[filled + at as usize] = start + at;
                owners[filled + at as usize] = owner;
            }
            filled += len as usize;
        }
        places.truncate(filled);
        owners.truncate(filled);
        Some(places)
    }

    /// The length of each of some spans.
    pub fn lengths(&self, spans: &[u32]) -> Vec<u32> {
        let mut lengths = self.low_ends(spans);
        let starts = self.low_starts(spans);
        lengths.iter_mut().zip(starts).for_each(|(end, start)| *end = end.wrapping_sub(start));
        lengths
    }

    fn low_starts(&self, spans: &[u32]) -> Vec<u32> {
        let before: Vec<_> = spans.iter().map(|span| span.saturating_sub(1)).collect();
        let mut starts = self.low_ends(&before);
        starts.iter_mut().zip(spans).for_each(|(start, &span)| *start *= u32::from(span > 0));
        starts
    }

    fn low_ends(&self, spans: &[u32]) -> Vec<u32> {
        let blocks: Vec<_> = spans.iter().map(|span| span / Self::BLOCK as u32).collect();
        let (mut bases, mut ends) = (vec![0; spans.len()], vec![0; spans.len()]);
        self.bases.gather_low(&blocks, &mut bases);
        self.ends.gather_low(spans, &mut ends);
        ends.iter_mut().zip(bases).for_each(|(end, base)| *end = end.wrapping_add(base));
        ends
    }
}

/// Byte strings.
#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct Strings<'a> {
    pub spans: Spans<'a>,
    pub bytes: &'a [u8],
}

impl<'a> Strings<'a> {
    #[inline]
    pub fn get(&self, index: usize) -> &'a [u8] {
        self.bytes.get(self.spans.get(index)).unwrap_or_default()
    }

    /// A string and whatever follows it, which lets a lane inside it load whole words.
    #[inline]
    pub fn onwards(&self, index: usize) -> &'a [u8] {
        self.bytes.get(self.spans.get(index).start..).unwrap_or_default()
    }
}

/// Text from a file, which is UTF-8 unless the file is damaged.
#[inline]
pub(crate) fn text_of(bytes: &[u8]) -> Cow<'_, str> {
    if bytes.is_ascii() {
        // SAFETY: ASCII is UTF-8. For a short text this check is several times quicker than the full one.
        return Cow::Borrowed(unsafe { str::from_utf8_unchecked(bytes) });
    }
    str::from_utf8(bytes).map_or_else(|_| String::from_utf8_lossy(bytes), Cow::Borrowed)
}
