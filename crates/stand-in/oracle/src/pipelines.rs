//! `bucket_sort` and `cumulative_sum`, over buckets that have been printed.

use num_bigint::BigInt;
use snapdex_query::{BucketSort, BucketSortBy, CumulativeSum, Nulls, OrderBy, Pipeline, Scalar};
use snapdex_schema::Value;

use crate::buckets::BucketKey;
use crate::json::{self, JsonObject};
use crate::metric::{MetricValue, double_units};
use crate::values::OrderedValue;

pub struct PrintedBucket {
    pub key: BucketKey,
    /// Its name, if the buckets are keyed.
    pub name: String,
    pub count: u64,
    pub json: JsonObject,
    /// The cumulative sums so far.
    pub sums: Vec<MetricValue>,
}

/// `figure` reads a sub-aggregation's figure in the bucket with a key.
pub fn apply(
    pipelines: &[Pipeline],
    mut buckets: Vec<PrintedBucket>,
    figure: impl Fn(&BucketKey, &OrderBy) -> Option<MetricValue>,
) -> Vec<PrintedBucket> {
    let figure = |bucket: &PrintedBucket, by: &OrderBy| match by {
        OrderBy::Count => Some(MetricValue::Count(bucket.count)),
        OrderBy::Key | OrderBy::Sub { .. } => figure(&bucket.key, by).filter(|_| bucket.count > 0),
    };
    for pipeline in pipelines {
        match pipeline {
            Pipeline::CumulativeSum(sum) => add_up(&mut buckets, sum, figure),
            Pipeline::BucketSort(sort) => buckets = page(buckets, sort, figure),
        }
    }
    buckets
}

fn add_up(
    buckets: &mut [PrintedBucket],
    sum: &CumulativeSum,
    figure: impl Fn(&PrintedBucket, &OrderBy) -> Option<MetricValue>,
) {
    let mut exact = BigInt::ZERO;
    let mut double = 0.0;
    for bucket in buckets {
        let value = figure(bucket, &sum.of);
        exact += value.as_ref().and_then(units).unwrap_or_default();
        double += value.as_ref().and_then(as_double).filter(|it| it.is_finite()).unwrap_or(0.0);
        let (so_far, printed) = match sum.kind.is_double() {
            true => (MetricValue::Double(Scalar::double(double)), json::double(double)),
            false => (MetricValue::Units(exact.clone()), json::exact(&exact, sum.kind)),
        };
        let member = JsonObject::default().with_some("meta", sum.meta.as_ref());
        bucket.json = bucket.json.clone().with(&sum.name, member.with("value", printed));
        bucket.sums.push(so_far);
    }
}

fn page(
    buckets: Vec<PrintedBucket>,
    sort: &BucketSort,
    figure: impl Fn(&PrintedBucket, &OrderBy) -> Option<MetricValue>,
) -> Vec<PrintedBucket> {
    let mut ranked = Vec::new();
    for bucket in buckets {
        let mut rank = Vec::new();
        let mut has_value = sort.keys.is_empty();
        for (by, descending) in &sort.keys {
            let (key, number) = match by {
                BucketSortBy::Figure(OrderBy::Key) => {
                    (Some(bucket.key.clone()), Some(BigInt::ZERO))
                }
                BucketSortBy::Figure(by) => (None, figure(&bucket, by).as_ref().and_then(units)),
                BucketSortBy::Sum(at) => {
                    (None, units(&bucket.sums[*at]).filter(|_| bucket.count > 0))
                }
            };
            let number = number.or(sort.inserts_zeros.then_some(BigInt::ZERO));
            has_value |= number.is_some();
            rank.push(OrderedValue::new(number.map(|it| (key, it)), *descending, Nulls::Last));
        }
        ranked.extend(has_value.then_some((rank, bucket)));
    }
    ranked.sort_by(|a, b| a.0.cmp(&b.0));
    ranked.into_iter().skip(sort.from).take(sort.size).map(|(_, bucket)| bucket).collect()
}

/// A finite number, as a whole number of its type's least units.
fn units(value: &MetricValue) -> Option<BigInt> {
    match value {
        MetricValue::Count(count) => Some((*count).into()),
        MetricValue::Units(units) => Some(units.clone()),
        MetricValue::Value(Scalar::Int(units)) => {
            (*units != Value::DECIMAL_NAN).then(|| (*units).into())
        }
        MetricValue::Value(_) | MetricValue::Double(_) | MetricValue::Tuple(_) => {
            as_double(value).filter(|it| it.is_finite()).map(double_units)
        }
    }
}

fn as_double(value: &MetricValue) -> Option<f64> {
    let (MetricValue::Value(Scalar::Double(it)) | MetricValue::Double(Scalar::Double(it))) = value
    else {
        return None;
    };
    Some(*it)
}
