//! How each kind of aggregation divides rows into buckets.
//!
//! The root and the leaves need to know little about a kind of aggregation: whether its buckets are
//! listed in the request or found in the data, and in the second case what their keys are. This
//! module is the one place that says so.

use smallvec::{SmallVec, smallvec};
use snapdex_query::{
    AggregationKind, CompositeSource, HistogramInterval, MetricKind, Nulls, Order, ValuesSource,
};

/// Which buckets an aggregation has.
pub(crate) enum BucketingKind<'a> {
    /// A metric has no buckets.
    Metric(MetricKind),
    /// Nor have percentiles, of which there are this many.
    Percentiles(usize),
    /// Nor has a `top_hits`, which ranks this many.
    Hits(usize),
    /// One bucket, which is not printed in a `buckets` list and does not count towards the limit.
    SingleBucket,
    /// This many buckets, which the request lists.
    FixedBuckets(usize),
    /// Rows are grouped by the [`key_fields`], and the root selects some groups as buckets.
    Groups(GroupingRules<'a>),
}

/// Which groups become buckets, and in which order they are returned.
#[derive(Default)]
pub(crate) struct GroupingRules<'a> {
    /// The most buckets.
    pub size: usize,
    /// The fewest rows that a bucket may have.
    pub min_count: u64,
    /// The order of the buckets. Its last element, if there is one, is the group's key.
    pub order: &'a [Order],
    /// Whether every group becomes a bucket, so that the order is needed only at the very end.
    pub returns_all_groups: bool,
    /// How many values a group's key has.
    pub key_len: usize,
}

/// Where one value of a group's key comes from.
pub(crate) struct GroupKeyField<'a> {
    pub values: &'a ValuesSource,
    /// Present if values are rounded to the steps of a histogram.
    pub steps: Option<&'a HistogramInterval>,
    /// Whether the key holds the start of a step, instead of the step's number.
    pub uses_step_start: bool,
    pub descending: bool,
    /// Where rows with no value go, if they have a group of their own.
    pub nulls: Option<Nulls>,
}

impl<'a> BucketingKind<'a> {
    #[inline]
    pub fn of(kind: &'a AggregationKind) -> Self {
        match kind {
            AggregationKind::Metric(metric) => BucketingKind::Metric(metric.kind),
            AggregationKind::TopHits(it) => BucketingKind::Hits(it.request.from + it.request.size),
            AggregationKind::Percentiles(it) => BucketingKind::Percentiles(it.percents.len()),
            AggregationKind::Filter(_)
            | AggregationKind::Global
            | AggregationKind::Nested(_)
            | AggregationKind::ReverseNested(_) => BucketingKind::SingleBucket,
            AggregationKind::Filters(it) => BucketingKind::FixedBuckets(it.queries.len()),
            AggregationKind::Ranges(it) => BucketingKind::FixedBuckets(it.buckets.len()),
            AggregationKind::Terms(terms) => BucketingKind::Groups(GroupingRules {
                size: terms.size,
                min_count: terms.min_doc_count,
                order: &terms.order,
                returns_all_groups: false,
                key_len: 1,
            }),
            AggregationKind::MultiTerms(terms) => BucketingKind::Groups(GroupingRules {
                size: terms.size,
                min_count: terms.min_doc_count,
                order: &terms.order,
                returns_all_groups: false,
                key_len: terms.sources.len(),
            }),
            AggregationKind::Histogram(histogram) => BucketingKind::Groups(GroupingRules {
                size: usize::MAX,
                min_count: histogram.min_doc_count,
                order: &histogram.order,
                returns_all_groups: true,
                key_len: 1,
            }),
            AggregationKind::Composite(composite) => BucketingKind::Groups(GroupingRules {
                size: composite.size,
                min_count: 1,
                order: &[],
                returns_all_groups: false,
                key_len: composite.sources.len(),
            }),
        }
    }
}

impl<'a> GroupingRules<'a> {
    /// The rules of an aggregation. One that does not group rows gets rules that select nothing.
    #[inline]
    pub fn of(kind: &'a AggregationKind) -> Self {
        let BucketingKind::Groups(rules) = BucketingKind::of(kind) else {
            return GroupingRules::default();
        };
        rules
    }
}

/// The fields by which an aggregation groups rows, if it does. A `cardinality` counts its groups.
pub(crate) fn key_fields<'a>(kind: &'a AggregationKind) -> SmallVec<[GroupKeyField<'a>; 2]> {
    let only = |values, steps, order: &[Order]| -> SmallVec<[_; 2]> {
        let descending = order.last().is_some_and(|by_key| by_key.descending);
        smallvec![GroupKeyField { values, steps, uses_step_start: false, descending, nulls: None }]
    };
    let of_composite = |source: &'a CompositeSource| GroupKeyField {
        values: &source.values,
        steps: source.steps.as_ref(),
        uses_step_start: true,
        descending: source.descending,
        nulls: source.missing_bucket.filter(|_| source.values.missing.is_none()),
    };
    match kind {
        AggregationKind::Metric(it) if it.kind == MetricKind::Cardinality => {
            only(&it.values, None, &[])
        }
        AggregationKind::Terms(it) => only(&it.values, None, &it.order),
        AggregationKind::MultiTerms(it) => {
            it.sources.iter().flat_map(|source| only(&source.values, None, &it.order)).collect()
        }
        AggregationKind::Histogram(it) => only(&it.values, Some(&it.steps), &it.order),
        AggregationKind::Composite(it) => it.sources.iter().map(of_composite).collect(),
        AggregationKind::Metric(_)
        | AggregationKind::Filter(_)
        | AggregationKind::Percentiles(_)
        | AggregationKind::TopHits(_)
        | AggregationKind::Global
        | AggregationKind::Nested(_)
        | AggregationKind::ReverseNested(_)
        | AggregationKind::Filters(_)
        | AggregationKind::Ranges(_) => SmallVec::new(),
    }
}
