//! A plain bitmap of docs, for work on a whole part at once.
//!
//! A [`View`] is made for small changes: it copies on write, and keeps totals. Seals, merges and
//! recovery visit every doc, so they work on this instead and make one view at the end.

use serde::{Deserialize, Serialize};
use snapdex_segment::{Doc, Part, View};

/// Some of the docs of a part.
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
