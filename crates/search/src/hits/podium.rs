//! Telling tied docs apart without writing their labels.
//!
//! Sorted by a field of ten values, a tenth of all rows tie for the last hit, and a label for each
//! would be most of the search. But if nothing but the key is left to break a tie, and keys are
//! integers, then a rank and a key are the whole order. The best such pairs so far rule out a doc for
//! one load, and a whole zone by the least of its keys.

use std::collections::BinaryHeap;

use snapdex_segment::{Doc, KeyRef, Keys, Numbers};

/// The best docs so far, each as its rank and its key.
pub(super) struct Podium {
    wanted: usize,
    /// Whether docs of one rank are in the order of their keys.
    is_by_key: bool,
    best: BinaryHeap<(i64, i64)>,
    /// No doc after this is a hit.
    last: (i64, i64),
}

impl Podium {
    pub fn new(wanted: usize, is_by_key: bool) -> Self {
        Podium { wanted, is_by_key, best: BinaryHeap::new(), last: (i64::MAX, i64::MAX) }
    }

    /// No doc with a higher rank than this is a hit.
    pub fn worst_rank(&self) -> i64 {
        self.last.0
    }

    /// Whether a doc may be a hit. If so it is entered, and must be offered.
    #[inline]
    pub fn admits(&mut self, rank: i64, keys: &Keys, doc: Doc) -> bool {
        if rank > self.last.0 {
            return false;
        }
        let key = match self.is_by_key.then(|| keys.get(doc)) {
            Some(KeyRef::Int(key)) => key,
            _ => i64::MAX,
        };
        if (rank, key) < self.last {
            self.enter((rank, key));
            return true;
        }
        (rank, key) == self.last
    }

    fn enter(&mut self, doc: (i64, i64)) {
        self.best.push(doc);
        if self.best.len() > self.wanted {
            self.best.pop();
        }
        if let Some(&last) = self.best.peek().filter(|_| self.best.len() == self.wanted) {
            self.last = last;
        }
    }

    /// Whether a zone may have a hit, if none of its docs has a lower rank than this.
    #[inline]
    pub fn may_admit(&self, rank: i64, keys: &Keys, zone: u32) -> bool {
        let has_a_low_key = || keys.zone_bounds(zone).is_none_or(|[least, _]| least <= self.last.1);
        rank < self.last.0 || rank == self.last.0 && has_a_low_key()
    }

    /// The same for some ascending docs. It looks only if they lie close together.
    pub fn may_admit_any(&self, rank: i64, keys: &Keys, docs: &[Doc]) -> bool {
        let Some((first, last)) = docs.first().zip(docs.last()) else { return false };
        let mut zones = first.0 / Numbers::ZONE_DOCS..last.0 / Numbers::ZONE_DOCS + 1;
        zones.len() > docs.len() / 2 || zones.any(|zone| self.may_admit(rank, keys, zone))
    }
}
