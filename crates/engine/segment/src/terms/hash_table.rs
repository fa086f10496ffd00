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
use crate::error::ReadError;
use crate::ids::Ordinal;

/// The ordinals of some terms, by the hash of their text.
pub(crate) struct TermHashTable {
    ordinals: HashTable<Ordinal>,
    hasher: RandomState,
}

impl TermHashTable {
    /// A table of the first `len` texts, which are distinct.
    pub fn of(texts: StringArray<'_>, len: u32) -> Result<Self, ReadError> {
        let mut ordinals = HashTable::with_capacity(len as usize);
        let hasher = RandomState::default();
        for ordinal in (0..len).map(Ordinal) {
            let hash = texts.with(ordinal.index(), |text| hasher.hash_one(text))?;
            ordinals.insert_unique(hash, ordinal, |_| unreachable!("the table never grows"));
        }
        Ok(TermHashTable { ordinals, hasher })
    }

    #[inline]
    pub fn find(&self, term: &[u8], texts: &StringArray) -> Result<Option<Ordinal>, ReadError> {
        for &ordinal in self.ordinals.iter_hash(self.hasher.hash_one(term)) {
            if texts.with(ordinal.index(), |text| text == term)? {
                return Ok(Some(ordinal));
            }
        }
        Ok(None)
    }

    /// What [`find`](Self::find) would most likely give, without reading any text.
    #[inline]
    pub fn guess(&self, term: &[u8]) -> Option<Ordinal> {
        self.ordinals.find(self.hasher.hash_one(term), |_| true).copied()
    }
}
