//! Walks the tree of aggregation states twice per round: once to list the requests for what is
//! still incomplete, and once to add the leaves' replies.
//!
//! The two walks must visit the same states in the same order, because nothing else ties a reply to
//! its request.

use std::mem;

use snapdex_query::{Aggregation, AggregationKind, Metric, MetricKind};
use snapdex_schema::{Mapping, Result};

use super::bucket_selection::BucketSelectionCriteria;
use super::empty_buckets::EmptyBucketFiller;
use super::order;
use super::paging::PageCursor;
use super::replies::LeafReplies;
use super::requests::{RequestListBuilder, count_all, is_of_numbers};
use super::state::{
    AggregationReduceState, Bucket, BucketSelection, ResponseSizeBudget, SelectionPhase,
};
use super::top_by_count::{TopGroupsProof, prove_top_groups};
use super::top_by_metric::beats_omitted_groups;
use crate::aggregation_shape::BucketingKind;
use crate::deadline::Deadline;
use crate::histogram_steps::check_keys;
use crate::messages::{
    AggregationReply, AggregationRequests, GroupColumns, Hit, MERGE_BYTES_PER_GROUP, TopGroups,
    TopHits, add_up_groups, inline_metrics, malformed,
};
use crate::metric_state::MetricState;
use crate::ordered_key::OrderedKey;

/// About how many groups all leaves together may send in one round, if the root has the memory.
const GROUPS_PER_ROUND: usize = 1 << 20;
/// The lowest group limit of a reply, however many replies there are.
const MIN_GROUP_LIMIT: usize = 4;

/// The aggregations of one search.
pub(crate) struct AggregationReducer<'a> {
    aggregations: &'a [Aggregation],
    states: Vec<AggregationReduceState>,
    context: RoundRequestPlanner<'a>,
    groups_per_round: usize,
    is_of_inner_hits: bool,
}

struct RoundRequestPlanner<'a> {
    mapping: &'a Mapping,
    leaves: usize,
    budget: ResponseSizeBudget,
    empty_buckets: EmptyBucketFiller,
}

impl<'a> AggregationReducer<'a> {
    pub fn new(
        aggregations: &'a [Aggregation],
        mapping: &'a Mapping,
        leaves: usize,
        merge_bytes: usize,
    ) -> Result<Self> {
        let mut context = RoundRequestPlanner {
            mapping,
            leaves,
            budget: ResponseSizeBudget::default(),
            empty_buckets: EmptyBucketFiller::default(),
        };
        let states = context.open_all(aggregations)?;
        let group_bytes = MERGE_BYTES_PER_GROUP + metric_bytes_per_group(aggregations, mapping);
        let groups_per_round = GROUPS_PER_ROUND.min(merge_bytes / group_bytes);
        Ok(AggregationReducer {
            aggregations,
            states,
            context,
            groups_per_round,
            is_of_inner_hits: false,
        })
    }

    /// Starts again, with the `inner_hits` of the groups on a page.
    pub fn begin_inner_hits(&mut self, inner_hits: &'a Aggregation, page: &TopHits) -> Result<()> {
        self.context.budget = ResponseSizeBudget::default();
        let bucket = |hit: &Hit| {
            Ok(Bucket {
                ordered_key: hit.group.clone(),
                count: 0,
                subs: self.context.open_all(&inner_hits.subs)?,
            })
        };
        let buckets = page.best.iter().map(bucket).collect::<Result<_>>()?;
        self.states = vec![AggregationReduceState::Selected { buckets, others: 0 }];
        self.aggregations = std::slice::from_ref(inner_hits);
        self.is_of_inner_hits = true;
        Ok(())
    }

    pub fn requests(&self) -> AggregationRequests {
        let mut builder = RequestListBuilder::new(self.context.mapping, self.context.leaves);
        builder.request_all(&self.states, self.aggregations);
        let group_limit = self.groups_per_round / (builder.portions * self.context.leaves).max(1);
        AggregationRequests {
            list: builder.list,
            group_limit: group_limit.max(MIN_GROUP_LIMIT),
            are_of_inner_hits: self.is_of_inner_hits,
        }
    }

