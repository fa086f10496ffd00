//! The term dictionary of one field: lookups by text and by ordinal.
//!
//! A segment stores its terms sorted and without prefix compression, so an ordinal's text is a
//! slice of the file. Facets and `_source` look up text by ordinal far more often than the reverse.
//!
//! A term is found through a [`TermHashTable`]. For a range of terms, or if there is no table, a binary
//! search starts in a sparse index. That holds the first eight bytes of every 16th term, and is
//! small enough to stay in the cache.

use std::borrow::Cow;
use std::hint::black_box;
use std::ops::{Bound, Range, RangeBounds};

use super::hash_table::TermHashTable;
use super::postings::{Postings, PostingsChunk};
use super::postings_format::{PostingSource, PostingsReader};
use crate::column::{PackedInts, StringArray, partition_point, text_of};
use crate::ids::Ordinal;
use crate::tail::TailTerms;

type TermBounds<'a> = (Bound<&'a [u8]>, Bound<&'a [u8]>);

/// The terms of one text or keyword field of one part, visible or not.
#[derive(Clone, Copy)]
pub struct TermDictionary<'a> {
    len: u32,
    texts: StringArray<'a>,
    index: TermIndex<'a>,
}

#[derive(Clone, Copy)]
enum TermIndex<'a> {
    Growing(TailTerms<'a>),
    Sealed {
        sparse_index: PackedInts<'a>,
        lists: StringArray<'a>,
        table: Option<&'a TermHashTable>,
    },
}

impl<'a> TermDictionary<'a> {
    /// How many terms there are for each entry of the sparse index.
    pub(crate) const SPARSE_INDEX_STEP: usize = 16;

    /// A term's entry in the sparse index. It sorts as the term does, except for ties.
    pub(crate) fn sparse_index_entry(term: &[u8]) -> i64 {
        let padded = || std::array::from_fn(|at| term.get(at).copied().unwrap_or(0));
        i64::from_be_bytes(term.first_chunk().copied().unwrap_or_else(padded)) ^ i64::MIN
    }

    pub(crate) fn none() -> Self {
        Self::sealed(0, StringArray::default(), PackedInts::default(), StringArray::default(), None)
    }

    pub(crate) fn growing(terms: TailTerms<'a>) -> Self {
        TermDictionary { len: terms.len(), texts: terms.texts(), index: TermIndex::Growing(terms) }
    }

    pub(crate) fn sealed(
        len: u32,
        texts: StringArray<'a>,
        sparse_index: PackedInts<'a>,
        lists: StringArray<'a>,
        table: Option<&'a TermHashTable>,
    ) -> Self {
        TermDictionary { len, texts, index: TermIndex::Sealed { sparse_index, lists, table } }
    }

    /// How many there are. Ordinals run from 0 up to this.
    pub fn len(&self) -> u32 {
        self.len
    }

    /// Whether there are none.
    pub fn is_empty(&self) -> bool {
        self.len == 0
    }

    /// Whether ordinals are in the byte order of their terms. A segment's are, and a tail's are
    /// not.
    pub fn is_sorted(&self) -> bool {
        matches!(self.index, TermIndex::Sealed { .. })
    }

