//! Finds the docs in which two views of a segment differ, without comparing their bitmaps.
//!
//! A view is made by cloning another and flipping a few docs, so views form a tree. All the views
//! of a tree share one log, in which each flip points to the previous flip:
//!
//! ```text
//!   origin ◄── 1: doc 40 ◄── 2: doc 7 ◄────────── 4: doc 93     the newest view
//!                               ▲
//!                               └──── 3: doc 7                  a snapshot just behind it
//! ```
//!
//! A [`ViewId`] names a view's last flip. Walking back from two ids to their common ancestor visits
//! every doc in which the views can differ. The log discards its oldest flips, and then the
//! difference is unknown.

use std::collections::VecDeque;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};

use parking_lot::RwLock;

use crate::ids::Doc;

/// The log holds one flip for this many of the segment's docs, within the bounds below.
const DOCS_PER_FLIP: usize = 512;
const MIN_FLIPS: usize = 256;
const MAX_FLIPS: usize = 1 << 16;
/// A change that would fill more than `1 / FLOOD_RATIO` of the log begins a new tree instead.
const FLOOD_RATIO: usize = 4;

/// Identifies the contents of a view, without keeping the view alive.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct ViewId {
    tree: u64,
    /// Flips are numbered from 1, and 0 is the origin.
    flip: u64,
}

/// The log that related views share, and one view's position in it.
#[derive(Clone, Debug)]
pub(crate) struct ViewDiffLog {
    id: ViewId,
    log: Arc<RwLock<VisibilityFlipRingBuffer>>,
}

#[derive(Debug)]
struct VisibilityFlipRingBuffer {
    /// Each doc, and how far back the flip before it is.
    flips: VecDeque<(Doc, u32)>,
    forgotten: u64,
    room: usize,
}

impl ViewId {
    /// Only views of the same tree can be compared. They are all of one segment.
    pub fn tree(self) -> u64 {
        self.tree
    }
}

impl ViewDiffLog {
    /// The origin of a new tree, for a segment with `docs` docs.
    pub fn new(docs: u32) -> Self {
        ViewDiffLog::with_room((docs as usize / DOCS_PER_FLIP).clamp(MIN_FLIPS, MAX_FLIPS))
    }

    fn with_room(room: usize) -> Self {
        static TREES: AtomicU64 = AtomicU64::new(0);
        let id = ViewId { tree: TREES.fetch_add(1, Ordering::Relaxed), flip: 0 };
        let log = VisibilityFlipRingBuffer { flips: VecDeque::new(), forgotten: 0, room };
        ViewDiffLog { id, log: Arc::new(RwLock::new(log)) }
    }

    pub fn id(&self) -> ViewId {
        self.id
    }

    /// Records that `docs` were flipped.
    pub fn note(&mut self, docs: &[Doc]) {
        let mut log = self.log.write();
        let room = log.room;
        let behind = log.last() - self.id.flip;
        if docs.len() > room / FLOOD_RATIO || behind >= u32::MAX.into() {
            drop(log);
            return *self = ViewDiffLog::with_room(room);
        }
        for &doc in docs {
            if log.flips.len() == room {
                log.flips.pop_front();
                log.forgotten += 1;
            }
            let flip = log.last() + 1;
            log.flips.push_back((doc, (flip - self.id.flip) as u32));
            self.id.flip = flip;
        }
    }

    /// The docs that differ from the view `then`, ascending, if finding them takes at most `most`
    /// flips.
    pub fn changes_since(&self, then: ViewId, most: usize) -> Option<Vec<Doc>> {
        let mut ends = [self.id.flip, then.flip];
        let mut docs = Vec::new();
        let log = (then.tree == self.id.tree).then(|| self.log.read())?;
        while ends[0] != ends[1] {
            // The later of two flips cannot be an ancestor of the other.
            let later = &mut ends[usize::from(ends[1] > ends[0])];
            let place = (*later - 1).checked_sub(log.forgotten).filter(|_| docs.len() < most)?;
            let &(doc, back) = log.flips.get(place as usize)?;
            docs.push(doc);
            *later -= u64::from(back);
        }
        drop(log);
        docs.sort_unstable();
        let odd = docs.chunk_by(Doc::eq).filter(|same| same.len() % 2 == 1);
        Some(odd.map(|same| same[0]).collect())
    }
}

impl VisibilityFlipRingBuffer {
    fn last(&self) -> u64 {
        self.forgotten + self.flips.len() as u64
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use proptest::collection::{btree_set, vec};
    use proptest::prelude::*;
    use proptest::sample::Index;

    use super::*;

    proptest! {
        #[test]
        fn the_changes_between_any_two_views_are_those_of_their_sets(
            steps in vec((any::<Index>(), btree_set((0..20u32).prop_map(Doc), 0..7)), 0..30),
            room in prop_oneof![Just(20), Just(1000)],
        ) {
            let mut views = vec![(ViewDiffLog::with_room(room), BTreeSet::new())];
            for (parent, flipped) in steps {
                let (mut diff_log, docs) = parent.get(&views).clone();
                diff_log.note(&Vec::from_iter(flipped.iter().copied()));
                views.push((diff_log, &docs ^ &flipped));
            }
            for (now, ours) in &views {
                for (then, theirs) in &views {
                    let changes = now.changes_since(then.id(), usize::MAX);
                    let plain = Vec::from_iter(ours ^ theirs);
                    prop_assert!(changes == Some(plain) || room < 1000 && changes.is_none());
                }
            }
        }
    }
}
