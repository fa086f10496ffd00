//! A hash table of a segment's terms, built when the segment is ready to be searched.
//!
//! A search looks up each term in every part, and with many shards that is hundreds of lookups. A
//! binary search of the sorted terms takes a dozen cache misses. This table takes three, or one if
//! the part lacks the term. It is on the heap and not in the file, and takes about seven bytes per
//! term.

use std::hash::BuildHasher;

use foldhash::fast::RandomState;
use hashbrown::HashTable;

use crate::column::StringArray;
use crate::ids::Ordinal;

/// The ordinals of some terms, by the hash of their text.
pub(crate) struct TermHashTable {
    ordinals: HashTable<Ordinal>,
    hasher: RandomState,
}

impl TermHashTable {
    /// A table of the first `len` texts. They are distinct, unless the segment has lost a block: then
    /// they are all empty, and to insert each of them would take quadratic time.
    pub fn of(texts: StringArray<'_>, len: u32) -> Self {
        let mut ordinals = HashTable::with_capacity(len as usize);
        let hasher = RandomState::default();
        let hash = |ordinal: &Ordinal| hasher.hash_one(texts.get(ordinal.index()));
        for ordinal in (0..len).map(Ordinal) {
            let text = texts.get(ordinal.index());
            let is_same = |other: &Ordinal| texts.get(other.index()) == text;
            ordinals.entry(hasher.hash_one(text), is_same, hash).or_insert(ordinal);
        }
        TermHashTable { ordinals, hasher }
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
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn equal_texts_make_no_chain_of_collisions() {
        assert_eq!(TermHashTable::of(StringArray::default(), 1000).ordinals.len(), 1);
    }
}
