//! Caches a query's first matches in each segment for one sort order, so that a popular page is not
//! sorted again.
//!
//! Neither what a query matches in a segment nor the order of its fields depends on the snapshot.
//! So the first matches are kept, hidden or not, with some to spare. If enough of them are visible,
//! then no other doc of the segment can be a hit. For an order by score, see
//! `scoring::champion_list`.

use std::hash::Hash;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};

use snapdex_query::Request;
use snapdex_schema::Result;
use snapdex_segment::{Doc, View};

use super::ordered_keys::{BY_PRIMARY_KEY, ordered_keys};
use super::pruning::{PartMatches, offer_by_field};
use super::sort_column::SortColumn;
use super::top_k::TopK;
use crate::cache::{IndexCacheHandle, PerSegmentCache, SegmentResult};
use crate::lazy_doc_set::LazyDocSet;
use crate::matching::{Filter, LazyMatches, find_all};
use crate::ordered_key::OrderedKey;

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
    hits: usize,
    score: f32,
    segments: PerSegmentCache<'a, Arc<FirstDocs>>,
}

#[derive(Default)]
struct FirstDocs {
    /// In the order of their keys. Any other match has a later key. There are none at first, since
    /// most pages are never asked for again.
    docs: Vec<(OrderedKey, Doc)>,
    /// Whether there is no other match.
    are_all: bool,
    /// The work spent so far by searches for which `docs` was not enough.
    work: AtomicU64,
}

impl SegmentResult for Arc<FirstDocs> {
    fn heap_bytes(&self) -> usize {
        let keys = self.docs.iter().map(|(key, _)| key.bytes().len());
        2 * size_of::<FirstDocs>() + size_of_val(&self.docs[..]) + keys.sum::<usize>()
    }
}

impl<'a> SortedDocsCache<'a> {
    /// All the matches of the request must have this score.
    pub fn new(
        request: &'a Request,
        cache: IndexCacheHandle<'a>,
        hits: usize,
        score: f32,
    ) -> Option<Self> {
        if !(1..=MAX_HITS).contains(&hits) || request.search_after.is_some() {
            return None;
        }
        let segments = PerSegmentCache::open(cache, |key| {
            key.add_query(&request.query);
            key.add_queries(request.post_filter.as_slice());
            key.add_sort(&request.sort);
            score.to_bits().hash(key);
        })?;
        Some(SortedDocsCache { request, hits, score, segments })
    }

    /// The part's hits whose keys are not beyond `threshold`, if the cached docs are known to include them.
    pub fn hits(
        &self,
        view: &View,
        threshold: Option<&OrderedKey>,
    ) -> Option<Vec<&(OrderedKey, Doc)>> {
        let first = self.segments.get(view.part())?;
        let is_within = |key: &OrderedKey| threshold.is_none_or(|threshold| key <= threshold);
        let within = &first.docs[..first.docs.iter().take_while(|it| is_within(&it.0)).count()];
        // No branch depends on the view here, so its cache misses overlap.
        let are_visible = Vec::from_iter(within.iter().map(|&(_, doc)| view.contains(doc)));
        let mut visible =
            Vec::from_iter(within.iter().zip(are_visible).filter(|it| it.1).map(|it| it.0));
        let Some(&(last, _)) = visible.get(self.hits - 1) else {
            return (first.are_all || within.len() < first.docs.len()).then_some(visible);
        };
        visible.truncate(
            self.hits + visible[self.hits..].iter().take_while(|it| it.0 == *last).count(),
        );
        Some(visible)
    }

    /// Records the work that a part's hits took without the cache, and finds its first docs if that is
    /// now worthwhile.
    pub fn record_miss(&self, matches: PartMatches, spent: u64) -> Result<()> {
        let PartMatches { view, part, count, .. } = matches;
        if view.part().segment().is_none() || 2 * view.count() < part.reader.len().into() {
            return Ok(());
        }
        let Some(first) = self.segments.get(view.part()) else {
            let none = FirstDocs { work: spent.into(), ..FirstDocs::default() };
            self.segments.insert(view.part(), none.into(), count);
            return Ok(());
        };
        let depth = 2 * first.docs.len().max(self.hits + 4);
        let work = first.work.fetch_add(spent, Ordering::Relaxed) + spent;
        if work >= count / MATCHES_PER_WORK && depth <= MAX_DOCS {
            self.segments.insert(view.part(), self.find(matches, depth)?.into(), count);
        }
        Ok(())
    }

    fn find(&self, matches: PartMatches, depth: usize) -> Result<FirstDocs> {
        let PartMatches { view, part, .. } = matches;
        let Request { query, post_filter, sort, .. } = self.request;
        let filters = post_filter.iter().chain([query]).map(|query| part.filter(query));
        let filter = Filter::and(filters.collect::<Result<_>>()?);
        let all = LazyDocSet::from(find_all(filter, part.reader.len(), part.deadline)?);

        let keys = sort.iter().chain([BY_PRIMARY_KEY]);
        let columns = keys.filter_map(|key| SortColumn::open(key, part).transpose());
        let mut top = TopK::new(depth, columns.collect::<Result<_>>()?, None, None);
        let docs = &LazyMatches::new(part, view, &all, query);
        offer_by_field(&mut top, PartMatches { docs, count: all.len(), ..matches }, query)?;
        let docs = Vec::from_iter(top.finish()?.iter().map(|entry| entry.doc));

        let keys = ordered_keys(sort, part, &docs, &vec![self.score; docs.len()])?;
        let mut docs = Vec::from_iter(keys.into_iter().zip(docs));
        docs.sort_unstable();
        Ok(FirstDocs { are_all: docs.len() as u64 == all.len(), docs, work: 0.into() })
    }
}
