//! Putting buckets in the order that was asked for.

use std::cmp::Ordering;

use snapdex_query::{Aggregation, MetricKind, Order, OrderBy};
use snapdex_schema::Mapping;

use super::state::{AggregationReduceState, Bucket};
use crate::aggregation_shape::GroupingRules;
use crate::metric_state::MetricValue;

/// The keys of an aggregation's order that come before its ordered key, which breaks every tie.
pub(super) fn keys(aggregation: &Aggregation) -> &[Order] {
    let order = GroupingRules::of(&aggregation.kind).order;
    order.split_last().map_or(&[], |(_by_key, before)| before)
}

/// The paths of the sub-aggregations that the order depends on.
pub(super) fn paths(aggregation: &Aggregation) -> Vec<&[usize]> {
    let paths = keys(aggregation).iter().filter_map(|key| match &key.by {
        OrderBy::Sub { path, .. } => Some(&path[..]),
        OrderBy::Key | OrderBy::Count => None,
    });
    paths.collect()
}

/// Sorts buckets. The sub-aggregations on the order's [`paths`] must be complete.
pub(super) fn sort(buckets: &mut Vec<Bucket>, aggregation: &Aggregation, mapping: &Mapping) {
    let keys = keys(aggregation);
    match keys {
        [] => return buckets.sort_by(|a, b| a.ordered_key.cmp(&b.ordered_key)),
        [Order { by: OrderBy::Count, descending: true }] => {
            return sort_by_count(buckets);
        }
        _ => {}
    }
    let metric_state = |bucket: &Bucket| -> Vec<_> {
        keys.iter().map(|key| metric_value(bucket, &key.by, aggregation, mapping)).collect()
    };
    let mut ranked: Vec<_> =
        buckets.drain(..).map(|bucket| (metric_state(&bucket), bucket)).collect();
    ranked.sort_by(|(ours, a), (theirs, b)| {
        let mut by_keys =
            (0..keys.len()).map(|at| compare(&ours[at], &theirs[at], keys[at].descending));
        by_keys.find(|order| order.is_ne()).unwrap_or_else(|| a.ordered_key.cmp(&b.ordered_key))
    });
    buckets.extend(ranked.into_iter().map(|(_, bucket)| bucket));
}

/// Puts the largest first. A facet may have thousands of buckets, so it sorts small keys, which
/// seldom tie, and moves each bucket only once.
fn sort_by_count(buckets: &mut Vec<Bucket>) {
    let key =
        |bucket: &Bucket| u128::from(!bucket.count) << 64 | u128::from(bucket.ordered_key.head());
    let mut keys = Vec::from_iter(buckets.iter().map(key).zip(0..));
    keys.sort_unstable_by_key(|&(key, _)| key);
    for ties in keys.chunk_by_mut(|a, b| a.0 == b.0).filter(|ties| ties.len() > 1) {
        ties.sort_unstable_by_key(|&(_, place): &(_, usize)| &buckets[place].ordered_key);
    }
    *buckets = keys.into_iter().map(|(_, place)| std::mem::take(&mut buckets[place])).collect();
}

/// Sorts the selected buckets at every level of some complete states.
pub(super) fn sort_all(
    states: &mut [AggregationReduceState],
    aggregations: &[Aggregation],
    mapping: &Mapping,
) {
    for (state, aggregation) in states.iter_mut().zip(aggregations) {
        if let AggregationReduceState::Fixed { buckets, .. }
        | AggregationReduceState::Selected { buckets, .. } = state
        {
            let rules = GroupingRules::of(&aggregation.kind);
            // Buckets with sub-aggregations were kept in the order of their keys until now.
            let is_sorted_last =
                rules.returns_all_groups || !rules.order.is_empty() && !aggregation.subs.is_empty();
            if is_sorted_last {
                sort(buckets, aggregation, mapping);
            }
            for bucket in buckets {
                sort_all(&mut bucket.subs, &aggregation.subs, mapping);
            }
        }
    }
}

pub(super) fn compare<T: Ord>(a: &Option<T>, b: &Option<T>, descending: bool) -> Ordering {
    match (a, b) {
        (Some(a), Some(b)) if descending => b.cmp(a),
        (Some(a), Some(b)) => a.cmp(b),
        _ => a.is_none().cmp(&b.is_none()),
    }
}

pub(super) fn metric_value(
    bucket: &Bucket,
    by: &OrderBy,
    of: &Aggregation,
    mapping: &Mapping,
) -> Option<MetricValue> {
    match by {
        OrderBy::Sub { path, figure: metric_value } => {
            follow(bucket, path, *metric_value, of, mapping)
        }
        OrderBy::Key | OrderBy::Count => Some(MetricValue::Count(bucket.count)),
    }
}

fn follow(
    bucket: &Bucket,
    path: &[usize],
    metric_value: Option<MetricKind>,
    of: &Aggregation,
    mapping: &Mapping,
) -> Option<MetricValue> {
    let Some((&first, rest)) = path.split_first() else {
        return Some(MetricValue::Count(bucket.count));
    };
    let state = bucket.subs.get(first)?;
    let sub = &of.subs[first];
    match state.buckets() {
        [filtered] => follow(filtered, rest, metric_value, sub, mapping),
        _ => state.metric_value(metric_value?, sub, mapping),
    }
}
