//! A query's matches in one part and in one leaf, which are listed only if something must visit them.

use std::cell::OnceCell;

use std::sync::Arc;

use snapdex_schema::{FieldId, Result};
use snapdex_segment::{Doc, DocBitmap, Part, View, ViewId};

use crate::doc_set::DocSet;

/// The hidden docs of one term, in one view of a segment. It stands for the term's visible docs.
/// `cache::term_visibility` builds it, and keeps it up to date.
pub(crate) struct TermHiddenDocs {
    pub field: FieldId,
    pub term: Box<str>,
    pub view_id: ViewId,
    /// How many docs have the term, visible or not.
    pub docs: u32,
    /// Those of them that the view does not show, ascending.
    pub hidden: Arc<[Doc]>,
}

impl TermHiddenDocs {
    /// How many visible docs have the term.
    pub fn visible(&self) -> u64 {
        u64::from(self.docs) - self.hidden.len() as u64
    }

    pub fn term(&self) -> (FieldId, &str) {
        (self.field, &self.term)
    }

    /// Lists the term's visible docs, together with some `others` that lack the term. `part` must
    /// be the segment that this describes.
    pub fn list(&self, part: &Part, others: DocSet) -> Result<DocSet> {
        let reader = part.reader();
        let dictionary = reader.terms(self.field);
        let ordinal = dictionary
            .find(&self.term)?
            .expect("only a term with postings has a visibility record");
        Ok(others.with_postings(reader.len(), dictionary.postings(ordinal)?, &self.hidden))
    }

    pub fn size_bytes(&self) -> usize {
        size_of::<TermHiddenDocs>() + self.term.len() + size_of_val(&*self.hidden)
    }
}

/// A [`DocSet`] of known size that is built only when it is first [listed](Self::listed). A search for a
/// common term can often take its hits and its aggregations from the caches, and then never needs
/// the list of its matches.
#[derive(Clone)]
pub(crate) struct LazyDocSet {
    len: u64,
    /// Present if the set contains all the visible docs of some term.
    visibility: Option<(Arc<TermHiddenDocs>, Part)>,
    /// The docs without that term. If `visibility` is `None`, these are all the docs.
    others: DocSet,
    /// The union of the term's docs and `others`, once it has been built.
    all: OnceCell<DocSet>,
    is_only_counted: bool,
}

impl LazyDocSet {
    pub fn of_term(visibility: Arc<TermHiddenDocs>, view: &View) -> Self {
        LazyDocSet::of_term_or(visibility, view, DocSet::new(0).into())
    }

    /// The docs of a word, and some `others` that lack it.
    pub fn of_term_or(visibility: Arc<TermHiddenDocs>, view: &View, others: LazyDocSet) -> Self {
        assert!(others.visibility.is_none() && !others.is_only_counted);
        let len = visibility.visible() + others.len();
        LazyDocSet {
            len,
            visibility: Some((visibility, view.part().clone())),
            others: others.others,
            all: OnceCell::new(),
            is_only_counted: false,
        }
    }

    /// A set of which only the size is known. It must never be listed.
    pub fn counted(len: u64) -> Self {
        LazyDocSet { len, is_only_counted: true, ..DocSet::new(0).into() }
    }

    pub fn is_only_counted(&self) -> bool {
        self.is_only_counted
    }

    pub fn len(&self) -> u64 {
        self.len
    }

    /// The term whose docs are in the set without being listed, if there is one, and the other
    /// docs.
    pub fn visibility_and_others(&self) -> (Option<&Arc<TermHiddenDocs>>, &DocSet) {
        assert!(!self.is_only_counted, "matches that were only counted are being read");
        (self.visibility.as_ref().map(|(visibility, _)| visibility), &self.others)
    }

    /// All its docs.
    pub fn listed(&self) -> Result<&DocSet> {
        assert!(!self.is_only_counted, "matches that were only counted are being read");
        let Some((visibility, part)) = &self.visibility else { return Ok(&self.others) };
        if let Some(all) = self.all.get() {
            return Ok(all);
        }
        let all = visibility.list(part, self.others.clone())?;
        Ok(self.all.get_or_init(|| all))
    }

    /// The memory that it takes now.
    pub fn held_bytes(&self) -> usize {
        self.others.size_bytes() + self.all.get().map_or(0, DocSet::size_bytes)
    }

    /// Adds docs. The set must not stand for the docs of a term.
    fn extend(&mut self, more: &[Doc]) {
        assert!(self.visibility.is_none(), "the matches of a term were added to");
        self.others.extend(more);
        self.len += more.len() as u64;
    }
}

impl From<DocSet> for LazyDocSet {
    fn from(docs: DocSet) -> Self {
        if let DocSet::List { docs, .. } = &docs {
            debug_assert!(docs.is_sorted_by(|a, b| a < b), "a match is repeated or out of order");
        }
        LazyDocSet {
            len: docs.len(),
            visibility: None,
            others: docs,
            all: OnceCell::new(),
            is_only_counted: false,
        }
    }
}

/// Some docs of a leaf, grouped by part. They are usually the matches of a query.
#[derive(Default)]
pub(crate) struct LeafDocs<'a> {
    parts: Vec<(&'a View, LazyDocSet)>,
}

impl<'a> LeafDocs<'a> {
    /// Adds all that a view shows.
    pub fn add_visible(&mut self, view: &'a View) {
        self.add(view, DocSet::Bits(DocBitmap::visible(view, Doc(0)..Doc(view.part().len()))));
    }

    /// Adds some docs of another part.
    pub fn add(&mut self, view: &'a View, docs: impl Into<LazyDocSet>) {
        let docs = docs.into();
        if docs.len() > 0 {
            self.parts.push((view, docs));
        }
    }

    /// Adds docs, which must come in order, and part by part.
    #[inline]
    pub fn extend(&mut self, view: &'a View, docs: &[Doc]) {
        match self.parts.last_mut() {
            _ if docs.is_empty() => {}
            Some((last, set)) if std::ptr::eq(*last, view) => set.extend(docs),
            _ => {
                let mut set = DocSet::new(view.part().len());
                set.extend(docs);
                self.parts.push((view, set.into()));
            }
        }
    }

    pub fn len(&self) -> u64 {
        self.parts.iter().map(|(_, docs)| docs.len()).sum()
    }

    pub fn into_parts(self) -> impl Iterator<Item = (&'a View, LazyDocSet)> {
        self.parts.into_iter()
    }

    pub fn parts(&self) -> impl Iterator<Item = (&'a View, &LazyDocSet)> {
        self.parts.iter().map(|(view, docs)| (*view, docs))
    }
}
