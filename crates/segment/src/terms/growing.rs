//! The tail's terms: a hash table, and a list of occurrences for each term.
//!
//! Adding a word is one lookup and one push. Frequencies are not kept, since a reader can count a
//! doc's run of occurrences.

use smallvec::SmallVec;

use super::table::TermTable;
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
}

/// The terms of one field, numbered as they first appeared.
#[derive(Default)]
pub(crate) struct GrowingTerms {
    table: TermTable,
    texts: GrowingStrings,
    lists: Vec<List>,
    occurrences: usize,
}

impl GrowingTerms {
    /// Records a word of the newest doc.
    pub fn add_word(&mut self, word: &str, doc: Doc, position: u32) {
        let ordinal = self.intern(word.as_bytes());
        let list = &mut self.lists[ordinal.index()];
        list.docs += u32::from(!list.ends_with(doc));
        list.occurrences.push(Occurrence { doc, position });
        self.occurrences += 1;
    }

    /// Records a keyword of the newest doc, and tells whether it is new to that doc.
    pub fn add_keyword(&mut self, keyword: &str, doc: Doc) -> (Ordinal, bool) {
        let ordinal = self.intern(keyword.as_bytes());
        let list = &mut self.lists[ordinal.index()];
        let is_new = !list.ends_with(doc);
        if is_new {
            list.docs += 1;
            list.occurrences.push(Occurrence { doc, position: 0 });
            self.occurrences += 1;
        }
        (ordinal, is_new)
    }

    fn intern(&mut self, term: &[u8]) -> Ordinal {
        self.find(term).unwrap_or_else(|| {
            let ordinal = Ordinal(self.len());
            self.texts.push(term);
            self.lists.push(List::default());
            self.table.insert(ordinal, |it| self.texts.get(it.index()));
            ordinal
        })
    }

    #[inline]
    pub fn find(&self, term: &[u8]) -> Option<Ordinal> {
        self.table.find(term, |it| self.texts.get(it.index()))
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
        self.table.size_bytes()
            + self.texts.size_bytes()
            + self.lists.capacity() * size_of::<List>()
            + self.occurrences * size_of::<Occurrence>() * 3 / 2
    }
}

impl List {
    fn ends_with(&self, doc: Doc) -> bool {
        self.occurrences.last().is_some_and(|last| last.doc == doc)
    }
}
