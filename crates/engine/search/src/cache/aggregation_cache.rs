//! Caches the states of aggregations, in a form that stays useful across writes and merges.
//!
//! An entry holds a set of docs, its [baseline](BaselineDocs), and the states that were computed
//! over exactly those docs. A search compares its matches with the baseline:
//!
//! ```text
//!   counts of the matches = counts of the baseline + counts of the added − counts of the removed
//! ```
//!
//! That holds for any two sets of docs. So an entry serves every snapshot, older or newer, with or
//! without a writer's own changes. Using the wrong entry can make a search slow, but never wrong.
//!
//! An entry is lost when one of its segments is merged away. One that covers more segments needs
//! fewer corrections, but is lost sooner. So a query has up to two, like a full and a differential
//! backup:
//!
//! ```text
//!   segments   ████████ ████████ ████████ ████   ▆▆ ▄   ▂ ▁ tail
//!              ├──────────── full ────────────┤                    counted; lasts for hours
//!              ├──────────────── recent ─────────────┤             the full entry, corrected
//! ```
//!
//! The full entry need not come from the same search. It may cover only some of the leaf's shards,
//! if other nodes searched the rest at the time. A disjunction of terms uses the entry of its
//! commonest term.
//!
//! An entry is rebuilt once the corrections that a new entry would have saved have cost as much as
//! rebuilding it. This is the break-even rule for the ski rental problem (Karlin and others, 1988).

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};

use snapdex_query::Query;
use snapdex_segment::View;

use super::baseline::{BaselineDocs, DocSetCorrections};
use super::entry_table::CacheSlot;
use super::{CacheKey, IndexCacheHandle, key};
use crate::lazy_doc_set::{LazyDocSet, LeafDocs};

/// A full entry covers the largest segments, and leaves out at most one in this many matches.
const MATCHES_PER_LEFT_OUT: u64 = 8;
/// A recent entry covers a segment if the largest is no more than this many times its size.
const MAX_SIZE_RATIO: u32 = 64;
/// A full entry is used if it has at least one in this many matches.
const MATCHES_PER_BASELINE_DOC: u64 = 3;
/// The most full entries for one query, each for a different set of shards. The oldest is evicted.
const MAX_FULL_ENTRIES: usize = 4;
/// The most aggregation states in one entry. The oldest is evicted.
const MAX_STATES: usize = 24;

/// A baseline, and the states that were counted over it.
#[derive(Clone)]
struct AggregationCacheEntry {
    baseline: Arc<BaselineDocs>,
    /// How many rows were counted to make it.
    cost: u64,
    /// How many corrections a new entry would have saved so far.
    avoidable_corrections: Arc<AtomicU64>,
    /// The newest first.
    states: Vec<Arc<(CacheKey, SavedAggregationState)>>,
}

/// A query's full entries, the newest first.
#[derive(Default)]
struct FullAggregationCacheEntries(Vec<Arc<AggregationCacheEntry>>);

/// The cached state of one aggregation over a baseline.
pub(crate) enum SavedAggregationState {
    /// The serialised state. Only the collectors that wrote it can interpret it.
    Bytes(Box<[u8]>),
    /// Its state could not be saved, so it is not worth trying again.
    Uncacheable,
}

/// Names one of a search's two entries.
#[derive(Clone, Copy, PartialEq)]
pub(crate) enum CacheEntryLevel {
    Full,
    Recent,
}

/// One or both of a query's entries, and how one search's matches differ from them.
pub(crate) struct AggregationCache<'a> {
    cache: IndexCacheHandle<'a>,
    views: &'a [View],
    full_slot: CacheSlot<'a, FullAggregationCacheEntries>,
    recent_slot: CacheSlot<'a, AggregationCacheEntry>,
    /// By level. There is at least one.
    entries: [Option<Arc<AggregationCacheEntry>>; 2],
    has_changed: [bool; 2],
    /// From the [last](Self::last_level) entry to the matches.
    pub corrections: DocSetCorrections<'a>,
}

