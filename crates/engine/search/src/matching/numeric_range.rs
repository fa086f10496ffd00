//! Finds or counts the docs in some ranges of numbers, with a field's range postings and its column
//! sketch. A *band* is one range of values with its own postings list. A *bin* is a coarser range,
//! for which the sketch has a bitmap.
//!
//! ```text
//!   bins    │       4       │       5       │       6       │       7       │
//!   bands   │   │ ? │ + │ + │   │   │   │   │   │   │   │   │   │   │ ? │ − │
//!   range         └───────────────────────────────────────────────────┘
//! ```
//!
//! The sketch gives bins 5 to 7, whose edges are the nearest to the range's ends. The postings of
//! the bands between those edges and ends correct that. Only the docs of the two bands that cross
//! an end have their numbers read. A narrow range needs no sketch.

use std::ops::{Range, RangeInclusive};

use smallvec::SmallVec;
use snapdex_schema::Result;
use snapdex_segment::{ColumnSketch, Doc, DocBitmap, Postings, RangePostings, ReadError};

use crate::deadline::Deadline;
use crate::doc_set::DocSet;

/// The cost of reading one value from a column, in units of the time to add one posting to a set.
pub(super) const COST_TO_READ_VALUE: u64 = 6;
/// In the time that it takes to add one posting to a set, a sketch is read for this many docs.
pub(super) const SKETCH_DOCS_PER_COST: u64 = 16;
/// Fewer docs than one in this many share few cache lines of a column, so their order hardly
/// matters.
const MIN_SPARSENESS_NOT_TO_SORT: u64 = 16;

/// The bands that some ranges of numbers overlap.
pub(crate) struct RangePostingsLookup<'a> {
    bands: RangePostings<'a>,
    /// Runs of the bands that lie inside a range, so that all their docs match.
    inside: SmallVec<[Range<usize>; 1]>,
    /// The other bands, whose docs must be checked on the column.
    crossing: SmallVec<[usize; 2]>,
    inside_docs: u64,
    crossing_docs: u64,
}

/// The bins that come closest to a run of bands.
struct NearestSketchBins<'a> {
    sketch: ColumnSketch<'a>,
    bins: Range<usize>,
    /// The bands between each end of the bins and that end of the run.
    differences: [Range<usize>; 2],
}

impl<'a> RangePostingsLookup<'a> {
    /// The ranges must ascend.
    pub fn new(bands: RangePostings<'a>, ranges: &[RangeInclusive<i128>]) -> Result<Self> {
        let (inside, crossing) = Default::default();
        let mut lookup =
            RangePostingsLookup { bands, inside, crossing, inside_docs: 0, crossing_docs: 0 };
        let mut first = 0;
        for range in ranges {
            let run = bands.meeting_from(first, range)?;
            first = run.start;
            lookup.add(range, run)?;
        }
        Ok(lookup)
    }

    /// Adds a later range, given the run of bands that overlap it.
    pub fn add(&mut self, range: &RangeInclusive<i128>, mut run: Range<usize>) -> Result<()> {
        let known = self.crossing.len();
        if !run.is_empty() && !range.contains(self.bands.bounds(run.start)?.start()) {
            self.crossing.extend(run.next().filter(|band| self.crossing.last() != Some(band)));
        }
        if !run.is_empty() && !range.contains(self.bands.bounds(run.end - 1)?.end()) {
            self.crossing.extend(run.next_back());
        }
        for &band in &self.crossing[known..] {
            self.crossing_docs += self.bands.doc_count(band..band + 1)?;
        }
        if !run.is_empty() {
            self.inside_docs += self.bands.doc_count(run.clone())?;
            self.inside.push(run);
        }
        Ok(())
    }

    /// How many docs are in the bands that lie inside a range.
    pub fn inside_docs(&self) -> u64 {
        self.inside_docs
    }

    /// How many docs are in the other bands.
    pub fn crossing_docs(&self) -> u64 {
        self.crossing_docs
    }

    pub fn has_sketch(&self) -> bool {
        self.bands.sketch().is_some()
    }

    /// What it costs to find the [`matches`](Self::matches) within some docs.
    pub fn cost(&self, part_docs: u32, reach: &Range<Doc>) -> Result<u64> {
        let inside = match (self.nearest_bins(reach)?, &self.inside[..]) {
            (Some((_, cost)), _) => cost,
            (None, [run]) if run.len() == 1 => self.inside_docs(),
            (None, _) => DocSet::union_cost(part_docs, self.inside_docs()),
        };
        Ok(inside + self.crossing_docs() * (1 + COST_TO_READ_VALUE))
    }

