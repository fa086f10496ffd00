//! `filter` and `filters`: a bucket for each query, in each parent bucket.

use snapdex_query::{Aggregation, Query};
use snapdex_schema::Result;

use super::collector::{AggregationCollector, CollectorPlanner, PredefinedBuckets, ReplyBuilder};
use super::part_scan::{FilterId, PartScanInfo};
use super::row_block::{BucketOrdinal, RowBlock, RowSelection, map_into};
use super::saved_state::{CollectorStateReader, CollectorStateWriter};
use crate::cache::CacheKey;
use crate::messages::AggregationRequest;

/// Answers [`AggregationRequest::FixedBuckets`] for queries.
pub(super) struct FilterBucketsCollector<'a> {
    queries: &'a [Query],
    filters: Vec<FilterId>,
    buckets: PredefinedBuckets<'a>,
    selection: RowSelection,
    row_buckets: Vec<BucketOrdinal>,
}

impl<'a> FilterBucketsCollector<'a> {
    pub fn new(
        of: &'a Aggregation,
        queries: &'a [Query],
        planner: &mut CollectorPlanner<'a, '_>,
    ) -> Self {
        FilterBucketsCollector {
            queries,
            filters: queries.iter().map(|query| planner.filter(query)).collect(),
            buckets: PredefinedBuckets::new(of),
            selection: RowSelection::default(),
            row_buckets: Vec::new(),
        }
    }
}

impl<'a> AggregationCollector<'a> for FilterBucketsCollector<'a> {
    fn add_bucket(
        &mut self,
        _: &'a AggregationRequest,
        planner: &mut CollectorPlanner<'a, '_>,
    ) -> Result<()> {
        self.queries.iter().try_for_each(|_| self.buckets.add_count_and_subs(planner))
    }

    fn collect(&mut self, block: RowBlock, scan: &mut PartScanInfo) -> Result<()> {
        let per_parent = self.filters.len() as BucketOrdinal;
        for (&filter, place) in self.filters.iter().zip(0..) {
            let rows = scan.matching(filter, block, &mut self.selection)?;
            let Some(parents) = rows.buckets else {
                self.buckets.collect_into(place, rows.docs, scan)?;
                continue;
            };
            map_into(parents, &mut self.row_buckets, move |parent| parent * per_parent + place);
            self.buckets
                .collect(RowBlock { docs: rows.docs, buckets: Some(&self.row_buckets) }, scan)?;
        }
        Ok(())
    }

    fn end_part(&mut self, scan: &mut PartScanInfo) -> Result<()> {
        self.buckets.end_part(scan)
    }

    fn reply(&mut self, replies: &mut ReplyBuilder) -> Result<()> {
        self.buckets.reply(replies)
    }

    fn write_cache_key(&self, key: &mut CacheKey) {
        key.add_queries(self.queries);
        self.buckets.write_cache_key(key);
    }

    fn save(&self, state: &mut CollectorStateWriter) -> Option<()> {
        self.buckets.save(state)
    }

    fn load(&mut self, state: &mut CollectorStateReader) -> Result<()> {
        self.buckets.load(state)
    }
}
