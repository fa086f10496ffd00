//! Sets of docs, which are read a block at a time.
//!
//! Every loop over docs in this crate takes a block of ascending docs. Dispatch then costs once per
//! block, and the loads of scattered docs overlap. A set is a sorted list while it is sparse and a
//! bitmap otherwise, so no set takes much more than one bit per doc of its part.
//!
//! A search has several types for sets of docs. Each adds one thing to another:
//!
//! | type | is | is used for |
//! |---|---|---|
//! | [`DocBitmap`] | one bit per doc, over a range of one part | the dense form of a `DocSet` |
//! | [`DocSet`] | a sorted list or a `DocBitmap` | any docs of one part |
//! | [`LazyDocSet`](crate::lazy_doc_set::LazyDocSet) | a `DocSet` of known size that is built on first use | a query's matches in one part |
//! | [`LeafDocs`](crate::lazy_doc_set::LeafDocs) | a `LazyDocSet` for each part of a leaf | the input of aggregations |
//! | [`LazyMatches`](crate::matching::LazyMatches) | a `LazyDocSet` and queries that have not been run yet | finding hits in a few zones only |
//! | `cache::CompressedDocSet` | a `DocSet` whose list is bit-packed | cache entries |

use std::ops::Range;

use smallvec::SmallVec;
use snapdex_schema::Result;
use snapdex_segment::{
    Doc, DocBitmap, Ordinal, Postings, PostingsChunk, RangePostings, TermDictionary, View, and,
    and_not, push_bits, set_bits,
};

use crate::deadline::Deadline;

/// About how many docs a block has.
pub(crate) const BLOCK_DOCS: usize = 1024;
pub(crate) const BLOCK_WORDS: usize = BLOCK_DOCS / 64;

/// How many words of a bitmap a filter masks at once.
pub(crate) const WINDOW_WORDS: usize = 256;
pub(crate) type BitmapWindow = SmallVec<[u64; WINDOW_WORDS]>;

/// Sorting one doc costs as much as clearing and reading this many bits of a bitmap.
const DOCS_PER_SORTED_DOC: u32 = 512;

/// A set of docs of one part. A list becomes a bitmap when it would grow beyond `max_len`.
#[derive(Clone)]
pub(crate) enum DocSet {
    List { docs: Vec<Doc>, max_len: usize },
    Bits(DocBitmap),
}

impl DocSet {
    pub fn new(part_docs: u32) -> Self {
        DocSet::List { docs: Vec::new(), max_len: BLOCK_DOCS.max(part_docs as usize / 16) }
    }

    /// An empty set for about `docs` docs. They will arrive out of order, except for the last
    /// `last_run` of them.
    pub fn for_union(part_docs: u32, docs: u64, last_run: u64) -> Self {
        let unsorted = docs.saturating_sub(last_run) + last_run / 8;
        if unsorted > u64::from(part_docs / DOCS_PER_SORTED_DOC) {
            return DocSet::Bits(DocBitmap::with_room(part_docs));
        }
        let mut set = DocSet::new(part_docs);
        set.reserve(docs as usize);
        set
    }

    /// The cost of building the union of `postings` postings, in units of the time to read one.
    pub fn union_cost(part_docs: u32, postings: u64) -> u64 {
        postings + (8 * postings).min(u64::from(part_docs) / 32)
    }

    /// The union of the docs of some bands. `postings` is their total number of postings.
    pub fn of_bands(
        part_docs: u32,
        postings: u64,
        (bands, chosen): (&RangePostings, impl Iterator<Item = usize>),
        deadline: &Deadline,
    ) -> Result<Self> {
        let is_one_list = chosen.size_hint().1.is_some_and(|lists| lists <= 1);
        let mut docs =
            DocSet::for_union(part_docs, postings, if is_one_list { postings } else { 0 });
        bands.each_chunk(chosen, |piece| deadline.spend(docs.add_piece(piece)))?;
        docs.sort();
        Ok(docs)
    }

    /// The union of the docs of some terms. `postings` is a lower bound on their total number of
    /// postings.
    pub fn of_terms(
        part_docs: u32,
        postings: u64,
        (terms, ordinals): (&TermDictionary, impl Iterator<Item = Ordinal>),
        deadline: &Deadline,
    ) -> Result<Self> {
        let mut docs = DocSet::for_union(part_docs, postings, 0);
        if let DocSet::List { max_len, .. } = &mut docs {
            *max_len = (part_docs / DOCS_PER_SORTED_DOC) as usize;
        }
        docs.add_terms(terms, ordinals, deadline)?;
        docs.sort();
        Ok(docs)
    }

