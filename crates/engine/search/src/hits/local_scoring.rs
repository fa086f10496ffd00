//! Finds the page of hits in one round, although true scores need the statistics of all leaves.
//!
//! A leaf ranks its matches with its own statistics, which are close to the whole index's. It sends
//! its best hits with their [`DocScoreInputs`], and the root scores them again with the true
//! statistics. The root must then prove that no doc which the leaf left out belongs on the page.
//!
//! A margin of error alone cannot prove that, because a page usually ends inside a run of equal
//! scores. But docs with equal inputs tie under any statistics, so they keep their order. A leaf
//! therefore describes what it left out in two ways:
//!
//! ```text
//!   the leaf's score   2.31  2.31  2.10  2.10  2.10  2.10  2.09  2.09 ┊ 1.95  1.95  …
//!   inputs               A     A     B     B     B     B     C     C  ┊
//!                      ─────── hits ────────   ▲           ▲          ┊ the threshold
//!                                              the runners-up
//! ```
//!
//! - Above a *threshold*, which lies a little below its last hit, it names the first doc that it left
//!   out for each value of the inputs. The root finds the true place of each such *runner-up*.
//! - For all docs below the threshold, the root computes an [`upper_bound`] on the true score.
//!
//! If all of those come after the end of the page, the leaf has nothing to add. Otherwise it is
//! asked again with the true statistics, so a poor estimate costs a round and never changes an
//! answer.

use std::collections::BTreeMap;
use std::collections::btree_map::Entry;

use snapdex_query::{Query, Request, SortBy, SortKey};
use snapdex_schema::{Mapping, Result};
use snapdex_segment::{Doc, View};

use super::ordered_keys::ordered_keys;
use super::pruning::{PartMatches, offer_by_score};
use super::source_json::write_sources;
use super::top_k::ScoreCollector;
use crate::cache::IndexCacheHandle;
use crate::deadline::Deadline;
use crate::matching::QueryCompiler;
use crate::messages::{DocScoreInputs, Hit, LocallyScoredHits, malformed};
use crate::ordered_key::{OrderedKey, number_of_double};
use crate::scoring::{
    CHAMPION_MARGIN, QueryWeights, ScoreKind, ScoredTerms, read_inputs, rescore, upper_bound,
};

/// How far the threshold lies below the last hit, as a fraction of its score. It must exceed the
/// error in the relative weights of the terms, or the proof will often fail.
const MARGIN: f32 = 0.02;
/// The threshold is raised if there would be more different scores than this between the two.
const MAX_SCORES_IN_MARGIN: usize = 24;
/// A leaf gives up if this many docs beyond its hits are above the threshold, since they nearly all
/// tie.
const MAX_SPARE_DOCS: usize = 16 << 10;
/// With more terms than this, inputs are long, and the weight of some term is likely to be far off.
const MAX_TERMS: usize = 32;

/// A leaf's docs whose scores are above the threshold so far.
pub(crate) struct LocalScoreCollector<'a> {
    request: &'a Request,
    /// How many hits are to be sent.
    hits: usize,
    margin: f32,
    threshold: Option<f32>,
    /// In the order in which they were offered, so those of one part are together.
    docs: Vec<ScoredDoc<'a>>,
    /// The threshold is raised when there are this many docs.
    capacity: usize,
    has_given_up: bool,
}

/// The docs of a [`LocalScoreCollector`] after all parts have been offered, while their score
/// inputs are read.
pub(crate) struct LocallyScoredCandidates<'a> {
    request: &'a Request,
    hits: usize,
    threshold: Option<f32>,
    docs: Vec<ScoredDoc<'a>>,
    /// A doc that scores less than this is no hit, so its ordered key is not worth reading.
    least_hit_score: f32,
}

struct ScoredDoc<'a> {
    view: &'a View,
    doc: Doc,
    score: f32,
    inputs: DocScoreInputs,
    ordered_key: OrderedKey,
}

/// Whether a request's hits can be found in this way: they must be the first by descending score.
/// The score of a boolean is not among a doc's inputs, so it must wait for the true statistics.
pub(crate) fn is_possible(request: &Request, terms: &ScoredTerms) -> bool {
    let is_score = |key: &SortKey| matches!(key.by, SortBy::Score);
    let Some((first, others)) = request.sort.split_first() else { return false };
    (is_score(first) && first.descending && !others.iter().any(is_score))
        && request.search_after.is_none()
        && terms.len() <= MAX_TERMS
        && !terms.has_booleans()
        && !request.explain
        && request.nested_hits.is_empty()
        && request.collapse.is_none()
        && !ScoreKind::of(&request.query).is_unbounded()
}

