//! What some commits did to one part: the versions that they began, and those that they ended.
//!
//! Deltas add up. The sum of two is what both did, except that a version which the first began and
//! the second ended is in neither list: seen from outside the pair, it never was. That cancelling is
//! all there is to deciding that a version can go.
//!
//! A sum may name millions of docs for as long as a pin is held, so the lists are compressed
//! bitmaps, which take at most two bytes a doc.

use roaring::RoaringBitmap;
use serde::{Deserialize, Deserializer, Serialize, Serializer};
use snapdex_segment::{Doc, View};

use crate::doc_set::DocSet;

/// Up to this many docs, adding them one by one beats going through both bitmaps.
const FEW_DOCS: u64 = 256;

/// The versions in one part that began and ended. None is in both lists.
#[derive(Clone, Default, Serialize, Deserialize)]
pub struct Delta {
    pub began: Docs,
    pub ended: Docs,
}

/// Some docs of a part, in space that grows with their number and not with the part's size.
#[derive(Clone, Default)]
pub struct Docs(RoaringBitmap);

impl Delta {
    pub fn is_empty(&self) -> bool {
        self.began.0.is_empty() && self.ended.0.is_empty()
    }

    pub fn len(&self) -> u64 {
        self.began.len() + self.ended.len()
    }

    /// Adds what happened next.
    pub fn add(&mut self, later: &Delta) {
        let (began, ended) = (&mut self.began.0, &mut self.ended.0);
        if later.len() <= FEW_DOCS {
            began.extend(&later.began.0);
            ended.extend(later.ended.0.iter().filter(|&doc| !began.remove(doc)));
        } else {
            *ended |= &later.ended.0 - &*began;
            *began -= &later.ended.0;
            *began |= &later.began.0;
        }
    }

    /// The same for another numbering, without the docs that have no place in it.
    pub fn renumbered(&self, place: impl Fn(Doc) -> Option<Doc>) -> Delta {
        let docs = |docs: &Docs| docs.iter().filter_map(&place).collect();
        Delta { began: docs(&self.began), ended: docs(&self.ended) }
    }

    pub fn apply(&self, view: &mut View) {
        view.set(self.began.iter(), true);
        view.set(self.ended.iter(), false);
    }

    pub fn undo(&self, view: &mut View) {
        view.set(self.ended.iter(), true);
        view.set(self.began.iter(), false);
    }

    /// As [`undo`](Self::undo), for a caller that will make one view at the end.
    pub fn undo_in(&self, visible: &mut DocSet) {
        visible.extend(self.ended.iter());
        visible.remove(self.began.iter());
    }

    /// Whether a part of `docs` docs has all that it names.
    pub fn fits(&self, docs: u32) -> bool {
        self.began.0.max().max(self.ended.0.max()) < Some(docs)
    }
}

impl Docs {
    pub fn len(&self) -> u64 {
        self.0.len()
    }

    pub fn insert(&mut self, doc: Doc) {
        self.0.insert(doc.0);
    }

    pub fn iter(&self) -> impl Iterator<Item = Doc> {
        self.0.iter().map(Doc)
    }
}

impl FromIterator<Doc> for Docs {
    fn from_iter<I: IntoIterator<Item = Doc>>(docs: I) -> Self {
        Docs(docs.into_iter().map(|doc| doc.0).collect())
    }
}

/// As the gaps between docs, which for one doc or for a dense list take fewer bytes than the docs.
impl Serialize for Docs {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        let gaps = self.0.iter().scan(0, |last, doc| Some(doc - std::mem::replace(last, doc)));
        gaps.collect::<Vec<u32>>().serialize(serializer)
    }
}

impl<'de> Deserialize<'de> for Docs {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        let gaps = Vec::<u32>::deserialize(deserializer)?;
        let docs = gaps.into_iter().scan(0_u32, |doc, gap| {
            *doc = doc.saturating_add(gap);
            Some(Doc(*doc))
        });
        Ok(docs.collect())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_sum_leaves_out_what_began_and_ended_within_it() {
        for n in [10, 10 * FEW_DOCS as u32] {
            let docs = |from: u32, to: u32| (from * n..to * n).map(Doc).collect::<Docs>();
            let mut sum = Delta { began: docs(2, 4), ended: docs(0, 1) };
            sum.add(&Delta { began: docs(4, 5), ended: docs(1, 3) });
            assert_eq!((sum.began.0, sum.ended.0), (docs(3, 5).0, docs(0, 2).0));
        }
    }
}
