//! The effect of some commits on one part: the versions that they began, and those that they ended.
//!
//! Deltas can be added. In the sum of two, a version that the first began and the second ended is
//! in neither set, because no snapshot before or after the pair sees it. This cancellation is how a
//! version becomes removable.

use serde::{Deserialize, Serialize};
use snapdex_segment::{Doc, View};

use crate::sparse_doc_set::SparseDocSet;

/// Up to this many docs, adding them one by one is faster than combining the bitmaps.
const FEW_DOCS: u64 = 256;

/// The versions in one part that began and ended. None is in both lists.
#[derive(Clone, Default, Serialize, Deserialize)]
pub struct VisibilityDelta {
    pub began: SparseDocSet,
    pub ended: SparseDocSet,
}

impl VisibilityDelta {
    pub fn is_empty(&self) -> bool {
        self.began.is_empty() && self.ended.is_empty()
    }

    pub fn len(&self) -> u64 {
        self.began.len() + self.ended.len()
    }

    /// Adds the delta of later commits.
    pub fn add(&mut self, later: &VisibilityDelta) {
        let began = self.began.bitmap_mut();
        let ended = self.ended.bitmap_mut();
        if later.len() <= FEW_DOCS {
            later.began.iter().for_each(|doc| _ = began.insert(doc.0));
            for Doc(doc) in later.ended.iter() {
                _ = began.remove(doc) || ended.insert(doc);
            }
        } else {
            let later_began = later.began.bitmap();
            let later_ended = later.ended.bitmap();
            *ended |= &*later_ended - &*began;
            *began -= &*later_ended;
            *began |= &*later_began;
        }
    }

    /// Maps the docs to new numbers, and leaves out those for which `place` returns `None`.
    pub fn renumbered(&self, place: impl Fn(Doc) -> Option<Doc>) -> VisibilityDelta {
        let docs = |docs: &SparseDocSet| docs.iter().filter_map(&place).collect();
        VisibilityDelta { began: docs(&self.began), ended: docs(&self.ended) }
    }

    pub fn apply(&self, view: &mut View) {
        view.set(self.began.iter(), true);
        view.set(self.ended.iter(), false);
    }

    pub fn undo(&self, view: &mut View) {
        view.set(self.ended.iter(), true);
        view.set(self.began.iter(), false);
    }

    /// Whether all its docs exist in a part of `docs` docs.
    pub fn fits(&self, docs: u32) -> bool {
        self.began.iter().next_back().max(self.ended.iter().next_back()) < Some(Doc(docs))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_sum_leaves_out_what_began_and_ended_within_it() {
        for n in [10, 10 * FEW_DOCS as u32] {
            let docs = |from: u32, to: u32| (from * n..to * n).map(Doc).collect::<SparseDocSet>();
            let mut sum = VisibilityDelta { began: docs(2, 4), ended: docs(0, 1) };
            sum.add(&VisibilityDelta { began: docs(4, 5), ended: docs(1, 3) });
            assert!(
                sum.began.iter().eq(docs(3, 5).iter()) && sum.ended.iter().eq(docs(0, 2).iter())
            );
        }
    }
}
