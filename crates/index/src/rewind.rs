//! From a part's newest view to the one that a snapshot sees.
//!
//! A fresh snapshot undoes a handful of commits, or none. A pin that is twenty minutes old may have
//! millions of versions to undo, but what a part shows at a past position never changes. So the
//! first search there does the work, and leaves the view for those that follow. The last view that
//! was made is left too, since fresh searches that arrive together share a snapshot.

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
pub struct PastViews(Arc<Mutex<Views>>);

#[derive(Default)]
struct Views {
    /// Those that took much undoing.
    far: BTreeMap<Position, View>,
    /// The one that was made last, however little that took.
    last: Option<(Position, View)>,
}

impl PastViews {
    /// The committed versions that `snapshot` sees. The history must have reached its position.
    /// A view that differs from the newest by only a `few` versions is remembered only until the next.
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
        let (mut views, is_kept) = (self.lock(), |at| horizon.keeps(&Snapshot::at(at)));
        views.far.retain(|&position, _| is_kept(position));
        views.last.take_if(|(position, _)| !is_kept(*position));
    }

    fn at(&self, newest: &View, history: &History, position: Position, few: u64) -> View {
        if history.after(position).next().is_none() {
            return newest.clone();
        }
        if let Some(view) = self.lock().get(position) {
            return view.clone();
        }
        let versions: u64 = history.after(position).map(|effect| effect.delta.len()).sum();
        let is_bulk = versions > few && versions * BULK_SHARE >= newest.part().len().into();
        let view = undo(newest, history, position, is_bulk);
        let mut views = self.lock();
        if versions > few {
            views.far.insert(position, view.clone());
        }
        if views.far.len() > VIEWS {
            // The latest is the cheapest to make again.
            views.far.pop_last();
        }
        views.last = Some((position, view.clone()));
        view
    }

    fn lock(&self) -> MutexGuard<'_, Views> {
        self.0.lock().unwrap_or_else(PoisonError::into_inner)
    }
}

impl Views {
    fn get(&self, position: Position) -> Option<&View> {
        let last = self.last.as_ref().filter(|(at, _)| *at == position);
        last.map(|(_, view)| view).or_else(|| self.far.get(&position))
    }
}

fn undo(newest: &View, history: &History, position: Position, is_bulk: bool) -> View {
    let deltas = || history.after(position).map(|effect| &effect.delta);
    if is_bulk {
        let mut visible = DocSet::of(newest);
        deltas().for_each(|delta| delta.undo_in(&mut visible));
        visible.into_view(newest.part().clone())
    } else {
        let mut view = newest.clone();
        deltas().for_each(|delta| delta.undo(&mut view));
        view
    }
}
