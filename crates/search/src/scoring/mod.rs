//! Scoring matches by BM25, with the statistics of exactly the rows that the snapshot sees.
//!
//! Those statistics span the whole index. So each share first counts its own, the gatherer adds
//! them up, and only then can a doc be scored.

mod bm25;
mod census;
mod champions;
mod prospects;
mod scorer;
mod statistics;

pub(crate) use prospects::Prospects;
pub(crate) use scorer::Scorer;
pub(crate) use statistics::{Weights, Words, needs_scores};