impl<'a> AggregationCache<'a> {
    /// Finds or creates the entries. Returns `None` if caching is disabled, or not worthwhile for
    /// these matches.
    pub fn open(
        cache: IndexCacheHandle<'a>,
        query: &Query,
        matches: &LeafDocs<'a>,
        views: &'a [View],
    ) -> Option<Self> {
        let min_matches = cache.limits().min_matches;
        if !cache.is_worth_caching(matches.len()) {
            return None;
        }
        // Step 1: decide which segments each entry covers. The tail and very small segments are in
        // neither, so they are always counted as corrections.
        let largest = matches.parts().map(|(view, _)| segment_docs(view)).max()?;
        let is_recent = |view: &View| segment_docs(view) > largest / MAX_SIZE_RATIO;
        let in_recent = || matches.parts().filter(|(view, _)| is_recent(view));
        let recent_docs: u64 = in_recent().map(|(_, docs)| docs.len()).sum();
        let small_docs = matches.len() - recent_docs;
        if recent_docs < min_matches.max(small_docs) {
            return None;
        }
        let min_full_size =
            min_lasting_size(in_recent().map(|(view, docs)| (segment_docs(view), docs.len())));
        let in_full = || in_recent().filter(|(view, _)| segment_docs(view) >= min_full_size);

        let term = commonest_term(query, in_full());
        let full_rows = || -> Box<dyn Iterator<Item = (&View, &LazyDocSet)>> {
            match &term {
                Some((_, rows)) => Box::new(rows.parts()),
                None => Box::new(in_full()),
            }
        };
        let query_key = key::of_query(query);
        let full_key = term.as_ref().map_or(query_key, |&(key, _)| key);
        let shards = in_full().fold(0, |key, (view, _)| key::hash((key, view.part().address())));
        let mut opened = AggregationCache {
            cache,
            views,
            full_slot: cache.slot((cache.index, cache.restriction_key, full_key), recent_docs)?,
            recent_slot: cache.slot((cache.restriction_key, query_key, shards), recent_docs)?,
            entries: [None, None],
            has_changed: [false; 2],
            corrections: DocSetCorrections::default(),
        };

        // This is looked up even if the recent entry will do, so that it stays in the cache.
        let full = opened.full_slot.find(|_| true).and_then(|entries| {
            let usable = entries.0.iter().filter(|entry| entry.baseline.is_within(views));
            usable.max_by_key(|entry| entry.baseline.len()).cloned()
        });
        // With more corrections than this, it is quicker to count the matches.
        let max_corrections =
            (matches.len() - recent_docs / (MATCHES_PER_BASELINE_DOC + 1)) as usize;
        let correct = |entry: &AggregationCacheEntry| {
            entry.baseline.corrections(matches, views, max_corrections)
        };

        // Step 2: use the recent entry, unless it is due to be rebuilt.
        if let Some(recent) = opened.recent_slot.find(|entry| entry.baseline.is_within(views))
            && let Some(corrections) = correct(&recent)
            && !recent.charge(corrections.len().saturating_sub(small_docs))
        {
            return Some(AggregationCache { entries: [full, Some(recent)], corrections, ..opened });
        }

        // Step 3: otherwise use the full entry, or start a new one if there is none or it is due
        // too.
        let full_docs: u64 = full_rows().map(|(_, docs)| docs.len()).sum();
        let found = full.and_then(|full| Some((correct(&full)?, full))).filter(|(it, full)| {
            !full.charge(it.removed.len() + full_docs.saturating_sub(full.baseline.len()))
        });
        let Some((corrections, full)) = found else {
            let full = AggregationCacheEntry::new(BaselineDocs::new(full_rows()), full_docs);
            opened.corrections = full.baseline.corrections(matches, views, usize::MAX)?;
            return Some(AggregationCache { entries: [Some(full.into()), None], ..opened });
        };
        if corrections.len().saturating_sub(small_docs) < min_matches {
            return Some(AggregationCache { entries: [Some(full), None], corrections, ..opened });
        }

        // Step 4: the full entry needs many corrections, so save them in a new recent entry.
        let cost = corrections.len().saturating_sub(small_docs) + min_matches;
        let recent = AggregationCacheEntry::new(BaselineDocs::new(in_recent()), cost);
        opened.corrections = recent.baseline.corrections(matches, views, usize::MAX)?;
        Some(AggregationCache { entries: [Some(full), Some(recent.into())], ..opened })
    }

