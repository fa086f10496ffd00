//! Testing many docs against a range of numbers, while reading few of their numbers.
//!
//! A segment keeps two summaries of a numeric column for this purpose.
//!
//! **A coarse zone map** has the least and the greatest number of each 4,096 docs. That is all that
//! a clustered column needs, such as the timestamps of a log: nearly every zone lies wholly inside
//! the range or wholly outside it.
//!
//! **A column sketch** (Hentschel, Kester and Idreos, SIGMOD 2018) serves the other columns. The
//! values are cut into at most 128 bins of about equal size, and each doc has the number of its bin.
//! Only the docs in the two bins at the ends of the range need their real values read. A common
//! value has a bin to itself, so outliers and skew do no harm. The bin numbers are bit-sliced
//! (O'Neil and Quass, SIGMOD 1997): there is one bitmap for each of their bits, so a few logical
//! operations compare 64 docs at once.

use std::ops::{Range, RangeInclusive};

use super::lane::{Lane, partition_point};
use super::numbers::{Numbers, clamp};
use crate::bitmap::{push_bits, set_bits};
use crate::ids::Doc;
use crate::simd::{prefetch, vectorised};

pub(crate) const COARSE_ZONE_DOCS: usize = 4096;
const COARSE_ZONE_WORDS: usize = COARSE_ZONE_DOCS / 64;

/// How many words of each slice are compared together: the width of the widest registers.
const GROUP_WORDS: usize = 8;
/// How far ahead in each slice memory is asked for.
const PREFETCH_BYTES: usize = 512;

/// The summaries of one numeric column of one segment.
#[derive(Clone, Copy)]
pub struct RangeIndex<'a> {
    pub(crate) docs: u32,
    /// The least and the greatest number of each coarse zone in turn.
    pub(crate) zones: Lane<'a>,
    pub(crate) sketch: Option<Sketch<'a>>,
}

#[derive(Clone, Copy)]
pub(crate) struct Sketch<'a> {
    pub bins: usize,
    /// The least and the greatest number of each bin in turn. No bin is empty.
    pub bounds: Lane<'a>,
    /// One bitmap after another, from the lowest bit of the bin numbers to the highest.
    pub slices: &'a [u8],
}

/// A test of whether the docs of one part have a number in one range.
pub struct RangeFilter<'a> {
    column: Numbers<'a>,
    index: Option<RangeIndex<'a>>,
    range: RangeInclusive<i128>,
    /// The bins that overlap the range, and those that lie inside it, once they have been needed.
    bins: Option<[Range<usize>; 2]>,
}

/// How the numbers of a zone lie relative to the range.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Relation {
    Inside,
    Outside,
    Crossing,
}

impl Sketch<'_> {
    pub const MAX_BINS: usize = 128;

    /// How many slices it takes to number so many bins.
    pub fn slice_count(bins: usize) -> usize {
        bins.next_power_of_two().trailing_zeros() as usize
    }

    /// The size of one slice. It is padded, so that a whole group can be loaded from any word.
    pub fn slice_bytes(docs: usize) -> usize {
        8 * (docs.div_ceil(64) + GROUP_WORDS)
    }

    /// The bins that overlap a range, and those of them that lie inside it.
    fn bins_of(&self, range: &RangeInclusive<i128>) -> [Range<usize>; 2] {
        let least = |bin| i128::from(self.bounds.get(2 * bin));
        let greatest = |bin| i128::from(self.bounds.get(2 * bin + 1));
        let start = partition_point(0..self.bins, |bin| greatest(bin) < *range.start());
        let end = partition_point(start..self.bins, |bin| least(bin) <= *range.end());
        if start == end {
            return [0..0, 0..0];
        }
        let inside_start = start + usize::from(least(start) < *range.start());
        let inside_end = end - usize::from(greatest(end - 1) > *range.end());
        [start..end, inside_start..inside_end]
    }

    /// For a group of words, the docs whose bins are at least each of `limits`.
    #[inline(always)]
    fn at_least(&self, docs: usize, word: usize, limits: [usize; 4]) -> [[u64; GROUP_WORDS]; 4] {
        let slice_count = Sketch::slice_count(self.bins);
        let mut results = [[u64::MAX; GROUP_WORDS]; 4];
        // Going from the lowest bit up, a higher bit that differs overrules all those below it.
        for bit in 0..slice_count {
            let bytes = self.slices.get(bit * Sketch::slice_bytes(docs) + 8 * word..);
            // The processor does not follow so many streams by itself.
            prefetch::<1>(bytes.and_then(|it| it.get(PREFETCH_BYTES..)).unwrap_or_default());
            let bytes = bytes.and_then(<[u8]>::first_chunk).unwrap_or(&[0; 8 * GROUP_WORDS]);
            let slice: [u64; GROUP_WORDS] = bytemuck::cast(*bytes);
            for (result, limit) in results.iter_mut().zip(limits) {
                let limit_is_zero = ((limit >> bit & 1) as u64).wrapping_sub(1);
                for (result, own) in result.iter_mut().zip(slice) {
                    let own = u64::from_le(own);
                    *result = own & *result | limit_is_zero & (own | *result);
                }
            }
        }
        for (result, limit) in results.iter_mut().zip(limits) {
            if limit >> slice_count > 0 {
                *result = [0; GROUP_WORDS];
            }
        }
        results
    }
}

