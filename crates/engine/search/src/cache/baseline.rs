//! The docs that cached aggregation states were computed over, and how other docs differ from them.
//!
//! A baseline holds a set of docs for each of several segments. If the set is the visible docs of a
//! term, the baseline stores only the term's [`TermHiddenDocs`], which is about fifty times
//! smaller. Two such records for the same term can be compared without listing the docs of either.

use std::sync::Arc;

use snapdex_segment::{PartId, View};

use super::compressed_doc_set::{CompressedDocSet, DocSetDifference};

use crate::lazy_doc_set::{LazyDocSet, LeafDocs, TermHiddenDocs};

/// Some docs of some segments, which are in the order of a leaf's views.
pub(super) struct BaselineDocs {
    parts: Vec<BaselinePartDocs>,
    docs: u64,
}

/// A baseline's docs in one segment: the docs of a term if `visibility` is present, and some other
/// docs.
struct BaselinePartDocs {
    id: PartId,
    visibility: Option<Arc<TermHiddenDocs>>,
    others: CompressedDocSet,
}

/// The docs to add and to remove, to turn one set of docs into another.
#[derive(Default)]
pub(crate) struct DocSetCorrections<'a> {
    pub added: LeafDocs<'a>,
    /// These may not be visible, but they can be read.
    pub removed: LeafDocs<'a>,
}

impl DocSetCorrections<'_> {
    pub fn len(&self) -> u64 {
        self.added.len() + self.removed.len()
    }
}

impl BaselineDocs {
    pub fn new<'a>(rows: impl Iterator<Item = (&'a View, &'a LazyDocSet)>) -> Self {
        let mut baseline = BaselineDocs { parts: Vec::new(), docs: 0 };
        for (view, docs) in rows {
            let (visibility, others) = docs.visibility_and_others();
            let id = view.part().id();
            baseline.parts.push(BaselinePartDocs {
                id,
                visibility: visibility.cloned(),
                others: CompressedDocSet::new(others),
            });
            baseline.docs += docs.len();
        }
        baseline.parts.shrink_to_fit();
        baseline
    }

    pub fn len(&self) -> u64 {
        self.docs
    }

    pub fn size_bytes(&self) -> usize {
        let heap_bytes = |part: &BaselinePartDocs| {
            part.others.size_bytes() + part.visibility.as_ref().map_or(0, |it| it.size_bytes())
        };
        size_of_val(&self.parts[..]) + self.parts.iter().map(heap_bytes).sum::<usize>()
    }

    /// Whether all its segments are among `views`. Otherwise the baseline cannot be corrected,
    /// because the docs to be removed could not be read.
    pub fn is_within(&self, views: &[View]) -> bool {
        let mut addresses = views.iter().map(|view| view.part().address());
        self.addresses().all(|ours| addresses.any(|theirs| theirs == ours))
    }

    pub fn has_same_parts(&self, other: &BaselineDocs) -> bool {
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
    pub fn rows<'a>(&self, views: &'a [View]) -> LeafDocs<'a> {
        let mut rows = LeafDocs::default();
        let mut views = views.iter();
        for part in &self.parts {
            let view = views.find(|view| view.part().address() == part.id.address());
            let view = view.expect("a baseline is used only if all its segments are there");
            rows.add(view, part.docs(view));
        }
        rows
    }

    /// The corrections that turn its docs into `rows`, unless they exceed `max_docs`. Both sets
    /// must be within `views`.
    pub fn corrections<'a>(
        &self,
        rows: &LeafDocs<'a>,
        views: &'a [View],
        mut max_docs: usize,
    ) -> Option<DocSetCorrections<'a>> {
        let mut corrections = DocSetCorrections::default();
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
                    let DocSetDifference { added, removed } =
                        before.difference(now, view, max_docs)?;
                    corrections.added.extend(view, &added);
                    corrections.removed.extend(view, &removed);
                    added.len() + removed.len()
                }
            };
            max_docs = max_docs.checked_sub(docs)?;
        }
        assert!(
            before.peek().is_none() && now.peek().is_none(),
            "every part of both sets must be among the views"
        );
        debug_assert_eq!(
            self.docs + corrections.added.len(),
            rows.len() + corrections.removed.len(),
            "the corrections must turn the baseline into the matches"
        );
        Some(corrections)
    }
}

impl BaselinePartDocs {
    fn docs(&self, view: &View) -> LazyDocSet {
        match &self.visibility {
            Some(visibility) => {
                LazyDocSet::of_term_or(visibility.clone(), view, self.others.docs().into())
            }
            None => self.others.docs().into(),
        }
    }

    /// The difference from these docs to `now`. It may be `None` if the difference exceeds
    /// `max_docs`, and is if a segment cannot be read. The search then goes without the cache.
    fn difference(
        &self,
        now: &LazyDocSet,
        view: &View,
        max_docs: usize,
    ) -> Option<DocSetDifference> {
        let Some(visibility) = &self.visibility else {
            return self.others.difference(now.listed().ok()?, max_docs);
        };
        if let (Some(later), others) = now.visibility_and_others()
            && let Some(DocSetDifference { added, removed }) = later.changes_since(visibility)
        {
            // On both sides the others lack the term, so the two differences have no doc in common.
            let mut difference = self.others.difference(others, max_docs)?;
            for (docs, more) in [(&mut difference.added, added), (&mut difference.removed, removed)]
            {
                docs.extend(more);
                // The stable sort merges the two runs.
                docs.sort();
            }
            return Some(difference);
        }
        CompressedDocSet::new(self.docs(view).listed().ok()?)
            .difference(now.listed().ok()?, max_docs)
    }
}
