//! A request's restriction, which narrows the views themselves.
//!
//! Everything else in this crate counts only the docs that a view shows. So a doc that fails the
//! restriction is treated just as one that the snapshot does not see, and moves no part of the answer.
//!
//! Narrowing a view adds up the lengths of all its docs again. The result is therefore cached for each
//! segment and restriction, and a later search tests only the docs whose visibility has changed.

use snapdex_query::{Query, Request};
use snapdex_schema::{Mapping, Result};
use snapdex_segment::{DetachedView, Doc, View, ViewId};

use crate::cache::{CacheKey, IndexCacheHandle};
use crate::deadline::{Deadline, YieldCheck};
use crate::matching::{QueryCompiler, find};

/// With more changes than one for this many of a segment's docs, its view is narrowed afresh.
const DOCS_PER_CHANGE: u32 = 8;

/// The views that the request is to be run over: these, without the docs that fail its restriction.
pub fn restrict(
    request: &Request,
    mapping: &Mapping,
    views: Vec<View>,
    cache: IndexCacheHandle,
    deadline: impl YieldCheck,
) -> Result<Vec<View>> {
    let Some(restriction) = &request.restriction else { return Ok(views) };
    let deadline = Deadline::new(deadline);
    let cache = cache.for_request(request);
    let mut key = CacheKey::default();
    key.add_query(restriction);
    let narrow = |view: &View| {
        let reader = view.part().reader();
        let part = QueryCompiler::new(mapping, &reader, &deadline);
        narrow_with_cache(part, view, restriction, &key, cache)
    };
    views.iter().filter(|view| view.count() > 0).map(narrow).collect()
}

struct RestrictedViewEntry {
    restriction: CacheKey,
    /// The view that was narrowed.
    origin: ViewId,
    narrowed: DetachedView,
}

fn narrow_with_cache(
    part: QueryCompiler,
    view: &View,
    restriction: &Query,
    key: &CacheKey,
    cache: IndexCacheHandle,
) -> Result<View> {
    let slot = view.id().and_then(|id| Some((id, cache.slot((id.tree(), key), view.count())?)));
    let Some((origin, slot)) = slot else { return narrow(part, view, restriction) };
    let entry = slot.find(|it: &RestrictedViewEntry| it.restriction == *key);
    let max_changes = (view.part().len() / DOCS_PER_CHANGE) as usize;
    let known = entry.and_then(|it| Some((view.changes_since(it.origin, max_changes)?, it)));
    let narrowed = match known {
        None => narrow(part, view, restriction)?,
        Some((_, entry)) if entry.origin == origin => {
            return Ok(entry.narrowed.attach(view.part()));
        }
        Some((changed, entry)) => {
            let (mut shown, hidden): (Vec<Doc>, _) =
                changed.into_iter().partition(|&doc| view.contains(doc));
            if !shown.is_empty() {
                part.filter(restriction)?.retain(&mut shown, part.deadline)?;
            }
            let mut narrowed = entry.narrowed.attach(view.part());
            narrowed.set(hidden, false);
            narrowed.set(shown, true);
            narrowed
        }
    };
    if let Some(detached) = narrowed.detach() {
        let entry = RestrictedViewEntry { restriction: key.clone(), origin, narrowed: detached };
        let heap_bytes = narrowed.unshared_bytes(&View::none(view.part().clone()));
        slot.insert(entry, key.len() + heap_bytes);
    }
    Ok(narrowed)
}

fn narrow(part: QueryCompiler, view: &View, restriction: &Query) -> Result<View> {
    let allowed = find(part.filter(restriction)?, view, part.deadline)?;
    if allowed.len() == view.count() {
        return Ok(view.clone());
    }
    let mut narrowed = View::none(view.part().clone());
    allowed.each_block(part.deadline, |docs| {
        narrowed.set(docs.iter().copied(), true);
        Ok(())
    })?;
    Ok(narrowed)
}
