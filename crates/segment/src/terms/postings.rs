//! The docs that have a term, a block at a time.
//!
//! A block is a plain slice, so the loops that filter, score and count it are the caller's, and know
//! nothing of how it was kept. Frequencies and positions cost nothing until they are asked for.

use std::convert::Infallible;

use smallvec::SmallVec;

use super::gaps::BLOCK_DOCS;
use super::impact::{BlockMax, Impact};
use super::occurrence::{Occurrence, by_doc};
use super::packed::ListReader;
use super::positions::{Kept, Positions};
use crate::bitmap::push_bits;
use crate::ids::Doc;

/// A cursor over one term's docs, visible or not, in ascending order. It only moves forwards, and
/// starts before its first block.
#[derive(Clone)]
pub struct Postings<'a> {
    len: u32,
    source: Source<'a>,
    block_len: usize,
    docs: [u32; BLOCK_DOCS],
    frequencies: [u32; BLOCK_DOCS],
    has_frequencies: bool,
}

/// Some docs of a list.
pub enum Piece<'a> {
    /// In ascending order.
    Docs(&'a [Doc]),
    /// As a bitmap.
    Bits {
        /// The doc of the first bit, which is a multiple of 64.
        first: Doc,
        /// The bits, little-endian. The first and the last word may be shared with other pieces.
        words: &'a [[u8; 8]],
    },
}

impl Piece<'_> {
    /// Appends its docs to a list.
    #[inline]
    pub fn push_to(self, list: &mut Vec<Doc>) {
        match self {
            Piece::Docs(docs) => list.extend_from_slice(docs),
            Piece::Bits { first, words } => {
                let words = words.iter().map(|&word| u64::from_le_bytes(word));
                push_bits(list, first, &SmallVec::<[u64; 32]>::from_iter(words));
            }
        }
    }
}

#[derive(Clone)]
enum Source<'a> {
    Growing { all: &'a [Occurrence], block: &'a [Occurrence], rest: &'a [Occurrence] },
    Sealed(ListReader<'a>),
}

impl<'a> Postings<'a> {
    /// The most docs that a block can have.
    pub const BLOCK_DOCS: usize = BLOCK_DOCS;

    pub(super) fn growing(docs: u32, all: &'a [Occurrence]) -> Self {
        Self::new(docs, Source::Growing { all, block: &[], rest: all })
    }

    pub(super) fn sealed(list: ListReader<'a>) -> Self {
        Self::new(list.len, Source::Sealed(list))
    }

    #[inline]
    fn new(len: u32, source: Source<'a>) -> Self {
        let [docs, frequencies] = [[0; BLOCK_DOCS]; 2];
        Postings { len, source, block_len: 0, docs, frequencies, has_frequencies: false }
    }

    /// A new cursor over the same docs.
    #[inline]
    pub fn restart(&self) -> Self {
        let source = match &self.source {
            &Source::Growing { all, .. } => Source::Growing { all, block: &[], rest: all },
            Source::Sealed(list) => Source::Sealed(list.restart()),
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
        self.has_frequencies = matches!(self.source, Source::Growing { .. });
        match &mut self.source {
            Source::Sealed(list) => self.block_len = list.read_block(&mut self.docs),
            Source::Growing { block, rest, .. } => {
                let (mut len, mut taken) = (0, 0);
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
    /// returns that doc's place in [`docs`](Self::docs). Blocks in between are not decoded.
    #[inline]
    pub fn seek(&mut self, target: Doc) -> Option<usize> {
        self.reach(target).then(|| self.docs().partition_point(|&doc| doc < target))
    }

    /// As [`seek`](Self::seek), but it says only whether there is such a block.
    #[inline]
    pub fn reach(&mut self, target: Doc) -> bool {
        self.reach_with(target, |_| true)
    }

    /// The same, but if it has to move, it may go on past blocks whose impacts are not wanted.
    #[inline]
    pub fn reach_with(&mut self, target: Doc, is_wanted: impl Fn(Impact) -> bool) -> bool {
        while self.docs().last().is_none_or(|&last| last < target) {
            match &mut self.source {
                Source::Sealed(list) => {
                    list.skip_to(target);
                    list.skip_until(&is_wanted);
                }
                Source::Growing { rest, .. } => {
                    *rest = &rest[rest.partition_point(|occurrence| occurrence.doc < target)..];
                }
            }
            if !self.next_block() {
                return false;
            }
        }
        true
    }

    /// The docs of the present block.
    #[inline]
    pub fn docs(&self) -> &[Doc] {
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
        if let Source::Sealed(list) = &self.source {
            list.read_frequencies(&mut self.frequencies[..self.block_len]);
        }
        self.has_frequencies = true;
    }

    /// Bounds on the frequencies and lengths in the present block.
    #[inline]
    pub fn impact(&self) -> Impact {
        if let Source::Sealed(list) = &self.source { list.impact() } else { Impact::UNKNOWN }
    }

    /// A bound on the score of the best doc of all.
    pub fn best(&self) -> BlockMax {
        if let Source::Sealed(list) = &self.source { list.best() } else { BlockMax::UNKNOWN }
    }

    /// All the docs as a bitmap that starts at doc 0, if the list is dense enough to have one. Its
    /// words are little-endian.
    #[inline]
    pub fn bitmap(&self) -> Option<&'a [[u8; 8]]> {
        let Source::Sealed(list) = &self.source else { return None };
        Some(list.bitmap).filter(|words| !words.is_empty())
    }

    /// As [`next_block`](Self::next_block), but it may pass over blocks whose impacts are not wanted.
    #[inline]
    pub fn next_block_with(&mut self, is_wanted: impl FnMut(Impact) -> bool) -> bool {
        if let Source::Sealed(list) = &mut self.source {
            list.skip_until(is_wanted);
        }
        self.next_block()
    }

    /// The last doc of all, if it is known without reading them.
    pub fn last(&self) -> Option<Doc> {
        if let Source::Sealed(list) = &self.source { list.last() } else { None }
    }

    /// Where the term stands in the docs of the present block.
    #[inline]
    pub fn positions(&mut self) -> Positions<'_> {
        self.frequencies();
        let kept = match &self.source {
            Source::Sealed(list) => Kept::Packed(list.positions),
            Source::Growing { block, .. } => Kept::Growing(block),
        };
        Positions::new(self.docs(), &self.frequencies[..self.block_len], kept)
    }

    /// Visits all the docs, in whichever form is at hand. The cursor must not have been moved.
    #[inline]
    pub fn try_each_piece<E>(
        &mut self,
        mut each: impl FnMut(Piece) -> Result<(), E>,
    ) -> Result<(), E> {
        if let Source::Sealed(list) = &mut self.source {
            return list.each_piece(&mut self.docs, each);
        }
        while self.next_block() {
            each(Piece::Docs(self.docs()))?;
        }
        Ok(())
    }

    /// The same, with a visitor that cannot fail.
    #[inline]
    pub fn each_piece(mut self, mut each: impl FnMut(Piece)) {
        let Ok(()) = self.try_each_piece(|piece| {
            each(piece);
            Ok::<(), Infallible>(())
        });
    }
}
