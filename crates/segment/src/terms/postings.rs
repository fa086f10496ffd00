//! The docs that have a term, a block at a time.

use super::growing::{List, Occurrence};
use crate::ids::Doc;

const BLOCK_DOCS: usize = 128;

/// A cursor over one term's docs, visible or not, in ascending order. It only moves forwards, and
/// starts before its first block.
#[derive(Clone)]
pub struct Postings<'a> {
    len: u32,
    block: &'a [Occurrence],
    rest: &'a [Occurrence],
    docs: Vec<Doc>,
    frequencies: Vec<u32>,
}

impl<'a> Postings<'a> {
    /// The most docs that a block can have.
    pub const BLOCK_DOCS: usize = BLOCK_DOCS;

    pub(crate) fn growing(list: Option<&'a List>) -> Self {
        let (len, rest) = list.map_or((0, &[][..]), |list| (list.docs, &list.occurrences[..]));
        Postings { len, block: &[], rest, docs: Vec::new(), frequencies: Vec::new() }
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
        self.docs.clear();
        self.frequencies.clear();
        for run in self.rest.chunk_by(|a, b| a.doc == b.doc).take(BLOCK_DOCS) {
            self.docs.push(run[0].doc);
            self.frequencies.push(run.len() as u32);
        }
        (self.block, self.rest) = self.rest.split_at(self.frequencies.iter().sum::<u32>() as usize);
        !self.docs.is_empty()
    }

    /// Moves to the first block, from the present one on, that has a doc at or after `target`, and
    /// returns that doc's place in [`docs`](Self::docs). Blocks in between are not decoded.
    pub fn seek(&mut self, target: Doc) -> Option<usize> {
        while self.docs.last().is_none_or(|&last| last < target) {
            self.next_block().then_some(())?;
        }
        Some(self.docs.partition_point(|&doc| doc < target))
    }

    /// The docs of the present block.
    #[inline]
    pub fn docs(&self) -> &[Doc] {
        &self.docs
    }

    /// How often the term occurs in each of [`docs`](Self::docs): for a keyword, always once. They
    /// are decoded when first asked for.
    #[inline]
    pub fn frequencies(&mut self) -> &[u32] {
        &self.frequencies
    }

    /// [`docs`](Self::docs) and [`frequencies`](Self::frequencies) together.
    #[inline]
    pub fn docs_and_frequencies(&mut self) -> (&[Doc], &[u32]) {
        (&self.docs, &self.frequencies)
    }

    /// Replaces `positions` with the term's, ascending, in the doc at `place` in this block.
    pub fn positions(&mut self, place: usize, positions: &mut Vec<u32>) {
        positions.clear();
        positions
            .extend(self.block.iter().filter(|o| o.doc == self.docs[place]).map(|o| o.position));
    }
}
