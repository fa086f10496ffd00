//! The terms of one field of several parts, in byte order and once each.

use std::cmp::Reverse;
use std::collections::BinaryHeap;
use std::collections::binary_heap::PeekMut;

use snapdex_schema::FieldId;

use crate::ids::Ordinal;
use crate::reader::Reader;
use crate::terms::Terms;

/// A term as one input has it.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct Holder {
    pub input: usize,
    pub ordinal: Ordinal,
}

/// An input's next term, behind its first bytes as a number, which settles most comparisons.
type Head<'a> = Reverse<(i64, &'a [u8], Holder)>;

pub(super) struct Union<'a> {
    pub terms: Vec<Terms<'a>>,
    /// For each input, the ordinals yet to come.
    queues: Vec<Box<dyn Iterator<Item = Ordinal>>>,
    heads: BinaryHeap<Head<'a>>,
}

impl<'a> Union<'a> {
    pub fn new(inputs: &'a [Reader<'a>], field: FieldId) -> Self {
        let terms: Vec<_> = inputs.iter().map(|part| part.terms(field)).collect();
        let mut queues: Vec<_> = terms.iter().map(in_byte_order).collect();
        let firsts = queues
            .iter_mut()
            .enumerate()
            .filter_map(|(input, queue)| Some(Holder { input, ordinal: queue.next()? }));
        let heads = firsts.map(|holder| head_of(&terms, holder)).collect();
        Union { terms, queues, heads }
    }

    /// The next term. `holders` is replaced with the inputs that have it, in order.
    pub fn next(&mut self, holders: &mut Vec<Holder>) -> Option<&'a [u8]> {
        let Reverse((entry, term, _)) = *self.heads.peek()?;
        holders.clear();
        while let Some(mut head) = self.heads.peek_mut()
            && (holders.is_empty() || (head.0.0, head.0.1) == (entry, term))
        {
            let Holder { input, .. } = head.0.2;
            holders.push(head.0.2);
            match self.queues[input].next() {
                Some(ordinal) => *head = head_of(&self.terms, Holder { input, ordinal }),
                None => drop(PeekMut::pop(head)),
            }
        }
        Some(term)
    }

    /// For each input, where each of its ordinals comes in the union.
    pub fn ranks(mut self) -> Vec<Vec<u32>> {
        let mut ranks: Vec<_> = self.terms.iter().map(|all| vec![0; all.len() as usize]).collect();
        let (mut holders, mut rank) = (Vec::new(), 0);
        while self.next(&mut holders).is_some() {
            holders.iter().for_each(|holder| ranks[holder.input][holder.ordinal.index()] = rank);
            rank += 1;
        }
        ranks
    }
}

fn head_of<'a>(terms: &[Terms<'a>], holder: Holder) -> Head<'a> {
    let term = terms[holder.input].bytes(holder.ordinal);
    Reverse((Terms::guide_entry(term), term, holder))
}

fn in_byte_order(terms: &Terms<'_>) -> Box<dyn Iterator<Item = Ordinal>> {
    let ordinals = (0..terms.len()).map(Ordinal);
    if terms.is_sorted() {
        return Box::new(ordinals);
    }
    let mut sorted: Vec<_> =
        ordinals.map(|ordinal| (Terms::guide_entry(terms.bytes(ordinal)), ordinal)).collect();
    sorted.sort_unstable_by(|a, b| {
        a.0.cmp(&b.0).then_with(|| terms.bytes(a.1).cmp(terms.bytes(b.1)))
    });
    Box::new(sorted.into_iter().map(|(_, ordinal)| ordinal))
}
