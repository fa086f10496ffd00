//! The terms of one field of several parts, in byte order and once each.

use std::cmp::Reverse;
use std::collections::BinaryHeap;
use std::collections::binary_heap::PeekMut;

use crate::ids::Ordinal;
use crate::terms::Terms;

/// A term as one input has it.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct Holder {
    input: u32,
    pub ordinal: Ordinal,
}

impl Holder {
    #[inline]
    pub fn input(self) -> usize {
        self.input as usize
    }
}

/// A term as its first eight bytes, their number, and any others, which seldom need to be compared.
type Spelling<'a> = (i64, u8, Option<&'a [u8]>);

/// An input's next term.
type Head<'a> = Reverse<(Spelling<'a>, Holder)>;

pub(super) struct Union<'a> {
    terms: Vec<Terms<'a>>,
    /// For each input, the ordinals yet to come.
    queues: Vec<Box<dyn Iterator<Item = Ordinal> + 'a>>,
    heads: BinaryHeap<Head<'a>>,
}

impl<'a> Union<'a> {
    pub fn new(terms: Vec<Terms<'a>>) -> Self {
        let mut queues: Vec<_> = terms.iter().map(in_byte_order).collect();
        let firsts = queues
            .iter_mut()
            .zip(0..)
            .filter_map(|(queue, input)| Some(Holder { input, ordinal: queue.next()? }));
        let heads = firsts.map(|holder| head_of(&terms, holder)).collect();
        Union { terms, queues, heads }
    }

    /// Replaces `holders` with the inputs that have the next term, in order. False at the end.
    pub fn next(&mut self, holders: &mut Vec<Holder>) -> bool {
        let Some(&Reverse((term, _))) = self.heads.peek() else { return false };
        holders.clear();
        while let Some(mut head) = self.heads.peek_mut()
            && (holders.is_empty() || head.0.0 == term)
        {
            let holder = head.0.1;
            holders.push(holder);
            match self.queues[holder.input()].next() {
                Some(ordinal) => *head = head_of(&self.terms, Holder { ordinal, ..holder }),
                None => drop(PeekMut::pop(head)),
            }
        }
        true
    }

    /// For each input, where each of its ordinals comes in the union.
    pub fn ranks(mut self) -> Vec<Vec<u32>> {
        let mut ranks: Vec<_> = self.terms.iter().map(|all| vec![0; all.len() as usize]).collect();
        let mut holders = Vec::new();
        let mut rank = 0;
        while self.next(&mut holders) {
            holders.iter().for_each(|holder| ranks[holder.input()][holder.ordinal.index()] = rank);
            rank += 1;
        }
        ranks
    }
}

fn head_of<'a>(terms: &[Terms<'a>], holder: Holder) -> Head<'a> {
    let term = terms[holder.input()].bytes(holder.ordinal);
    let rest = term.get(8..).filter(|rest| !rest.is_empty());
    Reverse(((Terms::guide_entry(term), term.len().min(8) as u8, rest), holder))
}

fn in_byte_order<'a>(&terms: &Terms<'a>) -> Box<dyn Iterator<Item = Ordinal> + 'a> {
    let ordinals = (0..terms.len()).map(Ordinal);
    if terms.is_sorted() {
        return Box::new(ordinals);
    }
    let mut sorted: Vec<_> =
        ordinals.map(|ordinal| (Terms::guide_entry(terms.bytes(ordinal)), ordinal)).collect();
    sorted.sort_unstable_by(|a, b| {
        a.0.cmp(&b.0).then_with(|| terms.bytes(a.1).cmp(terms.bytes(b.1)))
    });
    // In this order the terms lie all over the tail, so each few are fetched together.
    const AHEAD: usize = 32;
    let sorted: Vec<_> = sorted.into_iter().map(|(_, ordinal)| ordinal).collect();
    Box::new((0..sorted.len()).map(move |at| {
        if at % AHEAD == 0 {
            terms.warm_sources(&sorted[at..sorted.len().min(at + AHEAD)]);
        }
        sorted[at]
    }))
}
