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
//! cannot add any.

use std::rc::Rc;

use snapdex_query::{Aggregation, AggregationKind, Request};
use snapdex_schema::{Mapping, Result};
use snapdex_segment::View;

use crate::cache::IndexCacheHandle;
use crate::deadline::{Deadline, YieldCheck};
use crate::hits::HitReducer;
use crate::json::SearchResult;
use crate::leaf::LeafSearch;
use crate::messages::{AggregationRequests, RoundRequest, RoundResponse, malformed};
use crate::reduce::AggregationReducer;
use crate::scoring::ScoredTerms;

/// One search over a list of leaves.
pub struct RootSearch<'a> {
    /// The leaves that the current round was sent to. It is empty once the search is over.
    asked: Vec<usize>,
    leaves: usize,
    hit_reducer: HitReducer<'a>,
    /// An error if the request itself lists too many buckets.
    aggregation_reducer: Result<AggregationReducer<'a>>,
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
        let hit_reducer = HitReducer::new(request, leaves);
        let round = RoundRequest {
            task: hit_reducer.task(),
            requests: aggregation_reducer
                .as_ref()
                .map(AggregationReducer::requests)
                .unwrap_or_default(),
        };
        (
            RootSearch { asked: (0..leaves).collect(), leaves, hit_reducer, aggregation_reducer },
            round,
        )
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
    }

    /// Takes the responses of the pending leaves, in that order. After an error or a result, the
    /// search is over. `deadline` is checked while the states of many sub-aggregations are made.
    pub fn absorb(
        &mut self,
        mut responses: Vec<RoundResponse>,
        deadline: impl YieldCheck,
    ) -> Result<RoundOutcome> {
        let deadline = &Deadline::new(deadline);
        let aggregation_reducer =
            self.aggregation_reducer.as_mut().map_err(|error| error.clone())?;
        let asked = std::mem::take(&mut self.asked);
        if asked.is_empty() || responses.len() != asked.len() {
            return Err(malformed());
        }
        self.hit_reducer.absorb(&asked, &mut responses)?;
        aggregation_reducer
            .absorb(responses.into_iter().map(|response| response.replies), deadline)?;
        let requests;
        (self.asked, requests) = match aggregation_reducer.is_complete() {
            true => (self.hit_reducer.open_leaves(), AggregationRequests::default()),
            false => ((0..self.leaves).collect(), aggregation_reducer.requests()),
        };
        if self.asked.is_empty() {
            return Ok(RoundOutcome::Done(SearchResult {
                hits: self.hit_reducer.take()?,
                states: aggregation_reducer.take(),
            }));
        }
        Ok(RoundOutcome::NextRound(RoundRequest { task: self.hit_reducer.task(), requests }))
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
    let mut leaf = LeafSearch::new(request, mapping, views, cache, deadline.clone());
    let (mut root, mut round) = RootSearch::new(request, mapping, 1);
    loop {
        match root.absorb(vec![leaf.reply(&round)?], deadline.clone())? {
            RoundOutcome::NextRound(next) => round = next,
            RoundOutcome::Done(answer) => return Ok(answer),
        }
    }
}

/// Whether the answer would be the same without the rows that do not match. It would not be if
/// terms are scored, or if a `terms` has a bucket for every value of the index.
pub fn depends_only_on_matches(request: &Request) -> bool {
    fn lists_all_values(aggregation: &Aggregation) -> bool {
        matches!(&aggregation.kind, AggregationKind::Terms(terms) if terms.min_doc_count == 0)
            || aggregation.subs.iter().any(lists_all_values)
    }
    ScoredTerms::of(request).is_empty() && !request.aggregations.iter().any(lists_all_values)
}
