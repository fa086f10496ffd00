//! The coordinator's side of a search: which round comes next, for whom, and when there is an answer.
//!
//! The hits and the aggregations go their own ways, side by side in the same rounds:
//!
//! | round | hits, if words are scored on several shares | hits, otherwise | aggregations |
//! |---|---|---|---|
//! | 1 | count the matches and the words; a few of the best, provisionally | a few of the best | begin |
//! | 2 | the best by the true statistics, if the first round proved too little | more, if need be | go deeper, or settle the tops |
//! | 3 | more, if need be | | and so on |
//!
//! Most searches end after the first round. A round that is only about hits leaves out the shares that can have none to add.

use snapdex_query::{Aggregation, AggregationKind, Request};
use snapdex_schema::{Mapping, Result};
use snapdex_segment::View;

use crate::cache::CacheHandle;
use crate::deadline::YieldCheck;
use crate::hits::HitReducer;
use crate::json::SearchResult;
use crate::leaf::LeafSearch;
use crate::messages::{AggregationRequests, RoundRequest, RoundResponse, malformed};
use crate::reduce::AggregationReducer;
use crate::scoring::ScoredTerms;

/// One search over a list of shares.
pub struct RootSearch<'a> {
    /// The shares that the round under way is for. There are none once the search is over.
    asked: Vec<usize>,
    leaves: usize,
    hit_reducer: HitReducer<'a>,
    /// An error if the buckets that the request spells out are already too many.
    aggregation_reducer: Result<AggregationReducer<'a>>,
}

/// What follows a round.
#[derive(Debug)]
pub enum RoundOutcome {
    /// Each [`LeafSearch`] that is [asked](RootSearch::pending_leaves) must reply to this.
    NextRound(RoundRequest),
    /// The search is over.
    Done(SearchResult),
}

impl<'a> RootSearch<'a> {
    /// Begins a search, and gives its first round, which is for every share.
    pub fn new(request: &'a Request, mapping: &'a Mapping, leaves: usize) -> (Self, RoundRequest) {
        let aggregation_reducer = AggregationReducer::new(&request.aggregations, mapping, leaves);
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

    /// The places of the shares that the latest round is for, in ascending order.
    pub fn pending_leaves(&self) -> &[usize] {
        &self.asked
    }

    /// Notes that one of them has handed some of its rows to a new share, which is asked too. A
    /// search that began with only one share cannot do that.
    pub fn add_leaf(&mut self) {
        self.asked.push(self.leaves);
        self.leaves += 1;
        self.hit_reducer.add_leaf();
    }

    /// Takes their replies, in that order. After an error or an answer, the search is over.
    pub fn absorb(&mut self, mut responses: Vec<RoundResponse>) -> Result<RoundOutcome> {
        let aggregation_reducer =
            self.aggregation_reducer.as_mut().map_err(|error| error.clone())?;
        let asked = std::mem::take(&mut self.asked);
        if asked.is_empty() || responses.len() != asked.len() {
            return Err(malformed());
        }
        self.hit_reducer.absorb(&asked, &mut responses)?;
        aggregation_reducer.absorb(responses.into_iter().map(|response| response.replies))?;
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

/// Answers a request from views that hold the whole index.
pub fn search_locally(
    request: &Request,
    mapping: &Mapping,
    views: &[View],
    cache: CacheHandle,
    deadline: impl YieldCheck,
) -> Result<SearchResult> {
    let mut leaf = LeafSearch::new(request, mapping, views, cache, deadline);
    let (mut root, mut round) = RootSearch::new(request, mapping, 1);
    loop {
        match root.absorb(vec![leaf.reply(&round)?])? {
            RoundOutcome::NextRound(next) => round = next,
            RoundOutcome::Done(answer) => return Ok(answer),
        }
    }
}

/// Whether the answer would be the same without the rows that do not match. It would not be if words
/// are scored, or if a `terms` has a bucket for every value of the index.
pub fn depends_only_on_matches(request: &Request) -> bool {
    fn lists_all_values(aggregation: &Aggregation) -> bool {
        matches!(&aggregation.kind, AggregationKind::Terms(terms) if terms.min_doc_count == 0)
            || aggregation.subs.iter().any(lists_all_values)
    }
    ScoredTerms::of(request).is_empty() && !request.aggregations.iter().any(lists_all_values)
}
