//! One table for notes of all kinds, so that they compete for the same room.
//!
//! A note is found by a hash, so it must itself say what it is about, and whoever finds it must
//! check that.

use std::any::{Any, TypeId};
use std::hash::Hash;
use std::sync::Arc;

use super::{CacheHandle, key};

/// What the table and the allocator take for each note, beyond the note itself.
const OVERHEAD_BYTES: usize = 128;

/// The place of one note.
pub(crate) struct CacheSlot<'a, T> {
    cache: CacheHandle<'a>,
    key: u64,
    kind: std::marker::PhantomData<T>,
}

impl<'a> CacheHandle<'a> {
    /// Whether notes are kept of things that take so much work to find out, in docs.
    pub(crate) fn is_worth_caching(self, work: u64) -> bool {
        self.is_enabled && work >= self.caches.limits.min_matches
    }

    /// The place for a note about something that takes so much work to find out, in docs. There is
    /// none if nothing is kept, or that is too little.
    pub(crate) fn slot<T: Any>(self, about: impl Hash, work: u64) -> Option<CacheSlot<'a, T>> {
        self.is_worth_caching(work).then(|| {
            let key = key::hash((TypeId::of::<T>(), about));
            CacheSlot { cache: self, key, kind: Default::default() }
        })
    }
}

impl<T: Any + Send + Sync> CacheSlot<'_, T> {
    /// The note that is there, if it `fits`.
    pub fn find(&self, fits: impl FnOnce(&T) -> bool) -> Option<Arc<T>> {
        let (entry, _) = self.cache.caches.entries.get(&self.key)?;
        entry.downcast().ok().filter(|entry| fits(entry))
    }

    /// Removes the note that is there.
    pub fn clear(&self) {
        self.cache.caches.entries.remove(&self.key);
    }

    /// Puts a note there, which has so many bytes on the heap.
    pub fn insert(&self, entry: impl Into<Arc<T>>, heap_bytes: usize) {
        let size_bytes = OVERHEAD_BYTES + size_of::<T>() + heap_bytes;
        self.cache.caches.entries.insert(self.key, (entry.into(), size_bytes));
    }
}
