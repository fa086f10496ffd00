//! Finding the matches that might reach a score, without scoring them all: block-max MaxScore
//! (Turtle and Flood, 1995; Ding and Suel, SIGIR 2011).
//!
//! No query scores more than the sum of its terms, phrases and constants. Each term has a maximum
//! score for its whole list, and one for each block. The terms whose maxima add up to less than the
//! threshold are *non-essential*: no doc can be a hit by them alone. Only the essential terms'
//! lists are read, and blocks that cannot reach the threshold are skipped. The other terms are then
//! probed for the docs that still can, the most valuable term first. If a query has far fewer
//! matches than its essential terms have postings, the matches themselves are the candidates.
//!
//! A phrase is bounded by its rarest term, since it occurs no more often than that term does.
//!
//! # Why no hit is lost to rounding
//!
//! In exact arithmetic each bound is at least the doc's score. But both are computed in `f32`, and
//! by different operations, so a doc is dropped only if its bound misses the threshold by a margin.
//! The margin comes from a forward error analysis, as Lucene's `MathUtil.sumUpperBound` does. Let
//! the query have `n` scoring clauses, and let `W` be the sum of their weights and constants, which
//! no exact score or partial sum of scores exceeds. In units of `u·W`, with `u` the unit roundoff:
//!
//! | what is rounded | error |
//! |---|---|
//! | the scores of the terms, by the scorer and again here (see [`super::bm25`]) | 2 × 12 |
//! | the scorer's sum for each compound clause | 2n |
//! | the boosts of a term that the query repeats, added up and weighted | n + 2 |
//! | the [maximum](super::bm25::Bm25::max_score) of a list or a block | 16 |
//! | a bound's sum | n |
//! | the constants; the other terms' maxima, added and taken off again; the threshold | 3n + 4 |

use std::collections::BTreeMap;

use snapdex_query::{Query, SpanPath, Spans};
use snapdex_schema::{FieldId, Result};
use snapdex_segment::{Doc, Postings, View};

use super::bm25::{Bm25Scorer, SCORE_ROUNDINGS, UNIT_ROUNDOFF};
use super::score_kind::ScoreKind;
use super::statistics::QueryWeights;
use crate::deadline::Deadline;
use crate::matching::{LazyMatches, PostingsCursor, QueryCompiler};

/// Probing costs more than reading, so terms are non-essential only while their maxima add up to
/// this fraction of the threshold.
const NON_ESSENTIAL_FRACTION: f32 = 0.6;
/// The fraction is higher for a term with [`COMMON_RATIO`] times the docs of those before it.
const COMMON_NON_ESSENTIAL_FRACTION: f32 = 0.98;
const COMMON_RATIO: u64 = 3;
/// Probing a term for one match costs about as much as reading this many postings.
const POSTINGS_PER_PROBE: u64 = 2;

/// One in this many postings is sampled for a first threshold, up to a limit.
const POSTINGS_PER_SAMPLE: usize = 32;
const MAX_SAMPLED_POSTINGS: usize = 2048;
const MAX_LIKELY_HITS: usize = 256;

const WINDOW_DOCS: usize = 16384;
/// Candidates are probed in batches of about this many, so that the threshold can rise in between.
const MIN_BATCH_DOCS: usize = 32;
const MATCHES_PER_BATCH: usize = 256;

/// Finds one part's competitive docs, in ascending order.
pub(crate) struct BlockMaxScorer<'a> {
    /// By descending maximum.
    terms: Vec<TermScorer<'a>>,
    /// The most that a doc can score by constants.
    constants: f32,
    /// The most by which rounding can leave a bound below the score that it bounds.
    margin: f32,
    matches: &'a LazyMatches<'a>,
    /// Present if every visible doc of every term matches, so that the matches need not be listed.
    view: Option<&'a View>,
    match_count: u64,
    /// The first doc that has not been considered, or `None` once no more can be competitive.
    position: Option<Doc>,
    /// For each candidate, its score by the terms that have been read or probed.
    scores: Vec<f32>,
    /// The scores so far of the docs of a window, and which docs those are.
    window: Vec<f32>,
    touched: Vec<Doc>,
    block: ScoredPostings,
}

struct TermScorer<'a> {
    cursor: Box<PostingsCursor<'a>>,
    formula: Bm25Scorer<'a>,
    max_score: f32,
}

