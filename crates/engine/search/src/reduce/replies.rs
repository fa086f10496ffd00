//! Reads the replies of all leaves in step. A reply of the wrong kind is an error, never a panic.

use std::vec;

use snapdex_query::Aggregation;
use snapdex_schema::Result;

use crate::messages::{
    AggregationReply, DistinctNumbersPage, GroupPage, GroupResult, TopGroups, TopHits,
    inline_metrics, malformed,
};
use crate::metric_state::MetricState;
use crate::ordered_key::OrderedKey;
use crate::prefix_counts::PrefixCounts;

/// What is left of each leaf's replies to one round.
pub(super) struct LeafReplies(Vec<vec::IntoIter<AggregationReply>>);

impl LeafReplies {
    pub fn new(leaves: impl Iterator<Item = Vec<AggregationReply>>) -> Self {
        LeafReplies(leaves.map(Vec::into_iter).collect())
    }

    /// The sum of the next counts.
    pub fn count(&mut self) -> Result<u64> {
        self.0.iter_mut().try_fold(0u64, |sum, leaf| match leaf.next() {
            Some(AggregationReply::Count(count)) => sum.checked_add(count).ok_or_else(malformed),
            _ => Err(malformed()),
        })
    }

    /// The sum of the next metric states.
    pub fn metric_state(&mut self) -> Result<MetricState> {
        let mut sum = None::<MetricState>;
        for leaf in &mut self.0 {
            let Some(AggregationReply::Metric(metric_state)) = leaf.next() else {
                return Err(malformed());
            };
            match &mut sum {
                Some(sum) => sum.add(*metric_state),
                None => sum = Some(*metric_state),
            }
        }
        Ok(sum.unwrap_or_default())
    }

    /// The replies to an
    /// [`AggregationRequest::CountGroups`](crate::messages::AggregationRequest::CountGroups) of
    /// some groups.
    pub fn groups(
        &mut self,
        ordered_keys: Vec<OrderedKey>,
        of: &Aggregation,
    ) -> Result<Vec<GroupResult>> {
        let group = |ordered_key| {
            let count = self.count()?;
            let metrics = inline_metrics(of).map(|_| self.metric_state()).collect::<Result<_>>()?;
            Ok(GroupResult { ordered_key, count, metrics })
        };
        ordered_keys.into_iter().map(group).collect()
    }

    /// Each leaf's top groups, unless some leaf has too many groups to find them.
    pub fn tops(&mut self) -> Result<Option<Vec<TopGroups>>> {
        let top = |reply| match reply {
            Some(AggregationReply::TopGroups(top)) => Ok(Some(*top)),
            Some(AggregationReply::TooManyGroups) => Ok(None),
            _ => Err(malformed()),
        };
        let tops = self.0.iter_mut().map(|leaf| top(leaf.next())).collect::<Result<Vec<_>>>()?;
        Ok(tops.into_iter().collect())
    }

    /// The only leaf's count of distinct values, unless they are too many for it.
    pub fn single_leaf_distinct(&mut self) -> Result<Option<u64>> {
        match self.0.first_mut().and_then(Iterator::next) {
            Some(AggregationReply::Count(count)) => Ok(Some(count)),
            Some(AggregationReply::TooManyGroups) => Ok(None),
            _ => Err(malformed()),
        }
    }

    pub fn pages(&mut self) -> Result<Vec<GroupPage>> {
        let page = |reply| {
            if let Some(AggregationReply::Page(it)) = reply { Ok(it) } else { Err(malformed()) }
        };
        self.0.iter_mut().map(|leaf| page(leaf.next())).collect()
    }

    pub fn number_pages(&mut self) -> Result<Vec<DistinctNumbersPage>> {
        let page = |reply| {
            if let Some(AggregationReply::Numbers(it)) = reply { Ok(it) } else { Err(malformed()) }
        };
        self.0.iter_mut().map(|leaf| page(leaf.next())).collect()
    }

    /// The sum of the next counts of prefixes.
    pub fn prefix_counts(&mut self) -> Result<PrefixCounts> {
        let list = |reply| {
            if let Some(AggregationReply::Prefixes(it)) = reply { Ok(it) } else { Err(malformed()) }
        };
        let lists = self.0.iter_mut().map(|leaf| list(leaf.next())).collect::<Result<Vec<_>>>()?;
        Ok(PrefixCounts::add_up(&lists))
    }

    pub fn hits(&mut self) -> Result<Vec<TopHits>> {
        let hits = |reply| {
            if let Some(AggregationReply::Hits(it)) = reply { Ok(it) } else { Err(malformed()) }
        };
        self.0.iter_mut().map(|leaf| hits(leaf.next())).collect()
    }

    pub fn finish(self) -> Result<()> {
        if self.0.iter().all(|leaf| leaf.len() == 0) { Ok(()) } else { Err(malformed()) }
    }
}
