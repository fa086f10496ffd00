//! Scoring a doc again, on another node and with other statistics.
//!
//! A doc's score depends on the statistics of the whole index, and on a few numbers of its own: the
//! frequency of each term or phrase, the length of that field, and which optional filters it
//! passes. A leaf reads those [`DocScoreInputs`], and the root can then work out the true score
//! without the doc.
//!
//! [`read_inputs`] and [`rescore`] walk the query in the same order. [`rescore`] must round exactly
//! as the [`Scorer`](super::Scorer) does.

use snapdex_query::limits::MAX_DEPTH;
use snapdex_query::{Query, SpansKind};
use snapdex_schema::{FieldId, Result};
use snapdex_segment::Doc;

use super::bm25::{Bm25, SCORE_ROUNDINGS, UNIT_ROUNDOFF};
use super::score_kind::ScoreKind;
use super::statistics::QueryWeights;
use crate::doc_set::BLOCK_DOCS;
use crate::matching::QueryCompiler;
use crate::messages::{DocScoreInputs, TermStatistics};

/// The most that rounding moves a score, as a fraction of the query's [`top_score`]. The terms'
/// scores have the error that [`super::bm25`] computes. Their weights, mean lengths and the bound
/// itself take under eight more roundings, and each level of nesting at most two.
const ROUNDING: f64 = ((SCORE_ROUNDINGS + 8.0 + 2.0 * MAX_DEPTH as f32) * UNIT_ROUNDOFF) as f64;
/// Outside this range of top scores, overflow or underflow could exceed `ROUNDING`.
const SAFE_SCORES: std::ops::Range<f32> = 1e-9..1e9;

/// The inputs of some ascending docs that match `query`.
pub(crate) fn read_inputs(
    query: &Query,
    part: QueryCompiler,
    docs: &[Doc],
) -> Result<Vec<DocScoreInputs>> {
    let mut inputs = vec![DocScoreInputs::default(); docs.len()];
    for (docs, inputs) in docs.chunks(BLOCK_DOCS).zip(inputs.chunks_mut(BLOCK_DOCS)) {
        read_clause(query, false, part, docs, inputs)?;
    }
    Ok(inputs)
}

fn read_clause(
    query: &Query,
    is_optional: bool,
    part: QueryCompiler,
    docs: &[Doc],
    inputs: &mut [DocScoreInputs],
) -> Result<()> {
    part.deadline.spend(docs.len())?;
    let kind = ScoreKind::of(query);
    if is_optional && kind.needs_a_filter() {
        let mut passes = vec![0; docs.len()];
        part.filter(query)?.each_place(docs, |place| passes[place] = 1, part.deadline)?;
        inputs.iter_mut().zip(passes).for_each(|(inputs, passes)| inputs.0.push(passes));
    }
    match kind {
        ScoreKind::Zero | ScoreKind::Constant(_) => {}
        ScoreKind::Functions(_) | ScoreKind::Nested(_) | ScoreKind::Vector(_) => {
            unreachable!("these are never scored provisionally")
        }
        ScoreKind::Bm25 { field, terms: [term], .. } => {
            let mut frequencies = vec![0; docs.len()];
            if let Some(mut cursor) = part.term_cursor(field, term)? {
                cursor.frequencies(docs, &mut frequencies);
            }
            push_frequencies(part, field, docs, &frequencies, inputs)?;
        }
        ScoreKind::Bm25 { field, terms, .. } => {
            let frequencies = match part.phrase(field, terms)? {
                Some(mut phrase) => phrase.frequencies(docs, part.deadline)?,
                None => vec![0; docs.len()],
            };
            push_frequencies(part, field, docs, &frequencies, inputs)?;
        }
        ScoreKind::Spans { field, spans, .. } => {
            let frequencies = part.spans(field, spans)?.frequencies(docs, part.deadline)?;
            let frequencies = Vec::from_iter(frequencies.into_iter().map(f32::to_bits));
            push_frequencies(part, field, docs, &frequencies, inputs)?;
        }
        ScoreKind::Sum { .. } | ScoreKind::DisMax { .. } => {
            for (clause, is_optional) in kind.clauses() {
                read_clause(clause, is_optional, part, docs, inputs)?;
            }
        }
    }
    Ok(())
}

fn push_frequencies(
    part: QueryCompiler,
    field: FieldId,
    docs: &[Doc],
    frequencies: &[u32],
    inputs: &mut [DocScoreInputs],
) -> Result<()> {
    let mut lengths = Vec::new();
    part.reader.lengths(field).gather(docs, &mut lengths)?;
    for ((inputs, &frequency), length) in inputs.iter_mut().zip(frequencies).zip(lengths) {
        inputs.0.extend([frequency, if frequency == 0 { 0 } else { length }]);
    }
    Ok(())
}

/// The score of a doc with these inputs, or `None` if they are not of this query.
pub(crate) fn rescore(
    query: &Query,
    weights: &QueryWeights,
    inputs: &DocScoreInputs,
) -> Option<f32> {
    let mut inputs = inputs.0.iter().copied();
    let score = score_clause(query, false, weights, &mut inputs)?;
    inputs.next().is_none().then_some(score)
}

