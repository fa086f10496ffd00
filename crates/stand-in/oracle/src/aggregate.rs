//! Counting rows into a tree of buckets.
//!
//! Every bucket that any row belongs in is kept until the end, with all of its sub-aggregations.
//! Only a `composite` drops buckets early, since one that is past the page can never come back.

use std::collections::BTreeMap;
use std::collections::btree_map::Entry;
use std::sync::atomic::{AtomicUsize, Ordering};

use snapdex_query::{Aggregation, AggregationKind};
use snapdex_schema::{ErrorKind, Mapping, Result};

use crate::buckets::{self, Label};
use crate::matching::Candidate;
use crate::metric::Figures;
use crate::values;

/// How many buckets and tallies one scan may hold while it counts: a few gigabytes.
const MAX_HELD: usize = 24_000_000;

/// What has been counted of some rows.
pub struct Bucket {
    pub count: u64,
    /// One for each sub-aggregation.
    pub tallies: Vec<Tally>,
}

/// What one aggregation has counted. A metric has only figures, and the others only buckets.
#[derive(Default)]
pub struct Tally {
    pub figures: Figures,
    pub buckets: BTreeMap<Label, Bucket>,
}

/// Adds rows to buckets, on any thread.
pub struct Counter<'a> {
    mapping: &'a Mapping,
    held: AtomicUsize,
}

impl Bucket {
    /// A bucket of no rows, with these sub-aggregations.
    pub fn new(subs: &[Aggregation]) -> Bucket {
        Bucket { count: 0, tallies: subs.iter().map(|_| Tally::default()).collect() }
    }

    pub fn merge(&mut self, other: Bucket) {
        self.count += other.count;
        for (tally, other) in self.tallies.iter_mut().zip(other.tallies) {
            tally.figures.merge(other.figures);
            for (label, bucket) in other.buckets {
                match tally.buckets.entry(label) {
                    Entry::Occupied(entry) => entry.into_mut().merge(bucket),
                    Entry::Vacant(entry) => drop(entry.insert(bucket)),
                }
            }
        }
    }
}

impl<'a> Counter<'a> {
    pub fn new(mapping: &'a Mapping) -> Self {
        Counter { mapping, held: AtomicUsize::new(0) }
    }

    /// Counts a row in a bucket that has these sub-aggregations.
    pub fn add(&self, bucket: &mut Bucket, subs: &[Aggregation], row: &Candidate) -> Result<()> {
        bucket.count += 1;
        for (sub, tally) in subs.iter().zip(&mut bucket.tallies) {
            if let AggregationKind::Metric(metric) = &sub.kind {
                for value in values::of(row.row, &metric.values) {
                    tally.figures.add(metric.kind, value);
                }
            }
            for label in buckets::of(row, &sub.kind, self.mapping)? {
                self.add_to(tally, sub, label, row)?;
            }
        }
        Ok(())
    }

    fn add_to(
        &self,
        tally: &mut Tally,
        Aggregation { kind, subs, .. }: &Aggregation,
        label: Label,
        row: &Candidate,
    ) -> Result<()> {
        let before = tally.buckets.len();
        self.add(tally.buckets.entry(label).or_insert_with(|| Bucket::new(subs)), subs, row)?;
        if matches!(kind, AggregationKind::Composite(page) if tally.buckets.len() > page.size) {
            tally.buckets.pop_last();
        }
        if tally.buckets.len() > before
            && self.held.fetch_add(1 + subs.len(), Ordering::Relaxed) > MAX_HELD
        {
            return Err(ErrorKind::Overloaded
                .because("the scan would hold too many buckets in memory; narrow the query"));
        }
        Ok(())
    }
}
