//! The aggregation tree.
//!
//! An aggregation is given a set of rows. A metric computes statistics over them. The other kinds
//! divide them among buckets, and give each bucket's rows to their sub-aggregations. A row with
//! several values is in each of their buckets once.

use snapdex_schema::NestedId;

use super::{BucketHits, Nulls, Pipeline, Query, Range, Scalar, Spread, TermFilter, ValuesSource};
use crate::decimal::print_like_double;
use crate::format::java_number;
use crate::{DateBucketing, Format};

/// One named aggregation.
#[derive(Clone, Debug)]
pub struct Aggregation {
    /// Its member's name in the response, with the prefix that `typed_keys` asks for.
    pub name: String,
    /// An object that the response repeats as `meta`.
    pub meta: Option<serde_json::Value>,
    /// What it computes.
    pub kind: AggregationKind,
    /// The sub-aggregations, which are computed in each bucket. A metric has none.
    pub subs: Vec<Aggregation>,
    /// What is done to its finished buckets, in order.
    pub pipelines: Vec<Pipeline>,
}

/// The kinds of [`Aggregation`].
#[derive(Clone, Debug)]
pub enum AggregationKind {
    /// Statistics of a field's values.
    Metric(Metric),
    /// The values at some ranks.
    Percentiles(Percentiles),
    /// The best rows.
    TopHits(Box<BucketHits>),
    /// One bucket, printed in place, of all the rows, whatever the query. Only at the top level.
    Global,
    /// One bucket, printed in place, of the rows that match.
    Filter(Query),
    /// One bucket, printed in place, of the rows' children at a path. Below it, "row" means a child.
    Nested(NestedId),
    /// One bucket, printed in place, of the rows that some children at a path belong to.
    ReverseNested(NestedId),
    /// A bucket for each query.
    Filters(Filters),
    /// A bucket for each of the top values.
    Terms(Terms),
    /// A bucket for each of the top combinations of values.
    MultiTerms(MultiTerms),
    /// A bucket for each range of values.
    Ranges(Ranges),
    /// A bucket for each step of numbers or dates.
    Histogram(Histogram),
    /// A page of the buckets of several keys together. Only at the top level.
    Composite(Composite),
}

impl AggregationKind {
    /// Whether an order can go through it, to its count or to a sub-aggregation.
    pub(crate) fn has_one_bucket(&self) -> bool {
        matches!(self, Self::Filter(_) | Self::Nested(_) | Self::ReverseNested(_))
    }
}

/// Statistics of a field's values.
#[derive(Clone, Debug)]
pub struct Metric {
    /// Which statistics.
    pub kind: MetricKind,
    /// A `keyword` only for `ValueCount` and `Cardinality`.
    pub values: ValuesSource,
    /// If set, statistics other than counts are printed `_as_string` too.
    pub format: Option<Format>,
}

/// The kinds of [`Metric`].
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum MetricKind {
    /// How many values.
    ValueCount,
    /// How many distinct values.
    Cardinality,
    /// Their exact sum.
    Sum,
    /// The least.
    Min,
    /// The greatest.
    Max,
    /// Their mean.
    Avg,
    /// Count, min, max, avg and sum.
    Stats,
    /// Those, and every [`Spread`].
    ExtendedStats {
        /// How many standard deviations the bounds are from the mean.
        sigma: f64,
    },
    /// One figure of `ExtendedStats`.
    Spread(Spread),
    /// One figure of [`Percentiles`], by its place in `percents`.
    Percentile(usize),
}

/// The values at some ranks.
#[derive(Clone, Debug)]
pub struct Percentiles {
    /// The values, which are not `keyword`s.
    pub values: ValuesSource,
    /// Ascending and distinct, from 0 to 100. Of `n` values in ascending order, numbered from 1,
    /// each asks for number `ceil(fraction * n)`, or else the first, as SQL's `percentile_disc` does.
    pub percents: Vec<f64>,
    /// Whether `values` is an object, not an array.
    pub keyed: bool,
    /// If set, the values are printed `_as_string` too.
    pub format: Option<Format>,
}

impl Percentiles {
    /// The double that SQL reads if a percent is written as a fraction. Dividing 99.9 by 100 gives more
    /// than 0.999, which would choose the last of 1,000 values.
    pub fn fraction(percent: f64) -> f64 {
        format!("{percent}e-2").parse().expect("a percent is finite")
    }