/// A block of one term's postings, with their scores.
#[derive(Default)]
struct ScoredPostings {
    docs: Vec<Doc>,
    frequencies: Vec<u32>,
    scores: Vec<f32>,
}

impl<'a> BlockMaxScorer<'a> {
    pub fn new(
        query: &Query,
        weights: &QueryWeights,
        part: QueryCompiler<'a>,
        matches: &'a LazyMatches<'a>,
        view: Option<&'a View>,
        match_count: u64,
    ) -> Result<Self> {
        let mut clauses = ScoringClauses::default();
        clauses.add(query);
        let mut terms = Vec::with_capacity(clauses.boosts.len());
        let mut total_weight = clauses.constants;
        for ((field, phrase), boost) in clauses.boosts {
            let cursors = phrase.iter().map(|term| part.term_cursor(field, term));
            // If the part lacks one of the terms, that is the least.
            let rarest = cursors
                .collect::<Result<Vec<_>>>()?
                .into_iter()
                .min_by_key(|cursor| cursor.as_ref().map(|it| it.len()));
            let Some(cursor) = rarest.flatten() else { continue };
            let bm25 = weights.bm25(field, phrase, boost);
            total_weight += bm25.weight();
            let max_score = bm25.max_score(cursor.postings.best());
            let formula = Bm25Scorer::new(bm25, part.reader.lengths(field));
            terms.push(TermScorer { cursor, formula, max_score });
        }
        // Spans are no more frequent than the first terms of their paths together, and a sum of
        // frequencies scores no more than the sum of their scores.
        for (field, spans, boost) in clauses.spans {
            let bm25 = weights.spans_bm25(field, spans, boost);
            for path in bounding_paths(spans) {
                let Some(cursor) = part.term_cursor(field, &path[0].1)? else { continue };
                total_weight += bm25.weight();
                let max_score = bm25.max_score(cursor.postings.best());
                let formula = Bm25Scorer::new(bm25, part.reader.lengths(field));
                terms.push(TermScorer { cursor, formula, max_score });
            }
        }
        terms.sort_by(|a, b| b.max_score.total_cmp(&a.max_score));
        Ok(BlockMaxScorer {
            terms,
            constants: clauses.constants,
            margin: rounding_margin(clauses.count, total_weight),
            matches,
            view,
            match_count,
            position: Some(Doc(0)),
            scores: Vec::new(),
            window: Vec::new(),
            touched: Vec::new(),
            block: ScoredPostings::default(),
        })
    }

    /// The matches that score most by the rarest terms alone, best first. They are likely to be
    /// hits, so their scores are a high threshold to begin with. There are none if that would save
    /// little.
    pub fn likely_hits(&mut self) -> Result<Vec<Doc>> {
        let postings = self.terms.iter().map(|term| term.cursor.len()).sum::<u64>();
        let postings = postings.min(self.match_count * POSTINGS_PER_PROBE) as usize;
        if self.terms.len() < 2 || postings < POSTINGS_PER_SAMPLE * Postings::BLOCK_DOCS {
            return Ok(Vec::new());
        }
        let sampled = MAX_SAMPLED_POSTINGS.min(postings / POSTINGS_PER_SAMPLE);
        let mut docs = Vec::new();
        let mut scores = Vec::new();
        for term in &mut self.terms {
            let mut postings = term.cursor.restart();
            while docs.len() < sampled && postings.next_block() {
                let (block, frequencies) = postings.docs_and_frequencies();
                term.formula.apply(block, frequencies, &mut scores)?;
                docs.extend_from_slice(block);
            }
        }
        let mut sums: Vec<_> = docs.into_iter().zip(scores).collect();
        sums.sort_by_key(|&(doc, _)| doc);
        sums.dedup_by(|(doc, score), (same, sum)| (doc == same).then(|| *sum += *score).is_some());
        if sums.len() > MAX_LIKELY_HITS {
            sums.select_nth_unstable_by(MAX_LIKELY_HITS, |a, b| b.1.total_cmp(&a.1));
            sums.truncate(MAX_LIKELY_HITS);
        }
        sums.sort_unstable_by(|a, b| b.1.total_cmp(&a.1));
        let is_match = self.test_of_matches()?;
        Ok(sums.into_iter().map(|(doc, _)| doc).filter(|&doc| is_match(doc)).collect())
    }

