//! Caches a query's first matches in a segment for one sort order, so that a popular page is not
//! sorted again.
//!
//! Neither what a query matches in a segment nor the order of its fields depends on the snapshot.
//! So the first matches are kept, hidden or not, with some to spare. If enough of them are visible,
//! then no other doc of the segment can be a hit. For an order by score, see
//! `scoring::champion_list`.

use std::sync::atomic::{AtomicU64, Ordering};

use snapdex_query::Request;
use snapdex_schema::Result;
use snapdex_segment::{Doc, PartId};

use super::pruning::PartMatches;
use crate::cache::{CacheKey, IndexCacheHandle};
use crate::doc_set::DocSet;
use crate::lazy_doc_set::LazyDocSet;
use crate::matching::{Filter, LazyMatches, find_all};

/// For a longer page than this, nothing is kept.
const MAX_HITS: usize = 128;
/// In a table that is used as a queue, the first docs become hidden one after another. Beyond this
/// many, the cached docs are not worth skipping.
const MAX_DOCS: usize = 1024;
/// Finding the first docs means finding all the matches. That is done once the searches that missed
/// the cache have spent one unit of work for every this many matches.
const MATCHES_PER_WORK: u64 = 16;

/// Finds the cached first docs of one request, part by part.
pub(super) struct SortedDocsCache<'a> {
    request: &'a Request,
    cache: IndexCacheHandle<'a>,
    hits: usize,
    key: CacheKey,
}

struct SortedDocsCacheEntry {
    part: PartId,
    key: CacheKey,
    /// In ascending order of doc. There are none at first, since most pages are never asked for
    /// again.
    docs: Vec<Doc>,
    /// The work spent so far by searches for which `docs` was not enough.
    work: AtomicU64,
}

impl<'a> SortedDocsCache<'a> {
    /// All the matches of the request must have the same score.
    pub fn new(request: &'a Request, cache: IndexCacheHandle<'a>, hits: usize) -> Option<Self> {
        if !(1..=MAX_HITS).contains(&hits) || request.search_after.is_some() {
            return None;
        }
        let mut key = CacheKey::default();
        key.add_query(&request.query);
        key.add_queries(request.post_filter.as_slice());
        key.add_sort(&request.sort);
        key.is_short().then_some(SortedDocsCache { request, cache, hits, key })
    }

    /// Calls `collect` with a subset of `matches` that contains all the part's hits. `sort` must
    /// return the given number of first docs of a set, in ascending order of doc.
    pub fn narrow<'v>(
        &self,
        matches: PartMatches<'v, '_>,
        sort: impl FnOnce(PartMatches, usize) -> Result<Vec<Doc>>,
        collect: impl FnOnce(PartMatches<'v, '_>) -> Result<()>,
    ) -> Result<()> {
        let PartMatches { view, part, count, .. } = matches;
        let Request { query, post_filter, .. } = self.request;
        let address = view.part().address();
        let docs = part.reader.len();
        let is_fit = view.part().segment().is_some() && 2 * view.count() >= docs.into();
        // With few matches, looking for a cache entry is no quicker than sorting them.
        let is_fit = is_fit && count >= 4 * self.hits as u64;
        let Some(slot) = self.cache.slot((address, &self.key), count).filter(|_| is_fit) else {
            return collect(matches);
        };
        let insert = |docs: Vec<Doc>, work: u64| {
            let heap_bytes = self.key.len() + size_of_val(&docs[..]);
            let key = self.key.clone();
            slot.insert(
                SortedDocsCacheEntry { part: view.part().id(), key, docs, work: work.into() },
                heap_bytes,
            );
        };
        let entry = slot
            .find(|it: &SortedDocsCacheEntry| it.part.address() == address && it.key == self.key);

        let mut visible = entry.as_ref().map_or(Vec::new(), |entry| entry.docs.clone());
        view.retain(&mut visible);
        if visible.len() >= self.hits {
            let count = visible.len() as u64;
            let docs = LazyDocSet::from(DocSet::List { max_len: visible.len(), docs: visible });
            let docs = &LazyMatches::new(part, view, &docs, query);
            return collect(PartMatches { docs, count, ..matches });
        }

        let before = part.deadline.spent();
        collect(matches)?;
        let spent = part.deadline.spent() - before;
        let Some(entry) = entry else {
            insert(Vec::new(), spent);
            return Ok(());
        };
        let depth = 2 * entry.docs.len().max(self.hits + 4);
        let work = entry.work.fetch_add(spent, Ordering::Relaxed) + spent;
        if work >= count / MATCHES_PER_WORK && depth <= MAX_DOCS {
            let filters = post_filter.iter().chain([query]).map(|query| part.filter(query));
            let filter = Filter::and(filters.collect::<Result<_>>()?);
            let all = LazyDocSet::from(find_all(filter, docs, part.deadline)?);
            let docs = &LazyMatches::new(part, view, &all, query);
            insert(sort(PartMatches { docs, count: all.len(), ..matches }, depth)?, 0);
        }
        Ok(())
    }
}
