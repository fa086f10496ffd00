//! One cache entry that holds a result for each segment.
//!
//! A lookup takes several cache misses, which is about what searching a small segment costs. With one
//! lookup for all the segments, the small ones are worth caching too. A search then works only on the
//! segments that are new since the last.

use std::any::Any;
use std::cell::{Cell, RefCell};
use std::sync::Arc;

use snapdex_segment::{Part, PartId};

use super::entry_table::CacheSlot;
use super::{CacheKey, IndexCacheHandle};

/// A result that depends only on a key and a segment. It should be cheap to clone.
pub(crate) trait SegmentResult: Any + Clone + Send + Sync {
    /// The memory that it owns.
    fn heap_bytes(&self) -> usize;
}

/// The results for one key. New ones are published when this is dropped.
pub(crate) struct PerSegmentCache<'a, T: SegmentResult> {
    cache: IndexCacheHandle<'a>,
    slot: CacheSlot<'a, PerSegmentEntry<T>>,
    key: CacheKey,
    entry: Option<Arc<PerSegmentEntry<T>>>,
    new: RefCell<Vec<(PartId, T)>>,
    /// What the new results took to compute.
    work: Cell<u64>,
}

struct PerSegmentEntry<T> {
    key: CacheKey,
    results: Box<[(PartId, T)]>,
}

impl<'a, T: SegmentResult> PerSegmentCache<'a, T> {
    /// It is `None` if caching is disabled, or the key is too long.
    pub fn open(
        cache: IndexCacheHandle<'a>,
        write_key: impl FnOnce(&mut CacheKey),
    ) -> Option<Self> {
        let mut key = cache.is_enabled.then(|| CacheKey(Vec::with_capacity(256)))?;
        write_key(&mut key);
        let slot = cache.slot((cache.index, &key), u64::MAX).filter(|_| key.is_short())?;
        let entry = slot.find(|it: &PerSegmentEntry<T>| it.key == key);
        Some(PerSegmentCache {
            cache,
            slot,
            key,
            entry,
            new: RefCell::default(),
            work: Cell::new(0),
        })
    }

    /// The result that an earlier search has left for a segment.
    pub fn get(&self, segment: &Part) -> Option<&T> {
        let mut results = self.entry.as_ref()?.results.iter();
        results.find(|(id, _)| id.address() == segment.address()).map(|(_, result)| result)
    }

    /// Adds or replaces a segment's result, which took `work` to compute.
    pub fn insert(&self, segment: &Part, result: T, work: u64) {
        assert!(segment.segment().is_some(), "a tail's results change as it grows");
        self.work.set(self.work.get() + work);
        self.new.borrow_mut().push((segment.id(), result));
    }
}

impl<T: SegmentResult> Drop for PerSegmentCache<'_, T> {
    fn drop(&mut self) {
        let new = self.new.take();
        if new.is_empty() || self.entry.is_none() && !self.cache.is_worth_caching(self.work.get()) {
            return;
        }
        // The segments that this search did not read may belong to other shards or snapshots.
        let old = self.entry.iter().flat_map(|entry| &entry.results);
        let is_kept = |(id, _): &&(PartId, T)| id.exists() && new.iter().all(|it| it.0 != *id);
        let mut results = Vec::from_iter(old.filter(is_kept).cloned());
        results.extend(new);
        let heap_bytes = self.key.len()
            + size_of_val(&results[..])
            + results.iter().map(|(_, result)| result.heap_bytes()).sum::<usize>();
        self.slot
            .insert(PerSegmentEntry { key: self.key.clone(), results: results.into() }, heap_bytes);
    }
}
