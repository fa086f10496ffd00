//! Whether one row matches a query, and with what score.

use std::cell::RefCell;
use std::collections::BTreeMap;
use std::slice;

use snapdex_query::{ConstantScore, Query, Scalar, ScoreEvidence, ScoreFunction, TermEvidence};
use snapdex_schema::{Document, FieldId, FieldStorage, Result};

use crate::table_statistics::TableStatistics;
use crate::values::{self, is_within};
use crate::words::Words;
use crate::{function_score, geo, nested, vectors};

/// Tests one row against queries.
pub struct RowMatcher<'a, 'r> {
    pub row: &'a Document<'r>,
    /// If the row is a child that is being aggregated, a number that only it and its siblings have.
    pub family: usize,
    /// The `text` fields that have been cut into words so far.
    words: RefCell<BTreeMap<FieldId, Words>>,
}

impl<'a, 'r> RowMatcher<'a, 'r> {
    pub fn new(row: &'a Document<'r>) -> Self {
        RowMatcher::of_family(row, 0)
    }

    pub fn of_family(row: &'a Document<'r>, family: usize) -> Self {
        RowMatcher { row, family, words: RefCell::default() }
    }

    pub fn matches(&self, query: &Query) -> bool {
        let matches = |query| self.matches(query);
        match query {
            Query::All => true,
            Query::None => false,
            Query::Terms { field, values } => {
                self.terms(*field).iter().any(|term| values.binary_search(term).is_ok())
            }
            Query::Range { field, range } => {
                self.terms(*field).iter().any(|term| is_within(term, range))
            }
            Query::Pattern { field, pattern } => {
                let fits = |term: &Scalar| matches!(term, Scalar::Text(it) if pattern.matches(it));
                self.terms(*field).iter().any(fits)
            }
            Query::Expansion(_) => unreachable!("the request has been rewritten"),
            Query::Exists(field) => {
                !values::of_field(self.row, *field).is_empty() || self.row.vector(*field).is_some()
            }
            Query::Vector(it) => {
                matches(&it.filter)
                    && vectors::distance(it, self.row).is_some_and(|distance| {
                        distance <= it.max_distance
                            && vectors::score(it.space, distance, 1.0) >= it.min_score
                    })
            }
            Query::Ids(keys) => keys.binary_search(&self.row.row.key).is_ok(),
            Query::Word { field, word, .. } => self.frequency(*field, slice::from_ref(word)) > 0,
            Query::Phrase { field, words, .. } => self.frequency(*field, words) > 0,
            Query::Spans { field, spans, .. } => {
                self.with_words(*field, |it| it.frequency(spans)) > 0.0
            }
            Query::Constant { filter, .. } => matches(filter),
            Query::FunctionScore(it) => matches(&it.query),
            Query::Nested(it) => {
                self.row.children(it.path).any(|child| RowMatcher::new(&child).matches(&it.query))
            }
            Query::Geo { field, area } => {
                geo::points(self.row, *field).into_iter().any(|it| geo::is_within(it, area))
            }
            Query::Bool(clauses) => {
                clauses.must.iter().chain(&clauses.filter).all(matches)
                    && !clauses.must_not.iter().any(matches)
                    && clauses.should.iter().filter(|query| matches(query)).count()
                        >= clauses.minimum_should_match
            }
            Query::DisMax { queries, .. } => queries.iter().any(matches),
        }
    }

