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

use smallvec::SmallVec;

use super::hash_table::TermHashTable;
use super::postings::Postings;
use super::postings_chunk::PostingsChunk;
use super::postings_format::{PostingLists, PostingSource};
use super::trie::{LazyTermTrie, TermTrie};
use crate::block_cache::BlockSet;
use crate::column::{PackedInts, StringArray, partition_point, text_of};
use crate::error::ReadError;
use crate::ids::Ordinal;
use crate::tail::TailTerms;

type TermBounds<'a> = (Bound<&'a [u8]>, Bound<&'a [u8]>);

/// The terms of one text or keyword field of one part, visible or not.
#[derive(Clone, Copy)]
pub struct TermDictionary<'a> {
    len: u32,
    pub(super) texts: StringArray<'a>,
    index: TermIndex<'a>,
}

#[derive(Clone, Copy)]
#[expect(clippy::large_enum_variant, reason = "opening a dictionary must not allocate")]
enum TermIndex<'a> {
    Growing(TailTerms<'a>),
    Sealed {
        sparse_index: PackedInts<'a>,
        lists: PostingLists<'a>,
        table: Option<&'a TermHashTable>,
        trie: Option<&'a LazyTermTrie>,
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
        Self::sealed(
            0,
            StringArray::default(),
            PackedInts::default(),
            PostingLists::default(),
            None,
            None,
        )
    }

    pub(crate) fn growing(terms: TailTerms<'a>) -> Self {
        TermDictionary { len: terms.len(), texts: terms.texts(), index: TermIndex::Growing(terms) }
    }

    pub(crate) fn sealed(
        len: u32,
        texts: StringArray<'a>,
        sparse_index: PackedInts<'a>,
        lists: PostingLists<'a>,
        table: Option<&'a TermHashTable>,
        trie: Option<&'a LazyTermTrie>,
    ) -> Self {
        TermDictionary { len, texts, index: TermIndex::Sealed { sparse_index, lists, table, trie } }
    }

    pub(super) fn trie(&self) -> Result<Option<&'a TermTrie>, ReadError> {
        let TermIndex::Sealed { trie: Some(trie), .. } = self.index else { return Ok(None) };
        trie.get(&self.texts, self.len)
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

    /// A term's UTF-8, which stays pinned for as long as the part's reader lives.
    #[inline]
    pub fn bytes(&self, ordinal: Ordinal) -> Result<&'a [u8], ReadError> {
        self.texts.get(ordinal.index())
    }

    /// A term's text.
    #[inline]
    pub fn text(&self, ordinal: Ordinal) -> Result<Cow<'a, str>, ReadError> {
        self.bytes(ordinal).map(text_of)
    }

    /// Lends a term's UTF-8 to `read`. This is the way to read many terms.
    #[inline]
    pub fn with_bytes<T>(
        &self,
        ordinal: Ordinal,
        read: impl FnOnce(&[u8]) -> T,
    ) -> Result<T, ReadError> {
        self.texts.with(ordinal.index(), read)
    }

    /// Fetches together the texts of some terms, which are about to be read.
    pub fn prefetch_texts(
        &self,
        mut ordinals: impl Iterator<Item = Ordinal>,
    ) -> Result<(), ReadError> {
        let mut blocks = BlockSet::default();
        ordinals.try_for_each(|ordinal| self.prefetch_text(ordinal, &mut blocks))?;
        blocks.load()
    }

    /// Announces that a term's text will be read.
    #[inline]
    pub(crate) fn prefetch_text(
        &self,
        ordinal: Ordinal,
        blocks: &mut BlockSet<'a>,
    ) -> Result<(), ReadError> {
        self.texts.prefetch(ordinal.index(), blocks)
    }

    /// The ordinal of `term`, if the part has it.
    pub fn find(&self, term: &str) -> Result<Option<Ordinal>, ReadError> {
        let term = term.as_bytes();
        match &self.index {
            TermIndex::Growing(terms) => Ok(terms.find(term)),
            TermIndex::Sealed { table: Some(table), .. } => table.find(term, &self.texts),
            TermIndex::Sealed { table: None, .. } => {
                let found = Ordinal(self.count_before(term)?.unwrap_or(self.len));
                let is_found = found.0 < self.len && self.with_bytes(found, |text| text == term)?;
                Ok(is_found.then_some(found))
            }
        }
    }

    /// [Finds](Self::find) several terms, each in its own dictionary.
    ///
    /// Finding one is a chain of cache misses. So all the lookups first take each step together,
    /// only to prefetch what they will need.
    pub fn find_all(sought: &[(TermDictionary, &str)]) -> Result<Vec<Option<Ordinal>>, ReadError> {
        let guess = |(terms, term): &(TermDictionary, &str)| match terms.index {
            TermIndex::Sealed { table: Some(table), .. } => table.guess(term.as_bytes()),
            TermIndex::Sealed { table: None, .. } | TermIndex::Growing(_) => None,
        };
        let guesses: Vec<_> = sought.iter().map(guess).collect();
        let guessed = sought.iter().zip(guesses).filter_map(|((terms, _), guess)| {
            let TermIndex::Sealed { lists, .. } = &terms.index else { return None };
            Some((&terms.texts, lists, guess?.index()))
        });
        let guessed: SmallVec<[_; 32]> = guessed.collect();
        let mut blocks = BlockSet::default();
        for &(texts, lists, at) in guessed.iter().filter(|it| it.0.bytes.is_paged()) {
            texts.spans.prefetch(at, &mut blocks);
            lists.lists.spans.prefetch(at, &mut blocks);
        }
        blocks.load()?;
        for &(texts, lists, at) in &guessed {
            texts.prefetch(at, &mut blocks)?;
            lists.prefetch(at, &mut blocks)?;
        }
        blocks.load()?;
        sought.iter().map(|(terms, term)| terms.find(term)).collect()
    }

    /// Visits the terms between two bounds, compared bytewise, by ascending ordinal.
    ///
    /// They come in batches, each with the number of terms that were read to find it, so that the
    /// caller can give up on a long scan by returning an error.
    pub fn between<E: From<ReadError>>(
        &self,
        from: Bound<&str>,
        to: Bound<&str>,
        mut each: impl FnMut(usize, &[Ordinal]) -> Result<(), E>,
    ) -> Result<(), E> {
        const BATCH_TERMS: u32 = 1024;
        let bounds = (from.map(str::as_bytes), to.map(str::as_bytes));
        let candidates = self.candidates(bounds)?;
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
                let is_within = |&it: &Ordinal| {
                    RangeBounds::<[u8]>::contains(&bounds, self.texts.in_memory(it.index()))
                };
                found.extend(candidates.map(|(_, ordinal)| Ordinal(ordinal)).filter(is_within));
            }
        }
    }

    /// The ordinals that may be within bounds, which are all of them unless they are sorted.
    fn candidates(&self, (from, to): TermBounds) -> Result<Range<u32>, ReadError> {
        let start = match from {
            Bound::Included(from) => self.rank(from, |term| term < from)?,
            Bound::Excluded(from) => self.rank(from, |term| term <= from)?,
            Bound::Unbounded => None,
        };
        let end = match to {
            Bound::Included(to) => self.rank(to, |term| term <= to)?,
            Bound::Excluded(to) => self.rank(to, |term| term < to)?,
            Bound::Unbounded => None,
        };
        Ok(start.unwrap_or(0)..end.unwrap_or(self.len))
    }

    /// If the terms are sorted, how many come before `text`.
    pub fn count_before(&self, text: &[u8]) -> Result<Option<u32>, ReadError> {
        self.rank(text, |term| term < text)
    }

    /// If the terms are sorted, how many come before a point at or just after `near`.
    fn rank(
        &self,
        near: &[u8],
        is_before: impl Fn(&[u8]) -> bool,
    ) -> Result<Option<u32>, ReadError> {
        let TermIndex::Sealed { sparse_index, .. } = self.index else { return Ok(None) };
        let len = self.len as usize;
        let entry = Self::sparse_index_entry(near);
        let entries = len.div_ceil(Self::SPARSE_INDEX_STEP);
        let below = partition_point(0..entries, |at| Ok(sparse_index.get(at)? < entry))?;
        let is_tied = below < entries && sparse_index.get(below)? == entry;
        let tied = if is_tied { below..entries } else { below..below };
        let above = partition_point(tied, |at| Ok(sparse_index.get(at)? == entry))?;
        let terms = below.saturating_sub(1) * Self::SPARSE_INDEX_STEP
            ..len.min(above * Self::SPARSE_INDEX_STEP);
        Ok(Some(partition_point(terms, |at| self.texts.with(at, &is_before))? as u32))
    }

    /// How many docs have the term, visible or not.
    pub fn doc_count(&self, ordinal: Ordinal) -> Result<u32, ReadError> {
        match &self.index {
            TermIndex::Growing(terms) => Ok(terms.occurrences(ordinal).0),
            TermIndex::Sealed { lists, .. } => lists.doc_count(ordinal.index()),
        }
    }

    /// The docs that have the term. They stay pinned for as long as the part's reader lives.
    #[inline]
    pub fn postings(&self, ordinal: Ordinal) -> Result<Postings<'a>, ReadError> {
        Ok(match &self.index {
            TermIndex::Growing(terms) => {
                let (docs, occurrences) = terms.occurrences(ordinal);
                Postings::growing(docs, occurrences)
            }
            TermIndex::Sealed { lists, .. } => Postings::sealed(lists.open(ordinal.index())?),
        })
    }

    /// Visits the docs of each of some terms in turn. Unlike opening their
    /// [postings](Self::postings), this costs little more than the docs, however rare the terms
    /// are, and leaves nothing pinned.
    pub fn each_chunk<E: From<ReadError>>(
        &self,
        ordinals: impl Iterator<Item = Ordinal>,
        mut each: impl FnMut(PostingsChunk) -> Result<(), E>,
    ) -> Result<(), E> {
        let mut block = [0; Postings::BLOCK_DOCS];
        for ordinal in ordinals {
            match &self.index {
                TermIndex::Growing(_) => self.postings(ordinal)?.try_each_chunk(&mut each)?,
                TermIndex::Sealed { lists, .. } => {
                    lists.each_chunk(ordinal.index(), &mut block, &mut each)?;
                }
            }
        }
        Ok(())
    }

    /// Prefetches some of a tail's terms, and the start of their occurrences.
    pub(crate) fn prefetch_terms(&self, ordinals: &[Ordinal]) {
        let TermIndex::Growing(terms) = self.index else { return };
        ordinals.iter().for_each(|&ordinal| {
            _ = black_box(self.texts.in_memory(ordinal.index()).first().copied())
        });
        terms.prefetch_lists(ordinals);
    }

    /// How much of a file may be pinned by reading a term's [source](Self::source).
    #[inline]
    pub(crate) fn source_bytes(&self, ordinal: Ordinal) -> Result<usize, ReadError> {
        match self.index {
            TermIndex::Growing(_) => Ok(0),
            TermIndex::Sealed { lists, .. } => lists.size_bytes(ordinal.index()),
        }
    }

    /// All of a term's postings, for the segment writer.
    #[inline]
    pub(crate) fn source(&self, ordinal: Ordinal) -> Result<PostingSource<'a>, ReadError> {
        Ok(match self.index {
            TermIndex::Growing(terms) => PostingSource::growing(terms.occurrences(ordinal).1),
            TermIndex::Sealed { lists, .. } => lists.source(ordinal.index())?,
        })
    }
}
