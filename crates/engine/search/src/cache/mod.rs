//! What a node caches from one search to the next.
//!
//! [`GlobalOrdinals`] give a keyword the same number in all parts of an index, so that nothing is
//! counted by its text. All other cache entries live in one table, and each saves a later search
//! some work:
//!
//! | cache | stores | so that a search only |
//! |---|---|---|
//! | [`AggregationCache`] | the states of a query's aggregations | collects the matches that were added or removed |
//! | [`match_cache`] | a query's matches in a segment | removes the hidden docs |
//! | `hits::sorted_docs_cache` | a query's first matches in a sort by fields | merges those lists |
//! | `hits::source_cache` | the `_source` of a query's last page | reads the rows that are new on it |
//! | [`term_visibility`] | the hidden docs of a common term | looks up the docs that have changed |
//! | `scoring::champion_list` | the docs that score best for a term | scores those docs |
//!
//! The table also holds the [summaries](crate::summary) of heavy terms, which are not results of
//! queries.
//!
//! The global ordinals and the table of entries each have a limit in bytes. Nothing here is ever
//! invalidated: entries describe docs, which never change, and no entry depends on a snapshot.

mod aggregation_cache;
mod baseline;
mod compressed_doc_set;
mod entry_table;
mod global_ordinals;
mod key;
mod match_cache;
mod per_segment;
mod term_visibility;

use std::any::Any;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};

use quick_cache::sync::{Cache as Table, DefaultLifecycle};
use quick_cache::{DefaultHashBuilder, OptionsBuilder, Weighter};
use snapdex_query::Request;
use snapdex_schema::FieldId;
use snapdex_segment::View;

pub(crate) use self::aggregation_cache::{
    AggregationCache, CacheEntryLevel, SavedAggregationState, min_lasting_size,
};
pub(crate) use self::baseline::DocSetCorrections;
pub(crate) use self::compressed_doc_set::DocSetDifference;
pub(crate) use self::entry_table::CacheSlot;
pub(crate) use self::global_ordinals::{GlobalOrdinals, NULL_ORDINAL, first_batch};
pub(crate) use self::key::CacheKey;
pub use self::key::of_query as query_key;
pub(crate) use self::match_cache::CachingMatcher;
pub(crate) use self::per_segment::{PerSegmentCache, SegmentResult};
pub(crate) use self::term_visibility::{visible_among, visible_docs};

/// The typical memory that global ordinals use per term.
const BYTES_PER_TERM: usize = 64;
/// The typical size of a cache entry.
const TYPICAL_ENTRY_BYTES: usize = 2 << 10;
/// The table of entries has one lock for every this many bytes, which is also the size of the
/// largest entry. An aggregation over all of a node's rows takes one bit per row.
const BYTES_PER_LOCK: usize = 256 << 20;
/// The summaries of one shape take at most this fraction of the table, and at most this much.
const ENTRY_BYTES_PER_SUMMARY_BYTE: usize = 16;
const MAX_SUMMARY_BYTES: usize = BYTES_PER_LOCK / 4;

/// The limits of the caches. They affect speed and memory, never an answer.
#[derive(Clone, Copy, Debug)]
pub struct CacheLimits {
    /// The most memory for the global ordinals of all fields together.
    pub ordinal_bytes: usize,
    /// The most memory for all cache entries together.
    pub entry_bytes: usize,
    /// With fewer matches than this, processing them is quicker than finding and correcting a cache
    /// entry.
    pub min_matches: u64,
    /// How many extra groups of a `terms` are cached, beyond those that were requested.
    pub spare_groups: usize,
    /// The most memory for one search's groups in one leaf. Beyond that, the groups are read in
    /// pages.
    pub group_bytes: usize,
    /// When heavy terms are summarised.
    pub summaries: SummaryLimits,
}

/// When summaries are built, and how fast. They affect speed, never an answer.
#[derive(Clone, Copy, Debug)]
pub struct SummaryLimits {
    /// With fewer docs, counting a term's rows is as quick as correcting a summary.
    pub min_term_docs: u64,
    /// A smaller segment is merged too soon.
    pub min_segment_docs: u32,
    /// How many searches must have wanted the summaries of a shape before any is built.
    pub min_misses: u64,
    /// How many rows are summarised for each row that a search has read for want of a summary.
    pub pace: u64,
}

impl SummaryLimits {
    /// The limits of a node.
    pub const DEFAULT: Self =
        SummaryLimits { min_term_docs: 2048, min_segment_docs: 1 << 18, min_misses: 16, pace: 1 };
    /// For tests: the first search that could use a summary builds them all.
    pub const EAGER: Self =
        SummaryLimits { min_term_docs: 2, min_segment_docs: 1, min_misses: 1, pace: 1 << 16 };
}

