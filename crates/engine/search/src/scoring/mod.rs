//! Scoring matches by BM25, with the statistics of exactly the rows that the snapshot sees.
//!
//! Those statistics span the whole index. So each share first counts its own, the gatherer adds
//! them up, and only then is a doc's true score known.

mod bm25;
mod champions;
mod max_score;
mod rescoring;
mod scorer;
mod statistics;
mod tiers;

pub(crate) use champions::CHAMPION_MARGIN;
pub(crate) use max_score::MaxScore;
pub(crate) use rescoring::{ScoreInputs, read_inputs, rescore, upper_bound};
pub(crate) use scorer::Scorer;
pub(crate) use statistics::{Weights, Words, needs_scores};
pub(crate) use tiers::{Tiers, TopTier, clauses_with_words, max_score};
