//! An uncompressed bitmap of docs, for work on a whole part at once.
//!
//! A [`View`] is designed for small changes: it is copy-on-write, and maintains totals. Seals,
//! merges and recovery visit every doc, so they work on this bitmap and build one view at the end.
//! For a few docs of a large part, use [`SparseDocSet`](crate::sparse_doc_set::SparseDocSet).

use serde::{Deserialize, Serialize};
use snapdex_segment::{Doc, Part, View};

/// A set of docs with one bit forevery doc of the part.
#[derive(Serialize, Deserialize)]
pub struct DenseDocSet(Vec<u64>);

impl DenseDocSet {
    /// The empty set, with room for a part of `docs` docs.
    pub fn none(docs: u32) -> Self {
        DenseDocSet(vec![0; docs.div_ceil(64) as usize])
    }

    /// The docs that `view` shows.
    pub fn of(view: &View) -> Self {
        DenseDocSet(view.words().collect())
    }

    /// Whether this could be a set of the docs of a part that has `docs` of them.
    pub fn fits(&self, docs: u32) -> bool {
        self.0.len() == docs.div_ceil(64) as usize
    }

    pub fn contains(&self, doc: Doc) -> bool {
        self.0[word(doc)] & bit(doc) != 0
    }

    pub fn extend(&mut self, docs: impl IntoIterator<Item = Doc>) {
        docs.into_iter().for_each(|doc| self.0[word(doc)] |= bit(doc));
    }

    pub fn remove(&mut self, docs: impl IntoIterator<Item = Doc>) {
        docs.into_iter().for_each(|doc| self.0[word(doc)] &= !bit(doc));
    }

    pub fn into_view(self, part: Part) -> View {
        View::from_words(part, self.0)
    }
}

fn word(doc: Doc) -> usize {
    doc.0 as usize / 64
}

fn bit(doc: Doc) -> u64 {
    1 << (doc.0 % 64)
}
