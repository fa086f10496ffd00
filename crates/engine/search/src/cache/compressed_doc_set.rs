//! A compressed set of docs for the cache, and its difference from another set.
//!
//! A list is stored as bit-packed gaps, at one or two bytes per doc. Nearly all its docs will
//! appear again in the same order, so a comparison mostly finds that whole runs are equal.

use bitpacking::{BitPacker, BitPacker4x};
use bytemuck::{cast_slice, cast_slice_mut};
use snapdex_segment::{Doc, DocBitmap, View, push_bits};

use crate::doc_set::DocSet;

const RUN_DOCS: usize = BitPacker4x::BLOCK_LEN;
/// How many docs are compared in one step.
const STEP_DOCS: usize = 8;

/// Some docs of one part.
pub(super) enum CompressedDocSet {
    /// Whole runs, each as its width and its gaps, and the docs that are left over.
    List {
        runs: Vec<u8>,
        rest: Vec<Doc>,
    },
    Bits(DocBitmap),
}

/// The docs that were added and the docs that were removed, each in ascending order.
#[derive(Debug, Default, PartialEq)]
pub(crate) struct DocSetDifference {
    pub added: Vec<Doc>,
    pub removed: Vec<Doc>,
}

impl CompressedDocSet {
    pub fn new(docs: &DocSet) -> Self {
        match docs {
            DocSet::List { docs, .. } => CompressedDocSet::listed(docs),
            DocSet::Bits(bits) => CompressedDocSet::Bits(bits.clone()),
        }
    }

    fn listed(docs: &[Doc]) -> Self {
        let packer = BitPacker4x::new();
        let (whole, rest) = docs.as_chunks::<RUN_DOCS>();
        let mut runs = Vec::new();
        let mut before = 0;
        let mut gaps = [0; 4 * RUN_DOCS];
        for run in whole.iter().map(|run| cast_slice::<Doc, u32>(run)) {
            let width_bits = packer.num_bits_sorted(before, run);
            let size_bytes = packer.compress_sorted(before, run, &mut gaps, width_bits);
            runs.push(width_bits);
            runs.extend_from_slice(&gaps[..size_bytes]);
            before = run[RUN_DOCS - 1];
        }
        runs.shrink_to_fit();
        CompressedDocSet::List { runs, rest: rest.to_vec() }
    }

    pub fn size_bytes(&self) -> usize {
        match self {
            CompressedDocSet::List { runs, rest } => runs.len() + size_of_val(&rest[..]),
            CompressedDocSet::Bits(bits) => bits.size_bytes(),
        }
    }

    pub fn docs(&self) -> DocSet {
        match self {
            CompressedDocSet::List { runs, rest } => {
                let mut docs = Vec::with_capacity(runs.len() + rest.len());
                each_run(runs, rest, |run| {
                    docs.extend_from_slice(run);
                    Some(())
                });
                DocSet::List { max_len: docs.len(), docs }
            }
            CompressedDocSet::Bits(bits) => DocSet::Bits(bits.clone()),
        }
    }

    /// The docs of this set that a view shows.
    pub fn visible(&self, view: &View) -> DocSet {
        let mut docs = self.docs();
        docs.keep_visible(view);
        docs
    }

    /// The difference from these docs to `now`, unless it exceeds `max_docs` docs.
    pub fn difference(&self, now: &DocSet, max_docs: usize) -> Option<DocSetDifference> {
        let mut difference = DocSetDifference::default();
        match (self, now) {
            (CompressedDocSet::List { runs, rest }, DocSet::List { docs, .. }) => {
                let mut now = &docs[..];
                each_run(runs, rest, |run| {
                    now = difference.pass(run, now);
                    difference.within(max_docs)
                })?;
                difference.added.extend_from_slice(now);
            }
            (CompressedDocSet::List { runs, rest }, DocSet::Bits(_)) => {
                let mut before = DocBitmap::default();
                each_run(runs, rest, |run| {
                    before.extend(run);
                    Some(())
                });
                return CompressedDocSet::Bits(before).difference(now, max_docs);
            }
            (CompressedDocSet::Bits(before), DocSet::Bits(now)) => {
                let ours = before.span();
                let theirs = now.span();
                for at in ours.start.min(theirs.start)..ours.end.max(theirs.end) {
                    let before = before.word(at);
                    let now = now.word(at);
                    if before != now {
                        push_bits(&mut difference.added, Doc(64 * at as u32), &[now & !before]);
                        push_bits(&mut difference.removed, Doc(64 * at as u32), &[before & !now]);
                        difference.within(max_docs)?;
                    }
                }
            }
            (CompressedDocSet::Bits(_), DocSet::List { docs, .. }) => {
                let mut now = DocBitmap::default();
                now.extend(docs);
                return self.difference(&DocSet::Bits(now), max_docs);
            }
        }
        difference.within(max_docs).map(|()| difference)
    }
}