    /// The bins to start from and what that costs, if it is less than reading the bands inside.
    fn nearest_bins(&self, reach: &Range<Doc>) -> Result<Option<(NearestSketchBins<'a>, u64)>> {
        let (Some(&sketch), [run]) = (self.bands.sketch(), &self.inside[..]) else {
            return Ok(None);
        };
        let sketch_cost = u64::from(reach.end.0 - reach.start.0) / SKETCH_DOCS_PER_COST;
        if sketch_cost >= self.inside_docs() {
            return Ok(None);
        }
        let between =
            |band: usize, bin| sketch.first_band(bin).map(|edge| band.min(edge)..band.max(edge));
        let nearest = |band| -> Result<usize> {
            let mut next = 0;
            while next < sketch.bins() && sketch.first_band(next)? < band {
                next += 1;
            }
            let distance = |bin| self.bands.doc_count(between(band, bin)?);
            Ok(if next > 0 && distance(next - 1)? < distance(next)? { next - 1 } else { next })
        };
        let bins = nearest(run.start)?..nearest(run.end)?;
        let differences = [between(run.start, bins.start)?, between(run.end, bins.end)?];
        let corrections = differences.iter().map(|it| self.bands.doc_count(it.clone()));
        let corrections = corrections.sum::<Result<u64, _>>()?;
        let cost = sketch_cost + corrections;
        let is_cheaper = !bins.is_empty() && cost < self.inside_docs();
        Ok(is_cheaper.then_some((NearestSketchBins { sketch, bins, differences }, cost)))
    }

    /// The matches, given a test that keeps those of some docs in any order. Outside `reach`, the
    /// set may have any docs.
    pub fn matches(
        &self,
        part_docs: u32,
        reach: &Range<Doc>,
        mut retain: impl FnMut(&mut Vec<Doc>) -> Result<(), ReadError>,
        deadline: &Deadline,
    ) -> Result<DocSet> {
        let mut matches = match self.nearest_bins(reach)? {
            Some((NearestSketchBins { sketch, bins, differences }, cost)) => {
                deadline.spend(cost as usize)?;
                let mut bits = DocBitmap::of_bins(&sketch, bins, reach.clone())?;
                self.bands.each_chunk(differences.into_iter().flatten(), |piece| {
                    bits.toggle(piece);
                    deadline.spend(Postings::BLOCK_DOCS)
                })?;
                DocSet::Bits(bits)
            }
            None => {
                let inside = (&self.bands, self.inside.iter().cloned().flatten());
                DocSet::of_bands(part_docs, self.inside_docs(), inside, deadline)?
            }
        };
        let retain = |docs: &mut Vec<Doc>| {
            if *reach != (Doc(0)..Doc(part_docs)) {
                Doc::retain(docs, |doc| reach.contains(&doc));
            }
            retain(docs)
        };
        self.each_crossing_match(part_docs, retain, |docs| matches.extend(docs), deadline)?;
        matches.sort();
        Ok(matches)
    }

    /// How many matches there are, visible or not.
    pub fn count(
        &self,
        part_docs: u32,
        retain: impl FnMut(&mut Vec<Doc>) -> Result<(), ReadError>,
        deadline: &Deadline,
    ) -> Result<u64> {
        let mut count = self.inside_docs();
        self.each_crossing_match(part_docs, retain, |docs| count += docs.len() as u64, deadline)?;
        Ok(count)
    }

    fn each_crossing_match(
        &self,
        part_docs: u32,
        mut retain: impl FnMut(&mut Vec<Doc>) -> Result<(), ReadError>,
        mut each: impl FnMut(&[Doc]),
        deadline: &Deadline,
    ) -> Result<()> {
        let crossing = self.crossing.iter().copied();
        let mut docs = Vec::new();
        if self.crossing_docs() <= u64::from(part_docs) / MIN_SPARSENESS_NOT_TO_SORT {
            self.bands.each_chunk(crossing, |piece| {
                piece.push_to(&mut docs);
                deadline.spend(Postings::BLOCK_DOCS)
            })?;
            retain(&mut docs)?;
            each(&docs);
            return Ok(());
        }
        // Checking the docs in order reads the column from front to back.
        let crossing = (&self.bands, crossing);
        let candidates = DocSet::of_bands(part_docs, self.crossing_docs(), crossing, deadline)?;
        candidates.each_block(deadline, |block| {
            block.clone_into(&mut docs);
            retain(&mut docs)?;
            each(&docs);
            Ok(())
        })
    }
}
