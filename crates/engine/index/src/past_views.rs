//! Derives the view that a snapshot sees from a part's newest view, and caches such views.
//!
//! A fresh snapshot undoes a handful of commits, or none. A pin that is twenty minutes old may have
//! millions of versions to undo, but what a part shows at a past position never changes. So the
//! first search there does the work, and caches the view for those that follow.
//!
//! A view is made from the nearest one that is known, by undoing or redoing the commits between
//! the two. So a large update is undone once, however many pins are older than it:
//!
//! ```text
//!   positions   ───●─●──●────●───────── a large update ─────────────●──►
//!                  cached ─► wanted                               newest
//! ```
//!
//! Neighbouring views share the bitmap pages in which they do not differ. The cache is therefore
//! limited in bytes, and can hold thousands of pins that are close together. When it is full it
//! evicts by GreedyDual (Young, 1994), which keeps the views that were used recently or were costly
//! to build.

use std::collections::BTreeMap;
use std::sync::{Arc, Mutex, MutexGuard, PoisonError};

use snapdex_mvcc::{Horizon, Position, Snapshot};
use snapdex_segment::{Doc, DocBitmap, View};

use crate::merge_policy::ReplicaSizeThresholds;
use crate::sparse_doc_set::SparseDocSet;
use crate::undo_log::{UndoLog, UndoRecord};

/// Once one doc in this many changes, recounting a view's totals is faster than adjusting them.
const BULK_RATIO: u64 = 16;

/// What one part shows at some past positions. Clones share it, since it holds for them all.
#[derive(Clone, Default)]
pub struct PastViews(Arc<Mutex<ViewCache>>);

#[derive(Default)]
struct ViewCache {
    views: BTreeMap<Position, CachedView>,
    /// The sum of their sizes.
    size_bytes: usize,
    /// The priority of the last view that was evicted. It rises, so views that are not used age.
    clock: u64,
    /// The last view that was not worth caching. Fresh searches that arrive together share it.
    last: Option<(Position, View)>,
}

struct CachedView {
    view: View,
    /// The memory that it does not share with the next later view. The sum of these is never less
    /// than what all the views take together.
    size_bytes: usize,
    /// How many versions were undone or redone to make it.
    cost: u64,
    priority: u64,
}

/// A part's newest view, and its undo log as far as `horizon` keeps it.
#[derive(Clone, Copy)]
pub struct CurrentPartState<'a> {
    pub newest: &'a View,
    pub undo_log: &'a UndoLog,
    pub horizon: &'a Horizon,
}

impl PastViews {
    /// The committed versions that `snapshot` sees. The undo log must have reached its position.
    ///
    /// With running writers, the commits to leave out are not a suffix of the log, so each is
    /// tested. They are undone newest first. A version that both began and ended outside the
    /// snapshot is therefore shown and then hidden, and stays hidden.
    pub fn rewind(
        &self,
        current: CurrentPartState,
        snapshot: &Snapshot,
        limits: &ReplicaSizeThresholds,
    ) -> View {
        let mut view = self.at(current, snapshot.position, limits);
        if snapshot.running.is_some() {
            (current.undo_log.between(snapshot.settled(), snapshot.position))
                .filter(|record| !snapshot.includes(record.writer, record.position))
                .for_each(|record| record.delta.undo(&mut view));
        }
        view
    }

    /// Forgets the views that no search will ask for again.
    pub fn trim(&self, horizon: &Horizon) {
        let is_closed = |position: &Position| !horizon.keeps(&Snapshot::at(*position));
        let mut cache = self.lock();
        let closed: Vec<Position> = cache.views.keys().copied().filter(is_closed).collect();
        closed.into_iter().for_each(|position| cache.remove(position));
        cache.last.take_if(|(position, _)| is_closed(position));
    }