    /// The percents as the response names them.
    pub fn keys(&self) -> impl Iterator<Item = String> {
        self.percents.iter().map(|percent| java_number(&format!("{percent:?}")))
    }
}

/// A bucket for each query. `other_bucket` is just one more query, at the end.
#[derive(Clone, Debug)]
pub struct Filters {
    /// The queries, in the order of the response.
    pub queries: Vec<Query>,
    /// A name for each, if `buckets` is an object. Otherwise it is an array, with no keys.
    pub names: Option<Vec<String>>,
}

/// A bucket for each of the top values.
#[derive(Clone, Debug)]
pub struct Terms {
    /// The values.
    pub values: ValuesSource,
    /// How many buckets to return: at least 1, and possibly far more than there are.
    pub size: usize,
    /// Buckets with fewer rows are left out. At 0, every value that any row of the snapshot has
    /// (`missing` included, if some row lacks a value) gets a bucket, even if empty here.
    pub min_doc_count: u64,
    /// The order. Its last key, and no other, is [`OrderBy::Key`].
    pub order: Vec<Order>,
    /// If set, buckets have a `key_as_string`.
    pub format: Option<Format>,
    /// Whether each bucket has a `doc_count_error_upper_bound` too, which is 0.
    pub shows_errors: bool,
    /// If set, a value that it does not accept is in no bucket, and is not counted at all.
    pub filter: Option<Box<TermFilter>>,
}

/// A bucket for each of the top combinations of values.
#[derive(Clone, Debug)]
pub struct MultiTerms {
    /// The parts of a key, two or more. A row joins a bucket for each combination of its values.
    pub sources: Vec<MultiTermsSource>,
    /// How many buckets to return, at least 1.
    pub size: usize,
    /// Buckets with fewer rows are left out. It is at least 1.
    pub min_doc_count: u64,
    /// The order. Its last key, and no other, is [`OrderBy::Key`].
    pub order: Vec<Order>,
    /// Whether each bucket has a `doc_count_error_upper_bound` too, which is 0.
    pub shows_errors: bool,
}

/// One part of a [`MultiTerms`]'s key.
#[derive(Clone, Debug)]
pub struct MultiTermsSource {
    /// The values.
    pub values: ValuesSource,
    /// If set, the part is printed in this format.
    pub format: Option<Format>,
}

impl MultiTermsSource {
    /// A number's part of `key_as_string`, given the number as a response prints it.
    pub fn as_string(&self, number: &str) -> String {
        match &self.format {
            Some(format) => format.print(number),
            None => match number.parse::<f64>() {
                Ok(double) if number.contains(['.', 'e']) => java_number(&format!("{double:?}")),
                _ => number.to_owned(),
            },
        }
    }
}

/// One key of the order of buckets.
#[derive(Clone, Debug, PartialEq)]
pub struct Order {
    /// What is compared.
    pub by: OrderBy,
    /// Whether the largest comes first.
    pub descending: bool,
}

/// What buckets are ordered by.
#[derive(Clone, Debug, PartialEq)]
pub enum OrderBy {
    /// The bucket's key.
    Key,
    /// Its `doc_count`.
    Count,
    /// A value of a sub-aggregation. A `null` sorts last, whatever the direction.
    Sub {
        /// Indexes in `subs`, level by level. All but the last have one bucket.
        path: Vec<usize>,
        /// The metric's own kind or one of its several figures. `None` if the path ends at a
        /// single bucket, whose `doc_count` is meant.
        figure: Option<MetricKind>,
    },
}

/// A bucket for each range of values. The ranges may overlap.
#[derive(Clone, Debug)]
pub struct Ranges {
    /// The values, which are not `keyword`s.
    pub values: ValuesSource,
    /// The buckets, in the order of the response. Empty ones are returned too.
    pub buckets: Vec<RangeBucket>,
    /// Whether `buckets` is an object, not an array.
    pub keyed: bool,
}

/// One bucket of [`Ranges`].
#[derive(Clone, Debug)]
pub struct RangeBucket {
    /// Its `key`, or its name if the buckets are keyed.
    pub key: String,
    /// The values that fall in it.
    pub range: Range,
    /// Members to print before `doc_count`: `from`, `to` and their `_as_string`s.
    pub bounds: serde_json::Map<String, serde_json::Value>,
}

