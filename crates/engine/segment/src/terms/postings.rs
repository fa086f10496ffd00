//! Postings: the docs that have a term, read a block at a time.
//!
//! A block is a plain slice, so the caller's loops that filter, score and count it do not depend on
//! how it was stored. Frequencies and positions are decoded only on request.

use std::convert::Infallible;
use std::hint::select_unpredictable;

use super::doc_gaps::BLOCK_DOCS;
use super::impact::{BlockMax, Impact};
use super::positions::{PositionSource, Positions};
use super::postings_chunk::PostingsChunk;
use super::postings_format::PostingsReader;
use crate::error::ReadError;
use crate::ids::Doc;
use crate::occurrence::{Occurrence, by_doc};

/// A cursor over one term's docs, visible or not, in ascending order. It only moves forwards, and
/// starts before its first block.
#[derive(Clone)]
pub struct Postings<'a> {
    len: u32,
    source: PostingsSource<'a>,
    block_len: usize,
    docs: [u32; BLOCK_DOCS],
    frequencies: [u32; BLOCK_DOCS],
    /// False if the block was entered by its bitmap, and `docs` has not been filled.
    has_docs: bool,
    has_frequencies: bool,
}

#[derive(Clone)]
enum PostingsSource<'a> {
    Growing { all: &'a [Occurrence], block: &'a [Occurrence], rest: &'a [Occurrence] },
    Sealed(PostingsReader<'a>),
}

impl<'a> Postings<'a> {
    /// The most docs that a block can have.
    pub const BLOCK_DOCS: usize = BLOCK_DOCS;
    /// The index of a doc that a block lacks.
    pub const ABSENT: u8 = BLOCK_DOCS as u8;

    pub(super) fn growing(docs: u32, all: &'a [Occurrence]) -> Self {
        Self::new(docs, PostingsSource::Growing { all, block: &[], rest: all })
    }

    pub(super) fn sealed(list: PostingsReader<'a>) -> Self {
        Self::new(list.len, PostingsSource::Sealed(list))
    }

    #[inline]
    fn new(len: u32, source: PostingsSource<'a>) -> Self {
        let [docs, frequencies] = [[0; BLOCK_DOCS]; 2];
        Postings {
            len,
            source,
            block_len: 0,
            docs,
            frequencies,
            has_docs: true,
            has_frequencies: false,
        }
    }

    /// A new cursor over the same docs.
    #[inline]
    pub fn restart(&self) -> Self {
        let source = match &self.source {
            &PostingsSource::Growing { all, .. } => {
                PostingsSource::Growing { all, block: &[], rest: all }
            }
            PostingsSource::Sealed(list) => PostingsSource::Sealed(list.restart()),
        };
        Self::new(self.len, source)
    }

    /// How many docs there are in all.
    pub fn len(&self) -> u32 {
        self.len
    }

    /// Whether there are none.
    pub fn is_empty(&self) -> bool {
        self.len == 0
    }

    /// Moves to the next block. After the last it returns false, and [`docs`](Self::docs) is empty.
    pub fn next_block(&mut self) -> bool {
        self.has_docs = true;
        self.has_frequencies = matches!(self.source, PostingsSource::Growing { .. });
        match &mut self.source {
            PostingsSource::Sealed(list) => self.block_len = list.read_block(&mut self.docs),
            PostingsSource::Growing { block, rest, .. } => {
                let mut len = 0;
                let mut taken = 0;
                for run in by_doc(rest).take(BLOCK_DOCS) {
                    (self.docs[len], self.frequencies[len]) = (run[0].doc.0, run.len() as u32);
                    (len, taken) = (len + 1, taken + run.len());
                }
                self.block_len = len;
                (*block, *rest) = rest.split_at(taken);
            }
        }
        self.block_len > 0
    }

    /// Moves to the first block, from the present one on, that has a doc at or after `target`, and
    /// returns that doc's index in [`docs`](Self::docs). Blocks in between are not decoded.
    #[inline]
    pub fn seek(&mut self, target: Doc) -> Option<usize> {
        self.reach(target).then(|| self.docs().partition_point(|&doc| doc < target))
    }

    /// Like [`seek`](Self::seek), but it says only whether there is such a block.
    #[inline]
    pub fn reach(&mut self, target: Doc) -> bool {
        self.reach_with(target, |_| true)
    }

    /// Like the previous function, but if it has to move, it may go on past blocks whose impacts
    /// are not wanted.
    #[inline]
    pub fn reach_with(&mut self, target: Doc, is_wanted: impl Fn(Impact) -> bool) -> bool {
        if let (false, PostingsSource::Sealed(list)) = (self.has_docs, &self.source) {
            self.block_len = list.decode_bitmap_block(&mut self.docs[..self.block_len]);
            self.has_docs = true;
        }
        while self.docs().last().is_none_or(|&last| last < target) {
            match &mut self.source {
                PostingsSource::Sealed(list) => {
                    list.skip_to(target);
                    list.skip_until(&is_wanted);
                }
                PostingsSource::Growing { rest, .. } => {
                    *rest = &rest[rest.partition_point(|occurrence| occurrence.doc < target)..];
                }
            }
            if !self.next_block() {
                return false;
            }
        }
        true
    }

    /// For a list with a [`bitmap`](Self::bitmap), moves to the block that the first of some
    /// ascending docs would be in. It appends to `places` the index of each doc that the block
    /// covers, or [`ABSENT`](Self::ABSENT), and so appends nothing at the end of the list.
    ///
    /// A doc's index is the number of bits before it, so the block's [`docs`](Self::docs) are not
    /// decoded, and must not be asked for until the next [`reach`](Self::reach).
    #[inline(always)]
    pub fn locate_by_bitmap(&mut self, docs: &[Doc], places: &mut Vec<u8>) {
        const WORDS_AT_ONCE: usize = 64;
        let (PostingsSource::Sealed(list), Some(&first)) = (&mut self.source, docs.first()) else {
            return;
        };
        if self.block_len == 0 || *list.block_range().end() < first.0 {
            list.skip_to(first);
            self.block_len = list.enter_block(&mut self.docs);
            self.has_docs = self.block_len == 0;
            self.has_frequencies = false;
            if self.block_len == 0 {
                return;
            }
        }
        let (start, last) = list.block_range().into_inner();
        if first.0 < start {
            // The cursor has been moved past blocks that were not wanted.
            return places
                .extend(docs.iter().take_while(|doc| doc.0 < start).map(|_| Self::ABSENT));
        }
        let word = |at: usize| list.bitmap.get(at).map_or(0, |&word| u64::from_le_bytes(word));
        let count_below =
            |word: u64, doc: u32| (word & !(u64::MAX << (doc % 64))).count_ones() as u8;
        let first_word = first.index() / 64;
        let last = last.min((64 * (first_word + WORDS_AT_ONCE) - 1).try_into().unwrap_or(u32::MAX));
        let docs = &docs[..count_through(docs, Doc(last))];
        let start_word = start as usize / 64;
        let before: u32 = (start_word..first_word).map(|at| word(at).count_ones()).sum();
        // How many of the block's docs come before each word. It is negative for the block's first.
        let mut rank = (before as u8).wrapping_sub(count_below(word(start_word), start));
        let mut ranks = [0; WORDS_AT_ONCE];
        let mut words = [0; WORDS_AT_ONCE];
        for at in first_word..=docs.last().map_or(0, |doc| doc.index() / 64) {
            ranks[at % WORDS_AT_ONCE] = rank;
            words[at % WORDS_AT_ONCE] = word(at);
            rank = rank.wrapping_add(word(at).count_ones() as u8);
        }
        places.extend(docs.iter().map(|doc| {
            let at = doc.index() / 64 % WORDS_AT_ONCE;
            let place = ranks[at].wrapping_add(count_below(words[at], doc.0));
            select_unpredictable(words[at] >> (doc.0 % 64) & 1 == 1, place, Self::ABSENT)
        }));
    }

    /// Prefetches what looking up some ascending docs will read, so that the cache misses overlap.
    #[inline]
    pub fn prefetch(&self, docs: &[Doc]) {
        if let PostingsSource::Sealed(list) = &self.source {
            list.prefetch_blocks(docs);
        }
    }

    /// The docs of the current block.
    #[inline]
    pub fn docs(&self) -> &[Doc] {
        debug_assert!(self.has_docs);
        bytemuck::cast_slice(&self.docs[..self.block_len])
    }

    /// How often the term occurs in each of [`docs`](Self::docs): for a keyword, always once.
    #[inline]
    pub fn frequencies(&mut self) -> &[u32] {
        if !self.has_frequencies {
            self.decode_frequencies();
        }
        &self.frequencies[..self.block_len]
    }

    /// [`docs`](Self::docs) and [`frequencies`](Self::frequencies) together.
    #[inline]
    pub fn docs_and_frequencies(&mut self) -> (&[Doc], &[u32]) {
        self.frequencies();
        (self.docs(), &self.frequencies[..self.block_len])
    }

    fn decode_frequencies(&mut self) {
        if let PostingsSource::Sealed(list) = &self.source {
            list.read_frequencies(&mut self.frequencies[..self.block_len]);
        }
        self.has_frequencies = true;
    }

    /// Bounds on the frequencies and lengths in the current block.
    #[inline]
    pub fn impact(&self) -> Impact {
        if let PostingsSource::Sealed(list) = &self.source {
            list.impact()
        } else {
            Impact::UNKNOWN
        }
    }

    /// A bound on the score of the best doc of all.
    pub fn best(&self) -> BlockMax {
        if let PostingsSource::Sealed(list) = &self.source {
            list.best()
        } else {
            BlockMax::UNKNOWN
        }
    }

    /// All the docs as a bitmap that starts at doc 0, if the list is dense enough to have one. Its
    /// words are little-endian.
    #[inline]
    pub fn bitmap(&self) -> Option<&'a [[u8; 8]]> {
        let PostingsSource::Sealed(list) = &self.source else { return None };
        Some(list.bitmap).filter(|words| !words.is_empty())
    }

    /// Like [`next_block`](Self::next_block), but it may pass over blocks whose impacts are not
    /// wanted.
    #[inline]
    pub fn next_block_with(&mut self, is_wanted: impl FnMut(Impact) -> bool) -> bool {
        if let PostingsSource::Sealed(list) = &mut self.source {
            list.skip_until(is_wanted);
        }
        self.next_block()
    }

    /// The last doc of all, if it is known without reading them.
    pub fn last(&self) -> Option<Doc> {
        if let PostingsSource::Sealed(list) = &self.source { list.last() } else { None }
    }

    /// The positions of the term in the docs of the current block.
    #[inline]
    pub fn positions(&mut self) -> Result<Positions<'_>, ReadError> {
        self.frequencies();
        let kept = match &self.source {
            PostingsSource::Sealed(list) => PositionSource::Packed(list.positions()?),
            PostingsSource::Growing { block, .. } => PositionSource::Growing(block),
        };
        Ok(Positions::new(&self.frequencies[..self.block_len], kept))
    }

    /// Visits all the docs, in whichever form is at hand. The cursor must not have been moved.
    #[inline]
    pub fn try_each_chunk<E>(
        &mut self,
        mut each: impl FnMut(PostingsChunk) -> Result<(), E>,
    ) -> Result<(), E> {
        if let PostingsSource::Sealed(list) = &mut self.source {
            return list.each_chunk(&mut self.docs, each);
        }
        while self.next_block() {
            each(PostingsChunk::Docs(self.docs()))?;
        }
        Ok(())
    }

    /// Like the previous function, with a visitor that cannot fail.
    #[inline]
    pub fn each_chunk(mut self, mut each: impl FnMut(PostingsChunk)) {
        let Ok(()) = self.try_each_chunk(|chunk| {
            each(chunk);
            Ok::<(), Infallible>(())
        });
    }
}

/// How many of some ascending docs are not beyond `last`. It gallops, because that may be one or
/// all of them.
#[inline]
pub fn count_through(docs: &[Doc], last: Doc) -> usize {
    let mut end = 1;
    while docs.get(end).is_some_and(|&doc| doc <= last) {
        end *= 8;
    }
    docs[..end.min(docs.len())].partition_point(|&doc| doc <= last)
}
