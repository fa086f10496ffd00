//! `filter` and `filters`: a bucket for each query, in each parent bucket.

use snapdex_query::{Aggregation, Query};
use snapdex_schema::Result;

use super::block::{Block, BucketOrdinal, Selection, map_into};
use super::collector::{Buckets, Collector, Planner, Replies};
use super::scan::{FilterId, Scan};
use super::state::{StateReader, StateWriter};
use crate::cache::CacheKey;
use crate::round::Ask;

/// Answers [`Ask::Each`] for queries.
pub(super) struct FilterCollector<'a> {
    queries: &'a [Query],
    filters: Vec<FilterId>,
    buckets: Buckets<'a>,
    selection: Selection,
    row_buckets: Vec<BucketOrdinal>,
}

impl<'a> FilterCollector<'a> {
    pub fn new(of: &'a Aggregation, queries: &'a [Query], planner: &mut Planner<'a, '_>) -> Self {
        FilterCollector {
            queries,
            filters: queries.iter().map(|query| planner.filter(query)).collect(),
            buckets: Buckets::new(of),
            selection: Selection::default(),
            row_buckets: Vec::new(),
        }
    }
}

impl<'a> Collector<'a> for FilterCollector<'a> {
    fn add_bucket(&mut self, _: &'a Ask, planner: &mut Planner<'a, '_>) -> Result<()> {
        self.queries.iter().try_for_each(|_| self.buckets.add_count_and_subs(planner))
    }

    fn collect(&mut self, block: Block, scan: &mut Scan) -> Result<()> {
        let per_parent = self.filters.len() as BucketOrdinal;
        for (&filter, place) in self.filters.iter().zip(0..) {
            let rows = scan.matching(filter, block, &mut self.selection)?;
            let Some(parents) = rows.buckets else {
                self.buckets.collect_into(place, rows.docs, scan)?;
                continue;
            };
            map_into(parents, &mut self.row_buckets, move |parent| parent * per_parent + place);
            self.buckets
                .collect(Block { docs: rows.docs, buckets: Some(&self.row_buckets) }, scan)?;
        }
        Ok(())
    }

    fn end_part(&mut self, scan: &mut Scan) -> Result<()> {
        self.buckets.end_part(scan)
    }

    fn reply(&mut self, replies: &mut Replies) -> Result<()> {
        self.buckets.reply(replies)
    }

    fn describe(&self, key: &mut CacheKey) {
        key.add_queries(self.queries);
        self.buckets.describe(key);
    }

    fn save(&self, state: &mut StateWriter) -> Option<()> {
        self.buckets.save(state)
    }

    fn load(&mut self, state: &mut StateReader) -> Result<()> {
        self.buckets.load(state)
    }
}