/// Visits the docs of a list, a run at a time, until `each` gives `None`.
#[inline]
fn each_run(
    mut runs: &[u8],
    rest: &[Doc],
    mut each: impl FnMut(&[Doc]) -> Option<()>,
) -> Option<()> {
    let packer = BitPacker4x::new();
    let mut run = [Doc(0); RUN_DOCS];
    while let Some((&width_bits, gaps)) = runs.split_first() {
        let before = run[RUN_DOCS - 1].0;
        let docs = cast_slice_mut(&mut run);
        runs = &gaps[packer.decompress_sorted(before, gaps, docs, width_bits)..];
        each(&run)?;
    }
    each(rest)
}

impl DocSetDifference {
    /// The difference between two ascending lists.
    pub fn between(before: &[Doc], now: &[Doc]) -> Self {
        let mut difference = DocSetDifference::default();
        let rest = difference.pass(before, now);
        difference.added.extend_from_slice(rest);
        difference
    }

    /// Compares as far as `before` goes, and returns what is left of `now`.
    fn pass<'a>(&mut self, mut before: &[Doc], mut now: &'a [Doc]) -> &'a [Doc] {
        loop {
            while let Some((ours, after_ours)) = before.split_first_chunk::<STEP_DOCS>()
                && let Some((theirs, after_theirs)) = now.split_first_chunk::<STEP_DOCS>()
                && cast_slice::<Doc, u32>(ours) == cast_slice::<Doc, u32>(theirs)
            {
                (before, now) = (after_ours, after_theirs);
            }
            let same = before.iter().zip(now).take_while(|(ours, theirs)| ours == theirs).count();
            (before, now) = (&before[same..], &now[same..]);
            match (before.first(), now.first()) {
                (None, _) => return now,
                (Some(ours), Some(theirs)) if theirs < ours => {
                    self.added.extend(now.split_off_first());
                }
                (Some(_), _) => self.removed.extend(before.split_off_first()),
            }
        }
    }

    fn within(&self, max_docs: usize) -> Option<()> {
        (self.added.len() + self.removed.len() <= max_docs).then_some(())
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use proptest::collection::{btree_set, vec};
    use proptest::prelude::*;

    use super::*;

    fn set(docs: &BTreeSet<u32>, part_docs: u32) -> DocSet {
        let mut set = DocSet::new(part_docs);
        set.extend(&docs.iter().copied().map(Doc).collect::<Vec<_>>());
        set
    }

    proptest! {
        #[test]
        fn the_difference_is_that_of_the_sets(
            before in prop_oneof![vec(0..3000u32, 0..600), vec(0..3000u32, 2000)],
            flipped in btree_set(0..3100u32, 0..40),
            (then_docs, now_docs) in (prop_oneof![Just(3100), Just(1 << 20)], prop_oneof![Just(3100), Just(1 << 20)]),
        ) {
            let before = BTreeSet::from_iter(before);
            let now = &before ^ &flipped;
            let only = |ours: &BTreeSet<_>, theirs| ours.difference(theirs).copied().map(Doc).collect();
            let plain = DocSetDifference { added: only(&now, &before), removed: only(&before, &now) };
            let kept = CompressedDocSet::new(&set(&before, then_docs));
            let now = set(&now, now_docs);
            prop_assert_eq!(kept.difference(&now, flipped.len()), Some(plain));
            if let Some(fewer) = flipped.len().checked_sub(1) {
                prop_assert_eq!(kept.difference(&now, fewer), None);
            }
        }
    }
}
