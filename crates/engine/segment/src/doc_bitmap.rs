//! A bitmap over a range of a part's docs.
//!
//! In a sorted segment a query's matches often lie together, so a bitmap need not begin at doc 0.
//!
//! A [`View`] is designed for small changes: it is copy-on-write, and maintains totals. Searches,
//! seals, merges and recovery visit many docs, so they work on this uncompressed bitmap instead.

use std::ops::Range;

use crate::error::ReadError;
use crate::{ColumnSketch, Doc, Part, PostingsChunk, View, push_bits, vectorised};

/// One bit per doc. Docs before and after the stored words are not in the set.
#[derive(Clone, Default)]
pub struct DocBitmap {
    /// The index that the first stored word would have in a bitmap of the whole part.
    first: usize,
    words: Vec<u64>,
}

impl DocBitmap {
    /// An empty bitmap, with room for all the docs of a part.
    pub fn with_room(part_docs: u32) -> Self {
        DocBitmap { first: 0, words: vec![0; part_docs.div_ceil(64) as usize] }
    }

    /// The docs of a range that a view shows.
    pub fn visible(view: &View, range: Range<Doc>) -> Self {
        let mut bits = DocBitmap::all(range);
        bits.keep_visible(view);
        bits
    }

    /// All the docs of a range.
    pub fn all(range: Range<Doc>) -> Self {
        let first = range.start.index() / 64;
        let mut words = vec![u64::MAX; range.end.index().div_ceil(64).saturating_sub(first)];
        if let Some(word) = words.first_mut() {
            *word &= u64::MAX << (range.start.0 % 64);
        }
        if let Some(word) = words.last_mut() {
            *word &= u64::MAX >> (range.end.0.wrapping_neg() % 64);
        }
        DocBitmap { first, words }
    }

    /// The docs of a range that are in some bins of a sketch.
    pub fn of_bins(
        sketch: &ColumnSketch,
        bins: Range<usize>,
        range: Range<Doc>,
    ) -> Result<Self, ReadError> {
        let mut bits = DocBitmap::all(range);
        sketch.mask(bins, Doc(64 * bits.first as u32), &mut bits.words)?;
        Ok(bits)
    }

    /// Flips the bit of each given doc. Docs outside the stored words are ignored.
    #[inline]
    pub fn toggle(&mut self, piece: PostingsChunk) {
        let DocBitmap { first: own_first, words: own } = self;
        let own = &mut own[..];
        let mut toggle = |at: usize, bits: u64| {
            own.get_mut(at.wrapping_sub(*own_first)).into_iter().for_each(|word| *word ^= bits);
        };
        match piece {
            PostingsChunk::Docs(docs) => {
                docs.iter().for_each(|doc| toggle(doc.index() / 64, 1 << (doc.0 % 64)))
            }
            PostingsChunk::Bits { first, words } => {
                let words = (first.index() / 64..).zip(words);
                words.for_each(|(at, &word)| toggle(at, u64::from_le_bytes(word)));
            }
        }
    }

    /// Removes the docs that a view does not show.
    pub fn keep_visible(&mut self, view: &View) {
        view.mask(self.first, &mut self.words);
    }

    /// How many docs are in the set.
    pub fn len(&self) -> u64 {
        count_bits(&self.words)
    }

    /// Clears the bits of `words` that are not set in this bitmap. `place` is the index of
    /// `words[0]`.
    pub fn mask(&self, place: usize, words: &mut [u64]) {
        let end = place + words.len();
        let [from, to] = [self.span().start, self.span().end].map(|at| at.clamp(place, end));
        words[..from - place].fill(0);
        words[to - place..].fill(0);
        if from < to {
            and(&mut words[from - place..to - place], &self.words[from - self.first..]);
        }
    }

    /// Whether the set has no docs.
    pub fn is_empty(&self) -> bool {
        self.words.iter().all(|&word| word == 0)
    }

    /// A view of `part` that shows these docs.
    pub fn to_view(&self, part: Part) -> View {
        View::from_words(part, (0..self.span().end).map(|at| self.word(at)))
    }

    /// Adds one doc.
    #[inline]
    pub fn insert(&mut self, doc: Doc) {
        let at = doc.index() / 64;
        self.words_mut(at..at + 1)[0] |= 1 << (doc.0 % 64);
    }

    /// Adds the docs of another bitmap.
    pub fn add_bitmap(&mut self, other: &DocBitmap) {
        let words = self.words_mut(other.span());
        words.iter_mut().zip(&other.words).for_each(|(word, other)| *word |= other);
    }

    /// The memory that the stored words take.
    pub fn size_bytes(&self) -> usize {
        size_of_val(&self.words[..])
    }

