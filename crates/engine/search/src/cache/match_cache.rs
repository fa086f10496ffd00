//! Caches a query's matches in each segment, like Lucene's `LRUQueryCache`.
//!
//! What a query matches in a segment never changes. Only the visibility of those docs does. So the
//! cached matches include hidden docs, and each search removes those that its own view hides.
//!
//! Only queries that have to test docs are cached. A term's postings are such a list already.
//!
//! The matches of a single term are not listed at all: its [`TermHiddenDocs`] stands for them. A
//! disjunction of terms is split into its commonest term and the matches without that term, and
//! only the latter are listed.

use std::borrow::Cow;
use std::sync::Arc;

use snapdex_query::{Bool, Query};
use snapdex_schema::{FieldId, Mapping, Result};
use snapdex_segment::{Part, View};

use super::compressed_doc_set::CompressedDocSet;
use super::{IndexCacheHandle, PerSegmentCache, SegmentResult, key};
use crate::doc_set::DocSet;
use crate::lazy_doc_set::{LazyDocSet, TermHiddenDocs};
use crate::matching::{QueryCompiler, count, find, find_all, is_worth_counting};

/// A disjunction with more clauses than this is not split, since no one of them is likely to
/// dominate.
const MAX_CLAUSES_TO_SPLIT: usize = 8;

/// Finds the matches of one query, part by part.
pub(crate) struct CachingMatcher<'a> {
    query: Cow<'a, Query>,
    cache: IndexCacheHandle<'a>,
    /// A term whose docs all match.
    term: Option<(FieldId, &'a str)>,
    /// Finds the matches that lack the term, if there can be any.
    others: Option<Box<CachingMatcher<'a>>>,
    /// Present if the matches are to be cached.
    cached: Option<PerSegmentCache<'a, SegmentMatches>>,
    /// Whether the matches may be only [counted](LazyDocSet::counted).
    may_count: bool,
}

/// The matches of one segment, hidden or not, if there are any.
#[derive(Clone)]
struct SegmentMatches(Option<Arc<CompressedDocSet>>);

impl SegmentResult for SegmentMatches {
    fn heap_bytes(&self) -> usize {
        self.0.as_ref().map_or(0, |docs| 2 * size_of::<CompressedDocSet>() + docs.size_bytes())
    }
}

impl<'a> CachingMatcher<'a> {
    pub fn new(
        query: &'a Query,
        mapping: &Mapping,
        views: &[View],
        cache: IndexCacheHandle<'a>,
    ) -> Self {
        let mut matcher = CachingMatcher::without_splitting(Cow::Borrowed(query), mapping, cache);
        let may_split = cache.is_enabled || views.iter().any(|view| cache.may_summarise(view));
        if let Query::Word { field, word: term, .. } = query {
            matcher.term = Some((*field, term));
        } else if let Some((term, others)) = may_split.then(|| split(query, views)).flatten() {
            matcher.term = Some(term);
            matcher.others =
                Some(CachingMatcher::without_splitting(Cow::Owned(others), mapping, cache).into());
        }
        matcher
    }

    fn without_splitting(
        query: Cow<'a, Query>,
        mapping: &Mapping,
        cache: IndexCacheHandle<'a>,
    ) -> Self {
        let cached = (!key::has_postings_already(&query, mapping))
            .then(|| PerSegmentCache::open(cache, |key| key.add_query(&query)))
            .flatten();
        CachingMatcher { query, cache, term: None, others: None, cached, may_count: false }
    }

    /// With `may_count`, the matcher only counts a part's matches when that is much cheaper than
    /// listing them.
    pub fn counting(self, may_count: bool) -> Self {
        CachingMatcher { may_count, ..self }
    }

    /// The visible matches of a part.
    pub fn find(&self, part: QueryCompiler, view: &View) -> Result<LazyDocSet> {
        if let Some((field, term)) = self.term
            && let Some(postings) = part.postings(field, term)?
            && let Some(visibility) =
                TermHiddenDocs::take(part, (field, term), &postings, view, self.cache)?
        {
            return Ok(match &self.others {
                Some(others) => LazyDocSet::of_term_or(visibility, view, others.list(part, view)?),
                None => LazyDocSet::of_term(visibility, view),
            });
        }
        self.list(part, view)
    }

    fn list(&self, part: QueryCompiler, view: &View) -> Result<LazyDocSet> {
        let docs = u64::from(part.reader.len());
        // Where most docs are hidden, it is cheaper not to test them.
        let is_fit = matches!(view.part(), Part::Segment(_)) && 2 * view.count() >= docs;
        let cached = self.cached.as_ref().filter(|_| is_fit);
        if let Some(SegmentMatches(docs)) = cached.and_then(|it| it.get(view.part())) {
            let Some(docs) = docs else { return Ok(DocSet::new(0).into()) };
            part.deadline.spend(docs.size_bytes())?;
            return Ok(docs.visible(view).into());
        }
        let before = part.deadline.spent();
        let filter = part.filter(&self.query)?;
        if self.may_count && is_worth_counting(&filter, view)? {
            return count(filter, view, part.deadline).map(LazyDocSet::counted);
        }
        let Some(cached) = cached else {
            return find(filter, view, part.deadline).map(LazyDocSet::from);
        };
        let mut matches = find_all(filter, part.reader.len(), part.deadline)?.compact();
        let docs = (matches.len() > 0).then(|| CompressedDocSet::new(&matches).into());
        cached.insert(view.part(), SegmentMatches(docs), part.deadline.spent() - before);
        matches.keep_visible(view);
        Ok(matches.into())
    }
}

/// A disjunction's commonest term, and a query for its matches that lack that term.
fn split<'a>(query: &'a Query, views: &[View]) -> Option<((FieldId, &'a str), Query)> {
    let clauses = if let Query::DisMax { queries, .. } = query {
        queries
    } else if let Query::Bool(Bool { must, filter, should, must_not, minimum_should_match: 1 }) =
        query
        && [must, filter, must_not].iter().all(|clauses| clauses.is_empty())
    {
        should
    } else {
        return None;
    };
    if !(2..=MAX_CLAUSES_TO_SPLIT).contains(&clauses.len()) {
        return None;
    }
    let largest = views.iter().map(View::part).max_by_key(|part| part.len())?.reader();
    let terms = clauses.iter().enumerate().filter_map(|(place, clause)| {
        let Query::Word { field, word: term, .. } = clause else { return None };
        let dictionary = largest.terms(*field);
        // Any term will do, so one that cannot be read is left for the search itself to fail on.
        let docs = dictionary.doc_count(dictionary.find(term).ok()??).ok()?;
        Some((docs, place, (*field, term.as_str())))
    });
    let (_, place, term) = terms.max()?;
    let mut should = clauses.clone();
    let must_not = vec![should.remove(place)];
    Some((term, Query::Bool(Bool { should, must_not, minimum_should_match: 1, ..Bool::default() })))
}
