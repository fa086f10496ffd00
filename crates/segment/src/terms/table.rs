//! A hash table of terms: a tail's own, or one made for a segment when it is opened.
//!
//! A search looks each word up in every part, and with many shards that is hundreds of lookups. A
//! segment's sorted terms answer one in a dozen cache misses, and this table in three, or one if the part lacks
//! the word. It is kept on the heap, where it takes about seven bytes a term, and not in the file.

use std::hash::BuildHasher;

use foldhash::fast::RandomState;
use hashbrown::HashTable;

use crate::column::Strings;
use crate::ids::Ordinal;

/// The ordinals of some terms, by the hash of their text.
#[derive(Default)]
pub(crate) struct TermTable {
    ordinals: HashTable<Ordinal>,
    hasher: RandomState,
}

impl TermTable {
    /// A table of the first `len` texts, which are distinct.
    pub fn of(texts: Strings<'_>, len: u32) -> Self {
        let ordinals = HashTable::with_capacity(len as usize);
        let mut table = TermTable { ordinals, hasher: RandomState::default() };
        (0..len).for_each(|at| table.insert(Ordinal(at), |it| texts.get(it.index())));
        table
    }

    /// Adds a term that it lacks.
    #[inline]
    pub fn insert<'t>(&mut self, ordinal: Ordinal, text: impl Fn(Ordinal) -> &'t [u8]) {
        let hash = |ordinal: &Ordinal| self.hasher.hash_one(text(*ordinal));
        self.ordinals.insert_unique(hash(&ordinal), ordinal, hash);
    }

    #[inline]
    pub fn find<'t>(&self, term: &[u8], text: impl Fn(Ordinal) -> &'t [u8]) -> Option<Ordinal> {
        self.ordinals.find(self.hasher.hash_one(term), |&it| text(it) == term).copied()
    }

    /// What [`find`](Self::find) would most likely give, without reading any text.
    #[inline]
    pub fn guess(&self, term: &[u8]) -> Option<Ordinal> {
        self.ordinals.find(self.hasher.hash_one(term), |_| true).copied()
    }

    pub fn size_bytes(&self) -> usize {
        self.ordinals.allocation_size()
    }
}
