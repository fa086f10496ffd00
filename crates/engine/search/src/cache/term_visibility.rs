//! Tracks which docs of a segment have a term but are hidden, and so how many are visible.
//!
//! Running a common term's postings past the view reads most of the view's bitmap, and costs more
//! than all the rest of a search. But such a term is also asked about often, and few docs have
//! changed since the last time. So its hidden docs are cached with the view's [`ViewId`](snapdex_segment::ViewId), and the
//! next search looks up only the docs that have changed. Its cost then follows the writes, and not
//! the matches.
//!
//! A [`TermHiddenDocs`] gives the term's document frequency. It also stands for the matches of a
//! query for that term, which need be [listed](TermHiddenDocs::list) only if something has to visit
//! them all.
//!
//! With result caches off, only the densest terms have such records, as [summaries](crate::summary).
//! A search then keeps nothing about its own term. It brings the records of the next few terms in
//! turn up to date instead, so that none falls far behind.

use std::hash::Hash;
use std::sync::Arc;

use snapdex_schema::{FieldId, Result};
use snapdex_segment::{Doc, Part, Postings, View, ViewId};

use super::compressed_doc_set::DocSetDifference;
use super::{CacheKey, IndexCacheHandle};
use crate::lazy_doc_set::TermHiddenDocs;
use crate::matching::{PostingsCursor, QueryCompiler};
use crate::summary::{HeavyTerm, Sweep, advance};

/// Looking up a doc that has changed costs about as much as testing this many postings, if the
/// view's bitmap is not in the CPU cache.
const POSTINGS_PER_CHANGE: u32 = 32;
/// A term is cached only if it has this many times the docs of the smallest result that is cached.
const MIN_POSTINGS_FACTOR: u64 = 8;
/// Each summary has to look up every doc that changes. That pays for the terms that one doc in this
/// many has. They are few, but have most of the postings that searches read.
const MAX_SPARSENESS_TO_SUMMARISE: u32 = 1024;
/// How many summaries a search renews for each that it uses.
const RENEWALS_PER_USE: usize = 2;

/// How many visible docs of a part have a term.
pub(crate) fn visible_docs(
    part: QueryCompiler,
    (field, term): (FieldId, &str),
    view: &View,
    cache: IndexCacheHandle,
) -> Result<u64> {
    let Some(postings) = part.postings(field, term)? else { return Ok(0) };
    visible_among(part, (field, term), postings, view, cache)
}

/// The same, for a term whose postings have been found.
pub(crate) fn visible_among(
    part: QueryCompiler,
    (field, term): (FieldId, &str),
    postings: Postings,
    view: &View,
    cache: IndexCacheHandle,
) -> Result<u64> {
    let view = &*view.of_field(field)?;
    if view.count() == u64::from(view.part().len()) {
        return Ok(postings.len().into());
    }
    if cache.is_worth_caching(u64::from(postings.len()) / MIN_POSTINGS_FACTOR)
        && let Some(visibility) = TermHiddenDocs::take(part, (field, term), &postings, view, cache)?
    {
        return Ok(visibility.visible());
    }
    if let Some(visibility) =
        TermHiddenDocs::by_summary(part, (field, term), &postings, view, cache)?
    {
        return Ok(visibility.visible());
    }
    part.deadline.spend(postings.len() as usize / 4)?;
    Ok(view.count_among(postings))
}

impl TermHiddenDocs {
    /// The visibility of a term with these postings. It is `None` if a plain list of the visible
    /// docs would be as cheap.
    pub fn take(
        part: QueryCompiler,
        (field, term): (FieldId, &str),
        postings: &Postings,
        view: &View,
        cache: IndexCacheHandle,
    ) -> Result<Option<Arc<TermHiddenDocs>>> {
        let Some(view_id) = id_if_mostly_visible(view) else { return Ok(None) };
        if let Some(visibility) = Self::by_summary(part, (field, term), postings, view, cache)? {
            return Ok(Some(visibility.into()));
        }
        let docs = postings.len();
        // A record that is too small to be cached by itself still makes the aggregation cache's
        // entries smaller.
        let work = u64::from(docs) * MIN_POSTINGS_FACTOR;
        let is_heavy = cache.may_summarise(view) && work >= cache.limits().summaries.min_term_docs;
        if !cache.is_worth_caching(work) && !is_heavy {
            return Ok(None);
        }
        let slot = cache.slot((view_id.tree(), field, term), u64::from(docs) / MIN_POSTINGS_FACTOR);

        let cached =
            slot.as_ref().and_then(|it| it.find(|it: &TermHiddenDocs| it.term() == (field, term)));
        if cached.as_ref().is_some_and(|cached| cached.view_id == view_id) {
            return Ok(cached);
        }
        let visibility =
            Arc::new(Self::new(part, (field, term), postings, view, cached.as_deref())?);
        slot.inspect(|slot| slot.insert(visibility.clone(), visibility.heap_bytes()));
        Ok(Some(visibility))
    }

