//! The root's side of a search: a state machine that decides what the next round asks, which leaves
//! it goes to, and when the result is complete.
//!
//! Hits and aggregations advance independently, in the same rounds:
//!
//! | round | hits, if terms are scored on several leaves | hits, otherwise | aggregations |
//! |---|---|---|---|
//! | 1 | count matches and terms; the best few, with provisional scores | the best few | the top level |
//! | 2 | the best by the global statistics, unless round 1 proved the page | more, if needed | the next level, or recounts |
//! | 3 | more, if needed | | and so on |
//!
//! Most searches end after the first round. A round that is only about hits skips the leaves that
//! cannot add any. A search that [expands](crate::expansion) terms has one more round before these.

use std::cell::OnceCell;
use std::rc::Rc;

use snapdex_query::{Aggregation, AggregationKind, Request};
use snapdex_schema::{Mapping, Result};
use snapdex_segment::View;

use crate::cache::IndexCacheHandle;
use crate::deadline::{Deadline, YieldCheck};
use crate::expansion;
use crate::hits::HitReducer;
use crate::json::SearchResult;
use crate::leaf::LeafSearch;
use crate::messages::{
    AggregationRequests, RoundRequest, RoundResponse, TermFindings, TermsRequest, malformed,
};
use crate::reduce::AggregationReducer;
use crate::scoring::ScoredTerms;
use crate::stages::StagedSearch;
use crate::suggest::SuggestReducer;

/// One search over a list of leaves.
pub struct RootSearch<'a> {
    request: &'a Request,
    /// The leaves that the current round was sent to. It is empty once the search is over.
    asked: Vec<usize>,
    leaves: usize,
    terms: TermsRequest,
    suggest_reducer: SuggestReducer<'a>,
    hit_reducer: HitReducer<'a>,
    /// An error if the request itself lists too many buckets.
    aggregation_reducer: Result<AggregationReducer<'a>>,
    /// All of the result but its `inner_hits`, while those are being collected.
    result: Option<SearchResult>,
    /// If the request has stages, they do all the work.
    staged: Option<Box<StagedSearch<'a>>>,
}

/// What follows a round.
#[derive(Debug)]
pub enum RoundOutcome {
    /// Each of the [pending leaves](RootSearch::pending_leaves) must answer this request.
    NextRound(RoundRequest),
    /// The search is over.
    Done(SearchResult),
}

impl<'a> RootSearch<'a> {
    /// Begins a search, and returns the request for its first round, which goes to every leaf.
    pub fn new(request: &'a Request, mapping: &'a Mapping, leaves: usize) -> (Self, RoundRequest) {
        Self::with_merge_bytes(request, mapping, leaves, usize::MAX)
    }

    /// Like [`new`](Self::new), with rounds so small that the [`RoundResponse::merge_bytes`] of
    /// each add up to about `merge_bytes` at most.
    pub fn with_merge_bytes(
        request: &'a Request,
        mapping: &'a Mapping,
        leaves: usize,
        merge_bytes: usize,
    ) -> (Self, RoundRequest) {
        let aggregation_reducer =
            AggregationReducer::new(&request.aggregations, mapping, leaves, merge_bytes);
        let expands = expansion::is_needed(request);
        let mut root = RootSearch {
            request,
            asked: (0..leaves).collect(),
            leaves,
            terms: if expands { TermsRequest::Find } else { TermsRequest::None },
            suggest_reducer: SuggestReducer::new(request),
            hit_reducer: HitReducer::new(request, leaves, expands),
            aggregation_reducer,
            result: None,
            staged: None,
        };
        if request.stages.is_some() {
            let (staged, round) = StagedSearch::new(request, mapping, leaves, merge_bytes);
            root.staged = Some(Box::new(staged));
            return (root, round);
        }
        let reducer = root.aggregation_reducer.as_ref().ok().filter(|_| !expands);
        let round = root.round(reducer.map(AggregationReducer::requests).unwrap_or_default());
        (root, round)
    }

    fn round(&self, requests: AggregationRequests) -> RoundRequest {
        RoundRequest {
            rankings: Vec::new(),
            terms: self.terms.clone(),
            questions: self.suggest_reducer.questions.clone(),
            task: self.hit_reducer.task(),
            requests,
        }
    }

    /// The indexes of the leaves that must answer the current round, in ascending order.
    pub fn pending_leaves(&self) -> &[usize] {
        &self.asked
    }

    /// Records that a pending leaf has been split. The new leaf gets the next index, and must
    /// answer the current round too. A search that began with only one leaf must not be split.
    pub fn add_leaf(&mut self) {
        // A single leaf scores by its own statistics, and counts distinct values by itself.
        assert!(self.leaves > 1, "a search that began with one leaf cannot be split");
        self.asked.push(self.leaves);
        self.leaves += 1;
        self.hit_reducer.add_leaf();
        self.staged.iter_mut().for_each(|staged| staged.add_leaf());
    }

