//! Scores as a column that can be read in any order of blocks.

use snapdex_query::Query;
use snapdex_schema::Result;
use snapdex_segment::Doc;

use crate::matching::QueryCompiler;
use crate::scoring::{QueryWeights, Scorer};

/// A query's scores in one part. They are computed only for the docs that are asked about.
pub(super) struct LazyScores<'a> {
    query: &'a Query,
    weights: &'a QueryWeights<'a>,
    part: QueryCompiler<'a>,
    /// The scorer, and the last doc that it has passed.
    scorer: Option<(Scorer<'a>, Doc)>,
    scores: Vec<f32>,
}

impl<'a> LazyScores<'a> {
    pub fn new(query: &'a Query, weights: &'a QueryWeights<'a>, part: QueryCompiler<'a>) -> Self {
        LazyScores { query, weights, part, scorer: None, scores: Vec::new() }
    }

    /// The scores of some ascending docs.
    pub fn of(&mut self, docs: &[Doc]) -> Result<&[f32]> {
        debug_assert!(docs.is_sorted());
        let Some((first, &last)) = docs.first().zip(docs.last()) else { return Ok(&[]) };
        // A scorer only moves forwards, so going back takes a new one.
        let mut scorer = match self.scorer.take() {
            Some((scorer, passed)) if passed < *first => scorer,
            _ => Scorer::new(self.query, self.weights, self.part)?,
        };
        scorer.score(docs, &mut self.scores, self.part.deadline)?;
        self.scorer = Some((scorer, last));
        Ok(&self.scores)
    }
}
