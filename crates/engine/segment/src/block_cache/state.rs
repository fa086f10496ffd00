//! The state of a block, which is one byte.
//!
//! A block that is present is in one of two *tiers*, and has some *credit*. A read raises the state
//! to that of its [`Priority`], and [eviction](super::eviction) lowers it a step at a time. States
//! are in ascending order, so a hit is one comparison, and writes nothing if the block is hot.

use std::ops::RangeInclusive;

pub(super) const ABSENT: u8 = 0;
/// One thread is filling the block or freeing it, and no other may touch its bytes.
pub(super) const BUSY: u8 = 1;
/// The states of each tier, from no credit to the most.
pub(super) const LOWER_TIER: RangeInclusive<u8> = 2..=5;
pub(super) const INDEX_TIER: RangeInclusive<u8> = 6..=9;

/// How much the blocks of a read deserve to stay in memory. Its value is the state that they get.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
#[repr(u8)]
pub(crate) enum Priority {
    /// They are not expected to be needed again: a merge reads them, or they are read ahead.
    Once = *LOWER_TIER.start(),
    /// Stored text and positions, which are large, and of which a search needs little.
    Text = *LOWER_TIER.end(),
    /// Columns, dictionaries and postings.
    Index = *INDEX_TIER.end(),
}

impl Priority {
    /// The state of a block that only the reader which loaded it has used. With the most credit, the
    /// many blocks that are needed once would last as long as the hot ones.
    pub(super) fn first_state(self) -> u8 {
        match self {
            Priority::Once => *LOWER_TIER.start(),
            Priority::Text => LOWER_TIER.start() + 1,
            Priority::Index => INDEX_TIER.start() + 1,
        }
    }
}

#[inline]
pub(super) fn is_present(state: u8) -> bool {
    state > BUSY
}
