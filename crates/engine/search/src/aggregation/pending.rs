//! A top-level aggregation on its way to an answer, and the sources that its state can come from.

use std::hash::Hasher;

use snapdex_query::Aggregation;
use snapdex_schema::Result;

use super::collector::{AggregationCollector, AggregationNode, CollectorPlanner};
use super::saved_state::CollectorStateWriter;
use crate::cache::{CacheEntryLevel, CacheKey, SavedAggregationState};
use crate::messages::AggregationRequest;

/// Where an aggregation's state comes from. The later ones are more work.
#[derive(Clone, Copy, PartialEq)]
pub(super) enum AggregationStateSource {
    /// The summary of a heavy term, and then the corrections. This takes the place of the next two
    /// if result caches are off.
    Summary,
    /// The cache, and then the corrections.
    Load,
    /// A pass over the baseline, whose result is saved, and then the corrections.
    CollectBaseline,
    /// A pass over the matches. This is always enough.
    CollectMatches,
}

/// A top-level aggregation that has not been answered yet.
pub(super) struct PendingAggregation<'a> {
    pub of: &'a Aggregation,
    /// Its own request, followed by those for its sub-aggregations.
    pub requests: &'a [AggregationRequest],
    pub first_reply: usize,
    pub node: AggregationNode<'a>,
    pub state_source: AggregationStateSource,
    /// Which baseline its state covers, or will cover.
    pub level: CacheEntryLevel,
    pub key: CacheKey,
}

impl<'a> PendingAggregation<'a> {
    pub fn plan(
        of: &'a Aggregation,
        state_source: AggregationStateSource,
        planner: &mut CollectorPlanner<'a, '_>,
    ) -> Result<Self> {
        let first_reply = planner.replies;
        let requests = planner.requests;
        let mut node = AggregationNode::new(of);
        node.read_request(planner)?;
        let requests = &requests[..requests.len() - planner.requests.len()];
        let mut key = CacheKey::default();
        if state_source != AggregationStateSource::CollectMatches {
            let mut bytes = CollectorStateWriter::default();
            bytes.put(requests);
            key.write(&bytes.0);
            node.write_cache_key(&mut key);
        }
        Ok(PendingAggregation {
            of,
            requests,
            first_reply,
            node,
            state_source,
            level: CacheEntryLevel::Recent,
            key,
        })
    }

    pub fn save(&self) -> Option<SavedAggregationState> {
        let mut state = CollectorStateWriter::default();
        self.node.save(&mut state)?;
        Some(SavedAggregationState::Bytes(state.0.into()))
    }
}

pub(super) fn nodes<'t, 'a>(
    tasks: &'t mut [PendingAggregation<'a>],
    is_wanted: impl Fn(&PendingAggregation) -> bool,
) -> Vec<&'t mut dyn AggregationCollector<'a>> {
    let wanted = tasks.iter_mut().filter(|task| is_wanted(task));
    wanted.map(|task| &mut task.node as &mut dyn AggregationCollector).collect()
}
