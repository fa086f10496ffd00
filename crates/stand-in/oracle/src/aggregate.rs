//! Counting rows into a tree of buckets.
//!
//! Every bucket that any row belongs in is kept until the end, with all of its sub-aggregations.
//! Only a `composite` drops buckets early, since one that is past the page can never come back.

use std::collections::BTreeMap;
use std::collections::btree_map::Entry;
use std::sync::atomic::{AtomicUsize, Ordering};

use snapdex_query::{Aggregation, AggregationKind};
use snapdex_schema::{Document, ErrorKind, Result};

use crate::buckets::{self, BucketKey};
use crate::hits::HitCollector;
use crate::matching::RowMatcher;
use crate::metric::MetricState;
use crate::{TableRows, values};

/// How many buckets and aggregation states one search may hold. That is a few gigabytes.
const MAX_HELD: usize = 24_000_000;

/// What has been counted of some rows.
pub struct Bucket {
    pub count: u64,
    /// One for each sub-aggregation.
    pub states: Vec<AggregationState>,
}

/// What one aggregation has counted. A metric uses only `metric_state`, a `top_hits` only `hits`, and
/// the others only `buckets`.
#[derive(Default)]
pub struct AggregationState {
    pub metric_state: MetricState,
    pub hits: HitCollector,
    pub buckets: BTreeMap<BucketKey, Bucket>,
    /// For a `reverse_nested`, the [`RowMatcher::family`] of the last child that it was given.
    pub last_family: Option<usize>,
}

/// Adds rows to buckets, on any thread.
pub struct BucketCounter<'a> {
    rows: &'a dyn TableRows,
    held: AtomicUsize,
    families: AtomicUsize,
}

impl Bucket {
    /// A bucket of no rows, with these sub-aggregations.
    pub fn new(subs: &[Aggregation]) -> Bucket {
        Bucket { count: 0, states: subs.iter().map(|_| AggregationState::default()).collect() }
    }

    pub fn merge(&mut self, other: Bucket) {
        self.count += other.count;
        for (state, other) in self.states.iter_mut().zip(other.states) {
            state.metric_state.merge(other.metric_state);
            state.hits.merge(other.hits);
            for (bucket_key, bucket) in other.buckets {
                match state.buckets.entry(bucket_key) {
                    Entry::Occupied(entry) => entry.into_mut().merge(bucket),
                    Entry::Vacant(entry) => drop(entry.insert(bucket)),
                }
            }
        }
    }
}

impl<'a> BucketCounter<'a> {
    pub fn new(rows: &'a dyn TableRows) -> Self {
        BucketCounter { rows, held: AtomicUsize::new(0), families: AtomicUsize::new(0) }
    }

    /// Counts a row in a bucket that has these sub-aggregations.
    pub fn add(
        &self,
        bucket: &mut Bucket,
        subs: &[Aggregation],
        row: &RowMatcher,
        score: f32,
    ) -> Result<()> {
        bucket.count += 1;
        for (sub, state) in subs.iter().zip(&mut bucket.states) {
            if let AggregationKind::Metric(metric) = &sub.kind {
                for value in values::of(row.row, &metric.values) {
                    state.metric_state.add(metric.kind, value);
                }
            }
            if let AggregationKind::Percentiles(percentiles) = &sub.kind {
                for value in values::of(row.row, &percentiles.values) {
                    let count = state.metric_state.occurrences.entry(value).or_default();
                    *count += 1;
                    if *count == 1 {
                        self.hold(1)?;
                    }
                }
            }
            if let AggregationKind::TopHits(it) = &sub.kind {
                state.hits.add(&it.request, row.row, score);
            }
            if let AggregationKind::Nested(path) = sub.kind {
                let family = self.families.fetch_add(1, Ordering::Relaxed);
                for child in row.row.children(path) {
                    self.add_to(
                        state,
                        sub,
                        BucketKey::Place(0),
                        &RowMatcher::of_family(&child, family),
                        score,
                    )?;
                }
            }
            if let AggregationKind::ReverseNested(_) = sub.kind
                && state.last_family.replace(row.family) != Some(row.family)
            {
                let parent = Document::new(row.row.mapping, row.row.row);
                self.add_to(state, sub, BucketKey::Place(0), &RowMatcher::new(&parent), score)?;
            }
            for bucket_key in buckets::of(row, &sub.kind)? {
                self.add_to(state, sub, bucket_key, row, score)?;
            }
        }
        Ok(())
    }

    /// Counts a row, which need not match the query, in every `global` aggregation.
    pub fn add_to_globals(
        &self,
        all: &mut Bucket,
        aggregations: &[Aggregation],
        row: &RowMatcher,
    ) -> Result<()> {
        for (aggregation, state) in aggregations.iter().zip(&mut all.states) {
            if let AggregationKind::Global = aggregation.kind {
                self.add_to(state, aggregation, BucketKey::Place(0), row, 1.0)?;
            }
        }
        Ok(())
    }

    fn add_to(
        &self,
        state: &mut AggregationState,
        Aggregation { kind, subs, .. }: &Aggregation,
        bucket_key: BucketKey,
        row: &RowMatcher,
        score: f32,
    ) -> Result<()> {
        let before = state.buckets.len();
        self.add(
            state.buckets.entry(bucket_key).or_insert_with(|| Bucket::new(subs)),
            subs,
            row,
            score,
        )?;
        if matches!(kind, AggregationKind::Composite(page) if state.buckets.len() > page.size) {
            state.buckets.pop_last();
        }
        if state.buckets.len() == before {
            return Ok(());
        }
        self.hold(1 + subs.len())
    }

    fn hold(&self, more: usize) -> Result<()> {
        if self.held.fetch_add(more, Ordering::Relaxed) > MAX_HELD {
            return Err(ErrorKind::Overloaded
                .because("the scan would hold too many buckets in memory; narrow the query"));
        }
        self.rows.may_continue()
    }
}