fn score_clause(
    query: &Query,
    is_optional: bool,
    weights: &QueryWeights,
    inputs: &mut impl Iterator<Item = u32>,
) -> Option<f32> {
    let kind = ScoreKind::of(query);
    let passes = !(is_optional && kind.needs_a_filter()) || inputs.next()? == 1;
    let score = match kind {
        ScoreKind::Functions(_) | ScoreKind::Nested(_) | ScoreKind::Vector(_) => return None,
        ScoreKind::Zero => 0.0,
        ScoreKind::Constant(score) => score,
        ScoreKind::Bm25 { field, terms, boost } => {
            weights.bm25(field, terms, boost).score(inputs.next()?, inputs.next()?)
        }
        ScoreKind::Spans { field, spans, boost } => {
            let frequency = f32::from_bits(inputs.next()?);
            weights.spans_bm25(field, spans, boost).score_fraction(frequency, inputs.next()?)
        }
        ScoreKind::Sum { .. } | ScoreKind::DisMax { .. } => {
            let mut scores = Vec::new();
            for (clause, is_optional) in kind.clauses() {
                scores.push(f64::from(score_clause(clause, is_optional, weights, inputs)?));
            }
            if let ScoreKind::DisMax { tie_breaker, .. } = kind {
                super::scorer::best_of(scores.iter().copied(), tie_breaker)
            } else {
                scores.into_iter().fold(0.0, |sum, score| sum + score) as f32
            }
        }
    };
    Some(if passes { score } else { 0.0 })
}

/// The most that a doc can score with the `whole` index's statistics, if it scored at most `score`
/// with those of the `leaf` that holds it.
///
/// A term's score is its idf times a factor that grows with the mean length, and never faster than
/// in proportion. So each term has a ratio by which its score can rise. A phrase sums idfs, and the
/// rest of a query only takes sums and maxima of scores that are not negative. The whole score
/// therefore rises by no more than the largest of those ratios.
pub(crate) fn upper_bound(
    query: &Query,
    score: f32,
    leaf: &QueryWeights,
    whole: &QueryWeights,
) -> f32 {
    let idf = |term: &TermStatistics| f64::from(Bm25::new(1.0, [*term].into_iter()).weight());
    let mean_length = |term: &TermStatistics| term.field_length as f64 / term.field_docs as f64;
    let ratios = (leaf.statistics().iter().zip(whole.statistics()))
        // A term that the leaf lacks adds nothing to the score of any of its docs.
        .filter(|(leaf, _)| leaf.term_docs > 0)
        .map(|(leaf, whole)| {
            idf(whole) / idf(leaf) * (mean_length(whole) / mean_length(leaf)).max(1.0)
        });
    let ratios = ratios.chain([phrase_ratio(query, leaf, whole)]);
    let ratio = ratios.fold(if has_a_constant(query) { 1.0 } else { 0.0 }, f64::max);
    let [leaf_most, whole_most] = [leaf, whole].map(|weights| top_score(query, weights));
    if !(SAFE_SCORES.contains(&leaf_most) && SAFE_SCORES.contains(&whole_most)) {
        return f32::INFINITY;
    }
    let unrounded = f64::from(score) + ROUNDING * f64::from(leaf_most);
    (ratio * unrounded + ROUNDING * f64::from(whole_most)) as f32
}

/// The largest ratio by which the score of a phrase with alternatives can rise. Its weight has the
/// idfs of terms that only other leaves have, so the ratios of the leaf's own terms do not bound it.
fn phrase_ratio(query: &Query, leaf: &QueryWeights, whole: &QueryWeights) -> f64 {
    let kind = ScoreKind::of(query);
    if let ScoreKind::Spans { field, spans, .. } = kind
        && spans.kind == SpansKind::Phrase
    {
        let [here, there] = [leaf, whole].map(|weights| weights.spans_bm25(field, spans, 1.0));
        return there.most_ratio_to(here);
    }
    kind.clauses().map(|(clause, _)| phrase_ratio(clause, leaf, whole)).fold(0.0, f64::max)
}

/// The sum of the weights and the constants of a query, which no doc's score exceeds.
fn top_score(query: &Query, weights: &QueryWeights) -> f32 {
    match ScoreKind::of(query) {
        ScoreKind::Zero => 0.0,
        ScoreKind::Constant(score) => score,
        ScoreKind::Bm25 { field, terms, boost } => weights.bm25(field, terms, boost).weight(),
        ScoreKind::Spans { field, spans, boost } => {
            weights.spans_bm25(field, spans, boost).weight()
        }
        ScoreKind::Functions(_) | ScoreKind::Nested(_) | ScoreKind::Vector(_) => f32::INFINITY,
        kind @ (ScoreKind::Sum { .. } | ScoreKind::DisMax { .. }) => {
            kind.clauses().map(|(clause, _)| top_score(clause, weights)).sum()
        }
    }
}

fn has_a_constant(query: &Query) -> bool {
    let kind = ScoreKind::of(query);
    matches!(kind, ScoreKind::Constant(score) if score != 0.0)
        || kind.clauses().any(|(clause, _)| has_a_constant(clause))
}
