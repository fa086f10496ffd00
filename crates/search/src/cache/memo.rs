//! Counts that outlive writes.
//!
//! An entry holds some docs of the large segments, the *base*, and what was counted over exactly
//! those docs. A search finds its matches as it always does, which is the cheap part, and compares:
//!
//! ```text
//!   counts of the matches = counts of the base + counts of the added − counts of the removed
//! ```
//!
//! That holds for any two sets of docs. So an entry serves every snapshot, older or newer, with or
//! without a writer's own changes, and a wrong entry could only be a slow one. The matches in small
//! parts are always among the added, since those parts will soon be merged away. So are those in
//! segments newer than the entry. When too much has come and gone, the entry is made anew.
//!
//! By the same rule, a query for any of several words may borrow the entry of its commonest.

use std::any::Any;
use std::cell::RefCell;
use std::sync::Arc;
use std::sync::atomic::Ordering;

use snapdex_query::{Bool, Query};
use snapdex_segment::{Part, PartId, View};

use super::kept::Kept;
use super::notes::Place;
use super::{Cache, Caches, key};
use crate::docs::{DocSet, Rows};

/// A segment is large if the largest is no more than so many times its size.
const LARGE_RATIO: u32 = 32;
/// A base is given up when one in so many of its docs has come or gone.
const DRIFT_RATIO: u64 = 8;
/// An entry is borrowed from one of at most so many alternatives, if it has half of the matches.
const MOST_LENDERS: usize = 8;
/// The most aggregations that an entry has counts for. The oldest gives way.
const ENTRY_COUNTS: usize = 24;

/// What is kept for one query.
#[derive(Clone)]
struct Entry {
    base: Arc<[(PartId, Kept)]>,
    base_docs: u64,
    /// Each with its size in bytes. What they are is the business of whoever counted them.
    counts: Vec<(Arc<dyn Any + Send + Sync>, usize)>,
}

/// A query's entry, and how one search's matches differ from its base.
pub(crate) struct Memo<'a> {
    caches: &'a Caches,
    /// `None` if the entry is borrowed.
    place: Option<Place<'a, Entry>>,
    entry: RefCell<Entry>,
    /// The matches that are not in the base.
    pub added: Rows<'a>,
    /// The docs of the base that are not matches. They may not be visible, but can be read.
    pub removed: Rows<'a>,
}

impl<'a> Memo<'a> {
    /// Finds or begins an entry, if counts are kept and these are worth keeping.
    pub fn open(cache: Cache<'a>, query: &Query, matches: &Rows<'a>) -> Option<Self> {
        let Cache { caches, keeps: true, .. } = cache else { return None };
        let segment_docs = |view: &View| match view.part() {
            Part::Segment(segment) => segment.len(),
            Part::Tail(_) => 0,
        };
        let largest = matches.parts().map(|(view, _)| segment_docs(view)).max()?;
        let at_least =
            |ratio| matches.parts().filter(move |it| segment_docs(it.0) > largest / ratio);
        let in_large: u64 = at_least(LARGE_RATIO).map(|(_, docs)| docs.len()).sum();
        let in_small = matches.len() - in_large;
        if in_large < caches.limits.least_matches.max(in_small) {
            return None;
        }
        // The very largest segments tell one share from another, and are the last to be merged away.
        let share = at_least(2).fold(0, |key, (view, _)| key::hash((key, view.part().address())));
        let place_of = |query| cache.place::<Entry>((key::of_query(query), share), in_large);
        let recall = |entry: Arc<Entry>, drift| {
            Some((entry.changes(matches, (in_small + drift) as usize)?, Entry::clone(&entry)))
        };
        let memo = |place, ((added, removed), entry)| {
            Some(Memo { caches, place, entry: RefCell::new(entry), added, removed })
        };
        let place = place_of(query)?;
        if let Some(own) = place.find(|_| true).and_then(|it| recall(it, in_large / DRIFT_RATIO)) {
            return memo(Some(place), own);
        }
        let has_half = |entry: &Entry| 2 * entry.base_docs >= in_large;
        let lenders = alternatives(query).iter().filter_map(|it| place_of(it)?.find(has_half));
        let lender = lenders.max_by_key(|entry| entry.base_docs);
        if let Some(borrowed) = lender.and_then(|it| recall(it, in_large / 2)) {
            return memo(None, borrowed);
        }
        let small = matches.parts().filter(|it| segment_docs(it.0) <= largest / LARGE_RATIO);
        let mut added = Rows::default();
        small.for_each(|(view, docs)| added.add(view, docs.clone()));
        memo(Some(place), ((added, Rows::default()), Entry::new(at_least(LARGE_RATIO), in_large)))
    }