    /// The entry in which an aggregation that has no state is counted.
    pub fn first_level(&self) -> CacheEntryLevel {
        if self.entries[CacheEntryLevel::Full as usize].is_some() {
            CacheEntryLevel::Full
        } else {
            CacheEntryLevel::Recent
        }
    }

    /// The entry that is closest to the matches.
    pub fn last_level(&self) -> CacheEntryLevel {
        if self.entries[CacheEntryLevel::Recent as usize].is_some() {
            CacheEntryLevel::Recent
        } else {
            CacheEntryLevel::Full
        }
    }

    fn entry(&self, level: CacheEntryLevel) -> &AggregationCacheEntry {
        self.entries[level as usize].as_ref().expect("only the first and the last level are used")
    }

    fn entry_mut(&mut self, level: CacheEntryLevel) -> &mut AggregationCacheEntry {
        let entry = self.entries[level as usize].as_mut();
        Arc::make_mut(entry.expect("only the first and the last level are used"))
    }

    /// The docs of an entry's baseline. Some may not be visible, but they can be read.
    pub fn baseline(&self, level: CacheEntryLevel) -> LeafDocs<'a> {
        self.entry(level).baseline.rows(self.views)
    }

    /// The corrections from the full entry's baseline to the recent entry's.
    pub fn full_to_recent(&self) -> DocSetCorrections<'a> {
        let full = &self.entry(CacheEntryLevel::Full).baseline;
        let corrections =
            full.corrections(&self.baseline(CacheEntryLevel::Recent), self.views, usize::MAX);
        corrections.expect("there is no limit on the corrections")
    }

    /// An aggregation's state in the last entry that has one.
    pub fn find(&self, key: &CacheKey) -> Option<(CacheEntryLevel, &SavedAggregationState)> {
        [CacheEntryLevel::Recent, CacheEntryLevel::Full].into_iter().find_map(|level| {
            let states = &self.entries[level as usize].as_ref()?.states;
            states.iter().find(|state| state.0 == *key).map(|state| (level, &state.1))
        })
    }

    /// Counts a cache hit: a cached state has saved a pass.
    pub fn record_hit(&self) {
        self.cache.caches.hits.fetch_add(1, Ordering::Relaxed);
    }

    /// Counts a cache miss: an aggregation had to be computed over the entry's whole baseline.
    pub fn record_miss(&mut self, level: CacheEntryLevel) {
        self.cache.caches.misses.fetch_add(1, Ordering::Relaxed);
        let entry = self.entry_mut(level);
        entry.cost = entry.cost.max(entry.baseline.len());
    }

    /// Keeps a state over an entry's baseline. Other searches see it once it is
    /// [published](Self::publish).
    pub fn insert(&mut self, level: CacheEntryLevel, key: &CacheKey, state: SavedAggregationState) {
        let states = &mut self.entry_mut(level).states;
        states.retain(|state| state.0 != *key);
        states.truncate(MAX_STATES - 1);
        states.insert(0, Arc::new((key.clone(), state)));
        self.has_changed[level as usize] = true;
    }

    pub fn publish(&mut self) {
        let [full, recent] = &self.entries;
        let [is_full_new, is_recent_new] = std::mem::take(&mut self.has_changed);
        if let Some(full) = full.as_ref().filter(|_| is_full_new) {
            self.replace_full(&full.baseline, Some(full.clone()));
        }
        if let Some(recent) = recent.as_ref().filter(|_| is_recent_new) {
            self.recent_slot.insert(recent.clone(), recent.size_bytes());
        }
    }

    /// Makes the next search begin a new entry in place of the last.
    pub fn discard(&mut self) {
        let level = self.last_level();
        self.has_changed[level as usize] = false;
        match level {
            CacheEntryLevel::Full => self.replace_full(&self.entry(level).baseline, None),
            CacheEntryLevel::Recent => self.recent_slot.clear(),
        }
    }

    /// Replaces the full entry that has the same segments as `baseline`, and drops those that are
    /// of no more use.
    fn replace_full(&self, baseline: &BaselineDocs, new: Option<Arc<AggregationCacheEntry>>) {
        let old = self.full_slot.find(|_| true).unwrap_or_default();
        let others =
            old.0.iter().filter(|it| it.baseline.exists() && !it.baseline.has_same_parts(baseline));
        let entries: Vec<_> =
            new.into_iter().chain(others.cloned()).take(MAX_FULL_ENTRIES).collect();
        let size_bytes = entries.iter().map(|entry| entry.size_bytes()).sum();
        self.full_slot.insert(FullAggregationCacheEntries(entries), size_bytes);
    }
}

