//! Counts of a column's numbers by their leading bits, from which percentiles are selected.

use serde::{Deserialize, Serialize};

/// The numbers that give `bits` when they are shifted right by `shift`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct NumberPrefix {
    pub bits: i128,
    pub shift: u32,
}

/// How many numbers have each prefix of one length.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct PrefixCounts {
    /// How many low bits the prefixes lack. At 0, they are the numbers themselves.
    pub shift: u32,
    /// Each prefix that occurs, ascending, and its count.
    pub counts: Vec<(i128, u64)>,
}

impl NumberPrefix {
    /// The least and the greatest number that has it.
    pub fn bounds(self) -> (i128, i128) {
        let least = self.bits.unbounded_shl(self.shift);
        (least, least | !(-1i128).unbounded_shl(self.shift))
    }
}

impl PrefixCounts {
    /// Adds up the counts of several leaves, by the shortest of their prefixes.
    pub fn add_up(lists: &[PrefixCounts]) -> PrefixCounts {
        let shift = lists.iter().map(|list| list.shift).max().unwrap_or(0);
        let mut counts = Vec::new();
        for list in lists {
            let shorten =
                |&(bits, count): &(i128, u64)| (bits.unbounded_shr(shift - list.shift), count);
            counts.extend(list.counts.iter().map(shorten));
        }
        // The stable sort merges the runs that are already in order.
        counts.sort_by_key(|&(bits, _)| bits);
        counts.dedup_by(|later, first| {
            first.1 = first.1.saturating_add(if later.0 == first.0 { later.1 } else { 0 });
            later.0 == first.0
        });
        PrefixCounts { shift, counts }
    }

    pub fn total(&self) -> u64 {
        self.counts.iter().map(|&(_, count)| count).fold(0, u64::saturating_add)
    }

    /// The prefix of the number with this rank, from 0, and its rank among those with that prefix.
    pub fn find(&self, mut rank: u64) -> Option<(NumberPrefix, u64)> {
        for &(bits, count) in &self.counts {
            if rank < count {
                return Some((NumberPrefix { bits, shift: self.shift }, rank));
            }
            rank -= count;
        }
        None
    }
}
