//! Where a term stands in the docs of one block.
//!
//! A block's positions lie end to end, so a doc's begin at the sum of the frequencies before it.
//! Those sums are taken once for the block, and then any doc's positions are a load away.

use std::ops::Range;

use super::gaps::BLOCK_DOCS;
use super::occurrence::Occurrence;
use crate::column::{Lane, partition_point};
use crate::ids::Doc;

/// The positions of one block of [`Postings`](super::Postings).
pub struct Positions<'a> {
    docs: &'a [Doc],
    /// How many positions come before each doc's, and last how many there are.
    starts: [usize; BLOCK_DOCS + 1],
    kept: Kept<'a>,
}

pub(super) enum Kept<'a> {
    Packed(Lane<'a>),
    Growing(&'a [Occurrence]),
}

impl<'a> Positions<'a> {
    #[inline]
    pub(super) fn new(docs: &'a [Doc], frequencies: &[u32], kept: Kept<'a>) -> Self {
        let (mut starts, mut sum) = ([0; BLOCK_DOCS + 1], 0);
        for (end, &frequency) in starts[1..].iter_mut().zip(frequencies) {
            sum += frequency as usize;
            *end = sum;
        }
        Positions { docs, starts, kept }
    }

    /// The block's docs.
    #[inline]
    pub fn docs(&self) -> &'a [Doc] {
        self.docs
    }

    /// Those of the doc at `place` in the block, ascending.
    #[inline]
    pub fn of(&self, place: usize) -> impl Iterator<Item = u32> {
        self.span(place).map(|nth| self.get(nth))
    }

    /// Writes `make(position)` for each of those into `room`, which must have two slots more than
    /// that needs. Returns how many there are.
    #[inline]
    pub fn write<T>(&self, place: usize, room: &mut [T], make: impl Fn(u32) -> T) -> usize {
        let Range { start, end } = self.span(place);
        // Most docs have a word once or twice, and which it is cannot be predicted.
        room[0] = make(self.get(start));
        room[1] = make(self.get((start + 1).min(end - 1)));
        (start + 2..end).zip(&mut room[2..]).for_each(|(nth, slot)| *slot = make(self.get(nth)));
        end - start
    }

    /// How many positions the doc at `place` has.
    #[inline]
    pub fn count(&self, place: usize) -> usize {
        self.span(place).len()
    }

    /// Whether the doc at `place` has the term at `position`.
    #[inline]
    pub fn has(&self, place: usize, position: u32) -> bool {
        let Range { start, end } = self.span(place);
        if let Kept::Packed(lane) = &self.kept
            && let Some(is_found) = lane.short_run_contains(start..end, position.into())
        {
            return is_found;
        }
        self.get(partition_point(start..end - 1, |nth| self.get(nth) < position)) == position
    }

    #[inline]
    fn span(&self, place: usize) -> Range<usize> {
        self.starts[place]..self.starts[place + 1]
    }

    #[inline]
    fn get(&self, nth: usize) -> u32 {
        match &self.kept {
            Kept::Packed(lane) => lane.get(nth) as u32,
            Kept::Growing(occurrences) => occurrences[nth].position,
        }
    }
}
