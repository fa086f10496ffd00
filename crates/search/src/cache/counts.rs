//! The states of aggregations, which outlive writes.
//!
//! An entry holds some docs of the large segments, the *base*, and what was counted over exactly
//! those docs. A search compares its matches with the base:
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
//! It is also made anew once searches have together corrected it by as many docs as it has. This is the
//! usual rule for the ski rental problem. A popular query thus keeps a recent base, and a rare one is not
//! recounted for nothing.
//!
//! If both sets are the matches of one word, only their hidden docs are compared (see [`Census`]), so
//! neither has to be listed.
//!
//! By the same rule, a query for any of several words may borrow the entry of its commonest.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};

use snapdex_query::{Bool, Query};
use snapdex_segment::{Part, PartId, View};

use super::kept::{Difference, Kept};
use super::notes::Place;
use super::{Cache, CacheKey, Caches, key};
use crate::docs::{DocSet, LazyDocSet, Rows};
use crate::matching::Census;

/// A segment is large if the largest is no more than so many times its size.
const LARGE_RATIO: u32 = 32;
/// A base is given up when one in so many of its docs has come or gone.
const DRIFT_RATIO: u64 = 8;
/// An entry is borrowed from one of at most so many alternatives, if it has half of the matches.
const MOST_LENDERS: usize = 8;
/// The most aggregations that an entry has states for. The oldest gives way.
const MAX_STATES: usize = 24;

/// What is kept for one query.
#[derive(Clone)]
struct Entry {
    base: Arc<[BasePart]>,
    base_docs: u64,
    /// How many corrections a new base would have saved so far.
    avoidable_corrections: Arc<AtomicU64>,
    /// The newest first.
    states: Vec<Arc<(CacheKey, SavedState)>>,
}

/// The docs of the base that are in one segment.
struct BasePart {
    id: PartId,
    docs: Kept,
    /// If they were all the visible docs that have some word.
    census: Option<Arc<Census>>,
}

/// What is known of one aggregation over the base.
pub(crate) enum SavedState {
    /// What the bytes mean is the business of the collectors that wrote them.
    Bytes(Box<[u8]>),
    /// Its state could not be saved, so it is not worth trying again.
    Uncacheable,
}

/// A query's entry, and how one search's matches differ from its base.
pub(crate) struct CountCache<'a> {
    caches: &'a Caches,
    /// `None` if the entry is borrowed.
    place: Option<Place<'a, Entry>>,
    entry: Arc<Entry>,
    /// The view of each part of the base.
    views: Vec<&'a View>,
    has_changed: bool,
    /// The matches that are not in the base.
    pub added: Rows<'a>,
    /// The docs of the base that are not matches. They may not be visible, but can be read.
    pub removed: Rows<'a>,
}