impl<'a> LocalScoreCollector<'a> {
    pub fn new(request: &'a Request, hits: usize) -> Self {
        // A single term has no relative weight to estimate. But the collector may be offered only
        // the term's champion list, and then nothing is known about docs below that list's margin.
        let margin = if let Query::Word { .. } = request.query { CHAMPION_MARGIN } else { MARGIN };
        LocalScoreCollector {
            request,
            hits,
            margin,
            threshold: None,
            docs: Vec::new(),
            capacity: 2 * (hits + 1),
            has_given_up: false,
        }
    }

    /// How many of the best docs it must be offered: the hits, and a runner-up that may tie with
    /// them.
    fn wanted(&self) -> usize {
        self.hits + 1
    }

    /// Takes those of one part's matches that score above the threshold.
    pub fn collect(
        &mut self,
        matches: PartMatches<'a, '_>,
        weights: &QueryWeights,
        cache: IndexCacheHandle,
    ) -> Result<()> {
        let request = self.request;
        let mut of_part = (self, matches.view);
        offer_by_score(&mut of_part, matches, request, (&request.query, weights), cache)
    }

    fn offer(&mut self, view: &'a View, docs: &[Doc], scores: &[f32]) {
        for (&doc, &score) in docs.iter().zip(scores) {
            // A score overflows to NaN only if the weights are so large that no proof would hold.
            self.has_given_up |= score.is_nan();
            if score >= self.threshold.unwrap_or(0.0) && !self.has_given_up {
                let inputs = DocScoreInputs::default();
                self.docs.push(ScoredDoc {
                    view,
                    doc,
                    score,
                    inputs,
                    ordered_key: OrderedKey::default(),
                });
                if self.docs.len() >= self.capacity {
                    self.drop_worst();
                }
            }
        }
    }

    fn raise_threshold(&mut self, mut scores: Vec<f32>) {
        if scores.len() >= self.wanted() {
            let last = *scores.select_nth_unstable_by(self.hits, |a, b| b.total_cmp(a)).1;
            let threshold = last * (1.0 - self.margin);
            self.threshold = Some(self.threshold.map_or(threshold, |old| old.max(threshold)));
        }
    }

    fn drop_worst(&mut self) {
        self.raise_threshold(self.docs.iter().map(|it| it.score).collect());
        let threshold = self.threshold.unwrap_or(0.0);
        self.docs.retain(|it| it.score >= threshold);
        self.capacity = self.docs.len() + self.wanted().max(self.docs.len() / 2);
        if self.docs.len() > self.hits + MAX_SPARE_DOCS {
            self.has_given_up = true;
            self.threshold = Some(f32::MAX);
        }
    }

    /// Finishes collecting. `matches` is the total number of matches. Returns `None` if the leaf
    /// has given up.
    pub fn finish(mut self, matches: u64) -> Option<LocallyScoredCandidates<'a>> {
        self.drop_worst();
        if self.has_given_up {
            return None;
        }
        let mut scores: Vec<f32> = self.docs.iter().map(|it| it.score).collect();
        scores.sort_unstable_by(|a, b| b.total_cmp(a));
        let mut in_margin = scores.split_off(self.hits.min(scores.len()));
        in_margin.dedup();
        if let Some(&threshold) = in_margin.get(MAX_SCORES_IN_MARGIN) {
            self.docs.retain(|it| it.score > threshold);
            self.threshold = Some(threshold);
        }
        let has_all = self.docs.len() as u64 == matches;
        assert!(has_all || self.threshold.is_some(), "a match was passed over without a threshold");
        Some(LocallyScoredCandidates {
            request: self.request,
            hits: self.hits,
            threshold: self.threshold.filter(|_| !has_all),
            docs: self.docs,
            least_hit_score: scores.last().copied().unwrap_or(0.0),
        })
    }
}

impl<'a> ScoreCollector for (&mut LocalScoreCollector<'a>, &'a View) {
    fn k(&self) -> usize {
        self.0.wanted()
    }

    fn min_score(&mut self) -> Result<Option<f32>> {
        Ok(self.0.threshold)
    }

    fn expect_scores(&mut self, scores: &[f32]) {
        self.0.raise_threshold(scores.to_vec());
    }

    fn offer_scored(&mut self, docs: &[Doc], scores: &[f32]) -> Result<()> {
        self.0.offer(self.1, docs, scores);
        Ok(())
    }
}