    /// The indexes of the stored words.
    pub fn span(&self) -> Range<usize> {
        self.first..self.first + self.words.len()
    }

    /// The word at an index. It is 0 outside the stored words.
    #[inline]
    pub fn word(&self, at: usize) -> u64 {
        self.words.get(at.wrapping_sub(self.first)).copied().unwrap_or(0)
    }

    /// The stored words in chunks of the given length, each with the doc of its first bit.
    pub fn pieces_mut(&mut self, words: usize) -> impl Iterator<Item = (Doc, &mut [u64])> {
        let firsts = (self.first..).step_by(words).map(|at| Doc(64 * at as u32));
        firsts.zip(self.words.chunks_mut(words))
    }

    /// Whether `doc` is in the set.
    #[inline]
    pub fn contains(&self, doc: Doc) -> bool {
        self.word(doc.index() / 64) >> (doc.0 % 64) & 1 == 1
    }

    /// Removes a doc, if it is in the set.
    #[inline]
    pub fn remove(&mut self, doc: Doc) {
        if let Some(word) = self.words.get_mut((doc.index() / 64).wrapping_sub(self.first)) {
            *word &= !(1 << (doc.0 % 64));
        }
    }

    /// Adds docs, in any order.
    pub fn extend(&mut self, docs: &[Doc]) {
        let (least, most) = vectorised(
            #[inline(always)]
            || docs.iter().fold((u32::MAX, 0), |(a, b), doc| (a.min(doc.0), b.max(doc.0))),
        );
        if least <= most {
            self.extend_within(docs, Doc(least), Doc(most));
        }
    }

    /// Adds docs that all lie in `least..=most`.
    #[inline]
    pub fn extend_within(&mut self, docs: &[Doc], least: Doc, most: Doc) {
        let first = least.index() / 64;
        let words = self.words_mut(first..most.index() / 64 + 1);
        let mut add = |doc: &Doc| words[doc.index() / 64 - first] |= 1 << (doc.0 % 64);
        // Neighbouring docs are often in the same word, so each store would wait for the previous
        // one. Alternating between the two halves lets the stores overlap.
        let (front, back) = docs.split_at(docs.len() / 2);
        for (a, b) in front.iter().zip(back) {
            add(a);
            add(b);
        }
        back.last().into_iter().for_each(add);
    }

    /// Adds the docs of some words, whose first bit is `first`.
    #[inline]
    pub fn add_words(&mut self, first: Doc, more: &[[u8; 8]]) {
        let first = first.index() / 64;
        let words = self.words_mut(first..first + more.len());
        words.iter_mut().zip(more).for_each(|(word, &more)| *word |= u64::from_le_bytes(more));
    }

    #[inline(always)]
    fn words_mut(&mut self, places: Range<usize>) -> &mut [u64] {
        if places.start < self.first || self.span().end < places.end {
            self.grow(places.clone());
        }
        &mut self.words[places.start - self.first..places.end - self.first]
    }

    #[cold]
    fn grow(&mut self, places: Range<usize>) {
        if self.words.is_empty() {
            self.first = places.start;
        } else if places.start < self.first {
            self.words.splice(0..0, std::iter::repeat_n(0, std::mem::take(&mut self.first)));
        }
        if self.span().end < places.end {
            self.words.resize(places.end - self.first, 0);
        }
    }

    /// The indexes of the words from the first non-zero word to the last.
    pub fn occupied(&self) -> Range<usize> {
        let end = self.words.iter().rposition(|&word| word != 0).map_or(0, |last| last + 1);
        let start = self.words[..end].iter().position(|&word| word != 0).unwrap_or(0);
        self.first + start..self.first + end
    }

    /// Appends the docs of the words with these indexes.
    #[inline]
    pub fn push_docs(&self, docs: &mut Vec<Doc>, places: Range<usize>) {
        let span = self.span();
        let [start, end] = [places.start, places.end].map(|at| at.clamp(span.start, span.end));
        push_bits(docs, Doc(64 * start as u32), &self.words[start - span.start..end - span.start]);
    }
}

/// How many bits are set in `words`.
pub fn count_bits(words: &[u64]) -> u64 {
    vectorised(
        #[inline(always)]
        || words.iter().map(|word| u64::from(word.count_ones())).sum(),
    )
}

/// Clears the bits that `others` lacks.
#[inline]
pub fn and(words: &mut [u64], others: &[u64]) {
    words.iter_mut().zip(others).for_each(|(word, other)| *word &= other);
}

/// Clears the bits that `others` has.
#[inline]
pub fn and_not(words: &mut [u64], others: &[u64]) {
    words.iter_mut().zip(others).for_each(|(word, other)| *word &= !other);
}
