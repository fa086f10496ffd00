//! `bucket_sort` and `cumulative_sum`, over the finished buckets of one aggregation.

use std::cmp::Ordering;

use num_bigint::{BigInt, Sign};
use snapdex_query::{Aggregation, BucketSort, BucketSortBy, CumulativeSum, OrderBy, Pipeline};
use snapdex_schema::Mapping;
use snapdex_segment::number_to_double;

use super::order;
use super::state::Bucket;
use crate::metric_state::MetricValue;
use crate::ordered_key::{DecodedValue, number_of_double};

/// A bucket that the pipelines have kept.
pub(crate) struct PipedBucket<'a> {
    /// Where it was before them.
    pub place: usize,
    pub bucket: &'a Bucket,
    pub sums: Vec<(&'a CumulativeSum, MetricValue)>,
}

/// What buckets are compared by. Zero has no type, so that it can stand for any gap.
#[derive(PartialEq, Eq, PartialOrd, Ord)]
enum SortValue {
    Negative(MetricValue),
    Zero,
    Positive(MetricValue),
    Key(Vec<DecodedValue>),
}

/// The buckets that the response shows, in its order.
pub(crate) fn apply_pipelines<'a>(
    buckets: &'a [Bucket],
    of: &'a Aggregation,
    mapping: &Mapping,
) -> Vec<PipedBucket<'a>> {
    let piped = |(place, bucket)| PipedBucket { place, bucket, sums: Vec::new() };
    let mut buckets = Vec::from_iter(buckets.iter().enumerate().map(piped));
    let figure = |bucket: &Bucket, by: &OrderBy| {
        let value = order::metric_value(bucket, by, of, mapping);
        value.filter(|it| is_finite(it) && (bucket.count > 0 || *by == OrderBy::Count))
    };
    for pipeline in &of.pipelines {
        match pipeline {
            Pipeline::CumulativeSum(sum) => add_up(&mut buckets, sum, figure),
            Pipeline::BucketSort(sort) => buckets = page(buckets, sort, figure),
        }
    }
    buckets
}

fn add_up<'a>(
    buckets: &mut [PipedBucket<'a>],
    sum: &'a CumulativeSum,
    figure: impl Fn(&Bucket, &OrderBy) -> Option<MetricValue>,
) {
    let mut exact = BigInt::ZERO;
    let mut double = 0.0;
    for piped in buckets {
        match figure(piped.bucket, &sum.of) {
            Some(MetricValue::Count(count)) => exact += count,
            Some(MetricValue::Exact(units)) => exact += units,
            Some(MetricValue::Double(number)) => double += number_to_double(number as i64),
            None => {}
        }
        let so_far = match sum.kind.is_double() {
            true => MetricValue::Double(number_of_double(double)),
            false => MetricValue::Exact(exact.clone()),
        };
        piped.sums.push((sum, so_far));
    }
}

fn page<'a>(
    buckets: Vec<PipedBucket<'a>>,
    sort: &BucketSort,
    figure: impl Fn(&Bucket, &OrderBy) -> Option<MetricValue>,
) -> Vec<PipedBucket<'a>> {
    let value = |PipedBucket { bucket, sums, .. }: &PipedBucket, by: &BucketSortBy| {
        let number = match by {
            BucketSortBy::Figure(OrderBy::Key) => {
                return Some(SortValue::Key(bucket.ordered_key.values().collect()));
            }
            BucketSortBy::Figure(by) => figure(bucket, by),
            BucketSortBy::Sum(place) => {
                Some(sums[*place].1.clone()).filter(|it| is_finite(it) && bucket.count > 0)
            }
        };
        number.map(signed).or(sort.inserts_zeros.then_some(SortValue::Zero))
    };
    let values = |it: &PipedBucket| Vec::from_iter(sort.keys.iter().map(|(by, _)| value(it, by)));
    let mut ranked = Vec::from_iter(buckets.into_iter().map(|it| (values(&it), it)));
    ranked.retain(|(values, _)| values.is_empty() || values.iter().any(Option::is_some));
    ranked.sort_by(|(ours, _), (theirs, _)| {
        let keys = sort.keys.iter().enumerate();
        let mut by_keys = keys.map(|(at, key)| order::compare(&ours[at], &theirs[at], key.1));
        by_keys.find(|order| order.is_ne()).unwrap_or(Ordering::Equal)
    });
    ranked.into_iter().skip(sort.from).take(sort.size).map(|(_, it)| it).collect()
}

fn is_finite(value: &MetricValue) -> bool {
    !matches!(*value, MetricValue::Double(it) if !number_to_double(it as i64).is_finite())
}

fn signed(value: MetricValue) -> SortValue {
    let sign = match &value {
        MetricValue::Count(count) => count.cmp(&0),
        MetricValue::Exact(units) => units.sign().cmp(&Sign::NoSign),
        MetricValue::Double(number) => number.cmp(&number_of_double(0.0)),
    };
    match sign {
        Ordering::Less => SortValue::Negative(value),
        Ordering::Equal => SortValue::Zero,
        Ordering::Greater => SortValue::Positive(value),
    }
}