    /// A test of whether a doc that has one of the terms is a match.
    fn test_of_matches(&self) -> Result<impl Fn(Doc) -> bool + use<'a>> {
        let view = self.view;
        let matches = if view.is_some() { None } else { Some(self.matches.all()?) };
        Ok(move |doc| {
            view.is_none_or(|it| it.contains(doc)) & matches.is_none_or(|it| it.contains(doc))
        })
    }

    /// Replaces `docs` with the next matches that may score `threshold`, and returns whether there
    /// were any. The threshold must never fall.
    pub fn next(
        &mut self,
        threshold: Option<f32>,
        docs: &mut Vec<Doc>,
        deadline: &Deadline,
    ) -> Result<bool> {
        // What a doc must score by terms. The margin is infinite if scores might overflow.
        let threshold = threshold.filter(|it| it.is_normal()).unwrap_or(0.0);
        let needed = threshold - self.margin - self.constants;
        let essential = self.essential_terms(needed);
        docs.clear();
        while docs.is_empty()
            && let Some(first) = self.position
        {
            self.scores.clear();
            match essential {
                None => {
                    self.matches.all()?.next_docs(first, MATCHES_PER_BATCH, docs);
                    self.scores.resize(docs.len(), 0.0);
                    self.position = docs.last().map(|last| Doc(last.0 + 1));
                    deadline.spend(docs.len())?;
                }
                Some(essential) => {
                    while docs.len() < MIN_BATCH_DOCS
                        && let Some(first) = self.position
                    {
                        self.position = self.read(essential, first, needed, docs, deadline)?;
                    }
                    let is_match = self.test_of_matches()?;
                    self.keep(docs, |doc, _| is_match(doc));
                }
            }
            if needed > 0.0 {
                self.probe(essential.unwrap_or(0), needed, docs, deadline)?;
            }
        }
        Ok(!docs.is_empty())
    }

    /// How many of the first terms are to be read, or `None` if the matches are better candidates.
    fn essential_terms(&self, needed: f32) -> Option<usize> {
        if needed.is_nan() || needed <= 0.0 {
            // Any match may be a hit. A lone term's postings are the matches, without listing them.
            let is_single_term = self.view.is_some() && self.terms.len() == 1;
            return (is_single_term && needed.is_finite()).then_some(1);
        }
        if self.max_score_from(0) < needed {
            return Some(0);
        }
        let mut essential = self.terms.len();
        let mut postings = self.terms.iter().map(|term| term.cursor.len()).sum::<u64>();
        let mut non_essential_score = 0.0;
        for term in self.terms.iter().rev() {
            let is_common = term.cursor.len() > COMMON_RATIO * (postings - term.cursor.len());
            let fraction =
                if is_common { COMMON_NON_ESSENTIAL_FRACTION } else { NON_ESSENTIAL_FRACTION };
            non_essential_score += term.max_score;
            if non_essential_score >= fraction * needed {
                break;
            }
            essential -= 1;
            postings -= term.cursor.len();
        }
        (postings <= POSTINGS_PER_PROBE * self.match_count).then_some(essential)
    }

    /// The sum of the maxima of the terms from this one on.
    fn max_score_from(&self, term: usize) -> f32 {
        self.terms[term..].iter().map(|term| term.max_score).sum()
    }

    /// Reads some postings of the essential terms from `first` on, and appends the docs that can
    /// still score what is `needed`. Returns where to go on from.
    fn read(
        &mut self,
        essential: usize,
        first: Doc,
        needed: f32,
        docs: &mut Vec<Doc>,
        deadline: &Deadline,
    ) -> Result<Option<Doc>> {
        let by_essential_terms = needed - self.max_score_from(essential);
        let total = self.max_score_from(0);
        // What a doc needs by one term, if it has all the others at their maxima.
        let by_term = |term: &TermScorer| needed - (total - term.max_score);
        let BlockMaxScorer { terms, block, scores, window, touched, .. } = self;
        deadline.spend(essential)?;
        let starts =
            terms[..essential].iter_mut().filter_map(|term| term.seek(first, by_term(term)));
        let Some(first) = starts.min() else { return Ok(None) };

        if let [term] = &mut terms[..essential] {
            deadline.spend(Postings::BLOCK_DOCS)?;
            let next = term.score_block(first..Doc(u32::MAX), by_essential_terms, block)?;
            let mut kept = docs.len();
            docs.resize(kept + block.docs.len(), Doc(0));
            scores.resize(docs.len(), 0.0);
            for (&doc, &score) in block.docs.iter().zip(&block.scores) {
                docs[kept] = doc;
                scores[kept] = score;
                kept += usize::from(score >= by_essential_terms);
            }
            docs.truncate(kept);
            scores.truncate(kept);
            return Ok(Some(next));
        }

        let end = Doc(first.0.saturating_add(WINDOW_DOCS as u32));
        window.resize(WINDOW_DOCS, 0.0);
        let window = &mut window[..WINDOW_DOCS];
        touched.clear();
        for term in &mut terms[..essential] {
            let mut from = first;
            while from < end && term.seek(from, by_term(term)).is_some_and(|doc| doc < end) {
                deadline.spend(Postings::BLOCK_DOCS)?;
                from = term.score_block(from..end, by_term(term), block)?;
                for (doc, score) in block.docs.iter().zip(&block.scores) {
                    window[doc.index() % WINDOW_DOCS] += score;
                }
                touched.extend_from_slice(&block.docs);
            }
        }
        // Few docs score enough, so a branch for each is well predicted. One that was touched twice
        // has a score of 0 the second time, which is never enough.
        assert!(by_essential_terms > 0.0, "a doc without any essential term could be a hit");
        let mut found = Vec::new();
        for &doc in &*touched {
            let score = std::mem::take(&mut window[doc.index() % WINDOW_DOCS]);
            if score >= by_essential_terms {
                found.push((doc, score));
            }
        }
        found.sort_by_key(|&(doc, _)| doc);
        docs.extend(found.iter().map(|&(doc, _)| doc));
        scores.extend(found.iter().map(|&(_, score)| score));
        Ok(Some(end))
    }

    /// Adds the scores of the terms from `first_term` on, and drops each doc as soon as it can no
    /// longer score what is `needed`.
    fn probe(
        &mut self,
        first_term: usize,
        needed: f32,
        docs: &mut Vec<Doc>,
        deadline: &Deadline,
    ) -> Result<()> {
        let mut still_possible = self.max_score_from(first_term);
        for term in first_term..self.terms.len() {
            if docs.is_empty() {
                break;
            }
            deadline.spend(docs.len())?;
            let TermScorer { cursor, formula, max_score } = &mut self.terms[term];
            let ScoredPostings { frequencies, scores, .. } = &mut self.block;
            cursor.frequencies(docs, frequencies);
            if frequencies.iter().any(|&frequency| frequency > 0) {
                scores.clear();
                formula.apply(docs, frequencies, scores)?;
                self.scores.iter_mut().zip(&*scores).for_each(|(sum, score)| *sum += score);
            }
            still_possible -= *max_score;
            self.keep(docs, |_, score| score >= needed - still_possible);
        }
        Ok(())
    }

    /// Keeps some of the candidates, and their scores.
    #[inline]
    fn keep(&mut self, docs: &mut Vec<Doc>, test: impl Fn(Doc, f32) -> bool) {
        let mut kept = 0;
        for at in 0..docs.len() {
            let doc = docs[at];
            let score = self.scores[at];
            docs[kept] = doc;
            self.scores[kept] = score;
            kept += usize::from(test(doc, score));
        }
        docs.truncate(kept);
        self.scores.truncate(kept);
    }
}

