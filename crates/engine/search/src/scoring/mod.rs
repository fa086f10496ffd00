//! Scoring matches by BM25, with the statistics of exactly the rows that the snapshot sees.
//!
//! Those statistics span the whole index. So each leaf first counts its own, the root adds them up,
//! and only then is a doc's true score known.

mod bm25;
mod champion_list;
mod explanation;
mod function_bounds;
mod function_score;
mod max_score;
mod min_score;
mod nested;
mod rescoring;
mod score_kind;
mod score_tiers;
mod scorer;
mod statistics;

pub(crate) use bm25::Bm25;
pub(crate) use champion_list::CHAMPION_MARGIN;
pub(crate) use explanation::explain_doc;
pub(crate) use function_bounds::FunctionBounds;
pub(crate) use max_score::BlockMaxScorer;
pub(crate) use min_score::scoring_at_least;
pub(crate) use rescoring::{read_inputs, rescore, upper_bound};
pub(crate) use score_kind::{ScoreKind, organic_and_pins};
pub(crate) use score_tiers::{
    ScoreTiers, TopScoreTier, clauses_with_terms, max_score, rare_clauses,
};
pub(crate) use scorer::Scorer;
pub(crate) use statistics::{QueryWeights, ScoredTerms};
