//! What a node remembers from one search to the next.
//!
//! [`GlobalOrdinals`] give a keyword one number in all of an index's parts, so that nothing is added
//! up by its text. All else is a *note*, which saves a later search some work:
//!
//! | note | keeps | and a search then only |
//! |---|---|---|
//! | [`AggregationCache`] | the states of a query's aggregations | collects the matches that have come or gone |
//! | [`CachingMatcher`] | what a query matches in a segment | strikes out the hidden |
//! | `hits::sorted_docs_cache` | its first matches in an order by fields | sorts those |
//! | `matching::term_visibility` | the hidden docs of a common word | looks up the docs that have changed |
//! | `scoring::champion_list` | the docs that score best for a word | scores those |
//!
//! Global ordinals and notes are each bounded in bytes. Nothing here is ever invalidated. It all describes
//! docs, which never change, and none of it knows what a snapshot is.

mod aggregation_cache;
mod baseline;
mod compressed_doc_set;
mod entry_table;
mod global_ordinals;
mod key;
mod match_cache;

use std::any::Any;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};

use quick_cache::sync::{Cache as Table, DefaultLifecycle};
use quick_cache::{DefaultHashBuilder, OptionsBuilder, Weighter};
use snapdex_query::Request;
use snapdex_schema::FieldId;

pub(crate) use self::aggregation_cache::{AggregationCache, EntryLevel, SavedAggregationState};
pub(crate) use self::compressed_doc_set::DocSetDifference;
pub(crate) use self::global_ordinals::{GlobalOrdinals, NULL_ORDINAL, first_batch};
pub(crate) use self::key::CacheKey;
pub use self::key::of_query as query_key;
pub(crate) use self::match_cache::CachingMatcher;

/// About what global ordinals take for each term.
const BYTES_PER_TERM: usize = 64;
/// About what a note takes.
const TYPICAL_ENTRY_BYTES: usize = 2 << 10;
/// The notes are spread over a lock for each so many bytes, which is also the largest entry. That
/// of a report over all of a node's rows takes a bit for each.
const BYTES_PER_LOCK: usize = 256 << 20;

/// The sizes at which the caches act. They change speed and memory, never an answer.
#[derive(Clone, Copy, Debug)]
pub struct CacheLimits {
    /// What the global ordinals of all fields together may take.
    pub ordinal_bytes: usize,
    /// What all notes together may take.
    pub entry_bytes: usize,
    /// Fewer matches than this are dealt with sooner than a note of them is found and corrected.
    pub min_matches: u64,
    /// How many of a facet's groups are kept, beyond those that were asked for.
    pub spare_groups: usize,
    /// What one search's groups may take in one share. Beyond that they are read in pages.
    pub group_bytes: usize,
}

impl Default for CacheLimits {
    fn default() -> Self {
        CacheLimits {
            ordinal_bytes: 256 << 20,
            entry_bytes: 256 << 20,
            min_matches: 512,
            spare_groups: 128,
            group_bytes: 1 << 30,
        }
    }
}

/// One node's caches, for all its indexes.
pub struct SearchCaches {
    limits: CacheLimits,
    ordinals: Arc<OrdinalsByField>,
    entries: Table<u64, ValueWithSize<dyn Any + Send + Sync>, ByteSizeWeighter>,
    hits: AtomicU64,
    misses: AtomicU64,
}

/// How the caches are doing.
#[derive(Clone, Copy, Debug)]
pub struct CacheStatistics {
    /// How many aggregations were answered from earlier counts.
    pub hits: u64,
    /// How many could have been, but were counted in full.
    pub misses: u64,
    /// What the notes take.
    pub entry_bytes: u64,
    /// What the global ordinals take.
    pub ordinal_bytes: u64,
}

/// The caches, as a search of one index sees them.
#[derive(Clone, Copy)]
pub struct CacheHandle<'a> {
    caches: &'a SearchCaches,
    index: u64,
    /// Whether notes are used and made.
    is_enabled: bool,
}

impl SearchCaches {
    /// Empty caches.
    pub fn new(limits: CacheLimits) -> Self {
        SearchCaches {
            limits,
            ordinals: table(64, limits.ordinal_bytes, 1).into(),
            entries: table(
                limits.entry_bytes / TYPICAL_ENTRY_BYTES,
                limits.entry_bytes,
                limits.entry_bytes / BYTES_PER_LOCK,
            ),
            hits: AtomicU64::new(0),
            misses: AtomicU64::new(0),
        }
    }