impl Default for CacheLimits {
    fn default() -> Self {
        CacheLimits {
            ordinal_bytes: 256 << 20,
            entry_bytes: 256 << 20,
            min_matches: 512,
            spare_groups: 128,
            group_bytes: 1 << 30,
            summaries: SummaryLimits::DEFAULT,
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
    summary_hits: AtomicU64,
    visibility_hits: AtomicU64,
}

/// Counters and sizes of the caches, for metrics.
#[derive(Clone, Copy, Debug)]
pub struct CacheStatistics {
    /// How many aggregations were answered from earlier counts.
    pub hits: u64,
    /// How many aggregations were eligible for the cache, but had to be counted in full.
    pub misses: u64,
    /// How many aggregations and rankings were answered from summaries.
    pub summary_hits: u64,
    /// How often a term's hidden docs came from a summary.
    pub visibility_hits: u64,
    /// The memory that cache entries and summaries use.
    pub entry_bytes: u64,
    /// The memory that global ordinals use.
    pub ordinal_bytes: u64,
}

/// A handle on the node's caches, for a search of one index.
#[derive(Clone, Copy)]
pub struct IndexCacheHandle<'a> {
    caches: &'a SearchCaches,
    index: u64,
    /// Whether cache entries are read and written. Global ordinals are used either way.
    is_enabled: bool,
    /// A hash of the request's restriction, so that each tenant has its own cached aggregations.
    restriction_key: u64,
    summary_use: SummaryUse,
}

/// What a search may take from summaries.
#[derive(Clone, Copy, PartialEq)]
enum SummaryUse {
    Nothing,
    Hits,
    HitsAndAggregations,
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
            summary_hits: AtomicU64::new(0),
            visibility_hits: AtomicU64::new(0),
        }
    }

    /// A handle for the index with this number. If two indexes had the same number, searches would
    /// be slower but still correct.
    pub fn of_index(&self, index: u64, is_enabled: bool) -> IndexCacheHandle<'_> {
        IndexCacheHandle {
            caches: self,
            index,
            is_enabled,
            restriction_key: 0,
            summary_use: SummaryUse::Nothing,
        }
    }

    /// Changes the most memory for all cache entries, and evicts those that no longer fit.
    pub fn set_entry_bytes(&self, entry_bytes: usize) {
        if self.entries.capacity() != entry_bytes as u64 {
            self.entries.set_capacity(entry_bytes as u64);
        }
    }

    /// The current statistics.
    pub fn report(&self) -> CacheStatistics {
        CacheStatistics {
            hits: self.hits.load(Ordering::Relaxed),
            misses: self.misses.load(Ordering::Relaxed),
            summary_hits: self.summary_hits.load(Ordering::Relaxed),
            visibility_hits: self.visibility_hits.load(Ordering::Relaxed),
            entry_bytes: self.entries.weight(),
            ordinal_bytes: self.ordinals.weight(),
        }
    }
}

impl IndexCacheHandle<'_> {
    /// This handle, disabled if the request forbids caching.
    pub(crate) fn for_request(self, request: &Request) -> Self {
        let is_enabled = self.is_enabled && request.uses_cache;
        let summary_use =
            if is_enabled || request.restriction.is_some() || self.max_summary_bytes() == 0 {
                SummaryUse::Nothing
            } else if request.aggregations.is_empty() {
                SummaryUse::Hits
            } else {
                SummaryUse::HitsAndAggregations
            };
        IndexCacheHandle {
            is_enabled,
            summary_use,
            restriction_key: request.restriction.as_ref().map_or(0, key::of_query),
            ..self
        }
    }

    pub(crate) fn uses_summaries(&self) -> bool {
        self.summary_use != SummaryUse::Nothing
    }

    /// Whether the search's aggregations over a part may come from a summary, so that the matches of
    /// a term need not be listed.
    fn may_summarise(&self, view: &View) -> bool {
        self.summary_use == SummaryUse::HitsAndAggregations
            && view.part().len() >= self.limits().summaries.min_segment_docs
    }

    /// The most memory for the summaries of one shape.
    pub(crate) fn max_summary_bytes(&self) -> usize {
        (self.caches.entries.capacity() as usize / ENTRY_BYTES_PER_SUMMARY_BYTE)
            .min(MAX_SUMMARY_BYTES)
    }

    pub(crate) fn record_summary_hit(&self) {
        self.caches.summary_hits.fetch_add(1, Ordering::Relaxed);
    }

    fn record_visibility_hit(&self) {
        self.caches.visibility_hits.fetch_add(1, Ordering::Relaxed);
    }

    /// Tells apart the entries of different indexes and tenants, so that they do not displace each other.
    pub(crate) fn scope(&self) -> (u64, u64) {
        (self.index, self.restriction_key)
    }

    pub(crate) fn limits(&self) -> &CacheLimits {
        &self.caches.limits
    }

    /// A field's global ordinals. If `terms` terms would not fit the cache, the ordinals are
    /// private to the search.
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

/// Global ordinals that a search is using. They grow during the search, so their size is updated
/// when the handle is dropped. If they no longer fit the cache, the next search starts new ones.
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

    /// A number that identifies these ordinals among all shared ones. It is `None` if they are
    /// private.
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
