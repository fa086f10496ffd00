//! A k-way merge of the terms of one field of several parts, in byte order and without duplicates.

use std::cmp::Reverse;
use std::collections::BinaryHeap;
use std::collections::binary_heap::PeekMut;

use smallvec::SmallVec;

use crate::error::ReadError;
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
type TermSortKey = (i64, u8, Option<SmallVec<[u8; 32]>>);

/// An input's next term.
type TermHeapEntry = Reverse<(TermSortKey, InputTerm)>;

pub(super) struct TermMerger<'a> {
    terms: Vec<TermDictionary<'a>>,
    /// For each input, the ordinals yet to come.
    queues: Vec<Box<dyn Iterator<Item = Ordinal> + 'a>>,
    heads: BinaryHeap<TermHeapEntry>,
}

impl<'a> TermMerger<'a> {
    pub fn new(terms: Vec<TermDictionary<'a>>) -> Result<Self, ReadError> {
        let mut queues: Vec<_> = terms.iter().map(in_byte_order).collect::<Result<_, _>>()?;
        let firsts = queues
            .iter_mut()
            .zip(0..)
            .filter_map(|(queue, input)| Some(InputTerm { input, ordinal: queue.next()? }));
        let heads =
            firsts.map(|input_term| head_of(&terms, input_term)).collect::<Result<_, _>>()?;
        Ok(TermMerger { terms, queues, heads })
    }

    /// Replaces `input_terms` with the inputs that have the next term, in order. False at the end.
    pub fn next(&mut self, input_terms: &mut Vec<InputTerm>) -> Result<bool, ReadError> {
        let Some(Reverse((term, _))) = self.heads.peek().cloned() else { return Ok(false) };
        input_terms.clear();
        while let Some(mut head) = self.heads.peek_mut()
            && (input_terms.is_empty() || head.0.0 == term)
        {
            let input_term = head.0.1;
            input_terms.push(input_term);
            match self.queues[input_term.input()].next() {
                Some(ordinal) => *head = head_of(&self.terms, InputTerm { ordinal, ..input_term })?,
                None => drop(PeekMut::pop(head)),
            }
        }
        Ok(true)
    }

    /// For each input, where each of its ordinals comes in the union.
    pub fn ranks(mut self) -> Result<Vec<Vec<u32>>, ReadError> {
        let mut ranks: Vec<_> = self.terms.iter().map(|all| vec![0; all.len() as usize]).collect();
        let mut input_terms = Vec::new();
        let mut rank = 0;
        while self.next(&mut input_terms)? {
            input_terms.iter().for_each(|input_term| {
                ranks[input_term.input()][input_term.ordinal.index()] = rank
            });
            rank += 1;
        }
        Ok(ranks)
    }
}

fn head_of(terms: &[TermDictionary], input_term: InputTerm) -> Result<TermHeapEntry, ReadError> {
    terms[input_term.input()].with_bytes(input_term.ordinal, |term| {
        let rest = term.get(8..).filter(|rest| !rest.is_empty()).map(SmallVec::from_slice);
        let key = (TermDictionary::sparse_index_entry(term), term.len().min(8) as u8, rest);
        Reverse((key, input_term))
    })
}

fn in_byte_order<'a>(
    &terms: &TermDictionary<'a>,
) -> Result<Box<dyn Iterator<Item = Ordinal> + 'a>, ReadError> {
    let ordinals = (0..terms.len()).map(Ordinal);
    if terms.is_sorted() {
        return Ok(Box::new(ordinals));
    }
    let entry = |ordinal| {
        let text = terms.bytes(ordinal)?;
        Ok((TermDictionary::sparse_index_entry(text), text, ordinal))
    };
    let mut sorted = ordinals.map(entry).collect::<Result<Vec<_>, ReadError>>()?;
    sorted.sort_unstable();
    // In this order the terms are scattered over the tail, so they are prefetched in groups.
    const AHEAD: usize = 32;
    let sorted: Vec<_> = sorted.into_iter().map(|(.., ordinal)| ordinal).collect();
    Ok(Box::new((0..sorted.len()).map(move |at| {
        if at % AHEAD == 0 {
            terms.prefetch_terms(&sorted[at..sorted.len().min(at + AHEAD)]);
        }
        sorted[at]
    })))
}
