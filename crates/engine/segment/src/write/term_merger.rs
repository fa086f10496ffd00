//! A k-way merge of the terms of one field of several parts, in byte order and without duplicates.

use std::cmp::Reverse;
use std::collections::BinaryHeap;
use std::collections::binary_heap::PeekMut;

use crate::ids::Ordinal;
use crate::terms::TermDictionary;

/// A term as one input has it.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct InputTerm {
    input: u32,
    pub ordinal: Ordinal,
}

impl InputTerm {
    #[inline]
    pub fn input(self) -> usize {
        self.input as usize
    }
}

/// A term's first eight bytes, how many of those it has, and its other bytes, which seldom need
/// comparing.
type TermSortKey<'a> = (i64, u8, Option<&'a [u8]>);

/// An input's next term.
type TermHeapEntry<'a> = Reverse<(TermSortKey<'a>, InputTerm)>;

pub(super) struct TermMerger<'a> {
    terms: Vec<TermDictionary<'a>>,
    /// For each input, the ordinals yet to come.
    queues: Vec<Box<dyn Iterator<Item = Ordinal> + 'a>>,
    heads: BinaryHeap<TermHeapEntry<'a>>,
}

impl<'a> TermMerger<'a> {
    pub fn new(terms: Vec<TermDictionary<'a>>) -> Self {
        let mut queues: Vec<_> = terms.iter().map(in_byte_order).collect();
        let firsts = queues
            .iter_mut()
            .zip(0..)
            .filter_map(|(queue, input)| Some(InputTerm { input, ordinal: queue.next()? }));
        let heads = firsts.map(|input_term| head_of(&terms, input_term)).collect();
        TermMerger { terms, queues, heads }
    }

    /// Replaces `input_terms` with the inputs that have the next term, in order. False at the end.
    pub fn next(&mut self, input_terms: &mut Vec<InputTerm>) -> bool {
        let Some(&Reverse((term, _))) = self.heads.peek() else { return false };
        input_terms.clear();
        while let Some(mut head) = self.heads.peek_mut()
            && (input_terms.is_empty() || head.0.0 == term)
        {
            let input_term = head.0.1;
            input_terms.push(input_term);
            match self.queues[input_term.input()].next() {
                Some(ordinal) => *head = head_of(&self.terms, InputTerm { ordinal, ..input_term }),
                None => drop(PeekMut::pop(head)),
            }
        }
        true
    }

    /// For each input, where each of its ordinals comes in the union.
    pub fn ranks(mut self) -> Vec<Vec<u32>> {
        let mut ranks: Vec<_> = self.terms.iter().map(|all| vec![0; all.len() as usize]).collect();
        let mut input_terms = Vec::new();
        let mut rank = 0;
        while self.next(&mut input_terms) {
            input_terms.iter().for_each(|input_term| {
                ranks[input_term.input()][input_term.ordinal.index()] = rank
            });
            rank += 1;
        }
        ranks
    }
}

fn head_of<'a>(terms: &[TermDictionary<'a>], input_term: InputTerm) -> TermHeapEntry<'a> {
    let term = terms[input_term.input()].bytes(input_term.ordinal);
    let rest = term.get(8..).filter(|rest| !rest.is_empty());
    Reverse(((TermDictionary::sparse_index_entry(term), term.len().min(8) as u8, rest), input_term))
}

fn in_byte_order<'a>(&terms: &TermDictionary<'a>) -> Box<dyn Iterator<Item = Ordinal> + 'a> {
    let ordinals = (0..terms.len()).map(Ordinal);
    if terms.is_sorted() {
        return Box::new(ordinals);
    }
    let mut sorted: Vec<_> = ordinals
        .map(|ordinal| (TermDictionary::sparse_index_entry(terms.bytes(ordinal)), ordinal))
        .collect();
    sorted.sort_unstable_by(|a, b| {
        a.0.cmp(&b.0).then_with(|| terms.bytes(a.1).cmp(terms.bytes(b.1)))
    });
    // In this order the terms are scattered over the tail, so they are prefetched in groups.
    const AHEAD: usize = 32;
    let sorted: Vec<_> = sorted.into_iter().map(|(_, ordinal)| ordinal).collect();
    Box::new((0..sorted.len()).map(move |at| {
        if at % AHEAD == 0 {
            terms.prefetch_terms(&sorted[at..sorted.len().min(at + AHEAD)]);
        }
        sorted[at]
    }))
}
