//! Things of varying length, laid end to end and found by number.

use std::ops::Range;

use super::lane::{GrowingLane, Lane};

/// Where each thing ends, as a distance from the base of its block, which keeps the number small.
#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct Spans<'a> {
    pub bases: Lane<'a>,
    pub ends: Lane<'a>,
}

impl<'a> Spans<'a> {
    /// How many spans share a base.
    pub const BLOCK: usize = 32;

    /// Spans whose ends are given in full.
    #[inline]
    pub fn ending_at(ends: Lane<'a>) -> Self {
        Spans { bases: Lane::constant(0), ends }
    }

    #[inline]
    pub fn get(&self, index: usize) -> Range<usize> {
        index.checked_sub(1).map_or(0, |before| self.end(before))..self.end(index)
    }

    #[inline]
    fn end(&self, index: usize) -> usize {
        self.bases.get(index / Self::BLOCK).wrapping_add(self.ends.get(index)) as usize
    }
}

/// Byte strings.
#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct Strings<'a> {
    pub spans: Spans<'a>,
    pub bytes: &'a [u8],
}

impl<'a> Strings<'a> {
    #[inline]
    pub fn get(&self, index: usize) -> &'a [u8] {
        self.bytes.get(self.spans.get(index)).unwrap_or_default()
    }

    /// A string and whatever follows it, which lets a lane inside it load whole words.
    #[inline]
    pub fn onwards(&self, index: usize) -> &'a [u8] {
        self.bytes.get(self.spans.get(index).start..).unwrap_or_default()
    }
}

/// Byte strings in the tail.
#[derive(Default)]
pub(crate) struct GrowingStrings {
    ends: GrowingLane<8>,
    bytes: Vec<u8>,
}

impl GrowingStrings {
    pub fn push(&mut self, string: &[u8]) {
        self.bytes.extend_from_slice(string);
        self.ends.push(self.bytes.len() as i64);
    }

    /// The same as through [`strings`](Self::strings), without the arithmetic of packed lanes. Every
    /// word that is pushed comes this way.
    #[inline]
    pub fn get(&self, index: usize) -> &[u8] {
        let start = index.checked_sub(1).map_or(0, |before| self.ends.get(before));
        &self.bytes[start as usize..self.ends.get(index) as usize]
    }

    #[inline]
    pub fn strings(&self) -> Strings<'_> {
        Strings { spans: Spans::ending_at(self.ends.lane()), bytes: &self.bytes }
    }

    pub fn size_bytes(&self) -> usize {
        self.ends.size_bytes() + self.bytes.capacity()
    }
}