    /// For a search of the index with this number. If two had one number, they would only be slower.
    pub fn of_index(&self, index: u64, is_enabled: bool) -> CacheHandle<'_> {
        CacheHandle { caches: self, index, is_enabled }
    }

    /// The figures so far.
    pub fn report(&self) -> CacheStatistics {
        CacheStatistics {
            hits: self.hits.load(Ordering::Relaxed),
            misses: self.misses.load(Ordering::Relaxed),
            entry_bytes: self.entries.weight(),
            ordinal_bytes: self.ordinals.weight(),
        }
    }
}

impl CacheHandle<'_> {
    /// The same, for a request that may forbid notes.
    pub(crate) fn for_request(self, request: &Request) -> Self {
        CacheHandle { is_enabled: self.is_enabled && request.uses_cache, ..self }
    }

    pub(crate) fn limits(&self) -> &CacheLimits {
        &self.caches.limits
    }

    /// A field's global ordinals. If so many terms would not fit, they are private to the search.
    pub(crate) fn global_ordinals(&self, field: FieldId, terms: usize) -> GlobalOrdinalsHandle {
        if terms >= self.caches.limits.ordinal_bytes / BYTES_PER_TERM {
            return GlobalOrdinalsHandle::private();
        }
        let key = (self.index, field);
        let (ordinals, weighed_bytes) =
            self.caches.ordinals.get(&key).unwrap_or_else(|| (GlobalOrdinals::new(true).into(), 0));
        GlobalOrdinalsHandle {
            ordinals,
            weighed_bytes,
            home: Some((self.caches.ordinals.clone(), key)),
        }
    }
}

type OrdinalsByField = Table<(u64, FieldId), ValueWithSize<GlobalOrdinals>, ByteSizeWeighter>;

/// Global ordinals in use. They grow meanwhile, so they are weighed again when this is dropped. If
/// they no longer fit, the next search starts new ones.
pub(crate) struct GlobalOrdinalsHandle {
    ordinals: Arc<GlobalOrdinals>,
    weighed_bytes: usize,
    home: Option<(Arc<OrdinalsByField>, (u64, FieldId))>,
}

impl GlobalOrdinalsHandle {
    /// Ordinals that no other search will see.
    pub fn private() -> Self {
        GlobalOrdinalsHandle {
            ordinals: GlobalOrdinals::new(false).into(),
            weighed_bytes: 0,
            home: None,
        }
    }

    pub fn is_private(&self) -> bool {
        self.home.is_none()
    }

    /// What tells them from all others that are shared.
    pub fn serial(&self) -> Option<u64> {
        self.home.as_ref().map(|_| self.ordinals.serial)
    }
}

impl std::ops::Deref for GlobalOrdinalsHandle {
    type Target = GlobalOrdinals;

    fn deref(&self) -> &GlobalOrdinals {
        &self.ordinals
    }
}

impl Drop for GlobalOrdinalsHandle {
    fn drop(&mut self) {
        let size_bytes = self.ordinals.size_bytes();
        if let Some((home, key)) = &self.home
            && size_bytes.abs_diff(self.weighed_bytes) > self.weighed_bytes / 16
        {
            home.insert(*key, (self.ordinals.clone(), size_bytes));
        }
    }
}

/// A value, and how many bytes it took when it was put in.
type ValueWithSize<T> = (Arc<T>, usize);

#[derive(Clone)]
struct ByteSizeWeighter;

impl<K, T: ?Sized> Weighter<K, ValueWithSize<T>> for ByteSizeWeighter {
    fn weight(&self, _: &K, &(_, size_bytes): &ValueWithSize<T>) -> u64 {
        size_bytes.max(1) as u64
    }
}

fn table<K: Eq + std::hash::Hash, T: ?Sized>(
    entries: usize,
    size_bytes: usize,
    locks: usize,
) -> Table<K, ValueWithSize<T>, ByteSizeWeighter> {
    let options = (OptionsBuilder::new().shards(locks.max(1)))
        .estimated_items_capacity(entries.max(1))
        .weight_capacity(size_bytes as u64)
        .build()
        .expect("both capacities are given");
    Table::with_options(
        options,
        ByteSizeWeighter,
        DefaultHashBuilder::default(),
        DefaultLifecycle::default(),
    )
}