    /// The record for a view of a segment, from an `earlier` record of the term if that is quicker.
    fn new(
        part: QueryCompiler,
        (field, term): (FieldId, &str),
        postings: &Postings,
        view: &View,
        earlier: Option<&Self>,
    ) -> Result<Self> {
        let docs = postings.len();
        let hidden = match earlier.and_then(|earlier| earlier.hidden_in(view, postings)) {
            Some(hidden) => hidden,
            None if view.count() == u64::from(view.part().len()) => Arc::default(),
            None => {
                part.deadline.spend(docs as usize / 4)?;
                view.hidden_among(postings.restart()).into()
            }
        };
        let view_id = view.id().expect("a segment's view has an id");
        Ok(TermHiddenDocs { field, term: term.into(), view_id, docs, hidden })
    }

    /// The record for a view, if the term has a summary.
    fn by_summary(
        part: QueryCompiler,
        (field, term): (FieldId, &str),
        postings: &Postings,
        view: &View,
        cache: IndexCacheHandle,
    ) -> Result<Option<Self>> {
        let limits = cache.limits().summaries;
        let (true, Part::Segment(segment)) = (cache.uses_summaries(), view.part()) else {
            return Ok(None);
        };
        let min_docs =
            limits.min_term_docs.max((segment.len() / MAX_SPARSENESS_TO_SUMMARISE).into());
        let docs = u64::from(postings.len());
        let is_fit = docs >= min_docs
            && segment.len() >= limits.min_segment_docs
            && view.count() < segment.len().into();
        let Some(view_id) = id_if_mostly_visible(view).filter(|_| is_fit) else { return Ok(None) };
        let Some(heavy) = HeavyTerm::find(cache, &[view], (field, term), docs, part.deadline)?
        else {
            return Ok(None);
        };
        let mut shape = CacheKey::default();
        view_id.tree().hash(&mut shape);
        let sweep = Sweep::<Self>::open(&heavy, &shape);
        let record = |term: &str, earlier: Option<&Self>| {
            let postings = part.postings(field, term)?.expect("a heavy term has postings");
            let record = Self::new(part, (field, term), &postings, view, earlier)?;
            let heap_bytes = record.heap_bytes();
            Ok((record, heap_bytes))
        };
        let Some(earlier) = sweep.summary() else {
            advance(&[sweep], docs, |term, _| {
                Ok(vec![Some(record(term, None)?).filter(|it| u64::from(it.0.docs) >= min_docs)])
            });
            return Ok(None);
        };
        if earlier.view_id != view_id {
            for _ in 0..RENEWALS_PER_USE {
                sweep.renew_next(|earlier| record(&earlier.term, Some(earlier)))?;
            }
        }
        assert_eq!(earlier.term(), (field, term), "a sweep keeps each summary at its term's rank");
        cache.record_visibility_hit();
        Self::new(part, (field, term), postings, view, Some(&earlier)).map(Some)
    }

    fn heap_bytes(&self) -> usize {
        self.term.len() + size_of_val(&*self.hidden)
    }

    /// The hidden docs in another view of the segment, unless too much has changed.
    fn hidden_in(&self, view: &View, postings: &Postings) -> Option<Arc<[Doc]>> {
        let max_changes = (self.docs / POSTINGS_PER_CHANGE) as usize;
        let mut changed = view.changes_since(self.view_id, max_changes)?;
        PostingsCursor::new(postings.restart()).retain(&mut changed);
        if changed.is_empty() {
            return Some(self.hidden.clone());
        }
        // Each of those docs has either left the hidden ones or joined them.
        let mut hidden = Vec::with_capacity(self.hidden.len() + changed.len());
        let mut rest = &*self.hidden;
        for doc in changed {
            let (before, after) = rest.split_at(rest.partition_point(|&it| it < doc));
            hidden.extend_from_slice(before);
            let was_hidden = after.first() == Some(&doc);
            assert_eq!(
                was_hidden,
                view.contains(doc),
                "a doc that changed must have flipped its visibility"
            );
            hidden.extend((!was_hidden).then_some(doc));
            rest = &after[usize::from(was_hidden)..];
        }
        hidden.extend_from_slice(rest);
        Some(hidden.into())
    }

    /// The docs that have become visible and the docs that have become hidden since an `earlier`
    /// record for the same segment. It is `None` if that record is for another term.
    pub fn changes_since(&self, earlier: &TermHiddenDocs) -> Option<DocSetDifference> {
        if self.term() != earlier.term() {
            return None;
        }
        if Arc::ptr_eq(&self.hidden, &earlier.hidden) {
            return Some(Default::default());
        }
        // A doc that has left the hidden ones has joined the visible ones.
        Some(DocSetDifference::between(&self.hidden, &earlier.hidden))
    }
}

/// The id of a segment's view. Where most docs are hidden, a list of them would be longer than one of
/// the matches, so it is `None`.
fn id_if_mostly_visible(view: &View) -> Option<ViewId> {
    view.id().filter(|_| 2 * view.count() >= u64::from(view.part().len()))
}