    /// The same docs, as a list if they are too few to be worth a bitmap.
    pub fn of_bits(bits: DocBitmap) -> Self {
        if bits.len() >= 2 * bits.span().len() as u64 {
            return DocSet::Bits(bits);
        }
        let mut docs = Vec::new();
        bits.push_docs(&mut docs, bits.span());
        DocSet::List { max_len: docs.len(), docs }
    }

    /// The same docs, as a bitmap if they lie close enough together for one.
    pub fn compact(self) -> Self {
        let Range { start, end } = self.reach();
        match self {
            DocSet::List { docs, .. }
                if docs.len() > BLOCK_DOCS.max((end.index() - start.index()) / 16) =>
            {
                let mut bits = DocBitmap::default();
                bits.extend(&docs);
                DocSet::Bits(bits)
            }
            set @ (DocSet::List { .. } | DocSet::Bits(_)) => set,
        }
    }

    pub fn size_bytes(&self) -> usize {
        match self {
            DocSet::List { docs, .. } => size_of::<Doc>() * docs.capacity(),
            DocSet::Bits(bits) => bits.size_bytes(),
        }
    }

    /// Reserves room for `more` docs.
    pub fn reserve(&mut self, more: usize) {
        if let DocSet::List { docs, max_len } = self {
            docs.reserve(more.min(*max_len));
        }
    }

    /// Adds docs. Unless they all came in order, [`sort`](Self::sort) must follow.
    #[inline]
    pub fn extend(&mut self, more: &[Doc]) {
        match self {
            DocSet::List { docs, max_len } if docs.len() + more.len() <= *max_len => {
                docs.extend_from_slice(more);
            }
            DocSet::List { docs, .. } => {
                let mut bits = DocBitmap::default();
                bits.extend(docs);
                bits.extend(more);
                *self = DocSet::Bits(bits);
            }
            DocSet::Bits(bits) => bits.extend(more),
        }
    }

    pub fn add_postings(&mut self, mut postings: Postings, deadline: &Deadline) -> Result<()> {
        postings.try_each_chunk(|piece| deadline.spend(self.add_piece(piece)))
    }

    /// The union of this set and a term's postings, without the `unwanted` docs, which must be
    /// ascending.
    pub fn with_postings(self, part_docs: u32, postings: Postings, unwanted: &[Doc]) -> Self {
        let docs = self.len() + u64::from(postings.len());
        let mut set = DocSet::for_union(part_docs, docs, postings.len().into());
        match self {
            DocSet::List { docs, .. } => set.extend(&docs),
            bits @ DocSet::Bits(_) => set = bits,
        }
        postings.each_chunk(|piece| _ = set.add_piece(piece));
        set.sort();
        match &mut set {
            DocSet::List { docs, .. } => remove_all(docs, unwanted),
            DocSet::Bits(bits) => unwanted.iter().for_each(|&doc| bits.remove(doc)),
        }
        set
    }

    /// Adds the docs of some terms.
    pub fn add_terms(
        &mut self,
        terms: &TermDictionary,
        ordinals: impl Iterator<Item = Ordinal>,
        deadline: &Deadline,
    ) -> Result<()> {
        terms.each_chunk(ordinals, |piece| deadline.spend(self.add_piece(piece)))
    }

    /// Adds a chunk of postings, and returns roughly how much work that was.
    #[inline]
    fn add_piece(&mut self, piece: PostingsChunk) -> usize {
        match (piece, &mut *self) {
            (PostingsChunk::Docs(docs @ &[first, ..]), DocSet::Bits(bits)) => {
                bits.extend_within(docs, first, docs[docs.len() - 1]);
                docs.len()
            }
            (PostingsChunk::Docs(docs), _) => {
                self.extend(docs);
                docs.len()
            }
            (PostingsChunk::Bits { first, words }, DocSet::Bits(bits)) => {
                bits.add_words(first, words);
                words.len()
            }
            (piece @ PostingsChunk::Bits { .. }, DocSet::List { .. }) => {
                let mut docs = Vec::new();
                piece.push_to(&mut docs);
                self.extend(&docs);
                docs.len()
            }
        }
    }

