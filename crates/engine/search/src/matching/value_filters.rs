//! Tests of whether a doc has any of many values.
//!
//! Each can be answered in two ways: doc by doc from the column, or all at once from the index. The
//! [planner](super::planner) chooses between them, as Lucene's `IndexOrDocValuesQuery` does.

use std::cell::OnceCell;
use std::ops::{Range, RangeInclusive};

use foldhash::HashSet;
use snapdex_schema::Result;
use snapdex_segment::{
    Doc, KeywordColumn, NumericColumn, Ordinal, RangeFilter, RangePostings, ReadError,
    TermDictionary, bits_where, compact, vectorised,
};

use super::numeric_range::RangePostingsLookup;
use crate::deadline::Deadline;

/// The Bloom filter of a set of numbers has at least this many bits for each.
const BLOOM_BITS_PER_NUMBER: usize = 64;

/// Testing many ordinals against each of this many runs beats a binary search for each ordinal.
const MAX_RUNS_TESTED_IN_TURN: usize = 64;
const ELEMENTS_PER_BATCH: usize = 4096;

/// Matches docs that have any of several keywords.
pub(crate) struct KeywordSetFilter<'a> {
    pub column: KeywordColumn<'a>,
    pub terms: TermDictionary<'a>,
    /// Ascending runs of ordinals.
    pub ordinals: Vec<RangeInclusive<u32>>,
    /// The sum of their doc counts.
    pub docs: u64,
}

/// Matches docs whose number is in one range.
pub(crate) struct NumberRangeFilter<'a> {
    pub filter: RangeFilter<'a>,
    bands: Option<RangePostings<'a>>,
    /// The bands that overlap the range, once they have been needed.
    overlapping: OnceCell<Result<Range<usize>, ReadError>>,
}

/// Matches docs whose number is in any of many ranges, most of which are single values.
pub(crate) struct NumberSetFilter<'a> {
    pub column: NumericColumn<'a>,
    pub bands: Option<RangePostings<'a>>,
    /// Ascending, and not overlapping.
    pub ranges: Vec<RangeInclusive<i128>>,
    /// Made when it is first worth it, and only if every range is a single number of 64 bits.
    table: Option<NumberHashSet>,
    asked_docs: usize,
}

/// A hash set behind a Bloom filter with one hash function, which rejects most numbers without a
/// branch.
struct NumberHashSet {
    bloom: Vec<u64>,
    numbers: HashSet<i64>,
}

impl KeywordSetFilter<'_> {
    pub fn retain(&self, docs: &mut Vec<Doc>, deadline: &Deadline) -> Result<()> {
        let mut ordinals = Vec::new();
        let Some(lengths) = self.column.array_lengths(docs)? else {
            self.column.gather(docs, &mut ordinals)?;
            compact(docs, &self.bits_of_members(&ordinals));
            return Ok(());
        };
        let mut matches = vec![0; docs.len().div_ceil(64)];
        let mut owners = Vec::new();
        let mut first = 0;
        while first < docs.len() {
            // An array may be very long, so a batch is bounded by its elements.
            let mut end = first;
            let mut elements = 0;
            while end < docs.len() && elements < ELEMENTS_PER_BATCH {
                elements += lengths[end] as usize;
                end += 1;
            }
            deadline.spend(elements)?;
            self.column.gather_all(&docs[first..end], &mut ordinals, Some(&mut owners))?;
            for (mut members, owners) in
                self.bits_of_members(&ordinals).into_iter().zip(owners.chunks(64))
            {
                while members != 0 {
                    let owner = first + owners[members.trailing_zeros() as usize] as usize;
                    matches[owner / 64] |= 1 << (owner % 64);
                    members &= members - 1;
                }
            }
            first = end;
        }
        compact(docs, &matches);
        Ok(())
    }

    /// A bitmap of the ordinals that are in the set.
    fn bits_of_members(&self, ordinals: &[Ordinal]) -> Vec<u64> {
        let mut members = vec![0; ordinals.len().div_ceil(64)];
        if self.ordinals.len() > MAX_RUNS_TESTED_IN_TURN {
            bits_where(ordinals, |Ordinal(at)| overlaps(&self.ordinals, &(at..=at)), &mut members);
            return members;
        }
        let mut in_run = Vec::new();
        for run in &self.ordinals {
            let first = *run.start();
            let span = run.end() - first;
            bits_where(ordinals, move |Ordinal(at)| at.wrapping_sub(first) <= span, &mut in_run);
            members.iter_mut().zip(&in_run).for_each(|(word, more)| *word |= more);
        }
        members
    }

    pub fn each_ordinal(&self) -> impl Iterator<Item = Ordinal> {
        self.ordinals.iter().cloned().flatten().map(Ordinal)
    }
}

