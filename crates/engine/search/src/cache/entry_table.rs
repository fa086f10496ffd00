//! One table for cache entries of all kinds, so that they compete for the same memory.
//!
//! An entry is found by a hash, which may collide. So each entry must record what it describes, and
//! the code that finds it must check that.

use std::any::{Any, TypeId};
use std::hash::Hash;
use std::sync::Arc;

use super::{IndexCacheHandle, key};

/// The bytes that the table and the allocator use for each entry, beyond the entry itself.
const OVERHEAD_BYTES: usize = 128;

/// The slot of one cache entry of type `T`. It may be empty.
pub(crate) struct CacheSlot<'a, T> {
    cache: IndexCacheHandle<'a>,
    key: u64,
    kind: std::marker::PhantomData<T>,
}

impl<'a> IndexCacheHandle<'a> {
    /// Whether a result that takes `work` to compute, measured in docs, is worth caching.
    pub(crate) fn is_worth_caching(self, work: u64) -> bool {
        self.is_enabled && work >= self.caches.limits.min_matches
    }

    /// The slot for a result that takes `work` to compute, measured in docs. It is `None` if
    /// caching is disabled or not worthwhile.
    pub(crate) fn slot<T: Any>(self, about: impl Hash, work: u64) -> Option<CacheSlot<'a, T>> {
        self.is_worth_caching(work).then(|| CacheSlot::new(self, about))
    }

    /// The slot for something that depends on no query, and so is kept even if caching is disabled.
    pub(crate) fn summary_slot<T: Any>(self, about: impl Hash) -> CacheSlot<'a, T> {
        assert!(self.uses_summaries(), "this search may not use summaries");
        CacheSlot::new(self, about)
    }
}

impl<'a, T: Any> CacheSlot<'a, T> {
    fn new(cache: IndexCacheHandle<'a>, about: impl Hash) -> Self {
        CacheSlot { cache, key: key::hash((TypeId::of::<T>(), about)), kind: Default::default() }
    }
}

impl<T: Any + Send + Sync> CacheSlot<'_, T> {
    /// The entry in this slot, if `fits` accepts it.
    pub fn find(&self, fits: impl FnOnce(&T) -> bool) -> Option<Arc<T>> {
        let (entry, _) = self.cache.caches.entries.get(&self.key)?;
        entry.downcast().ok().filter(|entry| fits(entry))
    }

    /// Removes the entry in this slot.
    pub fn clear(&self) {
        self.cache.caches.entries.remove(&self.key);
    }

    /// Stores an entry, which owns `heap_bytes` bytes on the heap.
    pub fn insert(&self, entry: impl Into<Arc<T>>, heap_bytes: usize) {
        let size_bytes = OVERHEAD_BYTES + size_of::<T>() + heap_bytes;
        self.cache.caches.entries.insert(self.key, (entry.into(), size_bytes));
    }
}
