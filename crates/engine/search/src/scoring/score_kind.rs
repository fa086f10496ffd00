//! How each kind of query gets its score.
//!
//! Most kinds of query only filter. [`ScoreKind::of`] is the one place that says so. The code that
//! computes or bounds scores matches on its result, and needs no change for a new kind of filter.

use std::slice::from_ref;

use snapdex_query::{Bool, ConstantScore, FunctionScore, Query, Spans};
use snapdex_schema::FieldId;

/// Where the score of a query comes from.
#[derive(Clone, Copy)]
pub(crate) enum ScoreKind<'a> {
    /// The query only filters, and scores 0.
    Zero,
    /// Every match has this score.
    Constant(f32),
    /// BM25 of one term, or of a phrase if there are several.
    Bm25 { field: FieldId, terms: &'a [String], boost: f32 },
    /// BM25 of synonyms, or of a phrase with gaps or alternatives.
    Spans { field: FieldId, spans: &'a Spans, boost: f32 },
    /// The sum of the scores of `must` and of the `should` clauses that match.
    Sum { must: &'a [Query], should: &'a [Query] },
    /// The best score among `queries`, plus `tie_breaker` times the others.
    DisMax { queries: &'a [Query], tie_breaker: f32 },
    /// Another query's score, combined with functions of the doc's values.
    Functions(&'a FunctionScore),
}

impl<'a> ScoreKind<'a> {
    #[inline]
    pub fn of(query: &'a Query) -> Self {
        match *query {
            Query::All
            | Query::None
            | Query::Terms { .. }
            | Query::Range { .. }
            | Query::Pattern { .. }
            | Query::Expansion(_)
            | Query::Exists(_)
            | Query::Geo { .. }
            | Query::Ids(_) => ScoreKind::Zero,
            Query::Constant { score: ConstantScore::Given(score), .. } => {
                ScoreKind::Constant(score)
            }
            // Where scores matter, `QueryWeights::with_given_scores` has replaced this one.
            Query::Constant { score: ConstantScore::Boolean { .. }, .. } => ScoreKind::Zero,
            Query::Word { field, word: ref term, boost } => {
                ScoreKind::Bm25 { field, terms: from_ref(term), boost }
            }
            Query::Phrase { field, words: ref terms, boost } => {
                ScoreKind::Bm25 { field, terms, boost }
            }
            Query::Spans { field, ref spans, boost } => ScoreKind::Spans { field, spans, boost },
            Query::Bool(Bool { ref must, ref should, .. }) => ScoreKind::Sum { must, should },
            Query::FunctionScore(ref it) => ScoreKind::Functions(it),
            Query::DisMax { ref queries, tie_breaker } => {
                ScoreKind::DisMax { queries, tie_breaker }
            }
        }
    }

    /// The clauses whose scores make up this one, in order. Each comes with whether it is optional,
    /// which means that a doc can match the whole query without it.
    pub fn clauses(self) -> impl Iterator<Item = (&'a Query, bool)> {
        let (required, optional): (&[Query], &[Query]) = match self {
            ScoreKind::Sum { must, should } => (must, should),
            ScoreKind::DisMax { queries, .. } => (&[], queries),
            ScoreKind::Functions(it) => (from_ref(&it.query), &[]),
            ScoreKind::Zero
            | ScoreKind::Constant(_)
            | ScoreKind::Bm25 { .. }
            | ScoreKind::Spans { .. } => (&[], &[]),
        };
        let required = required.iter().map(|clause| (clause, false));
        required.chain(optional.iter().map(|clause| (clause, true)))
    }

    /// Whether any part of the score comes from functions. Nothing in the index bounds those, so every
    /// match must then be scored.
    pub fn has_functions(self) -> bool {
        matches!(self, ScoreKind::Functions(_))
            || self.clauses().any(|(clause, _)| ScoreKind::of(clause).has_functions())
    }

    /// Whether its formula can give a score to a doc that the query does not match. Where such a
    /// query is optional, each doc must first be tested against it.
    pub fn needs_a_filter(self) -> bool {
        match self {
            ScoreKind::Constant(_) | ScoreKind::Sum { .. } | ScoreKind::Functions(_) => true,
            ScoreKind::Zero
            | ScoreKind::Bm25 { .. }
            | ScoreKind::Spans { .. }
            | ScoreKind::DisMax { .. } => false,
        }
    }
}
