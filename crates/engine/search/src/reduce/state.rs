//! The root's state for each aggregation in each bucket, and the limits on the size of the
//! response.

use snapdex_query::limits::{MAX_BUCKETS, MAX_RESULTS};
use snapdex_query::{Aggregation, AggregationKind, MetricKind};
use snapdex_schema::{ErrorKind, Mapping, Result};

use super::paging::PageCursor;
use super::percentiles::PercentileSelection;
use crate::messages::{GroupResult, TopHits, inline_metrics};
use crate::metric_state::{MetricState, MetricValue};
use crate::ordered_key::OrderedKey;

/// One aggregation in one bucket.
#[derive(Debug)]
pub(crate) enum AggregationReduceState {
    /// Not requested, because it is not needed to order the groups.
    Skipped,
    /// A metric, before and after the leaves have replied.
    Metric(Option<MetricState>),
    /// A `cardinality` that the only leaf is to count by itself.
    SingleLeafDistinct,
    /// A `cardinality`, with the values counted so far.
    Distinct(PageCursor, u64),
    Percentiles(PercentileSelection),
    /// A `top_hits`, before and after the leaves have replied.
    Hits(Option<TopHits>),
    /// Buckets that the request spells out.
    Fixed {
        buckets: Vec<Bucket>,
        counted: bool,
    },
    /// The root is still selecting which groups become buckets.
    Selecting(Box<BucketSelection>),
    /// The buckets, and the sum of the counts of the other groups.
    Selected {
        buckets: Vec<Bucket>,
        others: u64,
    },
}

#[derive(Debug, Default)]
pub(crate) struct Bucket {
    pub ordered_key: OrderedKey,
    pub count: u64,
    pub subs: Vec<AggregationReduceState>,
}

/// The progress of selecting the buckets of a `terms`, a histogram or a `composite`.
#[derive(Debug)]
pub(crate) struct BucketSelection {
    pub phase: SelectionPhase,
    /// The best of the groups whose exact counts and metrics are known.
    pub best: Vec<Bucket>,
    /// The sum of the counts of all groups.
    pub total: u64,
}

/// What a [`BucketSelection`] will ask next.
#[derive(Debug)]
pub(crate) enum SelectionPhase {
    /// Each leaf's largest groups: a few at first, and if those prove nothing, as many as may be
    /// sent.
    TopByCount { is_long: bool },
    /// The true counts of the groups that might be among the largest.
    Recount { exact: Vec<GroupResult>, to_recount: Vec<OrderedKey> },
    /// Each leaf's first groups by a metric, or by their counts in some other way.
    TopByOrder,
    /// The exact metrics of those groups. They suffice if they beat the leaves' `omitted_bounds`.
    Verify { ordered_keys: Vec<OrderedKey>, omitted_bounds: Vec<GroupResult> },
    /// The next groups by ordered key.
    Page(PageCursor),
    /// The sub-aggregations that put the last page's groups in order.
    ComputeOrder(PageCursor, Vec<Bucket>),
}

impl AggregationReduceState {
    /// Whether there is nothing more to ask, here or below.
    pub(super) fn is_complete(&self) -> bool {
        match self {
            AggregationReduceState::Skipped
            | AggregationReduceState::Metric(Some(_))
            | AggregationReduceState::Hits(Some(_))
            | AggregationReduceState::Distinct(PageCursor::Finished, _) => true,
            AggregationReduceState::Percentiles(selection) => selection.is_complete(),
            AggregationReduceState::Fixed { buckets, counted: true }
            | AggregationReduceState::Selected { buckets, .. } => {
                buckets.iter().all(Bucket::is_complete)
            }
            AggregationReduceState::Metric(None)
            | AggregationReduceState::SingleLeafDistinct
            | AggregationReduceState::Distinct(PageCursor::After(_), _)
            | AggregationReduceState::Hits(None)
            | AggregationReduceState::Fixed { counted: false, .. }
            | AggregationReduceState::Selecting(_) => false,
        }
    }

    pub fn buckets(&self) -> &[Bucket] {
        match self {
            AggregationReduceState::Fixed { buckets, .. }
            | AggregationReduceState::Selected { buckets, .. } => buckets,
            AggregationReduceState::Skipped
            | AggregationReduceState::Metric(_)
            | AggregationReduceState::SingleLeafDistinct
            | AggregationReduceState::Distinct(..)
            | AggregationReduceState::Percentiles(_)
            | AggregationReduceState::Hits(_)
            | AggregationReduceState::Selecting(_) => &[],
        }
    }

    /// One value of a complete metric. `None` is `null`.
    pub fn metric_value(
        &self,
        metric_value: MetricKind,
        of: &Aggregation,
        mapping: &Mapping,
    ) -> Option<MetricValue> {
        match (self, &of.kind) {
            (
                AggregationReduceState::Metric(Some(metric_state)),
                AggregationKind::Metric(metric),
            ) => metric_state.get(metric_value, mapping.field(metric.values.field).kind),
            (AggregationReduceState::Percentiles(selection), AggregationKind::Percentiles(it)) => {
                let MetricKind::Percentile(place) = metric_value else { return None };
                Some(MetricValue::of_number(
                    selection.number(place)?,
                    mapping.field(it.values.field).kind,
                ))
            }
            (&AggregationReduceState::Distinct(_, count), _) => Some(MetricValue::Count(count)),
            _ => None,
        }
    }
}

impl Bucket {
    /// A group's bucket, in which only the metrics that came with it are open.
    #[inline]
    pub(super) fn new(
        GroupResult { ordered_key, count, metrics }: GroupResult,
        of: &Aggregation,
    ) -> Self {
        if of.subs.is_empty() {
            return Bucket { ordered_key, count, subs: Vec::new() };
        }
        let mut subs: Vec<_> = of.subs.iter().map(|_| AggregationReduceState::Skipped).collect();
        for ((place, _), metric_state) in inline_metrics(of).zip(metrics) {
            subs[place] = AggregationReduceState::Metric(Some(metric_state));
        }
        Bucket { ordered_key, count, subs }
    }

    pub(super) fn is_complete(&self) -> bool {
        self.subs.iter().all(AggregationReduceState::is_complete)
    }
}

/// How many buckets and aggregation results the response is already certain to have.
#[derive(Default)]
pub(super) struct ResponseSizeBudget {
    buckets: usize,
    results: usize,
}

impl ResponseSizeBudget {
    pub fn results(&self) -> usize {
        self.results
    }

    pub fn add_buckets(&mut self, count: usize) -> Result<()> {
        self.buckets += count;
        self.check()
    }

    pub fn add_results(&mut self, count: usize) -> Result<()> {
        self.results += count;
        self.check()
    }

    /// Both limits give the same error, because which one is exceeded first depends on the leaves.
    fn check(&self) -> Result<()> {
        if self.buckets <= MAX_BUCKETS && self.results <= MAX_RESULTS {
            return Ok(());
        }
        Err(ErrorKind::Invalid.because(format!(
            "too many buckets: a response may have {MAX_BUCKETS}, with {MAX_RESULTS} \
             sub-aggregations in all; ask for fewer, or page through them with [composite]"
        )))
    }
}