    /// A term's UTF-8.
    #[inline]
    pub fn bytes(&self, ordinal: Ordinal) -> &'a [u8] {
        self.texts.get(ordinal.index())
    }

    /// A term's text.
    #[inline]
    pub fn text(&self, ordinal: Ordinal) -> Cow<'a, str> {
        text_of(self.bytes(ordinal))
    }

    /// The ordinal of `term`, if the part has it.
    pub fn find(&self, term: &str) -> Option<Ordinal> {
        let term = term.as_bytes();
        match self.index {
            TermIndex::Growing(terms) => terms.find(term),
            TermIndex::Sealed { table: Some(table), .. } => table.find(term, |it| self.bytes(it)),
            TermIndex::Sealed { table: None, .. } => {
                let found = Ordinal(self.rank(term, |other| other < term)?);
                (found.0 < self.len && self.bytes(found) == term).then_some(found)
            }
        }
    }

    /// [Finds](Self::find) several terms, each in its own dictionary.
    ///
    /// Finding one is a chain of cache misses. So all the lookups first take each step together,
    /// only to prefetch what they will need.
    pub fn find_all(sought: &[(TermDictionary, &str)]) -> Vec<Option<Ordinal>> {
        let guess = |(terms, term): &(TermDictionary, &str)| match terms.index {
            TermIndex::Sealed { table: Some(table), .. } => table.guess(term.as_bytes()),
            TermIndex::Sealed { table: None, .. } | TermIndex::Growing(_) => None,
        };
        let guesses: Vec<_> = sought.iter().map(guess).collect();
        for ((terms, _), guess) in sought.iter().zip(guesses) {
            if let (TermIndex::Sealed { lists, .. }, Some(guess)) = (&terms.index, guess) {
                black_box(
                    [&terms.texts, lists].map(|it| it.onwards(guess.index()).first().copied()),
                );
            }
        }
        sought.iter().map(|(terms, term)| terms.find(term)).collect()
    }

    /// Visits the terms between two bounds, compared bytewise, by ascending ordinal.
    ///
    /// They come in batches, each with the number of terms that were read to find it, so that the
    /// caller can give up on a long scan by returning an error.
    pub fn between<E>(
        &self,
        from: Bound<&str>,
        to: Bound<&str>,
        mut each: impl FnMut(usize, &[Ordinal]) -> Result<(), E>,
    ) -> Result<(), E> {
        const BATCH_TERMS: u32 = 1024;
        let bounds = (from.map(str::as_bytes), to.map(str::as_bytes));
        let candidates = self.sorted_range(bounds).unwrap_or(0..self.len);
        let mut batch = Vec::new();
        for first in candidates.clone().step_by(BATCH_TERMS as usize) {
            let read = first..candidates.end.min(first.saturating_add(BATCH_TERMS));
            batch.clear();
            match self.index {
                TermIndex::Sealed { .. } => batch.extend(read.clone().map(Ordinal)),
                TermIndex::Growing(terms) => {
                    self.scan(terms.heads(), read.clone(), bounds, &mut batch)
                }
            }
            each(read.len(), &batch)?;
        }
        Ok(())
    }

    /// Appends the terms at some ordinals that are within bounds. Their heads rule nearly all the
    /// others out.
    fn scan(
        &self,
        heads: &[u32],
        ordinals: Range<u32>,
        bounds: TermBounds,
        found: &mut Vec<Ordinal>,
    ) {
        const LANES: usize = 32;
        let head = |bound, unbounded| match bound {
            Bound::Included(text) | Bound::Excluded(text) => TailTerms::head(text),
            Bound::Unbounded => unbounded,
        };
        let least = head(bounds.0, u32::MIN);
        let span = head(bounds.1, u32::MAX).wrapping_sub(least);
        let may_be_within = |head: &u32| head.wrapping_sub(least) <= span;
        let chunks = heads[ordinals.start as usize..ordinals.end as usize].chunks(LANES);
        for (heads, first) in chunks.zip(ordinals.step_by(LANES)) {
            if heads.iter().fold(false, |any, head| any | may_be_within(head)) {
                let candidates = heads.iter().zip(first..).filter(|(head, _)| may_be_within(head));
                let is_within =
                    |&it: &Ordinal| RangeBounds::<[u8]>::contains(&bounds, self.bytes(it));
                found.extend(candidates.map(|(_, ordinal)| Ordinal(ordinal)).filter(is_within));
            }
        }
    }

    fn sorted_range(&self, (from, to): TermBounds) -> Option<Range<u32>> {
        let start = match from {
            Bound::Included(from) => self.rank(from, |term| term < from)?,
            Bound::Excluded(from) => self.rank(from, |term| term <= from)?,
            Bound::Unbounded => 0,
        };
        let end = match to {
            Bound::Included(to) => self.rank(to, |term| term <= to)?,
            Bound::Excluded(to) => self.rank(to, |term| term < to)?,
            Bound::Unbounded => self.len,
        };
        Some(start..end)
    }

    /// If the terms are sorted, how many come before `text`.
    pub fn count_before(&self, text: &[u8]) -> Option<u32> {
        self.rank(text, |term| term < text)
    }

    /// If the terms are sorted, how many come before a point at or just after `near`.
    fn rank(&self, near: &[u8], is_before: impl Fn(&[u8]) -> bool) -> Option<u32> {
        let TermIndex::Sealed { sparse_index, .. } = self.index else { return None };
        let len = self.len as usize;
        let entry = Self::sparse_index_entry(near);
        let entries = len.div_ceil(Self::SPARSE_INDEX_STEP);
        let below = partition_point(0..entries, |at| sparse_index.get(at) < entry);
        let is_tied = below < entries && sparse_index.get(below) == entry;
        let tied = if is_tied { below..entries } else { below..below };
        let above = partition_point(tied, |at| sparse_index.get(at) == entry);
        let terms = below.saturating_sub(1) * Self::SPARSE_INDEX_STEP
            ..len.min(above * Self::SPARSE_INDEX_STEP);
        Some(partition_point(terms, |at| is_before(self.texts.get(at))) as u32)
    }

    /// How many docs have the term, visible or not.
    pub fn doc_count(&self, ordinal: Ordinal) -> u32 {
        match self.index {
            TermIndex::Growing(terms) => terms.occurrences(ordinal).0,
            TermIndex::Sealed { lists, .. } => {
                PostingsReader::len_of(self.list_bytes(lists, ordinal))
            }
        }
    }

    /// The docs that have the term.
    pub fn postings(&self, ordinal: Ordinal) -> Postings<'a> {
        match self.index {
            TermIndex::Growing(terms) => {
                let (docs, occurrences) = terms.occurrences(ordinal);
                Postings::growing(docs, occurrences)
            }
            TermIndex::Sealed { lists, .. } => Postings::sealed(self.list(lists, ordinal)),
        }
    }

    /// Visits the docs of each of some terms in turn. Unlike opening their
    /// [postings](Self::postings), this costs little more than the docs, however rare the terms
    /// are.
    pub fn each_chunk<E>(
        &self,
        ordinals: impl Iterator<Item = Ordinal>,
        mut each: impl FnMut(PostingsChunk) -> Result<(), E>,
    ) -> Result<(), E> {
        let mut block = [0; Postings::BLOCK_DOCS];
        for ordinal in ordinals {
            match self.index {
                TermIndex::Growing(_) => self.postings(ordinal).try_each_chunk(&mut each)?,
                TermIndex::Sealed { lists, .. } => {
                    PostingsReader::each_chunk_of(
                        self.list_bytes(lists, ordinal),
                        &mut block,
                        &mut each,
                    )?;
                }
            }
        }
        Ok(())
    }

    /// Prefetches some of a tail's terms, and the start of their occurrences,.
    pub(crate) fn prefetch_terms(&self, ordinals: &[Ordinal]) {
        let TermIndex::Growing(terms) = self.index else { return };
        ordinals.iter().for_each(|&ordinal| _ = black_box(self.bytes(ordinal).first().copied()));
        terms.prefetch_lists(ordinals);
    }

    /// All of a term's postings, for the segment writer.
    #[inline]
    pub(crate) fn source(&self, ordinal: Ordinal) -> PostingSource<'a> {
        match self.index {
            TermIndex::Growing(terms) => PostingSource::growing(terms.occurrences(ordinal).1),
            TermIndex::Sealed { lists, .. } => PostingSource::sealed(self.list(lists, ordinal)),
        }
    }

    fn list(&self, lists: StringArray<'a>, ordinal: Ordinal) -> PostingsReader<'a> {
        PostingsReader::new(self.list_bytes(lists, ordinal))
    }

    #[inline]
    fn list_bytes(&self, lists: StringArray<'a>, ordinal: Ordinal) -> &'a [u8] {
        if ordinal.0 < self.len { lists.onwards(ordinal.index()) } else { &[] }
    }
}
