//! Postings for ranges of a numeric field: a binned index, with the same purpose as Lucene's
//! points.
//!
//! Finding one seller's rows, or counting the prices in a range, must not need a scan. So a segment
//! divides the field's values into *bands*, which are ranges of up to some hundreds of docs, and
//! stores postings for each band as for a term. A common value has a band to itself. Otherwise a
//! band's docs are only candidates, which are checked against the column. That costs less than the
//! space that finer bands would take.

use std::ops::{Range, RangeInclusive};

use super::column_sketch::ColumnSketch;
use super::postings::Postings;
use super::postings_chunk::PostingsChunk;
use super::postings_format::PostingLists;
use crate::column::{PackedInts, partition_point};
use crate::error::ReadError;

/// The bands of one field of one segment, in ascending order.
#[derive(Clone, Copy)]
pub struct RangePostings<'a> {
    pub(crate) len: u32,
    /// Each band's least and greatest number in turn.
    pub(crate) bounds: PackedInts<'a>,
    /// How many docs there are before each band, and after the last.
    pub(crate) starts: PackedInts<'a>,
    pub(crate) lists: PostingLists<'a>,
    pub(crate) sketch: Option<ColumnSketch<'a>>,
}

impl<'a> RangePostings<'a> {
    /// A posting takes about two bits more than the logarithm of the number of bands. So a segment
    /// aims at this many, whatever its size, within the limits on a band's docs.
    const TARGET_BANDS: usize = 4096;
    const MIN_DOCS: usize = 64;
    const MAX_DOCS: usize = 512;

    /// The numbers at which bands begin, after the first. The `sample` is in order, and each of its
    /// numbers stands for `weight` docs.
    pub(crate) fn cuts(sample: &[i64], weight: usize, segment_docs: usize) -> Vec<i64> {
        // A band ends with the value that brings it to this many docs.
        let band_docs = (segment_docs / Self::TARGET_BANDS).clamp(Self::MIN_DOCS, Self::MAX_DOCS);
        let mut cuts = Vec::new();
        let mut docs = 0;
        for run in sample.chunk_by(|a, b| a == b) {
            let is_common = run.len() * weight >= band_docs / 2;
            if is_common || docs >= band_docs {
                cuts.push(run[0]);
                docs = 0;
            }
            match is_common {
                true => cuts.push(run[0].saturating_add(1)),
                false => docs += run.len() * weight,
            }
        }
        cuts.dedup();
        cuts
    }

    /// How many bands there are.
    pub fn len(&self) -> usize {
        self.len as usize
    }

    /// Whether there are none.
    pub fn is_empty(&self) -> bool {
        self.len == 0
    }

    /// The column sketch, which exists only if the column is not clustered.
    pub fn sketch(&self) -> Option<&ColumnSketch<'a>> {
        self.sketch.as_ref()
    }

    /// The bands that may have a number in `range`.
    pub fn meeting(&self, range: &RangeInclusive<i128>) -> Result<Range<usize>, ReadError> {
        self.meeting_from(0, range)
    }

    /// Like the previous function, given that none of those is before `first`. It is quickest if
    /// they are close to it.
    pub fn meeting_from(
        &self,
        first: usize,
        range: &RangeInclusive<i128>,
    ) -> Result<Range<usize>, ReadError> {
        let least = |band| self.bounds.get(2 * band).map(i128::from);
        let greatest = |band| self.bounds.get(2 * band + 1).map(i128::from);
        let start = self.find(first, |band| Ok(greatest(band)? < *range.start()))?;
        Ok(start..self.find(start, |band| Ok(least(band)? <= *range.end()))?)
    }

    /// The first band from `first` on that is not before some point. It looks nearby first.
    #[inline]
    fn find(
        &self,
        first: usize,
        is_before: impl Fn(usize) -> Result<bool, ReadError>,
    ) -> Result<usize, ReadError> {
        let mut start = first;
        for near in [first, first + 1, first + 16].into_iter().filter(|&near| near < self.len()) {
            if !is_before(near)? {
                return partition_point(start..near, is_before);
            }
            start = near + 1;
        }
        partition_point(start..self.len(), is_before)
    }

    /// A band's least and greatest number.
    #[inline]
    pub fn bounds(&self, band: usize) -> Result<RangeInclusive<i128>, ReadError> {
        Ok(self.bounds.get(2 * band)?.into()..=self.bounds.get(2 * band + 1)?.into())
    }

    /// How many docs some bands have, visible or not.
    pub fn doc_count(&self, bands: Range<usize>) -> Result<u64, ReadError> {
        Ok(self.starts.get(bands.end)?.abs_diff(self.starts.get(bands.start)?))
    }

    /// One band's docs.
    pub fn postings(&self, band: usize) -> Result<Postings<'a>, ReadError> {
        self.lists.open(band).map(Postings::sealed)
    }

    /// Visits the docs of each of some bands in turn, without the cost of opening their postings.
    #[inline]
    pub fn each_chunk<E: From<ReadError>>(
        &self,
        mut bands: impl Iterator<Item = usize>,
        mut each: impl FnMut(PostingsChunk) -> Result<(), E>,
    ) -> Result<(), E> {
        let mut block = [0; Postings::BLOCK_DOCS];
        bands.try_for_each(|band| self.lists.each_chunk(band, &mut block, &mut each))
    }
}
