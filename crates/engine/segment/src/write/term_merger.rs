//! A k-way merge of the terms of one field of several parts, in byte order and without duplicates.

use std::cmp::Reverse;
use std::collections::BinaryHeap;
use std::collections::binary_heap::PeekMut;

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

/// A term, in a form that sorts as its bytes do. Text has millions of rare terms, so a key is
/// overwritten where it is, and most are compared as one number.
#[derive(Default, PartialEq, Eq, PartialOrd, Ord)]
struct TermSortKey {
    /// The first [`PREFIX_BYTES`] padded with zeros, and then how many of those the term has.
    prefix: u128,
    /// The other bytes. Comparing two empty lists would still cost a call.
    rest: Option<Vec<u8>>,
}

const PREFIX_BYTES: usize = 15;

impl TermSortKey {
    #[inline]
    fn set(&mut self, term: &[u8]) {
        let (first, rest) = term.split_at(term.len().min(PREFIX_BYTES));
        // Overlapping loads cover every byte, and avoid a copy of variable length.
        let padding_bits = 8 * (PREFIX_BYTES - first.len());
        let bytes = if let Some((&head, &end)) = first.first_chunk().zip(first.last_chunk()) {
            let [head, end] = [head, end].map(|it| u128::from(u64::from_be_bytes(it)));
            head << (8 * (PREFIX_BYTES - 8)) | end << padding_bits
        } else {
            u128::from(first.iter().fold(0, |all, &it| all << 8 | u64::from(it))) << padding_bits
        };
        self.prefix = bytes << 8 | first.len() as u128;
        match rest {
            [] => self.rest = None,
            _ => rest.clone_into(self.rest.get_or_insert_default()),
        }
    }
}

/// An input's next term.
type TermHeapEntry = Reverse<(TermSortKey, InputTerm)>;

pub(super) struct TermMerger<'a> {
    terms: Vec<TermDictionary<'a>>,
    /// For each input, the ordinals yet to come.
    queues: Vec<Box<dyn Iterator<Item = Ordinal> + 'a>>,
    heads: BinaryHeap<TermHeapEntry>,
    current: TermSortKey,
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
        Ok(TermMerger { terms, queues, heads, current: TermSortKey::default() })
    }

    /// Replaces `input_terms` with the inputs that have the next term, in order. False at the end.
    pub fn next(&mut self, input_terms: &mut Vec<InputTerm>) -> Result<bool, ReadError> {
        input_terms.clear();
        while let Some(mut head) = self.heads.peek_mut()
            && (input_terms.is_empty() || head.0.0 == self.current)
        {
            let Reverse((key, input_term)) = &mut *head;
            input_terms.push(*input_term);
            std::mem::swap(key, &mut self.current);
            match self.queues[input_term.input()].next() {
                Some(ordinal) => {
                    input_term.ordinal = ordinal;
                    self.terms[input_term.input()].with_bytes(ordinal, |term| key.set(term))?;
                }
                None => drop(PeekMut::pop(head)),
            }
        }
        Ok(!input_terms.is_empty())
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
        let mut key = TermSortKey::default();
        key.set(term);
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

#[cfg(test)]
mod tests {
    use itertools::iproduct;

    use super::*;

    #[test]
    fn keys_sort_as_their_terms_do() {
        let term = |(len, filler, at, odd)| -> Vec<u8> {
            (0..len).map(|place| if place == at { odd } else { filler }).collect()
        };
        let terms: Vec<_> = iproduct!(0..19, [0, 255], 0..19, [0, 1]).map(term).collect();
        let mut keys = <[TermSortKey; 2]>::default();
        for (first, second) in iproduct!(&terms, &terms) {
            keys[0].set(first);
            keys[1].set(second);
            assert_eq!(keys[0].cmp(&keys[1]), first.cmp(second), "{first:?} and {second:?}");
        }
    }
}
