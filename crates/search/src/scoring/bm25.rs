//! Lucene's BM25. The order and the width of every operation are part of the specification.

use snapdex_segment::{Doc, Impact, Lengths, vectorised};

use crate::round::WordStatistics;

const K1: f32 = 1.2;
const B: f32 = 0.75;

/// The score of one word or phrase, as a function of its frequency and the doc's length.
#[derive(Clone, Copy)]
pub(crate) struct Bm25 {
    weight: f32,
    mean_length: f32,
}

impl Bm25 {
    /// For a word, or for the words of a phrase, which are all in one field.
    pub fn new(boost: f32, words: impl Iterator<Item = WordStatistics>) -> Self {
        let (mut idfs, mut mean_length) = (0.0, 0.0);
        for word in words {
            let (all, with_word) = (word.field_docs as f64, word.word_docs as f64);
            idfs += f64::from((1.0 + (all - with_word + 0.5) / (with_word + 0.5)).ln() as f32);
            mean_length = (word.field_length as f64 / all) as f32;
        }
        Bm25 { weight: boost * idfs as f32, mean_length }
    }

    /// The same at a weight of 1.
    pub fn unweighted(self) -> Self {
        Bm25 { weight: 1.0, ..self }
    }

    /// Whether the two mean lengths differ by at most this share.
    pub fn is_close_to(self, other: Bm25, share: f32) -> bool {
        (self.mean_length - other.mean_length).abs() <= share * self.mean_length
    }

    /// The most that a doc of a block can score if it has the word so often.
    #[inline]
    pub fn ceiling(self, impact: Impact, frequency: u32) -> f32 {
        self.score(
            frequency,
            if frequency > 1 { impact.shortest_repeating } else { impact.shortest },
        )
    }

    /// The most that any doc of a block can score.
    #[inline]
    pub fn ceiling_of(self, impact: Impact) -> f32 {
        self.ceiling(impact, impact.most_frequent).max(self.ceiling(impact, 1))
    }

    /// What no frequency or length scores more than.
    pub fn most(self) -> f32 {
        self.weight
    }

    #[inline]
    pub fn score(self, frequency: u32, length: u32) -> f32 {
        let inverse = 1.0 / self.norm(length);
        let score = self.weight - self.weight / (1.0 + frequency as f32 * inverse);
        if frequency == 0 { 0.0 } else { score }
    }

    #[inline]
    fn norm(self, length: u32) -> f32 {
        K1 * (1.0 - B + B * stored(length) / self.mean_length)
    }
}

/// The same over one part, for a block of docs at a time.
pub(crate) struct Formula<'a> {
    pub(super) bm25: Bm25,
    column: Lengths<'a>,
    lengths: Vec<u32>,
}

impl<'a> Formula<'a> {
    pub fn new(bm25: Bm25, column: Lengths<'a>) -> Self {
        Formula { bm25, column, lengths: Vec::new() }
    }

    /// The same for a word of weight 1.
    pub fn unweighted(self) -> Self {
        Formula { bm25: self.bm25.unweighted(), ..self }
    }

    /// About how many times more a doc scores at this frequency than if it had the word once.
    #[inline]
    pub fn gain(&self, doc: Doc, frequency: u32) -> f32 {
        let (norm, frequency) = (self.bm25.norm(self.column.get(doc)), frequency as f32);
        frequency * (1.0 + norm) / (frequency + norm)
    }

    /// Appends the scores of docs with these frequencies.
    pub fn apply(&mut self, docs: &[Doc], frequencies: &[u32], scores: &mut Vec<f32>) {
        self.column.gather(docs, &mut self.lengths);
        let (bm25, inputs) = (self.bm25, frequencies.iter().zip(&self.lengths));
        let start = scores.len();
        scores.resize(start + docs.len(), 0.0);
        vectorised(
            #[inline(always)]
            || {
                for (score, (&frequency, &length)) in scores[start..].iter_mut().zip(inputs) {
                    *score = bm25.score(frequency, length);
                }
            },
        );
    }
}

/// What is left of a length after Lucene has kept it in a byte.
#[inline]
fn stored(length: u32) -> f32 {
    const EXACT: u32 = 24;
    // A float's exponent and first three digits are the four bits that are kept. Unlike counting
    // leading zeros, that can be vectorised on any processor. No text has 2²⁴ words, as a float must
    // hold the length exactly.
    let rest = length.saturating_sub(EXACT) as i32 as f32;
    length.min(EXACT) as i32 as f32 + f32::from_bits(rest.to_bits() & u32::MAX << 20)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn long_lengths_keep_four_bits() {
        let lengths = [0, 23, 24, 39, 40, 41, 55, 56, 59, 1000];
        assert_eq!(
            lengths.map(|length| stored(length) as u32),
            [0, 23, 24, 39, 40, 40, 54, 56, 56, 984]
        );
    }

    #[test]
    fn a_lone_row_scores_as_in_opensearch() {
        let word = WordStatistics { field_docs: 1, field_length: 2, word_docs: 1 };
        assert_eq!(Bm25::new(1.0, [word].into_iter()).score(1, 2), 0.130_764_57);
    }
}