    /// Takes the responses of the pending leaves, in that order. After an error or a result, the
    /// search is over. `deadline` is checked while the states of many sub-aggregations are made.
    pub fn absorb(
        &mut self,
        mut responses: Vec<RoundResponse>,
        deadline: impl YieldCheck,
    ) -> Result<RoundOutcome> {
        if let Some(staged) = &mut self.staged {
            let outcome = staged.absorb(responses, deadline);
            self.asked = staged.pending_leaves();
            return outcome;
        }
        let deadline = &Deadline::new(deadline);
        let aggregation_reducer =
            self.aggregation_reducer.as_mut().map_err(|error| error.clone())?;
        let asked = std::mem::take(&mut self.asked);
        if asked.is_empty() || responses.len() != asked.len() {
            return Err(malformed());
        }
        self.suggest_reducer.absorb(&mut responses)?;
        if let TermsRequest::Find = self.terms {
            let findings = responses.into_iter().map(|response| response.findings).collect();
            self.terms = TermsRequest::Rewrite(TermFindings::merge(self.request, findings)?.into());
            self.asked = (0..self.leaves).collect();
            let requests = aggregation_reducer.requests();
            return Ok(RoundOutcome::NextRound(self.round(requests)));
        }
        self.hit_reducer.absorb(&asked, &mut responses)?;
        aggregation_reducer
            .absorb(responses.into_iter().map(|response| response.replies), deadline)?;
        let requests;
        (self.asked, requests) = match aggregation_reducer.is_complete() {
            true => (self.hit_reducer.open_leaves(), AggregationRequests::default()),
            false => ((0..self.leaves).collect(), aggregation_reducer.requests()),
        };
        if !self.suggest_reducer.questions.is_empty() {
            self.asked = (0..self.leaves).collect();
        }
        if !self.asked.is_empty() {
            return Ok(RoundOutcome::NextRound(self.round(requests)));
        }
        if let Some(result) = self.result.take() {
            return Ok(RoundOutcome::Done(SearchResult {
                inner_hits: aggregation_reducer.take(),
                ..result
            }));
        }
        let result = SearchResult {
            suggest: self.suggest_reducer.json.clone()?,
            hits: self.hit_reducer.take()?,
            states: aggregation_reducer.take(),
            inner_hits: Vec::new(),
        };
        let Some(inner_hits) = self.request.inner_hits().filter(|_| !result.hits.best.is_empty())
        else {
            return Ok(RoundOutcome::Done(result));
        };
        aggregation_reducer.begin_inner_hits(inner_hits, &result.hits)?;
        let requests = aggregation_reducer.requests();
        self.result = Some(result);
        self.asked = (0..self.leaves).collect();
        Ok(RoundOutcome::NextRound(self.round(requests)))
    }
}

/// Runs a whole search on one node, over views that hold the whole index.
pub fn search_locally(
    request: &Request,
    mapping: &Mapping,
    views: &[View],
    cache: IndexCacheHandle,
    deadline: impl YieldCheck,
) -> Result<SearchResult> {
    let deadline = Rc::new(deadline);
    let rewritten = OnceCell::new();
    let mut leaf = LeafSearch::new(request, mapping, views, cache, deadline.clone());
    let (mut root, mut round) = RootSearch::new(request, mapping, 1);
    loop {
        // The leaf keeps its matches from round to round, so it must keep one rewritten request.
        if let (TermsRequest::Rewrite(findings), None) = (&round.terms, rewritten.get())
            && request.stages.is_none()
        {
            let (request, statistics) = findings.rewrite(request)?;
            leaf = leaf.of_rewritten(rewritten.get_or_init(|| request), statistics);
        }
        match root.absorb(vec![leaf.reply(&round)?], deadline.clone())? {
            RoundOutcome::NextRound(next) => round = next,
            RoundOutcome::Done(answer) => return Ok(answer),
        }
    }
}

/// Whether the answer would be the same without the rows that do not match. It would not be if
/// terms are scored, expanded or suggested, if it has stages, if there is a `global`, or if a `terms` has a bucket
/// for every value of the index.
pub fn depends_only_on_matches(request: &Request) -> bool {
    ScoredTerms::of(request).is_empty()
        && request.expansions().is_empty()
        && request.stages.is_none()
        && request.suggest.is_none()
        && !request.aggregations.iter().any(reads_all_rows)
}

/// Whether it depends on rows that the query does not match.
pub(crate) fn reads_all_rows(aggregation: &Aggregation) -> bool {
    matches!(&aggregation.kind, AggregationKind::Terms(terms) if terms.min_doc_count == 0)
        || matches!(aggregation.kind, AggregationKind::Global)
        || aggregation.subs.iter().any(reads_all_rows)
}
