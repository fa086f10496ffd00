//! Impacts: upper bounds on the scores in a block of postings, valid at any snapshot. They are used
//! for block-max pruning (Ding and Suel, SIGIR 2011), as Lucene's impacts are.
//!
//! A score depends on statistics that change with every commit, so no score can be stored. But a
//! score always rises with a term's frequency and falls with the doc's length, so bounds on those
//! two bound the score. Most docs contain a term once, and those that contain it more often have a
//! separate bound.
//!
//! In long texts those bounds are loose, because the shortest doc is seldom the one with the
//! highest frequency. So a block also has a [`BlockMax`], which considers the two together.

/// Bounds on the docs of one block.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Impact {
    /// No doc is shorter.
    pub shortest: u32,
    /// No doc that has the term more than once is shorter.
    pub shortest_repeating: u32,
    /// No doc has the term more often.
    pub most_frequent: u32,
    /// A bound on the score of the best doc.
    pub best: BlockMax,
}

/// The best score among some postings, in a form that is valid for any statistics.
///
/// A term's BM25 score is `weight / (1 + k1 × penalty)`, where the penalty is `(1 - b + b × length
/// / mean length) / frequency`. The segment writer computes the least penalty at its segment's mean
/// length. At another mean length, no penalty changes by more than the ratio of the two means.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct BlockMax {
    least_penalty: f32,
    mean_length: f32,
}

impl BlockMax {
    /// BM25's `b`: how much a doc's length matters.
    pub const B: f32 = 0.75;

    /// A bound that holds for any docs.
    pub(super) const UNKNOWN: BlockMax = BlockMax { least_penalty: 0.0, mean_length: 1.0 };

    /// No doc's penalty at this mean length is less, except by ten roundings of an `f32`.
    #[inline]
    pub fn least_penalty(self, mean_length: f32) -> f32 {
        self.least_penalty * (self.mean_length / mean_length).min(1.0)
    }

    /// A penalty is kept as the upper half of its `f32`, which rounds it down.
    #[inline]
    pub(super) fn decode(penalty: [u8; 2], mean_length: f32) -> BlockMax {
        let least_penalty = f32::from_bits(u32::from(u16::from_le_bytes(penalty)) << 16);
        BlockMax { least_penalty, mean_length }
    }
}

impl Impact {
    pub(super) const BYTES: usize = 5;

    /// Bounds that hold for any docs.
    pub(super) const UNKNOWN: Impact = Impact {
        shortest: 1,
        // Stacked tokens repeat a term without making the doc longer.
        shortest_repeating: 1,
        most_frequent: u32::MAX,
        best: BlockMax::UNKNOWN,
    };

    #[inline]
    pub(super) fn decode(bytes: [u8; Self::BYTES], mean_length: f32) -> Impact {
        let [shortest, repeating, most, penalty @ ..] = bytes;
        Impact {
            shortest: shortest.into(),
            shortest_repeating: repeating.into(),
            most_frequent: if most == u8::MAX { u32::MAX } else { most.into() },
            best: BlockMax::decode(penalty, mean_length),
        }
    }
}

/// The lengths of one text field in a segment that is being written, each rounded down to a byte as
/// it is for scoring. Lucene calls these norms.
pub(crate) struct Norms {
    norms: Vec<u8>,
    pub mean_length: f32,
}

/// Lengths below this are kept exactly. Of the rest, the four highest bits are kept.
const EXACT_LENGTHS: u32 = 24;

impl Norms {
    pub fn new(lengths: impl Iterator<Item = u32>) -> Norms {
        let mut total = 0;
        let mut docs_with_words = 0;
        let encode = |length: u32| {
            total += u64::from(length);
            docs_with_words += u64::from(length > 0);
            let rest = length.saturating_sub(EXACT_LENGTHS);
            let shift = (u32::BITS - rest.leading_zeros()).saturating_sub(4);
            (length.min(EXACT_LENGTHS) + 8 * shift + (rest >> shift)).min(u8::MAX.into()) as u8
        };
        let norms = lengths.map(encode).collect();
        Norms { norms, mean_length: (total as f32 / docs_with_words.max(1) as f32).max(1.0) }
    }

    #[inline]
    fn length(&self, doc: u32) -> u32 {
        let norm = u32::from(self.norms[doc as usize]);
        let rest = norm.saturating_sub(EXACT_LENGTHS);
        let shift = (rest / 8).saturating_sub(1);
        norm.min(EXACT_LENGTHS) + ((rest - 8 * shift) << shift)
    }

    /// The bytes of the [`Impact`] of some docs, each with its frequency.
    pub(super) fn impact(&self, docs: impl Iterator<Item = (u32, u32)>) -> [u8; Impact::BYTES] {
        let mut shortest = u32::MAX;
        let mut repeating = u32::MAX;
        let mut most = 0;
        let mut least_penalty = f32::MAX;
        let per_word = BlockMax::B / self.mean_length;
        for (doc, frequency) in docs {
            let length = self.length(doc);
            shortest = shortest.min(length);
            repeating = repeating.min(if frequency > 1 { length } else { u32::MAX });
            most = most.max(frequency);
            let penalty = (1.0 - BlockMax::B + per_word * length as f32) / frequency as f32;
            least_penalty = least_penalty.min(penalty);
        }
        let byte = |number: u32| number.try_into().unwrap_or(u8::MAX);
        let [_, _, low, high] = least_penalty.to_le_bytes();
        [byte(shortest), byte(repeating), byte(most), low, high]
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn lengths_are_rounded_as_for_scoring() {
        let lengths = [0, 23, 24, 39, 40, 41, 55, 56, 59, 1000, (1 << 25) + 23];
        let norms = Norms::new(lengths.into_iter());
        let rounded: [u32; 11] = std::array::from_fn(|doc| norms.length(doc as u32));
        assert_eq!(rounded, [0, 23, 24, 39, 40, 40, 54, 56, 56, 984, (15 << 21) + 24]);
    }
}
