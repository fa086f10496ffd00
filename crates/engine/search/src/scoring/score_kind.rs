//! How each kind of query gets its score.
//!
//! Most kinds of query only filter. [`ScoreKind::of`] is the one place that says so. The code that
//! computes or bounds scores matches on its result, and needs no change for a new kind of filter.

use std::slice::from_ref;

use snapdex_query::{
    Bool, ChildScoreMode, ConstantScore, FunctionScore, NestedQuery, Query, Spans, VectorQuery,
};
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
    /// The scores of the row's children.
    Nested(&'a NestedQuery),
    /// The distance of the row's vector.
    Vector(&'a VectorQuery),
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
            Query::Vector(ref it) => ScoreKind::Vector(it),
            Query::Nested(ref it) => ScoreKind::of_nested(it),
            Query::DisMax { ref queries, tie_breaker } => {
                ScoreKind::DisMax { queries, tie_breaker }
            }
        }
    }

    fn of_nested(nested: &'a NestedQuery) -> Self {
        let constant = match nested.score_mode {
            ChildScoreMode::None => Some(0.0),
            _ if awaits_statistics(&nested.query) => None,
            ChildScoreMode::Sum => {
                ScoreKind::of(&nested.query).as_constant().filter(|&it| it == 0.0)
            }
            ChildScoreMode::Avg | ChildScoreMode::Min | ChildScoreMode::Max => {
                ScoreKind::of(&nested.query).as_constant()
            }
        };
        constant.map_or(ScoreKind::Nested(nested), ScoreKind::Constant)
    }

    /// The score, if it is certain that all matches have the same.
    pub fn as_constant(self) -> Option<f32> {
        match self {
            ScoreKind::Zero => Some(0.0),
            ScoreKind::Constant(score) => Some(score),
            ScoreKind::Sum { must, should: [] } => {
                let add = |sum: f64, it| Some(sum + f64::from(ScoreKind::of(it).as_constant()?));
                must.iter().try_fold(0.0, add).map(|sum| sum as f32)
            }
            ScoreKind::Sum { .. }
            | ScoreKind::Bm25 { .. }
            | ScoreKind::Spans { .. }
            | ScoreKind::DisMax { .. }
            | ScoreKind::Functions(_)
            | ScoreKind::Nested(_)
            | ScoreKind::Vector(_) => None,
        }
    }

    /// The clauses whose scores make up this one, in order. Each comes with whether it is optional,
    /// which means that a doc can match the whole query without it.
    pub fn clauses(self) -> impl Iterator<Item = (&'a Query, bool)> {
        let (required, optional): (&[Query], &[Query]) = match self {
            ScoreKind::Sum { must, should } => (must, should),
            ScoreKind::DisMax { queries, .. } => (&[], queries),
            ScoreKind::Functions(it) => (from_ref(&it.query), &[]),
            ScoreKind::Nested(it) => (from_ref(&it.query), &[]),
            ScoreKind::Zero
            | ScoreKind::Constant(_)
            | ScoreKind::Bm25 { .. }
            | ScoreKind::Vector(_)
            | ScoreKind::Spans { .. } => (&[], &[]),
        };
        let required = required.iter().map(|clause| (clause, false));
        required.chain(optional.iter().map(|clause| (clause, true)))
    }

    /// Whether any part of the score comes from functions, children or vectors. Nothing in the index bounds
    /// those, so every match must then be scored.
    pub fn is_unbounded(self) -> bool {
        matches!(self, ScoreKind::Functions(_) | ScoreKind::Nested(_) | ScoreKind::Vector(_))
            || self.clauses().any(|(clause, _)| ScoreKind::of(clause).is_unbounded())
    }

    /// Whether its formula can give a score to a doc that the query does not match. Where such a
    /// query is optional, each doc must first be tested against it.
    pub fn needs_a_filter(self) -> bool {
        match self {
            ScoreKind::Constant(_)
            | ScoreKind::Sum { .. }
            | ScoreKind::Vector(_)
            | ScoreKind::Functions(_) => true,
            ScoreKind::Zero
            | ScoreKind::Bm25 { .. }
            | ScoreKind::Spans { .. }
            | ScoreKind::Nested(_)
            | ScoreKind::DisMax { .. } => false,
        }
    }
}

/// The organic query and the pins of a `pinned` query, which is a `dis_max` of the first and of
/// constant scores for ids. A match without any of the ids has just its organic score.
pub(crate) fn organic_and_pins(query: &Query) -> Option<(&Query, &[Query])> {
    let Query::DisMax { queries, .. } = query else { return None };
    let is_pin = |it: &Query| {
        matches!(it, Query::None)
            || matches!(it, Query::Constant { filter, .. } if matches!(**filter, Query::Ids(_) | Query::None))
    };
    queries.split_first().filter(|(_, pins)| !pins.is_empty() && pins.iter().all(is_pin))
}

/// Whether it has an expansion or a boolean whose score has not been filled in yet.
fn awaits_statistics(query: &Query) -> bool {
    matches!(
        query,
        Query::Expansion(_) | Query::Constant { score: ConstantScore::Boolean { .. }, .. }
    ) || ScoreKind::of(query).clauses().any(|(clause, _)| awaits_statistics(clause))
}