    /// Takes each leaf's replies to the last [`requests`](Self::requests).
    pub fn absorb(
        &mut self,
        leaves: impl Iterator<Item = Vec<AggregationReply>>,
        deadline: &Deadline,
    ) -> Result<()> {
        let mut replies = LeafReplies::new(leaves);
        self.context.absorb_all(&mut self.states, self.aggregations, &mut replies, deadline)?;
        replies.finish()
    }

    /// Whether there is no more to ask.
    pub fn is_complete(&self) -> bool {
        self.states.iter().all(AggregationReduceState::is_complete)
    }

    /// The final states. They must be complete.
    pub fn take(&mut self) -> Vec<AggregationReduceState> {
        debug_assert!(self.is_complete(), "an aggregation still needs a reply");
        order::sort_all(&mut self.states, self.aggregations, self.context.mapping);
        mem::take(&mut self.states)
    }
}

/// The most that a group's metrics take beyond one small state, in a reply and again in its merge.
fn metric_bytes_per_group(aggregations: &[Aggregation], mapping: &Mapping) -> usize {
    let of_metric = |(_, it): (usize, &Metric)| {
        MetricState::usual_bytes(it.kind, mapping.field(it.values.field).kind)
    };
    let of_aggregation = |of: &Aggregation| {
        let own: usize = inline_metrics(of).map(of_metric).sum();
        let own = 2 * own.saturating_sub(size_of::<MetricState>());
        own.max(metric_bytes_per_group(&of.subs, mapping))
    };
    aggregations.iter().map(of_aggregation).max().unwrap_or(0)
}

