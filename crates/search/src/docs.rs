//! Sets of docs, handed out a block at a time.
//!
//! Every loop over docs in this crate takes an ascending block, so that choosing what to do costs
//! once a block, and the loads of scattered docs overlap. A set is a list while it is sparse and a
//! bitmap after that, so none takes much more than a bit for each doc of its part.

use snapdex_schema::Result;
use snapdex_segment::{Doc, Numbers, Postings, View};

use crate::deadline::Deadline;

/// About how many docs a block has.
pub(crate) const BLOCK_DOCS: usize = Numbers::BLOCK_DOCS as usize;
pub(crate) const BLOCK_WORDS: usize = BLOCK_DOCS / 64;

/// Some docs of one part.
pub(crate) enum DocSet {
    Listed { docs: Vec<Doc>, most: usize },
    Bits(Vec<u64>),
}

impl DocSet {
    pub fn new(part_docs: u32) -> Self {
        DocSet::Listed { docs: Vec::new(), most: BLOCK_DOCS.max(part_docs as usize / 16) }
    }

    /// Adds docs. Unless they all came in order, [`sort`](Self::sort) must follow.
    #[inline]
    pub fn extend(&mut self, more: &[Doc]) {
        match self {
            DocSet::Listed { docs, most } if docs.len() + more.len() <= *most => {
                docs.extend_from_slice(more);
            }
            DocSet::Listed { docs, .. } => {
                let mut words = Vec::new();
                set_bits(&mut words, docs);
                set_bits(&mut words, more);
                *self = DocSet::Bits(words);
            }
            DocSet::Bits(words) => set_bits(words, more),
        }
    }

    pub fn add_postings(&mut self, mut postings: Postings, deadline: &Deadline) -> Result<()> {
        while postings.next_block() {
            self.extend(postings.docs());
        }
        deadline.spend(postings.len() as usize)
    }

    pub fn sort(&mut self) {
        if let DocSet::Listed { docs, .. } = self {
            // The stable sort merges the runs that are already in order.
            docs.sort();
            docs.dedup();
        }
    }

    pub fn len(&self) -> u64 {
        match self {
            DocSet::Listed { docs, .. } => docs.len() as u64,
            DocSet::Bits(words) => words.iter().map(|word| u64::from(word.count_ones())).sum(),
        }
    }

    #[inline]
    pub fn contains(&self, doc: Doc) -> bool {
        match self {
            DocSet::Listed { docs, .. } => docs.binary_search(&doc).is_ok(),
            DocSet::Bits(words) => {
                words.get(doc.index() / 64).is_some_and(|word| word >> (doc.0 % 64) & 1 == 1)
            }
        }
    }

    pub fn each_block(
        &self,
        deadline: &Deadline,
        mut each: impl FnMut(&[Doc]) -> Result<()>,
    ) -> Result<()> {
        let mut each = |block: &[Doc]| deadline.spend(block.len()).and_then(|()| each(block));
        match self {
            DocSet::Listed { docs, .. } => docs.chunks(BLOCK_DOCS).try_for_each(each),
            DocSet::Bits(words) => {
                let mut block = Vec::with_capacity(2 * BLOCK_DOCS);
                for (index, &word) in words.iter().enumerate() {
                    push_bits(&mut block, index, word);
                    if block.len() >= BLOCK_DOCS {
                        each(&block)?;
                        block.clear();
                    }
                }
                each(&block)
            }
        }
    }
}

fn set_bits(words: &mut Vec<u64>, docs: &[Doc]) {
    for doc in docs {
        if words.len() <= doc.index() / 64 {
            words.resize(doc.index() / 64 + 1, 0);
        }
        words[doc.index() / 64] |= 1 << (doc.0 % 64);
    }
}

/// Appends the docs that the `index`-th word of a bitmap stands for.
#[inline]
pub(crate) fn push_bits(docs: &mut Vec<Doc>, index: usize, mut word: u64) {
    docs.extend((0..word.count_ones()).map(|_| {
        let bit = word.trailing_zeros();
        word &= word - 1;
        Doc(64 * index as u32 + bit)
    }));
}

/// Some visible docs of a share: the matches of a query, or the contents of a bucket.
#[derive(Default)]
pub(crate) struct Rows<'a> {
    parts: Vec<(&'a View, DocSet)>,
}

impl<'a> Rows<'a> {
    /// Adds all that a view shows.
    pub fn add_visible(&mut self, view: &'a View) {
        self.parts.push((view, DocSet::Bits(view.words().collect())));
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
                self.parts.push((view, set));
            }
        }
    }

    pub fn len(&self) -> u64 {
        self.parts.iter().map(|(_, docs)| docs.len()).sum()
    }

    pub fn parts(&self) -> impl Iterator<Item = (&'a View, &DocSet)> {
        self.parts.iter().map(|(view, docs)| (*view, docs))
    }
}
