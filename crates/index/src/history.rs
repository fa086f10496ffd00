//! What each commit did to one part, so that it can be undone for a snapshot that leaves it out.
//!
//! Nearly every search is at the newest position or just behind it, so a part keeps the newest
//! view and walks *back*. A fresh snapshot undoes a handful of commits; an old one pays for what
//! has changed since, and only the search that uses it pays.

use std::sync::Arc;

use imbl::Vector;
use serde::{Deserialize, Serialize};
use snapdex_mvcc::{Position, Snapshot, Writer};
use snapdex_segment::{Doc, View};

/// The versions in one part that a writer began and ended. None is in both lists.
#[derive(Default, Serialize, Deserialize)]
pub struct Delta {
    pub began: Vec<Doc>,
    pub ended: Vec<Doc>,
}

/// What one commit did to one part.
#[derive(Serialize, Deserialize)]
pub struct Effect {
    pub position: Position,
    pub writer: Writer,
    pub delta: Delta,
}

/// The effects of commits on one part, in the order of the feed. Clones share their contents.
#[derive(Clone, Default)]
pub struct History(Vector<Arc<Effect>>);

impl Delta {
    pub fn is_empty(&self) -> bool {
        self.len() == 0
    }

    pub fn len(&self) -> usize {
        self.began.len() + self.ended.len()
    }

    pub fn apply(&self, view: &mut View) {
        self.began.iter().for_each(|&doc| view.show(doc));
        self.ended.iter().for_each(|&doc| view.hide(doc));
    }

    fn undo(&self, view: &mut View) {
        self.ended.iter().for_each(|&doc| view.show(doc));
        self.began.iter().for_each(|&doc| view.hide(doc));
    }
}

impl History {
    pub fn len(&self) -> usize {
        self.0.len()
    }

    pub fn push(&mut self, effect: Arc<Effect>) {
        self.0.push_back(effect);
    }

    pub fn iter(&self) -> impl DoubleEndedIterator<Item = &Arc<Effect>> {
        self.0.iter()
    }

    /// What has been added since the history was `len` effects long.
    pub fn since(&self, len: usize) -> History {
        History(self.0.skip(len))
    }

    /// Turns the newest view into the one of the commits that `snapshot` includes.
    ///
    /// With running writers the commits left out are not a suffix, so each is asked about. They are
    /// undone newest first: a version that both began and ended outside the snapshot is shown and
    /// then hidden, and stays hidden.
    pub fn rewind(&self, view: &mut View, snapshot: &Snapshot) {
        let settled = snapshot.settled();
        self.iter()
            .rev()
            .take_while(|effect| effect.position > settled)
            .filter(|effect| !snapshot.includes(effect.writer, effect.position))
            .for_each(|effect| effect.delta.undo(view));
    }
}

impl FromIterator<Arc<Effect>> for History {
    fn from_iter<I: IntoIterator<Item = Arc<Effect>>>(effects: I) -> Self {
        History(effects.into_iter().collect())
    }
}
