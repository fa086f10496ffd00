//! Finding which docs of a block have a term.

use std::ops::Range;

use snapdex_segment::{Doc, Postings};

use crate::docs::BlockWords;

/// One term's postings. The docs that it is asked about must ascend from call to call.
pub(crate) struct Cursor<'a> {
    postings: Postings<'a>,
    places: Vec<u8>,
}

/// A doc, and a position in its text.
#[derive(Clone, Copy)]
pub(super) struct Occurrence {
    pub doc: Doc,
    pub at: u32,
}

impl<'a> Cursor<'a> {
    #[inline]
    pub fn new(postings: Postings<'a>) -> Self {
        Cursor { postings, places: Vec::new() }
    }

    /// How many docs have the term, visible or not.
    pub fn len(&self) -> u64 {
        self.postings.len().into()
    }

    /// The postings from their start.
    #[inline]
    pub fn restart(&self) -> Postings<'a> {
        self.postings.restart()
    }

    /// The docs, if they are many and lie side by side, as in the field that a segment is sorted by.
    /// It must be asked before anything else.
    pub fn as_run(&mut self) -> Option<Range<Doc>> {
        let end = self.postings.last()?.0.checked_add(1)?;
        self.postings.seek(Doc(0))?;
        let first = self.postings.docs()[0];
        (first.0.checked_add(self.postings.len())? == end).then_some(first..Doc(end))
    }

    /// Keeps the docs that have the term.
    pub fn retain(&mut self, docs: &mut Vec<Doc>) {
        let (mut at, mut kept) = (0, 0);
        while docs.get(at).is_some_and(|&doc| self.postings.reach(doc)) {
            let block = self.postings.docs();
            while let Some(&doc) = docs.get(at).filter(|&doc| Some(doc) <= block.last()) {
                docs[kept] = doc;
                kept += usize::from(place_in(block, doc).is_some());
                at += 1;
            }
        }
        docs.truncate(kept);
    }

    /// As [`retain`](Self::retain), for words of a bitmap whose first bit is `first`.
    pub fn mask(&mut self, first: Doc, words: &mut [u64]) {
        let (mut own, mut from) = (BlockWords::from_elem(0, words.len()), first);
        'blocks: while let Some(place) = self.postings.seek(from) {
            for doc in &self.postings.docs()[place..] {
                let Some(word) = own.get_mut(doc.0.wrapping_sub(first.0) as usize / 64) else {
                    break 'blocks;
                };
                *word |= 1 << (doc.0 % 64);
                from = Doc(doc.0 + 1);
            }
        }
        words.iter_mut().zip(own).for_each(|(word, own)| *word &= own);
    }

    /// Replaces `frequencies` with how often each doc has the term.
    pub fn frequencies(&mut self, docs: &[Doc], frequencies: &mut Vec<u32>) {
        frequencies.clear();
        while docs.get(frequencies.len()).is_some_and(|&doc| self.postings.reach(doc)) {
            let (block, known) = self.postings.docs_and_frequencies();
            let within =
                docs[frequencies.len()..].iter().take_while(|&doc| Some(doc) <= block.last());
            let mut next = 0;
            let places = within.map(|&doc| place_near(block, doc, &mut next));
            frequencies.extend(places.map(|place| place.map_or(0, |place| known[place])));
        }
        frequencies.resize(docs.len(), 0);
    }

    /// Replaces `found` with the term's occurrences in the first docs, and stops once it has about
    /// `enough`. Returns the docs that are left.
    pub(super) fn occurrences<'d>(
        &mut self,
        mut docs: &'d [Doc],
        enough: usize,
        found: &mut Vec<Occurrence>,
    ) -> &'d [Doc] {
        found.clear();
        while let Some(&first) = docs.first().filter(|_| found.len() < enough) {
            if !self.postings.reach(first) {
                return &[];
            }
            let positions = self.postings.positions();
            let (block, mut next) = (positions.docs(), 0);
            while let Some(&doc) = docs.first().filter(|&doc| Some(doc) <= block.last())
                && found.len() < enough
            {
                if let Some(place) = place_near(block, doc, &mut next) {
                    positions.of(place).for_each(|at| found.push(Occurrence { doc, at }));
                }
                docs = &docs[1..];
            }
        }
        docs
    }

    /// Keeps the occurrences of another word that have this one so many positions on, or back if that
    /// wraps around.
    pub(super) fn retain_beside(&mut self, others: &mut Vec<Occurrence>, distance: u32) {
        let (mut at, mut kept) = (0, 0);
        while others.get(at).is_some_and(|other| self.postings.reach(other.doc)) {
            // First those whose docs have the word at all, which needs no positions.
            let (block, first) = (self.postings.docs(), kept);
            self.places.clear();
            while let Some(&other) = others.get(at).filter(|it| Some(&it.doc) <= block.last()) {
                let place = place_in(block, other.doc);
                others[kept] = other;
                self.places.push(place.unwrap_or(0) as u8);
                kept += usize::from(place.is_some());
                self.places.truncate(kept - first);
                at += 1;
            }
            if kept > first {
                let positions = self.postings.positions();
                kept = first;
                for (from, &place) in (first..).zip(&self.places) {
                    let other = others[from];
                    others[kept] = other;
                    kept +=
                        usize::from(positions.has(place.into(), other.at.wrapping_add(distance)));
                }
            }
        }
        others.truncate(kept);
    }
}

/// As [`place_in`]. Where nearly every doc of a block is asked about, the `next` is the one to try first.
#[inline]
fn place_near(block: &[Doc], doc: Doc, next: &mut usize) -> Option<usize> {
    let place = if block.get(*next) == Some(&doc) { Some(*next) } else { place_in(block, doc) };
    place.inspect(|place| *next = place + 1)
}

/// A search without branches, so that those for several docs overlap.
#[inline]
fn place_in(block: &[Doc], doc: Doc) -> Option<usize> {
    match <&[Doc; Postings::BLOCK_DOCS]>::try_from(block) {
        // Knowing the length lets the compiler unroll it.
        Ok(whole) => whole.binary_search(&doc).ok(),
        Err(_) => block.binary_search(&doc).ok(),
    }
}