    /// The row's score, if it matches.
    pub fn score(&self, query: &Query, statistics: &TableStatistics) -> Option<f32> {
        if !self.matches(query) {
            return None;
        }
        let score = |query| self.score(query, statistics).map(f64::from);
        let bm25 = |field, phrase, boost| {
            let length = self.with_words(field, Words::length);
            statistics.bm25(field, phrase, boost, self.frequency(field, phrase) as f32, length)
        };
        Some(match query {
            Query::Word { field, word, boost } => bm25(*field, slice::from_ref(word), *boost),
            Query::Phrase { field, words, boost } => bm25(*field, words, *boost),
            Query::Spans { field, spans, boost } => self.with_words(*field, |words| {
                let weighed = statistics.weighed_terms(*field, spans);
                statistics.bm25(*field, &weighed, *boost, words.frequency(spans), words.length())
            }),
            Query::Constant { score: ConstantScore::Given(score), .. } => *score,
            Query::Vector(it) => {
                vectors::score(it.space, vectors::distance(it, self.row)?, it.boost)
            }
            Query::Nested(it) => {
                let children = self.row.children(it.path);
                let scores = children
                    .filter_map(|child| RowMatcher::new(&child).score(&it.query, statistics));
                nested::score(it.score_mode, &Vec::from_iter(scores))
            }
            Query::FunctionScore(it) => {
                let applied =
                    it.functions.iter().filter_map(|it| Some((self.function(it)?, it.weight)));
                function_score::score(it, score(&it.query)?, &Vec::from_iter(applied))
            }
            &Query::Constant { score: ConstantScore::Boolean { field, value, boost }, .. } => {
                statistics.bm25(field, &[value.to_string()], boost, 1.0, 1)
            }
            Query::Bool(clauses) => {
                sum(clauses.must.iter().chain(&clauses.should).filter_map(score)) as f32
            }
            Query::DisMax { queries, tie_breaker } => {
                let mut scores: Vec<f64> = queries.iter().filter_map(score).collect();
                let best = scores.iter().copied().fold(0.0, f64::max);
                scores.remove(scores.iter().position(|&score| score == best)?);
                (best + f64::from(*tie_breaker) * sum(scores.into_iter())) as f32
            }
            Query::All
            | Query::None
            | Query::Terms { .. }
            | Query::Range { .. }
            | Query::Exists(_)
            | Query::Geo { .. }
            | Query::Pattern { .. }
            | Query::Expansion(_)
            | Query::Ids(_) => 0.0,
        })
    }

    fn function(&self, function: &ScoreFunction) -> Option<f64> {
        function_score::value(function, self.row).filter(|_| self.matches(&function.filter))
    }

    /// The words of a `text` field, or the values of any other.
    fn terms(&self, field: FieldId) -> Vec<Scalar> {
        match self.row.mapping.field(field).storage() {
            FieldStorage::Text => {
                self.with_words(field, |words| words.terms().cloned().map(Scalar::Text).collect())
            }
            FieldStorage::Keyword { .. }
            | FieldStorage::Integer
            | FieldStorage::Double
            | FieldStorage::Vector => values::of_field(self.row, field),
        }
    }

    fn frequency(&self, field: FieldId, phrase: &[String]) -> usize {
        self.with_words(field, |words| words.phrase_frequency(phrase))
    }

    fn with_words<T>(&self, field: FieldId, read: impl FnOnce(&Words) -> T) -> T {
        let mut words = self.words.borrow_mut();
        read(words.entry(field).or_insert_with(|| Words::of(self.row, field)))
    }
}

/// A row whose score is being explained.
pub struct ScoredRow<'a, 'r>(pub RowMatcher<'a, 'r>, pub &'a TableStatistics);

impl ScoreEvidence for ScoredRow<'_, '_> {
    fn score(&self, query: &Query) -> Result<Option<f32>> {
        Ok(self.0.score(query, self.1))
    }

    fn term(&self, field: FieldId, term: &str) -> Result<TermEvidence> {
        Ok(self.0.with_words(field, |words| self.1.evidence(field, term, words)))
    }

    fn function(&self, function: &ScoreFunction) -> Result<Option<f64>> {
        Ok(self.0.function(function))
    }
}

/// The terms whose statistics the scores of a query depend on.
pub fn scored_terms(query: &Query) -> Vec<(FieldId, String)> {
    match query {
        Query::Word { field, word, .. } => vec![(*field, word.clone())],
        Query::Constant { score: ConstantScore::Boolean { field, value, .. }, .. } => {
            vec![(*field, value.to_string())]
        }
        Query::Phrase { field, words, .. } => {
            words.iter().map(|word| (*field, word.clone())).collect()
        }
        Query::Spans { field, spans, .. } => {
            spans.scored.iter().map(|word| (*field, word.clone())).collect()
        }
        Query::Bool(it) => it.must.iter().chain(&it.should).flat_map(scored_terms).collect(),
        Query::FunctionScore(it) => scored_terms(&it.query),
        Query::Nested(it) => scored_terms(&it.query),
        Query::DisMax { queries, .. } => queries.iter().flat_map(scored_terms).collect(),
        Query::All
        | Query::None
        | Query::Terms { .. }
        | Query::Range { .. }
        | Query::Exists(_)
        | Query::Geo { .. }
        | Query::Ids(_)
        | Query::Pattern { .. }
        | Query::Expansion(_)
        | Query::Vector(_)
        | Query::Constant { .. } => Vec::new(),
    }
}

/// `Iterator::sum` would make the sum of nothing −0.
fn sum(scores: impl Iterator<Item = f64>) -> f64 {
    scores.fold(0.0, |sum, score| sum + score)
}
