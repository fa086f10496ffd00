//! A sort column's postings, from which the first hits can be read without the other matches.

use std::ops::{Range, RangeInclusive};

use snapdex_schema::Result;
use snapdex_segment::{Ordinal, RangePostings, TermDictionary};

use super::sort_key_encoding::{SortKeyEncoding, saturate};
use crate::doc_set::DocSet;
use crate::matching::QueryCompiler;

/// A column's lists of postings, in the order of the sort. A doc with a value is in the list of
/// that value, and a list's *rank* is its place in that order.
pub(super) struct SortedPostingLists<'a> {
    pub lists: PostingLists<'a>,
    pub encoding: SortKeyEncoding,
}

pub(super) enum PostingLists<'a> {
    Terms(TermDictionary<'a>),
    Bands(RangePostings<'a>),
}

impl SortedPostingLists<'_> {
    pub fn len(&self) -> usize {
        match &self.lists {
            PostingLists::Terms(terms) => terms.len() as usize,
            PostingLists::Bands(bands) => bands.len(),
        }
    }

    pub fn are_bands(&self) -> bool {
        matches!(self.lists, PostingLists::Bands(_))
    }

    /// The keys of a list's values.
    pub fn keys(&self, rank: usize) -> Result<RangeInclusive<i64>> {
        let place = self.place(rank);
        let ends = match &self.lists {
            PostingLists::Terms(_) => [place as i64; 2],
            PostingLists::Bands(bands) => {
                <[_; 2]>::from(bands.bounds(place)?.into_inner()).map(saturate)
            }
        };
        let [a, b] = ends.map(|number| self.encoding.key(number));
        Ok(a.min(b)..=a.max(b))
    }

    pub fn doc_count(&self, rank: usize) -> Result<u64> {
        let place = self.place(rank);
        Ok(match &self.lists {
            PostingLists::Terms(terms) => terms.doc_count(Ordinal(place as u32))?.into(),
            PostingLists::Bands(bands) => bands.doc_count(place..place + 1)?,
        })
    }

    /// The union of the lists with these ranks. `postings` is their total length.
    pub fn docs(&self, ranks: Range<usize>, postings: u64, part: QueryCompiler) -> Result<DocSet> {
        let QueryCompiler { reader, deadline, .. } = part;
        let places = ranks.map(|rank| self.place(rank));
        match &self.lists {
            PostingLists::Terms(terms) => {
                let ordinals = places.map(|place| Ordinal(place as u32));
                DocSet::of_terms(reader.len(), postings, (terms, ordinals), deadline)
            }
            PostingLists::Bands(bands) => {
                DocSet::of_bands(reader.len(), postings, (bands, places), deadline)
            }
        }
    }

    fn place(&self, rank: usize) -> usize {
        if self.encoding.inversion == 0 { rank } else { self.len() - 1 - rank }
    }
}
