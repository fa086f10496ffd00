//! The tail's terms: a hash table, and a list of occurrences for each term.
//!
//! Adding a word is one lookup and one push. Frequencies are not kept, since a reader can count a
//! doc's run of occurrences.
//!
//! What a word costs is its cache misses. So a short term lies in the table itself, and is found
//! without reading any text, and a list knows its last doc without reading its occurrences.

use std::hash::BuildHasher;
use std::hint::black_box;

use foldhash::fast::RandomState;
use hashbrown::HashTable;
use smallvec::SmallVec;

use crate::column::{GrowingStrings, Strings};
use crate::ids::{Doc, Ordinal};

/// One appearance of a term.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct Occurrence {
    pub doc: Doc,
    pub position: u32,
}

#[derive(Default)]
pub(crate) struct List {
    /// In order. Most terms are rare enough to need no allocation.
    pub occurrences: SmallVec<[Occurrence; 2]>,
    pub docs: u32,
    /// The doc after the last that has the term.
    end: u32,
}

/// A term's length and bytes if they fit, and otherwise a mark and its hash.
#[derive(Clone, Copy, PartialEq, Eq, Hash)]
struct Label(u32, u32, u32);

/// The terms of one field, numbered as they first appeared.
#[derive(Default)]
pub(crate) struct GrowingTerms {
    table: HashTable<(Label, Ordinal)>,
    hasher: RandomState,
    texts: GrowingStrings,
    lists: Vec<List>,
    occurrences: usize,
}

/// A term that is about to be added to a field, by its hash.
pub(crate) type Probe<'a> = (&'a GrowingTerms, u64);

impl GrowingTerms {
    /// Records a word of the newest doc.
    pub fn add_word(&mut self, word: &str, doc: Doc, position: u32) {
        let ordinal = self.intern(word.as_bytes());
        let list = &mut self.lists[ordinal.index()];
        list.count(doc);
        list.occurrences.push(Occurrence { doc, position });
        self.occurrences += 1;
    }

    /// Records a keyword of the newest doc, and tells whether it is new to that doc.
    pub fn add_keyword(&mut self, keyword: &str, doc: Doc) -> (Ordinal, bool) {
        let ordinal = self.intern(keyword.as_bytes());
        let list = &mut self.lists[ordinal.index()];
        let is_new = list.count(doc);
        if is_new {
            list.occurrences.push(Occurrence { doc, position: 0 });
            self.occurrences += 1;
        }
        (ordinal, is_new)
    }

    #[inline]
    fn intern(&mut self, term: &[u8]) -> Ordinal {
        let label = Label::of(term, &self.hasher);
        self.find_labelled(label, term).unwrap_or_else(|| {
            let ordinal = Ordinal(self.len());
            self.texts.push(term);
            self.lists.push(List::default());
            let hash = |(label, _): &(Label, Ordinal)| self.hasher.hash_one(label);
            self.table.insert_unique(hash(&(label, ordinal)), (label, ordinal), hash);
            ordinal
        })
    }

    /// What [`warm`](Self::warm) needs to know of a term.
    #[inline]
    pub fn probe(&self, term: &[u8]) -> Probe<'_> {
        (self, self.hasher.hash_one(Label::of(term, &self.hasher)))
    }

    /// Brings into the cache what adding some terms will touch. That is a chain of three or four
    /// misses for each, so all take each step together, in loops short enough for loads to overlap.
    pub fn warm(probes: &[Probe]) {
        let mut entries = SmallVec::<[_; 64]>::new();
        entries
            .extend(probes.iter().map(|&(terms, hash)| (terms, terms.table.find(hash, |_| true))));
        let mut lists = SmallVec::<[_; 64]>::new();
        lists.extend(entries.iter().filter_map(|&(terms, entry)| terms.list(entry?.1)));
        lists.iter().for_each(|list| _ = black_box(list.end));
        lists.iter().for_each(|list| _ = black_box(list.occurrences.last().copied()));
    }

    #[inline]
    pub fn find(&self, term: &[u8]) -> Option<Ordinal> {
        self.find_labelled(Label::of(term, &self.hasher), term)
    }

    #[inline]
    fn find_labelled(&self, label: Label, term: &[u8]) -> Option<Ordinal> {
        let is_it = |&(other, ordinal): &(Label, Ordinal)| {
            other == label
                && (term.len() <= Label::BYTES || self.texts.get(ordinal.index()) == term)
        };
        self.table.find(self.hasher.hash_one(label), is_it).map(|&(_, ordinal)| ordinal)
    }

    pub fn len(&self) -> u32 {
        self.lists.len() as u32
    }

    pub fn texts(&self) -> Strings<'_> {
        self.texts.strings()
    }

    pub fn list(&self, ordinal: Ordinal) -> Option<&List> {
        self.lists.get(ordinal.index())
    }

    pub fn size_bytes(&self) -> usize {
        self.table.allocation_size()
            + self.texts.size_bytes()
            + self.lists.capacity() * size_of::<List>()
            + self.occurrences * size_of::<Occurrence>() * 3 / 2
    }
}

impl List {
    /// Counts the newest doc, and tells whether this was the first time.
    #[inline]
    fn count(&mut self, doc: Doc) -> bool {
        let is_new = std::mem::replace(&mut self.end, doc.0 + 1) <= doc.0;
        self.docs += u32::from(is_new);
        is_new
    }
}

impl Label {
    /// The longest term that fits.
    const BYTES: usize = 11;

    #[inline]
    fn of(term: &[u8], hasher: &RandomState) -> Label {
        // Loads that overlap cover every byte, and spare a copy of unknown length.
        let four = |at: usize| term[at..].first_chunk().copied().map_or(0, u32::from_le_bytes);
        let len = term.len();
        match len {
            0..4 => Label(term.iter().fold(0, |all, &it| all << 8 | u32::from(it)), 0, len as u32),
            4..=8 => Label(four(0), four(len - 4), len as u32),
            9..=Self::BYTES => Label(four(0), four(4), four(len - 4) & !0xff | len as u32),
            _ => {
                let hash = hasher.hash_one(term);
                Label(hash as u32, (hash >> 32) as u32, u32::MAX)
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn terms_that_differ_in_one_byte_or_in_length_are_told_apart() {
        let mut texts = Vec::new();
        for len in 0..2 * Label::BYTES {
            texts.push("\0".repeat(len));
            texts.extend((0..len).map(|at| "\0".repeat(at) + "a" + &"\0".repeat(len - at - 1)));
        }
        let mut terms = GrowingTerms::default();
        for (text, number) in texts.iter().zip(0..) {
            assert_eq!(terms.find(text.as_bytes()), None);
            assert_eq!(terms.add_keyword(text, Doc(0)), (Ordinal(number), true));
            assert_eq!(terms.add_keyword(text, Doc(0)), (Ordinal(number), false));
        }
    }
}
