//! Lists the requests for the aggregations that are still incomplete.
//!
//! The [reducer](super::reducer) reads the replies by visiting the same states in the same order.

use snapdex_query::{Aggregation, AggregationKind};
use snapdex_schema::Mapping;

use super::bucket_selection::BucketSelectionCriteria;
use super::order;
use super::paging::PageCursor;
use super::state::{AggregationReduceState, Bucket, SelectionPhase};
use crate::messages::{AggregationRequest, are_plain_numbers, inline_metrics};

/// When sub-aggregations must be computed to order the groups, each counts as this many groups.
const GROUPS_PER_ORDERING_SUB: usize = 8;
/// The root gives each group a state for every sub-aggregation. This many states count as a group,
/// unless they are in the reply.
pub(super) const SUBS_PER_GROUP: usize = 2;
/// The most extra groups that a leaf adds to its largest, to save a second round.
const SPARE_GROUPS: usize = 2048;
/// How many extra groups a leaf adds to its first by a metric, so that the omitted ones are far
/// behind.
const SPARE_CANDIDATES: usize = 100;

/// Builds the list of one round's requests.
pub(super) struct RequestListBuilder<'a> {
    mapping: &'a Mapping,
    leaves: usize,
    pub list: Vec<AggregationRequest>,
    /// Into how many portions the round's groups are divided.
    pub portions: usize,
}

impl<'a> RequestListBuilder<'a> {
    pub fn new(mapping: &'a Mapping, leaves: usize) -> Self {
        RequestListBuilder { mapping, leaves, list: Vec::new(), portions: 0 }
    }

    pub fn request_all(&mut self, states: &[AggregationReduceState], aggregations: &[Aggregation]) {
        for (state, aggregation) in states.iter().zip(aggregations) {
            self.request(state, aggregation);
        }
    }

    fn request(&mut self, state: &AggregationReduceState, aggregation: &Aggregation) {
        match state {
            _ if state.is_complete() => self.list.push(AggregationRequest::Skip),
            AggregationReduceState::Skipped | AggregationReduceState::Metric(_) => {
                self.list.push(AggregationRequest::Metric)
            }
            AggregationReduceState::SingleLeafDistinct => {
                self.list.push(AggregationRequest::Distinct)
            }
            AggregationReduceState::Distinct(cursor, _)
                if is_of_numbers(aggregation, self.mapping) =>
            {
                self.portions += 1;
                self.list.push(AggregationRequest::DistinctNumbers { after: cursor.last_number() });
            }
            AggregationReduceState::Distinct(cursor, _) => self.page(cursor, usize::MAX, 1),
            AggregationReduceState::Hits(_) => self.list.push(AggregationRequest::Hits),
            AggregationReduceState::Percentiles(selection) => {
                let prefixes = selection.open_prefixes();
                self.portions += prefixes.len().max(1);
                self.list.push(AggregationRequest::CountPrefixes(prefixes));
            }
            AggregationReduceState::Fixed { buckets, .. } => {
                self.list.push(AggregationRequest::FixedBuckets);
                buckets.iter().for_each(|it| self.request_all(&it.subs, &aggregation.subs));
            }
            AggregationReduceState::Selecting(selection) => {
                self.request_selection(&selection.phase, aggregation)
            }
            AggregationReduceState::Selected { buckets, .. } => {
                self.request_subs(buckets, aggregation)
            }
        }
    }

    fn request_selection(&mut self, phase: &SelectionPhase, aggregation: &Aggregation) {
        let criteria = BucketSelectionCriteria::of(aggregation);
        let unsent_subs = count_all(&aggregation.subs) - inline_metrics(aggregation).count();
        let portions = 1 + unsent_subs / SUBS_PER_GROUP;
        match phase {
            SelectionPhase::TopByCount { is_long: true } => {
                self.portions += portions;
                self.list.push(AggregationRequest::TopByCount { size: usize::MAX, spare: 0 });
            }
            SelectionPhase::TopByCount { is_long: false } => {
                let spare = if self.leaves == 1 { 0 } else { SPARE_GROUPS };
                self.portions += portions;
                self.list.push(AggregationRequest::TopByCount { size: criteria.size, spare });
            }
            SelectionPhase::TopByOrder if self.leaves == 1 => {
                self.portions += portions;
                self.list.push(AggregationRequest::TopByOrder {
                    size: criteria.size,
                    min_count: criteria.min_count,
                });
            }
            SelectionPhase::TopByOrder => {
                // Every leaf will be asked about the groups of all.
                self.portions += self.leaves * portions;
                self.list.push(AggregationRequest::TopByOrder {
                    size: 2 * criteria.size + SPARE_CANDIDATES,
                    min_count: 1,
                });
            }
            SelectionPhase::Recount { to_recount: ordered_keys, .. }
            | SelectionPhase::Verify { ordered_keys, .. } => {
                self.list.push(AggregationRequest::CountGroups(ordered_keys.clone()));
            }
            SelectionPhase::Page(cursor) => {
                let is_inline =
                    |path: &&[usize]| inline_metrics(aggregation).any(|it| *path == [it.0]);
                let needs_subs =
                    criteria.is_ranked && !order::paths(aggregation).iter().all(is_inline);
                let subs = if needs_subs { count_all(&aggregation.subs) } else { 0 };
                self.page(
                    cursor,
                    criteria.page_limit(),
                    portions.max(1 + GROUPS_PER_ORDERING_SUB * subs),
                );
            }
            SelectionPhase::ComputeOrder(_, buckets) => self.request_subs(buckets, aggregation),
        }
    }

    fn request_subs(&mut self, buckets: &[Bucket], aggregation: &Aggregation) {
        let open = buckets.iter().filter(|bucket| !bucket.is_complete());
        self.list.push(AggregationRequest::EnterGroups(
            open.clone().map(|bucket| bucket.ordered_key.clone()).collect(),
        ));
        open.for_each(|bucket| self.request_all(&bucket.subs, &aggregation.subs));
    }

    fn page(&mut self, cursor: &PageCursor, limit: usize, portions: usize) {
        let after = if let PageCursor::After(after) = cursor { after.clone() } else { None };
        self.portions += portions;
        self.list.push(AggregationRequest::Page { after, limit });
    }
}

/// Whether a `cardinality` is counted from pages of plain numbers.
pub(super) fn is_of_numbers(of: &Aggregation, mapping: &Mapping) -> bool {
    matches!(&of.kind, AggregationKind::Metric(it) if are_plain_numbers(&it.values, mapping))
}

/// How many states some aggregations have at all levels, counting each percentile as one.
pub(super) fn count_all(aggregations: &[Aggregation]) -> usize {
    let own = |of: &Aggregation| {
        if let AggregationKind::Percentiles(it) = &of.kind { it.percents.len() } else { 1 }
    };
    aggregations.iter().map(|aggregation| own(aggregation) + count_all(&aggregation.subs)).sum()
}