    /// How many groups to keep, beyond those that are asked for.
    pub fn spare_groups(&self) -> usize {
        self.caches.limits.spare_groups
    }

    /// Counts of the base that `fits` accepts.
    pub fn find<T: Any + Send + Sync>(&self, fits: impl Fn(&T) -> bool) -> Option<Arc<T>> {
        let entry = self.entry.borrow();
        let (found, _) = entry.counts.iter().find(|it| it.0.downcast_ref().is_some_and(&fits))?;
        found.clone().downcast().ok()
    }

    /// Notes that what was found has saved some counting.
    pub fn note_hit(&self) {
        self.caches.hits.fetch_add(1, Ordering::Relaxed);
    }

    /// Keeps counts of the base, in the place of any that `fits` accepts.
    pub fn keep<T: Any + Send + Sync>(
        &self,
        counts: T,
        size_bytes: usize,
        fits: impl Fn(&T) -> bool,
    ) {
        self.caches.misses.fetch_add(1, Ordering::Relaxed);
        let Some(place) = &self.place else { return };
        let mut entry = self.entry.borrow_mut();
        entry.counts.retain(|it| !it.0.downcast_ref().is_some_and(&fits));
        entry.counts.truncate(ENTRY_COUNTS - 1);
        entry.counts.insert(0, (Arc::new(counts), size_of::<T>() + size_bytes));
        place.keep(entry.clone(), entry.size_bytes());
    }
}

/// A few queries whose matches are all among this one's.
fn alternatives(query: &Query) -> &[Query] {
    let all = match query {
        Query::Bool(Bool { must, filter, should, must_not, minimum_should_match: 1 })
            if must.is_empty() && filter.is_empty() && must_not.is_empty() =>
        {
            &should[..]
        }
        Query::DisMax { queries, .. } => queries,
        Query::All
        | Query::None
        | Query::Terms { .. }
        | Query::Range { .. }
        | Query::Exists(_)
        | Query::Ids(_)
        | Query::Word { .. }
        | Query::Phrase { .. }
        | Query::Constant { .. }
        | Query::Bool(_) => &[],
    };
    if all.len() <= MOST_LENDERS { all } else { &[] }
}

impl Entry {
    fn new<'a>(parts: impl Iterator<Item = (&'a View, &'a DocSet)>, base_docs: u64) -> Self {
        let base = parts.map(|(view, docs)| (view.part().id(), Kept::new(docs)));
        Entry { base: base.collect(), base_docs, counts: Vec::new() }
    }

    /// The added and the removed, unless they are over `most`, or a part of the base is gone.
    fn changes<'a>(&self, matches: &Rows<'a>, mut most: usize) -> Option<(Rows<'a>, Rows<'a>)> {
        let (mut added, mut removed) = (Rows::default(), Rows::default());
        let mut base = self.base.iter().peekable();
        for (view, docs) in matches.parts() {
            match base.next_if(|(part, _)| part.address() == view.part().address()) {
                Some((_, kept)) => {
                    let difference = kept.difference(docs, most)?;
                    most -= difference.added.len() + difference.removed.len();
                    added.extend(view, &difference.added);
                    removed.extend(view, &difference.removed);
                }
                None => {
                    most = most.checked_sub(docs.len() as usize)?;
                    added.add(view, docs.clone());
                }
            }
        }
        base.next().is_none().then_some((added, removed))
    }

    fn size_bytes(&self) -> usize {
        const PART_BYTES: usize = 256;
        let base = self.base.iter().map(|(_, kept)| PART_BYTES + kept.size_bytes());
        base.chain(self.counts.iter().map(|&(_, size_bytes)| size_bytes)).sum()
    }
}