/// How many docs a view's part has, or 0 if it is a tail.
fn segment_docs(view: &View) -> u32 {
    view.part().segment().map_or(0, |segment| segment.len())
}

/// The size of the smallest segment that a full entry or a summary covers, given each segment's size
/// and number of matches.
pub(crate) fn min_lasting_size(parts: impl Iterator<Item = (u32, u64)>) -> u32 {
    let mut parts = Vec::from_iter(parts);
    let matches: u64 = parts.iter().map(|(_, docs)| docs).sum();
    parts.sort_unstable();
    let mut left_out = 0;
    let needed = parts.iter().find(|(_, docs)| {
        left_out += docs;
        left_out > matches / MATCHES_PER_LEFT_OUT
    });
    // Segments of about that size last as long.
    needed.map_or(0, |(size, _)| size / 2)
}

/// If a large fraction of a query's matches are known to be the docs of one term, returns that
/// term's cache key and its docs.
fn commonest_term<'r>(
    query: &Query,
    matches: impl Iterator<Item = (&'r View, &'r LazyDocSet)>,
) -> Option<(u64, LeafDocs<'r>)> {
    if matches!(query, Query::Word { .. }) {
        return None;
    }
    let mut term_key = None;
    let mut rows = LeafDocs::default();
    let mut all_docs = 0;
    for (view, docs) in matches {
        all_docs += docs.len();
        if let (Some(visibility), _) = docs.visibility_and_others() {
            let (field, term) = visibility.term();
            term_key = term_key.or_else(|| Some(key::of_term(field, term)));
            rows.add(view, LazyDocSet::of_term(visibility.clone(), view));
        }
    }
    term_key.filter(|_| MATCHES_PER_BASELINE_DOC * rows.len() >= all_docs).map(|key| (key, rows))
}

impl AggregationCacheEntry {
    fn new(baseline: BaselineDocs, cost: u64) -> Self {
        AggregationCacheEntry {
            baseline: baseline.into(),
            cost,
            avoidable_corrections: Arc::default(),
            states: Vec::new(),
        }
    }

    /// Adds `corrections` to the entry's avoidable cost, and returns whether it is time to rebuild
    /// the entry. Only the search that crosses the limit gets `true`. Other searches continue to
    /// use this entry meanwhile.
    fn charge(&self, corrections: u64) -> bool {
        let before = self.avoidable_corrections.fetch_add(corrections, Ordering::Relaxed);
        // If the rebuild is cancelled, it is tried again at the next multiple of the limit.
        let limit = self.cost.max(1);
        (before + corrections) / limit > before / limit
    }

    fn size_bytes(&self) -> usize {
        const ENTRY_BYTES: usize = 160;
        const STATE_BYTES: usize = 96;
        let states = self.states.iter().map(|it| match &it.1 {
            SavedAggregationState::Bytes(state) => STATE_BYTES + it.0.0.len() + state.len(),
            SavedAggregationState::Uncacheable => STATE_BYTES + it.0.0.len(),
        });
        ENTRY_BYTES + self.baseline.size_bytes() + states.sum::<usize>()
    }
}
