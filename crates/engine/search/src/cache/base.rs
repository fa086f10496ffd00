//! The docs that some cached states were counted over, and how other docs differ from them.
//!
//! A base holds the docs of each of some segments. If they are the visible docs of a word, it keeps
//! only the word's [`Census`], which is some fifty times smaller. Two censuses of one word are also
//! compared without listing either.

use std::sync::Arc;

use snapdex_segment::{PartId, View};

use super::kept::{Difference, Kept};
use crate::docs::{DocSet, LazyDocSet, Rows};
use crate::matching::Census;

/// Some docs of some segments, which are in the order of a leaf's views.
pub(super) struct Base {
    parts: Vec<BasePart>,
    docs: u64,
}

/// The docs of a word if there is a census, and some others.
struct BasePart {
    id: PartId,
    census: Option<Arc<Census>>,
    others: Kept,
}

/// What turns one set of rows into another.
#[derive(Default)]
pub(crate) struct Corrections<'a> {
    pub added: Rows<'a>,
    /// These may not be visible, but they can be read.
    pub removed: Rows<'a>,
}

impl Corrections<'_> {
    pub fn len(&self) -> u64 {
        self.added.len() + self.removed.len()
    }
}

impl Base {
    pub fn new<'a>(rows: impl Iterator<Item = (&'a View, &'a LazyDocSet)>) -> Self {
        let mut base = Base { parts: Vec::new(), docs: 0 };
        for (view, docs) in rows {
            let (census, others) = docs.census_and_others();
            let id = view.part().id();
            base.parts.push(BasePart { id, census: census.cloned(), others: Kept::new(others) });
            base.docs += docs.len();
        }
        base.parts.shrink_to_fit();
        base
    }

    pub fn len(&self) -> u64 {
        self.docs
    }

    pub fn size_bytes(&self) -> usize {
        let heap_bytes = |part: &BasePart| {
            part.others.size_bytes() + part.census.as_ref().map_or(0, |it| it.size_bytes())
        };
        size_of_val(&self.parts[..]) + self.parts.iter().map(heap_bytes).sum::<usize>()
    }

    /// Whether all its segments are among `views`. No other base can be corrected, since the docs that
    /// have to be taken out could not be read.
    pub fn is_within(&self, views: &[View]) -> bool {
        let mut addresses = views.iter().map(|view| view.part().address());
        self.addresses().all(|ours| addresses.any(|theirs| theirs == ours))
    }

    pub fn has_same_parts(&self, other: &Base) -> bool {
        self.addresses().eq(other.addresses())
    }

    /// Whether none of its segments has been merged away.
    pub fn exists(&self) -> bool {
        self.parts.iter().all(|part| part.id.exists())
    }

    fn addresses(&self) -> impl Iterator<Item = usize> {
        self.parts.iter().map(|part| part.id.address())
    }

    /// Its docs. It must be [within](Self::is_within) `views`.
    pub fn rows<'a>(&self, views: &'a [View]) -> Rows<'a> {
        let mut rows = Rows::default();
        let mut views = views.iter();
        for part in &self.parts {
            let view = views.find(|view| view.part().address() == part.id.address());
            let view = view.expect("a base is used only if all its segments are there");
            rows.add(view, part.docs(view));
        }
        rows
    }

    /// What turns its docs into `rows`, unless that is over `max_docs`. Both must be within `views`.
    pub fn corrections<'a>(
        &self,
        rows: &Rows<'a>,
        views: &'a [View],
        mut max_docs: usize,
    ) -> Option<Corrections<'a>> {
        let mut corrections = Corrections::default();
        let mut before = self.parts.iter().peekable();
        let mut now = rows.parts().peekable();
        for view in views {
            let before = before.next_if(|part| part.id.address() == view.part().address());
            let now = now.next_if(|(other, _)| std::ptr::eq(*other, view)).map(|(_, docs)| docs);
            let docs = match (before, now) {
                (None, None) => 0,
                (None, Some(now)) => {
                    corrections.added.add(view, now.clone());
                    now.len() as usize
                }
                (Some(before), None) => {
                    let before = before.docs(view);
                    let docs = before.len() as usize;
                    corrections.removed.add(view, before);
                    docs
                }
                (Some(before), Some(now)) => {
                    let Difference { added, removed } = before.difference(now, view, max_docs)?;
                    corrections.added.extend(view, &added);
                    corrections.removed.extend(view, &removed);
                    added.len() + removed.len()
                }
            };
            max_docs = max_docs.checked_sub(docs)?;
        }
        assert!(before.peek().is_none() && now.peek().is_none(), "a part has no view");
        Some(corrections)
    }
}

impl BasePart {
    fn docs(&self, view: &View) -> LazyDocSet {
        match &self.census {
            Some(census) => LazyDocSet::of_word_or(census.clone(), view, self.others.docs().into()),
            None => self.others.docs().into(),
        }
    }

    /// What turns these docs into `now`. It may give up if that is over `max_docs`.
    fn difference(&self, now: &LazyDocSet, view: &View, max_docs: usize) -> Option<Difference> {
        let Some(census) = &self.census else { return self.others.difference(now, max_docs) };
        if let (Some(later), others) = now.census_and_others()
            && let Some(Difference { added, removed }) = later.changes_since(census)
        {
            // On both sides the others lack the word, so the two differences have no doc in common.
            let mut difference = self.others.difference(others, max_docs)?;
            for (docs, more) in [(&mut difference.added, added), (&mut difference.removed, removed)]
            {
                docs.extend(more);
                // The stable sort merges the two runs.
                docs.sort();
            }
            return Some(difference);
        }
        let before: &DocSet = &self.docs(view);
        Kept::new(before).difference(now, max_docs)
    }
}