impl RoundRequestPlanner<'_> {
    fn open_all(&mut self, aggregations: &[Aggregation]) -> Result<Vec<AggregationReduceState>> {
        self.budget.add_results(aggregations.len())?;
        aggregations.iter().map(|aggregation| self.open(aggregation)).collect()
    }

    fn open(&mut self, aggregation: &Aggregation) -> Result<AggregationReduceState> {
        let count = match BucketingKind::of(&aggregation.kind) {
            BucketingKind::Metric(kind) => return Ok(self.open_metric(kind)),
            BucketingKind::Percentiles(count) => {
                self.budget.add_results(count)?;
                return Ok(AggregationReduceState::Percentiles(Default::default()));
            }
            BucketingKind::Hits(count) => {
                self.budget.add_results(count)?;
                return Ok(AggregationReduceState::Hits(None));
            }
            BucketingKind::SingleBucket => {
                return Ok(fixed(vec![self.open_all(&aggregation.subs)?]));
            }
            BucketingKind::FixedBuckets(count) => count,
            BucketingKind::Groups(_) => {
                let selection = BucketSelection::new(aggregation, self.leaves);
                return Ok(AggregationReduceState::Selecting(Box::new(selection)));
            }
        };
        self.budget.add_buckets(count)?;
        Ok(fixed((0..count).map(|_| self.open_all(&aggregation.subs)).collect::<Result<_>>()?))
    }

    fn absorb_all(
        &mut self,
        states: &mut [AggregationReduceState],
        aggregations: &[Aggregation],
        replies: &mut LeafReplies,
        deadline: &Deadline,
    ) -> Result<()> {
        let mut open = states.iter_mut().zip(aggregations).filter(|(it, _)| !it.is_complete());
        open.try_for_each(|(state, aggregation)| self.absorb(state, aggregation, replies, deadline))
    }

    fn absorb(
        &mut self,
        state: &mut AggregationReduceState,
        of: &Aggregation,
        replies: &mut LeafReplies,
        deadline: &Deadline,
    ) -> Result<()> {
        match state {
            AggregationReduceState::Skipped => {}
            AggregationReduceState::Metric(metric_state) => {
                *metric_state = Some(replies.metric_state()?)
            }
            AggregationReduceState::SingleLeafDistinct => {
                *state = match replies.single_leaf_distinct()? {
                    Some(count) => AggregationReduceState::Distinct(PageCursor::Finished, count),
                    None => AggregationReduceState::Distinct(PageCursor::After(None), 0),
                };
            }
            AggregationReduceState::Distinct(cursor, count) if is_of_numbers(of, self.mapping) => {
                *count += cursor.absorb_numbers(replies.number_pages()?)?;
            }
            AggregationReduceState::Distinct(cursor, count) => {
                *count += cursor.absorb(replies.pages()?)?.len() as u64
            }
            AggregationReduceState::Hits(hits) => {
                let AggregationKind::TopHits(it) = &of.kind else { return Err(malformed()) };
                *hits = Some(TopHits::page(replies.hits()?, &it.request)?);
                deadline.spend(self.leaves * it.request.size)?;
            }
            AggregationReduceState::Percentiles(selection) => {
                let AggregationKind::Percentiles(it) = &of.kind else { return Err(malformed()) };
                selection.absorb(&it.percents, replies)?;
                deadline.spend(64 * it.percents.len())?;
            }
            AggregationReduceState::Fixed { buckets, counted } => {
                *counted = true;
                for bucket in buckets {
                    bucket.count = replies.count()?;
                    self.absorb_all(&mut bucket.subs, &of.subs, replies, deadline)?;
                }
            }
            AggregationReduceState::Selecting(selection) => {
                match self.advance_selection(selection, of, replies, deadline)? {
                    Some(phase) => selection.phase = phase,
                    None => *state = self.finish_selection(selection, of, deadline)?,
                }
            }
            AggregationReduceState::Selected { buckets, .. } => {
                self.absorb_subs(buckets, of, replies, deadline)?
            }
        }
        Ok(())
    }

    fn absorb_subs(
        &mut self,
        buckets: &mut [Bucket],
        of: &Aggregation,
        replies: &mut LeafReplies,
        deadline: &Deadline,
    ) -> Result<()> {
        buckets
            .iter_mut()
            .try_for_each(|it| self.absorb_all(&mut it.subs, &of.subs, replies, deadline))
    }

    /// Advances a selection by one round. Returns its next phase, or `None` if it is finished.
    fn advance_selection(
        &mut self,
        selection: &mut BucketSelection,
        of: &Aggregation,
        replies: &mut LeafReplies,
        deadline: &Deadline,
    ) -> Result<Option<SelectionPhase>> {
        const READ_ALL: SelectionPhase = SelectionPhase::Page(PageCursor::After(None));
        let criteria = BucketSelectionCriteria::of(of);
        let (cursor, found) = match mem::replace(&mut selection.phase, READ_ALL) {
            SelectionPhase::TopByCount { is_long } => {
                let Some(tops) = replies.tops()?.map(with_common_metrics) else {
                    return Ok(Some(READ_ALL));
                };
                selection.total = tops.iter().map(|top| top.total).fold(0, u64::saturating_add);
                match prove_top_groups(&tops, criteria.size, criteria.min_count) {
                    TopGroupsProof::Unproven
                        if !is_long && criteria.min_count > 0 && self.leaves > 1 =>
                    {
                        return Ok(Some(SelectionPhase::TopByCount { is_long: true }));
                    }
                    TopGroupsProof::Unproven => return Ok(Some(READ_ALL)),
                    TopGroupsProof::Among { exact, to_recount } if to_recount.is_empty() => {
                        (PageCursor::Finished, criteria.buckets(exact, of, deadline)?)
                    }
                    TopGroupsProof::Among { exact, to_recount } => {
                        return Ok(Some(SelectionPhase::Recount { exact, to_recount }));
                    }
                }
            }
            SelectionPhase::Recount { mut exact, to_recount } => {
                exact.extend(replies.groups(to_recount, of)?);
                (PageCursor::Finished, criteria.buckets(exact, of, deadline)?)
            }
            SelectionPhase::TopByOrder => {
                let Some(tops) = replies.tops()?.map(with_common_metrics) else {
                    return Ok(Some(READ_ALL));
                };
                selection.total = tops.iter().map(|top| top.total).fold(0, u64::saturating_add);
                let (groups, omitted_bounds): (Vec<_>, Vec<_>) =
                    tops.into_iter().map(|top| (top.groups.to_groups(), top.best_omitted)).unzip();
                let mut groups = groups.into_iter().flatten().collect();
                add_up_groups(&mut groups);
                let omitted_bounds: Vec<_> = omitted_bounds.into_iter().flatten().collect();
                if self.leaves > 1 && !omitted_bounds.is_empty() {
                    let ordered_keys = groups.into_iter().map(|group| group.ordered_key).collect();
                    return Ok(Some(SelectionPhase::Verify { ordered_keys, omitted_bounds }));
                }
                let mut found = criteria.buckets(groups, of, deadline)?;
                if self.needs_order_values(&mut found, of, deadline)? {
                    return Ok(Some(SelectionPhase::ComputeOrder(PageCursor::Finished, found)));
                }
                (PageCursor::Finished, found)
            }
            SelectionPhase::Verify { ordered_keys, omitted_bounds } => {
                let mut found =
                    criteria.buckets(replies.groups(ordered_keys, of)?, of, deadline)?;
                // Later keys may not be known yet, but only the first matters to the proof.
                order::sort(&mut found, of, self.mapping);
                let last = found.get(criteria.size.saturating_sub(1));
                if last.and_then(|it| beats_omitted_groups(it, &omitted_bounds, of, self.mapping))
                    != Some(true)
                {
                    return Ok(Some(READ_ALL));
                }
                if self.needs_order_values(&mut found, of, deadline)? {
                    return Ok(Some(SelectionPhase::ComputeOrder(PageCursor::Finished, found)));
                }
                (PageCursor::Finished, found)
            }
            SelectionPhase::Page(mut cursor) => {
                let pages = replies.pages()?;
                selection.total = pages.iter().map(|page| page.total).fold(0, u64::saturating_add);
                let mut found = criteria.buckets(cursor.absorb(pages)?, of, deadline)?;
                if criteria.is_ranked && self.needs_order_values(&mut found, of, deadline)? {
                    return Ok(Some(SelectionPhase::ComputeOrder(cursor, found)));
                }
                (cursor, found)
            }
            SelectionPhase::ComputeOrder(cursor, mut found) => {
                self.absorb_subs(&mut found, of, replies, deadline)?;
                if !found.iter().all(Bucket::is_complete) {
                    return Ok(Some(SelectionPhase::ComputeOrder(cursor, found)));
                }
                (cursor, found)
            }
        };
        self.keep_best(&mut selection.best, found, of)?;
        let is_full = !criteria.is_ranked && selection.best.len() == criteria.size;
        Ok((!is_full && !matches!(cursor, PageCursor::Finished))
            .then_some(SelectionPhase::Page(cursor)))
    }

    /// Opens the sub-aggregations that the order depends on, and returns whether any of them is
    /// still unknown.
    fn needs_order_values(
        &self,
        buckets: &mut [Bucket],
        of: &Aggregation,
        deadline: &Deadline,
    ) -> Result<bool> {
        let paths = order::paths(of);
        if !paths.is_empty() {
            let states = count_all(&of.subs);
            for bucket in &mut *buckets {
                deadline.spend(states)?;
                self.open_along(&paths, &of.subs, &mut bucket.subs);
            }
        }
        Ok(!buckets.iter().all(Bucket::is_complete))
    }

    fn keep_best(
        &mut self,
        best: &mut Vec<Bucket>,
        found: Vec<Bucket>,
        of: &Aggregation,
    ) -> Result<()> {
        let criteria = BucketSelectionCriteria::of(of);
        let before = best.len();
        if best.is_empty() {
            *best = found
        } else {
            best.extend(found)
        }
        if criteria.is_ranked {
            order::sort(best, of, self.mapping);
        }
        best.truncate(criteria.size);
        best.shrink_to_fit();
        // Better groups may still replace these, but the response will have at least as many
        // buckets, each with all its sub-aggregations.
        self.budget.add_results((best.len() - before) * of.subs.len())?;
        self.budget.add_buckets(best.len() - before)
    }

    /// Makes buckets of the best groups, with their sub-aggregations still to be asked about.
    fn finish_selection(
        &mut self,
        selection: &mut BucketSelection,
        of: &Aggregation,
        deadline: &Deadline,
    ) -> Result<AggregationReduceState> {
        let mut buckets = mem::take(&mut selection.best);
        let values = BucketSelectionCriteria::of(of).values;
        if !buckets.iter().all(|bucket| bucket.ordered_key.has_values(values)) {
            return Err(malformed());
        }
        if let AggregationKind::Histogram(histogram) = &of.kind
            && histogram.min_doc_count == 0
        {
            let before = buckets.len();
            self.empty_buckets.fill(&mut buckets, histogram, &mut self.budget)?;
            self.budget.add_results((buckets.len() - before) * of.subs.len())?;
        }
        check_keys(&of.kind, buckets.iter().map(|bucket| &bucket.ordered_key))?;
        if !of.subs.is_empty() {
            // With the keys in order, the next request is the same whatever the counts are, so the
            // leaves can answer from their caches.
            buckets.sort_unstable_by(|a, b| a.ordered_key.cmp(&b.ordered_key));
            for bucket in &mut buckets {
                let before = self.budget.results();
                self.open_subs(bucket, of)?;
                deadline.spend(of.subs.len() + self.budget.results() - before)?;
            }
        }
        let others =
            buckets.iter().map(|bucket| bucket.count).fold(selection.total, u64::saturating_sub);
        Ok(AggregationReduceState::Selected { buckets, others })
    }

    /// Opens the sub-aggregations of a chosen bucket, except for the metrics that are known
    /// already.
    fn open_subs(&mut self, bucket: &mut Bucket, of: &Aggregation) -> Result<()> {
        bucket.subs.resize_with(of.subs.len(), || AggregationReduceState::Skipped);
        for (state, sub) in bucket.subs.iter_mut().zip(&of.subs) {
            if !matches!(state, AggregationReduceState::Metric(Some(_))) {
                *state = self.open(sub)?;
            }
            if let (AggregationReduceState::Metric(metric_state), 0) = (state, bucket.count) {
                metric_state.get_or_insert_default();
            }
        }
        Ok(())
    }

    /// Opens the sub-aggregations that lie on some paths, which go through filters to a metric.
    fn open_along(
        &self,
        paths: &[&[usize]],
        aggregations: &[Aggregation],
        states: &mut [AggregationReduceState],
    ) {
        for (place, (aggregation, state)) in aggregations.iter().zip(states).enumerate() {
            let omitted_bounds = paths.iter().filter_map(|path| path.strip_prefix(&[place]));
            if omitted_bounds.clone().next().is_none()
                || !matches!(state, AggregationReduceState::Skipped)
            {
                continue;
            }
            *state = if let AggregationKind::Metric(metric) = &aggregation.kind {
                self.open_metric(metric.kind)
            } else if let AggregationKind::Percentiles(_) = aggregation.kind {
                AggregationReduceState::Percentiles(Default::default())
            } else {
                let mut subs: Vec<_> =
                    aggregation.subs.iter().map(|_| AggregationReduceState::Skipped).collect();
                self.open_along(&Vec::from_iter(omitted_bounds), &aggregation.subs, &mut subs);
                fixed(vec![subs])
            };
        }
    }

    fn open_metric(&self, kind: MetricKind) -> AggregationReduceState {
        match (kind, self.leaves) {
            (MetricKind::Cardinality, 1) => AggregationReduceState::SingleLeafDistinct,
            (MetricKind::Cardinality, _) => {
                AggregationReduceState::Distinct(PageCursor::After(None), 0)
            }
            _ => AggregationReduceState::Metric(None),
        }
    }
}

