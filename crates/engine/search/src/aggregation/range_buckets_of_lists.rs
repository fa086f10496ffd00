//! `range` and `date_range` on a field with several numbers in a row.
//!
//! A row is in each range that holds any of its numbers, but only once. So the counts cannot be added
//! up from the slices between edges, as [they are](super::range_buckets) for other fields.

use std::hash::Hash;
use std::ops::RangeInclusive;

use snapdex_query::{Aggregation, Ranges, ValuesSource};
use snapdex_schema::Result;

use super::collector::{AggregationCollector, CollectorPlanner, PredefinedBuckets, ReplyBuilder};
use super::column_readers::{NumberColumnReader, pieces};
use super::part_scan::PartScanInfo;
use super::row_block::{BucketOrdinal, RowBlock, RowSelection, map_into};
use super::saved_state::{CollectorStateReader, CollectorStateWriter};
use crate::cache::CacheKey;
use crate::column_encoding::numbers_in;
use crate::messages::AggregationRequest;
use crate::ordered_key::number_of;

/// Answers [`AggregationRequest::FixedBuckets`] for such ranges.
pub(super) struct ListRangeCollector<'a> {
    values: &'a ValuesSource,
    ranges: Vec<RangeInclusive<i128>>,
    buckets: PredefinedBuckets<'a>,
    numbers: NumberColumnReader,
}

impl<'a> ListRangeCollector<'a> {
    pub fn new(of: &'a Aggregation, ranges: &'a Ranges) -> Self {
        ListRangeCollector {
            values: &ranges.values,
            ranges: ranges.buckets.iter().map(|it| numbers_in(&it.range)).collect(),
            buckets: PredefinedBuckets::new(of),
            numbers: NumberColumnReader::default(),
        }
    }

    /// For a part in which each doc has at most one number, and that fits 64 bits.
    fn collect_single(&mut self, block: RowBlock, scan: &mut PartScanInfo) -> Result<()> {
        let (block, values) = self.numbers.read(self.values.field, None, block, scan)?;
        let per_parent = self.ranges.len() as BucketOrdinal;
        let mut selection = RowSelection::default();
        let mut buckets = Vec::new();
        for (range, place) in self.ranges.iter().zip(0..) {
            scan.context.deadline.spend(block.docs.len())?;
            let least = i64::try_from(*range.start().max(&i64::MIN.into()));
            let most = i64::try_from(*range.end().min(&i64::MAX.into()));
            let (Ok(least), Ok(most)) = (least, most) else { continue };
            selection.select(&values.narrow, move |number| (least <= number) & (number <= most));
            let rows = selection.rows(block);
            let Some(parents) = rows.buckets else {
                self.buckets.collect_into(place, rows.docs, scan)?;
                continue;
            };
            map_into(parents, &mut buckets, move |parent| parent * per_parent + place);
            self.buckets.collect(RowBlock { buckets: Some(&buckets), ..rows }, scan)?;
        }
        Ok(())
    }

    fn collect_piece(&mut self, block: RowBlock, scan: &mut PartScanInfo) -> Result<()> {
        let missing = self.values.missing.as_ref().map(number_of);
        let (block, values) = self.numbers.read(self.values.field, missing, block, scan)?;
        let numbers: Vec<_> = values.iter().collect();
        if values.list_lengths.is_empty() {
            values.list_lengths.resize(numbers.len(), 1);
        }
        let per_parent = self.ranges.len() as BucketOrdinal;
        for (range, place) in self.ranges.iter().zip(0..) {
            scan.context.deadline.spend(numbers.len())?;
            let mut docs = Vec::new();
            let mut buckets = Vec::new();
            let mut first = 0;
            for &length in &values.list_lengths {
                if numbers[first..][..length as usize].iter().any(|it| range.contains(it)) {
                    docs.push(block.docs[first]);
                    buckets.push(block.bucket(first) * per_parent + place);
                }
                first += length as usize;
            }
            self.buckets.collect(RowBlock { docs: &docs, buckets: Some(&buckets) }, scan)?;
        }
        Ok(())
    }
}

impl<'a> AggregationCollector<'a> for ListRangeCollector<'a> {
    fn add_bucket(
        &mut self,
        _: &'a AggregationRequest,
        planner: &mut CollectorPlanner<'a, '_>,
    ) -> Result<()> {
        self.ranges.iter().try_for_each(|_| self.buckets.add_count_and_subs(planner))
    }

    fn collect(&mut self, block: RowBlock, scan: &mut PartScanInfo) -> Result<()> {
        let ValuesSource { field, missing } = self.values;
        if !scan.reader.has_lists(*field) {
            return match missing.is_none() && scan.reader.numbers(*field).is_narrow() {
                true => self.collect_single(block, scan),
                false => self.collect_piece(block, scan),
            };
        }
        let pieces = pieces(self.values.field, block, scan)?;
        pieces.into_iter().try_for_each(|(piece, _)| self.collect_piece(piece, scan))
    }

    fn end_part(&mut self, scan: &mut PartScanInfo) -> Result<()> {
        self.buckets.end_part(scan)
    }

    fn reply(&mut self, replies: &mut ReplyBuilder) -> Result<()> {
        self.buckets.reply(replies)
    }

    fn write_cache_key(&self, key: &mut CacheKey) {
        (self.values.field, &self.values.missing, &self.ranges).hash(key);
        self.buckets.write_cache_key(key);
    }

    fn save(&self, state: &mut CollectorStateWriter) -> Option<()> {
        self.buckets.save(state)
    }

    fn load(&mut self, state: &mut CollectorStateReader) -> Result<()> {
        self.buckets.load(state)
    }
}