/// A bucket for each step of numbers or dates.
#[derive(Clone, Debug)]
pub struct Histogram {
    /// The values: dates for [`HistogramInterval::Dates`], and numbers otherwise.
    pub values: ValuesSource,
    /// The steps.
    pub steps: HistogramInterval,
    /// Buckets with fewer rows are left out. At 0, the gaps between buckets are filled.
    pub min_doc_count: u64,
    /// The buckets go down at least to the first, and up at least to the second. They have the type
    /// and the units of the keys, and are `None` unless `min_doc_count` is 0. One alone makes no
    /// bucket where there are no values.
    pub extended_bounds: [Option<Scalar>; 2],
    /// A value whose bucket's key is outside this range is in no bucket.
    pub hard_bounds: Range,
    /// The order. Its last key, and no other, is [`OrderBy::Key`].
    pub order: Vec<Order>,
    /// Whether `buckets` is an object, not an array.
    pub keyed: bool,
    /// If set, buckets have a `key_as_string`. It always is for dates.
    pub format: Option<Format>,
}

impl Histogram {
    /// What a bucket is called if `keyed`, given its key as the response prints it.
    pub fn bucket_name(&self, key: &str) -> String {
        match &self.format {
            Some(format) => format.print(key),
            None => java_number(key),
        }
    }
}

/// How values are rounded down to a bucket's key.
#[derive(Clone, Debug)]
pub enum HistogramInterval {
    /// For integers and decimals. The key is a [`Scalar::Int`].
    Exact(ExactSteps),
    /// A double is in step `n = floor((value - offset) / interval)`, whose key is the
    /// [`Scalar::Double`] `n * interval + offset`. If that is not finite, it is in no bucket.
    Doubles {
        /// Positive and finite.
        interval: f64,
        /// Finite.
        offset: f64,
    },
    /// The key is a [`Scalar::Int`] of microseconds.
    Dates(DateBucketing),
}

/// The steps of an integer or a decimal, which is in step `n = floor((value - offset) / interval)`,
/// whose key is `n * interval + offset`. All of these count units of `10^-scale`, so nothing rounds.
#[derive(Clone, Copy, Debug)]
pub struct ExactSteps {
    /// The most decimals that the field, the interval or the offset has.
    pub scale: u8,
    /// How many units one of the field's own units is.
    pub units_per_field_unit: i128,
    /// From 1 to [`Self::MAX_INTERVAL`].
    pub interval: i128,
    /// No further from 0 than [`Self::MAX_INTERVAL`].
    pub offset: i128,
}

impl ExactSteps {
    /// The limit on the interval and the offset.
    pub const MAX_INTERVAL: i128 = 10_i128.pow(37);
    /// A response with a key that is further from 0 is refused. No value reaches that unless the
    /// interval or the offset has more decimals than the field.
    pub const MAX_KEY: i128 = 11 * Self::MAX_INTERVAL;

    /// A key as the response prints it.
    pub fn print_key(&self, key: i128) -> String {
        print_like_double(key, self.scale)
    }
}

/// A page of the buckets of several keys together, in the order of those keys.
#[derive(Clone, Debug)]
pub struct Composite {
    /// The parts of a bucket's key. A row joins a bucket for each combination of its values.
    pub sources: Vec<CompositeSource>,
    /// How many buckets to return, at least 1.
    pub size: usize,
    /// Only buckets strictly after this key: a part for each source, `None` for `null`.
    pub after: Option<Vec<Option<Scalar>>>,
}

/// One part of a [`Composite`]'s key.
#[derive(Clone, Debug)]
pub struct CompositeSource {
    /// Its name in `key` and `after_key`.
    pub name: String,
    /// The values.
    pub values: ValuesSource,
    /// If set, values are rounded down to their step's key.
    pub steps: Option<HistogramInterval>,
    /// Whether the largest comes first.
    pub descending: bool,
    /// Where the `null` key of rows with no value goes, whatever the direction. If `None`, such
    /// rows join no bucket.
    pub missing_bucket: Option<Nulls>,
    /// If set, the part is printed as a string in this format, not as a number.
    pub format: Option<Format>,
}
