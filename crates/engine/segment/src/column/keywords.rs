//! Keyword columns, which store ordinals, and length columns, which store each doc's number of
//! terms.
//!
//! An array is stored once, as it was written, because `_source` needs its order, duplicates and
//! NULLs. Aggregations need none of those, so each element has a flag that says whether to count
//! it. If `_source` does not read the field, and no doc of a segment has two values, that segment
//! stores single values instead.
//!
//! In the field that a segment is sorted by, adjacent docs have the same ordinal or the next. There
//! a doc stores only its difference from the base of its block, which takes one or two bits.

use std::ops::Range;

use bytemuck::{cast_slice, cast_slice_mut};

use super::packed_ints::PackedInts;
use super::record_cache::RecordCache;
use super::strings::OffsetTable;
use crate::error::ReadError;
use crate::ids::{Doc, Ordinal};
use crate::simd::vectorised;

/// One keyword field of one part. [`TermDictionary`](crate::TermDictionary) turns its ordinals into
/// text.
#[derive(Clone, Copy, Debug)]
pub struct KeywordColumn<'a> {
    /// Each doc's range of `codes`, if the field is an array.
    pub(crate) spans: Option<OffsetTable<'a>>,
    /// An [`ArrayElement`] for each of an array's elements, or else an ordinal for each doc.
    pub(crate) codes: PackedInts<'a>,
    /// What is added to the ordinals of each block of docs, if anything.
    pub(crate) bases: Option<PackedInts<'a>>,
}

impl KeywordColumn<'_> {
    /// How many docs share a base.
    pub(crate) const BLOCK_DOCS: usize = 256;

    pub(crate) fn none() -> Self {
        KeywordColumn {
            spans: None,
            codes: PackedInts::constant(Ordinal::NULL.0.into()),
            bases: None,
        }
    }

    /// Whether a doc can have several values.
    #[inline]
    pub fn is_array(&self) -> bool {
        self.spans.is_some()
    }

    /// The doc's value, or its first.
    #[inline]
    pub fn first(&self, doc: Doc) -> Result<Option<Ordinal>, ReadError> {
        if self.is_array() {
            let codes = self.span(doc)?.map(|at| self.codes.get(at));
            let mut counted =
                codes.map(|code| code.map(|it| ArrayElement::from_code(it).counted()));
            return counted.find_map(Result::transpose).transpose();
        }
        let block = doc.index() / Self::BLOCK_DOCS;
        let base = self.bases.as_ref().map_or(Ok(0), |bases| bases.get(block))?;
        let ordinal = Ordinal(self.codes.get(doc.index())?.wrapping_add(base) as u32);
        Ok(Some(ordinal).filter(|&found| found != Ordinal::NULL))
    }

    /// Visits each of the doc's distinct values, in no particular order.
    #[inline]
    pub fn each(
        &self,
        doc: Doc,
        mut each: impl FnMut(Ordinal) -> Result<(), ReadError>,
    ) -> Result<(), ReadError> {
        if self.is_array() {
            self.elements(doc)?.try_for_each(|it| it?.counted().map_or(Ok(()), &mut each))
        } else {
            self.first(doc)?.map_or(Ok(()), each)
        }
    }

    /// Replaces `ordinals` with each doc's [`first`](Self::first), or [`Ordinal::NULL`]. The loads
    /// overlap, so this is the way to read scattered docs.
    pub fn gather(&self, docs: &[Doc], ordinals: &mut Vec<Ordinal>) -> Result<(), ReadError> {
        self.gather_with(&mut RecordCache::default(), docs, ordinals)
    }

    /// Like [`gather`](Self::gather), for a reader of several fields.
    pub fn gather_with(
        &self,
        records: &mut RecordCache,
        docs: &[Doc],
        ordinals: &mut Vec<Ordinal>,
    ) -> Result<(), ReadError> {
        ordinals.resize(docs.len(), Ordinal::NULL);
        if self.is_array() {
            for (ordinal, &doc) in ordinals.iter_mut().zip(docs) {
                *ordinal = self.first(doc)?.unwrap_or(Ordinal::NULL);
            }
            return Ok(());
        }
        self.codes.gather_with::<u32>(records, cast_slice(docs), cast_slice_mut(ordinals))?;
        let Some(ints) = &self.bases else { return Ok(()) };
        const AT_ONCE: usize = 128;
        let (mut blocks, mut bases) = ([0; AT_ONCE], [0; AT_ONCE]);
        for (docs, ordinals) in docs.chunks(AT_ONCE).zip(ordinals.chunks_mut(AT_ONCE)) {
            blocks.iter_mut().zip(docs).for_each(|(it, doc)| *it = doc.0 / Self::BLOCK_DOCS as u32);
            ints.gather(&blocks[..docs.len()], &mut bases[..docs.len()])?;
            ordinals.iter_mut().zip(&bases).for_each(|(it, &base)| it.0 = it.0.wrapping_add(base));
        }
        Ok(())
    }

    /// Replaces `ordinals` with the distinct values of each doc in turn, among which there may be
    /// any number of [`Ordinal::NULL`]s, and any `owners` with the index in `docs` that each came
    /// from.
    pub fn gather_all(
        &self,
        docs: &[Doc],
        ordinals: &mut Vec<Ordinal>,
        mut owners: Option<&mut Vec<u32>>,
    ) -> Result<(), ReadError> {
        let places = match &self.spans {
            Some(spans) => spans.places(cast_slice(docs), owners.as_deref_mut())?,
            None => None,
        };
        let Some(places) = places else {
            ordinals.clear();
            let mut unwanted = Vec::new();
            let owners = owners.unwrap_or(&mut unwanted);
            owners.clear();
            for (&doc, owner) in docs.iter().zip(0..) {
                self.each(doc, |ordinal| {
                    ordinals.push(ordinal);
                    Ok(())
                })?;
                owners.resize(ordinals.len(), owner);
            }
            return Ok(());
        };
        ordinals.resize(places.len(), Ordinal::NULL);
        self.codes.gather::<u32>(&places, cast_slice_mut(ordinals))?;
        vectorised(
            #[inline(always)]
            || {
                for ordinal in ordinals {
                    *ordinal = ArrayElement::from_code(ordinal.0.into())
                        .counted()
                        .unwrap_or(Ordinal::NULL);
                }
            },
        );
        Ok(())
    }

    /// How many elements each doc's array has, including NULLs and repeats. This is how much
    /// [`gather_all`](Self::gather_all) reads. It is `None` if the field is not an array.
    pub fn array_lengths(&self, docs: &[Doc]) -> Result<Option<Vec<u32>>, ReadError> {
        self.spans.as_ref().map(|spans| spans.lengths(cast_slice(docs))).transpose()
    }

    /// How many elements the arrays from one doc to another have in all.
    pub fn elements_between(&self, first: Doc, last: Doc) -> Result<usize, ReadError> {
        Ok(self.span(last)?.end.saturating_sub(self.span(first)?.start))
    }

    /// An array as it was written.
    #[inline]
    pub(crate) fn elements(
        &self,
        doc: Doc,
    ) -> Result<impl Iterator<Item = Result<ArrayElement, ReadError>>, ReadError> {
        Ok(self.span(doc)?.map(|at| self.element(at)))
    }

    /// The element with an index from some [span](Self::span).
    #[inline]
    pub(crate) fn element(&self, at: usize) -> Result<ArrayElement, ReadError> {
        if self.is_array() {
            return self.codes.get(at).map(ArrayElement::from_code);
        }
        let only = self.first(Doc(at as u32))?;
        Ok(ArrayElement { ordinal: only.unwrap_or(Ordinal::NULL), counts: only.is_some() })
    }

    /// The indexes of an array's elements. A single value, even NULL, counts as an array of one.
    #[inline]
    pub(crate) fn span(&self, doc: Doc) -> Result<Range<usize>, ReadError> {
        self.spans.as_ref().map_or(Ok(doc.index()..doc.index() + 1), |spans| spans.get(doc.index()))
    }
}