impl LocallyScoredCandidates<'_> {
    /// Whether any candidate is in this view.
    pub fn has_any_in(&self, view: &View) -> bool {
        self.docs.iter().any(|it| std::ptr::eq(it.view, view))
    }

    /// Reads the inputs and the ordered keys of those in one view.
    pub fn read(&mut self, part: QueryCompiler, view: &View) -> Result<()> {
        let mut own: Vec<_> =
            self.docs.iter_mut().filter(|it| std::ptr::eq(it.view, view)).collect();
        own.sort_unstable_by_key(|it| it.doc);
        let docs: Vec<Doc> = own.iter().map(|it| it.doc).collect();
        for (scored, inputs) in own.iter_mut().zip(read_inputs(&self.request.query, part, &docs)?) {
            scored.inputs = inputs;
        }
        own.retain(|it| it.score >= self.least_hit_score);
        let (docs, scores): (Vec<_>, Vec<_>) = own.iter().map(|it| (it.doc, it.score)).unzip();
        for (scored, ordered_key) in
            own.into_iter().zip(ordered_keys(&self.request.sort[1..], part, &docs, &scores)?)
        {
            scored.ordered_key = ordered_key;
        }
        Ok(())
    }

    /// Builds the message for the root. Every view must have been [read](Self::read).
    pub fn finish(
        self,
        mapping: &Mapping,
        cache: IndexCacheHandle,
        deadline: &Deadline,
    ) -> Result<LocallyScoredHits> {
        let mut best = self.docs;
        let mut left_out = Vec::new();
        if best.len() > self.hits {
            let by_rank = |a: &ScoredDoc, b: &ScoredDoc| {
                b.score.total_cmp(&a.score).then(a.ordered_key.cmp(&b.ordered_key))
            };
            best.select_nth_unstable_by(self.hits, by_rank);
            left_out = best.split_off(self.hits);
        }
        let mut runners_up = BTreeMap::<DocScoreInputs, OrderedKey>::new();
        for ScoredDoc { inputs, ordered_key, .. } in left_out {
            match runners_up.entry(inputs) {
                Entry::Vacant(first) => _ = first.insert(ordered_key),
                Entry::Occupied(mut first) if ordered_key < *first.get() => {
                    _ = first.insert(ordered_key)
                }
                Entry::Occupied(_) => {}
            }
        }

        best.sort_unstable_by_key(|it| std::ptr::from_ref(it.view));
        let hit = |it: &ScoredDoc| Hit {
            ordered_key: it.ordered_key.clone(),
            score: it.score,
            ..Hit::default()
        };
        let mut hits = Vec::from_iter(best.iter().map(hit));
        let rows = Vec::from_iter(best.iter().map(|it| (it.view, it.doc)));
        write_sources(self.request, mapping, &rows, &mut hits, cache, deadline)?;
        Ok(LocallyScoredHits {
            hits: best.into_iter().map(|it| it.inputs).zip(hits).collect(),
            runners_up: runners_up.into_iter().collect(),
            threshold: self.threshold,
        })
    }
}

impl LocallyScoredHits {
    /// Runs on the root. Returns the hits with their true scores and keys. If the leaf omitted any
    /// doc, it also returns a key that no omitted doc sorts before.
    pub fn rescore(
        self,
        query: &Query,
        leaf: &QueryWeights,
        whole: &QueryWeights,
    ) -> Result<(Vec<Hit>, Option<OrderedKey>)> {
        let score_of = |inputs| rescore(query, whole, inputs).ok_or_else(malformed);
        let mut bounds = Vec::new();
        for (inputs, rest) in &self.runners_up {
            bounds.push(ordered_key(score_of(inputs)?, rest));
        }
        if let Some(threshold) = self.threshold {
            // An ordered key that has only a score comes before all those that begin with that
            // score.
            bounds.push(ordered_key(
                upper_bound(query, threshold, leaf, whole),
                &OrderedKey::default(),
            ));
        }
        let mut hits = Vec::with_capacity(self.hits.len());
        for (inputs, hit) in self.hits {
            let score = rescore(query, whole, &inputs).ok_or_else(malformed)?;
            hits.push(Hit { ordered_key: ordered_key(score, &hit.ordered_key), score, ..hit });
        }
        Ok((hits, bounds.into_iter().min()))
    }
}

/// The ordered key of a doc with this score, and with `rest` for its other sort values and its key.
fn ordered_key(score: f32, rest: &OrderedKey) -> OrderedKey {
    let mut ordered_key = OrderedKey::of_number(number_of_double(score.into()), true);
    ordered_key.append(rest);
    ordered_key
}
