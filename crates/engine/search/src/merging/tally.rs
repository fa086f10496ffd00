//! What is known so far of one aggregation in one bucket, and how many of those there may be.

use snapdex_query::limits::{MAX_BUCKETS, MAX_RESULTS};
use snapdex_query::{Aggregation, AggregationKind, MetricKind};
use snapdex_schema::{ErrorKind, Mapping, Result};

use super::pages::Pager;
use crate::figures::{Figure, Figures};
use crate::label::Label;
use crate::round::{Group, inline_metrics};

/// One aggregation in one bucket.
#[derive(Debug)]
pub(crate) enum Tally {
    /// It has not been opened, since it is not needed to put a group in its place.
    Skipped,
    /// A metric, before and after the shares have replied.
    Figures(Option<Figures>),
    /// A `cardinality` that the only share is to count by itself.
    OwnDistinct,
    /// A `cardinality`, with the values counted so far.
    Distinct(Pager, u64),
    /// Buckets that the request spells out.
    Fixed { buckets: Vec<Bucket>, counted: bool },
    /// Groups, while it is open which become buckets.
    Choosing(Box<Choice>),
    /// The buckets, and the sum of the counts of the other groups.
    Chosen { buckets: Vec<Bucket>, others: u64 },
}

#[derive(Debug, Default)]
pub(crate) struct Bucket {
    pub label: Label,
    pub count: u64,
    pub subs: Vec<Tally>,
}

#[derive(Debug)]
pub(crate) struct Choice {
    pub stage: Stage,
    /// The best of the groups whose true figures are known.
    pub best: Vec<Bucket>,
    /// The sum of the counts of all groups.
    pub total: u64,
}

/// What a [`Choice`] will ask next.
#[derive(Debug)]
pub(crate) enum Stage {
    /// Each share's largest groups: a few at first, and if those prove nothing, as many as may be sent.
    Top { is_long: bool },
    /// The true counts of the groups that might be among the largest.
    Recount { sure: Vec<Group>, unsure: Vec<Label> },
    /// Each share's first groups by a metric, or by their counts in some other way.
    Best,
    /// The true figures of those groups. They are enough if they beat the `rests` of the shares.
    Verify { labels: Vec<Label>, rests: Vec<Group> },
    /// The next groups by label.
    Page(Pager),
    /// The sub-aggregations that put the last page's groups in order.
    Weigh(Pager, Vec<Bucket>),
}

impl Tally {
    /// Whether there is nothing more to ask, here or below.
    pub(super) fn is_settled(&self) -> bool {
        match self {
            Tally::Skipped | Tally::Figures(Some(_)) | Tally::Distinct(Pager::Finished, _) => true,
            Tally::Fixed { buckets, counted: true } | Tally::Chosen { buckets, .. } => {
                buckets.iter().all(Bucket::is_settled)
            }
            Tally::Figures(None)
            | Tally::OwnDistinct
            | Tally::Distinct(Pager::After(_), _)
            | Tally::Fixed { counted: false, .. }
            | Tally::Choosing(_) => false,
        }
    }

    pub fn buckets(&self) -> &[Bucket] {
        match self {
            Tally::Fixed { buckets, .. } | Tally::Chosen { buckets, .. } => buckets,
            Tally::Skipped
            | Tally::Figures(_)
            | Tally::OwnDistinct
            | Tally::Distinct(..)
            | Tally::Choosing(_) => &[],
        }
    }

    /// One figure of a settled metric. `None` is `null`.
    pub fn figure(
        &self,
        figure: MetricKind,
        of: &Aggregation,
        mapping: &Mapping,
    ) -> Option<Figure> {
        match (self, &of.kind) {
            (Tally::Figures(Some(figures)), AggregationKind::Metric(metric)) => {
                figures.get(figure, mapping.field(metric.values.field).kind)
            }
            (&Tally::Distinct(_, count), _) => Some(Figure::Count(count)),
            _ => None,
        }
    }
}

impl Bucket {
    /// A group's bucket, in which only the metrics that came with it are open.
    #[inline]
    pub(super) fn new(Group { label, count, metrics }: Group, of: &Aggregation) -> Self {
        if of.subs.is_empty() {
            return Bucket { label, count, subs: Vec::new() };
        }
        let mut subs: Vec<_> = of.subs.iter().map(|_| Tally::Skipped).collect();
        for ((place, _), figures) in inline_metrics(of).zip(metrics) {
            subs[place] = Tally::Figures(Some(figures));
        }
        Bucket { label, count, subs }
    }

    pub(super) fn is_settled(&self) -> bool {
        self.subs.iter().all(Tally::is_settled)
    }
}

/// How much of its limits the response is already certain to use.
#[derive(Default)]
pub(super) struct Budget {
    buckets: usize,
    results: usize,
}

impl Budget {
    pub fn add_buckets(&mut self, count: usize) -> Result<()> {
        self.buckets += count;
        self.check()
    }

    pub fn add_results(&mut self, count: usize) -> Result<()> {
        self.results += count;
        self.check()
    }

    /// Both limits give one error, since which is passed first does depend on the shares.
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
