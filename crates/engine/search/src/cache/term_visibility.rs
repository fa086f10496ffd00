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

use std::sync::Arc;

use snapdex_schema::{FieldId, Result};
use snapdex_segment::{Doc, Postings, View};

use super::IndexCacheHandle;
use super::compressed_doc_set::DocSetDifference;
use crate::lazy_doc_set::TermHiddenDocs;
use crate::matching::{PostingsCursor, QueryCompiler};

/// Looking up a doc that has changed costs about as much as testing this many postings, if the
/// view's bitmap is not in the CPU cache.
const POSTINGS_PER_CHANGE: u32 = 32;
/// A term is cached only if it has this many times the docs of the smallest result that is cached.
const MIN_POSTINGS_FACTOR: u64 = 8;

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
        // Where most docs are hidden, a list of them would be longer than one of the matches.
        let is_mostly_visible = 2 * view.count() >= u64::from(view.part().len());
        let Some(view_id) = view.id().filter(|_| is_mostly_visible) else { return Ok(None) };
        let docs = postings.len();
        // A record that is too small to be cached by itself still makes the aggregation cache's
        // entries smaller.
        if !cache.is_worth_caching(u64::from(docs) * MIN_POSTINGS_FACTOR) {
            return Ok(None);
        }
        let slot = cache.slot((view_id.tree(), field, term), u64::from(docs) / MIN_POSTINGS_FACTOR);

        let cached =
            slot.as_ref().and_then(|it| it.find(|it: &TermHiddenDocs| it.term() == (field, term)));
        if cached.as_ref().is_some_and(|cached| cached.view_id == view_id) {
            return Ok(cached);
        }
        let hidden = match cached.and_then(|cached| cached.hidden_in(view, postings)) {
            Some(hidden) => hidden,
            None if view.count() == u64::from(view.part().len()) => Arc::default(),
            None => {
                part.deadline.spend(docs as usize / 4)?;
                view.hidden_among(postings.restart()).into()
            }
        };
        let heap_bytes = term.len() + size_of_val(&*hidden);
        let visibility =
            Arc::new(TermHiddenDocs { field, term: term.into(), view_id, docs, hidden });
        slot.inspect(|slot| slot.insert(visibility.clone(), heap_bytes));
        Ok(Some(visibility))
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
