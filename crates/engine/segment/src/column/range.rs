//! Tests many docs against a numeric range, while reading few of their values.
//!
//! The [zone map](super::ZoneMap) is enough for a clustered column, such as the timestamps of a
//! log: nearly every zone lies entirely inside or outside the range. Other columns have [range
//! postings](crate::RangePostings), which a search uses instead when it has many docs to test.

use std::ops::{Range, RangeInclusive};

use super::min_max::clamp;
use super::numbers::NumericColumn;
use super::zone_map::ZoneMap;
use crate::bitmap::{push_bits, set_bits};
use crate::error::ReadError;
use crate::ids::Doc;

const ZONE_WORDS: usize = NumericColumn::ZONE_DOCS as usize / 64;
const COARSE_ZONE_WORDS: usize = ZONE_WORDS * ZoneMap::ZONES_PER_COARSE_ZONE as usize;
const COARSE_ZONE_DOCS: usize = 64 * COARSE_ZONE_WORDS;

/// A test of whether the docs of one part have a number in one range.
pub struct RangeFilter<'a> {
    column: NumericColumn<'a>,
    range: RangeInclusive<i128>,
}

/// How the numbers of a zone lie relative to the range.
#[derive(Clone, Copy, PartialEq, Eq)]
enum ZoneOverlap {
    Inside,
    Outside,
    Crossing,
}

impl<'a> RangeFilter<'a> {
    /// A filter for a range that is not empty.
    pub fn new(column: NumericColumn<'a>, range: RangeInclusive<i128>) -> Self {
        RangeFilter { column, range }
    }

    /// The range of numbers.
    pub fn range(&self) -> &RangeInclusive<i128> {
        &self.range
    }

    /// Takes the docs that cannot match off both ends of `docs`.
    pub fn narrow(&self, docs: Range<Doc>) -> Result<Range<Doc>, ReadError> {
        let mut zones =
            docs.start.index() / COARSE_ZONE_DOCS..docs.end.index().div_ceil(COARSE_ZONE_DOCS);
        while !zones.is_empty() && self.coarse_relation(zones.start)? == ZoneOverlap::Outside {
            zones.start += 1;
        }
        if zones.is_empty() {
            return Ok(Doc(0)..Doc(0));
        }
        while self.coarse_relation(zones.end - 1)? == ZoneOverlap::Outside {
            zones.end -= 1;
        }
        let end = docs.end.index().min(zones.end * COARSE_ZONE_DOCS);
        Ok(docs.start.max(Doc((zones.start * COARSE_ZONE_DOCS) as u32))..Doc(end as u32))
    }

    /// Keeps the docs that match. They must ascend.
    pub fn retain(&self, docs: &mut Vec<Doc>) -> Result<(), ReadError> {
        let (Some(first), Some(last)) = (docs.first(), docs.last()) else { return Ok(()) };
        for zone in first.index() / COARSE_ZONE_DOCS..=last.index() / COARSE_ZONE_DOCS {
            if self.coarse_relation(zone)? != ZoneOverlap::Inside {
                return self.column.retain(docs, &self.range);
            }
        }
        if self.column.is_full() { Ok(()) } else { self.column.present.retain(docs, 1..=1) }
    }

    /// The same for docs in any order, without the help of the zone map.
    pub fn retain_unordered(&self, docs: &mut Vec<Doc>) -> Result<(), ReadError> {
        self.column.retain(docs, &self.range)
    }

    /// Clears the bits of the docs that do not match, in words of a bitmap whose first bit is
    /// `first`, a multiple of 64. `scratch` is overwritten.
    pub fn mask(
        &self,
        first: Doc,
        words: &mut [u64],
        scratch: &mut Vec<Doc>,
    ) -> Result<(), ReadError> {
        let first_word = first.index() / 64;
        self.column.present.mask(first_word, words, 1..=1)?;
        if self.column.low.is_bitmap()
            && let Some(range) = self.narrow_range()
        {
            // Reading the values is faster than reading the zone map.
            return self.column.low.mask(first_word, words, range);
        }
        for (word, words) in aligned_chunks(first_word, words, COARSE_ZONE_WORDS) {
            match self.coarse_relation(word / COARSE_ZONE_WORDS)? {
                ZoneOverlap::Inside => {}
                ZoneOverlap::Outside => words.fill(0),
                ZoneOverlap::Crossing => self.mask_coarse_zone(word, words, scratch)?,
            }
        }
        Ok(())
    }

    /// Masks some words of one coarse zone, and reads the numbers only of the zones that cross an
    /// end of the range.
    fn mask_coarse_zone(
        &self,
        first_word: usize,
        words: &mut [u64],
        scratch: &mut Vec<Doc>,
    ) -> Result<(), ReadError> {
        let mut undecided = [0; COARSE_ZONE_WORDS];
        let undecided = &mut undecided[..words.len()];
        for (word, words) in aligned_chunks(first_word, words, ZONE_WORDS) {
            match self.relation(self.column.zone_bounds((word / ZONE_WORDS) as u32)?) {
                ZoneOverlap::Inside => {}
                ZoneOverlap::Outside => words.fill(0),
                ZoneOverlap::Crossing => {
                    undecided[word - first_word..][..words.len()].swap_with_slice(words);
                }
            }
        }
        if let Some(range) = self.narrow_range() {
            self.column.low.mask(first_word, undecided, range)?;
            words.iter_mut().zip(undecided).for_each(|(word, passed)| *word |= *passed);
        } else {
            let first = Doc(64 * first_word as u32);
            scratch.clear();
            push_bits(scratch, first, undecided);
            self.column.retain(scratch, &self.range)?;
            set_bits(words, first, scratch);
        }
        Ok(())
    }

    /// The range in 64 bits, if those are enough for the column and the range has any such number.
    fn narrow_range(&self) -> Option<RangeInclusive<i64>> {
        let range = clamp(*self.range.start())..=clamp(*self.range.end());
        (self.column.is_narrow() && self.range.contains(&(*range.start()).into())).then_some(range)
    }

    #[inline]
    fn coarse_relation(&self, zone: usize) -> Result<ZoneOverlap, ReadError> {
        let Some(zones) = &self.column.coarse_bounds else { return Ok(ZoneOverlap::Crossing) };
        Ok(self.relation(self.column.widen((zones.get(2 * zone)?, zones.get(2 * zone + 1)?))))
    }

    #[inline]
    fn relation(&self, bounds: RangeInclusive<i128>) -> ZoneOverlap {
        // A zone of NULLs has an empty range of numbers.
        if bounds.is_empty()
            || bounds.end() < self.range.start()
            || self.range.end() < bounds.start()
        {
            ZoneOverlap::Outside
        } else if self.range.start() <= bounds.start() && bounds.end() <= self.range.end() {
            ZoneOverlap::Inside
        } else {
            ZoneOverlap::Crossing
        }
    }
}

/// Cuts some words of a bitmap at each multiple of `size`. Each chunk comes with its first index.
fn aligned_chunks(
    first: usize,
    words: &mut [u64],
    size: usize,
) -> impl Iterator<Item = (usize, &mut [u64])> {
    let (head, rest) = words.split_at_mut(words.len().min(size - first % size));
    let later = (first + head.len()..).step_by(size).zip(rest.chunks_mut(size));
    std::iter::once((first, head)).chain(later)
}
