//! The array that a facet is counted in.
//!
//! Fifty matches must not pay for clearing or scanning a million counts. So a counter notes which
//! slots it has used, clears only those, and is kept by its thread for the next search.

use std::cell::RefCell;

use snapdex_segment::{Doc, Ordinal, vectorised};

use super::axis::{Block, Reading, Words};
use crate::cache::place;

/// How many counts a thread keeps between searches.
const IDLE_COUNTS: usize = 1 << 23;
/// Up to so many edges or terms, a pass over a block for each is quicker than a step for each doc.
const FEW_PASSES: usize = 12;
/// Up to so many terms, a block is counted by ordinal, and only the sums are given their slots.
const FEW_TERMS: usize = 255;
/// That takes at least so many docs for each term to pay.
const DOCS_A_TERM: usize = 4;
/// With fewer docs than this, it is not worth finding out how many terms there are.
const FEW_DOCS: usize = 64;
/// Neighbours are counted apart, or each would wait for the one before, whose term is often its own.
const WAYS: usize = 4;

thread_local! {
    static IDLE: RefCell<Vec<Counter>> = const { RefCell::new(Vec::new()) };
}

/// How many rows are in one slot.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct Count {
    pub slot: u32,
    pub rows: u32,
}

/// A count for each slot.
#[derive(Default)]
pub(super) struct Counter {
    counts: Vec<u32>,
    /// The slots whose counts are not zero.
    used: Vec<u32>,
}

impl Counter {
    /// One that is all zeros.
    pub fn new() -> Self {
        IDLE.with_borrow_mut(Vec::pop).unwrap_or_default()
    }

    /// Counts the values of some ascending docs.
    pub fn count(&mut self, reading: &Reading, docs: &[Doc], block: &mut Block) {
        match reading {
            Reading::Words(words) => {
                if words.read_runs(docs, block) {
                    let runs = block.slots.iter().zip(&block.lengths);
                    return runs.for_each(|(&slot, &len)| self.add(slot, len));
                }
                let terms = (docs.len() >= FEW_DOCS).then(|| words.terms().len());
                let most = FEW_TERMS.min(docs.len() / DOCS_A_TERM);
                if let Some(terms) = terms.filter(|&terms| terms as usize <= most) {
                    return self.count_few(words, terms, docs, block);
                }
            }
            Reading::Slices(numbers, slices)
                if slices.edges.len() <= FEW_PASSES && numbers.is_full() =>
            {
                let (add, bounds) = (|slot, count| self.add(slot, count), numbers.bounds());
                if bounds.end() - bounds.start() < u32::MAX.into() {
                    let least = *bounds.start() as i64;
                    numbers.gather_distances(docs, least, &mut block.slots);
                    return slices.count_near(&block.slots, least, add);
                }
                numbers.gather(docs, &mut block.numbers);
                return slices.count(&block.numbers, add);
            }
            _ => {}
        }
        reading.read(docs, block);
        self.add_each(&mut block.slots);
    }

    fn count_few(&mut self, words: &Words, terms: u32, docs: &[Doc], block: &mut Block) {
        words.keywords.gather_all(docs, &mut block.ordinals);
        let (ordinals, all) = (&block.ordinals[..], (0..terms).map(Ordinal));
        let counts: Vec<u32> = if terms as usize <= FEW_PASSES {
            let count = |term| {
                vectorised(
                    #[inline(always)]
                    || ordinals.iter().map(|&ordinal| u32::from(ordinal == term)).sum(),
                )
            };
            all.clone().map(count).collect()
        } else {
            let mut counts = [[0; WAYS]; FEW_TERMS + 1];
            let mut count = |ordinals: &[Ordinal]| {
                for (way, &ordinal) in ordinals.iter().enumerate() {
                    counts[place(ordinal) % (FEW_TERMS + 1)][way] += 1;
                }
            };
            let (whole, rest) = ordinals.as_chunks::<WAYS>();
            whole.iter().for_each(|ordinals| count(ordinals));
            count(rest);
            all.clone().map(|term| counts[place(term)].iter().sum()).collect()
        };
        block.ordinals.clear();
        block.ordinals.extend(all);
        words.translate(block);
        block.slots.iter().zip(counts).for_each(|(&slot, count)| self.add(slot, count));
    }

    pub fn add(&mut self, slot: u32, count: u32) {
        self.make_room(slot);
        if self.counts[slot as usize] == 0 && count > 0 {
            self.used.push(slot);
        }
        self.counts[slot as usize] += count;
    }

    /// Adds one for each of `slots`, which it overwrites.
    fn add_each(&mut self, slots: &mut [u32]) {
        self.make_room(vectorised(
            #[inline(always)]
            || slots.iter().fold(0, |last, &slot| last.max(slot)),
        ));
        // Whether a slot is new is not predictable, so it is noted without a branch. That has a loop
        // of its own, or each count would wait to learn where the one before it had been noted.
        let counts = &mut self.counts[..];
        for slot in slots.iter_mut() {
            let count = &mut counts[*slot as usize];
            *slot = if *count == 0 { *slot } else { 0 };
            *count += 1;
        }
        let mut new = 0;
        for at in 0..slots.len() {
            let slot = slots[at];
            slots[new] = slot;
            new += usize::from(slot != 0);
        }
        self.used.extend_from_slice(&slots[..new]);
    }

    #[inline]
    fn make_room(&mut self, slot: u32) {
        if self.counts.len() <= slot as usize {
            self.counts.resize((slot as usize + 1).next_power_of_two(), 0);
        }
    }

    /// A slot's count, which is then zero.
    #[inline]
    pub fn take(&mut self, slot: u32) -> u32 {
        self.counts.get_mut(slot as usize).map_or(0, std::mem::take)
    }

    /// What has been counted and not taken, apart from NULLs.
    pub fn finish(mut self) -> Vec<Count> {
        self.take(0);
        let counts = &mut self.counts[..];
        let take = |slot| Count { slot, rows: std::mem::take(&mut counts[slot as usize]) };
        let mut counts: Vec<_> = self.used.drain(..).map(take).collect();
        counts.retain(|count| count.rows > 0);
        IDLE.with_borrow_mut(|idle| {
            let idle_counts: usize = idle.iter().map(|idle| idle.counts.len()).sum();
            if idle_counts + self.counts.len() <= IDLE_COUNTS {
                idle.push(self);
            }
        });
        counts
    }
}