/// The paths whose first terms together are at least as frequent as the spans. With slop, one
/// occurrence of the first word can be in several matches, but each match uses up some word's.
fn bounding_paths(spans: &Spans) -> impl Iterator<Item = &SpanPath> {
    spans.steps.iter().take(if spans.slop == 0 { 1 } else { usize::MAX }).flatten()
}

/// The sum of the errors in this module's table, for `clauses` clauses with this total weight.
fn rounding_margin(clauses: usize, total_weight: f32) -> f32 {
    // A result that underflows is off by up to 2⁻¹⁵⁰ whatever its size. A margin for at least this
    // weight covers that too.
    const MIN_WEIGHT: f32 = 1e-20;
    if !(2.0 * total_weight).is_finite() {
        return f32::INFINITY;
    }
    let roundings = 2.0 * SCORE_ROUNDINGS + 22.0 + 7.0 * clauses as f32;
    // The table leaves out errors of errors, which are below the errors while `roundings·u < 1/2`.
    debug_assert!(roundings * UNIT_ROUNDOFF < 0.5);
    2.0 * roundings * UNIT_ROUNDOFF * total_weight.max(MIN_WEIGHT)
}

/// The scoring clauses of a query, taken as if all their scores were added up.
#[derive(Default)]
struct ScoringClauses<'q> {
    /// The sum of the boosts of each term or phrase.
    boosts: BTreeMap<(FieldId, &'q [String]), f32>,
    spans: Vec<(FieldId, &'q Spans, f32)>,
    constants: f32,
    /// How many clauses there are, including those that only hold others.
    count: usize,
}

impl<'q> ScoringClauses<'q> {
    fn add(&mut self, query: &'q Query) {
        self.count += 1;
        match ScoreKind::of(query) {
            ScoreKind::Zero => {}
            ScoreKind::Functions(_) | ScoreKind::Nested(_) | ScoreKind::Vector(_) => {
                unreachable!("these scores have no bounds")
            }
            ScoreKind::Constant(score) => self.constants += score,
            ScoreKind::Bm25 { field, terms, boost } => {
                *self.boosts.entry((field, terms)).or_default() += boost;
            }
            ScoreKind::Spans { field, spans, boost } => {
                self.count += bounding_paths(spans).count();
                self.spans.push((field, spans, boost));
            }
            // A tie breaker is at most 1, so a `dis_max` scores no more than the sum.
            kind @ (ScoreKind::Sum { .. } | ScoreKind::DisMax { .. }) => {
                kind.clauses().for_each(|(clause, _)| self.add(clause));
            }
        }
    }
}

impl TermScorer<'_> {
    /// The first doc from `from` on that is in a block where some doc may score what is `needed`.
    ///
    /// No doc that is skipped can be a hit, now or at any higher threshold. So it does no harm that
    /// this term will seem absent from those docs, if another term puts them forward.
    #[inline]
    fn seek(&mut self, from: Doc, needed: f32) -> Option<Doc> {
        let bm25 = self.formula.bm25;
        let postings = &mut self.cursor.postings;
        postings.reach_with(from, |impact| bm25.max_score(impact.best) >= needed).then_some(())?;
        let docs = postings.docs();
        Some(if docs[0] >= from { docs[0] } else { docs[docs.partition_point(|&doc| doc < from)] })
    }

    /// Scores those docs of the present block that are in `range` and may score what is `needed`.
    /// Returns the doc after the last that it has considered.
    #[inline]
    fn score_block(
        &mut self,
        range: std::ops::Range<Doc>,
        needed: f32,
        block: &mut ScoredPostings,
    ) -> Result<Doc> {
        const MAX_FREQUENCY_TRIED: u32 = 4;
        let bm25 = self.formula.bm25;
        let impact = self.cursor.postings.impact();
        let (docs, frequencies) = self.cursor.postings.docs_and_frequencies();
        let next = range.end.min(Doc(docs[docs.len() - 1].0 + 1));
        let places =
            docs.partition_point(|&doc| doc < range.start)..docs.partition_point(|&doc| doc < next);

        // In short texts, the frequency alone rules most docs out, and their lengths are not read.
        let is_too_low =
            |&frequency: &u32| bm25.block_bound_for_frequency(impact, frequency) < needed;
        let too_low = (1..=MAX_FREQUENCY_TRIED).take_while(is_too_low).last().unwrap_or(0);
        docs[places.clone()].clone_into(&mut block.docs);
        frequencies[places].clone_into(&mut block.frequencies);
        if too_low > 0 {
            let mut kept = 0;
            for at in 0..block.docs.len() {
                block.docs[kept] = block.docs[at];
                block.frequencies[kept] = block.frequencies[at];
                kept += usize::from(block.frequencies[kept] > too_low);
            }
            block.docs.truncate(kept);
            block.frequencies.truncate(kept);
        }
        block.scores.clear();
        self.formula.apply(&block.docs, &block.frequencies, &mut block.scores)?;
        Ok(next)
    }
}
