//! A hash table of a segment's terms, built when the segment is ready to be searched.
//!
//! A search looks up each term in every part, and with many shards that is hundreds of lookups. A
//! binary search of the sorted terms takes a dozen cache misses. This table takes three, or one if
//! the part lacks the term. It is on the heap and not in the file, and takes about seven bytes per
//! term. So the tables of a process have a limit, beyond which segments go without.

use std::hash::BuildHasher;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};

use foldhash::fast::RandomState;
use hashbrown::HashTable;

use crate::column::StringArray;
use crate::error::ReadError;
use crate::ids::Ordinal;

static LIMIT_BYTES: AtomicUsize = AtomicUsize::new(usize::MAX);
static USED_BYTES: AtomicUsize = AtomicUsize::new(0);

/// Sets how much memory the hash tables and tries of all segments' terms may take. There is no limit
/// at first. It affects speed, and never an answer.
pub fn limit_term_tables(max_bytes: usize) {
    LIMIT_BYTES.store(max_bytes, Relaxed);
}

/// The ordinals of some terms, by the hash of their text.
pub(crate) struct TermHashTable {
    ordinals: HashTable<Ordinal>,
    hasher: RandomState,
    _memory: TableMemory,
}

impl TermHashTable {
    /// A table of the first `len` texts, which are distinct, if the limit leaves room for it.
    pub fn of(texts: StringArray<'_>, len: u32) -> Result<Option<Self>, ReadError> {
        let ordinals = HashTable::with_capacity(len as usize);
        let Some(_memory) = TableMemory::reserve(ordinals.allocation_size()) else {
            return Ok(None);
        };
        let mut table = TermHashTable { ordinals, hasher: RandomState::default(), _memory };
        let TermHashTable { ordinals, hasher, .. } = &mut table;
        for ordinal in (0..len).map(Ordinal) {
            let hash = texts.with(ordinal.index(), |text| hasher.hash_one(text))?;
            ordinals.insert_unique(hash, ordinal, |_| unreachable!("the table never grows"));
        }
        Ok(Some(table))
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

/// A share of the limit on the tables of terms, which is given back when it is dropped.
pub(super) struct TableMemory(usize);

impl TableMemory {
    pub fn reserve(size_bytes: usize) -> Option<TableMemory> {
        let used_bytes = USED_BYTES.fetch_add(size_bytes, Relaxed) + size_bytes;
        Some(TableMemory(size_bytes)).filter(|_| used_bytes <= LIMIT_BYTES.load(Relaxed))
    }

    pub fn shrink_to(&mut self, size_bytes: usize) {
        let freed_bytes = self.0.saturating_sub(size_bytes);
        USED_BYTES.fetch_sub(freed_bytes, Relaxed);
        self.0 -= freed_bytes;
    }
}

impl Drop for TableMemory {
    fn drop(&mut self) {
        self.shrink_to(0);
    }
}