    /// The docs of this set that are not in `other`.
    pub fn without(&self, other: &DocSet) -> DocSet {
        match self.clone() {
            DocSet::List { mut docs, max_len } => {
                Doc::retain(&mut docs, |doc| !other.contains(doc));
                DocSet::List { docs, max_len }
            }
            DocSet::Bits(mut bits) => {
                for (first, words) in bits.pieces_mut(WINDOW_WORDS) {
                    let mut common = BitmapWindow::from_slice(words);
                    other.mask(first, &mut common);
                    and_not(words, &common);
                }
                DocSet::of_bits(bits)
            }
        }
    }

    /// Adds the docs of another set of the same part. [`sort`](Self::sort) must follow.
    pub fn add_set(&mut self, other: &DocSet, deadline: &Deadline) -> Result<()> {
        if let (DocSet::Bits(bits), DocSet::Bits(more)) = (&mut *self, other) {
            bits.add_bitmap(more);
            return deadline.spend(more.span().len());
        }
        other.each_block(deadline, |block| {
            self.extend(block);
            Ok(())
        })
    }

    /// Removes the docs that a view does not show.
    pub fn keep_visible(&mut self, view: &View) {
        match self {
            DocSet::List { docs, .. } => view.retain(docs),
            DocSet::Bits(bits) => bits.keep_visible(view),
        }
    }

    pub fn sort(&mut self) {
        if let DocSet::List { docs, .. } = self {
            sort_runs(docs);
        }
    }

    pub fn len(&self) -> u64 {
        match self {
            DocSet::List { docs, .. } => docs.len() as u64,
            DocSet::Bits(bits) => bits.len(),
        }
    }

    #[inline]
    pub fn contains(&self, doc: Doc) -> bool {
        match self {
            DocSet::List { docs, .. } => docs.binary_search(&doc).is_ok(),
            DocSet::Bits(bits) => bits.contains(doc),
        }
    }

    /// Removes from `docs`, which must be ascending, the docs that are not in this set.
    pub fn retain(&self, docs: &mut Vec<Doc>) {
        match (self, &docs[..]) {
            (DocSet::List { docs: own, .. }, &[first, .., last]) => {
                let own = &own[own.partition_point(|&doc| doc < first)..];
                let own = &own[..own.partition_point(|&doc| doc <= last)];
                Doc::retain(docs, |doc| own.binary_search(&doc).is_ok());
            }
            _ => Doc::retain(docs, |doc| self.contains(doc)),
        }
    }

    /// Like [`retain`](Self::retain), for words of a bitmap whose first bit is `first`, a multiple
    /// of 64.
    pub fn mask(&self, first: Doc, words: &mut [u64]) {
        match self {
            DocSet::List { docs, .. } => {
                let docs = &docs[docs.partition_point(|&doc| doc < first)..];
                let docs = &docs[..docs.len().min(64 * words.len())];
                let end = first.index() + 64 * words.len();
                let mut own = BitmapWindow::from_elem(0, words.len());
                set_bits(&mut own, first, &docs[..docs.partition_point(|doc| doc.index() < end)]);
                and(words, &own);
            }
            DocSet::Bits(bits) => bits.mask(first.index() / 64, words),
        }
    }

    /// A range that holds all the docs.
    pub fn reach(&self) -> Range<Doc> {
        match self {
            DocSet::List { docs, .. } => {
                let end = docs.last().map_or(0, |last| last.0 + 1);
                docs.first().copied().unwrap_or_default()..Doc(end)
            }
            DocSet::Bits(bits) => {
                let Range { start, end } = bits.occupied();
                Doc(64 * start as u32)..Doc(64u32.saturating_mul(end as u32))
            }
        }
    }

    /// Appends the docs of a range that begins and ends with whole words.
    pub fn push_docs(&self, to: &mut Vec<Doc>, range: Range<Doc>) {
        match self {
            DocSet::List { docs, .. } => {
                let docs = &docs[docs.partition_point(|&doc| doc < range.start)..];
                let docs = &docs[..docs.len().min(range.end.index() - range.start.index())];
                to.extend_from_slice(&docs[..docs.partition_point(|&doc| doc < range.end)]);
            }
            DocSet::Bits(bits) => {
                bits.push_docs(to, range.start.index() / 64..range.end.index() / 64)
            }
        }
    }

    /// Replaces `to` with about `count` docs, starting at `from`. The result is empty only at the
    /// end of the set.
    pub fn next_docs(&self, from: Doc, count: usize, to: &mut Vec<Doc>) {
        to.clear();
        match self {
            DocSet::List { docs, .. } => {
                to.extend(docs[docs.partition_point(|&doc| doc < from)..].iter().take(count));
            }
            DocSet::Bits(bits) => {
                for at in (from.index() / 64).max(bits.span().start)..bits.span().end {
                    let before = from.index().saturating_sub(64 * at);
                    push_bits(to, Doc(64 * at as u32), &[bits.word(at) >> before << before]);
                    if to.len() >= count {
                        break;
                    }
                }
            }
        }
    }