/// A leaf with very many groups leaves some metrics out. The other leaves' states for those metrics
/// are then useless, and a later round requests them for the selected buckets.
fn with_common_metrics(mut tops: Vec<TopGroups>) -> Vec<TopGroups> {
    let lists = tops.iter().map(|top| &top.groups).filter(|groups| groups.len() > 0);
    if let Some(common) = lists.map(GroupColumns::metrics_per_group).min() {
        tops.iter_mut().for_each(|top| top.groups.truncate_metrics(common));
    }
    tops
}

fn fixed(subs: Vec<Vec<AggregationReduceState>>) -> AggregationReduceState {
    let buckets =
        subs.into_iter().map(|subs| Bucket { ordered_key: OrderedKey::default(), count: 0, subs });
    AggregationReduceState::Fixed { buckets: buckets.collect(), counted: false }
}

#[cfg(test)]
mod tests {
    use serde_json::{Map, json};
    use snapdex_query::{Body, Request};
    use snapdex_schema::{Field, FieldType, KeyType, PrimaryKey};

    use super::*;
    use crate::exact_sum::ExactSums;
    use crate::reduce::requests::SUBS_PER_GROUP;

    #[test]
    fn a_round_of_sums_of_doubles_fits_the_roots_memory() {
        const MERGE_BYTES: usize = 64 << 20;
        let fields = [("product", FieldType::Long), ("amount", FieldType::Double)];
        let key = PrimaryKey::single("id", KeyType::Int);
        let mapping = Mapping::plain(key, fields.map(|(name, kind)| Field::new(name, kind)));
        let top = json!({"terms": {"field": "product", "order": {"sold": "desc"}},
            "aggs": {"sold": {"sum": {"field": "amount"}}}});
        let body = Body::parse(&json!({"aggs": {"top": top}}).to_string()).unwrap();
        let request = Request::parse(&body, &mapping, 0).unwrap();
        let reducer = AggregationReducer::new(&request.aggregations, &mapping, 6, MERGE_BYTES);

        let mut sums = ExactSums::default();
        sums.add_double(0, 1.0, 1);
        let state_bytes = size_of::<MetricState>() + sums.total(0).bits() as usize / 8;
        let groups = reducer.unwrap().groups_per_round;
        assert!(groups * (MERGE_BYTES_PER_GROUP + state_bytes) <= MERGE_BYTES, "{groups}");
    }

    #[test]
    fn a_round_has_fewer_groups_if_each_has_many_sub_aggregations() {
        let mapping = snapdex_larkspur::table::mapping();
        let field = json!({"field": "seller_id"});
        let subs: Map<_, _> =
            (0..200).map(|at| (format!("c{at}"), json!({"cardinality": field}))).collect();
        for order in [json!({"_count": "desc"}), json!({"_count": "asc"}), json!({"_key": "asc"})] {
            let terms = json!({"field": "seller_id", "size": 60_000, "order": order});
            let body =
                Body::parse(&json!({"aggs": {"a": {"terms": terms, "aggs": subs}}}).to_string());
            let request = Request::parse(&body.unwrap(), &mapping, 0).unwrap();
            for leaves in [1, 3] {
                let reducer =
                    AggregationReducer::new(&request.aggregations, &mapping, leaves, usize::MAX)
                        .unwrap();
                let states = reducer.requests().group_limit * leaves * subs.len();
                assert!(states <= SUBS_PER_GROUP * GROUPS_PER_ROUND, "{states} for {order}");
            }
        }
    }
}
