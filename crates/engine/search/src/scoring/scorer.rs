//! A query bound to one part, as a function from blocks of matches to their scores.
//!
//! A clause scores 0 in a doc that it does not match. No score is negative, so that changes neither
//! a sum nor a maximum, and a term needs no separate test of whether it matches.

use snapdex_query::{ChildScoreMode, Query};
use snapdex_schema::Result;
use snapdex_segment::Doc;

use super::bm25::Bm25Scorer;
use super::function_score::FunctionScorer;
use super::nested::score_rows;
use super::score_kind::ScoreKind;
use super::statistics::QueryWeights;
use crate::deadline::Deadline;
use crate::matching::{
    Filter, NestedFilter, PhraseMatcher, PostingsCursor, QueryCompiler, SpanMatcher, VectorMatcher,
};

/// Scores docs, which must ascend from call to call.
pub(crate) enum Scorer<'a> {
    Constant(f32),
    Term(Box<PostingsCursor<'a>>, Bm25Scorer<'a>, Vec<u32>),
    Phrase(PhraseMatcher<'a>, Bm25Scorer<'a>),
    Spans(SpanMatcher<'a>, Bm25Scorer<'a>),
    Sum(Vec<Scorer<'a>>),
    Vector(Box<VectorMatcher<'a>>),
    /// The best clause's score, plus this fraction of the others'.
    DisMax(Vec<Scorer<'a>>, f32),
    Functions(Box<Scorer<'a>>, FunctionScorer<'a>),
    /// The scorer is that of the children that pass the filter.
    Nested(Box<NestedFilter<'a>>, ChildScoreMode, Box<Scorer<'a>>),
    /// A scorer that is only right for the docs that pass the filter.
    Filtered(Filter<'a>, Box<Scorer<'a>>),
}

impl<'a> Scorer<'a> {
    /// A scorer for docs that are known to match `query`.
    pub fn new(query: &Query, weights: &QueryWeights, part: QueryCompiler<'a>) -> Result<Self> {
        part.deadline.spend(64)?;
        let formula = |field, terms, boost| {
            Bm25Scorer::new(weights.bm25(field, terms, boost), part.reader.lengths(field))
        };
        let optional = |query| Scorer::optional(query, weights, part);
        Ok(match ScoreKind::of(query) {
            ScoreKind::Zero => Scorer::Constant(0.0),
            ScoreKind::Constant(score) => Scorer::Constant(score),
            ScoreKind::Bm25 { field, terms: terms @ [term], boost } => {
                match part.term_cursor(field, term)? {
                    Some(cursor) => Scorer::Term(cursor, formula(field, terms, boost), Vec::new()),
                    None => Scorer::Constant(0.0),
                }
            }
            ScoreKind::Bm25 { field, terms, boost } => match part.phrase(field, terms)? {
                Some(phrase) => Scorer::Phrase(phrase, formula(field, terms, boost)),
                None => Scorer::Constant(0.0),
            },
            ScoreKind::Spans { field, spans, boost } => Scorer::Spans(
                part.spans(field, spans)?,
                Bm25Scorer::new(
                    weights.spans_bm25(field, spans, boost),
                    part.reader.lengths(field),
                ),
            ),
            ScoreKind::Functions(it) => Scorer::Functions(
                Box::new(Scorer::new(&it.query, weights, part)?),
                FunctionScorer::new(it, part)?,
            ),
            ScoreKind::Nested(it) => Scorer::Nested(
                Box::new(part.nested(it.path, &it.query)?),
                it.score_mode,
                Box::new(Scorer::new(&it.query, weights, part.children(it.path))?),
            ),
            ScoreKind::Vector(it) => Scorer::Vector(Box::new(VectorMatcher::new(it, part.reader))),
            ScoreKind::Sum { must: [only], should: [] } => Scorer::new(only, weights, part)?,
            ScoreKind::Sum { must, should } => {
                let must = must.iter().map(|query| Scorer::new(query, weights, part));
                let clauses = must.chain(should.iter().map(optional));
                // A small part lacks most of the terms that a word with typos stands for.
                let scoring = clauses.filter(|it| !matches!(it, Ok(Scorer::Constant(0.0))));
                Scorer::Sum(scoring.collect::<Result<_>>()?)
            }
            ScoreKind::DisMax { queries, tie_breaker } => {
                Scorer::DisMax(queries.iter().map(optional).collect::<Result<_>>()?, tie_breaker)
            }
        })
    }

    /// A scorer for docs that may or may not match `query`.
    fn optional(query: &Query, weights: &QueryWeights, part: QueryCompiler<'a>) -> Result<Self> {
        let scorer = Scorer::new(query, weights, part)?;
        Ok(match ScoreKind::of(query).needs_a_filter() && !is_disjunction(query) {
            true => Scorer::Filtered(part.filter(query)?, Box::new(scorer)),
            false => scorer,
        })
    }

    /// Whether it is quick to tell that some docs all score 0.
    fn rules_out(&mut self, docs: &[Doc]) -> bool {
        if let Scorer::Filtered(filter, _) = self {
            filter.rules_out(docs)
        } else if let (Scorer::Term(cursor, ..), &[first, .., last]) = (self, docs) {
            cursor.skips(first..=last)
        } else {
            false
        }
    }

    /// Replaces `scores` with those of `docs`.
    pub fn score(
        &mut self,
        docs: &[Doc],
        scores: &mut Vec<f32>,
        deadline: &Deadline,
    ) -> Result<()> {
        scores.clear();
        match self {
            Scorer::Constant(score) => scores.resize(docs.len(), *score),
            Scorer::Term(cursor, formula, frequencies) => {
                cursor.frequencies(docs, frequencies);
                // A word with typos stands for many terms, most of which are in none of the docs.
                match frequencies.iter().all(|&frequency| frequency == 0) {
                    true => scores.resize(docs.len(), 0.0),
                    false => formula.apply(docs, frequencies, scores)?,
                }
            }
            Scorer::Phrase(phrase, formula) => {
                formula.apply(docs, &phrase.frequencies(docs, deadline)?, scores)?;
            }
            Scorer::Spans(spans, formula) => {
                formula.apply_fractions(docs, &spans.frequencies(docs, deadline)?, scores)?;
            }
            Scorer::Functions(query, functions) => {
                query.score(docs, scores, deadline)?;
                functions.apply(docs, scores)?;
            }
            Scorer::Nested(filter, mode, scorer) => {
                let of_children =
                    &mut |docs: &_, scores: &mut _| scorer.score(docs, scores, deadline);
                score_rows((filter, *mode), docs, scores, deadline, of_children)?;
            }
            Scorer::Vector(matcher) => matcher.score(docs, scores, deadline)?,
            Scorer::Sum(clauses) => sum(clauses, docs, scores, deadline)?,
            Scorer::DisMax(clauses, tie_breaker) => {
                best(clauses, *tie_breaker, docs, scores, deadline)?
            }
            Scorer::Filtered(filter, scorer) => {
                let mut places = Vec::new();
                let matches = filter.each_place(docs, |place| places.push(place), deadline)?;
                let mut theirs = Vec::new();
                scorer.score(&matches, &mut theirs, deadline)?;
                scores.resize(docs.len(), 0.0);
                places.into_iter().zip(theirs).for_each(|(place, score)| scores[place] = score);
            }
        }
        Ok(())
    }
}

/// Whether a doc that the query does not match has none of its clauses, and so scores 0 anyway.
fn is_disjunction(query: &Query) -> bool {
    matches!(query, Query::Bool(it) if it.minimum_should_match == 1
        && [&it.must, &it.filter, &it.must_not].iter().all(|clauses| clauses.is_empty()))
}

fn sum(
    clauses: &mut [Scorer],
    docs: &[Doc],
    scores: &mut Vec<f32>,
    deadline: &Deadline,
) -> Result<()> {
    let mut sums = vec![0.0; docs.len()];
    for clause in clauses {
        if clause.rules_out(docs) {
            deadline.spend(0)?;
            continue;
        }
        deadline.spend(docs.len())?;
        clause.score(docs, scores, deadline)?;
        sums.iter_mut().zip(&*scores).for_each(|(sum, &score)| *sum += f64::from(score));
    }
    scores.clear();
    scores.extend(sums.into_iter().map(|sum| sum as f32));
    Ok(())
}

fn best(
    clauses: &mut [Scorer],
    tie_breaker: f32,
    docs: &[Doc],
    scores: &mut Vec<f32>,
    deadline: &Deadline,
) -> Result<()> {
    let mut all = Vec::new();
    for clause in clauses {
        if clause.rules_out(docs) {
            deadline.spend(0)?;
            continue;
        }
        deadline.spend(docs.len())?;
        let mut scores = Vec::new();
        clause.score(docs, &mut scores, deadline)?;
        all.push(scores);
    }
    scores.extend(
        (0..docs.len())
            .map(|place| best_of(all.iter().map(|scores| f64::from(scores[place])), tie_breaker)),
    );
    Ok(())
}

/// The score of a `dis_max` whose clauses have these scores in one doc.
#[inline]
pub(super) fn best_of(scores: impl Iterator<Item = f64> + Clone, tie_breaker: f32) -> f32 {
    let best = scores.clone().fold(0.0, f64::max);
    let first = scores.clone().position(|score| score == best);
    let others = scores.enumerate().filter(|&(clause, _)| Some(clause) != first);
    (best + f64::from(tie_breaker) * others.fold(0.0, |sum, (_, score)| sum + score)) as f32
}
