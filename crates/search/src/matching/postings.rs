//! Finding which docs of a block have a term.

use std::ops::Range;

use snapdex_segment::{Doc, Postings};

use crate::docs::BlockWords;

/// One term's postings. The docs that it is asked about must ascend from call to call.
pub(crate) struct Cursor<'a> {
    postings: Postings<'a>,
}

impl<'a> Cursor<'a> {
    #[inline]
    pub fn new(postings: Postings<'a>) -> Self {
        Cursor { postings }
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
            // Where nearly every doc of the block is asked about, the next is the one to try first.
            let mut next = 0;
            frequencies.extend(within.map(|&doc| {
                let place =
                    if block.get(next) == Some(&doc) { Some(next) } else { place_in(block, doc) };
                next = place.map_or(next, |place| place + 1);
                place.map_or(0, |place| known[place])
            }));
        }
        frequencies.resize(docs.len(), 0);
    }

    /// Replaces `positions` with the term's in `doc`, which must [have](Self::has) it.
    pub fn positions(&mut self, doc: Doc, positions: &mut Vec<u32>) {
        if let Some(place) = self.postings.seek(doc) {
            self.postings.positions(place, positions);
        }
    }

    pub fn has(&mut self, doc: Doc) -> bool {
        self.postings.seek(doc).is_some_and(|place| self.postings.docs()[place] == doc)
    }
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
