//! What the docs of a block of postings could score at best, whatever the snapshot.
//!
//! A score depends on statistics that change with every commit, so no score can be written down.
//! But it always rises with a word's frequency and falls with the doc's length, so bounds on those
//! bound it. Most docs have a word once, and those that have it more often are bounded apart.

/// Bounds on the docs of one block.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Impact {
    /// No doc is shorter.
    pub shortest: u32,
    /// No doc that has the term more than once is shorter.
    pub shortest_repeating: u32,
    /// No doc has the term more often.
    pub most_frequent: u32,
}

impl Impact {
    pub(super) const BYTES: usize = 3;

    /// What is true of any docs.
    pub(super) const UNKNOWN: Impact =
        Impact { shortest: 1, shortest_repeating: 2, most_frequent: u32::MAX };

    /// The bytes for docs with these frequencies and lengths. They saturate.
    pub(super) fn encode(docs: impl Iterator<Item = (u32, u8)>) -> [u8; Self::BYTES] {
        docs.fold([u8::MAX, u8::MAX, 0], |[shortest, repeating, most], (frequency, length)| {
            let repeating = if frequency > 1 { repeating.min(length) } else { repeating };
            [shortest.min(length), repeating, most.max(frequency.try_into().unwrap_or(u8::MAX))]
        })
    }

    #[inline]
    pub(super) fn decode([shortest, repeating, most]: [u8; Self::BYTES]) -> Impact {
        let most_frequent = if most == u8::MAX { u32::MAX } else { most.into() };
        Impact { shortest: shortest.into(), shortest_repeating: repeating.into(), most_frequent }
    }
}