impl<'a> RangeFilter<'a> {
    /// A filter for a range that is not empty. Without an index, it reads the column.
    pub fn new(
        column: Numbers<'a>,
        index: Option<RangeIndex<'a>>,
        range: RangeInclusive<i128>,
    ) -> Self {
        RangeFilter { column, index, range, bins: None }
    }

    /// The range of numbers.
    pub fn range(&self) -> &RangeInclusive<i128> {
        &self.range
    }

    /// Takes the docs that cannot match off both ends of `docs`.
    pub fn narrow(&self, docs: Range<Doc>) -> Range<Doc> {
        let zones =
            docs.start.index() / COARSE_ZONE_DOCS..docs.end.index().div_ceil(COARSE_ZONE_DOCS);
        let mut possible = zones.filter(|&zone| self.relation(zone) != Relation::Outside);
        let Some(first) = possible.next() else { return Doc(0)..Doc(0) };
        let last = possible.next_back().unwrap_or(first);
        let end = docs.end.index().min((last + 1) * COARSE_ZONE_DOCS);
        docs.start.max(Doc((first * COARSE_ZONE_DOCS) as u32))..Doc(end as u32)
    }

    /// Keeps the docs that match. They must ascend.
    pub fn retain(&self, docs: &mut Vec<Doc>) {
        let (Some(first), Some(last)) = (docs.first(), docs.last()) else { return };
        let mut zones = first.index() / COARSE_ZONE_DOCS..=last.index() / COARSE_ZONE_DOCS;
        if !zones.all(|zone| self.relation(zone) == Relation::Inside) {
            self.column.retain(docs, &self.range);
        } else if !self.column.is_full() {
            self.column.present.retain(docs, 1..=1);
        }
    }

    /// Clears the bits of the docs that do not match, in words of a bitmap whose first bit is
    /// `first`, a multiple of 64. `scratch` is overwritten.
    pub fn mask(&mut self, first: Doc, words: &mut [u64], scratch: &mut Vec<Doc>) {
        let first_word = first.index() / 64;
        self.column.present.mask(first_word, words, 1..=1);
        // The docs that no summary decides are taken out of `words`, and listed here.
        let undecided = scratch;
        undecided.clear();
        let mut word = first_word;
        let mut rest = &mut *words;
        while !rest.is_empty() {
            let zone_words;
            let len = rest.len().min(COARSE_ZONE_WORDS - word % COARSE_ZONE_WORDS);
            (zone_words, rest) = rest.split_at_mut(len);
            match self.relation(word / COARSE_ZONE_WORDS) {
                Relation::Inside => {}
                Relation::Outside => zone_words.fill(0),
                Relation::Crossing => self.mask_zone(word, zone_words, undecided),
            }
            word += len;
        }
        self.column.retain(undecided, &self.range);
        set_bits(words, first, undecided);
    }

    /// Masks some words of one coarse zone, and moves the docs that it cannot decide to `undecided`.
    fn mask_zone(&mut self, first_word: usize, words: &mut [u64], undecided: &mut Vec<Doc>) {
        let first = Doc(64 * first_word as u32);
        let Some(RangeIndex { docs, sketch: Some(sketch), .. }) = &self.index else {
            let range = clamp(*self.range.start())..=clamp(*self.range.end());
            if self.column.is_narrow() && self.range.contains(&(*range.start()).into()) {
                return self.column.low.mask(first_word, words, range);
            }
            push_bits(undecided, first, words);
            return words.fill(0);
        };
        let [overlapping, inside] = self.bins.get_or_insert_with(|| sketch.bins_of(&self.range));
        let limits = [overlapping.start, overlapping.end, inside.start, inside.end];
        let mut matches = [0; COARSE_ZONE_WORDS];
        let mut at_the_ends = [0; COARSE_ZONE_WORDS];
        matches[..words.len()].copy_from_slice(words);
        vectorised(
            #[inline(always)]
            || {
                let matches = matches.as_chunks_mut::<GROUP_WORDS>().0.iter_mut();
                let groups = matches.zip(at_the_ends.as_chunks_mut::<GROUP_WORDS>().0);
                for (group, (matches, at_the_ends)) in groups.enumerate() {
                    if matches.iter().fold(0, |any, word| any | word) == 0 {
                        continue;
                    }
                    let [from, beyond, inside_from, inside_beyond] =
                        sketch.at_least(*docs as usize, first_word + group * GROUP_WORDS, limits);
                    for at in 0..GROUP_WORDS {
                        let is_inside = inside_from[at] & !inside_beyond[at];
                        at_the_ends[at] = matches[at] & from[at] & !beyond[at] & !is_inside;
                        matches[at] &= is_inside;
                    }
                }
            },
        );
        if overlapping != inside {
            push_bits(undecided, first, &at_the_ends[..words.len()]);
        }
        words.copy_from_slice(&matches[..words.len()]);
    }

    #[inline]
    fn relation(&self, zone: usize) -> Relation {
        let Some(RangeIndex { zones, .. }) = &self.index else { return Relation::Crossing };
        // A zone of NULLs has an empty range of numbers.
        let bounds = self.column.widen((zones.get(2 * zone), zones.get(2 * zone + 1)));
        if bounds.is_empty()
            || bounds.end() < self.range.start()
            || self.range.end() < bounds.start()
        {
            Relation::Outside
        } else if self.range.start() <= bounds.start() && bounds.end() <= self.range.end() {
            Relation::Inside
        } else {
            Relation::Crossing
        }
    }
}
