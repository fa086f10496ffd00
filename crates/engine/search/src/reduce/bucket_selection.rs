//! Describes in one form which groups a `terms`, a histogram or a `composite` turns into buckets.

use snapdex_query::limits::MAX_BUCKETS;
use snapdex_query::{Aggregation, AggregationKind, Composite, Nulls, Order, OrderBy, Range};
use snapdex_schema::Result;

use super::order;
use super::paging::PageCursor;
use super::state::{Bucket, BucketSelection, SelectionPhase};
use crate::aggregation_shape::GroupingRules;
use crate::deadline::Deadline;
use crate::histogram_steps::is_within_hard_bounds;
use crate::messages::{GroupResult, ranking_key};
use crate::ordered_key::OrderedKey;

/// The first `size` groups, in some order, of those with at least `min_count` rows.
pub(super) struct BucketSelectionCriteria {
    pub size: usize,
    pub min_count: u64,
    /// Whether groups are selected by count or by a metric, and not only by their keys.
    pub is_ranked: bool,
    /// How many values an ordered key has.
    pub values: usize,
    /// Whether `hard_bounds` can leave groups out.
    is_bounded: bool,
}

impl BucketSelectionCriteria {
    pub fn of(aggregation: &Aggregation) -> Self {
        let rules = GroupingRules::of(&aggregation.kind);
        BucketSelectionCriteria {
            // One bucket more than the limit is enough to detect that the limit is exceeded.
            size: rules.size.min(MAX_BUCKETS + 1),
            min_count: rules.min_count,
            is_ranked: rules.order.len() > 1 && !rules.returns_all_groups,
            values: rules.key_len,
            is_bounded: matches!(&aggregation.kind, AggregationKind::Histogram(it) if it.hard_bounds != Range::default()),
        }
    }

    /// The groups that are large enough and within bounds, as buckets. Those with sub-aggregations can take far more
    /// memory than their groups did.
    pub fn buckets(
        &self,
        groups: Vec<GroupResult>,
        of: &Aggregation,
        deadline: &Deadline,
    ) -> Result<Vec<Bucket>> {
        let is_in_bounds = |group: &GroupResult| {
            let (true, AggregationKind::Histogram(histogram)) = (self.is_bounded, &of.kind) else {
                return true;
            };
            group
                .ordered_key
                .first_number()
                .is_some_and(|step| is_within_hard_bounds(histogram, step))
        };
        let large =
            groups.into_iter().filter(|group| group.count >= self.min_count && is_in_bounds(group));
        let buckets = large.map(|group| Bucket::new(group, of));
        if of.subs.is_empty() {
            return Ok(buckets.collect());
        }
        buckets.map(|bucket| deadline.spend(of.subs.len()).map(|()| bucket)).collect()
    }

    /// How many groups a leaf's page need have.
    pub fn page_limit(&self) -> usize {
        if self.is_ranked || self.is_bounded || self.min_count > 1 { usize::MAX } else { self.size }
    }
}

impl BucketSelection {
    pub(super) fn new(aggregation: &Aggregation, leaves: usize) -> Self {
        const LARGEST_FIRST: Order = Order { by: OrderBy::Count, descending: true };
        let phase = if let AggregationKind::Composite(composite) = &aggregation.kind {
            SelectionPhase::Page(PageCursor::After(after(composite)))
        } else if matches!(
            aggregation.kind,
            AggregationKind::Terms(_) | AggregationKind::MultiTerms(_)
        ) && order::keys(aggregation) == [LARGEST_FIRST]
        {
            SelectionPhase::TopByCount { is_long: false }
        } else if ranking_key(aggregation).is_some_and(|key| leaves == 1 || key.metric.is_some()) {
            SelectionPhase::TopByOrder
        } else {
            SelectionPhase::Page(PageCursor::After(None))
        };
        BucketSelection { phase, best: Vec::new(), total: 0 }
    }
}

fn after(composite: &Composite) -> Option<OrderedKey> {
    let mut ordered_key = OrderedKey::default();
    for (source, value) in composite.sources.iter().zip(composite.after.as_ref()?) {
        let nulls = source.missing_bucket.unwrap_or(Nulls::First);
        ordered_key.push_scalar(value.as_ref(), source.descending, nulls);
    }
    Some(ordered_key)
}