    fn at(
        &self,
        current: CurrentPartState,
        position: Position,
        limits: &ReplicaSizeThresholds,
    ) -> View {
        let CurrentPartState { newest, undo_log, horizon } = current;
        if undo_log.after(position).next().is_none() {
            return newest.clone();
        }
        let (earlier, later) = {
            let mut cache = self.lock();
            if let Some(view) = cache.get(position) {
                return view;
            }
            // Older and newer states of the replica share the cache. A view can be a starting point
            // only if this state's undo log has reached its position, and has not joined the
            // commits on either side of it into one undo record.
            let is_usable = |&(&at, _): &(&Position, &CachedView)| {
                horizon.keeps(&Snapshot::at(at)) && undo_log.after(at).next().is_some()
            };
            let start = |(&at, cached): (&Position, &CachedView)| (at, cached.view.clone());
            let earlier = cache.views.range(..position).rev().find(is_usable).map(start);
            (earlier, cache.views.range(position..).next().filter(is_usable).map(start))
        };

        // Undo from the later view, or redo from the earlier one if that changes fewer versions.
        let is_near_cached = later.is_some();
        let (end, later) = later.unwrap_or_else(|| (Position(u64::MAX), newest.clone()));
        let to_undo = || undo_log.between(position, end);
        let redo =
            earlier.filter(|(start, _)| is_shorter(undo_log.between(*start, position), to_undo()));
        let is_near_cached = is_near_cached || redo.is_some();
        let (view, cost) = match redo {
            Some((start, mut earlier)) => {
                earlier.catch_up(newest.part());
                let mut records: Vec<_> = undo_log.between(start, position).collect();
                records.reverse();
                flip(earlier, records.iter().map(|it| (&it.delta.began, &it.delta.ended)), limits)
            }
            None => {
                let records: Vec<_> = to_undo().collect();
                flip(later, records.iter().map(|it| (&it.delta.ended, &it.delta.began)), limits)
            }
        };

        // Only an open snapshot, such as a pin, can be behind the horizon.
        let mut cache = self.lock();
        if is_near_cached || position < horizon.position() || cost > limits.undone_versions {
            cache.insert(
                position,
                view.clone(),
                cost,
                limits.cached_views * newest.max_size_bytes(),
            );
        } else {
            cache.last = Some((position, view.clone()));
        }
        view
    }

    fn lock(&self) -> MutexGuard<'_, ViewCache> {
        self.0.lock().unwrap_or_else(PoisonError::into_inner)
    }
}

impl ViewCache {
    fn get(&mut self, position: Position) -> Option<View> {
        if let Some((_, view)) = self.last.as_ref().filter(|(at, _)| *at == position) {
            return Some(view.clone());
        }
        let cached = self.views.get_mut(&position)?;
        cached.priority = self.clock + cached.cost;
        Some(cached.view.clone())
    }

    fn insert(&mut self, position: Position, view: View, cost: u64, max_bytes: usize) {
        if self.views.contains_key(&position) {
            return;
        }
        // Evict before inserting, so that the new view survives at least the search that built it.
        while self.size_bytes + view.max_size_bytes() > max_bytes
            && let Some((&at, cached)) = self.views.iter().min_by_key(|(_, it)| it.priority)
        {
            self.clock = cached.priority;
            self.remove(at);
        }
        let priority = self.clock + cost;
        self.views.insert(position, CachedView { view, size_bytes: 0, cost, priority });
        self.measure_around(position);
    }

    fn remove(&mut self, position: Position) {
        self.size_bytes -= self.views.remove(&position).map_or(0, |cached| cached.size_bytes);
        self.measure_around(position);
    }

    /// Corrects the sizes that change when a view comes or goes at `position`.
    fn measure_around(&mut self, position: Position) {
        let next = self.views.range(position..).find(|(at, _)| **at > position);
        let mut later = next.map(|(_, cached)| cached.view.clone());
        for (_, cached) in self.views.range_mut(..=position).rev().take(2) {
            self.size_bytes -= cached.size_bytes;
            cached.size_bytes = match &later {
                Some(later) => cached.view.unshared_bytes(later),
                None => cached.view.max_size_bytes(),
            };
            self.size_bytes += cached.size_bytes;
            later = Some(cached.view.clone());
        }
    }
}

/// Whether the first undo records name fewer versions than the second. It reads about as much of
/// the longer list as of the shorter.
fn is_shorter<'a>(
    mut first: impl Iterator<Item = &'a Arc<UndoRecord>>,
    mut second: impl Iterator<Item = &'a Arc<UndoRecord>>,
) -> bool {
    // How many more versions have been counted in the first than in the second.
    let mut lead = 0;
    loop {
        if lead < 0 {
            let Some(record) = first.next() else { return true };
            lead += record.delta.len() as i64;
        } else {
            let Some(record) = second.next() else { return false };
            lead -= record.delta.len() as i64;
        }
    }
}

/// Shows the first docs of each step and hides the second. Returns the view, and how many docs the
/// steps name.
fn flip<'a>(
    mut view: View,
    steps: impl Iterator<Item = (&'a SparseDocSet, &'a SparseDocSet)> + Clone,
    limits: &ReplicaSizeThresholds,
) -> (View, u64) {
    let versions = steps.clone().map(|(shown, hidden)| shown.len() + hidden.len()).sum();
    if versions <= limits.undone_versions || versions * BULK_RATIO < view.part().len().into() {
        for (shown, hidden) in steps {
            view.set(shown.iter(), true);
            view.set(hidden.iter(), false);
        }
        return (view, versions);
    }
    let mut visible = DocBitmap::visible(&view, Doc(0)..Doc(view.part().len()));
    for (shown, hidden) in steps {
        shown.iter().for_each(|doc| visible.insert(doc));
        hidden.iter().for_each(|doc| visible.remove(doc));
    }
    (visible.to_view(view.part().clone()), versions)
}