/// One element of an array.
#[derive(Clone, Copy, Debug)]
pub(crate) struct ArrayElement {
    /// Its value, which may be [`Ordinal::NULL`].
    pub ordinal: Ordinal,
    /// Whether it is neither NULL nor a repeat.
    pub counts: bool,
}

impl ArrayElement {
    pub fn code(self) -> i64 {
        i64::from(self.ordinal.0.wrapping_add(1)) << 1 | i64::from(self.counts)
    }

    #[inline]
    pub fn from_code(code: i64) -> Self {
        ArrayElement {
            ordinal: Ordinal(((code >> 1) as u32).wrapping_sub(1)),
            counts: code & 1 == 1,
        }
    }

    #[inline]
    fn counted(self) -> Option<Ordinal> {
        self.counts.then_some(self.ordinal)
    }
}

/// The exact length of one field in each doc: a text's words, or a keyword's distinct values.
#[derive(Clone, Copy, Debug, Default)]
pub struct LengthColumn<'a> {
    pub(crate) present: PackedInts<'a>,
    pub(crate) lengths: PackedInts<'a>,
}

impl LengthColumn<'_> {
    /// The doc's length, which is 0 for NULL.
    #[inline]
    pub fn get(&self, doc: Doc) -> Result<u32, ReadError> {
        Ok(self.lengths.get(doc.index())? as u32)
    }

    /// Whether the doc's value is not NULL. A text without words is not, nor is an empty array.
    #[inline]
    pub fn has(&self, doc: Doc) -> Result<bool, ReadError> {
        Ok(self.present.get(doc.index())? != 0)
    }

    /// Clears the bits of the docs that are NULL, in words of a bitmap whose first bit is `first`.
    pub fn mask_present(&self, first: Doc, words: &mut [u64]) -> Result<(), ReadError> {
        self.present.mask(first.index() / 64, words, 1..=1)
    }

    /// The same for the docs whose length is 0.
    pub fn mask_not_empty(&self, first: Doc, words: &mut [u64]) -> Result<(), ReadError> {
        self.lengths.mask(first.index() / 64, words, 1..=i64::MAX)
    }

    /// Replaces `lengths` with each doc's.
    pub fn gather(&self, docs: &[Doc], lengths: &mut Vec<u32>) -> Result<(), ReadError> {
        lengths.resize(docs.len(), 0);
        self.lengths.gather(cast_slice(docs), lengths)
    }
}