    /// The docs that `retain` keeps. It is called with one block at a time.
    pub fn filtered(
        &self,
        deadline: &Deadline,
        mut retain: impl FnMut(&mut Vec<Doc>) -> Result<()>,
    ) -> Result<Self> {
        let mut kept = DocSet::new(self.reach().end.0);
        let mut docs = Vec::new();
        self.each_block(deadline, |block| {
            block.clone_into(&mut docs);
            retain(&mut docs)?;
            kept.extend(&docs);
            Ok(())
        })?;
        Ok(kept)
    }

    pub fn each_block(
        &self,
        deadline: &Deadline,
        each: impl FnMut(&[Doc]) -> Result<()>,
    ) -> Result<()> {
        self.each_block_of(BLOCK_DOCS, deadline, each)
    }

    /// Visits the docs in blocks of `len` docs, or of up to [`BLOCK_DOCS`] more.
    pub fn each_block_of(
        &self,
        len: usize,
        deadline: &Deadline,
        mut each: impl FnMut(&[Doc]) -> Result<()>,
    ) -> Result<()> {
        let mut each = |block: &[Doc]| deadline.spend(block.len()).and_then(|()| each(block));
        match self {
            DocSet::List { docs, .. } => docs.chunks(len).try_for_each(each),
            DocSet::Bits(bits) => {
                let mut block = Vec::with_capacity(len + BLOCK_DOCS);
                for first in bits.span().step_by(BLOCK_WORDS) {
                    bits.push_docs(&mut block, first..first + BLOCK_WORDS);
                    if block.len() >= len {
                        each(&block)?;
                        block.clear();
                    }
                }
                each(&block)
            }
        }
    }
}

/// Sorts docs that consist of a few ascending runs, and removes duplicates.
fn sort_runs(docs: &mut Vec<Doc>) {
    const SKEW: usize = 4;
    let first = docs.windows(2).rposition(|pair| pair[0] >= pair[1]).map_or(0, |at| at + 1);
    if first > docs.len() / SKEW {
        // The stable sort merges the runs that are already in order.
        docs.sort();
        return docs.dedup();
    }
    // The last run has most of the docs, so it is moved in long stretches, between the others.
    let mut others = docs[..first].to_vec();
    if others.len() > 1 {
        sort_runs(&mut others);
    }
    let mut from = first;
    let mut to = 0;
    for doc in others {
        let before = count_before(&docs[from..], doc);
        docs.copy_within(from..from + before, to);
        (from, to) = (from + before, to + before);
        from += usize::from(docs.get(from) == Some(&doc));
        docs[to] = doc;
        to += 1;
    }
    docs.drain(to..from);
}

/// Takes `unwanted` docs out of `docs`. Both ascend, and the stretches between them move as wholes.
fn remove_all(docs: &mut Vec<Doc>, unwanted: &[Doc]) {
    let mut read = 0;
    let mut written = 0;
    for &doc in unwanted {
        let stretch = count_before(&docs[read..], doc);
        docs.copy_within(read..read + stretch, written);
        written += stretch;
        read += stretch;
        read += usize::from(docs.get(read) == Some(&doc));
    }
    docs.drain(written..read);
}

/// How many of the ascending `docs` are before `target`. It is a linear search, for cases where the
/// answer is expected to be small.
#[inline]
pub(crate) fn count_before(docs: &[Doc], target: Doc) -> usize {
    const STEP: usize = 16;
    let steps = docs.as_chunks::<STEP>().0.iter().take_while(|it| it[STEP - 1] < target).count();
    let rest = docs[STEP * steps..].iter().take(STEP);
    STEP * steps + rest.filter(|&&doc| doc < target).count()
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use proptest::collection::{btree_set, vec};
    use proptest::prelude::*;

    use super::*;

    proptest! {
        #[test]
        fn runs_are_sorted_as_any_docs_would_be(
            short in vec(btree_set((0..900u32).prop_map(Doc), 0..30), 0..4),
            long in btree_set((0..900u32).prop_map(Doc), 0..400),
        ) {
            let mut docs: Vec<_> = short.into_iter().flatten().chain(long).collect();
            let plain = Vec::from_iter(BTreeSet::from_iter(docs.clone()));
            sort_runs(&mut docs);
            prop_assert_eq!(docs, plain);
        }
    }
}