impl<'a> NumberRangeFilter<'a> {
    pub fn new(filter: RangeFilter<'a>, bands: Option<RangePostings<'a>>) -> Self {
        NumberRangeFilter { filter, bands, overlapping: OnceCell::new() }
    }

    /// The bands that the range overlaps, if the column has any.
    pub fn lookup(&self) -> Result<Option<RangePostingsLookup<'a>>> {
        let Some(bands) = self.bands else { return Ok(None) };
        let range = self.filter.range();
        let mut lookup = RangePostingsLookup::new(bands, &[])?;
        lookup.add(range, self.overlapping.get_or_init(|| bands.meeting(range)).clone()?)?;
        Ok(Some(lookup))
    }

    /// At least as many docs as match, and seldom many more.
    pub fn max_docs(&self, part_docs: u32) -> Result<u64> {
        let Some(lookup) = self.lookup()? else {
            let reach = self.filter.narrow(Doc(0)..Doc(part_docs))?;
            return Ok((reach.end.0 - reach.start.0).into());
        };
        Ok(lookup.inside_docs() + lookup.crossing_docs())
    }
}

impl<'a> NumberSetFilter<'a> {
    pub fn new(
        column: NumericColumn<'a>,
        bands: Option<RangePostings<'a>>,
        ranges: Vec<RangeInclusive<i128>>,
    ) -> Self {
        NumberSetFilter { column, bands, ranges, table: None, asked_docs: 0 }
    }

    pub fn retain(&mut self, docs: &mut Vec<Doc>) -> Result<(), ReadError> {
        let was_rarely_asked = self.asked_docs < self.ranges.len();
        self.asked_docs += docs.len();
        if was_rarely_asked && self.asked_docs >= self.ranges.len() && self.column.is_narrow() {
            self.table = NumberHashSet::of(&self.ranges);
        }
        let NumberSetFilter { column, ranges, .. } = &*self;
        let Some(table) = &self.table else {
            let contains = |number| overlaps(ranges, &(number..=number));
            return Doc::try_retain(docs, |doc| Ok(column.get(doc)?.is_some_and(contains)));
        };
        let mut numbers = Vec::new();
        column.gather(docs, &mut numbers)?;
        let mut kept = 0;
        for (numbers, first) in numbers.chunks(64).zip((0..).step_by(64)) {
            let mut passed = vectorised(
                #[inline(always)]
                || table.may_contain(numbers),
            );
            while passed != 0 {
                let at = passed.trailing_zeros() as usize;
                passed &= passed - 1;
                docs[kept] = docs[first + at];
                kept += usize::from(table.numbers.contains(&numbers[at]));
            }
        }
        docs.truncate(kept);
        if !column.is_full() {
            Doc::try_retain(docs, |doc| column.has(doc))?;
        }
        Ok(())
    }
}

impl NumberHashSet {
    fn of(ranges: &[RangeInclusive<i128>]) -> Option<NumberHashSet> {
        let single = |range: &RangeInclusive<i128>| {
            i64::try_from(*range.start()).ok().filter(|_| range.start() == range.end())
        };
        let bloom = vec![0; (ranges.len() * BLOOM_BITS_PER_NUMBER / 64).next_power_of_two()];
        let mut table = NumberHashSet { bloom, numbers: HashSet::default() };
        table.numbers.reserve(ranges.len());
        for range in ranges {
            let number = single(range)?;
            let (word, bit) = table.bloom_bit(number);
            table.bloom[word] |= bit;
            table.numbers.insert(number);
        }
        Some(table)
    }

    /// A bit for each of up to 64 numbers, which is set if it passes the Bloom filter.
    #[inline(always)]
    fn may_contain(&self, numbers: &[i64]) -> u64 {
        let bloom = &self.bloom[..=self.bloom.len() - 1];
        let passes = |(at, &number): (usize, &i64)| {
            let (word, bit) = self.bloom_bit(number);
            u64::from(bloom[word] & bit != 0) << at
        };
        numbers.iter().enumerate().map(passes).fold(0, |all, bit| all | bit)
    }

    #[inline]
    fn bloom_bit(&self, number: i64) -> (usize, u64) {
        // Fibonacci hashing. Its high bits are the good ones.
        let hash = (number as u64).wrapping_mul(0x9e37_79b9_7f4a_7c15);
        ((hash >> 36) as usize & (self.bloom.len() - 1), 1 << (hash >> 58))
    }
}

/// Whether any of some ascending ranges has a value in common with `other`.
#[inline]
pub(super) fn overlaps<T: Ord>(ranges: &[RangeInclusive<T>], other: &RangeInclusive<T>) -> bool {
    let first = ranges.partition_point(|range| range.end() < other.start());
    ranges.get(first).is_some_and(|range| range.start() <= other.end())
}
