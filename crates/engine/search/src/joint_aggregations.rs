//! The root's side of aggregations over several indexes.
//!
//! Requests and replies about aggregations name values, and never fields. So one reducer serves the
//! leaves of all the indexes, provided that each aggregated field has the same units in them all.
//! Only the expansion of terms is each index's own, as it is for that index's hits.

use snapdex_query::Request;
use snapdex_schema::{Mapping, Result};

use crate::deadline::{Deadline, YieldCheck};
use crate::expansion;
use crate::json::aggregations_json;
use crate::messages::{HitsRequest, RoundRequest, RoundResponse, TermFindings, TermsRequest};
use crate::reduce::AggregationReducer;

/// One request's aggregations over the leaves of several indexes.
pub struct JointAggregations<'a> {
    /// The request as each index reads it, and how far its terms are expanded.
    indexes: Vec<(&'a Request, TermsRequest)>,
    /// The first index's.
    mapping: &'a Mapping,
    reducer: AggregationReducer<'a>,
}

impl<'a> JointAggregations<'a> {
    /// `mapping` is that of the first request. See [`RootSearch`](crate::RootSearch) for the rest.
    pub fn new(
        requests: &[&'a Request],
        mapping: &'a Mapping,
        leaves: usize,
        merge_bytes: usize,
    ) -> Result<Self> {
        assert!(
            leaves > 1,
            "a single leaf would count distinct values by itself, and could not be split"
        );
        let with_terms = |&request| match expansion::is_needed(request) {
            true => (request, TermsRequest::Find),
            false => (request, TermsRequest::None),
        };
        Ok(JointAggregations {
            indexes: requests.iter().map(with_terms).collect(),
            mapping,
            reducer: AggregationReducer::new(
                &requests[0].aggregations,
                mapping,
                leaves,
                merge_bytes,
            )?,
        })
    }

    /// Whether there are no more rounds.
    pub fn is_complete(&self) -> bool {
        self.reducer.is_complete()
    }

    /// What the leaves of each index must answer next, if anything.
    pub fn round(&self) -> Vec<Option<RoundRequest>> {
        let is_expanding = self.is_expanding();
        let requests = if is_expanding { Default::default() } else { self.reducer.requests() };
        let of_index = |(_, terms): &(_, TermsRequest)| {
            (matches!(terms, TermsRequest::Find) == is_expanding).then(|| RoundRequest {
                rankings: Vec::new(),
                terms: terms.clone(),
                questions: Vec::new(),
                task: HitsRequest::None,
                requests: requests.clone(),
            })
        };
        self.indexes.iter().map(of_index).collect()
    }

    /// Takes the response of each leaf that was asked, with the place of its index.
    pub fn absorb(
        &mut self,
        mut responses: Vec<(usize, RoundResponse)>,
        deadline: impl YieldCheck,
    ) -> Result<()> {
        if !self.is_expanding() {
            let replies = responses.into_iter().map(|(_, response)| response.replies);
            return self.reducer.absorb(replies, &Deadline::new(deadline));
        }
        for (place, (request, terms)) in self.indexes.iter_mut().enumerate() {
            if let TermsRequest::Find = terms {
                let of_index = responses.extract_if(.., |(index, _)| *index == place);
                let findings = of_index.map(|(_, response)| response.findings).collect();
                *terms = TermsRequest::Rewrite(TermFindings::merge(request, findings)?.into());
            }
        }
        Ok(())
    }

    /// The `aggregations` of the response. `check` is given its size as it grows.
    pub fn finish(&mut self, check: &dyn Fn(usize) -> Result<()>) -> Result<String> {
        aggregations_json(&self.reducer.take(), self.indexes[0].0, self.mapping, check)
    }

    fn is_expanding(&self) -> bool {
        self.indexes.iter().any(|(_, terms)| matches!(terms, TermsRequest::Find))
    }
}