impl<'a> CountCache<'a> {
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
            Some((entry.changes(matches, (in_small + drift) as usize)?, entry))
        };
        let opened = |place, ((added, removed), entry): (_, Arc<Entry>)| {
            let mut views = matches.parts().map(|(view, _)| view);
            let mut view_of =
                |part: &PartId| views.find(|it| it.part().address() == part.address());
            let views = entry.base.iter().map(|part| view_of(&part.id)).collect::<Option<_>>()?;
            Some(CountCache { caches, place, entry, views, has_changed: false, added, removed })
        };
        let place = place_of(query)?;
        if let Some(own) = place.find(|_| true).and_then(|it| recall(it, in_large / DRIFT_RATIO))
            && let ((added, removed), entry) = &own
            && !entry.charge((added.len() + removed.len()).saturating_sub(in_small))
        {
            return opened(Some(place), own);
        }
        let has_half = |entry: &Entry| 2 * entry.base_docs >= in_large;
        let lenders = alternatives(query).iter().filter_map(|it| place_of(it)?.find(has_half));
        let lender = lenders.max_by_key(|entry| entry.base_docs);
        if let Some(borrowed) = lender.and_then(|it| recall(it, in_large / 2)) {
            return opened(None, borrowed);
        }
        let small = matches.parts().filter(|it| segment_docs(it.0) <= largest / LARGE_RATIO);
        let mut added = Rows::default();
        small.for_each(|(view, docs)| added.add(view, DocSet::clone(docs)));
        let entry = Entry::new(at_least(LARGE_RATIO), in_large);
        opened(Some(place), ((added, Rows::default()), entry.into()))
    }

    /// The docs of the base. Some may not be visible, but they can be read.
    pub fn base(&self) -> Rows<'a> {
        let mut rows = Rows::default();
        self.views
            .iter()
            .zip(&*self.entry.base)
            .for_each(|(view, part)| rows.add(view, part.docs.docs()));
        rows
    }

    pub fn find(&self, key: &CacheKey) -> Option<&SavedState> {
        self.entry.states.iter().find(|state| state.0 == *key).map(|state| &state.1)
    }

    /// Notes that what was found has saved a pass.
    pub fn note_hit(&self) {
        self.caches.hits.fetch_add(1, Ordering::Relaxed);
    }

    /// Keeps a state over the base. Other searches see it once it is [published](Self::publish).
    pub fn keep(&mut self, mut key: CacheKey, state: SavedState) {
        self.caches.misses.fetch_add(1, Ordering::Relaxed);
        key.0.shrink_to_fit();
        let states = &mut Arc::make_mut(&mut self.entry).states;
        states.retain(|state| state.0 != key);
        states.truncate(MAX_STATES - 1);
        states.insert(0, Arc::new((key, state)));
        self.has_changed = true;
    }

    pub fn publish(&mut self) {
        if let Some(place) = self.place.as_ref().filter(|_| self.has_changed) {
            place.keep(self.entry.clone(), self.entry.size_bytes());
        }
        self.has_changed = false;
    }

    /// Makes the next search begin a new entry.
    pub fn discard(&mut self) {
        self.place.take().inspect(Place::clear);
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

impl BasePart {
    /// What turns these docs into `now`. It may give up if that is over `most` docs.
    fn difference(&self, now: &LazyDocSet, most: usize) -> Option<Difference> {
        let both = now.census().zip(self.census.as_ref());
        match both.and_then(|(now, before)| now.changes_since(before)) {
            Some((added, removed)) => Some(Difference { added, removed }),
            None => self.docs.difference(now, most),
        }
    }

    fn size_bytes(&self) -> usize {
        self.docs.size_bytes() + self.census.as_ref().map_or(0, |census| census.size_bytes())
    }
}

impl Entry {
    fn new<'a>(parts: impl Iterator<Item = (&'a View, &'a LazyDocSet)>, base_docs: u64) -> Self {
        let base = parts.map(|(view, docs)| BasePart {
            id: view.part().id(),
            docs: Kept::new(docs),
            census: docs.census().cloned(),
        });
        Entry {
            base: base.collect(),
            base_docs,
            avoidable_corrections: Arc::default(),
            states: Vec::new(),
        }
    }

    /// Charges it for so many corrections, and says whether it is time for a new entry. Only the search
    /// that crosses the limit is told so, and the others go on using this one meanwhile.
    fn charge(&self, corrections: u64) -> bool {
        let before = self.avoidable_corrections.fetch_add(corrections, Ordering::Relaxed);
        // An entry whose renewal was cancelled crosses the next multiple in its turn.
        let limit = self.base_docs.max(1);
        (before + corrections) / limit > before / limit
    }

    /// The added and the removed, unless they are over `most`, or a part of the base is gone.
    fn changes<'a>(&self, matches: &Rows<'a>, mut most: usize) -> Option<(Rows<'a>, Rows<'a>)> {
        let (mut added, mut removed) = (Rows::default(), Rows::default());
        let mut base = self.base.iter().peekable();
        for (view, docs) in matches.parts() {
            match base.next_if(|part| part.id.address() == view.part().address()) {
                Some(part) => {
                    let difference = part.difference(docs, most)?;
                    most = most.checked_sub(difference.added.len() + difference.removed.len())?;
                    added.extend(view, &difference.added);
                    removed.extend(view, &difference.removed);
                }
                None => {
                    most = most.checked_sub(docs.len() as usize)?;
                    added.add(view, DocSet::clone(docs));
                }
            }
        }
        base.next().is_none().then_some((added, removed))
    }

    fn size_bytes(&self) -> usize {
        const PART_BYTES: usize = 256;
        const STATE_BYTES: usize = 96;
        let base = self.base.iter().map(|part| PART_BYTES + part.size_bytes());
        let states = self.states.iter().map(|it| match &it.1 {
            SavedState::Bytes(state) => STATE_BYTES + it.0.0.len() + state.len(),
            SavedState::Uncacheable => STATE_BYTES + it.0.0.len(),
        });
        base.chain(states).sum()
    }
}
