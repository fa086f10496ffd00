//! Finding which docs of a block have a term.

use snapdex_segment::{Doc, Ordinal, Postings, Terms};

/// One term's postings. The docs that it is asked about must ascend from call to call.
pub(crate) struct Cursor<'a> {
    terms: Terms<'a>,
    ordinal: Ordinal,
    postings: Postings<'a>,
}

impl<'a> Cursor<'a> {
    pub fn new(terms: Terms<'a>, ordinal: Ordinal) -> Self {
        Cursor { terms, ordinal, postings: terms.postings(ordinal) }
    }

    /// How many docs have the term, visible or not.
    pub fn len(&self) -> u64 {
        self.postings.len().into()
    }

    /// The postings from their start.
    pub fn restart(&self) -> Postings<'a> {
        self.terms.postings(self.ordinal)
    }

    /// Keeps the docs that have the term.
    pub fn retain(&mut self, docs: &mut Vec<Doc>) {
        let (mut at, mut kept) = (0, 0);
        while let Some(mut place) = docs.get(at).and_then(|&doc| self.postings.seek(doc)) {
            let block = self.postings.docs();
            while let Some(&doc) = docs.get(at)
                && let Some(found) = advance(block, &mut place, doc)
            {
                docs[kept] = doc;
                kept += usize::from(found.is_some());
                at += 1;
            }
        }
        docs.truncate(kept);
    }

    /// Replaces `frequencies` with how often each doc has the term.
    pub fn frequencies(&mut self, docs: &[Doc], frequencies: &mut Vec<u32>) {
        frequencies.clear();
        while let Some(&doc) = docs.get(frequencies.len())
            && let Some(mut place) = self.postings.seek(doc)
        {
            let (block, known) = self.postings.docs_and_frequencies();
            let found = docs[frequencies.len()..].iter();
            let found = found.map_while(|&doc| advance(block, &mut place, doc));
            frequencies.extend(found.map(|found| found.map_or(0, |place| known[place])));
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

/// Looks for `doc` in a block from `place` on, and moves `place` past it. Gives `None` if the doc
/// lies beyond the block, and otherwise its place if it has one.
#[inline]
fn advance(block: &[Doc], place: &mut usize, doc: Doc) -> Option<Option<usize>> {
    if *block.get(*place)? < doc {
        *place += block[*place..].partition_point(|&other| other < doc);
    }
    let found = (*block.get(*place)? == doc).then_some(*place);
    *place += usize::from(found.is_some());
    Some(found)
}
