//! Finding the docs that have some integers, without reading every doc's.
//!
//! Integers are often ids, and finding one seller's rows must not mean a scan. So a segment cuts the
//! field's values into *bands* of some hundreds of docs, and keeps postings for each band as for a
//! term. A common value is a band by itself. Otherwise a band's docs are only candidates, to be
//! checked on the column, which costs less than the bytes that finer bands would take.

use std::ops::{Range, RangeInclusive};

use super::packed::ListReader;
use super::postings::Postings;
use crate::column::{Lane, Strings, partition_point};

/// The bands of one field of one segment, in ascending order.
#[derive(Clone, Copy)]
pub struct Bands<'a> {
    pub(crate) len: u32,
    /// Each band's least and greatest number in turn.
    pub(crate) bounds: Lane<'a>,
    /// How many docs there are before each band, and after the last.
    pub(crate) starts: Lane<'a>,
    pub(crate) lists: Strings<'a>,
}

impl<'a> Bands<'a> {
    /// A band ends with the value that brings it to so many docs.
    const DOCS: usize = 512;

    /// The numbers at which bands begin, after the first. The `sample` is in order, and each of its
    /// numbers stands for `weight` docs.
    pub(crate) fn cuts(sample: &[i64], weight: usize) -> Vec<i64> {
        let (mut cuts, mut docs) = (Vec::new(), 0);
        for run in sample.chunk_by(|a, b| a == b) {
            let is_common = run.len() * weight >= Self::DOCS / 2;
            if is_common || docs >= Self::DOCS {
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

    /// The bands that may have a number in `range`.
    pub fn meeting(&self, range: &RangeInclusive<i128>) -> Range<usize> {
        let all = 0..self.len as usize;
        let start = partition_point(all.clone(), |band| self.bounds(band).end() < range.start());
        let begins_in_range = |band| self.bounds(band).start() <= range.end();
        // A single value, or a narrow range, ends in the band that it starts in.
        let is_short = start + 1 < all.end && !begins_in_range(start + 1);
        start..partition_point(start..if is_short { start + 1 } else { all.end }, begins_in_range)
    }

    /// A band's least and greatest number.
    pub fn bounds(&self, band: usize) -> RangeInclusive<i128> {
        self.bounds.get(2 * band).into()..=self.bounds.get(2 * band + 1).into()
    }

    /// How many docs some bands have, visible or not.
    pub fn doc_count(&self, bands: Range<usize>) -> u64 {
        self.starts.get(bands.end).abs_diff(self.starts.get(bands.start))
    }

    /// One band's docs.
    pub fn postings(&self, band: usize) -> Postings<'a> {
        Postings::sealed(ListReader::new(self.lists.onwards(band)))
    }
}
