//! Finding which docs of a block have a term.

use std::ops::Range;

use snapdex_segment::{Doc, Postings, set_bits};

use crate::bitmap::and;
use crate::docs::WindowWords;

/// Looking one doc up in a list costs about as much as turning so many postings into bits.
const POSTINGS_PER_LOOKUP: u64 = 6;

const TABLE_DOCS: usize = 8192;
const MIN_LOOKUPS_FOR_TABLE: usize = 16;

/// One term's postings. The docs that it is asked about must ascend from call to call.
pub(crate) struct Cursor<'a> {
    pub postings: Postings<'a>,
    places: Vec<u8>,
    /// Room for the table of a [`Locator`].
    table: Option<Box<[u8; TABLE_DOCS]>>,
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
        Cursor { postings, places: Vec::new(), table: None }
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
        if self.postings.bitmap().is_some() {
            return None;
        }
        let end = self.postings.last()?.0.checked_add(1)?;
        self.postings.seek(Doc(0))?;
        let first = self.postings.docs()[0];
        (first.0.checked_add(self.postings.len())? == end).then_some(first..Doc(end))
    }

    /// Keeps the docs that have the term.
    pub fn retain(&mut self, docs: &mut Vec<Doc>) {
        if let Some(bitmap) = self.postings.bitmap() {
            let bytes = bitmap.as_flattened();
            let byte = |doc: Doc| bytes.get(doc.index() / 8).copied().unwrap_or(0);
            return Doc::retain(docs, |doc| byte(doc) >> (doc.0 % 8) & 1 == 1);
        }
        let mut at = 0;
        let mut kept = 0;
        while docs.get(at).is_some_and(|&doc| self.postings.reach(doc)) {
            let block = self.postings.docs();
            let end = at + count_within(&docs[at..], block, |&doc| doc);
            let locator = Locator::new(block, end - at, &mut self.table);
            for at in at..end {
                docs[kept] = docs[at];
                kept += usize::from(locator.find(docs[at]).1);
            }
            at = end;
        }
        docs.truncate(kept);
    }

    /// Whether masking a window of so many docs beats looking up the `candidates` among them.
    pub fn is_worth_masking(&self, candidates: u64, window_docs: u64) -> bool {
        let span = self.postings.last().map_or(window_docs, |last| u64::from(last.0) + 1);
        let postings_in_window = self.len() * window_docs / span;
        self.postings.bitmap().is_some() || postings_in_window <= POSTINGS_PER_LOOKUP * candidates
    }

    /// As [`retain`](Self::retain), for words of a bitmap whose first bit is `first`.
    pub fn mask(&mut self, first: Doc, words: &mut [u64]) {
        if let Some(bitmap) = self.postings.bitmap() {
            let own = bitmap.get(first.index() / 64..).unwrap_or_default();
            let (within, beyond) = words.split_at_mut(own.len().min(words.len()));
            within.iter_mut().zip(own).for_each(|(word, &own)| *word &= u64::from_le_bytes(own));
            return beyond.fill(0);
        }
        let end = first.index() + 64 * words.len();
        let mut own = WindowWords::from_elem(0, words.len());
        let mut next = self.postings.seek(first);
        while let Some(place) = next {
            let docs = &self.postings.docs()[place..];
            if docs[docs.len() - 1].index() >= end {
                set_bits(&mut own, first, &docs[..docs.partition_point(|doc| doc.index() < end)]);
                break;
            }
            set_bits(&mut own, first, docs);
            next = self.postings.next_block().then_some(0);
        }
        and(words, &own);
    }

    /// Replaces `frequencies` with how often each doc has the term.
    pub fn frequencies(&mut self, docs: &[Doc], frequencies: &mut Vec<u32>) {
        frequencies.clear();
        while docs.get(frequencies.len()).is_some_and(|&doc| self.postings.reach(doc)) {
            let (block, known) = self.postings.docs_and_frequencies();
            let rest = &docs[frequencies.len()..];
            let within = &rest[..count_within(rest, block, |&doc| doc)];
            let locator = Locator::new(block, within.len(), &mut self.table);
            let found = within.iter().map(|&doc| locator.find(doc));
            frequencies.extend(found.map(|(place, is_there)| known[place] * u32::from(is_there)));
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
        // `found` keeps its length until the end, so that it can be written to beyond `len`.
        let mut len = 0;
        while let Some(&first) = docs.first().filter(|_| len < enough) {
            if !self.postings.reach(first) {
                docs = &[];
                break;
            }
            let positions = self.postings.positions();
            let within = &docs[..count_within(docs, positions.docs(), |&doc| doc)];
            let locator = Locator::new(positions.docs(), within.len(), &mut self.table);
            for &doc in within {
                if len >= enough {
                    break;
                }
                docs = &docs[1..];
                let (place, true) = locator.find(doc) else { continue };
                let room = len + positions.count(place) + 2;
                if found.len() < room {
                    found.resize(room + within.len(), Occurrence { doc, at: 0 });
                }
                len += positions.write(place, &mut found[len..], |at| Occurrence { doc, at });
            }
        }
        found.truncate(len);
        docs
    }

    /// Keeps the occurrences of another word that have this one so many positions on, or back if that
    /// wraps around.
    pub(super) fn retain_beside(&mut self, others: &mut Vec<Occurrence>, distance: u32) {
        let mut at = 0;
        let mut kept = 0;
        while others.get(at).is_some_and(|other| self.postings.reach(other.doc)) {
            // First those whose docs have the word at all, which needs no positions.
            let block = self.postings.docs();
            let end = at + count_within(&others[at..], block, |other| other.doc);
            let locator = Locator::new(block, end - at, &mut self.table);
            let first = kept;
            self.places.resize(end - at, 0);
            for at in at..end {
                let (place, is_there) = locator.find(others[at].doc);
                others[kept] = others[at];
                self.places[kept - first] = place as u8;
                kept += usize::from(is_there);
            }
            at = end;
            if kept > first {
                let positions = self.postings.positions();
                let places = &self.places[..kept - first];
                kept = first;
                for (from, &place) in (first..).zip(places) {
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

/// How many of some items, which ascend by their docs, are not beyond a block. It gallops, because
/// that may be one or all of them.
#[inline]
fn count_within<T>(items: &[T], block: &[Doc], doc: impl Fn(&T) -> Doc) -> usize {
    let is_within = |item: &T| Some(&doc(item)) <= block.last();
    let mut end = 1;
    while items.get(end).is_some_and(is_within) {
        end *= 8;
    }
    items[..end.min(items.len())].partition_point(is_within)
}

/// Finds the places of docs in a block of postings.
struct Locator<'b> {
    block: &'b [Doc],
    /// The place of each doc of the block, indexed by its low bits. Other entries are left over from
    /// earlier blocks, so a place must be checked.
    table: Option<&'b [u8; TABLE_DOCS]>,
}

impl<'b> Locator<'b> {
    /// It fills the table if there are enough `lookups` to pay for that, and no two docs collide.
    #[inline]
    fn new(block: &'b [Doc], lookups: usize, table: &'b mut Option<Box<[u8; TABLE_DOCS]>>) -> Self {
        let span = block[block.len() - 1].index() - block[0].index();
        if lookups < MIN_LOOKUPS_FOR_TABLE || span >= TABLE_DOCS {
            return Locator { block, table: None };
        }
        let table = table.get_or_insert_with(|| Box::new([0; TABLE_DOCS]));
        block.iter().zip(0..).for_each(|(doc, place)| table[doc.index() % TABLE_DOCS] = place);
        Locator { block, table: Some(table) }
    }

    /// Some place in the block, and whether the doc is there. If not, the block lacks it.
    #[inline]
    fn find(&self, doc: Doc) -> (usize, bool) {
        // These searches have no branches, so that those for several docs overlap.
        let place = match (self.table, <&[Doc; Postings::BLOCK_DOCS]>::try_from(self.block)) {
            (Some(table), _) => table[doc.index() % TABLE_DOCS].into(),
            // Knowing the length lets the compiler unroll it.
            (None, Ok(whole)) => whole.partition_point(|&other| other < doc),
            (None, Err(_)) => self.block.partition_point(|&other| other < doc),
        };
        let place = place.min(self.block.len() - 1);
        (place, self.block[place] == doc)
    }
}

#[cfg(test)]
mod tests {
    use proptest::collection::{btree_set, vec};
    use proptest::prelude::*;

    use super::*;

    proptest! {
        /// The docs are multiples of 64, so that those of a long block collide in the table.
        #[test]
        fn a_locator_finds_exactly_the_docs_of_its_block(
            blocks in vec((1..400u32).prop_flat_map(|end| btree_set(0..end, 1..=end.min(128) as usize)), 1..4),
            lookups in 0..2 * MIN_LOOKUPS_FOR_TABLE,
        ) {
            let mut table = None;
            for block in blocks {
                let block = Vec::from_iter(block.into_iter().map(|number| Doc(64 * number)));
                let locator = Locator::new(&block, lookups, &mut table);
                for doc in (0..400).map(|number| Doc(64 * number)) {
                    let (place, is_there) = locator.find(doc);
                    prop_assert_eq!(is_there.then_some(place), block.binary_search(&doc).ok());
                }
            }
        }
    }
}
