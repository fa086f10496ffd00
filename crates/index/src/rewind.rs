//! From a part's newest view to the one that a snapshot sees.
//!
//! A fresh snapshot undoes a handful of commits, or none. A pin that is twenty minutes old may have
//! millions of versions to undo, but what a part shows at a past position never changes. So the
//! first search there does the work, and leaves the view for those that follow.

use std::collections::BTreeMap;
use std::sync::{Arc, Mutex, MutexGuard, PoisonError};

use snapdex_mvcc::{Horizon, Position, Snapshot};
use snapdex_segment::View;

use crate::doc_set::DocSet;
use crate::history::History;

/// Once one doc in this many changes, counting a view's totals afresh beats correcting them.
const BULK_SHARE: u64 = 16;

/// The most views that a part remembers. Each takes up to a bit a doc.
const VIEWS: usize = 16;

/// What one part shows at some past positions. Clones share it, since it holds for them all.
#[derive(Clone, Default)]
pub struct PastViews(Arc<Mutex<BTreeMap<Position, View>>>);

impl PastViews {
    /// The committed versions that `snapshot` sees. The history must have reached its position.
    /// A view that differs from the newest by only a `few` versions is not worth remembering.
    ///
    /// With running writers the commits left out are not a suffix, so each is asked about. They are
    /// undone newest first: a version that both began and ended outside the snapshot is shown and
    /// then hidden, and stays hidden.
    pub fn rewind(&self, newest: &View, history: &History, snapshot: &Snapshot, few: u64) -> View {
        let mut view = self.at(newest, history, snapshot.position, few);
        if snapshot.running.is_some() {
            history
                .between(snapshot.settled(), snapshot.position)
                .filter(|effect| !snapshot.includes(effect.writer, effect.position))
                .for_each(|effect| effect.delta.undo(&mut view));
        }
        view
    }

    /// Forgets the views that no search will ask for again.
    pub fn trim(&self, horizon: &Horizon) {
        self.lock().retain(|&position, _| horizon.keeps(&Snapshot::at(position)));
    }

    fn at(&self, newest: &View, history: &History, position: Position, few: u64) -> View {
        let mut versions = 0;
        let is_far = history.after(position).any(|effect| {
            versions += effect.delta.len();
            versions > few
        });
        if !is_far {
            let mut view = newest.clone();
            history.after(position).for_each(|effect| effect.delta.undo(&mut view));
            return view;
        }
        if let Some(view) = self.lock().get(&position) {
            return view.clone();
        }
        let view = undo_many(newest, history, position);
        let mut views = self.lock();
        views.insert(position, view.clone());
        if views.len() > VIEWS {
            // The latest is the cheapest to make again.
            views.pop_last();
        }
        view
    }

    fn lock(&self) -> MutexGuard<'_, BTreeMap<Position, View>> {
        self.0.lock().unwrap_or_else(PoisonError::into_inner)
    }
}

fn undo_many(newest: &View, history: &History, position: Position) -> View {
    let deltas = || history.after(position).map(|effect| &effect.delta);
    let versions: u64 = deltas().map(|delta| delta.len()).sum();
    if versions * BULK_SHARE < newest.part().len().into() {
        let mut view = newest.clone();
        deltas().for_each(|delta| delta.undo(&mut view));
        view
    } else {
        let mut visible = DocSet::of(newest);
        deltas().for_each(|delta| delta.undo_in(&mut visible));
        visible.into_view(newest.part().clone())
    }
}
